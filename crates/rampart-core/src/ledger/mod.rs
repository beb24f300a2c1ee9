//! The ledger state machine: it turns commits into entries, stores certified entries, proves
//! days and catches up from peers.

mod application;
mod chain;
pub mod control;
mod day;
mod effects;
mod epoch_start;
mod evidence;
mod executor;
mod fork_detector;
mod halt;
mod head_survey;
mod history;
mod interface;
mod job;
mod joining;
mod log;
mod machine;
mod membership;
mod object_store;
mod pruned_certificates;
mod replay_keys;
mod replay_set;
pub mod sealing;
mod served_log;
pub mod snapshot;
mod store;
mod sync;

pub use application::*;

pub use chain::remove_transitions;
pub(crate) use chain::{is_voided, read_chain};
pub use epoch_start::EpochStart;
pub(crate) use evidence::is_root_pruned;
pub use evidence::{assess_evidence, follows_empty_commits, read_stored_evidence};
pub use executor::*;
pub use halt::HaltReason;
pub use history::{DiskUsage, RETAINED_SEGMENT_COUNT, SealedStripe, ShardStatus, compute_reserve};
pub use interface::*;
pub use job::*;
pub use joining::JoiningStatus;
pub use machine::Ledger;
pub use membership::{Keyring, KnownAddresses, read_member_context};
pub use object_store::*;
pub(crate) use pruned_certificates::PrunedCertificates;
pub use served_log::ServedLog;
pub use store::*;
pub use sync::answer_mirror;
