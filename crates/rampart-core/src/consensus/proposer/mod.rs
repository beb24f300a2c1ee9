//! Paces this server's vertices and chooses their edges.

mod announcements;
mod edge_selector;
mod pacer;
mod proposal;
mod quorum_wait;
mod slow_disks;
mod suspicion;

pub use proposal::{ProposalWait, Proposer};
pub use slow_disks::SlowDisks;
pub use suspicion::find_excluded_parents;
