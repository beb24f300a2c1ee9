//! Translates between peer indexes and member indexes, and keeps the DAGs' messages apart (M8).

use super::{ConfigurationSwitch, Dag, Phase};
use crate::consensus::{ConsensusInput, ConsensusOutput};
use crate::protocol::{ConsensusMessage, Envelope, LedgerRequest, Message, TrafficClass};
use crate::{LinkEvent, Timestamp};
use rampart_types::{ConfigurationNumber, ServerIndex, ServerSet};
use std::time::Duration;

impl Dag {
    /// Makes the machine repeat what the connected `peer` may have missed, if that is a member.
    pub(super) fn replay_link(
        &mut self,
        now: Timestamp,
        peer: ServerIndex,
        round_trip: Option<Duration>,
    ) {
        let Some(peer) = self.peers.find_member(peer) else { return };
        for event in [LinkEvent::Connected].into_iter().chain(round_trip.map(LinkEvent::RoundTrip))
        {
            self.machine.handle_input(now, ConsensusInput::Link { peer, event });
        }
    }

    pub(super) fn address_envelope(&self, envelope: &mut Envelope, number: ConfigurationNumber) {
        if number.0 > 0 {
            let add_tag = |message| match message {
                Message::Consensus(message) => Message::Consensus(message.add_tag(number)),
                message => message,
            };
            envelope.messages =
                std::mem::take(&mut envelope.messages).into_iter().map(add_tag).collect();
            envelope.recipients = self.peers.map_to_peers(envelope.recipients);
        }
    }
}

impl ConfigurationSwitch {
    /// Gives the running machine what belongs to its DAG.
    pub(super) fn route_input(&mut self, now: Timestamp, mut input: ConsensusInput) {
        if let ConsensusInput::Message { sender, message } = &input
            && !self.is_for_machine(*sender, message)
        {
            return self.exchange_certificates(*sender, message);
        }
        let Phase::Running(dag) = &mut self.phase else { return };
        let is_refusal = matches!(input, ConsensusInput::Refusal { .. });
        match &mut input {
            ConsensusInput::Message { sender, message }
            | ConsensusInput::Refusal { sender, request: message } => {
                let (peer, number) = (*sender, message.get_configuration_number());
                let Some(member) = dag
                    .peers
                    .find_member(peer)
                    .filter(|_| number.is_none_or(|it| it == self.configuration_number))
                else {
                    return;
                };
                // A refusal repeats the tag of this server's request.
                if number.is_some() && !is_refusal && dag.unswitched_members.contains(member) {
                    dag.unswitched_members.remove(member);
                    self.links
                        .get(&peer)
                        .into_iter()
                        .for_each(|it| dag.replay_link(now, peer, *it));
                }
                (*sender, *message) =
                    (member, std::mem::replace(message, ConsensusMessage::DiskLost).remove_tag());
            }
            ConsensusInput::Link { peer, .. } | ConsensusInput::Flooding(peer) => {
                match dag.peers.find_member(*peer) {
                    Some(member) => *peer = member,
                    None => return,
                }
            }
            _ => {}
        }
        dag.machine.handle_input(now, input);
    }

    /// The machine would ban the sender of a valid certificate of other members.
    fn is_for_machine(&self, sender: ServerIndex, message: &ConsensusMessage) -> bool {
        let is_foreign = matches!(message, ConsensusMessage::Certificate(it) if it.checkpoint.committee_digest != self.committee_digest);
        !is_foreign
            && matches!(&self.phase, Phase::Running(dag) if dag.peers.find_member(sender).is_some())
    }

    /// Lets the servers on different sides of a transition learn of it.
    fn exchange_certificates(&mut self, sender: ServerIndex, message: &ConsensusMessage) {
        match (message, &self.head) {
            (ConsensusMessage::Certificate(certificate), _) => {
                self.outputs.push(ConsensusOutput::Ledger(LedgerRequest::Observe(
                    sender,
                    certificate.clone(),
                )));
            }
            (ConsensusMessage::CertificateRequest { certified_index }, Some(head))
                if head.certificate.checkpoint.commit_index > *certified_index =>
            {
                let reply = ConsensusMessage::Certificate(Box::new(head.certificate.clone()));
                let envelope =
                    Envelope::new(ServerSet::from_iter([sender]), vec![Message::Consensus(reply)]);
                self.outputs.push(ConsensusOutput::Send(envelope.with_class(TrafficClass::Repair)));
            }
            _ => {}
        }
    }
}
