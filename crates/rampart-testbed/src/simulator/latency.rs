//! The `simulate-wide-area` command: modelled latency between five sites.

use super::command::parse_committee;
use super::fault::{Fault, FaultKind, MessageClass, draw_late_starts};
use super::scenario::create_random;
use super::stages::{STAGE_NAMES, StageIndex};
use super::traffic::KindTotals;
use super::workload::Obligation;
use super::{
    Hardware, LinkEffect, Load, NetworkModel, Scenario, Simulation, SlowDownlink, Violation,
};
use crate::byzantine::Behaviour;
use anyhow::ensure;
use rampart_core::consensus::{ConsensusConfig, ConsensusCounters};
use rampart_core::ledger::LedgerConfig;
use rampart_types::{Committee, Parameters, Round, ServerIndex, ServerSet};
use rand::seq::IteratorRandom;
use std::{collections::BTreeMap, ops::Range, time::Duration};

/// The time after the measurement at which an event that is not served counts as infinite.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(60);
/// The duration of `--slow-downlink-percent`.
const SLOW_DOWNLINK_DURATION: Duration = Duration::from_secs(6);
/// The uplink for which the default `round_payload_bytes` is sized.
const DEFAULT_UPLINK_MBIT: f64 = 200.0;

/// The arguments of `simulate-wide-area`. Protocol settings default to those of a real server.
#[derive(clap::Args, Clone)]
pub struct WideAreaArguments {
    /// The committee size.
    #[arg(long, value_name = "N", value_parser = parse_committee, default_value = "100")]
    servers: Committee,
    /// Events a second. Every server stores every event in this process's memory.
    #[arg(long, default_value_t = 500)]
    rate: u32,
    /// The rate during 0.5 s of every 5 s, as a multiple of the rate in between. The peak
    /// workload has 2.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000))]
    burst_factor: u32,
    /// The simulated duration of the measurement.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// The time before the measurement, in which timers and scores adapt.
    #[arg(long, default_value_t = 4)]
    warm_up_seconds: u32,
    /// Seeds keys, load, loss and the choice of faulty servers.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Each server's uplink, in Mbit/s. `round_payload_bytes` and the retained batches scale with it.
    #[arg(long, default_value_t = DEFAULT_UPLINK_MBIT)]
    uplink_mbit: f64,
    /// The share of packets that TCP retransmits.
    #[arg(long, default_value_t = 0.1)]
    loss_percent: f64,
    /// Lowers one honest server's downlink to this share of its rate for the first 6 s of the
    /// measurement.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=100))]
    slow_downlink_percent: Option<u8>,
    /// The share of the servers, at most a third, that crash when the measurement starts.
    #[arg(long, default_value_t = 0, conflicts_with = "behaviour")]
    crashed_percent: usize,
    /// Makes a third of the servers lie.
    #[arg(long, value_delimiter = ',')]
    behaviour: Vec<Behaviour>,
    /// The round from which twins are signed and vertices withheld [default: twins from a round
    /// below 24, by the seed, and the rest at once].
    #[arg(long, alias = "first-twin-round", value_name = "ROUND", requires = "behaviour")]
    onset_round: Option<u64>,
    /// Starts 40% of the honest servers up to this much later than the others.
    #[arg(long, default_value_t = 0)]
    late_start_ms: u64,
    /// Models contended machines: a typical server waits up to this long before each poll, and
    /// every eleventh three times as long. A write or a job takes a quarter of that on average.
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u64).range(1..=1000))]
    poll_delay_ms: u64,
    /// Offers the liars fresh valid events at this multiple of the rate, which they propose and
    /// forward as busy honest servers do. Behaviours with a separate proposer refuse them.
    #[arg(long, default_value_t = 0, requires = "behaviour")]
    liar_load_factor: u32,
    /// The simulated time at which the load of `--liar-load-factor` starts.
    #[arg(long, default_value_t = 0, requires = "liar_load_factor")]
    liar_load_start_seconds: u32,
    /// Splits the servers into halves for this long, between the warm-up and the measurement.
    #[arg(long, default_value_t = 0)]
    partition_seconds: u32,
    /// The time to verify one byte of a batch. An average event has about 215 bytes.
    #[arg(long, default_value_t = 0, value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    verification_byte_ns: u64,
    /// The pacing interval under load.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    round_interval_ms: Option<u64>,
    /// The genesis parameter `round_payload_bytes`. By default it scales with the uplink.
    #[arg(long)]
    round_payload_bytes: Option<u64>,
    /// The genesis parameter `wave_length`.
    #[arg(long, default_value_t = Parameters::default().wave_length)]
    wave_length: u64,
    /// The genesis parameter `leader_slot_count`.
    #[arg(long, default_value_t = Parameters::default().leader_slot_count)]
    leader_slot_count: u64,
    /// The genesis parameter `gc_depth`.
    #[arg(long, default_value_t = Parameters::default().gc_depth)]
    gc_depth: u64,
}

