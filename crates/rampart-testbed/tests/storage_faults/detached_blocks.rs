//! Damage costs only the blocks that it touches, and event bodies cannot imitate frames.

use crate::{
    fixtures::{
        FRAME_HEADER_BYTES, create_disk, is_damage_reported, list_files, list_frames, open_disk,
        read_file, recover_with_crashes,
    },
    log_corruption::{FIRST_SEGMENT_NAME, create_written_disk},
    log_model::{LogModel, count_blocks},
    shared_payloads::create_model,
};
use rampart_core::ledger::{LedgerStore, StoreError};
use rampart_core::protocol::{Payload, WalRecord, WalWrite};
use rampart_storage::{Disk, Storage};
use rampart_testbed::forged_frames::{
    convert_to_version_3, forge_empty_entry_frame, forge_entry_frame, forge_group_headers,
    forge_header, forge_state_header,
};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{EVENT_OVERHEAD_BYTES, Entry, Position, Round};

const SECTOR_BYTES: usize = 512;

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

pub fn create_disk_without_snapshot(model: &LogModel) -> MemoryDisk {
    let disk = create_written_disk(model);
    disk.remove_file("snapshot").unwrap();
    disk.copy()
}

#[test]
fn zeroed_sector_costs_only_the_blocks_that_it_touches() {
    let model = LogModel::new(40);
    let original = create_disk_without_snapshot(&model);
    for (name, length) in list_files(&original, "log-") {
        for offset in (0..length - SECTOR_BYTES as u64).step_by(SECTOR_BYTES) {
            let disk = original.copy();
            disk.open_file(&name).unwrap().write_at(offset, &[0; SECTOR_BYTES]).unwrap();
            let mut storage = open_disk(&disk).unwrap();
            // A sector can hold an empty block and parts of its two neighbours.
            assert!(count_fetched_blocks(&model, &mut storage).unwrap() <= 3, "{name} {offset}");
            assert!(model.check_reads(&storage.log_reader, 17).is_empty());
            assert_eq!(list_files(&disk, "detached"), []);
        }
    }
}

#[test]
fn damaged_log_is_unchanged_until_a_peer_supplies_the_block() {
    let model = LogModel::new(40);
    let disk = create_disk_without_snapshot(&model);
    disk.flip_bit(FIRST_SEGMENT_NAME, 8 * 600);
    assert_eq!(count_blocks(&recover_with_crashes(&disk, 1).log_reader), 1);
    disk.flip_bit(FIRST_SEGMENT_NAME, 8 * 600);
    let reader = open_disk(&disk).unwrap().log_reader;
    assert_eq!(count_blocks(&reader), model.blocks.len());
    model.check_intact(&reader, 5);
}

#[test]
fn power_loss_at_every_operation_keeps_the_detached_blocks() {
    let model = LogModel::new(20);
    let original = create_disk_without_snapshot(&model);
    let segments = list_files(&original, "log-");
    segments[..2].iter().for_each(|(name, _)| original.flip_bit(name, 8 * 600));
    let disk = original.copy();
    assert_eq!(count_fetched_blocks(&model, &mut open_disk(&disk).unwrap()).unwrap(), 2);
    for seed in 0..disk.get_operation_count() * 3 {
        let disk = original.copy();
        let mut storage = open_disk(&disk).unwrap();
        disk.fail_after(seed / 3);
        let _ = count_fetched_blocks(&model, &mut storage);
        let mut storage = recover_with_crashes(&disk, seed);
        assert!(count_fetched_blocks(&model, &mut storage).unwrap() <= 2, "seed {seed}");
        assert!(model.check_reads(&storage.log_reader, 17).is_empty());
    }
}

/// Appends the blocks before `block_index` as the ledger does, and returns the entries of that block
/// that the store then supplies from intact frames, or from frames with only a damaged header.
fn salvage_block(model: &LogModel, storage: &mut Storage, block_index: usize) -> Vec<u8> {
    let Storage { log_store, log_reader, .. } = storage;
    while count_blocks(log_reader) < block_index {
        let block = log_store.read_detached_block().unwrap();
        let block = block.as_ref().unwrap_or(&model.blocks[count_blocks(log_reader)]);
        log_store.append(block).and(log_store.sync()).unwrap();
    }
    log_store.read_detached_block().unwrap();
    let salvage_entry =
        |position: Position| log_store.salvage_entries(position..=position).unwrap();
    let entries = model.blocks[block_index].entries.iter();
    entries.filter_map(|entry| salvage_entry(entry.position)).flat_map(|it| it.bytes).collect()
}

