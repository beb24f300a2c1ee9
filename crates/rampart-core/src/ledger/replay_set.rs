//! The IDs of ordered events that have not expired (L2).

use borsh::{BorshDeserialize, BorshSerialize};
use foldhash::quality::FixedState;
use rampart_types::{Event, Position};
use std::{collections::VecDeque, hash::BuildHasher, hint::black_box};

/// The number of buckets that cover one replay window.
const BUCKET_COUNT: u64 = 64;
/// The limit on the slots of a table before its first growth.
const MAX_INITIAL_SLOT_COUNT: u64 = 1 << 17;
/// The value of an unused slot.
const EMPTY_KEY: u128 = 0;

/// All that the set needs of an event.
#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(super) struct ReplayKey {
    key: u128,
    expiry_position: Position,
}

impl From<&Event> for ReplayKey {
    fn from(event: &Event) -> Self {
        Self { key: compute_key(event), expiry_position: event.get_header().expiry_position }
    }
}

/// A hash set with linear probing. An insertion costs one cache miss, which can be prefetched.
#[derive(Default)]
struct KeyTable {
    slots: Vec<u128>,
    key_count: usize,
}

impl KeyTable {
    fn get_first_index(&self, key: u128, hasher: &FixedState) -> usize {
        ((u128::from(hasher.hash_one(key)) * self.slots.len() as u128) >> 64) as usize
    }

    /// Returns the slot of `key`, or the unused one that it would take. A slot must be unused.
    fn find_index(&self, key: u128, hasher: &FixedState) -> usize {
        let mut index = self.get_first_index(key, hasher);
        while self.slots[index] != EMPTY_KEY && self.slots[index] != key {
            index = if index + 1 == self.slots.len() { 0 } else { index + 1 };
        }
        index
    }

    /// Adds `key` and returns whether it was absent. A slot must be unused.
    fn insert(&mut self, key: u128, hasher: &FixedState) -> bool {
        let index = self.find_index(key, hasher);
        let was_absent = std::mem::replace(&mut self.slots[index], key) == EMPTY_KEY;
        self.key_count += usize::from(was_absent);
        was_absent
    }

    /// Grows the table to at least `min_slot_count` slots if three quarters of it are used.
    fn reserve_slot(&mut self, min_slot_count: usize, hasher: &FixedState) {
        if 4 * self.key_count >= 3 * self.slots.len() {
            let slots = vec![EMPTY_KEY; min_slot_count.max(self.slots.len() * 2)];
            let old_table = std::mem::replace(self, Self { slots, key_count: 0 });
            for key in old_table.slots.into_iter().filter(|key| *key != EMPTY_KEY) {
                self.insert(key, hasher);
            }
        }
    }
}

/// Event IDs in buckets by expiry position. The ID covers that position, so a lookup reads one
/// bucket, and expiry drops whole buckets.
///
/// A key is the first 128 bits of an ID. Suppressing another account's event needs a second
/// preimage, and a collision among one's own events has the same result on every server.
pub(super) struct ReplaySet {
    /// The number of expiry positions in a bucket.
    bucket_span: u64,
    /// The index of `buckets[0]`.
    first_bucket_index: u64,
    buckets: VecDeque<KeyTable>,
    /// Secretly seeded, so that nobody can choose IDs that collide in the tables.
    hasher: FixedState,
}

impl ReplaySet {
    pub fn new(replay_window: u64, log_size: Position, hasher: FixedState) -> Self {
        let bucket_span = replay_window.div_ceil(BUCKET_COUNT);
        let first_bucket_index = (log_size.0 + 1) / bucket_span;
        Self { bucket_span, first_bucket_index, buckets: VecDeque::new(), hasher }
    }

    /// Returns whether `event` has been added, and its bucket is not dropped.
    pub fn contains(&self, event: &Event) -> bool {
        let ReplayKey { key, expiry_position } = event.into();
        let table = self.get_bucket_offset(expiry_position).and_then(|it| self.buckets.get(it));
        table
            .is_some_and(|it| it.key_count > 0 && it.slots[it.find_index(key, &self.hasher)] == key)
    }

