//! A server's CPU time in the wide-area model.
//!
//! The unit costs add up to what a server of 400 used on contended virtual machines: 43 ms a round
//! (`journal/round-cost.md`) and 10 µs an event.

use rampart_core::protocol::{ConsensusMessage, Message};
use std::time::Duration;

/// Work that takes CPU time.
#[derive(Clone, Copy)]
pub enum Work<'a> {
    /// The system call and the encryption of one write or read.
    Transfer { byte_count: usize },
    /// A machine's handling of a message, in a committee of `server_count`.
    Message { message: &'a Message, server_count: usize },
    /// A poll of consensus beyond its inputs.
    Poll,
    /// Encoding a group commit, and half a round of threshold signatures.
    GroupCommit,
    /// The API's work for one submitted event.
    Admission,
    /// Executing entries, or storing them.
    Entries { entry_count: usize },
    /// Pairing checks beyond those of a round without invalid shares.
    Pairings { check_count: usize },
}

impl Work<'_> {
    fn compute_duration(self) -> Duration {
        let nanoseconds = match self {
            Self::Transfer { byte_count } => 15_000 + 2 * byte_count,
            // A signature, and the hashes and acknowledgements of the edges.
            Self::Message {
                message: Message::Consensus(ConsensusMessage::Vertex(_)),
                server_count,
            } => 20_000 + 75 * server_count,
            Self::Message { .. } => 3_000,
            Self::Poll => 50_000,
            Self::GroupCommit => 2_000_000,
            Self::Admission => 15_000,
            Self::Entries { entry_count } => 1_500 * entry_count,
            Self::Pairings { check_count } => 900_000 * check_count,
        };
        Duration::from_nanos(nanoseconds as u64)
    }
}

/// Runs all [`Work`] in order of arrival, and verification jobs in the time that it leaves.
#[derive(Default)]
pub struct Processor {
    /// The multiple of the unit costs that work takes. With 0, only verification takes time.
    cost_factor: f64,
    busy_until: Duration,
    /// The time of all work so far, without verification.
    work_duration: Duration,
    verification_duration: Duration,
    /// The value of [`Self::compute_idle_duration`] at which the last check of shares completes.
    share_checks_end: Duration,
    /// The part of the used duration that consensus has been told of.
    reported_duration: Duration,
}

impl Processor {
    /// Returns an idle processor.
    pub fn new(cost_factor: f64) -> Self {
        Self { cost_factor, ..Self::default() }
    }

    /// Queues `work`.
    pub fn add_work(&mut self, now: Duration, work: Work) {
        let duration = work.compute_duration().mul_f64(self.cost_factor);
        self.busy_until = self.busy_until.max(now) + duration;
        self.work_duration += duration;
    }

    /// Returns the time at which the queued work is done.
    pub fn get_busy_until(&self) -> Duration {
        self.busy_until
    }

    /// Starts a verification job, and returns the value of [`Self::compute_idle_duration`] at which
    /// it completes.
    pub fn start_verification(&mut self, now: Duration, duration: Duration) -> Duration {
        self.verification_duration += duration;
        self.compute_idle_duration(now) + duration
    }

    /// Like [`Self::start_verification`], for a check of `share_count` shares that follows all earlier ones.
    pub fn start_share_check(&mut self, now: Duration, share_count: usize) -> Duration {
        let work = Work::Pairings { check_count: share_count };
        let duration = work.compute_duration().mul_f64(self.cost_factor);
        self.share_checks_end =
            self.start_verification(now, duration).max(self.share_checks_end + duration);
        self.share_checks_end
    }

    /// Returns the simulated time up to `now` that work has left to verification.
    pub fn compute_idle_duration(&self, now: Duration) -> Duration {
        self.busy_until.max(now) - self.work_duration
    }

    /// Returns the CPU time since the last call.
    pub fn take_busy_time(&mut self) -> Duration {
        let used_duration = self.get_used_duration();
        used_duration - std::mem::replace(&mut self.reported_duration, used_duration)
    }

    /// Returns the CPU time so far.
    pub fn get_used_duration(&self) -> Duration {
        self.work_duration + self.verification_duration
    }
}
