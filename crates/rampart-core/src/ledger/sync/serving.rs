//! Answers a request for stored data. For a peer, the uplink scheduler decides when (S1).

use crate::ledger::chain::read_transition;
use crate::ledger::effects::Effects;
use crate::ledger::fork_detector::{prove_difference, prove_prefix};
use crate::ledger::joining::read_history_reply;
use crate::ledger::log::{Log, LogHead, ignore_read_error};
use crate::ledger::{DayRecordKey, LedgerConfig, ServedLog, StoreError};
use crate::protocol::{
    DataRequest, LedgerMessage, LogChunk, MAX_CHUNK_BYTES, MIN_FULL_REPLY_BYTES, Payload,
    PositionRange,
};
use rampart_types::{ControlSummary, Epoch, Federation, Position, ServerIndex};

/// The part of a reply that is reserved for salvaged entries.
const MAX_SALVAGED_BYTES: usize = 256 << 10;
/// The missing positions after which a reply examines no further gap.
const MAX_SALVAGED_COUNT: u64 = 1 << 12;

pub(in crate::ledger) struct Serving {
    /// Twice the size that equal peers request.
    max_chunk_bytes: usize,
}

impl Serving {
    pub fn new(config: &LedgerConfig) -> Self {
        Self {
            max_chunk_bytes: (2 * config.chunk_bytes).clamp(MIN_FULL_REPLY_BYTES, MAX_CHUNK_BYTES),
        }
    }

    pub fn answer_request(
        &self,
        log: &Log,
        peer: ServerIndex,
        request: DataRequest,
        effects: &mut Effects,
    ) {
        let (store, chunk_bytes) = (&*log.store, self.max_chunk_bytes);
        let reply = match request {
            DataRequest::UnverifiedEntries(range) => {
                read_unverified_entries(store, range, chunk_bytes, |it| salvage_runs(log, it))
            }
            _ => read_reply(store, log.get_epoch(), request, chunk_bytes),
        };
        let reply = ignore_read_error(reply).flatten();
        let answer = reply.as_ref().and_then(LedgerMessage::get_answered_request);
        let byte_count = answer.map_or(0, |(_, byte_count)| byte_count);
        effects.counters.served_bytes += byte_count as u64;
        effects.send_reply(peer, reply.unwrap_or(LedgerMessage::Unavailable(request)));
    }
}

/// Returns the reply of a server of `federation` to a mirror's `message`. A mirror is anonymous, so its
/// messages only read the log, and cost no signature check.
pub fn answer_mirror(
    log: &impl ServedLog,
    federation: &Federation,
    message: LedgerMessage,
) -> Option<LedgerMessage> {
    match message {
        LedgerMessage::Request(request) => {
            let reply =
                ignore_read_error(read_reply(log, federation.epoch, request, MAX_CHUNK_BYTES));
            reply.flatten().or(Some(LedgerMessage::Unavailable(request)))
        }
        LedgerMessage::LogRoot(certificate) => {
            prove_difference(log, federation, certificate.checkpoint.into())
        }
        _ => None,
    }
}

/// Returns the intact entries of `range`, and what `salvage_gaps` finds between them.
fn read_unverified_entries(
    log: &(impl ServedLog + ?Sized),
    range: PositionRange,
    chunk_bytes: usize,
    salvage_gaps: impl FnOnce(Vec<PositionRange>) -> Vec<(Position, Payload)>,
) -> Result<Option<LedgerMessage>, StoreError> {
    let max_bytes = chunk_bytes.min(MAX_CHUNK_BYTES - MAX_SALVAGED_BYTES);
    let (mut runs, mut gaps, mut first) = (Vec::new(), Vec::new(), range.first);
    for run in log.read_intact_entries(range.first..=range.last, max_bytes)? {
        gaps.push(PositionRange { first, last: run.first_position - 1 });
        first = run.first_position + run.entry_count;
        runs.push((run.first_position, Payload(run.bytes.into())));
    }
    if runs.iter().map(|(_, payload)| payload.0.len()).sum::<usize>() < max_bytes {
        gaps.push(PositionRange { first, ..range });
    }
    gaps.retain(|gap| gap.first <= gap.last);
    let salvaged_runs = salvage_gaps(gaps);
    let is_empty = runs.is_empty() && salvaged_runs.is_empty();
    Ok((!is_empty).then_some(LedgerMessage::UnverifiedEntries { range, runs, salvaged_runs }))
}

