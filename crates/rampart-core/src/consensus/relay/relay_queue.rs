//! The events that peers have forwarded to this server, with fairness between their origins (B5).
//!
//! [`RelayUsage`] decides which origins go first, and one that ignores refusals gets
//! nothing (journal/flooding.md).

use super::relay_usage::RelayUsage;
use crate::consensus::availability::compute_max_forward_bytes;
use crate::consensus::common::Environment;
use crate::ledger::compute_id_prefix;
use crate::protocol::ConsensusMessage;
use rampart_types::{Batch, Committee, EVENT_OVERHEAD_BYTES, Round, ServerIndex};
use std::sync::Arc;

/// The rounds of debt that one refusal adds. Debt falls by one in each round.
const REFUSAL_DEBT_ROUNDS: u64 = 4;
/// The debt above which an honest origin sends nothing to the relay.
const BACKOFF_DEBT_ROUNDS: u64 = 3 * REFUSAL_DEBT_ROUNDS;
/// The debt above which a relay discards the origin's forwards. The distance from
/// `BACKOFF_DEBT_ROUNDS` covers the refusals in flight, and proposals that reach the origin after
/// later refusals.
const DISCARD_DEBT_ROUNDS: u64 = 14 * REFUSAL_DEBT_ROUNDS;
const MAX_DEBT_ROUNDS: u64 = 2 * DISCARD_DEBT_ROUNDS;
/// The most rounds of debt that a forward in a batch repays. So an origin that a full relay keeps
/// serving need not back off.
const MAX_REPAID_DEBT_ROUNDS: u64 = 2 * REFUSAL_DEBT_ROUNDS;
/// The refused bytes that one byte in a batch repays at most.
const REPAID_BYTES_PER_BYTE: u64 = 8;
/// The limit of one origin's queued forwards. An honest one sends three a round.
const MAX_ENTRIES_PER_ORIGIN: usize = 16;
/// Once in this many rounds, an established origin's event that exceeds a batch evicts all other
/// forwards. The queues of busy relays are never empty, so it would otherwise find no relay.
const EXCLUSIVE_PERIOD_ROUNDS: u64 = 8;

/// The recent refusals between one origin and one relay. Both keep this count.
#[derive(Clone, Copy, Default)]
pub struct RefusalDebt {
    repaid_in: Round,
}

impl RefusalDebt {
    /// Counts a refusal in `round`.
    pub fn add_refusal(&mut self, round: Round) {
        self.repaid_in =
            (self.repaid_in.max(round) + REFUSAL_DEBT_ROUNDS).min(round + MAX_DEBT_ROUNDS);
    }

    /// Counts a forward of `size` bytes that is in a batch of the relay.
    pub fn add_proposal(&mut self, environment: &Environment, size: usize) {
        let max_bytes =
            compute_max_forward_bytes(&environment.view.context.federation).max(1) as u64;
        let round_count = size as u64 * REPAID_BYTES_PER_BYTE * REFUSAL_DEBT_ROUNDS / max_bytes;
        self.repaid_in = self.repaid_in - round_count.min(MAX_REPAID_DEBT_ROUNDS);
    }

    /// Returns whether the origin must not forward to the relay in `round`.
    pub fn requires_backoff(self, round: Round) -> bool {
        self.repaid_in > round + BACKOFF_DEBT_ROUNDS
    }

    fn proves_flooding(self, round: Round) -> bool {
        self.repaid_in > round + DISCARD_DEBT_ROUNDS
    }
}

/// Identifies one `Forward` message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForwardHeader {
    pub origin: ServerIndex,
    pub forward_id: u64,
    pub size: usize,
}

struct Entry {
    header: ForwardHeader,
    /// Whether it is a large event that has the next batch to itself.
    is_exclusive: bool,
    /// `None` until the events are verified.
    events: Option<Arc<Batch>>,
}

/// The accepted forwards that are in no batch yet. Their origins remain responsible for them.
pub struct RelayQueue {
    entries: Vec<Entry>,
    byte_count: usize,
    debts: Vec<RefusalDebt>,
    usage: RelayUsage,
    next_exclusive_round: Round,
}

impl RelayQueue {
    /// Returns an empty queue.
    pub fn new(committee: Committee) -> Self {
        Self {
            entries: Vec::new(),
            byte_count: 0,
            debts: vec![RefusalDebt::default(); committee.get_size()],
            usage: RelayUsage::new(committee),
            next_exclusive_round: Round(0),
        }
    }

    /// Returns the size of the queued events, verified or not.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether `origin` has ignored so many refusals that its forwards are discarded.
    pub fn is_discarding(&self, origin: ServerIndex, round: Round) -> bool {
        self.debts[origin.as_usize()].proves_flooding(round)
    }

