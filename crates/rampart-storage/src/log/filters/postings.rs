//! The postings of a complete segment: a hash table from a term to the stripes that hold it.
//!
//! The file has one slot for each bucket, and then the records in bucket order.
//!
//! | Part | Layout |
//! |---|---|
//! | Slot | `first_record: u32`, `record_count: u32`, and the checksum of those records |
//! | Record | The low 16 bits of a term, and `stripe_index: u16` |

use crate::{DiskFile, checksum::compute_checksum};
use std::{ops::Range, sync::Arc};

/// A segment with more stripes has no postings. The default sizes give it at most 542.
pub(super) const MAX_STRIPE_COUNT: u64 = 1 << 16;
/// A lookup reads about 512 bytes, and finds a false stripe in one of 512 segments.
const ENTRIES_PER_BUCKET: u64 = 128;
const SLOT_BYTES: usize = 12;
const RECORD_BYTES: usize = 4;

fn count_buckets(entry_count: u64) -> u64 {
    entry_count.div_ceil(ENTRIES_PER_BUCKET)
}

fn find_bucket(term: u32, entry_count: u64) -> u64 {
    (u64::from(term) * count_buckets(entry_count)) >> 32
}

/// The postings of a segment of `entry_count` entries.
pub(super) struct PostingsFile {
    pub file: Arc<dyn DiskFile>,
    pub entry_count: u64,
}

impl PostingsFile {
    fn get_slot_offset(&self, term: u32) -> u64 {
        find_bucket(term, self.entry_count) * SLOT_BYTES as u64
    }

    /// Returns the file offsets and the checksum of the records in the bucket of `term`.
    fn read_slot(&self, term: u32) -> Option<(Range<u64>, u32)> {
        let slot = self.file.read_at(self.get_slot_offset(term), SLOT_BYTES).ok()?;
        let fields: [[u8; 4]; 3] = slot.as_chunks().0.try_into().ok()?;
        let [first_record, record_count, checksum] = fields.map(u32::from_le_bytes);
        // An entry has three terms.
        (u64::from(record_count) <= 3 * self.entry_count).then_some(())?;
        let offset = count_buckets(self.entry_count) * SLOT_BYTES as u64
            + u64::from(first_record) * RECORD_BYTES as u64;
        Some((offset..offset + u64::from(record_count) * RECORD_BYTES as u64, checksum))
    }

    /// Announces the first read of [`Self::read_stripes`].
    pub fn prefetch_slot(&self, term: u32) {
        let offset = self.get_slot_offset(term);
        self.file.prefetch_range(offset..offset + SLOT_BYTES as u64);
    }

    /// Waits for that read, and announces the second.
    pub fn prefetch_bucket(&self, term: u32) {
        if let Some((offsets, _)) = self.read_slot(term) {
            self.file.prefetch_range(offsets);
        }
    }

    /// Returns the ascending stripes that may hold `term`, or `None` if its bucket is damaged.
    pub fn read_stripes(&self, seed: u64, term: u32) -> Option<Vec<u64>> {
        let (bucket, (offsets, checksum)) =
            (find_bucket(term, self.entry_count), self.read_slot(term)?);
        let bytes =
            self.file.read_at(offsets.start, (offsets.end - offsets.start) as usize).ok()?;
        (compute_checksum(&bytes, seed ^ bucket) == checksum).then_some(())?;
        let records = bytes.as_chunks().0.iter().map(|record| u32::from_le_bytes(*record));
        let records = records.filter(|record| *record as u16 == term as u16);
        let mut stripes: Vec<_> = records.map(|record| u64::from(record >> 16)).collect();
        stripes.sort_unstable();
        stripes.dedup();
        Some(stripes)
    }
}

/// Holds `term << 16 | stripe_index` for each term of each stripe.
#[derive(Default)]
pub(super) struct PostingsBuilder(Vec<u64>);

impl PostingsBuilder {
    pub fn add_stripe(&mut self, stripe_index: u64, terms: impl Iterator<Item = u32>) {
        self.0.extend(terms.map(|term| u64::from(term) << 16 | stripe_index));
    }

    pub fn encode(mut self, entry_count: u64, seed: u64) -> Vec<u8> {
        self.0.sort_unstable();
        self.0.dedup();
        let (mut slots, mut records) =
            (Vec::new(), Vec::with_capacity(self.0.len() * RECORD_BYTES));
        let mut keys = self.0.iter().map(|key| ((key >> 16) as u32, *key as u16)).peekable();
        for bucket in 0..count_buckets(entry_count) {
            let start = records.len();
            while let Some((term, stripe_index)) =
                keys.next_if(|(term, _)| find_bucket(*term, entry_count) == bucket)
            {
                records.extend([term as u16, stripe_index].map(u16::to_le_bytes).as_flattened());
            }
            let [first_record, record_count] =
                [start, records.len() - start].map(|length| (length / RECORD_BYTES) as u32);
            let checksum = compute_checksum(&records[start..], seed ^ bucket);
            slots.extend(
                [first_record, record_count, checksum].map(u32::to_le_bytes).as_flattened(),
            );
        }
        [slots, records].concat()
    }
}
