//! A consensus machine that lies.

use super::forgery::{build_recovery_reply, build_round_messages, forge_certificate};
use super::forwards::{REFUSAL_DELAY_ROUNDS, build_forward_flood, drops_forward};
use super::partial_batches::{EventSigner, build_false_pin_report, ignores_batch_request};
use super::{Behaviour, LiarPlan, archive::Archive, build_envelope, split_write};
use super::{delay_queue::DelayQueue, proposer::Proposer};
use rampart_core::consensus::{Consensus, ConsensusConfig, ConsensusInput, ConsensusOutput};
use rampart_core::protocol::{ConsensusMessage, Envelope, LedgerReport, Message, PendingWrite};
use rampart_core::{Context, Machine, Timestamp};
use rampart_types::{Position, Round, ServerIndex, ServerSet, Statement, Vertex};
use std::{sync::Arc, time::Duration};

/// Filters the inputs and outputs of an honest machine.
///
/// For behaviours that need other vertices, the inner machine gets no recovery reply. It then
/// follows the DAG without signing, and a [`Proposer`] signs instead.
pub struct LyingConsensus {
    plan: LiarPlan,
    context: Context,
    inner: Consensus,
    proposer: Option<Proposer>,
    archive: Archive,
    sign_event: EventSigner,
    /// Envelopes that have not been through [`Self::tamper_with_envelope`].
    outgoing: Vec<Envelope>,
    delayed: DelayQueue,
    /// The liar's latest round, and when it began.
    round: Round,
    round_started_at: Timestamp,
    /// The result of [`LiarPlan::draw_cut_off_servers`] for `round`.
    drawn_servers: ServerSet,
    round_duration: Duration,
    max_round_duration: Duration,
    polled_at: Timestamp,
}

impl LyingConsensus {
    /// Wraps `inner`, which uses `context` and `config`.
    pub fn new(
        plan: LiarPlan,
        context: Context,
        config: &ConsensusConfig,
        inner: Consensus,
        sign_event: EventSigner,
    ) -> Self {
        let needs_proposer = plan.get_behaviours().iter().any(|lie| lie.needs_own_proposer());
        let create_proposer =
            || Proposer::new(plan.clone(), context.clone(), config, sign_event.clone());
        Self {
            proposer: needs_proposer.then(create_proposer),
            plan,
            context,
            inner,
            archive: Archive::default(),
            sign_event,
            outgoing: Vec::new(),
            delayed: DelayQueue::default(),
            round: Round(0),
            round_started_at: Timestamp::ZERO,
            drawn_servers: ServerSet::EMPTY,
            round_duration: config.round_interval,
            max_round_duration: config.round_interval * 4,
            polled_at: Timestamp::ZERO,
        }
    }

    /// Returns whether the inner machine gets `message`.
    fn intercept_message(&mut self, sender: ServerIndex, message: &ConsensusMessage) -> bool {
        use ConsensusMessage::*;
        let is_honest = self.plan.is_honest(sender);
        let has_behaviour = |behaviour| is_honest && self.plan.has_behaviour(behaviour);
        if is_honest {
            self.archive.observe_message(message);
        }
        if let Vertex(vertex) = message
            && vertex.author == sender
            && self.plan.is_relaying(sender)
        {
            let recipients = self.plan.honest - ServerSet::from_iter([sender]);
            self.outgoing.push(build_envelope(recipients, [message.clone()]));
        }
        let reply = match (message, &mut self.proposer) {
            (RecoveryReply { .. }, Some(_)) => return false,
            (Vertex(vertex), Some(proposer)) if !is_honest && vertex.author == sender => {
                proposer.store_version(vertex);
                None
            }
            (Forward { events, .. }, Some(proposer))
                if has_behaviour(Behaviour::BatchForAccomplices) =>
            {
                proposer.store_forwarded_events(&events.0);
                return false;
            }

            (Forward { events, .. }, _)
                if is_honest && drops_forward(&self.plan, self.round, &events.0) =>
            {
                return false;
            }
            (Forward { forward_id, .. }, _)
                if is_honest
                    && self.plan.is_withholding(Behaviour::RefuseForwardsLate, self.round) =>
            {
                let refusal = ForwardRefused { forward_id: *forward_id };
                let due_at = self.polled_at + self.round_duration * REFUSAL_DELAY_ROUNDS;
                self.delayed
                    .push(due_at, build_envelope(ServerSet::from_iter([sender]), [refusal]));
                return false;
            }
            (RecoveryRequest { nonce }, _) if has_behaviour(Behaviour::FalseRecovery) => {
                Some(build_recovery_reply(&self.plan, &self.archive, sender, *nonce))
            }
            (&FreshnessProbe { nonce }, _) if has_behaviour(Behaviour::FalseRecovery) => {
                Some(FreshnessReport { nonce, log_size: Position(0) })
            }
            (&FreshnessProbe { nonce }, _) if has_behaviour(Behaviour::FalseHistory) => {
                Some(FreshnessReport { nonce, log_size: Position(1 << 40) })
            }
            (CertificateRequest { .. }, _) if has_behaviour(Behaviour::FalseHistory) => {
                forge_certificate(&self.archive)
            }
            (
                VerticesRequest { .. }
                | VersionsRequest(_)
                | ChainRequest { .. }
                | ParentsRequest { .. }
                | AttestationRequest { .. }
                | AncestryRequest { .. }
                | BatchRequest { .. }
                | CertificateRequest { .. },
                _,
            ) if has_behaviour(Behaviour::IgnoreRequests) => return false,
            (BatchRequest { header, .. }, _)
                if is_honest && ignores_batch_request(&self.plan, self.round, sender, header) =>
            {
                return false;
            }
            (VersionCheck(_), Some(_)) => return false,
            (VersionsRequest(ids), Some(proposer)) => {
                let replies = ids.iter().filter_map(|id| proposer.find_version(id));
                self.outgoing.push(build_envelope(ServerSet::from_iter([sender]), replies));
                None
            }
            (_, Some(proposer)) => proposer.answer_request(message),
            (_, None) => None,
        };
        let Some(reply) = reply else { return true };
        self.outgoing.push(build_envelope(ServerSet::from_iter([sender]), [reply]));
        false
    }

