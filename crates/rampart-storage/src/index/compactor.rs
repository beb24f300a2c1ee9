//! Writes, merges and rebuilds the runs of the ID index, in steps of bounded size.

use super::run::{Record, Run, RunDescriptor, RunWriter};
use super::{IdIndex, IndexDescriptor};
use crate::disk::remove_file_if_present;
use crate::error::{LogError, LogResult, ignore_corruption};
use crate::segment::SegmentSet;
use crate::{Disk, StorageConfig};
use rampart_types::Position;
use std::{collections::BTreeMap, io, ops::RangeInclusive, sync::Arc};

/// A merge step writes one bucket for this many entries of `flush_entry_count`.
const FLUSHED_ENTRIES_PER_MERGED_BUCKET: u64 = 16;
/// A merge inside the replay window may cover the window divided by this number.
const MERGES_PER_REPLAY_WINDOW: u64 = 4;
/// Above this multiple of `merge_fan_in` runs, merges precede rebuilds, and ignore levels and
/// [`MAX_SEGMENTS_PER_RUN`]. Such a merge covers at most the index divided by this.
const MAX_RUNS_PER_FAN_IN: usize = 12;
/// The limit on the segments that a merged run overlaps, so that it can be deleted soon after them.
const MAX_SEGMENTS_PER_RUN: usize = 64;
/// The key of the merge that lowers the number of runs. All others precede it.
const SURPLUS_MERGE_KEY: u8 = u8::MAX;

/// The effect of a step.
#[derive(PartialEq, Eq)]
pub(crate) enum Progress {
    Idle,
    Advanced,
    /// The manifest must be written, and then [`IndexCompactor::remove_obsolete_files`] called.
    RunsChanged,
}

pub(crate) struct IndexCompactor {
    disk: Arc<dyn Disk>,
    config: StorageConfig,
    index: Arc<IdIndex>,
    segments: Arc<SegmentSet>,
    next_file_number: u64,
    /// The merges in progress, by input level. Small merges overtake large ones.
    merges: BTreeMap<u8, Merge>,
    /// The files to remove once no durable manifest lists them.
    obsolete_names: Vec<String>,
}

struct Merge {
    inputs: Vec<Arc<Run>>,
    output: RunWriter,
}

impl IndexCompactor {
    pub fn new(
        disk: Arc<dyn Disk>,
        config: StorageConfig,
        index: Arc<IdIndex>,
        segments: Arc<SegmentSet>,
        descriptor: &IndexDescriptor,
    ) -> Self {
        let (next_file_number, merges) = (descriptor.next_file_number, BTreeMap::new());
        Self { disk, config, index, segments, next_file_number, merges, obsolete_names: Vec::new() }
    }

    pub fn build_descriptor(&self) -> IndexDescriptor {
        IndexDescriptor {
            hash_key: self.index.hasher.key(),
            next_file_number: self.next_file_number,
            runs: self.index.get_runs().iter().map(|run| run.descriptor).collect(),
        }
    }

    pub fn remove_obsolete_files(&mut self) -> io::Result<()> {
        self.obsolete_names.drain(..).try_for_each(|it| remove_file_if_present(&*self.disk, &it))
    }

    /// Turns the oldest frozen table, which covers `positions`, into a run.
    pub fn flush_table(&mut self, positions: RangeInclusive<Position>) -> io::Result<()> {
        let table = self.index.state.read().frozen_tables[0].clone();
        let run = self.write_run(table.iter().copied().collect(), positions)?;
        self.index.replace_frozen_table(run);
        Ok(())
    }

    /// Drops all runs and tables.
    pub fn clear_index(&mut self) {
        let mut state = self.index.state.write();
        state.active_table.clear();
        state.frozen_tables.clear();
        let runs = std::mem::take(&mut state.runs);
        let outputs =
            std::mem::take(&mut self.merges).into_values().map(|merge| merge.output.descriptor);
        let descriptors = runs.iter().map(|run| run.descriptor).chain(outputs);
        self.obsolete_names.extend(descriptors.filter_map(|run| run.get_file_name()));
    }

    /// Drops the runs that end at or before `last_position`, and the merges that read them.
    pub fn remove_runs(&mut self, last_position: Position) {
        let is_pruned = |run: &Arc<Run>| run.descriptor.last_position <= last_position;
        let runs = Vec::from_iter(self.index.get_runs().iter().filter(|it| is_pruned(it)).cloned());
        if !runs.is_empty() {
            self.index.replace_runs(&runs, Vec::new());
        }
        let merges = self.merges.extract_if(.., |_, merge| is_pruned(&merge.inputs[0]));
        let descriptors =
            merges.map(|it| it.1.output.descriptor).chain(runs.iter().map(|it| it.descriptor));
        self.obsolete_names.extend(descriptors.filter_map(|run| run.get_file_name()));
    }

