//! Paces this server's vertices and chooses their edges.

mod announcements;
mod edge_selector;
mod pacer;
mod proposal;
mod quorum_wait;
mod suspicion;

pub use proposal::{ProposalWait, Proposer};
pub use suspicion::find_excluded_parents;
