//! Measures, in windows of one second, whether execution keeps up and how busy the threads are (Y1).

use crate::Timestamp;
use crate::consensus::common::BusyTime;
use rampart_types::CommitIndex;
use std::time::Duration;

const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// The lag in commits from which a server is behind, if they also take [`MIN_LAG_DURATION`].
const MIN_LAG: u64 = 3;
/// About the lag of a follower on wide-area links. Below it, the mode would gain nothing.
const MIN_LAG_DURATION: Duration = Duration::from_millis(600);
/// The share of a window for which a thread is busy in a shortage of CPU time.
const SHORTAGE_BUSY_SHARE: f64 = 0.7;

/// The state of execution at one poll.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// The index of the highest verified certificate.
    pub certified_index: CommitIndex,
    pub executed_index: CommitIndex,
    /// The rounds by which the latest own vertex in the last ordered commit precedes its leaders'
    /// parents. It shows a backlog in the sockets, which delays certificates as much as vertices.
    pub own_vertex_lag: u64,
    pub round_duration: Duration,
    /// Whether the download replaces live batches (R4).
    pub is_following: bool,
}

impl Progress {
    fn get_lag(&self) -> u64 {
        self.certified_index.0.saturating_sub(self.executed_index.0).max(self.own_vertex_lag)
    }

    fn is_behind(&self) -> bool {
        let lag = self.get_lag();
        self.is_following
            || lag >= MIN_LAG
                && lag as f64 >= MIN_LAG_DURATION.div_duration_f64(self.round_duration)
    }
}

/// The result of one window.
#[derive(Clone, Copy, Default)]
pub(super) struct WindowSummary {
    pub duration: Duration,
    /// Whether a busy server was mostly behind, and was not catching up.
    pub has_shortage: bool,
    /// Whether a new certificate has shown that a quorum advances.
    pub has_new_certificate: bool,
    pub is_busy: bool,
    /// Whether execution has reached the certificate that was known at the window's start.
    pub is_keeping_up: bool,
    pub ledger_busy_share: f64,
}

/// The current window.
#[derive(Default)]
pub(super) struct ProgressMeter {
    started_at: Timestamp,
    initial: Progress,
    sampled_at: Timestamp,
    is_behind: bool,
    behind_duration: Duration,
    min_lag: u64,
    busy_time: BusyTime,
}

impl ProgressMeter {
    pub fn add_busy_time(&mut self, busy_time: BusyTime) {
        self.busy_time.consensus += busy_time.consensus;
        self.busy_time.ledger += busy_time.ledger;
    }

    /// Records `progress`, and returns the summary of the window if that ends at `now`.
    pub fn add_sample(&mut self, now: Timestamp, progress: Progress) -> Option<WindowSummary> {
        if self.is_behind {
            self.behind_duration += now.saturating_sub(self.sampled_at);
        }
        let lag = progress.get_lag();
        (self.sampled_at, self.is_behind) = (now, progress.is_behind());
        self.min_lag = self.min_lag.min(lag);
        let duration = now.saturating_sub(self.started_at);
        if duration < WINDOW_DURATION {
            return None;
        }
        let initial = std::mem::replace(&mut self.initial, progress);
        let BusyTime { consensus, ledger } = std::mem::take(&mut self.busy_time);
        let commit_count = progress.certified_index.0 - initial.certified_index.0;
        let is_catching_up = self.min_lag >= MIN_LAG && lag + commit_count / 4 < initial.get_lag();
        let is_busy = consensus.max(ledger) > duration.mul_f64(SHORTAGE_BUSY_SHARE);
        let has_shortage = self.behind_duration > duration / 2 && is_busy && !is_catching_up;
        (self.started_at, self.behind_duration, self.min_lag) = (now, Duration::ZERO, lag);
        Some(WindowSummary {
            duration,
            is_busy,
            has_shortage,
            has_new_certificate: commit_count > 0,
            is_keeping_up: progress.executed_index >= initial.certified_index,
            ledger_busy_share: ledger.div_duration_f64(duration),
        })
    }
}
