//! Proposals and requests, and the change that they lead to.

use super::ChangeError;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{
    Action, ConfigurationChange, ConfigurationNumber, Day, Digest, EventId, Position,
    RequestAction, ServerSet,
};
use std::sync::Arc;

/// The age in days at which a proposal or request expires, unless its change is pending.
pub const PROPOSAL_LIFETIME_DAYS: u32 = 30;

/// The position of the entry that is being applied, and the day of the entry after it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LogTime {
    pub position: Position,
    pub day: Day,
}

/// How far a proposal or request has come.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Stage {
    /// The proposal lacks a quorum of yes votes.
    Voting,
    /// It is authorized and its descriptors are valid, but its change cannot start yet.
    Queued,
    /// It is part of the pending change.
    Pending,
    Void(ChangeError),
    Activated(ConfigurationNumber),
    /// Like `Voting`, for a proposal that has passed and then lost its quorum in a change. Before
    /// protocol version 9, such a proposal returns to `Voting`.
    Reopened,
}

/// What the queue of M4 records about a proposal or request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Progress {
    pub stage: Stage,
    pub expiry_day: Day,
    /// The day on which it passed, and the position that orders the queue. An abort renews only
    /// the position.
    pub queued_at: LogTime,
    /// The number of its changes that have timed out.
    pub abort_count: u32,
}

impl Progress {
    pub(super) fn new(stage: Stage, now: LogTime) -> Self {
        Self { stage, expiry_day: now.day + PROPOSAL_LIFETIME_DAYS, queued_at: now, abort_count: 0 }
    }

    /// Returns whether it waits for yes votes.
    pub fn is_voting(&self) -> bool {
        matches!(self.stage, Stage::Voting | Stage::Reopened)
    }

    /// Returns whether it is authorized, and neither void nor activated.
    pub fn is_passed(&self) -> bool {
        matches!(self.stage, Stage::Queued | Stage::Pending)
    }
}

/// A member's latest proposal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    /// The ID of its event, which covers `actions`.
    pub id: EventId,
    pub actions: Arc<[Action]>,
    pub yes_votes: ServerSet,
    pub no_votes: ServerSet,
    pub progress: Progress,
}

/// A member's latest request.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Request {
    /// The ID of its event, which covers `action`.
    pub id: EventId,
    pub action: Arc<RequestAction>,
    pub progress: Progress,
}

/// The one change that has started and is not activated yet (M4).
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PendingChange {
    /// The hash of `start_position` and `change`.
    pub id: Digest,
    pub start_position: Position,
    /// The change aborts when this day starts.
    pub abort_day: Day,
    /// The intended result. Its `dealings_digest` is `None` until the activation.
    pub change: Arc<ConfigurationChange>,
    /// The next members whose `ready` record is ordered (M7).
    pub ready_members: ServerSet,
    /// Set if the change needs a new coin.
    pub key_generation: Option<super::KeyGeneration>,
}
