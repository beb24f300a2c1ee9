//! Forks and mismatches halt every server that learns of them, also after a restart.

use crate::federation::{IMPORTED_ACCOUNT, TestFederation, get_stored_index};
use rampart_core::ledger::{HaltReason, LedgerInput, sealing::SharedLog};
use rampart_core::protocol::{LedgerMessage, LedgerRequest};
use rampart_testbed::memory_disk::MemoryDisk;
use rampart_types::api::{DiskLimit, PruningWait};
use rampart_types::{
    CommitCertificate, ControlDigests, EventKind, Position, ServerIndex, Transition,
};
use std::time::Duration;

pub const LINK_DELAY: Option<Duration> = Some(Duration::from_millis(10));

/// Returns a federation whose servers 1 to 3 are running, and a stopped one with the same keys and
/// first commit. Server 0 of the first is stopped, and has the log of the second. Each branch
/// continues with the given number of commits and of votes in each.
pub fn create_branches(branches: [(usize, usize); 2]) -> (TestFederation, TestFederation) {
    let [mut federation, mut other] = [(); 2].map(|()| TestFederation::start(4, 4));
    [&mut federation, &mut other].into_iter().for_each(|branch| branch.commit_votes(1, 3));
    // The next events of the two branches have different nonces.
    other.create_votes(1);
    federation.commit_votes(branches[0].0, branches[0].1);
    other.commit_votes(branches[1].0, branches[1].1);
    [&mut federation, &mut other].into_iter().for_each(|branch| branch.network.stop(0));
    federation.network.servers[0].disk = other.network.servers[0].disk.copy();
    (federation, other)
}

#[track_caller]
pub fn expect_fork_halt(federation: &mut TestFederation, servers: impl IntoIterator<Item = usize>) {
    federation.network.run_for(Duration::from_secs(5));
    for server in servers {
        let halt_reason = &federation.network.get_process(server).halt_reason;
        assert!(matches!(halt_reason, Some(HaltReason::Fork { .. })), "{server}: {halt_reason:?}");
    }
}

#[test]
fn a_branch_of_empty_commits_halts_with_the_other_one() {
    for branches in [[(9, 0), (2, 4)], [(2, 4), (9, 0)], [(2, 0), (2, 4)]] {
        let (mut federation, _) = create_branches(branches);
        federation.network.start(0);
        expect_fork_halt(&mut federation, 0..4);
    }
}

#[test]
fn the_proof_of_a_fork_reaches_servers_without_a_link_to_the_other_branch() {
    let (mut federation, _) = create_branches([(2, 4), (3, 4)]);
    federation.network.stop(3);
    federation.network.servers[3].disk = MemoryDisk::new();
    federation.network.link_model =
        Box::new(|sender, recipient, _| LINK_DELAY.filter(|_| sender.abs_diff(recipient) == 1));
    federation.network.start(0);
    expect_fork_halt(&mut federation, 0..3);
    federation.network.start(3);
    expect_fork_halt(&mut federation, [3]);
}

#[test]
fn a_lost_proof_of_a_fork_is_sent_again() {
    let (mut federation, _) = create_branches([(2, 4), (3, 4)]);
    federation.network.link_model =
        Box::new(|sender, recipient, _| LINK_DELAY.filter(|_| sender != 3 && recipient != 3));
    federation.network.start(0);
    expect_fork_halt(&mut federation, 0..3);
    federation.network.link_model = Box::new(|_, _, _| LINK_DELAY);
    expect_fork_halt(&mut federation, [3]);
}

#[test]
fn a_fork_that_arises_after_the_comparison_on_a_link_halts_all_servers() {
    for (commit_count, vote_count) in [(9, 0), (9, 4)] {
        let (mut federation, _) = create_branches([(0, 0), (2, 4)]);
        federation.network.start(0);
        federation.network.run_for(Duration::from_secs(1));
        // Server 0 keeps its links, and executes none of these commits.
        let process = federation.network.servers[0].process.take();
        federation.commit_votes(commit_count, vote_count);
        federation.network.servers[0].process = process;
        federation.set_target(0);
        expect_fork_halt(&mut federation, 0..4);
    }
}

#[test]
fn a_fork_halt_survives_a_power_loss_and_the_kept_log_still_spreads() {
    let (mut federation, other) = create_branches([(2, 4), (3, 4)]);
    federation.network.start(0);
    expect_fork_halt(&mut federation, 0..4);
    (0..4).for_each(|server| federation.network.stop(server));
    for server in 0..4 {
        federation.network.start(server);
        assert!(federation.network.get_process(server).halt_reason.is_some());
        federation.send_commit(server, federation.get_stored_index(server) + 1, &[], &[]);
        federation.network.run_for(Duration::from_secs(60));
        let process = federation.network.get_process(server);
        assert!(process.checkpoints.is_empty() && !process.status.day_progress.is_signed);
        federation.network.stop(server);
    }
    (1..4).for_each(|server| federation.network.servers[server].disk = MemoryDisk::new());
    (0..4).for_each(|server| federation.network.start(server));
    federation.network.run_until(|network| (1..4).all(|it| get_stored_index(network, it) == 4));
    assert_eq!(federation.read_log(3), other.read_log(1));
    expect_fork_halt(&mut federation, 0..4);
}

