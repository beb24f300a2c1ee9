//! The failover and retries of one request's events.

mod expiry;
mod pruned;

use crate::attempt::{Attempt, AttemptKind, Step};
use crate::policy::{HEDGE_STEP_COUNT, MIN_RETRY_DELAY, compute_backoff, compute_transfer_time};
use crate::{ClientError, FederationClient};
use futures::{StreamExt, stream::FuturesUnordered};
use rampart_types::api::{
    BulkFrame, BulkOutcomes, ErrorCode, IncludedGroup, MAX_BULK_EVENT_COUNT,
    MAX_BULK_REQUEST_BYTES, MAX_WAIT_MS, Receipt,
};
use rampart_types::{CommitCertificate, ConfigurationNumber, Entry, Epoch, Event, ServerIndex};
use std::collections::{BTreeSet, VecDeque};
use std::sync::{Arc, atomic::Ordering};
use std::time::Duration;
use tokio::time::{Instant, sleep_until, timeout_at};

/// The time by which the last reply may exceed the submit timeout.
const FINAL_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// The time from the last outcome of a reply to the end of its body.
const BODY_END_TIMEOUT: Duration = Duration::from_millis(100);

/// What became of a submitted event.
#[derive(Clone, Debug)]
pub enum SubmitOutcome {
    /// The event has a position. Its proof and certificate are verified.
    Saved(SavedEvent),
    /// `f + 1` servers have signed that the log has reached the event's expiry position without
    /// it, or the verified log shows that. It is safe to sign it anew.
    Expired,
    /// No honest server has admitted the event in this call. An earlier call, or a server that
    /// lied, may still save it.
    Refused(Refusal),
    /// A server may have admitted the event. Submit the same event again, and never sign it anew.
    /// The value is the last failure.
    Unknown(Refusal),
}

/// The reason that the last attempt did not save an event.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{message}")]
pub struct Refusal {
    /// The server's code, if it sent one. `Expired` here is the word of too few servers.
    pub code: Option<ErrorCode>,
    pub message: Arc<str>,
}

/// A verified entry. Events that were saved together share their proof.
#[derive(Clone, Debug)]
pub struct SavedEvent(SavedProof);

#[derive(Clone, Debug)]
enum SavedProof {
    Group { group: Arc<IncludedGroup>, entry_index: usize },
    Single(Arc<(Entry, Receipt)>),
}

impl SavedEvent {
    /// Returns the entry, with its position, day and verdict.
    pub fn get_entry(&self) -> &Entry {
        match &self.0 {
            SavedProof::Group { group, entry_index } => &group.get_entries()[*entry_index],
            SavedProof::Single(proof) => &proof.0,
        }
    }

    /// Returns the certificate that covers the entry.
    pub fn get_certificate(&self) -> &CommitCertificate {
        match &self.0 {
            SavedProof::Group { group, .. } => group.get_certificate(),
            SavedProof::Single(proof) => &proof.1.certificate,
        }
    }

    /// Returns the receipt, which anyone with the genesis can verify offline.
    pub fn build_receipt(&self) -> Receipt {
        match &self.0 {
            SavedProof::Group { group, entry_index } => group.build_receipt(*entry_index),
            SavedProof::Single(proof) => proof.1.clone(),
        }
    }
}

/// Splits `events` into parts that each fit a bulk request.
pub(crate) fn split_requests(mut events: &[Event]) -> Vec<&[Event]> {
    let mut parts = Vec::new();
    while !events.is_empty() {
        let (part, rest) = events.split_at(count_fitting_events(events, MAX_BULK_REQUEST_BYTES));
        parts.push(part);
        events = rest;
    }
    parts
}

/// Returns how many of the first `events` fit a request of `max_bytes`. The first always does.
fn count_fitting_events<'a>(
    events: impl IntoIterator<Item = &'a Event>,
    max_bytes: usize,
) -> usize {
    let mut byte_count = 0;
    let fitting_events = events.into_iter().take(MAX_BULK_EVENT_COUNT).take_while(|event| {
        byte_count += event.as_bytes().len();
        byte_count <= max_bytes
    });
    fitting_events.count().max(1)
}

/// What the attempts so far have shown about one event.
#[derive(Clone)]
struct EventProgress {
    outcome: Option<SubmitOutcome>,
    last_refusal: Refusal,
    /// The attempts that may have admitted the event.
    unanswered_attempt_count: usize,
    /// The indexes in the client's list of the servers whose refusal will not change.
    refusing_servers: BTreeSet<usize>,
    /// The indexes of the servers with an open request for a statement of absence.
    pending_witnesses: BTreeSet<usize>,
    /// Whether a server has pruned the positions that the event can have.
    is_pruned: bool,
    /// Whether `f` further servers have been asked for a statement without an upload.
    has_concurrent_witnesses: bool,
    /// The epochs, configurations and indexes of the members that have signed the event's expiry.
    expiry_witnesses: BTreeSet<((Epoch, ConfigurationNumber), ServerIndex)>,
}

