//! Tells the formats' files apart, and records the phase of a migration.

use crate::MigrationError;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_storage::checksum::{read_sealed_file, write_sealed_file};
use rampart_storage::{
    Disk, FORMAT_VERSION, OpenError, ZeroFillDisk, read_format_version, write_format_file,
};
use rampart_types::Federation;
use std::{io, ops::RangeInclusive, sync::Arc};

pub(crate) const OLD_VERSIONS: RangeInclusive<u8> = 2..=4;
/// Exists from before the first new file until after the last old one.
const STATE_FILE_NAME: &str = "migration";
/// The files that a conversion creates, by the start of their names.
const NEW_FILE_PREFIXES: &[&str] = &[
    "accounts",
    "chunk-",
    "entries-",
    "head-",
    "ids-",
    "index-manifest",
    "nodes-",
    "offsets-",
    "secret-",
    "shard-",
    "snapshot-",
    "states-",
    "table-",
    "tree-",
];

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) enum MigrationState {
    /// The new files may hold entries that the old log has not, and must be deleted.
    Obsolete,
    /// The log is converted and read back up to the state frame at this offset of the old log.
    Converting { state_offset: Option<u64> },
    /// The old files are deleted once `format` is current, except those that are renamed.
    Converted { archived_names: Vec<String> },
}

impl MigrationState {
    /// An empty or corrupt file means [`Self::Obsolete`].
    pub fn read(disk: &Arc<dyn Disk>) -> io::Result<Option<Self>> {
        let state = read_sealed_file(&ZeroFillDisk::new(disk.clone()), STATE_FILE_NAME)?;
        let has_file = disk.list_files()?.contains_key(STATE_FILE_NAME);
        Ok(state.or(has_file.then_some(Self::Obsolete)))
    }

    pub fn write(&self, disk: &dyn Disk) -> io::Result<()> {
        match self {
            // A truncation succeeds on a full disk too.
            Self::Obsolete => disk.create_file(STATE_FILE_NAME)?.sync(),
            _ => write_sealed_file(disk, STATE_FILE_NAME, self),
        }
    }
}

/// Returns the number in the name `PREFIXNUMBER`.
pub(crate) fn parse_number(name: &str, prefix: &str) -> Option<u64> {
    name.strip_prefix(prefix)?.parse().ok()
}

/// Like [`parse_number`] for a file offset, which has 20 digits.
pub(crate) fn parse_offset(name: &str, prefix: &str) -> Option<u64> {
    parse_number(name, prefix).filter(|offset| name == format!("{prefix}{offset:020}"))
}

/// Returns the log offset in the name `detached-OFFSET-NUMBER`.
pub(crate) fn parse_detached_offset(name: &str) -> Option<u64> {
    let (prefix, number) = name.rsplit_once('-')?;
    parse_number(number, "").and(parse_offset(prefix, "detached-"))
}

pub(crate) fn is_payload_file(name: &str) -> bool {
    parse_offset(name, "payload-").or(parse_offset(name, "patch-")).is_some()
}

pub(crate) fn holds_old_entries(name: &str) -> bool {
    parse_offset(name, "log-").or(parse_detached_offset(name)).is_some() || is_payload_file(name)
}

fn is_old_file(name: &str) -> bool {
    let name = name.strip_suffix(".tmp").unwrap_or(name);
    holds_old_entries(name)
        || parse_number(name, "index-").is_some()
        || ["detached", "frames", "snapshot", "synced-end", "tree"].contains(&name)
}

pub(crate) fn is_new_file(name: &str) -> bool {
    let name = name.strip_suffix(".tmp").unwrap_or(name);
    let mut suffixes = NEW_FILE_PREFIXES.iter().filter_map(|prefix| name.strip_prefix(prefix));
    suffixes.any(|suffix| suffix.bytes().all(|byte| byte.is_ascii_hexdigit() || byte == b'-'))
}

fn list_new_files(disk: &dyn Disk) -> io::Result<impl Iterator<Item = String>> {
    Ok(disk.list_files()?.into_keys().filter(|name| is_new_file(name)))
}

