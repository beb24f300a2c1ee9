//! The bodies of successful replies. Each is sent inside a [`super::Labelled`].

use super::{JsonEntry, OrderProof, Receipt};
use crate::day_proof::DayProof;
use crate::{AccountKey, Checkpoint, CommitCertificate, DayCertificate, Digest, EventId, Position};
use serde::{Deserialize, Serialize};

/// A saved event.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceiptReply {
    pub receipt: Receipt,
}

/// An event whose outcome is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PendingReply {
    pub id: EventId,
    /// In a lookup since 0.5.0, the first position that the server has searched. The event may be saved before it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_indexed_position: Option<Position>,
}

/// A page of `GET /v1/entries`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntriesReply<E = JsonEntry> {
    pub entries: Vec<E>,
    /// The `from` of the next page.
    pub next: Position,
}

/// The fields beside the label in a heartbeat of `GET /v1/stream`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct StreamProgress {
    /// The stream has sent every match before this position.
    pub next: Position,
    /// Whether it has reached the end of a `current` log since the previous heartbeat.
    pub is_caught_up: bool,
}

/// The reply of `GET /v1/checkpoint`, and a message of `GET /v1/checkpoint/stream`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointReply {
    pub certificate: CommitCertificate,
}

impl CheckpointReply {
    /// Returns the certified checkpoint.
    pub fn get_checkpoint(&self) -> &Checkpoint {
        &self.certificate.checkpoint
    }
}

/// The reply of `GET /v1/proofs/inclusion`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct InclusionReply {
    pub position: Position,
    pub log_size: Position,
    /// The RFC 6962 audit path, from the leaf to the root.
    pub proof: Vec<Digest>,
    /// The entry at `position`.
    pub entry: JsonEntry,
    /// The latest certificate, if its log size is `log_size`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub certificate: Option<CommitCertificate>,
    /// The order for which `entry` is a stub, if the log of `log_size` has one (E2).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub order: Option<Box<OrderProof>>,
}

/// The reply of `GET /v1/proofs/consistency`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConsistencyReply {
    pub old_size: Position,
    pub new_size: Position,
    /// The RFC 6962 consistency proof.
    pub proof: Vec<Digest>,
}

/// The reply of `GET /v1/days/{day}`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct DayReply {
    pub proof: DayProof,
    pub certificate: DayCertificate,
    /// The `day_end` entry.
    pub entry: JsonEntry,
}

/// The reply of `GET /v1/accounts/{key}`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountReply {
    pub account: Account,
}

/// A registered account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Account {
    pub key: AccountKey,
    /// Negative for an account that genesis imports with an age.
    pub registration_day: i64,
    /// The label's day minus `registration_day`.
    pub age: i64,
    pub unlock_days: UnlockDays,
}

/// The first day on which each kind of event is accepted from an account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnlockDays {
    pub vote: i64,
    pub post: i64,
    pub moderation: i64,
}
