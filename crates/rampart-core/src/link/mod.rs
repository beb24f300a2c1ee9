//! What both machines know of their links, and how they share them.

mod backoff;
mod broadcast_plan;
mod peer_table;
mod request_tracker;
mod token_bucket;

pub use backoff::*;
pub use broadcast_plan::*;
pub use peer_table::*;
pub use request_tracker::*;
pub use token_bucket::*;
