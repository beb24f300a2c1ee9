//! The genesis file: a federation's keys and parameters.

use crate::{
    BlsPublicKey, BlsSignature, Committee, Digest, Epoch, FederationId, IdentityKey,
    MAX_EVENT_BYTES, MAX_SERVER_COUNT, ServerSet, encode,
};
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeSet, ops::RangeInclusive};

/// The format version of the genesis file.
pub const GENESIS_VERSION: u32 = 1;
/// The largest supported `gc_depth`.
pub const MAX_GC_DEPTH: u64 = 1000;

/// The protocol parameters on which all servers agree.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Parameters {
    /// Rounds from a leader slot to its certifying round, both included. 4 selects short waves,
    /// which commit three rounds earlier than those of 6; see `journal/short-waves.md`.
    pub wave_length: u64,
    /// The leaders of a commit with short waves, and otherwise the leader slots of a round.
    pub leader_slot_count: u64,
    /// Rounds that a commit looks back from the previous commit.
    pub gc_depth: u64,
    /// Mean batch bytes in a round, divided equally among all authors.
    pub round_payload_bytes: u64,
    /// The largest distance from an event's position to its expiry position.
    pub replay_window: u64,
    /// Sequential SHA-256 steps in a day proof.
    pub day_iterations: u64,
    /// The time that a server counts on its monotonic clock before it signs a day's end.
    pub day_min_duration_ms: u64,
    /// The account age in days from which posts are accepted.
    pub post_min_age: u32,
    /// The account age in days from which moderation is accepted.
    pub moderation_min_age: u32,
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            wave_length: 4,
            leader_slot_count: 1,
            gc_depth: 40,
            round_payload_bytes: 6_400_000,
            replay_window: 3_600_000,
            day_iterations: 400_000_000_000,
            day_min_duration_ms: 86_400_000,
            post_min_age: 3,
            moderation_min_age: 90,
        }
    }
}

/// One server's public keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    /// The operator's name for the server.
    pub name: String,
    /// Signs vertices and authenticates TLS links.
    pub identity_key: IdentityKey,
    /// Signs checkpoints and days.
    pub certificate_key: BlsPublicKey,
    /// The IETF proof of possession of `certificate_key`.
    pub proof_of_possession: BlsSignature,
    /// The coin polynomial in G2, evaluated at the server's index plus 1.
    pub coin_key: BlsPublicKey,
}

/// Names the file of accounts that exist before the first entry.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ImportedAccounts {
    /// The BLAKE3 hash of the account file.
    pub digest: Digest,
    /// The number of accounts in the file.
    pub count: u64,
}

/// The contents of `genesis.json`. It holds no network address.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// Equals [`GENESIS_VERSION`].
    pub version: u32,
    /// The protocol parameters.
    pub parameters: Parameters,
    /// The servers, in index order.
    pub servers: Vec<Member>,
    /// The coin polynomial in G2, evaluated at 0.
    pub coin_public_key: BlsPublicKey,
    /// The imported accounts, if any.
    pub accounts: Option<ImportedAccounts>,
}

/// The reason that a genesis file is invalid.
#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    #[error("invalid genesis JSON: {0}")]
    Json(serde_json::Error),
    #[error("invalid genesis JSON: {0}")]
    Field(serde_path_to_error::Error<serde_json::Error>),
    #[error("genesis version is {0}, but this release reads version {GENESIS_VERSION}")]
    UnsupportedVersion(u32),
    #[error("genesis lists {0} servers; expected 1 to {MAX_SERVER_COUNT}")]
    ServerCount(usize),
    #[error("genesis server {0} repeats the key of an earlier server")]
    DuplicateKey(usize),
    #[error("genesis parameter {name} is {value}; expected {} to {}", range.start(), range.end())]
    ParameterRange { name: &'static str, value: u64, range: RangeInclusive<u64> },
}

