//! Reads the payloads of records whose header is destroyed (G6).

use super::Segment;
use crate::segment::record::{FILE_HEADER_BYTES, HEADER_BYTES, Location};
use rampart_types::{Entry, FederationId, MAX_EVENT_BYTES, Position};
use std::io;

impl Segment {
    /// Returns what follows a damaged header where the record of the missing `position` belongs, and
    /// the offset of its end. `previous_end` is that of the previous position, if it was salvaged too.
    ///
    /// No checksum covers the result, and a body can imitate it. Only a fingerprint or a root proves it.
    pub fn salvage_entry(
        &self,
        federation_id: &FederationId,
        position: Position,
        previous_end: Option<u64>,
    ) -> io::Result<Option<(Entry, u64)>> {
        let files = self.get_files();
        let read_offsets = |position| {
            let location = files.offsets.read_slots(position, 1)?[0].location;
            io::Result::Ok((location != Location::default()).then(|| location.get_offsets()))
        };
        let offset = match (read_offsets(position)?, previous_end) {
            (Some(offsets), _) => Some(offsets.start),
            (None, _) if position == self.first_position => Some(FILE_HEADER_BYTES),
            (None, None) => read_offsets(position - 1)?.map(|offsets| offsets.end),
            (None, previous_end) => previous_end,
        };
        let Some(offset) = offset else { return Ok(None) };
        let offset = self.select_states(|rows| {
            let rows = &rows[rows.partition_point(|row| row.log_size + 1 < position)..];
            let ranges =
                rows.iter().take_while(|row| row.log_size < position).map(|it| it.get_offsets());
            ranges.fold(offset, |offset, it| if it.start == offset { it.end } else { offset })
        })?;
        let bytes = files.entries.read_at(offset, HEADER_BYTES + 2 * MAX_EVENT_BYTES)?;
        // Behind an intact header, the payload is corrupt or belongs to another position.
        if bytes.len() <= HEADER_BYTES || self.codec.has_intact_header(&bytes) {
            return Ok(None);
        }
        let mut payload = bytes::Bytes::from(bytes).split_off(HEADER_BYTES);
        let read_end = offset + (HEADER_BYTES + payload.len()) as u64;
        let entry = Entry::decode_next_with_stubs(federation_id, position, &mut payload).ok();
        Ok(entry.map(|entry| (entry, read_end - payload.len() as u64)))
    }
}
