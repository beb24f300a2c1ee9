//! Measures a data directory without listing its shards and tables, whose number grows with the history.
//!
//! The catalog follows this process's changes. A full scan finds those of other processes, and corrects
//! a shard that was stored during the previous scan.

use crate::disk::{FileSizes, is_history_file};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::MetadataExt;
use std::sync::{Arc, Weak};
use std::{fs, io, path::Path};

/// The mean number of shards and tables whose lengths a measurement reads. A directory with fewer is
/// scanned each time.
const SCANNED_FILES_PER_MEASUREMENT: u64 = 256;

#[derive(Default)]
struct State {
    /// The other files, and those removed since the last measurement.
    names: BTreeSet<String>,
    /// The totals of the shards and tables.
    totals: FileSizes,
    /// The measurements before the next scan.
    remaining_count: u64,
}

/// The files of one directory. It is `None`, and follows no change, until the first measurement.
#[derive(Default)]
pub(crate) struct FileCatalog(Mutex<Option<State>>);

impl FileCatalog {
    /// Returns the catalog that all handles of the open `directory` share.
    pub fn acquire(directory: &fs::File) -> io::Result<Arc<Self>> {
        static CATALOGS: Mutex<BTreeMap<(u64, u64), Weak<FileCatalog>>> =
            Mutex::new(BTreeMap::new());
        let metadata = directory.metadata()?;
        let mut catalogs = CATALOGS.lock();
        catalogs.retain(|_, it| it.strong_count() > 0);
        let shared = catalogs.entry((metadata.dev(), metadata.ino())).or_default();
        let catalog = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&catalog);
        Ok(catalog)
    }

    /// Runs `change`, which creates, replaces or removes the files `names` of `directory`.
    pub fn track_change<T>(
        &self,
        directory: &Path,
        names: &[&str],
        change: impl FnOnce() -> T,
    ) -> T {
        let sum_history_files = || {
            let mut totals = FileSizes::default();
            for name in names.iter().filter(|it| is_history_file(it)) {
                totals.add_file(name, fs::metadata(directory.join(name)).map_or(0, |it| it.len()));
            }
            totals
        };
        let (removed, result, added) = (sum_history_files(), change(), sum_history_files());
        if let Some(State { names: known_names, totals, .. }) = &mut *self.0.lock() {
            known_names.extend(names.iter().filter(|it| !is_history_file(it)).map(|&it| it.into()));
            totals.shard_bytes =
                (totals.shard_bytes + added.shard_bytes).saturating_sub(removed.shard_bytes);
            totals.table_bytes =
                (totals.table_bytes + added.table_bytes).saturating_sub(removed.table_bytes);
        }
        result
    }

    /// Returns the sizes of the files of `directory`.
    pub fn measure_files(&self, directory: &Path) -> io::Result<FileSizes> {
        if self.0.lock().get_or_insert_default().remaining_count == 0 {
            self.scan_directory(directory)?;
        }
        // All names are read before any length, so a segment that has a successor has its final length.
        let (names, mut sizes) = self.update_state(|state| {
            state.remaining_count = state.remaining_count.saturating_sub(1);
            (state.names.clone(), state.totals.clone())
        });
        for name in names {
            let path = directory.join(&name);
            match read_file_length(&path)? {
                Some(length) => sizes.add_file(&name, length),
                // The check under the lock keeps the name of a file that was just created again.
                None => _ = self.update_state(|it| path.is_file() || it.names.remove(&name)),
            }
        }
        Ok(sizes)
    }

    fn scan_directory(&self, directory: &Path) -> io::Result<()> {
        let (mut names, mut totals, mut file_count) = (Vec::new(), FileSizes::default(), 0);
        for entry in fs::read_dir(directory)? {
            let entry = entry?;
            let Ok(name) = entry.file_name().into_string() else { continue };
            if is_history_file(&name) {
                totals.add_file(&name, read_file_length(&entry.path())?.unwrap_or(0));
                file_count += 1;
            } else {
                names.push(name);
            }
        }
        self.update_state(|state| {
            state.names.extend(names);
            state.totals = totals;
            state.remaining_count = file_count / SCANNED_FILES_PER_MEASUREMENT + 1;
        });
        Ok(())
    }

    fn update_state<T>(&self, update: impl FnOnce(&mut State) -> T) -> T {
        update(self.0.lock().get_or_insert_default())
    }
}

/// Returns the length of the regular file at `path`, or of the one to which it links.
pub(crate) fn read_file_length(path: &Path) -> io::Result<Option<u64>> {
    match fs::metadata(path) {
        Ok(metadata) => Ok(metadata.is_file().then_some(metadata.len())),
        // A running server can remove a listed file, and the target of a link is not its concern.
        Err(error) if error.kind() == io::ErrorKind::NotFound || path.is_symlink() => Ok(None),
        Err(error) => Err(error),
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DirectoryStore, Disk, FileDisk, ZeroFillDisk};
    use rampart_core::ledger::ObjectStore;

    #[test]
    fn measurements_follow_all_handles_and_scan_once_for_each_256_history_files() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        (0..1024).for_each(|index| fs::write(path.join(format!("table-{index}")), b"xy").unwrap());
        let disk = ZeroFillDisk::new(Arc::new(FileDisk::open(path).unwrap()));
        let store = DirectoryStore(Arc::new(FileDisk::open_unlocked(path).unwrap()));
        let assert_exact = || {
            let sizes = disk.measure_files().unwrap();
            assert_eq!(sizes, FileSizes::from_listing(disk.list_files().unwrap()));
            sizes
        };
        assert_eq!(assert_exact().table_bytes, 2048);

        disk.create_file("entries-1").unwrap().write_at(0, b"abc").unwrap();
        let mut writer = store.create_object("shard-0-0").unwrap();
        writer.append_bytes(&[0; 100]).unwrap();
        assert_eq!(assert_exact().files.len(), 2);

        writer.commit_object().unwrap();
        let mut writer = store.create_object("table-0").unwrap();
        writer.append_bytes(&[0; 10]).unwrap();
        writer.commit_object().unwrap();
        disk.rename_file("entries-1", "entries-2").unwrap();
        disk.rename_file("table-1", "shard-1-0").unwrap();
        store.remove_object("table-2").unwrap();
        let sizes = assert_exact();
        assert_eq!((sizes.files.len(), sizes.shard_bytes, sizes.table_bytes), (1, 102, 2052));

        // Only a scan finds the file of another process.
        fs::write(path.join("shard-2-0"), b"x").unwrap();
        (0..2).for_each(|_| assert_eq!(disk.measure_files().unwrap(), sizes));
        assert_eq!(assert_exact().shard_bytes, 103);
    }
}
