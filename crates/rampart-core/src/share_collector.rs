//! Gathers BLS shares on one statement into a quorum signature.

use crate::Context;
use rampart_types::crypto::{CheckBudget, InvalidShares};
use rampart_types::{QuorumSignature, ServerIndex, ServerSet, SignatureShare, Statement};

/// The latest share of each server on one statement. Shares are not checked on arrival.
#[derive(Default)]
pub struct ShareCollector {
    senders: ServerSet,
    shares: Vec<(ServerIndex, SignatureShare)>,
    /// The last failed aggregation, until its search is complete.
    failure: Option<InvalidShares>,
}

impl ShareCollector {
    /// Stores `share` in place of any earlier share of `sender`.
    pub fn insert(&mut self, sender: ServerIndex, share: SignatureShare) {
        if self.senders.insert(sender) {
            self.shares.push((sender, share));
        } else if let Some(entry) = self.shares.iter_mut().find(|entry| entry.0 == sender) {
            entry.1 = share;
        }
    }

    /// Returns the servers whose share is stored. It may be invalid.
    pub fn get_senders(&self) -> ServerSet {
        self.senders
    }

    /// Returns whether [`Self::try_aggregate`] has exhausted its budget, and must be called again.
    pub fn is_searching(&self) -> bool {
        self.failure.is_some()
    }

    /// Returns the quorum signature once `q` valid shares are stored, and the search for invalid ones
    /// is complete. That search continues within `budget`.
    ///
    /// Invalid shares are removed, and their senders are added to `invalid_signers`, whose shares are
    /// skipped. Each faulty server therefore causes at most one failed aggregation until the caller
    /// clears that set. The caller must do so when a signature is overdue: a sender may have been
    /// repaired, and a quorum may need its share. However often it does, the searches end, because
    /// a removed share returns only behind all others.
    pub fn try_aggregate(
        &mut self,
        context: &Context,
        statement: &Statement,
        invalid_signers: &mut ServerSet,
        budget: &mut CheckBudget,
    ) -> Option<QuorumSignature> {
        let quorum = context.federation.committee.get_quorum();
        loop {
            if let Some(failure) = &mut self.failure {
                let servers = failure.find_servers(budget);
                self.shares.retain(|(sender, _)| !servers.contains(*sender));
                self.senders -= servers;
                *invalid_signers |= servers;
                self.failure.take_if(|it| it.is_complete())?;
                tracing::warn!(
                    ?servers,
                    "skipping the invalid certificate shares of these servers"
                );
            }
            if (self.senders - *invalid_signers).len() < quorum {
                return None;
            }
            let candidates =
                self.shares.iter().filter(|(sender, _)| !invalid_signers.contains(*sender));
            let shares: Vec<_> = candidates.take(quorum).copied().collect();
            match context.verifier.aggregate_shares(statement, &shares) {
                Ok(signature) => return Some(signature),
                Err(failure) => self.failure = Some(failure),
            }
        }
    }
}
