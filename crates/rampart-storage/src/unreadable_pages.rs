//! Makes an unreadable page look like a corrupt one, so that the same code repairs both.

use crate::read_retries::{ReadRetries, RetryScope};
use crate::{Disk, DiskFile};
use std::sync::{Arc, Once};
use std::{collections::BTreeMap, io, ops::Range};

/// The unit in which the page cache reads a file, and in which a write needs no read.
pub(crate) const PAGE_BYTES: usize = 4096;

/// Like [`DiskFile::read_at`], with zeros for unreadable pages. Also returns their offsets.
pub(crate) fn read_with_zero_fill(
    file: &dyn DiskFile,
    offset: u64,
    length: usize,
) -> io::Result<(Vec<u8>, Vec<u64>)> {
    if let Some(bytes) = read_if_readable(file, offset, length)? {
        return Ok((bytes, Vec::new()));
    }
    let end_offset = file.get_length()?.min(offset.saturating_add(length as u64));
    let (mut bytes, mut unreadable_offsets) = (Vec::new(), Vec::new());
    for page_offset in (get_page_offset(offset)..end_offset).step_by(PAGE_BYTES) {
        let start = page_offset.max(offset);
        let length = end_offset.min(page_offset + PAGE_BYTES as u64).saturating_sub(start) as usize;
        let end_index = bytes.len() + length;
        match read_if_readable(file, start, length)? {
            Some(part) => bytes.extend(part),
            None => unreadable_offsets.push(page_offset),
        }
        bytes.resize(end_index, 0);
    }
    Ok((bytes, unreadable_offsets))
}

fn read_if_readable(
    file: &dyn DiskFile,
    offset: u64,
    length: usize,
) -> io::Result<Option<Vec<u8>>> {
    match file.read_at(offset, length) {
        Err(error) if error.kind() == io::ErrorKind::InvalidData => Ok(None),
        result => result.map(Some),
    }
}

fn get_page_offset(offset: u64) -> u64 {
    offset - offset % PAGE_BYTES as u64
}

/// A disk on which unreadable pages read as zeros, which then fail their checksums.
pub(crate) struct ZeroFillDisk {
    disk: Arc<dyn Disk>,
    retries: Arc<ReadRetries>,
}

struct ZeroFillFile {
    file: Arc<dyn DiskFile>,
    name: String,
    retries: Arc<ReadRetries>,
    warning: Once,
}

impl ZeroFillDisk {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { retries: Arc::new(ReadRetries::new(disk.clone())), disk }
    }

    /// See [`ReadRetries::enter_scope`].
    pub fn enter_retry_scope(&self) -> RetryScope<'_> {
        self.retries.enter_scope()
    }

    fn wrap_file(&self, name: &str, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        let (name, retries) = (name.to_owned(), self.retries.clone());
        Arc::new(ZeroFillFile { file, name, retries, warning: Once::new() })
    }
}

impl Disk for ZeroFillDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.disk.open_file(name)?))
    }

    fn open_file_read_only(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.disk.open_file_read_only(name)?))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        Ok(self.wrap_file(name, self.disk.create_file(name)?))
    }

    fn rename_file(&self, old_name: &str, new_name: &str) -> io::Result<()> {
        self.disk.rename_file(old_name, new_name)
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        self.disk.remove_file(name)
    }

    fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        self.disk.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }
}

impl ZeroFillFile {
    /// Overwrites the page at `offset` with zeros if it is unreadable, and returns whether it was.
    fn clear_unreadable_page(&self, offset: u64) -> io::Result<bool> {
        let page_offset = get_page_offset(offset);
        if read_if_readable(&*self.file, page_offset, PAGE_BYTES)?.is_some() {
            return Ok(false);
        }
        let file_length = self.file.get_length()?;
        self.file.write_at(page_offset, &[0; PAGE_BYTES])?;
        if file_length < page_offset + PAGE_BYTES as u64 {
            self.file.set_length(file_length)?;
        }
        Ok(true)
    }

    /// Runs `write` of `length` bytes at `offset`, and repeats it if it has failed because its first
    /// or last page was unreadable.
    fn retry_write(
        &self,
        offset: u64,
        length: usize,
        write: impl Fn() -> io::Result<()>,
    ) -> io::Result<()> {
        let last_offset = offset + length.saturating_sub(1) as u64;
        match write() {
            Err(error)
                if error.kind() == io::ErrorKind::InvalidData
                    && (self.clear_unreadable_page(offset)?
                        | self.clear_unreadable_page(last_offset)?) =>
            {
                write()
            }
            result => result,
        }
    }
}

impl DiskFile for ZeroFillFile {
    fn get_length(&self) -> io::Result<u64> {
        self.file.get_length()
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (bytes, unreadable_offsets) =
            self.retries.read_file(&*self.file, &self.name, offset, length)?;
        if let Some(offset) = unreadable_offsets.first() {
            let file = &self.name;
            self.warning.call_once(|| tracing::warn!(file, offset, "a page is unreadable"));
        }
        Ok(bytes)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.retry_write(offset, bytes.len(), || self.file.write_at(offset, bytes))
    }

    fn write_uncached(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let length = parts.iter().map(|part| part.len()).sum();
        self.retry_write(offset, length, || self.file.write_uncached(offset, parts))
    }

    /// A file system zeroes the rest of the page in which the shorter of the two lengths ends.
    fn set_length(&self, length: u64) -> io::Result<()> {
        self.retry_write(length.min(self.file.get_length()?), 1, || self.file.set_length(length))
    }

    fn deallocate_range(&self, range: Range<u64>) -> io::Result<()> {
        self.file.deallocate_range(range)
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync()
    }

    fn evict_cache(&self, range: Range<u64>) -> io::Result<()> {
        self.file.evict_cache(range)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::FileDisk;
    use parking_lot::Mutex;

    /// A file of one page. Its length, and whether it is readable, which each resize requires.
    struct UnreadableFile(Mutex<(u64, bool)>);

    impl DiskFile for UnreadableFile {
        fn get_length(&self) -> io::Result<u64> {
            Ok(self.0.lock().0)
        }

        fn read_at(&self, _: u64, _: usize) -> io::Result<Vec<u8>> {
            let (length, is_readable) = *self.0.lock();
            is_readable.then(|| vec![0; length as usize]).ok_or(io::ErrorKind::InvalidData.into())
        }

        fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
            assert_eq!((offset, bytes.len()), (0, PAGE_BYTES));
            *self.0.lock() = (PAGE_BYTES as u64, true);
            Ok(())
        }

        fn set_length(&self, length: u64) -> io::Result<()> {
            self.read_at(0, PAGE_BYTES).map(|_| self.0.lock().0 = length)
        }

        fn sync(&self) -> io::Result<()> {
            Ok(())
        }

        fn evict_cache(&self, _: Range<u64>) -> io::Result<()> {
            Ok(())
        }
    }

    #[test]
    fn a_resize_inside_an_unreadable_page_succeeds() {
        let disk =
            ZeroFillDisk::new(Arc::new(FileDisk::open_read_only(&std::env::temp_dir()).unwrap()));
        for length in [100, 3000, 9000] {
            let file = disk.wrap_file("file", Arc::new(UnreadableFile((2000, false).into())));
            file.set_length(length).unwrap();
            assert_eq!(file.get_length().unwrap(), length);
        }
    }
}
