//! Turns received vertices into vertices whose parents are accepted, and fetches what they lack.

mod allowance;
mod chains;
mod fetcher;
mod intake;
mod parents;
mod pending;
mod proofs;
mod replies;
mod slices;
mod version_check;

pub use fetcher::ROUND_FETCH_LAG;
pub use intake::{PENDING_WINDOW_ROUNDS, Synchronizer, compute_window};
pub use proofs::{gossip_proof, resend_proofs, supply_proof, verify_proof};
pub use replies::answer_vertex_request;
pub use slices::count_slices;
