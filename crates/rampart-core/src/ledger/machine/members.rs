//! Connects the chain and this server's membership to the other components of the ledger.

use super::Ledger;
use crate::ledger::chain::is_skipped_by;
use crate::ledger::membership::Situation;
use crate::ledger::{HaltReason, LedgerOutput, StoreError};
use crate::protocol::DataRequest;
use crate::{Context, Timestamp};
use rampart_types::{
    CommitCertificate, ConfigurationChain, ConfigurationNumber, ServerIndex, Transition,
};
use std::sync::Arc;

/// A server without a DAG asks for a peer's head this many times in a request timeout.
const HEAD_REQUESTS_PER_TIMEOUT: u32 = 10;
/// A download of more request timeouts than this ends far behind the peers' logs.
const MAX_DOWNLOAD_TIMEOUTS: u32 = 4;

/// The state of a ledger that finds its targets without consensus.
#[derive(Default)]
pub(super) struct HeadPoller {
    /// The chain that the components and the driver have been given.
    published_chain: Option<Arc<ConfigurationChain>>,
    next_request_at: Timestamp,
    /// When the stored log last had no target.
    download_started_at: Timestamp,
}

impl Ledger {
    /// Returns whether only the ledger can learn of later certificates.
    fn is_polling_heads(&self) -> bool {
        self.membership.needs_heads(&self.log) || self.chain.is_ahead_of(&self.log)
    }

    /// Takes an unverified `certificate` of `sender`. Returns whether the newest members have
    /// signed it, if it is valid.
    pub(super) fn observe_certificate(
        &mut self,
        sender: ServerIndex,
        certificate: &CommitCertificate,
    ) -> Result<bool, StoreError> {
        let (checkpoint, store) = (&certificate.checkpoint, &mut *self.log.store);
        self.chain.search_rollback(store, (sender, certificate), &mut self.effects)?;
        self.publish_chain();
        let is_current = self.chain.check_committee(sender, checkpoint, &mut self.effects)
            && self.chain.is_certificate_current(certificate);
        if is_current && self.is_polling_heads() {
            self.catch_up.follow_peer(
                &self.log,
                (sender, Box::new(certificate.clone())),
                &mut self.sources,
                &mut self.effects,
            );
        }
        Ok(is_current)
    }

    /// Takes an unverified `transition` of `sender`, which extends the chain or is of another branch.
    pub(super) fn handle_transition(
        &mut self,
        sender: ServerIndex,
        transition: &Transition,
    ) -> Result<(), HaltReason> {
        let is_skipped = is_skipped_by(&self.log, transition);
        if !is_skipped {
            self.chain.handle_transition(
                &mut *self.log.store,
                (sender, transition.clone()),
                &mut self.sources,
                &mut self.effects,
            )?;
            self.publish_chain();
        }
        if self.fork_detector.is_fork_proven() || self.chain.has_transition(transition) {
            return Ok(());
        }
        self.chain.request_previous_transition(sender, transition.change.number, &mut self.effects);
        if is_skipped || self.chain.has_replaced(&self.log, transition) {
            self.evidence.handle_other_transition(
                (&mut self.log, self.chain.get_chain()),
                sender,
                transition.certificate.clone(),
                &mut self.effects,
            )?;
        }
        Ok(())
    }

    /// Delays the next request after the reply of `sender`, and prefers another peer if it was no news.
    pub(super) fn complete_head_request(&mut self, sender: ServerIndex) {
        self.heads.next_request_at =
            self.effects.now + self.request_timeout / HEAD_REQUESTS_PER_TIMEOUT;
        if !self.catch_up.has_target() {
            self.sources.record_failure(sender);
        }
    }

    pub(super) fn start_dag(&mut self, number: ConfigurationNumber) {
        self.log.start_configuration(number);
        self.membership.dag_number = Some(number);
        // The previous DAG has ended, so it gets no day certificate of other members.
        if let Some(member) = self.membership.get_member(number).cloned()
            && self.day_shares.get_committee_digest()
                != Some(member.context.federation.configuration.committee_digest)
        {
            self.day_shares.replace_members(member.context, member.peers, &mut self.effects);
        }
    }

