//! Creates this server's vertices (V4, V5).

use super::edge_selector::EdgeSelector;
use super::pacer::Pacer;
use super::suspicion::Suspicion;
use crate::Timestamp;
use crate::consensus::attestation::EdgePlan;
use crate::consensus::common::{Effects, View};
use crate::link::TokenBucket;
use crate::protocol::ConsensusMessage;
use rampart_types::{
    BatchHeader, Committee, DayCertificate, Round, ServerIndex, ServerSet, Vertex, VertexBody,
    encode,
};
use std::collections::{BTreeMap, VecDeque};
use std::{sync::Arc, time::Duration};

/// The rounds below the quorum round on which a proposal may still build.
const MAX_FILLED_ROUND_COUNT: u64 = 2;
/// The share of the time for which proposals wait, beyond half an interval, to keep avoided authors
/// out of their quorums. Those may be honest, and faulty authors then control the wait.
const MAX_WAITING_SHARE: f64 = 0.125;
/// The inverse of the share of the servers whose exclusion within one pacing interval delays a proposal.
const EXCLUSION_BURST_DIVISOR: usize = 32;

/// What the next proposal waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ProposalWait {
    /// The server may not propose, or has a write outstanding.
    Input,
    /// The pacing interval, which ends at this time.
    Timer(Timestamp),
    /// The verification of payloads from before the previous proposal, at most until this time.
    Backlog(Timestamp),
    /// A quorum of eligible vertices in `round`. Held ones complete it from `timeout_at` on.
    Quorum { round: Round, timeout_at: Option<Timestamp> },
}

/// The state behind this server's proposals.
pub struct Proposer {
    pacer: Pacer,
    suspicion: Suspicion,
    selector: EdgeSelector,
    day_certificate: Option<Box<DayCertificate>>,
    /// Since when only held vertices complete the quorum of the next proposal.
    blocked_since: Option<Timestamp>,
    /// The vertices that completing it would expose, from half an interval after `blocked_since` on.
    exposed_count: Option<usize>,
    /// The microseconds of [`MAX_WAITING_SHARE`].
    wait_budget: TokenBucket,
    /// The times of the latest exclusions, at most those of one burst.
    exclusion_times: VecDeque<Timestamp>,
    /// The time at which the latest burst of exclusions has ended.
    burst_end: Timestamp,
    /// When this process created each of its recent vertices (R5).
    creation_times: BTreeMap<Round, Timestamp>,
}

impl Proposer {
    /// Returns a proposer that has created nothing.
    pub fn new(committee: Committee) -> Self {
        Self {
            pacer: Pacer::default(),
            suspicion: Suspicion::new(committee),
            selector: EdgeSelector::default(),
            day_certificate: None,
            blocked_since: None,
            exposed_count: None,
            wait_budget: TokenBucket::new(MAX_WAITING_SHARE * 1e6),
            exclusion_times: VecDeque::new(),
            burst_end: Timestamp::ZERO,
            creation_times: BTreeMap::new(),
        }
    }

    /// Notes that `vertex` came from its author.
    pub fn observe_direct_vertex(&mut self, view: &View, vertex: &Vertex) {
        self.suspicion.observe_direct_copy(view, vertex);
        if self.suspicion.observe_report(view, vertex) {
            self.pacer.observe_arrival(view, vertex.round, vertex.author);
        }
    }

    /// Notes that the DAG has accepted `vertex`.
    pub fn observe_acceptance(&mut self, view: &View, vertex: &Vertex, was_fetched: bool) {
        self.suspicion.observe_acceptance(view, vertex, was_fetched);
    }

    /// Notes a new proof of equivocation. While many arrive, further authors of the same round have
    /// probably equivocated, so the next proposal waits for their proofs. Each author's proof comes
    /// once, so `f` of them delay proposals by at most 11 pacing intervals in all.
    pub fn observe_exclusion(&mut self, view: &View) {
        self.exclusion_times.push_back(view.now);
        let burst_size = view.get_committee().get_size().div_ceil(EXCLUSION_BURST_DIVISOR).max(2);
        if self.exclusion_times.len() >= burst_size
            && let Some(started_at) = self.exclusion_times.pop_front()
        {
            self.burst_end = started_at + view.timing.get_pacing_interval();
        }
    }

    /// Notes that a peer has requested vertices of `authors`.
    pub fn observe_request(&mut self, authors: ServerSet) {
        self.suspicion.observe_request(authors);
    }

    /// Notes that `sender` holds the vertices of `slots`.
    pub fn receive_announcement(
        &mut self,
        view: &View,
        sender: ServerIndex,
        slots: Vec<(Round, ServerSet)>,
    ) {
        self.selector.announcements.add_slots(view, sender, slots);
    }

    /// Sets the certificate that the next vertices carry.
    pub fn set_day_certificate(&mut self, certificate: Option<Box<DayCertificate>>) {
        self.day_certificate = certificate;
    }

    /// Returns whether the next vertex carries a day certificate.
    pub fn has_day_certificate(&self) -> bool {
        self.day_certificate.is_some()
    }

