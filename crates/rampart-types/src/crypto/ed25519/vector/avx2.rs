//! The field backend for AVX2 with FMA: four lanes, and six signed limbs in `f64`.
//!
//! Limb `i` is a multiple of its *weight* `2^ceil(42.5 i)`, and a value is the sum of its limbs. All
//! results are exact: an operation rounds only where it adds to a [`get_rounding_offset`], and the next
//! ones compute its error. Each multiplication ends with the carries, and sums need none.

// SAFETY of every block without a comment: it is unsafe only because it needs AVX2 or FMA. Each
// function takes an `Avx2`, which only `detect` creates, or vectors that derive from one.
#![allow(unsafe_code)]

use super::field::{Constant, Factor, Field, LaneMask, MAX_LANE_COUNT, Summand};
use std::arch::{asm, x86_64::*};

const LANE_COUNT: usize = 4;
const LIMB_COUNT: usize = 6;
/// Moves a multiple of `2^255` to weight 1.
const WRAP_FACTOR: f64 = 19.0 / compute_power_of_two(255);

type Limbs = [__m256d; LIMB_COUNT];

/// Repeats `body` for each limb. The compiler does not unroll loops of this size.
macro_rules! for_each_limb {
    (|$index:ident| $body:expr) => { for_each_limb!([0, 1, 2, 3, 4, 5], |$index| $body) };
    ([$($value:literal),*], |$index:ident| $body:expr) => {{ $({ let $index: usize = $value; $body; })* }};
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Avx2(());

/// The magnitude of each limb is at most twice that of a [`Product`].
#[derive(Clone, Copy)]
pub struct Element(Limbs);

/// The magnitude of each limb is at most half of the next weight, plus `2^11` times its own.
#[derive(Clone, Copy)]
pub struct Product(Limbs);

const fn compute_power_of_two(exponent: usize) -> f64 {
    f64::from_bits((1023 + exponent as u64) << 52)
}

/// Returns the exponent of the weight of limb `index`.
const fn get_bit_offset(index: usize) -> usize {
    (85 * index).div_ceil(2)
}

const fn get_limb_width(index: usize) -> usize {
    get_bit_offset(index + 1) - get_bit_offset(index)
}

/// Returns `1.5 * 2^52` times the weight of limb `index + 1`. Adding it rounds a value to a multiple
/// of that weight, if the value's magnitude is below `2^51` times the weight.
#[inline(always)]
fn get_rounding_offset(index: usize) -> __m256d {
    unsafe { _mm256_set1_pd(3.0 * compute_power_of_two(get_bit_offset(index + 1) + 51)) }
}

impl Avx2 {
    /// Returns `limbs`, which are in units of their weights, in every lane.
    #[inline(always)]
    pub fn load_limbs(self, limbs: [i64; LIMB_COUNT]) -> Element {
        unsafe {
            let mut result = [_mm256_setzero_pd(); LIMB_COUNT];
            for_each_limb!(|index| {
                let weight = compute_power_of_two(get_bit_offset(index));
                result[index] = _mm256_set1_pd(limbs[index] as f64 * weight);
            });
            Element(result)
        }
    }
}

impl Field for Avx2 {
    const LANE_COUNT: usize = LANE_COUNT;
    type Element = Element;
    type Product = Product;
    /// Vector `i` has limb `i` of each coordinate.
    type PackedPoint = Limbs;

    fn detect() -> Option<Self> {
        (is_x86_feature_detected!("avx2") && is_x86_feature_detected!("fma")).then_some(Self(()))
    }

    #[inline(always)]
    fn run_vectorized<T>(self, operation: impl FnOnce() -> T) -> T {
        #[target_feature(enable = "avx2,fma")]
        fn run_operation<T>(operation: impl FnOnce() -> T) -> T {
            operation()
        }
        unsafe { run_operation(operation) }
    }

    #[inline(always)]
    fn load_constant(self, constant: Constant) -> Element {
        let mut limbs = [0; LIMB_COUNT];
        for_each_limb!(|index| {
            let (low_index, shift) = (get_bit_offset(index) / 51, get_bit_offset(index) % 51);
            let high_limb = constant.get(low_index + 1).copied().unwrap_or(0);
            let bits = constant[low_index] >> shift | high_limb << (51 - shift);
            limbs[index] = bits & ((1 << get_limb_width(index)) - 1);
        });
        self.load_limbs(limbs)
    }

    #[inline(always)]
    fn load_encodings(self, encodings: &[[u8; 32]; MAX_LANE_COUNT]) -> Element {
        let mut result = self.load_limbs([0; LIMB_COUNT]);
        for_each_limb!(|index| {
            let bit_offset = get_bit_offset(index);
            let byte_offset = (bit_offset / 8).min(24);
            let [a, b, c, d] = std::array::from_fn(|lane| {
                let word = i64::from_le_bytes(encodings[lane][byte_offset..].as_chunks().0[0]);
                let limb =
                    (word >> (bit_offset - 8 * byte_offset)) & ((1 << get_limb_width(index)) - 1);
                limb as f64 * compute_power_of_two(bit_offset)
            });
            result.0[index] = unsafe { _mm256_setr_pd(a, b, c, d) };
        });
        result
    }

    #[inline(always)]
    fn create_packed_point(self) -> Self::PackedPoint {
        [unsafe { _mm256_setzero_pd() }; _]
    }

    #[inline(always)]
    fn gather_lanes(
        self,
        points: &[Self::PackedPoint],
        indexes: &[usize; MAX_LANE_COUNT],
    ) -> [Product; 4] {
        let [a, b, c, d] =
            [&points[indexes[0]], &points[indexes[1]], &points[indexes[2]], &points[indexes[3]]];
        let mut coordinates = [Product(self.create_packed_point()); 4];
        for_each_limb!(|index| {
            let limbs = transpose_block([a[index], b[index], c[index], d[index]]);
            for coordinate in 0..4 {
                coordinates[coordinate].0[index] = limbs[coordinate];
            }
        });
        coordinates
    }

    #[inline(always)]
    fn scatter_lanes(
        self,
        [x, y, z, t]: &[Product; 4],
        points: &mut [Self::PackedPoint],
        indexes: &[usize; MAX_LANE_COUNT],
    ) {
        for_each_limb!(|index| {
            let limbs = transpose_block([x.0[index], y.0[index], z.0[index], t.0[index]]);
            for lane in 0..LANE_COUNT {
                points[indexes[lane]][index] = limbs[lane];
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
        let mut columns = create_columns();
        for_each_limb!(|i| unsafe {
            let limb = hide_address(&self.0)[i];
            let factors = [limb, _mm256_add_pd(limb, limb)];
            let wrapped = [scale_limb(limb, WRAP_FACTOR), scale_limb(limb, 2.0 * WRAP_FACTOR)];
            for_each_limb!(|j| if j >= i {
                let factor = [factors, wrapped][(i + j) / LIMB_COUNT][usize::from(j > i)];
                add_term(&mut columns, [i, j], factor, &self.0[j]);
            });
        });
        combine_columns(&columns)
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
            let mask = _mm256_castsi256_pd(_mm256_cmpeq_epi64(mask, bits));
            for_each_limb!(|index| {
                limbs[index] = _mm256_blendv_pd(limbs[index], other.0[index], mask);
            });
            Self(limbs)
        }
    }

    #[inline(always)]
    fn broadcast_lane(&self, lane: usize) -> Self {
        let mut limbs = self.0;
        for_each_limb!(|index| unsafe {
            limbs[index] = _mm256_set1_pd(self.as_lanes()[index][lane]);
        });
        Self(limbs)
    }

    #[inline(always)]
    fn find_zero_lanes(&self) -> LaneMask {
        self.find_lanes(|limbs| limbs == [0; LIMB_COUNT])
    }

    #[inline(always)]
    fn find_odd_lanes(&self) -> LaneMask {
        self.find_lanes(|limbs| limbs[0] & 1 == 1)
    }
}

impl Element {
    #[inline(always)]
    fn as_lanes(&self) -> &[[f64; LANE_COUNT]; LIMB_COUNT] {
        // SAFETY: a vector is four initialized `f64`.
        unsafe { &*self.0.as_ptr().cast() }
    }

    /// Returns the lanes whose canonical limbs satisfy `is_selected`.
    fn find_lanes(&self, is_selected: impl Fn([i64; LIMB_COUNT]) -> bool) -> LaneMask {
        (0..LANE_COUNT).fold(0, |mask, lane| {
            let limbs = std::array::from_fn(|index| {
                (self.as_lanes()[index][lane] / compute_power_of_two(get_bit_offset(index))) as i64
            });
            mask | LaneMask::from(is_selected(compute_canonical_limbs(limbs))) << lane
        })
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
        for_each_limb!(
            |index| limbs[index] = unsafe { _mm256_add_pd(limbs[index], other.0[index]) }
        );
        Element(limbs)
    }

    #[inline(always)]
    fn subtract(&self, other: &Self) -> Element {
        let mut limbs = self.0;
        for_each_limb!(
            |index| limbs[index] = unsafe { _mm256_sub_pd(limbs[index], other.0[index]) }
        );
        Element(limbs)
    }
}

/// The terms of a product that are multiples of one limb's weight. Their sum is
/// `high + low`, minus the rounding offset of this column, plus that of the previous one, if any.
///
/// A term is at most about `2^43` times the next weight, and a wrapped one 19 times that. So each
/// partial sum is below `97 * 2^43 < 2^50` times that weight, as the rounding offset requires.
#[derive(Clone, Copy)]
struct Column {
    /// The rounding offset plus the terms, each rounded to a multiple of the next weight.
    high: __m256d,
    /// The rounding errors, each at most half of the next weight. The previous column's offset is
    /// subtracted, so that its `high` can be added as it is.
    low: __m256d,
}

type Columns = [Column; LIMB_COUNT];

/// Returns a destination for [`add_term`].
#[inline(always)]
fn create_columns() -> Columns {
    unsafe { [Column { high: _mm256_setzero_pd(), low: _mm256_setzero_pd() }; _] }
}

/// Adds `left * right`, the product of limbs `i` and `j`, to its column. Row 0 must come first.
#[inline]
#[target_feature(enable = "avx2,fma")]
fn add_term(columns: &mut Columns, [i, j]: [usize; 2], left: __m256d, right: &__m256d) {
    let column = &mut columns[(i + j) % LIMB_COUNT];
    if i == 0 {
        let mut offset = get_rounding_offset(j);
        column.high = _mm256_fmadd_pd(left, *right, offset);
        if j > 0 {
            offset = _mm256_sub_pd(offset, get_rounding_offset(j - 1));
        }
        column.low = _mm256_fmadd_pd(left, *right, _mm256_sub_pd(offset, column.high));
        return;
    }
    // The columns take 12 of the 16 registers. With intrinsics, LLVM spills them to hold `right`.
    // SAFETY: the instructions only read `right`.
    unsafe {
        asm!(
            "vmovapd {new_high}, [{right}]",
            "vfmadd213pd {new_high}, {left}, {high}",
            "vsubpd {high}, {high}, {new_high}",
            "vfmadd231pd {high}, {left}, [{right}]",
            "vaddpd {low}, {low}, {high}",
            high = inout(ymm_reg) column.high => _,
            new_high = out(ymm_reg) column.high,
            low = inout(ymm_reg) column.low,
            left = in(ymm_reg) left,
            right = in(reg) right,
            options(readonly, nostack),
        )
    };
}

/// The function is not inlined, so that a point addition fits the micro-operation cache.
#[inline(never)]
#[target_feature(enable = "avx2,fma")]
fn multiply_limbs(left: &Limbs, right: &Limbs) -> Product {
    let mut columns = create_columns();
    for_each_limb!(|i| {
        let limb = hide_address(left)[i];
        let factors = [limb, scale_limb(limb, WRAP_FACTOR)];
        for_each_limb!(|j| add_term(
            &mut columns,
            [i, j],
            factors[(i + j) / LIMB_COUNT],
            &right[j]
        ));
    });
    combine_columns(&columns)
}

#[inline(always)]
fn scale_limb(limb: __m256d, factor: f64) -> __m256d {
    unsafe { _mm256_mul_pd(limb, _mm256_set1_pd(factor)) }
}

/// Column 5 has no wrapped term, so its rounded terms times 19 are also below `2^50`.
#[inline(always)]
fn combine_columns(columns: &Columns) -> Product {
    let (mut limbs, mut carries) = ([columns[0].low; LIMB_COUNT], [columns[0].high; LIMB_COUNT]);
    for_each_limb!(|it| (limbs[it], carries[it]) = (columns[it].low, columns[it].high));
    let last = LIMB_COUNT - 1;
    carries[last] = unsafe { _mm256_sub_pd(carries[last], get_rounding_offset(last)) };
    propagate_carries(add_carries(limbs, &carries))
}

/// Takes `limbs` below `2^51` times their weights, and limb 5 below `2^48` times its weight.
#[inline(always)]
fn propagate_carries(mut limbs: Limbs) -> Product {
    let mut carries = limbs;
    for_each_limb!(|index| unsafe {
        let offset = get_rounding_offset(index);
        carries[index] = _mm256_sub_pd(_mm256_add_pd(limbs[index], offset), offset);
        limbs[index] = _mm256_sub_pd(limbs[index], carries[index]);
    });
    Product(add_carries(limbs, &carries))
}

/// Adds each of `carries` to the next limb. The last one wraps with `2^255 = 19`.
#[inline(always)]
fn add_carries(mut limbs: Limbs, carries: &Limbs) -> Limbs {
    unsafe {
        limbs[0] = _mm256_fmadd_pd(carries[LIMB_COUNT - 1], _mm256_set1_pd(WRAP_FACTOR), limbs[0]);
        for_each_limb!([1, 2, 3, 4, 5], |index| {
            limbs[index] = _mm256_add_pd(limbs[index], carries[index - 1]);
        });
    }
    limbs
}

/// Returns the non-negative limbs of the representative below `p`, in units of their weights.
fn compute_canonical_limbs(mut limbs: [i64; LIMB_COUNT]) -> [i64; LIMB_COUNT] {
    // Adds `carry` to the value, and removes and returns its quotient by `2^255`.
    let add_carry = |limbs: &mut [i64; LIMB_COUNT], mut carry: i64| {
        for index in 0..LIMB_COUNT {
            let sum = limbs[index] + carry;
            carry = sum >> get_limb_width(index);
            limbs[index] = sum - (carry << get_limb_width(index));
        }
        carry
    };
    // The first quotient is small and the second is -1, 0 or 1, so the third is 0. The value plus 19
    // is then in `0..2^255`. Without that 19 it is below `p`, and if it is negative, `p` is added.
    let mut carry = 19;
    for _ in 0..3 {
        carry = 19 * add_carry(&mut limbs, carry);
    }
    let borrow = add_carry(&mut limbs, -19);
    add_carry(&mut limbs, 19 * borrow);
    limbs
}

/// Transposes a 4 by 4 matrix.
#[inline(always)]
fn transpose_block([a, b, c, d]: [__m256d; LANE_COUNT]) -> [__m256d; LANE_COUNT] {
    unsafe {
        let even = [_mm256_unpacklo_pd(a, b), _mm256_unpacklo_pd(c, d)];
        let odd = [_mm256_unpackhi_pd(a, b), _mm256_unpackhi_pd(c, d)];
        [
            _mm256_permute2f128_pd::<0x20>(even[0], even[1]),
            _mm256_permute2f128_pd::<0x20>(odd[0], odd[1]),
            _mm256_permute2f128_pd::<0x31>(even[0], even[1]),
            _mm256_permute2f128_pd::<0x31>(odd[0], odd[1]),
        ]
    }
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
