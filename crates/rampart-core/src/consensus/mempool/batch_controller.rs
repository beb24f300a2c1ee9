//! Decides how many bytes this server proposes (docs/policy.md, journal/overload.md).
//!
//! Two token buckets apply the known limits: the author rate and the configured uplink. Two
//! [`Window`]s apply the unknown ones, because a shortage of CPU time, disk or link capacity delays
//! either the acknowledgements of a batch or the storage of its commit.

use super::{round_clock::RoundClock, verification_backlog::VerificationBacklog, window::Window};
use crate::consensus::common::{ConsensusConfig, View};
use crate::{Timestamp, link::TokenBucket};
use rampart_types::{AuthorRate, BatchHeader, CommitIndex, Federation, MAX_EVENT_BYTES, Round};
use std::{collections::VecDeque, time::Duration};

/// The share of the uplink for own batches and forwards.
const PAYLOAD_SHARE_OF_UPLINK: f64 = 0.78;
/// The part of that share from which the replies that delay own batches make the uplink *contended*.
/// The rules for that state cause refusals in a burst without a flood; see `journal/full-uplinks.md`.
const CONTENDED_REPLY_SHARE: f64 = 0.25;
/// The charge for one byte of replies on such an uplink. With 1 it is 99% full, and spare replies get no turn.
const CONTENDED_CHARGE_FACTOR: f64 = 1.25;
/// The time constant of the mean rate of replies.
const REPLY_AVERAGE_SECONDS: f64 = 1.0;
/// The shortest period for which one batch may take the uplink's rate.
const MIN_BATCH_PERIOD: Duration = Duration::from_millis(250);
/// The target delay from a proposal to a quorum of acknowledgements, in unloaded rounds. The usual
/// delay is two.
const ACKNOWLEDGEMENT_ROUNDS: u32 = 6;
/// The range of that target. Its end keeps an admitted event within the 5 s of P4.
const ACKNOWLEDGEMENT_DELAYS: [Duration; 2] =
    [Duration::from_millis(600), Duration::from_millis(1200)];
/// The limit to which the target of storage follows the measured rounds. A target below the delay
/// of an empty pipeline shrinks the window in every period, although smaller batches gain nothing.
const MAX_SLOW_ROUND_DELAY: Duration = Duration::from_millis(4000);
/// The same while this server is short of CPU time, so that the load probably slows the rounds.
const MAX_LOADED_ROUND_DELAY: Duration = Duration::from_millis(2000);
/// The target delay from a proposal to the storage of its commit, as a multiple of that target.
const STORAGE_DELAY_FACTOR: u32 = 3;
/// The configured rounds of the genesis rate that the storage window allows at first. Fsyncs and
/// CPU time make a loaded round of a few milliseconds many times as long.
const INITIAL_STORAGE_ROUNDS: u32 = 90;
/// One batch takes at most the storage window divided by this, so that a slow disk gets short rounds.
const MIN_BATCHES_IN_FLIGHT: usize = 4;
/// The smallest windows of all authors total `round_payload_bytes` divided by this.
const MIN_WINDOW_DIVISOR: usize = 16;

/// The limits on the next own batch.
pub(super) struct BatchController {
    author_rate: AuthorRate,
    upload_bytes_per_second: f64,
    author_bucket: TokenBucket,
    /// Holds one batch period, so that a burst waits in the mempool, where relays can still take
    /// it, and not in the uplink.
    uplink_bucket: TokenBucket,
    /// The mean rate of the replies that have delayed own batches, for each recipient, and its last update.
    reply_rate: (f64, Timestamp),
    /// When this server last proposed a vertex.
    proposed_at: Timestamp,
    /// The share of about the last second in which a group commit was outstanding.
    writing_share: f64,
    /// The time of the last update, and whether one was outstanding then.
    write_sample: (Timestamp, bool),
    /// When the last commit was ordered.
    committed_at: Timestamp,
    /// Stops while rounds pause.
    clock: RoundClock,
    /// Stops while commits pause, because undecided slots are no congestion. It times `unstored`.
    commit_clock: RoundClock,
    /// The last rounds and their starts on `clock`.
    round_starts: VecDeque<(Round, Timestamp)>,
    unacknowledged: Window,
    unstored: Window,
    verification: VerificationBacklog,
    /// The own batches in commits that the ledger has not stored.
    ordered: VecDeque<(CommitIndex, BatchHeader)>,
}

