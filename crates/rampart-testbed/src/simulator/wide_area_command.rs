//! The `simulate-wide-area` command: modelled latency between five sites.

use super::command::parse_committee;
use super::fault::{Fault, FaultKind, MessageClass, draw_late_starts};
use super::latency::{DRAIN_TIMEOUT, LatencyReport, get_quantile, measure_latency};
use super::scenario::create_random;
use super::stages::STAGE_NAMES;
use super::traffic::KindTotals;
use super::wide_area::{SITE_LETTERS, get_site};
use super::{Hardware, LinkEffect, Load, MachineLayout, NetworkModel, Scenario, SlowDownlink};
use crate::byzantine::Behaviour;
use anyhow::ensure;
use rampart_core::consensus::ConsensusConfig;
use rampart_core::ledger::LedgerConfig;
use rampart_types::{Committee, Parameters, Round, ServerIndex, ServerSet};
use rand::seq::IteratorRandom;
use std::time::Duration;

/// The uplink for which the default `round_payload_bytes` is sized.
const DEFAULT_UPLINK_MBIT: f64 = 200.0;
/// The number of servers that share `--machine-packet-rate`.
const SERVERS_PER_MACHINE: usize = 4;
/// One machine in this many has `--slow-machine-percent` of that rate.
const SLOW_MACHINE_PERIOD: usize = 16;

