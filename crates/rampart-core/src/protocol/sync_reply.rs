//! The reply of `POST /v1/sync`, whose request is empty or one [`LedgerMessage`] (M11).

use super::LedgerMessage;
use borsh::{BorshDeserialize, BorshSerialize};
use rampart_types::CommitCertificate;

/// What an upstream server sends to a mirror, beside the label in the headers.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum SyncReply {
    /// Answers an empty request with the log of the label.
    Head {
        /// `None` before the first commit.
        certificate: Option<Box<CommitCertificate>>,
        /// The log holds everything that was saved this long before the reply. Unless the label is
        /// `current`, that rests on fewer servers, and only decides whether bodies are served (E4).
        staleness_ms: Option<u64>,
        /// The time for which the server has held the request.
        wait_ms: u64,
    },
    /// Answers a message. `None` if the message needs no reply.
    Message(Option<LedgerMessage>),
}

impl SyncReply {
    /// The `staleness_ms` of a server that refuses reads until it has downloaded the erasure orders.
    pub const DOWNLOADING_STALENESS_MS: u64 = u64::MAX;
}
