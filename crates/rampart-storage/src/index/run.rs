//! A run: an immutable file of index records, sorted by keyed hash.
//!
//! The file is a header, the buckets and the records. A bucket is one cache line that holds a
//! Bloom filter and the location of about [`MEAN_BUCKET_SIZE`] records. A miss therefore costs one
//! cache miss, and a hit one small read. The buckets of a small run are in memory. No
//! file is mapped, because a read error in a mapping is a `SIGBUS`.

use crate::error::{LogError, LogResult};
use crate::{
    Disk, DiskFile, StorageConfig,
    accounts::select_bucket,
    checksum::{append_checksum, compute_checksum, seal_value, strip_checksum},
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut};
use rampart_types::Position;
use std::{
    io,
    ops::{Range, RangeInclusive},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
};

const FILE_PREFIX: &str = "ids-";
const HEADER_BYTES: usize = 64;
const BUCKET_BYTES: usize = 64;
/// With 6 filter words, this size gives about 0.2% false positives.
const MEAN_BUCKET_SIZE: u64 = 24;
const FILTER_WORD_COUNT: usize = 6;
/// The width of stored positions and record indexes.
const COUNTER_BYTES: usize = 6;

/// The hash of an ID, and the position of its entry.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Record {
    pub hash: u64,
    pub position: Position,
}

impl Record {
    const BYTES: usize = 8 + COUNTER_BYTES;

    pub fn compute_digest(&self) -> u64 {
        xxhash_rust::xxh3::xxh3_64_with_seed(&self.hash.to_le_bytes(), self.position.0)
    }

    fn decode(mut bytes: &[u8]) -> Self {
        let hash = bytes.get_u64_le();
        let position = Position(bytes.get_uint_le(COUNTER_BYTES));
        Self { hash, position }
    }
}

/// A run, as the manifest lists it.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct RunDescriptor {
    /// `None` for positions that await a rebuild.
    pub file_number: Option<u64>,
    /// The number of merges that the records have been through.
    pub level: u8,
    pub record_count: u64,
    pub first_position: Position,
    pub last_position: Position,
    /// The sum of a hash of each record. It seeds every checksum, so that no page of a run with other
    /// records, as of another branch or key, is valid.
    pub content_digest: u64,
}

/// Returns whether `name` is exactly the file name of some run.
pub(super) fn is_run_file_name(name: &str) -> bool {
    let number = name.strip_prefix(FILE_PREFIX).and_then(|number| number.parse().ok());
    number.is_some_and(|number| format_file_name(number) == name)
}

fn format_file_name(file_number: u64) -> String {
    format!("{FILE_PREFIX}{file_number}")
}

impl RunDescriptor {
    pub fn get_file_name(&self) -> Option<String> {
        self.file_number.map(format_file_name)
    }

    pub fn get_positions(&self) -> RangeInclusive<Position> {
        self.first_position..=self.last_position
    }

    pub fn get_bucket_count(&self) -> usize {
        (self.record_count / MEAN_BUCKET_SIZE + 1) as usize
    }

    fn get_record_offset(&self, record_index: u64) -> u64 {
        get_bucket_offset(self.get_bucket_count()) as u64 + record_index * Record::BYTES as u64
    }

    fn get_bucket_seed(&self, bucket_index: usize) -> u64 {
        self.content_digest ^ bucket_index as u64
    }
}

fn get_bucket_offset(bucket_index: usize) -> usize {
    HEADER_BYTES + bucket_index * BUCKET_BYTES
}

/// Uses the hash's low bits, because its high bits select the bucket.
fn compute_filter_bits(hash: u64) -> [u64; FILTER_WORD_COUNT] {
    std::array::from_fn(|word_index| 1 << ((hash >> (6 * word_index)) % 64))
}

#[derive(Default)]
struct Bucket {
    filter: [u64; FILTER_WORD_COUNT],
    first_record_index: u64,
    record_count: u16,
    records_checksum: u32,
}

