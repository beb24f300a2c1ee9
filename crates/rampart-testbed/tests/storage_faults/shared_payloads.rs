//! Batches that are written once survive the same faults as the two logs that refer to them.

use crate::{
    detached_blocks::count_fetched_blocks,
    fixtures::{
        MIN_SHARED_PAYLOAD_BYTES, REPLAY_WINDOW, build_federation, create_disk, is_damage_reported,
        list_files, open_disk, open_with_payload_limit, read_file, recover_with_crashes,
    },
    log_corruption::{FIRST_SEGMENT_NAME, create_written_disk, heal_log},
    log_model::{BlockGenerator, LogModel, count_blocks},
};
use bytes::Bytes;
use rampart_core::ledger::LedgerStore;
use rampart_core::protocol::{Payload, WalContents, WalRecord, WalWrite};
use rampart_storage::{AccountFile, Disk, Storage, StorageConfig, open_log_read_only};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Entry, EntryContent, Event, Round, encode};
use std::{collections::BTreeSet, ops::RangeInclusive, sync::Arc};

const FIRST_PAYLOAD_NAME: &str = "payload-00000000000000000000";
const RETAINED_ROUND_COUNT: u64 = 6;

/// Makes the events of `entries` slices of one batch, and returns the batch.
fn move_into_batch(entries: &mut [Entry]) -> Bytes {
    let events = entries.iter_mut().filter_map(|entry| match &mut entry.content {
        EntryContent::Event { event, .. } => Some(event),
        EntryContent::DayEnd(_) => None,
    });
    let events: Vec<_> = events.collect();
    let batch: Bytes = events.iter().flat_map(|event| event.as_bytes().to_vec()).collect();
    let slices = Event::decode_all(&build_federation(REPLAY_WINDOW).id, batch.clone()).unwrap();
    events.into_iter().zip(slices).for_each(|(event, slice)| *event = slice);
    batch
}

fn build_write(round: u64, batches: impl IntoIterator<Item = Bytes>) -> WalWrite {
    let build_record = |bytes| WalRecord::Batch { round: Round(round), payload: Payload(bytes) };
    WalWrite {
        records: batches.into_iter().map(build_record).collect(),
        prune_round: round.is_multiple_of(4).then(|| Round(round) - RETAINED_ROUND_COUNT),
    }
}

fn build_unordered_batch(length: usize) -> Bytes {
    vec![length as u8; length].into()
}

/// Batches are stored in the reverse of their order in the log. Some events are in no batch, and
/// every fifth group commit is too small for the payload store.
pub fn create_model(block_count: u64) -> LogModel {
    let mut model = LogModel::new(block_count);
    for (block, round) in model.blocks.iter_mut().zip(1..) {
        let skipped_count = block.entries.len().min(usize::from(round % 7 == 0));
        let chunks = block.entries[skipped_count..].chunks_mut(9).rev();
        let length = if round % 5 == 0 { 1 } else { MIN_SHARED_PAYLOAD_BYTES + round as usize };
        let batches = chunks.map(move_into_batch).chain([build_unordered_batch(length)]);
        model.wal_writes.push(build_write(round, batches));
    }
    model
}

/// Checks that every record was written, and that the batches of `round` are all present.
fn check_wal(model: &LogModel, contents: &WalContents, round: usize) {
    let records: Vec<_> = contents.records.iter().map(encode).collect();
    let list_written = |round: usize| model.wal_writes[round - 1].records.iter().map(encode);
    for (record, bytes) in contents.records.iter().zip(&records) {
        assert!(list_written(record.get_round().0 as usize).any(|written| written == *bytes));
    }
    assert!(round == 0 || list_written(round).all(|written| records.contains(&written)));
}

fn list_batch_rounds(contents: &WalContents) -> BTreeSet<Round> {
    contents.records.iter().map(WalRecord::get_round).collect()
}

fn sum_lengths(disk: &MemoryDisk, prefix: &str) -> u64 {
    list_files(disk, prefix).iter().map(|(_, length)| length).sum()
}

