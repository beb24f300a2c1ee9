//! Arithmetic modulo `p = 2^255 - 19` on independent values, one in each vector lane.
//!
//! A backend has one type for factors and one for summands, each with its own limb bounds, so
//! generic code cannot omit a carry. Only a [`Field`] creates their values, so each value shows that
//! the CPU has the backend's instructions.

pub const MAX_LANE_COUNT: usize = 8;

/// Bit `i` selects lane `i`.
pub type LaneMask = u8;
/// A value as five 51-bit limbs.
pub type Constant = [i64; 5];

/// A backend whose instructions the CPU has.
pub trait Field: Copy {
    const LANE_COUNT: usize;
    const ALL_LANES: LaneMask = LaneMask::MAX >> (MAX_LANE_COUNT - Self::LANE_COUNT);
    type Element: Factor<Self>;
    type Product: Summand<Self>;
    /// One lane of four coordinates, contiguous in memory.
    type PackedPoint: Copy;

    /// Returns `None` if the CPU lacks an instruction.
    fn detect() -> Option<Self>;

    /// Calls `operation` in a function with the backend's target features. It must be
    /// `#[inline(always)]`, like all arithmetic that it calls, or each instruction becomes a call.
    fn run_vectorized<T>(self, operation: impl FnOnce() -> T) -> T;

    /// Returns `constant` in every lane.
    fn load_constant(self, constant: Constant) -> Self::Element;

    /// Reads the low 255 bits of each lane's little-endian encoding, which may exceed `p`.
    fn load_encodings(self, encodings: &[[u8; 32]; MAX_LANE_COUNT]) -> Self::Element;

    /// Returns a destination for [`Self::scatter_lanes`].
    fn create_packed_point(self) -> Self::PackedPoint;

    /// Puts `points[indexes[lane]]` into each lane.
    fn gather_lanes(
        self,
        points: &[Self::PackedPoint],
        indexes: &[usize; MAX_LANE_COUNT],
    ) -> [Self::Product; 4];

    /// Writes each lane of `coordinates` to `points[indexes[lane]]`.
    fn scatter_lanes(
        self,
        coordinates: &[Self::Product; 4],
        points: &mut [Self::PackedPoint],
        indexes: &[usize; MAX_LANE_COUNT],
    );
}

/// Values whose limbs fit the multiplier.
pub trait Factor<F: Field>: Copy {
    /// Returns `self * other`.
    fn multiply(&self, other: &Self) -> F::Product;

    /// Returns `self * self`.
    fn square(&self) -> F::Product;

    /// Returns the same value as a summand.
    fn to_summand(&self) -> F::Product;

    /// Returns `other` in the lanes of `mask`, and `self` in the rest.
    fn replace_lanes(&self, mask: LaneMask, other: &Self) -> Self;

    /// Returns the value of `lane` in every lane.
    fn broadcast_lane(&self, lane: usize) -> Self;

    /// Returns the lanes whose value is 0 modulo `p`.
    fn find_zero_lanes(&self) -> LaneMask;

    /// Returns the lanes whose value modulo `p` is odd.
    fn find_odd_lanes(&self) -> LaneMask;
}

/// Values whose limbs have room for one addition or subtraction.
pub trait Summand<F: Field>: Copy {
    /// Returns the same value as a factor.
    fn to_factor(&self) -> F::Element;

    /// Returns `self + other`.
    fn add(&self, other: &Self) -> F::Element;

    /// Returns `self - other`.
    fn subtract(&self, other: &Self) -> F::Element;
}

/// Raises both `bases` to `(p - 5) / 8 = 2^252 - 3`. One chain of squarings alone would leave the
/// multipliers idle for half of the time.
pub fn raise_to_root_exponent<F: Field>(field: F, bases: &[F::Element; 2]) -> [F::Element; 2] {
    // Squares each of `values` `count` times, and multiplies it by its element of `factors`.
    let square_and_multiply = |values: &[F::Element; 2],
                               count: usize,
                               factors: &[F::Element; 2]| {
        field.run_vectorized(
            #[inline(always)]
            || {
                let [mut first, mut second] = *values;
                for _ in 0..count {
                    first = first.square().to_factor();
                    second = second.square().to_factor();
                }
                [first.multiply(&factors[0]).to_factor(), second.multiply(&factors[1]).to_factor()]
            },
        )
    };
    // `ones_k` has the exponent `2^k - 1`.
    let ones_2 = square_and_multiply(bases, 1, bases);
    let ones_4 = square_and_multiply(&ones_2, 2, &ones_2);
    let ones_5 = square_and_multiply(&ones_4, 1, bases);
    let ones_10 = square_and_multiply(&ones_5, 5, &ones_5);
    let ones_20 = square_and_multiply(&ones_10, 10, &ones_10);
    let ones_40 = square_and_multiply(&ones_20, 20, &ones_20);
    let ones_50 = square_and_multiply(&ones_40, 10, &ones_10);
    let ones_100 = square_and_multiply(&ones_50, 50, &ones_50);
    let ones_200 = square_and_multiply(&ones_100, 100, &ones_100);
    let ones_250 = square_and_multiply(&ones_200, 50, &ones_50);
    square_and_multiply(&ones_250, 2, bases)
}
