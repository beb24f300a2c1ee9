//! Concurrent access to the synced part of the log.

use super::{Log, LogResult, proofs::NodeReader};
use bytes::Bytes;
use rampart_core::ledger::{DayRecordKey, StoreError};
use rampart_types::{
    AccountKey, CertifiedState, Day, DayEnd, Digest, Entry, Event, EventId, Position, merkle,
};
use std::{
    io,
    ops::{Range, RangeInclusive},
    sync::{Arc, atomic::Ordering},
};

/// Reads synced entries (L7), and never waits for the writer's disk operations.
///
/// An error concerns that call alone. Damage that a call finds is repaired in the background.
#[derive(Clone)]
pub struct LogReader(pub(super) Arc<Log>);

impl LogReader {
    /// Returns the latest synced state, or `None` before the first commit.
    pub fn get_head(&self) -> Option<Arc<CertifiedState>> {
        self.0.served_tip.read().head.clone()
    }

    /// Returns the position of the last synced entry.
    pub fn get_log_size(&self) -> Position {
        self.0.served_tip.read().get_log_size()
    }

    /// Returns about how much disk space the synced log takes, with its certificates and indexes.
    pub fn estimate_stored_bytes(&self) -> u64 {
        /// An entry's index record, and its shares of a bucket and of the Merkle nodes.
        const DERIVED_BYTES_PER_ENTRY: u64 = 18;
        let tip = self.0.get_served_tip();
        let derived_bytes = tip.frame_count * super::frame::HEADER_BYTES as u64
            + tip.get_log_size().0 * DERIVED_BYTES_PER_ENTRY;
        tip.end_offset + tip.payload_length + derived_bytes
    }

    /// Returns the encoded entries of `positions` and their count. Stops early at the end of the
    /// log, or after the entry that reaches `max_bytes`.
    pub fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError> {
        Ok(self.0.read_encoded_entries(&self.0.get_served_tip(), positions, max_bytes)?)
    }

    /// Returns the result of [`Self::read_encoded_entries`], decoded.
    pub fn read_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, StoreError> {
        Ok(self.0.read_entries(&self.0.get_served_tip(), positions, max_bytes)?)
    }

    /// Returns the entry at `position`, or `None` outside the log.
    pub fn read_entry(&self, position: Position) -> Result<Option<Entry>, StoreError> {
        Ok(self.0.read_entry(&self.0.get_served_tip(), position)?)
    }

    /// Returns the entry with `id`.
    pub fn find_entry(&self, id: &EventId) -> Result<Option<Entry>, StoreError> {
        Ok(self.0.find_entry(id, Position(1)..=Position(u64::MAX))?)
    }

    /// Returns the entry of `event`. Searches only the positions that the event can take (L2), so
    /// the cost does not grow with the log.
    pub fn find_event(&self, event: &Event) -> Result<Option<Entry>, StoreError> {
        let expiry_position = event.get_header().expiry_position;
        let positions = expiry_position - self.0.replay_window..=expiry_position;
        Ok(self.0.find_entry(&event.get_id(), positions)?)
    }

    /// Returns the root of the leaves `index << level .. (index + 1) << level`.
    pub fn read_node(&self, level: u8, index: u64) -> Result<Digest, StoreError> {
        let tip = self.0.get_served_tip();
        let log_size = tip.get_log_size();
        if log_size.0.checked_shr(level.into()).is_none_or(|node_count| index >= node_count) {
            let message = format!("log size {log_size} has no node {index} at level {level}");
            return Err(StoreError::Io(message));
        }
        Ok(NodeReader::new(&self.0, &tip).read_node(level, index)?)
    }

    /// Returns the root of each RFC 6962 subtree, given as a range of leaf indexes.
    pub fn read_subtree_hashes(&self, subtrees: &[Range<u64>]) -> Result<Vec<Digest>, StoreError> {
        let tip = self.0.get_served_tip();
        let mut nodes = NodeReader::new(&self.0, &tip);
        subtrees.iter().map(|leaves| nodes.read_subtree_hash(leaves.clone())).collect()
    }

    /// Returns the audit path of `position`, for `1 <= position <= log_size <= served size`.
    pub fn prove_inclusion(
        &self,
        position: Position,
        log_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        NodeReader::new(&self.0, &self.0.get_served_tip()).prove_inclusion(position, log_size)
    }

