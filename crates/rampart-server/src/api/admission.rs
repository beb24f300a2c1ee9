//! Checks submitted events, gives them to consensus, and finds their outcomes in the served log.
//!
//! No outcome is lost between an event's index lookup and the registration of its waiter. The label
//! advances before a block is broadcast. So if the label has not moved between the two steps, the
//! event's block comes after the registration; and if it has, the event is looked up again.

use super::outcome_channel::OutcomeSender;
use super::pending::{Outcome, SavedFields, Waiter};
use super::{Api, convert_store_error, quotas::AccountAge, shares::Lease};
use crate::{pool::WorkerPool, read_clock};
use futures::future::join_all;
use rampart_core::consensus::Admission;
use rampart_core::ledger::{CertifiedBlock, StoreError};
use rampart_storage::LogReader;
use rampart_types::api::{ErrorCode, Label, ServerState};
use rampart_types::{Event, EventId, EventKind, Position, VerifiedEvent};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use tokio::sync::{OwnedSemaphorePermit, broadcast};

/// The events of a job are divided among the workers in parts of at least this size, at which
/// batch verification has nearly its full speed.
const MIN_EVENTS_PER_WORKER: usize = 512;
const CLEANUP_INTERVAL: Duration = Duration::from_secs(5);
/// The longest time for which a `current` server holds submissions until it can propose again.
const AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(3);
const AVAILABILITY_POLL_INTERVAL: Duration = Duration::from_millis(5);

/// The events of one request.
pub(super) struct Submission {
    pub events: Vec<Event>,
    pub outcomes: OutcomeSender,
    pub lease: Arc<Lease>,
    /// The end of the request's `wait_ms`.
    pub deadline: tokio::time::Instant,
    pub claim: Claim,
    /// Whether the reserve of light senders covers it, so that no overload refuses it.
    pub uses_reserve: bool,
}

impl Submission {
    pub fn count_bytes(&self) -> usize {
        self.events.iter().map(|event| event.as_bytes().len()).sum()
    }
}

/// Decides between a job that takes a queued submission and a request that withdraws it.
#[derive(Clone, Default)]
pub(super) struct Claim(Arc<AtomicBool>);

impl Claim {
    /// Returns whether this is the first call on any clone.
    pub fn try_acquire(&self) -> bool {
        !self.0.swap(true, Ordering::Relaxed)
    }
}

/// The result of the checks of one event.
enum Check {
    Decided(Outcome),
    /// Valid, and not in the log at the job's label.
    Admissible(VerifiedEvent, AccountAge),
}

/// A submission whose events have moved into their results.
struct CheckedSubmission {
    submission: Submission,
    checks: Vec<Check>,
}

impl CheckedSubmission {
    /// Returns whether the request must not, or need not, wait until consensus is available.
    fn is_due(&self, now: tokio::time::Instant) -> bool {
        now >= self.submission.deadline
            || self.checks.iter().all(|check| matches!(check, Check::Decided(_)))
    }
}

/// An event that waits for its checks.
struct UncheckedEvent {
    /// The index of its submission in the job.
    request_index: usize,
    event: Event,
    pending_copy: Option<VerifiedEvent>,
}

/// Returns whether consensus or the table of pending events can take no new event.
pub(super) fn is_overloaded(api: &Api) -> bool {
    api.pending.lock().is_full() || api.handle.get_admission() == Admission::Overloaded
}

