//! Builds the indexes in the background, so that the writer pays nothing for them.

use super::SegmentIndex;
use super::columns::Column;
use super::postings::PostingsBuilder;
use crate::error::LogResult;
use crate::log::{Log, LogMaintenance};
use crate::tree::NodeReader;
use rampart_core::ledger::StoreError;
use rampart_types::Position;
use std::{sync::Arc, time::Duration};

/// One step ends after this much work, which is about 10 ms.
const STEP_COST: usize = 10_000;
/// The pause of the work on postings after an error, such as a corrupt entry or a full disk.
const RETRY_INTERVAL: Duration = Duration::from_secs(10);

/// Indexes new stripes while they are in the page cache, and then complete segments, newest first.
pub struct FilterIndexer {
    log: Arc<Log>,
    /// The leaf index of the first stripe that this process has not indexed.
    next_leaf_index: u64,
    /// The first leaf indexes of the complete segments whose postings have not been checked.
    unchecked_segments: Vec<u64>,
    /// The first leaf index of the log at the last step. A backfill adds older segments.
    first_leaf_index: u64,
    build: Option<PostingsBuild>,
    /// The segment of the last build. The next one is an older one, so a failure blocks no other.
    last_built_segment: u64,
    paused_until: Duration,
}

struct PostingsBuild {
    next_leaf_index: u64,
    builder: PostingsBuilder,
}

impl LogMaintenance {
    /// Returns the indexer of filtered reads. Without it they are correct, but slower.
    pub fn create_filter_indexer(&self) -> FilterIndexer {
        let first_positions = self.0.segments.list_first_positions().into_iter();
        let mut unchecked_segments: Vec<_> = first_positions.map(|it| it.0 - 1).collect();
        FilterIndexer {
            log: self.0.clone(),
            next_leaf_index: unchecked_segments.pop().unwrap_or_default(),
            unchecked_segments,
            first_leaf_index: self.0.segments.get_first_position().0 - 1,
            build: None,
            last_built_segment: 0,
            paused_until: Duration::ZERO,
        }
    }
}

impl FilterIndexer {
    /// Does a step at the monotonic time `now`, and returns whether there was one. An error concerns
    /// that step alone.
    pub fn run_step(&mut self, now: Duration) -> Result<bool, StoreError> {
        let (log, tip) = (self.log.clone(), self.log.get_served_tip());
        if log.failure.get().is_some() {
            return Ok(false);
        }
        log.read_tree(&tip, |tree| {
            if self.index_stripe(tree, tip.get_log_size())? {
                return Ok(true);
            }
            if now < self.paused_until {
                return Ok(false);
            }
            let result = self.advance_postings(tree, tip.get_log_size());
            result.inspect_err(|_| self.paused_until = now + RETRY_INTERVAL)
        })
    }

    fn index_stripe(&mut self, tree: &mut NodeReader, log_size: Position) -> LogResult<bool> {
        let start = self.next_leaf_index.max(self.log.segments.get_first_position().0 - 1);
        let end = start + self.log.filters.stripe_entry_count;
        if end > log_size.0 {
            return Ok(false);
        }
        self.next_leaf_index = end;
        let mut index = SegmentIndex::open(&self.log, tree, start, log_size)?;
        if start == index.leaves.start && start >= self.log.segments.get_first_position().0 {
            self.unchecked_segments.push(start - 1);
        }
        index.read_columns(index.find_stripe_index(start), &Column::ALL).map(|_| true)
    }

    fn advance_postings(&mut self, tree: &mut NodeReader, log_size: Position) -> LogResult<bool> {
        let (log, first_leaf_index) = (&*self.log, self.log.segments.get_first_position().0 - 1);
        let old_first_leaf_index = std::mem::replace(&mut self.first_leaf_index, first_leaf_index);
        if first_leaf_index < old_first_leaf_index {
            let starts = log.segments.list_first_positions().into_iter().map(|it| it.0 - 1);
            self.unchecked_segments.extend(starts.take_while(|it| *it < old_first_leaf_index));
        }
        let Some(mut build) = self.build.take() else {
            if let Some(leaf_index) = self.unchecked_segments.pop() {
                if leaf_index >= first_leaf_index {
                    let mut index = SegmentIndex::open(log, tree, leaf_index, log_size)?;
                    index.find_stripes(index.open_postings().as_ref(), u32::MAX)?;
                }
                return Ok(true);
            }
            let mut segments = log.filters.unindexed_segments.lock();
            segments.retain(|leaf_index| *leaf_index >= first_leaf_index);
            let older_segment = segments.range(..self.last_built_segment).next_back();
            let Some(&next_leaf_index) = older_segment.or(segments.last()) else {
                return Ok(false);
            };
            self.last_built_segment = next_leaf_index;
            self.build =
                Some(PostingsBuild { next_leaf_index, builder: PostingsBuilder::default() });
            return Ok(true);
        };
        let mut index = SegmentIndex::open(log, tree, build.next_leaf_index, log_size)?;
        while build.next_leaf_index < index.leaves.end {
            if index.cost >= STEP_COST {
                self.build = Some(build);
                return Ok(true);
            }
            let stripe_index = index.find_stripe_index(build.next_leaf_index);
            let columns = index.read_columns(stripe_index, &[Column::Class, Column::Account])?;
            build.builder.add_stripe(stripe_index, columns.list_terms(&log.filters.encoder));
            build.next_leaf_index = index.get_stripe(stripe_index).end;
        }
        index.write_postings(build.builder).map(|()| true)
    }
}
