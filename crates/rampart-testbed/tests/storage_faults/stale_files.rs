//! A derived file with correct checksums, but from another log or layout, changes no answer.

use crate::{
    fixtures::{
        DERIVED_PREFIXES, REPLAY_WINDOW, build_federation, create_disk, list_files, open_disk,
        read_file,
    },
    log_corruption::{create_written_disk, heal_log},
    log_model::{BlockGenerator, LogModel, count_blocks},
};
use rampart_core::ledger::{LedgerStore, ObjectStore};
use rampart_storage::{AccountFile, DirectoryStore, Disk, StorageConfig, open_storage};
use rampart_testbed::memory_disk::MemoryDisk;
use std::sync::Arc;

/// Writes `model` as a server with `secret`.
fn write_variant(model: &LogModel, secret: u8) -> MemoryDisk {
    let (disk, federation) = (create_disk(), build_federation(REPLAY_WINDOW));
    let config = StorageConfig::small();
    let (shared_disk, accounts) = (Arc::new(disk.clone()), AccountFile::default());
    let mut storage =
        open_storage(shared_disk, &federation, accounts, &[secret; 32], 0, config).unwrap();
    model.append_blocks(&mut storage);
    while storage.maintenance.run_step().unwrap() {}
    disk
}

/// Returns a log with the block sizes of `model`, as on a voided branch. It differs from position 50
/// on, but most positions have the same event.
pub fn create_other_branch(model: &LogModel) -> LogModel {
    let mut generator = BlockGenerator::new(&build_federation(REPLAY_WINDOW), 50);
    let blocks =
        model.blocks.iter().map(|block| generator.generate_block(block.entries.len() as u64));
    LogModel { blocks: blocks.collect(), entries: Vec::new() }
}

fn replace_file(disk: &MemoryDisk, name: &str, bytes: &[u8]) {
    disk.create_file(name).unwrap().write_at(0, bytes).unwrap();
}

#[test]
fn derived_file_of_a_peer_a_voided_branch_or_a_backup_is_rebuilt() {
    let model = LogModel::new(60);
    let original = create_written_disk(&model);
    let sources = [
        ("peer", write_variant(&model, 8)),
        ("branch", write_variant(&create_other_branch(&model), 7)),
        ("backup", create_written_disk(&LogModel::new(30))),
    ];
    for (label, source) in sources {
        for (name, _) in DERIVED_PREFIXES.iter().flat_map(|prefix| list_files(&source, prefix)) {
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
        (LogModel { blocks, entries }, disk)
    };
    let ((model, disk), (_, source)) = (write_blocks([60, 40]), write_blocks([50, 40]));
    assert_eq!(list_files(&disk, "ids-1"), list_files(&source, "ids-1"));
    replace_file(&disk, "ids-1", &read_file(&source, "ids-1"));
    heal_log(&model, &mut open_disk(&disk).unwrap());
}

#[test]
fn page_of_another_branch_in_a_derived_file_changes_no_answer_and_no_segment() {
    let model = LogModel::new(60);
    let (original, source) =
        (create_written_disk(&model), create_written_disk(&create_other_branch(&model)));
    for (name, _) in DERIVED_PREFIXES.iter().flat_map(|prefix| list_files(&source, prefix)) {
        for (index, page) in read_file(&source, &name).chunks(512).enumerate() {
            let disk = original.copy();
            let Ok(file) = disk.open_file(&name) else { continue };
            // The first 64 B are the descriptor of a run.
            let start = if index == 0 { page.len().min(64) } else { 0 };
            file.write_at((512 * index + start) as u64, &page[start..]).unwrap();
            heal_log(&model, &mut open_disk(&disk).unwrap());
            assert_eq!(
                list_files(&disk, "entries-"),
                list_files(&original, "entries-"),
                "{name} {index}"
            );
        }
    }
}

#[test]
fn segment_of_another_branch_gives_no_proof_and_ends_the_log_at_the_next_start() {
    let model = LogModel::new(60);
    let (disk, source) =
        (create_written_disk(&model), create_written_disk(&create_other_branch(&model)));
    let name = list_files(&disk, "entries-").remove(0).0;
    replace_file(&disk, &name, &read_file(&source, &name));
    let reader = open_disk(&disk).unwrap().log_reader;
    let error =
        reader.prove_inclusion(model.entries[49].position, reader.get_log_size()).unwrap_err();
    assert!(error.to_string().contains("not the certified root"), "{error}");
    let mut storage = open_disk(&disk).unwrap();
    assert!(count_blocks(&storage.log_reader) < model.blocks.len());
    assert_eq!(storage.log_store.read_detached_block().unwrap().map(|block| block.state), None);
}

/// The mover takes a shard in an earlier store for equal to the one in the configured store.
#[test]
fn a_removed_object_stays_removed_after_a_power_loss() {
    for seed in 0..20 {
        let disk = MemoryDisk::new();
        let store = DirectoryStore(Arc::new(disk.clone()));
        store.create_object("shard-0-0").unwrap().commit_object().unwrap();
        store.remove_object("shard-0-0").unwrap();
        disk.cut_power(seed);
        assert!(disk.list_files().unwrap().is_empty(), "seed {seed}");
    }
}
