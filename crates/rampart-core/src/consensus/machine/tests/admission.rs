//! Admission and forwarding under a backlog.

use super::*;
use crate::consensus::event_queue::QueuedEvent;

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
        server.environment.now = period * round;
        server.mempool.adjust_limits(&server.environment, 0, is_fetching);
        let proposed = server.mempool.take_batch(&mut server.environment, Round(round.into()));
        proposed.map_or(0, |proposed| proposed.batch.events.len())
    };
    server.environment.now = period;
    server.mempool.adjust_limits(&server.environment, 0, false);
    assert_eq!([2, 3, 4].map(|round| take_event_count(&mut server, round, false)), [1, 1, 98]);

    // A commit that waits for a peer's batch is no backlog, so the limit rises again.
    (5..40).for_each(|round| _ = take_event_count(&mut server, round, true));
    server.mempool.submit(&server.environment, vec![event; 100]);
    assert_eq!(take_event_count(&mut server, 40, true), 100);
}
