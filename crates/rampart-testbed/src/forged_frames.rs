//! Event bodies that imitate stored records, built from `docs/storage.md`.

use rampart_types::encode;
use siphasher::sip::SipHasher13;
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SEAL_VERSION: u8 = 2;

/// The types of a segment's records.
pub const ENTRY_RECORD_TYPE: u8 = 0xe1;
pub const STATE_RECORD_TYPE: u8 = 0xc5;
pub const RECORD_HEADER_BYTES: usize = 16;
/// The salt and its checksum, which precede a segment's first record.
pub const SEGMENT_HEADER_BYTES: usize = 20;

/// Returns a record that is valid in a segment with `salt`.
pub fn forge_record(
    record_type: u8,
    position_offset: u32,
    payload: &[u8],
    salt: [u8; 16],
) -> Vec<u8> {
    let mut bytes = encode(&(record_type, position_offset));
    bytes.extend(&payload.len().to_le_bytes()[..3]);
    bytes.extend((xxh3_64_with_seed(payload, 0) as u32).to_le_bytes());
    bytes.extend((SipHasher13::new_with_key(&salt).hash(&bytes) as u32).to_le_bytes());
    [&bytes, payload].concat()
}

/// Returns a record without the segment's salt that claims a far later position.
pub fn forge_distant_record() -> Vec<u8> {
    forge_record(ENTRY_RECORD_TYPE, u32::MAX, &[0; 41], [0; 16])
}

/// Returns `header_count` headers of the write-ahead log, with a period of 55 bytes. Each claims
/// that many earlier groups are lost.
pub fn forge_group_headers(header_count: usize, salt: [u8; 8]) -> Vec<u8> {
    let mut header = append_checksum(encode(&(SEAL_VERSION, salt, 1u64 << 40, [0u8; 33])), 0);
    header.push(0);
    header.repeat(header_count)
}

fn append_checksum(mut bytes: Vec<u8>, seed: u64) -> Vec<u8> {
    bytes.extend((xxh3_64_with_seed(&bytes, seed) as u32).to_le_bytes());
    bytes
}
