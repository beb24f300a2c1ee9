//! Checks that honest servers sign and serve one checkpoint at each index (P1, P2), and that
//! freshness claims are true (R5, Z5).

use super::Violation;
use rampart_types::{Checkpoint, CommitIndex, Epoch, Position, ServerIndex, ServerSet};
use std::{collections::BTreeMap, time::Duration};

struct SignedCheckpoint {
    checkpoint: Checkpoint,
    honest_signers: ServerSet,
}

/// Every checkpoint that an honest server has signed or served.
///
/// A checkpoint is certifiable once the liars could complete the honest shares to a certificate.
/// The run must later pass every certifiable index, so comparing all later checkpoints with the
/// recorded ones also checks that whatever was certifiable survives.
#[derive(Default)]
pub struct AgreementChecker {
    checkpoints: BTreeMap<CommitIndex, SignedCheckpoint>,
    /// Each time at which the highest certifiable index rose, with that index.
    certifiable_indexes: Vec<(Duration, CommitIndex)>,
    /// The last certifiable checkpoint of each epoch.
    pub certifiable_checkpoints: BTreeMap<Epoch, Checkpoint>,
    /// The last plan that each server has signed.
    signed_plans: BTreeMap<ServerIndex, Checkpoint>,
}

impl AgreementChecker {
    /// Returns the highest index that was certifiable before `time`.
    pub fn get_certifiable_index(&self, time: Duration) -> CommitIndex {
        let count = self.certifiable_indexes.partition_point(|(since, _)| *since < time);
        self.certifiable_indexes[..count].last().map_or(CommitIndex(0), |(_, index)| *index)
    }

    /// Returns the size of the longest certifiable log.
    pub fn get_certifiable_size(&self) -> Position {
        self.certifiable_checkpoints.values().map(|it| it.log_size).max().unwrap_or_default()
    }

    /// Records a share that an honest server has sent. The liars need `required_share_count` of them.
    pub fn observe_share(
        &mut self,
        now: Duration,
        server: ServerIndex,
        checkpoint: Checkpoint,
        required_share_count: usize,
    ) -> Result<(), Violation> {
        let index = checkpoint.commit_index;
        let signers = self.record_checkpoint(server, checkpoint)?;
        signers.insert(server);
        if signers.len() < required_share_count {
            return Ok(());
        }
        if index > self.get_certifiable_index(Duration::MAX) {
            self.certifiable_indexes.push((now, index));
        }
        let last = self.certifiable_checkpoints.entry(index.get_epoch()).or_insert(checkpoint);
        *last = std::cmp::max_by_key(*last, checkpoint, |it| it.commit_index);
        Ok(())
    }

    /// Checks that `server` has signed no other plan of this or a later epoch (R6).
    pub fn observe_plan_signature(
        &mut self,
        server: ServerIndex,
        planned: Checkpoint,
    ) -> Result<(), Violation> {
        let index = planned.commit_index;
        if index != index.get_epoch().get_start_index() {
            // It is the checkpoint of a final commit.
            return self.record_checkpoint(server, planned).map(drop);
        }
        match self.signed_plans.insert(server, planned) {
            Some(previous) if previous != planned && previous.commit_index >= index => {
                Err(Violation::ConflictingCheckpoint { server, index })
            }
            _ => Ok(()),
        }
    }

    /// Checks a served checkpoint, and the claim that it holds all that was saved before `fresh_at`.
    pub fn observe_served(
        &mut self,
        server: ServerIndex,
        checkpoint: Checkpoint,
        fresh_at: Option<Duration>,
    ) -> Result<(), Violation> {
        let index = checkpoint.commit_index;
        self.record_checkpoint(server, checkpoint)?;
        match fresh_at.map(|fresh_at| (fresh_at, self.get_certifiable_index(fresh_at))) {
            Some((fresh_at, saved)) if saved > index => {
                Err(Violation::StaleClaim { server, served: index, fresh_at, saved })
            }
            _ => Ok(()),
        }
    }

    /// Checks that the `served` log holds all entries that were certifiable before `fresh_at`.
    pub fn check_confirmation(
        &self,
        server: ServerIndex,
        served: Option<Checkpoint>,
        fresh_at: Duration,
    ) -> Result<(), Violation> {
        let saved = self.get_certifiable_index(fresh_at);
        let (served, size) = served.map(|it| (it.commit_index, it.log_size)).unwrap_or_default();
        match self.checkpoints.get(&saved).is_some_and(|it| it.checkpoint.log_size > size) {
            true => Err(Violation::StaleClaim { server, served, fresh_at, saved }),
            false => Ok(()),
        }
    }

    /// Returns the honest signers of `checkpoint`, unless its index has another checkpoint.
    fn record_checkpoint(
        &mut self,
        server: ServerIndex,
        checkpoint: Checkpoint,
    ) -> Result<&mut ServerSet, Violation> {
        let index = checkpoint.commit_index;
        let honest_signers = ServerSet::EMPTY;
        let signed = self
            .checkpoints
            .entry(index)
            .or_insert(SignedCheckpoint { checkpoint, honest_signers });
        if signed.checkpoint != checkpoint {
            return Err(Violation::ConflictingCheckpoint { server, index });
        }
        Ok(&mut signed.honest_signers)
    }
}
