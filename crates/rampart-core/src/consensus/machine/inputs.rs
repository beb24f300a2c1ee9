//! Routes each input to the component that handles it.

use super::{Consensus, StoredCommit};
use crate::LinkEvent;
use crate::consensus::common::{ConsensusInput, PayloadPurpose, VerificationResult};
use crate::consensus::responder::answer_request;
use crate::consensus::synchronizer::resend_proofs;
use crate::protocol::{ConsensusMessage, LedgerReport};
use rampart_types::{CertifiedState, ServerIndex};
use std::time::Duration;

impl Consensus {
    pub(super) fn route_input(&mut self, input: ConsensusInput) {
        match input {
            ConsensusInput::Message { sender, message } => {
                if !self.view.peers.is_banned(sender)
                    && self.can_handle(&message)
                    && !self.is_ignored_by_follower(&message)
                {
                    self.meter_message(sender, &message);
                    self.route_message(sender, message);
                }
            }
            ConsensusInput::Refusal { sender, request } => self.handle_refusal(sender, &request),
            ConsensusInput::Link { peer, event } => self.handle_link_event(peer, event),
            ConsensusInput::StatusRequest => self.report_status(true),
            // `ConfigurationSwitch` handles it.
            ConsensusInput::Ledger(
                LedgerReport::Configuration { .. }
                | LedgerReport::Member(_)
                | LedgerReport::Unsigned(_)
                | LedgerReport::Left(_),
            ) => {}
            ConsensusInput::Ledger(LedgerReport::KeysRetiring) => self.freshness.end_reports(),
            ConsensusInput::Submit(events)
            | ConsensusInput::Ledger(LedgerReport::Records(events)) => self.submit_events(events),
            ConsensusInput::WriteCompleted => {
                self.effects.complete_write();
                self.certifier.complete_write(&self.view, &mut self.effects);
            }
            ConsensusInput::CpuWait(duration) => {
                self.view.timing.add_cpu_wait(duration);
                self.view.cpu_shortage.add_cpu_wait(self.view.now, duration);
            }
            ConsensusInput::UplinkUsed(byte_count) => {
                self.mempool.charge_uplink(&self.view, byte_count)
            }
            ConsensusInput::Flooding(peer) => self.proposer.observe_flood(peer, self.view.now),
            ConsensusInput::Busy(busy_time) => self.follower_mode.add_busy_time(busy_time),
            ConsensusInput::Verified(result) => self.handle_verification(result),
            ConsensusInput::SharesChecked(result) => self.complete_share_check(&result),
            ConsensusInput::InvalidSigners(servers) => {
                self.invalid_signers.add_servers(self.view.get_committee(), *servers)
            }
            ConsensusInput::Ledger(LedgerReport::Executed(checkpoint)) => {
                self.freshness.observe_executed(checkpoint.log_size);
                self.certifier.add_checkpoint(&self.view, checkpoint)
            }
            ConsensusInput::Ledger(LedgerReport::Evidence(checkpoint)) => {
                self.certifier.await_checkpoint(checkpoint)
            }
            ConsensusInput::Ledger(LedgerReport::Certified(state)) => {
                self.advance_to_stored(&state)
            }
            ConsensusInput::Ledger(LedgerReport::Downloaded { event_ids, log_size }) => {
                self.release_downloaded(event_ids, log_size)
            }
            ConsensusInput::Ledger(LedgerReport::DayCertificate(certificate)) => {
                self.proposer.set_day_certificate(certificate)
            }
        }
    }