    /// Queues a forward if it fits `capacity`, if necessary in place of those with a lower priority,
    /// and otherwise refuses it. With `allows_oversized`, a forward of any size can be the only one.
    pub fn try_accept(
        &mut self,
        environment: &mut Environment,
        header: ForwardHeader,
        capacity: usize,
        allows_oversized: bool,
    ) -> bool {
        let round = environment.get_base_round();
        self.usage.advance_to(round);
        let origin_entries =
            self.entries.iter().filter(|entry| entry.header.origin == header.origin);
        let is_eligible = header.size >= EVENT_OVERHEAD_BYTES
            && origin_entries.count() < MAX_ENTRIES_PER_ORIGIN
            && !self.is_discarding(header.origin, round)
            && !self.entries.iter().any(|entry| entry.is_exclusive);
        let is_oversized = allows_oversized && header.size > capacity;
        let is_exclusive =
            is_oversized && round >= self.next_exclusive_round && self.usage.is_established(header);
        let new_index = self.entries.len();
        let mut kept_indexes = if !is_eligible {
            Vec::new()
        } else if is_exclusive || is_oversized && self.entries.is_empty() {
            vec![new_index]
        } else if self.byte_count + header.size <= capacity {
            (0..=new_index).collect()
        } else {
            let headers = self.entries.iter().map(|entry| entry.header).chain([header]);
            self.usage.select_forwards(&headers.collect::<Vec<_>>(), capacity)
        };
        kept_indexes.sort_unstable();
        if kept_indexes.last() != Some(&new_index) {
            self.refuse_forward(environment, header);
            return false;
        }
        for index in (0..new_index).rev().filter(|index| kept_indexes.binary_search(index).is_err())
        {
            self.refuse_entry(environment, index);
        }
        if is_exclusive {
            self.next_exclusive_round = round + EXCLUSIVE_PERIOD_ROUNDS;
        }
        self.byte_count += header.size;
        self.entries.push(Entry { header, is_exclusive, events: None });
        true
    }

    /// Stores the verified `events` of a queued forward, or removes it if they are invalid. It is
    /// refused if it would repeat an event in the next batch, which would be this server's waste.
    pub fn complete_verification(
        &mut self,
        environment: &mut Environment,
        header: ForwardHeader,
        events: Option<Arc<Batch>>,
    ) {
        let is_match = |entry: &Entry| entry.header == header && entry.events.is_none();
        let Some(index) = self.entries.iter().position(is_match) else { return };
        if events.as_ref().is_some_and(|batch| !self.would_repeat_event(batch)) {
            self.entries[index].events = events;
            return;
        }
        self.byte_count -= self.entries.remove(index).header.size;
        if events.is_some() {
            self.refuse_forward(environment, header);
        }
    }

    fn would_repeat_event(&self, batch: &Batch) -> bool {
        let mut prefixes: Vec<u64> = batch.events.iter().map(compute_id_prefix).collect();
        prefixes.sort_unstable();
        let batches = self.entries.iter().filter_map(|entry| entry.events.as_ref());
        let mut queued_prefixes = batches.flat_map(|batch| &batch.events).map(compute_id_prefix);
        prefixes.windows(2).any(|pair| pair[0] == pair[1])
            || queued_prefixes.any(|prefix| prefixes.binary_search(&prefix).is_ok())
    }

    /// Removes the first verified forward of at most `max_bytes`.
    pub fn pop_verified(
        &mut self,
        environment: &Environment,
        max_bytes: usize,
    ) -> Option<Arc<Batch>> {
        let is_ready = |entry: &Entry| entry.events.is_some() && entry.header.size <= max_bytes;
        let entry = self.entries.remove(self.entries.iter().position(is_ready)?);
        self.byte_count -= entry.header.size;
        self.debts[entry.header.origin.as_usize()].add_proposal(environment, entry.header.size);
        self.usage.add_bytes(entry.header.origin, entry.header.size);
        entry.events
    }

    /// Refuses the verified forwards that a batch has left behind, so that their origins do not wait.
    pub fn refuse_verified(&mut self, environment: &mut Environment) {
        while let Some(index) = self.entries.iter().position(|entry| entry.events.is_some()) {
            self.refuse_entry(environment, index);
        }
    }

    fn refuse_entry(&mut self, environment: &mut Environment, index: usize) {
        let header = self.entries.remove(index).header;
        self.byte_count -= header.size;
        self.refuse_forward(environment, header);
    }

    /// The debt bounds the rate of these replies.
    fn refuse_forward(&mut self, environment: &mut Environment, header: ForwardHeader) {
        let ForwardHeader { origin, forward_id, .. } = header;
        let (debt, round) = (&mut self.debts[origin.as_usize()], environment.get_base_round());
        if !debt.proves_flooding(round) {
            environment.effects.send(origin, ConsensusMessage::ForwardRefused { forward_id });
        }
        debt.add_refusal(round);
    }
}
