//! Compares the log with the certificates that clients present (R7).
//!
//! A server that lags and one that was rolled back both see a certificate beyond their log. Neither
//! halts, and neither signs a checkpoint until it has reached the certificate. That costs no
//! progress, because the certificate covers every checkpoint before it.

use super::day::RecordWriter;
use super::effects::Effects;
use super::fork_detector::{MESSAGE_INTERVAL, MessageLimiter, prove_prefix};
use super::log::{Log, ignore_read_error};
use super::pruned_certificates::PrunedCertificates;
use super::{DayRecordKey, HaltReason, LedgerStore, StoreError};
use crate::protocol::{ForkProof, LedgerMessage, LedgerReport};
use crate::{Context, Timestamp};
use rampart_types::api::EvidenceOutcome;
use rampart_types::{
    Checkpoint, CommitCertificate, CommitIndex, ConfigurationChain, ConfigurationNumber, Digest,
    Epoch, Position, ServerIndex, ServerSet, Transition, encode,
};
use std::time::Duration;

/// A certificate is stored and sent to the peers only if the log has not reached it in this time.
/// So the newest certificates of other servers cause no write, and a flood at most two a second.
const STORE_DELAY: Duration = Duration::from_millis(500);

/// Compares the certified checkpoint `presented` with the log of a server in `epoch` that ends at
/// `head`. `read_root` returns that log's root at a size from 1 to that of `head`.
pub fn assess_evidence<E>(
    presented: Checkpoint,
    epoch: Epoch,
    head: Option<Checkpoint>,
    read_root: impl FnOnce(Position) -> Result<Digest, E>,
) -> Result<EvidenceOutcome, E> {
    let Checkpoint { commit_index, log_size, log_root, .. } = presented;
    if commit_index.get_epoch() > epoch {
        return Ok(EvidenceOutcome::Pending);
    }
    let (head_index, head_size) = head.map(|it| (it.commit_index, it.log_size)).unwrap_or_default();
    let is_prefix =
        log_size <= head_size && (log_size == Position(0) || read_root(log_size)? == log_root);
    let is_conflict = match log_size <= head_size {
        true => !is_prefix || (log_size < head_size && commit_index >= head_index),
        false => commit_index <= head_index,
    };
    Ok(match commit_index.get_epoch() < epoch {
        true if is_prefix => EvidenceOutcome::Consistent,
        true => EvidenceOutcome::Outdated,
        false if is_conflict => EvidenceOutcome::Conflicting,
        false if commit_index > head_index => EvidenceOutcome::Pending,
        false => EvidenceOutcome::Consistent,
    })
}

/// Returns whether only empty commits separate `head` from the pending checkpoint `presented`. A mirror
/// downloads none, so it has reached such a checkpoint.
pub fn follows_empty_commits(presented: Checkpoint, head: Option<Checkpoint>) -> bool {
    let select_log = |it: Checkpoint| (it.commit_index.get_epoch(), it.log_size, it.log_root);
    head.map_or(presented.log_size == Position(0), |it| select_log(it) == select_log(presented))
}

/// Returns the last presented certificate that the log of `store` did not reach at once.
pub fn read_stored_evidence(
    store: &dyn LedgerStore,
) -> Result<Option<CommitCertificate>, StoreError> {
    let record = store.read_day_record(DayRecordKey::Evidence)?;
    Ok(record.and_then(|bytes| borsh::from_slice(&bytes).ok()))
}

pub(super) struct EvidenceTracker {
    context: Context,
    is_mirror: bool,
    /// The highest presented certificate that the log has not reached.
    pending: Option<CommitCertificate>,
    /// When `pending` is stored, unless the log has reached this index by then.
    store_due: Option<(Timestamp, CommitIndex)>,
    /// The checkpoint of the last queued or durable record, until the log reaches it.
    recorded: Option<Checkpoint>,
    next_send_at: Timestamp,
    limiter: MessageLimiter,
    pub pruned: PrunedCertificates,
}

