//! What both machines know of their links, and how they share them.

mod backoff;
mod downlink_meter;
mod peer_directory;
mod peer_table;
mod read_limiter;
mod request_tracker;
mod token_bucket;
mod uplink;

pub use backoff::*;
pub use downlink_meter::*;
pub use peer_directory::{PeerDirectory, PeerEntry, PeerMap};
pub use peer_table::*;
pub use read_limiter::*;
pub use request_tracker::*;
pub use token_bucket::*;
pub use uplink::*;

/// How short of CPU time a server is. It lowers what peers can make that server read and send (U6).
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum CpuState {
    #[default]
    Sufficient,
    /// It has lately been busy and behind a quorum, so other servers are better sources.
    Lagging,
    /// It needs no vertices, batches or forwards either (Y2).
    Follower,
}
