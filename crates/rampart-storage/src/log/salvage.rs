//! Reads entries that the log does not serve: those of a corrupt frame, and those behind a damaged block.
//!
//! Nothing here is trusted, not even a frame boundary. The reader verifies the result against a digest.

use super::entry_search::{
    Candidate, EntryQuery, FoundEntries, PositionBounds, SearchMode, get_entry_length,
};
use super::extents::{Extent, Gap, iter_extents};
use super::frame::{Frame, FrameHeader, HEADER_BYTES, hash_leaves};
use super::frame_scanner::FrameScanner;
use super::{Log, LogResult, LogStore};
use crate::checksum::compute_checksum;
use bytes::Bytes;
use rampart_core::ledger::{FrameComparison, SalvagedEntries};
use rampart_types::{Digest, Position};
use std::ops::RangeInclusive;
use std::{io, sync::atomic::Ordering};

/// The limit on the frames that one call passes. The ledger needs only the first ones behind its log.
const MAX_SCANNED_FRAME_COUNT: usize = 1 << 16;
/// The limit on the parts of one gap that one call searches.
const MAX_SEARCHED_PART_COUNT: usize = 16;
/// Exceeds the number of headers that can start inside one event header.
const OVERLAP_INDEX_COUNT: u64 = 120;

/// What one extent holds of the requested positions.
enum FrameCopy {
    Intact(Bytes),
    Damaged(Vec<Candidate>),
}

impl LogStore {
    /// Returns entries from the frame that holds the first of `positions`.
    pub(super) fn salvage_frame(
        &self,
        positions: RangeInclusive<Position>,
    ) -> LogResult<Option<SalvagedEntries>> {
        let (log, position) = (&*self.log, *positions.start());
        let number = self.draw_below(6 * OVERLAP_INDEX_COUNT) as usize;
        let overlap_index = number / 6;
        let mode = match number % 6 {
            0 => SearchMode::Nested { overlap_index },
            3 => SearchMode::Exhaustive,
            _ => SearchMode::Flat { overlap_index },
        };
        let query = EntryQuery { positions, mode };
        let copy = if position <= self.tip.get_log_size() {
            let header = log.read_frame_header(log.find_frame(&self.tip, 0, position)?)?;
            let bytes = log.segments.read_at(header.offset, header.get_length())?;
            log.salvage_bytes(header, bytes, &query)?
        } else {
            self.salvage_detached_frame(&query)?
        };
        Ok(match copy {
            FrameCopy::Intact(bytes) => {
                (!bytes.is_empty()).then_some(SalvagedEntries { bytes, is_intact: true })
            }
            FrameCopy::Damaged(candidates) => (self.select_candidate(candidates))
                .map(|bytes| SalvagedEntries { bytes, is_intact: false }),
        })
    }

    fn salvage_detached_frame(&self, query: &EntryQuery) -> io::Result<FrameCopy> {
        let (mut remaining_count, mut candidates) = (MAX_SCANNED_FRAME_COUNT, Vec::new());
        for result in self.iter_detached_scanners() {
            let (scanner, offset) = result?;
            for extent in self.iter_extents(&scanner, offset).take(remaining_count) {
                remaining_count -= 1;
                let extent = extent?;
                let is_relevant = extent.may_contain(*query.positions.start());
                match extent {
                    Extent::Frame(header) if is_relevant => {
                        match self.salvage_scanned_frame(&scanner, header, query)? {
                            FrameCopy::Damaged(found) => candidates.extend(found),
                            copy => return Ok(copy),
                        }
                        break;
                    }
                    Extent::Frame(header) if header.last_position >= *query.positions.start() => {
                        break;
                    }
                    Extent::Gap(gap) if is_relevant => {
                        candidates.extend(self.salvage_gap(&scanner, &gap, query)?);
                    }
                    _ => {}
                }
            }
            if remaining_count == 0 {
                break;
            }
        }
        Ok(FrameCopy::Damaged(candidates))
    }

    fn salvage_scanned_frame(
        &self,
        scanner: &FrameScanner,
        header: FrameHeader,
        query: &EntryQuery,
    ) -> io::Result<FrameCopy> {
        let bytes = scanner.read_at(header.offset, header.get_length())?;
        self.log.salvage_bytes(header, bytes, query)
    }

    /// Returns the candidates of one pseudorandom part of `gap`. The search ignores the unproven
    /// headers in one of four calls, and if they lead to no entry.
    fn salvage_gap(
        &self,
        scanner: &FrameScanner,
        gap: &Gap,
        query: &EntryQuery,
    ) -> io::Result<Vec<Candidate>> {
        let is_relevant = |extent: &Extent| extent.may_contain(*query.positions.start());
        let mut parts: Vec<_> = gap.iter_parts().filter(is_relevant).collect();
        if !gap.unproven_headers.is_empty() {
            parts.sort_by_cached_key(|_| self.draw_below(u64::MAX));
            parts.truncate(MAX_SEARCHED_PART_COUNT);
            let iter_suffixes = || gap.iter_suffixes().map(Extent::Gap).filter(is_relevant);
            // The first suffix is the whole gap, which imitated frames must not make improbable.
            let suffix_index = self.draw_below(2) * self.draw_below(iter_suffixes().count() as u64);
            let index = if self.draw_below(4) == 0 { 0 } else { parts.len() };
            parts.splice(index..index, iter_suffixes().nth(suffix_index as usize));
        }
        for part in parts {
            let mut candidates = match part {
                Extent::Gap(gap) => gap.search_entries(scanner, query.mode)?.list_candidates(query),
                Extent::Frame(header) => {
                    match self.salvage_scanned_frame(scanner, header, query)? {
                        FrameCopy::Intact(bytes) => {
                            vec![Candidate { bytes, is_exact: true, distance: 0 }]
                        }
                        FrameCopy::Damaged(candidates) => candidates,
                    }
                }
            };
            candidates.retain(|candidate| !candidate.bytes.is_empty());
            if !candidates.is_empty() {
                return Ok(candidates);
            }
        }
        Ok(Vec::new())
    }

