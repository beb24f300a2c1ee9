//! The file system interface that the server and the simulator share.

use std::{collections::BTreeMap, io, ops::Range, sync::Arc, time::Duration};

/// Selects files by name.
pub type NameFilter<'a> = &'a dyn Fn(&str) -> bool;

/// One flat directory. Creations, renames and removals are durable only after
/// [`Disk::sync_directory`].
pub trait Disk: Send + Sync {
    /// Opens an existing file, or fails with [`io::ErrorKind::NotFound`].
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Like [`Disk::open_file`] for a caller that only reads. It works on a read-only file system.
    fn open_file_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_file(name)
    }

    /// Creates an empty file, or truncates an existing one.
    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>>;

    /// Renames a file, atomically replacing any file called `new_name`.
    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()>;

    /// Removes a file. Open handles stay valid.
    fn remove_file(&self, name: &str) -> io::Result<()>;

    /// Returns the name and length of every file.
    fn list_files(&self) -> io::Result<BTreeMap<String, u64>>;

    /// Like [`Self::list_files`], but reads the lengths only of the names that `is_selected` accepts.
    /// A data directory gains two permanent files with each segment.
    fn list_selected_files(&self, is_selected: NameFilter) -> io::Result<BTreeMap<String, u64>> {
        Ok(self.list_files()?.into_iter().filter(|it| is_selected(&it.0)).collect())
    }

    /// Like [`Self::list_selected_files`], but reads no length.
    fn list_names(&self, is_selected: NameFilter) -> io::Result<Vec<String>> {
        Ok(self.list_selected_files(is_selected)?.into_keys().collect())
    }

    /// Returns the sizes of all files. Those that another process has changed can be outdated.
    fn measure_files(&self) -> io::Result<FileSizes> {
        self.list_files().map(FileSizes::from_listing)
    }

    /// Makes all earlier creations, renames and removals durable.
    fn sync_directory(&self) -> io::Result<()>;

    /// Returns the free and the total bytes of the file system, unless it is unbounded.
    fn measure_space(&self) -> io::Result<Option<(u64, u64)>> {
        Ok(None)
    }

    /// Runs `operation` under an exclusive lock of the file `name`, which it creates. A simulated disk
    /// runs one job at a time, and needs none.
    fn run_locked(
        &self,
        _name: &str,
        operation: Box<dyn FnOnce() -> io::Result<()> + '_>,
    ) -> io::Result<()> {
        operation()
    }

    /// Returns the first index for the names of temporary files. It differs between processes.
    fn get_first_temporary_index(&self) -> u64 {
        0
    }

    /// Blocks for `delay` before a failed read is repeated. A simulated disk returns at once.
    fn wait_before_retry(&self, _delay: Duration) {}
}

/// The result of [`Disk::measure_files`].
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct FileSizes {
    /// The length of each file, except for complete shards and tables.
    pub files: BTreeMap<String, u64>,
    pub shard_bytes: u64,
    pub table_bytes: u64,
}

impl FileSizes {
    pub(crate) fn from_listing(files: BTreeMap<String, u64>) -> Self {
        let mut sizes = Self::default();
        files.iter().for_each(|(name, length)| sizes.add_file(name, *length));
        sizes
    }

    pub(crate) fn add_file(&mut self, name: &str, length: u64) {
        match is_history_file(name) {
            true if name.starts_with("shard-") => self.shard_bytes += length,
            true => self.table_bytes += length,
            false => _ = self.files.insert(name.to_owned(), length),
        }
    }
}

/// Returns whether `name` is a complete shard or stripe table. Their number grows with the history,
/// and they are only replaced as a whole.
pub(crate) fn is_history_file(name: &str) -> bool {
    (name.starts_with("shard-") || name.starts_with("table-")) && !name.ends_with(".tmp")
}

/// An open file. Writes and length changes are durable only after [`DiskFile::sync`].
pub trait DiskFile: Send + Sync {
    /// Returns the length in bytes.
    fn get_length(&self) -> io::Result<u64>;

    /// Returns `length` bytes from `offset`, or fewer if the file ends first. Fails with
    /// [`io::ErrorKind::InvalidData`] if a page is unreadable, as after a media or checksum error.
    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>>;

    /// Starts to load `range` into the page cache, without a wait. A later read reports any error.
    fn prefetch_range(&self, _range: Range<u64>) {}

    /// Writes all of `bytes` at `offset`. A failed call may have written a part. A write of a part of
    /// an unreadable page fails like a read, and one of the whole page makes it readable.
    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()>;

    /// Like [`DiskFile::write_at`] for the concatenation of `parts`, which the caller syncs next and
    /// does not expect to read. It may bypass the page cache if it starts and ends at page boundaries.
    fn write_uncached(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        self.write_at(offset, &parts.concat())
    }

    /// Truncates the file, or extends it with zeros.
    fn set_length(&self, length: u64) -> io::Result<()>;

    /// Makes the contents and the length durable, like `fdatasync`.
    fn sync(&self) -> io::Result<()>;

    /// Evicts the synced pages of `range` from the page cache. A folio (up to 2 MiB) that extends
    /// beyond either end of `range` may stay. Writeback of the other pages starts, without a wait.
    fn evict_cache(&self, range: Range<u64>) -> io::Result<()>;
}

/// Opens or creates a file. On a file system that has become read-only, only its reads succeed.
pub(crate) fn open_or_create_file(disk: &dyn Disk, name: &str) -> io::Result<Arc<dyn DiskFile>> {
    disk.open_file(name).or_else(|error| match error.kind() {
        io::ErrorKind::NotFound => disk.create_file(name),
        io::ErrorKind::ReadOnlyFilesystem => disk.open_file_read_only(name),
        _ => Err(error),
    })
}

pub(crate) fn remove_file_if_present(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.remove_file(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

/// Makes the next read of a file come from the device.
pub(crate) fn evict_file(disk: &dyn Disk, name: &str) -> io::Result<()> {
    match disk.open_file_read_only(name) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result.and_then(|file| file.evict_cache(0..file.get_length()?)),
    }
}
