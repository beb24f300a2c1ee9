//! Reads Merkle nodes, verifies them against the certified frontier, and builds proofs from them.

use super::Tree;
use crate::error::{LogError, LogResult};
use rampart_core::ledger::{SealedStripe, StoreError};
use rampart_types::merkle::{self, MerkleFrontier, ProveError};
use rampart_types::{Digest, Entry, Position};
use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

/// Reads the nodes of the tree of `size` leaves. No stale or corrupt file can change a result.
pub(crate) struct NodeReader<'a> {
    tree: &'a Tree,
    size: u64,
    /// The roots of the maximal perfect subtrees, largest first.
    subtree_roots: &'a [Digest],
    missing_prefix: Arc<MerkleFrontier>,
    /// The pruned stripes whose nodes are known, for a caller that can fetch others (H4).
    pub old_stripes: Option<Vec<Arc<SealedStripe>>>,
    /// By tier and index.
    verified_tiles: BTreeMap<(u8, u64), Tile>,
}

/// The nodes of one tier below one node of the next, or fewer at the end of the log.
struct Tile {
    /// Empty above tier 0.
    entries: Vec<Entry>,
    /// The complete nodes of each level, from the tier's up, without those of the missing prefix.
    levels: Vec<Vec<Digest>>,
    /// The number of the tier's nodes in the missing prefix.
    missing_count: u64,
    frontier: MerkleFrontier,
}

impl Tile {
    fn new(mut frontier: MerkleFrontier, nodes: Vec<Digest>, entries: Vec<Entry>) -> Self {
        let missing_count = frontier.get_size();
        let mut levels = frontier.extend(&nodes);
        levels.insert(0, nodes);
        Self { entries, levels, missing_count, frontier }
    }
}

impl<'a> NodeReader<'a> {
    pub fn new(tree: &'a Tree, size: Position, subtree_roots: &'a [Digest]) -> Self {
        let missing_prefix = tree.get_missing_prefix();
        Self {
            tree,
            size: size.0,
            subtree_roots,
            missing_prefix,
            old_stripes: None,
            verified_tiles: BTreeMap::new(),
        }
    }

    pub fn prove_inclusion(
        &mut self,
        position: Position,
        log_size: Position,
    ) -> LogResult<Vec<Digest>> {
        self.check_size(log_size)?;
        let read_node = |level, index| self.read_node(level, index);
        convert_result(merkle::prove_inclusion(position.0.wrapping_sub(1), log_size.0, read_node))
    }

    pub fn prove_consistency(
        &mut self,
        old_size: Position,
        new_size: Position,
    ) -> LogResult<Vec<Digest>> {
        self.check_size(new_size)?;
        let read_node = |level, index| self.read_node(level, index);
        convert_result(merkle::prove_consistency(old_size.0, new_size.0, read_node))
    }

    /// Returns the root of `leaves`, which must be a subtree at some tree size.
    pub fn read_subtree_hash(&mut self, leaves: Range<u64>) -> LogResult<Digest> {
        self.check_size(Position(leaves.end))?;
        let leaf_count = leaves.end.saturating_sub(leaves.start);
        if leaf_count == 0 || !leaves.start.is_multiple_of(leaf_count.next_power_of_two()) {
            return Err(
                io::Error::other(format!("leaves {leaves:?} are not a Merkle subtree")).into()
            );
        }
        let level = leaf_count.ilog2() as u8;
        let left = self.read_node(level, leaves.start >> level)?;
        if leaf_count.is_power_of_two() {
            return Ok(left);
        }
        let right = self.read_subtree_hash(leaves.start + (1 << level)..leaves.end)?;
        Ok(merkle::hash_children(&left, &right))
    }

    /// Returns whether the tree starts with the leaves of `prefix`, which must end at a stripe. It
    /// needs no node of a pruned stripe: only a verified snapshot gives the seals that restore those.
    pub fn has_prefix(&mut self, prefix: &MerkleFrontier) -> LogResult<bool> {
        match self.read_subtree_hash(0..prefix.get_size()) {
            Err(LogError::Store(StoreError::Pruned(_))) => {}
            result => return Ok(result? == prefix.compute_root()),
        }
        let (level, stripe_count) = (self.tree.stripe_level, self.size >> self.tree.stripe_level);
        for source_tier in (0..=2).rev() {
            let mut frontier = prefix.clone();
            for index in prefix.get_size() >> level..stripe_count {
                let stored_root = self.tree.read_nodes(2, index, 1)?[0];
                let root = self.select_node((2, index), stored_root, source_tier)?;
                frontier.push_subtree(level.into(), root);
            }
            if *frontier.get_subtree_roots()
                == self.subtree_roots[..stripe_count.count_ones() as usize]
            {
                return Ok(true);
            }
        }
        Ok(false)
    }

