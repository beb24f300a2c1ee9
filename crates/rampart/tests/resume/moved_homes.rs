//! Homes that were copied to another file system while their servers were stopped.

use crate::copy_directory;
use crate::support::{TestCluster, wait_until};
use rampart_server::{Config, Home, RollbackDetector, STAMP_FILE_NAME};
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
        cluster.confirm_intact(index).expect_success();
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
    let causes = cluster.fetch_status(0)["causes"].to_string();
    assert!(causes.contains("rampart confirm-intact --home"), "{causes}");
    cluster.confirm_intact(0).expect_failure(1, "stop its server");
    for index in 0..2 {
        cluster.kill(index);
        cluster.confirm_intact(index).expect_success();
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
    cluster.run_step("plan", 0).expect_failure(1, "have lost their disks and are a quorum");
    cluster.run_steps("plan --discard-after 1", [0]);
    cluster.run_steps("sign --discard-after 1", 0..4);
    cluster.run_steps("finish --discard-after 1", 0..4);
    (0..4).for_each(|index| cluster.restart(index));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    cluster.save_vote(3);
    (0..4).for_each(|index| cluster.expect_entry(index, &receipt));
}

#[test]
fn copies_from_before_the_first_start_begin_no_second_log() {
    let mut cluster = TestCluster::start(4, 1);
    let new_home = Home::create(cluster.get_directory().join("new"), &Default::default()).unwrap();
    for has_home_stamp in [true, false] {
        for index in 0..4 {
            cluster.wipe(index);
            let home = cluster.get_home(index);
            copy_directory(&new_home.get_data_directory(), &home.join("data"));
            if !has_home_stamp {
                fs::remove_file(home.join(STAMP_FILE_NAME)).unwrap();
            }
        }
        (0..4).for_each(|index| cluster.restart(index));
        (0..4).for_each(|index| cluster.wait_for_cause(index, "too_many_lost_disks"));
    }
}

/// These servers have the files of volume snapshots in rebuilt homes.
#[test]
fn a_quorum_of_rebuilt_homes_commits_only_if_their_configurations_confirm_the_data() {
    let mut cluster = TestCluster::start(4, 1);
    let receipt = cluster.save_vote(0);
    (0..4).for_each(|index| cluster.kill(index));
    (0..3).for_each(|it| fs::remove_file(cluster.get_home(it).join(STAMP_FILE_NAME)).unwrap());
    (0..4).for_each(|index| cluster.restart(index));
    (0..4).for_each(|index| cluster.wait_for_cause(index, "too_many_lost_disks"));
    for index in 0..3 {
        let home = Home::new(cluster.get_home(index));
        let config = Config { confirm_intact: Some(true), ..home.read_config().unwrap() };
        home.write_config(&config).unwrap();
        cluster.restart(index);
    }
    cluster.wait_until_current(&[0, 1, 2, 3]);
    (0..4).for_each(|index| cluster.expect_entry(index, &receipt));
}

#[test]
fn one_restored_server_is_refused_by_the_command_and_rejoins_unaided() {
    let mut cluster = TestCluster::start(4, 1);
    cluster.back_up_data(&[0]);
    cluster.restart(0);
    cluster.wait_until_current(&[0]);
    let receipt = cluster.save_vote(0);
    cluster.restore_copied_files(0);
    cluster.confirm_intact(0).expect_failure(1, "is not intact");
    cluster.restart(0);
    cluster.wait_until_current(&[0]);
    cluster.expect_entry(0, &receipt);
    let home = Home::new(cluster.get_home(0));
    wait_until("the stamps are renewed", || RollbackDetector::read(&home).is_confirmed());
}

#[test]
fn a_sole_server_restarts_with_a_flipped_bit_in_each_stamp() {
    let mut cluster = TestCluster::start(1, 1);
    let receipt = cluster.save_vote(0);
    cluster.kill(0);
    for directory in [cluster.get_home(0), cluster.get_home(0).join("data")] {
        let path = directory.join(STAMP_FILE_NAME);
        let mut bytes = fs::read(&path).unwrap();
        bytes[40] ^= 0x40;
        fs::write(path, bytes).unwrap();
    }
    cluster.restart(0);
    cluster.wait_until_current(&[0]);
    cluster.expect_entry(0, &receipt);
}
