//! The ways in which a run can fail.

use rampart_types::{CommitIndex, Day, Position, Round, ServerIndex};
use std::time::Duration;

/// A broken promise.
#[derive(Clone, Debug, thiserror::Error)]
pub enum Violation {
    #[error("a resume has voided a receipt: {reason}")]
    VoidReceipt { reason: String },
    #[error("honest server {server} sent two vertices of round {round}")]
    DoubleVertex { server: ServerIndex, round: Round },
    #[error("server {server} signed or served a conflicting checkpoint at commit index {index}")]
    ConflictingCheckpoint { server: ServerIndex, index: CommitIndex },
    #[error("server {server} served commit index {index} with an invalid certificate: {reason}")]
    InvalidCertificate { server: ServerIndex, index: CommitIndex, reason: String },
    #[error("server {server} served a wrong entry at position {position}: {reason}")]
    WrongEntry { server: ServerIndex, position: Position, reason: String },
    #[error("server {server} had served commit index {served}, and restarted at {stored}")]
    LostCommit { server: ServerIndex, served: CommitIndex, stored: CommitIndex },
    #[error("day {day} lasted {actual:?} for server {server}; expected at least {expected:?}")]
    ShortDay { server: ServerIndex, day: Day, actual: Duration, expected: Duration },
    #[error(
        "server {server} claims that commit index {served} holds everything saved before \
         {fresh_at:?}, but commit index {saved} was certifiable by then"
    )]
    StaleClaim { server: ServerIndex, served: CommitIndex, fresh_at: Duration, saved: CommitIndex },
    #[error("server {server} holds {size} {queue}; the limit is {limit}")]
    Unbounded { server: ServerIndex, queue: &'static str, size: usize, limit: usize },
    #[error("server {sender} sent an invalid message: {reason}")]
    InvalidMessage { sender: ServerIndex, reason: String },
    #[error("honest server {server} has banned or excluded honest server {peer}")]
    HonestPeerBanned { server: ServerIndex, peer: ServerIndex },
    #[error("server {server} has banned an honest source of history")]
    HonestSourceBanned { server: ServerIndex },
    #[error("server {server} halted: {reason}")]
    Halted { server: ServerIndex, reason: String },
    #[error("the ledger of server {server} did not halt in the poll that received a failed write")]
    IgnoredWriteFailure { server: ServerIndex },
    #[error("the {machine} machine of server {server} polls without work or a future deadline")]
    BusyLoop { server: ServerIndex, machine: String },
    #[error("livelock at {time:?}: {action_count} actions have not advanced the simulated clock")]
    Livelock { time: Duration, action_count: u64 },
    #[error("stall at {time:?}, waiting until {condition}{states}")]
    Stall { condition: String, time: Duration, states: String },
}
