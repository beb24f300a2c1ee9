//! Finds frames through the `frames` file, and checks its records against the log.

use super::{
    Log, LogError, LogResult, LogTip,
    frame::{Frame, FrameHeader, HEADER_BYTES},
    frame_scanner::decode_with_correction,
};
use crate::{checksum::compute_checksum, data_directory::check_disk_readable};
use rampart_core::ledger::StoreError;
use rampart_types::Position;
use std::io;

/// The limit on remembered corrupt frames. Others are found again when they are next read.
pub(super) const MAX_CORRUPT_FRAME_COUNT: usize = 1024;
/// A search for a frame interpolates this many times, each with one read, before it bisects.
const MAX_INTERPOLATION_COUNT: usize = 6;
/// A search for an intact record checks for an outage of the device at this interval of records.
const OUTAGE_CHECK_INTERVAL: u64 = 1024;

impl Log {
    /// Returns a record of the frame index. Corrupt records are rebuilt by following the frames
    /// from the last intact record.
    pub(super) fn read_frame_header(&self, index: u64) -> LogResult<FrameHeader> {
        let mut next_index = index + 1;
        let mut header = None;
        while header.is_none() && next_index > 0 {
            header = self.frames.read(next_index - 1)?;
            if header.is_none()
                && self.is_writable
                && next_index.is_multiple_of(OUTAGE_CHECK_INTERVAL)
            {
                check_disk_readable(&*self.disk)?;
            }
            next_index -= u64::from(header.is_none());
        }
        for damaged_index in next_index..=index {
            let offset = header.map_or(0, |header| header.get_end_offset());
            let read_header = || {
                let bytes = self.segments.read_at(offset, HEADER_BYTES);
                bytes.map(|bytes| decode_with_correction(bytes, offset))
            };
            let mut recovered = read_header()?;
            if recovered.is_none() && self.is_writable {
                // An outage fails only this read. The second attempt covers one that has just ended.
                check_disk_readable(&*self.disk)?;
                recovered = read_header()?;
            }
            let Some(recovered) = recovered else {
                let cause = format!("log offset {offset} and its index record are both corrupt");
                return Err(self.reject_frame_index(cause));
            };
            if self.accepts_writes() {
                self.frames.rewrite(damaged_index, &recovered);
            }
            header = Some(recovered);
        }
        Ok(header.expect("the record was read or rebuilt"))
    }

    /// Returns the index of the first frame from `min_index` on that ends at or after `position`,
    /// or the frame count if there is none.
    pub(super) fn find_frame(
        &self,
        tip: &LogTip,
        min_index: u64,
        position: Position,
    ) -> LogResult<u64> {
        let (mut low, mut high) = (min_index, tip.frame_count);
        // A sequential read needs one of the next two frames, and a live read an unflushed one.
        let first_probes = match min_index {
            0 => [self.frames.get_flushed_count(); 2],
            _ => [min_index, min_index + 1],
        };
        let mut first_probes = first_probes.into_iter();
        // The last positions before the frames `low` and `high + 1`.
        let (mut low_position, mut high_position) = (0, tip.get_log_size().0);
        // An older record may be corrupt, which must not fail a read of the replay window.
        if let Some(&(index, last_position)) = self.first_checked_frame.get()
            && last_position < position
            && (low..high).contains(&index)
        {
            (low, low_position) = (index + 1, last_position.0);
        }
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

    /// Returns the frame with `index`, which must hold `position`. Records a corrupt one for repair.
    pub(super) fn read_entry_frame(
        &self,
        tip: &LogTip,
        index: u64,
        position: Position,
    ) -> LogResult<Frame> {
        let header = self.read_frame_header(index.min(tip.frame_count - 1))?;
        let positions = header.get_positions();
        if positions.contains(&position) {
            if let Some(frame) = self.read_expanded_frame(header)? {
                return Ok(frame);
            }
            if self.is_frame_of_log(index, header)? {
                self.record_corrupt_frame(header);
                return Err(StoreError::Corrupt(positions).into());
            }
        }
        Err(self.reject_frame_index(format!(
            "file frames does not match the log at position {position}"
        )))
    }

    /// Queues a frame for repair. In a full queue it replaces another, since no peer may have those.
    /// That one is pseudorandom, so a scan of many corrupt frames rarely cancels the current repair.
    fn record_corrupt_frame(&self, header: FrameHeader) {
        let (mut frames, positions) = (self.corrupt_frames.lock(), header.get_positions());
        if frames.insert(*positions.start(), header).is_some() {
            return;
        }
        if frames.len() <= MAX_CORRUPT_FRAME_COUNT {
            return tracing::warn!("{}", StoreError::Corrupt(positions));
        }
        let sum = frames.keys().fold(0u64, |sum, position| sum.wrapping_add(position.0));
        let index =
            compute_checksum(&sum.to_le_bytes(), header.offset) as usize % MAX_CORRUPT_FRAME_COUNT;
        let evicted = frames.keys().copied().filter(|it| it != positions.start()).nth(index);
        frames.remove(&evicted.expect("the queue has MAX_CORRUPT_FRAME_COUNT other frames"));
    }

    /// Returns whether the records lead without a gap from a header that the log confirms to
    /// `header`. The repair of any other record would overwrite intact frames.
    fn is_frame_of_log(&self, mut index: u64, mut header: FrameHeader) -> LogResult<bool> {
        loop {
            if self.corrupt_frames.lock().get(header.get_positions().start()) == Some(&header) {
                return Ok(true);
            }
            if let Some(stored_header) = self.segments.read_header(header.offset)? {
                return Ok(stored_header == header);
            }
            if index == 0 {
                return Ok(header.offset == 0);
            }
            let previous_header = self.read_frame_header(index - 1)?;
            if previous_header.get_end_offset() != header.offset {
                return Ok(false);
            }
            (index, header) = (index - 1, previous_header);
        }
    }

    /// Makes the next start replay the log, since only the Merkle roots show which file is right.
    fn reject_frame_index(&self, cause: String) -> LogError {
        let error = self.invalidate_snapshot().err();
        error.unwrap_or_else(|| io::Error::other(cause + "; a restart recovers from this")).into()
    }
}
