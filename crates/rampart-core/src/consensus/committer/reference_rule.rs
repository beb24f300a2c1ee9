//! The commit rule as `docs/protocol.md` states it, with explicit edges and no shortcut, for tests.

use crate::consensus::dag::{Dag, NodeKey};
use rampart_types::*;
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeSet;
use std::sync::Arc;

/// The longest distance from a slot to its voting round in the modelled waves.
const MAX_VOTE_DISTANCE: usize = 4;

/// The index of a vertex in [`ReferenceDag::nodes`].
pub type NodeIndex = usize;
/// The committed version of a slot, or `None` for a skip.
pub type Outcome = Option<NodeIndex>;

/// The slot of `author` in a wave of `length` rounds.
#[derive(Clone, Copy, Debug)]
pub struct Slot {
    pub round: u64,
    pub length: u64,
    pub author: usize,
}

impl Slot {
    pub fn get_voting_round(self) -> u64 {
        self.round + self.length - 2
    }
}

#[derive(Clone)]
pub struct ReferenceNode {
    pub vertex: Arc<Vertex>,
    /// In author order.
    pub strong_parents: Vec<NodeIndex>,
    weak_parents: Vec<NodeIndex>,
    /// Indexed by the distance to the slot's round, and then by its author.
    votes: Vec<Vec<Outcome>>,
}

/// Every vertex that any server has signed, parents first.
#[derive(Clone)]
pub struct ReferenceDag<'a> {
    pub federation: &'a Federation,
    pub nodes: Vec<ReferenceNode>,
}

