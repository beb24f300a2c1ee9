//! Federations of release 0.1.0, whose last certificates only clients hold.
//! `fixtures/write_legacy_cluster.py` has written them.

use crate::previous_release::{convert_plan, convert_signer};
use crate::support::{TestCluster, wait_until};
use rampart::cluster::upgrade_cluster;
use rampart_core::protocol::{WalRecord, WalWrite};
use rampart_server::Home;
use rampart_storage::FileDisk;
use rampart_types::Round;
use serde_json::Value;
use std::fs;

fn read_receipts(cluster: &TestCluster) -> Vec<Value> {
    let files = fs::read_dir(cluster.get_directory().join("receipts")).unwrap();
    let mut receipts: Vec<Value> = files
        .map(|file| serde_json::from_slice(&fs::read(file.unwrap().path()).unwrap()).unwrap())
        .collect();
    receipts.sort_by_key(|receipt| receipt["entry"]["position"].as_u64());
    assert_eq!(receipts.len(), 36);
    receipts
}

/// Checks that every server has every receipted entry, and that events and days continue.
fn expect_upgraded(cluster: &TestCluster) {
    cluster.wait_until_current(&[0, 1, 2, 3, 4, 5]);
    let (receipts, new_receipt) = (read_receipts(cluster), cluster.save_vote(0));
    receipts.iter().for_each(|receipt| cluster.expect_entry(0, receipt));
    for index in 0..6 {
        cluster.expect_entry(index, &receipts[35]);
        cluster.expect_entry(index, &new_receipt);
        cluster.run_command(&format!("audit --home server-{index}")).expect_success();
    }
    cluster.run_command("verify --genesis genesis.json receipts/35.json").expect_success();
    let day = new_receipt["entry"]["day"].as_u64();
    wait_until("the day ends", || cluster.fetch_status(0)["day"].as_u64() > day);
}

#[test]
fn cluster_up_upgrades_short_waves_and_keeps_every_receipt() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    let mut command = cluster.start_command("cluster up --dir .");
    command.wait_for_output("Upgraded the cluster");
    expect_upgraded(&cluster);
}

#[test]
fn cluster_up_upgrades_with_more_than_f_short_logs() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    for index in [3, 4] {
        fs::remove_dir_all(cluster.get_home(index).join("data")).unwrap();
    }
    assert!(upgrade_cluster(cluster.get_cluster()).unwrap());
    for index in 0..6 {
        let report =
            cluster.run_command(&format!("audit --json --home server-{index}")).expect_json(0);
        assert!(report["entry_count"].as_u64() >= Some(36), "{report}");
    }
}

#[test]
fn cluster_up_keeps_a_directory_named_upgrade() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    let directory = cluster.get_directory().join("upgrade");
    fs::create_dir(&directory).unwrap();
    let paths = ["notes.txt", "export-0.bin"].map(|name| directory.join(name));
    paths.iter().for_each(|path| fs::write(path, "user data").unwrap());
    assert!(upgrade_cluster(cluster.get_cluster()).unwrap());
    paths.iter().for_each(|path| assert_eq!(fs::read_to_string(path).unwrap(), "user data"));
}

#[test]
fn cluster_up_completes_an_attempt_in_upgrade_and_keeps_its_files() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    cluster.run_steps("export", 0..6);
    cluster.run_steps("plan", [0]);
    cluster.run_steps("sign", 0..6);
    cluster.run_steps("finish", [0]);
    let directory = cluster.get_directory().join("upgrade");
    fs::rename(cluster.get_directory().join("resume"), &directory).unwrap();
    assert!(upgrade_cluster(cluster.get_cluster()).unwrap());
    assert!(directory.join("plan.bin").exists());
    assert!(!upgrade_cluster(cluster.get_cluster()).unwrap());
}

#[test]
fn cluster_up_completes_an_attempt_of_the_previous_release_with_a_short_log() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    cluster.run_steps("export", 0..5);
    cluster.run_steps("plan", [0]);
    fs::remove_dir_all(cluster.get_home(5).join("data")).unwrap();
    cluster.run_steps("sign", 0..5);
    let directory = cluster.get_directory().join("upgrade");
    fs::rename(cluster.get_directory().join("resume"), &directory).unwrap();
    convert_plan(&directory.join("plan.bin"));
    for index in 0..5 {
        convert_signer(&Home::new(cluster.get_home(index)), &directory, index);
    }
    assert!(upgrade_cluster(cluster.get_cluster()).unwrap());
    assert!(!upgrade_cluster(cluster.get_cluster()).unwrap());
    let report = cluster.run_command("audit --json --home server-5").expect_json(0);
    assert!(report["entry_count"].as_u64() >= Some(36), "{report}");
}

