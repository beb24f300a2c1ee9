//! A member that has lost its shards, or cannot reach them.

use crate::orders::start_cluster_with_policy;
use crate::stores::{list_objects, restart_with, save_post};
use crate::support::{TestCluster, command::run_rampart, probe::Probe, wait_until};
use crate::{register_accounts, start_cluster, wait_for_seals};
use rampart_server::{Config, Home};
use rampart_types::Position;
use rampart_types::api::{CauseCode, DiskLimit, ServerState};

fn format_url(cluster: &TestCluster, name: &str) -> String {
    format!("file://{}/{name}", cluster.get_directory().display())
}

fn set_history_rate(cluster: &TestCluster, server: usize, history_bytes_per_second: Option<u64>) {
    let home = Home::new(cluster.get_home(server));
    home.write_config(&Config { history_bytes_per_second, ..home.read_config().unwrap() }).unwrap();
}

#[test]
fn a_wiped_member_votes_but_is_not_ready_until_it_has_its_shards() {
    let mut cluster = start_cluster_with_policy();
    for server in 0..4 {
        restart_with(&mut cluster, server, |it| it.max_disk_bytes = Some(DiskLimit::Bytes(1)));
    }
    register_accounts(&cluster, 0..2600);
    let probes = [0, 1, 2, 3].map(|server| Probe::new(&cluster, server));
    wait_until("all members prune", || {
        probes.iter().all(|it| it.fetch_status().body.history.first_indexed_position > Position(1))
    });
    // A member that joins at an earlier snapshot would encode segment 20 itself.
    probes.iter().for_each(|probe| wait_for_seals(probe, 21));
    cluster.wipe(3);
    set_history_rate(&cluster, 3, Some(10_000));
    cluster.start_server(3);
    probes[3].wait_for_cause(CauseCode::AwaitingShards);
    // The slow repair has not reached this shard, and now cannot end.
    let blocked_path = cluster.get_home(3).join("data/shard-20-0");
    std::fs::create_dir(&blocked_path).unwrap();
    wait_until("every member counts the missing shards", || {
        probes.iter().map(|it| it.fetch_status().body.membership).all(|membership| {
            (membership.absent_member_count, membership.fault_margin) == (Some(0), Some(0))
        })
    });
    assert_eq!(probes[3].fetch_status().label.state, ServerState::CatchingUp);
    assert_eq!(probes[3].fetch_http_status("/readyz"), 503);

    // Commits and seals now need its vertices and its records.
    cluster.kill(2);
    let sealed_count = probes[0].fetch_status().body.history.sealed_segment_count;
    register_accounts(&cluster, 2600..3000);
    wait_for_seals(&probes[0], sealed_count + 2);
    assert_eq!(probes[3].fetch_http_status("/readyz"), 503);

    std::fs::remove_dir(blocked_path).unwrap();
    set_history_rate(&cluster, 3, None);
    cluster.restart(3);
    cluster.wait_until_current(&[3]);
    let names = list_objects(&format_url(&cluster, "server-3/data"), "shard-");
    assert!((0..sealed_count).all(|it| names.contains(&format!("shard-{it}-0"))), "{names:?}");
    cluster.start_server(2);
    wait_until("the margin is restored", || {
        probes[0].fetch_status().body.membership.fault_margin == Some(1)
    });
}

