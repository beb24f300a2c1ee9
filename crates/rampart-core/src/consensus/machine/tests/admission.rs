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