#[test]
fn an_empty_server_downloads_the_kept_log_of_a_fork_from_a_peer_that_has_pruned() {
    let mut federation = TestFederation::start_with_stripes(4, 4, 16);
    let mut other = TestFederation::start_with_stripes(4, 4, 16);
    federation.seal_segments(24);
    federation.set_disk_limit(1, DiskLimit::Bytes(1));
    federation.wait_for_pruning(1, PruningWait::Retention);
    let kept_index = federation.get_stored_index(1);
    other.create_votes(1);
    other.commit_votes(kept_index as usize, 0);
    other.network.stop(0);
    [0, 2, 3].into_iter().for_each(|server| federation.network.stop(server));
    federation.network.servers[0].disk = other.network.servers[0].disk.copy();
    federation.network.start(0);
    expect_fork_halt(&mut federation, 0..2);
    federation.network.stop(0);
    federation.network.servers[0].disk = MemoryDisk::new();
    federation.network.start(0);
    federation.network.run_until(|network| get_stored_index(network, 0) == kept_index);
    expect_fork_halt(&mut federation, 0..2);
}

#[test]
fn forged_certificates_prove_no_fork() {
    let mut federation = TestFederation::start(4, 4);
    federation.commit_votes(3, 4);
    federation.network.link_model = Box::new(|sender, _, message| {
        if let (0, LedgerMessage::LogRoot(certificate)) = (sender, message) {
            certificate.checkpoint.log_size = Position(5);
        }
        LINK_DELAY
    });
    federation.network.restart(0);
    federation.network.run_for(Duration::from_secs(5));
    assert!((0..4).all(|server| federation.network.get_process(server).halt_reason.is_none()));
}

#[test]
fn a_checkpoint_mismatch_survives_a_power_loss() {
    let mut federation = TestFederation::start(4, 3);
    federation.commit_votes(1, 2);
    federation.network.start(3);
    let event = federation.sign_event(IMPORTED_ACCOUNT, EventKind::Vote, Position(1), b"");
    federation.send_commit(3, 1, &[event], &[]);
    let certificate = Box::new(federation.certificates[0].clone());
    federation.send_request(3, LedgerRequest::Certify(certificate));
    federation.network.restart(3);
    let halt_reason = &federation.network.get_process(3).halt_reason;
    assert!(matches!(halt_reason, Some(HaltReason::CheckpointMismatch(_))), "{halt_reason:?}");
}

/// Returns a federation whose servers 1 to 3 have pruned, and the certificate of a branch that differs
/// only in the last entries of its incomplete second stripe. Server 0 is stopped, and has that branch
/// if `is_forked`, and otherwise their common prefix.
fn create_pruned_fork(is_forked: bool) -> (TestFederation, CommitCertificate) {
    let [mut federation, mut other] =
        [(); 2].map(|()| TestFederation::start_with_stripes(4, 4, 16));
    [&mut federation, &mut other].into_iter().for_each(|branch| branch.commit_votes(1, 19));
    let common_disk = federation.network.servers[0].disk.copy();
    other.create_votes(1);
    other.commit_votes(1, 3);
    federation.commit_votes(1, 3);
    federation.seal_segments(24);
    (1..4).for_each(|server| federation.set_disk_limit(server, DiskLimit::Bytes(1)));
    (1..4).for_each(|server| federation.wait_for_pruning(server, PruningWait::Retention));
    [&mut federation, &mut other].into_iter().for_each(|branch| branch.network.stop(0));
    federation.network.servers[0].disk =
        if is_forked { other.network.servers[0].disk.copy() } else { common_disk };
    (federation, other.certificates.pop().unwrap())
}

#[test]
fn a_fork_at_a_position_that_all_peers_have_pruned_halts_all_servers() {
    for is_restarted in [false, true] {
        let (mut federation, _) = create_pruned_fork(true);
        federation.network.start(0);
        let forked_entries = federation.read_log(0);
        federation.set_target(0);
        federation.network.run_until(|network| get_stored_index(network, 0) > 2);
        if is_restarted {
            federation.network.restart(0);
            federation.set_target(0);
        }
        federation.network.run_for(Duration::from_secs(120));
        expect_fork_halt(&mut federation, 0..4);
        let log = federation.get_log(0);
        let positions = Position(1)..=Position(forked_entries.len() as u64);
        let stored_entries = SharedLog::read_old_entries(&log, Position(1), positions).unwrap();
        assert_eq!(stored_entries, forked_entries);
    }
}

