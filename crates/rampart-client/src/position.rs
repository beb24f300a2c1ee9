//! The end of the log, found without trusting any one server.

use crate::continuity::check_epoch;
use crate::policy::{
    CHAIN_WAIT_FACTOR, HEDGE_DELAY, INACTIVITY_TIMEOUT, MAX_POLL_AGE, MIN_RETRY_DELAY,
    POLL_TIMEOUT, compute_backoff,
};
use crate::{ClientError, ErrorCause, FederationClient};
use futures::future::{Either, FusedFuture, select};
use futures::stream::{FuturesUnordered, pending};
use futures::{FutureExt, StreamExt};
use rampart_types::api::{ErrorCode, FeedCursor, Label, ServerState};
use rampart_types::{Checkpoint, Epoch, Position, merkle::MerkleFrontier};
use std::sync::{MutexGuard, atomic::Ordering};
use std::{collections::BTreeSet, pin::pin, time::Duration};
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// The states of the servers that have sent a valid checkpoint.
struct CheckpointPoll {
    /// The index and label of a server that replied, and of a `current` one if there is any.
    server_index: usize,
    label: Label,
    catching_up_indexes: Vec<usize>,
}

/// One server's label and verified checkpoint, which it lacks before the first commit.
struct CheckpointReply {
    server_index: usize,
    label: Label,
    checkpoint: Option<Checkpoint>,
}

/// The reply that starts the timeout of a poll.
#[derive(Clone, Copy, PartialEq, Eq)]
enum RequiredReply {
    Valid,
    Current,
}

impl FederationClient {
    /// Returns the log size of the newest certificate that the servers have sent to this client.
    /// It falls only if the log is rolled back.
    ///
    /// No server can raise it, and `f + 1` replies of `current` servers include a recent one.
    /// With fewer, and in a client's first poll, the other servers get 3 s after the first, or a
    /// third of the submit timeout if that is less. The preferred server is replaced unless it replies as `current`.
    pub async fn fetch_certified_position(&self) -> Result<Position, ClientError> {
        self.poll_despite_overload(RequiredReply::Valid).await?;
        Ok(self.get_known_position())
    }

    /// Returns [`Self::fetch_certified_position`] once a server replies as `current`.
    ///
    /// If none does within the attempt timeout after the first replies, a server that takes part in
    /// the live rounds suffices, as on a very slow network. Otherwise the code is `unavailable`.
    pub async fn fetch_current_position(&self) -> Result<Position, ClientError> {
        let mut result = self.poll_despite_overload(RequiredReply::Current).await?;
        let deadline = Instant::now() + self.retry_config.attempt_timeout;
        while result.label.state != ServerState::Current {
            if Instant::now() + self.retry_config.retry_delay >= deadline {
                // A server that was paused has learned by now that it is behind.
                return self.fetch_live_position(result).await;
            }
            sleep(self.retry_config.retry_delay).await;
            result = self.poll_checkpoints(RequiredReply::Current, None).await.unwrap_or(result);
        }
        Ok(self.get_known_position())
    }

    /// Returns the cursor at [`Self::fetch_current_position`], after which a feed has only new entries.
    pub async fn fetch_current_cursor(&self) -> Result<FeedCursor, ClientError> {
        self.fetch_current_position().await?;
        let (position, epoch, log_root) = match *self.lock_known_checkpoint() {
            Some(known) => (known.log_size, known.commit_index.get_epoch(), known.log_root),
            None => (Position(0), Epoch(0), MerkleFrontier::default().compute_root()),
        };
        Ok(FeedCursor::new(&self.get_federation().id, position, epoch, log_root))
    }

    /// Starts the poll that the first receipt needs, and prefers a server that answers. A submission
    /// after this call overlaps that poll, and does not start at a frozen server.
    #[doc(hidden)]
    pub async fn select_responsive_server(&self) {
        self.start_confirmation();
        // The submission reports the servers' failures.
        let _ = self.race_servers(|index| self.servers[index].get_checkpoint()).await;
    }