#[test]
fn a_member_with_a_replaced_store_is_ready_only_while_its_peers_leave_slack() {
    let mut cluster = start_cluster_with_policy();
    let (url, directory) = (format_url(&cluster, "shards"), cluster.get_directory().join("shards"));
    let enable_pruning = |config: &mut Config| config.max_disk_bytes = Some(DiskLimit::Bytes(1));
    restart_with(&mut cluster, 0, |config| {
        enable_pruning(config);
        config.shard_store_url = Some(url.clone());
    });
    register_accounts(&cluster, 0..2600);
    let probes = [0, 1].map(|server| Probe::new(&cluster, server));
    let has_pruned = |it: &Probe| it.fetch_status().body.history.first_indexed_position.0 > 1;
    // The status shows pruning before it is durable. The deletion of the segment's file follows that.
    let first_segment_path = cluster.get_home(0).join(format!("data/entries-{:020}", 1));
    wait_until("the first segment is pruned and its shard has moved", || {
        has_pruned(&probes[0])
            && !first_segment_path.exists()
            && list_objects(&format_url(&cluster, "server-0/data"), "shard-0-").is_empty()
    });
    cluster.kill(0);
    std::fs::remove_dir_all(&directory).and_then(|()| std::fs::create_dir(&directory)).unwrap();
    cluster.start_server(0);
    cluster.wait_until_current(&[0]);

    restart_with(&mut cluster, 1, enable_pruning);
    wait_until("only two members store all entries", || has_pruned(&probes[1]));
    probes[0].wait_for_cause(CauseCode::AwaitingShards);
    assert_eq!(probes[0].fetch_http_status("/readyz"), 503);

    cluster.kill(0);
    std::fs::remove_file(cluster.get_home(0).join("data/stores")).unwrap();
    cluster.start_server(0);
    cluster.wait_until_current(&[0]);
    wait_until("the shard is restored", || !list_objects(&url, "shard-0-").is_empty());
}

#[test]
fn a_member_that_restarts_without_its_store_keeps_sealing() {
    let mut cluster = start_cluster();
    let (url, directory) = (format_url(&cluster, "shards"), cluster.get_directory().to_owned());
    restart_with(&mut cluster, 0, |config| config.shard_store_url = Some(url.clone()));
    register_accounts(&cluster, 0..500);
    wait_until("a shard has moved", || !list_objects(&url, "shard-").is_empty());
    cluster.kill(0);
    std::fs::rename(directory.join("shards"), directory.join("unmounted")).unwrap();
    cluster.start_server(0);
    cluster.wait_until_current(&[0]);
    cluster.kill(3);
    register_accounts(&cluster, 500..2000);
    wait_for_seals(&Probe::new(&cluster, 0), 6);
}

#[test]
fn a_wiped_member_deletes_the_replaced_generation_in_its_store() {
    let mut cluster = start_cluster_with_policy();
    let (url, directory) = (format_url(&cluster, "shards"), cluster.get_directory().to_owned());
    restart_with(&mut cluster, 3, |config| config.shard_store_url = Some(url.clone()));
    let position = save_post(&cluster);
    register_accounts(&cluster, 10..300);
    wait_until("the shard has moved", || !list_objects(&url, "shard-0-0").is_empty());
    cluster.wipe(3);
    let server = cluster.get_url(0);
    let arguments =
        format!("erasure approve --server {server} --key key.json --position {position}");
    run_rampart(&directory, &arguments).expect_success();
    register_accounts(&cluster, 300..2600);
    // The store appears only after the server has joined.
    std::fs::rename(directory.join("shards"), directory.join("unmounted")).unwrap();
    std::fs::write(directory.join("shards"), "").unwrap();
    cluster.start_server(3);
    cluster.wait_until_current(&[3]);
    wait_until("the new generation is restored", || {
        !list_objects(&format_url(&cluster, "server-3/data"), "shard-0-").is_empty()
    });
    std::fs::remove_file(directory.join("shards")).unwrap();
    std::fs::rename(directory.join("unmounted"), directory.join("shards")).unwrap();
    wait_until(
        "the store has only the new generation",
        || matches!(&list_objects(&url, "shard-0-")[..], [name] if name != "shard-0-0"),
    );
}

#[test]
fn a_silent_store_delays_no_old_read_that_peers_can_serve() {
    let mut cluster = start_cluster_with_policy();
    let url = format_url(&cluster, "shards");
    restart_with(&mut cluster, 0, |config| {
        (config.max_disk_bytes, config.shard_store_url) = (Some(DiskLimit::Bytes(1)), Some(url))
    });
    register_accounts(&cluster, 0..2600);
    let probe = Probe::new(&cluster, 0);
    wait_until("the first segment is pruned and its shard has moved", || {
        probe.fetch_status().body.history.first_indexed_position > Position(1)
            && list_objects(&format_url(&cluster, "server-0/data"), "shard-0-").is_empty()
    });
    // Opening a named pipe blocks.
    let path = cluster.get_directory().join("shards/shard-0-0");
    std::fs::remove_file(&path).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &path, rustix::fs::Mode::RWXU).unwrap();
    assert_eq!(probe.fetch_http_status("/v1/entries?from=1"), 200);
}
