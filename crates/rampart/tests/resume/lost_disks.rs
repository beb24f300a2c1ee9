//! Two of four servers lose their disks, or start on old copies.

use crate::support::{TestCluster, wait_until};
use serde_json::Value;

/// Starts servers 0 and 1 on old copies, and server 2 after an absence. Server 3 is paused, and is
/// the only one that has the entry of the returned receipt.
fn start_on_old_copies() -> (TestCluster, Value) {
    let mut cluster = TestCluster::start(4, 1);
    cluster.save_vote(0);
    cluster.kill(2);
    cluster.back_up_data(&[0, 1]);
    let receipt = cluster.save_vote(3);
    let last_index = receipt["certificate"]["checkpoint"]["commit_index"].as_u64().unwrap() + 60;
    wait_until("commits pass", || {
        cluster.fetch_status(3)["commit_index"].as_u64() > Some(last_index)
    });
    cluster.pause(3);
    (0..2).for_each(|index| cluster.restore_data(index));
    (0..3).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0]);
    (cluster, receipt)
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

#[test]
fn old_copies_stop_signing_and_catch_up_on_a_late_reply() {
    let (mut cluster, receipt) = start_on_old_copies();
    cluster.resume(3);
    expect_stop(&cluster, &receipt);
}

#[test]
fn a_fork_halts_both_sides_when_they_connect() {
    let (mut cluster, receipt) = start_on_old_copies();
    let conflicting_receipt = cluster.save_vote(0);
    assert_eq!(conflicting_receipt["entry"]["position"], receipt["entry"]["position"]);
    (1..3).for_each(|index| cluster.expect_entry(index, &conflicting_receipt));
    cluster.resume(3);
    cluster.wait_for_cause(3, "forked_log");
    wait_until("the other side halts", || {
        (0..3).any(|index| cluster.has_cause(index, "forked_log"))
    });
}

#[test]
fn two_wiped_servers_stop_commits_with_a_cause() {
    let mut cluster = TestCluster::start(4, 1);
    let receipt = cluster.save_vote(3);
    (0..2).for_each(|index| cluster.wipe(index));
    (0..2).for_each(|index| cluster.restart(index));
    expect_stop(&cluster, &receipt);
}
