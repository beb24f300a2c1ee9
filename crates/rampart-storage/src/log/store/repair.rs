//! Finds missing entries, and stores the copies of peers once they are verified (G6).

use super::LogStore;
use crate::error::{LogResult, ignore_corruption};
use crate::segment::{Neighbour, RunCollector, Segment};
use rampart_core::ledger::{EntryRun, StoreError};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{CertifiedState, Day, Digest, Entry, Position};
use std::collections::{BTreeMap, BTreeSet};
use std::{io, ops::RangeInclusive, sync::Arc};

/// The entry bytes that a search for missing positions holds at once.
const MAX_SEARCHED_BYTES: usize = 1 << 20;
/// The limit on the result of [`LogStore::list_missing_positions`].
const MAX_MISSING_COUNT: usize = 1 << 18;
/// The positions at each end of a gap whose records are salvaged.
const MAX_SALVAGED_COUNT: u64 = 1 << 12;

impl LogStore {
    /// Durably stores unverified `entries`, which ascend, and `states` beyond the head. The log takes
    /// them once it has filled the gaps before them, and if their root is correct.
    pub fn import_records(
        &mut self,
        entries: &[Entry],
        states: &[CertifiedState],
    ) -> Result<(), StoreError> {
        self.log.clone().guard_write(|| {
            let (log_size, mut segments) = (self.tip.get_log_size(), Vec::new());
            let entries = &entries[entries.partition_point(|entry| entry.position <= log_size)..];
            if let Some((first, last)) = entries.first().zip(entries.last()) {
                let mut segment = self.detached.select_segment(first.position)?;
                // The boundaries behind a gap are unknown, so the log later copies these records.
                if segment.get_file_length() >= self.max_segment_bytes
                    && first.position > self.detached.get_last_position(&segment)
                {
                    segment = self.log.segments.open_segment(first.position)?;
                }
                let leaf_hashes = Entry::compute_leaf_hashes(entries);
                segment.append_records(entries, &leaf_hashes, None, last.position)?;
                self.detached.add_position(&segment, last.position);
                segments.push(segment);
            }
            for state in states {
                let checkpoint = &state.certificate.checkpoint;
                if checkpoint.log_size >= log_size
                    && checkpoint.commit_index > self.tip.get_commit_index()
                {
                    let segment = self.select_segment(checkpoint.log_size.max(Position(1)))?;
                    segment.append_records(&[], &[], Some(state), log_size)?;
                    self.detached.add_position(&segment, checkpoint.log_size);
                    segments.push(segment);
                }
            }
            segments.dedup_by_key(|segment| segment.get_first_position());
            Ok(segments.iter().try_for_each(|segment| self.syncer.sync_segment(segment))?)
        })
    }

    /// Durably stores the ascending `entries` beyond the head, which no checksum has covered. They
    /// stay missing, and only supply candidates to a repair.
    pub fn import_unconfirmed_entries(&mut self, entries: &[Entry]) -> Result<(), StoreError> {
        self.log.clone().guard_write(|| {
            let mut groups = BTreeMap::<_, Vec<_>>::new();
            let positions = self.tip.get_log_size() + 1..=self.detached.get_stored_size();
            for entry in entries.iter().filter(|entry| positions.contains(&entry.position)) {
                let first_position = self.select_segment(entry.position)?.get_first_position();
                groups.entry(first_position).or_default().push(entry.clone());
            }
            for (first_position, entries) in groups {
                let segment = self.log.segments.open_segment(first_position)?;
                segment.append_unconfirmed_entries(&entries)?;
                self.syncer.sync_segment(&segment)?;
                segment.flush_tables()?;
            }
            Ok(self.log.disk.sync_directory()?)
        })
    }

