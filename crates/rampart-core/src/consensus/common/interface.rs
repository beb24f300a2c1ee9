//! The configuration, inputs and outputs of the consensus machine.

use super::verification_job::{VerificationJob, VerificationResult};

use crate::protocol::{
    ConsensusMessage, Envelope, Equivocation, LedgerReport, LedgerRequest, PendingWrite, WalRecord,
};
use crate::{
    LinkEvent, Timestamp,
    link::{ReadRates, compute_min_round_interval},
};
use crate::{ShareCheck, ShareCheckResult};
use rampart_types::{
    AuthorRate, BatchHeader, CommitIndex, Committee, ConfigurationNumber, Federation, Round,
    ServerIndex, ServerSet, VerifiedEvent,
};
use std::time::Duration;

/// The default of [`ConsensusConfig::recovery_grace_period`]. It covers the longest pause between
/// two dials of 400 servers, 6 s, and a link and a reply at a round trip of 800 ms. A restart of all
/// servers beside an absent one pauses commits for this long. See `journal/old-disks.md`.
pub const RECOVERY_GRACE_PERIOD: Duration = Duration::from_secs(10);

/// Local settings. They affect speed and never agreement.
#[derive(Clone, Debug)]
pub struct ConsensusConfig {
    /// The shortest time between two proposals, which applies under high load (Z2). Timeouts scale with it.
    pub round_interval: Duration,
    /// The shortest time between two proposals under any other load (Z1).
    pub light_round_interval: Duration,
    /// The shortest time between two proposals while the federation is idle.
    pub idle_round_interval: Duration,
    /// The limit up to which a shortage of CPU time lengthens rounds: waits for a core, or
    /// verification that is more than a round behind. See `journal/pacing-by-cpu-time.md`.
    pub max_round_interval: Duration,
    /// The capacity of this server's uplink. Events that do not fit it are forwarded to peers.
    pub upload_bytes_per_second: u64,
    /// The shortest round whose control messages fit that uplink. Peers are asked to allow for it (V4).
    pub uplink_round_interval: Duration,
    /// The link rate from which the author rate follows, in place of the one that genesis implies.
    pub federation_link_bytes_per_second: Option<u64>,
    /// The number of verification jobs that the driver runs in parallel.
    pub verification_job_count: usize,
    /// The mean number of running verification jobs, in percent, above which the server leaves
    /// some batches to other verifiers.
    pub verification_load_percent: u32,
    /// The bytes of batches that stay in memory for slow peers after the log has stored them.
    pub retained_batch_bytes: usize,
    /// The size of buffered batches at which records go to the disk ahead of their group commit.
    pub write_ahead_bytes: usize,
    /// The share of the peers' allowances (V8) and of the limit on exposure (V9) that the server
    /// uses, at most 100. The simulator lowers it to reach the rules behind those limits. At 0, a
    /// late server's vertices may get no edge. See `journal/twins.md`.
    pub twin_limit_percent: usize,
    /// How long servers that start together wait for further replies after the first `q - 1`.
    pub recovery_grace_period: Duration,
}

impl ConsensusConfig {
    /// The default of [`Self::max_round_interval`], in round intervals.
    pub const DEFAULT_MAX_ROUND_INTERVAL_FACTOR: u32 = 2;

    /// Returns the defaults for a server with one core and a 200 Mbit/s link.
    pub fn for_committee(committee: Committee) -> Self {
        let round_interval =
            Duration::from_micros(500 * committee.get_size() as u64).max(Duration::from_millis(5));
        // From 400 servers on they are 300 ms and 1.8 s. The first keeps the p99 within 2.5 s, and
        // two of the second fit the freshness bound. Four servers take under a tenth of a core each.
        // See `journal/round-intervals.md`.
        let scaled_size = committee.get_size().min(400) as u64;
        Self {
            round_interval,
            light_round_interval: Duration::from_micros((110_000 + 550 * scaled_size).min(300_000))
                .max(round_interval),
            idle_round_interval: Duration::from_millis(200 + 4 * scaled_size),
            max_round_interval: round_interval * Self::DEFAULT_MAX_ROUND_INTERVAL_FACTOR,
            upload_bytes_per_second: 25_000_000,
            uplink_round_interval: Duration::ZERO,
            federation_link_bytes_per_second: None,
            verification_job_count: 1,
            verification_load_percent: 50,
            retained_batch_bytes: 16 << 20,
            write_ahead_bytes: 512 << 10,
            twin_limit_percent: 100,
            recovery_grace_period: RECOVERY_GRACE_PERIOD,
        }
    }

    /// Makes `interval` the shortest round under any load.
    pub fn set_round_interval(&mut self, interval: Duration) {
        (self.round_interval, self.light_round_interval) = (interval, interval);
        self.idle_round_interval = self.idle_round_interval.max(interval);
    }

