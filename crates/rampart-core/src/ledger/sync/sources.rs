//! Chooses the peer for each request, and replaces peers that are slow or lie.

use crate::ledger::effects::Effects;
use crate::protocol::{DataRequest, LedgerMessage};
use crate::{Context, LinkEvent, Timestamp};
use foldhash::quality::FixedState;
use rampart_types::{ServerIndex, ServerSet};
use std::collections::{BTreeMap, VecDeque};
use std::{hash::BuildHasher, time::Duration};

/// The limit on the outstanding requests to one peer.
const MAX_REQUESTS_PER_PEER: usize = 8;
/// The number of recent latencies whose median sets the timeout.
const LATENCY_SAMPLE_COUNT: usize = 31;
/// The limit on doublings of a request's timeout.
const MAX_TIMEOUT_DOUBLINGS: u32 = 2;
/// The longest timeout, in request timeouts. Late replies count, so it bounds no delay. A congested
/// link both inflates latencies and drops replies, and catch-up idles this long once it clears.
const MAX_TIMEOUT_FACTOR: u32 = 8;
/// The time for which a peer gets no request after an invalid reply, in request timeouts.
const EXCLUSION_TIMEOUT_COUNT: u32 = 600;
/// The time in which a penalty halves, in request timeouts.
const PENALTY_HALF_LIFE_TIMEOUT_COUNT: u32 = 10;
/// The lowest limit on outstanding chunk requests.
const MIN_CONGESTION_WINDOW: usize = 4;
/// An attempt is *overtaken* once this many later ones have brought their chunks. The link then
/// works and the peer is slow, and nothing behind its chunk can be stored.
const OVERTAKING_REPLY_COUNT: u32 = 16;
/// The least timeout of an overtaken attempt is the request timeout divided by this.
const OVERTAKEN_TIMEOUT_DIVISOR: u32 = 8;

/// The attempts to obtain one piece of data.
#[derive(Default)]
pub(in crate::ledger) struct Fetch {
    /// The peers that may still reply, after their timeout too, and when each was first asked.
    request_times: BTreeMap<ServerIndex, Timestamp>,
    deadline: Option<Timestamp>,
    timeout_count: u32,
}

#[derive(Clone, Default)]
struct Source {
    round_trip: Duration,
    /// The smoothed latency of its replies since its last failure.
    latency: Option<Duration>,
    /// What its failures add to its expected latency, as of `failed_at`.
    penalty: Duration,
    failed_at: Timestamp,
    outstanding_count: usize,
    excluded_until: Timestamp,
}

impl Source {
    /// Penalties decay, so that a peer that lacked data for a while is used again.
    fn compute_penalty(&self, now: Timestamp, request_timeout: Duration) -> Duration {
        let half_life = request_timeout * PENALTY_HALF_LIFE_TIMEOUT_COUNT;
        let half_life_count = now.saturating_sub(self.failed_at).div_duration_f32(half_life);
        2u32.checked_pow(half_life_count as u32)
            .map_or(Duration::ZERO, |divisor| self.penalty / divisor)
    }
}

struct Attempt {
    peer: ServerIndex,
    /// Orders attempts by the time of sending.
    sequence_number: u64,
    sent_at: Timestamp,
    timeout: Duration,
    deadline: Timestamp,
    later_reply_count: u32,
}

pub(in crate::ledger) struct Sources {
    request_timeout: Duration,
    connected_peers: ServerSet,
    sources: Vec<Source>,
    /// Breaks ties at random, so that liars cannot arrange to be asked first.
    hasher: FixedState,
    request_count: u64,
    /// The latest attempt of each request, until its reply or timeout.
    attempts: BTreeMap<DataRequest, Attempt>,
    recent_latencies: VecDeque<Duration>,
    congestion_window: usize,
}

impl Sources {
    pub fn new(context: &Context, request_timeout: Duration, seed: u64) -> Self {
        Self {
            request_timeout,
            connected_peers: ServerSet::EMPTY,
            sources: vec![Source::default(); context.federation.committee.get_size()],
            hasher: FixedState::with_seed(seed),
            request_count: 0,
            attempts: BTreeMap::new(),
            recent_latencies: VecDeque::new(),
            congestion_window: MIN_CONGESTION_WINDOW,
        }
    }

    pub fn handle_link(&mut self, peer: ServerIndex, event: LinkEvent, now: Timestamp) {
        let source = &mut self.sources[peer.as_usize()];
        match event {
            LinkEvent::RoundTrip(round_trip) => return self.set_round_trip(peer, round_trip, now),
            LinkEvent::Connected => _ = self.connected_peers.insert(peer),
            LinkEvent::Disconnected => self.connected_peers.remove(peer),
        }
        // Requests on the previous connection may be lost, and reconnecting must not evade a timeout.
        if std::mem::take(&mut source.outstanding_count) > 0 {
            self.attempts.retain(|_, attempt| attempt.peer != peer);
            self.penalize_peer(peer, now);
        }
    }

