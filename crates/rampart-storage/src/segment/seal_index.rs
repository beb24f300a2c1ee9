//! The latest certified seal of each sealed segment, also of those that this server does not store.

use parking_lot::RwLock;
use rampart_core::ledger::sealing::KEPT_SNAPSHOT_COUNT;
use rampart_types::{Digest, Position, Seal};

/// By segment index.
#[derive(Default)]
pub(crate) struct SealIndex(RwLock<Vec<Seal>>);

impl SealIndex {
    /// Takes `seals` in the order of their quorums, which may repeat earlier ones.
    pub fn record_seals(&self, seals: &[Seal]) {
        let mut known_seals = self.0.write();
        for seal in seals {
            match known_seals.get_mut(seal.segment_index as usize) {
                Some(known) if known.generation < seal.generation => *known = *seal,
                Some(_) => {}
                None => known_seals.push(*seal),
            }
        }
    }

    /// Returns the seal with `digest` among those of the segments whose snapshots are kept.
    pub fn find_recent_seal(&self, digest: &Digest) -> Option<Seal> {
        let seals = self.0.read();
        let mut recent_seals = seals.iter().rev().take(KEPT_SNAPSHOT_COUNT as usize);
        recent_seals.find(|seal| seal.compute_digest() == *digest).copied()
    }

    /// Returns the seal of the segment with `position`.
    pub fn find_seal(&self, position: Position) -> Option<Seal> {
        let seals = self.0.read();
        let seal = seals.get(seals.partition_point(|seal| seal.last_position < position))?;
        (seal.first_position <= position).then_some(*seal)
    }
}
