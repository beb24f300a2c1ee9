//! Finds the batches of an earlier process to which no frame refers.
//!
//! A frame refers only to the events of its own entries, and an event takes at most one position.
//! So the ID index leads from a batch to every frame that can refer to it, without a scan of the log.

use super::{
    LogResult, LogStore, detached_states::ARCHIVE_PREFIX, shared_frame::list_payload_ranges,
};
use crate::{Disk, payload_store::RestoredBatch};
use rampart_types::{Event, Position};
use std::{collections::BTreeMap, io, ops::Range};

/// The first position and the payload ranges of each frame that has been read, by last position.
type FrameCache = BTreeMap<Position, (Position, Vec<Range<u64>>)>;

impl LogStore {
    /// Returns the ranges of the `batches` that are provably unreferenced. Frames that the index
    /// does not cover can refer to any batch, and so can an unreadable frame or index run.
    pub(crate) fn list_unreferenced_ranges(&self, batches: &[RestoredBatch]) -> Vec<Range<u64>> {
        if self.has_unindexed_frames().unwrap_or(true) {
            return Vec::new();
        }
        let mut cache = FrameCache::new();
        (batches.iter().filter(|batch| !batch.bytes.is_empty()))
            .filter(|batch| matches!(self.is_batch_referenced(batch, &mut cache), Ok(false)))
            .map(RestoredBatch::get_range)
            .collect()
    }

    /// Returns whether the log's tail, a detached file or an archived file may hold frames.
    fn has_unindexed_frames(&self) -> io::Result<bool> {
        Ok(self.has_unused_tail
            || !self.detached_files.is_empty()
            || self.log.disk.list_files()?.keys().any(|name| name.starts_with(ARCHIVE_PREFIX)))
    }

    /// `batch` has passed its checksum, and no commit orders bytes that are not well-formed events.
    fn is_batch_referenced(
        &self,
        batch: &RestoredBatch,
        cache: &mut FrameCache,
    ) -> LogResult<bool> {
        let (log, range, mut bytes) = (&*self.log, batch.get_range(), batch.bytes.clone());
        while let Ok(event) = Event::decode_next(&log.federation_id, &mut bytes) {
            let expiry_position = event.get_header().expiry_position;
            let positions = expiry_position - log.replay_window..=expiry_position;
            for record in log.ids.find_records(&event.get_id().0, positions)? {
                let ranges = self.read_payload_ranges(record.position, cache)?;
                if ranges.iter().any(|it| it.start < range.end && range.start < it.end) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Returns the ranges of the payload store to which the frame of `position` refers.
    fn read_payload_ranges<'a>(
        &self,
        position: Position,
        cache: &'a mut FrameCache,
    ) -> LogResult<&'a [Range<u64>]> {
        let (log, tip) = (&*self.log, &*self.tip);
        let cached = cache.range(position..).next().filter(|(_, (first, _))| *first <= position);
        if let Some((&last_position, _)) = cached {
            return Ok(&cache[&last_position].1);
        }
        let index = log.find_frame(tip, 0, position)?;
        let header = log.read_frame_header(index.min(tip.frame_count.saturating_sub(1)))?;
        let positions = header.get_positions();
        let frame = log.segments.read_frame(header)?.filter(|_| positions.contains(&position));
        let ranges = frame.as_ref().and_then(list_payload_ranges).ok_or_else(|| {
            io::Error::other(format!("the frame of position {position} is corrupt"))
        })?;
        Ok(&cache.entry(*positions.end()).or_insert((*positions.start(), ranges)).1)
    }
}
