use super::add_misses;
use crate::consensus::committer::text_dag::{Observer, TextDag, create_federation};
use rampart_types::{Committee, ServerIndex, ServerSet};

/// Returns the demoted authors after the last commit, and the number of indirect decisions.
fn commit_text(leaders: &str, text: &str) -> (String, u64) {
    let federation = create_federation(4, 4, 1);
    let dag = TextDag::parse(&federation, text);
    let observer = Observer::new(&federation, &dag, leaders).receive_all(&dag.vertices);
    let authors = observer.commits.last().unwrap().resume_state.tables.demoted_authors;
    let names = authors.iter().map(|author| char::from(b'A' + author.0 as u8)).collect();
    (names, observer.counters.indirect_decision_count)
}

#[test]
fn an_author_that_splits_the_votes_again_delays_no_commit() {
    let text = "1: A B C D \n 2: A<ABC B<ABC C<ABC D<ABCD \n 3: A<ABCD B<ABC C<ABC D<ABCD \n\
                4-7: A B C D \n 8: A<ABC B<ABC C<ABC D<ABCD \n 9: A<ABCD B<ABC C<ABC D<ABCD \n\
                10-14: A B C D";
    assert_eq!(commit_text("DAAAAADA", text), ("D".into(), 1));
}

#[test]
fn a_faulty_voter_cannot_demote_an_author_with_f_plus_one_honest_supporters() {
    let text = "1: A B C D \n 2: A B C<BCD D<BCD \n 3: A B C D<BCD \n 4-8: A B C D";
    assert_eq!(commit_text("B", text), (String::new(), 0));
}

#[test]
fn two_committed_versions_demote_their_author() {
    let text = "1: A B C D D' \n 2: A<ABCD' B C D \n 3-6: A B C D";
    assert_eq!(commit_text("A", text).0, "D");
}

#[test]
fn earlier_misses_are_forgotten_only_to_keep_a_majority() {
    let committee = Committee::new(7).unwrap();
    let to_set = |indexes: &[u16]| indexes.iter().copied().map(ServerIndex).collect::<ServerSet>();
    let demoted = to_set(&[0, 1]);
    assert_eq!(add_misses(committee, demoted, to_set(&[2])), to_set(&[0, 1, 2]));
    assert_eq!(add_misses(committee, demoted, to_set(&[2, 3])), to_set(&[2, 3]));
    assert_eq!(add_misses(committee, demoted, to_set(&[2, 3, 4, 5])), demoted);
}
