//! Exponential back-off.

use std::time::Duration;

/// The limit on doublings. A late reply counts, so the limit bounds no delay.
const MAX_DOUBLING_COUNT: u32 = 5;

/// A factor that doubles with each failure.
#[derive(Clone, Copy, Debug, Default)]
pub struct Backoff {
    doubling_count: u32,
}

impl Backoff {
    /// Returns `base` times the factor.
    pub fn get_delay(&self, base: Duration) -> Duration {
        base * (1 << self.doubling_count)
    }

    /// Returns [`Self::get_delay`], and doubles the factor.
    pub fn take_delay(&mut self, base: Duration) -> Duration {
        let delay = self.get_delay(base);
        self.doubling_count = MAX_DOUBLING_COUNT.min(self.doubling_count + 1);
        delay
    }
}
