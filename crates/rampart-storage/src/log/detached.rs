//! Keeps the blocks behind a damaged one until the log reaches them again.
//!
//! The Merkle tree cannot grow past a damaged block, and a copy from a peer need not have the same
//! length. The first append after the start therefore moves the rest of the log to detached files.

use super::extents::{Extent, find_max_position, iter_extents};
use super::{Log, LogTip, frame::FrameHeader, frame_scanner::FrameScanner};
use crate::{Disk, DiskFile};
use rampart_core::ledger::CertifiedBlock;
use rampart_types::{CertifiedState, Entry, Position};
use std::{collections::BTreeMap, io};

const FILE_PREFIX: &str = "detached-";
const TEMPORARY_FILE_NAME: &str = "detached.tmp";
const COPY_BYTES: usize = 1 << 20;

pub(super) struct DetachedFiles(Vec<DetachedFile>);

/// A former segment, or its part from the last state of the log on.
struct DetachedFile {
    /// The log offset that the first byte had.
    start_offset: u64,
    /// Distinguishes files with the same `start_offset`.
    number: u64,
    /// The log has all whole blocks before this offset, which may be inside an event body.
    next_offset: u64,
    /// A proven frame boundary before which the log has all entries.
    proven_offset: u64,
    /// The log size from which `proven_offset` can advance.
    next_proven_size: Position,
    /// The file has nothing to offer until the log has this size.
    required_size: Position,
    /// The log's size when it was first seen beyond `start_offset`.
    max_preceding_size: Option<Position>,
}

impl DetachedFiles {
    /// Returns the detached files among `files`.
    pub fn new(files: &BTreeMap<String, u64>) -> Self {
        Self(files.keys().filter_map(|name| DetachedFile::parse_name(name)).collect())
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Durably shortens the log to `tip`. Only a tail without a state or an entry is deleted.
    pub fn detach_tail(&mut self, log: &Log, tip: &LogTip) -> io::Result<()> {
        let (end_offset, log_size) = (tip.end_offset, tip.get_log_size());
        let _retry_scope = log.disk.enter_retry_scope();
        while let Some(start) = log.segments.get_last_start().filter(|start| *start > end_offset) {
            log.segments.rename_last(&self.add_file(start))?;
        }
        if log.segments.get_last_start().is_none() {
            return log.segments.create_segment(0);
        }
        let follows_marker = log.has_marked_head(tip);
        let scanner = FrameScanner { follows_marker, ..log.create_tail_scanner(end_offset)? };
        let file_length = end_offset - scanner.start_offset;
        if scanner.contains_header(end_offset, FrameHeader::is_state)?
            || find_max_position(&scanner, end_offset, log_size, true)? > log_size
        {
            // The last state gives the file its first position and its format version.
            let head_length = tip.head.as_ref().map_or(0, |_| end_offset - tip.head_offset);
            let file = log.disk.create_file(TEMPORARY_FILE_NAME)?;
            file.write_at(0, &log.segments.read_at(tip.head_offset, head_length as usize)?)?;
            copy_tail(&*scanner.file, file_length, &*file, head_length)?;
            log.disk.rename_file(TEMPORARY_FILE_NAME, &self.add_file(end_offset - head_length))?;
            log.disk.sync_directory()?;
        }
        scanner.file.set_length(file_length)?;
        scanner.file.sync()
    }

    /// Returns a block that extends `tip` to its certified root. If `is_tip_durable`, deletes
    /// the files whose contents the log has.
    pub fn read_block(
        &mut self,
        log: &Log,
        tip: &LogTip,
        is_tip_durable: bool,
    ) -> io::Result<Option<CertifiedBlock>> {
        let _retry_scope = log.disk.enter_retry_scope();
        let is_reached = |file: &DetachedFile| file.required_size <= tip.get_log_size();
        for file in self.0.iter_mut().filter(|file| is_reached(file)) {
            if let Some(block) = file.read_block(log, tip)? {
                return Ok(Some(block));
            }
        }
        for file in self.0.extract_if(.., |file| is_tip_durable && is_reached(file)) {
            log.disk.remove_file(&file.format_name())?;
        }
        Ok(None)
    }

    /// Iterates over the files, each with the offset of its first frame that the log may lack.
    pub fn iter_scanners(
        &self,
        log: &Log,
    ) -> impl Iterator<Item = io::Result<(FrameScanner, u64)>> {
        self.0.iter().map(|file| Ok((file.open_scanner(log)?, file.proven_offset)))
    }

    /// Forgets all files, and returns their names.
    pub fn take_names(&mut self) -> Vec<String> {
        self.0.drain(..).map(|file| file.format_name()).collect()
    }

    /// Sets the offset in the payload store of each event of `entries` to which a detached frame
    /// refers, so that the log does not store it a second time.
    pub fn find_event_offsets(
        &self,
        log: &Log,
        entries: &[Entry],
        event_offsets: &mut [Option<u64>],
    ) -> io::Result<()> {
        let Some(last_entry) = entries.last().filter(|_| log.payloads.get_length() > 0) else {
            return Ok(());
        };
        for file in self.0.iter().filter(|file| file.required_size <= last_entry.position) {
            let (scanner, mut offset) = (file.open_scanner(log)?, file.next_offset);
            while let Some(header) = scanner.find_header(offset)?
                && *header.get_positions().start() <= last_entry.position
            {
                offset = header.get_end_offset();
                if header.last_position >= entries[0].position
                    && let Some(frame) = scanner.read_frame(header)?
                {
                    log.copy_event_offsets(&frame, entries, event_offsets)?;
                }
            }
        }
        Ok(())
    }

    /// Registers a new file, and returns its name.
    fn add_file(&mut self, start_offset: u64) -> String {
        let number = self.0.iter().map(|file| file.number + 1).max().unwrap_or(0);
        let file = DetachedFile::new(start_offset, number);
        let name = file.format_name();
        self.0.push(file);
        name
    }
}

impl DetachedFile {
    fn new(start_offset: u64, number: u64) -> Self {
        Self {
            start_offset,
            number,
            next_offset: start_offset,
            proven_offset: start_offset,
            next_proven_size: Position(0),
            required_size: Position(0),
            max_preceding_size: None,
        }
    }

