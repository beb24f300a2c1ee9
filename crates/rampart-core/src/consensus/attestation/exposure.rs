//! Limits the vertices in this server's history that no other honest server need sponsor (V9).
//!
//! Any vertex may be a twin at a peer. One that enters the own history before it is *guaranteed* is
//! *exposed*: this server sponsors it until enough authors have an edge to it, or the floor passes it.

use crate::consensus::common::View;
use crate::consensus::dag::{Closure, NodeKey, NodeSet, ServerMatrix};
use rampart_types::{Committee, EdgeGroup, Round, ServerIndex, ServerSet, Vertex, VertexId};
use std::collections::BTreeMap;

/// The memory of an accepted twin and of the votes on it, without its edge groups.
const VERTEX_BYTES: usize = 1024;
/// The number of ordinary vertices of each of `f` authors that a server may expose.
const EXPOSED_ROUND_COUNT: usize = 16;

/// Returns the memory of `vertex` at a server where it and all of its faulty parents are twins.
pub fn compute_weight(view: &View, vertex: &Vertex) -> usize {
    let max_faulty = view.get_committee().get_max_faulty();
    let twin_count = vertex.edges.iter().map(|group| group.parents.len().min(max_faulty)).sum();
    compute_bytes(vertex.edges.len(), twin_count)
}

/// Returns the limit on the weight that a server exposes of any `f` authors together. Each peer
/// reserves as much for that server, so all servers must compute the same value.
pub fn compute_max_weight(view: &View) -> usize {
    let max_faulty = view.get_committee().get_max_faulty();
    // In a small committee, 1 MiB still holds the whole chain of an author that has had no edges.
    (max_faulty * EXPOSED_ROUND_COUNT * compute_bytes(2, max_faulty)).max(1 << 20)
}

/// Returns whether `vertex` weighs more than half of its author's share of that limit. Edges to such
/// vertices in two rounds could leave no room for the next quorum.
pub fn is_heavy(view: &View, vertex: &Vertex) -> bool {
    let max_faulty = view.get_committee().get_max_faulty();
    2 * max_faulty * compute_weight(view, vertex) > compute_max_weight(view)
}

/// Returns the number of edges that admit a twin without a sponsor: the lowest that admits only three
/// versions of a slot. With `f + 1`, sponsorship would end only on the edges of a quorum, so `f` liars
/// and one slow server would fill every server's limit within ten rounds.
pub fn compute_min_referrer_count(committee: Committee) -> usize {
    committee.get_size() / 4 + 1
}

fn compute_bytes(group_count: usize, twin_parent_count: usize) -> usize {
    // Fixed sizes, because the result must not depend on the build.
    let (group_bytes, twin_parent_bytes) = (464, 16);
    VERTEX_BYTES + group_count * group_bytes + twin_parent_count * twin_parent_bytes
}

/// Returns whether `group` counts as its author's edges to its own first versions. A copied group,
/// which may reference twins, acknowledges nothing.
fn is_counted(group: &EdgeGroup) -> bool {
    group.depth > 1 || group.unacknowledged != group.parents
}

#[derive(Default)]
struct RoundExposure {
    /// A row for each author, and a column for each first version to which it has an edge.
    referrers: ServerMatrix,
    /// The row of this server.
    own_parents: ServerSet,
    exposed: NodeSet,
}

/// The exposed and the guaranteed vertices above the floor. They are a function of the write-ahead
/// log, so a restart restores them.
#[derive(Default)]
pub struct Exposure {
    /// The histories of this server's vertices, of those to which `f + 1` authors have an edge, and
    /// of the certified ones. Every honest server can obtain all of them.
    pub guaranteed: Closure,
    rounds: BTreeMap<Round, RoundExposure>,
}

impl Exposure {
    /// Counts the edges of `vertex`, which the DAG has just accepted, and exposes what it adds to
    /// the own history.
    pub fn observe_acceptance(&mut self, view: &View, vertex: &Vertex) {
        let (dag, server_count) = (&view.dag, view.get_committee().get_size());
        let Some((_, node)) = dag.find_node(&vertex.get_id()) else { return };
        let is_own = vertex.author == view.context.own_index;
        if is_own {
            self.apply_edge_counts(view);
            let author = ServerSet::from_iter([vertex.author]);
            let additions: Vec<_> =
                self.guaranteed.iter_additions(dag, vertex.round, author).collect();
            for (round, nodes) in additions {
                self.guaranteed.insert_nodes(round, &nodes);
                self.rounds.entry(round).or_default().exposed.extend(&nodes);
            }
        }
        for (round, group) in dag.get_live_groups(vertex).filter(|(_, group)| is_counted(group)) {
            let (state, parents) = (self.rounds.entry(round).or_default(), node.get_parents(group));
            state.referrers.insert(server_count, vertex.author, &parents.first_versions);
            if is_own {
                state.own_parents |= parents.first_versions;
            }
        }
    }