impl Bucket {
    fn decode(bytes: &[u8], seed: u64) -> Option<Self> {
        let mut bytes = strip_checksum(bytes, seed)?;
        Some(Self {
            filter: std::array::from_fn(|_| bytes.get_u64_le()),
            first_record_index: bytes.get_uint_le(COUNTER_BYTES),
            record_count: bytes.get_u16_le(),
            records_checksum: bytes.get_u32_le(),
        })
    }

    fn may_contain_hash(&self, hash: u64) -> bool {
        let words = self.filter.iter().zip(compute_filter_bits(hash));
        // A branch for each word would be unpredictable.
        words.fold(0, |missing_bits, (word, bit)| missing_bits | bit & !word) == 0
    }

    fn encode_into(&self, buffer: &mut Vec<u8>, seed: u64) {
        let start = buffer.len();
        self.filter.iter().for_each(|word| buffer.put_u64_le(*word));
        buffer.put_uint_le(self.first_record_index, COUNTER_BYTES);
        buffer.put_u16_le(self.record_count);
        buffer.put_u32_le(self.records_checksum);
        append_checksum(buffer, start, seed);
    }
}

/// An encoded bucket in one cache line.
#[repr(align(64))]
struct CachedBucket([u8; BUCKET_BYTES]);

pub(super) struct Run {
    pub descriptor: RunDescriptor,
    /// `None` if the file is missing, or has the wrong length or descriptor.
    file: Option<Arc<dyn DiskFile>>,
    /// Empty in a large run, whose buckets are read from `file`.
    cached_buckets: Vec<CachedBucket>,
    is_damaged: AtomicBool,
}

impl Run {
    pub fn open(
        disk: &dyn Disk,
        config: &StorageConfig,
        descriptor: RunDescriptor,
    ) -> io::Result<Self> {
        let expected_length = descriptor.get_record_offset(descriptor.record_count);
        let header = seal_value(&descriptor, 0);
        let file = match descriptor.get_file_name().map(|name| disk.open_file_read_only(&name)) {
            Some(Ok(file))
                if file.get_length()? == expected_length
                    && file.read_at(0, header.len())? == header =>
            {
                Some(file)
            }
            Some(Err(error)) if error.kind() != io::ErrorKind::NotFound => return Err(error),
            _ => None,
        };
        // This covers the runs of levels 0 and 1, which submissions probe.
        let max_cached_count = 2 * config.merge_fan_in as u64 * config.flush_entry_count;
        let mut cached_buckets = Vec::new();
        if let Some(file) = file.as_ref().filter(|_| descriptor.record_count <= max_cached_count) {
            let length = descriptor.get_bucket_count() * BUCKET_BYTES;
            let bytes = file.read_at(get_bucket_offset(0) as u64, length)?;
            cached_buckets = bytes.as_chunks().0.iter().copied().map(CachedBucket).collect();
        }
        Ok(Self { descriptor, is_damaged: AtomicBool::new(file.is_none()), file, cached_buckets })
    }

    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Reads a byte of the bucket of `hash`. Doing so for several runs in a row overlaps their
    /// cache misses.
    pub fn prefetch_bucket(&self, hash: u64) {
        let bucket_index = select_bucket(hash, self.descriptor.get_bucket_count());
        std::hint::black_box(self.cached_buckets.get(bucket_index).map(|bucket| bucket.0[0]));
    }

    /// Returns whether an intact bucket in memory shows that no record has `hash`.
    pub fn excludes_hash(&self, hash: u64) -> bool {
        let bucket_index = select_bucket(hash, self.descriptor.get_bucket_count());
        let bucket = self.cached_buckets.get(bucket_index).filter(|_| !self.is_damaged());
        (bucket.and_then(|it| Bucket::decode(&it.0, self.descriptor.get_bucket_seed(bucket_index))))
            .is_some_and(|bucket| !bucket.may_contain_hash(hash))
    }

