//! `POST /v1/events` in JSON and in bulk, and `GET /v1/events/{id}`.

use super::admission::Submission;
use super::outcome_channel::OutcomeChannel;
use super::pending::{Outcome, SavedFields};
use super::reply::{self, ApiResult, Reply};
use super::request::{self, Request};
use super::{Api, shares::Lease, snapshot::Snapshot, status};
use bytes::Bytes;
use http::StatusCode;
use rampart_storage::LogReader;
use rampart_types::api::{
    BULK_OUTCOMES_MEDIA_TYPE, BulkFrame, BulkOutcomes, DEFAULT_SUBMIT_WAIT_MS, ErrorCode,
    ErrorReply, FieldError, JsonEntry, JsonEvent, MAX_BULK_EVENT_COUNT, PendingReply, Placement,
    Receipt, ReceiptReply, SavedGroup, list_multiproof_ranges,
};
use rampart_types::{
    CommitCertificate, Digest, Entry, EntryContent, Event, EventError, EventId, FederationId,
    Position, Signature,
};
use serde::Deserialize;
use std::{collections::BTreeMap, sync::Arc};
use tokio::time::{Instant, timeout_at};

/// The memory that an event of a bulk request needs beside its bytes, until its outcome is sent.
const OUTCOME_BYTES: usize = 160;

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
    if request.head.is_bulk {
        let events = decode_bulk_events(federation_id, bytes)?;
        lease.reserve(events.len() * OUTCOME_BYTES).inspect_err(|error| {
            api.metrics.count_refusals(error.code, events.len());
        })?;
        let signatures = events.iter().map(Event::get_signature).collect();
        let outcomes = OutcomeReceiver::submit(api, events, lease, deadline)?;
        outcomes.channel.wait_for_checks().await;
        reply_in_bulk(api.clone(), outcomes, signatures)
    } else {
        let event = decode_json_event(federation_id, bytes)?;
        let outcomes = OutcomeReceiver::submit(api, vec![event.clone()], lease, deadline)?;
        Ok(reply_in_json(api, outcomes, event).await)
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
    let mut events = Vec::new();
    let mut remainder = &bytes[..];
    // An empty request fails as a truncated event.
    while !remainder.is_empty() || events.is_empty() {
        if events.len() == MAX_BULK_EVENT_COUNT {
            let message = format!("request has more than {MAX_BULK_EVENT_COUNT} events");
            return Err(ErrorReply::new(ErrorCode::TooLarge, message));
        }
        let event = Event::get_encoded_length(remainder).and_then(|length| {
            // A slice would let one pending event keep the whole request in memory.
            Event::decode_next(federation_id, &mut Bytes::copy_from_slice(&remainder[..length]))
        });
        let event = event.map_err(|error| {
            let message = format!("at event index {}: {error}", events.len());
            ErrorReply::new(get_error_code(&error.into()), message)
        })?;
        remainder = &remainder[event.as_bytes().len()..];
        events.push(event);
    }
    Ok(events)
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
        let channel = OutcomeChannel::new(events.len());
        let submission =
            Submission { events, outcomes: channel.create_sender(), lease: lease.clone() };
        api.submissions.send(submission).map_err(|_| ErrorCode::Unavailable)?;
        Ok(Self { channel, deadline, lease })
    }

    /// Waits for further outcomes. Returns none once all have been returned, or at the deadline,
    /// but never before the checks have ended.
    async fn receive_outcomes(&self) -> Vec<(u16, Outcome)> {
        if timeout_at(self.deadline, self.channel.wait_for_outcomes()).await.is_err() {
            self.channel.wait_for_checks().await;
        }
        self.channel.take_outcomes()
    }
}

async fn reply_in_json(api: &Api, outcomes: OutcomeReceiver, event: Event) -> Reply {
    let id = event.get_id();
    let outcome = outcomes.receive_outcomes().await.pop();
    let snapshot = Snapshot::capture(&api.handle);
    let build_refusal = |code, message| {
        api.metrics.count_refusals(code, 1);
        reply::build_error(snapshot.get_label(), ErrorReply { code, message, id: Some(id) })
    };
    match outcome {
        Some((_, Outcome::Saved(SavedFields { position, day, verdict, signature }))) => {
            let entry = Entry { position, day, content: EntryContent::Event { event, verdict } };
            let mut entry = JsonEntry::from(&entry);
            entry.event.iter_mut().for_each(|event| event.signature = signature);
            match prove_inclusion(api, &outcomes.lease, position, snapshot.position).await {
                Ok(proof) => build_receipt_reply(&snapshot, entry, proof),
                // An error status would claim a refusal of an event that is saved.
                Err(_) => build_pending_reply(&snapshot, id),
            }
        }
        Some((_, Outcome::Refused(code))) => {
            build_refusal(code, describe_refusal(api, &snapshot, &event, code))
        }
        Some((_, Outcome::BeyondQuota(error))) => {
            build_refusal(ErrorCode::Overloaded, error.to_string())
        }
        None => build_pending_reply(&snapshot, id),
    }
}

