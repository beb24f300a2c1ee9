//! What the tasks of one generator share.

use super::public_clients::PublicClients;
use super::{ClientOptions, Recorder, certificates::CertificateChecker, routing::Router};
use crate::cluster::{history::Record, receipts::ReceiptWriter};
use crate::server_list::ServerList;
use anyhow::{Context, Result};
use futures::{StreamExt, stream};
use hdrhistogram::Histogram;
use parking_lot::Mutex;
use rampart::cluster::Cluster;
use rampart_client::{HttpVersion, ServerClient, TransportConfig};
use rampart_types::{
    Checkpoint, ConfigurationNumber, Federation, Nonce, Parameters, Position, ServerIndex,
};
use std::{sync::Arc, time::Duration};

/// A server that is silent for this long is unreachable. Streams have a heartbeat each second.
const REPLY_TIMEOUT: Duration = Duration::from_secs(10);
/// Several probes at once, so that frozen servers do not delay the start one after another.
const CONCURRENT_PROBE_COUNT: usize = 8;

/// The connections, the verifier and the recorder of one generator.
pub struct Session {
    pub recorder: Arc<Recorder>,
    pub(super) options: ClientOptions,
    pub(super) certificates: CertificateChecker,
    pub(super) router: Router,
    pub(super) public_clients: Option<Arc<PublicClients>>,
    pub(super) receipt_writer: Option<ReceiptWriter>,
    /// The first half of the nonce of each event of this generator. The second half is the
    /// event's sequence number, by which a reader matches the feed with the receipts.
    pub(super) nonce_prefix: [u8; 4],
    /// For each event that an attempt found `overloaded`, the time since that attempt's start.
    pub(super) refusal_times_us: Mutex<Histogram<u64>>,
    /// Reads have connections of their own, so that they never queue behind submissions.
    read_clients: Vec<ServerClient>,
    parameters: Mutex<Arc<Parameters>>,
}

impl Session {
    /// Returns a session with a recorder that keeps its records in memory.
    pub fn new(
        cluster: &Cluster,
        usable_servers: &ServerList,
        options: ClientOptions,
    ) -> Result<Self> {
        options.validate()?;
        let build_clients = |connect_timeout| -> Result<Vec<_>> {
            let config = TransportConfig {
                http_version: HttpVersion::Http2,
                connect_timeout,
                reply_timeout: REPLY_TIMEOUT,
            };
            let urls = cluster.servers.iter().map(|server| &server.api_url);
            urls.map(|url| Ok(ServerClient::with_config(url, &config)?)).collect()
        };
        let build_public_clients = || {
            let (server, count) = (ServerIndex(options.public_server), cluster.servers.len());
            anyhow::ensure!(
                server.as_usize() < count,
                "public_server is {server}; expected below {count}"
            );
            let (connect_timeout, reply_timeout) = (REPLY_TIMEOUT, REPLY_TIMEOUT);
            let config = TransportConfig {
                http_version: HttpVersion::Http1,
                connect_timeout,
                reply_timeout,
            };
            let urls = options.public_url.iter();
            // A comma splits a password, whose first part the client's error could not redact.
            let message = "--public-url has an invalid URL; write a comma in a password as %2C";
            let clients =
                urls.map(|url| ServerClient::with_config(&url.0, &config).ok().context(message));
            PublicClients::new(server, clients.collect::<Result<_, _>>()?).map(Arc::new)
        };
        let federation = Arc::new(cluster.load_federation()?);
        Ok(Self {
            parameters: Mutex::new(Arc::new(federation.get_parameters().clone())),
            public_clients: (!options.public_url.is_empty())
                .then(build_public_clients)
                .transpose()?,
            recorder: Arc::default(),
            receipt_writer: options
                .receipts_path
                .as_deref()
                .map(ReceiptWriter::create)
                .transpose()?,
            certificates: CertificateChecker::new(federation, options.is_opaque)?,
            options,
            router: Router::new(build_clients(Duration::from_secs(2))?, usable_servers)?,
            nonce_prefix: rand::random(),
            refusal_times_us: Mutex::new(Histogram::new(2)?),
            read_clients: build_clients(REPLY_TIMEOUT)?,
        })
    }

    /// Returns the client for reads from `server`.
    pub fn get_client(&self, server: ServerIndex) -> &ServerClient {
        &self.read_clients[server.as_usize()]
    }