    /// Appends the records with `hash` to `matches`.
    pub fn find_records(&self, hash: u64, matches: &mut Vec<Record>) -> LogResult<()> {
        let file = self.file.as_ref().filter(|_| !self.is_damaged());
        let file = file.ok_or_else(|| self.report_damage())?;
        let bucket_index = select_bucket(hash, self.descriptor.get_bucket_count());
        let bucket = match self.cached_buckets.get(bucket_index) {
            Some(bucket) => self.decode_bucket(&bucket.0, bucket_index)?,
            None => {
                let bytes = file.read_at(get_bucket_offset(bucket_index) as u64, BUCKET_BYTES)?;
                self.decode_bucket(&bytes, bucket_index)?
            }
        };
        if bucket.may_contain_hash(hash) {
            let records = self.read_records(&**file, &[bucket])?;
            matches.extend(records.into_iter().filter(|record| record.hash == hash));
        }
        Ok(())
    }

    /// Returns the records whose hashes are in `hashes`, in order.
    pub fn read_hash_range(&self, hashes: &RangeInclusive<u64>) -> LogResult<Vec<Record>> {
        let file = self.file.as_ref().ok_or_else(|| self.report_damage())?;
        let [first_index, last_index] = [hashes.start(), hashes.end()]
            .map(|hash| select_bucket(*hash, self.descriptor.get_bucket_count()));
        let bucket_range = get_bucket_offset(first_index)..get_bucket_offset(last_index + 1);
        let bytes = self.read_exact(&**file, bucket_range.start as u64..bucket_range.end as u64)?;
        let buckets = bytes.chunks(BUCKET_BYTES).zip(first_index..);
        let buckets = buckets.map(|(bytes, index)| self.decode_bucket(bytes, index));
        let mut records = self.read_records(&**file, &buckets.collect::<LogResult<Vec<_>>>()?)?;
        records.retain(|record| hashes.contains(&record.hash));
        Ok(records)
    }

    /// Reads from the device the share of the run that `positions` have of its positions.
    pub fn verify_share(&self, positions: &RangeInclusive<Position>) -> LogResult<()> {
        let RunDescriptor { first_position, last_position, .. } = self.descriptor;
        let get_first_hash = |position: Position| {
            let index = position.clamp(first_position, last_position + 1).0 - first_position.0;
            (u128::from(index) << 64) / u128::from(last_position.0 + 1 - first_position.0)
        };
        if let Some(file) = self.file.as_ref().filter(|_| *positions.start() <= first_position) {
            file.evict_cache(0..file.get_length()?)?;
            let header = seal_value(&self.descriptor, 0);
            if file.read_at(0, header.len())? != header {
                return Err(self.report_damage());
            }
        }
        let (start, end) =
            (get_first_hash(*positions.start()), get_first_hash(*positions.end() + 1));
        self.read_hash_range(&(start as u64..=(end - 1) as u64)).map(drop)
    }

