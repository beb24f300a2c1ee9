//! Forks beside rotations of keys (R2, M10).

use crate::federation::TestFederation;
use crate::resumes::{fetch_status, force_step, remove_data, run_step, start_federation};
use crate::support::mirror::{TestMirror, save_event};
use crate::support::wait_until;
use serde_json::Value;
use std::{fs, process::Command};

const FOUNDERS: [usize; 4] = [0, 1, 2, 3];

/// Copies the home of the stopped server `index` to the directory `name`.
pub fn copy_home(federation: &TestFederation, index: usize, name: &str) {
    let mut command = Command::new("cp");
    command.args(["-a", &format!("server-{index}"), name]);
    assert!(command.current_dir(federation.cluster.get_directory()).status().unwrap().success());
}

/// Replaces the home of the stopped server `index` by the copy `name`, which passes for intact.
pub fn restore_home(federation: &TestFederation, index: usize, name: &str) {
    let home_path = federation.cluster.get_home(index);
    fs::remove_dir_all(&home_path).unwrap();
    fs::rename(federation.cluster.get_directory().join(name), home_path).unwrap();
    federation.run_as(index, "confirm-intact").expect_success();
}

/// Runs all servers until their log has passed `previous_status`, rotates the keys of `rotated_indexes`
/// in turn, and stops the servers. Returns the last status of server 0.
fn extend_branch(
    federation: &mut TestFederation,
    previous_status: &Value,
    rotated_indexes: &[usize],
) -> Value {
    FOUNDERS.into_iter().for_each(|index| federation.start_server(index));
    federation.cluster.wait_until_current(&FOUNDERS);
    wait_until("this branch is the longer one", || {
        save_event(&federation.cluster, &federation.urls[0]);
        let status = fetch_status(federation, 0);
        let is_later = |field| status[field].as_u64() > previous_status[field].as_u64();
        ["committed_position", "commit_index"].into_iter().all(is_later)
    });
    for (number, index) in (1..).zip(rotated_indexes) {
        let day = fetch_status(federation, *index)["day"].as_u64();
        wait_until("the member may send another request", || {
            number == 1 || fetch_status(federation, *index)["day"].as_u64() > day
        });
        federation.rotate_keys(&[*index]);
        federation.wait_for_members(&FOUNDERS, number);
    }
    save_event(&federation.cluster, &federation.urls[0]);
    let status = fetch_status(federation, 0);
    FOUNDERS.into_iter().for_each(|index| federation.kill(index));
    status
}

/// Stops the servers, of which server 0 is then on the first branch. With `is_second_later`, the
/// second branch rotates its keys only beyond the end of the first.
fn create_fork(
    federation: &mut TestFederation,
    rotated_indexes: [&[usize]; 2],
    is_second_later: bool,
) {
    save_event(&federation.cluster, &federation.urls[0]);
    FOUNDERS.into_iter().for_each(|index| federation.kill(index));
    FOUNDERS.into_iter().for_each(|index| copy_home(federation, index, &format!("old-{index}")));
    let status = extend_branch(federation, &Value::Null, rotated_indexes[0]);
    copy_home(federation, 0, "branch");
    FOUNDERS.into_iter().for_each(|index| restore_home(federation, index, &format!("old-{index}")));
    let previous_status = if is_second_later { status } else { Value::Null };
    extend_branch(federation, &previous_status, rotated_indexes[1]);
    restore_home(federation, 0, "branch");
}

/// Waits until all servers have halted, of which server 0 is on the first branch.
fn detect_fork(rotated_indexes: [&[usize]; 2]) -> TestFederation {
    let mut federation = start_federation(4);
    create_fork(&mut federation, rotated_indexes, false);
    FOUNDERS.into_iter().for_each(|index| federation.start_server(index));
    FOUNDERS.into_iter().for_each(|index| federation.wait_for_cause(index, "forked_log"));
    federation
}

#[test]
fn a_fork_with_a_rotation_on_one_branch_halts_all_servers_and_is_resolved() {
    let mut federation = detect_fork([&[], &[3]]);
    FOUNDERS.into_iter().for_each(|index| federation.kill(index));
    [0, 3].into_iter().for_each(|index| remove_data(&federation, index));
    FOUNDERS.into_iter().for_each(|index| federation.start_server(index));
    wait_until("all servers have the kept log and their coin shares", || {
        let has_share =
            |index| federation.get_home(index).get_data_directory().join("coin-1").exists();
        let indexes = FOUNDERS.map(|it| fetch_status(&federation, it)["commit_index"].as_u64());
        indexes[0].is_some() && indexes == [indexes[0]; 4] && FOUNDERS.into_iter().all(has_share)
    });
    FOUNDERS.into_iter().for_each(|index| federation.kill(index));
    FOUNDERS.into_iter().for_each(|it| _ = run_step(&federation, it, "export").expect_success());
    force_step(&federation, 1, "plan").expect_success();
    for step in ["sign", "finish"] {
        FOUNDERS.into_iter().for_each(|it| _ = force_step(&federation, it, step).expect_success());
    }
    FOUNDERS.into_iter().for_each(|index| federation.start_server(index));
    federation.wait_for_members(&FOUNDERS, 1);
    save_event(&federation.cluster, &federation.urls[0]);
}

#[test]
fn a_fork_with_a_rotation_on_each_branch_halts_all_servers() {
    detect_fork([&[2], &[3]]);
}

/// The shorter log never reaches a certificate of the other branch, because two servers cannot commit.
#[test]
fn a_fork_with_four_rotations_on_the_shorter_branch_halts_both_branches_and_a_mirror() {
    let mut federation = TestFederation::start_with_day_duration(4, 4, 500);
    create_fork(&mut federation, [&[2; 4], &[3]], true);
    let mirror = TestMirror::start(&federation.cluster, &federation.urls[..2]);
    federation.start_server(0);
    let chain = federation.get_home(0).read_chain().unwrap();
    let final_position = chain.last().unwrap().certificate.checkpoint.log_size;
    mirror.wait_for_status("has the first branch", |status| {
        status["committed_position"].as_u64() >= Some(final_position.0)
    });
    federation.kill(0);
    federation.start_server(1);
    mirror.wait_for_cause("forked_log");
    federation.start_server(0);
    (0..2).for_each(|index| federation.wait_for_cause(index, "forked_log"));
}

/// Server 0 has no link, because no other server knows its key.
#[test]
fn a_branch_halts_although_the_only_server_of_the_other_one_has_rotated_its_keys() {
    let mut federation = start_federation(4);
    create_fork(&mut federation, [&[0], &[3]], true);
    FOUNDERS.into_iter().for_each(|index| federation.start_server(index));
    (1..4).for_each(|index| federation.wait_for_cause(index, "forked_log"));
}
