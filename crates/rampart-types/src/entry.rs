//! A log entry, its binary encoding and its Merkle leaf.

use crate::event::{EVENT_OVERHEAD_BYTES, prefetch_bytes};
use crate::{
    BlsSignature, Coin, Day, DayCertificate, Digest, Event, EventError, EventId, EventKind,
    FederationId, MAX_SERVER_COUNT, Position, STUB_BYTES, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};

/// The tag of a `day_end` entry. An event's tag is the discriminant of its verdict.
pub const DAY_END_TAG: u8 = 0xff;
/// Is set in the encoded tag of a stub. The tag in its leaf stays that of the verdict.
pub const STUB_TAG_BIT: u8 = 1 << 6;
/// RFC 6962's domain tag of leaves.
const LEAF_PREFIX: &[u8] = &[0];
/// The size of a leaf's position, day, tag and ID.
const UNSIGNED_LEAF_BYTES: usize = 8 + 4 + 1 + 32;
const MAX_LEAF_BYTES: usize = UNSIGNED_LEAF_BYTES + 64;
/// The number of leaves that are hashed together, which keeps them in the CPU cache.
const LEAVES_PER_CHUNK: usize = 128;

/// The ledger's decision on an ordered event. The discriminant is its binary encoding.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    Accepted = 0,
    UnknownAccount = 1,
    AccountTooYoung = 2,
    AlreadyRegistered = 3,
    /// The account of a control event may sign no record.
    Unauthorized = 4,
    /// The body exceeds the federation's limit for its kind.
    BodyTooLarge = 5,
    /// The ID of a registration has too few leading zero bits.
    InsufficientWork = 6,
    /// The record completes the approval of an erasure order.
    Approved = 7,
    /// The record enacts an erasure order.
    Enacted = 8,
}

impl Verdict {
    /// All verdicts, in the order of their discriminants.
    pub const ALL: [Self; 9] = [
        Self::Accepted,
        Self::UnknownAccount,
        Self::AccountTooYoung,
        Self::AlreadyRegistered,
        Self::Unauthorized,
        Self::BodyTooLarge,
        Self::InsufficientWork,
        Self::Approved,
        Self::Enacted,
    ];

    /// Returns whether an event of `kind` can have this verdict.
    pub fn is_possible_for(self, kind: EventKind) -> bool {
        use EventKind::{Control, Moderation, Post, Registration, Vote};
        match self {
            Self::Accepted => true,
            Self::UnknownAccount => matches!(kind, Vote | Post | Moderation),
            Self::AccountTooYoung => matches!(kind, Post | Moderation),
            Self::AlreadyRegistered | Self::InsufficientWork => kind == Registration,
            Self::Unauthorized | Self::Approved | Self::Enacted => kind == Control,
            Self::BodyTooLarge => kind != Control,
        }
    }
}

/// The content of a `day_end` entry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DayEnd {
    pub certificate: DayCertificate,
    /// The coin of the commit that ended the day. It seeds the next day's chain.
    pub coin: Coin,
}

impl DayEnd {
    /// Returns the length of the well-formed `day_end` at the start of `bytes`. Unlike decoding, it
    /// allocates nothing, so a search may call it at every offset.
    pub fn get_encoded_length(bytes: &[u8]) -> Option<usize> {
        let quorum_offset = size_of::<Day>() + size_of::<Digest>();
        let bitmap_length =
            u32::from_le_bytes(*bytes.get(quorum_offset..)?.first_chunk()?) as usize;
        if !(1..=MAX_SERVER_COUNT / 8).contains(&bitmap_length) {
            return None;
        }
        let quorum_length = size_of::<u32>() + bitmap_length + size_of::<BlsSignature>();
        Some(quorum_offset + quorum_length + size_of::<Coin>()).filter(|it| *it <= bytes.len())
    }
}

/// What an entry records.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EntryContent {
    Event { event: Event, verdict: Verdict },
    DayEnd(Box<DayEnd>),
}

/// One leaf of the log.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub position: Position,
    /// The number of `day_end` entries before this entry.
    pub day: Day,
    pub content: EntryContent,
}

/// The reason that bytes are not an entry.
#[derive(Debug, thiserror::Error)]
pub enum EntryError {
    #[error("entry at position {0} is truncated or malformed")]
    Malformed(Position),
    #[error("entry at position {0} holds an invalid event: {1}")]
    Event(Position, EventError),
    #[error("entry at position {0} lacks its body")]
    Stub(Position),
}

