//! The three columns of a stripe, which have one row for each entry.

use crate::DiskFile;
use crate::checksum::{append_checksum, strip_checksum};
use rampart_types::Verdict;
use rampart_types::api::{EntryFields, EntryFilter, EntryKind};
use siphasher::sip::SipHasher13;
use std::{io, ops::Range};

const CHECKSUM_BYTES: u64 = 4;
/// A body's signature has two bits for each of its prefixes up to this length.
const SIGNATURE_PREFIX_BYTES: usize = 32;
/// The signature of a stub. It passes every prefix, because a repair can restore the body.
const STUB_SIGNATURE: u64 = u64::MAX;
/// The bits of a class that hold the kind. The others hold the verdict.
const KIND_MASK: u8 = 0x0f;
const VERDICT_MASK: u8 = 0xf0;
/// It has no verdict.
const DAY_END_CLASS: u8 = EntryKind::DayEnd as u8 | VERDICT_MASK;
/// The rows that one vector comparison rejects together.
const ROWS_PER_GROUP: usize = 32;

/// The discriminant is the column's index in a block.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Column {
    /// The kind and the verdict.
    Class,
    /// A keyed hash of the account.
    Account,
    /// The signature of the body.
    Body,
}

impl Column {
    pub const ALL: [Self; 3] = [Self::Class, Self::Account, Self::Body];

    fn get_width(self) -> u64 {
        [1, 4, 8][self as usize]
    }

    fn get_stored_bytes(self, row_count: u64) -> u64 {
        self.get_width() * row_count + CHECKSUM_BYTES
    }
}

/// Returns the size of a stripe's block: each column, followed by its checksum.
pub(super) fn get_block_bytes(row_count: u64) -> u64 {
    Column::ALL.iter().map(|column| column.get_stored_bytes(row_count)).sum()
}

/// Iterates over the `selected` columns of the block at `offset`, each with its file offsets.
pub(super) fn iter_ranges(
    mut offset: u64,
    row_count: u64,
    selected: &[Column],
) -> impl Iterator<Item = (Column, Range<u64>)> {
    let ranges = Column::ALL.map(|column| {
        let start = offset;
        offset += column.get_stored_bytes(row_count);
        (column, start..offset)
    });
    ranges.into_iter().filter(|(column, _)| selected.contains(column))
}

/// The little-endian values of each column. One that was not read is empty.
#[derive(Clone, Default)]
pub(super) struct Columns([Vec<u8>; 3]);

/// Passes the rows whose value in `column` has the bits `value` under `mask`.
#[derive(Clone, Copy)]
pub(super) struct Condition {
    pub column: Column,
    mask: u64,
    value: u64,
}

impl Columns {
    /// Returns `None` unless all `selected` columns of the block at `offset` are intact.
    pub fn read(
        file: &dyn DiskFile,
        offset: u64,
        row_count: u64,
        seed: u64,
        selected: &[Column],
    ) -> Option<Self> {
        let mut columns = Self::default();
        for (column, range) in iter_ranges(offset, row_count, selected) {
            let length = (range.end - range.start) as usize;
            let mut bytes = file.read_at(range.start, length).ok()?;
            (bytes.len() == length).then_some(())?;
            bytes.truncate(strip_checksum(&bytes, seed ^ column as u64)?.len());
            columns.0[column as usize] = bytes;
        }
        Some(columns)
    }

    pub fn encode(&self, seed: u64) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(get_block_bytes(self.get_row_count()) as usize);
        for column in Column::ALL {
            let start = bytes.len();
            bytes.extend(&self.0[column as usize]);
            append_checksum(&mut bytes, start, seed ^ column as u64);
        }
        bytes
    }

    /// Needs the column of classes.
    pub fn get_row_count(&self) -> u64 {
        self.0[Column::Class as usize].len() as u64
    }

    pub fn count_bytes(&self) -> usize {
        self.0.iter().map(Vec::len).sum()
    }

    /// Returns the terms of all rows, with repetitions. Needs the classes and the accounts.
    pub fn list_terms(&self, encoder: &RowEncoder) -> impl Iterator<Item = u32> {
        let mut has_class = [false; 256];
        self.0[Column::Class as usize].iter().for_each(|it| has_class[usize::from(*it)] = true);
        let classes = (0..=u8::MAX).filter(move |class| has_class[usize::from(*class)]);
        let class_terms = classes.flat_map(|class| {
            [KIND_MASK, VERDICT_MASK].map(|it| encoder.hash_class(it, class & it))
        });
        let accounts = self.0[Column::Account as usize].as_chunks().0.iter();
        accounts.map(|bytes| u32::from_le_bytes(*bytes)).chain(class_terms)
    }

    /// Returns the ascending indexes of the `rows` that pass all `conditions`.
    pub fn select_rows(&self, rows: Range<usize>, conditions: &[Condition]) -> Vec<usize> {
        let Some((first, others)) = conditions.split_first() else { return rows.collect() };
        let mut indexes = self.scan_column(rows, *first);
        for condition in others {
            indexes.retain(|index| !self.scan_column(*index..index + 1, *condition).is_empty());
        }
        indexes
    }

    fn scan_column(&self, rows: Range<usize>, condition: Condition) -> Vec<usize> {
        let Condition { column, mask, value } = condition;
        let bytes = &self.0[column as usize];
        match column {
            Column::Class => scan_values(bytes, rows, |[class]| class & mask as u8 == value as u8),
            Column::Account => {
                scan_values(bytes, rows, |it| u32::from_le_bytes(it) == value as u32)
            }
            Column::Body => scan_values(bytes, rows, |it| {
                let signature = u64::from_le_bytes(it);
                (signature & mask == value) | (signature == STUB_SIGNATURE)
            }),
        }
    }
}

