//! The accounts that genesis imports.
//!
//! The file is a header, a bucket directory and the records. Records are sorted by a hash of the
//! key, so buckets are even for any distribution of keys and a lookup costs two cache misses.

use crate::{DiskFile, atomic_file::replace_file, file_disk::OpenFile};
use bytes::Bytes;
use rampart_types::{AccountKey, Digest, ImportedAccounts};
use siphasher::sip::SipHasher13;
use std::{hint::black_box, io, path::Path};

/// The name of the account file, which is beside the genesis file.
pub const ACCOUNT_FILE_NAME: &str = "accounts.bin";
/// The limit on the number of imported accounts.
pub const MAX_IMPORTED_ACCOUNT_COUNT: u64 = u32::MAX as u64;
const ACCOUNT_FILE_VERSION: u32 = 1;
const MAGIC: &[u8; 8] = b"RMPTACCT";
const HEADER_BYTES: usize = 16;
const RECORD_BYTES: usize = 36;
const MEAN_BUCKET_SIZE: usize = 2;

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

/// A verified account file. Clones share the bytes, and the default value has no accounts.
#[derive(Clone, Default)]
pub struct AccountFile {
    /// The index of each bucket's first record, followed by the record count.
    directory: Bytes,
    records: Bytes,
}

impl AccountFile {
    /// Maps the file at `path` and checks it against `expected`.
    pub fn open(path: &Path, expected: &ImportedAccounts) -> Result<Self, AccountFileError> {
        Self::from_bytes(OpenFile::open_read_only(path)?.map()?, expected)
    }

    /// Checks the contents of an account file against `expected`.
    pub fn from_bytes(bytes: Bytes, expected: &ImportedAccounts) -> Result<Self, AccountFileError> {
        let actual = Digest::compute_blake3(&bytes);
        if actual != expected.digest {
            return Err(AccountFileError::DigestMismatch { expected: expected.digest, actual });
        }
        let header = encode_header(expected.count)?;
        let account_count = expected.count as usize;
        let records_offset = get_records_offset(account_count);
        if !bytes.starts_with(&header)
            || bytes.len() != records_offset + account_count * RECORD_BYTES
        {
            return Err(AccountFileError::Malformed(expected.count));
        }
        let directory = bytes.slice(HEADER_BYTES..records_offset);
        Ok(Self { directory, records: bytes.slice(records_offset..) })
    }

    /// Returns the account's age in days at genesis, or `None` if it is not imported.
    pub fn get_age(&self, account: &AccountKey) -> Option<u32> {
        let bucket = self.get_bucket(hash_key(account))?;
        // An importer can choose keys that share a bucket, so the search is binary.
        let split_key =
            |key: &[u8]| [0, 1].map(|half| u128::from_be_bytes(key.as_chunks().0[half]));
        let key = split_key(&account.0);
        let record_index = bucket.binary_search_by(|record| split_key(record).cmp(&key)).ok()?;
        bucket[record_index].last_chunk().copied().map(u32::from_le_bytes)
    }

    /// Reads the buckets of `accounts`. Each pass is a short loop of independent loads, so the CPU
    /// overlaps their cache misses.
    pub fn prefetch_records(&self, accounts: &[AccountKey]) {
        let hashes: Vec<_> = accounts.iter().map(hash_key).collect();
        let buckets: Vec<_> = hashes.iter().map(|hash| self.get_bucket(*hash)).collect();
        let read_bytes = |bucket: &[[u8; RECORD_BYTES]]| match bucket.as_flattened() {
            [] => 0,
            bytes => bytes[0] ^ bytes[bytes.len() / 2] ^ bytes[bytes.len() - 1],
        };
        black_box(buckets.into_iter().flatten().map(read_bytes).fold(0, u8::wrapping_add));
    }

    fn get_bucket(&self, hash: u64) -> Option<&[[u8; RECORD_BYTES]]> {
        let directory = self.directory.as_chunks::<4>().0;
        let bucket_index = select_bucket(hash, directory.len().checked_sub(1)?);
        let [start, end] = [bucket_index, bucket_index + 1]
            .map(|index| u32::from_le_bytes(directory[index]) as usize);
        self.records.as_chunks().0.get(start..end)
    }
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
