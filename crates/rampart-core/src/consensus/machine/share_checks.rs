//! Gives the pairing checks of coin and checkpoint shares to the worker threads (S3).

use super::Consensus;
use crate::consensus::common::ConsensusOutput;
use crate::{CheckScope, ShareCheckResult};
use rampart_types::Statement;
use rampart_types::crypto::ShareSubject;

/// The checks that run in parallel. More would add checks that a completed signature no longer needs.
const MAX_SHARE_CHECK_COUNT: usize = 4;

impl Consensus {
    /// Starts the most urgent checks: coins before checkpoints, and the known invalid signers last.
    pub(super) fn start_share_checks(&mut self) {
        let (view, invalid_signers) = (&self.view, self.invalid_signers);
        for scope in CheckScope::ALL {
            while self.share_check_count < MAX_SHARE_CHECK_COUNT
                && let Some(check) =
                    (self.coins.take_check(&view.context, &view.dag, invalid_signers, scope))
                        .or_else(|| self.certifier.take_check(view, invalid_signers, scope))
            {
                self.share_check_count += 1;
                self.effects.counters.checked_share_count += check.get_share_count() as u64;
                self.effects.push(ConsensusOutput::CheckShares(check.into()));
            }
        }
    }

    pub(super) fn complete_share_check(&mut self, result: &ShareCheckResult) {
        self.share_check_count -= 1;
        self.invalid_signers.record_result(self.view.get_committee(), result);
        match result.subject {
            ShareSubject::Coin(round) => self.coins.complete_check(round, result),
            ShareSubject::Statement(Statement::Checkpoint(checkpoint)) => {
                self.certifier.complete_check(self.view.now, checkpoint.commit_index, result)
            }
            ShareSubject::Statement(_) => unreachable!("consensus signs only checkpoints"),
        }
    }
}
