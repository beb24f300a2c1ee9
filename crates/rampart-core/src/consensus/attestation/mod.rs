//! Guarantees that every honest server can accept every honest vertex, in bounded memory (V9).
//!
//! `exposure` limits what this server's vertices reference. In a stall, `walk` downloads the history
//! of each peer's latest vertex, and `votes` admits the twins in it. `certification`
//! unblocks the servers at that limit. Otherwise no message is sent.

mod certification;
mod exposure;
mod replies;
mod votes;
mod walk;

pub use exposure::{EdgePlan, is_heavy};
#[cfg(test)]
pub use exposure::{compute_max_weight, compute_weight};

use crate::Timestamp;
use crate::consensus::common::{Effects, View};
use crate::consensus::dag::Closure;
use crate::link::MAX_REQUEST_BYTES;
use crate::protocol::{
    Attestation, AttestationRecord, AttestationStage, ConsensusMessage, RoundVotes, TrafficClass,
    TwinCharge, WalRecord,
};
use certification::Certification;
use exposure::Exposure;
use rampart_types::{Committee, Round, ServerIndex, ServerSet, Vertex, VertexId};
use rand::seq::IteratorRandom;
use std::collections::{BTreeMap, BTreeSet};
use votes::VoteTable;
use walk::{Walk, is_missing, verify_parent_digests};

/// The IDs that fit one request. Each is shorter on the wire, which leaves room for the other fields.
const MAX_REQUESTED_VOTE_COUNT: usize = MAX_REQUEST_BYTES / size_of::<VertexId>();

/// The state of V9.
pub struct Attestations {
    exposure: Exposure,
    /// The histories of the vertices that a quorum has accepted.
    ready: Closure,
    votes: VoteTable,
    walks: BTreeMap<ServerIndex, Walk>,
    /// The rounds above the floor in which a walk has added a twin.
    twin_rounds: BTreeSet<Round>,
    /// The round of the latest own vertex in `exposure`.
    own_round: Round,
    /// The records of the write-ahead log whose vertices are not replayed yet.
    unreplayed_records: Vec<AttestationRecord>,
    /// If the limit on exposure blocks the next proposal, when it is tried again.
    retry_at: Option<Timestamp>,
    certification: Certification,
    /// The earliest time of the next `AttestationRequest` to each peer.
    request_times: BTreeMap<ServerIndex, Timestamp>,
}

impl Attestations {
    /// Starts from the `records` of the write-ahead log, before its vertices are replayed.
    pub fn new(committee: Committee, records: &[WalRecord]) -> Self {
        let records = records.iter().filter_map(|record| match record {
            WalRecord::Attestation(record) => Some(record.clone()),
            _ => None,
        });
        Self {
            exposure: Exposure::default(),
            ready: Closure::default(),
            votes: VoteTable::new(committee),
            walks: BTreeMap::new(),
            twin_rounds: BTreeSet::new(),
            own_round: Round(0),
            unreplayed_records: records.collect(),
            retry_at: None,
            certification: Certification::default(),
            request_times: BTreeMap::new(),
        }
    }

    /// Notes that the DAG has accepted `vertex`.
    pub fn observe_acceptance(&mut self, view: &View, vertex: &Vertex) {
        if vertex.author == view.context.own_index {
            self.replay_records(view);
            self.own_round = self.own_round.max(vertex.round);
        }
        self.exposure.observe_acceptance(view, vertex);
    }

    /// Restores a `charge` of the write-ahead log for the accepted `twin`.
    pub fn restore_charge(&mut self, view: &View, twin: &Vertex, charge: TwinCharge) {
        match charge {
            TwinCharge::Supplier(_) => return,
            TwinCharge::Sponsor(sponsor) => self.votes.charge_sponsor(
                twin.get_id(),
                sponsor,
                exposure::compute_weight(view, twin),
            ),
            TwinCharge::Referrers(referrers) => {
                self.votes.spend_referrers(twin.get_id(), referrers)
            }
        }
        self.twin_rounds.insert(twin.round);
    }

    /// Applies the stored records that precede the next own vertex.
    pub fn replay_records(&mut self, view: &View) {
        let floor = view.dag.get_floor();
        for record in std::mem::take(&mut self.unreplayed_records) {
            if record.own_round <= self.own_round.max(floor)
                && record.authors.is_subset(&view.dag.get_authors(record.round))
            {
                self.apply_record(view, &record);
            } else if record.round > floor {
                self.unreplayed_records.push(record);
            }
        }
    }