fn read_version(disk: &Arc<dyn Disk>, federation: &Federation) -> Result<Option<u8>, OpenError> {
    read_format_version(&ZeroFillDisk::new(disk.clone()), federation)
}

/// Returns the format version of a directory that needs a migration.
pub fn find_old_version(
    disk: &Arc<dyn Disk>,
    federation: &Federation,
) -> Result<Option<u8>, MigrationError> {
    if let Some(version) = read_version(disk, federation)? {
        return Ok(OLD_VERSIONS.contains(&version).then_some(version));
    }
    // The newest old format includes the others.
    let is_old = match MigrationState::read(disk)? {
        Some(MigrationState::Converted { .. }) => false,
        Some(MigrationState::Converting { .. }) => true,
        Some(MigrationState::Obsolete) => return Err(MigrationError::UnknownPhase),
        None => {
            list_new_files(&**disk)?.next().is_none()
                && disk.list_files()?.keys().any(|name| is_old_file(name))
        }
    };
    Ok(is_old.then_some(*OLD_VERSIONS.end()))
}

/// Replaces a missing or corrupt `format`, which tells a bad sector from an outage of the device.
pub(crate) fn restore_format_file(
    disk: &Arc<dyn Disk>,
    federation: &Federation,
) -> Result<(), OpenError> {
    if read_version(disk, federation)?.is_none() {
        write_format_file(&**disk, *OLD_VERSIONS.end(), federation)?;
    }
    Ok(())
}

/// Starts or continues a conversion into `disk`. Returns the offset of its last state frame.
pub(crate) fn start_conversion(disk: &Arc<dyn Disk>) -> Result<Option<u64>, MigrationError> {
    match MigrationState::read(disk)? {
        Some(MigrationState::Converting { state_offset: Some(offset) }) => return Ok(Some(offset)),
        Some(MigrationState::Obsolete) => remove_new_files(&**disk)?,
        Some(_) => {}
        None => {
            if let Some(name) = list_new_files(&**disk)?.next() {
                return Err(MigrationError::MixedFormats(name));
            }
        }
    }
    MigrationState::Converting { state_offset: None }.write(&**disk)?;
    Ok(None)
}

pub(crate) fn remove_new_files(disk: &dyn Disk) -> io::Result<()> {
    MigrationState::Obsolete.write(disk)?;
    list_new_files(disk)?.try_for_each(|name| disk.remove_file(&name))?;
    disk.sync_directory()
}

/// Deletes the files of an incomplete migration, and returns whether there was one.
pub fn cancel_migration(
    disk: &Arc<dyn Disk>,
    federation: &Federation,
) -> Result<bool, MigrationError> {
    if find_old_version(disk, federation)?.is_none() || MigrationState::read(disk)?.is_none() {
        return Ok(false);
    }
    remove_new_files(&**disk)?;
    disk.remove_file(STATE_FILE_NAME)?;
    disk.sync_directory()?;
    Ok(true)
}

/// Ends a migration that has passed its commit point.
pub(crate) fn remove_old_files(
    disk: &Arc<dyn Disk>,
    federation: &Federation,
) -> Result<(), OpenError> {
    let Some(state) = MigrationState::read(disk)? else { return Ok(()) };
    if let Some(version) = read_version(disk, federation)?.filter(|it| *it != FORMAT_VERSION) {
        return Err(OpenError::UnsupportedVersion(version));
    }
    // After a crash of the process, the commit point can be visible but not durable.
    write_format_file(&**disk, FORMAT_VERSION, federation)?;
    for name in disk.list_files()?.into_keys().filter(|name| is_old_file(name)) {
        match &state {
            MigrationState::Converted { archived_names } if !archived_names.contains(&name) => {
                disk.remove_file(&name)?
            }
            _ => disk.rename_file(&name, &format!("archived-{name}"))?,
        }
    }
    disk.sync_directory()?;
    disk.remove_file(STATE_FILE_NAME)?;
    Ok(disk.sync_directory()?)
}
