//! A log that starts at a snapshot: its installation, and the state that no stored entry gives (N2).

use super::{Log, ignore_corruption, ignore_read_error};
use crate::Timestamp;
use crate::ledger::effects::Effects;
use crate::ledger::sealing::HistoryStores;
use crate::ledger::snapshot::{LogBase, SNAPSHOT_RETRY_DELAY, Snapshot};
use crate::ledger::{CertifiedBlock, HaltReason, StoreError};
use crate::protocol::PositionRange;
use rampart_types::Position;
use rampart_types::merkle::MerkleFrontier;

/// The keys of a snapshot that load in the time of one stored entry. It has up to a window of them.
const SNAPSHOT_KEYS_PER_ENTRY: u64 = 8;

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
        // A halted server could not fetch the entries before the snapshot again (M12).
        if let Some(state) = self.control.get_state().filter(|it| !it.is_version_supported()) {
            return Err(HaltReason::UpgradeRequired(state.get_configuration().protocol_version));
        }
        self.admit_entries(&mut block.entries)?;
        self.store.install_base(&base)?;
        self.executed_commits.clear();
        self.unstored_spans.clear();
        self.append_block(block, None)?;
        if !self.is_executing {
            return Ok(());
        }
        self.executor.advance_to(self.head.log_size, self.head.day);
        self.unread_range = PositionRange { first: Position(1), last: self.head.log_size };
        self.frontier = self.read_stored_frontier()?;
        Ok(())
    }

    /// Takes replay keys from a snapshot. Returns whether the rest of the unread range is stored and
    /// can be read in this poll.
    pub(super) fn load_replay_keys(&mut self, effects: &mut Effects) -> Result<bool, StoreError> {
        let Some(stores) = self.store.get_history_stores() else { return Ok(true) };
        let retry_at = std::mem::replace(&mut self.base_retry_at, Timestamp::ZERO);
        let is_first_call = !std::mem::replace(&mut self.has_read_snapshot, true);
        if self.unread_range.first >= stores.log.get_first_position() {
            // Without a usable snapshot, the stored entries give the same keys.
            let is_loaded = is_first_call
                && ignore_read_error(self.load_newest_keys(&stores, effects)) == Some(true);
            return Ok(!is_loaded);
        }
        // The first block after an installation is not synced yet.
        if stores.log.get_log_size() < stores.log.get_first_position()
            || !effects.check_deadline(retry_at)
        {
            self.base_retry_at = retry_at;
            return Ok(false);
        }
        for snapshot in stores.iter_base_snapshots()?.rev() {
            if let Some(snapshot) = ignore_corruption(snapshot)?
                && self.record_snapshot_keys(&stores, &snapshot, effects)?
            {
                return Ok(false);
            }
        }
        self.base_retry_at = effects.now + SNAPSHOT_RETRY_DELAY;
        Ok(false)
    }

    /// Loads the keys of the newest snapshot if that is faster than reading the entries that it
    /// covers, and returns whether it has done so.
    fn load_newest_keys(
        &mut self,
        stores: &HistoryStores,
        effects: &mut Effects,
    ) -> Result<bool, StoreError> {
        let window = self.context.federation.get_parameters().replay_window;
        let min_log_size = self.unread_range.first + window / SNAPSHOT_KEYS_PER_ENTRY;
        if min_log_size > self.unread_range.last {
            return Ok(false);
        }
        match stores.iter_base_snapshots()?.next_back().transpose()? {
            Some(snapshot) if snapshot.manifest.get_log_size() >= min_log_size => {
                self.record_snapshot_keys(stores, &snapshot, effects)
            }
            _ => Ok(false),
        }
    }

    /// Returns whether the keys of `snapshot` are intact, and then skips the entries that it covers.
    fn record_snapshot_keys(
        &mut self,
        stores: &HistoryStores,
        snapshot: &Snapshot,
        effects: &mut Effects,
    ) -> Result<bool, StoreError> {
        let is_intact = self.executor.record_snapshot_keys(&stores.snapshots, snapshot)?;
        if is_intact {
            self.unread_range.first = snapshot.manifest.get_log_size() + 1;
            effects.schedule_poll(effects.now);
        }
        Ok(is_intact)
    }

    /// Returns whether the last search for the control state or the replay keys has found no intact snapshot.
    pub fn has_lacked_snapshot(&self) -> bool {
        self.control.needs_snapshot()
            || (!self.base_retry_at.is_zero() && self.is_rebuilding_replay_set())
    }
}
