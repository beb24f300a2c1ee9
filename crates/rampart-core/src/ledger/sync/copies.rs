//! The unverified copies of missing entries that peers have sent (G6).

use bytes::Bytes;
use rampart_types::{Position, ServerIndex, ServerSet};
use std::collections::{BTreeMap, BTreeSet, VecDeque};

/// The limit on the distinct copies of one repair. A stripe of the largest entries takes half of it.
const MAX_COPY_BYTES: usize = 130 << 20;
/// The limits of [`Copies::list_agreeing_voters`]. Each result costs a check against the root.
const MAX_AGREEING_SET_COUNT: usize = 64;
const MAX_SEARCH_STEP_COUNT: usize = 256;

struct EntryCopy {
    bytes: Bytes,
    senders: ServerSet,
}

/// The index of one copy for each missing position, in order.
pub(super) type Selection = Vec<u16>;

pub(super) struct Copies {
    /// Has each position that is still missing.
    by_position: BTreeMap<Position, Vec<EntryCopy>>,
    byte_count: usize,
    /// The peers whose copies are dropped, because one was wrong or they were too large.
    rejected_peers: ServerSet,
}

/// Returns the index of the copy that most of `voters` have sent.
fn select_copy(copies: &[EntryCopy], voters: ServerSet) -> Option<u16> {
    let vote_counts = copies.iter().map(|copy| (copy.senders & voters).len());
    vote_counts.zip(0..).max().filter(|(count, _)| *count > 0).map(|(_, index)| index)
}

impl Copies {
    pub fn new(missing_positions: Vec<Position>) -> Self {
        let by_position = missing_positions.into_iter().map(|it| (it, Vec::new())).collect();
        Self { by_position, byte_count: 0, rejected_peers: ServerSet::EMPTY }
    }

    /// Iterates over the missing positions from `first_position` on.
    pub fn iter_missing(
        &self,
        first_position: Position,
    ) -> impl DoubleEndedIterator<Item = Position> + Clone {
        self.by_position.range(first_position..).map(|(position, _)| *position)
    }

    /// Returns whether `bytes` is a new copy of a missing entry.
    pub fn insert_copy(&mut self, sender: ServerIndex, position: Position, bytes: &[u8]) -> bool {
        let copies = self.by_position.get_mut(&position);
        let Some(copies) = copies.filter(|_| !self.rejected_peers.contains(sender)) else {
            return false;
        };
        if let Some(copy) = copies.iter_mut().find(|copy| copy.bytes == bytes) {
            copy.senders.insert(sender);
            return false;
        }
        let senders = ServerSet::from_iter([sender]);
        copies.push(EntryCopy { bytes: Bytes::copy_from_slice(bytes), senders });
        self.byte_count += bytes.len();
        while self.byte_count > MAX_COPY_BYTES {
            self.reject_peers(ServerSet::from_iter(self.find_largest_sender()));
        }
        true
    }

    /// Divides the size of each copy among its senders, so that agreeing peers count little.
    fn find_largest_sender(&self) -> Option<ServerIndex> {
        let mut byte_counts = BTreeMap::<ServerIndex, usize>::new();
        for EntryCopy { bytes, senders } in self.by_position.values().flatten() {
            for sender in senders.iter() {
                *byte_counts.entry(sender).or_default() += bytes.len() / senders.len();
            }
        }
        byte_counts.into_iter().max_by_key(|(_, byte_count)| *byte_count).map(|(sender, _)| sender)
    }

    /// Removes and returns the copies that at least `min_sender_count` peers have sent.
    pub fn take_copies(&mut self, min_sender_count: usize) -> Vec<(Position, Bytes, ServerSet)> {
        let mut taken_copies = Vec::new();
        for (position, copies) in &mut self.by_position {
            for copy in copies.extract_if(.., |copy| copy.senders.len() >= min_sender_count) {
                self.byte_count -= copy.bytes.len();
                taken_copies.push((*position, copy.bytes, copy.senders));
            }
        }
        taken_copies
    }

    /// Ends the search for `position`. Returns the senders of the copies that fail `is_correct`.
    pub fn remove_position(
        &mut self,
        position: Position,
        is_correct: impl Fn(&Bytes) -> bool,
    ) -> ServerSet {
        let copies = self.by_position.remove(&position).unwrap_or_default();
        self.byte_count -= copies.iter().map(|copy| copy.bytes.len()).sum::<usize>();
        let wrong_copies = copies.iter().filter(|copy| !is_correct(&copy.bytes));
        wrong_copies.fold(ServerSet::EMPTY, |peers, copy| peers | copy.senders)
    }

    /// Drops all present and future copies of `peers`.
    pub fn reject_peers(&mut self, peers: ServerSet) {
        self.rejected_peers |= peers;
        for copies in self.by_position.values_mut() {
            copies.iter_mut().for_each(|copy| copy.senders -= peers);
            let dropped_copies = copies.extract_if(.., |copy| copy.senders.is_empty());
            self.byte_count -= dropped_copies.map(|copy| copy.bytes.len()).sum::<usize>();
        }
    }

