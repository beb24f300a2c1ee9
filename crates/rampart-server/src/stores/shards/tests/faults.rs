//! Bad sectors, outages and a small file system.

use super::*;
use rampart_storage::{DiskFile, FaultDisk, FaultInjector};

const PAGE_BYTES: usize = 4096;

/// A directory with a limited size, in which the second page of one file is unreadable.
struct DirectoryFaults {
    total_bytes: u64,
    damaged_name: &'static str,
}

impl FaultInjector for DirectoryFaults {
    fn read_file(
        &self,
        name: &str,
        file: &dyn DiskFile,
        offset: u64,
        length: usize,
    ) -> io::Result<Vec<u8>> {
        let page_index = u64::from(file.get_length()? > PAGE_BYTES as u64);
        let page = page_index * PAGE_BYTES as u64..(page_index + 1) * PAGE_BYTES as u64;
        let has_page = offset < page.end && page.start < offset.saturating_add(length as u64);
        match name == self.damaged_name && has_page {
            true => Err(io::Error::new(io::ErrorKind::InvalidData, "bad sector")),
            false => file.read_at(offset, length),
        }
    }

    fn measure_space(&self, disk: &dyn Disk) -> io::Result<Option<(u64, u64)>> {
        let used_bytes: u64 = disk.list_files()?.values().sum();
        Ok(Some((self.total_bytes.saturating_sub(used_bytes), self.total_bytes)))
    }
}

impl Fixture {
    fn open_faulty_disk(&self, total_bytes: u64, damaged_name: &'static str) -> Arc<dyn Disk> {
        let disk = FileDisk::open_unlocked(&self.get_path("data")).unwrap();
        Arc::new(FaultDisk::new(disk, DirectoryFaults { total_bytes, damaged_name }))
    }

    /// Ends or starts an outage of the store `first`.
    fn set_mounted(&self, is_mounted: bool) {
        let [mounted, unmounted] = ["first", "unmounted"].map(|it| self.get_path(it));
        let result = if is_mounted {
            fs::rename(unmounted, mounted)
        } else {
            fs::rename(mounted, unmounted)
        };
        result.unwrap()
    }
}

#[test]
fn a_bad_sector_reads_as_damage_of_one_page_and_is_not_copied() {
    let fixture = Fixture::new();
    let [page, zeros] = ["x", "\0"].map(|it| it.repeat(PAGE_BYTES));
    write_shard(&fixture.fill_first_store().0, "shard-2-0", &page.repeat(3));
    let disk = fixture.open_faulty_disk(u64::MAX, "shard-2-0.moving");
    let (shards, mut mover) = fixture.start_on(disk, build_owner(), Some("first"));
    check_error(mover.run_pass(), "bad sector");
    assert!(read_shard(&shards, "shard-2-0").unwrap() == [&*page, &zeros, &page].concat());
    assert_eq!(fixture.list_shards("first"), ["shard-0-0", "shard-1-0"]);
}

#[test]
fn an_unreadable_list_of_stores_does_not_stop_the_start() {
    let fixture = Fixture::new();
    fixture.fill_first_store();
    let disk = fixture.open_faulty_disk(u64::MAX, RECORD_FILE_NAME);
    let (shards, mut mover) = fixture.start_on(disk, build_owner(), Some("first"));
    mover.run_pass().unwrap();
    check_shards(&shards, ["zero", "one"]);
}

#[test]
fn neither_the_mover_nor_an_import_uses_the_reserve() {
    const TOTAL_BYTES: u64 = 160_000;
    let (fixture, text) = (Fixture::new(), "x".repeat(6000));
    let (shards, mut mover) = fixture.fill_first_store();
    (2..40).for_each(|index| write_shard(&shards, &format!("shard-{index}-0"), &text));
    mover.run_pass().unwrap();
    let disk = fixture.open_faulty_disk(TOTAL_BYTES, "");
    let (shards, mut mover) = fixture.start_on(disk.clone(), build_owner(), None);
    check_error(mover.run_pass(), "data/ has no room for another shard");
    let (free_bytes, _) = disk.measure_space().unwrap().unwrap();
    assert!((15_000..21_000).contains(&free_bytes), "{free_bytes}");
    assert!((2..40).all(|it| read_shard(&shards, &format!("shard-{it}-0")).unwrap() == text));
    let import = ShardLocations::open_beside_server(disk).unwrap();
    let result = import.create_object("shard-40-0").unwrap().append_bytes(text.as_bytes());
    check_error(result, "data/ has no room for another shard");

    let disk = fixture.open_faulty_disk(2 * TOTAL_BYTES, "");
    fixture.start_on(disk, build_owner(), None).1.run_pass().unwrap();
    assert_eq!(fixture.list_shards("data").len(), 40);
}

#[test]
fn a_removal_finds_an_object_whose_upload_has_failed_after_its_commit() {
    let fixture = Fixture::new();
    let (shards, mut mover) = fixture.fill_first_store();
    write_shard(&shards, "shard-2-0", "two");
    // The upload fails at this directory. The store then shows the object after all.
    let path = fixture.get_path("first/shard-2-0");
    fs::create_dir(&path).unwrap();
    mover.run_pass().unwrap_err();
    fs::remove_dir(&path).and_then(|()| fs::write(&path, "two")).unwrap();
    shards.remove_object("shard-2-0").unwrap();
    assert_eq!(fixture.list_shards("first"), ["shard-0-0", "shard-1-0"]);
}

