//! `POST /v1/events` in JSON and in bulk, and `GET /v1/events/{id}`.

use super::admission::{Claim, Submission};
use super::outcome_channel::OutcomeChannel;
use super::pending::{Outcome, SavedFields};
use super::reply::{self, ApiResult, Reply};
use super::request::{self, Request};
use super::shares::{Lease, RequestClass};
use super::{Api, snapshot::Snapshot, status};
use bytes::Bytes;
use futures::StreamExt;
use http::StatusCode;
use rampart_storage::LogReader;
use rampart_types::api::{
    BULK_OUTCOMES_MEDIA_TYPE, BulkFrame, BulkOutcomes, DEFAULT_SUBMIT_WAIT_MS, ErrorCode,
    ErrorReply, FieldError, JsonEntry, JsonEvent, Label, MAX_BULK_EVENT_COUNT, PendingReply,
    Placement, Receipt, ReceiptReply, SavedGroup, ServerState, list_multiproof_ranges,
};
use rampart_types::{
    BodyStatus, CommitCertificate, Digest, Entry, EntryContent, Event, EventError, EventId,
    FederationId, Position, Signature,
};
use serde::Deserialize;
use std::{collections::BTreeMap, ops::Range, sync::Arc, time::Duration};
use tokio::time::{Instant, timeout_at};

/// The memory that an event of a bulk request needs beside its bytes, until its outcome is sent.
const OUTCOME_BYTES: usize = 160;
/// A submission may wait this long for its checks, also with a shorter `wait_ms`.
const MIN_QUEUE_TIMEOUT: Duration = Duration::from_secs(5);
const STORAGE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// The hashes of a proof that one job reads from disk, and the entries that it reads for them.
const HASHES_PER_JOB: usize = 32;
const ENTRIES_PER_JOB: usize = 512;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SubmitParameters {
    wait_ms: Option<u64>,
}

pub(super) async fn submit_events(api: &Arc<Api>, request: &mut Request) -> ApiResult {
    let parameters: SubmitParameters = request.head.parse_query()?;
    let wait = request::check_wait(parameters.wait_ms.unwrap_or(DEFAULT_SUBMIT_WAIT_MS))?;
    let bytes = std::mem::replace(&mut request.body, Ok(Vec::new()))?;
    let lease = request.lease.clone();
    let federation_id = &api.handle.get_federation().id;
    let deadline = Instant::now() + wait;
    // This labels `expiry_too_far`, because a commit after the check can make the expiry valid.
    let arrival_snapshot = Snapshot::capture(&api.handle);
    if request.head.is_bulk {
        let events = decode_bulk_events(federation_id, bytes)?;
        lease.reserve(events.len() * OUTCOME_BYTES).inspect_err(|error| {
            api.metrics.count_refusals(error.code, events.len());
        })?;
        let signatures = events.iter().map(Event::get_signature).collect();
        let outcomes = OutcomeReceiver::submit(api, events, lease, deadline)?;
        outcomes.wait_for_checks().await;
        reply_in_bulk(api.clone(), outcomes, signatures, &arrival_snapshot)
    } else {
        let event = decode_json_event(federation_id, bytes)?;
        let outcomes = OutcomeReceiver::submit(api, vec![event.clone()], lease, deadline)?;
        Ok(reply_in_json(api, outcomes, event, &arrival_snapshot).await)
    }
}

fn decode_json_event(federation_id: &FederationId, bytes: Vec<u8>) -> Result<Event, ErrorReply> {
    let text = bytes.strip_prefix("\u{feff}".as_bytes()).unwrap_or(&bytes);
    let event: JsonEvent = serde_json::from_slice(text).map_err(|error| {
        ErrorReply::new(ErrorCode::InvalidEvent, format!("invalid event JSON: {error}"))
    })?;
    event.to_event(federation_id).map_err(|error| ErrorReply::new(get_error_code(&error), error))
}

