//! Reads the intact entries and states of an old log.
//!
//! The files `log-OFFSET` are one byte sequence of frames. A file `detached-OFFSET-NUMBER` holds what
//! followed a damaged block, unchanged. The file `patch-OFFSET` replaces the frame at that offset.

use crate::assembler::BlockAssembler;
use crate::directory::{is_payload_file, parse_detached_offset, parse_offset};
use crate::frame::{FrameHeader, LogSalt};
use crate::{LogReport, Migration, MigrationError, Progress};
use crate::{payload_store::PayloadStore, remains::find_remaining_entries, scanner::FrameScanner};
use borsh::BorshDeserialize;
use bytes::Bytes;
use rampart_storage::checksum::{compute_file_seed, read_file, read_sealed_file, strip_checksum};
use rampart_storage::{Disk, ZeroFillDisk};
use rampart_types::crypto::FederationVerifier;
use rampart_types::{CertifiedState, CommitIndex, Digest, Entry, FederationId, Position};
use rayon::prelude::*;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::{cell::RefCell, io, ops::Range, thread};

/// Three batches are in memory at once, of 8 MiB each by default.
const BATCHES_PER_FLUSH: u64 = 8;

pub(crate) enum Record {
    /// Consecutive entries and their leaf hashes.
    Entries(Vec<Entry>, Vec<Digest>),
    State(Box<CertifiedState>),
}

pub(crate) struct Batch {
    pub records: Vec<Record>,
    /// What remains of its damaged frames.
    pub unconfirmed_entries: Vec<Entry>,
    pub byte_count: u64,
    /// The offset of its last state frame that is in a segment.
    pub state_offset: Option<u64>,
}

struct LogFile {
    name: String,
    offsets: Range<u64>,
    is_detached: bool,
}

/// The log as it was at the time of opening. A server may be extending it.
pub(crate) struct OldLog {
    pub disk: Arc<ZeroFillDisk>,
    pub payloads: PayloadStore,
    /// The segments and then the detached files, each by offset.
    files: Vec<LogFile>,
    file_lengths: BTreeMap<String, u64>,
    /// The last commit that was durable. Only format 4 records it.
    synced_end: Option<(CommitIndex, Position)>,
    salt: Option<LogSalt>,
    verifier: FederationVerifier,
    damaged_names: RefCell<BTreeSet<String>>,
}

impl OldLog {
    pub fn open(migration: &Migration, salt: Option<LogSalt>) -> io::Result<Self> {
        let disk = Arc::new(ZeroFillDisk::new(migration.disk.clone()));
        // In this order, each source covers the previous one even while a server is writing.
        let synced_end = read_sealed_file(&*disk, "synced-end")?;
        let file_lengths = disk.list_files()?;
        let payloads = PayloadStore::open(disk.clone())?;
        let parse_file = |(name, length): (&String, &u64)| {
            let detached_offset = parse_detached_offset(name);
            let start = detached_offset.or(parse_offset(name, "log-"))?;
            let (offsets, is_detached) =
                (start..start.checked_add(*length)?, detached_offset.is_some());
            Some(LogFile { name: name.clone(), offsets, is_detached })
        };
        let mut files: Vec<_> = file_lengths.iter().filter_map(parse_file).collect();
        files.sort_by_key(|file| file.is_detached);
        let verifier = FederationVerifier::new(Arc::new(migration.federation.clone()))
            .map_err(io::Error::other)?;
        let damaged_names = RefCell::default();
        Ok(Self { disk, payloads, files, file_lengths, synced_end, salt, verifier, damaged_names })
    }

    /// Returns the state whose frame is at `offset` of the segments.
    pub fn read_state(&self, offset: u64) -> io::Result<Option<CertifiedState>> {
        let file = self.files.iter().find(|it| !it.is_detached && it.offsets.contains(&offset));
        let Some(file) = file else { return Ok(None) };
        let mut scanner = self.create_scanner(file, offset)?;
        let header = scanner.find_next_header()?.filter(|it| it.offset == offset && it.is_state());
        let payload = header.map(|header| scanner.read_payload(&header)).transpose()?;
        Ok(payload.flatten().and_then(|payload| borsh::from_slice(&payload).ok()))
    }

