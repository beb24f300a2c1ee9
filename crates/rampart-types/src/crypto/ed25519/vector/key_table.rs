//! The batch equation for keys that sign again and again.
//!
//! The table has each key `A` and `2^126 A` as decoded points. That saves one of a signature's two
//! square roots, and halves the length of the scalars, which sets the fixed cost of a batch.

use super::field::{Field, MAX_LANE_COUNT};
use super::multiscalar::Terms;
use super::point::AffinePoints;
use super::scalars::COEFFICIENT_BITS;
use super::{COFACTOR_BITS, SignedMessage, compute_scalars, is_small_order_sum, split_signature};
use curve25519_dalek::constants::ED25519_BASEPOINT_COMPRESSED;
use curve25519_dalek::edwards::CompressedEdwardsY;
use rand_chacha::ChaCha20Rng;
use std::collections::HashMap;

const _: () = assert!(COEFFICIENT_BITS.is_multiple_of(COFACTOR_BITS));

pub struct KeyTable<F: Field> {
    field: F,
    /// The index of each key's two elements of `points`. Those of the base point come first.
    indexes: HashMap<[u8; 32], usize>,
    points: Vec<F::PackedPoint>,
}

impl<F: Field> KeyTable<F> {
    /// Returns the table of those `keys` that are curve points.
    pub fn new(field: F, keys: &[[u8; 32]]) -> Self {
        let (mut indexes, mut encodings) = (HashMap::new(), Vec::new());
        for key in [ED25519_BASEPOINT_COMPRESSED.0].iter().chain(keys) {
            let Some(point) = CompressedEdwardsY(*key).decompress() else { continue };
            let multiple =
                (0..COEFFICIENT_BITS / COFACTOR_BITS).fold(point, |it, _| it.mul_by_cofactor());
            indexes.insert(*key, encodings.len());
            encodings.extend([*key, multiple.compress().0]);
        }
        let groups = decode_points(field, &encodings).expect("the library has decoded each point");
        let mut points = vec![field.create_packed_point(); groups.len() * F::LANE_COUNT];
        for (group, points) in groups.iter().zip(points.chunks_mut(F::LANE_COUNT)) {
            group.scatter_lanes(field, points);
        }
        Self { field, indexes, points }
    }

    /// Returns the result of [`super::verify_batch`], or `None` if the table lacks a key of `batch`.
    pub(in super::super) fn verify_batch<const N: usize>(
        &self,
        prefix: &[u8],
        batch: &[SignedMessage<[u8; N]>],
        coefficient_rng: &mut ChaCha20Rng,
    ) -> Option<bool> {
        let mut indexes = Vec::with_capacity(2 * batch.len() + 2);
        for key in batch.iter().map(|item| &item.key).chain([&ED25519_BASEPOINT_COMPRESSED.0]) {
            indexes.extend(self.indexes.get(key).map(|index| [*index, index + 1])?);
        }
        let commitments: Vec<_> = batch.iter().map(|item| split_signature(item)[0]).collect();
        let (Some([coefficients, key_scalars]), Some(commitments)) = (
            compute_scalars(prefix, batch, coefficient_rng),
            decode_points(self.field, &commitments),
        ) else {
            return Some(false);
        };
        let gather_points = |indexes: &[usize]| {
            let indexes = std::array::from_fn(|lane| *indexes.get(lane).unwrap_or(&0));
            AffinePoints::gather_lanes(self.field, &self.points, &indexes)
        };
        let key_points = indexes.chunks(F::LANE_COUNT).map(gather_points).collect();
        let key_scalars = key_scalars.iter().flat_map(split_scalar).collect();
        let term_lists = [(commitments, coefficients), (key_points, key_scalars)]
            .map(|(points, scalars)| Terms { points, scalars, scalar_bits: COEFFICIENT_BITS });
        Some(is_small_order_sum(self.field, &term_lists))
    }
}

/// Returns the remainder and the quotient of `scalar / 2^126`. Both are at most `2^126`, because the
/// group order is below `2^252 + 2^126`.
pub(super) fn split_scalar(scalar: &[u8; 32]) -> [[u8; 32]; 2] {
    let [low, high] = [0, 1].map(|index| u128::from_le_bytes(scalar.as_chunks().0[index]));
    let quotient = high << (128 - COEFFICIENT_BITS) | low >> COEFFICIENT_BITS;
    [low % (1 << COEFFICIENT_BITS), quotient].map(|part| {
        let mut bytes = [0; 32];
        bytes[..16].copy_from_slice(&part.to_le_bytes());
        bytes
    })
}

/// Returns `None` if one of `encodings` is not a curve point. The base point fills the unused lanes.
fn decode_points<F: Field>(field: F, encodings: &[[u8; 32]]) -> Option<Vec<AffinePoints<F>>> {
    let mut points = Vec::with_capacity(2 * encodings.len().div_ceil(2 * F::LANE_COUNT));
    for chunk in encodings.chunks(2 * F::LANE_COUNT) {
        let mut groups = [[ED25519_BASEPOINT_COMPRESSED.0; MAX_LANE_COUNT]; 2];
        for (group, encodings) in groups.iter_mut().zip(chunk.chunks(F::LANE_COUNT)) {
            group[..encodings.len()].copy_from_slice(encodings);
        }
        points.extend(AffinePoints::decode_groups(field, &groups)?);
    }
    Some(points)
}