fn decode_bulk_events(
    federation_id: &FederationId,
    bytes: Vec<u8>,
) -> Result<Vec<Event>, ErrorReply> {
    let mut buffers = Vec::new();
    let mut remainder = &bytes[..];
    // An empty request fails as a truncated event.
    while !remainder.is_empty() || buffers.is_empty() {
        if buffers.len() == MAX_BULK_EVENT_COUNT {
            let message = format!("request has more than {MAX_BULK_EVENT_COUNT} events");
            return Err(ErrorReply::new(ErrorCode::TooLarge, message));
        }
        let length = Event::get_encoded_length(remainder).map_err(|error| {
            let message = format!("at event index {}: {error}", buffers.len());
            ErrorReply::new(get_error_code(&error.into()), message)
        })?;
        // A slice would let one pending event keep the whole request in memory.
        buffers.push(Bytes::copy_from_slice(&remainder[..length]));
        remainder = &remainder[length..];
    }
    Ok(Event::decode_each(federation_id, buffers).expect("each buffer holds a validated event"))
}

fn get_error_code(error: &FieldError) -> ErrorCode {
    match error {
        FieldError::Event(EventError::BodyTooLarge(_)) => ErrorCode::TooLarge,
        _ => ErrorCode::InvalidEvent,
    }
}

/// The outcomes of one request's events.
struct OutcomeReceiver {
    channel: OutcomeChannel,
    deadline: Instant,
    /// When the submission is withdrawn if no job has taken it.
    queue_deadline: Instant,
    claim: Claim,
    event_count: u16,
    lease: Arc<Lease>,
}

impl OutcomeReceiver {
    /// Queues `events` for their checks.
    fn submit(
        api: &Api,
        events: Vec<Event>,
        lease: Arc<Lease>,
        deadline: Instant,
    ) -> Result<Self, ErrorReply> {
        let receiver = Self::new(events.len() as u16, lease.clone(), deadline);
        let (outcomes, claim) = (receiver.channel.create_sender(), receiver.claim.clone());
        let submission =
            Submission { events, outcomes, lease, deadline, claim, uses_reserve: false };
        api.submissions.send(submission).map_err(|_| ErrorCode::Unavailable)?;
        Ok(receiver)
    }

    fn new(event_count: u16, lease: Arc<Lease>, deadline: Instant) -> Self {
        let (channel, claim) = (OutcomeChannel::new(event_count.into()), Claim::default());
        let queue_deadline = deadline.max(Instant::now() + MIN_QUEUE_TIMEOUT);
        Self { channel, deadline, queue_deadline, claim, event_count, lease }
    }

    /// Waits until each event is pending or has its outcome. Refuses all if the submission is
    /// still queued at `queue_deadline`.
    async fn wait_for_checks(&self) {
        if timeout_at(self.queue_deadline, self.channel.wait_for_checks()).await.is_err()
            && self.claim.try_acquire()
        {
            let (sender, refusal) =
                (self.channel.create_sender(), Outcome::Refused(ErrorCode::Overloaded));
            (0..self.event_count).for_each(|index| sender.send_outcome(index, refusal));
            sender.complete_checks();
        }
        self.channel.wait_for_checks().await;
    }

    /// Waits for further outcomes. Returns none once all have been returned, or at the deadline,
    /// but never before the checks have ended.
    async fn receive_outcomes(&self) -> Vec<(u16, Outcome)> {
        if timeout_at(self.deadline, self.channel.wait_for_outcomes()).await.is_err() {
            self.wait_for_checks().await;
        }
        self.channel.take_outcomes()
    }
}

/// Returns the code of a refusal in a reply with `label`, whose state is newer than the checks.
fn reconcile_code(code: ErrorCode, label: Label) -> ErrorCode {
    match code {
        ErrorCode::ExpiryTooFar if label.state != ServerState::Current => ErrorCode::Unavailable,
        _ => code,
    }
}

