//! Reads entries and states. Each function sees the log only up to its `tip`.

use super::{
    Log, LogResult, LogTip,
    frame::{Frame, FrameHeader},
    key_index::decode_registration,
};
use crate::checksum::read_sealed_file;
use bytes::Bytes;
use rampart_core::ledger::{DayRecordKey, StoreError};
use rampart_types::{
    AccountKey, CertifiedState, Day, DayEnd, Entry, EntryContent, EventId, Position,
};
use std::{io, ops::RangeInclusive};

/// The limit on remembered corrupt frames. Others are found again when they are next read.
const MAX_CORRUPT_FRAME_COUNT: usize = 1024;
/// A search for a frame interpolates this many times, each with one read, before it bisects.
const MAX_INTERPOLATION_COUNT: usize = 6;

impl Log {
    /// Returns a record of the frame index. Corrupt records are rebuilt by following the frames
    /// from the last intact record.
    pub(super) fn read_frame_header(&self, index: u64) -> LogResult<FrameHeader> {
        let mut next_index = index + 1;
        let mut header = None;
        while header.is_none() && next_index > 0 {
            header = self.frames.read(next_index - 1)?;
            next_index -= u64::from(header.is_none());
        }
        for damaged_index in next_index..=index {
            let offset = header.map_or(0, |header| header.get_end_offset());
            let Some(recovered) = self.segments.read_header(offset)? else {
                self.invalidate_snapshot()?;
                let message = format!("log offset {offset} and its index record are both corrupt");
                return Err(io::Error::other(message + "; a restart recovers from this").into());
            };
            if self.is_writable {
                self.frames.rewrite(damaged_index, &recovered)?;
            }
            header = Some(recovered);
        }
        Ok(header.expect("the record was read or rebuilt"))
    }

    /// Returns the index of the first frame from `min_index` on that ends at or after `position`,
    /// or the frame count if there is none.
    fn find_frame(&self, tip: &LogTip, min_index: u64, position: Position) -> LogResult<u64> {
        let (mut low, mut high) = (min_index, tip.frame_count);
        // A sequential read needs one of the next two frames, and a live read an unflushed one.
        let first_probes = match min_index {
            0 => [self.frames.get_flushed_count(); 2],
            _ => [min_index, min_index + 1],
        };
        let mut first_probes = first_probes.into_iter();
        // The last positions before the frames `low` and `high + 1`.
        let (mut low_position, mut high_position) = (0, tip.get_log_size().0);
        let mut interpolations = 0..MAX_INTERPOLATION_COUNT;
        while low < high {
            let interpolate = |_| {
                let fraction = position.0.saturating_sub(low_position) as f64
                    / (high_position - low_position + 1) as f64;
                low + ((fraction * (high - low + 1) as f64) as u64).min(high - low - 1)
            };
            let index = (first_probes.find(|index| (low..high).contains(index)))
                .or_else(|| interpolations.next().map(interpolate))
                .unwrap_or(low.midpoint(high));
            match self.read_frame_header(index)?.last_position {
                last if last < position => (low, low_position) = (index + 1, last.0),
                last => (high, high_position) = (index, last.0),
            }
        }
        Ok(low)
    }

    fn read_entry_frame(&self, index: u64) -> LogResult<Frame> {
        let header = self.read_frame_header(index)?;
        self.read_expanded_frame(header)?.ok_or_else(|| {
            let positions = header.get_positions();
            let error = StoreError::Corrupt(positions.clone());
            let mut corrupt_frames = self.corrupt_frames.lock();
            if corrupt_frames.len() < MAX_CORRUPT_FRAME_COUNT
                && corrupt_frames.insert(*positions.start(), header).is_none()
            {
                tracing::warn!("{error}");
            }
            error.into()
        })
    }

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
            let frame = self.read_entry_frame(frame_index)?;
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

    pub(super) fn get_registration_day(
        &self,
        tip: &LogTip,
        account: &AccountKey,
    ) -> LogResult<Option<i64>> {
        if let Some(age) = self.imported_accounts.get_age(account) {
            return Ok(Some(-i64::from(age)));
        }
        let positions = Position(1)..=tip.get_log_size();
        let records = self.accounts.find_records(&account.0, positions)?;
        let mut registrations = records.iter().map(|record| decode_registration(&record.value));
        Ok(registrations.find(|(key, _)| key == account).map(|(_, day)| i64::from(day.0)))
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
        if let (None, DayRecordKey::Proof(day)) = (&record, key) {
            *self.unreadable_proof_day.lock() = Some(day);
        }
        Ok(record)
    }
}

pub(super) fn format_day_record_name(key: DayRecordKey) -> String {
    match key {
        DayRecordKey::Progress => "day-progress".to_owned(),
        DayRecordKey::Halt => "halt".to_owned(),
        DayRecordKey::Proof(day) => format!("day-proof-{day}"),
    }
}
