//! Reads the batches that `write_payload_once` has stored outside both logs.

use crate::directory::parse_offset;
use borsh::BorshDeserialize;
use bytes::Bytes;
use rampart_storage::{Disk, checksum::compute_checksum};
use rampart_types::{Day, Event};
use std::{collections::BTreeMap, io, sync::Arc};

/// Stands where an ordinary frame has the tag of its first entry, which never has this value.
const SHARED_TAG: u8 = 0xfe;
const TAG_OFFSET: usize = 4;
/// Exceeds the events of every real frame.
const MAX_FRAME_EVENT_BYTES: u64 = 128 << 10;

/// The payload of an entry frame whose events are in the payload store.
#[derive(BorshDeserialize)]
struct SharedFrame {
    /// The checksum of the concatenated events.
    checksum: u32,
    _tag: u8,
    runs: Vec<EventRun>,
}

/// Events that are adjacent in the payload store, and have the same day and verdict.
#[derive(BorshDeserialize)]
struct EventRun {
    day: Day,
    verdict: u8,
    offset: u64,
    length: u32,
}

/// One byte sequence in the files `payload-OFFSET`.
pub(crate) struct PayloadStore {
    disk: Arc<dyn Disk>,
    /// The name and the length of each file, by its first offset.
    files: BTreeMap<u64, (String, u64)>,
}

impl PayloadStore {
    pub fn open(disk: Arc<dyn Disk>) -> io::Result<Self> {
        let files = disk.list_files()?.into_iter();
        let files = files.filter_map(|file| Some((parse_offset(&file.0, "payload-")?, file)));
        Ok(Self { files: files.collect(), disk })
    }

    /// Returns `length` bytes from `offset`, or fewer if a file is missing or short.
    pub fn read_bytes(&self, mut offset: u64, length: u64) -> io::Result<Vec<u8>> {
        let (end_offset, mut bytes) = (offset.saturating_add(length), Vec::new());
        while let Some((start, (name, file_length))) = self.files.range(..=offset).next_back()
            && let part_length @ 1.. = end_offset.min(start + file_length).saturating_sub(offset)
        {
            let file = self.disk.open_file_read_only(name)?;
            bytes.extend(file.read_at(offset - start, part_length as usize)?);
            offset += part_length;
        }
        Ok(bytes)
    }

    /// Returns the encoded entries of an entry frame's `payload`, or `None` if they are damaged.
    pub fn extract_entries(&self, payload: Bytes, entry_count: u32) -> io::Result<Option<Bytes>> {
        if payload.get(TAG_OFFSET) != Some(&SHARED_TAG) {
            let length = payload.len().checked_sub(size_of::<u16>() * entry_count as usize);
            return Ok(length.map(|length| payload.slice(..length)));
        }
        let entries = self.read_shared_entries(&payload)?;
        Ok(entries.and_then(|(entries, is_intact)| is_intact.then_some(entries)))
    }

    /// Returns the encoded entries to which `payload` refers, and whether their events are intact.
    pub fn read_shared_entries(&self, payload: &[u8]) -> io::Result<Option<(Bytes, bool)>> {
        let frame = borsh::from_slice::<SharedFrame>(payload).ok().filter(|frame| {
            frame.runs.iter().map(|run| u64::from(run.length)).sum::<u64>() <= MAX_FRAME_EVENT_BYTES
        });
        let Some(frame) = frame else { return Ok(None) };
        let mut events = Vec::new();
        for run in &frame.runs {
            events.extend(self.read_bytes(run.offset, run.length.into())?);
        }
        Ok(frame
            .build_entries(&events)
            .map(|it| (it, compute_checksum(&events, 0) == frame.checksum)))
    }
}

impl SharedFrame {
    fn build_entries(&self, mut events: &[u8]) -> Option<Bytes> {
        let mut entries = Vec::with_capacity(events.len() * 9 / 8);
        for run in &self.runs {
            let mut bytes = events.split_off(..run.length as usize)?;
            while !bytes.is_empty() {
                entries.extend(run.day.0.to_le_bytes());
                entries.push(run.verdict);
                entries.extend(bytes.split_off(..Event::get_encoded_length(bytes).ok()?)?);
            }
        }
        Some(entries.into())
    }
}
