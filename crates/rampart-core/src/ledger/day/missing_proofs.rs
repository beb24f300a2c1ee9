//! Obtains the proof of every ended day that the store lacks, from a peer or by recomputing it.

use super::{RecordWriter, read_proof, read_seed};
use crate::Timestamp;
use crate::ledger::effects::Effects;
use crate::ledger::job::Work;
use crate::ledger::log::{Log, ignore_corruption};
use crate::ledger::sync::Sources;
use crate::ledger::{DayRecordKey, HaltReason, LedgerConfig, LedgerStore, StoreError};
use crate::protocol::DataRequest;
use rampart_types::day_proof::{DayProof, DayProver};
use rampart_types::{Day, Digest, Federation, ServerIndex};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// The limit on the proofs that are requested at once.
const MAX_REQUESTED_PROOF_COUNT: usize = 32;
/// The time after which a requested proof is also recomputed, in request timeouts.
const FETCH_TIMEOUT_COUNT: u32 = 10;

struct MissingProof {
    day: Day,
    seed: Digest,
    certified_digest: Digest,
    /// Set while the proof is among those that are requested.
    fetch_deadline: Option<Timestamp>,
    /// Whether a fetch has timed out, so that the proof may be recomputed.
    is_overdue: bool,
    /// A proof with `certified_digest` that is not stored yet.
    obtained_proof: Option<DayProof>,
}

/// A proof with the certified digest is stored before its verification, which can take hours.
pub(in crate::ledger) struct MissingProofs {
    federation: Arc<Federation>,
    job_iterations: u64,
    fetch_timeout: Duration,
    /// Each earlier day has a stored or pending proof, or is in `queue`.
    first_unchecked_day: Day,
    /// The first proofs are requested. One that no peer supplies in time moves to the end.
    queue: VecDeque<MissingProof>,
    is_recomputing: bool,
    /// The `day_iterations` of the proof that is being recomputed.
    recomputed_iterations: u64,
}

impl MissingProofs {
    pub fn new(federation: Arc<Federation>, config: &LedgerConfig) -> Self {
        Self {
            federation,
            job_iterations: config.chain_job_iterations.max(1),
            fetch_timeout: config.request_timeout * FETCH_TIMEOUT_COUNT,
            first_unchecked_day: Day(0),
            queue: VecDeque::new(),
            is_recomputing: false,
            recomputed_iterations: 0,
        }
    }

    /// Returns whether `day` has ended and its certified proof is known to be stored.
    pub fn is_stored(&self, day: Day, writer: &RecordWriter) -> bool {
        day < self.first_unchecked_day
            && !writer.is_pending(DayRecordKey::Proof(day))
            && self.queue.iter().all(|missing| missing.day != day)
    }

    /// Returns whether the proofs of all ended days are known to be stored.
    pub fn has_all_proofs(&self, log: &Log, writer: &RecordWriter) -> bool {
        self.queue.is_empty()
            && (0..log.get_served_day().0).all(|day| self.is_stored(Day(day), writer))
    }

    /// Accepts a solicited proof if it has the certified digest.
    pub fn handle_proof(
        &mut self,
        sender: ServerIndex,
        day: Day,
        encoded_proof: &[u8],
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let Some(missing) = self.find_missing(day) else { return };
        match borsh::from_slice::<DayProof>(encoded_proof) {
            Ok(proof) if proof.compute_digest() == missing.certified_digest => {
                missing.obtained_proof = Some(proof);
            }
            _ => sources.exclude_peer(sender, &"day proof lacks the certified digest", effects),
        }
    }

    /// Continues the recomputation, unless it is complete or a peer has supplied the proof.
    pub fn handle_job_result(
        &mut self,
        prover: DayProver,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        self.is_recomputing = false;
        let Some(missing) = self.find_missing(prover.get_day()) else { return Ok(()) };
        match prover.get_proof() {
            None => self.start_job(prover, effects),
            Some(proof) if proof.compute_digest() == missing.certified_digest => {
                tracing::info!(day = %proof.day, "recomputed a day proof that no peer supplied");
                missing.obtained_proof = Some(proof.clone());
            }
            Some(proof) => return Err(HaltReason::InvalidDayProof(proof.day)),
        }
        Ok(())
    }

