//! Queues requests, and selects those that a turn of the scheduler answers.

use super::{Lane, MAX_ANSWERED_REQUEST_COUNT, MAX_REQUEST_BYTES, Peer, UplinkScheduler};
use crate::Timestamp;
use crate::protocol::{ConsensusMessage, Message, TrafficClass};
use rampart_types::ServerIndex;

impl<P: Clone> UplinkScheduler<P> {
    /// Queues a `request` of `peer` whose encoding has `byte_count` bytes and whose reply has
    /// `class`. If the queue overflows, returns the refusal of the dropped request, which the
    /// driver pushes as [`TrafficClass::Repair`]. Until the next answer, further overflows are
    /// silent, or refusals could take the peer's whole share.
    pub fn push_request(
        &mut self,
        now: Timestamp,
        peer: ServerIndex,
        class: TrafficClass,
        request: Message,
        byte_count: usize,
    ) -> Option<Message> {
        if byte_count > MAX_REQUEST_BYTES {
            return None;
        }
        // A second copy would delay the next batches, and so cause further requests.
        if let Some(ConsensusMessage::BatchRequest { header, is_urgent: false }) =
            request.get_consensus_message()
            && self.peers[peer.as_usize()].lanes[Lane::OwnBatch as usize]
                .take_transit_record(header)
        {
            return None;
        }
        if let Some(request) = self.peers[peer.as_usize()].requests.push_request(class, request) {
            self.peers[peer.as_usize()].overflows.count_overflow(now);
            let is_first = !std::mem::replace(&mut self.peers[peer.as_usize()].has_refusal, true);
            return request.into_refusal().filter(|_| is_first);
        }
        self.schedule_reply(peer);
        None
    }

    /// Records that the replies of the last [`Turn::Answer`] for `peer` have been pushed.
    pub fn complete_answer(&mut self, peer: ServerIndex) {
        self.answered_peers.remove(peer);
        self.history_peers.remove(peer);
        self.schedule_reply(peer);
    }

    /// Returns the class that the next turn of `peer` answers. History waits for the ledger, and a
    /// spare request for own batches, among which the requested batch often is.
    pub(super) fn select_request_class(&self, peer: ServerIndex) -> Option<TrafficClass> {
        let state = &self.peers[peer.as_usize()];
        state.requests.select_class(|class| match class {
            TrafficClass::History => self.history_peers.len() < MAX_ANSWERED_REQUEST_COUNT,
            TrafficClass::Spare => !state.has_messages(Lane::OwnBatch),
            _ => true,
        })
    }

    /// Takes the requests of one turn. The turns of all requesters name about `n` vertices together,
    /// so that the onset of a flood cannot occupy consensus with replies that would only be queued.
    pub(super) fn pop_requests(&mut self, peer: ServerIndex, class: TrafficClass) -> Vec<Message> {
        self.answered_peers.insert(peer);
        let requester_count = self.reply_order.len() + self.answered_peers.len();
        let mut vertex_count =
            (self.peers.len() / requester_count).max(4 * MAX_ANSWERED_REQUEST_COUNT);
        let Peer { requests, has_refusal, .. } = &mut self.peers[peer.as_usize()];
        *has_refusal = false;
        let requests = requests.start_turn(class);
        if class == TrafficClass::History {
            self.history_peers.insert(peer);
        }
        let max_count = if class == TrafficClass::Repair { MAX_ANSWERED_REQUEST_COUNT } else { 1 };
        let mut turn = Vec::new();
        while turn.len() < max_count
            && vertex_count > 0
            && let Some(mut request) = requests.pop_front()
        {
            if let Some(remainder) = request.split_request(&mut vertex_count) {
                requests.push_front(remainder);
            }
            turn.push(request);
        }
        turn
    }
}
