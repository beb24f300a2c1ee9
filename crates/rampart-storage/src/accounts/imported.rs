//! The accounts that genesis imports.
//!
//! The file is a header, a bucket directory and the records. Records are sorted by a hash of the
//! key, so buckets are even for any distribution of keys. The table in memory keeps that order, so a
//! start builds it in one sequential pass, from the same bytes whose digest it verifies.

use super::{ACCOUNTS_PER_CHUNK, Fingerprint, pipeline_chunks};
use crate::{DiskFile, atomic_file::replace_file, file_disk::OpenFile};
use bytes::Bytes;
use memmap2::MmapMut;
use rampart_types::{AccountKey, Digest, ImportedAccounts};
use siphasher::sip::SipHasher13;
use std::{hint::black_box, io, path::Path, sync::Arc};

/// The name of the account file, which is beside the genesis file.
pub const ACCOUNT_FILE_NAME: &str = "accounts.bin";
/// The limit on the number of imported accounts.
pub const MAX_IMPORTED_ACCOUNT_COUNT: u64 = u32::MAX as u64;
/// What a server keeps in memory for each imported account.
pub const MEMORY_BYTES_PER_IMPORTED_ACCOUNT: u64 =
    (SLOT_BYTES + size_of::<u32>() / (MEAN_BUCKET_SIZE * BUCKETS_PER_GROUP)) as u64;
const ACCOUNT_FILE_VERSION: u32 = 1;
const MAGIC: &[u8; 8] = b"RMPTACCT";
const HEADER_BYTES: usize = 16;
const RECORD_BYTES: usize = 36;
const MEAN_BUCKET_SIZE: usize = 2;
/// A lookup compares the slots of this many buckets, which fill one cache line on average.
const BUCKETS_PER_GROUP: usize = 2;
/// The prefix of a [`Fingerprint`], and the age.
const SLOT_BYTES: usize = 16;

/// The reason that an account file cannot be read or written.
#[derive(Debug, thiserror::Error)]
pub enum AccountFileError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("account file has BLAKE3 digest {actual}, but genesis names {expected}")]
    DigestMismatch { expected: Digest, actual: Digest },
    #[error("account file is not a version {ACCOUNT_FILE_VERSION} file of {0} accounts")]
    Malformed(u64),
    #[error("account {0} is listed more than once")]
    DuplicateAccount(AccountKey),
    #[error("{0} accounts exceed the limit of {MAX_IMPORTED_ACCOUNT_COUNT}")]
    TooManyAccounts(u64),
}

/// The accounts of a verified file. Clones share them, and the default value has none.
#[derive(Clone, Default)]
pub struct AccountFile(Option<Arc<Table>>);

struct Table {
    account_count: usize,
    /// The index of the first slot of each group of buckets, followed by `account_count`.
    group_starts: Vec<u32>,
    /// Anonymous memory, with one slot for each record.
    slots: MmapMut,
}

/// Reads a file in order, and hashes all bytes that it returns.
struct HashingReader<'a> {
    read_at: &'a dyn Fn(u64, usize) -> io::Result<Bytes>,
    length: u64,
    hasher: blake3::Hasher,
}

impl HashingReader<'_> {
    /// Reads the next `byte_count` bytes, in chunks that split no record and no directory element.
    fn visit_chunks(&mut self, byte_count: u64, mut visit: impl FnMut(Bytes)) -> io::Result<()> {
        let end_offset = self.hasher.count() + byte_count;
        while self.hasher.count() < end_offset {
            let offset = self.hasher.count();
            let length = (end_offset - offset).min((ACCOUNTS_PER_CHUNK * RECORD_BYTES) as u64);
            let chunk = (self.read_at)(offset, length as usize)?;
            if chunk.len() as u64 != length {
                return Err(io::ErrorKind::UnexpectedEof.into());
            }
            self.hasher.update(&chunk);
            visit(chunk);
        }
        Ok(())
    }
}

impl AccountFile {
    /// Loads the file at `path` and checks it against `expected`.
    pub fn open(path: &Path, expected: &ImportedAccounts) -> Result<Self, AccountFileError> {
        let file = OpenFile::open_read_only(path)?;
        let read_at = |offset, length| Ok(file.read_at(offset, length)?.into());
        Self::load_contents(&read_at, file.get_length()?, expected)
    }

