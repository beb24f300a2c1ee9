//! The records that outlive garbage collection: latest vertices (R2) and exclusions (V8).

use super::equivocation::sign_twin;
use super::parent_selection::finish_recovery;
use super::synchronization::receive_broadcasts;
use super::*;
use crate::consensus::dag::Authors;

fn sign_vertex_in(fixture: &Fixture, author: u16, round: u64) -> Arc<Vertex> {
    fixture.sign_vertex(author, &fixture.sign_round(&[]), |body| body.round = Round(round))
}

/// Reports twins of `round` at `current_round`, and returns the end of the exclusion that they start.
fn report_twins(authors: &mut Authors, round: u64, current_round: u64) -> Option<u64> {
    let fixture = Fixture::new();
    let first = sign_vertex_in(&fixture, 3, round);
    authors.report_equivocation(&first, &sign_twin(&fixture, &first, 1), Round(current_round))?;
    Some(authors.get_equivocation(first.author)?.excluded_until.0)
}

#[test]
fn an_exclusion_counts_from_the_round_of_its_proof() {
    for (current_round, expected) in [(0, Some(4128)), (4000, Some(4128)), (4187, None)] {
        let authors = &mut Authors::new(Committee::new(4).unwrap());
        assert_eq!(report_twins(authors, 32, current_round), expected, "round {current_round}");
    }
}

#[test]
fn only_twins_after_an_exclusion_are_a_second_offence() {
    let authors = &mut Authors::new(Committee::new(4).unwrap());
    report_twins(authors, 32, 32);
    assert_eq!(report_twins(authors, 33, 4200), None);
    assert_eq!(report_twins(authors, 4199, 4200), Some(4199 + 8192));
}

#[test]
fn a_proof_whose_round_json_cannot_hold_is_ignored() {
    let authors = &mut Authors::new(Committee::new(4).unwrap());
    assert_eq!(report_twins(authors, u64::MAX, 0), None);
}

#[test]
fn a_vertex_far_above_the_network_round_is_not_kept() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let mut vertices = Vec::new();
    // More than `f` authors send one, but at different times.
    for author in 1..=3 {
        let future_vertex = sign_vertex_in(&fixture, author, u64::MAX);
        receive_broadcasts(&mut server, Timestamp::ZERO, &[future_vertex]);
        server.poll_outputs(Timestamp::ZERO);
        vertices = fixture.sign_round(&vertices);
        receive_broadcasts(&mut server, Timestamp::ZERO, &vertices);
        server.poll_outputs(Timestamp::ZERO);
        assert_eq!(server.view.authors.get_latest_round(ServerIndex(author)), vertices[0].round);
        assert_eq!(server.network_round, vertices[0].round);
    }
}

#[test]
fn far_vertices_of_f_plus_one_authors_raise_the_network_round() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    for (author, round, expected) in [(1, u64::MAX, 0), (2, 9000, 9000), (3, 9001, 9000)] {
        receive_broadcasts(
            &mut server,
            Timestamp::ZERO,
            &[sign_vertex_in(&fixture, author, round)],
        );
        server.poll_outputs(Timestamp::ZERO);
        assert_eq!(server.network_round, Round(expected));
    }
    let latest_rounds = [1, 2, 3].map(|it| server.view.authors.get_latest_round(ServerIndex(it)).0);
    assert_eq!(latest_rounds, [0, 9000, 9001]);
}

#[test]
fn stored_records_of_future_rounds_are_forgotten() {
    let fixture = Fixture::new();
    let first = sign_vertex_in(&fixture, 3, 1 << 40);
    let proof = Authors::new(Committee::new(4).unwrap()).report_equivocation(
        &first,
        &sign_twin(&fixture, &first, 1),
        Round(0),
    );
    let mut server = fixture.start_server(vec![WalRecord::LatestVertex(first), proof.unwrap()]);
    assert_eq!(server.view.authors.get_latest_round(ServerIndex(3)), Round(0));
    assert_eq!(server.view.get_excluded().len(), 1);
    finish_recovery(&mut server);
    server.poll_outputs(Timestamp::ZERO);
    assert_eq!(server.view.get_excluded(), ServerSet::EMPTY);
}
