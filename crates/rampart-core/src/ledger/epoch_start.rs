//! The block that ends an epoch's log and starts the next epoch (R6).

use super::effects::Effects;
use super::log::Log;
use super::{Application, CertifiedBlock, LedgerStore, StoreError};
use crate::Context;
use crate::protocol::{Commit, LogPrefix};
use rampart_types::{
    CertifiedState, Checkpoint, Coin, CommitCertificate, Epoch, Position, QuorumSignature,
    ResumeState, Round,
};

/// A stored log, followed by the entries of replayed commits.
pub struct EpochStart {
    log: Log,
    checkpoint: Checkpoint,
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
        while log.get_executed_index() < index {
            log.rebuild_replay_set(&mut Effects::default())?;
            if let Some(range) = log.store.get_corrupt_ranges().pop() {
                return Err(StoreError::Corrupt(range));
            }
            log.execute_commits(&mut Effects::default())?;
        }
        let last_commit = log.executed_commits.back().expect("the empty commit is executed");
        let checkpoint =
            Checkpoint { commit_index: epoch.get_start_index(), ..last_commit.checkpoint };
        Ok(Self { log, checkpoint })
    }

    /// Returns the checkpoint that `q` servers sign in order to start the epoch.
    pub fn get_checkpoint(&self) -> Checkpoint {
        self.checkpoint
    }

    /// Drops the replayed commits after the log of `planned`. Returns whether the checkpoint is
    /// `planned` afterwards, and otherwise changes nothing.
    pub fn shorten_to(&mut self, planned: Checkpoint) -> bool {
        let is_planned = |it: Checkpoint| {
            let Checkpoint { log_size, log_root, day, .. } = it;
            planned == Checkpoint { log_size, log_root, day, ..self.checkpoint }
        };
        let last_index = self.log.executed_commits.iter().position(|it| is_planned(it.checkpoint));
        let has_planned_head =
            self.log.store.get_head().is_some_and(|head| is_planned(head.certificate.checkpoint));
        let Some(commit_count) = last_index.map(|it| it + 1).or(has_planned_head.then_some(0))
        else {
            return false;
        };
        self.log.executed_commits.truncate(commit_count);
        self.checkpoint = planned;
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

    /// Makes the entries durable with `quorum`, the verified signature of the checkpoint.
    pub fn store_block(mut self, quorum: QuorumSignature) -> Result<(), StoreError> {
        let certificate = CommitCertificate { checkpoint: self.checkpoint, quorum };
        let state = CertifiedState { certificate, resume_state: ResumeState::default() };
        let mut block = CertifiedBlock { entries: Vec::new(), leaf_hashes: Vec::new(), state };
        for commit in self.log.executed_commits {
            block.entries.extend(commit.entries);
            block.leaf_hashes.extend(commit.leaf_hashes);
        }
        self.log.store.append(&block)?;
        self.log.store.sync()
    }
}