    /// Returns whether this server sponsors the vertex `key` of `round`.
    pub fn is_exposed(&self, round: Round, key: NodeKey) -> bool {
        self.rounds.get(&round).is_some_and(|state| state.exposed.contains(key))
    }

    /// Returns whether `key` is a first version to which this server has an edge.
    pub fn is_own_parent(&self, round: Round, key: NodeKey) -> bool {
        key.version == 0
            && self.rounds.get(&round).is_some_and(|state| state.own_parents.contains(key.author))
    }

    /// Returns the edges of the vertex after the `proposed` round and strong parents, without those
    /// that exceed the limit. If no quorum remains, it builds on the guaranteed vertices of that
    /// round or of one of `other_rounds`.
    pub fn plan_edges(
        &mut self,
        view: &View,
        (round, parents): (Round, ServerSet),
        other_rounds: impl Iterator<Item = Round>,
    ) -> Option<EdgePlan> {
        self.apply_edge_counts(view);
        let quorum = view.get_committee().get_quorum();
        for (round, parents) in
            [(round, parents)].into_iter().chain(other_rounds.map(|it| (it, ServerSet::EMPTY)))
        {
            let mut plan = self.start_plan(view, round);
            plan.strong_parents = plan.limit_parents(view, round, parents);
            let guaranteed = self.guaranteed.get_authors(round);
            for authors in [guaranteed - view.get_excluded(), guaranteed] {
                if plan.strong_parents.len() < quorum {
                    plan.strong_parents |= authors;
                }
            }
            if plan.strong_parents.len() >= quorum || round == Round(0) {
                return Some(plan);
            }
            if let Some(author) = self.guaranteed.get_authors(round + 1).iter().next() {
                plan.copy_strong_edges(view, view.dag.get_first_version(round + 1, author)?);
                return Some(plan);
            }
        }
        None
    }

    /// Forgets the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.guaranteed.raise_floor(floor);
        self.rounds = self.rounds.split_off(&(floor + 1));
    }

    /// Guarantees what `f + 1` authors have an edge to, because one of them is honest. Stops
    /// sponsoring what has [`compute_min_referrer_count`] honest referrers, which vote for it.
    fn apply_edge_counts(&mut self, view: &View) {
        let committee = view.get_committee();
        let confirming_count = committee.get_max_faulty() + compute_min_referrer_count(committee);
        for (round, state) in self.rounds.iter_mut().rev() {
            let select = |authors: ServerSet, min_count: usize| -> ServerSet {
                authors.iter().filter(|it| state.referrers.count_column(*it) >= min_count).collect()
            };
            let authors = view.dag.get_authors(*round) - self.guaranteed.get_authors(*round);
            let shared = select(authors, committee.get_weak_quorum());
            let confirmed = select(state.exposed.first_versions, confirming_count);
            state.exposed.first_versions -= confirmed;
            if !shared.is_empty() {
                self.guaranteed.add_vertices(&view.dag, *round, shared);
            }
        }
    }

    fn start_plan(&self, view: &View, parent_round: Round) -> EdgePlan {
        let mut weights = vec![0; view.get_committee().get_size()];
        for (round, state) in &self.rounds {
            for (author, weight) in list_weights(view, *round, &state.exposed) {
                weights[author.as_usize()] += weight;
            }
        }
        EdgePlan {
            round: parent_round + 1,
            strong_parents: ServerSet::EMPTY,
            copied_group: None,
            twin_parents: Vec::new(),
            reached: self.guaranteed.clone(),
            weights,
        }
    }
}

/// The limit that edges would exceed.
enum Excess {
    /// That on the weight above the authors' equal shares.
    Share,
    /// That on the weight of any `f` authors.
    Total,
}

