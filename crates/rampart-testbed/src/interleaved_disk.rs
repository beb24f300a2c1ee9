//! A reader's view of a directory that another process modifies between the reader's operations.

use crate::memory_disk::MemoryDisk;
use rampart_storage::{Disk, DiskFile};
use std::sync::{Arc, Mutex};
use std::{collections::BTreeMap, io, ops::Range};

type Writer = Box<dyn FnMut(u64) + Send>;

/// Calls a writer with the index of each read, before that read. It panics on a modification.
#[derive(Clone)]
pub struct InterleavedDisk {
    disk: MemoryDisk,
    /// The number of operations so far, and the writer.
    state: Arc<Mutex<(u64, Writer)>>,
}

struct InterleavedFile {
    file: Arc<dyn DiskFile>,
    disk: InterleavedDisk,
}

impl InterleavedDisk {
    pub fn new(disk: MemoryDisk, writer: impl FnMut(u64) + Send + 'static) -> Self {
        Self { disk, state: Arc::new(Mutex::new((0, Box::new(writer)))) }
    }

    pub fn get_operation_count(&self) -> u64 {
        self.state.lock().unwrap().0
    }

    fn run_writer(&self) {
        let (operation_count, writer) = &mut *self.state.lock().unwrap();
        writer(*operation_count);
        *operation_count += 1;
    }
}

impl Disk for InterleavedDisk {
    fn open_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.run_writer();
        Ok(Arc::new(InterleavedFile { file: self.disk.open_file(name)?, disk: self.clone() }))
    }

    fn create_file(&self, name: &str) -> io::Result<Arc<dyn DiskFile>> {
        panic!("the reader created {name}")
    }

    fn rename_file(&self, old_name: &str, _: &str) -> io::Result<()> {
        panic!("the reader renamed {old_name}")
    }

    fn remove_file(&self, name: &str) -> io::Result<()> {
        panic!("the reader removed {name}")
    }

    fn list_files(&self) -> io::Result<BTreeMap<String, u64>> {
        self.run_writer();
        self.disk.list_files()
    }

    fn sync_directory(&self) -> io::Result<()> {
        Ok(())
    }
}

impl DiskFile for InterleavedFile {
    fn get_length(&self) -> io::Result<u64> {
        self.disk.run_writer();
        self.file.get_length()
    }

    fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        self.disk.run_writer();
        self.file.read_at(offset, length)
    }

    fn write_at(&self, offset: u64, _: &[u8]) -> io::Result<()> {
        panic!("the reader wrote at offset {offset}")
    }

    fn set_length(&self, length: u64) -> io::Result<()> {
        panic!("the reader set the length {length}")
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn evict_cache(&self, _: Range<u64>) -> io::Result<()> {
        Ok(())
    }
}
