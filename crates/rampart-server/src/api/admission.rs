//! Checks submitted events, gives them to consensus, and finds their outcomes in the served log.
//!
//! No outcome is lost between an event's index lookup and the registration of its waiter. The label
//! advances before a block is broadcast. So if the label has not moved between the two steps, the
//! event's block comes after the registration; and if it has, the event is looked up again.

use super::pending::{Outcome, SavedFields, Waiter};
use super::{Api, convert_store_error};
use crate::{ServerHandle, pool::WorkerPool};
use futures::future::join_all;
use rampart_core::consensus::Admission;
use rampart_core::ledger::CertifiedBlock;
use rampart_storage::LogReader;
use rampart_types::api::{ErrorCode, Label, ServerState};
use rampart_types::{Event, Position, VerifiedEvent, crypto};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, broadcast, mpsc, oneshot};

/// The events of a job are divided among the workers in parts of at least this size, at which
/// batch verification has nearly its full speed.
const MIN_EVENTS_PER_WORKER: usize = 512;
const CLEANUP_INTERVAL: Duration = Duration::from_secs(1);

/// The events of one request.
pub(super) struct Submission {
    pub events: Vec<Event>,
    pub outcomes: mpsc::UnboundedSender<(u16, Outcome)>,
    /// Signalled once each event is pending or has its outcome.
    pub is_checked: oneshot::Sender<()>,
    pub _request_bytes: OwnedSemaphorePermit,
}

/// The result of the checks of one event.
enum Check {
    Decided(Outcome),
    /// Valid, and not in the log at the job's label.
    Admissible(VerifiedEvent),
}

/// Returns whether consensus or the table of pending events can take no new event.
pub(super) fn is_overloaded(api: &Api) -> bool {
    api.pending.lock().is_full() || api.handle.get_admission() == Admission::Overloaded
}

/// Checks and registers the events of `submissions`. With `is_refusing`, new events are refused.
/// Otherwise consensus gets them even if it has become overloaded since their arrival.
pub(super) async fn process_submissions(
    api: &Api,
    submissions: Vec<Submission>,
    is_refusing: bool,
) {
    let label = api.handle.get_label();
    let events: Vec<_> = {
        let pending = api.pending.lock();
        let events = submissions.iter().flat_map(|submission| &submission.events);
        let pair_with_pending = |event: &Event| {
            let copy = pending.get_event(&event.get_id()).filter(|copy| ***copy == *event);
            (event.clone(), copy.cloned())
        };
        events.map(pair_with_pending).collect()
    };
    let build_job = |events| {
        let handle = api.handle.clone();
        move || check_events(&handle, label, is_refusing, events)
    };
    let (pool, max_part_count) = match is_refusing {
        // The workers are busy with signatures, and this job is mostly lookups.
        true => (&api.read_pool, 1),
        false => (&api.handle.0.workers, api.worker_count),
    };
    let part_count = (events.len() / MIN_EVENTS_PER_WORKER).clamp(1, max_part_count);
    let (part_length, mut events) = (events.len().div_ceil(part_count), events.into_iter());
    let jobs: Vec<_> = (0..part_count)
        .map(|_| pool.run_job(build_job(events.by_ref().take(part_length).collect())))
        .collect();
    let checks = join_all(jobs).await.into_iter().flatten().collect();
    let registered_events = register_events(api, &submissions, checks);
    if api.handle.get_label().committed_position != label.committed_position {
        recheck_events(api, pool, registered_events).await;
    }
    for submission in submissions {
        let _ = submission.is_checked.send(());
    }
}

/// Checks each event against the log at `label`. An event comes with its pending copy, if any.
fn check_events(
    handle: &ServerHandle,
    label: Label,
    is_refusing: bool,
    events: Vec<(Event, Option<VerifiedEvent>)>,
) -> Vec<Check> {
    let position = label.committed_position;
    let max_expiry_position = position + 1 + handle.get_federation().get_parameters().replay_window;
    let decide = |event: VerifiedEvent, logged: Option<Outcome>| match logged {
        Some(outcome) => Check::Decided(outcome),
        None if event.get_header().expiry_position <= max_expiry_position => {
            Check::Admissible(event)
        }
        None if label.state == ServerState::Current => build_refusal(ErrorCode::ExpiryTooFar),
        // The expiry may be right for the federation's log, which this server has not reached.
        None => build_refusal(ErrorCode::Unavailable),
    };
    let mut checks = Vec::with_capacity(events.len());
    let (mut unverified_events, mut unverified_results) = (Vec::new(), Vec::new());
    for (event, pending_copy) in events {
        let logged = find_outcome(handle.get_log_reader(), &event, position);
        checks.push(match (logged, pending_copy) {
            (Some(Outcome::Saved(saved)), _) if saved.signature == event.get_signature() => {
                Check::Decided(Outcome::Saved(saved))
            }
            // A failed lookup must not refuse an event that this server has admitted.
            (Some(Outcome::Refused(ErrorCode::StorageError)), Some(copy)) => decide(copy, None),
            (_, Some(copy)) => decide(copy, logged),
            (None, None) if is_refusing => build_refusal(ErrorCode::Overloaded),
            (_, None) => {
                unverified_events.push(event);
                unverified_results.push((checks.len(), logged));
                build_refusal(ErrorCode::InvalidSignature)
            }
        });
    }
    let verified_events = crypto::verify_events(&*handle.get_context().verifier, unverified_events);
    for (event, (index, logged)) in verified_events.into_iter().zip(unverified_results) {
        if let Some(event) = event {
            checks[index] = decide(event, logged);
        }
    }
    checks
}

