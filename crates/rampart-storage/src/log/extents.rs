//! Divides a damaged log file at its proven frame headers.
//!
//! An event body can imitate a header, so a header is proven only if it has a secret of this server,
//! directly follows a proven frame, or ends a chain of intact frames that is longer than a real one.
//! Any other header only adds possible contents to its gap, and hides no byte.

use super::entry_search::{FoundEntries, PositionBounds, SearchMode};
use super::frame::{FrameHeader, HEADER_BYTES, MAX_FRAME_BYTES};
use super::frame_scanner::{FrameScanner, decode_with_correction};
use rampart_types::{EVENT_OVERHEAD_BYTES, Position};
use std::{collections::BTreeMap, io, ops::Range};

/// The bytes at each end of a range without headers that are searched for entries.
const MAX_SEARCHED_BYTES: usize = 1 << 20;
/// Exceeds the density of entries in frames that refer to the payload store.
const MAX_ENTRIES_PER_BYTE: u64 = (MAX_FRAME_BYTES / EVENT_OVERHEAD_BYTES / HEADER_BYTES) as u64;

/// A part of a log file.
pub(super) enum Extent {
    Frame(FrameHeader),
    Gap(Gap),
}

/// The bytes from a damaged header to the next proven one, or to the end of the file.
pub(super) struct Gap {
    offsets: Range<u64>,
    bounds: PositionBounds,
    is_preceding_size_exact: bool,
    /// By offset. They are of format version 2 or 3, or parts of event bodies.
    pub unproven_headers: BTreeMap<u64, FrameHeader>,
}

impl Extent {
    /// Returns whether the headers at its ends allow it to hold the entry at `position`.
    pub fn may_contain(&self, position: Position) -> bool {
        match self {
            Self::Frame(header) => header.get_positions().contains(&position),
            Self::Gap(Gap { bounds, .. }) => {
                bounds.preceding_sizes.0 < position.0
                    && bounds.last_position.is_none_or(|last| position <= last)
            }
        }
    }
}

impl Gap {
    /// Searches from the damaged header at `start_offset` for the next proven one. No frame without
    /// a marker follows one with it, so `follows_marker` excludes all unproven headers.
    fn scan_file(
        scanner: &FrameScanner,
        start_offset: u64,
        preceding_size: Option<Position>,
        log_size: Position,
        follows_marker: bool,
    ) -> io::Result<Self> {
        let is_possible = |header: &FrameHeader| {
            let max_count = (header.get_end_offset() - start_offset) * MAX_ENTRIES_PER_BYTE;
            !follows_marker
                && header.get_length() < MAX_FRAME_BYTES
                && preceding_size.is_none_or(|size| header.last_position <= size + max_count)
        };
        let (mut unproven_headers, mut chain_start) = (BTreeMap::<u64, FrameHeader>::new(), 0);
        let next_header = scanner.search_header(start_offset + 1, |header| {
            let has_secret = scanner.salt.is_none_or(|salt| header.has_secret(&salt));
            if !is_plausible(&header) || !(has_secret || is_possible(&header)) {
                return Ok(false);
            }
            match unproven_headers.values().next_back() {
                Some(previous)
                    if previous.get_end_offset() == header.offset
                        && scanner.read_frame(*previous)?.is_some() => {}
                _ => chain_start = header.offset,
            }
            if has_secret || header.offset - chain_start >= MAX_FRAME_BYTES as u64 {
                return Ok(true);
            }
            unproven_headers.insert(header.offset, header);
            Ok(false)
        })?;
        let end_offset = next_header.map_or(scanner.get_end_offset()?, |header| header.offset);
        let mut frame_ends: Vec<_> =
            unproven_headers.values().map(FrameHeader::get_end_offset).collect();
        while let Some(offset) = frame_ends.pop() {
            if offset < end_offset
                && !unproven_headers.contains_key(&offset)
                && let Some(header) = read_corrected_header(scanner, offset)?.filter(is_possible)
            {
                unproven_headers.insert(offset, header);
                frame_ends.push(header.get_end_offset());
            }
        }
        let last_position = next_header.as_ref().map(FrameHeader::get_preceding_size);
        let preceding_sizes = match preceding_size {
            Some(size) => (size.0, size.0),
            None => (0, last_position.unwrap_or(log_size).0),
        };
        let bounds = PositionBounds { preceding_sizes, last_position };
        let (offsets, is_preceding_size_exact) =
            (start_offset..end_offset, preceding_size.is_some());
        Ok(Self { offsets, bounds, is_preceding_size_exact, unproven_headers })
    }

