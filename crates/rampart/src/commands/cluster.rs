//! `rampart cluster up`, `add`, `remove` and `down`.

use crate::{
    cluster::{
        Cluster, FederationSpec, MANIFEST_FILE_NAME, MAX_TEST_ACCOUNT_COUNT, PortRange, Supervisor,
        check_cluster_memory, check_copied_homes, create_added_home, create_federation,
        find_free_ports, list_running_members, override_parameters, parse_setting, probe_port,
        upgrade_cluster, wait_until_current,
    },
    output::Output,
    signal::ShutdownSignals,
};
use anyhow::{Context, Result, bail, ensure};
use clap::{Args, Subcommand, value_parser};
use rampart_server::Home;
use rampart_types::MAX_SERVER_COUNT;
use std::{
    fmt::Write,
    fs::{self, File},
    io,
    path::{Path, PathBuf},
    time::Duration,
};

const DEFAULT_DAY_DURATION_MS: u64 = 20_000;
const MAX_LISTED_SERVER_COUNT: usize = 10;
/// Bounds the time for which `down` waits for an `up` that is suspended.
const MAX_STOP_ATTEMPT_COUNT: usize = 100;
const STOP_ATTEMPT_INTERVAL: Duration = Duration::from_millis(100);
/// The start timeout is this, plus [`START_TIMEOUT_ROUND_COUNT`] rounds.
const START_TIMEOUT: Duration = Duration::from_secs(300);
const START_TIMEOUT_ROUND_COUNT: u32 = 200;

/// The subcommands of `rampart cluster`.
#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Create a development federation on loopback, or restart the one in DIR
    Up(UpArguments),
    /// Add a server to the running cluster, and return once it is current
    Add {
        /// The cluster's directory
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// Add a mirror, which has no vote
        #[arg(long = "mirror")]
        is_mirror: bool,
    },
    /// Remove a server from the running cluster, and return once the change is active
    Remove {
        /// The cluster's directory
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
        /// The server's index in cluster.json
        #[arg(long = "server", value_name = "I")]
        index: u16,
    },
    /// Stop the processes that `up` started
    Down {
        /// The cluster's directory
        #[arg(long = "dir", value_name = "DIR")]
        directory: PathBuf,
    },
}

/// The arguments of `rampart cluster up`.
#[derive(Args)]
pub struct UpArguments {
    /// The number of servers; optional for a restart
    #[arg(long = "servers", value_name = "N")]
    #[arg(value_parser = value_parser!(u64).range(1..=MAX_SERVER_COUNT as u64))]
    server_count: Option<u64>,
    /// The directory of cluster.json, genesis.json and the servers' homes
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
    /// Server i has peer port P + 2i and API port P + 2i + 1 [default: free ports]
    #[arg(long, value_name = "P")]
    base_port: Option<u16>,
    /// The shortest duration of a day; may be a fraction [default: 20]
    #[arg(long = "day-seconds", value_name = "S", value_parser = parse_day_duration_ms)]
    day_duration_ms: Option<u64>,
    /// Preload test accounts 0..K, aged 90 days
    #[arg(long = "accounts", value_name = "K")]
    #[arg(value_parser = value_parser!(u64).range(..=MAX_TEST_ACCOUNT_COUNT))]
    account_count: Option<u64>,
    /// Set a genesis parameter; may be repeated
    #[arg(long = "parameter", value_name = "KEY=VALUE", value_parser = parse_setting)]
    parameter_overrides: Vec<(String, toml::Value)>,
    /// Set a key of every config.toml; may be repeated
    #[arg(long = "config", value_name = "KEY=VALUE", value_parser = parse_setting)]
    config_overrides: Vec<(String, toml::Value)>,
    /// Return once all servers are current, and leave them running
    #[arg(long = "detach")]
    is_detached: bool,
    #[command(flatten)]
    tuning: TuningArguments,
}

#[derive(Args)]
#[command(next_help_heading = "Tuning")]
struct TuningArguments {
    /// The shortest round [default: fitted to the server and core counts]
    #[arg(long, value_name = "MS")]
    round_interval_ms: Option<u32>,
    /// Each server's uplink capacity [default: 10000000000]
    #[arg(long, value_name = "BYTES")]
    upload_bytes_per_second: Option<u64>,
    /// Rounds that a commit looks back
    #[arg(long, value_name = "ROUNDS")]
    gc_depth: Option<u64>,
    /// Leaders of each commit
    #[arg(long = "leader-slots", value_name = "COUNT")]
    leader_slot_count: Option<u64>,
    /// SHA-256 steps in a day proof [default: calibrated on this machine]
    #[arg(long, value_name = "STEPS")]
    day_iterations: Option<u64>,
}

