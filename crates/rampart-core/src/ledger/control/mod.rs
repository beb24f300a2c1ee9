//! The control state: the result of the log's control records (M2 to M4). See `docs/membership.md`.

mod change;
mod dealings;
mod handover;
mod members;
mod observer;
mod orders;
mod policy;
mod proposal;
mod queue;
mod seals;
mod state;
mod submitter;
mod suspension;
#[cfg(test)]
mod tests;
mod tracker;
mod transition;

pub use change::{
    ChangeError, check_hazards, check_vote_hazards, plan_proposal, verify_descriptors,
};
pub use dealings::{KeyGeneration, OrderedDealing, SelectedDealings};
pub use handover::FormerMember;
pub use observer::{DagSample, MemberObserver, Observations};
pub use orders::{ApprovedOrder, OrderState};
pub use policy::VotePolicy;
pub use proposal::*;
pub use seals::SealState;
pub use state::ControlState;
pub use submitter::RecordSubmitter;
pub(super) use tracker::ControlTracker;
pub use tracker::read_control_state;
pub use transition::{ActivatedChange, DayParameters};
