//! What this server knows of its links, and which peer it asks for missing data (V6).

use crate::{LinkEvent, Timestamp};
use rampart_types::{Committee, ServerIndex, ServerSet};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

/// The round trip assumed before the first measurement.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The random part of a peer's cost, which spreads requests over peers at a similar distance.
const COST_JITTER: Duration = Duration::from_millis(8);
/// The cost added for a request that timed out.
const TIMEOUT_PENALTY: Duration = Duration::from_millis(100);
/// The cost added for each byte of a large request.
const TRANSFER_PENALTY_PER_BYTE: Duration = Duration::from_nanos(200);
/// The period at which penalties lose an eighth.
const PENALTY_DECAY_INTERVAL: Duration = Duration::from_secs(4);
/// The time for which a peer is ignored after a message that no honest server sends.
const BAN_DURATION: Duration = Duration::from_secs(600);

#[derive(Clone, Copy)]
struct Peer {
    round_trip: Duration,
    jitter: Duration,
    penalty: Duration,
}

/// The state of the links to all peers.
pub struct PeerTable {
    peers: Vec<Peer>,
    connected: ServerSet,
    max_faulty_count: usize,
    /// The result of [`Self::get_round_trip_bound`] since the last link event.
    round_trip_bound: OnceCell<Duration>,
    banned_until: BTreeMap<ServerIndex, Timestamp>,
    /// The keys of `banned_until`.
    banned: ServerSet,
    /// The peers that withhold their own vertices, and so probably their replies too.
    withholding: ServerSet,
    next_decay_at: Timestamp,
    random: ChaCha8Rng,
}

impl PeerTable {
    /// Starts with no connected peer.
    pub fn new(committee: Committee, seed: [u8; 32]) -> Self {
        let peer = Peer {
            round_trip: DEFAULT_ROUND_TRIP,
            jitter: Duration::ZERO,
            penalty: Duration::ZERO,
        };
        Self {
            peers: vec![peer; committee.get_size()],
            connected: ServerSet::EMPTY,
            max_faulty_count: committee.get_max_faulty(),
            round_trip_bound: OnceCell::new(),
            banned_until: BTreeMap::new(),
            banned: ServerSet::EMPTY,
            withholding: ServerSet::EMPTY,
            next_decay_at: Timestamp::ZERO,
            random: ChaCha8Rng::from_seed(seed),
        }
    }

    /// Records a change in the link to `peer`.
    pub fn handle_link_event(&mut self, peer: ServerIndex, event: LinkEvent) {
        self.round_trip_bound.take();
        match event {
            LinkEvent::Connected => _ = self.connected.insert(peer),
            LinkEvent::Disconnected => self.connected.remove(peer),
            LinkEvent::RoundTrip(round_trip) => self.peers[peer.as_usize()].round_trip = round_trip,
        }
    }

    /// Returns the connected peers that are not banned.
    pub fn get_reachable(&self) -> ServerSet {
        self.connected - self.get_banned()
    }

    /// Returns the peers whose ban has not been lifted.
    pub fn get_banned(&self) -> ServerSet {
        self.banned
    }

    /// Returns the latest measured round trip to `peer`. The peer controls it, so no wait may
    /// depend on it.
    pub fn get_round_trip(&self, peer: ServerIndex) -> Duration {
        self.peers[peer.as_usize()].round_trip
    }

    /// Returns the round trip to `peer` for use in a timeout: at most that to some honest peer (S2).
    pub fn get_bounded_round_trip(&self, peer: ServerIndex) -> Duration {
        self.get_round_trip(peer).min(self.get_round_trip_bound())
    }

    /// Returns the longest round trip that `f + 1` connected peers reach.
    pub fn get_round_trip_bound(&self) -> Duration {
        *self.round_trip_bound.get_or_init(|| {
            let mut round_trips: Vec<_> =
                self.connected.iter().map(|peer| self.get_round_trip(peer)).collect();
            let index = round_trips.len().checked_sub(self.max_faulty_count + 1);
            index.map_or(Duration::ZERO, |index| *round_trips.select_nth_unstable(index).1)
        })
    }

    /// Returns the longest round trip to a reachable peer.
    pub fn find_longest_round_trip(&self) -> Duration {
        self.get_reachable().iter().map(|peer| self.get_round_trip(peer)).max().unwrap_or_default()
    }

    /// Ignores `peer` for [`BAN_DURATION`], for which the driver closes its link. Its
    /// vertices remain available through other peers.
    pub fn ban(&mut self, peer: ServerIndex, reason: &dyn std::fmt::Display, now: Timestamp) {
        self.banned_until.insert(peer, now + BAN_DURATION);
        if self.banned.insert(peer) {
            tracing::warn!(%peer, %reason, "ignoring a faulty peer for {BAN_DURATION:?}");
        }
    }

    /// Returns whether messages and batches of `peer` are ignored.
    pub fn is_banned(&self, peer: ServerIndex) -> bool {
        self.banned.contains(peer)
    }

