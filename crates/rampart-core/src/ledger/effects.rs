//! Collects the outputs of the ledger's components.

use super::job::Work;
use super::{LedgerCounters, LedgerJob, LedgerOutput};
use crate::Timestamp;
use crate::protocol::{Envelope, LedgerMessage, LedgerReport, Message, TrafficClass};
use rampart_types::{ServerIndex, ServerSet};

/// The current time, and what the next poll returns.
#[derive(Default)]
pub(super) struct Effects {
    pub now: Timestamp,
    pub outputs: Vec<LedgerOutput>,
    pub counters: LedgerCounters,
    /// The earliest time that a component has asked for since the poll began.
    pub deadline: Timestamp,
}

impl Effects {
    pub fn send(&mut self, recipient: ServerIndex, message: LedgerMessage) {
        self.multicast(ServerSet::from_iter([recipient]), message);
    }

    pub fn send_reply(&mut self, recipient: ServerIndex, reply: LedgerMessage) {
        let envelope =
            Envelope::new(ServerSet::from_iter([recipient]), vec![Message::Ledger(reply)]);
        self.outputs.push(LedgerOutput::Send(envelope.with_class(TrafficClass::History)));
    }

    pub fn multicast(&mut self, recipients: ServerSet, message: LedgerMessage) {
        if !recipients.is_empty() {
            let messages = vec![Message::Ledger(message)];
            self.outputs.push(LedgerOutput::Send(Envelope::new(recipients, messages)));
        }
    }

    pub fn send_report(&mut self, report: LedgerReport) {
        self.outputs.push(LedgerOutput::Report(report));
    }

    pub fn start_job(&mut self, work: Work) {
        self.outputs.push(LedgerOutput::Job(LedgerJob(work)));
    }

    /// Asks for a poll at `deadline` at the latest.
    pub fn schedule_poll(&mut self, deadline: Timestamp) {
        self.deadline = self.deadline.min(deadline);
    }

    /// Returns whether `deadline` has passed, and otherwise asks for a poll at that time.
    pub fn check_deadline(&mut self, deadline: Timestamp) -> bool {
        if self.now < deadline {
            self.schedule_poll(deadline);
        }
        self.now >= deadline
    }
}
