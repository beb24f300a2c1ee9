//! The genesis file: a federation's founders and first parameters. It never changes.

use crate::parameters::encode_founding_parameters;
use crate::{
    BlsPublicKey, BlsSignature, CoinKeys, Digest, FederationId, IdentityKey, MAX_SERVER_COUNT,
    ParameterError, ParameterMap, encode,
};
use borsh::BorshSerialize;
use serde::{Deserialize, Serialize};

/// The format version of new genesis files. Those of version 1 stay valid.
pub const GENESIS_VERSION: u32 = 2;

/// One founder's public keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct GenesisServer {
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
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    /// From 1 to [`GENESIS_VERSION`].
    pub version: u32,
    /// The protocol parameters.
    pub parameters: ParameterMap,
    /// The servers, in index order.
    pub servers: Vec<GenesisServer>,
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
    #[error("genesis version is {0}, but this release reads versions 1 to {GENESIS_VERSION}")]
    UnsupportedVersion(u32),
    #[error("genesis lists {0} servers; expected 1 to {MAX_SERVER_COUNT}")]
    ServerCount(usize),
    #[error("genesis server {0} repeats the key of an earlier server")]
    DuplicateKey(usize),
    #[error("genesis {0}")]
    Parameters(ParameterError),
}

impl From<ParameterError> for GenesisError {
    fn from(error: ParameterError) -> Self {
        Self::Parameters(error)
    }
}

impl Genesis {
    /// Parses the text of a genesis file. A saved reply of `GET /v1/genesis` is one too: its label
    /// is ignored.
    pub fn from_json(text: &str) -> Result<Self, GenesisError> {
        let mut fields: serde_json::Map<_, _> =
            serde_json::from_str(text.trim_start_matches('\u{feff}'))
                .map_err(GenesisError::Json)?;
        fields.retain(|name, _| !crate::api::Label::FIELD_NAMES.contains(&name.as_str()));
        serde_path_to_error::deserialize(serde_json::Value::from(fields))
            .map_err(GenesisError::Field)
    }

    /// Validates the version and the parameters, and returns the federation ID.
    pub fn compute_id(&self) -> Result<FederationId, GenesisError> {
        let Self { version, parameters, servers, coin_public_key, accounts } = self;
        if !(1..=GENESIS_VERSION).contains(version) {
            return Err(GenesisError::UnsupportedVersion(*version));
        }
        let digest = Digest::compute_sha256(&[
            b"rampart/federation/v1",
            &encode(version),
            &encode_founding_parameters(*version, parameters, servers.len())?,
            &encode(&(servers, coin_public_key, accounts)),
        ]);
        Ok(FederationId(digest.0))
    }

    /// Returns the coin keys of configuration 0.
    pub fn get_coin_keys(&self) -> CoinKeys {
        let member_keys = self.servers.iter().map(|server| server.coin_key).collect();
        CoinKeys { public_key: self.coin_public_key, member_keys }
    }
}