/// Returns the most probable candidate of each damaged record in `gaps`, without erased bodies.
fn salvage_runs(log: &Log, gaps: Vec<PositionRange>) -> Vec<(Position, Payload)> {
    let (mut runs, mut byte_count, mut position_count) = (Vec::new(), 0, 0u64);
    for PositionRange { first, last } in gaps {
        let candidates = ignore_read_error(log.store.salvage_entries(first..=last));
        let mut entries =
            Vec::from_iter(candidates.into_iter().flatten().map(|mut it| it.remove(0)));
        entries.retain(|entry| !log.store.is_erased(&entry.get_id()));
        log.get_body_policy().drop_bodies(&mut entries);
        for entry in entries {
            let mut bytes = Vec::new();
            entry.encode_into(&mut bytes);
            byte_count += bytes.len();
            if byte_count > MAX_SALVAGED_BYTES {
                return runs;
            }
            runs.push((entry.position, Payload(bytes.into())));
        }
        position_count = position_count.saturating_add(last.0 - first.0).saturating_add(1);
        if position_count >= MAX_SALVAGED_COUNT {
            break;
        }
    }
    runs
}

fn read_reply(
    log: &(impl ServedLog + ?Sized),
    epoch: Epoch,
    request: DataRequest,
    chunk_bytes: usize,
) -> Result<Option<LedgerMessage>, StoreError> {
    let state = log.get_head();
    let head = state.as_ref().map(LogHead::from).unwrap_or_default();
    let has_reached_epoch = head.commit_index >= epoch.get_start_index();
    Ok(match request {
        // A resume may have voided these. The requester checks entries against its own log.
        DataRequest::Head
        | DataRequest::SealingState
        | DataRequest::DayProof(_)
        | DataRequest::Transition(_)
            if !has_reached_epoch =>
        {
            None
        }
        DataRequest::UnverifiedEntries(range) => {
            read_unverified_entries(log, range, chunk_bytes, |_| Vec::new())?
        }
        DataRequest::Head => state.map(|state| LedgerMessage::Head(Box::new(state))),
        DataRequest::Entries(range) => read_chunk(log, head, epoch, range, chunk_bytes)?
            .map(|chunk| LedgerMessage::Entries { range, chunk: Box::new(chunk) }),
        DataRequest::Transition(number) => {
            read_transition(log, number)?.map(|it| LedgerMessage::Transition(Box::new(it)))
        }
        DataRequest::SealingState => {
            state.map(|state| LedgerMessage::SealingState(Box::new(state)))
        }
        DataRequest::OldEntries(range) => read_chunk(log, head, epoch, range, chunk_bytes)?
            .map(|chunk| LedgerMessage::OldEntries { range, chunk: Box::new(chunk) }),
        DataRequest::Manifest(_)
        | DataRequest::SnapshotChunk(_)
        | DataRequest::StripeTable { .. } => log
            .get_history_stores()
            .map(|stores| read_history_reply(&stores, request))
            .transpose()?
            .flatten(),
        DataRequest::Fragments(_) => None,
        DataRequest::DayProof(day) if day >= head.day => None,
        DataRequest::DayProof(day) => (log.read_day_record(DayRecordKey::Proof(day))?)
            .map(|proof| LedgerMessage::DayProof { day, proof: Payload(proof.into()) }),
    })
}

fn read_chunk(
    log: &(impl ServedLog + ?Sized),
    head: LogHead,
    epoch: Epoch,
    range: PositionRange,
    chunk_bytes: usize,
) -> Result<Option<LogChunk>, StoreError> {
    let (first, last) = (range.first, range.last.min(head.log_size));
    if first == Position(0) || first > last {
        return Ok(None);
    }
    let (mut entries, mut entry_count) = log.read_encoded_entries(first..=last, chunk_bytes)?;
    let (order_positions, proven_end) =
        log.get_body_policy().select_orders(first..=first + entry_count - 1);
    if proven_end < first + entry_count - 1 {
        (entries, entry_count) = log.read_encoded_entries(first..=proven_end, chunk_bytes)?;
    }
    let orders =
        ignore_read_error(super::order_proofs::prove_orders(log, order_positions)).flatten();
    let chunk_end = first + entry_count - 1;
    let Some(state) = log.find_state(chunk_end)? else { return Ok(None) };
    let state_size = state.certificate.checkpoint.log_size;
    let consistency_proof = log.prove_consistency(chunk_end, state_size)?;
    let is_earlier_epoch = state.certificate.checkpoint.commit_index.get_epoch() < epoch;
    // The requester trusts a certificate of earlier members only within the log of the newest ones.
    let is_retired = log.get_head().is_some_and(|it| {
        let is_final = matches!(it.resume_state.control, ControlSummary::Final { .. });
        it != state
            && (is_final
                || it.certificate.checkpoint.committee_digest
                    != state.certificate.checkpoint.committee_digest)
    });
    let has_proof =
        (is_earlier_epoch || is_retired) && head.commit_index >= epoch.get_start_index();
    let epoch_proof = if has_proof { prove_prefix(log, state_size)? } else { None };
    Ok(Some(LogChunk { entries: Payload(entries), state, consistency_proof, epoch_proof, orders }))
}
