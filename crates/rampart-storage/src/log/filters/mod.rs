//! The indexes of filtered reads, which derive from the stored entries (G5).
//!
//! Each stripe has [`columns`] with a few bytes for each entry, and each complete segment has
//! [`postings`], which name the stripes of an account, kind or verdict. Both may only add candidates,
//! which [`search`] compares with the entries. Their checksums are seeded with Merkle roots, so a
//! damaged, torn or stale index counts as missing, and no write needs an fsync.

mod candidates;
mod columns;
mod indexer;
mod postings;
mod search;

pub use indexer::FilterIndexer;
pub use search::{Matches, SearchLimits};

use super::Log;
use crate::disk::open_or_create_file;
use crate::error::LogResult;
use crate::segment::{COLUMNS_PREFIX, POSTINGS_PREFIX, format_file_name};
use crate::tree::NodeReader;
use columns::{Column, Columns, RowEncoder};
use parking_lot::Mutex;
use postings::PostingsFile;
use rampart_types::{Digest, Position};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, ops::Range, sync::Arc};

/// The entries of one read while columns are computed: at most 4 MiB.
const ENTRIES_PER_READ: u64 = 256;

/// What searches and the indexer share.
pub(super) struct FilterIndex {
    encoder: RowEncoder,
    stripe_entry_count: u64,
    /// The leaf index at which the last incomplete stripe starts, and its rows so far.
    tail: Mutex<(u64, Arc<Columns>)>,
    /// The checksum seeds of postings, by the log size at their segment's end.
    segment_seeds: Mutex<BTreeMap<u64, u64>>,
    /// The first leaf index of each complete segment whose postings a lookup could not read.
    unindexed_segments: Mutex<BTreeSet<u64>>,
}

impl FilterIndex {
    pub fn new(key: [u8; 16], stripe_entry_count: u64) -> Self {
        Self {
            encoder: RowEncoder::new(key),
            stripe_entry_count,
            tail: Mutex::default(),
            segment_seeds: Mutex::default(),
            unindexed_segments: Mutex::default(),
        }
    }
}

impl Log {
    /// Durably overwrites the columns of the stripe of `position`, which hold some bits of a hash of
    /// its erased body (E5, E6). Its segment starts at `first_position`. The next read recomputes them.
    pub(super) fn erase_filter_columns(
        &self,
        first_position: Position,
        position: Position,
    ) -> io::Result<()> {
        let row_count = self.filters.stripe_entry_count;
        let (stripe_index, length) =
            ((position.0 - first_position.0) / row_count, columns::get_block_bytes(row_count));
        *self.filters.tail.lock() = Default::default();
        match self.disk.open_file(&format_file_name(COLUMNS_PREFIX, first_position)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|file| {
                file.write_at(stripe_index * length, &vec![0; length as usize])?;
                file.sync()
            }),
        }
    }
}

/// Reads the indexes of one segment, and recomputes missing columns. All ranges hold leaf indexes.
struct SegmentIndex<'a, 'b> {
    log: &'a Log,
    tree: &'a mut NodeReader<'b>,
    /// The served part of the segment.
    leaves: Range<u64>,
    is_complete: bool,
    columns_file: Option<Arc<dyn crate::DiskFile>>,
    /// The work so far, in the unit of [`SearchLimits::max_cost`].
    cost: usize,
}

impl<'a, 'b> SegmentIndex<'a, 'b> {
    /// Selects the segment of `leaf_index` in the log of `log_size`.
    fn open(
        log: &'a Log,
        tree: &'a mut NodeReader<'b>,
        leaf_index: u64,
        log_size: Position,
    ) -> io::Result<Self> {
        let (first, last) = log.segments.find_bounds(Position(leaf_index + 1))?;
        let (leaves, is_complete) = (first.0 - 1..last.min(log_size).0, last <= log_size);
        Ok(Self { log, tree, leaves, is_complete, columns_file: None, cost: 0 })
    }

    fn format_name(&self, prefix: &str) -> String {
        format_file_name(prefix, Position(self.leaves.start + 1))
    }

    /// Returns the served leaves of the segment's stripe `stripe_index`.
    fn get_stripe(&self, stripe_index: u64) -> Range<u64> {
        let start = self.leaves.start + stripe_index * self.log.filters.stripe_entry_count;
        start..self.leaves.end.min(start + self.log.filters.stripe_entry_count)
    }

    fn find_stripe_index(&self, leaf_index: u64) -> u64 {
        (leaf_index - self.leaves.start) / self.log.filters.stripe_entry_count
    }

    fn read_seed(&mut self, leaves: Range<u64>) -> LogResult<u64> {
        let root: Digest = self.tree.read_subtree_hash(leaves)?;
        Ok(self.log.filters.encoder.hash_bytes(&root.0))
    }

    fn read_postings_seed(&mut self) -> LogResult<u64> {
        let seeds = &self.log.filters.segment_seeds;
        if let Some(seed) = seeds.lock().get(&self.leaves.end) {
            return Ok(*seed);
        }
        let seed = self.read_seed(0..self.leaves.end)?;
        seeds.lock().insert(self.leaves.end, seed);
        Ok(seed)
    }

