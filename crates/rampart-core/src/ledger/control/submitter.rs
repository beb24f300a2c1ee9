//! Repeats a server's automatic records until the certified state reflects them (M2).

use crate::Timestamp;
use rampart_types::{Digest, Record, encode};
use std::{collections::BTreeMap, time::Duration};

/// The longest wait between two submissions of one record, in first timeouts.
const MAX_TIMEOUT_FACTOR: u32 = 64;

/// Decides when to submit each record that the certified state lacks.
///
/// It tracks no event and stores nothing. The caller derives the missing records from the certified
/// state at each poll, which also covers a lost batch, a restart, a resume and a discarded commit.
pub struct RecordSubmitter {
    first_timeout: Duration,
    /// For the hash of each submitted record: the time of its next submission, and its last timeout.
    retries: BTreeMap<Digest, (Timestamp, Duration)>,
}

impl RecordSubmitter {
    /// `first_timeout` should exceed the time until a submitted event is certified.
    pub fn new(first_timeout: Duration) -> Self {
        Self { first_timeout, retries: BTreeMap::new() }
    }

    /// Returns those of `missing_records` that the caller must sign and submit now, each with a new
    /// nonce. Records must be idempotent, because more than one submission can be ordered.
    pub fn select_due_records(
        &mut self,
        missing_records: impl IntoIterator<Item = Record>,
        now: Timestamp,
    ) -> Vec<Record> {
        let is_due = |record: &Record| {
            let key = Digest::compute_blake3(&encode(record));
            let (retry_at, timeout) = self.retries.entry(key).or_insert((now, Duration::ZERO));
            if now < *retry_at {
                return false;
            }
            *timeout =
                (*timeout * 2).clamp(self.first_timeout, self.first_timeout * MAX_TIMEOUT_FACTOR);
            *retry_at = now + *timeout;
            true
        };
        let due_records = missing_records.into_iter().filter(is_due).collect();
        // A reflected record keeps its timer, so two processes that undo each other's records do
        // so only once in each timeout.
        self.retries.retain(|_, (retry_at, _)| now < *retry_at);
        due_records
    }
}
