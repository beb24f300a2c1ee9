//! The configuration, inputs and outputs of the ledger machine.

use super::{CertifiedBlock, HaltReason, LedgerJob, LedgerJobResult};
use crate::protocol::{Envelope, LedgerMessage, LedgerReport, LedgerRequest};
use crate::{LinkEvent, Timestamp};
use rampart_types::api::{DiskLimit, StorageStatus};
use rampart_types::{
    Checkpoint, CommitCertificate, ConfigurationChain, Day, MemberId, Position, ServerIndex,
    Transition,
};
use std::{sync::Arc, time::Duration};

/// Local settings. They affect speed and never agreement.
#[derive(Clone, Debug)]
pub struct LedgerConfig {
    /// The SHA-256 steps in one job of the day's chain.
    pub chain_job_iterations: u64,
    /// The first timeout of a request to a peer. Timeouts double when they expire.
    pub request_timeout: Duration,
    /// The size of the log chunks that catch-up requests. Below 16 KiB it is only their initial
    /// size. Peers send at most 1 MiB.
    pub chunk_bytes: usize,
    /// The limit on the bytes that catch-up has requested and not stored yet.
    pub download_window_bytes: usize,
    /// The limit on outstanding [`super::JobKind::ProofVerification`] jobs.
    pub max_verification_job_count: usize,
    /// The keys of a server that has links. Without them it takes part in no later configuration.
    pub keyring: Option<Arc<dyn super::Keyring>>,
    /// Unverified elements of the chain from outside `data/`, in order.
    pub known_transitions: Vec<Transition>,
    /// The addresses from outside the log. With `None` the server exchanges none with its peers (M15).
    pub known_addresses: Option<super::KnownAddresses>,
    /// The servers that get the peer indexes after the founders', in order.
    pub reserved_peers: Vec<MemberId>,
    /// The rate of each of these: the backfill, shard repair, and the fragments that peers request.
    pub history_bytes_per_second: u64,
    /// The size of the data directory above which segments are pruned. With `None` it is not measured.
    pub disk_limit: Option<DiskLimit>,
    /// For a mirror, the number of upstream servers, which are its peers in place of the members.
    pub upstream_count: Option<usize>,
}

impl LedgerConfig {
    /// Returns the chunk size for a link, which a source with the same link sends well within
    /// `request_timeout` under load. A chunk that outlasts its timeout is sent twice.
    pub fn compute_chunk_bytes(upload_bytes_per_second: u64) -> usize {
        (upload_bytes_per_second / 16).clamp(32 << 10, Self::default().chunk_bytes as u64) as usize
    }
}

impl Default for LedgerConfig {
    fn default() -> Self {
        Self {
            chain_job_iterations: 1_000_000,
            request_timeout: Duration::from_secs(1),
            chunk_bytes: 512 << 10,
            download_window_bytes: 64 << 20,
            max_verification_job_count: 16,
            keyring: None,
            known_transitions: Vec::new(),
            known_addresses: None,
            reserved_peers: Vec::new(),
            history_bytes_per_second: 2_500_000,
            disk_limit: None,
            upstream_count: None,
        }
    }
}

/// An input of the ledger machine.
#[derive(Debug)]
pub enum LedgerInput {
    /// A message from an authenticated peer.
    Message { sender: ServerIndex, message: LedgerMessage },
    /// The ledger sends requests only to peers that are `Connected`.
    Link { peer: ServerIndex, event: LinkEvent },
    /// A request of consensus.
    Request(LedgerRequest),
    /// A verified certificate that a client has presented (R7).
    Evidence(Box<CommitCertificate>),
    /// An element of the chain from a connection that is no link (M14).
    Transition(Box<Transition>),
    /// Asks for the sealed stripe with this position (H4). The caller limits the rate.
    ReadStripe(Position),
    /// Asks the peers for the transition after the chain. The caller limits the rate.
    CheckChain,
    /// Asks the members whether their logs are longer. The caller limits the rate.
    CheckHeads,
    /// The result of [`LedgerJob::run`]. Jobs may complete in any order, and none may be dropped.
    JobCompleted(LedgerJobResult),
}

