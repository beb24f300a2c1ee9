//! The replies that describe configurations, members and proposals.

use crate::{ConfigurationNumber, Transition};
use serde::{Deserialize, Serialize};

/// The reply of `GET /v1/configurations`, and the file of `rampart verify --configurations`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ConfigurationsReply {
    /// The number of the server's newest configuration.
    pub configuration_number: ConfigurationNumber,
    /// Consecutive elements of the chain, which the receiver must verify.
    pub configurations: Vec<Transition>,
}
