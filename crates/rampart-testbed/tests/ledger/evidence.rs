//! Certificates that clients present, and that peers pass on.

use crate::federation::TestFederation;
use crate::halting::{LINK_DELAY, create_branches, expect_fork_halt};
use rampart_core::ledger::LedgerInput;
use rampart_core::protocol::LedgerMessage;
use rampart_types::{Checkpoint, CommitCertificate, Position, ServerIndex};
use std::time::Duration;

fn present_certificate(
    federation: &mut TestFederation,
    server: usize,
    certificate: &CommitCertificate,
) {
    federation.network.deliver(server, LedgerInput::Evidence(Box::new(certificate.clone())));
}

#[track_caller]
fn expect_unreached(federation: &mut TestFederation, expected: Option<Checkpoint>) {
    federation.network.run_for(Duration::from_secs(2));
    for server in federation.network.list_running() {
        let process = federation.network.get_process(server);
        assert!(process.halt_reason.is_none(), "server {server}: {:?}", process.halt_reason);
        assert_eq!(process.status.unreached_checkpoint, expected, "server {server}");
    }
}

#[test]
fn a_certificate_of_another_branch_halts_all_servers_durably() {
    for branches in [[(9, 0), (2, 4)], [(2, 4), (9, 0)], [(3, 4), (2, 4)], [(2, 4), (4, 2)]] {
        let (mut federation, other) = create_branches(branches);
        present_certificate(&mut federation, 1, other.certificates.last().unwrap());
        expect_fork_halt(&mut federation, 1..4);
        (1..4).for_each(|server| federation.network.stop(server));
        federation.network.start(2);
        expect_fork_halt(&mut federation, [2]);
    }
}

#[test]
fn a_certificate_beyond_the_log_is_stored_by_all_servers_and_halts_them_at_a_later_conflict() {
    let (mut federation, other) = create_branches([(0, 0), (2, 4)]);
    let certificate = other.certificates.last().unwrap();
    present_certificate(&mut federation, 1, certificate);
    // A lower certificate does not displace it.
    present_certificate(&mut federation, 1, &other.certificates[1]);
    expect_unreached(&mut federation, Some(certificate.checkpoint));
    (1..4).for_each(|server| federation.network.stop(server));
    for server in [3, 2, 1] {
        federation.network.start(server);
        expect_unreached(&mut federation, Some(certificate.checkpoint));
    }
    federation.commit_votes(1, 9);
    expect_fork_halt(&mut federation, 1..4);
}

#[test]
fn a_lagging_server_reaches_a_presented_certificate_without_a_halt() {
    let mut federation = TestFederation::start(4, 3);
    federation.commit_votes(5, 3);
    federation.network.start(3);
    for certificate in federation.certificates.clone() {
        (0..4).for_each(|server| present_certificate(&mut federation, server, &certificate));
    }
    federation.network.run_for(Duration::from_secs(2));
    assert!(federation.network.get_process(3).status.unreached_checkpoint.is_some());
    federation.set_target(3);
    federation.wait_for_catch_up(3);
    expect_unreached(&mut federation, None);
    federation.network.restart(3);
    expect_unreached(&mut federation, None);
}

#[test]
fn the_signers_store_a_commit_whose_certificate_only_a_client_holds() {
    let mut federation = TestFederation::start(4, 4);
    let events = federation.create_votes(2);
    (0..2).for_each(|server| federation.send_commit(server, 1, &events, &[]));
    let certificate = federation.sign_checkpoint(federation.network.get_process(0).checkpoints[0]);
    present_certificate(&mut federation, 3, &certificate);
    federation.network.run_for(Duration::from_secs(2));
    assert_eq!([0, 1].map(|server| federation.get_stored_index(server)), [1, 1]);
}

#[test]
fn the_newest_certificates_cause_no_message_on_a_server_that_keeps_pace() {
    let mut federation = TestFederation::start(4, 3);
    let commits: Vec<_> = (0..30).map(|_| federation.create_votes(1)).collect();
    commits.iter().for_each(|events| drop(federation.commit(events)));
    federation.network.start(3);
    federation.network.link_model = Box::new(|_, _, message| {
        assert!(!matches!(message, LedgerMessage::Evidence(_)));
        LINK_DELAY
    });
    let certificates = federation.certificates.clone();
    for (index, events) in commits.iter().enumerate() {
        present_certificate(&mut federation, 3, &certificates[(index + 2).min(29)]);
        federation.send_commit(3, index as u64 + 1, events, &[]);
        let certificate = Box::new(certificates[index].clone());
        federation.send_request(3, rampart_core::protocol::LedgerRequest::Certify(certificate));
        federation.network.run_for(Duration::from_millis(200));
    }
    expect_unreached(&mut federation, None);
}

#[test]
fn a_forged_certificate_of_a_peer_has_no_effect() {
    let mut federation = TestFederation::start(4, 4);
    federation.commit_votes(2, 3);
    for (index_offset, log_size) in [(0, 9), (5, 9), (5, 1)] {
        let mut certificate = Box::new(federation.certificates[1].clone());
        certificate.checkpoint.commit_index.0 += index_offset;
        certificate.checkpoint.log_size = Position(log_size);
        let message = LedgerMessage::Evidence(certificate);
        federation.network.deliver(0, LedgerInput::Message { sender: ServerIndex(3), message });
    }
    expect_unreached(&mut federation, None);
}
