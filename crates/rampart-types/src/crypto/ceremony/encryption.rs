//! Boneh-Franklin encryption of shares to their recipients' certificate keys.
//!
//! The decryption key of a share is the recipient's BLS signature on the plan and the dealer.
//! Anyone can verify it, and it opens no other share, so publishing it proves a complaint.

use crate::crypto::{OperatorSecrets, bls};
use crate::{BlsPublicKey, BlsSignature, FederationId, ServerIndex, build_server_message};
use commonware_codec::{Copying, Decode, DecodeExt, DecodeFixed, Encode, EncodeFixed};
use commonware_cryptography::bls12381::{
    primitives::{
        group::{G1, G2, Scalar, ScalarReadCfg},
        variant::MinSig,
    },
    tle,
};
use rand::CryptoRng;

/// The size of an encrypted share: a compressed G2 point and two blocks.
pub(super) const CIPHERTEXT_BYTES: usize = 96 + 32 + 32;
const DECRYPTION_TAG: &[u8] = b"rampart/share_key/v1";

/// The encryption of one key generation.
#[derive(Debug)]
pub(super) struct ShareEncryption {
    /// The ID of the founding's plan, or of a change.
    pub id: FederationId,
    /// The recipients' certificate keys, in index order.
    pub certificate_keys: Vec<BlsPublicKey>,
}

impl ShareEncryption {
    /// Encrypts `share`. The descriptor of `recipient` must have been verified.
    pub(super) fn encrypt_share(
        &self,
        dealer: ServerIndex,
        recipient: ServerIndex,
        share: &Scalar,
        rng: &mut impl CryptoRng,
    ) -> Vec<u8> {
        let key = G2::decode_fixed(self.certificate_keys[recipient.as_usize()].0)
            .expect("a verified certificate key is in G2");
        // The library restores the prefix `len(tag) || tag`.
        let target = &self.build_decryption_message(dealer)[1 + DECRYPTION_TAG.len()..];
        let block = tle::Block::new(share.encode_fixed());
        let ciphertext = tle::encrypt::<_, MinSig>(rng, key, (DECRYPTION_TAG, target), &block);
        ciphertext.expect("a verified certificate key is nonzero").encode().into()
    }

    pub(super) fn derive_decryption_key(
        &self,
        dealer: ServerIndex,
        recipient_secrets: &OperatorSecrets,
    ) -> BlsSignature {
        let message = self.build_decryption_message(dealer);
        bls::sign_compressed(&recipient_secrets.certificate_key.0, &message)
    }

    pub(super) fn verify_decryption_key(
        &self,
        dealer: ServerIndex,
        recipient: ServerIndex,
        key: &BlsSignature,
    ) -> bool {
        let message = self.build_decryption_message(dealer);
        bls::verify_compressed(key, &message, &self.certificate_keys[recipient.as_usize()])
    }

    fn build_decryption_message(&self, dealer: ServerIndex) -> Vec<u8> {
        build_server_message(DECRYPTION_TAG, &self.id, &dealer)
    }
}

/// Returns `None` unless `ciphertext` is an encryption of a scalar under `key`.
pub(super) fn decrypt_share(ciphertext: &[u8], key: &BlsSignature) -> Option<Scalar> {
    let ciphertext = tle::Ciphertext::<MinSig>::decode(Copying(ciphertext)).ok()?;
    let block = tle::decrypt(&G1::decode_fixed(key.0).ok()?, &ciphertext)?;
    Scalar::decode_cfg(Copying(&block), &ScalarReadCfg::AllowZero).ok()
}
