//! The stopped server of one operator in a resume.

use super::chain::{KnownChain, PlanChain};
use super::files::{Plan, PlanLineage, PlanSource, decode_file, encode_file};
use super::{
    EpochState, PlanSummary, ResumeHost, ResumeRecords, ResumeStore, ResumeWrite, ResumeWriter,
    StoppedServer,
};
use crate::Context;
use crate::consensus::{CommitReplay, DagExcerpt};
use crate::ledger::control::read_control_state;
use crate::ledger::{Keyring, read_member_context, remove_transitions};
use crate::protocol::{WalContents, WalRecord, WalWrite};
use anyhow::{Context as _, Result, anyhow};
use rampart_types::{
    CertifiedState, Checkpoint, CommitCertificate, ConfigurationNumber, Epoch, MemberId, Position,
    Round, Transition,
};
use std::sync::Arc;

/// A server's keys and its locked data directory.
pub(super) struct Participant {
    /// Verifies the vertices of the epoch and configuration in which the stored log ends.
    pub context: Context,
    /// Why this server cannot replay commits. `context` then has no signer.
    replay_error: Option<anyhow::Error>,
    member_id: MemberId,
    pub chain: KnownChain,
    pub epochs: EpochState,
    pub head: Option<CertifiedState>,
    /// The last certificate behind a damaged block.
    pub detached_certificate: Option<CommitCertificate>,
    /// The last plan that this server has signed, with all that it needs to compute that log again.
    signed_plan: Option<Plan>,
    /// The highest epoch for which `epoch.json` or the write-ahead log ends signing in earlier ones.
    recorded_epoch: Epoch,
    /// As they were when the step opened the server.
    records: ResumeRecords,
    pub writer: Box<dyn ResumeWriter>,
    pub hash_seed: u64,
    wal_contents: WalContents,
}

/// The commits that follow a server's stored log.
pub(super) struct OwnReplay {
    pub replay: CommitReplay,
    /// The round of the server's last vertex, if its log has lost the blocks that lead to it.
    pub detached_round: Option<Round>,
}

impl Participant {
    /// Locks and recovers the server of `host`, which must be a member at the end of its log.
    pub fn open(host: &dyn ResumeHost) -> Result<(Self, Box<dyn ResumeStore>)> {
        let (mut participant, store) = Self::open_any_role(host)?;
        participant.replay_error.take().map_or(Ok((participant, store)), Err)
    }

    /// Like [`Self::open`], for the steps that sign nothing.
    pub fn open_any_role(host: &dyn ResumeHost) -> Result<(Self, Box<dyn ResumeStore>)> {
        let StoppedServer { context, keyring, store, wal, mut records, writer, hash_seed } =
            host.open_server()?;
        let mut epochs = records.epochs;
        epochs.epoch = epochs.epoch.max(wal.get_epoch().unwrap_or_default());
        if records.has_entered_unchecked_epoch {
            epochs.followed_epoch = Some(context.federation.epoch);
        }
        // `epoch.json` has the epoch and the size of a plan that still binds this server.
        let signed_plan: Option<Plan> = records.signed_plan.take().and_then(|bytes| {
            decode_file(&bytes, context.federation.id)
                .inspect_err(|_| host.report_warning("signed-plan.bin is unreadable, and ignored"))
                .ok()
        });
        let recorded_epoch =
            epochs.signed_plan.map_or(epochs.epoch, |it| it.epoch.max(epochs.epoch));
        // `epoch.json` lacks the plan after a crash between the two writes.
        epochs.signed_plan = (signed_plan.as_ref().map(summarize_plan).into_iter())
            .chain(epochs.signed_plan)
            .filter(|plan| plan.epoch > epochs.epoch)
            .max_by_key(|plan| plan.epoch);
        let chain = KnownChain::read(&context, &*store, &records.transitions);
        let member_id = keyring.get_member_id();
        let (context, replay_error) = match read_context(context.clone(), keyring, &*store) {
            Ok(context) => (context, None),
            Err(error) => {
                (Context::for_non_member(context.federation, context.verifier), Some(error))
            }
        };
        let participant = Self {
            context,
            replay_error,
            member_id,
            chain,
            epochs,
            head: store.get_head(),
            detached_certificate: store.find_last_detached_state()?.map(|state| state.certificate),
            signed_plan,
            recorded_epoch,
            records,
            writer,
            hash_seed,
            wal_contents: wal,
        };
        Ok((participant, store))
    }

