//! Verifies the stored proofs of ended days that this server has not computed (R3).

use super::{CurrentDay, MissingProofs, read_proof};
use crate::ledger::effects::Effects;
use crate::ledger::job::Work;
use crate::ledger::{HaltReason, LedgerStore, StoreError};
use rampart_types::day_proof::{DayProof, DayProver, SEGMENT_GROUP_SIZE, get_segment_count};
use rampart_types::{Day, Digest};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// The limit on the days from `verified_day` on that are verified at once.
const MAX_OPEN_DAY_COUNT: usize = 32;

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
    unstarted_job_count: usize,
    incomplete_job_count: usize,
}

pub(in crate::ledger) struct PastDays {
    day_iterations: u64,
    max_job_count: usize,
    outstanding_job_count: usize,
    verified_day: Day,
    /// The days from `verified_day` on.
    open_days: VecDeque<OpenDay>,
    /// The digests of the proofs after `open_days` that this process has computed.
    computed_digests: BTreeMap<Day, Digest>,
}

impl PastDays {
    pub fn new(day_iterations: u64, max_job_count: usize, verified_day: Day) -> Self {
        Self {
            day_iterations,
            max_job_count: max_job_count.max(1),
            outstanding_job_count: 0,
            verified_day,
            open_days: VecDeque::new(),
            computed_digests: BTreeMap::new(),
        }
    }

    /// Returns the first day whose proof this server has neither computed nor verified.
    pub fn get_verified_day(&self) -> Day {
        self.verified_day
    }

    /// Exempts the proof of `ended_day` from verification if this server has completed its chain.
    pub fn record_computed_proof(&mut self, ended_day: &CurrentDay) {
        if let Some(proof) = ended_day.get_prover().and_then(DayProver::get_proof) {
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
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        while self.open_days.len() < MAX_OPEN_DAY_COUNT
            && let day = self.verified_day + self.open_days.len() as u32
            && missing_proofs.is_stored(day)
            && let Some(proof) = read_proof(store, day)?
        {
            let is_computed = self.computed_digests.remove(&day) == Some(proof.compute_digest());
            let job_count = if is_computed { 0 } else { get_group_count(self.day_iterations) };
            self.open_days.push_back(OpenDay {
                proof: Arc::new(proof),
                unstarted_job_count: job_count,
                incomplete_job_count: job_count,
            });
        }
        self.start_jobs(effects);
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
                    day_iterations: self.day_iterations,
                    first_segment: day.unstarted_job_count * SEGMENT_GROUP_SIZE,
                }));
            }
        }
    }
}

fn get_group_count(day_iterations: u64) -> usize {
    get_segment_count(day_iterations).div_ceil(SEGMENT_GROUP_SIZE)
}
