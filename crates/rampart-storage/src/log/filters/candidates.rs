//! Lists the candidates of a search in batches, so that the device serves their reads concurrently.
//!
//! A match takes dependent reads of postings, a column, a slot and a record. Each of those stages
//! announces its reads for a whole batch before it waits for the first.

use super::SegmentIndex;
use super::columns::{Column, Condition};
use crate::error::LogResult;
use crate::log::Log;
use crate::tree::NodeReader;
use rampart_types::Position;
use rampart_types::api::{EntryFilter, Order};
use std::{collections::VecDeque, ops::Range};

/// The segments of one batch. It is below the number of segments that stay open.
const MAX_SEGMENT_COUNT: usize = 8;
/// The stripes of one batch: 1 MiB of accounts. A dense filter needs only one, so batches start there.
const MAX_STRIPE_COUNT: usize = 64;
const GROWTH_FACTOR: usize = 8;
/// The consecutive candidates of one read: at most 1 MiB.
const MAX_RUN_LENGTH: usize = 64;

pub(super) fn intersect_ranges(first: &Range<u64>, second: &Range<u64>) -> Range<u64> {
    first.start.max(second.start)..first.end.min(second.end)
}

/// Returns the first of `leaves` in `order`.
pub(super) fn select_next(order: Order, leaves: &Range<u64>) -> u64 {
    match order {
        Order::Ascending => leaves.start,
        Order::Descending => leaves.end - 1,
    }
}

/// Removes `leaves`, and all that precede them in `order`, from `remaining`.
pub(super) fn advance_past(order: Order, remaining: &mut Range<u64>, leaves: &Range<u64>) {
    match order {
        Order::Ascending => remaining.start = leaves.end,
        Order::Descending => remaining.end = leaves.start,
    }
}

pub(super) fn sort_items<T>(order: Order, mut ascending_items: Vec<T>) -> Vec<T> {
    if order == Order::Descending {
        ascending_items.reverse();
    }
    ascending_items
}

/// All ranges hold leaf indexes, and all lists are in the order of the search.
pub(super) struct CandidateFinder<'a> {
    log: &'a Log,
    log_size: Position,
    order: Order,
    conditions: Vec<Condition>,
    columns: Vec<Column>,
    terms: Vec<u32>,
    /// The leaves whose postings are not read yet.
    unlisted_leaves: Range<u64>,
    /// The parts of the listed stripes whose columns are not read yet.
    stripes: VecDeque<Range<u64>>,
    batch_size: usize,
    /// The work so far, in the unit of [`super::SearchLimits::max_cost`].
    pub cost: usize,
    max_cost: usize,
}

