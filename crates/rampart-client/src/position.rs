//! The end of the log, found without trusting any one server.

use crate::continuity::check_epoch;
use crate::policy::{HEDGE_DELAY, INACTIVITY_TIMEOUT, MIN_RETRY_DELAY, POLL_TIMEOUT};
use crate::{ClientError, ErrorCause, FederationClient};
use futures::{StreamExt, stream::FuturesUnordered};
use rampart_types::api::{ErrorCode, FeedCursor, Label, ServerState};
use rampart_types::{Checkpoint, Epoch, Position, merkle::MerkleFrontier};
use std::sync::{MutexGuard, atomic::Ordering};
use std::{collections::BTreeSet, time::Duration};
use tokio::time::{Instant, sleep, timeout, timeout_at};

/// The states of the servers that have sent a valid checkpoint.
struct CheckpointPoll {
    /// The index and label of a server that replied, and of a `current` one if there is any.
    server_index: usize,
    label: Label,
    catching_up_indexes: Vec<usize>,
}

impl FederationClient {
    /// Returns the log size of the newest certificate that the servers have sent to this client.
    /// It falls only if the log is rolled back.
    ///
    /// No server can raise it, and `f + 1` replies of `current` servers include a recent one.
    /// With fewer, the other servers get 3 s after the first, or a third of the submit timeout if
    /// that is less. The preferred server is replaced unless it replies as `current`.
    pub async fn fetch_certified_position(&self) -> Result<Position, ClientError> {
        self.poll_despite_overload().await?;
        Ok(self.get_known_position())
    }

