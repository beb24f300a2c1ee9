//! Point reads with failover, and the presentation of evidence.

use crate::policy::{POLL_TIMEOUT, race_requests};
use crate::withheld::StubSenders;
use crate::{ClientError, ErrorCause, EventStatus, FederationClient};
use futures::future::{Either, join_all, select};
use futures::{StreamExt, channel::mpsc};
use rampart_types::api::{
    Account, ErrorCode, EvidenceOutcome, Label, Labelled, Receipt, ServerState, Status,
};
use rampart_types::{
    AccountKey, BodyStatus, CommitCertificate, Day, Entry, EntryContent, EventId, Position, Verdict,
};
use std::collections::{BTreeMap, BTreeSet};
use std::pin::pin;
use std::sync::{Mutex, MutexGuard, OnceLock};
use tokio::time::{Instant, sleep, timeout_at};

impl FederationClient {
    /// Returns the verified receipt of an event. `None` is the word of `f + 1` servers with the whole
    /// log, or of all listed ones. It includes a pending event, so it never makes it safe to sign the
    /// event anew. With fewer such servers the call fails, with `history_pruned` if that is the cause.
    ///
    /// Its entry may be a stub. That of a withheld body needs `f + 1` servers, or all listed ones.
    pub async fn fetch_event(&self, id: &EventId) -> Result<Option<Receipt>, ClientError> {
        let (senders, withheld_error) = (&Mutex::new(StubSenders::default()), &OnceLock::new());
        let (absences, pruned_reply) = (&Mutex::new(BTreeMap::new()), &OnceLock::new());
        let unproven_reply = &OnceLock::new();
        let build_pruned_error = |(index, label, position): (usize, Label, Position)| {
            let message = format!(
                "the server cannot search the entries before position {position}; list archives"
            );
            let cause = ErrorCause::from_code(label, ErrorCode::HistoryPruned, message);
            ClientError::Server { url: self.servers[index].get_url().to_owned(), cause }
        };
        let request = |index: usize| async move {
            let server = &self.servers[index];
            let (Labelled { label, body }, first_position) = server.search_event(id).await?;
            let Some(EventStatus::Saved(receipt)) = body else {
                let first_position = match first_position {
                    Some(position) => position,
                    None => {
                        self.fetch_server_status(index).await?.body.history.first_indexed_position
                    }
                };
                self.identify_server(index).await?;
                if first_position > Position(1) {
                    pruned_reply.get_or_init(|| (index, label, first_position));
                    return Err(build_pruned_error((index, label, first_position)));
                } else if label.state == ServerState::Current {
                    absences.lock().expect("no holder of the lock panics").insert(index, label);
                }
                return Ok(Err(label));
            };
            let entries = [self.check_receipt(index, &receipt, |it| it.get_id() == *id).await?];
            self.update_body_policy(server, &entries).await;
            let order_verdict = receipt.order.as_ref().and_then(|it| it.entry.verdict);
            // Offline, only the receipt's own order shows that the body is erased.
            if self.classify_body(&entries[0]) == BodyStatus::Erased
                && order_verdict != Some(Verdict::Enacted)
            {
                unproven_reply.get_or_init(|| Labelled { label, body: *receipt });
                let error = ErrorCause::from_invalid_reply("the receipt lacks its order");
                return server.attribute_error(Err(error));
            }
            let mut senders = senders.lock().expect("no holder of the lock panics");
            let result = senders.check_entries(self, index, &entries).map_err(|(_, error)| {
                withheld_error.get_or_init(|| (server, error.clone()));
                error
            });
            server.attribute_error(result.map(|()| Ok(Labelled { label, body: *receipt })))
        };
        let mut result = self.find_receipt(request).await;
        // The server that has sent it may have pruned the order.
        if let (Ok(None) | Err(ClientError::Server { .. }), Some(reply)) =
            (&result, unproven_reply.get())
        {
            self.confirm_epoch(Instant::now(), reply.label).await;
            self.check_chain()?;
            if self.record_checkpoint(&reply.body.certificate.checkpoint).is_ok() {
                result = Ok(Some(reply.body.clone()));
            }
        }
        let mut absences = absences.lock().expect("no holder of the lock panics");
        let outdated_indexes = self.list_outdated_servers();
        absences.retain(|index, _| !outdated_indexes.contains(index));
        let (absence_count, witness_count) = (absences.len(), self.count_witnesses());
        match (result, withheld_error.get(), pruned_reply.get(), absences.first_key_value()) {
            (Ok(Some(receipt)), ..) => Ok(Some(receipt)),
            (Err(error), ..) if error.is_final() => Err(error),
            // The stub has proven that the event is saved.
            (_, Some((server, error)), ..) => server.attribute_error(Err(error.clone())),
            (Ok(None), ..) if absence_count >= witness_count => Ok(None),
            (_, _, Some(reply), _) => Err(build_pruned_error(*reply)),
            (Ok(None), .., Some((index, label))) => {
                let message = format!(
                    "only {absence_count} of {witness_count} required servers report that the event is absent"
                );
                let cause = ErrorCause::from_code(*label, ErrorCode::Unavailable, message);
                self.servers[*index].attribute_error(Err(cause))
            }
            (result, ..) => result,
        }
    }

