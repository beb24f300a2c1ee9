//! Short waves on DAGs written as text. The slot of round 1 has its supporters in round 2, its
//! votes and its coin in round 3, and its certifying vertices in round 4.

use super::text_dag::{Observer, TextDag, create_federation};
use rampart_types::CommitRules;

/// Returns the committed leaders of four servers and the number of indirect decisions.
fn commit_text(leaders: &str, text: &str) -> (String, u64) {
    let federation = create_federation(4, 4, 1);
    let dag = TextDag::parse(&federation, text);
    let observer = Observer::new(&federation, &dag, leaders).receive_all(&dag.vertices);
    (observer.format_leaders(), observer.counters.indirect_decision_count)
}

/// Writes `round` to `round + 3`, in which two servers vote for the slot of D and two abstain.
fn write_split_votes(round: u64) -> String {
    let (supporting_round, voting_round, certifying_round) = (round + 1, round + 2, round + 3);
    format!(
        "{round}: A B C D \n {supporting_round}: A<ABC B<ABC C<ABC D<ABD \n\
         {voting_round}: A<ABD B<ABC C<ABC D<ABD \n {certifying_round}: A B C D \n"
    )
}

/// B, C and D support 1D, and A supports its twin.
const SUPPORTED_TWINS: &str = "1: A B C D D' \n 2: A<ABD' B<BCD C<BCD D<BCD \n";

#[test]
fn commits_in_the_voting_round_on_a_quorum_of_early_certifiers() {
    assert_eq!(commit_text("B", "1-2: A B C D \n 3: A B").0, "");
    assert_eq!(commit_text("B", "1-2: A B C D \n 3: A B C").0, "1B");
    assert_eq!(commit_text("BDA", "1-5: A B C D").0, "1B 2D 3A");
}

#[test]
fn twin_early_certifiers_count_as_one_author() {
    assert_eq!(commit_text("A", "1-2: A B C D \n 3: A D D'").0, "");
    assert_eq!(commit_text("A", "1: A B C D \n 2: A B C D<BCD \n 3: A B<ABD D D'").0, "");
}

#[test]
fn a_leader_with_few_supporters_commits_in_the_certifying_round() {
    let votes = "1: A B C D \n 2: A<ABD B<ABC C<ABC D<ABD \n 3: A B C D \n";
    assert_eq!(commit_text("DA", votes).0, "");
    assert_eq!(commit_text("DA", &format!("{votes} 4: A B C")), ("1D 2A".into(), 0));
}

#[test]
fn the_next_author_replaces_an_absent_leader_in_the_same_round() {
    let (leaders, indirect_count) = commit_text("D", "1-6: A B C");
    let rounds: String = leaders.chars().filter(char::is_ascii_digit).collect();
    assert_eq!((rounds.as_str(), leaders.contains('D'), indirect_count), ("1234", false, 0));
}

#[test]
fn an_undecided_slot_after_the_leader_does_not_block() {
    let federation = create_federation(4, 4, 1);
    let dag = TextDag::parse(&federation, &write_split_votes(1));
    for leader in ["A", "B", "C"] {
        let observer = Observer::new(&federation, &dag, leader).receive_all(&dag.vertices);
        assert!(observer.format_leaders().starts_with(&format!("1{leader}")));
    }
}

#[test]
fn the_anchor_commits_a_slot_that_only_early_certifiers_committed() {
    let votes = format!("{SUPPORTED_TWINS} 3: A<ABC B<BCD C<BCD");
    assert_eq!(commit_text("DB", &format!("{votes} D<BCD")), ("1D".into(), 0));
    let (leaders, indirect_count) = commit_text("DB", &format!("{votes} \n 4-7: A B C"));
    assert_eq!((leaders.as_str(), indirect_count), ("1D 2B 3B 4B 5B", 1));
}

#[test]
fn the_anchor_prefers_a_certifying_vertex_to_an_early_certifier_of_the_twin() {
    let votes = format!("{SUPPORTED_TWINS} 3: A<ABC B<ABC C<ABC D<BCD \n 4: A<ABC B<ABC C<BCD");
    assert_eq!(commit_text("DB", &format!("{votes} D<ABC")), ("1D' 2B".into(), 0));
    let (leaders, indirect_count) = commit_text("DB", &format!("{votes} \n 5-7: A B C"));
    assert_eq!((leaders.as_str(), indirect_count), ("1D' 2B 3B 4B 5B", 1));
}

#[test]
fn a_short_anchor_skips_a_slot_with_split_votes() {
    let votes = write_split_votes(1);
    assert_eq!(commit_text("DA", &format!("{votes} 5-6: A B C D")).0, "");
    let (leaders, indirect_count) = commit_text("DA", &format!("{votes} 5-7: A B C D"));
    assert!(leaders.ends_with(" 2A 3A 4A 5A") && !leaders.contains('D'), "{leaders}");
    assert_eq!(indirect_count, 1);
}

