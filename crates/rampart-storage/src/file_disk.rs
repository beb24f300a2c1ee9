//! [`Disk`] on a directory of the operating system.

#[cfg(target_os = "linux")]
use crate::direct_writer::DirectWriter;
use crate::disk::NameFilter;
use crate::file_catalog::{FileCatalog, read_file_length};
use crate::{
    Disk, DiskFile, FileSizes,
    atomic_file::{create_directory, create_no_follow_options},
};
use rustix::io::Errno;
use std::{
    collections::BTreeMap,
    fs::{self, File, OpenOptions, TryLockError},
    io,
    ops::Range,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

/// The largest unit of the page cache. An eviction keeps one that its range covers only in part.
pub(crate) const MAX_FOLIO_BYTES: u64 = 2 << 20;
/// The errors with which devices and file systems report unreadable or corrupt data.
const DATA_ERRORS: &[Errno] = &[
    Errno::IO,
    Errno::BADMSG,
    Errno::ILSEQ,
    #[cfg(target_os = "linux")]
    Errno::NODATA,
    #[cfg(target_os = "linux")]
    Errno::UCLEAN,
];

/// A data directory. Its errors name the operation and the path.
pub struct FileDisk {
    directory: OpenFile,
    is_writable: bool,
    catalog: Arc<FileCatalog>,
}

impl Drop for FileDisk {
    fn drop(&mut self) {
        // Closing is not enough: another thread's child process shares the lock until its `exec`.
        let _ = self.directory.file.unlock();
    }
}

impl FileDisk {
    /// Creates the directory if it is missing, and locks it until this value is dropped.
    pub fn open(path: &Path) -> io::Result<Self> {
        create_directory(path, 0o777).map_err(add_context("create", path))?;
        let directory = OpenFile::open_read_only(path)?;
        match directory.file.try_lock() {
            Ok(()) => Self::new(directory, true),
            Err(TryLockError::WouldBlock) => Err(io::Error::new(
                io::ErrorKind::ResourceBusy,
                format!("data directory {} is locked by another process", path.display()),
            )),
            Err(TryLockError::Error(error)) => Err(add_context("lock", path)(error)),
        }
    }

    /// Opens an existing directory without locking it. Every modification fails.
    pub fn open_read_only(path: &Path) -> io::Result<Self> {
        Self::new(OpenFile::open_read_only(path)?, false)
    }

    /// Opens an existing directory for a writer whose files the holder of the lock ignores.
    pub fn open_unlocked(path: &Path) -> io::Result<Self> {
        Self::new(OpenFile::open_read_only(path)?, true)
    }

    fn new(directory: OpenFile, is_writable: bool) -> io::Result<Self> {
        let catalog =
            FileCatalog::acquire(&directory.file).map_err(add_context("open", &directory.path))?;
        Ok(Self { directory, is_writable, catalog })
    }

    fn track_change<T>(&self, names: &[&str], change: impl FnOnce() -> T) -> T {
        self.catalog.track_change(&self.directory.path, names, change)
    }

    fn open_existing_file(&self, name: &str, is_written: bool) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.directory.path.join(name);
        let mut options =
            if self.is_writable { create_no_follow_options() } else { File::options() };
        Ok(Arc::new(OpenFile::open(&path, options.read(true).write(is_written))?))
    }

    fn get_writable_path(&self, name: &str) -> io::Result<PathBuf> {
        let path = self.directory.path.join(name);
        if !self.is_writable {
            return Err(add_context("modify", &path)(io::ErrorKind::ReadOnlyFilesystem.into()));
        }
        Ok(path)
    }
}

