//! What this server knows of its links: their state, their round trips and its bans.

use crate::{LinkEvent, Timestamp};
use rampart_types::{Committee, ServerIndex, ServerSet};
use rand::{Rng, RngExt};
use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

/// The round trip assumed before the first measurement.
const DEFAULT_ROUND_TRIP: Duration = Duration::from_millis(100);
/// The number of random peers among which [`PeerTable::draw_nearby`] takes the nearest. All are
/// honest in about a fifth of the draws, whatever round trips the faulty peers have.
const NEARBY_SAMPLE_COUNT: usize = 4;
/// The time for which a peer is ignored after a message that no honest server sends.
const BAN_DURATION: Duration = Duration::from_secs(600);

/// The state of the links to all peers.
pub struct PeerTable {
    round_trips: Vec<Duration>,
    connected: ServerSet,
    max_faulty_count: usize,
    /// The result of [`Self::get_round_trip_bound`] since the last link event.
    round_trip_bound: OnceCell<Duration>,
    banned_until: BTreeMap<ServerIndex, Timestamp>,
    /// The keys of `banned_until`.
    banned: ServerSet,
    is_downlink_congested: bool,
}

impl PeerTable {
    /// Starts with no connected peer.
    pub fn new(committee: Committee) -> Self {
        Self {
            round_trips: vec![DEFAULT_ROUND_TRIP; committee.get_size()],
            connected: ServerSet::EMPTY,
            max_faulty_count: committee.get_max_faulty(),
            round_trip_bound: OnceCell::new(),
            banned_until: BTreeMap::new(),
            banned: ServerSet::EMPTY,
            is_downlink_congested: false,
        }
    }

    /// Adds the peer indexes below `peer_count`, and takes the fault bound of another `committee`.
    pub fn reconfigure(&mut self, committee: Committee, peer_count: usize) {
        self.round_trips.resize(peer_count.max(self.round_trips.len()), DEFAULT_ROUND_TRIP);
        self.max_faulty_count = committee.get_max_faulty();
    }

    /// Records a change in the link to `peer`.
    pub fn handle_link_event(&mut self, peer: ServerIndex, event: LinkEvent) {
        self.round_trip_bound.take();
        match event {
            LinkEvent::Connected => _ = self.connected.insert(peer),
            LinkEvent::Disconnected => self.connected.remove(peer),
            LinkEvent::RoundTrip(round_trip) => self.round_trips[peer.as_usize()] = round_trip,
        }
    }

    /// Returns whether replies queue on this server's own downlink.
    pub fn is_downlink_congested(&self) -> bool {
        self.is_downlink_congested
    }

    /// Changes the result of [`Self::is_downlink_congested`].
    pub fn set_downlink_congested(&mut self, is_congested: bool) {
        self.is_downlink_congested = is_congested;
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
        self.round_trips[peer.as_usize()]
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
        self.ban_for(peer, reason, now, BAN_DURATION);
    }

    /// Like [`Self::ban`], for `duration`.
    pub fn ban_for(
        &mut self,
        peer: ServerIndex,
        reason: &dyn std::fmt::Display,
        now: Timestamp,
        duration: Duration,
    ) {
        self.banned_until.insert(peer, now + duration);
        if self.banned.insert(peer) {
            tracing::warn!(%peer, %reason, "ignoring a faulty peer for {duration:?}");
        }
    }

    /// Returns whether messages and batches of `peer` are ignored.
    pub fn is_banned(&self, peer: ServerIndex) -> bool {
        self.banned.contains(peer)
    }

    /// Lifts the bans that have expired at `now`.
    pub fn lift_expired_bans(&mut self, now: Timestamp) {
        for (peer, _) in self.banned_until.extract_if(.., |_, until| *until <= now) {
            self.banned.remove(peer);
        }
    }

    /// Returns a random reachable peer among `candidates`, preferring near ones. Only the order of
    /// the round trips counts, so the nearest peers cannot attract all requests.
    pub fn draw_nearby(&self, candidates: ServerSet, random: &mut impl Rng) -> Option<ServerIndex> {
        let candidates = candidates & self.get_reachable();
        (0..NEARBY_SAMPLE_COUNT)
            .filter_map(|_| candidates.iter().nth(random.random_range(0..candidates.len().max(1))))
            .min_by_key(|peer| self.get_round_trip(*peer))
    }
}