    fn observe_report(&mut self, report: &LedgerReport) {
        match (report, &mut self.proposer) {
            (LedgerReport::Executed(checkpoint), Some(proposer)) => {
                let share = self.context.signer.sign_statement(&Statement::Checkpoint(*checkpoint));
                let commit_index = checkpoint.commit_index;
                proposer
                    .attachments
                    .push(ConsensusMessage::CheckpointShare { commit_index, share });
            }
            (LedgerReport::Certified(state), _) => {
                self.archive.certificate = Some(Box::new(state.certificate.clone()));
            }
            (LedgerReport::DayCertificate(Some(certificate)), _) => {
                self.archive.day_certificate = Some(certificate.clone());
            }
            _ => {}
        }
    }

    /// Lets the proposer sign, and gives its vertex to the inner machine.
    fn run_proposer(&mut self, now: Timestamp) -> bool {
        let Some(proposer) = &mut self.proposer else { return false };
        let Some((messages, envelopes)) = proposer.try_propose(now, &self.inner, &self.archive)
        else {
            return false;
        };
        self.outgoing.extend(envelopes);
        let sender = self.context.own_index;
        for message in messages {
            self.inner.handle_input(now, ConsensusInput::Message { sender, message });
        }
        true
    }

    /// Appends to `envelopes` the part of `envelope` that leaves now.
    fn tamper_with_envelope(
        &mut self,
        now: Timestamp,
        envelope: Envelope,
        envelopes: &mut Vec<Envelope>,
    ) {
        let recipients =
            envelope.recipients - self.plan.get_cut_off_servers(self.round) - self.drawn_servers;
        let mut messages = Vec::with_capacity(envelope.messages.len());
        let first_index = envelopes.len();
        for message in envelope.messages {
            match &message {
                Message::Consensus(
                    ConsensusMessage::CheckpointShare { .. }
                    | ConsensusMessage::CheckpointAggregate { .. },
                ) if self.plan.has_behaviour(Behaviour::NoShares) => {}
                Message::Consensus(ConsensusMessage::PinReport(_))
                    if self.plan.has_behaviour(Behaviour::FalsePins) => {}
                Message::Consensus(ConsensusMessage::RecoveryRequest { .. })
                    if self.proposer.is_some() => {}
                Message::Consensus(ConsensusMessage::Equivocation(_))
                    if self.plan.has_behaviour(Behaviour::EquivocateRandomly)
                        || self.plan.has_behaviour(Behaviour::EquivocatePerServer)
                        || self.plan.has_behaviour(Behaviour::TwinEachRound) => {}
                Message::Consensus(ConsensusMessage::Vertex(vertex))
                    if !self.plan.is_honest(vertex.author) =>
                {
                    envelopes.extend(self.start_round(now, vertex).into_iter().flatten());
                    let selected_recipients = self.restrict_recipients(now, vertex, recipients);
                    if selected_recipients == recipients {
                        messages.push(message);
                    } else {
                        envelopes.push(Envelope {
                            recipients: selected_recipients,
                            messages: vec![message],
                            class: envelope.class,
                        });
                    }
                }
                _ => messages.push(message),
            }
        }
        envelopes.insert(first_index, Envelope { recipients, messages, class: envelope.class });
        envelopes
            .retain(|envelope| !envelope.recipients.is_empty() && !envelope.messages.is_empty());
    }

