//! A shard, a stripe table, and the parts of a snapshot behind their hashes. A shard may lose
//! fragments, but yields no wrong one.

use crate::{decode_and_reencode, prefix_selector};
use borsh::BorshDeserialize;
use rampart_core::ledger::ObjectStore;
use rampart_core::ledger::sealing::{ShardStore, StoredTable};
use rampart_core::ledger::snapshot::{
    Registration, Snapshot, SnapshotList, SnapshotManifest, SnapshotState, SnapshotStore,
};
use rampart_storage::DirectoryStore;
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_testbed::simulator::{Scenario, Simulation};
use rampart_types::fragments::VerifiedFragments;
use rampart_types::{Committee, DayEnd, Position, Seal, ServerIndex, encode};
use std::sync::{Arc, LazyLock};

const SEGMENT_INDEX: u64 = 2;
const SHARD_NAME: &str = "shard-2-0";

struct Fixture {
    table: StoredTable,
    shard: Vec<u8>,
    snapshots: SnapshotStore,
    snapshot: Snapshot,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let mut scenario = Scenario::new(1, Committee::new(4).unwrap()).with_segments(4096, 16);
    scenario.load.events_per_second = 80.0;
    let mut simulation = Simulation::new(scenario).unwrap();
    simulation
        .run_until("the segment is sealed", |it| it.get_sealed_count() > SEGMENT_INDEX)
        .unwrap();
    let store = simulation.get_shard_store(ServerIndex(0));
    let snapshots = SnapshotStore(store.tables.clone());
    let manifest = snapshots.read_manifest(SEGMENT_INDEX).unwrap().unwrap();
    Fixture {
        table: store.read_table(SEGMENT_INDEX, Position(0)).unwrap().unwrap(),
        shard: store.shards.read_object(SHARD_NAME, 0..u64::MAX).unwrap().unwrap(),
        snapshot: snapshots.read_snapshot(manifest).unwrap().unwrap(),
        snapshots,
    }
});

pub fn check_input(input: &[u8]) -> bool {
    let Fixture { snapshots, snapshot, .. } = &*FIXTURE;
    match input {
        [0, bytes @ ..] => check_shard(bytes),
        [1, bytes @ ..] => decode_and_reencode::<StoredTable>(bytes)
            .map(|it| it.table.previous_frontier.compute_root())
            .is_some(),
        [2, bytes @ ..] => decode_and_reencode::<SnapshotManifest>(bytes)
            .inspect(|it| _ = it.frontier.compute_root())
            .and_then(|it| snapshots.read_snapshot(it).unwrap())
            .is_some_and(|it| has_all_rows(&it)),
        [3, bytes @ ..] => decode_and_reencode::<SnapshotState>(bytes)
            .inspect(|it| _ = it.control_state.get_summary())
            .is_some_and(|state| {
                has_all_rows(&Snapshot { manifest: snapshot.manifest.clone(), state })
            }),
        _ => false,
    }
}

fn has_all_rows(snapshot: &Snapshot) -> bool {
    fn has_rows<T: BorshDeserialize>(snapshot: &Snapshot, list: SnapshotList) -> bool {
        matches!(FIXTURE.snapshots.read_rows::<T>(snapshot, list), Ok(Some(_)))
    }
    has_rows::<Registration>(snapshot, SnapshotList::Registrations)
        & has_rows::<(Position, DayEnd)>(snapshot, SnapshotList::DayEnds)
        & has_rows::<Seal>(snapshot, SnapshotList::Seals)
}

/// Returns the verified fragments of each stripe in `shard`.
fn read_stripes(shard: &[u8]) -> Vec<Option<VerifiedFragments>> {
    let directory = Arc::new(DirectoryStore(Arc::new(MemoryDisk::new())));
    let mut writer = directory.create_object(SHARD_NAME).unwrap();
    writer.append_bytes(shard).and_then(|()| writer.commit_object()).unwrap();
    let store = ShardStore { shards: directory.clone(), tables: directory };
    let Some(reader) = store.open_shard(&FIXTURE.table).unwrap() else { return Vec::new() };
    let stripes = reader.read_stripes(0..FIXTURE.table.table.rows.len()).unwrap();
    assert_eq!(reader.verify_shard().unwrap(), stripes.iter().all(Option::is_some));
    stripes
}

fn check_shard(shard: &[u8]) -> bool {
    static STRIPES: LazyLock<Vec<Option<VerifiedFragments>>> =
        LazyLock::new(|| read_stripes(&FIXTURE.shard));
    let stripes = read_stripes(shard);
    let select_common = |set: &VerifiedFragments, other: &VerifiedFragments| {
        let indexes: Vec<_> = other.iter_indexes().collect();
        set.select_fragments(|index| indexes.binary_search(&index).is_ok())
    };
    for (set, expected) in
        stripes.iter().zip(&*STRIPES).filter_map(|it| it.0.as_ref().zip(it.1.as_ref()))
    {
        assert_eq!(select_common(set, expected), select_common(expected, set));
    }
    !stripes.is_empty() && stripes.iter().all(Option::is_some)
}

pub fn build_seeds() -> Vec<Vec<u8>> {
    let Fixture { table, shard, snapshot, .. } = &*FIXTURE;
    vec![
        prefix_selector(0, shard),
        prefix_selector(1, encode(table)),
        prefix_selector(2, encode(&snapshot.manifest)),
        prefix_selector(3, encode(&snapshot.state)),
    ]
}
