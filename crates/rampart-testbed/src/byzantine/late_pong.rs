//! The attack of [`Behaviour::FalseRoundTrips`] in a process, whose pings an emulated link delays.

use super::forgery::invent_vertex;
use super::{Behaviour, LiarPlan, LyingConsensus, build_envelope, split_write};
use rampart_core::consensus::{ConsensusInput, ConsensusOutput};
use rampart_core::protocol::{ConsensusMessage, Envelope, Message, PendingWrite};
use rampart_core::{LinkEvent, Machine, Timestamp};
use rampart_types::{Round, ServerSet};
use std::time::Duration;

/// The round trip from which a peer is attacked.
const MIN_ROUND_TRIP: Duration = Duration::from_secs(5);
/// The rounds between that measurement and the attack, after which no peer avoids this server.
const WARM_UP_ROUND_COUNT: u64 = 40;

/// Makes itself the first source of one vertex for the peers with a long round trip, sends that vertex
/// only to the others, and then stays silent. Without such a peer it changes nothing.
pub(super) struct LatePongLiar {
    plan: LiarPlan,
    inner: LyingConsensus,
    victims: ServerSet,
    /// The round of the latest own vertex.
    round: Round,
    attack_round: Option<Round>,
}

impl LatePongLiar {
    pub fn new(plan: LiarPlan, inner: LyingConsensus) -> Self {
        Self { plan, inner, victims: ServerSet::EMPTY, round: Round(0), attack_round: None }
    }

    fn has_attacked(&self) -> bool {
        self.attack_round.is_some_and(|round| self.round >= round)
    }

    /// Returns the envelopes that leave in place of `envelopes`.
    fn tamper_with_envelopes(&mut self, mut envelopes: Vec<Envelope>) -> Vec<Envelope> {
        if self.has_attacked() {
            return Vec::new();
        }
        let own_index = self.plan.context.own_index;
        for message in envelopes.iter().flat_map(|envelope| &envelope.messages) {
            if let Message::Consensus(ConsensusMessage::Vertex(vertex)) = message
                && vertex.author == own_index
            {
                self.round = self.round.max(vertex.round);
            }
        }
        if self.has_attacked() {
            tracing::warn!(round = self.round.0, "withholding an announced vertex");
            envelopes.iter_mut().for_each(|envelope| envelope.recipients -= self.victims);
            let messages = [
                ConsensusMessage::Held(vec![(self.round, ServerSet::from_iter([own_index]))]),
                ConsensusMessage::Vertex(invent_vertex(&self.plan, own_index, self.round + 1)),
            ];
            envelopes.insert(0, build_envelope(self.victims, messages));
        }
        envelopes
    }
}

impl Machine for LatePongLiar {
    type Input = ConsensusInput;
    type Output = ConsensusOutput;

    fn handle_input(&mut self, now: Timestamp, input: ConsensusInput) {
        if let ConsensusInput::Link { peer, event: LinkEvent::RoundTrip(round_trip) } = &input
            && *round_trip >= MIN_ROUND_TRIP
            && self.plan.has_behaviour(Behaviour::FalseRoundTrips)
        {
            self.victims.insert(*peer);
            self.attack_round.get_or_insert(self.round + WARM_UP_ROUND_COUNT);
        }
        self.inner.handle_input(now, input);
    }

    fn poll_outputs(&mut self, now: Timestamp) -> Vec<ConsensusOutput> {
        let inner_outputs = self.inner.poll_outputs(now);
        if !self.plan.has_behaviour(Behaviour::FalseRoundTrips) {
            return inner_outputs;
        }
        let mut outputs = Vec::new();
        for output in inner_outputs {
            match output {
                ConsensusOutput::Send(envelope) => {
                    let envelopes = self.tamper_with_envelopes(vec![envelope]);
                    outputs.extend(envelopes.into_iter().map(ConsensusOutput::Send));
                }
                ConsensusOutput::Write(pending) => {
                    let (write, envelopes) = split_write(pending);
                    let envelopes = self.tamper_with_envelopes(envelopes);
                    outputs.push(ConsensusOutput::Write(PendingWrite::new(write, envelopes)));
                }
                other => outputs.push(other),
            }
        }
        outputs
    }

    fn get_deadline(&self) -> Timestamp {
        self.inner.get_deadline()
    }
}