/// The arguments of `simulate-wide-area`. Protocol settings default to those of a real server.
#[derive(clap::Args, Clone)]
pub struct WideAreaArguments {
    /// The committee size.
    #[arg(long, value_name = "N", value_parser = parse_committee, default_value = "100")]
    servers: Committee,
    /// Events a second.
    #[arg(long, default_value_t = 500)]
    rate: u32,
    /// The rate during 0.5 s of every 5 s, as a multiple of the rate in between. The peak
    /// workload has 2.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1000))]
    burst_factor: u32,
    /// Gives every honest server the largest burst that it admits, when the measurement starts.
    #[arg(long)]
    maximal_bursts: bool,
    /// The further servers that get an event without a receipt after 5 s. Real clients use up to
    /// `f`. Above 0, clients also move to the next server after a crash.
    #[arg(long, default_value_t = 0)]
    hedge_server_count: usize,
    /// The simulated duration of the measurement.
    #[arg(long, default_value_t = 10)]
    seconds: u32,
    /// The time before the measurement, in which timers and scores adapt.
    #[arg(long, default_value_t = 4)]
    warm_up_seconds: u32,
    /// Events a second during the warm-up [default: `--rate`].
    #[arg(long)]
    warm_up_rate: Option<u32>,
    /// Seeds keys, load, loss and the choice of faulty servers.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// Each server's uplink, in Mbit/s. `round_payload_bytes` and the retained batches scale with it.
    #[arg(long, default_value_t = DEFAULT_UPLINK_MBIT)]
    uplink_mbit: f64,
    /// The link rate of a Byzantine server, as a multiple of that. With 1, the replies to a flood
    /// fill its own downlink and weaken its other behaviours.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    byzantine_link_factor: u16,
    /// Puts four servers of a site on each machine, which sends and receives at most this many
    /// packets a second, TCP acknowledgements included.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    machine_packet_rate: Option<u32>,
    /// The share of that rate that every sixteenth machine has.
    #[arg(long, default_value_t = 80, requires = "machine_packet_rate")]
    #[arg(value_parser = clap::value_parser!(u8).range(1..=100))]
    slow_machine_percent: u8,
    /// The share of packets that TCP retransmits.
    #[arg(long, default_value_t = 0.1)]
    loss_percent: f64,
    /// Lowers one honest server's downlink to this share of its rate when the measurement starts.
    #[arg(long, value_parser = clap::value_parser!(u8).range(1..=100))]
    slow_downlink_percent: Option<u8>,
    /// The duration of `--slow-downlink-percent`.
    #[arg(long, default_value_t = 6)]
    slow_downlink_seconds: u32,
    /// The queueing delay above which that server's downlink drops writes [default: no limit].
    #[arg(long, requires = "slow_downlink_percent")]
    downlink_buffer_ms: Option<u64>,
    /// Delays every vertex by this much from the start of the measurement, which lengthens rounds
    /// as an attack does.
    #[arg(long, default_value_t = 0)]
    vertex_delay_ms: u64,
    /// Holds all vertices for this long, from 1 s after the start of the measurement.
    #[arg(long, default_value_t = 0)]
    stall_ms: u64,
    /// The share of the servers, at most a third, that crash when the measurement starts. They
    /// replace as many Byzantine servers.
    #[arg(long, default_value_t = 0)]
    crashed_percent: usize,
    /// Makes a third of the servers lie.
    #[arg(long, value_delimiter = ',')]
    behaviour: Vec<Behaviour>,
    /// Takes the faulty servers from these sites first, by their letters A to E.
    #[arg(long, value_name = "LETTERS", value_parser = parse_sites)]
    faulty_sites: Option<String>,
    /// The round before which no behaviour applies [default: twins from a round below 24, by the
    /// seed, partial batches from round 24, and the rest at once].
    #[arg(long, alias = "first-twin-round", value_name = "ROUND", requires = "behaviour")]
    onset_round: Option<u64>,
    /// Starts 40% of the honest servers up to this much later than the others.
    #[arg(long, default_value_t = 0)]
    late_start_ms: u64,
    /// Models contended machines: a typical server waits up to this long before each poll, and
    /// every eleventh three times as long. A write or a job takes a quarter of that on average.
    /// [default: 4, or 3 for every 100 servers]
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=1000))]
    poll_delay_ms: Option<u64>,
    /// The speed of an honest server's CPU, in percent of one core of the reference machine.
    #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u32).range(1..))]
    cpu_percent: u32,
    /// The number of honest servers with `--slow-server-cpu-percent` and `--slow-server-delay-ms`.
    #[arg(long, default_value_t = 0)]
    slow_server_count: usize,
    /// Replaces `--cpu-percent` for those servers.
    #[arg(long, default_value_t = 40, value_parser = clap::value_parser!(u32).range(1..))]
    slow_server_cpu_percent: u32,
    /// Delays every message from and to those servers.
    #[arg(long, default_value_t = 0)]
    slow_server_delay_ms: u64,
    /// The simulated time from which those servers are so short of CPU time for 5 s that they become followers.
    #[arg(long)]
    slow_server_shortage_start_seconds: Option<u64>,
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
    /// The share of the servers, at most a third, that have no links between the warm-up and the
    /// measurement. They replace as many Byzantine servers, and have no clients.
    #[arg(long, default_value_t = 0, conflicts_with_all = ["crashed_percent", "partition_seconds"])]
    absent_percent: usize,
    /// The duration of `--absent-percent`.
    #[arg(long, default_value_t = 60)]
    absent_seconds: u32,
    /// The time to verify one byte of a batch. An average event has about 215 bytes.
    #[arg(long, default_value_t = 28, value_parser = clap::value_parser!(u64).range(..=1_000_000))]
    verification_byte_ns: u64,
    /// The pacing interval under high load, and by default also under light load and without load.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    round_interval_ms: Option<u64>,
    /// The pacing interval under light load.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    light_round_interval_ms: Option<u64>,
    /// The limit to which a slow server lengthens the pacing interval.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    max_round_interval_ms: Option<u64>,
    /// The pacing interval without load.
    #[arg(long, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    idle_round_interval_ms: Option<u64>,
    /// Counts each vertex with its canonical size. That of a few dozen servers is about as large as a
    /// compact one of 400.
    #[arg(long)]
    canonical_vertices: bool,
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

fn parse_sites(text: &str) -> anyhow::Result<String> {
    ensure!(
        text.chars().all(|letter| SITE_LETTERS.contains(&letter)),
        "expected letters from A to E"
    );
    Ok(text.to_owned())
}

impl WideAreaArguments {
    /// Parses `options`, which spaces separate. The last value of a repeated option counts.
    pub fn parse_options(options: &str) -> anyhow::Result<Self> {
        let command = clap::Command::new("simulate-wide-area").no_binary_name(true);
        let command = <Self as clap::Args>::augment_args(command).args_override_self(true);
        let matches = command.try_get_matches_from(options.split_whitespace())?;
        Ok(<Self as clap::FromArgMatches>::from_arg_matches(&matches)?)
    }

    /// Runs the scenario and returns its latencies.
    pub fn run_measurement(&self) -> anyhow::Result<LatencyReport> {
        let duration = Duration::from_secs(self.seconds.max(1).into());
        let warm_up_duration =
            Duration::from_secs(self.warm_up_seconds.into()) + self.get_outage_duration();
        Ok(measure_latency(
            self.build_scenario()?,
            warm_up_duration,
            duration,
            self.maximal_bursts,
        )?)
    }

