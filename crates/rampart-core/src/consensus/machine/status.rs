//! Reports the machine's state to the driver.

use super::Consensus;
use crate::consensus::common::{Admission, ConsensusOutput, ConsensusStatus, RoundSummary};
use rampart_types::Round;

/// The number of rounds in `ConsensusStatus::recent_rounds`.
const RECENT_ROUND_COUNT: u64 = 14;

impl Consensus {
    pub(super) fn get_admission(&self) -> Admission {
        // No peer references the batches of a server whose key has signed twins.
        let excluded = self.view.authors.get_excluded(self.view.get_base_round());
        if !(self.may_propose() || self.is_serving_by_download())
            || self.recovery.find_resume_cause(&self.view).is_some()
            || excluded.contains(self.view.context.own_index)
        {
            Admission::Unavailable
        } else if self.mempool.is_overloaded() {
            Admission::Overloaded
        } else {
            Admission::Open
        }
    }

    /// Emits the status if the round `has_advanced`, the admission or its burst has changed, or a stall check has run.
    pub(super) fn report_status(&mut self, has_advanced: bool) {
        let admission = self.get_admission();
        let has_changed = self.reported_admission.replace(admission) != Some(admission)
            || self.mempool.take_burst_refund();
        if !has_advanced && !has_changed && self.schedule.last_stall_check_at != self.view.now {
            return;
        }
        let (dag, leaders) = (&self.view.dag, &self.committer.get_resume_state().leaders);
        let highest_round = dag.get_highest_round();
        let summarize = |round| RoundSummary {
            round,
            authors: dag.get_authors(round),
            committed_leaders: leaders
                .iter()
                .filter(|leader| leader.round == round)
                .map(|leader| leader.author)
                .collect(),
        };
        let status = ConsensusStatus {
            admission,
            is_recovering: self.recovery.is_recovering(),
            configuration_number: self.view.context.federation.configuration.number,
            has_confirmed_disk: self.recovery.may_sign(),
            is_unconfirmed_copy: self.recovery.is_unconfirmed_copy(),
            is_waiting_for_absent_peers: self.recovery.get_deadline().is_some(),
            signing_floor: self.recovery.get_signing_floor(),
            resume_cause: self.recovery.find_resume_cause(&self.view),
            confirmed_at: self.freshness.get_confirmation_time(),
            is_follower: self.follower_mode.is_active(),
            cpu_state: self.follower_mode.get_cpu_state(self.view.now),
            is_short_of_cpu_time: self.is_short_of_cpu_time,
            follower_peers: self.view.followers,
            round: self.get_latest_round(),
            round_advanced_at: self.view.timing.get_round_advanced_at(),
            round_interval: self.view.timing.get_local_interval(),
            pacing_interval: self.view.timing.get_pacing_interval(),
            commit_index: self.committer.get_index(),
            queued_event_bytes: self.mempool.get_queued_bytes(),
            admission_limit_bytes: self.mempool.get_admission_limit(),
            is_queue_half_full: self.mempool.is_backlogged(),
            max_submitted_bytes: self.mempool.get_max_submitted_bytes(),
            pending_vertex_count: self.synchronizer.get_pending_count(),
            latest_rounds: self
                .view
                .get_committee()
                .iter()
                .map(|author| self.view.authors.get_latest_round(author))
                .collect(),
            lateness: self.lateness_meter.build_report(),
            recent_rounds: ((highest_round - RECENT_ROUND_COUNT).0 + 1..=highest_round.0)
                .map(Round)
                .map(summarize)
                .collect(),
            equivocations: self.view.authors.iter_equivocations().cloned().collect(),
            exclusions: self.view.authors.iter_exclusions().collect(),
            invalid_signers: self.invalid_signers.get_servers(),
            banned_peers: self.view.peers.get_banned(),
            counters: self.effects.counters,
        };
        self.effects.push(ConsensusOutput::Status(Box::new(status)));
    }
}
