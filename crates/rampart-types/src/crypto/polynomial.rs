//! A secret polynomial and its Feldman commitment in G2.

use super::secrets::BlsSecretKey;
use blst::{BLST_ERROR, MultiPoint, min_sig::PublicKey};
use commonware_cryptography::bls12381::primitives::group::Scalar;
use commonware_math::algebra::{Additive, Random};
use rand::CryptoRng;

/// The size of an uncompressed point. Decoding it needs no square root.
pub(super) const POINT_BYTES: usize = 192;

/// Random nonzero coefficients, the constant first.
pub(super) struct SecretPolynomial(Vec<Scalar>);

impl SecretPolynomial {
    pub fn generate(degree: usize, rng: &mut impl CryptoRng) -> Self {
        Self((0..=degree).map(|_| Scalar::random(&mut *rng)).collect())
    }

    pub fn evaluate(&self, point: u64) -> Scalar {
        let point = Scalar::from_u64(point);
        self.0.iter().rev().fold(Scalar::zero(), |value, coefficient| value * &point + coefficient)
    }

    /// Returns the concatenated public keys of the coefficients.
    pub fn encode_commitment(&self) -> Vec<u8> {
        self.0.iter().flat_map(|coefficient| multiply_generator(coefficient).serialize()).collect()
    }
}

/// The public keys of a polynomial's coefficients, the constant first. They are on the curve.
pub(super) struct Commitment(Vec<PublicKey>);

impl Commitment {
    /// Returns `None` unless `bytes` holds exactly `degree + 1` curve points.
    pub fn decode(bytes: &[u8], degree: usize) -> Option<Self> {
        if bytes.len() != (degree + 1) * POINT_BYTES {
            return None;
        }
        let points = bytes.chunks(POINT_BYTES).map(|point| PublicKey::deserialize(point).ok());
        points.collect::<Option<_>>().map(Self)
    }

    /// Returns the commitment to the sum of polynomials of one degree. There must be at least one.
    pub fn add_all(commitments: &[Self]) -> Self {
        let add_coefficients = |index: usize| {
            let points: Vec<_> = commitments.iter().map(|commitment| commitment.0[index]).collect();
            points.add().to_public_key()
        };
        Self((0..commitments[0].0.len()).map(add_coefficients).collect())
    }

    pub fn is_in_subgroup(&self) -> bool {
        self.0.iter().all(|point| point.validate() != Err(BLST_ERROR::BLST_POINT_NOT_IN_GROUP))
    }

    /// Returns the public key of the polynomial's value. For an 11-bit `point`, Horner's rule is
    /// cheaper than a multi-scalar multiplication by full-size powers.
    pub fn evaluate(&self, point: u64) -> PublicKey {
        let bit_count = (point | 1).ilog2() as usize + 1;
        self.0.iter().rev().fold(PublicKey::default(), |value, coefficient| {
            let mut product = [value].mult(&point.to_le_bytes(), bit_count);
            product.add_public_key(coefficient, false).expect("only validation can fail");
            product.to_public_key()
        })
    }

    /// Returns whether `share` is the polynomial's value at `point`.
    pub fn verify_share(&self, point: u64, share: &Scalar) -> bool {
        self.evaluate(point) == multiply_generator(share)
    }
}

/// The default public key is the point at infinity.
pub(super) fn multiply_generator(scalar: &Scalar) -> PublicKey {
    BlsSecretKey::from_scalar(scalar).map(|key| key.0.sk_to_pk()).unwrap_or_default()
}
