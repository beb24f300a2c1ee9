//! The log's only writer.

mod cached_tail;
mod history;
mod repair;

use super::detached::DetachedRecords;
use super::head_file::HeadFile;
use super::manifest::LogTip;
use super::{Log, LogMaintenance, LogOptions, LogReader, convert_io_error};
use crate::error::LogResult;
use crate::segment::Segment;
use crate::unreadable_pages::ZeroFillDisk;
use bytes::Bytes;
use cached_tail::CachedTail;
use parking_lot::Mutex;
use rampart_core::ledger::sealing::HistoryStores;
use rampart_core::ledger::snapshot::LogBase;
use rampart_core::ledger::{
    CertifiedBlock, DayRecordKey, EntryRun, LedgerStore, ObjectStore, PendingSync,
    RETAINED_SEGMENT_COUNT, StoreError,
};
use rampart_types::{
    AccountKey, BodyPolicy, CertifiedState, CommitIndex, Day, DayEnd, Digest, Entry, EntryContent,
    Epoch, EventId, Position,
};
use std::ops::RangeInclusive;
use std::{collections::BTreeMap, sync::Arc};

/// The durable log of certified entries.
pub struct LogStore {
    log: Arc<Log>,
    retrying_disk: Arc<ZeroFillDisk>,
    is_writable: bool,
    federation_id: rampart_types::FederationId,
    /// The parameter `segment_bytes`.
    max_segment_bytes: u64,
    /// The end of the last appended block.
    tip: Arc<LogTip>,
    /// The newest segment. Only it may hold unsynced records.
    segment: Arc<Segment>,
    has_unsynced_records: bool,
    cached_tail: CachedTail,
    /// The tip that the outstanding fsync covers, and whether it gets flushed.
    frozen_tip: Option<(Arc<LogTip>, bool)>,
    /// The last tip at which the ID index was frozen for a flush.
    flush_tip: Arc<LogTip>,
    detached: DetachedRecords,
    syncer: Arc<Syncer>,
    /// The commit in the head file. It exceeds the tip's until the log has regained what it lost.
    recorded_index: CommitIndex,
    /// `None` for the data directory.
    shard_store: Option<Arc<dyn ObjectStore>>,
}

/// Runs fsyncs on any thread.
struct Syncer {
    log: Arc<Log>,
    /// Also orders the fsyncs. Of two concurrent ones of a file, only one would report a write error.
    head_file: Mutex<HeadFile>,
}

impl Syncer {
    fn sync_segment(&self, segment: &Segment) -> Result<(), StoreError> {
        let _guard = self.head_file.lock();
        self.log.guard_write(|| Ok(segment.sync_records()?))
    }
}

fn format_archive_prefix(epoch: Epoch) -> String {
    format!("archived-{epoch}-")
}

impl LogStore {
    pub(super) fn new(
        log: Arc<Log>,
        options: &LogOptions,
        detached: DetachedRecords,
        head_file: HeadFile,
        recorded_index: CommitIndex,
    ) -> std::io::Result<Self> {
        let tip = log.get_served_tip();
        let (segment, _) = log.segments.find_segment(tip.get_log_size() + 1)?;
        Ok(Self {
            retrying_disk: options.disk.clone(),
            is_writable: options.is_writable,
            federation_id: options.federation.id,
            max_segment_bytes: options.federation.get_parameters().segment_bytes,
            cached_tail: CachedTail::new(log.config.cached_tail_bytes, segment.get_file_length()),
            segment,
            has_unsynced_records: false,
            frozen_tip: None,
            flush_tip: tip.clone(),
            tip,
            detached,
            syncer: Arc::new(Syncer { log: log.clone(), head_file: head_file.into() }),
            recorded_index,
            shard_store: None,
            log,
        })
    }

    pub fn create_reader(&self) -> LogReader {
        LogReader { log: self.log.clone(), doubt_cause: None, old_stripes: None }
    }