    fn check_size(&self, size: Position) -> io::Result<()> {
        let stored_size = Position(self.size);
        if size > stored_size {
            return Err(io::Error::other(format!(
                "log size {size} exceeds the stored {stored_size}"
            )));
        }
        Ok(())
    }

    /// Returns the root of the leaves `index << level .. (index + 1) << level`, which must exist.
    fn read_node(&mut self, level: u8, index: u64) -> LogResult<Digest> {
        if let Some(hash) = self.tree.get_recent_node(level, index) {
            return Ok(hash);
        }
        if index.is_multiple_of(2) && index + 1 == self.size >> level {
            return Ok(self.subtree_roots[index.count_ones() as usize]);
        }
        let missing_count = self.missing_prefix.get_size() >> level;
        if index.is_multiple_of(2) && index + 1 == missing_count {
            return Ok(self.missing_prefix.get_subtree_roots()[index.count_ones() as usize]);
        }
        if index < missing_count {
            return Err(self.build_pruned_error());
        }
        let position = Position(index << level) + 1;
        if let Some(stripes) = &self.old_stripes
            && level < self.tree.stripe_level
            && position < self.tree.segments.get_first_position()
        {
            let node = stripes.iter().find_map(|stripe| stripe.get_node(level, index));
            return Ok(node.ok_or(StoreError::MissingStripe(position))?);
        }
        let tier = (1..).take_while(|tier| self.tree.get_level(*tier) <= level).count() as u8;
        let node_count = 1 << (self.tree.get_level(tier + 1) - level);
        let relative_level = usize::from(level - self.tree.get_level(tier));
        let tile = self.read_verified_tile(tier, index / node_count)?;
        Ok(tile.levels[relative_level]
            [(index % node_count - (tile.missing_count >> relative_level)) as usize])
    }

    fn build_pruned_error(&self) -> LogError {
        StoreError::Pruned(self.tree.segments.get_first_position()).into()
    }

    /// Returns the entry at `position`, which must exist, from its tile if its proof needs that too.
    pub fn read_entry(&mut self, position: Position) -> LogResult<Entry> {
        let (leaf_index, tile_size) = (position.0 - 1, 1 << self.tree.get_level(1));
        if leaf_index < self.missing_prefix.get_size() {
            return Err(self.build_pruned_error());
        }
        if self.tree.get_recent_node(0, leaf_index).is_some() {
            return Ok(self.tree.segments.read_entries(position..=position, usize::MAX)?.remove(0));
        }
        let tile = self.read_verified_tile(0, leaf_index / tile_size)?;
        Ok(tile.entries[(leaf_index % tile_size) as usize].clone())
    }

    /// Verifies the entries of `leaves`, which start at a tile, and all stored nodes above them.
    /// Returns the leaf hashes.
    pub fn verify_leaves(&mut self, leaves: Range<u64>) -> LogResult<Vec<Digest>> {
        let (tile_level, mut leaf_hashes) = (self.tree.get_level(1), Vec::new());
        for tier in (1..).take_while(|tier| self.tree.get_level(*tier + 1) < u64::BITS as u8) {
            let tile_index = leaves.start >> self.tree.get_level(tier + 1);
            if !self.get_node_indexes(tier, tile_index).is_empty() {
                self.read_verified_tile(tier, tile_index)?;
            }
        }
        for tile_index in leaves.step_by(1 << tile_level).map(|index| index >> tile_level) {
            leaf_hashes.extend(&self.read_verified_tile(0, tile_index)?.levels[0]);
            self.verified_tiles.remove(&(0, tile_index));
        }
        Ok(leaf_hashes)
    }