    /// Returns [`Self::fetch_certified_position`] once a server replies as `current`.
    ///
    /// If none does within the attempt timeout after the first replies, a server that takes part in
    /// the live rounds suffices, as on a very slow network. Otherwise the code is `unavailable`.
    pub async fn fetch_current_position(&self) -> Result<Position, ClientError> {
        let mut result = self.poll_despite_overload().await?;
        let deadline = Instant::now() + self.retry_config.attempt_timeout;
        while result.label.state != ServerState::Current {
            if Instant::now() + self.retry_config.retry_delay >= deadline {
                // A server that was paused has learned by now that it is behind.
                return self.fetch_live_position(result).await;
            }
            sleep(self.retry_config.retry_delay).await;
            result = self.poll_checkpoints().await.unwrap_or(result);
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
    async fn poll_despite_overload(&self) -> Result<CheckpointPoll, ClientError> {
        let config = self.retry_config;
        let deadline = Instant::now() + config.attempt_timeout.min(config.submit_timeout);
        loop {
            let result = self.poll_checkpoints().await;
            match result.as_ref().err().and_then(ClientError::get_overload_delay) {
                Some(delay) if Instant::now() + delay < deadline => sleep(delay).await,
                _ => return result,
            }
        }
    }

    async fn poll_checkpoints(&self) -> Result<CheckpointPoll, ClientError> {
        let silent_indexes = self.lock_silent_indexes().clone();
        let fetch_reply = async |index| {
            let mut reply = self.fetch_checkpoint(index).await;
            // One transient error of an honest server would leave only a liar's old certificate.
            let is_timeout =
                |error: &ClientError| matches!(error.get_cause(), Some(ErrorCause::Timeout));
            if self.servers.len() > 1 && reply.as_ref().is_err_and(|error| !is_timeout(error)) {
                sleep(self.retry_config.retry_delay).await;
                reply = self.fetch_checkpoint(index).await;
            }
            (index, reply)
        };
        let mut replies: FuturesUnordered<_> =
            self.list_server_indexes().map(fetch_reply).collect();
        let preferred_index = self.get_preferred_index();
        let (mut result, mut current_indexes) = (Err(ClientError::NoServers), Vec::new());
        let mut awaited_indexes: BTreeSet<_> =
            self.list_server_indexes().filter(|index| !silent_indexes.contains(index)).collect();
        let mut failed_indexes = BTreeSet::new();
        let reply_timeout = self.get_poll_timeout();
        let mut deadline: Option<Instant> = None;
        while deadline.is_none() || !awaited_indexes.is_empty() {
            let reply = match deadline {
                Some(deadline) => timeout_at(deadline, replies.next()).await.unwrap_or(None),
                None => replies.next().await,
            };
            let Some((server_index, reply)) = reply else { break };
            awaited_indexes.remove(&server_index);
            match reply {
                Ok(label) => {
                    let mut poll = result.unwrap_or(CheckpointPoll {
                        server_index,
                        label,
                        catching_up_indexes: Vec::new(),
                    });
                    if label.state == ServerState::Current {
                        (poll.server_index, poll.label) = (server_index, label);
                        current_indexes.push(server_index);
                    } else if label.state == ServerState::CatchingUp {
                        poll.catching_up_indexes.push(server_index);
                    }
                    result = Ok(poll);
                }
                Err(error) => {
                    failed_indexes.insert(server_index);
                    result = result.or(Err(error));
                }
            }
            if !current_indexes.is_empty() {
                deadline.get_or_insert(Instant::now() + reply_timeout);
            }
            if current_indexes.len() >= self.get_weak_quorum() {
                awaited_indexes.retain(|index| *index == preferred_index);
                deadline = deadline.min(Some(Instant::now() + HEDGE_DELAY));
            }
        }
        if (1..self.get_weak_quorum()).contains(&current_indexes.len()) {
            awaited_indexes.union(&failed_indexes).for_each(|index| self.mark_silent(*index));
        }
        if let Some(index) = self.list_server_indexes().find(|i| current_indexes.contains(i)) {
            self.prefer_server(index);
            self.has_polled.store(true, Ordering::Relaxed);
        }
        self.check_chain().and(result)
    }

    fn get_poll_timeout(&self) -> Duration {
        POLL_TIMEOUT.min(self.retry_config.submit_timeout / 3)
    }

    /// Precedes the use of a receipt or statement whose reply has `label`. It polls all servers if
    /// this client never has, or if that server may have missed a resume.
    pub(crate) async fn confirm_epoch(&self, label: Label) {
        let may_be_outdated = matches!(label.state, ServerState::NoQuorum | ServerState::Halted);
        if may_be_outdated || !self.has_polled.load(Ordering::Relaxed) {
            self.refresh_known_epoch().await;
        }
    }

    /// Asks all servers for their checkpoints, so that no single one can conceal a later epoch.
    pub(crate) async fn refresh_known_epoch(&self) {
        if self.servers.len() > 1 {
            // The caller's own requests report the servers' failures.
            let _ = timeout(2 * self.get_poll_timeout(), self.poll_checkpoints()).await;
        }
    }

    /// Records a verified checkpoint. Fails if a later epoch is known, which may have voided it.
    pub(crate) fn record_checkpoint(&self, checkpoint: &Checkpoint) -> Result<(), ErrorCause> {
        let (chain, mut known) = (self.get_verifier().get_chain(), self.lock_known_checkpoint());
        // A transition that has arrived since can show that retired keys have signed it.
        known.take_if(|it| chain.check_committee(it).is_err());
        let known = known.get_or_insert(*checkpoint);
        *known = std::cmp::max_by_key(*checkpoint, *known, |it| (it.commit_index, it.log_size));
        check_epoch(checkpoint, known.commit_index.get_epoch())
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

    fn lock_silent_indexes(&self) -> MutexGuard<'_, BTreeSet<usize>> {
        self.silent_indexes.lock().expect("no holder of the lock panics")
    }

    /// Verifies and records a server's checkpoint, and returns its label.
    async fn fetch_checkpoint(&self, index: usize) -> Result<Label, ClientError> {
        let server = &self.servers[index];
        let reply = match server.get_checkpoint().await {
            Err(error) => match error.get_refused_reply() {
                Some(reply) if reply.error.code == ErrorCode::NotFound => {
                    return self.fetch_server_status(index).await.map(|_| reply.label);
                }
                _ => return Err(error),
            },
            Ok(reply) => reply,
        };
        let verify = || self.get_verifier().verify_certificate(&reply.body);
        if let Err(error) = self.verify_reply(server, verify).await {
            // The usual cause is a server of another federation, which its status reveals.
            self.fetch_server_status(index).await?;
            return Err(error);
        }
        server.attribute_error(self.record_checkpoint(&reply.body.checkpoint))?;
        Ok(reply.label)
    }
}