    /// Returns the position once one of the servers that are catching up is in the live rounds.
    async fn fetch_live_position(&self, result: CheckpointPoll) -> Result<Position, ClientError> {
        let CheckpointPoll { server_index, label, catching_up_indexes } = result;
        let fetch_if_live = async |index: usize| {
            let status = self.servers[index].get_status().await.ok()?.body;
            (status.is_accepting_events && status.catch_up_target.is_none()).then_some(())?;
            // The polled checkpoint can be from a download that has ended since.
            self.fetch_checkpoint(index).await.ok()
        };
        let mut replies: FuturesUnordered<_> =
            catching_up_indexes.into_iter().map(fetch_if_live).collect();
        while let Some(reply) = replies.next().await {
            if reply.is_some() {
                return Ok(self.get_known_position());
            }
        }
        self.servers[server_index].attribute_error(Err(ErrorCause::from_outdated_label(label)))
    }

    /// Repeats a poll that an overloaded server or proxy has refused, within the attempt timeout.
    async fn poll_despite_overload(
        &self,
        required_reply: RequiredReply,
    ) -> Result<CheckpointPoll, ClientError> {
        let config = self.retry_config;
        let deadline = Instant::now() + config.attempt_timeout.min(config.submit_timeout);
        loop {
            let result = self.poll_checkpoints(required_reply, None).await;
            match result.as_ref().err().and_then(ClientError::get_overload_delay) {
                Some(delay) if Instant::now() + delay < deadline => sleep(delay).await,
                _ => return result,
            }
        }
    }

    /// `max_deadline` ends a poll without the required reply. Only a chain can delay it further.
    async fn poll_checkpoints(
        &self,
        required_reply: RequiredReply,
        max_deadline: Option<Instant>,
    ) -> Result<CheckpointPoll, ClientError> {
        let (start_time, silent_indexes) = (Instant::now(), self.lock_silent_indexes().clone());
        // Until then `f` may be that of the genesis, and any number of listed servers may be retired.
        let is_first_poll = !self.has_polled.load(Ordering::Relaxed);
        let mut requests: FuturesUnordered<_> =
            self.list_server_indexes().map(|index| self.clone().poll_server(index)).collect();
        let preferred_index = self.get_preferred_index();
        let (mut replies, mut last_error) = (Vec::<CheckpointReply>::new(), None);
        // A silent server may just have returned from a resume, so a confirmation waits for it briefly.
        let is_awaited = |index: &usize| {
            required_reply == RequiredReply::Valid || !silent_indexes.contains(index)
        };
        let mut awaited_indexes: BTreeSet<_> =
            self.list_server_indexes().filter(is_awaited).collect();
        let mut failed_indexes = BTreeSet::new();
        let mut current_indexes;
        let mut deadline: Option<Instant> = None;
        let mut has_weak_quorum = false;
        let (mut is_over, mut claim_wait) = (false, pin!(self.wait_for_claims().fuse()));
        loop {
            let is_optional = has_weak_quorum && !is_first_poll;
            is_over |= deadline.is_some() && awaited_indexes.is_empty()
                || is_optional && !awaited_indexes.contains(&preferred_index);
            let (mut reply, had_replies) = (None, !replies.is_empty());
            if !is_over {
                reply = match deadline.into_iter().chain(max_deadline).min() {
                    Some(deadline) => timeout_at(deadline, requests.next()).await.unwrap_or(None),
                    None => requests.next().await,
                };
                is_over = reply.is_none();
            }
            if is_over && !claim_wait.is_terminated() {
                // The open requests download the chains.
                let next_reply = pin!(requests.by_ref().chain(pending()).into_future());
                if let Either::Left(((next_reply, _), _)) =
                    select(next_reply, &mut claim_wait).await
                {
                    reply = next_reply;
                }
            }
            let is_last_step = reply.is_none();
            if let Some((server_index, reply)) = reply {
                awaited_indexes.remove(&server_index);
                match reply {
                    Ok(reply) => replies.push(reply),
                    Err(error) => {
                        failed_indexes.insert(server_index);
                        last_error = Some(error);
                    }
                }
            }
            // This server's epoch or chain can outdate the earlier replies.
            replies.retain(|reply| {
                let result = reply.checkpoint.iter().try_for_each(|it| self.record_checkpoint(it));
                let result = self.servers[reply.server_index].attribute_error(result);
                result.map_err(|error| last_error = Some(error)).is_ok()
            });
            current_indexes = list_indexes(&replies, ServerState::Current);
            if !current_indexes.is_empty()
                || required_reply == RequiredReply::Valid && !replies.is_empty()
            {
                deadline.get_or_insert(Instant::now() + self.get_poll_timeout());
            }
            has_weak_quorum = current_indexes.len() >= self.get_weak_quorum();
            if has_weak_quorum && !is_first_poll || awaited_indexes.is_subset(&silent_indexes) {
                deadline = deadline.min(Some(Instant::now() + HEDGE_DELAY));
            }
            if is_last_step && had_replies && replies.is_empty() {
                // The chain has outdated all replies, and its sender's has yet to follow.
                (is_over, deadline) = (false, None);
                claim_wait.set(self.wait_for_claims().fuse());
            } else if is_last_step {
                break;
            }
        }
        let missing_indexes = awaited_indexes.union(&failed_indexes);
        if !has_weak_quorum && !current_indexes.is_empty() {
            missing_indexes.for_each(|index| self.mark_silent(*index));
        } else if has_weak_quorum && is_first_poll {
            // No later poll waits for them, and probes would congest a slow link.
            self.lock_late_indexes().extend(missing_indexes);
        }
        if !requests.is_empty() {
            // A late reply still informs the next calls.
            tokio::spawn(timeout_at(start_time + POLL_TIMEOUT, requests.count()));
        }
        if let Some(index) = self.list_server_indexes().find(|i| current_indexes.contains(i)) {
            self.prefer_server(index);
            self.has_polled.store(true, Ordering::Relaxed);
        }
        // A poll that has not waited for the silent servers confirms nothing without `f + 1` others.
        if has_weak_quorum || self.list_server_indexes().all(|index| is_awaited(&index)) {
            self.record_poll_time(start_time);
        }
        self.check_chain()?;
        let reply = replies.iter().rfind(|it| it.label.state == ServerState::Current);
        let Some(&CheckpointReply { server_index, label, .. }) = reply.or(replies.first()) else {
            return Err(last_error.unwrap_or(ClientError::NoServers));
        };
        let catching_up_indexes = list_indexes(&replies, ServerState::CatchingUp);
        Ok(CheckpointPoll { server_index, label, catching_up_indexes })
    }

