//! The log keeps every synced block, and serves nothing else.

use crate::{
    fixtures::{
        REPLAY_WINDOW, SECRET, build_federation, create_disk, list_files, open_disk,
        recover_with_crashes,
    },
    log_model::{LogModel, count_blocks, get_expected_registration},
};
use rampart_core::ledger::{DayRecordKey, LedgerStore, StoreError};
use rampart_storage::{
    AccountFile, FileDisk, Storage, StorageConfig, encode_account_file, initialize_data_directory,
    open_log_read_only, open_storage,
};
use rampart_types::{AccountKey, Day, Digest, Entry, Position, merkle::MerkleFrontier};
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

#[test]
fn power_loss_at_every_operation_keeps_synced_blocks() {
    let model = LogModel::new(40);
    let disk = create_disk();
    model.append_blocks(&mut open_disk(&disk).unwrap());
    for seed in 0..disk.get_operation_count() * 3 {
        let disk = create_disk();
        disk.fail_after(seed / 3);
        let mut synced_count =
            open_disk(&disk).map_or(0, |mut storage| model.append_blocks(&mut storage));
        for operation_count in [seed % 23, u64::MAX, 0] {
            let mut storage = recover_with_crashes(&disk, seed + operation_count % 7);
            assert!(!storage.wal_contents.is_incomplete, "seed {seed}");
            assert!(count_blocks(&storage.log_reader) >= synced_count, "seed {seed}");
            model.check_intact(&storage.log_reader, 17);
            disk.fail_after(operation_count);
            synced_count = model.append_blocks(&mut storage);
        }
        assert_eq!(synced_count, model.blocks.len());
    }
}

/// Appends two blocks after each fsync has run and before it is completed, until an error.
fn append_during_syncs(model: &LogModel, storage: &mut Storage) -> Result<(), StoreError> {
    for blocks in model.blocks.chunks(2).chain([&[][..]]) {
        let covered_head = storage.log_store.get_head();
        storage.log_store.start_sync().0()?;
        blocks.iter().try_for_each(|block| storage.log_store.append(block))?;
        storage.log_store.complete_sync()?;
        assert_eq!(storage.log_reader.get_head().as_deref(), covered_head.as_ref());
        storage.maintenance.run_step()?;
    }
    Ok(())
}

#[test]
fn blocks_appended_during_an_fsync_wait_for_the_next_and_survive_power_loss_after_it() {
    let (model, disk) = (LogModel::new(40), create_disk());
    let mut storage = open_disk(&disk).unwrap();
    append_during_syncs(&model, &mut storage).unwrap();
    assert_eq!(count_blocks(&storage.log_reader), model.blocks.len());
    assert!(list_files(&disk, "entries-").len() > 2, "segments must fill during an fsync");
    model.check_intact(&storage.log_reader, 1);
    for seed in 0..disk.get_operation_count() * 3 {
        let disk = create_disk();
        disk.fail_after(seed / 3);
        let synced_count = open_disk(&disk).map_or(0, |mut storage| {
            let _ = append_during_syncs(&model, &mut storage);
            count_blocks(&storage.log_reader)
        });
        let storage = recover_with_crashes(&disk, seed);
        assert!(!storage.wal_contents.is_incomplete, "seed {seed}");
        assert!(count_blocks(&storage.log_reader) >= synced_count, "seed {seed}");
        model.check_intact(&storage.log_reader, 17);
    }
}

#[test]
fn full_disk_stops_the_writer_until_a_restart() {
    let model = LogModel::new(40);
    for capacity in (0..100_000).step_by(997) {
        let disk = create_disk();
        disk.set_capacity(Some(capacity));
        let mut synced_count = 0;
        if let Ok(mut storage) = open_disk(&disk) {
            synced_count = model.append_blocks(&mut storage);
            disk.set_capacity(None);
            assert!(storage.log_store.sync().is_err() && storage.maintenance.run_step().is_err());
            model.check_intact(&storage.log_reader, 17);
        }
        disk.set_capacity(None);
        let mut storage = open_disk(&disk).unwrap();
        assert!(!storage.wal_contents.is_incomplete);
        assert!(count_blocks(&storage.log_reader) >= synced_count);
        assert_eq!(model.append_blocks(&mut storage), model.blocks.len());
        model.check_intact(&storage.log_reader, 17);
    }
}

