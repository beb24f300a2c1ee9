//! Pools payloads across authors, because signature verification is fast only in large batches.
//!
//! Only `f + 1` of a batch's verifiers must check it, because the others may rely on their
//! acknowledgements. That costs three rounds if many servers withhold theirs. A verifier therefore
//! also checks unassigned batches, within a budget of time (B2).

use super::reliance::Reliance;
use super::verifiers::select_verifiers;
use crate::consensus::common::{
    ConsensusConfig, ConsensusOutput, Effects, PayloadPurpose, VerificationJob, View,
};
use crate::{Timestamp, link::TokenBucket};
use bytes::Bytes;
use rampart_types::{Batch, BatchHeader};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// The payload that one job verifies: about 1,000 typical events. A job starts without waiting at
/// twice this size, because about half of its batches are only decoded.
const JOB_BYTES: usize = 256 << 10;
/// The number of live verifiers that are assigned to a batch, as a multiple of `f + 1`.
const VERIFIER_FACTOR: f64 = 1.35;
/// 2^32 divided by the golden ratio. Its multiples are evenly spread for any range of indexes.
const INDEX_MULTIPLIER: u32 = 0x9e37_79b9;
/// The rounds after which a deferred batch is verified although it lacks `f + 1` acknowledgements.
const MAX_DEFERRED_ROUNDS: u32 = 3;
/// The least time between the expected end of a held job and the proposal, for thread wake-ups.
const MIN_PROPOSAL_MARGIN: Duration = Duration::from_millis(4);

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

/// The payloads that wait for a verification job. The author rate and pruning bound their size.
pub struct VerificationPool {
    payloads: VecDeque<QueuedPayload>,
    byte_count: usize,
    /// The pooling delay after the first arrival since the queue was last emptied.
    due_at: Option<Timestamp>,
    /// Until this time, a job that is not full would finish well before the next proposal.
    held_until: Timestamp,
    /// When each running job started.
    job_start_times: VecDeque<Timestamp>,
    max_job_count: usize,
    /// The microseconds of job time, waits for a core included, within which no batch is deferred.
    time_budget: TokenBucket,
    reliance: Reliance,
    /// The job time between the last two proposals, and since the last one.
    job_durations: [Duration; 2],
    /// The decoded batches that wait for `f + 1` acknowledgements, each with the time at which it
    /// is verified after all.
    deferred_batches: Vec<(Timestamp, Arc<Batch>)>,
    proposed_at: Timestamp,
    /// The queued payloads and the running jobs that are left from before `proposed_at`.
    backlog: Backlog,
    /// Whether the backlog had payloads from before the previous proposal too, at `proposed_at`.
    is_backlog_old: bool,
}

impl VerificationPool {
    /// Returns an empty pool.
    pub fn new(config: &ConsensusConfig) -> Self {
        Self {
            payloads: VecDeque::new(),
            byte_count: 0,
            due_at: None,
            held_until: Timestamp::ZERO,
            job_start_times: VecDeque::new(),
            max_job_count: config.verification_job_count,
            time_budget: TokenBucket::new(
                f64::from(config.verification_load_percent) / 100.0 * 1e6,
            ),
            reliance: Reliance::default(),
            job_durations: Default::default(),
            deferred_batches: Vec::new(),
            proposed_at: Timestamp::ZERO,
            backlog: Backlog::default(),
            is_backlog_old: false,
        }
    }

    /// Returns the size of the payloads that wait for a job.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Starts the pooling delay. A batch may be queued later, when its vertex has been verified.
    pub fn observe_arrival(&mut self, view: &View) {
        self.due_at.get_or_insert(view.now + view.timing.get_pooling_delay());
    }

    /// Queues `bytes` for verification.
    pub fn push(&mut self, view: &View, purpose: PayloadPurpose, bytes: Bytes) {
        self.enqueue_payload(view, QueuedPayload { purpose, bytes, is_overdue: false });
    }

    /// Queues a decoded `batch` for verification, whether or not it is assigned to this server.
    pub fn push_overdue(&mut self, view: &View, batch: &Batch) {
        let (purpose, bytes) = (PayloadPurpose::Batch(batch.header), batch.bytes.clone());
        self.enqueue_payload(view, QueuedPayload { purpose, bytes, is_overdue: true });
    }

