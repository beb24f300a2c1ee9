//! The commands on a killed cluster of release 0.3.0, which `write_format_4.py` has written.

mod support;

use rampart_storage::FileDisk;
use serde_json::Value;
use std::{collections::BTreeMap, fs, path::PathBuf};
use support::TestCluster;
use support::command::{CommandResult, RunningCommand, run_rampart};

const ALL_SERVERS: [usize; 4] = [0, 1, 2, 3];

fn extract_cluster() -> TestCluster {
    TestCluster::extract("../../../rampart-migrate/fixtures/format-4.tar.xz")
}

fn run_on_home(cluster: &TestCluster, command: &str, server: usize) -> CommandResult {
    run_rampart(cluster.get_directory(), &format!("{command} --json --home server-{server}"))
}

fn read_json(path: PathBuf) -> Value {
    serde_json::from_slice(&fs::read(path).unwrap()).unwrap()
}

fn read_data_files(cluster: &TestCluster, server: usize) -> BTreeMap<PathBuf, Vec<u8>> {
    let entries = fs::read_dir(cluster.get_home(server).join("data")).unwrap().flatten();
    entries.map(|entry| (entry.path(), fs::read(entry.path()).unwrap())).collect()
}

/// Checks that `result` has the size and the root that release 0.3.0 has audited.
fn expect_whole_log(cluster: &TestCluster, server: usize, result: CommandResult) -> Value {
    let expected = read_json(cluster.get_directory().join(format!("audit-{server}.json")));
    let actual = result.expect_json(0);
    ["entry_count", "log_root"].iter().for_each(|key| assert_eq!(actual[key], expected[key]));
    actual
}

/// Checks that each server has every receipt's entry, and saves a new event.
fn expect_log_continues(cluster: &TestCluster) {
    cluster.wait_until_current(&ALL_SERVERS);
    let directory = cluster.get_directory();
    for (server, url) in cluster.get_urls().iter().enumerate() {
        for file in fs::read_dir(directory.join("receipts")).unwrap() {
            let entry = &read_json(file.unwrap().path())["entry"];
            let command =
                format!("tail --server {url} --from {} --count 1 --json", entry["position"]);
            assert_eq!(&run_rampart(directory, &command).expect_json(0), entry);
        }
        let command = format!("submit --server {url} --key account-0.json --kind post --json");
        assert_eq!(run_rampart(directory, &command).expect_json(0)["entry"]["verdict"], "accepted");
        run_on_home(cluster, "audit", server).expect_success();
    }
}

#[test]
fn the_first_start_migrates_and_continues_without_a_resume() {
    let mut cluster = extract_cluster();
    ALL_SERVERS.into_iter().for_each(|server| cluster.start_server(server));
    expect_log_continues(&cluster);
    assert!(cluster.read_log(0).contains("converting data/ to format 5"));
}

#[test]
fn a_frame_that_is_damaged_on_every_server_is_repaired_after_the_migration() {
    let mut cluster = extract_cluster();
    let logs = ALL_SERVERS.map(|it| cluster.get_home(it).join("data/log-00000000000000000000"));
    for (server, path) in logs.iter().enumerate() {
        let (mut bytes, mut offset) = (fs::read(path).unwrap(), 0);
        // Every server has the positions 45 to 64 in one frame.
        let (payload_offset, table_offset) = loop {
            let (last_position, entry_count, length): (u64, u32, u32) =
                borsh::from_slice(&bytes[offset + 17..offset + 33]).unwrap();
            let payload_offset = offset + 57;
            offset = payload_offset + length as usize;
            if (last_position, entry_count) == (64, 20) {
                break (payload_offset, offset - 2 * entry_count as usize);
            }
        };
        // A signature, a day and a verdict.
        for (index, field_offset) in [(server, 80), (server + 4, 0), (server + 8, 4)] {
            let entry_offset = u16::from_le_bytes(bytes[table_offset..].as_chunks().0[index]);
            bytes[payload_offset + usize::from(entry_offset) + field_offset] ^= 1;
        }
        fs::write(path, bytes).unwrap();
    }
    ALL_SERVERS.into_iter().for_each(|server| cluster.start_server(server));
    expect_log_continues(&cluster);
}

