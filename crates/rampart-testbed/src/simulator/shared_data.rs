//! One copy of the log and of the decoded batches for all servers of a run without restarts.
//!
//! With a copy each, 400 servers at peak load would fill 5 GB of memory in a simulated second.

use crate::memory_disk::MemoryDisk;
use bytes::Bytes;
use parking_lot::Mutex;
use rampart_core::Context;
use rampart_core::consensus::{PayloadPurpose, VerificationJob, VerificationResult};
use rampart_core::ledger::{
    CertifiedBlock, DayRecordKey, EntryRun, LedgerStore, PendingSync, StoreError,
};
use rampart_storage::{AccountFile, LogStore, Storage, StorageConfig, open_storage};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{
    AccountKey, Batch, BatchHeader, CertifiedState, Day, DayEnd, Digest, Entry, Event, EventKind,
    Federation, Position,
};
use std::{
    collections::{BTreeMap, HashMap},
    ops::RangeInclusive,
    sync::Arc,
};

/// The limit on the chunks that are kept for further readers.
const MAX_CACHED_CHUNK_COUNT: usize = 256;

/// The data that all servers have in common.
pub struct SharedData {
    log: Arc<Mutex<SharedLog>>,
    valid_batches: HashMap<BatchHeader, Arc<Batch>>,
}

/// The longest log of any server.
struct SharedLog {
    storage: Storage,
    /// By the size of the log after any server's block.
    frontiers: HashMap<Position, MerkleFrontier>,
    registrations: HashMap<AccountKey, (Position, Day)>,
    chunks: HashMap<(RangeInclusive<Position>, usize), (Bytes, u64)>,
}

/// One server's prefix of the [`SharedLog`].
struct LogPrefix {
    log: Arc<Mutex<SharedLog>>,
    states: Vec<CertifiedState>,
    /// Holds the server's day records and no entries.
    own_store: LogStore,
}

impl SharedData {
    /// Returns an empty log.
    pub fn new(federation: &Federation) -> Self {
        let (disk, config) = (Arc::new(MemoryDisk::new()), StorageConfig::default());
        let storage = open_storage(disk, federation, AccountFile::default(), &[0; 32], 0, config);
        let log = SharedLog {
            storage: storage.expect("a new disk has no faults"),
            frontiers: HashMap::from([(Position(0), MerkleFrontier::default())]),
            registrations: HashMap::new(),
            chunks: HashMap::new(),
        };
        Self { log: Arc::new(Mutex::new(log)), valid_batches: HashMap::new() }
    }

    /// Returns an empty store whose entries go to the shared log.
    pub fn wrap_store(&self, own_store: LogStore) -> Box<dyn LedgerStore> {
        Box::new(LogPrefix { log: self.log.clone(), states: Vec::new(), own_store })
    }

    /// Runs `job` on the payloads that no server has found valid yet.
    pub fn run_verification(
        &mut self,
        mut job: VerificationJob,
        context: &Context,
    ) -> VerificationResult {
        let (mut batches, mut deferred_batches) = (Vec::new(), Vec::new());
        job.payloads.retain(|(purpose, _)| {
            let PayloadPurpose::Batch(header) = purpose else { return true };
            let batch = self.valid_batches.get(header);
            batches.extend(batch.map(|batch| (*purpose, Some(batch.clone()))));
            batch.is_none()
        });
        job.deferred_payloads.retain(|(header, _)| {
            deferred_batches.extend(self.valid_batches.get(header).cloned());
            !self.valid_batches.contains_key(header)
        });
        let mut result = job.run(context);
        for (purpose, batch) in &result.batches {
            if let (PayloadPurpose::Batch(header), Some(batch)) = (purpose, batch) {
                self.valid_batches.insert(*header, batch.clone());
            }
        }
        result.batches.append(&mut batches);
        result.deferred_batches.append(&mut deferred_batches);
        result
    }
}

impl SharedLog {
    /// Stores the part of `block` that no server has appended yet.
    fn append_suffix(&mut self, block: &CertifiedBlock) -> Result<(), StoreError> {
        let store = &mut self.storage.log_store;
        let head = store.get_head().map(|head| head.certificate.checkpoint);
        if head.is_some_and(|head| {
            head.commit_index >= block.state.certificate.checkpoint.commit_index
        }) {
            return Ok(());
        }
        let log_size = head.map_or(Position(0), |head| head.log_size);
        let stored_count = block.entries.partition_point(|entry| entry.position <= log_size);
        let entries = block.entries[stored_count..].to_vec();
        for entry in &entries {
            let header = entry.get_event().map(Event::get_header);
            if let Some(header) = header.filter(|header| header.kind == EventKind::Registration) {
                self.registrations.entry(header.account).or_insert((entry.position, entry.day));
            }
        }
        let leaf_hashes = block.leaf_hashes[stored_count..].to_vec();
        store.append(&CertifiedBlock { entries, leaf_hashes, state: block.state.clone() })?;
        store.sync()?;
        while self.storage.maintenance.run_step()? {}
        Ok(())
    }
}

impl LogPrefix {
    fn get_size(&self) -> Position {
        self.states.last().map_or(Position(0), |state| state.certificate.checkpoint.log_size)
    }
}

impl LedgerStore for LogPrefix {
    fn install_base(
        &mut self,
        _: &rampart_core::ledger::snapshot::LogBase,
    ) -> Result<(), StoreError> {
        unreachable!("a log without history stores downloads no snapshot")
    }

    fn get_history_stores(&self) -> Option<rampart_core::ledger::sealing::HistoryStores> {
        None
    }