fn build_refusal(code: ErrorCode) -> Check {
    Check::Decided(Outcome::Refused(code))
}

/// Returns what the log up to `position` says about `event`, or `None` if it may still be saved.
fn find_outcome(reader: &LogReader, event: &Event, position: Position) -> Option<Outcome> {
    match reader.find_event(event) {
        Err(error) => Some(Outcome::Refused(convert_store_error(error).code)),
        // The store may be ahead of the label. The broadcast of that block resolves the event.
        Ok(Some(entry)) if entry.position > position => None,
        Ok(Some(entry)) => SavedFields::from_entry(&entry).map(Outcome::Saved),
        // L2: the next position is already after the expiry position.
        Ok(None) if event.get_header().expiry_position <= position => {
            Some(Outcome::Refused(ErrorCode::Expired))
        }
        Ok(None) => None,
    }
}

/// Notifies or registers the waiter of each event, and gives new events to consensus.
/// Returns the events whose waiters it has registered.
fn register_events(api: &Api, submissions: &[Submission], checks: Vec<Check>) -> Vec<Event> {
    let waiters = submissions.iter().flat_map(|submission| {
        (0..submission.events.len() as u16)
            .map(|event_index| Waiter { event_index, sender: submission.outcomes.clone() })
    });
    let (admission, now) = (api.handle.get_admission(), Instant::now());
    let (mut registered_events, mut new_events) = (Vec::new(), Vec::new());
    let mut pending = api.pending.lock();
    for (waiter, check) in waiters.zip(checks) {
        let event = match check {
            Check::Admissible(event) => event,
            Check::Decided(outcome) => {
                waiter.notify(outcome);
                continue;
            }
        };
        let is_new = pending.get_event(&event.get_id()).is_none();
        if is_new && admission == Admission::Unavailable {
            waiter.notify(Outcome::Refused(ErrorCode::Unavailable));
        } else if is_new && pending.is_full() {
            waiter.notify(Outcome::Refused(ErrorCode::Overloaded));
        } else {
            pending.add_waiter(&event, waiter, now);
            registered_events.push(Event::clone(&event));
            if is_new
                || admission == Admission::Open && pending.claim_resubmission(&event.get_id(), now)
            {
                new_events.push(event);
            }
        }
    }
    if !new_events.is_empty() {
        api.handle.submit(new_events);
    }
    registered_events
}

/// Looks up pending `events` in the index, and resolves those that are saved or expired.
async fn recheck_events(api: &Api, pool: &Arc<WorkerPool>, events: Vec<Event>) {
    if events.is_empty() {
        return;
    }
    let position = api.handle.get_label().committed_position;
    let reader = api.handle.get_log_reader().clone();
    let find_outcomes = move || -> Vec<_> {
        let find = |event: Event| Some((event.get_id(), find_outcome(&reader, &event, position)?));
        events.into_iter().filter_map(find).collect()
    };
    let outcomes = pool.run_job(find_outcomes).await;
    let mut pending = api.pending.lock();
    for (id, outcome) in outcomes {
        // After a failed lookup the outcome is unknown, which is not a refusal.
        if !matches!(outcome, Outcome::Refused(ErrorCode::StorageError)) {
            pending.resolve_event(&id, outcome);
        }
    }
}

/// Resolves pending events as blocks are served, until the server stops.
pub(super) async fn resolve_pending_events(
    api: &Api,
    mut blocks: broadcast::Receiver<Arc<CertifiedBlock>>,
) {
    let mut cleaned_at = Instant::now();
    loop {
        let recheck_limit = tokio::select! {
            result = blocks.recv() => match result {
                Ok(block) => {
                    resolve_block(api, &block);
                    block.state.certificate.checkpoint.log_size
                }
                Err(broadcast::error::RecvError::Lagged(_)) => Position(u64::MAX),
                Err(broadcast::error::RecvError::Closed) => return,
            },
            () = tokio::time::sleep(CLEANUP_INTERVAL) => Position(0),
        };
        let events = api.pending.lock().list_events_expiring_by(recheck_limit);
        recheck_events(api, &api.handle.0.workers, events).await;
        if cleaned_at.elapsed() >= CLEANUP_INTERVAL {
            cleaned_at = Instant::now();
            api.pending.lock().remove_abandoned(cleaned_at);
        }
    }
}

fn resolve_block(api: &Api, block: &CertifiedBlock) {
    let mut pending = api.pending.lock();
    let now = Instant::now();
    for entry in &block.entries {
        if pending.get_event_count() == 0 {
            break;
        }
        // Most entries are not pending here, and their bytes are not in the CPU cache.
        if pending.get_event(&entry.get_id()).is_some()
            && let Some(saved) = SavedFields::from_entry(entry)
            && let Some(admitted_at) = pending.resolve_event(&entry.get_id(), Outcome::Saved(saved))
        {
            api.metrics.record_latency(now - admitted_at, now);
        }
    }
}
