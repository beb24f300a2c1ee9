//! Homes that were copied to another file system while their servers were stopped.

use crate::copy_directory;
use crate::support::TestCluster;
use rampart_server::STAMP_FILE_NAME;
use std::fs;

/// Kills a server, and replaces the files of its `data/` with copies.
fn move_data(cluster: &mut TestCluster, index: usize) {
    cluster.kill(index);
    let home = cluster.get_home(index);
    copy_directory(&home.join("data"), &home.join("backup"));
    cluster.restore_copied_files(index);
    fs::remove_dir_all(home.join("backup")).unwrap();
}

#[test]
fn servers_that_are_moved_as_documented_commit_beside_an_absent_one() {
    let mut cluster = TestCluster::start(4, 1);
    let receipt = cluster.save_vote(0);
    cluster.kill(3);
    for index in 0..3 {
        move_data(&mut cluster, index);
        cluster.delete_stamps(index);
    }
    (0..3).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0, 1, 2]);
    cluster.save_vote(1);
    (0..3).for_each(|index| cluster.expect_entry(index, &receipt));
}

#[test]
fn copies_of_all_servers_commit_only_after_their_operators_vouch_for_them() {
    let mut cluster = TestCluster::start(4, 1);
    let receipt = cluster.save_vote(0);
    (0..4).for_each(|index| move_data(&mut cluster, index));
    (0..4).for_each(|index| cluster.restart(index));
    (0..4).for_each(|index| cluster.wait_for_cause(index, "too_many_lost_disks"));
    cluster.submit_vote(0).expect_failure(3, "unavailable");
    for index in 0..2 {
        cluster.kill(index);
        cluster.delete_stamps(index);
        cluster.restart(index);
    }
    cluster.wait_until_current(&[0, 1, 2, 3]);
    cluster.save_vote(3);
    (0..4).for_each(|index| cluster.expect_entry(index, &receipt));
}

#[test]
fn a_resume_continues_the_log_of_copies_of_all_servers() {
    let mut cluster = TestCluster::start(4, 1);
    let receipt = cluster.save_vote(0);
    (0..4).for_each(|index| move_data(&mut cluster, index));
    (0..4).for_each(|index| cluster.restart(index));
    (0..4).for_each(|index| cluster.wait_for_cause(index, "too_many_lost_disks"));
    cluster.wait_for_equal_heads(0..4);
    (0..4).for_each(|index| cluster.kill(index));
    cluster.run_steps("export", 0..4);
    cluster.run_steps("plan", [0]);
    cluster.run_steps("sign", 0..4);
    cluster.run_steps("finish", 0..4);
    (0..4).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    cluster.save_vote(3);
    (0..4).for_each(|index| cluster.expect_entry(index, &receipt));
}

#[test]
fn copies_from_before_the_first_start_found_a_log_unless_their_homes_have_run() {
    let mut cluster = TestCluster::start(4, 1);
    let directory = cluster.get_directory().to_owned();
    let new_home =
        rampart_server::Home::create(directory.join("new"), &Default::default()).unwrap();
    for has_run in [false, true] {
        for index in 0..4 {
            cluster.wipe(index);
            let home = cluster.get_home(index);
            copy_directory(&new_home.get_data_directory(), &home.join("data"));
            if !has_run {
                fs::remove_file(home.join(STAMP_FILE_NAME)).unwrap();
            }
        }
        (0..4).for_each(|index| cluster.restart(index));
        if has_run {
            (0..4).for_each(|index| cluster.wait_for_cause(index, "too_many_lost_disks"));
        } else {
            cluster.wait_until_current(&[0, 1, 2, 3]);
            crate::support::wait_until("every home has a stamp", || {
                (0..4).all(|index| cluster.get_home(index).join(STAMP_FILE_NAME).exists())
            });
        }
    }
}
