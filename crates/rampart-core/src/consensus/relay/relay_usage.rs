//! How much each origin has used this relay, which decides whose forwards it keeps (B5).
//!
//! A relay cannot tell a busy server from a liar with valid events, but it knows who has been busy
//! for long. Established origins go first in a part of each batch, and the rest is shared max-min
//! fairly (journal/relay-fairness.md).

use super::relay_queue::ForwardHeader;
use rampart_types::{Committee, Round, ServerIndex};
use std::collections::BTreeMap;

/// The rounds between two updates of the averages.
const STEP_ROUNDS: u64 = 8;
/// The steps that the recent usage averages.
const RECENT_STEP_COUNT: u64 = 8;
/// The steps that the long-term usage averages: an hour at 200 ms a round.
const LONG_TERM_STEP_COUNT: u64 = 2250;
/// An origin is established while its recent usage is at most this multiple of its long-term usage.
const MAX_ESTABLISHED_GROWTH: f64 = 2.0;
/// The part of the capacity in which established origins go first.
const ESTABLISHED_SHARE: f64 = 0.75;

/// One origin's bytes in this server's batches. The averages are in bytes a step.
#[derive(Clone, Copy, Default)]
struct Usage {
    step_bytes: usize,
    recent_bytes: f64,
    long_term_bytes: f64,
}

impl Usage {
    /// Returns the recent average, with the current step and `queued_bytes`.
    fn compute_recent_bytes(&self, queued_bytes: usize) -> f64 {
        self.recent_bytes + (self.step_bytes + queued_bytes) as f64 / RECENT_STEP_COUNT as f64
    }
}

/// The usage of every origin.
pub struct RelayUsage {
    origins: Vec<Usage>,
    step_started_in: Round,
    /// The steps since the first forward, plus `RECENT_STEP_COUNT`. No average covers more.
    step_count: u64,
}

impl RelayUsage {
    /// Starts without usage.
    pub fn new(committee: Committee) -> Self {
        let origins = vec![Usage::default(); committee.get_size()];
        Self { origins, step_started_in: Round(0), step_count: 0 }
    }

    /// Updates the averages if a step has ended before `round`.
    pub fn advance_to(&mut self, round: Round) {
        if self.step_count == 0 {
            (self.step_started_in, self.step_count) = (round, RECENT_STEP_COUNT);
        }
        let elapsed_count = (round - self.step_started_in.0).0 / STEP_ROUNDS;
        if elapsed_count == 0 {
            return;
        }
        self.step_started_in = self.step_started_in + elapsed_count * STEP_ROUNDS;
        self.step_count += elapsed_count;
        let [recent_weight, long_term_weight] = [RECENT_STEP_COUNT, LONG_TERM_STEP_COUNT]
            .map(|count| (elapsed_count as f64 / self.step_count.min(count) as f64).min(1.0));
        for usage in &mut self.origins {
            let sample = std::mem::take(&mut usage.step_bytes) as f64 / elapsed_count as f64;
            usage.recent_bytes += (sample - usage.recent_bytes) * recent_weight;
            usage.long_term_bytes += (sample - usage.long_term_bytes) * long_term_weight;
        }
    }

    /// Counts a forward of `origin` that a batch takes.
    pub fn add_bytes(&mut self, origin: ServerIndex, byte_count: usize) {
        self.origins[origin.as_usize()].step_bytes += byte_count;
    }

    /// Returns whether the origin of `forward` is established, that forward included.
    pub fn is_established(&self, forward: ForwardHeader) -> bool {
        let usage = &self.origins[forward.origin.as_usize()];
        usage.compute_recent_bytes(forward.size) <= usage.long_term_bytes * MAX_ESTABLISHED_GROWTH
    }

