//! Checksummed values and files.
//!
//! A sealed value is `version || Borsh encoding || checksum`. The checksum's seed names the
//! value's location, so a valid value at another location is rejected.

use crate::Disk;
use borsh::{BorshDeserialize, BorshSerialize};
use std::io;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// The first byte of every sealed value.
const SEAL_VERSION: u8 = 2;
/// The bytes that sealing adds to an encoding.
pub(crate) const SEAL_BYTES: usize = 5;

/// Returns the low 32 bits of XXH3-64.
pub fn compute_checksum(bytes: &[u8], seed: u64) -> u32 {
    xxh3_64_with_seed(bytes, seed) as u32
}

pub(crate) fn append_checksum(bytes: &mut Vec<u8>, start: usize, seed: u64) {
    bytes.extend(compute_checksum(&bytes[start..], seed).to_le_bytes());
}

/// Returns `bytes` without its trailing checksum, if that is correct.
pub fn strip_checksum(bytes: &[u8], seed: u64) -> Option<&[u8]> {
    let (contents, checksum) = bytes.split_last_chunk()?;
    (compute_checksum(contents, seed).to_le_bytes() == *checksum).then_some(contents)
}

pub(crate) fn seal_value(value: &impl BorshSerialize, seed: u64) -> Vec<u8> {
    let mut bytes = rampart_types::encode(&(SEAL_VERSION, value));
    append_checksum(&mut bytes, 0, seed);
    bytes
}

/// Returns the value in `bytes`, if it was sealed with `seed`.
pub fn unseal_value<T: BorshDeserialize>(bytes: &[u8], seed: u64) -> Option<T> {
    if *bytes.first()? != SEAL_VERSION {
        return None;
    }
    borsh::from_slice(strip_checksum(bytes, seed)?.get(1..)?).ok()
}

/// Returns the checksum seed of the file `name`.
pub fn compute_file_seed(name: &str) -> u64 {
    xxh3_64(name.as_bytes())
}

/// Returns a file's contents. A missing file reads as empty.
pub fn read_file(disk: &dyn Disk, name: &str) -> io::Result<Vec<u8>> {
    match disk.open_file_read_only(name) {
        Ok(file) => file.read_at(0, file.get_length()? as usize),
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        Err(error) => Err(error),
    }
}

/// Returns the value in a file, or `None` if the file is missing or corrupt.
pub fn read_sealed_file<T: BorshDeserialize>(disk: &dyn Disk, name: &str) -> io::Result<Option<T>> {
    Ok(unseal_value(&read_file(disk, name)?, compute_file_seed(name)))
}

/// Replaces a file with the sealed `value`.
pub fn write_sealed_file(
    disk: &dyn Disk,
    name: &str,
    value: &impl BorshSerialize,
) -> io::Result<()> {
    write_file(disk, name, &seal_value(value, compute_file_seed(name)))
}

/// Like [`write_sealed_file`] without an fsync. A crash leaves either value, or a corrupt file.
pub(crate) fn write_sealed_file_unsynced(
    disk: &dyn Disk,
    name: &str,
    value: &impl BorshSerialize,
) -> io::Result<()> {
    disk.create_file(name)?.write_at(0, &seal_value(value, compute_file_seed(name)))
}

/// Like [`write_sealed_file`], but durable only after the next fsync of the directory.
pub(crate) fn replace_sealed_contents(
    disk: &dyn Disk,
    name: &str,
    value: &impl BorshSerialize,
) -> io::Result<()> {
    replace_contents(disk, name, &seal_value(value, compute_file_seed(name)))
}

/// Replaces a file atomically and durably.
pub fn write_file(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    replace_contents(disk, name, bytes)?;
    disk.sync_directory()
}

/// Replaces a file atomically. The next call overwrites the temporary file of a crash.
fn replace_contents(disk: &dyn Disk, name: &str, bytes: &[u8]) -> io::Result<()> {
    let temporary_name = format!("{name}.tmp");
    let file = disk.create_file(&temporary_name)?;
    file.write_at(0, bytes)?;
    file.sync()?;
    disk.rename_file(&temporary_name, name)
}
