//! The typed HTTP API of one server.

use crate::transport::{
    MAX_PAGE_BYTES, MAX_REPLY_BYTES, MAX_SMALL_REPLY_BYTES, MAX_TIMEOUT, build_http_client,
    check_response, parse_base_url, parse_json, read_body,
};
use crate::{
    BulkReply, ClientError, ErrorCause, MessageStream, TransportConfig, redact_credentials,
};
use bytes::Bytes;
use rampart_types::api::{
    Account, AccountReply, BINARY_ENTRIES_MEDIA_TYPE, BULK_EVENTS_MEDIA_TYPE, CheckpointReply,
    ConsistencyReply, DayReply, Diagnostics, EntriesReply, EntryPage, ErrorCode, InclusionReply,
    JsonEntry, JsonEvent, Label, Labelled, PendingReply, Receipt, ReceiptReply, Status,
};
use rampart_types::crypto::AbsenceStatement;
use rampart_types::{AccountKey, CommitCertificate, Day, Event, EventId, Position};
use reqwest::header::{ACCEPT, CONTENT_TYPE};
use reqwest::{Method, RequestBuilder, Response, StatusCode};
use serde::de::DeserializeOwned;
use std::{sync::Arc, time::Duration};
use tokio::time::Instant;

type Reply<T> = Result<Labelled<T>, ClientError>;

/// What one server knows about an event that it has admitted or saved.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EventStatus {
    /// The receipt is not verified.
    Saved(Box<Receipt>),
    /// The event may or may not be saved later.
    Pending,
}

/// One server's API, without failover, retries or verification. Clones share connections.
#[derive(Clone)]
pub struct ServerClient {
    /// The base URL of requests. It may have a password, so no message may include it.
    pub(crate) request_url: Arc<str>,
    url: Arc<str>,
    http: reqwest::Client,
    /// The inactivity timeout.
    pub(crate) reply_timeout: Duration,
}

impl std::fmt::Debug for ServerClient {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("ServerClient").field("url", &self.url).finish_non_exhaustive()
    }
}

impl ServerClient {
    /// Returns a client of the server at `url`, such as `http://127.0.0.1:7001`. It connects on
    /// the first request. Credentials in `url` are sent by HTTP Basic authentication.
    pub fn new(url: &str) -> Result<Self, ClientError> {
        Self::with_config(url, &TransportConfig::default())
    }

    /// Returns a client whose connections follow `config`.
    pub fn with_config(url: &str, config: &TransportConfig) -> Result<Self, ClientError> {
        let build_error =
            |reason| ClientError::InvalidUrl { url: redact_credentials(url, url), reason };
        let base_url = parse_base_url(url).map_err(build_error)?;
        let http =
            build_http_client(&base_url, config).map_err(|error| build_error(error.to_string()))?;
        let request_url = base_url.as_str().trim_end_matches('/').into();
        let url = base_url.origin().ascii_serialization() + base_url.path().trim_end_matches('/');
        // The parser takes a password with an unescaped `/` for a port and a path.
        let url = redact_credentials(&url, &url).into();
        let reply_timeout = config.reply_timeout.min(MAX_TIMEOUT);
        Ok(Self { request_url, url, http, reply_timeout })
    }

    /// Returns a client of the same server, with its credentials, whose connections follow `config`.
    pub fn clone_with_config(&self, config: &TransportConfig) -> Result<Self, ClientError> {
        Self::with_config(&self.request_url, config)
    }

    /// Returns the normalized base URL, without credentials.
    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns the server's status.
    pub async fn get_status(&self) -> Reply<Status> {
        self.get_json("/v1/status").await
    }

    /// Returns the server's view of its peers and the DAG.
    pub async fn get_diagnostics(&self) -> Reply<Diagnostics> {
        self.get_limited_json("/v1/diagnostics", MAX_REPLY_BYTES).await
    }

    /// Returns the Prometheus metrics.
    pub async fn get_metrics(&self) -> Reply<String> {
        self.get_text("/metrics", MAX_REPLY_BYTES).await
    }

    /// Returns the latest certificate. The code is `not_found` before the first commit.
    pub async fn get_checkpoint(&self) -> Reply<CommitCertificate> {
        let Labelled { label, body } = self.get_json::<CheckpointReply>("/v1/checkpoint").await?;
        Ok(Labelled { label, body: body.certificate })
    }