    /// Returns the state up to which the earlier release serves the log, even around damaged frames.
    pub fn read_snapshot_head(&self) -> io::Result<Option<CertifiedState>> {
        let bytes = read_file(&*self.disk, "snapshot")?;
        let contents = strip_checksum(&bytes, compute_file_seed("snapshot"));
        // The state follows the version of the seal.
        let prefix = contents.and_then(|mut it| <(u8, _)>::deserialize(&mut it).ok());
        Ok(prefix.and_then(|(_, head)| head))
    }

    /// Passes the segments from the frame at `start_offset` on, and then the detached files, to
    /// `consume_batch`. That runs on another thread while the next batch is read and hashed.
    pub fn read_batches(
        &self,
        migration: &Migration,
        start_offset: u64,
        consume_batch: impl FnMut(Batch) -> Result<(), MigrationError> + Send,
    ) -> Result<(), MigrationError> {
        let _retry_scope = self.disk.enter_retry_scope();
        let (sender, receiver) = mpsc::sync_channel(1);
        thread::scope(|scope| {
            let consumer = thread::Builder::new()
                .spawn_scoped(scope, || receiver.into_iter().try_for_each(consume_batch))?;
            let result = self.send_batches(migration, start_offset, sender);
            // A failure of the consumer also fails the sender.
            consumer.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            Ok(result?)
        })
    }

    fn send_batches(
        &self,
        migration: &Migration,
        start_offset: u64,
        sender: mpsc::SyncSender<Batch>,
    ) -> io::Result<()> {
        let total_bytes = self.files.iter().map(|file| self.file_lengths[&file.name]).sum();
        let mut preceding_bytes = 0;
        for file in &self.files {
            let Range { start, end } = file.offsets;
            let mut offset = if file.is_detached { start } else { start_offset.clamp(start, end) };
            let mut scanner = self.create_scanner(file, offset)?;
            while offset < end {
                let completed_bytes = preceding_bytes + (offset - start);
                (migration.report_progress)(Progress { completed_bytes, total_bytes })?;
                let batch = self.read_batch(migration, file, &mut scanner, &mut offset)?;
                sender.send(batch).map_err(io::Error::other)?;
            }
            preceding_bytes += end - start;
        }
        Ok(())
    }

    /// Reads the frames from `offset` on, and advances it.
    fn read_batch(
        &self,
        migration: &Migration,
        file: &LogFile,
        scanner: &mut FrameScanner,
        offset: &mut u64,
    ) -> io::Result<Batch> {
        let (mut frames, mut byte_count, mut is_damaged) = (Vec::new(), 0, false);
        let (federation_id, mut unconfirmed_entries) = (&migration.federation.id, Vec::new());
        while *offset < file.offsets.end
            && byte_count <= migration.config.flush_bytes / BATCHES_PER_FLUSH
        {
            let preceding_size = scanner.get_log_size();
            let Some(header) = scanner.find_next_header()? else {
                (*offset, is_damaged) = (file.offsets.end, true);
                break;
            };
            if let Some(lost_header) =
                preceding_size.and_then(|it| header.infer_previous(*offset, it))
            {
                let payload = scanner.read_unchecked_payload(&lost_header)?;
                byte_count += payload.len() as u64;
                unconfirmed_entries.extend(find_remaining_entries(
                    (federation_id, &self.verifier),
                    &self.payloads,
                    (&lost_header, payload),
                )?);
            }
            let contents = self.read_contents(scanner, &header)?;
            is_damaged |= header.offset != *offset || contents.is_none();
            *offset = header.get_end_offset();
            byte_count += contents.as_ref().map_or(0, Bytes::len) as u64;
            if contents.is_none() && !header.is_state() {
                let payload = scanner.read_unchecked_payload(&header)?;
                byte_count += payload.len() as u64;
                unconfirmed_entries.extend(find_remaining_entries(
                    (federation_id, &self.verifier),
                    &self.payloads,
                    (&header, payload),
                )?);
            }
            frames.extend(contents.map(|contents| (header, contents)));
        }
        let last_state = frames.iter().rfind(|(header, _)| header.is_state() && !file.is_detached);
        let (state_offset, frame_count) = (last_state.map(|it| it.0.offset), frames.len());
        let records: Vec<_> = (frames.into_par_iter())
            .filter_map(|(header, contents)| decode_record(federation_id, &header, contents))
            .collect();
        if is_damaged || records.len() < frame_count {
            self.damaged_names.borrow_mut().insert(file.name.clone());
        }
        Ok(Batch { records, unconfirmed_entries, byte_count, state_offset })
    }

