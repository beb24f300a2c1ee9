//! Keeps the verified chain of configurations beside the log, and fetches it from peers (M10).
//!
//! The chain runs ahead of the log, because a certificate of later members verifies only under it.

mod fork_search;
mod rollback;

pub use rollback::remove_transitions;

use super::control::{ActivatedChange, ControlState};
use super::effects::Effects;
use super::log::{Log, ignore_read_error};
use super::sync::Sources;
use super::{DayRecordKey, LedgerStore, ServedLog, StoreError};
use crate::protocol::{DataRequest, LedgerMessage, LogChunk};
use crate::{Context, Timestamp};
use rampart_types::{
    CertifiedState, ChainError, ChainVerifier, Checkpoint, CommitCertificate, CommitIndex,
    Configuration, ConfigurationChain, ConfigurationNumber, Digest, ServerIndex, Transition,
    encode,
};
use std::{collections::BTreeMap, sync::Arc, time::Duration};

/// The time between two checks of all stored transitions, which replace the damaged ones.
const CHECK_INTERVAL: Duration = Duration::from_secs(600);

/// The last changes of keys whose certificates go to a peer that may be on another branch.
const SENT_HANDOVER_COUNT: usize = 3;

/// Returns the stored element that leads to configuration `number`, without verifying it.
pub(super) fn read_transition(
    log: &(impl ServedLog + ?Sized),
    number: ConfigurationNumber,
) -> Result<Option<Transition>, StoreError> {
    let record = log.read_day_record(DayRecordKey::Transition(number))?;
    Ok(record.and_then(|record| borsh::from_slice(&record).ok()))
}

fn write_transition(
    store: &mut dyn LedgerStore,
    transition: &Transition,
) -> Result<(), StoreError> {
    store.write_day_record(DayRecordKey::Transition(transition.change.number), &encode(transition))
}

/// Durably stores the transition of `state`, if that is a final commit's and leads to `control_state`.
/// It must precede the block's append.
pub(super) fn store_final_state(
    store: &mut dyn LedgerStore,
    control_state: &ControlState,
    state: &CertifiedState,
) -> Result<(), StoreError> {
    let activated = control_state.get_activated_changes().last();
    let transition = activated.and_then(|it| it.build_transition(state.clone()));
    transition.iter().try_for_each(|it| write_transition(store, it))
}

fn create_chain(context: &Context) -> ConfigurationChain {
    let configuration =
        Configuration::from_genesis(&context.federation.genesis).expect("the genesis is valid");
    ConfigurationChain::new(configuration, context.verifier.clone())
}

/// Returns the valid prefix of the chain in `log`.
pub(crate) fn read_chain(context: &Context, log: &(impl ServedLog + ?Sized)) -> ConfigurationChain {
    let mut chain = create_chain(context);
    while let Some(Some(transition)) =
        ignore_read_error(read_transition(log, chain.get_latest_configuration().number + 1))
        && chain.add_transition(transition).is_ok()
    {}
    chain
}

/// The chain, and the requests for its next element.
pub(super) struct ChainFetcher {
    context: Context,
    chain: Arc<ConfigurationChain>,
    request_timeout: Duration,
    /// The number of leading transitions that are stored and match the log.
    checked_count: usize,
    next_check_at: Timestamp,
    /// When each peer that has shown a certificate of unknown members was last asked.
    requested_at: BTreeMap<ServerIndex, Timestamp>,
    /// The `committee_digest` of each such peer's last certificate of unknown members.
    unknown_committees: BTreeMap<ServerIndex, Digest>,
    /// The head when it last advanced, and when the next unreached transition is sent to all peers.
    stall: (CommitIndex, Timestamp),
    /// Whether a download has stalled before the last handover, which the log has not reached since.
    lacks_current_source: bool,
    rollback_search: rollback::RollbackSearch,
}