fn scan_values<const WIDTH: usize>(
    bytes: &[u8],
    rows: Range<usize>,
    is_match: impl Fn([u8; WIDTH]) -> bool,
) -> Vec<usize> {
    let mut indexes = Vec::new();
    let groups = bytes.as_chunks().0[rows.clone()].chunks(ROWS_PER_GROUP);
    for (start, group) in rows.step_by(ROWS_PER_GROUP).zip(groups) {
        if group.iter().fold(false, |has_match, value| has_match | is_match(*value)) {
            indexes.extend((start..).zip(group).filter(|it| is_match(*it.1)).map(|it| it.0));
        }
    }
    indexes
}

/// Computes rows and conditions. Its key is secret, so nobody can choose colliding values.
pub(super) struct RowEncoder {
    hasher: SipHasher13,
    body_seed: u64,
}

impl RowEncoder {
    pub fn new(key: [u8; 16]) -> Self {
        let hasher = SipHasher13::new_with_key(&key);
        Self { hasher, body_seed: hasher.hash(b"body") }
    }

    pub fn hash_bytes(&self, bytes: &[u8]) -> u64 {
        self.hasher.hash(bytes)
    }

    fn hash_class(&self, mask: u8, value: u8) -> u32 {
        self.hash_bytes(&[mask, value]) as u32
    }

    /// Bits `2i` and `2i + 1` hash the first `i + 1` bytes. So a prefix has a prefix of the bits, and
    /// each byte from the first difference on rejects three of four other bodies.
    fn compute_signature(&self, body: &[u8]) -> u64 {
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let (mut state, mut signature) = (self.body_seed, 0);
        for (index, byte) in body.iter().take(SIGNATURE_PREFIX_BYTES).enumerate() {
            state = (state.rotate_left(26) ^ u64::from(*byte)).wrapping_mul(MULTIPLIER);
            signature |= state >> 62 << (2 * index);
        }
        signature
    }

    /// Appends the rows of a concatenation of encoded entries.
    pub fn append_rows(&self, columns: &mut Columns, mut bytes: &[u8]) -> io::Result<()> {
        let [classes, accounts, bodies] = &mut columns.0;
        while !bytes.is_empty() {
            let EntryFields { event, account, body } = EntryFields::split_next(&mut bytes)
                .ok_or_else(|| io::Error::other("a stored entry is malformed"))?;
            classes.push(event.map_or(DAY_END_CLASS, |(kind, verdict)| {
                encode_kind(kind.into()) | encode_verdict(verdict)
            }));
            accounts.extend((self.hash_bytes(account) as u32).to_le_bytes());
            bodies
                .extend(body.map_or(STUB_SIGNATURE, |it| self.compute_signature(it)).to_le_bytes());
        }
        Ok(())
    }

    /// Returns the conditions of `filter`, the most selective first.
    pub fn list_conditions(&self, filter: &EntryFilter) -> Vec<Condition> {
        let mut conditions = Vec::new();
        if let Some(account) = filter.account {
            let value = self.hash_bytes(&account.0);
            conditions.push(Condition { column: Column::Account, mask: u64::MAX, value });
        }
        if let length @ 1.. = filter.body_prefix.len().min(SIGNATURE_PREFIX_BYTES) {
            let (mask, value) =
                (u64::MAX >> (64 - 2 * length), self.compute_signature(&filter.body_prefix));
            conditions.push(Condition { column: Column::Body, mask, value });
        }
        let classes = list_classes(filter).into_iter().flatten();
        let class = classes.reduce(|left, right| (left.0 | right.0, left.1 | right.1));
        conditions.extend(class.map(|(mask, value)| Condition {
            column: Column::Class,
            mask: mask.into(),
            value: value.into(),
        }));
        conditions
    }

    /// Returns the terms that each match of `filter` has.
    pub fn list_terms(&self, filter: &EntryFilter) -> Vec<u32> {
        match filter.account {
            Some(account) => vec![self.hash_bytes(&account.0) as u32],
            None => (list_classes(filter).into_iter().flatten())
                .map(|(mask, value)| self.hash_class(mask, value))
                .collect(),
        }
    }
}

/// Returns the mask and the value of the kind and of the verdict of `filter`.
fn list_classes(filter: &EntryFilter) -> [Option<(u8, u8)>; 2] {
    let kind = filter.kind.map(|kind| (KIND_MASK, encode_kind(kind)));
    [kind, filter.verdict.map(|verdict| (VERDICT_MASK, encode_verdict(verdict)))]
}

fn encode_kind(kind: EntryKind) -> u8 {
    kind as u8
}

fn encode_verdict(verdict: Verdict) -> u8 {
    const { assert!(Verdict::ALL.len() < 16, "a class has four bits for the verdict") };
    (verdict as u8) << 4
}
