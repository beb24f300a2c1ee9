//! Detects a shortage of CPU time before acknowledgements are late.
//!
//! Every server verifies the same batches, so a local backlog predicts a general one. At `k` times
//! the capacity, each second until the detection admits `k` seconds of work.

use crate::Timestamp;
use std::time::Duration;

const SAMPLE_PERIOD: Duration = Duration::from_millis(100);
/// A smaller queue may only be waiting for a job to fill.
const MIN_BACKLOG_BYTES: usize = 256 << 10;

/// One sample of the verification queue and of its throughput.
#[derive(Default)]
pub(super) struct VerificationBacklog {
    started_at: Timestamp,
    initial_queued_bytes: usize,
    verified_bytes: usize,
}

impl VerificationBacklog {
    /// Counts a batch that has left the queue.
    pub fn add_verified(&mut self, byte_count: usize) {
        self.verified_bytes += byte_count;
    }

    /// Ends the sample if it is due. Returns whether verification was busy throughout it, and needs
    /// more than `max_delay` for `queued_bytes`.
    pub fn detect_backlog(
        &mut self,
        now: Timestamp,
        queued_bytes: usize,
        max_delay: Duration,
    ) -> bool {
        let elapsed = now.saturating_sub(self.started_at);
        if elapsed < SAMPLE_PERIOD {
            return false;
        }
        let next = Self { started_at: now, initial_queued_bytes: queued_bytes, verified_bytes: 0 };
        let Self { initial_queued_bytes, verified_bytes, .. } = std::mem::replace(self, next);
        let max_bytes = (verified_bytes as f64 * max_delay.div_duration_f64(elapsed)) as usize;
        initial_queued_bytes > verified_bytes && queued_bytes > max_bytes.max(MIN_BACKLOG_BYTES)
    }
}
