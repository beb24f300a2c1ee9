//! The vertices whose weak edges wait for an announcement (V7).

use super::*;
use crate::consensus::proposer::{Announcer, ForkExposure, OwnHistory};

const STRAGGLER: ServerIndex = ServerIndex(6);

/// Server 0 of seven, which holds round 1 of all peers and rounds 2 and 3 of peers 1 to 5. No vertex
/// references the straggler's.
struct Holder {
    fixture: Fixture,
    server: Consensus,
    first_round: Vec<Arc<Vertex>>,
    announcer: Announcer,
    history: OwnHistory,
}

impl Holder {
    fn new() -> Self {
        Self::with_parameters(Parameters::default())
    }

    fn with_parameters(parameters: Parameters) -> Self {
        let fixture = Fixture::with_parameters(7, parameters);
        let first_round = fixture.sign_round(&[]);
        let second_round = &fixture.sign_round(&first_round[..5])[..5];
        let third_round = &fixture.sign_round(second_round)[..5];
        let vertices = first_round.iter().chain(second_round).chain(third_round);
        let server = fixture.start_server(build_records(vertices));
        let mut history = OwnHistory::default();
        history.add_vertices(server.get_dag(), Round(3), server.get_dag().get_authors(Round(3)));
        Self { fixture, server, first_round, announcer: Announcer::default(), history }
    }

    fn receive_announcements(&mut self, senders: &[u16]) {
        for sender in senders.iter().copied().map(ServerIndex) {
            let authors = [STRAGGLER].into_iter().collect();
            let environment = &self.server.environment;
            self.announcer.observe_announcement(environment, sender, Round(1), authors);
        }
    }

    /// Returns the first proposal from `first_round` on that may reference the straggler's
    /// vertex of `round`.
    fn find_release(&mut self, round: u64, first_round: u64, selective: ServerSet) -> Option<u64> {
        (first_round..30).find(|proposal_round| {
            let held = self.announcer.hold_vertices(
                &mut self.server.environment,
                &self.history,
                selective,
                Round(1),
                Round(*proposal_round),
            );
            held.get(&Round(round)).is_none_or(|authors| !authors.contains(STRAGGLER))
        })
    }
}

#[test]
fn holds_a_timely_vertex_only_if_its_author_is_selective() {
    assert_eq!(Holder::new().find_release(1, 3, ServerSet::EMPTY), Some(3));

    let mut holder = Holder::new();
    holder.receive_announcements(&[1, 2, 3]);
    assert_eq!(holder.find_release(1, 3, [STRAGGLER].into_iter().collect()), Some(7));
}

#[test]
fn holds_a_delayed_vertex_until_a_majority_has_announced_it() {
    for (senders, expected_round) in [([1, 2, 3], 6), ([1, 2, 2], 16)] {
        let mut holder = Holder::new();
        holder.receive_announcements(&senders);
        assert_eq!(holder.find_release(1, 4, ServerSet::EMPTY), Some(expected_round));
    }
}

#[test]
fn releases_a_vertex_that_no_peer_announces_within_a_small_gc_depth() {
    let mut holder = Holder::with_parameters(Parameters { gc_depth: 12, ..Parameters::default() });
    assert_eq!(holder.find_release(1, 4, ServerSet::EMPTY), Some(8));
}

#[test]
fn holds_no_vertex_that_the_own_history_reaches() {
    let mut holder = Holder::new();
    let authors = [STRAGGLER].into_iter().collect();
    holder.history.add_vertices(holder.server.get_dag(), Round(1), authors);
    assert_eq!(holder.find_release(1, 4, authors), Some(4));
}

#[test]
fn holds_a_timely_vertex_with_a_held_parent() {
    let mut holder = Holder::new();
    let child = holder.fixture.sign_vertex(STRAGGLER.0, &holder.first_round, |_| {});
    holder.server.environment.view.dag.insert(child, &[]);
    holder.receive_announcements(&[1, 2, 3]);
    assert_eq!(holder.find_release(2, 4, ServerSet::EMPTY), Some(6));
}

