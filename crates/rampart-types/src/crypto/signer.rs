//! The production [`Signer`].

use super::{
    ServerSecrets, Signer, bls,
    ed25519::SigningKey,
    messages::{VERTEX_TAG, build_coin_message, build_digest_message},
    secrets::BlsSecretKey,
};
use crate::{
    Digest, Epoch, Federation, FederationId, IdentityKey, Round, ServerIndex, Signature,
    SignatureShare, Statement,
};

/// The reason that secret keys do not belong to a federation.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum MembershipError {
    #[error("genesis lists no server with identity key {0}")]
    UnknownIdentity(IdentityKey),
    #[error("the secret certificate key does not match certificate_key of genesis server {0}")]
    CertificateKeyMismatch(ServerIndex),
    #[error("the secret coin share does not match coin_key of genesis server {0}")]
    CoinShareMismatch(ServerIndex),
}

/// Signs with one member's secret keys.
pub struct ServerSigner {
    pub(super) federation_id: FederationId,
    epoch: Epoch,
    server_index: ServerIndex,
    pub(super) identity_key: SigningKey,
    certificate_key: BlsSecretKey,
    coin_share: BlsSecretKey,
}

impl ServerSigner {
    /// Fails unless all three keys of `secrets` match one member of `federation`.
    pub fn new(federation: &Federation, secrets: &ServerSecrets) -> Result<Self, MembershipError> {
        let identity_key = secrets.operator.derive_signing_key();
        let public_key = IdentityKey(identity_key.get_public_key());
        let mut members = federation.configuration.iter_members();
        let (server_index, member) = members
            .find(|(_, member)| member.identity_key == public_key)
            .ok_or(MembershipError::UnknownIdentity(public_key))?;
        let certificate_key = secrets.operator.certificate_key.clone();
        if certificate_key.derive_public_key() != member.certificate_key {
            return Err(MembershipError::CertificateKeyMismatch(server_index));
        }
        let coin_share = secrets.coin_share.clone();
        if coin_share.derive_public_key()
            != federation.coin_keys.member_keys[server_index.as_usize()]
        {
            return Err(MembershipError::CoinShareMismatch(server_index));
        }
        let (federation_id, epoch) = (federation.id, federation.get_signed_epoch());
        Ok(Self { federation_id, epoch, server_index, identity_key, certificate_key, coin_share })
    }

    /// Returns the identity key as the signer of control events.
    pub fn to_account_signer(&self) -> super::AccountSigner {
        super::AccountSigner::from_seed(self.identity_key.get_seed())
    }

    /// Returns the public identity key.
    pub fn get_identity_key(&self) -> IdentityKey {
        IdentityKey(self.identity_key.get_public_key())
    }

    /// Returns the member's index in the configuration.
    pub fn get_server_index(&self) -> ServerIndex {
        self.server_index
    }
}

impl Signer for ServerSigner {
    fn sign_vertex(&self, digest: &Digest) -> Signature {
        self.identity_key.sign(
            VERTEX_TAG,
            &build_digest_message(VERTEX_TAG, &self.federation_id, self.epoch, digest),
        )
    }

    fn sign_coin_share(&self, certifying_round: Round) -> SignatureShare {
        let message = build_coin_message(&self.federation_id, self.epoch, certifying_round);
        bls::sign_compressed_share(&self.coin_share.0, &message)
    }

    fn sign_statement(&self, statement: &Statement) -> SignatureShare {
        bls::sign_share(&self.certificate_key.0, &statement.build_message(&self.federation_id))
    }
}