/// Returns whether the only server with a pruned log halts with three servers of another branch, which
/// has `vote_count` entries of its own, and whether those have kept it.
fn meet_pruned_branch(vote_count: usize) -> (bool, bool) {
    let [mut federation, mut other] =
        [(); 2].map(|()| TestFederation::start_with_stripes(4, 4, 16));
    [&mut federation, &mut other].into_iter().for_each(|branch| branch.commit_votes(1, 19));
    other.create_votes(1);
    other.commit_votes(1, vote_count);
    federation.seal_segments(24);
    federation.set_disk_limit(0, DiskLimit::Bytes(1));
    federation.wait_for_pruning(0, PruningWait::Retention);
    for server in 1..4 {
        [&mut federation, &mut other].into_iter().for_each(|branch| branch.network.stop(server));
        federation.network.servers[server].disk = other.network.servers[server].disk.copy();
    }
    for server in 1..4 {
        federation.network.start(server);
        federation.set_target(server);
    }
    federation.network.run_for(Duration::from_secs(60));
    let has_halted = (0..4).all(|it| federation.network.get_process(it).halt_reason.is_some());
    (has_halted, (1..4).all(|server| federation.get_stored_index(server) == 2))
}

#[test]
fn a_pruned_branch_replaces_no_log_that_differs_in_a_complete_stripe() {
    assert_eq!(meet_pruned_branch(14), (true, true));
}

#[test]
#[should_panic(expected = "known issue ops-52")]
fn a_pruned_branch_replaces_no_log_that_differs_only_in_a_lost_stripe() {
    assert_eq!(meet_pruned_branch(3), (true, true), "known issue ops-52");
}

#[test]
fn a_server_whose_head_all_peers_have_pruned_backfills_its_log_without_a_halt() {
    let (mut federation, _) = create_pruned_fork(false);
    federation.network.start(0);
    federation.set_target(0);
    federation.network.run_until(|network| get_stored_index(network, 0) > 1);
    federation.network.run_until(|it| it.get_process(0).log.get_first_position() == Position(1));
    assert!((0..4).all(|server| federation.network.get_process(server).halt_reason.is_none()));
}

#[test]
fn a_presented_certificate_that_contradicts_a_pruned_position_halts_all_servers() {
    let (mut federation, forked_certificate) = create_pruned_fork(false);
    let kept_certificate = federation.certificates[1].clone();
    federation.network.deliver(1, LedgerInput::Evidence(Box::new(kept_certificate)));
    federation.network.run_for(Duration::from_secs(10));
    assert!(federation.network.get_process(1).halt_reason.is_none());
    federation.network.deliver(1, LedgerInput::Evidence(Box::new(forked_certificate)));
    expect_fork_halt(&mut federation, 1..4);
}

/// Returns a first transition with `certificate`, whose change that does not cover.
fn build_transition(
    federation: &TestFederation,
    certificate: CommitCertificate,
) -> Box<Transition> {
    let change = federation.federation.configuration.create_empty_change();
    let (control_state, sealed_segment) = Default::default();
    let digests = ControlDigests { control_state, sealed_segment };
    Box::new(Transition { change, digests, certificate })
}

#[test]
fn a_transition_of_another_branch_from_a_chain_exchange_halts_all_servers() {
    let (mut federation, mut other) = create_branches([(3, 4), (2, 4)]);
    let transition = build_transition(&federation, other.certificates.pop().unwrap());
    federation.network.deliver(1, LedgerInput::Transition(transition));
    expect_fork_halt(&mut federation, 1..4);
}

#[test]
fn a_transition_of_another_branch_at_a_pruned_position_halts_all_servers() {
    let (mut federation, forked_certificate) = create_pruned_fork(false);
    let send_transition = |federation: &mut TestFederation, certificate| {
        let message = LedgerMessage::Transition(build_transition(federation, certificate));
        federation.network.deliver(1, LedgerInput::Message { sender: ServerIndex(2), message });
    };
    let kept_certificate = federation.certificates[1].clone();
    send_transition(&mut federation, kept_certificate);
    federation.network.run_for(Duration::from_secs(10));
    assert!(federation.network.get_process(1).halt_reason.is_none());
    send_transition(&mut federation, forked_certificate);
    expect_fork_halt(&mut federation, 1..4);
}

#[test]
fn a_pending_certificate_that_a_snapshot_passes_is_compared() {
    let (mut federation, forked_certificate) = create_pruned_fork(false);
    federation.network.start(0);
    federation.network.deliver(0, LedgerInput::Evidence(Box::new(forked_certificate)));
    federation.set_target(0);
    federation.network.run_for(Duration::from_secs(120));
    expect_fork_halt(&mut federation, 0..4);
}
