//! Searches the DAGs of one wave for two different decisions on its slot.
//!
//! The rule reads three properties of a vertex, its *class*. Faulty authors sign a twin of every
//! possible class, and the search chooses the class of each honest vertex.

use super::decision::{Ballot, Decision};
use super::reference_rule::{NodeIndex, Outcome, ReferenceDag, Slot, scale_seed_count};
use super::text_dag::create_federation;
use super::wave::Wave;
use crate::consensus::dag::Dag;
use rampart_types::{Round, ServerIndex};
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use std::collections::BTreeMap;

/// The vote, the certified version, and the version that the vertex or a parent certifies early.
type Class = [Outcome; 3];

struct SlotSearch {
    random: ChaCha8Rng,
    slot: Slot,
    is_faulty: Vec<bool>,
    /// Whether to try every class for each honest vertex, instead of a random one.
    is_exhaustive: bool,
    dag_count: usize,
}

impl SlotSearch {
    /// Groups every valid set of strong parents for `round` by the class that it produces.
    fn classify_parent_sets(&self, dag: &ReferenceDag, round: u64) -> Vec<Vec<Vec<NodeIndex>>> {
        let committee = dag.federation.committee;
        let previous_nodes = dag.collect_round(round - 1);
        let mut sets = vec![Vec::new()];
        for author in 0..committee.get_size() {
            let versions = previous_nodes.iter().filter(|node| dag.get_author(**node) == author);
            let extended: Vec<_> = versions
                .flat_map(|node| sets.iter().map(|set| [&set[..], &[*node]].concat()))
                .collect();
            sets.extend(extended);
            sets.retain(|set| set.len() + committee.get_size() - author > committee.get_quorum());
        }
        let mut by_class = BTreeMap::<Class, Vec<_>>::new();
        for parents in sets {
            by_class.entry(self.classify_vertex(dag, round, &parents)).or_default().push(parents);
        }
        by_class.into_values().collect()
    }

    fn classify_vertex(&self, dag: &ReferenceDag, round: u64, parents: &[NodeIndex]) -> Class {
        let slot = self.slot;
        if round < slot.get_voting_round() {
            [dag.inherit_vote(parents, slot), None, None]
        } else if round == slot.get_voting_round() {
            [dag.inherit_vote(parents, slot), None, dag.find_early_version(parents, slot)]
        } else {
            let collect_versions = |classify: &dyn Fn(&[NodeIndex]) -> Outcome| {
                parents.iter().find_map(|parent| classify(&dag.nodes[*parent].strong_parents))
            };
            if round == slot.get_voting_round() + 1 {
                let early = collect_versions(&|nodes| dag.find_early_version(nodes, slot));
                [None, dag.find_quorum_version(parents, slot), early]
            } else {
                let get_class = |parent: &NodeIndex| {
                    self.classify_vertex(dag, round - 1, &dag.nodes[*parent].strong_parents)
                };
                let classes: Vec<_> = parents.iter().map(get_class).collect();
                [0, 1, 2].map(|index| classes.iter().find_map(|class| class[index]))
            }
        }
    }

    /// Adds the rounds from `round` to that of the anchors, and checks each resulting DAG.
    fn search_rounds(&mut self, mut dag: ReferenceDag, round: u64) {
        let classes = self.classify_parent_sets(&dag, round);
        let (faulty, honest): (Vec<_>, Vec<_>) =
            (0..self.is_faulty.len()).partition(|author| self.is_faulty[*author]);
        for author in faulty {
            for parent_sets in &classes {
                self.add_vertex(&mut dag, round, author, parent_sets);
            }
        }
        if round == self.slot.round + self.slot.length {
            return self.check_decisions(&dag);
        }
        let choice_count = classes.len().pow(honest.len() as u32);
        let first_choice = self.random.random_range(0..choice_count);
        let choices =
            if self.is_exhaustive { 0..choice_count } else { first_choice..first_choice + 1 };
        // Uniform choices rarely give a quorum of one class in a larger committee.
        let common_class = self.random.random_range(0..classes.len());
        for mut choice in choices {
            let mut dag = dag.clone();
            for author in &honest {
                let is_common = !self.is_exhaustive && self.random.random_bool(0.5);
                let class = if is_common { common_class } else { choice % classes.len() };
                self.add_vertex(&mut dag, round, *author, &classes[class]);
                choice /= classes.len();
            }
            self.search_rounds(dag, round + 1);
        }
    }