#[test]
fn a_copy_that_arrives_two_rounds_late_is_not_direct() {
    let Holder { fixture, mut server, first_round, .. } = Holder::new();
    let second_round = fixture.sign_round(&first_round);
    server.environment.view.authors.observe_vertex(&fixture.sign_vertex(0, &second_round, |_| {}));
    for (vertices, is_direct) in [(first_round, false), (second_round, true)] {
        let reputation = &mut server.proposer.reputation;
        assert_eq!(
            reputation.observe_direct_vertex(&server.environment, vertices.last().unwrap()),
            is_direct
        );
    }
}

#[test]
fn avoids_a_late_author_whose_vertex_references_an_unreached_equivocator() {
    let fixture = Fixture::with_size(7);
    let first_round: Vec<_> = (0..7).map(|it| fixture.sign_vertex(it, &[], |_| {})).collect();
    let mut vertices = first_round.clone();
    vertices.extend((1..=4).map(|author| fixture.sign_vertex(author, &first_round[..5], |_| {})));
    vertices.push(fixture.sign_vertex(5, &first_round, |_| {}));
    let mut server = fixture.start_server(build_records(&vertices));
    let Consensus { environment, proposer, .. } = &mut server;
    // Most vertices of round 2 lack authors 5 and 6, and two such offences make them late.
    (0..2).for_each(|_| proposer.reputation.evaluate_round(environment, Round(4)));
    let find_suspects = |environment: &_| {
        proposer.edge_selector.find_suspects(environment, &proposer.reputation, Round(1))
    };
    assert!(find_suspects(environment).minor.is_empty());

    let twin = fixture.sign_vertex(STRAGGLER.0, &[], |body| body.coin_share.0[0] = 1);
    environment.view.authors.report_equivocation(&first_round[6], &twin, Round(1));

    let suspects = find_suspects(environment);
    assert_eq!(suspects.minor, [ServerIndex(5), STRAGGLER].into_iter().collect());
    assert!(suspects.major.is_empty());
}

#[test]
fn refuses_a_trusted_author_that_references_a_long_chain_of_twins() {
    for (link_count, is_refused) in [(3, false), (4, true)] {
        let fixture = Fixture::with_size(7);
        let (mut vertices, mut parents, mut forked_parents) = (Vec::new(), Vec::new(), Vec::new());
        for _ in 0..link_count {
            let twin = fixture.sign_vertex(6, &forked_parents, |body| body.coin_share.0[0] = 1);
            parents = fixture.sign_round(&parents);
            forked_parents = [&parents[..5], &[twin]].concat();
            vertices.push((parents.clone(), forked_parents[5].clone()));
        }
        let mut server = fixture.start_server(build_records(vertices.iter().flat_map(|it| &it.0)));
        let environment = &mut server.environment;
        let mut twin_parents = Vec::new();
        for (_, twin) in &vertices {
            environment.view.dag.insert(twin.clone(), &twin_parents);
            twin_parents = vec![twin.get_id()];
        }
        environment.view.dag.insert(fixture.sign_vertex(5, &forked_parents, |_| {}), &twin_parents);
        for author in 0..5 {
            environment.view.dag.insert(fixture.sign_vertex(author, &parents, |_| {}), &[]);
        }
        environment.view.authors.report_equivocation(&vertices[0].0[5], &vertices[0].1, Round(1));
        let (round, mut history) = (Round(link_count + 1), OwnHistory::default());
        history.add_vertices(&environment.view.dag, round, (0..5).map(ServerIndex).collect());

        // Every first version is reached, so only the twins count as links.
        let mut announcer = Announcer::default();
        let is_released = (2..20).any(|depth| {
            let none = ServerSet::EMPTY;
            let held = announcer.hold_vertices(environment, &history, none, round, round + depth);
            !held[&round].contains(ServerIndex(5))
        });
        assert_eq!(is_released, !is_refused, "{link_count} links");
        let exposure = ForkExposure::compute(environment, &history);
        assert_eq!(exposure.get_deeply_exposed(round).contains(ServerIndex(5)), is_refused);
    }
}
