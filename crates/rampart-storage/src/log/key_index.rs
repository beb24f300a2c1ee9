//! A log-structured index from 32-byte keys to positions.
//!
//! New records enter a hash table. Each snapshot freezes that table and turns it into a run, and
//! adjacent runs of one level are merged, so each run covers one range of positions.

use super::{
    LogResult,
    run::{Record, Run, RunDescriptor},
};
use crate::{Disk, StorageConfig};
use hashbrown::HashTable;
use parking_lot::RwLock;
use rampart_types::{AccountKey, Day, Entry, EntryContent, EventKind, Position, Verdict};
use siphasher::sip::SipHasher13;
use std::{collections::VecDeque, io, ops::RangeInclusive, sync::Arc};

/// The limit on entries indexed in one hold of the lock that lookups take.
const MAX_ENTRIES_PER_LOCK: usize = 256;

/// Maps entry IDs to positions. It stores only hashes, so the entry must confirm a match.
pub(super) type IdIndex = KeyIndex<0>;
/// Maps registered accounts to their full key and registration day.
pub(super) type AccountIndex = KeyIndex<36>;

/// Returns the key and value under which an entry is indexed, if any.
type KeyExtractor<const N: usize> = fn(&Entry) -> Option<([u8; 32], [u8; N])>;

pub(super) fn extract_id(entry: &Entry) -> Option<([u8; 32], [u8; 0])> {
    Some((entry.get_id().0, []))
}

pub(super) fn extract_registration(entry: &Entry) -> Option<([u8; 32], [u8; 36])> {
    let EntryContent::Event { event, verdict: Verdict::Accepted } = &entry.content else {
        return None;
    };
    let header = event.get_header();
    (header.kind == EventKind::Registration).then(|| {
        let mut value = [0; 36];
        value[..32].copy_from_slice(&header.account.0);
        value[32..].copy_from_slice(&entry.day.0.to_le_bytes());
        (header.account.0, value)
    })
}

pub(super) fn decode_registration(value: &[u8; 36]) -> (AccountKey, Day) {
    (AccountKey(value.as_chunks().0[0]), Day(u32::from_le_bytes(value.as_chunks().0[8])))
}

pub(super) struct KeyIndex<const N: usize> {
    hasher: SipHasher13,
    extract_key: KeyExtractor<N>,
    state: RwLock<IndexState<N>>,
}

struct IndexState<const N: usize> {
    active_table: HashTable<Record<N>>,
    /// One table for each pending snapshot, oldest first.
    frozen_tables: VecDeque<Arc<HashTable<Record<N>>>>,
    /// In position order.
    runs: Arc<[Arc<Run<N>>]>,
}

impl<const N: usize> KeyIndex<N> {
    pub fn open(
        disk: &dyn Disk,
        config: &StorageConfig,
        descriptors: &[RunDescriptor],
        hash_key: &[u8; 16],
        extract_key: KeyExtractor<N>,
    ) -> io::Result<Self> {
        let runs =
            descriptors.iter().map(|descriptor| Run::open(disk, config, *descriptor).map(Arc::new));
        let runs = runs.collect::<io::Result<_>>()?;
        let state = IndexState { active_table: HashTable::new(), frozen_tables: [].into(), runs };
        Ok(Self { hasher: SipHasher13::new_with_key(hash_key), extract_key, state: state.into() })
    }

    /// Returns the records of `entries`.
    pub fn build_records(&self, entries: &[Entry]) -> impl Iterator<Item = Record<N>> {
        entries.iter().filter_map(|entry| {
            let (key, value) = (self.extract_key)(entry)?;
            Some(Record { hash: self.hasher.hash(&key), position: entry.position, value })
        })
    }

    /// Returns whether the value of `record` starts with a key that has the record's hash.
    pub fn is_hash_of_stored_key(&self, record: &Record<N>) -> bool {
        record.value.first_chunk::<32>().is_some_and(|key| self.hasher.hash(key) == record.hash)
    }

    pub fn insert_entries(&self, entries: &[Entry]) {
        let mut records = Vec::new();
        for chunk in entries.chunks(MAX_ENTRIES_PER_LOCK) {
            records.extend(self.build_records(chunk));
            let table = &mut self.state.write().active_table;
            for record in records.drain(..) {
                table.insert_unique(record.hash, record, |record| record.hash);
            }
        }
    }

    /// Returns the records in `positions` whose hash equals that of `key`.
    pub fn find_records(
        &self,
        key: &[u8; 32],
        positions: RangeInclusive<Position>,
    ) -> LogResult<Vec<Record<N>>> {
        let hash = self.hasher.hash(key);
        let mut matches = Vec::new();
        let state = self.state.read();
        for table in state.frozen_tables.iter().map(Arc::as_ref).chain([&state.active_table]) {
            matches.extend(table.iter_hash(hash).filter(|record| record.hash == hash));
        }
        let runs = state.runs.clone();
        drop(state);
        let runs = runs.iter().filter(|run| {
            run.descriptor.first_position <= *positions.end()
                && run.descriptor.last_position >= *positions.start()
        });
        runs.clone().for_each(|run| run.prefetch_bucket(hash));
        for run in runs {
            run.find_records(hash, &mut matches)?;
        }
        matches.retain(|record| positions.contains(&record.position));
        Ok(matches)
    }

    /// Freezes the active table. Its successor gets the same capacity, to avoid rehashing.
    pub fn freeze_table(&self) {
        let new_table = HashTable::with_capacity(self.state.read().active_table.len());
        let mut state = self.state.write();
        let table = std::mem::replace(&mut state.active_table, new_table);
        state.frozen_tables.push_back(Arc::new(table));
    }

    pub fn get_oldest_frozen_table(&self) -> Arc<HashTable<Record<N>>> {
        self.state.read().frozen_tables[0].clone()
    }

    /// Replaces the oldest frozen table by `run`, which is `None` for an empty table.
    pub fn replace_frozen_table(&self, run: Option<Run<N>>) {
        let mut state = self.state.write();
        state.frozen_tables.pop_front();
        state.runs = state.runs.iter().cloned().chain(run.map(Arc::new)).collect();
    }

    /// Replaces adjacent `old_runs` by `new_runs`.
    pub fn replace_runs(&self, old_runs: &[Arc<Run<N>>], new_runs: Vec<Run<N>>) {
        let mut state = self.state.write();
        let mut runs = state.runs.to_vec();
        let start = runs.iter().position(|run| Arc::ptr_eq(run, &old_runs[0]));
        let start = start.expect("only the holder of the maintenance lock replaces runs");
        runs.splice(start..start + old_runs.len(), new_runs.into_iter().map(Arc::new));
        state.runs = runs.into();
    }

    pub fn get_runs(&self) -> Arc<[Arc<Run<N>>]> {
        self.state.read().runs.clone()
    }

    pub fn list_descriptors(&self) -> Vec<RunDescriptor> {
        self.get_runs().iter().map(|run| run.descriptor).collect()
    }
}
