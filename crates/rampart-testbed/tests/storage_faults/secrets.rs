//! The salts depend on the directory's secret alone (G3).

use crate::fixtures::{REPLAY_WINDOW, build_federation, list_files, read_file};
use crate::log_corruption::{FIRST_SEGMENT_NAME, create_written_disk};
use crate::log_model::{LogModel, count_blocks};
use rampart_storage::{AccountFile, Disk, Storage, StorageConfig, open_storage};
use rampart_testbed::memory_disk::MemoryDisk;
use std::sync::Arc;

fn open_with_rotated_key(disk: &MemoryDisk, member_id: u32) -> Storage {
    let (disk, federation) = (Arc::new(disk.clone()), build_federation(REPLAY_WINDOW));
    let config = StorageConfig::small();
    open_storage(disk, &federation, AccountFile::default(), &[99; 32], member_id, config).unwrap()
}

#[test]
fn rotated_key_with_one_lost_copy_of_the_secret_and_a_corrupt_salt_has_no_effect() {
    let model = LogModel::new(40);
    let disk = create_written_disk(&model);
    disk.flip_bit(FIRST_SEGMENT_NAME, 3);
    for name in ["secret-0", "secret-1"] {
        let expected_bytes = read_file(&disk, name);
        disk.remove_file(name).unwrap();
        let storage = open_with_rotated_key(&disk, 0);
        assert!(!storage.wal_contents.is_incomplete);
        assert_eq!(count_blocks(&storage.log_reader), model.blocks.len());
        model.check_intact(&storage.log_reader, 3);
        assert_eq!(read_file(&disk, name), expected_bytes);
    }
}

#[test]
fn loss_of_the_secret_and_another_member_keep_the_log_but_no_signing_state() {
    let model = LogModel::new(40);
    for member_id in [0, 1] {
        let disk = create_written_disk(&model);
        for (name, _) in list_files(&disk, "secret-").iter().filter(|_| member_id == 0) {
            disk.remove_file(name).unwrap();
        }
        let storage = open_with_rotated_key(&disk, member_id);
        assert!(storage.wal_contents.is_incomplete);
        assert_eq!(count_blocks(&storage.log_reader), model.blocks.len());
        model.check_intact(&storage.log_reader, 3);
    }
}
