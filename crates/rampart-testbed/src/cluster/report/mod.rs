//! The figures of a run.

mod costs;
mod latency;
mod network;
mod reads;
mod switches;
mod tail;

pub use costs::Costs;
pub use latency::{INFINITE_LATENCY_MS, Percentiles};
pub(super) use network::NetworkMeter;
pub use network::{NetworkReport, QueueReport};
pub use switches::SwitchReport;
pub use tail::Tail;

use crate::cluster::checker::{MergedHistory, Violation, find_violations};
use crate::cluster::history::{ReadSummary, TimeMs};
use latency::{Distribution, format_latency};
use rampart_types::ServerIndex;
use serde::Serialize;
use std::{collections::BTreeMap, fmt, ops::Range};

/// The number of violations whose details a report lists.
const MAX_LISTED_VIOLATION_COUNT: usize = 30;

/// The result of a run. Counts and latencies cover the events scheduled in the reported window;
/// violations cover the whole run.
#[derive(Clone, Debug, Serialize)]
pub struct Report {
    pub seed: u64,
    pub server_count: usize,
    pub offered_count: u64,
    pub saved_count: u64,
    pub refused_count: u64,
    pub unknown_count: u64,
    /// Events in flight when their recorder was killed. They have no latency.
    pub interrupted_count: u64,
    pub failover_count: u64,
    /// Saved events, over the longer of the window and the time in which their receipts arrived.
    pub events_per_second: f64,
    /// From the scheduled send time until the receipt is verified and every live server serves it.
    pub latency_ms: Percentiles,
    pub receipt_latency_ms: Percentiles,
    pub tail: Tail,
    pub worst_server_p99_ms: u64,
    pub worst_server_index: Option<ServerIndex>,
    pub violation_count: usize,
    pub violations: Vec<Violation>,
    #[serde(flatten)]
    pub costs: Costs,
    /// The number of `day_end` entries in the feed during the run.
    pub day_count: usize,
    /// Servers that were not live at some time, so that latency did not wait for them.
    pub absent_servers: Vec<ServerIndex>,
    /// The changes of the configuration during the whole run.
    pub switches: Vec<SwitchReport>,
    /// When the last joiner became a `current` member.
    pub last_join_time_ms: Option<TimeMs>,
    pub interrupted_history_count: usize,
    pub generator: GeneratorLoad,
    /// The reads of the whole run, if it has a public server.
    pub reads: Option<ReadSummary>,
    /// The traffic of a scenario with emulated links.
    pub network: Option<NetworkReport>,
    pub time_series: Vec<SecondReport>,
}

/// The worst scheduling lag and refusal time of any generator, and the CPU use of all.
#[derive(Clone, Debug, Default, Serialize)]
pub struct GeneratorLoad {
    pub lag_p99_ms: f64,
    pub lag_max_ms: f64,
    pub refusal_p50_ms: f64,
    pub refusal_p99_ms: f64,
    pub cpu_cores: f64,
}

/// The events scheduled in one second.
#[derive(Clone, Debug, Serialize)]
pub struct SecondReport {
    pub second: u32,
    pub offered_count: u64,
    pub saved_count: u64,
    pub refused_count: u64,
    pub unknown_count: u64,
    /// Absent if no event was saved or pending.
    pub latency_ms: Option<Percentiles>,
    /// The largest memory sample of any server in this second, if there is one.
    pub max_resident_mib: Option<u64>,
}

/// The outcomes of some subset of the events.
#[derive(Default)]
struct Tally {
    offered_count: u64,
    saved_count: u64,
    refused_count: u64,
    unknown_count: u64,
    failover_count: u64,
    saved_bytes: u64,
    latencies: Distribution,
}

/// The events in a window: in total, by second and by origin.
#[derive(Default)]
struct Tallies {
    total: Tally,
    seconds: BTreeMap<u32, Tally>,
    origins: BTreeMap<ServerIndex, Tally>,
    receipt_latencies: Distribution,
    receipt_interval: Option<Range<TimeMs>>,
}

impl Tally {
    fn compute_latency(&self) -> Option<Percentiles> {
        (self.saved_count + self.unknown_count > 0).then(|| self.latencies.compute_percentiles())
    }
}

