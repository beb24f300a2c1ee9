//! Converts a home's `data/` from the format of an earlier release.

use super::Home;
use anyhow::{Context as _, Result};
use rampart_migrate::{
    LogReport, Migration, MigrationError, Progress, ServerIdentity, cancel_migration,
    find_old_version,
};
use rampart_storage::atomic_file::create_no_follow_options;
use rampart_storage::{Disk, FORMAT_VERSION, FileDisk, StorageConfig};
use rampart_types::Federation;
use std::time::{Duration, Instant};
use std::{cell::Cell, fs, io, sync::Arc};

/// Excludes other migrations while a server of an earlier release holds the directory's lock.
const LOCK_FILE_NAME: &str = "migration.lock";
/// The free space that a migration leaves to a running server.
const RESERVED_BYTES: u64 = 1 << 30;
const LOG_INTERVAL: Duration = Duration::from_secs(5);

/// Receives the progress of a migration.
pub type ProgressHandler<'a> = &'a dyn Fn(Progress) -> io::Result<()>;

/// Returns a handler that writes the progress to the server's log.
pub(super) fn create_progress_logger() -> impl Fn(Progress) -> io::Result<()> {
    let next_time = Cell::new(Instant::now());
    move |Progress { completed_bytes, total_bytes }| {
        if Instant::now() >= next_time.get() {
            next_time.set(Instant::now() + LOG_INTERVAL);
            tracing::info!(
                completed_bytes,
                total_bytes,
                "converting data/ to format {FORMAT_VERSION}"
            );
        }
        Ok(())
    }
}

impl Home {
    /// Returns the format version of `data/`, if that needs a migration.
    pub fn find_old_format(&self, federation: &Federation) -> Result<Option<u8>> {
        Ok(find_old_version(&self.open_data_read_only()?, federation)?)
    }

    /// Returns the operations that only read an old `data/`.
    pub fn open_old_data<'a>(
        &self,
        federation: &'a Federation,
        report_progress: ProgressHandler<'a>,
    ) -> Result<Migration<'a>> {
        let (disk, config) = (self.open_data_read_only()?, StorageConfig::default());
        Ok(Migration { disk, federation, config, report_progress })
    }

    /// Converts `data/`. Beside a running server, it leaves the last step to the next start.
    /// Returns `None` if there is nothing to convert.
    pub fn migrate_data(
        &self,
        federation: &Federation,
        report_progress: ProgressHandler,
    ) -> Result<Option<LogReport>> {
        if !self.has_member_keys() && self.find_old_format(federation)?.is_none() {
            return Ok(None);
        }
        let keys = self.read_member_keys()?;
        let server = super::derive_identity(federation, &keys);
        let is_busy = |error: &io::Error| error.kind() == io::ErrorKind::ResourceBusy;
        match self.lock_data(federation, &keys) {
            Err(error) if error.downcast_ref().is_some_and(is_busy) => {
                self.prepare_migration(federation, server, report_progress)
            }
            disk => self.complete_migration(disk?, federation, server, report_progress),
        }
    }

    /// Deletes the files of an incomplete migration, and returns whether there was one.
    pub fn cancel_migration(&self, federation: &Federation) -> Result<bool> {
        let Some(_lock) = self.lock_migration(federation)? else { return Ok(false) };
        let disk = Arc::new(FileDisk::open_unlocked(&self.get_data_directory())?) as _;
        Ok(cancel_migration(&disk, federation)?)
    }

    /// Returns the free space of the file system of `data/`.
    pub fn read_free_bytes(&self) -> io::Result<u64> {
        let statistics = rustix::fs::statvfs(self.get_data_directory())?;
        Ok(statistics.f_bavail * statistics.f_frsize)
    }

    pub(super) fn complete_migration(
        &self,
        disk: Arc<dyn Disk>,
        federation: &Federation,
        server: ServerIdentity,
        report_progress: ProgressHandler,
    ) -> Result<Option<LogReport>> {
        let _lock = self.lock_migration(federation)?;
        let migration = Migration { disk, ..self.open_old_data(federation, report_progress)? };
        let result = migration.complete_migration(server);
        let report = result.map_err(|error| self.describe_failure(&migration, error))?;
        if let Some(report) = &report {
            tracing::info!("converted data/ to format {FORMAT_VERSION}");
            report.loss_cause.iter().for_each(|cause| tracing::warn!("{cause}"));
            fs::remove_file(self.get_data_directory().join(LOCK_FILE_NAME))?;
        }
        Ok(report)
    }

    fn prepare_migration(
        &self,
        federation: &Federation,
        server: ServerIdentity,
        report_progress: ProgressHandler,
    ) -> Result<Option<LogReport>> {
        let Some(_lock) = self.lock_migration(federation)? else { return Ok(None) };
        let check_free_space = |progress| match self.read_free_bytes()? {
            RESERVED_BYTES.. => report_progress(progress),
            _ => Err(io::Error::other(format!(
                "the disk is too full, because the running server keeps {} MiB",
                RESERVED_BYTES >> 20
            ))),
        };
        let disk = Arc::new(FileDisk::open_unlocked(&self.get_data_directory())?);
        let migration = Migration { disk, ..self.open_old_data(federation, &check_free_space)? };
        let result = migration.prepare_migration(server);
        result.map(Some).map_err(|error| self.describe_failure(&migration, error))
    }

    /// Waits for any other migration. Returns `None` if `data/` then needs none.
    fn lock_migration(&self, federation: &Federation) -> Result<Option<fs::File>> {
        if self.find_old_format(federation)?.is_none() {
            return Ok(None);
        }
        let path = self.get_data_directory().join(LOCK_FILE_NAME);
        let context = || format!("cannot lock {}", path.display());
        let file = create_no_follow_options().create(true).write(true).open(&path);
        let file = file.with_context(context)?;
        if file.try_lock().is_err() {
            tracing::info!("waiting for another process to convert data/");
            file.lock().with_context(context)?;
        }
        Ok(self.find_old_format(federation)?.map(|_| file))
    }

    fn open_data_read_only(&self) -> io::Result<Arc<dyn Disk>> {
        Ok(Arc::new(FileDisk::open_read_only(&self.get_data_directory())?))
    }

    fn describe_failure(&self, migration: &Migration, error: MigrationError) -> anyhow::Error {
        if !matches!(
            error,
            MigrationError::Io(_) | MigrationError::Store(_) | MigrationError::Open(_)
        ) {
            return error.into();
        }
        let space = migration.estimate_required_bytes().and_then(|required_bytes| {
            let (required_mib, free_mib) =
                (required_bytes.div_ceil(1 << 20), self.read_free_bytes()? >> 20);
            Ok(format!("; it needs about {required_mib} MiB more, and {free_mib} MiB are free"))
        });
        anyhow::Error::new(error).context(format!(
            "the migration to format {FORMAT_VERSION} has stopped without a loss, and continues \
             when repeated{}",
            space.unwrap_or_default()
        ))
    }
}
