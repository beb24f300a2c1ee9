//! Flushes, merges and rebuilds the derived files, in steps of bounded size.

use super::{
    Log, LogError, LogResult, LogTip,
    frame::FrameHeader,
    frame_index::MAX_CORRUPT_FRAME_COUNT,
    key_index::KeyIndex,
    run::{Record, Run, RunDescriptor, RunWriter},
    snapshot::{SNAPSHOT_FILE_NAME, Snapshot},
    tree::count_stored_nodes,
};
use crate::{Disk, checksum::write_sealed_file};
use rampart_core::ledger::StoreError;
use rampart_types::Position;
use std::{
    collections::{BTreeMap, btree_map},
    io,
    ops::RangeInclusive,
    sync::{Arc, atomic::Ordering},
    time::Duration,
};

/// The limit on entry bytes that a rebuild holds at once.
const MAX_REBUILD_READ_BYTES: usize = 1 << 20;
/// A merge step writes one bucket for this many entries of `snapshot_entry_count`.
const SNAPSHOT_ENTRIES_PER_MERGED_BUCKET: u64 = 16;
/// A merge inside the replay window may cover the window divided by this number.
const MERGES_PER_REPLAY_WINDOW: u64 = 4;
/// Above this multiple of `merge_fan_in` runs, merges precede rebuilds.
const MAX_RUNS_PER_FAN_IN: usize = 12;

/// The log's background work. If nobody runs it, the writer flushes by itself and no run is merged.
pub struct LogMaintenance(pub(super) Arc<Log>);

impl LogMaintenance {
    /// Does the most urgent step, and returns whether there was one. A failure also stops the
    /// [`super::LogStore`].
    pub fn run_step(&self) -> Result<bool, StoreError> {
        let (log, state) = (&*self.0, &mut *self.0.maintenance_state.lock());
        log.guard_write(|| {
            Ok(log.flush_pending_tip(state)?
                || log.rebuild_any_run(state)?
                || log.merge_any_runs(state)?
                || log.sync_replay_keys()?)
        })
    }

    /// Like [`Self::run_step`], but rebuilds no run.
    pub(super) fn flush_or_merge(&self) -> Result<bool, StoreError> {
        let (log, state) = (&*self.0, &mut *self.0.maintenance_state.lock());
        log.guard_write(|| Ok(log.flush_pending_tip(state)? || log.merge_any_runs(state)?))
    }

    /// Blocks until a flush is due, a frame is repaired or `timeout` has passed. Damage that a
    /// reader finds is handled after the timeout.
    pub fn wait_for_work(&self, timeout: Duration) {
        let mut pending_tips = self.0.pending_tips.lock();
        if pending_tips.is_empty() {
            self.0.maintenance_signal.wait_for(&mut pending_tips, timeout);
        }
    }
}

#[derive(Default)]
pub(super) struct MaintenanceState {
    pub files: RunFiles,
    id_merges: Merges<0>,
    account_merges: Merges<36>,
}

/// What the next snapshot needs beside the indexes.
#[derive(Default)]
pub(super) struct RunFiles {
    pub flushed_tip: Arc<LogTip>,
    pub hash_key: [u8; 16],
    pub next_file_number: u64,
    /// The files to remove once no durable snapshot lists them.
    obsolete_names: Vec<String>,
}

impl RunFiles {
    fn create_writer<const N: usize>(
        &mut self,
        log: &Log,
        level: u8,
        record_count: u64,
        positions: RangeInclusive<Position>,
    ) -> io::Result<RunWriter<N>> {
        let file_number = Some(self.next_file_number);
        self.next_file_number += 1;
        let (first_position, last_position) = positions.into_inner();
        let descriptor =
            RunDescriptor { file_number, level, record_count, first_position, last_position };
        RunWriter::create(&*log.disk, descriptor)
    }
}

/// The merges in progress, by input level. Small merges overtake large ones.
type Merges<const N: usize> = BTreeMap<u8, Merge<N>>;

struct Merge<const N: usize> {
    inputs: Vec<Arc<Run<N>>>,
    output: RunWriter<N>,
}

impl Log {
    /// Writes the snapshot of the oldest pending tip, and returns whether there was one.
    pub(super) fn flush_pending_tip(&self, state: &mut MaintenanceState) -> LogResult<bool> {
        let Some(tip) = self.pending_tips.lock().front().cloned() else { return Ok(false) };
        self.frames.flush(tip.frame_count)?;
        self.tree.stored_nodes.flush(count_stored_nodes(tip.get_log_size().0))?;
        let positions = state.files.flushed_tip.get_log_size() + 1..=tip.get_log_size();
        self.flush_table(&self.ids, &mut state.files, positions.clone())?;
        self.flush_table(&self.accounts, &mut state.files, positions)?;
        self.pending_tips.lock().pop_front();
        state.files.flushed_tip = tip;
        self.write_snapshot(&mut state.files)?;
        Ok(true)
    }

