//! Answers peers' requests for stored data within rate budgets.

use crate::Timestamp;
use crate::ledger::effects::Effects;
use crate::ledger::log::{Log, ignore_corruption};
use crate::ledger::{DayRecordKey, LedgerConfig, StoreError};
use crate::protocol::{
    DataRequest, LedgerMessage, LedgerReport, LogChunk, MAX_CHUNK_BYTES, Payload, PositionRange,
    ServingLimits,
};
use rampart_types::{Committee, Position, ServerIndex};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The limit on one peer's queued requests. Further ones are dropped.
pub(super) const MAX_REQUESTS_PER_PEER: usize = 8;
/// The least that a reply costs of the budgets, which bounds the rate of small requests.
const MIN_REPLY_COST_BYTES: usize = 16 << 10;
/// The chunk size for a current peer. Its first request is answered at once, so chunks must be small.
const CURRENT_PEER_CHUNK_BYTES: usize = 64 << 10;
/// A reply may use the total rate divided by this, or twice the size that equal peers request.
const MIN_REPLIES_PER_SECOND: u64 = 8;
/// `f` current peers together get the total rate divided by this.
const CURRENT_PEERS_RATE_DIVISOR: u32 = 8;
/// How much unused budget accumulates.
const BURST_DURATION: Duration = Duration::from_millis(100);

/// A token bucket, as the time until which earlier replies have used the budget.
#[derive(Clone, Copy, Default)]
struct Budget {
    used_until: Timestamp,
}

impl Budget {
    fn get_available_at(self) -> Timestamp {
        self.used_until.saturating_sub(BURST_DURATION)
    }

    fn charge_cost(&mut self, now: Timestamp, cost: Duration) {
        self.used_until = self.used_until.max(now) + cost;
    }
}

pub(in crate::ledger) struct Serving {
    bytes_per_second: u64,
    /// The limit on a reply. All other peers wait until `total_budget` has paid for it.
    max_chunk_bytes: usize,
    total_budget: Budget,
    /// By peer and whether it is current, so that one that falls behind starts without debt.
    peer_budgets: BTreeMap<(ServerIndex, bool), Budget>,
    limits: ServingLimits,
    /// The total rate divided by the rate of one current peer.
    current_peer_cost_factor: u32,
    /// The peers with queued requests.
    queues: VecDeque<(ServerIndex, VecDeque<DataRequest>)>,
}

impl Serving {
    pub fn new(config: &LedgerConfig, committee: Committee) -> Self {
        Self {
            bytes_per_second: config.serving_bytes_per_second.max(1),
            max_chunk_bytes: (2 * config.chunk_bytes)
                .max((config.serving_bytes_per_second / MIN_REPLIES_PER_SECOND) as usize)
                .clamp(CURRENT_PEER_CHUNK_BYTES, MAX_CHUNK_BYTES),
            total_budget: Budget::default(),
            peer_budgets: BTreeMap::new(),
            limits: ServingLimits::default(),
            current_peer_cost_factor: CURRENT_PEERS_RATE_DIVISOR
                * committee.get_max_faulty().max(1) as u32,
            queues: VecDeque::new(),
        }
    }

    pub fn set_limits(&mut self, limits: ServingLimits) {
        self.queues.retain(|(peer, _)| !limits.banned_peers.contains(*peer));
        self.limits = limits;
    }

    pub fn enqueue_request(&mut self, sender: ServerIndex, request: DataRequest) {
        if self.limits.banned_peers.contains(sender) {
            return;
        }
        match self.queues.iter_mut().find(|(peer, _)| *peer == sender) {
            Some((_, queue))
                if queue.len() == MAX_REQUESTS_PER_PEER || queue.contains(&request) => {}
            Some((_, queue)) => queue.push_back(request),
            None => self.queues.push_back((sender, VecDeque::from([request]))),
        }
    }

    /// Answers at most one request, so that a commit never waits for more than one read.
    pub fn poll(&mut self, log: &Log, effects: &mut Effects) -> Result<(), StoreError> {
        if self.queues.is_empty() || !effects.check_deadline(self.total_budget.get_available_at()) {
            return Ok(());
        }
        // The least recently served peer is first, so a new one does not wait for every flooder.
        let candidates = self.queues.iter().enumerate().filter_map(|(index, (peer, _))| {
            let key = (*peer, self.limits.current_peers.contains(*peer));
            let budget = *self.peer_budgets.entry(key).or_default();
            effects.check_deadline(budget.get_available_at()).then_some((budget.used_until, index))
        });
        let next = candidates.min();
        let Some((peer, mut queue)) = next.and_then(|(_, index)| self.queues.remove(index)) else {
            return Ok(());
        };
        let Some(request) = queue.pop_front() else { return Ok(()) };
        if !queue.is_empty() {
            self.queues.push_back((peer, queue));
        }
        let is_current = self.limits.current_peers.contains(peer);
        let (chunk_bytes, cost_factor) = match is_current {
            true => (CURRENT_PEER_CHUNK_BYTES, self.current_peer_cost_factor),
            false => (self.max_chunk_bytes, 2),
        };
        let reply = ignore_corruption(read_reply(log, request, chunk_bytes))?.flatten();
        let byte_count = match &reply {
            Some(LedgerMessage::Entries { chunk, .. }) => chunk.entries.0.len(),
            Some(LedgerMessage::DayProof { proof, .. }) => proof.0.len(),
            _ => 0,
        };
        let cost_bytes = byte_count.max(MIN_REPLY_COST_BYTES) as u64;
        let cost = Duration::from_nanos(cost_bytes * 1_000_000_000 / self.bytes_per_second);
        self.total_budget.charge_cost(effects.now, cost);
        let peer_budget = self.peer_budgets.entry((peer, is_current)).or_default();
        peer_budget.charge_cost(effects.now, cost_factor * cost);
        effects.counters.served_bytes += byte_count as u64;
        if byte_count > 0 {
            effects.send_report(LedgerReport::Served { byte_count });
        }
        effects.send(peer, reply.unwrap_or(LedgerMessage::Unavailable(request)));
        if !self.queues.is_empty() {
            effects.schedule_poll(effects.now);
        }
        Ok(())
    }
}

fn read_reply(
    log: &Log,
    request: DataRequest,
    chunk_bytes: usize,
) -> Result<Option<LedgerMessage>, StoreError> {
    Ok(match request {
        DataRequest::Head => log.store.get_head().map(|head| LedgerMessage::Head(Box::new(head))),
        DataRequest::Entries(range) => read_chunk(log, range, chunk_bytes)?
            .map(|chunk| LedgerMessage::Entries { range, chunk: Box::new(chunk) }),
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
    Ok(Some(LogChunk { entries: Payload(entries), state, consistency_proof }))
}
