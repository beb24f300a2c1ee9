//! A configuration: the members, keys and parameters of one range of the log (M1).

mod assignment;
mod chain;
mod chain_verifier;

pub use assignment::*;
pub use chain::*;
pub use chain_verifier::ChainVerifier;

use crate::crypto::{QuorumError, QuorumVerifier};
use crate::{
    AccountKey, BlsPublicKey, BlsSignature, Committee, ConfigurationNumber, Digest, Genesis,
    GenesisError, GenesisServer, IdentityKey, MAX_SERVER_COUNT, MemberId, ParameterMap,
    ParameterValue, QuorumSignature, ServerIndex, Statement, encode,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};

/// The protocol version of configuration 0.
pub const GENESIS_PROTOCOL_VERSION: u32 = 8;
/// The lowest protocol version in which this release has links (M12).
pub const MIN_PROTOCOL_VERSION: u32 = 8;
/// The highest protocol version of a configuration that this release runs.
pub const MAX_PROTOCOL_VERSION: u32 = 9;
/// The name of [`crate::Parameters::min_member_count`], which every configuration sets.
pub const MIN_MEMBER_COUNT_NAME: &str = "min_member_count";

/// A member of a configuration.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Member {
    pub id: MemberId,
    /// The operator's name for the server.
    pub name: String,
    /// Signs the member's requests.
    pub operator_key: AccountKey,
    /// Signs vertices, proposals and votes, and authenticates TLS links.
    pub identity_key: IdentityKey,
    /// Signs checkpoints and days.
    pub certificate_key: BlsPublicKey,
    /// The IETF proof of possession of `certificate_key`.
    pub proof_of_possession: BlsSignature,
}

/// A new member's identity key is also its ID and its operator key.
impl From<&GenesisServer> for Member {
    fn from(server: &GenesisServer) -> Self {
        Self {
            id: MemberId(server.identity_key.0),
            name: server.name.clone(),
            operator_key: AccountKey(server.identity_key.0),
            identity_key: server.identity_key,
            certificate_key: server.certificate_key,
            proof_of_possession: server.proof_of_possession,
        }
    }
}

impl Member {
    /// Returns the keys with which the member's server signs.
    pub fn get_server_keys(&self) -> (&IdentityKey, &BlsPublicKey) {
        (&self.identity_key, &self.certificate_key)
    }
}

/// The difference between a configuration and the previous one.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ConfigurationChange {
    /// The number of the resulting configuration.
    pub number: ConfigurationNumber,
    pub protocol_version: u32,
    /// The parameters that get a new value.
    pub parameters: ParameterMap,
    /// The members that leave. The others keep their order.
    pub removed_members: Vec<MemberId>,
    /// Each replaces the remaining member that has its ID, or else is appended.
    pub members: Vec<Member>,
    /// The hash of the new coin's dealings. It is set exactly if members or server keys change.
    #[serde(deserialize_with = "Deserialize::deserialize")]
    pub dealings_digest: Option<Digest>,
}

impl ConfigurationChange {
    /// Returns the digest of the configuration that results from the one with `previous_digest`.
    pub fn compute_digest(&self, previous_digest: &Digest) -> Digest {
        Digest::compute_sha256(&[b"rampart/configuration/v1", &previous_digest.0, &encode(self)])
    }
}

/// The reason that a [`ConfigurationChange`] does not fit a configuration.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ConfigurationError {
    #[error("its number is {actual}; expected {expected}")]
    Number { expected: ConfigurationNumber, actual: ConfigurationNumber },
    #[error("it removes {0}, which is not a member")]
    UnknownMember(MemberId),
    #[error("it has {0} members; expected 1 to {MAX_SERVER_COUNT}")]
    MemberCount(usize),
    #[error("its member {0} repeats the key of an earlier member")]
    DuplicateKey(usize),
    #[error("dealings_digest must be set exactly if members or server keys change")]
    DealingsDigest,
}

/// The result of the genesis and a sequence of changes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Configuration {
    pub number: ConfigurationNumber,
    /// Covers the genesis and every change so far, which determine all other fields.
    pub digest: Digest,
    /// What checkpoints carry: the digest of the configuration that last changed members or server
    /// keys, or the hash of the genesis servers.
    pub committee_digest: Digest,
    pub protocol_version: u32,
    pub parameters: ParameterMap,
    /// In index order. An index is valid in this configuration only.
    pub members: Vec<Member>,
    pub assignment: Assignment,
    /// The hash of the coin's dealings, or `None` for the coin of genesis.
    pub dealings_digest: Option<Digest>,
}

impl Configuration {
    /// Validates `genesis` and returns configuration 0, whose digest is the federation ID.
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, GenesisError> {
        let digest = Digest(genesis.compute_id()?.0);
        let members: Vec<_> = genesis.servers.iter().map(Member::from).collect();
        let committee =
            Committee::new(members.len()).ok_or(GenesisError::ServerCount(members.len()))?;
        if let Some(index) = find_duplicate_key(&members) {
            return Err(GenesisError::DuplicateKey(index));
        }
        let mut parameters = genesis.parameters.clone();
        let min_member_count = ParameterValue::Integer(compute_min_member_count(members.len()));
        parameters.entry(MIN_MEMBER_COUNT_NAME.to_owned()).or_insert(min_member_count);
        let servers = encode(&genesis.servers);
        Ok(Self {
            number: ConfigurationNumber(0),
            digest,
            committee_digest: Digest::compute_sha256(&[b"rampart/committee/v1", &servers]),
            protocol_version: GENESIS_PROTOCOL_VERSION,
            parameters,
            members,
            assignment: Assignment::new(committee),
            dealings_digest: None,
        })
    }