    /// Makes `context` verify the signers of `chain`, unless the stored log ends with those members.
    pub fn select_signers(&mut self, chain: &PlanChain) {
        let digest = chain.signer_chain.get_latest_configuration().committee_digest;
        if !self.can_replay() || self.context.federation.configuration.committee_digest != digest {
            self.context = self.chain.build_observer_context(&chain.signer_chain, self.member_id);
            self.replay_error.get_or_insert_with(|| anyhow!("the log ends with other members"));
        }
    }

    /// Returns whether this server can verify the vertices and execute the commits after its log.
    pub fn can_replay(&self) -> bool {
        self.replay_error.is_none()
    }

    /// Returns the highest round in the write-ahead log, if that is of the newest members of `chain`.
    pub fn find_round_of_signers(&self, chain: &PlanChain) -> Option<Round> {
        let handover = chain.signer_chain.find_last_handover();
        let first_number = handover.map(|it| it.change.number).unwrap_or_default();
        let records = self.wal_contents.records.iter();
        let rounds =
            records.filter(|it| matches!(it, WalRecord::Vertex { .. })).map(WalRecord::get_round);
        rounds.max().filter(|_| {
            self.wal_contents.get_configuration_number() >= first_number && !self.is_recovering()
        })
    }

    /// Replaces the chain of the home, and removes from `store` what `transitions` lack.
    pub fn store_transitions(
        &mut self,
        store: &mut dyn ResumeStore,
        transitions: &[Transition],
    ) -> Result<()> {
        let known = self.chain.list_transitions().iter();
        let kept_count = known.zip(transitions).take_while(|(known, kept)| known == kept).count();
        if kept_count < self.chain.list_transitions().len() {
            remove_transitions(store, ConfigurationNumber(kept_count as u32))?;
        }
        if self.records.transitions != transitions {
            self.writer.write_record(ResumeWrite::Transitions(transitions.to_vec()))?;
        }
        Ok(())
    }

    pub fn get_head(&self) -> Option<Checkpoint> {
        self.head.as_ref().map(|head| head.certificate.checkpoint)
    }

    pub fn get_log_size(&self) -> Position {
        self.get_head().map_or(Position(0), |head| head.log_size)
    }

    /// Returns the epoch in which the stored log ends.
    pub fn get_log_epoch(&self) -> Epoch {
        self.context.federation.epoch
    }

    /// Returns the highest epoch that this server has signed, entered or stored.
    pub fn get_used_epoch(&self) -> Epoch {
        let signed_epoch = self.epochs.signed_plan.map(|plan| plan.epoch).unwrap_or_default();
        signed_epoch.max(self.epochs.epoch).max(self.get_log_epoch())
    }

    /// Returns the highest epoch that a new plan must exceed. Unlike [`Self::get_used_epoch`], it also
    /// follows from the files that outlast a loss of `epoch.json`, and from an unfinished `sign`.
    pub fn get_highest_epoch(&self) -> Epoch {
        let transitions = self.chain.list_transitions().iter();
        (transitions.map(|it| it.certificate.checkpoint.commit_index.get_epoch()))
            .chain(self.records.signed_epoch.filter(|it| *it < Epoch::MAX))
            .fold(self.get_used_epoch(), Epoch::max)
    }

    pub fn has_signed(&self, checkpoint: Checkpoint) -> bool {
        self.signed_plan.as_ref().is_some_and(|plan| plan.checkpoint == checkpoint)
    }

    /// Returns whether release 0.2.0 has signed `checkpoint`. Its `sign` enters the epoch, archives
    /// no file, and stores no source.
    pub fn has_entered_by_signing(&self, checkpoint: Checkpoint) -> bool {
        self.has_signed(checkpoint)
            && self.signed_plan.iter().all(|it| it.lineage.sources.is_empty())
    }

    /// Returns whether the server has been unable to sign more since it signed `plan`.
    pub fn is_bound_to(&self, plan: &Plan) -> bool {
        self.has_signed(plan.checkpoint)
            && self.signed_plan.iter().all(|it| it.lineage.final_index == plan.lineage.final_index)
            && self.recorded_epoch >= plan.checkpoint.commit_index.get_epoch()
    }