#[test]
fn log_holds_references_in_place_of_events() {
    let model = create_model(40);
    let (disk, inline_disk) =
        (create_written_disk(&model), create_written_disk(&LogModel::new(40)));
    assert!(2 * sum_lengths(&disk, "log-") < sum_lengths(&inline_disk, "log-"));
    assert_eq!(sum_lengths(&inline_disk, "payload-"), 0);
    let federation = build_federation(REPLAY_WINDOW);
    let reader = open_log_read_only(Arc::new(disk), &federation, AccountFile::default()).unwrap();
    assert_eq!(count_blocks(&reader), model.blocks.len());
    model.check_intact(&reader, 1);
}

#[test]
fn run_may_span_two_files() {
    let (mut model, disk) = (LogModel::new(2), create_disk());
    let (first, second) = model.blocks[1].entries.split_at_mut(2);
    let (first, second) = (move_into_batch(first), move_into_batch(second));
    let filler = build_unordered_batch((16 << 10) - first.len());
    let mut storage = open_disk(&disk).unwrap();
    storage.wal.write(&build_write(1, [filler.clone(), first])).unwrap();
    storage.wal.write(&build_write(2, [second, filler])).unwrap();
    assert_eq!(list_files(&disk, "payload-").len(), 2);
    assert_eq!(model.append_blocks(&mut storage), 2);
    model.check_intact(&storage.log_reader, 1);
}

#[test]
fn power_loss_at_every_operation_keeps_batches_and_blocks() {
    let model = create_model(25);
    for seed in 0..create_written_disk(&model).get_operation_count() * 3 {
        let disk = create_disk();
        disk.fail_after(seed / 3);
        let mut synced_count =
            open_disk(&disk).map_or(0, |mut storage| model.append_blocks(&mut storage));
        for operation_count in [seed % 23, u64::MAX, 0] {
            let mut storage = recover_with_crashes(&disk, seed + operation_count % 7);
            assert!(!storage.wal_contents.is_incomplete, "seed {seed}");
            assert!(count_blocks(&storage.log_reader) >= synced_count, "seed {seed}");
            check_wal(&model, &storage.wal_contents, synced_count);
            model.check_intact(&storage.log_reader, 17);
            disk.fail_after(operation_count);
            synced_count = model.append_blocks(&mut storage);
        }
        assert_eq!(synced_count, model.blocks.len());
    }
}

#[test]
fn flipped_bit_heals_and_loses_the_batches_of_at_most_one_group() {
    let model = create_model(25);
    let original = create_written_disk(&model);
    let written_rounds = list_batch_rounds(&open_disk(&original.copy()).unwrap().wal_contents);
    let mut repair_count = 0;
    for (name, length) in ["payload-", "log-"].iter().flat_map(|p| list_files(&original, p)) {
        for bit_index in (5..8 * length).step_by(8 * length as usize / 23) {
            let disk = original.copy();
            disk.flip_bit(&name, bit_index);
            let mut storage = open_disk(&disk).unwrap();
            assert!(!storage.wal_contents.is_incomplete);
            let lost_rounds = &written_rounds - &list_batch_rounds(&storage.wal_contents);
            assert!(lost_rounds.len() <= usize::from(name.starts_with("payload-")));
            check_wal(
                &model,
                &storage.wal_contents,
                if lost_rounds.contains(&Round(25)) { 24 } else { 25 },
            );
            let lost_count = model.blocks.len() - count_blocks(&storage.log_reader);
            assert!(lost_count <= 1 || is_damage_reported(&disk), "{name} {bit_index}");
            heal_log(&model, &mut storage);
            repair_count += list_files(&disk, "patch-").len();
            let errors = model.check_reads(&recover_with_crashes(&disk, bit_index).log_reader, 5);
            assert!(errors.is_empty(), "{name} {bit_index}: {errors:?}");
        }
    }
    assert!(repair_count > 0);
}

#[test]
fn patch_survives_a_replay_and_is_itself_repaired() {
    let model = create_model(40);
    let disk = create_written_disk(&model);
    disk.flip_bit(FIRST_PAYLOAD_NAME, 8 * ((12 << 10) + 100));
    heal_log(&model, &mut open_disk(&disk).unwrap());
    let [(patch_name, _)] = &list_files(&disk, "patch-")[..] else { panic!("expected one patch") };
    disk.flip_bit(patch_name, 800);
    let mut storage = open_disk(&disk).unwrap();
    assert!(!model.check_reads(&storage.log_reader, 1).is_empty());
    assert_eq!(storage.log_store.get_corrupt_ranges().len(), 1);
    heal_log(&model, &mut storage);
    disk.remove_file("snapshot").unwrap();
    let storage = open_disk(&disk).unwrap();
    assert!(!storage.wal_contents.is_incomplete);
    assert_eq!(count_blocks(&storage.log_reader), model.blocks.len());
    model.check_intact(&storage.log_reader, 1);
}

