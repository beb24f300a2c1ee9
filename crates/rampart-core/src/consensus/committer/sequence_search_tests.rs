//! Searches long DAGs with short waves for servers whose commits differ or stop.
//!
//! The adversary chooses every edge. It knows a short wave's first slot before the supporters are
//! chosen, which is a round earlier than a real adversary can.

use super::candidate_set::add_misses;
use super::reference_rule::{NodeIndex, Outcome, ReferenceDag, Slot, scale_seed_count};
use super::text_dag::{Observer, TextDag, build_checkpoint, create_federation};
use super::{Committer, OrderedCommit, permute_authors};
use crate::consensus::common::ConsensusCounters;
use crate::consensus::dag::Dag;
use rampart_types::*;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeSet;

const ROUND_COUNT: u64 = 110;
/// The number of parent sets among which the adversary chooses for one vertex.
const CANDIDATE_COUNT: usize = 24;

#[derive(Debug, Default)]
struct Coverage {
    commit_count: usize,
    indirect_count: usize,
    fallback_anchor_count: usize,
    undecided_fallback_count: usize,
    max_commit_delay_rounds: u64,
}

struct SequenceSearch<'a> {
    random: ChaCha8Rng,
    dag: ReferenceDag<'a>,
    is_faulty: Vec<bool>,
    /// Indexed by the round of the shares.
    coins: Vec<Coin>,
    /// The demoted authors after the last commit of the reference rule.
    demoted_authors: ServerSet,
    coverage: &'a mut Coverage,
}

