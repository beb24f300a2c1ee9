//! Selects the entries of a damaged copy that probably continue an attempt of a repair.
//!
//! The sender of such a copy may know only bounds of its positions. The filter only makes a correct
//! attempt more likely; a digest decides what is stored.

use rampart_types::crypto::Verifier;
use rampart_types::{Entry, EventId};
use rand::RngExt;
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};

/// The limit on the entries of one copy, and on those of the attempt that are recognized in it.
const MAX_COMPARED_ENTRY_COUNT: usize = 1024;
const MAX_PREDECESSOR_COUNT: usize = 1 << 16;
/// The number of copies that contradict the end of an attempt, after which that presumably holds an
/// error. It then takes all validly signed entries, so that it ends.
const MAX_CONFLICT_COUNT: u32 = 12;
/// The share of attempts that ignore `predecessors`, which a liar can falsify.
const UNORDERED_PROBABILITY: f64 = 1.0 / 8.0;

#[derive(Default)]
pub(super) struct CopyFilter {
    /// The IDs of the entries directly before the repaired range, as far as they are readable.
    preceding_ids: Vec<EventId>,
    /// The entry that directly preceded each one in a damaged copy of any attempt.
    predecessors: BTreeMap<EventId, EventId>,
    ignores_predecessors: bool,
    conflict_count: u32,
}

impl CopyFilter {
    pub fn new(preceding_ids: Vec<EventId>) -> Self {
        Self { preceding_ids, ..Self::default() }
    }

    pub fn start_attempt(&mut self, random: &mut ChaCha8Rng) {
        self.ignores_predecessors = random.random_bool(UNORDERED_PROBABILITY);
        self.conflict_count = 0;
    }

    /// Reduces `copy` to the validly signed entries that follow the last one of `attempt`.
    pub fn filter_entries(
        &mut self,
        verifier: &dyn Verifier,
        attempt: &[Entry],
        copy: &mut Vec<Entry>,
    ) {
        copy.truncate(MAX_COMPARED_ENTRY_COUNT);
        let ids = list_valid_ids(verifier, copy);
        let count_valid = |start: usize| ids[start..].iter().take_while(|id| id.is_some()).count();
        if self.conflict_count >= MAX_CONFLICT_COUNT {
            return copy.truncate(count_valid(0));
        }
        if self.predecessors.len() > MAX_PREDECESSOR_COUNT {
            self.predecessors.clear();
        }
        self.predecessors.extend(ids.windows(2).filter_map(|ids| Some((ids[1]?, ids[0]?))));
        let recent_ids = attempt.iter().rev().take(MAX_COMPARED_ENTRY_COUNT).map(Entry::get_id);
        let known_ids: BTreeSet<_> = recent_ids.chain(self.preceding_ids.iter().copied()).collect();
        // Damage can give an invalid entry the ID of any other one.
        let known_index = ids.iter().rposition(|id| id.is_some_and(|id| known_ids.contains(&id)));
        let mut start = known_index.map_or(0, |index| index + 1);
        start += copy[start..].iter().take_while(|it| known_ids.contains(&it.get_id())).count();
        copy.truncate(start + count_valid(start));
        copy.drain(..start);
        if let Some(predecessor) = copy.first().and_then(|it| self.predecessors.get(&it.get_id()))
            && let Some(last_id) =
                attempt.last().map(Entry::get_id).or(self.preceding_ids.last().copied())
            && *predecessor != last_id
            && !self.ignores_predecessors
        {
            copy.clear();
        }
        // An invalid first entry says nothing about the attempt.
        let is_conflict = ids.first().is_some_and(Option::is_some);
        self.conflict_count =
            if copy.is_empty() { self.conflict_count + u32::from(is_conflict) } else { 0 };
    }
}

/// Returns the ID of each of `entries`, or `None` for an event with an invalid signature.
fn list_valid_ids(verifier: &dyn Verifier, entries: &[Entry]) -> Vec<Option<EventId>> {
    let (indexes, events): (Vec<_>, Vec<_>) =
        (entries.iter().enumerate()).filter_map(|(at, it)| Some((at, it.get_event()?))).unzip();
    let mut ids: Vec<_> = entries.iter().map(|entry| Some(entry.get_id())).collect();
    verifier.find_invalid_events(&events).into_iter().for_each(|it| ids[indexes[it]] = None);
    ids
}
