//! The number of index files, each of which holds a descriptor, stays logarithmic.

use crate::{
    fixtures::{REPLAY_WINDOW, SECRET, build_federation, create_disk, list_files, open_disk},
    log_corruption::{create_written_disk, heal_log},
    log_model::{BlockGenerator, LogModel, count_blocks},
};
use rampart_core::ledger::LedgerStore;
use rampart_storage::{AccountFile, Disk, FileDisk, StorageConfig, open_storage};
use std::{fs, sync::Arc};

/// Without merges, a log of 600 blocks has about 300 runs.
const MAX_RUN_COUNT: usize = 30;

#[test]
fn replay_of_the_whole_log_merges_its_runs() {
    let model = LogModel::new(600);
    let disk = create_written_disk(&model);
    disk.remove_file("index-manifest").unwrap();
    let reader = open_disk(&disk).unwrap().log_reader;
    assert_eq!(count_blocks(&reader), model.blocks.len());
    let run_count = list_files(&disk, "ids-").len();
    assert!(run_count <= MAX_RUN_COUNT, "{run_count} runs");
    model.check_intact(&reader, 17);
}

#[test]
fn merges_continue_during_the_rebuild_of_large_runs() {
    let (model, disk) = (LogModel::new(900), create_written_disk(&LogModel::new(600)));
    list_files(&disk, "ids-").iter().for_each(|(name, _)| disk.remove_file(name).unwrap());
    let mut storage = open_disk(&disk).unwrap();
    let mut new_blocks = model.blocks[600..].iter();
    for step_index in 0.. {
        if step_index % 8 == 0
            && let Some(block) = new_blocks.next()
        {
            storage.log_store.append(block).and(storage.log_store.sync()).unwrap();
        }
        if !storage.maintenance.run_step().unwrap() {
            break;
        }
        let run_count = list_files(&disk, "ids-").len();
        // Merges are urgent above 24 runs. Each of up to 8 levels of both indexes adds one output.
        assert!(run_count <= 24 + 16, "{run_count} runs");
    }
    model.check_intact(&storage.log_reader, 17);
}

#[test]
fn small_runs_inside_the_replay_window_are_merged() {
    let (disk, federation) = (create_disk(), build_federation(100_000));
    let (shared_disk, config) = (Arc::new(disk.clone()), StorageConfig::small());
    let mut storage =
        open_storage(shared_disk, &federation, AccountFile::default(), &SECRET, 0, config).unwrap();
    let mut generator = BlockGenerator::new(&federation, 53);
    for _ in 0..200 {
        let store = &mut storage.log_store;
        store.append(&generator.generate_block(32)).and(store.sync()).unwrap();
        while storage.maintenance.run_step().unwrap() {}
    }
    let run_count = list_files(&disk, "ids-").len();
    assert!(run_count <= MAX_RUN_COUNT, "{run_count} runs");
}

#[test]
fn truncation_of_open_runs_raises_no_signal_and_heals() {
    let (model, federation) = (LogModel::new(40), build_federation(REPLAY_WINDOW));
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    let (accounts, config) = (AccountFile::default(), StorageConfig::small());
    let mut storage =
        open_storage(disk.clone(), &federation, accounts, &SECRET, 0, config).unwrap();
    model.append_blocks(&mut storage);
    for name in disk.list_files().unwrap().keys().filter(|name| name.starts_with("ids-")) {
        fs::write(directory.path().join(name), b"").unwrap();
    }
    heal_log(&model, &mut storage);
}

#[test]
fn the_number_of_runs_does_not_grow_with_the_number_of_segments() {
    [REPLAY_WINDOW, 1_000_000].into_iter().for_each(check_runs_of_small_segments);
}

fn check_runs_of_small_segments(replay_window: u64) {
    let mut genesis = build_federation(replay_window).genesis;
    genesis.parameters.insert("segment_bytes".into(), rampart_types::ParameterValue::Integer(1024));
    let (disk, federation) = (create_disk(), rampart_types::Federation::new(genesis).unwrap());
    let (shared_disk, config) = (Arc::new(disk.clone()), StorageConfig::small());
    let mut storage =
        open_storage(shared_disk, &federation, AccountFile::default(), &SECRET, 0, config).unwrap();
    let (mut generator, mut entries) = (BlockGenerator::new(&federation, 54), Vec::new());
    for _ in 0..1400 {
        let (store, block) = (&mut storage.log_store, generator.generate_block(32));
        store.append(&block).and(store.sync()).unwrap();
        entries.push(block.entries[0].clone());
        while storage.maintenance.run_step().unwrap() {}
    }
    assert!(list_files(&disk, "entries-").len() > 64 * (MAX_RUN_COUNT + 4));
    let run_count = list_files(&disk, "ids-").len();
    assert!(run_count <= MAX_RUN_COUNT, "{run_count} runs");
    for entry in entries {
        assert_eq!(storage.log_reader.find_entry(&entry.get_id()).unwrap(), Some(entry));
    }
}