    /// A congested link both inflates timeouts and drops replies. When its round trip shows that
    /// it has cleared, the attempts on it get no more than the base timeout.
    fn set_round_trip(&mut self, peer: ServerIndex, round_trip: Duration, now: Timestamp) {
        let previous = std::mem::replace(&mut self.sources[peer.as_usize()].round_trip, round_trip);
        if previous > 2 * round_trip + self.request_timeout / 4 {
            for attempt in self.attempts.values_mut().filter(|attempt| attempt.peer == peer) {
                attempt.timeout = self.request_timeout;
                attempt.deadline = attempt.deadline.min(now + self.request_timeout);
            }
        }
    }

    /// Returns whether another request fits the link without delaying consensus messages.
    pub fn has_capacity(&self) -> bool {
        self.attempts.len() < self.congestion_window
    }

    /// Ends the attempts whose timeout has expired.
    pub fn expire_attempts(&mut self, effects: &mut Effects) {
        let expired = self.attempts.extract_if(.., |_, a| effects.check_deadline(a.deadline));
        let mut penalties = BTreeMap::new();
        for (_, Attempt { peer, timeout, .. }) in expired.collect::<Vec<_>>() {
            self.sources[peer.as_usize()].outstanding_count -= 1;
            effects.counters.request_timeout_count += 1;
            // An honest peer is overtaken after a short pause, and must soon be asked again.
            penalties.insert(peer, self.request_timeout.min(2 * timeout));
        }
        for (peer, min_penalty) in penalties {
            self.raise_penalty(peer, min_penalty, effects.now);
        }
    }

    /// Sends `request` to the best peer, unless an attempt is outstanding or no peer is free.
    /// Returns whether it was sent.
    pub fn send_request(
        &mut self,
        request: DataRequest,
        fetch: &mut Fetch,
        effects: &mut Effects,
    ) -> bool {
        if self.attempts.contains_key(&request) {
            return false;
        }
        let Some(peer) = self.choose_peer(effects) else { return false };
        if fetch.deadline.is_some_and(|deadline| deadline <= effects.now) {
            fetch.timeout_count = MAX_TIMEOUT_DOUBLINGS.min(fetch.timeout_count + 1);
        }
        let timeout = (self.compute_timeout(self.request_timeout) * (1 << fetch.timeout_count))
            .min(self.request_timeout * MAX_TIMEOUT_FACTOR);
        let (deadline, sequence_number) = (effects.now + timeout, self.request_count);
        self.request_count += 1;
        fetch.deadline = Some(deadline);
        fetch.request_times.entry(peer).or_insert(effects.now);
        self.sources[peer.as_usize()].outstanding_count += 1;
        let sent_at = effects.now;
        let attempt =
            Attempt { peer, sequence_number, sent_at, timeout, deadline, later_reply_count: 0 };
        self.attempts.insert(request, attempt);
        effects.schedule_poll(deadline);
        effects.send(peer, LedgerMessage::Request(request));
        true
    }

    /// Ends the attempt that `sender` has answered, and returns whether there was one.
    pub fn end_attempt(&mut self, request: DataRequest, sender: ServerIndex) -> bool {
        let is_outstanding = self.attempts.get(&request).is_some_and(|a| a.peer == sender);
        if is_outstanding {
            self.attempts.remove(&request);
            self.sources[sender.as_usize()].outstanding_count -= 1;
        }
        is_outstanding
    }

    /// Restarts the timeouts of the attempts that were sent after `request`, because their replies
    /// may have queued behind the chunk that answers it. Each attempt has finitely many predecessors.
    /// Shortens the timeouts of the earlier attempts that are now overtaken.
    pub fn adjust_timeouts(&mut self, request: DataRequest, sender: ServerIndex, now: Timestamp) {
        let answered = self.attempts.get(&request).filter(|attempt| attempt.peer == sender);
        let Some(&Attempt { sequence_number, .. }) = answered else { return };
        let short_timeout = self.compute_timeout(self.request_timeout / OVERTAKEN_TIMEOUT_DIVISOR);
        for attempt in self.attempts.values_mut() {
            if attempt.sequence_number > sequence_number {
                attempt.deadline = now + attempt.timeout;
            } else if attempt.sequence_number < sequence_number {
                attempt.later_reply_count += 1;
                if attempt.later_reply_count == OVERTAKING_REPLY_COUNT {
                    attempt.timeout = attempt.timeout.min(short_timeout);
                    attempt.deadline = attempt.sent_at + attempt.timeout;
                }
            }
        }
    }

