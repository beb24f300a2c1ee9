//! `hosts report`.

use crate::cluster::checker::{CheckOptions, MergedHistory, PromiseLimits};
use crate::cluster::history::read_history;
use crate::cluster::report::Report;
use crate::server_list::ServerList;
use anyhow::{Result, ensure};
use std::path::PathBuf;

#[derive(Debug, clap::Args)]
pub struct ReportArguments {
    /// The histories that `load` and `verify` wrote on all hosts.
    #[arg(required = true)]
    histories: Vec<PathBuf>,
    /// Servers whose answers and events are ignored: liars, and servers that never ran.
    #[arg(long, value_name = "LIST", default_value = "", hide_default_value = true)]
    exclude: ServerList,
    /// Servers that crashed and stayed down. They count until the crash.
    #[arg(long, value_name = "LIST", default_value = "", hide_default_value = true)]
    crashed: ServerList,
    /// Servers whose data was deleted or restored during the run.
    #[arg(long, value_name = "LIST", default_value = "", hide_default_value = true)]
    changed_disks: ServerList,
    /// The figures cover the events scheduled from this second on.
    #[arg(long, default_value_t = 0)]
    from_second: u32,
    /// The figures cover the events scheduled before this second.
    #[arg(long)]
    to_second: Option<u32>,
    /// The largest difference between the wall clocks of two hosts.
    #[arg(long, default_value_t = 100)]
    clock_tolerance_ms: u32,
    /// Prints one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    limits: PromiseLimits,
}

pub(super) fn print_report(arguments: ReportArguments) -> Result<()> {
    let window = arguments.from_second..arguments.to_second.unwrap_or(u32::MAX);
    ensure!(!window.is_empty(), "--to-second must exceed --from-second");
    let histories =
        arguments.histories.iter().map(|path| read_history(path)).collect::<Result<_>>()?;
    let options = CheckOptions {
        excluded_servers: arguments.exclude,
        crashed_servers: arguments.crashed,
        changed_disks: arguments.changed_disks,
        clock_tolerance_ms: arguments.clock_tolerance_ms.into(),
        memory_period_ms: None,
        limits: arguments.limits,
    };
    Report::new(&MergedHistory::new(histories, options)?, Some(window))
        .print_and_judge(arguments.json)
}
