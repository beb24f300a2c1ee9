//! The frames inside a TLS stream: a kind byte, a little-endian 16-bit length, and a payload.
//!
//! A paced message is split into fragments, so that other messages can overtake it midway. No
//! length field exceeds 64 KiB, and the receiver stores only bytes that have arrived.

use rampart_core::link::{Lane, OutgoingMessage, Segment};
use rampart_core::protocol::{self, BATCH_HEADER_BYTES, Message, ProposalPart, TrafficClass};
use std::sync::Arc;

const HEADER_BYTES: usize = 3;
/// The size limit of a frame's payload.
pub(super) const MAX_PAYLOAD_BYTES: usize = rampart_core::link::MAX_CONTROL_MESSAGE_BYTES;

/// The first byte of a frame.
#[derive(Clone, Copy)]
pub(super) enum FrameKind {
    /// A whole encoded [`Message`].
    Message = 0,
    /// A part of a message in [`Lane::OwnBatch`] that continues in later fragments.
    Fragment = 1,
    /// The part that completes a fragmented message.
    LastFragment = 2,
    /// An 8-byte nonce that the peer returns at once.
    Ping = 3,
    Pong = 4,
    /// Empty. Shows that an idle link is alive.
    Keepalive = 5,
    /// The same two kinds for [`Lane::Reply`].
    ReplyFragment = 6,
    LastReplyFragment = 7,
    /// A vertex without its batch header, and that batch (Z3).
    Proposal = 8,
}

impl FrameKind {
    const ALL: [Self; 9] = [
        Self::Message,
        Self::Fragment,
        Self::LastFragment,
        Self::Ping,
        Self::Pong,
        Self::Keepalive,
        Self::ReplyFragment,
        Self::LastReplyFragment,
        Self::Proposal,
    ];
}

/// A message in its link encoding.
pub(super) struct EncodedMessage {
    bytes: Box<[u8]>,
    proposal_part: Option<ProposalPart>,
    pub type_name: &'static str,
}

/// What the queues of all recipients hold.
pub(super) type SharedMessage = Arc<EncodedMessage>;

/// Encodes `message` once for all its recipients.
pub(super) fn encode_message(
    message: &Message,
    class: TrafficClass,
) -> OutgoingMessage<SharedMessage> {
    let bytes = protocol::encode_message(message).into_boxed_slice();
    let (byte_count, proposal_part) = (bytes.len(), ProposalPart::for_message(message, class));
    let payload = EncodedMessage { bytes, proposal_part, type_name: message.get_type_name() };
    OutgoingMessage::new(message, class, Arc::new(payload), byte_count)
}

/// Appends a frame whose `payload` has at most [`MAX_PAYLOAD_BYTES`].
pub(super) fn write_frame(output: &mut Vec<u8>, kind: FrameKind, payload: &[u8]) {
    write_header(output, kind, payload.len());
    output.extend_from_slice(payload);
}

fn write_header(output: &mut Vec<u8>, kind: FrameKind, payload_length: usize) {
    let length = u16::try_from(payload_length).expect("longer messages are fragmented");
    output.push(kind as u8);
    output.extend(length.to_le_bytes());
}

/// Appends the frames of one write, with one frame for a vertex and its batch. Returns the number
/// of messages that they complete, of which that frame is one.
pub(super) fn write_segments(output: &mut Vec<u8>, segments: &[Segment<SharedMessage>]) -> usize {
    let get_part = |segment: &Segment<SharedMessage>| {
        // Any two messages of this size fit one frame.
        let is_whole = segment.range.len() == segment.message.byte_count;
        let is_eligible = is_whole && segment.range.len() <= MAX_PAYLOAD_BYTES / 2;
        segment.message.payload.proposal_part.filter(|_| is_eligible)
    };
    let proposal = ProposalPart::find_proposal(segments.iter().map(get_part));
    for (index, segment) in segments.iter().enumerate() {
        match proposal {
            Some((vertex_index, batch_index)) if index == vertex_index => {
                let [vertex, batch] =
                    [vertex_index, batch_index].map(|it| &segments[it].message.payload.bytes);
                let vertex = &vertex[..vertex.len() - BATCH_HEADER_BYTES];
                write_header(output, FrameKind::Proposal, vertex.len() + batch.len());
                output.extend_from_slice(vertex);
                output.extend_from_slice(batch);
            }
            Some((_, batch_index)) if index == batch_index => {}
            _ => write_segment(output, segment),
        }
    }
    segments.iter().filter(|segment| segment.is_last()).count() - usize::from(proposal.is_some())
}

fn write_segment(output: &mut Vec<u8>, segment: &Segment<SharedMessage>) {
    let bytes = &segment.message.payload.bytes[segment.range.clone()];
    if bytes.len() == segment.message.byte_count && bytes.len() <= MAX_PAYLOAD_BYTES {
        return write_frame(output, FrameKind::Message, bytes);
    }
    let (kind, last_kind) = match segment.message.get_lane() {
        Lane::Reply => (FrameKind::ReplyFragment, FrameKind::LastReplyFragment),
        Lane::Control | Lane::OwnBatch => (FrameKind::Fragment, FrameKind::LastFragment),
    };
    let mut fragments = bytes.chunks(MAX_PAYLOAD_BYTES);
    while let Some(fragment) = fragments.next() {
        let is_last = fragments.len() == 0 && segment.is_last();
        write_frame(output, if is_last { last_kind } else { kind }, fragment);
    }
}

