//! A server's secret keys, as stored in its home.

use super::{bls, ed25519::SigningKey};
use crate::{BlsPublicKey, GenesisServer, IdentityKey};
use blst::min_sig::SecretKey;
use commonware_codec::EncodeFixed;
use commonware_cryptography::bls12381::primitives::group::Scalar;
use commonware_math::algebra::Random;
use rand::CryptoRng;
use serde::{Deserialize, Serialize};
use std::fmt;
use std::sync::{Arc, OnceLock};

/// A public key that is derived once for a secret and all its clones. Each status of a server compares
/// its keys with the member's, and their derivation takes longer than the rest of that reply.
type CachedKey<K> = Arc<OnceLock<K>>;

/// The format version of key files.
pub const SECRETS_VERSION: u32 = 1;

/// Encodes as [`SECRETS_VERSION`] and refuses any other number.
#[derive(Clone, Copy, Serialize, Deserialize)]
#[serde(try_from = "u32", into = "u32")]
struct Version;

impl From<Version> for u32 {
    fn from(_: Version) -> Self {
        SECRETS_VERSION
    }
}

impl TryFrom<u32> for Version {
    type Error = String;
    fn try_from(version: u32) -> Result<Self, String> {
        (version == SECRETS_VERSION).then_some(Self).ok_or_else(|| {
            format!("key file version is {version}, but this release reads {SECRETS_VERSION}")
        })
    }
}

/// A BLS secret key. Its encoding is a big-endian scalar in hex.
#[derive(Clone, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub(super) struct BlsSecretKey(pub SecretKey, CachedKey<BlsPublicKey>);

impl BlsSecretKey {
    fn from_bytes(bytes: &[u8]) -> Option<Self> {
        SecretKey::from_bytes(bytes).ok().map(|key| Self(key, CachedKey::default()))
    }

    /// Returns `None` for zero.
    pub fn from_scalar(scalar: &Scalar) -> Option<Self> {
        Self::from_bytes(&scalar.encode_fixed::<32>())
    }

    pub fn derive_public_key(&self) -> BlsPublicKey {
        *self.1.get_or_init(|| bls::derive_public_key(&self.0))
    }
}

impl From<BlsSecretKey> for String {
    fn from(key: BlsSecretKey) -> Self {
        hex::encode(key.0.to_bytes())
    }
}

impl TryFrom<String> for BlsSecretKey {
    type Error = &'static str;
    fn try_from(text: String) -> Result<Self, Self::Error> {
        let key = hex::decode(text).ok().and_then(|bytes| Self::from_bytes(&bytes));
        key.ok_or("expected a nonzero BLS12-381 scalar as 64 hex digits")
    }
}

/// The keys that an operator generates alone, before the federation exists.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct OperatorSecrets {
    version: Version,
    #[serde(with = "hex")]
    identity_seed: [u8; 32],
    pub(super) certificate_key: BlsSecretKey,
    #[serde(skip)]
    identity_key: CachedKey<IdentityKey>,
}

impl OperatorSecrets {
    /// Generates new keys.
    pub fn generate(rng: &mut impl CryptoRng) -> Self {
        let mut identity_seed = [0; 32];
        rng.fill_bytes(&mut identity_seed);
        let certificate_key =
            BlsSecretKey::from_scalar(&Scalar::random(rng)).expect("random scalars are nonzero");
        Self {
            version: Version,
            identity_seed,
            certificate_key,
            identity_key: CachedKey::default(),
        }
    }

    /// Returns the RFC 8032 seed of the identity key, which also authenticates TLS links.
    pub fn get_identity_seed(&self) -> &[u8; 32] {
        &self.identity_seed
    }

    /// Returns these keys with the certificate key of `other`. A leaving member deletes its own so (M9).
    #[must_use]
    pub fn replace_certificate_key(self, other: Self) -> Self {
        Self { certificate_key: other.certificate_key, ..self }
    }

    /// Returns the public certificate key.
    pub fn derive_certificate_key(&self) -> BlsPublicKey {
        self.certificate_key.derive_public_key()
    }

    /// Returns the public identity key.
    pub fn derive_identity_key(&self) -> IdentityKey {
        *self.identity_key.get_or_init(|| IdentityKey(self.derive_signing_key().get_public_key()))
    }

    /// Returns the identity key as the signer of control events.
    pub fn to_account_signer(&self) -> super::AccountSigner {
        super::AccountSigner::from_seed(self.identity_seed)
    }

    /// Returns 32 secret bytes that are specific to `context` and `input`.
    pub(super) fn derive_seed(&self, context: &str, input: &[u8]) -> [u8; 32] {
        blake3::derive_key(context, &[&self.identity_seed, input].concat())
    }

    pub(super) fn derive_signing_key(&self) -> SigningKey {
        SigningKey::from_seed(self.identity_seed)
    }
}

/// All secret keys of a member of a federation.
#[derive(Clone, Serialize, Deserialize)]
pub struct ServerSecrets {
    #[serde(flatten)]
    pub(super) operator: OperatorSecrets,
    pub(super) coin_share: BlsSecretKey,
}

impl ServerSecrets {
    /// Returns the RFC 8032 seed of the identity key, which also authenticates TLS links.
    pub fn get_identity_seed(&self) -> &[u8; 32] {
        &self.operator.identity_seed
    }

    /// Returns the keys without the coin share.
    pub fn get_operator_secrets(&self) -> &OperatorSecrets {
        &self.operator
    }

    /// Returns the public keys as they appear in genesis.
    pub fn derive_member(&self, name: String) -> GenesisServer {
        GenesisServer {
            name,
            identity_key: self.operator.derive_identity_key(),
            certificate_key: self.operator.certificate_key.derive_public_key(),
            proof_of_possession: bls::prove_possession(&self.operator.certificate_key.0),
            coin_key: self.coin_share.derive_public_key(),
        }
    }
}

impl fmt::Debug for OperatorSecrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "OperatorSecrets({})", self.derive_identity_key())
    }
}

impl fmt::Debug for ServerSecrets {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ServerSecrets({})", self.operator.derive_identity_key())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::SeedableRng;

    #[test]
    fn public_keys_are_derived_once_for_all_clones_and_follow_a_replacement() {
        let mut rng = rand_chacha::ChaCha20Rng::seed_from_u64(1);
        let [secrets, other] = [(); 2].map(|()| OperatorSecrets::generate(&mut rng));
        let clone = secrets.clone();
        let (identity_key, certificate_key) =
            (clone.derive_identity_key(), clone.derive_certificate_key());
        assert_eq!(secrets.identity_key.get(), Some(&identity_key));
        assert_eq!(secrets.certificate_key.1.get(), Some(&certificate_key));

        let expected = bls::derive_public_key(&other.certificate_key.0);
        let replaced = secrets.replace_certificate_key(other);
        assert_eq!(
            (replaced.derive_identity_key(), replaced.derive_certificate_key()),
            (identity_key, expected)
        );
    }
}
