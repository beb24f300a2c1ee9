//! Creates and opens a data directory.

use crate::{
    AccountFile, DirectorySecret, Disk, LogMaintenance, LogReader, LogStore, StorageConfig, Wal,
    checksum::{append_checksum, compute_file_seed, read_file, strip_checksum, write_file},
    log::{LogOptions, RecoveredLog, recover_log},
    read_live_directory, remove_temporary_objects,
    unreadable_pages::{PAGE_BYTES, ZeroFillDisk},
};
use rampart_core::ledger::StoreError;
use rampart_core::ledger::control::{ControlState, read_control_state};
use rampart_core::protocol::WalContents;
use rampart_types::{Epoch, Federation, FederationId, encode};
use std::{io, sync::Arc};

/// The format version of a data directory.
pub const FORMAT_VERSION: u8 = 5;
/// Holds the format version and the federation ID.
const FORMAT_FILE_NAME: &str = "format";
/// An empty file that distinguishes a new server from one that has lost its data.
pub const NEW_SERVER_FILE_NAME: &str = "new-server";
/// Holds the last epoch that a non-member has entered by itself while it ran on this directory.
pub const JOINED_EPOCH_FILE_NAME: &str = "joined-epoch";

/// The reason that a data directory cannot be opened.
#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("data directory has format version {0}; this release reads version {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("data directory belongs to federation {actual}, but genesis has the ID {expected}")]
    FederationMismatch { expected: FederationId, actual: FederationId },
    /// Only [`open_log_read_only`] reports this; [`open_storage`] ends the log before the damage.
    #[error("stored log is damaged: {0}")]
    DamagedLog(String),
}

/// An open data directory. Each part can move to its own thread.
pub struct Storage {
    pub wal: Wal,
    pub wal_contents: WalContents,
    pub log_store: LogStore,
    pub log_reader: LogReader,
    pub maintenance: LogMaintenance,
}

impl Storage {
    /// Returns the latest epoch that either log has reached.
    pub fn get_epoch(&self) -> Epoch {
        self.get_log_epoch().max(self.wal_contents.get_epoch().unwrap_or_default())
    }

    /// Returns the epoch in which the stored log ends.
    pub fn get_log_epoch(&self) -> Epoch {
        let head = self.log_reader.get_head();
        head.map(|head| head.certificate.checkpoint.commit_index.get_epoch()).unwrap_or_default()
    }
}

/// Marks an empty data directory as that of a server that has never signed anything.
///
/// Never call this to replace a lost directory: the server would not know that it must recover.
pub fn initialize_data_directory(disk: &dyn Disk) -> io::Result<()> {
    if let Some(name) = disk.list_files()?.into_keys().find(|name| name != NEW_SERVER_FILE_NAME) {
        let message = format!("cannot initialize a data directory that contains the file {name}");
        return Err(io::Error::new(io::ErrorKind::DirectoryNotEmpty, message));
    }
    disk.create_file(NEW_SERVER_FILE_NAME)?.sync()?;
    disk.sync_directory()
}

/// Recovers a data directory. All data in the result is durable.
///
/// `seed` must be unknown to others. It gives the directory its secret, unless that has one (G3).
pub fn open_storage(
    disk: Arc<dyn Disk>,
    federation: &Federation,
    accounts: AccountFile,
    seed: &[u8; 32],
    member_id: u32,
    config: StorageConfig,
) -> Result<Storage, OpenError> {
    // The write-ahead log must distinguish an unreadable page from one that was never written.
    let wal_disk = disk.clone();
    let disk = Arc::new(ZeroFillDisk::new(disk));
    if !check_format_file(&*disk, federation)? {
        write_format_file(&*disk, FORMAT_VERSION, federation)?;
    }
    let _retry_scope = disk.enter_retry_scope();
    // A crashed process may have left directory changes that are visible but not durable.
    disk.sync_directory()?;
    remove_temporary_objects(&*disk, &["shard-", "table-", "snapshot-", "chunk-"])?;
    let is_new = !disk.list_names(&|it| it == NEW_SERVER_FILE_NAME)?.is_empty();
    let secret = DirectorySecret::read(&*disk)?.unwrap_or(DirectorySecret::new(seed));
    secret.write(&*disk)?;
    let (mut wal, mut wal_contents) =
        Wal::open(wal_disk, secret.compute_wal_salt(member_id), is_new)?;
    if wal_contents.get_epoch().unwrap_or_default() < federation.epoch {
        // Any other directory is empty or an old copy, so the server may have signed in its epoch.
        let has_joined =
            read_file(&*disk, JOINED_EPOCH_FILE_NAME)? == federation.epoch.to_string().as_bytes();
        let (_, is_recovering) = wal_contents.get_signing_state();
        wal_contents = wal.start_epoch(federation.epoch, is_recovering || !has_joined)?;
    }
    let options =
        LogOptions { disk: disk.clone(), federation, accounts, secret, config, is_writable: true };
    let log = recover_log(options)?;
    if let Some(cause) = log.loss_cause {
        tracing::warn!("stored log is incomplete and will be fetched from peers: {cause}");
    } else if let Some(cause) = log.doubt_cause.filter(|_| !is_new) {
        tracing::warn!("stored log may be incomplete: {cause}");
    }
    let log_store = log.store;
    wal.erasure_flag = log_store.get_wal_erasure_flag();
    if is_new {
        disk.remove_file(NEW_SERVER_FILE_NAME)?;
        disk.sync_directory()?;
    }
    let (log_reader, maintenance) = (log_store.create_reader(), log_store.create_maintenance());
    Ok(Storage { wal, wal_contents, log_store, log_reader, maintenance })
}

