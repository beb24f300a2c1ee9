//! Keeps a server from opening another member's `data/`, whose write-ahead log it would overwrite.

use anyhow::{Result, bail};
use rampart_storage::Disk;
use rampart_types::{Digest, Federation, ServerIndex, encode};

/// Holds a digest, so that no corruption names another member.
const OWNER_FILE_NAME: &str = "owner";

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

/// A failure only leaves the directory unmarked until the next start.
pub(crate) fn write_owner(disk: &dyn Disk, federation: &Federation, own_index: ServerIndex) {
    if read_owner(disk, federation).is_none()
        && let Err(error) = (disk.create_file(OWNER_FILE_NAME))
            .and_then(|file| file.write_at(0, &compute_marker(federation, own_index).0))
    {
        tracing::warn!(%error, "cannot write data/{OWNER_FILE_NAME}");
    }
}
