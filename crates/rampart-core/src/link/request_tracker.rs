//! Decides which peers are asked for a missing item, and when others are tried (S2).

#[cfg(test)]
mod tests;

use super::{Backoff, PeerTable};
use crate::Timestamp;
use rampart_types::{Committee, ServerIndex, ServerSet};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

/// The failure rate assumed for a peer that has not been asked. One reply ranks a peer before all
/// such peers at its distance, and one failure ranks it behind them.
const INITIAL_FAILURE_RATE: f32 = 0.25;
/// The cost of a certain failure in the ranking of sources, in timeouts.
const FAILURE_COST_TIMEOUTS: f32 = 4.0;
/// The cost of a source within its rotation, in timeouts: between those of an untried and a failed one.
const ROTATION_COST_TIMEOUTS: f32 = 1.5;
/// The time that a reply is expected to wait on a congested downlink.
const CONGESTION_DELAY: Duration = Duration::from_millis(500);

/// How the items of one tracker are requested.
#[derive(Clone, Debug)]
pub struct RequestPolicy {
    /// The time that a source gets beyond [`PeerTable::get_bounded_round_trip`]. It must be positive.
    pub timeout: Duration,
    /// The number of sources of the first attempt, and the limit to which timeouts double it.
    pub fan_out: RangeInclusive<usize>,
    /// The time that a source is expected to need for one reply. A higher value spreads concurrent
    /// requests over more sources.
    pub reply_duration: Duration,
    /// The limit on the items with an outstanding attempt. Lower keys are requested first.
    pub max_outstanding_count: usize,
    /// The limit on the outstanding requests to one source.
    pub max_requests_per_source: usize,
}

impl RequestPolicy {
    /// Replies are late on a congested downlink, and every further request makes them later.
    fn adapt_to_congestion(&self, peers: &PeerTable, max_count: usize) -> Self {
        if !peers.is_downlink_congested() {
            return self.clone();
        }
        Self {
            timeout: self.timeout + CONGESTION_DELAY,
            fan_out: 1..=1,
            max_outstanding_count: self.max_outstanding_count.min(max_count),
            ..*self
        }
    }
}

#[derive(Default)]
struct Item {
    /// When the outstanding attempt times out or the next one is due. `None` in `ready_keys`.
    deadline: Option<Timestamp>,
    /// The sources of the outstanding attempt that have not answered.
    awaited: ServerSet,
    /// The sources that may still reply, after their timeout too.
    unanswered: ServerSet,
    /// The sources that have been asked in the current pass over all sources.
    asked: ServerSet,
    timeout_count: u32,
    /// Orders the latest attempts of all items.
    attempt_number: u64,
    /// The start of the next pass, once the current one has asked every source.
    next_pass_at: Option<Timestamp>,
    backoff: Backoff,
}

#[derive(Clone, Copy)]
struct Source {
    /// A moving average in which a timeout or a refusal is 1 and a timely reply is 0.
    failure_rate: f32,
    outstanding_count: usize,
    /// The attempt number up to which it ranks lower, because it has been asked.
    rotation_end: u64,
}

impl Source {
    const UNTRIED: Self =
        Self { failure_rate: INITIAL_FAILURE_RATE, outstanding_count: 0, rotation_end: 0 };
}

/// The missing items of one kind. Every source is asked in turn, so an honest one is reached, and
/// no value that a source controls lengthens the wait for the next one.
pub struct RequestTracker<Key> {
    items: BTreeMap<Key, Item>,
    deadlines: BTreeSet<(Timestamp, Key)>,
    /// The items whose next attempt is due.
    ready_keys: BTreeSet<Key>,
    outstanding_count: usize,
    /// The limit on `outstanding_count` while the downlink is congested.
    max_congested_count: usize,
    /// The limit on the requests to one source in one call of [`Self::poll_requests`].
    max_burst_count: usize,
    sources: Vec<Source>,
    timeout_count: u64,
    attempt_count: u64,
    rotation_count: u64,
    /// The longest time for which an item without a free source is not examined, and the shortest
    /// between two passes, in half timeouts.
    idle_factor: u32,
    random: ChaCha8Rng,
}

