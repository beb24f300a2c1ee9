//! The data of release 0.4.0, which `write_release_0_4_0.py` has written.

mod support;

use rampart_server::Home;
use std::fs;
use support::command::run_rampart;
use support::{TestCluster, probe::Probe, wait_until};

#[test]
fn the_logs_the_shard_store_and_the_export_of_release_0_4_0_open_whole() {
    let mut cluster = TestCluster::extract("release-0.4.0.tar.xz");
    let directory = cluster.get_directory().to_owned();
    let format_url = |name: &str| format!("file://{}", directory.join(name).display());
    let verify_export = || {
        let command =
            format!("storage verify --json --genesis genesis.json {}", format_url("export"));
        run_rampart(&directory, &command).expect_json(0)
    };
    let old_export = verify_export();
    for (index, name) in ["store", "export"].into_iter().enumerate() {
        let home = Home::new(cluster.get_home(index));
        let mut config = home.read_config().unwrap();
        let url = if index == 0 { &mut config.shard_store_url } else { &mut config.export_url };
        *url = Some(format_url(name).parse().unwrap());
        home.write_config(&config).unwrap();
    }

    // Without the other two, each pruned stripe needs the shards in the store.
    let expected = fs::read_to_string(directory.join("entries.jsonl")).unwrap();
    [0, 1].into_iter().for_each(|index| cluster.start_server(index));
    let status = Probe::new(&cluster, 1).fetch_status().body;
    assert!(status.history.first_indexed_position.0 > 1, "{status:?}");
    let (url, count) = (cluster.get_url(1), expected.lines().count());
    let command = format!("tail --json --server {url} --from 1 --count {count}");
    assert_eq!(run_rampart(&directory, &command).expect_success(), expected);

    [2, 3].into_iter().for_each(|index| cluster.start_server(index));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    for index in 0..4 {
        let (url, body) = (cluster.get_url(index), "x".repeat(5000));
        let command =
            format!("submit --server {url} --key account-0.json --kind post --body {body}");
        run_rampart(&directory, &command).expect_success();
        run_rampart(&directory, &format!("audit --home server-{index}")).expect_success();
    }
    assert!(!cluster.read_log(2).contains("joining"), "the member with new keys is no joiner");
    let probe = Probe::new(&cluster, 1);
    wait_until("a further segment is exported", || {
        let history = probe.fetch_status().body.history;
        history.sealed_position.0 > count as u64 && history.unexported_segment_count == 0
    });
    let new_export = verify_export();
    assert!(
        new_export["entry_count"].as_u64() > old_export["entry_count"].as_u64(),
        "{new_export}"
    );
}

#[test]
fn a_joiner_whose_segments_release_0_4_0_has_joined_keeps_its_log() {
    let mut cluster = TestCluster::extract("joiner-0.4.0.tar.xz");
    let expected = fs::read_to_string(cluster.get_directory().join("entries.jsonl")).unwrap();
    let (url, count) = (cluster.get_url(3), expected.lines().count());
    for _ in 0..2 {
        cluster.start_server(3);
        let label = Probe::new(&cluster, 3).fetch_status().label;
        assert!(label.committed_position.0 >= count as u64, "{label:?}");
        let command = format!("tail --json --server {url} --from 1 --count {count}");
        assert_eq!(run_rampart(cluster.get_directory(), &command).expect_success(), expected);
        cluster.kill(3);
    }
    // This joiner could replay its whole log. One that lacks its first entries would start empty.
    let log = cluster.read_log(3);
    assert!(!log.contains("no certificate follows the installed snapshot"), "{log}");
}
