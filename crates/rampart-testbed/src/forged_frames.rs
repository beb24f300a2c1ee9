//! Event bodies that imitate the headers of stored frames, built from `docs/storage.md`.

use rampart_types::{CertifiedState, encode};
use xxhash_rust::xxh3::xxh3_64_with_seed;

const SEAL_VERSION: u8 = 2;

/// Returns a state header that is valid at log offset `offset`, and claims that the whole log was
/// durable.
pub fn forge_state_header(offset: u64, salt: [u8; 16]) -> Vec<u8> {
    append_checksum(encode(&(SEAL_VERSION, offset, u64::MAX, [0u8; 20], salt)), offset)
}

/// Returns a frame without a payload that claims the entry at `position`, and is valid at log offset
/// `offset`.
pub fn forge_empty_entry_frame(offset: u64, position: u64) -> Vec<u8> {
    forge_header(offset, position, 1, 0)
}

/// Returns a header without a marker that is valid at log offset `offset`. Its payload checksum is
/// that of an empty payload.
pub fn forge_header(offset: u64, last_position: u64, entry_count: u32, length: u32) -> Vec<u8> {
    let checksum = xxh3_64_with_seed(&[], 0) as u32;
    let fields = (offset, 0u64, last_position, entry_count, length, checksum, [0u8; 16]);
    append_checksum(encode(&(SEAL_VERSION, fields)), offset)
}

/// Returns a frame that holds the encoded `entry` at `position`, and is valid at log offset `offset`.
pub fn forge_entry_frame(offset: u64, position: u64, entry: &[u8]) -> Vec<u8> {
    forge_entry_frame_with_digest(offset, position, entry, [0; 16])
}

/// Like [`forge_entry_frame`], with `digest` as the header's `leaves_digest`.
pub fn forge_entry_frame_with_digest(
    offset: u64,
    position: u64,
    entry: &[u8],
    digest: [u8; 16],
) -> Vec<u8> {
    let payload = [entry, &[0; 2]].concat();
    let (length, checksum) = (payload.len() as u32, xxh3_64_with_seed(&payload, 0) as u32);
    let header = encode(&(SEAL_VERSION, offset, 0u64, position, 1u32, length, checksum, digest));
    [append_checksum(header, offset), payload].concat()
}

/// Rewrites the headers of the intact `segment`, which starts at log offset `start_offset`, as those
/// of format version 3. Each gets a `synced_offset` equal to `start_offset`.
pub fn convert_to_version_3(segment: &mut [u8], start_offset: u64) {
    let mut index = 0;
    while index < segment.len() {
        let mut fields = segment[index..][..53].to_vec();
        fields[9..17].copy_from_slice(&start_offset.to_le_bytes());
        let payload_length = u32::from_le_bytes([fields[29], fields[30], fields[31], fields[32]]);
        let header = append_checksum(fields, start_offset + index as u64);
        segment[index..][..header.len()].copy_from_slice(&header);
        index += header.len() + payload_length as usize;
    }
}

/// Returns a frame of format version 2 that holds `state`, and is valid at log offset `offset`.
pub fn forge_unsalted_state_frame(offset: u64, state: &CertifiedState) -> Vec<u8> {
    let (payload, log_size) = (encode(state), state.certificate.checkpoint.log_size);
    let (length, checksum) = (payload.len() as u32, xxh3_64_with_seed(&payload, 0) as u32);
    let header = encode(&(SEAL_VERSION, offset, 0u64, log_size, 0u32, length, checksum, [0u8; 16]));
    [append_checksum(header, offset), payload].concat()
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