    /// Returns the result of [`Self::prove_inclusion`] if it needs no disk read.
    pub fn prove_recent_inclusion(
        &self,
        position: Position,
        log_size: Position,
    ) -> Option<Vec<Digest>> {
        let read_node = |level, index| self.0.tree.get_recent_node(level, index).ok_or(());
        let proof = merkle::prove_inclusion(position.0.checked_sub(1)?, log_size.0, read_node);
        proof.ok().filter(|_| log_size <= self.get_log_size())
    }

    /// Returns the entry with `id` in the log of `log_size`, and its audit path in that log.
    pub fn find_entry_with_proof(
        &self,
        id: &EventId,
        log_size: Position,
    ) -> Result<Option<(Entry, Vec<Digest>)>, StoreError> {
        let tip = self.0.get_served_tip();
        let mut nodes = NodeReader::new(&self.0, &tip);
        let read_entry = |position| nodes.read_entry(position);
        let Some(entry) = self.0.find_entry_with(id, Position(1)..=log_size, read_entry)? else {
            return Ok(None);
        };
        let proof = nodes.prove_inclusion(entry.position, log_size)?;
        Ok(Some((entry, proof)))
    }

    /// Returns the consistency proof, for `1 <= old_size <= new_size <= served size`.
    pub fn prove_consistency(
        &self,
        old_size: Position,
        new_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        NodeReader::new(&self.0, &self.0.get_served_tip()).prove_consistency(old_size, new_size)
    }

    /// Returns the first intact state whose log size is at least `min_log_size`.
    pub fn find_state(&self, min_log_size: Position) -> Result<Option<CertifiedState>, StoreError> {
        Ok(self.0.find_state(&self.0.get_served_tip(), min_log_size)?)
    }

    /// Iterates over all stored states in log order, with an error for each corrupt one.
    pub fn iter_states(&self) -> impl Iterator<Item = Result<CertifiedState, StoreError>> + use<> {
        let log = self.0.clone();
        (0..log.get_served_tip().frame_count)
            .filter_map(move |index| read_state_frame(&log, index).map_err(Into::into).transpose())
    }

    /// Returns the day of the account's registration, or `-age` for an imported account.
    pub fn get_registration_day(&self, account: &AccountKey) -> Result<Option<i64>, StoreError> {
        Ok(self.find_registration(account)?.map(|(day, _)| day))
    }

    /// Returns [`Self::get_registration_day`], and the position from which the account exists.
    pub fn find_registration(
        &self,
        account: &AccountKey,
    ) -> Result<Option<(i64, Position)>, StoreError> {
        Ok(self.0.find_registration(&self.0.get_served_tip(), account)?)
    }

    /// Returns the position of the entry that ended `day`.
    pub fn get_day_end_position(&self, day: Day) -> Option<Position> {
        self.0.get_day_end_position(&self.0.get_served_tip(), day)
    }

    /// Returns the content of the entry that ended `day`.
    pub fn read_day_end(&self, day: Day) -> Result<Option<DayEnd>, StoreError> {
        Ok(self.0.read_day_end(&self.0.get_served_tip(), day)?)
    }

    /// Returns a day record, or `None` if it is absent or corrupt. A corrupt halt is an error.
    pub fn read_day_record(&self, key: DayRecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.0.read_day_record(key)?)
    }

    /// Returns whether the file of a day record exists, intact or not.
    pub(crate) fn has_day_record_file(&self, key: DayRecordKey) -> Result<bool, StoreError> {
        Ok(self.0.has_day_record_file(key)?)
    }

    /// Returns whether the log was opened only up to a frame that is complete and corrupt. A power
    /// loss can leave such a frame, but a write in progress or a killed process cannot.
    pub(crate) fn has_corrupt_tail(&self) -> bool {
        self.0.has_corrupt_tail.load(Ordering::Relaxed)
    }
}

/// Returns the state in the frame with `index`, or `None` for an entry frame.
fn read_state_frame(log: &Log, index: u64) -> LogResult<Option<CertifiedState>> {
    let header = log.read_frame_header(index)?;
    if !header.is_state() {
        return Ok(None);
    }
    let state = log.read_state(header)?.ok_or_else(|| {
        io::Error::other(format!("certificate of log size {} is corrupt", header.last_position))
    })?;
    Ok(Some(state))
}