    fn needs_postings(&self) -> bool {
        self.is_complete && self.find_stripe_index(self.leaves.end) <= postings::MAX_STRIPE_COUNT
    }

    fn open_postings(&self) -> Option<PostingsFile> {
        let name = self.needs_postings().then(|| self.format_name(POSTINGS_PREFIX))?;
        let file = self.log.disk.open_file_read_only(&name).ok()?;
        Some(PostingsFile { file, entry_count: self.leaves.end - self.leaves.start })
    }

    /// Returns the ascending stripes that may hold `term`, or `None` if the segment has no postings.
    /// `file` is the result of [`Self::open_postings`].
    fn find_stripes(
        &mut self,
        file: Option<&PostingsFile>,
        term: u32,
    ) -> LogResult<Option<Vec<u64>>> {
        if !self.needs_postings() {
            return Ok(None);
        }
        self.cost += search::POSTINGS_COST;
        let seed = self.read_postings_seed()?;
        let stripes = file.and_then(|it| it.read_stripes(seed, term));
        if stripes.is_none() {
            self.log.filters.unindexed_segments.lock().insert(self.leaves.start);
        }
        Ok(stripes)
    }

    fn write_postings(&mut self, builder: postings::PostingsBuilder) -> LogResult<()> {
        let bytes = builder.encode(self.leaves.end - self.leaves.start, self.read_postings_seed()?);
        let file = self.log.disk.create_file(&self.format_name(POSTINGS_PREFIX))?;
        file.write_at(0, &bytes)?;
        self.log.filters.unindexed_segments.lock().remove(&self.leaves.start);
        Ok(())
    }

    fn open_columns(&mut self) -> Option<&dyn crate::DiskFile> {
        if self.columns_file.is_none() {
            let name = self.format_name(COLUMNS_PREFIX);
            self.columns_file = self.log.disk.open_file_read_only(&name).ok();
        }
        self.columns_file.as_deref()
    }

    /// Announces the reads of [`Self::read_columns`].
    fn prefetch_columns(&mut self, stripe_index: u64, selected: &[Column]) {
        let row_count = self.log.filters.stripe_entry_count;
        let offset = stripe_index * columns::get_block_bytes(row_count);
        if let Some(file) = self.open_columns() {
            let ranges = columns::iter_ranges(offset, row_count, selected);
            ranges.for_each(|(_, range)| file.prefetch_range(range));
        }
    }

    /// Returns at least the `selected` columns of a stripe.
    fn read_columns(&mut self, stripe_index: u64, selected: &[Column]) -> LogResult<Arc<Columns>> {
        let (stripe, row_count) =
            (self.get_stripe(stripe_index), self.log.filters.stripe_entry_count);
        if stripe.end - stripe.start < row_count {
            return self.extend_tail(stripe);
        }
        let (seed, name) = (self.read_seed(stripe.clone())?, self.format_name(COLUMNS_PREFIX));
        let offset = stripe_index * columns::get_block_bytes(row_count);
        let file = self.open_columns();
        if let Some(columns) =
            file.and_then(|it| Columns::read(it, offset, row_count, seed, selected))
        {
            self.cost += search::compute_read_cost(columns.count_bytes());
            return Ok(columns.into());
        }
        let mut columns = Columns::default();
        self.append_rows(&mut columns, stripe)?;
        let result = open_or_create_file(&*self.log.disk, &name)
            .and_then(|file| file.write_at(offset, &columns.encode(seed)));
        if let Err(error) = result {
            tracing::debug!(name, %error, "cannot write the columns of a stripe");
        }
        Ok(columns.into())
    }

    /// Returns the rows of the incomplete `stripe`, which all live readers share.
    fn extend_tail(&mut self, stripe: Range<u64>) -> LogResult<Arc<Columns>> {
        let (start, columns) = self.log.filters.tail.lock().clone();
        let mut columns = if start == stripe.start { columns } else { Arc::default() };
        let missing_leaves = stripe.start + columns.get_row_count()..stripe.end;
        if !missing_leaves.is_empty() {
            self.append_rows(Arc::make_mut(&mut columns), missing_leaves)?;
            *self.log.filters.tail.lock() = (stripe.start, columns.clone());
        }
        Ok(columns)
    }

    fn append_rows(&mut self, columns: &mut Columns, leaves: Range<u64>) -> LogResult<()> {
        let (segments, encoder) = (&self.log.segments, &self.log.filters.encoder);
        for start in leaves.clone().step_by(ENTRIES_PER_READ as usize) {
            let positions =
                Position(start + 1)..=Position(leaves.end.min(start + ENTRIES_PER_READ));
            let (bytes, _) = segments.read_encoded_entries(positions, usize::MAX)?;
            self.cost += search::compute_read_cost(bytes.len());
            encoder.append_rows(columns, &bytes)?;
        }
        Ok(())
    }
}
