//! Tells a feed when its hedged requests only divide a slow link.
//!
//! One of `f + 1` servers is honest, so no server can be much faster than all of them together.
//! While a single server delivers at half of that rate, the feed needs no hedge.
//! It also schedules the races that tell a slow link from a server that delivers each page just
//! before the hedge.

use crate::policy::{HEDGE_DELAY, MIN_BYTES_PER_SECOND};
use rampart_types::MAX_EVENT_BYTES;
use std::time::Duration;
use tokio::time::Instant;

/// The time for which `f + 1` requests are measured. It covers the handshakes of the minimum link.
const MEASUREMENT_DURATION: Duration = Duration::from_secs(3);
/// The time for which a rate counts, so that a liar cannot hold a feed at it after the link recovers.
const RATE_LIFETIME: Duration = Duration::from_secs(30);
/// Faster pages grow to a size that outruns the log.
const FAST_PAGE_DURATION: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(crate) struct LinkMeter {
    /// The start of the measurement, and the feed's received bytes at that time.
    measurement: Option<(Instant, usize)>,
    /// The measured bytes a second, and when they expire.
    rate: Option<(f64, Instant)>,
    /// Whether no entry has arrived since the last measurement. A liar could otherwise have the
    /// honest requests cancelled for ever.
    needs_entries: bool,
    /// The duration of the slow pages since the last race.
    slow_page_duration: Duration,
    /// The races since the last fast page.
    race_count: u32,
}

impl LinkMeter {
    /// Records a hedge during a backlog. Returns `true` if it completes a measurement, after which
    /// one request suffices.
    pub fn record_hedge(&mut self, now: Instant, received_bytes: usize) -> bool {
        self.rate = None;
        if self.needs_entries {
            return false;
        }
        let (start_time, start_bytes) = *self.measurement.get_or_insert((now, received_bytes));
        if now - start_time < MEASUREMENT_DURATION {
            return false;
        }
        self.measurement = None;
        let rate = (received_bytes - start_bytes) as f64 / (now - start_time).as_secs_f64();
        self.needs_entries = rate >= f64::from(MIN_BYTES_PER_SECOND);
        self.rate = self.needs_entries.then_some((rate, now + RATE_LIFETIME));
        self.needs_entries
    }

    /// Discards a measurement whose requests have not used the link all the time.
    pub fn cancel_measurement(&mut self) {
        self.measurement = None;
    }

    pub fn record_entries(&mut self) {
        self.needs_entries = false;
    }

    /// Records a full page during a backlog. Returns whether a second server should get the next
    /// request too. Races become rare while no server is fast.
    pub fn record_full_page(&mut self, duration: Duration) -> bool {
        if duration < FAST_PAGE_DURATION {
            self.race_count = 0;
        } else if duration < HEDGE_DELAY {
            // A longer page has had its hedge.
            self.slow_page_duration += duration;
            let interval = MEASUREMENT_DURATION * 2_u32.saturating_pow(self.race_count);
            if self.slow_page_duration >= interval.min(RATE_LIFETIME) {
                (self.slow_page_duration, self.race_count) = (Duration::ZERO, self.race_count + 1);
                return true;
            }
        }
        false
    }

    /// Returns the hedge delay of a page of `max_bytes`, which its last entry can exceed.
    pub fn compute_hedge_delay(&self, now: Instant, max_bytes: usize) -> Duration {
        let Some((rate, _)) = self.rate.filter(|it| now < it.1) else { return HEDGE_DELAY };
        let duration = Duration::from_secs_f64(2.0 * (max_bytes + MAX_EVENT_BYTES) as f64 / rate);
        (HEDGE_DELAY + duration).min(RATE_LIFETIME)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn races_become_rare_until_a_page_is_fast() {
        let mut meter = LinkMeter::default();
        let mut count_pages = |duration_ms| {
            (1..100).find(|_| meter.record_full_page(Duration::from_millis(duration_ms)))
        };
        let counts = [500, 500, 500, 500, 500, 500, 1000, 100, 500].map(&mut count_pages);
        assert_eq!(counts.map(Option::unwrap_or_default), [6, 12, 24, 48, 60, 60, 0, 0, 6]);
    }

    #[test]
    fn a_rate_ends_at_a_late_page_or_its_lifetime_and_is_measured_again_only_after_an_entry() {
        let (mut meter, start_time) = (LinkMeter::default(), Instant::now());
        let get_time = |seconds: usize| start_time + Duration::from_secs(seconds as u64);
        let count_measurements = |meter: &mut LinkMeter, seconds: std::ops::Range<usize>| {
            seconds.filter(|it| meter.record_hedge(get_time(*it), 8000 * it)).count()
        };
        assert_eq!(count_measurements(&mut meter, 0..4), 1);
        assert_eq!(meter.compute_hedge_delay(get_time(4), 64 << 10).as_secs(), 21);
        assert_eq!(meter.compute_hedge_delay(get_time(33), 64 << 10), HEDGE_DELAY);
        assert_eq!(count_measurements(&mut meter, 4..20), 0);
        assert_eq!(meter.compute_hedge_delay(get_time(20), 64 << 10), HEDGE_DELAY);
        meter.record_entries();
        assert_eq!(count_measurements(&mut meter, 20..24), 1);
    }
}