    /// Returns the authors whose vertices are held, the excluded ones included.
    pub fn get_avoided(&self) -> ServerSet {
        self.selector.get_avoided()
    }

    /// Returns the authors whose vertex of `round` is missing and will probably arrive. An honest
    /// author references its previous vertex, so one that is in the next round has skipped `round`.
    pub fn find_expected(&self, view: &View, round: Round) -> ServerSet {
        let [earlier, previous, accepted, next] =
            [round - 2, round - 1, round, round + 1].map(|it| view.dag.get_authors(it));
        ((earlier | previous) & view.get_other_servers()) - accepted - next - self.get_avoided()
    }

    /// Returns the expected authors whose vertex of `round` should have arrived, given their distance,
    /// if the other eligible ones are no quorum.
    pub fn find_overdue(&self, view: &View, round: Round) -> ServerSet {
        let expected = self.find_expected(view, round);
        let possible_count =
            (view.dag.get_authors(round) - self.get_avoided()).len() + expected.len();
        let Some(started_at) = self.pacer.get_round_start(view, round) else {
            return ServerSet::EMPTY;
        };
        let sent_at = started_at + view.timing.get_repair_interval();
        let is_overdue = |it: &_| view.now >= sent_at + view.peers.get_round_trip(*it) / 2;
        let overdue: ServerSet = expected.iter().filter(is_overdue).collect();
        match possible_count - overdue.len() < view.get_committee().get_quorum() {
            true => overdue,
            false => ServerSet::EMPTY,
        }
    }

    /// Returns when this process created its vertex of `round`.
    pub fn get_creation_time(&self, round: Round) -> Option<Timestamp> {
        self.creation_times.get(&round).copied()
    }

