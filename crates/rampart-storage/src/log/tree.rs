//! The stored nodes of the Merkle tree.
//!
//! A file holds the nodes from [`TILE_LEVEL`] up, in post-order. Memory holds the newest nodes of
//! every level, which include all siblings on the path of a recent leaf.

use super::record_file::RecordFile;
use parking_lot::RwLock;
use rampart_types::{Digest, merkle::MerkleFrontier};
use std::collections::VecDeque;

/// Nodes below this level are recomputed from a tile of `1 << TILE_LEVEL` entries.
pub(super) const TILE_LEVEL: u8 = 6;
/// Higher levels keep as many nodes in memory as this one. That costs little, and saves the proof of
/// an older leaf one read for each of them.
const MAX_HALVING_LEVEL: u8 = TILE_LEVEL - 1;
/// The limit on nodes added in one hold of the lock that proofs take.
const MAX_NODES_PER_LOCK: usize = 1024;

pub(super) struct Tree {
    pub stored_nodes: RecordFile<Digest>,
    recent_levels: RwLock<Vec<RecentLevel>>,
    recent_leaf_count: usize,
}

#[derive(Default)]
struct RecentLevel {
    first_index: u64,
    nodes: VecDeque<Digest>,
}

impl Tree {
    pub fn new(
        stored_nodes: RecordFile<Digest>,
        frontier: &MerkleFrontier,
        recent_leaf_count: usize,
    ) -> Self {
        let size = frontier.get_size();
        let mut roots = frontier.get_subtree_roots().iter().rev().copied();
        let create_level = |level: u32| {
            let node_count = size >> level;
            let nodes = roots.by_ref().take(node_count as usize % 2).collect();
            RecentLevel { first_index: node_count & !1, nodes }
        };
        let levels = (0..u64::BITS - size.leading_zeros()).map(create_level).collect();
        Self { stored_nodes, recent_levels: RwLock::new(levels), recent_leaf_count }
    }

    /// Appends `leaf_hashes` to a tree of `old_size` leaves. `interior_levels` is the result of
    /// [`MerkleFrontier::extend`].
    pub fn append(&self, old_size: u64, leaf_hashes: &[Digest], interior_levels: &[Vec<Digest>]) {
        let levels = [leaf_hashes].into_iter().chain(interior_levels.iter().map(Vec::as_slice));
        let mut upper_nodes = Vec::new();
        for (level, nodes) in (0..).zip(levels) {
            if level >= TILE_LEVEL {
                let record_indexes = (old_size >> level..).map(|i| get_record_index(level, i));
                upper_nodes.extend(record_indexes.zip(nodes));
            }
            for chunk in nodes.chunks(MAX_NODES_PER_LOCK) {
                self.append_recent_nodes(level, chunk);
            }
        }
        upper_nodes.sort_unstable_by_key(|(record_index, _)| *record_index);
        self.stored_nodes.append(upper_nodes.into_iter().map(|(_, hash)| *hash));
    }

    fn append_recent_nodes(&self, level: u8, nodes: &[Digest]) {
        let mut levels = self.recent_levels.write();
        if usize::from(level) == levels.len() {
            levels.push(RecentLevel::default());
        }
        let recent = &mut levels[usize::from(level)];
        recent.nodes.extend(nodes);
        // The extra nodes are the left sibling and a partly expired parent.
        let kept_count = (self.recent_leaf_count >> level.min(MAX_HALVING_LEVEL)) + 3;
        let surplus = recent.nodes.len().saturating_sub(kept_count);
        recent.nodes.drain(..surplus);
        recent.first_index += surplus as u64;
    }

    pub fn get_recent_node(&self, level: u8, index: u64) -> Option<Digest> {
        let levels = self.recent_levels.read();
        let level = levels.get(usize::from(level))?;
        level.nodes.get(index.checked_sub(level.first_index)? as usize).copied()
    }
}

/// Returns the number of stored nodes in a tree of `leaf_count` leaves.
pub(super) fn count_stored_nodes(leaf_count: u64) -> u64 {
    let tile_count = leaf_count >> TILE_LEVEL;
    2 * tile_count - u64::from(tile_count.count_ones())
}

/// Returns the record index of a node at or above [`TILE_LEVEL`].
pub(super) fn get_record_index(level: u8, index: u64) -> u64 {
    let last_leaf_index = ((index + 1) << level) - 1;
    count_stored_nodes(last_leaf_index) + u64::from(level - TILE_LEVEL)
}
