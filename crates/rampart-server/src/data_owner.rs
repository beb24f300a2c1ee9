//! Keeps a server from opening another member's `data/`, whose write-ahead log it would overwrite.

use crate::ServerHandle;
use anyhow::{Result, bail};
use rampart_storage::{Disk, FileDisk, atomic_file::replace_file};
use rampart_types::{Digest, Federation, MemberId, ServerIndex, encode};
use std::path::{Path, PathBuf};
use std::time::Duration;

/// Holds a digest, so that no corruption names another member.
pub(crate) const OWNER_FILE_NAME: &str = "owner";
const POLL_INTERVAL: Duration = Duration::from_millis(250);

/// Returns the index that `id` has in the genesis.
pub(crate) fn find_founder(federation: &Federation, id: MemberId) -> Option<ServerIndex> {
    let index =
        federation.genesis.servers.iter().position(|server| server.identity_key.0 == id.0)?;
    Some(ServerIndex(index as u16))
}

/// A founder's marker is one digest, and that of a later member starts with its ID.
fn build_marker(federation: &Federation, id: MemberId) -> Vec<u8> {
    let hash = |content: Vec<u8>| {
        Digest::compute_sha256(&[b"rampart/owner/v1", &federation.id.0, &content]).0
    };
    match find_founder(federation, id) {
        Some(index) => hash(encode(&index)).into(),
        None => [id.0, hash(encode(&id))].concat(),
    }
}

/// Returns `None` if the file is missing or damaged.
fn read_owner(disk: &dyn Disk, federation: &Federation) -> Option<MemberId> {
    let bytes =
        disk.open_file_read_only(OWNER_FILE_NAME).ok()?.read_at(0, 2 * size_of::<Digest>()).ok()?;
    let founders = federation.genesis.servers.iter().map(|server| MemberId(server.identity_key.0));
    founders
        .chain(bytes.first_chunk().copied().map(MemberId))
        .find(|id| build_marker(federation, *id) == bytes[..])
}

pub(crate) fn check_owner(
    disk: &dyn Disk,
    federation: &Federation,
    own_id: MemberId,
) -> Result<()> {
    let Some(owner) = read_owner(disk, federation).filter(|owner| *owner != own_id) else {
        return Ok(());
    };
    let [owner, own] = [owner, own_id]
        .map(|id| find_founder(federation, id).map_or(id.to_string(), |it| it.to_string()));
    bail!(
        "it belongs to server {owner}, but keys/ to server {own}; if it is a copy that server \
         {owner} does not need, delete its file `{OWNER_FILE_NAME}`"
    )
}

/// A failure only leaves `directory` unmarked until the next start.
pub(crate) fn write_owner(directory: &Path, federation: &Federation, own_id: MemberId) {
    let result =
        FileDisk::open_read_only(directory).and_then(|disk| match read_owner(&disk, federation) {
            Some(_) => Ok(()),
            None => replace_file(
                &directory.join(OWNER_FILE_NAME),
                &build_marker(federation, own_id)[..],
            ),
        });
    if let Err(error) = result {
        tracing::warn!(%error, "cannot write data/{OWNER_FILE_NAME}");
    }
}

/// Marks a `directory` on which the server had to recover first.
pub(crate) async fn write_owner_once_current(handle: ServerHandle, directory: PathBuf) {
    while !handle.is_log_current() {
        tokio::time::sleep(POLL_INTERVAL).await;
    }
    let Some(own_id) = handle.get_member_id() else { return };
    tokio::task::spawn_blocking(move || write_owner(&directory, handle.get_federation(), own_id));
}
