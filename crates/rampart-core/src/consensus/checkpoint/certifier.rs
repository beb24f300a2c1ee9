//! Signs checkpoints and gathers commit certificates (L5).
//!
//! A share goes to a few aggregators, which broadcast the aggregate. That takes two link delays,
//! but waits for no vertex, and a share that one link loses delays only one aggregator.

use crate::consensus::committer::permute_authors;
use crate::consensus::common::{ConsensusOutput, Effects, View};
use crate::link::MIN_REPLY_BYTES;
use crate::protocol::{ConsensusMessage, LedgerRequest};
use crate::{
    CheckScope, Context, InvalidSigners, ShareCheck, ShareCheckResult, ShareCollector, Timestamp,
};
use rampart_types::crypto::ShareSubject;
use rampart_types::{
    Checkpoint, Coin, CommitCertificate, CommitIndex, Committee, Digest, QuorumSignature,
    ServerIndex, ServerSet, SignatureShare, Statement,
};
use std::{collections::BTreeMap, time::Duration};

/// The number of commits above the last certified one for which shares are kept, in GC depths.
const SHARE_WINDOW_GC_DEPTHS: u64 = 2;
/// Each aggregator costs every server two packets a commit; see `journal/share-aggregators.md`.
const MAX_AGGREGATOR_COUNT: usize = 12;
/// The time without a check of shares after which a server may replace an invalid share of a checkpoint.
const REPLACEMENT_DELAY: Duration = Duration::from_secs(5);

/// This server's signature of a checkpoint, on its way to disk and to peers.
#[derive(Clone, Copy)]
enum OwnShare {
    Unsigned,
    /// The records that produced the checkpoint wait for the next group commit.
    Buffered(SignatureShare),
    Writing(SignatureShare),
    Durable(SignatureShare),
}

struct ExecutedCommit {
    checkpoint: Checkpoint,
    executed_at: Timestamp,
    own_share: OwnShare,
    aggregators: ServerSet,
}

/// Returns the servers that collect the shares of the checkpoint at `index`.
pub fn select_aggregators(committee: Committee, index: CommitIndex) -> ServerSet {
    let seed = Coin(Digest::compute_blake3(&index.0.to_le_bytes()).0);
    let count = (committee.get_size().isqrt() + 2).min(MAX_AGGREGATOR_COUNT);
    permute_authors(&seed, committee).into_iter().take(count).collect()
}

/// The checkpoints that await a certificate.
#[derive(Default)]
pub struct Certifier {
    /// The highest index that the ledger has stored or has been told to store.
    certified_index: CommitIndex,
    executed_index: CommitIndex,
    executed: BTreeMap<CommitIndex, ExecutedCommit>,
    collectors: BTreeMap<CommitIndex, ShareCollector>,
    /// The first aggregate of each peer, which is verified once its commit is executed.
    aggregates: BTreeMap<CommitIndex, BTreeMap<ServerIndex, QuorumSignature>>,
    next_replacement_at: Timestamp,
    /// Whether the last poll may have left an aggregator's aggregate unchecked.
    has_pending_checks: bool,
    /// The highest verified certificate.
    highest: Option<CommitCertificate>,
    /// A client's certified checkpoint that the ledger has neither computed nor passed. Any own
    /// checkpoint may contradict it, so none is signed (R7).
    awaited: Option<Checkpoint>,
    /// When a peer's certificate last raised `highest`.
    received_at: Timestamp,
    /// When the ledger last executed a commit.
    executed_at: Timestamp,
    next_request_at: Timestamp,
    write_started_at: Timestamp,
    /// The moving average of the duration of a group commit.
    write_duration: Duration,
}

impl Certifier {
    /// Returns the highest verified certificate.
    pub fn get_highest(&self) -> Option<&CommitCertificate> {
        self.highest.as_ref()
    }

    /// Returns whether this server is among the signers of [`Self::get_highest`].
    pub fn is_own_share_certified(&self, view: &View) -> bool {
        let mut signers =
            self.highest.iter().flat_map(|it| it.quorum.decode_signers(view.get_committee()));
        signers.any(|signers| signers.contains(view.context.own_index))
    }

    /// Returns the index of the ledger's last checkpoint.
    pub fn get_executed_index(&self) -> CommitIndex {
        self.executed_index
    }

    /// Returns when the ledger last executed a commit.
    pub fn get_execution_time(&self) -> Timestamp {
        self.executed_at
    }

    /// Returns the moving average of the duration of a group commit.
    pub fn get_write_duration(&self) -> Duration {
        self.write_duration
    }

    /// Returns when the latest group commit started.
    pub fn get_write_start(&self) -> Timestamp {
        self.write_started_at
    }

