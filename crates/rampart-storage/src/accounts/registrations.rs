//! The accepted registrations: the append-only file `accounts`, from which a start builds their table.

use super::registration_table::RegistrationTable;
use super::{ACCOUNTS_PER_CHUNK, Fingerprint, pipeline_chunks};
use crate::checksum::{append_checksum, strip_checksum};
use crate::disk::open_or_create_file;
use crate::error::{LogError, LogResult};
use crate::segment::SegmentSet;
use crate::{Disk, DiskFile};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use rampart_core::ledger::{PREFETCHED_EVENT_COUNT, snapshot::Registration};
use rampart_types::{AccountKey, Day, Entry, Position};
use std::ops::{Range, RangeInclusive};
use std::{io, sync::Arc};
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// A Borsh [`Registration`] and its checksum.
const ROW_BYTES: usize = 48;

/// Returns `None` if `bytes` fail the checksum of the row at `index`.
fn decode_row(bytes: &[u8; ROW_BYTES], index: usize) -> Option<Registration> {
    let (account, bytes) = strip_checksum(bytes, index as u64)?.split_first_chunk()?;
    Some(Registration {
        account: AccountKey(*account),
        day: Day(u32::from_le_bytes(*bytes.first_chunk()?)),
        position: Position(u64::from_le_bytes(*bytes.last_chunk()?)),
    })
}

/// Identifies the first rows of the file, so that no row of another branch is used.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct RegistrationPrefix {
    pub row_count: u64,
    pub digest: u64,
}

impl RegistrationPrefix {
    pub fn extend(self, row: &Registration) -> Self {
        let seed = self.digest ^ row.position.0 ^ u64::from(row.day.0).reverse_bits();
        Self { row_count: self.row_count + 1, digest: xxh3_64_with_seed(&row.account.0, seed) }
    }

    pub fn get_file_bytes(self) -> u64 {
        self.row_count * ROW_BYTES as u64
    }
}

pub(crate) struct Registrations {
    file: Arc<dyn DiskFile>,
    table: RwLock<RegistrationTable>,
}

impl Registrations {
    /// Loads `prefix`, which holds the registrations up to `log_size`. Damaged rows are restored from
    /// the entries between their intact neighbours, and a stale file from all entries.
    pub fn open(
        disk: &dyn Disk,
        segments: &SegmentSet,
        (prefix, log_size): (RegistrationPrefix, Position),
    ) -> LogResult<Self> {
        let (file, row_count) = (open_or_create_file(disk, "accounts")?, prefix.row_count as usize);
        for stored_row_count in [Some(row_count), None] {
            let table = RegistrationTable::with_capacity(row_count).into();
            let this = Self { file: file.clone(), table };
            let actual_prefix = pipeline_chunks(
                row_count,
                |send_rows| this.load_rows(segments, stored_row_count, log_size, send_rows),
                |rows| this.insert_rows(&rows),
            )?;
            if actual_prefix == prefix {
                return Ok(this);
            }
        }
        Err(LogError::WrongRoot(Position(1)))
    }

    /// Gives the registrations up to `log_size` to `send_rows`, and returns their prefix. Without a
    /// `stored_row_count`, it ignores the rows of the file.
    fn load_rows(
        &self,
        segments: &SegmentSet,
        stored_row_count: Option<usize>,
        log_size: Position,
        send_rows: &mut dyn FnMut(Vec<Registration>),
    ) -> LogResult<RegistrationPrefix> {
        let (mut prefix, mut last_position) = (RegistrationPrefix::default(), Position(0));
        let mut follows_damage = stored_row_count.is_none();
        let (mut index, row_count) = (0, stored_row_count.unwrap_or(0));
        while index < row_count {
            let chunk = self.read_rows(index..row_count.min(index + ACCOUNTS_PER_CHUNK))?;
            index += chunk.len();
            for run in chunk.chunk_by(|left, right| left.is_some() == right.is_some()) {
                if let Some(row) = run[0].filter(|_| follows_damage) {
                    let positions = last_position + 1..=log_size.min(row.position - 1);
                    prefix = self.restore_rows(segments, prefix, positions, send_rows)?;
                }
                follows_damage = run[0].is_none();
                let mut rows = Vec::with_capacity(run.len());
                for row in run.iter().flatten() {
                    (prefix, last_position) = (prefix.extend(row), row.position);
                    rows.push(*row);
                }
                send_rows(rows);
            }
        }
        match follows_damage {
            true => self.restore_rows(segments, prefix, last_position + 1..=log_size, send_rows),
            false => Ok(prefix),
        }
    }

