//! The requests for missing vertices (V3, V6).

use super::*;

pub(super) const STEP: Duration = Duration::from_millis(5);

pub(super) fn receive_broadcasts(server: &mut Consensus, now: Timestamp, vertices: &[Arc<Vertex>]) {
    for vertex in vertices {
        receive_message(server, now, vertex.author.0, ConsensusMessage::Vertex(vertex.clone()));
    }
}

/// Polls `server`, and returns its requests as (peer, round, author).
fn poll_slot_requests(server: &mut Consensus, now: Timestamp) -> Vec<(u16, u64, u16)> {
    let mut requests = Vec::new();
    for (peer, message) in poll_messages(server, now) {
        if let ConsensusMessage::VerticesRequest { round, authors } = message {
            requests.extend(authors.iter().map(|author| (peer, round.0, author.0)));
        }
    }
    requests
}

#[test]
fn accepts_a_blocked_chain_when_its_parent_arrives() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let first_round = fixture.sign_round(&[]);
    let mut parents = first_round.clone();
    receive_broadcasts(&mut server, Timestamp::ZERO, &first_round[1..]);
    for _ in 0..10 {
        parents = fixture.sign_round(&parents);
        receive_broadcasts(&mut server, Timestamp::ZERO, &parents);
    }
    server.poll_outputs(Timestamp::ZERO);
    assert_eq!(server.synchronizer.get_pending_count(), 30);

    receive_broadcasts(&mut server, STEP, &first_round[..1]);
    server.poll_outputs(STEP);
    assert_eq!(server.get_dag().get_quorum_round(), Round(11));
}

#[test]
fn no_source_is_asked_for_more_than_32_vertices_of_a_missing_round() {
    let fixture = Fixture::with_size(100);
    let mut server = fixture.start_server(Vec::new());
    let vertices = (0..4).fold(Vec::new(), |parents, _| fixture.sign_round(&parents));
    receive_broadcasts(&mut server, Timestamp::ZERO, &vertices[1..]);
    let mut polls = (0..20).map(|step| poll_slot_requests(&mut server, STEP * step));
    let requests = polls.find(|requests| !requests.is_empty()).unwrap();
    let sources: Vec<_> = requests.iter().filter(|it| it.1 == 1).map(|it| it.0).collect();
    assert_eq!(sources.len(), 100);
    assert!(sources.chunk_by(PartialEq::eq).all(|slots| slots.len() <= 32), "{sources:?}");
}

#[test]
fn a_server_without_nearby_peers_asks_the_only_source_for_all_parents_at_once() {
    let mut server = receive_child_of_hidden_parents(Duration::from_millis(300));
    let mut polls = (0..200).map(|step| poll_slot_requests(&mut server, STEP * step));
    assert_eq!(polls.find(|requests| !requests.is_empty()).unwrap().len(), 30);
}

/// Returns one of 100 servers, which lacks 30 parents of the vertex of server 1.
fn receive_child_of_hidden_parents(round_trip: Duration) -> Consensus {
    let fixture = Fixture::with_size(100);
    let mut server = fixture.start_paced_server();
    for peer in (1..100).map(ServerIndex) {
        let event = LinkEvent::RoundTrip(round_trip);
        server.handle_input(Timestamp::ZERO, ConsensusInput::Link { peer, event });
    }
    let parents = fixture.sign_round(&[]);
    let child = fixture.sign_vertex(1, &parents, |_| {});
    receive_broadcasts(&mut server, Timestamp::ZERO, &[&parents[..69], &[child]].concat());
    server
}

#[test]
fn the_only_source_of_many_parents_is_asked_for_a_slice_and_nearby_peers_for_the_others() {
    let mut server = receive_child_of_hidden_parents(Duration::from_millis(20));
    let mut polls = (0..200).map(|step| poll_slot_requests(&mut server, STEP * step));
    let mut poll_requests = || polls.find(|requests| !requests.is_empty()).unwrap();
    let first_requests = poll_requests();
    assert!(first_requests.iter().all(|it| it.0 == 1), "{first_requests:?}");
    assert_eq!(first_requests.len(), 15);
    let second_requests = poll_requests();
    assert!(second_requests.iter().all(|it| it.0 != 1), "{second_requests:?}");
    assert_eq!(second_requests.len(), 30);
    // No nearby peer replies, so the source is asked for the other slices too.
    let source_requests = polls.flatten().chain(first_requests).filter(|it| it.0 == 1);
    assert_eq!(source_requests.map(|it| ServerIndex(it.2)).collect::<ServerSet>().len(), 30);
}

