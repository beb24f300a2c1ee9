//! An account's secret key.

use super::ed25519::{SignedMessage, SigningKey};
use crate::{
    AccountKey, Digest, EVENT_NAMESPACE, Event, EventError, EventHeader, EventKind, FederationId,
    Nonce, Position,
};
use std::fmt;

/// Returns whether the account of `event` has signed it. [`super::verify_events`] is faster for many.
pub fn has_valid_signature(federation_id: &FederationId, event: &Event) -> bool {
    let (key, message) = (event.get_header().account.0, event.build_message(federation_id));
    SignedMessage::new(key, event.get_signature(), message).is_valid(EVENT_NAMESPACE)
}

/// Signs the events of one account.
#[derive(Clone)]
pub struct AccountSigner(SigningKey);

impl AccountSigner {
    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_seed(seed))
    }

    /// Returns test account `index`. Anyone can derive its key, so it suits development only.
    pub fn for_test_account(index: u64) -> Self {
        let seed = Digest::compute_sha256(&[b"rampart/test_account/v1", &index.to_le_bytes()]);
        Self::from_seed(seed.0)
    }

    /// Returns the secret seed.
    pub fn get_seed(&self) -> [u8; 32] {
        self.0.get_seed()
    }

    /// Returns the public key.
    pub fn get_account_key(&self) -> AccountKey {
        AccountKey(self.0.get_public_key())
    }

    /// Builds and signs an event.
    pub fn sign_event(
        &self,
        federation_id: &FederationId,
        kind: EventKind,
        expiry_position: Position,
        nonce: Nonce,
        body: &[u8],
    ) -> Result<Event, EventError> {
        let header = EventHeader { account: self.get_account_key(), kind, expiry_position, nonce };
        Event::new(federation_id, &header, body, |message| self.0.sign(EVENT_NAMESPACE, message))
    }
}

impl fmt::Debug for AccountSigner {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "AccountSigner({})", self.get_account_key())
    }
}
