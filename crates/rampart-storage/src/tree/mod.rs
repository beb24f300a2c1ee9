//! The stored nodes of the Merkle tree (G5).
//!
//! Only the nodes of some levels, the *tiers*, are stored. Tier 0 is the leaves, which are computed
//! from the entries. Tier 1 is in a file of each segment. Tier 2 is the stripe roots, and it and each
//! higher tier have one file. Memory holds the newest nodes of every level.

mod reader;

pub(crate) use reader::NodeReader;

use crate::checksum::{append_checksum, strip_checksum};
use crate::disk::open_or_create_file;
use crate::segment::SegmentSet;
use crate::{Disk, DiskFile};
use parking_lot::{Mutex, RwLock};
use rampart_types::{Digest, Position, StripeTable, merkle::MerkleFrontier};
use std::collections::{BTreeMap, VecDeque, btree_map};
use std::{io, sync::Arc};

/// A hash and its checksum.
const ROW_BYTES: usize = 36;
/// The levels between two tiers above the stripes. The 64 children of a node fit one page.
const UPPER_TIER_HEIGHT: u8 = 6;
/// Higher levels keep as many nodes in memory as this one. That costs little, and saves the proof of
/// an older leaf the reads of the upper tiers.
const MAX_HALVING_LEVEL: u8 = 5;
/// The limit on nodes added in one hold of the lock that proofs take.
const MAX_NODES_PER_LOCK: usize = 1024;

pub(crate) struct Tree {
    disk: Arc<dyn Disk>,
    segments: Arc<SegmentSet>,
    stripe_level: u8,
    /// By tier, from 2.
    files: Mutex<BTreeMap<u8, Arc<dyn DiskFile>>>,
    recent_levels: RwLock<Vec<RecentLevel>>,
    recent_leaf_count: usize,
    /// The leaves whose nodes are not stored, except for these subtree roots.
    missing_prefix: RwLock<Arc<MerkleFrontier>>,
}

#[derive(Default)]
struct RecentLevel {
    first_index: u64,
    nodes: VecDeque<Digest>,
}

impl RecentLevel {
    /// Appends `nodes`, and keeps the last `kept_count`. The capacity never exceeds that count, because
    /// a ring buffer makes all of its capacity resident in time.
    fn append_nodes(&mut self, nodes: &[Digest], kept_count: usize) {
        let length = self.nodes.len() + nodes.len();
        let surplus = length.saturating_sub(kept_count);
        let drained_count = surplus.min(self.nodes.len());
        self.nodes.drain(..drained_count);
        if length - surplus > self.nodes.capacity() {
            self.nodes.reserve_exact((2 * length).min(kept_count) - self.nodes.len());
        }
        self.nodes.extend(&nodes[surplus - drained_count..]);
        self.first_index += surplus as u64;
    }
}

fn build_recent_levels(frontier: &MerkleFrontier) -> Vec<RecentLevel> {
    let size = frontier.get_size();
    let mut roots = frontier.get_subtree_roots().iter().rev().copied();
    let create_level = |level: u32| {
        let node_count = size >> level;
        let nodes = roots.by_ref().take(node_count as usize % 2).collect();
        RecentLevel { first_index: node_count & !1, nodes }
    };
    (0..u64::BITS - size.leading_zeros()).map(create_level).collect()
}

impl Tree {
    pub fn new(
        disk: Arc<dyn Disk>,
        segments: Arc<SegmentSet>,
        stripe_entry_count: u64,
        (missing_prefix, frontier): (MerkleFrontier, &MerkleFrontier),
        recent_leaf_count: usize,
    ) -> Self {
        Self {
            disk,
            segments,
            stripe_level: stripe_entry_count.ilog2() as u8,
            files: Mutex::default(),
            recent_levels: build_recent_levels(frontier).into(),
            missing_prefix: Arc::new(missing_prefix).into(),
            recent_leaf_count,
        }
    }

    pub fn get_missing_prefix(&self) -> Arc<MerkleFrontier> {
        self.missing_prefix.read().clone()
    }

    /// Continues after `frontier`, which ends at a stripe, and forgets all nodes below it.
    pub fn restart_at(&self, frontier: &MerkleFrontier) {
        *self.missing_prefix.write() = Arc::new(frontier.clone());
        *self.recent_levels.write() = build_recent_levels(frontier);
    }

    /// Stores the nodes from the stripe roots of `table` up, without a sync, if the missing prefix
    /// ends with its segment.
    pub fn prepend_table(&self, table: &StripeTable) -> io::Result<()> {
        let (previous, missing_prefix) = (&table.previous_frontier, self.get_missing_prefix());
        let stripe_count = previous.get_size() >> self.stripe_level;
        let mut frontier = MerkleFrontier::new(stripe_count, previous.get_subtree_roots().to_vec())
            .map_err(io::Error::other)?;
        let roots: Vec<_> = table.rows.iter().map(|row| row.subtree_root).collect();
        let interior_levels = frontier.extend(&roots);
        if frontier.get_subtree_roots() != missing_prefix.get_subtree_roots() {
            return Ok(());
        }
        let levels = [roots].into_iter().chain(interior_levels).step_by(UPPER_TIER_HEIGHT.into());
        for (tier, nodes) in (2..).zip(levels) {
            self.write_nodes(tier, previous.get_size() >> self.get_level(tier), &nodes)?;
        }
        let mut current_prefix = self.missing_prefix.write();
        if Arc::ptr_eq(&current_prefix, &missing_prefix) {
            *current_prefix = Arc::new(previous.clone());
        }
        Ok(())
    }

