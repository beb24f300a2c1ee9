//! Downloads consecutive chunks from several peers at once and verifies them in order.

use super::bodies::ChunkCompletion;
use super::chunk::{DecodedChunk, VerifiedCertificates};
use super::{ChunkJob, ChunkResult, EntryReply, Sources};
use crate::Timestamp;
use crate::ledger::effects::Effects;
use crate::ledger::job::Work;
use crate::ledger::log::Log;
use crate::ledger::{CertifiedBlock, LedgerConfig};
use crate::protocol::{DataRequest, MAX_CHUNK_BYTES, PositionRange};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{CertifiedState, Digest, Entry, MAX_EVENT_BYTES, Position, ServerIndex};
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::vec;

/// A request is hedged once the later chunks that have arrived exceed the missing ones by this many.
const HEDGING_MARGIN: usize = 8;
/// No further range is requested while this many chunks wait for their jobs.
const MAX_DECODING_COUNT: usize = 64;
/// The chunks that one signature check covers at most: about a window of requests.
const MAX_UNPROVEN_COUNT: usize = 24;
/// The limit on the chunks that ask peers for withheld bodies at once.
const MAX_INCOMPLETE_COUNT: usize = 4;
/// The unreached targets of a download without a backlog. A follower gets this many in a second.
const MAX_TIMELY_TARGET_COUNT: usize = 4;

enum Stage {
    Requested,
    Decoding,
    Decoded { sender: ServerIndex, chunk: Box<DecodedChunk> },
}

/// A range that takes up part of the download window.
struct Slot {
    last: Position,
    /// The expected size of the chunk.
    byte_count: usize,
    is_hedged: bool,
    stage: Stage,
}

/// The entries of a verified chunk that are in no block yet.
struct VerifiedChunk {
    entries: vec::IntoIter<Entry>,
    leaf_hashes: vec::IntoIter<Digest>,
    /// Is set while the chunk lacks bodies that other peers may have.
    completion: Option<ChunkCompletion>,
    byte_count: usize,
}

/// Every position after the frontier, up to `end`, is in exactly one of `slots` and `gaps`.
pub(super) struct Download {
    chunk_bytes: usize,
    window_bytes: usize,
    /// `None` until a chunk is verified.
    mean_entry_bytes: Option<usize>,
    /// The frontier after the last verified entry.
    frontier: MerkleFrontier,
    end: Position,
    /// The values that `end` has had, above the verified entries.
    target_sizes: BTreeSet<Position>,
    /// The end of the last chunks whose common proof has failed.
    suspect_end: Position,
    /// By first position.
    slots: BTreeMap<Position, Slot>,
    /// The first and last positions of the ranges that are not requested yet.
    gaps: BTreeMap<Position, Position>,
    /// Verified entries that wait for a certified state at which a block can end.
    verified_chunks: VecDeque<VerifiedChunk>,
}

impl Download {
    /// Starts after the log of `frontier`.
    pub fn new(
        config: &LedgerConfig,
        frontier: MerkleFrontier,
        mean_entry_bytes: Option<usize>,
    ) -> Self {
        Self {
            chunk_bytes: config.chunk_bytes.clamp(1, MAX_CHUNK_BYTES),
            window_bytes: config.download_window_bytes,
            mean_entry_bytes,
            end: Position(frontier.get_size()),
            frontier,
            target_sizes: BTreeSet::new(),
            suspect_end: Position(0),
            slots: BTreeMap::new(),
            gaps: BTreeMap::new(),
            verified_chunks: VecDeque::new(),
        }
    }

    pub fn get_mean_entry_bytes(&self) -> Option<usize> {
        self.mean_entry_bytes
    }

    pub fn get_end(&self) -> Position {
        self.end
    }

    pub fn get_verified_size(&self) -> Position {
        Position(self.frontier.get_size())
    }

    /// Returns the position up to which the verified entries can be stored.
    pub fn get_complete_size(&self) -> Position {
        let chunk = self.verified_chunks.iter().find(|chunk| chunk.completion.is_some());
        chunk.map_or(self.get_verified_size(), |chunk| chunk.entries.as_slice()[0].position - 1)
    }

    pub fn handle_entry_reply(
        &mut self,
        reply: &EntryReply,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let completions = self.verified_chunks.iter_mut().filter_map(|it| it.completion.as_mut());
        completions.for_each(|completion| completion.handle_reply(reply, sources, effects));
    }

    /// Inserts the withheld bodies that have arrived, and asks for the others.
    pub fn complete_chunks(&mut self, sources: &mut Sources, effects: &mut Effects) {
        let mut incomplete_count = 0;
        for chunk in &mut self.verified_chunks {
            chunk.completion.take_if(|completion| {
                chunk.byte_count += completion.insert_bodies(chunk.entries.as_mut_slice(), sources);
                incomplete_count < MAX_INCOMPLETE_COUNT && completion.poll(sources, effects)
            });
            incomplete_count += usize::from(chunk.completion.is_some());
        }
    }

