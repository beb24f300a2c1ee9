//! A byte count over a sliding period.

use crate::Timestamp;
use std::collections::VecDeque;

/// The sum of the samples that have not expired.
#[derive(Default)]
pub struct RecentBytes {
    samples: VecDeque<(Timestamp, usize)>,
    byte_count: usize,
}

impl RecentBytes {
    /// Returns the sum.
    pub fn get_byte_count(&self) -> usize {
        self.byte_count
    }

    /// Adds a sample.
    pub fn add_bytes(&mut self, byte_count: usize, now: Timestamp) {
        self.byte_count += byte_count;
        match self.samples.back_mut() {
            Some((added_at, sample)) if *added_at == now => *sample += byte_count,
            _ => self.samples.push_back((now, byte_count)),
        }
    }

    /// Removes the samples from before `cutoff`.
    pub fn expire_samples(&mut self, cutoff: Timestamp) {
        while let Some((_, sample)) = self.samples.pop_front_if(|(added_at, _)| *added_at < cutoff)
        {
            self.byte_count -= sample;
        }
    }
}
