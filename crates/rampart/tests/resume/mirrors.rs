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
    cluster.resume_after_two_lost_disks();
    let later_receipt = cluster.save_vote(3);
    let new = TestMirror::start(&cluster, std::slice::from_ref(&running.url));
    for mirror in [&running, &new] {
        mirror.expect_entry(&later_receipt);
        mirror.expect_entry(&receipt);
        mirror.wait_for_state("current");
    }
    running.expect_entry(&save_event(&cluster, &new.url));
}
