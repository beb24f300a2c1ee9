//! An append-only array of fixed-length sealed records, whose unflushed tail is in memory.

use crate::{
    Disk, DiskFile,
    checksum::{seal_value, unseal_value},
};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::RwLock;
use std::{io, sync::Arc};

pub(super) struct RecordFile<T> {
    /// `None` in a read-only log that has no flushed records.
    file: Option<Arc<dyn DiskFile>>,
    record_bytes: u64,
    tail: RwLock<Tail<T>>,
}

struct Tail<T> {
    flushed_count: u64,
    records: Vec<T>,
}

impl<T: Copy + Default + BorshSerialize + BorshDeserialize> RecordFile<T> {
    /// Returns the length of a file of `record_count` records.
    pub fn get_file_length(record_count: u64) -> u64 {
        record_count * seal_value(&T::default(), 0).len() as u64
    }

    /// Opens a file whose first `flushed_count` records are valid. Later ones get overwritten.
    pub fn open(
        disk: &dyn Disk,
        name: &str,
        flushed_count: u64,
        is_writable: bool,
    ) -> io::Result<Self> {
        let file = match (flushed_count, is_writable) {
            (0, false) => None,
            (0, true) => Some(disk.create_file(name)?),
            (_, false) => Some(disk.open_file_read_only(name)?),
            (_, true) => Some(disk.open_file(name)?),
        };
        let tail = RwLock::new(Tail { flushed_count, records: Vec::new() });
        Ok(Self { file, record_bytes: Self::get_file_length(1), tail })
    }

    pub fn append(&self, records: impl IntoIterator<Item = T>) {
        self.tail.write().records.extend(records);
    }

    pub fn get_flushed_count(&self) -> u64 {
        self.tail.read().flushed_count
    }

    /// Returns an appended record, or `None` if it is corrupt.
    pub fn read(&self, index: u64) -> io::Result<Option<T>> {
        let tail = self.tail.read();
        if let Some(tail_index) = index.checked_sub(tail.flushed_count) {
            return Ok(Some(tail.records[tail_index as usize]));
        }
        drop(tail);
        let bytes =
            self.get_file().read_at(index * self.record_bytes, self.record_bytes as usize)?;
        Ok(unseal_value(&bytes, index))
    }

    /// Rewrites a corrupt record. A lost or failed rewrite is repeated, so the read continues.
    pub fn rewrite(&self, index: u64, record: &T) {
        let bytes = seal_value(record, index);
        if let Err(error) = self.get_file().write_at(index * self.record_bytes, &bytes) {
            tracing::debug!(index, %error, "cannot rewrite a corrupt record");
        }
    }

    /// Makes the first `record_count` records durable. Only one thread may call this.
    pub fn flush(&self, record_count: u64) -> io::Result<()> {
        let first_index = self.get_flushed_count();
        let new_count = (record_count - first_index) as usize;
        if new_count == 0 {
            return Ok(());
        }
        let records = self.tail.read().records[..new_count].to_vec();
        let bytes: Vec<u8> = records
            .iter()
            .zip(first_index..)
            .flat_map(|(record, index)| seal_value(record, index))
            .collect();
        self.get_file().write_at(first_index * self.record_bytes, &bytes)?;
        self.get_file().sync()?;
        let mut tail = self.tail.write();
        tail.records.drain(..new_count);
        tail.flushed_count = record_count;
        Ok(())
    }

    fn get_file(&self) -> &dyn DiskFile {
        self.file.as_deref().expect("a log without the file has no flushed records")
    }
}
