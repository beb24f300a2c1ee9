//! Entry frames whose events are in the payload store.
//!
//! Readers get such a frame expanded to the payload of an ordinary one. The expanded payload does
//! not fit the frame's space in the log, so a repair writes it to a patch file.

use super::{
    Log,
    entry_search::{ENTRY_PREFIX_BYTES, SearchMode, find_records, match_event},
    frame::{Frame, FrameHeader, MAX_FRAME_BYTES, encode_entries},
};
use crate::checksum::{compute_checksum, read_sealed_file, write_sealed_file};
use crate::payload_store::PayloadStore;
use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use rampart_types::{Day, Entry, EntryContent, Event};
use std::{io, ops::Range};

/// Stands where an ordinary frame has the tag of its first entry, which never has this value.
const SHARED_TAG: u8 = 0xfe;
const TAG_OFFSET: usize = 4;

#[derive(BorshSerialize, BorshDeserialize)]
struct SharedFrame {
    /// The checksum of the concatenated events.
    checksum: u32,
    tag: u8,
    runs: Vec<EventRun>,
}

/// Events that are adjacent in the payload store, and have the same day and verdict.
#[derive(BorshSerialize, BorshDeserialize)]
struct EventRun {
    day: Day,
    verdict: u8,
    offset: u64,
    length: u32,
}

/// Returns the offset in `payloads` of each entry's event, where it has one.
pub(super) fn find_event_offsets(payloads: &PayloadStore, entries: &[Entry]) -> Vec<Option<u64>> {
    payloads.find_offsets(entries.iter().map(|entry| match &entry.content {
        EntryContent::Event { event, .. } => Some(&event.as_bytes()[..]),
        EntryContent::DayEnd(_) => None,
    }))
}

/// Appends the payload of a frame that holds a prefix of `entries`, and returns the prefix's
/// length. The frame is a shared one if the first entry has an offset. It ends before the first
/// entry that differs in this, or with the entry that reaches `target_bytes` when expanded.
pub(super) fn encode_frame_payload(
    entries: &[Entry],
    event_offsets: &[Option<u64>],
    target_bytes: u16,
    buffer: &mut Vec<u8>,
) -> usize {
    if event_offsets[0].is_none() {
        let offsets = event_offsets.iter().take(usize::from(target_bytes).max(1));
        let inline_count = offsets.take_while(|offset| offset.is_none()).count();
        return encode_entries(&entries[..inline_count], target_bytes, buffer);
    }
    let (start, mut runs, mut entry_count) = (buffer.len(), Vec::<EventRun>::new(), 0);
    for (entry, offset) in entries.iter().zip(event_offsets) {
        let (EntryContent::Event { event, verdict }, &Some(offset)) = (&entry.content, offset)
        else {
            break;
        };
        let (day, verdict, length) = (entry.day, *verdict as u8, event.as_bytes().len() as u32);
        match runs.last_mut() {
            Some(run) if (run.day, run.verdict, run.get_end_offset()) == (day, verdict, offset) => {
                run.length += length;
            }
            _ => runs.push(EventRun { day, verdict, offset, length }),
        }
        buffer.extend_from_slice(event.as_bytes());
        entry_count += 1;
        if buffer.len() - start + entry_count * ENTRY_PREFIX_BYTES >= usize::from(target_bytes) {
            break;
        }
    }
    let checksum = compute_checksum(&buffer[start..], 0);
    buffer.truncate(start);
    let frame = SharedFrame { checksum, tag: SHARED_TAG, runs };
    frame.serialize(buffer).expect("encoding into memory cannot fail");
    entry_count
}

impl EventRun {
    fn get_end_offset(&self) -> u64 {
        self.offset + u64::from(self.length)
    }

