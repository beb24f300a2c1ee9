//! Gathers BLS shares on one statement into a quorum signature.

use crate::Context;
use rampart_types::{QuorumSignature, ServerIndex, ServerSet, SignatureShare, Statement};

/// The latest share of each server on one statement. Shares are not checked on arrival.
#[derive(Default)]
pub struct ShareCollector {
    senders: ServerSet,
    shares: Vec<(ServerIndex, SignatureShare)>,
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

    /// Returns the quorum signature once `q` valid shares are stored.
    ///
    /// Invalid shares are removed, and their senders are added to `invalid_signers`, whose shares are
    /// skipped. Each faulty server therefore causes at most one failed aggregation until the caller
    /// clears that set. The caller must do so when a signature is overdue: a sender may have been
    /// repaired, and a quorum may need its share.
    pub fn try_aggregate(
        &mut self,
        context: &Context,
        statement: &Statement,
        invalid_signers: &mut ServerSet,
    ) -> Option<QuorumSignature> {
        let quorum = context.federation.committee.get_quorum();
        while (self.senders - *invalid_signers).len() >= quorum {
            let candidates =
                self.shares.iter().filter(|(sender, _)| !invalid_signers.contains(*sender));
            let shares: Vec<_> = candidates.take(quorum).copied().collect();
            match context.verifier.aggregate_shares(statement, &shares) {
                Ok(signature) => return Some(signature),
                Err(error) => {
                    tracing::warn!(%error, "skipping certificate shares of these servers");
                    self.shares.retain(|(sender, _)| !error.0.contains(*sender));
                    self.senders -= *error.0;
                    *invalid_signers |= *error.0;
                }
            }
        }
        None
    }
}