    /// Returns when the oldest uncertified checkpoint was executed.
    pub fn get_oldest_execution(&self) -> Option<Timestamp> {
        self.executed.values().next().map(|commit| commit.executed_at)
    }

    /// Returns the messages that resolve a stall of certification: a request, and a certificate
    /// that this server cannot reach. No peer may have stored it, but its signers can once they see it.
    pub fn build_stall_messages(&self) -> Vec<ConsensusMessage> {
        let unreached = self
            .highest
            .iter()
            .filter(|highest| highest.checkpoint.commit_index > self.executed_index);
        unreached
            .map(|highest| ConsensusMessage::Certificate(Box::new(highest.clone())))
            .chain([self.build_request()])
            .collect()
    }

    /// Returns the request for whatever is above this server's certificate.
    pub fn build_request(&self) -> ConsensusMessage {
        ConsensusMessage::CertificateRequest { certified_index: self.certified_index }
    }

    /// Returns the certificate above a peer's `certified_index`, and the durable own shares that are
    /// a power of two above it. A certificate covers all earlier commits, so the replies of a quorum
    /// certify at least half of what it has executed, and cost little while it cannot.
    pub fn build_reply(&self, certified_index: CommitIndex) -> Vec<ConsensusMessage> {
        let certificate =
            self.highest.iter().filter(|highest| highest.checkpoint.commit_index > certified_index);
        let commits = self.executed.range(certified_index + 1..).zip(1u64..);
        let shares = commits.filter_map(|((index, commit), distance)| match commit.own_share {
            OwnShare::Durable(share) if distance.is_power_of_two() => {
                Some(ConsensusMessage::CheckpointShare { commit_index: *index, share })
            }
            _ => None,
        });
        certificate
            .map(|certificate| ConsensusMessage::Certificate(Box::new(certificate.clone())))
            .chain(shares)
            .collect()
    }

    /// Signs nothing until the ledger has computed `checkpoint`, or has stored its index.
    pub fn await_checkpoint(&mut self, checkpoint: Checkpoint) {
        let executed = self.executed.get(&checkpoint.commit_index);
        if checkpoint.commit_index > self.certified_index
            && executed.is_none_or(|commit| commit.checkpoint != checkpoint)
        {
            self.awaited = Some(checkpoint);
        }
    }

    /// Notes that the log is durable up to `index`. The ledger halts before that if the log
    /// contradicts the awaited checkpoint.
    pub fn observe_stored(&mut self, index: CommitIndex) {
        self.awaited.take_if(|awaited| awaited.commit_index <= index);
    }

    /// Takes the ledger's checkpoint of the next commit.
    pub fn add_checkpoint(&mut self, view: &View, checkpoint: Checkpoint) {
        self.awaited.take_if(|awaited| *awaited == checkpoint);
        self.executed_at = view.now;
        self.executed_index = self.executed_index.max(checkpoint.commit_index);
        let commit = ExecutedCommit {
            checkpoint,
            executed_at: view.now,
            own_share: OwnShare::Unsigned,
            aggregators: select_aggregators(view.get_committee(), checkpoint.commit_index),
        };
        self.executed.insert(checkpoint.commit_index, commit);
    }

    /// Takes a peer's share.
    pub fn add_share(
        &mut self,
        view: &View,
        sender: ServerIndex,
        index: CommitIndex,
        share: SignatureShare,
    ) {
        if self.is_in_window(view, index) {
            self.collectors.entry(index).or_default().insert(sender, share);
        }
    }

    /// Takes a peer's aggregate. Unlike a certificate it starts no catch-up, so a server that
    /// executes a few commits late still certifies each of them.
    pub fn add_aggregate(
        &mut self,
        view: &View,
        sender: ServerIndex,
        index: CommitIndex,
        quorum: QuorumSignature,
    ) {
        if self.is_in_window(view, index) && quorum.decode_signers(view.get_committee()).is_ok() {
            self.aggregates.entry(index).or_default().entry(sender).or_insert(quorum);
        }
    }

    /// Verifies a peer's certificate if it is of this epoch and above every known one.
    pub fn receive_certificate(
        &mut self,
        view: &View,
        effects: &mut Effects,
        sender: ServerIndex,
        certificate: CommitCertificate,
    ) {
        let index = certificate.checkpoint.commit_index;
        if index > self.get_highest_index() && index.get_epoch() == view.context.federation.epoch {
            match view
                .context
                .verifier
                .verify_quorum(&certificate.to_statement(), &certificate.quorum)
            {
                Ok(()) => (self.highest, self.received_at) = (Some(certificate), view.now),
                Err(error) => effects.report_misbehaviour(sender, error),
            }
        }
    }

