//! Reads the payloads of records whose header, day or tag is destroyed (G6).
//!
//! No checksum need cover a result, and a body can imitate it. Only a fingerprint or a root proves it.

use super::Segment;
use crate::checksum::compute_checksum;
use crate::segment::offsets::Slot;
use crate::segment::record::{FILE_HEADER_BYTES, HEADER_BYTES, Location, RecordHeader};
use rampart_types::{
    DAY_END_TAG, Day, DayEnd, Entry, Event, FederationId, MAX_EVENT_BYTES, Position, STUB_BYTES,
    STUB_TAG_BIT, Verdict,
};
use std::{io, ops::Range, sync::atomic::Ordering};

const TAG_OFFSET: usize = size_of::<Day>();
const CONTENT_OFFSET: usize = TAG_OFFSET + 1;
const MAX_RECORD_BYTES: u64 = (HEADER_BYTES + CONTENT_OFFSET + MAX_EVENT_BYTES) as u64;

/// What remains of the record of a missing position.
pub(crate) struct SalvagedRecord {
    /// The entries that it may have held, the most probable first. It is empty for a corrupt event.
    pub candidates: Vec<Entry>,
    pub offsets: Range<u64>,
}

/// Where a record starts or ends, if its neighbour was salvaged too.
#[derive(Clone, Copy)]
pub(crate) enum Neighbour {
    Previous(Option<u64>),
    Next(Option<u64>),
}

/// Returns the length of the entry at the start of `payload`, if it had `tag`.
fn get_entry_length(payload: &[u8], tag: u8) -> Option<usize> {
    let content = payload.get(CONTENT_OFFSET..)?;
    let length = match tag {
        DAY_END_TAG => DayEnd::get_encoded_length(content)?,
        _ if Verdict::ALL.iter().any(|it| *it as u8 | STUB_TAG_BIT == tag) => STUB_BYTES,
        _ => Event::get_encoded_length(content).ok()?,
    };
    Some(CONTENT_OFFSET + length).filter(|it| *it <= payload.len())
}

impl Segment {
    fn read_slot(&self, position: Position) -> io::Result<Slot> {
        match position < self.first_position {
            true => Ok(Slot::default()),
            false => Ok(self.get_files().offsets.read_slots(position, 1)?[0]),
        }
    }

    fn read_offsets(&self, position: Position) -> io::Result<Option<Range<u64>>> {
        let location = self.read_slot(position)?.location;
        Ok((location != Location::default()).then(|| location.get_offsets()))
    }

    /// Returns the offsets of the states that follow the entry at `position`.
    fn list_state_offsets(&self, position: Position) -> io::Result<Vec<Range<u64>>> {
        self.select_states(|rows| {
            let rows = rows[rows.partition_point(|row| row.log_size < position)..].iter();
            rows.take_while(|row| row.log_size == position).map(|it| it.get_offsets()).collect()
        })
    }

    /// Returns the bytes from the start of the record of `position` on, with their offset.
    fn locate_record(
        &self,
        position: Position,
        neighbour: Neighbour,
    ) -> io::Result<Option<(u64, Vec<u8>)>> {
        let read_bytes = |offsets: Range<u64>| {
            let length = (offsets.end - offsets.start) as usize;
            io::Result::Ok((
                offsets.start,
                self.get_files().entries.read_at(offsets.start, length)?,
            ))
        };
        match (self.read_offsets(position)?, neighbour) {
            (Some(offsets), _) => read_bytes(offsets).map(Some),
            (None, Neighbour::Previous(end)) => {
                let end = match position == self.first_position {
                    true => Some(FILE_HEADER_BYTES),
                    false => end.or(self.read_offsets(position - 1)?.map(|it| it.end)),
                };
                let Some(end) = end else { return Ok(None) };
                let states = self.list_state_offsets(position - 1)?.into_iter();
                let start = states.fold(end, |end, it| if it.start == end { it.end } else { end });
                read_bytes(start..start + MAX_RECORD_BYTES).map(Some)
            }
            (None, Neighbour::Next(start)) => {
                let state_start = self.list_state_offsets(position)?.first().map(|it| it.start);
                let next_start = self.read_offsets(position + 1)?.map(|it| it.start);
                let Some(end) = state_start.or(start).or(next_start) else { return Ok(None) };
                let (offset, bytes) = read_bytes(end.saturating_sub(MAX_RECORD_BYTES)..end)?;
                // The longest match, because a body can end with an imitation.
                let index = (HEADER_BYTES..bytes.len().saturating_sub(TAG_OFFSET)).find(|index| {
                    let payload = &bytes[*index..];
                    get_entry_length(payload, payload[TAG_OFFSET]) == Some(payload.len())
                });
                let start = index.map(|index| index - HEADER_BYTES);
                Ok(start.map(|start| (offset + start as u64, bytes[start..].to_vec())))
            }
        }
    }

