//! Creates this server's vertices (V4, V5).

use super::edge_selector::EdgeSelector;
use super::pacer::Pacer;
use super::quorum_wait::QuorumWait;
use super::suspicion::Suspicion;
use crate::Timestamp;
use crate::consensus::attestation::EdgePlan;
use crate::consensus::common::{Effects, View};
use rampart_types::{
    BatchHeader, Committee, DayCertificate, Round, ServerIndex, ServerSet, Vertex, VertexBody,
    encode,
};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

/// The rounds below the quorum round on which a proposal may still build.
const MAX_FILLED_ROUND_COUNT: u64 = 2;
/// The inverse of the share of the servers whose exclusion within one pacing interval delays a proposal.
const EXCLUSION_BURST_DIVISOR: usize = 32;
/// The inverse of the share of the servers that may be slow at once. Beside a quorum, as many are no spares.
const SLOW_SERVER_DIVISOR: usize = 16;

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
    quorum_wait: QuorumWait,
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
            quorum_wait: QuorumWait::new(),
            exclusion_times: VecDeque::new(),
            burst_end: Timestamp::ZERO,
            creation_times: BTreeMap::new(),
        }
    }

    /// Notes that `vertex` came from its author.
    pub fn observe_direct_vertex(&mut self, view: &View, vertex: &Vertex) {
        self.suspicion.observe_direct_copy(view, vertex);
        if !view.authors.is_far_ahead(vertex.round) && self.suspicion.observe_report(view, vertex) {
            self.pacer.observe_arrival(view, vertex.round, vertex.author);
        }
    }

    /// Notes that the DAG has accepted `vertex`.
    pub fn observe_acceptance(&mut self, view: &View, vertex: &Vertex, was_fetched: bool) {
        self.suspicion.observe_acceptance(view, vertex, was_fetched);
        if vertex.round >= view.get_own_round() && !self.get_avoided().contains(vertex.author) {
            self.quorum_wait.observe_arrival(view.now);
        }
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
            self.burst_end = started_at + view.timing.get_base_interval();
        }
    }

    /// Notes that `peer` has sent, announced or requested a vertex at `now`.
    pub fn observe_activity(&mut self, peer: ServerIndex, now: Timestamp) {
        self.quorum_wait.observe_activity(peer, now);
    }

    /// Notes that `peer` exceeds the limits on reads at `now`.
    pub fn observe_flood(&mut self, peer: ServerIndex, now: Timestamp) {
        self.suspicion.observe_flood(peer, now);
    }

    /// Notes that `peer` has requested the vertices of `authors` in `round`.
    pub fn observe_request(
        &mut self,
        view: &View,
        peer: ServerIndex,
        (round, authors): (Round, ServerSet),
    ) {
        self.selector.announcements.add_requester(view, peer, round);
        self.suspicion.observe_request(peer, authors);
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

    /// Returns whether the rounds have a quorum without their slowest servers.
    pub fn has_spare_voters(&self, view: &View) -> bool {
        let peers = (view.get_other_voters() & view.peers.get_reachable()) - self.get_avoided();
        let active_peers = peers.iter().filter(|peer| self.quorum_wait.is_active(*peer, view.now));
        let committee = view.get_committee();
        active_peers.count() >= committee.get_quorum() + committee.get_size() / SLOW_SERVER_DIVISOR
    }

    /// Returns the servers, this one included, that have themselves sent it a vertex of a recent round.
    pub fn find_direct_authors(&self, view: &View) -> ServerSet {
        self.suspicion.find_direct_authors(view, view.get_base_round() - 1)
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
    /// No quorum waits for `paused_peers`, and the servers with `lost_disks` count as disconnected.
    ///
    /// A server that is behind skips to the highest round with a quorum of eligible vertices. It
    /// skips no round because of held ones, since that round would then lack a quorum without them.
    pub fn select_parents(
        &mut self,
        view: &View,
        effects: &mut Effects,
        backlog_deadline: Timestamp,
        signing_floor: Round,
        paused_peers: ServerSet,
        lost_disks: ServerSet,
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
        let lowest_round = (quorum_round - MAX_FILLED_ROUND_COUNT)
            .max(own_round.max(signing_floor).max(view.dag.get_floor() + 1))
            .min(quorum_round);
        let has_quorum = |round: &Round| {
            self.selector.get_eligible(view, *round).len() >= view.get_committee().get_quorum()
        };
        let eligible_round = (lowest_round.0..=quorum_round.0).map(Round).rfind(has_quorum);
        let round = eligible_round.unwrap_or(lowest_round);
        if eligible_round.is_none() {
            let expected = (round, self.find_expected(view, round));
            let timeout_at = self.quorum_wait.poll_deadline(
                view,
                &self.selector,
                expected,
                paused_peers,
                lost_disks,
            );
            if timeout_at.is_some() {
                if self.quorum_wait.poll_announcement(view) {
                    let messages = Vec::from_iter(self.selector.take_announcement(view));
                    effects.multicast(view.peers.get_reachable(), messages);
                }
                return Err(ProposalWait::Quorum { round, timeout_at });
            }
        }
        self.quorum_wait.finish_wait(view);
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
        if let Some(message) = self.selector.take_announcement(view) {
            effects.broadcast_after_write(message);
        }
        self.selector.finish_proposal();
        self.suspicion.send_reported_parents(view, effects, &vertex);
        effects.counters.proposed_vertex_count += 1;
        effects.counters.proposed_vertex_bytes += encode(&vertex).len() as u64;
        self.suspicion.observe_report(view, &vertex);
        self.pacer.observe_proposal(view.now);
        self.creation_times.insert(round, view.now);
        vertex
    }
}