    /// Iterates over the whole gap, and over its part behind each unproven frame that no header follows.
    pub fn iter_suffixes(&self) -> impl Iterator<Item = Self> {
        let frame_ends = (self.unproven_headers.values())
            .map(|it| (it.get_end_offset(), (it.last_position.0, it.last_position.0)))
            .filter(|(end, _)| *end < self.offsets.end && !self.unproven_headers.contains_key(end));
        let starts = std::iter::once((self.offsets.start, self.bounds.preceding_sizes));
        starts.chain(frame_ends).map(|(start_offset, preceding_sizes)| Self {
            offsets: start_offset..self.offsets.end,
            bounds: PositionBounds { preceding_sizes, ..self.bounds },
            is_preceding_size_exact: self.is_preceding_size_exact
                || start_offset > self.offsets.start,
            unproven_headers: BTreeMap::new(),
        })
    }

    /// Iterates over the unproven frames and the gaps between them. Imitated ones can overlap others.
    pub fn iter_parts(&self) -> impl Iterator<Item = Extent> {
        let gaps = self.iter_suffixes().map(|mut gap| {
            if let Some((offset, header)) = self.unproven_headers.range(gap.offsets.start..).next()
            {
                let (bounds, size) = (&mut gap.bounds, header.get_preceding_size());
                (gap.offsets.end, bounds.last_position) = (*offset, Some(size));
                if !gap.is_preceding_size_exact {
                    bounds.preceding_sizes.1 = size.0;
                }
            }
            Extent::Gap(gap)
        });
        self.unproven_headers.values().copied().map(Extent::Frame).chain(gaps)
    }

    /// Searches the [`MAX_SEARCHED_BYTES`] at each end. Zeros stand for the rest, up to that length.
    pub fn search_entries(
        &self,
        scanner: &FrameScanner,
        mode: SearchMode,
    ) -> io::Result<FoundEntries> {
        let Range { start, end } = self.offsets;
        let length = (end - start) as usize;
        let mut bytes = scanner.read_at(start, length.min(MAX_SEARCHED_BYTES))?;
        let suffix_length = (length - bytes.len()).min(MAX_SEARCHED_BYTES);
        bytes.resize((length - suffix_length).min(2 * MAX_SEARCHED_BYTES), 0);
        bytes.extend(scanner.read_at(end - suffix_length as u64, suffix_length)?);
        Ok(FoundEntries::new(bytes.into(), self.bounds, mode))
    }
}

/// Iterates over the extents from the frame boundary `offset` on, before which the log had `log_size`
/// if `is_size_exact`. Otherwise `log_size` serves as an upper bound in a file without a proven header.
pub(super) fn iter_extents(
    scanner: &FrameScanner,
    mut offset: u64,
    log_size: Position,
    is_size_exact: bool,
) -> impl Iterator<Item = io::Result<Extent>> {
    let mut follows_marker = scanner.follows_marker;
    let mut preceding_size =
        if offset == 0 { Some(Position(0)) } else { is_size_exact.then_some(log_size) };
    let mut read_extent = move || {
        if offset >= scanner.get_end_offset()? {
            return Ok(None);
        }
        if let Some(header) = read_corrected_header(scanner, offset)? {
            (offset, preceding_size) = (header.get_end_offset(), Some(header.last_position));
            follows_marker = scanner.salt.is_some_and(|salt| header.has_marker(&salt));
            return Ok(Some(Extent::Frame(header)));
        }
        let gap = Gap::scan_file(scanner, offset, preceding_size, log_size, follows_marker)?;
        offset = gap.offsets.end;
        Ok(Some(Extent::Gap(gap)))
    };
    std::iter::from_fn(move || read_extent().transpose())
}

/// Returns the highest position that an entry from `offset` on can have. See [`iter_extents`].
pub(super) fn find_max_position(
    scanner: &FrameScanner,
    offset: u64,
    log_size: Position,
    is_size_exact: bool,
) -> io::Result<Position> {
    let mut max_position = None;
    for extent in iter_extents(scanner, offset, log_size, is_size_exact) {
        match extent? {
            Extent::Frame(header) => max_position = Some(header.last_position),
            Extent::Gap(gap) if gap.bounds.last_position.is_some() => {}
            Extent::Gap(gap) => {
                let claimed_positions = gap.unproven_headers.values().map(|it| it.last_position);
                max_position = max_position.max(claimed_positions.max());
                let whole_gap = gap.iter_suffixes().next();
                let last_suffix =
                    gap.iter_suffixes().skip(1).max_by_key(|it| it.bounds.preceding_sizes);
                for suffix in whole_gap.iter().chain(&last_suffix) {
                    max_position = max_position.max(
                        suffix.search_entries(scanner, SearchMode::Exhaustive)?.get_max_position(),
                    );
                }
            }
        }
    }
    Ok(max_position.unwrap_or_default())
}

fn read_corrected_header(scanner: &FrameScanner, offset: u64) -> io::Result<Option<FrameHeader>> {
    Ok(decode_with_correction(scanner.read_at(offset, HEADER_BYTES)?, offset).filter(is_plausible))
}

/// An event body can imitate a header with any values.
fn is_plausible(header: &FrameHeader) -> bool {
    (header.is_state() || header.get_length() < MAX_FRAME_BYTES)
        && u64::from(header.entry_count) <= header.last_position.0
        && header.last_position.0 < u64::MAX / 2
}
