//! Reads entries that the log does not serve: those of a corrupt frame, and those behind a damaged block.
//!
//! Nothing here is trusted, not even a frame boundary. The reader verifies the result against a digest.

use super::entry_search::{Candidate, FoundEntries, PositionBounds, get_entry_length};
use super::frame::{Frame, FrameHeader, HEADER_BYTES, MAX_FRAME_BYTES, hash_leaves};
use super::frame_scanner::{FrameScanner, decode_with_correction};
use super::{Log, LogResult, LogStore};
use crate::checksum::compute_checksum;
use bytes::Bytes;
use rampart_core::ledger::{FrameComparison, SalvagedEntries};
use rampart_types::{Digest, Position};
use std::ops::{Range, RangeInclusive};
use std::{io, sync::atomic::Ordering};

/// The limit on the frames that one call passes. The ledger needs only the first ones behind its log.
const MAX_SCANNED_FRAME_COUNT: usize = 1 << 16;
/// The bytes at each end of a range without headers that are searched for entries.
const MAX_SEARCHED_BYTES: usize = 1 << 20;

/// A part of a log file.
pub(super) enum Extent {
    Frame(FrameHeader),
    /// The log offsets from a damaged header to the next intact one, or to the end of the file.
    Headerless(Range<u64>, PositionBounds),
}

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
        let copy = if position <= self.tip.get_log_size() {
            let header = log.read_frame_header(log.find_frame(&self.tip, 0, position)?)?;
            let bytes = log.segments.read_at(header.offset, header.get_length())?;
            log.salvage_bytes(header, bytes, &positions)?
        } else {
            self.salvage_detached_frame(&positions)?
        };
        Ok(match copy {
            FrameCopy::Intact(bytes) => {
                (!bytes.is_empty()).then_some(SalvagedEntries { bytes, is_intact: true })
            }
            FrameCopy::Damaged(candidates) => (self.select_candidate(candidates))
                .map(|bytes| SalvagedEntries { bytes, is_intact: false }),
        })
    }

    fn salvage_detached_frame(
        &self,
        positions: &RangeInclusive<Position>,
    ) -> io::Result<FrameCopy> {
        let (mut remaining_count, mut candidates) = (MAX_SCANNED_FRAME_COUNT, Vec::new());
        for result in self.iter_detached_scanners() {
            let (scanner, offset) = result?;
            for extent in self.iter_extents(&scanner, offset).take(remaining_count) {
                remaining_count -= 1;
                match extent? {
                    Extent::Frame(header) if header.last_position < *positions.start() => {}
                    Extent::Frame(header) => {
                        let bytes = read_bytes(&scanner, header.offset, header.get_length())?;
                        match self.log.salvage_bytes(header, bytes, positions)? {
                            FrameCopy::Damaged(found) => candidates.extend(found),
                            copy => return Ok(copy),
                        }
                        break;
                    }
                    Extent::Headerless(offsets, bounds) => {
                        if bounds.last_position.is_none_or(|last| last >= *positions.start()) {
                            let entries = search_entries(&scanner, offsets, bounds)?;
                            candidates.extend(entries.list_candidates(positions));
                        }
                    }
                }
            }
            if remaining_count == 0 {
                break;
            }
        }
        Ok(FrameCopy::Damaged(candidates))
    }

    /// Selects pseudorandomly, so that repeated requests get each candidate. Each takes part only
    /// with the probability `1 / (1 + distance)`, since a wrong one spoils an attempt.
    fn select_candidate(&self, candidates: Vec<Candidate>) -> Option<Bytes> {
        let draw_below = |limit: u64| {
            let count = self.salvage_count.fetch_add(1, Ordering::Relaxed);
            compute_checksum(&count.to_le_bytes(), 0) as u64 % limit.max(1)
        };
        let retained: Vec<_> =
            candidates.iter().filter(|it| draw_below(it.distance.saturating_add(1)) == 0).collect();
        Some(retained.get(draw_below(retained.len() as u64) as usize)?.bytes.clone())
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
        for result in self.iter_detached_scanners() {
            let (scanner, offset) = result?;
            for extent in self.iter_extents(&scanner, offset).take(MAX_SCANNED_FRAME_COUNT) {
                let Extent::Frame(header) = extent? else { continue };
                let end_index = header.last_position.0.saturating_sub(log_size.0) as usize;
                let Some(prefix) = leaf_hashes.get(..end_index) else { break };
                if !header.is_state()
                    && let Some(start_index) = end_index.checked_sub(header.entry_count as usize)
                {
                    let is_equal = hash_leaves(&prefix[start_index..]) == header.leaves_digest;
                    comparisons
                        .push(FrameComparison { positions: header.get_positions(), is_equal });
                }
            }
        }
        Ok(comparisons)
    }
}

