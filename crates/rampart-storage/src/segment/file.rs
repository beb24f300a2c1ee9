//! One segment: its file of records, and the tables that derive from it.

mod gaps;
mod prefetch;
mod rewrite;
mod salvage;

pub(super) use gaps::NewDamage;
pub(crate) use rewrite::{RewriteEnd, TEMPORARY_NAMES};
pub(crate) use salvage::Neighbour;

use super::offsets::{MAX_SLOT_COUNT, OffsetTable, Slot};
use super::record::{FILE_HEADER_BYTES, Location, RecordCodec, RecordType, RecordWriter};
use crate::checksum::{read_sealed_file, write_sealed_file_unsynced};
use crate::data_directory::check_disk_readable;
use crate::disk::open_or_create_file;
use crate::file_disk::MAX_FOLIO_BYTES;
use crate::{DirectorySecret, Disk, DiskFile};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::{Mutex, RwLock};
use rampart_types::{CertifiedState, CommitIndex, Digest, Entry, Position, encode};
use std::ops::{Range, RangeInclusive};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::{io, sync::Arc};

pub(super) const ENTRIES_PREFIX: &str = "entries-";
pub(super) const OFFSETS_PREFIX: &str = "offsets-";
const NODES_PREFIX: &str = "nodes-";
const STATES_PREFIX: &str = "states-";
pub(crate) const COLUMNS_PREFIX: &str = "columns-";
pub(crate) const POSTINGS_PREFIX: &str = "postings-";
pub(super) const DERIVED_PREFIXES: [&str; 5] =
    [OFFSETS_PREFIX, NODES_PREFIX, STATES_PREFIX, COLUMNS_PREFIX, POSTINGS_PREFIX];
/// Twice the size of a typical record.
const RESERVED_BYTES_PER_RECORD: usize = 512;

pub(crate) fn format_file_name(prefix: &str, first_position: Position) -> String {
    format!("{prefix}{:020}", first_position.0)
}

/// A row of the state table.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct StateRow {
    pub log_size: Position,
    pub commit_index: CommitIndex,
    location: Location,
}

impl StateRow {
    fn new(state: &CertifiedState, location: Location) -> Self {
        let checkpoint = &state.certificate.checkpoint;
        Self { log_size: checkpoint.log_size, commit_index: checkpoint.commit_index, location }
    }

    pub fn get_key(&self) -> (Position, CommitIndex) {
        (self.log_size, self.commit_index)
    }

    /// Returns the file offsets of the record.
    pub fn get_offsets(&self) -> Range<u64> {
        self.location.get_offsets()
    }
}

/// Records are in any order, and the last intact one of a position counts.
pub(crate) struct Segment {
    disk: Arc<dyn Disk>,
    first_position: Position,
    codec: RecordCodec,
    /// A rewrite replaces these together.
    files: RwLock<Arc<SegmentFiles>>,
    nodes_file: Arc<dyn DiskFile>,
    /// The length of the file of records. Every mutation holds this lock, and no read does.
    file_length: Mutex<u64>,
    /// Whether the file is known to end with an intact record, or to be empty.
    has_intact_end: AtomicBool,
    /// Whether the tables have changed since [`Self::flush_tables`].
    is_dirty: AtomicBool,
    /// The offset from which the state table awaits a scan, or `u64::MAX`.
    unlisted_offset: AtomicU64,
    new_damage: Arc<NewDamage>,
}

struct SegmentFiles {
    entries: Arc<dyn DiskFile>,
    offsets: OffsetTable,
    /// Sorted by [`StateRow::get_key`].
    states: RwLock<Vec<StateRow>>,
}

