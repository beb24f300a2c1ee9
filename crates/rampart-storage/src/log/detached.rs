//! The records beyond the head. They stay in their files until the log reaches them (G6).
//!
//! A start replays them up to the last certificate before the first gap.

use super::manifest::LogTip;
use crate::segment::{RewriteEnd, RunCollector, Segment, SegmentSet, StateRow};
use rampart_core::ledger::CertifiedBlock;
use rampart_types::{CertifiedState, CommitIndex, Entry, Position};
use std::{collections::BTreeMap, io, sync::Arc};

/// Consecutive commits are replayed as one block while it has at most this many entries.
const MAX_JOINED_ENTRY_COUNT: u64 = 256;

pub(super) struct DetachedRecords {
    segments: Arc<SegmentSet>,
    /// The highest position of a record in each file that may have detached ones, by its first
    /// position. Imported or repaired entries can make these ranges overlap.
    last_positions: BTreeMap<Position, Position>,
    /// The state of the head file at the start.
    recorded_head: Option<Arc<CertifiedState>>,
    /// The commit after which no block is complete.
    blocked_index: Option<CommitIndex>,
}

/// A detached state, with its row unless it is the recorded head.
type StateSource = ((Position, CommitIndex), Option<(Arc<Segment>, StateRow)>);

impl DetachedRecords {
    pub fn new(segments: Arc<SegmentSet>, recorded_head: Option<Arc<CertifiedState>>) -> Self {
        Self { segments, last_positions: BTreeMap::new(), recorded_head, blocked_index: None }
    }

    /// Scans `segment` from `start_offset` on for records.
    pub fn scan_segment(&mut self, segment: &Segment, start_offset: u64) -> io::Result<()> {
        let last_entry_position = segment.rebuild_tables(start_offset)?;
        let last_state_size = segment.select_states(|rows| rows.last().map(|row| row.log_size))?;
        self.add_position(segment, last_entry_position.max(last_state_size.unwrap_or_default()));
        Ok(())
    }

    /// Notes that `segment` has a record of `position`.
    pub fn add_position(&mut self, segment: &Segment, position: Position) {
        let first_position = segment.get_first_position();
        let last_position = self.last_positions.entry(first_position).or_insert(first_position - 1);
        (*last_position, self.blocked_index) = (position.max(*last_position), None);
    }

    /// Forgets the files that start before `first_position`, where the log now starts.
    pub fn restart_at(&mut self, first_position: Position) {
        (self.last_positions, self.blocked_index) =
            (self.last_positions.split_off(&first_position), None);
    }

    /// Returns the highest position of a detached record in `segment`, or 0.
    pub fn get_last_position(&self, segment: &Segment) -> Position {
        self.last_positions.get(&segment.get_first_position()).copied().unwrap_or_default()
    }

    /// Returns the highest position of a detached record, or 0.
    pub fn get_stored_size(&self) -> Position {
        self.last_positions.values().copied().max().unwrap_or_default()
    }

    /// Returns the first position of the oldest file with a record beyond `log_size`.
    pub fn find_first_file(&self, log_size: Position) -> Option<Position> {
        self.last_positions.iter().find(|(_, last)| **last > log_size).map(|(first, _)| *first)
    }

    /// Returns the file that has had, or else should get, the detached entry at `position`.
    pub fn select_segment(&self, position: Position) -> io::Result<Arc<Segment>> {
        let newest_segment = self.segments.find_segment(position)?.0;
        let is_suitable = |(first, last): &(&Position, &Position)| {
            **last >= position || **first > newest_segment.get_first_position()
        };
        match self.last_positions.range(..=position).rfind(is_suitable) {
            Some((first_position, _)) => self.segments.open_segment(*first_position),
            None => Ok(newest_segment),
        }
    }

    /// Forgets the files whose records precede `synced_size`, and removes those that are no segments.
    pub fn release_files(&mut self, synced_size: Position) -> io::Result<()> {
        for (first, _) in self.last_positions.extract_if(..=synced_size, |_, it| *it < synced_size)
        {
            if self.segments.find_segment(first)?.0.get_first_position() != first {
                self.segments.remove_segment(first, None)?;
            }
        }
        Ok(())
    }

