//! Decides when freshness probes and reports are sent (Z5).

use super::Consensus;
use crate::protocol::Envelope;
use rampart_types::Checkpoint;

impl Consensus {
    /// Records a stored `checkpoint`, and allows reports once its history holds a vertex of this process.
    ///
    /// No commit that was computed before the start holds such a vertex. So the stored log then covers
    /// every checkpoint that an earlier process has signed, whatever has happened to the disk.
    pub(super) fn observe_stored_freshness(&mut self, checkpoint: &Checkpoint) {
        self.freshness.observe_stored(checkpoint.log_size);
        if self.first_own_commit.is_some_and(|index| index <= checkpoint.commit_index) {
            self.freshness.enable_reports();
        }
    }

    /// Returns whether the next vertex needs a probe. Probes start before the idle interval does, and
    /// none waits for a vertex that may be an idle interval later.
    pub(super) fn needs_vertex_probe(&self) -> bool {
        let next_vertex_at = self.view.now + self.view.timing.get_config().idle_round_interval;
        // Before the first commits of a federation, no peer reports.
        self.first_own_commit.is_some()
            && self.load_meter.is_nearly_idle(&self.view, self.get_latest_round())
            && self.freshness.is_probe_due(next_vertex_at)
    }

    /// Returns the pending reports and, with `needs_probe`, a probe. Without recent commits there is
    /// none, so that freshness lapses during a stall.
    pub(super) fn take_freshness_envelopes(&mut self, needs_probe: bool) -> Vec<Envelope> {
        let (now, peers) = (self.view.now, self.view.get_other_servers());
        let has_commits = now < self.schedule.certified_at + self.view.timing.get_commit_timeout();
        let mut envelopes = self.freshness.take_envelopes();
        if needs_probe && has_commits && !peers.is_empty() {
            envelopes.push(self.freshness.start_probe(now, peers));
        }
        envelopes
    }
}
