//! Reads entries and states. Each function sees the log only up to its `tip`.

use super::{Log, LogResult, LogTip, frame::FrameHeader, key_index::decode_registration};
use crate::{Disk, checksum::read_sealed_file};
use bytes::Bytes;
use rampart_core::ledger::DayRecordKey;
use rampart_types::{
    AccountKey, CertifiedState, Day, DayEnd, Entry, EntryContent, EventId, Position,
};
use std::{io, ops::RangeInclusive};

impl Log {
    pub(super) fn read_encoded_entries(
        &self,
        tip: &LogTip,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> LogResult<(Bytes, u64)> {
        let first_position = Position(1).max(*positions.start());
        let last_position = tip.get_log_size().min(*positions.end());
        let mut bytes = Vec::new();
        let (mut position, mut min_frame_index) = (first_position, 0);
        while position <= last_position && bytes.len() < max_bytes.max(1) {
            let frame_index = self.find_frame(tip, min_frame_index, position)?;
            let frame = self.read_entry_frame(tip, frame_index, position)?;
            let start = (position.0 - frame.header.get_positions().start().0) as usize;
            let max_count =
                (last_position.min(frame.header.last_position).0 - position.0) as usize + 1;
            let max_offset = frame.get_entry_offset(start).saturating_add(max_bytes - bytes.len());
            let count = (1..max_count)
                .find(|count| frame.get_entry_offset(start + count) >= max_offset)
                .unwrap_or(max_count);
            bytes.extend_from_slice(&frame.slice_entries(start..start + count));
            (position, min_frame_index) = (position + count as u64, frame_index + 1);
        }
        Ok((bytes.into(), position.0 - first_position.0))
    }

    pub(super) fn read_entries(
        &self,
        tip: &LogTip,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> LogResult<Vec<Entry>> {
        let first_position = Position(1).max(*positions.start());
        let (bytes, _) = self.read_encoded_entries(tip, positions, max_bytes)?;
        Ok(Entry::decode_all(&self.federation_id, first_position, bytes)
            .map_err(io::Error::other)?)
    }

    pub(super) fn read_entry(&self, tip: &LogTip, position: Position) -> LogResult<Option<Entry>> {
        Ok(self.read_entries(tip, position..=position, usize::MAX)?.pop())
    }

    /// Returns the entry with `id` among `positions`.
    pub(super) fn find_entry(
        &self,
        id: &EventId,
        positions: RangeInclusive<Position>,
    ) -> LogResult<Option<Entry>> {
        self.find_entry_with(id, positions, |position| {
            self.read_entry(&self.get_served_tip(), position)
        })
    }

    /// Returns the result of [`Self::find_entry`], and reads each candidate with `read_entry`.
    pub(super) fn find_entry_with(
        &self,
        id: &EventId,
        positions: RangeInclusive<Position>,
        mut read_entry: impl FnMut(Position) -> LogResult<Option<Entry>>,
    ) -> LogResult<Option<Entry>> {
        for record in self.ids.find_records(&id.0, positions)? {
            let entry = read_entry(record.position)?;
            if entry.as_ref().is_some_and(|entry| entry.get_id() == *id) {
                return Ok(entry);
            }
        }
        Ok(None)
    }

    /// Returns the day and the position of a registration, or `-age` and 0 for an imported account.
    pub(super) fn find_registration(
        &self,
        tip: &LogTip,
        account: &AccountKey,
    ) -> LogResult<Option<(i64, Position)>> {
        if let Some(age) = self.imported_accounts.get_age(account)? {
            return Ok(Some((-i64::from(age), Position(0))));
        }
        let positions = Position(1)..=tip.get_log_size();
        let records = self.accounts.find_records(&account.0, positions)?;
        Ok(records.iter().find_map(|record| {
            let (key, day) = decode_registration(&record.value);
            (key == *account).then_some((i64::from(day.0), record.position))
        }))
    }

    /// Returns the state in a state frame, or `None` if the frame is corrupt.
    pub(super) fn read_state(&self, header: FrameHeader) -> io::Result<Option<CertifiedState>> {
        let frame = self.segments.read_frame(header)?;
        Ok(frame.and_then(|frame| frame.decode_state()))
    }

    /// Skips corrupt states, because any later certificate covers the same entries.
    pub(super) fn find_state(
        &self,
        tip: &LogTip,
        min_log_size: Position,
    ) -> LogResult<Option<CertifiedState>> {
        if min_log_size > tip.get_log_size() {
            return Ok(None);
        }
        for index in self.find_frame(tip, 0, min_log_size)?..tip.frame_count.saturating_sub(1) {
            let header = self.read_frame_header(index)?;
            if header.is_state()
                && header.last_position >= min_log_size
                && let Some(state) = self.read_state(header)?
            {
                return Ok(Some(state));
            }
        }
        Ok(tip.head.as_deref().cloned())
    }

    pub(super) fn get_day_end_position(&self, tip: &LogTip, day: Day) -> Option<Position> {
        let position = self.day_end_positions.read().get(day.0 as usize).copied();
        position.filter(|position| *position <= tip.get_log_size())
    }

    pub(super) fn read_day_end(&self, tip: &LogTip, day: Day) -> LogResult<Option<DayEnd>> {
        let Some(position) = self.get_day_end_position(tip, day) else { return Ok(None) };
        Ok(self.read_entry(tip, position)?.and_then(|entry| match entry.content {
            EntryContent::DayEnd(day_end) => Some(*day_end),
            EntryContent::Event { .. } => None,
        }))
    }

    pub(super) fn read_day_record(&self, key: DayRecordKey) -> LogResult<Option<Vec<u8>>> {
        let record = read_sealed_file(&*self.disk, &format_day_record_name(key))?;
        // The file is replaced atomically, so a corrupt one is no torn write.
        if matches!((&record, key), (None, DayRecordKey::Halt)) && self.has_day_record_file(key)? {
            let message = "data/halt is corrupt or unreadable, so this server may be halted; \
                           see Halting in docs/ledger.md";
            return Err(std::io::Error::other(message).into());
        }
        if let (None, DayRecordKey::Proof(day)) = (&record, key) {
            *self.unreadable_proof_day.lock() = Some(day);
        }
        Ok(record)
    }

    pub(super) fn has_day_record_file(&self, key: DayRecordKey) -> LogResult<bool> {
        match self.disk.open_file_read_only(&format_day_record_name(key)) {
            Ok(_) => Ok(true),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => Ok(false),
            Err(error) => Err(error.into()),
        }
    }
}

pub(super) fn format_day_record_name(key: DayRecordKey) -> String {
    match key {
        DayRecordKey::Progress => "day-progress".to_owned(),
        DayRecordKey::Halt => "halt".to_owned(),
        DayRecordKey::Evidence => "evidence".to_owned(),
        DayRecordKey::ReplayKeys(index) => format!("replay-keys-{index}"),
        DayRecordKey::ControlState(slot) => format!("control-state-{slot}"),
        DayRecordKey::Proof(day) => format!("day-proof-{day}"),
    }
}
