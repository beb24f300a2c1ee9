//! Keeps a server from opening another member's `data/`, whose write-ahead log it would overwrite.

use crate::ServerHandle;
use anyhow::{Result, bail};
use rampart_storage::{Disk, FileDisk, atomic_file::replace_file};
use rampart_types::{Digest, Federation, ServerIndex, api::ServerState, encode};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Holds a digest, so that no corruption names another member.
pub(crate) const OWNER_FILE_NAME: &str = "owner";
const POLL_INTERVAL: Duration = Duration::from_millis(250);

fn compute_marker(federation: &Federation, server: ServerIndex) -> Digest {
    Digest::compute_sha256(&[b"rampart/owner/v1", &encode(&(federation.id, server))])
}

/// Returns `None` if the file is missing or damaged.
fn read_owner(disk: &dyn Disk, federation: &Federation) -> Option<ServerIndex> {
    let bytes =
        disk.open_file_read_only(OWNER_FILE_NAME).ok()?.read_at(0, size_of::<Digest>()).ok()?;
    federation
        .committee
        .iter()
        .find(|server| compute_marker(federation, *server).0[..] == bytes[..])
}

pub(crate) fn check_owner(
    disk: &dyn Disk,
    federation: &Federation,
    own_index: ServerIndex,
) -> Result<()> {
    match read_owner(disk, federation) {
        Some(owner) if owner != own_index => bail!(
            "it belongs to server {owner}, but keys/server.json to server {own_index}; if it is a \
             copy that server {owner} does not need, delete its file `{OWNER_FILE_NAME}`"
        ),
        _ => Ok(()),
    }
}

/// A failure only leaves `directory` unmarked until the next start.
pub(crate) fn write_owner(directory: &Path, federation: &Federation, own_index: ServerIndex) {
    let result =
        FileDisk::open_read_only(directory).and_then(|disk| match read_owner(&disk, federation) {
            Some(_) => Ok(()),
            None => replace_file(
                &directory.join(OWNER_FILE_NAME),
                &compute_marker(federation, own_index).0[..],
            ),
        });
    if let Err(error) = result {
        tracing::warn!(%error, "cannot write data/{OWNER_FILE_NAME}");
    }
}

/// Marks a `directory` on which the server had to recover first.
pub(crate) async fn write_owner_once_current(handle: ServerHandle, directory: PathBuf) {
    while handle.get_label().state != ServerState::Current {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let own_index = handle.get_context().own_index;
    tokio::task::spawn_blocking(move || {
        write_owner(&directory, handle.get_federation(), own_index)
    });
}
