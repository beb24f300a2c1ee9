//! Fetches the missing entries of a stored stripe, or of the block after the head, from peers (G6).
//!
//! Every record names its position, so each peer sends exactly the entries that it has intact. The
//! store takes an entry that has its stored fingerprint, and others only together with the certified root.

use super::Sources;
use super::chunk::ReplyError;
use super::copies::Copies;
use super::peer_poll::{EntryReply, PeerPoll};
use super::salvage::Candidates;
use crate::ledger::effects::Effects;
use crate::ledger::history::StripeFetcher;
use crate::ledger::log::{Log, LogHead, ignore_read_error};
use crate::ledger::{LedgerConfig, StoreError, UnrepairedRange};
use crate::link::Backoff;
use crate::protocol::PositionRange;
use crate::{Context, Timestamp};
use bytes::Bytes;
use rampart_types::{Entry, Position, ServerIndex, ServerSet};
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The time without a downloaded chunk after which the block behind the head is repaired. Until then
/// the write-ahead log and catch-up supply it.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit on concurrent attempts, each of which has one request at a time at each peer.
const MAX_ATTEMPT_COUNT: usize = 4;

/// Polls the peers for the missing entries of a range.
struct Attempt {
    range: PositionRange,
    peers: PeerPoll,
    copies: Copies,
    /// The stubs with a withheld body, until too many peers have sent them to be liars (E2).
    withheld_copies: Copies,
    /// The payloads of the peers' damaged records. A wrong one is no evidence against its sender.
    salvaged_copies: Copies,
    /// For each reply since the last poll, its sender and the copies that no earlier one had.
    new_replies: Vec<(ServerIndex, Vec<(Position, Bytes)>)>,
}

fn encode_entry(entry: &Entry) -> Bytes {
    let mut bytes = Vec::new();
    entry.encode_into(&mut bytes);
    bytes.into()
}

impl Attempt {
    fn find_missing_position(&self) -> Option<Position> {
        self.copies.iter_missing(Position(0)).next()
    }

    fn handle_reply(
        &mut self,
        log: &Log,
        reply: &EntryReply,
        effects: &mut Effects,
    ) -> Result<(), ReplyError> {
        let (mut entries, next_position) = self.peers.accept_reply(reply)?;
        let (policy, mut new_copies) = (log.get_body_policy(), Vec::new());
        policy.drop_bodies(&mut entries);
        for entry in entries {
            let bytes = encode_entry(&entry);
            if policy.is_withheld(&entry) && !log.store.is_erased(&entry.get_id()) {
                self.withheld_copies.insert_copy(reply.sender, entry.position, &bytes);
            } else if self.copies.insert_copy(reply.sender, entry.position, &bytes) {
                new_copies.push((entry.position, bytes));
            }
        }
        self.new_replies.push((reply.sender, new_copies));
        let mut entries = self.peers.decode_runs(reply.range, &reply.salvaged_runs)?;
        policy.drop_bodies(&mut entries);
        for entry in entries.iter().filter(|entry| !policy.is_withheld(entry)) {
            self.salvaged_copies.insert_copy(reply.sender, entry.position, &encode_entry(entry));
        }
        if let Some(first) = next_position {
            self.peers.send_request(reply.sender, self.copies.iter_missing(first), effects);
        }
        Ok(())
    }

    /// Makes candidates of the withheld copies that at least `min_sender_count` peers have sent.
    fn admit_withheld_copies(&mut self, min_sender_count: usize) {
        let mut new_copies = BTreeMap::<_, Vec<_>>::new();
        for (position, bytes, senders) in self.withheld_copies.take_copies(min_sender_count) {
            for sender in senders.iter().filter(|it| self.copies.insert_copy(*it, position, &bytes))
            {
                new_copies.entry(sender).or_default().push((position, bytes.clone()));
            }
        }
        self.new_replies.extend(new_copies);
    }

    /// Offers `candidates` to the store, and drops the peers that contradict what it has taken.
    fn store_candidates(
        &mut self,
        candidates: Vec<(Position, Bytes)>,
        log: &mut Log,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let is_missing = |position| self.copies.iter_missing(position).next() == Some(position);
        let candidates: BTreeMap<_, _> =
            candidates.into_iter().filter(|it| is_missing(it.0)).collect();
        let decode = |(position, bytes): (&Position, &Bytes)| {
            Entry::decode_all_with_stubs(self.peers.get_federation_id(), *position, bytes.clone())
                .expect("a copy is the encoding of an entry")
                .remove(0)
        };
        let mut entries: Vec<_> = candidates.iter().map(decode).collect();
        log.admit_entries(&mut entries)?;
        let mut wrong_peers = ServerSet::EMPTY;
        for position in log.store.repair_entries(&entries)? {
            let (stored, to_stub) =
                (&candidates[&position], |it| decode((&position, &it)).to_stub());
            let is_correct =
                |it: &Bytes| it == stored || to_stub(it.clone()) == to_stub(stored.clone());
            wrong_peers |= self.copies.remove_position(position, is_correct);
        }
        if !wrong_peers.is_empty() {
            effects.counters.invalid_reply_count += wrong_peers.len() as u64;
            self.copies.reject_peers(wrong_peers);
        }
        Ok(())
    }

