//! The last step of a resume, which installs the epoch.

use super::certificates::collect_certificates;
use super::conflicts::PlanConflicts;
use super::exports::Exports;
use super::files::{Plan, read_file, read_plan, read_server_files, write_file};
use super::participant::{Participant, apply_excerpts};
use super::rules::describe_further_entries;
use super::signatures::PlanQuorum;
use super::steps::{Resume, StepReport, build_report, list_own_signatures, replay_plan};
use crate::output::print_diagnostic;
use anyhow::{Result, ensure};
use rampart_core::{Context, ledger::LedgerStore, protocol::Commit};
use rampart_server::Home;
use rampart_storage::LogStore;
use rampart_types::{Checkpoint, Epoch, Federation, Position, ServerIndex};
use std::path::PathBuf;

impl Resume {
    /// Step 5: enters the epoch that a quorum has signed, and stores its first block if this server
    /// can compute it. Otherwise the server downloads it.
    pub fn install_epoch(&self, home: &Home) -> Result<StepReport> {
        let (mut participant, mut store) = Participant::open(home)?;
        let context = participant.context.clone();
        let plan = read_plan(&self.get_plan_path(), &context.federation)?;
        let (checkpoint, epoch) = (plan.checkpoint, plan.checkpoint.commit_index.get_epoch());
        let quorum = PlanQuorum::read(&self.directory, &context, checkpoint)?;
        let own_epoch = participant.epochs.epoch.max(participant.get_log_epoch());
        ensure!(
            epoch >= own_epoch,
            "the plan starts epoch {epoch}, but this server has entered epoch {own_epoch}; use \
             the files of that epoch, or if no resume has started it, move data/ and epoch.json away"
        );
        ensure!(
            !has_voided_entries(&participant, &store, checkpoint),
            "the resume has voided entries of this server, whose log ends at position {}; move {} \
             away and repeat this command",
            participant.get_log_size(),
            home.get_data_directory().display()
        );
        let mut advice = "start the server, and add epoch.json to its backup".to_owned();
        let mut start = None;
        if participant.get_log_epoch() < epoch {
            let conflicts = self.find_quorum_conflicts(participant, store, &plan, &quorum)?;
            let is_forced = !conflicts.is_empty();
            self.accept_conflicts(conflicts)?;
            (participant, store) = Participant::open(home)?;
            if is_forced {
                participant.write_forced_epoch(epoch)?;
            }
            if own_epoch < epoch || participant.has_entered_by_signing(checkpoint) {
                let detached = participant.detached_certificate.as_ref();
                if let Some(kept) = participant.find_kept_detached_checkpoint(&plan) {
                    store.archive_day_proofs(epoch, kept.day)?;
                    advice += &format!(
                        ". The block after position {} is damaged; if no server has stored the \
                         epoch's first block, repeat this command once the log has reached position {}",
                        participant.get_log_size(),
                        kept.log_size
                    );
                } else if detached
                    .is_none_or(|it| it.checkpoint.commit_index < checkpoint.commit_index)
                    && store.archive_detached_files(epoch)? > 0
                {
                    advice += &format!(
                        ". The files data/archived-{epoch}-* followed position {}, and are not read \
                         again",
                        participant.get_log_size()
                    );
                }
            }
            let own = participant.replay_commits(|replay| {
                apply_excerpts(replay, &plan.excerpts);
                Ok(())
            })?;
            start = (self.execute_commits(&participant, store, own.replay.commits, epoch))
                .inspect_err(|error| {
                    print_diagnostic(format_args!(
                        "warning: {}; the server repairs it after its start",
                        error.root_cause()
                    ))
                })
                .ok();
        }
        participant.enter_epoch(&plan)?;
        if let Some(mut start) = start
            && start.shorten_to(checkpoint)
        {
            start.store_block(quorum.signature.clone())?;
        }
        if let Some(later_plan) = participant.epochs.signed_plan {
            advice += &format!(
                ". It has signed the plan of epoch {}, so it takes part only once the log has passed \
                 position {}",
                later_plan.epoch, later_plan.log_size
            );
        }
        let mut report = build_report(checkpoint, None, &advice);
        if quorum.has_few_intact_signers(&context)
            && quorum.signers != context.federation.members
            && !self.has_finished_server(&context.federation, checkpoint)
        {
            let path = self.get_finished_path(context.own_index);
            // The epoch is installed, and one such file from any server suffices.
            match write_file(&path, &context.federation, &checkpoint) {
                Ok(()) => {
                    report.message += &format!(
                        " Publish {} for the servers that have not signed.",
                        path.display()
                    );
                    report.published_file = Some(path);
                }
                Err(error) => print_diagnostic(format_args!("warning: {error:#}")),
            }
        }
        Ok(report)
    }

