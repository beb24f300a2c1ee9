//! The start of a server whose disk is a copy (R2).

use super::*;
use crate::protocol::{HandshakeState, RecoveryReply};

/// Answers the recovery requests to `peers` in the poll at `seconds`, and polls again.
fn answer_requests(server: &mut Consensus, seconds: u64, peers: &[u16], state: HandshakeState) {
    let now = Duration::from_secs(seconds);
    for output in server.poll_outputs(now) {
        let ConsensusOutput::Send(envelope) = output else { continue };
        for message in &envelope.messages {
            let Message::Consensus(ConsensusMessage::RecoveryRequest { nonce }) = *message else {
                continue;
            };
            let reply =
                RecoveryReply { nonce, round: Round(0), latest_vertex: None, sender_state: state };
            for &peer in peers.iter().filter(|it| envelope.recipients.contains(ServerIndex(**it))) {
                receive_message(server, now, peer, ConsensusMessage::RecoveryReply(reply.clone()));
            }
        }
    }
    server.poll_outputs(now);
}

/// Returns a server that has waited an hour, with replies of two peers that do not sign.
fn start_beside_waiting_peers(is_known_copy: bool) -> Consensus {
    let mut server = Fixture::new().start_server(Vec::new());
    if is_known_copy {
        server.mark_disk_as_copy();
    }
    for seconds in [0, 3600] {
        answer_requests(&mut server, seconds, &[1, 2], HandshakeState::Waiting);
    }
    server
}

#[test]
fn a_copy_signs_only_after_replies_of_all_peers_or_of_a_signing_quorum() {
    for (peers, state) in [(&[3][..], HandshakeState::Waiting), (&[1, 2], HandshakeState::Signing)]
    {
        let mut server = start_beside_waiting_peers(true);
        assert!(!server.recovery.may_sign() && server.recovery.is_unconfirmed_copy());
        answer_requests(&mut server, 7200, peers, state);
        assert!(server.recovery.may_sign(), "{peers:?}");
    }
}

#[test]
fn a_start_beside_no_signing_quorum_waits_10_seconds_for_an_absent_server() {
    for (state, wait_seconds) in [(HandshakeState::Waiting, 10), (HandshakeState::Signing, 0)] {
        let mut server = Fixture::new().start_server(Vec::new());
        answer_requests(&mut server, 0, &[1, 2], state);
        for seconds in 0..=10 {
            server.poll_outputs(Duration::from_secs(seconds));
            assert_eq!(server.recovery.may_sign(), seconds >= wait_seconds, "at {seconds} s");
        }
    }
}

/// A snapshot of the whole machine gives exactly the inputs of a restart beside a crashed peer.
#[test]
#[should_panic(expected = "known issue K1")]
fn a_server_on_a_snapshot_of_its_machine_waits_for_the_newer_peer() {
    let server = start_beside_waiting_peers(false);
    assert!(!server.recovery.may_sign(), "known issue K1: the server signs on an old snapshot");
}

#[test]
fn vertices_that_older_copies_have_lost_do_not_confirm_a_copy() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(build_records(&fixture.sign_round(&[])));
    server.mark_disk_as_copy();
    answer_requests(&mut server, 0, &[1, 2], HandshakeState::Waiting);
    for peer in [1, 2].map(ServerIndex) {
        assert!(server.view.authors.get_latest_round(peer) > Round(0));
    }
    assert!(server.recovery.is_unconfirmed_copy());
}

#[test]
fn a_detected_copy_needs_more_than_f_peers_that_are_no_copies() {
    for original_count in 0..=3 {
        let mut server = Fixture::new().start_server(Vec::new());
        server.mark_disk_as_copy();
        let (originals, copies) = [1, 2, 3].split_at(original_count);
        answer_requests(&mut server, 0, copies, HandshakeState::UnconfirmedCopy);
        answer_requests(&mut server, 3600, originals, HandshakeState::Signing);
        assert_eq!(server.recovery.may_sign(), original_count > 1, "{original_count}");
    }
}

#[test]
fn a_stale_disk_counts_a_copy_only_once_that_is_confirmed() {
    let record = WalRecord::SigningState { floor: Round(0), is_recovering: true };
    let mut server = Fixture::new().start_server(vec![record]);
    answer_requests(&mut server, 0, &[1, 2], HandshakeState::Signing);
    answer_requests(&mut server, 3600, &[3], HandshakeState::UnconfirmedCopy);
    assert!(server.recovery.is_recovering());
    answer_requests(&mut server, 7200, &[3], HandshakeState::Signing);
    assert!(server.recovery.may_sign());
}

#[test]
fn a_stale_disk_discards_the_reply_of_a_peer_that_then_reports_a_lost_disk() {
    let record = WalRecord::SigningState { floor: Round(0), is_recovering: true };
    let mut server = Fixture::new().start_server(vec![record]);
    answer_requests(&mut server, 0, &[1, 2], HandshakeState::Signing);
    receive_message(&mut server, Timestamp::ZERO, 1, ConsensusMessage::DiskLost);
    answer_requests(&mut server, 3600, &[3], HandshakeState::Signing);
    assert!(server.recovery.is_recovering());
    answer_requests(&mut server, 7200, &[1], HandshakeState::Signing);
    assert!(server.recovery.may_sign());
}