/// Runs a subcommand of `rampart cluster`.
pub async fn run_cluster_command(command: ClusterCommand, output: Output) -> Result<()> {
    match command {
        ClusterCommand::Up(arguments) => run_up(&arguments, output).await,
        ClusterCommand::Add { directory, is_mirror } => {
            run_add(&directory, is_mirror, output).await
        }
        ClusterCommand::Remove { directory, index } => run_remove(&directory, index, output).await,
        ClusterCommand::Down { directory } => {
            let stopped_count = stop_cluster(&directory).await?;
            let text = format!("Stopped {stopped_count} servers.");
            output.print_result(&serde_json::json!({ "stopped_count": stopped_count }), text)
        }
    }
}

async fn run_up(arguments: &UpArguments, output: Output) -> Result<()> {
    let directory = &arguments.directory;
    let check_output = |result: Result<()>| match result {
        // The reader has all that it needs, as with `rampart cluster up --detach | head -1`.
        Err(error) if arguments.is_detached && is_broken_pipe(&error) => Ok(()),
        result => result,
    };
    let print_note = |text: &str| check_output(output.print_note(text));
    let directory_lock = lock_directory(directory)?;
    let (cluster, _ports) = if directory.join(MANIFEST_FILE_NAME).exists() {
        let cluster = Cluster::read(directory)?;
        check_restart_arguments(arguments, &cluster)?;
        check_copied_homes(&cluster)?;
        if upgrade_cluster(&cluster).context("cannot upgrade the cluster from release 0.1.0")? {
            print_note("Upgraded the cluster from release 0.1.0.")?;
        }
        // A long migration must not count toward the timeout of the start.
        for home in
            cluster.servers.iter().map(|it| Home::new(&it.home)).filter(Home::has_data_files)
        {
            // The server reports any other defect of its home.
            let Ok(federation) = home.read_federation() else { continue };
            if let Ok(Some(_)) = home.find_old_format(&federation) {
                let context = || format!("cannot migrate {}", home.get_directory().display());
                super::migrate::migrate_home(&home, &federation).with_context(context)?;
            }
        }
        (cluster, None)
    } else {
        create_cluster(arguments)?
    };
    let config = Home::new(&cluster.servers[0].home).read_config()?;
    let round_interval = Duration::from_millis(config.idle_round_interval_ms.unwrap_or(0));
    let timeout = START_TIMEOUT + round_interval * START_TIMEOUT_ROUND_COUNT;

    let mut signals = ShutdownSignals::install()?;
    let mut supervisor = Supervisor::new(cluster, std::env::current_exe()?);
    supervisor.has_separate_process_groups = arguments.is_detached;
    let started = signals.run_until_signal(supervisor.start_cluster(timeout)).await;
    started.context("interrupted before all servers were current")??;
    drop(directory_lock);
    let cluster = supervisor.get_cluster();
    let mut redacted = cluster.clone();
    for server in &mut redacted.servers {
        server.api_url = rampart_client::redact_credentials(&server.api_url, &server.api_url);
    }
    check_output(output.print_result(&redacted, describe_cluster(&redacted)?))?;
    if arguments.is_detached {
        supervisor.detach();
        let command = format!("rampart cluster down --dir {}", directory.display());
        return print_note(&format!("Stop them with: {command}"));
    }

    print_note("Press Ctrl-C to stop them.")?;
    while !supervisor.get_processes().is_empty()
        && let Some(exit_description) = signals.run_until_signal(supervisor.wait_for_exit()).await
    {
        print_note(&exit_description?)?;
    }
    supervisor.adopt_later_processes()?;
    supervisor.stop()
}

async fn run_remove(directory: &Path, index: u16, output: Output) -> Result<()> {
    let cluster = Cluster::read(directory)?;
    let _directory_lock = lock_directory(directory)?;
    let count = cluster.servers.len();
    let server = cluster
        .servers
        .get(usize::from(index))
        .with_context(|| format!("--server is {index}; expected 0 to {}", count - 1))?;
    let number = super::cluster_members::remove_member(&cluster, server).await?;
    let mirrors = crate::cluster::replace_former_upstreams(&cluster, Some(&server.api_url)).await?;
    if !mirrors.is_empty() {
        let mut supervisor = Supervisor::new(cluster, std::env::current_exe()?);
        supervisor.has_separate_process_groups = true;
        supervisor.start_servers(mirrors.iter().map(|mirror| mirror.index))?;
        supervisor.detach();
        wait_until_current(&mirrors, START_TIMEOUT).await?;
    }
    let result = serde_json::json!({ "index": index, "configuration_number": number });
    output.print_result(&result, format!("Server {index} is no member of configuration {number}. It may stop once it reports `removed`."))
}

