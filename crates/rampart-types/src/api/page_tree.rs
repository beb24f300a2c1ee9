//! The part of the log's Merkle tree that one page determines.

use super::ReceiptError;
use super::multiproof::split_range;
use crate::merkle::{MerkleFrontier, hash_children};
use crate::{Checkpoint, Digest, Position};
use std::ops::Range;

/// The nodes over a page's leaves, which give the root of the log before the page and after each
/// of its entries.
///
/// The multiproof of consecutive leaves starts with the frontier of all earlier leaves, so those
/// roots need no further proof.
#[derive(Clone, Debug)]
pub struct PageTree {
    /// The log before the page.
    frontier: MerkleFrontier,
    /// The nodes that the page completes, by level. Level 0 has its leaves.
    levels: Vec<Vec<Digest>>,
}

impl PageTree {
    /// Checks that the checkpoint's log has `leaf_hashes` from `first_index`. They must not be
    /// empty, and must be within `log_size`.
    pub(super) fn verify_leaves(
        checkpoint: &Checkpoint,
        first_index: u64,
        leaf_hashes: Vec<Digest>,
        proof: &[Digest],
    ) -> Result<Self, ReceiptError> {
        let (left_hashes, right_hashes) = proof
            .split_at_checked(first_index.count_ones() as usize)
            .ok_or(ReceiptError::Inclusion)?;
        let frontier = MerkleFrontier::new(first_index, left_hashes.to_vec())
            .expect("left_hashes has one root for each set bit of first_index");
        let mut levels = frontier.clone().extend(&leaf_hashes);
        levels.insert(0, leaf_hashes);
        let (tree, mut right_hashes) = (Self { frontier, levels }, right_hashes.iter());
        let root = tree.hash_subtree(0..checkpoint.log_size.0, &mut right_hashes);
        let is_valid = root == Some(checkpoint.log_root) && right_hashes.next().is_none();
        is_valid.then_some(tree).ok_or(ReceiptError::Inclusion)
    }

    /// Returns the root of the first `log_size` entries, or `None` unless `log_size` is a position
    /// of the page or the one before it.
    pub fn compute_root(&self, log_size: Position) -> Option<Digest> {
        match log_size.0.checked_sub(self.frontier.get_size())? {
            0 => Some(self.frontier.compute_root()),
            _ => self.hash_subtree(0..log_size.0, &mut [].iter()),
        }
    }

    /// Returns the hash of the subtree `range`. `right_hashes` supplies the subtrees after the page.
    fn hash_subtree(
        &self,
        range: Range<u64>,
        right_hashes: &mut std::slice::Iter<'_, Digest>,
    ) -> Option<Digest> {
        let first_index = self.frontier.get_size();
        let end_index = first_index + self.levels[0].len() as u64;
        let leaf_count = range.end - range.start;
        if range.start >= end_index {
            right_hashes.next().copied()
        } else if range.end <= first_index {
            Some(self.frontier.get_subtree_roots()[range.start.count_ones() as usize])
        } else if range.end <= end_index && leaf_count.is_power_of_two() {
            let level = leaf_count.ilog2();
            let offset = (range.start >> level) - (first_index >> level);
            Some(self.levels[level as usize][offset as usize])
        } else {
            let (left, right) = split_range(&range)?;
            let left_hash = self.hash_subtree(left, right_hashes)?;
            Some(hash_children(&left_hash, &self.hash_subtree(right, right_hashes)?))
        }
    }
}