#[test]
fn cluster_up_continues_after_it_has_copied_the_first_block_of_an_earlier_attempt() {
    let mut cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    cluster.run_steps("export", 0..6);
    cluster.run_steps("plan", [0]);
    cluster.run_steps("sign", 0..5);
    cluster.run_steps("finish", [0]);
    let directory = cluster.get_directory();
    fs::rename(directory.join("resume"), directory.join("upgrade")).unwrap();
    // The copy succeeds, and every step fails on this home.
    let plan_path = cluster.get_home(5).join("signed-plan.bin");
    std::os::unix::fs::symlink(&plan_path, &plan_path).unwrap();
    upgrade_cluster(cluster.get_cluster()).unwrap_err();
    fs::remove_file(plan_path).unwrap();
    assert!(upgrade_cluster(cluster.get_cluster()).unwrap());
    (0..6).for_each(|index| cluster.start_server(index));
    expect_upgraded(&cluster);
}

#[test]
fn cluster_up_starts_its_upgrade_over_after_disks_are_lost() {
    let mut cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    // `sign` is the first step that writes this file.
    let paths = [4, 5].map(|index| cluster.get_home(index).join("data"));
    paths.iter().for_each(|path| fs::create_dir(path.join("signed-epoch")).unwrap());
    let message = upgrade_cluster(cluster.get_cluster()).unwrap_err().to_string();
    assert!(message.contains("have signed the plan"), "{message}");
    paths.iter().for_each(|path| fs::remove_dir_all(path).unwrap());
    assert!(upgrade_cluster(cluster.get_cluster()).unwrap());
    (0..6).for_each(|index| cluster.start_server(index));
    expect_upgraded(&cluster);
}

#[test]
fn cluster_up_upgrades_after_more_than_16_failed_attempts() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    let paths = [4, 5].map(|index| cluster.get_home(index).join("data/signed-epoch"));
    paths.iter().for_each(|path| fs::create_dir(path).unwrap());
    (0..17).for_each(|_| drop(upgrade_cluster(cluster.get_cluster()).unwrap_err()));
    paths.iter().for_each(|path| fs::remove_dir(path).unwrap());
    assert!(upgrade_cluster(cluster.get_cluster()).unwrap());
}

#[test]
fn cluster_up_does_not_repeat_an_upgrade_that_an_operator_has_completed() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    let plan_path = cluster.get_home(5).join("signed-plan.bin");
    std::os::unix::fs::symlink(&plan_path, &plan_path).unwrap();
    upgrade_cluster(cluster.get_cluster()).unwrap_err();
    fs::remove_file(plan_path).unwrap();
    cluster.run_steps("export", 0..6);
    cluster.run_steps("plan", [0]);
    cluster.run_steps("sign", 0..6);
    cluster.run_steps("finish", 0..6);
    assert!(!upgrade_cluster(cluster.get_cluster()).unwrap());
    assert!(!cluster.get_directory().join(".rampart-upgrade").exists());
}

#[test]
fn cluster_up_completes_an_upgrade_that_only_the_first_server_has_finished() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    cluster.run_steps("export", 0..6);
    cluster.run_steps("plan", [0]);
    cluster.run_steps("sign", 0..6);
    cluster.run_steps("finish", [0]);
    assert!(upgrade_cluster(cluster.get_cluster()).unwrap());
    assert!(!upgrade_cluster(cluster.get_cluster()).unwrap());
}

#[test]
fn cluster_up_refuses_an_upgrade_without_the_logs_of_a_quorum() {
    for has_finished_upgrade in [false, true] {
        let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
        if has_finished_upgrade {
            cluster.run_steps("export", 0..6);
            cluster.run_steps("plan", [0]);
            cluster.run_steps("sign", 0..5);
            cluster.run_steps("finish", 0..5);
        }
        let get_paths = |index| ["data", "volume"].map(|name| cluster.get_home(index).join(name));
        for [data_path, volume_path] in (0..5).map(get_paths) {
            fs::rename(&data_path, volume_path).unwrap();
            fs::create_dir(data_path).unwrap();
        }
        let error = upgrade_cluster(cluster.get_cluster()).unwrap_err().to_string();
        assert!(error.contains("only 1 of 6 homes"), "{error}");
        for [data_path, volume_path] in (0..5).map(get_paths) {
            fs::rename(volume_path, data_path).unwrap();
        }
        assert!(upgrade_cluster(cluster.get_cluster()).unwrap());
    }
}