impl EventProgress {
    /// Returns whether a further request to that server could change the outcome.
    fn needs_server(&self, server_index: usize) -> bool {
        self.outcome.is_none()
            && !self.refusing_servers.contains(&server_index)
            && !self.pending_witnesses.contains(&server_index)
    }

    fn finish_without_receipt(&mut self) {
        let refusal = self.last_refusal.clone();
        self.outcome.get_or_insert(match self.unanswered_attempt_count {
            0 if !self.is_pruned => SubmitOutcome::Refused(refusal),
            _ => SubmitOutcome::Unknown(refusal),
        });
    }
}

/// The submission of events that fit one request.
///
/// It starts with one server, and replaces a server that fails at once. After each `hedge_delay`
/// it adds `f` concurrent attempts, by doubling their number, and keeps the earlier ones open. So `f`
/// faulty servers cost under two such delays in all. Copies would starve a request that is still on a slow uplink, so the first
/// delay includes `upload_delay`, and lasts at least that long after the upload.
pub(crate) struct Submission<'a> {
    client: &'a FederationClient,
    events: &'a [Event],
    progress: Vec<EventProgress>,
    retry_delay: Duration,
    hedge_delay: Duration,
    /// The time of the upload at the minimum rate, up to `hedge_delay`.
    upload_delay: Duration,
    /// The submissions of one call that share the uplink, including this one.
    concurrent_count: usize,
    max_attempt_count: usize,
    /// The limit on the concurrent attempts, which doubles until it reaches `max_attempt_count`.
    allowed_attempt_count: usize,
    next_doubling_time: Option<Instant>,
    /// The servers with an attempt in flight.
    active_servers: BTreeSet<usize>,
    /// The servers that this pass has not tried yet.
    queued_servers: VecDeque<usize>,
    pass_count: usize,
    next_pass_time: Option<Instant>,
    has_receipt: bool,
}

impl<'a> Submission<'a> {
    pub fn new(client: &'a FederationClient, events: &'a [Event], concurrent_count: usize) -> Self {
        let progress = EventProgress {
            outcome: None,
            last_refusal: Refusal { code: None, message: "no reply before the timeout".into() },
            unanswered_attempt_count: 0,
            refusing_servers: BTreeSet::new(),
            pending_witnesses: BTreeSet::new(),
            is_pruned: false,
            has_concurrent_witnesses: false,
            expiry_witnesses: BTreeSet::new(),
        };
        let config = client.retry_config;
        let byte_count: usize = events.iter().map(|event| event.as_bytes().len()).sum();
        let hedge_delay = config.attempt_timeout.min(config.submit_timeout / 3);
        Self {
            client,
            events,
            progress: vec![progress; events.len()],
            retry_delay: Duration::ZERO,
            hedge_delay,
            upload_delay: compute_transfer_time(byte_count).min(hedge_delay),
            concurrent_count,
            max_attempt_count: 1,
            allowed_attempt_count: 1,
            next_doubling_time: None,
            active_servers: BTreeSet::new(),
            queued_servers: VecDeque::new(),
            pass_count: 0,
            next_pass_time: None,
            has_receipt: false,
        }
    }

    /// Returns the outcome of each event.
    pub async fn run(mut self) -> Vec<SubmitOutcome> {
        let deadline = Instant::now() + self.client.retry_config.submit_timeout;
        // Every attempt records its events as unanswered first, so cancelling it is safe.
        let _ = timeout_at(deadline + FINAL_REPLY_TIMEOUT, self.retry_until(deadline)).await;
        // The outcome of an event that the search has not reached is unknown.
        let _ = timeout_at(deadline, self.search_pruned_events()).await;
        self.finish_events(|_| true);
        self.progress.iter_mut().filter_map(|progress| progress.outcome.take()).collect()
    }

