//! The log's only writer.

use super::{
    Log, LogError, LogMaintenance, LogReader, LogResult, LogTip,
    detached::DetachedFiles,
    entries::format_day_record_name,
    frame::{FrameHeader, HEADER_BYTES, encode_entries, encode_sync_field, hash_leaves},
    proofs::NodeReader,
    shared_frame::{encode_frame_payload, find_event_offsets},
    synced_end::SyncedEnd,
};
use crate::{
    Disk,
    checksum::{replace_sealed_contents, write_sealed_file, write_sealed_file_unsynced},
    file_disk::MAX_FOLIO_BYTES,
};
use borsh::BorshSerialize;
use bytes::Bytes;
use rampart_core::ledger::{
    CertifiedBlock, DayRecordKey, FrameComparison, LedgerStore, PendingSync, SalvagedEntries,
    StoreError,
};
use rampart_types::{
    AccountKey, CertifiedState, Day, DayEnd, Digest, Entry, EntryContent, Event, EventKind,
    Position, merkle::MerkleFrontier,
};
use std::ops::{Range, RangeInclusive};
use std::{collections::BTreeMap, io, sync::Arc, sync::atomic::AtomicU64};

/// The limit on snapshots that wait for maintenance. Beyond it, the writer flushes by itself.
const MAX_PENDING_TIP_COUNT: usize = 3;
/// The size at which encoded frames are written, so that the buffer stays in the CPU cache.
const WRITE_BUFFER_BYTES: usize = 512 << 10;

/// The durable log of certified entries.
pub struct LogStore {
    pub(super) log: Arc<Log>,
    /// The end of the last appended block.
    pub(super) tip: Arc<LogTip>,
    synced_offset: u64,
    /// The tip that the outstanding fsync covers, and whether it gets a snapshot.
    frozen_tip: Option<(Arc<LogTip>, bool)>,
    /// The last tip at which the key indexes were frozen for a snapshot.
    snapshot_tip: Arc<LogTip>,
    /// The offset at which the page cache was last trimmed.
    evicted_offset: u64,
    buffer: Vec<u8>,
    /// Whether torn or damaged bytes follow `tip`. They stay in place until the first append.
    pub(super) has_unused_tail: bool,
    pub(super) detached_files: DetachedFiles,
    /// The number of pseudorandom draws among damaged entries, which seeds the next one.
    pub(super) salvage_count: AtomicU64,
}

/// The tree's growth by a block whose root is verified.
pub(super) struct TreeExtension {
    frontier: MerkleFrontier,
    interior_levels: Vec<Vec<Digest>>,
}

impl LogTip {
    /// Checks that `block` follows the tip and has the certified root.
    pub(super) fn extend_tree(&self, block: &CertifiedBlock) -> io::Result<TreeExtension> {
        let (log_size, checkpoint) = (self.get_log_size(), &block.state.certificate.checkpoint);
        let mut frontier = MerkleFrontier::new(log_size.0, self.subtree_roots.clone())
            .map_err(io::Error::other)?;
        let interior_levels = frontier.extend(&block.leaf_hashes);
        let positions = block.entries.iter().map(|entry| entry.position.0);
        if !positions.eq(log_size.0 + 1..=frontier.get_size())
            || frontier.get_size() != checkpoint.log_size.0
            || frontier.compute_root() != checkpoint.log_root
        {
            return Err(io::Error::other(format!(
                "block of commit {} does not extend log size {log_size} to its certified root",
                checkpoint.commit_index
            )));
        }
        Ok(TreeExtension { frontier, interior_levels })
    }
}

impl LogStore {
    pub(super) fn new(log: Arc<Log>, detached_files: DetachedFiles) -> Self {
        let tip = log.get_served_tip();
        let (synced_offset, evicted_offset) = (tip.end_offset, tip.end_offset);
        Self {
            log,
            frozen_tip: None,
            snapshot_tip: tip.clone(),
            tip,
            synced_offset,
            evicted_offset,
            buffer: Vec::new(),
            has_unused_tail: false,
            detached_files,
            salvage_count: AtomicU64::new(0),
        }
    }

    pub(crate) fn create_reader(&self) -> LogReader {
        LogReader(self.log.clone())
    }

    pub(crate) fn create_maintenance(&self) -> LogMaintenance {
        LogMaintenance(self.log.clone())
    }

