//! Separates transient read errors from bad sectors, for callers that discard what they cannot read.

use crate::data_directory::check_disk_readable;
use crate::{Disk, DiskFile, unreadable_pages::read_with_zero_fill};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::thread::{self, ThreadId};
use std::{io, sync::Arc, time::Duration};

/// The delays before the reads that follow one with unreadable pages.
pub(crate) const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(2), Duration::from_secs(4)];
/// The limit on the reads of one scope that wait for all of `RETRY_DELAYS` and still fail.
const MAX_FAILED_READ_COUNT: usize = 2;

pub(crate) struct ReadRetries {
    disk: Arc<dyn Disk>,
    state: Mutex<RetryState>,
}

#[derive(Default)]
struct RetryState {
    /// The thread that holds the [`RetryScope`].
    thread_id: Option<ThreadId>,
    failed_read_count: usize,
    /// The offsets of the pages that count as bad sectors, by file name.
    bad_offsets: BTreeMap<String, BTreeSet<u64>>,
}

#[must_use]
pub(crate) struct RetryScope<'a>(&'a ReadRetries);

impl Drop for RetryScope<'_> {
    fn drop(&mut self) {
        self.0.state.lock().thread_id = None;
    }
}

impl ReadRetries {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, state: Mutex::default() }
    }

    /// Until the result is dropped, the calling thread repeats failed reads, and gets an error
    /// during an outage of the device. Only the log's writer may call this, and scopes do not nest.
    pub fn enter_scope(&self) -> RetryScope<'_> {
        let mut state = self.state.lock();
        (state.thread_id, state.failed_read_count) = (Some(thread::current().id()), 0);
        RetryScope(self)
    }

    /// Like [`read_with_zero_fill`], with retries inside a scope.
    pub fn read_file(
        &self,
        file: &dyn DiskFile,
        name: &str,
        offset: u64,
        length: usize,
    ) -> io::Result<(Vec<u8>, Vec<u64>)> {
        let mut delays = RETRY_DELAYS.into_iter();
        loop {
            let (bytes, offsets) = read_with_zero_fill(file, offset, length)?;
            if offsets.is_empty() || !self.has_new_errors_in_scope(name, &offsets) {
                return Ok((bytes, offsets));
            }
            let can_wait = self.state.lock().failed_read_count < MAX_FAILED_READ_COUNT;
            let Some(delay) = delays.next().filter(|_| can_wait) else {
                check_disk_readable(&*self.disk)?;
                let mut state = self.state.lock();
                state.failed_read_count += 1;
                state.bad_offsets.entry(name.to_owned()).or_default().extend(&offsets);
                return Ok((bytes, offsets));
            };
            tracing::warn!(
                file = name,
                offset = offsets[0],
                ?delay,
                "a read failed, and is repeated"
            );
            self.disk.wait_before_retry(delay);
        }
    }

    fn has_new_errors_in_scope(&self, name: &str, offsets: &[u64]) -> bool {
        let state = self.state.lock();
        let contains_all = |known: &BTreeSet<u64>| offsets.iter().all(|it| known.contains(it));
        state.thread_id == Some(thread::current().id())
            && !state.bad_offsets.get(name).is_some_and(contains_all)
    }
}
