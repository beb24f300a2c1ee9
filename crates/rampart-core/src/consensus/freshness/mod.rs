//! Proves from the peers' reports that the stored log was complete at a recent time (Z5).
//!
//! A certificate that existed before a probe has `q` signers. They share an honest server with any
//! `q` reporters, and that server reports at least the certificate's log size.

#[cfg(test)]
mod tests;

use crate::Timestamp;
use crate::protocol::{ConsensusMessage, Envelope, Message};
use rampart_types::{Position, ServerIndex, ServerSet};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// The usual time between two probes: a fifth of the default `freshness_bound_ms`.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// The limit on the probes that await a quorum. The oldest is dropped.
const MAX_PROBE_COUNT: usize = 16;

struct Probe {
    nonce: u64,
    created_at: Timestamp,
    /// The smallest log size that each server has reported since `created_at`.
    reported_sizes: BTreeMap<ServerIndex, Position>,
}

/// This server's probes, and those of its peers that await a report.
pub struct Freshness {
    own_index: ServerIndex,
    quorum: usize,
    /// Starts at a random value, so that no report to an earlier process matches.
    next_nonce: u64,
    next_probe_at: Timestamp,
    probes: VecDeque<Probe>,
    /// Whether a report or `stored_size` has changed since the last search for a quorum.
    has_new_input: bool,
    confirmed_at: Option<Timestamp>,
    /// The latest unanswered nonce of each peer.
    peer_nonces: BTreeMap<ServerIndex, u64>,
    stored_size: Position,
    /// The largest log size that this process has executed, and so may have signed.
    executed_size: Position,
    may_report: bool,
    has_ended_reports: bool,
}

impl Freshness {
    /// Starts without probes. `first_nonce` is random.
    pub fn new(own_index: ServerIndex, quorum: usize, first_nonce: u64) -> Self {
        Self {
            own_index,
            quorum,
            next_nonce: first_nonce,
            next_probe_at: Timestamp::ZERO,
            probes: VecDeque::new(),
            has_new_input: false,
            confirmed_at: None,
            peer_nonces: BTreeMap::new(),
            stored_size: Position(0),
            executed_size: Position(0),
            may_report: false,
            has_ended_reports: false,
        }
    }

    /// Returns the latest time before which every certificate is within the stored log.
    pub fn get_confirmation_time(&self) -> Option<Timestamp> {
        self.confirmed_at
    }

    /// Allows reports. The stored log must cover every checkpoint that an earlier process has signed.
    pub fn enable_reports(&mut self) {
        self.may_report = true;
    }

    /// Ends all reports before a final commit is signed, because other members can then extend the log.
    pub fn end_reports(&mut self) {
        self.has_ended_reports = true;
    }

    /// Records the `log_size` of a checkpoint before it is signed.
    pub fn observe_executed(&mut self, log_size: Position) {
        self.executed_size = self.executed_size.max(log_size);
    }

    /// Records that the log is durable up to `log_size`.
    pub fn observe_stored(&mut self, log_size: Position) {
        self.has_new_input |= log_size > self.stored_size;
        self.stored_size = self.stored_size.max(log_size);
    }

    /// Keeps the `nonce` of `sender` for [`Self::take_envelopes`].
    pub fn receive_probe(&mut self, sender: ServerIndex, nonce: u64) {
        self.peer_nonces.insert(sender, nonce);
    }

    /// Counts a report for the probe with `nonce`, and for all earlier probes.
    pub fn receive_report(&mut self, sender: ServerIndex, nonce: u64, log_size: Position) {
        for probe in self.probes.iter_mut().rev().skip_while(|probe| probe.nonce != nonce) {
            let reported_size = probe.reported_sizes.entry(sender).or_insert(log_size);
            *reported_size = log_size.min(*reported_size);
            self.has_new_input = true;
        }
    }

    /// Returns whether [`PROBE_INTERVAL`] has passed since the last probe at `now`.
    pub fn is_probe_due(&self, now: Timestamp) -> bool {
        now >= self.next_probe_at
    }

    /// Starts a probe at `now`, and returns its message to `peers`.
    pub fn start_probe(&mut self, now: Timestamp, peers: ServerSet) -> Envelope {
        let nonce = self.next_nonce;
        (self.next_nonce, self.next_probe_at) = (nonce.wrapping_add(1), now + PROBE_INTERVAL);
        if self.probes.len() == MAX_PROBE_COUNT {
            self.probes.pop_front();
        }
        self.probes.push_back(Probe { nonce, created_at: now, reported_sizes: BTreeMap::new() });
        if let Some(log_size) = self.get_own_report() {
            self.receive_report(self.own_index, nonce, log_size);
        }
        Envelope::new(peers, vec![Message::Consensus(ConsensusMessage::FreshnessProbe { nonce })])
    }

    /// Returns the reports for the peers' unanswered probes.
    pub fn take_envelopes(&mut self) -> Vec<Envelope> {
        let Some(log_size) = self.get_own_report() else { return Vec::new() };
        let build_envelope = |(peer, nonce)| {
            let report = ConsensusMessage::FreshnessReport { nonce, log_size };
            Envelope::new(ServerSet::from_iter([peer]), vec![Message::Consensus(report)])
        };
        std::mem::take(&mut self.peer_nonces).into_iter().map(build_envelope).collect()
    }

    fn get_own_report(&self) -> Option<Position> {
        (self.may_report && !self.has_ended_reports)
            .then_some(self.stored_size.max(self.executed_size))
    }

    /// Completes the latest probe for which a quorum has reported stored sizes, and all earlier
    /// ones. Returns whether there was one.
    pub fn confirm_probes(&mut self) -> bool {
        if !std::mem::take(&mut self.has_new_input) {
            return false;
        }
        let has_quorum = |probe: &Probe| {
            let sizes = probe.reported_sizes.values();
            sizes.filter(|size| **size <= self.stored_size).count() >= self.quorum
        };
        let Some(index) = self.probes.iter().rposition(has_quorum) else { return false };
        self.confirmed_at = Some(self.probes[index].created_at);
        self.probes.drain(..=index);
        true
    }
}