    /// Returns the last signed plan, unless the stored log has reached or superseded it. Its
    /// checkpoint is missing if `signed-plan.bin` is.
    pub fn get_binding_plan(&self) -> Option<(PlanSummary, Option<Checkpoint>)> {
        let summary = self.epochs.signed_plan.or(self.signed_plan.as_ref().map(summarize_plan))?;
        let plan = self.signed_plan.as_ref().filter(|plan| summarize_plan(plan) == summary);
        let is_obsolete = self.get_log_epoch() >= summary.epoch
            || self.get_head().is_some_and(|head| head.supersedes_plan(summary.log_size));
        (!is_obsolete).then_some((summary, plan.map(|plan| plan.checkpoint)))
    }

    /// Returns whether this server may have signed commits that its replay lacks.
    pub fn has_lost_disk(&self, detached_round: Option<Round>) -> bool {
        // Entering an epoch discards the records of the log's epoch, and the mark of a loss.
        self.has_incomplete_disk(detached_round) || self.epochs.epoch > self.get_log_epoch()
    }

    /// Returns whether the disk lacks anything that this server has signed in its epoch.
    pub fn has_incomplete_disk(&self, detached_round: Option<Round>) -> bool {
        let (signing_floor, is_recovering) = self.wal_contents.get_signing_state();
        // A recovered server lacks what it signed before, until its log has passed those rounds.
        let gc_round = self.get_head().map(|head| head.gc_round).unwrap_or_default();
        is_recovering
            || gc_round < signing_floor
            || !self.records.is_confirmed
            || detached_round.is_some()
            || self.is_at_start_of_forced_epoch()
    }

    /// Until such an epoch has a commit, the other operators may have refused what it voids.
    fn is_at_start_of_forced_epoch(&self) -> bool {
        let epoch = self.get_log_epoch();
        Some(epoch) <= self.records.forced_epoch
            && self.get_head().is_some_and(|head| head.commit_index == epoch.get_start_index())
    }

    /// Returns whether the write-ahead log is known to be empty, stale or damaged.
    pub fn is_recovering(&self) -> bool {
        self.wal_contents.get_signing_state().1
    }

    /// Replays this server's own records and then calls `extend`, so that the result extends every
    /// checkpoint that this server has signed.
    pub fn replay_commits(
        &self,
        extend: impl FnOnce(&mut CommitReplay) -> Result<()>,
    ) -> Result<OwnReplay> {
        let own_excerpt = DagExcerpt::from(&self.wal_contents);
        let mut replay = CommitReplay::new(self.context.clone(), self.head.clone());
        let has_gap = replay.apply_excerpt(&own_excerpt).is_some();
        apply_excerpts(&mut replay, self.signed_plan.iter().flat_map(|plan| &plan.excerpts));
        extend(&mut replay)?;
        // Other servers' commits may have filled a gap before the own records.
        let detached_round = has_gap.then(|| replay.apply_excerpt(&own_excerpt)).flatten();
        let detached_round = detached_round.filter(|_| !self.is_recovering());
        Ok(OwnReplay { replay, detached_round })
    }

    /// Durably stores the `excerpts` that reproduce the log of `plan`, and ends all signing in earlier epochs.
    pub fn store_signed_plan(&mut self, plan: &Plan, excerpts: Vec<DagExcerpt>) -> Result<()> {
        let source = PlanSource {
            data_id: self.writer.read_or_create_data_id()?,
            kept_checkpoint: self.get_head(),
        };
        let (checkpoint, final_index) = (plan.checkpoint, plan.lineage.final_index);
        let lineage = PlanLineage { sources: vec![source], epoch_ends: Vec::new(), final_index };
        let plan = &Plan { checkpoint, excerpts, lineage };
        let bytes =
            encode_file(plan, self.context.federation.id).context("cannot store the plan")?;
        self.writer.write_record(ResumeWrite::SignedEpoch(checkpoint.commit_index.get_epoch()))?;
        self.writer.write_record(ResumeWrite::SignedPlan(bytes))?;
        self.epochs.signed_plan = Some(summarize_plan(plan));
        self.write_epochs()
    }

    /// Durably discards the records of earlier epochs. After a crash between the two writes, the
    /// server refuses to start until the step is repeated.
    pub fn enter_epoch(&mut self, plan: &Plan) -> Result<()> {
        let epoch = plan.checkpoint.commit_index.get_epoch();
        if self.epochs.epoch < epoch {
            // If `data/` is older than the plan and enters only now, the server has signed no vertex
            // in `epoch`, whatever it lost before. The files outside `data/` may be restored ones.
            // The list of sources is unsigned, so this `data/` must also have signed the plan.
            let is_first_entry = self.records.signed_epoch >= Some(epoch)
                && self.records.entered_epoch < epoch
                && plan.find_source(self.records.original_data_id).is_some();
            // A repeated step skips this block once the write-ahead log is in `epoch`.
            if is_first_entry {
                self.writer.write_record(ResumeWrite::Confirmation)?;
            }
            let write = WalWrite::start_dag(epoch, self.is_recovering() && !is_first_entry);
            self.writer.write_record(ResumeWrite::Wal(write))?;
        }
        let signed_plan = self.epochs.signed_plan.filter(|plan| plan.epoch > epoch);
        self.epochs = EpochState { epoch, signed_plan, followed_epoch: None };
        self.write_epochs()
    }