    /// Ranks `peer` by the latency of a complete reply.
    pub fn record_source_latency(&mut self, peer: ServerIndex, latency: Duration) {
        let source = &mut self.sources[peer.as_usize()];
        source.latency = Some(source.latency.map_or(latency, |old| old / 2 + latency / 2));
        source.penalty /= 2;
    }

    /// Also adapts the timeout and the congestion window to the latency of a complete chunk.
    pub fn record_chunk_latency(&mut self, peer: ServerIndex, latency: Duration) {
        self.record_source_latency(peer, latency);
        let source = &self.sources[peer.as_usize()];
        // The window grows until replies queue on some link.
        if latency.saturating_sub(source.round_trip) > self.request_timeout / 2 {
            self.congestion_window = MIN_CONGESTION_WINDOW.max(self.congestion_window - 1);
        } else if self.congestion_window <= 2 * self.attempts.len() + MIN_CONGESTION_WINDOW {
            self.congestion_window += 1;
        }
        if self.recent_latencies.len() == LATENCY_SAMPLE_COUNT {
            self.recent_latencies.pop_front();
        }
        self.recent_latencies.push_back(latency);
    }

    /// Makes other peers preferable to `peer`, which was slow or lacked data. Repeated failures
    /// therefore move a request through all peers.
    pub fn penalize_peer(&mut self, peer: ServerIndex, now: Timestamp) {
        self.raise_penalty(peer, self.request_timeout, now);
    }

    fn raise_penalty(&mut self, peer: ServerIndex, min_penalty: Duration, now: Timestamp) {
        let source = &mut self.sources[peer.as_usize()];
        let doubled_penalty = 2 * source.compute_penalty(now, self.request_timeout);
        let max_penalty = self.request_timeout * EXCLUSION_TIMEOUT_COUNT;
        source.penalty = doubled_penalty.clamp(min_penalty, max_penalty);
        (source.latency, source.failed_at) = (None, now);
        source.excluded_until = source.excluded_until.max(now + self.request_timeout / 4);
    }

    /// Stops asking `peer`, whose reply contradicts a certificate.
    pub fn exclude_peer(
        &mut self,
        peer: ServerIndex,
        cause: &dyn std::fmt::Display,
        effects: &mut Effects,
    ) {
        effects.counters.invalid_reply_count += 1;
        let exclusion_period = self.request_timeout * EXCLUSION_TIMEOUT_COUNT;
        let source = &mut self.sources[peer.as_usize()];
        if source.excluded_until <= effects.now + self.request_timeout {
            tracing::warn!(%peer, %cause, "excluding a peer as a source of log data");
        }
        source.latency = None;
        source.excluded_until = effects.now + exclusion_period;
    }

    /// Returns the peer with the lowest expected completion time. If that peer has no free
    /// request, waiting for it is faster than asking another.
    fn choose_peer(&self, effects: &mut Effects) -> Option<ServerIndex> {
        let candidates = self.connected_peers.iter().filter_map(|peer| {
            let source = &self.sources[peer.as_usize()];
            // The estimate for an unmeasured peer is low, so that slow peers cannot hide it.
            let latency = source.latency.unwrap_or(self.request_timeout / 8)
                + source.compute_penalty(effects.now, self.request_timeout)
                + self.request_timeout / 50;
            let cost = latency * (source.outstanding_count as u32 + 1);
            let tie_break = self.hasher.hash_one((self.request_count, peer));
            effects.check_deadline(source.excluded_until).then_some((cost, tie_break, peer))
        });
        let (.., peer) = candidates.min()?;
        (self.sources[peer.as_usize()].outstanding_count < MAX_REQUESTS_PER_PEER).then_some(peer)
    }

    /// The median follows the links, and a few slow peers cannot raise it.
    fn compute_timeout(&self, min_timeout: Duration) -> Duration {
        let mut latencies = Vec::from(self.recent_latencies.clone());
        latencies.sort_unstable();
        let median = latencies.get(latencies.len() / 2).copied().unwrap_or_default();
        min_timeout.max(3 * median)
    }
}

impl Fetch {
    /// Returns the latency of a reply of `sender`, or `None` if it is unsolicited. Each request
    /// admits one reply.
    pub fn accept_reply(&mut self, sender: ServerIndex, now: Timestamp) -> Option<Duration> {
        self.request_times.remove(&sender).map(|sent_at| now.saturating_sub(sent_at))
    }
}
