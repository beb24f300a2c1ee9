//! Verifies received vertices and decides which of them to keep (V2, V3, V8).

use super::pending::PendingSet;
use super::proof_exchange::ProofExchange;
use super::twin_budget::TwinBudget;
use crate::consensus::common::Environment;
use crate::protocol::{AncestryRequest, ConsensusMessage, ParentHint};
use rampart_types::{Committee, Round, ServerIndex, ServerSet, Vertex, VertexId};
use std::{collections::BTreeMap, sync::Arc};

/// The number of rounds above the expected newest round for which vertices are kept. Higher ones
/// are fetched again, in ascending order, once the DAG approaches them.
pub const PENDING_WINDOW_ROUNDS: u64 = 16;

/// The path from a received vertex to the pending set.
pub struct Intake {
    pub pending: PendingSet,
    pub twins: TwinBudget,
    pub proofs: ProofExchange,
    unverified: Vec<(ServerIndex, Arc<Vertex>)>,
    /// The number of vertices requested from each peer and not yet received. Twins and vertices
    /// of excluded authors are kept only on request. A peer loses its credit when it is excluded.
    request_credits: Vec<usize>,
}

impl Intake {
    /// Returns an empty intake.
    pub fn new(committee: Committee) -> Self {
        Self {
            pending: PendingSet::new(committee),
            unverified: Vec::new(),
            request_credits: vec![0; committee.get_size()],
            twins: TwinBudget::new(committee),
            proofs: ProofExchange::new(committee),
        }
    }

    /// Queues a valid vertex that may be useful, for batch verification.
    pub fn receive_vertex(
        &mut self,
        environment: &mut Environment,
        sender: ServerIndex,
        vertex: Arc<Vertex>,
    ) {
        if let Err(error) = vertex.validate(&environment.view.context.federation) {
            environment.view.peers.ban(sender, &error, environment.view.now);
        } else if is_of_interest(environment, &vertex.get_id())
            && !self.merge_duplicate(environment, sender, &vertex)
        {
            self.unverified.push((sender, vertex));
        }
    }

    /// Verifies the queued signatures together, and makes the vertices up to `max_round` pending.
    pub fn verify_vertices(&mut self, environment: &mut Environment, max_round: Round) {
        if self.unverified.is_empty() {
            return;
        }
        let excluded = environment.get_excluded();
        let received = self.take_useful(environment, max_round, &excluded);
        let vertices: Vec<_> = received.iter().map(|(_, vertex)| &**vertex).collect();
        for index in environment.view.context.verifier.find_invalid_vertices(&vertices) {
            environment.view.peers.ban(
                received[index].0,
                &"invalid vertex signature",
                environment.view.now,
            );
        }
        for (sender, vertex) in received {
            // The ban covers every invalid signature found above.
            if environment.view.peers.is_banned(sender) {
                continue;
            }
            environment.view.authors.observe_vertex(&vertex);
            let is_in_window =
                vertex.round > environment.view.dag.get_floor() && vertex.round <= max_round;
            if is_in_window && !self.merge_duplicate(environment, sender, &vertex) {
                self.admit_vertex(environment, sender, vertex, &excluded);
            }
        }
    }

    /// Takes a peer's proof of equivocation. The versions of a new proof are kept without charge,
    /// because the next round's vertices reference them. The sender does not claim their parents.
    pub fn receive_proof(
        &mut self,
        environment: &mut Environment,
        sender: ServerIndex,
        versions: [Arc<Vertex>; 2],
    ) {
        let (round, author) = (versions[0].round, versions[0].author);
        if !self.proofs.receive_proof(environment, sender, &versions) {
            return;
        }
        self.request_credits[author.as_usize()] = 0;
        if author != environment.view.context.own_index
            && (environment.view.dag.get_floor() + 1..=compute_window_end(environment))
                .contains(&round)
        {
            for version in versions {
                if !self.merge_duplicate(environment, author, &version) {
                    self.pending.insert(version, author, environment.view.now);
                }
            }
        }
    }

    /// Asks `peer` for the first versions of `authors` in `round`.
    pub fn request_vertices(
        &mut self,
        environment: &mut Environment,
        peer: ServerIndex,
        round: Round,
        authors: ServerSet,
    ) {
        self.add_credit(environment, peer, authors.len());
        environment
            .effects
            .send(peer, ConsensusMessage::VerticesRequest { round, authors: Box::new(authors) });
    }

    /// Asks `peer` for the version `id`.
    pub fn request_version(
        &mut self,
        environment: &mut Environment,
        peer: ServerIndex,
        id: VertexId,
    ) {
        self.add_credit(environment, peer, 1);
        environment.effects.send(peer, ConsensusMessage::VersionRequest(id));
    }

    /// Asks `peer` for up to `max_vertex_count` equivocators' vertices in the history of `id`.
    pub fn request_ancestry(
        &mut self,
        environment: &mut Environment,
        peer: ServerIndex,
        id: VertexId,
        max_vertex_count: usize,
    ) {
        self.add_credit(environment, peer, max_vertex_count);
        let request = AncestryRequest::new(environment, id, max_vertex_count);
        environment.effects.send(peer, ConsensusMessage::AncestryRequest(Box::new(request)));
    }

