//! Decides how many bytes of own events may wait for a batch or a relay (journal/admission.md).
//!
//! In an overload a long queue only adds delay, so the queue holds what has left it in about a
//! second. After a pause or a burst it drains again, so it may grow further while its events can
//! still commit in time. It grows faster in an overload, which tells the two apart.

use super::{batch_controller::BatchController, recent_bytes::RecentBytes};
use crate::Timestamp;
use crate::consensus::common::{ConsensusCounters, View};
use rampart_types::{MAX_EVENT_BYTES, api::MAX_BULK_REQUEST_BYTES};
use std::time::Duration;

/// The size of waiting events at which submissions are always refused.
pub const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The time for which an event may wait at any load, unless two rounds are longer.
const QUEUE_DELAY: Duration = Duration::from_secs(1);
/// The predicted time to storage up to which it may wait longer. The rest of the 5 s of P4 covers
/// the error of the prediction.
pub(super) const MAX_COMMIT_DELAY: Duration = Duration::from_millis(4500);
/// A pause closes admission once all authors together need this long for the load that it has held up.
const MAX_BACKLOG_DURATION: Duration = Duration::from_secs(2);
/// The period over which the load of the federation is measured.
const LOAD_PERIOD: Duration = Duration::from_secs(4);
/// The rounds for which the allowance outlasts a pause. Relays are full at first, so a queue still grows.
const RECOVERY_ROUNDS: u32 = 10;
/// The time within which the requests of one burst arrive.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// The share of the relays' spare rate that a burst may expect. Forwarding starts with small windows.
const BURST_SHARE_OF_RELAYS: f64 = 0.25;
/// The smallest limit in congestion, in smallest windows. One late batch then causes no refusal.
const MIN_WINDOWS_IN_CONGESTION: f64 = 2.0;
/// The same after a refusal. That window follows genesis, and can be seconds of a slow CPU's work.
const MIN_WINDOWS_IN_OVERLOAD: f64 = 0.5;

/// The own events that wait.
#[derive(Clone, Copy)]
pub(super) struct WaitingBytes {
    /// The size of those in the queues, those that relays have got late, and those beyond a window.
    pub delayed: usize,
    /// The size of those in the queues, and of the forwards that no relay has proposed.
    pub total: usize,
}

/// Compares the waiting events with the rate at which they have drained.
#[derive(Default)]
pub(super) struct AdmissionLimit {
    /// The own events that have entered an own or a relay's batch, on the controller's clock.
    drained: RecentBytes,
    /// The batches of all authors in the same period.
    verified: RecentBytes,
    /// The same in [`LOAD_PERIOD`].
    load: RecentBytes,
    /// What a pause or a burst has added to the limit.
    allowance_bytes: f64,
    /// The last time of a pause without congestion or a recent refusal.
    paused_at: Option<Timestamp>,
    /// Set by a pause that no queue can bridge, until most of its backlog has drained.
    is_draining: bool,
    /// Whether such a pause or its backlog halves the limit.
    is_stalled: bool,
    /// The end of the period after a refusal, in which no burst adds to the limit.
    overloaded_until: Timestamp,
    /// The end of [`BURST_DURATION`] after the queue first exceeded the limit.
    burst_until: Timestamp,
    updated_at: Timestamp,
    limit_bytes: usize,
    fill_ratio: f64,
    free_burst_bytes: usize,
    is_overloaded: bool,
}

impl AdmissionLimit {
    /// Counts own events that a batch holds.
    pub fn add_drained(&mut self, byte_count: usize, controller: &BatchController) {
        self.drained.add_bytes(byte_count, controller.get_time());
    }

    /// Counts a batch of any author.
    pub fn add_verified(&mut self, byte_count: usize, controller: &BatchController) {
        self.verified.add_bytes(byte_count, controller.get_time());
        self.load.add_bytes(byte_count, controller.get_time());
    }

    /// Forgets the drain rate.
    pub fn clear_drained(&mut self) {
        self.drained = RecentBytes::default();
    }

    /// Returns the size of waiting events above which submissions are refused.
    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Returns the size of the waiting events as a share of that limit.
    pub fn get_fill_ratio(&self) -> f64 {
        self.fill_ratio
    }