    /// Loads the contents of an account file and checks them against `expected`.
    pub fn from_bytes(bytes: Bytes, expected: &ImportedAccounts) -> Result<Self, AccountFileError> {
        let read_at = |offset, length| Ok(bytes.slice(offset as usize..offset as usize + length));
        Self::load_contents(&read_at, bytes.len() as u64, expected)
    }

    /// Returns the account's age in days at genesis, or `None` if it is not imported.
    pub fn get_age(&self, account: &AccountKey) -> Option<u32> {
        let table = self.0.as_ref()?;
        find_age(table.get_group(table.select_group(account)), &Fingerprint::from_key(account))
    }

    /// Returns [`Self::get_age`] of each of `accounts`, whose slots should fit in the CPU cache. The
    /// loads of one pass are independent, so the CPU overlaps their cache misses.
    pub fn get_ages(&self, accounts: &[AccountKey]) -> Vec<Option<u32>> {
        let Some(table) = &self.0 else { return vec![None; accounts.len()] };
        let group_indexes: Vec<_> = accounts.iter().map(|it| table.select_group(it)).collect();
        let groups: Vec<_> = group_indexes.iter().map(|index| table.get_group(*index)).collect();
        let read_ends = |group: &&[[u8; SLOT_BYTES]]| Some(group.first()?[0] ^ group.last()?[0]);
        black_box(groups.iter().filter_map(read_ends).fold(0, u8::wrapping_add));
        let fingerprints = accounts.iter().map(Fingerprint::from_key);
        groups.iter().zip(fingerprints).map(|(group, it)| find_age(group, &it)).collect()
    }

    fn load_contents(
        read_at: &dyn Fn(u64, usize) -> io::Result<Bytes>,
        length: u64,
        expected: &ImportedAccounts,
    ) -> Result<Self, AccountFileError> {
        let mut reader = HashingReader { read_at, length, hasher: blake3::Hasher::new() };
        let table = Table::read_accounts(&mut reader, expected.count)?;
        reader.visit_chunks(length - reader.hasher.count(), drop)?;
        let actual = Digest(reader.hasher.finalize().into());
        if actual != expected.digest {
            return Err(AccountFileError::DigestMismatch { expected: expected.digest, actual });
        }
        Ok(Self(Some(Arc::new(table.ok_or(AccountFileError::Malformed(expected.count))?))))
    }
}

impl Table {
    /// Returns `None` unless the file has the layout of `account_count` accounts.
    fn read_accounts(
        reader: &mut HashingReader,
        account_count: u64,
    ) -> Result<Option<Self>, AccountFileError> {
        let (header, account_count) = (encode_header(account_count)?, account_count as usize);
        let (records_offset, record_bytes) =
            (get_records_offset(account_count) as u64, (account_count * RECORD_BYTES) as u64);
        if reader.length != records_offset + record_bytes {
            return Ok(None);
        }
        let mut has_header = false;
        reader.visit_chunks(HEADER_BYTES as u64, |bytes| has_header = bytes == header)?;
        let (bucket_count, mut bucket_index) = (get_bucket_count(account_count), 0);
        let mut group_starts = Vec::with_capacity(bucket_count.div_ceil(BUCKETS_PER_GROUP) + 1);
        reader.visit_chunks(records_offset - HEADER_BYTES as u64, |bytes| {
            for element in bytes.as_chunks().0 {
                if bucket_index % BUCKETS_PER_GROUP == 0 || bucket_index == bucket_count {
                    group_starts.push(u32::from_le_bytes(*element));
                }
                bucket_index += 1;
            }
        })?;
        if !has_header
            || !group_starts.is_sorted()
            || group_starts[0] != 0
            || group_starts[group_starts.len() - 1] as usize != account_count
        {
            return Ok(None);
        }
        let mut slots = MmapMut::map_anon(account_count * SLOT_BYTES)?;
        // Without transparent huge pages, the start and the lookups are only slower.
        #[cfg(target_os = "linux")]
        let _ = slots.advise(memmap2::Advice::HugePage);
        let mut unused_slots = slots.as_chunks_mut::<SLOT_BYTES>().0.iter_mut();
        let insert_records = |bytes: Bytes| {
            for (record, slot) in bytes.as_chunks::<RECORD_BYTES>().0.iter().zip(&mut unused_slots)
            {
                let (keys, age) = record.as_chunks();
                let prefix = Fingerprint::from_key(&AccountKey(keys[0])).prefix;
                slot[..prefix.len()].copy_from_slice(&prefix);
                slot[prefix.len()..].copy_from_slice(age);
            }
        };
        pipeline_chunks(
            account_count,
            |send| reader.visit_chunks(record_bytes, send),
            insert_records,
        )?;
        Ok(Some(Self { account_count, group_starts, slots }))
    }