    /// Returns the intact entries of `positions`, in the log and beyond it.
    pub(super) fn read_runs(
        &self,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> LogResult<Vec<EntryRun>> {
        let (first, last) = positions.into_inner();
        let first = first.max(self.log.segments.get_first_position());
        let mut collector = RunCollector::new(first, max_bytes);
        self.log.segments.read_intact_runs(&mut collector, last.min(self.tip.get_log_size()))?;
        self.detached.read_runs(&mut collector, last)?;
        Ok(collector.runs)
    }

    pub(super) fn list_missing_positions(
        &self,
        positions: RangeInclusive<Position>,
    ) -> LogResult<Vec<Position>> {
        let ((mut next, last), segments) = (positions.into_inner(), &self.log.segments);
        if next <= self.tip.get_log_size() {
            // Entries with a fingerprint need no other entry of their stripe.
            let stripe = segments.get_stripe(next, self.tip.get_log_size());
            let mut ranges = segments.list_damaged_ranges().into_iter();
            let range = ranges.find(|range| stripe.contains(range.start()));
            let range =
                range.map(|it| next.min(*it.start())..=last.min(*stripe.end()).max(*it.end()));
            return Ok(segments.verify_stripe(range.unwrap_or(stripe))?);
        }
        let mut gaps = Vec::new();
        while let runs @ [_, ..] = &self.read_runs(next..=last, MAX_SEARCHED_BYTES)?[..] {
            for run in runs {
                gaps.push(next.0..run.first_position.0);
                next = run.first_position + run.entry_count;
            }
        }
        let positions = gaps.into_iter().flatten().chain(next.0..=last.0);
        Ok(positions.take(MAX_MISSING_COUNT).map(Position).collect())
    }

    /// Stores those of `candidates` that have their stored fingerprints, or all if they complete
    /// their stripe or block to its certified root. Returns the stored positions.
    pub(super) fn store_verified_entries(
        &mut self,
        candidates: &[Entry],
    ) -> LogResult<Vec<Position>> {
        let leaf_hashes = Entry::compute_leaf_hashes(candidates);
        let mut matches = Vec::new();
        for (entry, leaf_hash) in candidates.iter().zip(&leaf_hashes) {
            let segment = self.select_segment(entry.position)?;
            matches.push((segment.has_fingerprint(entry.position, leaf_hash)?, segment));
        }
        let are_all_verified = matches.iter().all(|(is_match, _)| *is_match)
            || self.has_certified_root(candidates, &leaf_hashes)?;
        let mut writes = BTreeMap::<_, (Arc<Segment>, Vec<Entry>, Vec<Digest>)>::new();
        for (index, (is_match, segment)) in matches.into_iter().enumerate() {
            if is_match || are_all_verified {
                let (_, entries, hashes) = (writes.entry(segment.get_first_position()))
                    .or_insert((segment, Vec::new(), Vec::new()));
                entries.push(candidates[index].clone());
                hashes.push(leaf_hashes[index]);
            }
        }
        let (log_size, mut stored_positions) = (self.tip.get_log_size(), Vec::new());
        for (segment, entries, hashes) in writes.values() {
            let append = |it: &_| segment.append_records(it, hashes, None, Position(u64::MAX));
            self.log.withheld.write_without_erased_bodies(entries, append)?;
            self.log.withheld.increment_revision();
            self.syncer.sync_segment(segment)?;
            stored_positions.extend(entries.iter().map(|entry| entry.position));
            let (first, last) = (entries[0].position, entries[entries.len() - 1].position);
            if last > log_size {
                self.detached.add_position(segment, last);
            } else {
                self.list_missing_positions(first..=last)?;
                self.log.flush_queue.wake_maintenance();
            }
        }
        Ok(stored_positions)
    }

    /// Makes the records of `positions` and their rows in the offset tables durable. After a power
    /// loss a row could otherwise name the earlier record of a stub, which is intact too.
    pub(super) fn sync_locations(&self, positions: &[Position]) -> LogResult<()> {
        let segments = &self.log.segments;
        // A pruned position has no bounds.
        let bounds = positions.iter().filter_map(|position| segments.find_bounds(*position).ok());
        for (first_position, _) in BTreeSet::from_iter(bounds) {
            let segment = segments.open_segment(first_position)?;
            self.syncer.sync_segment(&segment)?;
            segment.sync_offsets()?;
        }
        Ok(())
    }

    /// See [`rampart_core::ledger::LedgerStore::salvage_entries`]. It follows the records from the
    /// start of `gap`, and then from its end.
    pub(super) fn salvage_gap(&self, gap: RangeInclusive<Position>) -> LogResult<Vec<Vec<Entry>>> {
        let first = self.log.segments.get_first_position().max(*gap.start());
        let last = self.tip.get_log_size().max(self.detached.get_stored_size()).min(*gap.end());
        let mut found = BTreeMap::<_, Vec<Entry>>::new();
        for is_forward in [true, false].into_iter().filter(|_| first <= last) {
            let outer_position = if is_forward { first - 1 } else { last + 1 };
            let run = self.read_runs(outer_position..=outer_position, 1)?.pop();
            let entries =
                run.map(|it| self.log.segments.decode_entries(outer_position, it.bytes.into()));
            let (mut adjacent, mut offset) =
                (entries.transpose()?.and_then(|mut it| it.pop()), None);
            for index in 0..(last.0 - first.0 + 1).min(MAX_SALVAGED_COUNT) {
                let (position, neighbour) = match is_forward {
                    true => (first + index, Neighbour::Previous(offset)),
                    false => (last - index, Neighbour::Next(offset)),
                };
                if found.contains_key(&position) {
                    break;
                }
                let compute_day = |is_day_end: bool| match (&adjacent, is_forward) {
                    (None, _) => (position == Position(1)).then_some(Day(0)),
                    (Some(it), true) => {
                        it.day.0.checked_add(it.get_event().is_none().into()).map(Day)
                    }
                    (Some(it), false) => it.day.0.checked_sub(is_day_end.into()).map(Day),
                };
                let segment = self.select_segment(position)?;
                let record = segment.salvage_record(
                    &self.federation_id,
                    position,
                    neighbour,
                    compute_day,
                )?;
                offset = record.as_ref().map(|it| match is_forward {
                    true => it.offsets.end,
                    false => it.offsets.start,
                });
                let candidates = record.map(|it| it.candidates).unwrap_or_default();
                adjacent = candidates.first().cloned();
                found.extend(adjacent.is_some().then_some((position, candidates)));
            }
        }
        Ok(found.into_values().collect())
    }

    fn select_segment(&self, position: Position) -> io::Result<Arc<Segment>> {
        match position <= self.tip.get_log_size() {
            true => Ok(self.log.segments.find_segment(position)?.0),
            false => self.detached.select_segment(position),
        }
    }

    /// Returns whether `candidates` and the intact entries form their stripe, or the next block.
    fn has_certified_root(&self, candidates: &[Entry], leaf_hashes: &[Digest]) -> LogResult<bool> {
        let (position, log_size) = (candidates[0].position, self.tip.get_log_size());
        if position > log_size {
            let state = self.detached.find_state(&self.tip, Position(u64::MAX), true)?;
            let Some(state) = state else { return Ok(false) };
            let positions = log_size + 1..=state.certificate.checkpoint.log_size;
            let leaf_hashes = self.complete_leaves(positions, candidates, leaf_hashes)?;
            return Ok(leaf_hashes.is_some_and(|it| self.tip.extend_to(&it, &state).is_some()));
        }
        let stripe = self.log.segments.get_stripe(position, log_size);
        let leaves = stripe.start().0 - 1..stripe.end().0;
        let Some(leaf_hashes) = self.complete_leaves(stripe.clone(), candidates, leaf_hashes)?
        else {
            // The root needs every entry, also those beyond the recorded range.
            self.log.segments.verify_stripe(stripe)?;
            return Ok(false);
        };
        let root = self.log.read_tree(&self.tip, |tree| tree.read_subtree_hash(leaves));
        let Some(root) = ignore_corruption(root.map_err(Into::into))? else {
            tracing::error!(%position, "an entry and its Merkle nodes are corrupt; restart the server");
            self.log.invalidate_manifest()?;
            return Ok(false);
        };
        let mut frontier = MerkleFrontier::default();
        frontier.extend(&leaf_hashes);
        Ok(frontier.compute_root() == root)
    }

    /// Returns the leaf hashes of `positions`, unless an entry is missing or a candidate is outside.
    fn complete_leaves(
        &self,
        positions: RangeInclusive<Position>,
        candidates: &[Entry],
        candidate_hashes: &[Digest],
    ) -> LogResult<Option<Vec<Digest>>> {
        let mut leaf_hashes = BTreeMap::new();
        for run in self.read_runs(positions.clone(), usize::MAX)? {
            let entries = self.log.segments.decode_entries(run.first_position, run.bytes.into())?;
            leaf_hashes.extend((run.first_position.0..).zip(Entry::compute_leaf_hashes(&entries)));
        }
        leaf_hashes.extend(candidates.iter().map(|entry| &entry.position.0).zip(candidate_hashes));
        let is_complete = leaf_hashes.keys().copied().eq(positions.start().0..=positions.end().0);
        Ok(is_complete.then(|| leaf_hashes.into_values().collect()))
    }
}
