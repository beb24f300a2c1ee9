//! Keeps a server from receiving the same events twice between its download and live commits (R3).
//!
//! After a pause of its batches a server downloads the commits that order the paused ones, while it
//! receives the later ones. A download that went on chasing the newest certificate, or requests for
//! batches that are only queued behind it, would fill a narrow link and keep those batches late.

use super::environment::Environment;
use crate::Timestamp;
use rampart_types::{CommitIndex, Round};

/// The longest handover, in GC depths.
const MAX_GC_DEPTHS: u64 = 6;
/// A handover ends after this many stall timeouts without a new commit.
const MAX_STALL_TIMEOUTS: u32 = 8;

/// The state from the end of a pause until the server executes commits in time.
pub struct Handover {
    /// The round of `f + 1` authors at the end of the pause.
    resumed_round: Round,
    executed_index: CommitIndex,
    advanced_at: Timestamp,
}

impl Handover {
    /// Starts at the end of a pause.
    pub fn new(resumed_round: Round, executed_index: CommitIndex, now: Timestamp) -> Self {
        Self { resumed_round, executed_index, advanced_at: now }
    }

    /// Returns the commit round up to which the download is needed. It has ordered nearly all
    /// paused batches, and the rest are fetched.
    pub fn get_download_round(&self, environment: &Environment) -> Round {
        self.resumed_round + environment.get_parameters().gc_depth / 2
    }

    /// Returns whether missing batches are requested: only while no commit arrives without them.
    pub fn may_fetch_batches(&self, environment: &Environment) -> bool {
        environment.now >= self.advanced_at + environment.timing.get_stall_timeout()
    }

    /// Records the ledger's `executed_index`, and returns whether the handover has reached one of
    /// its limits.
    pub fn check_limits(
        &mut self,
        environment: &Environment,
        executed_index: CommitIndex,
        network_round: Round,
    ) -> bool {
        if std::mem::replace(&mut self.executed_index, executed_index) < executed_index {
            self.advanced_at = environment.now;
        }
        let timeout = environment.timing.get_stall_timeout() * MAX_STALL_TIMEOUTS;
        environment.now >= self.advanced_at + timeout
            || network_round
                > self.resumed_round + MAX_GC_DEPTHS * environment.get_parameters().gc_depth
    }
}