    /// Returns the last position that is requested or verified.
    pub fn get_requested_size(&self) -> Position {
        self.slots.last_key_value().map_or(self.get_verified_size(), |(_, slot)| slot.last)
    }

    /// Returns whether the window or the link limits the download, and not the arrival of targets.
    pub fn has_backlog(&self) -> bool {
        !self.gaps.is_empty() || self.target_sizes.len() > MAX_TIMELY_TARGET_COUNT
    }

    /// Continues up to `end`, which must be a certified log size.
    pub fn extend_to(&mut self, end: Position) {
        if end > self.end {
            let last_gap = self.gaps.last_key_value().filter(|(_, last)| **last == self.end);
            self.gaps.insert(last_gap.map_or(self.end + 1, |(first, _)| *first), end);
            self.end = end;
            self.target_sizes.insert(end);
        }
    }

    /// Requests the missing chunks, and further ranges while the window has space.
    pub fn request_chunks(&mut self, sources: &mut Sources, now: Timestamp) {
        let is_missing = |slot: &Slot| matches!(slot.stage, Stage::Requested);
        let missing_count = self.slots.values().filter(|slot| is_missing(slot)).count();
        let (mut used_bytes, mut later_chunk_count) = (self.count_verified_bytes(), 0);
        for (&first, slot) in self.slots.iter_mut().rev() {
            used_bytes += slot.byte_count;
            if !is_missing(slot) {
                later_chunk_count += 1;
                continue;
            }
            let request = DataRequest::Entries(PositionRange { first, last: slot.last });
            sources.request_data(request);
            // The link works and the source is slow, and nothing behind its chunk can be stored.
            if later_chunk_count >= missing_count + HEDGING_MARGIN
                && !std::mem::replace(&mut slot.is_hedged, true)
            {
                sources.hedge_request(request, now);
            }
        }
        let byte_count = sources.compute_chunk_bytes();
        let decoding_count =
            self.slots.values().filter(|it| matches!(it.stage, Stage::Decoding)).count();
        while let Some((&first, &gap_last)) = self.gaps.first_key_value() {
            used_bytes += byte_count;
            let has_space = used_bytes <= self.window_bytes
                && sources.count_free_requests() > 0
                && decoding_count < MAX_DECODING_COUNT;
            // The next chunk is always requested, because nothing can be stored without it.
            if !has_space && first != self.get_verified_size() + 1 {
                break;
            }
            // Assuming the largest entries keeps the first replies within the window.
            let entry_bytes = self.mean_entry_bytes.unwrap_or(MAX_EVENT_BYTES);
            let last = gap_last.min(first + ((byte_count / entry_bytes).max(1) as u64 - 1));
            sources.request_data(DataRequest::Entries(PositionRange { first, last }));
            self.slots.insert(
                first,
                Slot { last, byte_count, is_hedged: false, stage: Stage::Requested },
            );
            self.gaps.pop_first();
            if last < gap_last {
                self.gaps.insert(last + 1, gap_last);
            }
        }
    }

    /// Starts the job for a solicited chunk.
    pub fn start_job(&mut self, job: ChunkJob, effects: &mut Effects) {
        let range = job.range;
        if let Some(slot) = self.slots.get_mut(&range.first)
            && slot.last == range.last
            && matches!(slot.stage, Stage::Requested)
        {
            slot.stage = Stage::Decoding;
            effects.start_job(Work::Chunk(job));
        }
    }

    pub fn handle_result(
        &mut self,
        result: ChunkResult,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let ChunkResult { sender, range, result } = result;
        let is_window_full = self.count_verified_bytes() + self.chunk_bytes > self.window_bytes;
        let slot = self.slots.get_mut(&range.first).filter(|slot| slot.last == range.last);
        let Some(slot) = slot else { return };
        let Stage::Decoding = slot.stage else { return };
        let chunk = match result {
            Ok(chunk) => chunk,
            Err(error) => {
                slot.stage = Stage::Requested;
                return sources.exclude_peer(sender, &error, effects);
            }
        };
        slot.last = range.first + (chunk.entries.len() as u64 - 1);
        if slot.last < range.last {
            self.gaps.insert(slot.last + 1, range.last);
        }
        // A full window means that recent sources sent only distant states. Changing the source
        // reaches an honest one, whose state is near, before much more memory is used.
        if is_window_full || (slot.last < range.last && chunk.byte_count < MAX_CHUNK_BYTES) {
            sources.record_failure(sender);
        }
        slot.stage = Stage::Decoded { sender, chunk };
    }

