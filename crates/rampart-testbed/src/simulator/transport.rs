//! Carries messages and link events between the simulated servers.

use super::checker::Violation;
use super::network::{SharedMessage, Transmission, draw_uniform};
use super::processor::Work;
use super::scenario::choose;
use super::server::MachineKind;
use super::simulation::{Action, SentMessage, Task};
use super::{LinkEffect, LinkRule, RuleId, Simulation};
use crate::byzantine::Behaviour;
use rampart_core::LinkEvent;
use rampart_core::consensus::ConsensusInput;
use rampart_core::ledger::LedgerInput;
use rampart_core::link::{OutgoingMessage, Segment, Turn};
use rampart_core::protocol::{
    BATCH_HEADER_BYTES, ConsensusMessage, Envelope, MAX_PROPOSAL_BATCH_BYTES, Message, Payload,
    TrafficClass, decode_message, encode_message,
};
use rampart_types::{BatchHeader, ServerIndex, ServerSet};
use rand::RngExt;
use std::{rc::Rc, time::Duration};

/// The longest time, in round intervals, for which the adversarial scheduler postpones a message.
const MAX_POSTPONED_ROUND_COUNT: u32 = 6;

/// Returns `message` as its recipient decodes it, or a copy if `is_shared`, and its size on a link.
fn transcode_message(
    message: &Message,
    is_shared: bool,
    is_compact: bool,
) -> std::io::Result<(Message, usize)> {
    let is_vertex = matches!(message.get_consensus_message(), Some(ConsensusMessage::Vertex(_)));
    let byte_count = match is_compact && is_vertex {
        true => encode_message(message).len(),
        false => borsh::object_length(message)?,
    };
    let copy = if is_shared { message.clone() } else { decode_message(&encode_message(message))? };
    Ok((copy, byte_count))
}

/// Returns whether `segments` hold a vertex and a whole batch that can replace its header. Equal sizes
/// stand for equal digests.
fn has_proposal(segments: &[Segment<Rc<Message>>]) -> bool {
    let get_message = |index: usize| segments.get(index)?.message.payload.get_consensus_message();
    let messages = (0..segments.len()).filter(|it| segments[*it].is_last()).filter_map(get_message);
    messages.clone().any(|message| {
        let ConsensusMessage::Batch(Payload(bytes)) = message else { return false };
        let has_size = |batch: BatchHeader| batch.size as usize == bytes.len();
        bytes.len() <= MAX_PROPOSAL_BATCH_BYTES
            && (messages.clone()).any(
                |it| matches!(it, ConsensusMessage::Vertex(it) if it.batch.is_some_and(has_size)),
            )
    })
}

impl Simulation {
    /// Activates a link fault.
    pub fn add_rule(&mut self, rule: LinkRule) -> RuleId {
        let id = self.network.add_rule(rule.clone());
        self.update_rule_links(&rule);
        id
    }

    /// Ends a link fault, and sends the messages that it held.
    pub fn remove_rule(&mut self, id: RuleId) {
        if let Some((rule, held)) = self.network.remove_rule(id) {
            self.update_rule_links(&rule);
            held.into_iter().for_each(|transmission| self.transmit(transmission));
        }
    }

    /// Sends `envelope` through the wire encoding. A script may call it for a Byzantine server.
    pub fn send_envelope(
        &mut self,
        sender: ServerIndex,
        envelope: Envelope,
    ) -> Result<(), Violation> {
        self.send_envelopes(sender, vec![envelope])
    }

    pub(super) fn send_envelopes(
        &mut self,
        sender: ServerIndex,
        envelopes: Vec<Envelope>,
    ) -> Result<(), Violation> {
        envelopes.into_iter().try_for_each(|envelope| self.queue_envelope(sender, envelope))?;
        self.poll_uplink(sender);
        Ok(())
    }

