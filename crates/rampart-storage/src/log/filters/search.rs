//! Finds the entries that match a filter, with a bound on the work.

use super::candidates::{CandidateFinder, advance_past, intersect_ranges, select_next, sort_items};
use crate::LogReader;
use crate::error::LogResult;
use crate::log::Log;
use crate::log::manifest::LogTip;
use crate::tree::NodeReader;
use rampart_core::ledger::StoreError;
use rampart_types::api::{EntryFilter, Order};
use rampart_types::{Day, Entry, Position};
use std::ops::{Range, RangeInclusive};

/// A read counts several times its time in the page cache, which bounds the reads of a cold disk.
const READ_COST: usize = 8;
const BYTES_PER_COST: usize = 2048;
pub(super) const POSTINGS_COST: usize = 64;
/// The reads that a batch announces, which bounds those that a limit on bytes makes useless.
const MAX_PREFETCHED_RUN_COUNT: usize = 128;

pub(super) fn compute_read_cost(byte_count: usize) -> usize {
    READ_COST + byte_count / BYTES_PER_COST
}

/// A search ends at the first limit that it reaches, but always advances.
#[derive(Clone, Copy, Debug)]
pub struct SearchLimits {
    pub max_entry_count: usize,
    /// The search ends with the entry that reaches this encoded size.
    pub max_bytes: usize,
    /// The unit is the reading of one entry of a page, or about 1 µs.
    pub max_cost: usize,
    /// The caller's later work for each run of consecutive matches.
    pub run_cost: usize,
}

/// The result of a search.
#[derive(Debug)]
pub struct Matches {
    /// All matches before `next`, in the order of the search.
    pub entries: Vec<Entry>,
    /// The first position in that order that the search has not examined.
    pub next: Position,
}

impl LogReader {
    /// Returns the first matches of `filter` among `positions`, which must be served.
    pub fn search_entries(
        &self,
        filter: &EntryFilter,
        positions: RangeInclusive<Position>,
        order: Order,
        limits: SearchLimits,
    ) -> Result<Matches, StoreError> {
        let (log, tip) = (&*self.log, self.log.get_served_tip());
        if positions.is_empty() {
            let next = if order == Order::Ascending { positions.start() } else { positions.end() };
            return Ok(Matches { entries: Vec::new(), next: *next });
        }
        let leaves = positions.start().0.max(1) - 1..positions.end().0.min(tip.get_log_size().0);
        let day_leaves = filter.day.map_or(0..u64::MAX, |day| find_day(log, &tip, day));
        let mut search = Search {
            filter,
            order,
            limits,
            needs_index: !log.filters.encoder.list_conditions(filter).is_empty(),
            remaining: intersect_ranges(&leaves, &day_leaves),
            entries: Vec::new(),
            byte_count: 0,
        };
        let has_old_entries = self.search_old_stripe(&mut search)?;
        log.read_tree(&tip, |tree| {
            let (log_size, remaining) = (tip.get_log_size(), search.remaining.clone());
            let mut finder =
                CandidateFinder::new((log, log_size), filter, remaining, order, limits.max_cost);
            while !has_old_entries && !search.remaining.is_empty() {
                let leaf_index = select_next(order, &search.remaining);
                // A descending search returns what it has, and the next one reports the pruned part.
                if finder.cost > 0 && leaf_index + 1 < log.segments.get_first_position().0 {
                    break;
                }
                search.search_batch(log, tree, &mut finder)?;
                if search.is_page_full() || finder.is_at_limit() {
                    break;
                }
            }
            Ok(())
        })?;
        let next = match (order, search.remaining.is_empty()) {
            (Order::Ascending, true) => leaves.end + 1,
            (Order::Ascending, false) => search.remaining.start + 1,
            (Order::Descending, true) => leaves.start,
            (Order::Descending, false) => search.remaining.end,
        };
        Ok(Matches { entries: search.entries, next: Position(next) })
    }

    /// Takes the next entries from a pruned stripe, unless the filter needs an index (H4). Returns whether it has.
    fn search_old_stripe(&self, search: &mut Search) -> Result<bool, StoreError> {
        if search.remaining.is_empty() || search.needs_index {
            return Ok(false);
        }
        let positions = convert_leaves(&search.remaining);
        let anchor = Position(select_next(search.order, &search.remaining) + 1);
        let Some(entries) = self.read_old_stripe(anchor, &positions)? else { return Ok(false) };
        search.add_entries(entries);
        Ok(true)
    }
}

/// Returns the leaf indexes of `day`, whose last entry is its `day_end`.
fn find_day(log: &Log, tip: &LogTip, day: Day) -> Range<u64> {
    let find_end = |day| log.get_day_end(tip, day).map_or(u64::MAX, |(position, _)| position.0);
    (if day == Day(0) { 0 } else { find_end(day - 1) })..find_end(day)
}

struct Search<'a> {
    filter: &'a EntryFilter,
    order: Order,
    limits: SearchLimits,
    needs_index: bool,
    /// The leaf indexes that are not examined yet.
    remaining: Range<u64>,
    entries: Vec<Entry>,
    byte_count: usize,
}

impl Search<'_> {
    fn is_page_full(&self) -> bool {
        self.entries.len() >= self.limits.max_entry_count
            || self.byte_count >= self.limits.max_bytes
    }

    /// Examines the ascending `entries` in the order of the search, until the page is full.
    fn add_entries(&mut self, entries: Vec<Entry>) {
        for entry in sort_items(self.order, entries) {
            advance_past(
                self.order,
                &mut self.remaining,
                &(entry.position.0 - 1..entry.position.0),
            );
            if self.filter.matches(&entry) {
                self.byte_count += entry.get_encoded_length();
                self.entries.push(entry);
            }
            if self.is_page_full() {
                return;
            }
        }
    }

    /// Examines the next batch of candidates, up to the first limit.
    fn search_batch(
        &mut self,
        log: &Log,
        tree: &mut NodeReader,
        finder: &mut CandidateFinder,
    ) -> LogResult<()> {
        let missing_count = self.limits.max_entry_count.saturating_sub(self.entries.len());
        let runs = finder.find_runs(tree, missing_count)?;
        if self.needs_index && runs.len() > 1 {
            let runs = runs.iter().take(missing_count.min(MAX_PREFETCHED_RUN_COUNT));
            log.segments.prefetch_entries(&runs.map(convert_leaves).collect::<Vec<_>>());
        }
        for run in &runs {
            let positions = convert_leaves(run);
            let first = *positions.start();
            let (bytes, entry_count) = log.segments.read_encoded_entries(positions, usize::MAX)?;
            finder.cost +=
                compute_read_cost(bytes.len()) + entry_count as usize + self.limits.run_cost;
            let mut entries = log.segments.decode_entries(first, bytes)?;
            // A withheld body matches no prefix, which would otherwise disclose it.
            log.remove_withheld_bodies(&mut entries);
            self.add_entries(entries);
            if self.is_page_full() || finder.is_at_limit() {
                return Ok(());
            }
        }
        self.remaining = finder.get_remaining_leaves();
        Ok(())
    }
}

fn convert_leaves(leaves: &Range<u64>) -> RangeInclusive<Position> {
    Position(leaves.start + 1)..=Position(leaves.end)
}
