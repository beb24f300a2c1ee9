//! Arithmetic modulo `p = 2^255 - 19` on eight independent values, one in each vector lane.
//!
//! A value is five limbs in radix `2^51`. The multiplier reads only 52 bits of a limb, so the two
//! types state whether the carries have been propagated.

use std::arch::x86_64::*;

/// The number of values in an [`Element`].
pub const LANE_COUNT: usize = 8;
pub const LIMB_COUNT: usize = 5;
const LIMB_BITS: u32 = 51;
const LIMB_MASK: i64 = (1 << LIMB_BITS) - 1;

/// Bit `i` selects lane `i`.
pub type LaneMask = __mmask8;
type Limbs = [__m512i; LIMB_COUNT];

/// A factor. Its limbs are below `2^52`.
#[derive(Clone, Copy)]
pub struct Element(pub Limbs);

/// A summand. Its limbs are at most `267 * 2^52`, the bound of [`fold_columns`].
#[derive(Clone, Copy)]
pub struct Product(pub Limbs);

impl From<Element> for Product {
    fn from(element: Element) -> Self {
        Self(element.0)
    }
}

impl Element {
    /// Returns the constant `limbs` in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_constant(limbs: [i64; LIMB_COUNT]) -> Self {
        let mut result = [_mm512_setzero_si512(); LIMB_COUNT];
        for index in 0..LIMB_COUNT {
            result[index] = _mm512_set1_epi64(limbs[index]);
        }
        Self(result)
    }

    /// Reads the low 255 bits of each little-endian encoding, which may exceed `p`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn from_encodings(encodings: &[[u8; 32]; LANE_COUNT]) -> Self {
        Self(std::array::from_fn(|index| {
            let bit_offset = index * LIMB_BITS as usize;
            let byte_offset = (bit_offset / 8).min(24);
            let read_limb = |lane: usize| {
                let word = u64::from_le_bytes(encodings[lane][byte_offset..].as_chunks().0[0]);
                (word >> (bit_offset - 8 * byte_offset)) as i64 & LIMB_MASK
            };
            let [a, b, c, d, e, f, g, h] = std::array::from_fn(read_limb);
            _mm512_setr_epi64(a, b, c, d, e, f, g, h)
        }))
    }

    /// Returns `self * other`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn multiply(&self, other: &Self) -> Product {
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

    /// Returns `self * self` from the same columns as [`Self::multiply`], with each cross term once.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn square(&self) -> Product {
        let (limbs, mut columns) = (&self.0, [_mm512_setzero_si512(); 2 * LIMB_COUNT]);
        for i in 0..LIMB_COUNT {
            for j in 0..i {
                columns[i + j + 1] = _mm512_madd52hi_epu64(columns[i + j + 1], limbs[i], limbs[j]);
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

    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn replace_lanes(mut self, mask: LaneMask, other: &Self) -> Self {
        for index in 0..LIMB_COUNT {
            self.0[index] = _mm512_mask_blend_epi64(mask, self.0[index], other.0[index]);
        }
        self
    }

    /// Returns the value of `lane` in every lane.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn broadcast_lane(mut self, lane: usize) -> Self {
        for limb in &mut self.0 {
            *limb = _mm512_permutexvar_epi64(_mm512_set1_epi64(lane as i64), *limb);
        }
        self
    }

    /// Returns the lanes whose value is 0 modulo `p`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn find_zero_lanes(&self) -> LaneMask {
        let limbs = self.to_canonical();
        limbs.iter().fold(LaneMask::MAX, |mask, limb| mask & _mm512_testn_epi64_mask(*limb, *limb))
    }

    /// Returns the lanes whose value modulo `p` is odd.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn find_odd_lanes(&self) -> LaneMask {
        _mm512_test_epi64_mask(self.to_canonical()[0], _mm512_set1_epi64(1))
    }

    /// Returns the 51-bit limbs of the representative below `p`.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn to_canonical(self) -> Limbs {
        let (mut limbs, factor) = (propagate_carries(self.0).0, _mm512_set1_epi64(19));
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

