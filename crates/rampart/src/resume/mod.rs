//! `rampart resume`: continues a federation's log in a new epoch (R6). The decisions are in
//! [`rampart_core::resume`].

mod host;
mod steps;

pub(crate) use host::check_owner;
pub use rampart_core::resume::ResumeStep;
pub use steps::{Resume, StepReport};

use crate::output::Output;
use anyhow::Result;
use clap::{Args, Subcommand};
use rampart_server::Home;
use rampart_types::{Epoch, Position};
use std::path::PathBuf;

/// The steps of a resume. Each needs the server of its home to be stopped.
#[derive(Subcommand)]
pub enum ResumeCommand {
    /// Step 2, every operator: publish the commits that this server may have signed
    Export(ResumeArguments),
    /// Step 3, one operator: publish the longest log that the exports give
    Plan {
        #[command(flatten)]
        arguments: PlanArguments,
        /// Start at least this epoch, because absent or restored servers have used the lower ones
        #[arg(long)]
        epoch: Option<u64>,
    },
    /// Step 4, every operator: check the plan, stop signing in the old epoch, and publish a signature
    Sign {
        #[command(flatten)]
        arguments: PlanArguments,
        /// Sign a plan of this epoch although it skips more than 16 epochs
        #[arg(long)]
        epoch: Option<u64>,
    },
    /// Step 5, every operator, also one that was absent: install the new epoch once a quorum has signed
    Finish(PlanArguments),
    /// In step 1 (the servers download the log), if servers are in different epochs: only serve and download the log of one epoch
    Follow {
        /// The home of this operator's server, which must be stopped
        #[arg(long)]
        home: PathBuf,
        /// The epoch in which the longest stored log ends
        #[arg(long)]
        epoch: u64,
        /// Accept a later epoch without the checks of `finish`. POSITION is the end of this server's log
        #[arg(long, value_name = "POSITION")]
        discard_after: Option<u64>,
        /// Forget the changes of members and keys that no log has any more. POSITION is the end of the longest log
        #[arg(long, value_name = "POSITION")]
        discard_changes_after: Option<u64>,
    },
}

/// The arguments of every numbered step.
#[derive(Args)]
pub struct ResumeArguments {
    /// The home of this operator's server, which must be stopped
    #[arg(long)]
    home: PathBuf,
    /// The directory whose files the operators exchange
    #[arg(long = "dir", value_name = "DIR")]
    directory: PathBuf,
}

/// The arguments of the steps that refuse a plan which voids entries.
#[derive(Args)]
pub struct PlanArguments {
    #[command(flatten)]
    common: ResumeArguments,
    /// Accept that the entries which a refusal has named become void. POSITION is the end of the planned log
    #[arg(long, value_name = "POSITION")]
    discard_after: Option<u64>,
    /// Clients' receipts, certificates or saved replies, which the plan must keep
    #[arg(long = "evidence", value_name = "FILE", num_args = 1..)]
    evidence_paths: Vec<PathBuf>,
}

impl PlanArguments {
    fn run_step(self, step: ResumeStep, confirmed_epoch: Option<u64>) -> Result<StepReport> {
        let mut resume = Resume::new(self.common.directory);
        resume.options.discard_after = self.discard_after.map(Position);
        resume.options.confirmed_epoch = confirmed_epoch.map(Epoch);
        resume.evidence_paths = self.evidence_paths;
        resume.run_step(step, &Home::new(self.common.home))
    }
}

/// Runs one subcommand of `rampart resume`.
pub fn run_resume(command: ResumeCommand, output: Output) -> Result<()> {
    let report = match command {
        ResumeCommand::Export(ResumeArguments { home, directory }) => {
            Resume::new(directory).run_step(ResumeStep::Export, &Home::new(home))
        }
        ResumeCommand::Plan { arguments, epoch } => arguments.run_step(ResumeStep::Plan, epoch),
        ResumeCommand::Sign { arguments, epoch } => arguments.run_step(ResumeStep::Sign, epoch),
        ResumeCommand::Finish(arguments) => arguments.run_step(ResumeStep::Finish, None),
        ResumeCommand::Follow { home, epoch, discard_after, discard_changes_after } => {
            // This step exchanges no file.
            let mut resume = Resume::new(PathBuf::new());
            resume.options.discard_after = discard_after.map(Position);
            resume.options.discard_changes_after = discard_changes_after.map(Position);
            resume.run_step(ResumeStep::Follow(Epoch(epoch)), &Home::new(home))
        }
    }?;
    output.print_result(&report, &report.message)
}
