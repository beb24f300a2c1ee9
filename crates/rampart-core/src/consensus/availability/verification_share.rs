//! The share of all batches whose signatures this server verifies at once (B2).
//!
//! A batch needs only `f + 1` verifiers, because everyone else may rely on their acknowledgements.
//! That costs a round or two, so a server verifies all batches unless it is short of CPU.

use crate::Timestamp;
use rampart_types::{BatchHeader, ServerIndex};
use std::time::Duration;

/// The change of the share after each sample of the load.
const STEP_PERCENT: usize = 5;
/// Its decrease after a sample with more than twice the target load.
const OVERLOAD_STEP_PERCENT: usize = 20;
/// The smallest share gives a batch this many verifiers, in percent of `f + 1`.
const MIN_VERIFIER_PERCENT: usize = 135;
/// The smallest share rises by this much after a sample in which deferred batches timed out.
const MARGIN_STEP_PERCENT: usize = 10;
/// The samples after which that rise falls by one percent.
const SAMPLES_PER_MARGIN_PERCENT: usize = 4;
/// One timeout is tolerated for this many deferred batches that were acknowledged.
const ACKNOWLEDGED_PER_TIMEOUT: usize = 8;
/// Offloading lowers the target load by at most this, so a server with spare CPU verifies all batches.
const MAX_TARGET_OFFLOAD_PERCENT: usize = 60;
/// 2^32 divided by the golden ratio. Its multiples are evenly spread for any range of indexes.
const INDEX_MULTIPLIER: u32 = 0x9e37_79b9;

/// Adapts the share to the time that verification jobs take.
pub struct VerificationShare {
    percent: usize,
    /// The load above which the share falls, and below which it rises.
    target_load_percent: u32,
    /// The mean number of running jobs in the last sample, in percent.
    load_percent: u32,
    sample_started_at: Timestamp,
    observed_at: Timestamp,
    /// The sum of all jobs' durations in the current sample, waits for a core included.
    busy_time: Duration,
    /// The deferred batches of the current sample that `f + 1` servers acknowledged.
    acknowledged_count: usize,
    /// The deferred batches of the current sample that this server had to verify after all.
    timeout_count: usize,
    /// The samples for which the smallest share stays raised. Live servers may acknowledge nothing.
    margin_sample_count: usize,
}

impl VerificationShare {
    /// Starts with all batches, for [`crate::consensus::ConsensusConfig::verification_load_percent`].
    pub fn new(target_load_percent: u32) -> Self {
        Self {
            percent: 100,
            target_load_percent,
            load_percent: 0,
            sample_started_at: Timestamp::ZERO,
            observed_at: Timestamp::ZERO,
            busy_time: Duration::ZERO,
            acknowledged_count: 0,
            timeout_count: 0,
            margin_sample_count: 0,
        }
    }

    /// Returns whether the batch `header` is in the share of server `own_index`.
    pub fn contains(&self, own_index: ServerIndex, header: &BatchHeader) -> bool {
        let offset = u32::from_le_bytes(header.digest.0.as_chunks().0[0]);
        let rank = offset.wrapping_add(u32::from(own_index.0).wrapping_mul(INDEX_MULTIPLIER));
        ((u64::from(rank) * 100) >> 32) < self.percent as u64
    }

    /// Returns the expected time for which verification runs during `interval`.
    pub fn estimate_busy_time(&self, interval: Duration) -> Duration {
        interval * self.load_percent / 100
    }

    /// Records that `job_count` jobs have run since the last call.
    pub fn observe_jobs(&mut self, job_count: usize, now: Timestamp) {
        self.busy_time += now.saturating_sub(self.observed_at) * job_count as u32;
        self.observed_at = now;
    }

    /// Records the outcomes of deferred batches.
    pub fn observe_deferrals(&mut self, acknowledged_count: usize, timeout_count: usize) {
        self.acknowledged_count += acknowledged_count;
        self.timeout_count += timeout_count;
    }

