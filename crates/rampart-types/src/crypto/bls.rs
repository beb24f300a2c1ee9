//! BLS12-381 with signatures in G1, in the IETF proof-of-possession ciphersuite.

use super::InvalidShares;
use crate::{
    BlsPublicKey, BlsSignature, COMPRESSED_SHARE_BYTES, ServerIndex, ServerSet, SignatureShare,
};
use blst::{
    BLST_ERROR,
    min_sig::{PublicKey, SecretKey, Signature},
};

const SIGNATURE_TAG: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// The bit in the first byte of a compressed point.
const COMPRESSION_FLAG: u8 = 0x80;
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
    let (Ok(point), Ok(proof)) = (PublicKey::key_validate(&key.0), Signature::uncompress(&proof.0))
    else {
        return false;
    };
    proof.verify(true, &key.0, POSSESSION_TAG, &[], &point, false) == BLST_ERROR::BLST_SUCCESS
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
    match (Signature::uncompress(&signature.0), PublicKey::key_validate(&key.0)) {
        (Ok(signature), Ok(key)) => verify_signature(&signature, message, &key),
        _ => false,
    }
}

/// Decodes and checks both `share` and `key`.
pub(super) fn verify_share(share: &SignatureShare, message: &[u8], key: &BlsPublicKey) -> bool {
    Signature::deserialize(&share.0)
        .is_ok_and(|point| verify_compressed(&BlsSignature(point.compress()), message, key))
}

/// Decodes compressed or uncompressed `shares`, checking only that each is on the curve.
pub(super) fn decode_shares(
    shares: &[(ServerIndex, SignatureShare)],
) -> Result<Vec<Signature>, InvalidShares> {
    decode_each(shares, |_, share| match share.0[0] & COMPRESSION_FLAG {
        0 => Signature::deserialize(&share.0),
        _ => Signature::uncompress(&share.0[..COMPRESSED_SHARE_BYTES]),
    })
}

/// Decodes one point for each share, or names every server for which `decode` fails.
pub(super) fn decode_each<T>(
    shares: &[(ServerIndex, SignatureShare)],
    decode: impl Fn(ServerIndex, &SignatureShare) -> Result<T, BLST_ERROR>,
) -> Result<Vec<T>, InvalidShares> {
    let mut invalid_servers = ServerSet::EMPTY;
    let mut points = Vec::with_capacity(shares.len());
    for (server, share) in shares {
        match decode(*server, share) {
            Ok(point) => points.push(point),
            Err(_) => _ = invalid_servers.insert(*server),
        }
    }
    if invalid_servers.is_empty() {
        Ok(points)
    } else {
        Err(InvalidShares::from_servers(invalid_servers))
    }
}
