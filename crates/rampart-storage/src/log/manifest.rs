//! The manifest, which says how much of the log the derived files cover.

use crate::accounts::RegistrationPrefix;
use crate::index::IndexDescriptor;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_core::ledger::CertifiedBlock;
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{CertifiedState, CommitIndex, DayEnd, Digest, Position};
use std::{io, sync::Arc};

pub(super) const MANIFEST_FILE_NAME: &str = "index-manifest";

#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct Manifest {
    pub tip: Arc<LogTip>,
    /// The first position of each retained segment.
    pub segment_positions: Vec<Position>,
    /// The leaves whose Merkle nodes are not stored.
    pub missing_prefix: MerkleFrontier,
    pub id_index: IndexDescriptor,
    pub day_ends: Vec<(Position, DayEnd)>,
}

/// The end of a block.
#[derive(Clone, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct LogTip {
    pub head: Option<Arc<CertifiedState>>,
    /// The log size while there is no `head`: 0, or that of an installed snapshot.
    pub base_size: Position,
    /// The roots of the maximal perfect subtrees, largest first.
    pub subtree_roots: Vec<Digest>,
    /// The size of all entries, and of those in the newest segment, as G1 counts it.
    pub entry_bytes: u64,
    pub segment_entry_bytes: u64,
    /// The first position of the oldest file that has had a later entry before `head` was appended.
    pub first_detached_file: Option<Position>,
    pub registrations: RegistrationPrefix,
}

/// The tree's growth by a block whose root is verified.
pub(super) struct TreeExtension {
    pub frontier: MerkleFrontier,
    pub interior_levels: Vec<Vec<Digest>>,
}

impl LogTip {
    pub fn get_log_size(&self) -> Position {
        self.head.as_ref().map_or(self.base_size, |head| head.certificate.checkpoint.log_size)
    }

    pub fn get_commit_index(&self) -> CommitIndex {
        super::head_file::get_commit_index(&self.head)
    }

    /// Returns the tree after `leaf_hashes`, if it is that of `state`.
    pub fn extend_to(
        &self,
        leaf_hashes: &[Digest],
        state: &CertifiedState,
    ) -> Option<TreeExtension> {
        let checkpoint = &state.certificate.checkpoint;
        let mut frontier =
            MerkleFrontier::new(self.get_log_size().0, self.subtree_roots.clone()).ok()?;
        let interior_levels = frontier.extend(leaf_hashes);
        (frontier.get_size() == checkpoint.log_size.0
            && frontier.compute_root() == checkpoint.log_root)
            .then_some(TreeExtension { frontier, interior_levels })
    }

    /// Checks that `block` follows the tip and has the certified root.
    pub fn extend_tree(&self, block: &CertifiedBlock) -> io::Result<TreeExtension> {
        let (log_size, checkpoint) = (self.get_log_size(), &block.state.certificate.checkpoint);
        let positions = block.entries.iter().map(|entry| entry.position.0);
        let extension = self.extend_to(&block.leaf_hashes, &block.state);
        extension.filter(|_| positions.eq(log_size.0 + 1..=checkpoint.log_size.0)).ok_or_else(
            || {
                io::Error::other(format!(
                    "block of commit {} does not extend log size {log_size} to its certified root",
                    checkpoint.commit_index
                ))
            },
        )
    }
}
