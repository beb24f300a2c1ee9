//! A server without its first entries recovers from any damage to its derived files (N2).

use crate::federation::*;
use crate::pruning::prune_history;
use crate::snapshots::{JOINER, join_federation};
use rampart_storage::Disk;
use rampart_types::{Entry, Position, api::DiskLimit};
use rayon::prelude::*;
use std::time::Duration;

/// The prefixes of the files that a server can recompute or fetch.
const DERIVED_PREFIXES: [&str; 13] = [
    "accounts",
    "chunk-",
    "control-state-",
    "head-",
    "ids-",
    "index-manifest",
    "log-base",
    "nodes-",
    "offsets-",
    "snapshot-",
    "states-",
    "table-",
    "tree-",
];

/// The server's state when its files are damaged.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stage {
    /// It has installed a snapshot, and has no stripe table yet.
    Installed,
    /// It has all stripe tables, and no entry before the snapshot.
    HasTables,
    /// It has stored the whole log, and has pruned the oldest segments.
    Pruned,
}

#[derive(Clone, Copy, Debug)]
enum Damage {
    Deletion,
    /// One flipped bit in each 32 bytes.
    Corruption,
}

/// Returns a federation whose [`JOINER`] is in `stage`, and the entries so far.
fn reach_stage(stage: Stage) -> (TestFederation, Vec<Entry>) {
    let (mut federation, entries) = match stage {
        Stage::Pruned => prune_history(4),
        _ => {
            let federation = join_federation();
            let entries = federation.read_log(0);
            (federation, entries)
        }
    };
    if stage == Stage::HasTables {
        federation.set_disk_limit(JOINER, DiskLimit::Bytes(1));
        federation.drop_requests(|_| false);
        federation.wait_for_shards(JOINER);
    }
    // Only the stored Merkle nodes then give the root of the newest snapshot.
    federation.commit_votes(2, 30);
    federation.network.run_for(Duration::from_secs(1));
    (federation, entries)
}

fn damage_files(federation: &TestFederation, prefixes: &[&str], damage: Damage) {
    let disk = &federation.network.servers[JOINER].disk;
    for (name, length) in disk.list_files().unwrap() {
        match damage {
            _ if !prefixes.iter().any(|prefix| name.starts_with(prefix)) => {}
            Damage::Deletion => disk.remove_file(&name).unwrap(),
            Damage::Corruption => {
                (0..length).step_by(32).for_each(|offset| disk.flip_bit(&name, 8 * offset))
            }
        }
    }
    disk.sync_directory().unwrap();
}

/// After one start, the server must keep its shards, execute, encode, and serve every position.
fn check_recovery(stage: Stage, prefixes: &[&str], damage: Damage) {
    let case = format!("{damage:?} of {prefixes:?} in stage {stage:?}");
    let (mut federation, entries) = reach_stage(stage);
    federation.network.stop(JOINER);
    let list_shards = |federation: &TestFederation| {
        let names = federation.network.servers[JOINER].disk.list_files().unwrap().into_keys();
        Vec::from_iter(names.filter(|name| name.starts_with("shard-") && !name.ends_with(".tmp")))
    };
    let shard_names = list_shards(&federation);
    damage_files(&federation, prefixes, damage);
    federation.drop_requests(|_| false);
    federation.network.servers[JOINER].config.disk_limit = Some(DiskLimit::Bytes(1));
    federation.network.start(JOINER);
    federation.set_target(JOINER);
    federation.network.run_for(Duration::from_secs(20));

    let process = federation.network.get_process(JOINER);
    assert!(process.halt_reason.is_none(), "{case}: {:?}", process.halt_reason);
    assert_eq!(process.status.sealing.error, None, "{case}");
    assert!(process.log.get_first_position() > Position(1), "{case}");
    assert_eq!(federation.get_stored_index(JOINER), federation.certificates.len() as u64, "{case}");
    assert!(shard_names.iter().all(|name| list_shards(&federation).contains(name)), "{case}");
    let events = Vec::from_iter(entries.iter().filter_map(Entry::get_event).cloned());
    assert!(federation.commit(&events).is_empty(), "{case}");
    federation.seal_segments(federation.get_sealed_count() + 2);
    federation.wait_for_shards(JOINER);
    let [encoded_size, peer_encoded_size] =
        [JOINER, 0].map(|it| federation.network.get_process(it).status.sealing.encoded_size);
    assert_eq!(encoded_size, peer_encoded_size, "{case}");
    assert!(federation.can_serve_entries(JOINER, &entries), "{case}");
}

