//! Two of four servers lose their disks, or start on old copies.

use crate::copy_directory;
use crate::support::{TestCluster, wait_until};
use serde_json::Value;
use std::{fs, path::Path};

/// Starts servers 0 and 1 on old copies, and server 2 after an absence. Server 3 is paused, and is
/// the only one that has the entry of the returned receipt.
fn start_on_old_copies() -> (TestCluster, Value) {
    let mut cluster = TestCluster::start(4, 1);
    cluster.save_vote(0);
    cluster.kill(2);
    cluster.back_up_data(&[0, 1]);
    // Even empty commits of the copies are a fork once they reach the index of the receipt.
    wait_for_commits(&cluster, 100);
    let receipt = cluster.save_vote(3);
    wait_for_commits(&cluster, 60);
    cluster.pause(3);
    (0..2).for_each(|index| cluster.restore_data(index));
    (0..3).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0]);
    (cluster, receipt)
}

/// Waits until server 3 has stored more than `commit_count` further commits.
fn wait_for_commits(cluster: &TestCluster, commit_count: u64) {
    let mut first_index = None;
    wait_until("commits pass", || {
        let index = cluster.fetch_status(3)["commit_index"].as_u64();
        index.is_some_and(|index| index > *first_index.get_or_insert(index) + commit_count)
    });
}

fn expect_stop(cluster: &TestCluster, receipt: &Value) {
    for index in 0..4 {
        cluster.expect_entry(index, receipt);
        cluster.wait_for_cause(index, "too_many_lost_disks");
    }
    wait_until("server 3 refuses events", || {
        cluster.fetch_status(3)["is_accepting_events"] == false
    });
}

/// Resumes with servers 1 to 3, and returns a receipt of the new epoch.
fn resume_without_server_0(cluster: &mut TestCluster) -> Value {
    resume_with_options(cluster, |_| String::new())
}

/// Like [`resume_without_server_0`], if servers 1 and 2 have lost their disks. Server 0 may then hold
/// later receipts.
fn resume_from_server_3(cluster: &mut TestCluster) -> Value {
    resume_with_options(cluster, |cluster| {
        format!(
            " {}",
            cluster.expect_refusal("plan", 3, "make a quorum with the absent servers {0}")
        )
    })
}

fn resume_with_options(
    cluster: &mut TestCluster,
    get_options: fn(&TestCluster) -> String,
) -> Value {
    (1..4).for_each(|index| cluster.kill(index));
    cluster.run_steps("export", 1..4);
    let options = get_options(cluster);
    cluster.run_steps(&format!("plan{options}"), [3]);
    cluster.run_steps(&format!("sign{options}"), 1..4);
    cluster.run_steps(&format!("finish{options}"), 1..4);
    (1..4).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[1, 2, 3]);
    cluster.save_vote(1)
}

#[test]
fn restored_files_sign_nothing_until_the_newer_server_answers() {
    let mut cluster = TestCluster::start(4, 1);
    cluster.save_vote(0);
    cluster.kill(2);
    cluster.back_up_data(&[0, 1]);
    let receipt = cluster.save_vote(3);
    cluster.pause(3);
    (0..2).for_each(|index| cluster.restore_copied_files(index));
    (0..3).for_each(|index| cluster.restart(index));
    (0..2).for_each(|index| cluster.wait_for_cause(index, "recovering_disk"));
    wait_for_cause_age(&cluster, 0, 2 * rampart_core::consensus::RECOVERY_GRACE_PERIOD);
    assert_eq!(cluster.fetch_status(0)["is_accepting_events"], false);
    cluster.resume(3);
    (0..4).for_each(|index| cluster.expect_entry(index, &receipt));
    cluster.wait_for_cause(3, "too_many_lost_disks");
}

