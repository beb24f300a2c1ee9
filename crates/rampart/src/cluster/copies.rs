//! Starts a development cluster whose whole directory was copied or moved.

use super::Cluster;
use anyhow::{Context, Result};
use rampart_server::{Home, RollbackDetector, STAMP_FILE_NAME};
use rampart_storage::{FileDisk, atomic_file::replace_file};

/// The file that exists while only some of the homes are accepted.
const MARKER_FILE_NAME: &str = ".rampart-copy";

/// Makes the homes of the stopped `cluster` originals if all that have data are copies, and
/// returns whether it did. No server could confirm them, and their one operator has chosen this
/// directory. A second call completes an interrupted one.
pub fn accept_copied_cluster(cluster: &Cluster) -> Result<bool> {
    let marker_path = cluster.genesis.with_file_name(MARKER_FILE_NAME);
    let (copies, others): (Vec<_>, Vec<_>) = (cluster.servers.iter())
        .map(|server| Home::new(&server.home))
        .filter(|home| !has_lost_data(home))
        .partition(RollbackDetector::is_home_copied);
    if !marker_path.exists() && (copies.is_empty() || !others.is_empty()) {
        return Ok(false);
    }
    replace_file(&marker_path, &b""[..])
        .with_context(|| format!("cannot write {}", marker_path.display()))?;
    for home in &copies {
        let path = home.get_data_directory();
        let _lock = FileDisk::open(&path)
            .with_context(|| format!("cannot lock {}; stop its server", path.display()))?;
        RollbackDetector::open(home).renew_files();
    }
    std::fs::remove_file(&marker_path)
        .with_context(|| format!("cannot remove {}", marker_path.display()))?;
    Ok(true)
}

/// Returns whether `data/` of `home` is missing or empty, or has lost its stamp while the home has
/// one. Its server then signs only after its peers have answered.
fn has_lost_data(home: &Home) -> bool {
    let data_directory = home.get_data_directory();
    let [has_data_stamp, has_home_stamp] =
        [&data_directory, home.get_directory()].map(|it| it.join(STAMP_FILE_NAME).exists());
    !data_directory.exists()
        || data_directory.read_dir().is_ok_and(|mut entries| entries.next().is_none())
        || (has_home_stamp && !has_data_stamp)
}
