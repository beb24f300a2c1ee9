//! The size of a feed's pages, and the time that one server gets for a page.
//!
//! In a race, `f + 1` servers are asked for the same entries, so its duration bounds that of an
//! honest server. The winner then continues alone while it keeps half of that rate.

use rampart_types::api::MAX_PAGE_ENTRY_COUNT;
use std::time::Duration;
use tokio::time::Instant;

const INITIAL_ENTRY_COUNT: u64 = 64;
/// A page of this size is full with any number of entries, because servers limit its bytes too.
const FULL_PAGE_BYTES: usize = 2 << 20;
/// A full page that arrives within this time doubles the next one, which then still meets its timeout.
const FAST_PAGE_DURATION: Duration = Duration::from_secs(3);
/// A shorter race may have measured the round trip instead of a rate.
const MIN_RACE_DURATION: Duration = Duration::from_secs(1);
/// The time for which a race's rate is assumed to hold.
const MAX_RACE_AGE: Duration = Duration::from_secs(30);
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(250);

/// The page sizes and the last race of one feed.
pub(crate) struct PageSize {
    entry_count: u64,
    race_entry_count: u64,
    race_start_time: Option<Instant>,
    race_end_time: Instant,
    race_duration: Duration,
}

impl PageSize {
    pub fn new() -> Self {
        Self {
            entry_count: INITIAL_ENTRY_COUNT,
            race_entry_count: INITIAL_ENTRY_COUNT,
            race_start_time: None,
            race_end_time: Instant::now(),
            race_duration: Duration::ZERO,
        }
    }

    /// Returns the `limit` of the next page.
    pub fn get_entry_count(&self) -> u64 {
        self.entry_count
    }

    /// Starts a race, unless one is running.
    pub fn start_race(&mut self) {
        self.race_start_time.get_or_insert_with(Instant::now);
        self.entry_count = self.race_entry_count;
    }

    /// Ends a race that has reached the end of the log, and so has measured nothing.
    pub fn cancel_race(&mut self) {
        self.race_start_time = None;
    }

    /// Returns whether a page has the requested size, and at least that of a race.
    pub fn is_full(&self, requested_count: u64, entry_count: u64, byte_count: usize) -> bool {
        entry_count >= requested_count.max(self.race_entry_count) || byte_count >= FULL_PAGE_BYTES
    }

    /// Records a full page, and returns the time that its server gets alone for the next one.
    pub fn record_full_page(&mut self, entry_count: u64, duration: Duration) -> Duration {
        if let Some(start_time) = self.race_start_time.take() {
            (self.race_end_time, self.race_duration) = (Instant::now(), start_time.elapsed());
            if self.race_duration < MIN_RACE_DURATION {
                self.race_entry_count = (2 * self.race_entry_count).min(MAX_PAGE_ENTRY_COUNT);
                self.entry_count = self.race_entry_count;
            }
        }
        if duration < FAST_PAGE_DURATION {
            self.entry_count = self.entry_count.max(2 * entry_count).min(MAX_PAGE_ENTRY_COUNT);
        }
        if self.race_end_time.elapsed() > MAX_RACE_AGE {
            return MIN_HEDGE_DELAY;
        }
        let size_factor = match self.race_duration < MIN_RACE_DURATION {
            true => 1.0,
            false => (entry_count as f64 / self.race_entry_count as f64).max(1.0),
        };
        self.race_duration.mul_f64(2.0 * size_factor).clamp(MIN_HEDGE_DELAY, 2 * FAST_PAGE_DURATION)
    }

    /// Shrinks the pages after a request for `entry_count` entries has timed out.
    pub fn record_timeout(&mut self, entry_count: u64) {
        self.entry_count = self.entry_count.min(entry_count.div_ceil(8));
        self.race_entry_count = self.race_entry_count.min(self.entry_count);
    }
}