impl<Key: Ord + Copy> RequestTracker<Key> {
    /// Starts without items. `seed` is random, so that faulty peers cannot arrange to be asked first.
    pub fn new(committee: Committee, seed: u64) -> Self {
        Self {
            items: BTreeMap::new(),
            deadlines: BTreeSet::new(),
            ready_keys: BTreeSet::new(),
            outstanding_count: 0,
            max_congested_count: committee.get_size() / 4 + 1,
            max_burst_count: usize::MAX,
            sources: vec![Source::UNTRIED; committee.get_size()],
            timeout_count: 0,
            attempt_count: 0,
            rotation_count: 0,
            idle_factor: 1,
            random: ChaCha8Rng::seed_from_u64(seed),
        }
    }

    /// Adds the peer indexes below `peer_count`.
    pub fn add_sources(&mut self, peer_count: usize) {
        self.sources.resize(peer_count.max(self.sources.len()), Source::UNTRIED);
    }

    /// Spreads consecutive attempts over `source_count` sources. A lasting stream of requests would
    /// otherwise stay with the best few until it exceeds their shares of the uplink, and times out.
    pub fn set_rotation_count(&mut self, source_count: usize) {
        self.rotation_count = source_count as u64;
    }

    /// For sources that have reported holding their item: the caller calls [`Self::insert`] when an
    /// item gains one. An item without a free source is then rarely examined, and a silent source is
    /// rarely asked again, because it has probably queued the request and would answer both.
    pub fn with_reported_sources(self) -> Self {
        Self { idle_factor: 16, ..self }
    }

    /// For small items: allows `factor` times as many outstanding attempts on a congested downlink.
    pub fn with_congestion_factor(self, factor: usize) -> Self {
        Self { max_congested_count: self.max_congested_count * factor, ..self }
    }

    /// For sources that queue only `max_burst_count` requests: one poll sends no more to each.
    pub fn with_burst_limit(self, max_burst_count: usize) -> Self {
        Self { max_burst_count, ..self }
    }

    /// Requests `key` from `due_at` on, until it is removed. For a tracked key, it only brings
    /// forward an attempt that is not outstanding.
    pub fn insert(&mut self, key: Key, due_at: Timestamp) {
        let is_earlier = |item: &Item| item.awaited.is_empty() && item.deadline > Some(due_at);
        if self.items.get(&key).is_none_or(is_earlier) {
            self.set_deadline(key, due_at);
        }
    }

    /// Stops requesting `key`, and returns whether it was tracked.
    pub fn remove(&mut self, key: Key) -> bool {
        self.end_attempt(key);
        let Some(item) = self.items.remove(&key) else { return false };
        match item.deadline {
            Some(deadline) => self.deadlines.remove(&(deadline, key)),
            None => self.ready_keys.remove(&key),
        }
    }

    /// Removes the keys that `is_needed` rejects.
    pub fn retain(&mut self, mut is_needed: impl FnMut(Key) -> bool) {
        let keys: Vec<_> = self.items.keys().copied().filter(|key| !is_needed(*key)).collect();
        keys.into_iter().for_each(|key| _ = self.remove(key));
    }

    /// Returns whether `key` is tracked.
    pub fn contains(&self, key: Key) -> bool {
        self.items.contains_key(&key)
    }

    /// Iterates over the tracked keys.
    pub fn iter_keys(&self) -> impl Iterator<Item = Key> {
        self.items.keys().copied()
    }

    /// Returns the number of tracked keys.
    pub fn get_item_count(&self) -> usize {
        self.items.len()
    }

    /// Returns the number of items with an outstanding attempt.
    pub fn get_outstanding_count(&self) -> usize {
        self.outstanding_count
    }

    /// Returns the number of attempts that have timed out.
    pub fn get_timeout_count(&self) -> u64 {
        self.timeout_count
    }

    /// Returns when [`Self::poll_requests`] must be called if no reply arrives first.
    pub fn get_deadline(&self) -> Option<Timestamp> {
        self.deadlines.first().map(|(deadline, _)| *deadline)
    }

    /// Returns whether `sender` has been asked for `key` and has not replied yet. A late reply
    /// counts. Unless the caller then removes `key`, the next attempt starts at the timeout.
    pub fn accept_reply(&mut self, key: Key, sender: ServerIndex) -> bool {
        let Some(item) = self.items.get_mut(&key) else { return false };
        let is_solicited = item.unanswered.contains(sender);
        item.unanswered.remove(sender);
        if self.end_request(key, sender) {
            self.record_success(sender);
        }
        is_solicited
    }

