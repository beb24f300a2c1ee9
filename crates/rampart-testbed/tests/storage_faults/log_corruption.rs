//! Damaged files never cause a wrong answer, and heal without an operator.

use crate::{
    fixtures::{
        DERIVED_PREFIXES, REPLAY_WINDOW, SLOT_BYTES, STRIPE_ENTRY_COUNT, create_disk,
        is_damage_reported, list_files, list_records, open_disk, recover_with_crashes,
        remove_files,
    },
    log_model::{LogModel, count_blocks, get_expected_registration},
};
use rampart_core::ledger::{LedgerStore, StoreError};
use rampart_storage::{Disk, Storage};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Day, Entry, Position};

pub const FIRST_SEGMENT_NAME: &str = "entries-00000000000000000001";

pub fn create_written_disk(model: &LogModel) -> MemoryDisk {
    let disk = create_disk();
    let mut storage = open_disk(&disk).unwrap();
    assert_eq!(model.append_blocks(&mut storage), model.blocks.len());
    while storage.maintenance.run_step().unwrap() {}
    disk
}

/// Flips a bit in the record of the entry at `position`.
pub fn corrupt_entry(disk: &MemoryDisk, position: u64) {
    let mut records = list_records(disk).into_iter();
    let record = records.rfind(|it| !it.is_state && it.position.0 == position).unwrap();
    disk.flip_bit(&record.name, 8 * (record.offsets.end - 1));
}

/// Supplies the entries that reads have found corrupt, and returns their number.
pub fn repair_corrupt_ranges(model: &LogModel, store: &mut impl LedgerStore) -> usize {
    let ranges = store.get_corrupt_ranges();
    let repair_range = |range| {
        let positions = store.find_missing_positions(range).unwrap();
        let entries: Vec<Entry> =
            positions.iter().map(|it| model.entries[it.0 as usize - 1].clone()).collect();
        assert_eq!(store.repair_entries(&entries).unwrap(), positions);
        positions.len()
    };
    ranges.into_iter().map(repair_range).sum()
}

/// Does what a server does: catches up, repairs corrupt ranges and runs maintenance.
pub fn heal_log(model: &LogModel, storage: &mut Storage) {
    assert_eq!(model.append_blocks(storage), model.blocks.len());
    for _ in 0..30 {
        if model.check_reads(&storage.log_reader, 1).is_empty() {
            return;
        }
        repair_corrupt_ranges(model, &mut storage.log_store);
        while storage.maintenance.run_step().unwrap() {}
    }
    panic!("errors remain: {:?}", model.check_reads(&storage.log_reader, 1));
}

#[test]
fn flipped_bit_in_any_file_heals() {
    let model = LogModel::new(40);
    let original = create_written_disk(&model);
    for (name, length) in list_files(&original, "") {
        for bit_index in (5..8 * length).step_by(8 * length as usize / 29) {
            let disk = original.copy();
            disk.flip_bit(&name, bit_index);
            let mut storage = open_disk(&disk).unwrap();
            let lost_count = model.blocks.len() - count_blocks(&storage.log_reader);
            assert!(lost_count == 0 || is_damage_reported(&disk), "{name} {bit_index}");
            assert!(!storage.wal_contents.is_incomplete || name.starts_with("wal-"), "{name}");
            heal_log(&model, &mut storage);
        }
    }
}

#[test]
fn derived_files_are_rebuilt_without_peers() {
    let model = LogModel::new(60);
    let original = create_written_disk(&model);
    let prefixes = [&DERIVED_PREFIXES[..], &["format", "secret-", "head-"]].concat();
    let files = prefixes.iter().flat_map(|prefix| list_files(&original, prefix));
    for ((name, length), seed) in files.zip(0..) {
        for damage_index in 0..3 {
            let disk = original.copy();
            let file = disk.open_file(&name).unwrap();
            match damage_index {
                0 => disk.remove_file(&name).unwrap(),
                1 => file.set_length(length / 2).unwrap(),
                _ => file.write_at(0, &vec![0; length as usize]).unwrap(),
            }
            let disk = disk.copy();
            let mut storage = recover_with_crashes(&disk, seed);
            assert!(!storage.wal_contents.is_incomplete);
            assert_eq!(count_blocks(&storage.log_reader), model.blocks.len());
            for (account, day) in model.entries.iter().filter_map(get_expected_registration) {
                assert_eq!(storage.log_store.get_registration_days(&[account])[0], day);
            }
            heal_log(&model, &mut storage);
            model.check_intact(&recover_with_crashes(&disk, seed).log_reader, 1);
        }
    }
}

