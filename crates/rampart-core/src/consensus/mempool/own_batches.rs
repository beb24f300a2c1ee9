//! Builds this server's batches and proposes them until they are ordered (B1, B4).

use super::backlog::BacklogLimit;
use super::congestion::{CongestionLimit, get_judged_rounds, lacks_acknowledgements};
use super::event_queue::{EventQueue, QueuedEvent};
use super::link_budget::LinkBudget;
use super::queue_limit::{MAX_QUEUED_BYTES, PERIODS_PER_DELAY, QueueLimit};
use crate::Timestamp;
use crate::consensus::availability::{WasteBudget, WithholdingBudget, compute_window_allowance};
use crate::consensus::committer::OrderedCommit;
use crate::consensus::common::{ConsensusConfig, Environment};
use crate::consensus::relay::{ForwardHeader, RelayQueue};
use rampart_types::{Batch, CommitIndex, Committee, Round, VerifiedEvent};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

/// The shortest waiting time of the oldest event at which submissions are refused.
const MIN_OVERLOAD_DELAY: Duration = Duration::from_millis(750);
/// The number of failed relays after which an event waits for this server's own batch although
/// such batches have lately passed the GC round. Otherwise one failure suffices.
const MAX_RELAY_FAILURES: u8 = 4;
/// The number of times that a batch passes the GC round unordered before its events are forwarded too.
const FORWARDING_EXPIRY_COUNT: u32 = 2;

/// An own batch that no commit has ordered.
struct UnorderedBatch {
    batch: Arc<Batch>,
    expiry_count: u32,
}

/// A batch for the next vertex.
pub struct ProposedBatch {
    pub batch: Arc<Batch>,
    /// False if an earlier vertex proposed the batch, so that peers hold it or will ask for it.
    pub is_new: bool,
}

/// The events and batches for which this server is responsible.
pub struct Mempool {
    /// Events that may be forwarded.
    pub queue: EventQueue,
    queue_limit: QueueLimit,
    /// The oldest events that relays have failed or kept refusing.
    unforwardable: EventQueue,
    pub relayed: RelayQueue,
    /// The size of this server's own events in its last batch.
    last_own_bytes: usize,
    unordered: BTreeMap<Round, UnorderedBatch>,
    /// Own batches that passed the GC round unordered.
    expired: VecDeque<UnorderedBatch>,
    pub link_budget: LinkBudget,
    congestion_limit: CongestionLimit,
    pub backlog_limit: BacklogLimit,
    pub waste_budget: WasteBudget,
    pub withholding_budget: WithholdingBudget,
}

impl Mempool {
    /// Returns an empty mempool.
    pub fn new(config: &ConsensusConfig, committee: Committee) -> Self {
        Self {
            queue: EventQueue::default(),
            queue_limit: QueueLimit::default(),
            unforwardable: EventQueue::default(),
            relayed: RelayQueue::new(committee),
            last_own_bytes: 0,
            unordered: BTreeMap::new(),
            expired: VecDeque::new(),
            link_budget: LinkBudget::new(config),
            congestion_limit: CongestionLimit::default(),
            backlog_limit: BacklogLimit::default(),
            waste_budget: WasteBudget::new(committee),
            withholding_budget: WithholdingBudget::default(),
        }
    }

    /// Queues events from clients.
    pub fn submit(&mut self, environment: &Environment, events: Vec<VerifiedEvent>) {
        self.queue_limit.add_admitted(events.iter().map(|event| event.as_bytes().len()).sum());
        let to_queued = |event: VerifiedEvent| QueuedEvent {
            event: (*event).clone(),
            admitted_at: environment.view.now,
            failure_count: 0,
        };
        self.queue.insert_all(events.into_iter().map(to_queued).collect());
    }

    /// Takes back events that a relay refused or failed. Refusals are normal under load, so only an
    /// event that is old by then waits for an own batch. Without that, a few relays that refuse
    /// in turn could keep it out of this server's own batches indefinitely.
    pub fn requeue(&mut self, environment: &Environment, events: Vec<QueuedEvent>) {
        let max_age = compute_overload_delay(environment) * 3 / 4;
        let has_expired_batch = self.has_expired_batch();
        let needs_own_batch = |queued: &QueuedEvent| match has_expired_batch {
            true => queued.failure_count >= MAX_RELAY_FAILURES,
            false => {
                queued.failure_count > 0 || queued.admitted_at + max_age < environment.view.now
            }
        };
        let (unforwardable, forwardable) = events.into_iter().partition(needs_own_batch);
        self.unforwardable.insert_all(unforwardable);
        self.queue.insert_all(forwardable);
        // After a stall many events have failed, and this server's batches alone would need minutes.
        let max_bytes = self.get_target_batch_bytes(environment);
        self.queue.insert_all(self.unforwardable.take_newest_above(max_bytes));
    }

