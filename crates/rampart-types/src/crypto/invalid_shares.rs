//! Finds the invalid ones among BLS shares of one message; see `journal/invalid-shares.md`.
//!
//! The *error* of a share is `e(share, g) / e(H(message), key)`, which is 1 exactly if it is valid. The
//! error of a sum is the product of the errors, so one pairing check decides both halves of a range.
//! `n` shares therefore take at most `n` checks, and `log2(n) + 1` if one is invalid.

use super::bls::hash_to_negated_point;
use crate::{Digest, Round, ServerIndex, ServerSet, Statement};
use blst::min_sig::{PublicKey, Signature};
use blst::{MultiPoint, blst_fp12, blst_p1_affine, blst_p2_affine};
use std::ops::Range;

/// The size of the pseudorandom factor of each share, which keeps colluding servers' errors from cancelling.
const WEIGHT_BYTES: usize = 8;

/// What a set of shares signs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ShareSubject {
    /// The coin of this certifying round.
    Coin(Round),
    Statement(Statement),
}

/// A failed combination of shares.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("at least one signature share is invalid")]
pub struct InvalidShares;

/// Shares and their keys, each multiplied by its weight.
struct WeightedShares {
    signatures: Vec<Signature>,
    keys: Vec<PublicKey>,
    negated_message: blst_p1_affine,
    generator: blst_p2_affine,
}

impl WeightedShares {
    fn compute_error(&self, range: Range<usize>) -> blst_fp12 {
        let signature = self.signatures[range.clone()].add().to_signature();
        let key = self.keys[range].add().to_public_key();
        let (g2_points, g1_points) =
            ([self.generator, key.into()], [signature.into(), self.negated_message]);
        blst_fp12::miller_loop_n(&g2_points, &g1_points).final_exp()
    }

    /// Appends the indexes of the valid shares in `range`, whose error is `dividend / divisor`.
    fn collect_valid_indexes(
        &self,
        range: Range<usize>,
        (dividend, divisor): (blst_fp12, blst_fp12),
        indexes: &mut Vec<usize>,
    ) {
        if dividend == divisor {
            indexes.extend(range);
        } else if range.len() > 1 {
            let middle = range.start.midpoint(range.end);
            let error = self.compute_error(range.start..middle);
            self.collect_valid_indexes(range.start..middle, (error, blst_fp12::default()), indexes);
            self.collect_valid_indexes(middle..range.end, (dividend, divisor * error), indexes);
        }
    }
}

/// Returns the servers whose signature in `shares` signs `message` under their key.
pub(super) fn find_valid_signers(
    message: &[u8],
    mut shares: Vec<(ServerIndex, Signature, PublicKey)>,
) -> ServerSet {
    // A weight could cancel a component outside the subgroup, and the Miller loop excludes the identity.
    shares.retain(|(_, signature, key)| {
        signature.validate(true).is_ok() && *key != PublicKey::default()
    });
    if shares.is_empty() {
        return ServerSet::EMPTY;
    }
    let encodings = shares.iter().flat_map(|(signer, signature, _)| {
        signer.0.to_le_bytes().into_iter().chain(signature.compress())
    });
    let seed = Digest::compute_sha256(&[&encodings.collect::<Vec<_>>(), message]);
    let multiply_share = |(signer, signature, key): &(ServerIndex, Signature, PublicKey)| {
        let mut weight = Digest::compute_sha256(&[&seed.0, &signer.0.to_le_bytes()]).0;
        weight[0] |= 1;
        let (weight, bit_count) = (&weight[..WEIGHT_BYTES], 8 * WEIGHT_BYTES);
        let signature = [*signature].mult(weight, bit_count).to_signature();
        (signature, [*key].mult(weight, bit_count).to_public_key())
    };
    let (signatures, keys) = shares.iter().map(multiply_share).unzip();
    let (negated_message, generator) = hash_to_negated_point(message);
    let weighted = WeightedShares {
        signatures,
        keys,
        negated_message: negated_message.into(),
        generator: generator.into(),
    };
    let (range, mut indexes) = (0..shares.len(), Vec::new());
    let error = (weighted.compute_error(range.clone()), blst_fp12::default());
    weighted.collect_valid_indexes(range, error, &mut indexes);
    indexes.into_iter().map(|index| shares[index].0).collect()
}
