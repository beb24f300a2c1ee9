//! The HTTP API and the client library, on clusters of real processes.

mod client;
mod client_faults;
mod client_policy;
mod filters;
mod http;
mod http1;
mod http2_frames;
mod invalid_input;
mod isolation;
mod labels;
mod limits;
mod mock_server;
mod orders;
mod overload;
mod quotas;
mod reads;
mod retries;
mod signatures;
mod streams;
mod stubs;
#[path = "../support/mod.rs"]
mod support;

use rampart_client::{FederationClient, RetryConfig, ServerClient, SubmitOutcome};
use rampart_types::api::{BulkOutcomes, ErrorCode, ReceiptVerifier};
use rampart_types::crypto::AccountSigner;
use rampart_types::{Entry, Event, EventKind, Nonce, Position};
use std::{ops::Range, sync::Arc, time::Duration};
use support::{TIMEOUT, TestCluster};

/// The longest wait that a server allows. It only ends a test that has failed.
const MAX_WAIT: Duration = Duration::from_secs(60);

/// The outcome of one event of a bulk submission. `None` is unknown.
type BulkOutcome = Option<Result<Entry, ErrorCode>>;

impl TestCluster {
    fn connect_server(&self, index: usize) -> ServerClient {
        ServerClient::new(&self.get_url(index)).unwrap()
    }

    fn create_verifier(&self) -> ReceiptVerifier {
        ReceiptVerifier::new(self.federation.clone()).unwrap()
    }

    fn connect_federation(&self, urls: &[String]) -> FederationClient {
        let config = RetryConfig { submit_timeout: TIMEOUT, ..RetryConfig::default() };
        self.connect_with_retries(urls, config)
    }

    fn connect_with_retries(&self, urls: &[String], config: RetryConfig) -> FederationClient {
        let servers = urls.iter().map(|url| ServerClient::new(url).unwrap()).collect();
        FederationClient::with_config(Arc::new(self.create_verifier()), servers, config).unwrap()
    }

    fn sign_event(&self, nonce: u64, expiry_position: u64, body: &[u8]) -> Event {
        let (expiry_position, nonce) = (Position(expiry_position), Nonce(nonce.to_le_bytes()));
        let account = AccountSigner::for_test_account(0);
        account
            .sign_event(&self.federation.id, EventKind::Vote, expiry_position, nonce, body)
            .unwrap()
    }

    fn sign_vote(&self, nonce: u64) -> Event {
        self.sign_event(nonce, self.federation.get_parameters().replay_window, b"vote")
    }

    fn sign_votes(&self, nonces: Range<u64>) -> Vec<Event> {
        nonces.map(|nonce| self.sign_vote(nonce)).collect()
    }

    /// Submits `events` with failover and returns their verified entries.
    async fn save_events(&self, events: &[Event]) -> Vec<Entry> {
        let outcomes = self.connect_federation(&self.get_urls()).submit_bulk(events).await;
        outcomes.iter().map(get_saved_entry).collect()
    }

    /// Submits `events` to one server in one request, and verifies the frames of the reply.
    async fn submit_bulk(
        &self,
        index: usize,
        events: &[Event],
        wait: Duration,
    ) -> Vec<BulkOutcome> {
        let mut reply = self.connect_server(index).submit_bulk(events, wait).await.unwrap();
        let (verifier, mut outcomes) = (self.create_verifier(), vec![None; events.len()]);
        while let Some(frame) = reply.read_frame().await.unwrap() {
            let event_indexes = frame.outcomes.list_event_indexes();
            let results = match frame.outcomes {
                BulkOutcomes::Saved(group) => {
                    assert_eq!(
                        group.certificate.checkpoint.log_size,
                        frame.label.committed_position
                    );
                    let group = verifier.verify_saved_group(*group, events).unwrap();
                    group.get_entries().iter().cloned().map(Ok).collect()
                }
                BulkOutcomes::Refused { code, .. } => vec![Err(code); event_indexes.len()],
                BulkOutcomes::Unknown { .. } => Vec::new(),
            };
            for (event_index, result) in event_indexes.into_iter().zip(results) {
                outcomes[usize::from(event_index)] = Some(result);
            }
        }
        outcomes
    }

    /// Returns the value of the metric `rampart_{name}`.
    async fn get_metric(&self, index: usize, name: &str) -> f64 {
        let metrics = self.connect_server(index).get_metrics().await.unwrap().body;
        let value = metrics.lines().find_map(|line| line.strip_prefix(&format!("rampart_{name} ")));
        value.unwrap_or_else(|| panic!("metric {name} is missing")).parse().unwrap()
    }

    async fn wait_for_position(&self, index: usize, position: Position) {
        let page = self.connect_server(index).get_page(position, 1, MAX_WAIT).await.unwrap();
        assert!(
            page.label.committed_position >= position,
            "server {index} lacks position {position}"
        );
    }
}

fn get_saved_entry(outcome: &SubmitOutcome) -> Entry {
    match outcome {
        SubmitOutcome::Saved(saved) => saved.get_entry().clone(),
        outcome => panic!("expected a saved event, got {outcome:?}"),
    }
}
