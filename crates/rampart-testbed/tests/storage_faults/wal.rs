//! The write-ahead log keeps every completed group commit, or reports that it has not.

use crate::fixtures::{
    PAGE_BYTES, build_federation, create_disk, list_files, open_disk, read_file,
    recover_with_crashes,
};
use rampart_core::protocol::{Payload, WalContents, WalRecord, WalWrite};
use rampart_storage::{
    AccountFile, Disk, OpenError, Wal, initialize_data_directory, open_log_read_only,
};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Epoch, EventId, Position, Round};
use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

const SEGMENT_ROUND_COUNT: u64 = 4;
const RETAINED_ROUND_COUNT: u64 = 6;

fn build_payload(round: u64) -> Payload {
    Payload(vec![round as u8; (round * 2741 % 9000) as usize].into())
}

fn build_write(round: u64) -> WalWrite {
    WalWrite {
        records: vec![WalRecord::Batch { round: Round(round), payload: build_payload(round) }],
        prune_round: round
            .is_multiple_of(SEGMENT_ROUND_COUNT)
            .then(|| Round(round) - RETAINED_ROUND_COUNT),
    }
}

/// Returns the last round whose write succeeded.
fn write_rounds(wal: &mut Wal, rounds: RangeInclusive<u64>) -> u64 {
    let previous_round = rounds.start() - 1;
    let completed_rounds = rounds.take_while(|round| wal.write(&build_write(*round)).is_ok());
    completed_rounds.last().unwrap_or(previous_round)
}

fn create_written_disk(last_round: u64) -> MemoryDisk {
    let disk = create_disk();
    assert_eq!(write_rounds(&mut open_disk(&disk).unwrap().wal, 1..=last_round), last_round);
    disk
}

fn list_rounds(contents: &WalContents) -> Vec<u64> {
    let get_round = |record: &WalRecord| match record {
        WalRecord::Batch { round, payload } if *payload == build_payload(round.0) => round.0,
        record => panic!("record {record:?} was never written"),
    };
    contents.records.iter().map(get_round).collect()
}

/// Checks that the log is complete up to `completed_round` or the next, and returns its last round.
fn check_complete(contents: &WalContents, completed_round: u64) -> u64 {
    assert!(!contents.is_incomplete);
    let rounds = list_rounds(contents);
    let last_round = rounds.last().copied().unwrap_or(0);
    assert!((completed_round..=completed_round + 1).contains(&last_round), "{rounds:?}");
    let prune_round =
        (Round(last_round - last_round % SEGMENT_ROUND_COUNT) - RETAINED_ROUND_COUNT).0;
    let first_round = (prune_round + 1) / SEGMENT_ROUND_COUNT * SEGMENT_ROUND_COUNT;
    assert_eq!(rounds, Vec::from_iter(first_round.max(1)..=last_round));
    last_round
}

#[test]
fn appended_records_precede_the_next_group_commit() {
    let disk = create_disk();
    let mut wal = open_disk(&disk).unwrap().wal;
    wal.append_records(build_write(1).records);
    wal.write_appended_records().unwrap();
    assert!(!wal.has_appended_records());
    wal.append_records(build_write(2).records);
    wal.append_records(build_write(3).records);
    // Round 4 starts a segment.
    wal.write(&build_write(4)).unwrap();
    wal.append_records(build_write(5).records);
    drop(wal);
    assert_eq!(check_complete(&open_disk(&disk).unwrap().wal_contents, 4), 4);
}

#[test]
fn power_loss_at_every_operation_keeps_completed_writes() {
    let operation_count = create_written_disk(30).get_operation_count();
    for seed in 0..operation_count * 13 {
        let disk = create_disk();
        disk.fail_after(seed / 13);
        let mut completed_round =
            open_disk(&disk).map_or(0, |mut storage| write_rounds(&mut storage.wal, 1..=30));
        for crash_index in 0..3 {
            let mut storage = recover_with_crashes(&disk, seed * 3 + crash_index);
            let last_round = check_complete(&storage.wal_contents, completed_round);
            disk.fail_after((seed + crash_index) % 11);
            completed_round = write_rounds(&mut storage.wal, last_round + 1..=last_round + 10);
        }
    }
}

#[test]
fn steady_state_needs_one_group_one_sync_one_marker_and_no_new_space() {
    let disk = create_written_disk(200);
    let mut wal = open_disk(&disk).unwrap().wal;
    let operation_count = disk.get_operation_count();
    assert_eq!(write_rounds(&mut wal, 201..=400), 400);
    assert_eq!(disk.get_operation_count() - operation_count, 3 * 200);
    assert!(list_files(&disk, "wal-").len() <= 5);
}

