//! A batch: the concatenated events that one vertex proposes.

use crate::{Digest, Event, EventError, FederationId};
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;

/// Identifies a batch inside a vertex.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct BatchHeader {
    /// The BLAKE3 hash of the batch's bytes.
    pub digest: Digest,
    /// The number of bytes in the batch.
    pub size: u32,
}

impl BatchHeader {
    /// Returns the header of the batch whose encoding is `bytes`.
    pub fn compute(bytes: &[u8]) -> Self {
        Self { digest: Digest::compute_blake3(bytes), size: bytes.len() as u32 }
    }
}

/// A sequence of well-formed events that share one buffer.
pub struct Batch {
    pub header: BatchHeader,
    pub bytes: Bytes,
    pub events: Vec<Event>,
}

impl Batch {
    /// Decodes `bytes` without checking signatures.
    pub fn decode(federation_id: &FederationId, bytes: Bytes) -> Result<Self, EventError> {
        let events = Event::decode_all(federation_id, bytes.clone())?;
        Ok(Self { header: BatchHeader::compute(&bytes), bytes, events })
    }

    /// Returns the batch of the events encoded in `bytes`, followed by `events`. Those must be of
    /// `federation_id`, because they are not hashed again.
    pub fn decode_and_append<'a>(
        federation_id: &FederationId,
        mut bytes: Vec<u8>,
        events: impl ExactSizeIterator<Item = &'a Event> + Clone,
    ) -> Result<Self, EventError> {
        let mut offset = bytes.len();
        for event in events.clone() {
            assert!(!event.is_stub(), "only entries hold stubs");
            bytes.extend_from_slice(event.as_bytes());
        }
        let bytes = Bytes::from(bytes);
        let mut all_events = Event::decode_all(federation_id, bytes.slice(..offset))?;
        all_events.reserve_exact(events.len());
        for event in events {
            let length = event.as_bytes().len();
            all_events.push(event.with_bytes(bytes.slice(offset..offset + length)));
            offset += length;
        }
        Ok(Self { header: BatchHeader::compute(&bytes), bytes, events: all_events })
    }

    /// Decodes each of `payloads`, whose headers the caller has computed. Their events are hashed
    /// together, because one batch rarely fills the vector lanes.
    pub fn decode_each(
        federation_id: &FederationId,
        payloads: Vec<(BatchHeader, Bytes)>,
    ) -> Vec<Result<Self, EventError>> {
        let split_events = |(header, bytes): (_, Bytes)| {
            Ok(Self { header, events: Event::split_all(bytes.clone())?, bytes })
        };
        let mut batches: Vec<Result<_, _>> = payloads.into_iter().map(split_events).collect();
        let events = batches.iter_mut().flatten().flat_map(|batch| &mut batch.events);
        Event::compute_hashes(federation_id, events);
        batches
    }
}

/// Omits the bytes, because bodies must not appear in diagnostics.
impl std::fmt::Debug for Batch {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Batch({}, {} events)", self.header.digest, self.events.len())
    }
}
