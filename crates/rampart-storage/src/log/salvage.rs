//! Reads entries that the log does not serve: those of a corrupt frame, and those behind a damaged block.
//!
//! Nothing here is trusted, not even a frame boundary. The reader verifies the result against a digest.

use super::frame::{Frame, FrameHeader, HEADER_BYTES, MAX_FRAME_BYTES, hash_leaves};
use super::{Log, LogResult, LogStore, frame_scanner::FrameScanner};
use bytes::Bytes;
use rampart_core::ledger::{FrameComparison, SalvagedEntries};
use rampart_types::{Digest, Entry, FederationId, Position};
use std::{io, ops::RangeInclusive};

/// The limit on the frames that one call passes. The ledger needs only the first ones behind its log.
const MAX_SCANNED_FRAME_COUNT: usize = 1 << 16;

impl LogStore {
    /// Returns a prefix of `positions` from the frame that holds the first one.
    pub(super) fn salvage_frame(
        &self,
        positions: RangeInclusive<Position>,
    ) -> LogResult<Option<SalvagedEntries>> {
        let (log, position) = (&*self.log, *positions.start());
        if position <= self.tip.get_log_size() {
            let header = log.read_frame_header(log.find_frame(&self.tip, 0, position)?)?;
            let bytes = log.segments.read_at(header.offset, header.get_length())?;
            return Ok(log.salvage_bytes(header, bytes, positions)?);
        }
        let (mut remaining_count, mut damaged_copy) = (MAX_SCANNED_FRAME_COUNT, None);
        for result in self.iter_detached_scanners() {
            let (scanner, offset) = result?;
            let headers = iter_headers(&scanner, offset, self.tip.get_log_size());
            for header in headers.take(remaining_count) {
                remaining_count -= 1;
                let header = header?;
                if header.last_position < position {
                    continue;
                }
                let bytes = read_bytes(&scanner, header.offset, header.get_length())?;
                match log.salvage_bytes(header, bytes, positions.clone())? {
                    Some(entries) if entries.is_intact => return Ok(Some(entries)),
                    entries => damaged_copy = damaged_copy.or(entries),
                }
                break;
            }
            if remaining_count == 0 {
                break;
            }
        }
        Ok(damaged_copy)
    }

    /// Compares `leaf_hashes`, which follow the tip, with the headers behind the tip.
    pub(super) fn compare_frame_digests(
        &self,
        leaf_hashes: &[Digest],
    ) -> LogResult<Vec<FrameComparison>> {
        let (log_size, mut comparisons) = (self.tip.get_log_size(), Vec::new());
        for result in self.iter_detached_scanners() {
            let (scanner, offset) = result?;
            for header in iter_headers(&scanner, offset, log_size).take(MAX_SCANNED_FRAME_COUNT) {
                let header = header?;
                let end_index = header.last_position.0.saturating_sub(log_size.0) as usize;
                let Some(prefix) = leaf_hashes.get(..end_index) else { break };
                // An inferred header has no digest.
                if !header.is_state()
                    && header.leaves_digest != [0; 16]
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
    /// Returns a prefix of `positions` from the stored `bytes` of the frame of `header`.
    fn salvage_bytes(
        &self,
        header: FrameHeader,
        bytes: Vec<u8>,
        positions: RangeInclusive<Position>,
    ) -> io::Result<Option<SalvagedEntries>> {
        let (first, frame_positions) = (*positions.start(), header.get_positions());
        if !frame_positions.contains(&first) {
            return Ok(None);
        }
        let verify_frame = || Frame::verify(header, bytes.clone());
        let (payload, is_intact) = match self.expand_frame(header, verify_frame())? {
            Some(frame) => (frame.payload, true),
            None => match verify_frame() {
                Some(frame) => (self.expand_damaged_events(&frame)?, false),
                None => (Bytes::copy_from_slice(bytes.get(HEADER_BYTES..).unwrap_or(&[])), false),
            },
        };
        let index = (first.0 - frame_positions.start().0) as usize;
        let count = (header.last_position.min(*positions.end()).0 + 1).saturating_sub(first.0);
        let measure_from = |offset: usize, count: usize| {
            measure_entries(&self.federation_id, payload.slice(offset.min(payload.len())..), count)
        };
        // Damage may be in the table of offsets, or in the length of an earlier entry.
        let table_length = 2 * (header.entry_count as usize - index);
        let listed_offset = (payload.len().checked_sub(table_length))
            .map(|at| usize::from(u16::from_le_bytes([payload[at], payload[at + 1]])));
        let (preceding_count, walked_offset) = measure_from(0, index);
        let mut offsets =
            (preceding_count == index).then_some(walked_offset).into_iter().chain(listed_offset);
        Ok(offsets.find_map(|offset| {
            let (_, length) = measure_from(offset, count as usize);
            (length > 0).then(|| SalvagedEntries {
                bytes: payload.slice(offset..offset + length),
                is_intact,
            })
        }))
    }
}

/// Returns the number and the length of the well-formed entries at the start of `bytes`, up to `max_count`.
fn measure_entries(id: &FederationId, mut bytes: Bytes, max_count: usize) -> (usize, usize) {
    let (total_length, mut count, mut length) = (bytes.len(), 0, 0);
    while count < max_count && Entry::decode_next(id, Position(1), &mut bytes).is_ok() {
        (count, length) = (count + 1, total_length - bytes.len());
    }
    (count, length)
}

/// Iterates over the headers from `offset` on, before which the log presumably had `log_size`. A damaged
/// header is inferred from its neighbours.
pub(super) fn iter_headers(
    scanner: &FrameScanner,
    mut offset: u64,
    mut log_size: Position,
) -> impl Iterator<Item = io::Result<FrameHeader>> {
    std::iter::from_fn(move || {
        let header = read_or_infer_header(scanner, offset, log_size).transpose()?;
        Some(header.inspect(|it| (offset, log_size) = (it.get_end_offset(), it.last_position)))
    })
}

fn read_or_infer_header(
    scanner: &FrameScanner,
    offset: u64,
    log_size: Position,
) -> io::Result<Option<FrameHeader>> {
    if let Some(header) = FrameHeader::decode(&read_bytes(scanner, offset, HEADER_BYTES)?, offset) {
        return Ok(Some(header));
    }
    let bytes = read_bytes(scanner, offset, MAX_FRAME_BYTES)?;
    // An event body can imitate a header with any values.
    let is_plausible = |header: &FrameHeader| {
        header.get_length() < MAX_FRAME_BYTES
            && u64::from(header.entry_count) <= header.last_position.0
            && header.last_position.0 < u64::MAX / 2
    };
    let next_header = (bytes.windows(HEADER_BYTES).zip(offset..).skip(HEADER_BYTES))
        .filter_map(|(bytes, offset)| FrameHeader::decode(bytes, offset))
        .find(is_plausible);
    let Some(next_header) = next_header else { return scanner.find_header(offset) };
    let last_position = *next_header.get_positions().start() - 1;
    Ok(Some(FrameHeader {
        offset,
        last_position,
        entry_count: last_position.0.saturating_sub(log_size.0).min(u16::MAX.into()) as u32,
        payload_length: (next_header.offset - offset) as u32 - HEADER_BYTES as u32,
        ..FrameHeader::default()
    }))
}

fn read_bytes(scanner: &FrameScanner, offset: u64, length: usize) -> io::Result<Vec<u8>> {
    scanner.file.read_at(offset - scanner.start_offset, length.min(MAX_FRAME_BYTES))
}