#[test]
fn cluster_up_refuses_an_upgrade_if_a_quorum_has_logs_but_lost_disks() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    for index in 0..5 {
        for entry in fs::read_dir(cluster.get_home(index).join("data")).unwrap().flatten() {
            if entry.file_name().to_string_lossy().starts_with("wal-") {
                fs::remove_file(entry.path()).unwrap();
            }
        }
    }
    let error = upgrade_cluster(cluster.get_cluster()).unwrap_err().to_string();
    assert!(error.contains("only 1 of 6 homes"), "{error}");
}

#[test]
fn cluster_up_refuses_an_upgrade_if_a_quorum_has_only_just_recovered() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    for home in (0..5).map(|index| Home::new(cluster.get_home(index))) {
        let (secrets, config) = (home.read_secrets().unwrap(), home.read_config().unwrap());
        let storage = home.open_storage(&home.read_federation().unwrap(), &secrets, &config);
        let records = vec![WalRecord::SigningState { floor: Round(10_000), is_recovering: false }];
        storage.unwrap().wal.write(&WalWrite { records, prune_round: None }).unwrap();
    }
    let error = upgrade_cluster(cluster.get_cluster()).unwrap_err().to_string();
    assert!(error.contains("only 1 of 6 homes"), "{error}");
}

#[test]
fn cluster_up_upgrades_if_a_quorum_has_a_corrupt_first_block() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    for index in 0..5 {
        let path = cluster.get_home(index).join("data/log-00000000000000000000");
        let mut bytes = fs::read(&path).unwrap();
        // The range ends inside the first entry, so no block precedes the damage.
        bytes[..2300].fill(0xff);
        fs::write(path, bytes).unwrap();
    }
    assert!(upgrade_cluster(cluster.get_cluster()).unwrap());
}

#[test]
fn cluster_up_ignores_the_upgrade_directory_of_an_earlier_cluster() {
    let cluster = TestCluster::start(1, 0);
    fs::create_dir(cluster.get_directory().join(".rampart-upgrade")).unwrap();
    assert!(!upgrade_cluster(cluster.get_cluster()).unwrap());
}

#[test]
fn cluster_up_converts_no_directory_while_a_server_runs() {
    let cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    let _lock = FileDisk::open(&cluster.get_home(5).join("data")).unwrap();
    let read_formats =
        || (0..6).map(|it| fs::read(cluster.get_home(it).join("data/format")).unwrap());
    let formats: Vec<_> = read_formats().collect();
    upgrade_cluster(cluster.get_cluster()).unwrap_err();
    assert!(read_formats().eq(formats));
}

#[test]
fn operators_upgrade_long_waves_and_an_absent_server_joins() {
    let mut cluster = TestCluster::extract("legacy-wave-6.tar.xz");
    let receipts = read_receipts(&cluster);
    (0..6).for_each(|index| cluster.start_server(index));
    (0..6).for_each(|index| cluster.wait_for_cause(index, "upgrade_required"));
    cluster.expect_entry(0, &receipts[0]);
    cluster.submit_vote(0).expect_failure(3, "unavailable");
    assert!(cluster.fetch_status(0)["committed_position"].as_u64() < Some(18));
    cluster.run_step("export", 0).expect_failure(1, "stopped server");

    (0..5).for_each(|index| cluster.kill(index));
    cluster.run_steps("export", 0..4);
    cluster.run_step("plan", 0).expect_failure(1, "a quorum is 5 servers");
    cluster.run_steps("export", [4]);
    cluster.run_steps("plan", [0]);
    cluster.run_steps("sign", 0..4);
    cluster.run_step("finish", 0).expect_failure(1, "only servers {0, 1, 2, 3} have signed");
    cluster.run_steps("sign", [4]);
    (1..5).for_each(|index| cluster.restart(index));
    cluster.wait_for_cause(1, "epoch_not_started");
    cluster.expect_entry(1, &receipts[0]);
    (1..5).for_each(|index| cluster.kill(index));
    // A crash in `finish` leaves these servers in the new epoch without its first block.
    for index in 1..5 {
        let roll_back_log = cluster.back_up_log(index);
        cluster.run_steps("finish", [index]);
        roll_back_log();
        cluster.restart(index);
    }
    for index in 1..5 {
        cluster.wait_for_cause(index, "epoch_not_started");
        assert!(cluster.fetch_status(index)["committed_position"].as_u64().unwrap() < 36);
    }
    cluster.run_steps("finish", [0]);
    cluster.restart(0);
    cluster.wait_until_current(&[0, 1, 2, 3, 4]);

    cluster.wait_for_cause(5, "peer_epoch_mismatch");
    cluster.kill(5);
    cluster.run_steps("finish", [5]);
    cluster.restart(5);
    expect_upgraded(&cluster);
}

