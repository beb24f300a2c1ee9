//! `rampart confirm-intact`: records that `data/` is no old copy.

use crate::{cluster::Cluster, output::Output, resume::check_owner};
use anyhow::{Result, ensure};
use rampart_server::{Home, RollbackDetector};
use std::path::PathBuf;

/// The arguments of `rampart confirm-intact`.
#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct ConfirmIntactArguments {
    /// The home of a stopped server
    #[arg(long)]
    home: Option<PathBuf>,
    /// The directory of a stopped development cluster: confirms each of its homes that has data
    #[arg(long = "dir", value_name = "DIR")]
    directory: Option<PathBuf>,
}

/// Confirms the homes in `arguments`. A second call completes an interrupted one.
pub fn run_confirm_intact(arguments: ConfirmIntactArguments, output: Output) -> Result<()> {
    let mut homes = Vec::from_iter(arguments.home.map(Home::new));
    if let Some(directory) = &arguments.directory {
        let servers = Cluster::read(directory)?.servers.into_iter();
        homes.extend(servers.map(|server| Home::new(server.home)).filter(Home::has_data_files));
        ensure!(!homes.is_empty(), "no home in {} has data", directory.display());
    }
    for home in &homes {
        // Any other directory with a `data/` must get no stamps.
        home.read_config()?;
        check_owner(home, rustix::process::geteuid().as_raw())?;
        RollbackDetector::confirm_intact(home)?;
    }
    let text = match &homes[..] {
        [home] => format!("Confirmed {} as intact.", home.get_data_directory().display()),
        _ => format!("Confirmed the data of {} servers as intact.", homes.len()),
    };
    output.print_result(&serde_json::json!({ "confirmed_count": homes.len() }), text)
}
