//! Fetches the missing chunks of one snapshot from many peers, and verifies each on arrival.

use super::{RETRY_DELAY, Step, start_job};
use crate::Timestamp;
use crate::ledger::HaltReason;
use crate::ledger::effects::Effects;
use crate::ledger::sealing::HistoryStores;
use crate::ledger::snapshot::{BaseError, LogBase, SnapshotManifest};
use crate::ledger::sync::Sources;
use crate::protocol::DataRequest;
use bytes::Bytes;
use rampart_types::{Digest, Position, api::SnapshotDownload};
use std::{collections::BTreeSet, sync::Arc};

/// The number of chunks that may always be requested. Further ones follow the download's window.
const MIN_REQUEST_COUNT: usize = 4;
/// No further chunk is requested while this many wait for the disk.
const MAX_UNSTORED_COUNT: usize = 64;

/// The result of a job for the snapshot of `log_size`.
pub(in crate::ledger) struct ChunkStep {
    pub log_size: Position,
    result: Result<Outcome, BaseError>,
}

enum Outcome {
    StoredChunk,
    Checked { missing_chunks: BTreeSet<Digest>, base: Option<Box<LogBase>> },
}

pub(super) struct ChunkDownload {
    pub manifest: Arc<SnapshotManifest>,
    chunk_bytes: usize,
    /// Whether the log is to start at the snapshot. Otherwise its chunks are only repaired.
    pub is_joining: bool,
    /// `None` before the first check of the stored chunks.
    missing_chunks: Option<BTreeSet<Digest>>,
    job_count: usize,
    retry_at: Timestamp,
    /// Whether a check has found every chunk intact.
    pub is_complete: bool,
    pub base: Option<Box<LogBase>>,
}

/// Stores the manifest first, so that the removal of old snapshots keeps its chunks.
fn check_chunks(
    stores: &HistoryStores,
    manifest: &SnapshotManifest,
    is_joining: bool,
) -> Result<Outcome, BaseError> {
    if is_joining || stores.snapshots.read_manifest(manifest.segment_index)?.is_none() {
        stores.snapshots.write_manifest(manifest)?;
    }
    let mut missing_chunks = BTreeSet::new();
    for digest in manifest.iter_chunks() {
        if stores.snapshots.read_chunk(&digest)?.is_none() {
            missing_chunks.insert(digest);
        }
    }
    let is_ready = is_joining && missing_chunks.is_empty();
    let base = is_ready.then(|| stores.log.prepare_base(manifest)).transpose()?;
    Ok(Outcome::Checked { missing_chunks, base: base.map(Box::new) })
}

impl ChunkDownload {
    pub fn new(manifest: Arc<SnapshotManifest>, chunk_bytes: usize, is_joining: bool) -> Self {
        Self {
            manifest,
            chunk_bytes,
            is_joining,
            missing_chunks: None,
            job_count: 0,
            retry_at: Timestamp::ZERO,
            is_complete: false,
            base: None,
        }
    }

    pub fn get_progress(&self) -> SnapshotDownload {
        let chunk_count = self.manifest.iter_chunks().count();
        let missing_count = self.missing_chunks.as_ref().map_or(chunk_count, BTreeSet::len);
        SnapshotDownload {
            position: self.manifest.get_log_size(),
            chunk_count,
            stored_chunk_count: chunk_count - missing_count,
        }
    }

    /// Returns whether the download waits for peers, and not for its own disk.
    pub fn is_requesting(&self) -> bool {
        self.missing_chunks.as_ref().is_some_and(|it| !it.is_empty())
    }

    /// Stores `bytes`, whose hash is `digest`.
    pub fn store_chunk(
        &mut self,
        stores: &HistoryStores,
        digest: Digest,
        bytes: Bytes,
        effects: &mut Effects,
    ) {
        if self.missing_chunks.as_mut().is_some_and(|it| it.remove(&digest)) {
            effects.counters.downloaded_bytes += bytes.len() as u64;
            self.start_step(stores, effects, move |stores| {
                stores.snapshots.write_chunk(&digest, &bytes)?;
                Ok(Outcome::StoredChunk)
            });
        }
    }

    fn start_step(
        &mut self,
        stores: &HistoryStores,
        effects: &mut Effects,
        run: impl FnOnce(&HistoryStores) -> Result<Outcome, BaseError> + Send + 'static,
    ) {
        let log_size = self.manifest.get_log_size();
        self.job_count += 1;
        start_job(stores, effects, move |_, stores| {
            Step::Chunks(ChunkStep { log_size, result: run(stores) })
        });
    }

    pub fn has_jobs(&self) -> bool {
        self.job_count > 0
    }

    /// Returns the error of the step, if any. The next check finds a chunk that was not stored.
    pub fn handle_step(
        &mut self,
        step: ChunkStep,
        now: Timestamp,
    ) -> Result<Option<String>, HaltReason> {
        self.job_count -= 1;
        match step.result {
            Ok(Outcome::StoredChunk) => {}
            Ok(Outcome::Checked { missing_chunks, base }) => {
                (self.is_complete, self.base) = (missing_chunks.is_empty(), base);
                self.missing_chunks = Some(missing_chunks);
            }
            Err(BaseError::OtherBranch) => return Err(HaltReason::EntryMismatch(step.log_size)),
            Err(error) => {
                self.retry_at = now + RETRY_DELAY;
                return Ok(Some(error.to_string()));
            }
        }
        Ok(None)
    }

    pub fn poll(&mut self, stores: &HistoryStores, sources: &mut Sources, effects: &mut Effects) {
        if self.is_complete || !effects.check_deadline(self.retry_at) {
            return;
        }
        if self.is_requesting() {
            let free_bytes = sources.count_free_requests() * sources.compute_chunk_bytes();
            let count =
                if self.job_count < MAX_UNSTORED_COUNT { free_bytes / self.chunk_bytes } else { 0 };
            let digests = self.missing_chunks.iter().flatten().take(MIN_REQUEST_COUNT + count);
            digests.for_each(|digest| sources.request_data(DataRequest::SnapshotChunk(*digest)));
        } else if self.job_count == 0 {
            let (manifest, is_joining) = (self.manifest.clone(), self.is_joining);
            self.start_step(stores, effects, move |stores| {
                check_chunks(stores, &manifest, is_joining)
            });
        }
    }
}
