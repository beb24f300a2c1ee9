//! Chooses the edges and acknowledgements of this server's next vertex (V1, V7).
//!
//! Peers must fetch every ancestor that they lack before they can accept that vertex. So a vertex
//! outside the own history is *held*, and gets no optional edge, if it is wide, needs a recent floor,
//! its author is avoided or one of its parents is held. It is released once most servers have accepted it.

use super::announcements::Announcements;
use crate::consensus::attestation::{EdgePlan, is_heavy};
use crate::consensus::common::View;
use crate::consensus::dag::{Closure, DagRound, Node, NodeSet};
use crate::protocol::ConsensusMessage;
use rampart_types::{EdgeGroup, MAX_EDGES_PER_SERVER, Round, ServerIndex, ServerSet, hash_parents};
use std::collections::BTreeMap;

/// The period at which vertices that only a majority holds are released, and the limit on the rounds
/// in which a released vertex adds to the own history. Twins cost a peer a round trip for each round.
const RELEASE_ROUND_COUNT: usize = 4;
/// The edge groups above which a vertex is held. Its twins would be expensive, and a round in which
/// it is held lets version checks find them.
const MAX_UNHELD_GROUP_COUNT: usize = 16;
/// The rounds of `f` vertices that can be rare only because their announcements are in flight.
const UNANNOUNCED_ROUND_COUNT: usize = 2;
/// Up to `f` divided by this value, the authors of wide vertices are probably only slow.
const COSTLY_AUTHOR_DIVISOR: usize = 4;
/// A peer's floor may trail this server's by `gc_depth` divided by this value.
const FLOOR_LAG_DIVISOR: u64 = 4;

/// The vertices that an edge adds to the own history.
#[derive(Default)]
struct Additions {
    vertex_count: usize,
    has_equivocator: bool,
}

/// The classification of one round since the last proposal.
#[derive(Default)]
struct RoundHolds {
    examined: NodeSet,
    held: NodeSet,
}

/// The authors of one round to which this server's vertices have an edge.
#[derive(Default)]
struct RoundEdges {
    referenced: ServerSet,
    /// The authors whose batches this server has acknowledged, and endorsed (B6).
    acknowledged: [ServerSet; 2],
}

/// The edges that this server's earlier vertices have, all to first versions, and the held vertices.
#[derive(Default)]
pub struct EdgeSelector {
    pub announcements: Announcements,
    /// What this server's vertices reach. An edge to it makes no peer fetch anything more.
    history: Closure,
    edges: BTreeMap<Round, RoundEdges>,
    holds: BTreeMap<Round, RoundHolds>,
    avoided: ServerSet,
    /// The authors with an announced vertex that adds too much. None of theirs is measured again in
    /// the same period of [`RELEASE_ROUND_COUNT`] rounds, unless a quorum has needed held vertices.
    unreleasable: ServerSet,
    release_period: u64,
}

impl EdgeSelector {
    /// Returns the argument of the last [`Self::classify_vertices`].
    pub fn get_avoided(&self) -> ServerSet {
        self.avoided
    }

    /// Decides which vertices are held. Each is examined once for a proposal and set of `avoided`.
    pub fn classify_vertices(&mut self, view: &View, avoided: ServerSet) {
        if std::mem::replace(&mut self.avoided, avoided) != avoided {
            self.holds.clear();
        }
        let period = view.get_own_round().0 / RELEASE_ROUND_COUNT as u64;
        if std::mem::replace(&mut self.release_period, period) != period {
            self.unreleasable = ServerSet::EMPTY;
        }
        for (round, vertices) in view.dag.iter_live_rounds() {
            let examined = &mut self.holds.entry(round).or_default().examined;
            if examined.get_count() < vertices.get_node_count() {
                let new_nodes = vertices.get_nodes().subtract(examined);
                examined.extend(&new_nodes);
                let nodes = self.history.find_unreached(round, new_nodes);
                let held = self.find_held(view, round, vertices, nodes);
                self.holds.entry(round).or_default().held.extend(&held);
            }
        }
    }

    /// Returns the authors whose first version of `round` is accepted and not held.
    pub fn get_eligible(&self, view: &View, round: Round) -> ServerSet {
        let held = self.holds.get(&round).map(|holds| holds.held.first_versions);
        view.dag.get_authors(round) - (held.unwrap_or_default() - self.history.get_authors(round))
    }

