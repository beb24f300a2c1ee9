//! A map from event IDs to large values that leave in about the order of their arrival.
//!
//! Slots are reused in the order in which they became free, so consecutive values are adjacent in
//! memory. Only the index is accessed at random, and at 9 bytes a bucket it fits in the CPU cache.

use foldhash::quality::RandomState;
use hashbrown::{HashTable, hash_table::Entry};
use rampart_types::EventId;
use std::{collections::VecDeque, hash::BuildHasher, hint::black_box};

pub(super) trait HasEventId {
    fn get_id(&self) -> EventId;
}

#[derive(Clone, Copy)]
struct Bucket {
    hash: u32,
    slot_index: u32,
}

pub(super) struct SlotMap<T> {
    slots: Vec<Option<T>>,
    free_slot_indexes: VecDeque<u32>,
    buckets: HashTable<Bucket>,
    hasher: RandomState,
}

/// [`HashTable`] uses both the low and the high bits of a hash.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}

impl Bucket {
    fn matches_id<T: HasEventId>(&self, slots: &[Option<T>], hash: u32, id: &EventId) -> bool {
        self.hash == hash
            && slots[self.slot_index as usize].as_ref().is_some_and(|it| it.get_id() == *id)
    }
}

impl<T: HasEventId> SlotMap<T> {
    pub fn new() -> Self {
        let (buckets, hasher) = (HashTable::new(), RandomState::default());
        Self { slots: Vec::new(), free_slot_indexes: VecDeque::new(), buckets, hasher }
    }

    pub fn get_length(&self) -> usize {
        self.buckets.len()
    }

    pub fn iter_values(&self) -> impl Iterator<Item = &T> + Clone {
        self.slots.iter().flatten()
    }

    /// Loads the buckets of `ids` into the CPU cache. The loop is short, so their misses overlap.
    pub fn prefetch_buckets(&self, ids: impl Iterator<Item = EventId>) {
        let hashes: Vec<_> = ids.map(|id| self.hash_id(&id)).collect();
        let index_mask = self.buckets.num_buckets() - 1;
        let read_bucket = |hash: &u32| self.buckets.get_bucket(*hash as usize & index_mask);
        black_box(hashes.iter().filter(|hash| read_bucket(hash).is_some()).count());
        black_box(hashes.iter().filter_map(read_bucket).fold(0, |sum, it| sum ^ it.hash));
    }

    pub fn get_value(&self, id: &EventId) -> Option<&T> {
        self.slots[self.find_slot_index(id)?].as_ref()
    }

    pub fn get_value_mut(&mut self, id: &EventId) -> Option<&mut T> {
        let slot_index = self.find_slot_index(id)?;
        self.slots[slot_index].as_mut()
    }

    /// Returns the value of `id`. If there is none, `create_value` must return one with that ID.
    pub fn get_or_insert_value(
        &mut self,
        id: &EventId,
        create_value: impl FnOnce() -> T,
    ) -> &mut T {
        let hash = self.hash_id(id);
        let is_match = |bucket: &Bucket| bucket.matches_id(&self.slots, hash, id);
        let slot_index =
            match self.buckets.entry(widen_hash(hash), is_match, |it| widen_hash(it.hash)) {
                Entry::Occupied(entry) => entry.get().slot_index,
                Entry::Vacant(entry) => {
                    let slot_index = self.free_slot_indexes.pop_front().unwrap_or_else(|| {
                        self.slots.push(None);
                        self.slots.len() as u32 - 1
                    });
                    entry.insert(Bucket { hash, slot_index });
                    slot_index
                }
            };
        self.slots[slot_index as usize].get_or_insert_with(create_value)
    }

    pub fn remove_value(&mut self, id: &EventId) -> Option<T> {
        let hash = self.hash_id(id);
        let is_match = |bucket: &Bucket| bucket.matches_id(&self.slots, hash, id);
        let (bucket, _) = self.buckets.find_entry(widen_hash(hash), is_match).ok()?.remove();
        self.free_slot_indexes.push_back(bucket.slot_index);
        self.slots[bucket.slot_index as usize].take()
    }

    /// Removes the values for which `is_kept` is false, and releases the slots if most are free.
    pub fn retain_values(&mut self, mut is_kept: impl FnMut(&mut T) -> bool) {
        let values = self.slots.iter_mut().flatten();
        let ids: Vec<_> = values.filter_map(|it| (!is_kept(it)).then(|| it.get_id())).collect();
        ids.iter().for_each(|id| drop(self.remove_value(id)));
        if 8 * self.get_length() < self.slots.len() {
            for value in std::mem::replace(self, Self::new()).slots.into_iter().flatten() {
                self.get_or_insert_value(&value.get_id(), || value);
            }
        }
    }

    fn hash_id(&self, id: &EventId) -> u32 {
        self.hasher.hash_one(id) as u32
    }

    fn find_slot_index(&self, id: &EventId) -> Option<usize> {
        let hash = self.hash_id(id);
        let bucket = self.buckets.find(widen_hash(hash), |it| it.matches_id(&self.slots, hash, id));
        Some(bucket?.slot_index as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};
    use std::collections::BTreeMap;

    impl HasEventId for (u16, u32) {
        fn get_id(&self) -> EventId {
            let mut id = EventId::default();
            id.0[30..].copy_from_slice(&self.0.to_le_bytes());
            id
        }
    }

    #[test]
    fn random_operations_match_a_model_and_free_slots_are_released() {
        const KEY_COUNT: u16 = 3000;
        let (mut map, mut model) = (SlotMap::<(u16, u32)>::new(), BTreeMap::new());
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for step in 0..200_000 {
            let value = (rng.random_range(0..KEY_COUNT), step);
            let id = value.get_id();
            assert_eq!(map.get_value(&id), model.get(&value.0));
            match rng.random_range(0..10_000) {
                0 => {
                    map.retain_values(|it| it.0 < value.0 / 4);
                    model.retain(|key, _| *key < value.0 / 4);
                    assert!(map.slots.len() <= 8 * model.len());
                    assert_eq!(map.iter_values().count(), model.len());
                }
                1..4000 => assert_eq!(map.remove_value(&id), model.remove(&value.0)),
                _ => assert_eq!(
                    map.get_or_insert_value(&id, || value),
                    model.entry(value.0).or_insert(value)
                ),
            }
            assert_eq!(map.get_length(), model.len());
            assert!(map.slots.len() <= KEY_COUNT.into());
        }
    }
}
