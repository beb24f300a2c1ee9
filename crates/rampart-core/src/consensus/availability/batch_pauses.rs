//! Keeps live batches off the link of a server that is too far behind to use them (B1).

use crate::Timestamp;
use crate::consensus::common::{Effects, View};
use crate::consensus::synchronizer::PENDING_WINDOW_ROUNDS;
use crate::protocol::ConsensusMessage;
use rampart_types::{ServerIndex, ServerSet, Vertex};

/// This server's request for a pause, and those of its peers.
///
/// A pause affects only the server that asks for it, and that server can still fetch any batch.
#[derive(Default)]
pub struct BatchPauses {
    paused_peers: ServerSet,
    /// When this server last asked for a pause, while it needs one.
    requested_at: Option<Timestamp>,
}

impl BatchPauses {
    /// Returns the peers that get vertices without their batches.
    pub fn get_paused_peers(&self) -> ServerSet {
        self.paused_peers
    }

    /// Starts or ends the pause of `peer`.
    pub fn set_paused(&mut self, peer: ServerIndex, is_paused: bool) {
        match is_paused {
            true => _ = self.paused_peers.insert(peer),
            false => self.paused_peers.remove(peer),
        }
    }

    /// Ends the pause of the author of a recent `vertex`, because its request to resume may be lost.
    /// An older vertex is a reply.
    pub fn observe_vertex(&mut self, view: &View, vertex: &Vertex) {
        if vertex.round + PENDING_WINDOW_ROUNDS > view.get_base_round() {
            self.paused_peers.remove(vertex.author);
        }
    }

    /// Ends the pause of `peer`, which may have restarted, and repeats this server's request to it.
    pub fn handle_connection(&mut self, effects: &mut Effects, peer: ServerIndex) {
        self.paused_peers.remove(peer);
        if self.requested_at.is_some() {
            effects.send(peer, ConsensusMessage::PauseBatches { is_paused: true });
        }
    }

    /// Asks all peers for a pause once in each stall timeout while `needs_pause`, and
    /// ends the pause afterwards.
    pub fn send_requests(&mut self, view: &View, effects: &mut Effects, needs_pause: bool) {
        let (now, timeout) = (view.now, view.timing.get_stall_timeout());
        let is_due = match self.requested_at {
            Some(requested_at) => !needs_pause || now >= requested_at + timeout,
            None => needs_pause,
        };
        if is_due {
            self.requested_at = needs_pause.then_some(now);
            let message = ConsensusMessage::PauseBatches { is_paused: needs_pause };
            effects.multicast(view.peers.get_reachable(), vec![message]);
        }
    }
}
