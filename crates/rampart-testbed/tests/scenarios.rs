//! Runs each file in `scenarios/` on real processes.

#[path = "../../rampart/tests/support/cores.rs"]
mod cores;

use std::{path::PathBuf, process::Command};

fn get_scenario_directory() -> PathBuf {
    PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("../../scenarios")
}

fn run_scenario(name: &str) {
    cores::reserve_cores();
    let output = Command::new(env!("CARGO_BIN_EXE_rampart-testbed"))
        .arg("scenario")
        .arg(get_scenario_directory().join(name).with_extension("toml"))
        .output()
        .unwrap();
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    assert!(output.status.success(), "{stdout}\n{stderr}");
}

#[test]
#[cfg(target_os = "linux")]
fn emulated_links_name_the_missing_permission() {
    // The limit belongs to the new user namespace.
    let script = r#"echo 0 > /proc/sys/user/max_user_namespaces && exec "$0" scenario "$1""#;
    let output = Command::new("unshare")
        .args(["--map-root-user", "sh", "-c", script, env!("CARGO_BIN_EXE_rampart-testbed")])
        .arg(get_scenario_directory().join("lossy-links.toml"))
        .output()
        .unwrap();
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert_eq!(output.status.code(), Some(1));
    assert!(stderr.contains("need permission to create user namespaces"), "{stderr}");
}

macro_rules! define_scenario_tests {
    ($($(#[$attribute:meta])* $test:ident: $name:literal,)*) => {
        $(
            #[test]
            $(#[$attribute])*
            fn $test() {
                run_scenario($name);
            }
        )*

        #[test]
        fn every_scenario_file_has_a_test() {
            for entry in std::fs::read_dir(get_scenario_directory()).unwrap() {
                let path = entry.unwrap().path();
                assert!([$($name),*].iter().any(|name| path.file_stem().unwrap() == *name), "{path:?}");
            }
        }
    };
}

define_scenario_tests! {
    rolling_restart_reassigns_nothing: "rolling-restart",
    quorum_of_5_continues_without_f_and_pauses_without_more: "quorum-of-5",
    quorum_of_6_continues_without_f_and_pauses_without_more: "quorum-of-6",
    quorum_of_8_continues_without_f_and_pauses_without_more: "quorum-of-8",
    quorum_of_9_continues_without_f_and_pauses_without_more: "quorum-of-9",
    neither_half_of_six_commits: "split-in-halves",
    wiped_server_rejoins: "wiped-disk",
    wiped_server_waits_for_peers: "wiped-disk-isolated",
    restored_server_rejoins: "restored-disk",
    restored_server_waits_for_peers: "restored-disk-isolated",
    corrupted_files_are_repaired: "corrupted-disk",
    damaged_logs_of_more_than_f_servers_are_repaired: "damaged-logs",
    large_events_survive_disk_faults: "large-events",
    twin_process_is_named: "twin-process",
    torn_tail_loses_nothing_saved: "torn-tail",
    forged_headers_in_torn_tails_are_no_lost_disks: "forged-tail",
    paused_relays_do_not_ban_a_busy_origin: "paused-relays",
    repeated_kills_leave_servers_in_agreement: "repeated-kills",
    full_disk_halts_until_restart: "full-disk",
    slow_link_and_withheld_batches_stall_nobody: "slow-link",
    frozen_servers_recover: "frozen-servers",
    server_short_of_cpu_time_follows_until_a_quorum_needs_it: "follower",
    memory_levels_off_with_a_slow_link: "slow-link-memory",
    memory_levels_off_with_a_frozen_server: "frozen-server-memory",
    one_way_link_recovers: "one-way-link",
    lossy_links_keep_committing: "lossy-links",
    distant_server_is_not_censored: "distant-server",
    liars_censor_no_busy_server: "censorship",
    absent_server_resumes_catch_up: "long-absence",
    server_catches_up_over_saturated_uplinks: "saturated-uplinks",
    batches_for_few_servers_stall_nobody: "partial-batches",
    vertex_attacks_that_start_under_load_stall_nobody: "vertex-attacks",
    a_silent_source_with_a_long_round_trip_pauses_no_commit: "late-pong",
    fast_liars_cannot_shorten_days: "fast-liars",
}
