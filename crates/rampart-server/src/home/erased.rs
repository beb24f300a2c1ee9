//! `erased.json`, the operator's list of erased bodies (E6). It outlasts a loss of `data/`.

use super::{Home, parse_file, write_file};
use anyhow::{Context as _, Result, ensure};
use rampart_storage::{ErasedEvents, LogMaintenance};
use rampart_types::{EventId, Position};
use serde::{Deserialize, Serialize};
use std::{fs::File, os::unix::fs::MetadataExt, path::PathBuf};

const VERSION: u32 = 1;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ErasedFile {
    version: u32,
    events: Vec<ErasedEvent>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct ErasedEvent {
    position: Position,
    id: EventId,
}

impl Home {
    /// Returns the path of `erased.json`.
    pub fn get_erased_path(&self) -> PathBuf {
        self.directory.join("erased.json")
    }

    /// Reads `erased.json`, or returns no events if it does not exist.
    pub fn read_erased_events(&self) -> Result<ErasedEvents> {
        let path = self.get_erased_path();
        if !path.try_exists().with_context(|| format!("cannot read {}", path.display()))? {
            return Ok(ErasedEvents::new());
        }
        parse_file(&path, |text| {
            let ErasedFile { version, events } = serde_json::from_str(text)?;
            ensure!(version == VERSION, "version is {version}; expected {VERSION}");
            Ok(events.into_iter().map(|event| (event.id, event.position)).collect())
        })
    }

    /// Gives a log that has just been opened the events whose bodies it must not store.
    pub(super) fn apply_erasures(&self, maintenance: &LogMaintenance) -> Result<()> {
        maintenance.set_former_targets(&self.read_ordered_targets()?)?;
        Ok(maintenance.set_erased_events(self.read_erased_events()?)?)
    }

    /// Applies `update` to `erased.json`, under a lock that orders concurrent commands.
    pub fn update_erased_events(
        &self,
        update: impl FnOnce(&mut ErasedEvents) -> Result<()>,
    ) -> Result<()> {
        let context = || format!("cannot lock {}", self.directory.display());
        let directory = File::open(&self.directory).with_context(context)?;
        directory.lock().with_context(context)?;
        let mut events = self.read_erased_events()?;
        update(&mut events)?;
        let mut events: Vec<_> =
            events.into_iter().map(|(id, position)| ErasedEvent { position, id }).collect();
        events.sort_by_key(|event| event.position);
        let file = ErasedFile { version: VERSION, events };
        write_file(&self.get_erased_path(), serde_json::to_string_pretty(&file)? + "\n")
    }
}

/// Gives each new version of `erased.json` to a running server's log.
pub(crate) struct ErasureWatcher {
    home: Home,
    /// The inode, size and change time of the file at the last check, if it existed.
    file_version: Option<(u64, u64, i64, i64)>,
}

impl ErasureWatcher {
    pub fn new(home: Home) -> Self {
        // No file has this version, so the first check reads the list.
        Self { home, file_version: Some(Default::default()) }
    }

    /// Returns the list if it has changed. An unreadable file leaves the previous list in force.
    pub fn read_changed_events(&mut self) -> Option<ErasedEvents> {
        let metadata = self.home.get_erased_path().metadata().ok();
        let version = metadata.map(|it| (it.ino(), it.size(), it.ctime(), it.ctime_nsec()));
        if std::mem::replace(&mut self.file_version, version) == version {
            return None;
        }
        let result = self.home.read_erased_events();
        result.inspect_err(|it| tracing::error!("{it:#}; the previous erasures stay in force")).ok()
    }
}
