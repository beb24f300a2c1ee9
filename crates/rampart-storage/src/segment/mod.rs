//! The segments, which hold the log's entries and certificates (G1, G2).

mod file;
mod offsets;
mod old_segments;
mod record;
mod seal_index;

pub(crate) use file::{
    COLUMNS_PREFIX, Neighbour, POSTINGS_PREFIX, RewriteEnd, Segment, StateRow, TEMPORARY_NAMES,
    format_file_name,
};

use crate::data_directory::check_disk_readable;
use crate::disk::remove_file_if_present;
use crate::error::{LogResult, ignore_corruption};
use crate::{DirectorySecret, Disk};
use bytes::Bytes;
use file::{DERIVED_PREFIXES, ENTRIES_PREFIX, OFFSETS_PREFIX};
use offsets::MAX_SLOT_COUNT;
use parking_lot::{Mutex, RwLock};
use rampart_core::ledger::{EntryRun, StoreError};
use rampart_types::{CertifiedState, Entry, FederationId, Position};
use seal_index::SealIndex;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::{io, ops::Range, ops::RangeInclusive, sync::Arc};

/// The number of open segments above which unused ones are closed. Each has three descriptors.
const MAX_OPEN_SEGMENT_COUNT: usize = 16;
/// The entry bytes that [`SegmentSet::visit_entries`] holds at once.
const MAX_VISITED_BYTES: usize = 1 << 20;
/// A little more than a typical entry, so that the buffer of a read rarely moves.
const RESERVED_BYTES_PER_ENTRY: usize = 256;

/// Finds the segment of a position, and records which positions are damaged.
pub(crate) struct SegmentSet {
    disk: Arc<dyn Disk>,
    secret: DirectorySecret,
    federation_id: FederationId,
    stripe_entry_count: u64,
    /// The first position of each retained segment of the log, ascending.
    first_positions: RwLock<Vec<Position>>,
    /// The most recently used one is last. No segment is open twice.
    open_segments: Mutex<VecDeque<Arc<Segment>>>,
    /// By stripe index: the range from its first to its last missing position.
    damaged_ranges: Mutex<BTreeMap<u64, RangeInclusive<Position>>>,
    /// Keeps readers from scanning for the same damage at once.
    scan_lock: Mutex<()>,
    /// The last run of complete segments in which a search has found no state, as after their decoding.
    stateless_positions: Mutex<Range<Position>>,
    pub seals: SealIndex,
    pub new_damage: Arc<file::NewDamage>,
}

/// Lists the files of `disk` except shards and stripe tables, whose number grows with the history.
pub(crate) fn list_log_files(disk: &dyn Disk) -> io::Result<BTreeMap<String, u64>> {
    disk.list_selected_files(&|it| !it.starts_with("shard-") && !it.starts_with("table-"))
}

/// Returns the first position of each segment of which `files` has the records or the offset table.
pub(crate) fn list_stored_segments(files: &BTreeMap<String, u64>) -> BTreeSet<Position> {
    let names =
        files.keys().filter(|it| it.starts_with(ENTRIES_PREFIX) || it.starts_with(OFFSETS_PREFIX));
    names.filter_map(|name| parse_segment_file_name(name)).collect()
}

/// Returns whether the file `name` holds a segment's records, or will after a rewrite.
pub(crate) fn is_record_file(name: &str) -> bool {
    name.starts_with(ENTRIES_PREFIX) || name == TEMPORARY_NAMES[0]
}

/// Returns the first position of the segment that the file `name` belongs to, if any.
pub(crate) fn parse_segment_file_name(name: &str) -> Option<Position> {
    [ENTRIES_PREFIX].into_iter().chain(DERIVED_PREFIXES).find_map(|prefix| {
        let position = Position(name.strip_prefix(prefix)?.parse().ok()?);
        (position.0 > 0 && format_file_name(prefix, position) == name).then_some(position)
    })
}

