//! The stores of shards and snapshots beside the log (H1, N1).

use super::LogStore;
use crate::error::LogResult;
use crate::{DirectoryStore, LogReader};
use bytes::Bytes;
use rampart_core::ledger::sealing::{HistoryStores, ShardStore, SharedLog};
use rampart_core::ledger::snapshot::{BaseError, LogBase, SnapshotManifest};
use rampart_core::ledger::{DiskUsage, ObjectStore, SealedStripe, StoreError};
use rampart_core::protocol::{LogPrefix, PrefixProof};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{CertifiedState, Digest, Entry, EventId, Position, Seal, StripeTable};
use std::{ops::RangeInclusive, sync::Arc};

impl LogStore {
    /// Keeps shards in `store` instead of the data directory.
    pub fn set_shard_store(&mut self, store: Arc<dyn ObjectStore>) {
        self.shard_store = Some(store);
    }

    /// Continues after `base`. Readers keep the old tip until the next block is synced.
    pub(super) fn restart_at(&mut self, base: &LogBase) -> LogResult<()> {
        assert!(self.frozen_tip.is_none() && !self.has_unsynced_records, "the log is not synced");
        self.log.write_previous_base()?;
        self.tip = self.log.install_base(base)?;
        self.flush_tip = self.tip.clone();
        self.detached.restart_at(base.get_log_size() + 1);
        self.set_segment(self.log.segments.open_segment(base.get_log_size() + 1)?);
        Ok(())
    }

    pub(super) fn build_history_stores(&self) -> HistoryStores {
        let mut stores = self.create_reader().build_history_stores();
        stores.shards.shards = self.shard_store.clone().unwrap_or(stores.shards.shards);
        stores
    }
}

impl LogReader {
    /// Returns the stores of the data directory. [`LogStore::set_shard_store`] does not affect them.
    pub(crate) fn build_history_stores(&self) -> HistoryStores {
        let directory = Arc::new(DirectoryStore(self.log.disk.clone()));
        HistoryStores {
            log: Arc::new(self.clone()),
            snapshots: self.log.get_snapshot_store(),
            shards: ShardStore { shards: directory.clone(), tables: directory },
        }
    }
}

impl SharedLog for LogReader {
    fn record_seals(&self, seals: &[Seal]) {
        self.log.segments.seals.record_seals(seals)
    }

    fn record_checkpoint_seal(&self, seal: Seal) {
        self.log.segments.seals.record_checkpoint_seal(seal)
    }

    fn record_encoded_size(&self, size: Position) {
        *self.log.encoded_size.write() = size;
    }

    fn find_seal(&self, position: Position) -> Option<Seal> {
        self.log.segments.seals.find_seal(position)
    }

    fn count_sealed_segments(&self) -> u64 {
        self.log.segments.seals.count_segments()
    }

    fn list_replaced_seals(&self, skipped_count: usize) -> Vec<Seal> {
        self.log.segments.seals.list_replaced_seals(skipped_count)
    }

    fn find_recent_seal(&self, digest: &Digest) -> Option<Seal> {
        self.log.segments.seals.find_recent_seal(digest)
    }

    fn get_first_position(&self) -> Position {
        self.get_first_position()
    }

    fn get_missing_table_size(&self) -> Position {
        Position(self.log.tree.get_missing_prefix().get_size())
    }

    fn take_unchecked_table_positions(&self) -> RangeInclusive<Position> {
        self.log.segments.seals.take_unchecked_table_positions()
    }

    fn prepare_base(&self, manifest: &SnapshotManifest) -> Result<LogBase, BaseError> {
        self.log.prepare_base(manifest)
    }

    fn prepend_table(&self, table: &StripeTable) -> Result<(), StoreError> {
        Ok(self.log.tree.prepend_table(table)?)
    }

    fn measure_disk(&self) -> Result<DiskUsage, StoreError> {
        Ok(self.log.measure_disk()?)
    }

    fn update_disk_usage(&self, usage: &mut DiskUsage) -> Result<(), StoreError> {
        Ok(self.log.update_disk_usage(usage)?)
    }

    fn prune_segment(&self, seal: &Seal, usage: &mut DiskUsage) -> Result<bool, StoreError> {
        self.log.guard_write(|| self.log.prune_segment(seal, usage))
    }

    fn read_old_entries(
        &self,
        segment_start: Position,
        positions: RangeInclusive<Position>,
    ) -> Result<Vec<Entry>, StoreError> {
        let Some(segment) = self.log.segments.open_existing_segment(segment_start)? else {
            return Ok(Vec::new());
        };
        Ok(self.log.segments.read_old_entries(&segment, positions, usize::MAX)?)
    }

    fn write_old_entries(
        &self,
        segment_start: Position,
        (entries, leaf_hashes): (&[Entry], &[Digest]),
        withheld_positions: &[Position],
        state: Option<&CertifiedState>,
    ) -> Result<(), StoreError> {
        let segment = self.log.segments.open_segment(segment_start)?;
        self.log.withheld.set_bodies_missing(withheld_positions, true)?;
        let append = |it: &_| segment.append_records(it, leaf_hashes, state, Position(u64::MAX));
        self.log.withheld.write_without_erased_bodies(entries, append)?;
        // This starts the writeback, so that the segment's fsync is short.
        Ok(segment.evict_records(0..segment.get_file_length())?)
    }

    fn attach_segment(&self, seal: &Seal) -> Result<(), StoreError> {
        self.log.guard_write(|| Ok(()))?;
        Ok(self.log.attach_segment(seal)?)
    }

    fn is_erased(&self, id: &EventId) -> bool {
        self.log.withheld.is_erased(id)
    }

    fn get_log_size(&self) -> Position {
        self.get_log_size()
    }

    fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError> {
        // Shards have the bodies of approved orders.
        self.log.read_encoded_entries(&self.log.get_served_tip(), positions, max_bytes)
    }

    fn read_root(&self, size: Position) -> Result<Digest, StoreError> {
        self.log.read_tree(&self.log.get_served_tip(), |tree| tree.read_subtree_hash(0..size.0))
    }

    fn prove_prefix(
        &self,
        size: Position,
        stripe: Arc<SealedStripe>,
    ) -> Result<Option<PrefixProof>, StoreError> {
        let tip = self.log.get_served_tip();
        let Some(certificate) = tip.head.as_ref().map(|head| head.certificate.clone()) else {
            return Ok(None);
        };
        self.log.read_tree(&tip, |tree| {
            tree.old_stripes = Some(vec![stripe]);
            Ok(Some(PrefixProof {
                prefix: LogPrefix { size, root: tree.read_subtree_hash(0..size.0)? },
                consistency_proof: tree.prove_consistency(size, certificate.checkpoint.log_size)?,
                certificate,
            }))
        })
    }

    fn has_prefix(&self, prefix: &MerkleFrontier) -> Result<bool, StoreError> {
        self.log.read_tree(&self.log.get_served_tip(), |tree| tree.has_prefix(prefix))
    }
}
