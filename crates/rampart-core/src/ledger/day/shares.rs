//! Exchanges the shares of the current day's certificate (D4).

use crate::ledger::effects::Effects;
use crate::link::Backoff;
use crate::protocol::{LedgerMessage, LedgerReport};
use crate::{Context, ShareCollector, Timestamp};
use rampart_types::{
    Day, DayCertificate, Digest, ServerIndex, ServerSet, SignatureShare, Statement,
};
use std::time::Duration;

/// A signer sends its share to everyone once, and then asks for the shares that it lacks. So a
/// lost message or a restart delays a day by a retry only, and a normal day costs `n - 1` messages.
pub(in crate::ledger) struct DayShares {
    context: Context,
    request_timeout: Duration,
    day: Day,
    shares: ShareCollector,
    /// Shares of `day + 1`. Those of later days are dropped and requested when needed.
    early_shares: ShareCollector,
    invalid_signers: ServerSet,
    own_share: Option<SignatureShare>,
    is_certified: bool,
    backoff: Backoff,
    retry_at: Timestamp,
}

impl DayShares {
    pub fn new(context: Context, request_timeout: Duration, day: Day) -> Self {
        Self {
            context,
            request_timeout,
            day,
            shares: ShareCollector::default(),
            early_shares: ShareCollector::default(),
            invalid_signers: ServerSet::EMPTY,
            own_share: None,
            is_certified: false,
            backoff: Backoff::default(),
            retry_at: Timestamp::ZERO,
        }
    }

    pub fn is_signed(&self) -> bool {
        self.own_share.is_some()
    }

    pub fn get_share_count(&self) -> usize {
        self.shares.get_senders().len()
    }

    pub fn start_day(&mut self, day: Day, effects: &mut Effects) {
        let next = Self::new(self.context.clone(), self.request_timeout, day);
        let previous = std::mem::replace(self, next);
        if previous.is_certified {
            effects.send_report(LedgerReport::DayCertificate(None));
        }
        if day == previous.day + 1 {
            self.shares = previous.early_shares;
        }
        // More than `f` invalid signers mean that this server's own proof was wrong.
        if previous.invalid_signers.len() <= self.context.federation.committee.get_max_faulty() {
            self.invalid_signers = previous.invalid_signers;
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
        let is_missing = !self.is_certified && !self.shares.get_senders().contains(peer);
        self.send_own_share(ServerSet::from_iter([peer]), is_missing, effects);
    }

    /// Signs the day and collects its certificate. The caller has checked both conditions of D3.
    pub fn sign_and_collect(&mut self, proof_digest: Digest, effects: &mut Effects) {
        if self.is_certified {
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
        let quorum =
            self.shares.try_aggregate(&self.context, &statement, &mut self.invalid_signers);
        if let Some(quorum) = quorum {
            let certificate = DayCertificate { day: self.day, proof_digest, quorum };
            effects.send_report(LedgerReport::DayCertificate(Some(Box::new(certificate))));
            self.is_certified = true;
        } else if effects.check_deadline(self.retry_at) {
            self.send_own_share(members - self.shares.get_senders(), true, effects);
            self.retry_at = effects.now + self.backoff.take_delay(self.request_timeout);
            effects.schedule_poll(self.retry_at);
        }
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
            effects.multicast(peers, message);
        }
    }
}
