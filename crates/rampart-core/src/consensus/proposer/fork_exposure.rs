//! Finds the vertices that would add equivocators' vertices to this server's history (V8).
//!
//! Peers drop an equivocator's vertices. They fetch a chain of them at up to two round trips a link,
//! and every vertex that builds on the chain waits for that.

use super::own_history::OwnHistory;
use crate::consensus::common::Environment;
use crate::consensus::dag::{Node, NodeSet};
use rampart_types::{Round, ServerSet};
use std::collections::BTreeMap;

/// The length from which a chain is *long*. An honest server adds only a shorter one by itself, in
/// the rounds before it has the proof.
const LONG_CHAIN_LINK_COUNT: usize = 4;

/// The vertices outside the own history that reach a chain of equivocators' vertices outside it.
#[derive(Default)]
pub struct ForkExposure {
    /// Element `i` holds the vertices whose longest chain has more than `i` links.
    rounds: BTreeMap<Round, [NodeSet; LONG_CHAIN_LINK_COUNT]>,
}

impl ForkExposure {
    /// Examines the rounds from the floor to the quorum round. A chain therefore stops counting
    /// once the floor has passed it.
    pub fn compute(environment: &Environment, history: &OwnHistory) -> Self {
        let (dag, excluded) = (&environment.view.dag, environment.get_excluded());
        let mut exposure = Self::default();
        if excluded.is_empty() {
            return exposure;
        }
        for round in (dag.get_floor().0 + 1..=dag.get_quorum_round().0).map(Round) {
            let Some(vertices) = dag.get_round(round) else { continue };
            let unreached = history.find_unreached(round, vertices.get_nodes());
            if exposure.rounds.is_empty() && (unreached.get_authors() & excluded).is_empty() {
                continue;
            }
            for key in unreached.iter() {
                let link_count = exposure.count_parent_links(environment, vertices.get_node(key))
                    + usize::from(excluded.contains(key.author));
                if link_count > 0 {
                    let levels = exposure.rounds.entry(round).or_default();
                    levels.iter_mut().take(link_count).for_each(|nodes| nodes.insert(key));
                }
            }
        }
        exposure
    }

    /// Returns the authors whose first version of `round` reaches any chain.
    pub fn get_exposed(&self, round: Round) -> ServerSet {
        self.rounds.get(&round).map(|[nodes, ..]| nodes.first_versions).unwrap_or_default()
    }

    /// Returns the authors whose first version of `round` reaches a long chain.
    pub fn get_deeply_exposed(&self, round: Round) -> ServerSet {
        self.rounds.get(&round).map(|[.., nodes]| nodes.first_versions).unwrap_or_default()
    }

    fn count_parent_links(&self, environment: &Environment, node: &Node) -> usize {
        let counts =
            environment.view.dag.get_live_groups(&node.vertex).filter_map(|(round, group)| {
                Some(
                    self.rounds
                        .get(&round)?
                        .partition_point(|nodes| node.has_parents_in(group, nodes, 1)),
                )
            });
        counts.max().unwrap_or_default()
    }
}