fn describe_refusal(api: &Api, snapshot: &Snapshot, event: &Event, code: ErrorCode) -> String {
    let description = code.get_description();
    let (expiry_position, position) = (event.get_header().expiry_position, snapshot.position);
    let positions =
        format!("expiry_position is {expiry_position}, committed_position is {position}");
    let replay_window = api.handle.get_federation().get_parameters().replay_window;
    match code {
        ErrorCode::Expired => format!("{description}: {positions}"),
        ErrorCode::ExpiryTooFar => {
            format!("{description}: {positions}, replay_window is {replay_window}")
        }
        ErrorCode::Unavailable => status::describe_state(api, snapshot.get_label().state),
        _ => description.to_owned(),
    }
}

fn build_pending_reply(snapshot: &Snapshot, id: EventId) -> Reply {
    reply::build_json(snapshot.get_label(), StatusCode::ACCEPTED, PendingReply { id })
}

/// Returns the certificate of a snapshot that holds at least one entry.
fn get_certificate(snapshot: &Snapshot) -> CommitCertificate {
    snapshot.certificate.as_deref().expect("every served entry is certified").clone()
}

async fn prove_inclusion(
    api: &Api,
    lease: &Lease,
    position: Position,
    log_size: Position,
) -> Result<Vec<Digest>, ErrorReply> {
    match api.handle.get_log_reader().prove_recent_inclusion(position, log_size) {
        Some(proof) => Ok(proof),
        None => api.read_log(lease, move |log| log.prove_inclusion(position, log_size)).await,
    }
}

fn build_receipt_reply(snapshot: &Snapshot, entry: JsonEntry, proof: Vec<Digest>) -> Reply {
    let receipt = Receipt { entry, proof, certificate: get_certificate(snapshot) };
    snapshot.build_json(ReceiptReply { receipt })
}

fn reply_in_bulk(
    api: Arc<Api>,
    receiver: OutcomeReceiver,
    signatures: Vec<Signature>,
) -> ApiResult {
    let outcomes = receiver.channel.take_outcomes();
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
    let (label, is_answered) = (api.handle.get_label(), vec![false; signatures.len()]);
    let reply = BulkReply { api, receiver, signatures, is_answered };
    let frames = futures::stream::unfold((reply, outcomes), async |(mut reply, outcomes)| {
        let frames = reply.produce_frames(outcomes).await?;
        Some((frames.into(), (reply, Vec::new())))
    });
    Ok(reply::build_streamed_reply(label, BULK_OUTCOMES_MEDIA_TYPE, frames))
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
        for event_index in frames.iter().flat_map(|frame| frame.outcomes.list_event_indexes()) {
            self.is_answered[usize::from(event_index)] = true;
        }
        Some(frames.iter().map(BulkFrame::encode).collect::<Vec<_>>().concat())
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
    lease: &Lease,
    outcomes: Vec<(u16, Outcome)>,
    signatures: &[Signature],
) -> Vec<BulkFrame> {
    let mut refusals = BTreeMap::<_, Vec<_>>::new();
    let mut placements = Vec::new();
    for (event_index, outcome) in outcomes {
        match outcome.into_result() {
            Err(code) => refusals.entry(code).or_default().push(event_index),
            Ok(SavedFields { position, day, verdict, signature }) => {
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
        let leaf_indexes: Vec<_> =
            placements.iter().map(|placement| placement.position.0 - 1).collect();
        let ranges = list_multiproof_ranges(snapshot.position.0, &leaf_indexes);
        if let Ok(proof) = api.read_log(lease, move |log| log.read_subtree_hashes(&ranges)).await {
            let group = SavedGroup { certificate: get_certificate(&snapshot), placements, proof };
            contents.push(BulkOutcomes::Saved(Box::new(group)));
        }
    }
    for (code, event_indexes) in refusals {
        api.metrics.count_refusals(code, event_indexes.len());
        contents.push(BulkOutcomes::Refused { code, event_indexes });
    }
    let label = snapshot.get_label();
    contents.into_iter().map(|outcomes| BulkFrame { label, outcomes }).collect()
}

pub(super) async fn get_event(api: &Arc<Api>, request: &Request) -> ApiResult {
    let id: EventId = request.head.parse_path_parameter("id")?;
    // In this order, an event that leaves the table meanwhile is within the snapshot.
    let is_pending = api.pending.lock().get_event(&id).is_some();
    let snapshot = Snapshot::capture(&api.handle);
    let build_reply = move |log: &LogReader| {
        Ok(match log.find_entry_with_proof(&id, snapshot.position)? {
            Some((entry, proof)) => build_receipt_reply(&snapshot, (&entry).into(), proof),
            None if is_pending => build_pending_reply(&snapshot, id),
            None => {
                snapshot.build_not_found(format!("event {id} is neither saved nor pending here"))
            }
        })
    };
    api.read_log(&request.lease, build_reply).await
}
