//! The field backend for AVX-512 IFMA: eight lanes, and five limbs in radix `2^51`.
//!
//! The multiplier reads only 52 bits of a limb, so each sum ends with the carries, and products need none.

// SAFETY of every block: it is unsafe only because it needs AVX-512. Each function takes an
// `Avx512`, which only `detect` creates, or vectors that derive from one.
#![allow(unsafe_code)]

use super::field::{Constant, Factor, Field, LaneMask, Summand};
use std::arch::x86_64::*;

const LANE_COUNT: usize = 8;
const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;
/// The number of vectors that hold the 20 limbs of one point.
const PACKED_VECTOR_COUNT: usize = (4 * LIMB_COUNT).div_ceil(LANE_COUNT);

type Limbs = [__m512i; LIMB_COUNT];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Avx512(());

/// Its limbs are below `2^52`.
#[derive(Clone, Copy)]
pub struct Element(Limbs);

/// Its limbs are at most `267 * 2^52`, the bound of [`fold_columns`].
#[derive(Clone, Copy)]
pub struct Product(Limbs);

impl Field for Avx512 {
    const LANE_COUNT: usize = LANE_COUNT;
    type Element = Element;
    type Product = Product;
    type PackedPoint = [__m512i; PACKED_VECTOR_COUNT];

    fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx512ifma") && is_x86_feature_detected!("avx512dq"))
            .then_some(Self(()))
    }

    #[inline(always)]
    fn run_vectorized<T>(self, operation: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx512ifma,avx512dq")]
        fn run_operation<T>(operation: impl FnOnce() -> T) -> T {
            operation()
        }
        unsafe { run_operation(operation) }
    }

    #[inline(always)]
    fn load_constant(self, limbs: Constant) -> Element {
        unsafe {
            let mut result = [_mm512_setzero_si512(); LIMB_COUNT];
            for index in 0..LIMB_COUNT {
                result[index] = _mm512_set1_epi64(limbs[index]);
            }
            Element(result)
        }
    }

    #[inline(always)]
    fn load_encodings(self, encodings: &[[u8; 32]; LANE_COUNT]) -> Element {
        let mut result = self.load_constant([0; LIMB_COUNT]);
        for index in 0..LIMB_COUNT {
            let bit_offset = index * LIMB_BITS as usize;
            let byte_offset = (bit_offset / 8).min(24);
            let read_limb = |lane: usize| {
                let word = u64::from_le_bytes(encodings[lane][byte_offset..].as_chunks().0[0]);
                (word >> (bit_offset - 8 * byte_offset)) as i64 & LIMB_MASK
            };
            let [a, b, c, d, e, f, g, h] = std::array::from_fn(read_limb);
            result.0[index] = unsafe { _mm512_setr_epi64(a, b, c, d, e, f, g, h) };
        }
        result
    }

    #[inline(always)]
    fn create_packed_point(self) -> Self::PackedPoint {
        unsafe { [_mm512_setzero_si512(); _] }
    }

    #[inline(always)]
    fn gather_lanes(
        self,
        points: &[Self::PackedPoint],
        indexes: &[usize; LANE_COUNT],
    ) -> [Product; 4] {
        unsafe {
            let mut blocks = [[_mm512_setzero_si512(); LANE_COUNT]; PACKED_VECTOR_COUNT];
            for (vector_index, block) in blocks.iter_mut().enumerate() {
                for lane in 0..LANE_COUNT {
                    block[lane] = points[indexes[lane]][vector_index];
                }
                *block = transpose_block(*block);
            }
            let (limbs, _) = blocks.as_flattened().as_chunks();
            [Product(limbs[0]), Product(limbs[1]), Product(limbs[2]), Product(limbs[3])]
        }
    }

    #[inline(always)]
    fn scatter_lanes(
        self,
        coordinates: &[Product; 4],
        points: &mut [Self::PackedPoint],
        indexes: &[usize; LANE_COUNT],
    ) {
        unsafe {
            let mut blocks = [[_mm512_setzero_si512(); LANE_COUNT]; PACKED_VECTOR_COUNT];
            for (limbs, coordinate) in
                blocks.as_flattened_mut().as_chunks_mut().0.iter_mut().zip(coordinates)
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
}

impl Factor<Avx512> for Element {
    #[inline(always)]
    fn multiply(&self, other: &Self) -> Product {
        unsafe {
            let mut columns = [_mm512_setzero_si512(); 2 * LIMB_COUNT];
            for i in 0..LIMB_COUNT {
                for j in 0..LIMB_COUNT {
                    columns[i + j + 1] =
                        _mm512_madd52hi_epu64(columns[i + j + 1], self.0[i], other.0[j]);
                }
            }
            // The high half of a limb product starts at bit 52, which is twice the next column's weight.
            double_columns(&mut columns);
            for i in 0..LIMB_COUNT {
                for j in 0..LIMB_COUNT {
                    columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], self.0[i], other.0[j]);
                }
            }
            fold_columns(&columns)
        }
    }

    /// Sums the same columns as [`Self::multiply`], with each cross term once.
    #[inline(always)]
    fn square(&self) -> Product {
        unsafe {
            let (limbs, mut columns) = (&self.0, [_mm512_setzero_si512(); 2 * LIMB_COUNT]);
            for i in 0..LIMB_COUNT {
                for j in 0..i {
                    columns[i + j + 1] =
                        _mm512_madd52hi_epu64(columns[i + j + 1], limbs[i], limbs[j]);
                }
            }
            double_columns(&mut columns);
            for i in 0..LIMB_COUNT {
                columns[2 * i + 1] = _mm512_madd52hi_epu64(columns[2 * i + 1], limbs[i], limbs[i]);
                for j in 0..i {
                    columns[i + j] = _mm512_madd52lo_epu64(columns[i + j], limbs[i], limbs[j]);
                }
            }
            double_columns(&mut columns);
            for i in 0..LIMB_COUNT {
                columns[2 * i] = _mm512_madd52lo_epu64(columns[2 * i], limbs[i], limbs[i]);
            }
            fold_columns(&columns)
        }
    }

    #[inline(always)]
    fn to_summand(&self) -> Product {
        Product(self.0)
    }

    #[inline(always)]
    fn replace_lanes(&self, mask: LaneMask, other: &Self) -> Self {
        unsafe {
            let mut limbs = self.0;
            for index in 0..LIMB_COUNT {
                limbs[index] = _mm512_mask_blend_epi64(mask, limbs[index], other.0[index]);
            }
            Self(limbs)
        }
    }

    #[inline(always)]
    fn broadcast_lane(&self, lane: usize) -> Self {
        unsafe {
            let mut limbs = self.0;
            for limb in &mut limbs {
                *limb = _mm512_permutexvar_epi64(_mm512_set1_epi64(lane as i64), *limb);
            }
            Self(limbs)
        }
    }

    #[inline(always)]
    fn find_zero_lanes(&self) -> LaneMask {
        let mut mask = LaneMask::MAX;
        for limb in compute_canonical_limbs(self) {
            mask &= unsafe { _mm512_testn_epi64_mask(limb, limb) };
        }
        mask
    }

    #[inline(always)]
    fn find_odd_lanes(&self) -> LaneMask {
        unsafe { _mm512_test_epi64_mask(compute_canonical_limbs(self)[0], _mm512_set1_epi64(1)) }
    }
}

