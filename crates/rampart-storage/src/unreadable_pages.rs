//! Makes an unreadable page look like a corrupt one, so that the same code repairs both.

use crate::disk::NameFilter;
use crate::last_page::LastPage;
use crate::read_retries::{ReadRetries, RetryScope};
use crate::{Disk, DiskFile};
use std::sync::{Arc, Once};
use std::{collections::BTreeMap, io, ops::Range};

/// The unit in which the page cache reads a file, and in which a write needs no read.
pub(crate) const PAGE_BYTES: usize = 4096;

/// The result of [`DiskFile::read_at`], with zeros for unreadable pages.
pub(crate) struct ZeroFilledRead {
    offset: u64,
    pub bytes: Vec<u8>,
    pub unreadable_offsets: Vec<u64>,
}

impl ZeroFilledRead {
    pub fn new(file: &dyn DiskFile, offset: u64, length: usize) -> io::Result<Self> {
        if let Some(bytes) = read_if_readable(file, offset, length)? {
            return Ok(Self { offset, bytes, unreadable_offsets: Vec::new() });
        }
        let end_offset = file.get_length()?.clamp(offset, offset.saturating_add(length as u64));
        let page_offsets = (get_page_offset(offset)..end_offset).step_by(PAGE_BYTES);
        let bytes = vec![0; (end_offset - offset) as usize];
        let mut read = Self { offset, bytes, unreadable_offsets: page_offsets.collect() };
        read.reread_pages(file)?;
        Ok(read)
    }

    /// Reads each unreadable page once more, and keeps those that succeed.
    pub fn reread_pages(&mut self, file: &dyn DiskFile) -> io::Result<()> {
        let end_offset = self.offset + self.bytes.len() as u64;
        for page_offset in std::mem::take(&mut self.unreadable_offsets) {
            let start = page_offset.max(self.offset);
            let length = end_offset.min(page_offset + PAGE_BYTES as u64) - start;
            match read_if_readable(file, start, length as usize)? {
                Some(part) => self.bytes[(start - self.offset) as usize..][..part.len()]
                    .copy_from_slice(&part),
                None => self.unreadable_offsets.push(page_offset),
            }
        }
        Ok(())
    }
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
pub struct ZeroFillDisk {
    disk: Arc<dyn Disk>,
    retries: Arc<ReadRetries>,
}

struct ZeroFillFile {
    file: Arc<dyn DiskFile>,
    name: String,
    retries: Arc<ReadRetries>,
    warning: Once,
    /// `None` unless the file is that of a segment's records.
    last_page: Option<LastPage>,
}

impl ZeroFillDisk {
    /// Wraps `disk`.
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { retries: Arc::new(ReadRetries::new(disk.clone())), disk }
    }

    /// Makes the calling thread repeat failed reads until the result is dropped. Scopes do not nest.
    pub fn enter_retry_scope(&self) -> RetryScope<'_> {
        self.retries.enter_scope()
    }

    fn wrap_file(&self, name: &str, file: Arc<dyn DiskFile>) -> Arc<dyn DiskFile> {
        let (name, retries) = (name.to_owned(), self.retries.clone());
        let last_page = crate::segment::is_record_file(&name).then(LastPage::default);
        Arc::new(ZeroFillFile { file, name, retries, warning: Once::new(), last_page })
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

    fn list_selected_files(&self, is_selected: NameFilter) -> io::Result<BTreeMap<String, u64>> {
        self.disk.list_selected_files(is_selected)
    }

    fn list_names(&self, is_selected: NameFilter) -> io::Result<Vec<String>> {
        self.disk.list_names(is_selected)
    }

    fn measure_files(&self) -> io::Result<crate::FileSizes> {
        self.disk.measure_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync_directory()
    }

    fn measure_space(&self) -> io::Result<Option<(u64, u64)>> {
        self.disk.measure_space()
    }

    fn run_locked(
        &self,
        name: &str,
        operation: Box<dyn FnOnce() -> io::Result<()> + '_>,
    ) -> io::Result<()> {
        self.disk.run_locked(name, operation)
    }

    fn get_first_temporary_index(&self) -> u64 {
        self.disk.get_first_temporary_index()
    }
}

impl ZeroFillFile {
    /// Overwrites the page at `page_offset` if it is permanently unreadable: with zeros, as far as its
    /// bytes are unknown.
    fn clear_unreadable_page(&self, page_offset: u64) -> io::Result<()> {
        if !self.retries.confirm_bad_page(&*self.file, &self.name, page_offset)? {
            return Ok(());
        }
        let file_length = self.file.get_length()?;
        let page = self.last_page.as_ref().map_or([0; PAGE_BYTES], |it| it.build_page(page_offset));
        self.file.write_at(page_offset, &page)?;
        if file_length < page_offset + PAGE_BYTES as u64 {
            self.file.set_length(file_length)?;
        }
        Ok(())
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
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                let mut has_read_error = false;
                for offset in [offset, last_offset].map(get_page_offset) {
                    if read_if_readable(&*self.file, offset, PAGE_BYTES)?.is_none() {
                        self.clear_unreadable_page(offset)?;
                        has_read_error = true;
                    }
                }
                if has_read_error { write() } else { Err(error) }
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
        let ZeroFilledRead { bytes, unreadable_offsets, .. } =
            self.retries.read_file(&*self.file, &self.name, offset, length)?;
        if let Some(offset) = unreadable_offsets.first() {
            let file = &self.name;
            self.warning.call_once(|| tracing::warn!(file, offset, "a page is unreadable"));
        } else if let Some(page) = &self.last_page {
            page.record_bytes(offset, &bytes);
        }
        Ok(bytes)
    }

    fn prefetch_range(&self, range: Range<u64>) {
        self.file.prefetch_range(range)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.retry_write(offset, bytes.len(), || self.file.write_at(offset, bytes))?;
        self.last_page.iter().for_each(|page| page.record_bytes(offset, bytes));
        Ok(())
    }

    fn write_uncached(&self, offset: u64, parts: &[&[u8]]) -> io::Result<()> {
        let length = parts.iter().map(|part| part.len()).sum();
        self.retry_write(offset, length, || self.file.write_uncached(offset, parts))
    }

    /// A file system zeroes the rest of the page in which the shorter of the two lengths ends.
    fn set_length(&self, length: u64) -> io::Result<()> {
        self.retry_write(length.min(self.file.get_length()?), 1, || self.file.set_length(length))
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
    use crate::checksum::{compute_checksum, compute_file_seed};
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
        let directory = tempfile::tempdir().unwrap();
        let format_checksum = compute_checksum(&[], compute_file_seed("format"));
        std::fs::write(directory.path().join("format"), format_checksum.to_le_bytes()).unwrap();
        let disk = ZeroFillDisk::new(Arc::new(FileDisk::open(directory.path()).unwrap()));
        let check_resize = |length| {
            let file = disk.wrap_file("file", Arc::new(UnreadableFile((2000, false).into())));
            file.set_length(length).unwrap();
            assert_eq!(file.get_length().unwrap(), length);
        };
        // Each resize waits for all retries.
        std::thread::scope(|scope| {
            for length in [100, 3000, 9000] {
                scope.spawn(move || check_resize(length));
            }
        });
    }
}
