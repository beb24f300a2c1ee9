//! Batch bytes that both the write-ahead log and the log refer to, so that they are written once.
//!
//! The store is one append-only byte sequence without checksums: each reference carries its own.
//! The pages of unordered batches are deallocated. While too many other bytes are unreferenced, the
//! store takes no batches.

use crate::{Disk, StorageConfig, payload_segments::Segments};
use bytes::Bytes;
use parking_lot::Mutex;
use rampart_types::Round;
use std::{
    cell::Cell,
    collections::{BTreeMap, VecDeque},
    io,
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
};

const FILE_PREFIX: &str = "payload-";
/// A write ends at a page boundary, so that the next one touches no durable page.
const ALIGNMENT_BYTES: u64 = 4096;
/// Each of this many event bytes in the log permits one more unreferenced byte.
const EVENT_BYTES_PER_UNREFERENCED_BYTE: u64 = 16;

pub(crate) struct PayloadStore {
    segments: Segments,
    config: StorageConfig,
    /// The durable length.
    length: AtomicU64,
    recent_batches: Mutex<RecentBatches>,
    /// No byte before this offset is deallocated. Locked during a deallocation.
    pinned_length: Mutex<u64>,
}

/// The batches that the log may still append, and those that it appended last, for live readers.
#[derive(Default)]
struct RecentBatches {
    by_offset: BTreeMap<u64, RecentBatch>,
    offsets_by_address: BTreeMap<usize, u64>,
    /// The offsets and lengths of the batches that the log has appended, oldest first.
    logged_batches: VecDeque<(u64, u64)>,
    logged_bytes: u64,
    /// The unreferenced bytes of released batches, less the deallocated ones and those that later
    /// events have permitted.
    excess_bytes: u64,
    /// The released batches that no frame refers to. The write-ahead log may still do so.
    unordered_ranges: Vec<Range<u64>>,
}

struct RecentBatch {
    /// Keeps the allocation alive, so that its addresses identify these bytes.
    bytes: Bytes,
    offset: u64,
    round: Round,
    unreferenced_bytes: Cell<usize>,
}

/// A batch that the write-ahead log has restored from the store at the start.
pub(crate) struct RestoredBatch {
    pub offset: u64,
    pub bytes: Bytes,
}

impl RestoredBatch {
    pub fn get_range(&self) -> Range<u64> {
        self.offset..self.offset + self.bytes.len() as u64
    }
}

impl PayloadStore {
    /// Opens the store without modifying it. `files` lists the directory.
    pub fn open(disk: Arc<dyn Disk>, files: &BTreeMap<String, u64>, config: StorageConfig) -> Self {
        let (segments, length) = Segments::new(disk, FILE_PREFIX, files);
        Self {
            segments,
            config,
            length: length.into(),
            recent_batches: Mutex::default(),
            pinned_length: Mutex::default(),
        }
    }

    /// Makes the newest file durable and evicts it. After a crash or a failed fsync, the page
    /// cache can hold bytes that the disk does not.
    pub fn sync_tail(&self) -> io::Result<()> {
        let Some(last_start) = self.segments.get_last_start() else { return Ok(()) };
        let (file, _) = self.segments.locate(last_start)?;
        file.sync()?;
        file.evict_cache(0..file.get_length()?)
    }

    /// Returns whether a file before the newest was missing or short at the start.
    pub fn has_gap(&self) -> bool {
        self.segments.get_first_gap().is_some()
    }

    /// Keeps the next start from reporting the same gaps.
    pub fn fill_gaps(&self) -> io::Result<()> {
        self.segments.fill_gaps()
    }

    pub fn get_length(&self) -> u64 {
        self.length.load(Ordering::Acquire)
    }

    /// Returns whether a group commit with `byte_count` bytes of batches should store them here.
    pub fn is_worth_sharing(&self, byte_count: usize) -> bool {
        self.config.min_shared_payload_bytes.is_some_and(|minimum| byte_count >= minimum.max(1))
            && self.recent_batches.lock().excess_bytes <= self.config.max_unreferenced_payload_bytes
    }

    /// Durably appends the concatenation of `batches`, and returns its offset. Only one thread may
    /// append.
    pub fn append(&self, batches: &[(Round, &Bytes)]) -> io::Result<u64> {
        let start_offset = self.get_length();
        let segment_start = self.segments.get_last_start();
        if segment_start.is_none_or(|start| start_offset - start >= 1 << 30) {
            self.sync_tail()?;
            self.segments.create_segment(start_offset)?;
        }
        let (file, file_offset) = self.segments.locate(start_offset)?;
        let mut parts: Vec<_> = batches.iter().map(|(_, bytes)| &bytes[..]).collect();
        let end_offset = file_offset + parts.iter().map(|part| part.len() as u64).sum::<u64>();
        let file_length = end_offset.next_multiple_of(ALIGNMENT_BYTES);
        parts.push(&[0; ALIGNMENT_BYTES as usize][..(file_length - end_offset) as usize]);
        file.write_uncached(file_offset, &parts)?;
        file.sync()?;
        self.length.store(start_offset + file_length - file_offset, Ordering::Release);
        self.recent_batches.lock().insert_batches(start_offset, batches);
        let eviction_step = (self.config.cached_tail_bytes / 4).max(1);
        if file_offset / eviction_step != file_length / eviction_step {
            file.evict_cache(0..file_length)?;
        }
        Ok(start_offset)
    }