/// Returns whether the segment at `first_position` has a file of records that is not empty.
pub(crate) fn has_record_file(disk: &dyn Disk, first_position: Position) -> io::Result<bool> {
    match disk.open_file_read_only(&format_file_name(ENTRIES_PREFIX, first_position)) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
        result => Ok(result?.get_length()? > 0),
    }
}

/// Returns the total length of the files of the segment at `first_position`.
pub(crate) fn measure_segment_files(disk: &dyn Disk, first_position: Position) -> io::Result<u64> {
    let get_length =
        |prefix| match disk.open_file_read_only(&format_file_name(prefix, first_position)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            result => result?.get_length(),
        };
    [ENTRIES_PREFIX].into_iter().chain(DERIVED_PREFIXES).map(get_length).sum()
}

/// The intact entries that a read has found, and how far it has looked.
pub(crate) struct RunCollector {
    pub runs: Vec<EntryRun>,
    /// The first position that the read has not reached.
    pub next_position: Position,
    free_bytes: usize,
}

impl RunCollector {
    pub fn new(first_position: Position, max_bytes: usize) -> Self {
        Self { runs: Vec::new(), next_position: first_position, free_bytes: max_bytes.max(1) }
    }

    pub fn is_complete(&self, last_position: Position) -> bool {
        self.next_position > last_position || self.free_bytes == 0
    }

    /// Continues in `segment` up to `last_position`, or to the entry that reaches the size limit.
    pub fn read_segment(&mut self, segment: &Segment, last_position: Position) -> io::Result<()> {
        let positions = self.next_position..=last_position;
        let further_count = (last_position - self.next_position.0).0.min(MAX_SLOT_COUNT) as usize;
        let mut reserved_bytes = self.free_bytes.min(further_count * RESERVED_BYTES_PER_ENTRY);
        segment.visit_entries(positions, self.free_bytes, |position, _, payload| {
            self.add_entry(position, payload);
            if let Some(run) = self.runs.last_mut() {
                run.bytes.reserve(std::mem::take(&mut reserved_bytes));
            }
        })
    }

    pub fn add_entry(&mut self, position: Position, payload: Option<&[u8]>) {
        self.next_position = position + 1;
        let Some(payload) = payload else { return };
        self.free_bytes = self.free_bytes.saturating_sub(payload.len());
        match self.runs.last_mut().filter(|run| run.first_position + run.entry_count == position) {
            Some(run) => {
                run.entry_count += 1;
                run.bytes.extend_from_slice(payload);
            }
            None => self.runs.push(EntryRun {
                first_position: position,
                entry_count: 1,
                bytes: payload.to_vec(),
            }),
        }
    }
}

impl Segment {
    /// Visits `positions` in order, each with its encoded entry if that is intact.
    pub fn visit_payloads(
        &self,
        positions: RangeInclusive<Position>,
        mut visit: impl FnMut(Position, Option<&[u8]>),
    ) -> io::Result<()> {
        self.visit_entries(positions, usize::MAX, |position, _, payload| visit(position, payload))
    }
}

impl SegmentSet {
    pub fn new(
        disk: Arc<dyn Disk>,
        secret: DirectorySecret,
        federation_id: FederationId,
        stripe_entry_count: u64,
        first_positions: Vec<Position>,
    ) -> Self {
        Self {
            disk,
            secret,
            federation_id,
            stripe_entry_count,
            first_positions: first_positions.into(),
            open_segments: Mutex::default(),
            damaged_ranges: Mutex::default(),
            scan_lock: Mutex::default(),
            stateless_positions: Mutex::default(),
            seals: SealIndex::default(),
            new_damage: Arc::default(),
        }
    }

    pub fn get_federation_id(&self) -> &FederationId {
        &self.federation_id
    }

    pub fn list_first_positions(&self) -> Vec<Position> {
        self.first_positions.read().clone()
    }

    /// Returns the first retained position.
    pub fn get_first_position(&self) -> Position {
        self.first_positions.read()[0]
    }

    /// Returns the number of segments that overlap `positions`.
    pub fn count_segments(&self, positions: RangeInclusive<Position>) -> usize {
        let first_positions = self.first_positions.read();
        let count_started = |position| first_positions.partition_point(|first| first <= position);
        count_started(positions.end()) - count_started(positions.start()) + 1
    }