    /// Returns the size of the further events that can commit in time.
    pub fn get_free_burst_bytes(&self) -> usize {
        self.free_burst_bytes
    }

    /// Returns whether new requests must be refused.
    pub fn is_overloaded(&self) -> bool {
        self.is_overloaded
    }

    /// Returns whether a pause is under [`RECOVERY_ROUNDS`] ago, so that a queue shows no overload.
    pub fn is_recovering(&self, view: &View, controller: &BatchController) -> bool {
        let duration = view.timing.get_active_round_duration() * RECOVERY_ROUNDS;
        self.paused_at.is_some_and(|it| view.now < it + duration) && !controller.is_congested()
    }

    /// Adds the state at a proposal to `counters`.
    pub fn count_round(&self, controller: &BatchController, counters: &mut ConsensusCounters) {
        counters.overloaded_round_count += u64::from(self.is_overloaded);
        counters.stall_overloaded_round_count += u64::from(self.is_overloaded && self.is_stalled);
        counters.congested_round_count +=
            u64::from(controller.is_congested() || controller.are_acknowledgements_late());
    }

    /// Computes the limits, and compares `waiting` with them.
    pub fn update_limit(
        &mut self,
        view: &View,
        controller: &BatchController,
        waiting: WaitingBytes,
    ) {
        let queue_delay = compute_queue_delay(view);
        let cutoff = controller.get_time().saturating_sub(queue_delay);
        self.drained.expire_samples(cutoff);
        self.verified.expire_samples(cutoff);
        self.load.expire_samples(controller.get_time().saturating_sub(LOAD_PERIOD));
        let base_bytes = self.compute_base_bytes(view, controller);
        self.update_allowance(view, controller, waiting, base_bytes);

        let pause = controller.get_pause_duration();
        self.is_draining = pause > MAX_COMMIT_DELAY.max(2 * queue_delay)
            || self.is_draining && waiting.delayed as f64 > base_bytes / 2.0;
        let author_count = view.peers.get_reachable().len() + 1;
        let capacity = controller.get_bytes_per_second() * author_count as f64;
        let backlog_duration = pause.mul_f64((self.get_load_rate() / capacity).min(1.0));
        let is_late = view.timing.is_stalled(view.now) && backlog_duration > MAX_BACKLOG_DURATION;
        self.is_stalled = self.is_draining || is_late;
        let limit = match self.is_stalled {
            true => base_bytes / 2.0,
            false => base_bytes + self.allowance_bytes,
        };
        self.limit_bytes = (limit as usize).clamp(1, MAX_QUEUED_BYTES);
        self.fill_ratio = waiting.delayed as f64 / self.limit_bytes as f64;
        if self.fill_ratio > 1.0 {
            if view.now >= self.overloaded_until {
                self.burst_until = view.now + BURST_DURATION;
            }
            self.overloaded_until = view.now + MAX_COMMIT_DELAY;
        }

        let may_burst = !(self.is_stalled || controller.is_congested());
        let burst_bytes = if may_burst { self.compute_burst_bytes(view, controller) } else { 0 };
        self.free_burst_bytes =
            burst_bytes.max(2 * self.limit_bytes).saturating_sub(waiting.delayed);
        // A burst may be the start of a general overload, with full relays and a full storage window.
        let drain_duration = MAX_COMMIT_DELAY.saturating_sub(controller.get_target_commit_delay());
        let drainable_bytes = controller.get_bytes_per_second() * drain_duration.as_secs_f64();
        let is_burst = may_burst
            && view.now < self.burst_until
            && waiting.delayed < burst_bytes.min(drainable_bytes as usize);
        self.is_overloaded = self.fill_ratio > 1.0 && !is_burst;
    }

    /// Returns the bytes a second of all authors' batches.
    fn get_load_rate(&self) -> f64 {
        self.load.get_byte_count() as f64 / LOAD_PERIOD.as_secs_f64()
    }