    /// Records that `sender`, which answers in order, has supplied `key`. Its later requests time out
    /// at `deadline` or later, and a late reply improves its rank. So a busy source causes no
    /// duplicates, and ranks before a silent one. It can postpone a request once for each earlier one.
    pub fn observe_progress(&mut self, key: Key, sender: ServerIndex, deadline: Timestamp) {
        let Some(item) = self.items.get(&key).filter(|it| it.unanswered.contains(sender)) else {
            return;
        };
        if !item.awaited.contains(sender) {
            return self.record_success(sender);
        }
        let later_items = self.items.iter().filter(|(_, it)| {
            it.awaited.contains(sender)
                && it.attempt_number > item.attempt_number
                && it.deadline < Some(deadline)
        });
        let keys: Vec<_> = later_items.map(|(key, _)| *key).collect();
        keys.into_iter().for_each(|key| self.set_deadline(key, deadline));
    }

    /// Tries another source at once, because `sender` lacks `key` or cannot queue the request.
    pub fn handle_refusal(&mut self, key: Key, sender: ServerIndex, now: Timestamp) {
        if self.end_request(key, sender) {
            self.record_failure(sender);
            self.insert(key, now);
        }
    }

    /// Lets the outstanding attempt for `key` time out at `now`.
    pub fn expire_attempt(&mut self, key: Key, now: Timestamp) {
        if self.items.get(&key).is_some_and(|item| !item.awaited.is_empty()) {
            self.set_deadline(key, now);
        }
    }

    /// Ranks `peer` lower, as after a timeout.
    pub fn record_failure(&mut self, peer: ServerIndex) {
        let source = &mut self.sources[peer.as_usize()];
        source.failure_rate = source.failure_rate.midpoint(1.0);
    }

    /// Returns the requests to send now, by ascending key. `get_sources` returns the peers that
    /// probably hold an item, and is called only for the items that are due.
    pub fn poll_requests(
        &mut self,
        peers: &PeerTable,
        policy: &RequestPolicy,
        now: Timestamp,
        mut get_sources: impl FnMut(Key) -> ServerSet,
    ) -> Vec<(ServerIndex, Key)> {
        self.expire_deadlines(now);
        let policy = &policy.adapt_to_congestion(peers, self.max_congested_count);
        let (mut requests, mut costs) = (Vec::new(), None);
        let mut saturated_sources = ServerSet::EMPTY;
        let idle_duration = policy.timeout / 2 * self.idle_factor;
        while self.outstanding_count < policy.max_outstanding_count
            && let Some(key) = self.ready_keys.pop_first()
        {
            let costs = costs.get_or_insert_with(|| self.draw_costs(peers, policy));
            let item = self.items.entry(key).or_default();
            let sources = get_sources(key) & peers.get_reachable();
            let candidates =
                item.find_unasked(sources, policy.timeout, idle_duration, now) - saturated_sources;
            let fan_out = (policy.fan_out.start())
                .saturating_mul(2usize.saturating_pow(item.timeout_count))
                .min(*policy.fan_out.end());
            let mut round_trip = None;
            for peer in choose_sources(&self.sources, costs, policy, candidates).take(fan_out) {
                item.awaited.insert(peer);
                round_trip = round_trip.max(Some(peers.get_bounded_round_trip(peer)));
                let source = &mut self.sources[peer.as_usize()];
                source.outstanding_count += 1;
                source.rotation_end = self.attempt_count + self.rotation_count;
                requests.push((peer, key));
                if requests.len() >= self.max_burst_count
                    && requests.iter().filter(|it| it.0 == peer).count() >= self.max_burst_count
                {
                    saturated_sources.insert(peer);
                }
            }
            self.attempt_count += 1;
            item.attempt_number = self.attempt_count;
            item.asked |= item.awaited;
            item.unanswered |= item.awaited;
            self.outstanding_count += usize::from(round_trip.is_some());
            // Without a free source, the item is examined again, because it may gain one.
            let next_pass_at = item.next_pass_at.filter(|it| *it > now).unwrap_or(Timestamp::MAX);
            let idle_until = next_pass_at.min(now + idle_duration);
            self.set_deadline(key, round_trip.map_or(idle_until, |it| now + it + policy.timeout));
        }
        requests
    }

