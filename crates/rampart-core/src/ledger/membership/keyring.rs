//! A server's secret keys across configurations.

use crate::Context;
use rampart_types::crypto::{OperatorSecrets, ceremony::CoinShare};
use rampart_types::{
    BlsPublicKey, Event, EventKind, Federation, FederationId, IdentityKey, MemberId, Nonce,
    Position,
};
use std::sync::Arc;

/// The keys of one member ID: one set, or two during a rotation.
pub trait Keyring: Send + Sync + std::fmt::Debug {
    /// Returns the ID that this server has, or gets when it joins.
    fn get_member_id(&self) -> MemberId;

    /// Returns the keys with `identity_key`, if this server holds them.
    fn find_secrets(&self, identity_key: &IdentityKey) -> Option<OperatorSecrets>;

    /// Returns the secrets of both keys. A server that has left has deleted its certificate key.
    fn find_signing_secrets(
        &self,
        (identity_key, certificate_key): (&IdentityKey, &BlsPublicKey),
    ) -> Option<OperatorSecrets> {
        self.find_secrets(identity_key).filter(|it| it.derive_certificate_key() == *certificate_key)
    }

    /// Tells whether this server is a member or a candidate, which keeps its certificate key (M9).
    fn set_key_needed(&self, _is_needed: bool) {}

    /// Returns this member's context in `federation`, if it holds the keys. `coin_share` is `None`
    /// for the coin of the genesis.
    fn create_context(
        &self,
        federation: Arc<Federation>,
        coin_share: Option<&CoinShare>,
    ) -> Option<Context>;

    /// Returns the control event with `body`, signed with the identity key of `secrets`.
    fn sign_record(
        &self,
        secrets: &OperatorSecrets,
        federation_id: &FederationId,
        (expiry_position, nonce): (Position, Nonce),
        body: &[u8],
    ) -> Event {
        let event = secrets.to_account_signer().sign_event(
            federation_id,
            EventKind::Control,
            expiry_position,
            nonce,
            body,
        );
        event.expect("an automatic record fits an event")
    }
}
