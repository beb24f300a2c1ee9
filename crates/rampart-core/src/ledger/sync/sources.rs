//! Requests stored data from peers, as much at a time as the link has lately delivered.

use super::reply_delays::ReplyDelays;
use crate::ledger::LedgerConfig;
use crate::ledger::effects::Effects;
use crate::link::{Backoff, PeerTable, RequestPolicy, RequestTracker};
use crate::protocol::{DataRequest, LedgerMessage, MAX_CHUNK_BYTES};
use crate::{LinkEvent, Timestamp};
use rampart_types::{Committee, ServerIndex, ServerSet};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// The smallest chunk, unless the configured size is less. Each one costs a certificate check.
const MIN_CHUNK_BYTES: usize = 16 << 10;
/// The number of requests that may always be outstanding.
const MIN_REQUEST_COUNT: usize = 4;
/// Chunks shrink until the window holds this many, so that none outlasts its timeout, and at least
/// `f + 1`, because a busy source gives each requester only a small share of its uplink.
const MIN_CHUNKS_PER_WINDOW: usize = 24;
/// The limit on the requests to one source. More would time out in the queue of a saturated one.
const MAX_REQUESTS_PER_SOURCE: usize = 4;
/// The time beyond a round trip after which a follower also asks another source for a range (Y3).
const FOLLOWER_HEDGE_DELAY: Duration = Duration::from_millis(300);
/// A mirror may have no other source, so its first exclusion of an upstream is short. Later ones double.
const FIRST_UPSTREAM_EXCLUSION: Duration = Duration::from_secs(2);
/// The time without an exclusion after which the next one is short again.
const UPSTREAM_BACKOFF_RETENTION: Duration = Duration::from_secs(600);

/// The requests of one class share a limit and a ranking of the sources. So data that no peer has
/// can neither take the download's requests nor spoil its ranking.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RequestClass {
    Download,
    DayProof,
    /// The search for a snapshot, and what precedes the stored log.
    History,
}

impl RequestClass {
    const ALL: [Self; 3] = [Self::Download, Self::DayProof, Self::History];

    fn classify(request: DataRequest) -> Self {
        match request {
            DataRequest::SealingState
            | DataRequest::Manifest(_)
            | DataRequest::StripeTable { .. }
            | DataRequest::Fragments(_)
            | DataRequest::OldEntries(_) => Self::History,
            DataRequest::SnapshotChunk(_)
            | DataRequest::Head
            | DataRequest::Entries(_)
            | DataRequest::UnverifiedEntries(_) => Self::Download,
            DataRequest::DayProof(_) | DataRequest::Transition(_) => Self::DayProof,
        }
    }
}

/// The requests for heads, entries and day proofs.
///
/// The *window* is the size of the replies of one period that exceeds a round trip. It doubles in
/// each round trip until the link is full, and a reply then takes that period. Slow or silent
/// sources take up their own requests, but cannot shrink the window.
pub(in crate::ledger) struct Sources {
    request_timeout: Duration,
    max_chunk_bytes: usize,
    chunks_per_window: usize,
    peers: PeerTable,
    committee: Committee,
    upstream_count: Option<usize>,
    /// By [`RequestClass`].
    trackers: [RequestTracker<DataRequest>; 3],
    /// The requests of the current poll by class.
    needed: [BTreeSet<DataRequest>; 3],
    reply_delays: ReplyDelays,
    /// Whether replies take longer than a period, so that the window holds too few of them.
    are_replies_slow: bool,
    /// The arrival times and sizes of the replies in the window.
    recent_replies: VecDeque<(Timestamp, usize)>,
    newly_excluded_peers: ServerSet,
    /// For each upstream of a mirror: when it was last excluded, and the factor of the next exclusion.
    upstream_backoffs: BTreeMap<ServerIndex, (Timestamp, Backoff)>,
    /// Whether the download uses [`FOLLOWER_HEDGE_DELAY`]. The first source's late reply still counts.
    pub(super) hedges_early: bool,
    /// Whether the download never ends, so that its requests rotate over many sources.
    pub(super) is_follower: bool,
    /// The peer indexes of the newest members, this server's own included.
    pub members: ServerSet,
    /// Selects the peers that are asked for withheld bodies.
    pub random: rand_chacha::ChaCha8Rng,
}

