//! Answers a peer's request for stored data. The uplink scheduler decides when (S1).

use crate::ledger::chain::read_kept_final_state;
use crate::ledger::effects::Effects;
use crate::ledger::fork_detector::prove_prefix;
use crate::ledger::log::{Log, ignore_read_error};
use crate::ledger::{DayRecordKey, LedgerConfig, StoreError};
use crate::protocol::{
    DataRequest, LedgerMessage, LogChunk, MAX_CHUNK_BYTES, MIN_FULL_REPLY_BYTES, Payload,
    PositionRange,
};
use rampart_types::{Position, ServerIndex};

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
        let reply = ignore_read_error(read_reply(log, request, self.max_chunk_bytes)).flatten();
        let answer = reply.as_ref().and_then(LedgerMessage::get_answered_request);
        let byte_count = answer.map_or(0, |(_, byte_count)| byte_count);
        effects.counters.served_bytes += byte_count as u64;
        effects.send_reply(peer, reply.unwrap_or(LedgerMessage::Unavailable(request)));
    }
}

fn read_reply(
    log: &Log,
    request: DataRequest,
    chunk_bytes: usize,
) -> Result<Option<LedgerMessage>, StoreError> {
    Ok(match request {
        // A resume may have voided these. The requester checks entries against its own log.
        DataRequest::Head | DataRequest::DayProof(_) | DataRequest::Transition(_)
            if !log.has_reached_epoch() =>
        {
            None
        }
        DataRequest::UnverifiedEntries(range) => {
            let runs = log.store.read_intact_entries(range.first..=range.last, chunk_bytes)?;
            let runs = runs.into_iter().map(|it| (it.first_position, Payload(it.bytes.into())));
            (runs.len() > 0)
                .then(|| LedgerMessage::UnverifiedEntries { range, runs: runs.collect() })
        }
        DataRequest::Head => log.store.get_head().map(|head| LedgerMessage::Head(Box::new(head))),
        DataRequest::Entries(range) => read_chunk(log, range, chunk_bytes)?
            .map(|chunk| LedgerMessage::Entries { range, chunk: Box::new(chunk) }),
        DataRequest::Transition(position) => {
            read_kept_final_state(log, position)?.map(|it| LedgerMessage::Transition(Box::new(it)))
        }
        DataRequest::DayProof(day) if day >= log.get_head().day => None,
        DataRequest::DayProof(day) => (log.store.read_day_record(DayRecordKey::Proof(day))?)
            .map(|proof| LedgerMessage::DayProof { day, proof: Payload(proof.into()) }),
    })
}

fn read_chunk(
    log: &Log,
    range: PositionRange,
    chunk_bytes: usize,
) -> Result<Option<LogChunk>, StoreError> {
    let (first, last) = (range.first, range.last.min(log.get_head().log_size));
    if first == Position(0) || first > last {
        return Ok(None);
    }
    let (entries, entry_count) = log.store.read_encoded_entries(first..=last, chunk_bytes)?;
    let chunk_end = first + entry_count - 1;
    let Some(state) = log.store.find_state(chunk_end)? else { return Ok(None) };
    let state_size = state.certificate.checkpoint.log_size;
    let consistency_proof = log.store.prove_consistency(chunk_end, state_size)?;
    let is_earlier_epoch = state.certificate.checkpoint.commit_index.get_epoch() < log.get_epoch();
    let has_proof = is_earlier_epoch && log.has_reached_epoch();
    let epoch_proof = if has_proof { prove_prefix(&*log.store, state_size)? } else { None };
    Ok(Some(LogChunk { entries: Payload(entries), state, consistency_proof, epoch_proof }))
}
