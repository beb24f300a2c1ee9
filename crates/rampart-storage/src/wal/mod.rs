//! The write-ahead log of consensus.
//!
//! Each segment occupies one file of a pool. A pruned segment's file is overwritten in place, so
//! in the steady state `fdatasync` has no file system metadata to write. File names carry no
//! order: the newest intact group says which groups must exist.

mod group;
mod parity;
mod recovery;

use crate::{Disk, DiskFile, unreadable_pages::PAGE_BYTES};
use group::{GroupHeader, encode_group, encode_marker};
use rampart_core::ledger::StoreError;
use rampart_core::protocol::{WalContents, WalRecord, WalWrite};
use rampart_types::{Epoch, Round};
use std::sync::atomic::{AtomicBool, Ordering};
use std::{borrow::Cow, collections::VecDeque, io, sync::Arc};

const FILE_PREFIX: &str = "wal-";
/// The limit on pruned files that keep their disk blocks. Further ones are truncated.
const MAX_RECYCLED_FILE_COUNT: usize = 2;
/// The limit on a file's length, as a multiple of the longest retained segment. A start reads every
/// file, and the slack keeps a varying load from allocating blocks in every segment.
const MAX_FILE_LENGTH_FACTOR: u64 = 2;

/// The writer of the write-ahead log.
pub struct Wal {
    disk: Arc<dyn Disk>,
    salt: u64,
    /// Each group repeats it, so that no intact record outlives the record of its epoch.
    epoch: Option<Epoch>,
    next_sequence: u64,
    /// The retained segments, oldest first.
    segments: VecDeque<Segment>,
    /// The newest segment's file and write offset.
    active_file: Option<(Arc<dyn DiskFile>, u64)>,
    file_count: u32,
    recycled_files: Vec<u32>,
    empty_files: Vec<u32>,
    buffer: Vec<u8>,
    /// The leading records of the next group.
    appended_records: Vec<WalRecord>,
    failure: Option<StoreError>,
    /// The log sets it after an erasure, whose body any file may still hold (E5).
    pub(crate) erasure_flag: Arc<AtomicBool>,
    /// The file of a segment that starts before this group is truncated instead of recycled.
    first_clean_sequence: u64,
    /// Whether `erasure_flag` was ever set. A late batch can bring an erased body back, so no pruned
    /// bytes may then outlast the next use of their file, and no file may stay unused.
    has_erasures: bool,
}

struct Segment {
    file_index: u32,
    first_sequence: u64,
    group_count: u64,
    /// The end offset of the last group.
    length: u64,
    max_round: Round,
}

impl Segment {
    fn new(file_index: u32, first_sequence: u64) -> Self {
        Self { file_index, first_sequence, group_count: 0, length: 0, max_round: Round(0) }
    }

    fn add_group(&mut self, records: &[WalRecord]) {
        self.group_count += 1;
        self.max_round = records.iter().map(WalRecord::get_round).fold(self.max_round, Round::max);
    }
}

impl Wal {
    /// Adds `records` to the next group commit.
    pub fn append_records(&mut self, records: Vec<WalRecord>) {
        self.appended_records.extend(records);
    }

    /// Returns whether appended records are not durable yet.
    pub fn has_appended_records(&self) -> bool {
        !self.appended_records.is_empty()
    }

    /// Makes the appended records durable, if there are any.
    pub fn write_appended_records(&mut self) -> Result<(), StoreError> {
        if self.has_appended_records() { self.write(&WalWrite::default()) } else { Ok(()) }
    }

