//! A signed event and its binary encoding.
//!
//! | Offset | Bytes | Field |
//! |---|---|---|
//! | 0 | 1 | format version |
//! | 1 | 32 | account key |
//! | 33 | 1 | kind |
//! | 34 | 8 | expiry position, little-endian |
//! | 42 | 8 | nonce |
//! | 50 | 2 | body length, little-endian |
//! | 52 | 64 | signature |
//! | 116 | body length | body |
//!
//! The signed header is the first 52 bytes followed by the body's SHA-256 hash. The encoding
//! omits that hash, so a decoded event always matches its body.
//!
//! A *stub* has the hash in place of a non-empty body, and the same ID. Only entries hold stubs.

use crate::{
    AccountKey, Digest, EventId, FederationId, MAX_JSON_INTEGER, Nonce, Position, Signature,
};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// The format version of events.
pub const EVENT_VERSION: u8 = 1;
/// The size limit of an event's body.
pub const MAX_BODY_BYTES: usize = 16 * 1024;
/// The size of an encoded event without its body.
pub const EVENT_OVERHEAD_BYTES: usize = FIELD_BYTES + 64;
/// The size of an encoded stub.
pub const STUB_BYTES: usize = EVENT_OVERHEAD_BYTES + size_of::<Digest>();
/// The size limit of an encoded event.
pub const MAX_EVENT_BYTES: usize = EVENT_OVERHEAD_BYTES + MAX_BODY_BYTES;
/// The domain tag of account signatures, which sign `len(namespace) || namespace || message`.
pub const EVENT_NAMESPACE: &[u8] = b"rampart/event/v1";
/// The size of the signed message: federation ID, fields and body hash.
pub const EVENT_MESSAGE_BYTES: usize = 32 + FIELD_BYTES + 32;
const FIELD_BYTES: usize = 52;
/// The size of `len(namespace) || namespace || message`.
const SIGNED_BYTES: usize = 1 + EVENT_NAMESPACE.len() + EVENT_MESSAGE_BYTES;
/// The number of events that are hashed together, which keeps them in the CPU cache.
const EVENTS_PER_HASH_CHUNK: usize = 256;
/// The largest number of messages that one pass of the vector code hashes.
const HASH_LANE_COUNT: usize = 32;

/// What an event does. The discriminant is its binary encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum EventKind {
    Registration = 0,
    Vote = 1,
    Post = 2,
    Moderation = 3,
    /// The body is a record for the federation itself. Only members' keys may sign it (M2).
    Control = 4,
}

impl EventKind {
    /// All kinds, in the order of their discriminants.
    pub const ALL: [Self; 5] =
        [Self::Registration, Self::Vote, Self::Post, Self::Moderation, Self::Control];
    /// The kinds that an application's accounts sign.
    pub const ACCOUNT_KINDS: [Self; 4] =
        [Self::Registration, Self::Vote, Self::Post, Self::Moderation];
}

/// The reason that bytes are not an event.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum EventError {
    #[error("event is truncated: {actual} bytes remain, expected {expected}")]
    Truncated { expected: usize, actual: usize },
    #[error("event version is {0}; expected {EVENT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("event kind {0} is unknown")]
    UnknownKind(u8),
    #[error("event body has {0} bytes; the limit is {MAX_BODY_BYTES}")]
    BodyTooLarge(usize),
    #[error("expiry_position {0} exceeds {MAX_JSON_INTEGER}")]
    ExpiryTooLarge(u64),
    #[error("an event with an empty body cannot be a stub")]
    EmptyStub,
}

/// The header fields that the author of an event chooses.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EventHeader {
    pub account: AccountKey,
    pub kind: EventKind,
    /// The last position that the event can take.
    pub expiry_position: Position,
    pub nonce: Nonce,
}

/// A well-formed event whose signature may be invalid. Clones share the encoded bytes.
#[derive(Clone, PartialEq, Eq)]
pub struct Event {
    bytes: Bytes,
    id: EventId,
    body_hash: Digest,
}

impl Event {
    /// Builds an event. `sign` receives the message to sign under [`EVENT_NAMESPACE`].
    pub fn new(
        federation_id: &FederationId,
        header: &EventHeader,
        body: &[u8],
        sign: impl FnOnce(&[u8]) -> Signature,
    ) -> Result<Self, EventError> {
        let mut bytes = Vec::with_capacity(EVENT_OVERHEAD_BYTES + body.len());
        encode_fields(header, body.len(), &mut bytes)?;
        let body_hash = Digest::compute_sha256(&[body]);
        let message = build_message(federation_id, &bytes, &body_hash);
        bytes.extend(sign(&message).0);
        bytes.extend(body);
        Ok(Self { bytes: bytes.into(), id: compute_id(&message), body_hash })
    }

