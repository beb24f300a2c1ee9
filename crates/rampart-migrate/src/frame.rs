//! The frame, which is the unit of checksumming in the old logs.
//!
//! A block is any number of entry frames and one state frame. An entry frame's payload is the
//! encoded entries and then the `u16` offset of each. A state frame's payload is a `CertifiedState`.

use borsh::BorshDeserialize;
use rampart_storage::checksum::unseal_value;
use rampart_types::Position;

pub(crate) const HEADER_BYTES: usize = 57;

/// A secret of the server, which an event body therefore cannot imitate.
pub(crate) type LogSalt = [u8; 16];

/// Precedes each payload. It is sealed with its `offset` as the seed.
#[derive(Clone, Copy, PartialEq, BorshDeserialize)]
pub(crate) struct FrameHeader {
    /// The frame's offset in the concatenation of all segments.
    pub offset: u64,
    _unsynced_length: u32,
    /// In format 4, the bits `10` and then 30 bits of the salt.
    marker: u32,
    /// The position of the last entry in or before the frame.
    pub last_position: Position,
    /// Zero for a state frame.
    pub entry_count: u32,
    pub payload_length: u32,
    pub payload_checksum: u32,
    /// In a state frame of format 3 or 4, the salt.
    digest: [u8; 16],
}

impl FrameHeader {
    /// Decodes the header at the start of `bytes`, which were read at log offset `offset`.
    pub fn decode(bytes: &[u8], offset: u64) -> Option<Self> {
        let bytes = bytes.get(..HEADER_BYTES).filter(|it| it[1..9] == offset.to_le_bytes())?;
        unseal_value(bytes, offset).filter(|it: &Self| it.last_position.0 >= it.entry_count.into())
    }

    /// Like [`Self::decode`], but corrects one flipped bit.
    pub fn decode_with_correction(bytes: &[u8], offset: u64) -> Option<Self> {
        Self::decode(bytes, offset).or_else(|| {
            (0..8 * bytes.len()).find_map(|bit_index| {
                let mut bytes = bytes.to_vec();
                bytes[bit_index / 8] ^= 1 << (bit_index % 8);
                Self::decode(&bytes, offset)
            })
        })
    }

    /// Returns the header of the entry frame from `offset` up to this one, which follows a log of
    /// `preceding_size`. If several frames lie between, it is right only for the first one's entries.
    pub fn infer_previous(&self, offset: u64, preceding_size: Position) -> Option<Self> {
        let last_position = self.get_preceding_size();
        let entry_count = last_position.0.checked_sub(preceding_size.0)?.try_into().ok()?;
        let payload_length =
            self.offset.checked_sub(offset + HEADER_BYTES as u64)?.try_into().ok()?;
        let header = Self { offset, last_position, entry_count, payload_length, ..*self };
        (entry_count > 0).then_some(header)
    }

    pub fn is_state(&self) -> bool {
        self.entry_count == 0
    }

    pub fn has_salt(&self, salt: &LogSalt) -> bool {
        self.marker == 0b10 << 30 | u32::from_le_bytes(salt.as_chunks().0[0]) >> 2
            || (self.is_state() && self.digest == *salt)
    }

    /// Returns the size of the log before the frame.
    pub fn get_preceding_size(&self) -> Position {
        self.last_position - u64::from(self.entry_count)
    }

    pub fn get_end_offset(&self) -> u64 {
        self.offset + HEADER_BYTES as u64 + u64::from(self.payload_length)
    }
}
