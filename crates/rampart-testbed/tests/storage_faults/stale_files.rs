//! A derived file with correct checksums, but from another log or layout, changes no answer.

use crate::{
    fixtures::{
        REPLAY_WINDOW, build_federation, create_disk, list_files, list_frames, open_disk, read_file,
    },
    log_corruption::{create_written_disk, get_entries, heal_log},
    log_model::{BlockGenerator, LogModel, count_blocks},
};
use rampart_core::ledger::LedgerStore;
use rampart_storage::{AccountFile, Disk, StorageConfig, open_storage};
use rampart_testbed::memory_disk::MemoryDisk;
use std::sync::Arc;

/// Writes `model` as a server with `secret` and frames of `frame_bytes`.
fn write_variant(model: &LogModel, secret: u8, frame_bytes: u16) -> MemoryDisk {
    let (disk, federation) = (create_disk(), build_federation(REPLAY_WINDOW));
    let config = StorageConfig { frame_bytes, ..StorageConfig::small() };
    let (shared_disk, accounts) = (Arc::new(disk.clone()), AccountFile::default());
    let mut storage =
        open_storage(shared_disk, &federation, accounts, &[secret; 32], 0, config).unwrap();
    model.append_blocks(&mut storage);
    while storage.maintenance.run_step().unwrap() {}
    disk
}

/// Returns a log with the block sizes of `model` and other entries, as on a voided branch.
fn create_other_branch(model: &LogModel) -> LogModel {
    let mut generator = BlockGenerator::new(&build_federation(REPLAY_WINDOW + 1), 53);
    let blocks =
        model.blocks.iter().map(|block| generator.generate_block(block.entries.len() as u64));
    LogModel { blocks: blocks.collect(), entries: Vec::new(), wal_writes: Vec::new() }
}

fn replace_file(disk: &MemoryDisk, name: &str, bytes: &[u8]) {
    disk.create_file(name).unwrap().write_at(0, bytes).unwrap();
}

#[test]
fn derived_file_of_a_peer_a_voided_branch_or_an_earlier_layout_is_rebuilt() {
    let model = LogModel::new(60);
    let original = create_written_disk(&model);
    let sources = [
        ("peer", write_variant(&model, 8, 1 << 10)),
        ("layout", write_variant(&model, 7, 900)),
        ("branch", write_variant(&create_other_branch(&model), 7, 1 << 10)),
        ("backup", create_written_disk(&LogModel::new(30))),
    ];
    for (label, source) in sources {
        let prefixes = ["index-", "frames", "tree", "snapshot"];
        for (name, _) in prefixes.iter().flat_map(|prefix| list_files(&source, prefix)) {
            println!("{name} of the {label}");
            let disk = original.copy();
            replace_file(&disk, &name, &read_file(&source, &name));
            let storage = open_disk(&disk).unwrap();
            assert_eq!(count_blocks(&storage.log_reader), model.blocks.len());
            model.check_reads(&storage.log_reader, 3);
            while storage.maintenance.run_step().unwrap() {}
            model.check_intact(&storage.log_reader, 3);
        }
    }
}

#[test]
fn run_of_other_positions_with_the_same_name_and_length_is_rebuilt() {
    let write_blocks = |entry_counts: [u64; 2]| {
        let mut generator = BlockGenerator::new(&build_federation(REPLAY_WINDOW), 1000);
        let blocks: Vec<_> = entry_counts.map(|count| generator.generate_block(count)).into();
        let entries = blocks.iter().flat_map(|block| block.entries.clone()).collect();
        let disk = create_disk();
        let mut storage = open_disk(&disk).unwrap();
        for block in &blocks {
            storage.log_store.append(block).and(storage.log_store.sync()).unwrap();
        }
        // Two steps flush, and none merges.
        (0..2).for_each(|_| assert!(storage.maintenance.run_step().unwrap()));
        (LogModel { blocks, entries, wal_writes: Vec::new() }, disk)
    };
    let ((model, disk), (_, source)) = (write_blocks([60, 40]), write_blocks([50, 40]));
    assert_eq!(list_files(&disk, "index-2"), list_files(&source, "index-2"));
    replace_file(&disk, "index-2", &read_file(&source, "index-2"));
    heal_log(&model, &mut open_disk(&disk).unwrap());
}

#[test]
fn stale_records_in_frames_cause_no_write_to_the_log() {
    let model = LogModel::new(60);
    let (original, source) = (create_written_disk(&model), write_variant(&model, 7, 900));
    let stale_records = read_file(&source, "frames");
    for record_index in (0..list_frames(&original).len() - 30).step_by(3) {
        let (disk, offset) = (original.copy(), 57 * record_index);
        let file = disk.open_file("frames").unwrap();
        file.write_at(offset as u64, &stale_records[offset..][..57 * 9]).unwrap();
        let mut storage = open_disk(&disk).unwrap();
        model.check_reads(&storage.log_reader, 3);
        for positions in storage.log_store.get_corrupt_ranges() {
            storage.log_store.repair_entries(get_entries(&model, &positions)).unwrap();
        }
        for (name, _) in list_files(&original, "log-") {
            assert!(read_file(&disk, &name) == read_file(&original, &name), "{record_index}");
        }
        let errors = model.check_reads(&open_disk(&disk).unwrap().log_reader, 3);
        assert!(errors.is_empty(), "{record_index}: {errors:?}");
    }
}
