//! A migration that a power loss, a full disk or the earlier release interrupts has the same result.

use crate::damage::list_frames;
use crate::fixture::{Fixture, SEGMENT_NAME, list_names, overwrite_bytes};
use rampart_migrate::{Migration, cancel_migration};
use rampart_storage::{
    Disk, FORMAT_VERSION,
    checksum::{read_file, write_sealed_file},
};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{CertifiedState, Entry, encode};
use rayon::prelude::*;
use std::{cell::RefCell, time::Duration};

const OLD_PREFIXES: &[&str] = &["log-", "payload-", "patch-", "detached-"];

/// What a start finds.
#[derive(PartialEq)]
struct Contents {
    entries: Vec<Entry>,
    head: Option<CertifiedState>,
    last_detached_state: Option<CertifiedState>,
    wal_records: Vec<u8>,
    is_wal_incomplete: bool,
    remaining_names: Vec<String>,
}

fn read_contents(fixture: &Fixture, disk: &MemoryDisk) -> Contents {
    let storage = fixture.open_disk(disk);
    Contents {
        entries: fixture.read_stored_entries(&storage),
        head: storage.log_reader.get_head().as_deref().cloned(),
        last_detached_state: storage.log_store.find_last_detached_state().unwrap(),
        wal_records: encode(&storage.wal_contents.records),
        is_wal_incomplete: storage.wal_contents.is_incomplete,
        remaining_names: list_names(disk, &[OLD_PREFIXES, &["archived-"]].concat()),
    }
}

/// Until `format` changes, the earlier release must find its log.
fn check_old_files(disk: &MemoryDisk, original: &MemoryDisk) {
    if read_file(disk, "format").unwrap()[0] < FORMAT_VERSION {
        for name in list_names(original, OLD_PREFIXES) {
            assert!(
                read_file(disk, &name).unwrap() == read_file(original, &name).unwrap(),
                "{name}"
            );
        }
    }
}

fn check_power_losses(fixture: &Fixture, original: &MemoryDisk) {
    let reference = original.copy();
    fixture.migrate_disk(&reference).unwrap();
    let (operation_count, expected) =
        (reference.get_operation_count(), read_contents(fixture, &reference));
    (0..4 * (operation_count + 1)).into_par_iter().for_each(|seed| {
        let disk = original.copy();
        disk.fail_after(seed / 4);
        assert_eq!(fixture.migrate_disk(&disk).is_ok(), seed / 4 == operation_count, "seed {seed}");
        // One crash in four kills only the process, which keeps the unsynced data until the next.
        if seed % 4 > 0 {
            disk.cut_power(seed);
        }
        check_old_files(&disk, original);
        disk.fail_after(seed * 7 % 61);
        drop(fixture.migrate_disk(&disk));
        disk.cut_power(seed + 1);
        check_old_files(&disk, original);
        assert!(read_contents(fixture, &disk) == expected, "seed {seed}");
    });
}

#[test]
fn power_loss_at_each_step_of_format_2_loses_nothing() {
    let fixture = Fixture::extract(2, 0);
    check_power_losses(&fixture, &fixture.disk);
}

#[test]
fn power_loss_at_each_step_with_payload_files_loses_nothing() {
    let fixture = Fixture::extract(4, 1);
    check_power_losses(&fixture, &fixture.disk);
}

#[test]
fn power_loss_at_each_step_with_detached_files_loses_nothing() {
    let fixture = Fixture::extract(4, 2);
    check_power_losses(&fixture, &fixture.load_disk("detached-data"));
}

#[test]
fn full_disk_at_any_point_names_the_cause_and_loses_nothing() {
    let fixture = Fixture::extract(4, 1);
    let expected = read_contents(&fixture, &fixture.disk.copy());
    let failures = (0..100u64).into_par_iter().filter(|step| {
        let disk = fixture.disk.copy();
        disk.set_capacity(Some(disk.get_used_bytes() + 150 * step * step));
        let Err(error) = fixture.migrate_disk(&disk) else { return false };
        assert!(error.to_string().contains("no storage space"), "{error}");
        check_old_files(&disk, &fixture.disk);
        disk.set_capacity(None);
        assert!(read_contents(&fixture, &disk) == expected, "step {step}");
        true
    });
    assert!((30..100).contains(&failures.count()));
}