impl<'a> CandidateFinder<'a> {
    pub fn new(
        (log, log_size): (&'a Log, Position),
        filter: &EntryFilter,
        leaves: Range<u64>,
        order: Order,
        max_cost: usize,
    ) -> Self {
        let conditions = log.filters.encoder.list_conditions(filter);
        Self {
            log,
            log_size,
            order,
            columns: conditions.iter().map(|condition| condition.column).collect(),
            conditions,
            terms: log.filters.encoder.list_terms(filter),
            unlisted_leaves: leaves,
            stripes: VecDeque::new(),
            batch_size: 1,
            cost: 0,
            max_cost,
        }
    }

    pub fn is_at_limit(&self) -> bool {
        self.cost >= self.max_cost
    }

    /// Returns the leaves that no batch has covered. Only those returned as candidates can match.
    pub fn get_remaining_leaves(&self) -> Range<u64> {
        let Range { start, end } = self.unlisted_leaves;
        self.stripes.front().map_or(start..end, |stripe| match self.order {
            Order::Ascending => stripe.start..end,
            Order::Descending => start..stripe.end,
        })
    }

    /// Returns the next runs of consecutive candidates, and stops at the stripe that reaches
    /// `candidate_count`. Leaves must remain. Each call covers some, unless it fails.
    pub fn find_runs(
        &mut self,
        tree: &mut NodeReader,
        candidate_count: usize,
    ) -> LogResult<Vec<Range<u64>>> {
        if self.stripes.is_empty() {
            self.list_stripes(tree)?;
        }
        let stripe_count = self.stripes.len().min(self.batch_size);
        self.batch_size = MAX_STRIPE_COUNT.min(self.batch_size * GROWTH_FACTOR);
        if stripe_count > 1 && !self.columns.is_empty() {
            self.prefetch_columns(tree, stripe_count);
        }
        let (mut runs, mut found_count) = (Vec::new(), 0);
        for index in 0..stripe_count {
            if index > 0 && (found_count >= candidate_count || self.is_at_limit()) {
                break;
            }
            // The page may be full before the stripe that fails.
            let leaves = match self.select_leaves(tree) {
                Err(_) if index > 0 => break,
                result => result?,
            };
            self.stripes.pop_front();
            found_count += leaves.len();
            let stripe_runs = (leaves.chunk_by(|first, second| first + 1 == *second))
                .flat_map(|run| run.chunks(MAX_RUN_LENGTH))
                .map(|run| run[0]..run[0] + run.len() as u64);
            runs.extend(sort_items(self.order, stripe_runs.collect()));
        }
        Ok(runs)
    }

    /// Reads the postings of the next segments.
    fn list_stripes(&mut self, tree: &mut NodeReader) -> LogResult<()> {
        let segment_count = if self.terms.is_empty() { 1 } else { self.batch_size };
        let (mut segments, mut leaves) = (Vec::new(), self.unlisted_leaves.clone());
        while !leaves.is_empty() && segments.len() < segment_count.min(MAX_SEGMENT_COUNT) {
            let leaf_index = select_next(self.order, &leaves);
            let index = match SegmentIndex::open(self.log, tree, leaf_index, self.log_size) {
                Err(_) if !segments.is_empty() => break,
                result => result?,
            };
            let part = intersect_ranges(&leaves, &index.leaves);
            advance_past(self.order, &mut leaves, &part);
            segments.push((part, self.terms.first().and_then(|_| index.open_postings())));
        }
        if segments.len() > 1 {
            let files = segments.iter().filter_map(|(_, file)| file.as_ref());
            for term in &self.terms {
                files.clone().for_each(|file| file.prefetch_slot(*term));
                files.clone().for_each(|file| file.prefetch_bucket(*term));
            }
        }
        for (offset, (leaves, file)) in segments.into_iter().enumerate() {
            if offset > 0 && self.is_at_limit() {
                break;
            }
            let mut index = SegmentIndex::open(self.log, tree, leaves.start, self.log_size)?;
            let mut stripes: Vec<_> = (index.find_stripe_index(leaves.start)
                ..=index.find_stripe_index(leaves.end - 1))
                .collect();
            for term in &self.terms {
                if let Some(listed_stripes) = index.find_stripes(file.as_ref(), *term)? {
                    stripes.retain(|stripe| listed_stripes.binary_search(stripe).is_ok());
                }
            }
            let get_leaves = |stripe| intersect_ranges(&leaves, &index.get_stripe(stripe));
            self.stripes.extend(sort_items(self.order, stripes).into_iter().map(get_leaves));
            advance_past(self.order, &mut self.unlisted_leaves, &leaves);
            self.cost += index.cost + 1;
        }
        Ok(())
    }

    fn prefetch_columns(&self, tree: &mut NodeReader, stripe_count: usize) {
        let mut stripes = self.stripes.iter().take(stripe_count).peekable();
        while let Some(stripe) = stripes.peek()
            && let Ok(mut index) = SegmentIndex::open(self.log, tree, stripe.start, self.log_size)
        {
            while let Some(stripe) = stripes.next_if(|it| index.leaves.contains(&it.start)) {
                index.prefetch_columns(index.find_stripe_index(stripe.start), &self.columns);
            }
        }
    }

    /// Returns the ascending candidates in the first of `stripes`.
    fn select_leaves(&mut self, tree: &mut NodeReader) -> LogResult<Vec<u64>> {
        let leaves = self.stripes[0].clone();
        if self.conditions.is_empty() {
            return Ok(leaves.collect());
        }
        let mut index = SegmentIndex::open(self.log, tree, leaves.start, self.log_size)?;
        let stripe_index = index.find_stripe_index(leaves.start);
        let (start, columns) =
            (index.get_stripe(stripe_index).start, index.read_columns(stripe_index, &self.columns));
        self.cost += index.cost;
        let rows = (leaves.start - start) as usize..(leaves.end - start) as usize;
        let rows = columns?.select_rows(rows, &self.conditions);
        Ok(rows.into_iter().map(|row| start + row as u64).collect())
    }
}
