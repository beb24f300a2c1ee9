//! Limits the admitted events to what has lately left the queue within the allowed delay (B5).

use crate::Timestamp;
use rampart_types::Round;
use std::time::Duration;

/// The size of queued events at which submissions are always refused.
pub const MAX_QUEUED_BYTES: usize = 32 << 20;
/// The number of adjustment periods in the allowed delay.
pub const PERIODS_PER_DELAY: u32 = 4;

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
}

impl Default for QueueLimit {
    fn default() -> Self {
        Self {
            max_bytes: MAX_QUEUED_BYTES,
            period_started_at: Timestamp::ZERO,
            period_start_round: Round(0),
            offered_bytes: 0,
            drained_bytes: 0.0,
        }
    }
}

impl QueueLimit {
    /// Returns the size of the queue above which submissions are refused.
    pub fn get_max_bytes(&self) -> usize {
        self.max_bytes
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
        let drainable_bytes = self.drained_bytes as usize * PERIODS_PER_DELAY as usize;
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
        assert_eq!(limit.get_max_bytes(), 100_000);
        adjust_limit(&mut limit, 2, 945_000, true);
        assert_eq!(limit.get_max_bytes(), 60_000);
        (3..24).for_each(|index| adjust_limit(&mut limit, index, 0, false));
        assert_eq!(limit.get_max_bytes(), MAX_QUEUED_BYTES);
    }

    #[test]
    fn a_stall_leaves_the_limit_unchanged() {
        let mut limit = QueueLimit::default();
        limit.add_admitted(1000);
        limit.adjust_limit((PERIOD * 10, Round(0)), PERIOD, 1000, true);
        assert_eq!(limit.get_max_bytes(), MAX_QUEUED_BYTES);
    }
}
