//! `config.toml`: the local settings of one server. None of them affects agreement.

use crate::stores::StoreUrl;
use rampart_core::consensus::ConsensusConfig;
use rampart_core::ledger::control::VotePolicy;
use rampart_storage::StorageConfig;
use rampart_types::Committee;
use rampart_types::api::DiskLimit;
use rampart_types::crypto::{BackendName, SignatureBackend, UnsupportedBackend};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::{fmt, net::SocketAddr, ops::RangeInclusive, path::PathBuf, str::FromStr, time::Duration};

/// The format version of `config.toml`.
pub const CONFIG_VERSION: u32 = 1;
/// The limit on a mirror's `upstreams`.
pub const MAX_UPSTREAM_COUNT: usize = 16;
/// The default freshness bound for rounds up to [`BASE_ROUND_INTERVAL`].
const BASE_FRESHNESS_BOUND: Duration = Duration::from_secs(5);
/// The default round interval of 400 servers.
const BASE_ROUND_INTERVAL: Duration = Duration::from_millis(200);
/// The growth of the default freshness bound with the round interval. It exceeds the 25 rounds of
/// the base, because the rounds of a larger committee overrun their interval by more.
const FRESHNESS_GROWTH_FACTOR: u32 = 50;
/// The default freshness bound lasts this many rounds of the longer intervals. A proof needs about six
/// under light load (R5), and two while the federation is idle (Z5).
const MIN_LIGHT_ROUNDS_IN_FRESHNESS_BOUND: u32 = 15;
const MIN_IDLE_ROUNDS_IN_FRESHNESS_BOUND: f64 = 2.75;
/// The default `verification_load_percent` grows in proportion to the cores beyond this count.
/// Cores that are counted but busy with other work must not keep a server from deferring batches.
const VERIFICATION_REFERENCE_CORE_COUNT: usize = 4;

/// A host and port. The host is an IP address, or a DNS name that is resolved at each dial.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct PeerAddress(String);

/// The encoding of log lines on standard error.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogFormat {
    /// One human-readable line for each record.
    #[default]
    Text,
    /// One JSON object for each record.
    Json,
}

/// The least severe records that are logged.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LogLevel {
    Error,
    Warn,
    #[default]
    Info,
    Debug,
    Trace,
}

