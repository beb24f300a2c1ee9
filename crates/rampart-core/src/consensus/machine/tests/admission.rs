//! Admission and forwarding under a backlog.

use super::*;
use crate::consensus::mempool::{EventQueue, QueuedEvent};

#[test]
fn failed_events_beyond_one_own_batch_can_be_forwarded_again() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let event = (*fixture.sign_event()).clone();
    let target_bytes = server.mempool.get_target_batch_bytes(&server.environment);
    let event_count = 10 * target_bytes / event.as_bytes().len();
    let build_failed_event = |index| QueuedEvent {
        event: event.clone(),
        admitted_at: Duration::from_micros(index as u64),
        failure_count: u8::MAX,
    };
    server.mempool.requeue(&server.environment, (0..event_count).map(build_failed_event).collect());
    let retained_count = target_bytes / event.as_bytes().len() + 1;
    assert_eq!(
        server.mempool.queue.get_byte_count(),
        (event_count - retained_count) * event.as_bytes().len()
    );
    let oldest_released = Duration::from_micros(retained_count as u64);
    assert_eq!(server.mempool.queue.get_oldest_admission(), Some(oldest_released));
}

#[test]
fn a_ledger_backlog_limits_batches_but_not_overdue_events() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let (event, period) = (fixture.sign_event(), Duration::from_millis(200));
    server.mempool.submit(&server.environment, vec![event.clone(); 100]);
    server.mempool.backlog_limit.observe_ordered(CommitIndex(1), 10 << 20);
    let take_event_count = |server: &mut Consensus, round: u32, is_fetching| {
        server.environment.view.now = period * round;
        server.mempool.adjust_limits(&server.environment, 0, is_fetching);
        let proposed = server.mempool.take_batch(&mut server.environment, Round(round.into()));
        proposed.map_or(0, |proposed| proposed.batch.events.len())
    };
    server.environment.view.now = period;
    server.mempool.adjust_limits(&server.environment, 0, false);
    assert_eq!([2, 3, 4].map(|round| take_event_count(&mut server, round, false)), [1, 1, 98]);

    // A commit that waits for a peer's batch is no backlog, so the limit rises again.
    (5..40).for_each(|round| _ = take_event_count(&mut server, round, true));
    server.mempool.submit(&server.environment, vec![event; 100]);
    assert_eq!(take_event_count(&mut server, 40, true), 100);
}

#[test]
fn returned_events_merge_into_the_queue_by_admission_time() {
    let event = (*Fixture::new().sign_event()).clone();
    let build_event = |time_ms: &u64| QueuedEvent {
        event: event.clone(),
        admitted_at: Duration::from_millis(*time_ms),
        failure_count: 0,
    };
    let mut queue = EventQueue::default();
    for times_ms in [&[2, 4, 6, 9][..], &[], &[7, 3], &[10], &[0, 1], &[5, 8]] {
        queue.insert_all(times_ms.iter().map(build_event).collect());
    }
    let events = queue.take_oldest(usize::MAX, usize::MAX);
    assert!(events.iter().map(|queued| queued.admitted_at.as_millis()).eq(0..=10));
    assert_eq!(queue.get_byte_count(), 0);
}

#[test]
fn a_server_with_a_backlog_still_sends_full_forwards() {
    let fixture = Fixture::with_size(160);
    let mut server = fixture.start_server(Vec::new());
    server.mempool.backlog_limit.observe_ordered(CommitIndex(1), 10 << 20);
    let mut now = Timestamp::ZERO;
    let mut parents = Vec::new();
    for _ in 0..3 {
        (now, parents) = (now + Duration::from_millis(200), fixture.sign_round(&parents));
        for vertex in &parents {
            let message = ConsensusMessage::Vertex(vertex.clone());
            receive_message(&mut server, now, vertex.author.0, message);
        }
        server.poll_outputs(now);
    }
    assert!(server.mempool.get_target_batch_bytes(&server.environment) < 1000);

    server.handle_input(now, ConsensusInput::Submit(vec![fixture.sign_event(); 1000]));
    poll_messages(&mut server, now);
    assert!(server.mempool.get_own_bytes() < 1000);
}
