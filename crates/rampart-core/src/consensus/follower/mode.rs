//! Decides when this server becomes a follower (Y1), and when it votes again (Y4, Y5).

use super::progress_meter::{Progress, ProgressMeter, WindowSummary};
use crate::Timestamp;
use crate::consensus::common::BusyTime;
use crate::link::CpuState;
use rampart_types::{CommitIndex, Committee, Round, ServerIndex, ServerSet};
use std::time::Duration;

/// The duration of a shortage after which a server becomes a follower, unless its lag still grows.
const ENTRY_DELAY: Duration = Duration::from_secs(2);
/// The time without entry after a batch has needed this server. A recall would pause commits for seconds.
const NEEDED_DURATION: Duration = Duration::from_secs(5);
/// The duration of [`CpuState::Lagging`] after the last lag. Flooders would otherwise renew that lag at once.
const LAGGING_DURATION: Duration = Duration::from_secs(10);
/// The windows in which a follower keeps up before [`CpuState::Follower`]. It has then read its backlog.
const MIN_TIMELY_WINDOW_COUNT: u64 = 2;
/// The time without a new certificate after which a follower votes, unless rounds are slower.
const CERTIFICATE_TIMEOUT: Duration = Duration::from_secs(4);
/// The time for which a server keeps voting after a quorum last needed it.
const MIN_VOTING_DURATION: Duration = Duration::from_secs(60);
/// The first and the longest time as a follower. Doubling allows five returns in 20 minutes.
const FOLLOWER_DURATIONS: [Duration; 2] = [Duration::from_secs(30), Duration::from_secs(960)];
/// The time after a return in which another entry doubles that duration.
const BACKOFF_RESET_DELAY: Duration = Duration::from_secs(600);
/// The share of the time that a follower's ledger thread may be busy at its return.
const RETURN_BUSY_SHARE: f64 = 1.0 / 3.0;
/// The limit on the download during a voluntary return. No recall reaches a server in that time.
const MAX_RETURN_DURATION: Duration = Duration::from_secs(30);
/// The time between two renewals of the lease.
const LEASE_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two requests for a certificate. Each one costs a signature check, an fsync and
/// about ten wake-ups.
const CERTIFICATE_INTERVAL: Duration = Duration::from_millis(250);

/// Whether this server is a follower.
#[derive(Default)]
pub struct FollowerMode {
    weak_quorum: usize,
    meter: ProgressMeter,
    last_window: WindowSummary,
    shortage_duration: Duration,
    /// The earliest voluntary return, while this server is a follower.
    return_at: Option<Timestamp>,
    follower_duration: Duration,
    /// The latest end of the download during a voluntary return.
    returning_until: Timestamp,
    backoff_reset_at: Timestamp,
    voting_until: Timestamp,
    needed_until: Timestamp,
    lagging_until: Timestamp,
    /// The windows since the entry in which the download has kept up.
    timely_window_count: u64,
    recalling_peers: ServerSet,
    join_round: Round,
    /// The highest certified index, and when it became known.
    latest_certificate: (CommitIndex, Timestamp),
    /// When the lease is next renewed, while peers hold one.
    next_lease_at: Option<Timestamp>,
    next_request_at: Timestamp,
}

impl FollowerMode {
    /// Starts as a voter.
    pub fn new(committee: Committee) -> Self {
        Self { weak_quorum: committee.get_weak_quorum(), ..Self::default() }
    }

    /// Returns whether this server is a follower.
    pub fn is_active(&self) -> bool {
        self.return_at.is_some()
    }

    /// Returns whether this server downloads every commit: as a follower, or while it fetches the DAG
    /// for a voluntary return.
    pub fn is_downloading(&self, now: Timestamp) -> bool {
        self.is_active() || now < self.returning_until
    }

    /// Returns whether this server is a follower, or has lately been one.
    pub fn was_recently_active(&self, now: Timestamp) -> bool {
        self.is_active() || now < self.backoff_reset_at
    }

    /// Returns whether the log is at most about a second behind the known certificates.
    pub fn is_keeping_up(&self) -> bool {
        self.last_window.is_keeping_up
    }

    /// Returns whether a thread was busy for most of the last window.
    pub fn is_busy(&self) -> bool {
        self.last_window.is_busy
    }

    /// Returns whether the consensus thread was busy for nearly all of the last window.
    pub fn is_saturated(&self) -> bool {
        self.last_window.is_saturated
    }

    /// Returns the state that limits what peers can make this server spend.
    pub fn get_cpu_state(&self, now: Timestamp) -> CpuState {
        match self.is_active() {
            true if self.timely_window_count >= MIN_TIMELY_WINDOW_COUNT => CpuState::Follower,
            true => CpuState::Lagging,
            false if now < self.lagging_until => CpuState::Lagging,
            false => CpuState::Sufficient,
        }
    }

