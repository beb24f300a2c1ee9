//! Overwrites the bodies that orders have erased in `data/archived-*` (E5).
//!
//! These files have several formats, and damage. So an event is recognized by its ID at any offset,
//! and only its body changes: the files may hold the only copy of other events.

use anyhow::{Context, Result};
use bytes::Bytes;
use rampart_types::{EVENT_OVERHEAD_BYTES, Event, EventId, FederationId, MAX_EVENT_BYTES};
use std::path::{Path, PathBuf};
use std::{collections::HashSet, fs::OpenOptions, io, os::unix::fs::FileExt};

/// The bytes that one step searches, and also about the most that it hashes.
const STEP_BYTES: usize = 1 << 20;

/// One pass over the archived files.
pub(super) struct ArchiveCleaner {
    federation_id: FederationId,
    erased_ids: HashSet<EventId>,
    /// The files that remain. The last is searched up to `offset`.
    paths: Vec<PathBuf>,
    offset: u64,
}

impl ArchiveCleaner {
    /// Returns `None` if `data_directory` has no archived file, or `erased_ids` is empty.
    pub fn start(
        data_directory: &Path,
        federation_id: FederationId,
        erased_ids: impl Iterator<Item = EventId>,
    ) -> io::Result<Option<Self>> {
        let mut erased_ids = erased_ids.peekable();
        if erased_ids.peek().is_none() {
            return Ok(None);
        }
        let mut paths = Vec::new();
        for entry in std::fs::read_dir(data_directory)? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(b"archived-") {
                paths.push(entry.path());
            }
        }
        let has_files = !paths.is_empty();
        Ok(has_files.then(|| Self {
            federation_id,
            erased_ids: erased_ids.collect(),
            paths,
            offset: 0,
        }))
    }

    /// Searches the next bytes, and returns whether any file remained. A file that fails is skipped.
    pub fn run_step(&mut self) -> Result<bool> {
        let Some(path) = self.paths.last().cloned() else { return Ok(false) };
        let result = self.remove_next_bodies(&path);
        if !matches!(result, Ok(1..)) {
            self.paths.pop();
            self.offset = 0;
        }
        match result {
            Ok(byte_count) => self.offset += byte_count as u64,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => Err(error).with_context(|| format!("cannot edit {}", path.display()))?,
        }
        Ok(true)
    }

    /// Returns the number of searched offsets, which is 0 at the end of the file.
    fn remove_next_bodies(&self, path: &Path) -> io::Result<usize> {
        let file = OpenOptions::new().read(true).write(true).open(path)?;
        let remaining_bytes = file.metadata()?.len().saturating_sub(self.offset);
        let mut bytes =
            vec![0; remaining_bytes.min((STEP_BYTES + MAX_EVENT_BYTES) as u64) as usize];
        file.read_exact_at(&mut bytes, self.offset)?;
        let (bytes, mut start, mut hashed_bytes) = (Bytes::from(bytes), 0, 0);
        while start < bytes.len().min(STEP_BYTES) && hashed_bytes < STEP_BYTES {
            if Event::get_encoded_length(&bytes[start..]).is_ok()
                && let Ok(event) =
                    Event::decode_next(&self.federation_id, &mut bytes.slice(start..))
            {
                hashed_bytes += event.as_bytes().len();
                let body = event.get_body();
                if self.erased_ids.contains(&event.get_id()) && body.iter().any(|it| *it != 0) {
                    let body_offset = self.offset + (start + EVENT_OVERHEAD_BYTES) as u64;
                    file.write_all_at(&vec![0; body.len()], body_offset)?;
                    file.sync_data()?;
                }
            }
            start += 1;
        }
        Ok(start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::{EventKind, Nonce, Position, crypto::AccountSigner};

    #[test]
    fn only_erased_bodies_in_archived_files_change_also_across_the_end_of_a_step() {
        let (directory, federation_id) = (tempfile::tempdir().unwrap(), FederationId([7; 32]));
        let [erased, kept] = [b'e', b'k'].map(|byte| {
            let (signer, body) = (AccountSigner::for_test_account(0), [byte; 300]);
            signer.sign_event(&federation_id, EventKind::Post, Position(9), Nonce::default(), &body)
        });
        let (erased, kept) = (erased.unwrap(), kept.unwrap());
        let padding = vec![0xff; STEP_BYTES - 600];
        let build_file = |event: &[u8]| [event, &padding, event, kept.as_bytes(), event].concat();
        let paths =
            ["archived-1-log", "archived-payload", "log"].map(|it| directory.path().join(it));
        paths.iter().for_each(|path| std::fs::write(path, build_file(erased.as_bytes())).unwrap());

        let erased_ids = [erased.get_id()].into_iter();
        let cleaner = ArchiveCleaner::start(directory.path(), federation_id, erased_ids);
        let mut cleaner = cleaner.unwrap().unwrap();
        while cleaner.run_step().unwrap() {}

        let cleaned = [&erased.as_bytes()[..EVENT_OVERHEAD_BYTES], &[0; 300]].concat();
        for (path, expected) in paths.iter().zip([&cleaned[..], &cleaned, erased.as_bytes()]) {
            assert!(std::fs::read(path).unwrap() == build_file(expected), "{}", path.display());
        }
    }
}
