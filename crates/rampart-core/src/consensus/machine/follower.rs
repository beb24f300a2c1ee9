//! Connects follower mode to the other components (Y1 to Y5).

use super::Consensus;
use crate::consensus::common::ConsensusOutput;
use crate::consensus::follower::{Progress, is_acknowledgement_needed};
use crate::link::CpuState;
use crate::protocol::{ConsensusMessage, LedgerRequest, TrafficClass};
use rampart_types::ServerIndex;
use std::time::Duration;

/// The rounds after which an own batch without a quorum of acknowledgements causes a recall.
const ACKNOWLEDGEMENT_TIMEOUT_ROUNDS: u64 = 8;
/// The same if only the followers can be missing. A batch usually has its quorum by then.
const USUAL_ACKNOWLEDGEMENT_ROUNDS: u64 = 2;
/// The age of the latest own vertex in a commit above which a shortage of CPU time throttles the day's
/// chain under high load. Only shorter commits leave a slow server enough of the 5 s of P4.
const THROTTLING_AGE: Duration = Duration::from_millis(500);

impl Consensus {
    /// Returns whether this server serves its clients without a part in the DAG: as a follower, or
    /// while it joins the DAG again.
    pub(super) fn is_serving_by_download(&self) -> bool {
        self.follower_mode.was_recently_active(self.view.now)
            && self.recovery.may_sign()
            && !self.may_propose()
    }

    /// Returns whether this server is a follower, and `message` is of use only to a voter.
    pub(super) fn is_ignored_by_follower(&self, message: &ConsensusMessage) -> bool {
        use ConsensusMessage::*;
        self.follower_mode.is_active()
            && matches!(
                message,
                Vertex(_)
                    | Tips(_)
                    | Batch(_)
                    | CheckpointShare { .. }
                    | CheckpointAggregate { .. }
            )
    }

    /// Enters or leaves follower mode.
    pub(super) fn update_follower_mode(&mut self) {
        if self.catch_up.is_following() {
            self.own_vertex_lag = 0;
        }
        let voters = self.view.get_other_voters() & self.view.peers.get_reachable();
        let progress = Progress {
            certified_index: self.certifier.get_highest_index(),
            executed_index: self.certifier.get_executed_index(),
            own_vertex_lag: self.own_vertex_lag,
            own_vertex_age: self.own_vertex_age,
            round_duration: self.view.timing.get_round_duration(),
            round_interval: self.view.timing.get_config().round_interval,
            is_following: self.catch_up.is_following(),
            is_needed: self.follower_mode.is_busy() && is_acknowledgement_needed(&self.view),
            is_signer: self.follower_mode.is_busy()
                && self.certifier.is_own_share_certified(&self.view),
            lacks_voters: voters.len() < self.view.get_committee().get_quorum(),
            has_current_dag: self.view.dag.get_quorum_round() >= self.stored.resume_state.round,
        };
        let (mode, timeout) =
            (&mut self.follower_mode, self.view.timing.get_paced_commit_timeout());
        let was_active = mode.is_active();
        mode.update_mode(self.view.now, progress, timeout, self.recovery.may_sign());
        let is_downloading = mode.is_downloading(self.view.now);
        if self.catch_up.set_follower_state(mode.is_active(), is_downloading) {
            self.effects.push(ConsensusOutput::Ledger(LedgerRequest::SetFollower(is_downloading)));
        }
        let is_short = is_downloading || self.view.cpu_shortage.is_active(self.view.now);
        if std::mem::replace(&mut self.is_short_of_cpu_time, is_short) != is_short {
            self.effects.push(ConsensusOutput::Ledger(LedgerRequest::SetCpuShortage(is_short)));
        }
        let is_throttled = is_short
            && (mode.get_cpu_state(self.view.now) != CpuState::Sufficient
                || self.view.timing.is_load_high() && self.own_vertex_age > THROTTLING_AGE);
        if std::mem::replace(&mut self.is_chain_throttled, is_throttled) != is_throttled {
            let request = LedgerRequest::SetChainThrottled(is_throttled);
            self.effects.push(ConsensusOutput::Ledger(request));
        }
        if mode.is_active() && !was_active {
            self.effects.counters.follower_entry_count += 1;
            self.has_abandoned_batches = false;
        } else if was_active && !mode.is_active() {
            mode.set_join_round(self.stored.resume_state.round);
            // As on a new link, no peer has sent its vertices of the earlier rounds.
            let round = self.stored.resume_state.round + self.view.get_parameters().wave_length;
            for peer in self.view.get_other_servers().iter() {
                self.synchronizer.observe_connection(peer, round);
            }
        }
        // By then the download has released the events of the batches that were ordered.
        if mode.is_active() && mode.is_keeping_up() && !self.has_abandoned_batches {
            self.has_abandoned_batches = true;
            self.mempool.abandon_batches(&self.view);
        }
    }

    /// Sends the lease, the request for a certificate and the freshness probe, when each is due.
    pub(super) fn send_follower_messages(&mut self) {
        let now = self.view.now;
        let is_due = self.is_serving_by_download() && self.follower_mode.poll_request(now);
        // A renewal shares the write of the probe, which has the same interval.
        if (is_due || !self.follower_mode.is_active())
            && let Some(is_active) = self.follower_mode.poll_lease(now)
        {
            let lease = ConsensusMessage::FollowerLease { is_active };
            self.effects.multicast(self.view.peers.get_reachable(), vec![lease]);
        }
        if is_due {
            self.certifier.request_certificate(&self.view, &mut self.effects);
            if self.freshness.is_probe_due(now) {
                for envelope in self.take_freshness_envelopes(true) {
                    self.effects.push(ConsensusOutput::Send(envelope));
                }
            }
        }
    }

    /// Renews or cancels the lease of `sender`. During a stall, no new vertex would show it the DAG.
    pub(super) fn handle_lease(&mut self, sender: ServerIndex, is_active: bool) {
        self.follower_peers.set_lease(self.view.now, sender, is_active);
        if !is_active
            && self.view.followers.contains(sender)
            && self.view.timing.is_stalled(self.view.now)
            && let Some(tip) = self.build_own_tip()
        {
            self.view.followers.remove(sender);
            self.effects.send_replies(sender, TrafficClass::Repair, vec![tip]);
        }
    }

    /// Recalls the followers while rounds, certificates or own batches lack a quorum.
    pub(super) fn recall_followers(&mut self) {
        let Self { view, effects, .. } = self;
        let lacks_votes = self.follower_peers.has_recipients()
            && !self.catch_up.is_following()
            && (view.needs_followers(view.dag.get_authors(view.get_base_round() + 1))
                // Rounds can continue on hidden vertices, but each then waits for a fetch.
                || view.needs_followers(self.proposer.find_direct_authors(view))
                || self.mempool.has_batch_awaiting_followers(view, USUAL_ACKNOWLEDGEMENT_ROUNDS)
                || view.timing.is_stalled(view.now)
                || self.certifier.is_overdue(view)
                || view.now >= self.schedule.certified_at + 2 * view.timing.get_commit_timeout()
                || self.mempool.has_unacknowledged_batch(view, ACKNOWLEDGEMENT_TIMEOUT_ROUNDS));
        self.follower_peers.update_recall(view.now, effects, lacks_votes);
    }
}
