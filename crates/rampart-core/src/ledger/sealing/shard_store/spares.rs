//! Stores further fragments of single stripes that orders name, as `shard-spare-POSITION-GENERATION`.
//!
//! A shard has the same indexes for all its stripes, and only their sealed form. A spare has any
//! indexes, and the form without the bodies of the orders up to its generation. A spare of generation 0
//! can have any other form, as that of a void order (N5).

use super::{ShardStore, format_name, list_generations};
use crate::ledger::{control::ControlState, sealing::SharedLog};
use rampart_types::fragments::{FragmentSet, encode_stripe};
use rampart_types::{
    BodyPolicy, Committee, Configuration, DECODING_FRAGMENT_COUNT, Entry, FRAGMENT_COUNT, Position,
};
use std::{collections::BTreeSet, io, ops::Range, ops::RangeInclusive};

const SPARE_KIND: &str = "shard-spare";
/// They decode a stripe. No assignment has the last one, so a server keeps a shard with all of them.
pub const DECODING_INDEXES: Range<u16> =
    (FRAGMENT_COUNT - DECODING_FRAGMENT_COUNT) as u16..FRAGMENT_COUNT as u16;

/// Returns the number of further fragments with which a quorum decodes a stripe after `f + 1` lost
/// disks. The shards of members that have missed a new generation cannot help with its changed stripes.
pub(in crate::ledger) fn count_spare_fragments(committee: Committee) -> usize {
    let holder_count = (committee.get_quorum() - committee.get_weak_quorum()).max(1);
    DECODING_FRAGMENT_COUNT.saturating_sub(holder_count * committee.get_shard_fragment_count())
}

/// Returns [`count_spare_fragments`] indexes that no member has.
pub(in crate::ledger::sealing) fn select_spare_indexes(configuration: &Configuration) -> Vec<u16> {
    let committee = configuration.get_committee();
    let spare_count = count_spare_fragments(committee);
    let is_assigned = |index: &u16| {
        committee.iter().any(|it| configuration.assignment.get_fragment_indexes(it).contains(index))
    };
    (0..FRAGMENT_COUNT as u16).rev().filter(|it| !is_assigned(it)).take(spare_count).collect()
}

impl ShardStore {
    /// Durably adds the fragments `indexes` to the spare of the verified stripe `entries`.
    pub fn extend_spare(
        &self,
        entries: &[Entry],
        policy: &BodyPolicy,
        indexes: &[u16],
    ) -> io::Result<()> {
        let (first, last) = (entries[0].position, entries[entries.len() - 1].position);
        let generation = policy.find_generation(first..=last);
        if indexes.is_empty() {
            return Ok(());
        }
        let name = format_name(SPARE_KIND, first.0, generation);
        // An outage of the store must not delay a new generation.
        let stored =
            self.shards.read_value::<FragmentSet>(&name).ok().flatten().unwrap_or_default();
        // No order fixes the form of generation 0, and an import cannot verify it.
        if generation > Position(0) && indexes.iter().all(|it| stored.get_indexes().contains(it)) {
            return Ok(());
        }
        let (mut entries, mut bytes) = (entries.to_vec(), Vec::new());
        policy.drop_bodies(&mut entries);
        entries.iter().for_each(|entry| entry.encode_into(&mut bytes));
        let indexes = BTreeSet::from_iter(stored.get_indexes().iter().chain(indexes).copied());
        let spare = encode_stripe(&bytes, &Vec::from_iter(indexes)).1;
        if spare == stored { Ok(()) } else { self.shards.write_value(&name, &spare) }
    }

    /// Returns the unverified spare of `generation` of the stripe that starts at `first`.
    pub fn read_spare(
        &self,
        first: Position,
        generation: Position,
    ) -> io::Result<Option<FragmentSet>> {
        self.shards.read_value(&format_name(SPARE_KIND, first.0, generation))
    }

    /// Durably replaces the spare of generation 0 of the stripe that starts at `first`, or removes it.
    pub fn set_initial_spare(
        &self,
        first: Position,
        spare: Option<&FragmentSet>,
    ) -> io::Result<()> {
        let name = format_name(SPARE_KIND, first.0, Position(0));
        match spare {
            Some(spare) => self.shards.write_value(&name, spare),
            None => self.shards.remove_object(&name),
        }
    }

    /// Returns the unverified spares of the enacted orders for the stripe with `positions`, the newest first.
    pub fn read_spares(
        &self,
        positions: RangeInclusive<Position>,
        policy: &BodyPolicy,
    ) -> io::Result<Vec<FragmentSet>> {
        let first = *positions.start();
        let generations =
            BTreeSet::from_iter(policy.enacted.iter_targets(positions).map(|it| it.1));
        generations
            .into_iter()
            .rev()
            .filter_map(|it| self.read_spare(first, it).transpose())
            .collect()
    }

    fn has_sealed_stripe(
        &self,
        log: &dyn SharedLog,
        first: Position,
        stripe_entry_count: u64,
    ) -> io::Result<bool> {
        let stored = log.find_seal(first).map(|it| self.read_sealed_table(&it)).transpose()?;
        let Some(stored) = stored.flatten() else { return Ok(false) };
        let row_index = (first.0 - stored.seal.first_position.0) / stripe_entry_count;
        self.open_shard(&stored)?.map_or(Ok(false), |it| it.has_stripe(row_index as usize))
    }

    /// Removes the spares that could reproduce a body of another order, once that order is sealed.
    /// One of generation 0 may be an import's only copy of a lost stripe, which the repair has yet to replace.
    pub fn remove_replaced_spares(
        &self,
        log: &dyn SharedLog,
        state: &ControlState,
    ) -> io::Result<()> {
        let (seals, policy) = (state.get_seals(), state.get_body_policy());
        let stripe_entry_count = state.build_parameters().stripe_entry_count;
        for (first, generations) in list_generations(&*self.shards, SPARE_KIND)? {
            let positions = Position(first)..=Position(first) + (stripe_entry_count - 1);
            let latest = policy.find_generation(positions.clone());
            if seals.find_generation(positions).is_some() {
                continue;
            }
            // A later one is void if the log has passed it. Otherwise `state` may be behind the store.
            let known_generations = generations.range(..=latest.max(seals.get_sealed_size()));
            for generation in known_generations.filter(|it| **it != latest) {
                if *generation == Position(0)
                    && !self.has_sealed_stripe(log, Position(first), stripe_entry_count)?
                {
                    continue;
                }
                self.shards.remove_object(&format_name(SPARE_KIND, first, *generation))?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use rampart_types::Committee;

    #[test]
    fn only_4_and_7_members_need_spare_fragments() {
        let needs_spares = |size: &usize| {
            let committee = Committee::new(*size).unwrap();
            super::count_spare_fragments(committee) > 0
        };
        assert_eq!(Vec::from_iter((1..=1000).filter(needs_spares)), [4, 7]);
    }
}