    fn route_message(&mut self, sender: ServerIndex, message: ConsensusMessage) {
        if shows_dag_activity(sender, &message) {
            self.proposer.observe_activity(sender, self.view.now);
        }
        match message {
            ConsensusMessage::Vertex(vertex) => {
                if vertex.author == sender {
                    self.batch_pauses.observe_vertex(&self.view, &vertex);
                    self.proposer.observe_direct_vertex(&self.view, &vertex);
                }
                self.synchronizer.receive_vertex(&self.view, &mut self.effects, sender, vertex);
            }
            ConsensusMessage::Batch(payload) => {
                let Self { view, effects, .. } = self;
                self.batches.receive_batch(view, effects, sender, payload.0)
            }
            ConsensusMessage::PinReport(report) => {
                let Self { view, effects, .. } = self;
                self.batches.receive_pin_report(view, effects, sender, *report)
            }
            ConsensusMessage::PauseBatches { is_paused } => {
                self.batch_pauses.set_paused(sender, is_paused)
            }
            ConsensusMessage::WriteDuration { duration_ms } => {
                let duration = Duration::from_millis(duration_ms.into());
                self.slow_disks.set_write_duration(sender, duration);
                self.update_peer_delays();
            }
            ConsensusMessage::LinkRate { bytes_per_second } => {
                self.link_rates.receive_rate(&mut self.effects, sender, bytes_per_second)
            }
            ConsensusMessage::CheckpointShare { commit_index, share } => {
                self.certifier.add_share(&self.view, sender, commit_index, share)
            }
            ConsensusMessage::CheckpointAggregate { commit_index, quorum } => {
                self.certifier.add_aggregate(&self.view, sender, commit_index, *quorum)
            }
            ConsensusMessage::Coin { round, signature } => self.coins.receive_signature(
                &self.view,
                self.invalid_signers,
                sender,
                (round, signature),
            ),
            ConsensusMessage::Certificate(certificate) => self.certifier.receive_certificate(
                &self.view,
                &mut self.effects,
                sender,
                *certificate,
            ),
            ConsensusMessage::Parents { vertex, depth, differences } => {
                let Self { view, effects, .. } = self;
                self.synchronizer.receive_parents(
                    view,
                    effects,
                    sender,
                    (vertex, depth),
                    &differences,
                )
            }
            ConsensusMessage::Blocked => self.attestations.observe_blocked_peer(&self.view, sender),
            ConsensusMessage::Attestations { floor, votes } => self.attestations.receive_votes(
                &self.view,
                &mut self.effects,
                sender,
                floor,
                &votes,
            ),
            ConsensusMessage::RoundVotes(votes) => {
                self.attestations.receive_round_votes(&self.view, sender, &votes)
            }
            ConsensusMessage::Ancestry { vertex, parent_digests } => {
                self.receive_ancestry(sender, vertex, &parent_digests)
            }
            ConsensusMessage::Tips(tips) => {
                // A stalled peer waits for the next quorum, which the idle interval must not delay.
                let next_round = self.view.dag.get_quorum_round() + 1;
                if tips.iter().any(|tip| tip.round >= next_round) {
                    self.load_meter.extend_activity(next_round);
                }
                self.synchronizer.receive_tips(&self.view, &mut self.effects, sender, &tips)
            }
            ConsensusMessage::Equivocation(versions) => self.receive_proof(sender, &versions),
            ConsensusMessage::Held(slots) => {
                self.proposer.receive_announcement(&self.view, sender, slots)
            }
            ConsensusMessage::Forward { forward_id, age_ms, events } => {
                self.handle_forward(sender, forward_id, age_ms, events)
            }
            ConsensusMessage::ForwardRefused { forward_id } => {
                let Self { view, effects, .. } = self;
                self.forwarder.handle_refusal(
                    view,
                    effects,
                    &mut self.mempool,
                    (sender, forward_id),
                )
            }
            ConsensusMessage::RecoveryRequest { nonce } => {
                self.recovery.answer_request(&self.view, &mut self.effects, sender, nonce)
            }
            // `ConfigurationSwitch` removes the tag of this DAG.
            ConsensusMessage::Tagged(_) => {}
            ConsensusMessage::RecoveryReply(reply) => self.handle_recovery_reply(sender, reply),
            ConsensusMessage::FreshnessProbe { nonce } => {
                self.freshness.receive_probe(sender, nonce)
            }
            ConsensusMessage::FreshnessReport { nonce, log_size } => {
                self.freshness.receive_report(sender, nonce, log_size)
            }
            ConsensusMessage::FollowerLease { is_active } => self.handle_lease(sender, is_active),
            ConsensusMessage::Recall { is_active } => {
                self.follower_mode.set_recall(sender, is_active)
            }
            ConsensusMessage::ActivityRequest => {
                self.load_meter.observe_request(&self.view, self.get_latest_round())
            }
            ConsensusMessage::DiskLost => self.recovery.add_lost_disk(&self.view, sender),
            request @ (ConsensusMessage::VerticesRequest { .. }
            | ConsensusMessage::VersionsRequest(_)
            | ConsensusMessage::ParentsRequest { .. }
            | ConsensusMessage::ChainRequest { .. }
            | ConsensusMessage::VersionCheck(_)
            | ConsensusMessage::AttestationRequest { .. }
            | ConsensusMessage::AncestryRequest { .. }
            | ConsensusMessage::BatchRequest { .. }
            | ConsensusMessage::CertificateRequest { .. }) => self.handle_request(sender, &request),
        }
    }

    /// Lets the component that sent `request` ask another peer at once.
    fn handle_refusal(&mut self, sender: ServerIndex, request: &ConsensusMessage) {
        tracing::debug!(%sender, ?request, "a peer refused a request");
        if let ConsensusMessage::BatchRequest { header, .. } = request {
            self.batches.handle_refusal(&self.view, sender, *header);
        }
    }

    fn handle_request(&mut self, sender: ServerIndex, request: &ConsensusMessage) {
        if let ConsensusMessage::VerticesRequest { round, authors } = request {
            self.proposer.observe_request(&self.view, sender, (*round, **authors));
        }
        let Self { view, effects, batches, certifier, attestations, .. } = self;
        answer_request(view, effects, batches, certifier, attestations, sender, request);
    }

