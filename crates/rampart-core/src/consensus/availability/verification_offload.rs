//! How much of its verification a hot or lagging server leaves to the others.
//!
//! The last server sets the latency, and it is usually one of these. Both causes are bounded over
//! the whole federation, so batches keep enough verifiers.

use rampart_types::Round;

/// A server that admits this many times the mean of the submitted bytes offloads fully. All
/// servers together therefore give up at most a tenth of the verifications.
const FULL_OFFLOAD_LOAD_FACTOR: f64 = 10.0;
/// A server that skips this fraction of the rounds offloads fully. At most `f` skip any round.
const FULL_OFFLOAD_SKIP_FRACTION: f64 = 0.33;
/// The weight that the totals keep at each proposal.
const DECAY_FACTOR: f64 = 0.9;
/// The limit on the skipped rounds that one proposal counts, as after a restart.
const MAX_SKIPPED_ROUNDS: u64 = 3;

/// Exponentially decaying totals of the recent rounds.
#[derive(Default)]
pub struct VerificationOffload {
    submitted_bytes: f64,
    received_bytes: f64,
    proposed_round_count: f64,
    skipped_round_count: f64,
    proposed_round: Option<Round>,
}

impl VerificationOffload {
    /// Records events that this server has admitted.
    pub fn observe_submission(&mut self, byte_count: usize) {
        self.submitted_bytes += byte_count as f64;
    }

    /// Records a peer's batch.
    pub fn observe_batch(&mut self, byte_count: usize) {
        self.received_bytes += byte_count as f64;
    }

    /// Records this server's proposal of `round`.
    pub fn observe_proposal(&mut self, round: Round) {
        let previous_round = self.proposed_round.replace(round).unwrap_or(round);
        let skipped_count = round.0.saturating_sub(previous_round.0 + 1).min(MAX_SKIPPED_ROUNDS);
        self.skipped_round_count = self.skipped_round_count * DECAY_FACTOR + skipped_count as f64;
        self.proposed_round_count = self.proposed_round_count * DECAY_FACTOR + 1.0;
        self.submitted_bytes *= DECAY_FACTOR;
        self.received_bytes *= DECAY_FACTOR;
    }

    /// Returns the offloaded share, from 0 to 100.
    pub fn compute_percent(&self, server_count: usize) -> usize {
        let divide = |part: f64, rest: f64| part / (part + rest).max(1.0);
        let load_factor = divide(self.submitted_bytes, self.received_bytes) * server_count as f64;
        let skip_fraction = divide(self.skipped_round_count, self.proposed_round_count);
        let offload =
            load_factor / FULL_OFFLOAD_LOAD_FACTOR + skip_fraction / FULL_OFFLOAD_SKIP_FRACTION;
        (offload.min(1.0) * 100.0) as usize
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn compute_offload(submitted_bytes: usize, rounds: impl Iterator<Item = u64>) -> usize {
        let mut offload = VerificationOffload::default();
        for round in rounds {
            offload.observe_submission(submitted_bytes);
            offload.observe_batch(1_000_000 - submitted_bytes);
            offload.observe_proposal(Round(round));
        }
        offload.compute_percent(400)
    }

    #[test]
    fn only_hot_and_lagging_servers_offload() {
        assert_eq!(compute_offload(0, 1..100), 0);
        assert!((9..=10).contains(&compute_offload(2_500, 1..100)));
        assert_eq!(compute_offload(250_000, 1..100), 100);
        assert_eq!(compute_offload(0, (1..100).step_by(2)), 100);
        assert!(compute_offload(0, (1..10).chain(500..540)) < 3);
    }
}
