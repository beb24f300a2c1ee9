use super::stamp::TEMPORARY_FILE_NAME;
use super::*;
use crate::Config;
use std::fs::{self, File};
use std::path::Path;

struct TestHome {
    directory: tempfile::TempDir,
    home: Home,
    data_path: PathBuf,
    home_path: PathBuf,
}

impl TestHome {
    fn create() -> Self {
        let directory = tempfile::tempdir().unwrap();
        let home = Home::create(directory.path(), &Config::default()).unwrap();
        let [data_path, home_path] = get_stamp_paths(&home);
        Self { directory, home, data_path, home_path }
    }

    /// Returns a home as `init` of release 0.2.0 leaves it.
    fn create_unstamped() -> Self {
        let test = Self::create();
        get_stamp_paths(&test.home).iter().for_each(|path| fs::remove_file(path).unwrap());
        test
    }

    /// Returns a home in which release 0.2.0 has run.
    fn create_with_old_format() -> Self {
        let test = Self::create_unstamped();
        test.open_storage(3);
        test
    }

    /// Has the effects of `open_storage` that concern stamps.
    fn open_storage(&self, format_version: u8) {
        fs::write(self.data_path.with_file_name("format"), [format_version]).unwrap();
        let _ = fs::remove_file(self.data_path.with_file_name("new-server"));
    }

    fn start_server(&self) -> Option<Doubt> {
        RollbackDetector::write_first_stamp(&self.home).unwrap();
        self.open_storage(rampart_storage::FORMAT_VERSION);
        RollbackDetector::open(&self.home).get_doubt()
    }

    /// Returns the rollback. A hard link keeps the creation time, as a volume snapshot does.
    fn take_snapshot(&self, path: &Path) -> impl FnOnce() + use<> {
        let (path, snapshot_path) = (path.to_owned(), self.directory.path().join("snapshot"));
        fs::hard_link(&path, &snapshot_path).unwrap();
        move || fs::rename(snapshot_path, path).unwrap()
    }

    fn declare_intact(&self) {
        let config = Config { confirm_intact: Some(true), ..Config::default() };
        self.home.write_config(&config).unwrap();
    }

    /// Fails every write of the home's stamp, also for root.
    fn make_home_read_only(&self) -> PathBuf {
        let path = self.home_path.with_file_name(TEMPORARY_FILE_NAME);
        fs::create_dir(&path).unwrap();
        path
    }

    /// Asserts that restarts keep `doubt`, and that the operator's confirmation ends it.
    #[track_caller]
    fn expect_doubt_until_confirmation(&self, doubt: Doubt) {
        assert_eq!([self.start_server(), self.start_server()], [Some(doubt); 2]);
        RollbackDetector::confirm_intact(&self.home).unwrap();
        assert_eq!([self.start_server(), self.start_server()], [None; 2]);
    }
}

/// Replaces the file at `path` with a copy, as `cp -a` does.
fn replace_with_copy(path: &Path) {
    let (contents, metadata) = (fs::read(path).unwrap(), path.metadata().unwrap());
    // Creation times have the resolution of the kernel's tick.
    std::thread::sleep(Duration::from_millis(20));
    fs::remove_file(path).unwrap();
    fs::write(path, contents).unwrap();
    File::open(path).unwrap().set_modified(metadata.modified().unwrap()).unwrap();
}

#[test]
fn copied_files_are_unconfirmed_also_before_the_first_start() {
    for (has_started, copied_count) in [(false, 1), (false, 2), (true, 1), (true, 2)] {
        let test = TestHome::create();
        if has_started {
            assert_eq!(test.start_server(), None);
        }
        get_stamp_paths(&test.home)[..copied_count].iter().for_each(|it| replace_with_copy(it));
        test.expect_doubt_until_confirmation(Doubt::Copied);
    }
}

#[test]
fn data_in_a_rebuilt_home_needs_peers_that_are_no_copies_at_every_start() {
    let test = TestHome::create();
    let remove_file: fn(&Path) = |path| fs::remove_file(path).unwrap();
    for rebuild_home in [remove_file, remove_file, replace_with_copy, replace_with_copy] {
        rebuild_home(&test.home_path);
        assert!(!RollbackDetector::read(&test.home).is_confirmed());
        test.expect_doubt_until_confirmation(Doubt::HomeStampLost);
    }
}