#[test]
fn missing_or_short_file_is_reported_and_heals() {
    let model = create_model(24);
    let original = create_written_disk(&model);
    for ((name, _), seed) in list_files(&original, "payload-").iter().cycle().zip(0..100) {
        let disk = original.copy();
        match seed % 3 {
            0 => disk.open_file(name).unwrap().set_length(100).unwrap(),
            _ => disk.remove_file(name).unwrap(),
        }
        let disk = disk.copy();
        assert!(name != FIRST_PAYLOAD_NAME || is_damage_reported(&disk));
        let mut storage = recover_with_crashes(&disk, seed);
        assert!(!storage.wal_contents.is_incomplete, "{name}");
        check_wal(&model, &storage.wal_contents, 0);
        assert_eq!(model.append_blocks(&mut storage), model.blocks.len());
        model.check_intact(&recover_with_crashes(&disk, seed).log_reader, 5);
    }
}

#[test]
fn damaged_batch_leaves_the_signing_state_of_its_group() {
    let disk = create_disk();
    let mut write = build_write(1, [build_unordered_batch(MIN_SHARED_PAYLOAD_BYTES)]);
    write.records.push(WalRecord::SigningState { floor: Round(7), is_recovering: false });
    open_disk(&disk).unwrap().wal.write(&write).unwrap();
    disk.flip_bit(FIRST_PAYLOAD_NAME, 800);
    let contents = open_disk(&disk).unwrap().wal_contents;
    assert!(!contents.is_incomplete);
    assert_eq!(encode(&contents.records), encode(&write.records[1..].to_vec()));
}

#[test]
fn entries_behind_a_missing_file_stay() {
    let model = create_model(24);
    let disk = create_written_disk(&model);
    disk.remove_file(FIRST_PAYLOAD_NAME).unwrap();
    let mut storage = open_disk(&disk).unwrap();
    assert_eq!(count_fetched_blocks(&model, &mut storage).unwrap(), 1);
    model.check_intact(&storage.log_reader, 5);
}

#[test]
fn blocks_behind_a_damaged_one_keep_their_references() {
    let model = create_model(40);
    let original = create_written_disk(&model);
    original.remove_file("snapshot").unwrap();
    original.flip_bit(FIRST_PAYLOAD_NAME, 8 * ((12 << 10) + 100));
    for is_downloaded in [false, true] {
        let disk = original.copy();
        let mut storage = open_disk(&disk).unwrap();
        if is_downloaded {
            LogModel::new(40).append_blocks(&mut storage);
        } else {
            assert_eq!(count_fetched_blocks(&model, &mut storage).unwrap(), 1);
        }
        model.check_intact(&storage.log_reader, 5);
        let (length, old_length) = (sum_lengths(&disk, "log-"), sum_lengths(&original, "log-"));
        assert!(length < old_length + 4096, "the log grew from {old_length} to {length} bytes");
    }
}

#[test]
fn bytes_in_the_payload_store_make_a_snapshot_due() {
    let (mut model, disk) = (LogModel::new(2), create_disk());
    let batches = [move_into_batch(&mut model.blocks[1].entries), build_unordered_batch(16 << 10)];
    model.wal_writes.push(build_write(1, batches));
    model.append_blocks(&mut open_disk(&disk).unwrap());
    assert_eq!(list_files(&disk, "snapshot").len(), 1);
}