#[test]
fn cancellation_frees_a_full_disk() {
    let fixture = Fixture::extract(4, 2);
    let disk = fixture.disk.copy();
    disk.set_capacity(Some(disk.get_used_bytes() + 100_000));
    fixture.migrate_disk(&disk).unwrap_err();
    assert!(cancel_migration(&fixture.create_migration(&disk).disk, &fixture.federation).unwrap());
    assert_eq!(disk.list_files().unwrap(), fixture.disk.list_files().unwrap());
}

#[test]
fn outage_of_reads_creates_no_gap() {
    let fixture = Fixture::extract(4, 1);
    let expected = read_contents(&fixture, &fixture.disk.copy());
    for (prefix, seconds) in [("log-", 7), ("payload-", 7), ("patch-", 7), ("wal-", 7), ("", 3600)]
    {
        let disk = fixture.disk.copy();
        let start_outage = |progress: rampart_migrate::Progress| {
            if progress.completed_bytes == 0 {
                disk.set_read_outage(prefix, Duration::from_secs(seconds));
            }
            Ok(())
        };
        let migration =
            Migration { report_progress: &start_outage, ..fixture.create_migration(&disk) };
        assert_eq!(migration.complete_migration(fixture.server).is_err(), prefix.is_empty());
        disk.wait_before_retry(Duration::MAX);
        assert!(read_contents(&fixture, &disk) == expected, "{prefix}");
    }
}

#[test]
fn converted_entry_that_reads_back_corrupt_deletes_no_old_file() {
    let fixture = Fixture::extract(4, 2);
    let disk = fixture.disk.copy();
    fixture.create_migration(&disk).prepare_migration(fixture.server).unwrap();
    // A record without progress makes the next run read everything back.
    write_sealed_file(&disk, "migration", &(1u8, None::<u64>)).unwrap();
    overwrite_bytes(&disk, "entries-00000000000000000001", 30_000, &[1; 8]);
    let message = fixture.migrate_disk(&disk).unwrap_err().to_string();
    assert!(message.contains("has corrupted the converted entry"), "{message}");
    assert!(read_contents(&fixture, &disk) == read_contents(&fixture, &fixture.disk.copy()));
}

#[test]
fn first_start_converts_only_what_the_earlier_release_has_appended_since() {
    let fixture = Fixture::extract(4, 2);
    let expected = read_contents(&fixture, &fixture.disk.copy());
    let segment = read_file(&fixture.disk, SEGMENT_NAME).unwrap();
    for frame in list_frames(&fixture.disk).iter().filter(|frame| frame.positions.is_empty()) {
        let disk = fixture.disk.copy();
        let length = segment.len().min(frame.offsets.end + 100);
        disk.open_file(SEGMENT_NAME).unwrap().set_length(length as u64).unwrap();
        fixture.create_migration(&disk).prepare_migration(fixture.server).unwrap();
        overwrite_bytes(&disk, SEGMENT_NAME, 0, &segment);
        let offsets = RefCell::new(Vec::new());
        let record_offset = |progress: rampart_migrate::Progress| {
            offsets.borrow_mut().push(progress.completed_bytes as usize);
            Ok(())
        };
        let migration =
            Migration { report_progress: &record_offset, ..fixture.create_migration(&disk) };
        migration.complete_migration(fixture.server).unwrap();
        assert_eq!(offsets.borrow().iter().min(), Some(&frame.offsets.start));
        assert!(read_contents(&fixture, &disk) == expected, "length {length}");
    }
}

/// A resume of the earlier release may have voided the later entries.
#[test]
fn converted_entries_that_the_old_log_no_longer_has_are_discarded() {
    let fixture = Fixture::extract(4, 2);
    let (disk, reference) = (fixture.disk.copy(), fixture.disk.copy());
    fixture.create_migration(&disk).prepare_migration(fixture.server).unwrap();
    for disk in [&disk, &reference] {
        disk.open_file(SEGMENT_NAME).unwrap().set_length(100_000).unwrap();
    }
    assert!(read_contents(&fixture, &disk) == read_contents(&fixture, &reference));
}

#[test]
fn lost_format_file_loses_nothing_in_any_phase() {
    let fixture = Fixture::extract(2, 0);
    let expected = read_contents(&fixture, &fixture.disk.copy());
    for operation_count in 0.. {
        let disk = fixture.disk.copy();
        disk.fail_after(operation_count);
        let is_complete = fixture.migrate_disk(&disk).is_ok();
        disk.clear_failure();
        disk.remove_file("format").unwrap();
        assert!(read_contents(&fixture, &disk) == expected, "operation_count {operation_count}");
        if is_complete {
            break;
        }
    }
}
