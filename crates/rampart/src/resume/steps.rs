//! The steps of a resume before `finish`. `docs/protocol.md` has the safety argument.

use super::certificates::{collect_certificates, read_own_evidence};
use super::conflicts::{KnownCertificate, OwnSignatures, PlanConflicts};
use super::exports::{Exports, get_export_path};
use super::files::{
    Export, Plan, PlanLineage, PlanSignature, ServerHistory, SignerDisk, read_file, read_plan,
    write_file,
};
use super::participant::{OwnReplay, Participant, apply_excerpts};
use super::rules::{check_epoch, check_export, compare_with_plan, select_epoch};
use super::signatures::{PlanQuorum, get_signature_path, read_signatures};
use crate::output::print_diagnostic;
use anyhow::{Context as _, Result, ensure};
use rampart_core::Context;
use rampart_core::ledger::{AccountRules, Application, EpochStart};
use rampart_core::protocol::Commit;
use rampart_server::{Home, generate_seed};
use rampart_storage::{LogStore, atomic_file::create_directory};
use rampart_types::{Checkpoint, Epoch, Federation, Parameters, Position, ServerSet, Statement};
use std::{mem::take, path::PathBuf};

/// One attempt to resume a federation.
pub struct Resume {
    pub(super) directory: PathBuf,
    /// Creates the application that the federation's servers run.
    pub create_application: fn(&Parameters) -> Box<dyn Application>,
    /// The size of a planned log that the operator accepts although it may void receipts.
    pub discard_after: Option<Position>,
    /// The lowest epoch to plan, or one to sign although it exceeds [`MAX_EPOCH_INCREMENT`].
    pub confirmed_epoch: Option<Epoch>,
    /// Files with clients' receipts or certificates, which the plan must keep.
    pub evidence_paths: Vec<PathBuf>,
    /// Whether the caller has all homes, and has itself found more than `f` of their disks intact.
    pub(crate) has_checked_disks: bool,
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
            discard_after: None,
            confirmed_epoch: None,
            evidence_paths: Vec::new(),
            has_checked_disks: false,
        }
    }

    /// Step 2: publishes the head of the log, and the records of the commits that follow it.
    pub fn export_commits(&self, home: &Home) -> Result<StepReport> {
        let (participant, store) = Participant::open(home)?;
        let own = participant.replay_commits(|_| Ok(()))?;
        let has_lost_disk = participant.has_lost_disk(&own);
        let OwnReplay { replay, detached_round } = own;
        let path = get_export_path(&self.directory, participant.context.own_index);
        let (log_size, commit_count) = (participant.get_log_size(), replay.commits.len());
        let detached_size = (participant.detached_certificate.as_ref())
            .map(|certificate| certificate.checkpoint.log_size)
            .filter(|size| *size > log_size);
        if let Some(size) = detached_size {
            print_diagnostic(format_args!(
                "warning: the block after position {log_size} is damaged, and certified entries up \
                 to position {size} follow it; restore that block from a backup or a peer"
            ));
        } else if let Some(round) = detached_round {
            print_diagnostic(format_args!(
                "warning: this server has signed vertices up to round {round}, but its log has lost \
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
                used_epoch: participant.get_used_epoch(),
                data_id: participant.stamp.read_or_create_id()?,
                evidence: read_own_evidence(&participant, &store)?,
            },
        };
        create_directory(&self.directory, 0o777)
            .with_context(|| format!("cannot create {}", self.directory.display()))?;
        write_file(&path, &participant.context.federation, &export)?;
        let message = format!(
            "Wrote {}: the log ends at position {log_size} in epoch {}, and {commit_count} commits \
             follow it.",
            path.display(),
            participant.get_log_epoch()
        );
        Ok(StepReport { checkpoint: None, published_file: Some(path), message })
    }

    /// Step 3: publishes the longest log, if a quorum can sign it and it voids no receipt.
    pub fn create_plan(&self, home: &Home) -> Result<StepReport> {
        let (participant, store) = Participant::open(home)?;
        let federation = &participant.context.federation;
        if let Ok(plan) = read_plan(&self.get_plan_path(), federation) {
            let (shares, _) = read_signatures(&self.directory, federation, plan.checkpoint);
            let signers = shares.get_senders();
            ensure!(
                signers.is_empty(),
                "servers {signers:?} have signed a plan in {}; use a new --dir, and copy only \
                 exports into it",
                self.directory.display()
            );
        }
        let exports = Exports::read(&self.directory, &participant.context);
        let mut own = participant
            .replay_commits(|replay| exports.extend_replay(replay, federation).map(drop))?;
        let head_index = participant.get_head().map(|it| it.commit_index).unwrap_or_default();
        let (own_epoch, log_epoch) = (participant.get_used_epoch(), participant.get_log_epoch());
        let certificates =
            collect_certificates(&self.evidence_paths, &participant, &store, &exports)?;
        let epoch =
            select_epoch(own_epoch, &exports.summaries, &certificates, self.confirmed_epoch)?;
        let mut epoch_ends = participant.list_epoch_ends(&store);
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
        if !lagging.is_empty() {
            summary += &format!(
                "; servers {lagging:?} must run until they have downloaded the log, and export \
                 again (if they do not, run `rampart resume follow --epoch {log_epoch}` on all servers)"
            );
        }
        if let later = present - ready - lagging
            && !later.is_empty()
        {
            summary += &format!("; servers {later:?} sign only a plan that one of them creates");
        }
        let mut conflicts = find_conflicts(&participant, &own, &certificates, &start)?;
        let quorum = federation.committee.get_quorum();
        if ready.len() >= quorum && !self.has_checked_disks {
            let intact = exports.select_servers(|export| !export.has_lost_disk);
            conflicts.check_lost_disks(federation, present, intact);
        }
        self.accept_conflicts(conflicts)?;
        ensure!(ready.len() >= quorum, "a quorum is {quorum} servers, but only {summary}");
        let path = self.get_plan_path();
        let lineage = PlanLineage { sources: exports.list_sources(&start), epoch_ends };
        write_file(
            &path,
            federation,
            &Plan { checkpoint, excerpts: own.replay.excerpts, lineage },
        )?;
        Ok(build_report(checkpoint, Some(path), &summary))
    }

    /// Step 4: ends signing in the old epoch, and publishes this server's signature of the plan.
    pub fn sign_plan(&self, home: &Home) -> Result<StepReport> {
        let (mut participant, store) = Participant::open(home)?;
        let context = participant.context.clone();
        let plan = read_plan(&self.get_plan_path(), &context.federation)?;
        let checkpoint = plan.checkpoint;
        let path = get_signature_path(&self.directory, context.own_index);
        let has_lost_disk = if participant.is_bound_to(checkpoint) {
            participant.write_epochs()?;
            // `finish` clears the mark of a lost disk, which other signers must still see.
            let has_entered = participant.epochs.epoch >= checkpoint.commit_index.get_epoch();
            let previous = read_file::<PlanSignature>(&path, &context.federation);
            let was_intact = previous.is_ok_and(|it| {
                it.disk.is_intact(&context.federation, context.own_index, checkpoint)
            });
            match has_entered {
                true => !was_intact,
                false => participant.has_lost_disk(&participant.replay_commits(|_| Ok(()))?),
            }
        } else {
            let own = self.check_plan(&participant, store, &plan).map_err(|error| {
                match PlanQuorum::read(&self.directory, &context, checkpoint) {
                    Ok(quorum) if !quorum.needs_own_signature(&context) => anyhow::anyhow!(
                        "{error:#}\nA quorum has signed this plan already, so run `rampart resume \
                         finish` first: it refuses if a receipt is at risk"
                    ),
                    _ => error,
                }
            })?;
            let has_lost_disk = participant.has_lost_disk(&own);
            participant.store_signed_plan(checkpoint, own.replay.excerpts)?;
            has_lost_disk
        };
        let share = context.signer.sign_statement(&Statement::Checkpoint(checkpoint));
        let disk = match has_lost_disk {
            true => SignerDisk::Lost,
            false => SignerDisk::Intact(
                context.signer.sign_statement(&Statement::IntactDisk(checkpoint)),
            ),
        };
        write_file(&path, &context.federation, &PlanSignature { share, disk })?;
        let quorum = context.federation.committee.get_quorum();
        let advice = format!("run `rampart resume finish` once {quorum} servers have signed");
        Ok(build_report(checkpoint, Some(path), &advice))
    }

    /// Returns the path of the plan.
    pub fn get_plan_path(&self) -> PathBuf {
        self.directory.join("plan.bin")
    }

    /// Returns whether the directory has a readable plan of `federation`.
    pub fn has_valid_plan(&self, federation: &Federation) -> bool {
        read_plan(&self.get_plan_path(), federation).is_ok()
    }

    /// Fails unless `participant` may sign `plan`. Returns the replay that gives the planned log.
    fn check_plan(
        &self,
        participant: &Participant,
        store: LogStore,
        plan: &Plan,
    ) -> Result<OwnReplay> {
        let exports = Exports::read(&self.directory, &participant.context);
        let certificates =
            collect_certificates(&self.evidence_paths, participant, &store, &exports)?;
        let (own_epoch, has_signed) =
            (participant.get_used_epoch(), participant.has_signed(plan.checkpoint));
        check_epoch(plan.checkpoint, own_epoch, has_signed, &certificates, self.confirmed_epoch)?;
        let (mut own, exporters) = replay_plan(participant, plan, &exports)?;
        let epoch = plan.checkpoint.commit_index.get_epoch();
        let start =
            self.execute_commits(participant, store, take(&mut own.replay.commits), epoch)?;
        compare_with_plan(start.get_checkpoint(), plan.checkpoint, exporters)?;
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
            (exports.select_servers(|_| true), participant.has_lost_disk(&own));
        if (has_lost_disk || present.len() >= quorum) && !self.has_checked_disks {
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
        for warning in conflicts.resolve_conflicts(self.discard_after)? {
            print_diagnostic(format_args!("warning: {warning}"));
        }
        Ok(())
    }

    pub(super) fn execute_commits(
        &self,
        participant: &Participant,
        store: LogStore,
        commits: Vec<Commit>,
        epoch: Epoch,
    ) -> Result<EpochStart> {
        let context = participant.context.clone();
        let application = (self.create_application)(context.federation.get_parameters());
        let hash_seed = u64::from_le_bytes(generate_seed()?.as_chunks().0[0]);
        EpochStart::execute(context, Box::new(store), application, commits, epoch, hash_seed)
            .context("cannot read the stored log; run the server until it has repaired it")
    }
}

/// Lets the server of `home` link in `epoch`, and only serve and download the log, until the next
/// `finish`. The epoch in which the server signs ends that state.
pub fn follow_epoch(
    home: &Home,
    epoch: Epoch,
    discard_after: Option<Position>,
) -> Result<StepReport> {
    let (mut participant, _store) = Participant::open(home)?;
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
        !is_forced || discard_after == Some(log_size),
        "epoch {epoch} may void receipts, also in this log, and only `rampart resume finish` \
         checks its plan; to accept it unchecked, repeat this command with --discard-after {log_size}"
    );
    if is_forced {
        participant.write_forced_epoch(epoch)?;
    }
    participant.epochs.followed_epoch = Some(epoch).filter(|it| *it != participant.epochs.epoch);
    participant.write_epochs()?;
    let message = match participant.epochs.followed_epoch {
        Some(_) => format!("The server only follows epoch {epoch} until `rampart resume finish`."),
        None => format!("The server is in epoch {epoch}."),
    };
    Ok(StepReport { checkpoint: None, published_file: None, message })
}

