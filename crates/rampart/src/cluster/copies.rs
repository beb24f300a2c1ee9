//! Starts a development cluster whose whole directory was copied or moved.

use super::Cluster;
use anyhow::{Context, Result};
use rampart_server::{DataStamp, Home};
use rampart_storage::FileDisk;

/// Makes the homes of the stopped `cluster` originals if all are copies, and returns whether it did.
/// No server could confirm them, and their one operator has chosen this directory.
pub fn accept_copied_cluster(cluster: &Cluster) -> Result<bool> {
    let homes: Vec<_> = cluster.servers.iter().map(|server| Home::new(&server.home)).collect();
    if !homes.iter().all(DataStamp::is_home_copied) {
        return Ok(false);
    }
    for home in &homes {
        let path = home.get_data_directory();
        let _lock =
            FileDisk::open(&path).with_context(|| format!("cannot lock {}", path.display()))?;
        DataStamp::open(home).renew_files();
    }
    Ok(true)
}
