//! Detects an operation that does not return.

use super::CHECK_INTERVAL;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

/// Watches the operations of one thread. It counts health checks instead of reading a clock, so a
/// pause of the whole process is not a stall.
#[derive(Default)]
pub(crate) struct StallDetector {
    /// 0 between operations, else 1 plus the number of checks since the operation started.
    state: AtomicU32,
}

impl StallDetector {
    /// Runs `operation`. Calls must not overlap.
    pub fn watch_operation<T>(&self, operation: impl FnOnce() -> T) -> T {
        self.reset_duration();
        let result = operation();
        self.state.store(0, Relaxed);
        result
    }

    /// Counts the running operation from now, because one of its steps has returned.
    pub fn reset_duration(&self) {
        self.state.store(1, Relaxed);
    }

    pub(super) fn count_check(&self) {
        // An error means that no operation runs.
        let _ = self.state.fetch_update(Relaxed, Relaxed, |state| (state > 0).then(|| state + 1));
    }

    /// Returns a lower bound on the age of the running operation, or zero if none runs.
    pub(super) fn get_duration(&self) -> Duration {
        CHECK_INTERVAL * self.state.load(Relaxed).saturating_sub(2)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_whole_check_intervals_within_one_operation_count() {
        let detector = StallDetector::default();
        let measure_after = |check_count| {
            (0..check_count).for_each(|_| detector.count_check());
            detector.get_duration()
        };
        assert_eq!(detector.watch_operation(|| measure_after(4)), CHECK_INTERVAL * 3);
        assert_eq!(measure_after(4), Duration::ZERO);
        assert_eq!(detector.watch_operation(|| measure_after(1)), Duration::ZERO);
        detector.watch_operation(|| {
            measure_after(4);
            detector.reset_duration();
            assert_eq!(measure_after(2), CHECK_INTERVAL);
        });
    }
}
