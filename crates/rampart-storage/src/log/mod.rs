//! The log of certified entries.
//!
//! The segments and the payload store are the only source of truth. The frame index, the Merkle
//! nodes and the key indexes are derived from them, flushed by [`LogMaintenance`] and rebuilt when
//! damaged.

mod detached;
mod detached_states;
mod entries;
mod entry_search;
mod extents;
mod frame;
mod frame_index;
mod frame_scanner;
mod key_index;
mod maintenance;
mod payload_references;
mod proofs;
mod reader;
mod record_file;
mod recovery;
mod replay;
mod run;
mod salvage;
mod segments;
mod shared_frame;
mod snapshot;
mod store;
mod synced_end;
mod tree;
mod unsalted_states;
mod validation;

pub use maintenance::LogMaintenance;
pub use reader::LogReader;
pub(crate) use recovery::{LogOptions, recover_log};
pub(crate) use segments::Segments;
pub use store::LogStore;

use crate::{
    AccountFile, StorageConfig, payload_store::PayloadStore, unreadable_pages::ZeroFillDisk,
};
use frame::{FrameHeader, StateSalt};
use key_index::{AccountIndex, IdIndex};
use parking_lot::{Condvar, Mutex, RwLock};
use rampart_core::ledger::StoreError;
use rampart_types::{Day, FederationId, Position};
use record_file::RecordFile;
use snapshot::LogTip;
use std::{
    collections::{BTreeMap, BTreeSet, VecDeque},
    io,
    ops::RangeInclusive,
    sync::{Arc, OnceLock, atomic::AtomicBool},
};
use synced_end::{SyncedEnd, SyncedEndFile};

/// The state that the writer, the readers and maintenance share. Only `maintenance_state`,
/// `sync_lock` and `synced_end_file` are locked during disk operations, and readers take none.
struct Log {
    disk: Arc<ZeroFillDisk>,
    config: StorageConfig,
    federation_id: FederationId,
    replay_window: u64,
    imported_accounts: AccountFile,
    is_writable: bool,
    /// `None` in a read-only log.
    salt: Option<StateSalt>,
    unsalted_states: Arc<unsalted_states::UnsaltedStateVerifier>,
    segments: Segments,
    payloads: Arc<PayloadStore>,
    frames: RecordFile<FrameHeader>,
    /// The index and the last position of the oldest record of `frames` that the start has checked.
    first_checked_frame: OnceLock<(u64, Position)>,
    tree: tree::Tree,
    ids: IdIndex,
    accounts: AccountIndex,
    /// The position of each day's `day_end` entry.
    day_end_positions: RwLock<Vec<Position>>,
    /// The synced part of the log. All other fields may run ahead of it.
    served_tip: RwLock<Arc<LogTip>>,
    /// The frames that failed their checksum, by first position.
    corrupt_frames: Mutex<BTreeMap<Position, FrameHeader>>,
    /// The day of the last proof that a reader found absent or corrupt.
    unreadable_proof_day: Mutex<Option<Day>>,
    /// The files of replay keys that maintenance has yet to make durable.
    unsynced_file_names: Mutex<BTreeSet<String>>,
    /// The tips that await a snapshot. Each has one frozen table in each key index.
    pending_tips: Mutex<VecDeque<Arc<LogTip>>>,
    maintenance_signal: Condvar,
    maintenance_state: Mutex<maintenance::MaintenanceState>,
    /// Whether the start has stopped at a frame that is complete and corrupt.
    has_corrupt_tail: AtomicBool,
    /// Whether the next start must replay the whole log.
    is_snapshot_invalid: AtomicBool,
    /// Of two concurrent fsyncs of a file, only one would report a write error.
    sync_lock: Mutex<()>,
    /// `None` in a read-only log.
    synced_end_file: Option<Mutex<SyncedEndFile>>,
    /// The first failed write, which ends all writing.
    failure: OnceLock<StoreError>,
}

#[derive(Debug, thiserror::Error)]
enum LogError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("index of positions {} to {} is damaged and is being rebuilt", .0.start(), .0.end())]
    DamagedRun(RangeInclusive<Position>),
}

type LogResult<T> = Result<T, LogError>;

impl From<LogError> for StoreError {
    fn from(error: LogError) -> Self {
        match error {
            LogError::Store(error) => error,
            error => Self::Io(error.to_string()),
        }
    }
}

impl Log {
    fn get_served_tip(&self) -> Arc<LogTip> {
        self.served_tip.read().clone()
    }

    fn accepts_writes(&self) -> bool {
        self.is_writable && self.failure.get().is_none()
    }

    /// Makes the segment that ends at or contains `end_offset` durable.
    fn sync_segment(&self, end_offset: u64) -> Result<(), StoreError> {
        let _guard = self.sync_lock.lock();
        self.guard_write(|| Ok(self.segments.locate(end_offset - 1)?.0.sync()?))
    }

    /// Records that the log is durable up to `end`.
    fn record_synced_end(&self, end: SyncedEnd) -> io::Result<()> {
        self.synced_end_file.as_ref().map_or(Ok(()), |file| file.lock().advance_record(end))
    }

    /// Runs `write` unless an earlier write has failed, and records its failure.
    fn guard_write<T>(&self, write: impl FnOnce() -> LogResult<T>) -> Result<T, StoreError> {
        if let Some(failure) = self.failure.get() {
            return Err(failure.clone());
        }
        write().map_err(|error| match StoreError::from(error) {
            error @ StoreError::Corrupt(_) => error,
            error => self.failure.get_or_init(|| error).clone(),
        })
    }
}