    /// Returns the size at which the stored log leaves each of its earlier epochs, up to the first
    /// unreadable certificate.
    pub fn list_epoch_ends(&self, store: &dyn ResumeStore) -> Vec<(Epoch, Position)> {
        let find_checkpoint = |position| {
            let state = store.find_state(position).ok()?;
            state.map(|it| it.certificate.checkpoint).or(self.get_head())
        };
        let find_end = |first: Position| {
            let epoch = find_checkpoint(first)?.commit_index.get_epoch();
            if epoch == self.get_log_epoch() {
                return None;
            }
            let (mut last, mut next) = (first, self.get_log_size() + 1);
            while last + 1 < next {
                let middle = Position(last.0.midpoint(next.0));
                match find_checkpoint(middle)?.commit_index.get_epoch() == epoch {
                    true => last = middle,
                    false => next = middle,
                }
            }
            // The first block of an epoch holds the uncertified commits of the previous one.
            let Checkpoint { commit_index, log_size, .. } = find_checkpoint(next)?;
            let is_first_block = commit_index == commit_index.get_epoch().get_start_index();
            Some(((epoch, if is_first_block { log_size } else { last }), next))
        };
        let ends = std::iter::successors(find_end(Position(1)), |(_, next)| find_end(*next));
        ends.map(|(end, _)| end).collect()
    }

    /// Returns a checkpoint beyond the stored log that the log of `plan` is known to extend, if no
    /// certificate behind the damaged block follows or contradicts it.
    pub fn find_kept_detached_checkpoint(&self, plan: &Plan) -> Option<Checkpoint> {
        let detached = self.detached_certificate.as_ref().map(|it| it.checkpoint);
        let signed_plan = self.signed_plan.as_ref().filter(|it| it.checkpoint == plan.checkpoint);
        (signed_plan.into_iter().chain([plan]))
            .filter_map(|plan| plan.find_source(self.records.stored_data_id)?.kept_checkpoint)
            .chain(detached.filter(|it| plan.continues_checkpoint(*it)))
            .filter(|kept| {
                (self.get_log_size() + 1..=plan.checkpoint.log_size).contains(&kept.log_size)
            })
            .find(|kept| {
                detached
                    .is_none_or(|it| it.log_size < kept.log_size || it.log_root == kept.log_root)
            })
    }

    /// Stores `epochs`, which lets the server start in that epoch.
    pub fn write_epochs(&mut self) -> Result<()> {
        self.writer.write_record(ResumeWrite::EnteredEpoch(self.epochs.epoch))?;
        self.writer.write_record(ResumeWrite::Epochs(self.epochs))
    }
}

/// Returns the context of the member with `keyring` in the configuration in which `store` ends (M13).
fn read_context(
    context: Context,
    keyring: Arc<dyn Keyring>,
    store: &dyn ResumeStore,
) -> Result<Context> {
    let context = if store.get_head().is_some_and(|head| head.resume_state.control.follows_change())
    {
        let state = read_control_state(&context.federation, store).context(
            "cannot read the active configuration; run the server until it has repaired its log",
        )?;
        read_member_context(context, keyring, (store, &state))
    } else {
        Some(context).filter(Context::is_member)
    };
    context.context(
        "this server is no member at the end of its log, or lacks its coin share; a member must \
         run until it has downloaded the log, and any other server follows a resume by itself",
    )
}

pub(super) fn apply_excerpts<'a>(
    replay: &mut CommitReplay,
    excerpts: impl IntoIterator<Item = &'a DagExcerpt>,
) {
    for excerpt in excerpts {
        replay.apply_excerpt(excerpt);
    }
}

fn summarize_plan(plan: &Plan) -> PlanSummary {
    let Checkpoint { commit_index, log_size, .. } = plan.checkpoint;
    PlanSummary { epoch: commit_index.get_epoch(), log_size }
}