/// Checks and registers the events of `submissions`. With `is_refusing`, new events are refused.
/// Otherwise consensus gets them up to its `max_submitted_bytes`, also if it is overloaded by then.
pub(super) async fn process_submissions(
    api: &Arc<Api>,
    mut submissions: Vec<Submission>,
    is_refusing: bool,
    permit: OwnedSemaphorePermit,
) {
    let label = api.handle.get_label();
    let event_counts: Vec<_> = submissions.iter().map(|it| it.events.len()).collect();
    let events = take_unchecked_events(api, &mut submissions);
    let build_job = |events| {
        let api = api.clone();
        move || check_events(&api, label, is_refusing, events)
    };
    let (pool, max_part_count) = match is_refusing {
        true => (&api.refusal_pool, 1),
        false => (&api.handle.0.workers, api.worker_count),
    };
    let part_count = (events.len() / MIN_EVENTS_PER_WORKER).clamp(1, max_part_count);
    let (part_length, mut events) = (events.len().div_ceil(part_count), events.into_iter());
    let jobs: Vec<_> = (0..part_count)
        .map(|_| pool.run_job(build_job(events.by_ref().take(part_length).collect())))
        .collect();
    let mut checks = join_all(jobs).await.into_iter().flatten();
    let add_checks = |(submission, event_count)| {
        let checks =
            (0..event_count).map(|_| checks.next().expect("each event has a check")).collect();
        CheckedSubmission { submission, checks }
    };
    let mut held: Vec<_> = submissions.into_iter().zip(event_counts).map(add_checks).collect();
    let (started_at, mut permit) = (tokio::time::Instant::now(), Some(permit));
    loop {
        let (admission, now) = (api.handle.get_admission(), tokio::time::Instant::now());
        // A server whose threads were not scheduled for some rounds cannot propose until it has
        // processed them. It holds new events meanwhile, and admits those whose `wait_ms` ends.
        // An excluded server and one that has left are `current` too, but no wait lets them propose.
        let is_holding = admission == Admission::Unavailable
            && !api.handle.get_role().has_left()
            && api.handle.find_own_exclusion().is_none()
            && api.handle.is_log_current()
            && now < started_at + AVAILABILITY_TIMEOUT;
        let mut due: Vec<_> = held.extract_if(.., |it| !is_holding || it.is_due(now)).collect();
        let admission = if is_holding { Admission::Overloaded } else { admission };
        let registered_events = register_events(api, &mut due, admission);
        if api.handle.get_label().committed_position != label.committed_position {
            recheck_events(api, pool, registered_events).await;
        }
        due.into_iter().for_each(|it| it.submission.outcomes.complete_checks());
        if held.is_empty() {
            return;
        }
        drop(permit.take());
        tokio::time::sleep(AVAILABILITY_POLL_INTERVAL).await;
    }
}

fn take_unchecked_events(api: &Api, submissions: &mut [Submission]) -> Vec<UncheckedEvent> {
    let mut events = Vec::with_capacity(submissions.iter().map(|it| it.events.len()).sum());
    let pending = api.pending.lock();
    for (request_index, submission) in submissions.iter_mut().enumerate() {
        pending.prefetch_ids(submission.events.iter().map(Event::get_id));
        events.extend(std::mem::take(&mut submission.events).into_iter().map(|event| {
            let copy = pending.get_event(&event.get_id()).filter(|copy| ***copy == event);
            UncheckedEvent { request_index, event, pending_copy: copy.cloned() }
        }));
    }
    events
}

