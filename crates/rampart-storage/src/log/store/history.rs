//! The stores of shards and snapshots beside the log (H1, N1).

use super::LogStore;
use crate::{DirectoryStore, LogReader};
use bytes::Bytes;
use rampart_core::ledger::sealing::{HistoryStores, ShardStore, SharedLog};
use rampart_core::ledger::snapshot::SnapshotStore;
use rampart_core::ledger::{ObjectStore, StoreError};
use rampart_types::{Digest, Position, Seal};
use std::{ops::RangeInclusive, sync::Arc};

impl LogStore {
    /// Keeps shards in `store` instead of the data directory.
    pub fn set_shard_store(&mut self, store: Arc<dyn ObjectStore>) {
        self.shard_store = Some(store);
    }

    pub(super) fn build_history_stores(&self) -> HistoryStores {
        let directory = Arc::new(DirectoryStore(self.log.disk.clone()));
        HistoryStores {
            log: Arc::new(self.create_reader()),
            snapshots: SnapshotStore(directory.clone()),
            shards: ShardStore {
                shards: self.shard_store.clone().unwrap_or(directory.clone()),
                tables: directory,
            },
        }
    }
}

impl SharedLog for LogReader {
    fn record_seals(&self, seals: &[Seal]) {
        self.log.segments.seals.record_seals(seals)
    }

    fn find_seal(&self, position: Position) -> Option<Seal> {
        self.log.segments.seals.find_seal(position)
    }

    fn get_log_size(&self) -> Position {
        self.get_log_size()
    }

    fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError> {
        self.read_encoded_entries(positions, max_bytes)
    }

    fn read_root(&self, size: Position) -> Result<Digest, StoreError> {
        self.log.read_tree(&self.log.get_served_tip(), |tree| tree.read_subtree_hash(0..size.0))
    }
}