#[test]
fn entries_behind_a_damaged_header_of_a_detached_file_are_salvaged() {
    let model = LogModel::new(40);
    let original = create_disk_without_snapshot(&model);
    original.flip_bit(FIRST_SEGMENT_NAME, 8 * 600);
    let frames = list_frames(&original);
    let state_indexes: Vec<_> = (0..frames.len()).filter(|index| frames[*index].is_state).collect();
    for (block_index, block) in model.blocks.iter().enumerate().skip(3) {
        let (previous, own) = (state_indexes[block_index - 1], state_indexes[block_index]);
        let mut expected = Vec::new();
        block.entries.iter().for_each(|entry| entry.encode_into(&mut expected));
        for frame_indexes in [&[previous][..], &[previous + 1], &[previous, own]] {
            let disk = original.copy();
            for frame in frame_indexes.iter().map(|index| &frames[*index]) {
                (80..82).for_each(|bit| disk.flip_bit(&frame.name, 8 * frame.offsets.start + bit));
            }
            let actual = salvage_block(&model, &mut open_disk(&disk).unwrap(), block_index);
            assert!(actual == expected, "block {block_index}, frames {frame_indexes:?}");
        }
    }
}

#[test]
fn lost_header_of_a_state_and_of_the_next_frame_hides_no_entry() {
    let model = LogModel::new(5);
    let disk = create_disk_without_snapshot(&model);
    let frames = list_frames(&disk);
    let state = frames.iter().filter(|frame| frame.is_state).nth(1).unwrap();
    let length = state.offsets.end - state.offsets.start + FRAME_HEADER_BYTES;
    let file = disk.open_file(&state.name).unwrap();
    file.write_at(state.offsets.start, &vec![0; length as usize]).unwrap();
    let store = open_disk(&disk).unwrap().log_store;
    for entry in &model.blocks[2].entries {
        let mut expected = Vec::new();
        entry.encode_into(&mut expected);
        let actual = store.salvage_entries(entry.position..=entry.position).unwrap();
        assert!(actual.is_some_and(|it| it.bytes == expected), "position {}", entry.position);
    }
}

#[test]
fn first_append_keeps_the_entries_of_a_tail_without_a_state_header() {
    let model = LogModel::new(3);
    let disk = create_written_disk(&model);
    for frame in list_frames(&disk).iter().filter(|frame| frame.is_state).skip(1) {
        let zeros = vec![0; (frame.offsets.end - frame.offsets.start) as usize];
        disk.open_file(&frame.name).unwrap().write_at(frame.offsets.start, &zeros).unwrap();
    }
    let mut expected = Vec::new();
    model.blocks[2].entries.iter().for_each(|entry| entry.encode_into(&mut expected));
    let mut storage = open_disk(&disk).unwrap();
    assert!(salvage_block(&model, &mut storage, 2) == expected);
    assert_eq!(count_fetched_blocks(&model, &mut storage).unwrap(), 1);
    assert_eq!(list_files(&disk, "detached"), []);
}

/// Returns whether a tail without a state header supplies its second block from the payload store.
fn is_second_block_of_stateless_tail_salvaged(is_version_3: bool, has_first_header: bool) -> bool {
    let model = create_model(3);
    let disk = create_written_disk(&model);
    let (frames, mut segment) = (list_frames(&disk), read_file(&disk, FIRST_SEGMENT_NAME));
    if is_version_3 {
        convert_to_version_3(&mut segment, 0);
    }
    for state in frames.iter().filter(|frame| frame.is_state).skip(1) {
        segment[state.offsets.start as usize..state.offsets.end as usize].fill(0);
    }
    if !has_first_header {
        segment[frames[1].offsets.start as usize..][..FRAME_HEADER_BYTES as usize].fill(0);
    }
    disk.open_file(FIRST_SEGMENT_NAME).unwrap().write_at(0, &segment).unwrap();
    let mut expected = Vec::new();
    model.blocks[2].entries.iter().for_each(|entry| entry.encode_into(&mut expected));
    salvage_block(&model, &mut open_disk(&disk).unwrap(), 2) == expected
}

#[test]
fn stateless_tail_keeps_its_references_to_the_payload_store() {
    assert!(is_second_block_of_stateless_tail_salvaged(false, true));
    assert!(is_second_block_of_stateless_tail_salvaged(false, false));
    assert!(is_second_block_of_stateless_tail_salvaged(true, true));
}

