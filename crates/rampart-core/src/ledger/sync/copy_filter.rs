//! Selects the entries of a damaged copy that probably continue an attempt of a repair.
//!
//! The sender of such a copy may know only bounds of its positions. The filter only makes a correct
//! attempt more likely; a digest decides what is stored.

use rampart_types::crypto::Verifier;
use rampart_types::{
    DAY_END_TAG, DayEnd, EVENT_OVERHEAD_BYTES, Entry, EntryContent, Event, EventError, EventId,
    ServerIndex, ServerSet, encode,
};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

/// The limit on the entries of one copy, and on those of the attempt that are recognized in it.
const MAX_COMPARED_ENTRY_COUNT: usize = 1024;
const MAX_PREDECESSOR_COUNT: usize = 1 << 16;
const MAX_NESTED_ENTRY_COUNT: usize = 1 << 18;
/// The number of copies that contradict the end of an attempt, after which that presumably holds an
/// error. It then takes all validly signed entries, so that it ends.
const MAX_CONFLICT_COUNT: u32 = 12;
/// The share of attempts that ignore `predecessors` and `successors`, which a liar can falsify.
const UNORDERED_PROBABILITY: f64 = 1.0 / 8.0;

/// The last bytes of an event's signature, or of a `day_end`.
type ContentKey = [u8; 16];

/// The sender of a copy, or `None` for this server.
pub(super) type Supplier = Option<ServerIndex>;

#[derive(Default)]
pub(super) struct CopyFilter {
    /// The IDs of the entries directly before the repaired range, as far as they are readable.
    preceding_ids: Vec<EventId>,
    /// The entry that directly preceded each one in a damaged copy of any attempt, and its supplier.
    predecessors: BTreeMap<EventId, (EventId, Supplier)>,
    /// The inverse of `predecessors`.
    successors: BTreeMap<EventId, (EventId, Supplier)>,
    ignores_predecessors: bool,
    /// The entries inside the bodies of received events. A search behind damaged bytes finds them too.
    nested_entries: BTreeMap<ContentKey, Supplier>,
    /// A body can also hold a copy of a real entry.
    ignores_nesting: bool,
    conflict_count: u32,
    /// The suppliers whose records of order and nesting this attempt ignores.
    suspected_peers: ServerSet,
}

impl CopyFilter {
    pub fn set_preceding_entries(&mut self, preceding_entries: &[Entry]) {
        self.preceding_ids = preceding_entries.iter().map(Entry::get_id).collect();
        self.record_nested_entries(None, preceding_entries);
    }

