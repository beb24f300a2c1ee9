//! The loss of the log's last synced blocks is reported, and no crash passes for such a loss.

use crate::{
    fixtures::{
        create_disk, is_damage_reported, list_files, list_records, open_disk, recover_with_crashes,
    },
    log_corruption::{FIRST_SEGMENT_NAME, create_written_disk},
    log_model::{LogModel, count_blocks},
};
use rampart_core::ledger::LedgerStore;
use rampart_storage::Disk;
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::Epoch;

pub const HEAD_FILE_NAMES: [&str; 2] = ["head-0", "head-1"];

fn truncate_segment(disk: &MemoryDisk, name: &str, length: u64) {
    let file = disk.open_file(name).unwrap();
    file.set_length(length).and(file.sync()).unwrap();
}

#[test]
fn truncation_of_the_last_segment_after_the_manifest_is_reported() {
    for block_count in [2, 3, 40] {
        let original = create_written_disk(&LogModel::new(block_count));
        assert!(!is_damage_reported(&original));
        // The head file has a copy of the last certificate.
        let record = list_records(&original).into_iter().rfind(|it| !it.is_state).unwrap();
        let (name, full_length) = (record.name, record.offsets.end);
        for length in (0..full_length).step_by(53).chain([full_length - 1]) {
            let disk = original.copy();
            truncate_segment(&disk, &name, length);
            assert!(is_damage_reported(&disk), "{block_count} blocks, length {length}");
        }
    }
}

#[test]
fn removal_of_the_last_segment_is_reported_without_a_manifest() {
    let disk = create_written_disk(&LogModel::new(40));
    disk.remove_file("index-manifest").unwrap();
    disk.remove_file(&list_files(&disk, "entries-").pop().unwrap().0).unwrap();
    assert!(is_damage_reported(&disk));
}

#[test]
fn loss_is_reported_until_the_log_has_regained_every_block() {
    let model = LogModel::new(5);
    let disk = create_written_disk(&model).copy();
    truncate_segment(&disk, FIRST_SEGMENT_NAME, 0);
    for (block, seed) in model.blocks.iter().zip(0..) {
        let mut store = recover_with_crashes(&disk, seed).log_store;
        assert!(is_damage_reported(&disk));
        store.append(block).and(store.sync()).unwrap();
    }
    assert!(!is_damage_reported(&disk));
}

#[test]
fn resume_ends_the_report_of_blocks_that_it_may_void() {
    for seed in 0..20 {
        let disk = create_written_disk(&LogModel::new(3)).copy();
        truncate_segment(&disk, FIRST_SEGMENT_NAME, 700);
        open_disk(&disk).unwrap().log_store.archive_detached_files(Epoch(1)).unwrap();
        disk.cut_power(seed);
        assert!(!is_damage_reported(&disk), "seed {seed}");
    }
}

#[test]
fn start_replaces_a_missing_or_corrupt_record() {
    let model = LogModel::new(3);
    for (name, is_missing) in HEAD_FILE_NAMES.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let disk = create_written_disk(&model);
        match is_missing {
            true => disk.remove_file(name).unwrap(),
            false => disk.open_file(name).unwrap().write_at(3, &[9; 50]).unwrap(),
        }
        assert!(!is_damage_reported(&disk));
        assert_eq!(count_blocks(&open_disk(&disk).unwrap().log_reader), model.blocks.len());
        truncate_segment(&disk, FIRST_SEGMENT_NAME, 0);
        assert!(is_damage_reported(&disk));
    }
}

#[test]
fn crash_at_any_operation_is_not_reported_as_a_loss() {
    let model = LogModel::new(20);
    for seed in 0..create_written_disk(&model).get_operation_count() * 3 {
        let disk = create_disk();
        disk.fail_after(seed / 3);
        drop(open_disk(&disk).map(|mut storage| model.append_blocks(&mut storage)));
        assert!(!is_damage_reported(&disk), "seed {seed}, killed");
        if seed % 3 > 0 {
            disk.cut_power(seed);
            assert!(!is_damage_reported(&disk), "seed {seed}, power loss");
        }
        drop(recover_with_crashes(&disk, seed));
        disk.cut_power(seed);
        assert!(!is_damage_reported(&disk), "seed {seed}, recovered");
    }
}
