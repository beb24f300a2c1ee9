//! The four steps of a resume. `docs/protocol.md` has the safety argument.

use super::files::{Export, Plan, read_file, read_server_files, write_file};
use super::participant::Participant;
use anyhow::{Context as _, Result, bail, ensure};
use rampart_core::ledger::{AccountRules, Application, EpochStart};
use rampart_core::protocol::Commit;
use rampart_core::{Context, ShareCollector};
use rampart_server::{Home, generate_seed};
use rampart_storage::{LogStore, atomic_file::create_directory};
use rampart_types::{
    Checkpoint, CommitIndex, Epoch, Parameters, Position, QuorumSignature, ServerIndex, ServerSet,
    Statement,
};
use std::{cmp::Ordering, path::PathBuf};

/// The number of abandoned attempts that a signer may have missed. It keeps one plan from using up
/// all epochs.
const MAX_EPOCH_INCREMENT: u64 = 16;

/// One attempt to resume a federation.
pub struct Resume {
    directory: PathBuf,
    /// Creates the application that the federation's servers run.
    pub create_application: fn(&Parameters) -> Box<dyn Application>,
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
        Self { directory, create_application: |parameters| Box::new(AccountRules::new(parameters)) }
    }

    /// Step 1: publishes the head of the log, and the records of the commits that follow it.
    pub fn export_commits(&self, home: &Home) -> Result<StepReport> {
        let (participant, _) = Participant::open(home)?;
        let replay = participant.replay_commits(&[]);
        let path = self.get_export_path(participant.context.own_index);
        let message = format!(
            "Wrote {}: the log ends at position {}, and {} commits follow it.",
            path.display(),
            participant.get_log_size(),
            replay.commits.len()
        );
        let export = Export {
            head: participant.head.map(|head| head.certificate),
            last_index: replay.get_index(),
            excerpts: replay.excerpts,
        };
        create_directory(&self.directory, 0o777)
            .with_context(|| format!("cannot create {}", self.directory.display()))?;
        write_file(&path, &participant.context.federation, &export)?;
        Ok(StepReport { checkpoint: None, published_file: Some(path), message })
    }

    /// Step 2: publishes the longest log, if a quorum can sign it and it voids no exported head.
    pub fn create_plan(&self, home: &Home) -> Result<StepReport> {
        let (participant, store) = Participant::open(home)?;
        let Context { federation, verifier, .. } = &participant.context;
        if let Some(signer) =
            federation.committee.iter().find(|it| self.get_share_path(*it).exists())
        {
            bail!(
                "server {signer} has signed a plan in {}; use a new --dir",
                self.directory.display()
            );
        }
        let mut replay = participant.replay_commits(&[]);
        let head_index = replay.get_index() - replay.commits.len() as u64;
        let (mut ready, mut lagging, mut heads) = (ServerSet::EMPTY, ServerSet::EMPTY, Vec::new());
        for (server, export) in
            read_server_files::<Export>(federation, |it| self.get_export_path(it))
        {
            if export.last_index >= head_index { &mut ready } else { &mut lagging }.insert(server);
            let head = export
                .head
                .filter(|it| verifier.verify_quorum(&it.to_statement(), &it.quorum).is_ok());
            heads.push((server, head.map(|head| head.checkpoint), export.last_index));
        }
        // An export applies only at or above its head. Only one is in memory at a time.
        heads.sort_by_key(|(_, head, _)| head.map(|head| head.commit_index));
        for &(server, _, last_index) in &heads {
            if last_index > replay.get_index() {
                let export: Export = read_file(&self.get_export_path(server), federation)?;
                export.excerpts.iter().for_each(|excerpt| replay.apply_excerpt(excerpt));
            }
        }
        let replayed_index = replay.get_index();
        let start =
            self.execute_commits(&participant, store, replay.commits, participant.epoch + 1)?;
        for (server, head, last_index) in heads {
            if let Some(head) = head {
                check_export(&start, replayed_index, (server, head, last_index))?;
            }
        }
        let mut summary = format!("servers {ready:?} have exported and can sign");
        if !lagging.is_empty() {
            summary += &format!(
                "; servers {lagging:?} must run until they have downloaded the log, and export again"
            );
        }
        let quorum = federation.committee.get_quorum();
        ensure!(ready.len() >= quorum, "a quorum is {quorum} servers, but only {summary}");
        let (checkpoint, path) = (start.get_checkpoint(), self.get_plan_path());
        write_file(&path, federation, &Plan { checkpoint, excerpts: replay.excerpts })?;
        Ok(build_report(checkpoint, Some(path), &summary))
    }

    /// Step 3: leaves the old epoch and publishes this server's signature of the plan.
    pub fn sign_plan(&self, home: &Home) -> Result<StepReport> {
        let (mut participant, store) = Participant::open(home)?;
        let context = participant.context.clone();
        let Plan { checkpoint, excerpts } = read_file(&self.get_plan_path(), &context.federation)?;
        let (epoch, own_epoch) = (checkpoint.commit_index.get_epoch(), participant.epoch);
        if !(epoch == own_epoch && participant.has_signed(checkpoint)) {
            ensure!(
                (own_epoch + 1..=Epoch::MAX.min(own_epoch + MAX_EPOCH_INCREMENT)).contains(&epoch),
                "the plan starts epoch {epoch}, but this server has entered epoch {own_epoch} with \
                 another plan; to start over, use a new --dir and create the plan on this server"
            );
            let replay = participant.replay_commits(&excerpts);
            let start = self.execute_commits(&participant, store, replay.commits, epoch)?;
            compare_with_plan(start.get_checkpoint(), checkpoint)?;
            participant.store_signed_plan(&Plan { checkpoint, excerpts: replay.excerpts })?;
        }
        participant.enter_epoch(epoch, false)?;
        let path = self.get_share_path(context.own_index);
        let share = context.signer.sign_statement(&Statement::Checkpoint(checkpoint));
        write_file(&path, &context.federation, &share)?;
        let quorum = context.federation.committee.get_quorum();
        let advice = format!("run `rampart resume finish` once {quorum} servers have signed");
        Ok(build_report(checkpoint, Some(path), &advice))
    }

    /// Step 4: enters the epoch that a quorum has signed, and stores its first block if this server
    /// can compute it. Otherwise the server downloads it.
    pub fn install_epoch(&self, home: &Home) -> Result<StepReport> {
        let (mut participant, store) = Participant::open(home)?;
        let context = participant.context.clone();
        let Plan { checkpoint, excerpts } = read_file(&self.get_plan_path(), &context.federation)?;
        let quorum = self.aggregate_shares(&context, checkpoint)?;
        let (epoch, own_epoch) = (checkpoint.commit_index.get_epoch(), participant.epoch);
        ensure!(
            epoch >= own_epoch,
            "the plan starts epoch {epoch}, but this server has entered epoch {own_epoch}"
        );
        let mut start = None;
        if context.federation.epoch < epoch {
            // A shorter log of another branch halts the server when it connects.
            let head = participant.head.as_ref().map(|head| head.certificate.checkpoint);
            ensure!(
                head.is_none_or(
                    |it| it.log_size < checkpoint.log_size || it.log_root == checkpoint.log_root
                ),
                "the resume has voided entries of this server; move {} away and repeat this command",
                home.get_data_directory().display()
            );
            let commits = participant.replay_commits(&excerpts).commits;
            start = Some(self.execute_commits(&participant, store, commits, epoch)?);
        }
        participant.enter_epoch(epoch, participant.is_recovering())?;
        if let Some(start) = start.filter(|start| start.get_checkpoint() == checkpoint) {
            start.store_block(quorum)?;
        }
        Ok(build_report(checkpoint, None, "start the server, and add epoch.json to its backup"))
    }

    /// Returns the path of the plan.
    pub fn get_plan_path(&self) -> PathBuf {
        self.directory.join("plan.bin")
    }

    fn get_export_path(&self, server: ServerIndex) -> PathBuf {
        self.directory.join(format!("export-{server}.bin"))
    }

    fn get_share_path(&self, server: ServerIndex) -> PathBuf {
        self.directory.join(format!("signature-{server}.bin"))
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

    fn aggregate_shares(
        &self,
        context: &Context,
        checkpoint: Checkpoint,
    ) -> Result<QuorumSignature> {
        let (mut shares, mut invalid_signers) = (ShareCollector::default(), ServerSet::EMPTY);
        for (server, share) in read_server_files(&context.federation, |it| self.get_share_path(it))
        {
            shares.insert(server, share);
        }
        let statement = Statement::Checkpoint(checkpoint);
        shares.try_aggregate(context, &statement, &mut invalid_signers).with_context(|| {
            format!(
                "a quorum is {} servers, but only servers {:?} have signed the plan",
                context.federation.committee.get_quorum(),
                shares.get_senders() - invalid_signers
            )
        })
    }
}