async fn reply_in_json(
    api: &Api,
    outcomes: OutcomeReceiver,
    event: Event,
    arrival_snapshot: &Snapshot,
) -> Reply {
    let id = event.get_id();
    let outcome = outcomes.receive_outcomes().await.pop();
    let snapshot = Snapshot::capture(&api.handle);
    let label = match outcome {
        Some((_, Outcome::Refused(ErrorCode::ExpiryTooFar))) => arrival_snapshot.get_label(),
        _ => snapshot.get_label(),
    };
    let build_refusal = |code, message| {
        api.metrics.count_refusals(code, 1);
        let error = ErrorReply { id: Some(id), ..ErrorReply::new(code, message) };
        reply::build_error(label, api.add_first_position(error))
    };
    match outcome {
        Some((
            _,
            Outcome::Saved(SavedFields { position, day, verdict, signature, is_body_dropped }),
        )) => {
            let event = if is_body_dropped { event.to_stub() } else { event };
            let entry = Entry { position, day, content: EntryContent::Event { event, verdict } };
            let mut entry = JsonEntry::from(&entry);
            entry.event.iter_mut().for_each(|event| event.signature = signature);
            let lease = &outcomes.lease;
            let prove = || async move {
                let snapshot = Snapshot::capture(&api.handle);
                Ok((prove_inclusion(api, lease, position, snapshot.position).await?, snapshot))
            };
            match retry_storage_errors(outcomes.deadline, prove).await {
                Ok((proof, snapshot)) => build_receipt_reply(&snapshot, entry, proof),
                // An error status would claim a refusal of an event that is saved.
                Err(_) => build_pending_reply(&Snapshot::capture(&api.handle), id, None),
            }
        }
        Some((_, Outcome::Refused(code))) => {
            let code = reconcile_code(code, label);
            build_refusal(code, describe_refusal(api, label, &event, code))
        }
        Some((_, Outcome::BeyondQuota(error))) => {
            build_refusal(ErrorCode::Overloaded, error.to_string())
        }
        None => build_pending_reply(&snapshot, id, None),
    }
}

/// Repeats `read` until `deadline` while it fails on damage, which peers usually repair at once.
async fn retry_storage_errors<T, F: Future<Output = Result<T, ErrorReply>>>(
    deadline: Instant,
    read: impl Fn() -> F,
) -> Result<T, ErrorReply> {
    loop {
        match read().await {
            Err(error) if error.code == ErrorCode::StorageError && Instant::now() < deadline => {
                tokio::time::sleep_until(deadline.min(Instant::now() + STORAGE_RETRY_INTERVAL))
                    .await
            }
            result => return result,
        }
    }
}

fn describe_refusal(api: &Api, label: Label, event: &Event, code: ErrorCode) -> String {
    let description = code.get_description();
    let (expiry_position, position) =
        (event.get_header().expiry_position, label.committed_position);
    let positions =
        format!("expiry_position is {expiry_position}, committed_position is {position}");
    let replay_window = api.handle.get_federation().get_parameters().replay_window;
    match code {
        ErrorCode::Expired => format!("{description}: {positions}"),
        ErrorCode::ExpiryTooFar => {
            format!("{description}: {positions}, replay_window is {replay_window}")
        }
        ErrorCode::TooLarge => {
            let (length, kind) = (event.get_body_length(), event.get_kind());
            let parameters = api.handle.get_parameters().expect("they have refused the event");
            let limit = parameters.get_max_body_bytes(kind);
            format!("event body has {length} bytes; max_body_bytes.{kind} is {limit}")
        }
        ErrorCode::Unavailable => status::describe_state(api, label.state),
        _ => description.to_owned(),
    }
}

fn build_pending_reply(
    snapshot: &Snapshot,
    id: EventId,
    first_indexed_position: Option<Position>,
) -> Reply {
    reply::build_json(
        snapshot.get_label(),
        StatusCode::ACCEPTED,
        PendingReply { id, first_indexed_position },
    )
}

/// Returns the certificate of a snapshot that holds at least one entry.
fn get_certificate(snapshot: &Snapshot) -> CommitCertificate {
    snapshot.certificate.as_deref().expect("every served entry is certified").clone()
}

async fn prove_inclusion(
    api: &Api,
    lease: &Arc<Lease>,
    position: Position,
    log_size: Position,
) -> Result<Vec<Digest>, ErrorReply> {
    match api.handle.get_log_reader().prove_recent_inclusion(position, log_size) {
        Some(proof) => Ok(proof),
        None => {
            let prove = move |log: &LogReader| log.prove_inclusion(position, log_size);
            api.read_entries(RequestClass::PointRead, lease, 0, prove).await
        }
    }
}

/// Returns the multiproof of `placements`, which ascend by position.
async fn prove_placements(
    api: &Api,
    lease: &Arc<Lease>,
    placements: &[Placement],
    log_size: Position,
) -> Result<Vec<Digest>, ErrorReply> {
    let leaf_indexes: Vec<_> =
        placements.iter().map(|placement| placement.position.0 - 1).collect();
    let ranges = list_multiproof_ranges(log_size.0, &leaf_indexes);
    let reader = api.handle.get_log_reader();
    let is_recent = reader.prove_recent_inclusion(placements[0].position, log_size).is_some();
    let mut proof = Vec::new();
    for (class, entry_count, ranges) in list_proof_jobs(&ranges, is_recent) {
        let read = move |log: &LogReader| log.read_subtree_hashes(&ranges);
        proof.extend(api.read_entries(class, lease, entry_count, read).await?);
    }
    Ok(proof)
}

