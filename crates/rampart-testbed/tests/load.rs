//! `bench` and `hosts` on real processes.

mod support;

use rampart::cluster::Cluster;
use rampart_testbed::cluster::history::{Record, read_history};
use rampart_testbed::cluster::load::Clock;
use rampart_testbed::cluster::report::INFINITE_LATENCY_MS;
use rampart_types::api::Receipt;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use std::{
    process::{Child, Stdio},
    time::{Duration, Instant},
};
use support::{TestHosts, assert_success};

#[track_caller]
fn assert_all_saved(report: &Value) {
    assert!(report["saved_count"].as_u64().unwrap() > 0, "{report}");
    assert_eq!(report["saved_count"], report["offered_count"], "{report}");
    assert_eq!(report["violation_count"], 0);
    assert!(report["latency_ms"]["max"].as_u64().unwrap() < INFINITE_LATENCY_MS);
}

fn start_loads(hosts: &TestHosts, options: &str) -> [Child; 2] {
    let start_seconds = Clock::get_unix_ms() as f64 / 1e3 + 1.0;
    [0, 1].map(|index| {
        let arguments = format!("hosts load --dir host-{index} --start-at {start_seconds} --history load-{index} {options}");
        hosts.build_command(&arguments).stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap()
    })
}

fn wait_for_receipts(hosts: &TestHosts) {
    let started_at = Instant::now();
    let has_receipts = |name| {
        let history = read_history(&hosts.get_path(name)).unwrap_or_default();
        history.records.iter().any(|record| matches!(record, Record::Saved(_)))
    };
    while !["load-0", "load-1"].into_iter().all(has_receipts) {
        assert!(started_at.elapsed() < Duration::from_secs(90), "no receipt was recorded");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn bench_reports_costs_replays_a_trace_and_fails_over() {
    let hosts = TestHosts::start(1, 100);
    let report = hosts.get_report("bench --dir host-0 --rate 400 --seconds 4");
    assert_all_saved(&report);
    for name in [
        "mean_vertex_bytes",
        "received_bytes_per_event_byte",
        "cpu_cores_per_server",
        "max_resident_mib",
        "rounds_per_second",
    ] {
        assert!(report[name].as_f64().unwrap() > 0.0, "{name}");
    }
    assert_eq!(report["time_series"].as_array().unwrap().len(), 4);

    // The largest bodies at one instant need several requests. Accounts from 100 are unknown.
    let format_line = |index: usize| {
        let kind = ["vote", "post", "moderation", "registration", "post"][index % 5];
        format!(
            r#"{{"send_offset_ms":0,"server_index":3,"account_index":{index},"kind":"{kind}","body_size_bytes":16384}}"#
        ) + "\n"
    };
    std::fs::write(hosts.get_path("trace"), (0..120).map(format_line).collect::<String>()).unwrap();
    hosts.run_command("hosts stop --dir host-0 --servers 3 --signal kill");
    let report = hosts.get_report("bench --dir host-0 --trace trace");
    assert_all_saved(&report);
    assert_eq!(report["failover_count"], 120);
    assert_eq!(report["absent_servers"], serde_json::json!([3]));
}

#[test]
fn a_signal_ends_bench_and_its_receipts_hold_only_unaltered_and_in_their_log() {
    let hosts = TestHosts::start(1, 100);
    let mut command = hosts
        .build_command("bench --dir host-0 --rate 200 --seconds 3600 --json --receipts receipts");
    let bench = command.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let read_receipts = || std::fs::read_to_string(hosts.get_path("receipts")).unwrap_or_default();
    let started_at = Instant::now();
    while read_receipts().lines().count() < 100 && started_at.elapsed() < Duration::from_secs(90) {
        std::thread::sleep(Duration::from_millis(20));
    }
    kill_process(Pid::from_child(&bench), Signal::USR1).unwrap();
    let report: Value =
        serde_json::from_str(&assert_success(bench.wait_with_output().unwrap())).unwrap();
    assert_all_saved(&report);

    let url = &Cluster::read(&hosts.get_path("host-0")).unwrap().servers[0].api_url;
    let verify = format!("verify-receipts --genesis host-0/genesis.json --server {url}");
    let summary: Value =
        serde_json::from_str(&hosts.run_command(&format!("{verify} receipts"))).unwrap();
    assert_eq!(summary["receipted_entry_count"], report["saved_count"]);
    let mut receipt = Receipt::from_json(read_receipts().lines().last().unwrap()).unwrap();
    receipt.proof[0].0[0] ^= 1;
    std::fs::write(hosts.get_path("altered"), serde_json::to_vec(&receipt).unwrap()).unwrap();
    hosts.assert_failure(&format!("{verify} altered"), "does not verify");
    hosts.prepare_hosts(100);
    hosts.start_servers();
    hosts.assert_failure(&format!("{verify} receipts"), "lacks the receipted entry");
}

#[test]
fn a_public_server_gets_single_events_point_reads_downloads_and_subscribers() {
    let hosts = TestHosts::start(2, 100);
    let url = &Cluster::read(&hosts.get_path("host-0")).unwrap().servers[0].api_url;
    let options =
        format!("--rate 300 --seconds 5 --public-url {url},{url} --history-reader-count 1");
    let loads = start_loads(&hosts, &options);
    loads.into_iter().for_each(|load| _ = assert_success(load.wait_with_output().unwrap()));
    let report = hosts.get_report("hosts report load-0 load-1");
    assert_all_saved(&report);
    for name in ["point_read_count", "history_entry_count", "streamed_entry_count"] {
        assert!(report["reads"][name].as_u64().unwrap() > 0, "{name}");
    }
    for name in ["failed_point_read_count", "failed_page_count", "failed_stream_count"] {
        assert_eq!(report["reads"][name], 0, "{name}");
    }
    let command = format!("bench --dir host-0 {options} --public-server 4");
    hosts.assert_failure(&command, "public_server is 4");
}

#[test]
fn bench_registers_accounts_when_none_are_preloaded() {
    let hosts = TestHosts::start(1, 0);
    assert_all_saved(&hosts.get_report("bench --dir host-0 --rate 200 --seconds 3"));
    hosts.assert_failure("bench --dir host-0 --rate 0 --seconds 1", "rate is 0");
    hosts.assert_failure("bench --dir host-0 --rate 1 --seconds 1 --exclude 4", "out of range");
    hosts.run_command("hosts stop --dir host-0");
    hosts.assert_failure("bench --dir host-0 --rate 1 --seconds 1", "no server answers");
}

#[test]
fn unsigned_events_are_saved_only_by_opaque_servers() {
    let hosts = TestHosts::start(1, 100);
    let command = "bench --dir host-0 --opaque --rate 400 --seconds 2 --json-period 20";
    hosts.assert_failure(command, "invalid_signature");

    hosts.prepare_hosts(100);
    hosts.run_command("hosts start --dir host-0 --opaque --wait-seconds 90");
    assert_all_saved(&hosts.get_report(command));
    hosts.assert_failure(&format!("{command} --vote-body-bytes 1"), "cannot be used with");
}

#[test]
fn histories_of_two_hosts_merge_and_a_crash_must_be_declared() {
    let hosts = TestHosts::start(2, 100);
    let loads = start_loads(
        &hosts,
        "--rate 300 --seconds 4 --busiest-fraction 0.7 --max-host-rate 160 --event-timeout-ms 15000",
    );
    wait_for_receipts(&hosts);
    hosts.run_command("hosts stop --dir host-1 --servers 3 --signal kill");
    loads.into_iter().for_each(|load| _ = assert_success(load.wait_with_output().unwrap()));
    let report = hosts.get_report("hosts report load-0 load-1 --crashed 3");
    assert_all_saved(&report);
    assert!((1000..1400).contains(&report["offered_count"].as_u64().unwrap()));
    let window =
        hosts.get_report("hosts report load-0 load-1 --crashed 3 --from-second 1 --to-second 3");
    assert_eq!(
        window["time_series"].as_array().unwrap()[..],
        report["time_series"].as_array().unwrap()[1..3]
    );
    hosts.assert_failure("hosts report load-0 load-1", "server 3");
    hosts.assert_failure("hosts report load-0", "never observed");
}

#[test]
fn joiners_replace_a_running_and_a_stopped_founder_under_load() {
    let hosts = TestHosts::start_with_joiners(2, 100, "1,3");
    hosts.run_command("hosts stop --dir host-1 --servers 3 --signal kill");
    let run_loads = |options: &str| {
        let loads = start_loads(&hosts, &format!("--rate 300 --exclude 3 {options}"));
        loads.into_iter().for_each(|load| _ = assert_success(load.wait_with_output().unwrap()));
    };
    run_loads("--seconds 1 --event-timeout-ms 3000 --retry-timeout-ms 500");
    hosts.assert_failure("hosts report load-0 load-1 --exclude 3", "server 4");
    hosts.assert_failure("hosts change-members --dir host-0 --proposer 1", "--proposer is 1");

    (0..2)
        .for_each(|index| std::fs::remove_file(hosts.get_path(&format!("load-{index}"))).unwrap());
    std::thread::scope(|scope| {
        for index in 0..2 {
            let hosts = &hosts;
            scope.spawn(move || {
                wait_for_receipts(hosts);
                hosts.run_command(&format!(
                    "hosts change-members --dir host-{index} --wait-seconds 60"
                ));
            });
        }
        run_loads("--seconds 15 --observation-timeout-ms 5000");
    });
    let report = hosts.get_report("hosts report load-0 load-1 --exclude 3");
    assert_all_saved(&report);
    assert_eq!(report["switches"][0]["configuration_number"], 1, "{report}");
    assert!(report["last_join_time_ms"].as_i64() >= report["switches"][0]["time_ms"].as_i64());
    assert_eq!(report["absent_servers"], serde_json::json!([1, 4, 5]));
}

#[test]
fn receipts_of_killed_recorders_hold_after_a_restart_but_not_after_data_loss() {
    let hosts = TestHosts::start(2, 100);
    let loads = start_loads(&hosts, "--rate 300 --seconds 120");
    wait_for_receipts(&hosts);
    for (index, mut load) in loads.into_iter().enumerate() {
        load.kill().and_then(|()| load.wait()).unwrap();
        hosts.run_command(&format!("hosts stop --dir host-{index} --signal kill"));
    }
    hosts.assert_failure("hosts report load-0 load-1", "P1");

    hosts.start_servers();
    hosts.run_command("hosts verify --dir host-0 --history load-0 --output verify-0");
    hosts.run_command("hosts verify --dir host-1 --history load-1 --output verify-1 --tail-only");
    let report = hosts.get_report("hosts report load-0 load-1 verify-0 verify-1");
    assert_eq!(report["interrupted_history_count"], 2);

    hosts.prepare_hosts(100);
    hosts.start_servers();
    hosts.assert_failure(
        "hosts verify --dir host-0 --history load-0 --output lost --servers 0 --wait-seconds 3",
        "a receipt does not hold",
    );
}