    /// Releases the memory of the batches at or below `prune_round`. Their bytes stay on disk.
    pub fn release_batches(&self, prune_round: Round) {
        let recent = &mut *self.recent_batches.lock();
        for (offset, batch) in recent.by_offset.extract_if(.., |_, it| it.round <= prune_round) {
            match batch.unreferenced_bytes.get() as u64 {
                length if length == batch.bytes.len() as u64 => {
                    recent.unordered_ranges.push(offset..offset + length)
                }
                length => recent.excess_bytes += length,
            }
        }
        recent.offsets_by_address.retain(|_, offset| recent.by_offset.contains_key(offset));
    }

    /// Schedules the deallocation of restored batches, to whose `ranges` no frame refers. The log
    /// stores the events of such a batch inline if a later commit orders it.
    pub fn release_restored_batches(&self, ranges: Vec<Range<u64>>) {
        self.recent_batches.lock().unordered_ranges.extend(ranges);
    }

    /// Frees the whole pages of the unordered batches before `end_offset`, to which the durable
    /// write-ahead log must not refer. [`Self::find_offsets`] returns no offset of a released batch,
    /// so no later frame refers to one either.
    pub fn deallocate_unordered_batches(&self, end_offset: u64) {
        let mut ranges: Vec<_> = (self.recent_batches.lock().unordered_ranges)
            .extract_if(.., |range| range.end <= end_offset)
            .collect();
        ranges.sort_unstable_by_key(|range| range.start);
        let (pinned_length, file_starts) =
            (self.pinned_length.lock(), self.segments.list_starts_after(0));
        for ranges in ranges.chunk_by(|left, right| {
            left.end == right.start && file_starts.binary_search(&right.start).is_err()
        }) {
            let range = ranges[0].start..ranges[ranges.len() - 1].end;
            let freed_bytes = (self.deallocate_pages(range.start.max(*pinned_length)..range.end))
                .inspect_err(|error| tracing::debug!(%error, "cannot free unordered batches"))
                .unwrap_or(0);
            self.recent_batches.lock().excess_bytes += range.end - range.start - freed_bytes;
        }
    }

    /// Frees the whole pages of `range`, which is in one file, and returns their length.
    fn deallocate_pages(&self, range: Range<u64>) -> io::Result<u64> {
        let (file, file_offset) = self.segments.locate(range.start)?;
        let end_offset = file_offset + range.end.saturating_sub(range.start);
        let pages = file_offset.next_multiple_of(ALIGNMENT_BYTES)
            ..end_offset - end_offset % ALIGNMENT_BYTES;
        if pages.is_empty() {
            return Ok(0);
        }
        file.deallocate_range(pages.clone()).map(|()| pages.end - pages.start)
    }

    /// Keeps the stored bytes before `end_offset`, for a reference that [`Self::find_offsets`] has not
    /// returned. After the loss of a file, a detached frame can match a batch that was stored again.
    ///
    /// Returns `false` and pins nothing if `end_offset` is beyond the store, which may grow at any time.
    #[must_use]
    pub fn try_pin_bytes(&self, end_offset: u64) -> bool {
        let is_stored = end_offset <= self.get_length();
        if is_stored {
            let mut pinned_length = self.pinned_length.lock();
            *pinned_length = end_offset.max(*pinned_length);
        }
        is_stored
    }

