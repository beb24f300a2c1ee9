//! Removes the bodies of a resume's last commits from `signed-plan.bin` after an erasure (E5, E6).

use super::Home;
use anyhow::{Context as _, Result};
use rampart_core::resume::StrippedPlan;
use rampart_storage::{LogReader, atomic_file::replace_file};
use rampart_types::FederationId;
use std::io;

/// Rewrites the file once any body is erased, and the log has passed the plan. Only a step of a
/// resume changes the file, so the caller's lock on `data/` excludes other writers.
pub struct PlanCleaner {
    home: Home,
    federation_id: FederationId,
    has_read_file: bool,
    plan: Option<StrippedPlan>,
}

impl Home {
    /// Returns `signed-plan.bin` without its bodies, or `None` if it has none.
    pub fn read_stripped_plan(&self, federation_id: FederationId) -> Result<Option<StrippedPlan>> {
        let path = self.get_signed_plan_path();
        let plan = match std::fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes.map_err(Into::into).and_then(|it| StrippedPlan::new(&it, federation_id)),
        };
        plan.with_context(|| format!("cannot read {}", path.display()))
    }
}

impl PlanCleaner {
    /// Returns a cleaner that has not read the file.
    pub fn new(home: Home, federation_id: FederationId) -> Self {
        Self { home, federation_id, has_read_file: false, plan: None }
    }

    /// Rewrites the file if that is due. After an error it does nothing more.
    pub fn remove_bodies(&mut self, log: &LogReader) -> Result<()> {
        if !self.has_read_file && log.has_erasures() {
            self.has_read_file = true;
            self.plan = self.home.read_stripped_plan(self.federation_id)?;
        }
        let is_superseded = |plan: &mut StrippedPlan| {
            log.get_head().is_some_and(|head| plan.is_superseded_by(&head.certificate.checkpoint))
        };
        let Some(plan) = self.plan.take_if(is_superseded) else { return Ok(()) };
        let path = self.home.get_signed_plan_path();
        replace_file(&path, &*plan.bytes)
            .with_context(|| format!("cannot write {}", path.display()))
    }
}
