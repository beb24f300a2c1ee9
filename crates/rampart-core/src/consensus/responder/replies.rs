//! Builds the replies to a request. The uplink scheduler decides when a request gets here (S1).

use crate::consensus::attestation::Attestations;
use crate::consensus::availability::Availability;
use crate::consensus::checkpoint::Certifier;
use crate::consensus::common::{Effects, View};
use crate::consensus::synchronizer::answer_vertex_request;
use crate::protocol::{ConsensusMessage, Payload};
use rampart_types::ServerIndex;

/// Sends `peer` the replies to `request`.
pub fn answer_request(
    view: &View,
    effects: &mut Effects,
    batches: &Availability,
    certifier: &Certifier,
    attestations: &Attestations,
    peer: ServerIndex,
    request: &ConsensusMessage,
) {
    let Some(class) = request.get_reply_class() else { return };
    let replies = match request {
        ConsensusMessage::BatchRequest { header, .. } => {
            let payload = batches.get_payload(header).cloned().map(Payload);
            payload.map(ConsensusMessage::Batch).into_iter().collect()
        }
        ConsensusMessage::CertificateRequest { certified_index } => {
            certifier.build_reply(*certified_index)
        }
        _ => {
            let is_pruned = answer_vertex_request(view, effects, peer, request)
                || attestations.answer_request(view, effects, peer, request);
            let certificate = certifier.get_highest().filter(|_| is_pruned).cloned();
            certificate.map(Box::new).map(ConsensusMessage::Certificate).into_iter().collect()
        }
    };
    effects.send_replies(peer, class, replies);
}
