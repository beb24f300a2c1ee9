//! Pools payloads across authors, because signature verification is fast only in large batches.

use super::verification_offload::VerificationOffload;
use super::verification_share::VerificationShare;
use crate::Timestamp;
use crate::consensus::common::{
    ConsensusConfig, ConsensusOutput, Environment, PayloadPurpose, VerificationJob,
};
use crate::consensus::dag::Dag;
use bytes::Bytes;
use rampart_types::{Batch, BatchHeader, Round};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// The payload size at which a job starts without waiting: about 1,000 typical events.
const JOB_BYTES: usize = 256 << 10;
/// The rounds after which a deferred batch is verified although it lacks `f + 1` acknowledgements.
const MAX_DEFERRED_ROUNDS: u32 = 3;
/// How often in a round the deferred batches' acknowledgements are checked.
const REVIEWS_PER_ROUND: u32 = 6;
/// The least time between the expected end of a held job and the proposal, for thread wake-ups.
const MIN_PROPOSAL_MARGIN: Duration = Duration::from_millis(4);
/// The shortest sample of the jobs' load, which keeps one burst from lowering the share.
const MIN_SAMPLE_DURATION: Duration = Duration::from_millis(100);

struct QueuedPayload {
    purpose: PayloadPurpose,
    bytes: Bytes,
    /// Whether this is a deferred batch whose acknowledgements did not arrive in time.
    is_overdue: bool,
}

#[derive(Default, PartialEq, Eq)]
struct Backlog {
    payload_count: usize,
    job_count: usize,
}

/// The payloads that wait for a verification job. The authors' budgets bound their size.
pub struct VerificationPool {
    payloads: VecDeque<QueuedPayload>,
    byte_count: usize,
    /// The batches outside `share`, which the next job only decodes.
    deferred_payloads: Vec<(BatchHeader, Bytes)>,
    due_at: Timestamp,
    /// Until this time, a job that is not full would finish well before the next proposal.
    held_until: Timestamp,
    running_job_count: usize,
    max_job_count: usize,
    share: VerificationShare,
    pub offload: VerificationOffload,
    /// The decoded batches that wait for `f + 1` acknowledgements, each with the time at which it
    /// is verified after all.
    deferred_batches: Vec<(Timestamp, Arc<Batch>)>,
    next_review_at: Timestamp,
    proposed_at: Timestamp,
    /// The queued payloads and the running jobs that are left from before `proposed_at`.
    backlog: Backlog,
    max_round_interval: Duration,
}

impl VerificationPool {
    /// Returns an empty pool.
    pub fn new(config: &ConsensusConfig) -> Self {
        Self {
            payloads: VecDeque::new(),
            byte_count: 0,
            deferred_payloads: Vec::new(),
            due_at: Timestamp::ZERO,
            held_until: Timestamp::ZERO,
            running_job_count: 0,
            max_job_count: config.verification_job_count,
            share: VerificationShare::new(config.verification_load_percent),
            offload: VerificationOffload::default(),
            deferred_batches: Vec::new(),
            next_review_at: Timestamp::ZERO,
            proposed_at: Timestamp::ZERO,
            backlog: Backlog::default(),
            max_round_interval: config.max_round_interval,
        }
    }

    /// Returns the size of the payloads that wait for a job.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Queues `bytes` for verification.
    pub fn push(&mut self, environment: &Environment, purpose: PayloadPurpose, bytes: Bytes) {
        self.start_pooling(environment);
        if matches!(purpose, PayloadPurpose::Batch(_)) {
            self.offload.observe_batch(bytes.len());
        }
        match purpose {
            PayloadPurpose::Batch(header)
                if !self.share.contains(environment.view.context.own_index, &header) =>
            {
                self.deferred_payloads.push((header, bytes));
            }
            _ => self.enqueue_payload(QueuedPayload { purpose, bytes, is_overdue: false }),
        }
    }

    fn start_pooling(&mut self, environment: &Environment) {
        if self.payloads.is_empty() && self.deferred_payloads.is_empty() {
            self.due_at = environment.view.now + environment.view.timing.get_pooling_delay();
        }
    }

    fn enqueue_payload(&mut self, payload: QueuedPayload) {
        self.byte_count += payload.bytes.len();
        match payload.purpose {
            PayloadPurpose::Batch(_) => self.payloads.push_back(payload),
            // The origin's timeout is running, and no other server verifies these events yet.
            PayloadPurpose::Forward { .. } => self.payloads.push_front(payload),
        }
    }

    /// Lets payloads accumulate while there is time to verify them before `proposal_due_at`.
    /// Acknowledgements leave only with a vertex, so an earlier result would gain nothing.
    pub fn set_proposal_time(
        &mut self,
        environment: &Environment,
        proposal_due_at: Option<Timestamp>,
    ) {
        let interval = environment.view.timing.get_pacing_interval();
        let margin = (interval / 6).max(MIN_PROPOSAL_MARGIN)
            + self.share.estimate_busy_time(interval) * 3 / 2;
        let due_at = proposal_due_at.unwrap_or_default().min(self.proposed_at + interval);
        self.held_until = due_at.saturating_sub(margin);
    }

    /// Notes that this server has proposed `round` at `now`.
    pub fn observe_proposal(&mut self, round: Round, now: Timestamp) {
        self.offload.observe_proposal(round);
        self.proposed_at = now;
        self.backlog =
            Backlog { payload_count: self.payloads.len(), job_count: self.running_job_count };
    }