#[test]
fn files_from_before_the_first_start_of_an_epoch_are_detected_as_copies() {
    let mut cluster = TestCluster::start(4, 1);
    cluster.save_vote(0);
    cluster.wait_until_current(&[0, 1, 2, 3]);
    (0..4).for_each(|index| cluster.kill(index));
    let homes = [0, 1, 2].map(|index| cluster.get_home(index));
    let back_up_data = |home: &Path| copy_directory(&home.join("data"), &home.join("backup"));
    // With more than `f` lost disks no commit follows, so the heads become equal.
    (0..2).for_each(|index| cluster.wipe(index));
    (0..4).for_each(|index| cluster.restart(index));
    cluster.wait_for_cause(3, "too_many_lost_disks");
    cluster.wait_for_equal_heads(0..4);
    (0..4).for_each(|index| cluster.kill(index));
    cluster.run_steps("export", 0..4);
    cluster.run_steps("plan", [3]);
    back_up_data(&homes[0]);
    cluster.run_steps("sign", 0..4);
    back_up_data(&homes[1]);
    cluster.run_steps("finish", 0..4);
    back_up_data(&homes[2]);
    (0..4).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    cluster.save_vote(3);

    cluster.kill(3);
    (0..3).for_each(|index| cluster.restore_copied_files(index));
    for home in &homes {
        fs::remove_file(home.join("epoch.json")).unwrap();
        fs::remove_file(home.join(rampart_server::STAMP_FILE_NAME)).unwrap();
    }
    cluster.run_steps("sign", [0]);
    cluster.run_steps("finish", 0..3);
    (0..3).for_each(|index| cluster.restart(index));
    for index in 0..3 {
        wait_for_cause_age(&cluster, index, 2 * rampart_core::consensus::RECOVERY_GRACE_PERIOD);
        assert_eq!(cluster.fetch_status(index)["is_accepting_events"], false);
    }
}

/// Waits until a server has reported `recovering_disk` for `age`.
fn wait_for_cause_age(cluster: &TestCluster, index: usize, age: std::time::Duration) {
    wait_until("recovering_disk lasts", || {
        let status = cluster.fetch_status(index);
        let mut causes = status["causes"].as_array().into_iter().flatten();
        causes.any(|it| {
            it["code"] == "recovering_disk" && it["age_ms"].as_u64() > Some(age.as_millis() as u64)
        })
    });
}

#[test]
fn a_wiped_server_is_current_only_after_its_lost_acknowledgements_have_expired() {
    let mut cluster = TestCluster::start(4, 1);
    cluster.save_vote(0);
    let lost_round = cluster.fetch_status(0)["round"].as_u64().unwrap();
    cluster.wipe(0);
    cluster.restart(0);
    cluster.wait_until_current(&[0]);
    let receipt = cluster.save_vote(0);
    let gc_round = receipt["certificate"]["checkpoint"]["gc_round"].as_u64().unwrap();
    assert!(gc_round >= lost_round, "gc_round is {gc_round}; expected at least {lost_round}");
}

#[test]
fn old_copies_stop_signing_and_catch_up_on_a_late_reply() {
    let (mut cluster, receipt) = start_on_old_copies();
    cluster.resume(3);
    expect_stop(&cluster, &receipt);
}

#[test]
fn a_fork_halts_both_sides_until_operators_resume_one() {
    let (mut cluster, receipt) = start_on_old_copies();
    let conflicting_receipt = cluster.save_vote(0);
    assert_eq!(conflicting_receipt["entry"]["position"], receipt["entry"]["position"]);
    (1..3).for_each(|index| cluster.expect_entry(index, &conflicting_receipt));
    cluster.resume(3);
    (0..4).for_each(|index| cluster.wait_for_cause(index, "forked_log"));

    (0..4).for_each(|index| cluster.kill(index));
    cluster.restart(0);
    cluster.wait_for_cause(0, "forked_log");
    cluster.kill(0);
    (1..3).for_each(|index| cluster.wipe(index));
    (1..4).for_each(|index| cluster.restart(index));
    (1..4).for_each(|index| cluster.expect_entry(index, &receipt));
    cluster.wait_for_equal_heads(1..4);
    let new_receipt = resume_from_server_3(&mut cluster);
    cluster.run_step("finish", 0).expect_failure(1, "the resume has voided");
    cluster.wipe(0);
    let option = cluster.expect_refusal("finish", 0, "has evidence of certified entries");
    cluster.run_steps(&format!("finish {option}"), [0]);
    cluster.restart(0);
    [&receipt, &new_receipt].into_iter().for_each(|receipt| cluster.expect_entry(0, receipt));
}

