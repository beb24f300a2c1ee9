//! Records how far the log has been durable, since a truncated log has the bytes of a shorter one.
//!
//! The record follows each `fdatasync` of the log and gets none of its own. A power loss can
//! therefore leave it old or corrupt, but never ahead of an intact log.

use super::LogTip;
use crate::checksum::{compute_file_seed, read_sealed_file, seal_value};
use crate::{Disk, DiskFile};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{CommitIndex, Position};
use std::{io, sync::Arc};

const FILE_NAME: &str = "synced-end";

/// The last commit of a durable log. It has no offset, because a repair changes the log's layout.
#[derive(
    Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub(super) struct SyncedEnd {
    pub commit_index: CommitIndex,
    pub log_size: Position,
}

impl SyncedEnd {
    pub fn from_tip(tip: &LogTip) -> Self {
        let commit_index = tip.head.as_ref().map(|head| head.certificate.checkpoint.commit_index);
        Self { commit_index: commit_index.unwrap_or_default(), log_size: tip.get_log_size() }
    }

    /// Returns `None` if the record is missing or corrupt.
    pub fn read_record(disk: &dyn Disk) -> io::Result<Option<Self>> {
        read_sealed_file(disk, FILE_NAME)
    }
}

/// The open record.
pub(super) struct SyncedEndFile {
    file: Arc<dyn DiskFile>,
    recorded_end: SyncedEnd,
}

impl SyncedEndFile {
    /// Opens the file that holds `recorded_end`, or creates an empty one if that is `None`.
    pub fn open(disk: &dyn Disk, recorded_end: Option<SyncedEnd>) -> io::Result<Self> {
        let file = match recorded_end {
            Some(_) => disk.open_file(FILE_NAME)?,
            None => disk.create_file(FILE_NAME)?,
        };
        Ok(Self { file, recorded_end: recorded_end.unwrap_or_default() })
    }

    /// Records the durable `end`, unless the log has yet to regain a later one.
    pub fn advance_record(&mut self, end: SyncedEnd) -> io::Result<()> {
        if end > self.recorded_end { self.write_record(end) } else { Ok(()) }
    }

    /// Durably lowers the record to `end`, because later commits may be void.
    pub fn lower_record(&mut self, end: SyncedEnd) -> io::Result<()> {
        self.write_record(end.min(self.recorded_end))?;
        self.file.sync()
    }

    fn write_record(&mut self, end: SyncedEnd) -> io::Result<()> {
        self.recorded_end = end;
        self.file.write_at(0, &seal_value(&end, compute_file_seed(FILE_NAME)))
    }
}