impl Summand<Avx512> for Product {
    #[inline(always)]
    fn to_factor(&self) -> Element {
        propagate_carries(self.0)
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Element {
        unsafe {
            let mut limbs = self.0;
            for index in 0..LIMB_COUNT {
                limbs[index] = _mm512_add_epi64(limbs[index], other.0[index]);
            }
            propagate_carries(limbs)
        }
    }

    /// Adds `2^10 p`, each limb of which exceeds that of any `other`.
    #[inline(always)]
    fn subtract(&self, other: &Self) -> Element {
        unsafe {
            let mut limbs = self.0;
            for index in 0..LIMB_COUNT {
                let modulus_limb = if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK };
                let sum = _mm512_add_epi64(limbs[index], _mm512_set1_epi64(modulus_limb << 10));
                limbs[index] = _mm512_sub_epi64(sum, other.0[index]);
            }
            propagate_carries(limbs)
        }
    }
}

/// Returns the 51-bit limbs of the representative below `p`.
#[inline(always)]
fn compute_canonical_limbs(element: &Element) -> Limbs {
    unsafe {
        let (mut limbs, factor) = (propagate_carries(element.0).0, _mm512_set1_epi64(19));
        // The value is now below `2p`, so it is at least `p` exactly if adding 19 sets bit 255.
        let mut carry = factor;
        for limb in limbs {
            carry = _mm512_srli_epi64::<LIMB_BITS>(_mm512_add_epi64(limb, carry));
        }
        carry = _mm512_mullo_epi64(carry, factor);
        for limb in &mut limbs {
            let sum = _mm512_add_epi64(*limb, carry);
            *limb = _mm512_and_si512(sum, _mm512_set1_epi64(LIMB_MASK));
            carry = _mm512_srli_epi64::<LIMB_BITS>(sum);
        }
        limbs
    }
}

#[inline(always)]
fn double_columns(columns: &mut [__m512i; 2 * LIMB_COUNT]) {
    unsafe {
        for column in columns {
            *column = _mm512_add_epi64(*column, *column);
        }
    }
}

/// Applies `2^255 = 19`. Column `k` sums `k + 1` low and `2k` high halves below `2^52` for `k < 5`, and
/// column 5 sums 14, so the largest limb is limb 0 with `1 + 19 * 14 = 267` of them.
#[inline(always)]
fn fold_columns(columns: &[__m512i; 2 * LIMB_COUNT]) -> Product {
    unsafe {
        let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
        for index in 0..LIMB_COUNT {
            let upper = _mm512_mullo_epi64(columns[index + LIMB_COUNT], _mm512_set1_epi64(19));
            limbs[index] = _mm512_add_epi64(columns[index], upper);
        }
        Product(limbs)
    }
}

/// Takes any 64-bit `limbs`, and returns limbs below `2^51 + 19 * 2^13`.
#[inline(always)]
fn propagate_carries(limbs: Limbs) -> Element {
    unsafe {
        let mut result = limbs;
        for index in 0..LIMB_COUNT {
            let remainder = _mm512_and_si512(limbs[index], _mm512_set1_epi64(LIMB_MASK));
            let carry =
                _mm512_srli_epi64::<LIMB_BITS>(limbs[(index + LIMB_COUNT - 1) % LIMB_COUNT]);
            result[index] = match index {
                0 => _mm512_madd52lo_epu64(remainder, carry, _mm512_set1_epi64(19)),
                _ => _mm512_add_epi64(remainder, carry),
            };
        }
        Element(result)
    }
}

/// Transposes an 8 by 8 matrix of 64-bit words. The gather and scatter instructions are slower.
#[inline(always)]
fn transpose_block(mut rows: [__m512i; LANE_COUNT]) -> [__m512i; LANE_COUNT] {
    unsafe {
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
}