    /// Returns the eligible authors of `round`, which has a quorum. If they are fewer, it first adds
    /// the cheapest held vertices to the own history.
    pub fn select_strong_parents(&mut self, view: &View, round: Round) -> ServerSet {
        let completion = self.find_completion(view, round);
        if !completion.is_empty() {
            let parents = self.get_eligible(view, round) | completion;
            self.history.add_vertices(&view.dag, round, parents);
            self.holds.clear();
            self.unreleasable = ServerSet::EMPTY;
            self.classify_vertices(view, self.avoided);
        }
        self.get_eligible(view, round)
    }

    /// Returns the authors whose held vertex of `round` most peers would have to fetch from this server:
    /// few of them have its predecessor, or it is among vertices with a long rare history.
    ///
    /// A vertex is not among them once `f + 1` servers that are not avoided have announced it, or have an
    /// accepted vertex in the next round. At least as many are honest, so faulty servers cannot keep an honest
    /// author in the result. A pending vertex does not count, because it may have other parents.
    pub fn find_hidden(&self, view: &View, round: Round) -> ServerSet {
        let (accepted, ahead) = (view.dag.get_authors(round), view.dag.get_authors(round + 1));
        let is_rare = |author: &ServerIndex| {
            let servers = self.announcements.get_holders(round, *author) | ahead;
            (servers - self.avoided).len() < view.get_committee().get_weak_quorum()
        };
        let held = accepted - self.get_eligible(view, round);
        let rare: ServerSet = held.iter().filter(is_rare).collect();
        let witnesses = (accepted & view.get_other_servers()) - self.avoided;
        let vertices = rare.iter().filter_map(|it| view.dag.get_first_version(round, it));
        let parents = vertices.fold(rare, |union, it| union | it.get_strong_parents());
        let unwitnessed = self.announcements.find_unwitnessed(view, (round, parents), witnesses);
        // Under load, a few late honest authors have no witnesses either. Their fetch is short.
        let max_faulty = view.get_committee().get_max_faulty();
        let hidden =
            if 2 * unwitnessed.len() >= max_faulty { rare & unwitnessed } else { ServerSet::EMPTY };
        // Only held vertices are announced. A server that is behind also adds many others.
        let others = (rare - hidden) & self.avoided;
        let limit = others.len() + UNANNOUNCED_ROUND_COUNT * max_faulty;
        match self.count_rare_vertices(view, (round, others), self.avoided, limit) == limit {
            true => hidden | others,
            false => hidden,
        }
    }

    /// Returns whether the vertices of `round` that are held only for a parent complete its quorum, and
    /// are so many that the `expected` ones cannot replace them. An edge from over `f` servers to a slow
    /// author's vertex causes that, if the author is avoided just afterwards. Beside twins or many wide
    /// vertices the result is `false`, because the wait then lets proofs and announcements arrive.
    /// It is also `false` while rounds are slow anyway, in which an early proposal only adds to an overload.
    pub fn needs_held_parent(&self, view: &View, round: Round, expected: ServerSet) -> bool {
        let (eligible, committee) = (self.get_eligible(view, round), view.get_committee());
        let vertices = view.dag.get_referenced_round(round);
        let held = view.dag.get_authors(round) - eligible;
        let costly: ServerSet = held.iter().filter(|it| is_costly(view, vertices, *it)).collect();
        let max_costly_count = committee.get_max_faulty().div_ceil(COSTLY_AUTHOR_DIVISOR);
        view.get_excluded().is_empty()
            && view.timing.get_active_round_duration() <= view.timing.get_pacing_interval() * 5 / 4
            && costly.len() <= max_costly_count
            && eligible.len() + expected.len() < committee.get_quorum()
            && eligible.len() + (held - self.avoided - costly).len() >= committee.get_quorum()
    }

    /// Returns the number of vertices, up to `f`, that [`Self::select_strong_parents`] would add to the
    /// own history for the sake of avoided authors, and that few servers have announced.
    pub fn count_rare_additions(&self, view: &View, round: Round) -> usize {
        let (committee, completion) = (view.get_committee(), self.find_completion(view, round));
        let slots = (round, completion & self.avoided);
        self.count_rare_vertices(view, slots, committee.to_set(), committee.get_max_faulty())
    }

