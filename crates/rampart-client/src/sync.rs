//! One server's endpoint for mirrors.

use crate::{ClientError, ServerClient, transport::MAX_PAGE_BYTES};
use bytes::Bytes;
use rampart_types::{Position, api::Labelled};
use std::time::Duration;

impl ServerClient {
    /// Sends the encoded message `body` to `POST /v1/sync`, and returns the encoded reply. With an
    /// empty `body`, the server waits up to `wait` for its log to reach `from`.
    pub async fn exchange_sync_message(
        &self,
        from: Position,
        wait: Duration,
        body: Vec<u8>,
    ) -> Result<Labelled<Bytes>, ClientError> {
        let path = format!("/v1/sync?from={from}&wait_ms={}", wait.as_millis());
        let (label, response) = self.send_request(self.build_post(&path).body(body), wait).await?;
        Ok(Labelled { label, body: self.read_body(response, MAX_PAGE_BYTES).await? })
    }
}
