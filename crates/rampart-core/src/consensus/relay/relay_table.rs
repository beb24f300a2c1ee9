//! What an origin knows of each relay, and which one gets the next forward (journal/hot-servers.md).

use crate::consensus::{common::View, mempool::Attempt};
use crate::{Timestamp, link::TokenBucket};
use rampart_types::{Committee, ServerIndex, ServerSet};
use std::time::Duration;

/// A relay is used again after this many rounds, in preference to a further one. So the number of
/// an origin's relays follows its load, and it holds a reservation at each of them.
pub(super) const REUSE_ROUNDS: u32 = 4;
/// The number of full forwards in a round of a relay's rate. Small ones spread the load evenly.
pub(super) const FORWARDS_PER_ROUND: usize = 3;
/// The longest pause after consecutive refusals, and the pause for each earlier failure, in rounds.
const MAX_PAUSE_ROUNDS: u32 = 8;
/// The rounds after which one failure is forgotten.
const FAILURE_ROUNDS: u32 = 128;
/// The scheduling delay of a peer, below which no round counts.
pub(super) const MIN_FORWARDING_ROUND: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
struct RelayRecord {
    /// The position in this origin's random order of relays.
    rank: u64,
    /// Mirrors the relay's own bucket, from the batch sizes in its vertices.
    bucket: TokenBucket,
    unproposed_bytes: usize,
    /// The limit of `unproposed_bytes` since the first refusal. A forward may exceed it.
    window_bytes: Option<usize>,
    /// The last pause after a refusal, until the relay proposes a forward.
    pause_rounds: u32,
    reusable_at: Timestamp,
    /// The end of the pause after a refusal or a failure.
    available_at: Timestamp,
    /// The send time of the latest forward that a quorum has acknowledged, unless the relay has
    /// refused or failed one since.
    confirmed_at: Timestamp,
    /// The time of its last failure.
    failed_at: Timestamp,
    /// When all its failures are forgotten, one after the other.
    distrusted_until: Timestamp,
}

/// The record of every peer as a relay.
pub(super) struct RelayTable {
    records: Vec<RelayRecord>,
    /// The rate of this server's batches, which every relay is presumed to share.
    bytes_per_second: f64,
    /// The bytes of one round at that rate.
    round_bytes: usize,
}

impl RelayTable {
    /// Orders the relays by `draw_rank`.
    pub fn new(committee: Committee, mut draw_rank: impl FnMut() -> u64) -> Self {
        let create_record = |_| RelayRecord {
            rank: draw_rank(),
            bucket: TokenBucket::new(0.0),
            unproposed_bytes: 0,
            window_bytes: None,
            pause_rounds: 0,
            reusable_at: Timestamp::ZERO,
            available_at: Timestamp::ZERO,
            confirmed_at: Timestamp::ZERO,
            failed_at: Timestamp::ZERO,
            distrusted_until: Timestamp::ZERO,
        };
        Self {
            records: committee.iter().map(create_record).collect(),
            bytes_per_second: 0.0,
            round_bytes: 1,
        }
    }

    /// Sets the rate of this server's batches.
    pub fn set_rate(&mut self, view: &View, bytes_per_second: f64) {
        let round_bytes = (bytes_per_second * get_forwarding_round(view).as_secs_f64()) as usize;
        self.round_bytes = round_bytes.min(view.context.federation.get_max_batch_bytes()).max(1);
        self.bytes_per_second = bytes_per_second;
    }

    /// Returns the bytes of one round at that rate.
    pub fn get_round_bytes(&self) -> usize {
        self.round_bytes
    }

    /// Counts a batch of `relay` with `size` bytes.
    pub fn observe_batch(&mut self, view: &View, relay: ServerIndex, size: usize) {
        let bucket = &mut self.records[relay.as_usize()].bucket;
        bucket.set_bytes_per_second(self.bytes_per_second, view.now);
        let balance = bucket.get_balance(view.context.federation.get_max_batch_bytes(), view.now);
        bucket.spend(size.min(balance), view.now);
    }

    /// Counts a forward of `size` bytes to `relay`.
    pub fn add_unproposed(&mut self, view: &View, relay: ServerIndex, size: usize) {
        let record = &mut self.records[relay.as_usize()];
        record.unproposed_bytes += size;
        record.reusable_at = view.now + get_forwarding_round(view) * REUSE_ROUNDS;
    }

    /// Records that a batch of `relay` holds a forward of `size` bytes, and widens its window.
    pub fn observe_proposal(&mut self, relay: ServerIndex, size: usize) {
        let record = &mut self.records[relay.as_usize()];
        let widened_bytes = record.window_bytes.unwrap_or(self.round_bytes) + size;
        let max_bytes = self.round_bytes + 2 * record.unproposed_bytes;
        record.window_bytes =
            Some(widened_bytes.clamp(self.round_bytes / FORWARDS_PER_ROUND / 2, max_bytes));
        record.unproposed_bytes -= size;
        record.pause_rounds = 0;
    }

