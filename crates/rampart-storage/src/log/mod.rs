//! The log of certified entries, composed of its segments and of what derives from them.
//!
//! [`LogStore`] is the only writer of records, [`LogReader`] serves the synced ones, and
//! [`LogMaintenance`] flushes, compacts and scrubs in the background.

mod base;
mod day_records;
mod detached;
mod event_lookup;
mod filters;
mod head_file;
mod maintenance;
mod manifest;
mod old_stripes;
mod orders;
mod pruning;
mod reader;
mod recovery;
mod scrubber;
mod store;
mod withheld;

pub use filters::{FilterIndexer, Matches, SearchLimits};
pub use maintenance::LogMaintenance;
pub use reader::LogReader;
pub(crate) use recovery::{LogOptions, RecoveredLog, recover_log};
pub use scrubber::Scrubber;
pub use store::LogStore;
pub use withheld::{ErasedEvents, is_erasure_complete};

use crate::accounts::Registrations;
use crate::error::{LogError, LogResult};
use crate::index::IdIndex;
use crate::segment::SegmentSet;
use crate::tree::{NodeReader, Tree};
use crate::{AccountFile, Disk, StorageConfig};
use bytes::Bytes;
use day_records::DayRecords;
use maintenance::FlushQueue;
use manifest::LogTip;
use parking_lot::RwLock;
use rampart_core::ledger::{PREFETCHED_EVENT_COUNT, StoreError};
use rampart_types::{AccountKey, CertifiedState, Day, DayEnd, Position};
use std::sync::{Arc, OnceLock};
use std::{io, ops::RangeInclusive};

/// The components that the writer, the readers and maintenance share. Each method sees the log only
/// up to its `tip`.
struct Log {
    disk: Arc<dyn Disk>,
    /// `disk` without the writes that a read-only log keeps in memory.
    base_disk: Arc<dyn Disk>,
    config: StorageConfig,
    replay_window: u64,
    segments: Arc<SegmentSet>,
    tree: Tree,
    ids: Arc<IdIndex>,
    filters: filters::FilterIndex,
    imported_accounts: AccountFile,
    registrations: Registrations,
    /// By day.
    day_ends: RwLock<Vec<(Position, DayEnd)>>,
    day_records: DayRecords,
    withheld: withheld::WithheldBodies,
    /// The synced part of the log. All components may run ahead of it.
    served_tip: RwLock<Arc<LogTip>>,
    /// The entries up to here need not stay in the page cache for sealing. All, until it reports.
    encoded_size: RwLock<Position>,
    flush_queue: FlushQueue,
    /// The first failed write, which ends all writing.
    failure: OnceLock<StoreError>,
}

fn convert_io_error(error: io::Error) -> StoreError {
    LogError::from(error).into()
}

impl Log {
    fn get_served_tip(&self) -> Arc<LogTip> {
        self.served_tip.read().clone()
    }

    /// Runs `write` unless an earlier write has failed, and records its failure.
    fn guard_write<T>(&self, write: impl FnOnce() -> LogResult<T>) -> Result<T, StoreError> {
        if let Some(failure) = self.failure.get() {
            return Err(failure.clone());
        }
        write().map_err(|error| match StoreError::from(error) {
            error @ (StoreError::Corrupt(_) | StoreError::Pruned(_)) => error,
            error => self.failure.get_or_init(|| error).clone(),
        })
    }

    fn read_encoded_entries(
        &self,
        tip: &LogTip,
        positions: RangeInclusive<Position>,
        max_bytes: usize,
    ) -> Result<(Bytes, u64), StoreError> {
        let (first, last) = positions.into_inner();
        let positions = first.max(Position(1))..=last.min(tip.get_log_size());
        Ok(self.segments.read_encoded_entries(positions, max_bytes)?)
    }

    fn read_tree<T>(
        &self,
        tip: &LogTip,
        read: impl FnOnce(&mut NodeReader) -> LogResult<T>,
    ) -> Result<T, StoreError> {
        let result = read(&mut NodeReader::new(&self.tree, tip.get_log_size(), &tip.subtree_roots));
        if let Err(error @ LogError::WrongRoot(_)) = &result {
            tracing::error!("{error}; restart the server, which then fetches them again");
            self.invalidate_manifest().map_err(convert_io_error)?;
        }
        Ok(result?)
    }

    /// Returns the day and the position of the registration of each of `accounts`, or `-age` and 0 for
    /// an imported one.
    fn find_registrations(
        &self,
        tip: &LogTip,
        accounts: &[AccountKey],
    ) -> impl Iterator<Item = Option<(i64, Position)>> {
        let log_size = tip.get_log_size();
        accounts.chunks(PREFETCHED_EVENT_COUNT).flat_map(move |accounts| {
            let ages = self.imported_accounts.get_ages(accounts);
            let others = accounts.iter().zip(&ages).filter(|(_, age)| age.is_none());
            let mut rows = self.registrations.find_registrations(others.map(|it| it.0)).into_iter();
            ages.into_iter().map(move |age| match age {
                Some(age) => Some((-i64::from(age), Position(0))),
                None => (rows.next().flatten())
                    .filter(|(_, position)| *position <= log_size)
                    .map(|(day, position)| (day.0.into(), position)),
            })
        })
    }

    fn get_registration_days(&self, tip: &LogTip, accounts: &[AccountKey]) -> Vec<Option<i64>> {
        self.find_registrations(tip, accounts).map(|it| it.map(|(day, _)| day)).collect()
    }

    /// Skips corrupt states, because any later certificate covers the same entries.
    fn find_state(
        &self,
        tip: &LogTip,
        min_log_size: Position,
    ) -> Result<Option<CertifiedState>, StoreError> {
        if min_log_size > tip.get_log_size() {
            return Ok(None);
        }
        let state = self.segments.find_state(min_log_size..=tip.get_log_size());
        Ok((state.map_err(convert_io_error)?)
            .filter(|it| it.certificate.checkpoint.commit_index <= tip.get_commit_index())
            .or_else(|| tip.head.as_deref().cloned()))
    }

    fn count_day_registrations(&self, tip: &LogTip) -> u64 {
        let day = tip.head.as_ref().map_or(0, |head| head.certificate.checkpoint.day.0);
        let day_end = day.checked_sub(1).map(|it| self.day_ends.read()[it as usize].0);
        self.registrations.count_rows(day_end.unwrap_or_default()..tip.get_log_size() + 1)
    }

    fn get_day_end(&self, tip: &LogTip, day: Day) -> Option<(Position, DayEnd)> {
        let day_end = self.day_ends.read().get(day.0 as usize).cloned();
        day_end.filter(|(position, _)| *position <= tip.get_log_size())
    }
}
