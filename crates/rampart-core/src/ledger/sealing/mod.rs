//! Encodes each segment, and stores this server's shard, the stripe table and the snapshot (H1, H2).
//! See `docs/sealing.md`.

mod canonical;
mod encoder;
mod generation;
mod omission;
mod resealer;
mod resealing_worker;
mod seal_scanner;
mod sealer;
mod shard_store;
mod version_proposer;
mod worker;

pub(super) use canonical::encode_canonical_entry;
pub(super) use generation::has_other_stripes;
pub(super) use resealer::{Resealer, ResealingJob, ResealingResult};
pub use sealer::SealingStatus;
pub(super) use sealer::{Sealer, SealingJob, SealingResult};
pub(super) use shard_store::count_spare_fragments;
pub use shard_store::{DECODING_INDEXES, ShardReader, ShardStore, ShardWriter, StoredTable};
pub use version_proposer::VersionProposer;
pub use worker::KEPT_SNAPSHOT_COUNT;
pub(super) use worker::{Goal, MAX_UNSEALED_COUNT};

use super::snapshot::{BaseError, LogBase, Snapshot, SnapshotManifest, SnapshotStore};
use super::{DiskUsage, SealedStripe, StoreError};
use crate::protocol::PrefixProof;
use bytes::Bytes;
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{CertifiedState, Digest, Entry, EventId, Position, Seal, StripeTable};
use std::{ops::RangeInclusive, sync::Arc};

/// The synced part of the log, for any thread. [`super::LedgerStore`] describes the reads.
pub trait SharedLog: Send + Sync {
    /// Takes certified seals in the order of their quorums. It may repeat earlier ones.
    fn record_seals(&self, seals: &[Seal]);

    /// Takes the newest seal of the control state, for [`Self::find_recent_seal`] only.
    fn record_checkpoint_seal(&self, seal: Seal);

    /// Takes the position after which the encoder will read the entries, so that they stay cached.
    fn record_encoded_size(&self, size: Position);

    /// Returns the latest recorded seal of the segment with `position`. The recorded seals lag
    /// behind the control state while the encoding is behind the sealed segments.
    fn find_seal(&self, position: Position) -> Option<Seal>;

    /// Returns the number of segments with a recorded seal.
    fn count_sealed_segments(&self) -> u64;

    /// Returns the recorded seals that have replaced an earlier generation, without the first `skipped_count`.
    fn list_replaced_seals(&self, skipped_count: usize) -> Vec<Seal>;

    /// Returns the seal with `digest`, if it is one of the newest [`KEPT_SNAPSHOT_COUNT`].
    fn find_recent_seal(&self, digest: &Digest) -> Option<Seal>;

    /// Returns the first stored position, which starts a segment.
    fn get_first_position(&self) -> Position;

    /// Returns the last position whose stripe root is not stored, or 0.
    fn get_missing_table_size(&self) -> Position;

    /// Returns the positions of the segments whose first seals were recorded since the last call, or
    /// all sealed positions if a damaged Merkle node has lacked its table meanwhile.
    fn take_unchecked_table_positions(&self) -> RangeInclusive<Position>;

    /// Loads the sealed and stored snapshot of `manifest` for [`super::LedgerStore::install_base`].
    fn prepare_base(&self, manifest: &SnapshotManifest) -> Result<LogBase, BaseError>;

    /// Adds the stripe roots of a sealed table, if it ends at [`Self::get_missing_table_size`].
    fn prepend_table(&self, table: &StripeTable) -> Result<(), StoreError>;

    /// Lists all files of the data directory.
    fn measure_disk(&self) -> Result<DiskUsage, StoreError>;

    /// Adds the growth of the log's segments to an earlier measurement, without a listing.
    fn update_disk_usage(&self, usage: &mut DiskUsage) -> Result<(), StoreError>;

    /// Durably moves the first position past the segment of `seal`, unless it is there, and deletes the
    /// segments of `usage` up to that one. Returns `false`, and changes nothing, while a start would replay it.
    fn prune_segment(&self, seal: &Seal, usage: &mut DiskUsage) -> Result<bool, StoreError>;