    /// Limits the `proposed` round and strong parents, or returns when to try again. The vertex
    /// follows a round from `signing_floor` on. `is_vertex_expected` returns whether further
    /// parents will probably arrive, which is cheaper than votes.
    pub fn plan_edges(
        &mut self,
        view: &View,
        (round, strong_parents): (Round, ServerSet),
        signing_floor: Round,
        is_vertex_expected: impl FnOnce() -> bool,
    ) -> Result<EdgePlan, Timestamp> {
        if let Some(retry_at) = self.retry_at.filter(|it| view.now < *it) {
            return Err(retry_at);
        }
        let lowest_round = signing_floor.max(view.get_own_round());
        let (quorum_round, floor) = (view.dag.get_quorum_round(), view.dag.get_floor());
        let is_usable = |it: &Round| *it >= lowest_round && (*it > floor || floor == Round(0));
        let rounds = [quorum_round, quorum_round - 1].into_iter().filter(is_usable);
        let plan = self.exposure.plan_edges(view, (round - 1, strong_parents), rounds);
        let retry_at = view.now + view.timing.get_repair_interval() / 2;
        if plan.is_none() && (!is_vertex_expected() || is_quorum_late(view)) {
            self.certification.add_blocked(view, view.context.own_index);
        }
        self.retry_at = plan.is_none().then_some(retry_at);
        plan.ok_or(retry_at)
    }

    /// Returns whether [`Self::send_requests`] has work.
    pub fn is_busy(&self, view: &View) -> bool {
        !self.walks.is_empty() || self.certification.is_active(view)
    }

    /// Returns whether a walk is pipelined. Peers answer it only while this server's floor is not below theirs.
    pub fn has_pipelined_walk(&self) -> bool {
        self.walks.values().any(Walk::is_pipelined)
    }

    /// Sends the requests that are due. Call it once in each repair interval. `find_exhausted`
    /// returns the peers from which the fetcher takes no more twins. `pipeline_starts` has the peers
    /// whose walks request many rounds at a time, each with its pending vertices.
    pub fn send_requests(
        &mut self,
        view: &View,
        effects: &mut Effects,
        find_exhausted: impl FnOnce() -> ServerSet,
        pipeline_starts: &BTreeMap<ServerIndex, Vec<VertexId>>,
    ) {
        self.certification.send_report(view, effects);
        let peers = match is_quorum_late(view) {
            _ if is_long_stall(view) => view.get_other_servers(),
            true => find_exhausted() - view.get_excluded(),
            false => ServerSet::EMPTY,
        } | pipeline_starts.keys().copied().collect();
        self.walks.retain(|peer, _| peers.contains(*peer));
        let twins: BTreeSet<_> = peers
            .iter()
            .flat_map(|peer| self.advance_walk(view, effects, peer, pipeline_starts.get(&peer)))
            .collect();
        if self.certification.is_active(view) {
            self.certify_candidates(view, effects);
        }
        if !twins.is_empty() {
            self.votes.set_subjects(&twins);
            self.request_votes(view, effects, &twins);
        }
    }

    /// Notes that a peer needs the latest vertices certified.
    pub fn observe_blocked_peer(&mut self, view: &View, peer: ServerIndex) {
        self.certification.add_blocked(view, peer);
    }

    /// Counts the `votes` of `sender`, unless its `floor` is higher: it has then not paid for the
    /// rounds in between.
    pub fn receive_votes(
        &mut self,
        view: &View,
        effects: &mut Effects,
        sender: ServerIndex,
        floor: Round,
        votes: &[Attestation],
    ) {
        self.request_times.insert(sender, view.now + view.timing.get_base_interval() / 2);
        if floor <= view.dag.get_floor() {
            votes.iter().for_each(|vote| self.votes.add_vote(view, effects, sender, vote));
        }
    }

    /// Like [`Self::receive_votes`], for a broadcast.
    pub fn receive_round_votes(&mut self, view: &View, sender: ServerIndex, votes: &RoundVotes) {
        if votes.floor <= view.dag.get_floor() {
            self.certification.receive_votes(view, sender, votes);
        }
    }

    /// Uses the reply of `sender` to an `AncestryRequest`. If the DAG must now accept `vertex`,
    /// returns its parents that are not first versions. `max_round` limits the round of that vertex.
    pub fn receive_ancestry(
        &mut self,
        view: &View,
        effects: &mut Effects,
        sender: ServerIndex,
        (vertex, parent_digests): (&Vertex, &[[u8; 32]]),
        max_round: Round,
    ) -> Option<Vec<VertexId>> {
        let (id, dag) = (vertex.get_id(), &view.dag);
        let walk = self.walks.get_mut(&sender).filter(|walk| walk.is_expected(dag, &id))?;
        if vertex.validate(&view.context.federation).is_err()
            || !view.context.verifier.find_invalid_vertices(&[vertex]).is_empty()
        {
            effects.report_misbehaviour(sender, "invalid vertex in an ancestry reply");
            return None;
        }
        let mut parents = verify_parent_digests(dag, vertex, parent_digests)?;
        if !walk.add_parents(view, id, &parents) || id.round > max_round {
            return None;
        }
        if is_twin(view, &id) {
            self.votes
                .try_admit_twin(view, effects, vertex)
                .then(|| self.twin_rounds.insert(id.round))?;
        }
        parents.retain(|parent| dag.find_node(parent).is_some_and(|(key, _)| key.version > 0));
        Some(parents)
    }