    pub fn create_maintenance(&self) -> LogMaintenance {
        LogMaintenance(self.log.clone())
    }

    /// Returns the flag that each erasure sets for the write-ahead log.
    pub(crate) fn get_wal_erasure_flag(&self) -> Arc<std::sync::atomic::AtomicBool> {
        self.log.withheld.wal_erasure_flag.clone()
    }

    /// Returns the last intact state that this disk holds beyond the end of the log.
    pub fn find_last_detached_state(&self) -> Result<Option<CertifiedState>, StoreError> {
        let _retry_scope = self.retrying_disk.enter_retry_scope();
        self.detached.find_state(&self.tip, Position(u64::MAX), false).map_err(convert_io_error)
    }

    /// Moves the records and day proofs beyond the end of the log to `archived-EPOCH-NAME`, because
    /// `epoch` may continue the log differently. Returns the number of files.
    pub fn archive_detached_files(&mut self, epoch: Epoch) -> Result<usize, StoreError> {
        let disk = self.retrying_disk.clone();
        let _retry_scope = disk.enter_retry_scope();
        let file_count = self.log.clone().guard_write(|| self.archive_records(epoch))?;
        let day = self.tip.head.as_ref().map_or(Day(0), |it| it.certificate.checkpoint.day);
        Ok(file_count + self.archive_day_proofs(epoch, day)?)
    }

    /// Like [`Self::archive_detached_files`], but renames only the proofs of the days after `day`.
    pub fn archive_day_proofs(&self, epoch: Epoch, day: Day) -> Result<usize, StoreError> {
        let prefix = format_archive_prefix(epoch);
        self.log.guard_write(|| Ok(self.log.day_records.archive_proofs(&prefix, day)?))
    }

    fn archive_records(&mut self, epoch: Epoch) -> LogResult<usize> {
        self.syncer.sync_segment(&self.segment)?;
        let mut head_file = self.syncer.head_file.lock();
        for _ in 0..2 {
            head_file.write_record(&self.tip.head)?.sync()?;
        }
        self.recorded_index = self.tip.get_commit_index();
        let archive = || self.detached.archive_records(&self.tip, &format_archive_prefix(epoch));
        Ok(self.log.flush_queue.run_exclusively(archive)?)
    }

    /// Appends all complete detached blocks, which are durable.
    pub(super) fn replay_blocks(&mut self) -> Result<(), StoreError> {
        let (maintenance, mut flush_count) = (self.create_maintenance(), 0);
        while let Some(block) = self.detached.read_block(&self.tip).map_err(convert_io_error)? {
            self.append(&block)?;
            if self.is_flush_due() {
                self.sync()?;
                flush_count += 1;
                // Each run holds a descriptor. An ordinary start is shorter, and waits for no merge.
                while flush_count % self.log.config.merge_fan_in == 0 && maintenance.run_step()? {}
            }
        }
        self.sync()
    }

    fn is_flush_due(&self) -> bool {
        let (tip, flush_tip, config) = (&self.tip, &self.flush_tip, &self.log.config);
        // Only a flushed segment can be pruned.
        let flush_bytes = config
            .flush_bytes
            .min(self.max_segment_bytes.saturating_mul(RETAINED_SEGMENT_COUNT / 2));
        self.is_writable
            && (tip.get_log_size() >= flush_tip.get_log_size() + config.flush_entry_count.max(1)
                || tip.entry_bytes >= flush_tip.entry_bytes.saturating_add(flush_bytes.max(1)))
    }