/// Returns the file and the offset of the group that holds `round`, or of the marker in its place.
fn locate_group(disk: &MemoryDisk, round: u64) -> (String, u64) {
    // The first group is the empty one of the first start.
    let sequence = (round + 1).to_le_bytes();
    let find_header = |(name, _): (String, u64)| {
        let bytes = read_file(disk, &name);
        let index = bytes.chunks(PAGE_BYTES as usize).position(|page| page[9..17] == sequence)?;
        Some((name, index as u64 * PAGE_BYTES))
    };
    list_files(disk, "wal-").into_iter().rev().find_map(find_header).unwrap()
}

fn zero_pages(disk: &MemoryDisk, name: &str, offset: u64, page_count: u64) {
    let zeros = vec![0; (page_count * PAGE_BYTES) as usize];
    disk.open_file(name).unwrap().write_at(offset, &zeros).unwrap();
}

/// Returns a disk whose last group, of round 3, has three pages of data and has lost its marker.
fn create_disk_without_marker() -> (MemoryDisk, String, u64) {
    let disk = create_written_disk(3);
    let (name, offset) = locate_group(&disk, 3);
    assert_eq!(locate_group(&disk, 4), (name.clone(), offset + 5 * PAGE_BYTES));
    zero_pages(&disk, &name, offset + 5 * PAGE_BYTES, 1);
    (disk, name, offset)
}

#[test]
fn any_damage_to_one_page_loses_nothing() {
    let original = create_written_disk(22);
    for (name, length) in list_files(&original, "wal-") {
        for offset in (9..length).step_by(512) {
            let disk = original.copy();
            match offset / 512 % 8 {
                1 => zero_pages(&disk, &name, offset - offset % PAGE_BYTES, 1),
                2 => disk.make_unreadable(&name, offset),
                _ => disk.flip_bit(&name, 8 * offset),
            }
            let contents = recover_with_crashes(&disk.copy(), offset / 512).wal_contents;
            assert_eq!(check_complete(&contents, 22), 22, "{name} {offset}");
        }
    }
}

#[test]
fn start_rewrites_a_restored_page() {
    let (disk, name, offset) = create_disk_without_marker();
    for page_offset in (0..3).map(|index| offset + index * PAGE_BYTES) {
        disk.make_unreadable(&name, page_offset);
        assert_eq!(check_complete(&open_disk(&disk).unwrap().wal_contents, 3), 3);
    }
}

#[test]
fn flipped_bit_in_the_last_group_is_corrected_without_its_marker() {
    let (original, name, offset) = create_disk_without_marker();
    for offset in (offset..offset + 5 * PAGE_BYTES).step_by(47) {
        let disk = original.copy();
        disk.flip_bit(&name, 8 * offset);
        assert_eq!(check_complete(&open_disk(&disk).unwrap().wal_contents, 3), 3);
    }
}

#[test]
fn corruption_of_several_pages_is_reported_unless_it_is_restored_or_hits_unused_bytes() {
    let original = create_written_disk(22);
    let expected_rounds = list_rounds(&open_disk(&original).unwrap().wal_contents);
    let mut lost_rounds = BTreeSet::<&u64>::new();
    for (name, length) in list_files(&original, "wal-") {
        for offset in (9..length - PAGE_BYTES).step_by(512) {
            let disk = original.copy();
            disk.flip_bit(&name, 8 * offset);
            disk.flip_bit(&name, 8 * (offset + PAGE_BYTES));
            let contents = open_disk(&disk).unwrap().wal_contents;
            if contents.is_incomplete {
                let rounds = list_rounds(&contents);
                assert_eq!(rounds.len(), expected_rounds.len() - 1);
                lost_rounds.extend(expected_rounds.iter().filter(|round| !rounds.contains(round)));
            } else {
                check_complete(&contents, 22);
            }
        }
    }
    assert!(lost_rounds.into_iter().eq(&expected_rounds));
}

#[test]
fn unreadable_last_group_and_marker_are_reported_once() {
    for last_round in [3, 4] {
        let disk = create_written_disk(last_round);
        let (name, offset) = locate_group(&disk, last_round);
        (0..6).for_each(|index| disk.make_unreadable(&name, offset + index * PAGE_BYTES));
        let mut storage = recover_with_crashes(&disk, 0);
        assert!(storage.wal_contents.is_incomplete);
        storage.wal.write(&build_write(5)).unwrap();
        assert!(!open_disk(&disk).unwrap().wal_contents.is_incomplete);
    }
}

#[test]
fn failed_write_leaves_no_pages_that_could_be_unreadable() {
    let disk = create_written_disk(2);
    let mut wal = open_disk(&disk).unwrap().wal;
    let (name, marker_offset) = locate_group(&disk, 3);
    disk.set_capacity(Some(disk.get_used_bytes() + 2 * PAGE_BYTES));
    assert!(wal.write(&build_write(3)).is_err());
    assert_eq!(disk.list_files().unwrap()[&name], marker_offset);
}