#[test]
fn a_false_round_trip_does_not_delay_the_request_to_another_source() {
    let fixture = Fixture::new();
    let parents = fixture.sign_round(&[]);
    let children = fixture.sign_round(&parents);
    let mut server = fixture.start_server(build_records(&parents[..2]));
    let event = LinkEvent::RoundTrip(Duration::from_secs(3600));
    server.handle_input(Timestamp::ZERO, ConsensusInput::Link { peer: ServerIndex(3), event });
    receive_broadcasts(&mut server, Timestamp::ZERO, &children[2..]);
    server.poll_outputs(Timestamp::ZERO);
    assert_eq!(poll_slot_requests(&mut server, STEP * 2), [(3, 1, 3)]);

    receive_broadcasts(&mut server, STEP * 2, &children[..1]);
    let mut requests = (3..40).flat_map(|step| poll_slot_requests(&mut server, STEP * step));
    assert!(requests.any(|request| request == (1, 1, 3)));
}

#[test]
fn unanswered_requests_back_off_but_a_new_source_is_asked_at_once() {
    let fixture = Fixture::new();
    let parents = fixture.sign_round(&[]);
    let children = fixture.sign_round(&parents);
    let mut server = fixture.start_server(build_records(&parents[..2]));
    receive_broadcasts(&mut server, Timestamp::ZERO, &children[2..]);
    let steps: Vec<_> = (0..1000)
        .filter(|step| !poll_slot_requests(&mut server, STEP * *step).is_empty())
        .collect();
    assert!((5..20).contains(&steps.len()), "{steps:?}");
    assert!(steps[1] >= steps[0] + 50, "a silent source is asked again too soon: {steps:?}");

    let mut later_steps = 1000..;
    later_steps.find(|step| !poll_slot_requests(&mut server, STEP * *step).is_empty());
    // That request times out after 120 ms.
    let now = STEP * (later_steps.start + 30);
    assert_eq!(poll_slot_requests(&mut server, now), []);
    receive_message(&mut server, now, 1, ConsensusMessage::Vertex(children[2].clone()));
    assert_eq!(poll_slot_requests(&mut server, now), [(1, 1, 3)]);
}

#[test]
fn requests_a_referenced_slot_whose_pending_version_does_not_resolve() {
    let fixture = Fixture::new();
    let first_round = fixture.sign_round(&[]);
    let second_round = fixture.sign_round(&first_round);
    let unresolvable =
        fixture.sign_vertex(3, &first_round, |body| body.edges[0].parents_digest = Digest([1; 32]));
    let mut server =
        fixture.start_server(build_records(first_round.iter().chain(&second_round[..2])));
    let child = fixture.sign_vertex(1, &second_round, |_| {});
    receive_broadcasts(&mut server, Timestamp::ZERO, &[unresolvable, child]);

    assert_eq!(poll_slot_requests(&mut server, Timestamp::ZERO), []);
    assert_eq!(poll_slot_requests(&mut server, STEP), []);
    assert_eq!(poll_slot_requests(&mut server, STEP * 4), [(1, 2, 3)]);
}

/// Starts one of seven servers with 21 rounds of the authors 1 to 5. Also returns the vertices of author 6
/// in the rounds 2 to 21, followed by a child of them from author 1.
fn start_beside_hidden_chain() -> (Consensus, Vec<Arc<Vertex>>) {
    let fixture = Fixture::with_size(7);
    let (mut parents, mut accepted, mut chain) = (fixture.sign_round(&[]), Vec::new(), Vec::new());
    accepted.extend_from_slice(&parents[..5]);
    for _ in 0..20 {
        chain.push(fixture.sign_vertex(6, &parents, |_| {}));
        parents = [&fixture.sign_round(&parents[..5])[..5], &chain[chain.len() - 1..]].concat();
        accepted.extend_from_slice(&parents[..5]);
    }
    let mut server = fixture.start_server(build_records(&accepted));
    server.poll_outputs(Timestamp::ZERO);
    chain.push(fixture.sign_vertex(1, &parents, |_| {}));
    (server, chain)
}

