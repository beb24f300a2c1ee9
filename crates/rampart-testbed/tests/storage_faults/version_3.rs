//! A data directory of format version 3 opens whole.
//!
//! The release binary of commit 3138a72 wrote `version_3_home.tar.xz` as a federation of one
//! server. It has a snapshot with both indexes, and its last blocks use the payload store.

use rampart_core::ledger::AccountRules;
use rampart_server::Home;
use rampart_storage::audit::Audit;
use rampart_storage::{FileDisk, StorageConfig, open_storage};
use rampart_types::crypto::FederationVerifier;
use rampart_types::{Digest, EventKind, Position, merkle::verify_inclusion};
use std::{fs, process::Command, sync::Arc};

/// The results of `rampart audit` at that commit.
const LOG_ROOT: &str = "55a1792eb083c013186c96f628ce955b49f35a4348998bbd6ed7932cfad28fe2";
const ENTRY_COUNT: u64 = 4475;
const CERTIFICATE_COUNT: u64 = 668;
const DAY_COUNT: u64 = 2;

#[test]
fn version_3_directory_opens_with_every_entry_and_without_a_rebuild() {
    let directory = tempfile::tempdir().unwrap();
    let archive =
        concat!(env!("CARGO_MANIFEST_DIR"), "/tests/storage_faults/version_3_home.tar.xz");
    let status = Command::new("tar").args(["xf", archive]).current_dir(&directory).status();
    assert!(status.unwrap().success());
    let home = Home::new(directory.path());
    let (federation, secrets) =
        (Arc::new(home.read_federation().unwrap()), home.read_secrets().unwrap());
    let secret = Digest::compute_sha256(&[b"rampart/storage/v1", secrets.get_identity_seed()]);
    let accounts = &home.open_accounts(&federation).unwrap();
    let open_directory = || {
        let disk = Arc::new(FileDisk::open(&home.get_data_directory()).unwrap());
        open_storage(disk, &federation, accounts.clone(), &secret.0, 0, StorageConfig::default())
    };

    let read_version = || fs::read(home.get_data_directory().join("format")).unwrap()[0];
    assert_eq!(read_version(), 3);
    let mut storage = open_directory().unwrap();
    assert!(read_version() > 3, "release 0.2.0 takes the new write-ahead records for damage");
    let record_count = storage.wal_contents.records.len();
    assert!(!storage.wal_contents.is_incomplete && record_count > 0);
    assert!(!storage.maintenance.run_step().unwrap(), "no index may need a rebuild");
    storage.wal.append_records(storage.wal_contents.records[..1].to_vec());
    storage.wal.write_appended_records().unwrap();
    drop(storage);

    let storage = open_directory().unwrap();
    assert!(!storage.wal_contents.is_incomplete);
    assert_eq!(storage.wal_contents.records.len(), record_count + 1);
    let (log, federation) = (&storage.log_reader, &federation);
    let verifier = &FederationVerifier::new(federation.clone()).unwrap();
    let audit = Audit { federation, verifier, accounts, log, report_progress: &|_| {} };
    let report = audit.run(Box::new(AccountRules::new(federation.get_parameters()))).unwrap();
    assert_eq!(report.log_root.to_string(), LOG_ROOT);
    assert_eq!((report.entry_count, report.certificate_count), (ENTRY_COUNT, CERTIFICATE_COUNT));
    assert_eq!((report.day_count, report.recomputed_day_count), (DAY_COUNT, 0));
    for entry in log.read_entries(Position(1)..=Position(ENTRY_COUNT), usize::MAX).unwrap() {
        assert_eq!(log.find_entry(&entry.get_id()).unwrap().as_ref(), Some(&entry));
        let header = entry.get_event().map(|event| event.get_header());
        let Some(header) = header.filter(|header| header.kind == EventKind::Registration) else {
            continue;
        };
        assert_eq!(log.get_registration_day(&header.account).unwrap(), Some(entry.day.0.into()));
        let (leaf_hash, leaf_index) = (entry.compute_leaf_hash(), entry.position.0 - 1);
        let proof = log.prove_inclusion(entry.position, Position(ENTRY_COUNT)).unwrap();
        verify_inclusion(&leaf_hash, leaf_index, ENTRY_COUNT, &report.log_root, &proof).unwrap();
    }
}