#[test]
fn appended_block_is_served_after_one_sync() {
    let (model, disk) = (LogModel::new(3), create_disk());
    let mut storage = open_disk(&disk).unwrap();
    let sync_count = disk.get_sync_count();
    model.blocks.iter().for_each(|block| storage.log_store.append(block).unwrap());
    let (account, day) = get_expected_registration(&model.entries[0]).unwrap();
    assert_eq!(storage.log_store.get_registration_days(&[account])[0], day);
    assert_eq!(storage.log_reader.get_registration_days(&[account])[0], None);
    assert_eq!(storage.log_reader.find_entry(&model.entries[0].get_id()).unwrap(), None);
    assert_eq!(storage.log_reader.get_head(), None);
    storage.log_store.sync().unwrap();
    assert_eq!(disk.get_sync_count() - sync_count, 1);
    assert_eq!(count_blocks(&storage.log_reader), 3);
    model.check_intact(&storage.log_reader, 1);
}

#[test]
fn block_with_a_gap_or_a_wrong_root_is_refused() {
    let mut model = LogModel::new(3);
    model.blocks[1].state.certificate.checkpoint.log_root = Digest::default();
    for block in &model.blocks[1..] {
        let error = open_disk(&create_disk()).unwrap().log_store.append(block).unwrap_err();
        assert!(error.to_string().contains("does not extend log size 0"), "{error}");
    }
}

#[test]
fn reads_respect_their_limits() {
    let model = LogModel::new(20);
    let mut storage = open_disk(&create_disk()).unwrap();
    model.append_blocks(&mut storage);
    let (reader, log_size) = (&storage.log_reader, Position(model.entries.len() as u64));
    for max_bytes in (0..4000).step_by(7) {
        let mut expected = Vec::new();
        let has_room = |entry: &&Entry| {
            let has_room = expected.len() < max_bytes.max(1);
            has_room.then(|| entry.encode_into(&mut expected)).is_some()
        };
        let count = model.entries[2..].iter().take_while(has_room).count() as u64;
        let actual = reader.read_encoded_entries(Position(3)..=log_size, max_bytes).unwrap();
        assert_eq!(actual, (expected.into(), count));
    }
    for position in [Position(0), log_size + 1, Position(u64::MAX)] {
        assert_eq!(reader.read_entry(position).unwrap(), None);
        assert!(reader.prove_inclusion(position, log_size).is_err());
        assert!(reader.prove_consistency(Position(1), position).is_err());
    }
    assert_eq!(reader.find_state(log_size + 1).unwrap(), None);
    assert_eq!(reader.read_day_end(Day(u32::MAX)).unwrap(), None);
}

#[test]
fn subtree_hashes_match_the_entries() {
    let model = LogModel::new(30);
    let mut storage = open_disk(&create_disk()).unwrap();
    model.append_blocks(&mut storage);
    let subtrees = [0..1, 5..6, 0..200, 64..128, 128..200, 192..197];
    let hashes = storage.log_reader.read_subtree_hashes(&subtrees).unwrap();
    for (leaves, hash) in subtrees.into_iter().zip(hashes) {
        let mut frontier = MerkleFrontier::default();
        leaves.for_each(|index| frontier.push(model.entries[index as usize].compute_leaf_hash()));
        assert_eq!(hash, frontier.compute_root());
    }
    for leaves in [3..3, 1..3, 0..u64::MAX] {
        assert!(storage.log_reader.read_subtree_hashes(&[leaves]).is_err());
    }
}

#[test]
fn day_record_is_replaced_atomically() {
    let key = DayRecordKey::Progress;
    for seed in 0..120 {
        let disk = create_disk();
        let mut store = open_disk(&disk).unwrap().log_store;
        store.write_day_record(key, b"old").unwrap();
        disk.fail_after(seed % 6);
        let is_written = store.write_day_record(key, b"new").is_ok();
        let reader = recover_with_crashes(&disk, seed).log_reader;
        let value = reader.read_day_record(key).unwrap().unwrap();
        assert!(value == b"new" || (value == b"old" && !is_written));
        disk.flip_bit("day-progress", seed % 64);
        assert_eq!(reader.read_day_record(key).unwrap(), None);
    }
}