fn check_all_stages(prefixes: &[&str], damage: Damage) {
    [Stage::Installed, Stage::HasTables, Stage::Pruned]
        .into_par_iter()
        .for_each(|stage| check_recovery(stage, prefixes, damage));
}

#[test]
fn a_server_recovers_from_corrupt_derived_files_of_each_kind() {
    DERIVED_PREFIXES.par_iter().for_each(|it| check_all_stages(&[it], Damage::Corruption));
}

#[test]
fn a_server_verifies_its_snapshot_without_the_merkle_nodes_of_pruned_stripes() {
    check_all_stages(&["tree-"], Damage::Deletion);
    check_all_stages(&["tree-", "control-state-"], Damage::Deletion);
}

#[test]
fn a_server_without_merkle_nodes_fetches_its_lost_stripe_tables() {
    check_all_stages(&["tree-", "table-"], Damage::Deletion);
}

#[test]
fn a_server_fetches_a_snapshot_if_it_has_lost_all_manifests() {
    check_all_stages(&["snapshot-"], Damage::Deletion);
    check_all_stages(&["snapshot-", "table-"], Damage::Deletion);
}

#[test]
fn a_server_without_a_control_state_fetches_a_snapshot() {
    check_all_stages(&["snapshot-", "control-state-"], Damage::Deletion);
    check_all_stages(&["chunk-", "control-state-"], Damage::Deletion);
}

#[test]
fn a_server_recovers_from_the_loss_of_all_derived_files() {
    check_all_stages(&DERIVED_PREFIXES, Damage::Deletion);
}

/// Its old segments have no certificates, so a replay from position 1 would read them as one block.
#[test]
fn an_archive_with_decoded_segments_replays_from_a_snapshot_and_attaches_them_again() {
    let (mut federation, entries) = crate::pruning::prune_history(4);
    federation.network.servers[3].config.disk_limit =
        Some(rampart_types::api::DiskLimit::Unlimited);
    federation.replace_disk(3);
    let has_whole_log =
        |it: &crate::network::Network| it.get_process(3).log.get_first_position().0 == 1;
    federation.network.run_until(has_whole_log);
    federation.network.servers[3].disk.remove_file("index-manifest").unwrap();
    federation.network.servers[3].disk.sync_directory().unwrap();
    federation.network.restart(3);
    assert!(federation.get_log(3).get_first_position().0 > 500);
    federation.network.run_until(has_whole_log);
    assert_eq!(federation.read_log(3), entries);
}

#[test]
fn a_joiner_that_restarts_between_its_backfill_and_its_first_flush_has_its_peers_segments() {
    let mut federation = TestFederation::start_with_stripes(4, 3, 16);
    federation.seal_segments(20);
    federation.network.servers[3].storage_config = rampart_storage::StorageConfig::default();
    federation.network.start(3);
    federation.wait_for_joiner();
    federation.network.run_until(|it| it.get_process(3).log.get_first_position().0 == 1);
    federation.network.restart(3);
    federation.seal_segments(22);
    federation.wait_for_joiner();
    let [own, expected] = [3, 0].map(|server| {
        let names = federation.network.servers[server].disk.list_files().unwrap().into_keys();
        Vec::from_iter(names.filter(|name| name.starts_with("entries-")))
    });
    assert_eq!(own, expected);
}
