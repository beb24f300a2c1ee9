//! The scrubber finds damage that no read touches (G5).

use crate::fixtures::{DERIVED_PREFIXES, STRIPE_ENTRY_COUNT, list_files, open_disk, read_file};
use crate::log_corruption::{corrupt_entry, create_written_disk, repair_corrupt_ranges};
use crate::log_model::LogModel;
use rampart_core::ledger::{DayRecordKey, LedgerStore};
use rampart_storage::{Disk, Storage};
use rampart_types::Day;
use std::time::Duration;

/// Runs a new scrubber for `minute_count` minutes, and returns the number of its steps.
fn run_scrubber(storage: &Storage, minute_count: u64) -> usize {
    let mut scrubber = storage.maintenance.create_scrubber();
    let times = (0..=6 * minute_count).map(|index| Duration::from_secs(10 * index));
    times.filter(|now| scrubber.run_due_step(*now).unwrap()).count()
}

fn count_stripes(model: &LogModel) -> u64 {
    (model.entries.len() as u64).div_ceil(STRIPE_ENTRY_COUNT)
}

#[test]
fn one_pass_across_restarts_finds_every_corrupt_entry_and_day_proof() {
    let model = LogModel::new(60);
    let (disk, mut repaired_count, mut proof_days) = (create_written_disk(&model), 0, Vec::new());
    let mut store = open_disk(&disk).unwrap().log_store;
    (0..20)
        .for_each(|day| store.write_day_record(DayRecordKey::Proof(Day(day)), b"proof").unwrap());
    disk.flip_bit("day-proof-3", 20);
    [1, 150, 400].into_iter().for_each(|position| corrupt_entry(&disk, position));
    for _ in 0..count_stripes(&model).div_ceil(3) {
        let mut storage = open_disk(&disk).unwrap();
        assert_eq!(run_scrubber(&storage, 3), 3);
        repaired_count += repair_corrupt_ranges(&model, &mut storage.log_store);
        proof_days.extend(storage.log_store.take_unreadable_proof_day());
    }
    assert_eq!((repaired_count, proof_days), (3, vec![Day(3)]));
    model.check_intact(&open_disk(&disk).unwrap().log_reader, 1);
}

#[test]
fn one_pass_restores_every_redundant_file() {
    let model = LogModel::new(60);
    let original = create_written_disk(&model);
    let prefixes = DERIVED_PREFIXES.into_iter().chain(["secret-"]);
    // Each flush rewrites the state table of the newest segment.
    let newest_table = list_files(&original, "states-").pop();
    let files = prefixes.flat_map(|prefix| list_files(&original, prefix));
    for (name, length) in files.filter(|file| Some(file) != newest_table.as_ref()) {
        for offset in [0, length / 2, length - 1] {
            let disk = original.copy();
            let storage = open_disk(&disk).unwrap();
            disk.flip_bit(&name, 8 * offset);
            run_scrubber(&storage, count_stripes(&model));
            while storage.maintenance.run_step().unwrap() {}
            let is_restored = match name.starts_with("ids-") {
                true => disk.open_file(&name).is_err(),
                false => read_file(&disk, &name) == read_file(&original, &name),
            };
            assert!(is_restored, "{name} at {offset}");
        }
    }
}
