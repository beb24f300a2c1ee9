//! The client of a Rampart federation.
//!
//! [`FederationClient`] trusts no server: it submits with failover and safe retries, follows the
//! feed without gaps, and verifies every answer against the genesis. [`ServerClient`] is the typed
//! HTTP API of one server, and verifies nothing. Both need a Tokio runtime.
//!
//! ```no_run
#![doc = include_str!("../examples/submit_and_follow.rs")]
//! ```

mod attempt;
mod chain;
mod claims;
mod continuity;
mod credentials;
mod error;
mod federation;
mod feed;
mod genesis;
mod link_meter;
mod lookup;
mod membership;
mod policy;
mod position;
mod registration;
mod request_size;
mod search;
mod server;
mod stream;
mod submission;
mod sync;
mod transport;
mod withheld;

pub use continuity::Rollback;
pub use credentials::redact_credentials;
pub use error::{ClientError, ErrorCause, RefusedReply, escape_text};
pub use federation::{FederationClient, RetryConfig};
pub use feed::Feed;
#[doc(hidden)]
pub use genesis::fetch_federation;
pub use policy::{HEDGE_STEP_COUNT, race_requests};
pub use rampart_types::api::FeedCursor;
#[doc(hidden)]
pub use request_size::RequestSize;
pub use search::{EntryQuery, MatchReader, Matches};
pub use server::{EventStatus, ServerClient};
pub use stream::{BulkReply, MessageStream, StreamMessage};
pub use submission::{Refusal, SavedEvent, SubmitOutcome};
pub use transport::{HttpVersion, TransportConfig};
#[doc(hidden)]
pub use transport::{build_tls_config, is_loopback};
