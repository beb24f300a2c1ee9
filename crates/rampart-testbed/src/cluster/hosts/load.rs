//! `hosts load`.

use super::{HostDirectory, parse_agreed_time};
use crate::cluster::history::Record;
use crate::cluster::load::{
    ClientOptions, Detail, Load, LoadPlan, RateOptions, Workload, build_runtime,
};
use crate::server_list::ServerList;
use crate::workload::Shape;
use anyhow::{Result, ensure};
use std::{path::PathBuf, time::Duration};

/// Coarser than on one machine, because histories must be copied from every host.
const DETAIL: Detail = Detail {
    time_resolution_ms: 10,
    label_interval_ms: 1000,
    metrics_interval_ms: 5000,
    lookup_count: 32,
    default_reader_count: 1,
};

#[derive(Debug, clap::Args)]
pub struct LoadArguments {
    #[command(flatten)]
    directory: HostDirectory,
    /// The Unix time, in seconds, at which the load starts on all hosts.
    #[arg(long = "start-at", value_name = "UNIX_TIME", value_parser = parse_agreed_time)]
    start_unix_ms: u64,
    /// The mean number of events a second, over all hosts.
    #[arg(long)]
    rate: f64,
    /// The time during which events are sent.
    #[arg(long)]
    seconds: f64,
    /// The history file to write.
    #[arg(long, value_name = "FILE")]
    history: PathBuf,
    /// The seed of the workload, the same on all hosts [default: the start time].
    #[arg(long)]
    seed: Option<u64>,
    /// Servers that get no events and are not observed: liars, and servers that stay down.
    #[arg(long, value_name = "LIST", default_value = "", hide_default_value = true)]
    exclude: ServerList,
    /// Servers that are observed but are the origin of no event, such as returning servers.
    #[arg(long, value_name = "LIST", default_value = "", hide_default_value = true)]
    idle: ServerList,
    /// Events of a host's servers beyond this rate are sent by the following hosts.
    #[arg(long, default_value_t = 2000)]
    max_host_rate: u32,
    /// Observes the servers for at most this time after the last send, even if the log still grows.
    /// An event that some server has not served by then has infinite latency [default: the event timeout].
    #[arg(long, value_name = "MILLISECONDS")]
    observation_timeout_ms: Option<u64>,
    #[command(flatten)]
    shape: Shape,
    #[command(flatten)]
    clients: ClientOptions,
}

pub(super) fn run_load(arguments: LoadArguments) -> Result<()> {
    let LoadArguments { start_unix_ms, rate, seconds, exclude, idle, shape, clients, .. } =
        arguments;
    let duration = RateOptions { rate, seconds }.validate(&shape)?;
    let (cluster, layout) = arguments.directory.read_host(&[&exclude, &idle])?;
    let seed = arguments.seed.unwrap_or(start_unix_ms);
    let usable_servers = ServerList::list_all(cluster.servers.len()).subtract(&exclude);
    let origin_rates = shape.compute_origin_rates(seed, rate, &usable_servers.subtract(&idle));
    ensure!(!origin_rates.is_empty(), "all servers are excluded or idle");
    let origin_rates = layout.select_origin_rates(&origin_rates, arguments.max_host_rate.into());
    let workload =
        Workload::Synthetic { shape, generator_index: layout.host_index as u64, origin_rates };
    let runtime = build_runtime(workload.compute_equivalent_rate(duration, &clients))?;
    // A pending event of another host is sent again within the retry timeout.
    let quiet_period = Duration::from_millis(clients.retry_timeout_ms + 1000);
    let observation_timeout_ms =
        arguments.observation_timeout_ms.unwrap_or(clients.event_timeout_ms);
    let plan = LoadPlan {
        cluster,
        observed_servers: layout.list_local_servers().subtract(&exclude),
        usable_servers,
        replacements: layout.list_replacements(),
        workload,
        seed,
        duration,
        start_unix_ms: Some(start_unix_ms),
        options: clients,
        detail: DETAIL,
        history_path: Some(arguments.history.clone()),
    };
    let history = runtime.block_on(async {
        let mut load = Load::start(plan).await?;
        let summary = load.wait_for_outcomes().await?;
        load.wait_for_quiet_log(quiet_period, observation_timeout_ms).await;
        load.finish(summary, &ServerList::default()).await
    })?;
    let [offered_count, refused_count, unknown_count] =
        history.records.iter().fold([0; 3], |[offered, refused, unknown], record| match record {
            Record::Counts(counts) => [
                offered + counts.offered_count,
                refused + counts.refused_count,
                unknown + counts.unknown_count,
            ],
            _ => [offered, refused, unknown],
        });
    let byte_count = std::fs::metadata(&arguments.history)?.len();
    println!(
        "{offered_count} offered, {refused_count} refused, {unknown_count} unknown; history of {byte_count} bytes"
    );
    Ok(())
}