    /// Returns the first position of the chunk whose proof is checked next, if it and all earlier
    /// chunks are decoded. A root commits to all earlier entries, so deferred certificates are
    /// skipped up to the next of `target_sizes`, at which a chunk probably repeats a verified one.
    fn find_proving_chunk(&self) -> Option<Position> {
        let (mut first, mut chunk_count) = (self.get_verified_size() + 1, 0);
        loop {
            let Slot { last, stage: Stage::Decoded { chunk, .. }, .. } = self.slots.get(&first)?
            else {
                return None;
            };
            chunk_count += 1;
            if chunk.has_verified_state
                || self.target_sizes.range(first..=*last).next().is_some()
                || first <= self.suspect_end
                || chunk_count == MAX_UNPROVEN_COUNT
                // Requests are for single entries until a chunk is verified.
                || self.mean_entry_bytes.is_none()
                || !self.slots.contains_key(&(*last + 1))
            {
                return Some(first);
            }
            first = *last + 1;
        }
    }

    /// Verifies the next decoded chunks, and returns the certified state that the last one carries.
    ///
    /// All earlier entries are verified, so a failed proof of a single chunk identifies its sender.
    /// After a failed proof of several, they are verified one by one.
    pub fn verify_next_chunks(
        &mut self,
        log: &Log,
        certificates: &VerifiedCertificates,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Option<CertifiedState> {
        // The next chunk is always requested, so only this keeps a wait for bodies within the window.
        if self.get_complete_size() < self.get_verified_size()
            && self.count_verified_bytes() > self.window_bytes
        {
            return None;
        }
        let start = self.get_verified_size() + 1;
        let first = self.find_proving_chunk()?;
        let mut frontier = self.frontier.clone();
        for (_, slot) in self.slots.range(..first) {
            if let Stage::Decoded { chunk, .. } = &slot.stage {
                chunk.extend_frontier(&mut frontier);
            }
        }
        let slot = self.slots.get_mut(&first)?;
        let Stage::Decoded { sender, chunk } = &mut slot.stage else { return None };
        let result = chunk.verify_after(&frontier);
        if result.is_err() && first > start {
            self.suspect_end = slot.last;
            return self.verify_next_chunks(log, certificates, sources, effects);
        }
        let result = result.and_then(|frontier| match chunk.has_verified_state {
            true => Ok(frontier),
            false => certificates.verify_state(&mut chunk.state).map(|()| frontier),
        });
        match result {
            Ok(frontier) => self.frontier = frontier,
            Err(error) => {
                sources.exclude_peer(*sender, &error, effects);
                slot.stage = Stage::Requested;
                return None;
            }
        }
        self.target_sizes = self.target_sizes.split_off(&(self.get_verified_size() + 1));
        let later_slots = self.slots.split_off(&(first + 1));
        let mut last_state = None;
        for slot in std::mem::replace(&mut self.slots, later_slots).into_values() {
            let Stage::Decoded { sender, chunk } = slot.stage else { continue };
            let DecodedChunk { entries, leaf_hashes, byte_count, state, orders, .. } = *chunk;
            effects.counters.downloaded_entry_count += entries.len() as u64;
            effects.counters.downloaded_bytes += byte_count as u64;
            let entry_bytes = byte_count.div_ceil(entries.len());
            self.mean_entry_bytes =
                Some(self.mean_entry_bytes.unwrap_or(entry_bytes).midpoint(entry_bytes));
            let completion = ChunkCompletion::start(log, (&entries, &orders), sender, sources);
            let (entries, leaf_hashes) = (entries.into_iter(), leaf_hashes.into_iter());
            self.verified_chunks.push_back(VerifiedChunk {
                entries,
                leaf_hashes,
                completion,
                byte_count,
            });
            last_state = Some(state);
        }
        last_state
    }

    /// Iterates over the verified entries that are in no block yet.
    pub fn iter_verified_entries(&self) -> impl Iterator<Item = &Entry> {
        self.verified_chunks.iter().flat_map(|chunk| chunk.entries.as_slice())
    }

    /// Removes the entries up to `state`, whose log size must be at most the complete size.
    pub fn take_block(&mut self, state: CertifiedState) -> CertifiedBlock {
        let log_size = state.certificate.checkpoint.log_size;
        let count_entries = |chunk: &VerifiedChunk| {
            chunk.entries.as_slice().partition_point(|entry| entry.position <= log_size)
        };
        let total_count = self.verified_chunks.iter().map(count_entries).sum();
        let (mut entries, mut leaf_hashes) =
            (Vec::with_capacity(total_count), Vec::with_capacity(total_count));
        for chunk in &mut self.verified_chunks {
            let entry_count = count_entries(chunk);
            entries.extend(chunk.entries.by_ref().take(entry_count));
            leaf_hashes.extend(chunk.leaf_hashes.by_ref().take(entry_count));
        }
        self.verified_chunks.retain(|chunk| chunk.entries.len() > 0);
        CertifiedBlock { entries, leaf_hashes, state }
    }

    fn count_verified_bytes(&self) -> usize {
        self.verified_chunks.iter().map(|chunk| chunk.byte_count).sum()
    }
}
