//! Fetches the missing entries of a stored stripe, or of the block after the head, from peers (G6).
//!
//! Every record names its position, so each peer sends exactly the entries that it has intact. The
//! store takes an entry that has its stored fingerprint, and others only together with the certified root.

use super::Sources;
use super::chunk::{ReplyError, decode_entries};
use super::copies::Copies;
use crate::ledger::effects::Effects;
use crate::ledger::log::{Log, LogHead, ignore_read_error};
use crate::ledger::{LedgerConfig, StoreError, UnrepairedRange};
use crate::link::Backoff;
use crate::protocol::{DataRequest, LedgerMessage, MIN_FULL_REPLY_BYTES, Payload, PositionRange};
use crate::{Context, Timestamp};
use bytes::Bytes;
use rampart_types::{Entry, FederationId, Position, ServerIndex, ServerSet};
use rand::{SeedableRng, seq::IteratorRandom};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// The time without a downloaded chunk after which the block behind the head is repaired. Until then
/// the write-ahead log and catch-up supply it.
const STALL_TIMEOUT: Duration = Duration::from_secs(1);
/// The limit on concurrent attempts, each of which has one request at a time at each peer.
const MAX_ATTEMPT_COUNT: usize = 4;
/// An attempt triples the number of asked peers this often within one timeout.
const EXPANSIONS_PER_TIMEOUT: u32 = 2;

/// Asks one peer for the missing entries of a range, and then ever more, until it has asked all.
struct Attempt {
    federation_id: FederationId,
    range: PositionRange,
    copies: Copies,
    timeout: Duration,
    asked_peers: ServerSet,
    /// The outstanding request of each peer, and its deadline. A late reply counts.
    requests: BTreeMap<ServerIndex, (PositionRange, Timestamp)>,
    next_expansion_at: Timestamp,
    /// For each reply since the last poll, its sender and the copies that no earlier one had.
    new_replies: Vec<(ServerIndex, Vec<(Position, Bytes)>)>,
}

impl Attempt {
    fn find_missing_position(&self) -> Option<Position> {
        self.copies.iter_missing(Position(0)).next()
    }

    /// Asks `peer` for the missing entries from `first_position` on.
    fn send_request(&mut self, peer: ServerIndex, first_position: Position, effects: &mut Effects) {
        let mut positions = self.copies.iter_missing(first_position);
        let Some(first) = positions.next() else { return };
        let range = PositionRange { first, last: positions.next_back().unwrap_or(first) };
        self.requests.insert(peer, (range, effects.now + self.timeout));
        effects.send(peer, LedgerMessage::Request(DataRequest::UnverifiedEntries(range)));
    }

