//! The first exchange: each participant's contribution to the coin polynomial.

use super::{
    Ceremony, CeremonyError, Fault, Faults, Message, Signed,
    encryption::{CIPHERTEXT_BYTES, ShareEncryption, decrypt_share},
    ensure_no_faults,
    signed::SignedDigest,
};
use crate::crypto::{
    OperatorSecrets,
    lagrange::get_evaluation_point,
    polynomial::{Commitment, SecretPolynomial},
};
use crate::{BlsSignature, Committee, ServerIndex};
use borsh::BorshSerialize;
use commonware_cryptography::bls12381::primitives::group::Scalar;
use commonware_math::algebra::Additive;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};

/// One participant's polynomial, in public form.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Dealing {
    /// The `f + 1` coefficients times the generator of G2, uncompressed, the constant first.
    #[serde(with = "hex")]
    pub commitment: Vec<u8>,
    /// The polynomial's value for each participant, encrypted, in index order.
    #[serde(with = "hex")]
    pub encrypted_shares: Vec<u8>,
}

impl Dealing {
    /// Returns the one dealing of `secrets` for the key generation of `encryption`.
    pub(super) fn derive(
        encryption: &ShareEncryption,
        committee: Committee,
        dealer: ServerIndex,
        secrets: &OperatorSecrets,
    ) -> Self {
        let mut rng =
            ChaCha20Rng::from_seed(secrets.derive_seed("rampart/dealing/v1", &encryption.id.0));
        let polynomial = SecretPolynomial::generate(committee.get_max_faulty(), &mut rng);
        let encrypt_share = |recipient| {
            let share = polynomial.evaluate(get_evaluation_point(recipient));
            encryption.encrypt_share(dealer, recipient, &share, &mut rng)
        };
        let encrypted_shares = committee.iter().flat_map(encrypt_share).collect();
        Self { commitment: polynomial.encode_commitment(), encrypted_shares }
    }
}

impl Message for Dealing {
    const TAG: &[u8] = b"rampart/dealing/v1";
}

/// A signed, well-formed dealing of every participant. The shares may be invalid.
pub struct Dealings<'a> {
    pub(super) ceremony: &'a Ceremony,
    pub(super) signed_digests: Vec<SignedDigest>,
    pub(super) commitment_sum: Commitment,
    commitments: Vec<Commitment>,
    encrypted_shares: Vec<Vec<u8>>,
}

impl Ceremony {
    /// Verifies the descriptors and returns the dealing of the participant that holds `secrets`.
    ///
    /// The dealing depends only on `secrets` and the plan, so repeating this step cannot produce
    /// two different dealings.
    pub fn deal(&self, secrets: &OperatorSecrets) -> Result<Signed<Dealing>, CeremonyError> {
        let dealer = self.find_participant(secrets)?;
        self.verify_descriptors()?;
        Ok(Signed::new(
            Dealing::derive(&self.encryption, self.committee, dealer, secrets),
            &self.id,
            secrets,
        ))
    }

    /// Checks the dealing that `get_dealing` returns for each participant.
    pub fn check_dealings(
        &self,
        mut get_dealing: impl FnMut(ServerIndex) -> Option<Signed<Dealing>>,
    ) -> Result<Dealings<'_>, CeremonyError> {
        let mut faults = Faults::new();
        let mut decoded_dealings = Vec::new();
        for dealer in self.committee.iter() {
            match self.decode_dealing(dealer, get_dealing(dealer)) {
                Ok(decoded_dealing) => decoded_dealings.push(decoded_dealing),
                Err(fault) => _ = faults.insert(dealer, fault),
            }
        }
        ensure_no_faults(faults)?;
        let (signed_digests, commitments, encrypted_shares): (_, Vec<_>, _) =
            decoded_dealings.into_iter().collect();
        // Only the sum becomes key material. Checking every point would cost n times more.
        let commitment_sum = Commitment::add_all(&commitments);
        if !commitment_sum.is_in_subgroup() {
            let dealers = self.committee.iter().zip(&commitments);
            let faults = dealers.filter(|(_, commitment)| !commitment.is_in_subgroup());
            let faults = faults.map(|(dealer, _)| (dealer, Fault::MalformedDealing));
            return Err(CeremonyError::Faults(faults.collect()));
        }
        Ok(Dealings {
            ceremony: self,
            signed_digests,
            commitment_sum,
            commitments,
            encrypted_shares,
        })
    }

    fn decode_dealing(
        &self,
        dealer: ServerIndex,
        dealing: Option<Signed<Dealing>>,
    ) -> Result<(SignedDigest, Commitment, Vec<u8>), Fault> {
        // Anyone could have written an unsigned file, so it proves nothing about the dealer.
        let dealing = dealing.ok_or(Fault::MissingDealing)?;
        let identity_key = self.get_descriptor(dealer).identity_key;
        let signed_digest = dealing.verify(&self.id, identity_key).ok_or(Fault::MissingDealing)?;
        let Dealing { commitment, encrypted_shares } = dealing.content;
        let commitment = Commitment::decode(&commitment, self.committee.get_max_faulty())
            .filter(|_| encrypted_shares.len() == self.committee.get_size() * CIPHERTEXT_BYTES)
            .ok_or(Fault::MalformedDealing)?;
        Ok((signed_digest, commitment, encrypted_shares))
    }
}

impl Dealings<'_> {
    /// Returns the sum of the shares of `recipient`, if it matches the sum of the commitments.
    pub(super) fn decrypt_coin_share(
        &self,
        recipient: ServerIndex,
        secrets: &OperatorSecrets,
    ) -> Option<Scalar> {
        let sum = self.ceremony.committee.iter().try_fold(Scalar::zero(), |sum, dealer| {
            let key = self.ceremony.encryption.derive_decryption_key(dealer, secrets);
            Some(sum + &decrypt_share(self.get_ciphertext(dealer, recipient), &key)?)
        })?;
        self.commitment_sum.verify_share(get_evaluation_point(recipient), &sum).then_some(sum)
    }

    /// Returns whether `key` decrypts the share of `recipient` to the committed value.
    pub(super) fn is_share_valid(
        &self,
        dealer: ServerIndex,
        recipient: ServerIndex,
        key: &BlsSignature,
    ) -> bool {
        decrypt_share(self.get_ciphertext(dealer, recipient), key).is_some_and(|share| {
            self.commitments[dealer.as_usize()]
                .verify_share(get_evaluation_point(recipient), &share)
        })
    }

    fn get_ciphertext(&self, dealer: ServerIndex, recipient: ServerIndex) -> &[u8] {
        let ciphertexts = &self.encrypted_shares[dealer.as_usize()];
        &ciphertexts[recipient.as_usize() * CIPHERTEXT_BYTES..][..CIPHERTEXT_BYTES]
    }
}
