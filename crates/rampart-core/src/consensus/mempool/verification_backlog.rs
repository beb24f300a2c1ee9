//! Detects a shortage of CPU time before acknowledgements are late.
//!
//! Every server verifies the same batches, so a local backlog predicts a general one. At `k` times
//! the capacity, each second until the detection admits `k` seconds of work.

use crate::Timestamp;
use std::time::Duration;

/// A shorter backlog may come from one late job.
const MIN_BACKLOG_DURATION: Duration = Duration::from_millis(150);
/// A smaller queue may only be waiting for a job to fill.
const MIN_BACKLOG_BYTES: usize = 512 << 10;

/// The throughput of verification since its queue was last short.
pub(super) struct VerificationBacklog {
    min_bytes: usize,
    started_at: Option<Timestamp>,
    verified_bytes: usize,
}

impl VerificationBacklog {
    /// Half of `round_payload_bytes` is a backlog too, because no job waits for that much.
    pub fn new(round_payload_bytes: u64) -> Self {
        let min_bytes = MIN_BACKLOG_BYTES.min(round_payload_bytes as usize / 2);
        Self { min_bytes, started_at: None, verified_bytes: 0 }
    }

    /// Counts a batch that has left the queue.
    pub fn add_verified(&mut self, byte_count: usize) {
        self.verified_bytes += byte_count;
    }

    /// Returns whether verification needs more than `max_delay` for `queued_bytes`.
    pub fn detect_backlog(
        &mut self,
        now: Timestamp,
        queued_bytes: usize,
        max_delay: Duration,
    ) -> bool {
        if queued_bytes < self.min_bytes {
            (self.started_at, self.verified_bytes) = (None, 0);
            return false;
        }
        let elapsed = now.saturating_sub(*self.started_at.get_or_insert(now));
        elapsed >= MIN_BACKLOG_DURATION
            && queued_bytes as f64
                > self.verified_bytes as f64 * max_delay.div_duration_f64(elapsed)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Feeds one sample every 50 ms for a second, and returns whether any shows a backlog.
    fn detect_in_second(queued_bytes: usize, verified_bytes_per_sample: usize) -> bool {
        let mut backlog = VerificationBacklog::new(6_400_000);
        (0..20).any(|index| {
            backlog.add_verified(verified_bytes_per_sample);
            let now = Duration::from_millis(50 * index);
            backlog.detect_backlog(now, queued_bytes, Duration::from_millis(600))
        })
    }

    #[test]
    fn only_a_queue_that_outlasts_the_delay_is_a_backlog() {
        assert!(!detect_in_second(400_000, 0), "the pool holds these bytes until a job is full");
        assert!(!detect_in_second(2_000_000, 200_000));
        assert!(detect_in_second(2_000_000, 100_000));
    }
}