    /// Rebuilds a part of a damaged run of the account index, and returns whether there was work.
    /// Too many runs are merged first, since each holds a descriptor and a rebuild adds some.
    pub(super) fn rebuild_account_run(&self, state: &mut MaintenanceState) -> LogResult<bool> {
        let run_count = self.ids.get_runs().len() + self.accounts.get_runs().len();
        let is_merge_urgent = run_count > MAX_RUNS_PER_FAN_IN * self.config.merge_fan_in;
        Ok((is_merge_urgent && self.merge_any_runs(state)?)
            || self.rebuild_run(&self.accounts, &mut state.account_merges, &mut state.files)?)
    }

    /// Makes the next start replay the whole log, which ends it before the first corrupt frame.
    pub(super) fn invalidate_snapshot(&self) -> io::Result<()> {
        if self.is_writable && !self.is_snapshot_invalid.swap(true, Ordering::SeqCst) {
            self.disk.create_file(SNAPSHOT_FILE_NAME)?.sync()?;
        }
        Ok(())
    }

    /// Makes one file of replay keys durable, and returns whether there was one.
    fn sync_replay_keys(&self) -> io::Result<bool> {
        let Some(name) = self.unsynced_file_names.lock().pop_first() else { return Ok(false) };
        match self.disk.open_file(&name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result?.sync()?,
        }
        self.disk.sync_directory().map(|()| true)
    }

    fn flush_table<const N: usize>(
        &self,
        index: &KeyIndex<N>,
        files: &mut RunFiles,
        positions: RangeInclusive<Position>,
    ) -> io::Result<()> {
        let table = index.get_oldest_frozen_table();
        let run = self.write_run(files, table.iter().copied().collect(), positions)?;
        index.replace_frozen_table(run);
        Ok(())
    }

    /// Writes a run of level 0, unless `records` is empty.
    fn write_run<const N: usize>(
        &self,
        files: &mut RunFiles,
        mut records: Vec<Record<N>>,
        positions: RangeInclusive<Position>,
    ) -> io::Result<Option<Run<N>>> {
        if records.is_empty() {
            return Ok(None);
        }
        records.sort_unstable_by_key(|record| record.hash);
        let mut writer = files.create_writer(self, 0, records.len() as u64, positions)?;
        writer.write_buckets(writer.descriptor.get_bucket_count(), &records)?;
        Run::open(&*self.disk, &self.config, writer.descriptor).map(Some)
    }

