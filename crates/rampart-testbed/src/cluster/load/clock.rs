//! The time axis of a run.

use crate::cluster::history::TimeMs;
use std::time::{Duration, Instant, SystemTime};

/// A monotonic clock whose zero is an agreed wall-clock time.
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    created_at: Instant,
    creation_time_us: i64,
}

impl Clock {
    /// Returns the clock that reads 0 at `start_unix_ms`.
    pub fn new(start_unix_ms: u64) -> Self {
        let creation_time_us = read_unix_time().as_micros() as i64 - start_unix_ms as i64 * 1000;
        Self { created_at: Instant::now(), creation_time_us }
    }

    /// Returns the wall-clock time.
    pub fn get_unix_ms() -> u64 {
        read_unix_time().as_millis() as u64
    }

    /// Returns the time in microseconds.
    pub fn get_time_us(&self) -> i64 {
        self.creation_time_us + self.created_at.elapsed().as_micros() as i64
    }

    /// Returns the time in milliseconds, rounded down.
    pub fn get_time(&self) -> TimeMs {
        self.get_time_us().div_euclid(1000)
    }

    /// Returns the time until `time_ms`, or zero if it has passed.
    pub fn compute_delay(&self, time_ms: TimeMs) -> Duration {
        Duration::from_micros((time_ms * 1000 - self.get_time_us()).max(0) as u64)
    }

    /// Waits until `time_ms`.
    pub async fn sleep_until(&self, time_ms: TimeMs) {
        tokio::time::sleep(self.compute_delay(time_ms)).await;
    }
}

fn read_unix_time() -> Duration {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default()
}
