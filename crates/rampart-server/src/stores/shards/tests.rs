mod faults;

use super::*;
use crate::stores::{UploadSettings, ownership::StoreOwner};
use rampart_core::ledger::sealing::{ShardStore, ShardWriter, StoredTable};
use rampart_storage::{FileDisk, remove_temporary_objects};
use rampart_types::fragments::encode_stripe;
use rampart_types::{FederationId, MemberId, Position, Seal, StripeRow, StripeTable};
use std::{fs, path::PathBuf};

const SEALED_COUNT: u64 = 10;

struct TestMember;

impl CertifiedShards for TestMember {
    fn count_sealed_segments(&self) -> Option<u64> {
        Some(SEALED_COUNT)
    }

    fn list_own_indexes(&self) -> Option<Vec<u16>> {
        Some(vec![1, 2])
    }
}

/// A data directory, beside the directories of its stores.
struct Fixture(tempfile::TempDir);

impl Fixture {
    fn new() -> Self {
        Self(tempfile::tempdir().unwrap())
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn start_server(&self, store_name: Option<&str>) -> (ShardLocations, ShardMover) {
        self.start_as("data", build_owner(), store_name)
    }

    fn start_as(
        &self,
        data_name: &str,
        owner: StoreOwner,
        store_name: Option<&str>,
    ) -> (ShardLocations, ShardMover) {
        let spool_directory = self.get_path(data_name);
        fs::create_dir_all(&spool_directory).unwrap();
        let disk = Arc::new(FileDisk::open_unlocked(&spool_directory).unwrap());
        self.start_on(disk, owner, store_name)
    }

    fn start_on(
        &self,
        disk: Arc<dyn Disk>,
        owner: StoreOwner,
        store_name: Option<&str>,
    ) -> (ShardLocations, ShardMover) {
        let locations = ShardLocations::open(disk, Box::new(TestMember)).unwrap();
        let spool_directory = self.0.path().to_owned();
        let url =
            store_name.map(|it| format!("file://{}", self.get_path(it).display()).parse().unwrap());
        let upload = UploadSettings { spool_directory, bytes_per_second: u64::MAX };
        let mover = ShardMover::new(&locations, url, (owner, upload), Arc::default());
        (locations, mover)
    }

    /// Returns a server whose store `first` has two shards.
    fn fill_first_store(&self) -> (ShardLocations, ShardMover) {
        let (shards, mut mover) = self.start_server(Some("first"));
        write_shard(&shards, "shard-0-0", "zero");
        write_shard(&shards, "shard-1-0", "one");
        mover.run_pass().unwrap();
        (shards, mover)
    }

    fn list_shards(&self, directory_name: &str) -> Vec<String> {
        let disk = FileDisk::open_read_only(&self.get_path(directory_name)).unwrap();
        disk.list_files().unwrap().into_keys().filter(|it| it.starts_with(SHARD_PREFIX)).collect()
    }
}

fn build_owner() -> StoreOwner {
    StoreOwner {
        federation_id: FederationId([1; 32]),
        member_id: Some(MemberId([1; 32])),
        purpose: "shards",
    }
}

fn write_shard(shards: &ShardLocations, name: &str, text: &str) {
    let mut writer = shards.create_object(name).unwrap();
    writer.append_bytes(text.as_bytes()).and(writer.commit_object()).unwrap();
}

fn read_shard(shards: &ShardLocations, name: &str) -> Option<String> {
    shards.read_object(name, 0..u64::MAX).unwrap().map(|it| String::from_utf8(it).unwrap())
}

#[track_caller]
fn check_shards(shards: &ShardLocations, expected: [&str; 2]) {
    assert_eq!(shards.list_objects(SHARD_PREFIX).unwrap(), ["shard-0-0", "shard-1-0"]);
    assert_eq!(["shard-0-0", "shard-1-0"].map(|it| read_shard(shards, it).unwrap()), expected);
}

#[track_caller]
fn check_error<T: std::fmt::Debug>(result: io::Result<T>, expected: &str) {
    let message = result.unwrap_err().to_string();
    assert!(message.contains(expected), "{message}");
}

#[test]
fn shards_follow_each_change_of_the_setting() {
    let fixture = Fixture::new();
    fixture.fill_first_store();
    for store_name in [Some("second"), None, Some("first")] {
        let (shards, mut mover) = fixture.start_server(store_name);
        mover.run_pass().unwrap();
        check_shards(&shards, ["zero", "one"]);
        for name in ["data", "first", "second"] {
            let expected_count = if name == store_name.unwrap_or("data") { 2 } else { 0 };
            assert_eq!(fixture.list_shards(name).len(), expected_count, "{name}");
        }
        assert_eq!(shards.0.state.lock().remotes.len(), usize::from(store_name.is_some()));
    }
}

#[test]
fn a_copy_of_the_data_directory_of_another_server_does_not_use_its_store() {
    for store_name in [None, Some("second")] {
        let fixture = Fixture::new();
        fixture.fill_first_store();
        let owner = StoreOwner { member_id: Some(MemberId([2; 32])), ..build_owner() };
        let (shards, mut mover) = fixture.start_as("data", owner, store_name);
        mover.run_pass().unwrap();
        assert_eq!(shards.list_objects(SHARD_PREFIX).unwrap(), [""; 0]);
        assert_eq!(fixture.list_shards("first").len(), 2);
        let (shards, _) = fixture.start_server(None);
        assert_eq!(shards.0.state.lock().remotes.len(), usize::from(store_name.is_some()));
    }
}

#[test]
fn another_url_of_the_same_store_deletes_nothing() {
    let fixture = Fixture::new();
    fixture.fill_first_store();
    std::os::unix::fs::symlink(fixture.get_path("first"), fixture.get_path("link")).unwrap();
    let (shards, mut mover) = fixture.start_server(Some("link"));
    mover.run_pass().unwrap();
    check_shards(&shards, ["zero", "one"]);
    assert_eq!(fixture.list_shards("first").len(), 2);
}

#[test]
fn a_return_to_an_older_copy_of_the_store_keeps_the_newer_shards() {
    let fixture = Fixture::new();
    fixture.fill_first_store();
    fs::create_dir(fixture.get_path("copy")).unwrap();
    for entry in fs::read_dir(fixture.get_path("first")).unwrap().map(Result::unwrap) {
        fs::copy(entry.path(), fixture.get_path("copy").join(entry.file_name())).unwrap();
    }
    let (shards, mut mover) = fixture.start_server(Some("copy"));
    write_shard(&shards, "shard-2-0", "two");
    mover.run_pass().unwrap();
    let (shards, mut mover) = fixture.start_server(Some("first"));
    mover.run_pass().unwrap();
    assert_eq!(read_shard(&shards, "shard-2-0").as_deref(), Some("two"));
    assert_eq!(["first", "copy"].map(|it| fixture.list_shards(it).len()), [3, 3]);
}

#[test]
fn a_wrong_setting_leaves_all_shards_readable() {
    let fixture = Fixture::new();
    fixture.fill_first_store();
    for (store_name, expected) in [("missing/shards", "No such file"), ("data", "other contents")] {
        let (shards, mut mover) = fixture.start_server(Some(store_name));
        write_shard(&shards, "shard-1-0", "newer");
        check_error(mover.run_pass(), expected);
        check_shards(&shards, ["zero", "newer"]);
        assert_eq!(read_shard(&shards, "shard-2-0"), None);
    }
}

#[test]
fn the_store_of_another_owner_is_refused_and_unchanged() {
    let fixture = Fixture::new();
    let (original, _) = fixture.fill_first_store();
    for (owner, expected) in [
        (
            StoreOwner { member_id: Some(MemberId([2; 32])), ..build_owner() },
            "another server (member-0101",
        ),
        (
            StoreOwner { federation_id: FederationId([2; 32]), ..build_owner() },
            "another federation",
        ),
        (StoreOwner { purpose: "export", ..build_owner() }, "another purpose (shards)"),
    ] {
        let (shards, mut mover) = fixture.start_as("other-data", owner, Some("first"));
        write_shard(&shards, "shard-0-0", "other");
        check_error(mover.run_pass(), expected);
        assert_eq!(read_shard(&shards, "shard-1-0"), None);
        check_shards(&original, ["zero", "one"]);
    }
}

#[test]
fn an_empty_mount_point_is_an_error_and_gets_no_shard() {
    let fixture = Fixture::new();
    let running = fixture.fill_first_store();
    fs::rename(fixture.get_path("first"), fixture.get_path("volume")).unwrap();
    fs::create_dir(fixture.get_path("first")).unwrap();
    let mut servers = [running, fixture.start_server(Some("first"))];
    for (shards, mover) in &mut servers {
        write_shard(shards, "shard-1-0", "newer");
        check_error(mover.run_pass(), "not mounted");
        check_error(shards.read_object("shard-0-0", 0..1), "not mounted");
        check_error(shards.remove_object("shard-0-0"), "not mounted");
    }
    // This also fails unless the mount point is empty.
    fs::rename(fixture.get_path("volume"), fixture.get_path("first")).unwrap();
    let [_, (shards, mut mover)] = servers;
    mover.run_pass().unwrap();
    check_shards(&shards, ["zero", "newer"]);
}

#[test]
fn a_server_without_its_data_directory_finds_its_shards() {
    let fixture = Fixture::new();
    fixture.fill_first_store();
    fs::remove_dir_all(fixture.get_path("data")).unwrap();
    let (shards, mut mover) = fixture.start_server(Some("first"));
    mover.run_pass().unwrap();
    check_shards(&shards, ["zero", "one"]);
}

/// Each case is the files that a crash leaves while `first` has an older copy.
#[test]
fn the_newest_copy_wins_after_a_crash_at_any_step_and_any_change_of_the_setting() {
    let cases: [&[(&str, &str)]; 5] = [
        &[("data/shard-1-0", "newest")],
        &[("data/shard-1-0.moving", "newest")],
        &[("data/shard-1-0", "newest"), ("data/shard-1-0.moving", "newer")],
        &[("data/shard-1-0.moving", "newest"), ("first/shard-1-0.0.tmp", "new")],
        &[("data/shard-1-0.moving", "newest"), ("first/shard-1-0", "newest")],
    ];
    for (files, store_name) in
        cases.iter().flat_map(|it| [Some("first"), Some("second"), None].map(|name| (it, name)))
    {
        let fixture = Fixture::new();
        fixture.fill_first_store();
        files.iter().for_each(|(name, text)| fs::write(fixture.get_path(name), text).unwrap());
        let (shards, mut mover) = fixture.start_server(store_name);
        mover.run_pass().unwrap();
        check_shards(&shards, ["zero", "newest"]);
        let all_names =
            ["data", "first"].into_iter().chain(store_name.filter(|it| *it == "second"));
        assert_eq!(all_names.flat_map(|it| fixture.list_shards(it)).count(), 2, "{files:?}");
    }
}

#[test]
fn reads_and_removals_beside_the_mover_see_the_last_write() {
    let fixture = Fixture::new();
    let (shards, mut mover) = fixture.fill_first_store();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for version in (0..150).map(|it| it.to_string()) {
                write_shard(&shards, "shard-1-0", &version);
                (0..10).for_each(|_| check_shards(&shards, ["zero", &version]));
                if version.ends_with('0') {
                    shards.remove_object("shard-1-0").unwrap();
                    assert_eq!(read_shard(&shards, "shard-1-0"), None);
                }
            }
        });
        while !writer.is_finished() {
            mover.run_pass().unwrap();
        }
    });
}

