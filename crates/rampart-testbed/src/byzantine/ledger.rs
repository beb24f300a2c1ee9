//! A ledger machine that lies.

use super::{Behaviour, LiarPlan, delay_queue::DelayQueue, forgery::inflate_certificate};
use rampart_core::ledger::{JobKind, LedgerInput, LedgerOutput};
use rampart_core::protocol::{
    DataRequest, Envelope, FragmentRequest, FragmentSelection, LedgerMessage, Message, Payload,
    PositionRange,
};
use rampart_core::{Machine, Timestamp};
use rampart_types::fragments::FragmentSet;
use rampart_types::{Day, MAX_SERVER_COUNT, Position, ServerIndex, ServerSet};
use std::{collections::BTreeMap, time::Duration};

/// How many times too fast the ledger's clock runs under [`Behaviour::RaceClock`].
const CLOCK_FACTOR: u32 = 100;
/// The delay of each reply under [`Behaviour::StallHistory`].
const STALL_DELAY: Duration = Duration::from_millis(900);
/// The period of the requests under [`Behaviour::Flood`], and of the shares under [`Behaviour::Replay`].
const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

/// Filters the inputs and outputs of an honest ledger.
pub struct LyingLedger {
    plan: LiarPlan,
    inner: Box<dyn Machine<Input = LedgerInput, Output = LedgerOutput>>,
    /// The peers that get false or late replies.
    deceived_peers: ServerSet,
    delayed: DelayQueue,
    /// The last range that each peer requested, before it was cut to one entry.
    requested_ranges: BTreeMap<ServerIndex, PositionRange>,
    /// The first day share that an honest server sent.
    old_share: Option<LedgerMessage>,
    repeat_at: Timestamp,
    reply_count: u64,
    has_completed_job: bool,
    has_seals: bool,
}

impl LyingLedger {
    /// Wraps `inner`.
    pub fn new(
        plan: LiarPlan,
        inner: Box<dyn Machine<Input = LedgerInput, Output = LedgerOutput>>,
    ) -> Self {
        let repeats = [Behaviour::Flood, Behaviour::FloodWithinRules, Behaviour::Replay]
            .iter()
            .any(|behaviour| plan.get_behaviours().contains(behaviour));
        Self {
            deceived_peers: plan.honest,
            plan,
            inner,
            delayed: DelayQueue::default(),
            requested_ranges: BTreeMap::new(),
            old_share: None,
            repeat_at: if repeats { Timestamp::ZERO } else { Timestamp::MAX },
            reply_count: 0,
            has_completed_job: false,
            has_seals: false,
        }
    }

    /// Also lies to the peers that are no founders.
    pub fn deceive_joiners(mut self) -> Self {
        let founder_count = self.plan.context.federation.committee.get_size() as u16;
        self.deceived_peers |= (founder_count..MAX_SERVER_COUNT as u16).map(ServerIndex).collect();
        self
    }

    fn get_clock_factor(&self) -> u32 {
        let races = self.plan.has_behaviour(Behaviour::RaceClock)
            || self.plan.has_behaviour(Behaviour::FastHash);
        if races { CLOCK_FACTOR } else { 1 }
    }

    /// Returns the part of `envelope` that leaves now.
    fn tamper_with_envelope(&mut self, now: Timestamp, mut envelope: Envelope) -> Option<Envelope> {
        envelope.recipients -=
            self.plan.get_cut_off_servers(self.plan.onset_round.unwrap_or_default());
        let honest_recipient = (envelope.recipients & self.deceived_peers).iter().next();
        let mut is_history = false;
        envelope.messages.retain_mut(|message| match (message, honest_recipient) {
            (Message::Ledger(LedgerMessage::DayShare { .. }), _) => {
                !self.plan.has_behaviour(Behaviour::NoShares)
            }
            (Message::Ledger(message), Some(recipient)) => {
                is_history |= message.is_bulk();
                self.tamper_with_reply(recipient, message)
            }
            _ => true,
        });
        if is_history && self.plan.has_behaviour(Behaviour::StallHistory) {
            self.delayed.push(now + STALL_DELAY, envelope);
            return None;
        }
        (!envelope.recipients.is_empty() && !envelope.messages.is_empty()).then_some(envelope)
    }