    /// Returns the indexes of the `forwards` that share `capacity`, in the order of their priority.
    /// Earlier forwards win ties.
    pub fn select_forwards(&self, forwards: &[ForwardHeader], capacity: usize) -> Vec<usize> {
        // The origin's recent usage after each forward, and that divided by its long-term usage.
        let mut candidates = Vec::with_capacity(forwards.len());
        let mut queued_sizes = BTreeMap::<_, usize>::new();
        for (index, forward) in forwards.iter().enumerate() {
            let usage = &self.origins[forward.origin.as_usize()];
            let queued_bytes = queued_sizes.entry(forward.origin).or_default();
            *queued_bytes += forward.size;
            let recent_bytes = usage.compute_recent_bytes(*queued_bytes);
            candidates.push((index, recent_bytes, recent_bytes / usage.long_term_bytes));
        }
        let (mut indexes, mut byte_count) = (Vec::new(), 0);
        let mut try_select = |index: usize, max_bytes: usize| {
            let fits = byte_count + forwards[index].size <= max_bytes;
            if fits {
                byte_count += forwards[index].size;
                indexes.push(index);
            }
            fits
        };
        let established_bytes = (capacity as f64 * ESTABLISHED_SHARE) as usize;
        candidates.sort_by(|(.., first), (.., second)| first.total_cmp(second));
        candidates.retain(|(index, _, growth)| {
            *growth > MAX_ESTABLISHED_GROWTH || !try_select(*index, established_bytes)
        });
        candidates
            .sort_by(|first, second| first.1.total_cmp(&second.1).then(first.0.cmp(&second.0)));
        for (index, ..) in candidates {
            try_select(index, capacity);
        }
        indexes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const CAPACITY: usize = 12_000;
    const FORWARD_BYTES: usize = 1500;

    /// Offers a whole batch for each of `origins` in each of `rounds`, in rotating order. Returns
    /// the bytes that each origin gets in a round.
    fn run_rounds(
        usage: &mut RelayUsage,
        origins: &[u16],
        rounds: std::ops::Range<u64>,
    ) -> Vec<usize> {
        let mut byte_counts = vec![0; usage.origins.len()];
        for round in rounds.clone() {
            usage.advance_to(Round(round));
            let to_header = |origin: &u16| ForwardHeader {
                origin: ServerIndex(*origin),
                forward_id: round,
                size: FORWARD_BYTES,
            };
            let offers = origins.iter().cycle().skip(round as usize % origins.len());
            let forwards: Vec<_> =
                offers.take(origins.len() * CAPACITY / FORWARD_BYTES).map(to_header).collect();
            for index in usage.select_forwards(&forwards, CAPACITY) {
                usage.add_bytes(forwards[index].origin, FORWARD_BYTES);
                byte_counts[forwards[index].origin.as_usize()] += FORWARD_BYTES;
            }
        }
        let round_count = rounds.count();
        byte_counts.into_iter().map(|byte_count| byte_count / round_count).collect()
    }

    /// Returns the usage after `origins` have filled the relay up to round 18,000.
    fn establish_origins(origins: &[u16]) -> RelayUsage {
        let mut usage = RelayUsage::new(Committee::new(13).unwrap());
        run_rounds(&mut usage, origins, 0..18_000);
        usage
    }

    #[test]
    fn origins_that_start_together_get_equal_shares() {
        let mut usage = RelayUsage::new(Committee::new(13).unwrap());
        let byte_counts = run_rounds(&mut usage, &[0, 1, 2, 3, 4], 0..1000);
        assert!(byte_counts[..5].iter().all(|it| it * 5 > CAPACITY * 95 / 100), "{byte_counts:?}");
    }

    #[test]
    fn an_established_origin_keeps_its_part_against_new_origins() {
        let byte_counts =
            run_rounds(&mut establish_origins(&[0]), &[0, 1, 2, 3, 4], 18_000..21_000);
        assert!(byte_counts[0] >= CAPACITY * 7 / 10, "{byte_counts:?}");
    }

    #[test]
    fn a_new_origin_gets_its_equal_share_against_established_origins() {
        let mut usage = establish_origins(&[1, 2, 3, 4]);
        let byte_counts = run_rounds(&mut usage, &[0, 1, 2, 3, 4], 18_000..19_000);
        assert!(byte_counts[0] * 5 > CAPACITY * 95 / 100, "{byte_counts:?}");
    }
}
