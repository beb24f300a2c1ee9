//! Spreads a hot server's events over the batches of nearby peers (B5).
//!
//! The origin stays responsible: it watches for the relay's batch, its acknowledgements and its
//! delivery, and sends the events elsewhere if one of them is late. It prefers relays that have
//! proven themselves on a probe, a copy of one event, so that first contact with a liar costs no time.

use super::relay_table::RelayTable;
use crate::Timestamp;
use crate::consensus::availability::{BatchStore, FORWARDS_PER_BATCH};
use crate::consensus::common::Environment;
use crate::consensus::mempool::{Mempool, QueuedEvent};
use crate::protocol::{ConsensusMessage, Payload};
use rampart_types::{Batch, Committee, MAX_EVENT_BYTES, Round, ServerIndex, ServerSet};
use std::collections::{BTreeMap, VecDeque};

/// The rounds within which a relay must propose the events, and its batch gain a majority. Pacing
/// and deferred verification each take a round, and a false timeout removes a relay from use.
const RELAY_TIMEOUT_ROUNDS: u64 = 5;
/// The smallest forward is the usual one divided by this, or a third of a smaller own batch.
const MAX_FORWARD_SHRINKAGE: usize = 4;
/// The number of probes with which a server starts. Later it sends one with each forward.
const INITIAL_PROBE_COUNT: usize = 8;
/// The age, in rounds, at which events go even to relays that have failed. A server that is too
/// slow to see any relay succeed in time depends on that.
const LAST_RESORT_AGE_ROUNDS: u32 = 16;

enum Progress {
    Sent {
        round: Round,
        sent_at: Timestamp,
    },
    /// The relay's batch of `round` holds the events.
    Proposed {
        round: Round,
    },
}

struct Forward {
    events: Vec<QueuedEvent>,
    progress: Progress,
}

/// The forwarded events that are not delivered yet, and the record of each relay.
pub struct Forwarder {
    forwards: BTreeMap<(ServerIndex, u64), Forward>,
    /// The number of copies in `forwards` for each ID, until one of them is delivered. A probe
    /// has no entry.
    copy_counts: BTreeMap<u64, usize>,
    next_forward_id: u64,
    relays: RelayTable,
}

impl Forwarder {
    /// Returns a forwarder that numbers its messages from `first_forward_id`.
    pub fn new(committee: Committee, first_forward_id: u64) -> Self {
        Self {
            forwards: BTreeMap::new(),
            copy_counts: BTreeMap::new(),
            next_forward_id: first_forward_id,
            relays: RelayTable::new(committee),
        }
    }

    /// Returns whether forwarded events are in flight.
    pub fn is_busy(&self) -> bool {
        !self.forwards.is_empty()
    }

    /// Forwards the oldest queued events while the queue exceeds the next own batch, or waits too long.
    pub fn forward_excess(
        &mut self,
        environment: &mut Environment,
        mempool: &mut Mempool,
        distrusted: ServerSet,
    ) {
        let target_bytes = mempool.get_target_batch_bytes(environment);
        let (now, round_duration) =
            (environment.view.now, environment.view.timing.get_active_round_duration());
        let max_delay = environment.view.timing.get_round_duration() * 3;
        let is_older = |mempool: &Mempool, age| {
            mempool.queue.get_oldest_admission().is_some_and(|admitted_at| admitted_at + age < now)
        };
        let has_excess = |mempool: &Mempool, max_bytes| {
            mempool.queue.get_byte_count() > 0 && mempool.get_own_bytes() > max_bytes
                || is_older(mempool, max_delay)
        };
        if !has_excess(mempool, target_bytes * 2 / 3) || environment.view.timing.is_stalled(now) {
            return;
        }
        let allows_failed = is_older(mempool, round_duration * LAST_RESORT_AGE_ROUNDS);
        let probe = mempool.queue.find_small_event().filter(|_| !allows_failed).cloned();
        let relay_batch_bytes = mempool.get_relay_batch_bytes(environment);
        let size_limits =
            [target_bytes.min(relay_batch_bytes / MAX_FORWARD_SHRINKAGE), relay_batch_bytes]
                .map(|batch_bytes| batch_bytes / FORWARDS_PER_BATCH);
        let relays = self.relays.rank_relays(environment, distrusted, relay_batch_bytes);
        let (mut proven, mut unproven): (VecDeque<_>, VecDeque<_>) =
            relays.into_iter().partition(|relay| self.relays.is_proven(*relay));
        let mut probe_count = INITIAL_PROBE_COUNT.saturating_sub(self.forwards.len());
        while has_excess(mempool, target_bytes * 2 / 3) {
            let mut recipients: ServerSet = proven.pop_front().into_iter().collect();
            // Without a proven relay, the own batch takes as much as the uplink allows.
            if recipients.is_empty() && has_excess(mempool, target_bytes * 3 / 2) {
                // Under a backlog, a second copy would take the capacity that other events need.
                let copy_count = if is_older(mempool, round_duration) { 1 } else { 2 };
                let usable =
                    unproven.iter().filter(|it| allows_failed || !self.relays.has_failed(**it));
                recipients = usable.copied().take(copy_count).collect();
                unproven.retain(|relay| !recipients.contains(*relay));
            }
            let sizes = recipients.iter().map(|it| self.relays.get_forward_bytes(it, size_limits));
            let Some(forward_bytes) = sizes.min() else {
                probe_count += 1;
                break;
            };
            let events = mempool.queue.take_oldest(forward_bytes, MAX_EVENT_BYTES);
            self.copy_counts.insert(self.next_forward_id, recipients.len());
            self.send_forward(environment, mempool, recipients, events);
            probe_count += 1;
        }
        let is_idle = |relay: &ServerIndex| {
            self.forwards.range((*relay, 0)..=(*relay, u64::MAX)).next().is_none()
        };
        let probed: ServerSet = unproven.into_iter().filter(is_idle).take(probe_count).collect();
        if let Some(probe) = probe.filter(|_| !probed.is_empty()) {
            self.send_forward(environment, mempool, probed, vec![probe]);
        }
    }