    /// Writes the registrations among the entries of `positions` after `prefix`, gives them to
    /// `send_rows`, and returns the new prefix.
    fn restore_rows(
        &self,
        segments: &SegmentSet,
        mut prefix: RegistrationPrefix,
        positions: RangeInclusive<Position>,
        send_rows: &mut dyn FnMut(Vec<Registration>),
    ) -> LogResult<RegistrationPrefix> {
        let mut write_result = Ok(());
        segments.visit_entries(positions, |entries| {
            let rows: Vec<_> = entries.iter().filter_map(Registration::from_entry).collect();
            if write_result.is_ok() && !rows.is_empty() {
                write_result = self.write_rows(prefix.row_count as usize, &rows);
                prefix = rows.iter().fold(prefix, RegistrationPrefix::extend);
                send_rows(rows);
            }
        })?;
        Ok(write_result.map(|()| prefix)?)
    }

    /// Appends the registrations among `entries` to `prefix` without a sync, and returns the result.
    pub fn append_entries(
        &self,
        prefix: RegistrationPrefix,
        entries: &[Entry],
    ) -> io::Result<RegistrationPrefix> {
        let rows: Vec<_> = entries.iter().filter_map(Registration::from_entry).collect();
        self.append_rows(prefix, &rows)
    }

    /// Like [`Self::append_entries`]. The rows of a snapshot may have preceded these, or overlap this call.
    pub fn append_rows(
        &self,
        prefix: RegistrationPrefix,
        rows: &[Registration],
    ) -> io::Result<RegistrationPrefix> {
        if !rows.is_empty() {
            self.write_rows(prefix.row_count as usize, rows)?;
            self.insert_rows(rows);
        }
        Ok(rows.iter().fold(prefix, RegistrationPrefix::extend))
    }