impl Entry {
    /// Returns the event, or `None` for a `day_end` entry.
    #[inline]
    pub fn get_event(&self) -> Option<&Event> {
        match &self.content {
            EntryContent::Event { event, .. } => Some(event),
            EntryContent::DayEnd(_) => None,
        }
    }

    /// Returns the event's ID, or the hash of a `day_end` entry's content.
    pub fn get_id(&self) -> EventId {
        match &self.content {
            EntryContent::Event { event, .. } => event.get_id(),
            EntryContent::DayEnd(day_end) => {
                EventId(Digest::compute_sha256(&[b"rampart/day_end/v1", &encode(day_end)]).0)
            }
        }
    }

    /// Returns the RFC 6962 hash of the leaf `position || day || tag || id || signature`.
    ///
    /// A `day_end` leaf has no signature. The ID covers an event's body only through its hash.
    pub fn compute_leaf_hash(&self) -> Digest {
        let (leaf, length) = self.encode_leaf();
        Digest::compute_sha256(&[LEAF_PREFIX, &leaf[..length]])
    }

    /// Returns [`Entry::compute_leaf_hash`] of each of `entries`, computed in vector lanes.
    pub fn compute_leaf_hashes(entries: &[Self]) -> Vec<Digest> {
        let hash_chunk = |chunk: &[Self]| {
            let leaves: Vec<_> = chunk.iter().map(Self::encode_leaf).collect();
            let leaves: Vec<_> = leaves.iter().map(|(leaf, length)| &leaf[..*length]).collect();
            Digest::compute_sha256_each(LEAF_PREFIX, &leaves)
        };
        entries.chunks(LEAVES_PER_CHUNK).flat_map(hash_chunk).collect()
    }

    /// Returns a buffer that starts with the leaf, and the leaf's length.
    fn encode_leaf(&self) -> ([u8; MAX_LEAF_BYTES], usize) {
        let mut leaf = [0; MAX_LEAF_BYTES];
        leaf[..8].copy_from_slice(&self.position.0.to_le_bytes());
        leaf[8..12].copy_from_slice(&self.day.0.to_le_bytes());
        leaf[12] = self.get_tag();
        leaf[13..UNSIGNED_LEAF_BYTES].copy_from_slice(&self.get_id().0);
        let EntryContent::Event { event, .. } = &self.content else {
            return (leaf, UNSIGNED_LEAF_BYTES);
        };
        leaf[UNSIGNED_LEAF_BYTES..].copy_from_slice(&event.get_signature().0);
        (leaf, MAX_LEAF_BYTES)
    }

    /// Returns whether the entry holds an event without its body.
    #[inline]
    pub fn is_stub(&self) -> bool {
        self.get_event().is_some_and(Event::is_stub)
    }

    /// Returns the number of bytes that [`Self::encode_into`] appends.
    pub fn get_encoded_length(&self) -> usize {
        let content_length = match &self.content {
            EntryContent::Event { event, .. } if event.is_stub() => STUB_BYTES,
            EntryContent::Event { event, .. } => event.as_bytes().len(),
            EntryContent::DayEnd(day_end) => encode(day_end).len(),
        };
        size_of::<Day>() + size_of::<u8>() + content_length
    }

    /// Returns the size with which the entry counts toward the end of its segment (G1). A stub counts
    /// with its body, so that no erasure moves a boundary.
    #[inline]
    pub fn count_segment_bytes(&self) -> u64 {
        let byte_count = match self.get_event() {
            Some(event) => {
                size_of::<Day>() + size_of::<u8>() + EVENT_OVERHEAD_BYTES + event.get_body_length()
            }
            None => self.get_encoded_length(),
        };
        byte_count as u64
    }

    /// Appends `day || tag || content` to `buffer`. The position is implied by the context.
    pub fn encode_into(&self, buffer: &mut Vec<u8>) {
        buffer.extend(self.day.0.to_le_bytes());
        buffer.push(self.get_tag() | if self.is_stub() { STUB_TAG_BIT } else { 0 });
        match &self.content {
            EntryContent::Event { event, .. } if event.is_stub() => {
                buffer.extend_from_slice(event.as_bytes());
                buffer.extend(event.get_body_hash().0);
            }
            EntryContent::Event { event, .. } => buffer.extend_from_slice(event.as_bytes()),
            EntryContent::DayEnd(day_end) => buffer.extend(encode(day_end)),
        }
    }

    /// Removes the first entry from `buffer` and gives it `position`. A stub is an error.
    pub fn decode_next(
        federation_id: &FederationId,
        position: Position,
        buffer: &mut Bytes,
    ) -> Result<Self, EntryError> {
        Self::split_next::<false>(position, buffer, |buffer| {
            Event::decode_next(federation_id, buffer)
        })
    }

