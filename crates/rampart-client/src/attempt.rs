//! One bulk request of a submission to one server, or its requests for statements of absence.

use crate::{BulkReply, ClientError, FederationClient};
use futures::StreamExt;
use rampart_types::api::{BulkFrame, BulkOutcomes, ErrorCode};
use rampart_types::crypto::MAX_ABSENCE_ID_COUNT;
use rampart_types::{ConfigurationNumber, Epoch, Event, EventId, Position, ServerIndex};
use std::{collections::HashMap, time::Duration};
use tokio::time::Instant;

/// The limit on the requests for statements of absence that one attempt has in flight.
const MAX_CONCURRENT_STATEMENT_COUNT: usize = 8;

/// What one poll of an attempt has produced.
pub(crate) enum Step {
    /// The server has received the whole request.
    Uploaded,
    Frame(BulkFrame),
    Ended,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AttemptKind {
    /// It submits the events with this `wait_ms`.
    Upload(Duration),
    /// It asks for statements of absence. The server may not have been sent the events.
    Statements { is_uploaded: bool },
}

/// A request and its reply, which is read one frame at a time.
pub(crate) struct Attempt {
    /// The server's index in the client's list.
    pub server_index: usize,
    /// The index in the submission of each of `events`.
    pub event_indexes: Vec<usize>,
    pub events: Vec<Event>,
    /// The events for the next requests to this server, which did not fit this one.
    pub deferred_indexes: Vec<usize>,
    /// The indexes in the submission from all `expired` frames so far.
    pub expired_indexes: Vec<usize>,
    /// For each expired event, the epoch and the server that has signed its absence.
    pub expiry_witnesses: HashMap<EventId, (Epoch, ServerIndex)>,
    /// The configuration whose members have signed `expiry_witnesses`.
    pub witness_configuration: ConfigurationNumber,
    pub kind: AttemptKind,
    /// The reply, and the end of its upload.
    reply: Option<(BulkReply, Instant)>,
}

impl Attempt {
    pub fn new(
        server_index: usize,
        event_indexes: Vec<usize>,
        events: Vec<Event>,
        deferred_indexes: Vec<usize>,
        kind: AttemptKind,
    ) -> Self {
        Self {
            server_index,
            event_indexes,
            events,
            deferred_indexes,
            expired_indexes: Vec::new(),
            expiry_witnesses: HashMap::new(),
            witness_configuration: ConfigurationNumber(0),
            kind,
            reply: None,
        }
    }

    /// Returns whether the server has taken the request. No later error is a refusal of its events.
    pub fn is_uploaded(&self) -> bool {
        self.reply.is_some()
    }

    /// Returns this attempt and its next step. The first call sends the request.
    pub async fn run_next_step(
        mut self,
        client: &FederationClient,
    ) -> (Self, Result<Step, ClientError>) {
        let result = self.fetch_step(client).await;
        (self, result)
    }

    async fn fetch_step(&mut self, client: &FederationClient) -> Result<Step, ClientError> {
        let server = &client.servers[self.server_index];
        let AttemptKind::Upload(wait) = self.kind else {
            self.fetch_witnesses(client).await;
            return Ok(Step::Ended);
        };
        let Some((reply, request_time)) = &mut self.reply else {
            let byte_count = self.events.iter().map(|event| event.as_bytes().len()).sum();
            let mut upload = client.request_size.start_upload(byte_count, server.reply_timeout / 3);
            let reply = server.submit_bulk(&self.events, wait).await?;
            // The poll then overlaps the commit, and does not share the uplink with the upload.
            self.reply = Some((reply, client.start_confirmation()));
            upload.record_acceptance();
            return Ok(Step::Uploaded);
        };
        let Some(frame) = reply.read_frame().await? else { return Ok(Step::Ended) };
        if has_final_outcomes(&frame) {
            client.confirm_epoch(*request_time, frame.label).await;
        }
        match &frame.outcomes {
            BulkOutcomes::Refused { code: ErrorCode::Expired, event_indexes } => {
                let indexes = event_indexes.iter().map(|it| self.event_indexes[usize::from(*it)]);
                self.expired_indexes.extend(indexes);
            }
            BulkOutcomes::Saved(group) => {
                let verify = || client.get_verifier().verify_certificate(&group.certificate);
                client.verify_reply(server, verify).await?;
            }
            _ => {}
        }
        Ok(Step::Frame(frame))
    }

    /// Adds to `expiry_witnesses` those events that get a valid statement.
    async fn fetch_witnesses(&mut self, client: &FederationClient) {
        let server = &client.servers[self.server_index];
        // Retired members can sign statements, so a certificate must reach the expiry too.
        let mut certified_size = Position(0);
        if let Ok(reply) = server.get_checkpoint().await
            && let verify = (|| client.get_verifier().verify_certificate(&reply.body))
            && client.verify_reply(server, verify).await.is_ok()
            && client.record_checkpoint(&reply.body.checkpoint).is_ok()
        {
            certified_size = reply.body.checkpoint.log_size;
        }
        self.witness_configuration = client.get_configuration_number();
        let fetch_statement = async |events: &[Event]| {
            let ids: Vec<_> = events.iter().map(|event| event.get_id()).collect();
            let window = client.get_federation().get_parameters().replay_window;
            let expiry_position = events.iter().map(|it| it.get_header().expiry_position).min()?;
            let from = (expiry_position - window).max(Position(1));
            let statement = server.get_absence_statement(from, &ids).await.ok()?.body;
            let epoch = statement.scope.filter(|scope| scope.from <= from)?.epoch;
            let has_expired = |event: &&Event| {
                event.get_header().expiry_position <= statement.log_size.min(certified_size)
            };
            let witnesses = (events.iter().filter(has_expired))
                .map(|event| (event.get_id(), (epoch, statement.server_index)));
            let chain = client.get_verifier().get_chain();
            let members = &chain.get_latest_configuration().members;
            let is_valid = statement.is_valid(&client.get_federation().id, members, &ids);
            is_valid.then(|| witnesses.collect::<Vec<_>>())
        };
        let requests: Vec<_> =
            self.events.chunks(MAX_ABSENCE_ID_COUNT).map(&fetch_statement).collect();
        let mut replies =
            futures::stream::iter(requests).buffer_unordered(MAX_CONCURRENT_STATEMENT_COUNT);
        while let Some(reply) = replies.next().await {
            self.expiry_witnesses.extend(reply.into_iter().flatten());
        }
    }
}

/// Returns whether `frame` has outcomes that a resume can void, or that count toward `f + 1`.
fn has_final_outcomes(frame: &BulkFrame) -> bool {
    match frame.outcomes {
        BulkOutcomes::Saved(_) => true,
        BulkOutcomes::Refused { code, .. } => !code.is_transient(),
        BulkOutcomes::Unknown { .. } => false,
    }
}
