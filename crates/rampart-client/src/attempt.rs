//! One bulk request of a submission to one server.

use crate::{BulkReply, ClientError, FederationClient};
use rampart_types::api::{BulkFrame, BulkOutcomes, ErrorCode};
use rampart_types::{Event, Position, ServerIndex};
use std::time::Duration;

/// A server that answered `expired`.
#[derive(Clone, Copy)]
pub(crate) struct ExpiryWitness {
    /// The index in the committee that the server claims.
    pub server_index: ServerIndex,
    /// The log size that the server proves.
    pub log_size: Position,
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
    pub witness: Option<ExpiryWitness>,
    /// Whether the server has failed to prove an `expired` frame. It is then not asked again.
    has_unproven_expiry: bool,
    wait: Duration,
    reply: Option<BulkReply>,
}

impl Attempt {
    pub fn new(
        server_index: usize,
        event_indexes: Vec<usize>,
        events: Vec<Event>,
        deferred_indexes: Vec<usize>,
        wait: Duration,
    ) -> Self {
        Self {
            server_index,
            event_indexes,
            events,
            deferred_indexes,
            witness: None,
            has_unproven_expiry: false,
            wait,
            reply: None,
        }
    }

    /// Returns this attempt and its next frame. The first call sends the request.
    pub async fn read_next_frame(
        mut self,
        client: &FederationClient,
    ) -> (Self, Result<Option<BulkFrame>, ClientError>) {
        let result = self.fetch_frame(client).await;
        (self, result)
    }

    async fn fetch_frame(
        &mut self,
        client: &FederationClient,
    ) -> Result<Option<BulkFrame>, ClientError> {
        let server = &client.servers[self.server_index];
        let reply = match &mut self.reply {
            Some(reply) => reply,
            None => {
                let byte_count = self.events.iter().map(|event| event.as_bytes().len()).sum();
                let mut upload = client.request_size.start_upload(byte_count, server.reply_timeout);
                let reply = server.submit_bulk(&self.events, self.wait).await?;
                upload.record_acceptance();
                self.reply.insert(reply)
            }
        };
        let frame = reply.read_frame().await?;
        if let Some(BulkOutcomes::Refused { code: ErrorCode::Expired, event_indexes }) =
            frame.as_ref().map(|frame| &frame.outcomes)
        {
            self.update_witness(client, event_indexes).await;
        }
        Ok(frame)
    }

    /// Fetches the witness unless its `log_size` has reached the expiry position of each event.
    async fn update_witness(&mut self, client: &FederationClient, event_indexes: &[u16]) {
        let events = event_indexes.iter().map(|index| &self.events[usize::from(*index)]);
        let expiry_position = events.map(|event| event.get_header().expiry_position).max();
        let is_proof = |witness: Option<ExpiryWitness>| {
            witness.map(|witness| witness.log_size) >= expiry_position
        };
        if !self.has_unproven_expiry && !is_proof(self.witness) {
            self.witness = fetch_witness(client, self.server_index).await.or(self.witness);
            self.has_unproven_expiry = !is_proof(self.witness);
        }
    }
}

async fn fetch_witness(client: &FederationClient, index: usize) -> Option<ExpiryWitness> {
    let replies =
        futures::future::try_join(client.fetch_status(index), client.fetch_checkpoint(index));
    let (status, (log_size, _)) = replies.await.ok()?;
    let server_index = status.body.server_index;
    let is_member = client.get_federation().committee.contains(server_index);
    is_member.then_some(ExpiryWitness { server_index, log_size })
}
