//! Stamps a `data/` that an earlier release has left without stamps, before its files change.

use super::stamp::{Stamp, StampFile};
use super::{RollbackDetector, get_stamp_paths, read_stamp_files};
use crate::Home;
use anyhow::Result;
use std::fs;

impl RollbackDetector {
    /// Records that the locked `data/` of `home` is new, restored or from a release without stamps,
    /// because opening its storage removes the evidence of each.
    pub(crate) fn write_first_stamp(home: &Home) -> Result<()> {
        let files = read_stamp_files(home);
        if is_new_data(home, files) {
            // The next `open` reports a home that has got no stamp.
            let _ = Self::read(home).start_series();
        } else if is_restored_old_data(home, files[0]) {
            // A stamp without a series matches no home.
            Stamp { has_old_format: true, ..Stamp::default() }
                .write_file(&get_stamp_paths(home)[0])?;
        } else if files == [StampFile::Missing; 2] && has_old_format(home) {
            Stamp { has_old_format: true, is_upgrade_pending: true, ..Stamp::default() }
                .write_file(&get_stamp_paths(home)[0])?;
        }
        Ok(())
    }
}

/// Returns whether `data/` is the one that `init` has created, and no server has opened it.
pub(super) fn is_new_data(home: &Home, files: [StampFile; 2]) -> bool {
    use StampFile::{Missing, Original};
    // The `init` of release 0.3.0 has stamped only `data/`.
    matches!(files, [Missing | Original(Stamp { series_id: None, .. }), Missing])
        && home.get_data_directory().join("new-server").exists()
        && !are_all_files_copies(home)
}

/// Returns whether `data/`, whose stamp is `data_file`, is a copy from before the first stamp.
pub(super) fn is_restored_old_data(home: &Home, data_file: StampFile) -> bool {
    has_old_format(home)
        && match data_file.get_stamp() {
            // The copy was extracted over a later directory.
            Some(stamp) => !stamp.has_old_format,
            None => are_all_files_copies(home),
        }
}

/// Returns whether `home` has had no stamps yet. One whose `data/` has a later format has lost them.
pub(super) fn is_unstamped_old_data(home: &Home, files: [StampFile; 2]) -> bool {
    match files {
        [StampFile::Missing, StampFile::Missing] => has_old_format(home),
        [StampFile::Original(stamp), StampFile::Missing] => stamp.is_upgrade_pending,
        _ => false,
    }
}

/// Returns whether release 0.1.0 or 0.2.0 was the last to open `data/`. They write no stamps.
pub(super) fn has_old_format(home: &Home) -> bool {
    fs::read(home.get_data_directory().join("format"))
        .is_ok_and(|bytes| matches!(bytes[..], [2 | 3, ..]))
}

/// A copy that preserves modification times creates each file after its last modification.
fn are_all_files_copies(home: &Home) -> bool {
    let entries = fs::read_dir(home.get_data_directory()).into_iter().flatten().flatten();
    entries.filter_map(|entry| entry.metadata().ok()).filter(fs::Metadata::is_file).all(|file| {
        matches!((file.created(), file.modified()), (Ok(created), Ok(modified)) if created > modified)
    })
}
