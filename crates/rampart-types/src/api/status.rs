//! The bodies of `GET /v1/status` and `GET /v1/diagnostics`.

use super::{Cause, Label};
use crate::{CommitIndex, Day, Digest, FederationId, Position, Round, ServerIndex};
use serde::{Deserialize, Serialize};

/// One server's view of itself. Its size does not depend on the number of servers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Status {
    /// The release, build and peer protocol, as `rampart --version` prints them.
    pub version: String,
    /// 0 in the status of release 0.1.0, which does not report it.
    #[serde(default)]
    pub peer_protocol_version: u32,
    /// Why the server does not do its job, or soon will not. The most fundamental cause is first.
    #[serde(default)]
    pub causes: Vec<Cause>,
    pub federation_id: FederationId,
    #[serde(default)]
    pub role: Role,
    /// `None` unless the server is a member.
    pub server_index: Option<ServerIndex>,
    /// Equals `member_count`.
    pub server_count: usize,
    /// The size of the newest known configuration, which can be later than `configuration_number`.
    #[serde(default)]
    pub member_count: usize,
    /// The configuration whose DAG the server runs. `round` restarts when it changes.
    #[serde(default)]
    pub configuration_number: crate::ConfigurationNumber,
    /// The highest round with a quorum of accepted vertices.
    pub round: Round,
    /// The index of the served checkpoint, or 0 before the first one.
    pub commit_index: CommitIndex,
    /// The Merkle root at `committed_position`, or `None` before the first checkpoint.
    pub log_root: Option<Digest>,
    /// This server has verified the proofs of all days before this one.
    pub verified_day: Day,
    /// The served log holds everything saved more than this long ago. `None` until the first proof
    /// of freshness after a start.
    pub staleness_ms: Option<u64>,
    /// Half a replay window after `committed_position`.
    pub suggested_expiry_position: Position,
    /// The leading zero bits that the ID of the next registration needs (N4).
    #[serde(default)]
    pub registration_work_bits: u64,
    /// Whether a new event would be admitted.
    pub is_accepting_events: bool,
    /// Whether the server is rebuilding a lost or stale disk.
    pub is_recovering: bool,
    /// Whether the server is short of CPU time, and downloads the log instead of voting.
    #[serde(default)]
    pub is_follower: bool,
    /// The log size that catch-up is downloading.
    pub catch_up_target: Option<Position>,
    /// The cause of the `halted` state.
    pub halt_reason: Option<String>,
    /// The admitted events that are neither saved nor expired.
    pub pending_event_count: usize,
    pub peers: PeerCounts,
    /// The servers that are proven to have signed two vertices for one round.
    pub equivocators: Vec<ServerIndex>,
    pub day_progress: DayProgress,
    pub submit_latency_ms: LatencyQuantiles,
    /// `None` while the file system does not report it.
    pub disk: Option<DiskSpace>,
    #[serde(default)]
    pub history: HistoryStatus,
    pub storage: super::StorageStatus,
    #[serde(default)]
    pub membership: super::MembershipStatus,
    pub limits: Limits,
}

/// What a server does for the federation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    #[default]
    Member,
    /// It downloads and verifies the log, and has no vote (M11).
    Mirror,
    /// It is no longer a member, and must keep serving its data.
    Leaving,
    /// It is no longer a member, and may stop.
    Removed,
}

impl Role {
    pub const ALL: [Self; 4] = [Self::Member, Self::Mirror, Self::Leaving, Self::Removed];

    /// Returns whether a change has removed the server from the members.
    pub fn has_left(self) -> bool {
        matches!(self, Self::Leaving | Self::Removed)
    }

    /// Returns the name that JSON and metrics use.
    pub fn as_str(self) -> &'static str {
        ["member", "mirror", "leaving", "removed"][self as usize]
    }
}

/// How far the log is sealed, and which part of it this server stores.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct HistoryStatus {
    pub sealed_segment_count: u64,
    /// The last position of the sealed segments.
    pub sealed_position: Position,
    /// The position up to which this server has computed its shard.
    pub encoded_position: Position,
    /// The first position whose entry this server stores and finds by its ID.
    pub first_indexed_position: Position,
    /// The last position whose stripe table this server has yet to fetch, or 0.
    pub missing_table_position: Position,
    /// The shards that are not at `shard_store_url` yet.
    #[serde(default)]
    pub unmoved_shard_count: u64,
    /// The sealed segments whose object at `export_url` is missing or outdated.
    #[serde(default)]
    pub unexported_segment_count: u64,
    /// The snapshot that is being downloaded.
    pub snapshot: Option<SnapshotDownload>,
}

