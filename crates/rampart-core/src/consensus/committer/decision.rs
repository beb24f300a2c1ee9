//! The decision rules for one leader slot (C2 to C4).

use super::wave::Wave;
use crate::consensus::dag::{Dag, NodeKey, NodeSet};
use rampart_types::{Committee, Round, ServerIndex, ServerSet};
use std::collections::BTreeMap;

/// The outcome of a leader slot.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Decision {
    Commit(NodeKey),
    Skip,
}

/// Returns the version for which every vertex of the round after `round` votes, whatever its edges.
/// That holds if `voters` name one version and the other vertices of `round` are no quorum.
fn find_inherited_vote(
    dag: &Dag,
    committee: Committee,
    round: Round,
    voters: &BTreeMap<NodeKey, NodeSet>,
) -> Option<NodeKey> {
    let (version, nodes) = voters.first_key_value().filter(|_| voters.len() == 1)?;
    let other_count = dag.get_round(round)?.get_node_count() - nodes.first_versions.len();
    (other_count < committee.get_quorum()).then_some(*version)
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
            if !vertices.has_twins()
                && let Some(version) =
                    find_inherited_vote(dag, committee, round + (distance - 1), &parent_voters)
            {
                voters.entry(version).or_default().first_versions = vertices.authors;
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
    /// authors vote for no version. Votes for a twin are not abstentions, because other servers may commit the twin.
    pub fn try_direct_decide(&self) -> Option<Decision> {
        let quorum = self.committee.get_quorum();
        if self.abstainers.len() >= quorum {
            return Some(Decision::Skip);
        }
        for (version, voters) in &self.voters {
            let early_certifiers = voters.iter().filter(|key| self.certifies_early(*key, *version));
            if early_certifiers.map(|key| key.author).collect::<ServerSet>().len() >= quorum {
                return Some(Decision::Commit(*version));
            }
        }
        let certifying_vertices = self.dag.get_round(self.voting_round + 1)?;
        // Every vertex has a quorum of strong parents, so unanimous votes need no edge to be read.
        if let Some((version, _)) = self.voters.first_key_value()
            && self.voters.len() == 1
            && self.abstainers.is_empty()
        {
            let has_quorum = certifying_vertices.authors.len() >= quorum;
            return has_quorum.then_some(Decision::Commit(*version));
        }
        let mut certifiers = BTreeMap::<NodeKey, ServerSet>::new();
        for (key, node) in certifying_vertices.iter() {
            if let Some(version) = self.find_certified_version(&node.get_strong_parents()) {
                certifiers.entry(version).or_default().insert(key.author);
            }
        }
        let (version, _) = certifiers.into_iter().find(|(_, authors)| authors.len() >= quorum)?;
        Some(Decision::Commit(version))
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
            self.voters.iter().find_map(|(version, voters)| {
                let unreached = voters.subtract(&reached_voters);
                let reached = voters.subtract(&unreached);
                reached.iter().any(|key| self.certifies_early(key, *version)).then_some(*version)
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

    /// Returns whether `q` strong parents of `voter`, which votes for `version`, support `version`.
    /// Every vertex of the voting round then has a supporting parent, so none abstains.
    fn certifies_early(&self, voter: NodeKey, version: NodeKey) -> bool {
        self.supporters.get(&version).is_some_and(|supporters| {
            let node = self.dag.get_referenced_round(self.voting_round).get_node(voter);
            let common_authors = node.get_strong_parents().get_common_authors(supporters);
            common_authors.len() >= self.committee.get_quorum()
        })
    }

    /// Returns the version for which `q` of `parents` vote. At most one version of a slot is ever
    /// certified, because an honest author has one vertex in the voting round.
    fn find_certified_version(&self, parents: &NodeSet) -> Option<NodeKey> {
        let has_quorum =
            |voters| parents.get_common_authors(voters).len() >= self.committee.get_quorum();
        self.voters.iter().find(|(_, voters)| has_quorum(voters)).map(|(version, _)| *version)
    }
}