    /// Returns the time between the warm-up and the measurement.
    fn get_outage_duration(&self) -> Duration {
        let seconds =
            if self.absent_percent > 0 { self.absent_seconds } else { self.partition_seconds };
        Duration::from_secs(seconds.into())
    }

    /// Returns the scenario, whose `stopped_servers` crash when the measurement starts.
    pub fn build_scenario(&self) -> anyhow::Result<Scenario> {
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
            ..Parameters::default().without_content_rules()
        };
        scenario.parameters.validate()?;
        let uplink_bytes_per_second = (self.uplink_mbit * 125_000.0) as u64;
        let config = &mut scenario.consensus_config;
        *config = ConsensusConfig::for_committee(committee);
        config.upload_bytes_per_second = uplink_bytes_per_second;
        config.retained_batch_bytes =
            (config.retained_batch_bytes as f64 * self.uplink_mbit / DEFAULT_UPLINK_MBIT) as usize;
        if let Some(interval_ms) = self.round_interval_ms {
            config.set_round_interval(Duration::from_millis(interval_ms));
            config.idle_round_interval = config.round_interval;
        }
        if let Some(interval_ms) = self.light_round_interval_ms {
            config.light_round_interval = Duration::from_millis(interval_ms);
        }
        if let Some(interval_ms) = self.max_round_interval_ms {
            config.max_round_interval = Duration::from_millis(interval_ms);
        }
        if let Some(interval_ms) = self.idle_round_interval_ms {
            config.idle_round_interval = Duration::from_millis(interval_ms);
        }
        scenario.ledger_config = LedgerConfig {
            chunk_bytes: LedgerConfig::compute_chunk_bytes(uplink_bytes_per_second),
            ..LedgerConfig::default()
        };
        scenario.shares_data = true;
        scenario.has_compact_vertices = !self.canonical_vertices;
        let poll_delay_ms =
            self.poll_delay_ms.unwrap_or((committee.get_size() as u64 * 3 / 100).max(4));
        let cpu_cost_factor = 100.0 / f64::from(self.cpu_percent);
        for (index, hardware) in scenario.hardware.iter_mut().enumerate() {
            // 11 is coprime to the cycle of sites, so every site has slow servers.
            let slowdown_factor = if index % 11 == 10 { 3 } else { 1 };
            let max_poll_delay = Duration::from_millis(poll_delay_ms) * slowdown_factor;
            *hardware = Hardware {
                clock_rate: 1.0,
                chain_duration: Duration::from_secs(2),
                max_poll_delay,
                mean_operation_duration: max_poll_delay / 4,
                sync_duration: Duration::ZERO,
                write_byte_duration: Duration::ZERO,
                verification_byte_duration: Duration::from_nanos(self.verification_byte_ns)
                    .mul_f64(cpu_cost_factor),
                cpu_cost_factor,
            };
        }
        scenario.load = Load {
            events_per_second: self.rate.into(),
            step_time: Duration::from_secs(self.warm_up_seconds.into()),
            initial_rate_factor: self
                .warm_up_rate
                .map_or(1.0, |it| f64::from(it) / f64::from(self.rate)),
            busiest_server_share: 0.25,
            resubmission_probability: 0.0,
            early_expiry_probability: 0.0,
            liar_load_factor: self.liar_load_factor,
            liar_load_start: Duration::from_secs(self.liar_load_start_seconds.into()),
            burst_factor: self.burst_factor.into(),
            hedge_server_count: self.hedge_server_count,
        };
        self.choose_faulty_servers(&mut scenario);
        scenario.onset_round = self.onset_round.map(Round);
        scenario.faults = draw_late_starts(&scenario, Duration::from_millis(self.late_start_ms));
        let mut partition = (self.partition_seconds > 0).then(|| {
            let half: ServerSet = committee.iter().take(committee.get_size() / 2).collect();
            (half, committee.to_set() - half)
        });
        if self.absent_percent > 0 {
            scenario.absent_servers = std::mem::take(&mut scenario.stopped_servers);
            partition = Some((scenario.absent_servers, committee.to_set()));
        }
        if let Some((senders, recipients)) = partition {
            let effect = LinkEffect::Disconnect;
            scenario.faults.push(Fault {
                start: Duration::from_secs(self.warm_up_seconds.into()),
                duration: self.get_outage_duration(),
                kind: FaultKind::Link { senders, recipients, effect, class: MessageClass::All },
            });
        }
        scenario.faults.extend(self.build_vertex_faults());
        self.add_slow_servers(&mut scenario);
        let compute_link_rate = |server| match scenario.liars.contains_key(&server) {
            true => uplink_bytes_per_second * u64::from(self.byzantine_link_factor),
            false => uplink_bytes_per_second,
        };
        scenario.network = NetworkModel::WideArea {
            link_rates: committee.iter().map(compute_link_rate).collect(),
            packet_loss_probability: self.loss_percent / 100.0,
            slow_downlink: self.build_slow_downlink(&scenario),
            machines: self.build_machines(&scenario),
        };
        Ok(scenario)
    }

    fn choose_faulty_servers(&self, scenario: &mut Scenario) {
        let (random, max_faulty) =
            (&mut create_random(self.seed, 0), self.servers.get_max_faulty());
        let crashed_percent = self.crashed_percent.max(self.absent_percent).min(100);
        let crashed_count = (self.servers.get_size() * crashed_percent / 100).min(max_faulty);
        let faulty_count = if self.behaviour.is_empty() { crashed_count } else { max_faulty };
        let is_preferred = |server: &ServerIndex| {
            let letter = SITE_LETTERS[get_site(server.as_usize())];
            self.faulty_sites.as_ref().is_none_or(|letters| letters.contains(letter))
        };
        let mut faulty_servers =
            self.servers.iter().filter(is_preferred).sample(random, faulty_count);
        let other_servers = self.servers.iter().filter(|server| !is_preferred(server));
        faulty_servers.extend(other_servers.sample(random, faulty_count - faulty_servers.len()));
        scenario.stopped_servers = faulty_servers.drain(..crashed_count).collect();
        for server in faulty_servers {
            scenario.liars.insert(server, self.behaviour.clone());
            scenario.hardware[server.as_usize()].cpu_cost_factor = 0.0;
        }
    }

    fn add_slow_servers(&self, scenario: &mut Scenario) {
        let honest = scenario.get_honest_set() - scenario.stopped_servers;
        let slow_servers: ServerSet =
            honest.iter().skip(honest.len().saturating_sub(self.slow_server_count)).collect();
        for server in slow_servers.iter() {
            let hardware = &mut scenario.hardware[server.as_usize()];
            hardware.cpu_cost_factor = 100.0 / f64::from(self.slow_server_cpu_percent);
            hardware.verification_byte_duration =
                Duration::from_nanos(self.verification_byte_ns).mul_f64(hardware.cpu_cost_factor);
        }
        scenario.faults.extend(self.slow_server_shortage_start_seconds.map(|seconds| Fault {
            start: Duration::from_secs(seconds),
            duration: Duration::from_secs(5),
            kind: FaultKind::CpuShortage(slow_servers),
        }));
        if self.slow_server_delay_ms > 0 {
            let effect = LinkEffect::Delay(Duration::from_millis(self.slow_server_delay_ms));
            let (senders, recipients) = (slow_servers, self.servers.to_set());
            for (senders, recipients) in [(senders, recipients), (recipients - senders, senders)] {
                scenario.faults.push(Fault {
                    start: Duration::ZERO,
                    duration: Duration::from_secs(24 * 3600),
                    kind: FaultKind::Link { senders, recipients, effect, class: MessageClass::All },
                });
            }
        }
    }

    /// Faulty servers have machines of their own, so that their traffic delays honest servers only by
    /// reaching them.
    fn build_machines(&self, scenario: &Scenario) -> MachineLayout {
        let Some(packet_rate) = self.machine_packet_rate else { return MachineLayout::default() };
        let honest = scenario.get_honest_set() - scenario.stopped_servers;
        let get_group = |it: &ServerIndex| (!honest.contains(*it), get_site(it.as_usize()));
        let mut servers: Vec<_> = self.servers.iter().collect();
        servers.sort_by_key(get_group);
        let mut layout =
            MachineLayout { machine_indexes: vec![0; servers.len()], packet_rates: Vec::new() };
        let groups = servers.chunk_by(|first, second| get_group(first) == get_group(second));
        for (index, members) in groups.flat_map(|it| it.chunks(SERVERS_PER_MACHINE)).enumerate() {
            members.iter().for_each(|server| layout.machine_indexes[server.as_usize()] = index);
            let is_slow = index % SLOW_MACHINE_PERIOD == SLOW_MACHINE_PERIOD - 1;
            let percent = if is_slow { self.slow_machine_percent } else { 100 };
            layout.packet_rates.push(f64::from(packet_rate) * f64::from(percent) / 100.0);
        }
        layout
    }

    /// Returns the faults of `--vertex-delay-ms` and `--stall-ms`.
    fn build_vertex_faults(&self) -> impl Iterator<Item = Fault> {
        let (senders, recipients) = (self.servers.to_set(), self.servers.to_set());
        let build_fault = |start_seconds: u32, duration, effect| Fault {
            start: Duration::from_secs(start_seconds.into()),
            duration,
            kind: FaultKind::Link { senders, recipients, effect, class: MessageClass::Vertices },
        };
        let [delay, stall] = [self.vertex_delay_ms, self.stall_ms].map(Duration::from_millis);
        let run_duration = Duration::from_secs(self.seconds.into()) + DRAIN_TIMEOUT;
        let faults = [
            (delay, build_fault(self.warm_up_seconds, run_duration, LinkEffect::Delay(delay))),
            (stall, build_fault(self.warm_up_seconds + 1, stall, LinkEffect::Hold)),
        ];
        faults.into_iter().filter(|(value, _)| !value.is_zero()).map(|(_, fault)| fault)
    }

    fn build_slow_downlink(&self, scenario: &Scenario) -> Option<SlowDownlink> {
        let start = Duration::from_secs(self.warm_up_seconds.into());
        Some(SlowDownlink {
            rate_factor: f64::from(self.slow_downlink_percent?) / 100.0,
            server: (scenario.get_honest_set() - scenario.stopped_servers).iter().next()?,
            period: start..start + Duration::from_secs(self.slow_downlink_seconds.into()),
            max_delay: self.downlink_buffer_ms.map_or(Duration::MAX, Duration::from_millis),
        })
    }
}

