//! The accepted registrations: the append-only file `accounts`, and a table of it in memory.

use crate::checksum::{append_checksum, strip_checksum};
use crate::disk::open_or_create_file;
use crate::error::{LogError, LogResult};
use crate::segment::SegmentSet;
use crate::{Disk, DiskFile};
use borsh::{BorshDeserialize, BorshSerialize};
use hashbrown::HashTable;
use parking_lot::RwLock;
use rampart_types::{AccountKey, Day, Entry, EntryContent, EventKind, Position, Verdict};
use siphasher::sip::SipHasher13;
use std::{io, ops::RangeInclusive, sync::Arc};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A Borsh [`Registration`] and its checksum.
const ROW_BYTES: usize = 48;
const ROWS_PER_READ: usize = 1 << 15;

#[derive(Clone, Copy, BorshSerialize, BorshDeserialize)]
pub(crate) struct Registration {
    account: AccountKey,
    pub day: Day,
    pub position: Position,
}

impl Registration {
    fn from_entry(entry: &Entry) -> Option<Self> {
        let EntryContent::Event { event, verdict: Verdict::Accepted } = &entry.content else {
            return None;
        };
        let Entry { day, position, .. } = *entry;
        (event.get_kind() == EventKind::Registration).then(|| Self {
            account: event.get_header().account,
            day,
            position,
        })
    }
}

/// Identifies the first rows of the file, so that no row of another branch is used.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RegistrationPrefix {
    row_count: u64,
    digest: u64,
}

impl RegistrationPrefix {
    fn extend(self, row: &Registration) -> Self {
        let seed = self.digest ^ row.position.0 ^ u64::from(row.day.0).reverse_bits();
        Self { row_count: self.row_count + 1, digest: xxh3_64_with_seed(&row.account.0, seed) }
    }

    pub fn get_file_bytes(self) -> u64 {
        self.row_count * ROW_BYTES as u64
    }
}

pub(crate) struct Registrations {
    file: Arc<dyn DiskFile>,
    hasher: SipHasher13,
    table: RwLock<Table>,
}

#[derive(Default)]
struct Table {
    /// In position order.
    rows: Vec<Registration>,
    row_indexes: HashTable<u32>,
}

impl Registrations {
    /// Loads `prefix`, which holds the registrations up to `log_size`. Damaged rows are restored from
    /// the entries between their intact neighbours.
    pub fn open(
        disk: &dyn Disk,
        hash_key: &[u8; 16],
        segments: &SegmentSet,
        (prefix, log_size): (RegistrationPrefix, Position),
    ) -> LogResult<Self> {
        let file = open_or_create_file(disk, "accounts")?;
        let this =
            Self { file, hasher: SipHasher13::new_with_key(hash_key), table: <_>::default() };
        let row_count = prefix.row_count as usize;
        let mut rows = Vec::<Registration>::with_capacity(row_count);
        let restore_rows = |rows: &mut Vec<Registration>, last_position: Position| {
            let (index, first) =
                (rows.len(), rows.last().map_or(Position(0), |it| it.position) + 1);
            segments.visit_entries(first..=last_position.min(log_size), |entries| {
                rows.extend(entries.iter().filter_map(Registration::from_entry))
            })?;
            LogResult::Ok(this.write_rows(index, &rows[index..])?)
        };
        let mut follows_damage = false;
        for first_index in (0..row_count).step_by(ROWS_PER_READ) {
            let length = ROWS_PER_READ.min(row_count - first_index) * ROW_BYTES;
            let mut bytes = this.file.read_at((first_index * ROW_BYTES) as u64, length)?;
            bytes.resize(length, 0);
            for (bytes, index) in bytes.chunks(ROW_BYTES).zip(first_index as u64..) {
                let row: Option<Registration> =
                    strip_checksum(bytes, index).and_then(|it| borsh::from_slice(it).ok());
                if let Some(row) = row.filter(|_| follows_damage) {
                    restore_rows(&mut rows, row.position - 1)?;
                }
                follows_damage = row.is_none();
                rows.extend(row);
            }
        }
        if follows_damage {
            restore_rows(&mut rows, log_size)?;
        }
        let is_expected =
            |rows: &[_]| rows.iter().fold(<_>::default(), RegistrationPrefix::extend) == prefix;
        if !is_expected(&rows) {
            rows.clear();
            restore_rows(&mut rows, log_size)?;
            if !is_expected(&rows) {
                return Err(LogError::WrongRoot(Position(1)));
            }
        }
        this.insert_rows(rows);
        Ok(this)
    }

    /// Appends the registrations among `entries` to `prefix` without a sync, and returns the result.
    pub fn append_entries(
        &self,
        prefix: RegistrationPrefix,
        entries: &[Entry],
    ) -> io::Result<RegistrationPrefix> {
        let rows: Vec<_> = entries.iter().filter_map(Registration::from_entry).collect();
        let new_prefix = rows.iter().fold(prefix, RegistrationPrefix::extend);
        if !rows.is_empty() {
            self.write_rows(prefix.row_count as usize, &rows)?;
            self.insert_rows(rows);
        }
        Ok(new_prefix)
    }

    pub fn find_registration(&self, account: &AccountKey) -> Option<Registration> {
        let table = self.table.read();
        let indexes = table.row_indexes.iter_hash(self.hasher.hash(&account.0));
        indexes.map(|index| table.rows[*index as usize]).find(|row| row.account == *account)
    }

    pub fn sync_file(&self) -> io::Result<()> {
        self.file.sync()
    }

    /// Reads the rows of `positions` from the device, and rewrites them if they are damaged.
    pub fn verify_rows(&self, positions: &RangeInclusive<Position>) -> io::Result<()> {
        let table = self.table.read();
        let start = table.rows.partition_point(|row| row.position < *positions.start());
        let end = table.rows.partition_point(|row| row.position <= *positions.end());
        let (offset, bytes) =
            ((start * ROW_BYTES) as u64, encode_rows(start, &table.rows[start..end]));
        drop(table);
        self.file.evict_cache(0..self.file.get_length()?)?;
        if self.file.read_at(offset, bytes.len())? != bytes {
            self.file.write_at(offset, &bytes)?;
        }
        Ok(())
    }

    fn write_rows(&self, first_index: usize, rows: &[Registration]) -> io::Result<()> {
        self.file.write_at((first_index * ROW_BYTES) as u64, &encode_rows(first_index, rows))
    }

    fn insert_rows(&self, new_rows: Vec<Registration>) {
        let Table { rows, row_indexes } = &mut *self.table.write();
        let first_index = rows.len();
        if rows.is_empty() {
            *rows = new_rows
        } else {
            rows.extend(new_rows)
        }
        let hash_row = |index: &u32| self.hasher.hash(&rows[*index as usize].account.0);
        row_indexes.reserve(rows.len() - first_index, hash_row);
        let row_count = u32::try_from(rows.len()).expect("fewer than 2^32 accounts fit in memory");
        for index in first_index as u32..row_count {
            row_indexes.insert_unique(hash_row(&index), index, hash_row);
        }
    }
}

fn encode_rows(first_index: usize, rows: &[Registration]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(rows.len() * ROW_BYTES);
    for (row, index) in rows.iter().zip(first_index as u64..) {
        let start = bytes.len();
        row.serialize(&mut bytes).expect("encoding into memory cannot fail");
        append_checksum(&mut bytes, start, index);
    }
    bytes
}