    fn has_expired_batch(&self) -> bool {
        !self.expired.is_empty()
            || self.unordered.values().any(|unordered| unordered.expiry_count > 0)
    }

    /// Returns the size of the admitted events that wait for a batch or a relay.
    pub fn get_own_bytes(&self) -> usize {
        self.queue.get_byte_count() + self.unforwardable.get_byte_count()
    }

    /// Returns the size of the events that are in no batch yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.get_own_bytes() + self.relayed.get_byte_count()
    }

    /// Returns whether the next vertex would propose a batch.
    pub fn has_work(&self) -> bool {
        self.get_queued_bytes() > 0 || !self.expired.is_empty()
    }

    /// Returns whether submissions must be refused. Limiting the waiting time rather than only the
    /// size keeps the backlog short at any drain rate. An event that a relay has failed is old for
    /// another reason, and does not count.
    pub fn is_overloaded(&self, environment: &Environment) -> bool {
        let max_delay = compute_overload_delay(environment)
            * self.queue_limit.get_max_period_count()
            / PERIODS_PER_DELAY;
        let is_backlogged = self.is_delayed(environment, max_delay)
            || self.get_own_bytes() > self.queue_limit.get_max_bytes();
        self.get_queued_bytes() >= MAX_QUEUED_BYTES
            || is_backlogged && self.get_own_bytes() > 2 * self.get_target_batch_bytes(environment)
    }

    /// Adapts the limit of the queue to its drain rate, and the size of batches to the uplink and
    /// the CPU. See [`BacklogLimit::adjust_limit`] for the other arguments.
    pub fn adjust_limits(
        &mut self,
        environment: &Environment,
        unverified_bytes: usize,
        is_fetching: bool,
    ) {
        let period = compute_overload_delay(environment) / PERIODS_PER_DELAY;
        if self.backlog_limit.get_bytes(environment).or(self.congestion_limit.get_bytes()).is_some()
        {
            self.queue_limit.end_transient_delay();
        }
        self.queue_limit.adjust_limit(
            (environment.view.now, environment.get_base_round()),
            period * 7 / 8,
            self.get_own_bytes(),
            self.is_delayed(environment, period),
        );
        self.link_budget.adjust_rate(environment);
        self.backlog_limit.adjust_limit(environment, period, unverified_bytes, is_fetching);
    }

    fn is_delayed(&self, environment: &Environment, max_delay: Duration) -> bool {
        let oldest_admission = self.queue.get_oldest_unfailed_admission();
        oldest_admission.is_some_and(|admitted_at| admitted_at + max_delay < environment.view.now)
    }

    /// Returns the batch size that the uplink and the author budget sustain in every round.
    pub fn get_target_batch_bytes(&self, environment: &Environment) -> usize {
        let uplink_bytes = self.link_budget.get_sustained_batch_bytes(environment);
        self.get_max_round_bytes(environment).min(uplink_bytes).max(1)
    }

    /// Like [`Self::get_target_batch_bytes`], for a server that no congestion, backlog or waste limits.
    fn get_nominal_batch_bytes(&self, environment: &Environment) -> usize {
        let author_bytes = environment.view.context.federation.get_author_bytes_per_round();
        self.link_budget.get_sustained_batch_bytes(environment).min(author_bytes).max(1)
    }

    /// Returns the presumed size of a relay's full batch. This server's own is smaller, because its
    /// forwards take a part of its uplink.
    pub fn get_relay_batch_bytes(&self, environment: &Environment) -> usize {
        let author_bytes = environment.view.context.federation.get_author_bytes_per_round();
        self.link_budget.get_peer_batch_bytes(environment).min(author_bytes).max(1)
    }

    /// Counts the commits up to `executed_index` as executed.
    pub fn observe_executed(&mut self, executed_index: CommitIndex) {
        self.backlog_limit.observe_executed(executed_index);
        self.waste_budget.observe_executed(executed_index);
    }

    /// Takes a forward for the next batch, or refuses it. Unless the origin `is_eligible`, it gets
    /// no capacity. This server's own clients come first: their usual bytes are reserved.
    pub fn try_accept_forward(
        &mut self,
        environment: &mut Environment,
        header: ForwardHeader,
        is_single_event: bool,
        is_eligible: bool,
    ) -> bool {
        let target_bytes = self.get_target_batch_bytes(environment);
        let proposal_time =
            environment.view.now + environment.view.timing.get_active_round_duration() / 2;
        let balance = self.link_budget.get_batch_balance(environment, target_bytes, proposal_time);
        // Half a batch of the balance is left for a burst of own events.
        let batch_bytes =
            balance.saturating_sub(target_bytes / 2).min(self.get_max_round_bytes(environment));
        let is_relaying = is_eligible
            && self.expired.is_empty()
            && self.waste_budget.allows_relaying(environment)
            && !self.link_budget.is_downlink_full(environment);
        let own_bytes = self.get_own_bytes().max(self.last_own_bytes);
        let capacity = if is_relaying { batch_bytes.saturating_sub(own_bytes) } else { 0 };
        // A single large event exceeds every capacity, and goes to a relay with little else to send.
        let allows_oversized = is_single_event && capacity > target_bytes / 2;
        self.relayed.try_accept(environment, header, capacity, allows_oversized)
    }

    /// Returns the batch for this server's vertex of `round`.
    pub fn take_batch(
        &mut self,
        environment: &mut Environment,
        round: Round,
    ) -> Option<ProposedBatch> {
        self.adjust_congestion_limit(environment, round);
        let (own_index, budget_bytes) =
            (environment.view.context.own_index, self.waste_budget.get_own_budget(environment));
        let allowance = compute_window_allowance(environment, round, own_index, budget_bytes)
            .min(self.withholding_budget.get_own_allowance());
        let is_new = self.expired.is_empty();
        let unordered = if is_new {
            let batch = self.build_batch(environment, allowance);
            self.relayed.refuse_verified(environment);
            UnorderedBatch { batch: batch?, expiry_count: 0 }
        } else {
            let expired =
                self.expired.pop_front_if(|expired| expired.batch.bytes.len() <= allowance)?;
            environment.effects.counters.reproposed_batch_count += 1;
            expired
        };
        self.withholding_budget.charge_own_batch(unordered.batch.bytes.len());
        let proposed = ProposedBatch { batch: unordered.batch.clone(), is_new };
        self.unordered.insert(round, unordered);
        Some(proposed)
    }

    /// Releases the own batches that `commit` orders.
    pub fn release_ordered(&mut self, environment: &Environment, commit: &OrderedCommit) {
        let byte_count = commit.batches.iter().map(|batch| batch.header.size as usize).sum();
        self.backlog_limit.observe_ordered(commit.index, byte_count);
        self.waste_budget.observe_ordered(commit);
        for ordered in
            commit.batches.iter().filter(|batch| batch.author == environment.view.context.own_index)
        {
            self.unordered.retain(|_, unordered| unordered.batch.header != ordered.header);
        }
    }

    /// Schedules the unordered batches at or below `gc_round` for another proposal.
    ///
    /// If this server's vertices always arrive below the GC round, no proposal succeeds. So the
    /// events are also queued once more, as old ones, which makes the forwarder send them to relays.
    pub fn expire_batches(&mut self, gc_round: Round) {
        let retained = self.unordered.split_off(&(gc_round + 1));
        for mut expired in std::mem::replace(&mut self.unordered, retained).into_values() {
            expired.expiry_count = expired.expiry_count.saturating_add(1);
            if expired.expiry_count == FORWARDING_EXPIRY_COUNT {
                let to_queued =
                    |event| QueuedEvent { event, admitted_at: Timestamp::ZERO, failure_count: 1 };
                self.queue
                    .insert_all(expired.batch.events.iter().cloned().map(to_queued).collect());
            }
            self.expired.push_back(expired);
        }
    }

    /// Returns the author budget of one round, or the lowest limit below it.
    fn get_max_round_bytes(&self, environment: &Environment) -> usize {
        let author_bytes = self.waste_budget.get_own_budget(environment);
        let limits = [
            self.congestion_limit.get_bytes(),
            self.backlog_limit.get_bytes(environment),
            self.withholding_budget.get_own_limit(),
        ];
        limits.into_iter().flatten().fold(author_bytes, usize::min)
    }

    /// Updates the congestion limit for the proposal in `round`.
    fn adjust_congestion_limit(&mut self, environment: &Environment, round: Round) {
        let judged = self.unordered.range(get_judged_rounds(round)).next_back();
        if judged.is_some_and(|(round, _)| lacks_acknowledgements(environment, *round)) {
            let sizes = self.unordered.values().map(|unordered| unordered.batch.bytes.len());
            self.congestion_limit.decrease_bytes(sizes.max().unwrap_or(0));
        } else {
            let author_bytes = environment.view.context.federation.get_author_bytes_per_round();
            self.congestion_limit.increase_bytes(author_bytes);
        }
    }

    /// Returns the size of the overdue own events that the uplink and the author budget allow.
    ///
    /// The congestion and backlog limits do not hold these back. They can fall a hundredfold after
    /// an event's admission, and the work is due anyway, so they act through admission instead.
    fn get_overdue_capacity(&self, environment: &Environment) -> usize {
        let cutoff = environment.view.now.saturating_sub(compute_overload_delay(environment));
        let overdue_bytes =
            self.queue.count_bytes_before(cutoff) + self.unforwardable.count_bytes_before(cutoff);
        if overdue_bytes == 0 || self.has_expired_batch() {
            return 0;
        }
        let author_bytes = environment.view.context.federation.get_author_bytes_per_round();
        let target_bytes = self.get_nominal_batch_bytes(environment);
        let balance =
            self.link_budget.get_batch_balance(environment, target_bytes, environment.view.now);
        overdue_bytes.min(balance).min(author_bytes)
    }

    fn build_batch(&mut self, environment: &Environment, allowance: usize) -> Option<Arc<Batch>> {
        let target_bytes = self.get_target_batch_bytes(environment);
        let balance =
            self.link_budget.get_batch_balance(environment, target_bytes, environment.view.now);
        let limited_capacity = balance.min(self.get_max_round_bytes(environment));
        let capacity = limited_capacity.max(self.get_overdue_capacity(environment)).min(allowance);
        if capacity == 0 {
            return None;
        }
        let mut bytes = Vec::new();
        // Only the first item may exceed the capacity. While it exceeds the allowance too, the
        // batch stays empty, so that the allowance recovers.
        let get_limit =
            |size: usize| if size == 0 { allowance } else { capacity.saturating_sub(size) };
        let append_events = |bytes: &mut Vec<u8>, queue: &mut EventQueue| {
            for queued in
                queue.take_oldest(capacity.saturating_sub(bytes.len()), get_limit(bytes.len()))
            {
                bytes.extend_from_slice(queued.event.as_bytes());
            }
        };
        append_events(&mut bytes, &mut self.unforwardable);
        if bytes.is_empty() && self.unforwardable.get_byte_count() > 0 {
            return None;
        }
        // Forwards were accepted only for spare capacity, and go first unless an own event has
        // missed a batch already.
        let max_delay = environment.view.timing.get_active_round_duration() * 5 / 4;
        let oldest_admission = self.queue.get_oldest_admission();
        if oldest_admission
            .is_some_and(|admitted_at| admitted_at + max_delay < environment.view.now)
        {
            append_events(&mut bytes, &mut self.queue);
        }
        let mut relayed_bytes = 0;
        while let Some(events) = self.relayed.pop_verified(environment, get_limit(bytes.len())) {
            relayed_bytes += events.bytes.len();
            bytes.extend_from_slice(&events.bytes);
        }
        append_events(&mut bytes, &mut self.queue);
        self.queue_limit
            .discount_drained(bytes.len().min(capacity).saturating_sub(limited_capacity));
        self.last_own_bytes = bytes.len() - relayed_bytes;
        if bytes.is_empty() {
            return None;
        }
        self.link_budget.charge_sent_batch(environment, bytes.len());
        let batch = Batch::decode(&environment.view.context.federation.id, bytes.into());
        Some(Arc::new(batch.expect("the bytes are a concatenation of events")))
    }
}

/// Returns the waiting time of the oldest event at which submissions are refused.
fn compute_overload_delay(environment: &Environment) -> Duration {
    (environment.view.timing.get_active_round_duration() * 4).max(MIN_OVERLOAD_DELAY)
}