    /// Gives `envelope` to the sender's scheduler. A scripted sender without a process has none.
    pub(super) fn queue_envelope(
        &mut self,
        sender: ServerIndex,
        envelope: Envelope,
    ) -> Result<(), Violation> {
        let (recipients, time) = (envelope.recipients, self.get_time());
        if recipients.contains(sender) || !recipients.is_subset(&self.scenario.committee.to_set()) {
            let reason = format!("recipients are {recipients:?}");
            return Err(Violation::InvalidMessage { sender, reason });
        }
        let mut messages = Vec::with_capacity(envelope.messages.len());
        for message in &envelope.messages {
            let class = envelope.get_class(message);
            let is_shared = self.scenario.shares_data && class > TrafficClass::OwnBatch;
            let is_compact = self.scenario.has_compact_vertices;
            let (payload, byte_count) =
                transcode_message(message, is_shared, is_compact).map_err(|error| {
                    Violation::InvalidMessage { sender, reason: format!("{message:?}: {error}") }
                })?;
            if !self.scenario.liars.contains_key(&sender) {
                self.traffic.add_message(message, byte_count, recipients.len());
            }
            messages.push(OutgoingMessage::new(message, class, Rc::new(payload), byte_count));
            tracing::trace!(?recipients, ?message, "send");
            self.observe_message(sender, message)?;
            if let Some(sent_messages) = self.sent_messages.as_mut().filter(|_| !is_shared) {
                sent_messages.push(SentMessage {
                    time,
                    sender,
                    recipients,
                    message: message.clone(),
                });
            }
        }
        if let Some(process) = &mut self.servers[sender.as_usize()].process {
            if let Some(limits) = &mut process.read_limits {
                limits.limiter.expect_replies(recipients, envelope.estimate_reply_bytes());
            }
            process.uplink.push_messages(time, recipients, &messages);
        } else {
            recipients
                .iter()
                .for_each(|peer| self.write_messages(sender, peer, messages.clone(), 0));
        }
        Ok(())
    }

    /// Carries out the due turns of a running server's scheduler, and schedules the next ones.
    pub(super) fn poll_uplink(&mut self, server: ServerIndex) {
        let now = self.get_time();
        while let Some(process) = &mut self.servers[server.as_usize()].process {
            match process.uplink.poll_turn(now) {
                Some(Turn::Write { peer, segments }) => {
                    let mut byte_count = segments.iter().map(|segment| segment.range.len()).sum();
                    let is_honest = !self.scenario.liars.contains_key(&server);
                    if self.scenario.has_compact_vertices && has_proposal(segments) {
                        byte_count -= BATCH_HEADER_BYTES;
                        self.traffic.proposal_count += u64::from(is_honest);
                    }
                    let last_segments = segments.iter().filter(|segment| segment.is_last());
                    let messages = last_segments.map(|segment| segment.message.clone()).collect();
                    self.traffic.write_count += u64::from(is_honest);
                    self.add_work(server, Work::Transfer { byte_count });
                    self.write_messages(server, peer, messages, byte_count);
                }
                Some(Turn::Answer { peer, requests }) => {
                    let kind = match requests[0] {
                        Message::Ledger(_) => MachineKind::Ledger,
                        _ => MachineKind::Consensus,
                    };
                    process.get_schedule(kind).answered_peers.push(peer);
                    requests
                        .into_iter()
                        .for_each(|request| self.push_message(peer, server, request));
                }
                Some(Turn::Report { byte_count }) => {
                    self.push_consensus_input(server, ConsensusInput::UplinkUsed(byte_count))
                }
                None => {
                    let deadline = process.uplink.get_deadline();
                    return deadline
                        .into_iter()
                        .for_each(|time| self.schedule_uplink_poll(server, time));
                }
            }
        }
    }

    fn schedule_uplink_poll(&mut self, server: ServerIndex, time: Duration) {
        let poll_at = &mut self.get_process(server).uplink_poll_at;
        if poll_at.is_none_or(|scheduled| time < scheduled) {
            *poll_at = Some(time);
            self.schedule_task(server, time, Task::PollUplink);
        }
    }

