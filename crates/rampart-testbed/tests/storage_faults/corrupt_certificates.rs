//! A start skips corrupt certificates without peers, since later ones cover the same entries.

use crate::{
    detached_blocks::create_disk_without_snapshot,
    fixtures::{REPLAY_WINDOW, build_federation, create_disk, list_frames, open_disk},
    log_model::{BlockGenerator, LogModel, count_blocks},
};
use rampart_core::ledger::LedgerStore;
use rampart_storage::{Disk, LogReader};

fn count_corrupt_states(reader: &LogReader) -> usize {
    reader.iter_states().filter(Result::is_err).count()
}

#[test]
fn corrupt_payload_or_header_of_a_certificate_does_not_end_the_log() {
    let model = LogModel::new(40);
    let original = create_disk_without_snapshot(&model);
    let frames = list_frames(&original);
    for frame in frames.iter().filter(|frame| frame.is_state).take(model.blocks.len() - 2) {
        for offset in [frame.offsets.start + 20, frame.offsets.end - 20] {
            let disk = original.copy();
            disk.flip_bit(&frame.name, 8 * offset);
            // The second start has a snapshot.
            for _ in 0..2 {
                let reader = open_disk(&disk).unwrap().log_reader;
                assert_eq!(count_blocks(&reader), model.blocks.len(), "{} {offset}", frame.name);
                assert!(model.check_reads(&reader, 17).is_empty());
                assert_eq!(count_corrupt_states(&reader), 1);
            }
        }
    }
}

#[test]
fn zeroed_certificates_of_a_quiet_log_do_not_end_it() {
    let (disk, mut generator) =
        (create_disk(), BlockGenerator::new(&build_federation(REPLAY_WINDOW), 53));
    let mut store = open_disk(&disk).unwrap().log_store;
    for entry_count in [3, 0, 0, 0, 0, 0, 0, 3, 0] {
        store.append(&generator.generate_block(entry_count)).and(store.sync()).unwrap();
    }
    let frames = list_frames(&disk);
    let file = disk.open_file(&frames[0].name).unwrap();
    let zeros = vec![0; (frames[6].offsets.start - frames[2].offsets.start) as usize];
    file.write_at(frames[2].offsets.start + 100, &zeros).unwrap();
    let reader = open_disk(&disk).unwrap().log_reader;
    assert_eq!((count_blocks(&reader), reader.get_log_size().0), (9, 6));
}

#[test]
fn torn_certificate_before_an_intact_unsynced_block_is_a_torn_tail() {
    let (model, disk) = (LogModel::new(3), create_disk());
    let mut store = open_disk(&disk).unwrap().log_store;
    model.blocks.iter().for_each(|block| store.append(block).unwrap());
    let frames = list_frames(&disk);
    let frame = frames.iter().filter(|frame| frame.is_state).nth(1).unwrap();
    disk.flip_bit(&frame.name, 8 * (frame.offsets.end - 1));
    let reader = open_disk(&disk).unwrap().log_reader;
    assert_eq!((count_blocks(&reader), count_corrupt_states(&reader)), (1, 0));
}