impl BatchController {
    /// Starts with full buckets and empty windows.
    pub fn new(config: &ConsensusConfig, federation: &Federation) -> Self {
        let author_rate =
            AuthorRate::for_author(federation, config.federation_link_bytes_per_second);
        let min_window_bytes = federation.get_author_bytes_per_round().div_ceil(MIN_WINDOW_DIVISOR);
        Self {
            author_rate,
            upload_bytes_per_second: config.upload_bytes_per_second as f64,
            author_bucket: TokenBucket::new(author_rate.bytes_per_second),
            uplink_bucket: TokenBucket::new(author_rate.bytes_per_second),
            reply_rate: Default::default(),
            proposed_at: Timestamp::ZERO,
            clock: RoundClock::default(),
            commit_clock: RoundClock::default(),
            writing_share: 0.0,
            write_sample: (Timestamp::ZERO, false),
            committed_at: Timestamp::ZERO,
            round_starts: VecDeque::new(),
            unacknowledged: Window::new(min_window_bytes, ACKNOWLEDGEMENT_DELAYS[0]),
            unstored: Window::new(
                min_window_bytes * STORAGE_DELAY_FACTOR as usize,
                ACKNOWLEDGEMENT_DELAYS[0],
            ),
            verification: VerificationBacklog::new(federation.get_parameters().round_payload_bytes),
            ordered: VecDeque::new(),
        }
    }

    /// Forgets the batches in flight, and the congestion that they have shown.
    pub fn reset_windows(&mut self, view: &View) {
        let initial = Self::new(view.timing.get_config(), &view.context.federation);
        (self.unacknowledged, self.unstored) = (initial.unacknowledged, initial.unstored);
        self.ordered.clear();
    }

    /// Returns the time on the [`RoundClock`].
    pub fn get_time(&self) -> Timestamp {
        self.clock.get_time()
    }

    /// Returns the duration of the current pause of the DAG, or zero.
    pub fn get_pause_duration(&self) -> Duration {
        self.clock.get_pause_duration()
    }

    /// Returns the present time from the proposal of an own batch to the storage of its commit.
    pub fn get_commit_delay(&self) -> Duration {
        self.unstored.get_delay(self.commit_clock.get_time())
    }

    /// Returns the value at which the storage window holds that time in an overload.
    pub fn get_target_commit_delay(&self) -> Duration {
        self.unstored.get_target_delay()
    }

    /// Returns the smallest size of the acknowledgement window.
    pub fn get_min_window_bytes(&self) -> usize {
        self.unacknowledged.get_min_bytes()
    }

    /// Returns the bytes by which the own batches exceed a congested window.
    pub fn get_excess_bytes(&self) -> usize {
        self.unacknowledged.get_excess_bytes().max(self.unstored.get_excess_bytes())
    }

    /// Returns whether the acknowledgement window is congested, at whatever rate.
    pub fn are_acknowledgements_late(&self) -> bool {
        self.unacknowledged.get_capacity().is_some()
    }

    /// Returns whether a window limits the batches to less than half of the author rate.
    pub fn is_congested(&self) -> bool {
        let capacities = [&self.unacknowledged, &self.unstored].map(|it| it.get_capacity());
        capacities.into_iter().flatten().any(|rate| rate < self.author_rate.bytes_per_second / 2.0)
    }

    /// Returns the rate that the author rate and the uplink allow.
    pub fn get_max_bytes_per_second(&self) -> f64 {
        self.uplink_bucket.get_bytes_per_second().min(self.author_rate.bytes_per_second)
    }

    /// Returns the rate that any congestion also allows.
    pub fn get_bytes_per_second(&self) -> f64 {
        let capacities = [&self.unacknowledged, &self.unstored].map(|it| it.get_capacity());
        capacities.into_iter().flatten().fold(self.get_max_bytes_per_second(), f64::min)
    }