fn build_shard_store(shards: impl ObjectStore + 'static) -> ShardStore {
    let shards = Arc::new(shards);
    ShardStore { shards: shards.clone(), tables: shards }
}

fn start_writer(store: &ShardStore, indexes: &[u16]) -> ShardWriter {
    store.extend_shard(7, Position(0), indexes).unwrap()
}

fn read_indexes(store: &ShardStore) -> Vec<u16> {
    store.read_indexes(7, Position(0)).unwrap().unwrap()
}

impl Fixture {
    fn open_data_disk(&self) -> Arc<FileDisk> {
        Arc::new(FileDisk::open_unlocked(&self.get_path("data")).unwrap())
    }

    fn start_import(&self) -> ShardStore {
        build_shard_store(ShardLocations::open_beside_server(self.open_data_disk()).unwrap())
    }
}

#[test]
fn a_slow_writer_drops_no_index_that_another_has_added() {
    for is_moved in [false, true] {
        let fixture = Fixture::new();
        let (shards, mut mover) = fixture.fill_first_store();
        let (server, import) = (build_shard_store(shards), fixture.start_import());
        let slow_writers = [&server, &import].map(|store| start_writer(store, &[1, 2]));
        start_writer(&server, &[1, 2, 3]).commit_shard().unwrap();
        if is_moved {
            mover.run_pass().unwrap();
        }
        for writer in slow_writers {
            check_error(writer.commit_shard(), "has added fragment index 3 to shard-7-0");
        }
        assert_eq!(read_indexes(&server), [1, 2, 3]);
    }
}

