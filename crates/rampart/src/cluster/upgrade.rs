//! Resumes a development cluster whose log follows the legacy commit rules.

use super::Cluster;
use crate::output::print_diagnostic;
use crate::resume::{Resume, ResumeStep};
use anyhow::{Context, Result, ensure};
use rampart_core::ledger::{CertifiedBlock, LedgerStore};
use rampart_server::{EpochState, Home};
use rampart_storage::atomic_file::create_directory;
use rampart_storage::{AccountFile, FileDisk, LogStore, Storage, open_log_read_only};
use rampart_types::{
    CertifiedState, CommitRules, Entry, Epoch, Federation, FederationId, Position,
};
use rayon::prelude::*;
use std::sync::Arc;

/// The directory of the resume's files, which exists only during an upgrade.
const DIRECTORY_NAME: &str = ".rampart-upgrade";
/// The directory in which release 0.2.0 leaves an interrupted upgrade. It may belong to the user.
const PREVIOUS_DIRECTORY_NAME: &str = "upgrade";

/// Runs every operator's steps if the stopped `cluster` needs them, and returns whether it did.
/// An interrupted upgrade starts over.
pub fn upgrade_cluster(cluster: &Cluster) -> Result<bool> {
    let homes: Vec<_> = cluster.servers.iter().map(|server| Home::new(&server.home)).collect();
    let federation = homes[0].read_federation()?;
    let directory = cluster.genesis.with_file_name(DIRECTORY_NAME);
    // It marks an open upgrade of this federation, which the logs may no longer show.
    let marker_directory = directory.join(federation.id.to_string());
    let is_legacy = |head: Arc<CertifiedState>| head.resume_state.rules == CommitRules::Legacy;
    let previous = Resume::new(cluster.genesis.with_file_name(PREVIOUS_DIRECTORY_NAME));
    let states = homes.iter().map(|home| home.read_epoch_state(federation.id));
    let states = states.collect::<Result<Vec<_>>>()?;
    let has_missed_upgrade = states.iter().any(|state| state.epoch > Epoch(0))
        && (homes.iter().zip(&states))
            .any(|(home, state)| state.epoch == Epoch(0) && read_head(home).is_some_and(is_legacy));
    let mut heads = homes.iter().filter_map(read_head);
    let is_due = has_missed_upgrade
        || match previous.has_valid_plan(&federation) {
            true => heads.any(is_legacy),
            false => federation.epoch == Epoch(0) && heads.next().is_some_and(is_legacy),
        };
    if !is_due && !marker_directory.exists() {
        return Ok(false);
    }
    let remove_directory = || {
        std::fs::remove_dir_all(&directory)
            .with_context(|| format!("cannot remove {}", directory.display()))
    };
    if !is_due && is_resume_complete(&homes, &states) {
        return remove_directory().map(|()| false);
    }
    // This precedes every write, so that unmounted volumes remain usable.
    check_intact_count(&federation, homes.iter().filter(|home| home.has_data_files()).count())?;
    // Release 0.1.0 cannot open a directory after this one, so none may be in use.
    for path in homes.iter().map(Home::get_data_directory) {
        FileDisk::open(&path).with_context(|| format!("cannot lock {}", path.display()))?;
    }
    let get_index = |home: &&Home| read_head(home).map(|it| it.certificate.checkpoint.commit_index);
    let planner = homes.par_iter().max_by_key(get_index).expect("a cluster has a server");
    let attempt_directory = create_directory(&marker_directory, 0o777)
        .and_then(|()| tempfile::tempdir_in(&marker_directory))
        .with_context(|| format!("cannot create {}", marker_directory.display()))?;
    let mut resume = Resume::new(attempt_directory.path().to_owned());
    // Failed attempts may have used any number of epochs on some homes.
    for state in states {
        let next_epoch = state.signed_plan.map_or(state.epoch, |plan| plan.epoch) + 1;
        resume.options.confirmed_epoch = resume.options.confirmed_epoch.max(Some(next_epoch));
    }
    copy_longest_log(planner, &homes)?;
    homes.par_iter().try_for_each(|home| resume.run_step(ResumeStep::Export, home).map(drop))?;
    let intact_homes =
        homes.par_iter().filter(|home| resume.has_intact_disk(home).unwrap_or(false));
    check_intact_count(&federation, intact_homes.count())?;
    resume.options.has_checked_disks = true;
    resume.run_step(ResumeStep::Plan, planner)?;
    complete_resume(&resume, &homes)?;
    remove_directory().map(|()| true)
}

