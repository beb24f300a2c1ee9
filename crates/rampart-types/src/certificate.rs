//! Checkpoints, and the quorum certificates for commits and days.

use crate::{
    BlsSignature, CommitIndex, Day, Digest, Epoch, FederationId, Position, ResumeState, Round,
    encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The state of the log after one commit.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Checkpoint {
    pub commit_index: CommitIndex,
    /// The commit's round minus `gc_depth`. Later commits ignore this round and all below it.
    pub gc_round: Round,
    /// The position of the last entry.
    pub log_size: Position,
    /// The RFC 6962 root of the entries.
    pub log_root: Digest,
    /// The day of the next entry.
    pub day: Day,
    pub committee_digest: Digest,
    /// The result of [`ResumeState::compute_digest`].
    pub resume_digest: Digest,
}

/// The aggregate of a quorum's BLS signatures on one [`Statement`].
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct QuorumSignature {
    /// A little-endian bitmap of exactly `ceil(n / 8)` bytes.
    #[serde(with = "hex")]
    pub signers: Vec<u8>,
    pub signature: BlsSignature,
}

/// A checkpoint that a quorum has signed.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitCertificate {
    pub checkpoint: Checkpoint,
    pub quorum: QuorumSignature,
}

/// A commit certificate with the resume state whose digest it carries.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CertifiedState {
    pub certificate: CommitCertificate,
    pub resume_state: ResumeState,
}

/// A quorum's statement that `day` is over.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct DayCertificate {
    pub day: Day,
    /// The digest of the day's hash-chain proof.
    pub proof_digest: Digest,
    pub quorum: QuorumSignature,
}

/// What servers sign with their certificate keys.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Statement {
    Checkpoint(Checkpoint),
    DayEnd {
        day: Day,
        proof_digest: Digest,
    },
    /// The signer of this first checkpoint of an epoch can compute all that it has signed before.
    IntactDisk(Checkpoint),
}

impl Statement {
    /// Returns the signed message.
    pub fn build_message(&self, federation_id: &FederationId) -> Vec<u8> {
        match self {
            Self::Checkpoint(checkpoint) => {
                build_server_message(b"rampart/checkpoint/v1", federation_id, checkpoint)
            }
            Self::DayEnd { day, proof_digest } => {
                build_server_message(b"rampart/day/v1", federation_id, &(day, proof_digest))
            }
            Self::IntactDisk(checkpoint) => {
                build_server_message(b"rampart/intact_disk/v1", federation_id, checkpoint)
            }
        }
    }
}

impl CommitCertificate {
    /// Returns the statement that the quorum signed.
    pub fn to_statement(&self) -> Statement {
        Statement::Checkpoint(self.checkpoint)
    }
}

impl DayCertificate {
    /// Returns the statement that the quorum signed.
    pub fn to_statement(&self) -> Statement {
        Statement::DayEnd { day: self.day, proof_digest: self.proof_digest }
    }
}

/// Returns the message that a server signs for `content` that is valid in every epoch.
pub fn build_server_message(
    tag: &[u8],
    federation_id: &FederationId,
    content: &impl BorshSerialize,
) -> Vec<u8> {
    build_epoch_message(tag, federation_id, Epoch(0), content)
}

/// Returns `len(tag) || tag || federation_id || epoch || content`, the form of every message that
/// a server signs.
pub(crate) fn build_epoch_message(
    tag: &[u8],
    federation_id: &FederationId,
    epoch: Epoch,
    content: &impl BorshSerialize,
) -> Vec<u8> {
    [&[tag.len() as u8], tag, &encode(&(federation_id, epoch, content))].concat()
}
