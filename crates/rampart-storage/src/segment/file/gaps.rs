//! The bytes of a segment's file that belong to no intact record.
//!
//! A stored state table accepts the loss of each certificate that it covers and does not list. Any other
//! corrupt certificate is new damage, which fails an audit until the server has seen it.

use super::{ENTRIES_PREFIX, Segment, SegmentFiles};
use crate::segment::record::{FILE_HEADER_BYTES, HEADER_BYTES};
use crate::{Disk, DiskFile};
use rampart_types::CertifiedState;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};
use std::{io, ops::Range};

/// Exceeds the record of a state of the largest federation.
const MAX_STATE_RECORD_BYTES: u64 = 1 << 20;

/// What the scans of a log's segments have found, and their state tables had not accepted.
#[derive(Default)]
pub(crate) struct NewDamage {
    pub has_gap: AtomicBool,
    /// Describes the first corrupt certificate.
    pub certificate_error: OnceLock<String>,
}

impl Segment {
    /// Examines the `gaps` of a scan, before that updates the state table.
    pub(super) fn record_new_gaps(
        &self,
        files: &SegmentFiles,
        gaps: Vec<Range<u64>>,
    ) -> io::Result<()> {
        let (unlisted_offset, rows) =
            (self.unlisted_offset.load(Ordering::SeqCst), files.states.read().clone());
        for gap in gaps {
            let is_listed = rows.iter().any(|row| gap.contains(&row.get_offsets().start));
            if !is_listed && gap.end <= unlisted_offset {
                continue;
            }
            self.new_damage.has_gap.store(true, Ordering::SeqCst);
            self.mark_dirty();
            let length = (gap.end - gap.start).min(MAX_STATE_RECORD_BYTES) as usize;
            if is_listed
                || gap.start >= unlisted_offset
                    && self.is_complete_state(&files.entries.read_at(gap.start, length)?)
            {
                let (offset, name) = (gap.start, self.format_name(ENTRIES_PREFIX));
                let message =
                    format!("a certificate at or after offset {offset} of {name} is corrupt");
                let _ = self.new_damage.certificate_error.set(message);
            }
        }
        Ok(())
    }

    /// Returns whether the invalid `bytes` start with a state whose header or payload is still intact.
    /// An incomplete write ends before its payload does.
    fn is_complete_state(&self, bytes: &[u8]) -> bool {
        let Some(mut payload) = bytes.get(HEADER_BYTES..) else { return false };
        match self.codec.has_intact_header(bytes) {
            true => self.codec.decode_state_length(bytes).is_some_and(|it| it <= payload.len()),
            false => <CertifiedState as borsh::BorshDeserialize>::deserialize(&mut payload)
                .is_ok_and(|it| {
                    it.resume_state.compute_digest() == it.certificate.checkpoint.resume_digest
                }),
        }
    }

    /// Returns the number of bytes that belong to no intact record or header.
    pub fn count_invalid_bytes(&self) -> io::Result<u64> {
        self.count_invalid_file_bytes(&*self.get_files().entries, self.get_file_length())
    }

    /// Like [`Self::count_invalid_bytes`], for the file that `disk` has now. A running server may have
    /// replaced the one that a read-only log has opened.
    pub fn count_stored_invalid_bytes(&self, disk: &dyn Disk) -> io::Result<u64> {
        match disk.open_file_read_only(&self.format_name(ENTRIES_PREFIX)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
            result => {
                result.and_then(|file| self.count_invalid_file_bytes(&*file, file.get_length()?))
            }
        }
    }

    fn count_invalid_file_bytes(&self, file: &dyn DiskFile, file_length: u64) -> io::Result<u64> {
        let header = self.codec.encode_file_header();
        let has_header = file.read_at(0, header.len())? == header;
        let mut valid_bytes = if has_header { FILE_HEADER_BYTES } else { 0 };
        let mut valid_end = valid_bytes;
        self.codec.scan_records(file, 0..file_length, |_, location| {
            valid_end = location.get_offsets().end;
            valid_bytes += valid_end - location.get_offsets().start
        })?;
        // The last record of a growing file was only incomplete.
        let has_grown = file.get_length()? > file_length;
        Ok(if has_grown { valid_end } else { file_length }.saturating_sub(valid_bytes))
    }
}
