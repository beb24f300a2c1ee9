//! Reads of the served log: proofs, days and accounts.

use super::reply::{self, ApiResult, Reply};
use super::request::{self, Request};
use super::{Api, read_pool::LOOKUP_COST, snapshot::Snapshot};
use rampart_core::ledger::{DayRecordKey, StoreError};
use rampart_storage::LogReader;
use rampart_types::api::{
    Account, AccountReply, CheckpointReply, ConsistencyReply, DayReply, ErrorCode, ErrorReply,
    InclusionReply, JsonEntry, ServerState, UnlockDays,
};
use rampart_types::crypto::{AbsenceScope, AbsenceStatement, MAX_ABSENCE_ID_COUNT};
use rampart_types::day_proof::DayProof;
use rampart_types::{AccountKey, Day, Entry, EventId, MAX_JSON_INTEGER, Position};
use serde::Deserialize;
use std::{sync::Arc, time::Duration};

/// The time that the label gets to reach what the store already shows.
const LABEL_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) fn get_checkpoint(api: &Api) -> Reply {
    let snapshot = Snapshot::capture(&api.handle);
    match snapshot.certificate.as_deref().cloned() {
        Some(certificate) => snapshot.build_json(CheckpointReply { certificate }),
        None => snapshot.build_not_found("this server has no certificate yet"),
    }
}

/// Returns the 404 reply if the served log is shorter than `size`.
fn check_served(snapshot: &Snapshot, name: &str, size: Position) -> Option<Reply> {
    let position = snapshot.position;
    (size > position).then(|| {
        snapshot.build_not_found(format!("{name} {size} is beyond committed_position {position}"))
    })
}

