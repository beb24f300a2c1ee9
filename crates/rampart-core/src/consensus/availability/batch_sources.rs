//! Chooses the peers from which batches are requested (B2, journal/partial-batches.md).
//!
//! Liars acknowledge batches and do not serve them, and an honest peer drops the requests above its
//! reply budget. So requests go to the peers that have answered, within the budget of each.

use crate::Timestamp;
use crate::consensus::common::Environment;
use crate::consensus::responder::{NOMINAL_VERTEX_BYTES, ReplyLimits};
use crate::link::TokenBucket;
use rampart_types::{BatchHeader, Committee, ServerIndex, ServerSet};
use std::time::Duration;

/// The inverse of the share of a peer's uplink that a reply can expect.
const REPLY_SLOWDOWN: usize = 8;
/// The limit of the exponent of a silent peer's back-off, which starts at one round.
const MAX_BACKOFF_DOUBLINGS: u32 = 5;
/// The cost that a timeout adds, in rounds. Each reply removes a quarter of the sum.
const TIMEOUT_COST_ROUNDS: u32 = 2;
/// The random part of a peer's cost, which keeps all requesters from choosing the same peers.
const MAX_COST_JITTER: Duration = Duration::from_millis(100);

struct Source {
    /// An estimate of this server's reply budget at the peer.
    budget: TokenBucket,
    /// The unanswered requests with their timeouts, oldest first.
    requests: Vec<(BatchHeader, Timestamp)>,
    expired_request: Option<BatchHeader>,
    /// The number of timeouts since the last reply.
    timeout_count: u32,
    backoff_until: Timestamp,
    timeout_cost: Duration,
    jitter: Duration,
}

/// A request that the caller must send.
pub struct Request {
    pub peer: ServerIndex,
    /// When the request times out. It is `None` for a probe, for which a fetch does not wait.
    pub timeout_at: Option<Timestamp>,
}

/// The state of this server's batch requests to each peer.
pub struct BatchSources {
    sources: Vec<Source>,
    limits: ReplyLimits,
    link_bytes_per_second: f64,
    /// The peers that are expected to answer, whatever their budget.
    responsive: ServerSet,
    /// The peers that may get a request now.
    ready: ServerSet,
}

impl BatchSources {
    /// Takes every peer to have this server's `limits` and `link_bytes_per_second`.
    pub fn new(committee: Committee, limits: ReplyLimits, link_bytes_per_second: f64) -> Self {
        let create_source = |_| Source {
            budget: TokenBucket::new(limits.bytes_per_second),
            requests: Vec::new(),
            expired_request: None,
            timeout_count: 0,
            backoff_until: Timestamp::ZERO,
            timeout_cost: Duration::ZERO,
            jitter: Duration::ZERO,
        };
        Self {
            sources: committee.iter().map(create_source).collect(),
            limits,
            link_bytes_per_second,
            responsive: ServerSet::EMPTY,
            ready: ServerSet::EMPTY,
        }
    }

    /// Records that `peer` has sent the batch `header`.
    pub fn observe_batch(&mut self, peer: ServerIndex, header: BatchHeader) {
        let source = &mut self.sources[peer.as_usize()];
        let was_pending = source.requests.extract_if(.., |(it, _)| *it == header).count() > 0;
        if was_pending || source.expired_request.take_if(|it| *it == header).is_some() {
            source.timeout_cost = source.timeout_cost * 3 / 4;
            (source.timeout_count, source.backoff_until) = (0, Timestamp::ZERO);
        }
    }

    /// Records that `peer` has sent another author's vertex, which it charges to the same budget.
    pub fn observe_vertex_reply(&mut self, peer: ServerIndex, now: Timestamp) {
        self.sources[peer.as_usize()].budget.spend(NOMINAL_VERTEX_BYTES, now);
    }

