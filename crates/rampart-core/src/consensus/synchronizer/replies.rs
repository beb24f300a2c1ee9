//! Answers requests for vertices and for their parents (V6).

use super::chains::list_chain;
use super::fetcher::MAX_REQUESTED_VERSION_COUNT;
use crate::consensus::common::{Effects, View};
use crate::protocol::{ConsensusMessage, TrafficClass};
use rampart_types::{ServerIndex, Vertex};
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
            send_vertices(
                effects,
                peer,
                ids.iter().filter_map(|id| Some(&dag.find_node(id)?.1.vertex)),
            );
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
    let mut byte_count = 0;
    let fits_reply = |vertex: &&Arc<Vertex>| {
        byte_count += borsh::object_length(vertex).unwrap_or_default();
        byte_count <= MAX_REPLY_BYTES
    };
    effects.send_vertices(peer, vertices.take_while(fits_reply));
}