    /// Returns the extra messages of a round if `vertex` is the liar's first of that round.
    fn start_round(&mut self, now: Timestamp, vertex: &Vertex) -> Option<[Envelope; 3]> {
        if vertex.author != self.context.own_index || vertex.round <= self.round {
            return None;
        }
        let sample = now.saturating_sub(self.round_started_at).min(self.max_round_duration);
        self.round_duration = (self.round_duration * 3 + sample) / 4;
        (self.round, self.round_started_at) = (vertex.round, now);
        self.drawn_servers = self.plan.draw_cut_off_servers(vertex.round);
        let messages = build_round_messages(&self.plan, &self.archive, vertex);
        if let Some(flood) =
            build_forward_flood(&self.plan, &self.archive, &self.sign_event, vertex.round)
        {
            self.delayed.push(now, flood);
        }
        let forgery = forge_certificate(&self.archive);
        Some([
            build_envelope(self.plan.honest - self.plan.get_cut_off_servers(self.round), messages),
            build_envelope(self.plan.get_provoked_servers(self.round), forgery),
            build_false_pin_report(&self.plan, vertex),
        ])
    }

    /// Returns the `recipients` that get a liar's `vertex` now, and queues it for late ones.
    fn restrict_recipients(
        &mut self,
        now: Timestamp,
        vertex: &Arc<Vertex>,
        mut recipients: ServerSet,
    ) -> ServerSet {
        let is_active = |behaviour| self.plan.is_withholding(behaviour, vertex.round);
        let is_selective = is_active(Behaviour::RevealSelectively)
            || is_active(Behaviour::RevealToOne)
            || self.plan.is_hidden(vertex);
        if is_active(Behaviour::RandomDelays) && vertex.round == self.round {
            let number = self.plan.derive_number(now.as_nanos() as u64);
            let delayed_recipients = recipients & self.plan.split_honest(number % 2, 2);
            let messages = [ConsensusMessage::Vertex(vertex.clone())];
            let delay = self.round_duration * (1 + number as u32 / 2 % 12) / 4;
            self.delayed.push(now + delay, build_envelope(delayed_recipients, messages));
            recipients -= delayed_recipients;
        }
        // The other behaviours first get ten rounds in which to make honest authors avoided.
        if self.plan.is_withholding(Behaviour::SlowVertices, vertex.round - 10)
            && vertex.round == self.round
        {
            let messages = [ConsensusMessage::Vertex(vertex.clone())];
            let envelope = build_envelope(recipients & self.plan.honest, messages);
            self.delayed.push(now + self.round_duration * 4, envelope);
            recipients -= self.plan.honest;
        }
        let is_late = is_active(Behaviour::RevealLate) && vertex.round + 3 > self.round;
        if !is_selective && !is_late {
            return recipients;
        }
        let favoured = recipients & self.plan.choose_audience(vertex.round);
        if !is_late {
            return (recipients - self.plan.honest) | favoured;
        }
        let others = if is_selective {
            ServerSet::EMPTY
        } else {
            (recipients & self.plan.honest) - favoured
        };
        for (selected_recipients, delay) in
            [(favoured, self.round_duration / 2), (others, self.round_duration * 3)]
        {
            let envelope =
                build_envelope(selected_recipients, [ConsensusMessage::Vertex(vertex.clone())]);
            self.delayed.push(now + delay, envelope);
        }
        recipients - self.plan.honest
    }
}

impl Machine for LyingConsensus {
    type Input = ConsensusInput;
    type Output = ConsensusOutput;

    fn handle_input(&mut self, now: Timestamp, input: ConsensusInput) {
        match &input {
            ConsensusInput::Message { sender, message }
                if !self.intercept_message(*sender, message) =>
            {
                return;
            }
            ConsensusInput::Ledger(report) => self.observe_report(report),
            _ => {}
        }
        self.inner.handle_input(now, input);
    }

    fn poll_outputs(&mut self, now: Timestamp) -> Vec<ConsensusOutput> {
        self.polled_at = now;
        let mut inner_outputs = self.inner.poll_outputs(now);
        self.plan.set_next_round(self.inner.get_dag().get_quorum_round() + 1);
        if self.run_proposer(now) {
            inner_outputs.extend(self.inner.poll_outputs(now));
        }
        let mut outputs = Vec::with_capacity(inner_outputs.len());
        for output in inner_outputs {
            match output {
                ConsensusOutput::Send(envelope) => self.outgoing.push(envelope),
                ConsensusOutput::Write(pending) => {
                    // The messages still wait for the write, or a restart could look like a lost disk.
                    let (write, held) = split_write(pending);
                    let mut envelopes = Vec::new();
                    held.into_iter()
                        .for_each(|held| self.tamper_with_envelope(now, held, &mut envelopes));
                    outputs.push(ConsensusOutput::Write(PendingWrite::new(write, envelopes)));
                }
                other => outputs.push(other),
            }
        }
        let mut envelopes = Vec::new();
        for envelope in std::mem::take(&mut self.outgoing) {
            self.tamper_with_envelope(now, envelope, &mut envelopes);
        }
        outputs.extend(
            envelopes.into_iter().chain(self.delayed.take_due(now)).map(ConsensusOutput::Send),
        );
        outputs
    }

    fn get_deadline(&self) -> Timestamp {
        let proposer = self.proposer.as_ref();
        let proposal_at =
            proposer.map_or(Timestamp::MAX, |proposer| proposer.get_deadline(self.polled_at));
        self.inner.get_deadline().min(self.delayed.get_deadline()).min(proposal_at)
    }
}
