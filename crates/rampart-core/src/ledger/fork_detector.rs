//! Compares the stored log with each peer's on every new link, and halts on a fork (R2).

use super::effects::Effects;
use super::log::{Log, ignore_corruption};
use super::{HaltReason, LedgerStore, StoreError};
use crate::protocol::{LedgerMessage, LogPrefix, PrefixProof};
use crate::{Context, Timestamp};
use rampart_types::{Position, ServerIndex, ServerSet};
use std::time::Duration;

/// The time between the proof of a fork and the halt, in which the peer's proof leaves the process.
const HALT_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct ForkDetector {
    /// The peers whose root has not arrived on the current link. Each link gets one comparison.
    awaited_roots: ServerSet,
    /// The peers whose proof has not arrived on the current link.
    awaited_proofs: ServerSet,
    pending_halt: Option<(HaltReason, Timestamp)>,
}

impl ForkDetector {
    /// Sends the root of the stored log to a newly connected `peer`.
    pub fn handle_connection(&mut self, log: &Log, peer: ServerIndex, effects: &mut Effects) {
        self.awaited_roots.insert(peer);
        self.awaited_proofs.insert(peer);
        if let Some(head) = log.store.get_head() {
            effects.send(peer, LedgerMessage::LogRoot(head.certificate.checkpoint.into()));
        }
    }

    /// Answers with a proof of this log's root at the shorter of the two sizes, unless the peer's
    /// log is a prefix of this one.
    pub fn handle_root(
        &mut self,
        log: &Log,
        peer: ServerIndex,
        peer_log: LogPrefix,
        effects: &mut Effects,
    ) -> Result<(), StoreError> {
        if self.awaited_roots.contains(peer) {
            self.awaited_roots.remove(peer);
            let size = peer_log.size.min(log.get_head().log_size);
            let proof = ignore_corruption(prove_prefix(&*log.store, size))?.flatten();
            if let Some(proof) = proof.filter(|proof| proof.prefix != peer_log) {
                effects.send(peer, LedgerMessage::PrefixProof(Box::new(proof)));
            }
        }
        Ok(())
    }

    /// Schedules the halt if `proof` shows a certificate of this epoch that contradicts the log.
    pub fn handle_proof(
        &mut self,
        context: &Context,
        log: &Log,
        peer: ServerIndex,
        proof: &PrefixProof,
        now: Timestamp,
    ) -> Result<(), StoreError> {
        let LogPrefix { size: position, root } = proof.prefix;
        let is_stored = (Position(1)..=log.get_head().log_size).contains(&position);
        if !self.awaited_proofs.contains(peer) || !is_stored {
            return Ok(());
        }
        self.awaited_proofs.remove(peer);
        let stored_root = ignore_corruption(log.store.read_root(position))?;
        if stored_root.is_some_and(|stored| stored != root) && proof.is_valid(&*context.verifier) {
            let commit_index = proof.certificate.checkpoint.commit_index;
            if commit_index.get_epoch() >= context.federation.epoch {
                let reason = HaltReason::Fork { commit_index, position };
                self.pending_halt.get_or_insert((reason, now + HALT_DELAY));
            } else {
                tracing::warn!(%peer, %commit_index, "a peer has a certificate that a resume has voided");
            }
        }
        Ok(())
    }

    /// Returns whether a fork is proven, so that nothing may be executed or stored. Fails once the
    /// halt is due.
    pub fn check_fork(&self, effects: &mut Effects) -> Result<bool, HaltReason> {
        match &self.pending_halt {
            Some((reason, deadline)) if effects.check_deadline(*deadline) => Err(reason.clone()),
            pending_halt => Ok(pending_halt.is_some()),
        }
    }
}

/// Proves the root of the first `size` stored entries against the head. Returns `None` for size 0.
pub(super) fn prove_prefix(
    store: &dyn LedgerStore,
    size: Position,
) -> Result<Option<PrefixProof>, StoreError> {
    let Some(head) = store.get_head().filter(|_| size > Position(0)) else { return Ok(None) };
    Ok(Some(PrefixProof {
        prefix: LogPrefix { size, root: store.read_root(size)? },
        consistency_proof: store.prove_consistency(size, head.certificate.checkpoint.log_size)?,
        certificate: head.certificate,
    }))
}
