//! Computes snapshots from the entries alone, apart from execution.

use super::manifest::{ListChunk, compute_chunk_bytes};
use super::{Registration, Snapshot, SnapshotList, SnapshotManifest, SnapshotState};
use crate::ledger::control::ControlState;
use crate::ledger::replay_set::ReplayKey;
use borsh::BorshSerialize;
use rampart_types::merkle::MerkleFrontier;
use rampart_types::{Digest, Entry, EntryContent, Federation, Position, Seal, encode};
use std::sync::Arc;

const NEVER: Position = Position(u64::MAX);

/// Continues a snapshot with later entries.
pub(in crate::ledger) struct SnapshotBuilder {
    chunk_bytes: usize,
    /// Its `segment_index` is that of the next snapshot.
    manifest: SnapshotManifest,
    state: SnapshotState,
    /// The chunks that the caller has yet to store.
    pub new_chunks: Vec<(Digest, Vec<u8>)>,
    /// The seals that have reached their quorums, until the caller takes them.
    pub new_seals: Vec<Seal>,
}

impl SnapshotBuilder {
    /// Continues after `snapshot`, or else starts at genesis.
    pub fn new(federation: &Federation, snapshot: Option<Snapshot>) -> Self {
        let (manifest, state) = match snapshot {
            Some(Snapshot { manifest: it, state }) => {
                (SnapshotManifest { segment_index: it.segment_index + 1, ..it }, state)
            }
            None => {
                let control_state = ControlState::new(&federation.genesis);
                (
                    SnapshotManifest::default(),
                    SnapshotState { control_state, tails: Default::default() },
                )
            }
        };
        let chunk_bytes = compute_chunk_bytes(federation.get_parameters());
        Self { chunk_bytes, manifest, state, new_chunks: Vec::new(), new_seals: Vec::new() }
    }

    /// Returns the index of the segment that the next entry belongs to.
    pub fn get_segment_index(&self) -> u64 {
        self.manifest.segment_index
    }

    /// Returns the frontier of the log before that segment.
    pub fn get_previous_frontier(&self) -> &MerkleFrontier {
        &self.manifest.frontier
    }

    pub fn get_control_state(&self) -> &Arc<ControlState> {
        &self.state.control_state
    }

    pub fn add_entry(&mut self, entry: &Entry) {
        match &entry.content {
            EntryContent::Event { event, .. } => {
                let expiry_position = event.get_header().expiry_position;
                self.append_row(SnapshotList::ReplayKeys, &ReplayKey::from(event), expiry_position);
            }
            EntryContent::DayEnd(day_end) => {
                self.manifest.day = entry.day + 1;
                self.append_row(SnapshotList::DayEnds, &(entry.position, day_end), NEVER);
            }
        }
        if let Some(registration) = Registration::from_entry(entry) {
            self.append_row(SnapshotList::Registrations, &registration, NEVER);
        }
        for seal in self.state.control_state.apply_entry_and_list_seals(entry) {
            self.append_row(SnapshotList::Seals, &seal, NEVER);
            self.new_seals.push(seal);
        }
    }

    fn append_row(
        &mut self,
        list: SnapshotList,
        row: &impl BorshSerialize,
        expiry_position: Position,
    ) {
        let tail = &mut self.state.tails[list as usize];
        row.serialize(&mut tail.rows).expect("encoding into memory cannot fail");
        tail.expiry_position = tail.expiry_position.max(expiry_position);
        if tail.rows.len() >= self.chunk_bytes {
            let tail = std::mem::take(tail);
            let chunk = ListChunk {
                digest: self.add_chunk(tail.rows),
                expiry_position: tail.expiry_position,
            };
            self.manifest.lists[list as usize].push(chunk);
        }
    }

    fn add_chunk(&mut self, bytes: Vec<u8>) -> Digest {
        let digest = Digest::compute_blake3(&bytes);
        self.new_chunks.push((digest, bytes));
        digest
    }

    /// Ends the segment after the last added entry, with which the log has `frontier`.
    pub fn complete_snapshot(&mut self, frontier: MerkleFrontier) -> SnapshotManifest {
        for chunks in &mut self.manifest.lists {
            let is_expired = |chunk: &&ListChunk| chunk.expiry_position.0 <= frontier.get_size();
            chunks.drain(..chunks.iter().take_while(is_expired).count());
        }
        let state = encode(&self.state);
        self.manifest.state_chunks =
            state.chunks(self.chunk_bytes).map(|chunk| self.add_chunk(chunk.to_vec())).collect();
        self.manifest.frontier = frontier;
        let manifest = self.manifest.clone();
        self.manifest.segment_index += 1;
        manifest
    }
}
