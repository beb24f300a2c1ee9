//! The reads with which a server answers the requests of peers and mirrors.

use super::sealing::HistoryStores;
use super::{DayRecordKey, EntryRun, LedgerStore, StoreError};
use bytes::Bytes;
use rampart_types::{BodyPolicy, CertifiedState, Digest, Position, TargetIndex};
use std::ops::RangeInclusive;

/// A stored log that any thread may have a view of. Each method is that of [`LedgerStore`].
pub trait ServedLog {
    fn get_history_stores(&self) -> Option<HistoryStores>;

    fn get_head(&self) -> Option<CertifiedState>;

    /// Returns the orders for which reads of entries may return stubs.
    fn get_body_policy(&self) -> BodyPolicy;

    fn prove_inclusion(
        &self,
        position: Position,
        log_size: Position,
    ) -> Result<Vec<Digest>, StoreError>;

    fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError>;

    fn read_intact_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<Vec<EntryRun>, StoreError>;

    fn read_root(&self, size: Position) -> Result<Digest, StoreError>;

    fn prove_consistency(
        &self,
        old_size: Position,
        new_size: Position,
    ) -> Result<Vec<Digest>, StoreError>;

    fn find_state(&self, min_log_size: Position) -> Result<Option<CertifiedState>, StoreError>;

    fn read_day_record(&self, key: DayRecordKey) -> Result<Option<Vec<u8>>, StoreError>;
}

impl ServedLog for dyn LedgerStore + '_ {
    fn get_history_stores(&self) -> Option<HistoryStores> {
        LedgerStore::get_history_stores(self)
    }

    fn get_head(&self) -> Option<CertifiedState> {
        LedgerStore::get_head(self)
    }

    /// Peers get the bodies of approved orders.
    fn get_body_policy(&self) -> BodyPolicy {
        let mut policy = LedgerStore::get_body_policy(self);
        policy.approved = TargetIndex::default();
        policy
    }

    fn prove_inclusion(
        &self,
        position: Position,
        log_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        LedgerStore::prove_inclusion(self, position, log_size)
    }

    fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError> {
        LedgerStore::read_encoded_entries(self, positions, max_bytes)
    }

    fn read_intact_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<Vec<EntryRun>, StoreError> {
        LedgerStore::read_intact_entries(self, positions, max_bytes)
    }

    fn read_root(&self, size: Position) -> Result<Digest, StoreError> {
        LedgerStore::read_root(self, size)
    }

    fn prove_consistency(
        &self,
        old_size: Position,
        new_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        LedgerStore::prove_consistency(self, old_size, new_size)
    }

    fn find_state(&self, min_log_size: Position) -> Result<Option<CertifiedState>, StoreError> {
        LedgerStore::find_state(self, min_log_size)
    }

    fn read_day_record(&self, key: DayRecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        LedgerStore::read_day_record(self, key)
    }
}
