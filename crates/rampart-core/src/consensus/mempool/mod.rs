//! Admits events, builds this server's batches and proposes them until they are ordered (B1, B4).

mod admission;
mod batch_controller;
mod batch_index;
mod duplicates;
mod event_queue;
mod handover;
mod link_rates;
mod own_batches;
mod recent_bytes;
mod round_clock;
mod verification_backlog;
mod window;

pub use admission::MAX_QUEUED_BYTES;
pub use batch_index::IndexedBatch;
pub use duplicates::DuplicateFilter;
pub use event_queue::QueuedEvent;
pub use link_rates::LinkRates;
pub use recent_bytes::RecentBytes;

use crate::consensus::common::{ConsensusConfig, Effects, ForwardHeader, View};
use crate::{Timestamp, link::TokenBucket};
use admission::{AdmissionLimit, MAX_COMMIT_DELAY, WaitingBytes, compute_queue_delay};
use batch_controller::BatchController;
use bytes::Bytes;
use event_queue::EventQueue;
use own_batches::OwnBatches;
use rampart_types::{
    Batch, BatchHeader, CommitIndex, Event, Federation, MAX_EVENT_BYTES, Round, VerifiedEvent,
};
use std::{collections::VecDeque, sync::Arc, time::Duration};

/// The share of the author's burst that forwards beyond their origin's reservation may fill. They
/// still get all the rate that the others leave.
const UNRESERVED_SHARE: f64 = 0.7;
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

/// The claim of a forward on the next batch of its relay.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ForwardPriority {
    /// Within its origin's reservation.
    Reserved,
    /// May fill [`UNRESERVED_SHARE`].
    Unreserved,
    /// Its origin has no reservation, unlike others. It gets their spare rate, but no burst (U4).
    NewOrigin,
}

/// The events and batches for which this server is responsible.
pub struct Mempool {
    /// Indexed by [`Attempt`].
    queues: [EventQueue; 2],
    pub duplicates: DuplicateFilter,
    admission: AdmissionLimit,
    /// The size of all events from clients since the start.
    submitted_bytes: u64,
    /// The size of those that a batch already held, for [`Self::take_burst_refund`].
    refunded_bytes: usize,
    /// Other servers' verified forwards. Their origins remain responsible for them.
    relayed: VecDeque<Bytes>,
    /// The size of `relayed` and of the accepted forwards that await verification.
    relayed_bytes: usize,
    /// Counts the forwards that have displaced own events.
    priority_bucket: TokenBucket,
    own_batches: OwnBatches,
    controller: BatchController,
    gc_depth: u64,
}

impl Mempool {
    /// Returns an empty mempool. `hash_seed` is secret.
    pub fn new(config: &ConsensusConfig, federation: &Federation, hash_seed: u64) -> Self {
        Self {
            queues: Default::default(),
            duplicates: DuplicateFilter::new(hash_seed),
            admission: AdmissionLimit::default(),
            submitted_bytes: 0,
            refunded_bytes: 0,
            relayed: VecDeque::new(),
            relayed_bytes: 0,
            priority_bucket: TokenBucket::new(0.0),
            own_batches: OwnBatches::default(),
            controller: BatchController::new(config, federation),
            gc_depth: federation.get_parameters().gc_depth,
        }
    }