    /// Adds a written block to the derived state. `headers` ends with its state frame.
    pub(super) fn index_block(
        &mut self,
        block: &CertifiedBlock,
        extension: TreeExtension,
        headers: &[FrameHeader],
    ) {
        let log = &*self.log;
        log.frames.append(headers.iter().copied());
        log.tree.append(self.tip.get_log_size().0, &block.leaf_hashes, &extension.interior_levels);
        log.ids.insert_entries(&block.entries);
        // This loop is short, so the cache misses on the events overlap.
        let is_registration = |entry: &&Entry| {
            entry.get_event().map(Event::get_kind) == Some(EventKind::Registration)
        };
        let registrations: Vec<_> = block.entries.iter().filter(is_registration).cloned().collect();
        log.accounts.insert_entries(&registrations);
        for entry in &block.entries {
            if let EntryContent::DayEnd(_) = entry.content {
                log.day_end_positions.write().push(entry.position);
            }
        }
        let state_header = headers.last().expect("a block has a state frame");
        self.tip = Arc::new(LogTip {
            head: Some(Arc::new(block.state.clone())),
            head_offset: state_header.offset,
            end_offset: state_header.get_end_offset(),
            frame_count: self.tip.frame_count + headers.len() as u64,
            payload_length: log.payloads.get_length(),
            subtree_roots: extension.frontier.get_subtree_roots().to_vec(),
        });
    }

    /// Selects the tip for the next [`Self::publish_frozen_tip`]. Returns whether a snapshot is due;
    /// later blocks then go to new tables of the key indexes.
    pub(super) fn freeze_tip(&mut self) -> bool {
        assert!(self.frozen_tip.is_none(), "the previous fsync is outstanding");
        let (log, tip) = (&*self.log, &self.tip);
        let entry_count = tip.get_log_size().0 - self.snapshot_tip.get_log_size().0;
        // A replay reads the frames, and the events to which they refer.
        let byte_count = (tip.end_offset + tip.payload_length)
            - (self.snapshot_tip.end_offset + self.snapshot_tip.payload_length);
        let is_snapshot_due = log.is_writable
            && (entry_count >= log.config.snapshot_entry_count.max(1)
                || byte_count >= log.config.snapshot_log_bytes);
        if is_snapshot_due {
            log.ids.freeze_table();
            log.accounts.freeze_table();
            self.snapshot_tip = tip.clone();
        }
        self.frozen_tip = Some((tip.clone(), is_snapshot_due));
        is_snapshot_due
    }

    /// Shows the frozen tip, which must be durable, to readers, and schedules its snapshot.
    pub(super) fn publish_frozen_tip(&mut self) -> LogResult<()> {
        let Some((tip, is_snapshot_due)) = self.frozen_tip.take() else { return Ok(()) };
        let log = &*self.log;
        self.synced_offset = tip.end_offset;
        *log.served_tip.write() = tip.clone();
        if !is_snapshot_due {
            return Ok(());
        }
        log.pending_tips.lock().push_back(tip);
        log.maintenance_signal.notify_one();
        if log.pending_tips.lock().len() > MAX_PENDING_TIP_COUNT {
            let state = &mut log.maintenance_state.lock();
            log.guard_write(|| log.flush_pending_tip(state))?;
        }
        Ok(())
    }

    fn append_block(&mut self, block: &CertifiedBlock) -> LogResult<()> {
        let extension = self.tip.extend_tree(block)?;
        if std::mem::take(&mut self.has_unused_tail) {
            self.detached_files.detach_tail(&self.log, &self.tip)?;
        }
        let (mut file, mut file_offset) = self.log.segments.locate(self.tip.end_offset)?;
        if file_offset >= self.log.config.segment_bytes.max(1) {
            // Only the newest segment may hold unsynced bytes.
            if self.synced_offset < self.tip.end_offset {
                self.log.sync_segment(self.tip.end_offset)?;
            }
            file.evict_cache(0..file_offset)?;
            self.log.segments.create_segment(self.tip.end_offset)?;
            (file, file_offset) = self.log.segments.locate(self.tip.end_offset)?;
        }
        let mut headers = Vec::<FrameHeader>::new();
        let mut entry_index = 0;
        let mut event_offsets = find_event_offsets(&self.log.payloads, &block.entries);
        self.detached_files.find_event_offsets(&self.log, &block.entries, &mut event_offsets)?;
        while !headers.last().is_some_and(FrameHeader::is_state) {
            let offset = headers.last().map_or(self.tip.end_offset, FrameHeader::get_end_offset);
            let header = self.encode_next_frame(block, &event_offsets, entry_index, offset);
            entry_index += header.entry_count as usize;
            headers.push(header);
            if header.is_state() || self.buffer.len() >= WRITE_BUFFER_BYTES {
                file.write_at(file_offset, &self.buffer)?;
                file_offset += self.buffer.len() as u64;
                self.buffer.clear();
            }
        }
        self.index_block(block, extension, &headers);
        Ok(())
    }

