//! Isolates the invalid items of a group that can be checked as a whole.

use std::ops::Range;

/// Four-way splits cost as much as halving for one invalid item, and half as much for many.
const SPLIT_COUNT: usize = 4;

/// Returns the ascending indexes in `range` that are invalid on their own and in every enclosing group.
/// Groups of fewer than `min_group_size >= 2` items are checked item by item.
pub(super) fn find_invalid_indexes(
    range: Range<usize>,
    min_group_size: usize,
    is_valid: &mut impl FnMut(Range<usize>) -> bool,
) -> Vec<usize> {
    if range.len() < min_group_size {
        return range.filter(|index| !is_valid(*index..index + 1)).collect();
    }
    if is_valid(range.clone()) {
        return Vec::new();
    }
    let parts = split_range(range, SPLIT_COUNT);
    parts.flat_map(|part| find_invalid_indexes(part, min_group_size, is_valid)).collect()
}

/// Divides `range` into `part_count` parts whose lengths differ by at most 1.
pub(super) fn split_range(
    range: Range<usize>,
    part_count: usize,
) -> impl Iterator<Item = Range<usize>> {
    let get_boundary = move |index| range.start + range.len() * index / part_count;
    (0..part_count).map(move |index| get_boundary(index)..get_boundary(index + 1))
}
