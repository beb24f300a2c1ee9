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

    /// Iterates in descending round over the vertices that edges to the first versions of `authors`
    /// in `round` would add.
    pub fn iter_additions<'a>(
        &'a self,
        dag: &'a Dag,
        round: Round,
        authors: ServerSet,
    ) -> impl Iterator<Item = (Round, NodeSet)> + 'a {
        let roots = NodeSet { first_versions: authors, ..NodeSet::default() };
        let mut frontier = BTreeMap::from([(round, roots)]);
        let levels = std::iter::from_fn(move || {
            let (round, nodes) = frontier.pop_last()?;
            let (vertices, nodes) = (dag.get_round(round)?, self.find_unreached(round, nodes));
            for node in nodes.iter().map(|key| vertices.get_node(key)) {
                for (parent_round, group) in dag.get_live_groups(&node.vertex) {
                    node.add_parents_to(group, frontier.entry(parent_round).or_default());
                }
            }
            Some((round, nodes))
        });
        levels.filter(|(_, nodes)| nodes.get_count() > 0)
    }

    /// Adds the first versions of `authors` in `round`, and their ancestors.
    pub fn add_vertices(&mut self, dag: &Dag, round: Round, authors: ServerSet) {
        for (round, nodes) in self.iter_additions(dag, round, authors).collect::<Vec<_>>() {
            self.rounds.entry(round).or_default().extend(&nodes);
        }
    }

    /// Forgets the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.rounds = self.rounds.split_off(&(floor + 1));
    }
}
