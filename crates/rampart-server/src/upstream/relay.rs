//! Passes a mirror's admitted events to its upstreams, until the downloaded log holds them.
//!
//! An upstream's answer only selects the next attempt. The client's outcome comes from the mirror's
//! own log, because a lying upstream can order an event that it has refused.

use super::{head::POLL_WAIT, publish_status};
use crate::{ServerHandle, read_clock};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use rampart_client::{ClientError, RequestSize, ServerClient};
use rampart_types::api::{BulkOutcomes, ErrorCode, MAX_BULK_EVENT_COUNT, MAX_BULK_REQUEST_BYTES};
use rampart_types::{Event, EventId, VerifiedEvent};
use std::collections::{BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use tokio::sync::{Notify, OwnedSemaphorePermit};
use tokio::time::{sleep, timeout};

/// Submissions are refused while more bytes wait for an upstream that admits them.
pub(super) const MAX_QUEUED_BYTES: usize = 4 << 20;
/// The shortest time between two new requests, in which events collect.
const BATCH_INTERVAL: Duration = Duration::from_millis(2);
/// After these attempts, only the client's retry sends an event again.
const MAX_ATTEMPT_COUNT: usize = 2 * crate::MAX_UPSTREAM_COUNT;
/// The pause before an event returns to an upstream that has not admitted it.
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const SUBMISSION_TIMEOUT: Duration = Duration::from_secs(10);
/// Requests are sized to take this long, and an upstream that takes half as long again is tried last.
const TARGET_DURATION: Duration = Duration::from_secs(2);
/// An upstream that has not answered a poll for this long gets no new request.
const MAX_SILENCE: Duration = POLL_WAIT.saturating_mul(4);
/// The interval at which a request that waits for an upstream selects one again.
const SELECTION_INTERVAL: Duration = Duration::from_millis(100);

/// The events that are in no request yet, and the relay's counters.
#[derive(Default)]
pub(crate) struct RelayQueue {
    events: Mutex<VecDeque<Event>>,
    filled: Notify,
    /// The size of the events that no upstream has admitted.
    queued_bytes: AtomicUsize,
    request_size: RequestSize,
    /// The requests that share the uplink.
    request_count: AtomicUsize,
    pub sent_events: Counter,
    pub resent_events: Counter,
}

/// Removes the events that are no longer pending in the API.
type PendingFilter = Arc<dyn Fn(&mut Vec<Event>) + Send + Sync>;

impl RelayQueue {
    pub fn push_events(&self, events: &[VerifiedEvent]) {
        self.queue_events(events.iter().map(|event| Event::clone(event)).collect());
    }

    fn queue_events(&self, events: Vec<Event>) {
        self.queued_bytes.fetch_add(count_bytes(&events), Relaxed);
        self.events.lock().extend(events);
        self.filled.notify_one();
    }

    pub(super) fn get_queued_bytes(&self) -> usize {
        self.queued_bytes.load(Relaxed)
    }

    fn release_bytes(&self, handle: &ServerHandle, byte_count: usize) {
        if self.queued_bytes.fetch_sub(byte_count, Relaxed) > MAX_QUEUED_BYTES / 2 {
            publish_status(handle);
        }
    }

    /// Removes the first events that fit one request.
    fn take_batch(&self) -> Vec<Event> {
        let mut events = self.events.lock();
        let event_count = self.count_fitting_events(events.iter());
        events.drain(..event_count).collect()
    }

    /// Returns how many of the first `events` a further request may have. One always fits.
    fn count_fitting_events<'a>(&self, events: impl Iterator<Item = &'a Event>) -> usize {
        let request_count = self.request_count.load(Relaxed) + 1;
        let max_bytes = self.request_size.get_max_bytes(Duration::MAX, request_count);
        let mut byte_count = 0;
        let fitting_events = events.take(MAX_BULK_EVENT_COUNT).take_while(|event| {
            let is_first = byte_count == 0;
            byte_count += event.as_bytes().len();
            is_first || byte_count <= max_bytes.min(MAX_BULK_REQUEST_BYTES)
        });
        fitting_events.count()
    }
}

fn count_bytes(events: &[Event]) -> usize {
    events.iter().map(|event| event.as_bytes().len()).sum()
}

/// Relays the queued events while the server is a mirror.
pub(crate) async fn relay_events(handle: &ServerHandle, retain_pending: PendingFilter) {
    let queue = &handle.0.upstreams.relay;
    loop {
        while queue.events.lock().is_empty() {
            queue.filled.notified().await;
        }
        let Some(turn) = wait_for_upstream(handle, 0).await else { return };
        // A client's retry queues a further copy, which the first may have made needless.
        let mut events = queue.take_batch();
        let byte_count = count_bytes(&events);
        retain_pending(&mut events);
        queue.release_bytes(handle, byte_count - count_bytes(&events));
        if events.is_empty() {
            continue;
        }
        tokio::spawn(relay_batch(handle.clone(), turn, events, retain_pending.clone()));
        sleep(BATCH_INTERVAL).await;
    }
}