#[test]
fn a_shard_replaces_the_stored_one_unless_it_has_fewer_of_the_own_indexes() {
    let cases: [(&[u16], &[u16]); 4] = [
        (&[4, 5], &[1, 2, 3]),
        (&[2, 4], &[1, 2, 3]),
        (&[1, 2], &[1, 2]),
        (&[1, 2, 4], &[1, 2, 4]),
    ];
    for (local_indexes, expected) in cases {
        let fixture = Fixture::new();
        let (shards, mut mover) = fixture.fill_first_store();
        start_writer(&build_shard_store(shards), &[1, 2, 3]).commit_shard().unwrap();
        mover.run_pass().unwrap();
        fs::remove_file(fixture.get_path("data/stores")).unwrap();
        let (shards, mut mover) = fixture.start_server(Some("first"));
        let server = build_shard_store(shards.clone());
        start_writer(&server, local_indexes).commit_shard().unwrap();
        assert!(shards.has_unlisted_location());
        mover.run_pass().unwrap();
        assert!(!shards.has_unlisted_location() && fixture.list_shards("data").is_empty());
        assert_eq!(read_indexes(&server), expected);
    }
}

#[test]
fn a_rebuild_drops_only_the_indexes_that_it_has_read() {
    let fixture = Fixture::new();
    let server = build_shard_store(fixture.fill_first_store().0);
    let start_rebuild = || server.create_shard(7, Position(0), |it| it[1..].to_vec()).unwrap();
    start_writer(&server, &[1, 2, 3]).commit_shard().unwrap();
    start_rebuild().commit_shard().unwrap();
    assert_eq!(read_indexes(&server), [2, 3]);
    let rebuild = start_rebuild();
    start_writer(&fixture.start_import(), &[2047]).commit_shard().unwrap();
    check_error(rebuild.commit_shard(), "fragment index 2047");
    assert_eq!(read_indexes(&server), [2, 3, 2047]);
}

