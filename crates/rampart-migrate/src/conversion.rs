//! Writes the records of an old log to a log of the current format, and reads them back.

use crate::assembler::{BlockAssembler, Output};
use crate::directory::{MigrationState, parse_offset, remove_new_files, start_conversion};
use crate::old_log::{Batch, OldLog, get_commit_end};
use crate::{LogReport, Migration, MigrationError};
use rampart_core::ledger::LedgerStore;
use rampart_storage::{AccountFile, DirectorySecret, Disk, LogStore, open_log};
use rampart_types::{CertifiedState, Entry, Position, merkle::MerkleFrontier};
use std::{collections::BTreeMap, io, ops::RangeInclusive, sync::Arc};

const READ_BACK_BYTES: usize = 4 << 20;
/// The limit on the remains of damaged frames, which stay in memory until the end of the log.
const MAX_UNCONFIRMED_BYTES: usize = 256 << 20;

/// Converts `log` into `destination`, where it continues an earlier call. Only a final conversion
/// also stores the records behind a gap, because a running server may still repair that.
pub(crate) fn convert_log(
    migration: &Migration,
    log: &OldLog,
    destination: &Arc<dyn Disk>,
    secret: &DirectorySecret,
    is_final: bool,
) -> Result<LogReport, MigrationError> {
    let Migration { federation, config, .. } = *migration;
    let open_store =
        || open_log(destination.clone(), federation, AccountFile::default(), secret, config);
    let state_offset = start_conversion(destination)?;
    secret.write(&**destination)?;
    let store = open_store()?;
    let head_end = store.get_head().as_ref().map(get_commit_end).unwrap_or_default();
    let start_state = state_offset.map(|offset| log.read_state(offset)).transpose()?.flatten();
    let start_end = start_state.as_ref().map(get_commit_end).filter(|end| *end <= head_end);
    let (start_offset, (_, verified_size)) = state_offset.zip(start_end).unwrap_or_default();
    let frontier =
        MerkleFrontier::new(head_end.1.0, store.read_frontier()?).map_err(io::Error::other)?;
    let mut writer = LogWriter {
        disk: &**destination,
        assembler: BlockAssembler::new(store.get_head(), frontier),
        store,
        is_final,
        verified_size,
        state_offset: None,
        unsynced_bytes: 0,
        unconfirmed_entries: BTreeMap::new(),
        unconfirmed_bytes: 0,
    };
    log.read_batches(migration, start_offset, |batch| {
        writer.write_batch(batch)?;
        if writer.unsynced_bytes >= config.flush_bytes { writer.record_progress() } else { Ok(()) }
    })?;
    if !writer.assembler.is_head_confirmed() {
        tracing::warn!("the log has changed since it was converted; converting it again");
        drop(writer);
        remove_new_files(&**destination)?;
        // An empty log needs no confirmation, so the recursion ends.
        return convert_log(migration, log, destination, secret, is_final);
    }
    writer.record_progress()?;
    let (has_gap, last_entries) = (writer.assembler.has_gap(), writer.assembler.detach_entries());
    writer.import_records(last_entries, &[])?;
    let LogWriter { mut store, assembler, unconfirmed_entries, .. } = writer;
    if has_gap {
        // Another old file may have filled the gap. A start appends every complete block.
        drop(store);
        store = open_store()?;
        store.import_unconfirmed_entries(&Vec::from_iter(unconfirmed_entries.into_values()))?;
    }
    Ok(log.create_report(store.get_head(), &assembler))
}

struct LogWriter<'a> {
    disk: &'a dyn Disk,
    store: LogStore,
    assembler: BlockAssembler,
    is_final: bool,
    /// The entries up to this position have been read back.
    verified_size: Position,
    /// The offset of an old state frame up to which `store` has every block.
    state_offset: Option<u64>,
    unsynced_bytes: u64,
    /// They let the servers repair a frame that is damaged on all of them.
    unconfirmed_entries: BTreeMap<Position, Entry>,
    unconfirmed_bytes: usize,
}

impl LogWriter<'_> {
    fn write_batch(&mut self, batch: Batch) -> Result<(), MigrationError> {
        let (mut detached_entries, mut detached_states) = (Vec::new(), Vec::new());
        for entry in batch.unconfirmed_entries.into_iter().filter(|_| self.is_final) {
            self.unconfirmed_bytes += entry.get_encoded_length();
            if self.unconfirmed_bytes <= MAX_UNCONFIRMED_BYTES {
                self.unconfirmed_entries.insert(entry.position, entry);
            }
        }
        for record in batch.records {
            match self.assembler.add_record(record) {
                Output::Nothing => {}
                Output::Block(block) => self.store.append(&block)?,
                Output::Detached(entries, state) => {
                    detached_entries.extend(entries);
                    detached_states.extend(state.map(|state| *state));
                }
            }
        }
        if self.assembler.is_head_confirmed() && !self.assembler.has_gap() {
            self.state_offset = batch.state_offset.or(self.state_offset);
            self.unsynced_bytes += batch.byte_count;
        }
        self.import_records(detached_entries, &detached_states)
    }

    fn import_records(
        &mut self,
        mut entries: Vec<Entry>,
        states: &[CertifiedState],
    ) -> Result<(), MigrationError> {
        let is_empty = entries.is_empty() && states.is_empty();
        if is_empty || !self.is_final || !self.assembler.is_head_confirmed() {
            return Ok(());
        }
        entries.sort_by_key(|entry| entry.position);
        entries.dedup_by_key(|entry| entry.position);
        self.store.import_records(&entries, states)?;
        let mut runs = entries.chunk_by(|left, right| left.position + 1 == right.position);
        runs.try_for_each(|run| self.verify_entries(run[0].position..=run[run.len() - 1].position))
    }

    /// Makes the appended blocks durable, so that a restart continues behind them.
    fn record_progress(&mut self) -> Result<(), MigrationError> {
        self.store.sync()?;
        let maintenance = self.store.create_maintenance();
        while maintenance.run_step()? {}
        let log_size = self.store.create_reader().get_log_size();
        self.verify_entries(self.verified_size + 1..=log_size)?;
        (self.verified_size, self.unsynced_bytes) = (log_size, 0);
        Ok(MigrationState::Converting { state_offset: self.state_offset }.write(self.disk)?)
    }

    /// Reads the synced entries of `positions` from the device, and checks their checksums.
    fn verify_entries(&self, positions: RangeInclusive<Position>) -> Result<(), MigrationError> {
        let (mut position, last_position) = positions.into_inner();
        for (name, length) in self.disk.list_files()?.into_iter().rev() {
            let Some(first_position) = parse_offset(&name, "entries-") else { continue };
            self.disk.open_file_read_only(&name)?.evict_cache(0..length)?;
            if first_position <= position.0 {
                break;
            }
        }
        while position <= last_position {
            let runs = self.store.read_intact_entries(position..=last_position, READ_BACK_BYTES)?;
            let Some(run) = runs.first().filter(|run| run.first_position == position) else {
                MigrationState::Obsolete.write(self.disk)?;
                let message = format!("the disk has corrupted the converted entry {position}");
                return Err(io::Error::other(message).into());
            };
            position = position + run.entry_count;
        }
        Ok(())
    }
}
