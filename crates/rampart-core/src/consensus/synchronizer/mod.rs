//! Pending vertices, the requests for their parents, twins and proofs of equivocation.

mod intake;
mod pending;
mod proof_exchange;
mod repair;
mod slot_fetcher;
mod twin_ancestry;
mod twin_budget;
mod twin_fetcher;
mod twin_guesses;
mod twin_hints;

pub use intake::{Intake, PENDING_WINDOW_ROUNDS, compute_window_end};
#[cfg(test)]
pub use pending::{Blocker, PendingSet};
pub use proof_exchange::list_proofs;
pub use repair::Repair;
#[cfg(test)]
pub use twin_budget::TwinBudget;
#[cfg(test)]
pub use twin_hints::TwinHints;