    /// Records that `relay` has not taken a forward of `size` bytes. Its window shrinks to the
    /// forwards that it still has, because a refused forward wastes both links.
    pub fn observe_refusal(&mut self, view: &View, relay: ServerIndex, size: usize) {
        let record = &mut self.records[relay.as_usize()];
        record.unproposed_bytes -= size;
        let window_bytes = record.window_bytes.unwrap_or(self.round_bytes);
        let full_bytes = self.round_bytes / FORWARDS_PER_ROUND;
        record.window_bytes = Some(record.unproposed_bytes.max(window_bytes.min(full_bytes) / 2));
        record.confirmed_at = Timestamp::ZERO;
        if record.unproposed_bytes == 0 {
            record.pause_rounds = (record.pause_rounds * 2).clamp(1, MAX_PAUSE_ROUNDS);
            let pause = get_forwarding_round(view) * record.pause_rounds;
            record.available_at = record.available_at.max(view.now + pause);
        }
    }

    /// Records that a quorum acknowledges the events that `relay` got at `sent_at`.
    pub fn observe_confirmation(&mut self, relay: ServerIndex, sent_at: Timestamp) {
        let record = &mut self.records[relay.as_usize()];
        record.confirmed_at = record.confirmed_at.max(sent_at);
    }

    /// Records that `relay` has let a forward from `sent_at` time out. Its next one is a single
    /// event. All forwards that it had at its last failure count as that one.
    pub fn observe_failure(&mut self, view: &View, relay: ServerIndex, sent_at: Timestamp) {
        let (record, round) = (&mut self.records[relay.as_usize()], get_forwarding_round(view));
        (record.window_bytes, record.confirmed_at) = (Some(0), Timestamp::ZERO);
        if sent_at >= record.failed_at {
            let earlier_distrust = (record.distrusted_until.saturating_sub(view.now))
                .min(round * FAILURE_ROUNDS * MAX_PAUSE_ROUNDS);
            record.failed_at = view.now;
            record.distrusted_until = view.now + earlier_distrust + round * FAILURE_ROUNDS;
            record.available_at =
                view.now + round + earlier_distrust * MAX_PAUSE_ROUNDS / FAILURE_ROUNDS;
        }
    }

    /// Moves `relay` to `rank` in the order, so that retries do not circulate among the same relays
    /// while their timeouts count as no failures.
    pub fn set_rank(&mut self, relay: ServerIndex, rank: u64) {
        self.records[relay.as_usize()].rank = rank;
    }

    /// Returns the best of `candidates` for a forward that starts with an event of `event_bytes`,
    /// and the size limit of that forward.
    ///
    /// First attempts rotate over the least loaded relays regardless of their distance, so that no
    /// placement of faulty servers attracts them. A lost packet can cause one failure, so only a
    /// second one takes a relay out of that rotation. A retry goes to the relay that has proven
    /// itself last.
    pub fn select_relay(
        &self,
        view: &View,
        candidates: ServerSet,
        attempt: Attempt,
        event_bytes: usize,
    ) -> Option<(ServerIndex, usize)> {
        let (now, full_bytes) = (view.now, self.round_bytes / FORWARDS_PER_ROUND);
        let tolerated_until = now + get_forwarding_round(view) * FAILURE_ROUNDS;
        let get_cost = |relay: ServerIndex| {
            let record = &self.records[relay.as_usize()];
            let window_bytes = record.window_bytes.unwrap_or(self.round_bytes);
            if record.available_at > now || record.unproposed_bytes >= window_bytes.max(1) {
                return None;
            }
            let backlog_bytes =
                usize::MAX - record.bucket.get_balance(usize::MAX, now) + record.unproposed_bytes;
            let has_failed = record.distrusted_until > now;
            let cost = match attempt {
                _ if event_bytes > self.round_bytes => {
                    (has_failed, backlog_bytes, record.reusable_at)
                }
                Attempt::First => (
                    record.distrusted_until > tolerated_until,
                    backlog_bytes / self.round_bytes,
                    record.reusable_at.max(now),
                ),
                Attempt::Retry => (
                    has_failed,
                    usize::from(record.distrusted_until > tolerated_until),
                    now.saturating_sub(record.confirmed_at),
                ),
            };
            Some((cost, (has_failed, record.rank), relay, window_bytes.min(full_bytes)))
        };
        let best = candidates.iter().filter_map(get_cost).min();
        best.map(|(.., relay, max_bytes)| (relay, max_bytes))
    }
}

/// Returns the time unit of forwarding.
pub(super) fn get_forwarding_round(view: &View) -> Duration {
    view.timing.get_active_round_duration().max(MIN_FORWARDING_ROUND)
}