#[test]
fn zeroed_event_header_hides_no_other_entry_of_its_frame_from_a_repair() {
    let (mut model, original) = (LogModel::new(3), create_disk());
    let batch = move_into_batch(&mut model.blocks[2].entries);
    model.wal_writes.push(build_write(1, [batch.clone(), build_unordered_batch(9001)]));
    model.append_blocks(&mut open_disk(&original).unwrap());
    let entries = &model.blocks[2].entries;
    for (damaged_entry, damaged_range) in entries.iter().flat_map(|it| [(it, 0..60), (it, 50..60)])
    {
        let disk = original.copy();
        let event_bytes = damaged_entry.get_event().unwrap().as_bytes();
        let offset = event_bytes.as_ptr().addr() - batch.as_ptr().addr() + damaged_range.start;
        let file = disk.open_file(FIRST_PAYLOAD_NAME).unwrap();
        file.write_at(offset as u64, &vec![0; damaged_range.len()]).unwrap();
        let store = open_disk(&disk).unwrap().log_store;
        for entry in entries.iter().filter(|entry| entry.position != damaged_entry.position) {
            let mut expected = Vec::new();
            entry.encode_into(&mut expected);
            let actual = store.salvage_entries(entry.position..=entry.position).unwrap();
            let positions = (entry.position, damaged_entry.position);
            assert!(
                actual.is_some_and(|it| it.bytes == expected),
                "{positions:?} {damaged_range:?}"
            );
        }
    }
}

#[test]
fn entries_between_malformed_events_and_in_a_short_payload_file_are_salvaged() {
    let (mut model, original) = (LogModel::new(3), create_disk());
    let batch = move_into_batch(&mut model.blocks[2].entries);
    model.wal_writes.push(build_write(1, [batch, build_unordered_batch(9001)]));
    model.append_blocks(&mut open_disk(&original).unwrap());
    let entries = &model.blocks[2].entries;
    let lengths = entries[..2].iter().map(|entry| entry.get_event().unwrap().as_bytes().len());
    let (third_offset, mut expected) = (lengths.sum::<usize>() as u64, Vec::new());
    entries[1].encode_into(&mut expected);
    for is_short in [false, true] {
        let disk = original.copy();
        let file = disk.open_file(FIRST_PAYLOAD_NAME).unwrap();
        if is_short {
            file.set_length(third_offset + 10).unwrap();
        } else {
            [0, third_offset].into_iter().for_each(|offset| file.write_at(offset, &[0]).unwrap());
        }
        let (store, position) = (open_disk(&disk).unwrap().log_store, entries[1].position);
        let actual = store.salvage_entries(position..=position).unwrap();
        assert!(actual.is_some_and(|it| it.bytes == expected), "is_short {is_short}");
    }
}

fn open_with_small_payload_limit(disk: &MemoryDisk) -> Storage {
    let max_bytes = StorageConfig::small().max_unreferenced_payload_bytes;
    open_with_payload_limit(Arc::new(disk.clone()), max_bytes).unwrap()
}

/// Writes an unordered batch of `length` bytes in each of `rounds`.
fn write_unordered_batches(storage: &mut Storage, length: usize, rounds: RangeInclusive<u64>) {
    rounds.for_each(|round| {
        storage.wal.write(&build_write(round, [vec![1; length].into()])).unwrap()
    });
}

/// A deallocated page of the memory disk holds zeros.
fn count_allocated_pages(disk: &MemoryDisk) -> u64 {
    let count_pages = |(name, _): &(String, u64)| {
        read_file(disk, name).chunks(4096).filter(|page| page.iter().any(|byte| *byte != 0)).count()
            as u64
    };
    list_files(disk, "payload-").iter().map(count_pages).sum()
}

#[test]
fn batches_that_are_never_ordered_leave_the_disk_after_their_rounds() {
    let disk = create_disk();
    write_unordered_batches(&mut open_disk(&disk).unwrap(), 16 << 10, 1..=200);
    assert!(count_allocated_pages(&disk) / 4 <= 4 * RETAINED_ROUND_COUNT);
    let rounds = list_batch_rounds(&open_disk(&disk).unwrap().wal_contents);
    assert!(rounds.into_iter().eq((192..=200).map(Round)));
}

#[test]
fn partial_pages_of_unordered_batches_grow_only_in_proportion_to_the_log() {
    let (disk, length) = (create_disk(), (12 << 10) - 1);
    let mut storage = open_with_small_payload_limit(&disk);
    write_unordered_batches(&mut storage, length, 1..=200);
    let page_count = count_allocated_pages(&disk);
    assert!(page_count <= 16 + 4 * RETAINED_ROUND_COUNT, "{page_count}");
    LogModel::new(1000).append_blocks(&mut storage);
    write_unordered_batches(&mut storage, length, 201..=201);
    assert_eq!(count_allocated_pages(&disk), page_count + 3);
}

