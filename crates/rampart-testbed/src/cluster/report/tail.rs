//! How long the slowest servers delay an event beyond most others.

use super::latency::{Distribution, INFINITE_LATENCY_MS, Percentiles};
use crate::cluster::checker::MergedHistory;
use crate::cluster::history::TimeMs;
use rampart_types::ServerIndex;
use serde::Serialize;
use std::{cmp::Reverse, collections::BTreeMap, fmt, ops::Range};

/// The length of [`Tail::last_servers`].
const LISTED_SERVER_COUNT: usize = 5;

/// The latency of the saved events until their receipt and a share of the live servers.
#[derive(Clone, Debug, Serialize)]
pub struct Tail {
    pub half_served_ms: Percentiles,
    pub ninety_percent_served_ms: Percentiles,
    /// The servers that were last for the most events, each with its fraction of the events.
    pub last_servers: Vec<(ServerIndex, f64)>,
}

impl Tail {
    /// Covers the events that were scheduled in `window_ms`.
    pub(super) fn new(history: &MergedHistory, window_ms: &Range<TimeMs>) -> Self {
        let mut distributions = [Distribution::default(), Distribution::default()];
        let mut last_counts = BTreeMap::<ServerIndex, u64>::new();
        for group in history.iter_included_groups() {
            let delivery = history.get_delivery(group);
            let sends = group.iter_send_times().filter(|(send_ms, _)| window_ms.contains(send_ms));
            for (send_ms, count) in sends {
                let times_ms = [delivery.half_ms, delivery.ninety_percent_ms];
                for (distribution, time_ms) in distributions.iter_mut().zip(times_ms) {
                    let latency_ms = time_ms.map(|it| it.max(group.receipt_time_ms) - send_ms);
                    distribution
                        .add_events(latency_ms.map_or(INFINITE_LATENCY_MS, |it| it as u64), count);
                }
                if let Some(server) = delivery.last_server {
                    *last_counts.entry(server).or_default() += count;
                }
            }
        }
        let event_count: u64 = last_counts.values().sum();
        let mut last_counts = Vec::from_iter(last_counts);
        last_counts.sort_by_key(|(_, count)| Reverse(*count));
        last_counts.truncate(LISTED_SERVER_COUNT);
        let [half_served_ms, ninety_percent_served_ms] =
            distributions.map(|it| it.compute_percentiles());
        let to_fraction = |(server, count)| (server, count as f64 / event_count as f64);
        let last_servers = last_counts.into_iter().map(to_fraction).collect();
        Self { half_served_ms, ninety_percent_served_ms, last_servers }
    }
}

impl fmt::Display for Tail {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "90% of the servers: {}", self.ninety_percent_served_ms)?;
        match self.last_servers.first() {
            Some((server, fraction)) => {
                write!(formatter, "; server {server} is last for {:.0}%", fraction * 100.0)
            }
            None => Ok(()),
        }
    }
}
