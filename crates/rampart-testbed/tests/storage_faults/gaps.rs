//! Damage costs only the entries that it touches, and event bodies cannot imitate records.

use crate::{
    fixtures::{
        create_disk, is_damage_reported, list_files, list_records, open_disk, read_file,
        recover_with_crashes, remove_files,
    },
    log_corruption::{FIRST_SEGMENT_NAME, corrupt_entry, create_written_disk},
    log_model::{LogModel, count_blocks},
    stale_files::create_other_branch,
};
use rampart_core::ledger::{LedgerStore, StoreError};
use rampart_core::protocol::{Payload, WalRecord, WalWrite};
use rampart_storage::{Disk, Storage};
use rampart_testbed::forged_frames::{
    ENTRY_RECORD_TYPE, STATE_RECORD_TYPE, forge_group_headers, forge_record,
};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Entry, Epoch, Position, Round, encode};
use std::collections::BTreeSet;

const SECTOR_BYTES: u64 = 512;

/// Completes the log as the ledger does, and returns the number of blocks that peers supply.
pub fn count_fetched_blocks(model: &LogModel, storage: &mut Storage) -> Result<usize, StoreError> {
    let mut fetched_count = 0;
    loop {
        let next_block = model.blocks.get(count_blocks(&storage.log_reader));
        match (storage.log_store.read_detached_block()?, next_block) {
            (Some(block), _) => storage.log_store.append(&block)?,
            (None, Some(block)) => {
                storage.log_store.append(block)?;
                fetched_count += 1;
            }
            (None, None) => return Ok(fetched_count),
        }
        storage.log_store.sync()?;
    }
}

pub fn create_disk_without_manifest(model: &LogModel) -> MemoryDisk {
    let disk = create_written_disk(model);
    disk.remove_file("index-manifest").unwrap();
    disk.copy()
}

/// Fills the gaps as the repair does, and returns the positions that peers supply.
fn fill_gaps(model: &LogModel, store: &mut impl LedgerStore) -> Result<Vec<Position>, StoreError> {
    let mut fetched_positions = Vec::new();
    while let Some(state) = store.find_detached_state()? {
        if let Some(block) = store.read_detached_block()? {
            store.append(&block).and_then(|()| store.sync())?;
            continue;
        }
        let log_size =
            store.get_head().map_or(Position(0), |it| it.certificate.checkpoint.log_size);
        let positions =
            store.find_missing_positions(log_size + 1..=state.certificate.checkpoint.log_size)?;
        assert!(!positions.is_empty(), "the block after {log_size} is complete, but not replayed");
        let entries: Vec<_> =
            positions.iter().map(|it| model.entries[it.0 as usize - 1].clone()).collect();
        assert_eq!(store.repair_entries(&entries)?, positions);
        fetched_positions.extend(positions);
    }
    Ok(fetched_positions)
}

fn encode_entries(entries: &[Entry]) -> Vec<u8> {
    let mut bytes = Vec::new();
    entries.iter().for_each(|entry| entry.encode_into(&mut bytes));
    bytes
}

/// Returns the positions that `store` cannot supply to a peer, and checks the other entries.
fn list_unavailable_positions(model: &LogModel, store: &impl LedgerStore) -> Vec<Position> {
    let mut positions: BTreeSet<_> = model.entries.iter().map(|entry| entry.position).collect();
    for run in store.read_intact_entries(Position(0)..=Position(u64::MAX), usize::MAX).unwrap() {
        let entries =
            &model.entries[run.first_position.0 as usize - 1..][..run.entry_count as usize];
        assert!(run.bytes == encode_entries(entries), "run at {}", run.first_position);
        entries.iter().for_each(|entry| assert!(positions.remove(&entry.position)));
    }
    positions.into_iter().collect()
}

#[test]
fn zeroed_sector_costs_only_the_entries_that_it_changes() {
    let model = LogModel::new(40);
    let original = create_disk_without_manifest(&model);
    let records = list_records(&original);
    for (name, length) in list_files(&original, "entries-") {
        for offset in (0..length - SECTOR_BYTES).step_by(SECTOR_BYTES as usize) {
            let disk = original.copy();
            disk.open_file(&name).unwrap().write_at(offset, &[0; SECTOR_BYTES as usize]).unwrap();
            if offset / SECTOR_BYTES % 2 == 1 {
                remove_files(&disk, "offsets-");
            }
            let (old_bytes, new_bytes) = (read_file(&original, &name), read_file(&disk, &name));
            let expected: Vec<_> = (records.iter().filter(|it| it.name == name && !it.is_state))
                .filter(|it| {
                    it.offsets.clone().any(|it| old_bytes[it as usize] != new_bytes[it as usize])
                })
                .map(|record| record.position)
                .collect();
            let Storage { mut log_store, log_reader, .. } = open_disk(&disk).unwrap();
            assert_eq!(list_unavailable_positions(&model, &log_store), expected, "{name} {offset}");
            let fetched_positions = fill_gaps(&model, &mut log_store).unwrap();
            if expected.last() == model.entries.last().map(|entry| &entry.position) {
                // Catch-up supplies a block whose end is lost.
                let blocks = &model.blocks[count_blocks(&log_reader)..];
                assert!(blocks.iter().filter(|block| !block.entries.is_empty()).count() <= 1);
                blocks.iter().for_each(|it| log_store.append(it).and(log_store.sync()).unwrap());
            } else {
                assert_eq!(fetched_positions, expected, "{name} {offset}");
            }
            assert_eq!(count_blocks(&log_reader), model.blocks.len());
            assert!(model.check_reads(&log_reader, 17).is_empty() && !is_damage_reported(&disk));
        }
    }
}

