//! One byte sequence, stored in files that are named by their first offset.

use crate::{Disk, DiskFile};
use parking_lot::Mutex;
use std::{collections::BTreeMap, io, ops::Range, sync::Arc};

/// The limit on open segment files. An open file keeps the kernel's readahead state.
const MAX_OPEN_FILE_COUNT: usize = 8;

pub(crate) struct Segments {
    disk: Arc<dyn Disk>,
    file_prefix: &'static str,
    /// The offsets before the newest segment that no file held at the start.
    gaps: Vec<Range<u64>>,
    state: Mutex<SegmentsState>,
}

struct SegmentsState {
    /// The first offset of each segment, ascending.
    start_offsets: Vec<u64>,
    /// By first offset, and by whether the handle is writable.
    open_files: BTreeMap<(u64, bool), Arc<dyn DiskFile>>,
}

impl Segments {
    /// Returns the segments among `files`, and the end offset of the newest one.
    pub fn new(
        disk: Arc<dyn Disk>,
        file_prefix: &'static str,
        files: &BTreeMap<String, u64>,
    ) -> (Self, u64) {
        let mut start_offsets = Vec::new();
        let (mut gaps, mut end_offset) = (Vec::new(), 0);
        for (name, length) in files {
            let Some(start_offset) = parse_file_name(file_prefix, name) else { continue };
            if start_offset > end_offset {
                gaps.push(end_offset..start_offset);
            }
            end_offset = start_offset + length;
            start_offsets.push(start_offset);
        }
        let state = Mutex::new(SegmentsState { start_offsets, open_files: BTreeMap::new() });
        (Self { disk, file_prefix, gaps, state }, end_offset)
    }

    /// Returns the first offset that was missing before the newest segment at the start.
    pub fn get_first_gap(&self) -> Option<u64> {
        self.gaps.first().map(|gap| gap.start)
    }

    /// Creates a sparse file for each gap, so that the next start finds none.
    pub fn fill_gaps(&self) -> io::Result<()> {
        self.gaps.iter().try_for_each(|gap| {
            let file = self.disk.create_file(&format_file_name(self.file_prefix, gap.start))?;
            file.set_length(gap.end - gap.start)
        })
    }

    /// Returns the first offset of the newest segment.
    pub fn get_last_start(&self) -> Option<u64> {
        self.state.lock().start_offsets.last().copied()
    }

    /// Returns the first offsets of the segments that start after `offset`.
    pub fn list_starts_after(&self, offset: u64) -> Vec<u64> {
        self.state.lock().start_offsets.iter().copied().filter(|start| *start > offset).collect()
    }

    /// Creates a durable, empty segment at the end of the log.
    pub fn create_segment(&self, start_offset: u64) -> io::Result<()> {
        self.disk.create_file(&format_file_name(self.file_prefix, start_offset))?;
        self.disk.sync_directory()?;
        self.state.lock().start_offsets.push(start_offset);
        Ok(())
    }

    /// Returns the file that holds `offset`, and the corresponding offset in that file.
    pub fn locate(&self, offset: u64) -> io::Result<(Arc<dyn DiskFile>, u64)> {
        self.open_segment(offset, true)
    }

    fn open_segment(&self, offset: u64, is_written: bool) -> io::Result<(Arc<dyn DiskFile>, u64)> {
        let state = self.state.lock();
        let segment_count = state.start_offsets.partition_point(|start| *start <= offset);
        let start_offset = state.start_offsets[..segment_count].last().copied().unwrap_or(0);
        if let Some(file) = state.open_files.get(&(start_offset, is_written)) {
            return Ok((file.clone(), offset - start_offset));
        }
        drop(state);
        let name = format_file_name(self.file_prefix, start_offset);
        let file = match is_written {
            true => self.disk.open_file(&name)?,
            false => self.disk.open_file_read_only(&name)?,
        };
        let open_files = &mut self.state.lock().open_files;
        if open_files.len() >= MAX_OPEN_FILE_COUNT {
            open_files.pop_first();
        }
        open_files.insert((start_offset, is_written), file.clone());
        Ok((file, offset - start_offset))
    }

    /// Reads up to `length` bytes, stopping at the end of the segment.
    pub fn read_at(&self, offset: u64, length: usize) -> io::Result<Vec<u8>> {
        let (file, file_offset) = self.open_segment(offset, false)?;
        file.read_at(file_offset, length)
    }
}

fn format_file_name(file_prefix: &str, start_offset: u64) -> String {
    format!("{file_prefix}{start_offset:020}")
}

fn parse_file_name(file_prefix: &str, name: &str) -> Option<u64> {
    let start_offset = name.strip_prefix(file_prefix)?.parse().ok()?;
    (format_file_name(file_prefix, start_offset) == name).then_some(start_offset)
}