    fn enqueue_payload(&mut self, view: &View, payload: QueuedPayload) {
        self.observe_arrival(view);
        self.byte_count += payload.bytes.len();
        match payload.purpose {
            PayloadPurpose::Batch(_) => self.payloads.push_back(payload),
            // The origin's timeout is running, and no other server verifies these events yet.
            PayloadPurpose::Forward { .. } => self.payloads.push_front(payload),
        }
    }

    /// Drops the queued batches for which `is_pruned` holds. A server that verifies more slowly
    /// than batches arrive would otherwise queue them without bound.
    pub fn drop_pruned(&mut self, is_pruned: impl Fn(BatchHeader) -> bool) {
        self.payloads.retain(|QueuedPayload { purpose, bytes, .. }| {
            let is_dropped = matches!(purpose, PayloadPurpose::Batch(header) if is_pruned(*header));
            if is_dropped {
                self.byte_count -= bytes.len();
                self.backlog.payload_count = self.backlog.payload_count.saturating_sub(1);
            }
            !is_dropped
        });
    }

    /// Lets payloads accumulate while there is time to verify them before `proposal_due_at`.
    /// Acknowledgements leave only with a vertex, so an earlier result would gain nothing.
    pub fn set_proposal_time(&mut self, view: &View, proposal_due_at: Option<Timestamp>) {
        let interval = view.timing.get_pacing_interval();
        let margin = (interval / 6).max(MIN_PROPOSAL_MARGIN) + self.job_durations[0] * 3 / 2;
        let due_at = proposal_due_at.unwrap_or_default().min(self.proposed_at + interval);
        self.held_until = due_at.saturating_sub(margin);
    }

    /// Notes that this server has proposed a vertex at `now`.
    pub fn observe_proposal(&mut self, now: Timestamp) {
        self.proposed_at = now;
        self.job_durations = [self.job_durations[1], Duration::ZERO];
        self.is_backlog_old = self.backlog.payload_count > 0;
        self.backlog =
            Backlog { payload_count: self.payloads.len(), job_count: self.job_start_times.len() };
    }

    /// Returns until when the next proposal waits for payloads that arrived before the last one.
    /// Rounds would otherwise take the CPU time that those payloads need.
    pub fn get_backlog_deadline(&self, view: &View) -> Timestamp {
        match self.backlog == Backlog::default() {
            true => Timestamp::ZERO,
            false => self.proposed_at + view.timing.get_backlog_timeout(),
        }
    }

    /// Records that a job has finished, and takes the batches that it only decoded.
    pub fn complete_job(&mut self, view: &View, deferred_batches: Vec<Arc<Batch>>) {
        // Jobs may finish in another order, which leaves the sum of their durations unchanged.
        let duration =
            view.now.saturating_sub(self.job_start_times.pop_front().unwrap_or(view.now));
        self.job_durations[1] += duration;
        let max_charge = self.time_budget.get_balance(2 * self.get_round_budget(view), view.now);
        self.time_budget.spend(max_charge.min(duration.as_micros() as usize), view.now);
        self.backlog.job_count = self.backlog.job_count.saturating_sub(1);
        let due_at = view.now + view.timing.get_active_round_duration() * MAX_DEFERRED_ROUNDS;
        self.deferred_batches.extend(deferred_batches.into_iter().map(|batch| (due_at, batch)));
    }

