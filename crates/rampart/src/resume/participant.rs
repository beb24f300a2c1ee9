//! The stopped server of one operator in a resume.

use super::files::{Plan, PlanLineage, PlanSource, read_file, write_file};
use crate::output::print_diagnostic;
use anyhow::{Context as _, Result, ensure};
use rampart_core::Context;
use rampart_core::consensus::{CommitReplay, DagExcerpt};
use rampart_core::ledger::control::read_control_state;
use rampart_core::ledger::{LedgerStore, read_member_context};
use rampart_core::protocol::WalContents;
use rampart_server::{EpochState, Home, HomeKeyring, PlanSummary, RollbackDetector};
use rampart_storage::{LogStore, Wal, atomic_file::replace_file};
use rampart_types::{
    CertifiedState, Checkpoint, CommitCertificate, Epoch, Federation, Position, Round,
};
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;

/// The file in `data/` that holds the last epoch whose plan this `data/` has signed.
const SIGNER_MARKER_NAME: &str = "signed-epoch";
/// The file in `data/` that holds [`Participant::forced_epoch`].
const FORCED_MARKER_NAME: &str = "forced-epoch";

/// A server's keys and its locked data directory.
pub(super) struct Participant {
    home: Home,
    /// Verifies the vertices of the epoch and configuration in which the stored log ends.
    pub context: Context,
    pub epochs: EpochState,
    pub head: Option<CertifiedState>,
    /// The last certificate behind a damaged block.
    pub detached_certificate: Option<CommitCertificate>,
    /// The last plan that this server has signed, with all that it needs to compute that log again.
    signed_plan: Option<Plan>,
    /// The highest epoch for which `epoch.json` or the write-ahead log ends signing in earlier ones.
    recorded_epoch: Epoch,
    /// The last epoch that this `data/` has entered or followed only through `--discard-after`.
    forced_epoch: Option<Epoch>,
    pub stamp: RollbackDetector,
    wal: Wal,
    wal_contents: WalContents,
}

/// The commits that follow a server's stored log.
pub(super) struct OwnReplay {
    pub replay: CommitReplay,
    /// The round of the server's last vertex, if its log has lost the blocks that lead to it.
    pub detached_round: Option<Round>,
}

