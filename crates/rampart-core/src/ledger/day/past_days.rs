//! Verifies the stored proofs of ended days that this server has not computed (R3).

use super::{MissingProofs, RecordWriter, read_proof};
use crate::ledger::effects::Effects;
use crate::ledger::job::Work;
use crate::ledger::{HaltReason, LedgerStore, StoreError};
use rampart_types::day_proof::{DayProof, SEGMENT_GROUP_SIZE, get_segment_count};
use rampart_types::{Day, Digest};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// The limit on the days from `verified_day` on that are verified at once.
const MAX_OPEN_DAY_COUNT: usize = 32;
/// The limit on the computed proofs that wait for the verification of earlier days.
const MAX_COMPUTED_DIGEST_COUNT: usize = 4096;

/// Verifies one group of a proof's segments.
#[derive(Debug)]
pub(in crate::ledger) struct SegmentsJob {
    proof: Arc<DayProof>,
    day_iterations: u64,
    first_segment: usize,
}

#[derive(Debug)]
pub(in crate::ledger) struct SegmentsResult {
    day: Day,
    is_valid: bool,
}

impl SegmentsJob {
    pub fn get_iteration_count(&self) -> u64 {
        self.day_iterations / get_group_count(self.day_iterations) as u64
    }

    pub fn run(self) -> SegmentsResult {
        let segments = self.first_segment..self.first_segment + SEGMENT_GROUP_SIZE;
        let is_valid = self.proof.verify_segments(self.day_iterations, segments).is_ok();
        SegmentsResult { day: self.proof.day, is_valid }
    }
}

struct OpenDay {
    proof: Arc<DayProof>,
    day_iterations: u64,
    unstarted_job_count: usize,
    incomplete_job_count: usize,
}

pub(in crate::ledger) struct PastDays {
    max_job_count: usize,
    outstanding_job_count: usize,
    /// Whether no job starts, because the server is short of CPU time (Y0).
    pub is_paused: bool,
    verified_day: Day,
    /// The days from `verified_day` on.
    open_days: VecDeque<OpenDay>,
    /// The digests of the proofs after `open_days` that this process has computed.
    computed_digests: BTreeMap<Day, Digest>,
}

impl PastDays {
    pub fn new(max_job_count: usize, verified_day: Day) -> Self {
        Self {
            max_job_count: max_job_count.max(1),
            outstanding_job_count: 0,
            is_paused: false,
            verified_day,
            open_days: VecDeque::new(),
            computed_digests: BTreeMap::new(),
        }
    }

    /// Returns the first day whose proof this server has neither computed nor verified.
    pub fn get_verified_day(&self) -> Day {
        self.verified_day
    }

    /// Exempts `proof` from verification, unless [`MAX_COMPUTED_DIGEST_COUNT`] others are exempt.
    pub fn record_computed_proof(&mut self, proof: &DayProof) {
        if self.computed_digests.len() < MAX_COMPUTED_DIGEST_COUNT {
            self.computed_digests.insert(proof.day, proof.compute_digest());
        }
    }

    pub fn handle_job_result(&mut self, result: SegmentsResult) -> Result<(), HaltReason> {
        self.outstanding_job_count -= 1;
        if !result.is_valid {
            return Err(HaltReason::InvalidDayProof(result.day));
        }
        self.open_days[(result.day.0 - self.verified_day.0) as usize].incomplete_job_count -= 1;
        Ok(())
    }

    /// Starts the jobs for further stored proofs, and advances `verified_day`.
    pub fn poll(
        &mut self,
        store: &dyn LedgerStore,
        missing_proofs: &MissingProofs,
        writer: &RecordWriter,
        get_day_iterations: impl Fn(Day) -> u64,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        while self.open_days.len() < MAX_OPEN_DAY_COUNT
            && let day = self.verified_day + self.open_days.len() as u32
            && missing_proofs.is_stored(day, writer)
            && let Some(proof) = read_proof(store, day)?
        {
            let is_computed = self.computed_digests.remove(&day) == Some(proof.compute_digest());
            let day_iterations = get_day_iterations(day);
            let job_count = if is_computed { 0 } else { get_group_count(day_iterations) };
            self.open_days.push_back(OpenDay {
                proof: Arc::new(proof),
                day_iterations,
                unstarted_job_count: job_count,
                incomplete_job_count: job_count,
            });
        }
        if !self.is_paused {
            self.start_jobs(effects);
        }
        while self.open_days.pop_front_if(|day| day.incomplete_job_count == 0).is_some() {
            self.verified_day = self.verified_day + 1;
            effects.schedule_poll(effects.now);
        }
        Ok(())
    }

    fn start_jobs(&mut self, effects: &mut Effects) {
        for day in &mut self.open_days {
            while day.unstarted_job_count > 0 && self.outstanding_job_count < self.max_job_count {
                day.unstarted_job_count -= 1;
                self.outstanding_job_count += 1;
                effects.start_job(Work::Segments(SegmentsJob {
                    proof: day.proof.clone(),
                    day_iterations: day.day_iterations,
                    first_segment: day.unstarted_job_count * SEGMENT_GROUP_SIZE,
                }));
            }
        }
    }
}

fn get_group_count(day_iterations: u64) -> usize {
    get_segment_count(day_iterations).div_ceil(SEGMENT_GROUP_SIZE)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::day_proof::DayProver;

    #[test]
    fn computed_digests_are_bounded_while_an_earlier_day_is_unverified() {
        let mut past_days = PastDays::new(1, Day(0));
        for day in 1..=2 * MAX_COMPUTED_DIGEST_COUNT as u32 {
            let mut prover = DayProver::new(Day(day), Digest::default(), 1);
            prover.advance(1);
            past_days.record_computed_proof(prover.get_proof().unwrap());
        }
        assert_eq!(past_days.computed_digests.len(), MAX_COMPUTED_DIGEST_COUNT);
    }
}
