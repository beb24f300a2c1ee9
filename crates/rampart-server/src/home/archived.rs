//! Overwrites the bodies that orders have erased in `data/archived-*` (E5).
//!
//! These files have several formats, and damage. So an event is recognized by its ID at any offset,
//! and only its body changes: the files may hold the only copy of other events. Its position is
//! ignored, because a branch that a resume has voided can have it at another one.

use anyhow::{Context, Result};
use bytes::Bytes;
use rampart_types::crypto::has_valid_signature;
use rampart_types::{Event, EventId, FederationId, MAX_EVENT_BYTES};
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
    /// The unverified events that no order names and that may extend beyond `offset`, with their end offsets.
    enclosing_events: Vec<(u64, Event)>,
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
            enclosing_events: Vec::new(),
        }))
    }

    /// Searches the next bytes, and returns whether any file remained. A file that fails is skipped.
    pub fn run_step(&mut self) -> Result<bool> {
        let Some(path) = self.paths.last().cloned() else { return Ok(false) };
        let result = self.remove_next_bodies(&path);
        if !matches!(result, Ok(1..)) {
            self.paths.pop();
            self.enclosing_events.clear();
            self.offset = 0;
        }
        match result {
            Ok(byte_count) => self.offset += byte_count as u64,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            Err(error) => Err(error).with_context(|| format!("cannot edit {}", path.display()))?,
        }
        Ok(true)
    }

    /// Returns whether the event that ends at `end_offset` is a part of another's body, which must stay
    /// intact. Arbitrary bytes can decode as an event, so only a signed one counts.
    fn is_in_other_event(&self, end_offset: u64) -> bool {
        let mut events = self.enclosing_events.iter().filter(|it| it.0 >= end_offset);
        events.any(|it| has_valid_signature(&self.federation_id, &it.1))
    }

    /// Returns the number of searched offsets, which is 0 at the end of the file.
    fn remove_next_bodies(&mut self, path: &Path) -> io::Result<usize> {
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
                let (offset, body) = (self.offset + start as u64, event.get_body());
                let end_offset = offset + event.as_bytes().len() as u64;
                self.enclosing_events.retain(|it| it.0 > offset);
                if !self.erased_ids.contains(&event.get_id()) {
                    self.enclosing_events.push((end_offset, event));
                } else if body.iter().any(|it| *it != 0) && !self.is_in_other_event(end_offset) {
                    file.write_all_at(&vec![0; body.len()], end_offset - body.len() as u64)?;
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
    use rampart_types::{EVENT_OVERHEAD_BYTES, EventKind, Nonce, Position, crypto::AccountSigner};

    const FEDERATION_ID: FederationId = FederationId([7; 32]);

    fn sign_post(body: &[u8]) -> Event {
        let (signer, nonce) = (AccountSigner::for_test_account(0), Nonce::default());
        signer.sign_event(&FEDERATION_ID, EventKind::Post, Position(9), nonce, body).unwrap()
    }

    fn run_pass(directory: &Path, erased: &Event) {
        let cleaner =
            ArchiveCleaner::start(directory, FEDERATION_ID, [erased.get_id()].into_iter());
        let mut cleaner = cleaner.unwrap().unwrap();
        while cleaner.run_step().unwrap() {}
    }

    #[test]
    fn only_erased_bodies_in_archived_files_change_also_across_the_end_of_a_step() {
        let directory = tempfile::tempdir().unwrap();
        let [erased, kept] = [b'e', b'k'].map(|byte| sign_post(&[byte; 300]));
        let padding = vec![0xff; STEP_BYTES - 600];
        let build_file = |event: &[u8]| [event, &padding, event, kept.as_bytes(), event].concat();
        let paths =
            ["archived-1-log", "archived-payload", "log"].map(|it| directory.path().join(it));
        paths.iter().for_each(|path| std::fs::write(path, build_file(erased.as_bytes())).unwrap());
        run_pass(directory.path(), &erased);

        let cleaned = [&erased.as_bytes()[..EVENT_OVERHEAD_BYTES], &[0; 300]].concat();
        for (path, expected) in paths.iter().zip([&cleaned[..], &cleaned, erased.as_bytes()]) {
            assert!(std::fs::read(path).unwrap() == build_file(expected), "{}", path.display());
        }
    }

    #[test]
    fn a_signed_event_whose_body_contains_an_erased_event_stays_intact() {
        let directory = tempfile::tempdir().unwrap();
        let (path, erased) = (directory.path().join("archived-log"), sign_post(&[b'e'; 300]));
        let enclosing = sign_post(erased.as_bytes());
        let mut forged = enclosing.as_bytes().to_vec();
        forged[EVENT_OVERHEAD_BYTES - 10] ^= 1;
        for padding_length in [0, STEP_BYTES - 10] {
            let padding = vec![0xff; padding_length];
            let mut expected = [&padding[..], enclosing.as_bytes(), &forged].concat();
            std::fs::write(&path, &expected).unwrap();
            run_pass(directory.path(), &erased);
            expected.last_chunk_mut::<300>().unwrap().fill(0);
            assert!(std::fs::read(&path).unwrap() == expected, "{padding_length}");
        }
    }
}
