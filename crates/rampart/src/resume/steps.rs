//! The steps of a resume. `docs/protocol.md` has the safety argument.

use super::exports::{ExportSummary, Exports, get_export_path};
use super::files::{
    Export, Plan, PlanLineage, PlanSignature, ServerHistory, SignerDisk, read_file, read_plan,
    read_server_files, write_file,
};
use super::objections::Objections;
use super::participant::{OwnReplay, Participant, apply_excerpts};
use super::signatures::{PlanQuorum, get_signature_path, read_signatures};
use crate::output::print_diagnostic;
use anyhow::{Context as _, Result, bail, ensure};
use rampart_core::Context;
use rampart_core::ledger::{AccountRules, Application, EpochStart, LedgerStore};
use rampart_core::protocol::Commit;
use rampart_server::{Home, generate_seed};
use rampart_storage::{LogStore, atomic_file::create_directory};
use rampart_types::{
    Checkpoint, CommitIndex, Epoch, Federation, Parameters, Position, ServerIndex, ServerSet,
    Statement,
};
use std::{cmp::Ordering, mem::take, path::PathBuf};

/// The number of epochs that a plan may skip without a confirmation. It keeps one plan from using
/// up all epochs.
const MAX_EPOCH_INCREMENT: u64 = 16;

/// One attempt to resume a federation.
pub struct Resume {
    directory: PathBuf,
    /// Creates the application that the federation's servers run.
    pub create_application: fn(&Parameters) -> Box<dyn Application>,
    /// The size of a planned log that the operator accepts although it may void receipts.
    pub discard_after: Option<Position>,
    /// The lowest epoch to plan, or one to sign although it exceeds [`MAX_EPOCH_INCREMENT`].
    pub confirmed_epoch: Option<Epoch>,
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
        }
    }

    /// Step 2: publishes the head of the log, and the records of the commits that follow it.
    pub fn export_commits(&self, home: &Home) -> Result<StepReport> {
        let (participant, _) = Participant::open(home)?;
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
                data_id: Some(participant.stamp.read_or_create_id()?),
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
        let used_epochs = exports.summaries.iter().map(|export| export.used_epoch);
        let max_epoch = Epoch::MAX.min(own_epoch + MAX_EPOCH_INCREMENT);
        let epoch = used_epochs.filter(|it| *it < max_epoch).fold(own_epoch, Ord::max) + 1;
        let epoch = epoch.max(self.confirmed_epoch.unwrap_or_default());
        ensure!(
            epoch <= Epoch::MAX,
            "the plan would start epoch {epoch}; the last is {}",
            Epoch::MAX
        );
        let mut epoch_ends = participant.list_epoch_ends(&store);
        let start =
            self.execute_commits(&participant, store, take(&mut own.replay.commits), epoch)?;
        let checkpoint = start.get_checkpoint();
        epoch_ends.push((log_epoch, checkpoint.log_size));
        for export in &exports.summaries {
            check_export(export, log_epoch, own.replay.get_index())?;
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
        let mut objections = Objections::new(checkpoint, Some(&start));
        objections.check_certificates(&participant, &exports)?;
        objections.check_own_signatures(&participant, &own)?;
        let quorum = federation.committee.get_quorum();
        if ready.len() >= quorum {
            let intact = exports.select_servers(|export| !export.has_lost_disk);
            objections.check_absences(federation, present, intact);
        }
        objections.resolve(self.discard_after)?;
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
            self.check_quorum(participant, store, &plan, &quorum)?;
            (participant, store) = Participant::open(home)?;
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

    /// Returns the path of the plan.
    pub fn get_plan_path(&self) -> PathBuf {
        self.directory.join("plan.bin")
    }

    /// Returns whether the directory has a readable plan of `federation`.
    pub fn has_valid_plan(&self, federation: &Federation) -> bool {
        read_plan(&self.get_plan_path(), federation).is_ok()
    }

    fn get_finished_path(&self, server: ServerIndex) -> PathBuf {
        self.directory.join(format!("finished-{server}.bin"))
    }

    /// Returns whether a server has entered the epoch of `checkpoint` without all signatures.
    fn has_finished_server(&self, federation: &Federation, checkpoint: Checkpoint) -> bool {
        read_server_files(federation, |it| self.get_finished_path(it), read_file::<Checkpoint>)
            .any(|(_, finished)| finished == checkpoint)
    }

    /// Fails unless `participant` may sign `plan`. Returns the replay that gives the planned log.
    fn check_plan(
        &self,
        participant: &Participant,
        store: LogStore,
        plan: &Plan,
    ) -> Result<OwnReplay> {
        let (epoch, own_epoch) =
            (plan.checkpoint.commit_index.get_epoch(), participant.get_used_epoch());
        ensure!(
            epoch > own_epoch || participant.has_signed(plan.checkpoint),
            "the plan starts epoch {epoch}, but this server has used epoch {own_epoch} for another \
             plan; to start over, use a new --dir and create the plan with this server's export"
        );
        ensure!(
            epoch <= Epoch::MAX,
            "the plan starts epoch {epoch}; the last one is {}",
            Epoch::MAX
        );
        ensure!(
            epoch <= own_epoch + MAX_EPOCH_INCREMENT || self.confirmed_epoch == Some(epoch),
            "the plan skips from epoch {own_epoch} to {epoch}; if other servers have used the \
             epochs between, repeat the command with --epoch {epoch}"
        );
        let exports = Exports::read(&self.directory, &participant.context);
        let (mut own, exporters) = replay_plan(participant, plan, &exports)?;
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
        let mut objections = Objections::new(plan.checkpoint, Some(&start));
        objections.check_certificates(participant, &exports)?;
        objections.check_own_signatures(participant, &own)?;
        // With a quorum of signatures, any one server can start the epoch. A plan that fails this
        // check has more than `f` signers with lost disks, so the others need no exports.
        let (mut present, has_lost_disk) =
            (exports.select_servers(|_| true), participant.has_lost_disk(&own));
        if has_lost_disk || present.len() >= quorum {
            let mut intact =
                exports.select_servers(|it| !it.has_lost_disk && it.server != *own_index);
            present.insert(*own_index);
            if !has_lost_disk {
                intact.insert(*own_index);
            }
            objections.check_absences(federation, present, intact);
        }
        objections.resolve(self.discard_after)?;
        Ok(own)
    }

    /// Fails if the plan may void a receipt although `quorum` has signed it.
    fn check_quorum(
        &self,
        participant: Participant,
        store: LogStore,
        plan: &Plan,
        quorum: &PlanQuorum,
    ) -> Result<()> {
        let Context { federation, own_index, .. } = &participant.context;
        let exports = Exports::read(&self.directory, &participant.context);
        let mut objections = Objections::new(plan.checkpoint, None);
        objections.check_certificates(&participant, &exports)?;
        // A quorum of intact signers includes an honest signer of every certificate.
        if quorum.intact_signers.len() < federation.committee.get_quorum() {
            let (own, exporters) = replay_plan(&participant, plan, &exports)?;
            objections.check_own_signatures(&participant, &own)?;
            let (mut present, mut intact) = (quorum.signers, quorum.intact_signers);
            // Only a signature ends signing. Other servers may have certified more after their
            // exports, together with signers that have lost their disks since.
            present.insert(*own_index);
            if !participant.has_lost_disk(&own) {
                intact.insert(*own_index);
            }
            objections.check_absences(federation, present, intact);
            if quorum.needs_own_signature(&participant.context)
                && !self.has_finished_server(federation, plan.checkpoint)
            {
                objections.add(format!(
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
                objections.add(format!(
                    "{source} up to position {log_size}, and signers have lost their disks, so a \
                     client may hold a receipt of them; export, and plan again in a new --dir"
                ));
            }
        }
        objections.resolve(self.discard_after)
    }

    fn execute_commits(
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
    ensure!(
        [log_epoch, linked_epoch].contains(&epoch) || discard_after == Some(log_size),
        "epoch {epoch} may void receipts, also in this log, and only `rampart resume finish` \
         checks its plan; to accept it unchecked, repeat this command with --discard-after {log_size}"
    );
    participant.epochs.followed_epoch = Some(epoch).filter(|it| *it != participant.epochs.epoch);
    participant.write_epochs()?;
    let message = match participant.epochs.followed_epoch {
        Some(_) => format!("The server only follows epoch {epoch} until `rampart resume finish`."),
        None => format!("The server is in epoch {epoch}."),
    };
    Ok(StepReport { checkpoint: None, published_file: None, message })
}

/// Replays the own records, `plan` and `exports`. Also returns the servers whose exports add commits.
fn replay_plan(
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

/// Fails if the planner, whose log is of `log_epoch` and whose replay ends with the commit
/// `replayed_index`, cannot see all commits of `export`.
fn check_export(
    export: &ExportSummary,
    log_epoch: Epoch,
    replayed_index: CommitIndex,
) -> Result<()> {
    let ExportSummary { server, head: Some(head), last_index, .. } = *export else { return Ok(()) };
    let epoch = head.commit_index.get_epoch();
    ensure!(
        epoch <= log_epoch,
        "the log of server {server} is in epoch {epoch}, so a quorum has signed that epoch's plan; \
         run `rampart resume finish` with it and that server's export, or create the plan on that \
         server"
    );
    ensure!(
        head.commit_index <= replayed_index || last_index <= head.commit_index,
        "server {server} has exported the commits after {}, but this server's replay ends at commit \
         {replayed_index}; create the plan on that server",
        head.commit_index
    );
    Ok(())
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

fn describe_further_entries(exporters: ServerSet) -> String {
    match exporters.is_empty() {
        true => "this server has executed entries".to_owned(),
        false => format!("the exports of servers {exporters:?} give entries"),
    }
}

/// Fails unless the checkpoint that this server has `computed` is the `planned` one.
fn compare_with_plan(
    computed: Checkpoint,
    planned: Checkpoint,
    exporters: ServerSet,
) -> Result<()> {
    let (Position(computed_size), Position(planned_size)) = (computed.log_size, planned.log_size);
    let advice = match computed_size.cmp(&planned_size) {
        Ordering::Equal if computed == planned => return Ok(()),
        Ordering::Equal => "the entries differ; see \"After a fork\" in docs/resume.md",
        Ordering::Less => {
            "run this server until it has downloaded the log, and sign; skip to `finish` only once \
             f + 1 servers with intact disks have signed"
        }
        Ordering::Greater => &format!(
            "{} after the plan, and a client may hold a receipt of them; export, and plan again",
            describe_further_entries(exporters)
        ),
    };
    bail!(
        "the plan ends at position {planned_size}, and this server's replay at {computed_size}: {advice}"
    )
}

fn build_report(checkpoint: Checkpoint, published_file: Option<PathBuf>, note: &str) -> StepReport {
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
