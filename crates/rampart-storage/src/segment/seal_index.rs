//! The latest certified seal of each sealed segment, also of those that this server does not store.

use parking_lot::RwLock;
use rampart_core::ledger::sealing::KEPT_SNAPSHOT_COUNT;
use rampart_types::{Digest, Position, Seal};
use std::sync::atomic::{AtomicU64, Ordering};
use std::{collections::VecDeque, ops::RangeInclusive};

#[derive(Default)]
pub(crate) struct SealIndex {
    /// By segment index.
    seals: RwLock<Vec<Seal>>,
    /// The segment index of each seal that has replaced an earlier generation.
    replaced_indexes: RwLock<Vec<usize>>,
    /// The last seals that checkpoints have covered. `seals` lacks them while the encoding is behind.
    checkpoint_seals: RwLock<VecDeque<Seal>>,
    /// The position up to which the check of the stripe tables has been started.
    checked_table_size: AtomicU64,
}

impl SealIndex {
    /// Takes `seals` in the order of their quorums, which may repeat earlier ones.
    pub fn record_seals(&self, seals: &[Seal]) {
        let mut known_seals = self.seals.write();
        for seal in seals {
            match known_seals.get_mut(seal.segment_index as usize) {
                Some(known) if known.generation < seal.generation => {
                    *known = *seal;
                    self.replaced_indexes.write().push(seal.segment_index as usize);
                }
                Some(_) => {}
                None => known_seals.push(*seal),
            }
        }
    }

    pub fn record_checkpoint_seal(&self, seal: Seal) {
        let mut seals = self.checkpoint_seals.write();
        seals.push_front(seal);
        seals.truncate(KEPT_SNAPSHOT_COUNT as usize);
    }

    pub fn request_table_check(&self) {
        self.checked_table_size.store(0, Ordering::Relaxed);
    }

    pub fn take_unchecked_table_positions(&self) -> RangeInclusive<Position> {
        let sealed_size = self.seals.read().last().map_or(Position(0), |it| it.last_position);
        Position(self.checked_table_size.swap(sealed_size.0, Ordering::Relaxed) + 1)..=sealed_size
    }

    pub fn count_segments(&self) -> u64 {
        self.seals.read().len() as u64
    }

    /// Returns the latest seals of some segments with a new generation, without the first `skipped_count`.
    pub fn list_replaced_seals(&self, skipped_count: usize) -> Vec<Seal> {
        let seals = self.seals.read();
        self.replaced_indexes.read().iter().skip(skipped_count).map(|index| seals[*index]).collect()
    }

    /// Returns the seal with `digest` among those of the segments whose snapshots are kept.
    pub fn find_recent_seal(&self, digest: &Digest) -> Option<Seal> {
        let (seals, checkpoint_seals) = (self.seals.read(), self.checkpoint_seals.read());
        let recent_seals = seals.iter().rev().take(KEPT_SNAPSHOT_COUNT as usize);
        checkpoint_seals
            .iter()
            .chain(recent_seals)
            .find(|seal| seal.compute_digest() == *digest)
            .copied()
    }

    /// Returns the seal of the segment with `position`.
    pub fn find_seal(&self, position: Position) -> Option<Seal> {
        let seals = self.seals.read();
        let seal = seals.get(seals.partition_point(|seal| seal.last_position < position))?;
        (seal.first_position <= position).then_some(*seal)
    }
}
