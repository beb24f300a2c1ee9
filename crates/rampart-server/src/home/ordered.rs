//! `erased-by-order`, the targets of all orders that this server has seen enacted (N5).
//!
//! It outlasts a loss of `data/`, and a resume that voids an order.

use super::{Home, archived::ArchiveCleaner};
use anyhow::{Context, Result};
use rampart_storage::LogMaintenance;
use rampart_types::{ErasureTarget, FederationId, Position, TargetIndex, encode};
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::{fs::OpenOptions, path::PathBuf};

/// The file is a concatenation of Borsh targets.
const TARGET_BYTES: usize = size_of::<ErasureTarget>();
const ALL_POSITIONS: std::ops::RangeInclusive<Position> = Position(0)..=Position(u64::MAX);

impl Home {
    fn get_ordered_path(&self) -> PathBuf {
        self.directory.join("erased-by-order")
    }

    /// Reads `erased-by-order`, or returns no targets if it does not exist.
    pub(super) fn read_ordered_targets(&self) -> Result<BTreeSet<ErasureTarget>> {
        let path = self.get_ordered_path();
        let bytes = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Vec::new(),
            result => result.with_context(|| format!("cannot read {}", path.display()))?,
        };
        // A crash can leave zeros, which are no position.
        let targets = bytes
            .chunks_exact(TARGET_BYTES)
            .filter_map(|it| borsh::from_slice::<ErasureTarget>(it).ok());
        Ok(targets.filter(|target| target.position > Position(0)).collect())
    }

    fn append_ordered_targets(&self, targets: &[ErasureTarget]) -> io::Result<()> {
        let mut file =
            OpenOptions::new().append(true).create(true).open(self.get_ordered_path())?;
        // A crash can have left a part of a target.
        file.set_len(file.metadata()?.len() / TARGET_BYTES as u64 * TARGET_BYTES as u64)?;
        file.write_all(&targets.iter().flat_map(encode).collect::<Vec<_>>())?;
        file.sync_data()?;
        std::fs::File::open(&self.directory)?.sync_all()
    }
}

/// Records the targets of a running server's enacted orders, and removes them from archived files.
pub(crate) struct OrderRecorder {
    home: Home,
    /// The targets of the log's orders at the last call.
    targets: Option<TargetIndex>,
    /// The recorded targets that are not among `targets`.
    former_targets: BTreeSet<ErasureTarget>,
    federation_id: FederationId,
    /// The running pass. It precedes the one that is due, so that frequent orders starve no file.
    archive_cleaner: Option<ArchiveCleaner>,
    is_archive_pass_due: bool,
}

impl OrderRecorder {
    pub fn open(home: Home, federation_id: FederationId) -> Result<Self> {
        Ok(Self {
            former_targets: home.read_ordered_targets()?,
            home,
            targets: None,
            federation_id,
            archive_cleaner: None,
            is_archive_pass_due: false,
        })
    }

    /// Does one step of the removal from `data/archived-*`, and returns whether there was one.
    pub fn remove_archived_bodies(&mut self) -> Result<bool> {
        if self.archive_cleaner.is_none() && std::mem::take(&mut self.is_archive_pass_due) {
            let targets = self.targets.iter().flat_map(|it| it.iter_targets(ALL_POSITIONS));
            let ids = targets.map(|it| it.0.id).chain(self.former_targets.iter().map(|it| it.id));
            let directory = self.home.get_data_directory();
            self.archive_cleaner = ArchiveCleaner::start(&directory, self.federation_id, ids)
                .context("cannot list data/archived-*")?;
        }
        let Some(cleaner) = &mut self.archive_cleaner else { return Ok(false) };
        if !cleaner.run_step()? {
            self.archive_cleaner = None;
        }
        Ok(true)
    }

    /// The log's own orders do not depend on the file, so its failed write only causes a warning.
    pub fn record_orders(&mut self, maintenance: &LogMaintenance) -> Result<()> {
        let targets = maintenance.get_enacted_targets();
        let previous = std::mem::replace(&mut self.targets, targets);
        let Some(targets) = self.targets.as_ref().filter(|_| self.targets != previous) else {
            return Ok(());
        };
        self.is_archive_pass_due = true;
        let previous = previous.unwrap_or_default();
        let new_targets: Vec<_> = (targets.iter_targets(ALL_POSITIONS))
            .map(|(target, _)| target)
            .filter(|it| previous.find_order(it).is_none() && !self.former_targets.remove(it))
            .collect();
        maintenance.set_former_targets(&self.former_targets).context("cannot erase bodies")?;
        if new_targets.is_empty() {
            return Ok(());
        }
        if let Err(error) = self.home.append_ordered_targets(&new_targets) {
            tracing::warn!(%error, "cannot write {}", self.home.get_ordered_path().display());
        }
        Ok(())
    }
}
