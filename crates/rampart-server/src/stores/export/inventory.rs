//! Which store holds the export, which objects it has, and which of those this server has verified.

use super::{MAX_METADATA_BYTES, SegmentName};
use crate::Home;
use crate::stores::ownership::{MissingMarkerError, OwnedStore, StoreOwner};
use crate::stores::{StoreUrl, UploadSettings, transfer::copy_object};
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_core::ledger::ServedLog;
use rampart_storage::checksum::{read_sealed_file, write_sealed_file};
use rampart_storage::{FileDisk, LogReader};
use rampart_types::{ConfigurationNumber, Digest, Epoch, Position};
use std::path::{Path, PathBuf};
use std::{collections::BTreeSet, io, time::Instant};

/// In the home and in `data/`, because either can be lost or rebuilt without the other.
const STORE_FILE_NAME: &str = "export-store";
/// In `data/`. Without it, the server verifies all objects again.
const PROGRESS_FILE_NAME: &str = "export-progress";

/// The store that this server has exported to, which an empty mount point must not replace.
#[derive(Clone, PartialEq, BorshSerialize, BorshDeserialize)]
struct StoreRecord {
    /// Random. A mirror has no key that could identify it.
    mirror_id: u64,
    url: String,
    marker: Option<String>,
}

#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct Progress {
    /// The URL and the marker. A copy of the store has the same marker, but may be older.
    store: (String, String),
    /// The log with which the objects were compared: its epoch, and its root after the last range.
    branch: (Epoch, Digest),
    /// The first and the last position of each run of verified segments.
    ranges: Vec<(Position, Position)>,
}

/// What the store has.
pub(super) struct Inventory {
    pub store: OwnedStore,
    pub listed_at: Instant,
    /// The segments that exist, or whose upload may have succeeded.
    pub stored_names: BTreeSet<SegmentName>,
    /// Those that were read back after their upload, or compared with the log.
    pub verified_names: BTreeSet<SegmentName>,
    /// The day proofs and the genesis file, once they are verified.
    pub verified_metadata: BTreeSet<String>,
    /// The last configuration of the stored chain, once that is verified.
    pub chain_number: Option<ConfigurationNumber>,
    /// The contents of `last-position`, once that is verified.
    pub stated_position: Option<Position>,
    url: String,
    log: LogReader,
    data_directory: PathBuf,
    saved_progress: Option<Progress>,
}

/// Returns `None` for a file that is missing, corrupt or unreadable.
fn read_record<T: BorshDeserialize>(directory: &Path, name: &str) -> Option<T> {
    read_sealed_file(&FileDisk::open_read_only(directory).ok()?, name).ok()?
}

/// A failure must not hold up the export, which may have a body to remove.
fn write_record(directory: &Path, name: &str, record: &impl BorshSerialize) {
    let result = FileDisk::open_unlocked(directory);
    if let Err(error) = result.and_then(|disk| write_sealed_file(&disk, name, record)) {
        tracing::warn!(%error, "cannot write {}", directory.join(name).display());
    }
}

/// Opens the store of `url`. If this server has exported to `url`, it must still be that store.
fn claim_store(
    home: &Home,
    url: &StoreUrl,
    (owner, upload): &(StoreOwner, UploadSettings),
) -> io::Result<OwnedStore> {
    let directories = [home.get_directory().to_owned(), home.get_data_directory()];
    let read_copy = |directory: &PathBuf| read_record::<StoreRecord>(directory, STORE_FILE_NAME);
    let write_copies = |record: &StoreRecord| {
        (directories.iter().filter(|it| read_copy(it).as_ref() != Some(record)))
            .for_each(|directory| write_record(directory, STORE_FILE_NAME, record))
    };
    let url_text = url.as_str().to_owned();
    let record = directories.iter().find_map(read_copy).unwrap_or_else(|| {
        let record = StoreRecord { mirror_id: rand::random(), url: url_text.clone(), marker: None };
        // The ID must be durable before the store has it.
        write_copies(&record);
        record
    });
    // A copy of another server's `data/` names the store of that server.
    let expected_marker = (record.marker.as_deref())
        .filter(|marker| record.url == url_text && owner.check_marker(marker).is_ok());
    let mirror_id = owner.member_id.is_none().then_some(record.mirror_id);
    let store = owner.claim_store_with_id(url, upload, expected_marker, mirror_id);
    let store = store.map_err(|error| {
        let is_lost = expected_marker.is_some() && error.kind() == io::ErrorKind::NotFound
            || error.get_ref().is_some_and(|it| it.is::<MissingMarkerError>());
        match is_lost {
            true => io::Error::other(format!(
                "{MissingMarkerError}; to start a new export there, delete {STORE_FILE_NAME} in the \
                 home and in data/"
            )),
            false => error,
        }
    })?;
    write_copies(&StoreRecord { url: url_text, marker: Some(store.marker.clone()), ..record });
    Ok(store)
}