#[test]
fn cluster_up_migrates_and_continues() {
    let cluster = extract_cluster();
    let _command = RunningCommand::start(cluster.get_directory(), "cluster up --dir .");
    expect_log_continues(&cluster);
}

#[test]
fn a_resume_migrates_and_keeps_every_receipt() {
    let mut cluster = extract_cluster();
    for (step, server_count) in [("export", 4), ("plan", 1), ("sign", 4), ("finish", 4)] {
        for server in 0..server_count {
            run_on_home(&cluster, &format!("resume {step} --dir resume"), server).expect_success();
        }
    }
    ALL_SERVERS.into_iter().for_each(|server| cluster.start_server(server));
    expect_log_continues(&cluster);
}

#[test]
fn audit_and_check_read_an_old_directory_without_changing_it() {
    let cluster = extract_cluster();
    let files = read_data_files(&cluster, 1);
    let report = expect_whole_log(&cluster, 1, run_on_home(&cluster, "audit", 1));
    assert_eq!((&report["day_count"], &report["recomputed_day_count"]), (&8.into(), &0.into()));
    let report = expect_whole_log(&cluster, 1, run_on_home(&cluster, "migrate --check", 1));
    assert_eq!(report["format_version"], 4);
    assert!(read_data_files(&cluster, 1) == files);

    let path = cluster.get_home(1).join("data/log-00000000000000000000");
    fs::write(&path, &files[&path][..20_000]).unwrap();
    for command in ["audit", "migrate --check"] {
        run_on_home(&cluster, command, 1).expect_failure(1, "but was stored up to commit");
    }
    assert_eq!(run_on_home(&cluster, "migrate", 1).expect_json(0)["is_damaged"], true);
}

#[test]
fn migrate_beside_a_running_server_changes_none_of_its_files() {
    let cluster = extract_cluster();
    let lock = FileDisk::open(&cluster.get_home(0).join("data")).unwrap();
    let old_files = read_data_files(&cluster, 0);
    let count_new_bytes = || {
        let mut files = read_data_files(&cluster, 0);
        assert!(old_files.iter().all(|(path, bytes)| files.remove(path).as_ref() == Some(bytes)));
        files.values().map(Vec::len).sum::<usize>()
    };
    let run_migration = || expect_whole_log(&cluster, 0, run_on_home(&cluster, "migrate", 0));
    assert_eq!(run_migration()["format_version"], 4);
    assert!(count_new_bytes() > 0);
    run_on_home(&cluster, "migrate --cancel", 0).expect_success();
    assert_eq!(count_new_bytes(), 0);
    assert_eq!(run_migration()["format_version"], 4);

    drop(lock);
    assert_eq!(run_migration()["format_version"], 5);
    for command in ["migrate", "migrate --check", "migrate --cancel"] {
        assert_eq!(run_on_home(&cluster, command, 0).expect_json(0)["format_version"], 5);
    }
    expect_whole_log(&cluster, 0, run_on_home(&cluster, "audit", 0));
}

#[test]
fn peers_fill_the_gap_before_migrated_detached_blocks() {
    let mut cluster = extract_cluster();
    let data_directory = cluster.get_home(2).join("data");
    fs::remove_dir_all(&data_directory).unwrap();
    fs::rename(cluster.get_directory().join("detached-data"), data_directory).unwrap();
    ALL_SERVERS.into_iter().for_each(|server| cluster.start_server(server));
    expect_log_continues(&cluster);
}

#[test]
fn logs_that_are_all_damaged_in_different_blocks_are_repaired_after_the_migration() {
    let mut cluster = extract_cluster();
    for server in ALL_SERVERS {
        let entry =
            &read_json(cluster.get_directory().join(format!("receipts/0-{server}.json")))["entry"];
        let nonce = u64::from_str_radix(entry["event"]["nonce"].as_str().unwrap(), 16).unwrap();
        let path = cluster.get_home(server).join("data/log-00000000000000000000");
        let mut bytes = fs::read(&path).unwrap();
        let offset = bytes.windows(8).position(|window| window == nonce.to_be_bytes()).unwrap();
        bytes[offset] ^= 1;
        fs::write(path, bytes).unwrap();
        cluster.start_server(server);
    }
    expect_log_continues(&cluster);
}
