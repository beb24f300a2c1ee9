//! The conditions of a plan that no option overrides.

use super::conflicts::KnownCertificate;
use super::exports::ExportSummary;
use anyhow::{Result, bail, ensure};
use rampart_types::{Checkpoint, CommitIndex, Epoch, Position, ServerSet};
use std::cmp::Ordering;

/// The number of epochs that a plan may skip without a confirmation. It keeps one plan from using
/// up all epochs.
const MAX_EPOCH_INCREMENT: u64 = 16;

/// Returns the epoch of a new plan on a server that has used `own_epoch`.
pub(super) fn select_epoch(
    own_epoch: Epoch,
    exports: &[ExportSummary],
    certificates: &[KnownCertificate],
    confirmed_epoch: Option<Epoch>,
) -> Result<Epoch> {
    let used_epochs = exports.iter().map(|export| export.used_epoch);
    let max_epoch = Epoch::MAX.min(own_epoch + MAX_EPOCH_INCREMENT);
    let epoch = used_epochs
        .filter(|it| *it < max_epoch)
        .chain(certificates.iter().map(KnownCertificate::get_epoch))
        .fold(own_epoch, Ord::max)
        + 1;
    let epoch = epoch.max(confirmed_epoch.unwrap_or_default());
    ensure!(epoch <= Epoch::MAX, "the plan would start epoch {epoch}; the last is {}", Epoch::MAX);
    Ok(epoch)
}

/// Fails unless a server that has used `own_epoch` may sign the epoch that starts with `planned`.
pub(super) fn check_epoch(
    planned: Checkpoint,
    own_epoch: Epoch,
    has_signed_plan: bool,
    certificates: &[KnownCertificate],
    confirmed_epoch: Option<Epoch>,
) -> Result<()> {
    let epoch = planned.commit_index.get_epoch();
    ensure!(
        epoch > own_epoch || has_signed_plan,
        "the plan starts epoch {epoch}, but this server has used epoch {own_epoch} for another \
         plan; to start over, use a new --dir and create the plan with this server's export"
    );
    ensure!(epoch <= Epoch::MAX, "the plan starts epoch {epoch}; the last one is {}", Epoch::MAX);
    ensure!(
        epoch <= own_epoch + MAX_EPOCH_INCREMENT || confirmed_epoch == Some(epoch),
        "the plan skips from epoch {own_epoch} to {epoch}; if other servers have used the \
         epochs between, repeat the command with --epoch {epoch}"
    );
    let is_later = |it: &&KnownCertificate| it.get_epoch() >= epoch && it.checkpoint != planned;
    if let Some(certificate) = certificates.iter().find(is_later) {
        bail!(
            "the plan starts epoch {epoch}, but {certificate} in epoch {}; run `rampart resume finish` \
             with the files of that epoch, or plan again with that certificate in a new --dir",
            certificate.get_epoch()
        );
    }
    Ok(())
}

/// Fails if the planner, whose log is of `log_epoch` and whose replay ends with the commit
/// `replayed_index`, cannot see all commits of `export`.
pub(super) fn check_export(
    export: &ExportSummary,
    log_epoch: Epoch,
    replayed_index: CommitIndex,
) -> Result<()> {
    let ExportSummary { server, head: Some(head), last_index, .. } = *export else { return Ok(()) };
    let epoch = head.commit_index.get_epoch();
    ensure!(
        epoch <= log_epoch,
        "the log of server {server} is in epoch {epoch}, so a quorum has signed that epoch's plan; \
         run `rampart resume finish` with it and that server's export, or create the plan on that \
         server. If `finish` refuses, plan without that export"
    );
    ensure!(
        head.commit_index <= replayed_index || last_index <= head.commit_index,
        "server {server} has exported the commits after {}, but this server's replay ends at commit \
         {replayed_index}; create the plan on that server",
        head.commit_index
    );
    Ok(())
}

pub(super) fn describe_further_entries(exporters: ServerSet) -> String {
    match exporters.is_empty() {
        true => "this server has executed entries".to_owned(),
        false => format!("the exports of servers {exporters:?} give entries"),
    }
}

/// Fails unless the checkpoint that this server has `computed` is the `planned` one.
pub(super) fn compare_with_plan(
    computed: Checkpoint,
    planned: Checkpoint,
    exporters: ServerSet,
) -> Result<()> {
    let (Position(computed_size), Position(planned_size)) = (computed.log_size, planned.log_size);
    let advice = match computed_size.cmp(&planned_size) {
        Ordering::Equal if computed == planned => return Ok(()),
        Ordering::Equal => "the entries differ; see \"Resolve a fork\" in docs/guides/recover.md",
        Ordering::Less => {
            "run this server until it has downloaded the log, and sign; skip to `finish` only once \
             f + 1 servers with intact disks have signed"
        }
        Ordering::Greater => &format!(
            "{} after the plan, and a client may hold a receipt of them; export, and plan again",
            describe_further_entries(exporters)
        ),
    };
    bail!(
        "the plan ends at position {planned_size}, and this server's replay at {computed_size}: {advice}"
    )
}