#[test]
fn damaged_log_is_unchanged_until_a_peer_supplies_the_block() {
    let model = LogModel::new(40);
    let disk = create_disk_without_manifest(&model);
    disk.flip_bit(FIRST_SEGMENT_NAME, 8 * 600);
    assert_eq!(count_blocks(&recover_with_crashes(&disk, 1).log_reader), 1);
    disk.flip_bit(FIRST_SEGMENT_NAME, 8 * 600);
    let reader = open_disk(&disk).unwrap().log_reader;
    assert_eq!(count_blocks(&reader), model.blocks.len());
    model.check_intact(&reader, 5);
}

#[test]
fn power_loss_at_every_operation_keeps_the_records_behind_a_gap() {
    let model = LogModel::new(20);
    let original = create_disk_without_manifest(&model);
    [2, 100].into_iter().for_each(|position| corrupt_entry(&original, position));
    for fetches_whole_blocks in [false, true] {
        let complete_log = |storage: &mut Storage| match fetches_whole_blocks {
            true => count_fetched_blocks(&model, storage),
            false => fill_gaps(&model, &mut storage.log_store).map(|positions| positions.len()),
        };
        let disk = original.copy();
        assert_eq!(complete_log(&mut open_disk(&disk).unwrap()).unwrap(), 2);
        for seed in 0..disk.get_operation_count() * 3 {
            let disk = original.copy();
            let mut storage = open_disk(&disk).unwrap();
            disk.fail_after(seed / 3);
            let _ = complete_log(&mut storage);
            while storage.maintenance.run_step().unwrap_or(false) {}
            let synced_count = count_blocks(&storage.log_reader);
            let mut storage = recover_with_crashes(&disk, seed);
            assert!(count_blocks(&storage.log_reader) >= synced_count, "seed {seed}");
            assert!(complete_log(&mut storage).unwrap() <= 2, "seed {seed}");
            assert_eq!(count_blocks(&storage.log_reader), model.blocks.len(), "seed {seed}");
            assert!(model.check_reads(&storage.log_reader, 17).is_empty());
        }
    }
}

#[test]
fn entries_without_any_certificate_stay_available_to_peers() {
    let model = LogModel::new(20);
    let disk = create_disk_without_manifest(&model);
    list_records(&disk).iter().filter(|it| it.is_state).for_each(|it| it.erase_bytes(&disk));
    ["head-", "offsets-"].into_iter().for_each(|prefix| remove_files(&disk, prefix));
    for block in &model.blocks {
        let mut store = open_disk(&disk).unwrap().log_store;
        assert_eq!(list_unavailable_positions(&model, &store), []);
        store.append(block).and(store.sync()).unwrap();
    }
    model.check_intact(&open_disk(&disk).unwrap().log_reader, 1);
}

#[test]
fn appended_record_cannot_complete_a_torn_one() {
    let (model, disk) = (LogModel::new(6), create_written_disk(&LogModel::new(5)));
    let segment = read_file(&disk, FIRST_SEGMENT_NAME);
    let salt = *segment.first_chunk().unwrap();
    let mut torn_record = forge_record(ENTRY_RECORD_TYPE, 1000, &[ENTRY_RECORD_TYPE], salt);
    torn_record.pop();
    disk.open_file(FIRST_SEGMENT_NAME)
        .unwrap()
        .write_at(segment.len() as u64, &torn_record)
        .unwrap();
    assert_eq!(model.append_blocks(&mut open_disk(&disk).unwrap()), 6);
    remove_files(&disk, "offsets-");
    assert_eq!(list_unavailable_positions(&model, &open_disk(&disk).unwrap().log_store), []);
}