    /// Offers the payloads of damaged records, alone and together with the peers' intact copies.
    fn store_salvaged_entries(
        &mut self,
        log: &mut Log,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let (positions, policy) =
            (Vec::from_iter(self.copies.iter_missing(Position(0))), log.get_body_policy());
        let mut own = BTreeMap::new();
        for gap in positions.chunk_by(|first, second| *first + 1 == *second) {
            let result = log.store.salvage_entries(gap[0]..=gap[gap.len() - 1]);
            for mut entries in ignore_read_error(result).unwrap_or_default() {
                entries.chunks_mut(1).for_each(|it| policy.drop_bodies(it));
                own.insert(entries[0].position, entries.iter().map(encode_entry).collect());
            }
        }
        let candidates = Candidates { intact: &self.copies, salvaged: &self.salvaged_copies, own };
        let selections = candidates.list_selections(self.peers.asked_peers);
        selections.into_iter().try_for_each(|it| self.store_candidates(it, log, effects))
    }

    /// Stores what the replies prove, and asks further peers. Returns whether the attempt has ended.
    fn poll(
        &mut self,
        log: &mut Log,
        sources: &Sources,
        random: &mut ChaCha8Rng,
        effects: &mut Effects,
    ) -> Result<bool, StoreError> {
        let (committee, reachable_peers) = (log.get_committee(), sources.get_reachable());
        let has_asked_all = self.peers.has_ended(reachable_peers, effects);
        // If a quorum lacks a body, its stub is better than a gap, and the requests for it continue.
        if has_asked_all
            && self.peers.answered_peers.len()
                >= sources.count_sources(committee, |it| it.get_quorum() - 1)
        {
            self.admit_withheld_copies(1);
        } else if !self.new_replies.is_empty() {
            self.admit_withheld_copies(sources.count_sources(committee, |it| it.get_weak_quorum()));
        }
        let (asked_peers, mut voter_sets) = (self.peers.asked_peers, Vec::new());
        for (sender, new_copies) in std::mem::take(&mut self.new_replies) {
            self.store_candidates(new_copies, log, effects)?;
            voter_sets.extend([ServerSet::from_iter([sender]), asked_peers]);
        }
        let mut selections: BTreeSet<_> =
            voter_sets.into_iter().filter_map(|it| self.copies.select_by_plurality(it)).collect();
        if has_asked_all {
            selections.extend(self.copies.select_without_each(asked_peers));
            let voter_sets = self.copies.list_agreeing_voters(asked_peers).into_iter();
            selections.extend(voter_sets.filter_map(|it| self.copies.select_by_plurality(it)));
        }
        let selections = selections.iter().map(|it| self.copies.list_selected_copies(it));
        for candidates in selections.collect::<Vec<_>>() {
            self.store_candidates(candidates, log, effects)?;
        }
        if has_asked_all {
            self.store_salvaged_entries(log, effects)?;
        }
        if has_asked_all || self.find_missing_position().is_none() {
            return Ok(true);
        }
        let positions = self.copies.iter_missing(Position(0));
        self.peers.ask_next_peers(positions, reachable_peers, random, effects);
        Ok(false)
    }
}

/// The last attempt of a range that is still damaged.
struct Failure {
    /// `None` if no entry is missing. A block with records of another branch is left to catch-up.
    result: Option<UnrepairedRange>,
    backoff: Backoff,
    /// A peer outside this set starts the next attempt before `retry_at`.
    asked_peers: ServerSet,
    retry_at: Timestamp,
    /// Whether the store has been offered the decoded stripe since.
    has_used_stripe: bool,
}

pub(in crate::ledger) struct Repair {
    context: Context,
    request_timeout: Duration,
    random: ChaCha8Rng,
    attempts: Vec<Attempt>,
    failures: BTreeMap<PositionRange, Failure>,
    /// The number of downloaded bytes, and when it last changed.
    download_progress: Option<(u64, Timestamp)>,
}

impl Repair {
    pub fn new(context: Context, config: &LedgerConfig, seed: u64) -> Self {
        Self {
            context,
            request_timeout: config.request_timeout,
            random: ChaCha8Rng::seed_from_u64(seed),
            attempts: Vec::new(),
            failures: BTreeMap::new(),
            download_progress: None,
        }
    }

    pub fn get_unrepaired_range(&self) -> Option<UnrepairedRange> {
        self.failures.values().find_map(|failure| failure.result)
    }

    /// Takes `reply`, unless it is unsolicited.
    pub fn handle_reply(
        &mut self,
        log: &Log,
        reply: &EntryReply,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        if let Some(attempt) = self.attempts.iter_mut().find(|it| it.peers.has_requested(reply))
            && let Err(error) = attempt.handle_reply(log, reply, effects)
        {
            sources.exclude_peer(reply.sender, &error, effects);
        }
    }