    /// Builds the stub of an event whose body has `body_length` bytes.
    pub fn new_stub(
        federation_id: &FederationId,
        header: &EventHeader,
        body_length: usize,
        body_hash: Digest,
        signature: Signature,
    ) -> Result<Self, EventError> {
        let mut bytes = Vec::with_capacity(EVENT_OVERHEAD_BYTES);
        encode_fields(header, body_length, &mut bytes)?;
        let id = compute_id(&build_message(federation_id, &bytes, &body_hash));
        bytes.extend(signature.0);
        let stub = Self { bytes: bytes.into(), id, body_hash };
        stub.is_stub().then_some(stub).ok_or(EventError::EmptyStub)
    }

    /// Removes the first event from `buffer` without copying it.
    pub fn decode_next(
        federation_id: &FederationId,
        buffer: &mut Bytes,
    ) -> Result<Self, EventError> {
        let mut event = Self::split_next(buffer)?;
        event.body_hash = Digest::compute_sha256(&[event.get_body()]);
        event.id = compute_id(&event.build_message(federation_id));
        Ok(event)
    }

    /// Decodes a concatenation of events without copying them.
    pub fn decode_all(
        federation_id: &FederationId,
        buffer: Bytes,
    ) -> Result<Vec<Self>, EventError> {
        let mut events = Self::split_all(buffer)?;
        Self::compute_hashes(federation_id, &mut events);
        Ok(events)
    }

    /// Decodes the first event of each of `buffers` without copying it.
    pub fn decode_each(
        federation_id: &FederationId,
        buffers: Vec<Bytes>,
    ) -> Result<Vec<Self>, EventError> {
        let mut events = Vec::with_capacity(buffers.len());
        for mut bytes in buffers {
            bytes.truncate(Self::get_encoded_length(&bytes)?);
            events.push(Self { bytes, id: EventId::default(), body_hash: Digest::default() });
        }
        Self::compute_hashes(federation_id, &mut events);
        Ok(events)
    }

    /// Removes the first event from `buffer`. It is invalid until [`Self::compute_hashes`].
    pub(crate) fn split_next(buffer: &mut Bytes) -> Result<Self, EventError> {
        let bytes = buffer.split_to(Self::get_encoded_length(buffer)?);
        Ok(Self { bytes, id: EventId::default(), body_hash: Digest::default() })
    }

    /// Like [`Self::split_next`], for the encoding `fields || signature || body_hash` of a stub.
    pub(crate) fn split_next_stub(buffer: &mut Bytes) -> Result<Self, EventError> {
        if buffer.len() < STUB_BYTES {
            return Err(EventError::Truncated { expected: STUB_BYTES, actual: buffer.len() });
        }
        validate_fields(buffer, read_body_length(buffer))?;
        let mut bytes = buffer.split_to(STUB_BYTES);
        let body_hash = Digest(read_array(&bytes, EVENT_OVERHEAD_BYTES));
        bytes.truncate(EVENT_OVERHEAD_BYTES);
        let stub = Self { bytes, id: EventId::default(), body_hash };
        stub.is_stub().then_some(stub).ok_or(EventError::EmptyStub)
    }

    /// Applies [`Self::split_next`] to all of `buffer`.
    pub(crate) fn split_all(mut buffer: Bytes) -> Result<Vec<Self>, EventError> {
        prefetch_bytes(&buffer);
        // A batch stays in memory for many rounds, so its vector gets the exact size.
        let (mut event_count, mut offset) = (0, 0);
        while offset < buffer.len() {
            offset += Self::get_encoded_length(&buffer[offset..])?;
            event_count += 1;
        }
        let mut events = Vec::with_capacity(event_count);
        while !buffer.is_empty() {
            events.push(Self::split_next(&mut buffer)?);
        }
        Ok(events)
    }