/// The edges of this server's next vertex so far, and the weight that they expose.
pub struct EdgePlan {
    pub round: Round,
    pub strong_parents: ServerSet,
    /// If set, the only edge group: the strong edges of another vertex of `round`.
    pub copied_group: Option<EdgeGroup>,
    /// The parents in `copied_group` that are not first versions.
    pub twin_parents: Vec<VertexId>,
    reached: Closure,
    /// The exposed weight of each author.
    weights: Vec<usize>,
}

impl EdgePlan {
    /// Adds edges to as many of the first versions of `authors` in `round` as the limits
    /// allow, and returns their authors. Guaranteed vertices always fit.
    pub fn limit_parents(&mut self, view: &View, round: Round, authors: ServerSet) -> ServerSet {
        if authors.is_empty() || self.try_add_edges(view, round, authors).is_ok() {
            return authors;
        }
        // Servers that choose in the same order expose the same vertices.
        let mut candidates: Vec<_> = authors.iter().map(|it| ServerSet::from_iter([it])).collect();
        candidates.sort_by_cached_key(|author| {
            let levels = self.reached.iter_additions(&view.dag, round, *author).take(2);
            let weights = levels.flat_map(|(round, nodes)| list_weights(view, round, &nodes));
            weights.map(|(_, weight)| weight).sum::<usize>()
        });
        let mut added = ServerSet::EMPTY;
        for author in candidates {
            match self.try_add_edges(view, round, author) {
                Ok(()) => added |= author,
                Err(Excess::Share) => {}
                Err(Excess::Total) => break,
            }
        }
        added
    }

    /// The next quorum must fit too, with all that its authors have exposed. So known twins, which
    /// stay exposed until the floor passes them, may fill half of the limit. Edges may put
    /// their authors above an equal share by a quarter of it in all.
    fn try_add_edges(
        &mut self,
        view: &View,
        round: Round,
        authors: ServerSet,
    ) -> Result<(), Excess> {
        let limit = view.timing.get_config().scale_twin_limit(compute_max_weight(view));
        let max_faulty = view.get_committee().get_max_faulty();
        let share = limit / max_faulty.max(1);
        let (mut weights, mut additions) = (self.weights.clone(), Vec::new());
        let (mut has_twin, mut exceeds_share) = (false, false);
        for (round, nodes) in self.reached.iter_additions(&view.dag, round, authors) {
            for (author, weight) in list_weights(view, round, &nodes) {
                weights[author.as_usize()] += weight;
                exceeds_share |= weights[author.as_usize()] > share && authors.contains(author);
            }
            has_twin |= !nodes.twins.is_empty();
            let excess = weights.iter().map(|weight| weight.saturating_sub(share));
            if exceeds_share && excess.sum::<usize>() > limit / 4 {
                return Err(Excess::Share);
            }
            if sum_largest(weights.clone(), max_faulty) > limit >> u8::from(has_twin) {
                return Err(Excess::Total);
            }
            additions.push((round, nodes));
        }
        additions.iter().for_each(|(round, nodes)| self.reached.insert_nodes(*round, nodes));
        self.weights = weights;
        Ok(())
    }

    /// An honest server that has skipped the previous round leaves it without an honest quorum, and
    /// this server's first versions need not be those that completed it.
    fn copy_strong_edges(&mut self, view: &View, vertex: &Vertex) {
        let group = vertex.edges[0].clone();
        let parents = view.dag.find_parents(&vertex.get_id(), 1).expect("they are above the floor");
        let is_twin = |id: &VertexId| view.dag.find_node(id).is_some_and(|it| it.0.version > 0);
        self.twin_parents = parents.into_iter().filter(is_twin).collect();
        self.strong_parents = group.parents;
        self.copied_group = Some(EdgeGroup { unacknowledged: group.parents, ..group });
    }
}

/// Returns the author and the weight of each of `nodes` that another server has signed.
fn list_weights(view: &View, round: Round, nodes: &NodeSet) -> Vec<(ServerIndex, usize)> {
    let keys = nodes.iter().filter(|key| key.author != view.context.own_index);
    let get_vertex = |key| &view.dag.get_referenced_round(round).get_node(key).vertex;
    keys.map(|key| (key.author, compute_weight(view, get_vertex(key)))).collect()
}

fn sum_largest(mut values: Vec<usize>, count: usize) -> usize {
    values.select_nth_unstable_by(count, |left, right| right.cmp(left)).0.iter().sum()
}
