//! Admits events, builds this server's batches and proposes them until they are ordered (B1, B4).

mod batch_controller;
mod event_queue;
mod own_batches;
mod recent_bytes;
mod round_clock;
mod verification_backlog;
mod window;

pub use event_queue::QueuedEvent;
pub use recent_bytes::RecentBytes;

use crate::consensus::common::{ConsensusConfig, Effects, ForwardHeader, View};
use crate::{Timestamp, link::TokenBucket};
use batch_controller::BatchController;
use bytes::Bytes;
use event_queue::EventQueue;
use own_batches::OwnBatches;
use rampart_types::{Batch, BatchHeader, CommitIndex, Federation, Round, VerifiedEvent};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// The size of queued events at which submissions are always refused.
pub const MAX_QUEUED_BYTES: usize = 32 << 20;
/// Submissions are refused while the queue exceeds what has left it within this time.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// The rounds that a server may skip before its overdue events all go to relays.
const MAX_SKIPPED_ROUNDS: u64 = 2;

/// A batch for the next vertex.
pub struct ProposedBatch {
    pub batch: Arc<Batch>,
    /// False if an earlier vertex proposed the batch, so that peers hold it or will ask for it.
    pub is_new: bool,
}

/// Selects one of the two queues of own events.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Attempt {
    /// Events that a relay has refused or failed. They go first in own batches.
    Retry,
    /// Events that have not left this server.
    First,
}

/// The events and batches for which this server is responsible.
pub struct Mempool {
    /// Indexed by [`Attempt`].
    queues: [EventQueue; 2],
    /// The bytes that have left the queues, or taken their capacity, within the allowed delay.
    drained: RecentBytes,
    /// Other servers' verified forwards. Their origins remain responsible for them.
    relayed: VecDeque<Bytes>,
    /// The size of `relayed` and of the accepted forwards that await verification.
    relayed_bytes: usize,
    /// Counts the overdue forwards that have displaced own events.
    priority_bucket: TokenBucket,
    own_batches: OwnBatches,
    controller: BatchController,
}

impl Mempool {
    /// Returns an empty mempool.
    pub fn new(config: &ConsensusConfig, federation: &Federation) -> Self {
        Self {
            queues: Default::default(),
            drained: RecentBytes::default(),
            relayed: VecDeque::new(),
            relayed_bytes: 0,
            priority_bucket: TokenBucket::new(0.0),
            own_batches: OwnBatches::default(),
            controller: BatchController::new(config, federation),
        }
    }

    /// Queues events from clients.
    pub fn submit_events(&mut self, view: &View, events: Vec<VerifiedEvent>) {
        let to_queued =
            |event: VerifiedEvent| QueuedEvent { event: (*event).clone(), admitted_at: view.now };
        self.queues[Attempt::First as usize].insert_all(events.into_iter().map(to_queued));
    }

    /// Returns the oldest event of one queue behind at least `skipped_bytes` of others, and its index.
    pub fn find_event(
        &self,
        attempt: Attempt,
        skipped_bytes: usize,
    ) -> Option<(usize, &QueuedEvent)> {
        self.queues[attempt as usize].find_event(skipped_bytes)
    }

    /// Removes events of one queue for a relay: that at `index`, and the next ones up to `max_bytes`.
    pub fn take_events(
        &mut self,
        attempt: Attempt,
        index: usize,
        max_bytes: usize,
    ) -> Vec<QueuedEvent> {
        self.queues[attempt as usize].take_events(index, max_bytes, usize::MAX)
    }

    /// Takes back events that a relay has refused or failed.
    pub fn requeue_events(&mut self, events: Vec<QueuedEvent>) {
        self.queues[Attempt::Retry as usize].insert_all(events);
    }

    /// Counts a verified batch of `size` bytes, of which `forwarded_bytes` are this server's events.
    pub fn observe_batch(&mut self, size: usize, forwarded_bytes: usize) {
        self.controller.observe_verified(size);
        self.drained.add_bytes(forwarded_bytes, self.controller.get_time());
    }

    /// Returns the size of the admitted events that wait for a batch or a relay.
    pub fn get_own_bytes(&self) -> usize {
        self.queues.iter().map(EventQueue::get_byte_count).sum()
    }