/// Fails unless `intact_count` disks include a signer of every certificate.
fn check_intact_count(federation: &Federation, intact_count: usize) -> Result<()> {
    let required_count = federation.committee.get_weak_quorum();
    ensure!(
        intact_count >= required_count,
        "only {intact_count} of {} homes have an intact data directory, but the upgrade needs \
         {required_count}; put back the others, or follow docs/guides/upgrade.md",
        federation.committee.get_size()
    );
    Ok(())
}

/// Returns whether all `homes` have a log, and their `states` are in one epoch that has started.
fn is_resume_complete(homes: &[Home], states: &[EpochState]) -> bool {
    let read_epoch = |home| Some(read_head(home)?.certificate.checkpoint.commit_index.get_epoch());
    let log_epochs: Option<Vec<_>> = homes.iter().map(read_epoch).collect();
    let epoch = log_epochs.into_iter().flatten().max().unwrap_or_default();
    epoch > Epoch(0) && states.iter().all(|it| *it == EpochState { epoch, ..Default::default() })
}

/// Signs and installs the plan of `resume` on `homes`.
fn complete_resume(resume: &Resume, homes: &[Home]) -> Result<()> {
    // A server that is far behind cannot sign. The next step fails unless a quorum has.
    let results = homes
        .par_iter()
        .map(|home| (home.get_directory(), resume.run_step(ResumeStep::Sign, home)));
    results.for_each(|(home, result)| {
        if let Err(error) = result {
            print_diagnostic(format_args!(
                "warning: {} does not sign the upgrade: {error:#}",
                home.display()
            ));
        }
    });
    homes.par_iter().try_for_each(|home| resume.run_step(ResumeStep::Finish, home).map(drop))
}

/// Takes the place of the servers' downloads before a resume.
fn copy_longest_log(source_home: &Home, homes: &[Home]) -> Result<()> {
    let (source, federation) =
        (&open_storage(source_home)?.log_store, source_home.read_federation()?);
    let other_homes =
        homes.par_iter().filter(|it| it.get_directory() != source_home.get_directory());
    other_homes.for_each(|home| {
        let result = open_storage(home)
            .and_then(|mut storage| copy_blocks(&federation.id, source, &mut storage.log_store));
        // The plan fails unless a quorum has the log.
        if let Err(error) = result {
            print_diagnostic(format_args!(
                "warning: cannot extend the log of {}: {error:#}",
                home.get_directory().display()
            ));
        }
    });
    Ok(())
}

fn copy_blocks(id: &FederationId, source: &LogStore, destination: &mut LogStore) -> Result<()> {
    let get_checkpoint = |store: &LogStore| store.get_head().map(|it| it.certificate.checkpoint);
    let get_index = |store: &LogStore| get_checkpoint(store).map(|it| it.commit_index);
    while get_index(destination) < get_index(source) {
        let first = get_checkpoint(destination).map_or(Position(0), |it| it.log_size) + 1;
        let state = source.find_state(first)?.or(source.get_head()).expect("the source has a head");
        let (last, mut entries) = (state.certificate.checkpoint.log_size, Vec::new());
        if first <= last {
            let (bytes, _) = source.read_encoded_entries(first..=last, usize::MAX)?;
            entries = Entry::decode_all_with_stubs(id, first, bytes)?;
        }
        let leaf_hashes = Entry::compute_leaf_hashes(&entries);
        destination.append(&CertifiedBlock { entries, leaf_hashes, state })?;
    }
    Ok(destination.sync()?)
}

fn open_storage(home: &Home) -> Result<Storage> {
    home.open_storage(&home.read_federation()?, home.read_member_keys()?, &home.read_config()?)
}

/// Returns `None` for an empty or unreadable log, which its server reports and downloads again.
fn read_head(home: &Home) -> Option<Arc<CertifiedState>> {
    let federation = home.read_federation().ok()?;
    if home.find_old_format(&federation).ok()?.is_some() {
        let report = home.open_old_data(&federation, &|_| Ok(())).ok()?.check_log().ok()?;
        return report.head.filter(|_| report.loss_cause.is_none()).map(Arc::new);
    }
    let disk = Arc::new(FileDisk::open_read_only(&home.get_data_directory()).ok()?);
    open_log_read_only(disk, &federation, AccountFile::default()).ok()?.get_head()
}
