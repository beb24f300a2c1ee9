//! Identifiers, committee arithmetic, encodings and cryptography wrappers.
//!
//! Binary encodings are [Borsh](https://borsh.io) unless a type documents its own. JSON
//! encodings write keys, hashes and signatures as hex.

pub mod api;
mod author_rate;
mod batch;
mod body_policy;
mod certificate;
mod committee;
mod configuration;
mod control_summary;
pub mod crypto;
pub mod day_proof;
mod entry;
mod epoch;
mod erasure;
mod event;
mod federation;
pub mod fragments;
mod genesis;
mod identifiers;
pub mod memoization;
pub mod merkle;
mod parameter_hazards;
mod parameters;
mod record;
mod registration_work;
mod resume_state;
mod seal;
mod server_set;
mod vertex;

pub use author_rate::{AuthorRate, MIN_LINK_BYTES_PER_SECOND};
pub use batch::*;
pub use body_policy::*;
pub use certificate::*;
pub use committee::*;
pub use configuration::*;
pub use control_summary::*;
pub use entry::*;
pub use erasure::*;
pub use event::*;
pub use federation::*;
pub use genesis::*;
pub use identifiers::*;
pub use parameter_hazards::ParameterHazard;
pub use parameters::*;
pub use record::*;
pub use registration_work::*;
pub use resume_state::*;
pub use seal::*;
pub use server_set::*;
pub use vertex::*;

/// Returns the Borsh encoding of `value`.
pub fn encode(value: &impl borsh::BorshSerialize) -> Vec<u8> {
    borsh::to_vec(value).expect("encoding into memory cannot fail")
}
