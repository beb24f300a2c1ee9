//! Measures the latency of a simulated federation under load.

use super::stages::StageIndex;
use super::traffic::KindTotals;
use super::workload::Obligation;
use super::{Scenario, Simulation, Violation};
use rampart_core::consensus::ConsensusCounters;
use rampart_types::{Position, ServerIndex, ServerSet};
use std::{collections::BTreeMap, ops::Range, time::Duration};

/// The time after the measurement at which an event that is not served counts as infinite.
pub(super) const DRAIN_TIMEOUT: Duration = Duration::from_secs(20);
/// A server is `current` while it serves a commit with an own vertex of at most this age (R5).
const FRESHNESS_BOUND: Duration = Duration::from_secs(5);

/// The times from submission until the last running honest server serves an event.
#[derive(Debug)]
pub struct LatencyReport {
    pub admitted_count: usize,
    pub refused_count: u64,
    /// The events that a commit has ordered although they had a position, from the warm-up to the end.
    pub duplicate_count: u64,
    /// The time from the start of the measurement to its last refusal, or zero.
    pub last_refusal_time: Duration,
    /// The quantiles 0.5, 0.99, 0.999 and 1. An event that was never served has `Duration::MAX`.
    pub quantiles: [Duration; 4],
    pub worst_server_p99: Duration,
    /// The quantiles 0.5 and 0.99 of the server that admitted the most events.
    pub busiest_server_quantiles: [Duration; 2],
    /// The sorted times until the `absent_servers` are `current`. No latency covers those servers.
    pub return_durations: Vec<Duration>,
    /// The quantile 0.99 of the events of each second.
    pub second_p99s: Vec<Duration>,
    pub mean_round_duration: Duration,
    /// The duration of each round from the start of the measurement until its events are served.
    pub round_durations: Vec<Duration>,
    /// The mean and the maximum of the running honest servers' modelled CPU use, in cores.
    pub cpu_cores: [f64; 2],
    /// For each of the four stages, its mean over all events and over the slowest 2% of them.
    pub stage_means: [[Duration; 2]; 4],
    /// What a running honest server sends in a second, on average.
    pub traffic: Vec<KindTotals>,
    pub writes_per_second: f64,
    /// The sums over the running honest servers.
    pub counters: BTreeMap<&'static str, u64>,
    /// The same at the end of the warm-up.
    pub warm_up_counters: BTreeMap<&'static str, u64>,
}

type CounterReader = fn(&ConsensusCounters) -> u64;
const COUNTERS: [(&str, CounterReader); 21] = [
    ("follower_entry_count", |counters| counters.follower_entry_count),
    ("checked_share_count", |counters| counters.checked_share_count),
    ("supplied_coin_count", |counters| counters.supplied_coin_count),
    ("proposed_vertex_count", |counters| counters.proposed_vertex_count),
    ("proposed_vertex_bytes", |counters| counters.proposed_vertex_bytes),
    ("direct_commit_count", |counters| counters.direct_commit_count),
    ("direct_skip_count", |counters| counters.direct_skip_count),
    ("indirect_decision_count", |counters| counters.indirect_decision_count),
    ("repair_request_count", |counters| counters.repair_request_count),
    ("forwarded_event_count", |counters| counters.forwarded_event_count),
    ("forward_retry_count", |counters| counters.forward_retry_count),
    ("deduplicated_event_count", |counters| counters.deduplicated_event_count),
    ("returned_forward_count", |counters| counters.returned_forward_count),
    ("relayed_bytes", |counters| counters.relayed_bytes),
    ("unfit_forward_count", |counters| counters.unfit_forward_count),
    ("excess_forward_count", |counters| counters.excess_forward_count),
    ("overloaded_round_count", |counters| counters.overloaded_round_count),
    ("stall_overloaded_round_count", |counters| counters.stall_overloaded_round_count),
    ("congested_round_count", |counters| counters.congested_round_count),
    ("unverified_batch_count", |counters| counters.unverified_batch_count),
    ("reproposed_batch_count", |counters| counters.reproposed_batch_count),
];