    fn get_head(&self) -> Option<CertifiedState> {
        self.states.last().cloned()
    }

    fn read_frontier(&self) -> Result<Vec<Digest>, StoreError> {
        Ok(self.log.lock().frontiers[&self.get_size()].get_subtree_roots().to_vec())
    }

    fn append(&mut self, block: &CertifiedBlock) -> Result<(), StoreError> {
        let (mut log, size) = (self.log.lock(), block.state.certificate.checkpoint.log_size);
        if !log.frontiers.contains_key(&size) {
            let mut frontier = log.frontiers[&self.get_size()].clone();
            frontier.extend(&block.leaf_hashes);
            log.frontiers.insert(size, frontier);
        }
        self.states.push(block.state.clone());
        log.append_suffix(block)
    }

    fn start_sync(&mut self) -> PendingSync {
        PendingSync(Box::new(|| Ok(())))
    }

    fn complete_sync(&mut self) -> Result<(), StoreError> {
        Ok(())
    }

    fn get_registration_days(&self, accounts: &[AccountKey]) -> Vec<Option<i64>> {
        let (log_size, log) = (self.get_size(), self.log.lock());
        let get_day = |account| {
            let (position, day) = log.registrations.get(account)?;
            (*position <= log_size).then_some(day.0.into())
        };
        accounts.iter().map(get_day).collect()
    }

    fn count_day_registrations(&self) -> u64 {
        let day = self.states.last().map(|head| head.certificate.checkpoint.day);
        let (log_size, log) = (self.get_size(), self.log.lock());
        log.registrations.values().filter(|it| it.0 <= log_size && Some(it.1) == day).count() as u64
    }

    fn is_erased(&self, id: &rampart_types::EventId) -> bool {
        self.own_store.is_erased(id)
    }

    fn set_body_policy(&mut self, policy: rampart_types::BodyPolicy) -> Result<(), StoreError> {
        self.own_store.set_body_policy(policy)
    }

    fn get_body_policy(&self) -> rampart_types::BodyPolicy {
        self.own_store.get_body_policy()
    }

    fn prove_inclusion(
        &self,
        position: Position,
        log_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        self.log.lock().storage.log_store.prove_inclusion(position, log_size)
    }

    fn find_missing_body(&self, first_position: Position) -> Option<Position> {
        self.own_store.find_missing_body(first_position)
    }

    fn set_bodies_missing(
        &mut self,
        positions: &[Position],
        is_missing: bool,
    ) -> Result<(), StoreError> {
        self.own_store.set_bodies_missing(positions, is_missing)
    }

    fn read_encoded_entries(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError> {
        let mut log = self.log.lock();
        let key = (*positions.start()..=self.get_size().min(*positions.end()), max_bytes);
        if !log.chunks.contains_key(&key) {
            if log.chunks.len() == MAX_CACHED_CHUNK_COUNT {
                log.chunks.clear();
            }
            let chunk = log.storage.log_store.read_encoded_entries(key.0.clone(), max_bytes)?;
            log.chunks.insert(key.clone(), chunk);
        }
        Ok(log.chunks[&key].clone())
    }

    fn read_root(&self, size: Position) -> Result<Digest, StoreError> {
        self.log.lock().storage.log_store.read_root(size)
    }

    fn prove_consistency(
        &self,
        old_size: Position,
        new_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        self.log.lock().storage.log_store.prove_consistency(old_size, new_size)
    }

    fn find_state(&self, min_log_size: Position) -> Result<Option<CertifiedState>, StoreError> {
        Ok(self
            .states
            .iter()
            .find(|it| it.certificate.checkpoint.log_size >= min_log_size)
            .cloned())
    }

    fn read_day_end(&self, day: Day) -> Result<Option<DayEnd>, StoreError> {
        let has_ended =
            self.states.last().is_some_and(|head| head.certificate.checkpoint.day > day);
        Ok(self.log.lock().storage.log_store.read_day_end(day)?.filter(|_| has_ended))
    }

    fn read_day_record(&self, key: DayRecordKey) -> Result<Option<Vec<u8>>, StoreError> {
        self.own_store.read_day_record(key)
    }

    fn take_unreadable_proof_day(&mut self) -> Option<Day> {
        self.own_store.take_unreadable_proof_day()
    }

    fn write_day_record(&mut self, key: DayRecordKey, value: &[u8]) -> Result<(), StoreError> {
        self.own_store.write_day_record(key, value)
    }

    fn start_day_record_write(
        &mut self,
        records: BTreeMap<DayRecordKey, Vec<u8>>,
    ) -> Vec<PendingSync> {
        self.own_store.start_day_record_write(records)
    }

    fn read_detached_block(&mut self) -> Result<Option<CertifiedBlock>, StoreError> {
        Ok(None)
    }

    fn find_detached_state(&self) -> Result<Option<CertifiedState>, StoreError> {
        Ok(None)
    }

    fn get_corrupt_ranges(&self) -> Vec<RangeInclusive<Position>> {
        Vec::new()
    }

    fn read_intact_entries(
        &self,
        _: RangeInclusive<Position>,
        _: usize,
    ) -> Result<Vec<EntryRun>, StoreError> {
        Ok(Vec::new())
    }

    fn find_missing_positions(
        &self,
        _: RangeInclusive<Position>,
    ) -> Result<Vec<Position>, StoreError> {
        Ok(Vec::new())
    }

    fn repair_entries(&mut self, _: &[Entry]) -> Result<Vec<Position>, StoreError> {
        Ok(Vec::new())
    }
}
