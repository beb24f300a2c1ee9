//! Mirrors across a resume (M11).

use crate::support::TestCluster;
use crate::support::mirror::{TestMirror, save_event};

#[test]
fn a_running_mirror_and_a_new_one_follow_a_resume() {
    let mut cluster = TestCluster::start(4, 1);
    let running = TestMirror::start(&cluster, &cluster.get_urls()[..3]);
    let receipt = cluster.save_vote(0);
    running.expect_entry(&receipt);
    (0..4).for_each(|index| cluster.expect_entry(index, &receipt));
    (2..4).for_each(|index| cluster.wipe(index));
    (2..4).for_each(|index| cluster.start_server(index));
    cluster.wait_for_cause(0, "too_many_lost_disks");
    cluster.wait_for_equal_heads(0..4);
    (0..4).for_each(|index| cluster.kill(index));
    cluster.run_steps("export", 0..4);
    cluster.run_steps("plan", [0]);
    cluster.run_steps("sign", 0..4);
    cluster.run_steps("finish", 0..4);
    (0..4).for_each(|index| cluster.start_server(index));
    cluster.wait_until_current(&[0, 1, 2, 3]);
    let later_receipt = cluster.save_vote(3);
    let new = TestMirror::start(&cluster, std::slice::from_ref(&running.url));
    for mirror in [&running, &new] {
        mirror.expect_entry(&later_receipt);
        mirror.expect_entry(&receipt);
        mirror.wait_for_state("current");
    }
    running.expect_entry(&save_event(&cluster, &new.url));
}
