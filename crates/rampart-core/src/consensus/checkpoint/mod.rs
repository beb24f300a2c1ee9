//! Delivery of commits to the ledger, checkpoint shares and commit certificates.

mod certifier;
mod delivery;

pub use certifier::Certifier;
pub use delivery::{Delivery, MAX_UNEXECUTED_COMMITS};
