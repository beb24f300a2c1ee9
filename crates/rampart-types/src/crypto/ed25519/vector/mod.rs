//! The batch equation of ZIP-215 over a vector [`Field`]. See `journal/signature-verification.md`.
//!
//! With a random coefficient `z` for each signature `(R, s)` of key `A` and challenge `h`, it checks
//! `8 (sum(z R) + sum(z h A) - sum(z s) B) = 0`. All inputs are public, so no code is constant-time.

// Indexed loops of a constant length unroll reliably. A closure in an iterator adapter may not inline.
#![allow(clippy::needless_range_loop)]

mod avx2;
mod avx512;
mod field;
mod key_table;
mod multiscalar;
mod point;
mod scalars;
#[cfg(test)]
mod tests;

pub use {avx2::Avx2, avx512::Avx512, field::Field, key_table::KeyTable};

use super::SignedMessage;
use commonware_cryptography::{Hasher, Sha512};
use commonware_parallel::Sequential;
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use multiscalar::{Terms, select_window_bits, sum_terms};
use point::AffinePoints;
use rand::RngExt;
use rand_chacha::ChaCha20Rng;
use scalars::{BatchScalars, COEFFICIENT_BITS, SCALAR_BITS};

const COFACTOR_BITS: usize = 3;

/// Returns whether every item of `batch` has a valid signature of `prefix` and its message.
pub(super) fn verify_batch<const N: usize>(
    field: impl Field,
    prefix: &[u8],
    batch: &[SignedMessage<[u8; N]>],
    coefficient_rng: &mut ChaCha20Rng,
) -> bool {
    let Some(scalars) = compute_scalars(prefix, batch, coefficient_rng) else { return false };
    let commitments = batch.iter().map(|item| split_signature(item)[0]).collect();
    let keys = batch.iter().map(|item| item.key).chain([ED25519_BASEPOINT_COMPRESSED.0]);
    check_equation(field, [commitments, keys.collect()], scalars)
}

/// Returns `R` and `s`.
fn split_signature<M>(item: &SignedMessage<M>) -> &[[u8; 32]] {
    item.signature.0.as_chunks().0
}

/// Returns the scalars of the commitments, and those of the keys and the base point. Returns `None`
/// if a signature's `s` is not below the group order.
fn compute_scalars<const N: usize>(
    prefix: &[u8],
    batch: &[SignedMessage<[u8; N]>],
    coefficient_rng: &mut ChaCha20Rng,
) -> Option<[Vec<[u8; 32]>; 2]> {
    let mut inputs = Vec::with_capacity(batch.len() * (64 + prefix.len() + N));
    for item in batch {
        for part in [&split_signature(item)[0][..], &item.key, prefix, &item.message] {
            inputs.extend_from_slice(part);
        }
    }
    let inputs: Vec<_> = inputs.chunks(64 + prefix.len() + N).collect();
    let mut scalars = BatchScalars::new(batch.len());
    for (item, challenge) in batch.iter().zip(Sha512::hash_many(&inputs, &Sequential)) {
        scalars.add_signature(&split_signature(item)[1], &challenge.0, coefficient_rng.random())?;
    }
    Some(scalars.into_lists())
}

/// Returns whether all `encodings` are points, and their sum with the weights `scalars` has small order.
fn check_equation(
    field: impl Field,
    encodings: [Vec<[u8; 32]>; 2],
    scalars: [Vec<[u8; 32]>; 2],
) -> bool {
    decode_terms(field, &encodings, scalars).is_some_and(|it| is_small_order_sum(field, &it))
}

fn is_small_order_sum<F: Field>(field: F, term_lists: &[Terms<F>; 2]) -> bool {
    sum_terms(field, term_lists, select_window_bits(term_lists))
        .shift_left(COFACTOR_BITS)
        .is_identity()
}

/// Decodes the commitments and the keys. The base point fills the unused lanes.
fn decode_terms<F: Field>(
    field: F,
    encodings: &[Vec<[u8; 32]>; 2],
    scalars: [Vec<[u8; 32]>; 2],
) -> Option<[Terms<F>; 2]> {
    let group_count = encodings[0].len().max(encodings[1].len()).div_ceil(F::LANE_COUNT);
    let create_terms = |scalars, scalar_bits| Terms {
        points: Vec::with_capacity(group_count),
        scalars,
        scalar_bits,
    };
    let [commitment_scalars, key_scalars] = scalars;
    let mut term_lists = [
        create_terms(commitment_scalars, COEFFICIENT_BITS),
        create_terms(key_scalars, SCALAR_BITS),
    ];
    for start in (0..group_count).map(|group| group * F::LANE_COUNT) {
        let groups = encodings.each_ref().map(|list| {
            std::array::from_fn(|lane| {
                *list.get(start + lane).unwrap_or(&ED25519_BASEPOINT_COMPRESSED.0)
            })
        });
        for (terms, points) in
            term_lists.iter_mut().zip(AffinePoints::decode_groups(field, &groups)?)
        {
            terms.points.push(points);
        }
    }
    Some(term_lists)
}
