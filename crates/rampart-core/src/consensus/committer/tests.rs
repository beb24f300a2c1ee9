//! The commit rule on DAGs written as text. With six-round waves, the slot of round 1 has its
//! votes in round 5 and its certifying vertices in round 6.

use super::text_dag::{Observer, TextDag, create_federation};
use rampart_types::CommitRules;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

/// Returns the committed leaders, the ordered batches and the number of indirect decisions.
fn commit_text(server_count: usize, leaders: &str, text: &str) -> (String, String, u64) {
    let federation = create_federation(server_count, 6, 1);
    let dag = TextDag::parse(&federation, text);
    let observer = Observer::new(&federation, &dag, leaders).receive_all(&dag.vertices);
    (
        observer.format_leaders(),
        observer.format_batches(),
        observer.counters.indirect_decision_count,
    )
}

#[test]
fn commits_once_a_quorum_certifies() {
    assert_eq!(commit_text(4, "B", "1-5: A B C D \n 6: A B").0, "");
    assert_eq!(commit_text(4, "B", "1-5: A B C D \n 6: A B C").0, "1B");
    assert_eq!(commit_text(4, "BDA", "1-8: A B C D").0, "1B 2D 3A");
}

#[test]
fn requires_four_of_five_and_five_of_six_servers() {
    assert_eq!(commit_text(5, "A", "1-5: A B C D E \n 6: A B C").0, "");
    assert_eq!(commit_text(5, "A", "1-5: A B C D E \n 6: A B C D").0, "1A");
    assert_eq!(commit_text(6, "A", "1-5: A B C D E F \n 6: A B C D").0, "");
    assert_eq!(commit_text(6, "A", "1-5: A B C D E F \n 6: A B C D E").0, "1A");
}

#[test]
fn skips_an_absent_leader_directly() {
    assert_eq!(commit_text(4, "DA", "1-7: A B C"), ("2A".into(), "".into(), 0));
}

#[test]
fn weak_edges_are_not_votes() {
    let text =
        "1: A B C D \n 2: A<ABC B<ABC C<ABC \n 3: A<ABC/1:D B<ABC/1:D C<ABC/1:D \n 4-7: A B C";
    assert_eq!(commit_text(4, "DA", text), ("2A".into(), "".into(), 0));
}

/// D reveals its chain late, so that the voters of slot 1D split.
const HIDDEN_CHAIN: &str = "1: A B C D \n 2-4: A<ABC B<ABC C<ABC D<ABD \n";

#[test]
fn an_undecided_slot_blocks_later_slots_until_its_anchor_skips_it() {
    let votes = format!("{HIDDEN_CHAIN} 5: A<ABD B<ABC C<ABC D<ABD \n");
    assert_eq!(commit_text(4, "DA", &format!("{votes} 6-11: A B C D")).0, "");
    let (leaders, _, indirect_count) = commit_text(4, "DA", &format!("{votes} 6-12: A B C D"));
    assert_eq!((leaders.as_str(), indirect_count), ("2A 3A 4A 5A 6A 7A", 1));
}

#[test]
fn the_anchor_commits_a_slot_only_if_it_reaches_a_certifying_vertex() {
    let certified_by_b =
        format!("{HIDDEN_CHAIN} 5: A<ABD B<ABD C<ABC D<ABD \n 6: A<ABC B<ABD C<ABC D<ACD \n");
    let reaching =
        commit_text(4, "DA", &format!("{certified_by_b} 7: A<ABC B C D \n 8-12: A B C D"));
    assert_eq!((reaching.0.as_str(), reaching.2), ("1D 2A 3A 4A 5A 6A 7A", 1));
    let missing =
        commit_text(4, "DA", &format!("{certified_by_b} 7: A<ACD B C D \n 8-12: A B C D"));
    assert_eq!((missing.0.as_str(), missing.2), ("2A 3A 4A 5A 6A 7A", 1));
}

#[test]
fn direct_and_indirect_decisions_give_identical_commits() {
    let federation = create_federation(4, 6, 1);
    let text = format!(
        "{HIDDEN_CHAIN} 5: A<ABD B<ABD C<ABC D<ABD \n 6: A+<ABD B<ABD C<ABC D<ABD \n 7: A<ABC B<ABC C<ABC \n 8-14: A B C"
    );
    let dag = TextDag::parse(&federation, &text);
    let direct = Observer::new(&federation, &dag, "DA").receive_all(&dag.vertices);
    let without_6d: Vec<_> = dag
        .vertices
        .iter()
        .filter(|vertex| dag.get_name(&vertex.get_id()) != "6D")
        .cloned()
        .collect();
    let indirect = Observer::new(&federation, &dag, "DA").receive_all(&without_6d);
    assert_eq!(
        (direct.counters.indirect_decision_count, indirect.counters.indirect_decision_count),
        (0, 1)
    );
    assert_eq!(direct.format_batches(), "6A@8");
    assert_eq!(direct.commits, indirect.commits);
}

