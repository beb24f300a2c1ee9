//! The protocol as two pure state machines: [`consensus`] orders batches and certifies
//! checkpoints, and [`ledger`] turns commits into entries, days and a stored log.
//!
//! Messages, time and completions go in; messages, writes and jobs come out. Neither machine has
//! a socket, lock, clock or ambient randomness, so the server and the simulator run the same code.

#![forbid(unsafe_code)]
#![cfg_attr(not(test), deny(clippy::unwrap_used))]

mod broadcast_plan;
pub mod consensus;
pub mod ledger;
mod machine;
mod message;
mod share_collector;

pub use broadcast_plan::*;
pub use machine::*;
pub use message::*;
pub use share_collector::ShareCollector;
