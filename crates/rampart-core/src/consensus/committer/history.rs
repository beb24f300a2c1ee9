//! The committed history, and the batches that its acknowledgements order (B3).
//!
//! Everything here is a function of the committed leaders, the commit's round and the GC round.
//! A server that joins at a checkpoint therefore rebuilds it from the resume state.

use super::candidate_set::find_misses;
use crate::consensus::dag::{Dag, NodeKey, NodeSet, ServerMatrix};
use rampart_types::{
    BatchHeader, CommitRules, Federation, ResumeState, Round, ServerIndex, ServerSet,
};
use std::collections::BTreeMap;

/// A batch that a commit orders.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderedBatch {
    pub round: Round,
    pub author: ServerIndex,
    pub header: BatchHeader,
    /// At least one of these servers is honest and stores the batch.
    pub acknowledgers: ServerSet,
}

/// Who acknowledges the batches of one round.
#[derive(Default)]
struct Tally {
    /// A row for each acknowledger, and a column for the batch of each first version.
    first_versions: ServerMatrix,
    twins: BTreeMap<NodeKey, ServerSet>,
}

impl Tally {
    fn insert(&mut self, server_count: usize, acknowledger: ServerIndex, nodes: &NodeSet) {
        self.first_versions.insert(server_count, acknowledger, &nodes.first_versions);
        for key in &nodes.twins {
            self.twins.entry(*key).or_default().insert(acknowledger);
        }
    }

    /// Iterates over the twins and the first versions of `authors` that reach `threshold`, each with
    /// its acknowledgers.
    fn iter_eligible(
        &self,
        authors: ServerSet,
        threshold: usize,
    ) -> impl Iterator<Item = (NodeKey, ServerSet)> {
        let first_versions = (authors.iter())
            .filter(move |author| self.first_versions.count_column(*author) >= threshold)
            .map(|it| (NodeKey::for_first_version(it), self.first_versions.get_column(it)));
        let twins = (self.twins.iter())
            .filter(move |(_, acknowledgers)| acknowledgers.len() >= threshold)
            .map(|(key, acknowledgers)| (*key, *acknowledgers));
        first_versions.chain(twins)
    }
}

#[derive(Default)]
struct HistoryRound {
    members: NodeSet,
    /// The authors of which one version's batch is ordered.
    ordered: ServerSet,
    acknowledgements: Tally,
    /// The acknowledgements in deep edges (B6).
    endorsements: Tally,
}

/// The union of the committed leaders' causal histories above the GC round.
#[derive(Default)]
pub struct History {
    gc_round: Round,
    rounds: BTreeMap<Round, HistoryRound>,
}

impl History {
    /// Returns the round at or below which the next commit ignores everything.
    pub fn get_gc_round(&self) -> Round {
        self.gc_round
    }

    /// Forgets the rounds at or below `gc_round`.
    pub fn set_gc_round(&mut self, gc_round: Round) {
        self.gc_round = gc_round;
        self.rounds = self.rounds.split_off(&(gc_round + 1));
    }

    /// Returns the authors whose batch of `round` is ordered.
    pub fn get_ordered_authors(&self, round: Round) -> ServerSet {
        self.rounds.get(&round).map_or(ServerSet::EMPTY, |history| history.ordered)
    }

    /// Returns the highest round in which the history holds the first version of `author`.
    pub fn find_latest_round(&self, author: ServerIndex) -> Option<Round> {
        let mut rounds = self.rounds.iter().rev();
        rounds
            .find(|(_, history)| history.members.first_versions.contains(author))
            .map(|(round, _)| *round)
    }

    /// Adds the causal history of a committed leader and counts its acknowledgements. Returns the
    /// authors whose misses it proves (C7).
    pub fn add_leader(
        &mut self,
        dag: &Dag,
        federation: &Federation,
        round: Round,
        leader: NodeKey,
    ) -> ServerSet {
        let committee = federation.committee;
        let (server_count, mut misses) = (committee.get_size(), ServerSet::EMPTY);
        let mut frontier = BTreeMap::<Round, NodeSet>::new();
        frontier.entry(round).or_default().insert(leader);
        while let Some((round, reached)) = frontier.pop_last() {
            let members = &mut self.rounds.entry(round).or_default().members;
            let added = reached.subtract(members);
            members.extend(&added);
            misses |= find_misses(dag, committee, (self.gc_round, round), &added, members);
            let vertices = dag.get_referenced_round(round);
            for node in added.iter().map(|key| vertices.get_node(key)) {
                let gc_round = self.gc_round;
                for (parent_round, group) in
                    dag.get_live_groups(&node.vertex).filter(|(round, _)| *round > gc_round)
                {
                    let parents = node.get_parents(group);
                    frontier.entry(parent_round).or_default().extend(&parents);
                    let history = self.rounds.entry(parent_round).or_default();
                    let acknowledged = group.parents - group.unacknowledged - history.ordered;
                    let batch_authors = dag.get_referenced_round(parent_round).batch_authors;
                    let mut nodes = parents;
                    nodes.first_versions = nodes.first_versions & acknowledged & batch_authors;
                    nodes.twins.retain(|key| acknowledged.contains(key.author));
                    history.acknowledgements.insert(server_count, node.vertex.author, &nodes);
                    if federation.get_parameters().is_endorsement_depth(group.depth) {
                        history.endorsements.insert(server_count, node.vertex.author, &nodes);
                    }
                }
            }
        }
        misses
    }

    /// Marks and returns, in ascending round, the batches that a quorum acknowledges or that `f + 1`
    /// servers endorse. Either shows that `f + 1` honest servers hold the batch.
    pub fn order_batches(
        &mut self,
        federation: &Federation,
        dag: &Dag,
        state: &ResumeState,
    ) -> Vec<OrderedBatch> {
        let committee = federation.committee;
        let mut batches = Vec::new();
        for (&round, history) in &mut self.rounds {
            let is_old = round + federation.get_parameters().gc_depth / 2 <= state.round;
            let threshold = match state.rules {
                CommitRules::Legacy if is_old => committee.get_weak_quorum(),
                CommitRules::Legacy => committee.get_majority(),
                CommitRules::Current => committee.get_quorum(),
            };
            let vertices = dag.get_referenced_round(round);
            let authors = vertices.batch_authors - history.ordered;
            // An endorsed batch is old, so endorsements add nothing under the legacy rules.
            let mut eligible: Vec<_> = (history.acknowledgements.iter_eligible(authors, threshold))
                .chain(history.endorsements.iter_eligible(authors, committee.get_weak_quorum()))
                .map(|(key, acknowledgers)| (&vertices.get_node(key).vertex, acknowledgers))
                .collect();
            // Version numbers are local, so the lowest digest breaks a tie between twins.
            eligible.sort_by_key(|(vertex, _)| vertex.get_id());
            for (vertex, acknowledgers) in eligible {
                if let Some(header) = vertex.batch
                    && history.ordered.insert(vertex.author)
                {
                    batches.push(OrderedBatch {
                        round,
                        author: vertex.author,
                        header,
                        acknowledgers,
                    });
                }
            }
        }
        batches
    }
}