    /// Returns when a job that is not full starts. It never runs beside another job.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        match self.payloads.front().filter(|_| self.job_start_times.is_empty())?.purpose {
            // Peers that overtake this server make it propose before `held_until` in every round.
            PayloadPurpose::Batch(_) if self.is_backlog_old && self.backlog.payload_count > 0 => {
                self.due_at
            }
            PayloadPurpose::Batch(_) => self.due_at.max(Some(self.held_until)),
            // Forwarded events that miss the proposal lose a whole round.
            PayloadPurpose::Forward { .. } => self.due_at,
        }
    }

    /// Returns whether [`Self::review_deferred`] has batches to examine.
    pub fn has_deferred_batches(&self) -> bool {
        !self.deferred_batches.is_empty()
    }

    /// Starts the jobs that are due. Those batches for which `may_skip_signatures` holds are only
    /// decoded. A server that is short of CPU gets to more of them that late, and so keeps up.
    /// Returns the batches in the jobs.
    pub fn start_jobs(
        &mut self,
        view: &View,
        effects: &mut Effects,
        may_skip_signatures: impl Fn(BatchHeader) -> bool,
    ) -> Vec<BatchHeader> {
        let mut headers = Vec::new();
        while (self.byte_count >= 2 * JOB_BYTES && self.job_start_times.len() < self.max_job_count)
            || self.get_deadline().is_some_and(|due_at| due_at <= view.now)
        {
            let checks_unassigned =
                self.time_budget.get_balance(self.get_round_budget(view), view.now) > 0;
            let is_relying = self.reliance.is_active(view);
            let is_checked = |header| match is_relying {
                true => {
                    count_live_verifiers(view, header) <= view.get_committee().get_weak_quorum()
                }
                false => checks_unassigned || is_assigned(view, header),
            };
            let mut job = VerificationJob { payloads: Vec::new(), deferred_payloads: Vec::new() };
            let mut job_bytes = 0;
            self.backlog.job_count += usize::from(self.backlog.payload_count > 0);
            while let Some(payload) = self.payloads.pop_front_if(|_| job_bytes < JOB_BYTES) {
                let QueuedPayload { purpose, bytes, is_overdue } = payload;
                self.byte_count -= bytes.len();
                self.backlog.payload_count = self.backlog.payload_count.saturating_sub(1);
                if let PayloadPurpose::Batch(header) = purpose {
                    headers.push(header);
                }
                match purpose {
                    PayloadPurpose::Batch(header)
                        if may_skip_signatures(header) || !(is_overdue || is_checked(header)) =>
                    {
                        job.deferred_payloads.push((header, bytes));
                    }
                    _ => {
                        job_bytes += bytes.len();
                        job.payloads.push((purpose, bytes));
                    }
                }
            }
            self.due_at.take_if(|_| self.payloads.is_empty());
            self.job_start_times.push_back(view.now);
            effects.push(ConsensusOutput::Verify(job));
        }
        headers
    }

    /// Queues the overdue deferred batches for verification, and returns those for which
    /// `may_skip_signatures` holds.
    pub fn review_deferred(
        &mut self,
        view: &View,
        may_skip_signatures: impl Fn(BatchHeader) -> bool,
    ) -> Vec<Arc<Batch>> {
        let (mut storable_batches, mut overdue_count) = (Vec::new(), 0);
        for (due_at, batch) in std::mem::take(&mut self.deferred_batches) {
            if may_skip_signatures(batch.header) {
                storable_batches.push(batch);
            } else if due_at <= view.now {
                self.push_overdue(view, &batch);
                overdue_count += 1;
            } else {
                self.deferred_batches.push((due_at, batch));
            }
        }
        self.reliance.observe_batches(view, storable_batches.len(), overdue_count);
        storable_batches
    }

    /// Returns the capacity of `time_budget`: its refill in a round, and in at least half a second.
    fn get_round_budget(&self, view: &View) -> usize {
        let seconds = view.timing.get_active_round_duration().as_secs_f64().max(0.5);
        (self.time_budget.get_bytes_per_second() * seconds) as usize
    }
}

/// Returns whether this server is one of the verifiers of `header` that check it in any case.
fn is_assigned(view: &View, header: BatchHeader) -> bool {
    let offset = u32::from_le_bytes(header.digest.0.as_chunks().0[0]);
    let rank =
        offset.wrapping_add(u32::from(view.context.own_index.0).wrapping_mul(INDEX_MULTIPLIER));
    f64::from(rank) / f64::from(u32::MAX) * count_live_verifiers(view, header) as f64
        <= VERIFIER_FACTOR * view.get_committee().get_weak_quorum() as f64
}

/// Returns the number of verifiers of `header` that have a recent vertex, or are this server.
fn count_live_verifiers(view: &View, header: BatchHeader) -> usize {
    let mut live_servers = view.dag.get_authors(view.dag.get_quorum_round() - 2);
    live_servers.insert(view.context.own_index);
    (live_servers & select_verifiers(view.get_committee(), header)).len()
}