    fn parse_name(name: &str) -> Option<Self> {
        let (start_offset, number) = name.strip_prefix(FILE_PREFIX)?.split_once('-')?;
        let file = Self::new(start_offset.parse().ok()?, number.parse().ok()?);
        (file.format_name() == name).then_some(file)
    }

    fn format_name(&self) -> String {
        format!("{FILE_PREFIX}{:020}-{}", self.start_offset, self.number)
    }

    fn open_scanner(&self, log: &Log) -> io::Result<FrameScanner> {
        let file = log.disk.open_file_read_only(&self.format_name())?;
        let unsalted_states = Some(log.unsalted_states.clone());
        Ok(FrameScanner {
            file,
            start_offset: self.start_offset,
            salt: log.salt,
            unsalted_states,
            follows_marker: false,
        })
    }

    fn advance_proven_offset(
        &mut self,
        scanner: &FrameScanner,
        log_size: Position,
    ) -> io::Result<()> {
        if log_size < self.next_proven_size {
            return Ok(());
        }
        for extent in iter_extents(scanner, self.proven_offset, log_size, false) {
            let Extent::Frame(header) = extent? else { continue };
            if header.get_preceding_size() > log_size {
                self.next_proven_size = header.get_preceding_size();
                return Ok(());
            }
            self.proven_offset = header.offset;
        }
        self.next_proven_size = Position(u64::MAX);
        Ok(())
    }

