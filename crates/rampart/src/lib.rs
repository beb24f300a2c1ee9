//! The Rampart command line, and the development clusters that it manages.

mod ceremony;
pub mod cli;
pub mod cluster;
mod commands;
pub mod output;
pub mod resume;
mod saved_output;
pub mod signal;

pub use ceremony::read_accounts;
pub use commands::proposal;
pub use rampart_server::files;
