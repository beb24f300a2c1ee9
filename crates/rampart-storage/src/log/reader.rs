//! Concurrent access to the synced part of the log.

use super::manifest::{MANIFEST_FILE_NAME, Manifest};
use super::old_stripes::limit_entries;
use super::{Log, convert_io_error};
use crate::checksum::read_sealed_file;
use crate::error::LogResult;
use crate::tree::NodeReader;
use bytes::Bytes;
use rampart_core::ledger::control::ActivatedChange;
use rampart_core::ledger::{DayRecordKey, SealedStripe, StoreError};
use rampart_types::{
    AccountKey, CertifiedState, Day, DayEnd, Digest, Entry, Event, EventId, Position, Transition,
    merkle,
};
use std::ops::{Range, RangeInclusive};
use std::{io, sync::Arc};

/// Reads synced entries (L7), and never waits for the writer's disk operations.
///
/// An error concerns that call alone. Damage that a call finds is repaired in the background.
#[derive(Clone)]
pub struct LogReader {
    pub(super) log: Arc<Log>,
    /// Why a read-only log may end before a commit that was durable.
    pub(crate) doubt_cause: Option<Arc<str>>,
    /// See [`Self::with_old_stripes`].
    pub(super) old_stripes: Option<Vec<Arc<SealedStripe>>>,
}

impl LogReader {
    /// Returns the latest synced state, or `None` before the first commit.
    pub fn get_head(&self) -> Option<Arc<CertifiedState>> {
        self.log.served_tip.read().head.clone()
    }

    /// Returns why a read-only log may end before a commit that was durable.
    pub fn get_doubt_cause(&self) -> Option<&str> {
        self.doubt_cause.as_deref()
    }

    /// Returns the position of the last synced entry.
    pub fn get_log_size(&self) -> Position {
        self.log.served_tip.read().get_log_size()
    }

    /// Returns the first position whose entry is stored, and found by its ID. Reads before it fail
    /// with [`StoreError::Pruned`].
    pub fn get_first_position(&self) -> Position {
        self.log.segments.get_first_position()
    }

    /// Returns whether a write has failed, so that every later one fails too.
    pub fn has_failed_write(&self) -> bool {
        self.log.failure.get().is_some()
    }

    /// Returns the first position that the server of a read-only log stores now. It may have pruned.
    pub(crate) fn read_current_first_position(&self) -> Result<Position, StoreError> {
        let manifest = read_sealed_file::<Manifest>(&*self.log.disk, MANIFEST_FILE_NAME)?;
        Ok(manifest
            .map_or(Position(1), |it| it.segment_positions[0])
            .max(self.get_first_position()))
    }

    /// Returns about how much disk space the synced log takes, with its indexes.
    pub fn estimate_stored_bytes(&self) -> u64 {
        /// An entry's record header, slot and index record, and its shares of a bucket and of the nodes.
        const OVERHEAD_BYTES_PER_ENTRY: u64 = 50;
        let tip = self.log.get_served_tip();
        let overhead_bytes = (tip.get_log_size() - tip.base_size.0).0 * OVERHEAD_BYTES_PER_ENTRY;
        tip.entry_bytes + overhead_bytes + tip.registrations.get_file_bytes()
    }

    /// Returns the encoded entries of `positions` and their count. Stops early at the end of the
    /// log, or after the entry that reaches `max_bytes`.
    pub fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError> {
        let first = Position(1).max(*positions.start());
        let Some(entries) = self.read_old_stripe(first, &positions)? else {
            let (bytes, count) =
                self.log.read_encoded_entries(&self.log.get_served_tip(), positions, max_bytes)?;
            let (policies, federation_id) =
                (self.log.withheld.list_read_policies(), self.log.segments.get_federation_id());
            let bytes = policies.iter().try_fold(bytes, |bytes, policy| {
                policy.withhold_encoded_bodies(federation_id, first..=first + count - 1, bytes)
            });
            return Ok((bytes.map_err(|error| StoreError::Io(format!("stored {error}")))?, count));
        };
        let mut bytes = Vec::new();
        let entries = limit_entries(entries.into_iter(), max_bytes);
        let entry_count = entries.map(|entry| entry.encode_into(&mut bytes)).count();
        Ok((bytes.into(), entry_count as u64))
    }

    /// Returns the result of [`Self::read_encoded_entries`], decoded.
    pub fn read_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, StoreError> {
        let first_position = Position(1).max(*positions.start());
        let (bytes, _) = self.read_encoded_entries(positions, max_bytes)?;
        self.log.segments.decode_entries(first_position, bytes).map_err(convert_io_error)
    }

