//! One request's events, from the first attempt to their outcomes.
//!
//! Like a real client, it sends the same signed events to another server after a failed
//! connection or a 503, and to `f` more after a timeout. Earlier attempts stay open, and the first receipt wins.

use super::{Session, accounts::Registration, recorder::SavedEvent};
use crate::cluster::history::TimeMs;
use futures::{StreamExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use rampart_client::{ClientError, ErrorCause, EventStatus, HEDGE_STEP_COUNT};
use rampart_types::api::{BulkOutcomes, ErrorCode, MAX_WAIT_MS, Receipt, ReceiptError, SavedGroup};
use rampart_types::{Checkpoint, Entry, EntryContent, Event, ServerIndex};
use std::time::Duration;
use tokio::time::{Instant, sleep, sleep_until};

pub(super) const MAX_WAIT: Duration = Duration::from_millis(MAX_WAIT_MS);
/// An event that this many attempts found unavailable, and that no server may hold, is refused.
const MAX_UNAVAILABLE_COUNT: u32 = 4;
/// Bounds the attempts of one request that are open at a time.
const WAIT_TIMEOUT_FACTOR: u32 = 3;
/// Retries are immediate at first, since the next server probably works.
const IMMEDIATE_RETRY_COUNT: u32 = 3;
const RETRY_DELAY_STEP: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(super) struct SignedEvent {
    pub sequence: u32,
    /// The scheduled send time, from which latency runs.
    pub send_time_ms: TimeMs,
    pub registration: Registration,
    pub event: Event,
}

#[derive(Clone, Copy, Default)]
struct Progress {
    has_outcome: bool,
    /// The attempts that no server has definitely refused.
    possible_admission_count: u32,
    unavailable_count: u32,
}

struct Submission<'a> {
    session: &'a Session,
    origin: ServerIndex,
    events: Vec<SignedEvent>,
    is_json: bool,
    progress: Mutex<Vec<Progress>>,
}

/// Submits `events` to `origin`, and records the outcome of each.
pub(super) async fn submit_events(
    session: &Session,
    origin: ServerIndex,
    events: Vec<SignedEvent>,
    is_json: bool,
) {
    session.recorder.add_offered(origin, events.iter().map(|event| event.send_time_ms));
    let progress = Mutex::new(vec![Progress::default(); events.len()]);
    let submission = Submission { session, origin, events, is_json, progress };
    // After the timeout, the remaining events get their outcomes below.
    tokio::select! {
        () = submission.retry_until_done() => {}
        () = submission.hedge_until_done() => {}
        () = sleep(session.options.get_event_timeout()) => {}
    }
    for (index, progress) in submission.progress.lock().iter_mut().enumerate() {
        submission.record_missing_receipt(index, progress);
    }
}