    async fn poll_server(self, index: usize) -> (usize, Result<CheckpointReply, ClientError>) {
        let mut reply = self.fetch_checkpoint(index).await;
        // One transient error of an honest server would leave only a liar's old certificate.
        let is_timeout =
            |error: &ClientError| matches!(error.get_cause(), Some(ErrorCause::Timeout));
        if self.servers.len() > 1 && reply.as_ref().is_err_and(|error| !is_timeout(error)) {
            let deadline = Instant::now() + self.get_poll_timeout();
            for failure_count in 1.. {
                sleep(compute_backoff(self.retry_config.retry_delay, failure_count)).await;
                reply = self.fetch_checkpoint(index).await;
                let lacks_chain = reply.is_err() && self.list_open_claims().contains(&index);
                if !lacks_chain || Instant::now() >= deadline {
                    break;
                }
            }
        }
        (index, reply)
    }

    pub(crate) fn get_poll_timeout(&self) -> Duration {
        POLL_TIMEOUT.min(self.retry_config.submit_timeout / 3)
    }

    /// Starts the poll that [`Self::confirm_epoch`] needs, so that it runs beside the caller's request.
    /// Returns the `request_time` for that call.
    pub(crate) fn start_confirmation(&self) -> Instant {
        let request_time = Instant::now();
        self.start_poll_unless_confirmed(request_time);
        request_time
    }

    pub(crate) fn start_poll_unless_confirmed(&self, request_time: Instant) {
        if !self.is_confirmed(request_time) {
            let client = self.clone();
            tokio::spawn(async move { client.poll_unless_confirmed(request_time).await });
        }
    }