/// Checks each event against the log at `label`.
fn check_events(
    api: &Api,
    label: Label,
    is_refusing: bool,
    events: Vec<UncheckedEvent>,
) -> Vec<Check> {
    let (handle, position) = (&api.handle, label.committed_position);
    let max_expiry_position = position + 1 + handle.get_federation().get_parameters().replay_window;
    let (parameters, is_disk_full) =
        (handle.get_parameters(), handle.get_ledger_status().storage.is_full);
    let ages = AccountAge::look_up_authors(handle, events.iter().map(|it| &it.event), label.day);
    let decide = |index: usize, event: VerifiedEvent, logged: Option<Outcome>| match logged {
        Some(outcome) => Check::Decided(outcome),
        None if event.get_header().expiry_position <= max_expiry_position => {
            if let Err(code) = super::control::check_authorization(handle, label, &event) {
                return build_refusal(code);
            }
            if handle.get_config().api_refused_accounts.contains(&event.get_header().account) {
                return build_refusal(ErrorCode::AccountRefused);
            }
            let Some(parameters) = &parameters else {
                return build_refusal(ErrorCode::Unavailable);
            };
            // The limit is no final answer while the event may be saved in entries that are not stored.
            if event.get_body_length() > parameters.get_max_body_bytes(event.get_kind())
                && matches!(handle.get_log_reader().find_event(&event), Err(StoreError::Pruned(_)))
                && api.pending.lock().get_event(&event.get_id()).is_none()
            {
                return build_refusal(ErrorCode::HistoryPruned);
            }
            if is_disk_full
                && event.get_kind() != rampart_types::EventKind::Control
                && api.pending.lock().get_event(&event.get_id()).is_none()
            {
                return build_refusal(ErrorCode::Unavailable);
            }
            Check::Admissible(event, ages[index])
        }
        None if label.state == ServerState::Current => build_refusal(ErrorCode::ExpiryTooFar),
        // The expiry may be right for the federation's log, which this server has not reached.
        None => build_refusal(ErrorCode::Unavailable),
    };
    let mut checks = Vec::with_capacity(events.len());
    let (mut unverified_events, mut unverified_results) = (Vec::new(), Vec::new());
    let keys: Vec<_> = events.iter().map(|it| get_lookup_key(&it.event)).collect();
    let outcomes = find_outcomes(handle.get_log_reader(), &keys, position);
    for (index, (unchecked, logged)) in events.into_iter().zip(outcomes).enumerate() {
        let UncheckedEvent { request_index, event, pending_copy } = unchecked;
        checks.push(match (logged, pending_copy) {
            (Some(Outcome::Saved(saved)), _) if saved.signature == event.get_signature() => {
                Check::Decided(Outcome::Saved(saved))
            }
            // A failed lookup must not refuse an event that this server has admitted.
            (Some(Outcome::Refused(ErrorCode::StorageError)), Some(copy)) => {
                decide(index, copy, None)
            }
            (_, Some(copy)) => decide(index, copy, logged),
            (None, None) if is_refusing => build_refusal(ErrorCode::Overloaded),
            (_, None) => {
                unverified_events.push((request_index, event));
                unverified_results.push((index, logged));
                build_refusal(ErrorCode::InvalidSignature)
            }
        });
    }
    let verifier = &*handle.get_context().verifier;
    let results = api.signature_checker.verify_events(verifier, &unverified_events);
    for (result, (index, logged)) in results.into_iter().zip(unverified_results) {
        checks[index] = result.map_or_else(build_refusal, |event| decide(index, event, logged));
    }
    checks
}

fn build_refusal(code: ErrorCode) -> Check {
    Check::Decided(Outcome::Refused(code))
}

/// An event's ID and expiry position.
type LookupKey = (EventId, Position);

fn get_lookup_key(event: &Event) -> LookupKey {
    (event.get_id(), event.get_header().expiry_position)
}

/// Returns what the log up to `position` says about each event, or `None` if it may still be saved.
fn find_outcomes(
    reader: &LogReader,
    keys: &[LookupKey],
    position: Position,
) -> impl Iterator<Item = Option<Outcome>> {
    reader.find_events(keys).zip(keys).map(move |(result, (_, expiry_position))| match result {
        // If the event is among the entries that are not stored, the ledger drops it as a duplicate.
        Err(StoreError::Pruned(_)) if *expiry_position > position => None,
        Err(error) => Some(Outcome::Refused(convert_store_error(error).code)),
        // The store may be ahead of the label. The broadcast of that block resolves the event.
        Ok(Some(entry)) if entry.position > position => None,
        Ok(Some(entry)) => SavedFields::from_entry(&entry).map(Outcome::Saved),
        // L2: the next position is already after the expiry position.
        Ok(None) if *expiry_position <= position => Some(Outcome::Refused(ErrorCode::Expired)),
        Ok(None) => None,
    })
}

