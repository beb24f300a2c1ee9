//! Short descriptions of the versions that a vertex references (V1). They are only guesses, which
//! the hash of the edge group confirms, so a false one costs a digest list.

use super::twin_budget::compute_base_allowance;
use crate::consensus::dag::{Dag, Node};
use crate::protocol::ParentHint;
use rampart_types::{Committee, Digest, EdgeGroup, Round, ServerIndex, ServerSet, VertexId};
use std::collections::VecDeque;

/// The hints that are kept for each peer beyond those of one full reply.
const SPARE_HINT_COUNT: usize = 16;
/// The memory of a hint without its fingerprints, in fingerprints.
const HINT_OVERHEAD_COUNT: usize = size_of::<ParentHint>().div_ceil(size_of::<u32>());

/// Shortens `digest` to 32 bits. An author cannot make its twins collide, because `child` depends
/// on their digests.
pub fn compute_fingerprint(child: &VertexId, digest: &Digest) -> u32 {
    let read_word = |digest: &Digest| u64::from_le_bytes(std::array::from_fn(|it| digest.0[it]));
    (read_word(digest).wrapping_mul(read_word(&child.digest) | 1) >> 32) as u32
}

impl ParentHint {
    /// Describes the parents of `node` above the floor that are by `authors`.
    pub fn compute(dag: &Dag, node: &Node, authors: ServerSet) -> Self {
        let (vertex, mut fingerprints) = (node.vertex.get_id(), Vec::new());
        for (round, group) in dag.get_live_groups(&node.vertex) {
            let vertices = dag.get_referenced_round(round);
            let keys = node.iter_parents(group, authors);
            let digests = keys.map(|key| vertices.get_node(key).vertex.get_digest());
            fingerprints.extend(digests.map(|digest| compute_fingerprint(&vertex, digest)));
        }
        Self { vertex, authors, fingerprints }
    }

    /// Returns the twins that the hint names in `group`, whose parents are of `round`, or else the
    /// first author of which it names no accepted version.
    pub fn find_twins(
        &self,
        dag: &Dag,
        round: Round,
        group: &EdgeGroup,
    ) -> Result<Vec<VertexId>, ServerIndex> {
        let is_named = |node: &Node| {
            let fingerprint = compute_fingerprint(&self.vertex, node.vertex.get_digest());
            self.fingerprints.binary_search(&fingerprint).is_ok()
        };
        let (vertices, mut twins) = (dag.get_referenced_round(round), Vec::new());
        for author in (group.parents & self.authors).iter() {
            let versions = vertices.get_versions(author);
            let version = versions.iter().position(is_named).ok_or(author)?;
            twins.extend((version > 0).then(|| versions[version].vertex.get_id()));
        }
        Ok(twins)
    }

    fn get_cost(&self) -> usize {
        HINT_OVERHEAD_COUNT + self.fingerprints.len()
    }
}

/// The latest hints of each peer (P7).
pub struct TwinHints {
    hints: Vec<VecDeque<ParentHint>>,
    /// For each peer, the memory of its hints in fingerprints.
    costs: Vec<usize>,
    max_cost: usize,
}

impl TwinHints {
    /// Starts without hints.
    pub fn new(committee: Committee) -> Self {
        let server_count = committee.get_size();
        let max_cost = (compute_base_allowance(committee) + SPARE_HINT_COUNT)
            * (HINT_OVERHEAD_COUNT + committee.get_max_faulty());
        Self { hints: vec![VecDeque::new(); server_count], costs: vec![0; server_count], max_cost }
    }

    /// Keeps `hint`, and drops the oldest hints of `sender` that exceed its limit.
    pub fn insert(&mut self, sender: ServerIndex, mut hint: ParentHint) {
        if hint.get_cost() > self.max_cost {
            return;
        }
        let (hints, cost) =
            (&mut self.hints[sender.as_usize()], &mut self.costs[sender.as_usize()]);
        hint.fingerprints.sort_unstable();
        hint.fingerprints.shrink_to_fit();
        *cost += hint.get_cost();
        hints.push_back(hint);
        while let Some(oldest) = hints.pop_front_if(|_| *cost > self.max_cost) {
            *cost -= oldest.get_cost();
        }
    }

    /// Drops each peer's leading hints for vertices at or below `floor`.
    pub fn raise_floor(&mut self, floor: Round) {
        for (hints, cost) in self.hints.iter_mut().zip(&mut self.costs) {
            while let Some(oldest) = hints.pop_front_if(|hint| hint.vertex.round <= floor) {
                *cost -= oldest.get_cost();
            }
        }
    }

    /// Returns the latest hint of `sender` for the vertex `id`.
    pub fn find(&self, sender: ServerIndex, id: &VertexId) -> Option<&ParentHint> {
        self.hints[sender.as_usize()].iter().rfind(|hint| hint.vertex == *id)
    }
}
