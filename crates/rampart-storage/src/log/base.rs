//! A log whose first stored position is above 1. A snapshot gives the state before it (N2).
//!
//! An installation and pruning move the first position up, and the backfill moves it down one segment at a time.

use super::Log;
use super::manifest::LogTip;
use crate::DirectoryStore;
use crate::accounts::RegistrationPrefix;
use crate::checksum::{read_sealed_file, write_sealed_file};
use crate::disk::remove_file_if_present;
use crate::error::LogResult;
use rampart_core::ledger::snapshot::{
    BaseError, LogBase, SnapshotList, SnapshotManifest, SnapshotStore,
};
use rampart_types::{Position, Seal};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, ops::RangeBounds, sync::Arc};

/// Holds the last position that the log has lacked. While the file exists, a start without the
/// index manifest replays the log from a snapshot.
pub(super) const BASE_FILE_NAME: &str = "log-base";
/// Holds the last position that the log lacked before the last installation. A start returns to
/// that log if the installation's first block is not durable.
const PREVIOUS_BASE_FILE_NAME: &str = "previous-log-base";

impl Log {
    pub(super) fn get_snapshot_store(&self) -> SnapshotStore {
        SnapshotStore(Arc::new(DirectoryStore(self.disk.clone())))
    }

    /// Loads a stored snapshot. Its registrations run ahead of the log until it is installed.
    pub(super) fn prepare_base(&self, manifest: &SnapshotManifest) -> Result<LogBase, BaseError> {
        let (snapshots, own_prefix) =
            (self.get_snapshot_store(), self.get_served_tip().registrations);
        let snapshot = snapshots.read_snapshot(manifest.clone())?.ok_or(BaseError::Damaged)?;
        let day_ends =
            snapshots.read_rows(&snapshot, SnapshotList::DayEnds)?.ok_or(BaseError::Damaged)?;
        let (mut prefix, mut is_other_branch) = (RegistrationPrefix::default(), false);
        let is_intact = snapshots.visit_rows(&snapshot, SnapshotList::Registrations, |rows| {
            let own_count =
                own_prefix.row_count.saturating_sub(prefix.row_count).min(rows.len() as u64);
            let (own_rows, new_rows) = rows.split_at(own_count as usize);
            prefix = own_rows.iter().fold(prefix, RegistrationPrefix::extend);
            is_other_branch |= prefix.row_count == own_prefix.row_count && prefix != own_prefix;
            if !is_other_branch {
                prefix = self.registrations.append_rows(prefix, new_rows)?;
            }
            Ok(())
        })?;
        match (is_other_branch, is_intact) {
            (true, _) => return Err(BaseError::OtherBranch),
            (_, false) => return Err(BaseError::Damaged),
            _ => self.registrations.sync_file()?,
        }
        Ok(LogBase {
            frontier: snapshot.manifest.frontier,
            control_state: snapshot.state.control_state,
            day_ends,
            registration_prefix: (prefix.row_count, prefix.digest),
        })
    }

    /// Returns the oldest intact snapshot that stored entries follow, if the log has lacked a prefix
    /// or cannot be replayed from position 1.
    pub(super) fn prepare_stored_base(
        &self,
        files: &BTreeMap<String, u64>,
    ) -> io::Result<Option<LogBase>> {
        let snapshots = self.get_snapshot_store();
        let mut indexes = snapshots.list_snapshots()?;
        let min_size = match files.contains_key(BASE_FILE_NAME) {
            _ if indexes.is_empty() => None,
            true => Some(read_sealed_file(&*self.disk, BASE_FILE_NAME)?.unwrap_or_default()),
            false => self.has_uncertified_segments(files)?.then_some(Position(0)),
        };
        let Some(min_size) = min_size else { return Ok(None) };
        if !files.contains_key(BASE_FILE_NAME) {
            // One large block can also span segments. The backfill attaches only sealed ones, and a
            // server that lacks the others cannot vote for their seals.
            indexes.split_off(&count_sealed_segments(&snapshots, &indexes)?);
        }
        self.prepare_oldest_base(indexes, min_size.., files)
    }

    /// Returns the snapshot at which the log started before the installation at `installed_size`, or
    /// `None` if it started at position 1.
    pub(super) fn prepare_previous_base(
        &self,
        installed_size: Position,
        files: &BTreeMap<String, u64>,
    ) -> io::Result<Option<LogBase>> {
        let min_size = read_sealed_file(&*self.disk, PREVIOUS_BASE_FILE_NAME)?;
        let Some(min_size) = min_size.filter(|it| *it > Position(0)) else { return Ok(None) };
        let indexes = self.get_snapshot_store().list_snapshots()?;
        self.prepare_oldest_base(indexes, min_size..installed_size, files)
    }