#[test]
fn a_snapshot_of_the_home_alone_is_unconfirmed() {
    let test = TestHome::create();
    let roll_back = test.take_snapshot(&test.home_path);
    assert_eq!([test.start_server(), test.start_server()], [None; 2]);
    roll_back();
    test.expect_doubt_until_confirmation(Doubt::HomeStampLost);
}

#[test]
fn neither_the_command_nor_the_setting_confirms_a_proven_rollback() {
    let test = TestHome::create();
    let roll_back = test.take_snapshot(&test.data_path);
    assert_eq!(test.start_server(), None);
    roll_back();
    test.declare_intact();
    let message = RollbackDetector::confirm_intact(&test.home).unwrap_err().to_string();
    assert!(message.contains("is not intact"), "{message}");
    assert_eq!(test.start_server(), Some(Doubt::RolledBack));
    assert!(RollbackDetector::open(&test.home).renew_files());
    assert_eq!(test.start_server(), None);
}

#[test]
fn the_original_of_a_confirmed_copy_is_unconfirmed() {
    let test = TestHome::create();
    let restore_original = test.take_snapshot(&test.data_path);
    replace_with_copy(&test.data_path);
    test.expect_doubt_until_confirmation(Doubt::Copied);
    restore_original();
    test.declare_intact();
    assert_eq!(test.start_server(), Some(Doubt::Replaced));
}

#[test]
fn a_start_without_the_volume_changes_no_verdict_on_that_volume() {
    for (test, expected) in [
        (TestHome::create(), None),
        (TestHome::create_unstamped(), Some(Doubt::HomeStampLost)),
        (TestHome::create_with_old_format(), Some(Doubt::HomeStampLost)),
    ] {
        let (path, volume_path) = (test.home.get_data_directory(), test.directory.path().join("v"));
        fs::rename(&path, &volume_path).unwrap();
        fs::create_dir(&path).unwrap();
        let message = RollbackDetector::confirm_intact(&test.home).unwrap_err().to_string();
        assert!(message.contains("is missing or empty"), "{message}");
        assert!(test.start_server().is_some());
        fs::remove_dir_all(&path).unwrap();
        fs::rename(volume_path, path).unwrap();
        assert_eq!(test.start_server(), expected);
    }
}

#[test]
fn a_read_only_home_is_unconfirmed_until_it_is_writable() {
    let test = TestHome::create();
    let obstacle_path = test.make_home_read_only();
    assert_eq!([(); 3].map(|()| test.start_server()), [Some(Doubt::Unwritable); 3]);
    fs::remove_dir(obstacle_path).unwrap();
    assert_eq!(test.start_server(), None);
}

#[test]
fn the_setting_confirms_data_in_a_home_from_an_image_at_every_start() {
    for is_read_only in [false, true] {
        let test = TestHome::create();
        test.declare_intact();
        if is_read_only {
            test.make_home_read_only();
        }
        for path in [&test.data_path, &test.home_path, &test.data_path, &test.home_path] {
            replace_with_copy(path);
            assert_eq!([test.start_server(), test.start_server()], [None; 2]);
        }
        fs::remove_file(&test.home_path).unwrap();
        assert_eq!(test.start_server(), None);
    }
}

#[test]
fn the_setting_confirms_a_recovered_volume_in_a_read_only_home() {
    let test = TestHome::create();
    test.declare_intact();
    test.make_home_read_only();
    fs::remove_file(&test.data_path).unwrap();
    assert_eq!(test.start_server(), Some(Doubt::Replaced));
    RollbackDetector::open(&test.home).renew_files();
    assert_eq!([(); 3].map(|()| test.start_server()), [None; 3]);
}

#[test]
fn the_setting_confirms_data_in_a_home_that_reverts_to_its_original_stamp() {
    let test = TestHome::create();
    test.declare_intact();
    for _ in 0..3 {
        let roll_back = test.take_snapshot(&test.home_path);
        assert_eq!([test.start_server(), test.start_server()], [None; 2]);
        roll_back();
    }
}

#[test]
fn data_of_a_release_without_stamps_is_unconfirmed_also_after_a_start() {
    for is_started_first in [false, true] {
        let test = TestHome::create_with_old_format();
        if is_started_first {
            test.start_server();
        }
        assert!(!RollbackDetector::read(&test.home).is_confirmed());
        RollbackDetector::confirm_intact(&test.home).unwrap();
        assert_eq!(test.start_server(), None);
    }
}

