//! Read errors that end by themselves destroy no intact data.

use crate::{
    fixtures::{create_disk, open_disk, open_shared_disk},
    gaps::{count_fetched_blocks, create_disk_without_manifest},
    log_corruption::{FIRST_SEGMENT_NAME, create_written_disk},
    log_model::{LogModel, count_blocks},
};
use parking_lot::Mutex;
use rampart_core::ledger::LedgerStore;
use rampart_storage::{Disk, DiskFile, OpenError, Storage};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::Position;
use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};

/// Reads of the files with `name_prefix` fail until the retry delays add up to `duration`.
#[derive(Default)]
struct Outage {
    name_prefix: &'static str,
    duration: Duration,
}

struct OutageDisk(MemoryDisk, Arc<Mutex<Outage>>);

struct OutageFile {
    file: Arc<dyn DiskFile>,
    name: String,
    outage: Arc<Mutex<Outage>>,
}

impl OutageDisk {
    fn wrap_file(&self, name: &str, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(OutageFile { file, name: name.to_owned(), outage: self.1.clone() })
    }
}

impl Disk for OutageDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.0.open_file(name)?))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.0.create_file(name)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.0.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.0.remove_file(name)
    }

    fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        self.0.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.0.sync_directory()
    }

    fn wait_before_retry(&self, delay: Duration) {
        let mut outage = self.1.lock();
        outage.duration = outage.duration.saturating_sub(delay);
    }
}

impl DiskFile for OutageFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let outage = self.outage.lock();
        if !outage.duration.is_zero() && self.name.starts_with(outage.name_prefix) {
            return Err(io::ErrorKind::InvalidData.into());
        }
        self.file.read_at(offset, length)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn evict_cache(&self, range: Range<u64>) -> io::Result<()> {
        self.file.evict_cache(range)
    }
}

fn create_outage(name_prefix: &'static str, seconds: u64) -> Arc<Mutex<Outage>> {
    Arc::new(Mutex::new(Outage { name_prefix, duration: Duration::from_secs(seconds) }))
}

fn open_with_outage(disk: &MemoryDisk, outage: Arc<Mutex<Outage>>) -> Result<Storage, OpenError> {
    open_shared_disk(Arc::new(OutageDisk(disk.clone(), outage)))
}

#[test]
fn short_outage_at_a_start_loses_no_signing_state() {
    let disk = create_written_disk(&LogModel::new(5));
    let storage = open_with_outage(&disk, create_outage("wal-", 7)).unwrap();
    assert!(!storage.wal_contents.is_incomplete);
    assert!(!open_disk(&disk).unwrap().wal_contents.is_incomplete);
}

#[test]
fn long_outage_of_the_device_fails_only_that_start() {
    let model = LogModel::new(5);
    let disk = create_written_disk(&model);
    assert!(open_with_outage(&disk, create_outage("", 3600)).is_err());
    let storage = open_disk(&disk).unwrap();
    assert!(!storage.wal_contents.is_incomplete);
    model.check_intact(&storage.log_reader, 1);
}

#[test]
fn outage_during_a_read_keeps_the_manifest() {
    let model = LogModel::new(40);
    let (disk, outage) = (create_written_disk(&model), create_outage("", 0));
    let storage = open_with_outage(&disk, outage.clone()).unwrap();
    outage.lock().duration = Duration::MAX;
    assert!(storage.log_store.read_encoded_entries(Position(1)..=Position(1), 1).is_err());
    outage.lock().duration = Duration::ZERO;
    assert_ne!(disk.list_files().unwrap()["index-manifest"], 0);
    model.check_intact(&storage.log_reader, 1);
}

#[test]
fn short_outage_of_the_log_at_a_start_drops_no_block() {
    let model = LogModel::new(4);
    for name_prefix in ["entries-", "offsets-", "head-", "secret-"] {
        let disk = create_disk();
        assert_eq!(model.append_blocks(&mut open_disk(&disk).unwrap()), model.blocks.len());
        let storage = open_with_outage(&disk, create_outage(name_prefix, 7)).unwrap();
        assert_eq!(count_blocks(&storage.log_reader), model.blocks.len(), "{name_prefix}");
    }
}

#[test]
fn outage_while_blocks_behind_a_gap_are_replayed_drops_none() {
    let model = LogModel::new(20);
    let original = create_disk_without_manifest(&model);
    original.flip_bit(FIRST_SEGMENT_NAME, 8 * 600);
    for (name_prefix, seconds) in [("entries-", 7), ("offsets-", 7), ("", 3600)] {
        let (disk, outage) = (original.copy(), create_outage(name_prefix, 0));
        let mut storage = open_with_outage(&disk, outage.clone()).unwrap();
        outage.lock().duration = Duration::from_secs(seconds);
        let mut result = count_fetched_blocks(&model, &mut storage);
        if name_prefix.is_empty() {
            assert!(result.is_err());
            result = count_fetched_blocks(&model, &mut open_disk(&disk).unwrap());
        }
        assert_eq!(result.unwrap(), 1, "{name_prefix}");
    }
}
