//! Spreads the events that exceed this server's batches over the batches of its peers.
//!
//! The origin stays responsible: it watches for the relay's batch, its acknowledgements and its
//! delivery, and takes the events back if one of them is late. While it follows the log (R4) it sees
//! none of those, so it waits for the events in its download.

use super::forward::{Forward, MIN_TIMEOUT, Progress, find_settled_round};
use super::relay_table::{FORWARDS_PER_ROUND, REUSE_ROUNDS, RelayTable, get_forwarding_round};
use crate::consensus::common::{ConsensusOutput, Effects, View};
use crate::consensus::mempool::{Attempt, Mempool, QueuedEvent, RecentBytes};
use crate::protocol::{ConsensusMessage, LedgerRequest, Payload};
use crate::{Timestamp, link::Backoff};
use rampart_types::{Batch, Committee, Event, Round, ServerIndex, ServerSet};
use rand::Rng;
use std::{collections::BTreeMap, ops::RangeInclusive, time::Duration};

/// The age, in rounds, at which events are forwarded although they would fit an own batch.
const OVERDUE_ROUNDS: u32 = 2;
/// The rounds that a relay gets in addition while this server's own batches are late too. The cause
/// is then probably general, and retries would add duplicates to it.
const CONGESTION_TIMEOUT_ROUNDS: u64 = 10;
/// The time in which a relay gets events saved (P4). A following origin adds three round trips, for
/// the forward, the certificate and the download.
const FOLLOWING_TIMEOUT: Duration = Duration::from_secs(5);

/// The same in rounds for a follower, whose download is at most about a second behind.
const FOLLOWER_TIMEOUT_ROUNDS: u32 = 10;

/// What the origin of forwards sees of their progress.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OriginMode {
    /// The relay's batch, its acknowledgements and its delivery.
    Voter,
    /// The events in a download that may be far behind (R4).
    CatchingUp,
    /// The events in a download that keeps up with the certificates (Y3).
    Follower,
}

/// A relay and a forward ID.
type ForwardKey = (ServerIndex, u64);

/// The size of the forwards that no relay has proposed or refused yet.
#[derive(Default)]
struct UnproposedBytes {
    total: usize,
    /// Those whose events had waited [`OVERDUE_ROUNDS`] when they were sent.
    overdue: usize,
}

impl UnproposedBytes {
    fn add_forward(&mut self, forward: &Forward) {
        self.total += forward.size;
        self.overdue += if forward.is_overdue { forward.size } else { 0 };
    }

    fn remove_forward(&mut self, forward: &Forward) {
        self.total -= forward.size;
        self.overdue -= if forward.is_overdue { forward.size } else { 0 };
    }
}

/// The forwarded events that are not delivered yet.
pub struct Forwarder {
    forwards: BTreeMap<ForwardKey, Forward>,
    next_forward_id: u64,
    relays: RelayTable,
    /// The bytes that relays have lately proposed, and those that have come back.
    proposed: RecentBytes,
    returned: RecentBytes,
    unproposed: UnproposedBytes,
    mode: OriginMode,
    /// Doubles its timeout while the download brings none of its events, as when it is far behind.
    following_backoff: Backoff,
    backed_off_at: Timestamp,
    /// No forward times out earlier. A relay that ends a stall proposes before it has read its backlog.
    timeouts_resume_at: Timestamp,
}

impl Forwarder {
    /// `draw_number` orders the relays and numbers the messages.
    pub fn new(committee: Committee, mut draw_number: impl FnMut() -> u64) -> Self {
        Self {
            forwards: BTreeMap::new(),
            next_forward_id: draw_number(),
            relays: RelayTable::new(committee, draw_number),
            proposed: RecentBytes::default(),
            returned: RecentBytes::default(),
            unproposed: UnproposedBytes::default(),
            mode: OriginMode::Voter,
            following_backoff: Backoff::default(),
            backed_off_at: Timestamp::ZERO,
            timeouts_resume_at: Timestamp::ZERO,
        }
    }

    /// Records whether this server follows the log, so that it has no current DAG and proposes nothing.
    pub fn set_mode(&mut self, mode: OriginMode) {
        self.mode = mode;
        if mode == OriginMode::Voter {
            self.following_backoff = Backoff::default();
        }
    }

    /// Returns whether forwarded events are in flight.
    pub fn is_busy(&self) -> bool {
        !self.forwards.is_empty()
    }