#[test]
fn an_undecided_anchor_does_not_block_if_the_next_author_gives_the_same_decision() {
    let split_anchor = write_split_votes(5);
    let split_anchor = &split_anchor[..split_anchor.find("8:").unwrap()];
    let (leaders, indirect_count) =
        commit_text("DAAAD", &format!("{}{split_anchor}", write_split_votes(1)));
    assert!(leaders.starts_with('1') && leaders.contains(" 2A 3A 4A"), "{leaders}");
    assert!(!leaders.contains('D') && indirect_count == 1, "{leaders}, {indirect_count}");
}

/// Writes `round` to `round + 3`, in which only D certifies its own slot. Only its vertex of `round`
/// reaches its certifying vertex of the round before.
fn write_lone_certifier(round: u64) -> String {
    let isolated = "A<ABC B<ABC C<ABC D<ABD";
    let first = if round == 1 { "A B C D" } else { isolated };
    let lines = [first, isolated, "A<ABD B<ABD C<ABC D<ABD", isolated];
    (round..).zip(lines).map(|(round, line)| format!("{round}: {line}\n")).collect()
}

/// A replay (R6) inserts all stored vertices first, and must reproduce every signed commit.
#[test]
fn a_late_twin_of_an_undecided_anchor_does_not_revoke_a_decision() {
    let commit_with_twin = |twin: &str| {
        let anchor_wave = format!(
            "5: A<ABC B<ABC C<ABC D<ABC {twin} \n 6: A<ABC B<ABC C<ABC D<ABD \n\
             7: A<ABD B<ABC C<ABC D<ABD"
        );
        commit_text("DAAAD", &format!("{}{anchor_wave}", write_lone_certifier(1)))
    };
    assert_eq!(commit_with_twin("").1, 1);
    assert_eq!(commit_with_twin("D'<ABD"), commit_with_twin(""));
}

/// 7D certifies 5D early, so an anchor can commit 5D although three authors vote for its twin.
#[test]
fn a_version_with_a_quorum_of_supporters_and_few_voters_is_a_possible_anchor() {
    let count_indirect = |parents: &str| {
        let anchor_wave = format!(
            "5: A<ABC B<ABC C<ABC D<{parents} D'<ABC \n 6: A<ABD' B<BCD C<BCD D<BCD \n\
             7: A<ABC B<ABC C<ABC D<BCD"
        );
        commit_text("DAAAD", &format!("{}{anchor_wave}", write_lone_certifier(1))).1
    };
    assert_eq!(["ABC", "ABD"].map(count_indirect), [1, 0]);
}

#[test]
fn a_fallback_anchor_ends_a_chain_of_undecided_short_waves() {
    let write_chain = |last_round: u64| {
        let text: String = (1..=last_round).step_by(4).map(write_lone_certifier).collect();
        let is_included = |line: &&str| {
            line.split(':').next().unwrap().trim().parse().is_ok_and(|it: u64| it <= last_round)
        };
        text.lines().filter(is_included).collect::<Vec<_>>().join("\n")
    };
    // The anchors of round 1 are in rounds 5, 9 and 13, and those of round 5 four rounds later.
    let count_commits = |rules| {
        [17, 18, 21, 22].map(|last_round| {
            let federation = create_federation(4, 4, 1);
            let dag = TextDag::parse(&federation, &write_chain(last_round));
            let observer = Observer::new(&federation, &dag, "D").with_rules(rules);
            observer.receive_all(&dag.vertices).commits.len()
        })
    };
    assert_eq!(count_commits(CommitRules::Legacy), [0, 4, 4, 8]);
    // Once D is demoted, no later commit needs an anchor.
    assert_eq!(count_commits(CommitRules::Current), [0, 16, 19, 20]);
}

#[test]
fn the_third_fallback_wave_decides_a_chain_with_two_undecided_fallback_waves() {
    let (isolated, votes) = ("A<ABC B<ABC C<ABC D<ABD", "A<ABD B<ABD C<ABC D<ABD");
    let mut chain: String = [1, 5, 9].map(write_lone_certifier).concat();
    for round in 13..=24 {
        // The waves of rounds 13 and 19 have their votes four rounds later.
        chain += &format!("{round}: {}\n", if round % 6 == 5 { votes } else { isolated });
    }
    assert_eq!(commit_text("D", &format!("{chain} 25-29: A B C D")).0, "");
    let (leaders, indirect_count) = commit_text("D", &format!("{chain} 25-30: A B C D"));
    assert!(leaders.starts_with("1D") && indirect_count >= 5, "{leaders}, {indirect_count}");
}

#[test]
fn a_commit_takes_the_day_certificates_of_f_plus_one_parents() {
    let count_certificates = |first_round: &str| {
        let federation = create_federation(4, 4, 1);
        let dag = TextDag::parse(&federation, &format!("1: {first_round} \n 2-4: A B C D"));
        let observer = Observer::new(&federation, &dag, "D").receive_all(&dag.vertices);
        assert_eq!(observer.commits[0].day_certificates, [], "a leader alone ends no day");
        observer.commits[1].day_certificates.len()
    };
    assert_eq!(["A* B C D", "A* B* C D", "A* B* C* D"].map(count_certificates), [0, 2, 2]);
    assert_eq!(count_certificates("A* B** C*** D****"), 0, "the proofs differ");
}