/// The progress of a download of a snapshot.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SnapshotDownload {
    /// The last position that the snapshot covers.
    pub position: Position,
    pub chunk_count: usize,
    pub stored_chunk_count: usize,
}

/// The file system of the data directory.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskSpace {
    pub free_bytes: u64,
    pub total_bytes: u64,
    /// The estimated growth of what is not pruned, over the last hour. 0 in the first minute of being `current`.
    pub growth_bytes_per_day: u64,
}

/// The links of a server. Those of a mirror are its upstreams, of which it requires a majority.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PeerCounts {
    pub connected_count: usize,
    /// The number of other servers.
    pub total_count: usize,
    /// The number of other servers that make a quorum with this one.
    pub required_count: usize,
}

/// This server's progress on the two conditions for ending the current day (D3).
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayProgress {
    pub completed_iterations: u64,
    pub day_iterations: u64,
    pub elapsed_ms: u64,
    pub day_min_duration_ms: u64,
    /// The time of the whole chain at the speed that this server's prover can reach.
    #[serde(default)]
    pub chain_duration_ms: u64,
}

/// The time from admission to certificate of this server's recent submissions.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LatencyQuantiles {
    pub sample_count: u64,
    pub p50: f64,
    pub p99: f64,
    pub p999: f64,
    pub max: f64,
}

/// The limits in force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    pub max_body_bytes: usize,
    /// The parameters `max_body_bytes.KIND`, by the name of each kind.
    #[serde(default)]
    pub max_body_bytes_by_kind: std::collections::BTreeMap<String, usize>,
    pub max_json_request_bytes: usize,
    pub max_bulk_request_bytes: usize,
    pub max_bulk_event_count: usize,
    pub max_page_entry_count: u64,
    pub default_wait_ms: u64,
    pub max_wait_ms: u64,
    pub replay_window: u64,
    pub max_pending_event_count: usize,
    pub max_connection_count: usize,
    pub max_subscriber_count: usize,
}

/// The parts of a server's view that grow with the number of servers.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Diagnostics {
    /// All servers, this one included.
    pub servers: Vec<ServerDiagnostics>,
    pub recent_rounds: Vec<RoundDiagnostics>,
    pub equivocations: Vec<EquivocationProof>,
    /// Empty unless the server is a mirror.
    #[serde(default)]
    pub upstreams: Vec<UpstreamDiagnostics>,
}

/// One upstream, as a mirror sees it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UpstreamDiagnostics {
    /// Without credentials.
    pub url: String,
    /// That of the last poll, unless it failed.
    pub label: Option<Label>,
    /// Why the last poll failed.
    pub error: Option<String>,
}

/// One server, as the replying server sees it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ServerDiagnostics {
    pub index: ServerIndex,
    pub name: String,
    pub is_connected: bool,
    /// Its peer protocol, if that differs from the replying server's.
    pub mismatched_protocol_version: Option<u32>,
    /// The round of its latest accepted vertex.
    pub latest_round: Round,
    /// The smallest recent round trip of its link.
    pub round_trip_ms: Option<f64>,
    /// The mean time by which its recent vertices followed the first `f + 1` of their rounds.
    pub lateness_ms: Option<f64>,
    /// The release and source digest that it last reported.
    pub version: Option<String>,
    /// Whether it reports that it is short of CPU time, and votes only when a quorum needs it.
    pub is_follower: bool,
}

/// One round of the DAG.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundDiagnostics {
    pub round: Round,
    pub authors: Vec<ServerIndex>,
    pub committed_leaders: Vec<ServerIndex>,
}

/// Two different vertices that one server signed for one round.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EquivocationProof {
    pub author: ServerIndex,
    pub round: Round,
    pub digests: [Digest; 2],
    /// The binary encodings of the signed vertices, in hex.
    pub vertices: [String; 2],
}