/// Replays the own records, `plan` and `exports`. Also returns the servers whose exports add commits.
pub(super) fn replay_plan(
    participant: &Participant,
    plan: &Plan,
    exports: &Exports,
) -> Result<(OwnReplay, ServerSet)> {
    let mut exporters = ServerSet::EMPTY;
    let own = participant.replay_commits(|replay| {
        apply_excerpts(replay, &plan.excerpts);
        exporters = exports.extend_replay(replay, &participant.context.federation)?;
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
    let is_prefix = |checkpoint| Ok(start.extends_checkpoint(checkpoint)?);
    let mut conflicts = PlanConflicts::new(start.get_checkpoint());
    conflicts.check_certificates(certificates, participant.get_log_epoch(), &is_prefix)?;
    conflicts.check_own_signatures(&list_own_signatures(participant, own), &is_prefix)?;
    Ok(conflicts)
}

pub(super) fn list_own_signatures(participant: &Participant, own: &OwnReplay) -> OwnSignatures {
    OwnSignatures {
        log_size: participant.get_log_size(),
        detached_round: own.detached_round,
        binding_plan: participant.get_binding_plan(),
    }
}

pub(super) fn build_report(
    checkpoint: Checkpoint,
    published_file: Option<PathBuf>,
    note: &str,
) -> StepReport {
    let Checkpoint { commit_index, log_size, log_root, .. } = checkpoint;
    let epoch = commit_index.get_epoch();
    let action = published_file
        .as_ref()
        .map_or("Installed the epoch".into(), |path| format!("Wrote {}", path.display()));
    let message = format!(
        "Epoch {epoch} starts after position {log_size}, with log root {log_root}.\n{action}; {note}."
    );
    StepReport { checkpoint: Some(checkpoint), published_file, message }
}
