//! Open-loop load through the public API, with the recorders that observe the servers.

mod accounts;
mod certificates;
mod clock;
mod feed;
mod lookup;
mod observer;
mod options;
mod outcomes;
mod pacer;
mod public_clients;
mod recorder;
mod routing;
mod session;
mod submission;

pub use clock::Clock;
pub use feed::audit_roots;
pub use options::{ClientOptions, RateOptions};
pub use recorder::Recorder;
pub use session::Session;

use crate::cluster::history::{GeneratorSummary, Header, History, Record, TimeMs};
use crate::server_list::ServerList;
use crate::workload::{PlannedEvent, Schedule, Shape};
use accounts::Accounts;
use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use pacer::Pacer;
use rampart::cluster::Cluster;
use rampart_server::Home;
use rampart_types::{Position, ServerIndex};
use std::{
    path::PathBuf,
    sync::Arc,
    time::{Duration, Instant},
};
use tokio::{sync::watch, task::JoinSet};

/// The time from the end of the setup to the start of a load that has no agreed start time.
const START_DELAY_MS: u64 = 800;
/// The limit on servers that are compared with the receipts at the same time.
const MAX_CONCURRENT_COMPARISON_COUNT: usize = 16;
/// The factor by which the clients of a public server raise the cost of a generator.
const PUBLIC_COST_FACTOR: f64 = 6.0;
const POLL_INTERVAL: Duration = Duration::from_millis(20);

/// The events of one generator.
pub enum Workload {
    /// This generator's part of the synthetic workload.
    Synthetic { shape: Shape, generator_index: u64, origin_rates: Vec<(ServerIndex, f64)> },
    /// Events in order of send time, signed by test accounts.
    Trace(Vec<PlannedEvent>),
}

/// How much detail a history keeps.
#[derive(Clone, Copy, Debug)]
pub struct Detail {
    /// Scheduled send times are rounded down to a multiple of this, which overstates latency.
    pub time_resolution_ms: TimeMs,
    pub label_interval_ms: TimeMs,
    /// A multiple of `label_interval_ms`.
    pub metrics_interval_ms: TimeMs,
    /// The number of receipts that are looked up on each server at the end.
    pub lookup_count: usize,
    pub default_reader_count: usize,
}

/// A founder, and the server that takes its place during the run.
#[derive(Clone, Copy, Debug)]
pub struct Replacement {
    pub founder: ServerIndex,
    pub joiner: ServerIndex,
}

/// What one generator does.
pub struct LoadPlan {
    pub cluster: Cluster,
    /// The servers that are watched. Their homes must be on this machine.
    pub observed_servers: ServerList,
    /// The servers that may receive events and serve the readers.
    pub usable_servers: ServerList,
    /// The replacements on all hosts. The joiners are the last servers of `cluster`.
    pub replacements: Vec<Replacement>,
    pub workload: Workload,
    pub seed: u64,
    pub duration: Duration,
    /// The agreed start. By default the load starts as soon as it is ready.
    pub start_unix_ms: Option<u64>,
    pub options: ClientOptions,
    pub detail: Detail,
    /// Where the history is written while the load runs.
    pub history_path: Option<PathBuf>,
}

/// A running load.
pub struct Load {
    session: Arc<Session>,
    start_position: Position,
    observed_servers: ServerList,
    pacer: Pacer,
    observers: JoinSet<()>,
    readers: JoinSet<()>,
    /// Tells the readers the position after which they stop.
    final_position: watch::Sender<Option<Position>>,
}

/// Returns a runtime for a generator of `rate` events a second.
pub fn build_runtime(rate: f64) -> Result<tokio::runtime::Runtime> {
    // A generator holds two connections to each of up to 1,000 servers.
    let mut limit = rustix::process::getrlimit(rustix::process::Resource::Nofile);
    limit.current = limit.maximum.or(limit.current);
    rustix::process::setrlimit(rustix::process::Resource::Nofile, limit)?;
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    Ok(builder.worker_threads(compute_thread_count(rate)).enable_all().build()?)
}