    fn append_block(&mut self, block: &CertifiedBlock) -> LogResult<()> {
        let (extension, checkpoint) =
            (self.tip.extend_tree(block)?, block.state.certificate.checkpoint);
        if self.is_writable && self.detached.contradicts_block(&self.tip, block)? {
            tracing::warn!("archiving stored records that contradict the certified log");
            self.archive_records(checkpoint.commit_index.get_epoch())?;
        }
        let (log, mut tip) = (self.log.clone(), LogTip::clone(&self.tip));
        let (CertifiedBlock { entries, leaf_hashes, state }, mut first_index) = (block, 0);
        for (index, entry) in entries.iter().enumerate() {
            if tip.segment_entry_bytes >= self.max_segment_bytes
                && *log.segments.get_stripe(entry.position, entry.position).start()
                    == entry.position
            {
                let indexes = first_index..index;
                self.append_records(&entries[indexes.clone()], &leaf_hashes[indexes], None)?;
                self.start_segment(entry.position)?;
                (first_index, tip.segment_entry_bytes) = (index, 0);
            }
            let byte_count = entry.count_segment_bytes();
            tip.entry_bytes += byte_count;
            tip.segment_entry_bytes += byte_count;
            if let EntryContent::DayEnd(day_end) = &entry.content {
                log.day_ends.write().push((entry.position, DayEnd::clone(day_end)));
            }
        }
        // Any other commit without entries needs only the head file.
        let is_redundant = entries.is_empty()
            && tip.head.as_ref().map(|it| it.certificate.checkpoint).is_some_and(|previous| {
                previous.commit_index.get_epoch() == checkpoint.commit_index.get_epoch()
                    && previous.committee_digest == checkpoint.committee_digest
            });
        // A read-only log must not cover the end of a file to which a server appends.
        let is_in_head_file = !self.is_writable && checkpoint.commit_index == self.recorded_index;
        let stored_state = Some(state).filter(|_| !is_redundant && !is_in_head_file);
        self.append_records(&entries[first_index..], &leaf_hashes[first_index..], stored_state)?;
        log.tree.append_leaves(tip.get_log_size().0, leaf_hashes, &extension.interior_levels)?;
        log.ids.insert_entries(entries);
        tip.registrations = log.registrations.append_entries(tip.registrations, entries)?;
        tip.subtree_roots = extension.frontier.get_subtree_roots().to_vec();
        tip.first_detached_file = self.detached.find_first_file(checkpoint.log_size);
        tip.head = Some(Arc::new(state.clone()));
        self.tip = Arc::new(tip);
        Ok(())
    }

    /// Writes the records that the newest segment lacks.
    fn append_records(
        &mut self,
        entries: &[Entry],
        leaf_hashes: &[Digest],
        state: Option<&CertifiedState>,
    ) -> LogResult<()> {
        let (segment, withheld) = (&self.segment, &self.log.withheld);
        let stored_end = self.detached.get_last_position(segment);
        let append = |it: &_| segment.append_records(it, leaf_hashes, state, stored_end);
        self.has_unsynced_records |= withheld.write_without_erased_bodies(entries, append)?;
        Ok(())
    }

    fn start_segment(&mut self, first_position: Position) -> LogResult<()> {
        if self.has_unsynced_records {
            self.syncer.sync_segment(&self.segment)?;
        }
        let end = (first_position - 1, self.segment.get_file_length());
        let needed_offset = self.cached_tail.find_needed_offset(end, *self.log.encoded_size.read());
        self.segment.evict_records(0..needed_offset)?;
        self.set_segment(self.log.segments.start_segment(first_position)?);
        Ok(())
    }

    fn set_segment(&mut self, segment: Arc<Segment>) {
        self.cached_tail =
            CachedTail::new(self.log.config.cached_tail_bytes, segment.get_file_length());
        self.segment = segment;
    }
}

impl LedgerStore for LogStore {
    fn get_head(&self) -> Option<CertifiedState> {
        self.tip.head.as_deref().cloned()
    }

    fn read_frontier(&self) -> Result<Vec<Digest>, StoreError> {
        Ok(self.tip.subtree_roots.clone())
    }

    fn append(&mut self, block: &CertifiedBlock) -> Result<(), StoreError> {
        let disk = self.retrying_disk.clone();
        let _retry_scope = disk.enter_retry_scope();
        self.log.clone().guard_write(|| self.append_block(block))
    }

