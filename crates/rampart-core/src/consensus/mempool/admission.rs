//! Decides how many bytes of own events may wait for a batch or a relay (journal/admission.md).
//!
//! A queue grows because the load has risen, or because the DAG pauses. In the first case a long
//! queue only adds delay, so it holds what has left it in about a second. In the second it drains
//! again, so it may grow for as long as its events can still commit in time.

use super::{batch_controller::BatchController, recent_bytes::RecentBytes};
use crate::{Timestamp, consensus::common::View};
use std::time::Duration;

/// The size of waiting events at which submissions are always refused.
pub const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The time for which an event may wait at any load, unless two rounds are longer.
const QUEUE_DELAY: Duration = Duration::from_secs(1);
/// The predicted time to storage up to which a pause extends that wait. The rest of the 5 s of P4
/// covers the error of the prediction.
const MAX_COMMIT_DELAY: Duration = Duration::from_millis(4500);

/// The own events that are in no batch yet.
pub struct WaitingBytes {
    /// The size of those in the queues, and of those that relays have got late.
    pub delayed: usize,
    /// The size of all, with the forwards that no relay has proposed.
    pub total: usize,
}

/// Compares the waiting events with the rate at which they have drained.
#[derive(Default)]
pub(super) struct AdmissionLimit {
    /// The own events that have entered an own or a relay's batch, on the controller's clock.
    drained: RecentBytes,
    /// What has arrived in a pause and still waits. It does not count against the limit.
    backlog_bytes: f64,
    /// Set by a pause that no queue can bridge, until most of its backlog has drained.
    is_draining: bool,
    updated_at: Timestamp,
    fill_ratio: f64,
}

impl AdmissionLimit {
    /// Counts own events that a batch holds.
    pub fn add_drained(&mut self, byte_count: usize, controller: &BatchController) {
        self.drained.add_bytes(byte_count, controller.get_time());
    }

    /// Forgets the drain rate.
    pub fn clear_drained(&mut self) {
        self.drained = RecentBytes::default();
    }

    /// Returns the size of the waiting events as a share of that above which submissions are refused.
    pub fn get_fill_ratio(&self) -> f64 {
        self.fill_ratio
    }

    /// Computes that share.
    pub fn update_fill_ratio(
        &mut self,
        view: &View,
        controller: &BatchController,
        waiting: WaitingBytes,
    ) {
        let queue_delay = compute_queue_delay(view);
        self.drained.expire_samples(controller.get_time().saturating_sub(queue_delay));
        let drained_bytes = self.drained.get_byte_count() as f64;
        // An idle server has drained nothing, and its window covers only a few short rounds. Below
        // one round of the rate, submissions would be refused before any were forwarded.
        let idle_bytes = (controller.get_bytes_per_second() * queue_delay.as_secs_f64() / 2.0)
            .min(view.context.federation.get_max_batch_bytes() as f64);
        let mut limit = (drained_bytes + controller.get_batch_bytes(view) as f64).max(idle_bytes);
        // Congestion adds its own delay to that of the queue.
        limit /= if controller.is_congested() { 2.0 } else { 1.0 };

        let elapsed = view.now.saturating_sub(std::mem::replace(&mut self.updated_at, view.now));
        let pause = controller.get_pause_duration();
        if pause.is_zero() {
            // The allowance decays, so that a lasting overload does not keep a long queue.
            let decay = elapsed.div_duration_f64(2 * MAX_COMMIT_DELAY).min(1.0);
            self.backlog_bytes = (self.backlog_bytes * (1.0 - decay)).min(waiting.total as f64);
            self.is_draining &= waiting.delayed as f64 > limit / 2.0;
        } else {
            self.backlog_bytes += drained_bytes * elapsed.div_duration_f64(queue_delay);
            self.is_draining |= pause > MAX_COMMIT_DELAY.max(2 * queue_delay);
        }
        let is_late = view.timing.is_stalled(view.now)
            && pause + queue_delay + controller.get_commit_delay() > MAX_COMMIT_DELAY;
        limit = if self.is_draining || is_late { limit / 2.0 } else { limit + self.backlog_bytes };
        self.fill_ratio = waiting.delayed as f64 / limit.clamp(1.0, MAX_QUEUED_BYTES as f64);
    }
}

/// Returns the time for which an event may wait at any load.
pub(super) fn compute_queue_delay(view: &View) -> Duration {
    QUEUE_DELAY.max(view.timing.get_active_round_duration() * 2)
}