#[test]
fn simultaneous_commits_keep_every_committed_index() {
    let fixture = Fixture::new();
    let server = build_shard_store(fixture.fill_first_store().0);
    let directory = build_shard_store(DirectoryStore(fixture.open_data_disk()));
    std::thread::scope(|scope| {
        for (first_index, store) in (0..).zip([&server, &server, &directory, &directory]) {
            scope.spawn(move || {
                for index in (first_index..40).step_by(4) {
                    while let Err(error) = start_writer(store, &[index]).commit_shard() {
                        assert_eq!(error.kind(), io::ErrorKind::AlreadyExists);
                    }
                }
            });
        }
    });
    assert_eq!(read_indexes(&server), Vec::from_iter(0..40));
}

#[test]
fn an_import_does_not_commit_the_incomplete_shard_of_a_restarted_server() {
    let fixture = Fixture::new();
    let server = build_shard_store(fixture.fill_first_store().0);
    start_writer(&server, &[1]).commit_shard().unwrap();
    let import_writer = start_writer(&fixture.start_import(), &[2]);
    remove_temporary_objects(&*fixture.open_data_disk(), &[SHARD_PREFIX]).unwrap();
    let _incomplete_writer = start_writer(&server, &[3]);
    check_error(import_writer.commit_shard(), "cannot rename");
    assert_eq!(read_indexes(&server), [1]);
}

