//! The options that select servers and the trusted genesis.

use crate::cluster::read_federation;
use anyhow::Result;
use clap::Args;
use futures::{StreamExt, stream::FuturesUnordered};
use rampart_client::{ClientError, FederationClient, RetryConfig, ServerClient, TransportConfig};
use rampart_types::{
    Federation,
    api::{ErrorCode, ReceiptVerifier},
};
use std::{
    path::PathBuf,
    sync::{Arc, OnceLock},
    time::{Duration, Instant},
};

/// The longest time after which the other servers are asked for the genesis too.
const GENESIS_HEDGE_DELAY: Duration = Duration::from_secs(3);
/// The factor by which a command extends its timeouts after they have ended its first requests.
const TIMEOUT_GROWTH_FACTOR: u32 = 4;
/// The number of such extensions in a command without `--timeout-seconds`.
const DEFAULT_EXTENSION_COUNT: u32 = 1;

/// Runs the first requests of a command without `--timeout-seconds`.
pub(super) async fn retry_first_requests<T>(
    start: impl AsyncFn(&TransportConfig) -> Result<T>,
) -> Result<T> {
    let request = async || retry_with_longer_timeouts(DEFAULT_EXTENSION_COUNT, &start).await;
    retry_while_overloaded(RetryConfig::default().attempt_timeout, request).await
}

/// Repeats `request` after the delay that an overloaded server or proxy asks for, within `timeout`.
pub(super) async fn retry_while_overloaded<T>(
    timeout: Duration,
    request: impl AsyncFn() -> Result<T>,
) -> Result<T> {
    let start_time = Instant::now();
    loop {
        let result = request().await;
        let error = result.as_ref().err().and_then(|error| error.downcast_ref());
        match error.and_then(ClientError::get_overload_delay) {
            Some(delay) if start_time.elapsed() + delay < timeout => {
                tokio::time::sleep(delay).await
            }
            _ => return result,
        }
    }
}

/// Runs `start` with the default timeouts. While it times out, as on a slow link, repeats it with
/// longer ones, up to `max_extension_count` times.
pub(super) async fn retry_with_longer_timeouts<T>(
    max_extension_count: u32,
    mut start: impl AsyncFnMut(&TransportConfig) -> Result<T>,
) -> Result<T> {
    let mut config = TransportConfig::default();
    for _ in 0..max_extension_count {
        let start_time = Instant::now();
        let result = start(&config).await;
        // The error is that of the last server, so a liar's late one can hide the others' timeouts.
        // `unavailable` is the result of the wait for a `current` server.
        let error = result.as_ref().err().and_then(|error| error.downcast_ref::<ClientError>());
        let has_request_failed = error.is_some_and(|error| {
            error.get_cause().is_some()
                && error.get_code() != Some(ErrorCode::Unavailable)
                && error.get_overload_delay().is_none()
        });
        if !has_request_failed || start_time.elapsed() < config.connect_timeout {
            return result;
        }
        config.connect_timeout *= TIMEOUT_GROWTH_FACTOR;
        config.reply_timeout *= TIMEOUT_GROWTH_FACTOR;
    }
    start(&config).await
}

#[derive(Args)]
pub(super) struct ConnectionArguments {
    /// A server's API, such as http://127.0.0.1:7101; repeat the option for failover
    #[arg(long = "server", value_name = "URL", required = true, value_parser = ServerClient::new)]
    servers: Vec<ServerClient>,
    /// The genesis file that answers are verified against [default: the server's]
    #[arg(long = "genesis", value_name = "FILE")]
    genesis_path: Option<PathBuf>,
    /// The content of `genesis_path`, which is read once because it may be a pipe.
    #[arg(skip)]
    trusted_federation: OnceLock<Arc<Federation>>,
}

impl ConnectionArguments {
    pub fn has_genesis_file(&self) -> bool {
        self.genesis_path.is_some()
    }

    /// Returns a client of the servers. Without `--genesis`, it asks them for the genesis.
    pub async fn connect(
        &self,
        transport_config: &TransportConfig,
        retry_config: RetryConfig,
    ) -> Result<FederationClient> {
        let servers = (self.servers.iter())
            .map(|server| server.clone_with_config(transport_config))
            .collect::<Result<Vec<_>, _>>()?;
        let federation = match (self.trusted_federation.get(), &self.genesis_path) {
            (Some(federation), _) => federation.clone(),
            (None, Some(path)) => {
                let federation = Arc::new(read_federation(path)?);
                self.trusted_federation.get_or_init(|| federation).clone()
            }
            (None, None) => {
                let hedge_delay = GENESIS_HEDGE_DELAY.min(retry_config.submit_timeout / 3);
                Arc::new(Self::fetch_federation(&servers, hedge_delay).await?)
            }
        };
        let verifier = Arc::new(ReceiptVerifier::new(federation)?);
        Ok(FederationClient::with_config(verifier, servers, retry_config)?)
    }

    /// Returns the first genesis that arrives. The first listed server is asked alone at first.
    async fn fetch_federation(
        servers: &[ServerClient],
        hedge_delay: Duration,
    ) -> Result<Federation, ClientError> {
        let mut last_error = ClientError::NoServers;
        let mut requests = servers.iter().map(ServerClient::get_federation);
        let mut replies: FuturesUnordered<_> = requests.next().into_iter().collect();
        match tokio::time::timeout(hedge_delay, replies.next()).await {
            Ok(Some(Ok(reply))) => return Ok(reply.body),
            Ok(Some(Err(error))) => last_error = error,
            Ok(None) | Err(_) => {}
        }
        replies.extend(requests);
        while let Some(reply) = replies.next().await {
            match reply {
                Ok(reply) => return Ok(reply.body),
                Err(error) => last_error = error,
            }
        }
        Err(last_error)
    }
}
