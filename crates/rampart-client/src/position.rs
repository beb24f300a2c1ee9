//! The end of the log, found without trusting any one server.

use crate::{ClientError, ErrorCause, FederationClient, RefusedReply};
use futures::{StreamExt, stream::FuturesUnordered};
use rampart_types::Position;
use rampart_types::api::{ErrorCode, ErrorReply, Label, ServerState};
use std::{collections::BTreeSet, sync::MutexGuard, time::Duration};
use tokio::time::{Instant, timeout_at};

/// The time that the preferred server gets after `f + 1` replies of `current` servers.
const PREFERRED_REPLY_TIMEOUT: Duration = Duration::from_secs(1);
/// The time that the other servers get after the first reply of a `current` server.
const OTHER_REPLY_TIMEOUT: Duration = Duration::from_secs(3);
/// The time for which a server that has missed that timeout is asked, but not waited for.
const SILENCE_MEMORY: Duration = Duration::from_secs(30);

/// The highest verified log size among the replies.
struct CertifiedPosition {
    position: Position,
    /// The index and label of a server that replied, and of a `current` one if there is any.
    server_index: usize,
    label: Label,
    catching_up_indexes: Vec<usize>,
}

impl FederationClient {
    /// Returns the highest position that the servers prove with a certificate.
    ///
    /// No server can raise it, and `f + 1` replies of `current` servers include a recent one.
    /// With fewer, the other servers get 3 s after the first, or a third of the submit timeout if
    /// that is less. The preferred server is replaced unless it replies as `current`.
    pub async fn fetch_certified_position(&self) -> Result<Position, ClientError> {
        Ok(self.poll_checkpoints().await?.position)
    }

    /// Returns [`Self::fetch_certified_position`] once a server replies as `current`.
    ///
    /// If none does within the attempt timeout after the first replies, a server that takes part in
    /// the live rounds suffices, as on a very slow network. Otherwise the code is `unavailable`.
    pub async fn fetch_current_position(&self) -> Result<Position, ClientError> {
        let mut result = self.poll_checkpoints().await?;
        let deadline = Instant::now() + self.retry_config.attempt_timeout;
        while result.label.state != ServerState::Current {
            if Instant::now() + self.retry_config.retry_delay >= deadline {
                // A server that was paused has learned by now that it is behind.
                return self.fetch_live_position(result).await;
            }
            tokio::time::sleep(self.retry_config.retry_delay).await;
            result = self.poll_checkpoints().await.unwrap_or(result);
        }
        Ok(result.position)
    }

    /// Returns the position once one of the servers that are catching up is in the live rounds.
    async fn fetch_live_position(
        &self,
        result: CertifiedPosition,
    ) -> Result<Position, ClientError> {
        let CertifiedPosition { position, server_index, label, catching_up_indexes } = result;
        let fetch_if_live = async |index: usize| {
            let status = self.servers[index].get_status().await.ok()?.body;
            (status.is_accepting_events && status.catch_up_target.is_none()).then_some(())?;
            // The polled checkpoint can be from a download that has ended since.
            self.fetch_checkpoint(index).await.ok()
        };
        let mut replies: FuturesUnordered<_> =
            catching_up_indexes.into_iter().map(fetch_if_live).collect();
        while let Some(reply) = replies.next().await {
            if let Some((live_position, _)) = reply {
                return Ok(position.max(live_position));
            }
        }
        let code = ErrorCode::Unavailable;
        let message = format!("no listed server is current; this one is {}", label.state);
        let (http_status, error) = (code.get_http_status(), ErrorReply { code, message, id: None });
        let reply = RefusedReply { http_status, label, error, retry_after: None };
        self.servers[server_index].attribute_error(Err(ErrorCause::Refused(Box::new(reply))))
    }

    async fn poll_checkpoints(&self) -> Result<CertifiedPosition, ClientError> {
        let fetch_reply = async |index| (index, self.fetch_checkpoint(index).await);
        let mut replies: FuturesUnordered<_> =
            self.list_server_indexes().map(fetch_reply).collect();
        let preferred_index = self.get_preferred_index();
        let (mut result, mut current_indexes) = (Err(ClientError::NoServers), Vec::new());
        let mut awaited_indexes = self.list_responsive_indexes();
        let reply_timeout = OTHER_REPLY_TIMEOUT.min(self.retry_config.submit_timeout / 3);
        let mut deadline: Option<Instant> = None;
        while deadline.is_none() || !awaited_indexes.is_empty() {
            let reply = match deadline {
                Some(deadline) => timeout_at(deadline, replies.next()).await.unwrap_or(None),
                None => replies.next().await,
            };
            let Some((server_index, reply)) = reply else { break };
            awaited_indexes.remove(&server_index);
            match reply {
                Ok((position, label)) => {
                    let mut highest = result.unwrap_or(CertifiedPosition {
                        position,
                        server_index,
                        label,
                        catching_up_indexes: Vec::new(),
                    });
                    highest.position = highest.position.max(position);
                    if label.state == ServerState::Current {
                        (highest.server_index, highest.label) = (server_index, label);
                        current_indexes.push(server_index);
                    } else if label.state == ServerState::CatchingUp {
                        highest.catching_up_indexes.push(server_index);
                    }
                    result = Ok(highest);
                    self.lock_silence_times()[server_index] = None;
                }
                Err(error) => result = result.or(Err(error)),
            }
            if !current_indexes.is_empty() {
                deadline.get_or_insert(Instant::now() + reply_timeout);
            }
            if current_indexes.len() >= self.get_weak_quorum() {
                awaited_indexes.retain(|index| *index == preferred_index);
                deadline = deadline.min(Some(Instant::now() + PREFERRED_REPLY_TIMEOUT));
            }
        }
        if current_indexes.len() < self.get_weak_quorum() {
            for index in awaited_indexes {
                self.lock_silence_times()[index] = Some(Instant::now());
            }
        }
        if let Some(index) = self.list_server_indexes().find(|i| current_indexes.contains(i)) {
            self.prefer_server(index);
        }
        result
    }

    fn list_responsive_indexes(&self) -> BTreeSet<usize> {
        let times = self.lock_silence_times();
        let is_responsive =
            |index: &usize| times[*index].is_none_or(|it| it.elapsed() > SILENCE_MEMORY);
        (0..times.len()).filter(is_responsive).collect()
    }

    fn lock_silence_times(&self) -> MutexGuard<'_, Vec<Option<Instant>>> {
        self.silence_times.lock().expect("no holder of the lock panics")
    }

    /// Returns a server's verified log size, and its label.
    pub(crate) async fn fetch_checkpoint(
        &self,
        index: usize,
    ) -> Result<(Position, Label), ClientError> {
        let server = &self.servers[index];
        let reply = match server.get_checkpoint().await {
            Err(error) => match error.get_refused_reply() {
                Some(reply) if reply.error.code == ErrorCode::NotFound => {
                    return self.fetch_status(index).await.map(|_| (Position(0), reply.label));
                }
                _ => return Err(error),
            },
            Ok(reply) => reply,
        };
        if let Err(error) = self.get_verifier().verify_certificate(&reply.body) {
            // The usual cause is a server of another federation, which its status reveals.
            self.fetch_status(index).await?;
            return server.attribute_error(Err(error));
        }
        Ok((reply.body.checkpoint.log_size, reply.label))
    }
}