fn count_window_chunks(committee: Committee) -> usize {
    MIN_CHUNKS_PER_WINDOW
        .max(committee.get_weak_quorum())
        .min(MAX_REQUESTS_PER_SOURCE * committee.get_size())
}

impl Sources {
    pub fn new(committee: Committee, config: &LedgerConfig, seed: u64) -> Self {
        Self {
            request_timeout: config.request_timeout,
            max_chunk_bytes: config.chunk_bytes.clamp(1, MAX_CHUNK_BYTES),
            chunks_per_window: count_window_chunks(committee),
            peers: PeerTable::new(committee),
            committee,
            upstream_count: config.upstream_count,
            trackers: [seed, seed ^ 1, seed ^ 2].map(|seed| RequestTracker::new(committee, seed)),
            needed: Default::default(),
            reply_delays: ReplyDelays::default(),
            are_replies_slow: false,
            recent_replies: VecDeque::new(),
            newly_excluded_peers: ServerSet::EMPTY,
            upstream_backoffs: BTreeMap::new(),
            hedges_early: false,
            is_follower: false,
            members: committee.iter().collect(),
            random: rand::SeedableRng::seed_from_u64(seed ^ 2),
        }
    }

    /// Adopts another `committee`, and the peer indexes below `peer_count`.
    pub fn reconfigure(&mut self, committee: Committee, peer_count: usize) {
        self.peers.reconfigure(committee, peer_count);
        self.trackers.iter_mut().for_each(|tracker| tracker.add_sources(peer_count));
        (self.committee, self.chunks_per_window) = (committee, count_window_chunks(committee));
    }

    pub fn handle_link(&mut self, peer: ServerIndex, event: LinkEvent) {
        self.peers.handle_link_event(peer, event);
        if !matches!(event, LinkEvent::RoundTrip(_)) {
            self.reply_delays.remove_peer(peer);
        }
    }

    /// Returns the connected peers that are not excluded.
    pub fn get_reachable(&self) -> ServerSet {
        self.peers.get_reachable()
    }

    pub fn get_request_timeout(&self) -> Duration {
        self.request_timeout
    }

    /// Returns the number of sources that `select` takes from their committee. For a mirror that is
    /// `log_committee`, but at most all its upstream servers.
    pub fn count_sources(&self, log_committee: Committee, select: fn(Committee) -> usize) -> usize {
        match self.upstream_count {
            Some(count) => select(log_committee).min(count),
            None => select(self.committee),
        }
    }

    /// Returns whether the sources are the upstream servers of a mirror.
    pub fn is_mirror(&self) -> bool {
        self.upstream_count.is_some()
    }

    /// Starts the window of a new download at `chunk_count` full chunks.
    pub fn open_window(&mut self, chunk_count: usize, now: Timestamp) {
        self.recent_replies.push_back((now, chunk_count * self.max_chunk_bytes));
    }

    /// Raises a configured size below [`MIN_CHUNK_BYTES`] by an eighth. With a few entries in each
    /// round trip, the download would never reach a growing log.
    pub fn grow_small_chunks(&mut self) {
        let grown_bytes = MIN_CHUNK_BYTES.min((self.max_chunk_bytes * 9).div_ceil(8));
        self.max_chunk_bytes = self.max_chunk_bytes.max(grown_bytes);
    }

    /// Returns the size of the next chunk to request.
    pub fn compute_chunk_bytes(&self) -> usize {
        (self.count_window_bytes() / self.chunks_per_window)
            .max(MIN_CHUNK_BYTES)
            .min(self.max_chunk_bytes)
    }

    /// Returns the number of further requests that fit the window in the current poll.
    pub fn count_free_requests(&self) -> usize {
        self.compute_request_limit()
            .saturating_sub(self.needed[RequestClass::Download as usize].len())
    }

    /// Asks peers for `request` for as long as every poll calls this.
    pub fn request_data(&mut self, request: DataRequest) {
        self.needed[RequestClass::classify(request) as usize].insert(request);
    }

    /// Asks a further source for `request` without waiting for the timeout.
    pub fn hedge_request(&mut self, request: DataRequest, now: Timestamp) {
        self.get_tracker(request).expire_attempt(request, now);
    }

