//! Writes proofs and progress in jobs, so that their fsyncs delay neither execution nor catch-up.

use crate::ledger::effects::Effects;
use crate::ledger::job::Work;
use crate::ledger::{DayRecordKey, LedgerStore};
use rampart_types::day_proof::DayProof;
use std::collections::BTreeMap;

/// The queue length from which no proof of an ended day is added. It bounds the number of fsyncs
/// for which the current day's proof waits.
const MAX_QUEUED_RECORD_COUNT: usize = 4;

/// At most one job is outstanding, so writes of one key do not overtake each other.
#[derive(Default)]
pub(in crate::ledger) struct RecordWriter {
    queued_records: BTreeMap<DayRecordKey, Vec<u8>>,
    /// The keys of the outstanding job.
    writing_keys: Vec<DayRecordKey>,
}

impl RecordWriter {
    /// Returns whether a write of `key` is queued or outstanding.
    pub fn is_pending(&self, key: DayRecordKey) -> bool {
        self.queued_records.contains_key(&key) || self.writing_keys.contains(&key)
    }

    pub fn is_full(&self) -> bool {
        self.queued_records.len() >= MAX_QUEUED_RECORD_COUNT
    }

    pub fn queue_record(&mut self, key: DayRecordKey, value: Vec<u8>) {
        self.queued_records.insert(key, value);
    }

    pub fn queue_proof(&mut self, proof: &DayProof) {
        self.queue_record(DayRecordKey::Proof(proof.day), rampart_types::encode(proof));
    }

    /// Starts the job for the queued records, unless one is outstanding.
    pub fn start_job(&mut self, store: &mut dyn LedgerStore, effects: &mut Effects) {
        if self.writing_keys.is_empty() && !self.queued_records.is_empty() {
            let records = std::mem::take(&mut self.queued_records);
            self.writing_keys = records.keys().copied().collect();
            effects.start_job(Work::DayRecords(store.start_day_record_write(records)));
        }
    }

    /// Notes that the records of the outstanding job are durable.
    pub fn complete_job(&mut self) {
        self.writing_keys.clear();
    }
}
