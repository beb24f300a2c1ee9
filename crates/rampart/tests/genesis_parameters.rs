//! The options that set genesis parameters, and the files of genesis version 1.

mod support;

use rampart::cluster::Cluster;
use rampart_server::Home;
use std::path::Path;
use support::command::{RunningCommand, run_rampart};
use tempfile::TempDir;

#[test]
fn cluster_up_sets_parameters_and_config_keys_and_refuses_different_ones() {
    support::cores::reserve_cores();
    let directory = TempDir::new().unwrap();
    let up = "cluster up --servers 1 --dir dev --parameter segment_bytes=65536 \
              --parameter stripe_entry_count=16 --config round_interval_ms=100";
    let mut command = RunningCommand::start(directory.path(), up);
    command.wait_for_output("Ctrl-C");
    let cluster = Cluster::read(&directory.path().join("dev")).unwrap();
    let federation = cluster.load_federation().unwrap();
    let parameters = federation.get_parameters();
    assert_eq!((parameters.segment_bytes, parameters.stripe_entry_count), (65_536, 16));
    assert_eq!(federation.genesis.version, 2);
    let config = Home::new(&cluster.servers[0].home).read_config().unwrap();
    assert_eq!(config.round_interval_ms, Some(100));

    let run_up = |options| run_rampart(directory.path(), &format!("{up} --detach{options}"));
    run_up("").expect_success();
    run_up(" --parameter gc_depth=20").expect_failure(1, "--parameter gc_depth = 40, not 20");
    run_up(" --config colour=1").expect_failure(1, "has no --config colour");
}

#[test]
fn cluster_up_names_an_invalid_setting_and_creates_nothing() {
    let directory = TempDir::new().unwrap();
    for (option, exit_code, cause) in [
        ("--parameter segment_bytes", 2, "expected KEY=VALUE"),
        ("--parameter colour=1", 1, "unknown field `colour`"),
        ("--parameter segment_bytes=large", 1, "segment_bytes"),
        ("--parameter segment_bytes=1", 1, "segment_bytes is 1; expected 1024 to"),
        ("--parameter stripe_entry_count=12", 1, "expected a power of two"),
        ("--parameter min_member_count=2", 1, "min_member_count is 2; expected 1 to 1"),
        ("--parameter stripe_entry_count=1", 1, "expected at least 128"),
        ("--parameter replay_window=1", 1, "would expire before they are ordered"),
        ("--day-iterations 9007199254740991", 1, "no proposal can end a day"),
        ("--config colour=1", 1, "colour"),
        ("--config max_disk_bytes=80", 1, "without a unit"),
    ] {
        let up = format!("cluster up --servers 1 --dir dev {option}");
        run_rampart(directory.path(), &up).expect_failure(exit_code, cause);
        assert!(!directory.path().join("dev/genesis.json").exists());
    }
}

/// Release 0.3.0 wrote the fixture and printed the expected IDs.
#[test]
fn ceremony_of_version_1_keeps_its_plan_id_and_federation_id() {
    let fixtures = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/fixtures");
    let status =
        run_rampart(&fixtures, "genesis status --dir ceremony-version-1 --json").expect_json(0);
    assert_eq!(
        [&status["plan_id"], &status["federation_id"]],
        [
            "6a8aa4ac0d0cd1c528ca94a20ec4e59de9bc8a9e15d19b4c6e333679cfe86ca8",
            "4d679dcdafca6d29e1521a29cfcc7cf83159ff534bd6e121c7925b420e52a3d8"
        ]
    );
}

#[test]
fn plan_and_deal_refuse_parameters_that_stop_days_or_sealing() {
    let directory = TempDir::new().unwrap();
    let run_command = |arguments: &str| run_rampart(directory.path(), arguments);
    run_command("init --home ada --name ada --address 127.0.0.1:1").expect_success();
    let plan = "genesis plan --dir ceremony ada/descriptor.json --day-iterations 12345";
    for (parameter, cause) in [
        ("day_iterations=9007199254740991", "no proposal can end a day"),
        ("day_min_duration_ms=100", "expected at least 1000"),
        ("stripe_entry_count=1", "the table of a segment"),
        ("segment_bytes=4096", "the manifest of a snapshot"),
    ] {
        run_command(&format!("{plan} --parameter {parameter}")).expect_failure(1, cause);
        assert!(!directory.path().join("ceremony").exists());
    }
    run_command(plan).expect_success();
    let path = directory.path().join("ceremony/plan.json");
    let text = std::fs::read_to_string(&path).unwrap();
    std::fs::write(path, text.replace(": 12345", ": 9007199254740991")).unwrap();
    run_command("genesis deal --home ada --dir ceremony").expect_failure(1, "the plan is harmful");
}