    /// Returns the entry at `position`, or `None` outside the log.
    pub fn read_entry(&self, position: Position) -> Result<Option<Entry>, StoreError> {
        Ok(self.read_entries(position..=position, usize::MAX)?.pop())
    }

    /// Returns the entry with `id`. It fails instead of returning `None` unless the whole log is stored.
    pub fn find_entry(&self, id: &EventId) -> Result<Option<Entry>, StoreError> {
        self.find_entry_among(id, Position(1)..=Position(u64::MAX))
    }

    /// Returns the entry of `event`. Searches only the positions that the event can take (L2), so
    /// the cost does not grow with the log. It returns `None` only if all of those are stored (N3).
    pub fn find_event(&self, event: &Event) -> Result<Option<Entry>, StoreError> {
        let expiry_position = event.get_header().expiry_position;
        let positions = expiry_position - self.log.replay_window..=expiry_position;
        self.find_entry_among(&event.get_id(), positions)
    }

    /// Returns the entry with `id`, if it is at one of `positions`.
    pub fn find_entry_among(
        &self,
        id: &EventId,
        positions: RangeInclusive<Position>,
    ) -> Result<Option<Entry>, StoreError> {
        let ((first, last), first_position) = (positions.into_inner(), self.get_first_position());
        for position in self.log.ids.find_candidates(id, first.max(first_position)..=last)? {
            if let Some(entry) = self.read_entry(position)?.filter(|it| it.get_id() == *id) {
                return Ok(Some(entry));
            }
        }
        self.check_indexed(first, first_position).map(|()| None)
    }

    /// Fails unless a lookup that has started with `first_position` has covered all from `position` on.
    pub(super) fn check_indexed(
        &self,
        position: Position,
        first_position: Position,
    ) -> Result<(), StoreError> {
        // An installation or the backfill may have changed the index meanwhile.
        let first_position = first_position.max(self.get_first_position());
        if position.max(Position(1)) < first_position {
            Err(StoreError::Pruned(first_position))
        } else {
            Ok(())
        }
    }

    fn read_nodes<T>(
        &self,
        read: impl FnOnce(&mut NodeReader) -> LogResult<T>,
    ) -> Result<T, StoreError> {
        self.log.read_tree(&self.log.get_served_tip(), |tree| {
            tree.old_stripes = self.old_stripes.clone();
            read(tree)
        })
    }

    /// Returns the root of each RFC 6962 subtree, given as a range of leaf indexes.
    pub fn read_subtree_hashes(&self, subtrees: &[Range<u64>]) -> Result<Vec<Digest>, StoreError> {
        self.read_nodes(|tree| {
            subtrees.iter().map(|leaves| tree.read_subtree_hash(leaves.clone())).collect()
        })
    }

    /// Returns the audit path of `position`, for `1 <= position <= log_size <= served size`.
    pub fn prove_inclusion(
        &self,
        position: Position,
        log_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        self.read_nodes(|tree| tree.prove_inclusion(position, log_size))
    }

    /// Returns the result of [`Self::prove_inclusion`] if it needs no disk read.
    pub fn prove_recent_inclusion(
        &self,
        position: Position,
        log_size: Position,
    ) -> Option<Vec<Digest>> {
        let read_node = |level, index| self.log.tree.get_recent_node(level, index).ok_or(());
        let proof = merkle::prove_inclusion(position.0.checked_sub(1)?, log_size.0, read_node);
        proof.ok().filter(|_| log_size <= self.get_log_size())
    }

    /// Returns the stored entry with `id` in the log of `log_size`, and its audit path in that log.
    pub fn find_entry_with_proof(
        &self,
        id: &EventId,
        log_size: Position,
    ) -> Result<Option<(Entry, Vec<Digest>)>, StoreError> {
        let tip = self.log.get_served_tip();
        let positions = self.get_first_position()..=log_size.min(tip.get_log_size());
        self.log.read_tree(&tip, |tree| {
            for position in self.log.ids.find_candidates(id, positions)? {
                let mut entry = tree.read_entry(position)?;
                if entry.get_id() == *id {
                    self.log.remove_withheld_bodies(std::slice::from_mut(&mut entry));
                    return Ok(Some((entry, tree.prove_inclusion(position, log_size)?)));
                }
            }
            Ok(None)
        })
    }

    /// Returns the consistency proof, for `1 <= old_size <= new_size <= served size`.
    pub fn prove_consistency(
        &self,
        old_size: Position,
        new_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        self.read_nodes(|tree| tree.prove_consistency(old_size, new_size))
    }

    /// Returns the first intact state whose log size is at least `min_log_size`.
    pub fn find_state(&self, min_log_size: Position) -> Result<Option<CertifiedState>, StoreError> {
        self.log.find_state(&self.log.get_served_tip(), min_log_size)
    }