    /// Evicts the records from the page cache, and keeps the buckets.
    pub fn evict_records(&self) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        file.evict_cache(self.descriptor.get_record_offset(0)..file.get_length()?)
    }

    fn decode_bucket(&self, bytes: &[u8], bucket_index: usize) -> LogResult<Bucket> {
        let seed = self.descriptor.get_bucket_seed(bucket_index);
        Bucket::decode(bytes, seed).ok_or_else(|| self.report_damage())
    }

    /// Reads the records of consecutive `buckets`.
    fn read_records(&self, file: &dyn DiskFile, buckets: &[Bucket]) -> LogResult<Vec<Record>> {
        let first_index = buckets[0].first_record_index;
        let record_count: u64 = buckets.iter().map(|bucket| u64::from(bucket.record_count)).sum();
        let [start, end] = [first_index, first_index + record_count]
            .map(|index| self.descriptor.get_record_offset(index));
        let bytes = self.read_exact(file, start..end)?;
        let mut rest = &bytes[..];
        for bucket in buckets {
            let records;
            (records, rest) = rest.split_at(usize::from(bucket.record_count) * Record::BYTES);
            if compute_checksum(records, 0) != bucket.records_checksum {
                return Err(self.report_damage());
            }
        }
        Ok(bytes.chunks(Record::BYTES).map(Record::decode).collect())
    }

    fn read_exact(&self, file: &dyn DiskFile, range: Range<u64>) -> LogResult<Vec<u8>> {
        let length = (range.end - range.start) as usize;
        let bytes = file.read_at(range.start, length)?;
        if bytes.len() == length { Ok(bytes) } else { Err(self.report_damage()) }
    }

    pub fn report_damage(&self) -> LogError {
        let error = LogError::DamagedRun(self.descriptor.get_positions());
        if !self.is_damaged.swap(true, Ordering::Relaxed) {
            tracing::warn!("{error}");
        }
        error
    }
}

/// Writes a run from records that arrive in hash order.
pub(super) struct RunWriter {
    pub descriptor: RunDescriptor,
    file: Arc<dyn DiskFile>,
    /// The number of buckets written.
    pub bucket_index: usize,
    record_index: u64,
}

impl RunWriter {
    pub fn create(disk: &dyn Disk, descriptor: RunDescriptor) -> io::Result<Self> {
        let file = disk.create_file(&descriptor.get_file_name().expect("a new run has a file"))?;
        file.write_at(0, &seal_value(&descriptor, 0))?;
        Ok(Self { descriptor, file, bucket_index: 0, record_index: 0 })
    }

    /// Returns the hashes of the unwritten buckets below `end_bucket_index`.
    pub fn get_hash_range(&self, end_bucket_index: usize) -> RangeInclusive<u64> {
        let bucket_count = self.descriptor.get_bucket_count() as u128;
        let get_first_hash = |index: usize| ((index as u128) << 64).div_ceil(bucket_count);
        get_first_hash(self.bucket_index) as u64..=(get_first_hash(end_bucket_index) - 1) as u64
    }

    /// Writes and syncs the buckets below `end_bucket_index` from all their sorted `records`.
    pub fn write_buckets(&mut self, end_bucket_index: usize, records: &[Record]) -> io::Result<()> {
        let bucket_count = self.descriptor.get_bucket_count();
        let records_offset = self.descriptor.get_record_offset(self.record_index);
        let mut record_bytes = Vec::with_capacity(records.len() * Record::BYTES);
        let mut bucket_bytes = Vec::new();
        let mut records = records.iter().peekable();
        for bucket_index in self.bucket_index..end_bucket_index {
            let mut bucket = Bucket { first_record_index: self.record_index, ..Bucket::default() };
            let start = record_bytes.len();
            let is_member =
                |record: &&Record| select_bucket(record.hash, bucket_count) == bucket_index;
            while let Some(record) = records.next_if(is_member) {
                let bits = compute_filter_bits(record.hash);
                bucket.filter.iter_mut().zip(bits).for_each(|(word, bit)| *word |= bit);
                record_bytes.extend_from_slice(&record.hash.to_le_bytes());
                record_bytes.extend_from_slice(&record.position.0.to_le_bytes()[..COUNTER_BYTES]);
                self.record_index += 1;
            }
            bucket.record_count = u16::try_from(self.record_index - bucket.first_record_index)
                .expect("keys are distinct and their hashes are uniform");
            bucket.records_checksum = compute_checksum(&record_bytes[start..], 0);
            bucket.encode_into(&mut bucket_bytes, self.descriptor.get_bucket_seed(bucket_index));
        }
        self.file.write_at(get_bucket_offset(self.bucket_index) as u64, &bucket_bytes)?;
        self.file.write_at(records_offset, &record_bytes)?;
        self.bucket_index = end_bucket_index;
        self.file.sync()
    }
}
