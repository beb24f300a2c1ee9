//! Exchanges the shares of the current day's certificate (D4).

use crate::ledger::effects::Effects;
use crate::link::{Backoff, PeerMap};
use crate::protocol::{LedgerMessage, LedgerReport};
use crate::{CheckScope, Context, InvalidSigners, ShareCollector, Timestamp};
use rampart_types::crypto::ShareSubject;
use rampart_types::{
    Day, DayCertificate, Digest, ServerIndex, ServerSet, SignatureShare, Statement,
};
use std::time::Duration;

/// A signer sends its share to everyone once, and then asks for the shares that it lacks. So a
/// lost message or a restart delays a day by a retry only, and a normal day costs `n - 1` messages.
pub(in crate::ledger) struct DayShares {
    context: Context,
    /// The methods take peer indexes, and the fields have member indexes.
    peers: PeerMap,
    request_timeout: Duration,
    day: Day,
    shares: ShareCollector,
    /// Shares of `day + 1`. Those of later days are dropped and requested when needed.
    early_shares: ShareCollector,
    /// Kept from day to day, until the members change.
    invalid_signers: InvalidSigners,
    own_share: Option<SignatureShare>,
    is_certified: bool,
    backoff: Backoff,
    retry_at: Timestamp,
}

impl DayShares {
    pub fn new(context: Context, request_timeout: Duration, day: Day) -> Self {
        Self {
            peers: PeerMap::new(context.federation.committee.iter()),
            context,
            request_timeout,
            day,
            shares: ShareCollector::default(),
            early_shares: ShareCollector::default(),
            invalid_signers: InvalidSigners::default(),
            own_share: None,
            is_certified: false,
            backoff: Backoff::default(),
            retry_at: Timestamp::ZERO,
        }
    }

    /// Returns the `committee_digest` of the members whose shares are collected, if this server is one.
    pub fn get_committee_digest(&self) -> Option<Digest> {
        self.context.is_member().then_some(self.context.federation.configuration.committee_digest)
    }

    /// Starts the day's collection again among the members of `context`.
    pub fn replace_members(&mut self, context: Context, peers: PeerMap, effects: &mut Effects) {
        (self.context, self.peers) = (context, peers);
        self.invalid_signers = InvalidSigners::default();
        self.start_day(self.day, effects);
    }

    pub fn is_signed(&self) -> bool {
        self.own_share.is_some()
    }

    pub fn get_share_count(&self) -> usize {
        (self.shares.get_senders() - self.shares.get_rejected()).len()
    }

    pub fn start_day(&mut self, day: Day, effects: &mut Effects) {
        let next = Self {
            peers: self.peers.clone(),
            invalid_signers: self.invalid_signers,
            ..Self::new(self.context.clone(), self.request_timeout, day)
        };
        let previous = std::mem::replace(self, next);
        if previous.is_certified {
            effects.send_report(LedgerReport::DayCertificate(None));
        }
        if day == previous.day + 1 {
            self.shares = previous.early_shares;
        }
    }

    pub fn handle_share(
        &mut self,
        sender: ServerIndex,
        day: Day,
        share: SignatureShare,
        is_reply_requested: bool,
        effects: &mut Effects,
    ) {
        let Some(sender) = self.peers.find_member(sender) else { return };
        if day == self.day {
            self.shares.insert(sender, share);
            if is_reply_requested {
                self.send_own_share(ServerSet::from_iter([sender]), false, effects);
            }
        } else if day == self.day + 1 {
            self.early_shares.insert(sender, share);
        }
    }

    /// Exchanges shares with a peer whose earlier connection may have lost them.
    pub fn handle_connection(&mut self, peer: ServerIndex, effects: &mut Effects) {
        let Some(peer) = self.peers.find_member(peer) else { return };
        let is_missing = !self.is_certified && !self.shares.get_senders().contains(peer);
        self.send_own_share(ServerSet::from_iter([peer]), is_missing, effects);
    }

    /// Signs the day and collects its certificate. The caller has checked both conditions of D3.
    pub fn sign_and_collect(&mut self, proof_digest: Digest, effects: &mut Effects) {
        if self.is_certified || !self.context.is_member() {
            return;
        }
        let statement = Statement::DayEnd { day: self.day, proof_digest };
        let members = self.context.federation.members;
        if self.own_share.is_none() {
            let share = self.context.signer.sign_statement(&statement);
            self.own_share = Some(share);
            self.shares.insert(self.context.own_index, share);
            self.send_own_share(members, false, effects);
            self.retry_at = effects.now + self.backoff.take_delay(self.request_timeout);
        }
        let quorum = self.shares.try_aggregate(&self.context, &statement, self.invalid_signers);
        if let Some(quorum) = quorum {
            let certificate = DayCertificate { day: self.day, proof_digest, quorum };
            effects.send_report(LedgerReport::DayCertificate(Some(Box::new(certificate))));
            self.is_certified = true;
        } else if self.run_check(statement) {
            effects.schedule_poll(effects.now);
        } else if effects.check_deadline(self.retry_at) {
            self.send_own_share(members - self.shares.get_senders(), true, effects);
            self.retry_at = effects.now + self.backoff.take_delay(self.request_timeout);
            let has_new_shares =
                !(self.shares.get_senders() & self.shares.get_rejected()).is_empty();
            self.shares.clear_rejections();
            effects.schedule_poll(if has_new_shares { effects.now } else { self.retry_at });
        }
    }

