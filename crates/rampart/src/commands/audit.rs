//! `rampart audit`: checks a server's whole stored log without modifying it.

use super::migrate::copy_old_log;
use crate::output::{Output, create_progress_bar};
use anyhow::{Context as _, Result};
use indicatif::MultiProgress;
use rampart_core::ledger::AccountRules;
use rampart_server::{Home, stores::HistorySource};
use rampart_storage::audit::{Audit, AuditProgress, AuditStart};
use rampart_storage::{FileDisk, open_log_read_only, read_live_directory};
use rampart_types::Position;
use rampart_types::crypto::{FederationVerifier, verify_genesis_keys};
use std::sync::{Arc, Mutex};
use std::{io, ops::RangeInclusive, path::PathBuf};

/// A running server removes its oldest snapshots, so a repeated audit starts at a later one.
const SKIPPED_SNAPSHOTS_PER_ATTEMPT: usize = 4;

/// The arguments of `rampart audit`.
#[derive(clap::Args)]
pub struct AuditArguments {
    /// The server's home directory. The server may be running
    #[arg(long)]
    home: PathBuf,
    /// Start at genesis, with the pruned entries from an export (file:// or s3://) or an archive's API
    #[arg(long = "history", value_name = "URL")]
    history_url: Option<String>,
}

/// Audits the log and prints what was checked. The first defect is the error.
pub fn run_audit(arguments: AuditArguments, output: Output) -> Result<()> {
    let home = Home::new(arguments.home);
    let federation = Arc::new(home.read_federation()?);
    verify_genesis_keys(&federation)?;
    let accounts = home.open_accounts(&federation)?;
    let data_directory = home.get_data_directory();
    let context = || format!("cannot read the log in {}", data_directory.display());
    let copy = copy_old_log(&home, &federation).with_context(context)?;
    let log_directory = copy.as_ref().map_or(&*data_directory, |copy| copy.path());
    let disk = Arc::new(FileDisk::open_read_only(log_directory).with_context(context)?);
    let source = arguments.history_url.map(|url| HistorySource::open(&url, &federation));
    let source = source.transpose()?.map(Mutex::new);
    let read_history =
        source.as_ref().map(|source| move |positions| read_history(source, positions));
    let verifier = &FederationVerifier::new(federation.clone())?;
    let report = read_live_directory(&*disk, |attempt_index| {
        let log = open_log_read_only(disk.clone(), &federation, accounts.clone())
            .with_context(context)?;
        let parameters = federation.get_parameters();
        let day_count = log.get_head().map_or(0, |head| head.certificate.checkpoint.day.0);
        let step_count = parameters.day_iterations.saturating_mul(day_count.into());
        let bars = MultiProgress::new();
        let label = if attempt_index == 0 { "entries" } else { "entries, again" };
        let entry_bar = bars.add(create_progress_bar(label, log.get_log_size().0));
        let day_bar = bars.add(create_progress_bar("day proof steps", step_count));
        let audit = Audit {
            federation: &federation,
            verifier,
            accounts: &accounts,
            log: &log,
            report_progress: &|progress| match progress {
                AuditProgress::Entries(count) => entry_bar.inc(count),
                AuditProgress::DayIterations(count) => day_bar.inc(count),
            },
        };
        let skipped_count = SKIPPED_SNAPSHOTS_PER_ATTEMPT * attempt_index;
        let start = match &read_history {
            Some(read_history) => AuditStart::Genesis(read_history),
            None => AuditStart::Snapshot { skipped_count },
        };
        audit.run_from(start, Box::new(AccountRules::new(parameters))).context("audit failed")
    })?;
    let mut text = format!(
        "The log is valid.\n  entries       {}\n  certificates  {}\n  day proofs    {} ({} not \
         stored, recomputed)\n  root          {}",
        report.entry_count,
        report.certificate_count,
        report.day_count,
        report.recomputed_day_count,
        report.log_root
    );
    if report.first_position.0 > 1 {
        text += &format!(
            "\n  start         position {}, after a sealed snapshot",
            report.first_position
        );
    }
    if report.older_entry_count > 0 {
        text += &format!(
            "\n  older         {} stored entries, whose signatures and inclusion are valid",
            report.older_entry_count
        );
    }
    if report.dropped_body_count > 0 {
        text +=
            &format!("\n  dropped       {} bodies of rejected events", report.dropped_body_count);
    }
    if report.erased_body_count > 0 {
        text += &format!(
            "\n  erased        {} bodies that enacted orders name",
            report.erased_body_count
        );
    }
    if report.withheld_body_count > 0 {
        text += &format!(
            "\n  withheld      {} bodies, which are erased here or not fetched yet",
            report.withheld_body_count
        );
    }
    if report.discarded_bytes > 0 {
        text += &format!(
            "\n  discarded     {} B of torn or corrupt records, which the log does not need",
            report.discarded_bytes
        );
    }
    output.print_result(&report, text)
}

fn read_history(
    source: &Mutex<HistorySource>,
    positions: RangeInclusive<Position>,
) -> io::Result<(bytes::Bytes, u64)> {
    let result = source.lock().expect("a panic ends the command").read_entries(*positions.start());
    let mut entries = result.map_err(|error| io::Error::other(format!("{error:#}")))?;
    entries.retain(|entry| positions.contains(&entry.position));
    let mut bytes = Vec::new();
    entries.iter().for_each(|entry| entry.encode_into(&mut bytes));
    Ok((bytes.into(), entries.len() as u64))
}
