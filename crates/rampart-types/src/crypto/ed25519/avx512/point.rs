//! Points of the curve `-x^2 + y^2 = 1 + d x^2 y^2`, one in each vector lane.
//!
//! The addition of Hisil, Wong, Carter and Dawson is complete on this curve, so no input is a special case.

use super::field::{Element, LANE_COUNT, LIMB_COUNT, LaneMask, Product, raise_to_root_exponent};
use std::arch::x86_64::*;

const ZERO: [i64; LIMB_COUNT] = [0; LIMB_COUNT];
const ONE: [i64; LIMB_COUNT] = [1, 0, 0, 0, 0];
/// `(p + 1) / 2`.
const ONE_HALF: [i64; LIMB_COUNT] =
    [0x7fffffffffff7, 0x7ffffffffffff, 0x7ffffffffffff, 0x7ffffffffffff, 0x3ffffffffffff];
/// `d = -121665 / 121666`.
const CURVE_CONSTANT: [i64; LIMB_COUNT] =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
/// `2^((p - 1) / 4)`.
const ROOT_OF_MINUS_ONE: [i64; LIMB_COUNT] =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// The number of vectors that hold the 20 limbs of one point.
const PACKED_VECTOR_COUNT: usize = (4 * LIMB_COUNT).div_ceil(LANE_COUNT);
/// One lane of [`ExtendedPoints`], contiguous in memory.
pub type PackedPoint = [__m512i; PACKED_VECTOR_COUNT];

/// Decoded points as `(y + x) / 2`, `(y - x) / 2` and `d x y`, which saves an addition two products.
#[derive(Clone, Copy)]
pub struct AffinePoints {
    half_sum: Element,
    half_difference: Element,
    scaled_product: Element,
}

/// Points as `(X, Y, Z, T)`, with `x = X / Z`, `y = Y / Z` and `x y = T / Z`.
#[derive(Clone, Copy)]
pub struct ExtendedPoints([Product; 4]);

impl AffinePoints {
    /// Decodes two groups of points, or returns `None` if one is not on the curve. As ZIP-215
    /// requires, `y` may exceed `p`, and the sign bit may be set for `x = 0`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn decode_groups(groups: &[[[u8; 32]; LANE_COUNT]; 2]) -> Option<[Self; 2]> {
        let one = Product::from(Element::from_constant(ONE));
        // `x^2 = (y^2 - 1) / (d y^2 + 1)`.
        let fractions = groups.each_ref().map(|encodings| {
            let y = Element::from_encodings(encodings);
            let square = y.square();
            let scaled_square = square.reduce().multiply(&Element::from_constant(CURVE_CONSTANT));
            (y, square.subtract(one), scaled_square.add(one))
        });
        let bases =
            fractions.map(|(_, numerator, denominator)| numerator.multiply(&denominator).reduce());
        let powers = raise_to_root_exponent(bases);
        let decode_group = |index: usize| {
            let (y, numerator, denominator) = &fractions[index];
            let x =
                select_root(&numerator.multiply(&powers[index]).reduce(), numerator, denominator)?;
            let signs = groups[index].iter().rfold(0, |mask, bytes| mask << 1 | bytes[31] >> 7);
            let negated_x = Product::from(Element::from_constant(ZERO)).subtract(x.into());
            Some(Self::from_coordinates(
                &x.replace_lanes(x.find_odd_lanes() ^ signs, &negated_x),
                y,
            ))
        };
        Some([decode_group(0)?, decode_group(1)?])
    }

    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn from_coordinates(x: &Element, y: &Element) -> Self {
        let one_half = Element::from_constant(ONE_HALF);
        let (half_x, half_y) = (x.multiply(&one_half), y.multiply(&one_half));
        let scaled_product =
            x.multiply(y).reduce().multiply(&Element::from_constant(CURVE_CONSTANT));
        Self {
            half_sum: half_y.add(half_x),
            half_difference: half_y.subtract(half_x),
            scaled_product: scaled_product.reduce(),
        }
    }
}

/// Returns the square root of `numerator / denominator`, which is `candidate` or its product with
/// the root of -1, if every lane has one.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn select_root(candidate: &Element, numerator: &Element, denominator: &Element) -> Option<Element> {
    let product = candidate.square().reduce().multiply(denominator);
    let equal_lanes = product.subtract((*numerator).into()).find_zero_lanes();
    let opposite_lanes = product.add((*numerator).into()).find_zero_lanes();
    let other_root = candidate.multiply(&Element::from_constant(ROOT_OF_MINUS_ONE)).reduce();
    (equal_lanes | opposite_lanes == LaneMask::MAX)
        .then(|| other_root.replace_lanes(equal_lanes, candidate))
}

