//! Finds the certified states behind a damaged block, and archives their files at a resume.

use super::{LogStore, SyncedEnd, entries::format_day_record_name, frame_scanner::FrameScanner};
use crate::Disk;
use rampart_core::ledger::{DayRecordKey, StoreError};
use rampart_types::{CertifiedState, CommitIndex, Day, Epoch};
use std::io;

pub(super) const ARCHIVE_PREFIX: &str = "archived-";

fn get_commit_index(state: &CertifiedState) -> CommitIndex {
    state.certificate.checkpoint.commit_index
}

impl LogStore {
    /// Returns the last intact state that this disk holds beyond the end of the log.
    pub fn find_last_detached_state(&self) -> Result<Option<CertifiedState>, StoreError> {
        let _retry_scope = self.log.disk.enter_retry_scope();
        let states = self.read_detached_states(false).map_err(convert_io_error)?;
        Ok(states.into_iter().max_by_key(get_commit_index))
    }

    /// Returns the first intact state that this disk holds beyond the end of the log.
    pub(super) fn find_first_detached_state(&self) -> Result<Option<CertifiedState>, StoreError> {
        let states = self.read_detached_states(true).map_err(convert_io_error)?;
        Ok(states.into_iter().min_by_key(get_commit_index))
    }

    /// Renames the blocks and day proofs beyond the end of the log to `archived-EPOCH-NAME`, because
    /// `epoch` may continue the log differently. Returns the number of files.
    pub fn archive_detached_files(&mut self, epoch: Epoch) -> Result<usize, StoreError> {
        let log = self.log.clone();
        log.guard_write(|| {
            if std::mem::take(&mut self.has_unused_tail) {
                self.detached_files.detach_tail(&log, &self.tip)?;
            }
            if let Some(file) = &log.synced_end_file {
                file.lock().lower_record(SyncedEnd::from_tip(&self.tip))?;
            }
            Ok(())
        })?;
        let day = self.tip.head.as_ref().map_or(Day(0), |it| it.certificate.checkpoint.day);
        let names = self.detached_files.take_names();
        self.archive_files(epoch, names, day)
    }

    /// Like [`Self::archive_detached_files`], but renames only the proofs of the days after `day`.
    pub fn archive_day_proofs(&self, epoch: Epoch, day: Day) -> Result<usize, StoreError> {
        self.archive_files(epoch, Vec::new(), day)
    }

    /// Archives the files `names` and the proofs of the days after `day`.
    fn archive_files(
        &self,
        epoch: Epoch,
        mut names: Vec<String>,
        day: Day,
    ) -> Result<usize, StoreError> {
        let log = &self.log;
        log.guard_write(|| {
            let is_later_proof = |name: &String| {
                let proof_day = name.rsplit('-').next().and_then(|it| it.parse().ok()).map(Day);
                proof_day.is_some_and(|proof_day| {
                    proof_day > day
                        && *name == format_day_record_name(DayRecordKey::Proof(proof_day))
                })
            };
            names.extend(log.disk.list_files()?.into_keys().filter(is_later_proof));
            for name in &names {
                log.disk.rename_file(name, &format!("{ARCHIVE_PREFIX}{epoch}-{name}"))?;
            }
            log.disk.sync_directory()?;
            Ok(names.len())
        })
    }

    /// Returns the first or the last state beyond the log of each file that has one.
    fn read_detached_states(&self, is_first: bool) -> io::Result<Vec<CertifiedState>> {
        let mut states = Vec::new();
        for result in self.iter_detached_scanners() {
            let (scanner, offset) = result?;
            states.extend(self.scan_states(&scanner, offset, is_first)?);
        }
        Ok(states)
    }

    /// Iterates over the files with frames beyond the log, each with the offset of the first one.
    pub(super) fn iter_detached_scanners(
        &self,
    ) -> impl Iterator<Item = io::Result<(FrameScanner, u64)>> {
        let (log, end_offset) = (&*self.log, self.tip.end_offset);
        let tail_offsets = (self.has_unused_tail.then_some(end_offset).into_iter())
            .flat_map(|offset| [offset].into_iter().chain(log.segments.list_starts_after(offset)));
        let open_tail = move |offset| {
            let follows_marker = log.has_marked_head(&self.tip);
            Ok((FrameScanner { follows_marker, ..log.create_tail_scanner(offset)? }, offset))
        };
        // A detached file can be older than the head, so `follows_marker` does not apply to it.
        tail_offsets.map(open_tail).chain(self.detached_files.iter_scanners(log))
    }

    fn scan_states(
        &self,
        scanner: &FrameScanner,
        mut offset: u64,
        is_first: bool,
    ) -> io::Result<Option<CertifiedState>> {
        let (head_index, mut found) = (self.tip.head.as_deref().map(get_commit_index), None);
        while let Some(header) = scanner.find_header(offset)? {
            offset = header.get_end_offset();
            if header.is_state()
                && header.last_position >= self.tip.get_log_size()
                && let Some(state) = scanner.read_frame(header)?.and_then(|it| it.decode_state())
                && Some(get_commit_index(&state)) > head_index
            {
                found = Some(state);
                if is_first {
                    break;
                }
            }
        }
        Ok(found)
    }
}

fn convert_io_error(error: io::Error) -> StoreError {
    StoreError::Io(error.to_string())
}
