//! The secret of a data directory, from which all salts and hash keys derive (G3).

use crate::Disk;
use crate::checksum::{read_sealed_file, write_sealed_file};
use crate::disk::evict_file;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::{Position, encode};
use std::io;

const FILE_NAMES: [&str; 2] = ["secret-0", "secret-1"];

/// Keeps clients from forging records in event bodies, and from choosing index collisions.
#[derive(Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DirectorySecret {
    key: [u8; 32],
    /// XORed into the salt of the write-ahead log, so that a migrated one keeps its salt.
    wal_salt_mask: u64,
}

impl DirectorySecret {
    /// Derives the secret of a new directory from `seed`, which must be unknown to others.
    pub fn new(seed: &[u8; 32]) -> Self {
        Self { key: blake3::derive_key("rampart directory secret v1", seed), wal_salt_mask: 0 }
    }

    /// Returns a secret for which [`Self::compute_wal_salt`] of `member_id` is `salt`.
    pub fn with_wal_salt(self, member_id: u32, salt: u64) -> Self {
        Self { wal_salt_mask: self.wal_salt_mask ^ self.compute_wal_salt(member_id) ^ salt, ..self }
    }

    /// Returns the first intact copy.
    pub fn read(disk: &dyn Disk) -> io::Result<Option<Self>> {
        FILE_NAMES.iter().find_map(|name| read_sealed_file(disk, name).transpose()).transpose()
    }

    /// Durably replaces each copy that differs.
    pub fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        for name in FILE_NAMES {
            evict_file(disk, name)?;
            if read_sealed_file(disk, name)? != Some(*self) {
                write_sealed_file(disk, name, self)?;
            }
        }
        Ok(())
    }

    /// Depends on `member_id`, so that another member's write-ahead log counts as lost.
    pub fn compute_wal_salt(&self, member_id: u32) -> u64 {
        u64::from_le_bytes(self.derive_key("wal", member_id.into())) ^ self.wal_salt_mask
    }

    pub(crate) fn compute_segment_salt(&self, first_position: Position) -> [u8; 16] {
        self.derive_key("segment", first_position.0)
    }

    pub(crate) fn compute_index_key(&self) -> [u8; 16] {
        self.derive_key("index", 0)
    }

    pub(crate) fn compute_filter_key(&self) -> [u8; 16] {
        self.derive_key("filter", 0)
    }

    fn derive_key<const N: usize>(&self, purpose: &str, number: u64) -> [u8; N] {
        blake3::keyed_hash(&self.key, &encode(&(purpose, number))).as_bytes().as_chunks().0[0]
    }
}
