//! A set of accepted vertices that holds all ancestors of its members.

use super::{Dag, DagRound, NodeKey, NodeSet};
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
        // Element `i` has the vertices of `round - i` to which the added ones have edges.
        let (mut frontier, mut next_index) = (vec![roots], 0);
        // A level's edges are read only if the caller continues.
        let mut last_level: Option<(&DagRound, NodeSet)> = None;
        std::iter::from_fn(move || {
            if let Some((vertices, nodes)) = last_level.take() {
                for node in nodes.iter().map(|key| vertices.get_node(key)) {
                    for (parent_round, group) in dag.get_live_groups(&node.vertex) {
                        let index = (round.0 - parent_round.0) as usize;
                        if index >= frontier.len() {
                            frontier.resize_with(index + 1, NodeSet::default);
                        }
                        node.add_parents_to(group, &mut frontier[index]);
                    }
                }
            }
            loop {
                let (round, parents) = (round - next_index as u64, frontier.get_mut(next_index)?);
                next_index += 1;
                if parents.is_empty() {
                    continue;
                }
                let nodes = self.find_unreached(round, std::mem::take(parents));
                if !nodes.is_empty() {
                    last_level = Some((dag.get_round(round)?, nodes.clone()));
                    return Some((round, nodes));
                }
            }
        })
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
