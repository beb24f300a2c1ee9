//! Faults of a server's files.

use super::file::TailKind;
use crate::forged_frames::{forge_distant_record, forge_group_headers};
use anyhow::{Context, Result, ensure};
use std::{
    fs::{self, OpenOptions},
    io::Write,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};

const BLOCK_BYTES: usize = 4096;
/// Covers the data and the parity of a small group of the write-ahead log, at any alignment.
const CORRUPTED_BLOCK_COUNT: usize = 4;
/// Shorter than a group of the write-ahead log or a record of the log that holds an event.
const TRUNCATED_WRITE_BYTES: usize = 100;

/// Copies the directory tree `source` to `destination`, which it replaces.
pub(super) fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    if destination.exists() {
        fs::remove_dir_all(destination)?;
    }
    let entries =
        fs::read_dir(source).with_context(|| format!("cannot read {}", source.display()))?;
    fs::create_dir(destination)?;
    fs::set_permissions(destination, fs::metadata(source)?.permissions())?;
    for entry in entries {
        let entry = entry?;
        let destination_path = destination.join(entry.file_name());
        if entry.file_type()?.is_dir() {
            copy_directory(&entry.path(), &destination_path)?;
        } else {
            fs::copy(entry.path(), destination_path)?;
        }
    }
    Ok(())
}

/// Inverts one byte in the middle of each file whose name starts with `prefix`. In the
/// write-ahead log, which restores a single block by itself, it does so in several blocks.
pub(super) fn corrupt_files(directory: &Path, prefix: &str) -> Result<()> {
    let block_count = if prefix.starts_with("wal") { CORRUPTED_BLOCK_COUNT } else { 1 };
    for path in list_files(directory, prefix)? {
        let file = OpenOptions::new().read(true).write(true).open(path)?;
        let (length, mut byte) = (file.metadata()?.len(), [0]);
        for offset in (length / 2..length).step_by(BLOCK_BYTES).take(block_count) {
            file.read_exact_at(&mut byte, offset)?;
            file.write_all_at(&[!byte[0]], offset)?;
        }
    }
    Ok(())
}

/// Appends the remains of an interrupted write to the write-ahead log and the log.
///
/// A killed process loses none of its writes, so the testbed supplies the unsynced tail. It
/// repeats the start of the file, which looks like a real record.
pub(super) fn tear_tails(directory: &Path, kind: TailKind) -> Result<()> {
    let newest_segment = list_files(directory, "entries-")?.into_iter().max();
    for path in list_files(directory, "wal-")?.into_iter().chain(newest_segment) {
        let mut record = fs::read(&path)?;
        record.truncate(TRUNCATED_WRITE_BYTES);
        let tail = match kind {
            TailKind::Truncated => record,
            TailKind::Zeroed => vec![0; BLOCK_BYTES],
            TailKind::Holed => [vec![0; BLOCK_BYTES], record].concat(),
            TailKind::Forged => [record, forge_headers(&path)].concat(),
        };
        OpenOptions::new().append(true).open(path)?.write_all(&tail)?;
    }
    Ok(())
}

/// Returns the headers that a client, who lacks the salts, can forge for the tail of `path`.
fn forge_headers(path: &Path) -> Vec<u8> {
    match path.file_name().unwrap_or_default().to_string_lossy().starts_with("wal-") {
        true => forge_group_headers(BLOCK_BYTES, [0; 8]),
        false => forge_distant_record(),
    }
}

/// Lists the non-empty files whose name starts with `prefix`. A fault that hits none is an error.
fn list_files(directory: &Path, prefix: &str) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(prefix) && entry.metadata()?.len() > 0 {
            paths.push(entry.path());
        }
    }
    ensure!(!paths.is_empty(), "{} has no non-empty file named {prefix}*", directory.display());
    Ok(paths)
}

/// Makes every write of process `pid` beyond `offset` in any file fail, or lifts that limit.
#[cfg(target_os = "linux")]
pub(super) fn limit_file_size(pid: u32, offset: Option<u64>) -> Result<()> {
    use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};
    let maximum = getrlimit(Resource::Fsize).maximum;
    let pid = Pid::from_raw(pid.try_into()?).context("the process ID is 0")?;
    prlimit(Some(pid), Resource::Fsize, Rlimit { current: offset.or(maximum), maximum })?;
    Ok(())
}

#[cfg(not(target_os = "linux"))]
pub(super) fn limit_file_size(_pid: u32, _offset: Option<u64>) -> Result<()> {
    anyhow::bail!("fill_disk needs Linux")
}
