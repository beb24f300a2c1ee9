//! Fetches many rounds of a chain of twins at a time (V6).
//!
//! An excluded author can give each server its own chain of versions, back to the floor. A quorum that
//! needs that author references all of those chains, and each twin names only the next one.

use super::fetcher::MAX_REQUESTED_VERSION_COUNT;
use crate::consensus::common::View;
use crate::consensus::dag::Dag;
use crate::protocol::ConsensusMessage;
use rampart_types::{Round, ServerSet, VertexId};
use std::collections::BTreeSet;

/// The twins whose ancestors have been requested. A lost reply only costs the round trips that it would save.
#[derive(Default)]
pub struct ChainRequests {
    ids: BTreeSet<VertexId>,
}

impl ChainRequests {
    /// Returns the request for the ancestors of the new ones among `twins`, which are of one round.
    ///
    /// It covers as many rounds as the chain has had below the base round, so at most half of a fetch is
    /// wasted. Each ancestor also needs a `ParentsRequest`, and those must fit the supplier's queue.
    pub fn take_request(&mut self, view: &View, twins: &[VertexId]) -> Option<ConsensusMessage> {
        let round = twins.first()?.round;
        let author_count = view.get_excluded().len().max(twins.len());
        let round_count = ((view.get_base_round() - round.0).0)
            .min((round - view.dag.get_floor().0 - 1).0)
            .min((MAX_REQUESTED_VERSION_COUNT / author_count) as u64)
            as u8;
        let is_new = |id: &VertexId| round_count > 0 && self.ids.insert(*id);
        let ids: Vec<_> = twins.iter().copied().filter(is_new).collect();
        (!ids.is_empty()).then_some(ConsensusMessage::ChainRequest { ids, round_count })
    }

    /// Forgets the rounds at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        self.ids.retain(|id| id.round > floor);
    }
}

/// Returns the ancestors that the authors of `ids` have signed, over up to `round_count` strong edges
/// between those authors. The nearest are first, and at most [`MAX_REQUESTED_VERSION_COUNT`] are returned.
pub fn list_chain(dag: &Dag, ids: &[VertexId], round_count: u8) -> Vec<VertexId> {
    let mut level: BTreeSet<_> = ids.iter().copied().take(MAX_REQUESTED_VERSION_COUNT).collect();
    level.retain(|id| dag.find_node(id).is_some());
    let authors: ServerSet = level.iter().map(|id| id.author).collect();
    let mut ancestors = Vec::new();
    for _ in 0..round_count {
        let parents = level.iter().filter_map(|id| dag.find_parents(id, 1)).flatten();
        let parents = parents.filter(|id| authors.contains(id.author)).collect::<BTreeSet<_>>();
        level = parents.into_iter().take(MAX_REQUESTED_VERSION_COUNT - ancestors.len()).collect();
        ancestors.extend(&level);
    }
    ancestors
}