    fn write_messages(
        &mut self,
        sender: ServerIndex,
        recipient: ServerIndex,
        messages: Vec<SharedMessage>,
        mut byte_count: usize,
    ) {
        let mut build_transmission = |messages| Transmission {
            sender,
            recipient,
            messages,
            byte_count: std::mem::take(&mut byte_count),
            is_postponed: false,
            has_passed_downlink: false,
            is_read: false,
        };
        if messages.len() > 1 && self.network.has_rule(sender, recipient) {
            messages
                .into_iter()
                .for_each(|message| self.transmit(build_transmission(vec![message])));
        } else {
            self.transmit(build_transmission(messages));
        }
    }

    fn observe_message(&mut self, sender: ServerIndex, message: &Message) -> Result<(), Violation> {
        if let Message::Consensus(ConsensusMessage::Vertex(vertex)) = message
            && vertex.author == sender
        {
            if let Some(scheduler) = &mut self.scheduler {
                scheduler.observe_vertex(vertex, !self.scenario.liars.contains_key(&sender));
            }
            if let Some(process) = &mut self.servers[sender.as_usize()].process {
                process.view.proposed_round = process.view.proposed_round.max(vertex.round);
            }
        }

        self.checker.observe_message(self.queue.get_time(), sender, message)
    }

    fn transmit(&mut self, transmission: Transmission) {
        let sent_at = self.get_time();
        self.network.transmit(sent_at, transmission, |arrival, transmission| {
            self.queue.push(arrival, Action::Deliver { transmission, sent_at });
        });
    }

    pub(super) fn deliver(&mut self, transmission: Transmission, sent_at: Duration) {
        let Transmission { sender, recipient, .. } = transmission;
        // A power loss also destroys part of what the sender's kernel had queued.
        let power_lost_at = self.servers[sender.as_usize()].power_lost_at;
        if self.servers[recipient.as_usize()].process.is_none()
            || self.get_linked_epoch(sender) != self.get_linked_epoch(recipient)
            || [sender, recipient]
                .iter()
                .any(|it| sent_at < self.servers[it.as_usize()].epoch_changed_at)
            || power_lost_at.is_some_and(|time| sent_at <= time && self.random.random_bool(0.5))
        {
            return;
        }
        let Some(mut transmission) = self.limit_read(transmission, sent_at) else { return };
        let now = self.get_time();
        let delay = self.network.enter_downlink(now, &mut transmission);
        if !delay.is_zero() {
            return self.queue.push(now + delay, Action::Deliver { transmission, sent_at });
        }
        if let Some(scheduler) = &mut self.scheduler
            && !transmission.is_postponed
            && scheduler.should_postpone(&transmission)
        {
            let limit = self.scenario.consensus_config.round_interval * MAX_POSTPONED_ROUND_COUNT;
            let arrival = self.get_time() + draw_uniform(&mut self.random, limit);
            transmission.is_postponed = true;
            return self.queue.push(arrival, Action::Deliver { transmission, sent_at });
        }
        self.report_flood(recipient, sender);
        self.add_work(recipient, Work::Transfer { byte_count: transmission.byte_count });
        for OutgoingMessage { payload, byte_count, .. } in transmission.messages {
            let message = Rc::unwrap_or_clone(payload);
            let Some(class) = message.get_reply_class() else {
                self.push_message(sender, recipient, message);
                continue;
            };
            let uplink = &mut self.get_process(recipient).uplink;
            if let Some(refusal) = uplink.push_request(now, sender, class, message, byte_count) {
                let envelope = Envelope::new(ServerSet::from_iter([sender]), vec![refusal]);
                self.queue_envelope(recipient, envelope.with_class(TrafficClass::Repair))
                    .expect("the refusal of a decoded request is valid");
            }
            self.schedule_uplink_poll(recipient, now);
        }
    }