    /// Runs the next check of a few shares, and returns whether one was needed. Commits execute
    /// between two of them.
    fn run_check(&mut self, statement: Statement) -> bool {
        let subject = ShareSubject::Statement(statement);
        let take_check =
            |scope| self.shares.take_check(&self.context, subject, self.invalid_signers, scope);
        let Some(check) = CheckScope::ALL.into_iter().find_map(take_check) else { return false };
        let result = check.run();
        self.shares.complete_check(&result);
        self.invalid_signers.record_result(self.context.federation.committee, &result);
        true
    }

    fn send_own_share(
        &self,
        mut peers: ServerSet,
        is_reply_requested: bool,
        effects: &mut Effects,
    ) {
        if let Some(share) = self.own_share {
            peers.remove(self.context.own_index);
            let message = LedgerMessage::DayShare { day: self.day, share, is_reply_requested };
            effects.multicast(self.peers.map_to_peers(peers), message);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::create_test_contexts;

    const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

    /// Gives `shares` a share of each of `senders`, which is invalid if it is of `liar`.
    fn receive_shares(shares: &mut DayShares, effects: &mut Effects, senders: &[u16], liar: u16) {
        let (contexts, day) = (create_test_contexts(4, Default::default()), shares.day);
        for &sender in senders {
            let proof_digest = Digest([u8::from(sender == liar); 32]);
            let signer = &contexts[usize::from(sender)].signer;
            let share = signer.sign_statement(&Statement::DayEnd { day, proof_digest });
            shares.handle_share(ServerIndex(sender), day, share, false, effects);
        }
        // A failed aggregation, a check and a second aggregation take a poll each.
        (0..3).for_each(|_| shares.sign_and_collect(Digest([0; 32]), effects));
    }

    /// Returns server 0 after a valid share of server 1 and an invalid one of server 2.
    fn reject_share() -> (DayShares, Effects) {
        let context = create_test_contexts(4, Default::default()).remove(0);
        let mut shares = DayShares::new(context, REQUEST_TIMEOUT, Day(0));
        let mut effects = Effects::default();
        receive_shares(&mut shares, &mut effects, &[1, 2], 2);
        assert_eq!((shares.is_certified, shares.get_share_count()), (false, 2));
        (shares, effects)
    }

    #[test]
    fn an_invalid_share_has_no_effect_on_the_next_day() {
        let (mut shares, mut effects) = reject_share();
        shares.start_day(Day(1), &mut effects);
        receive_shares(&mut shares, &mut effects, &[1, 2], 3);
        assert!(shares.is_certified);
    }

    #[test]
    fn an_invalid_signer_causes_no_failure_on_the_next_day() {
        let (mut shares, mut effects) = reject_share();
        shares.start_day(Day(1), &mut effects);
        receive_shares(&mut shares, &mut effects, &[1, 2, 3], 2);
        assert!(shares.is_certified && !shares.shares.has_failed());
    }

    #[test]
    fn the_search_for_invalid_shares_spans_polls_and_retries() {
        let contexts = create_test_contexts(31, Default::default());
        let mut shares = DayShares::new(contexts[0].clone(), REQUEST_TIMEOUT, Day(0));
        let mut effects = Effects::default();
        let poll_count = (1..20).find(|minute| {
            for Context { own_index, signer, .. } in &contexts[1..] {
                let proof_digest = Digest([u8::from(own_index.0 % 3 == 1); 32]);
                let share = signer.sign_statement(&Statement::DayEnd { day: Day(0), proof_digest });
                shares.handle_share(*own_index, Day(0), share, false, &mut effects);
            }
            (effects.now, effects.deadline) = (Duration::from_secs(60 * minute), Timestamp::MAX);
            shares.sign_and_collect(Digest([0; 32]), &mut effects);
            assert!(shares.is_certified || effects.deadline == effects.now);
            shares.is_certified
        });
        assert!(matches!(poll_count, Some(3..=4)), "{poll_count:?}");
    }

    #[test]
    fn a_valid_share_replaces_an_invalid_one_at_the_next_retry() {
        let (mut shares, mut effects) = reject_share();
        receive_shares(&mut shares, &mut effects, &[2], 2);
        receive_shares(&mut shares, &mut effects, &[2], 3);
        assert!(!shares.is_certified, "server 2 caused a second aggregation before the retry");
        effects.now = shares.retry_at;
        receive_shares(&mut shares, &mut effects, &[], 3);
        assert!(shares.is_certified);
    }
}
