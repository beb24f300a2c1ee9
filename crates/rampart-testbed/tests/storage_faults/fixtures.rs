//! A federation and data directories for all storage tests.

use rampart_storage::{
    AccountFile, Disk, OpenError, Storage, StorageConfig, initialize_data_directory,
    open_log_read_only, open_storage,
};
use rampart_testbed::memory_disk::MemoryDisk;
pub use rampart_testbed::stored_records::{StoredRecord, list_records};
use rampart_types::{Federation, GENESIS_VERSION, Genesis, GenesisServer, Parameters, Position};
use std::sync::Arc;

pub const SECRET: [u8; 32] = [7; 32];
pub const PAGE_BYTES: u64 = 4096;
pub const STRIPE_ENTRY_COUNT: u64 = 16;
/// The size of a row of the offset table.
pub const SLOT_BYTES: u64 = 16;
pub const DERIVED_PREFIXES: [&str; 7] =
    ["offsets-", "nodes-", "states-", "tree-", "ids-", "accounts", "index-manifest"];
pub const REPLAY_WINDOW: u64 = 100;

/// Storage checks no signature, so the keys are not curve points.
pub fn build_federation(replay_window: u64) -> Federation {
    let member = GenesisServer {
        name: "server".to_owned(),
        identity_key: Default::default(),
        certificate_key: Default::default(),
        proof_of_possession: Default::default(),
        coin_key: Default::default(),
    };
    let genesis = Genesis {
        version: GENESIS_VERSION,
        parameters: Parameters {
            replay_window,
            day_iterations: 1000,
            segment_bytes: 16 << 10,
            stripe_entry_count: STRIPE_ENTRY_COUNT,
            ..Parameters::default()
        }
        .to_map(),
        servers: vec![member],
        coin_public_key: Default::default(),
        accounts: None,
    };
    Federation::new(genesis).unwrap()
}

pub fn create_disk() -> MemoryDisk {
    let disk = MemoryDisk::new();
    initialize_data_directory(&disk).unwrap();
    disk
}

pub fn open_disk(disk: &MemoryDisk) -> Result<Storage, OpenError> {
    open_shared_disk(Arc::new(disk.clone()))
}

pub fn open_shared_disk(disk: Arc<dyn Disk>) -> Result<Storage, OpenError> {
    let federation = build_federation(REPLAY_WINDOW);
    open_storage(disk, &federation, AccountFile::default(), &SECRET, 0, StorageConfig::small())
}

/// Returns whether reading the whole log, as an audit does, reports the loss of durable blocks.
pub fn is_damage_reported(disk: &MemoryDisk) -> bool {
    let (disk, federation) = (Arc::new(disk.clone()), build_federation(REPLAY_WINDOW));
    match open_log_read_only(disk, &federation, AccountFile::default()) {
        Ok(log) => log.read_encoded_entries(Position(1)..=log.get_log_size(), usize::MAX).is_err(),
        Err(OpenError::DamagedLog(_)) => true,
        Err(error) => panic!("{error}"),
    }
}

/// Cuts the power, interrupts two recoveries, and returns the result of the third.
pub fn recover_with_crashes(disk: &MemoryDisk, seed: u64) -> Storage {
    // One crash in four kills only the process, which keeps the unsynced data until the next.
    if seed.is_multiple_of(4) {
        disk.clear_failure();
    } else {
        disk.cut_power(seed);
    }
    for operation_count in [seed / 4 % 17, seed % 29] {
        disk.fail_after(operation_count);
        drop(open_disk(disk));
        disk.cut_power(seed + operation_count + 1);
    }
    open_disk(disk).unwrap()
}

/// Returns the names and lengths of the non-empty files that start with `prefix`.
pub fn list_files(disk: &MemoryDisk, prefix: &str) -> Vec<(String, u64)> {
    let files = disk.list_files().unwrap().into_iter();
    files.filter(|(name, length)| name.starts_with(prefix) && *length > 0).collect()
}

pub fn read_file(disk: &MemoryDisk, name: &str) -> Vec<u8> {
    disk.open_file(name).unwrap().read_at(0, usize::MAX).unwrap()
}

pub fn remove_files(disk: &MemoryDisk, prefix: &str) {
    list_files(disk, prefix).iter().for_each(|(name, _)| disk.remove_file(name).unwrap());
}