    /// Sets the body hash and the ID of each of `events`, computed in vector lanes.
    pub(crate) fn compute_hashes<'a>(
        federation_id: &FederationId,
        events: impl IntoIterator<Item = &'a mut Self>,
    ) {
        let mut events: Vec<_> = events.into_iter().collect();
        let mut signed_bytes = Vec::with_capacity(events.len().min(EVENTS_PER_HASH_CHUNK));
        for chunk in events.chunks_mut(EVENTS_PER_HASH_CHUNK) {
            // All lanes of a pass run for as long as its longest message.
            chunk.sort_unstable_by_key(|event| event.bytes.len());
            let (short_events, long_events) = chunk.split_at_mut(count_lane_events(chunk));
            let bodies: Vec<_> = short_events.iter().map(|event| event.get_body()).collect();
            let body_hashes = Digest::compute_sha256_each(&[], &bodies);
            for (event, body_hash) in short_events.iter_mut().zip(body_hashes) {
                if !event.is_stub() {
                    event.body_hash = body_hash;
                }
            }
            for event in long_events.iter_mut().filter(|event| !event.is_stub()) {
                event.body_hash = Digest::compute_sha256(&[event.get_body()]);
            }
            signed_bytes.clear();
            signed_bytes.extend(
                chunk.iter().map(|event| build_signed_bytes(&event.build_message(federation_id))),
            );
            let messages: Vec<_> = signed_bytes.iter().map(|bytes| &bytes[..]).collect();
            for (event, id) in chunk.iter_mut().zip(Digest::compute_sha256_each(&[], &messages)) {
                event.id = EventId(id.0);
            }
        }
    }

    /// Returns a clone that shares `bytes`, which must equal [`Self::as_bytes`].
    pub(crate) fn with_bytes(&self, bytes: Bytes) -> Self {
        Self { bytes, ..*self }
    }

    /// Validates the first event in `buffer` and returns its length, without hashing it.
    pub fn get_encoded_length(buffer: &[u8]) -> Result<usize, EventError> {
        let require_length = |expected| match buffer.len() {
            actual if actual < expected => Err(EventError::Truncated { expected, actual }),
            _ => Ok(expected),
        };
        require_length(EVENT_OVERHEAD_BYTES)?;
        let body_length = read_body_length(buffer);
        validate_fields(buffer, body_length)?;
        require_length(EVENT_OVERHEAD_BYTES + body_length)
    }

    /// Loads the header and the signature of each of `events` into the CPU cache. The loop is
    /// short and its loads are independent, so the CPU overlaps their cache misses.
    pub fn prefetch_headers<'a>(events: impl IntoIterator<Item = &'a Self>) {
        let read_bytes = |event: &Self| {
            let bytes = &event.bytes[..EVENT_OVERHEAD_BYTES];
            bytes[0] ^ bytes[EVENT_OVERHEAD_BYTES / 2] ^ bytes[EVENT_OVERHEAD_BYTES - 1]
        };
        std::hint::black_box(events.into_iter().map(read_bytes).fold(0, u8::wrapping_add));
    }

    /// Returns whether the body is absent.
    #[inline]
    pub fn is_stub(&self) -> bool {
        self.get_body().len() != self.get_body_length()
    }

    /// Returns the length of the signed body, which a stub keeps.
    #[inline]
    pub fn get_body_length(&self) -> usize {
        read_body_length(&self.bytes)
    }

    /// Returns the size of the encoding with the body, also for a stub.
    #[inline]
    pub fn get_submitted_length(&self) -> usize {
        EVENT_OVERHEAD_BYTES + self.get_body_length()
    }

    /// Returns a copy without the body that shares no memory. It is a stub unless the body is empty.
    pub fn to_stub(&self) -> Self {
        Self { bytes: Bytes::copy_from_slice(&self.bytes[..EVENT_OVERHEAD_BYTES]), ..*self }
    }

    /// Returns the binary encoding. That of a stub ends after the signature.
    #[inline]
    pub fn as_bytes(&self) -> &Bytes {
        &self.bytes
    }

    /// Returns the SHA-256 hash of the signed bytes.
    #[inline]
    pub fn get_id(&self) -> EventId {
        self.id
    }

    /// Returns the header fields.
    #[inline]
    pub fn get_header(&self) -> EventHeader {
        EventHeader {
            account: AccountKey(read_array(&self.bytes, 1)),
            kind: self.get_kind(),
            expiry_position: Position(u64::from_le_bytes(read_array(&self.bytes, 34))),
            nonce: Nonce(read_array(&self.bytes, 42)),
        }
    }

    /// Returns the kind, which reads one byte of the header.
    #[inline]
    pub fn get_kind(&self) -> EventKind {
        EventKind::ALL[usize::from(self.bytes[33])]
    }

    /// Returns the account's signature.
    #[inline]
    pub fn get_signature(&self) -> Signature {
        Signature(read_array(&self.bytes, FIELD_BYTES))
    }

    /// Returns the opaque body. It is empty for a stub.
    #[inline]
    pub fn get_body(&self) -> &[u8] {
        &self.bytes[EVENT_OVERHEAD_BYTES..]
    }

    /// Returns the SHA-256 hash of the body.
    pub fn get_body_hash(&self) -> Digest {
        self.body_hash
    }

    /// Returns the message that the account signs under [`EVENT_NAMESPACE`].
    pub fn build_message(&self, federation_id: &FederationId) -> [u8; EVENT_MESSAGE_BYTES] {
        build_message(federation_id, &self.bytes, &self.body_hash)
    }
}