impl Submission<'_> {
    fn get_retry_timeout(&self) -> Duration {
        Duration::from_millis(self.session.options.retry_timeout_ms)
    }

    fn is_done(&self) -> bool {
        self.progress.lock().iter().all(|progress| progress.has_outcome)
    }

    /// Adds to the first retry of [`Self::retry_until_done`] as the real clients do: the number of
    /// servers with an attempt doubles, until `hedge_server_count` have joined the first.
    async fn hedge_until_done(&self) {
        let step_duration = self.get_retry_timeout() / HEDGE_STEP_COUNT;
        sleep(self.get_retry_timeout()).await;
        let max_faulty = self.session.get_federation().committee.get_max_faulty();
        let count = self.session.options.hedge_server_count.unwrap_or(max_faulty);
        let repeat_attempts = async |(server, attempt_index): (ServerIndex, usize)| {
            sleep(step_duration * attempt_index.ilog2()).await;
            loop {
                self.run_attempt(server).await;
                if self.is_done() {
                    return;
                }
                sleep(MAX_RETRY_DELAY).await;
            }
        };
        let servers = self.session.router.list_hedge_servers(self.origin, count.saturating_sub(1));
        let mut attempts: FuturesUnordered<_> =
            servers.into_iter().zip(2..).map(&repeat_attempts).collect();
        if attempts.next().await.is_none() {
            std::future::pending().await
        }
    }

    async fn retry_until_done(&self) {
        let (router, retry_timeout) = (&self.session.router, self.get_retry_timeout());
        let mut attempts = FuturesUnordered::new();
        let mut server = router.select_first_server(self.origin);
        for attempt_index in 1u32.. {
            attempts.push(async move {
                self.run_attempt(server).await;
                attempt_index
            });
            let mut retry_at = Instant::now() + retry_timeout;
            loop {
                tokio::select! {
                    Some(ended_index) = attempts.next() => {
                        if self.is_done() {
                            return;
                        } else if ended_index == attempt_index {
                            let delay = RETRY_DELAY_STEP * attempt_index.saturating_sub(IMMEDIATE_RETRY_COUNT);
                            retry_at = Instant::now() + delay.min(MAX_RETRY_DELAY);
                        }
                    }
                    () = sleep_until(retry_at) => break,
                }
            }
            // The users of a public server learn nothing from each other's failures.
            if self.session.get_public_clients(server).is_none() {
                router.suspect_server(server);
            }
            server = router.select_next_server(server);
        }
    }

    async fn run_attempt(&self, server: ServerIndex) {
        let wait = MAX_WAIT.min(self.get_retry_timeout() * WAIT_TIMEOUT_FACTOR);
        let mut indexes = Vec::new();
        for (index, progress) in self
            .progress
            .lock()
            .iter_mut()
            .enumerate()
            .filter(|(_, progress)| !progress.has_outcome)
        {
            progress.possible_admission_count += 1;
            indexes.push(index);
        }
        let started_at = Instant::now();
        let result = match (&indexes[..], self.is_json) {
            ([], _) => Ok(()),
            (_, true) => self.send_json(server, wait).await,
            (_, false) => self.send_bulk(server, &indexes, wait).await,
        };
        let Err(error) = result else { return };
        match error.get_cause() {
            Some(ErrorCause::Refused(reply)) => {
                self.handle_refusal(server, reply.error.code, indexes, started_at)
            }
            Some(ErrorCause::Connect(_)) => {
                let mut progress = self.progress.lock();
                indexes.into_iter().for_each(|index| progress[index].possible_admission_count -= 1);
            }
            Some(ErrorCause::Timeout | ErrorCause::Transport(_)) => {}
            _ => self.session.recorder.add_invalid_answer(server, error),
        }
    }

    async fn send_json(&self, server: ServerIndex, wait: Duration) -> Result<(), ClientError> {
        let public_client =
            self.session.get_public_clients(server).map(|clients| clients.draw_client());
        let client = public_client.unwrap_or(self.session.router.get_client(server));
        let reply = client.submit(&self.events[0].event, wait).await?;
        let EventStatus::Saved(receipt) = reply.body else { return Ok(()) };
        self.session.resolve_signers(server, &receipt.certificate.checkpoint).await;
        if let Err(error) = self.handle_receipt(server, &receipt) {
            self.session.recorder.add_invalid_answer(server, format!("invalid receipt: {error}"));
        }
        Ok(())
    }

    async fn send_bulk(
        &self,
        server: ServerIndex,
        indexes: &[usize],
        wait: Duration,
    ) -> Result<(), ClientError> {
        let events: Vec<_> =
            indexes.iter().map(|index| self.events[*index].event.clone()).collect();
        let started_at = Instant::now();
        let mut reply = self.session.router.get_client(server).submit_bulk(&events, wait).await?;
        while let Some(frame) = reply.read_frame().await? {
            match frame.outcomes {
                BulkOutcomes::Saved(group) => {
                    self.session.resolve_signers(server, &group.certificate.checkpoint).await;
                    if let Err(error) = self.handle_group(server, *group, &events, indexes) {
                        self.session
                            .recorder
                            .add_invalid_answer(server, format!("invalid bulk receipt: {error}"));
                    }
                }
                BulkOutcomes::Refused { code, event_indexes } => {
                    let refused = event_indexes.iter().map(|index| indexes[usize::from(*index)]);
                    self.handle_refusal(server, code, refused.collect(), started_at);
                }
                BulkOutcomes::Unknown { .. } => {}
            }
        }
        Ok(())
    }

    fn handle_receipt(&self, server: ServerIndex, receipt: &Receipt) -> anyhow::Result<()> {
        let entry = self.session.certificates.verifier.verify_receipt_signatures(receipt)?;
        anyhow::ensure!(entry.get_id() == self.events[0].event.get_id(), "it is for another event");
        self.session.receipt_writer.iter().for_each(|writer| writer.append_receipt(receipt));
        self.record_receipts(server, &receipt.certificate.checkpoint, [(0, &entry)]);
        if let Some(clients) = self.session.get_public_clients(server) {
            clients.add_target(entry);
        }
        Ok(())
    }

    fn handle_group(
        &self,
        server: ServerIndex,
        group: SavedGroup,
        events: &[Event],
        indexes: &[usize],
    ) -> Result<(), ReceiptError> {
        let group = group.verify_inclusion(&self.session.get_federation().id, events)?;
        self.session.certificates.verify_checkpoint(group.get_certificate())?;
        if let Some(writer) = &self.session.receipt_writer {
            (0..group.get_entries().len())
                .for_each(|it| writer.append_receipt(&group.build_receipt(it)));
        }
        let own_indexes = group
            .get_placements()
            .iter()
            .map(|placement| indexes[usize::from(placement.event_index)]);
        self.record_receipts(
            server,
            &group.get_certificate().checkpoint,
            own_indexes.zip(group.get_entries()),
        );
        Ok(())
    }

    fn record_receipts<'e>(
        &self,
        server: ServerIndex,
        checkpoint: &Checkpoint,
        entries: impl IntoIterator<Item = (usize, &'e Entry)>,
    ) {
        let (recorder, parameters) = (&self.session.recorder, &*self.session.get_parameters());
        let (mut progress, mut saved_events) = (self.progress.lock(), Vec::new());
        for (index, entry) in entries {
            let SignedEvent { sequence, send_time_ms, registration, ref event } =
                self.events[index];
            let kind = event.get_header().kind;
            // The generator does no work, and fewer registrations than positions precede an event.
            let may_lack_work = event.get_id().count_work_bits()
                < parameters.compute_registration_work_bits(entry.position.0);
            if let EntryContent::Event { verdict, .. } = entry.content
                && !(may_lack_work && verdict == rampart_types::Verdict::InsufficientWork)
                && !registration.allows_verdict(parameters, kind, entry.day, verdict)
            {
                let position = entry.position;
                recorder.add_invalid_answer(
                    server,
                    format!("{kind:?} at position {position} has the wrong verdict {verdict:?}"),
                );
            }
            if !std::mem::replace(&mut progress[index].has_outcome, true) {
                saved_events.push(SavedEvent { sequence, send_time_ms, entry });
            }
        }
        recorder.add_saved(self.origin, server, checkpoint, &saved_events);
    }

    fn handle_refusal(
        &self,
        server: ServerIndex,
        code: ErrorCode,
        indexes: Vec<usize>,
        started_at: Instant,
    ) {
        if code == ErrorCode::Overloaded {
            let elapsed_us = started_at.elapsed().as_micros() as u64;
            let mut times_us = self.session.refusal_times_us.lock();
            times_us.record_n(elapsed_us, indexes.len() as u64).expect("it resizes itself");
        }
        // A server that is behind can find the expiry position too far ahead.
        let is_unavailable = code.get_http_status() == 503 || code == ErrorCode::ExpiryTooFar;
        let is_too_large = |index: &usize| {
            let (event, parameters) = (&self.events[*index].event, &*self.session.get_parameters());
            event.get_body_length() > parameters.get_max_body_bytes(event.get_kind())
        };
        let is_justified = code == ErrorCode::Expired
            || code == ErrorCode::TooLarge && indexes.iter().all(is_too_large);
        if !is_unavailable && !code.is_transient() && !is_justified {
            self.session
                .recorder
                .add_invalid_answer(server, format!("a valid event was refused as {code}"));
        }
        let mut all_progress = self.progress.lock();
        for index in indexes {
            let progress = &mut all_progress[index];
            progress.possible_admission_count -= 1;
            progress.unavailable_count += u32::from(is_unavailable);
            let is_final = !is_unavailable || progress.unavailable_count >= MAX_UNAVAILABLE_COUNT;
            if code == ErrorCode::Expired {
                // The server may have admitted the event before it expired, so it counts as
                // accepted and never completed.
                progress.possible_admission_count += 1;
                self.record_missing_receipt(index, progress);
            } else if is_final && progress.possible_admission_count == 0 {
                self.record_missing_receipt(index, progress);
            }
        }
    }

    /// Records the outcome of an event that has no receipt.
    fn record_missing_receipt(&self, index: usize, progress: &mut Progress) {
        let SignedEvent { sequence, send_time_ms, .. } = self.events[index];
        match (
            std::mem::replace(&mut progress.has_outcome, true),
            progress.possible_admission_count,
        ) {
            (true, _) => {}
            (false, 0) => self.session.recorder.add_refused(self.origin, sequence, send_time_ms),
            (false, _) => self.session.recorder.add_unknown(self.origin, send_time_ms),
        }
    }
}