#[test]
fn stateless_tail_of_version_3_without_its_first_header_keeps_its_references() {
    assert!(is_second_block_of_stateless_tail_salvaged(true, false));
}

#[test]
fn detached_file_without_any_header_is_deleted_once_the_log_has_passed_it() {
    let disk = create_written_disk(&LogModel::new(3));
    for frame in &list_frames(&disk)[1..] {
        disk.open_file(&frame.name).unwrap().write_at(frame.offsets.start, &[0; 40]).unwrap();
    }
    let mut storage = open_disk(&disk).unwrap();
    count_fetched_blocks(&LogModel::new(2), &mut storage).unwrap();
    assert_eq!(list_files(&disk, "detached").len(), 1);
    count_fetched_blocks(&LogModel::new(12), &mut storage).unwrap();
    assert_eq!(list_files(&disk, "detached"), []);
}

#[test]
fn files_of_other_programs_stay() {
    let model = LogModel::new(20);
    let disk = create_disk_without_snapshot(&model);
    let names =
        ["notes.tmp", "index-backup", "index-007", "log-1", "wal-old", "wal-2027", "detached-0-0"];
    names.iter().for_each(|name| disk.create_file(name).unwrap().write_at(0, b"text").unwrap());
    assert_eq!(count_fetched_blocks(&model, &mut open_disk(&disk).unwrap()).unwrap(), 0);
    assert!(names.iter().all(|name| read_file(&disk, name) == b"text"));
    assert!(disk.list_files().unwrap().len() < 100, "wal-2027 must not extend the pool");
}

#[test]
fn forged_headers_in_a_torn_log_tail_are_no_frames() {
    let model = LogModel::new(5);
    for knows_salt in [false, true] {
        let disk = create_written_disk(&model);
        let segment = read_file(&disk, FIRST_SEGMENT_NAME);
        // The first block is empty, so the segment starts with a state header.
        let salt = if knows_salt { *segment[37..].first_chunk().unwrap() } else { [0; 16] };
        let body_offset = (segment.len() + SECTOR_BYTES) as u64;
        let body = forge_state_header(body_offset, salt);
        disk.open_file(FIRST_SEGMENT_NAME).unwrap().write_at(body_offset, &body).unwrap();
        assert_eq!(is_damage_reported(&disk), knows_salt);
        assert!(!open_disk(&disk).unwrap().wal_contents.is_incomplete);
    }
}

/// Returns whether a torn tail with a forged header leaves a detached file.
fn is_forged_tail_kept(has_whole_entry: bool, is_version_3: bool) -> bool {
    let model = LogModel::new(5);
    let disk = create_written_disk(&model);
    let mut segment = read_file(&disk, FIRST_SEGMENT_NAME);
    if is_version_3 {
        convert_to_version_3(&mut segment, 0);
        disk.open_file(FIRST_SEGMENT_NAME).unwrap().write_at(0, &segment).unwrap();
    }
    let end_offset = segment.len() as u64;
    let mut tail = vec![0; SECTOR_BYTES];
    if has_whole_entry {
        model.entries[0].encode_into(&mut tail);
    }
    tail.extend(forge_empty_entry_frame(end_offset + tail.len() as u64, 1 << 40));
    disk.open_file(FIRST_SEGMENT_NAME).unwrap().write_at(end_offset, &tail).unwrap();
    let mut storage = open_disk(&disk).unwrap();
    // A tail with a whole entry stays until the log has passed that entry's possible positions.
    let block_count = if has_whole_entry { 8 } else { 6 };
    count_fetched_blocks(&LogModel::new(block_count), &mut storage).unwrap();
    !list_files(&disk, "detached").is_empty()
}

#[test]
fn torn_tail_with_a_forged_header_leaves_no_detached_file() {
    assert!(!is_forged_tail_kept(false, false));
}

#[test]
fn torn_tail_with_a_whole_entry_and_a_forged_header_leaves_no_detached_file() {
    assert!(!is_forged_tail_kept(true, false));
}

#[test]
fn torn_tail_of_version_3_with_a_forged_header_leaves_no_detached_file() {
    assert!(!is_forged_tail_kept(false, true));
    assert!(!is_forged_tail_kept(true, true));
}

pub fn encode_entry(entry: &Entry) -> Vec<u8> {
    let mut bytes = Vec::new();
    entry.encode_into(&mut bytes);
    bytes
}

