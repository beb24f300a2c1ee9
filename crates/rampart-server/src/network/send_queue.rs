//! The messages that wait for one peer's socket.

use super::frame::{FrameKind, MAX_PAYLOAD_BYTES, write_frame};
use bytes::{Buf, Bytes};
use rampart_core::Timestamp;
use rampart_core::protocol::Message;
use rampart_types::encode;
use std::{collections::VecDeque, time::Duration};

/// Each of a peer's queues takes another message while it holds less than this.
const GUARANTEED_QUEUE_BYTES: usize = 256 << 10;
/// The limit of the priority queue while all queues together are below [`SHARED_QUEUE_BYTES`].
const MAX_PRIORITY_QUEUE_BYTES: usize = 4 << 20;
/// The limit of the bulk queue and of the history queue while all queues together are below
/// [`SHARED_QUEUE_BYTES`].
pub(super) const MAX_BULK_QUEUE_BYTES: usize = 32 << 20;
/// Counts a shared buffer once for each peer, so the memory in use is lower.
const SHARED_QUEUE_BYTES: usize = 192 << 20;
/// Queues with an older message share only half of [`SHARED_QUEUE_BYTES`], so that frozen peers
/// leave room for the replies to a peer that catches up.
const MAX_DRAINING_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// The memory that a queued message occupies beside its encoding.
const MESSAGE_OVERHEAD_BYTES: usize = 96;
/// The length of the queues that a drained link keeps allocated.
const RETAINED_QUEUE_CAPACITY: usize = 4;

/// Selects the queue of a message.
#[derive(Clone, Copy)]
enum MessageClass {
    Priority,
    /// Stored data for a peer that catches up. It is paced, and overtakes other bulk messages.
    History,
    Bulk,
}

/// A message whose encoding all recipients share.
#[derive(Clone)]
pub(super) struct EncodedMessage {
    bytes: Bytes,
    class: MessageClass,
}

impl EncodedMessage {
    pub fn new(message: &Message) -> Self {
        let bytes = Bytes::from(encode(message).into_boxed_slice());
        let class = match message {
            _ if !message.is_bulk() && bytes.len() <= MAX_PAYLOAD_BYTES => MessageClass::Priority,
            Message::Ledger(_) => MessageClass::History,
            Message::Consensus(_) => MessageClass::Bulk,
        };
        Self { bytes, class }
    }

    /// Returns the size of `messages` if they are a vertex with its batch.
    pub fn measure_proposal(messages: &[Self]) -> Option<usize> {
        let classes = (messages.first()?.class, messages.last()?.class);
        matches!(classes, (MessageClass::Priority, MessageClass::Bulk))
            .then(|| messages.iter().map(|message| message.bytes.len()).sum())
    }
}

#[derive(Default)]
struct Queue {
    messages: VecDeque<(Bytes, Timestamp)>,
    byte_count: usize,
}

impl Queue {
    fn pop_message(&mut self) -> Option<Bytes> {
        let (bytes, _) = self.messages.pop_front()?;
        self.byte_count -= bytes.len() + MESSAGE_OVERHEAD_BYTES;
        if self.messages.is_empty() {
            self.messages.shrink_to(RETAINED_QUEUE_CAPACITY);
        }
        Some(bytes)
    }
}

/// One queue for each [`MessageClass`].
#[derive(Default)]
pub(super) struct SendQueue {
    priority: Queue,
    history: Queue,
    bulk: Queue,
    /// The rest of the bulk message whose first fragment is sent.
    unsent_fragments: Bytes,
    /// Whether `unsent_fragments` came from `history`.
    is_sending_history: bool,
}

impl SendQueue {
    /// Queues `message` and returns `true`, unless its queue is full. `total_bytes` is the sum of
    /// [`Self::get_byte_count`] over all peers.
    pub fn push(&mut self, message: &EncodedMessage, total_bytes: usize, now: Timestamp) -> bool {
        let (queue, max_bytes) = match message.class {
            MessageClass::Priority => (&mut self.priority, MAX_PRIORITY_QUEUE_BYTES),
            MessageClass::History => (&mut self.history, MAX_BULK_QUEUE_BYTES),
            MessageClass::Bulk => (&mut self.bulk, MAX_BULK_QUEUE_BYTES),
        };
        let is_draining = (queue.messages.front())
            .is_none_or(|(_, queued_at)| now - *queued_at < MAX_DRAINING_QUEUE_DELAY);
        let shared_bytes = if is_draining { SHARED_QUEUE_BYTES } else { SHARED_QUEUE_BYTES / 2 };
        let limit = if total_bytes < shared_bytes { max_bytes } else { GUARANTEED_QUEUE_BYTES };
        let has_capacity = queue.byte_count < limit;
        if has_capacity {
            queue.byte_count += message.bytes.len() + MESSAGE_OVERHEAD_BYTES;
            queue.messages.push_back((message.bytes.clone(), now));
        }
        has_capacity
    }

    /// Drops the messages that were queued before `cutoff`, and returns their number. A backlog of
    /// old messages would only delay the catch-up that a slow peer needs.
    pub fn drop_older_than(&mut self, cutoff: Timestamp) -> u64 {
        let mut dropped_count = 0;
        for queue in [&mut self.priority, &mut self.history, &mut self.bulk] {
            while queue.messages.front().is_some_and(|(_, queued_at)| *queued_at < cutoff) {
                queue.pop_message();
                dropped_count += 1;
            }
        }
        dropped_count
    }