/// An output of the ledger machine.
#[derive(Debug)]
pub enum LedgerOutput {
    /// Messages for peers.
    Send(Envelope),
    /// An input for consensus. Order matters, and none may be dropped.
    Report(LedgerReport),
    /// Computation for a worker thread. The ledger bounds the number of outstanding jobs.
    Job(LedgerJob),
    /// Entries that are durable and visible in the store. Blocks come in order, without gaps.
    Served(ServedBlock),
    /// The certified control state: once it is restored after the start, and after each change. It
    /// precedes the `Served` outputs of the entries that changed it.
    Control(Arc<super::control::ControlState>),
    /// The verified chain: in the first poll, and after each change. It can be ahead of the log.
    Chain(Arc<ConfigurationChain>),
    /// The servers to keep links with, and their peer indexes: in the first poll of a ledger with a
    /// keyring, and after each change.
    Peers(Arc<crate::link::PeerDirectory>),
    /// Answers all [`LedgerInput::ReadStripe`] of this position. It is `None` after a timeout.
    Stripe(Position, Option<Arc<super::SealedStripe>>),
    /// The state for the API and metrics: in the first poll, when the day or `verified_day`
    /// changes, and otherwise about once a second.
    Status(Box<LedgerStatus>),
    /// Consensus must stop. This is the last output, unless the reason has a fork proof: the machine
    /// then still sends that proof to peers, and transfers the stored log for a resume.
    Halted(HaltReason),
}

/// A block that the API may serve from now on.
#[derive(Clone, Debug)]
pub struct ServedBlock {
    pub block: Arc<CertifiedBlock>,
    /// When this process created its latest vertex in the block's history (R5). `None` for a
    /// downloaded block.
    pub own_vertex_created_at: Option<Timestamp>,
    /// The state after the block's last entry, unless the start has not restored it yet.
    pub control_state: Option<Arc<super::control::ControlState>>,
}

/// The progress of the current day (D3).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct DayProgress {
    /// The day of the stored log's next entry.
    pub day: Day,
    /// The computed steps of the chain, out of `day_iterations`.
    pub completed_iterations: u64,
    /// The time counted toward `day_min_duration_ms`.
    pub counted_duration: Duration,
    /// Whether this server has signed the day's end.
    pub is_signed: bool,
    /// The number of servers whose share of the day certificate has arrived.
    pub share_count: usize,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct LedgerCounters {
    pub executed_event_count: u64,
    pub duplicate_event_count: u64,
    /// Events whose expiry position was passed, or more than `replay_window` ahead.
    pub expired_event_count: u64,
    pub downloaded_entry_count: u64,
    pub downloaded_bytes: u64,
    pub served_bytes: u64,
    /// Replies of peers that contradicted a certificate.
    pub invalid_reply_count: u64,
    pub request_timeout_count: u64,
    pub repaired_range_count: u64,
}

/// A snapshot of the ledger machine.
#[derive(Clone, Debug, Default)]
pub struct LedgerStatus {
    pub day_progress: DayProgress,
    /// This server has computed or fully verified the proof of every day below this one.
    pub verified_day: Day,
    /// The log size that catch-up is heading for, while it runs.
    pub catch_up_target: Option<Position>,
    /// When catch-up last started, ended, or got requested entries or a chunk of a snapshot.
    pub download_progress_at: Option<crate::Timestamp>,
    /// When a peer last answered that it has no transition after the chain.
    pub chain_confirmed_at: Option<crate::Timestamp>,
    /// The latest time at which, by [`LedgerInput::CheckHeads`], no more was saved than is served now.
    pub head_confirmed_at: Option<crate::Timestamp>,
    /// Whether commits wait for the replay set to be read from the log.
    pub is_rebuilding_replay_set: bool,
    /// Whether this member still derives or recovers its share of the active coin (M6).
    pub is_share_missing: bool,
    /// The checkpoint of a presented certificate that is durable, until the log reaches it.
    pub unreached_checkpoint: Option<Checkpoint>,
    /// The first damaged range that a request to all reachable peers has not repaired.
    pub unrepaired_range: Option<UnrepairedRange>,
    pub sealing: super::sealing::SealingStatus,
    pub joining: super::JoiningStatus,
    pub storage: StorageStatus,
    pub shards: super::ShardStatus,
    pub counters: LedgerCounters,
}

/// The result of a failed attempt to repair stored entries (G6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnrepairedRange {
    pub first_missing_position: Position,
    /// Whether each missing entry had a copy, but no selection of them had the certified root.
    pub has_conflicting_copies: bool,
}
