//! Detects that this server's threads wait for a core, before that makes it lag (Y0).

use crate::Timestamp;
use std::time::Duration;

const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// The consensus thread's wait in one window that shows a shortage. On healthy hosts it is 30 ms
/// among 400 servers, and 140 ms among 1,000.
const MIN_WAIT: Duration = Duration::from_millis(250);
/// Each such window prolongs the shortage by this, so a single pause defers little work.
const HOLD_PER_WINDOW: Duration = Duration::from_secs(5);
/// The limit on that hold. The deferred work may have caused the wait, and then causes it again.
const MAX_HOLD: Duration = Duration::from_secs(30);

/// Whether work that no quorum waits for is deferred.
#[derive(Default)]
pub struct CpuShortage {
    window_end: Timestamp,
    window_wait: Duration,
    active_until: Timestamp,
}

impl CpuShortage {
    /// Counts time up to `now` for which the consensus thread has waited for a core.
    pub fn add_cpu_wait(&mut self, now: Timestamp, duration: Duration) {
        if now >= self.window_end {
            (self.window_end, self.window_wait) = (now + WINDOW_DURATION, Duration::ZERO);
        }
        let previous_wait = self.window_wait;
        self.window_wait += duration;
        if previous_wait < MIN_WAIT && self.window_wait >= MIN_WAIT {
            self.active_until = (self.active_until.max(now) + HOLD_PER_WINDOW).min(now + MAX_HOLD);
        }
    }

    /// Returns whether this server is short of CPU time at `now`.
    pub fn is_active(&self, now: Timestamp) -> bool {
        now < self.active_until
    }

    /// Returns whether that has been so in at least three recent windows.
    pub fn is_lasting(&self, now: Timestamp) -> bool {
        self.is_active(now + 2 * HOLD_PER_WINDOW)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the seconds for which a shortage outlasts `second_count` seconds that each have a wait of `wait_ms`.
    fn measure_hold_seconds(second_count: u64, wait_ms: u64) -> u64 {
        let mut shortage = CpuShortage::default();
        for step in 0..second_count * 10 {
            let now = Duration::from_millis(step * 100);
            shortage.add_cpu_wait(now, Duration::from_millis(wait_ms / 10));
        }
        (0..).find(|it| !shortage.is_active(Duration::from_secs(second_count + it))).unwrap()
    }

    #[test]
    fn a_shortage_needs_a_quarter_of_the_time_and_is_held_longer_the_longer_it_lasts() {
        assert_eq!(measure_hold_seconds(100, 200), 0);
        assert_eq!(measure_hold_seconds(1, 900), 5);
        assert_eq!(measure_hold_seconds(100, 300), 30);
    }
}