    /// Selects the copy that most of `voters` have sent, unless they have none for some position.
    /// That is the correct copy wherever `f + 1` servers agree, or only honest ones have replied.
    pub fn select_by_plurality(&self, voters: ServerSet) -> Option<Selection> {
        self.by_position.values().map(|copies| select_copy(copies, voters)).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.byte_count == 0
    }

    /// Returns the copy of `position` that most of `voters` have sent.
    pub fn find_copy(&self, position: Position, voters: ServerSet) -> Option<&Bytes> {
        let copies = self.by_position.get(&position)?;
        select_copy(copies, voters).map(|index| &copies[index as usize].bytes)
    }

    /// Returns the distinct selections of `voters` without one of them.
    pub fn select_without_each(&self, voters: ServerSet) -> BTreeSet<Selection> {
        let subsets = voters.iter().map(|voter| voters - ServerSet::from_iter([voter]));
        subsets.filter_map(|subset| self.select_by_plurality(subset)).collect()
    }

    /// Returns subsets of `voters` whose copies never differ. The honest ones agree, so within the limits
    /// one result has them all. The search is breadth-first, because liars that agree leave in one step.
    pub fn list_agreeing_voters(&self, voters: ServerSet) -> Vec<ServerSet> {
        let conflicts = Vec::from_iter(self.by_position.values().filter(|it| it.len() > 1));
        let (mut queue, mut results) = (VecDeque::from([(voters, 0)]), Vec::new());
        for _ in 0..MAX_SEARCH_STEP_COUNT {
            let Some((voters, start_index)) = queue.pop_front() else { break };
            let list_groups = |index: usize| {
                let groups = conflicts[index].iter().map(move |copy| copy.senders & voters);
                groups.filter(|group| !group.is_empty())
            };
            match (start_index..conflicts.len()).find(|index| list_groups(*index).count() > 1) {
                Some(index) => {
                    let senders = list_groups(index).fold(ServerSet::EMPTY, |all, it| all | it);
                    queue.extend(list_groups(index).map(|it| ((voters - senders) | it, index + 1)));
                }
                None if results.len() < MAX_AGREEING_SET_COUNT => results.push(voters),
                None => break,
            }
        }
        results
    }

    pub fn list_selected_copies(&self, selection: &Selection) -> Vec<(Position, Bytes)> {
        let pairs = self.by_position.iter().zip(selection);
        pairs
            .map(|((position, it), index)| (*position, it[*index as usize].bytes.clone()))
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Honest peer `i` alone has position `i + 1`, of which `list_liars(i)` send one other copy. Returns
    /// whether the search finds the honest peers.
    fn find_honest_peers(
        honest_count: u16,
        list_liars: impl Fn(u16) -> std::ops::Range<u16>,
    ) -> bool {
        let positions = Vec::from_iter((1..=u64::from(honest_count)).map(Position));
        let mut copies = Copies::new(positions.clone());
        for (index, position) in (0..).zip(positions) {
            copies.insert_copy(ServerIndex(index), position, b"entry");
            for liar in list_liars(index) {
                copies.insert_copy(ServerIndex(honest_count + liar), position, b"wrong");
            }
        }
        let voter_sets = copies.list_agreeing_voters(ServerSet::from_prefix(400));
        voter_sets.iter().any(|it| ServerSet::from_prefix(honest_count.into()).is_subset(it))
    }

    #[test]
    fn the_honest_peers_are_found_beside_one_group_of_liars_or_six_single_ones() {
        assert!(find_honest_peers(267, |_| 0..133));
        assert!(find_honest_peers(13, |index| if index < 6 { index..index + 1 } else { 0..0 }));
    }

    #[test]
    #[should_panic(expected = "known issue repair-02")]
    fn the_honest_peers_are_found_beside_ten_liars_that_each_contradict_another_one() {
        let list_liars = |index| if index < 10 { index..index + 1 } else { 0..0 };
        assert!(find_honest_peers(21, list_liars), "known issue repair-02");
    }

    #[test]
    fn the_size_limit_drops_the_largest_sender_and_keeps_the_others() {
        let positions: Vec<_> = (1..=140).map(Position).collect();
        let (mut copies, large_entry) = (Copies::new(positions.clone()), vec![0; 1 << 20]);
        for position in positions {
            copies.insert_copy(ServerIndex(0), position, b"entry");
            copies.insert_copy(ServerIndex(1), position, &large_entry);
        }
        assert_eq!(copies.byte_count, 140 * b"entry".len());
        let voters = ServerSet::from_iter([0, 1].map(ServerIndex));
        assert_eq!(copies.select_by_plurality(voters), Some(vec![0; 140]));
    }
}