#[test]
fn each_source_of_a_hidden_chain_is_asked_for_it_once_and_its_author_last() {
    let (mut server, mut chain) = start_beside_hidden_chain();
    let (mut now, mut requests) = (Duration::from_secs(10), Vec::new());
    for _ in 0..8 {
        // No `ChainRequest` is answered, and the chain arrives one vertex at a time.
        receive_message(&mut server, now, 1, ConsensusMessage::Vertex(chain.pop().unwrap()));
        for _ in 0..100 {
            now += STEP;
            for (peer, message) in poll_messages(&mut server, now) {
                if let ConsensusMessage::ChainRequest { ids, round_count } = message {
                    requests.push((peer, ids[0].round.0 - u64::from(round_count)));
                }
            }
        }
    }
    assert_eq!(requests, [(1, 1), (6, 1)], "each request as (peer, lowest round)");
}

#[test]
fn a_stalled_server_asks_the_source_of_a_child_for_the_start_of_a_long_pending_chain() {
    let (mut server, chain) = start_beside_hidden_chain();
    let now = Duration::from_secs(10);
    receive_broadcasts(&mut server, now, &chain);

    let requests: Vec<_> =
        (0..40).flat_map(|step| poll_slot_requests(&mut server, now + STEP * step)).collect();
    assert!(requests.contains(&(1, 1, 6)), "{requests:?}");
    // Server 6 has sent its versions of the later rounds.
    assert!(requests.iter().all(|(peer, round, _)| *peer != 6 || *round == 1), "{requests:?}");
}

#[test]
fn fetches_whole_rounds_while_f_plus_one_authors_are_far_ahead() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let last_round = (0..6).fold(Vec::new(), |parents, _| fixture.sign_round(&parents));
    let mut requests_first_round = |now, vertices| {
        receive_broadcasts(&mut server, now, vertices);
        poll_slot_requests(&mut server, now).iter().any(|(_, round, _)| *round == 1)
    };
    assert!(!requests_first_round(Timestamp::ZERO, &last_round[..1]));
    assert!(requests_first_round(STEP * 2, &last_round[1..2]));
}

#[test]
fn requests_invented_parents_only_up_to_the_next_round_and_soon_from_one_author_at_a_time() {
    let fixture = Fixture::with_size(13);
    let mut server = fixture.start_server(Vec::new());
    let (mut parents, mut max_peer_counts) = (Vec::new(), [0; 2]);
    for round in 1..=16 {
        parents = fixture.sign_round(&parents)[..9].to_vec();
        let invent_parents = |body: &mut VertexBody| {
            let (parents, unacknowledged) =
                (fixture.contexts[0].federation.members, ServerSet::EMPTY);
            let parents_digest = Digest([1; 32]);
            body.edges = vec![EdgeGroup { depth: 1, parents, unacknowledged, parents_digest }];
            body.round = Round(u64::from(round) + 3);
        };
        let invented = [10, 11, 12].map(|author| fixture.sign_vertex(author, &[], invent_parents));
        receive_broadcasts(&mut server, STEP * 10 * round, &[&parents, &invented[..]].concat());
        for step in 10 * round..10 * round + 10 {
            let requests = poll_slot_requests(&mut server, STEP * step);
            assert!(
                requests.iter().all(|it| it.1 <= u64::from(round) + 1),
                "{round}: {requests:?}"
            );
            let peers: ServerSet = requests.iter().map(|it| ServerIndex(it.0)).collect();
            let max_count = &mut max_peer_counts[usize::from(round > 7)];
            *max_count = peers.len().max(*max_count);
        }
    }
    assert!(max_peer_counts[0] > 1 && max_peer_counts[1] == 1, "{max_peer_counts:?}");
}

#[test]
fn backs_off_while_the_vertices_of_a_round_stay_overdue() {
    let fixture = Fixture::new();
    let first_round = fixture.sign_round(&[]);
    let second_round = [0, 1].map(|author| fixture.sign_vertex(author, &first_round, |_| {}));
    let mut server = fixture.start_server(build_records(first_round.iter().chain(&second_round)));
    super::parent_selection::finish_recovery(&mut server);
    let request_count =
        (0..200).filter(|step| !poll_slot_requests(&mut server, STEP * *step).is_empty()).count();
    assert!((10..25).contains(&request_count), "{request_count} requests");
}

