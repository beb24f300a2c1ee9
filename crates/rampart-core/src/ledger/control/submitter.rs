//! Repeats a server's automatic records until the certified state reflects them (M2).

use crate::Timestamp;
use rampart_types::{Digest, Position, Record, encode};
use std::{collections::BTreeMap, time::Duration};

/// The longest wait between two submissions of one record, in first timeouts.
const MAX_TIMEOUT_FACTOR: u32 = 64;

/// Decides when to submit each record that the certified state lacks.
///
/// It tracks no event and stores nothing. The caller derives the missing records from the certified
/// state at each poll, which also covers a lost batch, a restart, a resume and a discarded commit.
#[derive(Clone, Debug)]
pub struct RecordSubmitter {
    first_timeout: Duration,
    replay_window: u64,
    /// By the hash of each submitted record.
    retries: BTreeMap<Digest, Retry>,
}

#[derive(Clone, Debug, Default)]
struct Retry {
    due_at: Timestamp,
    timeout: Duration,
    /// That of the last submission, which cannot be ordered once the log has reached it.
    expiry_position: Position,
}

impl RecordSubmitter {
    /// `first_timeout` should exceed the time until a submitted event is certified.
    pub fn new(first_timeout: Duration, replay_window: u64) -> Self {
        Self { first_timeout, replay_window, retries: BTreeMap::new() }
    }

    /// Returns those of `missing_records` that the caller must sign and submit now, each with a new
    /// nonce, to expire one replay window after `log_size`. Records must be idempotent, because more than one submission can be ordered.
    pub fn select_due_records(
        &mut self,
        missing_records: impl IntoIterator<Item = Record>,
        log_size: Position,
        now: Timestamp,
    ) -> Vec<Record> {
        let is_due = |record: &Record| {
            let key = Digest::compute_blake3(&encode(record));
            let retry = self.retries.entry(key).or_default();
            if now >= retry.due_at {
                let max_timeout = self.first_timeout * MAX_TIMEOUT_FACTOR;
                retry.timeout = (retry.timeout * 2).clamp(self.first_timeout, max_timeout);
                retry.due_at = now + retry.timeout;
            } else if log_size < retry.expiry_position {
                return false;
            }
            retry.expiry_position = log_size + self.replay_window;
            true
        };
        let due_records = missing_records.into_iter().filter(is_due).collect();
        // A reflected record keeps its timer, so two processes that undo each other's records do
        // so only once in each timeout.
        self.retries.retain(|_, retry| now < retry.due_at);
        due_records
    }
}
