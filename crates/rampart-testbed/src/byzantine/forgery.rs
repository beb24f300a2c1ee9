//! The false and superfluous consensus messages of liars.

use super::{Behaviour, LiarPlan, archive::Archive};
use rampart_core::link::MAX_BATCH_REQUEST_COUNT;
use rampart_core::protocol::{ConsensusMessage, HandshakeState, Payload, RecoveryReply};
use rampart_types::{
    BatchHeader, CommitCertificate, CommitIndex, Digest, EdgeGroup, Round, ServerIndex, Vertex,
    VertexBody,
};
use std::sync::Arc;

/// A round or index that no federation reaches.
const HUGE_NUMBER: u64 = 1 << 60;
/// The earlier rounds that a flooding liar requests in each round.
const FLOODED_ROUND_COUNT: u64 = 8;

/// Returns the extra messages that go to all honest servers with the liar's `vertex`.
pub(super) fn build_round_messages(
    plan: &LiarPlan,
    archive: &Archive,
    vertex: &Vertex,
) -> Vec<ConsensusMessage> {
    let number = plan.derive_number(vertex.round.0);
    let mut messages = Vec::new();
    if plan.has_behaviour(Behaviour::FutureVertices) {
        let gc_depth = plan.context.federation.get_parameters().gc_depth;
        let distance = [3, gc_depth, 4 * gc_depth, 100_000, HUGE_NUMBER][number % 5];
        let future = invent_vertex(plan, vertex.author, vertex.round + distance);
        let mut invented_id = future.get_id();
        invented_id.author = plan.honest.iter().next().unwrap_or_default();
        messages.push(ConsensusMessage::Tips(vec![future.get_id(), invented_id]));
        messages.push(ConsensusMessage::Vertex(future));
    }
    if plan.has_behaviour(Behaviour::FalseReports) {
        let slots = (0..4).map(|it| (vertex.round + it - 1, plan.context.federation.members));
        messages.push(ConsensusMessage::Held(slots.collect()));
    }
    if plan.has_behaviour(Behaviour::Replay) {
        messages
            .extend([number, number >> 8].into_iter().filter_map(|n| archive.choose_message(n)));
    }
    if plan.is_withholding(Behaviour::Flood, vertex.round) {
        let max_bytes = plan.context.federation.get_max_batch_bytes();
        if let Some(payload) = archive.fill_payload(number >> 8, max_bytes) {
            let events = Payload(payload);
            messages.push(ConsensusMessage::Batch(events.clone()));
            messages.push(ConsensusMessage::Forward {
                forward_id: vertex.round.0,
                age_ms: u16::MAX,
                events,
            });
        }
    } else if plan.is_withholding(Behaviour::FloodWithinRules, vertex.round) {
        let max_bytes = plan.context.federation.get_author_bytes_per_round() / 3;
        let events = archive.fill_payload(number >> 8, max_bytes).map(Payload);
        let forward_id = vertex.round.0;
        messages.extend(events.map(|events| ConsensusMessage::Forward {
            forward_id,
            age_ms: u16::MAX,
            events,
        }));
    }
    if plan.is_flooding() && plan.has_behaviour(Behaviour::RequestLargeBatches) {
        let request = archive.find_largest_payload().map(|bytes| ConsensusMessage::BatchRequest {
            header: BatchHeader::compute(bytes),
            is_urgent: true,
        });
        messages.extend(request.into_iter().cycle().take(MAX_BATCH_REQUEST_COUNT));
    } else if plan.is_flooding() {
        for depth in 1..=FLOODED_ROUND_COUNT {
            let authors = Box::new(plan.context.federation.members);
            messages
                .push(ConsensusMessage::VerticesRequest { round: vertex.round - depth, authors });
            let payload = archive.choose_payload(number + depth as usize);
            messages.extend(payload.map(|bytes| ConsensusMessage::BatchRequest {
                header: BatchHeader::compute(&bytes),
                is_urgent: true,
            }));
        }
        messages.push(ConsensusMessage::CertificateRequest { certified_index: CommitIndex(0) });
        messages.push(ConsensusMessage::RecoveryRequest { nonce: number as u64 });
    }
    messages
}

/// Returns a valid vertex whose parents do not exist. Its signature is valid only if the liar is
/// its `author`.
pub(super) fn invent_vertex(plan: &LiarPlan, author: ServerIndex, round: Round) -> Arc<Vertex> {
    let group = EdgeGroup {
        depth: 1,
        parents: plan.context.federation.members,
        unacknowledged: Default::default(),
        parents_digest: Digest::compute_blake3(&round.0.to_le_bytes()),
    };
    let body = VertexBody {
        round,
        author,
        edges: vec![group],
        suspected: Default::default(),
        batch: None,
        coin_share: Default::default(),
        day_certificate: None,
    };
    Arc::new(Vertex::new(body, |digest| plan.context.signer.sign_vertex(digest)))
}

/// Returns a false answer to the recovery request of `requester`.
pub(super) fn build_recovery_reply(
    plan: &LiarPlan,
    archive: &Archive,
    requester: ServerIndex,
    nonce: u64,
) -> ConsensusMessage {
    let oldest_vertex = archive.first_vertices.get(&requester).cloned();
    let (round, latest_vertex) = match plan.derive_number(nonce) % 5 {
        0 => (Round(HUGE_NUMBER), oldest_vertex),
        1 => (Round(0), oldest_vertex),
        2 => (Round(0), None),
        3 => (Round(HUGE_NUMBER), Some(invent_vertex(plan, requester, Round(HUGE_NUMBER)))),
        _ => (Round(0), Some(invent_vertex(plan, plan.context.own_index, Round(HUGE_NUMBER)))),
    };
    ConsensusMessage::RecoveryReply(RecoveryReply {
        nonce,
        round,
        latest_vertex,
        sender_state: HandshakeState::Signing,
    })
}

/// Returns the latest certificate after [`inflate_certificate`]. Its recipient bans the sender.
pub(super) fn forge_certificate(archive: &Archive) -> Option<ConsensusMessage> {
    let mut certificate = archive.certificate.clone()?;
    inflate_certificate(&mut certificate);
    Some(ConsensusMessage::Certificate(certificate))
}

/// Makes `certificate` claim a huge log, without a valid signature.
pub(super) fn inflate_certificate(certificate: &mut CommitCertificate) {
    let checkpoint = &mut certificate.checkpoint;
    checkpoint.commit_index = checkpoint.commit_index + 1_000_000;
    checkpoint.log_size = checkpoint.log_size + 1_000_000_000;
}
