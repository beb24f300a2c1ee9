//! Atomic, durable writes of whole files outside the data directory.
//!
//! The contents go to a temporary file that is synced and then renamed. A failure leaves no partial
//! file at the path, and a handle of a replaced file stays valid. No write follows a symbolic
//! link at the last component of its path.

use rustix::fs::{Mode, OFlags, open, renameat};
use std::{
    fs::{DirBuilder, File, Metadata, OpenOptions, Permissions},
    io::{self, Read},
    os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt},
    path::{self, Path, PathBuf},
};
use tempfile::NamedTempFile;

/// Creates or replaces the file at `path`. A replaced file's permissions are kept, less the umask.
pub fn replace_file(path: &Path, contents: impl Read) -> io::Result<()> {
    let metadata = path.symlink_metadata().ok().filter(Metadata::is_file);
    let mode = metadata.map_or(0o666, |metadata| metadata.permissions().mode());
    write_temporary_file(path, contents, mode)?.persist(path)?;
    sync_parent_directory(path)
}

/// Creates a file that only its owner can read. Fails if `path` exists.
pub fn create_private_file(path: &Path, contents: impl Read) -> io::Result<()> {
    write_temporary_file(path, contents, 0o600)?.persist_noclobber(path)?;
    sync_parent_directory(path)
}

/// Creates or replaces `name` in `directory`, whose parent others can modify. Fails if `directory`
/// is a symbolic link, even one that appears during the call.
pub fn replace_file_in_directory(
    directory: &Path,
    name: &str,
    contents: impl Read,
) -> io::Result<()> {
    let handle = File::from(open(
        directory,
        OFlags::DIRECTORY | OFlags::NOFOLLOW | OFlags::CLOEXEC,
        Mode::empty(),
    )?);
    let file = write_temporary_file(directory, contents, 0o666)?;
    renameat(rustix::fs::CWD, file.path(), &handle, name)?;
    handle.sync_all()
}

/// Returns options with which opening a symbolic link fails, for files that are written in place.
pub fn create_no_follow_options() -> OpenOptions {
    let mut options = File::options();
    options.custom_flags(OFlags::NOFOLLOW.bits() as i32);
    options
}

/// Creates the directory at `path` with the permission bits `mode`, unless it exists. Missing
/// ancestors get the default permissions.
pub fn create_directory(path: &Path, mode: u32) -> io::Result<()> {
    if path.exists() {
        return Ok(());
    }
    create_directory(&get_parent_directory(path)?, 0o777)?;
    // `recursive` also tolerates a directory that another thread has created meanwhile.
    DirBuilder::new().recursive(true).mode(mode).create(path)?;
    sync_parent_directory(path)
}

fn write_temporary_file(
    path: &Path,
    mut contents: impl Read,
    mode: u32,
) -> io::Result<NamedTempFile> {
    let mut file = tempfile::Builder::new()
        .permissions(Permissions::from_mode(mode))
        .tempfile_in(get_parent_directory(path)?)?;
    io::copy(&mut contents, file.as_file_mut())?;
    file.as_file().sync_all()?;
    Ok(file)
}

/// The fsync of a file or directory does not make its name durable.
fn sync_parent_directory(path: &Path) -> io::Result<()> {
    File::open(get_parent_directory(path)?)?.sync_all()
}

fn get_parent_directory(path: &Path) -> io::Result<PathBuf> {
    let mut path = path::absolute(path)?;
    path.pop();
    Ok(path)
}
