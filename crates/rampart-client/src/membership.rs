//! One server's endpoints for configurations, members and proposals.

use crate::transport::MAX_REPLY_BYTES;
use crate::{ClientError, ServerClient};
use rampart_types::ConfigurationNumber;
use rampart_types::api::{ConfigurationsReply, Labelled, MembersReply, ProposalsReply};

impl ServerClient {
    /// Returns unverified transitions to the configurations that follow number `after`.
    pub async fn get_configurations(
        &self,
        after: ConfigurationNumber,
    ) -> Result<Labelled<ConfigurationsReply>, ClientError> {
        self.get_limited_json(&format!("/v1/configurations?after={after}"), MAX_REPLY_BYTES).await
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
