//! The commit rule (C1 to C6): from the DAG to a sequence of commits.

mod candidate_set;
mod coin;
mod coin_exchange;
mod decision;
mod history;
#[cfg(test)]
mod reference_rule;
#[cfg(test)]
mod sequence_search_tests;
mod sequencer;
#[cfg(test)]
mod short_wave_tests;
#[cfg(test)]
mod slot_search_tests;
#[cfg(test)]
mod tests;
#[cfg(test)]
mod text_dag;
mod wave;

pub use coin::permute_authors;
pub use coin_exchange::CoinExchange;
pub use history::OrderedBatch;
pub use wave::{FALLBACK_WAVE_LENGTH, Wave};

use crate::consensus::common::ConsensusCounters;
use crate::consensus::dag::{Dag, Node};
use crate::{Timestamp, protocol::Commit};
use history::History;
use rampart_types::{
    Batch, Checkpoint, Coin, CommitIndex, CommitRules, DayCertificate, Federation, ResumeState,
    Round, ServerIndex, ServerSet,
};
use sequencer::{CommittedRound, DecisionContext, Sequencer};
use std::{collections::BTreeMap, sync::Arc};

/// A commit whose batches may not have arrived yet. All servers compute the same value.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OrderedCommit {
    pub index: CommitIndex,
    pub gc_round: Round,
    pub coin: Coin,
    pub batches: Vec<OrderedBatch>,
    pub day_certificates: Vec<DayCertificate>,
    pub resume_state: ResumeState,
}

impl OrderedCommit {
    /// Returns the commit that the ledger executes, given the contents of its `batches`.
    pub fn into_commit(
        self,
        batches: Vec<Arc<Batch>>,
        own_vertex_created_at: Option<Timestamp>,
    ) -> Commit {
        let Self { index, gc_round, coin, day_certificates, resume_state, .. } = self;
        Commit {
            index,
            gc_round,
            coin,
            batches,
            day_certificates,
            resume_state,
            own_vertex_created_at,
        }
    }
}

/// Computes the commits that follow a checkpoint.
pub struct Committer {
    sequencer: Sequencer,
    history: History,
    index: CommitIndex,
    resume_state: ResumeState,
    /// Whether `history` holds the leaders of `resume_state`. They may arrive after a join.
    is_restored: bool,
}

impl Committer {
    /// Starts before the first commit.
    pub fn new() -> Self {
        Self {
            sequencer: Sequencer::new(Round(0)),
            history: History::default(),
            index: CommitIndex(0),
            resume_state: ResumeState::default(),
            is_restored: true,
        }
    }

    /// Continues after `checkpoint`, whose resume state is `resume_state`.
    pub fn resume(&mut self, checkpoint: &Checkpoint, resume_state: &ResumeState) {
        self.resume_at(checkpoint.commit_index, checkpoint.gc_round, resume_state);
    }

    /// Continues after the commit with `index`, `gc_round` and `resume_state`.
    pub fn resume_at(&mut self, index: CommitIndex, gc_round: Round, resume_state: &ResumeState) {
        *self = Self {
            sequencer: Sequencer::new(resume_state.round),
            history: History::default(),
            index,
            resume_state: resume_state.clone(),
            is_restored: false,
        };
        self.history.set_gc_round(gc_round);
    }

    /// Returns the index of the last commit.
    pub fn get_index(&self) -> CommitIndex {
        self.index
    }

    /// Returns the round and the recent leaders of the last commit.
    pub fn get_resume_state(&self) -> &ResumeState {
        &self.resume_state
    }

    /// Returns the round at or below which no batch can be ordered any more.
    pub fn get_gc_round(&self) -> Round {
        self.history.get_gc_round()
    }

    /// Returns whether [`Self::get_ordered_authors`] covers the commits before a join.
    pub fn is_restored(&self) -> bool {
        self.is_restored
    }

    /// Returns the authors whose batch of `round` is ordered.
    pub fn get_ordered_authors(&self, round: Round) -> ServerSet {
        self.history.get_ordered_authors(round)
    }

    /// Returns the highest round in which the committed history holds the first version of `author`.
    pub fn find_latest_round(&self, author: ServerIndex) -> Option<Round> {
        self.history.find_latest_round(author)
    }