impl ExtendedPoints {
    /// Returns the neutral element in every lane.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn create_identity() -> Self {
        Self([ZERO, ONE, ONE, ZERO].map(|limbs| Element::from_constant(limbs).into()))
    }

    /// Adds the one point `points[lane]` to every lane, or subtracts it in `negative_lanes`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add_affine(&self, points: &AffinePoints, lane: usize, negative_lanes: LaneMask) -> Self {
        let [x, y, z, t] = self.0;
        let sum = points.half_sum.broadcast_lane(lane);
        let difference = points.half_difference.broadcast_lane(lane);
        let a = y.subtract(x).multiply(&difference.replace_lanes(negative_lanes, &sum));
        let b = y.add(x).multiply(&sum.replace_lanes(negative_lanes, &difference));
        let c = t.reduce().multiply(&points.scaled_product.broadcast_lane(lane));
        let (f, g) = (z.subtract(c), z.add(c));
        Self::complete_addition(
            a,
            b,
            f.replace_lanes(negative_lanes, &g),
            g.replace_lanes(negative_lanes, &f),
        )
    }

    /// Returns `self + other`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(&self, other: &Self) -> Self {
        let ([x, y, z, t], [other_x, other_y, other_z, other_t]) = (self.0, other.0);
        let a = y.subtract(x).multiply(&other_y.subtract(other_x));
        let b = y.add(x).multiply(&other_y.add(other_x));
        let scaled_t = t.add(t).multiply(&Element::from_constant(CURVE_CONSTANT)).reduce();
        let c = scaled_t.multiply(&other_t.reduce());
        let d = z.add(z).multiply(&other_z.reduce());
        Self::complete_addition(a, b, d.subtract(c), d.add(c))
    }

    /// The arguments have the names of the formula `add-2008-hwcd-3`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn complete_addition(a: Product, b: Product, f: Element, g: Element) -> Self {
        let (e, h) = (b.subtract(a), b.add(a));
        Self([e.multiply(&f), g.multiply(&h), f.multiply(&g), e.multiply(&h)])
    }

    /// Returns `self * 2^bit_count`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn shift_left(mut self, bit_count: usize) -> Self {
        // The names are those of the formula `dbl-2008-hwcd`, with every sign inverted.
        for _ in 0..bit_count {
            let [x, y, z, _] = self.0;
            let (a, b, z_square) = (x.reduce().square(), y.reduce().square(), z.reduce().square());
            let (g, h) = (a.subtract(b), a.add(b));
            let e = Product::from(h).subtract(x.add(y).square());
            let f = Product::from(z_square.add(z_square)).add(g.into());
            self = Self([e.multiply(&f), g.multiply(&h), f.multiply(&g), e.multiply(&h)]);
        }
        self
    }

    /// Returns the point of `lane` in every lane.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn broadcast_lane(&self, lane: usize) -> Self {
        Self(self.0.map(|coordinate| coordinate.reduce().broadcast_lane(lane).into()))
    }

    /// Returns whether every lane holds the neutral element. `Z = 0` is no point at all.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn is_identity(&self) -> bool {
        let [x, y, z, _] = self.0;
        x.reduce().find_zero_lanes()
            & y.subtract(z).find_zero_lanes()
            & !z.reduce().find_zero_lanes()
            == LaneMask::MAX
    }

    /// Puts `points[indexes[lane]]` into each lane.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn gather_lanes(points: &[PackedPoint], indexes: &[usize; LANE_COUNT]) -> Self {
        let mut blocks = [[_mm512_setzero_si512(); LANE_COUNT]; PACKED_VECTOR_COUNT];
        for (vector_index, block) in blocks.iter_mut().enumerate() {
            for lane in 0..LANE_COUNT {
                block[lane] = points[indexes[lane]][vector_index];
            }
            *block = transpose_block(*block);
        }
        let (limbs, _) = blocks.as_flattened().as_chunks();
        Self([Product(limbs[0]), Product(limbs[1]), Product(limbs[2]), Product(limbs[3])])
    }

    /// Writes each lane to `points[indexes[lane]]`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn scatter_lanes(&self, points: &mut [PackedPoint], indexes: &[usize; LANE_COUNT]) {
        let mut blocks = [[_mm512_setzero_si512(); LANE_COUNT]; PACKED_VECTOR_COUNT];
        for (limbs, coordinate) in
            blocks.as_flattened_mut().as_chunks_mut().0.iter_mut().zip(&self.0)
        {
            *limbs = coordinate.0;
        }
        for (vector_index, block) in blocks.into_iter().enumerate() {
            let block = transpose_block(block);
            for lane in 0..LANE_COUNT {
                points[indexes[lane]][vector_index] = block[lane];
            }
        }
    }
}

/// Transposes an 8 by 8 matrix of 64-bit words. The gather and scatter instructions are slower.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn transpose_block(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    let (even_words, odd_words) = (
        _mm512_setr_epi64(0, 2, 4, 6, 8, 10, 12, 14),
        _mm512_setr_epi64(1, 3, 5, 7, 9, 11, 13, 15),
    );
    // Each pass rotates the six bits of a word's (row, column) index by one.
    for _ in 0..3 {
        let previous = rows;
        for index in 0..LANE_COUNT / 2 {
            let (first, second) = (previous[2 * index], previous[2 * index + 1]);
            rows[index] = _mm512_permutex2var_epi64(first, even_words, second);
            rows[index + LANE_COUNT / 2] = _mm512_permutex2var_epi64(first, odd_words, second);
        }
    }
    rows
}