    pub fn poll(
        &mut self,
        log: &mut Log,
        (sources, fetcher): (&Sources, &mut StripeFetcher),
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let (ranges, peers) = (self.list_damaged_ranges(log, effects), sources.get_reachable());
        self.failures.retain(|range, _| ranges.contains(range));
        // A range shrinks with each repaired entry.
        let overlaps =
            |a: &PositionRange, b: &PositionRange| a.first <= b.last && b.first <= a.last;
        self.attempts.retain(|attempt| ranges.iter().any(|range| overlaps(range, &attempt.range)));
        // Ranges that no peer has must not delay a new one.
        let mut due_ranges = BTreeSet::new();
        for range in
            ranges.iter().filter(|it| !self.attempts.iter().any(|a| overlaps(it, &a.range)))
        {
            let failure = self.failures.get(range);
            let has_new_peer = failure.is_none_or(|it| !peers.is_subset(&it.asked_peers));
            let retry_at = failure.map(|failure| failure.retry_at);
            if has_new_peer || retry_at.is_some_and(|time| effects.check_deadline(time)) {
                due_ranges.insert((retry_at, *range));
            }
        }
        for (retry_at, range) in due_ranges {
            if self.attempts.len() + usize::from(retry_at.is_some()) < MAX_ATTEMPT_COUNT {
                self.attempts.extend(self.start_attempt(log, range));
            }
        }
        for mut attempt in std::mem::take(&mut self.attempts) {
            match attempt.poll(log, sources, &mut self.random, effects)? {
                true => self.end_attempt(attempt, effects),
                false => self.attempts.push(attempt),
            }
        }
        self.decode_failed_ranges(log, fetcher, effects)
    }

    /// Takes the entries that no peer has sent from their sealed stripe, because all may have pruned them (H4).
    fn decode_failed_ranges(
        &mut self,
        log: &mut Log,
        fetcher: &mut StripeFetcher,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let failures = self.failures.iter_mut().filter(|(_, it)| !it.has_used_stripe);
        for (range, failure) in failures.take(MAX_ATTEMPT_COUNT) {
            let position = failure.result.map(|it| it.first_missing_position);
            let Some(stripe) = position.and_then(|it| fetcher.request_stripe(it)) else { continue };
            failure.has_used_stripe = true;
            effects.schedule_poll(effects.now);
            let positions = log.store.find_missing_positions(range.first..=range.last);
            let positions = ignore_read_error(positions).unwrap_or_default();
            let mut entries = stripe.entries.clone();
            entries.retain(|entry| positions.binary_search(&entry.position).is_ok());
            log.admit_entries(&mut entries)?;
            if !log.store.repair_entries(&entries)?.is_empty() {
                tracing::info!(first_position = %range.first, last_position = %range.last, "decoded corrupt entries from shards");
                effects.counters.repaired_range_count += 1;
            }
        }
        Ok(())
    }

    fn list_damaged_ranges(&mut self, log: &Log, effects: &mut Effects) -> BTreeSet<PositionRange> {
        let byte_count = effects.counters.downloaded_bytes;
        self.download_progress.take_if(|(previous_count, _)| *previous_count != byte_count);
        let (_, changed_at) = *self.download_progress.get_or_insert((byte_count, effects.now));
        let block_range = (ignore_read_error(log.store.find_detached_state()).flatten())
            .map(|state| log.get_head().log_size + 1..=LogHead::from(&state).log_size)
            .filter(|range| !range.is_empty() && !log.is_reattaching)
            .filter(|_| effects.check_deadline(changed_at + STALL_TIMEOUT));
        log.store.get_corrupt_ranges().into_iter().chain(block_range).map(Into::into).collect()
    }

    fn start_attempt(&self, log: &Log, range: PositionRange) -> Option<Attempt> {
        let positions =
            ignore_read_error(log.store.find_missing_positions(range.first..=range.last))?;
        let backoff = self.failures.get(&range).map(|it| it.backoff).unwrap_or_default();
        Some(Attempt {
            range,
            peers: PeerPoll::new(
                self.context.federation.id,
                backoff.get_delay(self.request_timeout),
            ),
            withheld_copies: Copies::new(positions.clone()),
            salvaged_copies: Copies::new(positions.clone()),
            copies: Copies::new(positions),
            new_replies: Vec::new(),
        })
    }

    fn end_attempt(&mut self, attempt: Attempt, effects: &mut Effects) {
        effects.schedule_poll(effects.now);
        let (range, asked_peers) = (attempt.range, attempt.peers.asked_peers);
        let missing_position = attempt.find_missing_position();
        if missing_position.is_none() && !asked_peers.is_empty() {
            tracing::info!(first_position = %range.first, last_position = %range.last, "repaired corrupt entries");
            effects.counters.repaired_range_count += 1;
        }
        // The next poll drops this record if the range is intact.
        let result = missing_position.map(|first_missing_position| UnrepairedRange {
            first_missing_position,
            has_conflicting_copies: attempt.copies.select_by_plurality(asked_peers).is_some(),
        });
        let mut backoff = self.failures.get(&range).map(|it| it.backoff).unwrap_or_default();
        let retry_at = effects.now + backoff.take_delay(self.request_timeout / 2);
        self.failures.insert(
            range,
            Failure { result, backoff, asked_peers, retry_at, has_used_stripe: false },
        );
    }
}
