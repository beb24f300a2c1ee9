//! `erased-by-order`, the IDs of all events that enacted orders have erased on this server (N5).
//!
//! It outlasts a loss of `data/`, and a resume that voids an order.

use super::Home;
use anyhow::{Context, Result};
use rampart_storage::LogMaintenance;
use rampart_types::{EventId, Position, TargetIndex};
use std::collections::HashSet;
use std::io::{self, Write};
use std::{fs::OpenOptions, path::PathBuf};

const ID_BYTES: usize = size_of::<EventId>();

impl Home {
    fn get_ordered_path(&self) -> PathBuf {
        self.directory.join("erased-by-order")
    }

    /// Reads `erased-by-order`, or returns no IDs if it does not exist.
    pub(super) fn read_ordered_events(&self) -> Result<HashSet<EventId>> {
        let path = self.get_ordered_path();
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        Ok(bytes.as_chunks::<ID_BYTES>().0.iter().copied().map(EventId).collect())
    }

    fn append_ordered_events(&self, ids: &[EventId]) -> io::Result<()> {
        let mut file =
            OpenOptions::new().append(true).create(true).open(self.get_ordered_path())?;
        // A crash can have left a part of an ID.
        file.set_len(file.metadata()?.len() / ID_BYTES as u64 * ID_BYTES as u64)?;
        file.write_all(&ids.iter().flat_map(|id| id.0).collect::<Vec<_>>())?;
        file.sync_data()?;
        std::fs::File::open(&self.directory)?.sync_all()
    }
}

/// Records the targets of a running server's enacted orders.
pub(crate) struct OrderRecorder {
    home: Home,
    /// The targets of the log's orders at the last call.
    targets: TargetIndex,
    /// The recorded events that are not among `targets`.
    former_ids: HashSet<EventId>,
}

impl OrderRecorder {
    pub fn open(home: Home) -> Result<Self> {
        Ok(Self { former_ids: home.read_ordered_events()?, home, targets: TargetIndex::default() })
    }

    /// The log's own orders do not depend on the file, so a failed write only causes a warning.
    pub fn record_orders(&mut self, maintenance: &LogMaintenance) {
        let Some(targets) = maintenance.get_enacted_targets().filter(|it| *it != self.targets)
        else {
            return;
        };
        let previous = std::mem::replace(&mut self.targets, targets);
        let new_ids: Vec<_> = (self.targets.iter_targets(Position(0)..=Position(u64::MAX)))
            .filter(|(target, _)| {
                previous.find_order(target).is_none() && !self.former_ids.remove(&target.id)
            })
            .map(|(target, _)| target.id)
            .collect();
        self.former_ids.shrink_to_fit();
        maintenance.set_formerly_ordered_events(self.former_ids.clone());
        if new_ids.is_empty() {
            return;
        }
        if let Err(error) = self.home.append_ordered_events(&new_ids) {
            tracing::warn!(%error, "cannot write {}", self.home.get_ordered_path().display());
        }
        let names =
            std::fs::read_dir(self.home.get_data_directory()).into_iter().flatten().flatten();
        for name in names
            .map(|it| it.file_name())
            .filter(|it| it.as_encoded_bytes().starts_with(b"archived-"))
        {
            tracing::warn!(
                "data/{} may have a body that an order has erased; no server reads that file, so delete it",
                name.display()
            );
        }
    }
}
