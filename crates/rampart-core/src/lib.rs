//! The protocol as two pure state machines: [`consensus`] orders batches and certifies
//! checkpoints, and [`ledger`] turns commits into entries, days and a stored log.
//!
//! Messages, time and completions go in; messages, writes and jobs come out. Neither machine has
//! a socket, lock, clock or ambient randomness, so the server and the simulator run the same code.

#![forbid(unsafe_code)]
#![cfg_attr(not(test), deny(clippy::unwrap_used))]

pub mod consensus;
pub mod ledger;
pub mod link;
mod machine;
pub mod protocol;
pub mod resume;
mod share_collector;

pub use machine::*;
pub use share_collector::{
    CheckScope, InvalidSigners, ShareCheck, ShareCheckResult, ShareCollector,
};