impl SequenceSearch<'_> {
    fn list_slots(&self, round: u64, length: u64) -> Vec<Slot> {
        let coin_round = if length == 4 { round + 2 } else { round + 5 };
        let order =
            permute_authors(&self.coins[coin_round as usize], self.dag.federation.committee);
        order.iter().map(|author| Slot { round, length, author: author.as_usize() }).collect()
    }

    /// Returns a random quorum or more of `round`, with one random version of each author.
    fn draw_parents(&mut self, versions: &[Vec<NodeIndex>]) -> Vec<NodeIndex> {
        let mut parents: Vec<_> =
            versions.iter().filter_map(|nodes| nodes.choose(&mut self.random)).copied().collect();
        parents.shuffle(&mut self.random);
        let extra_count = usize::from(self.random.random_bool(0.1));
        parents.truncate(self.dag.federation.committee.get_quorum() + extra_count);
        parents.sort_by_key(|node| self.dag.get_author(*node));
        parents
    }

    fn group_versions(&self, round: u64) -> Vec<Vec<NodeIndex>> {
        let mut versions = vec![Vec::new(); self.is_faulty.len()];
        for node in self.dag.collect_round(round) {
            versions[self.dag.get_author(node)].push(node);
        }
        versions
    }

    /// Adds `round`. With `attack_probability` a vertex hides the first slots from honest servers
    /// until their voting round, and splits the votes there.
    fn add_round(&mut self, round: u64, attack_probability: f64) {
        let committee = self.dag.federation.committee;
        let versions = self.group_versions(round - 1);
        let waves = [(1, 4), (2, 4), (1, 6), (2, 6), (3, 6), (4, 6)];
        let slots: Vec<_> = waves
            .into_iter()
            .filter(|(distance, _)| *distance < round)
            .map(|(distance, length)| self.list_slots(round - distance, length)[0])
            .collect();
        let mut authors: Vec<_> = (0..committee.get_size()).collect();
        authors.shuffle(&mut self.random);
        if !self.random.random_bool(attack_probability) {
            authors.truncate(self.random.random_range(committee.get_quorum()..=authors.len()));
        }
        for (rank, author) in authors.into_iter().enumerate() {
            for version in 0..if self.is_faulty[author] { 3 } else { 1 } {
                let is_attack = self.random.random_bool(attack_probability);
                let candidates: Vec<_> = (0..if is_attack { CANDIDATE_COUNT } else { 1 })
                    .map(|_| self.draw_parents(&versions))
                    .collect();
                let compute_score = |parents: &Vec<NodeIndex>| -> u64 {
                    let is_met = |slot: &&Slot| {
                        let is_voter = slot.get_voting_round() == round;
                        let expects_vote = if is_voter { rank % 2 == 0 } else { version == 1 };
                        self.dag.inherit_vote(parents, **slot).is_some() == expects_vote
                    };
                    slots.iter().filter(is_met).map(|it| if it.length == 4 { 5 } else { 1 }).sum()
                };
                let parents = candidates.into_iter().max_by_key(compute_score).unwrap();
                let gc_depth = self.dag.federation.get_parameters().gc_depth;
                let weak_round = round.saturating_sub(self.random.random_range(2..=gc_depth));
                let weak_parents = self.draw_parents(&self.group_versions(weak_round));
                self.dag.add_vertex(&mut self.random, (round, author), parents, weak_parents);
            }
        }
    }

    /// Returns the first `leader_count` committed slots of the wave at `depth` in a chain of anchors
    /// under the reference rule, or `None` if the whole DAG does not decide them.
    fn decide_wave(&mut self, round: u64, depth: u64, leader_count: u64) -> Option<Vec<NodeIndex>> {
        let length = if depth < 3 { 4 } else { 6 };
        if round + length - 2 > ROUND_COUNT {
            return None;
        }
        let mut leaders = Vec::new();
        let mut slots = self.list_slots(round, length);
        slots.sort_by_key(|slot| {
            depth == 0 && self.demoted_authors.contains(ServerIndex(slot.author as u16))
        });
        for slot in slots {
            if leaders.len() < leader_count as usize {
                leaders.extend(self.decide_slot(slot, depth)?);
            }
        }
        assert!(!leaders.is_empty(), "every slot of round {round} is skipped");
        Some(leaders)
    }

    fn decide_slot(&mut self, slot: Slot, depth: u64) -> Option<Outcome> {
        let view: Vec<_> = (0..self.dag.nodes.len()).collect();
        self.dag.decide_directly(&view, slot).or_else(|| {
            let anchor = self.decide_wave(slot.round + slot.length, depth + 1, 1)?[0];
            self.coverage.indirect_count += 1;
            self.coverage.fallback_anchor_count += usize::from(depth == 2);
            self.coverage.undecided_fallback_count += usize::from(slot.length == 6);
            Some(self.dag.decide_by_anchor(anchor, slot))
        })
    }

    /// Returns the commits of a server that starts at `start`, with a random arrival order and a
    /// floor that follows its commits after a random delay.
    fn run_server(
        &mut self,
        rules: CommitRules,
        start: Option<&OrderedCommit>,
    ) -> Vec<OrderedCommit> {
        let federation = self.dag.federation;
        let (mut dag, mut committer) = (Dag::new(federation.committee), Committer::new());
        committer.resume_state.rules = rules;
        if let Some(commit) = start {
            committer.resume(&build_checkpoint(commit), &commit.resume_state);
            dag.raise_floor(commit.gc_round, commit.gc_round);
        }
        let (mut commits, mut counters) = (Vec::new(), ConsensusCounters::default());
        let max_delay = *[1, 4, 60].choose(&mut self.random).unwrap();
        for node in self.dag.draw_arrival_order(&mut self.random, max_delay) {
            if self.dag.get_round(node) > dag.get_floor().0 {
                self.dag.insert_node(&mut dag, node);
            }
            let get_coin = |round: Round| {
                let has_shares =
                    dag.get_authors(round).len() >= federation.committee.get_weak_quorum();
                has_shares.then(|| self.coins[round.0 as usize])
            };
            while let Some(commit) = committer.pop_commit(federation, &dag, &mut counters, get_coin)
            {
                let delay = dag.get_quorum_round().0 - commit.resume_state.round.0;
                let max_delay = &mut self.coverage.max_commit_delay_rounds;
                *max_delay = delay.max(*max_delay);
                commits.push(commit);
            }
            if let Some(commit) = commits.last().filter(|_| self.random.random_bool(0.2)) {
                dag.raise_floor(commit.gc_round, commit.gc_round);
            }
        }
        commits
    }

    fn check_commits(&mut self, seed: u64, rules: CommitRules) {
        let (committee, parameters) =
            (self.dag.federation.committee, self.dag.federation.get_parameters());
        let mut history = BTreeSet::new();
        let commit_round = |round: u64| {
            let leaders = self.decide_wave(round, 0, parameters.leader_slot_count)?;
            let gc_round = round.saturating_sub(1 + parameters.gc_depth);
            let misses = self.dag.extend_history(&mut history, &leaders, gc_round);
            if rules == CommitRules::Current {
                self.demoted_authors = add_misses(committee, self.demoted_authors, misses);
            }
            Some(leaders)
        };
        let expected_leaders: Vec<_> = (1..).map_while(commit_round).collect();
        let commits = self.run_server(rules, None);
        // The reference rule waits for each anchor to be decided, so the DAG ends too early for its
        // last commits. In all others it checks what a server has decided on a part of the DAG.
        assert!(commits.len() >= expected_leaders.len(), "seed {seed}");
        for (commit, expected) in commits.iter().zip(&expected_leaders) {
            let state = &commit.resume_state;
            let leaders = state.leaders.iter().copied().filter(|id| id.round == state.round);
            let expected = expected.iter().map(|node| self.dag.nodes[*node].vertex.get_id());
            assert!(leaders.eq(expected), "seed {seed}, round {}", state.round);
        }
        self.coverage.commit_count += commits.len();
        for server in 0..5 {
            let start_count = self.random.random_range(0..=commits.len()) * usize::from(server > 1);
            let server_commits = self.run_server(rules, commits[..start_count].last());
            assert!(server_commits == commits[start_count..], "seed {seed}, start {start_count}");
        }
    }
}