    /// Encodes the frame that starts at `entry_index`, or the state frame after the last entry.
    fn encode_next_frame(
        &mut self,
        block: &CertifiedBlock,
        event_offsets: &[Option<u64>],
        entry_index: usize,
        offset: u64,
    ) -> FrameHeader {
        let salt = self.log.salt.unwrap_or_default();
        let header = FrameHeader {
            offset,
            sync_field: encode_sync_field(&salt, offset, self.synced_offset),
            last_position: block.state.certificate.checkpoint.log_size,
            leaves_digest: salt,
            ..FrameHeader::default()
        };
        header.encode_frame(&mut self.buffer, |header, buffer| {
            match &block.entries[entry_index..] {
                [] => block.state.serialize(buffer).expect("encoding into memory cannot fail"),
                entries => {
                    let (offsets, frame_bytes) =
                        (&event_offsets[entry_index..], self.log.config.frame_bytes);
                    let count = encode_frame_payload(entries, offsets, frame_bytes, buffer);
                    header.entry_count = count as u32;
                    header.last_position = entries[count - 1].position;
                    header.leaves_digest = hash_leaves(&block.leaf_hashes[entry_index..][..count]);
                }
            }
        })
    }

    fn rewrite_frame(&self, entries: &[Entry]) -> LogResult<bool> {
        let Some(first_position) = entries.first().map(|entry| entry.position) else {
            return Ok(false);
        };
        let Some(header) = self.log.corrupt_frames.lock().get(&first_position).copied() else {
            return Ok(false);
        };
        // The digest was computed from leaves that had been verified against a certified root.
        let leaf_hashes: Vec<_> = entries.iter().map(Entry::compute_leaf_hash).collect();
        if hash_leaves(&leaf_hashes) != header.leaves_digest {
            return Ok(false);
        }
        let mut bytes = Vec::new();
        let new_header = header.encode_frame(&mut bytes, |_, buffer| {
            encode_entries(entries, u16::MAX, buffer);
        });
        if new_header == header {
            let (file, file_offset) = self.log.segments.locate(header.offset)?;
            file.write_at(file_offset, &bytes)?;
            file.sync()?;
        } else {
            self.log.write_patch(header, &bytes[HEADER_BYTES..])?;
        }
        self.log.corrupt_frames.lock().remove(&first_position);
        self.log.maintenance_signal.notify_one();
        Ok(true)
    }
}

/// Returns what has left the last `cached_bytes` of a file while it grew by `added_bytes` to
/// `length`. Earlier pages are cached only if a reader has loaded them, and those must stay.
fn select_aged_range(length: u64, added_bytes: u64, cached_bytes: u64) -> Range<u64> {
    let end = length.saturating_sub(cached_bytes);
    end.saturating_sub(added_bytes) / MAX_FOLIO_BYTES * MAX_FOLIO_BYTES..end
}

impl LedgerStore for LogStore {
    fn get_head(&self) -> Option<CertifiedState> {
        self.tip.head.as_deref().cloned()
    }

    fn read_frontier(&self) -> Result<Vec<Digest>, StoreError> {
        Ok(self.tip.subtree_roots.clone())
    }

    fn append(&mut self, block: &CertifiedBlock) -> Result<(), StoreError> {
        self.log.clone().guard_write(|| self.append_block(block))
    }

    fn start_sync(&mut self) -> PendingSync {
        let (log, end_offset) = (self.log.clone(), self.tip.end_offset);
        if self.synced_offset == end_offset || log.failure.get().is_some() {
            return PendingSync(Box::new(move || log.guard_write(|| Ok(()))));
        }
        self.freeze_tip();
        let synced_end = SyncedEnd::from_tip(&self.tip);
        let cached_bytes = log.config.cached_tail_bytes;
        let added_bytes = end_offset - self.evicted_offset;
        let is_eviction_due = added_bytes >= cached_bytes / 4;
        if is_eviction_due {
            self.evicted_offset = end_offset;
        }
        PendingSync(Box::new(move || {
            log.sync_segment(end_offset)?;
            log.guard_write(|| {
                log.record_synced_end(synced_end)?;
                if is_eviction_due {
                    let (file, last_offset) = log.segments.locate(end_offset - 1)?;
                    file.evict_cache(select_aged_range(
                        last_offset + 1,
                        added_bytes,
                        cached_bytes,
                    ))?;
                }
                Ok(())
            })
        }))
    }

    fn complete_sync(&mut self) -> Result<(), StoreError> {
        self.log.clone().guard_write(|| self.publish_frozen_tip())
    }

