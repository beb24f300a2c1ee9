//! The client that trusts no single server.

use crate::chain::ChainState;
use crate::claims::SignerClaims;
use crate::request_size::RequestSize;
use crate::submission::{Submission, split_requests};
use crate::transport::MAX_TIMEOUT;
use crate::{ClientError, ErrorCause, Feed, ServerClient, SubmitOutcome};
use futures::StreamExt;
use rampart_types::api::{FeedCursor, Labelled, ReceiptVerifier, Status};
use rampart_types::crypto::AccountSigner;
use rampart_types::{Checkpoint, Event, EventKind, Federation, Position};
use std::collections::{BTreeSet, HashSet};
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, Mutex};
use std::time::Duration;
use tokio::time::Instant;

/// The limit on the requests that one bulk submission has in flight.
const MAX_CONCURRENT_REQUEST_COUNT: usize = 4;

/// When a submission moves to another server, and when it stops retrying.
#[derive(Clone, Copy, Debug)]
pub struct RetryConfig {
    /// The time after which a submission returns, whatever its outcome.
    pub submit_timeout: Duration,
    /// The time that one server gets to save an event before `f` more are tried too, at most
    /// a third of `submit_timeout`. The upload adds up to as much again.
    pub attempt_timeout: Duration,
    /// The first delay of a backoff, unless `Retry-After` asks for a longer one.
    pub retry_delay: Duration,
    /// The passes over all servers after which an event that none has admitted is refused.
    pub max_refused_pass_count: usize,
}

impl Default for RetryConfig {
    fn default() -> Self {
        Self {
            submit_timeout: Duration::from_secs(30),
            attempt_timeout: Duration::from_secs(5),
            retry_delay: Duration::from_millis(250),
            max_refused_pass_count: 3,
        }
    }
}

/// A client of several servers of one federation. Clones share connections and caches.
///
/// It uses the first server until that one fails or another saves an event sooner.
#[derive(Clone)]
pub struct FederationClient {
    pub(crate) servers: Arc<[ServerClient]>,
    pub(crate) retry_config: RetryConfig,
    verifier: Arc<ReceiptVerifier>,
    preferred_index: Arc<AtomicUsize>,
    /// Whether the last submission ended without any receipt while a request was in flight.
    pub(crate) is_stalled: Arc<AtomicBool>,
    pub(crate) request_size: Arc<RequestSize>,
    /// The servers that gave no checkpoint in a recent poll, and have not replied since.
    pub(crate) silent_indexes: Arc<Mutex<BTreeSet<usize>>>,
    /// The servers that were late or failed in the first poll, or whose last page of matches was
    /// late, short or the last of their turn.
    pub(crate) late_indexes: Arc<Mutex<BTreeSet<usize>>>,
    /// The servers that have named this federation or one of its committees.
    pub(crate) identified_indexes: Arc<Mutex<BTreeSet<usize>>>,
    /// The newest checkpoint that this client has verified.
    pub(crate) known_checkpoint: Arc<Mutex<Option<Checkpoint>>>,
    /// Whether a poll of all servers has had the reply of a `current` one.
    pub(crate) has_polled: Arc<AtomicBool>,
    /// The start of the latest poll that has ended.
    pub(crate) poll_time: Arc<Mutex<Option<Instant>>>,
    /// Lets concurrent calls share the poll that confirms their replies.
    pub(crate) poll_lock: Arc<futures::lock::Mutex<()>>,
    pub(crate) chain_state: Arc<ChainState>,
    pub(crate) signer_claims: Arc<Mutex<SignerClaims>>,
    pub(crate) recent_cursors: Arc<crate::search::RecentCursors>,
}

impl FederationClient {
    /// Returns a client with default settings for the servers at `urls`.
    pub fn new(
        federation: Arc<Federation>,
        urls: impl IntoIterator<Item = impl AsRef<str>>,
    ) -> Result<Self, ClientError> {
        let servers = urls.into_iter().map(|url| ServerClient::new(url.as_ref()));
        let verifier = Arc::new(ReceiptVerifier::new(federation)?);
        Self::with_config(verifier, servers.collect::<Result<_, _>>()?, RetryConfig::default())
    }

    /// Returns a client of `servers`. A repeated URL counts once.
    pub fn with_config(
        verifier: Arc<ReceiptVerifier>,
        mut servers: Vec<ServerClient>,
        retry_config: RetryConfig,
    ) -> Result<Self, ClientError> {
        let mut urls = HashSet::new();
        servers.retain(|server| urls.insert(server.request_url.clone()));
        if servers.is_empty() {
            return Err(ClientError::NoServers);
        }
        let client = Self {
            silent_indexes: Arc::default(),
            late_indexes: Arc::default(),
            identified_indexes: Arc::default(),
            known_checkpoint: Arc::default(),
            has_polled: Arc::default(),
            poll_time: Arc::default(),
            poll_lock: Arc::default(),
            chain_state: Arc::default(),
            signer_claims: Arc::default(),
            recent_cursors: Arc::default(),
            request_size: Arc::new(RequestSize::new()),
            servers: servers.into(),
            retry_config,
            verifier,
            preferred_index: Arc::default(),
            is_stalled: Arc::default(),
        };
        client.record_last_transition();
        Ok(client.with_retry_config(retry_config))
    }