    /// Returns the size of the own and relayed events that are in no batch yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.get_own_bytes() + self.relayed_bytes
    }

    /// Returns the size of own events above which submissions must be refused.
    pub fn get_admission_limit(&self, view: &View) -> usize {
        // An idle server has drained nothing, and its window covers only a few short rounds. Below
        // one round of the rate, submissions would be refused before any were forwarded.
        let min_duration = (MAX_QUEUE_DELAY / 2).max(view.timing.get_unloaded_round_duration());
        let min_limit = ((self.get_bytes_per_second() * min_duration.as_secs_f64()) as usize)
            .min(view.context.federation.get_max_batch_bytes());
        let limit =
            (self.drained.get_byte_count() + self.controller.get_batch_bytes(view)).max(min_limit);
        // What a stall admits is a backlog after it, and congestion adds its own delay to the queue's.
        let divisor = match view.timing.is_stalled(view.now) {
            true => 3,
            false => 1 + usize::from(self.controller.is_congested()),
        };
        (limit / divisor).min(MAX_QUEUED_BYTES)
    }

    /// Returns whether the own events exceed half of the admission limit.
    pub fn is_backlogged(&self, view: &View) -> bool {
        2 * self.get_own_bytes() > self.get_admission_limit(view)
    }

    /// Returns the size of the own events that the next batch gets ordered, which is none while
    /// this server skips rounds or its batches pass the GC round.
    pub fn get_next_batch_bytes(&self, view: &View) -> usize {
        let is_effective = view.get_own_round() + MAX_SKIPPED_ROUNDS >= view.get_base_round()
            && self.iter_expired_batches().next().is_none();
        let batch_bytes = if is_effective { self.controller.get_batch_bytes(view) } else { 0 };
        batch_bytes.saturating_sub(self.relayed_bytes)
    }

    /// Returns whether late own batches limit the next ones to less than half of the author rate.
    pub fn is_congested(&self) -> bool {
        self.controller.is_congested()
    }

    /// Returns whether the next vertex would propose a batch.
    pub fn has_work(&self) -> bool {
        self.get_queued_bytes() > 0 || self.own_batches.needs_reproposal()
    }

    /// Returns the rate of own batches that the author rate, the uplink and any congestion allow.
    pub fn get_bytes_per_second(&self) -> f64 {
        self.controller.get_bytes_per_second()
    }

    /// Reserves room for `forward` in the next batch, if it fits `share` of that batch's limits
    /// behind all queued events.
    ///
    /// An overdue forward may also take half of the rate from a backlog of own events. When a surge
    /// fills all relays with their own clients' events, a hot origin could not otherwise save what
    /// it has admitted at its earlier rate.
    pub fn try_reserve_relayed(&mut self, view: &View, forward: ForwardHeader, share: f64) -> bool {
        let round_duration = view.timing.get_active_round_duration();
        let (queued_bytes, batch_time) = (self.get_queued_bytes(), view.now + round_duration);
        let is_spare = queued_bytes + forward.size
            <= self.controller.get_balance(view, batch_time, share)
            && queued_bytes < self.controller.get_uplink_bytes(view, batch_time)
            && queued_bytes < self.controller.get_window_bytes(view, share);
        let round_bytes = (self.get_bytes_per_second() * round_duration.as_secs_f64()) as usize;
        // A server that drains more than its own rate depends on relays itself.
        let own_bytes = self.get_bytes_per_second() * compute_max_queue_delay(view).as_secs_f64();
        self.priority_bucket.set_bytes_per_second(self.get_bytes_per_second() / 2.0, view.now);
        let has_priority = forward.is_overdue
            && self.is_backlogged(view)
            && self.drained.get_byte_count() < own_bytes as usize + round_bytes
            && self.priority_bucket.get_balance(round_bytes / 2, view.now) > 0;
        let fits = (is_spare || has_priority) && !self.own_batches.needs_reproposal();
        if fits && !is_spare {
            self.priority_bucket.spend(forward.size, view.now);
        }
        self.relayed_bytes += if fits { forward.size } else { 0 };
        fits
    }

    /// Fills a reservation of `size` bytes with verified `events`, or cancels it.
    pub fn complete_relayed(&mut self, size: usize, events: Option<Bytes>) {
        match events {
            Some(events) => self.relayed.push_back(events),
            None => self.relayed_bytes -= size,
        }
    }

    /// Updates the limits of batches and of admission. `unverified_bytes` wait for verification.
    pub fn adjust_limits(&mut self, view: &View, unverified_bytes: usize) {
        self.adjust_batch_limits(view);
        if self.controller.detect_backlog(view, unverified_bytes) {
            // The queue has drained into that backlog, at a rate that cannot last.
            self.drained = RecentBytes::default();
        }
        let period = compute_max_queue_delay(view);
        self.drained.expire_samples(self.controller.get_time().saturating_sub(period));
    }

    fn adjust_batch_limits(&mut self, view: &View) {
        let (own_index, quorum) = (view.context.own_index, view.get_committee().get_quorum());
        let is_acknowledged =
            |(round, _): &(Round, _)| view.dag.count_acknowledgers(*round, own_index) >= quorum;
        if let Some((_, header)) = self.own_batches.iter_proposals().rfind(is_acknowledged) {
            self.controller.observe_acknowledged(header);
        }
        self.controller.adjust_limits(view);
    }

    /// Returns the batch for this server's vertex of `round`.
    pub fn take_batch(
        &mut self,
        view: &View,
        effects: &mut Effects,
        round: Round,
    ) -> Option<ProposedBatch> {
        self.adjust_batch_limits(view);
        let max_bytes = self.controller.get_balance(view, view.now, 1.0);
        let is_new = !self.own_batches.needs_reproposal();
        let batch = if is_new {
            let queued_relayed_bytes = self.relayed_bytes;
            let batch = self.build_batch(view, max_bytes)?;
            self.own_batches.add_batch(
                round,
                batch.clone(),
                queued_relayed_bytes - self.relayed_bytes,
            );
            batch
        } else {
            let batch = self.own_batches.repropose_batch(round, max_bytes)?;
            effects.counters.reproposed_batch_count += 1;
            batch
        };
        self.controller.charge_batch(view, batch.header, is_new);
        Some(ProposedBatch { batch, is_new })
    }

    /// Accepted forwards go first, because they fitted behind the own events of that time.
    fn build_batch(&mut self, view: &View, max_bytes: usize) -> Option<Arc<Batch>> {
        let mut bytes = Vec::with_capacity(self.get_queued_bytes().min(max_bytes));
        while let Some(events) = self.relayed.pop_front_if(|it| bytes.len() + it.len() <= max_bytes)
        {
            bytes.extend_from_slice(&events);
        }
        self.relayed_bytes -= bytes.len();
        // Own events can reclaim the capacity of forwards, unless those have had priority.
        let displacing_bytes = if self.is_backlogged(view) { bytes.len() } else { 0 };
        // A window can shrink tenfold after an admission. The work is due anyway, so overdue events
        // exceed it, and later submissions are refused in their place.
        let cutoff = view.now.saturating_sub(compute_max_queue_delay(view));
        let overdue_bytes: usize = self.queues.iter().map(|it| it.count_bytes_before(cutoff)).sum();
        let allowed_bytes = self.controller.get_batch_bytes(view);
        let target_bytes = (allowed_bytes.max(bytes.len() + overdue_bytes).min(max_bytes))
            .min(self.controller.get_uplink_bytes(view, view.now));
        for queue in self.queues.iter_mut().filter(|_| self.relayed.is_empty()) {
            if bytes.len() < target_bytes {
                for queued in
                    queue.take_events(0, target_bytes - bytes.len(), max_bytes - bytes.len())
                {
                    bytes.extend_from_slice(queued.event.as_bytes());
                }
            }
            // Smaller events must not spend the balance for which a large one waits.
            if queue.get_byte_count() > 0 {
                break;
            }
        }
        if bytes.is_empty() {
            return None;
        }
        let drained_bytes = bytes.len().min(allowed_bytes).saturating_sub(displacing_bytes);
        self.drained.add_bytes(drained_bytes, self.controller.get_time());
        let batch = Batch::decode(&view.context.federation.id, bytes.into());
        Some(Arc::new(batch.expect("the bytes are a concatenation of events")))
    }

    /// Releases an own batch that the commit at `commit_index` orders.
    pub fn release_batch(&mut self, commit_index: CommitIndex, header: BatchHeader) {
        // Copies that outlived their batch would expire and be copied in turn, ahead of newer events.
        let copies = self.own_batches.remove_batch(header);
        if !copies.is_empty() {
            self.queues[Attempt::Retry as usize].remove_events(|it| copies.contains(it.as_bytes()));
        }
        self.controller.observe_ordered(commit_index, header);
    }

    /// Records that the ledger has stored the commits up to `stored_index`.
    pub fn observe_stored(&mut self, stored_index: CommitIndex) {
        self.controller.observe_stored(stored_index);
    }

    /// Schedules the unordered batches at or below `gc_round` for another proposal.
    ///
    /// If this server's vertices always arrive below the GC round, no proposal succeeds. So the
    /// events are also queued once more, as overdue ones, which go to relays.
    pub fn expire_batches(&mut self, gc_round: Round) {
        let to_queued = |event| QueuedEvent { event, admitted_at: Timestamp::ZERO };
        let events = self.own_batches.expire_proposals(gc_round).into_iter().map(to_queued);
        self.queues[Attempt::Retry as usize].insert_all(events);
    }

    /// Iterates over the unordered own batches that have passed the GC round, oldest first.
    pub fn iter_expired_batches(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.own_batches.iter_expired()
    }
}

fn compute_max_queue_delay(view: &View) -> Duration {
    MAX_QUEUE_DELAY.max(view.timing.get_active_round_duration() * 2)
}

/// Returns the admission time before which a forward is overdue. A full queue stays below that age.
pub fn compute_overdue_cutoff(view: &View) -> Timestamp {
    view.now.saturating_sub(compute_max_queue_delay(view) * 3 / 2)
}
