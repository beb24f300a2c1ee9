//! Resolves an edge hash that does not match the versions that this server assumes (V1).
//!
//! The request has a fingerprint of each assumed version, and the reply names the parents that differ.
//! The edge hash confirms the reply, so a false one has no effect.

use super::pending::PendingSet;
use crate::consensus::common::View;
use crate::consensus::dag::Dag;
use crate::protocol::ParentsRequest;
use rampart_types::{Digest, EdgeGroup, Round, ServerIndex, Vertex, VertexId, hash_parents};

/// The number of a round's twins up to which a server hashes all their combinations.
const MAX_CANDIDATE_TWIN_COUNT: usize = 3;

/// Returns the accepted twins of `round`, unless they exceed [`MAX_CANDIDATE_TWIN_COUNT`].
pub fn list_candidate_twins(dag: &Dag, round: Round) -> Vec<VertexId> {
    let Some(vertices) = dag.get_round(round) else { return Vec::new() };
    if !(1..=MAX_CANDIDATE_TWIN_COUNT)
        .contains(&(vertices.get_node_count() - vertices.authors.len()))
    {
        return Vec::new();
    }
    vertices
        .get_nodes()
        .twins
        .into_iter()
        .map(|key| vertices.get_node(key).vertex.get_id())
        .collect()
}

/// Returns the accepted twins that make `group` match its hash, if there are few in its `round`. The
/// nearest peer's reply then resolves all vertices with the same twins as parents (F1).
pub fn match_accepted_twins(dag: &Dag, round: Round, group: &EdgeGroup) -> Option<Vec<VertexId>> {
    let mut twins = list_candidate_twins(dag, round);
    twins.retain(|id| group.parents.contains(id.author));
    let select_twins = |mask: usize| -> Vec<_> {
        (0..twins.len()).filter(|index| mask >> index & 1 == 1).map(|index| twins[index]).collect()
    };
    // A set with two versions of one author hashes like an earlier one, so it is never the result.
    (1..1 << twins.len()).map(select_twins).find(|ids| dag.matches_hash(round, group, ids))
}

/// Returns the edge group of `vertex` at `depth` with its round, if that is above the floor.
fn find_group<'a>(dag: &Dag, vertex: &'a Vertex, depth: u16) -> Option<(Round, &'a EdgeGroup)> {
    dag.get_live_groups(vertex).find(|(_, group)| group.depth == depth)
}

/// Returns for each parent in `group` its first version, or else a pending one, or else a zero digest.
fn assume_parents(
    dag: &Dag,
    pending_set: &PendingSet,
    (round, group): (Round, &EdgeGroup),
) -> Vec<VertexId> {
    let assume_parent = |author| {
        let find_pending = || Some(&pending_set.find_version(round, author)?.vertex);
        let vertex = dag.get_first_version(round, author).or_else(find_pending);
        VertexId { round, author, digest: vertex.map(|it| *it.get_digest()).unwrap_or_default() }
    };
    group.parents.iter().map(assume_parent).collect()
}

fn list_digests(ids: &[VertexId]) -> Vec<[u8; 32]> {
    ids.iter().map(|id| id.digest.0).collect()
}

/// Returns the request for the group of `vertex` at `depth`.
pub fn build_request(
    view: &View,
    pending_set: &PendingSet,
    vertex: &Vertex,
    depth: u16,
    salt: u64,
) -> Option<ParentsRequest> {
    let parents = assume_parents(&view.dag, pending_set, find_group(&view.dag, vertex, depth)?);
    Some(ParentsRequest::new(vertex.get_id(), depth, &list_digests(&parents), salt))
}

/// If `differences` make the group of `vertex` at `depth` match its hash, returns its parents that
/// may not be first versions: those differences, and the pending versions of excluded authors.
pub fn verify_differences(
    view: &View,
    pending_set: &PendingSet,
    vertex: &Vertex,
    depth: u16,
    differences: &[(ServerIndex, Digest)],
) -> Option<Vec<VertexId>> {
    let (round, group) = find_group(&view.dag, vertex, depth)?;
    let mut parents = assume_parents(&view.dag, pending_set, (round, group));
    let mut authors = view.get_excluded() - view.dag.get_authors(round);
    for (author, digest) in differences {
        let index = parents.binary_search_by_key(author, |id| id.author).ok()?;
        parents[index].digest = *digest;
        authors.insert(*author);
    }
    let is_valid = hash_parents(&list_digests(&parents)) == group.parents_digest;
    parents.retain(|id| authors.contains(id.author));
    is_valid.then_some(parents)
}
