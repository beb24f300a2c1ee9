//! Resolves an edge hash that does not match this server's first versions (V1).
//!
//! The request has a fingerprint of each first version, and the reply names the parents that differ.
//! The edge hash confirms the reply, so a false one has no effect.

use crate::consensus::dag::Dag;
use crate::protocol::ParentsRequest;
use rampart_types::{Digest, EdgeGroup, Round, ServerIndex, Vertex, VertexId, hash_parents};

/// Returns the edge group of `vertex` at `depth` with its round, if that is above the floor.
fn find_group<'a>(dag: &Dag, vertex: &'a Vertex, depth: u16) -> Option<(Round, &'a EdgeGroup)> {
    dag.get_live_groups(vertex).find(|(_, group)| group.depth == depth)
}

/// Returns the request for the group of `vertex` at `depth`, all of whose authors have a version.
pub fn build_request(dag: &Dag, vertex: &Vertex, depth: u16, salt: u64) -> Option<ParentsRequest> {
    let (round, group) = find_group(dag, vertex, depth)?;
    let digests = dag.get_round(round)?.collect_digests(&group.parents, &[]);
    Some(ParentsRequest::new(vertex.get_id(), depth, &digests, salt))
}

/// Returns the IDs of `differences`, if they make the group of `vertex` at `depth` match its hash.
pub fn verify_differences(
    dag: &Dag,
    vertex: &Vertex,
    depth: u16,
    differences: &[(ServerIndex, Digest)],
) -> Option<Vec<VertexId>> {
    let (round, group) = find_group(dag, vertex, depth)?;
    let ids: Vec<_> =
        differences.iter().map(|&(author, digest)| VertexId { round, author, digest }).collect();
    let is_valid = ids.is_sorted_by(|first, second| first.author < second.author)
        && ids.iter().all(|id| group.parents.contains(id.author))
        && hash_parents(&dag.get_round(round)?.collect_digests(&group.parents, &ids))
            == group.parents_digest;
    is_valid.then_some(ids)
}
