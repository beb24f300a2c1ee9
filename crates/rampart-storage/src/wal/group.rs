//! The encoding of one group commit.
//!
//! A group is the header and the payload, and then a trailer: a copy of the header and the parity
//! of the earlier pages. Both parts start and end at page boundaries, so a write never touches a
//! page of an earlier group and never has to read the page that it overwrites.

use super::parity::{Page, compute_parity, get_parity_length, restore_page};
use crate::{
    checksum::{SEAL_BYTES, compute_checksum, seal_value, unseal_value},
    unreadable_pages::PAGE_BYTES,
};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_core::protocol::WalRecord;
use std::io;

/// The checksum seed of the header in a trailer. That of the first header is 0.
const TRAILER_SEED: u64 = 1;
pub(super) const HEADER_BYTES: usize = 49 + SEAL_BYTES;

/// Decodes the payload of a group whose checksum is correct.
pub(super) type PayloadDecoder<'a> = &'a dyn Fn(&[u8]) -> Option<Vec<WalRecord>>;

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

impl GroupHeader {
    /// Returns the padded length of the header and the payload.
    pub fn get_data_length(&self) -> usize {
        (HEADER_BYTES + self.payload_length as usize).next_multiple_of(PAGE_BYTES)
    }

    /// Returns the length of the trailer without its padding.
    fn get_trailer_length(&self) -> usize {
        HEADER_BYTES + get_parity_length(self.get_data_length() / PAGE_BYTES)
    }
}

/// A group with a valid header or trailer, found in a file.
pub(super) struct StoredGroup {
    pub header: GroupHeader,
    pub file_index: u32,
    /// The offset of the header, or that of the trailer from which no group could be restored.
    pub offset: u64,
    /// `None` if the payload is torn or corrupt.
    pub records: Option<Vec<WalRecord>>,
    /// The offset and the contents of a page that is damaged in the file.
    pub restored_page: Option<(u64, Box<Page>)>,
    /// The trailer of an intact group, if the file has other bytes in its place.
    pub restored_trailer: Option<Vec<u8>>,
}

impl StoredGroup {
    pub fn get_end_offset(&self) -> u64 {
        let trailer_length = self.header.get_trailer_length().next_multiple_of(PAGE_BYTES);
        self.offset + (self.header.get_data_length() + trailer_length) as u64
    }
}

/// Replaces the contents of `buffer` with a padded group. Sets the header's payload fields.
pub(super) fn encode_group(
    mut header: GroupHeader,
    records: &[WalRecord],
    buffer: &mut Vec<u8>,
) -> io::Result<()> {
    buffer.clear();
    buffer.resize(HEADER_BYTES, 0);
    records.serialize(buffer)?;
    let (header_bytes, payload) = buffer.split_at_mut(HEADER_BYTES);
    header.payload_length = payload.len() as u64;
    header.payload_checksum = compute_checksum(payload, 0);
    header_bytes.copy_from_slice(&seal_value(&header, 0));
    buffer.resize(header.get_data_length(), 0);
    buffer.extend(encode_trailer(&header, buffer));
    Ok(())
}

/// Returns the padded trailer of `data`, which is the padded header and payload.
fn encode_trailer(header: &GroupHeader, data: &[u8]) -> Vec<u8> {
    let mut trailer = seal_value(header, TRAILER_SEED);
    trailer.extend(compute_parity(data.as_chunks().0));
    trailer.resize(trailer.len().next_multiple_of(PAGE_BYTES), 0);
    trailer
}

/// Replaces the contents of `buffer` with one page that reads as the torn start of group `sequence`.
pub(super) fn encode_marker(salt: u64, sequence: u64, buffer: &mut Vec<u8>) {
    buffer.clear();
    buffer.extend(seal_value(&GroupHeader { salt, sequence, ..GroupHeader::default() }, 0));
    buffer.resize(PAGE_BYTES, 0);
}

/// Returns every group in the `bytes` of a file, including those behind damage and those of earlier
/// uses. It skips those below `min_sequence`, which each intact group raises to its first retained one.
pub(super) fn scan_groups(
    bytes: &[u8],
    file_index: u32,
    salt: u64,
    min_sequence: &mut u64,
    decode_payload: PayloadDecoder,
) -> Vec<StoredGroup> {
    let mut groups = Vec::<StoredGroup>::new();
    for offset in (0..bytes.len()).step_by(PAGE_BYTES) {
        let decode_header = |seed| {
            let header = unseal_value::<GroupHeader>(bytes[offset..].get(..HEADER_BYTES)?, seed);
            header.filter(|header| header.salt == salt && header.sequence >= *min_sequence)
        };
        if let Some(header) = decode_header(0) {
            let mut group =
                decode_group(header, file_index, offset, &bytes[offset..], decode_payload);
            if group.records.is_some() {
                *min_sequence = header.first_retained_sequence.max(*min_sequence);
                // A torn write can end in the padding, which reads as zeros once the file is longer.
                let end_offset = bytes.len().min(offset + header.get_data_length());
                let mut data = bytes[offset..end_offset].to_vec();
                data.resize(header.get_data_length(), 0);
                group.restored_trailer = Some(encode_trailer(&header, &data))
                    .filter(|trailer| !bytes[end_offset..].starts_with(trailer));
            }
            groups.push(group);
        } else if let Some(header) = decode_header(TRAILER_SEED)
            && !groups.last().is_some_and(|group| group.header == header && group.records.is_some())
        {
            let group = restore_group(header, file_index, offset, bytes, decode_payload);
            groups.push(
                group.unwrap_or_else(|| {
                    decode_group(header, file_index, offset, &[], decode_payload)
                }),
            );
        }
    }
    groups
}

/// Decodes the group of `header`, which starts `bytes`.
fn decode_group(
    header: GroupHeader,
    file_index: u32,
    offset: usize,
    bytes: &[u8],
    decode_payload: PayloadDecoder,
) -> StoredGroup {
    let records = bytes
        .get(HEADER_BYTES..HEADER_BYTES + header.payload_length as usize)
        .filter(|payload| compute_checksum(payload, 0) == header.payload_checksum)
        .and_then(decode_payload);
    StoredGroup {
        header,
        file_index,
        offset: offset as u64,
        records,
        restored_page: None,
        restored_trailer: None,
    }
}

/// Returns the group whose trailer is at `trailer_offset` of `bytes`, if it has one damaged page.
fn restore_group(
    header: GroupHeader,
    file_index: u32,
    trailer_offset: usize,
    bytes: &[u8],
    decode_payload: PayloadDecoder,
) -> Option<StoredGroup> {
    let offset = trailer_offset.checked_sub(header.get_data_length())?;
    let parity = bytes[trailer_offset..].get(HEADER_BYTES..header.get_trailer_length())?;
    let mut pages = bytes[offset..trailer_offset].as_chunks().0.to_vec();
    let (index, page) = restore_page(&pages, parity)?;
    pages[index] = page;
    let group = decode_group(header, file_index, offset, pages.as_flattened(), decode_payload);
    let is_intact = group.records.is_some()
        && unseal_value::<GroupHeader>(&pages[0][..HEADER_BYTES], 0) == Some(header);
    let restored_page = Some(((offset + index * PAGE_BYTES) as u64, Box::new(page)));
    is_intact.then_some(StoredGroup { restored_page, ..group })
}
