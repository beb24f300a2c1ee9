//! Selects the code that verifies batches. All backends follow ZIP-215, so the choice affects only speed.

use super::SignedMessage;
#[cfg(target_arch = "x86_64")]
use super::vector::{self, Avx2, Avx512, Field, KeyTable};
#[cfg(target_arch = "x86_64")]
use commonware_codec::Encode;
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing;
use commonware_parallel::Sequential;
use rand_chacha::ChaCha20Rng;
use serde::{Deserialize, Serialize};
use std::fmt;

/// `ed25519-zebra` is faster for smaller batches, because it spreads one doubling over four lanes.
#[cfg(target_arch = "x86_64")]
const MIN_AVX2_BATCH_SIZE: usize = 9;
/// The same limit with [`KnownKeys`].
#[cfg(target_arch = "x86_64")]
const MIN_AVX2_TABLE_BATCH_SIZE: usize = 4;

/// The name of a [`SignatureBackend`], which this CPU may not support.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BackendName {
    Avx512Ifma,
    Avx2,
    /// The library `commonware-cryptography`, which runs on every CPU and selects its own instructions.
    Portable,
}

impl BackendName {
    /// Returns the backends that this CPU supports, the fastest first.
    pub fn list_supported() -> impl Iterator<Item = (Self, SignatureBackend)> {
        let names = [Self::Avx512Ifma, Self::Avx2, Self::Portable];
        names.into_iter().filter_map(|name| Some((name, SignatureBackend::new(name).ok()?)))
    }
}

impl fmt::Display for BackendName {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

/// A backend whose instructions this CPU lacks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("this CPU does not support \"{0}\"; expected {names}", names = format_supported_names())]
pub struct UnsupportedBackend(pub BackendName);

fn format_supported_names() -> String {
    let names = BackendName::list_supported().map(|(name, _)| format!("\"{name}\""));
    names.collect::<Vec<_>>().join(" or ")
}

/// A verifier of Ed25519 batches that this CPU supports. The default is the fastest.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SignatureBackend(Implementation);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Implementation {
    #[cfg(target_arch = "x86_64")]
    Avx512(Avx512),
    #[cfg(target_arch = "x86_64")]
    Avx2(Avx2),
    Commonware,
}

impl Default for SignatureBackend {
    fn default() -> Self {
        BackendName::list_supported().next().expect("every CPU supports the portable backend").1
    }
}

impl SignatureBackend {
    /// Returns the backend `name` if this CPU has its instructions.
    pub fn new(name: BackendName) -> Result<Self, UnsupportedBackend> {
        let implementation = match name {
            #[cfg(target_arch = "x86_64")]
            BackendName::Avx512Ifma => Avx512::detect().map(Implementation::Avx512),
            #[cfg(target_arch = "x86_64")]
            BackendName::Avx2 => Avx2::detect().map(Implementation::Avx2),
            #[cfg(not(target_arch = "x86_64"))]
            BackendName::Avx512Ifma | BackendName::Avx2 => None,
            BackendName::Portable => Some(Implementation::Commonware),
        };
        implementation.map(Self).ok_or(UnsupportedBackend(name))
    }

    /// Returns the size below which a group is faster to verify one by one.
    pub(super) fn get_min_batch_size(self) -> usize {
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx512(_) => 6,
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx2(_) => 2,
            Implementation::Commonware => 8,
        }
    }

    /// Returns whether all signatures of `batch` are valid.
    pub(super) fn verify_batch<const N: usize>(
        self,
        namespace: &[u8],
        batch: &[SignedMessage<[u8; N]>],
        coefficient_rng: &mut ChaCha20Rng,
    ) -> bool {
        #[cfg(target_arch = "x86_64")]
        let prefix = build_prefix(namespace);
        match self.0 {
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx512(field) => {
                vector::verify_batch(field, &prefix, batch, coefficient_rng)
            }
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx2(field) if batch.len() >= MIN_AVX2_BATCH_SIZE => {
                vector::verify_batch(field, &prefix, batch, coefficient_rng)
            }
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx2(_) => {
                let mut verifier = ed25519_zebra::batch::Verifier::new();
                for item in batch {
                    let signed_bytes = [&prefix[..], &item.message].concat();
                    verifier.queue((item.key.into(), item.signature.0.into(), &signed_bytes));
                }
                verifier.verify(coefficient_rng).is_ok()
            }
            Implementation::Commonware => signing::VerifyingKey::verify_batch(
                coefficient_rng,
                &batch.iter().map(|item| (item.decode_fields(), &item.message)).collect::<Vec<_>>(),
                |_, ((public_key, signature), message)| BatchEntry {
                    namespace,
                    message: *message,
                    public_key,
                    signature,
                },
                &Sequential,
            ),
        }
    }
}

#[cfg(target_arch = "x86_64")]
fn build_prefix(namespace: &[u8]) -> Vec<u8> {
    [&namespace.len().encode(), namespace].concat()
}

/// What a backend precomputes for keys that sign many small batches. It affects only speed.
pub(in crate::crypto) enum KnownKeys {
    None,
    #[cfg(target_arch = "x86_64")]
    Avx512(KeyTable<Avx512>),
    #[cfg(target_arch = "x86_64")]
    Avx2(KeyTable<Avx2>),
}

#[cfg_attr(not(target_arch = "x86_64"), allow(unused_variables))]
impl KnownKeys {
    /// Takes about 25 µs for each of `keys`.
    pub fn new(backend: SignatureBackend, keys: &[[u8; 32]]) -> Self {
        match backend.0 {
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx512(field) => Self::Avx512(KeyTable::new(field, keys)),
            #[cfg(target_arch = "x86_64")]
            Implementation::Avx2(field) => Self::Avx2(KeyTable::new(field, keys)),
            Implementation::Commonware => Self::None,
        }
    }

    /// Returns the result of [`SignatureBackend::verify_batch`], unless a key is unknown or that is faster.
    pub(super) fn verify_batch<const N: usize>(
        &self,
        namespace: &[u8],
        batch: &[SignedMessage<[u8; N]>],
        rng: &mut ChaCha20Rng,
    ) -> Option<bool> {
        match self {
            Self::None => None,
            #[cfg(target_arch = "x86_64")]
            Self::Avx512(table) => table.verify_batch(&build_prefix(namespace), batch, rng),
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(_) if batch.len() < MIN_AVX2_TABLE_BATCH_SIZE => None,
            #[cfg(target_arch = "x86_64")]
            Self::Avx2(table) => table.verify_batch(&build_prefix(namespace), batch, rng),
        }
    }
}
