//! Converts a data directory of format 2, 3 or 4. No other crate reads those formats.
//!
//! The new files grow beside the old ones, and no name collides. Replacing the file `format` is the
//! commit point: an earlier release can run until then, and no old file is deleted before.

mod assembler;
mod conversion;
mod directory;
mod frame;
mod old_log;
mod payload_store;
mod remains;
mod scanner;
mod wal;

pub use directory::{cancel_migration, find_old_version};

use assembler::{BlockAssembler, Output};
use directory::MigrationState;
use old_log::OldLog;
use rampart_core::ledger::StoreError;
use rampart_storage::checksum::{read_file, write_file};
use rampart_storage::{
    DirectorySecret, Disk, FORMAT_VERSION, OpenError, StorageConfig, write_format_file,
};
use rampart_types::{CertifiedState, Federation, Position};
use std::{io, sync::Arc};

/// The reason that a migration has stopped.
#[derive(Debug, thiserror::Error)]
pub enum MigrationError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error(transparent)]
    Open(#[from] OpenError),
    #[error(
        "the file {0} of format {FORMAT_VERSION} belongs to no migration, as after a backup was \
         extracted over the directory; move data/ away, and start with an empty one"
    )]
    MixedFormats(String),
    #[error(
        "the files format and migration are both damaged, so either log may be incomplete; move \
         data/ away, and start with an empty one"
    )]
    UnknownPhase,
    #[error(
        "the log is damaged after position {0} and this server has no peer, so a migration would \
         make all later entries unreadable; restore the damaged file or let the earlier release \
         repair it, or delete data/snapshot to accept that"
    )]
    UnrepairableGap(Position),
}

/// How much of the old log's files a migration has passed.
#[derive(Clone, Copy, Debug)]
pub struct Progress {
    pub completed_bytes: u64,
    pub total_bytes: u64,
}

/// What an old log holds.
#[derive(Debug, PartialEq)]
pub struct LogReport {
    /// The last state whose root the entries reproduce.
    pub head: Option<CertifiedState>,
    /// Why `head` precedes a commit that was stored.
    pub loss_cause: Option<String>,
}

/// The operations on a directory for which [`find_old_version`] returns a version.
pub struct Migration<'a> {
    pub disk: Arc<dyn Disk>,
    pub federation: &'a Federation,
    pub config: StorageConfig,
    /// Called before each batch of writes. An error stops the operation.
    pub report_progress: &'a dyn Fn(Progress) -> io::Result<()>,
}

/// The arguments of [`rampart_storage::open_storage`] that identify a server.
#[derive(Clone, Copy)]
pub struct ServerIdentity {
    pub seed: [u8; 32],
    pub member_id: u32,
}

impl Migration<'_> {
    /// Reads the whole log and recomputes every root, without a write. A server may be running.
    pub fn check_log(&self) -> Result<LogReport, MigrationError> {
        let (log, mut assembler) = (OldLog::open(self, None)?, BlockAssembler::default());
        log.read_batches(self, 0, |batch| {
            batch.records.into_iter().for_each(|it| drop::<Output>(assembler.add_record(it)));
            Ok(())
        })?;
        Ok(log.create_report(assembler.get_head(), &assembler))
    }

    /// Returns about how much free space the rest of the migration needs.
    pub fn estimate_required_bytes(&self) -> io::Result<u64> {
        let files = self.disk.list_files()?;
        let sum_lengths = |predicate: fn(&str) -> bool| -> u64 {
            files.iter().filter(|(name, _)| predicate(name)).map(|(_, length)| length).sum()
        };
        // The record header and the indexes add 50 B to an entry, whose mean is about 200 B.
        let total_bytes = sum_lengths(directory::holds_old_entries) * 5 / 4;
        Ok(total_bytes.saturating_sub(sum_lengths(directory::is_new_file)))
    }

    /// Converts the log up to its current end, so that [`Self::complete_migration`] has little left
    /// to do. A server of an earlier release may be running, but no other migration.
    pub fn prepare_migration(&self, server: ServerIdentity) -> Result<LogReport, MigrationError> {
        let log = OldLog::open(self, Some(self.derive_salt(server, "rampart log salt v1")))?;
        conversion::convert_log(self, &log, &self.disk, &self.derive_secret(server), false)
    }

    /// Converts the rest of a locked directory, and deletes the old files. Unlike the other
    /// operations it accepts any directory, and returns `None` if that needs no conversion.
    pub fn complete_migration(
        &self,
        server: ServerIdentity,
    ) -> Result<Option<LogReport>, MigrationError> {
        let version = find_old_version(&self.disk, self.federation)?;
        let report = version.map(|_| self.convert_directory(server)).transpose()?;
        directory::remove_old_files(&self.disk, self.federation)?;
        Ok(report)
    }

    /// Writes the log and the day proofs in the current format to the empty `destination`.
    pub fn copy_log(&self, destination: &Arc<dyn Disk>) -> Result<LogReport, MigrationError> {
        write_format_file(&**destination, FORMAT_VERSION, self.federation)?;
        let (log, secret) = (OldLog::open(self, None)?, DirectorySecret::new(&[0; 32]));
        let report = conversion::convert_log(self, &log, destination, &secret, false)?;
        let is_day_proof = |name: &&String| directory::parse_number(name, "day-proof-").is_some();
        for name in self.disk.list_files()?.keys().filter(is_day_proof) {
            write_file(&**destination, name, &read_file(&*self.disk, name)?)?;
        }
        Ok(report)
    }

    fn convert_directory(&self, server: ServerIdentity) -> Result<LogReport, MigrationError> {
        directory::restore_format_file(&self.disk, self.federation)?;
        let log = OldLog::open(self, Some(self.derive_salt(server, "rampart log salt v1")))?;
        let secret = self.derive_secret(server);
        let report = conversion::convert_log(self, &log, &self.disk, &secret, true)?;
        let [log_size, served_size] = [&report.head, &log.read_snapshot_head()?]
            .map(|head| head.as_ref().map(old_log::get_commit_end).unwrap_or_default().1);
        if log_size < served_size && self.federation.committee.get_size() == 1 {
            return Err(MigrationError::UnrepairableGap(log_size));
        }
        // The releases of formats 2 and 3 cannot read what the next step writes.
        write_format_file(&*self.disk, *directory::OLD_VERSIONS.end(), self.federation)?;
        wal::inline_batches(&self.disk, &log, secret.compute_wal_salt(server.member_id))?;
        let archived_names = report.loss_cause.iter().flat_map(|_| log.list_damaged_files());
        MigrationState::Converted { archived_names: archived_names.collect() }
            .write(&*self.disk)?;
        write_format_file(&*self.disk, FORMAT_VERSION, self.federation)?;
        Ok(report)
    }

    fn derive_secret(&self, server: ServerIdentity) -> DirectorySecret {
        let wal_salt = u64::from_le_bytes(self.derive_salt(server, "rampart storage keys v1"));
        DirectorySecret::new(&server.seed).with_wal_salt(server.member_id, wal_salt)
    }

    /// The old formats derive their salts from the server's key at each start.
    fn derive_salt<const N: usize>(&self, server: ServerIdentity, context: &str) -> [u8; N] {
        blake3::derive_key(context, &[server.seed, self.federation.id.0].concat()).as_chunks().0[0]
    }
}
