//! The frame, which is the log's unit of checksumming, reading and repair.
//!
//! An entry frame's payload is the encoded entries followed by the 16-bit start offset of each.
//! A state frame ends a block; its payload is a `CertifiedState`.

use crate::checksum::{SEAL_BYTES, compute_checksum, seal_value, unseal_value};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rampart_types::{CertifiedState, Digest, Entry, FederationId, Position};
use std::ops::{Range, RangeInclusive};

pub(super) const HEADER_BYTES: usize = 52 + SEAL_BYTES;
/// Exceeds the length of every entry frame and the next header.
pub(super) const MAX_FRAME_BYTES: usize = 128 << 10;

/// A secret of this server in each state header, which an event body therefore cannot imitate.
/// It is zero in the frames of format version 2.
pub(super) type StateSalt = [u8; 16];

/// The two highest bits of a marker, which no log offset has.
const MARKER_PREFIX: u32 = 0b10;

/// Returns 30 bits of `salt` below [`MARKER_PREFIX`].
fn derive_marker(salt: &StateSalt) -> u32 {
    MARKER_PREFIX << 30 | u32::from_le_bytes(salt.as_chunks().0[0]) >> 2
}

/// Returns the [`FrameHeader::sync_field`] of a frame at `offset`.
pub(super) fn encode_sync_field(salt: &StateSalt, offset: u64, synced_offset: u64) -> u64 {
    u64::from(derive_marker(salt)) << 32 | (offset - synced_offset).min(u32::MAX.into())
}

/// Precedes each payload in the log, and is repeated in the frame index.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct FrameHeader {
    /// The frame's byte offset in the concatenation of all segments.
    pub offset: u64,
    /// The high half is a secret marker of this server. The low half is the saturated distance from
    /// [`Self::get_synced_offset`] to `offset`. Before format version 4, it is that offset itself.
    pub sync_field: u64,
    /// The position of the last entry in or before the frame.
    pub last_position: Position,
    /// Zero for a state frame.
    pub entry_count: u32,
    pub payload_length: u32,
    pub payload_checksum: u32,
    /// The result of [`hash_leaves`], against which a repair is verified. A state frame has the
    /// [`StateSalt`] here.
    pub leaves_digest: [u8; 16],
}

impl FrameHeader {
    /// Decodes the header at the start of `bytes`, which were read at log offset `offset`.
    pub fn decode(bytes: &[u8], offset: u64) -> Option<Self> {
        unseal_value(bytes.get(..HEADER_BYTES)?, offset).filter(|it: &Self| it.offset == offset)
    }

    pub fn encode(&self) -> Vec<u8> {
        seal_value(self, self.offset)
    }

    pub fn is_state(&self) -> bool {
        self.entry_count == 0
    }

    /// Returns the length of the log that was durable when the frame was written, or 0 if unknown.
    pub fn get_synced_offset(&self) -> u64 {
        match (self.sync_field >> 62 == u64::from(MARKER_PREFIX), self.sync_field as u32) {
            (false, _) => self.sync_field,
            (true, u32::MAX) => 0,
            (true, distance) => self.offset.saturating_sub(distance.into()),
        }
    }

    /// Returns whether the server with `salt` wrote this header in format version 4.
    pub fn has_marker(&self, salt: &StateSalt) -> bool {
        self.sync_field >> 32 == u64::from(derive_marker(salt))
    }

    /// Returns whether this header has the marker or the state salt, which no event body can imitate.
    pub fn has_secret(&self, salt: &StateSalt) -> bool {
        self.has_marker(salt) || (self.is_state() && self.leaves_digest == *salt)
    }

    /// Returns the size of the log before the frame.
    pub fn get_preceding_size(&self) -> Position {
        *self.get_positions().start() - 1
    }

    pub fn get_positions(&self) -> RangeInclusive<Position> {
        self.last_position + 1 - u64::from(self.entry_count)..=self.last_position
    }