    /// Returns the rate that is safe to expect of a server that has proposed little lately.
    pub fn get_initial_bytes_per_second(&self) -> f64 {
        self.get_bytes_per_second().min(self.unstored.get_bytes_per_second())
    }

    /// Returns the rate of forwards that the uplink and the honest peers have left while the batches
    /// of all authors total `used_bytes_per_second`.
    pub fn estimate_relay_rate(&self, view: &View, used_bytes_per_second: f64) -> f64 {
        let (own_rate, peer_count) =
            (self.get_bytes_per_second(), view.peers.get_reachable().len());
        // Unreachable servers are among the `f` faulty ones.
        let honest_count = peer_count.min(view.get_committee().get_quorum() - 1);
        let uplink_rate =
            self.upload_bytes_per_second * PAYLOAD_SHARE_OF_UPLINK - own_rate * peer_count as f64;
        (own_rate * honest_count as f64 - used_bytes_per_second).min(uplink_rate).max(0.0)
    }

    /// Returns the size that no batch exceeds at `time`, if `share` of the author's burst is usable.
    pub fn get_balance(&self, view: &View, time: Timestamp, share: f64) -> usize {
        // On a link far below that of genesis, a maximum batch would hold many seconds of the rate.
        let max_bytes = (2.0 * self.compute_period_bytes(view)) as usize + MAX_EVENT_BYTES;
        let burst_bytes = (self.author_rate.burst_bytes.min(max_bytes) as f64 * share) as usize;
        match self.get_uplink_bytes(view, time) {
            0 => 0,
            uplink_bytes => (self.author_bucket.get_balance(burst_bytes, view.now))
                .min(uplink_bytes + MAX_EVENT_BYTES),
        }
    }

    /// Returns what recent batches have left of the author rate of one batch period.
    pub fn get_spare_bytes(&self, view: &View) -> usize {
        self.author_bucket.get_balance(self.compute_period_bytes(view).ceil() as usize, view.now)
    }

    fn compute_period_bytes(&self, view: &View) -> f64 {
        self.author_rate.bytes_per_second * self.compute_batch_period(view).as_secs_f64()
    }

    /// Returns the size limit of a repeated proposal or an accepted forward. It reaches any earlier
    /// value of [`Self::get_balance`], which falls with the duration of a round.
    pub fn get_max_item_bytes(&self, view: &View) -> usize {
        match self.get_uplink_bytes(view, view.now) {
            0 => 0,
            _ => self.author_bucket.get_balance(self.author_rate.burst_bytes, view.now),
        }
    }

    /// Returns the bytes that the uplink takes at `time`. A batch may exceed them by one item.
    pub fn get_uplink_bytes(&self, view: &View, time: Timestamp) -> usize {
        // Replies will take their part of the refill until `time`.
        let reply_share = self.get_reply_share(view.now) * CONTENDED_CHARGE_FACTOR;
        let time = match self.is_uplink_contended(view.now) {
            true => time - time.saturating_sub(view.now).mul_f64(reply_share.min(1.0)),
            false => time,
        };
        self.uplink_bucket.get_balance(self.compute_uplink_burst(view), time)
    }

    /// Returns the size of the full uplink bucket.
    pub fn compute_uplink_burst(&self, view: &View) -> usize {
        let period = self.compute_batch_period(view);
        (self.uplink_bucket.get_bytes_per_second() * period.as_secs_f64()).ceil() as usize
    }

    /// Returns whether replies take more than [`CONTENDED_REPLY_SHARE`] of the uplink's rate.
    pub fn is_uplink_contended(&self, now: Timestamp) -> bool {
        self.get_reply_share(now) > CONTENDED_REPLY_SHARE
    }

    fn get_reply_share(&self, now: Timestamp) -> f64 {
        self.get_reply_rate(now) / self.uplink_bucket.get_bytes_per_second().max(1.0)
    }

    fn get_reply_rate(&self, now: Timestamp) -> f64 {
        let (rate, charged_at) = self.reply_rate;
        rate * (-now.saturating_sub(charged_at).as_secs_f64() / REPLY_AVERAGE_SECONDS).exp()
    }