#[test]
fn one_failed_read_lists_all_damage_of_its_segment() {
    let model = LogModel::new(60);
    let disk = create_written_disk(&model);
    [2, 3, 20, 40, 60].into_iter().for_each(|position| corrupt_entry(&disk, position));
    remove_files(&disk, "ids-");
    let mut storage = open_disk(&disk).unwrap();
    while storage.maintenance.run_step().unwrap() {}
    assert_eq!(repair_corrupt_ranges(&model, &mut storage.log_store), 5);
    while storage.maintenance.run_step().unwrap() {}
    model.check_intact(&storage.log_reader, 1);
}

#[test]
fn entries_that_are_never_repaired_keep_no_other_from_its_repair() {
    let model = LogModel::new(700);
    let disk = create_written_disk(&model);
    let Storage { mut log_store, log_reader, .. } = open_disk(&disk).unwrap();
    list_records(&disk).iter().for_each(|record| record.erase_bytes(&disk));
    for entry in &model.entries {
        assert!(matches!(log_reader.read_entry(entry.position), Err(StoreError::Corrupt(_))));
        assert!(log_store.get_corrupt_ranges().iter().any(|it| it.contains(&entry.position)));
    }
    let stripe_count = model.entries.len().div_ceil(STRIPE_ENTRY_COUNT as usize);
    assert_eq!(log_store.get_corrupt_ranges().len(), stripe_count);
    assert_eq!(log_store.repair_entries(&model.entries[99..100]).unwrap(), [Position(100)]);
    assert!(log_reader.read_entry(Position(100)).is_ok());
}

#[test]
fn repair_accepts_only_the_certified_entries() {
    let model = LogModel::new(40);
    // The last stripe is incomplete.
    let first_indexes = [1, model.entries.len() - 2];
    for (index, has_fingerprints) in
        first_indexes.into_iter().flat_map(|it| [(it, true), (it, false)])
    {
        let disk = create_written_disk(&model);
        let Storage { mut log_store, log_reader, .. } = open_disk(&disk).unwrap();
        let entries = &model.entries[index..index + 2];
        let positions = [entries[0].position, entries[1].position];
        positions.iter().for_each(|position| corrupt_entry(&disk, position.0));
        for (name, _) in list_files(&disk, "offsets-").iter().filter(|_| !has_fingerprints) {
            disk.create_file(name).unwrap();
        }
        let result = log_reader.read_entries(positions[0]..=positions[1], usize::MAX);
        assert!(matches!(result, Err(StoreError::Corrupt(_))));
        assert_eq!(log_store.get_corrupt_ranges(), [positions[0]..=positions[1]]);
        let (mut altered, mut swapped) = (entries.to_vec(), entries.to_vec());
        altered.iter_mut().for_each(|entry| entry.day = Day(9000));
        (swapped[0].content, swapped[1].content) =
            (entries[1].content.clone(), entries[0].content.clone());
        for wrong_entries in [&altered[..], &swapped, &altered[1..], &[]] {
            assert_eq!(log_store.repair_entries(wrong_entries).unwrap(), []);
        }
        let half_right = [entries[0].clone(), altered[1].clone()];
        let expected = &positions[..usize::from(has_fingerprints)];
        assert_eq!(log_store.repair_entries(&half_right).unwrap(), expected);
        assert_eq!(log_store.repair_entries(entries).unwrap(), positions);
        assert_eq!(log_store.get_corrupt_ranges(), []);
        let reader = recover_with_crashes(&disk, 1).log_reader;
        assert_eq!(count_blocks(&reader), model.blocks.len());
        model.check_intact(&reader, 1);
    }
}

