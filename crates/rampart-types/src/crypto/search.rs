//! Isolates the invalid items of a group that can be checked as a whole.

use std::ops::Range;

/// Four-way splits cost as much as halving for one invalid item, and half as much for many.
const SPLIT_COUNT: usize = 4;

/// A search for the indexes that are invalid on their own and in every enclosing group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(super) struct IndexSearch {
    /// The unchecked groups, the lowest last.
    pending_ranges: Vec<Range<usize>>,
    min_group_size: usize,
}

impl IndexSearch {
    /// Starts with `range`. Groups of fewer than `min_group_size >= 2` items are checked item by item.
    pub fn new(range: Range<usize>, min_group_size: usize) -> Self {
        let mut search = Self { pending_ranges: Vec::new(), min_group_size };
        search.push_range(range);
        search
    }

    pub fn is_complete(&self) -> bool {
        self.pending_ranges.is_empty()
    }

    /// Checks the lowest pending group, and returns its index if it is a single invalid item.
    pub fn check_next_range(
        &mut self,
        is_valid: impl FnOnce(Range<usize>) -> bool,
    ) -> Option<usize> {
        let range = self.pending_ranges.pop().filter(|range| !is_valid(range.clone()))?;
        if range.len() == 1 {
            return Some(range.start);
        }
        split_range(range, SPLIT_COUNT).rev().for_each(|part| self.push_range(part));
        None
    }

    fn push_range(&mut self, range: Range<usize>) {
        match range.len() < self.min_group_size {
            true => self.pending_ranges.extend(range.rev().map(|index| index..index + 1)),
            false => self.pending_ranges.push(range),
        }
    }
}

/// Returns the ascending indexes that a complete [`IndexSearch`] finds.
pub(super) fn find_invalid_indexes(
    range: Range<usize>,
    min_group_size: usize,
    is_valid: &mut impl FnMut(Range<usize>) -> bool,
) -> Vec<usize> {
    let (mut search, mut indexes) = (IndexSearch::new(range, min_group_size), Vec::new());
    while !search.is_complete() {
        indexes.extend(search.check_next_range(&mut *is_valid));
    }
    indexes
}

/// Divides `range` into `part_count` parts whose lengths differ by at most 1.
pub(super) fn split_range(
    range: Range<usize>,
    part_count: usize,
) -> impl DoubleEndedIterator<Item = Range<usize>> {
    let get_boundary = move |index| range.start + range.len() * index / part_count;
    (0..part_count).map(move |index| get_boundary(index)..get_boundary(index + 1))
}