#[test]
fn requests_a_vertex_that_the_quorum_needs_once_it_is_overdue_for_its_distance() {
    // Of 16 servers, 11 are a quorum. Server 1 is silent in round 2, and the pacing interval is 200 ms.
    for (author_count, round_trip_ms, is_requested) in
        [(10, 20, true), (10, 290, false), (11, 20, false)]
    {
        let fixture = Fixture::with_size(16);
        let mut server = fixture.start_paced_server();
        super::parent_selection::finish_recovery(&mut server);
        let event = LinkEvent::RoundTrip(Duration::from_millis(round_trip_ms));
        server.handle_input(Timestamp::ZERO, ConsensusInput::Link { peer: ServerIndex(1), event });
        let first_round = fixture.sign_round(&[]);
        let mut propose = |now, vertices: &[Arc<Vertex>]| {
            server.poll_outputs(now);
            server.handle_input(now, ConsensusInput::WriteCompleted);
            receive_broadcasts(&mut server, now, vertices);
            server.get_dag().get_first_version(Round(1), ServerIndex(0)).unwrap().clone()
        };
        let own_vertex = propose(Timestamp::ZERO, &first_round[..author_count]);
        let parents = [&[own_vertex], &first_round[..author_count]].concat();
        let started_at = Duration::from_millis(200);
        propose(started_at, &fixture.sign_round(&parents)[1..author_count]);
        let requests = poll_slot_requests(&mut server, started_at + Duration::from_millis(80));
        let is_expected = |(_, round, author): &_| (*round, *author) == (2, 1);
        assert_eq!(
            requests.iter().any(is_expected),
            is_requested,
            "{author_count} {round_trip_ms}"
        );
    }
}

/// Signs `vertex` again with `weak_group_count` copies of its strong edges as weak ones.
fn widen_vertex(fixture: &Fixture, vertex: &Vertex, weak_group_count: u16) -> Arc<Vertex> {
    fixture.sign_vertex(vertex.author.0, &[], |body| {
        let depths = 1..=1 + weak_group_count;
        body.edges = depths.map(|depth| EdgeGroup { depth, ..vertex.edges[0].clone() }).collect();
        body.round = Round(100);
    })
}

#[test]
fn refuses_a_vertex_with_too_many_edges() {
    let fixture = Fixture::new();
    let child = fixture.sign_vertex(3, &fixture.sign_round(&[]), |_| {});
    let validate = |weak_group_count| {
        widen_vertex(&fixture, &child, weak_group_count).validate(&fixture.contexts[0].federation)
    };
    assert_eq!(validate(4), Ok(()));
    assert_eq!(validate(5), Err(VertexError::EdgeCount(18)));
}

#[test]
fn lengthens_the_repair_interval_while_idle_rounds_are_slow() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    // A server is idle only after its first commit.
    server.first_own_commit = Some(CommitIndex(1));
    let (mut parents, mut now) = (Vec::new(), Timestamp::ZERO);
    let mut measure_interval = |round_duration_ms| {
        for _ in 0..40 {
            (parents, now) =
                (fixture.sign_round(&parents), now + Duration::from_millis(round_duration_ms));
            receive_broadcasts(&mut server, now, &parents);
            server.poll_outputs(now);
        }
        server.view.timing.get_repair_interval().as_millis()
    };
    assert_eq!(measure_interval(200), 10);
    assert!(measure_interval(1800) > 250);
    assert!(measure_interval(200) < 40);
}

#[test]
fn bans_the_sender_of_a_false_proof_and_ignores_a_replayed_one() {
    let fixture = Fixture::new();
    let vertices = fixture.sign_round(&[]);
    let twin = fixture.sign_vertex(3, &[], |body| body.coin_share = SignatureShare([1; 96]));
    let forged = Arc::new(Vertex::new((**twin).clone(), |_| *vertices[2].get_signature()));
    for second in [&vertices[2], &vertices[1], &forged] {
        let mut server = fixture.start_server(Vec::new());
        let proof = ConsensusMessage::Equivocation([vertices[2].clone(), second.clone()]);
        receive_message(&mut server, Timestamp::ZERO, 1, proof);
        assert!(server.view.peers.is_banned(ServerIndex(1)));
        assert!(server.view.get_excluded().is_empty());
    }
    let mut authors = fixture.start_server(Vec::new()).view.authors;
    assert!(authors.is_new_offence(&twin, Round(2)));
    authors.report_equivocation(&vertices[2], &twin, Round(2));
    assert!(authors.get_excluded(Round(5000)).is_empty());
    assert!(!authors.is_new_offence(&twin, Round(5000)));
}