/// Returns the index of an upstream with a permit for one request, or `None` once the server is no
/// longer a mirror.
async fn wait_for_upstream(
    handle: &ServerHandle,
    attempt_index: usize,
) -> Option<(usize, OwnedSemaphorePermit)> {
    let upstreams = &handle.0.upstreams;
    while handle.uses_upstreams() {
        let min_reply_time = read_clock().saturating_sub(MAX_SILENCE);
        let selection = upstreams.table.lock().select_relay(attempt_index, min_reply_time);
        let Some(index) = selection else {
            sleep(SELECTION_INTERVAL).await;
            continue;
        };
        let permits = upstreams.servers[index].submission_permits.clone();
        if let Ok(permit) = timeout(SELECTION_INTERVAL, permits.acquire_owned()).await {
            return Some((index, permit.ok()?));
        }
    }
    None
}

/// Sends `events`, which count toward `queued_bytes`, until upstreams have admitted all of them.
async fn relay_batch(
    handle: ServerHandle,
    mut turn: (usize, OwnedSemaphorePermit),
    mut events: Vec<Event>,
    retain_pending: PendingFilter,
) {
    let (upstreams, queue) = (&handle.0.upstreams, &handle.0.upstreams.relay);
    let mut refusal_count = 0;
    // The upstreams that have refused an event for a reason that no retry changes.
    let mut final_refusals = HashMap::<EventId, BTreeSet<usize>>::new();
    for attempt_count in 1.. {
        // The limit may have fallen since the last attempt.
        let excess = events.split_off(queue.count_fitting_events(events.iter()));
        if !excess.is_empty() {
            queue.events.lock().extend(excess);
            queue.filled.notify_one();
        }
        let ((index, permit), byte_count) = (turn, count_bytes(&events));
        let started_at = read_clock();
        let result = send_request(&handle, index, &events).await;
        let has_answered = match result {
            Some(Ok(codes)) => {
                for (event, code) in events.iter().zip(&codes) {
                    if code.is_some_and(|code| !code.is_transient()) {
                        final_refusals.entry(event.get_id()).or_default().insert(index);
                    }
                }
                let mut codes = codes.into_iter();
                let admitted = events.extract_if(.., |_| codes.next() == Some(None)).collect();
                tokio::spawn(watch_events(handle.clone(), index, admitted, retain_pending.clone()));
                true
            }
            Some(Err(error)) => error.get_refused_reply().is_some(),
            None => false,
        };
        if has_answered && read_clock() <= started_at + TARGET_DURATION * 3 / 2 {
            refusal_count += 1;
        } else {
            upstreams.table.lock().record_relay_failure(index, read_clock());
        }
        let usable_count = upstreams.table.lock().count_upstreams().connected_count;
        events
            .retain(|it| final_refusals.get(&it.get_id()).is_none_or(|it| it.len() < usable_count));
        drop(permit);
        if !events.is_empty() && attempt_count >= upstreams.servers.len() {
            sleep(RETRY_INTERVAL).await;
        }
        retain_pending(&mut events);
        let next_turn = match events.is_empty() || attempt_count == MAX_ATTEMPT_COUNT {
            true => None,
            false => wait_for_upstream(&handle, refusal_count).await,
        };
        let kept_bytes = next_turn.as_ref().map_or(0, |_| count_bytes(&events));
        queue.release_bytes(&handle, byte_count - kept_bytes);
        let Some(next_turn) = next_turn else { return };
        queue.resent_events.inc_by(events.len() as u64);
        turn = next_turn;
    }
}

/// Submits `events` to the upstream `index`, and adapts the size of requests. `None` is a timeout.
async fn send_request(
    handle: &ServerHandle,
    index: usize,
    events: &[Event],
) -> Option<Result<Vec<Option<ErrorCode>>, ClientError>> {
    let (upstreams, queue) = (&handle.0.upstreams, &handle.0.upstreams.relay);
    queue.sent_events.inc_by(events.len() as u64);
    queue.request_count.fetch_add(1, Relaxed);
    let mut upload = queue.request_size.start_upload(count_bytes(events), TARGET_DURATION);
    let request = submit_events(&upstreams.servers[index].client, events);
    let result = timeout(SUBMISSION_TIMEOUT, request).await.ok();
    queue.request_count.fetch_sub(1, Relaxed);
    if let Some(Ok(_)) = result {
        upload.record_acceptance();
    }
    result
}

/// Returns the code with which the upstream refuses each of `events`, or `None` if it claims to have
/// admitted or saved the event.
async fn submit_events(
    client: &ServerClient,
    events: &[Event],
) -> Result<Vec<Option<ErrorCode>>, ClientError> {
    let mut reply = client.submit_bulk(events, Duration::ZERO).await?;
    let mut codes = vec![None; events.len()];
    while let Some(frame) = reply.read_frame().await? {
        if let BulkOutcomes::Refused { code, event_indexes } = frame.outcomes {
            event_indexes.into_iter().for_each(|index| codes[usize::from(index)] = Some(code));
        }
    }
    Ok(codes)
}

/// Gives the `events` that the upstream `index` has admitted to another one, if they stay pending.
async fn watch_events(
    handle: ServerHandle,
    index: usize,
    mut events: Vec<Event>,
    retain_pending: PendingFilter,
) {
    sleep(handle.get_config().get_freshness_bound()).await;
    retain_pending(&mut events);
    if !events.is_empty() {
        let (upstreams, queue) = (&handle.0.upstreams, &handle.0.upstreams.relay);
        upstreams.table.lock().record_relay_failure(index, read_clock());
        queue.resent_events.inc_by(events.len() as u64);
        queue.queue_events(events);
    }
}
