//! Stamps a `data/` that an earlier release has left without stamps, before its files change.

use super::stamp::{Stamp, StampFile};
use super::{RollbackDetector, get_stamp_paths, read_stamp_files};
use crate::Home;
use anyhow::Result;
use std::fs;

impl RollbackDetector {
    /// Records that the locked `data/` of `home` is new or restored,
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
        }
        Ok(())
    }
}

/// Returns whether `data/` is the one that `init` has created, and no server has opened it.
pub(super) fn is_new_data(home: &Home, files: [StampFile; 2]) -> bool {
    use StampFile::{Missing, Original};
    // The `init` of release 0.3.0 has stamped only `data/`.
    matches!(files, [Original(Stamp { series_id: None, .. }), Missing])
        && home.get_data_directory().join("new-server").exists()
}

/// Returns whether a copy from before the first stamp was extracted over the `data/` of `data_file`.
pub(super) fn is_restored_old_data(home: &Home, data_file: StampFile) -> bool {
    has_old_format(home) && data_file.get_stamp().is_some_and(|stamp| !stamp.has_old_format)
}

/// Returns whether release 0.1.0 or 0.2.0 was the last to open `data/`. They write no stamps.
pub(super) fn has_old_format(home: &Home) -> bool {
    fs::read(home.get_data_directory().join("format"))
        .is_ok_and(|bytes| matches!(bytes[..], [2 | 3, ..]))
}
