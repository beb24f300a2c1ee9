//! Epochs: each has its own DAG, and all extend one log (R6).
//!
//! Vertex and coin signatures cover the epoch number. A checkpoint carries it in its commit index,
//! so that clients verify the certificates of all epochs alike.

use crate::{
    CertifiedState, Checkpoint, CommitIndex, CommitRules, ConfigurationNumber, Epoch, Federation,
    MAX_JSON_INTEGER, Position,
};

/// The range of commit indexes of one epoch. It lasts 158 years with rounds of 5 ms.
const COMMITS_PER_EPOCH: u64 = 1_000_000_000_000;

impl Epoch {
    /// The last epoch whose commit indexes JSON represents exactly.
    pub const MAX: Self = Self(MAX_JSON_INTEGER / COMMITS_PER_EPOCH - 1);

    /// Returns the epoch field of the DAG of configuration `number` in this epoch (M1).
    #[must_use]
    pub fn add_configuration(self, number: ConfigurationNumber) -> Self {
        self + (u64::from(number.0) << 32)
    }

    /// Inverts [`Self::add_configuration`]. The results order the DAGs of a log.
    pub fn split_configuration(self) -> (Self, ConfigurationNumber) {
        (Self(self.0 & u64::from(u32::MAX)), ConfigurationNumber((self.0 >> 32) as u32))
    }

    /// Returns the index of the checkpoint that precedes this epoch's first commit.
    pub fn get_start_index(self) -> CommitIndex {
        CommitIndex(self.0.saturating_mul(COMMITS_PER_EPOCH))
    }
}

impl CommitIndex {
    /// Returns the epoch that this index belongs to.
    pub fn get_epoch(self) -> Epoch {
        Epoch(self.0 / COMMITS_PER_EPOCH)
    }
}

impl Checkpoint {
    /// Returns whether a certificate of this checkpoint shows that a later epoch's plan of
    /// `planned_size` entries never gets a quorum: `f + 1` honest servers have signed more.
    pub fn supersedes_plan(&self, planned_size: Position) -> bool {
        self.log_size > planned_size
            && self.commit_index > self.commit_index.get_epoch().get_start_index()
    }
}

impl CertifiedState {
    /// Returns whether a server of `federation` can continue consensus from this state.
    pub fn is_live_in(&self, federation: &Federation) -> bool {
        let checkpoint = &self.certificate.checkpoint;
        checkpoint.commit_index.get_epoch() == federation.epoch
            && self.resume_state.rules == CommitRules::Current
            && federation.suspended_until.is_none_or(|size| checkpoint.supersedes_plan(size))
    }
}
