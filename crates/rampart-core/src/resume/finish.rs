//! The last step of a resume, which installs the epoch.

use super::certificates::{collect_certificates, has_halted};
use super::chain::{CHAIN_FILE_NAME, PlanChain, compare_root};
use super::conflicts::PlanConflicts;
use super::exports::Exports;
use super::files::{Files, Plan};
use super::participant::{Participant, apply_excerpts};
use super::rules::describe_further_entries;
use super::signatures::PlanQuorum;
use super::steps::{list_own_signatures, replay_plan};
use super::{PLAN_FILE_NAME, ResumeMachine, ResumeStore, ResumeWrite, StepOutcome};
use crate::{Context, ledger::StoreError, protocol::Commit};
use anyhow::{Context as _, Result, ensure};
use rampart_types::{Checkpoint, Epoch, Position, ServerIndex};

impl ResumeMachine<'_> {
    /// Stores the epoch's first block if this server can compute it. Otherwise the server downloads it.
    pub(super) fn install_epoch(&self) -> Result<StepOutcome> {
        let (mut participant, mut store) = Participant::open_any_role(self.host)?;
        let files = self.select_files(&participant.context);
        let plan: Plan = files.read_file(PLAN_FILE_NAME)?;
        let (checkpoint, epoch) = (plan.checkpoint, plan.checkpoint.commit_index.get_epoch());
        let chain =
            participant.chain.complete_from_files(files, checkpoint).with_context(|| {
                format!(
                    "this server does not know the members that sign the plan; collect {}, or copy \
                 another member's configurations.json into the home",
                    self.host.describe_file(CHAIN_FILE_NAME)
                )
            })?;
        participant.select_signers(&chain);
        let context = participant.context.clone();
        let files = self.select_files(&context);
        let quorum = PlanQuorum::read(files, &participant, &plan)?;
        let own_epoch = participant.epochs.epoch.max(participant.get_log_epoch());
        ensure!(
            epoch >= own_epoch,
            "the plan starts epoch {epoch}, but this server has entered epoch {own_epoch}; use \
             the files of that epoch, or if no resume has started it, move data/ and epoch.json away"
        );
        ensure!(
            !has_voided_entries(&participant, &*store, checkpoint)
                && chain.void_checkpoint.is_none_or(|it| {
                    plan.lineage.final_index.is_some() || compare_root(&*store, it) != Some(true)
                }),
            "the resume has voided entries of this server, whose log ends at position {}; move data/ \
             away and repeat this command",
            participant.get_log_size()
        );
        if plan.lineage.final_index.is_some() {
            return self.install_transition(participant, store, &plan, &quorum);
        }
        let mut advice = "start the server, and add epoch.json to its backup".to_owned();
        let mut start = None;
        if participant.get_log_epoch() < epoch {
            let conflicts =
                self.find_quorum_conflicts(participant, store, (&plan, &chain), &quorum)?;
            let is_forced = !conflicts.is_empty();
            self.accept_conflicts(conflicts)?;
            (participant, store) = Participant::open_any_role(self.host)?;
            participant.select_signers(&chain);
            if is_forced {
                participant.writer.write_record(ResumeWrite::ForcedEpoch(epoch))?;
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
            participant.store_transitions(&mut *store, &chain.kept_transitions)?;
            if participant.can_replay() {
                let own = participant.replay_commits(|replay| {
                    apply_excerpts(replay, &plan.excerpts);
                    Ok(())
                })?;
                start = (self.execute_commits(&participant, store, own.replay.commits, epoch))
                    .inspect_err(|error| {
                        self.host.report_warning(&format!(
                            "{}; the server repairs it after its start",
                            error.root_cause()
                        ))
                    })
                    .ok();
            }
        }
        participant.enter_epoch(&plan)?;
        if let Some(mut start) = start
            && let Some(signature) = &quorum.signature
            && start.shorten_to(checkpoint)
            && start.find_retiring_index().is_none()
        {
            start.store_block(signature.clone())?;
        }
        if let Some(later_plan) = participant.epochs.signed_plan {
            advice += &format!(
                ". It has signed the plan of epoch {}, so it takes part only once the log has passed \
                 position {}",
                later_plan.epoch, later_plan.log_size
            );
        }
        let mut report = self.build_outcome(checkpoint, None, &advice);
        if context.is_member()
            && quorum.has_few_intact_signers(&context)
            && quorum.signers != context.federation.members
            && !has_finished_server(files, checkpoint)
        {
            let name = format_finished_name(context.own_index);
            // The epoch is installed, and one such file from any server suffices.
            match files.write_file(&name, &checkpoint) {
                Ok(()) => {
                    report.message += &format!(
                        " Publish {} for the servers that have not signed.",
                        self.host.describe_file(&name)
                    );
                    report.published_name = Some(name);
                }
                Err(error) => self.host.report_warning(&format!("{error:#}")),
            }
        }
        Ok(report)
    }

    /// Stores the final commit that `quorum` has certified, if this server can compute it. That voids
    /// nothing and starts no epoch, so a signer stays bound until the next members commit or resume (M13).
    fn install_transition(
        &self,
        participant: Participant,
        store: Box<dyn ResumeStore>,
        plan: &Plan,
        quorum: &PlanQuorum,
    ) -> Result<StepOutcome> {
        const MISMATCH: &str =
            "this server cannot compute the plan's log; start it, and it downloads that log";
        let signature = quorum.signature.clone().filter(|_| participant.can_replay());
        let signature = signature.context(MISMATCH)?;
        let own = participant.replay_commits(|replay| {
            apply_excerpts(replay, &plan.excerpts);
            Ok(())
        })?;
        let epoch = plan.checkpoint.commit_index.get_epoch();
        let start = self.execute_commits(&participant, store, own.replay.commits, epoch)?;
        ensure!(
            (start.get_checkpoint(), start.find_retiring_index())
                == (plan.checkpoint, plan.lineage.final_index),
            MISMATCH
        );
        start.store_block(signature)?;
        let advice = "start the server; unless commits continue, the next members run their own \
                      resume once they have downloaded the log";
        Ok(self.build_outcome(plan.get_signed_checkpoint(), None, advice))
    }

    /// Returns why the plan may void a receipt although `quorum` has signed it.
    fn find_quorum_conflicts(
        &self,
        participant: Participant,
        store: Box<dyn ResumeStore>,
        (plan, chain): (&Plan, &PlanChain),
        quorum: &PlanQuorum,
    ) -> Result<PlanConflicts> {
        let Context { federation, own_index, .. } = &participant.context;
        let files = self.select_files(&participant.context);
        let exports = Exports::read(files, &participant.context);
        let certificates = collect_certificates(self.host, &participant, &*store, &exports)?;
        // The planned log starts with the stored one. Another branch that is longer than that is not noticed.
        let is_prefix = |checkpoint: Checkpoint| {
            let is_stored =
                (Position(1)..=participant.get_log_size()).contains(&checkpoint.log_size);
            match is_stored.then(|| store.read_root(checkpoint.log_size)) {
                Some(Ok(root)) => Ok(root == checkpoint.log_root),
                Some(Err(error @ StoreError::Pruned(_))) => Err(error),
                // A server that cannot read its log must still be able to join and repair it.
                Some(Err(_)) | None => Ok(true),
            }
        };
        let mut conflicts = PlanConflicts::new(plan.checkpoint);
        // Only peers of its own epoch can supply a pruned stripe, and the quorum leaves that epoch.
        conflicts.accepts_uncompared_evidence = !has_halted(&participant, &*store)?;
        conflicts.check_certificates(&certificates, participant.get_log_epoch(), &is_prefix)?;
        if let Some(checkpoint) = chain.void_checkpoint {
            conflicts.add_void_transition(checkpoint);
        }
        // A quorum of intact signers includes an honest signer of every certificate.
        if quorum.intact_signers.len() < federation.committee.get_quorum() {
            let replay = participant
                .can_replay()
                .then(|| replay_plan(&participant, plan, &exports, files))
                .transpose()?;
            // The planned log has all that this server has signed with earlier members.
            let detached_round = match &replay {
                Some((own, _)) => own.detached_round,
                None => participant.find_round_of_signers(chain),
            };
            conflicts.check_own_signatures(
                &list_own_signatures(&participant, detached_round),
                &is_prefix,
            )?;
            let (mut present, mut intact) = (quorum.signers, quorum.intact_signers);
            // Only a signature ends signing. Other servers may have certified more after their
            // exports, together with signers that have lost their disks since.
            if participant.context.is_member() {
                present.insert(*own_index);
                if !participant.has_lost_disk(detached_round) {
                    intact.insert(*own_index);
                }
            }
            if present != federation.members || !self.options.has_checked_disks {
                conflicts.check_lost_disks(federation, present, intact);
            }
            if quorum.needs_own_signature(&participant.context)
                && !has_finished_server(files, plan.checkpoint)
            {
                conflicts.add_conflict(format!(
                    "only servers {:?} have signed with intact disks, so the others' `finish` needs \
                     this server's signature, which it cannot give after its own `finish`; collect \
                     the latest signature-* and finished-* files, or unless the epoch has started, \
                     run it until it has downloaded the log, and sign",
                    quorum.intact_signers
                ));
            }
            let Some((own, exporters)) = replay else { return Ok(conflicts) };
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

fn format_finished_name(server: ServerIndex) -> String {
    format!("finished-{server}.bin")
}

/// Returns whether a server has entered the epoch of `checkpoint` without all signatures.
fn has_finished_server(files: Files, checkpoint: Checkpoint) -> bool {
    files.read_server_files::<Checkpoint>(format_finished_name).any(|(_, it)| it == checkpoint)
}

/// Returns whether the stored log contradicts the epoch that starts with `planned`. A shorter log
/// of another branch of an earlier epoch is not noticed, and halts the server when it connects.
fn has_voided_entries(
    participant: &Participant,
    store: &dyn ResumeStore,
    planned: Checkpoint,
) -> bool {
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