    /// Makes the appended records and `write` durable with one `fdatasync`. Segments are pruned
    /// oldest first. After a failure, every later call fails too.
    pub fn write(&mut self, write: &WalWrite) -> Result<(), StoreError> {
        let mut write = Cow::Borrowed(write);
        if self.has_appended_records() {
            write.to_mut().records.splice(..0, self.appended_records.drain(..));
        }
        if self.failure.is_none()
            && let Err(error) = self.write_and_prune(&write.records, write.prune_round, false)
        {
            self.failure = Some(StoreError::Io(error.to_string()));
        }
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// Atomically replaces all records with those of a server that enters `epoch`, and returns them.
    pub fn start_epoch(
        &mut self,
        epoch: Epoch,
        is_recovering: bool,
    ) -> Result<WalContents, StoreError> {
        let write = WalWrite::start_dag(epoch, is_recovering);
        self.write(&write)?;
        Ok(WalContents { records: write.records, is_incomplete: false })
    }

    /// Atomically replaces the contents of the log.
    pub fn replace_contents(mut self, contents: &WalContents) -> io::Result<()> {
        self.write_and_prune(&contents.records, Some(Round(u64::MAX)), contents.is_incomplete)
    }

    fn write_and_prune(
        &mut self,
        records: &[WalRecord],
        prune_round: Option<Round>,
        is_incomplete: bool,
    ) -> io::Result<()> {
        let Some(prune_round) = prune_round else {
            return self.write_group(records, is_incomplete);
        };
        let has_new_erasure = self.erasure_flag.swap(false, Ordering::SeqCst);
        self.has_erasures |= has_new_erasure;
        // The write that ends a DAG can be the last one.
        if has_new_erasure || prune_round == Round(u64::MAX) {
            self.first_clean_sequence = self.next_sequence;
            for file_index in std::mem::take(&mut self.recycled_files) {
                self.truncate_file(file_index)?;
            }
        }
        let is_prunable = |segment: &mut Segment| segment.max_round <= prune_round;
        let pruned_files: Vec<_> = std::iter::from_fn(|| self.segments.pop_front_if(is_prunable))
            .map(|segment| {
                (segment.file_index, segment.first_sequence >= self.first_clean_sequence)
            })
            .collect();
        let file_index = match self.recycled_files.pop().or_else(|| self.empty_files.pop()) {
            Some(file_index) => file_index,
            None => self.create_file()?,
        };
        self.start_segment(file_index, !pruned_files.is_empty())?;
        self.write_group(records, is_incomplete)?;
        let max_recycled_count = if self.has_erasures { 1 } else { MAX_RECYCLED_FILE_COUNT };
        for (file_index, is_clean) in pruned_files {
            if is_clean && self.recycled_files.len() < max_recycled_count {
                self.recycled_files.push(file_index);
            } else {
                self.truncate_file(file_index)?;
            }
        }
        if let Some(previous) = self.segments.iter().nth_back(1).filter(|_| self.has_erasures) {
            self.shrink_file(previous.file_index, previous.length + PAGE_BYTES as u64)?;
        }
        self.shrink_files()
    }

    fn truncate_file(&mut self, file_index: u32) -> io::Result<()> {
        self.disk.create_file(&format_file_name(file_index))?;
        self.empty_files.push(file_index);
        Ok(())
    }

    /// Truncates the files that a pruned burst has left long. That removes only pruned groups.
    fn shrink_files(&self) -> io::Result<()> {
        let segment_length = self.segments.iter().map(|segment| segment.length).max();
        let max_length = MAX_FILE_LENGTH_FACTOR * segment_length.unwrap_or(0);
        let used_files = self.segments.iter().map(|segment| &segment.file_index);
        used_files.chain(&self.recycled_files).try_for_each(|it| self.shrink_file(*it, max_length))
    }

    fn shrink_file(&self, file_index: u32, max_length: u64) -> io::Result<()> {
        let file = self.disk.open_file(&format_file_name(file_index))?;
        if file.get_length()? > max_length { file.set_length(max_length) } else { Ok(()) }
    }

    /// Also ensures that the next segment's file exists already. Earlier groups then count that
    /// file, so its loss is detected.
    fn start_segment(&mut self, file_index: u32, will_free_file: bool) -> io::Result<()> {
        if !will_free_file && self.recycled_files.is_empty() && self.empty_files.is_empty() {
            let spare_index = self.create_file()?;
            self.empty_files.push(spare_index);
        }
        self.active_file = Some((self.disk.open_file(&format_file_name(file_index))?, 0));
        self.segments.push_back(Segment::new(file_index, self.next_sequence));
        Ok(())
    }

    fn create_file(&mut self) -> io::Result<u32> {
        self.disk.create_file(&format_file_name(self.file_count))?;
        self.disk.sync_directory()?;
        self.file_count += 1;
        Ok(self.file_count - 1)
    }

    fn write_group(&mut self, records: &[WalRecord], is_incomplete: bool) -> io::Result<()> {
        let mut records = Cow::Borrowed(records);
        match WalRecord::find_epoch(&records) {
            Some(epoch) => self.epoch = Some(epoch),
            None => records.to_mut().extend(self.epoch.map(WalRecord::Epoch)),
        }
        let records = &*records;
        self.segments.back_mut().expect("opening starts a segment").add_group(records);
        let header = GroupHeader {
            salt: self.salt,
            sequence: self.next_sequence,
            first_retained_sequence: self.segments[0].first_sequence,
            retained_count: self.segments.iter().map(|segment| segment.group_count).sum(),
            file_count: self.file_count,
            is_incomplete,
            ..GroupHeader::default()
        };
        encode_group(header, records, &mut self.buffer)?;
        let (file, offset) = self.active_file.as_mut().expect("opening starts a segment");
        let range = *offset..*offset + self.buffer.len() as u64;
        if let Err(error) =
            file.write_uncached(range.start, &[&self.buffer]).and_then(|()| file.sync())
        {
            // The pages of a failed write can stay unreadable, which a start must take for a loss.
            let _ = file.set_length(range.start);
            return Err(error);
        }
        *offset = range.end;
        self.segments.back_mut().expect("opening starts a segment").length = range.end;
        self.next_sequence += 1;
        // The marker proves that the group was complete, so damage to it is not taken for a torn
        // write. It needs no `fdatasync`, and the next group overwrites it.
        encode_marker(self.salt, self.next_sequence, &mut self.buffer);
        file.write_at(range.end, &self.buffer)?;
        file.evict_cache(range)
    }
}

fn format_file_name(file_index: u32) -> String {
    format!("{FILE_PREFIX}{file_index}")
}
