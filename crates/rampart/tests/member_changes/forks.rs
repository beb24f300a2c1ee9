//! Forks beside rotations of keys (R2, M10).

use crate::federation::TestFederation;
use crate::resumes::{fetch_status, force_step, remove_data, run_step, start_federation};
use crate::support::mirror::save_event;
use crate::support::wait_until;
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

/// Runs all servers, saves an event, rotates the keys of `rotated_indexes`, and stops the servers.
fn extend_branch(federation: &mut TestFederation, rotated_indexes: &[usize]) {
    FOUNDERS.into_iter().for_each(|index| federation.start_server(index));
    federation.cluster.wait_until_current(&FOUNDERS);
    save_event(&federation.cluster, &federation.urls[0]);
    federation.rotate_keys(rotated_indexes);
    federation.wait_for_members(&FOUNDERS, rotated_indexes.len() as u32);
    save_event(&federation.cluster, &federation.urls[0]);
    FOUNDERS.into_iter().for_each(|index| federation.kill(index));
}

/// Waits until all servers have halted, of which server 0 is on the first branch.
fn detect_fork(rotated_indexes: [&[usize]; 2]) -> TestFederation {
    let mut federation = start_federation(4);
    save_event(&federation.cluster, &federation.urls[0]);
    FOUNDERS.into_iter().for_each(|index| federation.kill(index));
    FOUNDERS.into_iter().for_each(|index| copy_home(&federation, index, &format!("old-{index}")));
    extend_branch(&mut federation, rotated_indexes[0]);
    copy_home(&federation, 0, "branch");
    FOUNDERS
        .into_iter()
        .for_each(|index| restore_home(&federation, index, &format!("old-{index}")));
    extend_branch(&mut federation, rotated_indexes[1]);
    restore_home(&federation, 0, "branch");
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
