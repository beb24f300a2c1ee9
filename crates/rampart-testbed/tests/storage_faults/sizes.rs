//! The disk space of commits, and the reads of a start and of a receipt, are bounded.

use crate::fixtures::{
    REPLAY_WINDOW, build_federation, create_disk, list_files, list_records, open_disk,
    recover_with_crashes,
};
use crate::log_corruption::{FIRST_SEGMENT_NAME, create_written_disk};
use crate::log_model::{BlockGenerator, LogModel, count_blocks};
use rampart_core::ledger::LedgerStore;

#[test]
fn commit_without_entries_is_durable_after_one_sync_and_takes_no_space() {
    let disk = create_disk();
    let mut generator = BlockGenerator::new(&build_federation(REPLAY_WINDOW), 53);
    let mut store = open_disk(&disk).unwrap().log_store;
    store.append(&generator.generate_block(3)).and(store.sync()).unwrap();
    let (used_bytes, sync_count) = (disk.get_used_bytes(), disk.get_sync_count());
    for _ in 0..1000 {
        store.append(&generator.generate_block(0)).and(store.sync()).unwrap();
    }
    assert_eq!((disk.get_used_bytes(), disk.get_sync_count()), (used_bytes, sync_count + 1000));
    for seed in 0..100 {
        let (synced_head, block) = (store.get_head(), generator.generate_block(0));
        disk.fail_after(seed % 3);
        let is_synced = store.append(&block).and(store.sync()).is_ok();
        store = recover_with_crashes(&disk, seed).log_store;
        let head = store.get_head();
        assert!(head == Some(block.state) || (head == synced_head && !is_synced), "seed {seed}");
    }
}

#[test]
fn rewrite_drops_redundant_certificates_and_survives_power_loss_at_every_operation() {
    let mut generator = BlockGenerator::new(&build_federation(REPLAY_WINDOW), 53);
    let blocks: Vec<_> = (0..100).map(|_| generator.generate_block(1)).collect();
    let entries = blocks.iter().flat_map(|block| block.entries.clone()).collect();
    let model = LogModel { blocks, entries };
    for seed in 0.. {
        let disk = create_disk();
        let mut storage = open_disk(&disk).unwrap();
        let store = &mut storage.log_store;
        model.blocks.iter().for_each(|block| store.append(block).and(store.sync()).unwrap());
        disk.fail_after(seed / 8);
        while storage.maintenance.run_step().unwrap_or(false) {}
        let is_complete = storage.maintenance.run_step().is_ok();
        model.check_intact(&storage.log_reader, 7);
        let reader = recover_with_crashes(&disk, seed).log_reader;
        assert_eq!(count_blocks(&reader), model.blocks.len(), "seed {seed}");
        model.check_intact(&reader, 3);
        assert_eq!(list_files(&disk, "entries.tmp"), []);
        if is_complete {
            let records = list_records(&disk).into_iter();
            let states = records.filter(|it| it.is_state && it.name == FIRST_SEGMENT_NAME);
            assert_eq!(states.map(|it| it.position.0).collect::<Vec<_>>(), [1, 16, 32, 48, 64, 80]);
            break;
        }
    }
}

#[test]
fn start_reads_no_old_segment() {
    let [short_bytes, long_bytes] = [100, 1600].map(|block_count| {
        let disk = create_written_disk(&LogModel::new(block_count)).copy();
        let get_length = |name| list_files(&disk, name)[0].1;
        let state_bytes = get_length("accounts") + get_length("index-manifest");
        drop(open_disk(&disk).unwrap());
        disk.get_read_bytes() - state_bytes
    });
    assert!(long_bytes < 2 * short_bytes, "{long_bytes} B against {short_bytes} B");
}

#[test]
fn proof_of_an_old_entry_takes_one_read_of_each_table() {
    let model = LogModel::new(600);
    let disk = create_written_disk(&model);
    let reader = open_disk(&disk).unwrap().log_reader;
    for entry in model.entries.iter().step_by(101) {
        // This opens the segment.
        reader.read_entry(entry.position).unwrap();
        let read_count = disk.get_read_count();
        reader.prove_inclusion(entry.position, reader.get_log_size()).unwrap();
        // The offsets, the entries, and the nodes of levels 2, 4 and 10.
        assert!(disk.get_read_count() - read_count <= 5, "position {}", entry.position);
    }
}