impl ChainFetcher {
    /// Reads the chain in `store`, and extends it by those of `known_transitions` that verify.
    pub fn open(
        context: Context,
        store: &mut dyn LedgerStore,
        known_transitions: &[Transition],
        request_timeout: Duration,
    ) -> Result<Self, StoreError> {
        let chain = Arc::new(read_chain(&context, store));
        let (next_check_at, requested_at, stall) = Default::default();
        let mut fetcher = Self {
            context,
            chain,
            request_timeout,
            checked_count: 0,
            next_check_at,
            requested_at,
            unknown_committees: BTreeMap::new(),
            stall,
            lacks_current_source: false,
            rollback_search: Default::default(),
        };
        for transition in known_transitions {
            if let Err(error) = fetcher.add_transition(store, transition.clone())? {
                tracing::warn!(%error, "ignoring the rest of the home's chain of configurations");
                break;
            }
        }
        Ok(fetcher)
    }

    pub fn get_chain(&self) -> &Arc<ConfigurationChain> {
        &self.chain
    }

    fn get_number(&self) -> ConfigurationNumber {
        self.chain.get_latest_configuration().number
    }

    /// Returns the ledger's context with a verifier that follows the chain.
    pub fn build_context(&self, accepts_retired_keys: bool) -> Context {
        let (chain, inner) = (self.chain.clone(), self.context.verifier.clone());
        Context {
            verifier: Arc::new(ChainVerifier { chain, inner, accepts_retired_keys }),
            ..self.context.clone()
        }
    }

    /// Returns whether the chain has other members or keys than the stored `log` has reached.
    pub fn is_ahead_of(&self, log: &Log) -> bool {
        self.chain
            .find_last_handover()
            .is_some_and(|it| it.certificate.checkpoint.log_size > log.get_head().log_size)
    }

    /// Verifies and stores `transition` if it is the next element. Returns whether it was.
    pub fn add_transition(
        &mut self,
        store: &mut dyn LedgerStore,
        transition: Transition,
    ) -> Result<Result<bool, ChainError>, StoreError> {
        if transition.change.number != self.get_number() + 1 {
            return Ok(Ok(false));
        }
        let mut chain = ConfigurationChain::clone(&self.chain);
        if let Err(error) = chain.add_transition(transition.clone()) {
            return Ok(Err(error));
        }
        self.chain = Arc::new(chain);
        write_transition(store, &transition).map(|()| Ok(true))
    }

    /// Takes a transition of `sender`, and asks it for the next one.
    pub fn handle_transition(
        &mut self,
        store: &mut dyn LedgerStore,
        (sender, transition): (ServerIndex, Transition),
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let is_voided = is_voided(&transition, &*store);
        if is_voided || !sources.get_reachable().contains(sender) {
            return Ok(());
        }
        self.compare_transition(store, (sender, &transition), effects)?;
        let may_follow_other_transition = self.may_have_void_transition(&*store);
        match self.add_transition(store, transition)? {
            Ok(true) => self.request_transition(sender, effects),
            Ok(false) => {}
            // These checks precede that of the signature.
            Err(ChainError::Position(_) | ChainError::ResumeDigest(_))
                if may_follow_other_transition => {}
            Err(error) => sources.exclude_peer(sender, &error, effects),
        }
        Ok(())
    }

    /// Takes a transition from outside the links (M14). Anyone can replay one that a resume has
    /// voided, so it must lie beyond the log or be part of it.
    pub fn handle_unlinked_transition(
        &mut self,
        log: &mut Log,
        transition: Transition,
    ) -> Result<(), StoreError> {
        let changes = log.control.get_state().map_or(&[][..], |it| it.get_activated_changes());
        let activated = changes.get(self.get_number().0 as usize);
        if compare_with_log(log, activated, &transition) != Some(false)
            && let Err(error) = self.add_transition(&mut *log.store, transition)?
        {
            tracing::warn!(%error, "ignoring a certified transition");
        }
        Ok(())
    }

