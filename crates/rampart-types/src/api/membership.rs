//! The replies that describe configurations, members and proposals.

use crate::{
    Action, ConfigurationChange, ConfigurationNumber, Day, Digest, EventId, Member, MemberId,
    ParameterMap, Position, RequestAction, ServerIndex, Transition,
};
use serde::{Deserialize, Serialize};

/// The reply of `GET /v1/configurations`, and the file of `rampart verify --configurations`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigurationsReply {
    /// The number of the server's newest configuration.
    pub configuration_number: ConfigurationNumber,
    /// Consecutive elements of the chain, which the receiver must verify.
    pub configurations: Vec<Transition>,
}

/// The reply of `GET /v1/members`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembersReply {
    pub configuration_number: ConfigurationNumber,
    pub protocol_version: u32,
    /// Whether the genesis has version 1 and the log has no authorized control event.
    pub is_dormant: bool,
    pub parameters: ParameterMap,
    pub members: Vec<MemberStatus>,
}

/// A member of the active configuration, with what it has announced.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemberStatus {
    pub index: ServerIndex,
    #[serde(flatten)]
    pub member: Member,
    pub address: Option<String>,
    /// The announced version, or else the active one.
    pub highest_version: u32,
    /// Whether it is the answering server, or has a working link to it.
    pub is_connected: bool,
    /// For how long the answering member, while `current`, has seen no vertex of it. 0 if it is present.
    pub absent_ms: u64,
    /// The same in whole periods of `day_min_duration_ms`.
    pub absent_days: u64,
    /// Whether it has reported lost shards, or has joined and not yet stated `holding`. `None` from 0.4.0.
    #[serde(default)]
    pub lacks_shards: Option<bool>,
}

/// The summary of the members and proposals in `GET /v1/status`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MembershipStatus {
    /// The number of members that may fail: `f`.
    pub max_faulty_count: usize,
    /// The members without a vertex for a freshness bound, or with neither a link nor a new vertex.
    /// `None` unless the server is a member, and `current` or without a quorum.
    pub absent_member_count: Option<usize>,
    /// `f` less the members that are absent or excluded, or lack shards. `None` like `absent_member_count`.
    pub fault_margin: Option<i64>,
    /// The version of the active configuration.
    pub protocol_version: u32,
    /// The highest version that this server's program implements.
    pub highest_version: u32,
    /// The members that have announced a version above `protocol_version`.
    pub upgraded_member_count: usize,
    /// The proposals that are voted on, queued or pending.
    pub open_proposal_count: usize,
    /// The proposals that are voted on, and lack this member's vote.
    pub unvoted_proposal_count: usize,
    /// What the pending change, or else the oldest queued proposal or request, waits for.
    pub waiting_reason: Option<String>,
}

/// The reply of `GET /v1/proposals`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposalsReply {
    /// The number of yes votes with which a proposal passes.
    pub quorum: usize,
    /// Each member's latest proposal that has not expired, in the order of the queue.
    pub proposals: Vec<ProposalStatus>,
    /// Likewise, each member's latest request.
    pub requests: Vec<RequestStatus>,
    pub pending_change: Option<ChangeStatus>,
}

/// A proposal with its votes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProposalStatus {
    #[serde(flatten)]
    pub progress: ProgressStatus,
    pub actions: Vec<Action>,
    pub yes_votes: Vec<ServerIndex>,
    pub no_votes: Vec<ServerIndex>,
}

/// A request of a member's operator.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RequestStatus {
    #[serde(flatten)]
    pub progress: ProgressStatus,
    pub action: RequestAction,
}

/// The fields that proposals and requests share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ProgressStatus {
    /// The ID of its control event.
    pub id: EventId,
    pub member_id: MemberId,
    pub member_name: String,
    pub stage: StageName,
    /// Why it waits, or why it is void.
    pub reason: String,
    /// It is dropped when this day starts, unless its change is pending.
    pub expiry_day: Day,
}

/// How far a proposal or request has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StageName {
    Voting,
    Queued,
    Pending,
    Void,
    Activated,
}

impl std::fmt::Display for StageName {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

/// The change that has started and is not activated yet.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ChangeStatus {
    pub id: Digest,
    pub start_position: Position,
    /// The change aborts when this day starts.
    pub abort_day: Day,
    pub change: ConfigurationChange,
}

impl From<&crate::ConfigurationChain> for ConfigurationsReply {
    fn from(chain: &crate::ConfigurationChain) -> Self {
        Self {
            configuration_number: chain.get_latest_configuration().number,
            configurations: chain.list_transitions_after(ConfigurationNumber(0)).to_vec(),
        }
    }
}
