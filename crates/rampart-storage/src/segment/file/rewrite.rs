//! Replaces a segment's file, which is the only mutation besides appending (G4).

use super::{ENTRIES_PREFIX, OFFSETS_PREFIX, STATES_PREFIX, Segment, SegmentFiles, StateRow};
use crate::disk::remove_file_if_present;
use crate::segment::offsets::{OffsetTable, Slot};
use crate::segment::record::{Location, RecordType, RecordWriter};
use rampart_types::Position;
use std::{io, sync::Arc};

/// One rewrite runs at a time, so the next one overwrites the leftovers of a crash.
pub(crate) const TEMPORARY_NAMES: [&str; 2] = ["entries.tmp", "offsets.tmp"];
/// The entry bytes that a rewrite holds at once.
const COPY_BYTES: usize = 1 << 20;

/// The last position of a rewritten file.
#[derive(Clone, Copy)]
pub(crate) enum RewriteEnd {
    Exactly(Position),
    /// All later intact records stay too. A scan cannot supply this minimum, because it takes
    /// unreadable pages for the end of the records.
    AtLeast(Position),
}

impl Segment {
    /// Durably replaces the file by one with the intact entries up to `end` and the states
    /// that `is_kept` selects by their index in the table, in order. A damaged entry keeps its
    /// fingerprint, but with `is_optional` it cancels the rewrite: it may be unreadable only for now.
    /// So does a state that has just become unreadable. Returns whether the file is replaced.
    pub fn rewrite_file(
        &self,
        end: RewriteEnd,
        is_kept: impl Fn(&[StateRow], usize) -> bool,
        is_optional: bool,
    ) -> io::Result<bool> {
        let (mut file_length, old_files) = (self.file_length.lock(), self.get_files());
        let known_state_count = old_files.states.read().len();
        // A wrong slot must not drop an intact record.
        let last_entry_position = self.rebuild_locked_tables(&file_length, 0)?;
        let last_state_size = old_files.states.read().last().map(|row| row.log_size);
        let last_position = match end {
            RewriteEnd::Exactly(position) => position,
            RewriteEnd::AtLeast(position) => {
                position.max(last_entry_position).max(last_state_size.unwrap_or_default())
            }
        };
        let cancel_rewrite = || {
            TEMPORARY_NAMES.iter().try_for_each(|name| self.disk.remove_file(name)).map(|()| false)
        };
        let [entries, offsets] = TEMPORARY_NAMES.map(|name| self.disk.create_file(name));
        let (entries, first_position) = (entries?, self.first_position);
        let offsets = OffsetTable { file: offsets?, first_position };
        let old_rows = old_files.states.read().clone();
        let kept_indexes = (0..old_rows.len()).filter(|index| is_kept(&old_rows, *index));
        let mut kept_rows = kept_indexes.map(|index| old_rows[index]).peekable();
        let (mut writer, mut states) = (RecordWriter::new(self.codec, &*entries, 0), Vec::new());
        let mut has_lost_state = old_rows.len() < known_state_count;
        let mut copy_states = |writer: &mut RecordWriter, log_size: Position| {
            while let Some(row) = kept_rows.next_if(|row| row.log_size <= log_size) {
                let offsets = row.get_offsets();
                let length = (offsets.end - offsets.start) as usize;
                let bytes = old_files.entries.read_at(offsets.start, length)?;
                if let Some(record) = self.codec.decode_record(&bytes) {
                    let write = |buffer: &mut Vec<u8>| buffer.extend_from_slice(record.payload);
                    let location = writer.append_record(RecordType::State, row.log_size, write)?;
                    states.push(StateRow { location, ..row });
                } else {
                    has_lost_state = true;
                }
            }
            io::Result::Ok(())
        };
        let mut next_position = first_position;
        while next_position <= last_position {
            let (positions, mut slots) = (next_position..=last_position, Vec::new());
            self.visit_entries(positions, COPY_BYTES, |position, slot, payload| {
                let location = copy_states(&mut writer, position - 1).and_then(|()| {
                    let Some(payload) = payload else { return Ok(Location::default()) };
                    writer.append_record(RecordType::Entry, position, |buffer| {
                        buffer.extend_from_slice(payload)
                    })
                });
                slots.push(location.map(|location| Slot { location, ..slot }));
            })?;
            let slots = slots.into_iter().collect::<io::Result<Vec<_>>>()?;
            if is_optional && slots.iter().any(|slot| slot.location == Location::default()) {
                return cancel_rewrite();
            }
            offsets.write_slots(next_position, &slots)?;
            next_position = next_position + slots.len() as u64;
        }
        copy_states(&mut writer, last_position)?;
        if is_optional && has_lost_state {
            return cancel_rewrite();
        }
        let new_length = writer.flush_buffer()?;
        entries.sync()?;
        offsets.file.sync()?;
        // Without a state table, the next start scans the whole file, whichever of the two it finds.
        remove_file_if_present(&*self.disk, &self.format_name(STATES_PREFIX))?;
        self.disk.sync_directory()?;
        for (name, prefix) in TEMPORARY_NAMES.into_iter().zip([ENTRIES_PREFIX, OFFSETS_PREFIX]) {
            self.disk.rename_file(name, &self.format_name(prefix))?;
        }
        self.disk.sync_directory()?;
        *self.files.write() = Arc::new(SegmentFiles { entries, offsets, states: states.into() });
        *file_length = new_length;
        self.mark_dirty();
        Ok(true)
    }

    /// Durably copies the file's header and its bytes from `start_offset` on to a file whose name
    /// has the additional `name_prefix`.
    pub fn copy_tail(&self, start_offset: u64, name_prefix: &str) -> io::Result<()> {
        let name = format!("{name_prefix}{}", self.format_name(ENTRIES_PREFIX));
        let (source, target) = (self.get_files(), self.disk.create_file(&name)?);
        let header = self.codec.encode_file_header();
        target.write_at(0, &header)?;
        for offset in (start_offset..self.get_file_length()).step_by(COPY_BYTES) {
            let bytes = source.entries.read_at(offset, COPY_BYTES)?;
            target.write_at(header.len() as u64 + offset - start_offset, &bytes)?;
        }
        target.sync()?;
        self.disk.sync_directory()
    }
}
