//! The segments before the first stored position, while they are filled and after they are gone (N2).

use super::{
    ENTRIES_PREFIX, MAX_VISITED_BYTES, RunCollector, Segment, SegmentSet, format_file_name,
};
use crate::DirectoryStore;
use rampart_core::ledger::sealing::ShardStore;
use rampart_types::{Digest, Entry, Position};
use std::{io, ops::RangeInclusive, sync::Arc};

impl SegmentSet {
    /// Forgets all segments. The next one starts at `first_position`.
    pub fn restart_at(&self, first_position: Position) {
        *self.first_positions.write() = vec![first_position];
        self.damaged_ranges.lock().clear();
    }

    /// Adds the segment that ends before the first stored position.
    pub fn prepend_segment(&self, first_position: Position) {
        self.first_positions.write().insert(0, first_position);
    }

    /// Forgets the segments before `first_position`, which must start one.
    pub fn remove_prefix(&self, first_position: Position) {
        self.first_positions.write().retain(|position| *position >= first_position);
    }

    /// Like [`Self::open_segment`], but creates no segment.
    pub fn open_existing_segment(
        &self,
        first_position: Position,
    ) -> io::Result<Option<Arc<Segment>>> {
        match self.disk.open_file_read_only(&format_file_name(ENTRIES_PREFIX, first_position)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            result => result.and_then(|_| self.open_segment(first_position)).map(Some),
        }
    }

    /// Returns the entries of `positions` in `segment`, which need not be part of the log. Stops before
    /// a missing one, or after the one that reaches `max_bytes`.
    pub fn read_old_entries(
        &self,
        segment: &Segment,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> io::Result<Vec<Entry>> {
        let (first, last) = positions.into_inner();
        let mut collector = RunCollector::new(first, max_bytes);
        collector.read_segment(segment, last)?;
        let run =
            collector.runs.into_iter().find(|run| run.first_position == first).unwrap_or_default();
        self.decode_entries(first, run.bytes.into())
    }

    /// Visits all entries of `positions` in `segment` in chunks.
    pub fn visit_old_entries(
        &self,
        segment: &Segment,
        positions: RangeInclusive<Position>,
        mut visit: impl FnMut(&[Entry]),
    ) -> io::Result<()> {
        let (mut position, last) = positions.into_inner();
        while position <= last {
            let entries = self.read_old_entries(segment, position..=last, MAX_VISITED_BYTES)?;
            if entries.is_empty() {
                return Err(io::Error::other(format!(
                    "the entry at position {position} is corrupt on disk"
                )));
            }
            visit(&entries);
            position = position + entries.len() as u64;
        }
        Ok(())
    }

    /// Returns the root of the stripe with `position` from its sealed table, if that is intact.
    pub fn read_sealed_root(&self, position: Position) -> io::Result<Option<Digest>> {
        let directory = Arc::new(DirectoryStore(self.disk.clone()));
        let store = ShardStore { shards: directory.clone(), tables: directory };
        let seal = self.seals.find_seal(position);
        let Some(stored) = seal.map(|it| store.read_sealed_table(&it)).transpose()?.flatten()
        else {
            self.seals.request_table_check();
            return Ok(None);
        };
        let index = (position.0 - stored.seal.first_position.0) / self.stripe_entry_count;
        Ok(Some(stored.table.rows[index as usize].subtree_root))
    }
}
