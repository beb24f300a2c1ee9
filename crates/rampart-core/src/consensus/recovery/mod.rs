//! Decides after a start whether this server may sign.

mod signing_guard;

pub use signing_guard::Recovery;