/// The contents of `config.toml`. `None` selects the default.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Config {
    /// Equals [`CONFIG_VERSION`].
    pub version: u32,
    /// Where other servers connect.
    pub peer_listen_address: SocketAddr,
    /// The address that this server announces in the log. Peers dial it in turn with their `peers`.
    pub public_address: Option<PeerAddress>,
    /// Where clients connect.
    #[serde(default = "get_default_api_address")]
    pub api_listen_address: SocketAddr,
    /// The absolute path of a Unix socket on which clients connect too. A request costs less there
    /// than over TCP. It is off because it needs a directory that the proxy can reach; set it behind
    /// a proxy on the same host. See `journal/public-server.md`.
    pub api_socket_path: Option<PathBuf>,
    /// The address of every server, this one included, in the order of the genesis file.
    #[serde(default)]
    pub peers: Vec<PeerAddress>,
    /// The API URLs of the servers from which a mirror downloads the log.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub upstreams: Vec<String>,
    /// The largest age of this server's last served vertex at which it is `current` (R5).
    pub freshness_bound_ms: Option<u64>,
    /// Overrides [`ConsensusConfig::round_interval`].
    pub round_interval_ms: Option<u64>,
    /// Overrides [`ConsensusConfig::light_round_interval`].
    pub light_round_interval_ms: Option<u64>,
    /// Overrides [`ConsensusConfig::idle_round_interval`].
    pub idle_round_interval_ms: Option<u64>,
    /// Overrides [`ConsensusConfig::max_round_interval`].
    pub max_round_interval_ms: Option<u64>,
    /// Overrides [`ConsensusConfig::upload_bytes_per_second`].
    pub upload_bytes_per_second: Option<u64>,
    /// Sets [`ConsensusConfig::federation_link_bytes_per_second`].
    pub federation_link_bytes_per_second: Option<u64>,
    /// The size of `data/` above which the oldest segments are pruned (H3). A home of an earlier
    /// release lacks it, and stays an archive.
    pub max_disk_bytes: Option<DiskLimit>,
    /// The rate of each kind of transfer of old history (H4). The default is a tenth of the uplink.
    pub history_bytes_per_second: Option<u64>,
    /// The size limit of each worker pool. The default is the core count.
    pub worker_thread_count: Option<u64>,
    /// See [`ConsensusConfig::verification_load_percent`].
    pub verification_load_percent: Option<u64>,
    /// The code that verifies Ed25519 batches. The default is the fastest that the CPU supports; set it
    /// to test or time another. See `journal/signature-verification.md`.
    pub signature_backend: Option<BackendName>,
    /// The limit on admitted events that are not saved yet.
    pub api_max_pending_event_count: Option<u64>,
    /// The limit on client connections.
    pub api_max_connection_count: Option<u64>,
    /// The limit on open event streams.
    pub api_max_subscriber_count: Option<u64>,
    /// The quota of all unregistered and young accounts, over all servers.
    pub api_young_bytes_per_second: Option<u64>,
    /// The quota of one account, over all servers.
    pub api_account_bytes_per_second: Option<u64>,
    /// Events with bodies up to this size count toward no quota, so that a few accounts can send a
    /// whole benchmark. It is off because it lifts the bound on the log's growth; set it on test
    /// federations. See `journal/account-quotas.md`.
    pub api_quota_exempt_body_bytes: Option<u64>,
    /// The accounts whose new events this server refuses.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub api_refused_accounts: BTreeSet<rampart_types::AccountKey>,
    /// Overrides [`VotePolicy::absent_days`].
    pub vote_absent_days: Option<u64>,
    /// Overrides [`VotePolicy::version_percent`].
    pub vote_version_percent: Option<u64>,
    /// Sets [`VotePolicy::followed_members`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub vote_with: BTreeSet<rampart_types::MemberId>,
    /// The directory or S3 prefix to which shards move from `data/`.
    pub shard_store_url: Option<String>,
    /// The directory or S3 prefix that gets a copy of every sealed segment.
    pub export_url: Option<String>,
    /// Has no effect. Files that release 0.3.0 has written may have it.
    #[serde(skip_serializing)]
    pub write_payload_once: Option<bool>,
    /// Declares that `data/` is never restored from a backup or snapshot, so that a rebuilt or
    /// read-only home needs no `rampart confirm-intact`. It is off because old data then passes for
    /// intact, which can void receipts; set it in a container that keeps only `data/`. See
    /// `journal/old-disks.md`.
    pub confirm_intact: Option<bool>,
    pub log_format: Option<LogFormat>,
    pub log_level: Option<LogLevel>,
}

/// The key that all versions of `config.toml` have.
#[derive(Deserialize)]
struct Header {
    version: u32,
}

/// The reason that a configuration is invalid.
#[derive(Debug, thiserror::Error)]
pub enum ConfigError {
    #[error(transparent)]
    Toml(#[from] toml::de::Error),
    #[error("version is {0}, but this release reads version {CONFIG_VERSION}")]
    UnsupportedVersion(u32),
    #[error("{name} is {value}; expected {} to {}", range.start(), range.end())]
    OutOfRange { name: &'static str, value: u64, range: RangeInclusive<u64> },
    #[error("peer address {0:?} is invalid; expected HOST:PORT, such as \"a.example.org:7100\"")]
    InvalidPeerAddress(String),
    #[error(
        "no other host can dial {0}; expected the IP address or DNS name at which peers reach the server"
    )]
    UnreachablePeerAddress(PeerAddress),
    #[error("api_socket_path is {0:?}; expected an absolute path")]
    RelativeSocketPath(PathBuf),
    #[error("signature_backend is invalid: {0}")]
    SignatureBackend(UnsupportedBackend),
    #[error("upstreams is invalid: {0}")]
    InvalidUpstreams(String),
    #[error("{0} is invalid: {1:#}")]
    InvalidStoreUrl(&'static str, anyhow::Error),
    #[error("peers lists {actual} addresses; expected {expected}, one for each genesis server")]
    PeerCount { expected: usize, actual: usize },
}

fn get_default_api_address() -> SocketAddr {
    SocketAddr::from(([127, 0, 0, 1], 7101))
}

impl Default for Config {
    /// Returns the settings of a real server whose peers are not known yet.
    fn default() -> Self {
        Self::new(SocketAddr::from(([0, 0, 0, 0], 7100)), get_default_api_address(), Vec::new())
    }
}

impl Config {
    /// Returns a configuration with these addresses and defaults for everything else.
    pub fn new(
        peer_listen_address: SocketAddr,
        api_listen_address: SocketAddr,
        peers: Vec<PeerAddress>,
    ) -> Self {
        Self {
            version: CONFIG_VERSION,
            peer_listen_address,
            public_address: None,
            api_listen_address,
            api_socket_path: None,
            peers,
            upstreams: Vec::new(),
            freshness_bound_ms: None,
            round_interval_ms: None,
            light_round_interval_ms: None,
            idle_round_interval_ms: None,
            max_round_interval_ms: None,
            upload_bytes_per_second: None,
            federation_link_bytes_per_second: None,
            max_disk_bytes: Some(DiskLimit::Percent(80)),
            history_bytes_per_second: None,
            worker_thread_count: None,
            verification_load_percent: None,
            signature_backend: None,
            api_max_pending_event_count: None,
            api_max_connection_count: None,
            api_max_subscriber_count: None,
            api_young_bytes_per_second: None,
            api_account_bytes_per_second: None,
            api_quota_exempt_body_bytes: None,
            api_refused_accounts: BTreeSet::new(),
            vote_absent_days: None,
            vote_version_percent: None,
            vote_with: BTreeSet::new(),
            shard_store_url: None,
            export_url: None,
            write_payload_once: None,
            confirm_intact: None,
            log_format: None,
            log_level: None,
        }
    }