    /// Sets [`Self::upload_bytes_per_second`], and the [`Self::uplink_round_interval`] that follows.
    pub fn set_upload_rate(&mut self, committee: Committee, bytes_per_second: u64) {
        self.upload_bytes_per_second = bytes_per_second;
        self.uplink_round_interval =
            compute_min_round_interval(committee.get_size() - 1, bytes_per_second);
    }

    /// Returns the rates of a downlink that equals the uplink, or the link of genesis if that is faster.
    pub fn compute_read_rates(&self, federation: &Federation) -> ReadRates {
        let link_rate = self.upload_bytes_per_second.max(federation.get_link_bytes_per_second());
        ReadRates {
            server_count: federation.committee.get_size(),
            download_bytes_per_second: link_rate as f64,
            author_bytes_per_second: AuthorRate::for_receiver(federation, Some(link_rate))
                .bytes_per_second,
            round_interval: self.round_interval,
            shortest_round: self
                .round_interval
                .min(Self::for_committee(federation.committee).round_interval),
        }
    }

    /// Returns [`Self::twin_limit_percent`] of `byte_count`.
    pub(crate) fn scale_twin_limit(&self, byte_count: usize) -> usize {
        byte_count * self.twin_limit_percent.min(100) / 100
    }
}

/// An input of the consensus machine.
#[derive(Debug)]
pub enum ConsensusInput {
    /// A message from an authenticated peer.
    Message {
        sender: ServerIndex,
        message: ConsensusMessage,
    },
    /// `sender` will not answer `request`, because its queue is full.
    Refusal {
        sender: ServerIndex,
        request: ConsensusMessage,
    },
    Link {
        peer: ServerIndex,
        event: LinkEvent,
    },
    /// Events from clients. The driver admits them only while `ConsensusStatus::admission` is
    /// `Open`. Consensus proposes or forwards them until they are ordered.
    Submit(Vec<VerifiedEvent>),
    /// Makes the next poll return a `Status`.
    StatusRequest,
    /// The oldest outstanding [`PendingWrite`] is durable.
    WriteCompleted,
    /// The result of [`VerificationJob::run`].
    Verified(VerificationResult),
    /// The result of [`ShareCheck::run`].
    SharesChecked(Box<ShareCheckResult>),
    /// The [`ConsensusStatus::invalid_signers`] of the previous DAG that are still members.
    InvalidSigners(Box<ServerSet>),
    Ledger(LedgerReport),
    /// The time for which the previous poll was due or running and had no core.
    CpuWait(Duration),
    /// This many further bytes of replies have delayed own batches on the uplink.
    UplinkUsed(usize),
    /// The driver has read from a peer for which `ReadLimiter::is_flooding` holds.
    Flooding(ServerIndex),
    /// The busy time since the previous such input.
    Busy(BusyTime),
}

/// The time for which each machine's thread was running, or was due and had no core (Y1).
#[derive(Clone, Copy, Debug, Default)]
pub struct BusyTime {
    pub consensus: Duration,
    pub ledger: Duration,
}

/// An output of the consensus machine.
#[derive(Debug)]
pub enum ConsensusOutput {
    /// Messages that depend on no write.
    Send(Envelope),
    /// A group commit. At most one is outstanding. After a failed write the driver stops polling.
    Write(PendingWrite),
    /// The leading records of the next group commit, which the driver may make durable earlier.
    /// No group commit is outstanding, and no input reports the completion.
    WriteAhead(Vec<WalRecord>),
    /// Signature checks for a worker thread.
    Verify(VerificationJob),
    /// Pairing checks for a worker thread.
    CheckShares(Box<ShareCheck>),
    /// An input for the ledger. Order matters, and none may be dropped; consensus bounds their number.
    Ledger(LedgerRequest),
    /// The current state for the API and metrics, about once a round and when `admission` changes.
    Status(Box<ConsensusStatus>),
}

/// Identifies one `Forward` message.
#[derive(Clone, Copy, Debug)]
pub struct ForwardHeader {
    pub origin: ServerIndex,
    pub forward_id: u64,
    pub age_ms: u16,
    pub size: usize,
}

/// Why a payload is verified.
#[derive(Clone, Copy, Debug)]
pub enum PayloadPurpose {
    Batch(BatchHeader),
    Forward(ForwardHeader),
}

/// Whether the server takes submissions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Admission {
    Open,
    /// Queued events wait too long, or fill the queue.
    Overloaded,
    /// The server does not propose: it is starting, recovering its disk, or far behind and no follower.
    #[default]
    Unavailable,
}

/// Why commits cannot continue before operators complete a resume (R6).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResumeCause {
    /// The stored data follows the legacy commit rules.
    LegacyData,
    /// These servers, which are more than `f`, report that a disk loss keeps them from signing.
    LostDisks(ServerSet),
    /// The stored log lacks the certificate that starts this server's epoch.
    EpochNotStarted,
    /// This server has signed the plan of a later epoch, or only follows the log for a resume.
    ResumeUnfinished,
}

