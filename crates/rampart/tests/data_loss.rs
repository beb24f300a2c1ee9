//! Real servers keep the data that cannot be replaced.

mod support;

use rampart_server::Home;
use std::{fs, path::PathBuf};
use support::{TestCluster, command::run_rampart, wait_until};

const ALL_SERVERS: [usize; 4] = [0, 1, 2, 3];
const SEGMENT_NAME: &str = "entries-00000000000000000001";

fn get_data_path(cluster: &TestCluster, server: usize, name: &str) -> PathBuf {
    Home::new(cluster.get_home(server)).get_data_directory().join(name)
}

fn find_text(cluster: &TestCluster, server: usize, text: &str) -> Option<usize> {
    let bytes = fs::read(get_data_path(cluster, server, SEGMENT_NAME)).unwrap();
    bytes.windows(text.len()).position(|window| window == text.as_bytes())
}

fn replace_text(cluster: &TestCluster, server: usize, old_text: &str, new_text: &str) {
    let path = get_data_path(cluster, server, SEGMENT_NAME);
    let (mut bytes, offset) =
        (fs::read(&path).unwrap(), find_text(cluster, server, old_text).unwrap());
    bytes[offset..][..new_text.len()].copy_from_slice(new_text.as_bytes());
    fs::write(path, bytes).unwrap();
}

/// Saves the bodies `body-0` to `body-4` in separate commits, and kills all servers.
fn create_stopped_cluster() -> TestCluster {
    let mut cluster = TestCluster::start(4, 1);
    let (directory, url) = (cluster.get_directory(), cluster.get_url(0));
    run_rampart(directory, "keygen --output key.json --test-account 0").expect_success();
    for index in 0..5 {
        let arguments =
            format!("submit --server {url} --key key.json --kind vote --body body-{index}");
        run_rampart(directory, &arguments).expect_success();
    }
    // A write-ahead log that starts at the first round would let a server recompute every entry.
    for server in ALL_SERVERS {
        wait_until("the first group commit is overwritten", || {
            let bytes = fs::read(get_data_path(&cluster, server, "wal-0")).unwrap();
            bytes.get(9..17) != Some(&1u64.to_le_bytes())
                && find_text(&cluster, server, "body-4").is_some()
        });
    }
    ALL_SERVERS.into_iter().for_each(|server| cluster.kill(server));
    cluster
}

fn restart_and_audit(cluster: &mut TestCluster) {
    ALL_SERVERS.into_iter().for_each(|server| cluster.restart(server));
    cluster.wait_until_current(&ALL_SERVERS);
    for server in ALL_SERVERS {
        let result =
            run_rampart(cluster.get_directory(), &format!("audit --home server-{server} --json"));
        assert_eq!(result.expect_json(0)["entry_count"], 5);
    }
}

#[test]
fn damage_to_a_different_entry_on_every_server_is_repaired() {
    let mut cluster = create_stopped_cluster();
    for server in ALL_SERVERS {
        replace_text(&cluster, server, &format!("body-{server}"), "damage");
    }
    restart_and_audit(&mut cluster);
}

#[test]
fn damage_to_one_entry_on_all_servers_deletes_nothing() {
    let mut cluster = create_stopped_cluster();
    let foreign_paths = ["notes.tmp", "index-backup"].map(|name| get_data_path(&cluster, 0, name));
    foreign_paths.iter().for_each(|path| fs::write(path, "text").unwrap());
    for server in ALL_SERVERS {
        replace_text(&cluster, server, "body-1", "damage");
        cluster.restart(server);
    }
    for server in ALL_SERVERS {
        let arguments = format!("status --server {}", cluster.get_url(server));
        wait_until("the server answers", || {
            run_rampart(cluster.get_directory(), &arguments).exit_code == Some(0)
        });
    }
    assert!(foreign_paths.iter().all(|path| path.exists()));
    assert!(ALL_SERVERS.iter().all(|server| find_text(&cluster, *server, "body-4").is_some()));
    // One copy of the body, as from a backup, then suffices.
    cluster.kill(2);
    replace_text(&cluster, 2, "damage", "body-1");
    restart_and_audit(&mut cluster);
}

#[test]
fn day_proofs_survive_wiping_each_server_and_the_loss_of_every_copy() {
    let mut cluster = TestCluster::start_with(4, |spec| spec.parameters.day_min_duration_ms = 200);
    let read_proofs = |cluster: &TestCluster, server| -> Option<Vec<_>> {
        (0..3)
            .map(|day| fs::read(get_data_path(cluster, server, &format!("day-proof-{day}"))).ok())
            .collect()
    };
    wait_until("three proofs are stored", || read_proofs(&cluster, 0).is_some());
    let expected = read_proofs(&cluster, 0);
    let has_all_proofs = |cluster: &TestCluster| {
        ALL_SERVERS.iter().all(|server| read_proofs(cluster, *server) == expected)
    };
    for server in ALL_SERVERS {
        cluster.wipe(server);
        cluster.restart(server);
        cluster.wait_until_current(&[server]);
    }
    wait_until("the proofs are fetched", || has_all_proofs(&cluster));
    for server in ALL_SERVERS {
        cluster.kill(server);
        fs::remove_file(get_data_path(&cluster, server, "day-proof-1")).unwrap();
    }
    ALL_SERVERS.into_iter().for_each(|server| cluster.restart(server));
    wait_until("the proof is recomputed", || has_all_proofs(&cluster));
}
