//! The score for vertices that an author omits from its link (V7).

use super::*;
use crate::consensus::proposer::Reputation;

const AUTHOR: ServerIndex = ServerIndex(6);

/// Returns the withholding authors after 12 rounds of seven servers, in which `omitters` send no
/// vertex of round 10 or 11.
fn find_withholding(omitters: ServerSet) -> ServerSet {
    let fixture = Fixture::with_size(7);
    let mut server = fixture.start_server(Vec::new());
    let mut reputation = Reputation::new(fixture.contexts[0].federation.committee);
    let mut parents = Vec::new();
    for round in (1..=12).map(Round) {
        parents = fixture.sign_round(&parents);
        reputation.evaluate_round(&server.environment, round);
        for vertex in &parents {
            if !(10..=11).contains(&round.0) || !omitters.contains(vertex.author) {
                reputation.observe_direct_vertex(&server.environment, vertex);
            }
            server.environment.view.dag.insert(vertex.clone(), &[]);
        }
    }
    reputation.get_withholding()
}

#[test]
fn a_gap_marks_its_author_before_the_round_is_evaluated() {
    assert_eq!(find_withholding(ServerSet::EMPTY), ServerSet::EMPTY);
    let omitters = [AUTHOR].into_iter().collect();
    assert_eq!(find_withholding(omitters), omitters);
}

#[test]
fn a_gap_during_an_own_outage_marks_nobody() {
    let fixture = Fixture::with_size(7);
    let mut server = fixture.start_server(Vec::new());
    let mut reputation = Reputation::new(fixture.contexts[0].federation.committee);
    let mut parents = Vec::new();
    for round in (1..=30).map(Round) {
        parents = fixture.sign_round(&parents);
        let is_connected = !(10..20).contains(&round.0);
        for vertex in &parents {
            if is_connected {
                reputation.observe_direct_vertex(&server.environment, vertex);
            }
            server.environment.view.dag.insert(vertex.clone(), &[]);
        }
        if is_connected {
            reputation.evaluate_round(&server.environment, round + 1);
        }
        assert_eq!(reputation.get_withholding(), ServerSet::EMPTY, "round {round}");
    }
}
