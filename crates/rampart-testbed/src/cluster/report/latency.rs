//! Exact latency percentiles.

use serde::Serialize;
use std::collections::BTreeMap;

/// Stands for the latency of an event that never completed, since JSON has no infinity.
pub const INFINITE_LATENCY_MS: u64 = rampart_types::MAX_JSON_INTEGER;

/// Event counts by latency in milliseconds.
#[derive(Debug, Default)]
pub(super) struct Distribution(BTreeMap<u64, u64>);

/// Percentiles in milliseconds. Without any completed or pending event, all are infinite.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Percentiles {
    pub p50: u64,
    pub p99: u64,
    pub p999: u64,
    pub max: u64,
}

impl Distribution {
    pub(super) fn add_events(&mut self, latency_ms: u64, count: u64) {
        if count > 0 {
            *self.0.entry(latency_ms).or_default() += count;
        }
    }

    pub(super) fn compute_percentiles(&self) -> Percentiles {
        let total_count: u64 = self.0.values().sum();
        let [p50, p99, p999, max] = [500, 990, 999, 1000].map(|per_mille| {
            let (rank, mut cumulative_count) = ((total_count * per_mille).div_ceil(1000), 0);
            let found = self.0.iter().find(|(_, count)| {
                cumulative_count += **count;
                cumulative_count >= rank
            });
            found.map_or(INFINITE_LATENCY_MS, |(latency_ms, _)| *latency_ms)
        });
        Percentiles { p50, p99, p999, max }
    }
}

impl std::fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        let [p50, p99, p999, max] = [self.p50, self.p99, self.p999, self.max].map(format_latency);
        write!(formatter, "p50 {p50}, p99 {p99}, p99.9 {p999}, max {max}")
    }
}

pub(super) fn format_latency(latency_ms: u64) -> String {
    match latency_ms {
        INFINITE_LATENCY_MS => "infinite".to_owned(),
        _ => format!("{latency_ms} ms"),
    }
}
