//! Refuses to start a development cluster that may be a restored backup.

use super::Cluster;
use anyhow::{Result, bail};
use rampart_server::{Home, RollbackDetector};

/// Fails if some homes of `cluster` hold unconfirmed data, and too few others could confirm it.
pub fn check_copied_homes(cluster: &Cluster) -> Result<()> {
    let homes = cluster.servers.iter().map(|server| Home::new(&server.home));
    // A mirror signs nothing, and confirms nobody.
    let homes = homes.filter(|home| !home.read_config().is_ok_and(|it| home.is_mirror(&it)));
    let (copies, originals): (Vec<_>, Vec<_>) = (homes.filter(Home::has_data_files))
        .map(|home| (RollbackDetector::read(&home).get_doubt(), home))
        .partition(|(doubt, _)| doubt.is_some());
    if let Some((Some(doubt), home)) = copies.first()
        && originals.len() < cluster.load_federation()?.committee.get_weak_quorum()
    {
        bail!(
            "{} of {} homes may hold old data ({}: {doubt}); if the cluster was only upgraded, \
             moved or copied, run `rampart confirm-intact --dir {}`; on a restored backup that \
             voids every later receipt",
            copies.len(),
            cluster.servers.len(),
            home.get_directory().display(),
            cluster.genesis.with_file_name("").display()
        );
    }
    Ok(())
}
