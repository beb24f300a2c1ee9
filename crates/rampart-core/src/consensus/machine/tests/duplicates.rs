//! What a server does with a submitted event that a peer's batch already holds.

use super::*;
use rampart_types::Batch;

const AUTHOR: ServerIndex = ServerIndex(1);

/// Indexes a batch of [`AUTHOR`] with `event`, whose other event differs for each `round`.
fn index_batch(server: &mut Consensus, event: &VerifiedEvent, round: u64, commit: Option<u64>) {
    let id = &server.view.context.federation.id;
    let signer = AccountSigner::for_test_account(round + 1);
    let other = signer.sign_event(id, EventKind::Vote, Position(10), Nonce::default(), b"");
    let batch = Batch::decode_and_append(id, Vec::new(), [&other.unwrap(), &**event].into_iter());
    let index = &mut server.mempool.duplicates.index;
    index.add_batch((Round(round), AUTHOR), &batch.unwrap(), commit.map(CommitIndex));
}

#[test]
fn an_event_of_a_delivered_batch_is_dropped_until_that_commit_is_stored() {
    let fixture = Fixture::new();
    let (mut server, event) = (fixture.start_server(Vec::new()), fixture.sign_event());
    index_batch(&mut server, &event, 1, Some(1));
    for (stored_index, is_queued) in [(0, false), (1, true)] {
        let index = &mut server.mempool.duplicates.index;
        index.observe_stored(CommitIndex(stored_index), Round(1), Round(1));
        server.handle_input(Timestamp::ZERO, ConsensusInput::Submit(vec![event.clone()]));
        server.poll_outputs(Timestamp::ZERO);
        assert_eq!((server.mempool.has_work(), server.forwarder.is_busy()), (is_queued, false));
    }
}

#[test]
fn a_queued_event_enters_no_batch_once_a_peer_has_proposed_it() {
    let fixture = Fixture::new();
    let (mut server, event) = (fixture.start_server(Vec::new()), fixture.sign_event());
    server.handle_input(Timestamp::ZERO, ConsensusInput::Submit(vec![event.clone()]));
    index_batch(&mut server, &event, 1, None);
    server.view.now = Duration::from_secs(1);
    assert!(server.mempool.take_batch(&server.view, &mut server.effects, Round(1)).is_none());
    server.poll_outputs(Duration::from_secs(1));
    assert!(server.forwarder.is_busy() && !server.mempool.has_work());
}

#[test]
fn an_author_that_repeats_an_event_in_unacknowledged_batches_delays_it_once() {
    let fixture = Fixture::new();
    let (mut server, event) = (fixture.start_server(Vec::new()), fixture.sign_event());
    index_batch(&mut server, &event, 1, None);
    server.handle_input(Timestamp::ZERO, ConsensusInput::Submit(vec![event.clone()]));
    let mut parents = Vec::new();
    let proposal_round = (1..20).find(|round| {
        let now = Duration::from_millis(100 * round);
        index_batch(&mut server, &event, *round, None);
        parents = fixture.sign_round(&parents);
        for vertex in &parents {
            let message = ConsensusMessage::Vertex(vertex.clone());
            receive_message(&mut server, now, vertex.author.0, message);
        }
        let messages = poll_messages(&mut server, now);
        messages.iter().any(|(_, it)| matches!(it, ConsensusMessage::Forward { .. }))
            || server.mempool.take_batch(&server.view, &mut server.effects, Round(*round)).is_some()
    });
    assert_eq!(proposal_round, Some(5));
}

#[test]
fn the_index_forgets_a_batch_that_is_never_ordered() {
    let fixture = Fixture::new();
    let (mut server, event) = (fixture.start_server(Vec::new()), fixture.sign_event());
    index_batch(&mut server, &event, 1, None);
    let index = &mut server.mempool.duplicates.index;
    let last_round = (1..100).find(|round| {
        index.observe_stored(CommitIndex(*round), Round(*round), Round(round + 5));
        index.find_batch(&event).is_none()
    });
    assert_eq!(last_round, Some(25));
}

#[test]
fn retried_events_return_their_share_of_a_burst_within_the_round() {
    let fixture = Fixture::with_size(100);
    let (mut server, event) = (fixture.start_server(Vec::new()), fixture.sign_event());
    index_batch(&mut server, &event, 1, Some(1));
    server.poll_outputs(Duration::from_millis(1));
    let max_bytes = server.mempool.get_max_submitted_bytes();
    let events = vec![event.clone(); max_bytes as usize / 2 / event.as_bytes().len()];
    server.handle_input(Duration::from_millis(2), ConsensusInput::Submit(events));
    let is_raised = |output: ConsensusOutput| matches!(output, ConsensusOutput::Status(it) if it.max_submitted_bytes > max_bytes * 5 / 4);
    assert!(server.poll_outputs(Duration::from_millis(2)).into_iter().any(is_raised));
}

#[test]
fn an_abandoned_own_event_waits_for_no_batch_unless_that_is_delivered() {
    for commit in [None, Some(1)] {
        let fixture = Fixture::new();
        let (mut server, event) = (fixture.start_server(Vec::new()), fixture.sign_event());
        let Consensus { mempool, view, effects, .. } = &mut server;
        view.now = Duration::from_secs(1);
        mempool.submit_events(view, vec![event.clone()]);
        assert!(mempool.take_batch(view, effects, Round(1)).is_some());
        let id = &view.context.federation.id;
        let batch = Batch::decode_and_append(id, Vec::new(), [&*event].into_iter()).unwrap();
        let slot = (Round(1), view.context.own_index);
        mempool.duplicates.index.add_batch(slot, &batch, commit.map(CommitIndex));
        mempool.abandon_batches(view);
        view.now += Duration::from_secs(1);
        let is_proposed = mempool.take_batch(view, effects, Round(2)).is_some();
        assert!(mempool.duplicates.take_diverted(&mut effects.counters).is_empty(), "{commit:?}");
        assert_eq!(is_proposed, commit.is_none());
    }
}
