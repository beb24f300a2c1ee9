//! Carries messages and link events between the simulated servers.

use super::checker::Violation;
use super::network::{Transmission, draw_uniform};
use super::simulation::{Action, SentMessage};
use super::{LinkEffect, LinkRule, RuleId, Simulation};
use rampart_core::LinkEvent;
use rampart_core::consensus::ConsensusInput;
use rampart_core::ledger::LedgerInput;
use rampart_core::protocol::{ConsensusMessage, Envelope, Message};
use rampart_types::{ServerIndex, ServerSet, encode};
use rand::RngExt;
use std::{ops::Range, rc::Rc, time::Duration};

/// The longest time, in round intervals, for which the adversarial scheduler postpones a message.
const MAX_POSTPONED_ROUND_COUNT: u32 = 6;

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

    pub(super) fn send_envelopes(
        &mut self,
        sender: ServerIndex,
        envelopes: Vec<Envelope>,
    ) -> Result<(), Violation> {
        envelopes.into_iter().try_for_each(|envelope| self.send_envelope(sender, envelope))
    }

    /// Sends `envelope` through the wire encoding. A script may call it for a liar.
    pub fn send_envelope(
        &mut self,
        sender: ServerIndex,
        envelope: Envelope,
    ) -> Result<(), Violation> {
        let Envelope { recipients, messages } = envelope;
        if recipients.contains(sender) || !recipients.is_subset(&self.keys.federation.members) {
            let reason = format!("recipients are {recipients:?}");
            return Err(Violation::InvalidMessage { sender, reason });
        }
        let mut sizes = Vec::with_capacity(messages.len());
        let mut decoded_messages = Vec::with_capacity(messages.len());
        for message in messages {
            let bytes = encode(&message);
            sizes.push(bytes.len());
            if !self.scenario.liars.contains_key(&sender) {
                self.traffic.add_message(&message, &bytes, recipients.len());
            }
            decoded_messages.push(borsh::from_slice(&bytes).map_err(|error| {
                Violation::InvalidMessage { sender, reason: format!("{message:?}: {error}") }
            })?);
            tracing::trace!(?recipients, ?message, "send");
            self.observe_message(sender, &message)?;
            let time = self.get_time();
            if let Some(sent_messages) = &mut self.sent_messages {
                sent_messages.push(SentMessage { time, sender, recipients, message });
            }
        }
        let messages: Rc<[Message]> = decoded_messages.into();
        let process = self.servers[sender.as_usize()].process.as_ref();
        let recipients = process.map_or(recipients, |process| process.connected_peers & recipients);
        for (recipient, range) in self.list_writes(sender, recipients, &messages, &sizes) {
            self.transmit(Transmission {
                sender,
                recipient,
                messages: messages.clone(),
                byte_count: sizes[range.clone()].iter().sum(),
                range,
                is_postponed: false,
                has_passed_downlink: false,
            });
        }
        Ok(())
    }

    /// Returns the transmissions of `messages` in order, each as a recipient and a range of them.
    fn list_writes(
        &mut self,
        sender: ServerIndex,
        recipients: ServerSet,
        messages: &[Message],
        sizes: &[usize],
    ) -> Vec<(ServerIndex, Range<usize>)> {
        let Some(last_message) = messages.last() else { return Vec::new() };
        let (count, round_interval) =
            (messages.len(), self.scenario.consensus_config.round_interval);
        let bulk_index = messages.iter().position(Message::is_bulk).unwrap_or(0);
        let links =
            self.network.get_wide_area_links().filter(|_| bulk_index > 0 && recipients.len() > 1);
        let plan = links.and_then(|links| {
            links.plan_broadcast(
                self.get_time(),
                (sender, recipients),
                sizes.iter().sum(),
                round_interval,
            )
        });
        let mut writes = Vec::new();
        if let Some(plan) = plan {
            let immediate_count = if plan.has_immediate_batches { count } else { bulk_index };
            writes.extend(plan.immediate_peers.iter().map(|peer| (*peer, 0..immediate_count)));
            writes.extend(plan.deferred_peers.iter().map(|(peer, _)| (*peer, 0..count)));
            if !plan.has_immediate_batches {
                let peers = plan.immediate_peers.into_iter().collect();
                let peers = self.network.order_recipients(peers, last_message);
                writes.extend(peers.into_iter().map(|peer| (peer, bulk_index..count)));
            }
            return writes;
        }
        for recipient in self.network.order_recipients(recipients, last_message) {
            if self.network.splits_envelopes(sender, recipient) {
                writes.extend((0..count).map(|index| (recipient, index..index + 1)));
            } else {
                writes.push((recipient, 0..count));
            }
        }
        writes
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
        let signer = &self.keys.signers[sender.as_usize()];
        self.checker.observe_message(self.queue.get_time(), sender, message, signer)
    }

    fn transmit(&mut self, transmission: Transmission) {
        let sent_at = self.get_time();
        self.network.transmit(sent_at, transmission, |arrival, transmission| {
            self.queue.push(arrival, Action::Deliver { transmission, sent_at });
        });
    }

    pub(super) fn deliver(&mut self, mut transmission: Transmission, sent_at: Duration) {
        let Transmission { sender, recipient, .. } = transmission;
        // A power loss also destroys part of what the sender's kernel had queued.
        let power_lost_at = self.servers[sender.as_usize()].power_lost_at;
        if self.servers[recipient.as_usize()].process.is_none()
            || power_lost_at.is_some_and(|time| sent_at <= time && self.random.random_bool(0.5))
        {
            return;
        }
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
        for message in transmission.get_messages() {
            match message.clone() {
                Message::Consensus(message) => {
                    self.checker.observe_delivery(sender, recipient, &message);
                    self.push_consensus_input(
                        recipient,
                        ConsensusInput::Message { sender, message },
                    );
                }
                Message::Ledger(message) => {
                    self.push_ledger_input(recipient, LedgerInput::Message { sender, message });
                }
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
            let is_connected = self.get_view(server).is_some()
                && self.get_view(peer).is_some()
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

    fn set_link_state(&mut self, server: ServerIndex, peer: ServerIndex, is_connected: bool) {
        let Some(process) = &mut self.servers[server.as_usize()].process else { return };
        if process.connected_peers.contains(peer) == is_connected {
            return;
        }
        let events: &[LinkEvent] = if is_connected {
            process.connected_peers.insert(peer);
            &[LinkEvent::Connected, LinkEvent::RoundTrip(self.network.get_round_trip(server, peer))]
        } else {
            process.connected_peers.remove(peer);
            &[LinkEvent::Disconnected]
        };
        for event in events.iter().copied() {
            self.push_consensus_input(server, ConsensusInput::Link { peer, event });
            self.push_ledger_input(server, LedgerInput::Link { peer, event });
        }
    }
}
