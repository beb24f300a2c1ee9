//! The encoding of a snapshot. Seals cover it, so it is part of the protocol version.

use crate::ledger::control::ControlState;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{
    AccountKey, Day, Digest, Entry, EntryContent, EventKind, Parameters, Position, Verdict, encode,
};
use std::sync::Arc;

/// A chunk of a list ends with the row that reaches this size, which is one reply of a download.
const MAX_CHUNK_BYTES: u64 = 512 << 10;

/// Returns the size at which a chunk is complete. Small segments have small chunks.
pub(in crate::ledger) fn compute_chunk_bytes(parameters: &Parameters) -> usize {
    MAX_CHUNK_BYTES.min(parameters.segment_bytes / 4) as usize
}

/// The lists of a snapshot. Each only grows at its end, so later snapshots share its complete chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SnapshotList {
    /// Each [`Registration`].
    Registrations,
    /// The replay key of each event, without the leading chunks whose events have all expired.
    ReplayKeys,
    /// The position and content of each `day_end` entry.
    DayEnds,
    /// Each [`rampart_types::Seal`], in the order in which they have reached their quorums.
    Seals,
}

pub(super) const LIST_COUNT: usize = 4;

/// An accepted registration.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Registration {
    pub account: AccountKey,
    pub day: Day,
    pub position: Position,
}

impl Registration {
    /// Returns the registration that `entry` accepts, if any.
    #[inline]
    pub fn from_entry(entry: &Entry) -> Option<Self> {
        let EntryContent::Event { event, verdict: Verdict::Accepted } = &entry.content else {
            return None;
        };
        let Entry { day, position, .. } = *entry;
        (event.get_kind() == EventKind::Registration).then(|| Self {
            account: event.get_header().account,
            day,
            position,
        })
    }
}

/// A complete chunk of a list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(super) struct ListChunk {
    pub digest: Digest,
    /// A snapshot of this log size or more omits the chunk, unless it has an earlier one.
    pub expiry_position: Position,
}

/// The rows of a list that follow its complete chunks.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub(super) struct ListTail {
    pub rows: Vec<u8>,
    pub expiry_position: Position,
}

/// The part of a snapshot that the next one does not share.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct SnapshotState {
    pub control_state: Arc<ControlState>,
    pub(super) tails: [ListTail; LIST_COUNT],
}

/// Names all chunks of a snapshot by their BLAKE3 hashes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SnapshotManifest {
    pub segment_index: u64,
    /// The day of the next entry.
    pub day: Day,
    pub frontier: MerkleFrontier,
    /// By [`SnapshotList`].
    pub(super) lists: [Vec<ListChunk>; LIST_COUNT],
    /// The parts of the encoded [`SnapshotState`].
    pub(super) state_chunks: Vec<Digest>,
}

/// A manifest with its decoded state. The lists stay in their chunks.
pub struct Snapshot {
    pub manifest: SnapshotManifest,
    pub state: SnapshotState,
}

impl SnapshotManifest {
    /// Returns the segment's last position.
    pub fn get_log_size(&self) -> Position {
        Position(self.frontier.get_size())
    }

    /// Returns the `manifest_digest` of the segment's seals.
    pub fn compute_digest(&self) -> Digest {
        Digest::compute_blake3(&encode(self))
    }

    /// Iterates over the hashes of all chunks, the most permanent ones first.
    pub fn iter_chunks(&self) -> impl Iterator<Item = Digest> {
        let list_chunks = self.lists.iter().flatten().map(|chunk| chunk.digest);
        list_chunks.chain(self.state_chunks.iter().copied())
    }
}
