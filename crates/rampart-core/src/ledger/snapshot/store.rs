//! The stored snapshots: `snapshot-SEGMENT` is a manifest, and `chunk-HASH` is shared by all that name it.

use super::{Snapshot, SnapshotList, SnapshotManifest};
use crate::ledger::ObjectStore;
use borsh::BorshDeserialize;
use rampart_types::Digest;
use std::{collections::BTreeSet, io, sync::Arc};

const MANIFEST_PREFIX: &str = "snapshot-";
const CHUNK_PREFIX: &str = "chunk-";

/// Reads and writes snapshots. A read returns `None` for what is missing or corrupt.
#[derive(Clone)]
pub struct SnapshotStore(pub Arc<dyn ObjectStore>);

fn format_chunk_name(digest: &Digest) -> String {
    format!("{CHUNK_PREFIX}{digest}")
}

fn format_manifest_name(segment_index: u64) -> String {
    format!("{MANIFEST_PREFIX}{segment_index}")
}

impl SnapshotStore {
    /// Returns the segment indexes of the stored manifests.
    pub fn list_snapshots(&self) -> io::Result<BTreeSet<u64>> {
        let names = self.0.list_objects(MANIFEST_PREFIX)?;
        Ok(names.iter().filter_map(|name| name[MANIFEST_PREFIX.len()..].parse().ok()).collect())
    }

    /// Returns a manifest. A resume may have voided its log.
    pub fn read_manifest(&self, segment_index: u64) -> io::Result<Option<SnapshotManifest>> {
        let manifest =
            self.0.read_value::<SnapshotManifest>(&format_manifest_name(segment_index))?;
        Ok(manifest.filter(|it| it.segment_index == segment_index))
    }

    /// Durably stores `manifest`, whose chunks must be stored.
    pub fn write_manifest(&self, manifest: &SnapshotManifest) -> io::Result<()> {
        self.0.write_value(&format_manifest_name(manifest.segment_index), manifest)
    }

    pub fn read_chunk(&self, digest: &Digest) -> io::Result<Option<Vec<u8>>> {
        let bytes = self.0.read_object(&format_chunk_name(digest), 0..u64::MAX)?;
        Ok(bytes.filter(|bytes| Digest::compute_blake3(bytes) == *digest))
    }

    /// Durably stores `bytes`, whose hash must be `digest`.
    pub fn write_chunk(&self, digest: &Digest, bytes: &[u8]) -> io::Result<()> {
        self.0.write_object(&format_chunk_name(digest), bytes)
    }

    /// Reads the state of `manifest`.
    pub fn read_snapshot(&self, manifest: SnapshotManifest) -> io::Result<Option<Snapshot>> {
        let chunks = manifest.state_chunks.iter().map(|digest| self.read_chunk(digest));
        let chunks: Option<Vec<_>> = chunks.collect::<io::Result<_>>()?;
        let state = chunks.and_then(|chunks| borsh::from_slice(&chunks.concat()).ok());
        Ok(state.map(|state| Snapshot { manifest, state }))
    }

    /// Passes the rows of each chunk of `list` to `visit`, and returns whether all were intact.
    pub fn visit_rows<T: BorshDeserialize>(
        &self,
        Snapshot { manifest, state }: &Snapshot,
        list: SnapshotList,
        mut visit: impl FnMut(Vec<T>) -> io::Result<()>,
    ) -> io::Result<bool> {
        let chunks = manifest.lists[list as usize].iter().map(|it| self.read_chunk(&it.digest));
        for chunk in chunks.chain([Ok(Some(state.tails[list as usize].rows.clone()))]) {
            let Some(chunk) = chunk? else { return Ok(false) };
            let (mut bytes, mut rows) = (&chunk[..], Vec::new());
            while !bytes.is_empty() {
                rows.push(T::deserialize(&mut bytes)?);
            }
            visit(rows)?;
        }
        Ok(true)
    }

    /// Returns all rows of `list`.
    pub fn read_rows<T: BorshDeserialize>(
        &self,
        snapshot: &Snapshot,
        list: SnapshotList,
    ) -> io::Result<Option<Vec<T>>> {
        let mut all_rows = Vec::new();
        let is_intact = self.visit_rows(snapshot, list, |rows| {
            all_rows.extend(rows);
            Ok(())
        })?;
        Ok(is_intact.then_some(all_rows))
    }

    /// Removes the manifests before `first_kept_index`, and the chunks that no other manifest names.
    pub fn remove_snapshots(&self, first_kept_index: u64) -> io::Result<()> {
        let mut used_chunks = BTreeSet::new();
        for index in self.list_snapshots()? {
            if index < first_kept_index {
                self.0.remove_object(&format_manifest_name(index))?;
            } else if let Some(manifest) = self.read_manifest(index)? {
                used_chunks.extend(manifest.iter_chunks());
            }
        }
        let used_names: BTreeSet<_> = used_chunks.iter().map(format_chunk_name).collect();
        let names = self.0.list_objects(CHUNK_PREFIX)?;
        names
            .iter()
            .filter(|it| !used_names.contains(*it))
            .try_for_each(|it| self.0.remove_object(it))
    }
}