/// Returns the class, the cost in entries and the ranges of each job of a multiproof. A proof that
/// needs the disk is a series of short point reads, so it never delays the receipts of new events.
fn list_proof_jobs(
    ranges: &[Range<u64>],
    is_recent: bool,
) -> Vec<(RequestClass, usize, Vec<Range<u64>>)> {
    if is_recent {
        return vec![(RequestClass::Write, ranges.len() / HASHES_PER_JOB, ranges.to_vec())];
    }
    let build_job = |ranges: &[_]| (RequestClass::PointRead, ENTRIES_PER_JOB, ranges.to_vec());
    ranges.chunks(HASHES_PER_JOB).map(build_job).collect()
}

fn build_receipt_reply(snapshot: &Snapshot, entry: JsonEntry, proof: Vec<Digest>) -> Reply {
    let receipt = Receipt { entry, proof, certificate: get_certificate(snapshot), order: None };
    snapshot.build_json(ReceiptReply { receipt })
}

/// Returns an error reply that also has the `receipt` of a stub (E4, E6).
fn build_withheld_reply(snapshot: &Snapshot, receipt: &Receipt) -> Reply {
    let (code, id) = (ErrorCode::BodyWithheld, receipt.entry.id);
    let body = serde_json::json!({ "code": code, "message": code.get_description(), "id": id, "receipt": receipt });
    reply::build_json(snapshot.get_label(), StatusCode::UNAVAILABLE_FOR_LEGAL_REASONS, body)
}

fn reply_in_bulk(
    api: Arc<Api>,
    receiver: OutcomeReceiver,
    signatures: Vec<Signature>,
    arrival_snapshot: &Snapshot,
) -> ApiResult {
    let mut outcomes = receiver.channel.take_outcomes();
    if let Some(code) = find_common_refusal(&outcomes, signatures.len()) {
        api.metrics.count_refusals(code, signatures.len());
        return Err(match outcomes[0] {
            (_, Outcome::BeyondQuota(error)) => ErrorReply::new(code, error),
            _ if code == ErrorCode::Unavailable => {
                ErrorReply::new(code, status::describe_state(&api, api.handle.get_label().state))
            }
            _ => code.into(),
        });
    }
    // The frame with the oldest label comes first, so that no position falls within the reply.
    let first_frame = take_expiry_refusals(&api, &mut outcomes, arrival_snapshot);
    let label = first_frame.as_ref().map_or_else(|| api.handle.get_label(), |frame| frame.label);
    let is_answered = vec![false; signatures.len()];
    let mut reply = BulkReply { api, receiver, signatures, is_answered };
    let first_bytes = first_frame.map(|frame| reply.encode_frames(&[frame]).into());
    let frames = futures::stream::unfold((reply, outcomes), async |(mut reply, outcomes)| {
        let frames = reply.produce_frames(outcomes).await?;
        Some((frames.into(), (reply, Vec::new())))
    });
    let frames = futures::stream::iter(first_bytes).chain(frames);
    Ok(reply::build_streamed_reply(label, BULK_OUTCOMES_MEDIA_TYPE, frames))
}

/// Moves the `ExpiryTooFar` refusals from `outcomes` into a frame with the label of `snapshot`.
fn take_expiry_refusals(
    api: &Api,
    outcomes: &mut Vec<(u16, Outcome)>,
    snapshot: &Snapshot,
) -> Option<BulkFrame> {
    let event_indexes: Vec<_> = outcomes
        .extract_if(.., |(_, outcome)| matches!(outcome, Outcome::Refused(ErrorCode::ExpiryTooFar)))
        .map(|(event_index, _)| event_index)
        .collect();
    if event_indexes.is_empty() {
        return None;
    }
    let label = snapshot.get_label();
    let code = reconcile_code(ErrorCode::ExpiryTooFar, label);
    api.metrics.count_refusals(code, event_indexes.len());
    Some(BulkFrame { label, outcomes: BulkOutcomes::Refused { code, event_indexes } })
}

