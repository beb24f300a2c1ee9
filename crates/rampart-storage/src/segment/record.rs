//! The self-describing records of a segment file (G2).
//!
//! `type u8 | position_offset u32 | length u24 | payload_checksum u32 | tag u32 | payload`

use crate::DiskFile;
use crate::checksum::{append_checksum, compute_checksum, strip_checksum};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::{Buf, BufMut};
use rampart_types::{Digest, MAX_EVENT_BYTES, Position};
use siphasher::sip::SipHasher13;
use std::{io, ops::Range};

pub(super) const HEADER_BYTES: usize = 16;
/// The salt and its checksum, which precede the first record.
pub(super) const FILE_HEADER_BYTES: u64 = 20;
/// The header bytes that the tag covers.
const TAGGED_BYTES: usize = 12;
const LENGTH_BITS: u32 = 24;
const SCAN_BUFFER_BYTES: usize = 1 << 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum RecordType {
    /// An encoded entry.
    Entry = 0xe1,
    /// A Borsh `CertifiedState`. Its position is its log size.
    State = 0xc5,
}

pub(super) struct Record<'a> {
    pub record_type: RecordType,
    pub position: Position,
    pub payload: &'a [u8],
}

/// The fields of a header that may be damaged.
pub(super) struct RecordHeader {
    /// The position and the payload length, if it is the intact header of an entry.
    pub entry: Option<(Position, usize)>,
    pub payload_checksum: u32,
}

/// The file offset of a record in the high 40 bits, and its payload length. 0 is no location.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct Location(pub u64);

impl Location {
    pub fn new(offset: u64, payload_length: usize) -> Self {
        Self(offset << LENGTH_BITS | payload_length as u64)
    }

    pub fn get_payload_length(self) -> usize {
        (self.0 % (1 << LENGTH_BITS)) as usize
    }

    pub fn get_offsets(self) -> Range<u64> {
        let offset = self.0 >> LENGTH_BITS;
        offset..offset + (HEADER_BYTES + self.get_payload_length()) as u64
    }
}

/// Encodes and decodes the records of one segment.
#[derive(Clone, Copy)]
pub(super) struct RecordCodec {
    hasher: SipHasher13,
    /// The position with offset 0, which precedes the segment's first entry.
    base_position: Position,
}

impl RecordCodec {
    /// Uses the salt in `file_header`, or `default_salt` if that is damaged.
    pub fn new(first_position: Position, file_header: &[u8], default_salt: [u8; 16]) -> Self {
        let base_position = first_position - 1;
        let salt = strip_checksum(file_header, base_position.0).and_then(|it| it.try_into().ok());
        Self { hasher: SipHasher13::new_with_key(&salt.unwrap_or(default_salt)), base_position }
    }

    pub fn encode_file_header(&self) -> Vec<u8> {
        let mut bytes = self.hasher.key().to_vec();
        append_checksum(&mut bytes, 0, self.base_position.0);
        bytes
    }

    fn compute_tag(&self, header: &[u8]) -> [u8; 4] {
        (self.hasher.hash(&header[..TAGGED_BYTES]) as u32).to_le_bytes()
    }

    /// Returns a MAC of `leaf_hash`. Without the salt, nobody can find another leaf that has it.
    pub fn compute_fingerprint(&self, leaf_hash: &Digest) -> u64 {
        self.hasher.hash(&leaf_hash.0)
    }

    /// Appends a record whose payload `write_payload` appends, and returns the payload's length.
    pub fn encode_record(
        &self,
        buffer: &mut Vec<u8>,
        record_type: RecordType,
        position: Position,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) -> usize {
        let start = buffer.len();
        buffer.extend_from_slice(&[0; HEADER_BYTES]);
        write_payload(buffer);
        let (header, payload) = buffer[start..].split_at_mut(HEADER_BYTES);
        assert!(payload.len() < 1 << LENGTH_BITS, "record payload has {} bytes", payload.len());
        let position_offset = u32::try_from(position.0 - self.base_position.0);
        let mut fields = &mut *header;
        fields.put_u8(record_type as u8);
        fields.put_u32_le(position_offset.expect("a segment has fewer than 2^32 positions"));
        fields.put_uint_le(payload.len() as u64, 3);
        fields.put_u32_le(compute_checksum(payload, 0));
        let tag = self.compute_tag(header);
        header[TAGGED_BYTES..].copy_from_slice(&tag);
        payload.len()
    }