    /// Returns whether the chain has the members that `checkpoint` names. Otherwise asks its `sender`.
    pub fn check_committee(
        &mut self,
        sender: ServerIndex,
        checkpoint: &Checkpoint,
        effects: &mut Effects,
    ) -> bool {
        let is_known = self.chain.has_committee(&checkpoint.committee_digest);
        if !is_known
            && self
                .requested_at
                .get(&sender)
                .is_none_or(|time| *time + self.request_timeout <= effects.now)
        {
            self.unknown_committees.insert(sender, checkpoint.committee_digest);
            self.request_transition(sender, effects);
        }
        is_known
    }

    fn request_transition(&mut self, peer: ServerIndex, effects: &mut Effects) {
        self.requested_at.insert(peer, effects.now);
        effects.send(peer, LedgerMessage::Request(self.build_request()));
    }

    /// Asks all peers for the next transition. No certificate reveals one that changes only parameters.
    pub fn request_next_transition(&self, sources: &Sources, effects: &mut Effects) {
        effects.multicast(sources.get_reachable(), LedgerMessage::Request(self.build_request()));
    }

    /// Sends the certificates of the last changes of keys as evidence. A `peer` on another branch
    /// cannot verify this server's later certificates, but knows the signers of one of these.
    pub fn send_handovers(&self, peer: ServerIndex, effects: &mut Effects) {
        let transitions = self.chain.list_transitions_after(ConfigurationNumber(0)).iter().rev();
        let handovers = transitions.filter(|it| it.change.dealings_digest.is_some());
        for transition in handovers.take(SENT_HANDOVER_COUNT) {
            effects.send(peer, LedgerMessage::Evidence(Box::new(transition.certificate.clone())));
        }
    }

    /// Returns the request for the transition after the chain.
    pub fn build_request(&self) -> DataRequest {
        DataRequest::Transition(self.get_number() + 1)
    }

    /// Takes the target of the download. One beyond the last handover shows that its members have a log.
    pub fn observe_target(&mut self, target: Option<Checkpoint>) {
        let handover = self.chain.find_last_handover().map(|it| it.certificate.checkpoint);
        self.lacks_current_source &=
            target.map(|it| it.commit_index) <= handover.map(|it| it.commit_index);
    }

    /// Returns whether a resume may be needed, because no peer has the log up to the last handover.
    pub fn lacks_current_source(&self) -> bool {
        self.lacks_current_source
    }

    /// Returns whether the keys that are not retired vouch for `certificate`, if it is valid. While no
    /// peer has a certificate of the newest members, `f + 1` of them among the signers suffice.
    pub fn is_certificate_current(&self, certificate: &CommitCertificate) -> bool {
        self.chain.is_current_checkpoint(&certificate.checkpoint)
            || (self.lacks_current_source && self.chain.is_witnessed(certificate))
    }

    /// Returns whether the keys that are not retired vouch for `chunk`, if its certificate is valid.
    /// Stolen keys of earlier members could otherwise give a returning server another history.
    pub fn is_chunk_current(
        &mut self,
        sender: ServerIndex,
        chunk: &LogChunk,
        effects: &mut Effects,
    ) -> bool {
        let checkpoint = chunk.state.certificate.checkpoint;
        let proven = chunk.epoch_proof.as_ref().map(|proof| proof.certificate.checkpoint);
        if ![checkpoint].iter().chain(&proven).all(|it| self.check_committee(sender, it, effects)) {
            return false;
        }
        self.is_certificate_current(&chunk.state.certificate)
            || chunk.epoch_proof.as_ref().is_some_and(|proof| {
                proof.prefix == checkpoint.into()
                    && self.is_certificate_current(&proof.certificate)
                    && proof.is_valid(&*self.build_context(true).verifier)
            })
    }

