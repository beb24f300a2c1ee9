//! The runtime of one server: its home directory, peer links, threads, metrics and HTTP API.
//!
//! [`run_server`] is the entry point. It drives the two state machines of `rampart-core`, each on
//! its own thread, and gives the API a [`ServerHandle`].

pub mod api;
mod ban_delay;
mod clock;
mod config;
mod data_owner;
mod drivers;
mod encoding_scheduler;
mod epoch_state;
mod extensions;
pub mod files;
mod handle;
mod health;
mod home;
mod idle_thread;
mod logging;
mod mailbox;
mod metrics;
mod network;
mod old_stripes;
mod pool;
mod prover;
mod rollback_detector;
mod server;
pub mod stores;
mod supervision;
mod upstream;
mod version;

pub use clock::read_clock;
pub use config::*;
pub use extensions::*;
pub use handle::{ServedHead, ServerHandle, ServerView};
pub use home::{Home, HomeKeyring, MemberKeys, PlanCleaner};
pub use network::{PeerMismatch, PeerStatus};
pub use prover::measure_chain_speed;
pub use rampart_core::resume::{EpochState, PlanSummary};
pub use rollback_detector::{Doubt, RollbackDetector, STAMP_FILE_NAME, Stamp};
pub use server::run_server;
pub use version::{BuildId, PEER_PROTOCOL_VERSION, get_version};

/// Returns a secret seed from the operating system.
pub fn generate_seed() -> anyhow::Result<[u8; 32]> {
    let mut seed = [0; 32];
    getrandom::fill(&mut seed)?;
    Ok(seed)
}