impl Tallies {
    fn new(history: &MergedHistory, window: &Range<u32>) -> Self {
        let mut tallies = Self::default();
        for counts in history.counts.iter().filter(|counts| window.contains(&counts.second)) {
            for tally in tallies.select_tallies(counts.second, counts.origin) {
                tally.offered_count += counts.offered_count;
                tally.refused_count += counts.refused_count;
                tally.unknown_count += counts.unknown_count;
                tally.failover_count += counts.failover_count;
                tally.saved_bytes += counts.saved_bytes;
                tally.latencies.add_events(INFINITE_LATENCY_MS, counts.unknown_count);
            }
        }
        for group in history.iter_included_groups() {
            let (receipt_ms, completion_ms) =
                (group.receipt_time_ms, history.get_completion_time(group));
            for (send_ms, count) in group.iter_send_times() {
                let second = (send_ms / 1000) as u32;
                if !window.contains(&second) {
                    continue;
                }
                let latency_ms =
                    completion_ms.map_or(INFINITE_LATENCY_MS, |end_ms| (end_ms - send_ms) as u64);
                for tally in tallies.select_tallies(second, group.origin) {
                    tally.saved_count += count;
                    tally.latencies.add_events(latency_ms, count);
                }
                tallies.receipt_latencies.add_events((receipt_ms - send_ms) as u64, count);
                let interval = tallies.receipt_interval.get_or_insert(receipt_ms..receipt_ms);
                *interval = interval.start.min(receipt_ms)..interval.end.max(receipt_ms);
            }
        }
        tallies
    }

    fn select_tallies(&mut self, second: u32, origin: ServerIndex) -> [&mut Tally; 3] {
        [
            &mut self.total,
            self.seconds.entry(second).or_default(),
            self.origins.entry(origin).or_default(),
        ]
    }

    fn build_time_series(&self, history: &MergedHistory) -> Vec<SecondReport> {
        let mut resident_peaks = BTreeMap::<TimeMs, u64>::new();
        for sample in history.servers.values().flat_map(|entry| &entry.metrics) {
            let peak_mib = resident_peaks.entry(sample.time_ms / 1000).or_default();
            *peak_mib = (sample.resident_kib / 1024).max(*peak_mib);
        }
        let describe_second = |(second, tally): (&u32, &Tally)| SecondReport {
            second: *second,
            offered_count: tally.offered_count,
            saved_count: tally.saved_count,
            refused_count: tally.refused_count,
            unknown_count: tally.unknown_count,
            latency_ms: tally.compute_latency(),
            max_resident_mib: resident_peaks.get(&TimeMs::from(*second)).copied(),
        };
        self.seconds.iter().map(describe_second).collect()
    }
}

impl Report {
    /// Checks `history` and summarizes the events scheduled in the seconds of `window`, by default
    /// all of them.
    pub fn new(history: &MergedHistory, window: Option<Range<u32>>) -> Self {
        let window = window.unwrap_or(0..u32::MAX);
        let to_time = |second| (u64::from(second) * 1000).min(history.header.duration_ms) as TimeMs;
        let window_ms = to_time(window.start)..to_time(window.end);
        let window_seconds = (window_ms.end - window_ms.start).max(1) as f64 / 1e3;
        let tallies = Tallies::new(history, &window);
        let total = &tallies.total;
        let receipt_seconds =
            tallies.receipt_interval.as_ref().map_or(0, |times| times.end - times.start) as f64
                / 1e3;
        let worst_origin = (tallies.origins.iter())
            .filter_map(|(origin, tally)| Some((tally.compute_latency()?.p99, *origin)))
            .max();
        let mut violations = find_violations(history);
        let violation_count = violations.len();
        violations.truncate(MAX_LISTED_VIOLATION_COUNT);
        let settled_count = total.saved_count + total.refused_count + total.unknown_count;
        Self {
            seed: history.header.seed,
            server_count: history.header.server_count,
            offered_count: total.offered_count,
            saved_count: total.saved_count,
            refused_count: total.refused_count,
            unknown_count: total.unknown_count,
            interrupted_count: total.offered_count.saturating_sub(settled_count),
            failover_count: total.failover_count,
            events_per_second: total.saved_count as f64 / window_seconds.max(receipt_seconds),
            latency_ms: total.latencies.compute_percentiles(),
            receipt_latency_ms: tallies.receipt_latencies.compute_percentiles(),
            tail: Tail::new(history, &window_ms),
            worst_server_p99_ms: worst_origin.map_or(INFINITE_LATENCY_MS, |(p99_ms, _)| p99_ms),
            worst_server_index: worst_origin.map(|(_, origin)| origin),
            violation_count,
            violations,
            costs: Costs::new(history, &window_ms, total.saved_bytes as f64 / window_seconds),
            day_count: history.find_day_ends().len(),
            absent_servers: (history.servers.iter())
                .filter(|(_, entry)| !entry.absences.is_empty())
                .map(|(server, _)| *server)
                .collect(),
            switches: switches::list_switches(history),
            last_join_time_ms: history.iter_joiners().filter_map(|it| it.1.find_join_time()).max(),
            interrupted_history_count: history.interrupted_history_count,
            generator: GeneratorLoad::new(history),
            reads: history.reads.iter().copied().reduce(ReadSummary::merge),
            network: None,
            time_series: tallies.build_time_series(history),
        }
    }