    /// Appends the entries of the events in `bytes`. Stops with `None` at a malformed event.
    fn append_entries(
        &self,
        mut bytes: &[u8],
        payload: &mut Vec<u8>,
        entry_offsets: &mut Vec<[u8; 2]>,
    ) -> Option<()> {
        while !bytes.is_empty() {
            let event = bytes.split_off(..Event::get_encoded_length(bytes).ok()?)?;
            entry_offsets.push((payload.len() as u16).to_le_bytes());
            payload.extend(self.day.0.to_le_bytes());
            payload.push(self.verdict);
            payload.extend_from_slice(event);
        }
        Some(())
    }
}

impl SharedFrame {
    /// Returns the payload of the equivalent ordinary frame, or `None` if an event is damaged.
    fn expand(&self, payloads: &PayloadStore) -> io::Result<Option<Bytes>> {
        let events = self.read_events(payloads)?;
        let events = events.filter(|events| compute_checksum(events, 0) == self.checksum);
        Ok(events.and_then(|events| self.build_payload(&events)))
    }

    fn read_events(&self, payloads: &PayloadStore) -> io::Result<Option<Vec<u8>>> {
        if !self.has_plausible_ranges() {
            return Ok(None);
        }
        let mut events = Vec::new();
        for runs in self.runs.chunk_by(|left, right| left.get_end_offset() == right.offset) {
            let range = runs[0].offset..runs[runs.len() - 1].get_end_offset();
            let Some(bytes) = payloads.read_cached_range(range)? else { return Ok(None) };
            events.extend_from_slice(&bytes);
        }
        Ok(Some(events))
    }

    /// Iterates over the runs, each with its part of the concatenated `events`.
    fn iter_runs<'a>(
        &'a self,
        mut events: &'a [u8],
    ) -> impl Iterator<Item = (&'a EventRun, &'a [u8])> {
        self.runs.iter().map_while(move |run| Some((run, events.split_off(..run.length as usize)?)))
    }

    fn build_payload(&self, events: &[u8]) -> Option<Bytes> {
        let (mut payload, mut entry_offsets) = (Vec::with_capacity(events.len() * 9 / 8), vec![]);
        for (run, bytes) in self.iter_runs(events) {
            run.append_entries(bytes, &mut payload, &mut entry_offsets)?;
        }
        payload.extend_from_slice(entry_offsets.as_flattened());
        Some(payload.into())
    }

    /// Returns the entries of the well-formed events. Filler stands for damaged and missing bytes.
    fn read_damaged_entries(&self, payloads: &PayloadStore, mode: SearchMode) -> io::Result<Bytes> {
        let mut payload = Vec::new();
        for run in self.runs.iter().filter(|_| self.has_plausible_ranges()) {
            let (bytes, mut end) = (payloads.read_prefix(run.offset..run.get_end_offset())?, 0);
            for range in find_records(&bytes, mode, match_event) {
                // No entry starts with the filler.
                payload.resize(payload.len() + range.start.saturating_sub(end), SHARED_TAG);
                end = range.end;
                run.append_entries(&bytes[range], &mut payload, &mut Vec::new());
                if payload.len() > 4 * MAX_FRAME_BYTES {
                    return Ok(payload.into());
                }
            }
            payload.resize(payload.len() + run.length as usize - end, SHARED_TAG);
        }
        Ok(payload.into())
    }

    /// A detached frame can be part of an event body.
    fn has_plausible_ranges(&self) -> bool {
        self.runs.iter().map(|run| u64::from(run.length)).sum::<u64>() <= MAX_FRAME_BYTES as u64
            && self.runs.iter().all(|run| run.offset < u64::MAX / 2)
    }
}

impl Log {
    /// Returns the frame that `header` describes, expanded, or `None` if it is corrupt.
    pub(super) fn read_expanded_frame(&self, header: FrameHeader) -> io::Result<Option<Frame>> {
        self.expand_frame(header, self.segments.read_frame(header)?)
    }

    /// Expands the stored `frame` of `header`, which is `None` if it is corrupt.
    pub(super) fn expand_frame(
        &self,
        header: FrameHeader,
        frame: Option<Frame>,
    ) -> io::Result<Option<Frame>> {
        let payload = match frame {
            Some(frame) if !is_shared(&frame) => Some(frame.payload),
            Some(frame) => match borsh::from_slice::<SharedFrame>(&frame.payload) {
                Ok(shared_frame) => shared_frame.expand(&self.payloads)?,
                Err(_) => None,
            },
            None => None,
        };
        let payload = match payload {
            None => self.read_patch(header)?,
            payload => payload,
        };
        Ok(payload.map(|payload| Frame { header, payload }))
    }

