//! Which erasure-coded fragments of each stripe a member stores (H6).

use crate::{Committee, ServerIndex};
use borsh::{BorshDeserialize, BorshSerialize};
use std::collections::BTreeSet;

/// The number of fragments of a stripe.
pub const FRAGMENT_COUNT: usize = 2048;
/// The number of distinct fragments that decode a stripe.
pub const DECODING_FRAGMENT_COUNT: usize = 256;

impl Committee {
    /// Returns the number of fragment indexes of each member. Any `f + 1` members decode a stripe.
    pub fn get_shard_fragment_count(self) -> usize {
        (4 * DECODING_FRAGMENT_COUNT)
            .div_ceil(3 * self.get_weak_quorum())
            .min(DECODING_FRAGMENT_COUNT)
    }
}

/// The ascending fragment indexes of each member. No two members share an index.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Assignment(Vec<Vec<u16>>);

impl Assignment {
    /// Returns the assignment of genesis, in which each member has consecutive indexes.
    pub fn new(committee: Committee) -> Self {
        Self::default().reassign(committee, |_| None)
    }

    /// Returns the fragment indexes of `member`, which must be in the committee.
    pub fn get_fragment_indexes(&self, member: ServerIndex) -> &[u16] {
        &self.0[member.as_usize()]
    }

    /// Returns the assignment of the next `committee`. `get_previous_index` maps each remaining
    /// member to its index in this assignment.
    pub(super) fn reassign(
        &self,
        committee: Committee,
        get_previous_index: impl Fn(ServerIndex) -> Option<ServerIndex>,
    ) -> Self {
        let shard_size = committee.get_shard_fragment_count();
        let keep_lowest_indexes = |member| {
            let previous = get_previous_index(member).map(|index| self.get_fragment_indexes(index));
            previous.unwrap_or_default().iter().copied().take(shard_size).collect()
        };
        let mut shards: Vec<Vec<u16>> = committee.iter().map(keep_lowest_indexes).collect();
        let used_indexes: BTreeSet<u16> = self.0.iter().flatten().copied().collect();
        let kept_indexes: BTreeSet<u16> = shards.iter().flatten().copied().collect();
        // Released indexes come first, because their previous holders can copy the fragments.
        let mut free_indexes = (used_indexes.difference(&kept_indexes).copied())
            .chain((0..FRAGMENT_COUNT as u16).filter(|index| !used_indexes.contains(index)));
        for shard in &mut shards {
            shard.extend(free_indexes.by_ref().take(shard_size - shard.len()));
            shard.sort_unstable();
        }
        Self(shards)
    }
}
