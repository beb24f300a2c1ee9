//! Distinguishes a defect of a directory from a running server's change to it.

use crate::Disk;
use std::fmt::Display;

const MAX_ATTEMPT_COUNT: usize = 10;

/// Calls `read` with the index of its attempt, until it succeeds or its error is confirmed.
///
/// A server replaces and removes files, which a reader cannot see atomically. An error is confirmed
/// if no file has changed during its attempt, or if the next attempt repeats it.
pub fn read_live_directory<T, E: Display>(
    disk: &dyn Disk,
    mut read: impl FnMut(usize) -> Result<T, E>,
) -> Result<T, E> {
    let mut previous_message = None;
    for attempt_index in 0..MAX_ATTEMPT_COUNT - 1 {
        let files = disk.list_files().ok();
        let error = match read(attempt_index) {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        let message = Some(format!("{error:#}"));
        if message == previous_message || disk.list_files().ok() == files {
            return Err(error);
        }
        previous_message = message;
    }
    read(MAX_ATTEMPT_COUNT - 1)
}
