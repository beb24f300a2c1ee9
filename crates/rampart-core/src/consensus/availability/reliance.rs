//! Decides whether a server that is short of CPU time leaves its signature checks to other verifiers (Y0).
//!
//! Its own check would take longer than their acknowledgements. That fails if most servers do the
//! same, and overdue batches show it.

use crate::Timestamp;
use crate::consensus::common::View;
use std::time::Duration;

/// The acknowledged batches that make up for one overdue batch.
const OVERDUE_WEIGHT: usize = 8;
/// The limit on that credit in batches for each server. It covers one pause of the rounds.
const MAX_CREDIT_PER_SERVER: usize = 32;
/// The time without reliance after it has failed. Each failure delays batches by three rounds.
const RETRY_DELAY: Duration = Duration::from_secs(300);

/// The outcome of the recently deferred batches.
#[derive(Default)]
pub struct Reliance {
    credit: usize,
    retry_at: Timestamp,
}

impl Reliance {
    /// Returns whether assigned batches are deferred too.
    pub fn is_active(&self, view: &View) -> bool {
        view.cpu_shortage.is_lasting(view.now) && view.now >= self.retry_at
    }

    /// Counts deferred batches that have needed no check, and others that are overdue.
    pub fn observe_batches(&mut self, view: &View, skipped_count: usize, overdue_count: usize) {
        if !self.is_active(view) {
            self.credit = 0;
            return;
        }
        let max_credit = MAX_CREDIT_PER_SERVER * view.get_committee().get_size();
        let credit = (self.credit + skipped_count).min(max_credit);
        match credit.checked_sub(overdue_count * OVERDUE_WEIGHT) {
            Some(credit) => self.credit = credit,
            None => self.retry_at = view.now + RETRY_DELAY,
        }
    }
}