    /// Continues `collector` through the detached entries up to `last_position`.
    pub fn read_runs(
        &self,
        collector: &mut RunCollector,
        last_position: Position,
    ) -> io::Result<()> {
        while !collector.is_complete(last_position) {
            let position = collector.next_position;
            let next_first = self.last_positions.range(position + 1..).next().map(|(it, _)| *it);
            let files = self.last_positions.range(..=position).filter(|(_, it)| **it >= position);
            match (&files.collect::<Vec<_>>()[..], next_first) {
                ([], None) => break,
                ([], Some(next_first)) => collector.next_position = next_first,
                ([(first, last)], _) => {
                    let last =
                        last_position.min(**last).min(next_first.map_or(**last, |it| it - 1));
                    collector.read_segment(&*self.segments.open_segment(**first)?, last)?;
                }
                (files, _) => {
                    let mut entry = None;
                    for (first, _) in files {
                        let segment = self.segments.open_segment(**first)?;
                        segment.visit_payloads(position..=position, |_, payload| {
                            entry = payload.map(<[u8]>::to_vec).or(entry.take())
                        })?;
                    }
                    collector.add_entry(position, entry.as_deref());
                }
            }
        }
        Ok(())
    }

    /// Returns the first or last state that follows `tip` and has at most `max_size` entries.
    fn locate_state(
        &self,
        tip: &LogTip,
        max_size: Position,
        is_first: bool,
    ) -> io::Result<Option<StateSource>> {
        let (log_sizes, head_index) = (tip.get_log_size()..=max_size, tip.get_commit_index());
        // A recorded head beyond all records only proves a loss.
        let stored_size = self.get_stored_size().max(tip.get_log_size());
        let checkpoint = self.recorded_head.as_ref().map(|it| it.certificate.checkpoint);
        let mut found: Option<StateSource> = checkpoint
            .filter(|it| it.commit_index > head_index && it.log_size <= stored_size)
            .filter(|it| log_sizes.contains(&it.log_size))
            .map(|it| ((it.log_size, it.commit_index), None));
        for (&first_position, &last_position) in self.last_positions.range(..=max_size + 1) {
            // A running server adds states to the file of a read-only log after its scan.
            let max_size = max_size.min(last_position);
            if is_first && found.as_ref().is_some_and(|((size, _), _)| *size + 1 < first_position) {
                break;
            }
            let segment = self.segments.open_segment(first_position)?;
            let row = segment.select_states(|rows| {
                let rows = &rows[rows.partition_point(|it| it.log_size < *log_sizes.start())..];
                let rows = &rows[..rows.partition_point(|it| it.log_size <= max_size)];
                let mut rows = rows.iter().copied().filter(|it| it.commit_index > head_index);
                if is_first { rows.next() } else { rows.next_back() }
            })?;
            if let Some(row) = row
                && found.as_ref().is_none_or(|(key, _)| (row.get_key() < *key) == is_first)
            {
                found = Some((row.get_key(), Some((segment, row))));
            }
        }
        Ok(found)
    }

    /// Like [`Self::locate_state`], but reads the state, and skips corrupt ones.
    pub fn find_state(
        &self,
        tip: &LogTip,
        max_size: Position,
        is_first: bool,
    ) -> io::Result<Option<CertifiedState>> {
        while let Some((_, source)) = self.locate_state(tip, max_size, is_first)? {
            let Some((segment, row)) = source else {
                return Ok(self.recorded_head.as_deref().cloned());
            };
            if let Some(state) = segment.read_state(row)? {
                return Ok(Some(state));
            }
        }
        Ok(None)
    }

    /// Returns a block that extends `tip` to its certified root.
    pub fn read_block(&mut self, tip: &LogTip) -> io::Result<Option<CertifiedBlock>> {
        if self.blocked_index == Some(tip.get_commit_index()) {
            return Ok(None);
        }
        let block = self.assemble_block(tip)?;
        self.blocked_index = block.is_none().then(|| tip.get_commit_index());
        Ok(block)
    }

