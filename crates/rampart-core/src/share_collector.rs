//! Gathers the BLS shares of one coin or statement, and finds the invalid ones (S3).
//!
//! Shares are combined unchecked. After a failure, each share is checked once, in a [`ShareCheck`]
//! that the caller runs outside the consensus thread. A signer with an invalid share is remembered,
//! and causes no further failure: its later shares count only after a check of their own.

use crate::Context;
use rampart_types::crypto::{InvalidShares, ShareSubject, Verifier};
use rampart_types::{
    Committee, QuorumSignature, ServerIndex, ServerSet, SignatureShare, Statement,
};
use std::{collections::BTreeMap, fmt, sync::Arc};

/// The shares in one [`ShareCheck`], which then takes at most about 10 ms.
const CHECK_SHARE_COUNT: usize = 16;

type Shares = [(ServerIndex, SignatureShare)];

/// The servers that have sent an invalid share, aggregate or coin.
///
/// That proves no lie: a server whose log has diverged signs other checkpoints until it is repaired.
#[derive(Clone, Copy, Debug, Default)]
pub struct InvalidSigners {
    servers: ServerSet,
    /// Of all servers, those whose latest checked share was valid.
    verified: ServerSet,
}

impl InvalidSigners {
    /// Returns the servers, which are at most `f`.
    pub fn get_servers(self) -> ServerSet {
        self.servers
    }

    /// Adds `servers`. More than `f` include an honest one, so the set then starts again. Liars
    /// alone cannot cause that.
    pub fn add_servers(&mut self, committee: Committee, servers: ServerSet) {
        if !servers.is_subset(&self.servers) {
            let servers = servers - self.servers;
            tracing::warn!(?servers, "these servers have sent invalid shares, aggregates or coins");
        }
        self.servers |= servers;
        self.verified -= servers;
        if self.servers.len() > committee.get_max_faulty() {
            *self = Self::default();
        }
    }

    /// Records the `result` of a check.
    pub fn record_result(&mut self, committee: Committee, result: &ShareCheckResult) {
        self.verified |= result.valid_signers;
        self.add_servers(committee, result.invalid_signers);
    }
}

/// Whose shares a [`ShareCheck`] takes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum CheckScope {
    /// Those that may have caused a failed combination.
    OtherSigners,
    /// Those of the [`InvalidSigners`] whose latest checked share was valid, if the threshold needs them.
    RepairedSigners,
    /// The same for all [`InvalidSigners`]. Liars would cause `f` checks for each subject, so consensus
    /// uses it only once the other servers' shares are overdue.
    InvalidSigners,
}

impl CheckScope {
    /// The scopes, the more urgent first.
    pub const ALL: [Self; 3] = [Self::OtherSigners, Self::RepairedSigners, Self::InvalidSigners];
}

/// The pairing checks of a few shares.
pub struct ShareCheck {
    /// That of the shares' configuration.
    verifier: Arc<dyn Verifier>,
    subject: ShareSubject,
    shares: Vec<(ServerIndex, SignatureShare)>,
}

/// The outcome of a [`ShareCheck`].
#[derive(Debug)]
pub struct ShareCheckResult {
    pub subject: ShareSubject,
    pub valid_signers: ServerSet,
    pub invalid_signers: ServerSet,
}

impl ShareCheck {
    /// Returns the number of shares, which bounds that of the pairing checks.
    pub fn get_share_count(&self) -> usize {
        self.shares.len()
    }

    /// Checks the shares.
    pub fn run(self) -> ShareCheckResult {
        let signers: ServerSet = self.shares.iter().map(|(signer, _)| *signer).collect();
        let invalid_signers = self.verifier.find_invalid_shares(&self.subject, &self.shares);
        let valid_signers = signers - invalid_signers;
        ShareCheckResult { subject: self.subject, valid_signers, invalid_signers }
    }
}

impl fmt::Debug for ShareCheck {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "ShareCheck({} shares of {:?})", self.shares.len(), self.subject)
    }
}

/// The latest share of each server on one subject.
#[derive(Default)]
pub struct ShareCollector {
    senders: ServerSet,
    shares: BTreeMap<ServerIndex, SignatureShare>,
    /// The senders whose share is in an outstanding check.
    checking: ServerSet,
    valid: ServerSet,
    /// The servers whose share was invalid. Their next one waits for [`Self::clear_rejections`].
    rejected: ServerSet,
    /// Whether a combination has failed, so that only `valid` shares count.
    has_failed: bool,
}

impl ShareCollector {
    /// Stores `share` in place of any unchecked share of `sender`.
    pub fn insert(&mut self, sender: ServerIndex, share: SignatureShare) {
        if !self.valid.contains(sender) && !self.checking.contains(sender) {
            self.senders.insert(sender);
            self.shares.insert(sender, share);
        }
    }

    /// Returns the servers whose share is stored. It may be invalid.
    pub fn get_senders(&self) -> ServerSet {
        self.senders
    }

    /// Returns the servers whose share was invalid since the last [`Self::clear_rejections`].
    pub fn get_rejected(&self) -> ServerSet {
        self.rejected
    }