    /// Returns the indexes of the existing nodes of a tile that are not in the missing prefix.
    fn get_node_indexes(&self, tier: u8, tile_index: u64) -> Range<u64> {
        let level = self.tree.get_level(tier);
        let height = self.tree.get_level(tier + 1) - level;
        let end = ((tile_index + 1) << height).min(self.size >> level);
        (tile_index << height).max(self.missing_prefix.get_size() >> level).min(end)..end
    }

    /// Compares a tile with its parent or the frontier. While it differs, it is recomputed from ever
    /// lower tiers, since stale nodes have correct checksums.
    fn read_verified_tile(&mut self, tier: u8, index: u64) -> LogResult<&Tile> {
        if !self.verified_tiles.contains_key(&(tier, index)) {
            let parent_level = self.tree.get_level(tier + 1);
            let expected_roots = if index < self.size >> parent_level {
                vec![self.read_node(parent_level, index)?]
            } else {
                let node_count = self.size >> self.tree.get_level(tier);
                self.subtree_roots[index.count_ones() as usize..node_count.count_ones() as usize]
                    .to_vec()
            };
            let tiles =
                (0..=tier).rev().map(|source_tier| self.read_tile(tier, index, source_tier));
            let tile = tiles
                .into_iter()
                .find(|it| {
                    !it.as_ref().is_ok_and(|it| it.frontier.get_subtree_roots() != expected_roots)
                })
                .ok_or(LogError::WrongRoot(Position(index << parent_level) + 1))??;
            self.verified_tiles.insert((tier, index), tile);
        }
        Ok(&self.verified_tiles[&(tier, index)])
    }

    /// Recomputes and rewrites the nodes that are corrupt or above `source_tier`.
    fn read_tile(&self, tier: u8, tile_index: u64, source_tier: u8) -> LogResult<Tile> {
        let Range { start, end } = self.get_node_indexes(tier, tile_index);
        if tier == 0 {
            let positions = Position(start + 1)..=Position(end);
            let entries = self.tree.segments.read_entries(positions, usize::MAX)?;
            return Ok(Tile::new(
                MerkleFrontier::default(),
                Entry::compute_leaf_hashes(&entries),
                entries,
            ));
        }
        let level = self.tree.get_level(tier);
        let missing_count = start - (tile_index << (self.tree.get_level(tier + 1) - level));
        let missing_roots =
            self.missing_prefix.get_subtree_roots().iter().skip(tile_index.count_ones() as usize);
        let missing_roots =
            missing_roots.take(missing_count.count_ones() as usize).copied().collect();
        let frontier = MerkleFrontier::new(missing_count, missing_roots)
            .map_err(|_| self.build_pruned_error())?;
        let (stored_nodes, mut nodes) =
            (self.tree.read_nodes(tier, start, end - start)?, Vec::new());
        for (index, stored_node) in (start..).zip(&stored_nodes) {
            nodes.push(self.select_node((tier, index), *stored_node, source_tier)?);
        }
        // A lost or failed rewrite is repeated, so the read continues.
        if !nodes.iter().copied().map(Some).eq(stored_nodes)
            && let Err(error) = self.tree.write_nodes(tier, start, &nodes)
        {
            tracing::debug!(tier, tile_index, %error, "cannot rewrite corrupt Merkle nodes");
        }
        Ok(Tile::new(frontier, nodes, Vec::new()))
    }

    /// Returns `stored_node`, or recomputes it if it is corrupt or above `source_tier`.
    fn select_node(
        &self,
        (tier, index): (u8, u64),
        stored_node: Option<Digest>,
        source_tier: u8,
    ) -> LogResult<Digest> {
        let position = Position(index << self.tree.get_level(tier)) + 1;
        match stored_node.filter(|_| tier <= source_tier) {
            Some(node) => Ok(node),
            None if tier == 2 && position < self.tree.segments.get_first_position() => {
                (self.tree.segments.read_sealed_root(position)?)
                    .ok_or_else(|| self.build_pruned_error())
            }
            None => Ok(self.read_tile(tier - 1, index, source_tier)?.frontier.compute_root()),
        }
    }
}

fn convert_result<T>(result: Result<T, ProveError<LogError>>) -> LogResult<T> {
    result.map_err(|error| match error {
        ProveError::Range(error) => io::Error::other(error).into(),
        ProveError::Read(error) => error,
    })
}
