//! The formats of the HTTP API, and the offline verification of receipts.
//!
//! `docs/api.md` specifies every format in this module.

mod bulk;
mod cause;
mod cursor;
mod entry;
mod error;
mod evidence;
mod filter;
mod label;
mod membership;
mod multiproof;
mod orders;
mod page;
mod page_tree;
mod receipt;
mod reply;
mod status;
mod storage;

pub use bulk::*;
pub use cause::*;
pub use cursor::*;
pub use entry::*;
pub use error::*;
pub use evidence::*;
pub use filter::*;
pub use label::*;
pub use membership::*;
pub use multiproof::list_multiproof_ranges;
pub use orders::*;
pub use page::*;
pub use page_tree::*;
pub use receipt::*;
pub use reply::*;
pub use status::*;
pub use storage::*;

/// The media type of concatenated binary events, which selects the bulk form of a submission.
pub const BULK_EVENTS_MEDIA_TYPE: &str = "application/vnd.rampart.events.v1";
/// The media type of the reply to a bulk submission: a sequence of [`BulkFrame`]s.
pub const BULK_OUTCOMES_MEDIA_TYPE: &str = "application/vnd.rampart.outcomes.v1";
/// The media type of an [`EntryPage`].
pub const BINARY_ENTRIES_MEDIA_TYPE: &str = "application/vnd.rampart.entries.v1";

/// The limit on the number of events in a bulk submission.
pub const MAX_BULK_EVENT_COUNT: usize = 4096;
/// The size limit of a bulk submission.
pub const MAX_BULK_REQUEST_BYTES: usize = 1 << 20;
/// The size limit of a JSON submission. It admits the largest body in hex.
pub const MAX_JSON_REQUEST_BYTES: usize = 40 << 10;
/// The limit on the number of entries in a page. A larger `limit` is reduced to it.
pub const MAX_PAGE_ENTRY_COUNT: u64 = 10_000;
/// A page of a stripe ends with the entry that reaches this size.
pub const MAX_STRIPE_PAGE_BYTES: usize = 4 << 20;
/// The limit on `wait_ms`.
pub const MAX_WAIT_MS: u64 = 60_000;
/// The default of `wait_ms` for a submission.
pub const DEFAULT_SUBMIT_WAIT_MS: u64 = 10_000;
/// The time between two heartbeats of a stream.
pub const HEARTBEAT_INTERVAL_MS: u64 = 1_000;
/// The name of the server-sent event that carries a [`Label`].
pub const HEARTBEAT_EVENT_NAME: &str = "heartbeat";
/// The name of the server-sent event that carries an [`ErrorReply`] and ends a stream.
pub const FAILURE_EVENT_NAME: &str = "failure";