/// Warms up, stops the scenario's `stopped_servers`, and measures the events of `duration`.
pub fn measure_latency(
    scenario: Scenario,
    warm_up_duration: Duration,
    duration: Duration,
    has_maximal_bursts: bool,
) -> Result<LatencyReport, Violation> {
    let stopped_servers = scenario.stopped_servers;
    let absent_servers = scenario.absent_servers;
    let servers = scenario.get_honest_set() - stopped_servers - absent_servers;
    let mut simulation = Simulation::new(scenario)?;
    simulation.workload.exclude_servers(absent_servers);
    simulation.run_for(warm_up_duration)?;
    stopped_servers.iter().for_each(|server| simulation.stop_server(server));
    simulation.workload.exclude_servers(stopped_servers);
    simulation.workload.refused_count = 0;
    let get_round = |simulation: &Simulation| {
        let views = servers.iter().filter_map(|server| simulation.get_view(server));
        views.map(|view| view.consensus.round.0 as u32).max().unwrap_or_default()
    };
    let read_counters = |simulation: &Simulation| {
        COUNTERS.iter().map(|(name, read)| (*name, simulation.sum_counters(read))).collect()
    };
    let warm_up_counters = read_counters(&simulation);
    let first_round = get_round(&simulation);
    simulation.traffic.take_totals();
    simulation.traffic.write_count = 0;
    simulation.record_messages();
    let initial_cpu_times = simulation.list_cpu_times(servers);
    if has_maximal_bursts {
        servers.iter().for_each(|server| simulation.submit_maximal_burst(server));
    }
    let return_durations = simulation.run_and_time_returns(absent_servers, duration)?;
    let cpu_cores: Vec<_> = std::iter::zip(simulation.list_cpu_times(servers), initial_cpu_times)
        .map(|(time, initial_time)| time.saturating_sub(initial_time).div_duration_f64(duration))
        .collect();
    let round_count = get_round(&simulation) - first_round;
    let mut traffic = simulation.traffic.take_totals();
    let server_seconds = servers.len() as f64 * duration.as_secs_f64();
    let writes_per_second = simulation.traffic.write_count as f64 / server_seconds;
    for totals in &mut traffic {
        for total in [&mut totals.message_count, &mut totals.byte_count] {
            *total = (*total as f64 / server_seconds).round() as u64;
        }
    }
    let refused_count = simulation.workload.refused_count;
    let last_refusal_time = simulation.workload.last_refused_at.saturating_sub(warm_up_duration);

    // The load continues, so that the last measured events do not see an idle federation.
    let ended_at = simulation.get_time();
    let mut latencies = simulation.collect_latencies(servers, warm_up_duration..ended_at);
    while latencies.values().any(|values| values.last() == Some(&Duration::MAX))
        && simulation.get_time() < ended_at + DRAIN_TIMEOUT
    {
        simulation.run_for(Duration::from_millis(500))?;
        latencies = simulation.collect_latencies(servers, warm_up_duration..ended_at);
    }
    let mut all_latencies: Vec<_> = latencies.values().flatten().copied().collect();
    all_latencies.sort_unstable();
    let server_p99s = latencies.values().map(|values| get_quantile(values, 0.99));
    let busiest = latencies.values().max_by_key(|values| values.len()).map_or(&[][..], |it| it);
    let stage_index = StageIndex::new(&simulation, servers);
    Ok(LatencyReport {
        second_p99s: simulation.compute_second_p99s(servers, warm_up_duration..ended_at),
        round_durations: stage_index.list_round_durations(),
        busiest_server_quantiles: [0.5, 0.99].map(|quantile| get_quantile(busiest, quantile)),
        admitted_count: all_latencies.len(),
        refused_count,
        duplicate_count: (servers.iter().filter_map(|server| simulation.get_view(server)))
            .map(|view| view.ledger.counters.duplicate_event_count)
            .max()
            .unwrap_or_default(),
        last_refusal_time,
        quantiles: [0.5, 0.99, 0.999, 1.0].map(|quantile| get_quantile(&all_latencies, quantile)),
        worst_server_p99: server_p99s.max().unwrap_or_default(),
        return_durations,
        mean_round_duration: duration.checked_div(round_count).unwrap_or(Duration::MAX),
        cpu_cores: [
            cpu_cores.iter().sum::<f64>() / servers.len() as f64,
            cpu_cores.into_iter().fold(0.0, f64::max),
        ],
        stage_means: simulation.compute_stage_means(
            &stage_index,
            servers,
            warm_up_duration..ended_at,
        ),
        traffic,
        writes_per_second,
        counters: read_counters(&simulation),
        warm_up_counters,
    })
}

pub(super) fn get_quantile(sorted: &[Duration], quantile: f64) -> Duration {
    let rank = (sorted.len() as f64 * quantile).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or_default()
}

impl Simulation {
    /// Returns the age of the newer proof of freshness (R5, Z5) of a running `server`, if it has one.
    pub fn get_staleness(&self, server: ServerIndex) -> Option<Duration> {
        let process = self.servers[server.as_usize()].process.as_ref()?;
        let confirmed_at = process.view.consensus.confirmed_at;
        let confirmed_at = confirmed_at.map(|reading| process.clock.to_simulated_time(reading));
        Some(self.get_time().saturating_sub(confirmed_at.max(process.view.fresh_at)?))
    }

