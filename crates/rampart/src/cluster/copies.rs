//! Refuses to start a development cluster that may be a restored backup.

use super::Cluster;
use anyhow::{Result, bail};
use rampart_server::{Home, RollbackDetector};
use rampart_types::Configuration;

/// Fails if some members' homes of `cluster` hold unconfirmed data, and too few others could confirm it.
pub fn check_copied_homes(cluster: &Cluster) -> Result<()> {
    let homes = cluster.servers.iter().map(|server| Home::new(&server.home));
    let configuration = read_newest_configuration(cluster)?;
    // A mirror or a former member signs nothing, and confirms nobody.
    let homes = homes.filter(|home| match home.read_member_keys() {
        Ok(keys) => configuration.find_member(&keys.member_id).is_some(),
        Err(_) => false,
    });
    let (copies, originals): (Vec<_>, Vec<_>) = (homes.filter(Home::has_data_files))
        .map(|home| (RollbackDetector::read(&home).get_doubt(), home))
        .partition(|(doubt, _)| doubt.is_some());
    if let Some((Some(doubt), home)) = copies.first()
        && originals.len() < configuration.get_committee().get_weak_quorum()
    {
        bail!(
            "{} of {} homes may hold old data ({}: {doubt}); if the cluster was only upgraded, \
             moved or copied, run `rampart confirm-intact --dir {}`; on a restored backup that \
             voids every later receipt",
            copies.len(),
            configuration.members.len(),
            home.get_directory().display(),
            cluster.genesis.with_file_name("").display()
        );
    }
    Ok(())
}

/// Returns the last configuration of the longest chain in the homes. Each server verifies its own.
fn read_newest_configuration(cluster: &Cluster) -> Result<Configuration> {
    let chains = cluster.servers.iter().filter_map(|it| Home::new(&it.home).read_chain().ok());
    let chain = chains.max_by_key(Vec::len).unwrap_or_default();
    let founders = cluster.load_federation()?.configuration.clone();
    Ok(chain.iter().try_fold(founders, |previous, it| previous.apply_change(&it.change))?)
}
