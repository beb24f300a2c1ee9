//! Damaged files never cause a wrong answer, and heal without an operator.

use crate::{
    fixtures::{
        FRAME_HEADER_BYTES, REPLAY_WINDOW, create_disk, is_damage_reported, list_files,
        list_frames, open_disk, recover_with_crashes,
    },
    log_model::{LogModel, count_blocks, get_expected_registration},
};
use rampart_core::ledger::{LedgerStore, StoreError};
use rampart_storage::{Disk, Storage};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Day, Entry, Position};
use std::ops::RangeInclusive;

pub const FIRST_SEGMENT_NAME: &str = "log-00000000000000000000";

pub fn create_written_disk(model: &LogModel) -> MemoryDisk {
    let disk = create_disk();
    let mut storage = open_disk(&disk).unwrap();
    assert_eq!(model.append_blocks(&mut storage), model.blocks.len());
    while storage.maintenance.run_step().unwrap() {}
    disk
}

pub fn get_entries<'a>(model: &'a LogModel, positions: &RangeInclusive<Position>) -> &'a [Entry] {
    &model.entries[positions.start().0 as usize - 1..positions.end().0 as usize]
}

/// Does what a server does: catches up, repairs corrupt ranges and runs maintenance.
pub fn heal_log(model: &LogModel, storage: &mut Storage) {
    assert_eq!(model.append_blocks(storage), model.blocks.len());
    for _ in 0..30 {
        if model.check_reads(&storage.log_reader, 1).is_empty() {
            return;
        }
        for positions in storage.log_store.get_corrupt_ranges() {
            assert!(storage.log_store.repair_entries(get_entries(model, &positions)).unwrap());
        }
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
            // Only the last sync is indistinguishable from a torn tail.
            let lost_count = model.blocks.len() - count_blocks(&storage.log_reader);
            assert!(lost_count <= 1 || is_damage_reported(&disk), "{name} {bit_index}");
            assert!(!storage.wal_contents.is_incomplete || name.starts_with("wal-"), "{name}");
            heal_log(&model, &mut storage);
        }
    }
}

#[test]
fn derived_files_are_rebuilt_without_peers() {
    let model = LogModel::new(60);
    let original = create_written_disk(&model);
    let prefixes = ["frames", "tree", "index-", "snapshot", "format"];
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
                assert_eq!(storage.log_store.get_registration_day(&account).unwrap(), day);
            }
            heal_log(&model, &mut storage);
            model.check_intact(&recover_with_crashes(&disk, seed).log_reader, 1);
        }
    }
}

#[test]
fn index_rebuild_lists_all_corrupt_frames_of_a_step_at_once() {
    let model = LogModel::new(60);
    let disk = create_written_disk(&model);
    for frame in list_frames(&disk).iter().filter(|frame| !frame.is_state).take(8) {
        disk.flip_bit(FIRST_SEGMENT_NAME, 8 * (frame.offsets.end - 1));
    }
    list_files(&disk, "index-").iter().for_each(|(name, _)| disk.remove_file(name).unwrap());
    let mut storage = open_disk(&disk).unwrap();
    let mut max_range_count = 0;
    loop {
        while storage.maintenance.run_step().unwrap() {}
        let ranges = storage.log_store.get_corrupt_ranges();
        if ranges.is_empty() {
            break;
        }
        for positions in &ranges {
            assert!(storage.log_store.repair_entries(get_entries(&model, positions)).unwrap());
        }
        assert!(storage.maintenance.run_step().unwrap(), "the step needs more than {ranges:?}");
        max_range_count = max_range_count.max(ranges.len());
    }
    assert!(max_range_count > 1);
    model.check_intact(&storage.log_reader, 1);
}