impl Segment {
    /// Opens the segment, and creates its missing files.
    pub(super) fn open(
        disk: Arc<dyn Disk>,
        secret: &DirectorySecret,
        first_position: Position,
        new_damage: Arc<NewDamage>,
    ) -> io::Result<Self> {
        let open = |prefix| open_or_create_file(&*disk, &format_file_name(prefix, first_position));
        let entries = open(ENTRIES_PREFIX)?;
        let (file_length, file_header) =
            (entries.get_length()?, entries.read_at(0, FILE_HEADER_BYTES as usize)?);
        if file_length == 0 {
            disk.sync_directory()?;
        }
        let offsets = OffsetTable { file: open(OFFSETS_PREFIX)?, first_position };
        let table: Option<(u64, Vec<_>)> =
            read_sealed_file(&*disk, &format_file_name(STATES_PREFIX, first_position))?;
        let (listed_length, states) = table.filter(|it| it.0 <= file_length).unwrap_or_default();
        let salt = secret.compute_segment_salt(first_position);
        Ok(Self {
            first_position,
            codec: RecordCodec::new(first_position, &file_header, salt),
            unlisted_offset: if listed_length < file_length { listed_length } else { u64::MAX }
                .into(),
            files: Arc::new(SegmentFiles { entries, offsets, states: states.into() }).into(),
            nodes_file: open(NODES_PREFIX)?,
            file_length: file_length.into(),
            has_intact_end: (file_length == 0).into(),
            is_dirty: false.into(),
            new_damage,
            disk,
        })
    }

    pub fn get_first_position(&self) -> Position {
        self.first_position
    }

    pub fn get_file_length(&self) -> u64 {
        *self.file_length.lock()
    }

    /// Makes the next [`super::SegmentSet::flush_tables`] cover a write to the file of Merkle nodes.
    pub fn mark_dirty(&self) {
        self.is_dirty.store(true, Ordering::SeqCst)
    }

    /// Returns the file of the Merkle nodes below the stripe roots.
    pub fn get_nodes_file(&self) -> Arc<dyn DiskFile> {
        self.nodes_file.clone()
    }

    pub(super) fn is_dirty(&self) -> bool {
        self.is_dirty.load(Ordering::SeqCst)
    }

    fn get_files(&self) -> Arc<SegmentFiles> {
        self.files.read().clone()
    }

    fn format_name(&self, prefix: &str) -> String {
        format_file_name(prefix, self.first_position)
    }

