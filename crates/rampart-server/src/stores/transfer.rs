//! Streams over the objects of a store.

use rampart_core::ledger::{ObjectStore, ObjectWriter};
use std::io::{self, BufRead, Read, Write};
use std::sync::Arc;

/// The size of one read, which is one paid request.
const READ_BYTES: u64 = 16 << 20;

/// Reads an object from its start. A missing one is [`io::ErrorKind::NotFound`].
pub(super) struct ObjectReader {
    store: Arc<dyn ObjectStore>,
    name: String,
    /// `None` after the last read.
    next_offset: Option<u64>,
    buffer: io::Cursor<Vec<u8>>,
}

/// Appends to an object, which it reads back after the commit.
pub(super) struct ObjectSink {
    writer: Box<dyn ObjectWriter>,
    hasher: blake3::Hasher,
    reader: ObjectReader,
}

impl ObjectReader {
    pub fn new(store: Arc<dyn ObjectStore>, name: &str) -> Self {
        Self { store, name: name.to_owned(), next_offset: Some(0), buffer: Default::default() }
    }
}

impl BufRead for ObjectReader {
    fn fill_buf(&mut self) -> io::Result<&[u8]> {
        if self.buffer.fill_buf()?.is_empty()
            && let Some(offset) = self.next_offset
        {
            let bytes = self.store.read_object(&self.name, offset..offset + READ_BYTES)?;
            let bytes = bytes.ok_or_else(|| {
                io::Error::new(io::ErrorKind::NotFound, format!("{} is missing", self.name))
            })?;
            self.next_offset = (bytes.len() as u64 == READ_BYTES).then_some(offset + READ_BYTES);
            self.buffer = io::Cursor::new(bytes);
        }
        self.buffer.fill_buf()
    }

    fn consume(&mut self, byte_count: usize) {
        self.buffer.consume(byte_count)
    }
}

impl Read for ObjectReader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.fill_buf()?;
        self.buffer.read(buffer)
    }
}

impl ObjectSink {
    pub fn create(store: &Arc<dyn ObjectStore>, name: &str) -> io::Result<Self> {
        let (writer, reader) = (store.create_object(name)?, ObjectReader::new(store.clone(), name));
        Ok(Self { writer, hasher: blake3::Hasher::new(), reader })
    }

    /// Durably stores the object, and fails unless the store then returns the same bytes.
    pub fn commit_object(mut self) -> io::Result<()> {
        self.writer.commit_object()?;
        let mut stored_hasher = blake3::Hasher::new();
        copy_parts(&mut self.reader, &mut stored_hasher)?;
        if stored_hasher.finalize() != self.hasher.finalize() {
            let name = self.reader.name;
            return Err(io::Error::other(format!("{name} differs when it is read back")));
        }
        Ok(())
    }
}

impl Write for ObjectSink {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.hasher.update(bytes);
        self.writer.append_bytes(bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// Unlike [`io::copy`], it makes one write for each read.
fn copy_parts(mut source: impl BufRead, target: &mut impl Write) -> io::Result<()> {
    while let bytes @ [_, ..] = source.fill_buf()? {
        target.write_all(bytes)?;
        let length = bytes.len();
        source.consume(length);
    }
    Ok(())
}

/// Durably stores `source` as `name`, and fails unless `target` then returns the same bytes.
pub(super) fn copy_object(
    source: impl BufRead,
    target: &Arc<dyn ObjectStore>,
    name: &str,
) -> io::Result<()> {
    let mut sink = ObjectSink::create(target, name)?;
    copy_parts(source, &mut sink)?;
    sink.commit_object()
}