#[test]
fn the_zeros_of_a_lost_stripe_do_not_replace_fragments_that_an_import_has_added() {
    let fixture = Fixture::new();
    let server = build_shard_store(fixture.fill_first_store().0);
    let (fragment_root, fragments) = encode_stripe(b"entries", &[1, 2]);
    let row = StripeRow { subtree_root: Default::default(), fragment_root, byte_count: 7 };
    let table = StripeTable { previous_frontier: Default::default(), rows: vec![row] };
    let [mut first_repair, mut second_repair] = [(); 2].map(|()| start_writer(&server, &[1, 2]));
    first_repair.append_lost_stripe(&table, 0).and(first_repair.commit_shard()).unwrap();
    let mut import = start_writer(&fixture.start_import(), &[1, 2]);
    import.append_stripe(&fragments).and(import.commit_shard()).unwrap();
    second_repair.append_lost_stripe(&table, 0).unwrap();
    check_error(second_repair.commit_shard(), "has added stripe 0 to shard-7-0");
}

/// Commits a shard of two stripes and its table, with zeros for each stripe that `is_lost`.
fn write_stripes(store: &ShardStore, is_lost: [bool; 2]) -> StoredTable {
    let (fragment_root, fragments) = encode_stripe(b"entries", &[1, 2]);
    let row = StripeRow { subtree_root: Default::default(), fragment_root, byte_count: 7 };
    let table = StripeTable { previous_frontier: Default::default(), rows: vec![row; 2] };
    let mut writer = start_writer(store, &[1, 2]);
    for (row_index, is_lost) in is_lost.into_iter().enumerate() {
        match is_lost {
            true => writer.append_lost_stripe(&table, row_index).unwrap(),
            false => writer.append_stripe(&fragments).unwrap(),
        }
    }
    let seal = Seal {
        segment_index: 7,
        first_position: Position(1),
        last_position: Position(2),
        generation: Position(0),
        table_digest: Default::default(),
        manifest_digest: Default::default(),
    };
    let stored = StoredTable { seal, table };
    store.write_table(&stored).and(writer.commit_shard()).unwrap();
    stored
}

#[test]
fn the_zeros_of_a_lost_stripe_do_not_replace_fragments_in_a_store_that_returns() {
    let cases = [
        ([false, false], [true, false], [false, false]),
        ([true, false], [false, true], [true, false]),
        ([true, true], [false, true], [false, true]),
    ];
    for (stored_losses, local_losses, expected) in cases {
        for store_name in [Some("first"), Some("second"), None] {
            let fixture = Fixture::new();
            let (shards, mut mover) = fixture.fill_first_store();
            write_stripes(&build_shard_store(shards), stored_losses);
            mover.run_pass().unwrap();
            let directory = build_shard_store(DirectoryStore(fixture.open_data_disk()));
            let stored = write_stripes(&directory, local_losses);
            let (shards, mut mover) = fixture.start_server(store_name);
            mover.run_pass().and_then(|()| mover.run_pass()).unwrap();
            let shard = build_shard_store(shards).open_shard(&stored).unwrap().unwrap();
            let losses =
                Vec::from_iter(shard.read_stripes(0..2).unwrap().iter().map(Option::is_none));
            assert_eq!(losses, expected, "{store_name:?}");
            assert_eq!(fixture.list_shards(store_name.unwrap_or("data")).len(), 3);
        }
    }
}
