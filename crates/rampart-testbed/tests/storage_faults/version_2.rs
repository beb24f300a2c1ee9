//! A data directory of format version 2 opens whole.
//!
//! The release binary of commit 920c0be wrote `version_2_home` as server 0 of a development cluster.

use crate::detached_blocks::{count_correct_copies, encode_entry};
use crate::fixtures::{list_frames, read_file};
use crate::log_corruption::FIRST_SEGMENT_NAME;
use rampart_core::ledger::{CertifiedBlock, DayRecordKey, LedgerStore};
use rampart_server::Home;
use rampart_storage::{AccountFile, Disk, FORMAT_VERSION, Storage, StorageConfig, open_storage};
use rampart_testbed::forged_frames::{forge_entry_frame, forge_unsalted_state_frame};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::{Day, Digest, Entry, Position};
use std::{fs, sync::Arc};

/// The results of `rampart audit` at that commit.
const LOG_ROOT: &str = "f08a154c5e0b0f7e9d8c4b9ddb6dd1d841333e029780c0046080fa1ede8bc4be";
const ENTRY_COUNT: usize = 5;
const CERTIFICATE_COUNT: usize = 17;

fn get_home() -> Home {
    Home::new(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/storage_faults/version_2_home"))
}

fn load_disk() -> MemoryDisk {
    let disk = MemoryDisk::new();
    for entry in fs::read_dir(get_home().get_data_directory()).unwrap().map(Result::unwrap) {
        let file = disk.create_file(entry.file_name().to_str().unwrap()).unwrap();
        file.write_at(0, &fs::read(entry.path()).unwrap()).unwrap();
    }
    disk
}

fn open_home_disk(disk: &MemoryDisk) -> Storage {
    let home = get_home();
    let (federation, secrets) = (home.read_federation().unwrap(), home.read_secrets().unwrap());
    let secret = Digest::compute_sha256(&[b"rampart/storage/v1", secrets.get_identity_seed()]);
    let (accounts, config) = (AccountFile::default(), StorageConfig::default());
    open_storage(Arc::new(disk.clone()), &federation, accounts, &secret.0, 0, config).unwrap()
}

/// Damages the header of the first entry frame, supplies only its block, and returns the log size.
fn repair_first_block(damage_header: fn(&MemoryDisk, &str, u64)) -> usize {
    let (disk, peer) = (load_disk(), open_home_disk(&load_disk()).log_reader);
    let frame = list_frames(&disk).into_iter().find(|frame| !frame.is_state).unwrap();
    damage_header(&disk, &frame.name, frame.offsets.start);
    let state = peer.find_state(Position(1)).unwrap().unwrap();
    let positions = Position(1)..=state.certificate.checkpoint.log_size;
    let entries = peer.read_entries(positions, usize::MAX).unwrap();
    assert!(entries.len() < ENTRY_COUNT);
    let leaf_hashes = Entry::compute_leaf_hashes(&entries);
    let Storage { mut log_store, log_reader, .. } = open_home_disk(&disk);
    let mut next_block = Some(CertifiedBlock { entries, leaf_hashes, state });
    while let Some(block) = next_block {
        log_store.append(&block).and(log_store.sync()).unwrap();
        next_block = log_store.read_detached_block().unwrap();
    }
    log_reader.get_log_size().0 as usize
}

#[test]
fn blocks_behind_a_header_with_a_flipped_bit_are_reattached() {
    let log_size = repair_first_block(|disk, name, offset| disk.flip_bit(name, 8 * (offset + 30)));
    assert_eq!(log_size, ENTRY_COUNT);
}

#[test]
fn blocks_behind_a_zeroed_header_are_reattached() {
    let log_size = repair_first_block(|disk, name, offset| {
        disk.open_file(name).unwrap().write_at(offset, &[0; 40]).unwrap();
    });
    assert_eq!(log_size, ENTRY_COUNT);
}

#[test]
fn event_body_behind_a_torn_header_supplies_no_uncertified_state() {
    let head = open_home_disk(&load_disk()).log_store.get_head().unwrap();
    let mut forged_state = head.clone();
    let checkpoint = &mut forged_state.certificate.checkpoint;
    checkpoint.commit_index = checkpoint.commit_index + 1;
    for states in [vec![&forged_state], vec![&head, &forged_state]] {
        let disk = load_disk();
        let frame = list_frames(&disk).pop().unwrap();
        let mut offset = frame.offsets.end + 200;
        for state in states {
            let bytes = forge_unsalted_state_frame(offset, state);
            disk.open_file(&frame.name).unwrap().write_at(offset, &bytes).unwrap();
            offset += bytes.len() as u64;
        }
        assert_eq!(open_home_disk(&disk).log_store.find_last_detached_state().unwrap(), None);
    }
}

#[test]
fn copy_of_an_earlier_state_in_an_event_body_deletes_no_detached_block() {
    let (disk, peer) = (load_disk(), open_home_disk(&load_disk()).log_reader);
    let states: Vec<_> = peer.iter_states().map(Result::unwrap).collect();
    // Frame 7 holds entry 2. State 5 is the last one before it, and the log ends with state 4.
    let (frames, mut bytes) = (list_frames(&disk), read_file(&disk, FIRST_SEGMENT_NAME));
    bytes[frames[8].offsets.start as usize..frames[10].offsets.start as usize].fill(0);
    let body_offset = frames[8].offsets.start + 200;
    let body = forge_unsalted_state_frame(body_offset, &states[5]);
    bytes[body_offset as usize..][..body.len()].copy_from_slice(&body);
    let start_offset = frames[7].offsets.start;
    let file = disk.create_file(&format!("detached-{start_offset:020}-0")).unwrap();
    file.write_at(0, &bytes[start_offset as usize..]).unwrap();
    disk.open_file(FIRST_SEGMENT_NAME).unwrap().set_length(frames[6].offsets.start).unwrap();

    let Storage { mut log_store, log_reader, .. } = open_home_disk(&disk);
    // The copy is certified and follows the log, so it ends an empty block.
    let block = log_store.read_detached_block().unwrap().unwrap();
    assert!(block.entries.is_empty() && block.state == states[5]);
    log_store.append(&block).and(log_store.sync()).unwrap();
    assert!(log_store.read_detached_block().unwrap().is_none());
    let entries = peer.read_entries(Position(2)..=Position(2), usize::MAX).unwrap();
    let leaf_hashes = Entry::compute_leaf_hashes(&entries);
    let mut next_block = Some(CertifiedBlock { entries, leaf_hashes, state: states[6].clone() });
    while let Some(block) = next_block {
        log_store.append(&block).and(log_store.sync()).unwrap();
        next_block = log_store.read_detached_block().unwrap();
    }
    assert_eq!(log_reader.get_log_size().0 as usize, ENTRY_COUNT);
}

#[test]
fn copy_of_an_earlier_state_in_an_event_body_hides_no_detached_entry() {
    let (disk, peer) = (load_disk(), open_home_disk(&load_disk()).log_reader);
    let state = peer.iter_states().nth(5).unwrap().unwrap();
    let entry = peer.read_entries(Position(2)..=Position(2), usize::MAX).unwrap().remove(0);
    // Frame 7 holds entry 2, and follows state 5.
    let start_offset = list_frames(&disk)[7].offsets.start;
    let mut bytes = [vec![0; 57], encode_entry(&entry), vec![0; 100]].concat();
    bytes.extend(forge_unsalted_state_frame(start_offset + bytes.len() as u64, &state));
    let file = disk.create_file(&format!("detached-{start_offset:020}-0")).unwrap();
    file.write_at(0, &bytes).unwrap();
    disk.open_file(FIRST_SEGMENT_NAME).unwrap().set_length(start_offset).unwrap();
    let mut store = open_home_disk(&disk).log_store;
    assert!(store.read_detached_block().unwrap().is_none());
    assert!(count_correct_copies(&store, &entry) > 0);
}

#[test]
fn forged_frames_behind_a_copy_of_a_state_hide_no_later_block() {
    let (disk, peer) = (load_disk(), open_home_disk(&load_disk()).log_reader);
    let state = peer.iter_states().nth(5).unwrap().unwrap();
    let entry = peer.read_entries(Position(1)..=Position(1), usize::MAX).unwrap().remove(0);
    // Frame 7 holds entry 2, and frame 8 its state. The detached file starts inside a longer frame.
    let (frames, mut bytes) = (list_frames(&disk), read_file(&disk, FIRST_SEGMENT_NAME));
    let mut body = [vec![0; 200], forge_unsalted_state_frame(200, &state)].concat();
    for position in [2, 3] {
        body.extend(forge_entry_frame(body.len() as u64, position, &encode_entry(&entry)));
    }
    let prefix = &mut bytes[..frames[8].offsets.start as usize];
    prefix.fill(0);
    prefix[..body.len()].copy_from_slice(&body);
    disk.create_file(&format!("detached-{:020}-0", 0)).unwrap().write_at(0, &bytes).unwrap();
    disk.open_file(FIRST_SEGMENT_NAME).unwrap().set_length(frames[8].offsets.end).unwrap();
    let Storage { mut log_store, log_reader, .. } = open_home_disk(&disk);
    assert_eq!(log_reader.get_log_size(), Position(2));
    while let Some(block) = log_store.read_detached_block().unwrap() {
        log_store.append(&block).and(log_store.sync()).unwrap();
    }
    assert_eq!(log_reader.get_log_size().0 as usize, ENTRY_COUNT);
}

#[test]
fn copy_of_a_state_admits_no_forged_frame_behind_a_marker() {
    let (disk, peer) = (load_disk(), open_home_disk(&load_disk()).log_reader);
    let states: Vec<_> = peer.iter_states().map(Result::unwrap).collect();
    let entries = peer.read_entries(Position(1)..=Position(2), usize::MAX).unwrap();
    let file = disk.open_file(FIRST_SEGMENT_NAME).unwrap();
    file.set_length(list_frames(&disk)[6].offsets.start).unwrap();
    let mut store = open_home_disk(&disk).log_store;
    let block = CertifiedBlock { entries: vec![], leaf_hashes: vec![], state: states[5].clone() };
    store.append(&block).and(store.sync()).unwrap();
    drop(store);
    let offset = file.get_length().unwrap() + 200;
    file.write_at(offset, &forge_entry_frame(offset, 2, &encode_entry(&entries[0]))).unwrap();
    file.write_at(offset + 2000, &forge_unsalted_state_frame(offset + 2000, &states[6])).unwrap();
    let store = open_home_disk(&disk).log_store;
    for _ in 0..200 {
        let copy = store.salvage_entries(Position(2)..=Position(2)).unwrap();
        assert!(copy.is_none_or(|it| !it.is_intact));
    }
}

#[test]
fn certified_state_behind_a_zeroed_log_is_found() {
    let (disk, head) = (load_disk(), open_home_disk(&load_disk()).log_store.get_head().unwrap());
    let file = disk.create_file(&list_frames(&disk)[0].name).unwrap();
    file.write_at(200, &forge_unsalted_state_frame(200, &head)).unwrap();
    assert_eq!(open_home_disk(&disk).log_store.find_last_detached_state().unwrap(), Some(head));
}

#[test]
fn version_2_directory_opens_whole_and_gets_the_current_version() {
    let disk = load_disk();
    let read_version = || read_file(&disk, "format")[0];
    assert_eq!(read_version(), 2);
    for _ in 0..2 {
        let storage = open_home_disk(&disk);
        assert_eq!(read_version(), FORMAT_VERSION);
        assert!(!storage.wal_contents.is_incomplete && !storage.wal_contents.records.is_empty());
        let log = storage.log_reader;
        assert_eq!(log.get_head().unwrap().certificate.checkpoint.log_root.to_string(), LOG_ROOT);
        let entries = log.read_entries(Position(1)..=log.get_log_size(), usize::MAX).unwrap();
        assert_eq!(entries.len(), ENTRY_COUNT);
        assert_eq!(log.iter_states().count(), CERTIFICATE_COUNT);
        for state in log.iter_states().map(Result::unwrap) {
            assert_eq!(
                state.resume_state.compute_digest(),
                state.certificate.checkpoint.resume_digest
            );
        }
        for key in
            [DayRecordKey::Progress, DayRecordKey::Proof(Day(0)), DayRecordKey::Proof(Day(1))]
        {
            assert!(log.read_day_record(key).unwrap().is_some(), "{key:?}");
        }
    }
}
