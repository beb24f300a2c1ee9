//! Ed25519 under the ZIP-215 rules, on which single and batch verification agree.
//!
//! The signed bytes are always `len(namespace) || namespace || message`.

use super::search::{find_invalid_indexes, split_range};
use crate::Signature;
use commonware_codec::{DecodeFixed, Encode, EncodeFixed};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand::SeedableRng;
use rand_chacha::ChaCha20Rng;
use std::ops::Range;

/// Larger batches gain little. The limit also bounds how often a signature is verified again.
const MAX_BATCH_SIZE: usize = 2048;

/// The library that verifies batches. Both follow ZIP-215, so the choice affects only speed.
#[derive(Clone, Copy, Debug)]
enum BatchBackend {
    /// Has vector code for AVX-512 IFMA and NEON.
    Commonware,
    /// Has vector code for AVX2.
    Zebra,
}

impl BatchBackend {
    /// Returns the faster library on this CPU.
    fn detect() -> Self {
        #[cfg(target_arch = "x86_64")]
        let has_only_avx2 =
            is_x86_feature_detected!("avx2") && !is_x86_feature_detected!("avx512ifma");
        #[cfg(not(target_arch = "x86_64"))]
        let has_only_avx2 = false;
        if has_only_avx2 { Self::Zebra } else { Self::Commonware }
    }

    /// Returns the size below which a group is faster to verify one by one.
    fn get_min_batch_size(self) -> usize {
        match self {
            Self::Commonware => 8,
            Self::Zebra => 2,
        }
    }

    /// Returns whether all signatures of `batch` are valid.
    fn verify_batch<const N: usize>(
        self,
        namespace: &[u8],
        batch: &[SignedMessage<[u8; N]>],
        coefficient_rng: &mut ChaCha20Rng,
    ) -> bool {
        match self {
            Self::Commonware => signing::VerifyingKey::verify_batch(
                coefficient_rng,
                batch,
                |_, item| BatchEntry {
                    namespace,
                    message: &item.message,
                    public_key: &item.key,
                    signature: &item.signature,
                },
                &Sequential,
            ),
            Self::Zebra => {
                let mut verifier = ed25519_zebra::batch::Verifier::new();
                let mut signed_bytes = namespace.len().encode().to_vec();
                signed_bytes.extend_from_slice(namespace);
                let prefix_length = signed_bytes.len();
                for item in batch {
                    signed_bytes.truncate(prefix_length);
                    signed_bytes.extend_from_slice(&item.message);
                    let key = item.key.encode_fixed::<32>().into();
                    verifier.queue((
                        key,
                        item.signature.encode_fixed::<64>().into(),
                        &signed_bytes,
                    ));
                }
                verifier.verify(coefficient_rng).is_ok()
            }
        }
    }
}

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
    key: signing::VerifyingKey,
    signature: signing::Signature,
    message: M,
}

impl<M: AsRef<[u8]>> SignedMessage<M> {
    pub fn new(key: [u8; 32], signature: Signature, message: M) -> Self {
        Self {
            key: DecodeFixed::decode_fixed(key).expect("decoding does not validate the point"),
            signature: DecodeFixed::decode_fixed(signature.0).expect("any 64 bytes decode"),
            message,
        }
    }

    pub fn is_valid(&self, namespace: &[u8]) -> bool {
        self.key.verify(namespace, self.message.as_ref(), &self.signature)
    }
}

/// Returns the ascending indexes of the `items` whose signature is invalid.
pub(super) fn find_invalid_signatures<const N: usize>(
    namespace: &[u8],
    items: &[SignedMessage<[u8; N]>],
) -> Vec<usize> {
    find_invalid_with_backend(BatchBackend::detect(), namespace, items)
}

fn find_invalid_with_backend<const N: usize>(
    backend: BatchBackend,
    namespace: &[u8],
    items: &[SignedMessage<[u8; N]>],
) -> Vec<usize> {
    let mut coefficient_rng = derive_coefficient_rng(namespace, items);
    let mut is_valid = |range: Range<usize>| match &items[range] {
        [item] => item.is_valid(namespace),
        batch => backend.verify_batch(namespace, batch, &mut coefficient_rng),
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
        transcript.extend_from_slice(&item.signature);
        transcript.extend_from_slice(&item.message);
    }
    ChaCha20Rng::from_seed(blake3::derive_key("rampart/ed25519_batch/v1", &transcript))
}