impl Disk for FileDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_existing_file(name, self.is_writable)
    }

    fn open_file_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.open_existing_file(name, false)
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.get_writable_path(name)?;
        Ok(Arc::new(self.track_change(&[name], || OpenFile::create(&path))?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        let (old_path, new_path) =
            (self.get_writable_path(old_name)?, self.get_writable_path(new_name)?);
        self.track_change(&[old_name, new_name], || fs::rename(&old_path, new_path))
            .map_err(add_context("rename", &old_path))
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        let path = self.get_writable_path(name)?;
        self.track_change(&[name], || fs::remove_file(&path)).map_err(add_context("remove", &path))
    }

    fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        self.list_selected_files(&|_| true)
    }

    fn list_selected_files(&self, is_selected: NameFilter) -> io::Result<BTreeMap<String, u64>> {
        let path = &self.directory.path;
        list_regular_files(path, is_selected).map_err(add_context("list", path))
    }

    fn list_names(&self, is_selected: NameFilter) -> io::Result<Vec<String>> {
        let path = &self.directory.path;
        let entries = read_directory(path, is_selected).map_err(add_context("list", path))?;
        let is_file = |(name, kind): &(String, fs::FileType)| {
            kind.is_file() || (kind.is_symlink() && path.join(name).is_file())
        };
        let mut names = Vec::from_iter(entries.into_iter().filter(is_file).map(|it| it.0));
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    fn measure_files(&self) -> io::Result<FileSizes> {
        let path = &self.directory.path;
        self.catalog.measure_files(path).map_err(add_context("list", path))
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.directory.sync_all()
    }

    fn measure_space(&self) -> io::Result<Option<(u64, u64)>> {
        let path = &self.directory.path;
        let space =
            rustix::fs::statvfs(path).map_err(|it| add_context("measure", path)(it.into()))?;
        Ok(Some((space.f_bavail * space.f_frsize, space.f_blocks * space.f_frsize)))
    }

    fn run_locked(
        &self,
        name: &str,
        operation: Box<dyn FnOnce() -> io::Result<()> + '_>,
    ) -> io::Result<()> {
        // Each call has its own descriptor, so the lock also excludes the threads of this process.
        let OpenFile { file, path, .. } = OpenFile::create(&self.get_writable_path(name)?)?;
        file.lock().map_err(add_context("lock", &path))?;
        let result = operation();
        let _ = file.unlock();
        result
    }

    fn get_first_temporary_index(&self) -> u64 {
        rand::random::<u64>() >> 1
    }

    fn wait_before_retry(&self, delay: Duration) {
        std::thread::sleep(delay);
    }
}

fn read_directory(path: &Path, is_selected: NameFilter) -> io::Result<Vec<(String, fs::FileType)>> {
    let mut entries = Vec::new();
    for entry in fs::read_dir(path)? {
        let entry = entry?;
        let Some(name) = entry.file_name().into_string().ok().filter(|it| is_selected(it)) else {
            continue;
        };
        match entry.file_type() {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            kind => entries.push((name, kind?)),
        }
    }
    Ok(entries)
}

fn list_regular_files(path: &Path, is_selected: NameFilter) -> io::Result<BTreeMap<String, u64>> {
    let mut files = BTreeMap::new();
    // All names are read before any length, so a segment that has a successor has its final length.
    for (name, _) in read_directory(path, is_selected)? {
        files.extend(read_file_length(&path.join(&name))?.map(|length| (name, length)));
    }
    Ok(files)
}

/// A file with its path, for error messages.
pub(crate) struct OpenFile {
    file: File,
    path: PathBuf,
    /// Opened by the first write that can use it.
    #[cfg(target_os = "linux")]
    direct_writer: std::sync::OnceLock<Option<DirectWriter>>,
    /// Held while readahead is off, which is a state of the descriptor.
    #[cfg(target_os = "linux")]
    advice_lock: parking_lot::Mutex<()>,
}

impl OpenFile {
    pub(crate) fn open_read_only(path: &Path) -> io::Result<Self> {
        Self::open(path, File::options().read(true))
    }

    fn create(path: &Path) -> io::Result<Self> {
        Self::open(
            path,
            create_no_follow_options().read(true).write(true).create(true).truncate(true),
        )
    }

    fn open(path: &Path, options: &OpenOptions) -> io::Result<Self> {
        Ok(Self {
            file: options.open(path).map_err(add_context("open", path))?,
            path: path.into(),
            #[cfg(target_os = "linux")]
            direct_writer: Default::default(),
            #[cfg(target_os = "linux")]
            advice_lock: Default::default(),
        })
    }

    fn read_range(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let mut bytes = vec![0; length];
        let mut read_length = 0;
        while read_length < length {
            match self.file.read_at(&mut bytes[read_length..], offset + read_length as u64) {
                Ok(0) => break,
                Ok(byte_count) => read_length += byte_count,
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                Err(error) => return Err(add_context("read", &self.path)(error)),
            }
        }
        bytes.truncate(read_length);
        Ok(bytes)
    }

