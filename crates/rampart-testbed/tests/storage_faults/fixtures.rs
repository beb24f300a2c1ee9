//! A federation and data directories for all storage tests.

use rampart_storage::{
    AccountFile, Disk, OpenError, Storage, StorageConfig, initialize_data_directory,
    open_log_read_only, open_storage,
};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Federation, GENESIS_VERSION, Genesis, GenesisServer, Parameters};
use std::sync::Arc;

pub const SECRET: [u8; 32] = [7; 32];
pub const PAGE_BYTES: u64 = 4096;
pub const FRAME_HEADER_BYTES: u64 = 57;
pub const REPLAY_WINDOW: u64 = 100;
/// Only the tests of the payload store write a group commit of this size.
pub const MIN_SHARED_PAYLOAD_BYTES: usize = 9000;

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
        parameters: Parameters { replay_window, day_iterations: 1000, ..Parameters::default() }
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

/// The models pad each group commit with an unordered batch, which must not stop the payload store.
pub fn open_disk(disk: &MemoryDisk) -> Result<Storage, OpenError> {
    open_with_payload_limit(Arc::new(disk.clone()), u64::MAX)
}

pub fn open_with_payload_limit(
    disk: Arc<dyn Disk>,
    max_unreferenced_payload_bytes: u64,
) -> Result<Storage, OpenError> {
    let federation = build_federation(REPLAY_WINDOW);
    let min_shared_payload_bytes = Some(MIN_SHARED_PAYLOAD_BYTES);
    let config = StorageConfig {
        min_shared_payload_bytes,
        max_unreferenced_payload_bytes,
        ..StorageConfig::small()
    };
    open_storage(disk, &federation, AccountFile::default(), &SECRET, 0, config)
}

/// Returns whether a read-only open, as that of an audit, reports the loss of durable blocks.
pub fn is_damage_reported(disk: &MemoryDisk) -> bool {
    let (disk, federation) = (Arc::new(disk.clone()), build_federation(REPLAY_WINDOW));
    matches!(
        open_log_read_only(disk, &federation, AccountFile::default()),
        Err(OpenError::DamagedLog(_))
    )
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

/// The location of a frame in a segment file.
pub struct StoredFrame {
    pub name: String,
    pub offsets: std::ops::Range<u64>,
    pub is_state: bool,
}

/// Returns the frames of an intact log, in order.
pub fn list_frames(disk: &MemoryDisk) -> Vec<StoredFrame> {
    let mut frames = Vec::new();
    for (name, length) in list_files(disk, "log-") {
        let (bytes, mut offset) = (read_file(disk, &name), 0);
        while offset < length {
            let (entry_count, payload_length): (u32, u32) =
                borsh::from_slice(&bytes[offset as usize..][25..33]).unwrap();
            let offsets = offset..offset + FRAME_HEADER_BYTES + u64::from(payload_length);
            offset = offsets.end;
            let (name, is_state) = (name.clone(), entry_count == 0);
            frames.push(StoredFrame { name, offsets, is_state });
        }
    }
    frames
}
