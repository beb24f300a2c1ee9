//! The batches that a peer gets while it catches up.

use super::*;
use crate::protocol::Payload;

/// Broadcasts a batch behind a small message, and returns the recipients of each.
fn list_recipients(server: &mut Consensus) -> [Vec<u16>; 2] {
    let effects = &mut server.effects;
    effects.broadcast_after_write(ConsensusMessage::Batch(Payload(vec![1].into())));
    effects.broadcast_after_write(ConsensusMessage::Tips(Vec::new()));
    effects.schedule_write(Timestamp::ZERO);
    let mut recipients = [ServerSet::EMPTY; 2];
    for output in server.poll_outputs(Timestamp::ZERO) {
        let ConsensusOutput::Write(write) = output else { continue };
        for envelope in write.complete(|_| Ok::<_, ()>(())).unwrap() {
            for message in &envelope.messages {
                let index = usize::from(message.is_bulk());
                recipients[index] |= envelope.recipients;
            }
        }
    }
    server.handle_input(Timestamp::ZERO, ConsensusInput::WriteCompleted);
    recipients.map(|peers| peers.iter().map(|peer| peer.0).collect())
}

#[test]
fn a_paused_peer_gets_no_batch_until_it_resumes_or_proposes() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let resume = ConsensusMessage::PauseBatches { is_paused: false };
    for message in [resume, ConsensusMessage::Vertex(fixture.sign_vertex(3, &[], |_| {}))] {
        let pause = ConsensusMessage::PauseBatches { is_paused: true };
        receive_message(&mut server, Timestamp::ZERO, 3, pause);
        assert_eq!(list_recipients(&mut server), [vec![1, 2, 3], vec![1, 2]]);
        receive_message(&mut server, Timestamp::ZERO, 3, message);
        assert_eq!(list_recipients(&mut server), [vec![1, 2, 3], vec![1, 2, 3]]);
    }
}

#[test]
fn a_pause_is_repeated_after_the_stall_timeout_and_ended_once() {
    let Consensus { view, effects, batch_pauses, .. } =
        &mut Fixture::new().start_server(Vec::new());
    effects.take_outputs();
    let timeout = view.timing.get_stall_timeout();
    for (now, needs_pause, expected_count) in [
        (Timestamp::ZERO, false, 0),
        (Timestamp::ZERO, true, 1),
        (timeout / 2, true, 0),
        (timeout, true, 1),
        (timeout, false, 1),
        (timeout * 3, false, 0),
    ] {
        view.now = now;
        batch_pauses.send_requests(view, effects, needs_pause);
        assert_eq!(effects.take_outputs().len(), expected_count, "at {now:?}");
    }
}

#[test]
fn a_pause_is_repeated_on_a_new_link() {
    let Consensus { view, effects, batch_pauses, .. } =
        &mut Fixture::new().start_server(Vec::new());
    for needs_pause in [false, true] {
        batch_pauses.send_requests(view, effects, needs_pause);
        effects.take_outputs();
        batch_pauses.handle_connection(effects, ServerIndex(3));
        assert_eq!(effects.take_outputs().len(), usize::from(needs_pause));
    }
}

#[test]
fn a_reply_with_an_old_own_vertex_ends_no_pause() {
    let fixture = Fixture::new();
    let Consensus { view, batch_pauses, .. } = &mut fixture.start_server(Vec::new());
    view.dag.raise_floor(Round(20), Round(0));
    batch_pauses.set_paused(ServerIndex(3), true);
    batch_pauses.observe_vertex(view, &fixture.sign_vertex(3, &[], |_| {}));
    assert!(batch_pauses.get_paused_peers().contains(ServerIndex(3)));
}

#[test]
fn a_download_limits_requests_and_follows_the_certificates_until_its_lag_is_a_wave() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let certificate = Box::new(fixture.certify_commit(100, Round(60)).certificate);
    receive_message(&mut server, Timestamp::ZERO, 1, ConsensusMessage::Certificate(certificate));
    for (stored_index, expected) in
        [(50, [true; 2]), (90, [true; 2]), (97, [false, true]), (100, [false; 2])]
    {
        server.advance_to_stored(&fixture.certify_commit(stored_index, Round(stored_index - 30)));
        // The second poll sees the target that the first has set.
        (0..2).for_each(|_| _ = server.poll_outputs(Timestamp::ZERO));
        let actual = [server.catch_up.is_following(), server.view.peers.is_downlink_congested()];
        assert_eq!(actual, expected, "at commit {stored_index}");
    }
}

#[test]
fn a_download_continues_after_a_pause_until_it_covers_the_omitted_batches() {
    let fixture = Fixture::new();
    let mut server = fixture.start_paced_server();
    for author in 1..=2 {
        let vertex = fixture.sign_vertex(author, &[], |body| body.round = Round(106));
        server.view.authors.observe_vertex(&vertex);
    }
    let mut receive_certificate = |index, stored_index| {
        let certificate = Box::new(fixture.certify_commit(index, Round(index - 40)).certificate);
        receive_message(
            &mut server,
            Timestamp::ZERO,
            1,
            ConsensusMessage::Certificate(certificate),
        );
        server.advance_to_stored(&fixture.certify_commit(stored_index, Round(stored_index - 6)));
        server.poll_outputs(Timestamp::ZERO);
        (server.catch_up.is_following(), server.catch_up.get_target_index().0)
    };
    assert_eq!(receive_certificate(100, 50), (true, 100));
    assert_eq!(receive_certificate(100, 97), (false, 100));
    assert_eq!(receive_certificate(104, 98), (false, 104));
    assert_eq!(receive_certificate(108, 99), (false, 108));
    assert_eq!(receive_certificate(110, 100), (false, 108));
}

#[test]
fn no_vertex_is_requested_while_the_download_raises_the_floor_past_the_return() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    // The server returns in round 104.
    for (index, stored_index, expected) in
        [(100, 50, true), (130, 115, false), (150, 135, true), (160, 145, false)]
    {
        let certify_commit = |index| fixture.certify_commit(index, Round(index - 40));
        let message = ConsensusMessage::Certificate(Box::new(certify_commit(index).certificate));
        receive_message(&mut server, Timestamp::ZERO, 1, message);
        server.advance_to_stored(&certify_commit(stored_index));
        server.poll_outputs(Timestamp::ZERO);
        assert!(server.catch_up.is_following(), "at commit {index}");
        assert_eq!(server.catch_up.skips_vertices(), expected, "at commit {index}");
    }
}