async fn run_add(directory: &Path, is_mirror: bool, output: Output) -> Result<()> {
    // This precedes the lock, which would create a missing directory.
    Cluster::read(directory)?;
    let _directory_lock = lock_directory(directory)?;
    let mut cluster = Cluster::read(directory)?;
    let members = list_running_members(&cluster).await?;
    if !is_mirror {
        super::cluster_members::check_quorum(&members).await?;
    }
    let _ports = create_added_home(&mut cluster, &members, !is_mirror)?;
    let index = cluster.servers.len() - 1;
    let mut signals = ShutdownSignals::install()?;
    let mut supervisor = Supervisor::new(cluster, std::env::current_exe()?);
    supervisor.has_separate_process_groups = true;
    supervisor.start_servers([supervisor.get_cluster().servers[index].index])?;
    let server = supervisor.get_cluster().servers[index].clone();
    let join = async {
        if !is_mirror {
            super::cluster_members::add_member(&members, &server).await?;
        }
        wait_until_current(std::slice::from_ref(&server), START_TIMEOUT).await
    };
    let wait_for_start = async {
        tokio::select! { result = join => result,
            description = supervisor.wait_for_exit() => bail!(description?),
        }
    };
    let result = signals.run_until_signal(wait_for_start).await;
    result.context("interrupted before the server was current")??;
    supervisor.detach();
    let role = if is_mirror { "mirror" } else { "member" };
    output.print_result(&server, format!("Server {index} is a current {role}: {}", server.api_url))
}

/// Stops the servers in `directory`, also those that a waiting `up` starts again, and returns their
/// number. That `up` ends, and releases its lock, once a server that it has started exits.
async fn stop_cluster(directory: &Path) -> Result<usize> {
    let mut cluster = Cluster::read(directory)?;
    let mut stopped_count = 0;
    for _ in 0..MAX_STOP_ATTEMPT_COUNT {
        let is_starting = File::open(directory)
            .is_ok_and(|file| matches!(file.try_lock_shared(), Err(fs::TryLockError::WouldBlock)));
        stopped_count = stopped_count.max(cluster.stop()?);
        if !is_starting {
            break;
        }
        tokio::time::sleep(STOP_ATTEMPT_INTERVAL).await;
    }
    Ok(stopped_count)
}

fn is_broken_pipe(error: &anyhow::Error) -> bool {
    error.downcast_ref::<io::Error>().is_some_and(|it| it.kind() == io::ErrorKind::BrokenPipe)
}

/// Creates `directory`, and excludes other `up` commands from it while the result lives.
fn lock_directory(directory: &Path) -> Result<File> {
    let file = fs::create_dir_all(directory)
        .and_then(|()| File::open(directory))
        .with_context(|| format!("cannot create {}", directory.display()))?;
    file.try_lock().with_context(|| {
        format!("another `cluster up`, `add` or `remove` is changing {}", directory.display())
    })?;
    Ok(file)
}

fn create_cluster(arguments: &UpArguments) -> Result<(Cluster, Option<PortRange>)> {
    let Some(server_count) = arguments.server_count.map(|count| count as usize) else {
        bail!("--servers is required: {} holds no cluster", arguments.directory.display());
    };
    let day_duration_ms = arguments.day_duration_ms.unwrap_or(DEFAULT_DAY_DURATION_MS);
    let day_duration = Duration::from_millis(day_duration_ms);
    let base_port = arguments.base_port.unwrap_or(1);
    let mut spec = FederationSpec::for_loopback(server_count, base_port, day_duration)?;
    spec.test_account_count = arguments.account_count.unwrap_or(0);

    let (tuning, parameters) = (&arguments.tuning, &mut spec.parameters);
    parameters.gc_depth = tuning.gc_depth.unwrap_or(parameters.gc_depth);
    parameters.leader_slot_count = tuning.leader_slot_count.unwrap_or(parameters.leader_slot_count);
    parameters.day_iterations = tuning.day_iterations.unwrap_or(parameters.day_iterations);
    *parameters = override_parameters(parameters, arguments.parameter_overrides.clone())?;
    parameters.check_member_count(server_count)?;
    parameters.check_development_founding(server_count)?;
    check_cluster_memory(server_count, parameters.gc_depth, spec.test_account_count)?;
    let config_overrides: toml::Table = arguments.config_overrides.iter().cloned().collect();
    let interval_override = config_overrides.get("round_interval_ms");
    let interval_override = interval_override.and_then(|value| value.clone().try_into().ok());
    if let Some(round_interval_ms) = interval_override.or(tuning.round_interval_ms) {
        spec.set_round_interval_ms(round_interval_ms);
    }
    if let Some(rate) = tuning.upload_bytes_per_second {
        let rate = i64::try_from(rate).context("--upload-bytes-per-second is too large")?;
        spec.set_config("upload_bytes_per_second", rate);
    }
    spec.config_overrides.extend(config_overrides);
    // The search comes last, so that busy ports hide no error that other ports would not remove.
    let ports = arguments.base_port.is_none().then(|| find_free_ports(2 * server_count));
    let ports = ports.transpose()?;
    if let Some(ports) = &ports {
        spec.set_loopback_addresses(server_count, ports.base_port)?;
    }
    // Checked before the directory records them, so that a retry can name other ports.
    for address in spec.addresses.iter().flat_map(|addresses| [&addresses.peer, &addresses.api]) {
        probe_port(address.parse()?)
            .with_context(|| format!("cannot listen on {address}; choose another --base-port"))?;
    }
    Ok((create_federation(&arguments.directory, &spec)?, ports))
}