    /// Returns the quorum arithmetic.
    pub fn get_committee(&self) -> Committee {
        Committee::new(self.members.len()).expect("the member count was validated")
    }

    /// Returns the number of members below which no change may go (M3).
    pub fn get_min_member_count(&self) -> u64 {
        match self.parameters.get(MIN_MEMBER_COUNT_NAME) {
            Some(ParameterValue::Integer(count)) => *count,
            _ => compute_min_member_count(self.members.len()),
        }
    }

    /// Returns the index of the member with `id`.
    pub fn find_member(&self, id: &MemberId) -> Option<ServerIndex> {
        self.iter_members().find(|(_, member)| member.id == *id).map(|(index, _)| index)
    }

    /// Checks that a quorum of the members signed `statement`.
    pub fn verify_quorum(
        &self,
        verifier: &dyn QuorumVerifier,
        statement: &Statement,
        quorum: &QuorumSignature,
    ) -> Result<(), QuorumError> {
        let keys: Vec<_> = self.members.iter().map(|member| &member.certificate_key).collect();
        verifier.verify_quorum_of_keys(&keys, statement, quorum)
    }

    /// Iterates over the members with their indexes.
    pub fn iter_members(&self) -> impl Iterator<Item = (ServerIndex, &Member)> {
        (0..).map(ServerIndex).zip(&self.members)
    }

    /// Returns the change that only increments the number.
    pub fn create_empty_change(&self) -> ConfigurationChange {
        ConfigurationChange {
            number: self.number + 1,
            protocol_version: self.protocol_version,
            parameters: ParameterMap::new(),
            removed_members: Vec::new(),
            members: Vec::new(),
            dealings_digest: None,
        }
    }

    /// Returns whether `change` alters the members or their server keys, and so needs a new coin.
    pub fn needs_new_coin(&self, change: &ConfigurationChange) -> bool {
        let keeps_server_keys = |next: &Member| {
            self.find_member(&next.id).is_some_and(|index| {
                self.members[index.as_usize()].get_server_keys() == next.get_server_keys()
            })
        };
        !change.removed_members.is_empty() || !change.members.iter().all(keeps_server_keys)
    }

    /// Returns the members after `change`, in index order.
    pub fn list_next_members(
        &self,
        change: &ConfigurationChange,
    ) -> Result<Vec<Member>, ConfigurationError> {
        if change.members.len() > MAX_SERVER_COUNT {
            return Err(ConfigurationError::MemberCount(change.members.len()));
        }
        let mut members = self.members.clone();
        for id in &change.removed_members {
            let index = members.iter().position(|member| member.id == *id);
            members.remove(index.ok_or(ConfigurationError::UnknownMember(*id))?);
        }
        for next in &change.members {
            match members.iter_mut().find(|member| member.id == next.id) {
                Some(member) => *member = next.clone(),
                None => members.push(next.clone()),
            }
        }
        Committee::new(members.len()).ok_or(ConfigurationError::MemberCount(members.len()))?;
        match find_duplicate_key(&members) {
            Some(index) => Err(ConfigurationError::DuplicateKey(index)),
            None => Ok(members),
        }
    }

    /// Returns the next configuration. It interprets no parameter, so a verifier can follow the
    /// changes of later releases.
    pub fn apply_change(&self, change: &ConfigurationChange) -> Result<Self, ConfigurationError> {
        let (expected, actual) = (self.number + 1, change.number);
        if actual != expected {
            return Err(ConfigurationError::Number { expected, actual });
        }
        let mut next = Self {
            number: change.number,
            digest: change.compute_digest(&self.digest),
            protocol_version: change.protocol_version,
            parameters: self.parameters.clone(),
            members: self.list_next_members(change)?,
            assignment: self.assignment.clone(),
            ..*self
        };
        next.parameters.extend(change.parameters.clone());
        if change.dealings_digest.is_some() != self.needs_new_coin(change) {
            return Err(ConfigurationError::DealingsDigest);
        }
        if change.dealings_digest.is_some() {
            (next.committee_digest, next.dealings_digest) = (next.digest, change.dealings_digest);
            let indexes: BTreeMap<_, _> =
                self.iter_members().map(|(index, member)| (member.id, index)).collect();
            next.assignment = self.assignment.reassign(next.get_committee(), |index| {
                indexes.get(&next.members[index.as_usize()].id).copied()
            });
        }
        Ok(next)
    }
}

/// Returns nine tenths of `member_count`, rounded up (M3).
pub fn compute_min_member_count(member_count: usize) -> u64 {
    (9 * member_count as u64).div_ceil(10)
}

fn find_duplicate_key(members: &[Member]) -> Option<usize> {
    let mut keys = BTreeSet::<&[u8]>::new();
    members.iter().position(|member| {
        !keys.insert(&member.identity_key.0) || !keys.insert(&member.certificate_key.0)
    })
}
