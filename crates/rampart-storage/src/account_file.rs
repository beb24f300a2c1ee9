//! The accounts that genesis imports.
//!
//! The file is a header, a bucket directory and the records. Records are sorted by a hash of the
//! key, so buckets are even for any distribution of keys and a lookup costs one read. The file is
//! not mapped, because a read error in a mapping is a `SIGBUS`.

use crate::{DiskFile, atomic_file::replace_file, checksum::compute_checksum, file_disk::OpenFile};
use borsh::BorshDeserialize;
use bytes::Bytes;
use rampart_types::{AccountKey, Digest, ImportedAccounts};
use siphasher::sip::SipHasher13;
use std::io::{self, BufReader, Read};
use std::{borrow::Cow, fs::File, hint::black_box, path::Path, sync::Arc};

/// The name of the account file, which is beside the genesis file.
pub const ACCOUNT_FILE_NAME: &str = "accounts.bin";
/// The limit on the number of imported accounts.
pub const MAX_IMPORTED_ACCOUNT_COUNT: u64 = u32::MAX as u64;
const ACCOUNT_FILE_VERSION: u32 = 1;
const MAGIC: &[u8; 8] = b"RMPTACCT";
const HEADER_BYTES: usize = 16;
const RECORD_BYTES: usize = 36;
const MEAN_BUCKET_SIZE: usize = 2;
/// A lookup reads and verifies this many buckets.
const BUCKETS_PER_GROUP: usize = 16;
/// A file up to this size is kept in memory.
const MAX_CACHED_FILE_BYTES: u64 = 1 << 20;
const READ_BUFFER_BYTES: usize = 256 << 10;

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

/// A verified account file. Clones share it, and the default value has no accounts.
#[derive(Clone, Default)]
pub struct AccountFile(Option<Arc<VerifiedFile>>);

struct VerifiedFile {
    source: Source,
    account_count: usize,
    /// One for each [`BUCKETS_PER_GROUP`] buckets, followed by an empty one.
    groups: Vec<BucketGroup>,
}

enum Source {
    Memory(Bytes),
    File(OpenFile),
}

struct BucketGroup {
    first_record_index: u32,
    /// The checksum that the records had when the file had the digest of genesis.
    checksum: u32,
}

/// Hashes all bytes that it reads.
struct HashingReader<R>(R, blake3::Hasher);

impl<R: Read> Read for HashingReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let byte_count = self.0.read(buffer)?;
        self.1.update(&buffer[..byte_count]);
        Ok(byte_count)
    }
}

impl AccountFile {
    /// Opens the file at `path` and checks it against `expected`.
    pub fn open(path: &Path, expected: &ImportedAccounts) -> Result<Self, AccountFileError> {
        let file = OpenFile::open_read_only(path)?;
        let length = file.get_length()?;
        if length <= MAX_CACHED_FILE_BYTES {
            return Self::from_bytes(file.read_at(0, length as usize)?.into(), expected);
        }
        Self::verify_contents(Source::File(file), File::open(path)?, length, expected)
    }

    /// Checks the contents of an account file against `expected`.
    pub fn from_bytes(bytes: Bytes, expected: &ImportedAccounts) -> Result<Self, AccountFileError> {
        Self::verify_contents(
            Source::Memory(bytes.clone()),
            &bytes[..],
            bytes.len() as u64,
            expected,
        )
    }

