//! A Poisson process with bursts.

use super::{Author, PlannedEvent, Shape};
use anyhow::Context;
use rampart_types::{EventKind, MAX_BODY_BYTES, ServerIndex};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rand_distr::{Distribution, Exp1, LogNormal, weighted::WeightedIndex};
use std::{collections::VecDeque, time::Duration};

/// The events of one generator, in order of send time.
pub struct Schedule {
    shape: Shape,
    account_count: u64,
    rng: ChaCha8Rng,
    origins: Vec<ServerIndex>,
    origin_distribution: WeightedIndex<f64>,
    post_size_distribution: LogNormal<f64>,
    /// Intervals of constant rate: the end in microseconds, and the events in a microsecond.
    intervals: VecDeque<(f64, f64)>,
    time_us: f64,
}

impl Schedule {
    /// Returns the schedule of generator `generator_index`, which sends `origin_rates`.
    ///
    /// Generators with equal `seed` have their bursts at the same times and are otherwise
    /// independent, so together they form one Poisson process.
    pub fn new(
        shape: &Shape,
        seed: u64,
        generator_index: u64,
        origin_rates: &[(ServerIndex, f64)],
        duration: Duration,
        account_count: u64,
    ) -> anyhow::Result<Self> {
        shape.validate()?;
        let rates = origin_rates.iter().map(|(_, rate)| *rate);
        let mut rng = ChaCha8Rng::seed_from_u64(seed);
        rng.set_stream(generator_index + 1);
        Ok(Self {
            shape: shape.clone(),
            account_count,
            rng,
            origins: origin_rates.iter().map(|(origin, _)| *origin).collect(),
            origin_distribution: WeightedIndex::new(rates.clone())
                .context("the workload needs a positive rate and at least one server")?,
            post_size_distribution: LogNormal::new(
                shape.post_median_bytes.ln(),
                shape.post_size_sigma,
            )?,
            intervals: build_intervals(shape, seed, rates.sum(), duration),
            time_us: 0.0,
        })
    }

    fn draw_send_time(&mut self) -> Option<u64> {
        loop {
            let &(end_us, events_per_us) = self.intervals.front()?;
            self.time_us += self.rng.sample::<f64, _>(Exp1) / events_per_us;
            if self.time_us < end_us {
                return Some(self.time_us as u64);
            }
            // The process is memoryless, so it restarts at the boundary without bias.
            self.time_us = end_us;
            self.intervals.pop_front();
        }
    }

    fn draw_kind(&mut self) -> EventKind {
        let mut remainder: f64 = self.rng.random();
        for (kind, fraction) in [
            (EventKind::Post, self.shape.post_fraction),
            (EventKind::Moderation, self.shape.moderation_fraction),
            (EventKind::Registration, self.shape.registration_fraction),
        ] {
            remainder -= fraction;
            if remainder < 0.0 {
                return kind;
            }
        }
        EventKind::Vote
    }

    fn draw_author(&mut self) -> Author {
        let active_count = (self.account_count as f64 * self.shape.active_account_fraction) as u64;
        let indexes = if active_count == 0 || active_count == self.account_count {
            0..self.account_count
        } else if self.rng.random_bool(self.shape.active_event_fraction) {
            0..active_count
        } else {
            active_count..self.account_count
        };
        Author::Existing(self.rng.random_range(indexes))
    }
}

impl Iterator for Schedule {
    type Item = PlannedEvent;

    fn next(&mut self) -> Option<PlannedEvent> {
        let send_offset_us = self.draw_send_time()?;
        let origin = self.origins[self.origin_distribution.sample(&mut self.rng)];
        let kind = self.draw_kind();
        let (author, body_size_bytes) = match kind {
            EventKind::Registration => (Author::New, 0),
            EventKind::Post => {
                let size = self.post_size_distribution.sample(&mut self.rng).round() as usize;
                (self.draw_author(), size.min(MAX_BODY_BYTES))
            }
            EventKind::Vote | EventKind::Moderation | EventKind::Control => {
                (self.draw_author(), self.shape.vote_body_bytes)
            }
        };
        Some(PlannedEvent { send_offset_us, origin, author, kind, body_size_bytes })
    }
}

/// Returns intervals of constant rate whose mean over `duration` is exactly `rate`.
fn build_intervals(
    shape: &Shape,
    seed: u64,
    rate: f64,
    duration: Duration,
) -> VecDeque<(f64, f64)> {
    let mut rng = ChaCha8Rng::seed_from_u64(seed);
    let duration_ms = duration.as_millis() as u64;
    let mut factors = Vec::new();
    let mut burst_total_ms = 0;
    for period_start_ms in (0..duration_ms).step_by(shape.burst_period_ms as usize) {
        let offset_ms = rng.random_range(0..=shape.burst_period_ms - shape.burst_duration_ms);
        let start_ms = duration_ms.min(period_start_ms + offset_ms);
        let end_ms = duration_ms.min(start_ms + shape.burst_duration_ms);
        factors.extend([(start_ms, 1.0), (end_ms, shape.burst_factor)]);
        burst_total_ms += end_ms - start_ms;
    }
    factors.push((duration_ms, 1.0));
    let burst_fraction = burst_total_ms as f64 / duration_ms.max(1) as f64;
    let base_rate = rate / (1.0 + (shape.burst_factor - 1.0) * burst_fraction);
    let to_interval = |(end_ms, factor)| (end_ms as f64 * 1e3, base_rate * factor / 1e6);
    factors.into_iter().map(to_interval).collect()
}
