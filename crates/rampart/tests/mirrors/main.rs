//! Mirrors as real processes (M11).

mod faults;
mod proxy;
mod relay;
#[path = "../support/mod.rs"]
mod support;

use rampart::cluster::Cluster;
use rampart_client::ServerClient;
use rampart_types::{EventId, Position, api::ErrorCode};
use serde_json::{Value, json};
use std::{fs, time::Duration};
use support::command::run_rampart;
use support::mirror::{TestMirror, save_event};
use support::{TestCluster, wait_until};

#[test]
fn a_chain_of_mirrors_follows_days_and_a_switch_and_relays_events() {
    let cluster = TestCluster::start_with(4, |spec| {
        spec.test_account_count = 1;
        spec.parameters.day_min_duration_ms = 500;
    });
    let run_command = |arguments: &str| run_rampart(cluster.get_directory(), arguments);
    let first_receipt = save_event(&cluster, &cluster.get_url(0));
    let mut first = TestMirror::start(&cluster, &cluster.get_urls()[..3]);
    let second = TestMirror::start(&cluster, &[first.url.clone()]);
    let status = second.wait_for_state("current");
    assert_eq!((&status["role"], &status["server_index"]), (&json!("mirror"), &Value::Null));
    assert_eq!((&status["member_count"], &status["configuration_number"]), (&json!(4), &json!(0)));
    second.expect_entry(&first_receipt);
    first.expect_entry(&save_event(&cluster, &second.url));

    let proposal = run_command("proposal create --set gc_depth=50 --json --home server-0");
    let id = proposal.expect_json(0)["id"].as_str().unwrap().to_owned();
    for index in 1..3 {
        run_command(&format!("proposal vote {id} yes --home server-{index}")).expect_success();
    }
    second.wait_for_status("has switched", |status| status["configuration_number"] == 1);
    first.restart();
    let receipt = save_event(&cluster, &cluster.get_url(3));
    second.expect_entry(&receipt);
    let day = receipt["entry"]["day"].as_u64();
    second.wait_for_status("has verified the days", |it| it["verified_day"].as_u64() > day);
    let status = second.wait_for_state("current");
    assert_eq!(status["causes"], json!([]));
    drop((first, second.process));
    run_command(&format!("audit --home {}", second.home)).expect_success();
}

#[test]
fn a_mirror_repairs_a_corrupt_entry_from_its_upstream() {
    let cluster = TestCluster::start(1, 1);
    let receipts = [(); 3].map(|()| save_event(&cluster, &cluster.get_url(0)));
    let mut mirror = TestMirror::start(&cluster, &cluster.get_urls());
    mirror.expect_entry(&receipts[2]);
    mirror.process = None;
    let path = cluster.get_directory().join(&mirror.home).join("data/entries-00000000000000000001");
    let mut bytes = fs::read(&path).unwrap();
    let signature = receipts[1]["entry"]["event"]["signature"].clone();
    let signature: rampart_types::Signature = serde_json::from_value(signature).unwrap();
    let offset = bytes.windows(signature.0.len()).position(|it| it == signature.0).unwrap();
    bytes[offset] ^= 1;
    fs::write(&path, bytes).unwrap();
    mirror.restart();
    receipts.iter().for_each(|receipt| mirror.expect_entry(receipt));
}

#[tokio::test]
async fn malformed_messages_are_refused_and_a_mirror_signs_nothing() {
    let cluster = TestCluster::start(1, 0);
    let mirror = TestMirror::start(&cluster, &cluster.get_urls());
    mirror.wait_for_state("current");
    let client = ServerClient::new(&mirror.url).unwrap();
    let get_code =
        |error: rampart_client::ClientError| error.get_refused_reply().unwrap().error.code;
    for (body, expected) in
        [(vec![0xff], ErrorCode::InvalidRequest), (vec![0; 5000], ErrorCode::TooLarge)]
    {
        let result = client.exchange_sync_message(Position(1), Duration::ZERO, body).await;
        assert_eq!(get_code(result.unwrap_err()), expected);
    }
    let result =
        client.get_absence_statement(rampart_types::Position(1), &[EventId([0; 32])]).await;
    assert_eq!(get_code(result.unwrap_err()), ErrorCode::Unavailable);
    let metrics = client.get_metrics().await.unwrap().body;
    assert!(metrics.contains("rampart_role{role=\"mirror\"} 1"), "{metrics}");
    assert!(metrics.contains("rampart_upstream_position{") && !metrics.contains("rampart_round "));
}