    /// Returns the verified receipt of the `day_end` entry of `day`, or `None` until it has ended.
    pub async fn fetch_day(&self, day: Day) -> Result<Option<Receipt>, ClientError> {
        self.find_receipt(|index| async move {
            let server = &self.servers[index];
            let position = match server.get_day(day).await {
                Ok(reply) => reply.body.entry.position,
                Err(error) => {
                    let reply = error.get_refused_reply();
                    let reply = reply.filter(|reply| reply.error.code == ErrorCode::NotFound);
                    return reply.map(|reply| Err(reply.label)).ok_or(error);
                }
            };
            let Labelled { label, body } = server.get_inclusion_proof(position, None).await?;
            let error = ErrorCause::from_invalid_reply("the proof has no certificate");
            let certificate = server.attribute_error(body.certificate.ok_or(error))?;
            let receipt =
                Receipt { entry: body.entry, proof: body.proof, certificate, order: body.order };
            let is_expected = |entry: &Entry| {
                entry.day == day && matches!(entry.content, EntryContent::DayEnd(_))
            };
            self.check_receipt(index, &receipt, is_expected).await?;
            Ok(Ok(Labelled { label, body: receipt }))
        })
        .await
    }

    /// Returns the verified entry at `position`. One server suffices for a stub, so it may withhold the body.
    pub async fn fetch_entry(&self, position: Position) -> Result<Entry, ClientError> {
        Ok(self.fetch_receipt(position, |entry| entry.position == position).await?.0)
    }

    /// Returns the verified entry at `position`, and its receipt.
    pub(crate) async fn fetch_receipt(
        &self,
        position: Position,
        is_expected: impl Fn(&Entry) -> bool + Copy,
    ) -> Result<(Entry, Receipt), ClientError> {
        let request_time = self.start_confirmation();
        self.race_servers(|index| async move {
            let server = &self.servers[index];
            let Labelled { label, body } = server.get_inclusion_proof(position, None).await?;
            let error = ErrorCause::from_invalid_reply("the proof has no certificate");
            let certificate = server.attribute_error(body.certificate.ok_or(error))?;
            let receipt =
                Receipt { entry: body.entry, proof: body.proof, certificate, order: body.order };
            self.confirm_epoch(request_time, label).await;
            let entry = self.check_receipt(index, &receipt, is_expected).await?;
            Ok((entry, receipt))
        })
        .await
    }

    /// Returns a registered account as one server reports it. The API has no proof for it.
    pub async fn fetch_account(&self, key: &AccountKey) -> Result<Option<Account>, ClientError> {
        self.find_value(|index| async move {
            let Labelled { label, body } = self.servers[index].get_account(key).await?;
            Ok(body.filter(|_| label.state == ServerState::Current).ok_or(label))
        })
        .await
    }

    /// Returns the unverified status of the first server of this federation that answers.
    pub async fn fetch_status(&self) -> Result<Labelled<Status>, ClientError> {
        self.race_servers(|index| self.fetch_server_status(index)).await
    }

    /// Asks every server to compare `certificate` with its log, and returns each URL and outcome.
    pub async fn present_evidence(
        &self,
        certificate: &CommitCertificate,
    ) -> Vec<(&str, Result<EvidenceOutcome, ClientError>)> {
        join_all(self.servers.iter().map(|server| async move {
            let reply = server.present_evidence(certificate).await;
            (server.get_url(), reply.map(|reply| reply.body.outcome))
        }))
        .await
    }

    /// Returns the first success of `request`, which gets a server's index. That server becomes the
    /// preferred one. An overloaded server is asked once more, after its `Retry-After`.
    pub(crate) async fn race_servers<T, F: Future<Output = Result<T, ClientError>>>(
        &self,
        request: impl Fn(usize) -> F,
    ) -> Result<T, ClientError> {
        let request = &request;
        let requests = self.list_server_indexes().map(|index| async move {
            let mut result = request(index).await;
            if let Some(delay) = result.as_ref().err().and_then(ClientError::get_overload_delay) {
                sleep(delay).await;
                result = request(index).await;
            }
            result.inspect(|_| self.prefer_server(index))
        });
        let result = race_requests(requests, self.count_hedged_servers()).await;
        self.check_chain().and(result)
    }

