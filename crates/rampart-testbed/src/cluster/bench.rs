//! `rampart-testbed bench`: load on a cluster on this machine, with every answer checked.

use crate::cluster::checker::{CheckOptions, MergedHistory, PromiseLimits};
use crate::cluster::history::TimeMs;
use crate::cluster::load::{
    ClientOptions, Detail, Load, LoadPlan, RateOptions, Workload, build_runtime,
};
use crate::cluster::report::Report;
use crate::opaque::build_opaque_shape;
use crate::server_list::ServerList;
use crate::workload::{Shape, draw_seed, read_trace};
use anyhow::{Context, Result};
use rampart::cluster::Cluster;
use std::{fs::File, io::BufReader, path::PathBuf, time::Duration};
use tokio::signal::unix::{SignalKind, signal};

const GENERATOR_NICE_VALUE: i32 = -10;
const DETAIL: Detail = Detail {
    time_resolution_ms: 1,
    label_interval_ms: 1000,
    metrics_interval_ms: 1000,
    lookup_count: 12,
    default_reader_count: 2,
};

/// The arguments of `bench`.
#[derive(Debug, clap::Args)]
pub struct BenchArguments {
    /// The directory of a running cluster.
    #[arg(long)]
    dir: PathBuf,
    /// The mean number of events a second.
    #[arg(long, required_unless_present = "trace", requires = "seconds")]
    rate: Option<f64>,
    /// The time during which events are sent. SIGUSR1 ends it early.
    #[arg(long, requires = "rate")]
    seconds: Option<f64>,
    /// Replays this trace instead of generating a workload.
    #[arg(long, value_name = "FILE", conflicts_with_all = ["rate", "seconds"])]
    trace: Option<PathBuf>,
    /// Sends unsigned 256-byte events uniformly, to servers from `hosts start --opaque`.
    #[arg(long, conflicts_with_all = [
        "trace", "post_fraction", "moderation_fraction", "registration_fraction",
        "vote_body_bytes", "busiest_fraction",
    ])]
    opaque: bool,
    /// The seed of the workload [default: a new one].
    #[arg(long)]
    seed: Option<u64>,
    /// Servers that get no events and are not checked, such as liars: `0,3,10-19`.
    #[arg(long, value_name = "LIST", default_value = "", hide_default_value = true)]
    exclude: ServerList,
    /// Also writes the history, which `hosts report` reads.
    #[arg(long, value_name = "FILE")]
    history: Option<PathBuf>,
    /// Prints one JSON object.
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    limits: PromiseLimits,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    clients: ClientOptions,
}

/// Runs the load, prints the report, and fails if a promise is broken.
pub fn run_bench(mut arguments: BenchArguments) -> Result<()> {
    if arguments.opaque {
        arguments.shape = build_opaque_shape(&arguments.shape);
        arguments.clients.is_opaque = true;
    }
    // Hundreds of server threads would otherwise make the schedule lag. This needs privileges.
    let _ = rustix::process::setpriority_process(None, GENERATOR_NICE_VALUE);
    let cluster = Cluster::read(&arguments.dir)?;
    arguments.exclude.validate(cluster.servers.len())?;
    let all_servers = ServerList::list_all(cluster.servers.len());
    let servers = all_servers.subtract(&arguments.exclude);
    let seed = arguments.seed.unwrap_or_else(draw_seed);
    let (workload, duration) = arguments.build_workload(seed, cluster.servers.len(), &servers)?;
    let runtime = build_runtime(workload.compute_equivalent_rate(duration, &arguments.clients))?;
    let plan = LoadPlan {
        cluster,
        observed_servers: servers.clone(),
        usable_servers: servers,
        workload,
        seed,
        duration,
        start_unix_ms: None,
        options: arguments.clients,
        detail: DETAIL,
        replacements: Vec::new(),
        history_path: arguments.history,
    };
    let history = runtime.block_on(async {
        let mut stop_signal = signal(SignalKind::user_defined1())?;
        let mut load = Load::start(plan).await?;
        let clock = load.get_session().recorder.clock;
        let mut duration_ms = duration.as_millis() as u64;
        if tokio::time::timeout(clock.compute_delay(duration_ms as TimeMs), stop_signal.recv())
            .await
            .is_ok()
        {
            load.stop_sending();
            duration_ms = clock.get_time().max(1) as u64;
        }
        let summary = load.wait_for_outcomes().await?;
        let mut history = load.finish(summary, &ServerList::default()).await?;
        history.header.duration_ms = duration_ms;
        anyhow::Ok(history)
    })?;
    // Someone else controls the servers, and may kill any of them or delete its data.
    let options = CheckOptions {
        excluded_servers: arguments.exclude,
        crashed_servers: all_servers.clone(),
        changed_disks: all_servers,
        clock_tolerance_ms: 0,
        memory_period_ms: None,
        limits: arguments.limits,
    };
    Report::new(&MergedHistory::new(vec![history], options)?, None).print_and_judge(arguments.json)
}

impl BenchArguments {
    fn build_workload(
        &self,
        seed: u64,
        server_count: usize,
        origins: &ServerList,
    ) -> Result<(Workload, Duration)> {
        if let Some(path) = &self.trace {
            let read_file = || read_trace(BufReader::new(File::open(path)?), server_count);
            let events = read_file().with_context(|| format!("cannot read {}", path.display()))?;
            let last_offset_us = events.last().map_or(0, |event| event.send_offset_us);
            return Ok((Workload::Trace(events), Duration::from_millis(last_offset_us / 1000 + 1)));
        }
        let (rate, seconds) =
            self.rate.zip(self.seconds).context("--rate and --seconds are required")?;
        let duration = RateOptions { rate, seconds }.validate(&self.shape)?;
        let origin_rates = self.shape.compute_origin_rates(seed, rate, origins);
        Ok((
            Workload::Synthetic { shape: self.shape.clone(), generator_index: 0, origin_rates },
            duration,
        ))
    }
}
