//! Keeps the shards that come from another store, or from an import, out of the reserve of `data/`.

use rampart_core::ledger::{ObjectStore, ObjectWriter, compute_reserve};
use rampart_storage::{DirectoryStore, Disk};
use std::{io, ops::Range, sync::Arc};

/// A [`DirectoryStore`] whose writers fail with [`io::ErrorKind::StorageFull`] before the reserve.
pub(super) struct ReservingStore(pub DirectoryStore);

struct ReservingWriter {
    disk: Arc<dyn Disk>,
    writer: Box<dyn ObjectWriter>,
}

/// The server refuses events below one reserve and prunes below two, so the limit is between them.
fn check_free_space(disk: &dyn Disk, byte_count: usize) -> io::Result<()> {
    let Some((free_bytes, total_bytes)) = disk.measure_space()? else { return Ok(()) };
    let min_free_bytes = compute_reserve(total_bytes) * 3 / 2;
    if free_bytes < min_free_bytes + byte_count as u64 {
        let message = format!(
            "data/ has no room for another shard: {free_bytes} B are free, and {min_free_bytes} B are reserved"
        );
        return Err(io::Error::new(io::ErrorKind::StorageFull, message));
    }
    Ok(())
}

impl ObjectStore for ReservingStore {
    fn read_object(&self, name: &str, offsets: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        self.0.read_object(name, offsets)
    }

    fn create_object(&self, name: &str) -> io::Result<Box<dyn ObjectWriter>> {
        let disk = self.0.0.clone();
        check_free_space(&*disk, 0)?;
        Ok(Box::new(ReservingWriter { disk, writer: self.0.create_object(name)? }))
    }

    fn remove_object(&self, name: &str) -> io::Result<()> {
        self.0.remove_object(name)
    }

    fn list_objects(&self, prefix: &str) -> io::Result<Vec<String>> {
        self.0.list_objects(prefix)
    }
}

impl ObjectWriter for ReservingWriter {
    fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        check_free_space(&*self.disk, bytes.len())?;
        self.writer.append_bytes(bytes)
    }

    fn commit_object(self: Box<Self>) -> io::Result<()> {
        self.writer.commit_object()
    }
}
