//! Connects the start-up handshake (R2) and the suspension before an epoch (R6).

use super::Consensus;
use crate::protocol::{ConsensusMessage, RecoveryReply};
use rampart_types::ServerIndex;

impl Consensus {
    /// Declares, before the first input, that the disk is a copy. The server then signs only after
    /// replies of all peers, or of `q - 1` that are signing. `f + 1` of them must be no
    /// unconfirmed copies.
    pub fn mark_disk_as_copy(&mut self) {
        self.recovery.mark_disk_as_copy();
    }

    /// Returns whether the state of this server's disk lets it handle `message`.
    pub(super) fn can_handle(&self, message: &ConsensusMessage) -> bool {
        use ConsensusMessage::{Certificate, CertificateRequest, DiskLost, LinkRate};
        !self.recovery.is_suspended()
            || matches!(
                message,
                Certificate(_) | CertificateRequest { .. } | DiskLost | LinkRate { .. }
            )
    }

    pub(super) fn handle_recovery_reply(&mut self, sender: ServerIndex, reply: RecoveryReply) {
        if !self.recovery.expects_reply(sender, reply.nonce) {
            return;
        }
        let (view, effects) = (&mut self.view, &mut self.effects);
        let known_vertex = view.authors.get_latest_vertex(view.context.own_index);
        if let Some(vertex) = &reply.latest_vertex {
            let is_valid = known_vertex == Some(vertex)
                || (vertex.author == view.context.own_index
                    && view.context.verifier.find_invalid_vertices(&[vertex]).is_empty());
            if !is_valid {
                return view.peers.ban(sender, &"forged vertex in a recovery reply", view.now);
            }
            view.authors.observe_vertex(vertex);
            self.recovery.check_own_vertex(view, effects, vertex.get_id());
        }
        self.recovery.add_report(sender, &reply);
    }
}