    /// See [`OffsetTable::visit_entries`].
    pub(super) fn visit_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
        visit: impl FnMut(Position, Slot, Option<&[u8]>),
    ) -> io::Result<()> {
        let files = self.get_files();
        files.offsets.visit_entries((&*files.entries, &self.codec), positions, max_bytes, visit)
    }

    /// Returns whether the entry that this server once stored at `position` had `leaf_hash`.
    pub fn has_fingerprint(&self, position: Position, leaf_hash: &Digest) -> io::Result<bool> {
        let slots = self.get_files().offsets.read_slots(position, 1)?;
        Ok(slots[0].fingerprint == self.codec.compute_fingerprint(leaf_hash))
    }

    /// Appends `entries`, which ascend, and `state`, without a sync. It repeats no listed state,
    /// and no intact entry up to `stored_end`. Returns whether it has written a record.
    pub fn append_records(
        &self,
        entries: &[Entry],
        leaf_hashes: &[Digest],
        state: Option<&CertifiedState>,
        stored_end: Position,
    ) -> io::Result<bool> {
        if entries.is_empty() && state.is_none() {
            return Ok(false);
        }
        let (mut file_length, files) = (self.file_length.lock(), self.get_files());
        let mut writer = RecordWriter::new(self.codec, &*files.entries, *file_length);
        writer.reserve_bytes((entries.len() + 1) * RESERVED_BYTES_PER_RECORD);
        if !self.has_intact_end.load(Ordering::SeqCst) {
            writer.require_separator();
        }
        let (mut leaf_hashes, mut changed_slots) = (leaf_hashes.iter(), Vec::new());
        for run in entries.chunk_by(|first, second| first.position + 1 == second.position) {
            let mut slots = self.find_equal_records(run, stored_end)?;
            let mut has_changed = false;
            for ((entry, slot), leaf_hash) in run.iter().zip(&mut slots).zip(&mut leaf_hashes) {
                let old_slot = *slot;
                if slot.location == Location::default() {
                    let write_payload = |buffer: &mut _| entry.encode_into(buffer);
                    slot.location =
                        writer.append_record(RecordType::Entry, entry.position, write_payload)?;
                }
                slot.fingerprint = self.codec.compute_fingerprint(leaf_hash);
                has_changed |= *slot != old_slot;
            }
            changed_slots.extend(has_changed.then_some((run[0].position, slots)));
        }
        let mut new_state = None;
        if let Some(state) = state {
            let mut row = StateRow::new(state, Location::default());
            let result =
                files.states.read().binary_search_by_key(&row.get_key(), StateRow::get_key);
            if let Err(index) = result {
                let write_payload = |buffer: &mut Vec<u8>| buffer.extend(encode(state));
                row.location =
                    writer.append_record(RecordType::State, row.log_size, write_payload)?;
                new_state = Some((index, row));
            }
        }
        // Readers follow the tables, so the records come first.
        let old_length = std::mem::replace(&mut *file_length, writer.flush_buffer()?);
        self.has_intact_end.fetch_or(*file_length > old_length, Ordering::SeqCst);
        for (first_position, slots) in changed_slots {
            files.offsets.write_slots(first_position, &slots)?;
        }
        new_state.into_iter().for_each(|(index, row)| files.states.write().insert(index, row));
        self.mark_dirty();
        Ok(*file_length > old_length)
    }

    /// Returns the slot of each of the consecutive `entries`, or an empty one unless its record is
    /// intact and equal.
    fn find_equal_records(&self, entries: &[Entry], stored_end: Position) -> io::Result<Vec<Slot>> {
        let (mut slots, mut buffer) = (vec![Slot::default(); entries.len()], Vec::new());
        let first = entries[0].position;
        let positions = first..=stored_end.min(entries[entries.len() - 1].position);
        self.visit_entries(positions, usize::MAX, |position, slot, payload| {
            let index = (position.0 - first.0) as usize;
            buffer.clear();
            entries[index].encode_into(&mut buffer);
            if payload == Some(&buffer) {
                slots[index] = slot;
            }
        })?;
        Ok(slots)
    }

    /// Corrects the fingerprints from `position` on.
    pub fn restore_fingerprints(
        &self,
        position: Position,
        leaf_hashes: &[Digest],
    ) -> io::Result<()> {
        let (_guard, files) = (self.file_length.lock(), self.get_files());
        let old_slots = files.offsets.read_slots(position, leaf_hashes.len())?;
        let slots: Vec<_> = (old_slots.iter().zip(leaf_hashes))
            .map(|(slot, hash)| Slot { fingerprint: self.codec.compute_fingerprint(hash), ..*slot })
            .collect();
        if slots == old_slots { Ok(()) } else { files.offsets.write_slots(position, &slots) }
    }

    /// Returns the result of `select` for the state table.
    pub fn select_states<T>(&self, select: impl FnOnce(&[StateRow]) -> T) -> io::Result<T> {
        if self.unlisted_offset.load(Ordering::SeqCst) < u64::MAX {
            self.rebuild_tables(u64::MAX)?;
        }
        Ok(select(&self.get_files().states.read()))
    }

    /// Returns `None` if the record is corrupt, and then drops `row` from the table.
    pub fn read_state(&self, row: StateRow) -> io::Result<Option<CertifiedState>> {
        let read_record = |row: StateRow| {
            let offsets = row.get_offsets();
            let length = (offsets.end - offsets.start) as usize;
            let bytes = self.get_files().entries.read_at(offsets.start, length)?;
            let record = self.codec.decode_record(&bytes);
            let record = record.filter(|record| record.record_type == RecordType::State);
            let state = record.and_then(|record| borsh::from_slice(record.payload).ok());
            Ok(state.filter(|state| StateRow::new(state, row.location) == row))
        };
        if let Some(state) = read_record(row)? {
            return Ok(Some(state));
        }
        check_disk_readable(&*self.disk)?;
        self.rebuild_tables(0)?;
        let is_same = |it: &StateRow| it.get_key() == row.get_key();
        self.select_states(|rows| rows.iter().copied().find(is_same))?.map_or(Ok(None), read_record)
    }

    /// Corrects both tables from the records at or after `start_offset`. Returns the highest position
    /// of those entries, or 0.
    pub fn rebuild_tables(&self, start_offset: u64) -> io::Result<Position> {
        self.rebuild_locked_tables(&self.file_length.lock(), start_offset)
    }

    /// Like [`Self::rebuild_tables`], for a caller that holds the lock of `file_length`.
    fn rebuild_locked_tables(&self, file_length: &u64, start_offset: u64) -> io::Result<Position> {
        let files = self.get_files();
        let start_offset = start_offset.min(self.unlisted_offset.load(Ordering::SeqCst));
        let (mut locations, mut states) = (Vec::new(), files.states.read().clone());
        states.retain(|row| row.get_offsets().start < start_offset);
        let (mut gaps, mut valid_end) = (Vec::new(), start_offset.max(FILE_HEADER_BYTES));
        self.codec.scan_records(
            &*files.entries,
            start_offset..*file_length,
            |record, location| {
                let offsets = location.get_offsets();
                gaps.extend(Some(valid_end..offsets.start).filter(|it| !it.is_empty()));
                valid_end = offsets.end;
                match record.record_type {
                    RecordType::Entry => locations.push((record.position, location)),
                    RecordType::State => states.extend(
                        borsh::from_slice(record.payload).map(|it| StateRow::new(&it, location)),
                    ),
                }
            },
        )?;
        gaps.extend(Some(valid_end..*file_length).filter(|it| !it.is_empty()));
        self.record_new_gaps(&files, gaps)?;
        let last_locations = [locations.last().map(|it| it.1), states.last().map(|it| it.location)];
        if start_offset < *file_length {
            let is_last = |location: Location| location.get_offsets().end == *file_length;
            let has_intact_end = last_locations.into_iter().flatten().any(is_last);
            self.has_intact_end.store(has_intact_end, Ordering::SeqCst);
        }
        locations.sort_by_key(|(position, _)| *position);
        for group in locations.chunk_by(|a, b| a.0.0 / MAX_SLOT_COUNT == b.0.0 / MAX_SLOT_COUNT) {
            let (first, last) = (group[0].0, group[group.len() - 1].0);
            let old_slots = files.offsets.read_slots(first, (last.0 - first.0) as usize + 1)?;
            let mut slots = old_slots.clone();
            for (position, location) in group {
                slots[(position.0 - first.0) as usize].location = *location;
            }
            if slots != old_slots {
                files.offsets.write_slots(first, &slots)?;
            }
        }
        states.sort_by_key(StateRow::get_key);
        states.dedup_by_key(|row| row.get_key());
        if *files.states.read() != states {
            *files.states.write() = states;
            self.mark_dirty();
        }
        self.unlisted_offset.store(u64::MAX, Ordering::SeqCst);
        Ok(locations.last().map_or(Position(0), |(position, _)| *position))
    }

    pub fn sync_records(&self) -> io::Result<()> {
        self.get_files().entries.sync()
    }

    pub fn sync_offsets(&self) -> io::Result<()> {
        self.get_files().offsets.file.sync()
    }

    /// Makes the contents of the derived files durable.
    pub fn flush_tables(&self) -> io::Result<()> {
        self.is_dirty.store(false, Ordering::SeqCst);
        let name = self.format_name(STATES_PREFIX);
        let table = (self.get_file_length(), self.select_states(<[_]>::to_vec)?);
        write_sealed_file_unsynced(&*self.disk, &name, &table)?;
        self.disk.open_file(&name)?.sync()?;
        self.sync_offsets()?;
        self.nodes_file.sync()
    }

    /// Evicts the synced records within `offsets` from the page cache.
    pub fn evict_records(&self, offsets: Range<u64>) -> io::Result<()> {
        self.get_files().entries.evict_cache(offsets)
    }

    /// Makes the next reads of `positions` and of the segment's Merkle nodes come from the device.
    pub fn evict_positions(&self, positions: &RangeInclusive<Position>) -> io::Result<()> {
        let files = self.get_files();
        let align = |start: u64, end: u64| {
            start / MAX_FOLIO_BYTES * MAX_FOLIO_BYTES..(end + 1).next_multiple_of(MAX_FOLIO_BYTES)
        };
        let (first, last, table) = (*positions.start(), *positions.end(), &files.offsets);
        let locate =
            |position| table.read_slots(position, 1).map(|it| it[0].location.get_offsets());
        files.entries.evict_cache(align(locate(first)?.start, locate(last)?.end))?;
        table.file.evict_cache(align(table.get_offset(first), table.get_offset(last)))?;
        self.nodes_file.evict_cache(0..self.nodes_file.get_length()?)
    }
}
