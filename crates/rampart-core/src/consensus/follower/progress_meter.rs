//! Measures, in windows of one second, whether execution keeps up and how busy the threads are (Y1).

use crate::Timestamp;
use crate::consensus::common::{BusyTime, View};
use rampart_types::CommitIndex;
use std::time::Duration;

const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// The lag in commits from which a server is behind, if it also exceeds the tolerated lag.
const MIN_LAG: u64 = 2;
/// The lag that a slow voter reaches although it keeps up. The change to the download would double it.
const TOLERATED_ROUND_COUNT: u32 = 8;
/// The limits on the duration of those rounds. The lower one is about the lag of a follower on wide-area links.
const TOLERATED_LAG_DURATIONS: [Duration; 2] =
    [Duration::from_millis(600), Duration::from_millis(1500)];
/// The share of a window for which a thread is busy in a shortage of CPU time.
const SHORTAGE_BUSY_SHARE: f64 = 0.5;
/// The share from which the consensus thread may be what the rounds wait for, so that it shows no lag.
const SATURATED_BUSY_SHARE: f64 = 0.9;
/// The longest lag that one window of a shortage causes. A longer one is left from an absence.
const MAX_NEW_LAG_DURATION: Duration = Duration::from_secs(3);
/// The age at which a batch shows whose acknowledgements its quorum needs. Most have it after two rounds.
const NEEDED_ROUND_COUNT: u64 = 6;

/// The state of execution at one poll.
#[derive(Clone, Copy, Default)]
pub struct Progress {
    /// The index of the highest verified certificate.
    pub certified_index: CommitIndex,
    pub executed_index: CommitIndex,
    /// The rounds by which the latest own vertex in the last ordered commit precedes its leaders'
    /// parents. It shows a backlog in the sockets, which delays certificates as much as vertices.
    pub own_vertex_lag: u64,
    /// The time from the creation of that vertex until that commit. A slow voter that keeps up also
    /// skips rounds, but only a backlog makes this time long.
    pub own_vertex_age: Duration,
    pub round_duration: Duration,
    /// The configured interval under high load. Rounds that this server has slowed raise no tolerated lag.
    pub round_interval: Duration,
    /// Whether the download replaces live batches (R4).
    pub is_following: bool,
    /// Whether a recent batch lacks a quorum of acknowledgements without this server's.
    pub is_needed: bool,
    /// Whether the connected peers that are no followers are fewer than a quorum.
    pub lacks_voters: bool,
    /// Whether the DAG has a quorum in the round of the last stored commit.
    pub has_current_dag: bool,
    /// Whether the latest certificate has this server's share, which is late unless a quorum waits for
    /// it. Liars can complete every round and batch, and still withhold their shares.
    pub is_signer: bool,
}

impl Progress {
    fn get_lag(&self) -> u64 {
        self.certified_index.0.saturating_sub(self.executed_index.0).max(self.own_vertex_lag)
    }

    fn is_behind(&self) -> bool {
        let [min_duration, max_duration] = TOLERATED_LAG_DURATIONS;
        let tolerated_duration = (self.round_interval * TOLERATED_ROUND_COUNT).min(max_duration);
        let exceeds_duration = |lag: u64, duration: Duration| {
            lag >= MIN_LAG && lag as f64 >= duration.div_duration_f64(self.round_duration)
        };
        self.is_following
            || exceeds_duration(self.get_lag(), tolerated_duration.max(min_duration))
            || exceeds_duration(self.own_vertex_lag, min_duration)
                && self.own_vertex_age >= 2 * tolerated_duration
    }
}

/// The result of one window.
#[derive(Clone, Copy, Default)]
pub(super) struct WindowSummary {
    pub duration: Duration,
    /// Whether a busy server was mostly behind, and was not catching up.
    pub has_shortage: bool,
    /// Whether the lag of that shortage is new, and still at its peak.
    pub is_falling_behind: bool,
    /// Whether a busy server has lagged by [`MIN_LAG`] for a quarter of the window, or is saturated.
    pub is_lagging: bool,
    /// Whether a new certificate has shown that a quorum advances.
    pub has_new_certificate: bool,
    pub is_busy: bool,
    pub is_saturated: bool,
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
    latest: Progress,
    behind_duration: Duration,
    lag_duration: Duration,
    min_lag: u64,
    max_lag: u64,
    busy_time: BusyTime,
}

impl ProgressMeter {
    pub fn add_busy_time(&mut self, busy_time: BusyTime) {
        self.busy_time.consensus += busy_time.consensus;
        self.busy_time.ledger += busy_time.ledger;
    }

    /// Records `progress`, and returns the summary of the window if that ends at `now`.
    pub fn add_sample(&mut self, now: Timestamp, progress: Progress) -> Option<WindowSummary> {
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.sampled_at, now));
        let (previous, lag) = (std::mem::replace(&mut self.latest, progress), progress.get_lag());
        self.behind_duration += elapsed * u32::from(previous.is_behind());
        self.lag_duration += elapsed * u32::from(previous.get_lag() >= MIN_LAG);
        (self.min_lag, self.max_lag) = (self.min_lag.min(lag), self.max_lag.max(lag));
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
        let is_falling_behind = has_shortage
            && progress.is_behind()
            && !progress.is_following
            && lag > initial.get_lag()
            && lag + 1 >= self.max_lag
            && lag as f64 <= MAX_NEW_LAG_DURATION.div_duration_f64(progress.round_duration);
        let is_saturated = consensus > duration.mul_f64(SATURATED_BUSY_SHARE);
        let is_lagging = is_busy && self.lag_duration > duration / 4 || is_saturated;
        (self.started_at, self.min_lag, self.max_lag) = (now, lag, lag);
        (self.behind_duration, self.lag_duration) = Default::default();
        Some(WindowSummary {
            duration,
            is_busy,
            is_saturated,
            has_shortage,
            is_falling_behind,
            is_lagging,
            has_new_certificate: commit_count > 0,
            is_keeping_up: progress.executed_index >= initial.certified_index,
            ledger_busy_share: ledger.div_duration_f64(duration),
        })
    }
}

/// Returns whether a batch that `f + 1` peers acknowledge has no quorum without this server, so that
/// its author would recall a follower. The batches of excluded authors do not count.
pub fn is_acknowledgement_needed(view: &View) -> bool {
    let (committee, peers) = (view.get_committee(), view.get_other_servers());
    view.dag.get_round(view.get_base_round() - NEEDED_ROUND_COUNT).is_some_and(|vertices| {
        let is_incomplete = |author| {
            vertices.count_acknowledgers(author) <= committee.get_quorum()
                && (committee.get_weak_quorum()..committee.get_quorum())
                    .contains(&(vertices.get_acknowledgers(author) & peers).len())
        };
        ((vertices.batch_authors & peers) - view.get_excluded()).iter().any(is_incomplete)
    })
}
