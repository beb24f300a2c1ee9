//! A log that starts at a snapshot: its installation, and the state that no stored entry gives (N2).

use super::Log;
use crate::ledger::effects::Effects;
use crate::ledger::snapshot::LogBase;
use crate::ledger::{CertifiedBlock, HaltReason, StoreError};
use crate::protocol::PositionRange;
use rampart_types::Position;
use rampart_types::merkle::MerkleFrontier;
use std::time::Duration;

/// The wait after a snapshot could not be read. Peers replace its damaged chunks meanwhile.
const RETRY_DELAY: Duration = Duration::from_secs(1);

impl Log {
    /// Makes the next download continue after `base`, which its first block installs. Until then the
    /// stored log does not grow. It must be synced.
    pub fn set_pending_base(&mut self, base: Option<Box<LogBase>>) {
        self.pending_base = base;
    }

    pub fn get_pending_base_size(&self) -> Option<Position> {
        self.pending_base.as_ref().map(|base| base.get_log_size())
    }

    /// Returns whether all appended blocks are durable.
    pub fn is_synced(&self) -> bool {
        self.unsynced_blocks.is_empty() && self.syncing_blocks.is_empty()
    }

    /// Returns the frontier after which a download starts.
    pub fn read_download_frontier(&self) -> Result<MerkleFrontier, StoreError> {
        self.pending_base
            .as_ref()
            .map_or_else(|| self.read_stored_frontier(), |it| Ok(it.frontier.clone()))
    }

    /// Replaces the stored log by `base` and the verified `block` that follows it. A snapshot may end
    /// inside a commit, so the log has no certificate without that block.
    pub(super) fn install_base(
        &mut self,
        base: LogBase,
        mut block: CertifiedBlock,
    ) -> Result<(), HaltReason> {
        tracing::info!(position = base.get_log_size().0, "installing a snapshot");
        self.control.restart_from(base.get_log_size(), base.control_state.clone());
        self.control.apply_block(&block, None)?;
        self.admit_entries(&mut block.entries)?;
        self.store.install_base(&base)?;
        self.executed_commits.clear();
        self.unstored_spans.clear();
        self.append_block(block, None)?;
        self.executor.advance_to(self.head.log_size, self.head.day);
        self.unread_range = PositionRange { first: Position(1), last: self.head.log_size };
        self.frontier = self.read_stored_frontier()?;
        Ok(())
    }

    /// Takes the replay keys of the entries that are not stored from a snapshot. Returns whether the
    /// rest of the unread range is stored.
    pub(super) fn load_replay_keys(&mut self, effects: &mut Effects) -> Result<bool, StoreError> {
        let stores = self.store.get_history_stores();
        let Some(stores) =
            stores.filter(|it| self.unread_range.first < it.log.get_first_position())
        else {
            return Ok(true);
        };
        // The first block after an installation is not synced yet.
        if stores.log.get_log_size() < stores.log.get_first_position()
            || !effects.check_deadline(self.base_retry_at)
        {
            return Ok(false);
        }
        for snapshot in stores.iter_base_snapshots()?.rev() {
            let snapshot = snapshot?;
            if self.executor.record_snapshot_keys(&stores.snapshots, &snapshot)? {
                self.unread_range.first = snapshot.manifest.get_log_size() + 1;
                effects.schedule_poll(effects.now);
                return Ok(false);
            }
        }
        self.base_retry_at = effects.now + RETRY_DELAY;
        Ok(false)
    }

    /// Returns whether [`Self::load_replay_keys`] has ever found no intact snapshot.
    pub fn has_lacked_snapshot(&self) -> bool {
        !self.base_retry_at.is_zero()
    }
}
