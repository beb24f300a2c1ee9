//! The frames inside a TLS stream: a kind byte, a little-endian 16-bit length, and a payload.
//!
//! A paced message is split into fragments, so that other messages can overtake it midway. No
//! length field exceeds 64 KiB, and the receiver stores only bytes that have arrived.

use bytes::Bytes;
use rampart_core::link::{Lane, Segment};
use rampart_core::protocol::Message;

const HEADER_BYTES: usize = 3;
/// The size limit of a frame's payload.
pub(super) const MAX_PAYLOAD_BYTES: usize = rampart_core::link::MAX_CONTROL_MESSAGE_BYTES;

/// The first byte of a frame.
#[derive(Clone, Copy)]
pub(super) enum FrameKind {
    /// A whole Borsh-encoded [`Message`].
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
}

impl FrameKind {
    const ALL: [Self; 8] = [
        Self::Message,
        Self::Fragment,
        Self::LastFragment,
        Self::Ping,
        Self::Pong,
        Self::Keepalive,
        Self::ReplyFragment,
        Self::LastReplyFragment,
    ];
}

/// Appends a frame whose `payload` has at most [`MAX_PAYLOAD_BYTES`].
pub(super) fn write_frame(output: &mut Vec<u8>, kind: FrameKind, payload: &[u8]) {
    let length = u16::try_from(payload.len()).expect("longer messages are fragmented");
    output.push(kind as u8);
    output.extend(length.to_le_bytes());
    output.extend_from_slice(payload);
}

/// Appends the frames of `segment`.
pub(super) fn write_segment(output: &mut Vec<u8>, segment: &Segment<Bytes>) {
    let bytes = &segment.message.payload[segment.range.clone()];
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
    Ok(Frame::Message { message: borsh::from_slice(bytes)?, encoded_length: bytes.len() })
}
