//! The scalars of the batch equation, modulo the group order `l`.

use curve25519_dalek::Scalar;

/// A batch with an invalid signature passes for at most one in `2^126` choices of the coefficients.
pub const COEFFICIENT_BITS: usize = 126;
/// The size of `l`.
pub const SCALAR_BITS: usize = 253;

/// A little-endian 512-bit integer.
type WideInteger = [u64; 8];

/// Collects the scalars of one batch. It multiplies integers and reduces each result once.
pub struct BatchScalars {
    commitment_scalars: Vec<[u8; 32]>,
    key_scalars: Vec<[u8; 32]>,
    /// `sum(z s)`, whose terms have 379 bits.
    response_sum: WideInteger,
    /// `l - 1`.
    max_response: [u64; 4],
    /// `2^384 mod l`.
    upper_weight: [u64; 4],
}

impl BatchScalars {
    pub fn new(signature_count: usize) -> Self {
        Self {
            commitment_scalars: Vec::with_capacity(signature_count),
            key_scalars: Vec::with_capacity(signature_count + 1),
            response_sum: [0; 8],
            max_response: read_words((-Scalar::ONE).as_bytes()),
            upper_weight: read_words(reduce_integer([0, 0, 0, 0, 0, 0, 1, 0]).as_bytes()),
        }
    }

    /// Adds a signature with the response `s` and the challenge `h`, and takes its coefficient `z` from
    /// `random_bits`. Returns `None` unless `s < l`.
    pub fn add_signature(
        &mut self,
        response: &[u8; 32],
        challenge: &[u8; 64],
        random_bits: u128,
    ) -> Option<()> {
        let (response, mut challenge): ([_; 4], WideInteger) =
            (read_words(response), read_words(challenge));
        response.iter().rev().le(self.max_response.iter().rev()).then_some(())?;
        let coefficient = Scalar::from(random_bits >> (128 - COEFFICIENT_BITS)).to_bytes();
        let coefficient_words: [_; 2] = read_words(&coefficient);
        add_product(&mut self.response_sum, &coefficient_words, &response);

        // This leaves 385 bits of the challenge, so its product with the coefficient has 511.
        let upper_words = [6, 7].map(|index| std::mem::take(&mut challenge[index]));
        add_product(&mut challenge, &upper_words, &self.upper_weight);
        let mut product = [0; 8];
        add_product(&mut product, &coefficient_words, &challenge);
        self.commitment_scalars.push(coefficient);
        self.key_scalars.push(reduce_integer(product).to_bytes());
        Some(())
    }

    /// Returns each `z`, and each `z h` followed by `-sum(z s)`.
    pub fn into_lists(mut self) -> [Vec<[u8; 32]>; 2] {
        self.key_scalars.push((-reduce_integer(self.response_sum)).to_bytes());
        [self.commitment_scalars, self.key_scalars]
    }
}

fn read_words<const N: usize>(bytes: &[u8]) -> [u64; N] {
    std::array::from_fn(|index| u64::from_le_bytes(bytes.as_chunks().0[index]))
}

fn reduce_integer(words: WideInteger) -> Scalar {
    Scalar::from_bytes_mod_order_wide(&words.map(u64::to_le_bytes).as_flattened().as_chunks().0[0])
}

/// Adds `left * right` to `sum`. The result must have at most 512 bits.
fn add_product<const N: usize>(sum: &mut WideInteger, left: &[u64; 2], right: &[u64; N]) {
    for (shift, factor) in left.iter().enumerate() {
        let mut carry = 0;
        for (index, word) in sum[shift..].iter_mut().enumerate() {
            (*word, carry) = factor.carrying_mul_add(*right.get(index).unwrap_or(&0), *word, carry);
        }
    }
}