    /// Returns the account's age in days at genesis, or `None` if it is not imported. Fails if the
    /// records that would hold it have changed since the file was opened.
    pub fn get_age(&self, account: &AccountKey) -> io::Result<Option<u32>> {
        let Some(file) = &self.0 else { return Ok(None) };
        let [group, next_group] = file.get_group_pair(account);
        let [start, end] = [group, next_group].map(|group| {
            get_records_offset(file.account_count)
                + group.first_record_index as usize * RECORD_BYTES
        });
        let bytes = match &file.source {
            Source::Memory(bytes) => Cow::Borrowed(&bytes[start..end]),
            Source::File(file) => Cow::Owned(file.read_at(start as u64, end - start)?),
        };
        if compute_checksum(&bytes, 0) != group.checksum {
            return Err(io::Error::other(format!(
                "{ACCOUNT_FILE_NAME} is corrupt at offset {start}; restore it from a backup or a peer"
            )));
        }
        let mut records = bytes.as_chunks::<RECORD_BYTES>().0.iter();
        let record = records.find(|record| record.first_chunk() == Some(&account.0));
        Ok(record.and_then(|record| record.last_chunk()).copied().map(u32::from_le_bytes))
    }

    /// Loads the locations of the records of `accounts`. The loads are independent, so the CPU
    /// overlaps their cache misses.
    pub fn prefetch_records(&self, accounts: &[AccountKey]) {
        let Some(file) = &self.0 else { return };
        let pairs: Vec<_> = accounts.iter().map(|account| file.get_group_pair(account)).collect();
        black_box(pairs.iter().fold(0, |sum, [group, _]| sum ^ group.checksum));
    }

    /// Computes the digest and the checksums in one pass over `contents`, the bytes of `source`.
    fn verify_contents(
        source: Source,
        contents: impl Read,
        length: u64,
        expected: &ImportedAccounts,
    ) -> Result<Self, AccountFileError> {
        let reader = HashingReader(contents, blake3::Hasher::new());
        let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, reader);
        let groups = read_groups(&mut reader, length, expected.count)?;
        io::copy(&mut reader, &mut io::sink())?;
        let actual = Digest(reader.into_inner().1.finalize().into());
        if actual != expected.digest {
            return Err(AccountFileError::DigestMismatch { expected: expected.digest, actual });
        }
        let groups = groups.ok_or(AccountFileError::Malformed(expected.count))?;
        let account_count = expected.count as usize;
        Ok(Self(Some(Arc::new(VerifiedFile { source, account_count, groups }))))
    }
}

impl VerifiedFile {
    /// Returns the group of `account` and the next one.
    fn get_group_pair(&self, account: &AccountKey) -> [&BucketGroup; 2] {
        let bucket_index = select_bucket(hash_key(account), get_bucket_count(self.account_count));
        [0, 1].map(|offset| &self.groups[bucket_index / BUCKETS_PER_GROUP + offset])
    }
}

/// Reads a file of `length` bytes. Returns `None` unless it has the layout of `account_count` accounts.
fn read_groups(
    reader: &mut impl Read,
    length: u64,
    account_count: u64,
) -> Result<Option<Vec<BucketGroup>>, AccountFileError> {
    let (header, account_count) = (encode_header(account_count)?, account_count as usize);
    if length != (get_records_offset(account_count) + account_count * RECORD_BYTES) as u64 {
        return Ok(None);
    }
    let mut bytes = vec![0; HEADER_BYTES];
    reader.read_exact(&mut bytes)?;
    let (bucket_count, mut groups) = (get_bucket_count(account_count), Vec::new());
    for bucket_index in 0..=bucket_count {
        let first_record_index = u32::deserialize_reader(reader)?;
        if bucket_index % BUCKETS_PER_GROUP == 0 || bucket_index == bucket_count {
            groups.push(BucketGroup { first_record_index, checksum: 0 });
        }
    }
    groups.shrink_to_fit();
    if bytes != header
        || !groups.is_sorted_by_key(|group| group.first_record_index)
        || groups[0].first_record_index != 0
        || groups[groups.len() - 1].first_record_index as usize != account_count
    {
        return Ok(None);
    }
    for index in 0..groups.len() - 1 {
        let record_count = groups[index + 1].first_record_index - groups[index].first_record_index;
        bytes.resize(record_count as usize * RECORD_BYTES, 0);
        reader.read_exact(&mut bytes)?;
        groups[index].checksum = compute_checksum(&bytes, 0);
    }
    Ok(Some(groups))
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