    /// Returns the element of the chain for `activated`, unless its certificate is not stored yet.
    pub fn read_transition(
        &self,
        activated: &ActivatedChange,
    ) -> Result<Option<Transition>, StoreError> {
        let record = self.read_day_record(DayRecordKey::Transition(activated.change.number))?;
        let transition = record.and_then(|it| borsh::from_slice::<Transition>(&it).ok());
        Ok(transition
            .filter(|it| activated.matches_transition(it, &it.certificate.checkpoint.log_root)))
    }

    /// Iterates over all stored states in log order, with an error for each corrupt one.
    pub fn iter_states(&self) -> impl Iterator<Item = Result<CertifiedState, StoreError>> + use<> {
        let (log, tip) = (self.log.clone(), self.log.get_served_tip());
        let head_key = (tip.get_log_size(), tip.get_commit_index());
        let read_segment = move |first_position| {
            let (segment, last_position) = log.segments.find_segment(first_position)?;
            let mut rows = segment.select_states(<[_]>::to_vec)?;
            rows.retain(|row| row.log_size <= last_position && row.get_key() < head_key);
            LogResult::Ok(rows.into_iter().map(move |row| {
                let message = || format!("certificate of log size {} is corrupt", row.log_size);
                Ok(segment.read_state(row)?.ok_or_else(|| io::Error::other(message()))?)
            }))
        };
        let results = self.log.segments.list_first_positions().into_iter().map(read_segment);
        let states = results.flat_map(|result| {
            let (states, error) =
                result.map_or_else(|it| (None, Some(Err(it))), |it| (Some(it), None));
            states.into_iter().flatten().chain(error)
        });
        states.map(|it| it.map_err(Into::into)).chain(tip.head.as_deref().cloned().map(Ok))
    }

    /// Returns the day of the registration of each of `accounts`, or `-age` for an imported one.
    pub fn get_registration_days(&self, accounts: &[AccountKey]) -> Vec<Option<i64>> {
        self.log.get_registration_days(&self.log.get_served_tip(), accounts)
    }

    /// Returns that day for `account`, and the position from which the account exists.
    pub fn find_registration(&self, account: &AccountKey) -> Option<(i64, Position)> {
        self.log.find_registrations(&self.log.get_served_tip(), &[*account]).next()?
    }

    /// Returns the number of accepted registrations on the current day.
    pub fn count_day_registrations(&self) -> u64 {
        self.log.count_day_registrations(&self.log.get_served_tip())
    }

    /// Returns a number that grows whenever a served entry may have lost or regained its body.
    pub fn get_body_revision(&self) -> u64 {
        self.log.withheld.get_revision()
    }

    /// Iterates over the positions from `first_position` on whose bodies the server still requests.
    pub fn iter_missing_bodies(&self, first_position: Position) -> impl Iterator<Item = Position> {
        let find_position = |position| self.log.withheld.find_missing_body(position);
        std::iter::successors(find_position(first_position), move |it| find_position(*it + 1))
    }

    /// Returns the position of the entry that ended `day`.
    pub fn get_day_end_position(&self, day: Day) -> Option<Position> {
        self.log.get_day_end(&self.log.get_served_tip(), day).map(|(position, _)| position)
    }

    /// Returns the content of the entry that ended `day`.
    pub fn read_day_end(&self, day: Day) -> Result<Option<DayEnd>, StoreError> {
        Ok(self.log.get_day_end(&self.log.get_served_tip(), day).map(|(_, day_end)| day_end))
    }

    /// Returns a day record, or `None` if it is absent or corrupt. A corrupt halt is an error.
    pub fn read_day_record(&self, key: DayRecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        self.log.day_records.read_record(key).map_err(convert_io_error)
    }

    /// Scans all segments, and returns the number of bytes outside their intact records.
    pub fn count_invalid_bytes(&self) -> Result<u64, StoreError> {
        let segments = &self.log.segments;
        let count_bytes = |position| {
            segments.open_segment(position)?.count_stored_invalid_bytes(&*self.log.base_disk)
        };
        let counts = segments.list_first_positions().into_iter().map(count_bytes);
        counts.sum::<io::Result<_>>().map_err(convert_io_error)
    }

    /// Describes a corrupt certificate that a scan has skipped, and whose loss no stored table accepts.
    pub(crate) fn get_certificate_error(&self) -> Option<&String> {
        self.log.segments.new_damage.certificate_error.get()
    }

    /// Returns whether the file of a day record exists, intact or not.
    pub(crate) fn has_day_record_file(&self, key: DayRecordKey) -> Result<bool, StoreError> {
        self.log.day_records.has_file(key).map_err(convert_io_error)
    }
}
