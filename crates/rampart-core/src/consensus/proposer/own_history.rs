//! The vertices that this server's own vertices reach, directly or through their ancestors. An edge
//! to one of them makes no peer fetch anything that it would not fetch anyway.

use crate::consensus::dag::{Dag, NodeSet};
use rampart_types::{Round, ServerSet};
use std::collections::BTreeMap;

/// The reached vertices of each round above the DAG's floor.
#[derive(Default)]
pub struct OwnHistory {
    rounds: BTreeMap<Round, NodeSet>,
}

impl OwnHistory {
    /// Returns the authors whose first version of `round` is reached.
    pub fn get_authors(&self, round: Round) -> ServerSet {
        self.rounds.get(&round).map(|nodes| nodes.first_versions).unwrap_or_default()
    }

    /// Returns those of `nodes`, which are of `round`, that are not reached.
    pub fn find_unreached(&self, round: Round, nodes: NodeSet) -> NodeSet {
        self.rounds.get(&round).map(|reached| nodes.subtract(reached)).unwrap_or(nodes)
    }

    /// Adds the first versions of `authors` in `round`, and their ancestors.
    pub fn add_vertices(&mut self, dag: &Dag, round: Round, authors: ServerSet) {
        self.rounds.retain(|round, _| *round > dag.get_floor());
        let nodes = NodeSet { first_versions: authors, ..NodeSet::default() };
        let mut frontier = BTreeMap::from([(round, nodes)]);
        while let Some((round, nodes)) = frontier.pop_last()
            && let Some(vertices) = dag.get_round(round).filter(|_| round > dag.get_floor())
        {
            let new_nodes = self.find_unreached(round, nodes);
            for node in new_nodes.iter().map(|key| vertices.get_node(key)) {
                for (parent_round, group) in dag.get_live_groups(&node.vertex) {
                    frontier.entry(parent_round).or_default().extend(&node.get_parents(group));
                }
            }
            self.rounds.entry(round).or_default().extend(&new_nodes);
        }
    }
}
