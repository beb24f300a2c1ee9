//! The committed history, and the batches that its acknowledgements order (B3).
//!
//! Everything here is a function of the committed leaders, the commit's round and the GC round.
//! A server that joins at a checkpoint therefore rebuilds it from the resume state.

use super::candidate_set::find_misses;
use crate::consensus::dag::{Dag, NodeKey, NodeSet, ServerMatrix};
use rampart_types::{BatchHeader, Committee, Federation, Round, ServerIndex, ServerSet};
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

#[derive(Default)]
struct HistoryRound {
    members: NodeSet,
    /// The authors of which one version's batch is ordered.
    ordered: ServerSet,
    /// A row for each acknowledger, and a column for the batch of each first version.
    first_acknowledgers: ServerMatrix,
    twin_acknowledgers: BTreeMap<NodeKey, ServerSet>,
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
        committee: Committee,
        round: Round,
        leader: NodeKey,
    ) -> ServerSet {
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
                    let authors = parents.first_versions & acknowledged & batch_authors;
                    history.first_acknowledgers.insert(server_count, node.vertex.author, &authors);
                    for key in
                        parents.twins.into_iter().filter(|key| acknowledged.contains(key.author))
                    {
                        history
                            .twin_acknowledgers
                            .entry(key)
                            .or_default()
                            .insert(node.vertex.author);
                    }
                }
            }
        }
        misses
    }

    /// Marks and returns, in ascending round, the batches that have enough acknowledgements at a
    /// commit of `commit_round`.
    ///
    /// A majority suffices at once. An old batch needs `f + 1`, so that liars who acknowledge
    /// nothing cannot stop the log together with slow honest servers.
    pub fn order_batches(
        &mut self,
        federation: &Federation,
        dag: &Dag,
        commit_round: Round,
    ) -> Vec<OrderedBatch> {
        let committee = federation.committee;
        let mut batches = Vec::new();
        for (&round, history) in &mut self.rounds {
            let is_old = round + federation.get_parameters().gc_depth / 2 <= commit_round;
            let threshold =
                if is_old { committee.get_weak_quorum() } else { committee.get_majority() };
            let vertices = dag.get_referenced_round(round);
            let matrix = &history.first_acknowledgers;
            let first_versions = (vertices.batch_authors - history.ordered)
                .iter()
                .filter(|author| matrix.count_column(*author) >= threshold)
                .map(|it| (NodeKey::for_first_version(it), matrix.get_column(it)));
            let twins = (history.twin_acknowledgers.iter())
                .filter(|(_, acknowledgers)| acknowledgers.len() >= threshold)
                .map(|(key, acknowledgers)| (*key, *acknowledgers));
            let mut eligible: Vec<_> = first_versions
                .chain(twins)
                .map(|(key, acknowledgers)| (&vertices.get_node(key).vertex, acknowledgers))
                .collect();
            // Version numbers are local, so the lowest digest breaks a tie between twins.
            eligible.sort_unstable_by_key(|(vertex, _)| vertex.get_id());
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
