//! Messages that a participant signs with its identity key.

use super::CEREMONY_VERSION;
use crate::crypto::{OperatorSecrets, ed25519::SignedMessage, messages::build_digest_message};
use crate::{Digest, Epoch, FederationId, IdentityKey, Signature, encode};
use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

/// A kind of ceremony message.
pub trait Message: BorshSerialize {
    /// The domain tag of its signatures.
    const TAG: &[u8];
}

/// A message with its author's signature, which this type does not check.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Signed<T> {
    /// Equals [`CEREMONY_VERSION`].
    pub version: u32,
    pub content: T,
    pub signature: Signature,
}

/// Proves that an author signed the message with `digest`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct SignedDigest {
    pub digest: Digest,
    pub signature: Signature,
}

impl<T: Message> Signed<T> {
    /// Signs `content` for one plan, whose ID stands in for the future federation's.
    pub fn new(content: T, plan_id: &FederationId, secrets: &OperatorSecrets) -> Self {
        let message = build_digest_message(T::TAG, plan_id, Epoch(0), &compute_digest(&content));
        let signature = secrets.derive_signing_key().sign(T::TAG, &message);
        Self { version: CEREMONY_VERSION, content, signature }
    }

    /// Returns the digest and signature if `author` signed this message for the plan.
    pub(super) fn verify(
        &self,
        plan_id: &FederationId,
        author: IdentityKey,
    ) -> Option<SignedDigest> {
        let signed =
            SignedDigest { digest: compute_digest(&self.content), signature: self.signature };
        (self.version == CEREMONY_VERSION && signed.is_valid::<T>(plan_id, author))
            .then_some(signed)
    }
}

impl SignedDigest {
    pub fn is_valid<T: Message>(&self, plan_id: &FederationId, author: IdentityKey) -> bool {
        let message = build_digest_message(T::TAG, plan_id, Epoch(0), &self.digest);
        SignedMessage::new(author.0, self.signature, message).is_valid(T::TAG)
    }
}

fn compute_digest(content: &impl BorshSerialize) -> Digest {
    Digest::compute_blake3(&encode(content))
}
