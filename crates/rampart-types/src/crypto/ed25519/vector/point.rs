//! Points of the curve `-x^2 + y^2 = 1 + d x^2 y^2`, one in each vector lane.
//!
//! The addition of Hisil, Wong, Carter and Dawson is complete on this curve, so no input is a special case.

use super::field::{
    Constant, Factor, Field, LaneMask, MAX_LANE_COUNT, Summand, raise_to_root_exponent,
};

const ZERO: Constant = [0; _];
const ONE: Constant = [1, 0, 0, 0, 0];
/// `(p + 1) / 2`.
const ONE_HALF: Constant =
    [0x7fffffffffff7, 0x7ffffffffffff, 0x7ffffffffffff, 0x7ffffffffffff, 0x3ffffffffffff];
/// `d = -121665 / 121666`.
const CURVE_CONSTANT: Constant =
    [0x34dca135978a3, 0x1a8283b156ebd, 0x5e7a26001c029, 0x739c663a03cbb, 0x52036cee2b6ff];
/// `2^((p - 1) / 4)`.
const ROOT_OF_MINUS_ONE: Constant =
    [0x61b274a0ea0b0, 0xd5a5fc8f189d, 0x7ef5e9cbd0c60, 0x78595a6804c9e, 0x2b8324804fc1d];

/// Decoded points as `(y + x) / 2`, `(y - x) / 2` and `d x y`, which saves an addition two products.
#[derive(Clone, Copy)]
pub struct AffinePoints<F: Field> {
    half_sum: F::Element,
    half_difference: F::Element,
    scaled_product: F::Element,
}

/// Points as `(X, Y, Z, T)`, with `x = X / Z`, `y = Y / Z` and `x y = T / Z`.
#[derive(Clone, Copy)]
pub struct ExtendedPoints<F: Field> {
    pub field: F,
    pub coordinates: [F::Product; 4],
}

/// The `y` of encoded points, and `x^2 = (y^2 - 1) / (d y^2 + 1)`.
struct Fraction<F: Field> {
    y: F::Element,
    numerator: F::Element,
    denominator: F::Element,
}

impl<F: Field> Fraction<F> {
    fn from_encodings(field: F, encodings: &[[u8; 32]; MAX_LANE_COUNT]) -> Self {
        field.run_vectorized(
            #[inline(always)]
            || {
                let (y, one) =
                    (field.load_encodings(encodings), field.load_constant(ONE).to_summand());
                let square = y.square();
                let scaled_square =
                    square.to_factor().multiply(&field.load_constant(CURVE_CONSTANT));
                Self { y, numerator: square.subtract(&one), denominator: scaled_square.add(&one) }
            },
        )
    }

    /// Returns the square root, if every lane has one. It is `power` times the numerator, or the
    /// product of that with the root of -1.
    #[inline(always)]
    fn select_root(&self, field: F, power: &F::Element) -> Option<F::Element> {
        let candidate = self.numerator.multiply(power).to_factor();
        let product = candidate.square().to_factor().multiply(&self.denominator);
        let numerator = self.numerator.to_summand();
        let equal_lanes = product.subtract(&numerator).find_zero_lanes();
        let opposite_lanes = product.add(&numerator).find_zero_lanes();
        let other_root = candidate.multiply(&field.load_constant(ROOT_OF_MINUS_ONE)).to_factor();
        (equal_lanes | opposite_lanes == F::ALL_LANES)
            .then_some(other_root.replace_lanes(equal_lanes, &candidate))
    }
}

impl<F: Field> AffinePoints<F> {
    /// Decodes two groups of points, or returns `None` if one is not on the curve. As ZIP-215
    /// requires, `y` may exceed `p`, and the sign bit may be set for `x = 0`.
    pub fn decode_groups(field: F, groups: &[[[u8; 32]; MAX_LANE_COUNT]; 2]) -> Option<[Self; 2]> {
        let fractions = [
            Fraction::from_encodings(field, &groups[0]),
            Fraction::from_encodings(field, &groups[1]),
        ];
        let compute_base = |fraction: &Fraction<F>| {
            field.run_vectorized(
                #[inline(always)]
                || fraction.numerator.multiply(&fraction.denominator).to_factor(),
            )
        };
        let bases = [compute_base(&fractions[0]), compute_base(&fractions[1])];
        let powers = raise_to_root_exponent(field, &bases);
        let decode_group = |index: usize| {
            let encodings = groups[index][..F::LANE_COUNT].iter();
            let signs = encodings.rfold(0, |mask, bytes| mask << 1 | bytes[31] >> 7);
            field.run_vectorized(
                #[inline(always)]
                || {
                    let x = fractions[index].select_root(field, &powers[index])?;
                    let negated_x =
                        field.load_constant(ZERO).to_summand().subtract(&x.to_summand());
                    let x = x.replace_lanes(x.find_odd_lanes() ^ signs, &negated_x);
                    Some(Self::from_coordinates(field, &x, &fractions[index].y))
                },
            )
        };
        Some([decode_group(0)?, decode_group(1)?])
    }

    /// Writes the point of each lane to that element of `points`.
    pub fn scatter_lanes(&self, field: F, points: &mut [F::PackedPoint]) {
        field.run_vectorized(
            #[inline(always)]
            || {
                let (sum, difference) =
                    (self.half_sum.to_summand(), self.half_difference.to_summand());
                let coordinates = [sum, difference, self.scaled_product.to_summand(), sum];
                field.scatter_lanes(&coordinates, points, &std::array::from_fn(|lane| lane));
            },
        )
    }

