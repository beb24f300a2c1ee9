//! One server's endpoints for configurations, members and proposals.

use crate::transport::{MAX_REPLY_BYTES, parse_json, read_body};
use crate::{ClientError, ServerClient};
use rampart_types::api::{ConfigurationsReply, Labelled, MembersReply, ProposalsReply};
use rampart_types::{ConfigurationNumber, TransitionHeader};
use std::time::Duration;

impl ServerClient {
    /// Returns unverified transitions to the configurations that follow number `after`.
    pub async fn get_configurations(
        &self,
        after: ConfigurationNumber,
    ) -> Result<Labelled<ConfigurationsReply>, ClientError> {
        self.read_configurations(after, |_| ()).await
    }

    /// Like [`Self::get_configurations`]. `handle_prefix` gets the body so far after each chunk.
    pub(crate) async fn read_configurations(
        &self,
        after: ConfigurationNumber,
        mut handle_prefix: impl FnMut(&[u8]),
    ) -> Result<Labelled<ConfigurationsReply>, ClientError> {
        let request = self.build_get(&format!("/v1/configurations?after={after}"));
        let (label, response) = self.send_request(request, Duration::ZERO).await?;
        let handle_chunk = |body: &[u8], _| handle_prefix(body);
        let body = read_body(response, MAX_REPLY_BYTES, self.reply_timeout, handle_chunk).await;
        Ok(Labelled { label, body: self.attribute_error(body.and_then(|it| parse_json(&it)))? })
    }

    /// Returns the unverified header of the first change of members or keys after number `after`.
    pub async fn get_handover_proof(
        &self,
        after: ConfigurationNumber,
    ) -> Result<Labelled<TransitionHeader>, ClientError> {
        self.get_json(&format!("/v1/proofs/handover?after={after}")).await
    }

    /// Returns the members and parameters of the server's active configuration.
    pub async fn get_members(&self) -> Result<Labelled<MembersReply>, ClientError> {
        self.get_limited_json("/v1/members", MAX_REPLY_BYTES).await
    }

    /// Returns the proposals, the requests and the pending change.
    pub async fn get_proposals(&self) -> Result<Labelled<ProposalsReply>, ClientError> {
        self.get_limited_json("/v1/proposals", MAX_REPLY_BYTES).await
    }
}