    /// Returns the free bytes in both windows. A batch may exceed them by one item.
    pub fn get_window_bytes(&self, view: &View) -> usize {
        let batch_period = view.timing.get_active_round_duration() * 3 / 2;
        self.unacknowledged
            .get_free_bytes(batch_period)
            .min(self.unstored.get_free_bytes(batch_period))
            .min(self.unstored.get_size() / MIN_BATCHES_IN_FLIGHT)
    }

    /// Returns the size at which the next batch is full.
    pub fn get_batch_bytes(&self, view: &View) -> usize {
        self.get_balance(view, view.now, 1.0).min(self.get_window_bytes(view))
    }

    /// Sets the link rate from which the author rate follows.
    pub fn set_link_rate(&mut self, view: &View, bytes_per_second: u64) {
        let rate = AuthorRate::for_author(&view.context.federation, Some(bytes_per_second));
        if rate != self.author_rate {
            self.author_rate = rate;
            self.author_bucket.set_bytes_per_second(rate.bytes_per_second, view.now);
        }
    }

    /// Updates the rate and the windows.
    pub fn adjust_limits(&mut self, view: &View) {
        let uplink_rate =
            self.upload_bytes_per_second * PAYLOAD_SHARE_OF_UPLINK / count_recipients(view) as f64;
        self.uplink_bucket.set_bytes_per_second(uplink_rate, view.now);

        self.clock.advance_time(view, view.timing.get_round_advanced_at());
        self.commit_clock.advance_time(view, self.committed_at);
        self.adjust_windows(view);
    }

    /// Sets the target delays, and the sizes that allow the rate of genesis until a batch is late.
    fn adjust_windows(&mut self, view: &View) {
        let genesis_rate = AuthorRate::for_author(&view.context.federation, None).bytes_per_second;
        let get_initial_bytes = |delay: Duration| (genesis_rate * delay.as_secs_f64()) as usize;
        let configured_round = view.timing.get_configured_round_duration();
        let configured_delay = compute_target_delay(configured_round);
        let usual_delay = (configured_round * ACKNOWLEDGEMENT_ROUNDS).min(configured_delay);

        // An attack can slow all rounds, and smaller batches would not shorten them.
        let recent_delay = self.measure_recent_rounds(view);
        let unloaded_delay = compute_target_delay(view.timing.get_unloaded_round_duration());
        let is_loaded = view.timing.get_round_interval() > view.timing.get_config().round_interval;
        let slow_delay =
            recent_delay.min(if is_loaded { MAX_LOADED_ROUND_DELAY } else { MAX_SLOW_ROUND_DELAY });
        self.unacknowledged.advance_to(
            self.get_time(),
            unloaded_delay.max(recent_delay),
            get_initial_bytes(usual_delay.max(slow_delay)),
        );

        // The load can slow them too, so this window follows them only up to a limit, and
        // not for the time that they wait for this server's disk.
        let slow_delay = slow_delay.mul_f64(1.0 - self.writing_share);
        let storage_delay =
            configured_delay.max(slow_delay) + configured_delay * (STORAGE_DELAY_FACTOR - 1);
        let initial_delay = (configured_round * INITIAL_STORAGE_ROUNDS)
            .min(configured_delay * STORAGE_DELAY_FACTOR);
        self.unstored.advance_to(
            self.commit_clock.get_time(),
            storage_delay,
            get_initial_bytes(initial_delay),
        );
    }

    /// Returns the duration of the rounds within which a batch gets its quorum. An average would
    /// follow a slowdown too late.
    fn measure_recent_rounds(&mut self, view: &View) -> Duration {
        let (round, now) = (view.get_base_round(), self.get_time());
        if self.round_starts.back().is_none_or(|(last_round, _)| *last_round < round) {
            self.round_starts.push_back((round, now));
            let count = self.round_starts.len().saturating_sub(ACKNOWLEDGEMENT_ROUNDS as usize);
            self.round_starts.drain(..count);
        }
        let get_start = |index| self.round_starts.get(index).map_or(now, |(_, start)| *start);
        (get_start(self.round_starts.len() - 1) - get_start(0)).max(now - get_start(1))
    }

    /// Returns the time whose share of the uplink one batch may take. A long round loses none of it.
    fn compute_batch_period(&self, view: &View) -> Duration {
        (view.timing.get_active_round_duration() * 5 / 4)
            .max(MIN_BATCH_PERIOD)
            .max(view.now.saturating_sub(self.proposed_at))
    }

