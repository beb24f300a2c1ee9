//! The two conditions for signing the end of the current day: its chain and its clock (D3).

use super::{RecordWriter, read_proof, read_seed};
use crate::Timestamp;
use crate::ledger::control::DayParameters;
use crate::ledger::effects::Effects;
use crate::ledger::job::Work;
use crate::ledger::{DayRecordKey, LedgerStore, StoreError};
use rampart_types::day_proof::DayProver;
use rampart_types::{Day, Digest, Federation};
use std::{sync::Arc, time::Duration};

/// The jobs of the chain are due at even intervals over this share of `day_min_duration`.
const CHAIN_SCHEDULE_SHARE: f64 = 0.8;
/// A throttled chain runs this many times slower than that schedule.
const THROTTLE_FACTOR: u32 = 4;

pub(in crate::ledger) struct CurrentDay {
    federation: Arc<Federation>,
    job_iterations: u64,
    day: Day,
    /// Those of `day`. The caller sets them before each poll.
    pub parameters: DayParameters,
    /// The chain as of the last completed job. `None` until the seed is read.
    prover: Option<DayProver>,
    /// Jobs are sequential, across days too, so at most one is outstanding.
    is_job_outstanding: bool,
    /// Whether the records of an earlier process wait for their comparison with the day's seed.
    has_unchecked_records: bool,
    /// Set once the whole chain is computed, and its proof is stored or pending.
    proof_digest: Option<Digest>,
    /// What earlier processes counted toward `day_min_duration`.
    inherited_duration: Duration,
    counting_since: Timestamp,
    /// Whether the chain is computed no faster than its schedule (Y0).
    pub is_short_of_cpu_time: bool,
    /// Whether no job starts before `throttled_until` (Y0).
    pub is_throttled: bool,
    throttled_until: Timestamp,
}

impl CurrentDay {
    /// Starts counting `day` from zero.
    pub fn new(federation: Arc<Federation>, job_iterations: u64, day: Day, now: Timestamp) -> Self {
        Self {
            parameters: federation.get_parameters().into(),
            federation,
            job_iterations: job_iterations.max(1),
            day,
            prover: None,
            is_job_outstanding: false,
            has_unchecked_records: false,
            proof_digest: None,
            inherited_duration: Duration::ZERO,
            counting_since: now,
            is_short_of_cpu_time: false,
            is_throttled: false,
            throttled_until: now,
        }
    }

    /// Continues from the progress that an earlier process has stored for this day.
    pub fn resume(&mut self, prover: Option<DayProver>, counted_duration: Duration) {
        (self.prover, self.inherited_duration) = (prover, counted_duration);
        self.has_unchecked_records = true;
    }

    /// Starts `day`, whose preceding `day_end` entry was delivered no later than `now`.
    pub fn start_day(&mut self, day: Day, now: Timestamp) {
        *self = Self {
            is_job_outstanding: self.is_job_outstanding,
            is_short_of_cpu_time: self.is_short_of_cpu_time,
            is_throttled: self.is_throttled,
            ..Self::new(self.federation.clone(), self.job_iterations, day, now)
        };
    }

    pub fn get_day(&self) -> Day {
        self.day
    }

    pub fn get_prover(&self) -> Option<&DayProver> {
        self.prover.as_ref()
    }

    pub fn get_completed_iterations(&self) -> u64 {
        match self.proof_digest {
            Some(_) => self.parameters.iterations,
            None => self.prover.as_ref().map_or(0, DayProver::get_completed_steps),
        }
    }

    /// Returns the counted time, up to `day_min_duration`.
    pub fn get_counted_duration(&self, now: Timestamp) -> Duration {
        let counted = self.inherited_duration + now.saturating_sub(self.counting_since);
        counted.min(self.get_min_duration())
    }

    pub fn handle_job_result(&mut self, prover: DayProver) {
        self.is_job_outstanding = false;
        if prover.get_day() == self.day {
            self.prover = Some(prover);
        }
    }

    /// Advances the chain. Returns the proof's digest once this server may sign it.
    pub fn poll(
        &mut self,
        store: &dyn LedgerStore,
        writer: &mut RecordWriter,
        effects: &mut Effects,
    ) -> Result<Option<Digest>, StoreError> {
        if self.has_unchecked_records {
            self.check_stored_records(store)?;
        }
        if !self.has_unchecked_records && self.proof_digest.is_none() && !self.is_job_outstanding {
            self.advance_chain(store, writer, effects)?;
        }
        if writer.is_pending(DayRecordKey::Proof(self.day)) {
            return Ok(None);
        }
        let remaining = self.get_min_duration().saturating_sub(self.inherited_duration);
        Ok(self.proof_digest.filter(|_| effects.check_deadline(self.counting_since + remaining)))
    }

    /// Keeps the stored progress and proof only if they have the seed that the log gives, because
    /// a resume may have voided another day of this number. A proof from a peer is stored only
    /// after its day has ended.
    fn check_stored_records(&mut self, store: &dyn LedgerStore) -> Result<(), StoreError> {
        let Some(seed) = read_seed(store, &self.federation.id, self.day)? else { return Ok(()) };
        if self.prover.as_ref().is_none_or(|prover| prover.get_seed() != seed) {
            let day_iterations = self.parameters.iterations;
            self.prover = Some(DayProver::new(self.day, seed, day_iterations));
            self.inherited_duration = Duration::ZERO;
        }
        let proof = read_proof(store, self.day)?.filter(|proof| proof.seed == seed);
        self.proof_digest = proof.map(|proof| proof.compute_digest());
        self.has_unchecked_records = false;
        Ok(())
    }

    fn advance_chain(
        &mut self,
        store: &dyn LedgerStore,
        writer: &mut RecordWriter,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let day_iterations = self.parameters.iterations;
        if self.prover.is_none() {
            let seed = read_seed(store, &self.federation.id, self.day)?;
            self.prover = seed.map(|seed| DayProver::new(self.day, seed, day_iterations));
        }
        let Some(prover) = &self.prover else { return Ok(()) };
        if let Some(proof) = prover.get_proof() {
            writer.queue_proof(proof);
            self.proof_digest = Some(proof.compute_digest());
            return Ok(());
        }
        let completed_steps = prover.get_completed_steps();
        if (!self.is_short_of_cpu_time
            || effects.check_deadline(self.get_due_time(completed_steps)))
            && (!self.is_throttled || effects.check_deadline(self.throttled_until))
        {
            let step_count = self.job_iterations.min(day_iterations - completed_steps);
            let due_at = self.get_due_time(completed_steps + step_count / 2);
            effects.start_job(Work::Chain { prover: prover.clone(), step_count, due_at });
            self.is_job_outstanding = true;
            self.throttled_until = effects.now + self.get_duration(step_count) * THROTTLE_FACTOR;
        }
        Ok(())
    }

    /// Returns when the schedule reaches `step_count` iterations.
    fn get_due_time(&self, step_count: u64) -> Timestamp {
        self.counting_since + self.get_duration(step_count).saturating_sub(self.inherited_duration)
    }

    /// Returns the time that the schedule allows for `step_count` iterations.
    fn get_duration(&self, step_count: u64) -> Duration {
        let progress = step_count as f64 / self.parameters.iterations as f64;
        self.get_min_duration().mul_f64(CHAIN_SCHEDULE_SHARE * progress)
    }

    fn get_min_duration(&self) -> Duration {
        Duration::from_millis(self.parameters.min_duration_ms)
    }
}
