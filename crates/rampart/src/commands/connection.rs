//! The options that select servers and the trusted genesis.

use super::verify::read_verifier;
use anyhow::Result;
use clap::Args;
use rampart_client::{
    ClientError, ErrorCause, FederationClient, RetryConfig, ServerClient, TransportConfig,
    fetch_federation,
};
use rampart_types::api::ReceiptVerifier;
use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

/// A command's timeout divided by this is its inactivity timeout, so that it can repeat a silent request.
const TIMEOUT_DIVISOR: u32 = 8;
/// The limit on that inactivity timeout. A lost connection to the only server costs this long.
const MAX_REPLY_TIMEOUT: Duration = Duration::from_secs(120);

/// Runs the first requests of a command without `--timeout-seconds`.
pub(super) async fn retry_first_requests<T>(request: impl AsyncFn() -> Result<T>) -> Result<T> {
    retry_transient_failures(RetryConfig::default().attempt_timeout, request).await
}

fn get_retry_delay(error: &ClientError) -> Option<Duration> {
    let is_timeout = matches!(error.get_cause(), Some(ErrorCause::Timeout));
    error.get_overload_delay().or(is_timeout.then_some(Duration::ZERO))
}

/// Repeats `request` within `timeout`, after a timeout or the `Retry-After` of an overload.
pub(super) async fn retry_transient_failures<T>(
    timeout: Duration,
    request: impl AsyncFn() -> Result<T>,
) -> Result<T> {
    let start_time = Instant::now();
    loop {
        let result = request().await;
        let error = result.as_ref().err().and_then(|error| error.downcast_ref());
        match error.and_then(get_retry_delay) {
            Some(delay) if start_time.elapsed() + delay < timeout => {
                tokio::time::sleep(delay).await
            }
            _ => return result,
        }
    }
}

#[derive(Args)]
pub(super) struct ConnectionArguments {
    /// A server's API, such as http://127.0.0.1:7101; repeat the option for failover
    #[arg(long = "server", value_name = "URL", required = true, value_parser = ServerClient::new)]
    servers: Vec<ServerClient>,
    /// The genesis file that answers are verified against [default: the server's]
    #[arg(long = "genesis", value_name = "FILE")]
    genesis_path: Option<PathBuf>,
    /// A saved reply of GET /v1/configurations, whose retired keys are then refused; may be repeated for its pages
    #[arg(long = "configurations", value_name = "FILE", requires = "genesis_path")]
    chain_paths: Vec<PathBuf>,
    /// The content of those files, which are read once because they may be pipes.
    #[arg(skip)]
    trusted_verifier: OnceLock<Arc<ReceiptVerifier>>,
}

impl ConnectionArguments {
    pub fn has_several_servers(&self) -> bool {
        self.servers.len() > 1
    }

    /// Returns a client of the servers. Without `--genesis`, it asks them for the genesis.
    pub async fn connect(&self, retry_config: RetryConfig) -> Result<FederationClient> {
        self.connect_servers(self.servers.clone(), retry_config).await
    }

    /// Like [`Self::connect`], with an inactivity timeout that fits a command of `total_timeout`.
    pub async fn connect_with_timeout(
        &self,
        total_timeout: Duration,
        retry_config: RetryConfig,
    ) -> Result<FederationClient> {
        let mut config = TransportConfig::default();
        config.reply_timeout =
            (total_timeout / TIMEOUT_DIVISOR).clamp(config.reply_timeout, MAX_REPLY_TIMEOUT);
        let servers = self.servers.iter().map(|server| server.clone_with_config(&config));
        self.connect_servers(servers.collect::<Result<_, _>>()?, retry_config).await
    }

    async fn connect_servers(
        &self,
        servers: Vec<ServerClient>,
        retry_config: RetryConfig,
    ) -> Result<FederationClient> {
        let verifier = match (self.trusted_verifier.get(), &self.genesis_path) {
            (Some(verifier), _) => verifier.clone(),
            (None, Some(path)) => {
                let verifier = Arc::new(read_verifier(path, &self.chain_paths)?);
                self.trusted_verifier.get_or_init(|| verifier).clone()
            }
            (None, None) => {
                let federation = fetch_federation(&servers, retry_config.submit_timeout).await?;
                Arc::new(ReceiptVerifier::new(Arc::new(federation))?)
            }
        };
        Ok(FederationClient::with_config(verifier, servers, retry_config)?)
    }
}
