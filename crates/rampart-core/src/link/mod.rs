//! What both machines know of their links, and how they share them.

mod broadcast_plan;
mod peer_table;
mod token_bucket;

pub use broadcast_plan::*;
pub use peer_table::*;
pub use token_bucket::*;
