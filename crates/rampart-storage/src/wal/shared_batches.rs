//! Moves the batches of a group commit to the payload store, and restores them from it.

use crate::checksum::{compute_checksum, compute_checksum_of_parts};
use crate::payload_store::{PayloadStore, RestoredBatch};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rampart_core::protocol::{Payload, WalRecord};
use std::io;

/// The location of a group's batches, which are adjacent in the payload store.
#[derive(BorshSerialize, BorshDeserialize)]
pub(super) struct SharedBatches {
    offset: u64,
    /// One length for each `Batch` record.
    lengths: Vec<u32>,
    checksum: u32,
}

impl SharedBatches {
    /// Makes the batches of `records` durable in `payloads`, and returns `records` with empty
    /// batches. Returns `None` if the batches should stay in the group.
    pub fn store(
        payloads: &PayloadStore,
        records: &[WalRecord],
    ) -> io::Result<Option<(Vec<WalRecord>, Self)>> {
        let batches = records.iter().filter_map(|record| match record {
            WalRecord::Batch { round, payload } => Some((*round, &payload.0)),
            _ => None,
        });
        if !payloads.is_worth_sharing(batches.clone().map(|(_, bytes)| bytes.len()).sum()) {
            return Ok(None);
        }
        let batches: Vec<_> = batches.collect();
        let checksum = compute_checksum_of_parts(batches.iter().map(|(_, bytes)| &bytes[..]));
        let offset = payloads.append(&batches)?;
        let lengths = batches.iter().map(|(_, bytes)| bytes.len() as u32).collect();
        let records = records.iter().map(|record| match record {
            WalRecord::Batch { round, .. } => {
                WalRecord::Batch { round: *round, payload: Payload(Bytes::new()) }
            }
            record => record.clone(),
        });
        Ok(Some((records.collect(), Self { offset, lengths, checksum })))
    }

    /// Returns the offset of the first batch.
    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    /// Fills the empty batches of `records`, or removes them if they are missing or corrupt. A batch
    /// is not signing state, and peers supply it again. Returns whether the batches are intact,
    /// and then appends them to `restored_batches`.
    pub fn restore(
        &self,
        payloads: &PayloadStore,
        records: &mut Vec<WalRecord>,
        restored_batches: &mut Vec<RestoredBatch>,
    ) -> io::Result<bool> {
        let byte_count: u64 = self.lengths.iter().copied().map(u64::from).sum();
        let bytes = payloads.read_range(self.offset..self.offset + byte_count)?;
        let Some(bytes) = bytes.filter(|bytes| compute_checksum(bytes, 0) == self.checksum) else {
            tracing::warn!(offset = self.offset, "stored batches are missing or corrupt");
            records.retain(|record| !matches!(record, WalRecord::Batch { .. }));
            return Ok(false);
        };
        let (mut bytes, mut offset) = (Bytes::from(bytes), self.offset);
        let batches = records.iter_mut().filter_map(|record| match record {
            WalRecord::Batch { payload, .. } => Some(payload),
            _ => None,
        });
        for (payload, length) in batches.zip(&self.lengths) {
            *payload = Payload(bytes.split_to(*length as usize));
            restored_batches.push(RestoredBatch { offset, bytes: payload.0.clone() });
            offset += u64::from(*length);
        }
        Ok(true)
    }
}
