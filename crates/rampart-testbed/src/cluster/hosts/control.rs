//! `hosts start` and `hosts stop`. Lists name servers of the whole cluster, and each host acts on
//! its own among them.

use super::{HostDirectory, parse_agreed_time};
use crate::cluster::load::Clock;
use crate::launch::{build_liar_command, build_opaque_command, validate_behaviours};
use crate::server_list::ServerList;
use anyhow::{Result, bail};
use rampart::cluster::{self, ServerProcess, Signal, wait_until_current};
use std::{os::unix::process::CommandExt, path::PathBuf, time::Duration};

/// The time in which a server with a bad configuration or a busy port exits.
const EARLY_EXIT_DELAY: Duration = Duration::from_millis(300);

#[derive(Debug, clap::Args)]
struct Selection {
    #[command(flatten)]
    directory: HostDirectory,
    /// The servers to act on, such as `0,3,10-19` [default: all].
    #[arg(long, value_name = "LIST")]
    servers: Option<ServerList>,
    /// The servers to leave as they are.
    #[arg(long, value_name = "LIST", default_value = "", hide_default_value = true)]
    skip: ServerList,
    /// Waits until this Unix time, in seconds.
    #[arg(long = "at", value_name = "UNIX_TIME", value_parser = parse_agreed_time)]
    at_unix_ms: Option<u64>,
}

#[derive(Debug, clap::Args)]
pub struct StartArguments {
    #[command(flatten)]
    selection: Selection,
    /// The servers that lie and collude.
    #[arg(long, value_name = "LIST", requires = "behaviour")]
    liars: Option<ServerList>,
    /// What the liars do; see `liar --help`.
    #[arg(long, value_name = "NAME", requires = "liars", value_parser = validate_behaviours)]
    behaviour: Option<String>,
    /// The round from which twins are signed and vertices withheld [default: twins from a round
    /// below 24, by the seed, and the rest at once].
    #[arg(long, alias = "first-twin-round", value_name = "ROUND", requires = "liars")]
    onset_round: Option<u64>,
    /// The seed of the liars' choices.
    #[arg(long, value_name = "SEED", default_value_t = 0, requires = "liars")]
    liar_seed: u64,
    /// The binary of honest servers [default: `rampart`, beside this binary].
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// Runs servers that accept unsigned events, for `bench --opaque`.
    #[arg(long, conflicts_with_all = ["liars", "program"])]
    opaque: bool,
    /// Waits up to this time until the started honest founders are `current`.
    #[arg(long)]
    wait_seconds: Option<u64>,
}

#[derive(Debug, clap::Args)]
pub struct StopArguments {
    #[command(flatten)]
    selection: Selection,
    /// How to stop the servers.
    #[arg(long, default_value = "terminate")]
    signal: StopSignal,
}

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
enum StopSignal {
    /// SIGTERM, then SIGKILL after a timeout.
    Terminate,
    /// SIGKILL, as in a crash.
    Kill,
    /// SIGSTOP: the sockets stay open.
    Pause,
    /// SIGCONT.
    Resume,
}

impl Selection {
    /// Waits for the agreed time, and returns the cluster with the selected local servers.
    fn wait_and_select(&self) -> Result<(cluster::Cluster, ServerList)> {
        let lists: Vec<_> = self.servers.iter().chain([&self.skip]).collect();
        let (cluster, layout) = self.directory.read_host(&lists)?;
        if let Some(unix_ms) = self.at_unix_ms {
            std::thread::sleep(Clock::new(unix_ms).compute_delay(0));
        }
        let is_listed =
            |server: &_| self.servers.as_ref().is_none_or(|list| list.contains(*server));
        Ok((
            cluster,
            layout.list_local_servers().subtract(&self.skip).iter().filter(is_listed).collect(),
        ))
    }
}

pub(super) fn start_servers(arguments: StartArguments) -> Result<()> {
    let (mut cluster, servers) = arguments.selection.wait_and_select()?;
    let liars = arguments.liars.unwrap_or_default();
    liars.validate(cluster.servers.len())?;
    let program = arguments.program.unwrap_or(std::env::current_exe()?.with_file_name("rampart"));
    let mut processes = Vec::new();
    for server in servers.iter() {
        let record = &mut cluster.servers[server.as_usize()];
        if ServerProcess::find(&record.home)?.is_none() {
            let mut command = match &arguments.behaviour {
                Some(behaviour) if liars.contains(server) => {
                    let mut command =
                        build_liar_command(&record.home, behaviour, &liars, arguments.onset_round)?;
                    command.arg(format!("--seed={}", arguments.liar_seed));
                    command
                }
                _ if arguments.opaque => build_opaque_command(&record.home)?,
                _ => ServerProcess::build_command(&program, &record.home),
            };
            command.process_group(0);
            let process = ServerProcess::start_command(command, &record.home)?;
            record.pid = Some(process.get_pid());
            processes.push((server, process));
        }
    }
    cluster.write()?;
    std::thread::sleep(EARLY_EXIT_DELAY);
    for (server, process) in &mut processes {
        if !process.is_running()? {
            bail!("server {server} exited: {}", process.describe_exit());
        }
    }
    if let Some(seconds) = arguments.wait_seconds {
        // A joiner has no links before its proposal has passed.
        let founders = ServerList::list_all(cluster.load_federation()?.committee.get_size());
        let honest_servers = servers.subtract(&liars);
        cluster
            .servers
            .retain(|it| honest_servers.contains(it.index) && founders.contains(it.index));
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        runtime.block_on(wait_until_current(&cluster.servers, Duration::from_secs(seconds)))?;
    }
    println!("Started {} servers", processes.len());
    Ok(())
}

pub(super) fn stop_servers(arguments: StopArguments) -> Result<()> {
    let (cluster, servers) = arguments.selection.wait_and_select()?;
    let mut processes = Vec::new();
    for server in servers.iter() {
        processes.extend(ServerProcess::find(&cluster.servers[server.as_usize()].home)?);
    }
    let mut send_signals =
        |signal| processes.iter_mut().try_for_each(|process| process.send_signal(signal));
    match arguments.signal {
        StopSignal::Terminate => cluster::stop_servers(&mut processes)?,
        StopSignal::Kill => {
            send_signals(Signal::KILL)?;
            cluster::stop_servers(&mut processes)?;
        }
        StopSignal::Pause => send_signals(Signal::STOP)?,
        StopSignal::Resume => send_signals(Signal::CONT)?,
    }
    println!("Signalled {} servers", processes.len());
    Ok(())
}
