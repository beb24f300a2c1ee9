//! The founding ceremony: Joint-Feldman key generation for the coin, over public messages.
//!
//! 1. Each participant of a [`Plan`] publishes a [`Dealing`]: the commitment to a random
//!    polynomial of degree `f`, and its value for each participant, encrypted.
//! 2. Each participant publishes a [`Review`] of all dealings.
//! 3. If all reviews approve the same dealings, the coin polynomial is their sum.
//!
//! Anyone can attribute each failure to a participant. A ceremony with any [`Fault`] yields no
//! keys, and the others start again with new polynomials. So whatever a complaint discloses is
//! part of no coin share.

mod dealing;
mod descriptor;
mod encryption;
mod plan;
mod renewal;
mod review;
mod signed;
#[cfg(test)]
mod tests;

pub use dealing::{Dealing, Dealings};
pub use descriptor::{Descriptor, DescriptorError, MAX_NAME_LENGTH, validate_name};
pub use plan::{Ceremony, Plan, PlanError};
pub use renewal::{CoinRenewal, CoinShare};
pub use review::{Complaint, Outcome, Review};
pub use signed::{Message, Signed};

use crate::{GenesisError, IdentityKey, ServerIndex};
use serde::Serialize;
use std::collections::BTreeMap;

/// The format version of descriptors, dealings and reviews.
pub const CEREMONY_VERSION: u32 = 1;

/// The reason that a participant keeps a ceremony from completing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum Fault {
    #[error("absent: no dealing signed for this plan")]
    MissingDealing,
    #[error("absent: no review signed for this plan")]
    MissingReview,
    #[error("cheated: signed a malformed dealing")]
    MalformedDealing,
    #[error("cheated: signed two different dealings")]
    ConflictingDealings,
    #[error("cheated: dealt a share that does not match the commitment")]
    InvalidShare,
    #[error("cheated: signed a malformed review")]
    MalformedReview,
    #[error("cheated: complained about a valid share")]
    FalseComplaint,
    #[error("cheated: approved a coin share of zero")]
    ZeroShare,
}

impl Fault {
    /// Returns whether publishing a message can still remove the fault.
    pub fn is_absence(self) -> bool {
        matches!(self, Self::MissingDealing | Self::MissingReview)
    }
}

/// One fault for each faulty participant.
pub type Faults = BTreeMap<ServerIndex, Fault>;

/// The reason that a step of the ceremony failed.
#[derive(Debug, thiserror::Error)]
pub enum CeremonyError {
    #[error("the plan lists no participant with the keys of identity {0}")]
    NotParticipant(IdentityKey),
    #[error("{} participants are absent or have cheated", .0.len())]
    Faults(Faults),
    #[error("the dealings do not give this participant a valid coin share")]
    InvalidCoinShare,
    #[error(transparent)]
    Plan(#[from] PlanError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    GenesisKeys(#[from] super::GenesisKeyError),
}

fn ensure_no_faults(faults: Faults) -> Result<(), CeremonyError> {
    if faults.is_empty() { Ok(()) } else { Err(CeremonyError::Faults(faults)) }
}