#[test]
fn write_of_day_records_has_one_fsync_in_each_step_and_is_durable_after_the_last() {
    let keys = [DayRecordKey::Progress, DayRecordKey::Proof(Day(0)), DayRecordKey::Proof(Day(1))];
    for seed in 0..20 {
        let disk = create_disk();
        let mut store = open_disk(&disk).unwrap().log_store;
        for step in store.start_day_record_write(keys.map(|key| (key, b"new".to_vec())).into()) {
            let sync_count = disk.get_sync_count();
            step.0().unwrap();
            assert_eq!(disk.get_sync_count(), sync_count + 1);
        }
        let reader = recover_with_crashes(&disk, seed).log_reader;
        for key in keys {
            assert_eq!(reader.read_day_record(key).unwrap().unwrap(), b"new");
        }
    }
}

#[test]
fn merging_keeps_the_run_count_logarithmic() {
    let (model, disk) = (LogModel::new(600), create_disk());
    let mut storage = open_disk(&disk).unwrap();
    model.append_blocks(&mut storage);
    while storage.maintenance.run_step().unwrap() {}
    assert!(list_files(&disk, "ids-").len() <= 18);
    model.check_intact(&storage.log_reader, 1);
}

#[test]
fn real_directory_serves_readers_during_writes_and_maintenance() {
    let (model, federation) = (LogModel::new(150), build_federation(REPLAY_WINDOW));
    let directory = tempfile::tempdir().unwrap();
    let disk = Arc::new(FileDisk::open(directory.path()).unwrap());
    initialize_data_directory(&*disk).unwrap();
    let (bytes, description) = encode_account_file(vec![(AccountKey([1; 32]), 90)]).unwrap();
    let accounts = AccountFile::from_bytes(bytes, &description).unwrap();
    let mut storage =
        open_storage(disk, &federation, accounts.clone(), &SECRET, 0, StorageConfig::small())
            .unwrap();
    let (reader, is_finished) = (storage.log_reader.clone(), AtomicBool::new(false));
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                if !storage.maintenance.run_step().unwrap() {
                    storage.maintenance.wait_for_work(Duration::from_millis(10));
                }
            }
        });
        scope.spawn(|| {
            while !is_finished.load(Ordering::Relaxed) {
                let log_size = reader.get_log_size();
                for entry in model.entries[..log_size.0 as usize].iter().rev().take(100) {
                    assert_eq!(reader.find_entry(&entry.get_id()).unwrap().as_ref(), Some(entry));
                    reader.prove_inclusion(entry.position, log_size).unwrap();
                }
            }
        });
        let store = &mut storage.log_store;
        let result =
            model.blocks.iter().try_for_each(|block| store.append(block).and(store.sync()));
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });
    let disk = Arc::new(FileDisk::open_read_only(directory.path()).unwrap());
    let reader = open_log_read_only(disk, &federation, accounts).unwrap();
    assert_eq!(count_blocks(&reader), model.blocks.len());
    assert_eq!(reader.get_registration_days(&[AccountKey([1; 32])])[0], Some(-90));
    model.check_intact(&reader, 3);
}

#[test]
fn the_estimated_size_is_close_to_that_of_the_files() {
    let disk = create_disk();
    let mut storage = open_disk(&disk).unwrap();
    LogModel::new(200).append_blocks(&mut storage);
    while storage.maintenance.run_step().unwrap() {}
    let file_bytes: u64 = crate::fixtures::list_files(&disk, "").iter().map(|file| file.1).sum();
    let ratio = storage.log_reader.estimate_stored_bytes() as f64 / file_bytes as f64;
    assert!((0.85..1.15).contains(&ratio), "{ratio}");
}

/// The ledger's thread writes them, so each fsync would delay commits.
#[test]
fn replay_keys_are_synced_by_maintenance_and_are_whole_or_absent_before() {
    let key = DayRecordKey::ReplayKeys(0);
    let values = [vec![1; 3000], vec![2; 2000]];
    for seed in 0..100 {
        let disk = create_disk();
        let storage = open_disk(&disk).unwrap();
        let mut store = storage.log_store;
        let operation_count = disk.get_operation_count();
        values.iter().for_each(|value| store.write_day_record(key, value).unwrap());
        assert_eq!(disk.get_operation_count() - operation_count, 4);
        assert_eq!(store.read_day_record(key).unwrap().as_ref(), values.last());
        let is_synced = seed % 2 == 0 && storage.maintenance.run_step().unwrap();
        disk.cut_power(seed);
        let value = open_disk(&disk).unwrap().log_store.read_day_record(key).unwrap();
        assert!(!is_synced || value.as_ref() == values.last());
        assert!(value.is_none_or(|value| values.contains(&value)));
    }
}