    /// Changes the share by one step if the sample has lasted `sample_duration`. The share keeps
    /// more than `weak_quorum` verifiers for each batch among `live_server_count` servers.
    /// `offload_percent` lowers both that minimum and the target load.
    pub fn adjust_percent(
        &mut self,
        sample_duration: Duration,
        weak_quorum: usize,
        offload_percent: usize,
        live_server_count: impl FnOnce() -> usize,
    ) {
        let elapsed = self.observed_at.saturating_sub(self.sample_started_at);
        if elapsed < sample_duration {
            return;
        }
        let busy_time = std::mem::take(&mut self.busy_time);
        self.load_percent = (busy_time.as_micros() * 100 / elapsed.as_micros()) as u32;
        let target_offload_percent = offload_percent.min(MAX_TARGET_OFFLOAD_PERCENT) as u32;
        let target_load_percent = self.target_load_percent * (100 - target_offload_percent) / 100;
        let percent = match self.load_percent {
            load if load > 2 * target_load_percent => {
                self.percent.saturating_sub(OVERLOAD_STEP_PERCENT)
            }
            load if load > target_load_percent => self.percent.saturating_sub(STEP_PERCENT),
            _ => self.percent + STEP_PERCENT,
        };
        let min_percent = weak_quorum * MIN_VERIFIER_PERCENT / live_server_count().max(1);
        self.percent = percent
            .max(min_percent * (100 - offload_percent) / 100 + self.update_margin(min_percent))
            .min(100);
        self.sample_started_at = self.observed_at;
    }

    /// Ends the sample of deferrals, and returns the percentage that is added to `min_percent`.
    fn update_margin(&mut self, min_percent: usize) -> usize {
        let lacks_verifiers = std::mem::take(&mut self.timeout_count) * ACKNOWLEDGED_PER_TIMEOUT
            > std::mem::take(&mut self.acknowledged_count);
        // A third more keeps `f + 1` verifiers if `f` servers acknowledge nothing. Timeouts beyond
        // that come from overload, which a larger share would increase.
        let max_sample_count = min_percent.div_ceil(3) * SAMPLES_PER_MARGIN_PERCENT;
        self.margin_sample_count = match lacks_verifiers {
            true => self.margin_sample_count + MARGIN_STEP_PERCENT * SAMPLES_PER_MARGIN_PERCENT,
            false => self.margin_sample_count.saturating_sub(1),
        }
        .min(max_sample_count);
        self.margin_sample_count / SAMPLES_PER_MARGIN_PERCENT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SAMPLE: Duration = Duration::from_millis(100);

    fn run_samples(share: &mut VerificationShare, job_count: usize, live_server_count: usize) {
        for _ in 0..20 {
            share.observe_jobs(job_count, share.observed_at + SAMPLE);
            share.adjust_percent(SAMPLE, 134, 0, || live_server_count);
        }
    }

    fn count_verifiers(share: &VerificationShare, server_count: u16) -> Vec<usize> {
        let count_for_batch = |seed: u8| {
            let header = BatchHeader::compute(&[seed]);
            (0..server_count).filter(|index| share.contains(ServerIndex(*index), &header)).count()
        };
        (0..=u8::MAX).map(count_for_batch).collect()
    }

    #[test]
    fn saturated_servers_keep_a_weak_quorum_of_verifiers_and_recover() {
        let mut share = VerificationShare::new(70);
        for live_server_count in [400, 267] {
            run_samples(&mut share, 1, live_server_count.into());
            let counts = count_verifiers(&share, live_server_count);
            assert!(counts.iter().all(|count| (170..190).contains(count)), "{counts:?}");
        }
        run_samples(&mut share, 0, 400);
        assert!(count_verifiers(&share, 400).iter().all(|count| *count == 400));
    }

    #[test]
    fn share_rises_while_live_servers_withhold_acknowledgements() {
        let mut share = VerificationShare::new(70);
        let mut short_sample_count = 0;
        for _ in 0..1000 {
            let lacks_verifiers = 267 * share.percent / 100 < 134;
            short_sample_count += usize::from(lacks_verifiers);
            share.observe_deferrals(usize::from(!lacks_verifiers), usize::from(lacks_verifiers));
            share.observe_jobs(1, share.observed_at + SAMPLE);
            share.adjust_percent(SAMPLE, 134, 0, || 400);
        }
        assert!(short_sample_count < 30, "{short_sample_count} samples lacked verifiers");
        (0..10).for_each(|_| run_samples(&mut share, 1, 400));
        assert_eq!(share.percent, 45);
    }

    #[test]
    fn offloading_applies_only_to_a_server_that_is_short_of_cpu() {
        for (job_count, expected_percent) in [(1, 0), (0, 100)] {
            let mut share = VerificationShare::new(70);
            for _ in 0..30 {
                share.observe_jobs(job_count, share.observed_at + SAMPLE);
                share.adjust_percent(SAMPLE, 134, 100, || 400);
            }
            assert_eq!(share.percent, expected_percent);
        }
    }

    #[test]
    fn timeouts_raise_the_share_by_at_most_a_third() {
        let mut share = VerificationShare::new(70);
        for _ in 0..20 {
            share.observe_deferrals(0, 1);
            share.observe_jobs(1, share.observed_at + SAMPLE);
            share.adjust_percent(SAMPLE, 134, 0, || 400);
        }
        assert_eq!(share.percent, 60);
    }
}