impl EvidenceTracker {
    /// Continues with the stored certificate, whose report precedes every checkpoint of this process.
    pub fn open(
        context: Context,
        is_mirror: bool,
        log: &Log,
        effects: &mut Effects,
    ) -> Result<Self, StoreError> {
        let pending = read_stored_evidence(&*log.store)?
            .filter(|it| it.checkpoint.commit_index.get_epoch() >= log.get_epoch());
        let recorded = pending.as_ref().map(|certificate| certificate.checkpoint);
        if let Some(checkpoint) = recorded {
            effects.send_report(LedgerReport::Evidence(checkpoint));
        }
        Ok(Self {
            context,
            is_mirror,
            pending,
            store_due: None,
            recorded,
            next_send_at: Timestamp::ZERO,
            limiter: MessageLimiter::default(),
            pruned: PrunedCertificates::open(&*log.store, log.get_epoch())?,
        })
    }

    /// Replaces the verifier after a change of the chain.
    pub fn set_context(&mut self, context: Context) {
        self.context = context;
    }

    /// Returns the durable checkpoint that the log has not reached.
    pub fn get_unreached_checkpoint(&self, writer: &RecordWriter) -> Option<Checkpoint> {
        self.recorded.filter(|_| !writer.is_pending(DayRecordKey::Evidence))
    }

    /// Sends the pending certificate, if there is one.
    pub fn send_pending(&self, peers: ServerSet, effects: &mut Effects) {
        if let Some(certificate) = &self.pending {
            effects.multicast(peers, LedgerMessage::Evidence(Box::new(certificate.clone())));
        }
    }

    /// Takes the unverified `certificate` that a peer passes on. Only one of the newest members of
    /// `chain` can become pending.
    pub fn handle_message(
        &mut self,
        (log, chain): (&Log, &ConfigurationChain),
        sender: ServerIndex,
        certificate: CommitCertificate,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        let is_new = self.pending.as_ref().is_none_or(|it| it.checkpoint != certificate.checkpoint)
            && chain.has_committee(&certificate.checkpoint.committee_digest)
            && self.limiter.admit_message(sender, effects.now)
            && match assess_certificate(log, &certificate) {
                EvidenceOutcome::Consistent | EvidenceOutcome::Outdated => false,
                EvidenceOutcome::Pending => {
                    let committee_digest = chain.get_latest_configuration().committee_digest;
                    certificate.checkpoint.committee_digest == committee_digest
                        && self.is_above_pending(&certificate)
                }
                EvidenceOutcome::Conflicting => true,
            };
        if is_new && self.is_authentic(&certificate) {
            self.handle_certificate(log, certificate, effects)?;
        }
        Ok(())
    }

    /// Takes the unverified `certificate` of a peer's transition that the log lacks. Unlike a peer's
    /// other certificates, it is also compared at a pruned position.
    pub fn handle_other_transition(
        &mut self,
        (log, chain): (&mut Log, &ConfigurationChain),
        sender: ServerIndex,
        certificate: CommitCertificate,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        let commit_index = certificate.checkpoint.commit_index;
        // A member gets a proof from the other branch, which it can pass on.
        let halts_mirror = self.is_mirror && follows_handover(log, chain, &certificate.checkpoint);
        if !halts_mirror && !needs_stripe(log, &certificate) {
            return self.handle_message((log, chain), sender, certificate, effects);
        }
        if !chain.has_committee(&certificate.checkpoint.committee_digest)
            || !self.limiter.admit_message(sender, effects.now)
            || !self.is_authentic(&certificate)
        {
            return Ok(());
        }
        if halts_mirror {
            let position = log.get_head().log_size;
            return Err(HaltReason::Fork { commit_index, position, proof: None });
        }
        self.handle_presented_certificate(log, certificate, effects)
    }

    fn is_authentic(&self, certificate: &CommitCertificate) -> bool {
        self.context
            .verifier
            .verify_quorum(&certificate.to_statement(), &certificate.quorum)
            .is_ok()
    }

    /// Takes a client's verified `certificate`. Fails if the stored entries contradict it.
    pub fn handle_presented_certificate(
        &mut self,
        log: &mut Log,
        certificate: CommitCertificate,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        if needs_stripe(log, &certificate) {
            self.pruned.add_evidence(log, certificate.clone())?;
        }
        self.handle_certificate(log, certificate, effects)
    }