    /// Adds `event` and returns whether it was absent. An event of a dropped bucket is not kept.
    /// Its expiry position must be at most one replay window beyond the next position.
    pub fn insert(&mut self, event: &Event) -> bool {
        self.insert_key(event.into())
    }

    /// Like [`Self::insert`].
    pub fn insert_key(&mut self, ReplayKey { key, expiry_position }: ReplayKey) -> bool {
        let Some(offset) = self.get_bucket_offset(expiry_position) else { return true };
        if self.buckets.len() <= offset {
            self.buckets.resize_with(offset + 1, KeyTable::default);
        }
        // A bucket holds `bucket_span` IDs on average.
        let initial_slot_count = (self.bucket_span * 8 / 5).clamp(8, MAX_INITIAL_SLOT_COUNT);
        let table = &mut self.buckets[offset];
        table.reserve_slot(initial_slot_count as usize, &self.hasher);
        table.insert(key, &self.hasher)
    }

    /// Loads into the CPU cache what [`Self::insert_key`] reads for `keys`. The loads of the second
    /// pass are independent, so the CPU overlaps their cache misses.
    pub fn prefetch_slots(&self, keys: impl Iterator<Item = ReplayKey>) {
        let find_slot = |ReplayKey { key, expiry_position }| {
            let table = self.buckets.get(self.get_bucket_offset(expiry_position)?)?;
            table.slots.get(table.get_first_index(key, &self.hasher)..)
        };
        let probes: Vec<_> = keys.filter_map(find_slot).collect();
        let read_slots =
            |slots: &[u128]| *slots.first().unwrap_or(&0) ^ *slots.get(3).unwrap_or(&0);
        black_box(probes.into_iter().map(read_slots).fold(0, u128::wrapping_add));
    }

    fn get_bucket_offset(&self, expiry_position: Position) -> Option<usize> {
        let bucket_index = expiry_position.0 / self.bucket_span;
        Some(bucket_index.checked_sub(self.first_bucket_index)? as usize)
    }

    /// Drops the buckets whose events cannot take a position after `log_size`.
    pub fn remove_expired(&mut self, log_size: Position) {
        let first_bucket_index = (log_size.0 + 1) / self.bucket_span;
        let expired_count = first_bucket_index - self.first_bucket_index;
        self.buckets.drain(..self.buckets.len().min(expired_count as usize));
        self.first_bucket_index = first_bucket_index;
    }
}

fn compute_key(event: &Event) -> u128 {
    u128::from_le_bytes(event.get_id().0.as_chunks().0[0]).max(EMPTY_KEY + 1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::{AccountKey, EventHeader, EventKind, FederationId, Nonce, Signature};

    fn create_event(expiry_position: u64) -> Event {
        let header = EventHeader {
            account: AccountKey::default(),
            kind: EventKind::Vote,
            expiry_position: Position(expiry_position),
            nonce: Nonce::default(),
        };
        Event::new(&FederationId::default(), &header, b"", |_| Signature::default()).unwrap()
    }

    #[test]
    fn ids_are_kept_until_expiry_and_memory_is_bounded() {
        const WINDOW: u64 = 640;
        let mut set = ReplaySet::new(WINDOW, Position(0), FixedState::with_seed(1));
        for position in 1..10 * WINDOW {
            assert!(set.insert(&create_event(position + WINDOW)));
            set.remove_expired(Position(position));
            if position >= WINDOW {
                assert!(!set.insert(&create_event(position + 1)));
            }
            let id_count: usize = set.buckets.iter().map(|table| table.key_count).sum();
            assert!(id_count as u64 <= WINDOW + set.bucket_span);
        }
    }

    #[test]
    fn a_table_keeps_its_keys_while_it_grows() {
        let (mut table, hasher) = (KeyTable::default(), FixedState::with_seed(1));
        for expected in [true, false] {
            for key in 1..5000 {
                table.reserve_slot(8, &hasher);
                assert_eq!(table.insert(key, &hasher), expected, "key {key}");
            }
        }
    }
}
