//! Connects the meter of the downlink to the requests for vertices and batches (S2).

use super::Consensus;
use crate::consensus::common::ConsensusOutput;
use crate::link::{CpuState, PACKET_OVERHEAD_BYTES};
use crate::protocol::{ConsensusMessage, Message};
use rampart_types::ServerIndex;

impl Consensus {
    /// Limits the requests of this poll if the downlink is congested. A download always fills it.
    pub(super) fn limit_requests(&mut self) {
        let is_downloading = self.catch_up.get_target_index() > self.certifier.get_executed_index();
        // The replies for a returning or lagging server wait for its own threads, so more requests would delay them.
        let is_returning = self.follower_mode.was_recently_active(self.view.now)
            && (self.follower_mode.is_busy()
                || !self.may_propose()
                || self.network_round > self.view.get_base_round() + 1);
        let is_lagging = self.follower_mode.get_cpu_state(self.view.now) == CpuState::Lagging
            && self.network_round > self.view.get_base_round() + 1;
        let is_congested = is_downloading
            || is_returning
            || is_lagging
            || self.downlink.is_congested(self.view.now);
        self.view.peers.set_downlink_congested(is_congested);
    }

    pub(super) fn meter_message(&mut self, sender: ServerIndex, message: &ConsensusMessage) {
        let byte_count = match message {
            ConsensusMessage::Vertex(_) => self.estimate_vertex_wire_bytes(),
            ConsensusMessage::Batch(payload) => payload.0.len(),
            _ => return,
        };
        self.downlink.observe_data(sender, byte_count, self.view.now);
    }

    pub(super) fn meter_requests(&mut self, outputs: &[ConsensusOutput]) {
        for output in outputs {
            let ConsensusOutput::Send(envelope) = output else { continue };
            for message in &envelope.messages {
                let byte_count = match message {
                    Message::Consensus(ConsensusMessage::VerticesRequest { authors, .. }) => {
                        authors.len() * self.estimate_vertex_wire_bytes()
                    }
                    Message::Consensus(ConsensusMessage::BatchRequest { header, .. }) => {
                        header.size as usize
                    }
                    _ => continue,
                };
                for peer in envelope.recipients.iter() {
                    self.downlink.observe_request(peer, byte_count);
                }
            }
        }
    }

    /// Returns the size of a vertex with the headers of two packets: its own, and one for the small
    /// messages that are not metered. Vertices of a small committee otherwise fill a downlink
    /// while the meter stays below its limit.
    fn estimate_vertex_wire_bytes(&self) -> usize {
        self.effects.estimate_vertex_bytes() + 2 * PACKET_OVERHEAD_BYTES
    }
}