    /// Parses and validates the text of `config.toml`.
    pub fn from_toml(text: &str) -> Result<Self, ConfigError> {
        // The version comes first, because another version's keys would be reported as unknown.
        let Header { version } = toml::from_str(text)?;
        if version != CONFIG_VERSION {
            return Err(ConfigError::UnsupportedVersion(version));
        }
        let config: Self = toml::from_str(text)?;
        let limits = [
            ("freshness_bound_ms", config.freshness_bound_ms, 100..=3_600_000),
            ("round_interval_ms", config.round_interval_ms, 1..=60_000),
            ("light_round_interval_ms", config.light_round_interval_ms, 1..=60_000),
            ("idle_round_interval_ms", config.idle_round_interval_ms, 1..=60_000),
            ("max_round_interval_ms", config.max_round_interval_ms, 1..=180_000),
            ("upload_bytes_per_second", config.upload_bytes_per_second, 100_000..=1 << 40),
            (
                "federation_link_bytes_per_second",
                config.federation_link_bytes_per_second,
                rampart_types::MIN_LINK_BYTES_PER_SECOND..=1 << 40,
            ),
            ("history_bytes_per_second", config.history_bytes_per_second, 10_000..=1 << 40),
            ("worker_thread_count", config.worker_thread_count, 1..=1024),
            ("verification_load_percent", config.verification_load_percent, 1..=102_400),
            ("api_max_pending_event_count", config.api_max_pending_event_count, 1..=10_000_000),
            ("api_max_connection_count", config.api_max_connection_count, 1..=1_000_000),
            ("api_max_subscriber_count", config.api_max_subscriber_count, 1..=1_000_000),
            ("api_young_bytes_per_second", config.api_young_bytes_per_second, 1000..=1 << 40),
            ("api_account_bytes_per_second", config.api_account_bytes_per_second, 100..=1 << 40),
            ("api_quota_exempt_body_bytes", config.api_quota_exempt_body_bytes, 0..=16_384),
            ("vote_absent_days", config.vote_absent_days, 0..=3650),
            ("vote_version_percent", config.vote_version_percent, 0..=100),
        ];
        for (name, value, range) in limits {
            if let Some(value) = value.filter(|value| !range.contains(value)) {
                return Err(ConfigError::OutOfRange { name, value, range });
            }
        }
        if let Some(path) = config.api_socket_path.clone().filter(|path| path.is_relative()) {
            return Err(ConfigError::RelativeSocketPath(path));
        }
        config
            .public_address
            .as_ref()
            .map(|it| PeerAddress::parse_destination(it.as_str()))
            .transpose()?;
        config.select_signature_backend()?;
        config.validate_upstreams()?;
        config.parse_store_urls()?;
        Ok(config)
    }