#[test]
fn missing_segment_is_reported_and_is_no_loss_of_signing_state() {
    let model = LogModel::new(40);
    let original = create_written_disk(&model);
    let segments = list_files(&original, "entries-");
    for ((name, _), seed) in segments[..segments.len() - 1].iter().cycle().zip(0..100) {
        let disk = original.copy();
        disk.remove_file(name).unwrap();
        disk.sync_directory().unwrap();
        assert!(is_damage_reported(&disk));
        let mut storage = recover_with_crashes(&disk, seed);
        assert!(!storage.wal_contents.is_incomplete);
        heal_log(&model, &mut storage);
        assert!(!is_damage_reported(&disk));
    }
}

#[test]
fn corrupt_offset_tables_of_older_segments_add_no_reads_to_a_start() {
    let original = create_written_disk(&LogModel::new(40));
    let (intact_disk, corrupt_disk) = (original.copy(), original.copy());
    for (name, length) in list_files(&original, "offsets-").iter().rev().skip(2) {
        (0..*length)
            .step_by(2 * SLOT_BYTES as usize)
            .for_each(|it| corrupt_disk.flip_bit(name, 8 * it));
    }
    let [expected_bytes, actual_bytes] = [intact_disk, corrupt_disk].map(|disk| {
        let _storage = open_disk(&disk).unwrap();
        disk.get_read_bytes()
    });
    assert_eq!(actual_bytes, expected_bytes);
}

/// The ledger reads the replay window after each start, and halts at any error but `Corrupt`.
#[test]
fn corrupt_record_header_with_a_corrupt_slot_heals_without_a_restart() {
    let model = LogModel::new(40);
    let (original, log_size) = (create_written_disk(&model), Position(model.entries.len() as u64));
    for (index, record) in list_records(&original).iter().enumerate() {
        let disk = original.copy();
        let running_storage = (index % 2 == 0).then(|| open_disk(&disk).unwrap());
        (80..82).for_each(|bit| disk.flip_bit(&record.name, 8 * record.offsets.start + bit));
        let slot_index = record.position.0.saturating_sub(record.name[8..].parse().unwrap());
        let table = disk.open_file(&record.name.replace("entries", "offsets")).unwrap();
        table.write_at(slot_index * SLOT_BYTES, &[0x55; SLOT_BYTES as usize]).unwrap();
        let mut storage = running_storage.unwrap_or_else(|| open_disk(&disk).unwrap());
        assert_eq!(model.append_blocks(&mut storage), model.blocks.len());
        let positions = log_size + 1 - REPLAY_WINDOW..=log_size;
        match storage.log_store.read_encoded_entries(positions, usize::MAX) {
            Ok((_, entry_count)) => assert_eq!(entry_count, REPLAY_WINDOW, "record {index}"),
            Err(error) => {
                assert!(matches!(error, StoreError::Corrupt(_)), "record {index}: {error}")
            }
        }
        heal_log(&model, &mut storage);
    }
}

#[test]
fn zeroed_offset_table_with_a_corrupt_certificate_fails_no_read() {
    let model = LogModel::new(40);
    let original = create_written_disk(&model);
    let record = list_records(&original).into_iter().filter(|it| it.is_state).nth(2).unwrap();
    let (name, length) = list_files(&original, "offsets-").remove(0);
    for is_running in [true, false] {
        let disk = original.copy();
        let storage = is_running.then(|| open_disk(&disk).unwrap());
        disk.open_file(&name).unwrap().write_at(0, &vec![0; length as usize]).unwrap();
        record.erase_bytes(&disk);
        let reader = storage.unwrap_or_else(|| open_disk(&disk).unwrap()).log_reader;
        assert_eq!(count_blocks(&reader), model.blocks.len());
        let errors = model.check_reads(&reader, 3);
        assert!(errors.is_empty(), "is_running is {is_running}: {:?}", errors[0]);
    }
}
