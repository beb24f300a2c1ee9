//! Selects the round interval, and asks the peers for rounds (Z1).

use super::Consensus;
use crate::consensus::common::Load;
use crate::protocol::ConsensusMessage;
use rampart_types::Round;

impl Consensus {
    /// Returns the quorum round, which the stored commits advance while the DAG does not.
    pub(super) fn get_latest_round(&self) -> Round {
        let quorum_round = self.view.dag.get_quorum_round();
        match self.is_serving_by_download() {
            true => quorum_round.max(self.stored.resume_state.round),
            false => quorum_round,
        }
    }

    /// Updates the load and the round estimate.
    pub(super) fn observe_progress(&mut self) {
        let (now, quorum_round) = (self.view.now, self.get_latest_round());
        if self.view.timing.observe_round(quorum_round, now) {
            self.schedule.has_advanced = true;
            self.view.timing.set_spare_voters(self.proposer.has_spare_voters(&self.view));
            self.load_meter.observe_round(&self.view);
            if self.first_own_commit.is_some() {
                self.load_meter.detect_delay(&self.view, self.stored.resume_state.round);
            }
            self.load_meter.update_rates(now, self.link_rates.find_quorum_rate(&self.view));
        }
        self.request_activity();
        // The log pauses from a switch until the second commit of the new DAG (M8).
        let follows_switch = self.view.context.federation.configuration.number.0 > 0
            && quorum_round.0 < 2 * self.view.get_parameters().wave_length;
        let load = match follows_switch {
            true => Load::High,
            false => self.load_meter.get_load(now, quorum_round, self.has_local_work()),
        };
        self.view.timing.set_load(load, now);
    }

    fn has_local_work(&self) -> bool {
        self.mempool.has_work() || self.forwarder.is_busy() || self.proposer.has_day_certificate()
    }

    /// Returns whether this server has events or a day to commit, or has yet to become `current`, and
    /// the idle interval would delay that. A server that follows the log relies on its relays.
    pub(super) fn needs_active_peers(&self) -> bool {
        let config = self.view.timing.get_config();
        let needs_rounds = self.has_local_work()
            || self.mempool.has_own_events()
            || self.first_own_commit.is_none();
        needs_rounds
            && config.idle_round_interval > config.light_round_interval
            && !self.catch_up.is_following()
    }

    /// Suspends the idle interval of all servers while this one needs rounds. Batches usually do that.
    fn request_activity(&mut self) {
        // The vertex that is about to carry the queued events needs no request.
        let has_next_batch = self.mempool.has_work()
            && self.get_proposal_time().is_some()
            && self.mempool.get_next_batch_bytes(&self.view) > 0;
        let round = self.get_latest_round().max(self.network_round);
        if self.needs_active_peers()
            && !has_next_batch
            && self.load_meter.poll_request(&self.view, round)
        {
            let voters = self.view.peers.get_reachable() - self.view.followers;
            self.effects.multicast(voters, vec![ConsensusMessage::ActivityRequest]);
        }
    }
}