/// Idle threads of a pool spin briefly, so a pool of all cores would take time from the servers.
fn compute_thread_count(rate: f64) -> usize {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    ((rate / 12_000.0) as usize).saturating_add(2).min(core_count)
}

impl Workload {
    /// Returns the rate of events in bulk requests that would cost the generator as much.
    pub fn compute_equivalent_rate(&self, duration: Duration, options: &ClientOptions) -> f64 {
        let cost_factor = if options.public_url.is_empty() { 1.0 } else { PUBLIC_COST_FACTOR };
        self.compute_rate(duration) * cost_factor
    }

    /// Returns the mean number of events a second.
    pub fn compute_rate(&self, duration: Duration) -> f64 {
        match self {
            Self::Synthetic { origin_rates, .. } => origin_rates.iter().map(|(_, rate)| rate).sum(),
            Self::Trace(events) => events.len() as f64 / duration.as_secs_f64(),
        }
    }
}

impl Load {
    /// Prepares the accounts, starts the recorders, and schedules the events.
    pub async fn start(plan: LoadPlan) -> Result<Self> {
        let LoadPlan { cluster, observed_servers, usable_servers, options, detail, .. } = &plan;
        let mut session = Session::new(cluster, usable_servers, options.clone())?;
        let (server, start_position) = session.find_reachable_server(observed_servers).await?;
        // A server of 0.3.0 serves no chain.
        _ = session.download_chain(server).await;
        let accounts = match &plan.workload {
            Workload::Synthetic { .. } => Accounts::find_or_register(&session, server).await?,
            Workload::Trace(_) => Accounts::find_test_accounts(&session, server).await?,
        };
        let federation = session.get_federation().clone();

        let header = Header {
            federation_id: federation.id,
            server_count: cluster.servers.len(),
            joiner_count: plan.replacements.len(),
            // The day of a change keeps its earlier duration.
            day_min_duration_ms: federation
                .get_parameters()
                .day_min_duration_ms
                .min(session.get_parameters().day_min_duration_ms),
            seed: plan.seed,
            start_unix_ms: plan.start_unix_ms.unwrap_or(Clock::get_unix_ms() + START_DELAY_MS),
            duration_ms: plan.duration.as_millis() as u64,
            counter_names: observer::COUNTER_NAMES.iter().map(ToString::to_string).collect(),
            observed_servers: observed_servers.iter().collect(),
        };
        session.recorder = Recorder::start(header, *detail, plan.history_path.as_deref())?;
        session.recorder.raise_known_position(start_position);
        let session = Arc::new(session);

        let mut observers = JoinSet::new();
        for server in observed_servers.iter() {
            let config = Home::new(&cluster.servers[server.as_usize()].home).read_config()?;
            let bound = config.compute_freshness_bound(federation.committee.get_size());
            let bound_ms = bound.as_millis() as u64;
            session.recorder.add_record(Record::FreshnessBound { server, bound_ms });
            let is_replaced = plan.replacements.iter().any(|it| it.founder == server);
            observers.spawn(observer::observe_server(
                session.clone(),
                server,
                *detail,
                is_replaced,
            ));
        }
        for &Replacement { joiner, .. } in &plan.replacements {
            if usable_servers.contains(joiner) {
                session.router.suspect_server(joiner);
            }
            if observed_servers.contains(joiner) {
                observers.spawn(observer::watch_joiner(session.clone(), joiner));
            }
        }
        let (final_position, mut readers) = (watch::Sender::new(None), JoinSet::new());
        let rate = plan.workload.compute_rate(plan.duration);
        // A generator without events has nothing to find in the feed.
        let reader_count = match rate > 0.0 {
            true => options.reader_count.map_or(detail.default_reader_count, usize::from),
            false => 0,
        };
        let joiners = plan.replacements.iter().map(|it| it.joiner).collect();
        let observed_founders = observed_servers.subtract(&joiners);
        let first_servers =
            observed_founders.iter().rev().chain(session.router.list_usable_servers());
        for server in first_servers.cycle().take(reader_count) {
            let final_position = final_position.subscribe();
            readers.spawn(feed::follow_feed(
                session.clone(),
                server,
                start_position,
                final_position,
            ));
        }
        for clients in
            observed_servers.iter().filter_map(|server| session.get_public_clients(server))
        {
            clients.start_readers(&session, &mut observers);
        }

        let events: Box<dyn Iterator<Item = PlannedEvent> + Send> = match plan.workload {
            Workload::Synthetic { .. } if rate == 0.0 => Box::new(std::iter::empty()),
            Workload::Synthetic { shape, generator_index, origin_rates } => {
                Box::new(Schedule::new(
                    &shape,
                    plan.seed,
                    generator_index,
                    &origin_rates,
                    plan.duration,
                    accounts.get_count(),
                )?)
            }
            Workload::Trace(events) => Box::new(events.into_iter()),
        };
        let pacer = Pacer::start(session.clone(), accounts, events, compute_thread_count(rate))?;
        let observed_servers = plan.observed_servers;
        Ok(Self {
            session,
            start_position,
            observed_servers,
            pacer,
            observers,
            readers,
            final_position,
        })
    }