#[test]
fn reports_of_lost_disks_do_not_add_up_while_the_log_grows() {
    let (fixture, now) = (Fixture::new(), Duration::from_secs(3600));
    let mut server = fixture.start_server(Vec::new());
    let mut find_cause_after = |index: u64, reporters: &[u16]| {
        server.advance_to_stored(&fixture.certify_commit(index, Round(0)));
        let now = now * index as u32;
        for &peer in reporters {
            receive_message(&mut server, now, peer, ConsensusMessage::DiskLost);
        }
        server.poll_outputs(now);
        server.recovery.find_resume_cause(&server.view)
    };
    assert_eq!(find_cause_after(1, &[1]), None);
    assert_eq!(find_cause_after(2, &[2]), None);
    assert!(find_cause_after(3, &[1, 2]).is_some());
}

#[test]
fn reports_of_lost_disks_expire_by_time_alone() {
    let (fixture, now) = (Fixture::new(), Duration::from_secs(3600));
    let mut server = fixture.start_server(Vec::new());
    (1..3).for_each(|peer| receive_message(&mut server, now, peer, ConsensusMessage::DiskLost));
    server.advance_to_stored(&fixture.certify_commit(1, Round(0)));
    for (now, has_cause) in [(now, true), (2 * now, false)] {
        server.poll_outputs(now);
        assert_eq!(server.recovery.find_resume_cause(&server.view).is_some(), has_cause);
    }
}

#[test]
fn reports_of_lost_disks_last_until_slower_peers_repeat_them() {
    let (mut server, interval) = (Fixture::new().start_server(Vec::new()), Duration::from_secs(60));
    for (now, peer) in [(interval, 1), (interval, 2), (2 * interval, 1), (2 * interval, 2)] {
        receive_message(&mut server, now, peer, ConsensusMessage::DiskLost);
    }
    server.poll_outputs(3 * interval);
    assert!(server.recovery.find_resume_cause(&server.view).is_some());
}

#[test]
fn an_old_disk_stops_signing_if_a_lost_vertex_arrives_before_the_last_reply() {
    let (fixture, now) = (Fixture::new(), Duration::from_secs(3600));
    let mut server = start_beside_waiting_peers(false);
    assert!(server.recovery.may_sign());
    let first_round = fixture.sign_round(&[]);
    let lost_vertex = fixture.sign_vertex(0, &first_round, |_| {});
    for vertex in first_round.into_iter().chain([lost_vertex]) {
        server.view.authors.observe_vertex(&vertex);
    }
    let messages = poll_messages(&mut server, now);
    assert!(server.recovery.is_recovering());
    assert!(messages.iter().any(|(_, message)| matches!(message, ConsensusMessage::DiskLost)));
}

#[test]
fn the_reply_of_a_detected_copy_completes_no_quorum_while_a_reply_is_missing() {
    use HandshakeState::*;
    for (peer, state) in [(2, Signing), (3, UnconfirmedCopy)] {
        let mut server = Fixture::new().start_server(Vec::new());
        answer_requests(&mut server, 0, &[1], Waiting);
        for seconds in [3600, 7200] {
            answer_requests(&mut server, seconds, &[2], UnconfirmedCopy);
        }
        assert!(!server.recovery.may_sign());
        answer_requests(&mut server, 10_800, &[peer], state);
        server.poll_outputs(Duration::from_secs(14_400));
        assert!(server.recovery.may_sign(), "server {peer}: {state:?}");
    }
}

#[test]
fn a_copy_replies_as_an_unconfirmed_copy() {
    let mut server = Fixture::new().start_server(Vec::new());
    server.mark_disk_as_copy();
    let request = ConsensusMessage::RecoveryRequest { nonce: 1 };
    receive_message(&mut server, Timestamp::ZERO, 1, request);
    let messages = poll_messages(&mut server, Timestamp::ZERO);
    let state = messages.iter().find_map(|(_, message)| match message {
        ConsensusMessage::RecoveryReply(reply) => Some(reply.sender_state),
        _ => None,
    });
    assert_eq!(state, Some(HandshakeState::UnconfirmedCopy));
}

/// This server and server 1 get the same inputs if they are old copies, server 2 is as far behind,
/// and server 3 has a later certificate.
#[test]
fn two_unconfirmed_copies_do_not_sign_beside_an_absent_server() {
    let mut server = Fixture::new().start_server(Vec::new());
    server.mark_disk_as_copy();
    answer_requests(&mut server, 0, &[1], HandshakeState::UnconfirmedCopy);
    answer_requests(&mut server, 3600, &[2], HandshakeState::Signing);
    server.poll_outputs(Duration::from_secs(7200));
    assert!(server.recovery.is_unconfirmed_copy() && !server.recovery.may_sign());
}
