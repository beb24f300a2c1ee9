//! The block that ends an epoch's log and starts the next epoch (R6).

use super::chain::store_final_state;
use super::control::ControlState;
use super::effects::Effects;
use super::log::Log;
use super::{Application, CertifiedBlock, HaltReason, LedgerStore, StoreError};
use crate::Context;
use crate::protocol::{Commit, LogPrefix};
use rampart_types::{
    CertifiedState, Checkpoint, Coin, CommitCertificate, CommitIndex, ControlSummary, Epoch,
    Position, QuorumSignature, ResumeState, Round,
};

/// A stored log, followed by the entries of replayed commits.
pub struct EpochStart {
    log: Log,
    checkpoint: Checkpoint,
    /// That of an empty DAG, with the control state after the entries of `checkpoint`.
    resume_state: ResumeState,
}

/// Returns what an epoch that starts after `log_size` entries certifies, if the signers of `planned`
/// start it. At a final position that is the transition, unless only the next members can sign (M13).
fn select_summary(
    state: &ControlState,
    log_size: Position,
    planned: &Checkpoint,
) -> ControlSummary {
    let configuration = state.get_configuration();
    let has_new_signers = configuration.committee_digest == configuration.digest
        && planned.committee_digest == configuration.digest;
    if has_new_signers { state.get_summary() } else { state.get_first_summary(log_size) }
}

impl EpochStart {
    /// Executes `commits`, which follow the head of `store`, and stores nothing.
    pub fn execute(
        context: Context,
        store: Box<dyn LedgerStore>,
        application: Box<dyn Application>,
        mut commits: Vec<Commit>,
        epoch: Epoch,
        hash_seed: u64,
    ) -> Result<Self, StoreError> {
        let mut log = Log::open(context, store, application, hash_seed)?;
        // An empty commit gives the checkpoint of an empty DAG.
        let index = log.get_head().commit_index + commits.len() as u64 + 1;
        commits.push(Commit {
            index,
            gc_round: Round(0),
            coin: Coin::default(),
            batches: Vec::new(),
            day_certificates: Vec::new(),
            resume_state: ResumeState::default(),
            own_vertex_created_at: None,
        });
        commits.into_iter().for_each(|commit| log.enqueue_commit(Box::new(commit)));
        // M13: the commits after a final one are discarded, and so is the empty one.
        while log.has_queued_commits() {
            log.rebuild_replay_set(&mut Effects::default())?;
            (log.control.restore_state(&*log.store, &mut Effects::default())).map_err(
                |reason| match reason {
                    HaltReason::Store(error) => error,
                    reason => StoreError::Io(reason.to_string()),
                },
            )?;
            if let Some(range) = log.store.get_corrupt_ranges().pop() {
                return Err(StoreError::Corrupt(range));
            }
            if log.has_lacked_snapshot() {
                return Err(StoreError::Io(super::snapshot::NO_SNAPSHOT_MESSAGE.into()));
            }
            log.execute_commits(&mut Effects::default())?;
        }
        let last_commit = log.executed_commits.back().expect("a commit is executed");
        let control = select_summary(
            &last_commit.control_state,
            last_commit.checkpoint.log_size,
            &last_commit.checkpoint,
        );
        let resume_state = ResumeState { control, ..ResumeState::default() };
        let checkpoint = Checkpoint {
            commit_index: epoch.get_start_index(),
            resume_digest: resume_state.compute_digest(),
            ..last_commit.checkpoint
        };
        Ok(Self { log, checkpoint, resume_state })
    }

    /// Returns the checkpoint that `q` servers sign in order to start the epoch.
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    /// Returns the index of the last executed commit. Those after a final commit are discarded.
    pub fn get_executed_index(&self) -> CommitIndex {
        self.log.get_executed_index()
    }

    /// Returns the index of the last executed commit, if that is a final one after which other keys sign.
    pub fn find_retiring_index(&self) -> Option<CommitIndex> {
        let commit = self.log.executed_commits.back()?;
        let next_digest = commit.control_state.get_configuration().committee_digest;
        (commit.checkpoint.committee_digest != next_digest)
            .then_some(commit.checkpoint.commit_index)
    }

    /// Drops the replayed commits after the log of `planned`. Returns whether the checkpoint is
    /// `planned` afterwards, and otherwise changes nothing.
    pub fn shorten_to(&mut self, planned: Checkpoint) -> bool {
        let head = self
            .log
            .store
            .get_head()
            .zip(self.log.control.get_state())
            .map(|(head, state)| (0, head.certificate.checkpoint, state));
        let commits = (1..).zip(&self.log.executed_commits);
        let ends = commits.map(|(count, it)| (count, it.checkpoint, &it.control_state));
        let planned_end = ends.chain(head).find_map(|(commit_count, checkpoint, control_state)| {
            let Checkpoint { log_size, log_root, day, .. } = checkpoint;
            let control = select_summary(control_state, log_size, &self.checkpoint);
            let resume_state = ResumeState { control, ..ResumeState::default() };
            let resume_digest = resume_state.compute_digest();
            (planned == Checkpoint { log_size, log_root, day, resume_digest, ..self.checkpoint })
                .then_some((commit_count, resume_state))
        });
        let Some((commit_count, resume_state)) = planned_end else { return false };
        self.log.executed_commits.truncate(commit_count);
        (self.checkpoint, self.resume_state) = (planned, resume_state);
        true
    }

    /// Returns whether this log starts with that of `checkpoint`.
    pub fn extends_checkpoint(&self, checkpoint: Checkpoint) -> Result<bool, StoreError> {
        let prefix = LogPrefix::from(checkpoint);
        if prefix.size > self.log.get_head().log_size {
            return Ok(self.log.executed_commits.iter().any(|it| prefix == it.checkpoint.into()));
        }
        Ok(prefix.size == Position(0) || self.log.store.read_root(prefix.size)? == prefix.root)
    }

    /// Makes the entries durable with `quorum`, the verified signature of the checkpoint, or of that of
    /// the commit at [`Self::find_retiring_index`].
    pub fn store_block(mut self, quorum: QuorumSignature) -> Result<(), StoreError> {
        let commit_index = self.find_retiring_index().unwrap_or(self.checkpoint.commit_index);
        let checkpoint = Checkpoint { commit_index, ..self.checkpoint };
        let certificate = CommitCertificate { checkpoint, quorum };
        let state = CertifiedState { certificate, resume_state: self.resume_state };
        let mut block = CertifiedBlock { entries: Vec::new(), leaf_hashes: Vec::new(), state };
        let control_state = self
            .log
            .executed_commits
            .back()
            .map(|it| &it.control_state)
            .or(self.log.control.get_state())
            .cloned()
            .expect("the control state is restored");
        for commit in self.log.executed_commits {
            block.entries.extend(commit.entries);
            block.leaf_hashes.extend(commit.leaf_hashes);
        }
        store_final_state(&mut *self.log.store, &control_state, &block.state)?;
        self.log.store.append(&block)?;
        self.log.store.sync()
    }
}
