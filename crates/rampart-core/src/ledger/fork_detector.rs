//! Compares the stored log with each peer's, and passes the proof of a fork to all peers (R2).

use super::effects::Effects;
use super::log::{Log, ignore_read_error};
use super::{HaltReason, ServedLog, StoreError};
use crate::protocol::{ForkProof, LedgerMessage, LogPrefix, PrefixProof};
use crate::{Context, LinkEvent, Timestamp};
use rampart_types::{CommitCertificate, Federation, Position, ServerIndex, ServerSet};
use std::{collections::BTreeMap, time::Duration};

/// After a fork, the next peer in turn gets the proof and the head at this interval, because a link
/// may drop them and the head may advance.
const REPEAT_INTERVAL: Duration = Duration::from_secs(1);
/// Each message costs reads or signature checks, so a link gets this many at once.
const MAX_MESSAGE_BURST: u32 = 8;
/// The time in which a link gains one further message.
pub(super) const MESSAGE_INTERVAL: Duration = Duration::from_secs(5);

/// Limits the rate of one kind of message on each link.
#[derive(Default)]
pub(super) struct MessageLimiter {
    /// When each link has its whole burst again.
    refilled_at: BTreeMap<ServerIndex, Timestamp>,
}

impl MessageLimiter {
    /// Counts a message of `peer`, and returns whether it is within the rate limit.
    pub fn admit_message(&mut self, peer: ServerIndex, now: Timestamp) -> bool {
        let refilled_at = self.refilled_at.entry(peer).or_default();
        let is_admitted = *refilled_at < now + MESSAGE_INTERVAL * MAX_MESSAGE_BURST;
        if is_admitted {
            *refilled_at = now.max(*refilled_at) + MESSAGE_INTERVAL;
        }
        is_admitted
    }
}

pub(super) struct ForkDetector {
    context: Context,
    connected_peers: ServerSet,
    pub limiter: MessageLimiter,
    proof: Option<ForkProof>,
    last_recipient: ServerIndex,
    next_repeat_at: Timestamp,
}

impl ForkDetector {
    pub fn new(context: Context) -> Self {
        Self {
            connected_peers: ServerSet::EMPTY,
            limiter: MessageLimiter::default(),
            proof: None,
            last_recipient: context.own_index,
            next_repeat_at: Timestamp::ZERO,
            context,
        }
    }

    /// Replaces the verifier after a change of the chain.
    pub fn set_context(&mut self, context: Context) {
        self.context = context;
    }

    pub fn is_fork_proven(&self) -> bool {
        self.proof.is_some()
    }

    pub fn get_connected_peers(&self) -> ServerSet {
        self.connected_peers
    }

    pub fn handle_link(
        &mut self,
        log: &Log,
        peer: ServerIndex,
        event: LinkEvent,
        effects: &mut Effects,
    ) {
        match event {
            LinkEvent::Connected => {
                self.connected_peers.insert(peer);
                self.limiter.refilled_at.remove(&peer);
                self.send_state(log, ServerSet::from_iter([peer]), effects);
            }
            LinkEvent::Disconnected => self.connected_peers.remove(peer),
            LinkEvent::RoundTrip(_) => {}
        }
    }

    /// Sends the proof of a fork, if there is one, and then the certificate of the stored log.
    pub fn send_state(&self, log: &Log, peers: ServerSet, effects: &mut Effects) {
        if peers.is_empty() {
            return;
        }
        if let Some(proof) = &self.proof {
            effects.multicast(peers, LedgerMessage::ForkProof(Box::new(proof.clone())));
        }
        if let Some(head) = log.store.get_head() {
            effects.multicast(peers, LedgerMessage::LogRoot(Box::new(head.certificate)));
        }
    }

    /// Sends `proof` to every present and future peer.
    pub fn spread_proof(&mut self, log: &Log, proof: ForkProof, effects: &mut Effects) {
        self.proof = Some(proof);
        self.send_state(log, self.connected_peers, effects);
    }

