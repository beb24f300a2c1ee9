//! `erased-by-order`, the targets of all orders that this server has seen enacted (N5).
//!
//! It outlasts a loss of `data/`, and a resume that voids an order.

use super::Home;
use anyhow::{Context, Result};
use rampart_storage::LogMaintenance;
use rampart_types::{ErasureTarget, Position, TargetIndex, encode};
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::{fs::OpenOptions, path::PathBuf};

/// The file is a concatenation of Borsh targets.
const TARGET_BYTES: usize = size_of::<ErasureTarget>();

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

/// Records the targets of a running server's enacted orders.
pub(crate) struct OrderRecorder {
    home: Home,
    /// The targets of the log's orders at the last call.
    targets: Option<TargetIndex>,
    /// The recorded targets that are not among `targets`.
    former_targets: BTreeSet<ErasureTarget>,
}

impl OrderRecorder {
    pub fn open(home: Home) -> Result<Self> {
        Ok(Self { former_targets: home.read_ordered_targets()?, home, targets: None })
    }

    /// The log's own orders do not depend on the file, so its failed write only causes a warning.
    pub fn record_orders(&mut self, maintenance: &LogMaintenance) -> Result<()> {
        let targets = maintenance.get_enacted_targets();
        let previous = std::mem::replace(&mut self.targets, targets);
        let Some(targets) = self.targets.as_ref().filter(|_| self.targets != previous) else {
            return Ok(());
        };
        let previous = previous.unwrap_or_default();
        let new_targets: Vec<_> = (targets.iter_targets(Position(0)..=Position(u64::MAX)))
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
        let files =
            std::fs::read_dir(self.home.get_data_directory()).into_iter().flatten().flatten();
        for name in files
            .map(|it| it.file_name())
            .filter(|it| it.as_encoded_bytes().starts_with(b"archived-"))
        {
            tracing::warn!(
                "data/{} may have a body that an order has erased; no server reads that file, so delete it",
                name.display()
            );
        }
        Ok(())
    }
}
