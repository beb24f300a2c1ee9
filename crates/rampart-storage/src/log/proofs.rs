//! Reads Merkle nodes and builds proofs from them.

use super::{
    Log, LogError, LogResult, LogTip,
    tree::{TILE_LEVEL, get_record_index},
};
use rampart_core::ledger::StoreError;
use rampart_types::{
    Digest, Entry, Position,
    merkle::{self, MerkleFrontier, ProveError},
};
use std::ops::Range;

/// Reads the nodes of the tree that ends at `tip`.
pub(super) struct NodeReader<'a> {
    log: &'a Log,
    tip: &'a LogTip,
    /// The last tile read, which a proof needs several times.
    cached_tile: Option<Tile>,
}

/// The entries below one node of [`TILE_LEVEL`], or fewer at the end of the log.
struct Tile {
    index: u64,
    entries: Vec<Entry>,
    /// The complete nodes of each level, from the leaves up.
    levels: Vec<Vec<Digest>>,
}

impl<'a> NodeReader<'a> {
    pub fn new(log: &'a Log, tip: &'a LogTip) -> Self {
        Self { log, tip, cached_tile: None }
    }

    pub fn prove_inclusion(
        mut self,
        position: Position,
        log_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        self.check_size(log_size)?;
        let read_node = |level, index| self.read_node(level, index);
        convert_result(merkle::prove_inclusion(position.0.wrapping_sub(1), log_size.0, read_node))
    }

    pub fn prove_consistency(
        mut self,
        old_size: Position,
        new_size: Position,
    ) -> Result<Vec<Digest>, StoreError> {
        self.check_size(new_size)?;
        let read_node = |level, index| self.read_node(level, index);
        convert_result(merkle::prove_consistency(old_size.0, new_size.0, read_node))
    }

    /// Returns the root of `leaves`, which must be a subtree at some tree size.
    pub fn read_subtree_hash(&mut self, leaves: Range<u64>) -> Result<Digest, StoreError> {
        self.check_size(Position(leaves.end))?;
        let leaf_count = leaves.end.saturating_sub(leaves.start);
        if leaf_count == 0 || !leaves.start.is_multiple_of(leaf_count.next_power_of_two()) {
            return Err(StoreError::Io(format!("leaves {leaves:?} are not a Merkle subtree")));
        }
        let level = leaf_count.ilog2() as u8;
        let left = self.read_node(level, leaves.start >> level)?;
        if leaf_count.is_power_of_two() {
            return Ok(left);
        }
        let right = self.read_subtree_hash(leaves.start + (1 << level)..leaves.end)?;
        Ok(merkle::hash_children(&left, &right))
    }

    fn check_size(&self, size: Position) -> Result<(), StoreError> {
        let stored_size = self.tip.get_log_size();
        if size > stored_size {
            return Err(StoreError::Io(format!(
                "log size {size} exceeds the stored {stored_size}"
            )));
        }
        Ok(())
    }

    /// Returns a node inside the tree. A corrupt stored node is recomputed from its children.
    pub fn read_node(&mut self, level: u8, index: u64) -> LogResult<Digest> {
        if let Some(hash) = self.log.tree.get_recent_node(level, index) {
            return Ok(hash);
        }
        if level < TILE_LEVEL {
            return self.compute_from_entries(level, index);
        }
        let (stored_nodes, record_index) =
            (&self.log.tree.stored_nodes, get_record_index(level, index));
        if let Some(hash) = stored_nodes.read(record_index)? {
            return Ok(hash);
        }
        let hash = if level == TILE_LEVEL {
            self.compute_from_entries(level, index)?
        } else {
            let left = self.read_node(level - 1, 2 * index)?;
            merkle::hash_children(&left, &self.read_node(level - 1, 2 * index + 1)?)
        };
        if self.log.accepts_writes() {
            stored_nodes.rewrite(record_index, &hash);
        }
        Ok(hash)
    }

    /// Returns the entry at `position`, from its tile if its proof needs that tile too.
    pub fn read_entry(&mut self, position: Position) -> LogResult<Option<Entry>> {
        let leaf_index = position.0.saturating_sub(1);
        if self.log.tree.get_recent_node(0, leaf_index).is_some() {
            return self.log.read_entry(self.tip, position);
        }
        let entries = &self.read_tile(leaf_index >> TILE_LEVEL)?.entries;
        Ok(entries.iter().find(|entry| entry.position == position).cloned())
    }

    fn compute_from_entries(&mut self, level: u8, index: u64) -> LogResult<Digest> {
        let node_count = 1 << (TILE_LEVEL - level);
        let tile = self.read_tile(index / node_count)?;
        Ok(tile.levels[usize::from(level)][(index % node_count) as usize])
    }

    fn read_tile(&mut self, index: u64) -> LogResult<&Tile> {
        let tile = match self.cached_tile.take() {
            Some(tile) if tile.index == index => tile,
            _ => {
                let first_position = Position(index << TILE_LEVEL) + 1;
                let positions = first_position..=Position((index + 1) << TILE_LEVEL);
                let entries = self.log.read_entries(self.tip, positions, usize::MAX)?;
                let leaf_hashes = Entry::compute_leaf_hashes(&entries);
                let mut levels = MerkleFrontier::default().extend(&leaf_hashes);
                levels.insert(0, leaf_hashes);
                Tile { index, entries, levels }
            }
        };
        Ok(self.cached_tile.insert(tile))
    }
}

fn convert_result<T>(result: Result<T, ProveError<LogError>>) -> Result<T, StoreError> {
    result.map_err(|error| match error {
        ProveError::Range(error) => StoreError::Io(error.to_string()),
        ProveError::Read(error) => error.into(),
    })
}
