//! The options that select servers and the trusted genesis.

use crate::cluster::read_federation;
use anyhow::Result;
use clap::Args;
use futures::{StreamExt, stream::FuturesUnordered};
use rampart_client::{ClientError, FederationClient, RetryConfig, ServerClient};
use rampart_types::{Federation, api::ReceiptVerifier};
use std::{path::PathBuf, sync::Arc, time::Duration};

/// The longest time after which the other servers are asked for the genesis too.
const GENESIS_HEDGE_DELAY: Duration = Duration::from_secs(3);

#[derive(Args)]
pub(super) struct ConnectionArguments {
    /// A server's API, such as http://127.0.0.1:7101; repeat the option for failover
    #[arg(long = "server", value_name = "URL", required = true, value_parser = ServerClient::new)]
    servers: Vec<ServerClient>,
    /// The genesis file that answers are verified against [default: the server's]
    #[arg(long = "genesis", value_name = "FILE")]
    genesis_path: Option<PathBuf>,
}

impl ConnectionArguments {
    /// Returns a client of the servers. Without `--genesis`, it asks them for the genesis.
    pub async fn connect(&self, retry_config: RetryConfig) -> Result<FederationClient> {
        let federation = match &self.genesis_path {
            Some(path) => read_federation(path)?,
            None => {
                let hedge_delay = GENESIS_HEDGE_DELAY.min(retry_config.submit_timeout / 3);
                self.fetch_federation(hedge_delay).await?
            }
        };
        let verifier = Arc::new(ReceiptVerifier::new(Arc::new(federation))?);
        Ok(FederationClient::with_config(verifier, self.servers.clone(), retry_config)?)
    }

    /// Returns the first genesis that arrives. The first listed server is asked alone at first.
    async fn fetch_federation(&self, hedge_delay: Duration) -> Result<Federation, ClientError> {
        let mut last_error = ClientError::NoServers;
        let mut requests = self.servers.iter().map(ServerClient::get_federation);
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
