//! `rampart resume`: continues a federation's log in a new epoch (R6).

mod files;
mod participant;
mod steps;

pub use steps::{Resume, StepReport};

use crate::output::Output;
use anyhow::Result;
use clap::{Args, Subcommand};
use rampart_server::Home;
use std::path::PathBuf;

/// The steps of a resume. Each needs the server of its home to be stopped.
#[derive(Subcommand)]
pub enum ResumeCommand {
    /// Step 1, every operator: publish the commits that this server may have signed
    Export(ResumeArguments),
    /// Step 2, one operator: publish the longest log that the exports give
    Plan(ResumeArguments),
    /// Step 3, every operator: check the plan, leave the old epoch permanently, and publish a signature
    Sign(ResumeArguments),
    /// Step 4, every operator, also one that was absent: install the new epoch once a quorum has signed
    Finish(ResumeArguments),
}

/// The arguments of every step.
#[derive(Args)]
pub struct ResumeArguments {
    /// The home of this operator's server, which must be stopped
    #[arg(long)]
    home: PathBuf,
    /// The directory whose files the operators exchange
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

/// Runs one subcommand of `rampart resume`.
pub fn run_resume(command: ResumeCommand, output: Output) -> Result<()> {
    let (arguments, run_step): (_, fn(&Resume, &Home) -> _) = match command {
        ResumeCommand::Export(arguments) => (arguments, Resume::export_commits),
        ResumeCommand::Plan(arguments) => (arguments, Resume::create_plan),
        ResumeCommand::Sign(arguments) => (arguments, Resume::sign_plan),
        ResumeCommand::Finish(arguments) => (arguments, Resume::install_epoch),
    };
    let report = run_step(&Resume::new(arguments.directory), &Home::new(arguments.home))?;
    output.print_result(&report, &report.message)
}