    /// Sends `events` to each of `relays` with the ID `next_forward_id`.
    fn send_forward(
        &mut self,
        environment: &mut Environment,
        mempool: &mut Mempool,
        relays: ServerSet,
        events: Vec<QueuedEvent>,
    ) {
        let slices: Vec<_> = events.iter().map(|queued| &queued.event.as_bytes()[..]).collect();
        let payload = Payload(slices.concat().into());
        let (now, forward_id) = (environment.view.now, self.next_forward_id);
        self.next_forward_id = forward_id.wrapping_add(1);
        for relay in relays.iter() {
            self.relays.observe_forward(environment, relay);
            environment.effects.counters.forwarded_event_count += events.len() as u64;
            let message = ConsensusMessage::Forward { forward_id, events: payload.clone() };
            environment.effects.send(relay, message);
            let progress = Progress::Sent { round: environment.get_base_round(), sent_at: now };
            self.forwards.insert((relay, forward_id), Forward { events: events.clone(), progress });
        }
        mempool.link_budget.add_overhead(payload.0.len() * relays.len());
    }

    /// Removes one copy of `forward_id`, and returns whether its events must be queued again.
    fn release_copy(&mut self, forward_id: u64) -> bool {
        let Some(copy_count) = self.copy_counts.get_mut(&forward_id) else { return false };
        *copy_count -= 1;
        *copy_count == 0 && self.copy_counts.remove(&forward_id).is_some()
    }

    /// Takes back the events that `relay` has no room for.
    pub fn handle_refusal(
        &mut self,
        environment: &Environment,
        mempool: &mut Mempool,
        relay: ServerIndex,
        forward_id: u64,
    ) {
        self.relays.observe_refusal(environment, relay);
        let Some(forward) = self.forwards.remove(&(relay, forward_id)) else { return };
        let max_delay = environment.view.peers.get_round_trip(relay)
            + environment.view.timing.get_active_round_duration() * 3 / 2;
        // A refusal just before the timeout would delay events as much as a failure, without penalty.
        // If the rounds have not advanced, the delay is this server's own.
        let is_late = match forward.progress {
            Progress::Sent { round, sent_at } => {
                sent_at + max_delay < environment.view.now
                    && round + 3 <= environment.get_base_round()
            }
            Progress::Proposed { .. } => true,
        };
        if is_late {
            return self.fail_forward(environment, mempool, (relay, forward_id), forward);
        }
        if self.release_copy(forward_id) {
            mempool.requeue(environment, forward.events);
        }
    }

    /// Takes back the events that a disconnected `relay` has not proposed.
    pub fn handle_disconnect(
        &mut self,
        environment: &Environment,
        mempool: &mut Mempool,
        relay: ServerIndex,
    ) {
        let is_unproposed =
            |_: &_, forward: &mut Forward| matches!(forward.progress, Progress::Sent { .. });
        let forwards: Vec<_> =
            self.forwards.extract_if((relay, 0)..=(relay, u64::MAX), is_unproposed).collect();
        for (key, forward) in forwards {
            self.fail_forward(environment, mempool, key, forward);
        }
    }

