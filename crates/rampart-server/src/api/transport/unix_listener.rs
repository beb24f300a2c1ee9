//! The Unix socket of a proxy on the same host.

use anyhow::{Result, bail};
use std::fs::{self, Permissions};
use std::os::unix::fs::{FileTypeExt, PermissionsExt};
use std::{io::ErrorKind, path::Path};
use tokio::net::{UnixListener, UnixStream};

/// Listens at `path`, in place of a socket that an earlier process left there.
///
/// Every local user who can reach `path` may connect, as to a port on loopback.
pub async fn bind_unix_listener(path: &Path) -> Result<UnixListener> {
    if let Ok(metadata) = fs::symlink_metadata(path) {
        if !metadata.file_type().is_socket() {
            bail!("the file exists and is not a socket");
        }
        match UnixStream::connect(path).await {
            Err(error) if error.kind() == ErrorKind::ConnectionRefused => fs::remove_file(path)?,
            Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error.into()),
            _ => bail!("another process listens there"),
        }
    }
    let listener = UnixListener::bind(path)?;
    fs::set_permissions(path, Permissions::from_mode(0o666))?;
    Ok(listener)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn only_an_abandoned_socket_is_replaced() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("api.sock");
        let read_error = async || bind_unix_listener(&path).await.unwrap_err().to_string();
        let listener = bind_unix_listener(&path).await.unwrap();
        assert!(read_error().await.contains("another process"));
        drop(listener);
        bind_unix_listener(&path).await.unwrap();
        fs::remove_file(&path).unwrap();
        fs::write(&path, "content").unwrap();
        assert!(read_error().await.contains("not a socket"));
        assert_eq!(fs::read_to_string(&path).unwrap(), "content");
    }
}