    /// Returns the edge groups of this server's vertex of `plan`, down to `lowest_round`.
    /// `get_acknowledgeable` returns the authors of a round whose batches an edge of a depth acknowledges.
    ///
    /// Every vertex that enters the own history gets an edge, even if a parent reaches it. A peer
    /// therefore learns of all missing ancestors from the vertex itself, and fetches them together.
    pub fn build_edges(
        &mut self,
        view: &View,
        plan: &mut EdgePlan,
        lowest_round: Round,
        get_acknowledgeable: impl Fn(Round, u16) -> ServerSet,
    ) -> Vec<EdgeGroup> {
        if let Some(group) = plan.copied_group.take() {
            return vec![group];
        }
        let (round, excluded) = (plan.round, view.get_excluded());
        let mut groups = Vec::new();
        let mut spare_edge_count = MAX_EDGES_PER_SERVER * view.get_committee().get_size();
        for parent_round in (lowest_round.0..round.0).rev().map(Round) {
            let Some(vertices) = view.dag.get_round(parent_round) else { continue };
            let eligible = self.get_eligible(view, parent_round) - excluded;
            let edges = self.edges.entry(parent_round).or_default();
            let depth = (round.0 - parent_round.0) as u16;
            let available = get_acknowledgeable(parent_round, depth);
            let is_endorsement = view.get_parameters().is_endorsement_depth(depth);
            let acknowledged = &mut edges.acknowledged[usize::from(is_endorsement)];
            let parents = match depth {
                1 => plan.strong_parents,
                _ => (eligible - edges.referenced) | (eligible & (available - *acknowledged)),
            };
            let parents = plan.limit_parents(view, parent_round, parents);
            // V2: the next vertex gets the edges that do not fit.
            if parents.is_empty() || parents.len() > spare_edge_count {
                continue;
            }
            spare_edge_count -= parents.len();
            edges.referenced |= parents;
            *acknowledged |= parents & available;
            self.history.add_vertices(&view.dag, parent_round, parents);
            let parents_digest = hash_parents(&vertices.collect_digests(&parents, &[]));
            let unacknowledged = (parents & vertices.batch_authors) - available;
            groups.push(EdgeGroup { depth, parents, unacknowledged, parents_digest });
        }
        groups
    }

    /// Returns the announcement of the held vertices that this server has not announced yet, if any.
    pub fn take_announcement(&mut self, view: &View) -> Option<ConsensusMessage> {
        let excluded = view.get_excluded();
        let slots =
            self.holds.iter().map(|(round, it)| (*round, it.held.first_versions - excluded));
        let slots = self.announcements.announce_slots(view, slots.collect());
        (!slots.is_empty()).then_some(ConsensusMessage::Held(slots))
    }

    /// Discards the classification, which the next proposal repeats.
    pub fn finish_proposal(&mut self) {
        self.holds.clear();
    }

