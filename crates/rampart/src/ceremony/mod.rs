//! `rampart init` and `rampart genesis`: founding a federation without a trusted dealer.

mod account_csv;
mod directory;
mod init;
mod operator;
mod plan;
mod report;

pub use account_csv::read_accounts;
pub use init::{InitArguments, run_init};
pub(crate) use plan::read_descriptor;

use crate::output::Output;
use anyhow::Result;
use clap::Subcommand;
use std::path::PathBuf;

/// The steps of the founding ceremony.
#[derive(Subcommand)]
pub enum GenesisCommand {
    /// Step 1, anyone: create the ceremony directory from the operators' descriptors
    Plan(plan::PlanArguments),
    /// Step 2, every operator: publish a contribution to the coin key
    Deal(operator::OperatorArguments),
    /// Step 3, every operator: check all dealings, and publish an approval or complaints
    Review(operator::OperatorArguments),
    /// Step 4, every operator: verify the result and install it in the home
    Finish(operator::OperatorArguments),
    /// Name the absent and cheating participants, or show the federation ID
    Status(report::StatusArguments),
    /// Create the next ceremony directory, without the absent and cheating participants
    Retry(plan::RetryArguments),
    /// Check a CSV file of existing accounts, and show the digest that a plan gives it
    CheckAccounts {
        /// A table with the columns account_key and age_days
        #[arg(value_name = "CSV_FILE")]
        path: PathBuf,
    },
    /// Show the day_iterations that suit this machine
    Calibrate(plan::DayArguments),
    /// Check every key in a genesis file, and show its federation ID
    Verify {
        /// The file genesis.json
        #[arg(value_name = "GENESIS_FILE")]
        path: PathBuf,
    },
}

/// Runs one subcommand of `rampart genesis`.
pub fn run_genesis(command: GenesisCommand, output: Output) -> Result<()> {
    match command {
        GenesisCommand::Plan(arguments) => plan::run_plan(arguments, output),
        GenesisCommand::Deal(arguments) => operator::run_deal(arguments, output),
        GenesisCommand::Review(arguments) => operator::run_review(arguments, output),
        GenesisCommand::Finish(arguments) => operator::run_finish(arguments, output),
        GenesisCommand::Status(arguments) => report::run_status(arguments, output),
        GenesisCommand::Retry(arguments) => plan::run_retry(arguments, output),
        GenesisCommand::CheckAccounts { path } => plan::run_check_accounts(&path, output),
        GenesisCommand::Calibrate(arguments) => plan::run_calibrate(arguments, output),
        GenesisCommand::Verify { path } => report::run_verify(&path, output),
    }
}