    /// Records whether a group commit is outstanding from `now` on.
    pub fn observe_writing(&mut self, now: Timestamp, is_writing: bool) {
        let (sampled_at, was_writing) =
            std::mem::replace(&mut self.write_sample, (now, is_writing));
        let weight = now.saturating_sub(sampled_at).as_secs_f64().min(1.0);
        self.writing_share += weight * (f64::from(u8::from(was_writing)) - self.writing_share);
    }

    /// Records that a commit has been ordered at `now`.
    pub fn observe_commit(&mut self, now: Timestamp) {
        self.committed_at = now;
    }

    /// Records that this server has proposed a vertex at `now`.
    pub fn observe_proposal(&mut self, now: Timestamp) {
        self.proposed_at = now;
    }

    /// Counts any author's verified batch.
    pub fn observe_verified(&mut self, byte_count: usize) {
        self.verification.add_verified(byte_count);
    }

    /// Returns whether a verification queue of `queued_bytes` is the first evidence of congestion.
    pub fn detect_backlog(&mut self, view: &View, queued_bytes: usize) -> bool {
        self.verification.detect_backlog(
            view.now,
            queued_bytes,
            compute_target_delay(view.timing.get_unloaded_round_duration()) / 2,
        ) && self.unacknowledged.set_congested()
    }

    /// Charges a proposal. Receivers count a repeated one against the author rate too.
    pub fn charge_batch(&mut self, view: &View, header: BatchHeader, is_new: bool) {
        self.author_bucket.spend(header.size as usize, view.now);
        self.uplink_bucket.spend(header.size as usize, view.now);
        if is_new {
            self.unacknowledged.add_batch(header, self.get_time());
            self.unstored.add_batch(header, self.commit_clock.get_time());
        }
    }

    /// Charges `byte_count` bytes of replies to the uplink.
    pub fn charge_uplink(&mut self, view: &View, byte_count: usize) {
        let byte_count = (byte_count / count_recipients(view)) as f64;
        let factor = if self.is_uplink_contended(view.now) { CONTENDED_CHARGE_FACTOR } else { 1.0 };
        self.uplink_bucket.spend((byte_count * factor) as usize, view.now);
        self.reply_rate =
            (self.get_reply_rate(view.now) + byte_count / REPLY_AVERAGE_SECONDS, view.now);
    }

    /// Records that a majority acknowledges an own batch. Beside `f` peers that acknowledge nothing, its
    /// quorum needs the slowest honest server. Smaller batches seldom shorten that server's lag.
    pub fn observe_majority(&mut self, header: BatchHeader) {
        self.unacknowledged.extend_deadline(header, self.get_time());
    }

    /// Records that a quorum acknowledges an own batch.
    pub fn observe_acknowledged(&mut self, header: BatchHeader) {
        self.unacknowledged.complete_batch(header, self.get_time());
    }

    /// Records that the commit at `commit_index` orders an own batch.
    pub fn observe_ordered(&mut self, commit_index: CommitIndex, header: BatchHeader) {
        self.observe_acknowledged(header);
        self.ordered.push_back((commit_index, header));
    }

    /// Records that the ledger has stored the commits up to `stored_index`.
    pub fn observe_stored(&mut self, stored_index: CommitIndex) {
        while let Some((_, header)) = self.ordered.pop_front_if(|(index, _)| *index <= stored_index)
        {
            self.unstored.complete_batch(header, self.commit_clock.get_time());
        }
    }
}

/// Returns the target delay of acknowledgements in rounds of `round_duration`.
fn compute_target_delay(round_duration: Duration) -> Duration {
    let delay = round_duration * ACKNOWLEDGEMENT_ROUNDS;
    let [min_delay, max_delay] = ACKNOWLEDGEMENT_DELAYS;
    delay.clamp(min_delay, max_delay).max(delay / 2)
}

/// Returns the number of copies of a batch.
fn count_recipients(view: &View) -> usize {
    view.peers.get_reachable().len().max(view.get_committee().get_quorum() - 1).max(1)
}
