//! A log-structured index from entry IDs to positions (G5).
//!
//! New records enter a hash table. Each flush freezes that table and turns it into a run, and
//! adjacent runs of one level are merged, so each run covers one range of positions. The index
//! stores only hashes, so the entry must confirm a match.

mod compactor;
mod run;

pub(crate) use compactor::{IndexCompactor, Progress};

use crate::error::{LogError, LogResult};
use crate::{Disk, StorageConfig};
use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashTable;
use parking_lot::RwLock;
use rampart_types::{Entry, EventId, Position};
pub(crate) use run::Record;
use run::{Run, RunDescriptor, is_run_file_name};
use siphasher::sip::SipHasher13;
use std::{collections::VecDeque, io, ops::RangeInclusive, sync::Arc};

/// The limit on entries indexed in one hold of the lock that lookups take.
const MAX_ENTRIES_PER_LOCK: usize = 256;

/// The index, as the manifest lists it.
#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct IndexDescriptor {
    /// The key of the hash by which runs are sorted.
    hash_key: [u8; 16],
    next_file_number: u64,
    runs: Vec<RunDescriptor>,
}

impl IndexDescriptor {
    pub fn new(hash_key: [u8; 16]) -> Self {
        Self { hash_key, next_file_number: 0, runs: Vec::new() }
    }

    /// Returns whether `name` is the file of a run that the index does not have.
    pub fn is_obsolete_file(&self, name: &str) -> bool {
        is_run_file_name(name)
            && !self.runs.iter().any(|run| run.get_file_name().as_deref() == Some(name))
    }
}

pub(crate) struct IdIndex {
    hasher: SipHasher13,
    state: RwLock<IndexState>,
}

struct IndexState {
    active_table: HashTable<Record>,
    /// One table for each pending flush, oldest first.
    frozen_tables: VecDeque<Arc<HashTable<Record>>>,
    /// In position order.
    runs: Arc<[Arc<Run>]>,
}

impl IdIndex {
    pub fn open(
        disk: &dyn Disk,
        config: &StorageConfig,
        descriptor: &IndexDescriptor,
    ) -> io::Result<Self> {
        let runs = descriptor.runs.iter().map(|run| Run::open(disk, config, *run).map(Arc::new));
        let runs = runs.collect::<io::Result<_>>()?;
        let state = IndexState { active_table: HashTable::new(), frozen_tables: [].into(), runs };
        Ok(Self { hasher: SipHasher13::new_with_key(&descriptor.hash_key), state: state.into() })
    }

    pub fn build_records(&self, entries: &[Entry]) -> impl Iterator<Item = Record> {
        (entries.iter())
            .map(|it| Record { hash: self.hasher.hash(&it.get_id().0), position: it.position })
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

    /// Returns those of `positions` whose entry may have `id`.
    pub fn find_candidates(
        &self,
        id: &EventId,
        positions: RangeInclusive<Position>,
    ) -> LogResult<Vec<Position>> {
        let hash = self.hasher.hash(&id.0);
        let mut matches = Vec::new();
        let state = self.state.read();
        for table in state.frozen_tables.iter().map(Arc::as_ref).chain([&state.active_table]) {
            matches.extend(table.iter_hash(hash).filter(|record| record.hash == hash));
        }
        let runs = state.runs.clone();
        drop(state);
        let runs = select_overlapping_runs(&runs, &positions);
        runs.iter().for_each(|run| run.prefetch_bucket(hash));
        for run in runs {
            run.find_records(hash, &mut matches)?;
        }
        Ok(matches.iter().map(|it| it.position).filter(|it| positions.contains(it)).collect())
    }

    /// Returns `false` for each query for which memory alone shows that [`Self::find_candidates`] finds
    /// nothing. One table or run is probed at a time, so the CPU overlaps the cache misses.
    pub fn probe_filters(&self, queries: &[(EventId, RangeInclusive<Position>)]) -> Vec<bool> {
        let hashes: Vec<_> = queries.iter().map(|(id, _)| self.hasher.hash(&id.0)).collect();
        let mut results = vec![false; queries.len()];
        let state = self.state.read();
        for table in state.frozen_tables.iter().map(Arc::as_ref).chain([&state.active_table]) {
            for (may_exist, hash) in results.iter_mut().zip(&hashes) {
                *may_exist |= table.find(*hash, |record| record.hash == *hash).is_some();
            }
        }
        let runs = state.runs.clone();
        drop(state);
        let first = queries.iter().map(|(_, positions)| *positions.start()).min();
        for run in select_overlapping_runs(&runs, &(first.unwrap_or_default()..=Position(u64::MAX)))
        {
            hashes.iter().for_each(|hash| run.prefetch_bucket(*hash));
            for ((may_exist, hash), (_, positions)) in results.iter_mut().zip(&hashes).zip(queries)
            {
                *may_exist |= run.descriptor.last_position >= *positions.start()
                    && run.descriptor.first_position <= *positions.end()
                    && !run.excludes_hash(*hash);
            }
        }
        results
    }

    /// Verifies a part of each run that overlaps `positions`. Consecutive calls cover whole runs, and
    /// a damaged one is rebuilt.
    pub fn verify_runs(&self, positions: &RangeInclusive<Position>) -> LogResult<()> {
        for run in select_overlapping_runs(&self.get_runs(), positions) {
            match run.verify_share(positions) {
                Err(LogError::DamagedRun(_)) => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Freezes the active table. Its successor gets the same capacity, to avoid rehashing.
    pub fn freeze_table(&self) {
        let new_table = HashTable::with_capacity(self.state.read().active_table.len());
        let mut state = self.state.write();
        let table = std::mem::replace(&mut state.active_table, new_table);
        state.frozen_tables.push_back(Arc::new(table));
    }

    /// Replaces the oldest frozen table by `run`, which is `None` for an empty table.
    fn replace_frozen_table(&self, run: Option<Run>) {
        let mut state = self.state.write();
        state.frozen_tables.pop_front();
        state.runs = state.runs.iter().cloned().chain(run.map(Arc::new)).collect();
    }

    /// Replaces adjacent `old_runs` by `new_runs`.
    fn replace_runs(&self, old_runs: &[Arc<Run>], new_runs: Vec<Run>) {
        let mut state = self.state.write();
        let mut runs = state.runs.to_vec();
        let start = runs.iter().position(|run| Arc::ptr_eq(run, &old_runs[0]));
        let start = start.expect("only the compactor replaces runs");
        runs.splice(start..start + old_runs.len(), new_runs.into_iter().map(Arc::new));
        state.runs = runs.into();
    }

    fn get_runs(&self) -> Arc<[Arc<Run>]> {
        self.state.read().runs.clone()
    }
}

fn select_overlapping_runs<'a>(
    runs: &'a [Arc<Run>],
    positions: &RangeInclusive<Position>,
) -> &'a [Arc<Run>] {
    let runs = &runs[runs.partition_point(|it| it.descriptor.last_position < *positions.start())..];
    &runs[..runs.partition_point(|it| it.descriptor.first_position <= *positions.end())]
}