    /// Fails unless the URL at `index` serves this federation's API. Any other path also gets `not_found`.
    async fn identify_server(&self, index: usize) -> Result<(), ClientError> {
        if self.lock_identified_indexes().contains(&index) {
            return Ok(());
        }
        let server = &self.servers[index];
        let digest = server.get_checkpoint().await.map(|it| it.body.checkpoint.committee_digest);
        if !digest.is_ok_and(|it| self.get_verifier().get_chain().has_committee(&it)) {
            self.fetch_server_status(index).await.or_else(|error| match error.get_code() {
                Some(ErrorCode::NotFound) => {
                    server.attribute_error(Err(ErrorCause::from_invalid_reply(
                        "the server has no /v1/status; check the path of its URL",
                    )))
                }
                _ => Err(error),
            })?;
        }
        self.lock_identified_indexes().insert(index);
        Ok(())
    }

    pub(crate) fn lock_identified_indexes(&self) -> MutexGuard<'_, BTreeSet<usize>> {
        self.identified_indexes.lock().expect("no holder of the lock panics")
    }

    /// Races `request`, which returns a value or the label of a server that has none. The result is
    /// `None` on the word of `f + 1` `current` servers, or of fewer after the poll timeout. A poll
    /// precedes that, because it can raise `f`, or show that those servers are outdated.
    async fn find_value<T, F: Future<Output = Result<Result<T, Label>, ClientError>>>(
        &self,
        request: impl Fn(usize) -> F,
    ) -> Result<Option<T>, ClientError> {
        let ((sender, mut receiver), request_time) = (mpsc::unbounded(), Instant::now());
        let (request, sender) = (&request, &sender);
        let race = self.race_servers(|index| async move {
            let result = request(index).await?;
            if result.as_ref().is_err_and(|label| label.state == ServerState::Current) {
                self.identify_server(index).await?;
            }
            let result = result.map_err(|label| {
                if label.state != ServerState::Current {
                    return ErrorCause::from_outdated_label(label);
                }
                let absence = (index, Instant::now());
                sender.unbounded_send(absence).expect("the receiver outlives the race");
                let message =
                    "the server reports an absence, but its keys or epoch may be outdated";
                ErrorCause::from_code(label, ErrorCode::Unavailable, message.into())
            });
            self.servers[index].attribute_error(result)
        });
        let mut absences = Vec::new();
        let list_witness_times = |absences: &[(usize, Instant)]| {
            let outdated_indexes = self.list_outdated_servers();
            let witnesses = absences.iter().filter(|it| !outdated_indexes.contains(&it.0));
            Vec::from_iter(witnesses.map(|it| it.1))
        };
        let wait_for_absences = async {
            absences.extend(receiver.next().await);
            self.start_poll_unless_confirmed(request_time);
            self.poll_unless_confirmed(request_time).await;
            loop {
                let times = list_witness_times(&absences);
                let absence = match times.first() {
                    _ if times.len() >= self.get_weak_quorum() => None,
                    Some(time) => {
                        timeout_at(*time + POLL_TIMEOUT, receiver.next()).await.unwrap_or(None)
                    }
                    None => receiver.next().await,
                };
                let Some(absence) = absence else { return };
                absences.push(absence);
            }
        };
        let error = match select(pin!(race), pin!(wait_for_absences)).await {
            Either::Left((Ok(value), _)) => return Ok(Some(value)),
            Either::Left((Err(error), _)) => Some(error),
            Either::Right(_) => None,
        };
        receiver.close();
        absences.extend(receiver.collect::<Vec<_>>().await);
        if !absences.is_empty() {
            self.poll_unless_confirmed(request_time).await;
        }
        self.check_chain()?;
        error.filter(|_| list_witness_times(&absences).is_empty()).map_or(Ok(None), Err)
    }

    /// Like [`Self::find_value`]. The poll for a later epoch follows the race, in which a false
    /// absence would outlast it.
    async fn find_receipt<
        F: Future<Output = Result<Result<Labelled<Receipt>, Label>, ClientError>>,
    >(
        &self,
        request: impl Fn(usize) -> F,
    ) -> Result<Option<Receipt>, ClientError> {
        let request_time = self.start_confirmation();
        while let Some(Labelled { label, body: receipt }) = self.find_value(&request).await? {
            self.confirm_epoch(request_time, label).await;
            self.check_chain()?;
            if self.record_checkpoint(&receipt.certificate.checkpoint).is_ok() {
                return Ok(Some(receipt));
            }
        }
        Ok(None)
    }

    /// Returns the entry of `receipt` if that is valid, of the latest epoch and the requested one.
    async fn check_receipt(
        &self,
        server_index: usize,
        receipt: &Receipt,
        is_expected: impl Fn(&Entry) -> bool,
    ) -> Result<Entry, ClientError> {
        let server = &self.servers[server_index];
        let verify = || self.get_verifier().verify_receipt_signatures(receipt);
        let entry = self.verify_reply(server, verify).await?;
        if !is_expected(&entry) {
            let error = ErrorCause::from_invalid_reply("the receipt is for another entry");
            return server.attribute_error(Err(error));
        }
        server.attribute_error(self.record_checkpoint(&receipt.certificate.checkpoint))?;
        Ok(entry)
    }
}
