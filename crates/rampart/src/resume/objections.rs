//! Finds the entries that a plan may void, and refuses it until the operator has accepted that.

use super::exports::Exports;
use super::participant::{OwnReplay, Participant};
use crate::output::print_diagnostic;
use anyhow::{Result, ensure};
use rampart_core::ledger::EpochStart;
use rampart_server::PlanSummary;
use rampart_types::{Checkpoint, Epoch, Federation, Position, ServerSet};
use std::cmp::Ordering;

/// The number of objections that a refusal lists.
const MAX_LISTED_COUNT: usize = 10;

/// The reasons against one plan.
pub(super) struct Objections<'a> {
    planned: Checkpoint,
    /// The planned log. Without it, a shorter log of another branch is not noticed.
    log: Option<&'a EpochStart>,
    messages: Vec<String>,
}

impl<'a> Objections<'a> {
    pub fn new(planned: Checkpoint, log: Option<&'a EpochStart>) -> Self {
        Self { planned, log, messages: Vec::new() }
    }

    pub fn add(&mut self, message: String) {
        self.messages.push(message);
    }

    /// Objects to the certificates of `exports` and of `participant` that the plan does not extend.
    pub fn check_certificates(
        &mut self,
        participant: &Participant,
        exports: &Exports,
    ) -> Result<()> {
        let own_index = participant.context.own_index;
        let own_detached = participant.detached_certificate.as_ref().map(|it| it.checkpoint);
        let mut certificates = Vec::from_iter(own_detached.map(|it| (own_index, it, true)));
        for export in &exports.summaries {
            certificates.extend(export.head.map(|it| (export.server, it, false)));
            let detached = export
                .detached_checkpoint
                .filter(|it| export.server != own_index || Some(*it) != own_detached);
            certificates.extend(detached.map(|it| (export.server, it, true)));
        }
        certificates.retain(|(_, it, _)| it.commit_index < self.planned.commit_index);
        // An earlier resume has decided about the certificates of the epochs before it.
        let last_epoch = (certificates.iter().map(|(_, it, _)| it.commit_index.get_epoch()))
            .fold(participant.get_log_epoch(), Epoch::max);
        for (server, checkpoint, is_detached) in certificates {
            if checkpoint.commit_index.get_epoch() == last_epoch && !self.is_kept(checkpoint)? {
                let advice = match is_detached {
                    true => {
                        "they follow a damaged block, so restore that block from a backup or a peer"
                    }
                    false => {
                        "create the plan on that server, or see \"After a fork\" in docs/resume.md"
                    }
                };
                self.add(format!(
                    "server {server} has certified entries up to position {} that this plan would \
                     void; {advice}",
                    checkpoint.log_size
                ));
            }
        }
        Ok(())
    }

    /// Objects if this server has signed something that it cannot show to be in the planned log.
    pub fn check_own_signatures(
        &mut self,
        participant: &Participant,
        own: &OwnReplay,
    ) -> Result<()> {
        if let Some(round) = own.detached_round {
            self.add(format!(
                "this server has signed vertices up to round {round}, but its log has lost the \
                 blocks after position {}; restore them from a backup or a peer",
                participant.get_log_size()
            ));
        }
        let Some((PlanSummary { epoch, log_size }, checkpoint)) = participant.get_binding_plan()
        else {
            return Ok(());
        };
        let is_kept = match checkpoint {
            Some(checkpoint) => self.is_kept(checkpoint)?,
            None => log_size <= self.planned.log_size,
        };
        if !is_kept && epoch != self.planned.commit_index.get_epoch() {
            self.add(format!(
                "this server has signed the plan of epoch {epoch} with entries up to position \
                 {log_size}, which this plan would void"
            ));
        }
        Ok(())
    }

    /// Objects if an absent server may be the only intact signer of a certificate.
    pub fn check_absences(
        &mut self,
        federation: &Federation,
        present: ServerSet,
        intact: ServerSet,
    ) {
        let (absent, lost) = (federation.members - present, present - intact);
        if intact.len() > federation.committee.get_max_faulty() {
            return;
        }
        if absent.is_empty() {
            print_diagnostic(format_args!(
                "warning: servers {lost:?} have lost their disks and are a quorum, so clients may \
                 hold receipts after position {} that become void",
                self.planned.log_size
            ));
        } else {
            self.add(format!(
                "servers {lost:?} have lost their disks and make a quorum with the absent servers \
                 {absent:?}, so only those may have later certified entries; wait until they have \
                 exported and signed, and collect those files"
            ));
        }
    }

    /// Fails if there is an objection, unless `discard_after` is the end of the planned log.
    pub fn resolve(mut self, discard_after: Option<Position>) -> Result<()> {
        let (planned_size, count) = (self.planned.log_size, self.messages.len());
        if count > MAX_LISTED_COUNT {
            self.messages.truncate(MAX_LISTED_COUNT);
            self.add(format!("and {} more", count - MAX_LISTED_COUNT));
        }
        let list: String = self.messages.iter().map(|message| format!("\n- {message}")).collect();
        if count > 0 {
            ensure!(
                discard_after == Some(planned_size),
                "the plan ends at position {planned_size}, and may void receipts:{list}\nIf those \
                 entries cannot be recovered, repeat the command with --discard-after {planned_size}"
            );
            print_diagnostic(format_args!(
                "warning: the entries after position {planned_size} become void:{list}"
            ));
        }
        Ok(())
    }

    /// Returns `false` if the planned log is known not to start with that of `checkpoint`.
    fn is_kept(&self, checkpoint: Checkpoint) -> Result<bool> {
        Ok(match (checkpoint.log_size.cmp(&self.planned.log_size), self.log) {
            (Ordering::Greater, _) => false,
            (Ordering::Equal, _) => checkpoint.log_root == self.planned.log_root,
            (Ordering::Less, Some(log)) => log.extends_checkpoint(checkpoint)?,
            (Ordering::Less, None) => true,
        })
    }
}
