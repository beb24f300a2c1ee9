//! Keeps the own events that a batch already holds out of own batches and forwards.

use super::QueuedEvent;
use super::batch_index::{BatchIndex, IndexedBatch};
use crate::consensus::common::ConsensusCounters;
use rampart_types::EventKind;

/// Drops an event of a delivered batch, and lets one of an undelivered batch wait for that, once.
pub struct DuplicateFilter {
    pub index: BatchIndex,
    /// The events that the forwarder has yet to take, with their undelivered batches.
    diverted: Vec<(IndexedBatch, QueuedEvent)>,
    /// The events that were dropped or diverted since the last [`Self::take_diverted`].
    event_count: u64,
}

impl DuplicateFilter {
    pub(super) fn new(hash_seed: u64) -> Self {
        Self { index: BatchIndex::new(hash_seed), diverted: Vec::new(), event_count: 0 }
    }

    /// Takes the responsibility for `queued` if a batch holds it, and returns whether it has.
    pub(super) fn try_divert(&mut self, queued: &QueuedEvent) -> bool {
        let Some(batch) = self.index.find_batch(&queued.event) else { return false };
        let is_delivered = batch.commit_index.is_some();
        // A record that a commit has dropped can take a position in a later one.
        if queued.event.get_kind() == EventKind::Control || queued.has_timed_out && !is_delivered {
            return false;
        }
        if !is_delivered {
            self.diverted.push((batch, queued.clone()));
        }
        self.event_count += 1;
        true
    }

    /// Removes the events that wait for a batch, and updates `counters`.
    pub fn take_diverted(
        &mut self,
        counters: &mut ConsensusCounters,
    ) -> Vec<(IndexedBatch, QueuedEvent)> {
        counters.deduplicated_event_count += std::mem::take(&mut self.event_count);
        std::mem::take(&mut self.diverted)
    }
}
