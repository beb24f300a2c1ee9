//! Pauses proposals while ordering is far ahead of certification, which would grow memory without
//! bound (V4).

use super::Consensus;
use crate::consensus::committer::{CoinExchange, Committer};
use crate::consensus::common::ConsensusCounters;
use crate::consensus::dag::Closure;
use crate::consensus::synchronizer::PENDING_WINDOW_ROUNDS;
use rampart_types::{CommitIndex, ResumeState, Round, ServerSet};

/// The latest checkpoint that the ledger has stored.
#[derive(Default)]
pub struct StoredCommit {
    pub index: CommitIndex,
    pub resume_state: ResumeState,
    /// Whether the history of this server's latest vertex decides the next commit, if that was checked.
    pub is_next_decided: Option<bool>,
}

impl Consensus {
    pub(super) fn is_paused(&self) -> bool {
        self.get_uncertified_depth() >= 1 && !self.is_pause_lifted()
    }

    /// Returns whether the DAG takes no further round. A lifted pause adds rounds only while this
    /// server may propose, because only its vertices end it.
    pub(super) fn is_dag_full(&self) -> bool {
        self.get_uncertified_depth() >= 2 && !(self.is_pause_lifted() && self.may_propose())
    }

    /// Returns whether `f + 1` authors are more than [`PENDING_WINDOW_ROUNDS`] ahead, so that a
    /// proposal is useless. During a lifted pause it never is, because the DAG would be full without it.
    pub(super) fn is_too_late_to_propose(&self) -> bool {
        self.network_round > self.view.dag.get_quorum_round() + PENDING_WINDOW_ROUNDS
            && !self.is_pause_lifted()
    }

    /// Returns the number of rounds by which ordering is ahead of the stored checkpoint, in GC depths.
    fn get_uncertified_depth(&self) -> u64 {
        (self.committer.get_resume_state().round - self.stored.resume_state.round.0).0
            / self.view.get_parameters().gc_depth
    }

    fn is_pause_lifted(&self) -> bool {
        self.stored.is_next_decided == Some(false)
    }

    /// Lifts the pause until the own history decides the next commit. Faulty vertices outside that
    /// history may have decided it, and V9 does not promise that peers accept those.
    pub(super) fn review_pause(&mut self) {
        let needs_check = self.stored.is_next_decided.map_or(self.is_paused(), |it| !it);
        if needs_check {
            self.stored.is_next_decided =
                self.recovery.may_sign().then(|| self.is_next_commit_in_own_history());
        }
    }

    fn is_next_commit_in_own_history(&self) -> bool {
        let (context, floor) = (&self.view.context, self.view.dag.get_floor());
        let (dag, mut history) = (&self.view.dag, Closure::default());
        let own_author = ServerSet::from_iter([context.own_index]);
        let mut own_rounds = (floor.0 + 1..=self.view.get_own_round().0).map(Round);
        if let Some(round) = own_rounds.rfind(|it| own_author.is_subset(&dag.get_authors(*it))) {
            history.add_vertices(dag, round, own_author);
        }
        let own_dag = history.build_dag(dag, self.view.get_committee());
        let (mut committer, mut coins) = (Committer::new(), CoinExchange::default());
        committer.resume_at(self.stored.index, floor, &self.stored.resume_state);
        let counters = &mut ConsensusCounters::default();
        let mut invalid_signers = self.invalid_signers;
        let find_coin =
            |round| coins.find_coin_blocking(context, &own_dag, round, &mut invalid_signers);
        committer.pop_commit(&context.federation, &own_dag, counters, find_coin).is_some()
    }
}
