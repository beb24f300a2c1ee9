//! `rampart-testbed scenario`: load and a fault schedule on real processes, recorded and checked.

mod affinity;
mod cluster;
mod cpu_limiter;
mod disk;
mod faults;
mod file;
mod runner;

use crate::cluster::checker::{CheckOptions, MergedHistory};
use crate::cluster::history::TimeMs;
use crate::cluster::load::{ClientOptions, Detail, Load, LoadPlan, Workload, build_runtime};
use crate::cluster::network::enter_namespace;
use crate::cluster::report::{NetworkMeter, Report};
use crate::server_list::ServerList;
use crate::workload::draw_seed;
use anyhow::{Context, Result, bail, ensure};
use cluster::ScenarioCluster;
use faults::FaultInjector;
use file::{MAX_DURATION_MS, Scenario, Step};
use rampart::cluster::wait_until_current;
use rampart_types::api::ServerState;
use runner::{EXPECTATION_TIMEOUT, Runner};
use std::{
    path::{Path, PathBuf},
    time::Duration,
};
use tokio::signal::unix::{SignalKind, signal};

const DETAIL: Detail = Detail {
    time_resolution_ms: 1,
    label_interval_ms: 50,
    metrics_interval_ms: 500,
    lookup_count: 200,
    default_reader_count: 2,
};

/// The arguments of `scenario`.
#[derive(Debug, clap::Args)]
pub struct ScenarioArguments {
    /// The scenario, in TOML.
    file: PathBuf,
    /// Keeps the homes and logs here [default: a temporary directory, kept after a failure].
    #[arg(long)]
    dir: Option<PathBuf>,
    /// The binary of honest servers [default: this one, which holds the same server].
    #[arg(long, value_name = "FILE")]
    program: Option<PathBuf>,
    /// The seed of the workload [default: a new one].
    #[arg(long)]
    seed: Option<u64>,
    /// Prints one JSON object.
    #[arg(long)]
    json: bool,
}

/// Runs the scenario, prints the report, and fails if an expectation or a promise is broken.
pub fn run_scenario(arguments: ScenarioArguments) -> Result<()> {
    let scenario = Scenario::read(&arguments.file)?;
    if scenario.network.is_some() {
        enter_namespace()?;
    }
    let program = arguments.program.map_or_else(std::env::current_exe, Ok)?;
    let mut temporary_directory = tempfile::Builder::new().prefix("rampart-scenario-").tempdir()?;
    let directory = arguments.dir.clone().unwrap_or(temporary_directory.path().to_owned());
    let seed = arguments.seed.unwrap_or_else(draw_seed);
    let result = build_runtime(scenario.load.rate)?.block_on(async {
        let (mut interrupt, mut terminate) =
            (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
        // Dropping the future kills the servers.
        let report = tokio::select! {
            report = execute_scenario(&scenario, &directory, program, seed) => report?,
            _ = interrupt.recv() => bail!("interrupted"),
            _ = terminate.recv() => bail!("terminated"),
        };
        report.print_and_judge(arguments.json)?;
        ensure!(report.saved_count > 0, "no event was saved");
        ensure!(
            report.unknown_count == 0,
            "{} accepted events never completed",
            report.unknown_count
        );
        Ok(())
    });
    temporary_directory.disable_cleanup(result.is_err() && arguments.dir.is_none());
    result.with_context(|| {
        format!(
            "the scenario failed with seed {seed}; its homes and logs are in {}",
            directory.display()
        )
    })
}

async fn execute_scenario(
    scenario: &Scenario,
    directory: &Path,
    program: PathBuf,
    seed: u64,
) -> Result<Report> {
    let all_servers = ServerList::list_all(scenario.cluster.server_count);
    let honest_servers =
        all_servers.subtract(&scenario.list_liars()).subtract(&scenario.list_twins());
    let mut cluster = ScenarioCluster::create(scenario, directory, program)?;
    all_servers.iter().try_for_each(|server| cluster.start_server(server))?;
    let records: Vec<_> = honest_servers
        .iter()
        .map(|server| cluster.cluster.servers[server.as_usize()].clone())
        .collect();
    let started = wait_until_current(&records, EXPECTATION_TIMEOUT).await;
    cluster.check_processes().and(started)?;

    let section = &scenario.load;
    let origins = section.origins.as_ref().unwrap_or(&honest_servers);
    let origin_rates = section.shape.compute_origin_rates(seed, section.rate, origins);
    let mut load = Load::start(LoadPlan {
        cluster: cluster.cluster.clone(),
        observed_servers: honest_servers.clone(),
        usable_servers: honest_servers.iter().chain(origins.iter()).collect(),
        workload: Workload::Synthetic {
            shape: section.shape.clone(),
            generator_index: 0,
            origin_rates,
        },
        seed,
        duration: Duration::from_millis(MAX_DURATION_MS),
        start_unix_ms: None,
        // More copies of a late event would hide a server that censors or stalls it.
        options: ClientOptions {
            hedge_server_count: section.clients.hedge_server_count.or(Some(1)),
            ..section.clients.clone()
        },
        detail: DETAIL,
        replacements: Vec::new(),
        history_path: None,
    })
    .await?;
    let session = load.get_session().clone();
    let clock = session.recorder.clock;
    let mut runner =
        Runner { faults: FaultInjector::new(cluster, session.recorder.clone()), session };
    let excluded_servers = all_servers.subtract(&honest_servers);
    let mut meter = NetworkMeter::new(honest_servers.clone(), excluded_servers.clone());
    let mut take_network_report = |cluster: &ScenarioCluster| {
        cluster.network.as_ref().map(|network| meter.take_report(network)).transpose()
    };
    clock.sleep_until(0).await;
    take_network_report(&runner.faults.cluster)?;
    runner.run_steps(&scenario.steps).await?;
    clock.sleep_until((section.seconds * 1e3) as TimeMs).await;
    // The recovery that follows has buffers of its own, which are not growth under the fault.
    let memory_period_ms = Some(clock.get_time() as u64);
    let network = take_network_report(&runner.faults.cluster)?;

    // Whatever the faults were, every honest server that runs must recover unaided.
    let running_servers: ServerList = runner.faults.cluster.processes.keys().copied().collect();
    let crashed_servers = all_servers.subtract(&running_servers);
    let live_servers = honest_servers.subtract(&crashed_servers);
    let final_steps = [
        Step::ExpectCommits { servers: live_servers.clone() },
        Step::ExpectState { servers: live_servers.clone(), states: vec![ServerState::Current] },
    ];
    runner.run_steps(&final_steps).await?;
    load.stop_sending();
    let duration_ms = clock.get_time() as u64;
    let summary = load.wait_for_outcomes().await?;
    let mut history = load.finish(summary, &live_servers).await?;
    runner.faults.cluster.check_processes()?;
    runner.faults.cluster.check_bans(&honest_servers)?;
    history.header.duration_ms = duration_ms;
    let options = CheckOptions {
        excluded_servers,
        crashed_servers,
        memory_period_ms,
        limits: scenario.limits,
        ..CheckOptions::default()
    };
    Ok(Report { network, ..Report::new(&MergedHistory::new(vec![history], options)?, None) })
}
