//! Limits this server's batches while its own processing of payloads is behind (journal/overload.md).
//!
//! Every server verifies and executes every batch, so a local backlog reveals a general overload
//! long before acknowledgements are late. The limit is a share of the measured rate and never zero,
//! so liars that cause the backlog cannot close admission.

use crate::Timestamp;
use crate::consensus::common::Environment;
use rampart_types::CommitIndex;
use std::{collections::VecDeque, time::Duration};

/// A smaller queue may only be waiting for a job to fill.
const MIN_BACKLOG_BYTES: usize = 256 << 10;
/// The periods of work that count as a backlog of verification.
const VERIFICATION_BACKLOG_PERIODS: u32 = 3;
/// The same for execution, which gets several rounds at once after a pause of the commits.
const EXECUTION_BACKLOG_PERIODS: u32 = 6;
/// The part of the processing rate that all authors together use until the backlog is gone.
const DRAINING_SHARE: f64 = 0.7;
/// The smallest limit, in bytes a second.
const MIN_LIMIT: f64 = 1000.0;
/// The limit is removed when it exceeds this, in bytes a second.
const MAX_LIMIT: f64 = 1e10;

/// The queue and the rate of one processing stage.
#[derive(Default)]
struct Stage {
    /// The bytes completed in this period.
    completed_bytes: usize,
    /// Moving averages of the completion rate over about 2 and 16 periods. The second one keeps a
    /// single long job from looking like a rate of zero.
    rate_averages: [f64; 2],
    /// The shortest queue in this period.
    min_queued_bytes: usize,
}

impl Stage {
    /// Ends a period. Returns the rate in bytes a second if the stage was never idle in it and
    /// `queued_bytes` take longer than `max_delay`.
    fn finish_period(
        &mut self,
        elapsed: Duration,
        queued_bytes: usize,
        max_delay: Duration,
    ) -> Option<f64> {
        let sample = std::mem::take(&mut self.completed_bytes) as f64 / elapsed.as_secs_f64();
        for (average, period_count) in self.rate_averages.iter_mut().zip([2.0, 16.0]) {
            *average += (sample - *average) / period_count;
        }
        let rate = self.rate_averages.into_iter().fold(0.0, f64::max);
        let max_bytes = (rate.max(sample) * max_delay.as_secs_f64()) as usize;
        let was_busy = std::mem::replace(&mut self.min_queued_bytes, queued_bytes) > 0;
        (was_busy && queued_bytes > max_bytes.max(MIN_BACKLOG_BYTES)).then_some(rate)
    }
}

/// A limit on the rate of this server's batches, which exists only after a backlog.
#[derive(Default)]
pub struct BacklogLimit {
    verification: Stage,
    execution: Stage,
    /// The payload size of each commit that the ledger has not executed.
    commits: VecDeque<(CommitIndex, usize)>,
    commit_bytes: usize,
    period_started_at: Timestamp,
    bytes_per_second: Option<f64>,
}

impl BacklogLimit {
    /// Returns the limit of a batch, if there is one.
    pub fn get_bytes(&self, environment: &Environment) -> Option<usize> {
        let round_duration = environment.view.timing.get_active_round_duration();
        self.bytes_per_second.map(|rate| (rate * round_duration.as_secs_f64()).ceil() as usize)
    }

    /// Counts a batch that has passed verification.
    pub fn observe_verified(&mut self, byte_count: usize) {
        self.verification.completed_bytes += byte_count;
    }

    /// Counts the payload of a new commit.
    pub fn observe_ordered(&mut self, index: CommitIndex, byte_count: usize) {
        self.commits.push_back((index, byte_count));
        self.commit_bytes += byte_count;
    }

    /// Counts the commits up to `executed_index` as completed.
    pub fn observe_executed(&mut self, executed_index: CommitIndex) {
        while let Some((_, size)) = self.commits.pop_front_if(|(index, _)| *index <= executed_index)
        {
            self.commit_bytes -= size;
            self.execution.completed_bytes += size;
        }
    }

    /// Samples the queues, and updates the limit once every `period`. While the server
    /// `is_fetching` an ordered batch, commits wait for a peer and not for the CPU.
    pub fn adjust_limit(
        &mut self,
        environment: &Environment,
        period: Duration,
        unverified_bytes: usize,
        is_fetching: bool,
    ) {
        let unexecuted_bytes = if is_fetching { 0 } else { self.commit_bytes };
        let mut stages = [
            (&mut self.verification, unverified_bytes, VERIFICATION_BACKLOG_PERIODS),
            (&mut self.execution, unexecuted_bytes, EXECUTION_BACKLOG_PERIODS),
        ];
        for (stage, queued_bytes, _) in &mut stages {
            stage.min_queued_bytes = stage.min_queued_bytes.min(*queued_bytes);
        }
        let elapsed = environment.view.now.saturating_sub(self.period_started_at);
        if elapsed < period {
            return;
        }
        self.period_started_at = environment.view.now;
        let is_busy = stages.iter().any(|(stage, ..)| stage.min_queued_bytes >= MIN_BACKLOG_BYTES);
        let find_rate = |(stage, queued_bytes, period_count): (&mut Stage, usize, u32)| {
            stage.finish_period(elapsed, queued_bytes, period * period_count)
        };
        let author_count = environment.view.peers.get_reachable().len() + 1;
        self.bytes_per_second = match stages.into_iter().filter_map(find_rate).reduce(f64::min) {
            Some(rate) => Some((rate * DRAINING_SHARE / author_count as f64).max(MIN_LIMIT)),
            None => {
                let factor = if is_busy { 1.125 } else { 1.5 };
                self.bytes_per_second.map(|rate| rate * factor).filter(|rate| *rate < MAX_LIMIT)
            }
        };
    }
}
