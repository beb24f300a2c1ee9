//! Resumes a development cluster whose log follows the legacy commit rules.

use super::Cluster;
use crate::resume::Resume;
use anyhow::{Context, Result};
use rampart_server::Home;
use rampart_storage::{AccountFile, FileDisk, open_log_read_only};
use rampart_types::{CertifiedState, CommitRules, Epoch};
use rayon::prelude::*;
use std::sync::Arc;

/// Runs every operator's steps if the stopped `cluster` needs them, and returns whether it did.
/// A second call completes an interrupted one.
pub fn upgrade_cluster(cluster: &Cluster) -> Result<bool> {
    let directory = cluster.genesis.with_file_name("upgrade");
    let resume = Resume::new(directory.clone());
    let homes: Vec<_> = cluster.servers.iter().map(|server| Home::new(&server.home)).collect();
    if !resume.get_plan_path().exists() {
        let is_legacy = |head: Arc<CertifiedState>| head.resume_state.rules == CommitRules::Legacy;
        if homes[0].read_federation()?.epoch > Epoch(0)
            || !homes.iter().find_map(read_head).is_some_and(is_legacy)
        {
            return Ok(false);
        }
        homes.par_iter().try_for_each(|home| resume.export_commits(home).map(drop))?;
        let get_index =
            |home: &&Home| read_head(home).map(|it| it.certificate.checkpoint.commit_index);
        resume
            .create_plan(homes.par_iter().max_by_key(get_index).expect("a cluster has a server"))?;
    }
    // A server that is far behind cannot sign. The next step fails unless a quorum has.
    let results = homes.par_iter().map(|home| (home.get_directory(), resume.sign_plan(home)));
    results.for_each(|(home, result)| {
        if let Err(error) = result {
            eprintln!("warning: {} does not sign the upgrade: {error:#}", home.display());
        }
    });
    homes.par_iter().try_for_each(|home| resume.install_epoch(home).map(drop))?;
    std::fs::remove_file(resume.get_plan_path())
        .and_then(|()| std::fs::remove_dir_all(&directory))
        .with_context(|| format!("cannot remove {}", directory.display()))?;
    Ok(true)
}

/// Returns `None` for an empty or unreadable log, which its server reports and downloads again.
fn read_head(home: &Home) -> Option<Arc<CertifiedState>> {
    let disk = Arc::new(FileDisk::open_read_only(&home.get_data_directory()).ok()?);
    open_log_read_only(disk, &home.read_federation().ok()?, AccountFile::default()).ok()?.get_head()
}
