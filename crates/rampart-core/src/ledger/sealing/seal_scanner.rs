//! Finds the seals whose records follow the encoded entries (H2).
//!
//! During a backlog the encoding stops far before the log's end, where those records are. Pruning,
//! old reads and handovers need their seals meanwhile.

use super::HistoryStores;
use super::encoder::SegmentEncoder;
use super::worker::{MAX_STEP_BYTES, SealingError};
use crate::ledger::control::ControlState;
use rampart_types::{Entry, FederationId, Position, Seal};
use std::sync::Arc;

/// The control state after `position`.
pub(super) struct SealScanner {
    state: Arc<ControlState>,
    position: Position,
}

impl SealScanner {
    /// Starts after the entries of `encoder`.
    pub fn new(encoder: &SegmentEncoder) -> Self {
        let state = encoder.snapshot.get_control_state().clone();
        Self { state, position: encoder.get_log_size() }
    }

    pub fn get_position(&self) -> Position {
        self.position
    }

    pub fn get_seal_count(&self) -> u64 {
        self.state.get_seals().get_seal_count()
    }

    /// Reads the next entries, and returns their seals. Stops once it has `max_seal_count` in all.
    pub fn read_seals(
        &mut self,
        (federation_id, stores): (&FederationId, &HistoryStores),
        max_seal_count: u64,
    ) -> Result<Vec<Seal>, SealingError> {
        let (first, mut seals) = (self.position + 1, Vec::new());
        let (bytes, _) =
            stores.log.read_encoded_entries(first..=stores.log.get_log_size(), MAX_STEP_BYTES)?;
        for entry in Entry::decode_all_with_stubs(federation_id, first, bytes)? {
            if self.get_seal_count() >= max_seal_count {
                break;
            }
            seals.extend(self.state.apply_entry_and_list_seals(&entry));
            self.position = entry.position;
        }
        Ok(seals)
    }
}