/// The meaning of one received frame.
#[derive(Debug)]
pub(super) enum Frame {
    Message {
        message: Message,
        encoded_length: usize,
    },
    /// A vertex and its batch, each with its encoded length.
    Proposal([(Message, usize); 2]),
    Ping(u64),
    Pong(u64),
    /// A keepalive, or a fragment that completes nothing.
    Empty,
}

/// The reason that a peer's stream is malformed.
#[derive(Debug, thiserror::Error)]
pub(super) enum FrameError {
    #[error("frame kind {0} is unknown")]
    UnknownKind(u8),
    #[error("a message exceeds the limit of {0} bytes")]
    MessageTooLarge(usize),
    #[error("a frame cannot be decoded: {0}")]
    Encoding(#[from] std::io::Error),
}

/// Reassembles frames and messages. It holds no memory between messages.
#[derive(Default)]
pub(super) struct FrameDecoder {
    stream: Vec<u8>,
    consumed_length: usize,
    /// The incomplete messages of the two paced lanes.
    fragments: [Vec<u8>; 2],
}

impl FrameDecoder {
    /// Appends received plaintext.
    pub fn push_bytes(&mut self, bytes: &[u8]) {
        self.stream.drain(..std::mem::take(&mut self.consumed_length));
        self.stream.extend_from_slice(bytes);
    }

    /// Removes and decodes the next frame, if all of it has arrived.
    pub fn pop_frame(&mut self, max_message_bytes: usize) -> Result<Option<Frame>, FrameError> {
        let Some((&[kind, low, high], rest)) =
            self.stream[self.consumed_length..].split_first_chunk::<HEADER_BYTES>()
        else {
            return Ok(None);
        };
        let kind = *FrameKind::ALL.get(usize::from(kind)).ok_or(FrameError::UnknownKind(kind))?;
        let Some(payload) = rest.get(..u16::from_le_bytes([low, high]).into()) else {
            return Ok(None);
        };
        let frame = match kind {
            FrameKind::Message => decode_message(payload)?,
            FrameKind::Fragment
            | FrameKind::LastFragment
            | FrameKind::ReplyFragment
            | FrameKind::LastReplyFragment => {
                let stored_bytes: usize = self.fragments.iter().map(Vec::len).sum();
                if stored_bytes + payload.len() > max_message_bytes {
                    return Err(FrameError::MessageTooLarge(max_message_bytes));
                }
                let is_reply =
                    matches!(kind, FrameKind::ReplyFragment | FrameKind::LastReplyFragment);
                let fragments = &mut self.fragments[usize::from(is_reply)];
                fragments.extend_from_slice(payload);
                match kind {
                    FrameKind::Fragment | FrameKind::ReplyFragment => Frame::Empty,
                    _ => decode_message(&std::mem::take(fragments))?,
                }
            }
            FrameKind::Proposal => Frame::Proposal(protocol::decode_proposal(payload)?),
            FrameKind::Ping => Frame::Ping(borsh::from_slice(payload)?),
            FrameKind::Pong => Frame::Pong(borsh::from_slice(payload)?),
            FrameKind::Keepalive => Frame::Empty,
        };
        self.consumed_length += HEADER_BYTES + payload.len();
        if self.consumed_length == self.stream.len() {
            (self.stream, self.consumed_length) = (Vec::new(), 0);
        }
        Ok(Some(frame))
    }
}

fn decode_message(bytes: &[u8]) -> Result<Frame, FrameError> {
    Ok(Frame::Message { message: protocol::decode_message(bytes)?, encoded_length: bytes.len() })
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_core::protocol::{ConsensusMessage, Payload};
    use rampart_types::{BatchHeader, Round, ServerIndex, Signature, Vertex, VertexBody, encode};

    #[test]
    fn a_vertex_shares_a_frame_only_with_all_of_its_own_batch() {
        let body = VertexBody {
            round: Round(1),
            author: ServerIndex(0),
            edges: Vec::new(),
            suspected: Default::default(),
            batch: Some(BatchHeader::compute(b"own")),
            coin_share: Default::default(),
            day_certificate: None,
        };
        let vertex = ConsensusMessage::Vertex(Vertex::new(body, |_| Signature([1; 64])).into());
        let build_segment = |message: &Message, class, first_byte| {
            let message = encode_message(message, class);
            Segment { range: first_byte..message.byte_count, message }
        };
        for (payload, first_byte, expected_count) in
            [(b"own", 0, 1), (b"old", 0, 2), (b"own", 1, 2)]
        {
            let batch = ConsensusMessage::Batch(Payload(payload.as_slice().into()));
            let messages = [vertex.clone(), batch].map(Message::Consensus);
            let segments = [
                build_segment(&messages[0], TrafficClass::Control, 0),
                build_segment(&messages[1], TrafficClass::OwnBatch, first_byte),
            ];
            let (mut bytes, mut decoder) = (Vec::new(), FrameDecoder::default());
            assert_eq!(write_segments(&mut bytes, &segments), expected_count);
            decoder.push_bytes(&bytes);
            let decoded = match decoder.pop_frame(MAX_PAYLOAD_BYTES).unwrap().unwrap() {
                Frame::Proposal(parts) => parts.map(|(message, _)| message).into(),
                Frame::Message { message, .. } => vec![message],
                frame => panic!("unexpected {frame:?}"),
            };
            assert_eq!(encode(&decoded), encode(&&messages[..3 - expected_count]));
        }
    }
}
