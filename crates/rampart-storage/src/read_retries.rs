//! Separates transient read errors from bad sectors, for callers that discard what they cannot read.

use crate::data_directory::check_disk_readable;
use crate::unreadable_pages::{PAGE_BYTES, ZeroFilledRead};
use crate::{Disk, DiskFile};
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::thread::{self, ThreadId};
use std::{io, sync::Arc, time::Duration};

/// The delays before the reads that follow one with unreadable pages.
const RETRY_DELAYS: [Duration; 3] =
    [Duration::from_secs(1), Duration::from_secs(2), Duration::from_secs(4)];
/// The limit on the reads of one scope that wait for all of `RETRY_DELAYS` and still fail.
const MAX_FAILED_READ_COUNT: usize = 2;

/// Reads the unreadable pages of `read` again after each of `RETRY_DELAYS`. Those that remain have
/// failed every time while the device worked, so the caller may overwrite them.
pub(crate) fn retry_unreadable_pages(
    disk: &dyn Disk,
    file: &dyn DiskFile,
    name: &str,
    read: &mut ZeroFilledRead,
) -> io::Result<()> {
    for delay in RETRY_DELAYS {
        let Some(offset) = read.unreadable_offsets.first() else { break };
        tracing::warn!(file = name, offset, ?delay, "a read failed, and is repeated");
        disk.wait_before_retry(delay);
        read.reread_pages(file)?;
    }
    confirm_unreadable_pages(disk, file, read)
}

/// Fails during an outage of the device. The last read follows that check, since an outage can end before it.
fn confirm_unreadable_pages(
    disk: &dyn Disk,
    file: &dyn DiskFile,
    read: &mut ZeroFilledRead,
) -> io::Result<()> {
    if !read.unreadable_offsets.is_empty() {
        check_disk_readable(disk)?;
    }
    read.reread_pages(file)
}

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

/// See [`ReadRetries::enter_scope`].
#[must_use]
pub struct RetryScope<'a>(&'a ReadRetries);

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

    /// Like [`ZeroFilledRead::new`], with retries inside a scope.
    pub fn read_file(
        &self,
        file: &dyn DiskFile,
        name: &str,
        offset: u64,
        length: usize,
    ) -> io::Result<ZeroFilledRead> {
        let mut read = ZeroFilledRead::new(file, offset, length)?;
        let offsets = &read.unreadable_offsets;
        if offsets.is_empty() || !self.has_new_errors_in_scope(name, offsets) {
            return Ok(read);
        }
        if self.state.lock().failed_read_count < MAX_FAILED_READ_COUNT {
            retry_unreadable_pages(&*self.disk, file, name, &mut read)?;
        } else {
            confirm_unreadable_pages(&*self.disk, file, &mut read)?;
        }
        if !read.unreadable_offsets.is_empty() {
            let mut state = self.state.lock();
            state.failed_read_count += 1;
            state.bad_offsets.entry(name.to_owned()).or_default().extend(&read.unreadable_offsets);
        }
        Ok(read)
    }

    /// Returns whether the page at `offset` stays unreadable through all retries, in or outside a
    /// scope. The caller overwrites it, so it no longer counts as a bad sector.
    pub fn confirm_bad_page(
        &self,
        file: &dyn DiskFile,
        name: &str,
        offset: u64,
    ) -> io::Result<bool> {
        let mut read = ZeroFilledRead::new(file, offset, PAGE_BYTES)?;
        retry_unreadable_pages(&*self.disk, file, name, &mut read)?;
        if let Some(offsets) = self.state.lock().bad_offsets.get_mut(name) {
            offsets.remove(&offset);
        }
        Ok(!read.unreadable_offsets.is_empty())
    }

    fn has_new_errors_in_scope(&self, name: &str, offsets: &[u64]) -> bool {
        let state = self.state.lock();
        let contains_all = |known: &BTreeSet<u64>| offsets.iter().all(|it| known.contains(it));
        state.thread_id == Some(thread::current().id())
            && !state.bad_offsets.get(name).is_some_and(contains_all)
    }
}