    /// Returns the encoded state or entries of a frame, or `None` if they are damaged.
    fn read_contents(
        &self,
        scanner: &mut FrameScanner,
        header: &FrameHeader,
    ) -> io::Result<Option<Bytes>> {
        let extract_contents = |payload| match payload {
            Some(payload) if !header.is_state() => {
                self.payloads.extract_entries(payload, header.entry_count)
            }
            payload => Ok(payload),
        };
        if let Some(contents) = extract_contents(scanner.read_payload(header)?)? {
            return Ok(Some(contents));
        }
        let patch: Option<(FrameHeader, Vec<u8>)> =
            read_sealed_file(&*self.disk, &format!("patch-{:020}", header.offset))?;
        // After a truncation, another frame can have the same offset.
        extract_contents(patch.filter(|patch| patch.0 == *header).map(|patch| patch.1.into()))
    }

    fn create_scanner(&self, file: &LogFile, offset: u64) -> io::Result<FrameScanner<'_>> {
        let handle = self.disk.open_file_read_only(&file.name)?;
        Ok(FrameScanner::new(handle, file.offsets.clone(), offset, self.salt, &self.verifier))
    }

    /// Returns the files that may hold events which no batch had.
    pub fn list_damaged_files(&self) -> Vec<String> {
        let payload_names = self.file_lengths.keys().filter(|name| is_payload_file(name));
        self.damaged_names.borrow().iter().chain(payload_names).cloned().collect()
    }

    /// Compares `head` with the last commit that was stored, after `assembler` has seen all records.
    pub fn create_report(
        &self,
        head: Option<CertifiedState>,
        assembler: &BlockAssembler,
    ) -> LogReport {
        let (commit_index, log_size) = head.as_ref().map(get_commit_end).unwrap_or_default();
        let (stored_index, stored_size) =
            assembler.get_stored_end().max(self.synced_end.unwrap_or_default());
        let loss_cause = (stored_index > commit_index).then(|| {
            format!(
                "the log is intact up to commit {commit_index} and position {log_size}, but was \
                 stored up to commit {stored_index} and position {stored_size}"
            )
        });
        LogReport { head, loss_cause }
    }
}

pub(crate) fn get_commit_end(state: &CertifiedState) -> (CommitIndex, Position) {
    (state.certificate.checkpoint.commit_index, state.certificate.checkpoint.log_size)
}

fn decode_record(
    federation_id: &FederationId,
    header: &FrameHeader,
    contents: Bytes,
) -> Option<Record> {
    if header.is_state() {
        return borsh::from_slice(&contents).ok().map(Record::State);
    }
    let entries =
        Entry::decode_all(federation_id, header.get_preceding_size() + 1, contents).ok()?;
    let leaf_hashes = Entry::compute_leaf_hashes(&entries);
    (entries.len() == header.entry_count as usize).then_some(Record::Entries(entries, leaf_hashes))
}