    /// Takes a hint of `sender`. Only a peer that has been asked for vertices sends one.
    pub fn receive_hint(
        &mut self,
        environment: &Environment,
        sender: ServerIndex,
        hint: ParentHint,
    ) {
        if self.request_credits[sender.as_usize()] > 0 {
            let list_due_at = environment.view.now + environment.view.timing.get_repair_interval();
            self.pending.apply_hint(sender, hint, list_due_at);
        }
    }

    /// Asks `sender` for the unknown vertices among its `tips`.
    pub fn receive_tips(
        &mut self,
        environment: &mut Environment,
        sender: ServerIndex,
        tips: &[VertexId],
    ) {
        let committee = environment.get_committee();
        let is_unknown = |id: &&VertexId| {
            committee.contains(id.author)
                && is_of_interest(environment, id)
                && environment.view.dag.find_node(id).is_none()
                && !self.pending.add_source(id, sender)
        };
        let unknown: Vec<_> =
            tips.iter().filter(is_unknown).take(committee.get_size()).copied().collect();
        for id in unknown {
            self.request_version(environment, sender, id);
        }
    }

    /// Drops the pending vertices at or below `floor`, and refunds those twins.
    pub fn raise_floor(&mut self, floor: Round) {
        self.pending.raise_floor(floor);
        self.twins.raise_floor(floor);
    }

    /// Removes the queued vertices, and returns those that are worth a signature check. Of the
    /// vertices that cannot become pending, that is only the highest of each sender.
    fn take_useful(
        &mut self,
        environment: &Environment,
        max_round: Round,
        excluded: &ServerSet,
    ) -> Vec<(ServerIndex, Arc<Vertex>)> {
        let mut credits = BTreeMap::new();
        let mut highest_vertices = BTreeMap::<ServerIndex, Arc<Vertex>>::new();
        let mut useful = Vec::with_capacity(self.unverified.len());
        for (sender, vertex) in self.unverified.drain(..) {
            let mut may_keep = vertex.round <= max_round;
            if may_keep && excluded.contains(vertex.author) {
                let credit =
                    credits.entry(sender).or_insert(self.request_credits[sender.as_usize()]);
                may_keep = *credit > 0;
                *credit = credit.saturating_sub(1);
            }
            if may_keep {
                useful.push((sender, vertex));
            } else if vertex.round > environment.view.authors.get_latest_round(vertex.author)
                && highest_vertices.get(&sender).is_none_or(|highest| vertex.round > highest.round)
            {
                highest_vertices.insert(sender, vertex);
            }
        }
        useful.extend(highest_vertices);
        useful
    }

    fn add_credit(&mut self, environment: &mut Environment, peer: ServerIndex, count: usize) {
        let credit = &mut self.request_credits[peer.as_usize()];
        *credit = (*credit + count).min(environment.get_committee().get_size() * 2);
        environment.effects.counters.repair_request_count += 1;
    }

    /// Returns whether `vertex` is accepted or pending. A pending one gains `sender` as a source.
    fn merge_duplicate(
        &mut self,
        environment: &Environment,
        sender: ServerIndex,
        vertex: &Vertex,
    ) -> bool {
        let id = vertex.get_id();
        environment.view.dag.find_node(&id).is_some() || self.pending.add_source(&id, sender)
    }

    fn admit_vertex(
        &mut self,
        environment: &mut Environment,
        sender: ServerIndex,
        vertex: Arc<Vertex>,
        excluded: &ServerSet,
    ) {
        let (round, author) = (vertex.round, vertex.author);
        let other_version = environment
            .view
            .dag
            .get_first_version(round, author)
            .or(self.pending.find_version(round, author))
            .cloned();
        if let Some(first) = &other_version
            && self.proofs.report_versions(environment, [first, &vertex])
            && author != environment.view.context.own_index
        {
            self.request_credits[author.as_usize()] = 0;
            return self.pending.insert(vertex, sender, environment.view.now);
        }
        if sender == author {
            self.proofs.resend_proofs(environment, author, excluded);
        }
        if !excluded.is_empty() {
            self.proofs.inform_author(environment, &vertex, excluded);
        }
        if other_version.is_some() || excluded.contains(author) {
            let credit = &mut self.request_credits[sender.as_usize()];
            let Some(remaining) = credit.checked_sub(1) else { return };
            *credit = remaining;
        }
        if other_version.is_none() || self.twins.try_charge(sender, &vertex) {
            self.pending.insert(vertex, sender, environment.view.now);
        }
    }
}

/// Returns the highest round for which vertices are kept.
///
/// After a join the federation is at least `gc_depth` and a wave above the floor. Keeping its live
/// vertices lets the rising floor close the gap, however slowly peers supply the older rounds.
pub fn compute_window_end(environment: &Environment) -> Round {
    let parameters = environment.get_parameters();
    let certified_round = environment.view.dag.get_floor() + parameters.gc_depth;
    environment.get_base_round().max(certified_round + parameters.wave_length)
        + PENDING_WINDOW_ROUNDS
}

/// Returns whether the vertex `id` is within the window, or is its author's latest.
fn is_of_interest(environment: &Environment, id: &VertexId) -> bool {
    let window = environment.view.dag.get_floor() + 1..=compute_window_end(environment);
    window.contains(&id.round) || id.round > environment.view.authors.get_latest_round(id.author)
}
