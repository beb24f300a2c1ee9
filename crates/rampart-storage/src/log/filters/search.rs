//! Finds the entries that match a filter, with a bound on the work.

use super::SegmentIndex;
use super::columns::{Column, Condition};
use crate::LogReader;
use crate::error::LogResult;
use crate::log::Log;
use crate::log::manifest::LogTip;
use rampart_core::ledger::StoreError;
use rampart_types::api::{EntryFilter, Order};
use rampart_types::{Day, Entry, Position};
use std::ops::{Range, RangeInclusive};

/// A read counts several times its time in the page cache, which bounds the reads of a cold disk.
const READ_COST: usize = 8;
const BYTES_PER_COST: usize = 2048;
pub(super) const POSTINGS_COST: usize = 64;
/// The consecutive candidates of one read: at most 1 MiB.
const MAX_RUN_LENGTH: usize = 64;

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
        let conditions = log.filters.encoder.list_conditions(filter);
        let mut search = Search {
            filter,
            order,
            limits,
            columns: conditions.iter().map(|condition| condition.column).collect(),
            conditions,
            terms: log.filters.encoder.list_terms(filter),
            remaining: intersect_ranges(&leaves, &day_leaves),
            entries: Vec::new(),
            byte_count: 0,
        };
        let has_old_entries = self.search_old_stripe(&mut search)?;
        log.read_tree(&tip, |tree| {
            let mut cost = 0;
            while !has_old_entries && !search.remaining.is_empty() {
                let leaf_index = search.select_next(&search.remaining);
                // A descending search returns what it has, and the next one reports the pruned part.
                if cost > 0 && leaf_index + 1 < log.segments.get_first_position().0 {
                    break;
                }
                let mut index = SegmentIndex::open(log, tree, leaf_index, tip.get_log_size())?;
                index.cost = cost;
                search.search_segment(&mut index)?;
                if search.is_at_limit(&index) {
                    break;
                }
                cost = index.cost + 1;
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
        if search.remaining.is_empty() || !search.conditions.is_empty() {
            return Ok(false);
        }
        let positions = Position(search.remaining.start + 1)..=Position(search.remaining.end);
        let anchor = Position(search.select_next(&search.remaining) + 1);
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

fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Range<u64> {
    first.start.max(second.start)..first.end.min(second.end)
}

struct Search<'a> {
    filter: &'a EntryFilter,
    order: Order,
    limits: SearchLimits,
    conditions: Vec<Condition>,
    columns: Vec<Column>,
    terms: Vec<u32>,
    /// The leaf indexes that are not examined yet.
    remaining: Range<u64>,
    entries: Vec<Entry>,
    byte_count: usize,
}

impl Search<'_> {
    fn select_next(&self, leaves: &Range<u64>) -> u64 {
        match self.order {
            Order::Ascending => leaves.start,
            Order::Descending => leaves.end - 1,
        }
    }

    /// Records that `leaves`, and all that precede them in the order of the search, are examined.
    fn advance_past(&mut self, leaves: Range<u64>) {
        match self.order {
            Order::Ascending => self.remaining.start = leaves.end,
            Order::Descending => self.remaining.end = leaves.start,
        }
    }

    fn sort_items<T>(&self, mut ascending_items: Vec<T>) -> Vec<T> {
        if self.order == Order::Descending {
            ascending_items.reverse();
        }
        ascending_items
    }

    fn is_page_full(&self) -> bool {
        self.entries.len() >= self.limits.max_entry_count
            || self.byte_count >= self.limits.max_bytes
    }

    fn is_at_limit(&self, index: &SegmentIndex) -> bool {
        self.is_page_full() || index.cost >= self.limits.max_cost
    }

    /// Examines the ascending `entries` in the order of the search, until the page is full.
    fn add_entries(&mut self, entries: Vec<Entry>) {
        for entry in self.sort_items(entries) {
            self.advance_past(entry.position.0 - 1..entry.position.0);
            if self.filter.matches(&entry) {
                self.byte_count += entry.get_encoded_length();
                self.entries.push(entry);
            }
            if self.is_page_full() {
                return;
            }
        }
    }

    fn search_segment(&mut self, index: &mut SegmentIndex) -> LogResult<()> {
        let leaves = intersect_ranges(&self.remaining, &index.leaves);
        let stripe_range =
            index.find_stripe_index(leaves.start)..=index.find_stripe_index(leaves.end - 1);
        let mut stripes: Vec<_> = stripe_range.collect();
        for term in &self.terms {
            if let Some(listed_stripes) = index.find_stripes(*term)? {
                stripes.retain(|stripe| listed_stripes.binary_search(stripe).is_ok());
            }
        }
        for stripe_index in self.sort_items(stripes) {
            self.search_stripe(index, stripe_index)?;
            if self.is_at_limit(index) {
                return Ok(());
            }
        }
        self.advance_past(leaves);
        Ok(())
    }

    fn search_stripe(&mut self, index: &mut SegmentIndex, stripe_index: u64) -> LogResult<()> {
        let stripe = index.get_stripe(stripe_index);
        let leaves = intersect_ranges(&self.remaining, &stripe);
        let rows = (leaves.start - stripe.start) as usize..(leaves.end - stripe.start) as usize;
        let rows: Vec<_> = match self.conditions.is_empty() {
            true => rows.collect(),
            false => {
                index.read_columns(stripe_index, &self.columns)?.select_rows(rows, &self.conditions)
            }
        };
        let runs = rows
            .chunk_by(|first, second| first + 1 == *second)
            .flat_map(|it| it.chunks(MAX_RUN_LENGTH));
        for run in self.sort_items(runs.collect()) {
            let first = Position(stripe.start + run[0] as u64 + 1);
            let (bytes, entry_count) = (index.log.segments)
                .read_encoded_entries(first..=first + (run.len() as u64 - 1), usize::MAX)?;
            index.cost +=
                compute_read_cost(bytes.len()) + entry_count as usize + self.limits.run_cost;
            let mut entries = index.log.segments.decode_entries(first, bytes)?;
            // A withheld body matches no prefix, which would otherwise disclose it.
            index.log.withheld.orders.get_policy().withhold_bodies(&mut entries);
            self.add_entries(entries);
            if self.is_at_limit(index) {
                return Ok(());
            }
        }
        self.advance_past(leaves);
        Ok(())
    }
}
