//! One bulk request of a submission to one server.

use crate::{BulkReply, ClientError, FederationClient};
use futures::StreamExt;
use rampart_types::api::{BulkFrame, BulkOutcomes, ErrorCode};
use rampart_types::crypto::MAX_ABSENCE_ID_COUNT;
use rampart_types::{ConfigurationNumber, Epoch, Event, EventId, Position, ServerIndex};
use std::{collections::HashMap, time::Duration};

/// The limit on the requests for statements of absence that one attempt has in flight.
const MAX_CONCURRENT_STATEMENT_COUNT: usize = 8;

/// A request and its reply, which is read one frame at a time.
pub(crate) struct Attempt {
    /// The server's index in the client's list.
    pub server_index: usize,
    /// The index in the submission of each of `events`.
    pub event_indexes: Vec<usize>,
    pub events: Vec<Event>,
    /// The events for the next requests to this server, which did not fit this one.
    pub deferred_indexes: Vec<usize>,
    /// The indexes in `events` from all `expired` frames so far.
    expired_indexes: Vec<u16>,
    /// For each expired event, the epoch and the server that has signed its absence.
    pub expiry_witnesses: HashMap<EventId, (Epoch, ServerIndex)>,
    /// The configuration whose members have signed `expiry_witnesses`.
    pub witness_configuration: ConfigurationNumber,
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
            expired_indexes: Vec::new(),
            expiry_witnesses: HashMap::new(),
            witness_configuration: ConfigurationNumber(0),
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
                let mut upload =
                    client.request_size.start_upload(byte_count, server.reply_timeout / 3);
                let reply = server.submit_bulk(&self.events, self.wait).await?;
                upload.record_acceptance();
                self.reply.insert(reply)
            }
        };
        let frame = reply.read_frame().await?;
        if let Some(frame) = frame.as_ref().filter(|frame| has_final_outcomes(frame)) {
            client.confirm_epoch(frame.label).await;
        }
        match frame.as_ref().map(|frame| &frame.outcomes) {
            Some(BulkOutcomes::Refused { code: ErrorCode::Expired, event_indexes }) => {
                self.expired_indexes.extend(event_indexes);
            }
            Some(BulkOutcomes::Saved(group)) => {
                let verify = || client.get_verifier().verify_certificate(&group.certificate);
                client.verify_reply(server, verify).await?;
            }
            Some(_) => {}
            // At the end of the reply, the number of requests does not depend on the server's frames.
            None => self.fetch_witnesses(client).await,
        }
        Ok(frame)
    }

    /// Returns whether the expired events exceed one statement of absence, and no deferred events
    /// that are probably unexpired would share the uplink with their copies.
    pub fn needs_concurrent_witnesses(&self) -> bool {
        self.expired_indexes.len() > MAX_ABSENCE_ID_COUNT && !self.can_defer_witnesses()
    }

    /// Returns whether the series advances although `open_count` of `events` have no outcome.
    pub fn has_made_progress(&self, open_count: usize) -> bool {
        open_count == 0 || self.can_defer_witnesses() && open_count <= self.expired_indexes.len()
    }

    /// Returns whether further requests follow, and less than half of this one has expired.
    fn can_defer_witnesses(&self) -> bool {
        !self.deferred_indexes.is_empty() && 2 * self.expired_indexes.len() < self.events.len()
    }

    /// Adds to `expiry_witnesses` those events at `expired_indexes` that get a valid statement.
    async fn fetch_witnesses(&mut self, client: &FederationClient) {
        let server = &client.servers[self.server_index];
        // Retired members can sign statements, so a certificate must reach the expiry too.
        let mut certified_size = Position(0);
        if !self.expired_indexes.is_empty()
            && let Ok(reply) = server.get_checkpoint().await
            && let verify = (|| client.get_verifier().verify_certificate(&reply.body))
            && client.verify_reply(server, verify).await.is_ok()
            && client.record_checkpoint(&reply.body.checkpoint).is_ok()
        {
            certified_size = reply.body.checkpoint.log_size;
        }
        self.witness_configuration = client.get_configuration_number();
        let fetch_statement = async |indexes: &[u16]| {
            let events: Vec<_> =
                indexes.iter().map(|index| &self.events[usize::from(*index)]).collect();
            let ids: Vec<_> = events.iter().map(|event| event.get_id()).collect();
            let window = client.get_federation().get_parameters().replay_window;
            let expiry_position = events.iter().map(|it| it.get_header().expiry_position).min()?;
            let from = (expiry_position - window).max(Position(1));
            let statement = server.get_absence_statement(from, &ids).await.ok()?.body;
            let epoch = statement.scope.filter(|scope| scope.from <= from)?.epoch;
            let has_expired = |event: &&Event| {
                event.get_header().expiry_position <= statement.log_size.min(certified_size)
            };
            let witnesses = (events.into_iter().filter(has_expired))
                .map(|event| (event.get_id(), (epoch, statement.server_index)));
            let chain = client.get_verifier().get_chain();
            let members = &chain.get_latest_configuration().members;
            let is_valid = statement.is_valid(&client.get_federation().id, members, &ids);
            is_valid.then(|| witnesses.collect::<Vec<_>>())
        };
        let requests: Vec<_> =
            self.expired_indexes.chunks(MAX_ABSENCE_ID_COUNT).map(&fetch_statement).collect();
        let mut replies =
            futures::stream::iter(requests).buffer_unordered(MAX_CONCURRENT_STATEMENT_COUNT);
        while let Some(reply) = replies.next().await {
            self.expiry_witnesses.extend(reply.into_iter().flatten());
        }
    }
}

/// Returns whether `frame` has outcomes that a resume can void.
fn has_final_outcomes(frame: &BulkFrame) -> bool {
    matches!(
        frame.outcomes,
        BulkOutcomes::Saved(_) | BulkOutcomes::Refused { code: ErrorCode::Expired, .. }
    )
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::{EventKind, FederationId, Nonce, Position, crypto::AccountSigner};

    fn sign_vote() -> Event {
        AccountSigner::for_test_account(0)
            .sign_event(&FederationId([0; 32]), EventKind::Vote, Position(1), Nonce([0; 8]), b"")
            .unwrap()
    }

    /// Tests the mechanism: the second witness waits for the last request of the series.
    #[test]
    #[should_panic(expected = "known issue client7-02")]
    fn a_large_expired_minority_gets_concurrent_witnesses() {
        let (events, deferred_indexes) = (vec![sign_vote(); 1000], (1000..4000).collect());
        let mut attempt =
            Attempt::new(0, (0..1000).collect(), events, deferred_indexes, Duration::ZERO);
        attempt.expired_indexes.extend(0..450);
        assert!(attempt.needs_concurrent_witnesses(), "known issue client7-02");
    }

    #[test]
    fn a_series_makes_progress_if_only_an_expired_minority_is_open() {
        let event = sign_vote();
        for (expired_count, open_count, deferred_count, expected) in
            [(0, 0, 0, true), (4, 4, 1, true), (4, 5, 1, false), (5, 5, 1, false), (4, 4, 0, false)]
        {
            let (events, deferred_indexes) = (vec![event.clone(); 10], vec![10; deferred_count]);
            let mut attempt =
                Attempt::new(0, (0..10).collect(), events, deferred_indexes, Duration::ZERO);
            attempt.expired_indexes.extend(0..expired_count);
            assert_eq!(attempt.has_made_progress(open_count), expected);
        }
    }
}
