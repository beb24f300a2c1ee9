//! The genesis that servers claim.

use crate::policy::race_requests;
use crate::transport::{MAX_REPLY_BYTES, read_body};
use crate::{ClientError, ErrorCause, ServerClient};
use futures::future::{Either, select};
use rampart_types::{Federation, api::Labelled};
use reqwest::Response;
use std::{pin::pin, time::Duration};

/// Returns the federation that the first responsive one of `servers` claims. Its reply gets a slow
/// link to itself for a third of `timeout`, and need not keep the minimum rate within `timeout`.
pub async fn fetch_federation(
    servers: &[ServerClient],
    timeout: Duration,
) -> Result<Federation, ClientError> {
    let requests = servers.iter().map(|server| async move {
        let request = server.send_request(server.build_get("/v1/genesis"), Duration::ZERO);
        Ok((server, request.await?.1))
    });
    let (server, response) = race_requests(requests, servers.len()).await?;
    let mut first_reply = pin!(server.read_federation(response, timeout.max(server.reply_timeout)));
    let all_replies = async {
        let requests = servers.iter().map(ServerClient::get_federation);
        Ok(race_requests(requests, servers.len()).await?.body)
    };
    if servers.len() == 1 {
        return first_reply.await;
    }
    match tokio::time::timeout(timeout / 3, &mut first_reply).await {
        Ok(Ok(federation)) => Ok(federation),
        Ok(Err(_)) => all_replies.await,
        Err(_) => match select(first_reply, pin!(all_replies)).await {
            Either::Left((Ok(federation), _)) | Either::Right((Ok(federation), _)) => {
                Ok(federation)
            }
            Either::Left((Err(_), other_reply)) => other_reply.await,
            Either::Right((Err(_), other_reply)) => other_reply.await,
        },
    }
}

impl ServerClient {
    /// Returns the federation that the server claims. Only a genesis from a trusted source makes
    /// receipts trustworthy.
    pub async fn get_federation(&self) -> Result<Labelled<Federation>, ClientError> {
        let (label, response) =
            self.send_request(self.build_get("/v1/genesis"), Duration::ZERO).await?;
        Ok(Labelled { label, body: self.read_federation(response, self.reply_timeout).await? })
    }

    async fn read_federation(
        &self,
        response: Response,
        reply_timeout: Duration,
    ) -> Result<Federation, ClientError> {
        let body = read_body(response, MAX_REPLY_BYTES, reply_timeout, |_, _| ()).await;
        self.attribute_error(body.and_then(|body| {
            let text = str::from_utf8(&body).map_err(ErrorCause::from_invalid_reply)?;
            Federation::from_json(text).map_err(ErrorCause::from_invalid_reply)
        }))
    }
}