    async fn retry_until(&mut self, deadline: Instant) {
        let mut attempts = FuturesUnordered::new();
        let first_delay = self.hedge_delay + self.upload_delay;
        let mut hedge_time = Instant::now() + first_delay;
        if self.client.is_stalled.load(Ordering::Relaxed) {
            self.raise_concurrency();
            self.allowed_attempt_count = self.max_attempt_count;
        }
        self.start_pass();
        let (mut has_attempt_ended, mut is_upload_awaited) = (false, true);
        loop {
            if let Err(error) = self.client.check_chain() {
                let refusal = Refusal { code: None, message: error.to_string().into() };
                return self.progress.iter_mut().for_each(|it| it.last_refusal = refusal.clone());
            }
            while let Some(attempt) = self.start_attempt(deadline) {
                attempts.push(attempt.run_next_step(self.client));
            }
            if self.queued_servers.is_empty() && (has_attempt_ended || attempts.is_empty()) {
                self.end_pass();
                if self.needs_only_search() {
                    return;
                }
            }
            let can_retry = self.next_pass_time.is_some_and(|time| time < deadline);
            if self.is_complete() || attempts.is_empty() && !can_retry {
                return;
            }
            let can_hedge = self.max_attempt_count < self.client.servers.len();
            let timers =
                [can_hedge.then_some(hedge_time), self.next_doubling_time, self.next_pass_time];
            let wake_time =
                timers.into_iter().flatten().min().unwrap_or(deadline + FINAL_REPLY_TIMEOUT);
            if attempts.is_empty() {
                sleep_until(wake_time).await;
            } else if let Ok(Some((attempt, result))) = timeout_at(wake_time, attempts.next()).await
            {
                let is_uploaded = matches!(result, Ok(Step::Uploaded));
                let is_open = result.and_then(|step| match step {
                    Step::Uploaded => Ok(true),
                    Step::Frame(frame) => self.record_frame(&attempt, frame).map(|()| true),
                    Step::Ended => Ok(false),
                });
                if let Err(error) = &is_open {
                    self.record_error(&attempt, error);
                }
                // Copies would slow a series of requests that makes progress on a slow uplink.
                let mut delay = Duration::ZERO;
                if is_uploaded && std::mem::take(&mut is_upload_awaited) {
                    delay = self.upload_delay;
                } else if self.has_made_progress(&attempt) {
                    (delay, is_upload_awaited) = (first_delay, true);
                }
                hedge_time =
                    hedge_time.max((deadline - self.hedge_delay).min(Instant::now() + delay));
                if matches!(is_open, Ok(false)) {
                    let requests = self.handle_expiry(&attempt);
                    attempts.extend(requests.into_iter().map(|it| it.run_next_step(self.client)));
                }
                // An account's quota may refuse one request of a series, and admit the next.
                let is_overloaded =
                    |error: &ClientError| error.get_code() == Some(ErrorCode::Overloaded);
                if matches!(is_open, Ok(true)) {
                    attempts.push(attempt.run_next_step(self.client));
                } else if matches!(attempt.kind, AttemptKind::Statements { .. }) {
                    has_attempt_ended = true;
                } else if is_open.as_ref().err().is_none_or(is_overloaded)
                    && Instant::now() < deadline
                    && let Some(attempt) =
                        self.build_attempt(attempt.server_index, attempt.deferred_indexes, deadline)
                {
                    attempts.push(attempt.run_next_step(self.client));
                } else {
                    self.end_attempt(attempt.server_index);
                    has_attempt_ended = true;
                }
            }
            if self.is_complete() {
                // Reading to the end of a body returns its HTTP/1 connection to the pool.
                if attempts.len() == 1 {
                    let _ = tokio::time::timeout(BODY_END_TIMEOUT, attempts.next()).await;
                }
                return;
            }
            let now = Instant::now();
            if now >= hedge_time {
                self.client.request_size.limit_to_initial_size();
                self.raise_concurrency();
                (hedge_time, self.next_doubling_time) = (now + self.hedge_delay, Some(now));
            }
            if self.next_doubling_time.is_some_and(|time| now >= time) {
                self.double_concurrency();
            }
            if self.next_pass_time.take_if(|time| now >= *time).is_some() {
                self.start_pass();
                has_attempt_ended = false;
            }
        }
    }

    fn raise_concurrency(&mut self) {
        self.max_attempt_count += (self.client.get_weak_quorum() - 1).max(1);
    }

    fn double_concurrency(&mut self) {
        self.allowed_attempt_count = self.max_attempt_count.min(2 * self.allowed_attempt_count);
        self.next_doubling_time = (self.allowed_attempt_count < self.max_attempt_count)
            .then(|| Instant::now() + self.hedge_delay / HEDGE_STEP_COUNT);
    }

    fn start_pass(&mut self) {
        self.pass_count += 1;
        self.retry_delay = compute_backoff(self.client.retry_config.retry_delay, self.pass_count);
        self.queued_servers = self.client.list_server_indexes().collect();
    }