    pub fn get_length(&self) -> usize {
        HEADER_BYTES + self.payload_length as usize
    }

    pub fn get_end_offset(&self) -> u64 {
        self.offset + self.get_length() as u64
    }

    /// Appends a frame to `buffer` and returns its header. `encode_payload` appends the payload
    /// and sets the fields that describe its entries.
    pub fn encode_frame(
        mut self,
        buffer: &mut Vec<u8>,
        encode_payload: impl FnOnce(&mut Self, &mut Vec<u8>),
    ) -> Self {
        let start = buffer.len();
        buffer.resize(start + HEADER_BYTES, 0);
        encode_payload(&mut self, buffer);
        let (header_bytes, payload) = buffer[start..].split_at_mut(HEADER_BYTES);
        self.payload_length = payload.len() as u32;
        self.payload_checksum = compute_checksum(payload, 0);
        header_bytes.copy_from_slice(&self.encode());
        self
    }
}

/// Appends the payload of a frame that holds a prefix of `entries`, and returns the prefix's
/// length. The frame ends with the entry that reaches `target_bytes`.
pub(super) fn encode_entries(entries: &[Entry], target_bytes: u16, buffer: &mut Vec<u8>) -> usize {
    let payload_start = buffer.len();
    let mut offsets = Vec::new();
    for entry in entries {
        offsets.push(((buffer.len() - payload_start) as u16).to_le_bytes());
        entry.encode_into(buffer);
        if buffer.len() - payload_start >= usize::from(target_bytes) {
            break;
        }
    }
    buffer.extend_from_slice(offsets.as_flattened());
    offsets.len()
}

/// Returns a collision-resistant digest of a frame's leaf hashes.
pub(super) fn hash_leaves(leaf_hashes: &[Digest]) -> [u8; 16] {
    let bytes: Vec<[u8; 32]> = leaf_hashes.iter().map(|hash| hash.0).collect();
    Digest::compute_blake3(bytes.as_flattened()).0.as_chunks().0[0]
}

/// A frame whose checksums are correct.
pub(super) struct Frame {
    pub header: FrameHeader,
    pub payload: Bytes,
}

impl Frame {
    /// Returns the frame if `bytes` is exactly the frame that `header` describes.
    pub fn verify(header: FrameHeader, bytes: Vec<u8>) -> Option<Self> {
        let is_intact = bytes.len() == header.get_length()
            && FrameHeader::decode(&bytes, header.offset) == Some(header)
            && compute_checksum(&bytes[HEADER_BYTES..], 0) == header.payload_checksum;
        is_intact.then(|| Self { header, payload: Bytes::from(bytes).slice(HEADER_BYTES..) })
    }

    pub fn decode_entries(&self, federation_id: &FederationId) -> Option<Vec<Entry>> {
        // The table of offsets is not read, because a detached frame can be part of an event body.
        let length = self.payload.len().checked_sub(2 * self.header.entry_count as usize)?;
        let bytes = self.payload.slice(..length);
        Entry::decode_all(federation_id, *self.header.get_positions().start(), bytes).ok()
    }

    pub fn decode_state(&self) -> Option<CertifiedState> {
        borsh::from_slice(&self.payload).ok()
    }

    /// Returns the payload offset of the entry with `index` in the frame, or the end of the last
    /// entry for `index == entry_count`.
    pub fn get_entry_offset(&self, index: usize) -> usize {
        let table_offset = self.payload.len() - 2 * self.header.entry_count as usize;
        let offset = self.payload[table_offset..].as_chunks().0.get(index);
        offset.map_or(table_offset, |offset| usize::from(u16::from_le_bytes(*offset)))
    }

    /// Returns the encoding of the entries with `indexes` in the frame.
    pub fn slice_entries(&self, indexes: Range<usize>) -> Bytes {
        self.payload.slice(self.get_entry_offset(indexes.start)..self.get_entry_offset(indexes.end))
    }
}
