//! Removes the transitions that a resume has voided, before the log has reached their positions (M13).
//!
//! A restored home can have them. The certificates of this epoch then look like those of retired keys,
//! or name members that follow another transition.

use super::{ChainFetcher, read_chain, read_transition};
use crate::Timestamp;
use crate::ledger::effects::Effects;
use crate::ledger::log::ignore_read_error;
use crate::ledger::{DayRecordKey, LedgerStore, StoreError};
use crate::protocol::{DataRequest, LedgerMessage};
use rampart_types::{
    ChainRollback, CommitCertificate, ConfigurationChain, ConfigurationNumber, ServerIndex,
    Transition,
};
use std::{collections::BTreeMap, sync::Arc};

/// The comparisons of the chain with the logs of the peers.
#[derive(Default)]
pub(super) struct RollbackSearch {
    /// When each peer may next cause a comparison, which can cost the verification of a signature.
    next_start_at: BTreeMap<ServerIndex, Timestamp>,
    /// The transition that each peer has been asked for.
    requested_numbers: BTreeMap<ServerIndex, ConfigurationNumber>,
}

/// Durably removes the stored transitions to the configurations after `number`, the last one first.
pub fn remove_transitions(
    store: &mut dyn LedgerStore,
    number: ConfigurationNumber,
) -> Result<(), StoreError> {
    let numbers = (number.0 + 1..).map(ConfigurationNumber);
    let is_stored = |it: &_| ignore_read_error(read_transition(&*store, *it)).flatten().is_some();
    let stored_numbers: Vec<_> = numbers.take_while(is_stored).collect();
    (stored_numbers.into_iter().rev())
        .try_for_each(|it| store.write_day_record(DayRecordKey::Transition(it), &[]))
}

impl ChainFetcher {
    /// Returns whether the last transition is beyond the log, and of an epoch that a resume has ended.
    pub(super) fn may_have_void_transition(&self, store: &dyn LedgerStore) -> bool {
        self.chain.get_latest_epoch() < self.context.federation.epoch
            && self.find_unreached_transition(store).is_some()
    }

    fn find_unreached_transition(&self, store: &dyn LedgerStore) -> Option<&Transition> {
        let log_size = store.get_head().map(|it| it.certificate.checkpoint.log_size);
        let transitions = self.chain.list_transitions_after(ConfigurationNumber(0));
        transitions.iter().find(|it| Some(it.certificate.checkpoint.log_size) > log_size)
    }

    /// Checks whether the unverified `certificate` of `sender` shows that transitions are void.
    pub fn search_rollback(
        &mut self,
        store: &mut dyn LedgerStore,
        (sender, certificate): (ServerIndex, &CommitCertificate),
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let checkpoint = &certificate.checkpoint;
        if self.chain.is_current_checkpoint(checkpoint) || !self.may_have_void_transition(&*store) {
            return Ok(());
        }
        let (is_known, next_at) = (
            self.chain.has_committee(&checkpoint.committee_digest),
            effects.now + self.request_timeout,
        );
        // Unknown members usually follow the next transition, which gets one timeout to arrive.
        let first_at = if is_known { effects.now } else { next_at };
        let start_at = self.rollback_search.next_start_at.entry(sender).or_insert(first_at);
        if effects.now < *start_at {
            return Ok(());
        }
        *start_at = next_at;
        if is_known {
            return self.apply_rollback(store, certificate, |it| it.find_rollback(certificate));
        }
        if let Some(number) = self.find_unreached_transition(&*store).map(|it| it.change.number) {
            self.request_known_transition(sender, number, effects);
        }
        Ok(())
    }

    fn request_known_transition(
        &mut self,
        peer: ServerIndex,
        number: ConfigurationNumber,
        effects: &mut Effects,
    ) {
        self.rollback_search.requested_numbers.insert(peer, number);
        effects.send(peer, LedgerMessage::Request(DataRequest::Transition(number)));
    }

    /// Compares a requested `transition` with the chain's, and requests the next one if they are equal.
    pub(super) fn compare_transition(
        &mut self,
        store: &mut dyn LedgerStore,
        (sender, transition): (ServerIndex, &Transition),
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let (number, certificate) = (transition.change.number, &transition.certificate);
        if self.rollback_search.requested_numbers.get(&sender) != Some(&number) {
            return Ok(());
        }
        self.rollback_search.requested_numbers.remove(&sender);
        let previous = ConfigurationNumber(number.0 - 1);
        let Some(known) = self.chain.list_transitions_after(previous).first() else {
            return Ok(());
        };
        if !known.matches_checkpoint(&certificate.checkpoint) {
            return self.apply_rollback(store, certificate, |it| {
                it.verify_rollback(previous, certificate)
            });
        }
        if number < self.get_number() {
            self.request_known_transition(sender, number + 1, effects);
        }
        Ok(())
    }

    /// Retired keys alone remove nothing: an honest member of the newest configuration must have signed.
    fn apply_rollback(
        &mut self,
        store: &mut dyn LedgerStore,
        certificate: &CommitCertificate,
        verify: impl FnOnce(&ConfigurationChain) -> Option<ChainRollback>,
    ) -> Result<(), StoreError> {
        let first_number = self.find_unreached_transition(&*store).map(|it| it.change.number);
        if certificate.checkpoint.commit_index.get_epoch() <= self.context.federation.epoch
            && let Some(ChainRollback { number, is_proven: true }) = verify(&self.chain)
            && first_number.is_some_and(|it| it <= number + 1)
        {
            self.remove_void_transitions(store, number)?;
        }
        Ok(())
    }

    /// Removes the transitions after `number`, except those that the log has replaced in `store`.
    pub(super) fn remove_void_transitions(
        &mut self,
        store: &mut dyn LedgerStore,
        number: ConfigurationNumber,
    ) -> Result<(), StoreError> {
        tracing::warn!(configuration_number = %(number + 1), "a resume has voided a transition");
        for voided in self.chain.list_transitions_after(number).iter().rev() {
            let stored = ignore_read_error(read_transition(&*store, voided.change.number));
            if stored.flatten().as_ref() == Some(voided) {
                store.write_day_record(DayRecordKey::Transition(voided.change.number), &[])?;
            }
        }
        self.chain = Arc::new(read_chain(&self.context, &*store));
        Ok(())
    }
}