    fn add_vertex(
        &mut self,
        dag: &mut ReferenceDag,
        round: u64,
        author: usize,
        parent_sets: &[Vec<NodeIndex>],
    ) {
        let parents = parent_sets.choose(&mut self.random).unwrap().clone();
        dag.add_vertex(&mut self.random, (round, author), parents, Vec::new());
    }

    /// Compares the decision after each arrival, and that of each anchor, with the reference rule.
    /// A direct decision must equal all others.
    fn check_decisions(&mut self, reference: &ReferenceDag) {
        self.dag_count += 1;
        let (federation, slot) = (reference.federation, self.slot);
        let wave = Wave::for_commit(federation.get_parameters(), Round(slot.round));
        let leader = ServerIndex(slot.author as u16);
        let order = reference.draw_arrival_order(&mut self.random, slot.length);
        let (mut dag, mut keys) = (Dag::new(federation.committee), BTreeMap::new());
        let (mut direct_outcomes, mut anchor_outcomes) = (Vec::new(), Vec::new());
        for (index, &node) in order.iter().enumerate() {
            let (key, round) = (reference.insert_node(&mut dag, node), reference.get_round(node));
            keys.insert(node, key);
            if round < slot.get_voting_round() {
                continue;
            }
            let to_decision =
                |outcome: Outcome| outcome.map_or(Decision::Skip, |it| Decision::Commit(keys[&it]));
            let ballot = Ballot::compute(&dag, federation.committee, wave, leader);
            let expected = reference.decide_directly(&order[..=index], slot);
            assert_eq!(ballot.try_direct_decide(), expected.map(to_decision), "{slot:?}");
            direct_outcomes.extend(expected);
            if round == slot.round + slot.length {
                let expected = reference.decide_by_anchor(node, slot);
                assert_eq!(ballot.decide_by_anchor(Round(round), key), to_decision(expected));
                anchor_outcomes.push(expected);
            }
        }
        let outcomes = [&direct_outcomes[..], &anchor_outcomes].concat();
        assert!(
            direct_outcomes.iter().all(|direct| outcomes.iter().all(|other| other == direct)),
            "{slot:?} has direct decisions {direct_outcomes:?} and indirect {anchor_outcomes:?}"
        );
        for version in outcomes.into_iter().flatten() {
            for node in reference.collect_round(slot.get_voting_round() + 1) {
                let history = reference.collect_strong_history(node, slot.round);
                assert!(history.contains(&version), "vertex {node} does not reach {version}");
            }
        }
    }

    /// Starts with two versions of a faulty author's slot, or one of an honest author's.
    fn search_wave(&mut self, mut dag: ReferenceDag) {
        let twin_author = self.is_faulty[self.slot.author].then_some(self.slot.author);
        for author in (0..self.is_faulty.len()).chain(twin_author) {
            dag.add_vertex(&mut self.random, (1, author), Vec::new(), Vec::new());
        }
        self.search_rounds(dag, 2);
    }
}

#[test]
fn every_short_wave_of_four_servers_has_one_decision() {
    let federation = create_federation(4, 4, 1);
    let mut dag_count = 0;
    for (faulty_author, author) in (0..4).flat_map(|it| [(it, it), (it, (it + 1) % 4)]) {
        let mut search = SlotSearch {
            random: ChaCha8Rng::seed_from_u64(0),
            slot: Slot { round: 1, length: 4, author },
            is_faulty: (0..4).map(|author| author == faulty_author).collect(),
            is_exhaustive: true,
            dag_count: 0,
        };
        search.search_wave(ReferenceDag { federation: &federation, nodes: Vec::new() });
        dag_count += search.dag_count;
    }
    assert!(dag_count > 10_000, "{dag_count} DAGs");
}

#[test]
fn random_waves_of_four_to_seven_servers_have_one_decision() {
    for (server_count, length) in (4..=7).flat_map(|count| [(count, 4), (count, 6)]) {
        let federation = create_federation(server_count, length, 1);
        for seed in 0..scale_seed_count(250) {
            let mut random = ChaCha8Rng::seed_from_u64(seed);
            let mut is_faulty: Vec<_> =
                (0..server_count).map(|author| author < (server_count - 1) / 3).collect();
            is_faulty.shuffle(&mut random);
            let faulty_author = is_faulty.iter().position(|it| *it).unwrap();
            let author =
                if seed % 4 == 0 { random.random_range(0..server_count) } else { faulty_author };
            let slot = Slot { round: 1, length, author };
            SlotSearch { random, slot, is_faulty, is_exhaustive: false, dag_count: 0 }
                .search_wave(ReferenceDag { federation: &federation, nodes: Vec::new() });
        }
    }
}