    /// Returns the entry at `position` with its audit path in the log of `log_size`, which
    /// defaults to the served log.
    pub async fn get_inclusion_proof(
        &self,
        position: Position,
        log_size: Option<Position>,
    ) -> Reply<InclusionReply> {
        let size_parameter = log_size.map(|size| format!("&log_size={size}")).unwrap_or_default();
        self.get_limited_json(
            &format!("/v1/proofs/inclusion?position={position}{size_parameter}"),
            MAX_REPLY_BYTES,
        )
        .await
    }

    /// Returns the proof that the log of `old_size` is a prefix of the log of `new_size`.
    pub async fn get_consistency_proof(
        &self,
        old_size: Position,
        new_size: Position,
    ) -> Reply<ConsistencyReply> {
        self.get_json(&format!("/v1/proofs/consistency?old_size={old_size}&new_size={new_size}"))
            .await
    }

    /// Returns the server's unverified statement that its log has none of `ids` from position `from`
    /// on. There are 1 to `MAX_ABSENCE_ID_COUNT`. The code is `not_found` if it has one.
    pub async fn get_absence_statement(
        &self,
        from: Position,
        ids: &[EventId],
    ) -> Reply<AbsenceStatement> {
        let ids: Vec<_> = ids.iter().map(EventId::to_string).collect();
        self.get_json(&format!("/v1/proofs/absence?ids={}&from={from}", ids.join(","))).await
    }

    /// Returns the proof and certificate of a day that has ended.
    pub async fn get_day(&self, day: Day) -> Reply<DayReply> {
        self.get_limited_json(&format!("/v1/days/{day}"), MAX_REPLY_BYTES).await
    }

    /// Returns an account, or `None` if it is not registered at the label's position.
    pub async fn get_account(&self, key: &AccountKey) -> Reply<Option<Account>> {
        let reply = self.get_json::<AccountReply>(&format!("/v1/accounts/{key}")).await;
        convert_not_found(
            reply.map(|reply| Labelled { label: reply.label, body: reply.body.account }),
        )
    }

    /// Returns an event's status, or `None` if it is neither pending nor among the entries that this
    /// server indexes.
    pub async fn get_event(&self, id: &EventId) -> Reply<Option<EventStatus>> {
        Ok(self.search_event(id).await?.0)
    }

    /// Like [`Self::get_event`]. Also returns the first position that the server has searched, which
    /// release 0.4.0 omits for a pending event.
    pub(crate) async fn search_event(
        &self,
        id: &EventId,
    ) -> Result<(Labelled<Option<EventStatus>>, Option<Position>), ClientError> {
        let request = self.build_get(&format!("/v1/events/{id}"));
        let reply = self.fetch_event_status(request, Duration::ZERO).await;
        let refusal = reply.as_ref().err().and_then(ClientError::get_refused_reply);
        let first_position = match refusal {
            Some(refusal) => refusal.error.first_indexed_position.or(Some(Position(1))),
            None => reply.as_ref().ok().and_then(|it| it.1),
        };
        Ok((convert_not_found(reply.map(|it| it.0))?, first_position))
    }

    /// Returns at most `limit` entries from position `from`, in JSON.
    pub async fn get_entries(&self, from: Position, limit: u64) -> Reply<EntriesReply> {
        self.get_limited_json(&format!("/v1/entries?from={from}&limit={limit}"), MAX_REPLY_BYTES)
            .await
    }

    /// Returns at most `limit` entries from position `from`, in binary and with their proof.
    /// If the log ends before `from`, the server waits up to `wait` for it to grow.
    pub async fn get_page(&self, from: Position, limit: u64, wait: Duration) -> Reply<EntryPage> {
        Ok(self.get_timed_page(from, &format!("limit={limit}"), wait, drop).await?.0)
    }

    /// Returns a page within the query parameters `limits`, and the duration of its body.
    pub(crate) async fn get_timed_page(
        &self,
        from: Position,
        limits: &str,
        wait: Duration,
        handle_chunk: impl Fn(usize),
    ) -> Result<(Labelled<EntryPage>, Duration), ClientError> {
        let path = format!("/v1/entries?from={from}&{limits}&wait_ms={}", wait.as_millis());
        let (page, duration) = self.fetch_page(&path, wait, handle_chunk).await?;
        if page.body.first_position != from {
            let reason = format!("page starts at {}; expected {from}", page.body.first_position);
            return self.attribute_error(Err(ErrorCause::InvalidReply(reason)));
        }
        Ok((page, duration))
    }