    /// Returns the intact record at the start of `bytes`.
    pub fn decode_record<'a>(&self, bytes: &'a [u8]) -> Option<Record<'a>> {
        self.decode_prefix(bytes).ok().flatten()
    }

    /// Returns whether `bytes` starts with a header that this segment's writer has produced.
    pub fn has_intact_header(&self, bytes: &[u8]) -> bool {
        bytes.get(..HEADER_BYTES).is_some_and(|it| self.compute_tag(it) == it[TAGGED_BYTES..])
    }

    /// Decodes the first [`HEADER_BYTES`] of `bytes`.
    pub fn decode_header(&self, bytes: &[u8]) -> RecordHeader {
        let is_entry = bytes[0] == RecordType::Entry as u8 && self.has_intact_header(bytes);
        let mut fields = &bytes[1..];
        let position = self.base_position + u64::from(fields.get_u32_le());
        let entry = Some((position, fields.get_uint_le(3) as usize)).filter(|_| is_entry);
        RecordHeader { entry, payload_checksum: fields.get_u32_le() }
    }

    /// Returns the payload length in the intact header at the start of `bytes`, if it is a state's.
    pub fn decode_state_length(&self, bytes: &[u8]) -> Option<usize> {
        (bytes[0] == RecordType::State as u8).then(|| (&bytes[5..]).get_uint_le(3) as usize)
    }

    /// Like [`Self::decode_record`], but fails with the required length if `bytes` is too short.
    fn decode_prefix<'a>(&self, bytes: &'a [u8]) -> Result<Option<Record<'a>>, usize> {
        let header = bytes.get(..HEADER_BYTES).ok_or(HEADER_BYTES)?;
        let record_type = [RecordType::Entry, RecordType::State].into_iter().find(|it| {
            *it as u8 == header[0] && self.compute_tag(header) == header[TAGGED_BYTES..]
        });
        let Some(record_type) = record_type else { return Ok(None) };
        let mut fields = &header[1..];
        let position = self.base_position + u64::from(fields.get_u32_le());
        let length = HEADER_BYTES + fields.get_uint_le(3) as usize;
        let payload = bytes.get(HEADER_BYTES..length).ok_or(length)?;
        let is_intact = compute_checksum(payload, 0) == fields.get_u32_le();
        Ok(is_intact.then_some(Record { record_type, position, payload }))
    }

    /// Visits each intact record within `offsets`. After an invalid one it advances by one byte.
    pub fn scan_records(
        &self,
        file: &dyn DiskFile,
        offsets: Range<u64>,
        mut visit: impl FnMut(Record, Location),
    ) -> io::Result<()> {
        let (mut offset, mut required_length) = (offsets.start, HEADER_BYTES);
        loop {
            let remaining_length = offsets.end.saturating_sub(offset) as usize;
            let bytes =
                file.read_at(offset, required_length.max(SCAN_BUFFER_BYTES).min(remaining_length))?;
            if bytes.len() < HEADER_BYTES {
                return Ok(());
            }
            // Later records can lie within the length that a torn record claims.
            let mut index = usize::from(bytes.len() < required_length);
            required_length = loop {
                match self.decode_prefix(&bytes[index..]) {
                    Ok(Some(record)) => {
                        let location = Location::new(offset + index as u64, record.payload.len());
                        index += HEADER_BYTES + record.payload.len();
                        visit(record, location);
                    }
                    Ok(None) => index += 1,
                    Err(length) => break length,
                }
            };
            offset += index as u64;
        }
    }
}

/// Appends records to a file through a buffer.
pub(super) struct RecordWriter<'a> {
    codec: RecordCodec,
    file: &'a dyn DiskFile,
    /// The file offset of `buffer`.
    offset: u64,
    buffer: Vec<u8>,
    needs_separator: bool,
}

impl<'a> RecordWriter<'a> {
    /// The size at which the buffer is written, so that it stays in the CPU cache.
    const BUFFER_BYTES: usize = 512 << 10;

    pub fn new(codec: RecordCodec, file: &'a dyn DiskFile, file_length: u64) -> Self {
        let (offset, buffer) = match file_length < FILE_HEADER_BYTES {
            true => (0, codec.encode_file_header()),
            false => (file_length, Vec::new()),
        };
        Self { codec, file, offset, buffer, needs_separator: false }
    }

    /// Allocates the buffer for about `byte_count` bytes of records at once.
    pub fn reserve_bytes(&mut self, byte_count: usize) {
        self.buffer.reserve(byte_count.min(Self::BUFFER_BYTES + 2 * MAX_EVENT_BYTES));
    }

    /// Precedes the first record by bytes that no client can predict. Otherwise its first bytes
    /// could complete a torn record, which would then hide it from a scan.
    pub fn require_separator(&mut self) {
        self.needs_separator = self.buffer.is_empty();
    }

    pub fn append_record(
        &mut self,
        record_type: RecordType,
        position: Position,
        write_payload: impl FnOnce(&mut Vec<u8>),
    ) -> io::Result<Location> {
        if std::mem::take(&mut self.needs_separator) {
            self.buffer.extend(self.codec.encode_file_header());
        }
        if self.buffer.len() >= Self::BUFFER_BYTES {
            self.flush_buffer()?;
        }
        let offset = self.offset + self.buffer.len() as u64;
        let length =
            self.codec.encode_record(&mut self.buffer, record_type, position, write_payload);
        Ok(Location::new(offset, length))
    }

    /// Returns the file's length.
    pub fn flush_buffer(&mut self) -> io::Result<u64> {
        if !self.buffer.is_empty() {
            self.file.write_at(self.offset, &self.buffer)?;
            self.offset += self.buffer.len() as u64;
            self.buffer.clear();
        }
        Ok(self.offset)
    }
}
