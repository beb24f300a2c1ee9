//! Connects the synchronizer and the proposer to the DAG.

use super::Consensus;
use crate::Timestamp;
use crate::consensus::proposer::{ProposalWait, find_excluded_parents};
use crate::consensus::synchronizer::{
    ROUND_FETCH_LAG, compute_window, gossip_proof, supply_proof, verify_proof,
};
use crate::protocol::{ConsensusMessage, Payload, WalRecord};
use rampart_types::{Round, ServerIndex, Vertex, VertexId};
use std::collections::BTreeMap;
use std::sync::Arc;

/// The rounds without a new quorum after which a server with late input requests vertices.
const LATE_INPUT_ROUND_COUNT: u32 = 2;

impl Consensus {
    /// Verifies the received vertices, and adds those whose parents are accepted to the DAG.
    pub(super) fn accept_vertices(&mut self) {
        self.admit_vertices();
        self.network_round = self.view.authors.get_network_round();
        let mut accepted = Vec::new();
        while let Some(resolved) = self.synchronizer.find_resolved(&self.view) {
            self.proposer.observe_acceptance(&self.view, &resolved.vertex, resolved.was_fetched);
            let twin_parents = resolved.iter_twin_parents().copied().collect();
            let (vertex, was_fetched) = (resolved.vertex.clone(), resolved.was_fetched);
            self.insert_vertex(vertex.clone(), twin_parents);
            if self.view.peers.get_reachable().contains(vertex.author)
                && !self.view.get_excluded().contains(vertex.author)
            {
                let authors = find_excluded_parents(&self.view, &vertex);
                supply_proof(&self.view, &mut self.effects, vertex.author, authors);
            }
            accepted.push((vertex, was_fetched));
        }
        for (vertex, was_fetched) in accepted {
            self.register_batch(&vertex);
            if was_fetched {
                self.batches.observe_fetched_vertex(&vertex);
            }
        }
    }

    /// Accepts `vertex` if a walk needs it, its parents are accepted, and it is no twin or has the votes.
    pub(super) fn receive_ancestry(
        &mut self,
        sender: ServerIndex,
        vertex: Arc<Vertex>,
        parent_digests: &[[u8; 32]],
    ) {
        let (ancestry, max_round) = ((&*vertex, parent_digests), self.compute_max_round());
        let Self { view, effects, attestations, .. } = self;
        if let Some(twin_parents) =
            attestations.receive_ancestry(view, effects, sender, ancestry, max_round)
        {
            if let Some(other) = view.dag.get_first_version(vertex.round, vertex.author).cloned() {
                self.exclude_author(&other, &vertex);
            }
            self.view.authors.observe_vertex(&vertex);
            self.insert_vertex(vertex.clone(), twin_parents);
            self.register_batch(&vertex);
        }
    }

    /// Excludes the author of `versions`, if they prove a new offence.
    pub(super) fn receive_proof(&mut self, sender: ServerIndex, versions: &[Arc<Vertex>; 2]) {
        // The exclusion for a future round would not end. A joiner cannot tell which rounds those are.
        let is_joined = self.proposer.get_creation_time(self.view.get_own_round()).is_some();
        let Self { view, effects, .. } = self;
        if !(is_joined && view.authors.is_far_ahead(versions[0].round))
            && verify_proof(view, effects, sender, versions)
        {
            view.authors.observe_future_vertex(&versions[0]);
            self.exclude_author(&versions[0], &versions[1]);
        }
    }

    /// Signs the next vertex if it is due, and returns what the one after it waits for.
    pub(super) fn propose_vertex(&mut self) -> ProposalWait {
        if !self.may_propose() || self.effects.is_writing() {
            return ProposalWait::Input;
        }
        let backlog_deadline = self.batches.get_backlog_deadline(&self.view);
        let signing_floor = self.recovery.get_signing_floor();
        let paused_peers = self.batch_pauses.get_paused_peers() | self.view.followers;
        let parents = match self.proposer.select_parents(
            &self.view,
            &mut self.effects,
            backlog_deadline,
            signing_floor,
            paused_peers,
            self.recovery.get_lost_disks(&self.view),
        ) {
            Ok(parents) => parents,
            Err(wait) => return wait,
        };
        let is_expected = || !self.proposer.find_expected(&self.view, parents.0 - 1).is_empty();
        let mut plan =
            match self.attestations.plan_edges(&self.view, parents, signing_floor, is_expected) {
                Ok(plan) => plan,
                Err(retry_at) => {
                    return ProposalWait::Quorum {
                        round: parents.0 - 1,
                        timeout_at: Some(retry_at),
                    };
                }
            };
        let Self { view, effects, .. } = self;
        self.batches.store_deferred(view, effects);
        let proposed = self.mempool.take_batch(view, effects, plan.round);
        let vertex = self.proposer.sign_vertex(
            view,
            effects,
            &mut plan,
            proposed.as_ref().map(|proposed| proposed.batch.header),
            self.committer.get_gc_round(),
            |round, depth| self.batches.get_acknowledgeable(view, round, depth),
        );
        if let Some(proposed) = proposed.as_ref().filter(|proposed| proposed.is_new) {
            let payload = Payload(proposed.batch.bytes.clone());
            effects.broadcast_after_write(ConsensusMessage::Batch(payload));
        }
        self.batches.add_own_batch(view, effects, vertex.round, proposed.map(|it| it.batch));
        view.authors.observe_vertex(&vertex);
        view.authors.forget_future_proofs();
        self.recovery.record_signed_round(vertex.round);
        self.insert_vertex(vertex.clone(), plan.twin_parents);
        self.register_batch(&vertex);
        ProposalWait::Input
    }