    /// Returns whether a reply of `byte_count` bytes is solicited, and if so ends `request`.
    pub fn accept_reply(
        &mut self,
        request: DataRequest,
        sender: ServerIndex,
        byte_count: usize,
        now: Timestamp,
    ) -> bool {
        self.reply_delays.record_answer(sender, request, byte_count > 0, now);
        let tracker = self.get_tracker(request);
        let is_solicited = tracker.accept_reply(request, sender) && tracker.remove(request);
        if is_solicited && RequestClass::classify(request) == RequestClass::Download {
            self.recent_replies.push_back((now, byte_count));
        }
        is_solicited
    }

    /// Moves `request` from `sender`, which lacks the data or cannot queue it, to another source.
    pub fn handle_refusal(&mut self, request: DataRequest, sender: ServerIndex, now: Timestamp) {
        self.reply_delays.record_answer(sender, request, false, now);
        self.get_tracker(request).handle_refusal(request, sender, now);
    }

    /// Ranks `peer` lower in the download, because its reply was of little use.
    pub fn record_failure(&mut self, peer: ServerIndex) {
        self.trackers[RequestClass::Download as usize].record_failure(peer);
    }

    /// Like [`Self::record_failure`], for the requests of snapshots and older history.
    pub fn record_history_failure(&mut self, peer: ServerIndex) {
        self.trackers[RequestClass::History as usize].record_failure(peer);
    }

    /// Stops asking `peer`, whose reply contradicts a certificate.
    pub fn exclude_peer(
        &mut self,
        peer: ServerIndex,
        cause: &dyn std::fmt::Display,
        effects: &mut Effects,
    ) {
        effects.counters.invalid_reply_count += 1;
        let now = effects.now;
        if !self.is_mirror() {
            self.peers.ban(peer, cause, now);
        } else if !self.peers.is_banned(peer) {
            self.upstream_backoffs.retain(|_, (time, _)| now < *time + UPSTREAM_BACKOFF_RETENTION);
            let (excluded_at, backoff) = self.upstream_backoffs.entry(peer).or_default();
            *excluded_at = now;
            self.peers.ban_for(peer, cause, now, backoff.take_delay(FIRST_UPSTREAM_EXCLUSION));
        }
        self.newly_excluded_peers.insert(peer);
    }

    /// Returns the peers that have been excluded since the last call.
    pub fn take_excluded_peers(&mut self) -> ServerSet {
        std::mem::take(&mut self.newly_excluded_peers)
    }

    /// Ends the poll: forgets the requests that it has not repeated, and sends those that are due.
    pub fn send_requests(&mut self, effects: &mut Effects) {
        let now = effects.now;
        self.peers.lift_expired_bans(now);
        let period = self.request_timeout / 2 + 2 * self.peers.get_round_trip_bound();
        while self.recent_replies.pop_front_if(|(time, _)| *time + period < now).is_some() {}
        let (timeout, responsive_peers) = self.assess_sources(period, now);
        for class in RequestClass::ALL {
            // The delay of `f + 1` sources includes the time that replies wait at this server.
            let hedge_delay = FOLLOWER_HEDGE_DELAY + 2 * self.reply_delays.get_estimate();
            let policy = RequestPolicy {
                timeout: match class {
                    RequestClass::Download if self.hedges_early => hedge_delay.min(timeout),
                    _ => timeout,
                },
                fan_out: 1..=1,
                reply_duration: timeout / 4,
                max_outstanding_count: match class {
                    RequestClass::Download => self.compute_request_limit(),
                    RequestClass::DayProof | RequestClass::History => MIN_REQUEST_COUNT,
                },
                max_requests_per_source: match self.are_replies_slow {
                    true => self
                        .compute_request_limit()
                        .div_ceil(responsive_peers.len().max(1))
                        .min(MAX_REQUESTS_PER_SOURCE),
                    false => MAX_REQUESTS_PER_SOURCE,
                },
            };
            let needed = std::mem::take(&mut self.needed[class as usize]);
            let tracker = &mut self.trackers[class as usize];
            // Beside flooders, this many sources together supply a follower at the peak load (S1).
            tracker.set_rotation_count(
                usize::from(self.is_follower) * self.committee.get_max_faulty() * 2 / 3,
            );
            tracker.retain(|request| needed.contains(&request));
            // A request that found no free source takes the next one, because it may block the window.
            needed.iter().for_each(|request| tracker.insert(*request, now));
            let get_sources = |_| responsive_peers;
            for (peer, request) in tracker.poll_requests(&self.peers, &policy, now, get_sources) {
                self.reply_delays.record_request(peer, request, now);
                effects.send(peer, LedgerMessage::Request(request));
            }
            if let Some(deadline) = tracker.get_deadline() {
                effects.schedule_poll(deadline);
            }
        }
        effects.counters.request_timeout_count =
            self.trackers.iter().map(RequestTracker::get_timeout_count).sum();
    }

