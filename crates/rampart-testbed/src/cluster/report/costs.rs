//! Server costs, from the metrics samples.

use crate::cluster::checker::MergedHistory;
use crate::cluster::history::{MetricsSample, TimeMs};
use serde::Serialize;
use std::{collections::BTreeMap, ops::Range};

/// A sample this close to the window counts as its first or last.
const SAMPLE_SLACK_MS: TimeMs = 500;

/// Means are over the servers with at least two samples in the window, and are 0 without any.
#[derive(Clone, Debug, Serialize)]
pub struct Costs {
    pub mean_vertex_bytes: f64,
    /// Bytes that a server receives from peers, over the encoded bytes of the saved events.
    pub received_bytes_per_event_byte: f64,
    pub cpu_cores_per_server: f64,
    /// The parts of `cpu_cores_per_server` for day proofs, and for shards and snapshots.
    pub prover_cores_per_server: f64,
    pub sealing_cores_per_server: f64,
    pub max_cpu_cores: f64,
    pub max_sent_mbit_per_second: f64,
    pub max_resident_mib: f64,
    /// The largest rise of a server's median memory from the middle to the last third of the run.
    pub max_memory_growth_mib: f64,
    pub rounds_per_second: f64,
    /// The most servers that one server holds proof of equivocation against.
    pub equivocator_count: u64,
    /// The increase of each consensus counter, summed over the servers.
    pub counters: BTreeMap<String, u64>,
}

/// One server's samples in the window.
struct Series<'a>(Vec<&'a MetricsSample>);

impl Series<'_> {
    /// A total that falls was reset by a restart.
    fn compute_increase(&self, get_total: impl Fn(&MetricsSample) -> u64) -> u64 {
        let totals =
            self.0.array_windows().map(|[earlier, later]| (get_total(earlier), get_total(later)));
        totals.map(|(earlier, later)| later.checked_sub(earlier).unwrap_or(later)).sum()
    }

    fn get_seconds(&self) -> f64 {
        (self.0[self.0.len() - 1].time_ms - self.0[0].time_ms).max(1) as f64 / 1e3
    }

    /// A round survives a restart, so its rate comes from the first and last samples. It starts
    /// again at a switch, which the window should not contain.
    fn compute_round_rate(&self) -> f64 {
        self.0[self.0.len() - 1].round.saturating_sub(self.0[0].round) as f64 / self.get_seconds()
    }
}

fn divide_or_zero(dividend: f64, divisor: f64) -> f64 {
    if divisor > 0.0 { dividend / divisor } else { 0.0 }
}

impl Costs {
    pub(super) fn new(
        history: &MergedHistory,
        window: &Range<TimeMs>,
        event_bytes_per_second: f64,
    ) -> Self {
        let window = window.start - SAMPLE_SLACK_MS..window.end + SAMPLE_SLACK_MS;
        let all_series: Vec<_> = (history.servers.values())
            .map(|entry| entry.metrics.iter().filter(|sample| window.contains(&sample.time_ms)))
            .map(|samples| Series(samples.collect()))
            .filter(|series| series.0.len() >= 2)
            .collect();
        let compute_rates = |get_total: fn(&MetricsSample) -> u64| {
            all_series
                .iter()
                .map(move |series| series.compute_increase(get_total) as f64 / series.get_seconds())
        };
        let compute_mean = |sum: f64| divide_or_zero(sum, all_series.len() as f64);
        let compute_cores = |get_time_ms| compute_mean(compute_rates(get_time_ms).sum()) / 1e3;
        let sum_increases = |get_total: &dyn Fn(&MetricsSample) -> u64| -> u64 {
            all_series.iter().map(|series| series.compute_increase(get_total)).sum()
        };
        let find_maximum = |get_value: fn(&MetricsSample) -> u64| {
            history
                .servers
                .values()
                .flat_map(|entry| &entry.metrics)
                .map(get_value)
                .max()
                .unwrap_or(0)
        };
        let sum_counter = |index: usize| {
            sum_increases(&|sample| sample.counters.get(index).copied().unwrap_or(0))
        };
        Self {
            mean_vertex_bytes: divide_or_zero(
                sum_increases(&|sample| sample.vertex_bytes) as f64,
                sum_increases(&|sample| sample.vertex_count) as f64,
            ),
            received_bytes_per_event_byte: divide_or_zero(
                compute_mean(compute_rates(|sample| sample.received_bytes).sum()),
                event_bytes_per_second,
            ),
            cpu_cores_per_server: compute_cores(|sample| sample.cpu_time_ms),
            prover_cores_per_server: compute_cores(|sample| sample.prover_cpu_time_ms),
            sealing_cores_per_server: compute_cores(|sample| sample.sealing_cpu_time_ms),
            max_cpu_cores: compute_rates(|sample| sample.cpu_time_ms).fold(0.0, f64::max) / 1e3,
            max_sent_mbit_per_second: compute_rates(|sample| sample.sent_bytes).fold(0.0, f64::max)
                * 8e-6,
            max_resident_mib: find_maximum(|sample| sample.resident_kib) as f64 / 1024.0,
            max_memory_growth_mib: (history.servers.values())
                .filter_map(|entry| entry.compute_memory_growth_mib(history.get_memory_period_ms()))
                .fold(0.0, f64::max),
            rounds_per_second: compute_mean(
                all_series.iter().map(Series::compute_round_rate).sum(),
            ),
            equivocator_count: find_maximum(|sample| sample.equivocator_count),
            counters: (history.header.counter_names.iter().enumerate())
                .map(|(index, name)| (name.clone(), sum_counter(index)))
                .collect(),
        }
    }
}