    /// Returns the entries from `tip` to the next intact state. Otherwise sets `required_size`
    /// above the size of `tip`, unless the file has no later entry.
    fn read_block(&mut self, log: &Log, tip: &LogTip) -> io::Result<Option<CertifiedBlock>> {
        let scanner = self.open_scanner(log)?;
        let get_index = |state: &CertifiedState| state.certificate.checkpoint.commit_index;
        let (log_size, mut offset) = (tip.get_log_size(), self.next_offset);
        self.advance_proven_offset(&scanner, log_size)?;
        // The log size at the end of the first missing or corrupt frame.
        let (mut entries, mut damage_end) = (Vec::new(), None::<Position>);
        while let Some(header) = scanner.find_header(offset)? {
            let preceding_size = header.get_preceding_size();
            if header.last_position <= log_size {
                // Any earlier frame beyond `log_size` was part of an event body.
                (entries, damage_end) = (Vec::new(), None);
            }
            if entries.is_empty() && damage_end.is_none() && preceding_size <= log_size {
                self.next_offset = header.offset;
            }
            offset = header.get_end_offset();
            if preceding_size < log_size && header.last_position <= log_size {
                continue;
            }
            if preceding_size > log_size + entries.len() as u64 {
                damage_end.get_or_insert(preceding_size);
            }
            if let Some(size) = damage_end {
                if header.is_state() {
                    damage_end = Some(size.min(header.last_position));
                    break;
                }
                continue;
            }
            let frame = log.expand_frame(header, scanner.read_frame(header)?)?;
            if !header.is_state() {
                match frame.and_then(|frame| frame.decode_entries(&log.federation_id)) {
                    Some(decoded) => {
                        entries.extend(decoded.into_iter().filter(|it| it.position > log_size))
                    }
                    None => damage_end = Some(header.last_position),
                }
            } else if let Some(state) = frame.and_then(|frame| frame.decode_state())
                && Some(get_index(&state)) > tip.head.as_deref().map(get_index)
            {
                self.required_size = header.last_position;
                let leaf_hashes = Entry::compute_leaf_hashes(&entries);
                let block = CertifiedBlock { entries, leaf_hashes, state };
                return Ok(tip.extend_tree(&block).is_ok().then_some(block));
            }
        }
        self.required_size = damage_end.unwrap_or(log_size + entries.len() as u64);
        if self.required_size <= log_size {
            // Entries can follow a damaged header without any state behind them.
            if tip.end_offset > self.start_offset {
                self.max_preceding_size.get_or_insert(log_size);
            }
            let preceding_size = self.max_preceding_size.unwrap_or(log_size);
            self.required_size =
                find_max_position(&scanner, self.proven_offset, preceding_size, false)?;
        }
        Ok(None)
    }
}

impl Log {
    /// Returns whether the header of the last state of `tip` is readable and has the marker.
    pub(super) fn has_marked_head(&self, tip: &LogTip) -> bool {
        let header = self.segments.read_header(tip.head_offset).unwrap_or_default();
        let header = header.filter(|_| tip.head.is_some());
        header.zip(self.salt).is_some_and(|(header, salt)| header.has_marker(&salt))
    }

    /// Returns a scanner of the segment that holds `offset`, which is not before the end of the log.
    pub(super) fn create_tail_scanner(&self, offset: u64) -> io::Result<FrameScanner> {
        let unsalted_states = Some(self.unsalted_states.clone());
        Ok(FrameScanner { unsalted_states, ..self.segments.create_scanner(offset, self.salt)? })
    }
}

/// Durably copies `source` from `start_offset` on to `destination_offset` of `destination`.
fn copy_tail(
    source: &dyn DiskFile,
    start_offset: u64,
    destination: &dyn DiskFile,
    destination_offset: u64,
) -> io::Result<()> {
    for offset in (start_offset..source.get_length()?).step_by(COPY_BYTES) {
        let bytes = source.read_at(offset, COPY_BYTES)?;
        destination.write_at(destination_offset + offset - start_offset, &bytes)?;
    }
    destination.sync()
}
