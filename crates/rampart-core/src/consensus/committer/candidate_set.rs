//! Puts the authors whose slots have lately lacked a vote last in a commit's short wave (C7).
//!
//! A slot with split votes waits for an anchor, and all later commits wait for it.

#[cfg(test)]
mod tests;

use crate::consensus::dag::{Dag, NodeSet};
use rampart_types::{Committee, Round, ServerSet};

/// Returns the authors whose *miss* the `added` vertices of `round` prove. `members` is the committed
/// history of `round`, with `added`. Nothing at or below `gc_round` is read.
pub fn find_misses(
    dag: &Dag,
    committee: Committee,
    (gc_round, round): (Round, Round),
    added: &NodeSet,
    members: &NodeSet,
) -> ServerSet {
    // Twins split the votes without an abstention.
    let mut seen_authors = members.first_versions;
    let twin_authors = members.twins.iter().map(|key| key.author);
    let equivocators: ServerSet = twin_authors.filter(|it| !seen_authors.insert(*it)).collect();
    let mut misses = equivocators & added.get_authors();
    if round > gc_round + 2 {
        misses |= find_unvoted_slots(dag, committee, round, added);
    }
    misses
}

/// Returns the authors of the slots of `round - 2` for which one of `voters` does not vote.
fn find_unvoted_slots(
    dag: &Dag,
    committee: Committee,
    round: Round,
    voters: &NodeSet,
) -> ServerSet {
    let (vertices, parent_vertices) =
        (dag.get_referenced_round(round), dag.get_referenced_round(round - 1));
    let remove_supported = |mut slots: ServerSet, parents: &NodeSet| {
        let mut keys = parents.iter();
        while !slots.is_empty()
            && let Some(key) = keys.next()
        {
            slots -= parent_vertices.get_strong_parents(key).get_authors();
        }
        slots
    };
    let parent_sets: Vec<_> =
        voters.iter().map(|voter| vertices.get_strong_parents(voter)).collect();
    // The voters share most parents, which are read once.
    let first_versions = parent_sets.iter().map(|it| it.first_versions).reduce(|a, b| a & b);
    let Some(first_versions) = first_versions else { return ServerSet::EMPTY };
    let shared_parents = NodeSet { first_versions, ..NodeSet::default() };
    let slots = remove_supported(committee.to_set(), &shared_parents);
    if slots.is_empty() {
        return slots;
    }
    parent_sets.iter().fold(ServerSet::EMPTY, |unvoted, parents| {
        unvoted | remove_supported(slots - unvoted, &parents.subtract(&shared_parents))
    })
}

/// Returns the demoted authors after a commit with `misses`. A majority always remains: the earlier
/// misses are forgotten when it would not.
pub fn add_misses(
    committee: Committee,
    demoted_authors: ServerSet,
    misses: ServerSet,
) -> ServerSet {
    let max_count = committee.get_size() - committee.get_majority();
    let choices = [demoted_authors | misses, misses];
    choices.into_iter().find(|authors| authors.len() <= max_count).unwrap_or(demoted_authors)
}