    /// Returns `shard_store_url` and `export_url`. Serde would quote an invalid one, with its secrets.
    pub(crate) fn parse_store_urls(
        &self,
    ) -> Result<(Option<StoreUrl>, Option<StoreUrl>), ConfigError> {
        let parse_url = |name, text: &Option<String>| {
            text.as_deref()
                .map(str::parse)
                .transpose()
                .map_err(|it| ConfigError::InvalidStoreUrl(name, it))
        };
        Ok((
            parse_url("shard_store_url", &self.shard_store_url)?,
            parse_url("export_url", &self.export_url)?,
        ))
    }

    /// Checks the number and the form of `upstreams`. A repeated one would count twice in a majority.
    pub fn validate_upstreams(&self) -> Result<(), ConfigError> {
        let (count, mut urls) = (self.upstreams.len(), BTreeSet::new());
        let build_error = |message| Err(ConfigError::InvalidUpstreams(message));
        if count > MAX_UPSTREAM_COUNT {
            return build_error(format!("it has {count} URLs; the limit is {MAX_UPSTREAM_COUNT}"));
        }
        self.upstreams.iter().try_for_each(|url| match rampart_client::ServerClient::new(url) {
            Ok(client) if urls.insert(client.get_url().to_owned()) => Ok(()),
            Ok(client) => build_error(format!("{} is repeated", client.get_url())),
            Err(error) => build_error(error.to_string()),
        })
    }

    /// Returns the text of `config.toml`, with a comment on each key.
    pub fn to_toml(&self) -> String {
        let values = toml::Table::try_from(self).expect("a configuration is a TOML table");
        let mut text = String::from("# The settings of one Rampart server. Restart to apply.\n");
        for (key, example, comment) in KEY_DESCRIPTIONS.iter().copied() {
            text += &match values.get(key) {
                Some(value) => format!("\n# {comment}\n{key} = {value}\n"),
                None => format!("\n# {comment}\n# {key} = {example}\n"),
            };
        }
        text += "\n# HOST:PORT of every server, this one included, in the order of genesis.json.\n";
        text += "# DNS names are resolved at each connection attempt.\npeers = [\n";
        for (index, address) in self.peers.iter().enumerate() {
            text += &format!("  \"{address}\", # server {index}\n");
        }
        text + "]\n"
    }

    /// Checks that `peers` has one address for each member of `committee`.
    pub fn validate_peer_count(&self, committee: Committee) -> Result<(), ConfigError> {
        match (committee.get_size(), self.peers.len()) {
            (expected, actual) if expected == actual => Ok(()),
            (expected, actual) => Err(ConfigError::PeerCount { expected, actual }),
        }
    }

    /// Returns the defaults for `committee` with this configuration's round intervals.
    fn build_paced_config(&self, committee: Committee) -> ConsensusConfig {
        let mut config = ConsensusConfig::for_committee(committee);
        if let Some(interval_ms) = self.round_interval_ms {
            config.set_round_interval(Duration::from_millis(interval_ms));
        }
        config.light_round_interval = self
            .light_round_interval_ms
            .map_or(config.light_round_interval, Duration::from_millis)
            .max(config.round_interval);
        config.idle_round_interval = self
            .idle_round_interval_ms
            .map_or(config.idle_round_interval, Duration::from_millis)
            .max(config.light_round_interval);
        config
    }

    /// Returns the defaults for `committee` with this configuration's overrides.
    pub fn build_consensus_config(&self, committee: Committee) -> ConsensusConfig {
        let mut config = self.build_paced_config(committee);
        config.max_round_interval = self.max_round_interval_ms.map_or(
            config.round_interval * ConsensusConfig::DEFAULT_MAX_ROUND_INTERVAL_FACTOR,
            Duration::from_millis,
        );
        if let Some(bytes_per_second) = self.upload_bytes_per_second {
            config.set_upload_rate(committee, bytes_per_second);
        }
        config.federation_link_bytes_per_second = self.federation_link_bytes_per_second;
        config.verification_job_count = self.get_worker_thread_count();
        let scale = config.verification_job_count.max(VERIFICATION_REFERENCE_CORE_COUNT);
        let default_percent = config.verification_load_percent * scale as u32
            / VERIFICATION_REFERENCE_CORE_COUNT as u32;
        config.verification_load_percent =
            self.verification_load_percent.map_or(default_percent, |percent| percent as u32);
        config
    }

