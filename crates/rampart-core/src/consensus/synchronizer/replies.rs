//! Answers requests for vertices and for their parents (V6).

use super::chains::list_chain;
use super::fetcher::MAX_REQUESTED_VERSION_COUNT;
use crate::consensus::common::{Effects, View};
use crate::protocol::{ConsensusMessage, TrafficClass};
use borsh::BorshSerialize;
use rampart_types::{ServerIndex, Vertex, VertexId};
use std::sync::Arc;

/// The size of a reply at which further vertices are omitted. The next request names them again.
const MAX_REPLY_BYTES: usize = 256 << 10;
/// The limit on the twins that a reply holds beside their IDs (F1). A server asks the author of each
/// child, so without it `2f` replies could each hold the same `f` twins.
const MAX_ATTACHED_TWIN_COUNT: usize = 4;

/// Sends `peer` the vertices that `request` asks for. Returns whether one is missing that the floor
/// has passed, so that `peer` needs the certificate instead (V3).
pub fn answer_vertex_request(
    view: &View,
    effects: &mut Effects,
    peer: ServerIndex,
    request: &ConsensusMessage,
) -> bool {
    let (dag, floor) = (&view.dag, view.dag.get_floor());
    match request {
        ConsensusMessage::VerticesRequest { round, authors } => {
            let vertices = authors.iter().filter_map(|it| dag.get_first_version(*round, it));
            send_vertices(effects, peer, vertices);
            *round <= floor && !authors.is_subset(&dag.get_authors(*round))
        }
        ConsensusMessage::VersionsRequest(ids) => {
            let mut ids = ids.iter().take(MAX_REQUESTED_VERSION_COUNT);
            let vertices = ids.clone().filter_map(|id| Some(&dag.find_node(id)?.1.vertex));
            send_vertices(effects, peer, vertices);
            ids.any(|id| id.round <= floor && dag.find_node(id).is_none())
        }
        ConsensusMessage::ChainRequest { ids, round_count } => {
            let ids = list_chain(view, ids, *round_count);
            let build_replies = |id: &VertexId| {
                let vertex =
                    dag.find_node(id).filter(|_| !effects.is_volatile(id))?.1.vertex.clone();
                let parents = name_excluded_parents(view, id).into_iter();
                Some(parents.chain([ConsensusMessage::Vertex(vertex)]).collect::<Vec<_>>())
            };
            let replies: Vec<_> = limit_bytes(ids.iter().filter_map(build_replies)).collect();
            // In ascending order, no vertex makes `peer` request the parents that follow it.
            let replies = replies.into_iter().rev().flatten().collect();
            effects.send_replies(peer, TrafficClass::Repair, replies);
            false
        }
        ConsensusMessage::ParentsRequest(request) => {
            let Some(parents) = dag.find_parents(&request.vertex, request.depth) else {
                return request.vertex.round - u64::from(request.depth) <= floor;
            };
            let differences = request.find_differences(parents);
            let mut replies = vec![request.build_reply(&differences)];
            if differences.len() <= MAX_ATTACHED_TWIN_COUNT {
                let durable = differences.iter().filter(|id| !effects.is_volatile(id));
                let twins = durable.filter_map(|id| Some(dag.find_node(id)?.1.vertex.clone()));
                replies.extend(twins.map(ConsensusMessage::Vertex));
            }
            effects.send_replies(peer, TrafficClass::Repair, replies);
            false
        }
        ConsensusMessage::VersionCheck(check) => {
            let twins = check.find_twins(|author| dag.get_first_version(check.round, author));
            send_vertices(effects, peer, twins);
            false
        }
        _ => false,
    }
}

fn send_vertices<'a>(
    effects: &mut Effects,
    peer: ServerIndex,
    vertices: impl Iterator<Item = &'a Arc<Vertex>>,
) {
    effects.send_vertices(peer, limit_bytes(vertices));
}

/// Ends `items` at [`MAX_REPLY_BYTES`].
fn limit_bytes<T: BorshSerialize>(items: impl Iterator<Item = T>) -> impl Iterator<Item = T> {
    let mut byte_count = 0;
    items.take_while(move |item| {
        byte_count += borsh::object_length(item).unwrap_or_default();
        byte_count <= MAX_REPLY_BYTES
    })
}

/// Returns the message that saves the recipient of an excluded author's vertex `id` its `ParentsRequest`:
/// the strong parents that can be twins.
fn name_excluded_parents(view: &View, id: &VertexId) -> Option<ConsensusMessage> {
    let excluded = view.get_excluded();
    let id = Some(*id).filter(|id| {
        excluded.contains(id.author) && id.round > view.authors.get_exclusion_start(id.author)
    })?;
    let parents = view.dag.find_parents(&id, 1)?.into_iter();
    let differences =
        parents.filter(|it| excluded.contains(it.author)).map(|it| (it.author, it.digest));
    Some(ConsensusMessage::Parents { vertex: id, depth: 1, differences: differences.collect() })
}
