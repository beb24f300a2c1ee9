//! Where shards, stripe tables and snapshots are stored.

use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{Digest, encode};
use std::{io, ops::Range};

/// Named byte strings that are only replaced as a whole, as in a directory or an S3 bucket. All
/// calls block, and any thread may make them. Readers verify what they get, so a store needs no checksum.
pub trait ObjectStore: Send + Sync {
    /// Returns the bytes at `offsets` from the device, or fewer if the object ends first, or `None`
    /// if it does not exist.
    fn read_object(&self, name: &str, offsets: Range<u64>) -> io::Result<Option<Vec<u8>>>;

    /// Starts an object. Of concurrent writers of `name`, the last to commit replaces the others.
    fn create_object(&self, name: &str) -> io::Result<Box<dyn ObjectWriter>>;

    /// Durably removes an object if it exists.
    fn remove_object(&self, name: &str) -> io::Result<()>;

    /// Returns the names that start with `prefix`.
    fn list_objects(&self, prefix: &str) -> io::Result<Vec<String>>;

    /// Returns `None` while a part of the store is known to be unreachable. Otherwise the number changes
    /// whenever the store may have objects, or lack some, that no writer of this process knows of. It does not block.
    fn get_revision(&self) -> Option<u64> {
        Some(0)
    }

    /// Returns whether a location of the store has never been listed, or refuses to read some objects, so
    /// that an object which reads as missing may exist. It does not block.
    fn has_unlisted_location(&self) -> bool {
        false
    }

    /// Returns whether a location with objects has not been identified since the start, or has since
    /// been found empty. Its disk may then have been replaced. It does not block.
    fn has_unconfirmed_location(&self) -> bool {
        false
    }

    /// Returns the free and the total bytes of the file system that takes new objects, unless it is unbounded.
    fn measure_space(&self) -> io::Result<Option<(u64, u64)>> {
        Ok(None)
    }

    /// Runs `operation` while no other thread or process runs one on this store.
    fn run_locked(&self, _operation: Box<dyn FnOnce() -> io::Result<()> + '_>) -> io::Result<()> {
        Err(io::Error::new(io::ErrorKind::Unsupported, "the object store has no lock"))
    }
}

/// An object that readers do not see yet. Dropping it discards its bytes.
pub trait ObjectWriter: Send {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()>;

    /// Replaces the object atomically and durably.
    fn commit_object(self: Box<Self>) -> io::Result<()>;
}

impl dyn ObjectStore {
    pub(super) fn write_object(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        let mut writer = self.create_object(name)?;
        writer.append_bytes(bytes)?;
        writer.commit_object()
    }

    /// Stores `value` with its hash.
    pub(super) fn write_value(&self, name: &str, value: &impl BorshSerialize) -> io::Result<()> {
        let mut bytes = encode(value);
        bytes.extend(Digest::compute_blake3(&bytes).0);
        self.write_object(name, &bytes)
    }

    /// Returns the value of [`Self::write_value`], or `None` if it is missing or corrupt.
    pub(super) fn read_value<T: BorshDeserialize>(&self, name: &str) -> io::Result<Option<T>> {
        let bytes = self.read_object(name, 0..u64::MAX)?.unwrap_or_default();
        let parts =
            bytes.split_last_chunk().filter(|(it, hash)| Digest::compute_blake3(it).0 == **hash);
        Ok(parts.and_then(|(contents, _)| borsh::from_slice(contents).ok()))
    }
}
