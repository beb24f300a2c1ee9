//! `rampart-testbed hosts`: a cluster on several hosts, without a remote shell or an agent.
//!
//! The operator runs each command on every host, by any means. Hosts agree on the federation
//! through a shared seed and on the start of the load through the wall clock.

mod change_members;
mod control;
mod layout;
mod load;
mod prepare;
mod report;
mod verify;

use crate::cluster::load::Clock;
use crate::server_list::ServerList;
use anyhow::{Result, ensure};
use layout::Layout;
use rampart::cluster::Cluster;
use rampart_types::ServerIndex;
use std::path::PathBuf;

/// The largest distance of an agreed time from now. A larger one is a mistake, such as a time in
/// milliseconds.
const MAX_START_DISTANCE_SECONDS: f64 = 86_400.0;

/// The subcommands of `hosts`.
#[derive(Debug, clap::Subcommand)]
pub enum HostsCommand {
    /// Creates the homes of this host's servers.
    Prepare(prepare::PrepareArguments),
    /// Starts this host's servers in the background.
    Start(control::StartArguments),
    /// Stops, kills, pauses or resumes this host's servers.
    Stop(control::StopArguments),
    /// Sends this host's part of the workload, and records a history.
    Load(Box<load::LoadArguments>),
    /// Proposes and votes, as this host's operators, that the joiners replace their founders.
    ChangeMembers(change_members::ChangeArguments),
    /// Records whether servers still hold every receipt in this host's history.
    Verify(verify::VerifyArguments),
    /// Merges the histories of all hosts, checks them, and prints the report.
    Report(report::ReportArguments),
}

/// Runs `command`.
pub fn run_hosts(command: HostsCommand) -> Result<()> {
    match command {
        HostsCommand::Prepare(arguments) => prepare::prepare_host(arguments),
        HostsCommand::Start(arguments) => control::start_servers(arguments),
        HostsCommand::Stop(arguments) => control::stop_servers(arguments),
        HostsCommand::Load(arguments) => load::run_load(*arguments),
        HostsCommand::ChangeMembers(arguments) => change_members::change_members(arguments),
        HostsCommand::Verify(arguments) => verify::verify_history(arguments),
        HostsCommand::Report(arguments) => report::print_report(arguments),
    }
}

#[derive(Debug, clap::Args)]
struct HostDirectory {
    /// The directory of this host's homes.
    #[arg(long)]
    dir: PathBuf,
}

impl HostDirectory {
    /// Reads what `prepare` wrote, and checks `lists` against the number of servers.
    fn read_host(&self, lists: &[&ServerList]) -> Result<(Cluster, Layout)> {
        let (layout, cluster) = (Layout::read(&self.dir)?, Cluster::read(&self.dir)?);
        lists.iter().try_for_each(|list| list.validate(cluster.servers.len()))?;
        Ok((cluster, layout))
    }
}

/// Returns the file with the descriptor of `joiner`, which every host has.
fn get_descriptor_path(cluster: &Cluster, joiner: ServerIndex) -> PathBuf {
    cluster.genesis.with_file_name(format!("descriptor-{joiner}.json"))
}

/// Converts an agreed Unix time from seconds to milliseconds.
fn parse_agreed_time(text: &str) -> Result<u64> {
    let seconds: f64 = text.parse()?;
    ensure!(
        (seconds - Clock::get_unix_ms() as f64 / 1e3).abs() <= MAX_START_DISTANCE_SECONDS,
        "expected a Unix time in seconds, within a day of now"
    );
    Ok((seconds * 1e3).round() as u64)
}