    /// Returns a pseudorandom number below `limit`, or 0.
    fn draw_below(&self, limit: u64) -> u64 {
        let count = self.salvage_count.fetch_add(1, Ordering::Relaxed);
        compute_checksum(&count.to_le_bytes(), 0) as u64 % limit.max(1)
    }

    /// Selects pseudorandomly, so that repeated requests get each candidate. Each takes part only
    /// with the probability `1 / (1 + distance)`, since a wrong one spoils an attempt.
    fn select_candidate(&self, mut candidates: Vec<Candidate>) -> Option<Bytes> {
        candidates.retain(|it| self.draw_below(it.distance.saturating_add(1)) == 0);
        Some(candidates.get(self.draw_below(candidates.len() as u64) as usize)?.bytes.clone())
    }

    fn iter_extents(
        &self,
        scanner: &FrameScanner,
        offset: u64,
    ) -> impl Iterator<Item = io::Result<Extent>> {
        iter_extents(scanner, offset, self.tip.get_log_size(), offset == self.tip.end_offset)
    }

    /// Compares `leaf_hashes`, which follow the tip, with the headers behind the tip.
    pub(super) fn compare_frame_digests(
        &self,
        leaf_hashes: &[Digest],
    ) -> LogResult<Vec<FrameComparison>> {
        let (log_size, mut comparisons) = (self.tip.get_log_size(), Vec::new());
        let compare_frame = |header: &FrameHeader, is_proven| {
            let start_index = header.get_preceding_size().0.checked_sub(log_size.0)? as usize;
            let hashes = leaf_hashes.get(start_index..)?.get(..header.entry_count as usize)?;
            let is_equal = hash_leaves(hashes) == header.leaves_digest;
            let positions = header.get_positions();
            (!header.is_state()).then_some(FrameComparison { positions, is_equal, is_proven })
        };
        let last_position = log_size + leaf_hashes.len() as u64;
        for result in self.iter_detached_scanners() {
            let (scanner, offset) = result?;
            for extent in self.iter_extents(&scanner, offset).take(MAX_SCANNED_FRAME_COUNT) {
                match extent? {
                    Extent::Frame(header) if header.last_position > last_position => break,
                    Extent::Frame(header) => comparisons.extend(compare_frame(&header, true)),
                    Extent::Gap(gap) => comparisons.extend(
                        gap.unproven_headers.values().filter_map(|it| compare_frame(it, false)),
                    ),
                }
            }
        }
        Ok(comparisons)
    }
}

impl Log {
    /// Looks for the first position of `query` in the stored `bytes` of the frame of `header`.
    fn salvage_bytes(
        &self,
        header: FrameHeader,
        mut bytes: Vec<u8>,
        query: &EntryQuery,
    ) -> io::Result<FrameCopy> {
        let (first, frame_positions) = (*query.positions.start(), header.get_positions());
        if !frame_positions.contains(&first) {
            return Ok(FrameCopy::Damaged(Vec::new()));
        }
        let index = (first.0 - frame_positions.start().0) as usize;
        let count =
            (header.last_position.min(*query.positions.end()).0 + 1).saturating_sub(first.0);
        let slice_entries = |payload: &Bytes, offset: usize| {
            let payload = payload.slice(offset.min(payload.len())..);
            payload.slice(..measure_entries(&payload, count as usize))
        };
        let search_payload = |payload: Bytes| {
            let size = frame_positions.start().0 - 1;
            let last_position = Some(header.last_position);
            let bounds = PositionBounds { preceding_sizes: (size, size), last_position };
            FoundEntries::new(payload, bounds, query.mode).list_candidates(query)
        };
        // A file can end inside the frame.
        bytes.resize(header.get_length(), 0);
        bytes[..HEADER_BYTES].copy_from_slice(&header.encode());
        let verify_frame = || Frame::verify(header, bytes.clone());
        if let Some(Frame { payload, .. }) = self.expand_frame(header, verify_frame())? {
            return Ok(FrameCopy::Intact(slice_entries(
                &payload,
                measure_entries(&payload, index),
            )));
        }
        if let Some(frame) = verify_frame() {
            return Ok(FrameCopy::Damaged(search_payload(
                self.expand_damaged_events(&frame, query.mode)?,
            )));
        }
        let mut payload = Bytes::from(bytes).slice(HEADER_BYTES..);
        let table =
            payload.split_off(payload.len().saturating_sub(2 * header.entry_count as usize));
        let offsets: Vec<_> =
            table.as_chunks().0.iter().map(|it| u16::from_le_bytes(*it)).collect();
        let mut candidates = search_payload(payload.clone());
        if offsets.is_sorted_by(|left, right| left < right)
            && let Some(offset) = offsets.get(index)
        {
            candidates.retain(|it| it.is_exact);
            let bytes = slice_entries(&payload, usize::from(*offset));
            candidates.extend((!bytes.is_empty()).then_some(Candidate {
                bytes,
                is_exact: true,
                distance: 0,
            }));
        }
        Ok(FrameCopy::Damaged(candidates))
    }
}

/// Returns the length of the well-formed entries at the start of `bytes`, up to `max_count`.
fn measure_entries(bytes: &[u8], max_count: usize) -> usize {
    let ends = std::iter::successors(Some(0), |end| Some(end + get_entry_length(&bytes[*end..])?));
    ends.take(max_count.saturating_add(1)).last().unwrap_or(0)
}