fn read_served_entry(log: &LogReader, position: Position) -> Result<Entry, StoreError> {
    log.read_entry(position)?
        .ok_or_else(|| StoreError::Io(format!("position {position} is absent")))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct InclusionParameters {
    position: u64,
    log_size: Option<u64>,
}

pub(super) async fn get_inclusion_proof(api: &Arc<Api>, request: &Request) -> ApiResult {
    let parameters: InclusionParameters = request.head.parse_query()?;
    let snapshot = Snapshot::capture(&api.handle);
    let (position, log_size) = check_proof_range(
        &snapshot,
        ("position", parameters.position),
        ("log_size", parameters.log_size),
    )?;
    if let Some(response) = check_served(&snapshot, "position or log_size", log_size) {
        return Ok(response);
    }
    let (policy, state) = (api.handle.get_body_policy(), snapshot.get_control_state());
    let read_proof = move |log: &LogReader| {
        let (proof, entry) =
            (log.prove_inclusion(position, log_size)?, read_served_entry(log, position)?);
        Ok((super::erasures::explain_stub(log, &policy, &entry, log_size)?, proof, entry))
    };
    let (order, proof, entry) =
        api.read_history(request.lease.class, &request.lease, 0, read_proof).await?;
    if entry.is_stub() {
        // Only the control state explains a stub.
        state?;
    }
    let certificate =
        snapshot.certificate.as_deref().filter(|_| log_size == snapshot.position).cloned();
    let entry = JsonEntry::from(&entry);
    Ok(snapshot.build_json(InclusionReply { position, log_size, proof, entry, certificate, order }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct ConsistencyParameters {
    old_size: u64,
    new_size: Option<u64>,
}

pub(super) async fn get_consistency_proof(api: &Arc<Api>, request: &Request) -> ApiResult {
    let parameters: ConsistencyParameters = request.head.parse_query()?;
    let snapshot = Snapshot::capture(&api.handle);
    let (old_size, new_size) = check_proof_range(
        &snapshot,
        ("old_size", parameters.old_size),
        ("new_size", parameters.new_size),
    )?;
    if let Some(response) = check_served(&snapshot, "old_size or new_size", new_size) {
        return Ok(response);
    }
    let proof = api
        .read_history(request.lease.class, &request.lease, 0, move |log| {
            log.prove_consistency(old_size, new_size)
        })
        .await?;
    Ok(snapshot.build_json(ConsistencyReply { old_size, new_size, proof }))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AbsenceParameters {
    ids: String,
    from: Option<u64>,
}

pub(super) async fn get_absence_statement(api: &Arc<Api>, request: &Request) -> ApiResult {
    let parameters: AbsenceParameters = request.head.parse_query()?;
    let ids = (parameters.ids.split(',').map(str::parse).collect::<Result<Vec<EventId>, _>>())
        .map_err(|error| request::build_request_error(format!("ids is invalid: {error}")))?;
    request::check_range("the length of ids", ids.len() as u64, 1..=MAX_ABSENCE_ID_COUNT as u64)?;
    let message = "this server is no member, and signs no statement of absence";
    let signer = api.handle.get_signer().ok_or(ErrorReply::new(ErrorCode::Unavailable, message))?;
    let from = parameters.from.map(|from| request::check_position("from", from)).transpose()?;
    // The lookups follow the snapshot, so they cover at least its entries.
    let snapshot = Snapshot::capture(&api.handle);
    let (lease, cost) = (&request.lease, ids.len() * LOOKUP_COST);
    let build_reply = move |log: &LogReader| {
        for id in &ids {
            if log.find_entry_among(id, from.unwrap_or(Position(1))..=snapshot.position)?.is_some()
            {
                return Ok(snapshot.build_not_found(format!("event {id} is in the log")));
            }
        }
        // After a fork, the other branch may hold the events.
        let label = snapshot.get_label();
        if label.state == ServerState::Halted {
            let message = "this server is halted, and signs no statement of absence";
            return Ok(reply::build_error(label, ErrorReply::new(ErrorCode::Unavailable, message)));
        }
        let commit_index = snapshot.certificate.as_ref().map(|it| it.checkpoint.commit_index);
        let epoch = commit_index.unwrap_or_default().get_epoch();
        let scope = from.map(|from| AbsenceScope { epoch, from });
        Ok(snapshot.build_json(AbsenceStatement::sign(&signer, scope, snapshot.position, &ids)))
    };
    api.read_entries(lease.class, lease, cost, build_reply).await
}

/// Validates a position and the size of a log that must hold it, each with its parameter name.
/// The size defaults to the served log's, or to the position if that is larger.
fn check_proof_range(
    snapshot: &Snapshot,
    (position_name, position): (&str, u64),
    (size_name, size): (&str, Option<u64>),
) -> Result<(Position, Position), ErrorReply> {
    let size = size.map(|size| request::check_position(size_name, size)).transpose()?;
    let position = request::check_position(position_name, position)?;
    let size = size.unwrap_or(snapshot.position.max(position));
    request::check_range(position_name, position.0, 1..=size.0)?;
    Ok((position, size))
}

pub(super) async fn get_day(api: &Arc<Api>, request: &Request) -> ApiResult {
    let day = request.head.parse_path_parameter("day")?;
    let day = request::check_range("day", day, 0..=MAX_JSON_INTEGER)?;
    let snapshot = Snapshot::capture(&api.handle);
    if day >= snapshot.day.0.into() {
        return Ok(
            snapshot.build_not_found(format!("day {day} has not ended in this server's log"))
        );
    }
    let day = Day(day as u32);
    let read_day = move |log: &LogReader| {
        let entry = read_served_entry(log, log.get_day_end_position(day).unwrap_or_default())?;
        Ok((JsonEntry::from(&entry), log.read_day_record(DayRecordKey::Proof(day))?))
    };
    let (entry, record) =
        api.read_history(request.lease.class, &request.lease, 0, read_day).await?;
    let certificate = entry.day_end.clone().ok_or(ErrorCode::StorageError)?.certificate;
    let proof = record
        .and_then(|bytes| borsh::from_slice::<DayProof>(&bytes).ok())
        .filter(|proof| proof.compute_digest() == certificate.proof_digest)
        .ok_or_else(|| {
            let message = format!("this server has not obtained the proof of day {day} yet");
            ErrorReply::new(ErrorCode::Unavailable, message)
        })?;
    Ok(snapshot.build_json(DayReply { proof, certificate, entry }))
}

pub(super) async fn get_account(api: &Arc<Api>, request: &Request) -> ApiResult {
    let key: AccountKey = request.head.parse_path_parameter("key")?;
    let earlier_snapshot = Snapshot::capture(&api.handle);
    let read_account = move |log: &LogReader| Ok(log.find_registration(&key));
    let message = format!("account {key} is not registered");
    let Some((registration_day, position)) = api.read_log(&request.lease, read_account).await?
    else {
        return Ok(earlier_snapshot.build_not_found(message));
    };
    // The registration may be in a block that the label has not reached, and after a halt never will.
    let snapshot = Snapshot::capture_at(&api.handle, position, LABEL_TIMEOUT).await;
    if snapshot.position < position {
        return Ok(snapshot.build_not_found(message));
    }
    let parameters = snapshot.get_control_state()?.build_parameters();
    let unlock_days = UnlockDays {
        vote: registration_day,
        post: registration_day + i64::from(parameters.post_min_age),
        moderation: registration_day + i64::from(parameters.moderation_min_age),
    };
    let age = i64::from(snapshot.day.0) - registration_day;
    Ok(snapshot
        .build_json(AccountReply { account: Account { key, registration_day, age, unlock_days } }))
}