    /// Returns the unverified entries of `positions` up to the first missing one, from the segment
    /// that starts at `segment_start`. It need not be part of the log, or exist.
    fn read_old_entries(
        &self,
        segment_start: Position,
        positions: RangeInclusive<Position>,
    ) -> Result<Vec<Entry>, StoreError>;

    /// Adds verified entries with their leaf hashes, and a state, to such a segment, without a sync.
    /// The ledger later requests the bodies of `withheld_positions` (E2).
    fn write_old_entries(
        &self,
        segment_start: Position,
        entries: (&[Entry], &[Digest]),
        withheld_positions: &[Position],
        state: Option<&CertifiedState>,
    ) -> Result<(), StoreError>;

    /// Durably makes such a segment the first of the log, if it ends before the first position. All
    /// its entries must be verified, and its table prepended.
    fn attach_segment(&self, seal: &Seal) -> Result<(), StoreError>;

    /// See [`super::LedgerStore::is_erased`].
    fn is_erased(&self, id: &EventId) -> bool;

    fn get_log_size(&self) -> Position;

    fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError>;

    fn read_root(&self, size: Position) -> Result<Digest, StoreError>;

    /// Proves the root of the first `size` entries against the synced head, if there is one. `stripe`
    /// has the pruned position `size`.
    fn prove_prefix(
        &self,
        size: Position,
        stripe: Arc<SealedStripe>,
    ) -> Result<Option<PrefixProof>, StoreError>;

    /// Returns whether the log starts with `prefix`, which must end at a stripe that is stored or
    /// precedes the first stored one.
    fn has_prefix(&self, prefix: &MerkleFrontier) -> Result<bool, StoreError>;
}

/// What jobs read and write beside the ledger's thread.
#[derive(Clone)]
pub struct HistoryStores {
    pub log: Arc<dyn SharedLog>,
    pub snapshots: SnapshotStore,
    pub shards: ShardStore,
}

impl HistoryStores {
    /// Returns whether the synced log is known to start with that of `frontier`.
    pub(super) fn is_log_prefix(&self, frontier: &MerkleFrontier) -> Result<bool, StoreError> {
        let size = Position(frontier.get_size());
        let is_stored =
            (self.log.get_first_position() - 1..=self.log.get_log_size()).contains(&size);
        Ok(is_stored && self.log.has_prefix(frontier)?)
    }

    /// Returns whether the synced log is known to have the segment of `stored`.
    fn is_table_of_log(
        &self,
        StoredTable { seal, table }: &StoredTable,
    ) -> Result<bool, StoreError> {
        let entry_count = (seal.last_position + 1).0.saturating_sub(seal.first_position.0);
        self.is_log_prefix(&table.compute_frontier(entry_count / table.rows.len() as u64))
    }

    /// Reads the snapshot of `seal` from the device, and returns whether it is complete.
    fn has_intact_snapshot(&self, seal: &Seal) -> Result<bool, StoreError> {
        match self.snapshots.read_manifest(seal.segment_index)? {
            Some(manifest) if manifest.compute_digest() == seal.manifest_digest => {
                Ok(self.snapshots.read_snapshot(manifest)?.is_some())
            }
            _ => Ok(false),
        }
    }

    /// Returns the snapshot of a segment if it is intact, and the stored log continues it.
    pub(super) fn read_base_snapshot(
        &self,
        segment_index: u64,
    ) -> Result<Option<Snapshot>, StoreError> {
        match self.snapshots.read_manifest(segment_index)? {
            Some(manifest) if self.is_log_prefix(&manifest.frontier)? => {
                Ok(self.snapshots.read_snapshot(manifest)?)
            }
            _ => Ok(None),
        }
    }

    /// Iterates over all such snapshots, the oldest first.
    pub fn iter_base_snapshots(
        &self,
    ) -> Result<impl DoubleEndedIterator<Item = Result<Snapshot, StoreError>>, StoreError> {
        let indexes = self.snapshots.list_snapshots()?.into_iter();
        Ok(indexes.filter_map(|index| self.read_base_snapshot(index).transpose()))
    }
}