    /// Forwards the queued events that the next own batch will not take to peers other than `avoided`.
    pub fn forward_excess(
        &mut self,
        view: &View,
        effects: &mut Effects,
        mempool: &mut Mempool,
        avoided: ServerSet,
    ) {
        self.relays.set_rate(view, mempool.get_max_bytes_per_second());
        let cutoff = view.now.saturating_sub(get_forwarding_round(view) * REUSE_ROUNDS);
        self.proposed.expire_samples(cutoff);
        self.returned.expire_samples(cutoff);
        if mempool.get_own_bytes() == 0
            || view.timing.is_stalled(view.now) && self.mode == OriginMode::Voter
            || self.are_relays_full() && !mempool.is_recovering(view)
        {
            return;
        }
        let round = view.get_base_round();
        let proposers = match self.mode != OriginMode::Voter {
            true => view.get_other_servers(),
            false => view.dag.get_authors(round) | view.dag.get_authors(round - 1),
        };
        let candidates = (proposers & view.peers.get_reachable()) - avoided - view.followers;
        for attempt in [Attempt::Retry, Attempt::First] {
            while let Some((index, queued)) = self.find_excess(view, mempool, attempt)
                && let Some((relay, max_bytes)) =
                    self.relays.select_relay(view, candidates, attempt, queued.get_size())
            {
                let events = mempool.take_events(attempt, index, max_bytes);
                if !events.is_empty() {
                    self.send_forward(view, effects, relay, events);
                }
            }
        }
    }

    /// Lets the events that `mempool` has found in undelivered batches wait as if their authors were relays.
    pub fn await_batches(&mut self, view: &View, effects: &mut Effects, mempool: &mut Mempool) {
        for (batch, queued) in mempool.duplicates.take_diverted(&mut effects.counters) {
            let is_awaiting = |(_, it): &(_, &Forward)| it.awaited_batch == Some(batch.header);
            let known_key = self.forwards.range(get_keys(batch.author)).find(is_awaiting);
            let key = known_key.map(|(key, _)| *key).unwrap_or_else(|| {
                self.next_forward_id = self.next_forward_id.wrapping_add(1);
                (batch.author, self.next_forward_id.wrapping_sub(1))
            });
            let forward = self.forwards.entry(key).or_insert(Forward::from_batch(view, batch));
            forward.events.push(queued);
        }
    }

    /// Returns the size of the forwards that no relay has proposed, and that of the overdue ones
    /// among them. Events that circulate between full relays would otherwise leave the queue short.
    pub fn count_unproposed_bytes(&self) -> (usize, usize) {
        (self.unproposed.total, self.unproposed.overdue)
    }

    /// Returns whether most forwards come back. Events would then only circulate.
    fn are_relays_full(&self) -> bool {
        let useful_bytes = self.proposed.get_byte_count() + self.unproposed.total;
        self.returned.get_byte_count() > useful_bytes + self.relays.get_round_bytes()
    }