    /// Repeats on a new connection what the peer may have missed.
    fn handle_link_event(&mut self, peer: ServerIndex, event: LinkEvent) {
        self.view.peers.handle_link_event(peer, event);
        if matches!(event, LinkEvent::Connected | LinkEvent::Disconnected) {
            self.batches.forget_pins(peer);
            self.follower_peers.set_lease(self.view.now, peer, false);
            self.follower_mode.set_recall(peer, false);
            self.link_rates.forget_peer(peer);
            self.slow_disks.set_write_duration(peer, Duration::ZERO);
        }
        self.update_peer_delays();
        if event == LinkEvent::Connected {
            resend_proofs(&self.view, &mut self.effects, peer);
            self.synchronizer.observe_connection(peer, self.network_round);
            self.batch_pauses.handle_connection(&mut self.effects, peer);
            self.link_rates.handle_connection(&mut self.effects, peer);
            self.recovery.handle_connection(&self.view, &mut self.effects, peer);
            let activity_request =
                self.needs_active_peers().then_some(ConsensusMessage::ActivityRequest);
            let messages =
                [self.build_own_tip(), Some(self.certifier.build_request()), activity_request];
            for message in messages.into_iter().flatten() {
                self.effects.send(peer, message);
            }
        }
    }

    fn update_peer_delays(&mut self) {
        let round_trip = self.view.peers.find_longest_round_trip();
        let delay = self.slow_disks.find_longest_delay(&self.view);
        let gc_depth = self.view.get_parameters().gc_depth;
        self.view.timing.set_peer_delays(round_trip, delay, gc_depth);
    }

    /// Returns the announcement of this server's latest vertex.
    pub(super) fn build_own_tip(&self) -> Option<ConsensusMessage> {
        let vertex = self.view.authors.get_latest_vertex(self.view.context.own_index)?;
        Some(ConsensusMessage::Tips(vec![vertex.get_id()]))
    }

    fn handle_verification(&mut self, result: VerificationResult) {
        self.batches.complete_job(&self.view, &mut self.effects, result.deferred_batches);
        for (purpose, batch) in result.batches {
            match purpose {
                PayloadPurpose::Batch(header) => {
                    let Self { view, effects, .. } = self;
                    self.batches.complete_verification(view, effects, header, batch)
                }
                PayloadPurpose::Forward(header) => self.complete_forward(header, batch),
            }
        }
    }

    /// Continues from a checkpoint that the ledger has stored, and deletes what it makes obsolete (C6).
    ///
    /// Memory keeps another `gc_depth` rounds, so that a peer that joins at a recent checkpoint can
    /// still fetch the rounds above it.
    pub(super) fn advance_to_stored(&mut self, state: &CertifiedState) {
        self.certifier.advance_to(&state.certificate);
        self.certifier.observe_stored(state.certificate.checkpoint.commit_index);
        self.recovery.observe_head(state);
        if self.recovery.is_suspended() {
            return;
        }
        let checkpoint = &state.certificate.checkpoint;
        if checkpoint.commit_index > self.committer.get_index() {
            self.committer.resume(checkpoint, &state.resume_state);
            self.mempool.expire_batches(checkpoint.gc_round);
        }
        self.mempool.observe_stored(checkpoint.commit_index);
        self.mempool.duplicates.index.observe_stored(
            checkpoint.commit_index,
            state.resume_state.round,
            self.view.get_base_round(),
        );
        self.delivery.skip_to(checkpoint);
        self.observe_stored_freshness(checkpoint);
        self.stored = StoredCommit {
            index: checkpoint.commit_index,
            resume_state: state.resume_state.clone(),
            is_next_decided: None,
        };
        self.schedule.certified_at = self.view.now;
        let prune_round = checkpoint.gc_round - self.view.get_parameters().gc_depth;
        self.view.dag.raise_floor(checkpoint.gc_round, prune_round);
        self.synchronizer.raise_floor(checkpoint.gc_round, prune_round);
        for round in self.attestations.raise_floor(checkpoint.gc_round) {
            self.view.dag.remove_twins(round);
        }
        self.proposer.raise_floor(checkpoint.gc_round);
        self.batches.prune(&self.view, checkpoint.commit_index, prune_round);
        self.replay_vertices();
    }
}

/// Returns whether `message` shows that `sender` works toward its next vertex. A reply does not,
/// because a server with a blocked disk still sends those.
fn shows_dag_activity(sender: ServerIndex, message: &ConsensusMessage) -> bool {
    use ConsensusMessage::*;
    match message {
        Vertex(vertex) => vertex.author == sender,
        Tips(_) | Blocked | VerticesRequest { .. } | VersionsRequest(_) | ParentsRequest(_) => true,
        ChainRequest { .. } | AttestationRequest { .. } | AncestryRequest { .. } => true,
        _ => false,
    }
}
