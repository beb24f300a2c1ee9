//! A restart after a failed `fdatasync` recovers what the disk holds, not what the cache does.
//!
//! Linux marks the pages of a failed write-back clean, so reads return them and the next
//! `fdatasync` succeeds. `POSIX_FADV_DONTNEED` evicts only the folios that its range covers whole.

use crate::{
    fixtures::{REPLAY_WINDOW, SECRET, build_federation, create_disk, list_files, open_disk},
    log_model::{LogModel, count_blocks},
};
use parking_lot::Mutex;
use rampart_core::ledger::LedgerStore;
use rampart_core::protocol::{Payload, WalRecord, WalWrite};
use rampart_storage::{
    AccountFile, Disk, DiskFile, FaultDisk, FaultInjector, Storage, StorageConfig, open_storage,
};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::Round;
use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

const FOLIO_BYTES: u64 = 4096;

/// One file has cached contents that differ from the durable ones.
struct StaleCache {
    name: String,
    /// The cached folios, by offset.
    folios: Mutex<BTreeMap<u64, Vec<u8>>>,
}

/// Restores the durable contents of `name` from `backup`, and keeps its length and its cache.
fn reopen_after_failed_fsync(disk: &MemoryDisk, backup: &MemoryDisk, name: &str) -> Storage {
    let file = disk.open_file(name).unwrap();
    let length = file.get_length().unwrap();
    let offsets = (0..length).step_by(FOLIO_BYTES as usize);
    let folios =
        offsets.map(|offset| (offset, file.read_at(offset, FOLIO_BYTES as usize).unwrap()));
    let folios = Mutex::new(folios.collect());
    let mut durable_bytes =
        backup.open_file(name).map_or(Vec::new(), |file| file.read_at(0, usize::MAX).unwrap());
    durable_bytes.resize(length as usize, 0);
    file.write_at(0, &durable_bytes).unwrap();
    let disk = Arc::new(FaultDisk::new(disk.clone(), StaleCache { name: name.into(), folios }));
    let federation = build_federation(REPLAY_WINDOW);
    open_storage(disk, &federation, AccountFile::default(), &SECRET, 0, StorageConfig::small())
        .unwrap()
}

#[test]
fn block_of_a_failed_fsync_is_not_recovered() {
    let model = LogModel::new(40);
    let disk = create_disk();
    let mut storage = open_disk(&disk).unwrap();
    for (block_index, block) in model.blocks.iter().enumerate() {
        let backup = disk.copy();
        storage.log_store.append(block).unwrap();
        let (name, _) = list_files(&disk, "entries-").pop().unwrap();
        let recovered = reopen_after_failed_fsync(&disk.copy(), &backup, &name);
        assert_eq!(count_blocks(&recovered.log_reader), block_index);
        storage.log_store.sync().unwrap();
        while storage.maintenance.run_step().unwrap() {}
    }
}

#[test]
fn group_of_a_failed_fsync_is_not_recovered() {
    let disk = create_disk();
    let mut wal = open_disk(&disk).unwrap().wal;
    for record_count in 0..3 {
        let backup = disk.copy();
        let record = WalRecord::Batch { round: Round(1), payload: Payload(vec![1; 5000].into()) };
        wal.write(&WalWrite { records: vec![record], prune_round: None }).unwrap();
        let contents = reopen_after_failed_fsync(&disk.copy(), &backup, "wal-0").wal_contents;
        assert_eq!((contents.records.len(), contents.is_incomplete), (record_count, false));
    }
}

impl FaultInjector for StaleCache {
    fn read_file(
        &self,
        name: &str,
        file: &dyn DiskFile,
        offset: u64,
        length: usize,
    ) -> io::Result<Vec<u8>> {
        let (mut bytes, folios) = (file.read_at(offset, length)?, self.folios.lock());
        for (byte, offset) in bytes.iter_mut().zip(offset..).filter(|_| name == self.name) {
            if let Some(folio) = folios.get(&(offset - offset % FOLIO_BYTES)) {
                *byte = folio[(offset % FOLIO_BYTES) as usize];
            }
        }
        Ok(bytes)
    }

    fn record_eviction(&self, name: &str, range: &Range<u64>) {
        self.folios.lock().retain(|start, folio| {
            name != self.name || *start < range.start || start + folio.len() as u64 > range.end
        });
    }
}
