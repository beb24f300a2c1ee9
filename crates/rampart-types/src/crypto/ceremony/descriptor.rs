//! What an operator publishes to take part in a ceremony.

use super::{CEREMONY_VERSION, Message, Signed};
use crate::crypto::{OperatorSecrets, bls, is_strong_key};
use crate::{
    BlsPublicKey, BlsSignature, FederationId, GenesisServer, IdentityKey, build_server_message,
};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// The limit on the number of characters in a participant's name.
pub const MAX_NAME_LENGTH: usize = 64;
/// A descriptor precedes every plan, so its signatures cover this ID.
const NO_PLAN_ID: FederationId = FederationId([0; 32]);

/// An operator's name, address and public keys.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Descriptor {
    pub name: String,
    /// The `HOST:PORT` at which the other servers reach this one.
    pub address: String,
    pub identity_key: IdentityKey,
    pub certificate_key: BlsPublicKey,
    pub proof_of_possession: BlsSignature,
    /// Signs `identity_key` with the certificate key. A proof of possession alone can be copied.
    pub identity_signature: BlsSignature,
}

impl Message for Descriptor {
    const TAG: &[u8] = b"rampart/descriptor/v1";
}

/// The reason that a descriptor is invalid.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum DescriptorError {
    #[error("descriptor version is {0}, but this release reads version {CEREMONY_VERSION}")]
    UnsupportedVersion(u32),
    #[error("name must have 1 to {MAX_NAME_LENGTH} characters and no control character")]
    Name,
    #[error("signature does not match the content: the descriptor was altered after signing")]
    Signature,
    #[error("certificate_key is invalid or does not belong to the holder of identity_key")]
    CertificateKey,
}

impl Descriptor {
    /// Returns the signed descriptor of the operator that holds `secrets`.
    pub fn sign(
        name: String,
        address: String,
        secrets: &OperatorSecrets,
    ) -> Result<Signed<Self>, DescriptorError> {
        validate_name(&name)?;
        let (identity_key, key) = (secrets.derive_identity_key(), &secrets.certificate_key);
        let descriptor = Self {
            name,
            address,
            identity_key,
            certificate_key: key.derive_public_key(),
            proof_of_possession: bls::prove_possession(&key.0),
            identity_signature: bls::sign_compressed(&key.0, &build_identity_message(identity_key)),
        };
        Ok(Signed::new(descriptor, &NO_PLAN_ID, secrets))
    }

    pub(super) fn to_member(&self, coin_key: BlsPublicKey) -> GenesisServer {
        GenesisServer {
            name: self.name.clone(),
            identity_key: self.identity_key,
            certificate_key: self.certificate_key,
            proof_of_possession: self.proof_of_possession,
            coin_key,
        }
    }
}

impl From<&Descriptor> for crate::Member {
    fn from(descriptor: &Descriptor) -> Self {
        Self::from(&descriptor.to_member(BlsPublicKey::default()))
    }
}

impl Signed<Descriptor> {
    /// Checks the name, and that one operator holds both keys and signed the content.
    pub fn validate(&self) -> Result<(), DescriptorError> {
        if self.version != CEREMONY_VERSION {
            return Err(DescriptorError::UnsupportedVersion(self.version));
        }
        let Descriptor { identity_key, certificate_key, .. } = self.content;
        validate_name(&self.content.name)?;
        if !is_strong_key(&identity_key.0) || self.verify(&NO_PLAN_ID, identity_key).is_none() {
            return Err(DescriptorError::Signature);
        }
        let message = build_identity_message(identity_key);
        let is_valid = bls::verify_possession(&certificate_key, &self.content.proof_of_possession)
            && bls::verify_compressed(&self.content.identity_signature, &message, &certificate_key);
        is_valid.then_some(()).ok_or(DescriptorError::CertificateKey)
    }
}

fn build_identity_message(identity_key: IdentityKey) -> Vec<u8> {
    build_server_message(b"rampart/identity/v1", &NO_PLAN_ID, &identity_key)
}

/// Checks the length and the characters of a server's name.
pub fn validate_name(name: &str) -> Result<(), DescriptorError> {
    let is_valid = !name.trim().is_empty()
        && name.chars().count() <= MAX_NAME_LENGTH
        && !name.contains(char::is_control);
    is_valid.then_some(()).ok_or(DescriptorError::Name)
}