    fn select_group(&self, account: &AccountKey) -> usize {
        select_bucket(hash_key(account), get_bucket_count(self.account_count)) / BUCKETS_PER_GROUP
    }

    fn get_group(&self, group_index: usize) -> &[[u8; SLOT_BYTES]] {
        let [start, end] = [0, 1].map(|offset| self.group_starts[group_index + offset] as usize);
        &self.slots.as_chunks().0[start..end]
    }
}

fn find_age(group: &[[u8; SLOT_BYTES]], fingerprint: &Fingerprint) -> Option<u32> {
    let slot = group.iter().find(|slot| slot.first_chunk() == Some(&fingerprint.prefix))?;
    slot.last_chunk().copied().map(u32::from_le_bytes)
}

/// Returns the file that holds `accounts` (key and age in days), and its description for genesis.
/// The result does not depend on the order of `accounts`.
pub fn encode_account_file(
    accounts: Vec<(AccountKey, u32)>,
) -> Result<(Bytes, ImportedAccounts), AccountFileError> {
    let account_count = accounts.len();
    let mut bytes = encode_header(account_count as u64)?;
    let bucket_count = get_bucket_count(account_count);
    let mut records: Vec<_> = accounts
        .into_iter()
        .map(|(key, age)| (select_bucket(hash_key(&key), bucket_count) as u32, key, age))
        .collect();
    records.sort_unstable();
    if let Some(pair) = records.windows(2).find(|pair| pair[0].1 == pair[1].1) {
        return Err(AccountFileError::DuplicateAccount(pair[0].1));
    }
    bytes.reserve_exact(get_records_offset(account_count) + account_count * RECORD_BYTES);
    let mut record_index = 0;
    for bucket_index in 0..=bucket_count as u32 {
        record_index +=
            records[record_index..].iter().take_while(|record| record.0 < bucket_index).count();
        bytes.extend((record_index as u32).to_le_bytes());
    }
    for (_, key, age) in records {
        bytes.extend(key.0);
        bytes.extend(age.to_le_bytes());
    }
    let digest = Digest::compute_blake3(&bytes);
    Ok((bytes.into(), ImportedAccounts { digest, count: account_count as u64 }))
}

/// Writes the result of [`encode_account_file`] to `path`, atomically and durably.
pub fn write_account_file(
    path: &Path,
    accounts: Vec<(AccountKey, u32)>,
) -> Result<ImportedAccounts, AccountFileError> {
    let (bytes, description) = encode_account_file(accounts)?;
    replace_file(path, &bytes[..])?;
    Ok(description)
}

/// Maps a uniform `hash` to `0..bucket_count`, preserving the order of hashes.
pub(crate) fn select_bucket(hash: u64, bucket_count: usize) -> usize {
    ((u128::from(hash) * bucket_count as u128) >> 64) as usize
}

fn hash_key(account: &AccountKey) -> u64 {
    SipHasher13::new().hash(&account.0)
}

fn get_bucket_count(account_count: usize) -> usize {
    account_count / MEAN_BUCKET_SIZE + 1
}

fn get_records_offset(account_count: usize) -> usize {
    HEADER_BYTES + 4 * (get_bucket_count(account_count) + 1)
}

fn encode_header(account_count: u64) -> Result<Vec<u8>, AccountFileError> {
    let count = u32::try_from(account_count)
        .map_err(|_| AccountFileError::TooManyAccounts(account_count))?;
    Ok([&MAGIC[..], &ACCOUNT_FILE_VERSION.to_le_bytes(), &count.to_le_bytes()].concat())
}
