//! One first-in first-out queue of messages for one peer.

use crate::protocol::{ConsensusMessage, Message, TrafficClass};
use rampart_types::BatchHeader;
use std::{collections::VecDeque, ops::Range};

/// The size limit of a message in [`Lane::Control`], which is never split.
pub const MAX_CONTROL_MESSAGE_BYTES: usize = u16::MAX as usize;
/// The memory that a queued message occupies beside its encoding.
const MESSAGE_OVERHEAD_BYTES: usize = 96;
/// The capacity that an empty queue keeps allocated.
const RETAINED_MESSAGE_COUNT: usize = 4;
/// The rounds of batches that a link is assumed to hold at most, in its buffers and in flight.
const MAX_SENT_BATCH_COUNT: usize = 16;

/// An ordered stream within a link. Messages of different lanes overtake each other, also midway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lane {
    Control,
    OwnBatch,
    Reply,
}

/// A message in the driver's representation `P`, which all recipients share.
#[derive(Clone, Debug)]
pub struct OutgoingMessage<P> {
    pub payload: P,
    pub class: TrafficClass,
    /// The encoded size.
    pub byte_count: usize,
    /// Identifies a batch that this server broadcasts. See [`build_batch_key`].
    pub(super) batch_key: Option<u64>,
}

/// Returns a part of the digest, because every recipient's queue has a copy. A collision only costs
/// the requester a timeout.
pub(super) fn build_batch_key(header: &BatchHeader) -> u64 {
    u64::from_le_bytes(header.digest.0.as_chunks().0[0])
}

impl<P> OutgoingMessage<P> {
    /// Returns the queue entry of `message`, whose `payload` has `byte_count` bytes.
    pub fn new(message: &Message, class: TrafficClass, payload: P, byte_count: usize) -> Self {
        let batch_key = match (class, message.get_consensus_message()) {
            (TrafficClass::OwnBatch, Some(ConsensusMessage::Batch(batch))) => {
                Some(build_batch_key(&BatchHeader::compute(&batch.0)))
            }
            _ => None,
        };
        Self { payload, class, byte_count, batch_key }
    }

    /// Returns the lane that carries the message.
    pub fn get_lane(&self) -> Lane {
        match self.class {
            TrafficClass::Control if self.byte_count <= MAX_CONTROL_MESSAGE_BYTES => Lane::Control,
            TrafficClass::Control | TrafficClass::OwnBatch => Lane::OwnBatch,
            _ => Lane::Reply,
        }
    }
}

/// The bytes in `range` of a message's encoding.
#[derive(Clone, Debug)]
pub struct Segment<P> {
    pub message: OutgoingMessage<P>,
    pub range: Range<usize>,
}

impl<P> Segment<P> {
    /// Returns whether the segment completes its message.
    pub fn is_last(&self) -> bool {
        self.range.end == self.message.byte_count
    }
}

/// The unsent messages of one lane.
pub(super) struct LaneQueue<P> {
    messages: VecDeque<OutgoingMessage<P>>,
    /// The bytes of the first message that have been sent.
    sent_bytes: usize,
    occupied_bytes: usize,
    /// The keys of the last batches that have been sent, and not requested since.
    sent_batch_keys: VecDeque<u64>,
}

impl<P: Clone> LaneQueue<P> {
    pub fn new() -> Self {
        Self {
            messages: VecDeque::new(),
            sent_bytes: 0,
            occupied_bytes: 0,
            sent_batch_keys: VecDeque::new(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.messages.is_empty()
    }

    /// Returns whether the batch `header` is queued, or is sent and probably still on the link. The
    /// latter holds only once, because the peer may have discarded the batch.
    pub fn take_transit_record(&mut self, header: &BatchHeader) -> bool {
        let key = build_batch_key(header);
        let index = self.sent_batch_keys.iter().position(|it| *it == key);
        index.and_then(|index| self.sent_batch_keys.remove(index)).is_some()
            || self.messages.iter().any(|it| it.batch_key == Some(key))
    }

    /// Appends `message` after dropping the oldest messages above `max_bytes`, and returns their
    /// number. The first message stays, because a part of it may have been sent.
    pub fn push_message(&mut self, message: OutgoingMessage<P>, max_bytes: usize) -> usize {
        let first_bytes = self.messages.front().map_or(0, |first| first.byte_count);
        let mut dropped_count = 0;
        while self.occupied_bytes - first_bytes > max_bytes
            && let Some(dropped) = self.messages.remove(1)
        {
            self.occupied_bytes -= dropped.byte_count + MESSAGE_OVERHEAD_BYTES;
            dropped_count += 1;
        }
        self.occupied_bytes += message.byte_count + MESSAGE_OVERHEAD_BYTES;
        self.messages.push_back(message);
        dropped_count
    }

    /// Moves `max_bytes` to `segments`, or fewer if the queue ends. A control message may exceed
    /// the limit, because it is not split.
    pub fn pop_segments(&mut self, mut max_bytes: usize, segments: &mut Vec<Segment<P>>) {
        while max_bytes > 0
            && let Some(message) = self.messages.pop_front()
        {
            let range = std::mem::take(&mut self.sent_bytes)..message.byte_count;
            if range.len() > max_bytes && message.get_lane() != Lane::Control {
                self.sent_bytes = range.start + max_bytes;
                self.messages.push_front(message.clone());
                return segments.push(Segment { message, range: range.start..self.sent_bytes });
            }
            self.occupied_bytes -= message.byte_count + MESSAGE_OVERHEAD_BYTES;
            self.sent_batch_keys.extend(message.batch_key);
            if self.sent_batch_keys.len() > MAX_SENT_BATCH_COUNT {
                self.sent_batch_keys.pop_front();
            }
            max_bytes = max_bytes.saturating_sub(range.len());
            segments.push(Segment { message, range });
        }
        if self.messages.is_empty() {
            self.messages.shrink_to(RETAINED_MESSAGE_COUNT);
        }
    }
}