    fn handle_certificate(
        &mut self,
        log: &Log,
        certificate: CommitCertificate,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        if check_pending(log, &certificate)? && self.is_above_pending(&certificate) {
            let checkpoint = certificate.checkpoint;
            effects.send_report(LedgerReport::Evidence(checkpoint));
            self.store_due.get_or_insert((effects.now + STORE_DELAY, checkpoint.commit_index));
            self.pending = Some(certificate);
        }
        Ok(())
    }

    /// Compares the pending certificate with the appended blocks, and stores and sends it when due.
    pub fn poll(
        &mut self,
        log: &mut Log,
        peers: ServerSet,
        writer: &mut RecordWriter,
        effects: &mut Effects,
    ) -> Result<(), HaltReason> {
        let Some(certificate) = &self.pending else { return Ok(()) };
        // A snapshot has passed the certificate, or the server has pruned it since an earlier start.
        if needs_stripe(log, certificate) {
            self.pruned.add_evidence(log, certificate.clone())?;
            writer.queue_record(DayRecordKey::Evidence, Vec::new());
        }
        let read_head = || log.store.get_head().map(|head| head.certificate.checkpoint);
        if !check_pending(log, certificate)?
            || (self.is_mirror && follows_empty_commits(certificate.checkpoint, read_head()))
        {
            (self.pending, self.store_due, self.recorded) = (None, None, None);
            return Ok(());
        }
        let (head_index, checkpoint) = (log.get_head().commit_index, certificate.checkpoint);
        self.recorded.take_if(|recorded| recorded.commit_index <= head_index);
        if let Some((due_at, due_index)) = &mut self.store_due {
            if (*due_index..checkpoint.commit_index).contains(&head_index) {
                (*due_at, *due_index) = (effects.now + STORE_DELAY, checkpoint.commit_index);
            }
            if effects.check_deadline(*due_at) {
                writer.queue_record(DayRecordKey::Evidence, encode(certificate));
                (self.store_due, self.recorded, self.next_send_at) =
                    (None, Some(checkpoint), effects.now);
            }
        }
        if self.recorded.is_none() {
            return Ok(());
        }
        // A peer's rate limit may have dropped the last message.
        if effects.check_deadline(self.next_send_at) {
            self.next_send_at = effects.now + MESSAGE_INTERVAL;
            self.send_pending(peers, effects);
        }
        // The client may hold the only copy. Peers that cannot compute this commit sign nothing, so
        // they depend on downloading it from its signers.
        if log.executed_commits.iter().any(|commit| commit.checkpoint == checkpoint) {
            log.certify(certificate)?;
            effects.schedule_poll(effects.now);
        }
        Ok(())
    }

    fn is_above_pending(&self, certificate: &CommitCertificate) -> bool {
        let index = certificate.checkpoint.commit_index;
        self.pending.as_ref().is_none_or(|pending| index > pending.checkpoint.commit_index)
    }
}

/// Returns whether the log in `store` has reached `checkpoint`, and lacks the entries for that root.
pub(crate) fn is_root_pruned(store: &dyn LedgerStore, checkpoint: Checkpoint) -> bool {
    let log_size = store.get_head().map(|head| head.certificate.checkpoint.log_size);
    (Position(1)..=log_size.unwrap_or_default()).contains(&checkpoint.log_size)
        && matches!(store.read_root(checkpoint.log_size), Err(StoreError::Pruned(_)))
}

/// Returns whether `checkpoint` is of this epoch and beyond `log`, although that has replaced its signers.
fn follows_handover(log: &Log, chain: &ConfigurationChain, checkpoint: &Checkpoint) -> bool {
    let log_size = log.get_head().log_size;
    let is_reached_handover = |it: &Transition| {
        let Checkpoint { committee_digest, log_size: final_size, .. } = it.certificate.checkpoint;
        it.change.dealings_digest.is_some()
            && committee_digest == checkpoint.committee_digest
            && final_size <= log_size
    };
    checkpoint.commit_index.get_epoch() == log.get_epoch()
        && checkpoint.log_size > log_size
        && chain.list_transitions_after(ConfigurationNumber(0)).iter().any(is_reached_handover)
}