    /// Allows one more check for each server whose share was invalid. The caller must do so when a
    /// signature is overdue: a sender may have been repaired, and a quorum may need its new share.
    pub fn clear_rejections(&mut self) {
        self.rejected = ServerSet::EMPTY;
    }

    /// Returns whether a combination has failed.
    pub fn has_failed(&self) -> bool {
        self.has_failed
    }

    /// Returns the quorum signature of `statement`; see [`Self::try_combine`].
    pub fn try_aggregate(
        &mut self,
        context: &Context,
        statement: &Statement,
        invalid_signers: InvalidSigners,
    ) -> Option<QuorumSignature> {
        let quorum = context.federation.committee.get_quorum();
        let aggregate = |shares: &Shares| context.verifier.aggregate_shares(statement, shares);
        self.try_combine(quorum, invalid_signers, aggregate)
    }

    /// Returns the result of `combine` for `threshold` shares, once that many count. Otherwise the
    /// caller must run the checks of [`Self::take_check`], and try again.
    pub fn try_combine<T>(
        &mut self,
        threshold: usize,
        invalid_signers: InvalidSigners,
        combine: impl FnOnce(&Shares) -> Result<T, InvalidShares>,
    ) -> Option<T> {
        let signers = if self.has_failed { self.valid } else { self.get_usable(invalid_signers) };
        if signers.len() < threshold {
            return None;
        }
        let result = combine(&self.select_shares(signers, threshold));
        if result.is_err() && std::mem::replace(&mut self.has_failed, true) {
            // The keys are inconsistent, which `verify_genesis_keys` reports, or the subject has changed.
            self.rejected |= std::mem::take(&mut self.valid);
        }
        result.ok()
    }

    /// Returns the next check in `scope` that `threshold` shares of `subject` need.
    pub fn take_check(
        &mut self,
        context: &Context,
        subject: ShareSubject,
        invalid_signers: InvalidSigners,
        scope: CheckScope,
    ) -> Option<ShareCheck> {
        let threshold = match subject {
            ShareSubject::Coin(_) => context.federation.committee.get_weak_quorum(),
            ShareSubject::Statement(_) => context.federation.committee.get_quorum(),
        };
        let (stored, usable) = (self.senders - self.rejected, self.get_usable(invalid_signers));
        let select_missing = |signers: ServerSet| {
            ((usable.len() + 1..=(usable | signers).len()).contains(&threshold), signers - usable)
        };
        let (is_needed, signers) = match scope {
            CheckScope::OtherSigners => (self.has_failed && self.valid.len() < threshold, usable),
            CheckScope::RepairedSigners => select_missing(stored & invalid_signers.verified),
            CheckScope::InvalidSigners => select_missing(stored),
        };
        let signers = Some(signers - self.valid - self.checking);
        let signers = signers.filter(|signers| is_needed && !signers.is_empty())?;
        // A search ends at the threshold. Liars that it has not reached would each cause another one.
        let new_signers = Some(signers - invalid_signers.verified).filter(|it| !it.is_empty());
        let shares = self.select_shares(new_signers.unwrap_or(signers), CHECK_SHARE_COUNT);
        self.checking |= shares.iter().map(|(signer, _)| *signer).collect();
        Some(ShareCheck { verifier: context.verifier.clone(), subject, shares })
    }

    /// Takes the result of a check. It is ignored unless this collector has started that check.
    pub fn complete_check(&mut self, result: &ShareCheckResult) {
        let invalid_signers = result.invalid_signers & self.checking;
        self.valid |= result.valid_signers & self.checking;
        self.rejected |= invalid_signers;
        self.senders -= invalid_signers;
        self.checking -= result.valid_signers | invalid_signers;
    }

    /// Returns the senders whose share is valid, or is presumed to be.
    fn get_usable(&self, invalid_signers: InvalidSigners) -> ServerSet {
        self.valid | (self.senders - self.rejected - invalid_signers.servers)
    }

    fn select_shares(
        &self,
        signers: ServerSet,
        max_count: usize,
    ) -> Vec<(ServerIndex, SignatureShare)> {
        signers.iter().take(max_count).map(|signer| (signer, self.shares[&signer])).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rampart_types::Round;

    #[test]
    fn a_search_starts_with_the_signers_that_no_earlier_one_has_checked() {
        let contexts = crate::create_test_contexts(64, Default::default());
        let (context, subject) = (&contexts[0], ShareSubject::Coin(Round(1)));
        let invalid_signers =
            InvalidSigners { verified: ServerSet::from_prefix(60), ..Default::default() };
        let mut collector = ShareCollector { has_failed: true, ..Default::default() };
        for Context { own_index, signer, .. } in &contexts {
            collector.insert(*own_index, signer.sign_coin_share(Round(1)));
        }
        let check =
            collector.take_check(context, subject, invalid_signers, CheckScope::OtherSigners);
        assert_eq!(check.unwrap().run().valid_signers, (60..64).map(ServerIndex).collect());
    }
}
