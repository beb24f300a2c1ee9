//! The consensus state machine: it builds the DAG, orders batches and certifies checkpoints.
//!
//! A module imports only those on the lines below it:
//!
//! ```text
//! machine         switch
//! responder       replay
//! checkpoint      relay
//! proposer        availability    mempool
//! synchronizer    committer       recovery    attestation    freshness    follower
//! common
//! dag
//! ```

mod attestation;
mod availability;
mod checkpoint;
mod committer;
mod common;
mod dag;
mod follower;
mod freshness;
mod machine;
mod mempool;
mod proposer;
mod recovery;
mod relay;
mod replay;
mod responder;
mod switch;
mod synchronizer;

pub use checkpoint::MAX_UNEXECUTED_COMMITS;
pub use committer::{FALLBACK_WAVE_LENGTH, Wave, permute_authors};
pub use common::{
    Admission, BusyTime, ConsensusConfig, ConsensusCounters, ConsensusInput, ConsensusOutput,
    ConsensusStatus, PayloadPurpose, RECOVERY_GRACE_PERIOD, ResumeCause, RoundSummary,
    VerificationJob, VerificationResult,
};
pub use dag::{Dag, DagRound, Node, NodeKey, NodeSet};
pub use machine::{Consensus, Lateness};
pub use mempool::MAX_QUEUED_BYTES;
pub use replay::{CommitReplay, DagExcerpt, TooManyVersions};
pub use switch::{ConfigurationSwitch, ConsensusFactory, ConsensusMachine, ConsensusSetup};
pub use synchronizer::PENDING_WINDOW_ROUNDS;
