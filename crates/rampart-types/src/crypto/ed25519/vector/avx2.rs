//! The field backend for AVX2: four lanes, and ten limbs that alternate between 26 and 25 bits.
//!
//! A limb's *radix* is 2 to its width. Each multiplication ends with the carries, and sums need none.

// SAFETY of every block without a comment: it is unsafe only because it needs AVX2. Each function
// takes an `Avx2`, which only `detect` creates, or vectors that derive from one.
#![allow(unsafe_code)]

use super::field::{Constant, Factor, Field, LaneMask, MAX_LANE_COUNT, Summand};
use std::arch::{asm, x86_64::*};

const LANE_COUNT: usize = 4;
const LIMB_COUNT: usize = 10;

type Limbs = [__m256i; LIMB_COUNT];

/// Repeats `body` for each limb. The compiler does not unroll loops of this size.
macro_rules! for_each_limb {
    (|$index:ident| $body:expr) => { for_each_limb!([0, 1, 2, 3, 4, 5, 6, 7, 8, 9], |$index| $body) };
    ([$($value:literal),*], |$index:ident| $body:expr) => {{ $({ let $index: usize = $value; $body; })* }};
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Avx2(());

/// Each limb is below `3 * radix + 2^13`, so its product with 19 has 32 bits.
#[derive(Clone, Copy)]
pub struct Element(Limbs);

/// Each limb is below `radix + 2^13`.
#[derive(Clone, Copy)]
pub struct Product(Limbs);

const fn get_limb_mask(index: usize) -> i64 {
    (1 << (26 - index % 2)) - 1
}

impl Avx2 {
    /// Returns `limbs` in every lane.
    #[inline(always)]
    pub fn load_limbs(self, limbs: [i64; LIMB_COUNT]) -> Element {
        unsafe {
            let mut result = [_mm256_setzero_si256(); LIMB_COUNT];
            for_each_limb!(|index| result[index] = _mm256_set1_epi64x(limbs[index]));
            Element(result)
        }
    }
}

impl Field for Avx2 {
    const LANE_COUNT: usize = LANE_COUNT;
    type Element = Element;
    type Product = Product;
    /// Vector `i` has limbs `2i` and `2i + 1` of each coordinate, in 32 bits each.
    type PackedPoint = [__m256i; LIMB_COUNT / 2];

    fn detect() -> Option<Self> {
        is_x86_feature_detected!("avx2").then_some(Self(()))
    }

    #[inline(always)]
    fn run_vectorized<T>(self, operation: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2")]
        fn run_operation<T>(operation: impl FnOnce() -> T) -> T {
            operation()
        }
        unsafe { run_operation(operation) }
    }

    #[inline(always)]
    fn load_constant(self, constant: Constant) -> Element {
        let mut limbs = [0; LIMB_COUNT];
        for_each_limb!(|index| {
            limbs[index] = (constant[index / 2] >> (26 * (index % 2))) & get_limb_mask(index);
        });
        self.load_limbs(limbs)
    }

    #[inline(always)]
    fn load_encodings(self, encodings: &[[u8; 32]; MAX_LANE_COUNT]) -> Element {
        let mut result = self.load_limbs([0; LIMB_COUNT]);
        for_each_limb!(|index| {
            let bit_offset = (51 * index).div_ceil(2);
            let byte_offset = (bit_offset / 8).min(24);
            let [a, b, c, d] = std::array::from_fn(|lane| {
                let word = i64::from_le_bytes(encodings[lane][byte_offset..].as_chunks().0[0]);
                (word >> (bit_offset - 8 * byte_offset)) & get_limb_mask(index)
            });
            result.0[index] = unsafe { _mm256_setr_epi64x(a, b, c, d) };
        });
        result
    }

    #[inline(always)]
    fn create_packed_point(self) -> Self::PackedPoint {
        [unsafe { _mm256_setzero_si256() }; _]
    }

    #[inline(always)]
    fn gather_lanes(
        self,
        points: &[Self::PackedPoint],
        indexes: &[usize; MAX_LANE_COUNT],
    ) -> [Product; 4] {
        let [a, b, c, d] =
            [&points[indexes[0]], &points[indexes[1]], &points[indexes[2]], &points[indexes[3]]];
        unsafe {
            let zero = _mm256_setzero_si256();
            let mut coordinates = [Product([zero; LIMB_COUNT]); 4];
            for_each_limb!([0, 1, 2, 3, 4], |pair| {
                let words = transpose_block([a[pair], b[pair], c[pair], d[pair]]);
                for index in 0..4 {
                    coordinates[index].0[2 * pair] = _mm256_blend_epi32::<0xaa>(words[index], zero);
                    coordinates[index].0[2 * pair + 1] = _mm256_srli_epi64::<32>(words[index]);
                }
            });
            coordinates
        }
    }

    #[inline(always)]
    fn scatter_lanes(
        self,
        coordinates: &[Product; 4],
        points: &mut [Self::PackedPoint],
        indexes: &[usize; MAX_LANE_COUNT],
    ) {
        for_each_limb!([0, 1, 2, 3, 4], |pair| unsafe {
            let mut words = [_mm256_setzero_si256(); 4];
            for index in 0..4 {
                let upper = _mm256_slli_epi64::<32>(coordinates[index].0[2 * pair + 1]);
                words[index] = _mm256_or_si256(coordinates[index].0[2 * pair], upper);
            }
            let words = transpose_block(words);
            for lane in 0..LANE_COUNT {
                points[indexes[lane]][pair] = words[lane];
            }
        });
    }
}

impl Factor<Avx2> for Element {
    #[inline(always)]
    fn multiply(&self, other: &Self) -> Product {
        unsafe { multiply_limbs(&self.0, &other.0) }
    }

    /// Sums the same columns as [`multiply_limbs`], with each cross term once.
    #[inline(always)]
    fn square(&self) -> Product {
        unsafe {
            let mut limbs = self.0;
            for_each_limb!(|index| limbs[index] = hide_value(limbs[index]));
            let mut columns = [_mm256_setzero_si256(); LIMB_COUNT];
            for_each_limb!([9, 8, 7, 6, 5, 4, 3, 2, 1, 0], |i| {
                let factors = scale_limb(limbs[i]);
                for_each_limb!(|j| if j <= i {
                    let other = if j < i { _mm256_add_epi32(limbs[j], limbs[j]) } else { limbs[j] };
                    add_term(&mut columns, [i, j], &factors, other);
                });
            });
            propagate_carries(columns)
        }
    }

    #[inline(always)]
    fn to_summand(&self) -> Product {
        propagate_carries(self.0)
    }

    #[inline(always)]
    fn replace_lanes(&self, mask: LaneMask, other: &Self) -> Self {
        unsafe {
            let (mut limbs, bits) = (self.0, _mm256_setr_epi64x(1, 2, 4, 8));
            let mask = _mm256_and_si256(_mm256_set1_epi64x(mask.into()), bits);
            let mask = _mm256_cmpeq_epi64(mask, bits);
            for_each_limb!(|index| {
                limbs[index] = _mm256_blendv_epi8(limbs[index], other.0[index], mask);
            });
            Self(limbs)
        }
    }

    #[inline(always)]
    fn broadcast_lane(&self, lane: usize) -> Self {
        // SAFETY: a vector is four initialized 64-bit words.
        let words: &[[i64; LANE_COUNT]; LIMB_COUNT] = unsafe { &*self.0.as_ptr().cast() };
        let mut limbs = [0; LIMB_COUNT];
        for_each_limb!(|index| limbs[index] = words[index][lane]);
        Avx2(()).load_limbs(limbs)
    }

    #[inline(always)]
    fn find_zero_lanes(&self) -> LaneMask {
        unsafe {
            let (limbs, mut bits) = (compute_canonical_limbs(self), _mm256_setzero_si256());
            for_each_limb!(|index| bits = _mm256_or_si256(bits, limbs[index]));
            let is_zero = _mm256_cmpeq_epi64(bits, _mm256_setzero_si256());
            _mm256_movemask_pd(_mm256_castsi256_pd(is_zero)) as LaneMask
        }
    }

    #[inline(always)]
    fn find_odd_lanes(&self) -> LaneMask {
        unsafe {
            let is_odd = _mm256_slli_epi64::<63>(compute_canonical_limbs(self)[0]);
            _mm256_movemask_pd(_mm256_castsi256_pd(is_odd)) as LaneMask
        }
    }
}

impl Summand<Avx2> for Product {
    #[inline(always)]
    fn to_factor(&self) -> Element {
        Element(self.0)
    }

    #[inline(always)]
    fn add(&self, other: &Self) -> Element {
        let mut limbs = self.0;
        for_each_limb!(|index| unsafe {
            limbs[index] = _mm256_add_epi64(limbs[index], other.0[index]);
        });
        Element(limbs)
    }

    /// Adds `2p`, each limb of which exceeds that of any `other`.
    #[inline(always)]
    fn subtract(&self, other: &Self) -> Element {
        let mut limbs = self.0;
        for_each_limb!(|index| unsafe {
            let modulus_limb = get_limb_mask(index) - if index == 0 { 18 } else { 0 };
            let sum = _mm256_add_epi64(limbs[index], _mm256_set1_epi64x(2 * modulus_limb));
            limbs[index] = _mm256_sub_epi64(sum, other.0[index]);
        });
        Element(limbs)
    }
}

/// Column 0 is the largest, below `124.5 * (3 * 2^26 + 2^13)^2 < 2^62.2`. The function is not inlined,
/// so that a point addition fits the micro-operation cache.
#[inline(never)]
#[target_feature(enable = "avx2")]
fn multiply_limbs(left: &Limbs, right: &Limbs) -> Product {
    let mut columns = [_mm256_setzero_si256(); LIMB_COUNT];
    for_each_limb!([9, 8, 7, 6, 5, 4, 3, 2, 1, 0], |i| {
        // The columns take ten of the 16 registers, so each row reads `right` from memory again.
        let (factors, right) = (scale_limb(left[i]), hide_address(right));
        for_each_limb!(|j| add_term(&mut columns, [i, j], &factors, right[j]));
    });
    propagate_carries(columns)
}

/// Returns `limb` times `[[1, 2], [19, 38]]`. The last has 32 bits only for a limb of odd index.
#[inline(always)]
fn scale_limb(limb: __m256i) -> [[__m256i; 2]; 2] {
    unsafe {
        let folded = hide_value(_mm256_mul_epu32(limb, _mm256_set1_epi64x(19)));
        [[limb, _mm256_add_epi32(limb, limb)], [folded, _mm256_add_epi32(folded, folded)]]
    }
}

/// Adds the product of limb `i`, whose multiples are `factors`, and limb `j`. Row 9 must come first.
/// Two odd limbs have twice their column's weight, and columns from 10 on wrap with `2^255 = 19`.
#[inline(always)]
fn add_term(columns: &mut Limbs, [i, j]: [usize; 2], factors: &[[__m256i; 2]; 2], other: __m256i) {
    unsafe {
        let term = _mm256_mul_epu32(factors[(i + j) / LIMB_COUNT][i & j & 1], other);
        let column = &mut columns[(i + j) % LIMB_COUNT];
        *column = hide_value(if i == 9 { term } else { _mm256_add_epi64(*column, term) });
    }
}

/// Takes `limbs` below `2^63`. Two interleaved chains halve the latency.
#[inline(always)]
fn propagate_carries(mut limbs: Limbs) -> Product {
    for_each_limb!([0, 5, 1, 6, 2, 7, 3, 8, 4, 9, 5, 0], |index| unsafe {
        let mut carry = extract_carry(limbs[index], index);
        limbs[index] = _mm256_and_si256(limbs[index], _mm256_set1_epi64x(get_limb_mask(index)));
        if index == LIMB_COUNT - 1 {
            // Column 9 is below `2^58`, so its carry has 33 bits, one too many for the multiplier.
            let triple =
                hide_value(_mm256_add_epi64(hide_value(_mm256_add_epi64(carry, carry)), carry));
            carry = _mm256_add_epi64(triple, _mm256_slli_epi64::<4>(carry));
        }
        let next_limb = &mut limbs[(index + 1) % LIMB_COUNT];
        *next_limb = _mm256_add_epi64(*next_limb, carry);
    });
    Product(limbs)
}

#[inline(always)]
fn extract_carry(limb: __m256i, index: usize) -> __m256i {
    match index % 2 {
        0 => unsafe { _mm256_srli_epi64::<26>(limb) },
        _ => unsafe { _mm256_srli_epi64::<25>(limb) },
    }
}

/// Returns the limbs of the representative below `p`.
#[inline(always)]
fn compute_canonical_limbs(element: &Element) -> Limbs {
    unsafe {
        let (mut limbs, factor) = (propagate_carries(element.0).0, _mm256_set1_epi64x(19));
        // The value is now below `2p`, so it is at least `p` exactly if adding 19 sets bit 255.
        let mut carry = factor;
        for index in 0..LIMB_COUNT {
            carry = extract_carry(_mm256_add_epi64(limbs[index], carry), index);
        }
        carry = _mm256_mul_epu32(carry, factor);
        for index in 0..LIMB_COUNT {
            let sum = _mm256_add_epi64(limbs[index], carry);
            limbs[index] = _mm256_and_si256(sum, _mm256_set1_epi64x(get_limb_mask(index)));
            carry = extract_carry(sum, index);
        }
        limbs
    }
}

/// Transposes a 4 by 4 matrix of 64-bit words.
#[inline(always)]
fn transpose_block([a, b, c, d]: [__m256i; LANE_COUNT]) -> [__m256i; LANE_COUNT] {
    unsafe {
        let even = [_mm256_unpacklo_epi64(a, b), _mm256_unpacklo_epi64(c, d)];
        let odd = [_mm256_unpackhi_epi64(a, b), _mm256_unpackhi_epi64(c, d)];
        [
            _mm256_permute2x128_si256::<0x20>(even[0], even[1]),
            _mm256_permute2x128_si256::<0x20>(odd[0], odd[1]),
            _mm256_permute2x128_si256::<0x31>(even[0], even[1]),
            _mm256_permute2x128_si256::<0x31>(odd[0], odd[1]),
        ]
    }
}

/// An optimization barrier without instructions. LLVM otherwise reassociates the column sums, which
/// spills the terms, and emits 64-bit multiplications for factors whose upper halves it knows.
#[inline]
#[target_feature(enable = "avx2")]
fn hide_value(mut value: __m256i) -> __m256i {
    // SAFETY: the template is a comment.
    unsafe {
        asm!("/* {0} */", inout(ymm_reg) value, options(pure, nomem, nostack, preserves_flags))
    };
    value
}

/// Returns `limbs` through an optimization barrier, so that earlier loads from it are not reused.
#[inline(always)]
fn hide_address(limbs: &Limbs) -> &Limbs {
    let mut pointer = std::ptr::from_ref(limbs);
    // SAFETY: the template is a comment, so `pointer` is unchanged.
    unsafe {
        asm!("/* {0} */", inout(reg) pointer, options(readonly, nostack, preserves_flags));
        &*pointer
    }
}