#[test]
fn attacked_dags_commit_every_round_identically_on_all_servers() {
    let mut coverage = Coverage::default();
    for seed in 0..scale_seed_count(48) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let server_count = [4, 7, 5, 7, 4, 6][seed as usize % 6];
        let federation =
            create_federation(server_count, 4, *[1, 1, 3].choose(&mut random).unwrap());
        let mut is_faulty: Vec<_> =
            (0..server_count).map(|author| author < (server_count - 1) / 3).collect();
        is_faulty.shuffle(&mut random);
        let attack_probability = *[0.3, 0.8, 1.0, 1.0].choose(&mut random).unwrap();
        let mut search = SequenceSearch {
            coins: (0..ROUND_COUNT + 6).map(|_| Coin(random.random())).collect(),
            random,
            dag: ReferenceDag { federation: &federation, nodes: Vec::new() },
            is_faulty,
            demoted_authors: ServerSet::EMPTY,
            coverage: &mut coverage,
        };
        for round in 1..=ROUND_COUNT {
            search.add_round(round, attack_probability);
        }
        search.check_commits(seed, CommitRules::Legacy);
        search.check_commits(seed, CommitRules::Current);
    }
    println!("{coverage:?}");
    assert!(
        coverage.commit_count > 4000
            && coverage.indirect_count > 1000
            && coverage.fallback_anchor_count > 100
            && coverage.undecided_fallback_count > 10
            && coverage.max_commit_delay_rounds >= 3 * 4 + 5,
        "{coverage:?}"
    );
}

/// Only the vertices of D reach 1D before round 3, so D can sign them after 3A has revealed the coin.
#[test]
fn a_leader_that_no_honest_server_supports_can_commit() {
    let federation = create_federation(4, 4, 1);
    let text = "1: A B C D \n 2: A<ABC B<ABC C<ABC D<ABD \n 3: A<ABC B<BCD C<BCD D<BCD \n\
                4: A<BCD B<BCD C<BCD";
    let dag = TextDag::parse(&federation, text);
    let observer = Observer::new(&federation, &dag, "DB").receive_all(&dag.vertices);
    assert!(observer.format_leaders().starts_with("1D"));
}
