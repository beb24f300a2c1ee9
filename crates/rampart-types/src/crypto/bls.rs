//! BLS12-381 with signatures in G1, in the IETF proof-of-possession ciphersuite.

use super::InvalidShares;
use crate::memoization::{SMALL_RESULT_CAPACITY, memoize};
use crate::{BlsPublicKey, BlsSignature, COMPRESSED_SHARE_BYTES, ServerIndex, SignatureShare};
use blst::{
    BLST_ERROR,
    min_sig::{PublicKey, SecretKey, Signature},
};
use std::sync::LazyLock;

const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// The bit in the first byte of a compressed point.
const COMPRESSION_FLAG: u8 = 0x80;
/// The bit in that byte which selects between a point and its negation.
const SIGN_FLAG: u8 = 0x20;
const POSSESSION_TAG: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

pub(super) fn derive_public_key(key: &SecretKey) -> BlsPublicKey {
    BlsPublicKey(key.sk_to_pk().compress())
}

pub(super) fn sign_share(key: &SecretKey, message: &[u8]) -> SignatureShare {
    SignatureShare(key.sign(message, SIGNATURE_TAG, &[]).serialize())
}

/// Only the few servers that combine a coin then pay for the square roots.
pub(super) fn sign_compressed_share(key: &SecretKey, message: &[u8]) -> SignatureShare {
    let mut share = SignatureShare::default();
    share.0[..COMPRESSED_SHARE_BYTES].copy_from_slice(&sign_compressed(key, message).0);
    share
}

pub(super) fn prove_possession(key: &SecretKey) -> BlsSignature {
    BlsSignature(key.sign(&derive_public_key(key).0, POSSESSION_TAG, &[]).compress())
}

/// Checks the proof of possession, and that `key` is in the subgroup and is not the identity.
pub(super) fn verify_possession(key: &BlsPublicKey, proof: &BlsSignature) -> bool {
    memoize(SMALL_RESULT_CAPACITY, (&key.0, &proof.0), || {
        let (Ok(point), Ok(proof)) =
            (PublicKey::key_validate(&key.0), Signature::uncompress(&proof.0))
        else {
            return false;
        };
        proof.verify(true, &key.0, POSSESSION_TAG, &[], &point, false) == BLST_ERROR::BLST_SUCCESS
    })
}

/// Checks that `signature` is in the subgroup and signs `message`. `key` is not checked.
pub(super) fn verify_signature(signature: &Signature, message: &[u8], key: &PublicKey) -> bool {
    signature.verify(true, message, SIGNATURE_TAG, &[], key, false) == BLST_ERROR::BLST_SUCCESS
}

pub(super) fn sign_compressed(key: &SecretKey, message: &[u8]) -> BlsSignature {
    BlsSignature(key.sign(message, SIGNATURE_TAG, &[]).compress())
}

/// Decodes and checks both `signature` and `key`.
pub(super) fn verify_compressed(
    signature: &BlsSignature,
    message: &[u8],
    key: &BlsPublicKey,
) -> bool {
    memoize(SMALL_RESULT_CAPACITY, (&signature.0, message, &key.0), || {
        match (Signature::uncompress(&signature.0), PublicKey::key_validate(&key.0)) {
            (Ok(signature), Ok(key)) => verify_signature(&signature, message, &key),
            _ => false,
        }
    })
}

/// Decodes and checks both `share` and `key`.
pub(super) fn verify_share(share: &SignatureShare, message: &[u8], key: &BlsPublicKey) -> bool {
    Signature::deserialize(&share.0)
        .is_ok_and(|point| verify_compressed(&BlsSignature(point.compress()), message, key))
}

/// Returns the negated hash of `message` in G1, and the generator of G2.
pub(super) fn hash_to_negated_point(message: &[u8]) -> (Signature, PublicKey) {
    // The safe interface of `blst` has both only as results of the secret key 1.
    static UNIT_KEY: LazyLock<(SecretKey, PublicKey)> = LazyLock::new(|| {
        let bytes: [u8; 32] = std::array::from_fn(|index| u8::from(index == 31));
        let key = SecretKey::from_bytes(&bytes).expect("1 is a valid scalar");
        let generator = key.sk_to_pk();
        (key, generator)
    });
    let mut bytes = sign_compressed(&UNIT_KEY.0, message).0;
    bytes[0] ^= SIGN_FLAG;
    (Signature::uncompress(&bytes).expect("a negated point is on the curve"), UNIT_KEY.1)
}

/// Decodes a compressed or uncompressed `share`, checking only that it is on the curve.
pub(super) fn decode_share(share: &SignatureShare) -> Result<Signature, InvalidShares> {
    let result = match share.0[0] & COMPRESSION_FLAG {
        0 => Signature::deserialize(&share.0),
        _ => Signature::uncompress(&share.0[..COMPRESSED_SHARE_BYTES]),
    };
    result.map_err(|_| InvalidShares)
}

pub(super) fn decode_shares(
    shares: &[(ServerIndex, SignatureShare)],
) -> Result<Vec<Signature>, InvalidShares> {
    shares.iter().map(|(_, share)| decode_share(share)).collect()
}