    /// One bad sector fails its whole folio. Without readahead, a folio is a single page.
    #[cfg(target_os = "linux")]
    fn read_without_readahead(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        use rustix::fs::{Advice, fadvise};
        let set_advice = |advice| {
            fadvise(&self.file, 0, None, advice)
                .map_err(|error| add_context("fadvise", &self.path)(error.into()))
        };
        let _guard = self.advice_lock.lock();
        set_advice(Advice::Random)?;
        let end_offset = (offset + length as u64).next_multiple_of(MAX_FOLIO_BYTES);
        let result = (self.evict_cache(offset - offset % MAX_FOLIO_BYTES..end_offset))
            .and_then(|()| self.read_range(offset, length));
        set_advice(Advice::Normal).and(result)
    }

    fn sync_all(&self) -> io::Result<()> {
        self.file.sync_all().map_err(add_context("fsync", &self.path))
    }
}

impl DiskFile for OpenFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata().map_err(add_context("stat", &self.path))?.len())
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        match self.read_range(offset, length) {
            #[cfg(target_os = "linux")]
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                self.read_without_readahead(offset, length)
            }
            result => result,
        }
    }

    #[cfg(target_os = "linux")]
    fn prefetch_range(&self, range: Range<u64>) {
        use rustix::fs::{Advice, fadvise};
        if let Some(length) = std::num::NonZero::new(range.end.saturating_sub(range.start)) {
            let _ = fadvise(&self.file, range.start, Some(length), Advice::WillNeed);
        }
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset).map_err(add_context("write", &self.path))
    }

    #[cfg(target_os = "linux")]
    fn write_uncached(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        if DirectWriter::is_suitable(offset, parts)
            && let Some(writer) = self.direct_writer.get_or_init(|| DirectWriter::open(&self.file))
        {
            match writer.write_parts(offset, parts) {
                Err(error) if error.kind() == io::ErrorKind::InvalidInput => {}
                result => return result.map_err(add_context("write", &self.path)),
            }
        }
        self.write_at(offset, &parts.concat())
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length).map_err(add_context("resize", &self.path))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data().map_err(add_context("fdatasync", &self.path))
    }

    #[cfg(target_os = "linux")]
    fn evict_cache(&self, range: Range<u64>) -> io::Result<()> {
        use rustix::fs::{Advice, fadvise};
        let Some(length) = std::num::NonZero::new(range.end.saturating_sub(range.start)) else {
            return Ok(());
        };
        fadvise(&self.file, range.start, Some(length), Advice::DontNeed)
            .map_err(|error| add_context("fadvise", &self.path)(error.into()))
    }

    #[cfg(not(target_os = "linux"))]
    fn evict_cache(&self, _range: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}

fn add_context(operation: &str, path: &Path) -> impl FnOnce(io::Error) -> io::Error {
    move |error| {
        let is_data_error =
            Errno::from_io_error(&error).is_some_and(|errno| DATA_ERRORS.contains(&errno));
        let kind = if is_data_error { io::ErrorKind::InvalidData } else { error.kind() };
        io::Error::new(kind, format!("cannot {operation} {}: {error}", path.display()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_listing_has_the_selected_files_and_links_to_files() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path();
        ["a-file", "b-file"].iter().for_each(|it| fs::write(path.join(it), b"xy").unwrap());
        fs::create_dir(path.join("a-directory")).unwrap();
        std::os::unix::fs::symlink("b-file", path.join("a-link")).unwrap();
        std::os::unix::fs::symlink("missing", path.join("a-broken-link")).unwrap();
        let (disk, is_selected) = (FileDisk::open(path).unwrap(), |it: &str| it.starts_with("a-"));
        assert_eq!(disk.list_names(&is_selected).unwrap(), ["a-file", "a-link"]);
        let expected = [("a-file".to_owned(), 2), ("a-link".to_owned(), 2)];
        assert_eq!(disk.list_selected_files(&is_selected).unwrap(), expected.into());
    }

    #[test]
    fn a_copy_of_the_descriptor_does_not_keep_the_lock() {
        let directory = tempfile::tempdir().unwrap();
        let disk = FileDisk::open(directory.path()).unwrap();
        let _inherited_file = disk.directory.file.try_clone().unwrap();
        drop(disk);
        FileDisk::open(directory.path()).unwrap();
    }
}