    fn write_snapshot(&self, files: &mut RunFiles) -> io::Result<()> {
        if self.is_snapshot_invalid.load(Ordering::SeqCst) {
            return Ok(());
        }
        let mut day_end_positions = self.day_end_positions.read().clone();
        day_end_positions.retain(|position| *position <= files.flushed_tip.get_log_size());
        let snapshot = Snapshot {
            tip: LogTip::clone(&files.flushed_tip),
            hash_key: files.hash_key,
            next_file_number: files.next_file_number,
            id_runs: self.ids.list_descriptors(),
            account_runs: self.accounts.list_descriptors(),
            day_end_positions,
        };
        // The names of new runs must be durable before a snapshot lists them.
        self.disk.sync_directory()?;
        write_sealed_file(&*self.disk, SNAPSHOT_FILE_NAME, &snapshot)?;
        for name in files.obsolete_names.drain(..) {
            match self.disk.remove_file(&name) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
        Ok(())
    }

    fn rebuild_any_run(&self, state: &mut MaintenanceState) -> LogResult<bool> {
        // A rebuild that meets corrupt entries is retried after the ledger has repaired them.
        let postpone_if_corrupt = |result| match result {
            Err(LogError::Store(StoreError::Corrupt(_))) => Ok(false),
            result => result,
        };
        Ok(postpone_if_corrupt(self.rebuild_account_run(state))?
            || postpone_if_corrupt(self.rebuild_run(
                &self.ids,
                &mut state.id_merges,
                &mut state.files,
            ))?)
    }

    /// Replaces the newest positions of the newest damaged run by a run built from the log.
    /// Submissions depend on the newest positions only.
    fn rebuild_run<const N: usize>(
        &self,
        index: &KeyIndex<N>,
        merges: &mut Merges<N>,
        files: &mut RunFiles,
    ) -> LogResult<bool> {
        let Some(damaged_run) = index.get_runs().iter().rfind(|run| run.is_damaged()).cloned()
        else {
            return Ok(false);
        };
        let damaged = damaged_run.descriptor;
        let first_position =
            damaged.first_position.max(damaged.last_position - self.config.snapshot_entry_count);
        let is_needed = |positions: &RangeInclusive<Position>| {
            *positions.start() <= damaged.last_position && *positions.end() >= first_position
        };
        // Callers repeat this step until the repair is complete, so it must fail without a read.
        if let Some(positions) =
            self.corrupt_frames.lock().values().map(FrameHeader::get_positions).find(is_needed)
        {
            return Err(StoreError::Corrupt(positions).into());
        }
        let (mut position, mut records, mut corrupt_range) = (first_position, Vec::new(), None);
        while position <= damaged.last_position {
            let positions = position..=damaged.last_position;
            match self.read_entries(&files.flushed_tip, positions, MAX_REBUILD_READ_BYTES) {
                Ok(entries) => {
                    records.extend(index.build_records(&entries));
                    position = position + entries.len() as u64;
                }
                // The scan continues, so that the ledger repairs all corrupt frames before a retry.
                Err(LogError::Store(StoreError::Corrupt(positions)))
                    if self.corrupt_frames.lock().len() < MAX_CORRUPT_FRAME_COUNT =>
                {
                    position = *positions.end() + 1;
                    corrupt_range.get_or_insert(positions);
                }
                Err(error) => return Err(error),
            }
        }
        if let Some(positions) = corrupt_range {
            return Err(StoreError::Corrupt(positions).into());
        }
        let mut new_runs = Vec::new();
        if first_position > damaged.first_position {
            let last_position = first_position - 1;
            let remainder = RunDescriptor { file_number: None, last_position, ..damaged };
            new_runs.push(Run::open(&*self.disk, &self.config, remainder)?);
        }
        new_runs.extend(self.write_run(files, records, first_position..=damaged.last_position)?);
        index.replace_runs(&[damaged_run], new_runs);
        let abandoned_outputs =
            std::mem::take(merges).into_values().map(|merge| merge.output.descriptor);
        let obsolete_runs = abandoned_outputs.chain([damaged]);
        files.obsolete_names.extend(obsolete_runs.filter_map(|run| run.get_file_name()));
        self.write_snapshot(files)?;
        Ok(true)
    }

    fn merge_any_runs(&self, state: &mut MaintenanceState) -> LogResult<bool> {
        Ok(self.merge_runs(&self.accounts, &mut state.account_merges, &mut state.files)?
            || self.merge_runs(&self.ids, &mut state.id_merges, &mut state.files)?)
    }

    fn merge_runs<const N: usize>(
        &self,
        index: &KeyIndex<N>,
        merges: &mut Merges<N>,
        files: &mut RunFiles,
    ) -> LogResult<bool> {
        for inputs in index.get_runs().windows(self.config.merge_fan_in.max(2)) {
            self.start_merge(inputs, merges, files)?;
        }
        self.advance_merge(index, merges, files)
    }

    /// Starts the merge of `inputs` if it is due, and their level has none.
    fn start_merge<const N: usize>(
        &self,
        inputs: &[Arc<Run<N>>],
        merges: &mut Merges<N>,
        files: &mut RunFiles,
    ) -> io::Result<()> {
        let (first, last) = (inputs[0].descriptor, inputs[inputs.len() - 1].descriptor);
        let record_count = inputs.iter().map(|run| run.descriptor.record_count).sum();
        // Submissions probe the ID runs inside the replay window. Keeping those runs small keeps
        // the buckets that they touch from growing with the log.
        let is_too_large = N == 0
            && first.level > 0
            && last.last_position >= files.flushed_tip.get_log_size() - self.replay_window
            && record_count > self.replay_window / MERGES_PER_REPLAY_WINDOW;
        let is_due = !is_too_large
            && inputs.iter().all(|run| run.descriptor.level == first.level && !run.is_damaged());
        if is_due && let btree_map::Entry::Vacant(slot) = merges.entry(first.level) {
            let positions = first.first_position..=last.last_position;
            let output = files.create_writer(self, first.level + 1, record_count, positions)?;
            slot.insert(Merge { inputs: inputs.to_vec(), output });
        }
        Ok(())
    }

    /// Advances the merge of the lowest level, and returns whether there was one.
    fn advance_merge<const N: usize>(
        &self,
        index: &KeyIndex<N>,
        merges: &mut Merges<N>,
        files: &mut RunFiles,
    ) -> LogResult<bool> {
        let Some(mut slot) = merges.first_entry() else { return Ok(false) };
        let bucket_count =
            self.config.snapshot_entry_count.div_ceil(SNAPSHOT_ENTRIES_PER_MERGED_BUCKET);
        match slot.get_mut().advance(bucket_count as usize) {
            Ok(false) => {}
            Ok(true) => {
                let Merge { inputs, output } = slot.remove();
                let run = Run::open(&*self.disk, &self.config, output.descriptor)?;
                // The ledger reads account records for every event; old IDs are rarely read.
                if N == 0 {
                    run.evict_records()?;
                }
                index.replace_runs(&inputs, vec![run]);
                let input_names = inputs.iter().filter_map(|run| run.descriptor.get_file_name());
                files.obsolete_names.extend(input_names);
                self.write_snapshot(files)?;
            }
            Err(LogError::DamagedRun(_)) => {
                files.obsolete_names.extend(slot.remove().output.descriptor.get_file_name());
            }
            Err(error) => return Err(error),
        }
        Ok(true)
    }
}

impl<const N: usize> Merge<N> {
    /// Writes up to `bucket_count` more buckets, and returns whether the output is complete.
    fn advance(&mut self, bucket_count: usize) -> LogResult<bool> {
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