impl ReferenceDag<'_> {
    pub fn get_author(&self, node: NodeIndex) -> usize {
        self.nodes[node].vertex.author.as_usize()
    }

    pub fn get_round(&self, node: NodeIndex) -> u64 {
        self.nodes[node].vertex.round.0
    }

    pub fn collect_round(&self, round: u64) -> Vec<NodeIndex> {
        (0..self.nodes.len()).filter(|node| self.get_round(*node) == round).collect()
    }

    /// Adds a vertex with random acknowledgements. `weak_parents` must be of one round.
    pub fn add_vertex(
        &mut self,
        random: &mut ChaCha8Rng,
        (round, author): (u64, usize),
        strong_parents: Vec<NodeIndex>,
        weak_parents: Vec<NodeIndex>,
    ) {
        let groups = [&strong_parents, &weak_parents].into_iter().filter(|nodes| !nodes.is_empty());
        let edges = groups.map(|nodes| self.build_group(random, round, nodes)).collect();
        let batch = BatchHeader::compute(&self.nodes.len().to_le_bytes());
        let day_certificate = DayCertificate {
            day: Day(random.random_range(0..3)),
            proof_digest: batch.digest,
            quorum: QuorumSignature { signers: vec![0], signature: BlsSignature([0; 48]) },
        };
        let body = VertexBody {
            round: Round(round),
            author: ServerIndex(author as u16),
            edges,
            suspected: ServerSet::EMPTY,
            batch: Some(batch),
            coin_share: SignatureShare([0; 96]),
            day_certificate: Some(Box::new(day_certificate)),
        };
        let vertex = Arc::new(Vertex::new(body, |_| Signature::default()));
        vertex.validate(self.federation).unwrap();
        let mut votes = vec![vec![None; self.federation.committee.get_size()]];
        votes[0][author] = Some(self.nodes.len());
        for distance in 0..MAX_VOTE_DISTANCE {
            let inherit_vote = |author: usize| {
                strong_parents.iter().find_map(|parent| self.nodes[*parent].votes[distance][author])
            };
            votes.push((0..votes[0].len()).map(inherit_vote).collect());
        }
        self.nodes.push(ReferenceNode { vertex, strong_parents, weak_parents, votes });
    }

    fn build_group(&self, random: &mut ChaCha8Rng, round: u64, nodes: &[NodeIndex]) -> EdgeGroup {
        let vertices = || nodes.iter().map(|node| &self.nodes[*node].vertex);
        let parents: ServerSet = vertices().map(|vertex| vertex.author).collect();
        let digests: Vec<_> = vertices().map(|vertex| vertex.get_digest().0).collect();
        EdgeGroup {
            depth: (round - self.get_round(nodes[0])) as u16,
            parents,
            unacknowledged: parents.iter().filter(|_| random.random_bool(0.3)).collect(),
            parents_digest: hash_parents(&digests),
        }
    }

    /// Returns all vertices in a random order with parents first. Some arrive `max_delay` rounds late.
    pub fn draw_arrival_order(&self, random: &mut ChaCha8Rng, max_delay: u64) -> Vec<NodeIndex> {
        let mut targets: Vec<_> = (0..self.nodes.len()).collect();
        targets.sort_by_cached_key(|node| {
            let delay_limit = if random.random_bool(0.5) { max_delay } else { 1 };
            100 * self.get_round(*node) + random.random_range(0..100 * delay_limit)
        });
        let (mut order, mut has_arrived) = (Vec::new(), vec![false; self.nodes.len()]);
        targets.reverse();
        while let Some(&node) = targets.last() {
            if let Some(parent) = self.iter_parents(node).find(|parent| !has_arrived[*parent]) {
                targets.push(parent);
            } else {
                targets.pop();
                if !std::mem::replace(&mut has_arrived[node], true) {
                    order.push(node);
                }
            }
        }
        order
    }

    fn iter_parents(&self, node: NodeIndex) -> impl Iterator<Item = NodeIndex> {
        self.nodes[node].strong_parents.iter().chain(&self.nodes[node].weak_parents).copied()
    }

    /// Adds `node` to a server's `dag`, which must hold its parents above the floor.
    pub fn insert_node(&self, dag: &mut Dag, node: NodeIndex) -> NodeKey {
        let parents: Vec<_> =
            self.iter_parents(node).map(|parent| self.nodes[parent].vertex.get_id()).collect();
        dag.insert(self.nodes[node].vertex.clone(), &parents)
    }

    /// C2: returns the version of `slot` that `node` reaches first.
    pub fn get_vote(&self, node: NodeIndex, slot: Slot) -> Outcome {
        self.nodes[node].votes[(self.get_round(node) - slot.round) as usize][slot.author]
    }

    /// Returns the vote of a vertex with the strong `parents`.
    pub fn inherit_vote(&self, parents: &[NodeIndex], slot: Slot) -> Outcome {
        parents.iter().find_map(|parent| self.get_vote(*parent, slot))
    }

    /// Returns the version that `q` of `parents` support or vote for.
    pub fn find_quorum_version(&self, parents: &[NodeIndex], slot: Slot) -> Outcome {
        self.find_quorum_value(parents, |parent| self.get_vote(parent, slot))
    }

    /// Returns the version that a voter with the strong `parents` certifies early.
    pub fn find_early_version(&self, parents: &[NodeIndex], slot: Slot) -> Outcome {
        let vote = self.inherit_vote(parents, slot);
        self.find_quorum_version(parents, slot).filter(|it| slot.length == 4 && vote == Some(*it))
    }

    fn find_quorum_value<T: Copy + PartialEq>(
        &self,
        nodes: &[NodeIndex],
        get_value: impl Fn(NodeIndex) -> Option<T>,
    ) -> Option<T> {
        let values: Vec<_> =
            nodes.iter().filter_map(|node| Some((get_value(*node)?, *node))).collect();
        values.iter().map(|(value, _)| *value).find(|value| {
            let matching = values.iter().filter(|(other, _)| other == value);
            let authors: ServerSet =
                matching.map(|(_, node)| self.nodes[*node].vertex.author).collect();
            authors.len() >= self.federation.committee.get_quorum()
        })
    }

    /// C3: returns the decision of a server that holds the vertices of `view`.
    pub fn decide_directly(&self, view: &[NodeIndex], slot: Slot) -> Option<Outcome> {
        let select_round = |round: u64| -> Vec<_> {
            view.iter().copied().filter(|node| self.get_round(*node) == round).collect()
        };
        let voters = select_round(slot.get_voting_round());
        let get_parents = |node: NodeIndex| &self.nodes[node].strong_parents;
        let skip = self
            .find_quorum_value(&voters, |node| self.get_vote(node, slot).is_none().then_some(None));
        let early_commit = self
            .find_quorum_value(&voters, |node| self.find_early_version(get_parents(node), slot));
        let commit = self.find_quorum_value(&select_round(slot.get_voting_round() + 1), |node| {
            self.find_quorum_version(get_parents(node), slot)
        });
        skip.or(early_commit.or(commit).map(Some))
    }

    /// C4: returns the decision that `anchor` implies.
    pub fn decide_by_anchor(&self, anchor: NodeIndex, slot: Slot) -> Outcome {
        let find_version = |round: u64, classify: fn(&Self, &[NodeIndex], Slot) -> Outcome| {
            let reached = self.collect_strong_history(anchor, round);
            reached.iter().find_map(|node| classify(self, &self.nodes[*node].strong_parents, slot))
        };
        find_version(slot.get_voting_round() + 1, Self::find_quorum_version)
            .or_else(|| find_version(slot.get_voting_round(), Self::find_early_version))
    }

    /// C7: adds what `leaders` reach above `gc_round` to `history`, and returns the authors whose
    /// misses the added vertices prove.
    pub fn extend_history(
        &self,
        history: &mut BTreeSet<NodeIndex>,
        leaders: &[NodeIndex],
        gc_round: u64,
    ) -> ServerSet {
        let (mut stack, mut misses) = (leaders.to_vec(), ServerSet::EMPTY);
        while let Some(node) = stack.pop() {
            let (round, author) = (self.get_round(node), self.nodes[node].vertex.author);
            if round <= gc_round || history.contains(&node) {
                continue;
            }
            if history
                .iter()
                .any(|it| self.get_round(*it) == round && self.nodes[*it].vertex.author == author)
            {
                misses.insert(author);
            }
            let is_unvoted = |author: &ServerIndex| {
                round > gc_round + 2 && self.nodes[node].votes[2][author.as_usize()].is_none()
            };
            misses |= self.federation.committee.iter().filter(is_unvoted).collect();
            history.insert(node);
            stack.extend(self.iter_parents(node));
        }
        misses
    }

    /// Returns the vertices of `round` that `node` reaches over strong edges.
    pub fn collect_strong_history(&self, node: NodeIndex, round: u64) -> BTreeSet<NodeIndex> {
        let mut reached = BTreeSet::from([node]);
        for _ in round..self.get_round(node) {
            reached =
                reached.iter().flat_map(|it| self.nodes[*it].strong_parents.clone()).collect();
        }
        reached
    }
}

/// Multiplies `seed_count` by the variable `RAMPART_SEARCH_SCALE`, for a longer search.
pub fn scale_seed_count(seed_count: u64) -> u64 {
    seed_count * std::env::var("RAMPART_SEARCH_SCALE").map_or(1, |scale| scale.parse().unwrap())
}