    /// Returns this client with `retry_config`. Durations above ten years count as ten years.
    #[must_use]
    pub fn with_retry_config(mut self, retry_config: RetryConfig) -> Self {
        self.retry_config = RetryConfig {
            submit_timeout: retry_config.submit_timeout.min(MAX_TIMEOUT),
            attempt_timeout: retry_config.attempt_timeout.min(MAX_TIMEOUT),
            retry_delay: retry_config.retry_delay.min(MAX_TIMEOUT),
            ..retry_config
        };
        self
    }

    /// Returns the settings of submissions.
    pub fn get_retry_config(&self) -> RetryConfig {
        self.retry_config
    }

    /// Returns the federation.
    pub fn get_federation(&self) -> &Arc<Federation> {
        self.verifier.get_federation()
    }

    /// Returns the verifier of receipts.
    pub fn get_verifier(&self) -> &ReceiptVerifier {
        &self.verifier
    }

    /// Returns an expiry position for events that are signed now: half a replay window after
    /// [`Self::fetch_current_position`]. A server's own suggestion would let it fail every event.
    pub async fn fetch_expiry_position(&self) -> Result<Position, ClientError> {
        let replay_window = self.get_federation().get_parameters().replay_window;
        Ok(self.fetch_current_position().await? + replay_window.div_ceil(2))
    }

    /// Signs an event with a random nonce and a fresh expiry position. A registration gets the work
    /// that the servers report; see [`Self::register`].
    ///
    /// Each call makes a different event. To retry, submit the same event again.
    pub async fn sign_event(
        &self,
        account: &AccountSigner,
        kind: EventKind,
        body: &[u8],
    ) -> Result<Event, ClientError> {
        self.sign_with_work(account, kind, body, 0).await
    }

    /// Submits `event`, to several servers if needed. It takes at most one position, however often
    /// it is submitted.
    pub async fn submit(&self, event: &Event) -> SubmitOutcome {
        self.submit_bulk(std::slice::from_ref(event)).await.remove(0)
    }

    /// Submits any number of events and returns their outcomes in the same order. The order of
    /// their positions may differ. The timeouts apply to each request-sized part.
    pub async fn submit_bulk(&self, events: &[Event]) -> Vec<SubmitOutcome> {
        let parts = split_requests(events);
        let concurrent_count = parts.len().min(MAX_CONCURRENT_REQUEST_COUNT);
        let submissions: Vec<_> = parts
            .into_iter()
            .map(|part| Submission::new(self, part, concurrent_count).run())
            .collect();
        futures::stream::iter(submissions).buffered(MAX_CONCURRENT_REQUEST_COUNT).concat().await
    }

    /// Returns the verified feed from position `from`. To continue an earlier feed, use
    /// [`Self::resume_feed`]: a position cannot reveal a rollback that has happened in between.
    pub fn follow_feed(&self, from: Position) -> Feed {
        Feed::new(self.clone(), from.max(Position(1)), None)
    }

    /// Returns the verified feed after `cursor`. Fails if `cursor` is not of this federation.
    pub fn resume_feed(&self, cursor: FeedCursor) -> Result<Feed, ClientError> {
        cursor.verify_checksum(&self.get_federation().id)?;
        Ok(Feed::new(self.clone(), cursor.get_position() + 1, Some(cursor)))
    }

    /// Returns the index of each server once, starting with the preferred one.
    pub(crate) fn list_server_indexes(&self) -> impl Iterator<Item = usize> + use<> {
        let first_index = self.get_preferred_index();
        (first_index..self.servers.len()).chain(0..first_index)
    }

    /// Returns `f + 1`, the number of servers that includes an honest one.
    pub(crate) fn get_weak_quorum(&self) -> usize {
        self.verifier.get_chain().get_latest_configuration().members.len().div_ceil(3)
    }

    /// Returns the number of servers whose word suffices: `f + 1`, or all listed ones.
    pub(crate) fn count_witnesses(&self) -> usize {
        self.get_weak_quorum().min(self.servers.len())
    }

    /// Returns the number of servers that a read uses after the hedge delay.
    pub(crate) fn count_hedged_servers(&self) -> usize {
        self.get_weak_quorum().max(2).min(self.servers.len())
    }

    pub(crate) fn get_preferred_index(&self) -> usize {
        self.preferred_index.load(Ordering::Relaxed)
    }

    pub(crate) fn prefer_server(&self, index: usize) {
        self.preferred_index.store(index % self.servers.len(), Ordering::Relaxed);
    }

    /// Returns the status of a server that claims to belong to this federation.
    pub(crate) async fn fetch_server_status(
        &self,
        index: usize,
    ) -> Result<Labelled<Status>, ClientError> {
        let server = &self.servers[index];
        let status = server.get_status().await?;
        let (actual, expected) = (status.body.federation_id, self.get_federation().id);
        server.attribute_error(if actual == expected {
            Ok(status)
        } else {
            let reason = format!("the server's federation is {actual}; expected {expected}");
            Err(ErrorCause::InvalidReply(reason))
        })
    }
}