/// These bytes are also the result of a power loss during the write of the group, after which a
/// start must not count the server as stale.
#[test]
#[should_panic(expected = "known issue K4")]
fn loss_of_two_pages_of_the_last_group_and_of_its_marker_is_reported() {
    let (disk, name, offset) = create_disk_without_marker();
    zero_pages(&disk, &name, offset + PAGE_BYTES, 2);
    let contents = open_disk(&disk).unwrap().wal_contents;
    assert!(
        contents.is_incomplete || list_rounds(&contents).contains(&3),
        "known issue K4: an acknowledged group is dropped as a torn tail"
    );
}

/// On `f + 1` servers, that stops commits until a resume.
#[test]
#[should_panic(expected = "known issue K9")]
fn loss_of_two_pages_of_one_group_does_not_make_the_server_stale() {
    let disk = create_written_disk(5);
    let (name, offset) = locate_group(&disk, 3);
    zero_pages(&disk, &name, offset, 2);
    let is_incomplete = open_disk(&disk).unwrap().wal_contents.is_incomplete;
    assert!(!is_incomplete, "known issue K9: the parity of a group restores only one page");
}

#[test]
fn every_missing_file_is_reported() {
    let original = create_written_disk(10);
    for (name, _) in list_files(&original, "wal-") {
        let disk = original.copy();
        disk.remove_file(&name).unwrap();
        assert!(open_disk(&disk).unwrap().wal_contents.is_incomplete, "{name}");
    }
}

#[test]
fn loss_is_reported_until_a_later_write_is_durable() {
    let corrupt_disk = create_written_disk(3);
    zero_pages(&corrupt_disk, "wal-0", locate_group(&corrupt_disk, 1).1, 2);
    for (original, seed) in [MemoryDisk::new(), corrupt_disk].iter().cycle().zip(0..1000) {
        let disk = original.copy();
        let mut storage = recover_with_crashes(&disk, seed);
        assert!(storage.wal_contents.is_incomplete);
        disk.fail_after(1);
        assert!(storage.wal.write(&build_write(5)).is_err());
        let mut storage = recover_with_crashes(&disk, seed + 1);
        let is_written = list_rounds(&storage.wal_contents).contains(&5);
        assert_eq!(storage.wal_contents.is_incomplete, !is_written);
        storage.wal.write(&build_write(6)).unwrap();
        assert!(!recover_with_crashes(&disk, seed + 2).wal_contents.is_incomplete);
    }
}

#[test]
fn full_disk_stops_the_writer_until_a_restart() {
    let disk = create_disk();
    let mut wal = open_disk(&disk).unwrap().wal;
    disk.set_capacity(Some(30_000));
    let completed_round = write_rounds(&mut wal, 1..=30);
    assert!(completed_round < 30);
    disk.set_capacity(None);
    let error = wal.write(&build_write(completed_round + 1)).unwrap_err();
    assert_eq!(error.to_string(), "storage failure: no storage space");
    check_complete(&open_disk(&disk).unwrap().wal_contents, completed_round);
}

#[test]
fn used_directory_refuses_initialization_and_other_federations() {
    let disk = create_written_disk(1);
    assert!(initialize_data_directory(&disk).is_err());
    let result = open_log_read_only(Arc::new(disk), &build_federation(1), AccountFile::default());
    assert!(matches!(result, Err(OpenError::FederationMismatch { .. })));
}

#[test]
fn copy_of_an_earlier_group_in_the_tail_is_no_loss() {
    let disk = create_written_disk(2);
    let (name, length) = list_files(&disk, "wal-").remove(0);
    let file = disk.open_file(&name).unwrap();
    file.write_at(length, &file.read_at(0, 4096).unwrap()).unwrap();
    assert_eq!(check_complete(&open_disk(&disk).unwrap().wal_contents, 2), 2);
}

#[test]
fn different_groups_with_one_sequence_number_are_reported() {
    let (disk, other_disk) = (create_written_disk(1), create_written_disk(0));
    open_disk(&other_disk).unwrap().wal.write(&build_write(10)).unwrap();
    let (name, length) = list_files(&disk, "wal-").remove(0);
    let other_file = other_disk.open_file(&name).unwrap();
    let other_groups = other_file.read_at(0, other_file.get_length().unwrap() as usize).unwrap();
    disk.open_file(&name).unwrap().write_at(length, &other_groups).unwrap();
    assert!(open_disk(&disk).unwrap().wal_contents.is_incomplete);
}