/// Notifies or registers the waiter of each event, and gives new events to consensus.
/// Returns the keys of the events whose waiters it has registered.
fn register_events(
    api: &Api,
    submissions: &mut [CheckedSubmission],
    admission: Admission,
) -> Vec<LookupKey> {
    let (now, timestamp) = (Instant::now(), read_clock());
    let (mut registered_events, mut new_events) = (Vec::new(), Vec::new());
    let (status, parameters) = (api.handle.get_consensus_status(), api.handle.get_parameters());
    let (mut pending, mut quotas) = (api.pending.lock(), api.quotas.lock());
    let mut submitted_bytes = api.submitted_bytes.lock();
    for CheckedSubmission { submission, checks } in submissions {
        let events = checks.iter().filter_map(|check| match check {
            Check::Admissible(event, _) => Some(&**event),
            Check::Decided(_) => None,
        });
        pending.prefetch_ids(events.clone().map(Event::get_id));
        quotas.prefetch_accounts(events);
        new_events.reserve(checks.len());
        for (event_index, check) in (0..).zip(checks.drain(..)) {
            let waiter = Waiter { event_index, sender: submission.outcomes.clone() };
            let (event, age) = match check {
                Check::Admissible(event, age) => (event, age),
                Check::Decided(outcome) => {
                    waiter.notify(outcome);
                    continue;
                }
            };
            let is_new = pending.get_event(&event.get_id()).is_none();
            let has_room = submission.uses_reserve || *submitted_bytes < status.max_submitted_bytes;
            let is_congested = status.is_queue_half_full || pending.is_half_full();
            if is_new && admission == Admission::Unavailable {
                waiter.notify(Outcome::Refused(ErrorCode::Unavailable));
            } else if is_new
                && let Some(parameters) = &parameters
                && event.get_body_length() > parameters.get_max_body_bytes(event.get_kind())
            {
                waiter.notify(Outcome::Refused(ErrorCode::TooLarge));
            } else if is_new && !(has_room && pending.has_room(submission.uses_reserve)) {
                waiter.notify(Outcome::Refused(ErrorCode::Overloaded));
            } else if is_new
                && let Err(error) = match event.get_kind() {
                    EventKind::Control => api.control_quotas.lock().admit_event(&event, timestamp),
                    _ => quotas.admit_event(&event, age, is_congested, timestamp),
                }
            {
                waiter.notify(Outcome::BeyondQuota(error));
            } else {
                pending.add_waiter(&event, waiter, now);
                registered_events.push(get_lookup_key(&event));
                let is_open = admission == Admission::Open && has_room;
                if is_new || is_open && pending.claim_resubmission(&event.get_id(), now) {
                    *submitted_bytes += event.as_bytes().len() as u64;
                    new_events.push(event);
                }
            }
        }
    }
    if !new_events.is_empty() {
        api.handle.submit(new_events);
    }
    registered_events
}

/// Looks up the pending events of `keys` in the index, and resolves those that are saved or expired.
async fn recheck_events(api: &Api, pool: &Arc<WorkerPool>, keys: Vec<LookupKey>) {
    if keys.is_empty() {
        return;
    }
    let position = api.handle.get_label().committed_position;
    let reader = api.handle.get_log_reader().clone();
    let list_outcomes = move || -> Vec<_> {
        let outcomes = keys.iter().zip(find_outcomes(&reader, &keys, position));
        outcomes.filter_map(|((id, _), outcome)| Some((*id, outcome?))).collect()
    };
    let outcomes = pool.run_job(list_outcomes).await;
    let mut pending = api.pending.lock();
    for (id, outcome) in outcomes {
        // After a failed lookup the outcome is unknown, which is not a refusal. `HistoryPruned` follows
        // the expiry, when no further wait can give an outcome, and tells the client to ask elsewhere.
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
                    let admission_times = api.pending.lock().resolve_entries(&block.entries);
                    api.metrics.record_latencies(&admission_times, Instant::now());
                    let log_size = block.state.certificate.checkpoint.log_size;
                    api.live_window.lock().add_block(log_size, Instant::now());
                    log_size
                }
                Err(broadcast::error::RecvError::Lagged(_)) => Position(u64::MAX),
                Err(broadcast::error::RecvError::Closed) => return,
            },
            () = tokio::time::sleep(CLEANUP_INTERVAL) => Position(0),
        };
        let events = api.pending.lock().list_events_expiring_by(recheck_limit);
        let keys = events.iter().map(get_lookup_key).collect();
        recheck_events(api, &api.handle.0.workers, keys).await;
        if cleaned_at.elapsed() >= CLEANUP_INTERVAL {
            cleaned_at = Instant::now();
            api.pending.lock().remove_abandoned(cleaned_at);
        }
    }
}
