//! The resume, which continues a federation's log in a new epoch (R6, M13). See `docs/resume.md`.
//!
//! [`ResumeMachine`] makes every decision of one stopped server. The command line and the simulator
//! give it a [`ResumeHost`], whose blocking calls are its only effects. It shares the execution of
//! commits, the final commit and the start of an empty DAG with the live switch (M7, M8).

mod certificates;
mod chain;
mod conflicts;
mod epoch_state;
mod exports;
mod files;
mod finish;
mod host;
mod participant;
mod rules;
mod signatures;
mod signed_plan;
mod steps;

pub use conflicts::PlanRefusal;
pub use epoch_state::{EpochState, PlanSummary, select_followed_epoch};
pub use files::{MAX_FILE_BYTES, PLAN_FILE_NAME, is_valid_plan};
pub use host::*;
pub use signed_plan::StrippedPlan;

use anyhow::Result;
use rampart_types::{Checkpoint, Epoch, Position};

/// What an operator does on one server. Each can be repeated, also after a crash.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ResumeStep {
    /// Publishes the head of the log, and the records of the commits that follow it.
    Export,
    /// Publishes the longest log, if a quorum can sign it and it voids no receipt.
    Plan,
    /// Ends signing in the old epoch, and publishes this server's signature of the plan.
    Sign,
    /// Enters the epoch that a quorum has signed.
    Finish,
    /// Lets the server link in this epoch, and only serve and download the log, until a `Finish`.
    Follow(Epoch),
}

/// What the operator has accepted for a step.
#[derive(Clone, Copy, Debug, Default)]
pub struct ResumeOptions {
    /// The size of a planned log that the operator accepts although it may void receipts.
    pub discard_after: Option<Position>,
    /// The end of the longest log. `Follow` removes the transitions beyond it from the chain.
    pub discard_changes_after: Option<Position>,
    /// The lowest epoch to plan, or one to sign although it skips more than 16 epochs.
    pub confirmed_epoch: Option<Epoch>,
    /// Whether the caller has all homes, and has itself found more than `f` of their disks intact.
    pub has_checked_disks: bool,
}

/// The result of a step.
#[derive(Debug)]
pub struct StepOutcome {
    /// The first checkpoint of the new epoch, from the plan on.
    pub checkpoint: Option<Checkpoint>,
    /// The name of the file that the other operators need.
    pub published_name: Option<String>,
    pub message: String,
}

/// The steps of one stopped server. All its state is in the host's durable records.
pub struct ResumeMachine<'a> {
    host: &'a dyn ResumeHost,
    options: ResumeOptions,
}

impl<'a> ResumeMachine<'a> {
    /// Returns the machine of the server and the exchanged files of `host`.
    pub fn new(host: &'a dyn ResumeHost, options: ResumeOptions) -> Self {
        Self { host, options }
    }

    /// Runs `step`. An error is a [`PlanRefusal`] if `discard_after` would override it.
    pub fn run_step(&self, step: ResumeStep) -> Result<StepOutcome> {
        match step {
            ResumeStep::Export => self.export_commits(),
            ResumeStep::Plan => self.create_plan(),
            ResumeStep::Sign => self.sign_plan(),
            ResumeStep::Finish => self.install_epoch(),
            ResumeStep::Follow(epoch) => self.follow_epoch(epoch),
        }
    }

    /// Returns whether the disk holds all that the server has signed in its epoch.
    pub fn has_intact_disk(&self) -> Result<bool> {
        let (participant, _store) = participant::Participant::open(self.host)?;
        Ok(!participant.has_incomplete_disk(participant.replay_commits(|_| Ok(()))?.detached_round))
    }
}