    /// Returns the size of the events that this server and its relays get committed within
    /// [`MAX_COMMIT_DELAY`].
    fn compute_burst_bytes(&self, view: &View, controller: &BatchController) -> usize {
        let queue_delay = compute_queue_delay(view);
        let get_rate = |it: &RecentBytes| it.get_byte_count() as f64 / queue_delay.as_secs_f64();
        let commit_delay = controller.get_commit_delay().max(queue_delay * 3 / 2);
        let seconds = MAX_COMMIT_DELAY.saturating_sub(commit_delay).as_secs_f64();
        let own_bytes = controller.get_bytes_per_second() * seconds;
        let relay_rate = controller.estimate_relay_rate(view, get_rate(&self.verified));
        // Other origins may expect the same relays at the same time.
        let relayed_bytes = (relay_rate * BURST_SHARE_OF_RELAYS * seconds)
            .min(own_bytes.max(MAX_BULK_REQUEST_BYTES as f64));
        let bytes = (own_bytes + relayed_bytes).max(get_rate(&self.drained) * seconds);
        (bytes as usize).min(MAX_QUEUED_BYTES)
    }

    /// Returns the limit in an overload.
    fn compute_base_bytes(&self, view: &View, controller: &BatchController) -> f64 {
        let bytes = (self.drained.get_byte_count() + controller.get_batch_bytes(view)) as f64;
        // An idle server has drained nothing, and its next batch covers only one short round.
        let idle_seconds = compute_queue_delay(view).as_secs_f64() / 2.0;
        let idle_bytes = controller.get_initial_bytes_per_second() * idle_seconds;
        match controller.is_congested() || controller.are_acknowledgements_late() {
            // Congestion adds its own delay to that of the queue.
            true => {
                let window_count = match view.now < self.overloaded_until {
                    true => MIN_WINDOWS_IN_OVERLOAD,
                    false => MIN_WINDOWS_IN_CONGESTION,
                };
                let min_bytes = window_count * controller.get_min_window_bytes() as f64;
                (bytes.max(idle_bytes) / 2.0).max(min_bytes)
            }
            // One large event must not close admission, nor two if they take under a second.
            false => {
                let event_bytes = MAX_EVENT_BYTES as f64;
                bytes.max(idle_bytes + event_bytes + idle_bytes.min(event_bytes))
            }
        }
    }

    /// The allowance grows at the drain rate in a pause, and at half of it while a queue waits
    /// without a refusal. A pause outside an overload adds more. After
    /// [`RECOVERY_ROUNDS`] it ends with the queue, and decays so that no overload keeps it.
    fn update_allowance(
        &mut self,
        view: &View,
        controller: &BatchController,
        waiting: WaitingBytes,
        base_bytes: f64,
    ) {
        let elapsed = view.now.saturating_sub(std::mem::replace(&mut self.updated_at, view.now));
        let (pause, queue_delay) = (controller.get_pause_duration(), compute_queue_delay(view));
        let drained_bytes = self.drained.get_byte_count() as f64;
        let get_bytes = |duration: Duration| drained_bytes * duration.div_duration_f64(queue_delay);
        if !pause.is_zero() {
            self.allowance_bytes += get_bytes(elapsed.min(pause));
            if view.now >= self.overloaded_until && !controller.is_congested() {
                // The clients of crashed servers move to others, whose drain rates predate that.
                let moved_bytes = (self.get_load_rate() * QUEUE_DELAY.as_secs_f64())
                    .min(self.compute_burst_bytes(view, controller) as f64);
                self.allowance_bytes =
                    moved_bytes.max(self.allowance_bytes + get_bytes(elapsed.min(pause)));
                self.paused_at = Some(view.now);
            }
            return;
        }
        // The wait counts twice, because the drain rate can halve.
        let predicted_delay = controller.get_commit_delay() + 2 * queue_delay;
        if view.now >= self.overloaded_until
            && waiting.delayed as f64 > base_bytes / 4.0
            && self.allowance_bytes < get_bytes(MAX_COMMIT_DELAY.saturating_sub(predicted_delay))
        {
            self.allowance_bytes += get_bytes(elapsed / 2);
        }
        if self.is_recovering(view, controller) {
            return;
        }
        let decay = elapsed.div_duration_f64(2 * MAX_COMMIT_DELAY).min(1.0);
        self.allowance_bytes = (self.allowance_bytes * (1.0 - decay)).min(waiting.total as f64);
    }
}

/// Returns the time for which an event may wait at any load.
pub(super) fn compute_queue_delay(view: &View) -> Duration {
    QUEUE_DELAY.max(view.timing.get_active_round_duration() * 2)
}
