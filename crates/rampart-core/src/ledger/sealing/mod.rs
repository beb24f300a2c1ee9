//! Encodes each segment, and stores this server's shard, the stripe table and the snapshot (H1, H2).
//! See `docs/sealing.md`.

mod canonical;
mod encoder;
mod sealer;
mod shard_store;
mod worker;

pub use sealer::SealingStatus;
pub(super) use sealer::{Sealer, SealingJob, SealingResult};
pub use shard_store::{ShardReader, ShardStore, ShardWriter, StoredTable};

use super::StoreError;
use super::snapshot::SnapshotStore;
use bytes::Bytes;
use rampart_types::{Digest, Position, Seal};
use std::{ops::RangeInclusive, sync::Arc};

/// The synced part of the log, for any thread. [`super::LedgerStore`] describes the reads.
pub trait SharedLog: Send + Sync {
    /// Takes certified seals in the order of their quorums. It may repeat earlier ones.
    fn record_seals(&self, seals: &[Seal]);

    /// Returns the latest recorded seal of the segment with `position`. The recorded seals lag
    /// behind the control state while the encoding does.
    fn find_seal(&self, position: Position) -> Option<Seal>;

    fn get_log_size(&self) -> Position;

    fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError>;

    fn read_root(&self, size: Position) -> Result<Digest, StoreError>;
}

/// What jobs read and write beside the ledger's thread.
#[derive(Clone)]
pub struct HistoryStores {
    pub log: Arc<dyn SharedLog>,
    pub snapshots: SnapshotStore,
    pub shards: ShardStore,
}