    /// Sends the requests for vertices that are due. `is_periodic` is set once in a repair interval.
    pub(super) fn request_vertices(&mut self, is_periodic: bool) {
        if self.catch_up.skips_vertices() || self.view.now < self.get_first_request_time() {
            return;
        }
        let Self { view, effects, .. } = self;
        if is_periodic {
            self.synchronizer.review_requests(
                view,
                effects,
                self.network_round,
                self.proposer.get_avoided(),
            );
            let find_exhausted = || self.synchronizer.find_exhausted(view);
            let is_lagging = self.network_round >= view.get_base_round() + ROUND_FETCH_LAG;
            let pipeline_starts = match is_lagging {
                true => self.synchronizer.list_pipeline_starts(view),
                false => BTreeMap::new(),
            };
            self.attestations.send_requests(view, effects, find_exhausted, &pipeline_starts);
        }
        self.synchronizer.send_requests(view, effects);
        let (round, authors) = match self.proposal_wait {
            ProposalWait::Quorum { round, .. } => (round, self.proposer.find_expected(view, round)),
            ProposalWait::Timer(_) => {
                (view.get_own_round(), self.proposer.find_overdue(view, view.get_own_round()))
            }
            ProposalWait::Input | ProposalWait::Backlog(_) => return,
        };
        let peers = view.dag.get_authors(round) - self.proposer.get_avoided();
        self.synchronizer.request_overdue(view, effects, (round, authors), peers);
    }

    /// Returns when [`Self::request_vertices`] next has work, apart from its periodic part.
    pub(super) fn get_vertex_request_deadline(&self) -> Option<Timestamp> {
        let deadline = self.synchronizer.get_deadline();
        let deadline = deadline.map(|due_at| due_at.max(self.get_first_request_time()));
        deadline.filter(|_| !self.catch_up.skips_vertices())
    }

    /// Returns the time before which no vertex is requested. On a server that is short of CPU time most
    /// missing ones wait in its own queues, which the duplicates would lengthen (Y0).
    fn get_first_request_time(&self) -> Timestamp {
        let Self { view, follower_mode, .. } = self;
        let is_input_late = (view.cpu_shortage.is_active(view.now) || follower_mode.is_saturated())
            && view.timing.has_spare_voters()
            && self.network_round < view.get_base_round() + ROUND_FETCH_LAG;
        let delay = view.timing.get_active_round_duration() * LATE_INPUT_ROUND_COUNT;
        if is_input_late { view.timing.get_round_advanced_at() + delay } else { Timestamp::ZERO }
    }

    /// Returns the highest round of which vertices are kept.
    fn compute_max_round(&mut self) -> Round {
        let is_full = self.is_dag_full() || self.effects.is_congested();
        match (is_full, self.catch_up.skips_vertices()) {
            (true, _) => self.view.get_base_round(),
            (false, true) => self.synchronizer.slide_window(&self.view),
            (false, false) => *compute_window(&self.view).end(),
        }
    }

    fn admit_vertices(&mut self) {
        let max_round = self.compute_max_round();
        let Self { view, effects, .. } = self;
        for verified in self.synchronizer.verify_vertices(view, effects, max_round) {
            if verified.vertex.round <= max_round
                && let Some(other) =
                    self.synchronizer.admit_vertex(&self.view, &mut self.effects, &verified)
            {
                self.exclude_author(&other, &verified.vertex);
            }
            // Any own vertex can reveal a stale disk (R2).
            let vertex = &verified.vertex;
            match vertex.round <= max_round || vertex.author == self.view.context.own_index {
                true => self.view.authors.observe_vertex(vertex),
                false => self.view.authors.observe_future_vertex(vertex),
            }
        }
    }

    fn exclude_author(&mut self, first: &Arc<Vertex>, second: &Arc<Vertex>) {
        let Self { view, effects, .. } = self;
        if let Some(record) = view.authors.report_equivocation(first, second, view.get_base_round())
        {
            effects.append_record(record);
            self.proposer.observe_exclusion(view);
            gossip_proof(view, effects, first.author);
        }
    }

    fn insert_vertex(&mut self, vertex: Arc<Vertex>, twin_parents: Vec<VertexId>) {
        let Self { view, effects, .. } = self;
        let earlier_authors = view.dag.get_authors(vertex.round);
        self.lateness_meter.observe_vertex(vertex.round, vertex.author, earlier_authors, view.now);
        view.dag.insert(vertex.clone(), &twin_parents);
        self.synchronizer.observe_acceptance(view, &vertex);
        self.attestations.observe_acceptance(view, &vertex);
        effects.append_record(WalRecord::Vertex { vertex, twin_parents });
    }

    fn register_batch(&mut self, vertex: &Vertex) {
        let Self { view, effects, .. } = self;
        self.batches.add_vertex(view, effects, vertex);
        self.load_meter.observe_vertex(view, vertex);
    }
}
