//! The cryptography of a coin key that a change generates through the log (M5, M6).
//!
//! A *dealing* here is the commitment of a [`Dealing`] followed by its encrypted shares. The control
//! events that carry it authenticate its dealer.

#[cfg(test)]
mod tests;

use super::Dealing;
use super::encryption::{CIPHERTEXT_BYTES, ShareEncryption, decrypt_share};
use crate::crypto::lagrange::{get_evaluation_point, interpolate_share};
use crate::crypto::polynomial::{Commitment, POINT_BYTES, multiply_generator};
use crate::crypto::{OperatorSecrets, ServerSecrets, secrets::BlsSecretKey};
use crate::{
    BlsPublicKey, BlsSignature, CoinKeys, Committee, Configuration, Digest, FederationId,
    ServerIndex, ServerSet,
};
use commonware_codec::{Copying, Decode, EncodeFixed};
use commonware_cryptography::bls12381::primitives::group::{Scalar, ScalarReadCfg};
use commonware_math::algebra::Additive;
use std::{collections::BTreeMap, fmt};

/// A member's secret value of one dealing's polynomial, or of their sum.
#[derive(Clone)]
pub struct CoinShare(Scalar);

impl fmt::Debug for CoinShare {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("CoinShare")
    }
}

impl CoinShare {
    /// Returns the share of `member` from the `shares` of exactly `f + 1` distinct other members.
    pub fn interpolate(member: ServerIndex, shares: &[(ServerIndex, Self)]) -> Self {
        let shares: Vec<_> =
            shares.iter().map(|(holder, share)| (*holder, share.0.clone())).collect();
        Self(interpolate_share(member, &shares))
    }

    /// Returns the coin key that this share signs for.
    pub fn derive_public_key(&self) -> BlsPublicKey {
        BlsPublicKey(multiply_generator(&self.0).compress())
    }

    /// Encrypts the share of the coin with `dealings_digest`, so that `data/` holds no secret.
    pub fn encrypt(&self, secrets: &OperatorSecrets, dealings_digest: &Digest) -> [u8; 32] {
        apply_pad(self.0.encode_fixed(), secrets, dealings_digest)
    }

    /// Inverts [`Self::encrypt`]. The caller compares [`Self::derive_public_key`] with its coin key.
    pub fn decrypt(
        bytes: [u8; 32],
        secrets: &OperatorSecrets,
        dealings_digest: &Digest,
    ) -> Option<Self> {
        let bytes = apply_pad(bytes, secrets, dealings_digest);
        Scalar::decode_cfg(Copying(&bytes[..]), &ScalarReadCfg::AllowZero).ok().map(Self)
    }

    /// Returns all keys of the member with `secrets`, or `None` for a share of zero. Only its own
    /// holder can cause that.
    pub fn to_server_secrets(&self, secrets: &OperatorSecrets) -> Option<ServerSecrets> {
        Some(ServerSecrets {
            operator: secrets.clone(),
            coin_share: BlsSecretKey::from_scalar(&self.0)?,
        })
    }
}

/// One digest has one share, so no pad encrypts two values.
fn apply_pad(bytes: [u8; 32], secrets: &OperatorSecrets, dealings_digest: &Digest) -> [u8; 32] {
    let pad = secrets.derive_seed("rampart/stored_share/v1", &dealings_digest.0);
    std::array::from_fn(|index| bytes[index] ^ pad[index])
}

impl Committee {
    /// Returns the size of a dealing for these members.
    pub fn get_dealing_bytes(self) -> usize {
        self.get_weak_quorum() * POINT_BYTES + self.get_size() * CIPHERTEXT_BYTES
    }
}

/// The key generation of one change. Every index is that of a member after the change.
#[derive(Debug)]
pub struct CoinRenewal {
    committee: Committee,
    encryption: ShareEncryption,
}

impl CoinRenewal {
    /// The certificate keys of `configuration` must have been verified.
    pub fn new(change_id: Digest, configuration: &Configuration) -> Self {
        let certificate_keys = configuration.members.iter().map(|it| it.certificate_key).collect();
        let encryption = ShareEncryption { id: FederationId(change_id.0), certificate_keys };
        Self { committee: configuration.get_committee(), encryption }
    }

    /// Returns the dealing of `dealer`. It depends only on `secrets` and the change, so a server
    /// that has lost its disk completes the same one.
    pub fn create_dealing(&self, dealer: ServerIndex, secrets: &OperatorSecrets) -> Vec<u8> {
        let dealing = Dealing::derive(&self.encryption, self.committee, dealer, secrets);
        [dealing.commitment, dealing.encrypted_shares].concat()
    }

