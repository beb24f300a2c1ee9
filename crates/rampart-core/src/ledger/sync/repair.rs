//! Replaces corrupt stored entries, and completes a damaged block, with copies from peers (R1).

use super::Sources;
use super::chunk::{ReplyError, decode_entries};
use super::copy_filter::{CopyFilter, Supplier};
use crate::ledger::effects::Effects;
use crate::ledger::log::{Log, LogHead, ignore_read_error};
use crate::ledger::{CertifiedBlock, FrameComparison, HaltReason, LedgerConfig, SalvagedEntries};
use crate::link::Backoff;
use crate::protocol::{DataRequest, Payload, PositionRange};
use crate::{Context, Timestamp};
use bytes::Bytes;
use rampart_types::{CertifiedState, CommitIndex, Entry, Position, ServerIndex, ServerSet};
use rand::{RngExt, SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The time for which neither the log nor its download advances before a damaged block is repaired.
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The first pause after an attempt whose entries were wrong.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// That pause grows to at most twice `RETRY_DELAY`, plus once for this many bytes of the attempt.
const BYTES_PER_RETRY_DELAY: usize = 8 << 10;
/// The number of consecutive copies without a usable entry, beyond which each causes a pause.
const MAX_UNPAUSED_COPY_COUNT: u32 = 40;
const USELESS_COPY_DELAY: Duration = Duration::from_secs(1);
/// The time without progress after which a repair yields to a range that has had at most one turn.
const FIRST_TURN_TIMEOUT: Duration = Duration::from_secs(3);
/// That timeout doubles with each further turn of the waiting range, up to this many turns.
const MAX_TURN_COUNT: u32 = 6;
/// The time for which a repair asks other peers before those that have replied.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(2);
/// The time without a new entry after which an attempt asks the suspected peers too.
const SUSPICION_DURATION: Duration = Duration::from_secs(4);
/// The time for which the other peers do not wait for the turn of an unresponsive one.
const UNRESPONSIVE_DURATION: Duration = Duration::from_secs(10);
/// The number of entries before a range that are recognized in a damaged copy.
const PRECEDING_ENTRY_COUNT: u64 = 256;

/// Entries that match the digest in a stored header.
struct KeptFrame {
    last_position: Position,
    bytes: Bytes,
    /// See [`FrameComparison::is_proven`].
    is_proven: bool,
}

/// The download of one range, which is a corrupt frame or a damaged block.
///
/// If every copy is damaged, each attempt joins random parts of different copies. It succeeds if
/// no part is corrupt. A failed attempt keeps the frames that match their stored headers.
#[derive(Default)]
struct RangeRepair {
    range: PositionRange,
    filter: CopyFilter,
    entries: Vec<Entry>,
    byte_count: usize,
    /// By first position. They are disjoint.
    kept_frames: BTreeMap<Position, KeptFrame>,
    /// Whether this attempt fetches the kept frames with an unproven header again.
    ignores_unproven_frames: bool,
    /// Whether the failed attempt has added a kept frame, so that the next one ignores none.
    has_new_frame: bool,
    /// Whether this attempt waits for intact copies, since the last one was wrong only in frames
    /// without a stored header. All of those must be right in one attempt.
    prefers_intact_copies: bool,
    /// The peers whose first damaged copy of the missing range was discarded for that reason.
    deferred_peers: ServerSet,
    /// The peers that this attempt leaves out, since one of them may have caused such an error.
    suspected_peers: ServerSet,
    /// When they are asked nevertheless, unless the attempt advances first.
    suspected_until: Timestamp,
    /// Whether a peer has sent a damaged copy, so that a wrong result shows no lie.
    has_damaged_copies: bool,
    /// Whether the own disk has had its chance to supply the next entries.
    is_own_copy_used: bool,
    /// The peers that have supplied nothing of the missing range since that chance.
    refusing_peers: ServerSet,
    /// The senders of a refusal or a damaged copy since this turn last added an entry.
    peers_without_intact_copy: ServerSet,
    /// The number of consecutive damaged copies that added no entry.
    useless_copy_count: u32,
    /// The senders of refusals and of short or wrong replies, which are not asked before `avoided_until`.
    avoided_peers: ServerSet,
    avoided_until: Timestamp,
    backoff: Backoff,
    paused_until: Timestamp,
    /// The highest length of `entries` in any attempt, and when it was reached.
    progress: (usize, Timestamp),
}

impl RangeRepair {
    /// Returns the first kept frame from `position` on that this attempt uses, and its first position.
    fn find_kept_frame(&self, position: Position) -> Option<(&Position, &KeptFrame)> {
        let mut frames = self.kept_frames.range(position..);
        frames.find(|(_, frame)| frame.is_proven || !self.ignores_unproven_frames)
    }

    /// Returns the next positions of the attempt, which end before the next kept frame.
    fn get_missing_range(&self) -> PositionRange {
        let first = self.range.first + self.entries.len() as u64;
        let next_frame = self.find_kept_frame(first + 1);
        PositionRange { first, last: next_frame.map_or(self.range.last, |(start, _)| *start - 1) }
    }

    /// Prepares the filter at the first call. A repair from intact copies avoids that read.
    fn expect_damaged_copies(&mut self, context: &Context, log: &Log) {
        if !std::mem::replace(&mut self.has_damaged_copies, true) {
            let entries = read_preceding_entries(context, log, self.range.first);
            self.filter.set_preceding_entries(&entries);
        }
    }

    /// Ends the turn of `sender`, which counts as refusing until an entry is added.
    fn record_answer(&mut self, sender: ServerIndex, now: Timestamp) {
        self.avoided_peers.insert(sender);
        self.refusing_peers.insert(sender);
        self.avoided_until = now + AVOIDANCE_DURATION;
    }

    /// Keeps the correct frames among the `entries` of a failed attempt.
    fn keep_frames(&mut self, entries: &[Entry], comparisons: &[FrameComparison], now: Timestamp) {
        let mut has_new_frame = false;
        for FrameComparison { positions, is_proven, .. } in
            comparisons.iter().filter(|it| it.is_equal)
        {
            let (first, last) = positions.clone().into_inner();
            let previous_frame = self.kept_frames.range(..=last).next_back();
            if previous_frame.is_none_or(|(_, frame)| frame.last_position < first) {
                // A copy, because the entries would keep their whole replies in memory.
                let get_index = |position: Position| (position.0 - self.range.first.0) as usize;
                let bytes = encode_entries(&entries[get_index(first)..=get_index(last)]);
                let frame = KeptFrame { last_position: last, bytes, is_proven: *is_proven };
                self.kept_frames.insert(first, frame);
                has_new_frame = true;
            }
        }
        let kept_count: u64 =
            self.kept_frames.iter().map(|(first, it)| it.last_position.0 + 1 - first.0).sum();
        if kept_count == self.range.get_entry_count() && !self.ignores_unproven_frames {
            // The root is wrong nevertheless, so a header belongs to another log.
            self.kept_frames.clear();
        } else if has_new_frame {
            (self.backoff, self.paused_until) = (Backoff::default(), now + RETRY_DELAY);
            (self.progress.1, self.has_new_frame) = (now, true);
        }
    }

    fn add_entries(
        &mut self,
        context: &Context,
        supplier: Supplier,
        SalvagedEntries { bytes, is_intact }: SalvagedEntries,
        random: &mut ChaCha8Rng,
        now: Timestamp,
    ) -> Result<(), ReplyError> {
        let (range, mut byte_count) = (self.get_missing_range(), bytes.len());
        let decode = |range, bytes| decode_entries(&context.federation.id, range, &Payload(bytes));
        let entries = if is_intact {
            let entries = decode(range, bytes)?;
            self.filter.record_nested_entries(supplier, &entries);
            entries
        } else {
            let last = range.last + byte_count as u64;
            let mut entries = decode(PositionRange { last, ..range }, bytes)?;
            self.filter.filter_entries(&*context.verifier, &self.entries, supplier, &mut entries);
            entries.truncate(range.get_entry_count() as usize);
            if entries.is_empty() {
                self.useless_copy_count = self.useless_copy_count.saturating_add(1);
                if self.useless_copy_count > MAX_UNPAUSED_COPY_COUNT {
                    self.paused_until = now + USELESS_COPY_DELAY;
                }
                return Ok(());
            }
            // No signature covers the day and the verdict, which another copy may have right.
            if random.random() {
                entries.truncate(random.random_range(1..=entries.len()));
            }
            // The copy gives the entries their positions, and frees the rest of the reply.
            let bytes = encode_entries(&entries);
            byte_count = bytes.len();
            decode(range, bytes)?
        };
        self.entries.extend(entries);
        self.byte_count += byte_count;
        (self.useless_copy_count, self.deferred_peers) = (0, ServerSet::EMPTY);
        self.peers_without_intact_copy = ServerSet::EMPTY;
        self.suspected_until = now + SUSPICION_DURATION;
        (self.is_own_copy_used, self.refusing_peers) = (false, ServerSet::EMPTY);
        if self.entries.len() > self.progress.0 {
            self.progress = (self.entries.len(), now);
        }
        Ok(())
    }

    /// Selects the copies that the next attempt uses, after one with `comparisons` has failed.
    fn plan_attempt(
        &mut self,
        comparisons: &[FrameComparison],
        sources: &Sources,
        random: &mut ChaCha8Rng,
    ) {
        self.ignores_unproven_frames = !std::mem::take(&mut self.has_new_frame)
            && comparisons.iter().any(|it| !it.is_proven)
            && random.random_ratio(1, 3);
        let has_unlocated_error = comparisons
            .iter()
            .all(|it| it.is_equal || (!it.is_proven && self.ignores_unproven_frames));
        self.prefers_intact_copies = has_unlocated_error && random.random();
        // The fewer the sources, the likelier all are honest, but they may lack an entry.
        let (peer_count, max_faulty) = (sources.get_reachable().len(), sources.get_max_faulty());
        let max_source_count = peer_count.saturating_sub(max_faulty).max(1);
        let source_count = max_source_count >> random.random_range(0..=max_source_count.ilog2());
        let is_liar_assumed = has_unlocated_error && random.random();
        let suspected_count =
            if is_liar_assumed { peer_count.saturating_sub(source_count) } else { 0 };
        let peers = sources.get_reachable().iter().sample(random, suspected_count);
        self.suspected_peers = peers.into_iter().collect();
        self.filter.set_suspected_peers(self.suspected_peers);
        self.suspected_until = self.paused_until + SUSPICION_DURATION;
    }

    /// Ends the attempt, and returns its entries.
    fn take_entries(&mut self, now: Timestamp) -> Vec<Entry> {
        let max_factor = 2 + (std::mem::take(&mut self.byte_count) / BYTES_PER_RETRY_DELAY) as u32;
        self.paused_until =
            now + self.backoff.take_delay(RETRY_DELAY).min(RETRY_DELAY * max_factor);
        std::mem::take(&mut self.entries)
    }
}

fn encode_entries(entries: &[Entry]) -> Bytes {
    let mut bytes = Vec::new();
    entries.iter().for_each(|entry| entry.encode_into(&mut bytes));
    bytes.into()
}

/// Repairs one range at a time. The ranges take turns, because no peer may have one of them.
pub(in crate::ledger) struct Repair {
    context: Context,
    /// The limit on the size of a block that is completed in memory.
    max_block_bytes: usize,
    random: ChaCha8Rng,
    current: Option<RangeRepair>,
    /// The number of each range's turns, and the start of its last one.
    turns: BTreeMap<PositionRange, (u32, Timestamp)>,
    /// The head and the downloaded bytes, as last seen.
    log_progress: (CommitIndex, u64),
    /// When the store is searched for a damaged block, unless `log_progress` changes first.
    search_at: Option<Timestamp>,
    /// The state at the end of the damaged block that follows the log.
    block_end: Option<CertifiedState>,
}

impl Repair {
    pub fn new(context: Context, config: &LedgerConfig, seed: u64) -> Self {
        Self {
            context,
            max_block_bytes: 2 * config.download_window_bytes,
            random: ChaCha8Rng::seed_from_u64(seed),
            current: None,
            turns: BTreeMap::new(),
            log_progress: (CommitIndex(0), u64::MAX),
            search_at: None,
            block_end: None,
        }
    }

    /// Takes a solicited reply to a request for `range`.
    pub fn handle_entries(
        &mut self,
        log: &Log,
        sender: ServerIndex,
        range: PositionRange,
        entries: SalvagedEntries,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let repair = self.current.as_mut().filter(|it| it.get_missing_range() == range);
        let Some(repair) = repair else { return };
        if !entries.is_intact {
            repair.peers_without_intact_copy.insert(sender);
            repair.expect_damaged_copies(&self.context, log);
        }
        repair.record_answer(sender, effects.now);
        if repair.prefers_intact_copies
            && !entries.is_intact
            && !repair.deferred_peers.contains(sender)
        {
            repair.deferred_peers.insert(sender);
            return;
        }
        if let Err(error) =
            repair.add_entries(&self.context, Some(sender), entries, &mut self.random, effects.now)
        {
            sources.exclude_peer(sender, &error, effects);
        }
    }

    /// Notes that `sender` has nothing of `range`.
    pub fn handle_refusal(&mut self, sender: ServerIndex, range: PositionRange, now: Timestamp) {
        if let Some(repair) = self.current.as_mut().filter(|it| it.get_missing_range() == range) {
            repair.peers_without_intact_copy.insert(sender);
            repair.record_answer(sender, now);
        }
    }

    /// Stores a complete range, and requests what is missing of the current or next one.
    pub fn poll(
        &mut self,
        log: &mut Log,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        self.find_damaged_block(log, effects);
        self.select_range(log, sources, effects);
        let Some(repair) = &mut self.current else { return Ok(()) };
        let missing_range = repair.get_missing_range();
        // A liar may have sent longer entries than the block has.
        let is_oversized = repair.range.first > log.get_head().log_size
            && repair.byte_count > self.max_block_bytes;
        if missing_range.get_entry_count() == 0 || is_oversized {
            effects.schedule_poll(effects.now);
            return self.complete_attempt(log, sources, effects);
        }
        if !effects.check_deadline(repair.paused_until) {
            return Ok(());
        }
        // The own disk may have the only copy of the next entry, in a damaged frame.
        let is_sole_server = self.context.federation.committee.get_size() == 1;
        let have_peers_refused = is_sole_server
            || !repair.refusing_peers.is_empty()
                && (sources.get_reachable() - repair.refusing_peers).len()
                    <= sources.get_max_faulty();
        if have_peers_refused {
            (repair.is_own_copy_used, repair.refusing_peers) = (false, ServerSet::EMPTY);
            repair.expect_damaged_copies(&self.context, log);
        }
        if !std::mem::replace(&mut repair.is_own_copy_used, true) {
            let positions = missing_range.first..=missing_range.last;
            let kept_entries = (repair.find_kept_frame(missing_range.first))
                .filter(|(first, _)| **first == missing_range.first)
                .map(|(_, frame)| SalvagedEntries { bytes: frame.bytes.clone(), is_intact: true });
            let is_damage_accepted =
                repair.has_damaged_copies && (have_peers_refused || !repair.prefers_intact_copies);
            if let Some(entries) = kept_entries
                .or_else(|| ignore_read_error(log.store.salvage_entries(positions)).flatten())
                && (entries.is_intact
                    || is_sole_server
                    || is_damage_accepted && self.random.random())
                && repair
                    .add_entries(&self.context, None, entries, &mut self.random, effects.now)
                    .is_ok()
            {
                effects.schedule_poll(effects.now);
                return Ok(());
            }
        }
        if is_sole_server {
            repair.paused_until = effects.now + USELESS_COPY_DELAY;
            effects.schedule_poll(repair.paused_until);
            return Ok(());
        }
        if !repair.suspected_peers.is_empty() && effects.check_deadline(repair.suspected_until) {
            repair.suspected_peers = ServerSet::EMPTY;
        }
        let unresponsive_peers =
            sources.list_unresponsive_peers(effects.now.saturating_sub(UNRESPONSIVE_DURATION));
        if (sources.get_reachable() - repair.suspected_peers - unresponsive_peers)
            .is_subset(&repair.avoided_peers)
        {
            repair.avoided_peers = ServerSet::EMPTY;
        }
        if !repair.avoided_peers.is_empty() && effects.check_deadline(repair.avoided_until) {
            repair.avoided_peers = ServerSet::EMPTY;
        }
        let request = DataRequest::UnverifiedEntries(missing_range);
        sources.request_data_avoiding(request, repair.avoided_peers | repair.suspected_peers);
        Ok(())
    }

    /// Stores the entries of the current range if they are the certified ones.
    fn complete_attempt(
        &mut self,
        log: &mut Log,
        sources: &Sources,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        let Some(repair) = &mut self.current else { return Ok(()) };
        let (PositionRange { first, last }, mut entries) =
            (repair.range, repair.take_entries(effects.now));
        repair.filter.start_attempt(&mut self.random);
        if let Some(state) = self.block_end.clone().filter(|_| first > log.get_head().log_size) {
            let mut is_recomputed = false;
            let leaf_hashes = loop {
                let (leaf_hashes, mut frontier) =
                    (Entry::compute_leaf_hashes(&entries), log.read_stored_frontier()?);
                frontier.extend(&leaf_hashes);
                if frontier.compute_root() == state.certificate.checkpoint.log_root {
                    break leaf_hashes;
                }
                let comparisons =
                    ignore_read_error(log.store.compare_detached_frames(&leaf_hashes))
                        .unwrap_or_default();
                repair.keep_frames(&entries, &comparisons, effects.now);
                // No signature covers the days and the verdicts, so every copy may have wrong ones.
                if std::mem::replace(&mut is_recomputed, true)
                    || ignore_read_error(log.recompute_entries(&mut entries)) != Some(true)
                {
                    repair.plan_attempt(&comparisons, sources, &mut self.random);
                    return Ok(());
                }
            };
            log.append_downloaded(CertifiedBlock { entries, leaf_hashes, state })?;
        } else if !log.store.repair_entries(&entries)? {
            effects.counters.invalid_reply_count += u64::from(!repair.has_damaged_copies);
            return Ok(());
        }
        tracing::info!(first_position = %first, last_position = %last, "repaired corrupt entries from peers");
        effects.counters.repaired_range_count += 1;
        Ok(())
    }

    /// Looks for a damaged block after the log once that has stalled. The download cannot get a
    /// block that no server has whole.
    fn find_damaged_block(&mut self, log: &Log, effects: &mut Effects) {
        let progress = (log.get_head().commit_index, effects.counters.downloaded_bytes);
        if std::mem::replace(&mut self.log_progress, progress) != progress {
            (self.search_at, self.block_end) = (Some(effects.now + STALL_TIMEOUT), None);
        }
        if self.search_at.take_if(|time| effects.check_deadline(*time)).is_some() {
            match ignore_read_error(log.store.find_detached_state()) {
                Some(state) => self.block_end = state,
                None => self.search_at = Some(effects.now + STALL_TIMEOUT),
            }
        }
    }

    /// Gives the turn to the range with the fewest turns, once the current one makes no progress.
    /// A frame's first turn also yields to a range with at most one turn once no responsive peer
    /// supplies its next entry.
    fn select_range(&mut self, log: &Log, sources: &Sources, effects: &mut Effects) {
        let block_range = (self.block_end.as_ref().map(LogHead::from))
            .map(|end| log.get_head().log_size + 1..=end.log_size)
            .filter(|range| !range.is_empty());
        let ranges = log.store.get_corrupt_ranges().into_iter().chain(block_range);
        let ranges: BTreeSet<_> = ranges.map(PositionRange::from).collect();
        self.turns.retain(|range, _| ranges.contains(range));
        self.current.take_if(|repair| !ranges.contains(&repair.range));
        let current = self.current.as_ref();
        let waiting = (ranges.into_iter())
            .filter(|range| current.is_none_or(|repair| repair.range != *range))
            .map(|range| (self.turns.get(&range).copied().unwrap_or_default(), range));
        let Some(((turn_count, _), range)) = waiting.min() else { return };
        let timeout = FIRST_TURN_TIMEOUT * (1 << turn_count.saturating_sub(1));
        let yields_early = current.is_some_and(|repair| {
            let time = effects.now.saturating_sub(UNRESPONSIVE_DURATION);
            turn_count <= 1
                && self.turns[&repair.range].0 == 1
                && repair.range.last <= log.get_head().log_size
                && repair.get_missing_range().get_entry_count() > 0
                && !repair.peers_without_intact_copy.is_empty()
                && (sources.get_reachable() - sources.list_unresponsive_peers(time))
                    .is_subset(&repair.peers_without_intact_copy)
        });
        if yields_early
            || current.is_none_or(|repair| effects.check_deadline(repair.progress.1 + timeout))
        {
            self.turns.insert(range, (MAX_TURN_COUNT.min(turn_count + 1), effects.now));
            let progress = (0, effects.now);
            self.current = Some(RangeRepair { range, progress, ..RangeRepair::default() });
        }
    }
}

/// Returns the last intact entries before `position`, or none if the last one is damaged.
fn read_preceding_entries(context: &Context, log: &Log, position: Position) -> Vec<Entry> {
    let mut next = Position(position.0.saturating_sub(PRECEDING_ENTRY_COUNT).max(1));
    let mut preceding_entries = Vec::new();
    while next < position {
        let copy = ignore_read_error(log.store.salvage_entries(next..=position - 1)).flatten();
        let entries = (copy.filter(|copy| copy.is_intact))
            .and_then(|it| Entry::decode_all(&context.federation.id, next, it.bytes).ok())
            .unwrap_or_default();
        if entries.is_empty() {
            preceding_entries.clear();
        }
        next = next + entries.len().max(1) as u64;
        preceding_entries.extend(entries);
    }
    preceding_entries
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn complete_kept_frames_are_discarded_only_after_an_attempt_has_used_them() {
        for ignores_unproven_frames in [false, true] {
            let range = PositionRange { first: Position(1), last: Position(5) };
            let frame =
                KeptFrame { last_position: range.last, bytes: Bytes::new(), is_proven: false };
            let kept_frames = [(range.first, frame)].into();
            let mut repair = RangeRepair {
                range,
                kept_frames,
                ignores_unproven_frames,
                ..RangeRepair::default()
            };
            repair.keep_frames(&[], &[], Timestamp::default());
            assert_eq!(repair.kept_frames.len(), usize::from(ignores_unproven_frames));
        }
    }

    #[test]
    fn the_pause_after_many_failed_attempts_depends_on_their_size() {
        for (byte_count, expected_ms) in [(5_000, 100), (32 << 10, 300), (1 << 20, 1600)] {
            let (mut repair, now) = (RangeRepair::default(), Timestamp::default());
            for _ in 0..10 {
                repair.byte_count = byte_count;
                repair.take_entries(now);
            }
            assert_eq!(repair.paused_until, now + Duration::from_millis(expected_ms));
        }
    }
}