    /// Prints the report, and fails if it holds a violation.
    pub fn print_and_judge(&self, as_json: bool) -> anyhow::Result<()> {
        if as_json {
            println!("{}", serde_json::to_string(self)?);
        } else {
            print!("{self}");
        }
        match self.violations.first() {
            None => Ok(()),
            Some(Violation { promise, detail }) => {
                anyhow::bail!(
                    "{} violations; the first breaks {promise:?}: {detail}",
                    self.violation_count
                )
            }
        }
    }
}

impl GeneratorLoad {
    fn new(history: &MergedHistory) -> Self {
        let duration_ms = history.header.duration_ms.max(1) as f64;
        history.generators.iter().fold(Self::default(), |load, summary| Self {
            lag_p99_ms: load.lag_p99_ms.max(summary.lag_p99_us as f64 / 1e3),
            lag_max_ms: load.lag_max_ms.max(summary.lag_max_us as f64 / 1e3),
            refusal_p50_ms: load.refusal_p50_ms.max(summary.refusal_p50_us as f64 / 1e3),
            refusal_p99_ms: load.refusal_p99_ms.max(summary.refusal_p99_us as f64 / 1e3),
            cpu_cores: load.cpu_cores + summary.cpu_time_ms as f64 / duration_ms,
        })
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { costs, generator, .. } = self;
        let rows = [
            (
                "Run",
                format!(
                    "{} servers, {} not always live, {} day ends, seed {}",
                    self.server_count,
                    self.absent_servers.len(),
                    self.day_count,
                    self.seed
                ),
            ),
            (
                "Events",
                format!(
                    "{} offered, {} saved ({} by failover), {} refused, {} unknown, {} interrupted",
                    self.offered_count,
                    self.saved_count,
                    self.failover_count,
                    self.refused_count,
                    self.unknown_count,
                    self.interrupted_count
                ),
            ),
            (
                "Throughput",
                format!(
                    "{:.0} events/s, {:.1} rounds/s",
                    self.events_per_second, costs.rounds_per_second
                ),
            ),
            ("Latency", self.latency_ms.to_string()),
            ("Receipt", self.receipt_latency_ms.to_string()),
            ("Tail", self.tail.to_string()),
            ("Worst origin", format!("p99 {}", format_latency(self.worst_server_p99_ms))),
            (
                "Server",
                format!(
                    "{:.2} cores (prover {:.2}, sealing {:.2}, max {:.2}), max {:.0} MiB, max {:.0} Mbit/s sent",
                    costs.cpu_cores_per_server,
                    costs.prover_cores_per_server,
                    costs.sealing_cores_per_server,
                    costs.max_cpu_cores,
                    costs.max_resident_mib,
                    costs.max_sent_mbit_per_second
                ),
            ),
            (
                "Traffic",
                format!(
                    "{:.0} B a vertex, {:.2} B received for each event byte",
                    costs.mean_vertex_bytes, costs.received_bytes_per_event_byte
                ),
            ),
            (
                "Generator",
                format!(
                    "{:.2} cores, lag p99 {:.1} ms, max {:.1} ms",
                    generator.cpu_cores, generator.lag_p99_ms, generator.lag_max_ms
                ),
            ),
            ("Violations", self.violation_count.to_string()),
        ];
        let reads = self.reads.map(|reads| ("Reads", reads.to_string()));
        let network = self.network.iter().flat_map(NetworkReport::list_rows);
        let switches = self.switches.iter().map(|switch| ("Switch", switch.to_string()));
        let joiners =
            self.last_join_time_ms.map(|it| ("Joiners", format!("current members at {it} ms")));
        for (name, value) in
            rows.into_iter().chain(switches).chain(joiners).chain(reads).chain(network)
        {
            writeln!(formatter, "{name:<13}{value}")?;
        }
        for Violation { promise, detail } in &self.violations {
            writeln!(formatter, "  {promise:?}: {detail}")?;
        }
        Ok(())
    }
}
