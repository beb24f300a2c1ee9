//! Requests stored data from peers, as much at a time as the link has lately delivered.

use crate::ledger::LedgerConfig;
use crate::ledger::effects::Effects;
use crate::link::{PeerTable, RequestPolicy, RequestTracker};
use crate::protocol::{DataRequest, LedgerMessage, MAX_CHUNK_BYTES};
use crate::{LinkEvent, Timestamp};
use rampart_types::{Committee, ServerIndex, ServerSet};
use std::collections::{BTreeSet, VecDeque};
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
    tracker: RequestTracker<DataRequest>,
    /// The arguments of [`Self::request_data`] in the current poll.
    needed: BTreeSet<DataRequest>,
    /// The arrival times and sizes of the replies in the window.
    recent_replies: VecDeque<(Timestamp, usize)>,
    newly_excluded_peers: ServerSet,
}

impl Sources {
    pub fn new(committee: Committee, config: &LedgerConfig, seed: u64) -> Self {
        Self {
            request_timeout: config.request_timeout,
            max_chunk_bytes: config.chunk_bytes.clamp(1, MAX_CHUNK_BYTES),
            chunks_per_window: (MIN_CHUNKS_PER_WINDOW.max(committee.get_weak_quorum()))
                .min(MAX_REQUESTS_PER_SOURCE * committee.get_size()),
            peers: PeerTable::new(committee),
            tracker: RequestTracker::new(committee, seed),
            needed: BTreeSet::new(),
            recent_replies: VecDeque::new(),
            newly_excluded_peers: ServerSet::EMPTY,
        }
    }

    pub fn handle_link(&mut self, peer: ServerIndex, event: LinkEvent) {
        self.peers.handle_link_event(peer, event);
    }

    /// Starts the window of a new download at one full chunk.
    pub fn open_window(&mut self, now: Timestamp) {
        self.recent_replies.push_back((now, self.max_chunk_bytes));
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
        self.compute_request_limit().saturating_sub(self.needed.len())
    }

    /// Asks peers for `request` for as long as every poll calls this.
    pub fn request_data(&mut self, request: DataRequest) {
        self.needed.insert(request);
    }

    /// Asks a further source for `request` without waiting for the timeout.
    pub fn hedge_request(&mut self, request: DataRequest, now: Timestamp) {
        self.tracker.expire_attempt(request, now);
    }

    /// Returns whether a reply of `byte_count` bytes is solicited, and if so ends `request`.
    pub fn accept_reply(
        &mut self,
        request: DataRequest,
        sender: ServerIndex,
        byte_count: usize,
        now: Timestamp,
    ) -> bool {
        let is_solicited =
            self.tracker.accept_reply(request, sender) && self.tracker.remove(request);
        self.recent_replies.extend(is_solicited.then_some((now, byte_count)));
        is_solicited
    }

    /// Moves `request` from `sender`, which lacks the data or cannot queue it, to another source.
    pub fn handle_refusal(&mut self, request: DataRequest, sender: ServerIndex, now: Timestamp) {
        self.tracker.handle_refusal(request, sender, now);
    }

    /// Ranks `peer` lower, because its reply was of little use.
    pub fn record_failure(&mut self, peer: ServerIndex) {
        self.tracker.record_failure(peer);
    }

    /// Stops asking `peer`, whose reply contradicts a certificate.
    pub fn exclude_peer(
        &mut self,
        peer: ServerIndex,
        cause: &dyn std::fmt::Display,
        effects: &mut Effects,
    ) {
        effects.counters.invalid_reply_count += 1;
        self.peers.ban(peer, cause, effects.now);
        self.newly_excluded_peers.insert(peer);
    }

    /// Returns the peers that have been excluded since the last call.
    pub fn take_excluded_peers(&mut self) -> ServerSet {
        std::mem::take(&mut self.newly_excluded_peers)
    }

    /// Ends the poll: forgets the requests that it has not repeated, and sends those that are due.
    pub fn send_requests(&mut self, effects: &mut Effects) {
        let (now, needed) = (effects.now, std::mem::take(&mut self.needed));
        self.peers.lift_expired_bans(now);
        self.tracker.retain(|request| needed.contains(&request));
        // A request that found no free source takes the next one, because it may block the window.
        needed.into_iter().for_each(|request| self.tracker.insert(request, now));
        let period = self.request_timeout / 2 + 2 * self.peers.get_round_trip_bound();
        while self.recent_replies.pop_front_if(|(time, _)| *time + period < now).is_some() {}
        let policy = RequestPolicy {
            timeout: 2 * period,
            fan_out: 1..=1,
            reply_duration: period / 2,
            max_outstanding_count: self.compute_request_limit(),
            max_requests_per_source: MAX_REQUESTS_PER_SOURCE,
        };
        let reachable = self.peers.get_reachable();
        for (peer, request) in self.tracker.poll_requests(&self.peers, &policy, now, |_| reachable)
        {
            effects.send(peer, LedgerMessage::Request(request));
        }
        effects.counters.request_timeout_count = self.tracker.get_timeout_count();
        if let Some(deadline) = self.tracker.get_deadline() {
            effects.schedule_poll(deadline);
        }
    }

    fn compute_request_limit(&self) -> usize {
        (MIN_REQUEST_COUNT + self.count_window_bytes() / self.compute_chunk_bytes())
            .min(self.peers.get_reachable().len() * MAX_REQUESTS_PER_SOURCE)
    }

    fn count_window_bytes(&self) -> usize {
        self.recent_replies.iter().map(|(_, byte_count)| byte_count).sum()
    }
}
