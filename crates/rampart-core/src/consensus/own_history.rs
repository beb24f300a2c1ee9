//! The slots that this server's vertices reach, directly or through their ancestors. An edge to
//! such a slot makes no peer fetch anything that it would not fetch anyway.

use super::dag::Dag;
use rampart_types::{Round, ServerIndex, ServerSet};
use std::collections::BTreeMap;

/// The reached authors of each round. It follows first versions only, so it may be wrong about
/// equivocators, which affects only speed.
#[derive(Default)]
pub struct OwnHistory {
    rounds: BTreeMap<Round, ServerSet>,
    lowest_round: Round,
}

impl OwnHistory {
    /// Returns the reached authors of `round`.
    pub fn get_authors(&self, round: Round) -> ServerSet {
        self.rounds.get(&round).copied().unwrap_or_default()
    }

    /// Returns the lowest round that is kept.
    pub fn get_lowest_round(&self) -> Round {
        self.lowest_round
    }

    /// Forgets the rounds below `lowest_round`.
    pub fn prune_rounds(&mut self, lowest_round: Round) {
        self.rounds = self.rounds.split_off(&lowest_round);
        self.lowest_round = lowest_round;
    }

    /// Adds the vertices of `authors` in `round`, and their ancestors.
    pub fn add_vertices(&mut self, dag: &Dag, round: Round, authors: ServerSet) {
        let mut frontier = BTreeMap::from([(round, authors)]);
        while let Some((round, authors)) = frontier.pop_last()
            && round >= self.lowest_round
        {
            let reached = self.rounds.entry(round).or_default();
            let new_authors = authors - *reached;
            *reached |= new_authors;
            let vertices = new_authors.iter().filter_map(|it| dag.get_first_version(round, it));
            for group in vertices.flat_map(|vertex| &vertex.edges) {
                *frontier.entry(round - u64::from(group.depth)).or_default() |= group.parents;
            }
        }
    }
}

/// Returns those of `authors` whose vertex of `round` has an edge to one of `parents_by_round`.
pub fn find_children(
    dag: &Dag,
    round: Round,
    authors: ServerSet,
    parents_by_round: &BTreeMap<Round, ServerSet>,
) -> ServerSet {
    let is_child = |author: &ServerIndex| {
        let vertex = dag.get_first_version(round, *author);
        vertex.iter().flat_map(|vertex| &vertex.edges).any(|group| {
            let parents = parents_by_round.get(&(round - u64::from(group.depth)));
            parents.is_some_and(|parents| !(group.parents & *parents).is_empty())
        })
    };
    if parents_by_round.is_empty() {
        ServerSet::EMPTY
    } else {
        authors.iter().filter(is_child).collect()
    }
}