    /// Counts time for which the threads of the two machines were busy.
    pub fn add_busy_time(&mut self, busy_time: BusyTime) {
        self.meter.add_busy_time(busy_time);
    }

    /// Starts or ends the recall by `peer`.
    pub fn set_recall(&mut self, peer: ServerIndex, is_active: bool) {
        match is_active {
            true => _ = self.recalling_peers.insert(peer),
            false => self.recalling_peers.remove(peer),
        }
    }

    /// Records the last committed round at a return.
    pub fn set_join_round(&mut self, round: Round) {
        self.join_round = round;
    }

    /// Returns the quorum round from which this server proposes. Its vertices of earlier rounds would
    /// help no quorum, and make other returning followers request their parents a second time.
    pub fn get_join_round(&self) -> Round {
        self.join_round
    }

    /// Enters or leaves the mode. A server that `may_sign` nothing needs the DAG for its recovery.
    pub fn update_mode(
        &mut self,
        now: Timestamp,
        progress: Progress,
        stall_timeout: Duration,
        may_sign: bool,
    ) {
        if progress.certified_index > self.latest_certificate.0 {
            self.latest_certificate = (progress.certified_index, now);
        }
        if progress.is_needed {
            self.needed_until = now + NEEDED_DURATION;
        }
        // The fetch of the DAG keeps a returning server busy, so only a lasting lag shows a shortage.
        let is_returning = !self.is_active() && self.is_downloading(now);
        let is_following = progress.is_following && !is_returning;
        if let Some(window) = self.meter.add_sample(now, Progress { is_following, ..progress }) {
            self.last_window = window;
            self.timely_window_count = if self.is_active() {
                self.timely_window_count + u64::from(window.is_keeping_up)
            } else {
                0
            };
            if window.is_lagging {
                self.lagging_until = now + LAGGING_DURATION;
            }
            // A backlog delays certificates too, so a window without one only suspends the count.
            if !window.has_shortage {
                self.shortage_duration = Duration::ZERO;
            } else if window.has_new_certificate {
                self.shortage_duration += match window.is_falling_behind && !is_returning {
                    true => ENTRY_DELAY,
                    false => window.duration,
                };
            }
        }
        let has_timed_out = self.is_active()
            && now >= self.latest_certificate.1 + CERTIFICATE_TIMEOUT.max(stall_timeout);
        if has_timed_out
            || self.is_active() && progress.lacks_voters
            || self.recalling_peers.len() >= self.weak_quorum
        {
            self.voting_until = now + MIN_VOTING_DURATION;
        }
        let must_vote = now < self.voting_until || !may_sign;
        let has_capacity = self.last_window.ledger_busy_share < RETURN_BUSY_SHARE;
        match self.return_at {
            Some(return_at) if must_vote || now >= return_at && has_capacity => {
                tracing::info!(is_needed = must_vote, "this server votes again");
                (self.return_at, self.shortage_duration) = (None, Duration::ZERO);
                self.backoff_reset_at = now + BACKOFF_RESET_DELAY;
                self.returning_until = now + MAX_RETURN_DURATION;
            }
            None if !must_vote
                && !progress.lacks_voters
                && now >= self.needed_until
                && !progress.is_signer
                && self.shortage_duration >= ENTRY_DELAY =>
            {
                let [min_duration, max_duration] = FOLLOWER_DURATIONS;
                self.follower_duration = match now < self.backoff_reset_at {
                    true => (self.follower_duration * 2).min(max_duration),
                    false => min_duration,
                };
                self.return_at = Some(now + self.follower_duration);
            }
            _ => {}
        }
        if must_vote || progress.has_current_dag {
            self.returning_until = Timestamp::ZERO;
        }
    }

    /// Returns `is_active` of the `FollowerLease` that is due at `now`, if one is.
    pub fn poll_lease(&mut self, now: Timestamp) -> Option<bool> {
        let is_active = self.is_active();
        let is_due = self.next_lease_at.map_or(is_active, |due_at| !is_active || now >= due_at);
        is_due.then(|| {
            self.next_lease_at = is_active.then_some(now + LEASE_INTERVAL);
            is_active
        })
    }

    /// Returns whether a request for a certificate is due at `now`, and then schedules the next one.
    pub fn poll_request(&mut self, now: Timestamp) -> bool {
        let is_due = now >= self.next_request_at;
        if is_due {
            self.next_request_at = now + CERTIFICATE_INTERVAL;
        }
        is_due
    }

    /// Returns when [`Self::poll_request`] next returns `true`.
    pub fn get_request_time(&self) -> Timestamp {
        self.next_request_at
    }
}
