//! Congestion control of this server's batches (journal/overload.md).
//!
//! Rounds never wait for payloads, so the DAG can carry batches faster than the servers receive,
//! verify and store them. Late acknowledgements signal that, as does the local `backlog`.

use crate::consensus::common::Environment;
use rampart_types::Round;
use std::ops::RangeInclusive;

/// The age at which a batch without `f + 1` acknowledgements signals congestion. It stops at twice
/// this age, so that one lost batch has a bounded effect.
const LATE_ROUND_COUNT: u64 = 8;
/// The smallest limit, and the constant part of its growth in a round. A batch can always hold one
/// event.
const MIN_LIMIT_BYTES: usize = 64;

/// A limit on the size of new batches, which exists only after congestion.
#[derive(Default)]
pub struct CongestionLimit(Option<usize>);

impl CongestionLimit {
    /// Returns the limit, if there is one.
    pub fn get_bytes(&self) -> Option<usize> {
        self.0
    }

    /// Lowers the limit to 7/8 of `used_bytes`, the size of the largest batch in flight.
    pub fn decrease_bytes(&mut self, used_bytes: usize) {
        let limit_bytes = self.0.unwrap_or(used_bytes).min(used_bytes);
        self.0 = Some((limit_bytes * 7 / 8).max(MIN_LIMIT_BYTES));
    }

    /// Raises the limit by 1/16, and removes it at `max_bytes`.
    pub fn increase_bytes(&mut self, max_bytes: usize) {
        let raised = self.0.map(|bytes| bytes + bytes / 16 + MIN_LIMIT_BYTES);
        self.0 = raised.filter(|bytes| *bytes < max_bytes);
    }
}

/// Returns the rounds whose batches are judged at a proposal in `round`.
pub fn get_judged_rounds(round: Round) -> RangeInclusive<Round> {
    round - 2 * LATE_ROUND_COUNT..=round - LATE_ROUND_COUNT
}

/// Returns whether fewer than `f + 1` servers acknowledge this server's batch of `round`.
pub fn lacks_acknowledgements(environment: &Environment, round: Round) -> bool {
    environment.view.dag.get_round(round).is_some_and(|vertices| {
        vertices.count_acknowledgers(environment.view.context.own_index)
            < environment.get_committee().get_weak_quorum()
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_falls_from_the_used_size_to_a_positive_minimum() {
        let mut limit = CongestionLimit::default();
        limit.decrease_bytes(8000);
        assert_eq!(limit.get_bytes(), Some(7000));
        (0..100).for_each(|_| limit.decrease_bytes(8000));
        assert_eq!(limit.get_bytes(), Some(MIN_LIMIT_BYTES));
    }

    #[test]
    fn limit_is_removed_after_congestion() {
        let mut limit = CongestionLimit::default();
        limit.decrease_bytes(0);
        limit.increase_bytes(16_000);
        assert!(limit.get_bytes().is_some());
        (0..50).for_each(|_| limit.increase_bytes(16_000));
        assert_eq!(limit.get_bytes(), None);
    }
}