    /// Returns whether the commitment of `dealing` is in the subgroup, and the share of `member`
    /// matches it.
    pub fn check_dealing(
        &self,
        (dealer, dealing): (ServerIndex, &[u8]),
        member: ServerIndex,
        secrets: &OperatorSecrets,
    ) -> bool {
        self.decode_commitment(dealing).is_some_and(|it| it.is_in_subgroup())
            && self
                .open_share(dealing, member, &self.derive_decryption_key(dealer, secrets))
                .is_some()
    }

    /// Returns the key that decrypts the share from `dealer` for the holder of `secrets`, and nothing else.
    pub fn derive_decryption_key(
        &self,
        dealer: ServerIndex,
        secrets: &OperatorSecrets,
    ) -> BlsSignature {
        self.encryption.derive_decryption_key(dealer, secrets)
    }

    /// Returns the share of `member` in `dealing`, if `key` decrypts it to the committed value.
    pub fn open_share(
        &self,
        dealing: &[u8],
        member: ServerIndex,
        key: &BlsSignature,
    ) -> Option<CoinShare> {
        let commitment = self.decode_commitment(dealing)?;
        let share = decrypt_share(self.get_ciphertext(dealing, member), key)?;
        commitment.verify_share(get_evaluation_point(member), &share).then_some(CoinShare(share))
    }

    /// Returns whether `key` is that of `member` and shows that its share is invalid. Only that proves
    /// the dealer faulty: a dealing that does not decode is a corrupt copy, because a quorum approved it.
    pub fn verify_complaint(
        &self,
        (dealer, dealing): (ServerIndex, &[u8]),
        member: ServerIndex,
        key: &BlsSignature,
    ) -> bool {
        self.decode_commitment(dealing).is_some()
            && self.encryption.verify_decryption_key(dealer, member, key)
            && self.open_share(dealing, member, key).is_none()
    }

    /// Returns the public keys of the sum of `dealings`, unless one is malformed.
    pub fn derive_coin_keys(&self, dealings: &[(ServerIndex, Vec<u8>)]) -> Option<CoinKeys> {
        let commitments = dealings.iter().map(|(_, dealing)| self.decode_commitment(dealing));
        let sum = Commitment::add_all(&commitments.collect::<Option<Vec<_>>>()?);
        let evaluate_key = |point| BlsPublicKey(sum.evaluate(point).compress());
        let member_keys =
            self.committee.iter().map(get_evaluation_point).map(evaluate_key).collect();
        Some(CoinKeys { public_key: evaluate_key(0), member_keys })
    }

    /// Returns the share of `member` in the coin of `dealings` and `keys`. `recovered_shares` replace
    /// those of their dealers. The error names the further dealers whose shares are invalid.
    pub fn derive_share(
        &self,
        (dealings, keys): (&[(ServerIndex, Vec<u8>)], &CoinKeys),
        member: ServerIndex,
        secrets: &OperatorSecrets,
        recovered_shares: &BTreeMap<ServerIndex, CoinShare>,
    ) -> Result<CoinShare, Box<ServerSet>> {
        let others =
            || dealings.iter().filter(|(dealer, _)| !recovered_shares.contains_key(dealer));
        let get_key = |dealer: &ServerIndex| self.derive_decryption_key(*dealer, secrets);
        let decrypted = others().map(|(dealer, dealing)| {
            decrypt_share(self.get_ciphertext(dealing, member), &get_key(dealer))
        });
        let mut shares =
            decrypted.chain(recovered_shares.values().map(|share| Some(share.0.clone())));
        let sum = shares.try_fold(Scalar::zero(), |sum, share| Some(sum + &share?)).map(CoinShare);
        sum.filter(|sum| sum.derive_public_key() == keys.member_keys[member.as_usize()]).ok_or_else(
            || {
                let invalid = others().filter(|(dealer, dealing)| {
                    self.open_share(dealing, member, &get_key(dealer)).is_none()
                });
                Box::new(invalid.map(|(dealer, _)| *dealer).collect())
            },
        )
    }

    fn decode_commitment(&self, dealing: &[u8]) -> Option<Commitment> {
        let dealing = Some(dealing).filter(|it| it.len() == self.committee.get_dealing_bytes())?;
        Commitment::decode(
            &dealing[..self.committee.get_weak_quorum() * POINT_BYTES],
            self.committee.get_max_faulty(),
        )
    }

    /// `dealing` must have the right size.
    fn get_ciphertext<'a>(&self, dealing: &'a [u8], member: ServerIndex) -> &'a [u8] {
        let offset =
            self.committee.get_weak_quorum() * POINT_BYTES + member.as_usize() * CIPHERTEXT_BYTES;
        &dealing[offset..offset + CIPHERTEXT_BYTES]
    }
}
