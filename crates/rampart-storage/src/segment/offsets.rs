//! The offset table of a segment, which has one slot for each position (G5).
//!
//! A slot needs no checksum: the record at a wrong location is invalid or names another position.

use super::record::{Location, RecordCodec, RecordType};
use crate::DiskFile;
use rampart_types::{EVENT_OVERHEAD_BYTES, MAX_EVENT_BYTES, Position};
use std::{io, ops::RangeInclusive, sync::Arc};

const SLOT_BYTES: usize = 16;
/// The limit on the slots of one read.
pub(super) const MAX_SLOT_COUNT: u64 = 4096;
/// One read covers records with up to this many bytes between them.
const MAX_SKIPPED_BYTES: u64 = 4 << 10;

#[derive(Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Slot {
    pub location: Location,
    /// Identifies the entry after the loss of its record.
    pub fingerprint: u64,
}

pub(super) struct OffsetTable {
    pub file: Arc<dyn DiskFile>,
    pub first_position: Position,
}

impl OffsetTable {
    /// Returns `slot_count` slots. Those beyond the end of the file are empty.
    pub fn read_slots(&self, position: Position, slot_count: usize) -> io::Result<Vec<Slot>> {
        let mut bytes = self.file.read_at(self.get_offset(position), slot_count * SLOT_BYTES)?;
        bytes.resize(slot_count * SLOT_BYTES, 0);
        let decode_slot = |[location, fingerprint]: &[[u8; 8]; 2]| {
            let location = Some(Location(u64::from_le_bytes(*location)))
                .filter(|it| it.get_payload_length() <= 2 * MAX_EVENT_BYTES);
            let fingerprint = u64::from_le_bytes(*fingerprint);
            Slot { location: location.unwrap_or_default(), fingerprint }
        };
        Ok(bytes.as_chunks().0.as_chunks().0.iter().map(decode_slot).collect())
    }

    pub fn write_slots(&self, position: Position, slots: &[Slot]) -> io::Result<()> {
        let encode_slot = |slot: &Slot| [slot.location.0, slot.fingerprint].map(u64::to_le_bytes);
        let fields: Vec<_> = slots.iter().map(encode_slot).collect();
        self.file.write_at(self.get_offset(position), fields.as_flattened().as_flattened())
    }

    /// Visits `positions` in order, each with its slot, and its encoded entry if that is intact in
    /// `entries_file`. Stops after the entry that reaches `max_bytes`.
    pub fn visit_entries(
        &self,
        (entries_file, codec): (&dyn DiskFile, &RecordCodec),
        positions: RangeInclusive<Position>,
        max_bytes: usize,
        mut visit: impl FnMut(Position, Slot, Option<&[u8]>),
    ) -> io::Result<()> {
        let ((mut position, last_position), mut free_bytes) = (positions.into_inner(), max_bytes);
        while position <= last_position && free_bytes > 0 {
            let slot_count = (last_position.0 - position.0)
                .min((free_bytes / EVENT_OVERHEAD_BYTES) as u64)
                .min(MAX_SLOT_COUNT - 1);
            let mut slots = self.read_slots(position, slot_count as usize + 1)?;
            slots.retain(|slot| {
                let new_free_bytes = free_bytes.saturating_sub(slot.location.get_payload_length());
                std::mem::replace(&mut free_bytes, new_free_bytes) > 0
            });
            for group in slots.chunk_by(are_adjacent) {
                let start = group[0].location.get_offsets().start;
                let end = group[group.len() - 1].location.get_offsets().end;
                let bytes = match start {
                    0 => Vec::new(),
                    _ => entries_file.read_at(start, (end - start) as usize)?,
                };
                for slot in group {
                    let offsets = slot.location.get_offsets();
                    let record = bytes
                        .get((offsets.start - start) as usize..(offsets.end - start) as usize)
                        .and_then(|bytes| codec.decode_record(bytes))
                        .filter(|it| it.payload.len() == slot.location.get_payload_length())
                        .filter(|it| {
                            it.record_type == RecordType::Entry && it.position == position
                        });
                    visit(position, *slot, record.map(|record| record.payload));
                    position = position + 1;
                }
            }
        }
        Ok(())
    }

    pub fn get_offset(&self, position: Position) -> u64 {
        (position.0 - self.first_position.0) * SLOT_BYTES as u64
    }
}

fn are_adjacent(first: &Slot, second: &Slot) -> bool {
    let (first, second) = (first.location.get_offsets(), second.location.get_offsets());
    first.start > 0 && (first.end..=first.end + MAX_SKIPPED_BYTES).contains(&second.start)
}
