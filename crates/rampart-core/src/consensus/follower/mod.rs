//! Follower mode: a server that is short of CPU time leaves the DAG and only downloads the log (Y1 to Y5).

mod mode;
mod peers;
mod progress_meter;
#[cfg(test)]
mod tests;

pub use mode::FollowerMode;
pub use peers::FollowerPeers;
pub use progress_meter::{Progress, is_acknowledgement_needed};