    /// Precedes the use of a reply with `label`. Waits for a poll of all servers that is as recent
    /// as `request_time`, or as the reply if that server may have missed a resume.
    pub(crate) async fn confirm_epoch(&self, request_time: Instant, label: Label) {
        match may_have_missed_resume(label) {
            true => self.refresh_known_epoch().await,
            false => self.poll_unless_confirmed(request_time).await,
        }
    }

    pub(crate) async fn poll_unless_confirmed(&self, request_time: Instant) {
        if !self.is_confirmed(request_time) {
            let _guard = self.poll_lock.lock().await;
            if !self.is_confirmed(request_time) {
                self.refresh_known_epoch().await;
            }
        }
    }

    fn is_confirmed(&self, request_time: Instant) -> bool {
        self.servers.len() == 1
            || self.lock_poll_time().is_some_and(|time| time + MAX_POLL_AGE >= request_time)
    }

    fn record_poll_time(&self, start_time: Instant) {
        let mut poll_time = self.lock_poll_time();
        *poll_time = poll_time.max(Some(start_time));
    }

    fn lock_poll_time(&self) -> MutexGuard<'_, Option<Instant>> {
        self.poll_time.lock().expect("no holder of the lock panics")
    }

    /// Asks all servers for their checkpoints, so that no single one can conceal a later epoch or
    /// configuration.
    pub(crate) async fn refresh_known_epoch(&self) {
        if self.servers.len() > 1 {
            let start_time = Instant::now();
            let deadline = start_time + 2 * self.get_poll_timeout();
            // The caller's own requests report the servers' failures.
            let _ = self.poll_checkpoints(RequiredReply::Valid, Some(deadline)).await;
            self.record_poll_time(start_time);
        }
    }

    /// Records a verified checkpoint. Fails if its keys are or may be retired, or if a later epoch
    /// is known, which may have voided it.
    pub(crate) fn record_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), ErrorCause> {
        let (chain, mut known) = (self.get_verifier().get_chain(), self.lock_known_checkpoint());
        // A transition that has arrived since can show that retired keys have signed it.
        known.take_if(|it| !chain.is_current_checkpoint(it) || chain.check_committee(it).is_err());
        if !chain.is_current_checkpoint(checkpoint) || chain.check_committee(checkpoint).is_err() {
            return Err(ErrorCause::RetiredSigners);
        }
        let has_present_signers = |it: &Checkpoint| {
            it.committee_digest == chain.get_latest_configuration().committee_digest
        };
        let known = known.get_or_insert(*checkpoint);
        *known = std::cmp::max_by_key(*checkpoint, *known, |it| {
            (has_present_signers(it), it.commit_index, it.log_size)
        });
        // Retired keys can also sign another handover, so it counts only until the log grows.
        if !has_present_signers(checkpoint) && checkpoint.log_root != known.log_root {
            return Err(ErrorCause::RetiredSigners);
        }
        let known_epoch = known.commit_index.get_epoch();
        if self.lock_signer_claims().has_credible_claims(&chain, known_epoch) {
            return Err(ErrorCause::UnverifiedSigners);
        }
        check_epoch(checkpoint, known_epoch)
    }

    pub(crate) fn get_known_epoch(&self) -> Epoch {
        self.lock_known_checkpoint().map_or(Epoch(0), |known| known.commit_index.get_epoch())
    }

    pub(crate) fn get_known_position(&self) -> Position {
        self.lock_known_checkpoint().map_or(Position(0), |known| known.log_size)
    }

    fn lock_known_checkpoint(&self) -> MutexGuard<'_, Option<Checkpoint>> {
        self.known_checkpoint.lock().expect("no holder of the lock panics")
    }

    /// Exempts a server from the waits until it replies again, for at most two inactivity timeouts.
    fn mark_silent(&self, index: usize) {
        if !self.lock_silent_indexes().insert(index) {
            return;
        }
        let client = self.clone();
        tokio::spawn(async move {
            let wait_for_reply = async {
                while client.fetch_checkpoint(index).await.is_err() {
                    sleep(MIN_RETRY_DELAY).await;
                }
            };
            let _ = timeout(2 * INACTIVITY_TIMEOUT, wait_for_reply).await;
            client.lock_silent_indexes().remove(&index);
        });
    }

    pub(crate) fn count_responsive_servers(&self) -> usize {
        self.servers.len() - self.lock_silent_indexes().len()
    }

    /// Returns [`Self::list_server_indexes`], with the late and then the silent servers last.
    pub(crate) fn list_responsive_servers_first(&self) -> Vec<usize> {
        let (silent_indexes, late_indexes) = (self.lock_silent_indexes(), self.lock_late_indexes());
        let mut indexes = Vec::from_iter(self.list_server_indexes());
        indexes.sort_by_key(|it| (silent_indexes.contains(it), late_indexes.contains(it)));
        indexes
    }

    pub(crate) fn lock_late_indexes(&self) -> MutexGuard<'_, BTreeSet<usize>> {
        self.late_indexes.lock().expect("no holder of the lock panics")
    }

    pub(crate) fn lock_silent_indexes(&self) -> MutexGuard<'_, BTreeSet<usize>> {
        self.silent_indexes.lock().expect("no holder of the lock panics")
    }

    /// Verifies and records a server's checkpoint.
    async fn fetch_checkpoint(&self, index: usize) -> Result<CheckpointReply, ClientError> {
        let (server, start_time) = (&self.servers[index], Instant::now());
        let reply = match server.get_checkpoint().await {
            Err(error) => match error.get_refused_reply() {
                Some(reply) if reply.error.code == ErrorCode::NotFound => {
                    self.fetch_server_status(index).await?;
                    return Ok(CheckpointReply {
                        server_index: index,
                        label: reply.label,
                        checkpoint: None,
                    });
                }
                _ => {
                    self.lock_signer_claims().record_failure(index);
                    return Err(error);
                }
            },
            Ok(reply) => reply,
        };
        let checkpoint = reply.body.checkpoint;
        let is_claim = {
            let chain = self.get_verifier().get_chain();
            self.lock_signer_claims().record_reply(
                &chain,
                index,
                checkpoint,
                reply.label.state == ServerState::Current,
            )
        };
        let chain_wait = is_claim.then(|| CHAIN_WAIT_FACTOR * start_time.elapsed());
        self.record_server_certificate(server, &reply.body);
        // All servers of a poll would send the same chain, so one download goes first.
        let download_guard = match chain_wait {
            Some(wait) => {
                let (number, mut lock) =
                    (self.get_configuration_number(), pin!(self.wait_for_download_lock(index)));
                let mut result = timeout(wait / 2, &mut lock).await;
                // Only a download that delivers transitions gets the second half.
                if result.is_err() && self.get_configuration_number() != number {
                    result = timeout(wait / 2, lock).await;
                }
                result.ok().flatten()
            }
            None => None,
        };
        let verify = || self.get_verifier().verify_certificate(&reply.body);
        let result = self.verify_reply(server, verify).await;
        drop(download_guard);
        if let Err(error) = result {
            if matches!(error.get_cause(), Some(ErrorCause::InvalidProof(_))) {
                self.lock_signer_claims().refute_claim(index, checkpoint.committee_digest);
            }
            // The usual cause is a server of another federation, which its status reveals.
            self.fetch_server_status(index).await?;
            return Err(error);
        }
        self.lock_identified_indexes().insert(index);
        self.download_overdue_transition(index, &checkpoint).await;
        server.attribute_error(self.record_checkpoint(&checkpoint))?;
        Ok(CheckpointReply {
            server_index: index,
            label: reply.label,
            checkpoint: Some(checkpoint),
        })
    }
}

pub(crate) fn may_have_missed_resume(label: Label) -> bool {
    matches!(label.state, ServerState::NoQuorum | ServerState::Halted)
}

fn list_indexes(replies: &[CheckpointReply], state: ServerState) -> Vec<usize> {
    replies.iter().filter(|it| it.label.state == state).map(|it| it.server_index).collect()
}