    /// Notes each well-formed event header and `day_end` in the bodies of `entries`.
    pub fn record_nested_entries<'a>(
        &mut self,
        supplier: Supplier,
        entries: impl IntoIterator<Item = &'a Entry>,
    ) {
        if self.nested_entries.len() > MAX_NESTED_ENTRY_COUNT {
            self.nested_entries.clear();
        }
        for body in entries.into_iter().filter_map(Entry::get_event).map(Event::get_body) {
            let keys = (0..body.len()).filter_map(|at| read_content_key(&body[at..]));
            self.nested_entries.extend(keys.map(|key| (key, supplier)));
        }
    }

    fn is_nested(&self, entry: &Entry) -> bool {
        let key: Option<ContentKey> = match &entry.content {
            EntryContent::Event { event, .. } => read_content_key(event.as_bytes()),
            EntryContent::DayEnd(day_end) => encode(day_end).last_chunk().copied(),
        };
        let supplier = key.and_then(|key| self.nested_entries.get(&key));
        !self.ignores_nesting && supplier.is_some_and(|it| self.is_trusted(*it))
    }

    fn is_trusted(&self, supplier: Supplier) -> bool {
        supplier.is_none_or(|peer| !self.suspected_peers.contains(peer))
    }

    pub fn start_attempt(&mut self, random: &mut ChaCha8Rng) {
        self.ignores_predecessors = random.random_bool(UNORDERED_PROBABILITY);
        self.ignores_nesting = random.random_bool(UNORDERED_PROBABILITY);
        self.conflict_count = 0;
    }

    pub fn set_suspected_peers(&mut self, peers: ServerSet) {
        self.suspected_peers = peers;
    }

    /// Reduces `copy` to the validly signed entries that follow the last one of `attempt`.
    pub fn filter_entries(
        &mut self,
        verifier: &dyn Verifier,
        attempt: &[Entry],
        supplier: Supplier,
        copy: &mut Vec<Entry>,
    ) {
        copy.truncate(MAX_COMPARED_ENTRY_COUNT);
        let mut ids = list_valid_ids(verifier, copy);
        let count_valid =
            |ids: &[Option<EventId>]| ids.iter().take_while(|id| id.is_some()).count();
        if self.conflict_count >= MAX_CONFLICT_COUNT {
            return copy.truncate(count_valid(&ids));
        }
        // An invalid first entry says nothing about the attempt.
        let is_conflict = ids.first().is_some_and(Option::is_some);
        let valid_entries = copy.iter().zip(&ids).filter_map(|(it, id)| id.and(Some(it)));
        self.record_nested_entries(supplier, valid_entries);
        let nested_count = copy.iter().take_while(|entry| self.is_nested(entry)).count();
        copy.drain(..nested_count);
        ids.drain(..nested_count);
        if self.predecessors.len().max(self.successors.len()) > MAX_PREDECESSOR_COUNT {
            self.predecessors.clear();
            self.successors.clear();
        }
        for (previous_id, id) in ids.windows(2).filter_map(|ids| ids[0].zip(ids[1])) {
            self.predecessors.insert(id, (previous_id, supplier));
            self.successors.insert(previous_id, (id, supplier));
        }
        let recent_ids = attempt.iter().rev().take(MAX_COMPARED_ENTRY_COUNT).map(Entry::get_id);
        let known_ids: BTreeSet<_> = recent_ids.chain(self.preceding_ids.iter().copied()).collect();
        // Damage can give an invalid entry the ID of any other one.
        let known_index = ids.iter().rposition(|id| id.is_some_and(|id| known_ids.contains(&id)));
        let mut start = known_index.map_or(0, |index| index + 1);
        start += copy[start..].iter().take_while(|it| known_ids.contains(&it.get_id())).count();
        copy.truncate(start + count_valid(&ids[start..]));
        copy.drain(..start);
        if let Some(id) = copy.first().map(Entry::get_id)
            && let Some(last_id) =
                attempt.last().map(Entry::get_id).or(self.preceding_ids.last().copied())
            && !self.may_follow(last_id, id)
            && !self.ignores_predecessors
        {
            copy.clear();
        }
        self.conflict_count =
            if copy.is_empty() { self.conflict_count + u32::from(is_conflict) } else { 0 };
    }

    /// Returns whether a copy had `id` directly after `previous_id`, or none had another order.
    fn may_follow(&self, previous_id: EventId, id: EventId) -> bool {
        let records = [self.predecessors.get(&id), self.successors.get(&previous_id)];
        match records.map(|it| it.filter(|it| self.is_trusted(it.1)).map(|it| it.0)) {
            [None, None] => true,
            [predecessor, successor] => predecessor == Some(previous_id) || successor == Some(id),
        }
    }
}

/// Returns the key of the event header, or of the tag and `day_end`, at the start of `bytes`.
fn read_content_key(bytes: &[u8]) -> Option<ContentKey> {
    let length = if let Some((&DAY_END_TAG, rest)) = bytes.split_first() {
        1 + DayEnd::get_encoded_length(rest)?
    } else if let Ok(_) | Err(EventError::Truncated { .. }) = Event::get_encoded_length(bytes) {
        EVENT_OVERHEAD_BYTES
    } else {
        return None;
    };
    bytes.get(..length)?.last_chunk().copied()
}

/// Returns the ID of each of `entries`, or `None` for an event with an invalid signature.
fn list_valid_ids(verifier: &dyn Verifier, entries: &[Entry]) -> Vec<Option<EventId>> {
    let (indexes, events): (Vec<_>, Vec<_>) =
        (entries.iter().enumerate()).filter_map(|(at, it)| Some((at, it.get_event()?))).unzip();
    let mut ids: Vec<_> = entries.iter().map(|entry| Some(entry.get_id())).collect();
    verifier.find_invalid_events(&events).into_iter().for_each(|it| ids[indexes[it]] = None);
    ids
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A decoder would first allocate the bitmap, whose length an event body chooses.
    #[test]
    fn a_day_end_with_an_oversized_bitmap_is_not_decoded() {
        for (bitmap_length, expected) in [(128u32, true), (129, false)] {
            let mut bytes = [DAY_END_TAG; 1000];
            bytes[37..41].copy_from_slice(&bitmap_length.to_le_bytes());
            assert_eq!(read_content_key(&bytes).is_some(), expected);
        }
    }
}