    fn get_finished_path(&self, server: ServerIndex) -> PathBuf {
        self.directory.join(format!("finished-{server}.bin"))
    }

    /// Returns whether a server has entered the epoch of `checkpoint` without all signatures.
    fn has_finished_server(&self, federation: &Federation, checkpoint: Checkpoint) -> bool {
        read_server_files(federation, |it| self.get_finished_path(it), read_file::<Checkpoint>)
            .any(|(_, finished)| finished == checkpoint)
    }

    /// Returns why the plan may void a receipt although `quorum` has signed it.
    fn find_quorum_conflicts(
        &self,
        participant: Participant,
        store: LogStore,
        plan: &Plan,
        quorum: &PlanQuorum,
    ) -> Result<PlanConflicts> {
        let Context { federation, own_index, .. } = &participant.context;
        let exports = Exports::read(&self.directory, &participant.context);
        let certificates =
            collect_certificates(&self.evidence_paths, &participant, &store, &exports)?;
        // The planned log starts with the stored one. Another branch that is longer than that is not noticed.
        let is_prefix = |checkpoint: Checkpoint| {
            let is_stored =
                (Position(1)..=participant.get_log_size()).contains(&checkpoint.log_size);
            Ok(!is_stored
                || !store
                    .read_root(checkpoint.log_size)
                    .is_ok_and(|root| root != checkpoint.log_root))
        };
        let mut conflicts = PlanConflicts::new(plan.checkpoint);
        conflicts.check_certificates(&certificates, participant.get_log_epoch(), &is_prefix)?;
        // A quorum of intact signers includes an honest signer of every certificate.
        if quorum.intact_signers.len() < federation.committee.get_quorum() {
            let (own, exporters) = replay_plan(&participant, plan, &exports)?;
            conflicts.check_own_signatures(&list_own_signatures(&participant, &own), &is_prefix)?;
            let (mut present, mut intact) = (quorum.signers, quorum.intact_signers);
            // Only a signature ends signing. Other servers may have certified more after their
            // exports, together with signers that have lost their disks since.
            present.insert(*own_index);
            if !participant.has_lost_disk(&own) {
                intact.insert(*own_index);
            }
            if present != federation.members || !self.has_checked_disks {
                conflicts.check_lost_disks(federation, present, intact);
            }
            if quorum.needs_own_signature(&participant.context)
                && !self.has_finished_server(federation, plan.checkpoint)
            {
                conflicts.add_conflict(format!(
                    "only servers {:?} have signed with intact disks, so the others' `finish` needs \
                     this server's signature, which it cannot give after its own `finish`; collect \
                     the latest signature-* and finished-* files, or unless the epoch has started, \
                     run it until it has downloaded the log, and sign",
                    quorum.intact_signers
                ));
            }
            // A server that cannot read its log must still be able to join and repair it.
            let max_size = participant.get_log_size() + count_max_entries(&own.replay.commits);
            let start = self.execute_commits(&participant, store, own.replay.commits, Epoch(0));
            let (log_size, source) = match start {
                Ok(start) => (start.get_checkpoint().log_size, describe_further_entries(exporters)),
                Err(_) => {
                    (max_size, "this server cannot read its log, and may have entries".to_owned())
                }
            };
            if log_size > plan.checkpoint.log_size {
                conflicts.add_conflict(format!(
                    "{source} up to position {log_size}, and signers have lost their disks, so a \
                     client may hold a receipt of them; export, and plan again in a new --dir"
                ));
            }
        }
        Ok(conflicts)
    }
}

/// Returns whether the stored log contradicts the epoch that starts with `planned`. A shorter log
/// of another branch of an earlier epoch is not noticed, and halts the server when it connects.
fn has_voided_entries(participant: &Participant, store: &LogStore, planned: Checkpoint) -> bool {
    let Some(head) = participant.get_head() else { return false };
    if head.commit_index < planned.commit_index {
        return head.log_size >= planned.log_size && head.log_root != planned.log_root;
    }
    // Another plan may have started an epoch of this number, on servers that have since lost it.
    head.log_size < planned.log_size
        || (planned.log_size > Position(0)
            && store.read_root(planned.log_size).is_ok_and(|root| root != planned.log_root))
}

/// Returns an upper bound on the number of entries that `commits` add to a log.
fn count_max_entries(commits: &[Commit]) -> u64 {
    let batches = commits.iter().flat_map(|commit| &commit.batches);
    let event_count: usize = batches.map(|batch| batch.events.len()).sum();
    let day_count: usize = commits.iter().map(|commit| commit.day_certificates.len()).sum();
    (event_count + day_count) as u64
}