    fn get_level(&self, tier: u8) -> u8 {
        match tier {
            0 => 0,
            1 => self.stripe_level / 2,
            _ => self.stripe_level + (tier - 2) * UPPER_TIER_HEIGHT,
        }
    }

    /// Appends `leaf_hashes` to a tree of `old_size` leaves, without a sync. `interior_levels` is
    /// the result of [`MerkleFrontier::extend`].
    pub fn append_leaves(
        &self,
        old_size: u64,
        leaf_hashes: &[Digest],
        interior_levels: &[Vec<Digest>],
    ) -> io::Result<()> {
        let levels = [leaf_hashes].into_iter().chain(interior_levels.iter().map(Vec::as_slice));
        let levels: Vec<_> = levels.collect();
        for (level, nodes) in (0..).zip(&levels) {
            nodes.chunks(MAX_NODES_PER_LOCK).for_each(|it| self.append_recent_nodes(level, it));
        }
        for tier in 1.. {
            let level = self.get_level(tier);
            let Some(nodes) = levels.get(usize::from(level)) else { break };
            self.write_nodes(tier, old_size >> level, nodes)?;
        }
        Ok(())
    }

    fn append_recent_nodes(&self, level: u8, nodes: &[Digest]) {
        let mut levels = self.recent_levels.write();
        if usize::from(level) == levels.len() {
            levels.push(RecentLevel::default());
        }
        // The extra nodes are the left sibling and a partly expired parent.
        let kept_count = (self.recent_leaf_count >> level.min(MAX_HALVING_LEVEL)) + 3;
        levels[usize::from(level)].append_nodes(nodes, kept_count);
    }

    pub fn get_recent_node(&self, level: u8, index: u64) -> Option<Digest> {
        let levels = self.recent_levels.read();
        let level = levels.get(usize::from(level))?;
        level.nodes.get(index.checked_sub(level.first_index)? as usize).copied()
    }

    /// Makes the tiers from 2 on durable.
    pub fn sync_files(&self) -> io::Result<()> {
        let files = self.files.lock().clone();
        files.values().try_for_each(|file| file.sync())
    }

    /// Evicts the tiers from 2 on from the page cache.
    pub fn evict_files(&self) -> io::Result<()> {
        let files = self.files.lock().clone();
        files.values().try_for_each(|file| file.evict_cache(0..file.get_length()?))
    }

    /// Returns the file of a node, its offset, and the number of nodes from it to the file's end.
    fn locate_node(&self, tier: u8, index: u64) -> io::Result<(Arc<dyn DiskFile>, u64, u64)> {
        let level = self.get_level(tier);
        if tier == 1 {
            let (segment, last_position) =
                self.segments.find_segment(Position(index << level) + 1)?;
            let row_index = index - ((segment.get_first_position().0 - 1) >> level);
            let node_count = (last_position.0 >> level) - index;
            return Ok((segment.get_nodes_file(), row_index * ROW_BYTES as u64, node_count));
        }
        let file = match self.files.lock().entry(tier) {
            btree_map::Entry::Occupied(slot) => slot.get().clone(),
            btree_map::Entry::Vacant(slot) => {
                slot.insert(open_or_create_file(&*self.disk, &format!("tree-{level}"))?).clone()
            }
        };
        Ok((file, index * ROW_BYTES as u64, u64::MAX))
    }

    fn write_nodes(&self, tier: u8, mut index: u64, mut nodes: &[Digest]) -> io::Result<()> {
        while !nodes.is_empty() {
            let (file, offset, max_count) = self.locate_node(tier, index)?;
            let (mut bytes, part) = (Vec::new(), &nodes[..nodes.len().min(max_count as usize)]);
            for node in part {
                let start = bytes.len();
                bytes.extend_from_slice(&node.0);
                append_checksum(&mut bytes, start, index);
                index += 1;
            }
            file.write_at(offset, &bytes)?;
            if tier == 1 {
                self.segments.find_segment(Position(index << self.get_level(1)))?.0.mark_dirty();
            }
            nodes = &nodes[part.len()..];
        }
        Ok(())
    }

    /// Returns `node_count` nodes with one ancestor in the next tier, and `None` for corrupt ones.
    fn read_nodes(&self, tier: u8, index: u64, node_count: u64) -> io::Result<Vec<Option<Digest>>> {
        let (file, offset, _) = self.locate_node(tier, index)?;
        let mut bytes = file.read_at(offset, node_count as usize * ROW_BYTES)?;
        bytes.resize(node_count as usize * ROW_BYTES, 0);
        let decode_row = |(row, index)| strip_checksum(row, index)?.try_into().ok().map(Digest);
        Ok(bytes.chunks(ROW_BYTES).zip(index..).map(decode_row).collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_level_keeps_its_last_nodes_without_spare_capacity() {
        let create_node = |index: u64| Digest::compute_blake3(&index.to_le_bytes());
        let (mut level, mut node_count) = (RecentLevel::default(), 0);
        for length in [1, 30, 60, 9, 7, 0, 250, 100, 99] {
            level.append_nodes(
                &Vec::from_iter((node_count..node_count + length).map(create_node)),
                100,
            );
            node_count += length;
            assert_eq!(level.first_index, node_count.saturating_sub(100));
            assert!(
                level.nodes.iter().copied().eq((level.first_index..node_count).map(create_node))
            );
            assert!(level.nodes.capacity() <= 100, "the capacity is {}", level.nodes.capacity());
        }
    }
}
