//! Checks at the start that the derived files were derived from this log.
//!
//! A file from a backup, a peer or a voided branch has correct checksums.

use super::{
    Log, LogError, LogTip, Segments,
    frame::FrameHeader,
    key_index::KeyIndex,
    record_file::RecordFile,
    run::Run,
    snapshot::{FRAME_INDEX_FILE_NAME, TREE_FILE_NAME},
    tree::{TILE_LEVEL, count_stored_nodes, get_record_index},
};
use crate::Disk;
use rampart_types::{Digest, Position, merkle::hash_children};
use std::{cmp::Reverse, collections::BTreeMap, io};

/// The limit on the records of `frames` that a start checks. At a low load, the replay window is
/// the whole log.
const MAX_CHECKED_FRAME_COUNT: usize = 1 << 16;

/// Returns whether `frames` and `tree` reach `tip`, and agree with it. Corrupt records pass, since
/// a read recomputes them.
pub(super) fn are_record_files_valid(
    disk: &dyn Disk,
    files: &BTreeMap<String, u64>,
    segments: &Segments,
    tip: &LogTip,
) -> io::Result<bool> {
    let get_length = |name| files.get(name).copied().unwrap_or(0);
    let log_size = tip.get_log_size().0;
    let node_count = count_stored_nodes(log_size);
    if get_length(FRAME_INDEX_FILE_NAME)
        < RecordFile::<FrameHeader>::get_file_length(tip.frame_count)
        || get_length(TREE_FILE_NAME) < RecordFile::<Digest>::get_file_length(node_count)
    {
        return Ok(false);
    }
    let frames = RecordFile::open(disk, FRAME_INDEX_FILE_NAME, tip.frame_count, false)?;
    let last_header = frames.read(tip.frame_count - 1)?;
    if last_header.is_some() && last_header != segments.read_header(tip.head_offset)? {
        return Ok(false);
    }
    let nodes = RecordFile::open(disk, TREE_FILE_NAME, node_count, false)?;
    let levels = (TILE_LEVEL..u64::BITS as u8).rev().filter(|level| (log_size >> level) % 2 == 1);
    for (level, root) in levels.zip(&tip.subtree_roots) {
        let node = read_stored_node(&nodes, level, (log_size >> level) - 1)?;
        if node.is_some_and(|node| node != *root) {
            return Ok(false);
        }
    }
    Ok(true)
}

/// Returns a node from its record, or from those of its descendants.
fn read_stored_node(
    nodes: &RecordFile<Digest>,
    level: u8,
    index: u64,
) -> io::Result<Option<Digest>> {
    let node = nodes.read(get_record_index(level, index))?;
    if node.is_some() || level == TILE_LEVEL {
        return Ok(node);
    }
    let Some(left) = read_stored_node(nodes, level - 1, 2 * index)? else { return Ok(None) };
    Ok(read_stored_node(nodes, level - 1, 2 * index + 1)?.map(|right| hash_children(&left, &right)))
}

/// Returns the first position of the oldest damaged run of `index`.
fn find_damaged_start<const N: usize>(index: &KeyIndex<N>) -> Option<Position> {
    index.get_runs().iter().find(|run| run.is_damaged()).map(|run| run.descriptor.first_position)
}

impl Log {
    /// Rebuilds the corrupt records at the end of `frames`, and so all of a zeroed file. A corrupt
    /// frame header then invalidates the snapshot now, and not in a read that would halt the server.
    pub(super) fn rebuild_last_frame_records(&self) {
        if let Some(index) = self.frames.get_flushed_count().checked_sub(1)
            && self.is_writable
            && let Err(error) = self.read_frame_header(index)
        {
            tracing::debug!(index, %error, "cannot rebuild the record of file frames");
        }
    }

    /// Rebuilds the corrupt records that the replay window and the rebuild of a damaged run need.
    /// A corrupt frame header invalidates the snapshot, as in [`Self::rebuild_last_frame_records`].
    pub(super) fn check_required_frame_records(&self) {
        if !self.is_writable {
            return;
        }
        let window_start = self.get_served_tip().get_log_size() + 1 - self.replay_window;
        let run_starts = [find_damaged_start(&self.ids), find_damaged_start(&self.accounts)];
        let first_position = run_starts.into_iter().flatten().fold(window_start, Position::min);
        let mut first_checked_frame = None;
        for index in (0..self.frames.get_flushed_count()).rev().take(MAX_CHECKED_FRAME_COUNT) {
            // After a failed rewrite, each further record would repeat the whole rebuild.
            let read_record = || self.frames.read(index).ok().flatten();
            let rebuild_record = || self.read_frame_header(index).ok().and_then(|_| read_record());
            let Some(header) = read_record().or_else(rebuild_record) else { break };
            first_checked_frame = Some((index, header.last_position));
            if header.last_position < first_position {
                break;
            }
        }
        if let Some(frame) = first_checked_frame {
            self.first_checked_frame.get_or_init(|| frame);
        }
    }

    /// Marks as damaged each run that was built with another hash key or from other entries.
    pub(super) fn validate_runs(&self) {
        self.validate_index(&self.ids);
        self.validate_index(&self.accounts);
    }

    fn validate_index<const N: usize>(&self, index: &KeyIndex<N>) {
        for run in index.get_runs().iter().filter(|run| !self.is_run_of_log(index, run)) {
            let _: LogError = run.report_damage();
        }
    }

    /// Compares one record with its entry. It takes a late one, because branches share a prefix.
    fn is_run_of_log<const N: usize>(&self, index: &KeyIndex<N>, run: &Run<N>) -> bool {
        let first_bucket_hashes = 0..=u64::MAX / run.descriptor.get_bucket_count() as u64;
        let Ok(mut records) = run.read_hash_range(&first_bucket_hashes) else { return false };
        records.sort_unstable_by_key(|record| Reverse(record.position));
        let tip = self.get_served_tip();
        for record in &records {
            if let Ok(entry) = self.read_entry(&tip, record.position) {
                return index.build_records(entry.as_slice()).eq([*record]);
            }
        }
        // A rebuild would wait for the repair of these entries, and execution for the rebuild.
        records.first().is_some_and(|record| index.is_hash_of_stored_key(record))
    }
}
