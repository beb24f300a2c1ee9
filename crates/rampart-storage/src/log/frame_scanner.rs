//! Finds the frames of a log file that is torn or damaged.

use super::frame::{Frame, FrameHeader, HEADER_BYTES, StateSalt};
use super::unsalted_states::UnsaltedStateVerifier;
use crate::DiskFile;
use std::{io, sync::Arc};

/// The size of one read in the search for a frame behind a damaged header.
const SCAN_BYTES: usize = 128 << 10;

pub(super) struct FrameScanner {
    pub file: Arc<dyn DiskFile>,
    /// The log offset of the file's first byte.
    pub start_offset: u64,
    /// `None` accepts every salt.
    pub salt: Option<StateSalt>,
    /// `None` finds no state of format version 2 behind a damaged header.
    pub unsalted_states: Option<Arc<UnsaltedStateVerifier>>,
    /// Whether a header of format version 4 precedes the scanned frames, so that none is older.
    pub follows_marker: bool,
}

impl FrameScanner {
    /// Returns the header at the frame boundary `offset`. If more than one of its bits is damaged,
    /// returns the next authentic state header, because all other bytes may belong to an event.
    pub fn find_header(&self, offset: u64) -> io::Result<Option<FrameHeader>> {
        if let Some(header) = decode_with_correction(self.read_at(offset, HEADER_BYTES)?, offset) {
            return Ok(Some(header));
        }
        self.search_header(offset, |it| Ok(it.is_state() && self.is_authentic_state(it)?))
    }

    /// Returns the first header at any byte from `offset` on that satisfies `predicate`.
    pub fn search_header(
        &self,
        offset: u64,
        mut predicate: impl FnMut(FrameHeader) -> io::Result<bool>,
    ) -> io::Result<Option<FrameHeader>> {
        for chunk_offset in (offset..self.get_end_offset()?).step_by(SCAN_BYTES) {
            let bytes = self.read_at(chunk_offset, SCAN_BYTES + HEADER_BYTES - 1)?;
            let headers = (bytes.windows(HEADER_BYTES).zip(chunk_offset..))
                .filter_map(|(bytes, offset)| FrameHeader::decode(bytes, offset));
            for header in headers {
                if predicate(header)? {
                    return Ok(Some(header));
                }
            }
        }
        Ok(None)
    }

    fn is_authentic_state(&self, header: FrameHeader) -> io::Result<bool> {
        if self.salt.is_none_or(|salt| salt == header.leaves_digest) {
            return Ok(true);
        }
        self.unsalted_states.as_ref().map_or(Ok(false), |it| it.is_frame_boundary(self, header))
    }

    /// Returns whether a header at or after the frame boundary `offset` satisfies `predicate`.
    pub fn contains_header(
        &self,
        mut offset: u64,
        predicate: impl Fn(&FrameHeader) -> bool,
    ) -> io::Result<bool> {
        while let Some(header) = self.find_header(offset)? {
            if predicate(&header) {
                return Ok(true);
            }
            offset = header.get_end_offset();
        }
        Ok(false)
    }

    /// Returns the frame that `header` describes, or `None` if it is corrupt.
    pub fn read_frame(&self, header: FrameHeader) -> io::Result<Option<Frame>> {
        Ok(Frame::verify(header, self.read_at(header.offset, header.get_length())?))
    }

    pub fn get_end_offset(&self) -> io::Result<u64> {
        Ok(self.start_offset + self.file.get_length()?)
    }

    pub fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.file.read_at(offset - self.start_offset, length)
    }
}

/// Decodes a header of which at most one bit is flipped.
pub(super) fn decode_with_correction(bytes: Vec<u8>, offset: u64) -> Option<FrameHeader> {
    FrameHeader::decode(&bytes, offset).or_else(|| {
        // The offset follows the seal's version, and rules out most other bytes without a checksum.
        if (u64::from_le_bytes(*bytes.get(1..)?.first_chunk()?) ^ offset).count_ones() > 1 {
            return None;
        }
        (0..8 * bytes.len()).find_map(|bit_index| {
            let mut bytes = bytes.clone();
            bytes[bit_index / 8] ^= 1 << (bit_index % 8);
            FrameHeader::decode(&bytes, offset)
        })
    })
}