    /// Appends the ascending `entries` without valid headers, so that only a salvage reads them.
    /// It skips those that have a record, and syncs nothing. The file's header precedes them, as it
    /// does behind a torn record.
    pub fn append_unconfirmed_entries(&self, entries: &[Entry]) -> io::Result<()> {
        let (mut file_length, files) = (self.file_length.lock(), self.get_files());
        let (mut bytes, mut slots) = (self.codec.encode_file_header(), Vec::new());
        for entry in entries {
            let slot = self.read_slot(entry.position)?;
            if slot.location == Location::default() {
                let offset = *file_length + bytes.len() as u64;
                let location = Location::new(offset, entry.get_encoded_length());
                slots.push((entry.position, Slot { location, ..slot }));
                bytes.extend([0; HEADER_BYTES]);
                entry.encode_into(&mut bytes);
            }
        }
        files.entries.write_at(*file_length, &bytes)?;
        *file_length += bytes.len() as u64;
        self.has_intact_end.store(false, Ordering::SeqCst);
        self.mark_dirty();
        slots.into_iter().try_for_each(|(position, it)| files.offsets.write_slots(position, &[it]))
    }

    /// Reads the damaged record of the missing `position`. `compute_day` returns the day that the
    /// neighbouring entry implies, given whether this one ends a day.
    pub fn salvage_record(
        &self,
        federation_id: &FederationId,
        position: Position,
        neighbour: Neighbour,
        compute_day: impl Fn(bool) -> Option<Day>,
    ) -> io::Result<Option<SalvagedRecord>> {
        let Some((start, bytes)) = self.locate_record(position, neighbour)? else {
            return Ok(None);
        };
        let Some(&stored_tag) = bytes.get(HEADER_BYTES + TAG_OFFSET) else { return Ok(None) };
        let RecordHeader { entry, payload_checksum } = self.codec.decode_header(&bytes);
        if self.codec.has_intact_header(&bytes) && entry.is_none_or(|it| it.0 != position) {
            return Ok(None);
        }
        let (payload, fingerprint) =
            (&bytes[HEADER_BYTES..], self.read_slot(position)?.fingerprint);
        let stored_length = get_entry_length(payload, stored_tag);
        let verdict_tags = Verdict::ALL.map(|verdict| verdict as u8);
        let other_tags = (verdict_tags.into_iter())
            .chain(verdict_tags.map(|tag| tag | STUB_TAG_BIT))
            .chain([DAY_END_TAG]);
        let mut record = SalvagedRecord { candidates: Vec::new(), offsets: start..start };
        let mut length = entry.map(|it| it.1).or(stored_length);
        for tag in [stored_tag].into_iter().chain(other_tags.filter(|it| *it != stored_tag)) {
            let Some(variant_length) = get_entry_length(payload, tag) else { continue };
            let mut variant = payload[..variant_length].to_vec();
            variant[TAG_OFFSET] = tag;
            if let Some(day) = compute_day(tag == DAY_END_TAG) {
                variant[..TAG_OFFSET].copy_from_slice(&day.0.to_le_bytes());
            }
            let has_checksum = compute_checksum(&variant, 0) == payload_checksum;
            let result =
                Entry::decode_next_with_stubs(federation_id, position, &mut variant.into());
            let Ok(candidate) = result else { continue };
            if has_checksum
                || self.codec.compute_fingerprint(&candidate.compute_leaf_hash()) == fingerprint
            {
                (record.candidates, length) = (vec![candidate], Some(variant_length));
                break;
            } else if entry.is_none() && stored_length == Some(variant_length) {
                record.candidates.push(candidate);
            }
        }
        record.offsets.end += (HEADER_BYTES + length.unwrap_or_default()) as u64;
        Ok(length.map(|_| record))
    }
}
