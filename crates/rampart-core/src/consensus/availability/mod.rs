//! Peers' batches: their verification and fetches, and the rate of each author.

mod batch_fetcher;
mod batch_pauses;
mod batch_sources;
mod batch_store;
mod budget;
mod complaints;
mod verification_offload;
mod verification_pool;
mod verification_share;
mod withholding_budget;

pub use batch_fetcher::BatchFetcher;
pub use batch_pauses::BatchPauses;
pub use batch_store::BatchStore;
pub use budget::{compute_allowance, exceeds_budget_repeatedly};
pub use withholding_budget::WithholdingBudget;