    fn assemble_block(&self, tip: &LogTip) -> io::Result<Option<CertifiedBlock>> {
        let Some(next_state) = self.find_state(tip, Position(u64::MAX), true)? else {
            return Ok(None);
        };
        let (log_size, next_size) =
            (tip.get_log_size(), next_state.certificate.checkpoint.log_size);
        let mut collector = RunCollector::new(log_size + 1, usize::MAX);
        // The first state after a stripe, or of an epoch, must reach its own segment.
        let stripe = self.segments.get_stripe(log_size + 1, log_size + MAX_JOINED_ENTRY_COUNT);
        self.read_runs(&mut collector, next_size.max(*stripe.end()))?;
        let run = collector.runs.into_iter().find(|run| run.first_position == log_size + 1);
        let run = run.unwrap_or_default();
        if log_size + run.entry_count < next_size {
            return Ok(None);
        }
        let last_state = self.find_state(tip, log_size + run.entry_count, false)?.filter(|it| {
            it.certificate.checkpoint.commit_index.get_epoch() == tip.get_commit_index().get_epoch()
        });
        let mut entries = self.segments.decode_entries(log_size + 1, run.bytes.into())?;
        let mut leaf_hashes = Entry::compute_leaf_hashes(&entries);
        for state in last_state.into_iter().chain([next_state]) {
            let entry_count = (state.certificate.checkpoint.log_size.0 - log_size.0) as usize;
            if tip.extend_to(&leaf_hashes[..entry_count], &state).is_some() {
                entries.truncate(entry_count);
                leaf_hashes.truncate(entry_count);
                return Ok(Some(CertifiedBlock { entries, leaf_hashes, state }));
            }
        }
        Ok(None)
    }

    /// Returns whether a detached state within the verified `block` is of another branch.
    pub fn contradicts_block(&self, tip: &LogTip, block: &CertifiedBlock) -> io::Result<bool> {
        let checkpoint = &block.state.certificate.checkpoint;
        Ok(self.find_state(tip, checkpoint.log_size, false)?.is_some_and(|state| {
            let other = &state.certificate.checkpoint;
            let entry_count = (other.log_size.0 - tip.get_log_size().0) as usize;
            other.log_root != checkpoint.log_root
                && tip.extend_to(&block.leaf_hashes[..entry_count], &state).is_none()
        }))
    }

    /// Moves all records beyond `tip` to files whose names start with `name_prefix`, and returns the
    /// number of those.
    pub fn archive_records(&mut self, tip: &LogTip, name_prefix: &str) -> io::Result<usize> {
        let (log_size, mut file_count) = (tip.get_log_size(), 0);
        let is_kept =
            |it: &StateRow| it.log_size <= log_size && it.commit_index <= tip.get_commit_index();
        self.recorded_head = None;
        while let Some((first_position, last_position)) = self.last_positions.pop_last() {
            let (segment, segment_end) = self.segments.find_segment(first_position)?;
            if segment.get_first_position() != first_position {
                self.segments.remove_segment(first_position, Some(name_prefix))?;
            } else if last_position > log_size
                || !segment.select_states(|it| it.iter().all(is_kept))?
            {
                segment.copy_tail(find_tail_offset(&segment, tip)?, name_prefix)?;
                let is_kept = |rows: &[_], index: usize| is_kept(&rows[index]);
                segment.rewrite_file(
                    RewriteEnd::Exactly(log_size.min(segment_end)),
                    is_kept,
                    false,
                )?;
            } else {
                continue;
            }
            file_count += 1;
        }
        Ok(file_count)
    }
}

/// Returns an offset in `segment` that no record beyond `tip` precedes.
pub(super) fn find_tail_offset(segment: &Segment, tip: &LogTip) -> io::Result<u64> {
    segment.select_states(|rows| {
        let row = rows.get(rows.partition_point(|row| row.log_size < tip.get_log_size()));
        // A tip without a head has not seen the file, whose state of that size can follow later entries.
        let is_in_order = tip.head.is_some() && tip.first_detached_file.is_none();
        let row = row.filter(|row| row.log_size == tip.get_log_size() && is_in_order);
        row.map_or(0, |row| row.get_offsets().start)
    })
}
