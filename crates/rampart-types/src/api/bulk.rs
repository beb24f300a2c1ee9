//! The binary reply to a bulk submission.
//!
//! The request is a concatenation of events. The reply is a stream of frames, which together give
//! each event exactly one outcome. A frame is sent as soon as its outcomes are known, so a slow
//! event does not delay the others.

use super::multiproof::{
    SubtreeHashes, compute_subtree_hash, extract_audit_path, verify_multiproof,
};
use super::{ErrorCode, Label, Receipt, ReceiptError, receipt::check_placement};
use crate::{
    CommitCertificate, Day, Digest, Entry, EntryContent, Event, FederationId, Position, Signature,
    Verdict, encode,
};
use borsh::{BorshDeserialize, BorshSerialize, io};
use bytes::{Buf, Bytes, BytesMut};
use std::sync::OnceLock;

/// The size limit of a frame. It admits the most events with the longest proofs.
pub const MAX_BULK_FRAME_BYTES: usize = 8 << 20;
const LENGTH_BYTES: usize = 4;

/// The outcomes of some events of a bulk submission.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BulkFrame {
    pub label: Label,
    pub outcomes: BulkOutcomes,
}

/// The content of a frame. An event index counts the events of the request from 0.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum BulkOutcomes {
    /// Events that one certificate covers.
    Saved(Box<SavedGroup>),
    /// Events that this server refuses. [`ErrorCode::Expired`] is one of the codes.
    Refused { code: ErrorCode, event_indexes: Vec<u16> },
    /// Events that were still pending when the wait timed out.
    Unknown { event_indexes: Vec<u16> },
}

/// Saved events with one certificate and one inclusion proof.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SavedGroup {
    pub certificate: CommitCertificate,
    /// In ascending position. An event that the request repeats appears once for each index.
    pub placements: Vec<Placement>,
    /// The hashes of the subtrees that [`super::list_multiproof_ranges`] names.
    pub proof: Vec<Digest>,
}

/// The fields of a saved event's entry that the client does not have.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Placement {
    pub event_index: u16,
    pub position: Position,
    pub day: Day,
    pub verdict: Verdict,
    /// The signature in the log, if it differs from the submitted one. An ID omits the signature.
    pub logged_signature: Option<Box<Signature>>,
}

impl BorshSerialize for Verdict {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        writer.write_all(&[*self as u8])
    }
}

impl BorshDeserialize for Verdict {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let verdict = Self::ALL.get(usize::from(u8::deserialize_reader(reader)?));
        verdict.copied().ok_or_else(|| io::Error::other("unknown verdict"))
    }
}

/// The reason that bytes are not a frame.
#[derive(Debug, thiserror::Error)]
pub enum FrameError {
    #[error("bulk frame has {0} bytes; the limit is {MAX_BULK_FRAME_BYTES}")]
    TooLarge(usize),
    #[error("bulk frame is malformed: {0}")]
    Malformed(#[from] io::Error),
}

impl BulkFrame {
    /// Returns the frame's length as 4 little-endian bytes, followed by its Borsh encoding.
    pub fn encode(&self) -> Bytes {
        let mut bytes = encode(&(0u32, self));
        let length = (bytes.len() - LENGTH_BYTES) as u32;
        bytes[..LENGTH_BYTES].copy_from_slice(&length.to_le_bytes());
        bytes.into()
    }

