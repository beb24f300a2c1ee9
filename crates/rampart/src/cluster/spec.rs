//! What a development federation consists of, and the settings that suit one machine.

use anyhow::{Context, Result, ensure};
use rampart_server::{Config, PeerAddress, measure_chain_speed};
use rampart_types::{MAX_JSON_INTEGER, MAX_SERVER_COUNT, Parameters, ServerIndex};
use std::{
    net::{Ipv6Addr, SocketAddr},
    path::PathBuf,
    time::Duration,
};

/// The limit on preloaded test accounts. Creating the file of that many takes about 4.6 GB of memory.
pub const MAX_TEST_ACCOUNT_COUNT: u64 = 40_000_000;
/// The age in days of every preloaded test account.
pub const TEST_ACCOUNT_AGE: u32 = 90;
/// The share of a machine's cores that the day chains of all its servers take together.
const CHAIN_CPU_SHARE: f64 = 0.03;
/// The largest share of a day that a chain takes, so that a slowed prover still finishes in time.
const MAX_CHAIN_DAY_SHARE: f64 = 0.1;
/// The share of a machine's cores for which verification jobs may run or wait.
const VERIFICATION_CPU_SHARE: f64 = 0.1;
/// Rounds lengthen up to this many intervals while CPU time is short.
const MAX_ROUND_INTERVAL_FACTOR: i64 = 10;
/// The range of that limit. Other programs can take most of the machine from a small cluster too.
const MAX_ROUND_INTERVALS_MS: [i64; 2] = [500, 180_000];
/// High enough that no server on loopback forwards events for lack of bandwidth.
const LOOPBACK_UPLOAD_BYTES_PER_SECOND: i64 = 10_000_000_000;
/// Quotas within which a few accounts of any age can send the peak workload many times over. Only
/// long bodies count: 1 MB/s for one account, and as much for all young accounts.
const BENCHMARK_QUOTAS: [(&str, i64); 3] = [
    ("api_quota_exempt_body_bytes", 4096),
    ("api_young_bytes_per_second", 4_000_000),
    ("api_account_bytes_per_second", 1_000_000),
];

/// The two `HOST:PORT` addresses of a server. The server listens on an IP address as given, and
/// on all interfaces for a DNS name.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ServerAddresses {
    /// Where other servers connect.
    pub peer: String,
    /// Where clients connect.
    pub api: String,
}

/// The input of [`super::create_federation`].
#[derive(Clone, Debug, Default)]
pub struct FederationSpec {
    /// The addresses of all servers, in index order.
    pub addresses: Vec<ServerAddresses>,
    /// The genesis parameters.
    pub parameters: Parameters,
    /// Test accounts `0..test_account_count` are imported, aged [`TEST_ACCOUNT_AGE`] days.
    pub test_account_count: u64,
    /// A directory that keeps account files between federations, which saves deriving the keys.
    pub account_cache_directory: Option<PathBuf>,
    /// The source of all server keys. Hosts with equal seeds, server counts, parameters and
    /// account counts create the same federation. `None` draws a random seed.
    pub seed: Option<[u8; 32]>,
    /// The servers whose homes are created. `None` selects all.
    pub local_indexes: Option<Vec<ServerIndex>>,
    /// Top-level keys that replace those of every `config.toml`.
    pub config_overrides: toml::Table,
}

impl FederationSpec {
    /// Returns a federation whose servers all share this machine. Server `i` has the peer port
    /// `base_port + 2i` and the API port `base_port + 2i + 1`.
    pub fn for_loopback(
        server_count: usize,
        base_port: u16,
        day_duration: Duration,
    ) -> Result<Self> {
        validate_server_count(server_count)?;
        let core_count = std::thread::available_parallelism()?.get();
        let cores_per_server = core_count as f64 / server_count as f64;
        let chain_share = (CHAIN_CPU_SHARE * cores_per_server).min(MAX_CHAIN_DAY_SHARE);
        let parameters = Parameters {
            day_min_duration_ms: day_duration.as_millis().try_into()?,
            day_iterations: calibrate_day_iterations(day_duration.mul_f64(chain_share)),
            ..Parameters::default()
        };
        let mut spec = Self { parameters, ..Self::default() };
        spec.set_loopback_addresses(server_count, base_port)?;
        spec.set_round_interval_ms(compute_round_interval_ms(server_count, core_count));
        spec.set_config("upload_bytes_per_second", LOOPBACK_UPLOAD_BYTES_PER_SECOND);
        spec.set_benchmark_quotas();
        let thread_count = (4 * core_count / server_count).max(2).min(core_count);
        spec.set_config("worker_thread_count", thread_count as i64);
        if cores_per_server < 1.0 {
            let percent = (VERIFICATION_CPU_SHARE * cores_per_server * 100.0) as i64;
            spec.set_config("verification_load_percent", percent.max(1));
        }
        Ok(spec)
    }

    /// Gives the servers the ports from `base_port` on, as in [`Self::for_loopback`].
    pub fn set_loopback_addresses(&mut self, server_count: usize, base_port: u16) -> Result<()> {
        let last_port = usize::from(base_port) + 2 * server_count - 1;
        ensure!(
            base_port > 0 && last_port <= usize::from(u16::MAX),
            "{server_count} servers need ports {base_port} to {last_port}; expected 1 to 65535"
        );
        let format_address = |offset| format!("127.0.0.1:{}", usize::from(base_port) + offset);
        let addresses = (0..server_count).map(|index| ServerAddresses {
            peer: format_address(2 * index),
            api: format_address(2 * index + 1),
        });
        self.addresses = addresses.collect();
        Ok(())
    }

    /// Sets `key` in every `config.toml`.
    pub fn set_config(&mut self, key: &str, value: impl Into<toml::Value>) {
        self.config_overrides.insert(key.to_owned(), value.into());
    }

