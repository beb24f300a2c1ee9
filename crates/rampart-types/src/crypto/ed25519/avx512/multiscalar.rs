//! Pippenger's multi-scalar multiplication, with one window of the scalars in each vector lane.
//!
//! A *pass* handles eight adjacent windows. Each lane has its own buckets, so one vector addition
//! adds a point to eight buckets, and no two lanes ever update the same one.

use super::field::{LANE_COUNT, LaneMask};
use super::point::{AffinePoints, ExtendedPoints, PackedPoint};
use std::arch::x86_64::_mm512_setzero_si512;

/// The cost of summing one bucket of each lane, in tenths of the addition of a term.
const BUCKET_COST: usize = 25;
/// The size of a scalar with its offset, padded so that every pass can read eight bytes.
const DIGIT_BYTES: usize = 48;

/// Points with their little-endian scalars, which are below `2^scalar_bits`.
pub struct Terms {
    /// Point `i` is lane `i % 8` of element `i / 8`. Further lanes are ignored.
    pub points: Vec<AffinePoints>,
    pub scalars: Vec<[u8; 32]>,
    pub scalar_bits: usize,
}

impl Terms {
    /// The offset of [`add_digit_offset`] takes two more bits.
    fn count_passes(&self, window_bits: usize) -> usize {
        (self.scalar_bits + 2).div_ceil(LANE_COUNT * window_bits)
    }

    fn compute_digits(&self, window_bits: usize) -> Vec<[u8; DIGIT_BYTES]> {
        let mut offset = [0; DIGIT_BYTES];
        for window in 0..self.count_passes(window_bits) * LANE_COUNT {
            let top_bit = (window + 1) * window_bits - 1;
            offset[top_bit / 8] |= 1 << (top_bit % 8);
        }
        self.scalars.iter().map(|scalar| add_digit_offset(scalar, offset)).collect()
    }
}

/// Returns `scalar + offset`. The offset has half of the radix in each window, so a window of the sum
/// minus that half is a signed digit of `scalar`.
fn add_digit_offset(scalar: &[u8; 32], mut offset: [u8; DIGIT_BYTES]) -> [u8; DIGIT_BYTES] {
    let (mut sum, mut scalar_words) = (0, scalar.as_chunks().0.iter());
    for word in offset.as_chunks_mut().0 {
        let scalar_word = scalar_words.next().map_or(0, |bytes| u64::from_le_bytes(*bytes));
        sum = (sum >> 64) + u128::from(scalar_word) + u128::from(u64::from_le_bytes(*word));
        *word = (sum as u64).to_le_bytes();
    }
    offset
}

/// Returns the window width with the fewest additions. The windows of a pass fit a 64-bit word.
pub fn select_window_bits(term_lists: &[Terms; 2]) -> usize {
    let estimate_cost = |window_bits: &usize| {
        let pass_counts = term_lists.each_ref().map(|terms| terms.count_passes(*window_bits));
        let addition_count: usize =
            term_lists.iter().zip(pass_counts).map(|(it, count)| it.scalars.len() * count).sum();
        10 * addition_count
            + (BUCKET_COST << (window_bits - 1)) * pass_counts[0].max(pass_counts[1])
    };
    (3..=8).min_by_key(estimate_cost).expect("the range is not empty")
}

/// Returns the sum of all terms in every lane.
#[target_feature(enable = "avx512ifma,avx512dq")]
pub fn sum_terms(term_lists: &[Terms; 2], window_bits: usize) -> ExtendedPoints {
    let digit_lists = term_lists.each_ref().map(|terms| terms.compute_digits(window_bits));
    let pass_counts = term_lists.each_ref().map(|terms| terms.count_passes(window_bits));
    let sum_pass = |pass: usize| {
        let mut buckets = Buckets::new(window_bits);
        for list in (0..2).filter(|list| pass < pass_counts[*list]) {
            for (index, digits) in digit_lists[list].iter().enumerate() {
                // Eight windows of `window_bits` bits are `window_bits` bytes.
                let windows = u64::from_le_bytes(digits[pass * window_bits..].as_chunks().0[0]);
                let points = &term_lists[list].points[index / LANE_COUNT];
                buckets.add_point(points, index % LANE_COUNT, windows);
            }
        }
        buckets.compute_weighted_sums()
    };
    let lane_sums =
        combine_powers(pass_counts[0].max(pass_counts[1]), LANE_COUNT * window_bits, sum_pass);
    combine_powers(LANE_COUNT, window_bits, |lane| lane_sums.broadcast_lane(lane))
}

/// Returns the sum of `get_points(i) * 2^(i * step_bits)` for `i` below the positive `count`.
#[target_feature(enable = "avx512ifma,avx512dq")]
fn combine_powers(
    count: usize,
    step_bits: usize,
    get_points: impl Fn(usize) -> ExtendedPoints,
) -> ExtendedPoints {
    (0..count - 1)
        .rfold(get_points(count - 1), |sum, it| sum.shift_left(step_bits).add(&get_points(it)))
}

/// For each lane and digit magnitude, the sum of the points with that digit. Those of 0 are never read.
struct Buckets {
    points: Vec<PackedPoint>,
    window_bits: usize,
}

impl Buckets {
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn new(window_bits: usize) -> Self {
        let mut identity = [[_mm512_setzero_si512(); _]];
        ExtendedPoints::create_identity().scatter_lanes(&mut identity, &[0; LANE_COUNT]);
        Self { points: identity.repeat(((1 << (window_bits - 1)) + 1) * LANE_COUNT), window_bits }
    }

    /// Adds `points[point_lane]` to the bucket that each of the eight `windows` selects.
    #[inline]
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn add_point(&mut self, points: &AffinePoints, point_lane: usize, windows: u64) {
        let half_radix = 1 << (self.window_bits - 1);
        let (mut indexes, mut negative_lanes) = ([0; LANE_COUNT], 0);
        for (lane, index) in indexes.iter_mut().enumerate() {
            let window = (windows >> (lane * self.window_bits)) as usize & (2 * half_radix - 1);
            *index = window.abs_diff(half_radix) * LANE_COUNT + lane;
            negative_lanes |= LaneMask::from(window < half_radix) << lane;
        }
        ExtendedPoints::gather_lanes(&self.points, &indexes)
            .add_affine(points, point_lane, negative_lanes)
            .scatter_lanes(&mut self.points, &indexes);
    }

    /// Returns, for each lane, the sum of its buckets times their magnitudes.
    #[target_feature(enable = "avx512ifma,avx512dq")]
    fn compute_weighted_sums(&self) -> ExtendedPoints {
        let [mut running_sum, mut total] = [ExtendedPoints::create_identity(); 2];
        for buckets in self.points.chunks(LANE_COUNT).skip(1).rev() {
            let buckets = ExtendedPoints::gather_lanes(buckets, &std::array::from_fn(|lane| lane));
            running_sum = running_sum.add(&buckets);
            total = total.add(&running_sum);
        }
        total
    }
}
