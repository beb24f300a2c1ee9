//! Tests of a server process's states, metrics and stop.

mod support;

use rampart::cluster::{ServerProcess, Signal};
use rampart_types::api::{CauseCode, ServerState};
use std::fs;
use support::{TestCluster, probe::Probe, wait_until};

fn find_process(cluster: &TestCluster, index: usize) -> ServerProcess {
    ServerProcess::find(&cluster.get_home(index)).unwrap().unwrap()
}

#[test]
fn a_healthy_server_reports_metrics_and_stops_without_warnings() {
    let cluster = TestCluster::start(4, 0);
    let probe = Probe::new(&cluster, 0);
    wait_until("all peers are connected", || probe.read_metric("connected_peers") == 3.0);
    wait_until("the free space is known", || probe.fetch_status().body.disk.is_some());
    for name in [
        "round",
        "proposed_vertex_bytes_total",
        "peer_sent_bytes_total",
        "peer_received_messages_total",
        "wal_write_seconds_count",
        "process_cpu_seconds_total",
        "disk_free_bytes",
    ] {
        assert!(probe.read_metric(name) > 0.0, "{name}");
    }
    for (index, signal) in [(0, Signal::TERM), (1, Signal::INT)] {
        find_process(&cluster, index).send_signal(signal).unwrap();
        wait_until("the server has stopped", || cluster.read_log(index).ends_with("stopped\n"));
        let log = cluster.read_log(index);
        // The free space is a property of the test's machine.
        let mut lines = log.lines().filter(|line| !line.contains("low_disk_space"));
        assert!(!lines.any(|line| line.contains("WARN") || line.contains("ERROR")), "{log}");
    }
}

#[test]
fn every_metric_of_the_alert_rules_and_the_grafana_dashboard_is_served() {
    let cluster = TestCluster::start(2, 0);
    let probe = Probe::new(&cluster, 0);
    wait_until("the disk and the members are measured", || {
        let status = probe.fetch_status().body;
        status.disk.is_some() && status.membership.fault_margin.is_some()
    });
    let metrics = probe.fetch_metrics();
    let files = concat!(
        include_str!("../../../packaging/monitoring/alerts.yml"),
        include_str!("../../../packaging/monitoring/grafana.json")
    );
    let words = files.split(|character: char| !character.is_alphanumeric() && character != '_');
    let names = Vec::from_iter(words.filter(|word| word.starts_with("rampart_")));
    assert!(names.len() > 30, "{names:?}");
    for name in names {
        let family = name.trim_end_matches("_total").trim_end_matches("_bucket");
        assert!(metrics.contains(&format!("# TYPE {family} ")), "{name}");
    }
}

#[test]
fn frozen_peers_end_the_quorum_until_they_resume() {
    let mut cluster = TestCluster::start(4, 0);
    cluster.pause(2);
    cluster.pause(3);
    let probe = Probe::new(&cluster, 0);
    probe.wait_for_state(ServerState::NoQuorum);
    let fetch_cause = || probe.wait_for_cause(CauseCode::TooFewPeers);
    wait_until("the cause names the peers", || {
        fetch_cause().message.ends_with("servers: 2 (server-2), 3 (server-3)")
    });
    wait_until("the cause has aged", || fetch_cause().age_ms >= 1000);
    assert_eq!(probe.read_metric(r#"cause{code="too_few_peers"}"#), 1.0);
    wait_until("the cause is logged", || cluster.read_log(0).contains("WARN this server reaches"));
    cluster.resume(2);
    cluster.wait_until_current(&[0, 1, 2]);
    wait_until("its end is logged", || {
        cluster.read_log(0).contains(r#"ended cause="too_few_peers""#)
    });
}

#[test]
fn swapped_peer_addresses_are_a_named_cause() {
    let mut cluster = TestCluster::start(2, 0);
    for index in 0..2 {
        let path = cluster.get_home(index).join("config.toml");
        let mut config: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
        config["peers"].as_array_mut().unwrap().reverse();
        fs::write(path, config.to_string()).unwrap();
        cluster.restart(index);
    }
    let cause = Probe::new(&cluster, 0).wait_for_cause(CauseCode::PeerIdentityMismatch);
    assert!(cause.message.ends_with("peers[1] lacks the key of server 1 (server-1)"), "{cause}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_pause_returns_once_every_thread_has_stopped() {
    const PF_EXITING: u32 = 4;
    let mut cluster = TestCluster::start(1, 0);
    let task_directory = format!("/proc/{}/task", find_process(&cluster, 0).get_pid());
    for _ in 0..100 {
        cluster.pause(0);
        for entry in fs::read_dir(&task_directory).unwrap() {
            // A thread that was exiting at the signal has no state, or that of its exit.
            let Ok(status) = fs::read_to_string(entry.unwrap().path().join("stat")) else {
                continue;
            };
            let fields: Vec<_> = status.rsplit(") ").next().unwrap().split(' ').collect();
            let is_exiting = fields[6].parse::<u32>().unwrap() & PF_EXITING != 0;
            assert!(is_exiting || fields[0].eq_ignore_ascii_case("T"), "{status}");
        }
        cluster.resume(0);
    }
}

#[test]
fn a_sole_server_does_not_start_a_second_log_after_a_disk_loss() {
    let mut cluster = TestCluster::start(1, 0);
    cluster.kill(0);
    fs::remove_dir_all(cluster.get_home(0).join("data")).unwrap();
    cluster.restart(0);
    wait_until("the loss is logged", || cluster.read_log(0).contains("recovering from peers"));
    let probe = Probe::new(&cluster, 0);
    probe.wait_for_state(ServerState::CatchingUp);
    wait_until("the marker is stored", || probe.read_metric("wal_write_seconds_count") > 0.0);
    let status = probe.fetch_status().body;
    assert!(status.is_recovering && !status.is_accepting_events, "{status:?}");
}

#[test]
#[cfg(target_os = "linux")]
fn a_failed_write_halts_the_server_until_a_restart() {
    use rustix::process::{Pid, Resource, Rlimit, prlimit};
    let mut cluster = TestCluster::start(4, 0);
    let pid = Pid::from_raw(find_process(&cluster, 3).get_pid() as i32);
    // The limit leaves room for the messages in the log file, but not for the data files.
    prlimit(pid, Resource::Fsize, Rlimit { current: Some(4096), maximum: Some(4096) }).unwrap();
    let (halted, healthy) = (Probe::new(&cluster, 3), Probe::new(&cluster, 0));
    halted.wait_for_state(ServerState::Halted);
    wait_until("the reason is logged", || cluster.read_log(3).contains("File too large"));

    wait_until("the halted server has left", || healthy.read_metric("connected_peers") == 2.0);
    let commit_index = healthy.read_metric("commit_index");
    wait_until("the others commit", || healthy.read_metric("commit_index") > commit_index + 10.0);
    cluster.restart(3);
    cluster.wait_until_current(&[3]);
}
