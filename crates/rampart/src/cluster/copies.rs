//! Starts a development cluster whose whole directory was copied or moved.

use super::Cluster;
use anyhow::{Context, Result};
use rampart_server::{DataStamp, Home};
use rampart_storage::{FileDisk, atomic_file::replace_file};

/// The file that exists while only some of the homes are accepted.
const MARKER_FILE_NAME: &str = ".rampart-copy";

/// Makes the homes of the stopped `cluster` originals if all that have `data/` are copies, and
/// returns whether it did. No server could confirm them, and their one operator has chosen this
/// directory. A second call completes an interrupted one.
pub fn accept_copied_cluster(cluster: &Cluster) -> Result<bool> {
    let marker_path = cluster.genesis.with_file_name(MARKER_FILE_NAME);
    let (copies, others): (Vec<_>, Vec<_>) = (cluster.servers.iter())
        .map(|server| Home::new(&server.home))
        .filter(|home| home.get_data_directory().exists())
        .partition(DataStamp::is_home_copied);
    if !marker_path.exists() && (copies.is_empty() || !others.is_empty()) {
        return Ok(false);
    }
    replace_file(&marker_path, &b""[..])
        .with_context(|| format!("cannot write {}", marker_path.display()))?;
    for home in &copies {
        let path = home.get_data_directory();
        let _lock = FileDisk::open(&path)
            .with_context(|| format!("cannot lock {}; stop its server", path.display()))?;
        DataStamp::open(home).renew_files();
    }
    std::fs::remove_file(&marker_path)
        .with_context(|| format!("cannot remove {}", marker_path.display()))?;
    Ok(true)
}