/// Omits the body, which must not appear in diagnostics.
impl std::fmt::Debug for Event {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Event({})", self.id)
    }
}

/// An event whose signature is valid. [`crate::crypto::verify_events`] creates it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VerifiedEvent(pub(crate) Event);

impl std::ops::Deref for VerifiedEvent {
    type Target = Event;
    fn deref(&self) -> &Event {
        &self.0
    }
}

/// Loads `bytes` into the CPU cache with independent loads. In a walk over events each address
/// depends on the previous length, so their cache misses would not overlap.
pub(crate) fn prefetch_bytes(bytes: &[u8]) {
    const CACHE_LINE_BYTES: usize = 64;
    std::hint::black_box(bytes.iter().step_by(CACHE_LINE_BYTES).fold(0, |sum, byte| sum ^ byte));
}

#[inline]
fn read_array<const N: usize>(bytes: &[u8], offset: usize) -> [u8; N] {
    *bytes[offset..].first_chunk().expect("the event length was validated")
}

#[inline]
fn read_body_length(fields: &[u8]) -> usize {
    usize::from(u16::from_le_bytes(read_array(fields, 50)))
}

/// Writes the fields to the empty `buffer`, and validates them.
fn encode_fields(
    header: &EventHeader,
    body_length: usize,
    buffer: &mut Vec<u8>,
) -> Result<(), EventError> {
    buffer.push(EVENT_VERSION);
    buffer.extend(header.account.0);
    buffer.push(header.kind as u8);
    buffer.extend(header.expiry_position.0.to_le_bytes());
    buffer.extend(header.nonce.0);
    buffer.extend((body_length as u16).to_le_bytes());
    validate_fields(buffer, body_length)
}

fn validate_fields(fields: &[u8], body_length: usize) -> Result<(), EventError> {
    let expiry_position = u64::from_le_bytes(read_array(fields, 34));
    if fields[0] != EVENT_VERSION {
        Err(EventError::UnsupportedVersion(fields[0]))
    } else if usize::from(fields[33]) >= EventKind::ALL.len() {
        Err(EventError::UnknownKind(fields[33]))
    } else if expiry_position > MAX_JSON_INTEGER {
        Err(EventError::ExpiryTooLarge(expiry_position))
    } else if body_length > MAX_BODY_BYTES {
        Err(EventError::BodyTooLarge(body_length))
    } else {
        Ok(())
    }
}

fn build_message(
    federation_id: &FederationId,
    fields: &[u8],
    body_hash: &Digest,
) -> [u8; EVENT_MESSAGE_BYTES] {
    let mut message = [0; EVENT_MESSAGE_BYTES];
    message[..32].copy_from_slice(&federation_id.0);
    message[32..32 + FIELD_BYTES].copy_from_slice(&fields[..FIELD_BYTES]);
    message[32 + FIELD_BYTES..].copy_from_slice(&body_hash.0);
    message
}

fn build_signed_bytes(message: &[u8; EVENT_MESSAGE_BYTES]) -> [u8; SIGNED_BYTES] {
    let mut bytes = [EVENT_NAMESPACE.len() as u8; SIGNED_BYTES];
    bytes[1..=EVENT_NAMESPACE.len()].copy_from_slice(EVENT_NAMESPACE);
    bytes[1 + EVENT_NAMESPACE.len()..].copy_from_slice(message);
    bytes
}

fn compute_id(message: &[u8; EVENT_MESSAGE_BYTES]) -> EventId {
    EventId(Digest::compute_sha256(&[&build_signed_bytes(message)]).0)
}

/// Returns how many of `events`, which are sorted by size, have their bodies hashed in vector
/// lanes. That ends at the first pass that would leave more than half of its lanes' work unused.
fn count_lane_events(events: &[&mut Event]) -> usize {
    let count_blocks = |event: &&mut Event| (event.get_body().len() + 9).div_ceil(64);
    let is_efficient = |pass: &&[&mut Event]| {
        let block_count: usize = pass.iter().map(count_blocks).sum();
        2 * block_count >= HASH_LANE_COUNT * pass.last().map_or(0, count_blocks)
    };
    events.chunks(HASH_LANE_COUNT).take_while(is_efficient).map(<[_]>::len).sum()
}
