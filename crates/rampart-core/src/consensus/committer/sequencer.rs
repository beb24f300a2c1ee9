//! Decides leader slots and releases them in order (C5).

use super::coin::permute_authors;
use super::decision::{Ballot, Decision};
use super::wave::Wave;
use crate::consensus::common::ConsensusCounters;
use crate::consensus::dag::{Dag, DagRound, NodeKey};
use rampart_types::{Coin, Federation, Round, ServerIndex, ServerSet};
use std::collections::BTreeMap;

/// The committed slots of one round.
pub struct CommittedRound {
    pub round: Round,
    pub coin: Coin,
    pub author_order: Vec<ServerIndex>,
    /// Not empty, and in slot order.
    pub leaders: Vec<NodeKey>,
}

/// The decided prefix of a wave's slots.
#[derive(Default)]
struct WaveProgress {
    decided_count: usize,
    leaders: Vec<NodeKey>,
    /// The number of voting and certifying vertices at the last direct attempt on the next slot.
    evaluated_node_count: usize,
}

/// What a decision reads and counts.
pub struct DecisionContext<'a> {
    pub federation: &'a Federation,
    pub dag: &'a Dag,
    pub counters: &'a mut ConsensusCounters,
    /// The authors whose slots come last in the short wave of the next commit (C7).
    pub demoted_authors: ServerSet,
}

/// The leader slots after the last released round. A slot is decided only when the next commit
/// depends on it.
pub struct Sequencer {
    next_round: Round,
    /// The coins and their author orders, by the round of their shares.
    coins: BTreeMap<Round, (Coin, Vec<ServerIndex>)>,
    waves: BTreeMap<Wave, WaveProgress>,
}

impl Sequencer {
    /// Starts with the slots after `last_round`.
    pub fn new(last_round: Round) -> Self {
        Self { next_round: last_round + 1, coins: BTreeMap::new(), waves: BTreeMap::new() }
    }

    /// Stores the coins that `get_coin` returns for the rounds of their shares. That includes the
    /// round without a quorum, so that its coin is ready when the quorum arrives.
    pub fn collect_coins(
        &mut self,
        federation: &Federation,
        dag: &Dag,
        mut get_coin: impl FnMut(Round) -> Option<Coin>,
    ) {
        let first_wave = Wave::for_commit(federation.get_parameters(), self.next_round);
        for round in (first_wave.get_coin_round().0..=dag.get_highest_round().0).map(Round) {
            if !self.coins.contains_key(&round)
                && let Some(coin) = get_coin(round)
            {
                self.coins.insert(round, (coin, permute_authors(&coin, federation.committee)));
            }
        }
    }

    /// Removes the next round that commits a leader, if all slots up to its last leader are decided.
    pub fn pop_committed_round(&mut self, context: &mut DecisionContext) -> Option<CommittedRound> {
        let parameters = context.federation.get_parameters();
        loop {
            let round = self.next_round;
            let wave = Wave::for_commit(parameters, round);
            let leader_count = parameters.leader_slot_count as usize;
            let leaders = self.decide_leaders(context, wave, leader_count)?;
            let (coin, author_order) = self.coins.remove(&wave.get_coin_round())?;
            self.next_round = round + 1;
            self.waves.retain(|wave, _| wave.round > round);
            if !leaders.is_empty() {
                return Some(CommittedRound { round, coin, author_order, leaders });
            }
        }
    }