    /// Durably records where the log starts. It must precede an installation over a stored log.
    pub(super) fn write_previous_base(&self) -> io::Result<()> {
        let base_size = self.segments.get_first_position() - 1;
        write_sealed_file(&*self.disk, PREVIOUS_BASE_FILE_NAME, &base_size)
    }

    /// Returns the first intact snapshot of `indexes` that ends in `log_sizes` and that stored entries follow.
    fn prepare_oldest_base(
        &self,
        indexes: BTreeSet<u64>,
        log_sizes: impl RangeBounds<Position>,
        files: &BTreeMap<String, u64>,
    ) -> io::Result<Option<LogBase>> {
        let (snapshots, first_positions) =
            (self.get_snapshot_store(), crate::segment::list_stored_segments(files));
        for index in indexes {
            let Some(manifest) = snapshots.read_manifest(index)? else { continue };
            if log_sizes.contains(&manifest.get_log_size())
                && first_positions.contains(&(manifest.get_log_size() + 1))
            {
                match self.prepare_base(&manifest) {
                    Ok(base) => return Ok(Some(base)),
                    Err(BaseError::Io(error)) => return Err(error),
                    Err(error) => {
                        tracing::warn!(index, %error, "cannot start the log at a snapshot")
                    }
                }
            }
        }
        Ok(None)
    }

    /// Returns whether consecutive segments have no certificate and exceed `flush_bytes` together, as
    /// those decoded from shards do. A replay would hold them in memory as one block. Decoded
    /// segments precede the snapshot that was installed, and so every stored one.
    fn has_uncertified_segments(&self, files: &BTreeMap<String, u64>) -> io::Result<bool> {
        let first_positions = Vec::from_iter(crate::segment::list_stored_segments(files));
        let mut byte_count = 0;
        for pair in first_positions.windows(2) {
            let segment = self.segments.open_segment(pair[0])?;
            byte_count = match segment.select_states(<[_]>::is_empty)? {
                true => byte_count + segment.get_file_length(),
                false => 0,
            };
            if byte_count > self.config.flush_bytes {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Makes all components continue after `base`, durably, and returns the tip without a head. The
    /// files of older segments stay for the backfill.
    pub(super) fn install_base(&self, base: &LogBase) -> LogResult<Arc<LogTip>> {
        let (row_count, digest) = base.registration_prefix;
        let tip = Arc::new(LogTip {
            base_size: base.get_log_size(),
            subtree_roots: base.frontier.get_subtree_roots().to_vec(),
            registrations: RegistrationPrefix { row_count, digest },
            ..LogTip::default()
        });
        self.restart_index(tip.clone(), || {
            // Pruning writes this file under the same lock.
            write_sealed_file(&*self.disk, BASE_FILE_NAME, &tip.base_size)?;
            // A lookup compares its range with the first position after it has read the index.
            self.segments.restart_at(tip.base_size + 1);
            self.tree.restart_at(&base.frontier);
            self.day_ends.write().clone_from(&base.day_ends);
            Ok(())
        })?;
        Ok(tip)
    }

    /// Durably makes the complete and verified segment of `seal` the first one, if it precedes the log.
    pub(super) fn attach_segment(&self, seal: &Seal) -> LogResult<()> {
        let (segment, positions) = (
            self.segments.open_segment(seal.first_position)?,
            seal.first_position..=seal.last_position,
        );
        segment.sync_records()?;
        segment.flush_tables()?;
        self.tree.sync_files()?;
        let mut records = Vec::new();
        self.segments.visit_old_entries(&segment, positions.clone(), |entries| {
            records.extend(self.ids.build_records(entries))
        })?;
        segment.evict_records(0..segment.get_file_length())?;
        self.prepend_segment(records, positions)?;
        self.append_erased_stubs()?;
        if self.segments.get_first_position() == Position(1) {
            remove_file_if_present(&*self.disk, BASE_FILE_NAME)?;
        }
        Ok(())
    }
}

/// Returns the number of segments that the snapshots with `indexes` show to be sealed.
fn count_sealed_segments(snapshots: &SnapshotStore, indexes: &BTreeSet<u64>) -> io::Result<u64> {
    // A server installs only a sealed snapshot, and removes only those before a sealed one.
    let min_count = indexes.first().filter(|it| **it > 0).map_or(0, |index| index + 1);
    for index in indexes.iter().rev() {
        if let Some(manifest) = snapshots.read_manifest(*index)?
            && let Some(snapshot) = snapshots.read_snapshot(manifest)?
        {
            let seals = snapshot.state.control_state.get_seals();
            return Ok(seals.get_sealed_segment_count().max(min_count));
        }
    }
    Ok(min_count)
}
