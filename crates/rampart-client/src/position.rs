//! The end of the log, found without trusting any one server.

use crate::{ClientError, ErrorCause, FederationClient, RefusedReply};
use futures::{StreamExt, stream::FuturesUnordered};
use rampart_types::Position;
use rampart_types::api::{ErrorCode, ErrorReply, Label, ServerState};
use std::time::Duration;
use tokio::time::{Instant, timeout_at};

/// The time that the preferred server gets after `f + 1` replies of `current` servers.
const PREFERRED_REPLY_TIMEOUT: Duration = Duration::from_secs(1);

/// The highest verified log size among the replies.
struct CertifiedPosition {
    position: Position,
    /// The index and label of a server that replied, and of a `current` one if there is any.
    server_index: usize,
    label: Label,
}

impl FederationClient {
    /// Returns the highest position that the servers prove with a certificate.
    ///
    /// No server can raise it, and `f + 1` replies of `current` servers include a recent one.
    /// With fewer, it waits for every server's reply or timeout. The preferred server is replaced
    /// unless it replies as `current`.
    pub async fn fetch_certified_position(&self) -> Result<Position, ClientError> {
        Ok(self.poll_checkpoints().await?.position)
    }

    /// Returns [`Self::fetch_certified_position`] once a server replies as `current`, or takes part
    /// in the live rounds. On a very slow network that holds although no server is `current`.
    ///
    /// Fails with the code `unavailable` if none does within the attempt timeout.
    pub async fn fetch_current_position(&self) -> Result<Position, ClientError> {
        let deadline = Instant::now() + self.retry_config.attempt_timeout;
        loop {
            let CertifiedPosition { position, server_index, label } =
                self.poll_checkpoints().await?;
            if label.state == ServerState::Current
                || label.state == ServerState::CatchingUp
                    && self.is_in_live_rounds(server_index).await
            {
                return Ok(position);
            }
            if Instant::now() + self.retry_config.retry_delay >= deadline {
                let code = ErrorCode::Unavailable;
                let message = format!("no listed server is current; this one is {}", label.state);
                let (http_status, error) =
                    (code.get_http_status(), ErrorReply { code, message, id: None });
                let reply = RefusedReply { http_status, label, error, retry_after: None };
                return self.servers[server_index]
                    .attribute_error(Err(ErrorCause::Refused(Box::new(reply))));
            }
            tokio::time::sleep(self.retry_config.retry_delay).await;
        }
    }

    async fn is_in_live_rounds(&self, index: usize) -> bool {
        self.servers[index].get_status().await.is_ok_and(|status| {
            status.body.is_accepting_events && status.body.catch_up_target.is_none()
        })
    }

    async fn poll_checkpoints(&self) -> Result<CertifiedPosition, ClientError> {
        let fetch_reply = async |index| (index, self.fetch_checkpoint(index).await);
        let mut replies: FuturesUnordered<_> =
            self.list_server_indexes().map(fetch_reply).collect();
        let preferred_index = self.get_preferred_index();
        let (mut result, mut current_indexes) = (Err(ClientError::NoServers), Vec::new());
        let (mut has_preferred_replied, mut deadline) = (false, None);
        while deadline.is_none() || !has_preferred_replied {
            let reply = match deadline {
                Some(deadline) => timeout_at(deadline, replies.next()).await.unwrap_or(None),
                None => replies.next().await,
            };
            let Some((server_index, reply)) = reply else { break };
            has_preferred_replied |= server_index == preferred_index;
            match reply {
                Ok((position, label)) => {
                    let mut highest =
                        result.unwrap_or(CertifiedPosition { position, server_index, label });
                    highest.position = highest.position.max(position);
                    if label.state == ServerState::Current {
                        (highest.server_index, highest.label) = (server_index, label);
                        current_indexes.push(server_index);
                    }
                    result = Ok(highest);
                }
                Err(error) => result = result.or(Err(error)),
            }
            if current_indexes.len() >= self.get_weak_quorum() {
                deadline.get_or_insert(Instant::now() + PREFERRED_REPLY_TIMEOUT);
            }
        }
        if let Some(index) = self.list_server_indexes().find(|i| current_indexes.contains(i)) {
            self.prefer_server(index);
        }
        result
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