    /// Returns the first `leader_count` committed slots of `wave`, or all of them if it has fewer.
    /// Returns `None` while an undecided slot could change the result.
    fn decide_leaders(
        &mut self,
        context: &mut DecisionContext,
        wave: Wave,
        leader_count: usize,
    ) -> Option<Vec<NodeKey>> {
        let (federation, dag) = (context.federation, context.dag);
        if dag.get_quorum_round() < wave.get_coin_round() {
            return None;
        }
        let slot_count = wave.get_slot_count(federation.get_parameters(), federation.committee);
        let count_nodes = |round| dag.get_round(round).map_or(0, DagRound::get_node_count);
        let node_count =
            count_nodes(wave.get_voting_round()) + count_nodes(wave.get_voting_round() + 1);
        loop {
            let progress = self.waves.entry(wave).or_default();
            if progress.leaders.len() >= leader_count || progress.decided_count == slot_count {
                return Some(progress.leaders.iter().copied().take(leader_count).collect());
            }
            let authors = self.coins.get(&wave.get_coin_round())?.1.iter().copied();
            let is_demoted = |author: &ServerIndex| {
                wave.has_candidate_set() && context.demoted_authors.contains(*author)
            };
            let candidates = authors.clone().filter(|author| !is_demoted(author));
            let author =
                candidates.chain(authors.filter(is_demoted)).nth(progress.decided_count)?;
            let has_new_nodes =
                std::mem::replace(&mut progress.evaluated_node_count, node_count) != node_count;
            let decision = self.decide_slot(context, wave, author, has_new_nodes)?;
            let progress = self.waves.entry(wave).or_default();
            progress.decided_count += 1;
            progress.evaluated_node_count = 0;
            if let Decision::Commit(leader) = decision {
                progress.leaders.push(leader);
            }
        }
    }

    /// Decides the slot of `author` directly if the wave `has_new_nodes`, or else by its anchor.
    fn decide_slot(
        &mut self,
        context: &mut DecisionContext,
        wave: Wave,
        author: ServerIndex,
        has_new_nodes: bool,
    ) -> Option<Decision> {
        let (dag, committee) = (context.dag, context.federation.committee);
        let compute_ballot = || Ballot::compute(dag, committee, wave, author);
        if has_new_nodes && let Some(decision) = compute_ballot().try_direct_decide() {
            match decision {
                Decision::Commit(_) => context.counters.direct_commit_count += 1,
                Decision::Skip => context.counters.direct_skip_count += 1,
            }
            return Some(decision);
        }
        let mut anchors = self.find_possible_anchors(context, wave.get_anchor_wave())?.into_iter();
        let (ballot, (round, anchor)) = (compute_ballot(), anchors.next()?);
        let decision = ballot.decide_by_anchor(round, anchor);
        if anchors.any(|(round, anchor)| ballot.decide_by_anchor(round, anchor) != decision) {
            return None;
        }
        context.counters.indirect_decision_count += 1;
        Some(decision)
    }

    /// C4: returns vertices of which one is the anchor, the first committed slot from `wave` on.
    ///
    /// While that is undecided, they are the possible versions up to the first directly committed slot.
    fn find_possible_anchors(
        &mut self,
        context: &mut DecisionContext,
        mut wave: Wave,
    ) -> Option<Vec<(Round, NodeKey)>> {
        while let Some(leaders) = self.decide_leaders(context, wave, 1) {
            if let Some(leader) = leaders.first() {
                return Some(vec![(wave.round, *leader)]);
            }
            wave = wave.get_next();
        }
        let (dag, federation) = (context.dag, context.federation);
        if dag.get_quorum_round() < wave.get_coin_round() {
            return None;
        }
        let authors = &self.coins.get(&wave.get_coin_round())?.1;
        let slot_count = wave.get_slot_count(federation.get_parameters(), federation.committee);
        let decided_count = self.waves.get(&wave)?.decided_count;
        let mut anchors = Vec::new();
        for &author in &authors[decided_count..slot_count] {
            let ballot = Ballot::compute(dag, federation.committee, wave, author);
            match ballot.try_direct_decide() {
                Some(Decision::Commit(leader)) => {
                    anchors.push((wave.round, leader));
                    return Some(anchors);
                }
                Some(Decision::Skip) => {}
                None => anchors.extend(ballot.iter_possible_versions().map(|it| (wave.round, it))),
            }
        }
        None
    }
}