    /// Forgets everything up to a certificate that the ledger has stored or has been told to store.
    pub fn advance_to(&mut self, certificate: &CommitCertificate) {
        let index = certificate.checkpoint.commit_index;
        self.certified_index = self.certified_index.max(index);
        self.executed_index = self.executed_index.max(index);
        self.executed = self.executed.split_off(&(index + 1));
        self.collectors = self.collectors.split_off(&(index + 1));
        self.aggregates = self.aggregates.split_off(&(index + 1));
        if index > self.get_highest_index() {
            self.highest = Some(certificate.clone());
        }
    }

    /// Signs the new checkpoints. A share leaves after the group commit that makes the commit's
    /// vertices and batches durable, so that a restart recomputes the same entries.
    ///
    /// That group commit starts at once, unless two of them would not fit a round. The share then
    /// waits for that of the next vertex.
    pub fn sign_checkpoints(&mut self, view: &View, effects: &mut Effects) {
        if self.awaited.is_some() {
            return;
        }
        let round_duration = view.timing.get_round_duration();
        let is_disk_slow = self.write_duration * 2 > round_duration;
        let write_delay = if is_disk_slow { round_duration * 2 } else { Duration::ZERO };
        for commit in self
            .executed
            .values_mut()
            .filter(|commit| matches!(commit.own_share, OwnShare::Unsigned))
        {
            let share =
                view.context.signer.sign_statement(&Statement::Checkpoint(commit.checkpoint));
            commit.own_share = OwnShare::Buffered(share);
            effects.schedule_write(view.now + write_delay);
        }
    }

    /// Notes that a group commit has taken the buffered shares.
    pub fn start_write(&mut self, now: Timestamp) {
        self.write_started_at = now;
        for commit in self.executed.values_mut() {
            if let OwnShare::Buffered(share) = commit.own_share {
                commit.own_share = OwnShare::Writing(share);
            }
        }
    }

    /// Sends and counts the own shares that the completed group commit has made durable.
    pub fn complete_write(&mut self, view: &View, effects: &mut Effects) {
        let sample = view.now.saturating_sub(self.write_started_at);
        self.write_duration = (self.write_duration * 7 + sample) / 8;
        for (index, commit) in &mut self.executed {
            if let OwnShare::Writing(share) = commit.own_share {
                commit.own_share = OwnShare::Durable(share);
                self.collectors.entry(*index).or_default().insert(view.context.own_index, share);
                effects.multicast(
                    commit.aggregators & view.get_other_voters(),
                    vec![ConsensusMessage::CheckpointShare { commit_index: *index, share }],
                );
            }
        }
    }

    /// Returns whether [`Self::certify_checkpoints`] has work without a further input.
    pub fn has_pending_checks(&self) -> bool {
        self.has_pending_checks
    }

    /// Gives the ledger the highest certificate that it can store.
    pub fn certify_checkpoints(
        &mut self,
        view: &View,
        effects: &mut Effects,
        invalid_signers: &mut InvalidSigners,
    ) {
        if view.now >= self.next_replacement_at {
            self.collectors.values_mut().for_each(ShareCollector::clear_rejections);
            self.next_replacement_at = view.now + REPLACEMENT_DELAY;
        }
        let aggregated = self.find_certificate(&view.context, invalid_signers);
        let reached = self
            .highest
            .as_ref()
            .filter(|highest| self.executed.contains_key(&highest.checkpoint.commit_index));
        let certificates = aggregated.into_iter().chain(reached.cloned());
        if let Some(certificate) =
            certificates.max_by_key(|certificate| certificate.checkpoint.commit_index)
        {
            self.send_aggregate(view, effects, &certificate);
            self.advance_to(&certificate);
            effects.push(ConsensusOutput::Ledger(LedgerRequest::Certify(Box::new(certificate))));
        }
    }

    /// Returns the highest certificate that the aggregates and shares give. A poll verifies at most one
    /// invalid aggregate, and only that of an aggregator requests the next poll at once.
    fn find_certificate(
        &mut self,
        context: &Context,
        invalid_signers: &mut InvalidSigners,
    ) -> Option<CommitCertificate> {
        let Self { executed, collectors, aggregates, has_pending_checks, .. } = self;
        let mut has_failed = false;
        *has_pending_checks = false;
        executed.iter().rev().find_map(|(index, commit)| {
            let (checkpoint, statement) =
                (commit.checkpoint, Statement::Checkpoint(commit.checkpoint));
            if let Some(aggregates) = aggregates.get_mut(index) {
                aggregates.retain(|sender, _| !invalid_signers.get_servers().contains(*sender));
                let senders = aggregates.keys().copied();
                let sender = senders.min_by_key(|sender| !commit.aggregators.contains(*sender));
                *has_pending_checks |= sender.is_some_and(|it| commit.aggregators.contains(it));
                if let Some((sender, quorum)) =
                    sender.filter(|_| !has_failed).and_then(|it| aggregates.remove_entry(&it))
                {
                    if context.verifier.verify_quorum(&statement, &quorum).is_ok() {
                        *has_pending_checks = false;
                        return Some(CommitCertificate { checkpoint, quorum });
                    }
                    has_failed = true;
                    let sender = ServerSet::from_iter([sender]);
                    invalid_signers.add_servers(context.federation.committee, sender);
                }
            }
            let collector = collectors.get_mut(index)?;
            let quorum = collector.try_aggregate(context, &statement, *invalid_signers)?;
            Some(CommitCertificate { checkpoint, quorum })
        })
    }

