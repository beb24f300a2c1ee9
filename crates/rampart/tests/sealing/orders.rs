//! An order for a pruned body, which only shards and exports still hold (E5).

use crate::stores::{has_exported_body, list_objects, restart_with, save_post, wait_for_export};
use crate::support::{
    TestCluster, command::run_rampart, mirror::TestMirror, probe::Probe, wait_until,
};
use crate::{REPLAY_WINDOW, fetch_body, register_accounts};
use rampart_server::stores::HistorySource;
use rampart_server::{Config, Home};
use rampart_types::Position;
use rampart_types::api::DiskLimit;
use rampart_types::crypto::AccountSigner;

pub fn start_cluster_with_policy() -> TestCluster {
    TestCluster::start_with(4, |spec| {
        let parameters = &mut spec.parameters;
        (parameters.segment_bytes, parameters.stripe_entry_count) = (8 << 10, 32);
        parameters.replay_window = REPLAY_WINDOW / 2;
        parameters.erasure_keys = vec![AccountSigner::for_test_account(5000).get_account_key()];
        parameters.erasure_grace_days = Some(0);
    })
}

#[test]
fn a_member_that_starts_without_its_shard_store_serves_a_new_generation() {
    let mut cluster = start_cluster_with_policy();
    let directory = cluster.get_directory().to_owned();
    let format_url = |name: &str| format!("file://{}/{name}", directory.display());
    // An archive could supply the replaced generation until it has rewritten the segment.
    for server in 0..4 {
        restart_with(&mut cluster, server, |config| {
            config.max_disk_bytes = Some(DiskLimit::Bytes(1));
            config.shard_store_url = (server == 3).then(|| format_url("shards"));
        });
    }
    let position = save_post(&cluster);
    register_accounts(&cluster, 10..2600);
    for probe in (0..4).map(|server| Probe::new(&cluster, server)) {
        wait_until("the position is pruned", || {
            probe.fetch_status().body.history.first_indexed_position > position
        });
    }
    cluster.kill(3);
    std::fs::rename(directory.join("shards"), directory.join("unmounted")).unwrap();
    cluster.start_server(3);
    register_accounts(&cluster, 2600..2800);
    let url = cluster.get_url(0);
    let arguments = format!("erasure approve --server {url} --key key.json --position {position}");
    run_rampart(&directory, &arguments).expect_success();
    wait_until("the peers have deleted the replaced generation", || {
        (0..3).all(|it| {
            list_objects(&format_url(&format!("server-{it}/data")), "shard-0-0").is_empty()
        })
    });
    assert_eq!(Probe::new(&cluster, 3).fetch_http_status("/v1/entries?from=1"), 200);
}

#[test]
fn a_pruned_body_leaves_shards_and_exports_and_an_old_export_does_not_return_it() {
    let mut cluster = start_cluster_with_policy();
    let directory = cluster.get_directory().to_owned();
    let format_url = |name: &str| format!("file://{}/{name}", directory.display());
    let configure = |cluster: &mut TestCluster, server, export_url| {
        let (home, max_disk_bytes) =
            (Home::new(cluster.get_home(server)), Some(DiskLimit::Bytes(1)));
        home.write_config(&Config { max_disk_bytes, export_url, ..home.read_config().unwrap() })
            .unwrap();
        cluster.restart(server);
    };
    let [export_url, old_export_url] = ["export", "old-export"].map(format_url);
    for (server, url) in
        [Some(&export_url), Some(&old_export_url), None, None].into_iter().enumerate()
    {
        configure(&mut cluster, server, url.cloned());
    }
    cluster.wait_until_current(&[0, 1, 2, 3]);
    let wait_for_pruning = |cluster: &TestCluster, position| {
        wait_until("all members prune the position", || {
            (0..4).all(|it| {
                Probe::new(cluster, it).fetch_status().body.history.first_indexed_position
                    > position
            })
        })
    };
    let position = save_post(&cluster);
    register_accounts(&cluster, 10..2600);
    wait_for_pruning(&cluster, position);
    wait_for_export(&old_export_url, position);
    configure(&mut cluster, 1, None);
    assert_eq!(has_exported_body(&cluster, &export_url, position), Some(true));

    let arguments = format!(
        "erasure approve --json --server {} --key key.json --position {position}",
        cluster.get_url(0)
    );
    let order_position =
        run_rampart(&directory, &arguments).expect_json(0)["position"].as_u64().unwrap();
    let list_shards =
        |server: usize| list_objects(&format_url(&format!("server-{server}/data")), "shard-0-");
    wait_until("only the new generation is left", || {
        (0..4).all(|server| matches!(&list_shards(server)[..], [name] if name != "shard-0-0"))
            && has_exported_body(&cluster, &export_url, position) == Some(false)
    });
    // The receipt of the order comes from the shards too.
    register_accounts(&cluster, 2600..5200);
    wait_for_pruning(&cluster, Position(order_position + 10));
    let mirror = TestMirror::start(&cluster, &cluster.get_urls());
    mirror.wait_for_state("current");
    for url in [cluster.get_url(2), mirror.url.clone()] {
        let arguments = format!("tail --json --server {url} --from {position} --count 1");
        assert_eq!(run_rampart(&directory, &arguments).expect_json(0)["body_status"], "erased");
        assert!(!fetch_body(&url, "/v1/entries?from=1").contains("68656c6c6f"));
        let entries =
            HistorySource::open(&url, &cluster.federation).unwrap().read_entries(position).unwrap();
        assert!(entries[0].is_stub());
    }

    cluster.kill(3);
    let shard_path = cluster.get_home(3).join("data").join(&list_shards(3)[0]);
    let expected = std::fs::read(&shard_path).unwrap();
    std::fs::remove_file(&shard_path).unwrap();
    assert_eq!(has_exported_body(&cluster, &old_export_url, position), Some(true));
    run_rampart(
        &directory,
        &format!("storage import {old_export_url} --home server-3 --segment 0"),
    )
    .expect_success();
    assert!(list_shards(3).len() == 1 && std::fs::read(&shard_path).unwrap() == expected);
    wait_for_export(
        &export_url,
        Probe::new(&cluster, 2).fetch_status().body.history.first_indexed_position,
    );
    let arguments = format!("audit --json --home server-3 --history {export_url}");
    let report = run_rampart(&directory, &arguments).expect_json(0);
    assert_eq!(
        [&report["first_position"], &report["erased_body_count"], &report["withheld_body_count"]],
        [1, 1, 0]
    );
}