impl Participant {
    /// Locks and recovers the data directory of `home`.
    pub fn open(home: &Home) -> Result<(Self, LogStore)> {
        let (federation, keys) = (home.read_federation()?, home.read_member_keys()?);
        check_owner(home, rustix::process::geteuid().as_raw())?;
        let storage = home
            .open_storage(&federation, keys, &home.read_config()?)
            .context("a resume needs the data directory of a stopped server")?;
        let mut epochs = home.read_epoch_state(federation.id)?;
        epochs.epoch = epochs.epoch.max(storage.wal_contents.get_epoch().unwrap_or_default());
        if home.has_entered_unchecked_epoch(&storage)? {
            epochs.followed_epoch = Some(storage.get_log_epoch());
        }
        let plan_path = home.get_signed_plan_path();
        let has_signed_plan = (plan_path.try_exists())
            .with_context(|| format!("cannot read {}", plan_path.display()))?;
        // `epoch.json` has the epoch and the size of a plan that still binds this server.
        let signed_plan: Option<Plan> =
            (has_signed_plan.then(|| read_file(&plan_path, &federation))).and_then(|result| {
                let path = plan_path.display();
                result
                    .inspect_err(|_| {
                        print_diagnostic(format_args!("warning: {path} is unreadable, and ignored"))
                    })
                    .ok()
            });
        let recorded_epoch =
            epochs.signed_plan.map_or(epochs.epoch, |it| it.epoch.max(epochs.epoch));
        // `epoch.json` lacks the plan after a crash between the two writes.
        epochs.signed_plan = (signed_plan.as_ref().map(summarize_plan).into_iter())
            .chain(epochs.signed_plan)
            .filter(|plan| plan.epoch > epochs.epoch)
            .max_by_key(|plan| plan.epoch);
        let head = storage.log_store.get_head();
        let head_index = head.as_ref().map(|head| head.certificate.checkpoint.commit_index);
        let federation =
            Federation { epoch: head_index.unwrap_or_default().get_epoch(), ..federation };
        let context = read_context(home, federation, &storage.log_store)?;
        let detached_state = storage.log_store.find_last_detached_state()?;
        let participant = Self {
            home: home.clone(),
            context,
            epochs,
            head,
            detached_certificate: detached_state.map(|state| state.certificate),
            signed_plan,
            recorded_epoch,
            forced_epoch: read_epoch_marker(home, FORCED_MARKER_NAME),
            stamp: RollbackDetector::open(home),
            wal: storage.wal,
            wal_contents: storage.wal_contents,
        };
        Ok((participant, storage.log_store))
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

    pub fn has_signed(&self, checkpoint: Checkpoint) -> bool {
        self.signed_plan.as_ref().is_some_and(|plan| plan.checkpoint == checkpoint)
    }

    /// Returns whether release 0.2.0 has signed `checkpoint`. Its `sign` enters the epoch, archives
    /// no file, and stores no source.
    pub fn has_entered_by_signing(&self, checkpoint: Checkpoint) -> bool {
        self.has_signed(checkpoint)
            && self.signed_plan.iter().all(|it| it.lineage.sources.is_empty())
    }

    /// Returns whether the server has been unable to sign more since it signed `checkpoint`.
    pub fn is_bound_to(&self, checkpoint: Checkpoint) -> bool {
        self.has_signed(checkpoint) && self.recorded_epoch >= checkpoint.commit_index.get_epoch()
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

    /// Returns whether this server may have signed commits that `own` lacks.
    pub fn has_lost_disk(&self, own: &OwnReplay) -> bool {
        // Entering an epoch discards the records of the log's epoch, and the mark of a loss.
        self.has_incomplete_disk(own) || self.epochs.epoch > self.get_log_epoch()
    }

    fn has_incomplete_disk(&self, own: &OwnReplay) -> bool {
        let (signing_floor, is_recovering) = self.wal_contents.get_signing_state();
        // A recovered server lacks what it signed before, until its log has passed those rounds.
        let gc_round = self.get_head().map(|head| head.gc_round).unwrap_or_default();
        is_recovering
            || gc_round < signing_floor
            || !self.stamp.is_confirmed()
            || own.detached_round.is_some()
            || self.is_at_start_of_forced_epoch()
    }

    /// Until such an epoch has a commit, the other operators may have refused what it voids.
    fn is_at_start_of_forced_epoch(&self) -> bool {
        let epoch = self.get_log_epoch();
        Some(epoch) <= self.forced_epoch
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

    /// Durably stores the `excerpts` that reproduce `checkpoint`, and ends all signing in earlier epochs.
    pub fn store_signed_plan(
        &mut self,
        checkpoint: Checkpoint,
        excerpts: Vec<DagExcerpt>,
    ) -> Result<()> {
        let source = PlanSource {
            data_id: self.stamp.read_or_create_id()?,
            kept_checkpoint: self.get_head(),
        };
        let lineage = PlanLineage { sources: vec![source], epoch_ends: Vec::new() };
        let plan = &Plan { checkpoint, excerpts, lineage };
        write_epoch_marker(&self.home, SIGNER_MARKER_NAME, checkpoint.commit_index.get_epoch())?;
        write_file(&self.home.get_signed_plan_path(), &self.context.federation, plan)?;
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
            let signed_epoch = read_epoch_marker(&self.home, SIGNER_MARKER_NAME);
            let is_first_entry = signed_epoch >= Some(epoch)
                && self.stamp.read_entered_epoch() < epoch
                && plan.find_source(self.stamp.read_original_id()).is_some();
            // A repeated step skips this block once the write-ahead log is in `epoch`.
            if is_first_entry {
                self.stamp.renew_files();
            }
            self.wal_contents =
                self.wal.start_epoch(epoch, self.is_recovering() && !is_first_entry)?;
        }
        let signed_plan = self.epochs.signed_plan.filter(|plan| plan.epoch > epoch);
        self.epochs = EpochState { epoch, signed_plan, followed_epoch: None };
        self.write_epochs()
    }

    /// Returns the size at which the stored log leaves each of its earlier epochs, up to the first
    /// unreadable certificate.
    pub fn list_epoch_ends(&self, store: &LogStore) -> Vec<(Epoch, Position)> {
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
            .filter_map(|plan| plan.find_source(self.stamp.read_stored_id())?.kept_checkpoint)
            .chain(detached.filter(|it| plan.continues_checkpoint(*it)))
            .filter(|kept| {
                (self.get_log_size() + 1..=plan.checkpoint.log_size).contains(&kept.log_size)
            })
            .find(|kept| {
                detached
                    .is_none_or(|it| it.log_size < kept.log_size || it.log_root == kept.log_root)
            })
    }

    /// Records that the operator has accepted `epoch` although it may void receipts.
    pub fn write_forced_epoch(&self, epoch: Epoch) -> Result<()> {
        write_epoch_marker(&self.home, FORCED_MARKER_NAME, epoch)
    }

    /// Stores `epochs`, which lets the server start in that epoch.
    pub fn write_epochs(&self) -> Result<()> {
        self.stamp.write_entered_epoch(self.epochs.epoch)?;
        self.home.write_epoch_state(self.context.federation.id, self.epochs)
    }
}

/// Returns the context of the member of `home` in the configuration in which `store` ends (M13).
fn read_context(home: &Home, federation: Federation, store: &LogStore) -> Result<Context> {
    let keyring = Arc::new(HomeKeyring::open(home, Default::default())?);
    let context = keyring.build_first_context(Arc::new(federation))?;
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

/// Returns whether `data/` of `home` holds all that its stopped server has signed in its epoch.
pub(crate) fn has_intact_disk(home: &Home) -> Result<bool> {
    let (participant, _store) = Participant::open(home)?;
    Ok(!participant.has_incomplete_disk(&participant.replay_commits(|_| Ok(()))?))
}

pub(super) fn apply_excerpts<'a>(
    replay: &mut CommitReplay,
    excerpts: impl IntoIterator<Item = &'a DagExcerpt>,
) {
    for excerpt in excerpts {
        replay.apply_excerpt(excerpt);
    }
}

fn read_epoch_marker(home: &Home, name: &str) -> Option<Epoch> {
    std::fs::read_to_string(home.get_data_directory().join(name)).ok()?.parse().ok().map(Epoch)
}

fn write_epoch_marker(home: &Home, name: &str, epoch: Epoch) -> Result<()> {
    let path = home.get_data_directory().join(name);
    replace_file(&path, epoch.to_string().as_bytes())
        .with_context(|| format!("cannot write {}", path.display()))
}

fn summarize_plan(plan: &Plan) -> PlanSummary {
    let Checkpoint { commit_index, log_size, .. } = plan.checkpoint;
    PlanSummary { epoch: commit_index.get_epoch(), log_size }
}

/// Fails if the server could not open the files that `user_id` creates in its home.
pub(crate) fn check_owner(home: &Home, user_id: u32) -> Result<()> {
    let paths = [home.get_data_directory(), home.get_keys_directory()];
    let Some((path, metadata)) = paths.iter().find_map(|it| Some((it, it.metadata().ok()?))) else {
        return Ok(());
    };
    let owner_id = metadata.uid();
    ensure!(
        owner_id == user_id,
        "{} belongs to user {owner_id}, but this command runs as user {user_id}; repeat it with \
         `sudo -u '#{owner_id}'`",
        path.display()
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_owner_of_the_data_directory_may_run_a_step() {
        let directory = tempfile::tempdir().unwrap();
        let home = Home::new(directory.path());
        std::fs::create_dir(home.get_data_directory()).unwrap();
        let user_id = rustix::process::geteuid().as_raw();
        check_owner(&home, user_id).unwrap();
        let message = check_owner(&home, user_id + 1).unwrap_err().to_string();
        assert!(message.contains(&format!("sudo -u '#{user_id}'")), "{message}");
    }
}
