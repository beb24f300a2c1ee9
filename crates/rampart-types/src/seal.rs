//! What members state about a segment before it may be pruned (H2).

use crate::merkle::MerkleFrontier;
use crate::{Digest, Position, encode};
use borsh::{BorshDeserialize, BorshSerialize};

/// Names the stripe table and the snapshot of one generation of a segment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Seal {
    /// Counts from 0.
    pub segment_index: u64,
    pub first_position: Position,
    pub last_position: Position,
    /// The position of the latest enacted order that names a position in the segment, or 0.
    pub generation: Position,
    /// The result of [`StripeTable::compute_digest`].
    pub table_digest: Digest,
    /// The BLAKE3 hash of the manifest of the snapshot at `last_position`.
    pub manifest_digest: Digest,
}

impl Seal {
    /// Returns the digest that checkpoints carry for the newest sealed segment.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute_sha256(&[b"rampart/seal/v1", &encode(self)])
    }
}

/// What verifies the fragments and the entries of one stripe.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StripeRow {
    /// The stripe's node in the log's Merkle tree.
    pub subtree_root: Digest,
    pub fragment_root: Digest,
    /// The length of the stripe's canonical entries.
    pub byte_count: u32,
}

impl StripeRow {
    /// Returns `false` for a row of a draft table, which has only its subtree root. No seal covers one.
    pub fn is_encoded(&self) -> bool {
        self.byte_count > 0
    }
}

/// The stripes of one segment.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StripeTable {
    /// The log before the segment, so that a table can be used without the earlier ones.
    pub previous_frontier: MerkleFrontier,
    pub rows: Vec<StripeRow>,
}

impl StripeTable {
    /// Returns the BLAKE3 hash of the encoding.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute_blake3(&encode(self))
    }

    /// Returns the frontier of the log that ends with the segment.
    pub fn compute_frontier(&self, stripe_entry_count: u64) -> MerkleFrontier {
        let mut frontier = self.previous_frontier.clone();
        for row in &self.rows {
            frontier.push_subtree(stripe_entry_count.ilog2(), row.subtree_root);
        }
        frontier
    }
}