impl Product {
    /// Returns the same value as a factor.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn reduce(self) -> Element {
        propagate_carries(self.0)
    }

    /// Returns `self + other`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn add(mut self, other: Self) -> Element {
        for index in 0..LIMB_COUNT {
            self.0[index] = _mm512_add_epi64(self.0[index], other.0[index]);
        }
        propagate_carries(self.0)
    }

    /// Returns `self - other`. It adds `2^10 p`, each limb of which exceeds that of any `other`.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    pub fn subtract(mut self, other: Self) -> Element {
        for index in 0..LIMB_COUNT {
            let modulus_limb = if index == 0 { LIMB_MASK - 18 } else { LIMB_MASK };
            let sum = _mm512_add_epi64(self.0[index], _mm512_set1_epi64(modulus_limb << 10));
            self.0[index] = _mm512_sub_epi64(sum, other.0[index]);
        }
        propagate_carries(self.0)
    }
}

/// Raises both `bases` to `(p - 5) / 8 = 2^252 - 3`. One chain of squarings alone would leave the
/// multipliers idle for half of the time.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn raise_to_root_exponent(bases: [Element; 2]) -> [Element; 2] {
    // `ones_k` has the exponent `2^k - 1`.
    let ones_2 = square_and_multiply(bases, 1, &bases);
    let ones_4 = square_and_multiply(ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(ones_4, 1, &bases);
    let ones_10 = square_and_multiply(ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(ones_10, 10, &ones_10);
    let ones_40 = square_and_multiply(ones_20, 20, &ones_20);
    let ones_50 = square_and_multiply(ones_40, 10, &ones_10);
    let ones_100 = square_and_multiply(ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply(ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply(ones_200, 50, &ones_50);
    square_and_multiply(ones_250, 2, &bases)
}

/// Squares each of `values` `count` times, and multiplies it by its element of `factors`.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn square_and_multiply(values: [Element; 2], count: usize, factors: &[Element; 2]) -> [Element; 2] {
    let [mut first, mut second] = values;
    for _ in 0..count {
        (first, second) = (first.square().reduce(), second.square().reduce());
    }
    [first.multiply(&factors[0]).reduce(), second.multiply(&factors[1]).reduce()]
}

#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn double_columns(columns: &mut [__m512i; 2 * LIMB_COUNT]) {
    for column in columns {
        *column = _mm512_add_epi64(*column, *column);
    }
}

/// Applies `2^255 = 19`. Column `k` sums `k + 1` low and `2k` high halves below `2^52` for `k < 5`, and
/// column 5 sums 14, so the largest limb is limb 0 with `1 + 19 * 14 = 267` of them.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn fold_columns(columns: &[__m512i; 2 * LIMB_COUNT]) -> Product {
    let mut limbs = [_mm512_setzero_si512(); LIMB_COUNT];
    for index in 0..LIMB_COUNT {
        let upper = _mm512_mullo_epi64(columns[index + LIMB_COUNT], _mm512_set1_epi64(19));
        limbs[index] = _mm512_add_epi64(columns[index], upper);
    }
    Product(limbs)
}

/// Takes any 64-bit `limbs`, and returns limbs below `2^51 + 19 * 2^13`.
#[inline]
#[target_feature(enable = "avx512ifma,avx512dq")]
fn propagate_carries(limbs: Limbs) -> Element {
    let mut result = limbs;
    for index in 0..LIMB_COUNT {
        let remainder = _mm512_and_si512(limbs[index], _mm512_set1_epi64(LIMB_MASK));
        let carry = _mm512_srli_epi64::<LIMB_BITS>(limbs[(index + LIMB_COUNT - 1) % LIMB_COUNT]);
        result[index] = match index {
            0 => _mm512_madd52lo_epu64(remainder, carry, _mm512_set1_epi64(19)),
            _ => _mm512_add_epi64(remainder, carry),
        };
    }
    Element(result)
}