    /// Returns the timeout of a request, and the peers to ask. A peer that has let a full set of
    /// requests expire is asked once in a timeout, because it would hold up the end of the download.
    fn assess_sources(&mut self, period: Duration, now: Timestamp) -> (Duration, ServerSet) {
        let reachable = self.peers.get_reachable();
        if self.needed.iter().all(BTreeSet::is_empty) {
            return (2 * period, reachable);
        }
        let delay =
            self.reply_delays.estimate_delay(reachable, self.committee.get_max_faulty(), now);
        self.are_replies_slow = delay > period;
        let timeout = 2 * period.max(delay);
        let silent_peers = self
            .reply_delays
            .list_silent_peers(MAX_REQUESTS_PER_SOURCE, now.saturating_sub(timeout));
        (timeout, reachable - silent_peers)
    }

    fn get_tracker(&mut self, request: DataRequest) -> &mut RequestTracker<DataRequest> {
        &mut self.trackers[RequestClass::classify(request) as usize]
    }

    fn compute_request_limit(&self) -> usize {
        let source_count = self.peers.get_reachable().len();
        // Each busy source has only a small share of its uplink for this server.
        let min_count =
            if self.are_replies_slow { source_count.min(MIN_CHUNKS_PER_WINDOW) } else { 0 };
        (MIN_REQUEST_COUNT + self.count_window_bytes() / self.compute_chunk_bytes())
            .clamp(min_count, source_count * MAX_REQUESTS_PER_SOURCE)
    }

    fn count_window_bytes(&self) -> usize {
        self.recent_replies.iter().map(|(_, byte_count)| byte_count).sum()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_mirror_asks_its_upstream_again_after_exclusions_that_double() {
        let config = LedgerConfig { upstream_count: Some(1), ..LedgerConfig::default() };
        let mut sources = Sources::new(Committee::new(1).unwrap(), &config, 0);
        let (upstream, mut effects) = (ServerIndex(0), Effects::default());
        sources.handle_link(upstream, LinkEvent::Connected);
        let measure_exclusion = |pause_seconds| {
            effects.now += Duration::from_secs(pause_seconds);
            let started_at = effects.now;
            // Several replies can be in flight.
            (0..3).for_each(|_| sources.exclude_peer(upstream, &"invalid entry", &mut effects));
            while sources.get_reachable().is_empty() {
                effects.now += Duration::from_secs(1);
                sources.send_requests(&mut effects);
            }
            (effects.now - started_at).as_secs()
        };
        assert_eq!([0, 0, 0, 0, 0, 0, 0, 600].map(measure_exclusion), [2, 4, 8, 16, 32, 64, 64, 2]);
    }

    #[test]
    fn a_stub_needs_the_weak_quorum_of_the_newest_members_or_all_upstream_servers() {
        let [small, large] = [1, 10].map(|size| Committee::new(size).unwrap());
        let count_witnesses = |it: &Sources, log_committee| {
            it.count_sources(log_committee, |it| it.get_weak_quorum())
        };
        let mut sources = Sources::new(small, &LedgerConfig::default(), 0);
        sources.reconfigure(large, 10);
        assert_eq!(count_witnesses(&sources, small), 4);
        let config = LedgerConfig { upstream_count: Some(3), ..LedgerConfig::default() };
        let sources = Sources::new(Committee::new(3).unwrap(), &config, 0);
        assert_eq!(count_witnesses(&sources, large), 3);
    }
}