    /// Expires requests and classifies the peers, before a series of [`Self::start_request`].
    /// `suspects` get only probes, and the peers' budgets refill `reply_factor` times as fast.
    pub fn classify_peers(
        &mut self,
        environment: &mut Environment,
        suspects: ServerSet,
        reply_factor: f64,
    ) {
        let (now, round_duration) =
            (environment.view.now, environment.view.timing.get_active_round_duration());
        (self.responsive, self.ready) = (ServerSet::EMPTY, ServerSet::EMPTY);
        for peer in environment.view.peers.get_reachable().iter() {
            let source = &mut self.sources[peer.as_usize()];
            source.budget.set_bytes_per_second(self.limits.bytes_per_second * reply_factor, now);
            source.expire_requests(now, round_duration);
            source.jitter = environment.view.peers.draw_duration(MAX_COST_JITTER);
            if source.timeout_count == 0 && !suspects.contains(peer) {
                self.responsive.insert(peer);
            }
            self.update_readiness(peer, now);
        }
    }

    /// Returns whether any peer may get a request now.
    pub fn has_ready_peer(&self) -> bool {
        !self.ready.is_empty()
    }

    /// Chooses one of `candidates` for the batch `header`, if any may get a request now. A
    /// responsive peer among `asked` comes last, so that it cannot keep the others from a probe.
    pub fn start_request(
        &mut self,
        environment: &Environment,
        header: BatchHeader,
        candidates: ServerSet,
        asked: ServerSet,
    ) -> Option<Request> {
        let now = environment.view.now;
        let ready = candidates & self.ready;
        let groups = [(ready & self.responsive) - asked, ready - self.responsive, ready];
        let peer =
            groups.into_iter().find(|group| !group.is_empty())?.iter().min_by_key(|peer| {
                let source = &self.sources[peer.as_usize()];
                let debt_bytes = usize::MAX - source.budget.get_balance(usize::MAX, now);
                let refill_duration = Duration::from_secs_f64(
                    debt_bytes as f64 / source.budget.get_bytes_per_second(),
                );
                environment.view.peers.get_round_trip(*peer)
                    + source.jitter
                    + refill_duration
                    + source.timeout_cost
            })?;
        let source = &mut self.sources[peer.as_usize()];
        let queued_bytes: usize = source.requests.iter().map(|(it, _)| it.size as usize).sum();
        let reply_bytes = (queued_bytes + header.size as usize) * REPLY_SLOWDOWN;
        let timeout_at = now
            + environment.view.peers.get_round_trip(peer)
            + environment.view.timing.get_active_round_duration()
            + Duration::from_secs_f64(reply_bytes as f64 / self.link_bytes_per_second);
        source.requests.push((header, timeout_at));
        source.budget.spend(header.size as usize, now);
        self.update_readiness(peer, now);
        Some(Request { peer, timeout_at: self.responsive.contains(peer).then_some(timeout_at) })
    }

    fn update_readiness(&mut self, peer: ServerIndex, now: Timestamp) {
        let source = &self.sources[peer.as_usize()];
        let is_idle = source.requests.is_empty();
        let is_ready = source.budget.get_balance(self.limits.burst_bytes, now) > 0
            && (self.responsive.contains(peer) || is_idle && now >= source.backoff_until);
        match is_ready {
            true => _ = self.ready.insert(peer),
            false => self.ready.remove(peer),
        }
    }
}

impl Source {
    /// Counts one timeout if any request has expired. The newest such request is kept, so that its
    /// late reply still ends the back-off.
    fn expire_requests(&mut self, now: Timestamp, round_duration: Duration) {
        let expired = self.requests.extract_if(.., |(_, timeout_at)| *timeout_at <= now);
        let Some((header, _)) = expired.last() else { return };
        self.expired_request = Some(header);
        self.backoff_until =
            now + round_duration * (1 << self.timeout_count.min(MAX_BACKOFF_DOUBLINGS));
        self.timeout_count = self.timeout_count.saturating_add(1);
        self.timeout_cost =
            (self.timeout_cost + round_duration * TIMEOUT_COST_ROUNDS).min(round_duration * 16);
    }
}