    fn get_registration_day(&self, account: &AccountKey) -> Result<Option<i64>, StoreError> {
        let log = &*self.log;
        loop {
            match log.find_registration(&self.tip, account) {
                // A verdict depends on the answer, so the ledger waits for the rebuild.
                Err(LogError::DamagedRun(_)) => {
                    let state = &mut log.maintenance_state.lock();
                    log.guard_write(|| log.rebuild_account_run(state))?
                }
                result => return Ok(result?.map(|(day, _)| day)),
            };
        }
    }

    fn prefetch_accounts(&self, events: &[&Event]) {
        let accounts: Vec<_> = events.iter().map(|event| event.get_header().account).collect();
        self.log.imported_accounts.prefetch_records(&accounts);
    }

    fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError> {
        Ok(self.log.read_encoded_entries(&self.tip, positions, max_bytes)?)
    }

    fn read_root(&self, size: Position) -> Result<Digest, StoreError> {
        NodeReader::new(&self.log, &self.tip).read_subtree_hash(0..size.0)
    }

    fn prove_consistency(
        &self,
        old_size: Position,
        new_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        NodeReader::new(&self.log, &self.tip).prove_consistency(old_size, new_size)
    }

    fn find_state(&self, min_log_size: Position) -> Result<Option<CertifiedState>, StoreError> {
        Ok(self.log.find_state(&self.tip, min_log_size)?)
    }

    fn read_day_end(&self, day: Day) -> Result<Option<DayEnd>, StoreError> {
        Ok(self.log.read_day_end(&self.tip, day)?)
    }

    fn read_day_record(&self, key: DayRecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.log.read_day_record(key)?)
    }

    fn take_unreadable_proof_day(&mut self) -> Option<Day> {
        self.log.unreadable_proof_day.lock().take()
    }

    fn write_day_record(&mut self, key: DayRecordKey, value: &[u8]) -> Result<(), StoreError> {
        let name = format_day_record_name(key);
        let log = &*self.log;
        if !matches!(key, DayRecordKey::ReplayKeys(_)) {
            return log.guard_write(|| Ok(write_sealed_file(&*log.disk, &name, &value)?));
        }
        log.guard_write(|| Ok(write_sealed_file_unsynced(&*log.disk, &name, &value)?))?;
        log.unsynced_file_names.lock().insert(name);
        Ok(())
    }

    fn start_day_record_write(
        &mut self,
        records: BTreeMap<DayRecordKey, Vec<u8>>,
    ) -> Vec<PendingSync> {
        let replace_record = |(key, value)| {
            let (log, name) = (self.log.clone(), format_day_record_name(key));
            PendingSync(Box::new(move || {
                log.guard_write(|| Ok(replace_sealed_contents(&*log.disk, &name, &value)?))
            }))
        };
        let log = self.log.clone();
        let sync_directory =
            PendingSync(Box::new(move || log.guard_write(|| Ok(log.disk.sync_directory()?))));
        records.into_iter().map(replace_record).chain([sync_directory]).collect()
    }

    fn read_detached_block(&mut self) -> Result<Option<CertifiedBlock>, StoreError> {
        let (log, is_tip_durable) = (&*self.log, self.synced_offset == self.tip.end_offset);
        log.guard_write(|| Ok(self.detached_files.read_block(log, &self.tip, is_tip_durable)?))
    }

    fn find_detached_state(&self) -> Result<Option<CertifiedState>, StoreError> {
        self.find_first_detached_state()
    }

    fn salvage_entries(
        &self,
        positions: RangeInclusive<Position>,
    ) -> Result<Option<SalvagedEntries>, StoreError> {
        Ok(self.salvage_frame(positions)?)
    }

    fn compare_detached_frames(
        &self,
        leaf_hashes: &[Digest],
    ) -> Result<Vec<FrameComparison>, StoreError> {
        Ok(self.compare_frame_digests(leaf_hashes)?)
    }

    fn get_corrupt_ranges(&self) -> Vec<RangeInclusive<Position>> {
        self.log.corrupt_frames.lock().values().map(FrameHeader::get_positions).collect()
    }

    fn repair_entries(&mut self, entries: &[Entry]) -> Result<bool, StoreError> {
        self.log.guard_write(|| self.rewrite_frame(entries))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_eviction_covers_whole_folios_of_the_aged_range_and_no_earlier_one() {
        const MIB: u64 = 1 << 20;
        assert_eq!(select_aged_range(100 * MIB, 3 * MIB, 8 * MIB), 88 * MIB..92 * MIB);
        assert_eq!(select_aged_range(9 * MIB, 50 * MIB, 8 * MIB), 0..MIB);
        assert!(select_aged_range(5 * MIB, 3 * MIB, 8 * MIB).is_empty());
    }
}
