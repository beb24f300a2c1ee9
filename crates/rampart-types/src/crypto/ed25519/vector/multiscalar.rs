//! Pippenger's multi-scalar multiplication, with one window of the scalars in each vector lane.
//!
//! A *pass* handles one window for each lane. Each lane has its own buckets, so one vector addition
//! adds a point to a bucket of each lane, and no two lanes ever update the same one.

use super::field::{Field, LaneMask, MAX_LANE_COUNT};
use super::point::{AffinePoints, ExtendedPoints};

/// The cost of summing one bucket of each lane, in tenths of the addition of a term.
const BUCKET_COST: usize = 25;
/// The size of a scalar with its offset, padded so that every pass can read eight bytes.
const DIGIT_BYTES: usize = 48;

/// Points with their little-endian scalars, which are at most `2^scalar_bits`.
pub struct Terms<F: Field> {
    /// Point `i` is lane `i % LANE_COUNT` of element `i / LANE_COUNT`. Further lanes are ignored.
    pub points: Vec<AffinePoints<F>>,
    pub scalars: Vec<[u8; 32]>,
    pub scalar_bits: usize,
}

impl<F: Field> Terms<F> {
    /// The offset of [`add_digit_offset`] takes two more bits.
    fn count_passes(&self, window_bits: usize) -> usize {
        (self.scalar_bits + 2).div_ceil(F::LANE_COUNT * window_bits)
    }

    fn compute_digits(&self, window_bits: usize) -> Vec<[u8; DIGIT_BYTES]> {
        let mut offset = [0; DIGIT_BYTES];
        for window in 0..self.count_passes(window_bits) * F::LANE_COUNT {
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
pub fn select_window_bits<F: Field>(term_lists: &[Terms<F>; 2]) -> usize {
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
pub fn sum_terms<F: Field>(
    field: F,
    term_lists: &[Terms<F>; 2],
    window_bits: usize,
) -> ExtendedPoints<F> {
    let digit_lists = term_lists.each_ref().map(|terms| terms.compute_digits(window_bits));
    let pass_counts = term_lists.each_ref().map(|terms| terms.count_passes(window_bits));
    let sum_pass = |pass: usize| {
        let mut buckets = Buckets::new(field, window_bits);
        for list in (0..2).filter(|list| pass < pass_counts[*list]) {
            buckets.add_points(&term_lists[list].points, &digit_lists[list], pass);
        }
        buckets.compute_weighted_sums()
    };
    let lane_sums =
        combine_powers(pass_counts[0].max(pass_counts[1]), F::LANE_COUNT * window_bits, sum_pass);
    combine_powers(F::LANE_COUNT, window_bits, |lane| lane_sums.broadcast_lane(lane))
}

/// Returns the sum of `get_points(i) * 2^(i * step_bits)` for `i` below the positive `count`.
fn combine_powers<F: Field>(
    count: usize,
    step_bits: usize,
    get_points: impl Fn(usize) -> ExtendedPoints<F>,
) -> ExtendedPoints<F> {
    (0..count - 1)
        .rfold(get_points(count - 1), |sum, it| sum.shift_left(step_bits).add(&get_points(it)))
}

/// For each lane and digit magnitude, the sum of the points with that digit. Those of 0 are never read.
struct Buckets<F: Field> {
    field: F,
    points: Vec<F::PackedPoint>,
    window_bits: usize,
}

impl<F: Field> Buckets<F> {
    fn new(field: F, window_bits: usize) -> Self {
        let identity = field.run_vectorized(
            #[inline(always)]
            || {
                let mut identity = [field.create_packed_point()];
                let coordinates = ExtendedPoints::create_identity(field).coordinates;
                field.scatter_lanes(&coordinates, &mut identity, &[0; _]);
                identity
            },
        );
        let points = identity.repeat(((1 << (window_bits - 1)) + 1) * F::LANE_COUNT);
        Self { field, points, window_bits }
    }

    /// Adds each of `points` to the buckets that its `digits` select in `pass`.
    fn add_points(
        &mut self,
        points: &[AffinePoints<F>],
        digits: &[[u8; DIGIT_BYTES]],
        pass: usize,
    ) {
        let bit_offset = pass * self.window_bits * F::LANE_COUNT;
        self.field.run_vectorized(
            #[inline(always)]
            || {
                for (index, digits) in digits.iter().enumerate() {
                    let word = u64::from_le_bytes(digits[bit_offset / 8..].as_chunks().0[0]);
                    let windows = word >> (bit_offset % 8);
                    self.add_point(&points[index / F::LANE_COUNT], index % F::LANE_COUNT, windows);
                }
            },
        );
    }

    /// Adds `points[point_lane]` to the bucket that each lane's part of `windows` selects.
    #[inline(always)]
    fn add_point(&mut self, points: &AffinePoints<F>, point_lane: usize, windows: u64) {
        let half_radix = 1 << (self.window_bits - 1);
        let (mut indexes, mut negative_lanes) = ([0; MAX_LANE_COUNT], 0);
        for (lane, index) in indexes[..F::LANE_COUNT].iter_mut().enumerate() {
            let window = (windows >> (lane * self.window_bits)) as usize & (2 * half_radix - 1);
            *index = window.abs_diff(half_radix) * F::LANE_COUNT + lane;
            negative_lanes |= LaneMask::from(window < half_radix) << lane;
        }
        let coordinates = self.field.gather_lanes(&self.points, &indexes);
        let buckets = ExtendedPoints { field: self.field, coordinates };
        let sums = buckets.add_affine(points, point_lane, negative_lanes);
        self.field.scatter_lanes(&sums.coordinates, &mut self.points, &indexes);
    }

    /// Returns, for each lane, the sum of its buckets times their magnitudes.
    fn compute_weighted_sums(&self) -> ExtendedPoints<F> {
        let (field, indexes) = (self.field, std::array::from_fn(|lane| lane));
        let mut buckets = self.points.chunks(F::LANE_COUNT).skip(1).rev().map(|points| {
            field.run_vectorized(
                #[inline(always)]
                || ExtendedPoints { field, coordinates: field.gather_lanes(points, &indexes) },
            )
        });
        let [mut running_sum, mut total] = [buckets.next().expect("window_bits is positive"); 2];
        for buckets in buckets {
            running_sum = running_sum.add(&buckets);
            total = total.add(&running_sum);
        }
        total
    }
}
