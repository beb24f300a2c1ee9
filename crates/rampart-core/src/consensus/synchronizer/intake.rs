//! Verifies received vertices and decides which of them to keep (V2, V3, V8).

use super::allowance::Allowances;
use super::fetcher::{Dependency, Fetcher, ROUND_FETCH_LAG, list_missing_twins, request_versions};
use super::parents::verify_differences;
use super::pending::{PendingSet, PendingVertex};
use super::version_check::UncheckedSlots;
use crate::Timestamp;
use crate::consensus::common::{Effects, View};
use crate::protocol::{TrafficClass, TwinCharge, WalRecord};
use rampart_types::{Committee, Digest, Round, ServerIndex, ServerSet, Vertex, VertexId};
use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

/// The number of rounds above the expected newest round for which vertices are kept. Higher ones
/// are fetched again, in ascending order, once the DAG approaches them.
pub const PENDING_WINDOW_ROUNDS: u64 = 16;

/// A valid vertex with a correct signature, and the peer that sent it.
pub struct VerifiedVertex {
    sender: ServerIndex,
    pub vertex: Arc<Vertex>,
    parents: Option<NamedParents>,
}

/// The strong parents of one vertex that may not be first versions.
type NamedParents = Vec<(ServerIndex, Digest)>;

/// The path from a received vertex to the DAG.
pub struct Synchronizer {
    /// The vertices that have arrived since the last poll, each with its sender.
    unverified: Vec<(ServerIndex, Arc<Vertex>)>,
    /// For each peer, its last `Parents` message that no request has caused. In the reply to a
    /// `ChainRequest` the next message is that vertex.
    early_parents: BTreeMap<ServerIndex, (VertexId, NamedParents)>,
    /// Those of the `unverified` vertices.
    named_parents: BTreeMap<(ServerIndex, VertexId), NamedParents>,
    pending: PendingSet,
    allowances: Allowances,
    fetcher: Fetcher,
    unchecked: UncheckedSlots,
}

impl Synchronizer {
    /// Starts without vertices. `seed` is random.
    pub fn new(committee: Committee, seed: u64) -> Self {
        Self {
            unverified: Vec::new(),
            early_parents: BTreeMap::new(),
            named_parents: BTreeMap::new(),
            pending: PendingSet::default(),
            allowances: Allowances::new(committee),
            fetcher: Fetcher::new(committee, seed),
            unchecked: UncheckedSlots::default(),
        }
    }

    /// Returns the number of vertices that wait for their parents.
    pub fn get_pending_count(&self) -> usize {
        self.pending.get_count()
    }

