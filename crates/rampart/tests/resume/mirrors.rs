//! Mirrors across a resume (M11).

use crate::support::mirror::{TestMirror, save_event};
use crate::support::{TestCluster, wait_until};
use rampart_client::ServerClient;
use rampart_types::api::ServerState;
use std::{fs, process::Command, time::Duration};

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

impl TestCluster {
    /// Backs up all homes, runs `make_void_changes`, and resumes from the backups.
    fn roll_back<T>(&mut self, make_void_changes: impl FnOnce(&Self) -> T) -> T {
        let backup_path = |cluster: &Self, index| cluster.get_home(index).with_extension("backup");
        (0..4).for_each(|index| self.kill(index));
        for index in 0..4 {
            let paths = [self.get_home(index), backup_path(self, index)];
            assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
            self.start_server(index);
        }
        self.wait_until_current(&[0, 1, 2, 3]);
        let result = make_void_changes(self);
        for index in 0..4 {
            self.kill(index);
            fs::remove_dir_all(self.get_home(index)).unwrap();
            fs::rename(backup_path(self, index), self.get_home(index)).unwrap();
        }
        self.run_steps("export", 0..4);
        let option = self.expect_refusal("plan", 0, "--discard-after");
        self.run_steps(&format!("plan {option}"), [0]);
        self.run_steps(&format!("sign {option}"), 0..4);
        self.run_steps(&format!("finish {option}"), 0..4);
        (0..4).for_each(|index| self.start_server(index));
        self.wait_until_current(&[0, 1, 2, 3]);
        result
    }

    fn rotate_keys(&self, index: usize) {
        self.run_command(&format!("member rotate-keys --home server-{index}")).expect_success();
        wait_until("the rotation", || self.fetch_status(0)["configuration_number"] == 1);
        self.wait_until_current(&[0, 1, 2, 3]);
    }

    /// Returns a stopped mirror that has further entries than this cluster had before.
    fn fill_mirror(&self) -> TestMirror {
        let mut mirror = TestMirror::start(self, &self.get_urls()[..3]);
        mirror.expect_entry(&[(); 8].map(|()| self.save_vote(0))[7]);
        mirror.process = None;
        mirror
    }
}

#[test]
fn a_mirror_halts_after_a_rollback_of_a_key_rotation_and_starts_anew_without_its_data() {
    let mut cluster = TestCluster::start(4, 1);
    let mut mirrors = cluster.roll_back(|cluster| {
        cluster.rotate_keys(3);
        [cluster.fill_mirror(), cluster.fill_mirror()]
    });
    for (index, mirror) in mirrors.iter_mut().enumerate() {
        // The second mirror sees only members that its chain does not know.
        if index == 1 {
            cluster.rotate_keys(2);
        }
        let receipt = cluster.save_vote(0);
        for _ in 0..2 {
            mirror.restart();
            assert_eq!(mirror.wait_for_cause("forked_log")["state"], "halted");
        }
        mirror.process = None;
        fs::remove_dir_all(cluster.get_directory().join(&mirror.home).join("data")).unwrap();
        mirror.restart();
        mirror.expect_entry(&receipt);
        mirror.wait_for_state("current");
    }
}

#[test]
fn mirrors_halt_after_a_rollback_and_a_key_rotation_within_their_void_logs() {
    let mut cluster = TestCluster::start(4, 1);
    let (mut mirror, mut downstream_mirror, void_receipt) = cluster.roll_back(|cluster| {
        let mut mirror = TestMirror::start(cluster, &cluster.get_urls()[..3]);
        let mut downstream_mirror = TestMirror::start(cluster, std::slice::from_ref(&mirror.url));
        let [.., receipt] = [(); 40].map(|()| cluster.save_vote(0));
        downstream_mirror.expect_entry(&receipt);
        (mirror.process, downstream_mirror.process) = (None, None);
        (mirror, downstream_mirror, receipt)
    });
    cluster.rotate_keys(3);
    let receipt = cluster.save_vote(0);
    assert!(receipt["entry"]["position"].as_u64() < void_receipt["entry"]["position"].as_u64());
    // The second mirror learns of the resume from the first one, once that has the kept log.
    for mirror in [&mut mirror, &mut downstream_mirror] {
        mirror.restart();
        assert_eq!(mirror.wait_for_cause("forked_log")["state"], "halted");
        mirror.process = None;
        fs::remove_dir_all(cluster.get_directory().join(&mirror.home).join("data")).unwrap();
        mirror.restart();
        mirror.expect_entry(&receipt);
    }
}

#[tokio::test]
async fn a_mirror_with_a_void_log_is_never_current_beside_a_frozen_upstream() {
    let mut cluster = TestCluster::start(4, 1);
    let mut mirror = cluster.roll_back(TestCluster::fill_mirror);
    cluster.pause(2);
    mirror.restart();
    let client = ServerClient::new(&mirror.url).unwrap();
    let wait_for_halt = async {
        loop {
            let Ok(reply) = client.get_checkpoint().await else { continue };
            assert_ne!(reply.label.state, ServerState::Current);
            if reply.label.state == ServerState::Halted {
                return;
            }
        }
    };
    tokio::time::timeout(Duration::from_secs(60), wait_for_halt).await.unwrap();
}