    /// Ends the newest segment before `first_position`, and returns the next one.
    pub fn start_segment(&self, first_position: Position) -> io::Result<Arc<Segment>> {
        let segment = self.open_segment(first_position)?;
        self.first_positions.write().push(first_position);
        Ok(segment)
    }

    /// Opens the files of `first_position`, which need not be a boundary of the log.
    pub fn open_segment(&self, first_position: Position) -> io::Result<Arc<Segment>> {
        let mut open_segments = self.open_segments.lock();
        let index = open_segments.iter().rposition(|it| it.get_first_position() == first_position);
        let segment = match index.and_then(|index| open_segments.remove(index)) {
            Some(segment) => segment,
            None => Arc::new(Segment::open(
                self.disk.clone(),
                &self.secret,
                first_position,
                self.new_damage.clone(),
            )?),
        };
        let is_unused = |it: &Arc<Segment>| Arc::strong_count(it) == 1;
        while open_segments.len() >= MAX_OPEN_SEGMENT_COUNT
            && let Some(index) = (0..open_segments.len())
                .filter(|index| is_unused(&open_segments[*index]))
                .min_by_key(|index| open_segments[*index].is_dirty())
        {
            // All are dirty only during a long replay or after wide damage. Lost tables are rebuilt.
            if open_segments[index].is_dirty()
                && let Err(error) = open_segments[index].flush_tables()
            {
                tracing::warn!(%error, "cannot flush the tables of a segment");
            }
            open_segments.remove(index);
        }
        open_segments.push_back(segment.clone());
        Ok(segment)
    }

    /// Returns the segment of `position` and its last position. The newest segment has no end.
    pub fn find_segment(&self, position: Position) -> io::Result<(Arc<Segment>, Position)> {
        let (first_position, last_position) = self.find_bounds(position)?;
        Ok((self.open_segment(first_position)?, last_position))
    }

    /// Returns the first and the last position of that segment, without opening it.
    pub fn find_bounds(&self, position: Position) -> io::Result<(Position, Position)> {
        let first_positions = self.first_positions.read();
        let next_index = first_positions.partition_point(|first| *first <= position);
        let last_position =
            first_positions.get(next_index).map_or(Position(u64::MAX), |it| *it - 1);
        let Some(first_position) = next_index.checked_sub(1).map(|it| first_positions[it]) else {
            return Err(io::Error::other(StoreError::Pruned(first_positions[0])));
        };
        Ok((first_position, last_position))
    }

    /// Removes the files of `first_position`, which the log does not use. With `archive_prefix`, the
    /// records are renamed instead.
    pub fn remove_segment(
        &self,
        first_position: Position,
        archive_prefix: Option<&str>,
    ) -> io::Result<()> {
        self.open_segments.lock().retain(|it| it.get_first_position() != first_position);
        *self.stateless_positions.lock() = Range::default();
        for prefix in DERIVED_PREFIXES {
            remove_file_if_present(&*self.disk, &format_file_name(prefix, first_position))?;
        }
        let name = format_file_name(ENTRIES_PREFIX, first_position);
        match archive_prefix {
            Some(prefix) => self.disk.rename_file(&name, &format!("{prefix}{name}"))?,
            None => remove_file_if_present(&*self.disk, &name)?,
        }
        self.disk.sync_directory()
    }

    /// Reads both copies of the secret from the device, and replaces damaged ones.
    pub fn verify_secret(&self) -> io::Result<()> {
        self.secret.write(&*self.disk)
    }

    /// Makes the changed derived files of all segments durable.
    pub fn flush_tables(&self) -> io::Result<()> {
        let segments = self.open_segments.lock().clone();
        segments.iter().filter(|it| it.is_dirty()).try_for_each(|it| it.flush_tables())
    }

