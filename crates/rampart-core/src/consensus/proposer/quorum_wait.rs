//! Decides how long a proposal waits for expected vertices before held ones complete its quorum (V7).
//!
//! A held vertex may cost every peer a fetch, and no wait that avoids that fetch is worth more.

use super::edge_selector::EdgeSelector;
use crate::Timestamp;
use crate::consensus::common::{LONG_STALL_TIMEOUT_COUNT, View};
use crate::consensus::synchronizer::PENDING_WINDOW_ROUNDS;
use crate::link::TokenBucket;
use rampart_types::{Round, ServerIndex, ServerSet};
use std::collections::BTreeMap;
use std::time::Duration;

/// The share of the time for which proposals wait, beyond half an interval, to keep avoided authors
/// out of their quorums. Those may be honest, and faulty authors then control the wait.
const MAX_WAITING_SHARE: f64 = 0.125;
/// The limit on the wait for a peer without a link. It covers a restart, and delays commits after a crash.
const MAX_RECONNECTION_WAIT: Duration = Duration::from_secs(2);
/// The time after which a connected peer that shows no activity no longer prolongs a wait.
const INACTIVITY_TIMEOUT: Duration = Duration::from_secs(3);
/// The paced stall timeouts for which the sole holder of the vertices that complete its quorum waits.
const SOLE_HOLDER_TIMEOUT_COUNT: u32 = 4;

/// The wait of the next proposal, and the budget that all waits share.
pub struct QuorumWait {
    /// Since when only held vertices complete the quorum.
    blocked_since: Option<Timestamp>,
    /// The result of [`EdgeSelector::count_rare_additions`], from half an interval later on.
    rare_addition_count: Option<usize>,
    /// When the DAG last accepted a vertex that the quorum can use.
    arrived_at: Timestamp,
    /// The latest round in which a wait for lagging peers has timed out. No wait starts again for
    /// a peer that has not reached it.
    timed_out_round: Round,
    /// When each peer last showed that it proposes or fetches vertices.
    activity_times: BTreeMap<ServerIndex, Timestamp>,
    /// The microseconds of [`MAX_WAITING_SHARE`].
    budget: TokenBucket,
    /// While this server waits as a sole holder, when it next announces its held vertices.
    announce_at: Option<Timestamp>,
}

impl QuorumWait {
    /// Starts with a full budget.
    pub fn new() -> Self {
        Self {
            blocked_since: None,
            rare_addition_count: None,
            arrived_at: Timestamp::ZERO,
            timed_out_round: Round(0),
            activity_times: BTreeMap::new(),
            budget: TokenBucket::new(MAX_WAITING_SHARE * 1e6),
            announce_at: None,
        }
    }

    /// Notes that the DAG has accepted a vertex that the next quorum can use.
    pub fn observe_arrival(&mut self, now: Timestamp) {
        self.arrived_at = now;
    }

    /// Notes that `peer` has sent, announced or requested a vertex.
    pub fn observe_activity(&mut self, peer: ServerIndex, now: Timestamp) {
        self.activity_times.insert(peer, now);
    }

    /// Returns whether `peer` has done so within [`INACTIVITY_TIMEOUT`] before `now`.
    pub fn is_active(&self, peer: ServerIndex, now: Timestamp) -> bool {
        self.activity_times.get(&peer).is_some_and(|it| now < *it + INACTIVITY_TIMEOUT)
    }

    /// Returns whether the held vertices must be announced now. If their authors are honest, the
    /// peers may wait as sole holders too, and only announcements end those waits.
    pub fn poll_announcement(&mut self, view: &View) -> bool {
        let due_at = self.announce_at.as_mut().filter(|due_at| view.now >= **due_at);
        due_at.map(|due_at| *due_at = view.now + view.timing.get_base_interval() / 2).is_some()
    }