    /// Removes the first frame from `buffer`, or returns `None` if it is incomplete.
    pub fn decode_next(buffer: &mut BytesMut) -> Result<Option<Self>, FrameError> {
        let Some((length, content)) = buffer.split_first_chunk::<LENGTH_BYTES>() else {
            return Ok(None);
        };
        let length = u32::from_le_bytes(*length) as usize;
        if length > MAX_BULK_FRAME_BYTES {
            return Err(FrameError::TooLarge(length));
        }
        let Some(content) = content.get(..length) else { return Ok(None) };
        let frame = borsh::from_slice(content)?;
        buffer.advance(LENGTH_BYTES + length);
        Ok(Some(frame))
    }
}

impl BulkOutcomes {
    /// Returns the indexes of the events that have their outcome here.
    pub fn list_event_indexes(&self) -> Vec<u16> {
        match self {
            Self::Saved(group) => {
                group.placements.iter().map(|placement| placement.event_index).collect()
            }
            Self::Refused { event_indexes, .. } | Self::Unknown { event_indexes } => {
                event_indexes.clone()
            }
        }
    }
}

/// Entries that are proven to be under a checkpoint's root.
#[derive(Debug)]
pub struct IncludedGroup {
    group: SavedGroup,
    entries: Vec<Entry>,
    leaves: Vec<(u64, Digest)>,
    subtree_hashes: OnceLock<SubtreeHashes>,
}

impl SavedGroup {
    /// Checks that the certificate's root covers the placed events of the request `events`.
    ///
    /// This costs about two hashes for each event and checks no signature.
    /// [`super::ReceiptVerifier::verify_saved_group`] checks the certificate too.
    pub fn verify_inclusion(
        self,
        federation_id: &FederationId,
        events: &[Event],
    ) -> Result<IncludedGroup, ReceiptError> {
        let checkpoint = &self.certificate.checkpoint;
        let mut entries = Vec::with_capacity(self.placements.len());
        let mut leaves: Vec<(u64, Digest)> = Vec::with_capacity(self.placements.len());
        for placement in &self.placements {
            let entry = placement.build_entry(federation_id, events)?;
            check_placement(&entry, checkpoint)?;
            let leaf = (entry.position.0 - 1, entry.compute_leaf_hash());
            match leaves.last() {
                Some(previous) if *previous == leaf => {}
                Some(previous) if previous.0 >= leaf.0 => return Err(ReceiptError::PlacementOrder),
                _ => leaves.push(leaf),
            }
            entries.push(entry);
        }
        verify_multiproof(checkpoint, &leaves, &self.proof, |_, _| {})?;
        Ok(IncludedGroup { group: self, entries, leaves, subtree_hashes: OnceLock::new() })
    }
}

impl Placement {
    fn build_entry(
        &self,
        federation_id: &FederationId,
        events: &[Event],
    ) -> Result<Entry, ReceiptError> {
        let submitted_event = events
            .get(usize::from(self.event_index))
            .ok_or(ReceiptError::EventIndex(self.event_index))?;
        let event = match &self.logged_signature {
            None => submitted_event.clone(),
            Some(signature) => {
                let (header, body) = (submitted_event.get_header(), submitted_event.get_body());
                Event::new(federation_id, &header, body, |_| **signature)
                    .expect("the fields are those of a well-formed event")
            }
        };
        let content = EntryContent::Event { event, verdict: self.verdict };
        Ok(Entry { position: self.position, day: self.day, content })
    }
}

impl IncludedGroup {
    /// Makes the entries equal to those of the log.
    pub(super) fn drop_bodies(&mut self, policy: &crate::BodyPolicy) {
        policy.drop_bodies(&mut self.entries);
    }

    /// Returns the certificate whose root covers the entries.
    pub fn get_certificate(&self) -> &CommitCertificate {
        &self.group.certificate
    }

    /// Returns the placements, which correspond to [`Self::get_entries`].
    pub fn get_placements(&self) -> &[Placement] {
        &self.group.placements
    }

    /// Returns the entries in ascending position.
    pub fn get_entries(&self) -> &[Entry] {
        &self.entries
    }

    /// Returns the standalone receipt of the entry at `entry_index` in [`Self::get_entries`].
    pub fn build_receipt(&self, entry_index: usize) -> Receipt {
        let entry = &self.entries[entry_index];
        let leaf_count = self.group.certificate.checkpoint.log_size.0;
        let hashes = self.subtree_hashes.get_or_init(|| {
            let mut hashes = SubtreeHashes::new();
            let mut proof = self.group.proof.iter();
            compute_subtree_hash(0..leaf_count, &self.leaves, &mut proof, &mut |range, hash| {
                hashes.insert(range, hash);
            });
            hashes
        });
        Receipt {
            order: None,
            entry: entry.into(),
            proof: extract_audit_path(hashes, leaf_count, entry.position.0 - 1),
            certificate: self.group.certificate.clone(),
        }
    }
}
