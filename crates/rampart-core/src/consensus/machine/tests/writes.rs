//! What a proposal waits for.

use super::*;
use crate::protocol::Payload;

/// Returns a server that has made its first proposal durable.
fn start_proposing_server(fixture: &Fixture) -> Consensus {
    let mut server = fixture.start_paced_server();
    for (peer, message) in poll_messages(&mut server, Timestamp::ZERO) {
        if let ConsensusMessage::RecoveryRequest { nonce } = message {
            let (round, latest_vertex) = (Round(0), None);
            let reply = ConsensusMessage::RecoveryReply(crate::protocol::RecoveryReply {
                nonce,
                round,
                latest_vertex,
                sender_state: HandshakeState::Signing,
            });
            receive_message(&mut server, Timestamp::ZERO, peer, reply);
        }
    }
    server.poll_outputs(Timestamp::ZERO);
    server.handle_input(Timestamp::ZERO, ConsensusInput::WriteCompleted);
    server.poll_outputs(Timestamp::ZERO);
    assert_eq!(server.view.get_own_round(), Round(1));
    server
}

#[test]
fn a_proposal_reaches_the_driver_before_the_rest_of_its_poll() {
    let fixture = Fixture::new();
    let mut server = start_proposing_server(&fixture);
    let now = Duration::from_millis(300);
    for vertex in fixture.sign_round(&[]) {
        receive_message(&mut server, now, vertex.author.0, ConsensusMessage::Vertex(vertex));
    }

    assert!(matches!(server.poll_outputs(now)[..], [ConsensusOutput::Write(_)]));
    assert_eq!(server.get_deadline(), now);
    assert!(matches!(server.poll_outputs(now)[..], [.., ConsensusOutput::Status(_)]));
    assert!(server.get_deadline() > now);
}

#[test]
fn large_batches_are_written_ahead_unless_a_group_commit_is_outstanding() {
    let mut server = start_proposing_server(&Fixture::new());
    let half_payload = Payload(vec![0; server.write_ahead_bytes / 2].into());
    let append_and_poll = |server: &mut Consensus| {
        let record = WalRecord::Batch { round: Round(1), payload: half_payload.clone() };
        server.effects.append_record(record);
        server.poll_outputs(Timestamp::ZERO).into_iter().find_map(|output| match output {
            ConsensusOutput::WriteAhead(records) => Some(records.len()),
            _ => None,
        })
    };
    assert_eq!([(); 4].map(|_| append_and_poll(&mut server)), [None, Some(2), None, Some(2)]);

    server.effects.start_write(ServerSet::EMPTY, ServerSet::EMPTY, None, Vec::new());
    assert_eq!([(); 2].map(|_| append_and_poll(&mut server)), [None, None]);
    server.handle_input(Timestamp::ZERO, ConsensusInput::WriteCompleted);
    assert_eq!(append_and_poll(&mut server), Some(3));
}

#[test]
fn verification_waits_for_the_next_proposal_during_a_write_and_has_an_imprecise_timer() {
    let fixture = Fixture::with_size(100);
    let mut server = start_proposing_server(&fixture);
    server.effects.start_write(ServerSet::EMPTY, ServerSet::EMPTY, None, Vec::new());
    let bytes = fixture.sign_event().as_bytes().clone();
    let vertex = fixture.sign_vertex(1, &[], |it| it.batch = Some(BatchHeader::compute(&bytes)));
    for message in [ConsensusMessage::Vertex(vertex), ConsensusMessage::Batch(Payload(bytes))] {
        receive_message(&mut server, Timestamp::ZERO, 1, message);
    }
    let starts_job = |server: &mut Consensus, now| {
        server.poll_outputs(now).iter().any(|output| matches!(output, ConsensusOutput::Verify(_)))
    };
    assert!(!starts_job(&mut server, Timestamp::ZERO));
    let interval = server.view.timing.get_pacing_interval();
    let due_at = interval - interval / 6;
    assert!(!starts_job(&mut server, due_at - Duration::from_micros(1)));
    assert_eq!(server.get_deadline(), due_at + server.view.timing.get_timer_slack());
    assert!(starts_job(&mut server, due_at));
}