/// Refuses each given option that differs from the existing cluster.
fn check_restart_arguments(arguments: &UpArguments, cluster: &Cluster) -> Result<()> {
    let federation = cluster.load_federation()?;
    let genesis = &federation.genesis;
    let (server_count, listed_count) = (genesis.servers.len(), cluster.servers.len());
    ensure!(
        listed_count >= server_count,
        "{MANIFEST_FILE_NAME} lists {listed_count} servers, but the genesis file has {server_count}"
    );
    let config = Home::new(&cluster.servers[0].home).read_config()?;
    let (tuning, parameters) = (&arguments.tuning, federation.get_parameters());
    let base_port = config.peer_listen_address.port();
    let account_count = genesis.accounts.as_ref().map_or(0, |accounts| accounts.count);
    let consensus = config.build_consensus_config(federation.committee);
    let round_interval_ms = consensus.round_interval.as_millis() as u32;
    let upload_rate = consensus.upload_bytes_per_second;
    let to_seconds = |duration_ms| duration_ms as f64 / 1000.0;
    let day_seconds = arguments.day_duration_ms.map(to_seconds);
    let conflicts = [
        find_conflict("servers", arguments.server_count, server_count as u64),
        find_conflict("base-port", arguments.base_port, base_port),
        find_conflict("day-seconds", day_seconds, to_seconds(parameters.day_min_duration_ms)),
        find_conflict("accounts", arguments.account_count, account_count),
        find_conflict("round-interval-ms", tuning.round_interval_ms, round_interval_ms),
        find_conflict("upload-bytes-per-second", tuning.upload_bytes_per_second, upload_rate),
        find_conflict("gc-depth", tuning.gc_depth, parameters.gc_depth),
        find_conflict("leader-slots", tuning.leader_slot_count, parameters.leader_slot_count),
        find_conflict("day-iterations", tuning.day_iterations, parameters.day_iterations),
    ];
    let mut conflicts: Vec<_> = conflicts.into_iter().flatten().collect();
    for (option_name, overrides, existing) in [
        ("parameter", &arguments.parameter_overrides, toml::Table::try_from(parameters)?),
        ("config", &arguments.config_overrides, toml::Table::try_from(&config)?),
    ] {
        conflicts.extend(overrides.iter().filter_map(|(key, given)| match existing.get(key) {
            Some(value) => find_conflict(&format!("{option_name} {key} ="), Some(given), value),
            None => Some(format!("no --{option_name} {key}")),
        }));
    }
    ensure!(
        conflicts.is_empty(),
        "the cluster in {} has {}; omit the option to restart it, or choose another --dir",
        arguments.directory.display(),
        conflicts.join(" and ")
    );
    check_cluster_memory(server_count, parameters.gc_depth, account_count)
}

fn find_conflict<T>(option_name: &str, given: Option<T>, existing: T) -> Option<String>
where
    T: PartialEq + std::fmt::Display,
{
    let given = given.filter(|given| *given != existing)?;
    Some(format!("--{option_name} {existing}, not {given}"))
}

fn describe_cluster(cluster: &Cluster) -> Result<String> {
    let mut text = format!("All {} servers are current.\n", cluster.servers.len());
    for server in cluster.servers.iter().take(MAX_LISTED_SERVER_COUNT) {
        writeln!(text, "  server {}: {}", server.index, server.api_url)?;
    }
    let manifest_path = cluster.genesis.with_file_name(MANIFEST_FILE_NAME);
    write!(text, "{} lists every server's URL, home and PID.", manifest_path.display())?;
    Ok(text)
}

fn parse_day_duration_ms(text: &str) -> Result<u64> {
    let seconds: f64 = text.parse()?;
    ensure!((0.001..=31_536_000.0).contains(&seconds), "expected 0.001 to 31536000 seconds");
    Ok((seconds * 1000.0).round() as u64)
}