    /// Forgets the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.selector.raise_floor(floor);
        self.creation_times = self.creation_times.split_off(&floor);
    }

    /// Returns the time before which [`Self::select_parents`] returns [`ProposalWait::Timer`].
    pub fn get_due_time(&self, view: &View) -> Timestamp {
        self.pacer
            .get_due_time(view, !self.find_expected(view, view.get_own_round()).is_empty())
            .max(self.burst_end)
    }

    /// Returns the round and the strong parents of the next vertex if it is due, and the caller must
    /// then call [`Self::sign_vertex`]. The quorum round must have reached `signing_floor` (R2).
    ///
    /// A server that is behind skips to the highest round with a quorum of eligible vertices. It
    /// skips no round because of held ones, since that round would then lack a quorum without them.
    pub fn select_parents(
        &mut self,
        view: &View,
        backlog_deadline: Timestamp,
        signing_floor: Round,
    ) -> Result<(Round, ServerSet), ProposalWait> {
        let due_at = self.get_due_time(view);
        let (quorum_round, own_round) = (view.dag.get_quorum_round(), view.get_own_round());
        if view.now < due_at {
            return Err(ProposalWait::Timer(due_at));
        }
        // A batch needs a quorum of acknowledgements, so `f + 1` fast verifiers do not end this wait.
        if quorum_round == own_round && view.now < backlog_deadline {
            return Err(ProposalWait::Backlog(backlog_deadline));
        }
        if quorum_round < own_round {
            return Err(ProposalWait::Quorum { round: own_round, timeout_at: None });
        }
        self.suspicion.count_missing_edges(view);
        self.selector.classify_vertices(view, self.suspicion.find_avoided(view));
        let filled_count = if self.creation_times.is_empty() { 0 } else { MAX_FILLED_ROUND_COUNT };
        let lowest_round = (quorum_round - filled_count)
            .max(own_round.max(signing_floor).max(view.dag.get_floor() + 1))
            .min(quorum_round);
        let has_quorum = |round: &Round| {
            self.selector.get_eligible(view, *round).len() >= view.get_committee().get_quorum()
        };
        let round = match (lowest_round.0..=quorum_round.0).map(Round).rfind(has_quorum) {
            Some(round) => round,
            None => self.wait_for_expected(view, lowest_round).map(|()| lowest_round)?,
        };
        self.exposed_count = None;
        if let Some(blocked_since) = self.blocked_since.take() {
            let short_wait_end = blocked_since + view.timing.get_pacing_interval() / 2;
            let duration = view.now.saturating_sub(short_wait_end).min(self.get_wait_balance(view));
            self.wait_budget.spend(duration.as_micros() as usize, view.now);
        }
        Ok((round + 1, self.selector.select_strong_parents(view, round)))
    }

    /// Signs the vertex of `plan`, which limits the result of [`Self::select_parents`], and queues it behind the next
    /// group commit. The caller adds it to the DAG, which puts its record into that commit.
    /// `get_acknowledgeable` returns the authors of a round whose batches an edge of a depth acknowledges.
    pub fn sign_vertex(
        &mut self,
        view: &View,
        effects: &mut Effects,
        plan: &mut EdgePlan,
        batch: Option<BatchHeader>,
        gc_round: Round,
        get_acknowledgeable: impl Fn(Round, u16) -> ServerSet,
    ) -> Arc<Vertex> {
        let (round, signer) = (plan.round, &view.context.signer);
        let lowest_round =
            (round - view.get_parameters().gc_depth).max(gc_round + 1).min(round - 1);
        self.suspicion.observe_proposal(round);
        let body = VertexBody {
            round,
            author: view.context.own_index,
            edges: self.selector.build_edges(view, plan, lowest_round, get_acknowledgeable),
            suspected: self.suspicion.build_report(view, round),
            batch,
            coin_share: signer.sign_coin_share(round),
            day_certificate: self.day_certificate.clone(),
        };
        let vertex = Arc::new(Vertex::new(body, |digest| signer.sign_vertex(digest)));
        vertex.validate(&view.context.federation).expect("the selected edges are valid");
        effects.broadcast_vertex(vertex.clone(), view.now);
        let slots = self.selector.take_announcement(view);
        if !slots.is_empty() {
            effects.broadcast_after_write(ConsensusMessage::Held(slots));
        }
        effects.counters.proposed_vertex_count += 1;
        effects.counters.proposed_vertex_bytes += encode(&vertex).len() as u64;
        self.suspicion.observe_report(view, &vertex);
        self.pacer.observe_proposal(view.now);
        self.creation_times.insert(round, view.now);
        vertex
    }

    /// Returns the balance of `wait_budget` at the start of the current wait. Its size must not follow
    /// the measured rounds, or each wait would pay for the next one.
    fn get_wait_balance(&self, view: &View) -> Duration {
        let burst = compute_fetch_duration(view, view.get_committee().get_max_faulty());
        let now = self.blocked_since.unwrap_or(view.now);
        Duration::from_micros(self.wait_budget.get_balance(burst.as_micros() as usize, now) as u64)
    }

    /// Fails while the expected vertices of `round` are worth waiting for, before held ones complete
    /// its quorum. The wait is long only if it can keep avoided authors out of that quorum, and has
    /// no budget only while it can keep excluded ones out, because the honest vertices then end it.
    fn wait_for_expected(&mut self, view: &View, round: Round) -> Result<(), ProposalWait> {
        let (committee, avoided) = (view.get_committee(), self.get_avoided());
        let expected_count = self.find_expected(view, round).len();
        let [accepted_count, next_count] =
            [round, round + 1].map(|it| (view.dag.get_authors(it) - avoided).len());
        let missing_count = committee.get_quorum().saturating_sub(accepted_count);
        let excluded = view.get_excluded();
        let has_excluded_parent = |author: &ServerIndex| {
            let vertex = view.dag.get_first_version(round, *author);
            vertex.is_some_and(|it| !(it.get_strong_parents() & excluded).is_empty())
        };
        let carriers: ServerSet = avoided.iter().filter(has_excluded_parent).collect();
        let is_awaiting_peers = can_replace_authors(view, round, excluded | carriers)
            || can_replace_authors(view, round, excluded);
        let short_timeout = view.timing.get_pacing_interval() / 2;
        let timeout = match (1..=expected_count).contains(&missing_count) {
            _ if can_replace_authors(view, round, excluded) => view.timing.get_long_stall_timeout(),
            _ if is_awaiting_peers => view.timing.get_stall_timeout(),
            true if self.blocked_since.is_some_and(|it| view.now >= it + short_timeout) => {
                let count = *(self.exposed_count)
                    .get_or_insert_with(|| self.selector.count_exposed(view, round));
                short_timeout + compute_fetch_duration(view, count).min(self.get_wait_balance(view))
            }
            _ => short_timeout,
        };
        let timeout_at = *self.blocked_since.get_or_insert(view.now) + timeout;
        if (expected_count > 0 || is_awaiting_peers)
            && next_count < committee.get_weak_quorum()
            && view.now < timeout_at
        {
            return Err(ProposalWait::Quorum { round, timeout_at: Some(timeout_at) });
        }
        Ok(())
    }
}

/// Returns the expected time in which all peers fetch `vertex_count` vertices from this server: half a
/// pacing interval, and four more for `f` vertices. No wait that avoids the fetch is worth more.
fn compute_fetch_duration(view: &View, vertex_count: usize) -> Duration {
    let interval = view.timing.get_pacing_interval();
    interval / 2
        + interval * 4 * vertex_count as u32 / view.get_committee().get_max_faulty().max(1) as u32
}

/// Returns whether the quorum of `round` needs `authors` only because connected peers lag.
/// The twins behind `authors` cost those peers three round trips a round, so they catch up only if the others wait.
fn can_replace_authors(view: &View, round: Round, authors: ServerSet) -> bool {
    let accepted = view.dag.get_authors(round);
    let possible = accepted | (view.peers.get_reachable() - view.dag.get_authors(round + 1));
    let has_quorum = |set: ServerSet| (set - authors).len() >= view.get_committee().get_quorum();
    round > Round(0) && !has_quorum(accepted) && has_quorum(possible)
}
