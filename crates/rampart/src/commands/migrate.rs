//! `rampart migrate`: converts the `data/` of an earlier release.

use crate::output::{Output, create_progress_bar, print_diagnostic};
use crate::resume::check_owner;
use anyhow::{Context as _, Result, bail};
use rampart_migrate::{LogReport, Progress};
use rampart_server::Home;
use rampart_storage::{FORMAT_VERSION, FileDisk, OpenError};
use rampart_types::Federation;
use serde_json::{Value, json};
use std::{io, path::PathBuf, sync::Arc};
use tempfile::TempDir;

/// The arguments of `rampart migrate`.
#[derive(clap::Args)]
pub struct MigrateArguments {
    /// The server's home directory. A server of the earlier release may be running
    #[arg(long)]
    home: PathBuf,
    /// Write nothing: verify the old log, and compare the required space with the free space
    #[arg(long = "check")]
    is_check: bool,
    /// Delete the files of an incomplete migration
    #[arg(long = "cancel", conflicts_with = "is_check")]
    is_cancellation: bool,
}

/// Converts, checks or cancels, and prints the resulting format version.
pub fn run_migrate(arguments: MigrateArguments, output: Output) -> Result<()> {
    let home = Home::new(arguments.home);
    let federation = home.read_federation()?;
    // This fails for a missing `data/`, which the other steps would create.
    let is_old = home.find_old_format(&federation)?.is_some();
    if !arguments.is_check {
        check_owner(&home, rustix::process::geteuid().as_raw())?;
    }
    let outcome = if arguments.is_check {
        is_old.then(|| check_migration(&home, &federation)).transpose()?
    } else if arguments.is_cancellation {
        let text = match home.cancel_migration(&federation)? {
            true => "Deleted the files of the incomplete migration.",
            false => "data/ has no incomplete migration.",
        };
        Some((json!({}), text.to_owned()))
    } else {
        migrate_home(&home, &federation)?
    };
    let (mut result, text) = outcome.unwrap_or((json!({}), "data/ needs no migration.".to_owned()));
    result["format_version"] = home.find_old_format(&federation)?.unwrap_or(FORMAT_VERSION).into();
    output.print_result(&result, text)
}

/// Converts the `data/` of `home` if it is old, and describes the result as JSON and as text.
pub fn migrate_home(home: &Home, federation: &Federation) -> Result<Option<(Value, String)>> {
    let Some(report) = home.migrate_data(federation, &create_progress_handler())? else {
        return Ok(None);
    };
    if let Some(cause) = &report.loss_cause {
        print_diagnostic(format_args!("warning: {cause}; the server fetches the rest from peers"));
    }
    let result = summarize_report(&report);
    let mut text =
        format!("Converted {} entries to format {FORMAT_VERSION}.", result["entry_count"]);
    if home.find_old_format(federation)?.is_some() {
        text += " The server is running, so its first start with this release converts the rest.";
    }
    Ok(Some((result, text)))
}

/// Returns a temporary directory with the log of an old `data/` in the current format.
pub fn copy_old_log(home: &Home, federation: &Federation) -> Result<Option<TempDir>> {
    let Some(version) = home.find_old_format(federation)? else { return Ok(None) };
    let context =
        || format!("cannot convert format {version} in TMPDIR, which needs room for a copy");
    let directory = tempfile::tempdir().with_context(context)?;
    let (disk, handler) =
        (Arc::new(FileDisk::open(directory.path())?) as _, create_progress_handler());
    let report = home.open_old_data(federation, &handler)?.copy_log(&disk).with_context(context)?;
    match report.loss_cause {
        Some(cause) => Err(OpenError::DamagedLog(cause).into()),
        None => Ok(Some(directory)),
    }
}

fn check_migration(home: &Home, federation: &Federation) -> Result<(Value, String)> {
    let handler = create_progress_handler();
    let migration = home.open_old_data(federation, &handler)?;
    let report = migration.check_log()?;
    if let Some(cause) = &report.loss_cause {
        bail!(
            "{cause}; unless another server's log is intact, let the earlier release repair it first"
        );
    }
    let (required_bytes, free_bytes) =
        (migration.estimate_required_bytes()?, home.read_free_bytes()?);
    let space = format!(
        "needs about {} MiB, and {} MiB are free",
        required_bytes.div_ceil(1 << 20),
        free_bytes >> 20
    );
    if free_bytes < required_bytes {
        bail!("the disk is too full: the migration {space}");
    }
    let mut result = summarize_report(&report);
    (result["required_bytes"], result["free_bytes"]) = (required_bytes.into(), free_bytes.into());
    let text = format!("All {} entries are intact. The migration {space}.", result["entry_count"]);
    Ok((result, text))
}

fn summarize_report(report: &LogReport) -> Value {
    let checkpoint = report.head.as_ref().map(|head| head.certificate.checkpoint);
    json!({
        "entry_count": checkpoint.map(|it| it.log_size).unwrap_or_default(),
        "log_root": checkpoint.map(|it| it.log_root),
        "is_damaged": report.loss_cause.is_some(),
    })
}

fn create_progress_handler() -> impl Fn(Progress) -> io::Result<()> {
    let bar = create_progress_bar("MiB of the old log", 0);
    move |progress| {
        bar.set_length(progress.total_bytes >> 20);
        bar.set_position(progress.completed_bytes >> 20);
        Ok(())
    }
}
