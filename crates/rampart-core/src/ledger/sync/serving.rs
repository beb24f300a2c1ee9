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
use rampart_types::{ControlSummary, Epoch, Position, ServerIndex};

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
        let reply = read_reply(&*log.store, log.get_epoch(), request, self.max_chunk_bytes);
        let reply = ignore_read_error(reply).flatten();
        let answer = reply.as_ref().and_then(LedgerMessage::get_answered_request);
        let byte_count = answer.map_or(0, |(_, byte_count)| byte_count);
        effects.counters.served_bytes += byte_count as u64;
        effects.send_reply(peer, reply.unwrap_or(LedgerMessage::Unavailable(request)));
    }
}

/// Returns the reply of a server in `epoch` to a mirror's `message`. A mirror is anonymous, so its
/// messages only read the log, and cost no signature check.
pub fn answer_mirror(
    log: &impl ServedLog,
    epoch: Epoch,
    message: LedgerMessage,
) -> Option<LedgerMessage> {
    match message {
        LedgerMessage::Request(request) => {
            let reply = ignore_read_error(read_reply(log, epoch, request, MAX_CHUNK_BYTES));
            reply.flatten().or(Some(LedgerMessage::Unavailable(request)))
        }
        LedgerMessage::LogRoot(certificate) => prove_difference(log, certificate.checkpoint.into()),
        _ => None,
    }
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
            let runs = log.read_intact_entries(range.first..=range.last, chunk_bytes)?;
            let runs = runs.into_iter().map(|it| (it.first_position, Payload(it.bytes.into())));
            (runs.len() > 0)
                .then(|| LedgerMessage::UnverifiedEntries { range, runs: runs.collect() })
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