    /// Schedules the next pass, and ends the events that need none.
    fn end_pass(&mut self) {
        self.next_pass_time.get_or_insert(Instant::now() + self.retry_delay);
        if self.active_servers.is_empty() {
            let is_last_pass = self.pass_count >= self.client.retry_config.max_refused_pass_count;
            self.finish_events(|event| {
                is_last_pass
                    && !event.is_pruned
                    && event.unanswered_attempt_count == 0
                    && event.pending_witnesses.is_empty()
            });
        }
    }

    /// Returns an attempt at the next queued server, if the concurrency limit allows one.
    fn start_attempt(&mut self, deadline: Instant) -> Option<Attempt> {
        let remaining_time = deadline - Instant::now();
        let is_first_attempt =
            self.pass_count == 1 && self.queued_servers.len() == self.client.servers.len();
        while self.active_servers.len() < self.allowed_attempt_count
            && (is_first_attempt || !remaining_time.is_zero())
        {
            let server_index = self.queued_servers.pop_front()?;
            if !self.active_servers.contains(&server_index)
                && let Some(attempt) =
                    self.build_attempt(server_index, (0..self.events.len()).collect(), deadline)
            {
                self.active_servers.insert(server_index);
                return Some(attempt);
            }
        }
        None
    }

    /// Returns a request with those of `indexes` that are open, as far as they fit the uplink.
    fn build_attempt(
        &mut self,
        server_index: usize,
        mut indexes: Vec<usize>,
        deadline: Instant,
    ) -> Option<Attempt> {
        indexes.retain(|index| self.progress[*index].needs_server(server_index));
        if indexes.is_empty() {
            return None;
        }
        // Concurrent attempts then send different events first.
        indexes.sort_by_key(|index| self.progress[*index].unanswered_attempt_count);
        let events = indexes.iter().map(|index| &self.events[*index]);
        let request_count =
            self.concurrent_count * self.max_attempt_count.min(self.client.servers.len());
        let max_bytes = self
            .client
            .request_size
            .get_max_bytes(self.client.retry_config.submit_timeout, request_count);
        let event_count = count_fitting_events(events.clone(), max_bytes);
        let events = events.take(event_count).cloned().collect();
        let deferred_indexes = indexes.split_off(event_count);
        for index in &indexes {
            self.progress[*index].unanswered_attempt_count += 1;
        }
        let wait = (deadline - Instant::now())
            .min(self.client.retry_config.attempt_timeout)
            .min(Duration::from_millis(MAX_WAIT_MS));
        Some(Attempt::new(
            server_index,
            indexes,
            events,
            deferred_indexes,
            AttemptKind::Upload(wait),
        ))
    }

    /// Ends an attempt that has left events without an outcome.
    fn end_attempt(&mut self, server_index: usize) {
        self.active_servers.remove(&server_index);
        if self.client.get_preferred_index() == server_index {
            self.client.prefer_server(server_index + 1);
        }
    }

    fn is_complete(&self) -> bool {
        self.progress.iter().all(|event| event.outcome.is_some())
    }

    fn finish_events(&mut self, is_selected: impl Fn(&EventProgress) -> bool) {
        let events = self.progress.iter_mut().filter(|event| is_selected(event));
        events.for_each(EventProgress::finish_without_receipt);
    }

    fn record_frame(&mut self, attempt: &Attempt, frame: BulkFrame) -> Result<(), ClientError> {
        let server = &self.client.servers[attempt.server_index];
        let (url, state) = (server.get_url(), frame.label.state);
        let indexes = frame.outcomes.list_event_indexes().into_iter();
        let indexes: Vec<_> =
            indexes.map(|index| attempt.event_indexes[usize::from(index)]).collect();
        match frame.outcomes {
            BulkOutcomes::Saved(group) => {
                let group = self.client.get_verifier().verify_saved_group(*group, &attempt.events);
                let group = Arc::new(server.attribute_error(group)?);
                let checkpoint = &group.get_certificate().checkpoint;
                self.client.check_chain()?;
                server.attribute_error(self.client.record_checkpoint(checkpoint))?;
                for (entry_index, index) in indexes.into_iter().enumerate() {
                    let saved =
                        SavedEvent(SavedProof::Group { group: Arc::clone(&group), entry_index });
                    self.progress[index].outcome = Some(SubmitOutcome::Saved(saved));
                }
                self.has_receipt = true;
                if self.is_complete() {
                    self.client.prefer_server(attempt.server_index);
                }
            }
            BulkOutcomes::Refused { code, .. } => {
                let message = format!("{url} ({state}): {code}: {}", code.get_description());
                let refusal = Refusal { code: Some(code), message: message.into() };
                self.record_refusal(&indexes, &refusal, true);
                self.handle_refusal(attempt, &indexes, code);
            }
            BulkOutcomes::Unknown { .. } => {
                let message = format!("{url} ({state}): still pending when the wait timed out");
                let refusal = Refusal { code: None, message: message.into() };
                self.record_refusal(&indexes, &refusal, false);
            }
        }
        Ok(())
    }