    /// Queues events from clients.
    pub fn submit_events(&mut self, view: &View, events: Vec<VerifiedEvent>) {
        self.submitted_bytes += events.iter().map(|it| it.as_bytes().len() as u64).sum::<u64>();
        let events = events.iter().map(|event| QueuedEvent::new(Event::clone(event), view.now));
        let new_events = events.filter(|queued| {
            let is_diverted = self.duplicates.try_divert(queued);
            self.refunded_bytes += if is_diverted { queued.get_size() } else { 0 };
            !is_diverted
        });
        self.queues[Attempt::First as usize].insert_all(new_events);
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
    /// The result is empty if batches hold them all.
    pub fn take_events(
        &mut self,
        attempt: Attempt,
        index: usize,
        max_bytes: usize,
    ) -> Vec<QueuedEvent> {
        let try_divert = |queued: &_| self.duplicates.try_divert(queued);
        self.queues[attempt as usize].take_events(index, max_bytes, usize::MAX, try_divert)
    }

    /// Takes back events that a relay has refused or failed. Those that are too late anyway take
    /// turns, because a very slow server never learns that a relay has saved the oldest.
    pub fn requeue_events(&mut self, view: &View, events: Vec<QueuedEvent>) {
        let cutoff = view.now.saturating_sub(MAX_COMMIT_DELAY);
        let limit_age =
            |it: QueuedEvent| QueuedEvent { admitted_at: it.admitted_at.max(cutoff), ..it };
        self.queues[Attempt::Retry as usize].insert_all(events.into_iter().map(limit_age));
    }

    /// Counts a verified batch of `size` bytes, of which `forwarded_bytes` are this server's events.
    pub fn observe_batch(&mut self, size: usize, forwarded_bytes: usize) {
        self.controller.observe_verified(size);
        self.admission.add_drained(forwarded_bytes, &self.controller);
        self.admission.add_verified(size, &self.controller);
    }

    /// Returns the size of the admitted events that wait for a batch or a relay.
    pub fn get_own_bytes(&self) -> usize {
        self.queues.iter().map(EventQueue::get_byte_count).sum()
    }

    /// Returns the size of the own and relayed events that are in no batch yet.
    pub fn get_queued_bytes(&self) -> usize {
        self.get_own_bytes() + self.relayed_bytes
    }

    /// Returns the size of waiting own events above which submissions must be refused.
    pub fn get_admission_limit(&self) -> usize {
        self.admission.get_limit_bytes()
    }

    /// Returns the size that all events from clients since the start may reach.
    pub fn get_max_submitted_bytes(&self) -> u64 {
        self.submitted_bytes + self.admission.get_free_burst_bytes() as u64
    }

    /// Returns whether retried events have taken a quarter of a burst since it last returned true. They
    /// take no room, so the API must learn the new [`Self::get_max_submitted_bytes`] within the round.
    pub fn take_burst_refund(&mut self) -> bool {
        let is_due = self.refunded_bytes > self.admission.get_free_burst_bytes() / 4;
        if is_due {
            self.refunded_bytes = 0;
        }
        is_due
    }

    /// Returns whether submissions must be refused.
    pub fn is_overloaded(&self) -> bool {
        self.admission.is_overloaded()
    }

    /// Returns whether the queues of all servers probably hold the backlog of a pause.
    pub fn is_recovering(&self, view: &View) -> bool {
        self.admission.is_recovering(view, &self.controller)
    }

    /// Returns whether the own events exceed half of the admission limit.
    pub fn is_backlogged(&self) -> bool {
        self.admission.get_fill_ratio() > 0.5
    }

    /// Updates [`Self::is_overloaded`]. Relays have not proposed `unproposed_bytes` of own events, and
    /// have got `late_bytes` of those late.
    pub fn update_admission(&mut self, view: &View, unproposed_bytes: usize, late_bytes: usize) {
        let own_bytes = self.get_own_bytes();
        // Overdue events leave the queue past closed windows, so an empty queue proves no capacity.
        // A copied batch may never be ordered, and its events count as queued or forwarded.
        let excess_bytes = if self.own_batches.has_copied_batch() {
            0
        } else {
            self.controller.get_excess_bytes()
        };
        let waiting = WaitingBytes {
            delayed: own_bytes + late_bytes + excess_bytes,
            total: own_bytes + unproposed_bytes,
        };
        self.admission.update_limit(view, &self.controller, waiting);
    }

    /// Returns the size of the own events that the next batch gets ordered, which is none while
    /// this server skips rounds or its batches pass the GC round.
    pub fn get_next_batch_bytes(&self, view: &View) -> usize {
        let batch_bytes =
            if self.are_batches_ordered(view) { self.controller.get_batch_bytes(view) } else { 0 };
        batch_bytes.saturating_sub(self.relayed_bytes)
    }

    /// Returns false while this server skips rounds or its batches pass the GC round.
    pub fn are_batches_ordered(&self, view: &View) -> bool {
        view.get_own_round() + MAX_SKIPPED_ROUNDS >= view.get_base_round()
            && self.iter_expired_batches().next().is_none()
    }

    /// Returns whether late own batches limit the next ones to less than half of the author rate.
    pub fn is_congested(&self) -> bool {
        self.controller.is_congested()
    }

    /// Returns whether the next vertex would propose a batch.
    pub fn has_work(&self) -> bool {
        self.get_queued_bytes() > 0 || self.own_batches.needs_reproposal()
    }

    /// Returns the rate of own batches that the author rate and the uplink allow.
    pub fn get_max_bytes_per_second(&self) -> f64 {
        self.controller.get_max_bytes_per_second()
    }

    /// Returns the rate that any congestion also allows.
    pub fn get_bytes_per_second(&self) -> f64 {
        self.controller.get_bytes_per_second()
    }

    /// Reserves room for `forward` in the next batch, if it fits behind all queued events.
    ///
    /// A reserved forward may also pass the own events that are a round younger, with up to
    /// half of the rate. A backlog then drains oldest first, wherever it was admitted. Within the same
    /// half, one that is too late anyway passes closed windows, so that those censor no slow origin.
    pub fn try_reserve_relayed(
        &mut self,
        view: &View,
        forward: ForwardHeader,
        priority: ForwardPriority,
    ) -> bool {
        let is_reserved = priority == ForwardPriority::Reserved;
        let round_duration = view.timing.get_active_round_duration();
        let batch_time = view.now + round_duration;
        let age = Duration::from_millis(forward.age_ms.into());
        let is_late = age >= MAX_COMMIT_DELAY;
        // The largest event can exceed the unreserved share of a full bucket.
        let may_fill = is_reserved || is_late && forward.size > MAX_EVENT_BYTES / 2;
        let share = if may_fill { 1.0 } else { UNRESERVED_SHARE };
        // A forward can exceed the uplink's whole burst, so it needs at most half of that.
        let min_uplink_bytes = match self.controller.is_uplink_contended(view.now) {
            true => forward.size.min(self.controller.compute_uplink_burst(view) / 2),
            false => 0,
        };
        let fits_buckets = |queued_bytes: usize| {
            let uplink_bytes = if queued_bytes > 0 { min_uplink_bytes } else { 0 };
            queued_bytes + forward.size <= self.controller.get_balance(view, batch_time, share)
                && queued_bytes + uplink_bytes < self.controller.get_uplink_bytes(view, batch_time)
                && (priority != ForwardPriority::NewOrigin
                    || queued_bytes < self.controller.get_spare_bytes(view))
        };
        let fits_behind = |queued_bytes: usize| {
            let required_bytes = queued_bytes + forward.size.saturating_sub(MAX_EVENT_BYTES);
            fits_buckets(queued_bytes) && required_bytes < self.controller.get_window_bytes(view)
        };
        if self.own_batches.needs_reproposal() {
            return false;
        }
        if !fits_behind(self.get_queued_bytes()) {
            let older_bytes = self.count_bytes_before(batch_time.saturating_sub(age));
            let has_priority = is_reserved && fits_behind(self.relayed_bytes + older_bytes)
                || is_late && self.is_congested() && fits_buckets(self.relayed_bytes);
            let priority_rate = self.get_bytes_per_second() / 2.0;
            let burst_bytes = (priority_rate * round_duration.as_secs_f64()).ceil() as usize;
            self.priority_bucket.set_bytes_per_second(priority_rate, view.now);
            if !has_priority || self.priority_bucket.get_balance(burst_bytes, view.now) == 0 {
                return false;
            }
            self.priority_bucket.spend(forward.size, view.now);
        }
        self.relayed_bytes += forward.size;
        true
    }

    /// Returns the size of the queued own events that were admitted before `cutoff`.
    fn count_bytes_before(&self, cutoff: Timestamp) -> usize {
        self.queues.iter().map(|queue| queue.count_bytes_before(cutoff)).sum()
    }

    /// Fills a reservation of `size` bytes with verified `events`, or cancels it.
    pub fn complete_relayed(&mut self, size: usize, events: Option<Bytes>) {
        match events {
            Some(events) => self.relayed.push_back(events),
            None => self.relayed_bytes -= size,
        }
    }

    /// Deducts `byte_count` bytes of replies from the uplink's rate for own batches, so that events go
    /// to other relays instead of a queue in the uplink.
    pub fn charge_uplink(&mut self, view: &View, byte_count: usize) {
        self.controller.charge_uplink(view, byte_count);
    }

    /// Sets the link rate from which the author rate follows.
    pub fn set_link_rate(&mut self, view: &View, bytes_per_second: u64) {
        self.controller.set_link_rate(view, bytes_per_second);
    }

    /// Updates the limits of batches and of admission. `unverified_bytes` wait for verification.
    pub fn adjust_limits(&mut self, view: &View, effects: &Effects, unverified_bytes: usize) {
        self.controller.observe_writing(view.now, effects.is_writing());
        self.adjust_batch_limits(view);
        if self.controller.detect_backlog(view, unverified_bytes) {
            // The queue has drained into that backlog, at a rate that cannot last.
            self.admission.clear_drained();
        }
    }

    fn adjust_batch_limits(&mut self, view: &View) {
        let (own_index, committee) = (view.context.own_index, view.get_committee());
        let find_acknowledged = |min_count| {
            let is_acknowledged = |(round, _): &(Round, _)| {
                view.dag.count_acknowledgers(*round, own_index) >= min_count
            };
            self.own_batches.iter_proposals().rfind(is_acknowledged).map(|(_, header)| header)
        };
        if let Some(header) = find_acknowledged(committee.get_quorum()) {
            self.controller.observe_acknowledged(header);
        }
        if let Some(header) = find_acknowledged(committee.get_majority()) {
            self.controller.observe_majority(header);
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
        let proposed = self.select_batch(view, effects, round);
        self.controller.observe_proposal(view.now);
        self.admission.count_round(&self.controller, &mut effects.counters);
        proposed
    }

    fn select_batch(
        &mut self,
        view: &View,
        effects: &mut Effects,
        round: Round,
    ) -> Option<ProposedBatch> {
        let is_new = !self.own_batches.needs_reproposal();
        let batch = if is_new {
            let max_bytes = self.controller.get_balance(view, view.now, 1.0);
            let queued_relayed_bytes = self.relayed_bytes;
            let batch = self.build_batch(view, max_bytes)?;
            self.own_batches.add_batch(
                round,
                batch.clone(),
                queued_relayed_bytes - self.relayed_bytes,
            );
            batch
        } else {
            let max_bytes = self.controller.get_max_item_bytes(view);
            let batch = self.own_batches.repropose_batch(round, max_bytes)?;
            effects.counters.reproposed_batch_count += 1;
            batch
        };
        self.controller.charge_batch(view, batch.header, is_new);
        Some(ProposedBatch { batch, is_new })
    }

    /// Accepted forwards go first, because they fitted behind the own events of that time. The first
    /// may exceed `max_bytes`, which can have fallen since then with the duration of a round.
    fn build_batch(&mut self, view: &View, max_bytes: usize) -> Option<Arc<Batch>> {
        let mut bytes = Vec::with_capacity(self.get_queued_bytes().min(max_bytes));
        let mut limit_bytes = self.controller.get_max_item_bytes(view);
        while let Some(events) =
            self.relayed.pop_front_if(|it| bytes.len() + it.len() <= limit_bytes)
        {
            bytes.extend_from_slice(&events);
            limit_bytes = max_bytes;
        }
        self.relayed_bytes -= bytes.len();
        let relayed_bytes = bytes.len();
        // A window can shrink tenfold after an admission. The work is due anyway, so overdue events
        // exceed it, and later submissions are refused in their place.
        let overdue_bytes =
            self.count_bytes_before(view.now.saturating_sub(compute_queue_delay(view)));
        let allowed_bytes = self.controller.get_batch_bytes(view);
        // On a contended uplink, one forward can take the whole balance in every round.
        let is_contended = self.controller.is_uplink_contended(view.now);
        let uplink_bytes = self.controller.get_uplink_bytes(view, view.now)
            + if is_contended { relayed_bytes } else { 0 };
        let target_bytes =
            (allowed_bytes.max(bytes.len() + overdue_bytes).min(max_bytes)).min(uplink_bytes);
        let (mut own_events, mut byte_count) = (Vec::new(), relayed_bytes);
        for queue in self.queues.iter_mut().filter(|_| self.relayed.is_empty()) {
            if byte_count < target_bytes {
                let events =
                    queue.take_events(0, target_bytes - byte_count, max_bytes - byte_count, |it| {
                        self.duplicates.try_divert(it)
                    });
                byte_count += events.iter().map(QueuedEvent::get_size).sum::<usize>();
                own_events.extend(events);
            }
            // Smaller events must not spend the balance for which a large one waits.
            if queue.get_byte_count() > 0 {
                break;
            }
        }
        if byte_count == 0 {
            return None;
        }
        let drained_bytes = byte_count.min(allowed_bytes).saturating_sub(relayed_bytes);
        self.admission.add_drained(drained_bytes, &self.controller);
        let own_events = own_events.iter().map(|queued| &queued.event);
        let batch = Batch::decode_and_append(&view.context.federation.id, bytes, own_events);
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

    /// Returns whether events of this server's clients may be queued or in unordered own batches.
    pub fn has_own_events(&self) -> bool {
        self.get_own_bytes() > 0 || !self.own_batches.is_empty()
    }

    /// Gives up the responsibility for the own events that `is_released` accepts.
    pub fn release_events(&mut self, is_released: impl Fn(&Event) -> bool) {
        self.queues.iter_mut().for_each(|queue| queue.remove_events(&is_released));
        self.own_batches.remove_events(is_released);
    }

    /// Records that a commit has been ordered at `now`.
    pub fn observe_commit(&mut self, now: Timestamp) {
        self.controller.observe_commit(now);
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
        let to_queued =
            |event| QueuedEvent { event, admitted_at: Timestamp::ZERO, has_timed_out: true };
        let events =
            self.own_batches.expire_proposals(gc_round, self.gc_depth).into_iter().map(to_queued);
        self.queues[Attempt::Retry as usize].insert_all(events);
    }

    /// Iterates over the unordered own batches that have passed the GC round, oldest first.
    pub fn iter_expired_batches(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.own_batches.iter_expired()
    }
}
