//! A set of accepted vertices that holds all ancestors of its members.

use super::{Dag, NodeKey, NodeSet};
use rampart_types::{Committee, Round, ServerSet};
use std::collections::BTreeMap;

/// The reached vertices of each round above the DAG's floor.
#[derive(Clone, Default)]
pub struct Closure {
    rounds: BTreeMap<Round, NodeSet>,
}

impl Closure {
    /// Returns whether the vertex `key` of `round` is reached.
    pub fn contains(&self, round: Round, key: NodeKey) -> bool {
        self.rounds.get(&round).is_some_and(|nodes| nodes.contains(key))
    }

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
            self.insert_nodes(round, &nodes);
        }
    }

    /// Adds one item of [`Self::iter_additions`]. The caller adds all the others too.
    pub fn insert_nodes(&mut self, round: Round, nodes: &NodeSet) {
        self.rounds.entry(round).or_default().extend(nodes);
    }

    /// Returns a DAG with the floor of `dag` and only the reached vertices.
    pub fn build_dag(&self, dag: &Dag, committee: Committee) -> Dag {
        let mut result = Dag::new(committee);
        result.raise_floor(dag.get_floor(), dag.get_floor());
        let get_node = |round, key| dag.get_referenced_round(round).get_node(key);
        for (round, nodes) in &self.rounds {
            for node in nodes.iter().map(|key| get_node(*round, key)) {
                let twin_parents = dag.get_live_groups(&node.vertex).flat_map(|(round, group)| {
                    let keys = node.get_parents(group).twins.into_iter();
                    keys.map(move |key| get_node(round, key).vertex.get_id())
                });
                result.insert(node.vertex.clone(), &twin_parents.collect::<Vec<_>>());
            }
        }
        result
    }

    /// Forgets the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.rounds = self.rounds.split_off(&(floor + 1));
    }
}