#[test]
fn two_wiped_servers_stop_commits_until_a_resume() {
    let mut cluster = TestCluster::start(4, 1);
    let mut receipts = vec![cluster.save_vote(3)];
    cluster.back_up_data(&[2]);
    for _ in 0..2 {
        (0..2).for_each(|index| cluster.wipe(index));
        (0..2).for_each(|index| cluster.restart(index));
        expect_stop(&cluster, receipts.last().unwrap());
        cluster.wait_for_equal_heads(1..4);
        receipts.push(resume_without_server_0(&mut cluster));
        cluster.kill(0);
        cluster.run_steps("finish", [0]);
        cluster.restart(0);
        cluster.wait_until_current(&[0]);
        fs::remove_dir_all(cluster.get_directory().join("resume")).unwrap();
    }
    // One lost disk needs no operator, even if it is replaced with a copy from epoch 0.
    for lose_disk in [TestCluster::wipe, TestCluster::restore_data] {
        lose_disk(&mut cluster, 2);
        cluster.restart(2);
        cluster.wait_until_current(&[2]);
        receipts.iter().for_each(|receipt| cluster.expect_entry(2, receipt));
    }
    cluster.run_command("audit --home server-2").expect_success();
    assert_eq!(cluster.fetch_status(0)["equivocators"], serde_json::json!([]));
}

#[test]
fn a_resume_keeps_a_receipt_whose_certificate_only_the_client_holds() {
    let mut cluster = TestCluster::start_with(4, |spec| {
        (spec.test_account_count, spec.parameters.gc_depth) = (1, 1000);
    });
    let receipt = cluster.save_vote(0);
    // A later own vertex makes the records of that commit durable.
    cluster.save_vote(3);
    (0..4).for_each(|index| cluster.kill(index));
    let (home, segment) = (cluster.get_home(3), format!("entries-{:020}", 1));
    fs::write(home.join("data").join(segment), []).unwrap();
    (0..3).for_each(|index| cluster.wipe(index));
    resume_from_server_3(&mut cluster);
    (1..4).for_each(|index| cluster.expect_entry(index, &receipt));
}

#[test]
fn a_server_that_lacks_only_empty_commits_plans_no_log_without_the_later_ones() {
    let mut cluster = TestCluster::start_with(4, |spec| {
        (spec.test_account_count, spec.parameters.gc_depth) = (1, 200);
    });
    while cluster.save_vote(0)["certificate"]["checkpoint"]["gc_round"] == 0 {}
    cluster.kill(0);
    wait_for_commits(&cluster, 10);
    let roll_back_log = cluster.back_up_log(3);
    let receipt = cluster.save_vote(1);
    cluster.save_vote(3);
    (1..4).for_each(|index| cluster.kill(index));
    roll_back_log();
    (1..3).for_each(|index| cluster.wipe(index));

    cluster.run_steps("export", [0, 3]);
    cluster.run_step("plan", 0).expect_failure(1, "has exported the commits after");

    (1..4).for_each(|index| cluster.restart(index));
    cluster.wait_for_cause(3, "too_many_lost_disks");
    cluster.wait_for_equal_heads(1..4);
    (1..4).for_each(|index| cluster.kill(index));
    cluster.run_steps("export", 1..4);
    cluster.run_steps("plan", [3]);
    cluster.run_steps("sign", 1..4);
    // The export of server 0 does not show that it has certified nothing since.
    cluster.run_step("finish", 3).expect_failure(1, "make a quorum with the absent servers {0}");
    (0..4).for_each(|index| cluster.restart(index));
    cluster.wait_for_equal_heads(0..4);
    (0..4).for_each(|index| cluster.kill(index));
    cluster.run_steps("sign", [0]);
    cluster.run_steps("finish", 1..4);
    (1..4).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[1, 2, 3]);
    cluster.save_vote(1);
    (1..4).for_each(|index| cluster.expect_entry(index, &receipt));
}