/// Recovers only the log of a directory, and ignores all other files.
pub fn open_log(
    disk: Arc<dyn Disk>,
    federation: &Federation,
    accounts: AccountFile,
    secret: &DirectorySecret,
    config: StorageConfig,
) -> Result<LogStore, OpenError> {
    let (disk, secret) = (Arc::new(ZeroFillDisk::new(disk)), *secret);
    let _retry_scope = disk.enter_retry_scope();
    let options =
        LogOptions { disk: disk.clone(), federation, accounts, secret, config, is_writable: true };
    Ok(recover_log(options)?.store)
}

/// Opens the log as it is now, without modifying the directory. A server may be running on it.
pub fn open_log_read_only(
    disk: Arc<dyn Disk>,
    federation: &Federation,
    accounts: AccountFile,
) -> Result<LogReader, OpenError> {
    let log = recover_read_only_log(disk, federation, accounts)?;
    let mut reader = log.store.create_reader();
    reader.doubt_cause = log.doubt_cause.map(Into::into);
    Ok(reader)
}

/// Returns the control state at the end of the log, without modifying the directory.
pub fn read_stored_control_state(
    disk: Arc<dyn Disk>,
    federation: &Federation,
) -> Result<Arc<ControlState>, OpenError> {
    read_live_directory(&*disk, |_| {
        let log = recover_read_only_log(disk.clone(), federation, AccountFile::default())?;
        read_control_state(federation, &log.store)
            .map_err(|it| OpenError::DamagedLog(it.to_string()))
    })
}

fn recover_read_only_log(
    disk: Arc<dyn Disk>,
    federation: &Federation,
    accounts: AccountFile,
) -> Result<RecoveredLog, OpenError> {
    let disk = Arc::new(ZeroFillDisk::new(disk));
    check_format_file(&*disk, federation)?;
    let is_new = !disk.list_names(&|it| it == NEW_SERVER_FILE_NAME)?.is_empty();
    // Each segment's header has its salt too.
    let secret = DirectorySecret::read(&*disk)?.unwrap_or(DirectorySecret::new(&[0; 32]));
    let config = StorageConfig::default();
    let log = read_live_directory(&*disk, |_| {
        let (disk, accounts, is_writable) = (disk.clone(), accounts.clone(), false);
        let log =
            recover_log(LogOptions { disk, federation, accounts, secret, config, is_writable })?;
        log.loss_cause.clone().map_or(Ok(log), |cause| Err(OpenError::DamagedLog(cause)))
    })?;
    Ok(RecoveredLog { doubt_cause: log.doubt_cause.filter(|_| !is_new), ..log })
}

/// Durably marks a directory as one of `federation` in the format `version`.
pub fn write_format_file(disk: &dyn Disk, version: u8, federation: &Federation) -> io::Result<()> {
    let mut bytes = encode(&(version, federation.id));
    append_checksum(&mut bytes, 0, compute_file_seed(FORMAT_FILE_NAME));
    write_file(disk, FORMAT_FILE_NAME, &bytes)
}

/// Distinguishes an outage of the device from damaged pages: fails unless an uncached read of the
/// format file succeeds, which [`open_storage`] has verified or rewritten.
pub(crate) fn check_disk_readable(disk: &dyn Disk) -> io::Result<()> {
    let file = disk.open_file_read_only(FORMAT_FILE_NAME)?;
    file.evict_cache(0..PAGE_BYTES as u64)?;
    match strip_checksum(&file.read_at(0, PAGE_BYTES)?, compute_file_seed(FORMAT_FILE_NAME)) {
        Some(_) => Ok(()),
        None => Err(io::Error::other("reads of the data directory fail, also of the file format")),
    }
}

/// Returns `false` if the format file is missing or corrupt, and an error if it names an
/// unsupported version or another federation.
fn check_format_file(disk: &dyn Disk, federation: &Federation) -> Result<bool, OpenError> {
    match read_format_version(disk, federation)? {
        Some(version) if version != FORMAT_VERSION => Err(OpenError::UnsupportedVersion(version)),
        version => Ok(version.is_some()),
    }
}

/// Returns `None` if the format file is missing or corrupt, and an error if it names a later
/// version or another federation.
pub fn read_format_version(
    disk: &dyn Disk,
    federation: &Federation,
) -> Result<Option<u8>, OpenError> {
    let bytes = read_file(disk, FORMAT_FILE_NAME)?;
    match strip_checksum(&bytes, compute_file_seed(FORMAT_FILE_NAME)) {
        Some([version @ ..=FORMAT_VERSION, id @ ..]) => match id.try_into().map(FederationId) {
            Ok(actual) if actual != federation.id => {
                Err(OpenError::FederationMismatch { expected: federation.id, actual })
            }
            result => Ok(result.ok().map(|_| *version)),
        },
        Some([version, ..]) => Err(OpenError::UnsupportedVersion(*version)),
        _ => Ok(None),
    }
}
