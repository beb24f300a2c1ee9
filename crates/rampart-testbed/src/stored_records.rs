//! Locates and damages the records of a stored log, as `docs/storage.md` describes them.

use crate::forged_frames::{RECORD_HEADER_BYTES, SEGMENT_HEADER_BYTES, STATE_RECORD_TYPE};
use crate::memory_disk::MemoryDisk;
use bytes::Buf;
use rampart_storage::Disk;
use rampart_types::Position;
use std::ops::Range;

/// The location of a record in a segment file.
pub struct StoredRecord {
    pub name: String,
    pub offsets: Range<u64>,
    pub is_state: bool,
    /// The log size of a state.
    pub position: Position,
}

impl StoredRecord {
    /// Overwrites the record with zeros.
    pub fn erase_bytes(&self, disk: &MemoryDisk) {
        let zeros = vec![0; (self.offsets.end - self.offsets.start) as usize];
        let result =
            disk.open_file(&self.name).and_then(|it| it.write_at(self.offsets.start, &zeros));
        result.expect("the disk has no injected fault");
    }
}

/// Returns the records of a log whose record headers are intact, in file order.
pub fn list_records(disk: &MemoryDisk) -> Vec<StoredRecord> {
    let mut records = Vec::new();
    for (name, length) in disk.list_files().expect("a memory disk lists its files") {
        let first_position = name.strip_prefix("entries-").and_then(|it| it.parse::<u64>().ok());
        let Some(first_position) = first_position else { continue };
        let bytes = disk.open_file(&name).and_then(|file| file.read_at(0, length as usize));
        let (bytes, mut offset) =
            (bytes.expect("the file is readable"), SEGMENT_HEADER_BYTES as u64);
        while offset < length {
            let mut header = &bytes[offset as usize..];
            let is_state = header.get_u8() == STATE_RECORD_TYPE;
            let position = Position(first_position - 1 + u64::from(header.get_u32_le()));
            let offsets = offset..offset + RECORD_HEADER_BYTES as u64 + header.get_uint_le(3);
            offset = offsets.end;
            records.push(StoredRecord { name: name.clone(), offsets, is_state, position });
        }
    }
    records
}
