//! Paces this server's vertices and chooses their edges.

mod announcements;
mod edge_selector;
mod load_meter;
mod pacer;
mod proposal;
mod quorum_wait;
mod slow_disks;
mod suspicion;

pub use load_meter::LoadMeter;
pub use proposal::{ProposalWait, Proposer};
pub use slow_disks::SlowDisks;
pub use suspicion::find_excluded_parents;
