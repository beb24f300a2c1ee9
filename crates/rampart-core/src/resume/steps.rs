//! The steps of a resume before `finish`. `docs/protocol.md` has the safety argument.

use super::certificates::{collect_certificates, has_halted, read_own_evidence};
use super::chain::CHAIN_FILE_NAME;
use super::conflicts::{KnownCertificate, OwnSignatures, PlanConflicts};
use super::exports::{Exports, format_export_name};
use super::files::{Export, Files, Plan, PlanLineage, PlanSignature, ServerHistory, SignerDisk};
use super::participant::{OwnReplay, Participant, apply_excerpts};
use super::rules::{check_epoch, check_export, compare_with_plan, select_epoch};
use super::signatures::{PlanQuorum, format_signature_name, read_signatures};
use super::{PLAN_FILE_NAME, ResumeMachine, ResumeStore, ResumeWrite, StepOutcome};
use crate::Context;
use crate::ledger::EpochStart;
use crate::protocol::Commit;
use anyhow::{Context as _, Result, ensure};
use rampart_types::{Checkpoint, Epoch, Round, ServerSet, Statement};
use std::mem::take;

impl<'a> ResumeMachine<'a> {
    /// Returns the exchanged files as the member with `context` reads them.
    pub(super) fn select_files(&self, context: &'a Context) -> Files<'a> {
        Files { host: self.host, federation: &context.federation }
    }

    pub(super) fn export_commits(&self) -> Result<StepOutcome> {
        let (mut participant, store) = Participant::open(self.host)?;
        let own = participant.replay_commits(|_| Ok(()))?;
        let has_lost_disk = participant.has_lost_disk(own.detached_round);
        let OwnReplay { replay, detached_round } = own;
        let name = format_export_name(participant.context.own_index);
        let (log_size, commit_count) = (participant.get_log_size(), replay.commits.len());
        let detached_size = (participant.detached_certificate.as_ref())
            .map(|certificate| certificate.checkpoint.log_size)
            .filter(|size| *size > log_size);
        if let Some(size) = detached_size {
            self.host.report_warning(&format!(
                "the block after position {log_size} is damaged, and certified entries up \
                 to position {size} follow it; restore that block from a backup or a peer"
            ));
        } else if let Some(round) = detached_round {
            self.host.report_warning(&format!(
                "this server has signed vertices up to round {round}, but its log has lost \
                 the blocks after position {log_size}; restore them from a backup or a peer"
            ));
        }
        let export = Export {
            head: participant.head.as_ref().map(|head| head.certificate.clone()),
            last_index: replay.get_index(),
            excerpts: replay.excerpts,
            history: ServerHistory {
                detached_certificate: participant.detached_certificate.clone(),
                has_lost_disk,
                used_epoch: participant.get_highest_epoch(),
                data_id: participant.writer.read_or_create_data_id()?,
                evidence: read_own_evidence(&participant, &*store)?,
            },
        };
        self.select_files(&participant.context).write_file(&name, &export)?;
        let message = format!(
            "Wrote {}: the log ends at position {log_size} in epoch {}, and {commit_count} commits \
             follow it.",
            self.host.describe_file(&name),
            participant.get_log_epoch()
        );
        Ok(StepOutcome { checkpoint: None, published_name: Some(name), message })
    }

    pub(super) fn create_plan(&self) -> Result<StepOutcome> {
        let (participant, store) = Participant::open(self.host)?;
        let federation = &participant.context.federation;
        let files = self.select_files(&participant.context);
        if let Ok(plan) = files.read_file::<Plan>(PLAN_FILE_NAME) {
            let (shares, _) = read_signatures(files, plan.get_signed_checkpoint());
            let signers = shares.get_senders();
            ensure!(
                signers.is_empty(),
                "servers {signers:?} have signed a plan in {}; use a new --dir, and copy only \
                 exports into it",
                self.host.describe_file("")
            );
        }
        let exports = Exports::read(files, &participant.context);
        let mut own =
            participant.replay_commits(|replay| exports.extend_replay(replay, files).map(drop))?;
        let head_index = participant.get_head().map(|it| it.commit_index).unwrap_or_default();
        let (own_epoch, log_epoch) = (participant.get_highest_epoch(), participant.get_log_epoch());
        let certificates = collect_certificates(self.host, &participant, &*store, &exports)?;
        let epoch = select_epoch(
            own_epoch,
            &exports.summaries,
            &certificates,
            self.options.confirmed_epoch,
        )?;
        // A home that keeps a transition of the discarded branch refuses the kept log.
        let fork_advice = match has_halted(&participant, &*store)? {
            true => {
                "repeat step 3 of \"Resolve a fork\" in docs/guides/recover.md on the servers of \
                 the other branch, with this server's configurations.json; otherwise "
            }
            false => "",
        };
        let mut epoch_ends = participant.list_epoch_ends(&*store);
        let start =
            self.execute_commits(&participant, store, take(&mut own.replay.commits), epoch)?;
        let checkpoint = start.get_checkpoint();
        epoch_ends.push((log_epoch, checkpoint.log_size));
        for export in &exports.summaries {
            check_export(
                export,
                log_epoch,
                own.replay.get_index().min(start.get_executed_index()),
            )?;
        }
        let ready =
            exports.select_servers(|it| it.last_index >= head_index && it.used_epoch < epoch);
        let lagging = exports.select_servers(|it| it.last_index < head_index);
        let present = exports.select_servers(|_| true);
        let mut summary = format!("servers {ready:?} have exported and can sign");
        let chain = participant.chain.split_at_plan(checkpoint);
        let discard_option = match chain.as_ref().and_then(|it| it.void_checkpoint) {
            Some(_) => format!(" --discard-changes-after {}", checkpoint.log_size),
            None => String::new(),
        };
        if !lagging.is_empty() {
            summary += &format!(
                "; servers {lagging:?} must run until they have downloaded the log, and export \
                 again (if they do not, {fork_advice}run `rampart resume follow --epoch {log_epoch}{discard_option}` on all servers)"
            );
        }
        if let later = present - ready - lagging
            && !later.is_empty()
        {
            summary += &format!("; servers {later:?} sign only a plan that one of them creates");
        }
        let mut conflicts = find_conflicts(&participant, &own, &certificates, &start)?;
        let quorum = federation.committee.get_quorum();
        if ready.len() >= quorum && !self.options.has_checked_disks {
            let intact = exports.select_servers(|export| !export.has_lost_disk);
            conflicts.check_lost_disks(federation, present, intact);
        }
        self.accept_conflicts(conflicts)?;
        ensure!(ready.len() >= quorum, "a quorum is {quorum} servers, but only {summary}");
        let name = PLAN_FILE_NAME.to_owned();
        let lineage = PlanLineage {
            sources: exports.list_sources(&start),
            epoch_ends,
            final_index: start.find_retiring_index(),
        };
        let plan = Plan { checkpoint, excerpts: own.replay.excerpts, lineage };
        if let Some(chain) = chain.filter(|it| it.signer_chain.find_last_handover().is_some()) {
            files.write_file(CHAIN_FILE_NAME, &chain.kept_transitions)?;
            let name = self.host.describe_file(CHAIN_FILE_NAME);
            summary += &format!("; publish also {name}, which absent servers need");
        }
        files.write_file(&name, &plan)?;
        Ok(self.build_outcome(plan.get_signed_checkpoint(), Some(name), &summary))
    }

    pub(super) fn sign_plan(&self) -> Result<StepOutcome> {
        let (mut participant, store) = Participant::open(self.host)?;
        let context = participant.context.clone();
        let files = self.select_files(&context);
        let plan: Plan = files.read_file(PLAN_FILE_NAME)?;
        let checkpoint = plan.get_signed_checkpoint();
        let name = format_signature_name(context.own_index);
        let has_lost_disk = if participant.is_bound_to(&plan) {
            participant.write_epochs()?;
            // `finish` clears the mark of a lost disk, which other signers must still see.
            let has_entered = participant.epochs.epoch >= plan.checkpoint.commit_index.get_epoch();
            let previous = files.read_file::<PlanSignature>(&name);
            let was_intact =
                previous.is_ok_and(|it| it.disk.is_intact(files, context.own_index, checkpoint));
            match has_entered {
                true => !was_intact,
                false => participant
                    .has_lost_disk(participant.replay_commits(|_| Ok(()))?.detached_round),
            }
        } else {
            let own = self.check_plan(&participant, store, &plan).map_err(|error| {
                match PlanQuorum::read(files, &participant, &plan) {
                    Ok(quorum) if !quorum.needs_own_signature(&context) => anyhow::anyhow!(
                        "{error:#}\nA quorum has signed this plan already, so run `rampart resume \
                         finish` first: it refuses if a receipt is at risk"
                    ),
                    _ => error,
                }
            })?;
            let has_lost_disk = participant.has_lost_disk(own.detached_round);
            participant.store_signed_plan(&plan, own.replay.excerpts)?;
            has_lost_disk
        };
        let share = context.signer.sign_statement(&Statement::Checkpoint(checkpoint));
        let disk = match has_lost_disk {
            true => SignerDisk::Lost,
            false => SignerDisk::Intact(
                context.signer.sign_statement(&Statement::IntactDisk(checkpoint)),
            ),
        };
        files.write_file(&name, &PlanSignature { share, disk })?;
        let quorum = context.federation.committee.get_quorum();
        let advice = format!("run `rampart resume finish` once {quorum} servers have signed");
        Ok(self.build_outcome(checkpoint, Some(name), &advice))
    }

    /// Fails unless `participant` may sign `plan`. Returns the replay that gives the planned log.
    fn check_plan(
        &self,
        participant: &Participant,
        store: Box<dyn ResumeStore>,
        plan: &Plan,
    ) -> Result<OwnReplay> {
        let files = self.select_files(&participant.context);
        let exports = Exports::read(files, &participant.context);
        let certificates = collect_certificates(self.host, participant, &*store, &exports)?;
        let (own_epoch, has_signed) =
            (participant.get_used_epoch(), participant.has_signed(plan.checkpoint));
        check_epoch(
            plan.checkpoint,
            own_epoch,
            has_signed,
            &certificates,
            self.options.confirmed_epoch,
        )?;
        let (mut own, exporters) = replay_plan(participant, plan, &exports, files)?;
        let epoch = plan.checkpoint.commit_index.get_epoch();
        let start =
            self.execute_commits(participant, store, take(&mut own.replay.commits), epoch)?;
        compare_with_plan(start.get_checkpoint(), plan.checkpoint, exporters)?;
        ensure!(
            start.find_retiring_index() == plan.lineage.final_index,
            "the plan names another final commit than this server's replay; plan again in a new --dir"
        );
        let Context { federation, own_index, .. } = &participant.context;
        let (quorum, source_count) =
            (federation.committee.get_quorum(), plan.lineage.sources.len());
        ensure!(
            !participant.is_recovering() || source_count >= quorum,
            "the plan identifies {source_count} data directories, expected {quorum}, so lost disks \
             would stay lost in the new epoch; export and plan again with this release, in a new --dir"
        );
        let mut conflicts = find_conflicts(participant, &own, &certificates, &start)?;
        // With a quorum of signatures, any one server can start the epoch. A plan that fails this
        // check has more than `f` signers with lost disks, so the others need no exports.
        let (mut present, has_lost_disk) =
            (exports.select_servers(|_| true), participant.has_lost_disk(own.detached_round));
        if (has_lost_disk || present.len() >= quorum) && !self.options.has_checked_disks {
            let mut intact =
                exports.select_servers(|it| !it.has_lost_disk && it.server != *own_index);
            present.insert(*own_index);
            if !has_lost_disk {
                intact.insert(*own_index);
            }
            conflicts.check_lost_disks(federation, present, intact);
        }
        self.accept_conflicts(conflicts)?;
        Ok(own)
    }

    /// Fails if there is a conflict that the operator has not accepted.
    pub(super) fn accept_conflicts(&self, conflicts: PlanConflicts) -> Result<()> {
        for warning in conflicts.resolve_conflicts(self.options.discard_after)? {
            self.host.report_warning(&warning);
        }
        Ok(())
    }

    pub(super) fn execute_commits(
        &self,
        participant: &Participant,
        store: Box<dyn ResumeStore>,
        commits: Vec<Commit>,
        epoch: Epoch,
    ) -> Result<EpochStart> {
        let context = participant.context.clone();
        let application = self.host.create_application(context.federation.get_parameters());
        EpochStart::execute(context, store, application, commits, epoch, participant.hash_seed)
            .context("cannot read the stored log; run the server until it has repaired it")
    }

    /// Following the epoch in which the server signs ends that state.
    pub(super) fn follow_epoch(&self, epoch: Epoch) -> Result<StepOutcome> {
        let (mut participant, mut store) = Participant::open_any_role(self.host)?;
        let log_epoch = participant.get_log_epoch();
        ensure!(
            (log_epoch..=Epoch::MAX).contains(&epoch),
            "--epoch is {epoch}; expected {log_epoch}, in which this server's log ends, to {}",
            Epoch::MAX
        );
        let linked_epoch = participant.epochs.followed_epoch.unwrap_or(participant.epochs.epoch);
        let log_size = participant.get_log_size();
        let is_forced = ![log_epoch, linked_epoch].contains(&epoch);
        ensure!(
            !is_forced || self.options.discard_after == Some(log_size),
            "epoch {epoch} may void receipts, also in this log, and only `rampart resume finish` \
         checks its plan; to accept it unchecked, repeat this command with --discard-after {log_size}"
        );
        if let Some(position) = self.options.discard_changes_after {
            ensure!(
                position >= log_size,
                "--discard-changes-after is {position}; expected at least {log_size}, at which this \
                 server's log ends"
            );
            let mut transitions = participant.chain.list_transitions().to_vec();
            transitions.retain(|it| it.certificate.checkpoint.log_size <= position);
            participant.store_transitions(&mut *store, &transitions)?;
        }
        if is_forced {
            participant.writer.write_record(ResumeWrite::ForcedEpoch(epoch))?;
        }
        participant.epochs.followed_epoch =
            Some(epoch).filter(|it| *it != participant.epochs.epoch);
        participant.write_epochs()?;
        let message = match participant.epochs.followed_epoch {
            Some(_) => {
                format!("The server only follows epoch {epoch} until `rampart resume finish`.")
            }
            None => format!("The server is in epoch {epoch}."),
        };
        Ok(StepOutcome { checkpoint: None, published_name: None, message })
    }

    pub(super) fn build_outcome(
        &self,
        checkpoint: Checkpoint,
        published_name: Option<String>,
        note: &str,
    ) -> StepOutcome {
        let Checkpoint { commit_index, log_size, log_root, .. } = checkpoint;
        let epoch = commit_index.get_epoch();
        let (start, default_action) = match commit_index == epoch.get_start_index() {
            true => (format!("Epoch {epoch} starts"), "Installed the epoch"),
            false => ("The next members start".to_owned(), "The transition is certified"),
        };
        let action = (published_name.as_ref())
            .map_or(default_action.into(), |it| format!("Wrote {}", self.host.describe_file(it)));
        let message = format!(
            "{start} after position {log_size}, with log root {log_root}.\n{action}; {note}."
        );
        StepOutcome { checkpoint: Some(checkpoint), published_name, message }
    }
}

/// Replays the own records, `plan` and `exports`. Also returns the servers whose exports add commits.
pub(super) fn replay_plan(
    participant: &Participant,
    plan: &Plan,
    exports: &Exports,
    files: Files,
) -> Result<(OwnReplay, ServerSet)> {
    let mut exporters = ServerSet::EMPTY;
    let own = participant.replay_commits(|replay| {
        apply_excerpts(replay, &plan.excerpts);
        exporters = exports.extend_replay(replay, files)?;
        Ok(())
    })?;
    Ok((own, exporters))
}

/// Returns the conflicts of the log that `participant` has computed as `start`.
fn find_conflicts(
    participant: &Participant,
    own: &OwnReplay,
    certificates: &[KnownCertificate],
    start: &EpochStart,
) -> Result<PlanConflicts> {
    let is_prefix = |checkpoint| start.extends_checkpoint(checkpoint);
    let mut conflicts = PlanConflicts::new(start.get_checkpoint());
    conflicts.check_certificates(certificates, participant.get_log_epoch(), &is_prefix)?;
    let own_signatures = list_own_signatures(participant, own.detached_round);
    conflicts.check_own_signatures(&own_signatures, &is_prefix)?;
    // A plan that completes a transition starts no epoch.
    if start.find_retiring_index().is_none()
        && let Some(chain) = participant.chain.split_at_plan(start.get_checkpoint())
        && let Some(checkpoint) = chain.void_checkpoint
    {
        conflicts.add_void_transition(checkpoint);
    }
    Ok(conflicts)
}

pub(super) fn list_own_signatures(
    participant: &Participant,
    detached_round: Option<Round>,
) -> OwnSignatures {
    OwnSignatures {
        log_size: participant.get_log_size(),
        detached_round,
        binding_plan: participant.get_binding_plan(),
    }
}