    fn push_message(&mut self, sender: ServerIndex, recipient: ServerIndex, message: Message) {
        let server_count = self.scenario.committee.get_size();
        self.add_work(recipient, Work::Message { message: &message, server_count });
        match message {
            Message::Consensus(message) => {
                self.checker.observe_delivery(sender, recipient, &message);
                self.push_consensus_input(recipient, ConsensusInput::Message { sender, message });
            }
            Message::Refusal(request) => {
                self.push_consensus_input(recipient, ConsensusInput::Refusal { sender, request });
            }
            Message::Ledger(message) => {
                self.push_ledger_input(recipient, LedgerInput::Message { sender, message });
            }
        }
    }

    /// Connects a new process to its peers, including those that have not noticed its restart.
    pub(super) fn reconnect_links(&mut self, server: ServerIndex) {
        for peer in self.scenario.committee.iter() {
            if self.network.is_disconnected(server, peer) {
                continue;
            }
            if let Some(process) = &mut self.servers[peer.as_usize()].process {
                process.connected_peers.remove(server);
            }
        }
        self.update_links(server);
    }

    /// Tells both ends of each of a server's links if its state has changed.
    pub(super) fn update_links(&mut self, server: ServerIndex) {
        for peer in self.scenario.committee.iter().filter(|peer| *peer != server) {
            let accepts_link = |server, peer| {
                self.get_view(server)
                    .is_some_and(|view| !view.consensus.banned_peers.contains(peer))
                    && self.knows_peer(server, peer)
            };
            let is_connected = accepts_link(server, peer)
                && accepts_link(peer, server)
                && self.get_linked_epoch(server) == self.get_linked_epoch(peer)
                && !self.network.is_disconnected(server, peer);
            self.set_link_state(server, peer, is_connected);
            self.set_link_state(peer, server, is_connected);
        }
    }

    fn update_rule_links(&mut self, rule: &LinkRule) {
        if rule.effect == LinkEffect::Disconnect {
            rule.senders.iter().for_each(|server| self.update_links(server));
        }
    }

    /// Returns the round trip that `server` measures, which a Byzantine `peer` controls.
    fn measure_round_trip(&mut self, server: ServerIndex, peer: ServerIndex) -> Duration {
        let behaviours = self.scenario.liars.get(&peer);
        if behaviours.is_some_and(|it| it.contains(&Behaviour::FalseRoundTrips)) {
            return Duration::from_millis(choose(&mut self.random, &[0, 400, 45_000, 3_600_000]));
        }
        self.network.get_round_trip(server, peer)
    }

    fn set_link_state(&mut self, server: ServerIndex, peer: ServerIndex, is_connected: bool) {
        let Some(process) = &mut self.servers[server.as_usize()].process else { return };
        if process.connected_peers.contains(peer) == is_connected {
            return;
        }
        let events: &[LinkEvent] = if is_connected {
            process.connected_peers.insert(peer);
            &[LinkEvent::Connected, LinkEvent::RoundTrip(self.measure_round_trip(server, peer))]
        } else {
            process.connected_peers.remove(peer);
            &[LinkEvent::Disconnected]
        };
        events.iter().for_each(|event| self.push_link_event(server, peer, *event));
    }

    /// Makes the running `server` measure `round_trip` to `peer`.
    pub fn report_round_trip(
        &mut self,
        server: ServerIndex,
        peer: ServerIndex,
        round_trip: Duration,
    ) {
        self.push_link_event(server, peer, LinkEvent::RoundTrip(round_trip));
    }

    fn push_link_event(&mut self, server: ServerIndex, peer: ServerIndex, event: LinkEvent) {
        self.get_process(server).uplink.handle_link_event(peer, event);
        self.push_consensus_input(server, ConsensusInput::Link { peer, event });
        self.push_ledger_input(server, LedgerInput::Link { peer, event });
    }
}
