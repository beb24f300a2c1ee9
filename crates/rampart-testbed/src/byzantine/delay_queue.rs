//! Messages that a liar sends later.

use rampart_core::Timestamp;
use rampart_core::protocol::Envelope;
use std::collections::BTreeMap;

/// Further envelopes are dropped, which a liar may do anyway.
const MAX_ENVELOPE_COUNT: usize = 4096;

#[derive(Default)]
pub(super) struct DelayQueue {
    envelopes: BTreeMap<(Timestamp, u64), Envelope>,
    next_sequence: u64,
}

impl DelayQueue {
    pub fn push(&mut self, due_at: Timestamp, envelope: Envelope) {
        if self.envelopes.len() < MAX_ENVELOPE_COUNT && !envelope.recipients.is_empty() {
            self.next_sequence += 1;
            self.envelopes.insert((due_at, self.next_sequence), envelope);
        }
    }

    pub fn take_due(&mut self, now: Timestamp) -> impl Iterator<Item = Envelope> + use<> {
        let later = self.envelopes.split_off(&(now, u64::MAX));
        std::mem::replace(&mut self.envelopes, later).into_values()
    }

    pub fn get_deadline(&self) -> Timestamp {
        self.envelopes.keys().next().map_or(Timestamp::MAX, |(due_at, _)| *due_at)
    }
}
