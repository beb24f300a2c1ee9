//! Compares each field backend with big integers and with `curve25519-dalek`.

use super::{field::*, *};
use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use num_bigint::{BigInt, BigUint};
use rand::SeedableRng;

/// The representation of a backend's factors.
trait LimbLayout: Field {
    const LIMB_WIDTHS: &[usize];
    const HAS_SIGNED_LIMBS: bool;
    fn get_max_limb(width: usize) -> i64;
    fn create_element(self, limbs: &[i64]) -> Self::Element;
}

impl LimbLayout for Avx512 {
    const LIMB_WIDTHS: &[usize] = &[51; 5];
    const HAS_SIGNED_LIMBS: bool = false;

    fn get_max_limb(width: usize) -> i64 {
        (2 << width) - 1
    }

    fn create_element(self, limbs: &[i64]) -> Self::Element {
        self.load_constant(limbs.try_into().unwrap())
    }
}

impl LimbLayout for Avx2 {
    const LIMB_WIDTHS: &[usize] = [[43, 42]; 3].as_flattened();
    const HAS_SIGNED_LIMBS: bool = true;

    fn get_max_limb(width: usize) -> i64 {
        (1 << width) + (1 << 12)
    }

    fn create_element(self, limbs: &[i64]) -> Self::Element {
        self.load_limbs(limbs.try_into().unwrap())
    }
}

/// Defines each generic test for each backend. It is ignored if the build host lacks the instructions.
macro_rules! define_backend_tests {
    ($($name:ident),*) => {$(
        mod $name {
            use super::*;

            #[test]
            #[cfg_attr(not(host_has_ifma), ignore = "needs a CPU with AVX-512 IFMA")]
            fn with_avx512_ifma() {
                $name(Avx512::detect().unwrap(), &mut ChaCha20Rng::seed_from_u64(1));
            }

            #[test]
            #[cfg_attr(not(host_has_avx2), ignore = "needs a CPU with AVX2 and FMA")]
            fn with_avx2() {
                $name(Avx2::detect().unwrap(), &mut ChaCha20Rng::seed_from_u64(1));
            }
        }
    )*};
}

define_backend_tests!(
    the_largest_limbs_do_not_overflow,
    zero_and_parity_are_those_of_the_value_below_the_modulus,
    exactly_the_points_of_the_curve_decode_in_every_lane,
    every_window_width_gives_the_exact_sum
);

fn draw_scalar(rng: &mut ChaCha20Rng) -> Scalar {
    Scalar::from_bytes_mod_order(rng.random())
}

fn get_modulus() -> BigUint {
    (BigUint::from(1u8) << 255) - 19u8
}

fn assert_value<F: Field>(field: F, actual: &F::Element, expected: BigUint) {
    let expected = expected % get_modulus();
    let mut encoding = expected.to_bytes_le();
    encoding.resize(32, 0);
    let element = field.load_encodings(&[encoding.try_into().unwrap(); _]);
    assert_eq!(actual.to_summand().subtract(&element.to_summand()).find_zero_lanes(), F::ALL_LANES);
    assert_eq!(actual.find_zero_lanes(), F::ALL_LANES * u8::from(expected == BigUint::ZERO));
    assert_eq!(actual.find_odd_lanes(), F::ALL_LANES * u8::from(expected.bit(0)));
}

/// Returns a factor with limbs at or near their bounds, and its value.
fn draw_factor<F: LimbLayout>(field: F, rng: &mut ChaCha20Rng) -> (F::Element, BigUint) {
    let common_kind = rng.random_bool(0.5).then(|| rng.random_range(0..6));
    let negative_share =
        if F::HAS_SIGNED_LIMBS { [0.0, 0.5, 1.0][rng.random_range(0..3)] } else { 0.0 };
    let draw_limb = |width: &usize| {
        let max_limb = F::get_max_limb(*width);
        let large_limb = max_limb - rng.random_range(0..1 << (width / 2));
        let limbs = [0, 1, (1 << width) - 1, max_limb, large_limb, rng.random_range(0..max_limb)];
        let limb = limbs[common_kind.unwrap_or_else(|| rng.random_range(0..6))];
        if rng.random_bool(negative_share) { -limb } else { limb }
    };
    let limbs: Vec<i64> = F::LIMB_WIDTHS.iter().map(draw_limb).collect();
    let terms = limbs.iter().zip(F::LIMB_WIDTHS);
    let value = terms.rfold(BigInt::ZERO, |sum, (limb, width)| (sum << width) + limb);
    (
        field.create_element(&limbs),
        (value + BigInt::from(get_modulus() * 2u8)).to_biguint().unwrap(),
    )
}

fn the_largest_limbs_do_not_overflow<F: LimbLayout>(field: F, rng: &mut ChaCha20Rng) {
    for _ in 0..10_000 {
        let [(left, left_value), (right, right_value)] = [(); 2].map(|()| draw_factor(field, rng));
        let (product, square) = (left.multiply(&right), left.square());
        let product_value = &left_value * right_value;
        let square_value = left_value.pow(2) % get_modulus();
        let difference_value = &product_value + get_modulus() - &square_value;
        let (sum, difference) = (product.add(&square), product.subtract(&square));
        assert_value(field, &left, left_value);
        assert_value(field, &difference.square().to_factor(), difference_value.pow(2));
        let expected = difference_value * (&product_value + &square_value);
        assert_value(field, &difference.multiply(&sum).to_factor(), expected);
        assert_value(field, &product.to_factor(), product_value);
        assert_value(field, &square.to_factor(), square_value);
    }
}

