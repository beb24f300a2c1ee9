//! Ed25519 under the ZIP-215 rules, on which single and batch verification agree.
//!
//! The signed bytes are always `len(namespace) || namespace || message`.

mod backend;
#[cfg(test)]
mod tests;
#[cfg(target_arch = "x86_64")]
mod vector;

pub(super) use backend::KnownKeys;
pub use backend::{BackendName, SignatureBackend, UnsupportedBackend};

use super::search::{find_invalid_indexes, split_range};
use crate::Signature;
use crate::memoization::{SMALL_RESULT_CAPACITY, memoize};
use commonware_codec::{DecodeFixed, EncodeFixed};
use commonware_cryptography_curve25519::signing;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::ops::Range;

/// Larger batches gain little. The limit also bounds how often a signature is verified again.
const MAX_BATCH_SIZE: usize = 2048;

/// An Ed25519 secret key.
#[derive(Clone)]
pub(super) struct SigningKey(signing::SigningKey);

impl SigningKey {
    /// Expands an RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(DecodeFixed::decode_fixed(seed).expect("any 32 bytes are a seed"))
    }

    pub fn get_seed(&self) -> [u8; 32] {
        self.0.encode_fixed()
    }

    pub fn get_public_key(&self) -> [u8; 32] {
        self.0.verifying_key().encode_fixed()
    }

    pub fn sign(&self, namespace: &[u8], message: &[u8]) -> Signature {
        Signature(self.0.sign(namespace, message).encode_fixed())
    }
}

/// A signature with its public key and message.
pub(super) struct SignedMessage<M> {
    key: [u8; 32],
    signature: Signature,
    message: M,
}

impl<M: AsRef<[u8]>> SignedMessage<M> {
    pub fn new(key: [u8; 32], signature: Signature, message: M) -> Self {
        Self { key, signature, message }
    }

    pub fn is_valid(&self, namespace: &[u8]) -> bool {
        let (key, signature) = self.decode_fields();
        key.verify(namespace, self.message.as_ref(), &signature)
    }

    fn decode_fields(&self) -> (signing::VerifyingKey, signing::Signature) {
        (
            DecodeFixed::decode_fixed(self.key).expect("decoding does not validate the point"),
            DecodeFixed::decode_fixed(self.signature.0).expect("any 64 bytes decode"),
        )
    }
}

/// Returns the ascending indexes of the `items` whose signature is invalid.
pub(super) fn find_invalid_signatures<const N: usize>(
    backend: SignatureBackend,
    known_keys: &KnownKeys,
    namespace: &[u8],
    items: &[SignedMessage<[u8; N]>],
) -> Vec<usize> {
    let mut coefficient_rng = derive_coefficient_rng(namespace, items);
    let mut is_valid = |range: Range<usize>| match &items[range] {
        [item] => item.is_valid(namespace),
        batch => (known_keys.verify_batch(namespace, batch, &mut coefficient_rng))
            .unwrap_or_else(|| backend.verify_batch(namespace, batch, &mut coefficient_rng)),
    };
    split_range(0..items.len(), items.len().div_ceil(MAX_BATCH_SIZE))
        .flat_map(|batch| find_invalid_indexes(batch, backend.get_min_batch_size(), &mut is_valid))
        .collect()
}

/// Seeds the batch coefficients with every input (Fiat-Shamir). The result is deterministic, and
/// a forger who adjusts any signature to the coefficients thereby changes them.
fn derive_coefficient_rng<const N: usize>(
    namespace: &[u8],
    items: &[SignedMessage<[u8; N]>],
) -> ChaCha20Rng {
    let mut transcript = Vec::with_capacity(namespace.len() + items.len() * (96 + N));
    transcript.extend_from_slice(namespace);
    for item in items {
        transcript.extend_from_slice(&item.key);
        transcript.extend_from_slice(&item.signature.0);
        transcript.extend_from_slice(&item.message);
    }
    ChaCha20Rng::from_seed(blake3::derive_key("rampart/ed25519_batch/v1", &transcript))
}

/// Returns whether `key` encodes a curve point that is not of small order.
///
/// Anyone can sign for a small-order key, in its canonical or non-canonical encodings.
pub fn is_strong_key(key: &[u8; 32]) -> bool {
    memoize(SMALL_RESULT_CAPACITY, key, || {
        CompressedEdwardsY(*key).decompress().is_some_and(|point| !point.is_small_order())
    })
}