/// Returns whether [`PrunedCertificates`] must compare the root of `certificate`.
fn needs_stripe(log: &Log, certificate: &CommitCertificate) -> bool {
    certificate.checkpoint.commit_index.get_epoch() == log.get_epoch()
        && is_root_pruned(&*log.store, certificate.checkpoint)
}

/// A certificate stays pending while the root at its size is corrupt. If that root is pruned, only
/// the certificate's order is compared here.
fn assess_certificate(log: &Log, certificate: &CommitCertificate) -> EvidenceOutcome {
    let head = log.store.get_head().map(|head| head.certificate.checkpoint);
    let read_root = |size| match log.store.read_root(size) {
        Err(StoreError::Pruned(_)) => Ok(certificate.checkpoint.log_root),
        result => result,
    };
    ignore_read_error(assess_evidence(certificate.checkpoint, log.get_epoch(), head, read_root))
        .unwrap_or(EvidenceOutcome::Pending)
}

/// Returns whether the log has yet to reach the verified `certificate`. Fails if it contradicts it.
fn check_pending(log: &Log, certificate: &CommitCertificate) -> Result<bool, HaltReason> {
    let outcome = assess_certificate(log, certificate);
    if outcome != EvidenceOutcome::Conflicting {
        return Ok(outcome == EvidenceOutcome::Pending);
    }
    let size = certificate.checkpoint.log_size.min(log.get_head().log_size);
    let root_conflict =
        ignore_read_error(prove_prefix(&*log.store, size)).flatten().and_then(|own_proof| {
            HaltReason::from_fork_proof(
                ForkProof::Root([own_proof, certificate.clone().into()]),
                log.get_epoch(),
            )
        });
    Err(root_conflict.unwrap_or_else(|| log.build_fork_halt(certificate)))
}

#[cfg(test)]
mod tests {
    use super::*;
    use EvidenceOutcome::*;

    const OWN_ROOT: Digest = Digest([1; 32]);
    const OTHER_ROOT: Digest = Digest([2; 32]);

    fn build_checkpoint(
        epoch: u64,
        commit_offset: u64,
        log_size: u64,
        log_root: Digest,
    ) -> Checkpoint {
        Checkpoint {
            commit_index: Epoch(epoch).get_start_index() + commit_offset,
            gc_round: Default::default(),
            log_size: Position(log_size),
            log_root,
            day: Default::default(),
            committee_digest: OWN_ROOT,
            resume_digest: OWN_ROOT,
        }
    }

    #[test]
    fn the_outcome_follows_from_the_epoch_the_commit_index_and_the_root() {
        let head = Some(build_checkpoint(1, 50, 10, OWN_ROOT));
        for (epoch, commit_offset, log_size, root, expected) in [
            (1, 1, 0, OTHER_ROOT, Consistent),
            (1, 40, 5, OWN_ROOT, Consistent),
            (1, 50, 10, OWN_ROOT, Consistent),
            (1, 40, 5, OTHER_ROOT, Conflicting),
            (1, 50, 11, OTHER_ROOT, Conflicting),
            (1, 50, 9, OWN_ROOT, Conflicting),
            (1, 60, 10, OTHER_ROOT, Conflicting),
            (1, 51, 10, OWN_ROOT, Pending),
            (1, 51, 11, OTHER_ROOT, Pending),
            (2, 0, 5, OTHER_ROOT, Pending),
            (0, 90, 5, OWN_ROOT, Consistent),
            (0, 90, 5, OTHER_ROOT, Outdated),
            (0, 90, 11, OTHER_ROOT, Outdated),
        ] {
            let presented = build_checkpoint(epoch, commit_offset, log_size, root);
            let outcome = assess_evidence(presented, Epoch(1), head, |size| {
                (1..=10).contains(&size.0).then_some(OWN_ROOT).ok_or(size)
            });
            assert_eq!(outcome, Ok(expected), "{presented:?}");
        }
    }
}