    /// Returns until when the next proposal waits for payloads that arrived before the last one.
    /// Rounds would otherwise take the CPU time that those payloads need.
    pub fn get_backlog_deadline(&self) -> Timestamp {
        match self.backlog == Backlog::default() {
            true => Timestamp::ZERO,
            false => self.proposed_at + self.max_round_interval,
        }
    }

    /// Records that a job has finished, and takes the batches that it only decoded.
    pub fn complete_job(&mut self, environment: &Environment, deferred_batches: Vec<Arc<Batch>>) {
        let now = environment.view.now;
        self.share.observe_jobs(self.running_job_count, now);
        self.running_job_count = self.running_job_count.saturating_sub(1);
        self.backlog.job_count = self.backlog.job_count.saturating_sub(1);
        if !deferred_batches.is_empty() {
            let due_at =
                now + environment.view.timing.get_active_round_duration() * MAX_DEFERRED_ROUNDS;
            self.deferred_batches.extend(deferred_batches.into_iter().map(|batch| (due_at, batch)));
            self.next_review_at = now;
        }
    }

    /// Returns when [`Self::start_jobs`] or a review has work without a further input.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        let review_at = (!self.deferred_batches.is_empty()).then_some(self.next_review_at);
        self.get_job_deadline().into_iter().chain(review_at).min()
    }

    /// Returns when a job that is not full starts. It never runs beside another job.
    fn get_job_deadline(&self) -> Option<Timestamp> {
        match self.payloads.front().map(|payload| payload.purpose) {
            _ if self.running_job_count > 0 => None,
            None if self.deferred_payloads.is_empty() => None,
            None | Some(PayloadPurpose::Batch(_)) => Some(self.due_at.max(self.held_until)),
            // Forwarded events that miss the proposal lose a whole round.
            Some(PayloadPurpose::Forward { .. }) => Some(self.due_at),
        }
    }

    /// Starts the jobs that are due.
    ///
    /// A server that is short of CPU gets to some batches only when `is_acknowledged` holds for
    /// them. It then skips their signatures, which are most of its work, and so keeps up.
    pub fn start_jobs(
        &mut self,
        environment: &mut Environment,
        is_acknowledged: impl Fn(&Dag, &BatchHeader) -> bool,
    ) {
        self.share.observe_jobs(self.running_job_count, environment.view.now);
        while (self.byte_count >= JOB_BYTES && self.running_job_count < self.max_job_count)
            || self.get_job_deadline().is_some_and(|due_at| due_at <= environment.view.now)
        {
            let mut deferred_payloads = std::mem::take(&mut self.deferred_payloads);
            let (mut payloads, mut job_bytes) = (Vec::new(), 0);
            self.backlog.job_count += usize::from(self.backlog.payload_count > 0);
            while let Some(payload) = self.payloads.pop_front_if(|_| job_bytes < JOB_BYTES) {
                let QueuedPayload { purpose, bytes, is_overdue } = payload;
                self.byte_count -= bytes.len();
                self.backlog.payload_count = self.backlog.payload_count.saturating_sub(1);
                match purpose {
                    PayloadPurpose::Batch(header)
                        if is_acknowledged(&environment.view.dag, &header) =>
                    {
                        deferred_payloads.push((header, bytes));
                    }
                    _ => {
                        self.share.observe_deferrals(0, usize::from(is_overdue));
                        job_bytes += bytes.len();
                        payloads.push((purpose, bytes));
                    }
                }
            }
            self.running_job_count += 1;
            let job = VerificationJob { payloads, deferred_payloads };
            environment.effects.push(ConsensusOutput::Verify(job));
        }
    }

    /// Returns whether the periodic call of [`Self::review_deferred`] is due.
    pub fn is_review_due(&self, now: Timestamp) -> bool {
        now >= self.next_review_at
    }

    /// Adapts the share, queues the overdue deferred batches for verification, and returns those
    /// for which `is_acknowledged` holds: an honest server has verified their signatures.
    pub fn review_deferred(
        &mut self,
        environment: &mut Environment,
        is_acknowledged: impl Fn(&Dag, &BatchHeader) -> bool,
    ) -> Vec<Arc<Batch>> {
        let (dag, now) = (&environment.view.dag, environment.view.now);
        let round_duration = environment.view.timing.get_active_round_duration();
        self.next_review_at = now + round_duration / REVIEWS_PER_ROUND;
        self.share.observe_jobs(self.running_job_count, now);
        self.share.adjust_percent(
            round_duration.max(MIN_SAMPLE_DURATION),
            environment.get_committee().get_weak_quorum(),
            self.offload.compute_percent(environment.get_committee().get_size()),
            || dag.get_authors(dag.get_quorum_round() - 2).len(),
        );
        let acknowledged =
            self.deferred_batches.extract_if(.., |(_, batch)| is_acknowledged(dag, &batch.header));
        let acknowledged: Vec<_> = acknowledged.map(|(_, batch)| batch).collect();
        let overdue = self.deferred_batches.extract_if(.., |(due_at, _)| *due_at <= now);
        for (_, batch) in overdue.collect::<Vec<_>>() {
            self.start_pooling(environment);
            let (purpose, bytes) = (PayloadPurpose::Batch(batch.header), batch.bytes.clone());
            self.enqueue_payload(QueuedPayload { purpose, bytes, is_overdue: true });
        }
        self.share.observe_deferrals(acknowledged.len(), 0);
        environment.effects.counters.unverified_batch_count += acknowledged.len() as u64;
        acknowledged
    }
}
