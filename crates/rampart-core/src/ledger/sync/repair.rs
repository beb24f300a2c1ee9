//! Replaces corrupt stored entries with copies from peers (R1).

use super::Sources;
use super::chunk::decode_entries;
use crate::ledger::effects::Effects;
use crate::ledger::{LedgerStore, StoreError};
use crate::protocol::{DataRequest, LogChunk, PositionRange};
use rampart_types::{Entry, FederationId, ServerIndex, ServerSet};

/// The download of one corrupt range. The store verifies only the whole range.
struct RangeRepair {
    /// The part of the range that `entries` lacks.
    missing_range: PositionRange,
    entries: Vec<Entry>,
    senders: ServerSet,
}

/// Repairs one range at a time.
#[derive(Default)]
pub(in crate::ledger) struct Repair {
    current: Option<RangeRepair>,
}

impl Repair {
    /// Returns whether the repair waits for `range`.
    pub fn has_requested(&self, range: PositionRange) -> bool {
        self.current.as_ref().is_some_and(|repair| repair.missing_range == range)
    }

    /// Keeps `chunk` if it answers the repair's request, and otherwise returns it.
    pub fn handle_chunk(
        &mut self,
        federation_id: &FederationId,
        sender: ServerIndex,
        range: PositionRange,
        chunk: Box<LogChunk>,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Option<Box<LogChunk>> {
        let repair = self.current.as_mut().filter(|repair| repair.missing_range == range);
        let Some(repair) = repair else { return Some(chunk) };
        match decode_entries(federation_id, range, &chunk) {
            Ok(entries) => {
                repair.missing_range.first = range.first + entries.len() as u64;
                repair.entries.extend(entries);
                repair.senders.insert(sender);
            }
            Err(error) => sources.exclude_peer(sender, &error, effects),
        }
        None
    }

    /// Stores a complete range, and requests what is missing of the current or next one.
    pub fn poll(
        &mut self,
        store: &mut dyn LedgerStore,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        if let Some(repair) = self.current.take_if(|r| r.missing_range.get_entry_count() == 0) {
            if store.repair_entries(&repair.entries)? {
                let (last_position, entry_count) =
                    (repair.missing_range.last, repair.entries.len());
                tracing::info!(%last_position, entry_count, "repaired corrupt entries from peers");
                effects.counters.repaired_range_count += 1;
                effects.schedule_poll(effects.now);
            } else {
                // One of the senders lied, so the next attempt prefers other peers.
                effects.counters.invalid_reply_count += 1;
                repair.senders.iter().for_each(|sender| sources.record_failure(sender));
            }
        }
        if self.current.is_none() {
            self.current = store.get_corrupt_ranges().first().map(|range| RangeRepair {
                missing_range: PositionRange { first: *range.start(), last: *range.end() },
                entries: Vec::new(),
                senders: ServerSet::EMPTY,
            });
        }
        if let Some(RangeRepair { missing_range, .. }) = &mut self.current {
            sources.request_data(DataRequest::Entries(*missing_range));
        }
        Ok(())
    }
}