/// Fails if the log of `start`, which ends with the commit `replayed_index`, may lack an entry of
/// the export of `server`: one up to its `head`, or in the commits from there to `last_index`.
fn check_export(
    start: &EpochStart,
    replayed_index: CommitIndex,
    (server, head, last_index): (ServerIndex, Checkpoint, CommitIndex),
) -> Result<()> {
    ensure!(
        start.extends_checkpoint(head)?,
        "server {server} has certified entries up to position {} that this plan would void; \
         create the plan on that server, or see \"After a fork\" in docs/resume.md",
        head.log_size
    );
    ensure!(
        head.commit_index <= replayed_index || last_index <= head.commit_index,
        "server {server} has exported the commits after {}, but this server's replay ends at commit \
         {replayed_index}; create the plan on that server",
        head.commit_index
    );
    Ok(())
}

/// Fails unless the checkpoint that this server has `computed` is the `planned` one.
fn compare_with_plan(computed: Checkpoint, planned: Checkpoint) -> Result<()> {
    let (Position(computed_size), Position(planned_size)) = (computed.log_size, planned.log_size);
    let advice = match computed_size.cmp(&planned_size) {
        Ordering::Equal if computed == planned => return Ok(()),
        Ordering::Equal => "the entries differ; see \"After a fork\" in docs/resume.md",
        Ordering::Less => "run this server until it has downloaded the log, or skip to `finish`",
        Ordering::Greater => "a client may hold a receipt of the rest; export, and plan again",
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