    /// Returns the complete stripe with `index` as a page, without its first `offset` entries. A
    /// stripe of over 4 MiB, or one from a busy server, ends early.
    pub async fn get_stripe(&self, index: u64, offset: u64) -> Reply<EntryPage> {
        Ok(self
            .fetch_page(&format!("/v1/stripes/{index}?offset={offset}"), Duration::ZERO, drop)
            .await?
            .0)
    }

    async fn fetch_page(
        &self,
        path: &str,
        wait: Duration,
        handle_chunk: impl Fn(usize),
    ) -> Result<(Labelled<EntryPage>, Duration), ClientError> {
        let request = self.build_get(path).header(ACCEPT, BINARY_ENTRIES_MEDIA_TYPE);
        let (label, response) = self.send_request(request, wait).await?;
        let start_time = Instant::now();
        let handle_chunk = |_: &[u8], length| handle_chunk(length);
        let bytes = read_body(response, MAX_PAGE_BYTES, self.reply_timeout, handle_chunk).await;
        let bytes = self.attribute_error(bytes)?;
        let page = borsh::from_slice(&bytes).map_err(ErrorCause::from_invalid_reply);
        let page: EntryPage = self.attribute_error(page)?;
        Ok((Labelled { label, body: page }, start_time.elapsed()))
    }

    /// Submits one event in JSON, and waits up to `wait` for its receipt.
    pub async fn submit(&self, event: &Event, wait: Duration) -> Reply<EventStatus> {
        let body = serde_json::to_vec(&JsonEvent::from(event)).expect("an event has a JSON form");
        let request = self.build_submission("application/json", body, wait);
        Ok(self.fetch_event_status(request, wait).await?.0)
    }

    /// Submits events in binary. The reply gives their outcomes as they become known, within `wait`.
    ///
    /// The limits are `MAX_BULK_EVENT_COUNT` and `MAX_BULK_REQUEST_BYTES`.
    pub async fn submit_bulk(
        &self,
        events: &[Event],
        wait: Duration,
    ) -> Result<BulkReply, ClientError> {
        let encodings: Vec<&[u8]> = events.iter().map(|event| &event.as_bytes()[..]).collect();
        let request = self.build_submission(BULK_EVENTS_MEDIA_TYPE, encodings.concat(), wait);
        let (label, response) = self.send_request(request, wait).await?;
        Ok(BulkReply::new(self.clone(), label, response, events.len(), wait))
    }

    /// Opens the stream of entries from position `from`: history, then live.
    pub async fn stream_entries(
        &self,
        from: Position,
    ) -> Result<MessageStream<JsonEntry>, ClientError> {
        self.open_stream(&format!("/v1/stream?from={from}")).await
    }

    /// Opens the stream of the latest certificate and each newly served one. A slow reader skips
    /// certificates.
    pub async fn stream_checkpoints(
        &self,
    ) -> Result<MessageStream<Labelled<CheckpointReply>>, ClientError> {
        self.open_stream("/v1/checkpoint/stream").await
    }

    /// Names this server in the error of `result`.
    pub(crate) fn attribute_error<T>(
        &self,
        result: Result<T, impl Into<ErrorCause>>,
    ) -> Result<T, ClientError> {
        result
            .map_err(|cause| ClientError::Server { url: self.url.to_string(), cause: cause.into() })
    }

    /// Returns a successful reply whose headers arrive within `wait` and the inactivity timeout.
    pub(crate) async fn send_request(
        &self,
        request: RequestBuilder,
        wait: Duration,
    ) -> Result<(Label, Response), ClientError> {
        let send = async {
            let (http, request) = request.build_split();
            let request = request?;
            let retry = (request.method() == Method::GET).then(|| request.try_clone()).flatten();
            let response = match (http.execute(request).await.map_err(ErrorCause::from), retry) {
                // The server's idle timeout can close a connection while a slow link delivers its last reply.
                (Err(ErrorCause::Transport(_)), Some(request)) => http.execute(request).await?,
                (result, _) => result?,
            };
            check_response(response).await
        };
        let result = tokio::time::timeout(wait.saturating_add(self.reply_timeout), send).await;
        self.attribute_error(result.unwrap_or(Err(ErrorCause::Timeout)))
    }

