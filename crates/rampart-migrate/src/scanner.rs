//! Finds the frames of one log file, also behind damage.
//!
//! An event body can imitate a header. Behind a damaged one, the scan therefore continues at an
//! anchor: a header with the server's salt, or a state with a valid certificate.

use crate::frame::{FrameHeader, HEADER_BYTES, LogSalt};
use bytes::Bytes;
use rampart_storage::{DiskFile, checksum::compute_checksum};
use rampart_types::{CertifiedState, Position, crypto::Verifier};
use std::{io, ops::Range, sync::Arc};

const READ_BYTES: usize = 1 << 20;
/// The number of offsets that one step of a search tests.
const SEARCH_BYTES: usize = 4096;
/// Exceeds every real payload, and bounds the read that an imitated header causes.
const MAX_PAYLOAD_BYTES: usize = 1 << 20;

pub(crate) struct FrameScanner<'a> {
    file: Arc<dyn DiskFile>,
    /// The log offsets of the file's bytes.
    offsets: Range<u64>,
    salt: Option<LogSalt>,
    verifier: &'a dyn Verifier,
    next_offset: u64,
    /// Whether a frame certainly starts at `next_offset`. A body can copy a certified state.
    is_at_boundary: bool,
    /// The size of the log before `next_offset`, if it is known.
    log_size: Option<Position>,
    /// The anchor and the frames before it, last first.
    found_headers: Vec<FrameHeader>,
    /// The log offset and the bytes of the last read.
    buffer: (u64, Bytes),
}

impl<'a> FrameScanner<'a> {
    /// `start_offset` must be a frame boundary.
    pub fn new(
        file: Arc<dyn DiskFile>,
        offsets: Range<u64>,
        start_offset: u64,
        salt: Option<LogSalt>,
        verifier: &'a dyn Verifier,
    ) -> Self {
        Self {
            file,
            offsets,
            salt,
            verifier,
            next_offset: start_offset,
            is_at_boundary: true,
            log_size: (start_offset == 0).then_some(Position(0)),
            found_headers: Vec::new(),
            buffer: Default::default(),
        }
    }

    pub fn find_next_header(&mut self) -> io::Result<Option<FrameHeader>> {
        let mut header = self.found_headers.pop();
        if header.is_none() && self.is_at_boundary {
            let bytes = self.read_bytes(self.next_offset, HEADER_BYTES)?;
            header = FrameHeader::decode_with_correction(&bytes, self.next_offset);
        }
        if header.is_none() {
            self.search_anchor()?;
            header = self.found_headers.pop();
        }
        self.next_offset = header.map_or(self.offsets.end, |header| header.get_end_offset());
        self.log_size = header.map(|header| header.last_position);
        Ok(header)
    }

    /// Returns the size of the log after the last header, if it is known.
    pub fn get_log_size(&self) -> Option<Position> {
        self.log_size
    }

    /// Returns `None` if the payload is torn or corrupt.
    pub fn read_payload(&mut self, header: &FrameHeader) -> io::Result<Option<Bytes>> {
        let payload = self.read_unchecked_payload(header)?;
        Ok((compute_checksum(&payload, 0) == header.payload_checksum).then_some(payload))
    }

    pub fn read_unchecked_payload(&mut self, header: &FrameHeader) -> io::Result<Bytes> {
        let length = MAX_PAYLOAD_BYTES.min(header.payload_length as usize);
        self.read_bytes(header.offset + HEADER_BYTES as u64, length)
    }

    /// Fills `found_headers`. The entry frames of formats 2 and 3 have no salt, and count if their
    /// lengths and positions lead to the anchor.
    fn search_anchor(&mut self) -> io::Result<()> {
        let mut entry_headers = Vec::<FrameHeader>::new();
        for chunk_offset in (self.next_offset..self.offsets.end).step_by(SEARCH_BYTES) {
            let bytes = self.read_bytes(chunk_offset, SEARCH_BYTES + HEADER_BYTES - 1)?;
            let windows = bytes.windows(HEADER_BYTES).zip(chunk_offset..);
            for header in windows.filter_map(|(bytes, offset)| FrameHeader::decode(bytes, offset)) {
                self.is_at_boundary = self.salt.is_some_and(|salt| header.has_salt(&salt));
                if self.is_at_boundary || (header.is_state() && self.is_certified(&header)?) {
                    self.found_headers.extend(std::iter::successors(Some(header), |next| {
                        entry_headers.iter().copied().find(|it| {
                            it.get_end_offset() == next.offset
                                && it.last_position == next.get_preceding_size()
                        })
                    }));
                    return Ok(());
                }
                entry_headers.extend((!header.is_state()).then_some(header));
            }
        }
        Ok(())
    }

    fn is_certified(&mut self, header: &FrameHeader) -> io::Result<bool> {
        let state = self.read_payload(header)?.and_then(|it| borsh::from_slice(&it).ok());
        let Some(CertifiedState { certificate, resume_state }) = state else { return Ok(false) };
        Ok(certificate.checkpoint.log_size == header.last_position
            && certificate.checkpoint.resume_digest == resume_state.compute_digest()
            && self
                .verifier
                .verify_quorum(&certificate.to_statement(), &certificate.quorum)
                .is_ok())
    }

    /// Returns up to `length` bytes at the log offset `offset`.
    fn read_bytes(&mut self, offset: u64, length: usize) -> io::Result<Bytes> {
        let remaining_length = self.offsets.end.saturating_sub(offset) as usize;
        let (length, (buffer_offset, buffer)) = (length.min(remaining_length), &mut self.buffer);
        if offset < *buffer_offset || offset + length as u64 > *buffer_offset + buffer.len() as u64
        {
            let read_length = READ_BYTES.clamp(length, remaining_length);
            *buffer = self.file.read_at(offset - self.offsets.start, read_length)?.into();
            *buffer_offset = offset;
        }
        let start = (offset - *buffer_offset) as usize;
        Ok(buffer.slice(start..buffer.len().min(start + length)))
    }
}