#[test]
fn an_outage_hides_only_the_shards_of_unsealed_segments_also_after_a_restart() {
    for is_restarted in [false, true] {
        let fixture = Fixture::new();
        let (mut shards, mut mover) = fixture.fill_first_store();
        let store = build_shard_store(shards.clone());
        let extend_shard = |store: &ShardStore, index| {
            store.extend_shard(index, Position(0), &[1, 2])?.commit_shard()
        };
        extend_shard(&store, SEALED_COUNT).and(mover.run_pass()).unwrap();
        let revision = shards.get_revision().unwrap();
        fixture.set_mounted(false);
        if is_restarted {
            (shards, mover) = fixture.start_server(Some("first"));
            mover.run_pass().unwrap_err();
        }
        let store = build_shard_store(shards.clone());
        assert_eq!(store.read_indexes(SEALED_COUNT, Position(0)).unwrap(), None);
        for index in [SEALED_COUNT, SEALED_COUNT + 1] {
            extend_shard(&store, index).unwrap();
            assert_eq!(store.read_indexes(index, Position(0)).unwrap().unwrap(), [1, 2]);
        }
        extend_shard(&store, 0).unwrap_err();
        assert_eq!(shards.get_revision(), None);
        fixture.set_mounted(true);
        mover.run_pass().unwrap();
        assert!(shards.get_revision().is_some_and(|it| is_restarted || it != revision));
        assert_eq!(fixture.list_shards("first").len(), 4);
    }
}

#[test]
fn a_store_is_confirmed_from_its_first_answer_until_its_marker_is_missing() {
    let fixture = Fixture::new();
    fixture.fill_first_store();
    let (shards, mut mover) = fixture.start_server(Some("first"));
    assert!(shards.has_unconfirmed_location());
    mover.run_pass().unwrap();
    let (_, store) = shards.0.find_holders("shard-0-0").remove(0).unwrap();
    shards.0.observe_request::<()>(&store, Err(io::ErrorKind::NotConnected.into())).unwrap_err();
    assert!(shards.get_revision().is_none() && !shards.has_unconfirmed_location());
    for is_mounted in [false, true] {
        fixture.set_mounted(is_mounted);
        assert_eq!(mover.run_pass().is_ok(), is_mounted);
        assert_eq!(shards.has_unconfirmed_location(), !is_mounted);
    }
    fixture.set_mounted(false);
    fs::create_dir_all(fixture.get_path("first")).unwrap();
    for store_name in [Some("first"), Some("second"), None] {
        let (shards, mut mover) = fixture.start_server(store_name);
        mover.run_pass().unwrap_err();
        assert!(shards.has_unconfirmed_location(), "{store_name:?}");
    }
}

#[test]
fn an_idle_mover_notices_a_replaced_disk_before_its_next_pass() {
    let fixture = Fixture::new();
    let (shards, mover) = fixture.fill_first_store();
    fixture.set_mounted(false);
    fs::create_dir_all(fixture.get_path("first")).unwrap();
    mover.wait_for_pass();
    assert!(shards.has_unconfirmed_location() && shards.get_revision().is_none());
}

/// Refuses to read `shard-0-0`, as a bucket does after a rule has archived it.
struct DenyingStore(Arc<dyn ObjectStore>);

impl ObjectStore for DenyingStore {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        match name {
            "shard-0-0" => Err(io::ErrorKind::PermissionDenied.into()),
            _ => self.0.read_object(name, offsets),
        }
    }

    fn create_object(&self, name: &str) -> io::Result<Box<dyn ObjectWriter>> {
        self.0.create_object(name)
    }

    fn remove_object(&self, name: &str) -> io::Result<()> {
        self.0.remove_object(name)
    }

    fn list_objects(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.0.list_objects(prefix)
    }
}

#[test]
fn a_refused_object_blocks_no_other_shard_and_can_be_repaired_but_is_not_lost() {
    let fixture = Fixture::new();
    fixture.fill_first_store();
    // This pass only lists the earlier store.
    fs::write(fixture.get_path("second"), "").unwrap();
    let (shards, mut mover) = fixture.start_server(Some("second"));
    mover.run_pass().unwrap_err();
    fs::remove_file(fixture.get_path("second")).unwrap();
    let mut state = shards.0.state.lock();
    let (store, _) = state.remotes[0].listing.as_mut().unwrap();
    store.objects = Arc::new(DenyingStore(store.objects.clone()));
    drop(state);

    check_error(mover.run_pass(), "permission denied");
    assert_eq!(fixture.list_shards("second"), ["shard-1-0"]);
    assert_eq!(read_shard(&shards, "shard-0-0"), None);
    assert!(shards.has_unlisted_location() && shards.get_revision().is_some());
    write_shard(&shards, "shard-0-0", "zero");
    mover.run_pass().unwrap();
    check_shards(&shards, ["zero", "one"]);
    assert!(!shards.has_unlisted_location());
}

#[test]
fn a_pass_reports_a_refused_object_until_the_store_reads_it_again() {
    let fixture = Fixture::new();
    let (shards, mut mover) = fixture.fill_first_store();
    let replace_objects = |objects| {
        let mut state = shards.0.state.lock();
        std::mem::replace(&mut state.remotes[0].listing.as_mut().unwrap().0.objects, objects)
    };
    let objects = shards.0.find_holders("shard-0-0").remove(0).unwrap().1.objects;
    let objects = replace_objects(Arc::new(DenyingStore(objects)) as Arc<dyn ObjectStore>);
    assert_eq!(read_shard(&shards, "shard-0-0"), None);
    check_error(mover.run_pass(), "cannot read shard-0-0: permission denied");
    assert!(shards.has_unlisted_location());
    replace_objects(objects);
    mover.run_pass().unwrap();
    assert!(!shards.has_unlisted_location());
}
