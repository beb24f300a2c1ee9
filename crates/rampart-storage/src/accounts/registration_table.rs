//! The registered accounts in memory: 24 bytes a row, and 10 to 15 bytes in a hash index.
//!
//! Both grow in small parts, so growth neither doubles the memory nor delays lookups for long.

use super::Fingerprint;
use rampart_types::{Day, Position};
use std::hint::black_box;

const ROWS_PER_BLOCK: usize = 1 << 16;
/// With 40 million rows, a partition has 2 MB, and its growth takes about 1 ms.
const PARTITION_COUNT: usize = 1 << u8::BITS;
const MIN_SLOT_COUNT: usize = 4;

#[derive(Clone, Copy)]
struct Row {
    fingerprint_prefix: [u8; 12],
    day: Day,
    position: Position,
}

#[derive(Clone, Copy, Default)]
struct Slot {
    fingerprint_suffix: u32,
    /// One more than the row's index, or 0 in an unused slot.
    row_number: u32,
}

/// A hash table with linear probing. Its slots hold their hash, so growth reads no row.
#[derive(Default)]
struct Partition {
    slots: Vec<Slot>,
    used_slot_count: usize,
}

impl Partition {
    fn get_first_index(&self, fingerprint_suffix: u32) -> usize {
        ((u64::from(fingerprint_suffix) * self.slots.len() as u64) >> 32) as usize
    }

    /// Iterates over the indexes of the rows that have `fingerprint_suffix`.
    fn find_row_indexes(&self, fingerprint_suffix: u32) -> impl Iterator<Item = usize> {
        let (head, tail) = self.slots.split_at(self.get_first_index(fingerprint_suffix));
        (tail.iter().chain(head).take_while(|slot| slot.row_number != 0))
            .filter(move |slot| slot.fingerprint_suffix == fingerprint_suffix)
            .map(|slot| slot.row_number as usize - 1)
    }

    /// Grows the table by half if four fifths of it are used.
    fn reserve_slot(&mut self) {
        if 5 * self.used_slot_count >= 4 * self.slots.len() {
            let slots = vec![Slot::default(); MIN_SLOT_COUNT.max(self.slots.len() * 3 / 2)];
            let old_slots = std::mem::replace(self, Self { slots, used_slot_count: 0 }).slots;
            old_slots
                .into_iter()
                .filter(|it| it.row_number != 0)
                .for_each(|it| self.insert_slot(it));
        }
    }

    fn insert_slot(&mut self, slot: Slot) {
        let mut index = self.get_first_index(slot.fingerprint_suffix);
        while self.slots[index].row_number != 0 {
            index = if index + 1 == self.slots.len() { 0 } else { index + 1 };
        }
        self.slots[index] = slot;
        self.used_slot_count += 1;
    }
}

pub(crate) struct RegistrationTable {
    /// In position order. Each block but the last has [`ROWS_PER_BLOCK`] rows.
    row_blocks: Vec<Vec<Row>>,
    row_count: u32,
    /// By the first byte of the fingerprint.
    partitions: Box<[Partition; PARTITION_COUNT]>,
}

impl RegistrationTable {
    pub fn with_capacity(row_count: usize) -> Self {
        let slots = vec![Slot::default(); row_count / PARTITION_COUNT * 7 / 4];
        let build_partition = |_| Partition { slots: slots.clone(), used_slot_count: 0 };
        let partitions = Box::new(std::array::from_fn(build_partition));
        Self { row_blocks: Vec::new(), row_count: 0, partitions }
    }

    /// Appends rows of absent accounts, in position order.
    pub fn append_rows(&mut self, rows: &[(Fingerprint, Day, Position)]) {
        self.prefetch_slots(rows.iter().map(|(fingerprint, ..)| fingerprint));
        for &(Fingerprint { prefix, suffix }, day, position) in rows {
            let block_index = self.row_count as usize / ROWS_PER_BLOCK;
            if block_index == self.row_blocks.len() {
                self.row_blocks.push(Vec::with_capacity(block_index.min(1) * ROWS_PER_BLOCK));
            }
            self.row_blocks[block_index].push(Row { fingerprint_prefix: prefix, day, position });
            self.row_count =
                self.row_count.checked_add(1).expect("fewer than 2^32 accounts fit in memory");
            let partition = &mut self.partitions[usize::from(prefix[0])];
            partition.reserve_slot();
            partition.insert_slot(Slot { fingerprint_suffix: suffix, row_number: self.row_count });
        }
    }

