//! One inclusion proof for many leaves of an RFC 6962 tree.
//!
//! The proof is the hashes of the maximal subtrees that hold none of the leaves, from left to
//! right. For `k` adjacent leaves it has about as many hashes as the proof of one leaf, and its
//! verification computes about `k` node hashes.

use super::ReceiptError;
use crate::merkle::hash_children;
use crate::{Checkpoint, Digest};
use std::{collections::HashMap, ops::Range};

/// The hash of each subtree that a multiproof supplies or determines, by leaf range.
pub(super) type SubtreeHashes = HashMap<Range<u64>, Digest>;

/// Returns the leaf ranges whose subtree hashes prove `leaf_indexes` in a tree of `leaf_count`
/// leaves. The indexes must ascend and be below `leaf_count`.
pub fn list_multiproof_ranges(leaf_count: u64, leaf_indexes: &[u64]) -> Vec<Range<u64>> {
    let mut ranges = Vec::new();
    let mut stack = vec![(0..leaf_count, leaf_indexes)];
    while let Some((range, indexes)) = stack.pop() {
        if indexes.is_empty() {
            ranges.push(range);
        } else if let Some((left, right)) = split_range(&range) {
            let left_count = indexes.partition_point(|index| *index < left.end);
            stack.extend([(right, &indexes[left_count..]), (left, &indexes[..left_count])]);
        }
    }
    ranges
}

/// Checks that the checkpoint's log has `leaves`, which are distinct, ascending and within it.
/// `visit` receives every subtree's hash.
pub(super) fn verify_multiproof(
    checkpoint: &Checkpoint,
    leaves: &[(u64, Digest)],
    proof: &[Digest],
    mut visit: impl FnMut(Range<u64>, Digest),
) -> Result<(), ReceiptError> {
    let mut proof = proof.iter();
    let root = compute_subtree_hash(0..checkpoint.log_size.0, leaves, &mut proof, &mut visit);
    let is_valid = root == Some(checkpoint.log_root) && proof.next().is_none();
    is_valid.then_some(()).ok_or(ReceiptError::Inclusion)
}

/// Returns the hash of the subtree `range`, or `None` if `proof` ends early.
///
/// `leaves` are distinct, ascending and within `range`. `visit` receives every subtree's hash.
pub(super) fn compute_subtree_hash(
    range: Range<u64>,
    leaves: &[(u64, Digest)],
    proof: &mut std::slice::Iter<'_, Digest>,
    visit: &mut impl FnMut(Range<u64>, Digest),
) -> Option<Digest> {
    let hash = match (leaves.first(), split_range(&range)) {
        (None, _) => *proof.next()?,
        (Some((_, leaf_hash)), None) => *leaf_hash,
        (Some(_), Some((left, right))) => {
            let left_count = leaves.partition_point(|(index, _)| *index < left.end);
            let left_hash = compute_subtree_hash(left, &leaves[..left_count], proof, visit)?;
            let right_hash = compute_subtree_hash(right, &leaves[left_count..], proof, visit)?;
            hash_children(&left_hash, &right_hash)
        }
    };
    visit(range, hash);
    Some(hash)
}

/// Returns the RFC 6962 audit path of one of a multiproof's leaves.
pub(super) fn extract_audit_path(
    hashes: &SubtreeHashes,
    leaf_count: u64,
    leaf_index: u64,
) -> Vec<Digest> {
    let mut path = Vec::new();
    let mut range = 0..leaf_count;
    while let Some((left, right)) = split_range(&range) {
        let (child, sibling) = if leaf_index < left.end { (left, right) } else { (right, left) };
        path.push(hashes[&sibling]);
        range = child;
    }
    path.reverse();
    path
}

/// Returns the children of a subtree, or `None` for a leaf.
pub(super) fn split_range(range: &Range<u64>) -> Option<(Range<u64>, Range<u64>)> {
    let left_size = 1 << (range.end - range.start).checked_sub(1)?.checked_ilog2()?;
    let middle = range.start + left_size;
    Some((range.start..middle, middle..range.end))
}
