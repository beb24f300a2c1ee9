//! A map of large values that leave in about the order of their arrival.
//!
//! Slots are reused in the order in which they became free, so consecutive values are adjacent in
//! memory. Only the index is accessed at random, and at 9 bytes a bucket it fits in the CPU cache.

use foldhash::quality::RandomState;
use hashbrown::{HashTable, hash_table::Entry};
use std::hash::{BuildHasher, Hash};
use std::{collections::VecDeque, hint::black_box};

/// A value that contains its key.
pub(super) trait Keyed {
    type Key: Eq + Hash;

    fn get_key(&self) -> Self::Key;
}

impl<K: Copy + Eq + Hash, V> Keyed for (K, V) {
    type Key = K;

    fn get_key(&self) -> K {
        self.0
    }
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
    fn matches_key<T: Keyed>(&self, slots: &[Option<T>], hash: u32, key: &T::Key) -> bool {
        self.hash == hash
            && slots[self.slot_index as usize].as_ref().is_some_and(|it| it.get_key() == *key)
    }
}

impl<T: Keyed> SlotMap<T> {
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

    /// Loads the buckets of `keys` into the CPU cache. The loop is short, so their misses overlap.
    pub fn prefetch_buckets(&self, keys: impl Iterator<Item = T::Key>) {
        let hashes: Vec<_> = keys.map(|key| self.hash_key(&key)).collect();
        let index_mask = self.buckets.num_buckets() - 1;
        let read_bucket = |hash: &u32| self.buckets.get_bucket(*hash as usize & index_mask);
        black_box(hashes.iter().filter(|hash| read_bucket(hash).is_some()).count());
        black_box(hashes.iter().filter_map(read_bucket).fold(0, |sum, it| sum ^ it.hash));
    }

    pub fn get_value(&self, key: &T::Key) -> Option<&T> {
        self.slots[self.find_slot_index(key)?].as_ref()
    }

    pub fn get_value_mut(&mut self, key: &T::Key) -> Option<&mut T> {
        let slot_index = self.find_slot_index(key)?;
        self.slots[slot_index].as_mut()
    }

    /// Returns the value of `key`. If there is none, `create_value` must return one with that key.
    pub fn get_or_insert_value(
        &mut self,
        key: &T::Key,
        create_value: impl FnOnce() -> T,
    ) -> &mut T {
        let hash = self.hash_key(key);
        let is_match = |bucket: &Bucket| bucket.matches_key(&self.slots, hash, key);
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

    pub fn remove_value(&mut self, key: &T::Key) -> Option<T> {
        let hash = self.hash_key(key);
        let is_match = |bucket: &Bucket| bucket.matches_key(&self.slots, hash, key);
        let (bucket, _) = self.buckets.find_entry(widen_hash(hash), is_match).ok()?.remove();
        self.free_slot_indexes.push_back(bucket.slot_index);
        self.slots[bucket.slot_index as usize].take()
    }

    /// Removes the values for which `is_kept` is false, and makes the others adjacent. Keeps memory for
    /// twice as many values as the map had.
    pub fn retain_values(&mut self, mut is_kept: impl FnMut(&mut T) -> bool) {
        let capacity = 2 * self.get_length();
        self.slots.retain_mut(|slot| slot.as_mut().is_some_and(&mut is_kept));
        self.slots.shrink_to(capacity);
        self.free_slot_indexes = VecDeque::new();
        self.buckets.clear();
        self.buckets.shrink_to(capacity, |it| widen_hash(it.hash));
        for (value, slot_index) in self.slots.iter().flatten().zip(0..) {
            let hash = self.hash_key(&value.get_key());
            let bucket = Bucket { hash, slot_index };
            self.buckets.insert_unique(widen_hash(hash), bucket, |it| widen_hash(it.hash));
        }
    }

    fn hash_key(&self, key: &T::Key) -> u32 {
        self.hasher.hash_one(key) as u32
    }

    fn find_slot_index(&self, key: &T::Key) -> Option<usize> {
        let hash = self.hash_key(key);
        let bucket =
            self.buckets.find(widen_hash(hash), |it| it.matches_key(&self.slots, hash, key));
        Some(bucket?.slot_index as usize)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rand::{RngExt, SeedableRng};
    use std::collections::BTreeMap;

    #[test]
    fn random_operations_match_a_model_and_free_slots_are_released() {
        const KEY_COUNT: u16 = 3000;
        let (mut map, mut model) = (SlotMap::<(u16, u32)>::new(), BTreeMap::new());
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        for step in 0..200_000 {
            let value = (rng.random_range(0..KEY_COUNT), step);
            let key = value.get_key();
            assert_eq!(map.get_value(&key), model.get(&value.0));
            match rng.random_range(0..10_000) {
                0 => {
                    let old_length = model.len();
                    map.retain_values(|it| it.0 < value.0 / 4);
                    model.retain(|key, _| *key < value.0 / 4);
                    assert!(map.slots.capacity() <= 2 * old_length);
                    assert_eq!(map.iter_values().count(), model.len());
                }
                1..4000 => assert_eq!(map.remove_value(&key), model.remove(&value.0)),
                _ => assert_eq!(
                    map.get_or_insert_value(&key, || value),
                    model.entry(value.0).or_insert(value)
                ),
            }
            assert_eq!(map.get_length(), model.len());
            assert!(map.slots.len() <= KEY_COUNT.into());
        }
    }
}
