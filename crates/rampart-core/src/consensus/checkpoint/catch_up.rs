//! Decides when the ledger downloads the log, and up to which certificate (R4).
//!
//! Events reach a server as live batches or as downloaded entries, and a link that is more than half
//! full cannot carry both. So a server either *follows* the newest certificate with its download
//! while its peers pause their batches, or receives batches and downloads to a fixed target. After a
//! pause, that target is the last commit with omitted batches.

use super::Certifier;
use crate::Timestamp;
use crate::consensus::common::{ConsensusOutput, Effects, View};
use crate::consensus::synchronizer::PENDING_WINDOW_ROUNDS;
use crate::protocol::LedgerRequest;
use rampart_types::{CommitIndex, Parameters, Round};

/// The state of the download, as consensus controls it.
#[derive(Default)]
pub struct CatchUpController {
    target_index: CommitIndex,
    is_following: bool,
    /// Whether no vertices arrive (Y2).
    is_follower: bool,
    /// Whether following lasts however small the lag is (Y3, Y5).
    must_follow: bool,
    /// The estimated last commit whose batches peers have omitted during the last pause.
    paused_index: CommitIndex,
    /// Whether the highest certificate is more than `gc_depth / 2` commits ahead of execution.
    is_far_behind: bool,
    /// The estimated newest round when following started. Later vertices have arrived unrequested.
    return_round: Round,
    /// Whether the DAG's floor is below `return_round`, and that of the highest certificate is not.
    is_gap_covered: bool,
    /// The lowest lag in commits since that was last true, and the certificate's index at that lag.
    lowest_lag: (u64, CommitIndex),
    /// Since when that certificate has been ahead of execution without a download.
    behind_since: Option<Timestamp>,
}

impl CatchUpController {
    /// Returns the index up to which the ledger has been told to download the log.
    pub fn get_target_index(&self) -> CommitIndex {
        self.target_index
    }

    /// Records the state of follower mode, and returns whether `must_follow` has changed.
    pub fn set_follower_state(&mut self, is_follower: bool, must_follow: bool) -> bool {
        self.is_follower = is_follower;
        std::mem::replace(&mut self.must_follow, must_follow) != must_follow
    }

    /// Returns whether the download replaces live batches. The server then proposes nothing.
    pub fn is_following(&self) -> bool {
        self.is_following
    }

    /// Returns whether this server requests no vertices, because the download will raise its floor
    /// above them.
    pub fn skips_vertices(&self) -> bool {
        self.is_following && (self.is_follower || self.is_far_behind || self.is_gap_covered)
    }

    /// Returns whether commits with omitted batches are neither executed nor within the target,
    /// which only a later certificate can raise.
    pub fn has_uncovered_pause(&self, executed_index: CommitIndex) -> bool {
        self.target_index.max(executed_index) < self.paused_index
    }

    /// Starts or extends the download if that is due. `f + 1` authors have reached `network_round`.
    /// With `needs_floor` it is due at once, because peers answer no walk from a lower floor (V9).
    pub fn update_target(
        &mut self,
        view: &View,
        effects: &mut Effects,
        certifier: &Certifier,
        network_round: Round,
        needs_floor: bool,
    ) {
        let Some(highest) = certifier.get_highest() else { return };
        let (index, executed_index) =
            (highest.checkpoint.commit_index, certifier.get_executed_index());
        let is_downloading = self.target_index > executed_index;
        let is_approaching =
            self.observe_lag(view.get_parameters(), index, (index - executed_index.0).0);
        let is_behind =
            self.is_far_behind || network_round > view.get_base_round() + PENDING_WINDOW_ROUNDS;
        let certified_round = highest.checkpoint.gc_round + view.get_parameters().gc_depth;
        if self.is_following {
            // Batches resume a round trip after the request, and a round has one commit.
            let resumed_round =
                network_round + view.timing.count_rounds(view.peers.get_round_trip_bound());
            self.paused_index =
                index + (resumed_round - certified_round.0).0.min(PENDING_WINDOW_ROUNDS);
        }
        if !self.is_following || self.is_follower {
            self.return_round = certified_round + view.get_parameters().wave_length;
        }
        self.is_gap_covered =
            (view.dag.get_floor() + 1..=highest.checkpoint.gc_round).contains(&self.return_round);
        self.is_following = self.must_follow
            || highest.checkpoint.gc_round > view.get_base_round()
            || match self.is_following {
                // The rest of the download shares the link with the batches, so it must be short.
                true => is_behind || is_approaching,
                false => is_behind && is_downloading,
            };
        // Single requests for the omitted batches would take so long that the next pause starts.
        let is_extending = self.is_following || self.has_uncovered_pause(executed_index);
        if index <= executed_index || is_downloading && !is_extending {
            self.behind_since = None;
            return;
        }
        // A server that is close behind probably has the batches, unless its execution has stopped.
        let timeout = view.timing.get_commit_timeout();
        let behind_since = *self.behind_since.get_or_insert(view.now);
        let due_at = match self.is_far_behind {
            true => behind_since + timeout,
            false => behind_since.max(certifier.get_execution_time()) + timeout * 2,
        };
        if (is_extending || needs_floor || due_at <= view.now) && index > self.target_index {
            self.target_index = index;
            effects
                .push(ConsensusOutput::Ledger(LedgerRequest::CatchUp(Box::new(highest.clone()))));
        }
    }

    /// Records that execution is `lag` commits behind the certificate of `index`. Returns whether that
    /// exceeds a wave and has lately fallen; a distant server cannot get closer than its round trips allow.
    fn observe_lag(&mut self, parameters: &Parameters, index: CommitIndex, lag: u64) -> bool {
        self.is_far_behind = lag > parameters.gc_depth / 2;
        if self.is_far_behind || !self.is_following || lag < self.lowest_lag.0 {
            self.lowest_lag = (lag, index);
        }
        lag > parameters.wave_length && index < self.lowest_lag.1 + parameters.gc_depth / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_download_approaches_until_its_lag_is_a_wave_or_stops_falling() {
        let mut controller = CatchUpController { is_following: true, ..Default::default() };
        for (index, lag, expected) in
            [(100, 30, true), (120, 15, true), (129, 16, true), (130, 15, false), (131, 4, false)]
        {
            let actual = controller.observe_lag(&Parameters::default(), CommitIndex(index), lag);
            assert_eq!(actual, expected, "lag {lag} at commit {index}");
        }
    }
}
