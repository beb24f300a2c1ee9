//! Limits the admitted events to what has lately left the queue within the allowed delay (B5).

use crate::Timestamp;
use rampart_types::Round;
use std::time::Duration;

/// The size of queued events at which submissions are always refused.
pub const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The number of adjustment periods in the allowed delay.
pub const PERIODS_PER_DELAY: u32 = 4;
/// The same while the delay is new, and probably the effect of a burst or a pause. More would
/// lengthen the wait at the onset of an overload (journal/hot-servers.md).
const PERIODS_PER_TRANSIENT_DELAY: u32 = 6;
/// The periods for which a delay is new.
const TRANSIENT_PERIOD_COUNT: u32 = 16;

/// A limit on the waiting time alone would admit a whole delay's worth of submissions before the
/// first refusal. If relays are full, that backlog takes many times the delay to drain.
pub struct QueueLimit {
    max_bytes: usize,
    period_started_at: Timestamp,
    period_start_round: Round,
    /// The bytes queued at the start of the period, plus those admitted since.
    offered_bytes: usize,
    /// The moving average of the bytes that leave the queue in a period. It is negative while
    /// relays return more than leaves.
    drained_bytes: f64,
    /// Rises with each period in which the queue is delayed, and falls with each other one.
    delayed_period_count: u32,
}

impl Default for QueueLimit {
    fn default() -> Self {
        Self {
            max_bytes: MAX_QUEUED_BYTES,
            period_started_at: Timestamp::ZERO,
            period_start_round: Round(0),
            offered_bytes: 0,
            drained_bytes: 0.0,
            delayed_period_count: 0,
        }
    }
}

impl QueueLimit {
    /// Returns the size of the queue above which submissions are refused.
    pub fn get_max_bytes(&self) -> usize {
        self.max_bytes
    }

    /// Returns the number of periods for which an event may wait.
    pub fn get_max_period_count(&self) -> u32 {
        match self.delayed_period_count < TRANSIENT_PERIOD_COUNT {
            true => PERIODS_PER_TRANSIENT_DELAY,
            false => PERIODS_PER_DELAY,
        }
    }

    /// Allows only the usual delay. Under congestion or a backlog, events also wait after the queue.
    pub fn end_transient_delay(&mut self) {
        self.delayed_period_count = self.delayed_period_count.max(TRANSIENT_PERIOD_COUNT + 1);
    }

    /// Counts admitted bytes.
    pub fn add_admitted(&mut self, byte_count: usize) {
        self.offered_bytes += byte_count;
    }

    /// Keeps `byte_count` bytes that left the queue only for their age out of the drain rate.
    pub fn discount_drained(&mut self, byte_count: usize) {
        self.offered_bytes = self.offered_bytes.saturating_sub(byte_count);
    }

    /// Once every `period`, sets the limit from the drain rate if the queue `is_delayed`, and
    /// otherwise raises it. A period lasts until the next `round`, so that a stall is one sample.
    pub fn adjust_limit(
        &mut self,
        (now, round): (Timestamp, Round),
        period: Duration,
        queued_bytes: usize,
        is_delayed: bool,
    ) {
        let elapsed = now.saturating_sub(self.period_started_at);
        if elapsed < period || round == self.period_start_round {
            return;
        }
        let sample = self.offered_bytes as f64 - queued_bytes as f64;
        self.drained_bytes += (sample - self.drained_bytes) / 2.0;
        self.delayed_period_count = match is_delayed {
            true => (self.delayed_period_count + 1).min(2 * TRANSIENT_PERIOD_COUNT),
            false => self.delayed_period_count.saturating_sub(1),
        };
        let drainable_bytes = self.drained_bytes as usize * self.get_max_period_count() as usize;
        let raised_bytes = self.max_bytes.max(drainable_bytes) * 5 / 4;
        self.max_bytes = match is_delayed {
            true => drainable_bytes.min(raised_bytes),
            false => raised_bytes,
        }
        .min(MAX_QUEUED_BYTES);
        (self.period_started_at, self.period_start_round) = (now, round);
        self.offered_bytes = queued_bytes;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PERIOD: Duration = Duration::from_millis(200);

    fn adjust_limit(limit: &mut QueueLimit, index: u32, queued_bytes: usize, is_delayed: bool) {
        limit.adjust_limit((PERIOD * index, Round(index.into())), PERIOD, queued_bytes, is_delayed);
    }

    #[test]
    fn the_limit_follows_the_drain_rate_and_recovers() {
        let mut limit = QueueLimit::default();
        limit.add_admitted(1_000_000);
        adjust_limit(&mut limit, 1, 950_000, true);
        assert_eq!(limit.get_max_bytes(), 150_000);
        adjust_limit(&mut limit, 2, 945_000, true);
        assert_eq!(limit.get_max_bytes(), 90_000);
        (3..24).for_each(|index| adjust_limit(&mut limit, index, 0, false));
        assert_eq!(limit.get_max_bytes(), MAX_QUEUED_BYTES);
    }

    #[test]
    fn a_persistent_delay_lowers_the_limit() {
        let mut limit = QueueLimit::default();
        limit.add_admitted(50_000);
        let mut limits = Vec::new();
        for index in 1..=TRANSIENT_PERIOD_COUNT {
            limit.add_admitted(1000);
            adjust_limit(&mut limit, index, 50_000, true);
            limits.push(limit.get_max_bytes());
        }
        assert_eq!(limits[limits.len() - 2..], [6 * 999, 4 * 999]);
    }

    #[test]
    fn a_stall_leaves_the_limit_unchanged() {
        let mut limit = QueueLimit::default();
        limit.add_admitted(1000);
        limit.adjust_limit((PERIOD * 10, Round(0)), PERIOD, 1000, true);
        assert_eq!(limit.get_max_bytes(), MAX_QUEUED_BYTES);
    }
}