/// Returns the objects of `ranges`, or `None` unless each position has exactly one. Someone else has
/// then changed the store, perhaps by restoring an older copy.
fn select_verified_names(
    stored_names: &BTreeSet<SegmentName>,
    ranges: &[(Position, Position)],
) -> Option<BTreeSet<SegmentName>> {
    let mut names = BTreeSet::new();
    for &(first_position, last_position) in ranges {
        let mut position = first_position - 1;
        for name in stored_names.range(SegmentName::build_range(first_position..=last_position)) {
            position = (name.first_position - 1 == position).then_some(name.last_position)?;
            names.insert(*name);
        }
        (position == last_position).then_some(())?;
    }
    Some(names)
}

impl Inventory {
    /// Claims and lists the store of `url`.
    pub fn open(
        home: &Home,
        url: &StoreUrl,
        writer: &(StoreOwner, UploadSettings),
        log: &LogReader,
    ) -> io::Result<Self> {
        let (store, data_directory) = (claim_store(home, url, writer)?, home.get_data_directory());
        let mut this = Self {
            listed_at: Instant::now(),
            stored_names: SegmentName::list_stored(&*store.objects)?,
            verified_names: BTreeSet::new(),
            verified_metadata: BTreeSet::new(),
            chain_number: None,
            stated_position: None,
            url: url.as_str().to_owned(),
            log: log.clone(),
            saved_progress: read_record(&data_directory, PROGRESS_FILE_NAME),
            data_directory,
            store,
        };
        let is_valid =
            |it: &&Progress| this.build_progress(it.ranges.clone()).as_ref() == Some(*it);
        if let Some(progress) = this.saved_progress.as_ref().filter(is_valid) {
            this.verified_names =
                select_verified_names(&this.stored_names, &progress.ranges).unwrap_or_default();
        }
        Ok(this)
    }

    /// Returns the last position of the newest stored segment, or 0.
    pub fn get_last_position(&self) -> Position {
        self.stored_names.last().map(|name| name.last_position).unwrap_or_default()
    }

    fn is_only_revision(&self, name: &SegmentName) -> bool {
        let range = SegmentName::build_range(name.first_position..=name.first_position);
        self.stored_names.range(range).count() == 1
    }

    /// Returns `None` unless the log has the end of `ranges`.
    fn build_progress(&self, ranges: Vec<(Position, Position)>) -> Option<Progress> {
        let epoch = self.log.get_head()?.certificate.checkpoint.commit_index.get_epoch();
        let root =
            ranges.last().map_or(Some(Digest::default()), |it| self.log.read_root(it.1).ok());
        let store = (self.url.clone(), self.store.marker.clone());
        Some(Progress { store, branch: (epoch, root?), ranges })
    }

    /// Records the verified segments, so that a restart does not read them again.
    pub fn save_progress(&mut self) {
        let mut ranges: Vec<(Position, Position)> = Vec::new();
        for name in self.verified_names.iter().filter(|it| self.is_only_revision(it)) {
            match ranges.last_mut() {
                Some((_, last)) if *last + 1 == name.first_position => *last = name.last_position,
                _ => ranges.push((name.first_position, name.last_position)),
            }
        }
        let progress = self.build_progress(ranges);
        if let Some(progress) = progress.filter(|it| Some(it) != self.saved_progress.as_ref()) {
            write_record(&self.data_directory, PROGRESS_FILE_NAME, &progress);
            self.saved_progress = Some(progress);
        }
    }

    /// Must precede the commit of `name`, so that a crash before its read-back leaves it unverified.
    pub fn record_upload(&mut self, name: SegmentName) {
        self.stored_names.insert(name);
        self.save_progress();
    }

    pub fn remove_segment(&mut self, name: &SegmentName) -> io::Result<()> {
        self.verified_names.remove(name);
        self.store.objects.remove_object(&name.to_string())?;
        self.stored_names.remove(name);
        Ok(())
    }

    /// Stores `bytes` as `name`, unless the object has them.
    pub fn write_metadata(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        match self.store.objects.read_object(name, 0..MAX_METADATA_BYTES) {
            Ok(Some(stored_bytes)) if stored_bytes == bytes => Ok(()),
            _ => copy_object(bytes, &self.store.objects, name),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_segment_stays_verified_in_a_store_that_someone_else_has_changed() {
        let count_verified = |segments: &[(u64, u64, u64)]| {
            let names = segments.iter().map(|&(first, last, revision)| SegmentName {
                first_position: Position(first),
                last_position: Position(last),
                revision,
            });
            let ranges = [(Position(1), Position(96))];
            select_verified_names(&names.collect(), &ranges).map(|names| names.len())
        };
        assert_eq!(count_verified(&[(1, 32, 0), (33, 96, 7), (97, 128, 0)]), Some(2));
        assert_eq!(count_verified(&[(1, 32, 0)]), None);
        assert_eq!(count_verified(&[(33, 96, 0)]), None);
        assert_eq!(count_verified(&[(1, 32, 0), (33, 128, 0)]), None);
        assert_eq!(count_verified(&[(1, 32, 0), (33, 64, 0), (33, 96, 0)]), None);
    }
}