    /// Gives a changed chain to the components that verify certificates, and to the driver.
    pub(super) fn publish_chain(&mut self) {
        let chain = self.chain.get_chain().clone();
        if self
            .heads
            .published_chain
            .replace(chain.clone())
            .is_some_and(|it| Arc::ptr_eq(&it, &chain))
        {
            return;
        }
        self.catch_up.set_context(self.chain.build_context(true));
        self.evidence.set_context(self.chain.build_context(false));
        self.fork_detector.set_context(self.chain.build_context(false));
        if let Some(transition) =
            chain.find_last_handover().filter(|_| self.chain.is_ahead_of(&self.log))
            && transition.certificate.checkpoint.commit_index.get_epoch() == self.log.get_epoch()
        {
            self.catch_up.raise_target(Box::new(transition.certificate.clone()), &mut self.sources);
        }
        self.effects.outputs.push(LedgerOutput::Chain(chain));
    }

    /// Derives the peers, before any link to a new one can exist.
    pub(super) fn update_peers(&mut self) {
        let stored = (&*self.log.store, self.log.control.get_state().map(|it| &**it));
        if self.membership.observe_state(stored, self.chain.get_chain(), &mut self.effects) {
            let directory = self.membership.get_directory();
            self.sources.reconfigure(
                directory.get_members().get_committee(),
                directory.get_entries().len(),
            );
        }
    }

    /// Follows the blocks that this poll has appended. It must precede their `Configuration` report.
    pub(super) fn poll_membership(&mut self) -> Result<(), StoreError> {
        self.chain.poll(&mut self.log, &mut self.sources, &mut self.effects)?;
        self.chain.observe_target(self.catch_up.get_target());
        self.joining.set_target_unavailable(self.chain.lacks_current_source());
        self.publish_chain();
        self.update_peers();
        let is_polling_heads = self.is_polling_heads();
        let Self { log, heads, effects, membership, .. } = self;
        let chain = self.chain.get_chain();

        let committee_digest =
            log.control.get_state().map(|it| it.get_configuration().committee_digest);
        if committee_digest
            .zip(self.day_shares.get_committee_digest())
            .is_some_and(|it| it.0 != it.1)
        {
            let context = Context::for_non_member(
                self.context.federation.clone(),
                self.context.verifier.clone(),
            );
            self.day_shares.replace_members(
                context,
                membership.get_directory().get_members().clone(),
                effects,
            );
        }
        if !self.catch_up.has_target() {
            heads.download_started_at = effects.now;
        }
        // The log of a resume can end with empty commits before the target.
        if is_polling_heads
            && (!self.catch_up.has_target() || self.chain.lacks_current_source())
            && effects.check_deadline(heads.next_request_at)
        {
            self.sources.request_data(DataRequest::Head);
        }
        let is_lagging =
            effects.now > heads.download_started_at + self.request_timeout * MAX_DOWNLOAD_TIMEOUTS;
        let connected_peers = self.fork_detector.get_connected_peers();
        let is_caught_up = !is_polling_heads && !self.catch_up.has_target();
        membership.poll_addresses(connected_peers, is_caught_up, effects);
        if !self.fork_detector.is_fork_proven() {
            let has_assigned_history = self.history.has_verified_history(log)
                && self.missing_proofs.has_all_proofs(log, &self.record_writer);
            let situation =
                Situation { log, chain, connected_peers, is_lagging, has_assigned_history };
            membership.poll(&situation, &self.record_writer, effects);
        } else if let Some(state) = log.control.get_state() {
            // The resume that follows a fork needs the coin share, also on an emptied disk.
            membership.poll_coins(state, false, &self.record_writer, effects);
        }
        Ok(())
    }
}