    /// If the stored `frame` is an intact shared one, sets the offset in the payload store of each
    /// of the consecutive `entries` that it holds.
    pub(super) fn copy_event_offsets(
        &self,
        frame: &Frame,
        entries: &[Entry],
        event_offsets: &mut [Option<u64>],
    ) -> io::Result<()> {
        if !is_shared(frame) {
            return Ok(());
        }
        let Ok(shared) = borsh::from_slice::<SharedFrame>(&frame.payload) else { return Ok(()) };
        let end_offsets =
            shared.runs.iter().map(|run| run.offset.saturating_add(run.length.into()));
        if !self.payloads.try_pin_bytes(end_offsets.max().unwrap_or(0)) {
            return Ok(());
        }
        let Some(payload) = shared.expand(&self.payloads)? else { return Ok(()) };
        let stored_entries =
            Frame { header: frame.header, payload }.decode_entries(&self.federation_id);
        let mut stored_events = (stored_entries.iter().flatten())
            .filter_map(|entry| Some((entry.position, entry.get_event()?.as_bytes())));
        for run in &shared.runs {
            let mut offset = run.offset;
            while offset < run.get_end_offset()
                && let Some((position, bytes)) = stored_events.next()
            {
                if let Ok(index) = entries.binary_search_by_key(&position, |entry| entry.position)
                    && entries[index].get_event().is_some_and(|event| event.as_bytes() == bytes)
                {
                    event_offsets[index] = Some(offset);
                }
                offset += bytes.len() as u64;
            }
        }
        Ok(())
    }

    /// Returns what is left of the entries of an intact shared `frame` whose events are damaged.
    pub(super) fn expand_damaged_events(
        &self,
        frame: &Frame,
        mode: SearchMode,
    ) -> io::Result<Bytes> {
        let Ok(shared) = borsh::from_slice::<SharedFrame>(&frame.payload) else {
            return Ok(Bytes::new());
        };
        shared.read_damaged_entries(&self.payloads, mode)
    }

    /// Durably replaces the frame of `header` by `payload`, that of an ordinary frame.
    pub(super) fn write_patch(&self, header: FrameHeader, payload: &[u8]) -> io::Result<()> {
        write_sealed_file(&*self.disk, &format_patch_name(header), &(header, payload))?;
        // A replay finds the next frame through this header.
        let (file, file_offset) = self.segments.locate(header.offset)?;
        file.write_at(file_offset, &header.encode())?;
        file.sync()
    }

    fn read_patch(&self, header: FrameHeader) -> io::Result<Option<Bytes>> {
        let patch: Option<(FrameHeader, Vec<u8>)> =
            read_sealed_file(&*self.disk, &format_patch_name(header))?;
        // After a truncation, another frame can have the same offset.
        Ok(patch.filter(|patch| patch.0 == header).map(|(_, payload)| payload.into()))
    }
}

/// Returns the ranges of the payload store to which the stored `frame` refers, or `None` if it is a
/// malformed shared frame.
pub(super) fn list_payload_ranges(frame: &Frame) -> Option<Vec<Range<u64>>> {
    if !is_shared(frame) {
        return Some(Vec::new());
    }
    let shared = borsh::from_slice::<SharedFrame>(&frame.payload).ok()?;
    let ranges = shared.runs.iter().map(|run| run.offset..run.get_end_offset());
    shared.has_plausible_ranges().then(|| ranges.collect())
}

fn is_shared(frame: &Frame) -> bool {
    !frame.header.is_state() && frame.payload.get(TAG_OFFSET) == Some(&SHARED_TAG)
}

fn format_patch_name(header: FrameHeader) -> String {
    format!("patch-{:020}", header.offset)
}
