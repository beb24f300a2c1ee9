//! Delivery of commits to the ledger, checkpoint shares, commit certificates and catch-up.

mod catch_up;
mod certifier;
mod delivery;

pub use catch_up::CatchUpController;
pub use certifier::Certifier;
#[cfg(test)]
pub use certifier::select_aggregators;
pub use delivery::{Delivery, MAX_UNEXECUTED_COMMITS};
