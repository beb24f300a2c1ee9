//! Replaces corrupt stored entries with copies from peers (R1).

use super::Sources;
use super::chunk::decode_entries;
use crate::Timestamp;
use crate::ledger::HaltReason;
use crate::ledger::effects::Effects;
use crate::ledger::log::Log;
use crate::protocol::{DataRequest, Payload, PositionRange};
use rampart_types::{Entry, FederationId, ServerIndex, ServerSet};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The time without progress after which a repair yields to a range that has had no turn.
const FIRST_TURN_TIMEOUT: Duration = Duration::from_secs(3);
/// That timeout doubles with each turn of the waiting range, up to this many times.
const MAX_TURN_COUNT: u32 = 5;
/// The time for which a repair asks other peers before those that have replied.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(2);

/// The download of one range. Only the whole range can be verified.
struct RangeRepair {
    range: PositionRange,
    entries: Vec<Entry>,
    /// The senders of short or wrong replies, which are not asked before `avoided_until`.
    avoided_peers: ServerSet,
    avoided_until: Timestamp,
    /// The highest length of `entries` in any attempt, and when it was reached.
    progress: (usize, Timestamp),
}

impl RangeRepair {
    fn get_missing_range(&self) -> PositionRange {
        PositionRange { first: self.range.first + self.entries.len() as u64, ..self.range }
    }
}

/// Repairs one range at a time. The ranges take turns, because no peer may have one of them.
#[derive(Default)]
pub(in crate::ledger) struct Repair {
    current: Option<RangeRepair>,
    /// The number of each range's turns, and the start of its last one.
    turns: BTreeMap<PositionRange, (u32, Timestamp)>,
}

impl Repair {
    /// Takes a solicited reply to a request for `range`.
    pub fn handle_entries(
        &mut self,
        federation_id: &FederationId,
        sender: ServerIndex,
        range: PositionRange,
        encoded_entries: &Payload,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let repair = self.current.as_mut().filter(|it| it.get_missing_range() == range);
        let Some(repair) = repair else { return };
        match decode_entries(federation_id, range, encoded_entries) {
            Ok(entries) => repair.entries.extend(entries),
            Err(error) => return sources.exclude_peer(sender, &error, effects),
        }
        repair.avoided_peers.insert(sender);
        repair.avoided_until = effects.now + AVOIDANCE_DURATION;
        if repair.entries.len() > repair.progress.0 {
            repair.progress = (repair.entries.len(), effects.now);
        }
    }

    /// Stores a complete range, and requests what is missing of the current or next one.
    pub fn poll(
        &mut self,
        log: &mut Log,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        if let Some(repair) = &mut self.current
            && repair.get_missing_range().get_entry_count() == 0
        {
            let entries = std::mem::take(&mut repair.entries);
            if log.store.repair_entries(&entries)? {
                let (last_position, entry_count) = (repair.range.last, entries.len());
                tracing::info!(%last_position, entry_count, "repaired corrupt entries from peers");
                effects.counters.repaired_range_count += 1;
                effects.schedule_poll(effects.now);
            } else {
                effects.counters.invalid_reply_count += 1;
            }
        }
        let ranges = log.store.get_corrupt_ranges().into_iter().map(PositionRange::from);
        self.select_range(ranges.collect(), effects);
        if let Some(repair) = &mut self.current {
            if sources.get_reachable().is_subset(&repair.avoided_peers)
                || effects.check_deadline(repair.avoided_until)
            {
                repair.avoided_peers = ServerSet::EMPTY;
            }
            let request = DataRequest::UnverifiedEntries(repair.get_missing_range());
            sources.request_data_avoiding(request, repair.avoided_peers);
        }
        Ok(())
    }

    /// Gives the turn to the range with the fewest turns, once the current one makes no progress.
    fn select_range(&mut self, ranges: BTreeSet<PositionRange>, effects: &mut Effects) {
        self.turns.retain(|range, _| ranges.contains(range));
        self.current.take_if(|repair| !ranges.contains(&repair.range));
        let current = self.current.as_ref();
        let waiting = (ranges.into_iter())
            .filter(|range| current.is_none_or(|repair| repair.range != *range))
            .map(|range| (self.turns.get(&range).copied().unwrap_or_default(), range));
        let Some(((turn_count, _), range)) = waiting.min() else { return };
        let timeout = FIRST_TURN_TIMEOUT * (1 << turn_count);
        if current.is_none_or(|repair| effects.check_deadline(repair.progress.1 + timeout)) {
            self.turns.insert(range, (MAX_TURN_COUNT.min(turn_count + 1), effects.now));
            self.current = Some(RangeRepair {
                range,
                entries: Vec::new(),
                avoided_peers: ServerSet::EMPTY,
                avoided_until: Timestamp::ZERO,
                progress: (0, effects.now),
            });
        }
    }
}