    /// Forgets the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.announcements.raise_floor(floor);
        self.history.raise_floor(floor);
        self.edges = self.edges.split_off(&(floor + 1));
        self.holds = self.holds.split_off(&(floor + 1));
    }

    /// Returns the number of vertices of `counted_authors`, up to `max_count`, that edges to `authors` in
    /// `round` would add to the own history, and that few servers have announced.
    fn count_rare_vertices(
        &self,
        view: &View,
        (round, authors): (Round, ServerSet),
        counted_authors: ServerSet,
        max_count: usize,
    ) -> usize {
        let mut count = 0;
        for (round, nodes) in self.history.iter_additions(&view.dag, round, authors) {
            let is_rare = |it: &_| !self.announcements.is_common(view, (round, *it), self.avoided);
            let first_versions = nodes.first_versions & counted_authors;
            count += nodes.twins.len() + first_versions.iter().filter(is_rare).count();
            if count >= max_count {
                return max_count;
            }
        }
        count
    }

    /// Returns the cheapest held vertices that give the eligible ones of `round` a quorum. Those that are
    /// held only for a parent come first, because a wide one may be a twin that no check has found yet.
    fn find_completion(&self, view: &View, round: Round) -> ServerSet {
        let (eligible, excluded) = (self.get_eligible(view, round), view.get_excluded());
        let missing_count = view.get_committee().get_quorum().saturating_sub(eligible.len());
        if missing_count == 0 {
            return ServerSet::EMPTY;
        }
        let hidden = self.find_hidden(view, round);
        let mut held: Vec<_> = (view.dag.get_authors(round) - eligible).iter().collect();
        held.sort_by_cached_key(|&author| {
            let count = self
                .measure_additions(view, round, author)
                .map_or(usize::MAX, |it| it.vertex_count);
            let vertices = view.dag.get_referenced_round(round);
            let is_suspect = self.avoided.contains(author) || is_wide(vertices, author);
            let group_count = vertices.get_versions(author)[0].vertex.edges.len();
            let cost = count.saturating_add(group_count);
            (excluded.contains(author), hidden.contains(author), is_suspect, cost)
        });
        held.into_iter().take(missing_count).collect()
    }

    /// Returns the held members of `nodes`, which are of `round` and outside the own history.
    fn find_held(
        &mut self,
        view: &View,
        round: Round,
        vertices: &DagRound,
        nodes: NodeSet,
    ) -> NodeSet {
        let mut held = NodeSet { first_versions: nodes.first_versions & self.avoided, ..nodes };
        let costly_authors =
            nodes.first_versions.iter().filter(|it| is_costly(view, vertices, *it));
        held.first_versions |= costly_authors.collect();
        // Usually nothing is held, and then no edge is read.
        if self.holds.values().any(|holds| !holds.held.is_empty()) {
            let authors = (nodes.first_versions - self.avoided).iter();
            let is_held = |it: &_| self.has_held_parent(view, &vertices.get_versions(*it)[0]);
            held.first_versions |= authors.filter(is_held).collect();
        }
        let candidates = held.first_versions - self.unreleasable - view.get_excluded();
        let is_release_round = view.get_own_round().0.is_multiple_of(RELEASE_ROUND_COUNT as u64);
        for (author, holder_count) in
            self.announcements.iter_widely_held(view, (round, candidates), self.avoided)
        {
            let has_quorum = holder_count >= view.get_committee().get_quorum();
            if !has_quorum && !is_release_round {
                continue;
            }
            match self.measure_additions(view, round, author) {
                Some(it) if has_quorum || !it.has_equivocator => held.first_versions.remove(author),
                _ => _ = self.unreleasable.insert(author),
            }
        }
        held
    }

    fn has_held_parent(&self, view: &View, node: &Node) -> bool {
        view.dag.get_live_groups(&node.vertex).any(|(round, group)| {
            self.holds.get(&round).is_some_and(|holds| node.has_parents_in(group, &holds.held, 1))
        })
    }

    /// Returns what an edge to (`round`, `author`) would add to the own history, unless that vertex is
    /// heavy, or the result needs a recent floor or exceeds the committee size or [`RELEASE_ROUND_COUNT`] rounds.
    fn measure_additions(
        &self,
        view: &View,
        round: Round,
        author: ServerIndex,
    ) -> Option<Additions> {
        if is_heavy(view, view.dag.get_first_version(round, author)?) {
            return None;
        }
        let (mut additions, excluded) = (Additions::default(), view.get_excluded());
        let levels = self.history.iter_additions(&view.dag, round, ServerSet::from_iter([author]));
        for (index, (round, nodes)) in levels.enumerate() {
            let vertices = view.dag.get_referenced_round(round);
            additions.vertex_count += nodes.get_count();
            additions.has_equivocator |= !(nodes.get_authors() & excluded).is_empty();
            if index >= RELEASE_ROUND_COUNT
                || additions.vertex_count > view.get_committee().get_size()
                || nodes.iter().any(|key| needs_recent_floor(view, vertices.get_node(key)))
            {
                return None;
            }
        }
        Some(additions)
    }
}

/// Returns whether the first version of `author` is held for its own edges.
fn is_costly(view: &View, vertices: &DagRound, author: ServerIndex) -> bool {
    is_wide(vertices, author) || needs_recent_floor(view, &vertices.get_versions(author)[0])
}

/// Returns whether the first version of `author` has more than [`MAX_UNHELD_GROUP_COUNT`] edge groups.
fn is_wide(vertices: &DagRound, author: ServerIndex) -> bool {
    vertices.get_versions(author)[0].vertex.edges.len() > MAX_UNHELD_GROUP_COUNT
}

/// Returns whether a peer can accept `node` only with a floor close to this server's, because an edge
/// may be invented. An edge to it would make that peer's DAG wait for its disk in every round.
fn needs_recent_floor(view: &View, node: &Node) -> bool {
    let lag = view.get_parameters().gc_depth / FLOOR_LAG_DIVISOR;
    view.dag.has_unmatched_group(node, view.dag.get_floor() - lag)
}