#[test]
fn a_server_signs_no_plan_that_omits_its_uncertified_commits() {
    let [cluster, damaged] = [(); 2].map(|()| TestCluster::extract("legacy-wave-4.tar.xz"));
    (0..6).for_each(|index| fs::remove_file(damaged.get_home(index).join("data/wal-0")).unwrap());
    damaged.run_steps("export", 0..6);
    damaged.run_step("plan", 0).expect_failure(1, "this plan would void");
    damaged.run_step("plan", 2).expect_failure(1, "servers {0, 1, 3, 4} must run until");
    let copy_file =
        |source: &TestCluster, name: &str, destination: &TestCluster, new_name: &str| {
            let [source, destination] =
                [source, destination].map(|it| it.get_directory().join("resume"));
            fs::copy(source.join(name), destination.join(new_name)).unwrap();
        };
    [0, 1, 3, 4].into_iter().for_each(|index| {
        copy_file(&damaged, "export-2.bin", &damaged, &format!("export-{index}.bin"))
    });
    damaged.run_steps(&format!("plan {}", damaged.expect_refusal("plan", 2, "are a quorum")), [2]);
    cluster.run_steps("export", [0]);
    copy_file(&damaged, "plan.bin", &cluster, "plan.bin");
    cluster.run_step("sign", 0).expect_failure(1, "a client may hold a receipt");
    assert!(!cluster.get_home(0).join("epoch.json").exists());

    // One intact export restores the entries for the servers without a write-ahead log.
    copy_file(&cluster, "export-0.bin", &damaged, "export-0.bin");
    let option = damaged.expect_refusal("plan", 2, "are a quorum");
    let planned = damaged.run_step(&format!("plan {option}"), 2).expect_json(0);
    assert!(planned["checkpoint"]["log_size"].as_u64() > Some(18));
    damaged.run_steps(&format!("sign {option}"), [2]);
    copy_file(&damaged, "plan.bin", &cluster, "plan.bin");
    cluster.run_steps("sign", [0]);
}

#[test]
fn an_abandoned_attempt_and_a_corrupt_file_lose_no_receipt() {
    let mut cluster = TestCluster::extract("legacy-wave-4.tar.xz");
    let directory = cluster.get_directory().join("resume");
    cluster.run_steps("export", 0..6);
    cluster.run_steps("plan", [0]);
    cluster.run_steps("sign", 0..6);
    cluster.run_step("plan", 0).expect_failure(1, "use a new --dir");
    fs::remove_dir_all(&directory).unwrap();

    cluster.run_steps("export", 0..6);
    let export = fs::read(directory.join("export-5.bin")).unwrap();
    fs::write(directory.join("export-5.bin"), &export[..export.len() - 1]).unwrap();
    let result = cluster.run_step("plan", 0);
    assert!(result.stderr.contains("export-5.bin: the checksum is incorrect"), "{result:?}");
    assert_eq!(result.expect_json(0)["checkpoint"]["commit_index"], 2_000_000_000_000_u64);
    cluster.run_steps("sign", (0..6).chain([0]));
    cluster.run_steps("finish", (0..6).chain([0]));
    fs::remove_file(cluster.get_home(0).join("epoch.json")).unwrap();
    cluster.run_command("run --home server-0").expect_failure(1, "data/ is of epoch 2");
    cluster.run_steps("finish", [0]);
    (0..6).for_each(|index| cluster.start_server(index));
    expect_upgraded(&cluster);
}
