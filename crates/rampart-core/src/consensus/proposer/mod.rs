//! Paces this server's vertices and chooses their edges.

mod announcer;
mod edge_selector;
mod fork_exposure;
mod fork_timeout;
mod own_history;
mod pacer;
mod proposal;
mod reputation;

#[cfg(test)]
pub use announcer::Announcer;
#[cfg(test)]
pub use fork_exposure::ForkExposure;
#[cfg(test)]
pub use fork_timeout::compute_fork_timeout;
#[cfg(test)]
pub use own_history::OwnHistory;
pub use pacer::ProposalWait;
pub use proposal::Proposer;
#[cfg(test)]
pub use reputation::Reputation;