    /// Finds missing proofs, stores the obtained ones, and requests the others.
    pub fn poll(
        &mut self,
        log: &mut Log,
        writer: &mut RecordWriter,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        if let Some(day) = log.store.take_unreadable_proof_day()
            && self.is_stored(day, writer)
        {
            self.check_day(&*log.store, day)?;
        }
        if self.first_unchecked_day < log.get_served_day()
            && !writer.is_pending(DayRecordKey::Proof(self.first_unchecked_day))
            && self.check_day(&*log.store, self.first_unchecked_day)?
        {
            self.first_unchecked_day = self.first_unchecked_day + 1;
            effects.schedule_poll(effects.now);
        }
        self.store_obtained_proofs(writer)?;
        self.expire_fetch(effects);
        self.start_recomputation(log, effects);
        for missing in self.queue.iter_mut().take(MAX_REQUESTED_PROOF_COUNT) {
            missing.fetch_deadline.get_or_insert(effects.now + self.fetch_timeout);
            if missing.obtained_proof.is_none() {
                let request = DataRequest::DayProof(missing.day);
                sources.request_data(request);
            }
        }
        Ok(())
    }

    /// Queues `day` unless its certified proof is stored. Returns `false` until a corrupt `day_end`
    /// entry is repaired.
    fn check_day(&mut self, store: &dyn LedgerStore, day: Day) -> Result<bool, StoreError> {
        let day_end = ignore_corruption(store.read_day_end(day))?.flatten();
        let Some(certified_digest) = day_end.map(|end| end.certificate.proof_digest) else {
            return Ok(false);
        };
        if read_proof(store, day)?.is_none_or(|proof| proof.compute_digest() != certified_digest) {
            let Some(seed) = read_seed(store, &self.federation.id, day)? else { return Ok(false) };
            self.queue.push_back(MissingProof {
                day,
                seed,
                certified_digest,
                fetch_deadline: None,
                is_overdue: false,
                obtained_proof: None,
            });
        }
        Ok(true)
    }

    /// Passes obtained proofs to `writer` until it is full.
    fn store_obtained_proofs(&mut self, writer: &mut RecordWriter) -> Result<(), HaltReason> {
        while !writer.is_full()
            && let Some(index) = self.queue.iter().position(|it| it.obtained_proof.is_some())
            && let Some(missing) = self.queue.remove(index)
            && let Some(proof) = missing.obtained_proof
        {
            if (proof.day, proof.seed) != (missing.day, missing.seed) {
                return Err(HaltReason::InvalidDayProof(missing.day));
            }
            writer.queue_proof(&proof);
        }
        Ok(())
    }

    /// Moves the first proof to the end of the queue once its fetch has timed out. An obtained
    /// one stays, so that a slow disk limits the requests.
    fn expire_fetch(&mut self, effects: &mut Effects) {
        let is_expired = |missing: &mut MissingProof| {
            missing.obtained_proof.is_none()
                && missing.fetch_deadline.is_some_and(|deadline| effects.check_deadline(deadline))
        };
        let Some(missing) = self.queue.pop_front_if(is_expired) else { return };
        self.queue.push_back(MissingProof { fetch_deadline: None, is_overdue: true, ..missing });
        effects.schedule_poll(effects.now);
    }

    /// Recomputes the earliest overdue proof, unless another recomputation runs.
    fn start_recomputation(&mut self, log: &Log, effects: &mut Effects) {
        let overdue = self.queue.iter().filter(|it| it.is_overdue && it.obtained_proof.is_none());
        if !self.is_recomputing
            && let Some(missing) = overdue.min_by_key(|it| it.day)
            && let Some(state) = log.control.get_state()
        {
            let day_iterations =
                state.find_day_parameters(self.federation.get_parameters(), missing.day).iterations;
            self.recomputed_iterations = day_iterations;
            self.start_job(DayProver::new(missing.day, missing.seed, day_iterations), effects);
        }
    }

    fn start_job(&mut self, prover: DayProver, effects: &mut Effects) {
        let step_count =
            self.job_iterations.min(self.recomputed_iterations - prover.get_completed_steps());
        effects.start_job(Work::Recomputation { prover, step_count });
        self.is_recomputing = true;
    }

    fn find_missing(&mut self, day: Day) -> Option<&mut MissingProof> {
        self.queue.iter_mut().find(|missing| missing.day == day)
    }
}
