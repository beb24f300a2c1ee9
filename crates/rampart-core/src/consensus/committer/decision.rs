//! The decision rules for one leader slot (C2 to C4).

use super::wave::Wave;
use crate::consensus::dag::{Dag, NodeKey, NodeSet};
use rampart_types::{Committee, Round, ServerIndex, ServerSet};
use std::collections::{BTreeMap, BTreeSet};

/// The outcome of a leader slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Commit(NodeKey),
    Skip,
}

/// The votes of one round's vertices on a leader slot.
pub struct Ballot<'a> {
    dag: &'a Dag,
    committee: Committee,
    voting_round: Round,
    /// In a short wave, the vertices with a strong edge to each version of the slot.
    supporters: BTreeMap<NodeKey, NodeSet>,
    /// The vertices that vote for each version of the slot.
    voters: BTreeMap<NodeKey, NodeSet>,
    /// The authors of the vertices that vote for no version.
    abstainers: ServerSet,
}

impl<'a> Ballot<'a> {
    /// Computes the votes on the slot of `leader` in `wave`, one round at a time.
    ///
    /// C2: a vertex inherits the vote of its lowest-numbered strong parent that has one, which
    /// equals a depth-first search in author order.
    pub fn compute(dag: &'a Dag, committee: Committee, wave: Wave, leader: ServerIndex) -> Self {
        let (round, voting_round) = (wave.round, wave.get_voting_round());
        let version_count =
            dag.get_round(round).map_or(0, |vertices| vertices.get_versions(leader).len());
        let mut voters = BTreeMap::<NodeKey, NodeSet>::new();
        for key in (0..version_count).map(|version| NodeKey { author: leader, version }) {
            voters.entry(key).or_default().insert(key);
        }
        let mut abstainers = ServerSet::EMPTY;
        let mut parent_voters = BTreeMap::new();
        for distance in 1..=voting_round.0 - round.0 {
            parent_voters = std::mem::take(&mut voters);
            abstainers = ServerSet::EMPTY;
            let Some(vertices) = dag.get_round(round + distance) else { continue };
            if parent_voters.len() <= 1 {
                let mut others = vertices.get_nodes();
                for (version, nodes) in &parent_voters {
                    let children = vertices.find_children(nodes, 1);
                    others = others.subtract(&children);
                    if !children.get_authors().is_empty() {
                        voters.insert(*version, children);
                    }
                }
                abstainers = others.get_authors();
                continue;
            }
            for (key, node) in vertices.iter() {
                let parents = node.get_strong_parents();
                let votes = parent_voters.iter().filter_map(|(version, voters)| {
                    Some((parents.get_common_authors(voters).iter().next()?, *version))
                });
                match votes.min() {
                    Some((_, version)) => voters.entry(version).or_default().insert(key),
                    None => _ = abstainers.insert(key.author),
                }
            }
        }
        let supporters = if wave.is_short() { parent_voters } else { BTreeMap::new() };
        Self { dag, committee, voting_round, supporters, voters, abstainers }
    }

    /// C3: commits on early certifiers or certifying vertices of `q` authors, and skips when `q`
    /// authors vote for no version. Votes for a twin are not abstentions, because other servers may
    /// commit the twin.
    pub fn try_direct_decide(&self) -> Option<Decision> {
        let quorum = self.committee.get_quorum();
        if self.abstainers.len() >= quorum {
            return Some(Decision::Skip);
        }
        let certifying_vertices = self.dag.get_round(self.voting_round + 1);
        let (version, _) = self.voters.iter().find(|(version, voters)| {
            self.find_early_certifiers(**version).get_authors().len() >= quorum
                || certifying_vertices.is_some_and(|vertices| {
                    vertices.find_children(voters, quorum).get_authors().len() >= quorum
                })
        })?;
        Some(Decision::Commit(*version))
    }

    /// C4: iterates over the versions that an anchor may still commit. Such a version has `q` voters
    /// or supporters, which is impossible once `q` authors have another vertex in each of those rounds.
    ///
    /// That evidence only grows, and the quorums of both rounds already give it for every version
    /// outside the DAG. So no later vertex adds a version, and a replay (R6) repeats every decision.
    pub fn iter_possible_versions(&self) -> impl Iterator<Item = NodeKey> {
        let quorum = self.committee.get_quorum();
        let select_versions = |round, nodes_by_version: &'_ BTreeMap<NodeKey, NodeSet>| {
            let nodes = self.dag.get_referenced_round(round).get_nodes();
            let is_possible = |voters| nodes.subtract(voters).get_authors().len() < quorum;
            nodes_by_version.iter().filter(|it| is_possible(it.1)).map(|it| *it.0).collect()
        };
        let voted: BTreeSet<_> = select_versions(self.voting_round, &self.voters);
        (&voted | &select_versions(self.voting_round - 1, &self.supporters)).into_iter()
    }

    /// C4: commits if the strong history of the committed `anchor` holds a certifying vertex, or
    /// else an early certifier.
    ///
    /// After a direct commit anywhere, every later vertex has such a strong parent, because two
    /// quorums share an honest author. After a direct skip, neither can exist. A certifying vertex
    /// takes precedence, because its twin can have an early certifier, but not `q` of them.
    pub fn decide_by_anchor(&self, anchor_round: Round, anchor: NodeKey) -> Decision {
        let certifying_round = self.voting_round + 1;
        let mut reached = NodeSet::default();
        reached.insert(anchor);
        for round in (certifying_round.0 + 1..=anchor_round.0).rev() {
            reached = self.collect_strong_parents(Round(round), &reached);
        }
        let vertices = self.dag.get_referenced_round(certifying_round);
        let certified = reached.iter().find_map(|key| {
            self.find_certified_version(&vertices.get_node(key).get_strong_parents())
        });
        let certified = certified.or_else(|| {
            let reached_voters = self.collect_strong_parents(certifying_round, &reached);
            self.voters.keys().copied().find(|version| {
                let early_certifiers = self.find_early_certifiers(*version);
                !early_certifiers.get_common_authors(&reached_voters).is_empty()
            })
        });
        certified.map_or(Decision::Skip, Decision::Commit)
    }

    fn collect_strong_parents(&self, round: Round, children: &NodeSet) -> NodeSet {
        let vertices = self.dag.get_referenced_round(round);
        let mut parents = NodeSet::default();
        for key in children.iter() {
            parents.extend(&vertices.get_node(key).get_strong_parents());
        }
        parents
    }

    /// Returns the voters for `version` that have `q` strong parents which support it. If one
    /// exists, every vertex of the voting round has a supporting parent, so none abstains.
    fn find_early_certifiers(&self, version: NodeKey) -> NodeSet {
        let (Some(supporters), Some(voters)) =
            (self.supporters.get(&version), self.voters.get(&version))
        else {
            return NodeSet::default();
        };
        let vertices = self.dag.get_referenced_round(self.voting_round);
        let children = vertices.find_children(supporters, self.committee.get_quorum());
        children.subtract(&children.subtract(voters))
    }

    /// Returns the version for which `q` of `parents` vote. At most one version of a slot is ever
    /// certified, because an honest author has one vertex in the voting round.
    fn find_certified_version(&self, parents: &NodeSet) -> Option<NodeKey> {
        let has_quorum =
            |voters| parents.get_common_authors(voters).len() >= self.committee.get_quorum();
        self.voters.iter().find(|(_, voters)| has_quorum(voters)).map(|(version, _)| *version)
    }
}