#[test]
fn frames_that_are_never_repaired_keep_no_other_out_of_the_repair_queue() {
    const QUEUE_LENGTH: usize = 1024;
    let model = LogModel::new(700);
    let disk = create_written_disk(&model);
    let mut storage = open_disk(&disk).unwrap();
    for frame in list_frames(&disk).iter().filter(|frame| !frame.is_state) {
        disk.flip_bit(&frame.name, 8 * (frame.offsets.end - 1));
    }
    let mut position = Position(1);
    for frame_count in 1..=QUEUE_LENGTH + 20 {
        let Err(StoreError::Corrupt(positions)) = storage.log_reader.read_entry(position) else {
            panic!("position {position} should be corrupt");
        };
        let ranges = storage.log_store.get_corrupt_ranges();
        assert!(ranges.contains(&positions), "{positions:?}");
        assert_eq!(ranges.len(), frame_count.min(QUEUE_LENGTH));
        position = *positions.end() + 1;
    }
    let positions = storage.log_store.get_corrupt_ranges().pop().unwrap();
    assert!(storage.log_store.repair_entries(get_entries(&model, &positions)).unwrap());
    assert!(storage.log_reader.read_entry(position - 1).is_ok());
}

#[test]
fn repair_accepts_only_the_certified_entries() {
    let model = LogModel::new(40);
    let disk = create_written_disk(&model);
    let Storage { mut log_store, log_reader, .. } = open_disk(&disk).unwrap();
    disk.flip_bit(FIRST_SEGMENT_NAME, 8 * 600);
    let Err(StoreError::Corrupt(positions)) = log_reader.read_entry(Position(2)) else {
        panic!("the first entry frame should be corrupt");
    };
    assert_eq!(log_store.get_corrupt_ranges(), std::slice::from_ref(&positions));
    let entries = get_entries(&model, &positions);
    let mut altered = entries.to_vec();
    altered[1].day = Day(9);
    for wrong_entries in [&altered, &entries[1..], &entries[..2], &model.entries, &[]] {
        assert!(!log_store.repair_entries(wrong_entries).unwrap());
    }
    assert!(log_store.repair_entries(entries).unwrap());
    assert_eq!(log_store.get_corrupt_ranges(), []);
    model.check_intact(&recover_with_crashes(&disk, 1).log_reader, 1);
}

#[test]
fn missing_segment_is_reported_and_is_no_loss_of_signing_state() {
    let model = LogModel::new(40);
    let original = create_written_disk(&model);
    let segments = list_files(&original, "log-");
    for ((name, _), seed) in segments[..segments.len() - 1].iter().cycle().zip(0..100) {
        let disk = original.copy();
        disk.remove_file(name).unwrap();
        disk.sync_directory().unwrap();
        assert!(is_damage_reported(&disk));
        let mut storage = recover_with_crashes(&disk, seed);
        assert!(!storage.wal_contents.is_incomplete);
        assert_eq!(model.append_blocks(&mut storage), model.blocks.len());
        model.check_intact(&storage.log_reader, 5);
    }
}

#[test]
fn corrupt_frame_with_a_corrupt_index_record_heals_after_a_restart() {
    let model = LogModel::new(40);
    let disk = create_written_disk(&model);
    // The first frame is a state, which a start would skip.
    let bit_index = 8 * list_frames(&disk)[1].offsets.start + 80;
    // A read corrects a single bit.
    (bit_index..bit_index + 2).for_each(|index| disk.flip_bit(FIRST_SEGMENT_NAME, index));
    disk.flip_bit("frames", 8 * FRAME_HEADER_BYTES + 80);
    assert!(!model.check_reads(&open_disk(&disk).unwrap().log_reader, 1).is_empty());
    let mut storage = open_disk(&disk).unwrap();
    assert!(is_damage_reported(&disk) && !storage.wal_contents.is_incomplete);
    heal_log(&model, &mut storage);
}

#[test]
#[should_panic(expected = "known issue fixtest25-03")]
fn corrupt_older_index_records_add_no_reads_to_a_start() {
    let original = create_written_disk(&LogModel::new(40));
    let (intact_disk, corrupt_disk) = (original.copy(), original.copy());
    let record_count = list_files(&original, "frames")[0].1 / FRAME_HEADER_BYTES;
    for index in (0..record_count - 2).rev().step_by(2) {
        corrupt_disk.flip_bit("frames", 8 * index * FRAME_HEADER_BYTES + 80);
    }
    let [expected_bytes, actual_bytes] = [intact_disk, corrupt_disk].map(|disk| {
        let initial_read_bytes = disk.get_read_bytes();
        let _storage = open_disk(&disk).unwrap();
        disk.get_read_bytes() - initial_read_bytes
    });
    assert!(
        actual_bytes <= expected_bytes,
        "known issue fixtest25-03: the start has read {actual_bytes} B instead of {expected_bytes} B"
    );
}