    /// Returns the connections and the recorder.
    pub fn get_session(&self) -> &Arc<Session> {
        &self.session
    }

    /// Ends the schedule early.
    pub fn stop_sending(&self) {
        self.pacer.request_stop();
    }

    /// Waits until the schedule has ended and every event has an outcome.
    pub async fn wait_for_outcomes(&mut self) -> Result<GeneratorSummary> {
        self.pacer.wait_for_outcomes().await
    }

    /// Waits until the log has not grown for `quiet_period`, which shows that other generators
    /// have finished too, or until `timeout_ms` after the end of the load.
    pub async fn wait_for_quiet_log(&self, quiet_period: Duration, timeout_ms: u64) {
        let recorder = &self.session.recorder;
        let end_ms = recorder.get_header().duration_ms as TimeMs;
        recorder.clock.sleep_until(end_ms).await;
        let deadline_ms = end_ms.saturating_add_unsigned(timeout_ms);
        let (mut position, mut grown_at) = (Position(0), Instant::now());
        while grown_at.elapsed() < quiet_period && recorder.clock.get_time() < deadline_ms {
            if recorder.get_known_position() > position {
                (position, grown_at) = (recorder.get_known_position(), Instant::now());
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
    }

    /// Compares the receipts with what the servers serve, and returns the history. The whole feed
    /// of each of `audited_servers` is read again.
    pub async fn finish(
        mut self,
        summary: GeneratorSummary,
        audited_servers: &ServerList,
    ) -> Result<History> {
        let (session, recorder) = (&self.session, &self.session.recorder);
        let final_position = recorder.get_known_position();
        self.final_position.send_replace(Some(final_position));
        let deadline = Instant::now() + session.options.get_event_timeout();
        let is_waiting = || {
            recorder.has_reachable_server_below(final_position)
                || !audited_servers.iter().all(|server| recorder.is_reachable(server))
        };
        while is_waiting() && Instant::now() < deadline {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        while let Some(result) = self.readers.join_next().await {
            result.context("a feed reader failed")?;
        }
        self.observers.shutdown().await;
        let compare_server = async |server| {
            lookup::compare_lookups(session, server).await;
            if audited_servers.contains(server) {
                feed::compare_feed(session, server, final_position).await;
            }
        };
        stream::iter(self.observed_servers.iter())
            .for_each_concurrent(MAX_CONCURRENT_COMPARISON_COUNT, compare_server)
            .await;
        // A receipt can arrive after the readers have passed its log size.
        if let Some(log_size) = recorder.find_unchecked_log_size()
            && let Ok((server, _)) = session.find_reachable_server(&self.observed_servers).await
        {
            feed::audit_roots(session, server, log_size - 1, final_position).await;
        }
        session.record_switches(&self.observed_servers, self.start_position).await;
        session
            .public_clients
            .iter()
            .for_each(|clients| recorder.add_record(clients.build_record()));
        session.receipt_writer.iter().try_for_each(|writer| writer.finish())?;
        recorder.finish(summary)
    }
}