    fn start_sync(&mut self) -> PendingSync {
        let (log, tip) = (self.log.clone(), self.tip.clone());
        let commit_index = tip.get_commit_index();
        if Arc::ptr_eq(&tip, &log.get_served_tip()) {
            return PendingSync(Box::new(move || log.guard_write(|| Ok(()))));
        }
        // One fsync covers the head, and the head file never forgets a lost commit.
        let is_head_in_segment = self.has_unsynced_records || commit_index < self.recorded_index;
        let state = tip.head.as_deref().filter(|_| is_head_in_segment);
        if let Err(error) = log.guard_write(|| self.append_records(&[], &[], state)) {
            return PendingSync(Box::new(|| Err(error)));
        }
        assert!(self.frozen_tip.is_none(), "the previous fsync is outstanding");
        self.frozen_tip = Some((tip.clone(), self.is_flush_due()));
        if self.is_flush_due() {
            log.ids.freeze_table();
            self.flush_tip = tip.clone();
        }
        let is_newest = commit_index > self.recorded_index;
        self.recorded_index = self.recorded_index.max(commit_index);
        let has_records = std::mem::take(&mut self.has_unsynced_records);
        let (syncer, segment) = (self.syncer.clone(), self.segment.clone());
        let end = (tip.get_log_size(), segment.get_file_length());
        let aged_range =
            has_records.then(|| self.cached_tail.take_aged_range(end, *log.encoded_size.read()));
        PendingSync(Box::new(move || {
            let mut head_file = syncer.head_file.lock();
            log.guard_write(|| {
                if let Some(aged_range) = aged_range {
                    segment.sync_records()?;
                    segment.evict_records(aged_range)?;
                }
                if is_newest {
                    let file = head_file.write_record(&tip.head)?;
                    if !is_head_in_segment {
                        file.sync()?;
                    }
                }
                Ok(())
            })
        }))
    }

    fn complete_sync(&mut self) -> Result<(), StoreError> {
        self.log.guard_write(|| {
            let Some((tip, is_flush_due)) = self.frozen_tip.take() else { return Ok(()) };
            let old_tip = std::mem::replace(&mut *self.log.served_tip.write(), tip.clone());
            let get_stripe =
                |tip: &LogTip| self.log.segments.get_stripe_index(tip.get_log_size() + 1);
            if get_stripe(&old_tip) < get_stripe(&tip) {
                // The filter indexer reads the complete stripe before it leaves the page cache.
                self.log.flush_queue.wake_maintenance();
            }
            if self.is_writable {
                self.detached.release_files(tip.get_log_size())?;
            }
            if is_flush_due {
                self.log.schedule_flush(tip)?;
            }
            Ok(())
        })
    }

    fn get_history_stores(&self) -> Option<HistoryStores> {
        Some(self.build_history_stores())
    }

    fn install_base(&mut self, base: &LogBase) -> Result<(), StoreError> {
        self.log.clone().guard_write(|| self.restart_at(base))
    }

    fn get_registration_days(&self, accounts: &[AccountKey]) -> Vec<Option<i64>> {
        self.log.get_registration_days(&self.tip, accounts)
    }

    fn count_day_registrations(&self) -> u64 {
        self.log.count_day_registrations(&self.tip)
    }

    fn is_erased(&self, id: &EventId) -> bool {
        self.log.withheld.is_erased(id)
    }

    fn set_body_policy(&mut self, policy: BodyPolicy) -> Result<(), StoreError> {
        self.log.guard_write(|| Ok(self.log.set_body_policy(policy, self.tip.head.is_some())?))
    }

    fn get_body_policy(&self) -> BodyPolicy {
        self.log.withheld.orders.get_policy()
    }

    fn prove_inclusion(
        &self,
        position: Position,
        log_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        self.log.read_tree(&self.tip, |tree| tree.prove_inclusion(position, log_size))
    }