#[test]
fn batch_that_is_stored_again_and_that_a_detached_frame_refers_to_stays() {
    let (mut model, disk) = (LogModel::new(3), create_disk());
    let batches = [move_into_batch(&mut model.blocks[2].entries), build_unordered_batch(9001)];
    model.wal_writes.push(build_write(1, batches));
    model.append_blocks(&mut open_disk(&disk).unwrap());
    disk.remove_file(FIRST_PAYLOAD_NAME).unwrap();
    disk.flip_bit(FIRST_SEGMENT_NAME, 8 * 600);
    let mut storage = open_disk(&disk).unwrap();
    storage.wal.write(&model.wal_writes[0]).unwrap();
    assert_eq!(count_fetched_blocks(&model, &mut storage).unwrap(), 1);
    write_unordered_batches(&mut storage, 16 << 10, 2..=30);
    model.check_intact(&storage.log_reader, 1);
}

#[test]
fn ordered_batches_always_enter_the_payload_store() {
    let (disk, mut generator) =
        (create_disk(), BlockGenerator::new(&build_federation(REPLAY_WINDOW), 53));
    let mut storage = open_with_payload_limit(Arc::new(disk.clone()), 0).unwrap();
    for round in 1..=40 {
        let (mut block, length) = (generator.generate_block(60), sum_lengths(&disk, "payload-"));
        storage.wal.write(&build_write(round, [move_into_batch(&mut block.entries)])).unwrap();
        storage.log_store.append(&block).and(storage.log_store.sync()).unwrap();
        assert!(sum_lengths(&disk, "payload-") > length, "round {round}");
    }
}

#[test]
fn unordered_batches_of_the_last_rounds_before_a_restart_leave_the_disk() {
    let disk = create_disk();
    for round in (0..200).step_by(20) {
        write_unordered_batches(&mut open_disk(&disk).unwrap(), 16 << 10, round + 1..=round + 20);
    }
    let batch_count = count_allocated_pages(&disk) / 4;
    assert!(
        batch_count <= 4 * RETAINED_ROUND_COUNT,
        "the payload store keeps {batch_count} of 200 batches that no entry refers to"
    );
}

#[test]
fn unordered_batches_leave_the_disk_if_a_restart_follows_every_round() {
    let disk = create_disk();
    for round in 1..=100 {
        write_unordered_batches(&mut open_disk(&disk).unwrap(), 16 << 10, round..=round);
    }
    assert!(count_allocated_pages(&disk) / 4 <= 2 * RETAINED_ROUND_COUNT);
    let storage = open_disk(&disk).unwrap();
    assert!(!storage.wal.has_lost_batches());
    assert!(list_batch_rounds(&storage.wal_contents).into_iter().eq((92..=100).map(Round)));
}

/// Returns a log of three blocks, each with one batch of several pages in round 1. Snapshots cover
/// the blocks. The log refers only to the last event of the first batch.
fn create_disk_with_ordered_batches() -> (LogModel, MemoryDisk) {
    let (disk, mut model) = (create_disk(), LogModel::new(0));
    let mut generator = BlockGenerator::new(&build_federation(REPLAY_WINDOW), 1000);
    for index in 0..3 {
        let mut block = generator.generate_block(80);
        let original_entries = block.entries.clone();
        model.wal_writes.push(build_write(1, [move_into_batch(&mut block.entries)]));
        if index == 0 {
            block.entries[..79].clone_from_slice(&original_entries[..79]);
        }
        model.entries.extend(original_entries);
        model.blocks.push(block);
    }
    assert_eq!(model.append_blocks(&mut open_disk(&disk).unwrap()), 3);
    (model, disk)
}

/// Prunes the write-ahead log's first rounds, without another write to the payload store.
fn prune_first_rounds(storage: &mut Storage) {
    storage.wal.write(&build_write(20, [])).unwrap();
}