    /// Runs for `duration`, and returns the sorted times until `servers` are `current`.
    fn run_and_time_returns(
        &mut self,
        mut servers: ServerSet,
        duration: Duration,
    ) -> Result<Vec<Duration>, Violation> {
        let (started_at, mut durations) = (self.get_time(), Vec::new());
        while !servers.is_empty() && self.get_time() < started_at + duration {
            self.run_for(Duration::from_millis(250))?;
            let now = self.get_time();
            for server in servers.iter() {
                let fresh_at = self.get_view(server).and_then(|view| view.fresh_at);
                if fresh_at.is_some_and(|fresh_at| now <= fresh_at + FRESHNESS_BOUND) {
                    servers.remove(server);
                    durations.push(now - started_at);
                }
            }
        }
        self.run_for((started_at + duration).saturating_sub(self.get_time()))?;
        durations.extend(servers.iter().map(|_| Duration::MAX));
        Ok(durations)
    }

    fn list_cpu_times(&self, servers: ServerSet) -> Vec<Duration> {
        let processes =
            servers.iter().map(|server| self.servers[server.as_usize()].process.as_ref());
        processes
            .map(|it| it.map_or(Duration::ZERO, |it| it.processor.get_used_duration()))
            .collect()
    }

    /// Returns the sorted latencies of the measured events, by the server that admitted them.
    fn collect_latencies(
        &self,
        servers: ServerSet,
        period: Range<Duration>,
    ) -> BTreeMap<ServerIndex, Vec<Duration>> {
        let mut latencies = BTreeMap::<_, Vec<_>>::new();
        for (obligation, latency) in self.iter_latencies(servers, period) {
            latencies.entry(obligation.server).or_default().push(latency);
        }
        latencies.values_mut().for_each(|values| values.sort_unstable());
        latencies
    }

    fn compute_second_p99s(&self, servers: ServerSet, period: Range<Duration>) -> Vec<Duration> {
        let mut seconds = BTreeMap::<_, Vec<_>>::new();
        for (obligation, latency) in self.iter_latencies(servers, period) {
            seconds.entry(obligation.submitted_at.as_secs()).or_default().push(latency);
        }
        seconds.values_mut().for_each(|values| values.sort_unstable());
        seconds.values().map(|values| get_quantile(values, 0.99)).collect()
    }

    fn compute_stage_means(
        &self,
        index: &StageIndex,
        servers: ServerSet,
        period: Range<Duration>,
    ) -> [[Duration; 2]; 4] {
        let split_latency = |(obligation, latency): (&Obligation, Duration)| {
            let id = obligation.event.get_id();
            let position = self.checker.find_position(&id)?;
            Some((latency, index.split_latency(&id, position, obligation.submitted_at, latency)?))
        };
        let mut events: Vec<_> =
            self.iter_latencies(servers, period).filter_map(split_latency).collect();
        events.sort_unstable();
        std::array::from_fn(|stage| {
            [&events[..], &events[events.len() * 98 / 100..]].map(|events| {
                let total: Duration = events.iter().map(|(_, stages)| stages[stage]).sum();
                total.checked_div(events.len() as u32).unwrap_or_default()
            })
        })
    }

    /// Iterates over the events of `period`, each with its latency to the last of `servers`.
    fn iter_latencies(
        &self,
        servers: ServerSet,
        period: Range<Duration>,
    ) -> impl Iterator<Item = (&Obligation, Duration)> {
        let obligations = self.workload.obligations.iter();
        let obligations = obligations.filter(move |it| servers.contains(it.server));
        // The last server's time changes only at the end of some server's block.
        let block_ends = self.checker.list_served_sizes();
        let find_last_time = |size: &Position| {
            let times = servers.iter().map(|server| self.checker.find_serving_time(server, *size));
            times
                .map(|time| time.unwrap_or(Duration::MAX))
                .max()
                .filter(|time| *time < Duration::MAX)
        };
        let last_times: BTreeMap<_, _> =
            block_ends.iter().map(|size| (*size, find_last_time(size))).collect();
        obligations.filter(move |it| period.contains(&it.submitted_at)).map(move |obligation| {
            let position = self.checker.find_position(&obligation.event.get_id());
            let served_at = position.and_then(|position| *last_times.range(position..).next()?.1);
            (
                obligation,
                served_at
                    .map_or(Duration::MAX, |time| time.saturating_sub(obligation.submitted_at)),
            )
        })
    }
}