    /// Returns the offset of each slice that points into a recently appended batch. The caller
    /// appends the slices to the log, so their batches are released after `cached_tail_bytes` more.
    pub fn find_offsets<'a>(
        &self,
        slices: impl Iterator<Item = Option<&'a [u8]>>,
    ) -> Vec<Option<u64>> {
        let recent = &mut *self.recent_batches.lock();
        recent.release_logged(self.config.cached_tail_bytes);
        // Consecutive slices are mostly in the same batch.
        let mut batch: Option<&RecentBatch> = None;
        let mut event_bytes = 0;
        let mut find_offset = |slice: &[u8]| {
            event_bytes += slice.len() as u64;
            batch.and_then(|batch| batch.reference_slice(slice)).or_else(|| {
                let (_, offset) =
                    recent.offsets_by_address.range(..=slice.as_ptr().addr()).next_back()?;
                // The preceding batch depends on the allocator, unless it contains `slice`.
                let slice_offset = recent.by_offset[offset].reference_slice(slice)?;
                let batch = batch.insert(&recent.by_offset[offset]);
                recent.logged_batches.push_back((*offset, batch.bytes.len() as u64));
                recent.logged_bytes += batch.bytes.len() as u64;
                Some(slice_offset)
            })
        };
        let offsets = slices.map(|slice| find_offset(slice?)).collect();
        let permitted_bytes = event_bytes / EVENT_BYTES_PER_UNREFERENCED_BYTE;
        recent.excess_bytes = recent.excess_bytes.saturating_sub(permitted_bytes);
        offsets
    }

    /// Like [`Self::read_range`], but copies from memory where possible.
    pub fn read_cached_range(&self, range: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        let cached_bytes = self.recent_batches.lock().copy_range(range.clone());
        cached_bytes.map_or_else(|| self.read_range(range), |bytes| Ok(Some(bytes)))
    }

    /// Returns the bytes of `range`, or `None` if any is missing.
    pub fn read_range(&self, range: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        if range.end > self.get_length() {
            return Ok(None);
        }
        let bytes = self.read_prefix(range.clone())?;
        Ok((bytes.len() as u64 == range.end - range.start).then_some(bytes))
    }

    /// Returns the bytes of `range` up to the first missing one.
    pub fn read_prefix(&self, range: Range<u64>) -> io::Result<Vec<u8>> {
        let length = range.end.min(self.get_length()).saturating_sub(range.start) as usize;
        let mut bytes = Vec::new();
        while bytes.len() < length {
            match self.segments.read_at(range.start + bytes.len() as u64, length - bytes.len()) {
                Ok(part) if part.is_empty() => break,
                Ok(part) => bytes.extend_from_slice(&part),
                Err(error) if error.kind() == io::ErrorKind::NotFound => break,
                Err(error) => return Err(error),
            }
        }
        Ok(bytes)
    }
}

impl RecentBatches {
    fn insert_batches(&mut self, mut offset: u64, batches: &[(Round, &Bytes)]) {
        for &(round, bytes) in batches.iter().filter(|(_, bytes)| !bytes.is_empty()) {
            let unreferenced_bytes = bytes.len().into();
            self.by_offset.insert(
                offset,
                RecentBatch { bytes: bytes.clone(), offset, round, unreferenced_bytes },
            );
            if let Some(old_offset) = self.offsets_by_address.insert(bytes.as_ptr().addr(), offset)
                && let Some(batch) = self.by_offset.remove(&old_offset)
            {
                self.excess_bytes += batch.unreferenced_bytes.get() as u64;
            }
            offset += bytes.len() as u64;
        }
    }

    /// Releases the batches that the log has appended, except the last `retained_bytes`.
    fn release_logged(&mut self, retained_bytes: u64) {
        while let Some((offset, length)) =
            self.logged_batches.pop_front_if(|_| self.logged_bytes > retained_bytes)
        {
            self.logged_bytes -= length;
            if let Some(batch) = self.by_offset.remove(&offset) {
                self.excess_bytes += batch.unreferenced_bytes.get() as u64;
                self.offsets_by_address.remove(&batch.bytes.as_ptr().addr());
            }
        }
    }

    fn copy_range(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let (mut bytes, mut offset) = (Vec::new(), range.start);
        while offset < range.end {
            let (_, batch) = self.by_offset.range(..=offset).next_back()?;
            let end_offset = range.end.min(batch.offset + batch.bytes.len() as u64);
            let part = (offset - batch.offset) as usize..(end_offset - batch.offset) as usize;
            bytes.extend_from_slice(batch.bytes.get(part).filter(|part| !part.is_empty())?);
            offset = end_offset;
        }
        Some(bytes)
    }
}

impl RecentBatch {
    /// Returns the offset of `slice` and counts it as referenced, if it points into this batch.
    fn reference_slice(&self, slice: &[u8]) -> Option<u64> {
        let start = slice.as_ptr().addr().checked_sub(self.bytes.as_ptr().addr())?;
        (start + slice.len() <= self.bytes.len()).then(|| {
            self.unreferenced_bytes.update(|byte_count| byte_count.saturating_sub(slice.len()));
            self.offset + start as u64
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::file_disk::FileDisk;

    #[test]
    fn a_batch_counts_as_logged_after_a_slice_whose_address_follows_it() {
        let directory = tempfile::tempdir().unwrap();
        let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
        let store = PayloadStore::open(disk, &BTreeMap::new(), StorageConfig::default());
        let buffer = Bytes::from(vec![1; 200]);
        store.append(&[(Round(1), &buffer.slice(..100))]).unwrap();
        let offsets = store.find_offsets([Some(&buffer[100..]), Some(&buffer[..100])].into_iter());
        assert_eq!(offsets, [None, Some(0)]);
        assert_eq!(store.recent_batches.lock().logged_bytes, 100);
    }
}