/// The times from submission until the last running honest server serves an event.
#[derive(Debug)]
pub struct LatencyReport {
    pub admitted_count: usize,
    pub refused_count: u64,
    /// The time from the start of the measurement to its last refusal, or zero.
    pub last_refusal_time: Duration,
    /// The quantiles 0.5, 0.99, 0.999 and 1. An event that was never served has `Duration::MAX`.
    pub quantiles: [Duration; 4],
    pub worst_server_p99: Duration,
    /// The quantiles 0.5 and 0.99 of the server that admitted the most events.
    pub busiest_server_quantiles: [Duration; 2],
    pub mean_round_duration: Duration,
    /// For each of [`STAGE_NAMES`], its mean over all events and over the slowest 2% of them.
    pub stage_means: [[Duration; 2]; 4],
    /// What a running honest server sends in a second, on average.
    pub traffic: Vec<KindTotals>,
    /// The sums over the running honest servers.
    pub counters: BTreeMap<&'static str, u64>,
}

type CounterReader = fn(&ConsensusCounters) -> u64;
const COUNTERS: [(&str, CounterReader); 10] = [
    ("supplied_coin_count", |counters| counters.supplied_coin_count),
    ("proposed_vertex_count", |counters| counters.proposed_vertex_count),
    ("proposed_vertex_bytes", |counters| counters.proposed_vertex_bytes),
    ("direct_commit_count", |counters| counters.direct_commit_count),
    ("direct_skip_count", |counters| counters.direct_skip_count),
    ("indirect_decision_count", |counters| counters.indirect_decision_count),
    ("repair_request_count", |counters| counters.repair_request_count),
    ("forwarded_event_count", |counters| counters.forwarded_event_count),
    ("forward_retry_count", |counters| counters.forward_retry_count),
    ("reproposed_batch_count", |counters| counters.reproposed_batch_count),
];

impl WideAreaArguments {
    /// Runs the scenario and returns its latencies.
    pub fn run_measurement(&self) -> anyhow::Result<LatencyReport> {
        let duration = Duration::from_secs(self.seconds.max(1).into());
        let warm_up_duration = Duration::from_secs(
            u64::from(self.warm_up_seconds) + u64::from(self.partition_seconds),
        );
        Ok(measure_latency(self.build_scenario()?, warm_up_duration, duration)?)
    }

