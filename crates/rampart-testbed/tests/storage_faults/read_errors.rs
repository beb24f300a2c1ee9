//! An unreadable page is repaired like a corrupt one, and a read-only file system is still served.

use crate::{
    fixtures::{PAGE_BYTES, list_files, open_disk, recover_with_crashes},
    log_corruption::{create_written_disk, heal_log},
    log_model::{LogModel, count_blocks},
};
use rampart_core::ledger::{DayRecordKey, HaltReason, LedgerStore, StoreError};
use rampart_storage::Disk;
use rampart_types::{Day, Epoch, Position};

#[test]
fn unreadable_page_in_any_file_heals() {
    // The longer log appends to the derived files.
    let (model, longer_model) = (LogModel::new(40), LogModel::new(50));
    let original = create_written_disk(&model);
    for (name, length) in list_files(&original, "") {
        for offset in (0..length).step_by(PAGE_BYTES as usize) {
            println!("{name} at {offset}");
            let disk = original.copy();
            disk.make_unreadable(&name, offset);
            let mut storage = open_disk(&disk).unwrap();
            assert!(!storage.wal_contents.is_incomplete);
            heal_log(&longer_model, &mut storage);
            let reader = recover_with_crashes(&disk, offset).log_reader;
            assert_eq!(count_blocks(&reader), longer_model.blocks.len());
            assert!(longer_model.check_reads(&reader, 7).is_empty());
        }
    }
}

#[test]
fn page_that_fails_while_the_log_is_open_is_no_storage_failure() {
    let model = LogModel::new(40);
    let disk = create_written_disk(&model);
    let mut storage = open_disk(&disk).unwrap();
    let key = DayRecordKey::Proof(Day(0));
    storage.log_store.write_day_record(key, b"proof").unwrap();
    let segment_name = list_files(&disk, "entries-").remove(0).0;
    for name in [&segment_name, "day-proof-0", "tree-4"] {
        disk.make_unreadable(name, 0);
    }
    let result = storage.log_store.read_encoded_entries(Position(1)..=Position(1), 1);
    assert!(matches!(result, Err(StoreError::Corrupt(_))), "{result:?}");
    assert_eq!(storage.log_store.read_day_record(key).unwrap(), None);
    heal_log(&LogModel::new(50), &mut storage);
}

#[test]
fn unreadable_tail_of_a_failed_fsync_is_a_torn_tail() {
    let (model, longer_model) = (LogModel::new(40), LogModel::new(50));
    let disk = create_written_disk(&model);
    let (name, length) = list_files(&disk, "entries-").pop().unwrap();
    let offset = length.next_multiple_of(PAGE_BYTES);
    disk.open_file(&name).unwrap().set_length(offset + 100).unwrap();
    disk.make_unreadable(&name, offset);
    let mut storage = open_disk(&disk).unwrap();
    assert_eq!(count_blocks(&storage.log_reader), model.blocks.len());
    assert_eq!(longer_model.append_blocks(&mut storage), longer_model.blocks.len());
    longer_model.check_intact(&open_disk(&disk).unwrap().log_reader, 5);
}

#[test]
fn damaged_halt_record_is_an_error() {
    let disk = create_written_disk(&LogModel::new(1));
    let mut store = open_disk(&disk).unwrap().log_store;
    assert_eq!(store.read_day_record(DayRecordKey::Halt).unwrap(), None);
    for damage_index in 0..3 {
        store.write_day_record(DayRecordKey::Halt, b"reason").unwrap();
        assert_eq!(store.read_day_record(DayRecordKey::Halt).unwrap().unwrap(), b"reason");
        match damage_index {
            0 => disk.flip_bit("halt", 50),
            1 => disk.make_unreadable("halt", 0),
            _ => drop(disk.create_file("halt").unwrap()),
        }
        let error = HaltReason::read_record(&store, Epoch::default()).unwrap_err();
        assert!(error.to_string().contains("data/halt"), "{error}");
    }
}

#[test]
fn read_only_file_system_is_still_served() {
    let model = LogModel::new(40);
    let disk = create_written_disk(&model);
    let mut storage = open_disk(&disk).unwrap();
    let key = DayRecordKey::Proof(Day(0));
    storage.log_store.write_day_record(key, b"proof").unwrap();
    disk.make_read_only();
    // A read recomputes this node, and cannot rewrite it.
    disk.flip_bit("tree-4", 8 * 70);
    assert!(storage.log_store.write_day_record(key, b"other").is_err());
    model.check_intact(&storage.log_reader, 1);
    assert_eq!(storage.log_reader.read_day_record(key).unwrap().unwrap(), b"proof");
}