impl Log {
    /// Looks for the first of `positions` in the stored `bytes` of the frame of `header`.
    fn salvage_bytes(
        &self,
        header: FrameHeader,
        mut bytes: Vec<u8>,
        positions: &RangeInclusive<Position>,
    ) -> io::Result<FrameCopy> {
        let (first, frame_positions) = (*positions.start(), header.get_positions());
        if !frame_positions.contains(&first) {
            return Ok(FrameCopy::Damaged(Vec::new()));
        }
        let index = (first.0 - frame_positions.start().0) as usize;
        let count = (header.last_position.min(*positions.end()).0 + 1).saturating_sub(first.0);
        let slice_entries = |payload: &Bytes, offset: usize| {
            let payload = payload.slice(offset.min(payload.len())..);
            payload.slice(..measure_entries(&payload, count as usize))
        };
        let search_payload = |payload: Bytes| {
            let size = frame_positions.start().0 - 1;
            let last_position = Some(header.last_position);
            let bounds = PositionBounds { preceding_sizes: (size, size), last_position };
            FoundEntries::new(payload, bounds).list_candidates(positions)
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
            return Ok(FrameCopy::Damaged(search_payload(self.expand_damaged_events(&frame)?)));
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

/// Returns the highest position that an entry from `offset` on can have. See [`iter_extents`].
pub(super) fn find_max_position(
    scanner: &FrameScanner,
    offset: u64,
    log_size: Position,
    is_size_exact: bool,
) -> io::Result<Position> {
    iter_extents(scanner, offset, log_size, is_size_exact).try_fold(Position(0), |max, extent| {
        let last_position = match extent? {
            Extent::Frame(header) => Some(header.last_position),
            Extent::Headerless(_, PositionBounds { last_position: Some(last), .. }) => Some(last),
            Extent::Headerless(offsets, bounds) => {
                search_entries(scanner, offsets, bounds)?.get_max_position()
            }
        };
        Ok(max.max(last_position.unwrap_or_default()))
    })
}

/// Iterates over the extents from `offset` on, before which the log had `log_size` if `is_size_exact`.
/// Otherwise `log_size` serves as an upper bound in a file without any intact header.
/// A secret is required if the previous header has the marker, because no older frame follows such a header.
fn iter_extents(
    scanner: &FrameScanner,
    mut offset: u64,
    log_size: Position,
    is_size_exact: bool,
) -> impl Iterator<Item = io::Result<Extent>> {
    let mut is_secret_required = scanner.follows_marker;
    let mut preceding_size = is_size_exact.then_some(log_size);
    let mut read_extent = move || {
        let (start, end) = (offset, scanner.start_offset + scanner.file.get_length()?);
        if start >= end {
            return Ok(None);
        }
        let header = decode_with_correction(scanner.read_at(start, HEADER_BYTES)?, start);
        if let Some(header) = header.filter(is_plausible) {
            (offset, preceding_size) = (header.get_end_offset(), Some(header.last_position));
            is_secret_required = scanner.salt.is_some_and(|salt| header.has_marker(&salt));
            return Ok(Some(Extent::Frame(header)));
        }
        let next_header =
            scanner.search_authentic_header(start, log_size, is_secret_required, |header| {
                is_plausible(header) && header.get_length() < MAX_FRAME_BYTES
            })?;
        offset = next_header.map_or(end, |header| header.offset);
        let last_position = next_header.map(|header| *header.get_positions().start() - 1);
        let preceding_sizes = match preceding_size {
            Some(size) => (size.0, size.0),
            None => (0, last_position.unwrap_or(log_size).0),
        };
        Ok(Some(Extent::Headerless(
            start..offset,
            PositionBounds { preceding_sizes, last_position },
        )))
    };
    std::iter::from_fn(move || read_extent().transpose())
}

/// Where no secret is required, an event body can imitate a header with any values.
fn is_plausible(header: &FrameHeader) -> bool {
    (header.is_state() || header.get_length() < MAX_FRAME_BYTES)
        && u64::from(header.entry_count) <= header.last_position.0
        && header.last_position.0 < u64::MAX / 2
}

/// Searches the [`MAX_SEARCHED_BYTES`] at each end of `offsets`. Zeros stand for the rest, up to
/// that length.
fn search_entries(
    scanner: &FrameScanner,
    offsets: Range<u64>,
    bounds: PositionBounds,
) -> io::Result<FoundEntries> {
    let length = (offsets.end - offsets.start) as usize;
    let mut bytes = scanner.read_at(offsets.start, length.min(MAX_SEARCHED_BYTES))?;
    let suffix_length = (length - bytes.len()).min(MAX_SEARCHED_BYTES);
    bytes.resize((length - suffix_length).min(2 * MAX_SEARCHED_BYTES), 0);
    bytes.extend(scanner.read_at(offsets.end - suffix_length as u64, suffix_length)?);
    Ok(FoundEntries::new(bytes.into(), bounds))
}

fn read_bytes(scanner: &FrameScanner, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    scanner.file.read_at(offset - scanner.start_offset, length.min(MAX_FRAME_BYTES))
}
