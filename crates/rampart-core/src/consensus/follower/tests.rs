use super::*;
use crate::consensus::common::BusyTime;
use crate::link::CpuState;
use rampart_types::{CommitIndex, Committee, ServerIndex};
use std::time::Duration;

/// One server of seven, whose quorum certifies five commits a second.
struct Server {
    mode: FollowerMode,
    now: Duration,
    progress: Progress,
}

impl Server {
    fn new() -> Self {
        let mode = FollowerMode::new(Committee::new(7).unwrap());
        Self {
            mode,
            now: Duration::ZERO,
            progress: Progress {
                round_duration: Duration::from_millis(200),
                round_interval: Duration::from_millis(200),
                ..Progress::default()
            },
        }
    }

    fn create_follower() -> Self {
        let mut server = Self::new();
        assert!(server.run_seconds(6, 2, 1000));
        server
    }

    /// As a voter it executes `commit_count` commits a second, and is busy for `busy_ms` of it.
    /// Returns whether it is a follower afterwards.
    fn run_seconds(&mut self, seconds: u64, commit_count: u64, busy_ms: u64) -> bool {
        for _ in 0..seconds {
            let Progress { certified_index, executed_index, .. } = &mut self.progress;
            *certified_index = *certified_index + 5;
            *executed_index = match self.mode.is_active() {
                true => *certified_index,
                false => (*executed_index + commit_count).min(*certified_index),
            };
            let consensus = Duration::from_millis(busy_ms);
            self.mode.add_busy_time(BusyTime { consensus, ..BusyTime::default() });
            self.advance_second();
        }
        self.mode.is_active()
    }

    fn advance_second(&mut self) -> bool {
        self.now += Duration::from_secs(1);
        self.mode.update_mode(self.now, self.progress, Duration::from_secs(1), true);
        self.mode.is_active()
    }
}

#[test]
fn entry_needs_both_a_lag_and_a_busy_thread() {
    assert!(!Server::new().run_seconds(20, 5, 1000));
    assert!(!Server::new().run_seconds(20, 2, 200));
    assert!(Server::new().run_seconds(20, 2, 1000));
}

#[test]
fn a_server_that_catches_up_after_an_absence_stays_a_voter() {
    let mut server = Server::new();
    server.progress.certified_index = CommitIndex(1000);
    assert!(!server.run_seconds(20, 10, 1000));
}

#[test]
fn a_lasting_shortage_causes_five_returns_in_20_minutes() {
    let mut server = Server::new();
    let states: Vec<_> = (0..1200).map(|_| server.run_seconds(1, 2, 1000)).collect();
    assert_eq!(states.windows(2).filter(|pair| pair == &[true, false]).count(), 5);
}

#[test]
fn a_recall_needs_f_plus_1_peers_and_outlasts_its_withdrawal_by_60_seconds() {
    let mut server = Server::create_follower();
    [1, 2, 2].into_iter().for_each(|peer| server.mode.set_recall(ServerIndex(peer), true));
    assert!(server.run_seconds(5, 2, 1000));
    server.mode.set_recall(ServerIndex(3), true);
    assert!((0..300).all(|_| !server.run_seconds(1, 2, 1000)));
    server.mode.set_recall(ServerIndex(3), false);
    assert!(!server.run_seconds(59, 2, 1000));
    assert!(server.run_seconds(1, 2, 1000));
}

#[test]
fn the_download_of_a_return_ends_with_a_current_dag_a_recall_or_after_30_seconds() {
    let count_seconds = |change_state: fn(&mut Server)| {
        let mut server = Server::create_follower();
        while server.run_seconds(1, 5, 0) {}
        change_state(&mut server);
        (1..).find(|_| !server.run_seconds(1, 5, 0) && !server.mode.is_downloading(server.now))
    };
    assert_eq!(count_seconds(|_| {}), Some(30));
    assert_eq!(count_seconds(|it| it.progress.has_current_dag = true), Some(1));
    let recall =
        |it: &mut Server| (1..4).for_each(|peer| it.mode.set_recall(ServerIndex(peer), true));
    assert_eq!(count_seconds(recall), Some(1));
}

#[test]
fn a_busy_returning_server_becomes_a_follower_again_only_if_its_log_lags() {
    let mut server = Server::create_follower();
    while server.run_seconds(1, 5, 0) {}
    server.progress.is_following = true;
    assert!(!server.run_seconds(10, 5, 1000));
    assert!(server.run_seconds(6, 2, 1000));
}

#[test]
fn a_follower_votes_after_4_seconds_without_a_certificate() {
    let mut server = Server::create_follower();
    assert_eq!([(); 4].map(|()| server.advance_second()), [true, true, true, false]);
}

/// Runs `seconds` in steps of one commit, in which a server with `busy_ms` of 200 executes every
/// `execution_period`-th commit. Returns the step in which it becomes a follower.
fn find_entry_step(
    server: &mut Server,
    seconds: u64,
    execution_period: u64,
    busy_ms: u64,
) -> Option<u64> {
    (1..=5 * seconds).find(|step| {
        let Progress { certified_index, executed_index, .. } = &mut server.progress;
        *certified_index = *certified_index + 1;
        *executed_index = *executed_index + u64::from(step % execution_period == 0);
        let consensus = Duration::from_millis(busy_ms);
        server.mode.add_busy_time(BusyTime { consensus, ..BusyTime::default() });
        server.now += Duration::from_millis(200);
        server.mode.update_mode(server.now, server.progress, Duration::from_secs(1), true);
        server.mode.is_active()
    })
}

#[test]
fn a_server_at_half_speed_becomes_a_follower_at_a_lag_of_two_seconds() {
    assert_eq!(find_entry_step(&mut Server::new(), 10, 2, 120), Some(20));
}

#[test]
fn a_busy_server_that_keeps_a_lag_of_1_4_seconds_stays_a_voter() {
    let mut server = Server::new();
    (server.progress.certified_index, server.progress.own_vertex_lag) = (CommitIndex(7), 4);
    assert_eq!(find_entry_step(&mut server, 60, 1, 200), None);
    server.progress.own_vertex_age = Duration::from_secs(3);
    assert_eq!(find_entry_step(&mut server, 60, 1, 200), Some(10));
}

#[test]
fn rounds_that_are_slower_than_configured_raise_no_tolerated_lag() {
    let mut server = Server::new();
    server.progress.round_interval = Duration::from_millis(5);
    assert_eq!(find_entry_step(&mut server, 10, 2, 120), Some(10));
}

#[test]
fn no_server_is_a_follower_while_the_connected_voters_are_no_quorum() {
    let mut server = Server::new();
    server.progress.lacks_voters = true;
    assert!(!server.run_seconds(20, 2, 1000));
    server.progress.lacks_voters = false;
    assert!(server.run_seconds(1, 2, 1000));
    server.progress.lacks_voters = true;
    assert!(!server.advance_second());
}

#[test]
fn a_server_whose_acknowledgements_a_quorum_needs_stays_a_voter_and_limits_its_replies() {
    let mut server = Server::new();
    assert_eq!(find_entry_step(&mut server, 5, 1, 120), None);
    assert_eq!(server.mode.get_cpu_state(server.now), CpuState::Sufficient);
    server.progress.is_needed = true;
    assert_eq!(find_entry_step(&mut server, 20, 2, 120), None);
    assert_eq!(server.mode.get_cpu_state(server.now), CpuState::Lagging);
    server.progress.is_needed = false;
    assert_eq!(find_entry_step(&mut server, 20, 2, 120), Some(25));
}