    fn handle_reply(
        &mut self,
        sender: ServerIndex,
        mut range: PositionRange,
        runs: Vec<(Position, Payload)>,
        effects: &mut Effects,
    ) -> Result<(), ReplyError> {
        self.requests.remove(&sender);
        let (mut entries, mut byte_count, mut new_copies) = (Vec::new(), 0, Vec::new());
        for (first, payload) in runs {
            if first < range.first {
                return Err(ReplyError::RunPosition { actual: first, minimum: range.first });
            }
            let run =
                decode_entries(&self.federation_id, PositionRange { first, ..range }, &payload)?;
            (range.first, byte_count) = (first + run.len() as u64, byte_count + payload.0.len());
            entries.extend(run);
        }
        for entry in entries {
            let mut bytes = Vec::new();
            entry.encode_into(&mut bytes);
            if self.copies.insert_copy(sender, entry.position, &bytes) {
                new_copies.push((entry.position, bytes.into()));
            }
        }
        self.new_replies.push((sender, new_copies));
        // A peer cannot prolong the attempt with small replies.
        if byte_count >= MIN_FULL_REPLY_BYTES {
            self.send_request(sender, range.first, effects);
        }
        Ok(())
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
            Entry::decode_next(&self.federation_id, *position, &mut bytes.clone())
                .expect("a copy is the encoding of an entry")
        };
        let entries: Vec<_> = candidates.iter().map(decode).collect();
        let mut wrong_peers = ServerSet::EMPTY;
        for position in log.store.repair_entries(&entries)? {
            wrong_peers |= self.copies.remove_position(position, &candidates[&position]);
        }
        if !wrong_peers.is_empty() {
            effects.counters.invalid_reply_count += wrong_peers.len() as u64;
            self.copies.reject_peers(wrong_peers);
        }
        Ok(())
    }

    /// Stores what the replies prove, and asks further peers. Returns whether the attempt has ended.
    fn poll(
        &mut self,
        log: &mut Log,
        reachable_peers: ServerSet,
        random: &mut ChaCha8Rng,
        effects: &mut Effects,
    ) -> Result<bool, StoreError> {
        let mut voter_sets = Vec::new();
        for (sender, new_copies) in std::mem::take(&mut self.new_replies) {
            self.store_candidates(new_copies, log, effects)?;
            voter_sets.extend([ServerSet::from_iter([sender]), self.asked_peers]);
        }
        let mut selections: BTreeSet<_> =
            voter_sets.into_iter().filter_map(|it| self.copies.select_by_plurality(it)).collect();
        self.requests.retain(|peer, _| reachable_peers.contains(*peer));
        let last_deadline = self.requests.values().map(|(_, deadline)| *deadline).max();
        let is_idle = last_deadline.is_none_or(|deadline| effects.check_deadline(deadline));
        let unasked_peers = reachable_peers - self.asked_peers;
        let has_asked_all = is_idle && unasked_peers.is_empty();
        if has_asked_all {
            selections.extend(self.copies.select_without_each(self.asked_peers));
        }
        let selections = selections.iter().map(|it| self.copies.list_selected_copies(it));
        for candidates in selections.collect::<Vec<_>>() {
            self.store_candidates(candidates, log, effects)?;
        }
        if has_asked_all || self.find_missing_position().is_none() {
            return Ok(true);
        }
        if !unasked_peers.is_empty() && (is_idle || effects.check_deadline(self.next_expansion_at))
        {
            for peer in unasked_peers.iter().sample(random, (2 * self.asked_peers.len()).max(1)) {
                self.asked_peers.insert(peer);
                self.send_request(peer, Position(0), effects);
            }
            self.next_expansion_at = effects.now + self.timeout / EXPANSIONS_PER_TIMEOUT;
            effects.schedule_poll(self.next_expansion_at);
        }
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

    /// Takes the reply to a request for `range`, unless it is unsolicited. A refusal has no `runs`.
    pub fn handle_reply(
        &mut self,
        sender: ServerIndex,
        range: PositionRange,
        runs: Vec<(Position, Payload)>,
        sources: &mut Sources,
        effects: &mut Effects,
    ) {
        let has_asked =
            |it: &&mut Attempt| it.requests.get(&sender).is_some_and(|it| it.0 == range);
        if let Some(attempt) = self.attempts.iter_mut().find(has_asked)
            && let Err(error) = attempt.handle_reply(sender, range, runs, effects)
        {
            sources.exclude_peer(sender, &error, effects);
        }
    }

    pub fn poll(
        &mut self,
        log: &mut Log,
        sources: &Sources,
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
            match attempt.poll(log, peers, &mut self.random, effects)? {
                true => self.end_attempt(attempt, effects),
                false => self.attempts.push(attempt),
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
            federation_id: self.context.federation.id,
            range,
            copies: Copies::new(positions),
            timeout: backoff.get_delay(self.request_timeout),
            asked_peers: ServerSet::EMPTY,
            requests: BTreeMap::new(),
            next_expansion_at: Timestamp::ZERO,
            new_replies: Vec::new(),
        })
    }

    fn end_attempt(&mut self, attempt: Attempt, effects: &mut Effects) {
        effects.schedule_poll(effects.now);
        let Attempt { range, asked_peers, .. } = attempt;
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
        self.failures.insert(range, Failure { result, backoff, asked_peers, retry_at });
    }
}
