//! Decides when the latest vertices are certified, which unblocks the servers whose quorum exceeds
//! the limit on exposure (V9).

use super::{is_long_stall, is_quorum_late};
use crate::Timestamp;
use crate::consensus::common::{Effects, View};
use crate::consensus::dag::{Closure, ServerMatrix};
use crate::link::Backoff;
use crate::protocol::{AttestationStage, ConsensusMessage, RoundVotes, TrafficClass};
use rampart_types::{Round, ServerIndex, ServerSet, encode};
use rand::Rng;
use std::{collections::BTreeMap, time::Duration};

/// The share of the uplink for broadcasts of votes, whose size grows with the square of the committee.
const VOTE_SHARE_OF_UPLINK: f64 = 0.2;

/// The accepted and the ready authors of each round on which a server votes.
type OwnVotes = Vec<(Round, [ServerSet; 2])>;

/// The blocked servers, and this server's latest broadcasts.
#[derive(Default)]
pub struct Certification {
    /// Each blocked server, this one included, with the round of its latest vertex at that time.
    blocked_servers: BTreeMap<ServerIndex, Round>,
    /// The round in which this server has last reported that it is blocked, and when it repeats that.
    last_report: Option<(Round, Timestamp)>,
    /// For each candidate round and [`AttestationStage`], a row for each voter and a column for each
    /// first version.
    votes: BTreeMap<Round, [ServerMatrix; 2]>,
    sent_votes: OwnVotes,
    /// The earliest time of the next broadcast of votes.
    sendable_at: Timestamp,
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
        let Some(&round) = self.blocked_servers.get(&view.context.own_index) else { return };
        // Peers forget a report at this server's next vertex, so each round needs its own.
        if self.last_report.is_none_or(|it| it.0 != round || view.now >= it.1) {
            self.last_report = Some((round, view.now + view.timing.get_stall_timeout()));
            effects.multicast(view.peers.get_reachable(), vec![ConsensusMessage::Blocked]);
        }
    }

    /// Returns whether votes are worth their bytes. A few blocked servers usually get their parents
    /// guaranteed by the others' edges, unless the others wait for them beside excluded authors (V7).
    /// Faulty servers alone start no votes before a long stall.
    pub fn is_active(&self, view: &View) -> bool {
        let (committee, blocked_count) = (view.get_committee(), self.blocked_servers.len());
        let blocked: ServerSet = self.blocked_servers.keys().copied().collect();
        blocked_count >= committee.get_quorum()
            || blocked_count > 0 && is_long_stall(view)
            || blocked_count > 0
                && (blocked | view.get_excluded()).len() >= committee.get_weak_quorum()
                && is_quorum_late(view)
    }

    /// Counts those `votes` of `sender` that are for this server's first versions.
    pub fn receive_votes(&mut self, view: &View, sender: ServerIndex, votes: &RoundVotes) {
        if get_candidate_rounds(view).contains(&votes.round)
            && let Some(vertices) = view.dag.get_round(votes.round)
        {
            let authors = votes.find_matches(|author| vertices.get_first_digest(author));
            self.add_votes(view, sender, votes.round, [authors, authors & votes.ready_authors]);
        }
    }

    /// Counts this server's votes, and broadcasts them if they have changed. Repeats them with a
    /// back-off from the stall timeout on. Peers rely on `ready`, so it must be durable.
    pub fn send_votes(&mut self, view: &View, effects: &mut Effects, ready: &Closure) {
        if effects.has_unfinished_write() {
            return;
        }
        let add_ready = |(round, authors)| (round, [authors, authors & ready.get_authors(round)]);
        let votes: OwnVotes = iter_candidates(view).map(add_ready).collect();
        for (round, authors) in &votes {
            self.add_votes(view, view.context.own_index, *round, *authors);
        }
        let has_changed = votes != self.sent_votes;
        if view.now < self.sendable_at || !has_changed && view.now < self.repeat_at {
            return;
        }
        if has_changed {
            self.backoff = Backoff::default();
        }
        let build_message = |&(round, authors): &(Round, [ServerSet; 2])| {
            let digests = view.dag.get_referenced_round(round).collect_digests(&authors[0], &[]);
            let salt = effects.random.next_u64();
            let votes = RoundVotes::new(view.dag.get_floor(), round, authors, &digests, salt);
            ConsensusMessage::RoundVotes(votes.into())
        };
        let messages: Vec<_> = votes.iter().map(build_message).collect();
        let recipients = view.peers.get_reachable() - view.followers;
        let byte_count = encode(&messages).len() * recipients.len();
        let rate = view.timing.get_config().upload_bytes_per_second.max(1) as f64;
        let duration = Duration::from_secs_f64(byte_count as f64 / rate / VOTE_SHARE_OF_UPLINK);
        self.sendable_at = view.now + duration.max(view.timing.get_base_interval());
        self.repeat_at = view.now + self.backoff.take_delay(view.timing.get_stall_timeout());
        self.sent_votes = votes;
        effects.multicast_in_class(recipients, TrafficClass::Repair, messages);
    }

    /// Returns each candidate round with the authors whose first version has the votes for `stage`.
    pub fn list_quorums(&self, view: &View, stage: AttestationStage) -> Vec<(Round, ServerSet)> {
        let quorum = view.get_committee().get_quorum();
        let find_authors = |(round, authors): (Round, ServerSet)| {
            let votes = &self.votes.get(&round)?[stage as usize];
            Some((round, authors.iter().filter(|it| votes.count_column(*it) >= quorum).collect()))
        };
        iter_candidates(view).filter_map(find_authors).collect()
    }

    fn add_votes(&mut self, view: &View, voter: ServerIndex, round: Round, sets: [ServerSet; 2]) {
        self.votes.retain(|round, _| *round >= view.dag.get_quorum_round());
        for (matrix, authors) in self.votes.entry(round).or_default().iter_mut().zip(&sets) {
            matrix.insert(view.get_committee().get_size(), voter, authors);
        }
    }
}

/// Returns the rounds that can hold the latest honest vertices.
fn get_candidate_rounds(view: &View) -> [Round; 2] {
    [view.dag.get_quorum_round(), view.dag.get_quorum_round() + 1]
}

/// Iterates over the slots on which this server votes. Those of excluded authors count only in a long stall.
fn iter_candidates(view: &View) -> impl Iterator<Item = (Round, ServerSet)> {
    let excluded = if is_long_stall(view) { ServerSet::EMPTY } else { view.get_excluded() };
    let rounds = get_candidate_rounds(view).into_iter().filter(|it| *it > view.dag.get_floor());
    rounds
        .map(move |round| (round, view.dag.get_authors(round) - excluded))
        .filter(|(_, authors)| !authors.is_empty())
}