#[test]
fn imported_records_behind_a_gap_reach_the_segments_of_all_other_servers() {
    let (model, disk) = (LogModel::new(60), create_disk());
    let mut store = open_disk(&disk).unwrap().log_store;
    model.blocks[..2].iter().for_each(|block| store.append(block).and(store.sync()).unwrap());
    let missing_positions = [9, 150, 200, 250, 300, 350].map(Position);
    let mut entries = model.entries.clone();
    entries.retain(|entry| !missing_positions.contains(&entry.position));
    let states: Vec<_> = model.blocks.iter().map(|block| block.state.clone()).collect();
    for chunk in entries.chunks(30).chain(entries.chunks(30)) {
        let last_position = chunk[chunk.len() - 1].position;
        let count =
            states.partition_point(|it| it.certificate.checkpoint.log_size <= last_position);
        store.import_records(chunk, &states[..count]).unwrap();
    }
    assert!(list_files(&disk, "entries-").iter().all(|(_, length)| *length < 32 << 10));
    // Each start follows a flush in the middle of an imported file.
    let mut storage = recover_with_crashes(&disk, 1);
    for position in missing_positions {
        assert!(storage.log_reader.get_log_size() < position);
        let entries = &model.entries[position.0 as usize - 1..][..1];
        assert_eq!(storage.log_store.repair_entries(entries).unwrap(), [position]);
        storage = recover_with_crashes(&disk, position.0);
        while storage.maintenance.run_step().unwrap() {}
        storage = recover_with_crashes(&disk, position.0);
    }
    assert_eq!(count_blocks(&storage.log_reader), model.blocks.len());
    while storage.maintenance.run_step().unwrap() {}
    model.check_intact(&recover_with_crashes(&disk, 2).log_reader, 1);
    // An offset table has one row for each entry of its segment.
    let actual_tables = list_files(&disk, "offsets-");
    for (name, length) in list_files(&create_written_disk(&model), "offsets-") {
        assert!(actual_tables.iter().any(|it| it.0 == name && it.1 >= length), "{name}");
    }
}

#[test]
fn records_of_a_voided_branch_behind_a_gap_are_archived() {
    let (model, voided_model) = (LogModel::new(40), create_other_branch(&LogModel::new(40)));
    for has_resumed in [false, true] {
        let disk = create_disk_without_manifest(&voided_model);
        corrupt_entry(&disk, 2);
        let mut storage = open_disk(&disk).unwrap();
        if has_resumed {
            assert!(storage.log_store.archive_detached_files(Epoch(1)).unwrap() > 1);
            assert_eq!(
                open_disk(&disk).unwrap().log_store.find_last_detached_state().unwrap(),
                None
            );
            storage = open_disk(&disk).unwrap();
        }
        assert_eq!(model.append_blocks(&mut storage), model.blocks.len());
        assert_ne!(list_files(&disk, "archived-"), []);
        model.check_intact(&storage.log_reader, 1);
        disk.remove_file("index-manifest").unwrap();
        let reader = recover_with_crashes(&disk, 1).log_reader;
        assert_eq!(count_blocks(&reader), model.blocks.len());
        model.check_intact(&reader, 1);
    }
}

#[test]
fn files_of_other_programs_stay() {
    let model = LogModel::new(20);
    let disk = create_disk_without_manifest(&model);
    let names =
        ["notes.tmp", "ids-backup", "ids-007", "entries-1", "wal-old", "wal-2027", "offsets-7"];
    names.iter().for_each(|name| disk.create_file(name).unwrap().write_at(0, b"text").unwrap());
    assert_eq!(count_fetched_blocks(&model, &mut open_disk(&disk).unwrap()).unwrap(), 0);
    assert!(names.iter().all(|name| read_file(&disk, name) == b"text"));
    assert!(disk.list_files().unwrap().len() < 100, "wal-2027 must not extend the pool");
}

#[test]
fn forged_block_in_a_torn_tail_needs_the_salt() {
    let model = LogModel::new(6);
    for knows_salt in [false, true] {
        let disk = create_written_disk(&LogModel::new(5));
        let segment = read_file(&disk, FIRST_SEGMENT_NAME);
        let salt = if knows_salt { *segment.first_chunk().unwrap() } else { [0; 16] };
        let mut body = Vec::new();
        for entries in model.blocks[5].entries.chunks(1) {
            let (position, payload) = (entries[0].position.0 as u32, encode_entries(entries));
            body.extend(forge_record(ENTRY_RECORD_TYPE, position, &payload, salt));
        }
        let (log_size, state) = (model.entries.len() as u32, encode(&model.blocks[5].state));
        body.extend(forge_record(STATE_RECORD_TYPE, log_size, &state, salt));
        let file = disk.open_file(FIRST_SEGMENT_NAME).unwrap();
        file.write_at(segment.len() as u64 + SECTOR_BYTES, &body).unwrap();
        assert!(!is_damage_reported(&disk));
        let storage = open_disk(&disk).unwrap();
        assert_eq!(count_blocks(&storage.log_reader), 5 + usize::from(knows_salt));
        assert_eq!(list_unavailable_positions(&model, &storage.log_store).is_empty(), knows_salt);
    }
}

#[test]
fn forged_headers_in_a_batch_are_no_groups() {
    for knows_salt in [false, true] {
        let disk = create_disk();
        let mut wal = open_disk(&disk).unwrap().wal;
        let salt = *read_file(&disk, "wal-0")[1..].first_chunk().unwrap();
        let headers = forge_group_headers(80, if knows_salt { salt } else { [0; 8] });
        // One of these shifts puts a header at a page boundary.
        for shift in 0..headers.len() / 80 {
            let payload = Payload(headers[shift..].to_vec().into());
            let records = vec![WalRecord::Batch { round: Round(1), payload }];
            wal.write(&WalWrite { records, prune_round: None }).unwrap();
        }
        assert_eq!(open_disk(&disk).unwrap().wal_contents.is_incomplete, knows_salt);
    }
}