    /// Adds the `records` of `positions`, which end before the log. A run may still cover the last of them.
    pub fn prepend_run(
        &mut self,
        mut records: Vec<Record>,
        positions: RangeInclusive<Position>,
    ) -> io::Result<()> {
        let (first, mut last) = positions.into_inner();
        last = self
            .index
            .get_runs()
            .first()
            .map_or(last, |run| last.min(run.descriptor.first_position - 1));
        records.retain(|record| record.position <= last);
        let run = self.write_run(records, first..=last)?;
        let mut state = self.index.state.write();
        state.runs = run.map(Arc::new).into_iter().chain(state.runs.iter().cloned()).collect();
        Ok(())
    }

    fn create_writer(
        &mut self,
        level: u8,
        (record_count, content_digest): (u64, u64),
        positions: RangeInclusive<Position>,
    ) -> io::Result<RunWriter> {
        let file_number = Some(self.next_file_number);
        self.next_file_number += 1;
        let (first_position, last_position) = positions.into_inner();
        let descriptor = RunDescriptor {
            file_number,
            level,
            record_count,
            first_position,
            last_position,
            content_digest,
        };
        RunWriter::create(&*self.disk, descriptor)
    }

    /// Writes a run of level 0, unless `records` is empty.
    fn write_run(
        &mut self,
        mut records: Vec<Record>,
        positions: RangeInclusive<Position>,
    ) -> io::Result<Option<Run>> {
        if records.is_empty() {
            return Ok(None);
        }
        records.sort_unstable_by_key(|record| record.hash);
        let digest = records.iter().map(Record::compute_digest).fold(0, u64::wrapping_add);
        let mut writer = self.create_writer(0, (records.len() as u64, digest), positions)?;
        writer.write_buckets(writer.descriptor.get_bucket_count(), &records)?;
        Run::open(&*self.disk, &self.config, writer.descriptor).map(Some)
    }

    /// Replaces the newest positions of the newest damaged run by a run built from the log.
    /// Submissions depend on the newest positions only. Waits for the repair of corrupt entries.
    pub fn rebuild_run(&mut self) -> LogResult<Progress> {
        let Some(damaged_run) = self.index.get_runs().iter().rfind(|it| it.is_damaged()).cloned()
        else {
            return Ok(Progress::Idle);
        };
        let damaged = damaged_run.descriptor;
        let last = damaged.last_position;
        let first_stored = damaged.first_position.max(self.segments.get_first_position());
        let first = first_stored.max(last - self.config.flush_entry_count);
        let is_needed = |it: &RangeInclusive<Position>| *it.start() <= last && *it.end() >= first;
        let mut records = Vec::new();
        let add_records = |entries: &[_]| records.extend(self.index.build_records(entries));
        if self.segments.list_damaged_ranges().iter().any(is_needed)
            || ignore_corruption(self.segments.visit_entries(first..=last, add_records))?.is_none()
        {
            return Ok(Progress::Idle);
        }
        let mut new_runs = Vec::new();
        if first > first_stored {
            let remainder =
                RunDescriptor { file_number: None, last_position: first - 1, ..damaged };
            new_runs.push(Run::open(&*self.disk, &self.config, remainder)?);
        }
        new_runs.extend(self.write_run(records, first..=last)?);
        self.index.replace_runs(&[damaged_run], new_runs);
        let abandoned_outputs =
            std::mem::take(&mut self.merges).into_values().map(|merge| merge.output.descriptor);
        let obsolete_runs = abandoned_outputs.chain([damaged]);
        self.obsolete_names.extend(obsolete_runs.filter_map(|run| run.get_file_name()));
        Ok(Progress::RunsChanged)
    }

    /// Returns whether merges must precede rebuilds, because each run holds a descriptor.
    pub fn has_many_runs(&self) -> bool {
        self.index.get_runs().len() > MAX_RUNS_PER_FAN_IN * self.config.merge_fan_in
    }

    /// Starts the merges that are due, and advances that of the lowest level.
    pub fn merge_runs(&mut self, log_size: Position, replay_window: u64) -> LogResult<Progress> {
        for inputs in self.index.get_runs().windows(self.config.merge_fan_in.max(2)) {
            self.start_merge(inputs, log_size, replay_window)?;
        }
        if self.has_many_runs() && self.merges.is_empty() {
            self.start_surplus_merge(log_size, replay_window)?;
        }
        self.advance_merge()
    }