    fn find_missing_body(&self, first_position: Position) -> Option<Position> {
        self.log.withheld.find_missing_body(first_position)
    }

    fn set_bodies_missing(
        &mut self,
        positions: &[Position],
        is_missing: bool,
    ) -> Result<(), StoreError> {
        self.log.guard_write(|| {
            if !is_missing {
                self.sync_locations(positions)?;
            }
            Ok(self.log.withheld.set_bodies_missing(positions, is_missing)?)
        })
    }

    fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError> {
        self.log.read_encoded_entries(&self.tip, positions, max_bytes)
    }

    fn read_root(&self, size: Position) -> Result<Digest, StoreError> {
        self.log.read_tree(&self.tip, |tree| tree.read_subtree_hash(0..size.0))
    }

    fn prove_consistency(
        &self,
        old_size: Position,
        new_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        self.log.read_tree(&self.tip, |tree| tree.prove_consistency(old_size, new_size))
    }

    fn find_state(&self, min_log_size: Position) -> Result<Option<CertifiedState>, StoreError> {
        self.log.find_state(&self.tip, min_log_size)
    }

    fn read_day_end(&self, day: Day) -> Result<Option<DayEnd>, StoreError> {
        Ok(self.log.get_day_end(&self.tip, day).map(|(_, day_end)| day_end))
    }

    fn read_day_record(&self, key: DayRecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        self.log.day_records.read_record(key).map_err(convert_io_error)
    }

    fn take_unreadable_proof_day(&mut self) -> Option<Day> {
        self.log.day_records.take_unreadable_proof_day()
    }

    fn write_day_record(&mut self, key: DayRecordKey, value: &[u8]) -> Result<(), StoreError> {
        self.log.guard_write(|| Ok(self.log.day_records.write_record(key, value)?))
    }

    fn start_day_record_write(
        &mut self,
        records: BTreeMap<DayRecordKey, Vec<u8>>,
    ) -> Vec<PendingSync> {
        let replace_record = |(key, value): (_, Vec<u8>)| {
            let log = self.log.clone();
            PendingSync(Box::new(move || {
                log.guard_write(|| Ok(log.day_records.replace_contents(key, &value)?))
            }))
        };
        let log = self.log.clone();
        let sync_directory =
            PendingSync(Box::new(move || log.guard_write(|| Ok(log.disk.sync_directory()?))));
        records.into_iter().map(replace_record).chain([sync_directory]).collect()
    }

    fn read_detached_block(&mut self) -> Result<Option<CertifiedBlock>, StoreError> {
        let _retry_scope = self.retrying_disk.enter_retry_scope();
        self.detached.read_block(&self.tip).map_err(convert_io_error)
    }

    fn find_detached_state(&self) -> Result<Option<CertifiedState>, StoreError> {
        let _retry_scope = self.retrying_disk.enter_retry_scope();
        self.detached.find_state(&self.tip, Position(u64::MAX), true).map_err(convert_io_error)
    }

    fn read_intact_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<Vec<EntryRun>, StoreError> {
        Ok(self.read_runs(positions, max_bytes)?)
    }

    fn get_corrupt_ranges(&self) -> Vec<RangeInclusive<Position>> {
        self.log.segments.list_damaged_ranges()
    }

    fn find_missing_positions(
        &self,
        positions: RangeInclusive<Position>,
    ) -> Result<Vec<Position>, StoreError> {
        Ok(self.list_missing_positions(positions)?)
    }

    fn salvage_entries(
        &self,
        gap: RangeInclusive<Position>,
    ) -> Result<Vec<Vec<Entry>>, StoreError> {
        Ok(self.salvage_gap(gap)?)
    }

    fn repair_entries(&mut self, candidates: &[Entry]) -> Result<Vec<Position>, StoreError> {
        match self.log.clone().guard_write(|| self.store_verified_entries(candidates)) {
            Err(StoreError::Pruned(_)) => Ok(Vec::new()),
            result => result,
        }
    }
}