#[test]
fn a_restart_frees_copies_of_saved_events_and_keeps_referenced_batches() {
    let (model, disk) = create_disk_with_ordered_batches();
    let page_count = count_allocated_pages(&disk);
    let copies = model.blocks.iter().map(|block| move_into_batch(&mut block.entries.clone()));
    open_disk(&disk).unwrap().wal.write(&build_write(2, copies)).unwrap();
    assert!(count_allocated_pages(&disk) > page_count + 10);
    prune_first_rounds(&mut open_disk(&disk).unwrap());
    // The copies end in a partial page.
    assert_eq!(count_allocated_pages(&disk), page_count + 1);
    model.check_intact(&open_disk(&disk).unwrap().log_reader, 1);
}

#[test]
fn a_restart_frees_no_referenced_batch_after_damage_to_the_log_or_its_indexes() {
    let (_, original) = create_disk_with_ordered_batches();
    let page_count = count_allocated_pages(&original);
    for prefix in ["log-", "index-", "frames", "snapshot"] {
        for (name, length) in list_files(&original, prefix) {
            for offset in (0..length).step_by(61) {
                for is_truncated in [false, true] {
                    let disk = original.copy();
                    match is_truncated {
                        true => disk.open_file(&name).unwrap().set_length(offset).unwrap(),
                        false => disk.flip_bit(&name, 8 * offset),
                    }
                    // The second start follows any repair of derived files by the first.
                    drop(open_disk(&disk).unwrap());
                    prune_first_rounds(&mut open_disk(&disk).unwrap());
                    let actual = count_allocated_pages(&disk);
                    assert_eq!(actual, page_count, "{name} at {offset}, truncated: {is_truncated}");
                }
            }
        }
    }
}

#[test]
fn a_restart_keeps_the_batches_of_detached_blocks() {
    let (model, disk) = create_disk_with_ordered_batches();
    let page_count = count_allocated_pages(&disk);
    ["snapshot", "synced-end"].into_iter().for_each(|name| disk.remove_file(name).unwrap());
    disk.flip_bit(FIRST_SEGMENT_NAME, 8 * 600);
    let mut storage = open_disk(&disk).unwrap();
    storage.log_store.append(&model.blocks[0]).and(storage.log_store.sync()).unwrap();
    drop(storage);
    let mut storage = open_disk(&disk).unwrap();
    prune_first_rounds(&mut storage);
    assert_eq!(count_allocated_pages(&disk), page_count);
    assert_eq!(count_fetched_blocks(&model, &mut storage).unwrap(), 0);
    model.check_intact(&storage.log_reader, 1);
}

/// Truncates the last state of the log. Its block is in no index, and the next append detaches it.
fn tear_last_block(disk: &MemoryDisk) {
    ["snapshot", "synced-end"].into_iter().for_each(|name| disk.remove_file(name).unwrap());
    let (name, length) = list_files(disk, "log-").pop().unwrap();
    disk.open_file(&name).unwrap().set_length(length - 1).unwrap();
}

#[test]
fn a_restart_keeps_the_batches_of_an_incomplete_last_block() {
    let (_, disk) = create_disk_with_ordered_batches();
    let page_count = count_allocated_pages(&disk);
    tear_last_block(&disk);
    prune_first_rounds(&mut open_disk(&disk).unwrap());
    assert_eq!(count_allocated_pages(&disk), page_count);
}

#[test]
fn a_restart_keeps_the_batches_of_archived_blocks() {
    let (_, disk) = create_disk_with_ordered_batches();
    let page_count = count_allocated_pages(&disk);
    tear_last_block(&disk);
    let epoch = rampart_types::Epoch(1);
    assert_eq!(open_disk(&disk).unwrap().log_store.archive_detached_files(epoch).unwrap(), 1);
    prune_first_rounds(&mut open_disk(&disk).unwrap());
    assert_eq!(count_allocated_pages(&disk), page_count);
}

#[test]
#[should_panic(expected = "known issue K22")]
fn unordered_batches_leave_the_disk_after_a_restart_with_a_torn_log() {
    let (_, disk) = create_disk_with_ordered_batches();
    let page_count = count_allocated_pages(&disk);
    write_unordered_batches(&mut open_disk(&disk).unwrap(), 16 << 10, 2..=3);
    tear_last_block(&disk);
    prune_first_rounds(&mut open_disk(&disk).unwrap());
    let kept_count = count_allocated_pages(&disk) - page_count;
    assert!(kept_count == 0, "known issue K22: {kept_count} unreferenced pages stay allocated");
}