/// Returns whether `key` encodes a curve point that is not of small order.
///
/// Anyone can sign for a small-order key, in its canonical or non-canonical encodings.
pub fn is_strong_key(key: &[u8; 32]) -> bool {
    CompressedEdwardsY(*key).decompress().is_some_and(|point| !point.is_small_order())
}

#[cfg(test)]
mod tests {
    use super::*;
    use curve25519_dalek::constants::EIGHT_TORSION;
    use std::collections::BTreeSet;

    const NAMESPACE: &[u8] = b"test";

    fn sign_item(index: u8) -> SignedMessage<[u8; 1]> {
        let key = SigningKey::from_seed([index; 32]);
        SignedMessage::new(key.get_public_key(), key.sign(NAMESPACE, &[index]), [index])
    }

    /// Returns a signature with a small-order key and commitment, which is valid if `scalar` is 0.
    fn build_torsion_item(index: usize, scalar: [u8; 32]) -> SignedMessage<[u8; 1]> {
        let [key, commitment] = [index, 7 - index].map(|index| EIGHT_TORSION[index].compress().0);
        let signature = Signature([commitment, scalar].as_flattened().try_into().unwrap());
        SignedMessage::new(key, signature, [0])
    }

    #[test]
    fn both_backends_find_the_same_invalid_signatures() {
        let mut items: Vec<_> = (0..64).map(sign_item).collect();
        items.extend((0..8).map(|index| build_torsion_item(index, [0; 32])));
        let backends = [BatchBackend::Commonware, BatchBackend::Zebra];
        for backend in backends {
            let mut rng = derive_coefficient_rng(NAMESPACE, &items);
            assert!(backend.verify_batch(NAMESPACE, &items, &mut rng), "{backend:?}");
        }
        let mut group_order = (-curve25519_dalek::Scalar::ONE).to_bytes();
        group_order[0] += 1;
        items[3].message = [0xff];
        items[40] = build_torsion_item(1, group_order);
        for backend in backends {
            assert_eq!(find_invalid_with_backend(backend, NAMESPACE, &items), [3, 40]);
        }
    }

    /// Servers with different CPUs use different backends, and must accept the same encodings.
    #[test]
    fn both_backends_agree_with_single_checks_on_non_canonical_points() {
        // Each `y` from `p` to `p + 18` and each small-order point, with both sign bits.
        let unreduced_points = (0xed..=0xff).map(|low_byte| {
            let mut encoding = [0xff; 32];
            encoding[0] = low_byte;
            encoding
        });
        let encodings = unreduced_points.chain(EIGHT_TORSION.map(|point| point.compress().0));
        let encodings = encodings.flat_map(|encoding| {
            [0, 0x80].map(|sign_bit| {
                let mut encoding = encoding;
                encoding[31] = encoding[31] & 0x7f | sign_bit;
                encoding
            })
        });
        let encodings: BTreeSet<_> = encodings.collect();
        let mut valid_count = 0;
        for (key, commitment) in
            encodings.iter().flat_map(|key| encodings.iter().map(move |other| (*key, *other)))
        {
            let signature = Signature([commitment, [0; 32]].as_flattened().try_into().unwrap());
            let items = [SignedMessage::new(key, signature, [0]), sign_item(1)];
            let expected = items[0].is_valid(NAMESPACE);
            valid_count += usize::from(expected);
            for backend in [BatchBackend::Commonware, BatchBackend::Zebra] {
                let mut rng = derive_coefficient_rng(NAMESPACE, &items);
                let actual = backend.verify_batch(NAMESPACE, &items, &mut rng);
                assert_eq!(actual, expected, "{backend:?}: {key:x?} {commitment:x?}");
            }
        }
        assert_eq!(valid_count, 14 * 14, "ZIP-215 has 14 encodings of small-order points");
    }
}