    /// Returns the backend that `signature_backend` names, or the fastest on this CPU.
    pub fn select_signature_backend(&self) -> Result<SignatureBackend, ConfigError> {
        let backend = self.signature_backend.map(SignatureBackend::new).transpose();
        Ok(backend.map_err(ConfigError::SignatureBackend)?.unwrap_or_default())
    }

    /// Returns the rules by which the server votes without its operator.
    pub fn build_vote_policy(&self) -> VotePolicy {
        let defaults = VotePolicy::default();
        VotePolicy {
            absent_days: self.vote_absent_days.unwrap_or(defaults.absent_days),
            version_percent: self.vote_version_percent.unwrap_or(defaults.version_percent),
            followed_members: self.vote_with.clone(),
        }
    }

    /// Returns `history_bytes_per_second`, or its default for `committee`.
    pub fn get_history_bytes_per_second(&self, committee: Committee) -> u64 {
        self.history_bytes_per_second
            .unwrap_or_else(|| self.build_consensus_config(committee).upload_bytes_per_second / 10)
    }

    /// Returns the storage settings.
    pub fn build_storage_config(&self) -> StorageConfig {
        StorageConfig::default()
    }

    /// Returns the bound of rule R5. Its default follows the configured rounds and not the
    /// observed ones, which liars could lengthen.
    pub fn get_freshness_bound(&self) -> Duration {
        self.compute_freshness_bound(self.peers.len())
    }

    /// Returns that bound in a federation of `server_count` members.
    pub fn compute_freshness_bound(&self, server_count: usize) -> Duration {
        let compute_default = || {
            let Some(committee) = Committee::new(server_count) else {
                return BASE_FRESHNESS_BOUND;
            };
            let config = self.build_paced_config(committee);
            let excess = config.round_interval.saturating_sub(BASE_ROUND_INTERVAL);
            (BASE_FRESHNESS_BOUND + excess * FRESHNESS_GROWTH_FACTOR)
                .max(config.light_round_interval * MIN_LIGHT_ROUNDS_IN_FRESHNESS_BOUND)
                .max(config.idle_round_interval.mul_f64(MIN_IDLE_ROUNDS_IN_FRESHNESS_BOUND))
        };
        self.freshness_bound_ms.map_or_else(compute_default, Duration::from_millis)
    }