    /// Notes that the batch of (`round`, `author`) is available.
    pub fn observe_proposal(
        &mut self,
        environment: &Environment,
        round: Round,
        author: ServerIndex,
        batch: &Batch,
    ) {
        for (_, forward) in self.forwards.range_mut((author, 0)..=(author, u64::MAX)) {
            if matches!(forward.progress, Progress::Sent { .. }) && forward.is_contained_in(batch) {
                forward.progress = Progress::Proposed { round };
                let size = forward.events.iter().map(QueuedEvent::get_size).sum();
                self.relays.observe_proposal(environment, author, size);
            }
        }
    }

    /// Releases the events that an ordered batch of `author` holds.
    pub fn observe_delivery(&mut self, author: ServerIndex, batch: &Batch) {
        let delivered = self.forwards.extract_if((author, 0)..=(author, u64::MAX), |_, forward| {
            forward.is_contained_in(batch)
        });
        if delivered.map(|((_, forward_id), _)| self.copy_counts.remove(&forward_id)).count() > 0 {
            self.relays.observe_delivery(author);
        }
    }

    /// Takes back the events whose relay is late. `gc_round` is that of the last delivered commit.
    pub fn requeue_late(
        &mut self,
        environment: &mut Environment,
        mempool: &mut Mempool,
        batches: &BatchStore,
        gc_round: Round,
    ) {
        let is_late =
            |(relay, _): &(ServerIndex, u64), forward: &mut Forward| match forward.progress {
                Progress::Sent { round, sent_at } => {
                    let timeout = environment.view.peers.get_round_trip(*relay)
                        + environment.view.timing.get_active_round_duration() * 4;
                    round + RELAY_TIMEOUT_ROUNDS <= environment.get_base_round()
                        && sent_at + timeout <= environment.view.now
                        && !is_verifying_batch(environment, batches, round, *relay)
                }
                Progress::Proposed { round } => {
                    if !self.relays.is_proven(*relay) && has_majority(environment, round, *relay) {
                        self.relays.observe_majority(*relay);
                    }
                    round <= gc_round || lacks_acknowledgements(environment, round, *relay)
                }
            };
        let late: Vec<_> = self.forwards.extract_if(.., is_late).collect();
        for (key, forward) in late {
            environment.effects.counters.forward_retry_count += 1;
            self.fail_forward(environment, mempool, key, forward);
        }
    }

    fn fail_forward(
        &mut self,
        environment: &Environment,
        mempool: &mut Mempool,
        (relay, forward_id): (ServerIndex, u64),
        mut forward: Forward,
    ) {
        self.relays.observe_failure(environment, relay);
        if self.release_copy(forward_id) {
            for queued in &mut forward.events {
                queued.failure_count = queued.failure_count.saturating_add(1);
            }
            mempool.requeue(environment, forward.events);
        }
    }
}

impl Forward {
    /// An honest relay keeps the events of one message together and in order.
    fn is_contained_in(&self, batch: &Batch) -> bool {
        let mut windows = batch.events.windows(self.events.len());
        windows.any(|window| {
            window
                .iter()
                .zip(&self.events)
                .all(|(event, queued)| event.get_id() == queued.event.get_id())
        })
    }
}

fn has_majority(environment: &Environment, round: Round, author: ServerIndex) -> bool {
    environment.view.dag.count_acknowledgers(round, author)
        >= environment.get_committee().get_majority()
}

/// Returns whether the batch of (`round`, `relay`) lacks a majority although its timeout has passed
/// and later batches have one. Without the comparison, overload would make every relay look faulty.
fn lacks_acknowledgements(environment: &Environment, round: Round, relay: ServerIndex) -> bool {
    if round + RELAY_TIMEOUT_ROUNDS > environment.get_base_round()
        || has_majority(environment, round, relay)
    {
        return false;
    }
    let later_authors = environment
        .view
        .dag
        .get_round(round + 1)
        .map_or(ServerSet::EMPTY, |vertices| vertices.batch_authors);
    let acknowledged_count =
        later_authors.iter().filter(|author| has_majority(environment, round + 1, *author)).count();
    2 * acknowledged_count >= later_authors.len()
        || round + 2 * RELAY_TIMEOUT_ROUNDS <= environment.get_base_round()
}

/// Returns whether a batch that `relay` proposed soon after `sent_round` waits for this server's own
/// verification. The delay is then not the relay's.
fn is_verifying_batch(
    environment: &Environment,
    batches: &BatchStore,
    sent_round: Round,
    relay: ServerIndex,
) -> bool {
    let vertices = (1..=RELAY_TIMEOUT_ROUNDS).filter_map(|distance| {
        environment.view.dag.get_first_version(sent_round + distance, relay)
    });
    vertices.filter_map(|vertex| vertex.batch).any(|header| batches.is_verifying(&header))
}