/// The reply to a bulk request. It builds frames only when its connection can take them.
struct BulkReply {
    api: Arc<Api>,
    receiver: OutcomeReceiver,
    signatures: Vec<Signature>,
    is_answered: Vec<bool>,
}

impl BulkReply {
    /// Returns the encoded frames of `outcomes`, or of the next outcomes if it is empty. Returns
    /// `None` once each event is answered.
    async fn produce_frames(&mut self, mut outcomes: Vec<(u16, Outcome)>) -> Option<Vec<u8>> {
        if outcomes.is_empty() {
            outcomes = self.receiver.receive_outcomes().await;
        }
        // An outcome that arrives after the frame of unknown events is not sent.
        outcomes.retain(|(event_index, _)| !self.is_answered[usize::from(*event_index)]);
        let frames = match outcomes.is_empty() {
            true => vec![self.build_unknown_frame()?],
            false => {
                build_frames(&self.api, &self.receiver.lease, outcomes, &self.signatures).await
            }
        };
        Some(self.encode_frames(&frames))
    }

    /// Returns the bytes of `frames`, and marks their events as answered.
    fn encode_frames(&mut self, frames: &[BulkFrame]) -> Vec<u8> {
        for event_index in frames.iter().flat_map(|frame| frame.outcomes.list_event_indexes()) {
            self.is_answered[usize::from(event_index)] = true;
        }
        frames.iter().map(BulkFrame::encode).collect::<Vec<_>>().concat()
    }

    /// Returns the frame of the events that are not answered, if there are any.
    fn build_unknown_frame(&self) -> Option<BulkFrame> {
        let event_indexes: Vec<_> = (0..self.signatures.len() as u16)
            .filter(|index| !self.is_answered[usize::from(*index)])
            .collect();
        (!event_indexes.is_empty()).then(|| BulkFrame {
            label: self.api.handle.get_label(),
            outcomes: BulkOutcomes::Unknown { event_indexes },
        })
    }
}

/// Returns the transient code that refuses all `event_count` events, if there is one. The reply is
/// then an HTTP error, which proxies understand and which has `Retry-After`.
fn find_common_refusal(outcomes: &[(u16, Outcome)], event_count: usize) -> Option<ErrorCode> {
    let code = outcomes.first()?.1.into_result().err()?;
    let has_code = |(_, outcome): &&(u16, Outcome)| outcome.into_result().err() == Some(code);
    (code.is_transient() && outcomes.iter().filter(has_code).count() == event_count).then_some(code)
}

/// Groups `outcomes` into frames. Saved events whose proof cannot be read get no frame here.
async fn build_frames(
    api: &Api,
    lease: &Arc<Lease>,
    outcomes: Vec<(u16, Outcome)>,
    signatures: &[Signature],
) -> Vec<BulkFrame> {
    let mut refusals = BTreeMap::<_, Vec<_>>::new();
    let mut placements = Vec::new();
    for (event_index, outcome) in outcomes {
        match outcome.into_result() {
            Err(code) => refusals.entry(code).or_default().push(event_index),
            Ok(SavedFields { position, day, verdict, signature, .. }) => {
                let is_different = signature != signatures[usize::from(event_index)];
                let logged_signature = is_different.then(|| Box::new(signature));
                placements.push(Placement {
                    event_index,
                    position,
                    day,
                    verdict,
                    logged_signature,
                });
            }
        }
    }
    let snapshot = Snapshot::capture(&api.handle);
    let mut contents = Vec::new();
    if !placements.is_empty() {
        placements.sort_by_key(|placement| placement.position);
        if let Ok(proof) = prove_placements(api, lease, &placements, snapshot.position).await {
            let group = SavedGroup { certificate: get_certificate(&snapshot), placements, proof };
            contents.push(BulkOutcomes::Saved(Box::new(group)));
        }
    }
    let label = snapshot.get_label();
    for (code, event_indexes) in refusals {
        let code = reconcile_code(code, label);
        api.metrics.count_refusals(code, event_indexes.len());
        contents.push(BulkOutcomes::Refused { code, event_indexes });
    }
    contents.into_iter().map(|outcomes| BulkFrame { label, outcomes }).collect()
}

