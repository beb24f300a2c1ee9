//! Builds the replies to a request. The uplink scheduler decides when a request gets here (S1).

use crate::consensus::availability::Availability;
use crate::consensus::checkpoint::Certifier;
use crate::consensus::common::Environment;
use crate::consensus::synchronizer::list_proofs;
use crate::protocol::{ConsensusMessage, Payload};
use rampart_types::{Round, ServerIndex, Vertex};
use std::sync::Arc;

/// The size that budgets assume for a vertex.
pub const NOMINAL_VERTEX_BYTES: usize = 700;
/// The size that budgets assume for a request and for a small reply.
const NOMINAL_MESSAGE_BYTES: usize = 128;

/// The limit of what this server may show of its own vertices.
pub struct Responder {
    /// Own vertices above this round are not durable yet, and must not leave the process (V5).
    pub durable_own_round: Round,
}

impl Responder {
    /// Sends the replies to `request`, and returns their size.
    pub fn answer_request(
        &self,
        environment: &mut Environment,
        batches: &Availability,
        certifier: &Certifier,
        peer: ServerIndex,
        request: &ConsensusMessage,
    ) -> usize {
        let Some(class) = request.get_reply_class() else { return 0 };
        let max_bytes = compute_max_burst_bytes(environment);
        let replies = self.build_replies(environment, batches, certifier, request, max_bytes);
        let byte_count = replies.iter().map(estimate_size).sum();
        environment.effects.send_replies(peer, class, replies);
        byte_count
    }

    fn build_replies(
        &self,
        environment: &Environment,
        batches: &Availability,
        certifier: &Certifier,
        request: &ConsensusMessage,
        balance: usize,
    ) -> Vec<ConsensusMessage> {
        let dag = &environment.view.dag;
        let to_reply = |vertex: &Arc<Vertex>| {
            let is_durable = vertex.author != environment.view.context.own_index
                || vertex.round <= self.durable_own_round;
            is_durable.then(|| ConsensusMessage::Vertex(vertex.clone()))
        };
        // V3: a peer that needs a round at or below the floor gets the certificate that passed it.
        let add_certificate =
            |round: Round, is_complete: bool, mut replies: Vec<ConsensusMessage>| {
                if !is_complete && round <= dag.get_floor() {
                    replies.extend(
                        certifier.get_highest().map(|highest| {
                            ConsensusMessage::Certificate(Box::new(highest.clone()))
                        }),
                    );
                }
                replies
            };
        match request {
            ConsensusMessage::VerticesRequest { round, authors } => {
                let held = **authors & dag.get_authors(*round);
                let replies = held
                    .iter()
                    .filter_map(|author| to_reply(dag.get_first_version(*round, author)?));
                add_certificate(*round, held == **authors, replies.collect())
            }
            ConsensusMessage::VersionRequest(id) => {
                let reply = dag.find_node(id).and_then(|(_, node)| to_reply(&node.vertex));
                add_certificate(id.round, reply.is_some(), reply.into_iter().collect())
            }
            &ConsensusMessage::ParentsRequest { vertex, depth } => {
                let reply = dag
                    .get_parent_digests(&vertex, depth)
                    .map(|digests| ConsensusMessage::Parents { vertex, depth, digests });
                add_certificate(
                    vertex.round - u64::from(depth),
                    reply.is_some(),
                    reply.into_iter().collect(),
                )
            }
            ConsensusMessage::AncestryRequest(request) => {
                request.build_replies(dag, environment.get_committee(), balance, to_reply)
            }
            ConsensusMessage::ProofsRequest { excluded } => list_proofs(environment, excluded),
            ConsensusMessage::BatchRequest { header, .. } => batches
                .get_payload(header)
                .map(|bytes| ConsensusMessage::Batch(Payload(bytes.clone())))
                .into_iter()
                .collect(),
            ConsensusMessage::CertificateRequest { certified_index } => {
                certifier.build_reply(*certified_index)
            }
            _ => Vec::new(),
        }
    }
}

/// Returns the size of a whole round of vertices.
fn compute_max_burst_bytes(environment: &Environment) -> usize {
    let federation = &environment.view.context.federation;
    (federation.committee.get_size() + 64) * NOMINAL_VERTEX_BYTES
}

/// Returns the bytes that a budget is charged for `reply`.
pub fn estimate_size(reply: &ConsensusMessage) -> usize {
    match reply {
        ConsensusMessage::Batch(payload) => payload.0.len(),
        ConsensusMessage::Parents { digests, .. } => digests.as_flattened().len(),
        // A vertex of a small committee is a third of nominal, and a faulty author's many times more.
        ConsensusMessage::Vertex(_)
        | ConsensusMessage::ParentHint(_)
        | ConsensusMessage::Equivocation(_)
        | ConsensusMessage::RecoveryReply { .. } => {
            borsh::object_length(reply).unwrap_or(NOMINAL_VERTEX_BYTES)
        }
        _ => NOMINAL_MESSAGE_BYTES,
    }
}
