//! An [`ObjectStore`] that keeps each object in one file of a directory.

use crate::disk::remove_file_if_present;
use crate::{Disk, DiskFile};
use parking_lot::Mutex;
use rampart_core::ledger::{ObjectStore, ObjectWriter};
use std::{io, ops::Range, sync::Arc};

/// A writer syncs after this many bytes, so that no large fsync delays those of the logs.
const MAX_UNSYNCED_BYTES: u64 = 4 << 20;
const TEMPORARY_SUFFIX: &str = ".tmp";
const LOCK_FILE_NAME: &str = "shards.lock";

/// Keeps its objects out of the page cache, so each read comes from the device.
pub struct DirectoryStore(pub Arc<dyn Disk>);

struct FileWriter {
    disk: Arc<dyn Disk>,
    file: Arc<dyn DiskFile>,
    name: String,
    temporary_name: String,
    length: u64,
    synced_length: u64,
    is_committed: bool,
}

/// Returns whether `name` has the form `OBJECT.INDEX.tmp` of [`create_temporary_file`].
fn is_temporary_name(name: &str) -> bool {
    let parts = name.strip_suffix(TEMPORARY_SUFFIX).and_then(|it| it.rsplit_once('.'));
    parts.is_some_and(|(_, writer_index)| writer_index.parse::<u64>().is_ok())
}

/// Removes the unfinished objects of earlier processes whose names start with one of `prefixes`.
pub fn remove_temporary_objects(disk: &dyn Disk, prefixes: &[&str]) -> io::Result<()> {
    let is_selected = |name: &str| {
        is_temporary_name(name) && prefixes.iter().any(|prefix| name.starts_with(prefix))
    };
    disk.list_names(&is_selected)?.iter().try_for_each(|it| remove_file_if_present(disk, it))
}

/// Creates a file that no other writer of `name` uses, and returns it with its name. A start removes
/// the file of a running import, and must not reuse that name, which the import would then commit.
fn create_temporary_file(disk: &dyn Disk, name: &str) -> io::Result<(Arc<dyn DiskFile>, String)> {
    static CREATION_LOCK: Mutex<()> = Mutex::new(());
    let (_guard, mut writer_index) = (CREATION_LOCK.lock(), disk.get_first_temporary_index());
    loop {
        let name = format!("{name}.{writer_index}{TEMPORARY_SUFFIX}");
        match disk.open_file_read_only(&name) {
            Ok(_) => writer_index += 1,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Ok((disk.create_file(&name)?, name));
            }
            Err(error) => return Err(error),
        }
    }
}

impl ObjectStore for DirectoryStore {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        let file = match self.0.open_file_read_only(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            result => result?,
        };
        let length = file.get_length()?;
        let bytes = file.read_at(
            offsets.start,
            offsets.end.min(length).saturating_sub(offsets.start) as usize,
        )?;
        file.evict_cache(0..length)?;
        Ok(Some(bytes))
    }

    fn create_object(&self, name: &str) -> io::Result<Box<dyn ObjectWriter>> {
        let (file, temporary_name) = create_temporary_file(&*self.0, name)?;
        let (disk, name) = (self.0.clone(), name.to_owned());
        Ok(Box::new(FileWriter {
            disk,
            file,
            name,
            temporary_name,
            length: 0,
            synced_length: 0,
            is_committed: false,
        }))
    }

    fn remove_object(&self, name: &str) -> io::Result<()> {
        match self.0.remove_file(name) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            result => result.and_then(|()| self.0.sync_directory()),
        }
    }

    fn measure_space(&self) -> io::Result<Option<(u64, u64)>> {
        self.0.measure_space()
    }

    fn run_locked(&self, operation: Box<dyn FnOnce() -> io::Result<()> + '_>) -> io::Result<()> {
        self.0.run_locked(LOCK_FILE_NAME, operation)
    }

    fn list_objects(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.0.list_names(&|name| name.starts_with(prefix) && !is_temporary_name(name))
    }
}

impl FileWriter {
    fn sync_file(&mut self) -> io::Result<()> {
        self.file.sync()?;
        self.synced_length = self.length;
        self.file.evict_cache(0..self.length)
    }
}

impl ObjectWriter for FileWriter {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        self.file.write_at(self.length, bytes)?;
        self.length += bytes.len() as u64;
        if self.length >= self.synced_length + MAX_UNSYNCED_BYTES {
            self.sync_file()
        } else {
            Ok(())
        }
    }

    fn commit_object(mut self: Box<Self>) -> io::Result<()> {
        self.sync_file()?;
        self.disk.rename_file(&self.temporary_name, &self.name)?;
        self.is_committed = true;
        self.disk.sync_directory()
    }
}

impl Drop for FileWriter {
    fn drop(&mut self) {
        // This frees the space after a full disk. If it fails, the next start removes the file.
        if !self.is_committed {
            _ = self.disk.remove_file(&self.temporary_name);
        }
    }
}