    /// Follows the transitions of `log`, checks the stored ones in order, and requests a missing one.
    pub fn poll(
        &mut self,
        log: &mut Log,
        sources: &mut Sources,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        let Some(state) = log.control.get_state().cloned() else { return Ok(()) };
        while self.get_number() < state.get_configuration().number {
            let number = self.get_number() + 1;
            match ignore_read_error(read_transition(&*log.store, number)).flatten() {
                Some(it) if Arc::make_mut(&mut self.chain).add_transition(it.clone()).is_ok() => {}
                _ => {
                    sources.request_data(DataRequest::Transition(number));
                    break;
                }
            }
        }
        self.check_next_transition(log, &state, effects)?;
        self.send_unreached_transition(log, sources, effects);
        Ok(())
    }

    fn check_next_transition(
        &mut self,
        log: &mut Log,
        state: &ControlState,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        if effects.now >= self.next_check_at {
            (self.checked_count, self.next_check_at) = (0, effects.now + CHECK_INTERVAL);
        }
        let (chain, number) = (self.chain.clone(), ConfigurationNumber(self.checked_count as u32));
        let Some(transition) = chain.list_transitions_after(number).first() else { return Ok(()) };
        let activated = state.get_activated_changes().get(self.checked_count);
        let Some(is_kept) = compare_with_log(log, activated, transition) else { return Ok(()) };
        effects.schedule_poll(effects.now);
        if is_kept {
            self.checked_count += 1;
            return match ignore_read_error(read_transition(&*log.store, number + 1)) {
                Some(None) => write_transition(&mut *log.store, transition),
                _ => Ok(()),
            };
        }
        self.remove_void_transitions(&mut *log.store, number)
    }

    /// A faulty member may have shown the transition to this server alone. Its signers can store the
    /// final commit once they see it, and until then nobody can supply entries for it.
    fn send_unreached_transition(&mut self, log: &Log, sources: &Sources, effects: &mut Effects) {
        let (index, interval) = (log.get_head().commit_index, self.request_timeout * 4);
        self.lacks_current_source &= self.is_ahead_of(log);
        let Some(transition) = self
            .chain
            .find_last_handover()
            .filter(|_| self.is_ahead_of(log) && self.stall.0 == index)
        else {
            self.stall = (index, effects.now + interval);
            return;
        };
        if effects.check_deadline(self.stall.1) {
            self.stall.1 = effects.now + interval;
            self.lacks_current_source |= !sources.get_reachable().is_empty();
            effects.multicast(
                sources.get_reachable(),
                LedgerMessage::Transition(Box::new(transition.clone())),
            );
        }
    }
}

/// Returns whether `log` has `transition`, or `None` if it may still reach it. `activated` is the
/// log's change with the same number.
fn compare_with_log(
    log: &Log,
    activated: Option<&ActivatedChange>,
    transition: &Transition,
) -> Option<bool> {
    let Checkpoint { log_size, log_root, .. } = transition.certificate.checkpoint;
    match activated {
        Some(activated) => {
            let root = ignore_read_error(log.store.read_root(activated.final_time.position));
            Some(activated.matches_transition(transition, &root.unwrap_or(log_root)))
        }
        None if log_size > log.get_head().log_size && !is_voided(transition, &*log.store) => None,
        None => Some(false),
    }
}

/// Returns whether `log` has passed the final position of `transition` without that change. If its
/// certificate is valid, it is then of another branch or a resume has voided it.
pub(super) fn is_skipped_by(log: &Log, transition: &Transition) -> bool {
    let checkpoint = transition.certificate.checkpoint;
    // A certificate of a later epoch would stay pending as evidence.
    checkpoint.commit_index.get_epoch() <= log.get_epoch()
        && checkpoint.log_size <= log.get_head().log_size
        && (log.control.get_state())
            .is_some_and(|it| it.get_configuration().number < transition.change.number)
}

/// Returns whether a later epoch has started before the final position of `transition`.
pub(crate) fn is_voided(transition: &Transition, store: &dyn LedgerStore) -> bool {
    let checkpoint = transition.certificate.checkpoint;
    LedgerStore::get_head(store).map(|it| it.certificate.checkpoint).is_some_and(|head| {
        head.log_size < checkpoint.log_size
            && head.commit_index.get_epoch() > checkpoint.commit_index.get_epoch()
    })
}