    /// Returns the day and the position of each of `accounts`, whose rows should fit in the CPU cache.
    pub fn find_registrations<'a>(
        &self,
        accounts: impl Iterator<Item = &'a AccountKey>,
    ) -> Vec<Option<(Day, Position)>> {
        let fingerprints: Vec<_> = accounts.map(Fingerprint::from_key).collect();
        let table = self.table.read();
        table.prefetch_rows(&fingerprints);
        fingerprints.iter().map(|fingerprint| table.find_row(fingerprint)).collect()
    }

    pub fn count_rows(&self, positions: Range<Position>) -> u64 {
        let table = self.table.read();
        (table.count_rows_before(positions.end) - table.count_rows_before(positions.start)) as u64
    }

    pub fn sync_file(&self) -> io::Result<()> {
        self.file.sync()
    }

    /// Reads the rows of `positions` from the device, and restores them unless they match the table.
    pub fn verify_rows(
        &self,
        segments: &SegmentSet,
        positions: &RangeInclusive<Position>,
    ) -> LogResult<()> {
        let [start, end] = [*positions.start(), *positions.end() + 1]
            .map(|position| self.table.read().count_rows_before(position));
        self.file.evict_cache(0..self.file.get_length()?)?;
        let is_expected = |row: Registration, index| {
            let table = self.table.read();
            table.find_row(&Fingerprint::from_key(&row.account)) == Some((row.day, row.position))
                && table.count_rows_before(row.position) == index
        };
        let mut rows = self.read_rows(start..end)?.into_iter().zip(start..);
        if !rows.all(|(row, index)| row.is_some_and(|row| is_expected(row, index))) {
            let prefix = RegistrationPrefix { row_count: start as u64, digest: 0 };
            self.restore_rows(segments, prefix, positions.clone(), &mut drop)?;
        }
        Ok(())
    }

    /// Returns `None` for each row that is damaged or beyond the end of the file.
    fn read_rows(&self, indexes: Range<usize>) -> io::Result<Vec<Option<Registration>>> {
        let length = indexes.len() * ROW_BYTES;
        let mut bytes = self.file.read_at((indexes.start * ROW_BYTES) as u64, length)?;
        bytes.resize(length, 0);
        let rows = bytes.as_chunks().0.iter().zip(indexes);
        Ok(rows.map(|(bytes, index)| decode_row(bytes, index)).collect())
    }

    fn write_rows(&self, first_index: usize, rows: &[Registration]) -> io::Result<()> {
        self.file.write_at((first_index * ROW_BYTES) as u64, &encode_rows(first_index, rows))
    }

    fn insert_rows(&self, rows: &[Registration]) {
        for chunk in rows.chunks(PREFETCHED_EVENT_COUNT) {
            let hash_row =
                |it: &Registration| (Fingerprint::from_key(&it.account), it.day, it.position);
            let hashed_rows: Vec<_> = chunk.iter().map(hash_row).collect();
            let mut table = self.table.write();
            let last_position = table.get_last_position();
            table.append_rows(
                &hashed_rows[hashed_rows.partition_point(|it| it.2 <= last_position)..],
            );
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{DirectorySecret, FileDisk};
    use std::time::{Duration, Instant};

    fn build_row(index: u64) -> Registration {
        let mut account = AccountKey::default();
        account.0[24..].copy_from_slice(&index.to_le_bytes());
        Registration { account, day: Day((index >> 14) as u32), position: Position(index + 1) }
    }

    #[test]
    #[ignore = "writes 1.9 GB and prints timings"]
    fn measure_40_million_registrations() {
        const ROW_COUNT: u64 = 40_000_000;
        let directory = tempfile::tempdir().unwrap();
        let (disk, secret) =
            (Arc::new(FileDisk::open(directory.path()).unwrap()), DirectorySecret::new(&[0; 32]));
        let segments = SegmentSet::new(disk.clone(), secret, <_>::default(), 16, vec![Position(1)]);
        let open_table = |prefix: RegistrationPrefix| {
            Registrations::open(&*disk, &segments, (prefix, Position(prefix.row_count))).unwrap()
        };
        let (mut prefix, mut max_duration) = (RegistrationPrefix::default(), Duration::ZERO);
        let table = open_table(prefix);
        for first_index in (0..ROW_COUNT).step_by(1000) {
            let rows: Vec<_> = (first_index..first_index + 1000).map(build_row).collect();
            table.write_rows(first_index as usize, &rows).unwrap();
            prefix = rows.iter().fold(prefix, RegistrationPrefix::extend);
            let started_at = Instant::now();
            table.insert_rows(&rows);
            max_duration = max_duration.max(started_at.elapsed());
        }
        let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
        let peak_memory = status.lines().find(|line| line.starts_with("VmHWM"));
        println!("slowest insertion of 1,000 rows: {max_duration:?}; {peak_memory:?}");
        drop(table);
        let rows: Vec<_> =
            (0..ROW_COUNT).step_by(40).map(|it| build_row(it * 7919 % ROW_COUNT)).collect();
        for _ in 0..3 {
            let started_at = Instant::now();
            let (table, opened_at) = (open_table(prefix), Instant::now());
            for chunk in rows.chunks(PREFETCHED_EVENT_COUNT) {
                let actual = table.find_registrations(chunk.iter().map(|row| &row.account));
                assert!(actual.into_iter().eq(chunk.iter().map(|it| Some((it.day, it.position)))));
            }
            let lookup_duration = opened_at.elapsed() / rows.len() as u32;
            println!("open: {:?}; lookup: {lookup_duration:?}", opened_at - started_at);
        }
    }
}
