//! A read-only log is intact, whatever a running server writes between its disk operations.

use crate::fixtures::{REPLAY_WINDOW, SECRET, build_federation, create_disk};
use crate::log_model::{LogModel, count_blocks};
use rampart_core::ledger::LedgerStore;
use rampart_storage::{
    AccountFile, Storage, StorageConfig, open_log_read_only, open_storage, read_live_directory,
};
use rampart_testbed::interleaved_disk::InterleavedDisk;
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::Position;
use std::sync::Arc;

/// They fill more segments than a log keeps open.
const INITIAL_BLOCK_COUNT: usize = 220;
const FILE_HEADER_BYTES: u64 = 20;

fn open_server(disk: &MemoryDisk, config: StorageConfig) -> Storage {
    let (disk, federation) = (Arc::new(disk.clone()), build_federation(REPLAY_WINDOW));
    open_storage(disk, &federation, AccountFile::default(), &SECRET, 0, config).unwrap()
}

/// Stores the initial blocks without a flush, so that a reader replays all of them.
fn write_initial_blocks(model: &LogModel) -> MemoryDisk {
    let disk = create_disk();
    let mut store = open_server(&disk, StorageConfig::default()).log_store;
    for block in &model.blocks[..INITIAL_BLOCK_COUNT] {
        store.append(block).and(store.sync()).unwrap();
    }
    disk
}

/// Opens and reads the log as an audit does, and returns its `discarded_bytes`.
fn read_log(model: &LogModel, disk: &InterleavedDisk) -> anyhow::Result<u64> {
    let federation = build_federation(REPLAY_WINDOW);
    let log = open_log_read_only(Arc::new(disk.clone()), &federation, AccountFile::default())?;
    anyhow::ensure!(log.get_doubt_cause().is_none(), "{:?}", log.get_doubt_cause());
    assert!(count_blocks(&log) >= INITIAL_BLOCK_COUNT);
    let entries = log.read_entries(Position(1)..=log.get_log_size(), usize::MAX)?;
    let expected = &model.entries[..log.get_log_size().0 as usize];
    assert!(entries.iter().map(|it| it.get_id()).eq(expected.iter().map(|it| it.get_id())));
    for state in log.iter_states() {
        let state = state?;
        let block_index = state.certificate.checkpoint.commit_index.0 as usize - 1;
        assert_eq!(state, model.blocks[block_index].state);
    }
    Ok(log.count_invalid_bytes()?)
}

fn count_idle_operations(model: &LogModel, disk: &MemoryDisk) -> u64 {
    let disk = InterleavedDisk::new(disk.copy(), |_| {});
    assert_eq!(read_log(model, &disk).unwrap(), 0);
    disk.get_operation_count()
}

#[test]
fn blocks_and_segments_that_a_server_adds_during_a_read_are_no_damage() {
    let model = Arc::new(LogModel::new(900));
    let original = write_initial_blocks(&model);
    for period in [37, 53, 101, 211, 401] {
        let (disk, blocks) = (original.copy(), model.clone());
        let mut store = open_server(&disk, StorageConfig::default()).log_store;
        let mut block_indexes = INITIAL_BLOCK_COUNT..model.blocks.len();
        let append_block = move |operation_index: u64| {
            if operation_index.is_multiple_of(period)
                && let Some(index) = block_indexes.next()
            {
                store.append(&blocks.blocks[index]).and(store.sync()).unwrap();
            }
        };
        let disk = InterleavedDisk::new(disk, append_block);
        // A restarted writer may repeat the file's header.
        assert!(matches!(read_log(&model, &disk).unwrap(), 0 | FILE_HEADER_BYTES));
        // A second attempt would double the operations.
        assert!(disk.get_operation_count() < 2 * count_idle_operations(&model, &original));
    }
}

#[test]
fn rewrites_at_any_moment_of_a_read_are_no_damage() {
    let model = Arc::new(LogModel::new(240));
    let original = write_initial_blocks(&model);
    let operation_count = count_idle_operations(&model, &original);
    for rewrite_index in (0..operation_count).step_by(operation_count as usize / 60) {
        let (disk, entries) = (original.copy(), model.clone());
        let server_disk = disk.clone();
        // The start flushes, which lets maintenance compact. Each erasure rewrites its segment.
        let rewrite_segments = move |operation_index| {
            if operation_index == rewrite_index {
                let mut storage = open_server(&server_disk, StorageConfig::small());
                entries.append_blocks(&mut storage);
                let erased =
                    entries.entries.iter().step_by(40).filter(|it| it.get_event().is_some());
                let erased = erased.map(|it| (it.get_id(), it.position)).collect();
                storage.maintenance.set_erased_events(erased).unwrap();
                while storage.maintenance.run_step().unwrap() {}
            }
        };
        let disk = InterleavedDisk::new(disk, rewrite_segments);
        assert_eq!(read_live_directory(&disk, |_| read_log(&model, &disk)).unwrap(), 0);
    }
}