    /// Like [`Self::decode_next`], but the entry may be a stub.
    pub fn decode_next_with_stubs(
        federation_id: &FederationId,
        position: Position,
        buffer: &mut Bytes,
    ) -> Result<Self, EntryError> {
        let mut rest = buffer.clone();
        Self::split_next::<true>(position, &mut rest, Event::split_next)?;
        let bytes = buffer.split_to(buffer.len() - rest.len());
        Ok(Self::decode_all_with_stubs(federation_id, position, bytes)?.remove(0))
    }

    fn split_next<const ALLOWS_STUBS: bool>(
        position: Position,
        buffer: &mut Bytes,
        split_event: impl FnOnce(&mut Bytes) -> Result<Event, EventError>,
    ) -> Result<Self, EntryError> {
        let malformed = || EntryError::Malformed(position);
        let day = Day(buffer.try_get_u32_le().map_err(|_| malformed())?);
        let content = match buffer.try_get_u8().map_err(|_| malformed())? {
            DAY_END_TAG => {
                let day_end = DayEnd::deserialize_reader(&mut buffer.reader());
                EntryContent::DayEnd(Box::new(day_end.map_err(|_| malformed())?))
            }
            tag => {
                let verdict =
                    *Verdict::ALL.get(usize::from(tag & !STUB_TAG_BIT)).ok_or_else(malformed)?;
                let event = match tag & STUB_TAG_BIT {
                    0 => split_event(buffer),
                    _ if ALLOWS_STUBS => Event::split_next_stub(buffer),
                    _ => return Err(EntryError::Stub(position)),
                };
                let event = event.map_err(|error| EntryError::Event(position, error))?;
                EntryContent::Event { event, verdict }
            }
        };
        let entry = Self { position, day, content };
        if ALLOWS_STUBS && entry.is_stub() && entry.is_control_record() {
            return Err(EntryError::Stub(position));
        }
        Ok(entry)
    }

    /// Decodes a concatenation of consecutive entries that starts at `first_position`.
    ///
    /// A stub is an error. It has the leaf of its entry, so no proof shows that a body was withheld.
    pub fn decode_all(
        federation_id: &FederationId,
        first_position: Position,
        buffer: Bytes,
    ) -> Result<Vec<Self>, EntryError> {
        Self::decode_entries::<false>(federation_id, first_position, buffer)
    }

    /// Like [`Self::decode_all`], but only the stub of an authorized control event is an error. The
    /// caller must classify the stubs from another server by a [`crate::BodyPolicy`].
    pub fn decode_all_with_stubs(
        federation_id: &FederationId,
        first_position: Position,
        buffer: Bytes,
    ) -> Result<Vec<Self>, EntryError> {
        Self::decode_entries::<true>(federation_id, first_position, buffer)
    }

    /// Returns the length of the entries or stubs of `positions`, with which `buffer` starts.
    pub fn measure_entries(
        positions: std::ops::RangeInclusive<Position>,
        mut buffer: Bytes,
    ) -> Result<usize, EntryError> {
        let length = buffer.len();
        for position in (positions.start().0..=positions.end().0).map(Position) {
            Self::split_next::<true>(position, &mut buffer, Event::split_next)?;
        }
        Ok(length - buffer.len())
    }

    fn decode_entries<const ALLOWS_STUBS: bool>(
        federation_id: &FederationId,
        first_position: Position,
        mut buffer: Bytes,
    ) -> Result<Vec<Self>, EntryError> {
        prefetch_bytes(&buffer);
        // No entry is shorter, so the vector never moves.
        let mut entries = Vec::with_capacity(buffer.len() / EVENT_OVERHEAD_BYTES);
        while !buffer.is_empty() {
            let position = first_position + entries.len() as u64;
            entries.push(Self::split_next::<ALLOWS_STUBS>(
                position,
                &mut buffer,
                Event::split_next,
            )?);
        }
        let events = entries.iter_mut().filter_map(|entry| match &mut entry.content {
            EntryContent::Event { event, .. } => Some(event),
            EntryContent::DayEnd(_) => None,
        });
        Event::compute_hashes(federation_id, events);
        Ok(entries)
    }

    fn get_tag(&self) -> u8 {
        match &self.content {
            EntryContent::Event { verdict, .. } => *verdict as u8,
            EntryContent::DayEnd(_) => DAY_END_TAG,
        }
    }
}
