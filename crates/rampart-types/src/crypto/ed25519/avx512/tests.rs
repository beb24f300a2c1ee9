//! Compares the arithmetic with `curve25519-dalek`. The vector tests need a CPU with AVX-512 IFMA.

use super::{field::*, *};
use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::{EdwardsPoint, Scalar, edwards::CompressedEdwardsY};
use rand::SeedableRng;

/// Runs `test`, and fails if the CPU lacks the target features of this module.
#[allow(unsafe_code)]
fn run_vector_test(test: unsafe fn(&mut ChaCha20Rng)) {
    assert!(Avx512Verifier::detect().is_some(), "the CPU lacks AVX-512 IFMA");
    // SAFETY: `test` is unsafe only because of its target features.
    unsafe { test(&mut ChaCha20Rng::seed_from_u64(1)) }
}

fn draw_scalar(rng: &mut ChaCha20Rng) -> Scalar {
    Scalar::from_bytes_mod_order(rng.random())
}

#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs a CPU with AVX-512 IFMA")]
fn the_largest_limbs_do_not_overflow() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn test(rng: &mut ChaCha20Rng) {
        const MAX_LIMB: i64 = (1 << 52) - 1;
        // The first has the largest high halves with itself, and the largest low halves with the second.
        let mut limb_lists = vec![[MAX_LIMB; 5], [1; 5], [0; 5]];
        limb_lists
            .extend((0..40).map(|_| [(); 5].map(|()| MAX_LIMB - rng.random_range(0..1 << 26))));
        let elements: Vec<_> =
            limb_lists.into_iter().map(|it| Element::from_constant(it)).collect();
        let zero = Product::from(elements[2]);
        for (left, right) in
            elements.iter().flat_map(|it| elements.iter().map(move |other| (it, other)))
        {
            // Negation gives the factors other limbs, and leaves the product unchanged.
            let expected = zero.subtract((*left).into()).multiply(&zero.subtract((*right).into()));
            let negation = zero.subtract(left.multiply(right));
            assert_eq!(expected.add(negation.into()).find_zero_lanes(), LaneMask::MAX);
            assert_eq!(
                left.square().subtract(left.multiply(left)).find_zero_lanes(),
                LaneMask::MAX
            );
        }
    }
    run_vector_test(test);
}

#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs a CPU with AVX-512 IFMA")]
fn zero_and_parity_are_those_of_the_value_below_the_modulus() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn test(_: &mut ChaCha20Rng) {
        const FULL_LIMB: i64 = (1 << 51) - 1;
        for multiple in 0..=2 {
            for offset in 0..=36 {
                let mut limbs = [FULL_LIMB * multiple; 5];
                limbs[0] += offset - 18 * multiple;
                let element = Element::from_constant(limbs);
                assert_eq!(element.find_zero_lanes() != 0, offset == 0);
                assert_eq!(element.find_odd_lanes() != 0, offset % 2 == 1);
            }
        }
        let largest =
            Element::from_constant([FULL_LIMB - 19, FULL_LIMB, FULL_LIMB, FULL_LIMB, FULL_LIMB]);
        assert_eq!([largest.find_zero_lanes(), largest.find_odd_lanes()], [0, 0]);
    }
    run_vector_test(test);
}

#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs a CPU with AVX-512 IFMA")]
fn exactly_the_points_of_the_curve_decode_in_every_lane() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn test(rng: &mut ChaCha20Rng) {
        for index in 0..2048 {
            let mut encoding: [u8; 32] =
                [[0; 32], [0xff; 32], rng.random(), rng.random()][index % 4];
            encoding[0] = (index / 4) as u8;
            encoding[31] ^= u8::from(index >= 1024) << 7;
            let mut groups = [[ED25519_BASEPOINT_COMPRESSED.0; LANE_COUNT]; 2];
            groups.as_flattened_mut()[rng.random_range(0..2 * LANE_COUNT)] = encoding;
            let expected = CompressedEdwardsY(encoding).decompress().is_some();
            assert_eq!(AffinePoints::decode_groups(&groups).is_some(), expected, "{encoding:x?}");
        }
    }
    run_vector_test(test);
}

/// The points have small-order components, and the sum is not multiplied by the cofactor.
#[test]
#[cfg_attr(not(host_has_ifma), ignore = "needs a CPU with AVX-512 IFMA")]
fn every_window_width_gives_the_exact_sum() {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn test(rng: &mut ChaCha20Rng) {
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
                let actual = sum_terms(&decode_terms(&encodings, scalars).unwrap(), window_bits);
                assert_eq!(actual.is_identity(), error == EdwardsPoint::default());
                points[1].pop();
            }
        }
    }
    run_vector_test(test);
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
