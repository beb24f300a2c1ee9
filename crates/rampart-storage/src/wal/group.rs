//! The encoding of one group commit.

use super::shared_batches::SharedBatches;
use crate::{
    DiskFile,
    checksum::{SEAL_BYTES, compute_checksum, seal_value, unseal_value},
};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_core::protocol::WalRecord;
use std::io;

/// Groups start and end at page boundaries, so a write never touches a page of an earlier group
/// and never has to read the page that it overwrites.
const ALIGNMENT_BYTES: usize = 4096;
pub(super) const HEADER_BYTES: usize = 49 + SEAL_BYTES;

/// Describes a group, and the whole write-ahead log once that group is durable.
#[derive(Clone, Copy, Default, PartialEq, BorshSerialize, BorshDeserialize)]
pub(super) struct GroupHeader {
    /// A secret of this server, which keeps payload bytes from passing as a header.
    pub salt: u64,
    pub sequence: u64,
    /// Groups below this sequence number are pruned, and their files may be overwritten.
    pub first_retained_sequence: u64,
    /// The number of intact groups from `first_retained_sequence` to this one.
    pub retained_count: u64,
    /// The files with indexes below this number exist.
    pub file_count: u32,
    /// Whether data was lost and consensus has not yet recorded that.
    pub is_incomplete: bool,
    pub payload_length: u64,
    pub payload_checksum: u32,
}

/// A group with a valid header, found in a file.
pub(super) struct StoredGroup {
    pub header: GroupHeader,
    pub file_index: u32,
    pub offset: u64,
    /// `None` if the payload is torn or corrupt.
    pub records: Option<Vec<WalRecord>>,
    /// Set if the batches of `records` are empty, because the payload store holds them.
    pub shared_batches: Option<SharedBatches>,
}

impl StoredGroup {
    pub fn get_end_offset(&self) -> u64 {
        let length = HEADER_BYTES as u64 + self.header.payload_length;
        self.offset + length.next_multiple_of(ALIGNMENT_BYTES as u64)
    }
}

/// Replaces the contents of `buffer` with a padded group. Sets the header's payload fields.
pub(super) fn encode_group(
    mut header: GroupHeader,
    records: &[WalRecord],
    shared_batches: Option<SharedBatches>,
    buffer: &mut Vec<u8>,
) -> io::Result<()> {
    buffer.clear();
    buffer.resize(HEADER_BYTES, 0);
    records.serialize(buffer)?;
    shared_batches.map_or(Ok(()), |shared_batches| shared_batches.serialize(buffer))?;
    let (header_bytes, payload) = buffer.split_at_mut(HEADER_BYTES);
    header.payload_length = payload.len() as u64;
    header.payload_checksum = compute_checksum(payload, 0);
    header_bytes.copy_from_slice(&seal_value(&header, 0));
    buffer.resize(buffer.len().next_multiple_of(ALIGNMENT_BYTES), 0);
    Ok(())
}

fn decode_payload(mut payload: &[u8]) -> io::Result<(Vec<WalRecord>, Option<SharedBatches>)> {
    let records = Vec::deserialize(&mut payload)?;
    Ok((records, (!payload.is_empty()).then(|| borsh::from_slice(payload)).transpose()?))
}

/// Replaces the contents of `buffer` with one page that reads as the torn start of group `sequence`.
pub(super) fn encode_marker(salt: u64, sequence: u64, buffer: &mut Vec<u8>) {
    buffer.clear();
    buffer.extend(seal_value(&GroupHeader { salt, sequence, ..GroupHeader::default() }, 0));
    buffer.resize(ALIGNMENT_BYTES, 0);
}

/// Returns every group in `file`, including those behind damage and those of earlier uses.
pub(super) fn scan_groups(
    file: &dyn DiskFile,
    file_index: u32,
    salt: u64,
) -> io::Result<Vec<StoredGroup>> {
    // After a crash or a failed fsync, the page cache can hold bytes that the disk does not.
    let length = file.get_length()?;
    file.sync()?;
    file.evict_cache(0..length)?;
    let bytes = file.read_at(0, length as usize)?;
    file.evict_cache(0..length)?;
    let decode_group = |offset: usize| {
        let (header, rest) = bytes[offset..].split_at_checked(HEADER_BYTES)?;
        let header = unseal_value::<GroupHeader>(header, 0).filter(|header| header.salt == salt)?;
        let (records, shared_batches) = rest
            .get(..header.payload_length as usize)
            .filter(|payload| compute_checksum(payload, 0) == header.payload_checksum)
            .and_then(|payload| decode_payload(payload).ok())
            .unzip();
        let shared_batches = shared_batches.flatten();
        Some(StoredGroup { header, file_index, offset: offset as u64, records, shared_batches })
    };
    Ok((0..bytes.len()).step_by(ALIGNMENT_BYTES).filter_map(decode_group).collect())
}
