//! A byte budget that refills with time.

use crate::Timestamp;

/// A token bucket whose balance may go negative, so that an item larger than the burst still passes.
#[derive(Clone, Copy)]
pub struct TokenBucket {
    /// The bytes spent and not yet refilled.
    debt: f64,
    updated_at: Timestamp,
    bytes_per_second: f64,
}

impl TokenBucket {
    /// Returns a full bucket.
    pub fn new(bytes_per_second: f64) -> Self {
        Self { debt: 0.0, updated_at: Timestamp::ZERO, bytes_per_second }
    }

    /// Returns the refill rate.
    pub fn get_bytes_per_second(&self) -> f64 {
        self.bytes_per_second
    }

    /// Changes the refill rate from `now` on.
    pub fn set_bytes_per_second(&mut self, bytes_per_second: f64, now: Timestamp) {
        self.spend(0, now);
        self.bytes_per_second = bytes_per_second;
    }

    /// Returns the bytes that may be spent at `now` if the bucket holds `burst_bytes` when full.
    pub fn get_balance(&self, burst_bytes: usize, now: Timestamp) -> usize {
        burst_bytes.saturating_sub(self.get_debt(now) as usize)
    }

    /// Spends `byte_count` tokens.
    pub fn spend(&mut self, byte_count: usize, now: Timestamp) {
        self.debt = self.get_debt(now) + byte_count as f64;
        self.updated_at = now;
    }

    fn get_debt(&self, now: Timestamp) -> f64 {
        (self.debt - now.saturating_sub(self.updated_at).as_secs_f64() * self.bytes_per_second)
            .max(0.0)
    }
}