    /// Returns the clients of the public server, if `server` is that server.
    pub(super) fn get_public_clients(&self, server: ServerIndex) -> Option<&Arc<PublicClients>> {
        self.public_clients.as_ref().filter(|clients| clients.server == server)
    }

    pub(super) fn get_federation(&self) -> &Arc<Federation> {
        self.certificates.verifier.get_federation()
    }

    /// Returns the parameters of the newest known configuration.
    pub(super) fn get_parameters(&self) -> Arc<Parameters> {
        self.parameters.lock().clone()
    }

    /// Downloads the chain from `server` if the signers of `checkpoint` are unknown. After a failure,
    /// the verification of that checkpoint fails.
    pub(super) async fn resolve_signers(&self, server: ServerIndex, checkpoint: &Checkpoint) {
        if self.certificates.verifier.get_chain().check_committee(checkpoint).is_err() {
            _ = self.download_chain(server).await;
        }
    }

    /// Verifies and adds the transitions of `server` that this generator lacks.
    pub(super) async fn download_chain(&self, server: ServerIndex) -> Result<()> {
        let verifier = &self.certificates.verifier;
        loop {
            let number = verifier.get_chain().get_latest_configuration().number;
            let reply = self.get_client(server).get_configurations(number).await?.body;
            verifier.extend_chain(reply.configurations)?;
            let chain = verifier.get_chain();
            let configuration = chain.get_latest_configuration();
            *self.parameters.lock() = Arc::new(Parameters::from_map(&configuration.parameters)?);
            if configuration.number == number {
                return Ok(());
            }
        }
    }

    /// Records each change of the configuration after `start_position`.
    pub(super) async fn record_switches(&self, servers: &ServerList, start_position: Position) {
        // A change that keeps the keys causes no download by itself.
        if let Some(server) = servers.iter().find(|server| self.recorder.is_reachable(*server)) {
            _ = self.download_chain(server).await;
        }
        let chain = self.certificates.verifier.get_chain();
        for transition in chain.list_transitions_after(ConfigurationNumber(0)) {
            let final_position = transition.certificate.checkpoint.log_size;
            if final_position > start_position {
                self.recorder.add_record(Record::Switch {
                    number: transition.change.number,
                    final_position,
                });
            }
        }
    }

    /// Returns an expiry position that is valid on servers behind and ahead of `position`.
    pub(super) fn compute_expiry_position(&self, position: Position) -> Position {
        position + self.get_parameters().replay_window.div_ceil(2)
    }

    pub(super) fn build_nonce(&self, sequence: u32) -> Nonce {
        let parts = [self.nonce_prefix, sequence.to_le_bytes()];
        Nonce(std::array::from_fn(|index| parts[index / 4][index % 4]))
    }

    /// Returns the sequence number in `nonce` if this generator made it.
    pub(super) fn parse_nonce(&self, nonce: Nonce) -> Option<u32> {
        Some(u32::from_le_bytes(nonce.0.strip_prefix(&self.nonce_prefix)?.try_into().ok()?))
    }

    /// Returns a usable server that answers, with its position. It prefers `current` servers, and
    /// among them `preferred_servers`.
    pub(super) async fn find_reachable_server(
        &self,
        preferred_servers: &ServerList,
    ) -> Result<(ServerIndex, Position)> {
        let mut servers = self.router.list_usable_servers();
        servers.sort_by_key(|server| !preferred_servers.contains(*server));
        let mut replies = stream::iter(servers)
            .map(|server| async move { (server, self.get_client(server).get_status().await) })
            .buffered(CONCURRENT_PROBE_COUNT);
        let (mut best, mut last_error) = (None, None);
        while let Some((server, reply)) = replies.next().await {
            match reply {
                Ok(reply) if reply.body.federation_id != self.get_federation().id => {
                    anyhow::bail!(
                        "server {server} belongs to another federation than the genesis file"
                    );
                }
                Ok(reply) if reply.label.state == rampart_types::api::ServerState::Current => {
                    return Ok((server, reply.label.committed_position));
                }
                Ok(reply) => best = best.max(Some((reply.label.committed_position, server))),
                Err(error) => last_error = Some(error),
            }
        }
        let cause = last_error.map(|error| error.to_string()).unwrap_or_default();
        let (position, server) = best.with_context(|| format!("no server answers: {cause}"))?;
        Ok((server, position))
    }
}