/// Returns how many of 200 requests for the position of `entry` get that entry.
pub fn count_correct_copies(store: &impl LedgerStore, entry: &Entry) -> usize {
    let copies = (0..200).map(|_| store.salvage_entries(entry.position..=entry.position).unwrap());
    copies.flatten().filter(|copy| copy.bytes.starts_with(&encode_entry(entry))).count()
}

#[test]
fn forged_frame_in_a_detached_file_hides_no_entry_of_another_file() {
    let model = LogModel::new(3);
    let entry = &model.blocks[2].entries[0];
    let forged_frames = [
        forge_header(512, u32::MAX.into(), u32::MAX, 0),
        forge_empty_entry_frame(512, entry.position.0),
        forge_entry_frame(512, entry.position.0, &encode_entry(&model.entries[0])),
    ];
    for (index, forged_frame) in forged_frames.iter().enumerate() {
        for is_real_frame_detached in [false, true] {
            let disk = create_written_disk(&model);
            let file = disk.create_file(&format!("detached-{:020}-0", 0)).unwrap();
            file.write_at(512, forged_frame).unwrap();
            let frames = list_frames(&disk);
            let state_index = (0..frames.len()).filter(|it| frames[*it].is_state).nth(1).unwrap();
            let (damaged_offset, expected_count) = match is_real_frame_detached {
                true => (frames[1].offsets.end - 1, 200),
                false => (frames[state_index + 1].offsets.end - 1, 20),
            };
            disk.flip_bit(FIRST_SEGMENT_NAME, 8 * damaged_offset);
            let mut store = open_disk(&disk).unwrap().log_store;
            if is_real_frame_detached {
                store.append(&model.blocks[1]).and(store.sync()).unwrap();
            }
            let count = count_correct_copies(&store, entry);
            assert!(count >= expected_count, "frame {index}, {is_real_frame_detached}: {count}");
        }
    }
}

#[test]
fn header_without_a_marker_is_proven_by_128_kib_of_consecutive_frames() {
    let (disk, entry) = (create_disk(), encode_entry(&LogModel::new(3).entries[0]));
    let (mut bytes, mut offsets) = (vec![0; SECTOR_BYTES], Vec::new());
    while bytes.len() < 160 << 10 {
        offsets.push(bytes.len());
        bytes.extend(forge_entry_frame(bytes.len() as u64, offsets.len() as u64, &entry));
    }
    drop(open_disk(&disk).unwrap());
    disk.open_file(FIRST_SEGMENT_NAME).unwrap().write_at(0, &bytes).unwrap();
    let store = open_disk(&disk).unwrap().log_store;
    let unproven_count = offsets.partition_point(|offset| *offset < SECTOR_BYTES + (128 << 10));
    let last_unproven = Position(unproven_count as u64);
    for (position, is_intact) in [(last_unproven, false), (last_unproven + 1, true)] {
        let copy = store.salvage_entries(position..=position).unwrap();
        assert_eq!(copy.is_some_and(|it| it.is_intact), is_intact);
    }
}

#[test]
fn forged_event_header_hides_no_entry_that_its_length_covers() {
    let (disk, entries) = (create_disk(), LogModel::new(3).entries);
    let covered_bytes = encode_entry(&entries[1]);
    let mut header = covered_bytes[..5 + EVENT_OVERHEAD_BYTES].to_vec();
    header[55..57].copy_from_slice(&(covered_bytes.len() as u16).to_le_bytes());
    let bytes = [vec![0; 200], header, covered_bytes, encode_entry(&entries[2])].concat();
    drop(open_disk(&disk).unwrap());
    disk.open_file(FIRST_SEGMENT_NAME).unwrap().write_at(0, &bytes).unwrap();
    assert!(count_correct_copies(&open_disk(&disk).unwrap().log_store, &entries[1]) > 0);
}

#[test]
fn forged_length_hides_no_later_frame() {
    let model = LogModel::new(3);
    for (entry_count, length) in [(0, u32::MAX), (0, 100_000), (1, 100_000)] {
        let disk = create_written_disk(&model);
        let (frames, mut segment) = (list_frames(&disk), read_file(&disk, FIRST_SEGMENT_NAME));
        convert_to_version_3(&mut segment, 0);
        let start = frames[1].offsets.start;
        let headers = [
            vec![0; FRAME_HEADER_BYTES as usize],
            forge_header(start + FRAME_HEADER_BYTES, 0, 0, 0),
            forge_header(start + 2 * FRAME_HEADER_BYTES, 1, entry_count, length),
        ]
        .concat();
        segment[start as usize..][..headers.len()].copy_from_slice(&headers);
        disk.open_file(FIRST_SEGMENT_NAME).unwrap().write_at(0, &segment).unwrap();
        let store = open_disk(&disk).unwrap().log_store;
        let count = count_correct_copies(&store, &model.blocks[2].entries[0]);
        assert_eq!(count, 200, "entry_count {entry_count}, length {length}");
    }
}

