//! A data directory of format version 2 opens whole.
//!
//! The release binary of commit 920c0be wrote `version_2_home` as server 0 of a development cluster.

use crate::fixtures::read_file;
use rampart_core::ledger::DayRecordKey;
use rampart_server::Home;
use rampart_storage::{AccountFile, Disk, FORMAT_VERSION, StorageConfig, open_storage};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Day, Digest, Position};
use std::{fs, sync::Arc};

/// The results of `rampart audit` at that commit.
const LOG_ROOT: &str = "f08a154c5e0b0f7e9d8c4b9ddb6dd1d841333e029780c0046080fa1ede8bc4be";
const ENTRY_COUNT: usize = 5;
const CERTIFICATE_COUNT: usize = 17;

#[test]
fn version_2_directory_opens_whole_and_gets_the_current_version() {
    let home =
        Home::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/storage_faults/version_2_home"));
    let disk = MemoryDisk::new();
    for entry in fs::read_dir(home.get_data_directory()).unwrap().map(Result::unwrap) {
        let file = disk.create_file(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &fs::read(entry.path()).unwrap()).unwrap();
    }
    let read_version = || read_file(&disk, "format")[0];
    assert_eq!(read_version(), 2);
    let (federation, secrets) = (home.read_federation().unwrap(), home.read_secrets().unwrap());
    let secret = Digest::compute_sha256(&[b"rampart/storage/v1", secrets.get_identity_seed()]);
    for _ in 0..2 {
        let (accounts, config) = (AccountFile::default(), StorageConfig::default());
        let storage =
            open_storage(Arc::new(disk.clone()), &federation, accounts, &secret.0, config).unwrap();
        assert_eq!(read_version(), FORMAT_VERSION);
        assert!(!storage.wal_contents.is_incomplete && !storage.wal_contents.records.is_empty());
        let log = storage.log_reader;
        assert_eq!(log.get_head().unwrap().certificate.checkpoint.log_root.to_string(), LOG_ROOT);
        let entries = log.read_entries(Position(1)..=log.get_log_size(), usize::MAX).unwrap();
        assert_eq!(entries.len(), ENTRY_COUNT);
        assert_eq!(log.iter_states().count(), CERTIFICATE_COUNT);
        for state in log.iter_states().map(Result::unwrap) {
            assert_eq!(
                state.resume_state.compute_digest(),
                state.certificate.checkpoint.resume_digest
            );
        }
        for key in
            [DayRecordKey::Progress, DayRecordKey::Proof(Day(0)), DayRecordKey::Proof(Day(1))]
        {
            assert!(log.read_day_record(key).unwrap().is_some(), "{key:?}");
        }
    }
}