#[test]
fn a_twin_without_votes_does_not_skip_the_slot() {
    for first_round in ["1: A A' B C D", "1: A' A B C D"] {
        assert_eq!(commit_text(4, "A", &format!("{first_round} \n 2-6: A B C D")).0, "1A");
    }
}

#[test]
fn a_vertex_votes_for_the_twin_that_it_reaches_first_in_author_order() {
    let text = "1: A B C D D' \n 2: A<ABD' B<ABD C<ACD D<BCD \n 3-6: A B C D";
    assert_eq!(commit_text(4, "D", text).0, "1D'");
}

#[test]
fn votes_split_between_twins_commit_neither() {
    let text = "1: A B C D D' \n 2: A<ABD B<ABD' C<ABC D<ABC \n 3-5: A<ACD B<BCD C<BCD D<ACD \n 6-12: A B C D";
    assert_eq!(commit_text(4, "DA", text), ("2A 3A 4A 5A 6A 7A".into(), "".into(), 1));
}

#[test]
fn twin_certifying_vertices_count_as_one_author() {
    assert_eq!(commit_text(4, "A", "1-5: A B C D \n 6: A D D'").0, "");
}

#[test]
fn orders_a_batch_on_a_quorum_of_acknowledgements_and_never_on_fewer() {
    let text =
        "1: A+ B+ C+ D E \n 2: A B C D<AbcDE E<AbcDE \n 3: A B C D<ABCDE/1:B E \n 4-30: A B C D E";
    assert_eq!(commit_text(5, "A", text).1, "1A@3 1B@4");
}

#[test]
fn orders_a_batch_on_f_plus_one_endorsements_and_never_on_fewer() {
    // Edges endorse from depth 9 on, so the batch of B has only one endorsement.
    let text = "1: A+ B+ C D \n 2: A B C<abCD D<abCD \n 3-8: A B C D \n 9: A<ABCD/1:B B C D
        10: A<ABCD/1:A B<ABCD/1:AB C D \n 11-30: A B C D";
    assert_eq!(commit_text(4, "A", text).1, "1A@11");
}

#[test]
fn legacy_rules_order_a_batch_on_a_majority_or_an_old_one_on_f_plus_one_acknowledgements() {
    let text = "1: A+ B+ C+ D E \n 2: A B<ABcDE C<AbcDE D<abcDE E<abcDE \n 3-30: A B C D E";
    let federation = create_federation(5, 6, 1);
    let dag = TextDag::parse(&federation, text);
    let observer = Observer::new(&federation, &dag, "A").with_rules(CommitRules::Legacy);
    let commits = observer.receive_all(&dag.vertices).commits;
    let ordered = commits.iter().flat_map(|commit| {
        commit.batches.iter().map(|batch| (batch.author.0, commit.resume_state.round.0))
    });
    assert_eq!(ordered.collect::<Vec<_>>(), [(0, 3), (1, 7)]);
}

#[test]
fn repeated_acknowledgements_of_one_author_count_once() {
    let text =
        "1: A+ B C D \n 2: A<ABCD B<ABCD C<aBCD D<aBCD \n 3-4: A<ABCD/1:A B C D \n 5-30: A B C D";
    assert_eq!(commit_text(4, "B", text).1, "");
}

#[test]
fn orders_the_same_single_version_of_a_twinned_batch_in_any_arrival_order() {
    let order_twins = |first_round: &str| {
        commit_text(
            4,
            "A",
            &format!("{first_round} \n 2: A<ABD B<ABD' C<ACD D<ACD' \n 3: A B<ABCD/1:D C<ABCD/1:D' D \n 4-30: A B C D"),
        )
        .1
    };
    let batches = order_twins("1: A B C D+ D'+");
    assert!(["1D@4", "1D'@4"].contains(&batches.as_str()), "{batches}");
    assert_eq!(order_twins("1: A B C D'+ D+"), batches);
}

