//! The start of a server whose disk is a copy (R2).

use super::*;
use crate::protocol::RecoveryReply;

/// Answers the recovery requests to `peers` in the poll at `seconds`, and polls again.
fn answer_requests(server: &mut Consensus, seconds: u64, peers: &[u16], is_signing: bool) {
    let now = Duration::from_secs(seconds);
    for output in server.poll_outputs(now) {
        let ConsensusOutput::Send(envelope) = output else { continue };
        for message in &envelope.messages {
            let Message::Consensus(ConsensusMessage::RecoveryRequest { nonce }) = *message else {
                continue;
            };
            let reply = RecoveryReply { nonce, round: Round(0), latest_vertex: None, is_signing };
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
        answer_requests(&mut server, seconds, &[1, 2], false);
    }
    server
}

#[test]
fn a_copy_signs_only_after_replies_of_all_peers_or_of_a_signing_quorum() {
    for (peers, is_signing) in [(&[3][..], false), (&[1, 2], true)] {
        let mut server = start_beside_waiting_peers(true);
        assert!(!server.recovery.may_sign() && server.recovery.is_unconfirmed_copy());
        answer_requests(&mut server, 7200, peers, is_signing);
        assert!(server.recovery.may_sign(), "{peers:?}");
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
    answer_requests(&mut server, 0, &[1, 2], false);
    for peer in [1, 2].map(ServerIndex) {
        assert!(server.view.authors.get_latest_round(peer) > Round(0));
    }
    assert!(server.recovery.is_unconfirmed_copy());
}