    /// Forgets the rounds at or below `floor`. Returns those whose twins the DAG must delete,
    /// because their sponsors are refunded.
    pub fn raise_floor(&mut self, floor: Round) -> BTreeSet<Round> {
        self.exposure.raise_floor(floor);
        self.ready.raise_floor(floor);
        self.votes.raise_floor(floor);
        if self.has_pipelined_walk() {
            // Peers have refused the requests that carried the previous floor.
            self.walks.values_mut().for_each(Walk::reset_requests);
            self.request_times.clear();
        }
        let retained = self.twin_rounds.split_off(&(floor + 1));
        std::mem::replace(&mut self.twin_rounds, retained)
    }

    /// Requests the next vertices in the history of the latest vertex of `peer`. Returns those
    /// that are twins, which need votes. With `pipeline_starts`, the walk is pipelined.
    fn advance_walk(
        &mut self,
        view: &View,
        effects: &mut Effects,
        peer: ServerIndex,
        pipeline_starts: Option<&Vec<VertexId>>,
    ) -> Vec<VertexId> {
        let tip = view.authors.get_latest_vertex(peer).map(|vertex| vertex.get_id());
        let is_reachable = view.peers.get_reachable().contains(peer);
        let Some(tip) = tip.filter(|tip| is_reachable && is_missing(&view.dag, tip)) else {
            self.walks.remove(&peer);
            return Vec::new();
        };
        let walk = self.walks.entry(peer).or_insert_with(|| Walk::new(peer, view.now));
        walk.update_pipeline(&view.dag, pipeline_starts);
        walk.update_missing(view, tip);
        let may_request = walk.may_request(&view.dag);
        let (mut twins, mut requests) = (Vec::new(), Vec::new());
        for (id, is_requested) in walk.iter_window(&view.dag) {
            let is_twin = is_twin(view, &id);
            twins.extend(is_twin.then_some(id));
            if may_request && !*is_requested && (!is_twin || self.votes.has_support(view, &id)) {
                *is_requested = true;
                requests
                    .push(ConsensusMessage::AncestryRequest { floor: view.dag.get_floor(), id });
            }
        }
        effects.counters.repair_request_count += requests.len() as u64;
        effects.send_replies(peer, TrafficClass::Repair, requests);
        twins
    }

    /// Becomes ready for the latest vertices that a quorum holds, and certifies those for which a
    /// quorum is ready.
    fn certify_candidates(&mut self, view: &View, effects: &mut Effects) {
        self.certification.send_votes(view, effects, &self.ready);
        for stage in [AttestationStage::Ready, AttestationStage::Certified] {
            for (round, authors) in self.certification.list_quorums(view, stage) {
                let authors = authors - self.get_closure(stage).get_authors(round);
                if !authors.is_empty() {
                    let record =
                        AttestationRecord { stage, round, authors, own_round: self.own_round };
                    self.apply_record(view, &record);
                    effects.append_record(WalRecord::Attestation(record));
                    effects.schedule_write(view.now);
                }
            }
        }
    }

    /// Asks each peer about a sample of the missing `twins`, and of the charges that may keep them out.
    fn request_votes(&mut self, view: &View, effects: &mut Effects, twins: &BTreeSet<VertexId>) {
        let (random, sample_size) = (&mut effects.random, MAX_REQUESTED_VOTE_COUNT / 2);
        let mut ids = twins.iter().copied().sample(random, sample_size);
        ids.extend(self.votes.iter_charged(twins).sample(random, sample_size));
        self.request_times.retain(|_, due_at| view.now < *due_at);
        for peer in view.peers.get_reachable().iter().filter(|_| !ids.is_empty()) {
            self.request_times.entry(peer).or_insert_with(|| {
                let (floor, ids) = (view.dag.get_floor(), ids.clone());
                let request = ConsensusMessage::AttestationRequest { floor, ids };
                effects.send_replies(peer, TrafficClass::Repair, vec![request]);
                effects.counters.repair_request_count += 1;
                view.now + view.timing.get_stall_timeout()
            });
        }
    }

    fn get_closure(&mut self, stage: AttestationStage) -> &mut Closure {
        match stage {
            AttestationStage::Ready => &mut self.ready,
            AttestationStage::Certified => &mut self.exposure.guaranteed,
        }
    }

    fn apply_record(&mut self, view: &View, record: &AttestationRecord) {
        if record.round > view.dag.get_floor() {
            self.get_closure(record.stage).add_vertices(&view.dag, record.round, record.authors);
        }
    }
}

/// Returns whether walks and votes start without their usual conditions. Until then they would only
/// share a full link with the fetcher, which is faster.
fn is_long_stall(view: &View) -> bool {
    view.now >= view.timing.get_round_start() + view.timing.get_long_stall_timeout()
}

/// Unlike the stall timeout, this limit does not grow with the slow rounds that it ends.
fn is_quorum_late(view: &View) -> bool {
    view.now >= view.timing.get_round_start() + view.timing.get_active_interval() * 3
}

/// Returns whether the DAG has a version of the slot of `id`, which it has not accepted.
fn is_twin(view: &View, id: &VertexId) -> bool {
    view.dag.get_authors(id.round).contains(id.author)
}
