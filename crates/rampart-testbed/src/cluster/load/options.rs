//! The options that the commands share.

use crate::workload::Shape;
use anyhow::{Result, ensure};
use clap::Parser;
use std::{num::NonZeroUsize, path::PathBuf, time::Duration};

/// The limit of `rate`.
const MAX_RATE: f64 = 10_000_000.0;
/// The limit of `seconds`: one day.
const MAX_SECONDS: f64 = 86_400.0;

/// A value of `--public-url`. Its debug form omits any credentials.
#[derive(Clone, serde::Deserialize)]
pub struct PublicUrl(pub String);

impl From<String> for PublicUrl {
    fn from(url: String) -> Self {
        Self(url)
    }
}

impl std::fmt::Debug for PublicUrl {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        rampart_client::redact_credentials(&self.0, &self.0).fmt(formatter)
    }
}

/// How the simulated clients behave.
#[derive(Clone, Debug, Parser, serde::Deserialize)]
#[command(next_help_heading = "Clients", about = None, long_about = None)]
#[serde(default, deny_unknown_fields)]
pub struct ClientOptions {
    /// Events for one server that are scheduled in one such interval form a bulk request.
    #[arg(long, default_value_t = 5)]
    pub group_interval_ms: u64,
    /// One event in this many goes through the JSON endpoint. 0 sends none that way.
    #[arg(long, default_value_t = 500)]
    pub json_period: u32,
    /// An event without a receipt after this time is also sent to further servers.
    #[arg(long, default_value_t = 5000)]
    pub retry_timeout_ms: u64,
    /// The number of those servers. One gets it at once, and the attempts double in each tenth of
    /// that time [default: f, as in the real clients].
    #[arg(long)]
    pub hedge_server_count: Option<usize>,
    /// An event without a receipt after this time is unknown. Also limits the final waits.
    #[arg(long, default_value_t = 30_000)]
    pub event_timeout_ms: u64,
    /// The number of readers that follow the whole feed [default: 2, or 1 on each of several hosts].
    #[arg(long)]
    pub reader_count: Option<NonZeroUsize>,
    /// The URL of the public server or of its proxy. That server then gets each event in its own
    /// JSON request, and also point reads, downloads and subscribers, all over HTTP/1.1.
    /// Give one URL, each with another port or address, for every 5,000 open requests.
    #[arg(long, value_name = "URL[,URL...]", value_delimiter = ',')]
    pub public_url: Vec<PublicUrl>,
    /// The index of the public server.
    #[arg(long, default_value_t = 0, requires = "public_url")]
    pub public_server: u16,
    /// The point reads for each event of the public server: half receipts, and half accounts.
    #[arg(long, default_value_t = 2, requires = "public_url")]
    pub reads_per_event: u8,
    /// The readers that download history from the public server without a pause, on its host.
    #[arg(long, default_value_t = 32, requires = "public_url")]
    pub history_reader_count: u16,
    /// The subscribers of the public server's stream, on its host.
    #[arg(long, default_value_t = 4, requires = "public_url")]
    pub subscriber_count: u16,
    /// Writes every receipt to this file as JSON Lines, about 2 kB each, for `verify-receipts`.
    #[arg(long = "receipts", value_name = "FILE")]
    #[serde(skip)]
    pub receipts_path: Option<PathBuf>,
    /// Whether events are unsigned and must all be accepted; see [`crate::opaque`].
    #[arg(skip)]
    #[serde(skip)]
    pub is_opaque: bool,
}

impl Default for ClientOptions {
    fn default() -> Self {
        Self::parse_from(["clients"])
    }
}

impl ClientOptions {
    /// Checks that every time is within its range.
    pub fn validate(&self) -> Result<()> {
        for (name, value, maximum) in [
            ("group_interval_ms", self.group_interval_ms, 1000),
            ("retry_timeout_ms", self.retry_timeout_ms, 60_000),
            ("event_timeout_ms", self.event_timeout_ms, 3_600_000),
        ] {
            ensure!((1..=maximum).contains(&value), "{name} is {value}; expected 1 to {maximum}");
        }
        Ok(())
    }

    pub(super) fn get_event_timeout(&self) -> Duration {
        Duration::from_millis(self.event_timeout_ms)
    }
}

/// The size of a synthetic workload.
#[derive(Clone, Copy, Debug)]
pub struct RateOptions {
    /// Events a second, over all generators.
    pub rate: f64,
    pub seconds: f64,
}

impl RateOptions {
    /// Validates the options and `shape`, and returns the duration.
    pub fn validate(self, shape: &Shape) -> Result<Duration> {
        let Self { rate, seconds } = self;
        ensure!(
            rate > 0.0 && rate <= MAX_RATE,
            "rate is {rate}; expected above 0, up to {MAX_RATE}"
        );
        ensure!(
            (0.001..=MAX_SECONDS).contains(&seconds),
            "seconds is {seconds}; expected 0.001 to {MAX_SECONDS}"
        );
        shape.validate()?;
        Ok(Duration::from_secs_f64(seconds))
    }
}
