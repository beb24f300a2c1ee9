//! Runs the steps of a resume on homes.

use super::host::{HomeHost, read_bytes};
use anyhow::Result;
use rampart_core::ledger::{AccountRules, Application};
use rampart_core::resume::{
    PLAN_FILE_NAME, ResumeMachine, ResumeOptions, ResumeStep, StepOutcome, is_valid_plan,
};
use rampart_server::Home;
use rampart_types::{Checkpoint, Federation, Parameters};
use std::path::PathBuf;

/// One attempt to resume a federation.
pub struct Resume {
    pub(super) directory: PathBuf,
    /// Creates the application that the federation's servers run.
    pub create_application: fn(&Parameters) -> Box<dyn Application>,
    pub options: ResumeOptions,
    /// Files with clients' receipts or certificates, which the plan must keep.
    pub evidence_paths: Vec<PathBuf>,
}

/// The result of a step.
#[derive(serde::Serialize)]
pub struct StepReport {
    /// The first checkpoint of the new epoch, from the plan on.
    pub checkpoint: Option<Checkpoint>,
    /// The file that the other operators need.
    pub published_file: Option<PathBuf>,
    pub message: String,
}

impl Resume {
    /// Returns the resume whose files are in `directory`, for the account rules.
    pub fn new(directory: PathBuf) -> Self {
        Self {
            directory,
            create_application: |parameters| Box::new(AccountRules::new(parameters)),
            options: ResumeOptions::default(),
            evidence_paths: Vec::new(),
        }
    }

    /// Runs `step` on the stopped server of `home`.
    pub fn run_step(&self, step: ResumeStep, home: &Home) -> Result<StepReport> {
        let StepOutcome { checkpoint, published_name, message } =
            ResumeMachine::new(&HomeHost { resume: self, home }, self.options).run_step(step)?;
        let published_file = published_name.map(|name| self.directory.join(name));
        Ok(StepReport { checkpoint, published_file, message })
    }

    /// Returns whether `data/` of `home` holds all that its stopped server has signed in its epoch.
    pub(crate) fn has_intact_disk(&self, home: &Home) -> Result<bool> {
        ResumeMachine::new(&HomeHost { resume: self, home }, self.options).has_intact_disk()
    }

    /// Returns whether the directory has a readable plan of `federation`.
    pub fn has_valid_plan(&self, federation: &Federation) -> bool {
        read_bytes(&self.directory.join(PLAN_FILE_NAME))
            .is_ok_and(|bytes| is_valid_plan(&bytes, federation.id))
    }
}
