//! Answers the requests of [`super::Attestations`].

use super::Attestations;
use super::walk::list_parent_digests;
use crate::consensus::common::{Effects, View};
use crate::protocol::{Attestation, ConsensusMessage, TrafficClass};
use rampart_types::{ServerIndex, VertexId};

impl Attestations {
    /// Sends `peer` the reply to `request`. Returns whether `peer` needs the certificate instead,
    /// because its floor is lower.
    pub fn answer_request(
        &self,
        view: &View,
        effects: &mut Effects,
        peer: ServerIndex,
        request: &ConsensusMessage,
    ) -> bool {
        let reply = match request {
            ConsensusMessage::AttestationRequest { floor, .. }
            | ConsensusMessage::AncestryRequest { floor, .. }
                if *floor < view.dag.get_floor() =>
            {
                return true;
            }
            ConsensusMessage::AttestationRequest { ids, .. } => {
                let attestations =
                    ids.iter().filter_map(|id| self.attest_vertex(view, effects, id));
                let (floor, votes) = (view.dag.get_floor(), attestations.collect());
                Some(ConsensusMessage::Attestations { floor, votes })
            }
            ConsensusMessage::AncestryRequest { floor, id } => {
                let node = view.dag.find_node(id).filter(|_| !effects.is_volatile(id));
                node.and_then(|(_, node)| {
                    let parent_digests = list_parent_digests(&view.dag, &node.vertex, *floor)?;
                    Some(ConsensusMessage::Ancestry { vertex: node.vertex.clone(), parent_digests })
                })
            }
            _ => None,
        };
        effects.send_replies(peer, TrafficClass::Repair, reply.into_iter().collect());
        false
    }

    /// Returns this server's vote on `id`, if it has accepted that vertex. Peers rely on the flags
    /// after a restart, so they are set only while no record waits for its fsync.
    fn attest_vertex(&self, view: &View, effects: &Effects, id: &VertexId) -> Option<Attestation> {
        let (key, _) = view.dag.find_node(id)?;
        let is_durable = !effects.has_unfinished_write();
        Some(Attestation {
            id: *id,
            is_ready: is_durable && self.ready.contains(id.round, key),
            is_parent: is_durable && self.exposure.is_own_parent(id.round, key),
            is_exposed: is_durable && self.exposure.is_exposed(id.round, key),
        })
    }
}