#[test]
fn a_backup_without_stamps_that_is_extracted_over_a_stamped_home_is_detected() {
    let test = TestHome::create();
    assert_eq!(test.start_server(), None);
    test.open_storage(3);
    test.expect_doubt_until_confirmation(Doubt::Replaced);
}

#[test]
fn a_new_home_without_stamps_is_unconfirmed() {
    let test = TestHome::create_unstamped();
    test.expect_doubt_until_confirmation(Doubt::HomeStampLost);
}

#[test]
fn a_backup_that_omits_both_stamps_is_no_upgrade() {
    let test = TestHome::create();
    assert_eq!(test.start_server(), None);
    get_stamp_paths(&test.home).iter().for_each(|path| fs::remove_file(path).unwrap());
    assert!(!RollbackDetector::read(&test.home).is_confirmed());
    test.expect_doubt_until_confirmation(Doubt::HomeStampLost);
}

#[test]
fn no_flipped_bit_changes_a_stamp() {
    let bytes = fs::read(TestHome::create().data_path).unwrap();
    let expected = Stamp::decode_file(&bytes).unwrap();
    for bit_index in 0..bytes.len() * 8 {
        let mut damaged_bytes = bytes.clone();
        damaged_bytes[bit_index / 8] ^= 1 << (bit_index % 8);
        assert_eq!(Stamp::decode_file(&damaged_bytes), Some(expected), "bit {bit_index}");
        damaged_bytes[(bit_index / 8 + bytes.len() / 2) % bytes.len()] ^= 1 << (bit_index % 8);
        let stamp = Stamp::decode_file(&damaged_bytes);
        assert!(stamp.is_none_or(|stamp| stamp == expected), "bit {bit_index} of both halves");
    }
}

#[test]
fn a_destroyed_stamp_is_unconfirmed() {
    let test = TestHome::create();
    for (path, doubt) in
        [(&test.data_path, Doubt::Replaced), (&test.home_path, Doubt::HomeStampLost)]
    {
        fs::write(path, [0; 512]).unwrap();
        test.expect_doubt_until_confirmation(doubt);
    }
}

#[test]
fn stamps_of_release_0_3_0_are_confirmed() {
    let write_stamp = |path: &Path, series_id: Option<Digest>, generation: u64| {
        let json = serde_json::json!({
            "series_id": series_id,
            "generation": generation,
            "has_home_stamp": series_id.is_some(),
            "has_copied_home_stamp": false,
            "created_at": File::create(path).unwrap().metadata().unwrap().created().ok(),
        });
        fs::write(path, json.to_string()).unwrap();
    };
    let test = TestHome::create_unstamped();
    write_stamp(&test.data_path, None, 0);
    assert_eq!(test.start_server(), None, "a home that has never run");
    for path in get_stamp_paths(&test.home) {
        write_stamp(&path, Some(Digest([1; 32])), 7);
    }
    assert_eq!([test.start_server(), test.start_server()], [None; 2]);
}

#[test]
fn the_id_of_data_outlasts_a_restart_but_no_rollback() {
    let test = TestHome::create();
    let roll_back = test.take_snapshot(&test.data_path);
    let id = RollbackDetector::open(&test.home).read_or_create_id().unwrap();
    assert_eq!(RollbackDetector::open(&test.home).read_original_id(), Some(id));
    roll_back();
    let detector = RollbackDetector::open(&test.home);
    assert_eq!((detector.read_original_id(), detector.read_stored_id()), (None, Some(id)));
    let new_id = detector.read_or_create_id().unwrap();
    assert_ne!(new_id, id);
    assert_eq!(RollbackDetector::open(&test.home).read_original_id(), Some(new_id));
}

/// The files equal those of a snapshot of `data/` that is restored into a rebuilt home.
#[test]
#[should_panic(expected = "known issue doc-09")]
fn the_latest_data_in_a_rebuilt_home_needs_no_confirmation() {
    let test = TestHome::create();
    assert_eq!(test.start_server(), None);
    fs::remove_file(&test.home_path).unwrap();
    assert_eq!(
        test.start_server(),
        None,
        "known issue doc-09: a restart of a quorum stops commits"
    );
}