    /// Starts a merge of the adjacent runs with the fewest records.
    fn start_surplus_merge(&mut self, log_size: Position, replay_window: u64) -> io::Result<()> {
        let runs = self.index.get_runs();
        let inputs = (runs.windows(self.config.merge_fan_in.max(2)))
            .filter(|inputs| !inputs.iter().any(|run| run.is_damaged()))
            .filter(|inputs| !is_too_large(inputs, log_size, replay_window))
            .min_by_key(|inputs| count_records(inputs));
        let Some(inputs) = inputs else { return Ok(()) };
        let level = inputs.iter().map(|run| run.descriptor.level).fold(1, u8::max);
        self.insert_merge(SURPLUS_MERGE_KEY, level, inputs)
    }

    fn insert_merge(&mut self, key: u8, level: u8, inputs: &[Arc<Run>]) -> io::Result<()> {
        let digests = inputs.iter().map(|run| run.descriptor.content_digest);
        let contents = (count_records(inputs), digests.fold(0, u64::wrapping_add));
        let [first, last] = [0, inputs.len() - 1].map(|index| inputs[index].descriptor);
        let output =
            self.create_writer(level, contents, first.first_position..=last.last_position)?;
        self.merges.insert(key, Merge { inputs: inputs.to_vec(), output });
        Ok(())
    }

    /// Starts a merge of a prefix of `runs` if it is due, and their level has none.
    fn start_merge(
        &mut self,
        runs: &[Arc<Run>],
        log_size: Position,
        replay_window: u64,
    ) -> io::Result<()> {
        let RunDescriptor { level, first_position, .. } = runs[0].descriptor;
        let is_merging = |run: &Arc<Run>| {
            let merge = self.merges.get(&SURPLUS_MERGE_KEY);
            merge.is_some_and(|merge| merge.inputs.iter().any(|input| Arc::ptr_eq(input, run)))
        };
        if self.merges.contains_key(&level)
            || runs.iter().any(is_merging)
            || runs.iter().any(|run| run.descriptor.level != level || run.is_damaged())
        {
            return Ok(());
        }
        let inputs = &runs[..runs.partition_point(|run| {
            let positions = first_position..=run.descriptor.last_position;
            self.segments.count_segments(positions) <= MAX_SEGMENTS_PER_RUN
        })];
        if inputs.len() > 1 && (level == 0 || !is_too_large(inputs, log_size, replay_window)) {
            self.insert_merge(level, level + 1, inputs)?;
        }
        Ok(())
    }

    fn advance_merge(&mut self) -> LogResult<Progress> {
        let Some(mut slot) = self.merges.first_entry() else { return Ok(Progress::Idle) };
        let bucket_count =
            self.config.flush_entry_count.div_ceil(FLUSHED_ENTRIES_PER_MERGED_BUCKET);
        match slot.get_mut().write_buckets(bucket_count as usize) {
            Ok(false) => {}
            Ok(true) => {
                let Merge { inputs, output } = slot.remove();
                let run = Run::open(&*self.disk, &self.config, output.descriptor)?;
                run.evict_records()?;
                self.index.replace_runs(&inputs, vec![run]);
                let input_names = inputs.iter().filter_map(|run| run.descriptor.get_file_name());
                self.obsolete_names.extend(input_names);
                return Ok(Progress::RunsChanged);
            }
            Err(LogError::DamagedRun(_)) => {
                self.obsolete_names.extend(slot.remove().output.descriptor.get_file_name());
            }
            Err(error) => return Err(error),
        }
        Ok(Progress::Advanced)
    }
}

/// Submissions probe the runs inside the replay window. Keeping those runs small keeps the buckets
/// that they touch from growing with the log.
fn is_too_large(inputs: &[Arc<Run>], log_size: Position, replay_window: u64) -> bool {
    inputs.last().is_some_and(|run| run.descriptor.last_position >= log_size - replay_window)
        && count_records(inputs) > replay_window / MERGES_PER_REPLAY_WINDOW
}

fn count_records(runs: &[Arc<Run>]) -> u64 {
    runs.iter().map(|run| run.descriptor.record_count).sum()
}

impl Merge {
    /// Writes up to `bucket_count` more buckets, and returns whether the output is complete.
    fn write_buckets(&mut self, bucket_count: usize) -> LogResult<bool> {
        let total_count = self.output.descriptor.get_bucket_count();
        let end_index = total_count.min(self.output.bucket_index + bucket_count.max(1));
        let hashes = self.output.get_hash_range(end_index);
        let mut records = Vec::new();
        for input in &self.inputs {
            records.extend(input.read_hash_range(&hashes)?);
        }
        // The stable sort detects the sorted inputs and merges them.
        records.sort_by_key(|record| record.hash);
        self.output.write_buckets(end_index, &records)?;
        Ok(end_index == total_count)
    }
}