    /// Returns the end of the wait for the `expected` vertices of `round`, unless it has ended.
    /// `paused_peers` download the log and propose nothing, and the servers with `lost_disks` cannot sign.
    pub fn poll_deadline(
        &mut self,
        view: &View,
        selector: &EdgeSelector,
        (round, expected): (Round, ServerSet),
        paused_peers: ServerSet,
        lost_disks: ServerSet,
    ) -> Option<Timestamp> {
        let blocked_since = *self.blocked_since.get_or_insert(view.now);
        let (avoided, excluded) = (selector.get_avoided(), view.get_excluded());
        let next_count = (view.dag.get_authors(round + 1) - avoided).len();
        let has_excluded_parent = |author: &ServerIndex| {
            let vertex = view.dag.get_first_version(round, *author);
            vertex.is_some_and(|it| !(it.get_strong_parents() & excluded).is_empty())
        };
        let carriers: ServerSet = avoided.iter().filter(has_excluded_parent).collect();
        let lowest_round = self.timed_out_round.max(round - PENDING_WINDOW_ROUNDS);
        let is_proposing =
            |peer: &ServerIndex| view.authors.get_latest_round(*peer) >= lowest_round;
        let peers = view.get_other_servers() - view.peers.get_banned() - paused_peers;
        let peers: ServerSet = peers.iter().filter(is_proposing).collect();
        let connected_peers = (peers & view.peers.get_reachable()) - lost_disks;
        let timeout = view.timing.get_paced_stall_timeout();
        let is_recent = |peer: &ServerIndex| {
            view.authors.get_latest_round(*peer) + 2 >= round
                || self.activity_times.get(peer).is_some_and(|it| view.now < *it + timeout)
        };
        let recent_peers = connected_peers.iter().filter(is_recent).collect();
        // The honest vertices end the first three waits, so those need no budget.
        let deadline = if next_count >= view.get_committee().get_weak_quorum() {
            return None;
        } else if can_replace_authors(view, round, excluded, peers) {
            // A peer whose vertex of `round` is pending waits for this server's own fetch.
            let is_active = |peer: &ServerIndex| {
                view.authors.get_latest_round(*peer) >= round || self.is_active(*peer, view.now)
            };
            let active_peers = connected_peers.iter().filter(is_active).collect();
            let long_timeout = timeout * LONG_STALL_TIMEOUT_COUNT;
            let deadline = if can_replace_authors(view, round, excluded, active_peers) {
                blocked_since + long_timeout
            } else if can_replace_authors(view, round, excluded, connected_peers) {
                blocked_since + INACTIVITY_TIMEOUT.min(long_timeout)
            } else {
                blocked_since + MAX_RECONNECTION_WAIT
            };
            if view.now >= deadline {
                self.timed_out_round = round;
            }
            deadline
        } else if can_replace_authors(view, round, excluded | carriers, connected_peers) {
            blocked_since + timeout
        } else if can_replace_authors(view, round, selector.find_hidden(view, round), recent_peers)
        {
            // After an edge to a hidden vertex the peers are late, because they fetch it from this
            // server. Another such edge would make them late in the next round too.
            self.announce_at.get_or_insert(blocked_since + view.timing.get_base_interval() / 2);
            let deadline = blocked_since + timeout * SOLE_HOLDER_TIMEOUT_COUNT;
            if view.now >= deadline {
                self.timed_out_round = round;
            }
            deadline
        } else if expected.is_empty() || selector.needs_held_parent(view, round, expected) {
            return None;
        } else {
            self.compute_deadline(view, selector, (round, expected), blocked_since)
        };
        (view.now < deadline).then_some(deadline)
    }

    /// Ends the wait, if there was one, and charges it.
    pub fn finish_wait(&mut self, view: &View) {
        if let Some(blocked_since) = self.blocked_since.take() {
            let short_wait_end = blocked_since + view.timing.get_base_interval() / 2;
            let balance = self.get_balance(view, blocked_since);
            let duration = view.now.saturating_sub(short_wait_end).min(balance);
            self.budget.spend(duration.as_micros() as usize, view.now);
            (self.rare_addition_count, self.announce_at) = (None, None);
        }
    }

    /// The wait is long only if it can keep avoided authors out of the quorum, and while vertices
    /// still arrive.
    fn compute_deadline(
        &mut self,
        view: &View,
        selector: &EdgeSelector,
        (round, expected): (Round, ServerSet),
        blocked_since: Timestamp,
    ) -> Timestamp {
        let (committee, interval) = (view.get_committee(), view.timing.get_base_interval());
        let accepted = view.dag.get_authors(round) - selector.get_avoided();
        let missing_count = committee.get_quorum().saturating_sub(accepted.len());
        let short_wait_end = blocked_since + interval / 2;
        if view.now < short_wait_end || !(1..=expected.len()).contains(&missing_count) {
            return short_wait_end;
        }
        let count = *self
            .rare_addition_count
            .get_or_insert_with(|| selector.count_rare_additions(view, round));
        let duration =
            compute_fetch_duration(view, count).min(self.get_balance(view, blocked_since));
        (self.arrived_at + interval).min(short_wait_end + duration)
    }

    /// The size of the budget must not follow the measured rounds, or each wait would pay for the next.
    fn get_balance(&self, view: &View, now: Timestamp) -> Duration {
        let burst = compute_fetch_duration(view, view.get_committee().get_max_faulty());
        Duration::from_micros(self.budget.get_balance(burst.as_micros() as usize, now) as u64)
    }
}

/// Returns the expected time in which all peers fetch `vertex_count` vertices from this server: half a
/// pacing interval, and four more for `f` vertices.
fn compute_fetch_duration(view: &View, vertex_count: usize) -> Duration {
    let interval = view.timing.get_base_interval();
    interval / 2
        + interval * 4 * vertex_count as u32 / view.get_committee().get_max_faulty().max(1) as u32
}

/// Returns whether the quorum of `round` needs `authors` only because some of `peers` lag.
/// The twins behind `authors` cost those peers three round trips a round, so they catch up only if the others wait.
fn can_replace_authors(view: &View, round: Round, authors: ServerSet, peers: ServerSet) -> bool {
    let accepted = view.dag.get_authors(round);
    let possible = accepted | (peers - view.dag.get_authors(round + 1));
    let has_quorum = |set: ServerSet| (set - authors).len() >= view.get_committee().get_quorum();
    round > Round(0) && !has_quorum(accepted) && has_quorum(possible)
}