#[test]
fn ignores_a_batch_that_is_acknowledged_only_below_the_gc_round() {
    let acknowledge_in = |round: u64| {
        let skipped = round - 1;
        let text = format!(
            "1: A B C D+ \n 2-{skipped}: A<ABC B<ABC C<ABC \n {round}: A<ABC/1:D B<ABC/1:D C \n {}-30: A B C",
            round + 1
        );
        commit_text(4, "A", &text).1
    };
    assert_eq!(acknowledge_in(12), "1D@13");
    assert_eq!(acknowledge_in(13), "");
}

/// Writes a DAG in which the last `f` authors equivocate, and edges and acknowledgements are sparse.
fn write_random_dag(random: &mut ChaCha8Rng, server_count: usize, round_count: usize) -> String {
    let faulty_count = (server_count - 1) / 3;
    let mut rounds = Vec::<Vec<Vec<String>>>::new();
    let mut text = String::new();
    for round in 1..=round_count {
        let name_versions = |author: usize| {
            let version_count =
                if author >= server_count - faulty_count { random.random_range(1..=2) } else { 1 };
            (0..version_count)
                .map(|primes| format!("{}{}", (b'A' + author as u8) as char, "'".repeat(primes)))
                .collect()
        };
        let versions: Vec<Vec<String>> = (0..server_count).map(name_versions).collect();
        text += &format!("\n{round}:");
        for (author, name) in versions
            .iter()
            .enumerate()
            .flat_map(|(author, names)| names.iter().map(move |name| (author, name)))
        {
            text += &format!(" {name}+<");
            let mut parents: Vec<_> = (0..server_count).collect();
            parents.shuffle(random);
            // Honest authors mostly avoid the faulty ones, whose chains then reach few voters.
            if author < server_count - faulty_count && random.random_bool(0.85) {
                parents.sort_unstable();
            }
            let mut write_parents = |parent_round: usize, authors: &[usize]| -> String {
                let choose_name = |author: &usize| {
                    let name = rounds[parent_round - 1][*author].choose(random).unwrap();
                    if random.random_bool(0.7) { name.clone() } else { name.to_lowercase() }
                };
                authors.iter().map(choose_name).collect()
            };
            if round > 1 {
                text += &write_parents(round - 1, &parents[..server_count - faulty_count]);
            }
            let depth = 2 + (round + author) % 11;
            if round > depth {
                text +=
                    &format!("/{}:{}", round - depth, write_parents(round - depth, &parents[1..]));
            }
        }
        rounds.push(versions);
    }
    text
}

#[test]
fn random_dags_commit_identically_in_any_arrival_order_and_after_any_join() {
    assert!(compare_random_dags(6, 2, CommitRules::Current) > 20);
}

#[test]
fn random_dags_commit_identically_with_short_waves() {
    for leader_slot_count in [1, 2] {
        let plain_order_count = compare_random_dags(4, leader_slot_count, CommitRules::Legacy);
        assert!(plain_order_count > 20);
        let indirect_count = compare_random_dags(4, leader_slot_count, CommitRules::Current);
        assert!((1..plain_order_count / 2).contains(&indirect_count), "{indirect_count}");
    }
}

/// Returns the number of indirect decisions.
fn compare_random_dags(wave_length: u64, leader_slot_count: u64, rules: CommitRules) -> u64 {
    let (mut indirect_count, mut batch_count) = (0, 0);
    for seed in 0..24 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let server_count = [4, 5, 7][seed as usize % 3];
        let federation = create_federation(server_count, wave_length, leader_slot_count);
        let dag = TextDag::parse(&federation, &write_random_dag(&mut random, server_count, 50));
        let leaders: String =
            (0..50).map(|_| (b'A' + random.random_range(0..server_count as u8)) as char).collect();
        let expected =
            Observer::new(&federation, &dag, &leaders).with_rules(rules).receive_all(&dag.vertices);
        indirect_count += expected.counters.indirect_decision_count;
        batch_count += expected.commits.iter().map(|commit| commit.batches.len()).sum::<usize>();
        for joined_count in [0, 0, 1, expected.commits.len() / 2, expected.commits.len() * 3 / 4] {
            let mut vertices = dag.vertices.clone();
            vertices.sort_by_cached_key(|vertex| vertex.round.0 + random.random_range(0..8));
            let mut observer = Observer::new(&federation, &dag, &leaders).with_rules(rules);
            if let Some(commit) = expected.commits[..joined_count].last() {
                observer.join_after(commit);
            }
            assert_eq!(
                observer.receive_all(&vertices).commits,
                expected.commits[joined_count..],
                "seed {seed}"
            );
        }
    }
    assert!(batch_count > 1000, "{batch_count} batches");
    indirect_count
}