    /// Continues `collector` up to `last_position`, which must be in the log.
    pub fn read_intact_runs(&self, collector: &mut RunCollector, last: Position) -> LogResult<()> {
        while !collector.is_complete(last) {
            let (segment, segment_end) = self.find_segment(collector.next_position)?;
            // This corrects the offset table, which would otherwise hide intact records.
            let positions = collector.next_position..=last.min(segment_end);
            ignore_corruption(self.read_encoded_entries(positions, collector.free_bytes))?;
            collector.read_segment(&segment, last.min(segment_end))?;
        }
        Ok(())
    }

    fn read_runs(&self, collector: &mut RunCollector, last: Position) -> io::Result<()> {
        while !collector.is_complete(last) {
            let (segment, segment_end) = self.find_segment(collector.next_position)?;
            collector.read_segment(&segment, last.min(segment_end))?;
        }
        Ok(())
    }

    /// Returns the encoded entries of `positions`, which must be in the log, and their count. Stops
    /// after the entry that reaches `max_bytes`.
    pub fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> LogResult<(Bytes, u64)> {
        let ((first, last), mut scanned_position) = (positions.into_inner(), Position(0));
        loop {
            let mut collector = RunCollector::new(first, max_bytes);
            self.read_runs(&mut collector, last)?;
            let mut runs = collector.runs.into_iter().peekable();
            let run = runs.next_if(|run| run.first_position == first).unwrap_or_default();
            let missing_position = first + run.entry_count;
            if missing_position == collector.next_position {
                return Ok((run.bytes.into(), run.entry_count));
            }
            if missing_position <= scanned_position {
                let next = runs.next().map_or(collector.next_position, |run| run.first_position);
                self.find_bounds(missing_position)?;
                self.record_missing_position(missing_position);
                return Err(StoreError::Corrupt(missing_position..=next - 1).into());
            }
            self.scan_for_damage(missing_position, collector.next_position - 1)?;
            scanned_position = missing_position;
        }
    }

    /// Returns the result of [`Self::read_encoded_entries`], decoded.
    pub fn read_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> LogResult<Vec<Entry>> {
        let first_position = *positions.start();
        let (bytes, _) = self.read_encoded_entries(positions, max_bytes)?;
        Ok(self.decode_entries(first_position, bytes)?)
    }

    pub fn decode_entries(&self, first_position: Position, bytes: Bytes) -> io::Result<Vec<Entry>> {
        Entry::decode_all_with_stubs(&self.federation_id, first_position, bytes)
            .map_err(io::Error::other)
    }

    /// Visits all entries of `positions` in chunks.
    pub fn visit_entries(
        &self,
        positions: RangeInclusive<Position>,
        mut visit: impl FnMut(&[Entry]),
    ) -> LogResult<()> {
        let (mut position, last_position) = positions.into_inner();
        while position <= last_position {
            let entries = self.read_entries(position..=last_position, MAX_VISITED_BYTES)?;
            visit(&entries);
            position = position + entries.len() as u64;
        }
        Ok(())
    }

    /// Unless the stripe of `position` is known to be damaged, rebuilds the tables of its segment,
    /// which may be the cause, and records what is missing. The log reaches at least `log_size`.
    fn scan_for_damage(&self, position: Position, log_size: Position) -> io::Result<()> {
        let is_known = || self.damaged_ranges.lock().contains_key(&self.get_stripe_index(position));
        if is_known() {
            return Ok(());
        }
        let _guard = self.scan_lock.lock();
        if is_known() {
            return Ok(());
        }
        check_disk_readable(&*self.disk)?;
        let (segment, segment_end) = self.find_segment(position)?;
        segment.rebuild_tables(0)?;
        let last_position = if segment_end.0 == u64::MAX { log_size } else { segment_end };
        let (first_position, mut missing_count) = (segment.get_first_position(), 0u64);
        segment.visit_payloads(first_position..=last_position, |position, payload| {
            if payload.is_none() {
                self.record_missing_position(position);
                missing_count += 1;
            }
        })?;
        if missing_count > 0 {
            let file = format_file_name(ENTRIES_PREFIX, first_position);
            tracing::warn!(file, missing_count, "stored entries are corrupt");
        }
        Ok(())
    }

