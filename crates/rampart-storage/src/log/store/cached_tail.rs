//! Decides which records of the newest segment leave the page cache.
//!
//! The last ones stay for live readers. Those that sealing has yet to encode stay too, because a server
//! that is short of CPU time would otherwise read its whole log back from the disk.

use crate::file_disk::MAX_FOLIO_BYTES;
use rampart_types::Position;
use std::{collections::VecDeque, ops::Range};

/// The limit on the cached records that wait for the encoder, as a multiple of `cached_tail_bytes`.
const MAX_UNENCODED_FACTOR: u64 = 16;

pub(super) struct CachedTail {
    cached_tail_bytes: u64,
    /// The end of the last eviction. Earlier pages are cached only if a reader has loaded them, and
    /// those must stay.
    evicted_offset: u64,
    /// The end of records that are encoded, or that were stored before this value was created.
    encoded_offset: u64,
    /// Later log sizes, each with the file's length at that size.
    unencoded_ends: VecDeque<(Position, u64)>,
}

impl CachedTail {
    pub fn new(cached_tail_bytes: u64, file_length: u64) -> Self {
        Self {
            cached_tail_bytes,
            evicted_offset: file_length.saturating_sub(cached_tail_bytes),
            encoded_offset: file_length,
            unencoded_ends: VecDeque::new(),
        }
    }

    /// Returns the offset from which the encoder needs the file, which ends at `(log_size, length)`.
    pub fn find_needed_offset(
        &mut self,
        (log_size, length): (Position, u64),
        encoded_size: Position,
    ) -> u64 {
        let min_offset = length.saturating_sub(MAX_UNENCODED_FACTOR * self.cached_tail_bytes);
        if self.unencoded_ends.back().is_none_or(|end| length >= end.1 + self.get_step_bytes()) {
            self.unencoded_ends.push_back((log_size, length));
        }
        while let Some((_, offset)) =
            self.unencoded_ends.pop_front_if(|end| end.0 <= encoded_size || end.1 <= min_offset)
        {
            self.encoded_offset = offset;
        }
        self.encoded_offset.max(min_offset)
    }

    /// Returns the offsets that leave the page cache after the file's next fsync.
    pub fn take_aged_range(&mut self, end: (Position, u64), encoded_size: Position) -> Range<u64> {
        let tail_offset = end.1.saturating_sub(self.cached_tail_bytes);
        let end_offset = self.find_needed_offset(end, encoded_size).min(tail_offset);
        if end_offset < self.evicted_offset + self.get_step_bytes() {
            return 0..0;
        }
        let start_offset = std::mem::replace(&mut self.evicted_offset, end_offset);
        start_offset / MAX_FOLIO_BYTES * MAX_FOLIO_BYTES..end_offset
    }

    fn get_step_bytes(&self) -> u64 {
        self.cached_tail_bytes / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MIB: u64 = 1 << 20;

    /// Returns the evicted MiB of a file whose entries have one MiB each.
    fn take_range(tail: &mut CachedTail, log_size: u64, encoded_size: u64) -> Range<u64> {
        let range =
            tail.take_aged_range((Position(log_size), log_size * MIB), Position(encoded_size));
        range.start / MIB..range.end / MIB
    }

    #[test]
    fn an_eviction_covers_whole_folios_of_the_aged_range_and_no_earlier_one() {
        assert_eq!(take_range(&mut CachedTail::new(8 * MIB, 97 * MIB), 100, 100), 88..92);
        assert_eq!(take_range(&mut CachedTail::new(8 * MIB, 0), 11, 11), 0..3);
        assert!(take_range(&mut CachedTail::new(8 * MIB, 2 * MIB), 5, 5).is_empty());
    }

    #[test]
    fn records_stay_until_they_are_encoded_or_exceed_the_limit() {
        let mut tail = CachedTail::new(8 * MIB, 0);
        for log_size in (2..=100).step_by(2) {
            assert!(take_range(&mut tail, log_size, 0).is_empty());
        }
        assert_eq!(take_range(&mut tail, 102, 41), 0..40);
        assert_eq!(take_range(&mut tail, 200, 41), 40..72);
        assert_eq!(take_range(&mut tail, 202, 202), 72..194);
    }
}
