//! A mirror's HTTP connections to its upstream servers, which replace consensus and peer links (M11).
//!
//! [`head`] polls their certificates and labels, [`download`] carries the ledger's messages, and
//! [`relay`] passes submissions on. Upstream `i` is the ledger's peer `i`.

mod download;
mod head;
mod relay;
mod rollback;
mod table;

pub(crate) use download::send_envelopes;
pub(crate) use head::{Resume, follow_upstreams};
pub(crate) use relay::relay_events;
pub(crate) use rollback::{VOID_TRANSITION_VARIABLE, VoidTransition};

use crate::{Config, ServerHandle, read_clock};
use parking_lot::Mutex;
use rampart_client::{ClientError, ServerClient};
use rampart_core::consensus::{Admission, ConsensusStatus};
use rampart_core::protocol::{LedgerMessage, SyncReply};
use rampart_types::api::{Labelled, UpstreamDiagnostics};
use rampart_types::{Position, encode};
use std::time::Duration;
use table::UpstreamTable;
use tokio::sync::Semaphore;

/// The limit on the download requests to one upstream. The ledger awaits 8 at most, and the others
/// have timed out there.
const MAX_DOWNLOAD_COUNT: usize = 16;
/// The limit on the submissions to one upstream. Events that arrive meanwhile share the next one.
const MAX_SUBMISSION_COUNT: usize = 8;

/// The connections to one upstream.
struct Upstream {
    client: ServerClient,
    download_permits: std::sync::Arc<Semaphore>,
    submission_permits: std::sync::Arc<Semaphore>,
}

/// The upstreams of `config.toml`. They are used only while the server is no member.
pub(crate) struct Upstreams {
    servers: Vec<Upstream>,
    pub table: Mutex<UpstreamTable>,
    pub relay: relay::RelayQueue,
    runtime: tokio::runtime::Handle,
}

impl Upstreams {
    /// Requests run on the current Tokio runtime.
    pub fn new(config: &Config) -> Result<Self, ClientError> {
        let create_upstream = |url: &String| {
            Ok::<_, ClientError>(Upstream {
                client: ServerClient::new(url)?,
                download_permits: Semaphore::new(MAX_DOWNLOAD_COUNT).into(),
                submission_permits: Semaphore::new(MAX_SUBMISSION_COUNT).into(),
            })
        };
        Ok(Self {
            servers: config.upstreams.iter().map(create_upstream).collect::<Result<_, _>>()?,
            table: UpstreamTable::new(config.upstreams.len(), config.get_freshness_bound()).into(),
            relay: relay::RelayQueue::default(),
            runtime: tokio::runtime::Handle::current(),
        })
    }

    /// Returns the state of each upstream, with its URL.
    pub fn list_diagnostics(&self) -> Vec<UpstreamDiagnostics> {
        let table = self.table.lock();
        let describe_upstream = |(server, state): (&Upstream, &table::UpstreamState)| {
            let url = server.client.get_url().to_owned();
            UpstreamDiagnostics { url, label: state.label, error: state.error.clone() }
        };
        self.servers.iter().zip(table.get_states()).map(describe_upstream).collect()
    }
}

impl Upstream {
    /// Makes one request of `POST /v1/sync`, which fails after `timeout` even if bytes still arrive.
    async fn exchange_message(
        &self,
        (from, wait): (Position, Duration),
        message: Option<&LedgerMessage>,
        timeout: Duration,
    ) -> Result<Labelled<SyncReply>, String> {
        let body = message.map(encode).unwrap_or_default();
        let request = self.client.exchange_sync_message(from, wait, body);
        let Labelled { label, body } = (tokio::time::timeout(timeout, request).await)
            .map_err(|_| format!("no complete reply within {timeout:?}"))?
            .map_err(|error| error.to_string())?;
        let body = borsh::from_slice(&body).map_err(|error| format!("invalid reply: {error}"))?;
        Ok(Labelled { label, body })
    }
}

/// Publishes a mirror's freshness and admission, which a member gets from consensus.
fn publish_status(handle: &ServerHandle) {
    if !handle.uses_upstreams() {
        return;
    }
    let (upstreams, position) = (&handle.0.upstreams, handle.get_label().committed_position);
    let mut table = upstreams.table.lock();
    table.confirm_claims(position);
    // One upstream suffices for a submission, because its receipt needs no trust.
    let bound = handle.get_config().get_freshness_bound();
    let has_relay = table.find_confirmed_time(1).is_some_and(|time| read_clock() <= time + bound);
    let queued_event_bytes = upstreams.relay.get_queued_bytes();
    let control_state = handle.get_control_state();
    let status = ConsensusStatus {
        admission: match has_relay {
            false => Admission::Unavailable,
            true if queued_event_bytes > relay::MAX_QUEUED_BYTES => Admission::Overloaded,
            true => Admission::Open,
        },
        configuration_number: control_state
            .map(|it| it.get_configuration().number)
            .unwrap_or_default(),
        confirmed_at: table.find_confirmed_time(table.get_majority()),
        queued_event_bytes,
        admission_limit_bytes: relay::MAX_QUEUED_BYTES,
        is_queue_half_full: queued_event_bytes > relay::MAX_QUEUED_BYTES / 2,
        // The API's table of pending events bounds them.
        max_submitted_bytes: u64::MAX,
        ..ConsensusStatus::default()
    };
    handle.publish_consensus_status(status.into());
}