    /// Puts `points[indexes[lane]]`, which [`Self::scatter_lanes`] has written, into each lane.
    pub fn gather_lanes(
        field: F,
        points: &[F::PackedPoint],
        indexes: &[usize; MAX_LANE_COUNT],
    ) -> Self {
        field.run_vectorized(
            #[inline(always)]
            || {
                let [sum, difference, product, _] = field.gather_lanes(points, indexes);
                Self {
                    half_sum: sum.to_factor(),
                    half_difference: difference.to_factor(),
                    scaled_product: product.to_factor(),
                }
            },
        )
    }

    #[inline(always)]
    fn from_coordinates(field: F, x: &F::Element, y: &F::Element) -> Self {
        let one_half = field.load_constant(ONE_HALF);
        let (half_x, half_y) = (x.multiply(&one_half), y.multiply(&one_half));
        let scaled_product =
            x.multiply(y).to_factor().multiply(&field.load_constant(CURVE_CONSTANT));
        Self {
            half_sum: half_y.add(&half_x),
            half_difference: half_y.subtract(&half_x),
            scaled_product: scaled_product.to_factor(),
        }
    }
}

impl<F: Field> ExtendedPoints<F> {
    /// Returns the neutral element in every lane.
    #[inline(always)]
    pub fn create_identity(field: F) -> Self {
        let zero = field.load_constant(ZERO).to_summand();
        let one = field.load_constant(ONE).to_summand();
        Self { field, coordinates: [zero, one, one, zero] }
    }

    /// Adds the one point `points[lane]` to every lane, or subtracts it in `negative_lanes`.
    #[inline(always)]
    pub fn add_affine(
        &self,
        points: &AffinePoints<F>,
        lane: usize,
        negative_lanes: LaneMask,
    ) -> Self {
        let [x, y, z, t] = &self.coordinates;
        let sum = points.half_sum.broadcast_lane(lane);
        let difference = points.half_difference.broadcast_lane(lane);
        let a = y.subtract(x).multiply(&difference.replace_lanes(negative_lanes, &sum));
        let b = y.add(x).multiply(&sum.replace_lanes(negative_lanes, &difference));
        let c = t.to_factor().multiply(&points.scaled_product.broadcast_lane(lane));
        let (f, g) = (z.subtract(&c), z.add(&c));
        self.complete_addition(
            &b.subtract(&a),
            &f.replace_lanes(negative_lanes, &g),
            &g.replace_lanes(negative_lanes, &f),
            &b.add(&a),
        )
    }

    /// Returns `self + other`.
    pub fn add(&self, other: &Self) -> Self {
        let ([x, y, z, t], [other_x, other_y, other_z, other_t]) =
            (&self.coordinates, &other.coordinates);
        self.field.run_vectorized(
            #[inline(always)]
            || {
                let scaled_t = t.add(t).multiply(&self.field.load_constant(CURVE_CONSTANT));
                let a = y.subtract(x).multiply(&other_y.subtract(other_x));
                let b = y.add(x).multiply(&other_y.add(other_x));
                let c = scaled_t.to_factor().multiply(&other_t.to_factor());
                let d = z.add(z).multiply(&other_z.to_factor());
                self.complete_addition(&b.subtract(&a), &d.subtract(&c), &d.add(&c), &b.add(&a))
            },
        )
    }

    /// The arguments have the names of the formula `add-2008-hwcd-3`.
    #[inline(always)]
    fn complete_addition(
        &self,
        e: &F::Element,
        f: &F::Element,
        g: &F::Element,
        h: &F::Element,
    ) -> Self {
        let coordinates = [e.multiply(f), g.multiply(h), f.multiply(g), e.multiply(h)];
        Self { field: self.field, coordinates }
    }

    /// Returns `self * 2^bit_count`.
    pub fn shift_left(mut self, bit_count: usize) -> Self {
        let [x, y, z, t] = &mut self.coordinates;
        self.field.run_vectorized(
            #[inline(always)]
            || {
                // The names are those of the formula `dbl-2008-hwcd`, with `f` and `h` negated.
                for remaining_count in (0..bit_count).rev() {
                    let (a, b) = (x.to_factor().square(), y.to_factor().square());
                    let c = z.add(z).multiply(&z.to_factor());
                    let e = x.add(x).multiply(&y.to_factor()).to_factor();
                    let (g, h) = (b.subtract(&a), b.add(&a));
                    let f = c.subtract(&g.to_summand());
                    (*y, *x, *z) = (g.multiply(&h), e.multiply(&f), f.multiply(&g));
                    // A doubling does not read `T`.
                    if remaining_count == 0 {
                        *t = e.multiply(&h);
                    }
                }
            },
        );
        self
    }

    /// Returns the point of `lane` in every lane.
    pub fn broadcast_lane(mut self, lane: usize) -> Self {
        self.field.run_vectorized(
            #[inline(always)]
            || {
                for coordinate in &mut self.coordinates {
                    *coordinate = coordinate.to_factor().broadcast_lane(lane).to_summand();
                }
            },
        );
        self
    }

    /// Returns whether every lane holds the neutral element. `Z = 0` is no point at all.
    pub fn is_identity(&self) -> bool {
        let [x, y, z, _] = &self.coordinates;
        self.field.run_vectorized(
            #[inline(always)]
            || {
                x.to_factor().find_zero_lanes()
                    & y.subtract(z).find_zero_lanes()
                    & !z.to_factor().find_zero_lanes()
                    == F::ALL_LANES
            },
        )
    }
}
