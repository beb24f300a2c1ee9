//! Flushes the derived files, and compacts the ID index and the segments.

use super::Log;
use super::manifest::{LogTip, MANIFEST_FILE_NAME, Manifest};
use crate::checksum::write_sealed_file;
use crate::error::LogResult;
use crate::index::{IndexCompactor, Progress, Record};
use crate::segment::{RewriteEnd, StateRow};
use parking_lot::{Condvar, Mutex};
use rampart_core::ledger::StoreError;
use rampart_types::{Position, merkle::MerkleFrontier};
use std::collections::{BTreeSet, VecDeque};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, ops::RangeInclusive, sync::Arc, time::Duration};

/// The limit on tips that wait for maintenance. Beyond it, the writer flushes by itself.
const MAX_PENDING_TIP_COUNT: usize = 3;
/// A complete segment is rewritten if that drops this many bytes of states, or its size divided by
/// [`SEGMENT_BYTES_PER_REDUNDANT_BYTE`].
const MAX_REDUNDANT_BYTES: u64 = 64 << 20;
const SEGMENT_BYTES_PER_REDUNDANT_BYTE: u64 = 10;

pub(super) struct FlushQueue {
    /// The tips that await a flush. Each has one frozen table in the ID index.
    pending_tips: Mutex<VecDeque<Arc<LogTip>>>,
    signal: Condvar,
    /// Locked during each step and each rewrite of a segment. Readers never take it.
    state: Mutex<MaintenanceState>,
    /// Whether the next start must replay the whole log.
    is_manifest_invalid: AtomicBool,
}

struct MaintenanceState {
    flushed_tip: Arc<LogTip>,
    compactor: IndexCompactor,
    /// The first positions of complete segments that may have many redundant states.
    uncompacted_segments: BTreeSet<Position>,
}

impl FlushQueue {
    pub fn new(flushed_tip: Arc<LogTip>, compactor: IndexCompactor) -> Self {
        let state = MaintenanceState { flushed_tip, compactor, uncompacted_segments: [].into() };
        Self {
            pending_tips: Mutex::default(),
            signal: Condvar::new(),
            state: state.into(),
            is_manifest_invalid: false.into(),
        }
    }

    pub fn wake_maintenance(&self) {
        self.signal.notify_one();
    }

    /// Runs `operation` between two steps of maintenance.
    pub fn run_exclusively<T>(&self, operation: impl FnOnce() -> T) -> T {
        let _guard = self.state.lock();
        operation()
    }
}

/// The log's background work. If nobody runs it, the writer flushes by itself and no run is merged.
pub struct LogMaintenance(pub(super) Arc<Log>);

impl LogMaintenance {
    /// Does the most urgent step, and returns whether there was one. A failure also stops the
    /// [`super::LogStore`].
    pub fn run_step(&self) -> Result<bool, StoreError> {
        let (log, state) = (&*self.0, &mut *self.0.flush_queue.state.lock());
        log.guard_write(|| {
            Ok(log.flush_pending_tip(state)?
                || log.remove_erased_bodies()?
                || log.remove_ordered_bodies()?
                || log.compact_index(state)?
                || log.day_records.sync_next_file()?
                || log.compact_segment(state)?
                || log.check_ordered_bodies()?)
        })
    }

    /// Blocks until a flush is due, entries are repaired or `timeout` has passed. Damage that a
    /// reader finds is handled after the timeout.
    pub fn wait_for_work(&self, timeout: Duration) {
        let mut pending_tips = self.0.flush_queue.pending_tips.lock();
        if pending_tips.is_empty() {
            self.0.flush_queue.signal.wait_for(&mut pending_tips, timeout);
        }
    }
}

impl Log {
    /// Schedules the flush of a durable `tip`, at which the ID index was frozen.
    pub(super) fn schedule_flush(&self, tip: Arc<LogTip>) -> Result<(), StoreError> {
        let queue = &self.flush_queue;
        queue.pending_tips.lock().push_back(tip);
        queue.wake_maintenance();
        if queue.pending_tips.lock().len() > MAX_PENDING_TIP_COUNT {
            let state = &mut queue.state.lock();
            self.guard_write(|| self.flush_pending_tip(state))?;
        }
        Ok(())
    }