    /// Returns when [`Self::send_requests`] next has work.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.fetcher.get_deadline()
    }

    /// Notes that the link to `peer` has been established in `network_round`.
    pub fn observe_connection(&mut self, peer: ServerIndex, network_round: Round) {
        self.fetcher.observe_connection(peer, network_round);
    }

    /// Queues a valid vertex that may be useful, for batch verification.
    pub fn receive_vertex(
        &mut self,
        view: &View,
        effects: &mut Effects,
        sender: ServerIndex,
        vertex: Arc<Vertex>,
    ) {
        if let Err(error) = vertex.validate(&view.context.federation) {
            return effects.report_misbehaviour(sender, error);
        }
        self.fetcher.observe_vertex(view, sender, &vertex);
        if is_of_interest(view, &vertex.get_id())
            && !self.merge_duplicate(view, sender, &vertex.get_id())
        {
            if let Some((id, parents)) = self.early_parents.remove(&sender)
                && id == vertex.get_id()
            {
                self.named_parents.insert((sender, id), parents);
            }
            self.unverified.push((sender, vertex));
        }
    }

    /// Uses the reply of `sender` to a `ParentsRequest` for the group of `id` at `depth`.
    pub fn receive_parents(
        &mut self,
        view: &View,
        effects: &mut Effects,
        sender: ServerIndex,
        (id, depth): (VertexId, u16),
        differences: &[(ServerIndex, Digest)],
    ) {
        // Only faulty authors have twins, so a longer list names invented parents.
        if differences.len() > view.get_committee().get_max_faulty() {
            return;
        }
        if !self.fetcher.accept_reply(Dependency::Twins(id, depth), sender) {
            self.early_parents.insert(sender, (id, differences.to_vec()));
        } else if self.allowances.has_balance(view, sender)
            && let Some(pending) = self.pending.get(&id)
            && pending.mismatches.get(&depth) == Some(&None)
            && let Some(ids) =
                verify_differences(view, &self.pending, &pending.vertex, depth, differences)
        {
            self.allowances.charge_parents(sender, id.round, ids.len());
            self.pending.set_twin_parents(&id, depth, Some(ids));
            self.fetcher.remove_dependency(Dependency::Twins(id, depth));
            // The twins may follow in the same reply, and then get no request of their own (F1).
            if let Some(child) = self.pending.get(&id)
                && let Some(twins) = list_missing_twins(view, &self.pending, child, depth)
            {
                self.fetcher.request_ancestors(
                    view,
                    effects,
                    &self.allowances,
                    (sender, child),
                    &twins,
                );
            }
        }
    }

    /// Asks `sender` for the unknown vertices among its `tips`, within its share of the uplink (S1).
    pub fn receive_tips(
        &mut self,
        view: &View,
        effects: &mut Effects,
        sender: ServerIndex,
        tips: &[VertexId],
    ) {
        let committee = view.get_committee();
        let is_unknown = |id: &VertexId| {
            committee.contains(id.author)
                && is_of_interest(view, id)
                && !self.merge_duplicate(view, sender, id)
        };
        let ids = tips.iter().copied().filter(is_unknown).take(committee.get_size());
        request_versions(effects, sender, TrafficClass::Repair, &ids.collect::<Vec<_>>());
    }

    /// Verifies the queued signatures together. Of the vertices above `max_round`, which only show
    /// their authors' progress, it returns the highest of each sender.
    pub fn verify_vertices(
        &mut self,
        view: &View,
        effects: &mut Effects,
        max_round: Round,
    ) -> Vec<VerifiedVertex> {
        if self.unverified.is_empty() {
            return Vec::new();
        }
        let (mut received, excluded) = (std::mem::take(&mut self.unverified), view.get_excluded());
        let mut future_vertices: Vec<_> =
            received.extract_if(.., |(_, vertex)| vertex.round > max_round).collect();
        received.retain(|(sender, vertex)| {
            !excluded.contains(vertex.author)
                || self.find_version(view, vertex).is_none()
                || self.allowances.has_balance(view, *sender)
        });
        future_vertices.retain(|(_, it)| it.round > view.authors.get_latest_round(it.author));
        future_vertices.sort_by_key(|(_, vertex)| vertex.round);
        received.extend(BTreeMap::from_iter(future_vertices));

        let vertices: Vec<_> = received.iter().map(|(_, vertex)| &**vertex).collect();
        let invalid_indexes = view.context.verifier.find_invalid_vertices(&vertices);
        let forgers: ServerSet = invalid_indexes.into_iter().map(|it| received[it].0).collect();
        forgers.iter().for_each(|it| effects.report_misbehaviour(it, "invalid vertex signature"));
        received.retain(|(sender, _)| !forgers.contains(*sender));
        let mut named_parents = std::mem::take(&mut self.named_parents);
        let add_parents = |(sender, vertex): (_, Arc<Vertex>)| VerifiedVertex {
            sender,
            parents: named_parents.remove(&(sender, vertex.get_id())),
            vertex,
        };
        received.into_iter().map(add_parents).collect()
    }

    /// Makes a new vertex pending, unless it is a twin and its sender has no allowance. Returns
    /// another version of its slot, if one is known. Call it before its author's latest round is updated.
    pub fn admit_vertex(
        &mut self,
        view: &View,
        effects: &mut Effects,
        verified: &VerifiedVertex,
    ) -> Option<Arc<Vertex>> {
        let (sender, vertex) = (verified.sender, &verified.vertex);
        if vertex.round <= view.dag.get_floor()
            || self.merge_duplicate(view, sender, &vertex.get_id())
        {
            return None;
        }
        self.allowances.observe_vertex(view, vertex);
        let other_version = self.find_version(view, vertex).cloned();
        if other_version.is_some() {
            if !self.allowances.has_balance(view, sender) {
                return other_version;
            }
            self.allowances.charge_twin(sender, vertex);
            let (id, charge) = (vertex.get_id(), TwinCharge::Supplier(sender));
            effects.append_record(WalRecord::TwinCharge { id, charge });
        }
        let was_fetched =
            sender != vertex.author || vertex.round < view.authors.get_latest_round(sender);
        self.pending.insert(vertex.clone(), sender, was_fetched, view.now);
        if let Some(parents) = &verified.parents
            && self.allowances.has_balance(view, sender)
            && let Some(ids) = verify_differences(view, &self.pending, vertex, 1, parents)
        {
            self.allowances.charge_parents(sender, vertex.round, ids.len());
            self.pending.set_twin_parents(&vertex.get_id(), 1, Some(ids));
        }
        other_version
    }

    /// Restores a `charge` of the write-ahead log for the accepted `twin`.
    pub fn restore_charge(&mut self, twin: &Vertex, charge: TwinCharge) {
        if let TwinCharge::Supplier(supplier) = charge {
            self.allowances.charge_twin(supplier, twin);
        }
    }

    /// Returns a pending vertex whose parents are all accepted. The caller adds it to the DAG.
    pub fn find_resolved(&mut self, view: &View) -> Option<&PendingVertex> {
        self.pending.find_resolved(&view.dag)
    }

    /// Notes that the DAG has accepted `vertex`.
    pub fn observe_acceptance(&mut self, view: &View, vertex: &Vertex) {
        let id = vertex.get_id();
        self.unchecked.insert(vertex);
        self.fetcher.remove_dependency(Dependency::Slot(id.round, id.author));
        for depth in
            self.pending.remove_accepted(&view.dag, &id).iter().flat_map(|it| it.mismatches.keys())
        {
            self.fetcher.remove_dependency(Dependency::Twins(id, *depth));
        }
    }

    /// Selects the suspended peers and the rounds that are fetched whole. Call it once in each repair
    /// interval, with the round that `f + 1` authors have reached.
    pub fn review_requests(
        &mut self,
        view: &View,
        effects: &mut Effects,
        network_round: Round,
        avoided: ServerSet,
    ) {
        self.fetcher.update_suspended(view, effects, &mut self.pending, avoided);
        self.fetcher.update_rounds(view, &self.pending, network_round);
        if network_round >= view.get_base_round() + ROUND_FETCH_LAG
            && !view.get_excluded().is_empty()
        {
            self.prefetch_twins(view);
        }
    }

    /// Checks the strong edges to excluded authors before those parents are accepted. A server that
    /// found the twins of one round after the other would need several round trips for each round.
    fn prefetch_twins(&mut self, view: &View) {
        let excluded = view.get_excluded();
        // Below that round only the chains of excluded authors stay pending, and most are never needed.
        let is_needed = |id: &VertexId| {
            id.round >= view.get_base_round() + 2
                || excluded.contains(id.author)
                    && !self.fetcher.get_claimants(id).is_subset(&excluded)
        };
        let ids: Vec<_> = (self.pending.iter_from(view.dag.get_floor() + 2))
            .filter(|it| !(it.vertex.get_strong_parents() & excluded).is_empty())
            .map(|it| it.vertex.get_id())
            .filter(is_needed)
            .collect();
        for id in ids {
            self.pending.add_probable_sources(&id, self.fetcher.get_claimants(&id));
            let Some(pending) = self.pending.get(&id).filter(|it| it.is_unchecked()) else {
                continue;
            };
            let suppliers = self.allowances.filter_suppliers(view, pending.sources);
            let Some(supplier) = suppliers.iter().next() else { continue };
            let twin_parents = verify_differences(view, &self.pending, &pending.vertex, 1, &[]);
            if let Some(ids) = &twin_parents {
                self.allowances.charge_parents(supplier, id.round, ids.len());
            }
            self.pending.set_twin_parents(&id, 1, twin_parents);
        }
    }

    /// Returns the peers that may supply no more twins.
    pub fn find_exhausted(&self, view: &View) -> ServerSet {
        self.allowances.find_exhausted(view)
    }

    /// Returns the exhausted peers, each with its pending vertices above the base round. The result is
    /// empty below `f + 1` such peers, so faulty peers alone start no pipelined walk (V9).
    pub fn list_pipeline_starts(&self, view: &View) -> BTreeMap<ServerIndex, Vec<VertexId>> {
        let peers = self.find_exhausted(view) - view.get_excluded();
        if peers.len() < view.get_committee().get_weak_quorum() {
            return BTreeMap::new();
        }
        let rounds = view.get_base_round().0 + 1..=compute_window(view).end().0;
        let list_pending = |peer| {
            let pending =
                rounds.clone().filter_map(|it| self.pending.find_version(Round(it), peer));
            (peer, pending.map(|it| it.vertex.get_id()).collect())
        };
        peers.iter().map(list_pending).collect()
    }

    /// Sends the requests that are due.
    pub fn send_requests(&mut self, view: &View, effects: &mut Effects) {
        self.unchecked.send_checks(view, effects);
        while let Some(pending) = self.pending.pop_changed() {
            self.fetcher.add_dependencies(view, pending);
        }
        self.fetcher.send_requests(view, effects, &mut self.pending, &self.allowances);
    }

    /// Asks one of `peers` for the vertices of `authors` in `round`, which the next proposal
    /// needs. If many are missing the whole round is slow, and a request would only add load.
    pub fn request_overdue(
        &mut self,
        view: &View,
        effects: &mut Effects,
        (round, authors): (Round, ServerSet),
        peers: ServerSet,
    ) {
        let (committee, timing) = (view.get_committee(), &view.timing);
        if authors.len() <= committee.get_size() / 16
            || peers.len() + 1 + committee.get_size() / 16 >= committee.get_quorum()
            || view.now >= timing.get_round_start() + timing.get_active_round_duration() * 2
        {
            let authors = authors - self.pending.get_authors(round..round + 1);
            self.fetcher.request_overdue(view, effects, (round, authors), peers);
        }
    }

    /// Keeps only the pending vertices of the newest rounds, and returns the highest round to keep. A
    /// download then ends with the DAG that its last checkpoint needs, without a request.
    pub fn slide_window(&mut self, view: &View) -> Round {
        let network_round = view.authors.get_network_round();
        self.pending.raise_floor(network_round - 2 * view.get_parameters().gc_depth);
        network_round + PENDING_WINDOW_ROUNDS
    }

    /// Drops the pending vertices at or below `floor`. The DAG has deleted those up to `prune_round`.
    pub fn raise_floor(&mut self, floor: Round, prune_round: Round) {
        self.pending.raise_floor(floor);
        self.fetcher.raise_floor(floor);
        self.allowances.prune_rounds(prune_round);
    }

    /// Returns whether the vertex `id` is accepted or pending. A pending one gains `sender` as a source.
    fn merge_duplicate(&mut self, view: &View, sender: ServerIndex, id: &VertexId) -> bool {
        view.dag.find_node(id).is_some()
            || self.pending.add_sources(id, ServerSet::from_iter([sender]))
    }

    /// Returns any accepted or pending version of the slot of `vertex`.
    fn find_version<'a>(&'a self, view: &'a View, vertex: &Vertex) -> Option<&'a Arc<Vertex>> {
        let find_pending = || Some(&self.pending.find_version(vertex.round, vertex.author)?.vertex);
        view.dag.get_first_version(vertex.round, vertex.author).or_else(find_pending)
    }
}

/// Returns the rounds for which vertices are kept.
///
/// After a join the federation is at least `gc_depth` and a wave above the floor, and further while the
/// download trails. Keeping its live vertices lets the rising floor close the gap, however slowly peers
/// supply the older rounds.
pub fn compute_window(view: &View) -> RangeInclusive<Round> {
    let (parameters, floor) = (view.get_parameters(), view.dag.get_floor());
    let network_round = (view.authors.get_network_round())
        .min(floor + 2 * parameters.gc_depth)
        .max(floor + parameters.gc_depth + parameters.wave_length);
    let newest_round = view.get_base_round().max(network_round);
    floor + 1..=newest_round + PENDING_WINDOW_ROUNDS
}

/// Returns whether the vertex `id` is within the window, or is its author's latest.
fn is_of_interest(view: &View, id: &VertexId) -> bool {
    compute_window(view).contains(&id.round) || id.round > view.authors.get_latest_round(id.author)
}