/// A start erases records without an epoch, or takes them for those of the legacy rules.
#[test]
fn loss_of_the_first_group_of_an_epoch_keeps_the_epoch() {
    for epoch in [Epoch(0), Epoch(1)] {
        let disk = create_disk();
        open_disk(&disk).unwrap().wal.start_epoch(epoch, false).unwrap();
        write_rounds(&mut open_disk(&disk).unwrap().wal, 2..=3);
        let (name, offset) = locate_group(&disk, 1);
        zero_pages(&disk, &name, offset, 3);
        let contents = open_disk(&disk).unwrap().wal_contents;
        assert_eq!((contents.get_epoch(), contents.is_incomplete), (Some(epoch), true));
    }
}

/// The sequence numbers start again after a loss of `data/`, so they can match those of a backup.
#[test]
fn groups_of_an_earlier_dag_in_a_restored_file_are_dropped() {
    let [old_disk, disk] = [(Epoch(0), 3), (Epoch(1 << 32), 6)].map(|(epoch, last_round)| {
        let disk = create_disk();
        open_disk(&disk).unwrap().wal.start_epoch(epoch, false).unwrap();
        write_rounds(&mut open_disk(&disk).unwrap().wal, 2..=last_round);
        disk
    });
    let (name, _) = locate_group(&old_disk, 2);
    assert_ne!(name, locate_group(&disk, 6).0);
    disk.create_file(&name).unwrap().write_at(0, &read_file(&old_disk, &name)).unwrap();
    for _ in 0..2 {
        let mut contents = open_disk(&disk).unwrap().wal_contents;
        assert_eq!((contents.get_configuration_number().0, contents.is_incomplete), (1, true));
        contents.records.retain(|record| matches!(record, WalRecord::Batch { .. }));
        assert_eq!(list_rounds(&contents), [4, 5, 6]);
    }
}

#[test]
fn start_rewrites_a_torn_or_damaged_trailer() {
    for page_index in [3, 4] {
        let (disk, name, offset) = create_disk_without_marker();
        zero_pages(&disk, &name, offset + page_index * PAGE_BYTES, 1);
        assert_eq!(write_rounds(&mut open_disk(&disk).unwrap().wal, 4..=5), 5);
        zero_pages(&disk, &name, offset + PAGE_BYTES, 1);
        assert_eq!(check_complete(&open_disk(&disk).unwrap().wal_contents, 5), 5);
    }
}

#[test]
fn pruned_burst_costs_a_start_no_reads_and_no_disk_space() {
    let measure_start = |burst_bytes: usize| {
        let disk = create_disk();
        let mut wal = open_disk(&disk).unwrap().wal;
        for round in 1..=20 {
            let payload = Payload(vec![1; burst_bytes].into());
            wal.append_records(vec![WalRecord::Batch { round: Round(round), payload }]);
            write_rounds(&mut wal, round..=round);
        }
        assert_eq!(write_rounds(&mut wal, 21..=32), 32);
        let used_bytes = disk.get_used_bytes();
        assert_eq!(check_complete(&open_disk(&disk).unwrap().wal_contents, 32), 32);
        used_bytes.max(disk.get_read_bytes())
    };
    let (byte_count, baseline_count) = (measure_start(1 << 20), measure_start(0));
    assert!(
        byte_count <= 3 * baseline_count,
        "{byte_count} B, and {baseline_count} B without a burst"
    );
}

#[test]
fn body_that_returns_after_its_erasure_does_not_outlast_the_next_use_of_its_file() {
    const BODY: &[u8] = b"the body of an erased event in a late batch";
    let has_body = |disk: &MemoryDisk, name: &str| {
        read_file(disk, name).windows(BODY.len()).any(|it| it == BODY)
    };
    // Its segment is longer than the later ones, and one pruning frees two files.
    for late_round in (43..60).step_by(SEGMENT_ROUND_COUNT as usize) {
        let disk = create_disk();
        let mut storage = open_disk(&disk).unwrap();
        let erased_events = [(EventId([1; 32]), Position(1))].into();
        storage.maintenance.set_erased_events(erased_events).unwrap();
        write_rounds(&mut storage.wal, 1..=late_round);
        let payload = Payload([&[0; 3 * PAGE_BYTES as usize], BODY].concat().into());
        let records = vec![WalRecord::Batch { round: Round(late_round + 4), payload }];
        storage.wal.write(&WalWrite { records, prune_round: None }).unwrap();
        write_rounds(&mut storage.wal, late_round + 1..=late_round + 24);
        let files = list_files(&disk, "wal-");
        assert_eq!(files.iter().find(|it| has_body(&disk, &it.0)), None, "round {late_round}");
        drop(storage);
        check_complete(&open_disk(&disk).unwrap().wal_contents, late_round + 24);
    }
}
