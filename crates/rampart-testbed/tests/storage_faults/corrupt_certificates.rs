//! A start skips corrupt certificates without peers, since later ones cover the same entries.

use crate::{
    fixtures::{list_records, open_disk},
    gaps::create_disk_without_manifest,
    log_corruption::create_written_disk,
    log_model::{LogModel, count_blocks},
};
use rampart_testbed::memory_disk::MemoryDisk;

fn check_two_starts(model: &LogModel, disk: &MemoryDisk) {
    for _ in 0..2 {
        let reader = open_disk(disk).unwrap().log_reader;
        assert_eq!(count_blocks(&reader), model.blocks.len());
        assert!(model.check_reads(&reader, 17).is_empty());
    }
}

#[test]
fn corrupt_payload_or_header_of_a_certificate_does_not_end_the_log() {
    let model = LogModel::new(40);
    for original in [create_written_disk(&model), create_disk_without_manifest(&model)] {
        for record in list_records(&original).iter().filter(|record| record.is_state) {
            for offset in [record.offsets.start + 5, record.offsets.end - 20] {
                let disk = original.copy();
                disk.flip_bit(&record.name, 8 * offset);
                check_two_starts(&model, &disk);
            }
        }
    }
}

#[test]
fn the_head_file_replaces_all_certificates_of_the_segments() {
    let model = LogModel::new(40);
    let disk = create_written_disk(&model);
    list_records(&disk).iter().filter(|it| it.is_state).for_each(|it| it.erase_bytes(&disk));
    check_two_starts(&model, &disk);
}