/// The ledger reads the replay window after each start, and halts at any error but `Corrupt`.
/// Returns those errors, after each frame in turn has lost its header and its index record.
fn list_replay_window_errors(is_corrupt_at_start: bool) -> Vec<StoreError> {
    let mut errors = Vec::new();
    let model = LogModel::new(40);
    let original = create_written_disk(&model);
    let record_count = list_files(&original, "frames")[0].1 / FRAME_HEADER_BYTES;
    let log_size = Position(model.entries.len() as u64);
    for (frame, index) in list_frames(&original).iter().zip(0..record_count) {
        let disk = original.copy();
        let running_storage = (!is_corrupt_at_start).then(|| open_disk(&disk).unwrap());
        (80..82).for_each(|bit| disk.flip_bit(&frame.name, 8 * frame.offsets.start + bit));
        disk.flip_bit("frames", 8 * index * FRAME_HEADER_BYTES + 80);
        let mut storage = running_storage.unwrap_or_else(|| open_disk(&disk).unwrap());
        assert_eq!(model.append_blocks(&mut storage), model.blocks.len());
        let positions = log_size + 1 - REPLAY_WINDOW..=log_size;
        match storage.log_store.read_encoded_entries(positions, usize::MAX) {
            Ok((_, entry_count)) => assert_eq!(entry_count, REPLAY_WINDOW, "frame {index}"),
            Err(StoreError::Corrupt(_)) if !is_corrupt_at_start => {}
            Err(error) => errors.push(error),
        }
    }
    errors
}

#[test]
fn corrupt_header_and_index_record_in_the_replay_window_need_no_second_start() {
    let errors = list_replay_window_errors(true);
    assert!(errors.is_empty(), "{errors:?}");
}

#[test]
#[should_panic(expected = "known issue storage-lead-01")]
fn header_and_index_record_that_become_corrupt_after_the_start_need_no_restart() {
    let errors = list_replay_window_errors(false);
    assert!(errors.is_empty(), "known issue storage-lead-01: {errors:?}");
}

#[test]
fn flipped_bit_of_an_entry_header_with_a_corrupt_index_record_heals_without_a_restart() {
    let model = LogModel::new(40);
    let disk = create_written_disk(&model);
    disk.flip_bit(FIRST_SEGMENT_NAME, 8 * list_frames(&disk)[1].offsets.start + 80);
    disk.flip_bit("frames", 8 * FRAME_HEADER_BYTES + 80);
    let mut storage = open_disk(&disk).unwrap();
    assert_eq!(count_blocks(&storage.log_reader), model.blocks.len());
    heal_log(&model, &mut storage);
    model.check_intact(&open_disk(&disk).unwrap().log_reader, 1);
}

#[test]
fn zeroed_frame_index_with_a_corrupt_certificate_header_fails_no_read() {
    let model = LogModel::new(40);
    let original = create_written_disk(&model);
    let frame = list_frames(&original).into_iter().filter(|frame| frame.is_state).nth(2).unwrap();
    let zeros = vec![0; list_files(&original, "frames")[0].1 as usize];
    for (is_running, bit_count) in [(true, 1), (false, 1), (false, 100)] {
        let disk = original.copy();
        let storage = is_running.then(|| open_disk(&disk).unwrap());
        disk.open_file("frames").unwrap().write_at(0, &zeros).unwrap();
        (0..bit_count)
            .for_each(|index| disk.flip_bit(&frame.name, 8 * frame.offsets.start + index));
        let reader = storage.unwrap_or_else(|| open_disk(&disk).unwrap()).log_reader;
        assert_eq!(count_blocks(&reader), model.blocks.len());
        let errors = model.check_reads(&reader, 3);
        assert!(errors.is_empty(), "{is_running} {bit_count}: {:?}", errors[0]);
    }
}
