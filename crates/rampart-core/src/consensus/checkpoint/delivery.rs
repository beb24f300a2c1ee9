//! Hands commits to the ledger in order, once their batches have arrived.

use crate::Timestamp;
use crate::consensus::availability::Availability;
use crate::consensus::committer::OrderedCommit;
use crate::consensus::common::{ConsensusOutput, Effects};
use crate::protocol::LedgerRequest;
use rampart_types::{Batch, Checkpoint, CommitIndex, Round, ServerIndex};
use std::collections::VecDeque;

/// The number of commits that the ledger may have queued.
pub const MAX_UNEXECUTED_COMMITS: u64 = 16;

/// The ordered commits that the ledger has not been given.
#[derive(Default)]
pub struct Delivery {
    /// Each commit with the creation time of the latest own vertex in its history.
    commits: VecDeque<(OrderedCommit, Option<Timestamp>)>,
    /// The batch index at which the last check of a commit failed. The next one starts there.
    missing_index: usize,
}

impl Delivery {
    /// Queues the next commit.
    pub fn push(&mut self, commit: OrderedCommit, own_vertex_created_at: Option<Timestamp>) {
        self.commits.push_back((commit, own_vertex_created_at));
    }

    /// Drops the commits up to a checkpoint that the ledger has stored.
    pub fn skip_to(&mut self, checkpoint: &Checkpoint) {
        self.commits.retain(|(commit, _)| commit.index > checkpoint.commit_index);
    }

    /// Delivers the leading commits whose batches are all stored.
    pub fn deliver_commits(
        &mut self,
        effects: &mut Effects,
        store: &Availability,
        mut observe_delivery: impl FnMut(CommitIndex, (Round, ServerIndex), &Batch),
        executed_index: CommitIndex,
    ) {
        let mut is_ready = |(commit, _): &mut (OrderedCommit, _)| {
            let batch_count = commit.batches.len();
            let mut indexes =
                (0..batch_count).map(|offset| (self.missing_index + offset) % batch_count);
            commit.index <= executed_index + MAX_UNEXECUTED_COMMITS
                && indexes
                    .find(|index| store.get_batch(&commit.batches[*index].header).is_none())
                    .inspect(|index| self.missing_index = *index)
                    .is_none()
        };
        while let Some((commit, own_vertex_created_at)) = self.commits.pop_front_if(&mut is_ready) {
            let ordered = &commit.batches;
            let batches: Vec<_> = ordered
                .iter()
                .filter_map(|ordered| store.get_batch(&ordered.header).cloned())
                .collect();
            for (ordered, batch) in ordered.iter().zip(&batches) {
                observe_delivery(commit.index, (ordered.round, ordered.author), batch);
            }
            let commit = commit.into_commit(batches, own_vertex_created_at);
            effects.push(ConsensusOutput::Ledger(LedgerRequest::Execute(Box::new(commit))));
        }
    }
}