/// One round of the DAG, for display.
#[derive(Clone, Debug)]
pub struct RoundSummary {
    pub round: Round,
    pub authors: ServerSet,
    pub committed_leaders: Vec<ServerIndex>,
}

/// Totals since the process started.
#[derive(Clone, Copy, Debug, Default)]
pub struct ConsensusCounters {
    pub proposed_vertex_count: u64,
    pub proposed_vertex_bytes: u64,
    pub direct_commit_count: u64,
    pub direct_skip_count: u64,
    pub indirect_decision_count: u64,
    pub repair_request_count: u64,
    pub forwarded_event_count: u64,
    pub forward_retry_count: u64,
    /// Own events that left the queue because a batch already held them.
    pub deduplicated_event_count: u64,
    /// Own forwards that a relay has refused.
    pub returned_forward_count: u64,
    /// The size of the peers' forwards that this server has accepted.
    pub relayed_bytes: u64,
    /// Peers' forwards that did not fit the next batch.
    pub unfit_forward_count: u64,
    /// Peers' forwards that were refused because their origin had exceeded its share.
    pub excess_forward_count: u64,
    /// Proposals while submissions were refused, and those among them during a stall or its backlog.
    pub overloaded_round_count: u64,
    pub stall_overloaded_round_count: u64,
    /// Proposals while own batches got their quorum late, or a window halved the author rate.
    pub congested_round_count: u64,
    pub reproposed_batch_count: u64,
    /// Batches that were stored on `f + 1` acknowledgements, without a check of their signatures.
    pub unverified_batch_count: u64,
    /// Coins that a peer supplied, so that this server did not combine their shares.
    pub supplied_coin_count: u64,
    /// The coin and checkpoint shares that were checked on their own.
    pub checked_share_count: u64,
    /// The times that this server has become a follower.
    pub follower_entry_count: u64,
}

/// A snapshot of the consensus machine.
#[derive(Clone, Debug, Default)]
pub struct ConsensusStatus {
    pub admission: Admission,
    /// Whether the server is rebuilding a lost or stale disk, and therefore signs nothing.
    pub is_recovering: bool,
    /// The configuration of the running DAG, to which all rounds refer.
    pub configuration_number: ConfigurationNumber,
    /// Whether the server has completed the handshake of this DAG, and may sign (R2).
    pub has_confirmed_disk: bool,
    /// Whether the disk is a copy that peers have yet to confirm, so that the server signs nothing.
    pub is_unconfirmed_copy: bool,
    /// Whether [`ConsensusConfig::recovery_grace_period`] is running.
    pub is_waiting_for_absent_peers: bool,
    /// The vertices that a disk loss may have taken are at or below this round.
    pub signing_floor: Round,
    pub resume_cause: Option<ResumeCause>,
    /// By the peers' reports, the stored log holds everything that was saved before this time (Z5).
    pub confirmed_at: Option<Timestamp>,
    /// Whether the server is short of CPU time, and downloads the log instead of voting (Y1).
    pub is_follower: bool,
    /// The driver gives it to the uplink scheduler and to the limiter of reads.
    pub cpu_state: crate::link::CpuState,
    /// Whether the server defers the work that no quorum waits for (Y0).
    pub is_short_of_cpu_time: bool,
    /// The peers that are followers.
    pub follower_peers: ServerSet,
    /// The highest round with a quorum of accepted vertices.
    pub round: Round,
    /// When `round` last increased.
    pub round_advanced_at: Timestamp,
    /// The configured interval of a light or high load, or the longer one that this server's CPU time allows.
    pub round_interval: Duration,
    /// The shortest round at the present load.
    pub pacing_interval: Duration,
    /// The last commit that consensus has ordered.
    pub commit_index: CommitIndex,
    pub queued_event_bytes: usize,
    /// The size of waiting own events above which `admission` becomes `Overloaded`.
    pub admission_limit_bytes: usize,
    /// Whether they exceed half of it.
    pub is_queue_half_full: bool,
    /// The limit on the size of all submitted events since the start. It bounds the requests that
    /// arrive before `admission` changes.
    pub max_submitted_bytes: u64,
    pub pending_vertex_count: usize,
    /// The round of each server's latest accepted vertex.
    pub latest_rounds: Vec<Round>,
    pub lateness: crate::consensus::Lateness,
    pub recent_rounds: Vec<RoundSummary>,
    pub equivocations: Vec<Equivocation>,
    /// The latest exclusion of each author with an offence in this DAG or an earlier one.
    pub exclusions: Vec<crate::protocol::Exclusion>,
    /// The peers whose links the driver should close and refuse.
    pub banned_peers: ServerSet,
    /// The servers whose shares count only after a check of their own (S3).
    pub invalid_signers: ServerSet,
    pub counters: ConsensusCounters,
}