    /// Returns the size limit of each worker pool.
    pub fn get_worker_thread_count(&self) -> usize {
        let get_core_count = || std::thread::available_parallelism().map_or(1, usize::from);
        self.worker_thread_count.map_or_else(get_core_count, |count| count as usize)
    }
}

/// Each key except `peers`, the value that is shown while it is unset, and its comment.
const KEY_DESCRIPTIONS: &[(&str, &str, &str)] = &[
    ("version", "", "The format of this file."),
    ("peer_listen_address", "", "Where other servers connect. They must be able to reach it."),
    (
        "public_address",
        "\"a.example.org:7100\"",
        "The address that this server announces to its peers through the log. Default: none.",
    ),
    (
        "upstreams",
        "[\"https://a.example.org\"]",
        "For a mirror: the APIs from which it downloads. It is `current` if a majority of them is.",
    ),
    ("api_listen_address", "", "Where clients connect, over plain HTTP."),
    (
        "api_socket_path",
        "\"/run/rampart/api.sock\"",
        "A Unix socket for a proxy on this host, which costs less than TCP. Default: none.",
    ),
    (
        "freshness_bound_ms",
        "5000",
        "A `current` server has all that was saved this long ago. The default grows with long rounds.",
    ),
    (
        "round_interval_ms",
        "150",
        "The shortest round under high load. Default: 0.5 ms for each server, at least 5 ms.",
    ),
    (
        "light_round_interval_ms",
        "300",
        "The same under light load. Default: round_interval_ms if that is set, else 110 to 300 ms.",
    ),
    ("idle_round_interval_ms", "1800", "The same without load. Default: 200 to 1,800 ms."),
    (
        "max_round_interval_ms",
        "600",
        "Rounds lengthen up to this while CPU time is short. Default: twice round_interval_ms.",
    ),
    (
        "upload_bytes_per_second",
        "25000000",
        "The capacity of the uplink. Events that exceed it are forwarded to other servers.",
    ),
    (
        "federation_link_bytes_per_second",
        "25000000",
        "The link rate that limits each author's batches. Use one value on all servers.",
    ),
    (
        "max_disk_bytes",
        "\"80%\"",
        "Old segments are pruned above this size of data/: \"500GB\", \"80%\" or \"unlimited\" (the default).",
    ),
    (
        "history_bytes_per_second",
        "2500000",
        "The rate of old reads, of shard repair and of the backfill. Default: a tenth of the uplink.",
    ),
    ("worker_thread_count", "4", "The size limit of each worker pool. Default: the core count."),
    (
        "verification_load_percent",
        "50",
        "Above this load, in percent of a thread, some batches are left to other verifiers.",
    ),
    (
        "signature_backend",
        "\"portable\"",
        "\"avx512_ifma\", \"avx2\" or \"portable\". Default: the fastest that the CPU supports.",
    ),
    (
        "api_max_pending_event_count",
        "200000",
        "The limit on admitted events that are not saved yet.",
    ),
    ("api_max_connection_count", "32768", "The limit on client connections."),
    ("api_max_subscriber_count", "2048", "The limit on open event streams."),
    (
        "api_young_bytes_per_second",
        "1000000",
        "What all unregistered and young accounts may add to the log, through all servers.",
    ),
    ("api_account_bytes_per_second", "4000", "What one account may add, through all servers."),
    (
        "api_quota_exempt_body_bytes",
        "4096",
        "For benchmarks: bodies up to this size count toward neither quota. Default: all count.",
    ),
    ("api_refused_accounts", "[]", "The hex keys of accounts whose events this server refuses."),
    (
        "shard_store_url",
        "\"file:///mnt/shards\"",
        "A directory or an S3 prefix for this member's shards. Default: data/.",
    ),
    (
        "export_url",
        "\"s3://bucket/export?endpoint=https://s3.example.org\"",
        "A directory or an S3 prefix for a copy of the sealed log. Default: none.",
    ),
    ("vote_absent_days", "30", "Vote to remove members that are absent this long. 0: never."),
    (
        "vote_version_percent",
        "100",
        "Vote for a version that this share of the running members has. 0: never.",
    ),
    ("vote_with", "[]", "Vote as most of the members with these IDs have voted, 3 days later."),
    (
        "confirm_intact",
        "false",
        "For a rebuilt or read-only home: data/ is never restored. If it is, receipts can be void.",
    ),
    ("log_format", "\"text\"", "\"text\" or \"json\", on standard error."),
    ("log_level", "\"info\"", "\"error\", \"warn\", \"info\", \"debug\" or \"trace\"."),
];

impl PeerAddress {
    /// Parses an address for other hosts, which excludes unspecified, multicast and broadcast ones.
    pub fn parse_destination(text: &str) -> Result<Self, ConfigError> {
        let address = text.parse()?;
        match text.parse::<SocketAddr>().map(|it| it.ip().to_canonical()) {
            Ok(ip)
                if ip.is_unspecified()
                    || ip.is_multicast()
                    || ip == std::net::Ipv4Addr::BROADCAST =>
            {
                Err(ConfigError::UnreachablePeerAddress(address))
            }
            _ => Ok(address),
        }
    }

    /// Returns `HOST:PORT`.
    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl FromStr for PeerAddress {
    type Err = ConfigError;

    fn from_str(text: &str) -> Result<Self, ConfigError> {
        let is_name = |host: &str| {
            host.bytes().any(|byte| byte.is_ascii_alphabetic())
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte))
        };
        let port = match text.parse::<SocketAddr>() {
            Ok(address) => Some(address.port()),
            Err(_) => text
                .rsplit_once(':')
                .filter(|(host, _)| is_name(host))
                .and_then(|(_, port)| port.parse().ok()),
        };
        match port {
            Some(1..) if text.len() <= rampart_types::MAX_ADDRESS_BYTES => {
                Ok(Self(text.to_owned()))
            }
            _ => Err(ConfigError::InvalidPeerAddress(text.to_owned())),
        }
    }
}

impl TryFrom<String> for PeerAddress {
    type Error = ConfigError;

    fn try_from(text: String) -> Result<Self, ConfigError> {
        text.parse()
    }
}

impl From<SocketAddr> for PeerAddress {
    fn from(address: SocketAddr) -> Self {
        Self(address.to_string())
    }
}

impl fmt::Display for PeerAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