    /// Makes `peers` the last choice for requests.
    pub fn set_withholding(&mut self, peers: ServerSet) {
        self.withholding = peers;
    }

    /// Makes `peer` a less likely choice after `byte_count` bytes were asked of it, which spreads
    /// a large download over many peers.
    pub fn add_transfer_penalty(&mut self, peer: ServerIndex, byte_count: usize) {
        self.peers[peer.as_usize()].penalty += TRANSFER_PENALTY_PER_BYTE * byte_count as u32;
    }

    /// Decays the penalties, redraws the jitter and lifts expired bans, if that is due.
    pub fn decay_penalties(&mut self, now: Timestamp) {
        if now < self.next_decay_at {
            return;
        }
        self.next_decay_at = now + PENALTY_DECAY_INTERVAL;
        self.banned_until.retain(|_, until| *until > now);
        self.banned = self.banned_until.keys().copied().collect();
        for index in 0..self.peers.len() {
            self.peers[index].jitter = self.draw_duration(COST_JITTER);
            self.peers[index].penalty = self.peers[index].penalty * 7 / 8;
        }
    }

    /// Returns the reachable peer among `candidates` that is likely to answer first.
    pub fn find_nearest(&self, candidates: ServerSet) -> Option<ServerIndex> {
        (candidates & self.get_reachable()).iter().min_by_key(|index| {
            let peer = &self.peers[index.as_usize()];
            (self.withholding.contains(*index), peer.round_trip + peer.jitter + peer.penalty)
        })
    }

    /// Returns a random reachable peer among `candidates`, preferring round trips within `spread`
    /// of the shortest.
    pub fn draw_nearby(&mut self, candidates: ServerSet, spread: Duration) -> Option<ServerIndex> {
        let candidates = candidates & self.get_reachable();
        candidates.iter().min_by_key(|peer| self.get_round_trip(*peer) + self.draw_duration(spread))
    }

    /// Returns a uniformly random duration below `limit`.
    pub fn draw_duration(&mut self, limit: Duration) -> Duration {
        Duration::from_nanos(
            (limit.as_nanos() as u64 >> 16) * u64::from(self.random.next_u32() >> 16),
        )
    }

    /// Returns a random integer.
    pub fn draw_nonce(&mut self) -> u64 {
        self.random.next_u64()
    }
}

/// The attempts to fetch one item. It asks every source in turn, so an honest one is reached.
#[derive(Clone, Copy)]
pub struct Retry {
    due_at: Timestamp,
    attempt_count: u32,
    asked: ServerSet,
    /// The sources at the last time that all of them had been asked in vain.
    failed: ServerSet,
    last_asked: Option<ServerIndex>,
}

impl Retry {
    /// Schedules the first attempt at `due_at`.
    pub fn new(due_at: Timestamp) -> Self {
        Self {
            due_at,
            attempt_count: 0,
            asked: ServerSet::EMPTY,
            failed: ServerSet::EMPTY,
            last_asked: None,
        }
    }

    /// Returns whether the next attempt is due.
    pub fn is_due(&self, now: Timestamp) -> bool {
        now >= self.due_at
    }

    /// Makes the next attempt due at `due_at`.
    pub fn postpone(&mut self, due_at: Timestamp) {
        self.due_at = due_at;
    }

    /// Returns the number of attempts since the first one or the last restart.
    pub fn get_attempt_count(&self) -> u32 {
        self.attempt_count
    }

    /// Makes an attempt due at once, without backoff, if all earlier sources have failed and
    /// `get_sources` names a new one.
    pub fn restart_on_new_source(
        &mut self,
        get_sources: impl FnOnce() -> ServerSet,
        now: Timestamp,
    ) {
        if !self.failed.is_empty() && !get_sources().is_subset(&self.failed) {
            *self = Self { asked: self.failed, ..Self::new(now) };
        }
    }

    /// Chooses the peer for the next attempt, which times out after its round trip plus `slack`.
    /// A late reply is still used, so a timeout costs only a duplicate.
    pub fn start_attempt(
        &mut self,
        peers: &mut PeerTable,
        sources: ServerSet,
        slack: Duration,
        now: Timestamp,
    ) -> Option<ServerIndex> {
        if let Some(peer) = self.last_asked.take() {
            let penalty = &mut peers.peers[peer.as_usize()].penalty;
            *penalty = (*penalty).max((*penalty + TIMEOUT_PENALTY).min(TIMEOUT_PENALTY * 8));
        }
        let peer = peers.find_nearest(sources - self.asked).or_else(|| {
            (self.asked, self.failed) = (ServerSet::EMPTY, sources);
            peers.find_nearest(sources)
        })?;
        // Up to `f` sources may never answer, so the full backoff waits until all have been asked.
        let max_doubling_count = if self.failed.is_empty() { 1 } else { 5 };
        let doubling_count = (self.attempt_count / 3).min(max_doubling_count);
        self.due_at = now + (peers.get_round_trip(peer) + slack) * (1 << doubling_count);
        self.attempt_count += 1;
        self.asked.insert(peer);
        self.last_asked = Some(peer);
        Some(peer)
    }
}
