//! Decides when the latest vertices are certified, which unblocks the servers whose quorum exceeds
//! the limit on exposure (V9).

use super::{is_long_stall, is_quorum_late};
use crate::Timestamp;
use crate::consensus::common::{Effects, View};
use crate::link::Backoff;
use crate::protocol::{Attestation, ConsensusMessage};
use rampart_types::{Round, ServerIndex, ServerSet, VertexId};
use std::collections::BTreeMap;

/// The blocked servers, and this server's latest broadcasts.
#[derive(Default)]
pub struct Certification {
    /// Each blocked server, this one included, with the round of its latest vertex at that time.
    blocked_servers: BTreeMap<ServerIndex, Round>,
    /// Since when [`Self::is_awaited`] has been true. Votes in flight may still end that state.
    awaited_since: Option<Timestamp>,
    /// When this server next repeats that it is blocked.
    report_at: Timestamp,
    sent_votes: Vec<Attestation>,
    sent_at: Timestamp,
    /// When `sent_votes` are repeated.
    repeat_at: Timestamp,
    backoff: Backoff,
}

impl Certification {
    /// Notes that `server` is blocked until its next vertex.
    pub fn add_blocked(&mut self, view: &View, server: ServerIndex) {
        self.blocked_servers.insert(server, view.authors.get_latest_round(server));
    }

    /// Tells the peers if this server is blocked, and forgets the servers that have proposed.
    pub fn send_report(&mut self, view: &View, effects: &mut Effects) {
        self.blocked_servers.retain(|it, round| view.authors.get_latest_round(*it) == *round);
        self.awaited_since = self.is_awaited(view).then(|| self.awaited_since.unwrap_or(view.now));
        if !self.blocked_servers.contains_key(&view.context.own_index) {
            self.report_at = Timestamp::ZERO;
        } else if view.now >= self.report_at {
            self.report_at = view.now + view.timing.get_stall_timeout();
            effects.multicast(view.peers.get_reachable(), vec![ConsensusMessage::Blocked]);
        }
    }

    /// Returns whether votes are worth their bytes. Fewer than `f + 1` blocked honest servers usually
    /// get their parents guaranteed by the others' edges, and votes before a quorum has finished
    /// fetching would take the links from it.
    pub fn is_active(&self, view: &View) -> bool {
        let (committee, blocked_count) = (view.get_committee(), self.blocked_servers.len());
        let is_finished = |server: &ServerIndex| {
            self.blocked_servers.contains_key(server)
                || view.authors.get_latest_round(*server) > view.dag.get_quorum_round()
        };
        blocked_count >= committee.get_quorum()
            || blocked_count > 0 && is_long_stall(view)
            || self.awaited_since.is_some_and(|it| view.now >= it + view.timing.get_stall_timeout())
            || blocked_count >= committee.get_weak_quorum()
                && is_quorum_late(view)
                && committee.iter().filter(is_finished).count() >= committee.get_quorum()
    }

    /// Returns whether a quorum without excluded authors lacks only the blocked servers. The others
    /// then wait for them (V7), and so guarantee nothing with further edges.
    fn is_awaited(&self, view: &View) -> bool {
        let (committee, excluded) = (view.get_committee(), view.get_excluded());
        let blocked = self.blocked_servers.keys().copied().collect::<ServerSet>() - excluded;
        let Some(round) = blocked.iter().map(|it| self.blocked_servers[&it]).max() else {
            return false;
        };
        let proposers = view.dag.get_authors(round + 1) - excluded;
        (blocked | excluded).len() >= committee.get_weak_quorum()
            && (blocked | proposers).len() >= committee.get_quorum()
    }

    /// Broadcasts this server's `votes` on the candidates if they have changed, and repeats them
    /// with a back-off from the stall timeout on.
    pub fn send_votes(&mut self, view: &View, effects: &mut Effects, votes: Vec<Attestation>) {
        let has_changed = votes != self.sent_votes;
        let due_at = match has_changed {
            true => self.sent_at + view.timing.get_base_interval(),
            false => self.repeat_at,
        };
        if view.now >= due_at && !effects.has_unfinished_write() {
            if has_changed {
                self.backoff = Backoff::default();
            }
            self.repeat_at = view.now + self.backoff.take_delay(view.timing.get_stall_timeout());
            (self.sent_votes, self.sent_at) = (votes.clone(), view.now);
            let message = ConsensusMessage::Attestations { floor: view.dag.get_floor(), votes };
            effects.multicast(view.peers.get_reachable(), vec![message]);
        }
    }
}

/// Returns the rounds that can hold the latest honest vertices.
fn get_candidate_rounds(view: &View) -> [Round; 2] {
    [view.dag.get_quorum_round(), view.dag.get_quorum_round() + 1]
}

/// Returns whether `id` is a first version of a candidate round.
pub fn is_candidate(view: &View, id: &VertexId) -> bool {
    get_candidate_rounds(view).contains(&id.round)
        && view.dag.get_first_version(id.round, id.author).is_some_and(|it| it.get_id() == *id)
}

/// Returns the vertices on which this server votes. Those of excluded authors count only in a long stall.
pub fn list_candidates(view: &View) -> Vec<VertexId> {
    let excluded = if is_long_stall(view) { ServerSet::EMPTY } else { view.get_excluded() };
    let list_round = |round| {
        let authors = (view.dag.get_authors(round) - excluded).iter();
        authors.filter_map(move |it| Some(view.dag.get_first_version(round, it)?.get_id()))
    };
    let rounds = get_candidate_rounds(view).into_iter();
    rounds.filter(|round| *round > view.dag.get_floor()).flat_map(list_round).collect()
}