    /// Returns the scenario, whose `stopped_servers` crash when the measurement starts.
    fn build_scenario(&self) -> anyhow::Result<Scenario> {
        ensure!(
            self.uplink_mbit >= 0.01,
            "uplink-mbit is {}; expected at least 0.01",
            self.uplink_mbit
        );
        ensure!((0.0..=50.0).contains(&self.loss_percent), "loss-percent must be from 0 to 50");
        let committee = self.servers;
        let mut scenario = Scenario::new(self.seed, committee);
        let scaled_payload_bytes = Parameters::default().round_payload_bytes as f64
            * self.uplink_mbit
            / DEFAULT_UPLINK_MBIT;
        scenario.parameters = Parameters {
            wave_length: self.wave_length,
            leader_slot_count: self.leader_slot_count,
            gc_depth: self.gc_depth,
            day_iterations: scenario.parameters.day_iterations,
            day_min_duration_ms: 20_000,
            round_payload_bytes: self.round_payload_bytes.unwrap_or(scaled_payload_bytes as u64),
            ..Parameters::default()
        };
        scenario.parameters.validate()?;
        let uplink_bytes_per_second = (self.uplink_mbit * 125_000.0) as u64;
        let config = &mut scenario.consensus_config;
        *config = ConsensusConfig::for_committee(committee);
        config.upload_bytes_per_second = uplink_bytes_per_second;
        config.retained_batch_bytes =
            (config.retained_batch_bytes as f64 * self.uplink_mbit / DEFAULT_UPLINK_MBIT) as usize;
        config.round_interval =
            self.round_interval_ms.map_or(config.round_interval, Duration::from_millis);
        config.idle_round_interval = config.idle_round_interval.max(config.round_interval);
        scenario.ledger_config = LedgerConfig {
            chunk_bytes: LedgerConfig::compute_chunk_bytes(uplink_bytes_per_second),
            ..LedgerConfig::default()
        };
        for (index, hardware) in scenario.hardware.iter_mut().enumerate() {
            // 11 is coprime to the cycle of sites, so every site has slow servers.
            let slowdown_factor = if index % 11 == 10 { 3 } else { 1 };
            let max_poll_delay = Duration::from_millis(self.poll_delay_ms) * slowdown_factor;
            *hardware = Hardware {
                clock_rate: 1.0,
                chain_duration: Duration::from_secs(2),
                max_poll_delay,
                mean_operation_duration: max_poll_delay / 4,
                verification_byte_duration: Duration::from_nanos(self.verification_byte_ns),
            };
        }
        scenario.load = Load {
            events_per_second: self.rate.into(),
            busiest_server_share: 0.25,
            resubmission_probability: 0.0,
            early_expiry_probability: 0.0,
            liar_load_factor: self.liar_load_factor,
            liar_load_start: Duration::from_secs(self.liar_load_start_seconds.into()),
            burst_factor: self.burst_factor.into(),
        };
        let random = &mut create_random(self.seed, 0);
        let max_faulty = committee.get_max_faulty();
        if !self.behaviour.is_empty() {
            let liars = committee.iter().sample(random, max_faulty).into_iter();
            scenario.liars = liars.map(|liar| (liar, self.behaviour.clone())).collect();
        }
        scenario.onset_round = self.onset_round.map(Round);
        scenario.faults = draw_late_starts(&scenario, Duration::from_millis(self.late_start_ms));
        let crashed_count =
            (committee.get_size() * self.crashed_percent.min(100) / 100).min(max_faulty);
        scenario.stopped_servers =
            committee.iter().sample(random, crashed_count).into_iter().collect();
        if self.partition_seconds > 0 {
            let senders: ServerSet = committee.iter().take(committee.get_size() / 2).collect();
            let (recipients, effect) = (committee.to_set() - senders, LinkEffect::Disconnect);
            scenario.faults.push(Fault {
                start: Duration::from_secs(self.warm_up_seconds.into()),
                duration: Duration::from_secs(self.partition_seconds.into()),
                kind: FaultKind::Link { senders, recipients, effect, class: MessageClass::All },
            });
        }
        scenario.network = NetworkModel::WideArea {
            uplink_bytes_per_second,
            packet_loss_probability: self.loss_percent / 100.0,
            slow_downlink: self.build_slow_downlink(&scenario),
        };
        Ok(scenario)
    }

    fn build_slow_downlink(&self, scenario: &Scenario) -> Option<SlowDownlink> {
        let start = Duration::from_secs(self.warm_up_seconds.into());
        Some(SlowDownlink {
            rate_factor: f64::from(self.slow_downlink_percent?) / 100.0,
            server: (scenario.get_honest_set() - scenario.stopped_servers).iter().next()?,
            period: start..start + SLOW_DOWNLINK_DURATION,
        })
    }
}