#[test]
fn init_refuses_invalid_arguments_and_creates_nothing() {
    let cluster = TestCluster::start(1, 1);
    let directory = cluster.get_directory();
    fs::create_dir(directory.join("other")).unwrap();
    fs::copy(directory.join("genesis.json"), directory.join("other/genesis.json")).unwrap();
    let url = cluster.get_url(0);
    for (arguments, exit_code, cause) in [
        (format!("--upstream {url}"), 2, "--genesis"),
        (format!("--genesis genesis.json --upstream {url} {url}/"), 1, "is repeated"),
        ("--genesis genesis.json --upstream a.example:7101".into(), 1, "expected http://"),
        (format!("--genesis other/genesis.json --upstream {url}"), 1, "--accounts"),
        (
            format!("--genesis genesis.json --configurations genesis.json --upstream {url}"),
            1,
            "it holds this instead: genesis file",
        ),
    ] {
        run_rampart(directory, &format!("init --home mirror {arguments}"))
            .expect_failure(exit_code, cause);
        assert!(!directory.join("mirror").exists());
    }
}

/// Stops the cluster's processes, which are not children of the test.
struct DetachedCluster(tempfile::TempDir);

impl Drop for DetachedCluster {
    fn drop(&mut self) {
        run_rampart(self.0.path(), "cluster down --dir .");
    }
}

#[test]
fn cluster_add_appends_a_mirror_that_restarts_with_the_cluster() {
    support::cores::reserve_cores();
    let cluster = DetachedCluster(tempfile::tempdir().unwrap());
    let run_command = |arguments: &str| run_rampart(cluster.0.path(), arguments);
    run_command("cluster up --servers 1 --dir . --day-iterations 1000 --detach").expect_success();
    let server = run_command("cluster add --dir . --mirror --json").expect_json(0);
    let listed = Cluster::read(cluster.0.path()).unwrap().servers.pop();
    assert_eq!((json!(listed), &server["index"]), (server.clone(), &json!(1)));
    assert_eq!(run_command("cluster down --dir . --json").expect_json(0)["stopped_count"], 2);
    run_command("cluster add --dir . --mirror").expect_failure(1, "no member of the cluster runs");
    run_command("cluster up --dir . --detach").expect_success();
    let command = format!("status --json --server {}", server["api_url"].as_str().unwrap());
    wait_until("the mirror is current", || {
        run_command(&command).expect_json(0)["state"] == "current"
    });
}

#[test]
fn a_mirror_of_a_cluster_outlasts_the_removal_of_its_upstreams() {
    support::cores::reserve_cores();
    let cluster = DetachedCluster(tempfile::tempdir().unwrap());
    let run_command = |arguments: &str| run_rampart(cluster.0.path(), arguments);
    run_command("cluster up --servers 1 --dir . --day-iterations 1000 --detach").expect_success();
    let mirror = run_command("cluster add --dir . --mirror --json").expect_json(0);
    let member = run_command("cluster add --dir . --json").expect_json(0);
    let home = rampart_server::Home::new(mirror["home"].as_str().unwrap());
    let first_config = home.read_config().unwrap();
    run_command("cluster remove --dir . --server 0").expect_success();
    assert_eq!(json!(home.read_config().unwrap().upstreams), json!([member["api_url"]]));
    let command = format!("status --json --server {}", mirror["api_url"].as_str().unwrap());
    assert_eq!(run_command(&command).expect_json(0)["state"], "current");

    // A removal by `rampart proposal` leaves the mirror's configuration as it was.
    run_command("cluster down --dir .").expect_success();
    home.write_config(&first_config).unwrap();
    run_command("cluster up --dir . --detach").expect_success();
    assert_eq!(json!(home.read_config().unwrap().upstreams), json!([member["api_url"]]));
}

#[test]
fn the_end_of_a_foreground_cluster_keeps_and_stops_an_added_server() {
    support::cores::reserve_cores();
    let cluster = DetachedCluster(tempfile::tempdir().unwrap());
    let run_command = |arguments: &str| run_rampart(cluster.0.path(), arguments);
    let arguments = "cluster up --servers 1 --dir . --day-iterations 1000";
    let mut foreground = support::command::RunningCommand::start(cluster.0.path(), arguments);
    foreground.wait_for_output("Press Ctrl-C");
    run_command("cluster add --dir . --mirror").expect_success();
    foreground.send_signal(rustix::process::Signal::INT);
    foreground.wait_for_result().expect_success();
    assert_eq!(Cluster::read(cluster.0.path()).unwrap().servers.len(), 2);
    assert_eq!(run_command("cluster down --dir . --json").expect_json(0)["stopped_count"], 0);
}