    /// Schedules the compaction of a segment, unless a start would replay a part of it.
    pub(super) fn schedule_compaction(&self, first_position: Position) -> io::Result<()> {
        let mut state = self.flush_queue.state.lock();
        if self.segments.find_segment(first_position)?.1 < state.flushed_tip.get_log_size() {
            state.uncompacted_segments.insert(first_position);
        }
        Ok(())
    }

    /// Makes the next start replay the whole log, which ends it before the first wrong entry.
    pub(super) fn invalidate_manifest(&self) -> io::Result<()> {
        self.flush_queue.is_manifest_invalid.store(true, Ordering::SeqCst);
        self.disk.create_file(MANIFEST_FILE_NAME)?.sync()
    }

    pub(super) fn rewrite_manifest(&self) -> io::Result<()> {
        self.write_manifest(&mut self.flush_queue.state.lock())
    }

    /// Runs `restart_components`, empties the ID index, and writes the manifest of `tip`.
    pub(super) fn restart_index(
        &self,
        tip: Arc<LogTip>,
        restart_components: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<()> {
        let state = &mut self.flush_queue.state.lock();
        restart_components()?;
        self.flush_queue.pending_tips.lock().clear();
        self.flush_queue.is_manifest_invalid.store(false, Ordering::SeqCst);
        state.compactor.clear_index();
        state.uncompacted_segments.clear();
        state.flushed_tip = tip;
        self.write_manifest(state)
    }

    /// Adds the durable segment of `positions` and its index `records`, if it precedes the log.
    pub(super) fn prepend_segment(
        &self,
        records: Vec<Record>,
        positions: RangeInclusive<Position>,
    ) -> io::Result<()> {
        let state = &mut self.flush_queue.state.lock();
        if *positions.end() + 1 != self.segments.get_first_position() {
            return Ok(());
        }
        state.compactor.prepend_run(records, positions.clone())?;
        self.segments.prepend_segment(*positions.start());
        self.write_manifest(state)
    }

    /// Starts the log after `last_position`, which ends a segment, and then calls `remove_files`.
    /// `write_base` precedes the manifest. Returns `false` if a start still needs those entries.
    pub(super) fn remove_prefix(
        &self,
        last_position: Position,
        write_base: impl FnOnce() -> io::Result<()>,
        remove_files: impl FnOnce() -> io::Result<()>,
    ) -> io::Result<bool> {
        let state = &mut self.flush_queue.state.lock();
        if self.flush_queue.is_manifest_invalid.load(Ordering::SeqCst) {
            return Ok(false);
        }
        if last_position >= self.segments.get_first_position() {
            let tip = &state.flushed_tip;
            if tip.first_detached_file.unwrap_or(tip.get_log_size()).min(tip.get_log_size())
                <= last_position
            {
                return Ok(false);
            }
            write_base()?;
            // A lookup compares its range with the first position after it has read the index.
            self.segments.remove_prefix(last_position + 1);
            state.compactor.remove_runs(last_position);
            state.uncompacted_segments.retain(|position| *position > last_position);
            self.tree.sync_files()?;
            self.write_manifest(state)?;
        }
        remove_files().map(|()| true)
    }

    /// Writes the manifest of the oldest pending tip, and returns whether there was one.
    fn flush_pending_tip(&self, state: &mut MaintenanceState) -> LogResult<bool> {
        let pending_tips = &self.flush_queue.pending_tips;
        let Some(tip) = pending_tips.lock().front().cloned() else { return Ok(false) };
        let (old_size, new_size) = (state.flushed_tip.get_log_size(), tip.get_log_size());
        self.segments.flush_tables()?;
        self.registrations.sync_file()?;
        state.compactor.flush_table(old_size + 1..=new_size)?;
        pending_tips.lock().pop_front();
        state.flushed_tip = tip;
        self.write_manifest(state)?;
        let first_positions = self.segments.list_first_positions();
        let ended = first_positions.windows(2).filter(|it| old_size < it[1] && it[1] <= new_size);
        state.uncompacted_segments.extend(ended.map(|pair| pair[0]));
        Ok(true)
    }

    fn write_manifest(&self, state: &mut MaintenanceState) -> io::Result<()> {
        if self.flush_queue.is_manifest_invalid.load(Ordering::SeqCst) {
            return Ok(());
        }
        let log_size = state.flushed_tip.get_log_size();
        let mut manifest = Manifest {
            tip: state.flushed_tip.clone(),
            segment_positions: self.segments.list_first_positions(),
            missing_prefix: MerkleFrontier::clone(&self.tree.get_missing_prefix()),
            id_index: state.compactor.build_descriptor(),
            day_ends: self.day_ends.read().clone(),
        };
        let last_position = log_size.max(self.segments.get_first_position());
        manifest.segment_positions.retain(|position| *position <= last_position);
        manifest.day_ends.retain(|(position, _)| *position <= log_size);
        // The Merkle nodes from `missing_prefix` to `tip`, and the names of new files, must be durable
        // before a manifest relies on them.
        self.tree.sync_files()?;
        self.disk.sync_directory()?;
        write_sealed_file(&*self.disk, MANIFEST_FILE_NAME, &manifest)?;
        state.compactor.remove_obsolete_files()
    }

    fn compact_index(&self, state: &mut MaintenanceState) -> LogResult<bool> {
        let (log_size, compactor) = (state.flushed_tip.get_log_size(), &mut state.compactor);
        let mut progress = Progress::Idle;
        if compactor.has_many_runs() {
            progress = compactor.merge_runs(log_size, self.replay_window)?;
        }
        if progress == Progress::Idle {
            progress = compactor.rebuild_run()?;
        }
        if progress == Progress::Idle {
            progress = compactor.merge_runs(log_size, self.replay_window)?;
        }
        if progress == Progress::RunsChanged {
            self.write_manifest(state)?;
        }
        Ok(progress != Progress::Idle)
    }

    /// Drops the redundant states of one complete segment if they take much space (G4). Returns
    /// whether there was a segment to check.
    fn compact_segment(&self, state: &mut MaintenanceState) -> LogResult<bool> {
        let Some(first_position) = state.uncompacted_segments.pop_first() else { return Ok(false) };
        let (segment, last_position) = self.segments.find_segment(first_position)?;
        // The first state after each stripe bounds a block of catch-up. A resume reads the others.
        let is_kept = |rows: &[StateRow], index: usize| {
            let (Some(previous), Some(next)) =
                (rows.get(index.wrapping_sub(1)), rows.get(index + 1))
            else {
                return true;
            };
            let get_next_stripe = |row: &StateRow| self.segments.get_stripe_index(row.log_size + 1);
            get_next_stripe(previous) < get_next_stripe(&rows[index])
                || previous.commit_index.get_epoch() != next.commit_index.get_epoch()
        };
        let redundant_bytes: u64 = segment.select_states(|rows| {
            let is_redundant =
                |it: &usize| rows[*it].log_size > last_position || !is_kept(rows, *it);
            let ranges = (0..rows.len()).filter(is_redundant).map(|it| rows[it].get_offsets());
            ranges.map(|offsets| offsets.end - offsets.start).sum()
        })?;
        let has_imported_records = segment
            .select_states(|it| it.last().is_some_and(|row| row.log_size > last_position))?;
        let max_redundant_bytes =
            MAX_REDUNDANT_BYTES.min(segment.get_file_length() / SEGMENT_BYTES_PER_REDUNDANT_BYTE);
        // A rewrite would drop detached records.
        if (redundant_bytes > max_redundant_bytes || has_imported_records)
            && segment.rebuild_tables(0)? < state.flushed_tip.get_log_size()
        {
            segment.rewrite_file(RewriteEnd::Exactly(last_position), is_kept, true)?;
            segment.flush_tables()?;
        }
        Ok(true)
    }
}