/// Runs one measurement and prints it.
pub fn run_wide_area(arguments: WideAreaArguments) -> anyhow::Result<()> {
    let report = arguments.run_measurement()?;
    let format_latency = |latency: Duration| match latency {
        Duration::MAX => "infinite".to_owned(),
        _ => format!("{} ms", latency.as_millis()),
    };
    let [p50, p99, p999, max] = report.quantiles.map(format_latency);
    println!("events: {} admitted, {} refused", report.admitted_count, report.refused_count);
    if report.refused_count > 0 {
        println!("last refusal: after {}", format_latency(report.last_refusal_time));
    }
    println!("latency: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}");
    println!("worst server's p99: {}", format_latency(report.worst_server_p99));
    let [p50, p99] = report.busiest_server_quantiles.map(format_latency);
    println!("busiest server: p50 {p50}, p99 {p99}");
    println!("round: {}", format_latency(report.mean_round_duration));
    for (name, means) in STAGE_NAMES.iter().zip(report.stage_means) {
        let [mean, tail_mean] = means.map(format_latency);
        println!("  stage {name} (mean, slowest 2%): {mean} / {tail_mean}");
    }
    let byte_rate: u64 = report.traffic.iter().map(|totals| totals.byte_count).sum();
    println!("sent by an honest server: {byte_rate} B/s");
    for KindTotals { name, message_count, byte_count } in &report.traffic {
        println!("  {name}: {message_count} messages/s, {byte_count} B/s");
    }
    report.counters.iter().for_each(|(name, total)| println!("{name}: {total}"));
    Ok(())
}

/// Warms up, stops the scenario's `stopped_servers`, and measures the events of `duration`.
pub fn measure_latency(
    scenario: Scenario,
    warm_up_duration: Duration,
    duration: Duration,
) -> Result<LatencyReport, Violation> {
    let stopped_servers = scenario.stopped_servers;
    let servers = scenario.get_honest_set() - stopped_servers;
    let mut simulation = Simulation::new(scenario)?;
    simulation.run_for(warm_up_duration)?;
    stopped_servers.iter().for_each(|server| simulation.stop_server(server));
    simulation.workload.exclude_servers(stopped_servers);
    simulation.workload.refused_count = 0;
    let get_round = |simulation: &Simulation| {
        let views = servers.iter().filter_map(|server| simulation.get_view(server));
        views.map(|view| view.consensus.round.0 as u32).max().unwrap_or_default()
    };
    let first_round = get_round(&simulation);
    simulation.traffic.take_totals();
    simulation.record_messages();
    simulation.run_for(duration)?;
    let round_count = get_round(&simulation) - first_round;
    let mut traffic = simulation.traffic.take_totals();
    let server_seconds = servers.len() as f64 * duration.as_secs_f64();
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
    Ok(LatencyReport {
        busiest_server_quantiles: [0.5, 0.99].map(|quantile| get_quantile(busiest, quantile)),
        admitted_count: all_latencies.len(),
        refused_count,
        last_refusal_time,
        quantiles: [0.5, 0.99, 0.999, 1.0].map(|quantile| get_quantile(&all_latencies, quantile)),
        worst_server_p99: server_p99s.max().unwrap_or_default(),
        mean_round_duration: duration.checked_div(round_count).unwrap_or(Duration::MAX),
        stage_means: simulation.compute_stage_means(servers, warm_up_duration..ended_at),
        traffic,
        counters: COUNTERS
            .iter()
            .map(|(name, read)| (*name, simulation.sum_counters(read)))
            .collect(),
    })
}

fn get_quantile(sorted: &[Duration], quantile: f64) -> Duration {
    let rank = (sorted.len() as f64 * quantile).ceil() as usize;
    sorted.get(rank.saturating_sub(1)).copied().unwrap_or_default()
}

impl Simulation {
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

    fn compute_stage_means(
        &self,
        servers: ServerSet,
        period: Range<Duration>,
    ) -> [[Duration; 2]; 4] {
        let index = StageIndex::new(self, servers);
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
        obligations.filter(move |it| period.contains(&it.submitted_at)).map(move |obligation| {
            let position = self.checker.find_position(&obligation.event.get_id());
            let get_latency = |server| {
                let served_at =
                    position.and_then(|position| self.checker.find_serving_time(server, position));
                served_at.map_or(Duration::MAX, |time| time.saturating_sub(obligation.submitted_at))
            };
            (obligation, servers.iter().map(get_latency).max().unwrap_or_default())
        })
    }
}