    /// Returns the first event of the next forward from one queue, and its index.
    ///
    /// The own batch needs no relay, so it keeps the oldest retries. It also keeps the newest first
    /// attempts, for which it saves the most time.
    fn find_excess<'a>(
        &self,
        view: &View,
        mempool: &'a Mempool,
        attempt: Attempt,
    ) -> Option<(usize, &'a QueuedEvent)> {
        let round_bytes = self.relays.get_round_bytes();
        if attempt == Attempt::Retry {
            let kept_bytes =
                if self.mode != OriginMode::Voter { 0 } else { mempool.get_next_batch_bytes(view) };
            return mempool.find_event(attempt, kept_bytes.min(round_bytes));
        }
        let cutoff = view.now.saturating_sub(match self.mode {
            OriginMode::Follower => get_forwarding_round(view) / FORWARDS_PER_ROUND as u32,
            _ => get_forwarding_round(view) * OVERDUE_ROUNDS,
        });
        let is_excess = mempool.get_own_bytes() > round_bytes * 2 / 3;
        mempool
            .find_event(attempt, 0)
            .filter(|(_, oldest)| is_excess || oldest.admitted_at < cutoff)
    }

    fn send_forward(
        &mut self,
        view: &View,
        effects: &mut Effects,
        relay: ServerIndex,
        events: Vec<QueuedEvent>,
    ) {
        let slices: Vec<_> = events.iter().map(|queued| &queued.event.as_bytes()[..]).collect();
        let payload = Payload(slices.concat().into());
        let (size, forward_id) = (payload.0.len(), self.next_forward_id);
        self.next_forward_id = forward_id.wrapping_add(1);
        self.relays.add_unproposed(view, relay, size);
        effects.counters.forwarded_event_count += events.len() as u64;
        let age = view.now.saturating_sub(events[0].admitted_at);
        let age_ms = age.as_millis().try_into().unwrap_or(u16::MAX);
        effects.send(relay, ConsensusMessage::Forward { forward_id, age_ms, events: payload });
        let (sent_at, sent_round) = (view.now, view.get_base_round());
        let is_overdue = age > get_forwarding_round(view) * OVERDUE_ROUNDS;
        let (progress, due_round) = (Progress::Sent, None);
        let forward = Forward {
            events,
            size,
            is_overdue,
            sent_at,
            sent_round,
            progress,
            due_round,
            awaited_batch: None,
        };
        self.unproposed.add_forward(&forward);
        self.forwards.insert((relay, forward_id), forward);
    }

    /// Takes back the events that `relay` has no capacity for.
    pub fn handle_refusal(
        &mut self,
        view: &View,
        effects: &mut Effects,
        mempool: &mut Mempool,
        key: ForwardKey,
    ) {
        let is_sent = |_: &_, forward: &mut Forward| forward.awaited_batch.is_none();
        let Some((_, forward)) = self.forwards.extract_if(key..=key, is_sent).next() else {
            return;
        };
        effects.counters.returned_forward_count += 1;
        self.take_back(view, mempool, key.0, forward);
    }

    /// Notes that the batch of (`round`, `author`) has arrived.
    pub fn observe_proposal(
        &mut self,
        view: &View,
        mempool: &mut Mempool,
        round: Round,
        author: ServerIndex,
        batch: &Batch,
    ) {
        self.relays.observe_batch(view, author, batch.bytes.len());
        let mut forwarded_bytes = 0;
        for (_, forward) in self.forwards.range_mut(get_keys(author)) {
            if forward.progress == Progress::Sent && forward.is_contained_in(batch) {
                forward.progress = Progress::Proposed(round);
                self.relays.observe_proposal(author, forward.size);
                self.unproposed.remove_forward(forward);
                forwarded_bytes += forward.size;
            }
        }
        self.proposed.add_bytes(forwarded_bytes, view.now);
        mempool.observe_batch(batch.bytes.len(), forwarded_bytes);
    }

    /// Releases the events that an ordered batch of `author` holds.
    pub fn observe_delivery(&mut self, author: ServerIndex, batch: &Batch) {
        let is_delivered = |_: &_, forward: &mut Forward| forward.is_contained_in(batch);
        for (_, forward) in
            self.forwards.extract_if(get_keys(author), is_delivered).collect::<Vec<_>>()
        {
            self.complete_forward(author, &forward);
        }
    }

    /// Releases the events that `is_released` accepts. Returns the size of the completed forwards
    /// whose proposal this server has not seen.
    pub fn release_events(&mut self, is_released: impl Fn(&Event) -> bool) -> usize {
        let initial_bytes = self.unproposed.total;
        let is_complete = |_: &_, forward: &mut Forward| {
            forward.events.retain(|queued| !is_released(&queued.event));
            forward.events.is_empty()
        };
        for ((relay, _), forward) in self.forwards.extract_if(.., is_complete).collect::<Vec<_>>() {
            self.complete_forward(relay, &forward);
            self.following_backoff = Backoff::default();
        }
        initial_bytes - self.unproposed.total
    }

    fn complete_forward(&mut self, relay: ServerIndex, forward: &Forward) {
        if forward.awaited_batch.is_none() {
            self.relays.observe_confirmation(relay, forward.sent_at);
        }
        if forward.progress == Progress::Sent {
            self.relays.observe_proposal(relay, forward.size);
            self.unproposed.remove_forward(forward);
        }
    }

    /// Takes back the events whose relay is late, or `avoided` before it has proposed them. See [`Forward::is_late`] and [`find_settled_round`].
    pub fn retry_late_forwards(
        &mut self,
        view: &View,
        effects: &mut Effects,
        mempool: &mut Mempool,
        (stored_round, avoided): (Round, ServerSet),
        get_available: impl Fn(Round) -> ServerSet,
    ) {
        if self.forwards.is_empty() {
            return;
        }
        if view.timing.is_stalled(view.now) {
            self.timeouts_resume_at = view.now + MIN_TIMEOUT;
        }
        let extra_rounds = if mempool.is_congested() { CONGESTION_TIMEOUT_ROUNDS } else { 0 };
        let settled_round = find_settled_round(view, &get_available) - extra_rounds;
        let stored_round = stored_round - extra_rounds;
        let (quorum, majority) =
            (view.get_committee().get_quorum(), view.get_committee().get_majority());
        let saving_timeout = match self.mode {
            OriginMode::Follower => {
                (get_forwarding_round(view) * FOLLOWER_TIMEOUT_ROUNDS).min(FOLLOWING_TIMEOUT)
            }
            _ => FOLLOWING_TIMEOUT,
        };
        // These are probably only slow, so a retry would repeat what they have proposed.
        let slow_relays = view.peers.get_reachable() - view.get_excluded();
        let is_late = |(relay, _): &ForwardKey, forward: &mut Forward| {
            if self.mode != OriginMode::Voter {
                let timeout = saving_timeout + view.peers.get_bounded_round_trip(*relay) * 3;
                return view.now >= forward.sent_at + self.following_backoff.get_delay(timeout);
            }
            if let Progress::Proposed(round) = forward.progress
                && view.dag.count_acknowledgers(round, *relay) >= quorum
            {
                forward.progress = Progress::Acknowledged(view.get_base_round() + 1);
                if forward.awaited_batch.is_none() {
                    self.relays.observe_confirmation(*relay, forward.sent_at);
                }
            }
            // A majority's batch lacks only slow servers' acknowledgements, which a retry would need too.
            let settled_round = match forward.progress {
                Progress::Proposed(round)
                    if view.dag.count_acknowledgers(round, *relay) >= majority =>
                {
                    settled_round - (CONGESTION_TIMEOUT_ROUNDS - extra_rounds)
                }
                _ => settled_round,
            };
            // An avoided author's vertex may never enter the history, whoever acknowledges its batch.
            avoided.contains(*relay)
                && (forward.progress == Progress::Sent || !slow_relays.contains(*relay))
                || view.now >= self.timeouts_resume_at
                    && (forward.is_late(view, settled_round, stored_round)
                        || extra_rounds == 0
                            && forward.detect_omission(view, *relay, &get_available))
        };
        for ((relay, _), mut forward) in self.forwards.extract_if(.., is_late).collect::<Vec<_>>() {
            forward.events.iter_mut().for_each(|queued| queued.has_timed_out = true);
            if forward.awaited_batch.is_some() {
                mempool.requeue_events(view, forward.events);
                continue;
            }
            effects.counters.forward_retry_count += 1;
            if self.mode == OriginMode::Follower {
                let events = forward.events.iter().map(|it| it.event.clone()).collect();
                effects.push(ConsensusOutput::Ledger(LedgerRequest::FindSaved(events)));
            }
            let sent_at = forward.sent_at;
            self.take_back(view, mempool, relay, forward);
            if self.mode != OriginMode::Voter && sent_at >= self.backed_off_at {
                self.following_backoff.take_delay(FOLLOWING_TIMEOUT);
                self.backed_off_at = view.now;
            }
            // If it catches up or its own batches expire too, this server is the slow one.
            if self.mode == OriginMode::CatchingUp
                || mempool.iter_expired_batches().next().is_some()
            {
                self.relays.set_rank(relay, effects.random.next_u64());
            } else {
                self.relays.observe_failure(view, relay, sent_at);
            }
        }
    }

    fn take_back(
        &mut self,
        view: &View,
        mempool: &mut Mempool,
        relay: ServerIndex,
        forward: Forward,
    ) {
        if forward.progress == Progress::Sent {
            self.relays.observe_refusal(view, relay, forward.size);
            self.unproposed.remove_forward(&forward);
        }
        // A large event is refused even by relays that have capacity.
        let full_bytes = self.relays.get_round_bytes() / FORWARDS_PER_ROUND;
        self.returned.add_bytes(forward.size.min(full_bytes), view.now);
        mempool.requeue_events(view, forward.events);
    }
}

fn get_keys(relay: ServerIndex) -> RangeInclusive<ForwardKey> {
    (relay, 0)..=(relay, u64::MAX)
}
