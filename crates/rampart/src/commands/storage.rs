//! `rampart storage`: a server's disk and shards, and exports.

mod import;
mod status;
mod verify;

use crate::output::Output;
use anyhow::Result;

/// The subcommands of `rampart storage`.
#[derive(clap::Subcommand)]
pub enum StorageCommand {
    /// Print a server's disk use, its days until full, its missing shards and why pruning waits
    Status(status::StatusArguments),
    /// Restore this member's missing and damaged shards from an export, an archive or an earlier data/
    Import(import::ImportArguments),
    /// Check that an export is complete and certified, with only the genesis file
    Verify(verify::VerifyArguments),
}

/// Runs a subcommand.
pub fn run_storage(command: StorageCommand, output: Output) -> Result<()> {
    match command {
        StorageCommand::Status(arguments) => {
            crate::cli::block_on(status::run_status(&arguments, output))
        }
        StorageCommand::Import(arguments) => import::run_import(arguments, output),
        StorageCommand::Verify(arguments) => verify::run_verify(arguments, output),
    }
}