    pub fn find_row(&self, fingerprint: &Fingerprint) -> Option<(Day, Position)> {
        let row = (self.list_candidates(fingerprint))
            .find(|row| row.fingerprint_prefix == fingerprint.prefix)?;
        Some((row.day, row.position))
    }

    /// Loads into the CPU cache what [`Self::find_row`] reads. The loads of one pass are independent,
    /// so the CPU overlaps their cache misses.
    pub fn prefetch_rows(&self, fingerprints: &[Fingerprint]) {
        self.prefetch_slots(fingerprints.iter());
        let rows: Vec<_> =
            fingerprints.iter().filter_map(|it| self.list_candidates(it).next()).collect();
        let read_row = |row: &&Row| u64::from(row.fingerprint_prefix[11]) ^ row.position.0;
        black_box(rows.iter().map(read_row).fold(0, u64::wrapping_add));
    }

    /// Returns the position of the last row, or 0.
    pub fn get_last_position(&self) -> Position {
        self.row_blocks.last().and_then(|rows| rows.last()).map_or(Position(0), |row| row.position)
    }

    /// Returns the number of rows before `position`.
    pub fn count_rows_before(&self, position: Position) -> usize {
        let block_count = self.row_blocks.partition_point(|rows| rows[0].position < position);
        block_count.checked_sub(1).map_or(0, |index| {
            index * ROWS_PER_BLOCK
                + self.row_blocks[index].partition_point(|it| it.position < position)
        })
    }

    fn get_partition(&self, fingerprint: &Fingerprint) -> &Partition {
        &self.partitions[usize::from(fingerprint.prefix[0])]
    }

    fn list_candidates(&self, fingerprint: &Fingerprint) -> impl Iterator<Item = &Row> + use<'_> {
        (self.get_partition(fingerprint).find_row_indexes(fingerprint.suffix))
            .map(|index| &self.row_blocks[index / ROWS_PER_BLOCK][index % ROWS_PER_BLOCK])
    }

    fn prefetch_slots<'a>(&self, fingerprints: impl Iterator<Item = &'a Fingerprint>) {
        let read_slot = |fingerprint: &Fingerprint| {
            let partition = self.get_partition(fingerprint);
            Some(partition.slots.get(partition.get_first_index(fingerprint.suffix))?.row_number)
        };
        black_box(fingerprints.filter_map(read_slot).fold(0, u32::wrapping_add));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::AccountKey;

    fn build_row(index: u32) -> (Fingerprint, Day, Position) {
        let mut key = AccountKey::default();
        key.0[28..].copy_from_slice(&index.to_le_bytes());
        (Fingerprint::from_key(&key), Day(index / 1000), Position(2 * u64::from(index) + 1))
    }

    #[test]
    fn a_growing_table_finds_exactly_its_rows_in_at_most_15_index_bytes_each() {
        const ROW_COUNT: u32 = 3 * ROWS_PER_BLOCK as u32 + 5;
        let mut table = RegistrationTable::with_capacity(0);
        for index in 0..ROW_COUNT {
            assert_eq!(table.find_row(&build_row(index).0), None);
            table.append_rows(&[build_row(index)]);
            if index % 10_000 == 9999 {
                let slot_count: usize = table.partitions.iter().map(|it| it.slots.capacity()).sum();
                assert!(slot_count * size_of::<Slot>() <= 15 * index as usize);
            }
        }
        for index in 0..ROW_COUNT {
            let (fingerprint, day, position) = build_row(index);
            table.prefetch_rows(&[fingerprint]);
            assert_eq!(table.find_row(&fingerprint), Some((day, position)));
            assert_eq!(table.count_rows_before(position), index as usize);
            assert_eq!(table.count_rows_before(position + 1), index as usize + 1);
        }
        assert_eq!(size_of::<Row>(), 24);
        assert!(table.row_blocks.iter().all(|rows| rows.capacity() == ROWS_PER_BLOCK));
    }

    #[test]
    fn a_lookup_compares_all_128_bits() {
        let (mut table, (fingerprint, day, position)) =
            (RegistrationTable::with_capacity(0), build_row(0));
        table.append_rows(&[(fingerprint, day, position)]);
        for bit_index in 0..128 {
            let mut other = fingerprint;
            match other.prefix.get_mut(bit_index / 8) {
                Some(byte) => *byte ^= 1 << (bit_index % 8),
                None => other.suffix ^= 1 << (bit_index - 96),
            }
            assert_eq!(table.find_row(&other), None, "bit {bit_index}");
        }
    }
}
