//! The traffic of emulated links.

use crate::cluster::network::{Direction, Network, QueueCounts};
use crate::server_list::ServerList;
use serde::Serialize;
use std::{fmt, time::Instant};

/// The queues and retransmissions during a scenario's load.
#[derive(Clone, Debug, Serialize)]
pub struct NetworkReport {
    pub honest_uplinks: QueueReport,
    pub honest_downlinks: QueueReport,
    pub faulty_uplinks: QueueReport,
    pub faulty_downlinks: QueueReport,
    /// The TCP retransmissions of all servers.
    pub retransmitted_packet_count: u64,
}

/// The queues of some servers in one direction. Rates include headers and dropped packets.
#[derive(Clone, Debug, Serialize)]
pub struct QueueReport {
    pub mean_bytes_per_second: f64,
    pub max_bytes_per_second: f64,
    pub offered_packet_count: u64,
    pub dropped_packet_count: u64,
}

/// Measures the interval of a [`NetworkReport`].
pub(in crate::cluster) struct NetworkMeter {
    honest_servers: ServerList,
    faulty_servers: ServerList,
    started_at: Instant,
    retransmission_count: u64,
}

impl NetworkMeter {
    pub fn new(honest_servers: ServerList, faulty_servers: ServerList) -> Self {
        Self { honest_servers, faulty_servers, started_at: Instant::now(), retransmission_count: 0 }
    }

    /// Returns the traffic of `network` since the last call.
    pub fn take_report(&mut self, network: &Network) -> anyhow::Result<NetworkReport> {
        let seconds =
            std::mem::replace(&mut self.started_at, Instant::now()).elapsed().as_secs_f64();
        let previous_count =
            std::mem::replace(&mut self.retransmission_count, network.read_retransmission_count()?);
        let summarize = |servers: &ServerList, direction| {
            let counts: Vec<QueueCounts> =
                servers.iter().map(|server| network.links.take_counts(server, direction)).collect();
            let rates = counts.iter().map(|it| it.offered_bytes as f64 / seconds);
            QueueReport {
                mean_bytes_per_second: rates.clone().fold(0.0, |sum, rate| sum + rate)
                    / counts.len().max(1) as f64,
                max_bytes_per_second: rates.fold(0.0, f64::max),
                offered_packet_count: counts.iter().map(|it| it.offered_packet_count).sum(),
                dropped_packet_count: counts.iter().map(|it| it.dropped_packet_count).sum(),
            }
        };
        Ok(NetworkReport {
            honest_uplinks: summarize(&self.honest_servers, Direction::Uplink),
            honest_downlinks: summarize(&self.honest_servers, Direction::Downlink),
            faulty_uplinks: summarize(&self.faulty_servers, Direction::Uplink),
            faulty_downlinks: summarize(&self.faulty_servers, Direction::Downlink),
            retransmitted_packet_count: self.retransmission_count - previous_count,
        })
    }
}

impl NetworkReport {
    /// Returns the names and values of the rows of a text report.
    pub(super) fn list_rows(&self) -> [(&'static str, String); 3] {
        let sent_count =
            self.honest_uplinks.offered_packet_count + self.faulty_uplinks.offered_packet_count;
        let describe = |honest, faulty| format!("honest {honest}; faulty {faulty}");
        let retransmitted_count = self.retransmitted_packet_count;
        [
            ("Uplinks", describe(&self.honest_uplinks, &self.faulty_uplinks)),
            ("Downlinks", describe(&self.honest_downlinks, &self.faulty_downlinks)),
            ("Packets", format!("{sent_count} sent, {retransmitted_count} retransmitted")),
        ]
    }
}

impl fmt::Display for QueueReport {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:.1} Mbit/s (max {:.1}), {:.2}% dropped",
            self.mean_bytes_per_second * 8e-6,
            self.max_bytes_per_second * 8e-6,
            100.0 * self.dropped_packet_count as f64 / self.offered_packet_count.max(1) as f64
        )
    }
}