fn zero_and_parity_are_those_of_the_value_below_the_modulus<F: LimbLayout>(
    field: F,
    _: &mut ChaCha20Rng,
) {
    for multiple in if F::HAS_SIGNED_LIMBS { -2 } else { 0 }..=2 {
        for offset in if F::HAS_SIGNED_LIMBS { -36 } else { -18 * multiple }..=36 {
            let mut limbs: Vec<i64> =
                F::LIMB_WIDTHS.iter().map(|width| ((1 << width) - 1) * multiple).collect();
            limbs[0] += offset - 18 * multiple;
            let expected = get_modulus() + (offset + 36) as u64 - 36u8;
            assert_value(field, &field.create_element(&limbs), expected);
        }
    }
}

fn exactly_the_points_of_the_curve_decode_in_every_lane<F: Field>(field: F, rng: &mut ChaCha20Rng) {
    for index in 0..2048 {
        let mut encoding: [u8; 32] = [[0; 32], [0xff; 32], rng.random(), rng.random()][index % 4];
        encoding[0] = (index / 4) as u8;
        encoding[31] ^= u8::from(index >= 1024) << 7;
        let mut groups = [[ED25519_BASEPOINT_COMPRESSED.0; MAX_LANE_COUNT]; 2];
        groups[rng.random_range(0..2)][rng.random_range(0..F::LANE_COUNT)] = encoding;
        let expected = CompressedEdwardsY(encoding).decompress().is_some();
        assert_eq!(
            AffinePoints::decode_groups(field, &groups).is_some(),
            expected,
            "{encoding:x?}"
        );
    }
}

/// The points have small-order components, and the sum is not multiplied by the cofactor.
fn every_window_width_gives_the_exact_sum(field: impl Field, rng: &mut ChaCha20Rng) {
    for (window_bits, term_count) in
        (3..=8).flat_map(|bits| [1, 8, 9, 70].map(|count| (bits, count)))
    {
        let coefficients = [u128::MAX, 0, 1]
            .into_iter()
            .chain(ChaCha20Rng::seed_from_u64(rng.random()).random_iter());
        let mut scalars: [Vec<_>; 2] = [
            coefficients.take(term_count).map(|it| Scalar::from(it >> 2)).collect(),
            [-Scalar::ONE, Scalar::ZERO]
                .into_iter()
                .chain((2..term_count).map(|_| draw_scalar(rng)))
                .collect(),
        ];
        let mut points = scalars.each_ref().map(|list| {
            let draw_point =
                |it| ED25519_BASEPOINT_POINT * draw_scalar(rng) + EIGHT_TORSION[it % 8];
            (0..list.len()).map(draw_point).collect::<Vec<_>>()
        });
        let terms = points.iter().flatten().zip(scalars.iter().flatten());
        let sum: EdwardsPoint = terms.map(|(point, scalar)| point * scalar).sum();
        scalars[1].push(Scalar::ONE);
        for error in EIGHT_TORSION.into_iter().chain([ED25519_BASEPOINT_POINT]) {
            points[1].push(error - sum);
            let encodings =
                points.each_ref().map(|list| list.iter().map(|it| it.compress().0).collect());
            let scalars =
                scalars.each_ref().map(|list| list.iter().map(Scalar::to_bytes).collect());
            let actual =
                sum_terms(field, &decode_terms(field, &encodings, scalars).unwrap(), window_bits);
            assert_eq!(actual.is_identity(), error == EdwardsPoint::default());
            points[1].pop();
        }
    }
}

#[test]
fn the_scalars_equal_those_of_modular_arithmetic() {
    let (mut rng, mut scalars) = (ChaCha20Rng::seed_from_u64(1), BatchScalars::new(0));
    let mut inputs = vec![(-Scalar::ONE, [0xff; 64], u128::MAX); 1000];
    inputs.extend((0..1000).map(|_| (draw_scalar(&mut rng), rng.random(), rng.random())));
    let (mut expected, mut base_scalar) = ([Vec::new(), Vec::new()], Scalar::ZERO);
    for (response, challenge, random_bits) in inputs {
        scalars.add_signature(response.as_bytes(), &challenge, random_bits).unwrap();
        let coefficient = Scalar::from(random_bits >> 2);
        expected[0].push(coefficient.to_bytes());
        expected[1].push((coefficient * Scalar::from_bytes_mod_order_wide(&challenge)).to_bytes());
        base_scalar -= coefficient * response;
    }
    expected[1].push(base_scalar.to_bytes());
    assert_eq!(scalars.into_lists(), expected);
}

#[test]
fn the_halves_of_a_scalar_sum_to_it_and_fit_their_windows() {
    let mut rng = ChaCha20Rng::seed_from_u64(1);
    let limit = BigUint::from(1u8) << COEFFICIENT_BITS;
    for scalar in [Scalar::ZERO, -Scalar::ONE, draw_scalar(&mut rng), draw_scalar(&mut rng)] {
        let [low, high] =
            key_table::split_scalar(scalar.as_bytes()).map(|it| BigUint::from_bytes_le(&it));
        assert!(low < limit && high <= limit);
        assert_eq!(low + high * &limit, BigUint::from_bytes_le(scalar.as_bytes()));
    }
}
