//! The events that peers have forwarded to this server, with fairness between their origins (B5).
//!
//! A relay cannot tell a busy server from a liar with valid events. So the origin that has used
//! this relay least goes first, and one that ignores refusals gets nothing (journal/flooding.md).

use super::{ConsensusMessage, environment::Environment};
use crate::ledger::compute_id_prefix;
use rampart_types::{Batch, Committee, Round, ServerIndex};
use std::sync::Arc;

/// The rounds of debt that one refusal adds. Debt falls by one in each round.
const REFUSAL_DEBT_ROUNDS: u64 = 4;
/// The debt above which an honest origin sends nothing to the relay.
const BACKOFF_DEBT_ROUNDS: u64 = 3 * REFUSAL_DEBT_ROUNDS;
/// The debt above which a relay discards the origin's forwards. The distance from
/// `BACKOFF_DEBT_ROUNDS` covers the refusals in flight.
const DISCARD_DEBT_ROUNDS: u64 = 8 * REFUSAL_DEBT_ROUNDS;
const MAX_DEBT_ROUNDS: u64 = 2 * DISCARD_DEBT_ROUNDS;
/// The rounds in which an origin's usage halves.
const USAGE_HALF_LIFE_ROUNDS: u64 = 64;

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
    /// `None` until the events are verified.
    events: Option<Arc<Batch>>,
}

#[derive(Clone, Copy, Default)]
struct Origin {
    /// The decaying sum of its bytes in this server's batches and in the queue.
    usage_bytes: usize,
    debt: RefusalDebt,
}

/// The accepted forwards that are in no batch yet. Their origins remain responsible for them.
pub struct RelayQueue {
    entries: Vec<Entry>,
    byte_count: usize,
    origins: Vec<Origin>,
    next_decay_round: Round,
}

impl RelayQueue {
    /// Returns an empty queue.
    pub fn new(committee: Committee) -> Self {
        Self {
            entries: Vec::new(),
            byte_count: 0,
            origins: vec![Origin::default(); committee.get_size()],
            next_decay_round: Round(0),
        }
    }

    /// Returns the size of the queued events, verified or not.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Returns whether `origin` has ignored so many refusals that its forwards are discarded.
    pub fn is_discarding(&self, origin: ServerIndex, round: Round) -> bool {
        self.origins[origin.as_usize()].debt.proves_flooding(round)
    }

    /// Queues a forward if it fits `capacity`, if necessary in place of those of heavier origins,
    /// and otherwise refuses it. With `allows_oversized`, a forward of any size fits an empty queue.
    pub fn try_accept(
        &mut self,
        environment: &mut Environment,
        header: ForwardHeader,
        capacity: usize,
        allows_oversized: bool,
    ) -> bool {
        let round = environment.get_base_round();
        self.decay_usage(round);
        let origin = self.origins[header.origin.as_usize()];
        let get_usage = |entry: &Entry| self.origins[entry.header.origin.as_usize()].usage_bytes;
        self.entries.sort_by_key(get_usage);
        let fits = |other_bytes: usize| {
            other_bytes + header.size <= capacity || other_bytes == 0 && allows_oversized
        };
        let (mut kept_count, mut kept_bytes) = (self.entries.len(), self.byte_count);
        while !fits(kept_bytes)
            && let Some(heaviest) = self.entries[..kept_count].last()
            && get_usage(heaviest) > origin.usage_bytes + header.size
        {
            (kept_count, kept_bytes) = (kept_count - 1, kept_bytes - heaviest.header.size);
        }
        if header.size == 0 || origin.debt.proves_flooding(round) || !fits(kept_bytes) {
            self.refuse_forward(environment, header);
            return false;
        }
        for Entry { header: evicted, .. } in self.entries.split_off(kept_count) {
            let usage_bytes = &mut self.origins[evicted.origin.as_usize()].usage_bytes;
            *usage_bytes = usage_bytes.saturating_sub(evicted.size);
            self.refuse_forward(environment, evicted);
        }
        self.origins[header.origin.as_usize()].usage_bytes += header.size;
        self.byte_count = kept_bytes + header.size;
        self.entries.push(Entry { header, events: None });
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
        let is_valid = events.is_some();
        self.entries[index].events = events;
        if !is_valid || self.has_repeated_event() {
            self.byte_count -= self.entries.remove(index).header.size;
            if is_valid {
                self.refuse_forward(environment, header);
            }
        }
    }

    fn has_repeated_event(&self) -> bool {
        let batches = self.entries.iter().filter_map(|entry| entry.events.as_ref());
        let mut prefixes: Vec<u64> =
            batches.flat_map(|batch| &batch.events).map(compute_id_prefix).collect();
        prefixes.sort_unstable();
        prefixes.windows(2).any(|pair| pair[0] == pair[1])
    }

    /// Removes the first verified forward of at most `max_bytes`.
    pub fn pop_verified(&mut self, max_bytes: usize) -> Option<Arc<Batch>> {
        let is_ready = |entry: &Entry| entry.events.is_some() && entry.header.size <= max_bytes;
        let entry = self.entries.remove(self.entries.iter().position(is_ready)?);
        self.byte_count -= entry.header.size;
        entry.events
    }

    /// Refuses the verified forwards that a batch has left behind, so that their origins do not wait.
    pub fn refuse_verified(&mut self, environment: &mut Environment) {
        while let Some(index) = self.entries.iter().position(|entry| entry.events.is_some()) {
            let header = self.entries.remove(index).header;
            self.byte_count -= header.size;
            self.refuse_forward(environment, header);
        }
    }

    /// The debt bounds the rate of these replies.
    fn refuse_forward(&mut self, environment: &mut Environment, header: ForwardHeader) {
        let ForwardHeader { origin, forward_id, .. } = header;
        let (debt, round) =
            (&mut self.origins[origin.as_usize()].debt, environment.get_base_round());
        if !debt.proves_flooding(round) {
            environment.outbox.send(origin, ConsensusMessage::ForwardRefused { forward_id });
        }
        debt.add_refusal(round);
    }

    fn decay_usage(&mut self, round: Round) {
        if round >= self.next_decay_round {
            let elapsed_rounds = (round - self.next_decay_round.0).0;
            let step_rounds = USAGE_HALF_LIFE_ROUNDS / 8;
            let factor =
                0.5f64.powf((elapsed_rounds + step_rounds) as f64 / USAGE_HALF_LIFE_ROUNDS as f64);
            for origin in &mut self.origins {
                origin.usage_bytes = (origin.usage_bytes as f64 * factor) as usize;
            }
            self.next_decay_round = round + step_rounds;
        }
    }
}