    /// Returns the next check in `scope` that a checkpoint needs, the highest first.
    pub fn take_check(
        &mut self,
        view: &View,
        invalid_signers: InvalidSigners,
        scope: CheckScope,
    ) -> Option<ShareCheck> {
        if scope == CheckScope::InvalidSigners && !self.is_overdue(view) {
            return None;
        }
        self.collectors.range_mut(..=self.executed_index).rev().find_map(|(index, collector)| {
            let statement = Statement::Checkpoint(self.executed.get(index)?.checkpoint);
            let subject = ShareSubject::Statement(statement);
            collector.take_check(&view.context, subject, invalid_signers, scope)
        })
    }

    /// Takes the result of a check of the shares of the checkpoint at `index`.
    pub fn complete_check(
        &mut self,
        now: Timestamp,
        index: CommitIndex,
        result: &ShareCheckResult,
    ) {
        if let Some(collector) = self.collectors.get_mut(&index) {
            collector.complete_check(result);
            self.next_replacement_at = now + REPLACEMENT_DELAY;
        }
    }

    /// Asks a nearby peer for its certificate while this server's own is overdue, or while it
    /// `is_lagging` behind the other servers' rounds or needs a later target for its download.
    pub fn request_overdue(&mut self, view: &View, effects: &mut Effects, is_lagging: bool) {
        if (self.is_overdue(view) || is_lagging) && view.now >= self.next_request_at {
            // While commits pause, every reply repeats one certificate and delays the download.
            let min_delay = match view.now >= self.received_at + view.timing.get_commit_timeout() {
                true => view.timing.compute_min_request_interval(MIN_REPLY_BYTES),
                false => Duration::ZERO,
            };
            self.next_request_at = view.now + min_delay.max(view.timing.get_round_duration() / 2);
            self.request_certificate(view, effects);
        }
    }

    /// Asks a nearby voter for its certificate.
    pub fn request_certificate(&self, view: &View, effects: &mut Effects) {
        if let Some(peer) = view.peers.draw_nearby(view.get_other_voters(), &mut effects.random) {
            effects.send(peer, self.build_request());
        }
    }

    /// Broadcasts `certificate` if it covers a checkpoint that this server aggregates, and sends it
    /// to the aggregators that will get no share from this server. A faulty aggregator can
    /// therefore not keep a certificate from some servers by sending it to others first.
    fn send_aggregate(&self, view: &View, effects: &mut Effects, certificate: &CommitCertificate) {
        let (commit_index, others) =
            (certificate.checkpoint.commit_index, view.get_other_servers());
        let mut recipients = ServerSet::EMPTY;
        for (_, commit) in self.executed.range(..=commit_index) {
            if commit.aggregators.contains(view.context.own_index) {
                recipients = others;
            } else if !matches!(commit.own_share, OwnShare::Durable(_)) {
                recipients |= commit.aggregators;
            }
        }
        let quorum = Box::new(certificate.quorum.clone());
        let message = ConsensusMessage::CheckpointAggregate { commit_index, quorum };
        effects.multicast(recipients - view.followers, vec![message]);
    }

    /// Returns whether the oldest uncertified checkpoint has waited for 2.5 rounds.
    pub fn is_overdue(&self, view: &View) -> bool {
        let timeout = view.timing.get_round_duration() * 5 / 2;
        self.get_oldest_execution().is_some_and(|executed_at| executed_at + timeout <= view.now)
    }

    fn is_in_window(&self, view: &View, index: CommitIndex) -> bool {
        let window = SHARE_WINDOW_GC_DEPTHS * view.get_parameters().gc_depth;
        index > self.certified_index && index <= self.certified_index + window
    }

    /// Returns the index of [`Self::get_highest`], or 0.
    pub fn get_highest_index(&self) -> CommitIndex {
        self.highest.as_ref().map_or(CommitIndex(0), |highest| highest.checkpoint.commit_index)
    }
}