pub(super) async fn get_event(api: &Arc<Api>, request: &Request) -> ApiResult {
    let id: EventId = request.head.parse_path_parameter("id")?;
    // In this order, an event that leaves the table meanwhile is within the snapshot.
    let is_pending = api.pending.lock().get_event(&id).is_some();
    let snapshot = Snapshot::capture(&api.handle);
    let policy = api.handle.get_body_policy();
    let build_reply = move |log: &LogReader| {
        let first_position = log.get_first_position();
        Ok(match log.find_entry_with_proof(&id, snapshot.position)? {
            Some((entry, proof)) => {
                // Only the control state explains a stub.
                if let (true, Err(error)) = (entry.is_stub(), snapshot.get_control_state()) {
                    return Ok(reply::build_error(snapshot.get_label(), error));
                }
                let order = super::erasures::explain_stub(log, &policy, &entry, snapshot.position)?;
                // Without its order, a client cannot tell an erased body from a withheld one.
                let is_withheld = match policy.classify_body(&entry) {
                    BodyStatus::Present | BodyStatus::Dropped => false,
                    BodyStatus::Erased => order.is_none(),
                    BodyStatus::Withheld => true,
                };
                let certificate = get_certificate(&snapshot);
                let receipt = Receipt { entry: (&entry).into(), proof, certificate, order };
                match is_withheld {
                    true => build_withheld_reply(&snapshot, &receipt),
                    false => snapshot.build_json(ReceiptReply { receipt }),
                }
            }
            None => {
                let first_position = first_position.max(log.get_first_position());
                if is_pending {
                    return Ok(build_pending_reply(&snapshot, id, Some(first_position)));
                }
                let message = format!(
                    "event {id} is neither pending here nor saved from position {first_position} on"
                );
                let error = ErrorReply::new(ErrorCode::NotFound, message);
                reply::build_error(
                    snapshot.get_label(),
                    ErrorReply { first_indexed_position: Some(first_position), ..error },
                )
            }
        })
    };
    api.read_log(&request.lease, build_reply).await
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::shares::create_test_lease;

    #[test]
    fn only_a_reply_labelled_current_calls_an_expiry_too_far() {
        let get_code = |state| {
            let label = Label { committed_position: Position(0), day: Default::default(), state };
            reconcile_code(ErrorCode::ExpiryTooFar, label)
        };
        assert_eq!(get_code(ServerState::Current), ErrorCode::ExpiryTooFar);
        assert_eq!(get_code(ServerState::NoQuorum), ErrorCode::Unavailable);
    }

    #[tokio::test(start_paused = true)]
    async fn a_proof_waits_for_a_repair_until_the_deadline() {
        for (repair_seconds, expected_seconds) in [(2, 2), (60, 8)] {
            let started_at = Instant::now();
            let read = || async move {
                let is_repaired = started_at.elapsed().as_secs() >= repair_seconds;
                is_repaired.then_some(()).ok_or(ErrorCode::StorageError.into())
            };
            let result = retry_storage_errors(started_at + Duration::from_secs(8), read).await;
            assert_eq!(result.is_ok(), repair_seconds == expected_seconds);
            assert_eq!(started_at.elapsed().as_secs(), expected_seconds);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_submission_that_no_job_takes_is_withdrawn_and_refused() {
        let started_at = Instant::now();
        let receiver = OutcomeReceiver::new(2, create_test_lease(RequestClass::Write), started_at);
        let outcomes = receiver.receive_outcomes().await;
        assert_eq!(find_common_refusal(&outcomes, 2), Some(ErrorCode::Overloaded));
        assert_eq!(started_at.elapsed(), MIN_QUEUE_TIMEOUT);
        assert!(!receiver.claim.try_acquire());
    }

    #[test]
    fn only_proofs_from_memory_use_the_threads_of_new_receipts() {
        let ranges = list_multiproof_ranges(1 << 20, &Vec::from_iter((0..1 << 20).step_by(1000)));
        assert!(matches!(list_proof_jobs(&ranges, true)[..], [(RequestClass::Write, ..)]));
        let jobs = list_proof_jobs(&ranges, false);
        assert!(
            jobs.iter()
                .all(|job| job.0 == RequestClass::PointRead && job.2.len() <= HASHES_PER_JOB)
        );
        assert!(jobs.into_iter().flat_map(|job| job.2).eq(ranges));
    }
}
