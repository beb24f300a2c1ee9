//! A [`Disk`] that injects faults into the reads of another one, for the tests of several crates.

use crate::{Disk, DiskFile};
use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};

/// The operations that a [`FaultDisk`] replaces. Each receives the underlying file or disk.
pub trait FaultInjector: Send + Sync {
    /// Replaces [`DiskFile::read_at`] of the file `name`.
    fn read_file(
        &self,
        name: &str,
        file: &dyn DiskFile,
        offset: u64,
        length: usize,
    ) -> io::Result<Vec<u8>>;

    /// Precedes [`DiskFile::evict_cache`] of the file `name`.
    fn record_eviction(&self, _name: &str, _range: &Range<u64>) {}

    /// Replaces [`Disk::measure_space`].
    fn measure_space(&self, disk: &dyn Disk) -> io::Result<Option<(u64, u64)>> {
        disk.measure_space()
    }

    /// Replaces [`Disk::wait_before_retry`].
    fn wait_before_retry(&self, _delay: Duration) {}
}

/// Passes all operations to `disk`, except those of `injector`.
pub struct FaultDisk {
    disk: Box<dyn Disk>,
    injector: Arc<dyn FaultInjector>,
}

struct FaultFile {
    file: Arc<dyn DiskFile>,
    name: String,
    injector: Arc<dyn FaultInjector>,
}

impl FaultDisk {
    /// Wraps `disk`.
    pub fn new(disk: impl Disk + 'static, injector: impl FaultInjector + 'static) -> Self {
        Self { disk: Box::new(disk), injector: Arc::new(injector) }
    }

    fn wrap_file(&self, name: &str, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        Arc::new(FaultFile { file, name: name.to_owned(), injector: self.injector.clone() })
    }
}

impl Disk for FaultDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.open_file(name).map(|file| self.wrap_file(name, file))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.disk.create_file(name).map(|file| self.wrap_file(name, file))
    }

    fn measure_space(&self) -> io::Result<Option<(u64, u64)>> {
        self.injector.measure_space(&*self.disk)
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.disk.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn wait_before_retry(&self, delay: Duration) {
        self.injector.wait_before_retry(delay)
    }

    fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        self.disk.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }
}

impl DiskFile for FaultFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.injector.read_file(&self.name, &*self.file, offset, length)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(offset, bytes)
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_length(length)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn evict_cache(&self, range: Range<u64>) -> io::Result<()> {
        self.injector.record_eviction(&self.name, &range);
        self.file.evict_cache(range)
    }
}
