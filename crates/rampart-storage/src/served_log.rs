//! Lets the API answer the download requests of mirrors, without the ledger's thread.

use crate::LogReader;
use bytes::Bytes;
use rampart_core::ledger::sealing::HistoryStores;
use rampart_core::ledger::{DayRecordKey, EntryRun, ServedLog, StoreError};
use rampart_types::{BodyPolicy, CertifiedState, Digest, Position};
use std::ops::RangeInclusive;

impl ServedLog for LogReader {
    fn get_history_stores(&self) -> Option<HistoryStores> {
        Some(self.build_history_stores())
    }

    fn get_head(&self) -> Option<CertifiedState> {
        LogReader::get_head(self).as_deref().cloned()
    }

    fn get_body_policy(&self) -> BodyPolicy {
        LogReader::get_body_policy(self)
    }

    fn prove_inclusion(
        &self,
        position: Position,
        log_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        LogReader::prove_inclusion(self, position, log_size)
    }

    fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError> {
        LogReader::read_encoded_entries(self, positions, max_bytes)
    }

    /// Fails at a damaged entry. The read starts its repair, so a later request succeeds.
    fn read_intact_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<Vec<EntryRun>, StoreError> {
        let first_position = self.get_first_position().max(*positions.start());
        let (bytes, entry_count) =
            LogReader::read_encoded_entries(self, first_position..=*positions.end(), max_bytes)?;
        let run = EntryRun { first_position, entry_count, bytes: bytes.into() };
        Ok(Vec::from_iter((entry_count > 0).then_some(run)))
    }

    fn read_root(&self, size: Position) -> Result<Digest, StoreError> {
        Ok(self.read_subtree_hashes(std::slice::from_ref(&(0..size.0)))?[0])
    }

    fn prove_consistency(
        &self,
        old_size: Position,
        new_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        LogReader::prove_consistency(self, old_size, new_size)
    }

    fn find_state(&self, min_log_size: Position) -> Result<Option<CertifiedState>, StoreError> {
        LogReader::find_state(self, min_log_size)
    }

    fn read_day_record(&self, key: DayRecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        LogReader::read_day_record(self, key)
    }
}