    pub fn get_stripe_index(&self, position: Position) -> u64 {
        (position.0 - 1) / self.stripe_entry_count
    }

    /// Returns the positions of the stripe of `position`, up to `log_size`.
    pub fn get_stripe(&self, position: Position, log_size: Position) -> RangeInclusive<Position> {
        let base = Position(self.get_stripe_index(position) * self.stripe_entry_count);
        base + 1..=log_size.min(base + self.stripe_entry_count)
    }

    fn record_missing_position(&self, position: Position) {
        let mut ranges = self.damaged_ranges.lock();
        let range = ranges.entry(self.get_stripe_index(position)).or_insert(position..=position);
        *range = position.min(*range.start())..=position.max(*range.end());
    }

    /// Records the entries of each complete segment that `files` lacks as damaged.
    pub fn record_missing_files(&self, files: &BTreeMap<String, u64>) {
        for pair in self.first_positions.read().windows(2) {
            let file = format_file_name(ENTRIES_PREFIX, pair[0]);
            if files.get(&file).is_none_or(|length| *length == 0) {
                tracing::warn!(file, "a segment is missing, and will be fetched from peers");
                (pair[0].0..pair[1].0).for_each(|it| self.record_missing_position(Position(it)));
            }
        }
    }

    pub fn list_damaged_ranges(&self) -> Vec<RangeInclusive<Position>> {
        // A read that pruning has overtaken may have recorded its segment as damaged.
        let (first_position, ranges) = (self.get_first_position(), &mut self.damaged_ranges.lock());
        ranges.retain(|_, range| *range.start() >= first_position);
        ranges.values().cloned().collect()
    }

    /// Reads the `stripe` again, updates its damaged range, and returns its missing positions.
    pub fn verify_stripe(&self, stripe: RangeInclusive<Position>) -> io::Result<Vec<Position>> {
        let (stripe_index, mut positions) = (self.get_stripe_index(*stripe.start()), Vec::new());
        self.find_segment(*stripe.start())?.0.visit_payloads(stripe, |position, payload| {
            positions.extend(payload.is_none().then_some(position))
        })?;
        match positions.first().zip(positions.last()) {
            Some((first, last)) => self.damaged_ranges.lock().insert(stripe_index, *first..=*last),
            None => self.damaged_ranges.lock().remove(&stripe_index),
        };
        Ok(positions)
    }

    /// Returns the first intact state whose log size is within `log_sizes`.
    pub fn find_state(
        &self,
        log_sizes: RangeInclusive<Position>,
    ) -> io::Result<Option<CertifiedState>> {
        let (mut min_size, max_size) = log_sizes.into_inner();
        // Only a log that starts at position 1 has a state of the empty log.
        min_size = Some(self.get_first_position())
            .filter(|it| it.0 > 1)
            .map_or(min_size, |it| it.max(min_size));
        while min_size <= max_size {
            let (segment, segment_end) = self.find_segment(min_size.max(Position(1)))?;
            let (row, has_states) = segment.select_states(|rows| {
                (
                    rows.get(rows.partition_point(|row| row.log_size < min_size)).copied(),
                    !rows.is_empty(),
                )
            })?;
            match row.filter(|row| row.log_size <= max_size.min(segment_end)) {
                Some(row) => match segment.read_state(row)? {
                    Some(state) => return Ok(Some(state)),
                    None => min_size = row.log_size + 1,
                },
                None if !has_states && segment_end < max_size => {
                    min_size =
                        self.extend_stateless_run(segment.get_first_position()..segment_end + 1)
                }
                None => min_size = segment_end.min(max_size) + 1,
            }
        }
        Ok(None)
    }

    /// Records that `positions` have no state, and returns the end of their known run. A search would
    /// otherwise open every segment that was decoded from shards.
    fn extend_stateless_run(&self, positions: Range<Position>) -> Position {
        let mut run = self.stateless_positions.lock();
        *run = match run.start <= positions.end && positions.start <= run.end {
            true => run.start.min(positions.start)..run.end.max(positions.end),
            false => positions,
        };
        run.end
    }
}
