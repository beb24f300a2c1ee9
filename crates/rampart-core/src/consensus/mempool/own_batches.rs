//! This server's batches, from their first proposal until a commit orders them (B4).

use rampart_types::{Batch, BatchHeader, Round};
use std::{collections::VecDeque, sync::Arc};

/// The number of times that a batch passes the GC round unordered before its events are forwarded too.
const FORWARDING_EXPIRY_COUNT: u32 = 2;

struct OwnBatch {
    batch: Arc<Batch>,
    /// The round of the latest proposal, or `None` once that has passed the GC round.
    round: Option<Round>,
    expiry_count: u32,
}

/// The unordered own batches, in the order of their first proposals.
#[derive(Default)]
pub(super) struct OwnBatches {
    batches: VecDeque<OwnBatch>,
}

impl OwnBatches {
    /// Records the first proposal of `batch`.
    pub fn add_batch(&mut self, round: Round, batch: Arc<Batch>) {
        self.batches.push_back(OwnBatch { batch, round: Some(round), expiry_count: 0 });
    }

    /// Removes an ordered batch.
    pub fn remove_batch(&mut self, header: BatchHeader) {
        self.batches.retain(|own| own.batch.header != header);
    }

    /// Iterates over the proposals above the GC round.
    pub fn iter_proposals(&self) -> impl DoubleEndedIterator<Item = (Round, BatchHeader)> {
        self.batches.iter().filter_map(|own| Some((own.round?, own.batch.header)))
    }

    /// Iterates over the batches that have passed the GC round at least once.
    pub fn iter_expired(&self) -> impl Iterator<Item = &Arc<Batch>> {
        self.batches.iter().filter(|own| own.expiry_count > 0).map(|own| &own.batch)
    }

    /// Returns whether a batch waits for another proposal.
    pub fn needs_reproposal(&self) -> bool {
        self.batches.iter().any(|own| own.round.is_none())
    }

    /// Proposes the oldest waiting batch again in `round`, if it fits `max_bytes`.
    pub fn repropose_batch(&mut self, round: Round, max_bytes: usize) -> Option<Arc<Batch>> {
        let own = self.batches.iter_mut().find(|own| own.round.is_none())?;
        own.round = (own.batch.bytes.len() <= max_bytes).then_some(round);
        own.round.map(|_| own.batch.clone())
    }

    /// Ends the proposals at or below `gc_round`, and returns the batches to forward.
    pub fn expire_proposals(&mut self, gc_round: Round) -> Vec<Arc<Batch>> {
        let mut forwarded_batches = Vec::new();
        for own in &mut self.batches {
            if own.round.take_if(|round| *round <= gc_round).is_some() {
                own.expiry_count = own.expiry_count.saturating_add(1);
                if own.expiry_count == FORWARDING_EXPIRY_COUNT {
                    forwarded_batches.push(own.batch.clone());
                }
            }
        }
        forwarded_batches
    }
}