#[test]
fn a_mirror_serves_a_pruned_stub_only_while_both_upstreams_lack_that_body() {
    let cluster = start_cluster_with_policy();
    let directory = cluster.get_directory();
    let mut mirror = TestMirror::start(&cluster, &cluster.get_urls()[..2]);
    let (home, max_disk_bytes) =
        (Home::new(directory.join(&mirror.home)), Some(DiskLimit::Bytes(1)));
    home.write_config(&Config { max_disk_bytes, ..home.read_config().unwrap() }).unwrap();
    mirror.restart();
    let [first, second, shared] = [5000, 5001, 5002].map(|account| {
        let arguments = format!("keygen --output {account}.key --test-account {account}");
        run_rampart(directory, &arguments).expect_success();
        let options = format!("--server {} --key {account}.key", cluster.get_url(0));
        let arguments = format!("submit --json {options} --kind registration --body x");
        run_rampart(directory, &arguments).expect_json(0)["entry"]["position"].as_u64().unwrap()
    });
    assert!(shared <= 32, "position {shared} is beyond the first stripe");
    register_accounts(&cluster, 10..2600);
    mirror.wait_for_status("prunes", |it| {
        it["history"]["first_indexed_position"].as_u64() > Some(32)
    });
    let run_erase = |server: usize, options: String| {
        run_rampart(directory, &format!("erase --home server-{server} {options}")).expect_success()
    };
    run_erase(0, format!("--position {first} --position {shared}"));
    run_erase(1, format!("--position {second} --position {shared}"));
    let is_stub = |position: u64| {
        let page = fetch_body(&mirror.url, &format!("/v1/entries?from={position}&limit=1"));
        assert!(page.contains("\"body\":"), "{page}");
        page.contains("\"body\":null")
    };
    assert_eq!([first, second, shared].map(is_stub), [false, false, true]);
    run_erase(1, format!("--position {shared} --undo"));
    wait_until("the mirror serves the restored body", || !is_stub(shared));
}

#[test]
fn a_mirror_fetches_the_table_of_a_new_generation_for_the_mirrors_that_join_from_it() {
    let cluster = start_cluster_with_policy();
    let upstream = TestMirror::start(&cluster, &cluster.get_urls());
    let position = save_post(&cluster);
    register_accounts(&cluster, 10..2600);
    upstream.wait_for_status("has the seals", |it| {
        it["history"]["sealed_position"].as_u64() > Some(2000)
    });
    let url = cluster.get_url(0);
    let arguments = format!("erasure approve --server {url} --key key.json --position {position}");
    run_rampart(cluster.get_directory(), &arguments).expect_success();
    let data_url = format!("file://{}/{}/data", cluster.get_directory().display(), upstream.home);
    wait_until("the mirror has the table of the new generation", || {
        list_objects(&data_url, "table-0-").iter().any(|name| name != "table-0-0")
    });
}