    /// Sends the proof of a fork to the next peer, if that is due, and returns that peer.
    pub fn repeat_proof(&mut self, log: &Log, effects: &mut Effects) -> Option<ServerIndex> {
        if !effects.check_deadline(self.next_repeat_at) {
            return None;
        }
        self.next_repeat_at = effects.now + REPEAT_INTERVAL;
        let peer =
            self.connected_peers.iter().min_by_key(|it| (*it <= self.last_recipient, *it))?;
        self.last_recipient = peer;
        self.send_state(log, ServerSet::from_iter([peer]), effects);
        Some(peer)
    }

    /// Fails if `certificate` and the head are out of order. Otherwise answers with a proof of this
    /// log's root at the shorter of the two sizes, unless the peer's log is a prefix of this one.
    pub fn handle_root(
        &self,
        log: &Log,
        peer: ServerIndex,
        certificate: CommitCertificate,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        let Some(head) = log.store.get_head() else { return Ok(()) };
        let peer_log = LogPrefix::from(certificate.checkpoint);
        self.check_fork_proof(ForkProof::Order([head.certificate, certificate]))?;
        if let Some(message) = prove_difference(&*log.store, &self.context.federation, peer_log) {
            effects.send(peer, message);
        }
        Ok(())
    }

    /// Fails if `proof` shows a certificate of this epoch that contradicts the log.
    pub fn handle_prefix_proof(
        &self,
        log: &Log,
        peer: ServerIndex,
        proof: PrefixProof,
    ) -> Result<(), HaltReason> {
        let LogPrefix { size: position, root } = proof.prefix;
        if position > log.get_head().log_size {
            return Ok(());
        }
        let own_proof = ignore_read_error(prove_prefix(&*log.store, position)).flatten();
        let Some(own_proof) = own_proof.filter(|it| it.prefix.root != root) else { return Ok(()) };
        if !proof.is_valid(&*self.context.verifier) {
            return Ok(());
        }
        let (commit_index, epoch) = (proof.certificate.checkpoint.commit_index, log.get_epoch());
        if commit_index.get_epoch() < epoch {
            tracing::warn!(%peer, %commit_index, "a peer has a certificate that a resume has voided");
            return Ok(());
        }
        let reason = HaltReason::from_fork_proof(ForkProof::Root([own_proof, proof]), epoch);
        Err(reason.unwrap_or(HaltReason::Fork { commit_index, position, proof: None }))
    }

    /// Fails if `proof` shows a fork of this epoch.
    pub fn check_fork_proof(&self, proof: ForkProof) -> Result<(), HaltReason> {
        let is_authentic = |proof: &ForkProof| proof.is_authentic(&*self.context.verifier);
        HaltReason::from_fork_proof(proof, self.context.federation.epoch)
            .filter(|reason| reason.get_fork_proof().is_some_and(is_authentic))
            .map_or(Ok(()), Err)
    }
}

/// Returns the proof of this log's root at the shorter of the two sizes, unless `peer_log` is a
/// prefix of this log. A pruned log has only the roots at the ends of its stripes. The peer then gets the
/// last of those, so that it finds an earlier fork before a snapshot replaces its branch.
pub(super) fn prove_difference(
    store: &(impl ServedLog + ?Sized),
    federation: &Federation,
    peer_log: LogPrefix,
) -> Option<LedgerMessage> {
    let size = peer_log.size.min(store.get_head()?.certificate.checkpoint.log_size);
    let result = match prove_prefix(store, size) {
        Err(StoreError::Pruned(_)) => {
            prove_prefix(store, size - size.0 % federation.get_parameters().stripe_entry_count)
        }
        result => result,
    };
    let proof = ignore_read_error(result).flatten()?;
    (proof.prefix != peer_log).then(|| LedgerMessage::PrefixProof(Box::new(proof)))
}

/// Proves the root of the first `size` stored entries against the head. Returns `None` for size 0.
pub(super) fn prove_prefix(
    store: &(impl ServedLog + ?Sized),
    size: Position,
) -> Result<Option<PrefixProof>, StoreError> {
    let Some(head) = store.get_head().filter(|_| size > Position(0)) else { return Ok(None) };
    Ok(Some(PrefixProof {
        prefix: LogPrefix { size, root: store.read_root(size)? },
        consistency_proof: store.prove_consistency(size, head.certificate.checkpoint.log_size)?,
        certificate: head.certificate,
    }))
}