    pub(crate) async fn read_body(
        &self,
        response: Response,
        max_bytes: usize,
    ) -> Result<Bytes, ClientError> {
        self.attribute_error(read_body(response, max_bytes, self.reply_timeout, |_, _| ()).await)
    }

    /// Also returns the `first_indexed_position` of a pending event's reply.
    async fn fetch_event_status(
        &self,
        request: RequestBuilder,
        wait: Duration,
    ) -> Result<(Labelled<EventStatus>, Option<Position>), ClientError> {
        let (label, response) = self.send_request(request, wait).await?;
        let is_pending = response.status() == StatusCode::ACCEPTED;
        let bytes = self.read_body(response, MAX_SMALL_REPLY_BYTES).await?;
        if is_pending {
            let first_position =
                parse_json::<PendingReply>(&bytes).ok().and_then(|it| it.first_indexed_position);
            return Ok((Labelled { label, body: EventStatus::Pending }, first_position));
        }
        let reply: ReceiptReply = self.attribute_error(parse_json(&bytes))?;
        Ok((Labelled { label, body: EventStatus::Saved(Box::new(reply.receipt)) }, None))
    }

    async fn open_stream<T>(&self, path: &str) -> Result<MessageStream<T>, ClientError> {
        let (_, response) = self.send_request(self.build_get(path), Duration::ZERO).await?;
        Ok(MessageStream::new(self.clone(), response))
    }

    /// Asks the server to compare `certificate` with its log. It halts if they contradict each other.
    pub async fn present_evidence(
        &self,
        certificate: &CommitCertificate,
    ) -> Reply<rampart_types::api::EvidenceReply> {
        let body = serde_json::to_vec(certificate).expect("a certificate has a JSON form");
        let request = self.build_post("/v1/evidence").body(body);
        let (label, response) = self.send_request(request, Duration::ZERO).await?;
        let bytes = self.read_body(response, MAX_SMALL_REPLY_BYTES).await?;
        Ok(Labelled { label, body: self.attribute_error(parse_json(&bytes))? })
    }

    pub(crate) async fn get_json<T: DeserializeOwned>(&self, path: &str) -> Reply<T> {
        self.get_limited_json(path, MAX_SMALL_REPLY_BYTES).await
    }

    pub(crate) async fn get_limited_json<T: DeserializeOwned>(
        &self,
        path: &str,
        max_bytes: usize,
    ) -> Reply<T> {
        let Labelled { label, body } = self.get_text(path, max_bytes).await?;
        Ok(Labelled { label, body: self.attribute_error(parse_json(body.as_bytes()))? })
    }

    async fn get_text(&self, path: &str, max_bytes: usize) -> Reply<String> {
        let (label, response) = self.send_request(self.build_get(path), Duration::ZERO).await?;
        let text = String::from_utf8(self.read_body(response, max_bytes).await?.into());
        let body = self.attribute_error(text.map_err(ErrorCause::from_invalid_reply))?;
        Ok(Labelled { label, body })
    }

    pub(crate) fn build_get(&self, path: &str) -> RequestBuilder {
        self.http.get(format!("{}{path}", self.request_url))
    }

    pub(crate) fn build_post(&self, path: &str) -> RequestBuilder {
        self.http.post(format!("{}{path}", self.request_url))
    }

    fn build_submission(&self, media_type: &str, body: Vec<u8>, wait: Duration) -> RequestBuilder {
        self.build_post(&format!("/v1/events?wait_ms={}", wait.as_millis()))
            .header(CONTENT_TYPE, media_type)
            .timeout(wait.saturating_add(self.reply_timeout))
            .body(body)
    }
}

fn convert_not_found<T>(reply: Reply<T>) -> Reply<Option<T>> {
    match reply {
        Ok(Labelled { label, body }) => Ok(Labelled { label, body: Some(body) }),
        Err(error) => match error.get_refused_reply() {
            Some(reply) if reply.error.code == ErrorCode::NotFound => {
                Ok(Labelled { label: reply.label, body: None })
            }
            _ => Err(error),
        },
    }
}