    /// Relaxes each account quota that is not set yet, so that a few accounts can send a benchmark.
    pub fn set_benchmark_quotas(&mut self) {
        for (key, value) in BENCHMARK_QUOTAS {
            self.config_overrides.entry(key).or_insert(value.into());
        }
    }

    /// Sets the round interval, and scales the other intervals and the freshness bound to it.
    pub fn set_round_interval_ms(&mut self, round_interval_ms: u32) {
        let round_interval_ms = i64::from(round_interval_ms);
        let idle_interval_ms = (4 * round_interval_ms).clamp(50, 500).max(round_interval_ms);
        self.set_config("round_interval_ms", round_interval_ms);
        self.set_config("idle_round_interval_ms", idle_interval_ms);
        let [lowest_ms, highest_ms] = MAX_ROUND_INTERVALS_MS;
        let max_interval_ms =
            (MAX_ROUND_INTERVAL_FACTOR * round_interval_ms).clamp(lowest_ms, highest_ms);
        self.set_config("max_round_interval_ms", max_interval_ms);
        // A vertex is served about 10 rounds after its creation.
        self.set_config(
            "freshness_bound_ms",
            (25 * idle_interval_ms).max(10 * max_interval_ms).max(5000),
        );
    }

    /// Checks everything that [`super::create_federation`] would otherwise reject midway.
    pub(super) fn validate(&self) -> Result<()> {
        let (server_count, account_count) = (self.addresses.len(), self.test_account_count);
        validate_server_count(server_count)?;
        self.parameters.validate()?;
        self.parameters.check_member_count(server_count)?;
        ensure!(
            account_count <= MAX_TEST_ACCOUNT_COUNT,
            "test account count is {account_count}; expected at most {MAX_TEST_ACCOUNT_COUNT}"
        );
        for index in self.local_indexes.iter().flatten() {
            ensure!(index.as_usize() < server_count, "server {index} is not among {server_count}");
        }
        for addresses in &self.addresses {
            resolve_listen_address(&addresses.peer)?;
            resolve_listen_address(&addresses.api)?;
        }
        self.build_config(ServerIndex(0)).map(drop)
    }

    /// Returns the configuration of server `index`.
    pub(super) fn build_config(&self, index: ServerIndex) -> Result<Config> {
        let addresses = &self.addresses[index.as_usize()];
        let mut table = toml::Table::try_from(Config::new(
            resolve_listen_address(&addresses.peer)?,
            resolve_listen_address(&addresses.api)?,
            self.addresses.iter().map(|server| server.peer.parse()).collect::<Result<_, _>>()?,
        ))?;
        // All servers get the same overrides, so this uplink is the federation's link.
        if let Some(rate) = self.config_overrides.get("upload_bytes_per_second") {
            table.insert("federation_link_bytes_per_second".to_owned(), rate.clone());
        }
        table.extend(self.config_overrides.clone());
        Config::from_toml(&table.to_string()).context("invalid server configuration")
    }
}

/// Returns the number of chain steps that one core of this machine computes in `chain_duration`.
pub fn calibrate_day_iterations(chain_duration: Duration) -> u64 {
    let iterations = measure_chain_speed() * chain_duration.as_secs_f64();
    (iterations as u64).clamp(1, MAX_JSON_INTEGER)
}

/// Returns a lower bound: on the fastest machines a round costs each server about 3 ms of CPU time,
/// plus 0.04 ms for each peer. The servers lengthen their rounds to what the machine allows.
fn compute_round_interval_ms(server_count: usize, core_count: usize) -> u32 {
    let round_cpu_ms = server_count as f64 * (0.04 * server_count as f64 + 3.0);
    (round_cpu_ms / core_count as f64).clamp(5.0, 60_000.0).round() as u32
}

fn validate_server_count(server_count: usize) -> Result<()> {
    ensure!(
        (1..=MAX_SERVER_COUNT).contains(&server_count),
        "server count is {server_count}; expected 1 to {MAX_SERVER_COUNT}"
    );
    Ok(())
}

fn resolve_listen_address(address: &str) -> Result<SocketAddr> {
    address.parse::<PeerAddress>()?;
    address.parse().or_else(|_| {
        let (_, port) = address.rsplit_once(':').expect("a valid address has a port");
        Ok((Ipv6Addr::UNSPECIFIED, port.parse()?).into())
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn round_interval_grows_with_servers_per_core() {
        let intervals = [(4, 32), (4, 2), (100, 32), (400, 32), (1000, 32), (1000, 1)]
            .map(|(server_count, core_count)| compute_round_interval_ms(server_count, core_count));
        assert_eq!(intervals, [5, 6, 22, 238, 1344, 43_000]);
    }

    #[test]
    fn freshness_bound_covers_20_idle_rounds() {
        for round_interval_ms in [1, 40, 432, 2443, 60_000] {
            let mut spec = FederationSpec::for_loopback(4, 7100, Duration::from_secs(1)).unwrap();
            spec.set_round_interval_ms(round_interval_ms);
            let config = spec.build_config(ServerIndex(3)).unwrap();
            let idle_interval_ms = config.idle_round_interval_ms.unwrap();
            assert!(idle_interval_ms >= round_interval_ms.into());
            assert!(config.freshness_bound_ms.unwrap() >= 20 * idle_interval_ms);
        }
    }

    #[test]
    fn server_with_dns_name_listens_on_all_interfaces() {
        let resolve = |address| resolve_listen_address(address).map(|address| address.to_string());
        assert_eq!(resolve("localhost:7100").unwrap(), "[::]:7100");
        assert_eq!(resolve("[::1]:7100").unwrap(), "[::1]:7100");
        assert!(resolve("localhost").is_err());
    }
}
