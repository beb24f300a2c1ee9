//! An intact directory keeps its root, accounts, receipts and write-ahead log.

use crate::fixture::{Fixture, SEGMENT_NAME, list_names};
use rampart_core::ledger::DayRecordKey;
use rampart_core::protocol::WalRecord;
use rampart_migrate::MigrationError;
use rampart_storage::FORMAT_VERSION;
use rampart_storage::checksum::{read_file, write_file};
use rampart_types::{EntryContent, EventKind, Position, Verdict, merkle::verify_inclusion};
use serde_json::{Value, from_value, to_value};
use std::fs;

/// The last three arguments are the results of the released program's `rampart audit`.
fn check_fixture(fixture: &Fixture, entry_count: u64, day_count: u64, log_root: &str) {
    let disk = fixture.disk.copy();
    let checked = fixture.create_migration(&disk).check_log().unwrap();
    assert_eq!((&checked.loss_cause, disk.get_operation_count()), (&None, 0));
    assert_eq!(fixture.migrate_disk(&disk).unwrap().as_ref(), Some(&checked));
    assert_eq!(read_file(&disk, "format").unwrap()[0], FORMAT_VERSION);
    let old_prefixes = [
        "log-",
        "payload-",
        "patch-",
        "frames",
        "index-0",
        "snapshot",
        "synced",
        "archived",
        "migration",
    ];
    assert_eq!(list_names(&disk, &old_prefixes), [""; 0]);
    let storage = fixture.open_disk(&disk);
    assert!(!storage.wal_contents.is_incomplete && !storage.wal_contents.records.is_empty());
    let (report, log) = (fixture.audit_log(&storage), &storage.log_reader);
    assert_eq!(log.get_head().as_deref(), checked.head.as_ref());
    assert_eq!((report.entry_count, &*report.log_root.to_string()), (entry_count, log_root));
    assert_eq!((report.day_count, report.recomputed_day_count), (day_count, 0));
    assert!(log.read_day_record(DayRecordKey::Progress).unwrap().is_some());
    for entry in fixture.read_stored_entries(&storage) {
        assert_eq!(log.find_entry(&entry.get_id()).unwrap().as_ref(), Some(&entry));
        if let EntryContent::Event { event, verdict: Verdict::Accepted } = &entry.content
            && event.get_kind() == EventKind::Registration
        {
            let day = log.get_registration_days(&[event.get_header().account])[0];
            assert_eq!(day, Some(entry.day.0.into()));
            let (leaf_hash, leaf_index) = (entry.compute_leaf_hash(), entry.position.0 - 1);
            let proof = log.prove_inclusion(entry.position, Position(entry_count)).unwrap();
            verify_inclusion(&leaf_hash, leaf_index, entry_count, &report.log_root, &proof)
                .unwrap();
        }
    }
}

fn read_json(fixture: &Fixture, name: &str) -> Value {
    serde_json::from_slice(&fs::read(fixture.directory.path().join(name)).unwrap()).unwrap()
}

#[test]
fn format_2_migrates_whole() {
    let log_root = "f08a154c5e0b0f7e9d8c4b9ddb6dd1d841333e029780c0046080fa1ede8bc4be";
    check_fixture(&Fixture::extract(2, 0), 5, 2, log_root);
}

#[test]
fn format_3_migrates_whole() {
    let log_root = "55a1792eb083c013186c96f628ce955b49f35a4348998bbd6ed7932cfad28fe2";
    check_fixture(&Fixture::extract(3, 0), 4475, 2, log_root);
}

#[test]
fn format_4_migrates_whole_with_and_without_payload_and_patch_files() {
    for server in 0..4 {
        let fixture = Fixture::extract(4, server);
        let report = read_json(&fixture, &format!("audit-{server}.json"));
        let [entry_count, day_count] =
            ["entry_count", "day_count"].map(|key| report[key].as_u64().unwrap());
        check_fixture(&fixture, entry_count, day_count, report["log_root"].as_str().unwrap());
        let log = fixture.open_disk(&fixture.disk.copy()).log_reader;
        for account in read_json(&fixture, "accounts.json").as_array().unwrap() {
            let day = log.get_registration_days(&[from_value(account["key"].clone()).unwrap()])[0];
            assert_eq!(day.unwrap(), account["registration_day"]);
        }
        for index in 0..8 {
            let receipt =
                read_json(&fixture, &format!("receipts/{}-{}.json", index / 4, index % 4));
            let id = from_value(receipt["entry"]["id"].clone()).unwrap();
            let log_size =
                from_value(receipt["certificate"]["checkpoint"]["log_size"].clone()).unwrap();
            let (entry, proof) = log.find_entry_with_proof(&id, log_size).unwrap().unwrap();
            assert_eq!(entry.position.0, receipt["entry"]["position"]);
            assert_eq!(to_value(proof).unwrap(), receipt["proof"]);
        }
    }
}

#[test]
fn batches_of_the_payload_store_move_into_the_write_ahead_log() {
    let read_large_batches = |server| {
        let fixture = Fixture::extract(4, server);
        let records = fixture.open_disk(&fixture.disk.copy()).wal_contents.records.into_iter();
        let batches = records.filter_map(|record| match record {
            WalRecord::Batch { payload, .. } if payload.0.len() >= 64 << 10 => Some(payload.0),
            _ => None,
        });
        batches.collect::<Vec<_>>()
    };
    let expected = read_large_batches(2);
    assert!(!expected.is_empty() && read_large_batches(1) == expected);
}

#[test]
fn old_files_over_a_migrated_directory_are_refused_without_a_write() {
    let fixture = Fixture::extract(4, 2);
    let disk = fixture.disk.copy();
    fixture.migrate_disk(&disk).unwrap();
    for name in ["format", SEGMENT_NAME] {
        write_file(&disk, name, &read_file(&fixture.disk, name).unwrap()).unwrap();
    }
    let disk = disk.copy();
    assert!(matches!(fixture.migrate_disk(&disk), Err(MigrationError::MixedFormats(_))));
    assert_eq!(disk.get_operation_count(), 0);
}

#[test]
fn directory_of_another_federation_is_refused_without_a_write() {
    let disk = Fixture::extract(2, 0).disk;
    let message = Fixture::extract(4, 0).migrate_disk(&disk).unwrap_err().to_string();
    assert!(message.contains("belongs to federation"), "{message}");
    assert_eq!(disk.get_operation_count(), 0);
}

#[test]
fn migrated_write_ahead_log_outlives_its_key_but_is_lost_for_another_member() {
    let mut fixture = Fixture::extract(4, 2);
    let disk = fixture.disk.copy();
    fixture.migrate_disk(&disk).unwrap();
    fixture.server.seed = [9; 32];
    assert!(!fixture.open_disk(&disk).wal_contents.get_signing_state().1);
    fixture.server.member_id = 3;
    assert!(fixture.open_disk(&disk).wal_contents.get_signing_state().1);
}
