//! Finds the entries of a frame whose payload fails its checksum.

use crate::{frame::FrameHeader, payload_store::PayloadStore};
use bytes::Bytes;
use rampart_types::{Entry, FederationId, crypto::Verifier};
use std::io;

/// Returns the `day_end` entries and the correctly signed events of the frame. No signature covers
/// their positions, days or verdicts, so only a certified root confirms them.
pub(crate) fn find_remaining_entries(
    (federation_id, verifier): (&FederationId, &dyn Verifier),
    payloads: &PayloadStore,
    (header, payload): (&FrameHeader, Bytes),
) -> io::Result<Vec<Entry>> {
    let (bytes, table_length) = match payloads.read_shared_entries(&payload)? {
        Some((bytes, _)) => (bytes, 0),
        None => (payload, size_of::<u16>() * header.entry_count as usize),
    };
    let Some(table_offset) = bytes.len().checked_sub(table_length) else { return Ok(Vec::new()) };
    let listed_offsets = bytes[table_offset..].as_chunks().0;
    let (mut entries, mut next_offset) = (Vec::new(), Some(0));
    for index in 0..bytes.len().min(header.entry_count as usize) {
        let position = header.get_preceding_size() + index as u64 + 1;
        let decode_entry = |offset: usize| {
            let mut rest = bytes.slice(offset.min(table_offset)..table_offset);
            let entry = Entry::decode_next(federation_id, position, &mut rest).ok()?;
            let is_valid = verifier.find_invalid_events(entry.get_event().as_slice()).is_empty();
            Some((entry, is_valid, table_offset - rest.len()))
        };
        let listed_offset = listed_offsets.get(index).map(|it| u16::from_le_bytes(*it).into());
        let results = next_offset.into_iter().chain(listed_offset).filter_map(decode_entry);
        let result = results.min_by_key(|(_, is_valid, _)| !is_valid);
        next_offset = result.as_ref().map(|(_, _, end_offset)| *end_offset);
        entries.extend(result.and_then(|(entry, is_valid, _)| is_valid.then_some(entry)));
    }
    Ok(entries)
}