    /// Alters `message`, and returns whether to send it.
    fn tamper_with_reply(&mut self, recipient: ServerIndex, message: &mut LedgerMessage) -> bool {
        self.reply_count += 1;
        let number = self.plan.derive_number(self.reply_count);
        if let LedgerMessage::Entries { range, .. } = message
            && let Some(requested) = self.requested_ranges.get(&recipient)
            && requested.first == range.first
        {
            *range = *requested;
        }
        if self.plan.has_behaviour(Behaviour::FalseHistory) {
            match message {
                LedgerMessage::Head(state) | LedgerMessage::SealingState(state) => {
                    inflate_certificate(&mut state.certificate)
                }
                LedgerMessage::Entries { chunk, .. } if number.is_multiple_of(4) => {
                    chunk.state.resume_state.round = chunk.state.resume_state.round + 1;
                }
                // The last byte belongs to a body or a coin, so the entries stay well-formed.
                LedgerMessage::Entries { chunk, .. } | LedgerMessage::OldEntries { chunk, .. } => {
                    flip_last_bit(&mut chunk.entries)
                }
                LedgerMessage::UnverifiedEntries { runs, salvaged_runs, .. } => runs
                    .iter_mut()
                    .chain(salvaged_runs)
                    .for_each(|(_, entries)| flip_last_bit(entries)),
                LedgerMessage::Fragments(reply) => {
                    let mut bytes = Payload(reply.fragments.as_bytes().to_vec().into());
                    flip_last_bit(&mut bytes);
                    reply.fragments = FragmentSet::from_parts(
                        reply.fragments.get_indexes().into(),
                        bytes.0.into(),
                    );
                    reply.first_position = Position(1);
                }
                LedgerMessage::Transition(state) => state.certificate.quorum.signature.0[0] ^= 1,
                LedgerMessage::DayProof { proof: payload, .. }
                | LedgerMessage::Manifest { manifest: payload, .. }
                | LedgerMessage::SnapshotChunk { bytes: payload, .. }
                | LedgerMessage::StripeTable { table: payload, .. } => flip_last_bit(payload),
                _ => {}
            }
        }
        !(message.is_bulk() && self.plan.has_behaviour(Behaviour::StallHistory) && number & 1 == 0)
    }

    fn build_repeated_messages(&self) -> Envelope {
        let mut messages = Vec::new();
        if self.plan.is_flooding() {
            let whole_log = PositionRange { first: Position(1), last: Position(u64::MAX) };
            let requests =
                [DataRequest::Head, DataRequest::Entries(whole_log), DataRequest::DayProof(Day(0))];
            messages.extend(requests.map(LedgerMessage::Request));
            let selections = [
                FragmentSelection::Stored { first_index: 0 },
                FragmentSelection::Computed { member: ServerIndex(0) },
            ];
            let build_request = |selection| FragmentRequest {
                position: Position(1),
                generation: Position(0),
                selection,
            };
            let requests = selections.map(build_request).map(DataRequest::Fragments);
            messages.extend(
                requests.map(LedgerMessage::Request).into_iter().filter(|_| self.has_seals),
            );
        }
        if self.plan.has_behaviour(Behaviour::Replay) {
            messages.extend(self.old_share.clone());
        }
        Envelope::new(self.plan.honest, messages.into_iter().map(Message::Ledger).collect())
    }
}

fn flip_last_bit(payload: &mut Payload) {
    let mut bytes = payload.0.to_vec();
    bytes.last_mut().into_iter().for_each(|byte| *byte ^= 1);
    payload.0 = bytes.into();
}

impl Machine for LyingLedger {
    type Input = LedgerInput;
    type Output = LedgerOutput;

    fn handle_input(&mut self, now: Timestamp, mut input: LedgerInput) {
        if let LedgerInput::Message { sender, message } = &mut input
            && self.deceived_peers.contains(*sender)
        {
            match message {
                LedgerMessage::DayShare { .. } => _ = self.old_share.get_or_insert(message.clone()),
                LedgerMessage::Request(DataRequest::Entries(range))
                    if self.plan.has_behaviour(Behaviour::StallHistory) =>
                {
                    self.requested_ranges.insert(*sender, *range);
                    range.last = range.first;
                }
                _ => {}
            }
        }
        self.inner.handle_input(now * self.get_clock_factor(), input);
    }

    fn poll_outputs(&mut self, now: Timestamp) -> Vec<LedgerOutput> {
        let inner_now = now * self.get_clock_factor();
        let mut outputs = Vec::new();
        self.has_completed_job = false;
        for output in self.inner.poll_outputs(inner_now) {
            match output {
                LedgerOutput::Send(envelope) => {
                    outputs
                        .extend(self.tamper_with_envelope(now, envelope).map(LedgerOutput::Send));
                }
                // Here the chain takes no simulated time, and a real process runs it at normal priority.
                LedgerOutput::Job(job)
                    if job.get_kind() == JobKind::Chain
                        && self.plan.has_behaviour(Behaviour::FastHash) =>
                {
                    let result = job.run(&self.plan.context);
                    self.inner.handle_input(inner_now, LedgerInput::JobCompleted(result));
                    self.has_completed_job = true;
                }
                other => {
                    self.has_seals |= matches!(&other, LedgerOutput::Control(it) if it.get_seals().get_seal_count() > 0);
                    outputs.push(other)
                }
            }
        }
        if now >= self.repeat_at {
            self.repeat_at = now + REPEAT_INTERVAL;
            self.delayed.push(now, self.build_repeated_messages());
        }
        let envelopes = self.delayed.take_due(now).filter(|envelope| !envelope.messages.is_empty());
        outputs.extend(envelopes.map(LedgerOutput::Send));
        outputs
    }

    fn get_deadline(&self) -> Timestamp {
        if self.has_completed_job {
            return Timestamp::ZERO;
        }
        let inner_deadline = self.inner.get_deadline() / self.get_clock_factor();
        inner_deadline.min(self.delayed.get_deadline()).min(self.repeat_at)
    }
}