pub(super) fn format_latency(latency: Duration) -> String {
    match latency {
        Duration::MAX => "infinite".to_owned(),
        _ => format!("{} ms", latency.as_millis()),
    }
}

fn format_series(durations: &[Duration]) -> String {
    let values = durations.iter().map(|it| format_latency(*it).replace(" ms", ""));
    values.collect::<Vec<_>>().join(" ")
}

/// Runs one measurement and prints it.
pub fn run_wide_area(arguments: WideAreaArguments) -> anyhow::Result<()> {
    let report = arguments.run_measurement()?;
    let [p50, p99, p999, max] = report.quantiles.map(format_latency);
    println!("events: {} admitted, {} refused", report.admitted_count, report.refused_count);
    if report.refused_count > 0 {
        println!("last refusal: after {}", format_latency(report.last_refusal_time));
    }
    println!("ordered again: {} events", report.duplicate_count);
    println!("latency: p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}");
    println!("worst server's p99: {}", format_latency(report.worst_server_p99));
    let [p50, p99] = report.busiest_server_quantiles.map(format_latency);
    println!("busiest server: p50 {p50}, p99 {p99}");
    if let Some(slowest) = report.return_durations.last() {
        let [median, slowest] =
            [get_quantile(&report.return_durations, 0.5), *slowest].map(format_latency);
        println!("returning servers are current after: p50 {median}, max {slowest}");
    }
    println!("p99 of each second, in ms: {}", format_series(&report.second_p99s));
    println!("round: {}", format_latency(report.mean_round_duration));
    println!("each round, in ms: {}", format_series(&report.round_durations));
    println!(
        "CPU cores of an honest server: mean {:.2}, max {:.2}",
        report.cpu_cores[0], report.cpu_cores[1]
    );
    for (name, means) in STAGE_NAMES.iter().zip(report.stage_means) {
        let [mean, tail_mean] = means.map(format_latency);
        println!("  stage {name} (mean, slowest 2%): {mean} / {tail_mean}");
    }
    let byte_rate: u64 = report.traffic.iter().map(|totals| totals.byte_count).sum();
    println!(
        "sent by an honest server: {byte_rate} B/s in {:.0} writes/s",
        report.writes_per_second
    );
    for KindTotals { name, message_count, byte_count } in &report.traffic {
        println!("  {name}: {message_count} messages/s, {byte_count} B/s");
    }
    report.counters.iter().for_each(|(name, total)| println!("{name}: {total}"));
    Ok(())
}