/// Checks that every request gets `entry`, or most if `is_inline` without `is_intact`: a quarter of
/// the searches ignore an unproven header, and can then return neighbouring inline entries too.
fn check_copies(store: &impl LedgerStore, entry: &Entry, is_inline: bool, is_intact: bool) {
    if is_inline && !is_intact {
        let read_copy = |_| store.salvage_entries(entry.position..=entry.position).unwrap();
        let copies: Vec<_> = (0..200).filter_map(read_copy).collect();
        assert!(!copies.iter().any(|copy| copy.is_intact), "position {}", entry.position);
        let exact_count = copies.iter().filter(|copy| copy.bytes == encode_entry(entry)).count();
        assert!(exact_count >= 125, "position {}: {exact_count} exact copies", entry.position);
        return;
    }
    for _ in 0..20 {
        let copy = store.salvage_entries(entry.position..=entry.position).unwrap().unwrap();
        assert!(copy.bytes == encode_entry(entry), "position {}", entry.position);
        assert_eq!(copy.is_intact, is_intact, "position {}", entry.position);
    }
}

#[test]
fn frames_behind_a_zeroed_header_are_salvaged_and_only_those_of_version_4_are_intact() {
    for (is_inline, is_version_3) in [(false, false), (false, true), (true, false), (true, true)] {
        let model = if is_inline { LogModel::new(3) } else { create_model(3) };
        let disk = create_written_disk(&model);
        let (frames, mut segment) = (list_frames(&disk), read_file(&disk, FIRST_SEGMENT_NAME));
        if is_version_3 {
            convert_to_version_3(&mut segment, 0);
        }
        let state = frames.iter().filter(|frame| frame.is_state).nth(1).unwrap();
        segment[state.offsets.start as usize..state.offsets.end as usize].fill(0);
        disk.open_file(FIRST_SEGMENT_NAME).unwrap().write_at(0, &segment).unwrap();
        let store = open_disk(&disk).unwrap().log_store;
        model.blocks[2]
            .entries
            .iter()
            .for_each(|it| check_copies(&store, it, is_inline, !is_version_3));
    }
}

#[test]
fn frames_of_version_3_are_salvaged_without_a_later_state_of_version_3() {
    let cases = [(true, false), (false, false), (true, true)].into_iter();
    for (is_inline, (has_later_blocks, is_detached)) in
        cases.flat_map(|it| [(false, it), (true, it)])
    {
        let model = if is_inline { LogModel::new(5) } else { create_model(5) };
        let disk = create_disk_without_snapshot(&model);
        let (frames, mut segment) = (list_frames(&disk), read_file(&disk, FIRST_SEGMENT_NAME));
        let states: Vec<_> = frames.iter().filter(|frame| frame.is_state).collect();
        let upgrade_offset = states[2].offsets.end as usize;
        convert_to_version_3(&mut segment[..upgrade_offset], 0);
        for state in &states[1..=2] {
            segment[state.offsets.start as usize..state.offsets.end as usize].fill(0);
        }
        if !has_later_blocks {
            segment[upgrade_offset..].fill(0);
        }
        disk.open_file(FIRST_SEGMENT_NAME).unwrap().write_at(0, &segment).unwrap();
        let mut store = open_disk(&disk).unwrap().log_store;
        if is_detached {
            // The tip then has a marker, and ends where the detached block of version 3 starts.
            store.append(&model.blocks[1]).and(store.sync()).unwrap();
        }
        model.blocks[2].entries.iter().for_each(|it| check_copies(&store, it, is_inline, false));
    }
}

#[test]
fn forged_frame_without_a_payload_supplies_no_entry() {
    let model = LogModel::new(5);
    let (disk, position) = (create_written_disk(&model), model.entries.len() as u64 + 1);
    let body_offset = (read_file(&disk, FIRST_SEGMENT_NAME).len() + SECTOR_BYTES) as u64;
    let body = forge_empty_entry_frame(body_offset, position);
    disk.open_file(FIRST_SEGMENT_NAME).unwrap().write_at(body_offset, &body).unwrap();
    let store = open_disk(&disk).unwrap().log_store;
    assert!(store.salvage_entries(Position(position)..=Position(position)).unwrap().is_none());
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
