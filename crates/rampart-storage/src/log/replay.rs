//! Reads and indexes the blocks after the snapshot (R1).

use super::{
    Log, LogStore, LogTip,
    frame::{FrameHeader, HEADER_BYTES},
    frame_scanner::FrameScanner,
};
use crate::OpenError;
use borsh::BorshDeserialize;
use rampart_core::ledger::{CertifiedBlock, StoreError};
use rampart_types::{CertifiedState, Entry};
use std::io;

/// The limit on the size of a state whose header is corrupt.
const MAX_STATE_BYTES: usize = 1 << 20;

/// What follows the last replayed block.
#[derive(PartialEq, Eq)]
pub(super) enum ReplayEnd {
    /// Nothing, or the intact start of a block.
    Incomplete,
    /// A complete frame that fails its checksum.
    CorruptFrame,
    /// A block with correct checksums and a wrong root, which no torn write can produce.
    WrongRoot,
}

/// Reads the first `log_length` bytes of a log, which a server may be extending.
pub(super) struct Replayer<'a> {
    pub log: &'a Log,
    pub log_length: u64,
}

impl Replayer<'_> {
    /// Indexes all complete blocks after the store's tip.
    pub fn replay_blocks(&self, store: &mut LogStore) -> Result<ReplayEnd, OpenError> {
        let (maintenance, mut snapshot_count) = (store.create_maintenance(), 0);
        loop {
            let (block, headers) = match self.read_block(&store.tip)? {
                Ok(block) => block,
                Err(end) => return Ok(end),
            };
            let Ok(extension) = store.tip.extend_tree(&block) else {
                return Ok(ReplayEnd::WrongRoot);
            };
            store.index_block(&block, extension, &headers);
            snapshot_count += usize::from(store.freeze_tip());
            store.publish_frozen_tip().map_err(StoreError::from)?;
            // Each run holds a descriptor. An ordinary start is shorter, and waits for no merge.
            if snapshot_count >= self.log.config.merge_fan_in {
                snapshot_count = 0;
                while maintenance.flush_or_merge()? {}
            }
        }
    }

    /// Returns whether a frame shows that bytes at the frame boundary `offset`, which follows
    /// `tip`, were durable. If none does, the rest of the log is a torn tail.
    pub fn is_durable(&self, tip: &LogTip, offset: u64) -> io::Result<bool> {
        // Only the newest segment may hold unsynced bytes.
        if self.log.segments.get_last_start().is_some_and(|start| start > offset) {
            return Ok(true);
        }
        let is_proof = |header: &FrameHeader| {
            header.offset < self.log_length && header.get_synced_offset() > offset
        };
        Ok(offset < self.log_length
            && self.create_scanner(tip, offset)?.contains_header(offset, is_proof)?)
    }

    /// Returns the entries from `tip` to the next intact state. Skips corrupt states that were
    /// durable, since that one covers the same entries.
    fn read_block(
        &self,
        tip: &LogTip,
    ) -> io::Result<Result<(CertifiedBlock, Vec<FrameHeader>), ReplayEnd>> {
        let (log, mut offset) = (self.log, tip.end_offset);
        let (mut entries, mut headers) = (Vec::new(), Vec::new());
        while offset + HEADER_BYTES as u64 <= self.log_length {
            let header = match log.segments.read_header(offset)? {
                None => self.infer_state_header(tip, &entries, offset)?,
                header => header,
            };
            let Some(header) = header else { return Ok(Err(ReplayEnd::CorruptFrame)) };
            if header.get_end_offset() > self.log_length {
                break;
            }
            headers.push(header);
            let frame = log.read_expanded_frame(header)?;
            if !header.is_state() {
                match frame.and_then(|frame| frame.decode_entries(&log.federation_id)) {
                    Some(decoded) => entries.extend(decoded),
                    None => return Ok(Err(ReplayEnd::CorruptFrame)),
                }
            } else if let Some(state) = frame.and_then(|frame| frame.decode_state()) {
                let leaf_hashes = Entry::compute_leaf_hashes(&entries);
                return Ok(Ok((CertifiedBlock { entries, leaf_hashes, state }, headers)));
            } else if !self.is_durable(tip, offset)? {
                return Ok(Err(ReplayEnd::CorruptFrame));
            }
            offset = header.get_end_offset();
        }
        Ok(Err(ReplayEnd::Incomplete))
    }

    /// Returns a header for the bytes from the corrupt header at `offset` to the next frame, if they
    /// held only states. `entries` are those between `tip` and `offset`.
    fn infer_state_header(
        &self,
        tip: &LogTip,
        entries: &[Entry],
        offset: u64,
    ) -> io::Result<Option<FrameHeader>> {
        let last_position = tip.get_log_size() + entries.len() as u64;
        let payload_offset = offset + HEADER_BYTES as u64;
        let bytes = self.log.segments.read_at(payload_offset, MAX_STATE_BYTES)?;
        let mut rest = &bytes[..];
        // An entry frame cannot pass for a state, because an account key would overlap the root.
        let has_state = CertifiedState::deserialize(&mut rest).is_ok_and(|state| {
            let leaf_hashes = Entry::compute_leaf_hashes(entries);
            let block = CertifiedBlock { entries: entries.to_vec(), leaf_hashes, state };
            tip.extend_tree(&block).is_ok()
        });
        let payload_length = if has_state {
            Some((bytes.len() - rest.len()) as u64)
        } else {
            let next_state = self.create_scanner(tip, offset)?.find_header(offset)?;
            let next_state = next_state.filter(|header| header.last_position == last_position);
            next_state.and_then(|header| header.offset.checked_sub(payload_offset))
        };
        let payload_length = payload_length.and_then(|length| u32::try_from(length).ok());
        Ok(payload_length.map(|payload_length| FrameHeader {
            offset,
            last_position,
            payload_length,
            ..FrameHeader::default()
        }))
    }

    /// A read-only log takes the salt from the state of `tip`.
    fn create_scanner(&self, tip: &LogTip, offset: u64) -> io::Result<FrameScanner> {
        let segments = &self.log.segments;
        let tip_header = segments.read_header(tip.head_offset)?.filter(FrameHeader::is_state);
        let salt = self.log.salt.or(tip_header.map(|header| header.leaves_digest));
        segments.create_scanner(offset, salt)
    }
}