    fn record_error(&mut self, attempt: &Attempt, error: &ClientError) {
        self.retry_delay = self.retry_delay.max(error.get_retry_delay().unwrap_or_default());
        // After the upload, a refusal is that of a request for the chain.
        let code = error.get_code().filter(|_| !attempt.is_uploaded());
        let refusal = Refusal { code, message: error.to_string().into() };
        let is_definite = !attempt.is_uploaded() && !error.is_outcome_unknown();
        self.record_refusal(&attempt.event_indexes, &refusal, is_definite);
        for index in &attempt.deferred_indexes {
            self.progress[*index].last_refusal = refusal.clone();
        }
    }

    fn record_refusal(&mut self, indexes: &[usize], refusal: &Refusal, is_definite: bool) {
        for index in indexes {
            self.progress[*index].is_pruned |=
                refusal.code == Some(ErrorCode::HistoryPruned) && self.may_be_pruned(*index);
            self.progress[*index].last_refusal = refusal.clone();
            self.progress[*index].unanswered_attempt_count -= usize::from(is_definite);
        }
    }

    /// Ends the retries of those events whose refusal does not depend on trusting one server.
    fn handle_refusal(&mut self, attempt: &Attempt, indexes: &[usize], code: ErrorCode) {
        if code.is_transient() {
            self.retry_delay = self.retry_delay.max(MIN_RETRY_DELAY);
            return;
        }
        let (weak_quorum, epoch) = (self.client.get_weak_quorum(), self.client.get_known_epoch());
        let scope = (epoch, self.client.get_configuration_number());
        let outdated_indexes = self.client.list_outdated_servers();
        for index in indexes {
            let (progress, event) = (&mut self.progress[*index], &self.events[*index]);
            if progress.outcome.is_some() {
                continue;
            }
            if progress.expiry_witnesses.first().is_some_and(|witness| witness.0 != scope) {
                progress.expiry_witnesses.clear();
                progress.refusing_servers.clear();
            }
            if code == ErrorCode::Expired {
                // Only requests for statements have witnesses. Without one, the next pass asks again.
                let Some(&(epoch, witness)) = attempt.expiry_witnesses.get(&event.get_id()) else {
                    continue;
                };
                if (epoch, attempt.witness_configuration) != scope {
                    continue;
                }
                progress.expiry_witnesses.insert((scope, witness));
            }
            progress.refusing_servers.insert(attempt.server_index);
            let refusal_count = progress.refusing_servers.len();
            if progress.expiry_witnesses.len() >= weak_quorum {
                progress.outcome = Some(SubmitOutcome::Expired);
            } else if refusal_count == self.client.servers.len() {
                progress.finish_without_receipt();
            } else if code == ErrorCode::InvalidSignature
                && self.client.get_verifier().verify_event(event).is_err()
            {
                progress.outcome = Some(SubmitOutcome::Refused(progress.last_refusal.clone()));
            } else if progress.refusing_servers.difference(&outdated_indexes).count()
                >= weak_quorum + progress.expiry_witnesses.len()
                && code != ErrorCode::Expired
            {
                progress.finish_without_receipt();
            }
        }
    }
}

/// Tells the next submission about silent servers, also if the caller cancels this one.
impl Drop for Submission<'_> {
    fn drop(&mut self) {
        let is_unanswered = |event: &EventProgress| event.unanswered_attempt_count > 0;
        if self.has_receipt {
            self.client.is_stalled.store(false, Ordering::Relaxed);
        } else if !self.active_servers.is_empty() && self.progress.iter().any(is_unanswered) {
            // If `f + 1` attempts at once have failed, the cause is not a faulty server.
            let has_used_few_servers =
                self.max_attempt_count < self.client.get_weak_quorum().max(2);
            self.client.is_stalled.store(
                has_used_few_servers || self.upload_delay < self.hedge_delay,
                Ordering::Relaxed,
            );
            if let Some(untried_index) = self.queued_servers.front() {
                self.client.prefer_server(*untried_index);
            }
        }
    }
}
