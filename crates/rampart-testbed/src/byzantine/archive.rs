//! What a liar remembers of honest traffic, in order to replay or alter it.

use bytes::Bytes;
use rampart_core::protocol::ConsensusMessage;
use rampart_types::{
    CommitCertificate, DayCertificate, EVENT_OVERHEAD_BYTES, Event, ServerIndex, Vertex,
};
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

const MAX_PAYLOAD_COUNT: usize = 32;
const MAX_MESSAGE_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Archive {
    /// The oldest known vertex of each author.
    pub first_vertices: BTreeMap<ServerIndex, Arc<Vertex>>,
    pub certificate: Option<Box<CommitCertificate>>,
    pub day_certificate: Option<Box<DayCertificate>>,
    /// The latest honest batches, oldest first.
    payloads: VecDeque<Bytes>,
    /// Slot `k` holds a message that is about `2^(k / 4)` messages old.
    messages: Vec<ConsensusMessage>,
    message_count: u64,
}

impl Archive {
    /// Records a message of an honest server.
    pub fn observe_message(&mut self, message: &ConsensusMessage) {
        match message {
            ConsensusMessage::Vertex(vertex) => {
                self.first_vertices.entry(vertex.author).or_insert_with(|| vertex.clone());
            }
            ConsensusMessage::Batch(payload) => {
                if self.payloads.len() == MAX_PAYLOAD_COUNT {
                    self.payloads.pop_front();
                }
                self.payloads.push_back(payload.0.clone());
            }
            _ => {}
        }
        self.message_count += 1;
        let level = self.message_count.trailing_zeros() as usize;
        let slot =
            (4 * level + (self.message_count >> (level + 1)) as usize % 4) % MAX_MESSAGE_COUNT;
        match self.messages.get_mut(slot) {
            Some(stored) => *stored = message.clone(),
            None => self.messages.push(message.clone()),
        }
    }

    /// Returns an earlier message, chosen by `number`.
    pub fn choose_message(&self, number: usize) -> Option<ConsensusMessage> {
        self.messages.get(number.checked_rem(self.messages.len())?).cloned()
    }

    /// Returns an earlier batch, chosen by `number`.
    pub fn choose_payload(&self, number: usize) -> Option<Bytes> {
        self.payloads.get(number.checked_rem(self.payloads.len())?).cloned()
    }

    /// Returns the largest of the recent batches.
    pub fn find_largest_payload(&self) -> Option<&Bytes> {
        self.payloads.iter().max_by_key(|payload| payload.len())
    }

    /// Repeats earlier events up to `max_bytes`. Their signatures are valid, so receivers must
    /// verify and store all of them.
    pub fn fill_payload(&self, number: usize, max_bytes: usize) -> Option<Bytes> {
        let payload = self.choose_payload(number)?;
        let mut filled = payload.repeat(max_bytes / payload.len().max(1));
        let event = &payload[..Event::get_encoded_length(&payload).ok()?];
        filled.extend(event.repeat((max_bytes - filled.len()) / event.len()));
        (!filled.is_empty()).then(|| filled.into())
    }

    /// Returns an earlier batch with one altered byte: in a version, a signature or a body.
    pub fn forge_payload(&self, number: usize) -> Option<Bytes> {
        let mut payload = self.choose_payload(number)?.to_vec();
        let last_index = payload.len().checked_sub(1)?;
        let index = [0, EVENT_OVERHEAD_BYTES - 40, last_index][number / MAX_PAYLOAD_COUNT % 3];
        *payload.get_mut(index)? ^= 1;
        Some(payload.into())
    }
}
