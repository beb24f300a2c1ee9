//! Read errors that end by themselves destroy no intact data.

use crate::{
    fixtures::{create_disk, list_records, open_disk, open_shared_disk},
    gaps::{count_fetched_blocks, create_disk_without_manifest},
    log_corruption::{FIRST_SEGMENT_NAME, create_written_disk},
    log_model::{LogModel, count_blocks},
};
use parking_lot::Mutex;
use rampart_core::ledger::LedgerStore;
use rampart_storage::{Disk, DiskFile, FaultDisk, FaultInjector, OpenError, Storage};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::Position;
use std::{io, ops::Range, sync::Arc, time::Duration};

/// Reads of the files with `name_prefix` fail until the retry delays add up to `duration`.
#[derive(Default)]
struct Outage {
    name_prefix: &'static str,
    duration: Duration,
    /// The reads of those files so far, and the indexes of those that fail outside `duration`.
    read_count: u64,
    failing_reads: Range<u64>,
}

struct OutageInjector(Arc<Mutex<Outage>>);

impl FaultInjector for OutageInjector {
    fn read_file(
        &self,
        name: &str,
        file: &dyn DiskFile,
        offset: u64,
        length: usize,
    ) -> io::Result<Vec<u8>> {
        let mut outage = self.0.lock();
        if name.starts_with(outage.name_prefix) {
            outage.read_count += 1;
            if !outage.duration.is_zero() || outage.failing_reads.contains(&outage.read_count) {
                return Err(io::ErrorKind::InvalidData.into());
            }
        }
        file.read_at(offset, length)
    }

    fn wait_before_retry(&self, delay: Duration) {
        let mut outage = self.0.lock();
        outage.duration = outage.duration.saturating_sub(delay);
    }
}

fn create_outage(name_prefix: &'static str, seconds: u64) -> Arc<Mutex<Outage>> {
    let duration = Duration::from_secs(seconds);
    Arc::new(Mutex::new(Outage { name_prefix, duration, ..Outage::default() }))
}

fn open_with_outage(disk: &MemoryDisk, outage: Arc<Mutex<Outage>>) -> Result<Storage, OpenError> {
    open_shared_disk(Arc::new(FaultDisk::new(disk.clone(), OutageInjector(outage))))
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

#[test]
fn read_errors_at_any_step_of_an_erasure_lose_no_record_and_keep_no_body() {
    let model = LogModel::new(20);
    let original = create_written_disk(&model);
    let target = model.entries.iter().find(|it| **it != it.to_stub()).unwrap();
    let mut expected = model.entries.clone();
    expected[target.position.0 as usize - 1].remove_body();
    // Returns the number of reads, and that of the records that remain.
    let erase_body = |failing_reads: Range<u64>| {
        let (disk, outage) = (original.copy(), create_outage(FIRST_SEGMENT_NAME, 0));
        let run_erasure = |storage: &Storage| {
            storage.maintenance.set_erased_events([(target.get_id(), target.position)].into())?;
            while storage.maintenance.run_step()? {}
            Ok::<_, rampart_core::ledger::StoreError>(())
        };
        let storage = open_with_outage(&disk, outage.clone()).unwrap();
        while storage.maintenance.run_step().unwrap() {}
        *outage.lock() =
            Outage { name_prefix: FIRST_SEGMENT_NAME, failing_reads, ..Outage::default() };
        _ = run_erasure(&storage);
        drop(storage);
        let storage = open_disk(&disk).unwrap();
        run_erasure(&storage).unwrap();
        let positions = Position(1)..=Position(expected.len() as u64);
        let entries = storage.log_reader.read_entries(positions, usize::MAX);
        let Outage { read_count, failing_reads, .. } = &*outage.lock();
        assert!(entries.as_ref().ok() == Some(&expected), "{failing_reads:?}: {:?}", entries.err());
        (*read_count, list_records(&disk).len())
    };
    let (read_count, record_count) = erase_body(0..0);
    for length in [1000, 8, 7, 6, 5, 4, 3, 2, 1] {
        for reads in (1..=read_count).map(|first| first..first + length) {
            assert_eq!(erase_body(reads.clone()).1, record_count, "{reads:?}");
        }
    }
}