/// A genesis whose structure and parameters are valid, with the values derived from it.
#[derive(Debug)]
pub struct Federation {
    /// The genesis file's contents.
    pub genesis: Genesis,
    /// The hash of the genesis, which every signature covers.
    pub id: FederationId,
    /// The quorum arithmetic.
    pub committee: Committee,
    /// The set of all servers.
    pub members: ServerSet,
    /// The epoch of vertex and coin signatures. It is 0 unless a server's home names another.
    pub epoch: Epoch,
    /// If set, this server signs no vertex or checkpoint until a commit of `epoch` has extended its
    /// log beyond this size (R6).
    pub suspended_until: Option<crate::Position>,
}

impl Federation {
    /// Validates `genesis`. Curve points are checked by the `crypto` module.
    pub fn new(genesis: Genesis) -> Result<Self, GenesisError> {
        if genesis.version != GENESIS_VERSION {
            return Err(GenesisError::UnsupportedVersion(genesis.version));
        }
        let server_count = genesis.servers.len();
        let committee =
            Committee::new(server_count).ok_or(GenesisError::ServerCount(server_count))?;
        let mut keys = BTreeSet::<&[u8]>::new();
        for (index, member) in genesis.servers.iter().enumerate() {
            if !keys.insert(&member.identity_key.0) || !keys.insert(&member.certificate_key.0) {
                return Err(GenesisError::DuplicateKey(index));
            }
        }
        genesis.parameters.validate()?;
        let id = Digest::compute_sha256(&[b"rampart/federation/v1", &encode(&genesis)]);
        Ok(Self {
            genesis,
            id: FederationId(id.0),
            committee,
            members: committee.to_set(),
            epoch: Epoch(0),
            suspended_until: None,
        })
    }

    /// Parses and validates the text of a genesis file. A saved reply of `GET /v1/genesis` is
    /// one too: its label is ignored.
    pub fn from_json(text: &str) -> Result<Self, GenesisError> {
        let mut fields: serde_json::Map<_, _> =
            serde_json::from_str(text.trim_start_matches('\u{feff}'))
                .map_err(GenesisError::Json)?;
        fields.retain(|name, _| !crate::api::Label::FIELD_NAMES.contains(&name.as_str()));
        let genesis = serde_path_to_error::deserialize(serde_json::Value::from(fields));
        Self::new(genesis.map_err(GenesisError::Field)?)
    }

    /// Returns the protocol parameters.
    pub fn get_parameters(&self) -> &Parameters {
        &self.genesis.parameters
    }

    /// Returns the mean batch bytes that one author may propose in a round.
    pub fn get_author_bytes_per_round(&self) -> usize {
        self.get_parameters().round_payload_bytes as usize / self.committee.get_size()
    }

    /// Returns the size limit of a batch. It always admits the largest event.
    pub fn get_max_batch_bytes(&self) -> usize {
        self.get_author_bytes_per_round() + MAX_EVENT_BYTES
    }

    /// Returns the digest of the committee's keys that checkpoints carry.
    pub fn compute_committee_digest(&self) -> Digest {
        Digest::compute_sha256(&[b"rampart/committee/v1", &encode(&self.genesis.servers)])
    }
}

impl Parameters {
    /// Returns whether an acknowledgement in an edge of `depth` is an endorsement (B6).
    pub fn is_endorsement_depth(&self, depth: u16) -> bool {
        u64::from(depth) >= self.gc_depth * 3 / 4
    }

    /// Checks that every parameter is within its supported range.
    pub fn validate(&self) -> Result<(), GenesisError> {
        let limits = [
            ("wave_length", self.wave_length, 4..=8),
            ("leader_slot_count", self.leader_slot_count, 1..=16),
            ("gc_depth", self.gc_depth, 12..=MAX_GC_DEPTH),
            ("round_payload_bytes", self.round_payload_bytes, 1 << 12..=1 << 24),
            ("replay_window", self.replay_window, 1..=100_000_000),
            ("day_iterations", self.day_iterations, 1..=crate::MAX_JSON_INTEGER),
            ("day_min_duration_ms", self.day_min_duration_ms, 1..=365 * 86_400_000),
        ];
        match limits.into_iter().find(|(_, value, range)| !range.contains(value)) {
            Some((name, value, range)) => Err(GenesisError::ParameterRange { name, value, range }),
            None => Ok(()),
        }
    }
}