    /// Returns the next commit, if the DAG decides it. `get_coin` receives the round of the shares.
    pub fn pop_commit(
        &mut self,
        federation: &Federation,
        dag: &Dag,
        counters: &mut ConsensusCounters,
        get_coin: impl FnMut(Round) -> Option<Coin>,
    ) -> Option<OrderedCommit> {
        if !self.try_restore(federation, dag) {
            return None;
        }
        self.sequencer.collect_coins(federation, dag, get_coin);
        let demoted_authors = self.resume_state.tables.demoted_authors;
        let CommittedRound { round, coin, author_order, leaders } =
            self.sequencer.pop_committed_round(&mut DecisionContext {
                federation,
                dag,
                counters,
                demoted_authors,
            })?;
        let parameters = federation.get_parameters();
        // A leader one wave older is in the history of every vertex of `round`, since a quorum
        // voted for it.
        self.resume_state.leaders.retain(|leader| leader.round + parameters.wave_length > round);
        self.resume_state.round = round;
        let (mut day_certificates, mut misses) = (Vec::new(), ServerSet::EMPTY);
        for leader in leaders {
            misses |= self.history.add_leader(dag, federation, round, leader);
            let node = dag.get_referenced_round(round).get_node(leader);
            self.resume_state.leaders.push(node.vertex.get_id());
            let is_legacy = self.resume_state.rules == CommitRules::Legacy;
            if is_legacy {
                day_certificates.extend(node.vertex.day_certificate.as_deref().cloned());
            }
            if !is_legacy || Wave::for_commit(parameters, round).is_short() {
                day_certificates
                    .extend(collect_parent_certificates(federation, dag, node, is_legacy));
            }
        }
        if self.resume_state.rules == CommitRules::Current {
            self.resume_state.tables.demoted_authors =
                candidate_set::add_misses(federation.committee, demoted_authors, misses);
        }
        let mut ranks = vec![0; author_order.len()];
        for (rank, author) in author_order.iter().enumerate() {
            ranks[author.as_usize()] = rank;
        }
        let mut batches = self.history.order_batches(federation, dag, &self.resume_state);
        batches.sort_unstable_by_key(|batch| (batch.round, ranks[batch.author.as_usize()]));
        let gc_round = round - parameters.gc_depth;
        self.history.set_gc_round(gc_round);
        self.index = self.index + 1;
        let resume_state = self.resume_state.clone();
        Some(OrderedCommit {
            index: self.index,
            gc_round,
            coin,
            batches,
            day_certificates,
            resume_state,
        })
    }

    /// Rebuilds the history once the DAG holds the leaders of the resume state.
    ///
    /// Acknowledgements only accumulate and thresholds only fall, so the batches that earlier
    /// commits ordered are exactly those that have enough acknowledgements at the last one.
    fn try_restore(&mut self, federation: &Federation, dag: &Dag) -> bool {
        if !self.is_restored {
            let leaders =
                self.resume_state.leaders.iter().map(|id| Some((id.round, dag.find_node(id)?.0)));
            let Some(leaders) = leaders.collect::<Option<Vec<_>>>() else { return false };
            for (round, leader) in leaders {
                self.history.add_leader(dag, federation, round, leader);
            }
            self.history.order_batches(federation, dag, &self.resume_state);
            self.is_restored = true;
        }
        true
    }
}

/// Returns the day certificates of the first `f + 1` strong parents of `leader` that name one day
/// and, unless `is_legacy`, one proof. An honest server has then computed that proof in this epoch,
/// so the certificate of a history that a resume has voided ends no day.
///
/// An adversary may win every short wave for a faulty leader, which can omit the certificate but
/// not its honest parents. One of the result is valid, so the ledger verifies them once a day.
fn collect_parent_certificates(
    federation: &Federation,
    dag: &Dag,
    leader: &Node,
    is_legacy: bool,
) -> Vec<DayCertificate> {
    let Some(vertices) = dag.get_round(leader.vertex.round - 1) else { return Vec::new() };
    let mut parents: Vec<_> = leader.get_strong_parents().iter().collect();
    parents.sort_unstable();
    let mut by_day = BTreeMap::<_, Vec<&DayCertificate>>::new();
    for key in parents {
        if let Some(certificate) = vertices.get_node(key).vertex.day_certificate.as_deref() {
            let proof_digest = (!is_legacy).then_some(certificate.proof_digest);
            by_day.entry((certificate.day, proof_digest)).or_default().push(certificate);
        }
    }
    let weak_quorum = federation.committee.get_weak_quorum();
    let groups = by_day.values().filter_map(|certificates| certificates.get(..weak_quorum));
    groups.flatten().map(|certificate| (*certificate).clone()).collect()
}
