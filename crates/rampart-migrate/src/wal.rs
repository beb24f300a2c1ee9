//! Replaces the write-ahead log's references to the payload store by the batches.
//!
//! Everything else in an old write-ahead log is valid in the current format.

use crate::{old_log::OldLog, payload_store::PayloadStore};
use borsh::BorshDeserialize;
use bytes::Bytes;
use rampart_core::protocol::WalRecord;
use rampart_storage::{Disk, NEW_SERVER_FILE_NAME, Wal, checksum::compute_checksum};
use std::{cell::Cell, io, sync::Arc};

/// Stands for a batch that the payload store has lost. It is shorter than any event.
const LOST_BATCH: Bytes = Bytes::from_static(b"lost");

/// Follows the records of a group whose `Batch` records are empty.
#[derive(BorshDeserialize)]
struct SharedBatches {
    offset: u64,
    /// One length for each `Batch` record.
    lengths: Vec<u32>,
    checksum: u32,
}

impl SharedBatches {
    fn fill_records(&self, payloads: &PayloadStore, records: &mut [WalRecord]) -> io::Result<()> {
        let length = self.lengths.iter().copied().map(u64::from).sum();
        let mut bytes = Bytes::from(payloads.read_bytes(self.offset, length)?);
        let is_intact =
            bytes.len() as u64 == length && compute_checksum(&bytes, 0) == self.checksum;
        let batches = records.iter_mut().filter_map(|record| match record {
            WalRecord::Batch { payload, .. } => Some(payload),
            _ => None,
        });
        for (batch, length) in batches.zip(&self.lengths) {
            batch.0 = if is_intact { bytes.split_to(*length as usize) } else { LOST_BATCH };
        }
        Ok(())
    }
}

/// Atomically rewrites the write-ahead log, if any of its groups refers to the payload store.
pub(crate) fn inline_batches(disk: &Arc<dyn Disk>, log: &OldLog, salt: u64) -> io::Result<()> {
    let _retry_scope = log.disk.enter_retry_scope();
    let (has_references, read_error) = (Cell::new(false), Cell::new(None));
    let decode_payload = |mut payload: &[u8]| {
        let mut records = Vec::deserialize(&mut payload).ok()?;
        if !payload.is_empty() {
            let batches: SharedBatches = borsh::from_slice(payload).ok()?;
            has_references.set(true);
            if let Err(error) = batches.fill_records(&log.payloads, &mut records) {
                read_error.set(Some(error));
            }
        }
        Some(records)
    };
    let is_new = disk.list_files()?.contains_key(NEW_SERVER_FILE_NAME);
    let (wal, mut contents) = Wal::open_with_decoder(disk.clone(), salt, is_new, &decode_payload)?;
    read_error.take().map_or(Ok(()), Err)?;
    let is_lost = |record: &mut _| matches!(record, WalRecord::Batch { payload, .. } if payload.0 == LOST_BATCH);
    let batch_count = contents.records.extract_if(.., is_lost).count();
    if batch_count > 0 {
        // The server has acknowledged them, so a resume must not count its disk as intact.
        tracing::warn!(batch_count, "stored batches are corrupt; the server recovers from peers");
        contents.is_incomplete = true;
    }
    if has_references.get() { wal.replace_contents(&contents) } else { Ok(()) }
}