    /// Appends frames to `output` until it has about `max_bytes`, from the priority queue.
    pub fn write_priority_frames(&mut self, output: &mut Vec<u8>, max_bytes: usize) {
        while output.len() < max_bytes
            && let Some(bytes) = self.priority.pop_message()
        {
            write_frame(output, FrameKind::Message, &bytes);
        }
    }

    /// Appends frames to `output` until it has about `max_bytes`, from the history queue and then
    /// from the bulk queue.
    pub fn write_bulk_frames(&mut self, output: &mut Vec<u8>, max_bytes: usize) {
        while output.len() < max_bytes {
            let max_length = (max_bytes - output.len()).min(MAX_PAYLOAD_BYTES);
            if self.unsent_fragments.is_empty() {
                self.is_sending_history = !self.history.messages.is_empty();
                let message = self.history.pop_message().or_else(|| self.bulk.pop_message());
                let Some(bytes) = message else { break };
                if bytes.len() <= max_length {
                    write_frame(output, FrameKind::Message, &bytes);
                    continue;
                }
                self.unsent_fragments = bytes;
            }
            if self.unsent_fragments.len() <= max_length {
                let last_fragment = std::mem::take(&mut self.unsent_fragments);
                write_frame(output, FrameKind::LastFragment, &last_fragment);
            } else {
                write_frame(output, FrameKind::Fragment, &self.unsent_fragments[..max_length]);
                self.unsent_fragments.advance(max_length);
            }
        }
    }

    /// Returns the size of all waiting messages.
    pub fn get_byte_count(&self) -> usize {
        self.priority.byte_count + self.get_bulk_byte_count()
    }

    /// Returns the size of the waiting bulk messages, history included.
    pub fn get_bulk_byte_count(&self) -> usize {
        self.history.byte_count + self.bulk.byte_count + self.unsent_fragments.len()
    }

    /// Returns whether a history message is queued or partly sent.
    pub fn has_history_message(&self) -> bool {
        !self.history.messages.is_empty()
            || self.is_sending_history && !self.unsent_fragments.is_empty()
    }

    /// Returns whether a priority message waits.
    pub fn has_priority_message(&self) -> bool {
        !self.priority.messages.is_empty()
    }
}

#[cfg(test)]
mod tests {
    use super::super::frame::{Frame, FrameDecoder};
    use super::*;
    use rampart_core::protocol::LedgerMessage;
    use rampart_core::protocol::{ConsensusMessage, Payload};

    fn encode_batch(length: usize) -> EncodedMessage {
        let payload = Payload(vec![7; length].into());
        EncodedMessage::new(&Message::Consensus(ConsensusMessage::Batch(payload)))
    }

    #[test]
    fn a_priority_message_overtakes_a_partly_sent_bulk_message() {
        let request = Message::Consensus(ConsensusMessage::RecoveryRequest { nonce: 1 });
        let (mut queue, mut stream) = (SendQueue::default(), Vec::new());
        queue.push(&encode_batch(100_000), 0, Timestamp::ZERO);
        queue.write_bulk_frames(&mut stream, 1000);
        queue.push(&EncodedMessage::new(&request), 0, Timestamp::ZERO);
        queue.write_priority_frames(&mut stream, usize::MAX);
        queue.write_bulk_frames(&mut stream, usize::MAX);
        assert_eq!(queue.get_byte_count(), 0);

        let (mut decoder, mut lengths) = (FrameDecoder::default(), Vec::new());
        for byte in stream {
            decoder.push_bytes(&[byte]);
            if let Some(Frame::Message { encoded_length, .. }) = decoder.pop_frame(1 << 20).unwrap()
            {
                lengths.push(encoded_length);
            }
        }
        assert_eq!(lengths, [encode(&request).len(), 100_006]);
    }

    #[test]
    fn history_overtakes_queued_batches() {
        let proof = Payload(vec![7; 50_000].into());
        let message = Message::Ledger(LedgerMessage::DayProof { day: Default::default(), proof });
        let mut queue = SendQueue::default();
        queue.push(&encode_batch(100_000), 0, Timestamp::ZERO);
        queue.push(&EncodedMessage::new(&message), 0, Timestamp::ZERO);
        queue.write_bulk_frames(&mut Vec::new(), 40_000);
        assert!(queue.has_history_message());
        queue.write_bulk_frames(&mut Vec::new(), 20_000);
        assert!(!queue.has_history_message() && queue.get_bulk_byte_count() > 80_000);
    }

    #[test]
    fn frozen_peers_stay_bounded_and_leave_room_for_a_draining_one() {
        let mut queues: Vec<_> = (0..333).map(|_| SendQueue::default()).collect();
        let (message, mut total_bytes, mut now) = (encode_batch(20_000), 0, Timestamp::ZERO);
        for _ in 0..200 {
            now += Duration::from_millis(150);
            queues.iter_mut().for_each(|queue| {
                queue.push(&message, total_bytes, now);
            });
            total_bytes = queues.iter().map(SendQueue::get_byte_count).sum();
        }
        assert!(total_bytes < SHARED_QUEUE_BYTES * 6 / 10, "{total_bytes}");
        let (mut draining_queue, chunk) = (SendQueue::default(), encode_batch(1 << 20));
        assert!((0..8).all(|_| draining_queue.push(&chunk, total_bytes, now)));

        assert!(queues[0].drop_older_than(now) > 0);
        assert_eq!(queues[0].get_byte_count(), 0);
    }
}
