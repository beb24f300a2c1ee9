//! Lagrange interpolation of the coin polynomial at 0.

use crate::ServerIndex;
use blst::{MultiPoint, min_sig::Signature};
use commonware_codec::EncodeFixed;
use commonware_cryptography::bls12381::primitives::group::Scalar;
use commonware_math::algebra::{Additive, Field, Ring};

const SCALAR_BITS: usize = 255;
/// Factors are at most `MAX_SERVER_COUNT = 2^10`, so this many fit in a `u128`.
const FACTORS_PER_PRODUCT: usize = 12;
const _: () =
    assert!((crate::MAX_SERVER_COUNT as u128).checked_pow(FACTORS_PER_PRODUCT as u32).is_some());

/// Returns the point at which the coin polynomial gives the share of `server`.
pub(super) fn get_evaluation_point(server: ServerIndex) -> u64 {
    u64::from(server.0) + 1
}

/// Combines the `signatures` of distinct `servers` with one multi-scalar multiplication.
pub(super) fn interpolate_signature(
    servers: &[ServerIndex],
    signatures: &[Signature],
) -> Signature {
    let mut little_endian_scalars = Vec::with_capacity(32 * servers.len());
    for coefficient in compute_coefficients(servers) {
        little_endian_scalars.extend(coefficient.encode_fixed::<32>().into_iter().rev());
    }
    signatures.mult(&little_endian_scalars, SCALAR_BITS).to_signature()
}

/// Returns the share of `server` on the polynomial through the `shares` of distinct other servers.
pub(super) fn interpolate_share(server: ServerIndex, shares: &[(ServerIndex, Scalar)]) -> Scalar {
    let get_point = |server| Scalar::from_u64(get_evaluation_point(server));
    shares.iter().fold(Scalar::zero(), |sum, (holder, share)| {
        let (mut numerator, mut denominator) = (share.clone(), Scalar::one());
        for (other, _) in shares.iter().filter(|(other, _)| other != holder) {
            numerator *= &(get_point(server) - &get_point(*other));
            denominator *= &(get_point(*holder) - &get_point(*other));
        }
        sum + &(numerator * &denominator.inv())
    })
}

/// Returns `prod(x_j) / (x_i * prod(x_j - x_i for j != i))` for each `i`, with one inversion.
fn compute_coefficients(servers: &[ServerIndex]) -> Vec<Scalar> {
    let points: Vec<_> = servers.iter().copied().map(get_evaluation_point).collect();
    let denominators =
        points.iter().map(|&point| {
            let magnitude = multiply_factors(&points, |other| {
                if other == point { point } else { other.abs_diff(point) }
            });
            let negative_factor_count = points.iter().filter(|other| **other < point).count();
            if negative_factor_count % 2 == 1 { -magnitude } else { magnitude }
        });
    let denominators: Vec<_> = denominators.collect();

    let mut prefix_product = Scalar::one();
    let mut coefficients = Vec::with_capacity(points.len());
    for denominator in &denominators {
        coefficients.push(prefix_product.clone());
        prefix_product *= denominator;
    }
    let mut quotient = multiply_factors(&points, |point| point) * &prefix_product.inv();
    for (coefficient, denominator) in coefficients.iter_mut().zip(&denominators).rev() {
        *coefficient *= &quotient;
        quotient *= denominator;
    }
    coefficients
}

/// Multiplies the small factors as machine integers, which saves 11 of 12 field multiplications.
fn multiply_factors(points: &[u64], get_factor: impl Fn(u64) -> u64) -> Scalar {
    points.chunks(FACTORS_PER_PRODUCT).fold(Scalar::one(), |total, chunk| {
        let product: u128 = chunk.iter().map(|point| u128::from(get_factor(*point))).product();
        total * &Scalar::from_limbs([product as u64, (product >> 64) as u64, 0, 0])
    })
}