    fn record_success(&mut self, peer: ServerIndex) {
        self.sources[peer.as_usize()].failure_rate *= 0.75;
    }

    fn expire_deadlines(&mut self, now: Timestamp) {
        while let Some(&(deadline, key)) = self.deadlines.first()
            && deadline <= now
        {
            self.deadlines.pop_first();
            let silent_sources = self.end_attempt(key);
            silent_sources.iter().for_each(|peer| self.record_failure(peer));
            let item = self.items.entry(key).or_default();
            item.deadline = None;
            if !silent_sources.is_empty() {
                item.timeout_count = item.timeout_count.saturating_add(1);
                self.timeout_count += 1;
            }
            self.ready_keys.insert(key);
        }
    }

    /// Returns each peer's expected reply time in seconds. Its random part spreads the requests of
    /// different polls and servers over the sources at a similar distance.
    fn draw_costs(&mut self, peers: &PeerTable, policy: &RequestPolicy) -> Vec<f32> {
        let compute_cost = |(source, peer): (&Source, ServerIndex)| {
            let timeout_count = source.failure_rate * FAILURE_COST_TIMEOUTS
                + f32::from(source.rotation_end > self.attempt_count) * ROTATION_COST_TIMEOUTS
                + self.random.random_range(0.0..0.25);
            peers.get_round_trip(peer).as_secs_f32() + policy.timeout.as_secs_f32() * timeout_count
        };
        self.sources.iter().zip((0..).map(ServerIndex)).map(compute_cost).collect()
    }

    fn set_deadline(&mut self, key: Key, deadline: Timestamp) {
        if let Some(previous) = self.items.entry(key).or_default().deadline.replace(deadline) {
            self.deadlines.remove(&(previous, key));
        }
        self.deadlines.insert((deadline, key));
    }

    /// Ends the outstanding attempt for `key`, and returns the sources that have not answered it.
    fn end_attempt(&mut self, key: Key) -> ServerSet {
        let awaited = self.items.get(&key).map_or(ServerSet::EMPTY, |item| item.awaited);
        awaited.iter().for_each(|peer| _ = self.end_request(key, peer));
        awaited
    }

    /// Ends the outstanding request for `key` to `peer`, and returns whether there was one.
    fn end_request(&mut self, key: Key, peer: ServerIndex) -> bool {
        let Some(item) = self.items.get_mut(&key).filter(|item| item.awaited.contains(peer)) else {
            return false;
        };
        item.awaited.remove(peer);
        self.outstanding_count -= usize::from(item.awaited.is_empty());
        self.sources[peer.as_usize()].outstanding_count -= 1;
        true
    }
}

impl Item {
    /// Returns the `sources` that the current pass has not asked. Once it has asked all, the next
    /// pass starts after a back-off of at least `min_delay`, which does not delay a new source.
    fn find_unasked(
        &mut self,
        sources: ServerSet,
        timeout: Duration,
        min_delay: Duration,
        now: Timestamp,
    ) -> ServerSet {
        let take_start = || now + self.backoff.take_delay(timeout / 2).max(min_delay);
        if !sources.is_empty()
            && sources.is_subset(&self.asked)
            && now >= *self.next_pass_at.get_or_insert_with(take_start)
        {
            (self.asked, self.next_pass_at) = (ServerSet::EMPTY, None);
        }
        sources - self.asked
    }
}

/// Iterates over the `candidates` that have a free request, by their expected reply time.
fn choose_sources(
    sources: &[Source],
    costs: &[f32],
    policy: &RequestPolicy,
    candidates: ServerSet,
) -> impl Iterator<Item = ServerIndex> + use<> {
    let compute_cost = |peer: ServerIndex| {
        let request_count = sources[peer.as_usize()].outstanding_count;
        let queueing_cost = policy.reply_duration.as_secs_f32() * request_count as f32;
        (request_count < policy.max_requests_per_source)
            .then_some((costs[peer.as_usize()] + queueing_cost, peer))
    };
    let mut ranking: Vec<_> = candidates.iter().filter_map(compute_cost).collect();
    std::iter::from_fn(move || {
        let index = (0..ranking.len()).min_by(|a, b| ranking[*a].0.total_cmp(&ranking[*b].0))?;
        Some(ranking.swap_remove(index).1)
    })
}
