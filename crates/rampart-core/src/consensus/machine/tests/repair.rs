//! The requests, replies and memory that faulty or slow peers can cause.

use super::*;
use crate::consensus::synchronizer::TwinBudget;

const STEP: Duration = Duration::from_millis(5);

fn receive_from_authors(server: &mut Consensus, now: Timestamp, vertices: &[Arc<Vertex>]) {
    for vertex in vertices {
        receive_message(server, now, vertex.author.0, ConsensusMessage::Vertex(vertex.clone()));
    }
}

fn count_messages(
    server: &mut Consensus,
    now: Timestamp,
    is_counted: fn(&ConsensusMessage) -> bool,
) -> usize {
    poll_messages(server, now).iter().filter(|(_, message)| is_counted(message)).count()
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
fn limits_the_twins_of_faulty_suppliers_in_an_endless_stall() {
    let (fixture, committee) = (Fixture::new(), Committee::new(400).unwrap());
    let child = fixture.sign_vertex(3, &fixture.sign_round(&[]), |_| {});
    for weak_group_count in [0, 39] {
        let twin = widen_vertex(&fixture, &child, weak_group_count);
        let (mut budget, mut twin_count) = (TwinBudget::new(committee), 0);
        for _ in 0..100_000 {
            budget.raise_allowance();
            while budget.try_charge(ServerIndex(1), &twin) {
                twin_count += 1;
            }
        }
        let twin_bytes = size_of::<Vertex>() + twin.edges.len() * size_of::<EdgeGroup>();
        assert!(twin_count > 2 * committee.get_max_faulty(), "{twin_count} twins");
        assert!(twin_count * twin_bytes * committee.get_max_faulty() <= 512 << 20);
        budget.raise_floor(twin.round);
        assert!(budget.try_charge(ServerIndex(1), &twin));
    }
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
fn examines_a_blocked_chain_again_only_when_its_parent_arrives() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let first_round = fixture.sign_round(&[]);
    let mut parents = first_round.clone();
    receive_from_authors(&mut server, Timestamp::ZERO, &first_round[1..]);
    for _ in 0..10 {
        parents = fixture.sign_round(&parents);
        receive_from_authors(&mut server, Timestamp::ZERO, &parents);
    }
    server.poll_outputs(Timestamp::ZERO);
    receive_message(&mut server, STEP, 2, ConsensusMessage::Vertex(parents[0].clone()));
    server.poll_outputs(STEP);
    assert_eq!(server.intake.pending.get_count(), 30);
    assert_eq!(server.intake.pending.pop_changed().unwrap().vertex, parents[0]);
    assert!(server.intake.pending.pop_changed().is_none());

    receive_from_authors(&mut server, STEP, &first_round[..1]);
    server.poll_outputs(STEP);
    assert_eq!(server.get_dag().get_quorum_round(), Round(11));
}

#[test]
fn resolves_many_children_of_one_twin_with_few_lists_and_one_twin_request() {
    let fixture = Fixture::with_size(13);
    let mut parents = fixture.sign_round(&[]);
    let mut server = fixture.start_server(build_records(&parents));
    server.poll_outputs(Timestamp::ZERO);
    let twin = fixture.sign_vertex(12, &[], |body| body.coin_share = SignatureShare([1; 96]));
    parents[11] = twin.clone();
    let digests: Vec<_> = parents.iter().map(|parent| parent.get_digest().0).collect();
    receive_from_authors(&mut server, Timestamp::ZERO, &fixture.sign_round(&parents)[..11]);

    // No time passes, so no request waits for a repair pass.
    let mut request_counts = Vec::new();
    for _ in 0..3 {
        let requests = poll_messages(&mut server, Timestamp::ZERO);
        request_counts.push(requests.len());
        for (peer, request) in requests {
            let reply = match request {
                ConsensusMessage::ParentsRequest { vertex, depth } => {
                    ConsensusMessage::Parents { vertex, depth, digests: digests.clone() }
                }
                ConsensusMessage::VersionRequest(_) => ConsensusMessage::Vertex(twin.clone()),
                _ => continue,
            };
            receive_message(&mut server, Timestamp::ZERO, peer, reply);
        }
    }
    assert_eq!(request_counts[..2], [4, 1]);
    assert_eq!(server.get_dag().get_authors(Round(2)).len(), 11);
}

#[test]
fn lengthens_the_repair_interval_while_idle_rounds_are_slow() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let (mut parents, mut now) = (Vec::new(), Timestamp::ZERO);
    let mut measure_interval = |round_duration_ms| {
        for _ in 0..40 {
            (parents, now) =
                (fixture.sign_round(&parents), now + Duration::from_millis(round_duration_ms));
            receive_from_authors(&mut server, now, &parents);
            server.poll_outputs(now);
        }
        server.environment.view.timing.get_repair_interval().as_millis()
    };
    assert_eq!(measure_interval(200), 10);
    assert!(measure_interval(1800) > 250);
    assert!(measure_interval(200) < 40);
}

#[test]
fn sends_the_proof_once_to_a_peer_that_keeps_referencing_the_equivocator() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let mut parents = fixture.sign_round(&[]);
    let twin = fixture.sign_vertex(3, &[], |body| body.coin_share = SignatureShare([1; 96]));
    let proof = ConsensusMessage::Equivocation([parents[2].clone(), twin]);
    receive_message(&mut server, Timestamp::ZERO, 2, proof);
    assert!(server.environment.get_excluded().contains(ServerIndex(3)));
    server.poll_outputs(Timestamp::ZERO);
    let mut proof_counts = Vec::new();
    for _ in 0..4 {
        parents = fixture.sign_round(&parents);
        receive_from_authors(&mut server, Timestamp::ZERO, &parents[..1]);
        proof_counts.push(count_messages(&mut server, Timestamp::ZERO, |message| {
            matches!(message, ConsensusMessage::Equivocation(_))
        }));
    }
    assert_eq!(proof_counts, [0, 1, 0, 0]);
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
        assert!(server.environment.view.peers.is_banned(ServerIndex(1)));
        assert!(server.environment.get_excluded().is_empty());
    }
    let mut authors = fixture.start_server(Vec::new()).environment.view.authors;
    assert!(authors.is_new_offence(&twin, Round(2)));
    authors.report_equivocation(&vertices[2], &twin, Round(2));
    assert!(authors.get_excluded(Round(5000)).is_empty());
    assert!(!authors.is_new_offence(&twin, Round(5000)));
}

#[test]
fn backs_off_while_the_vertices_of_a_round_stay_overdue() {
    let fixture = Fixture::new();
    let first_round = fixture.sign_round(&[]);
    let second_round = [0, 1].map(|author| fixture.sign_vertex(author, &first_round, |_| {}));
    let mut server = fixture.start_server(build_records(first_round.iter().chain(&second_round)));
    let Consensus { environment, intake, repair, .. } = &mut server;
    for pass in 0..100 {
        environment.view.now = environment.view.timing.get_repair_interval() * pass;
        repair.request_overdue(environment, intake, Timestamp::ZERO, ServerSet::EMPTY);
    }
    let request_count = environment.effects.counters.repair_request_count;
    assert!((10..25).contains(&request_count), "{request_count} requests");
}

#[test]
fn fetches_a_referenced_vertex_whose_pending_version_came_only_from_an_equivocator() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let first_round = fixture.sign_round(&[]);
    let second_round = fixture.sign_round(&first_round);
    // Server 3's first vertex is missing, so its second stays pending when it is excluded.
    receive_from_authors(&mut server, Timestamp::ZERO, &first_round[..2]);
    receive_from_authors(&mut server, Timestamp::ZERO, &second_round[2..]);
    server.poll_outputs(Timestamp::ZERO);
    let third_round = fixture.sign_round(&second_round);
    let twin =
        fixture.sign_vertex(3, &second_round, |body| body.coin_share = SignatureShare([1; 96]));
    let proof = ConsensusMessage::Equivocation([third_round[2].clone(), twin]);
    receive_message(&mut server, Timestamp::ZERO, 2, proof);
    receive_message(
        &mut server,
        Timestamp::ZERO,
        2,
        ConsensusMessage::Vertex(third_round[0].clone()),
    );

    let messages = poll_messages(&mut server, Timestamp::ZERO).into_iter();
    let mut requests = messages.filter_map(|(peer, message)| match message {
        ConsensusMessage::VerticesRequest { round, authors } => Some((peer, round, *authors)),
        _ => None,
    });
    assert!(requests.any(|(peer, round, authors)| {
        (peer, round) == (2, Round(2)) && authors.contains(ServerIndex(3))
    }));
}

#[test]
fn fetches_the_parents_of_an_old_pending_vertex_from_the_peer_that_announces_it() {
    let fixture = Fixture::with_size(7);
    let mut rounds = vec![fixture.sign_round(&[])];
    let withheld_child = fixture.sign_vertex(6, &rounds[0], |_| {});
    for _ in 0..12 {
        rounds.push(fixture.sign_round(&rounds.last().unwrap()[..5]));
    }
    let mut server = fixture.start_server(build_records(rounds.iter().flat_map(|it| &it[..5])));
    receive_from_authors(&mut server, Timestamp::ZERO, &[withheld_child]);
    server.poll_outputs(Timestamp::ZERO);
    let authors = Box::new([ServerIndex(6)].into_iter().collect());
    receive_message(&mut server, STEP, 1, ConsensusMessage::Held { round: Round(2), authors });

    let mut messages = (1..60).flat_map(|step| poll_messages(&mut server, STEP * step));
    assert!(messages.any(|(peer, message)| {
        peer == 1 && matches!(message, ConsensusMessage::VerticesRequest { round: Round(1), .. })
    }));
}

#[test]
fn requests_all_rounds_of_a_hidden_chain_together() {
    let fixture = Fixture::with_size(7);
    let mut rounds = vec![fixture.sign_round(&[])];
    for _ in 0..9 {
        let parents = rounds.last().unwrap();
        let mut vertices = fixture.sign_round(&parents[..5]);
        vertices[5] = fixture.sign_vertex(6, parents, |_| {});
        rounds.push(vertices);
    }
    let mut server = fixture.start_server(build_records(rounds.iter().flat_map(|it| &it[..5])));
    server.poll_outputs(Timestamp::ZERO);
    let tip = ConsensusMessage::Vertex(rounds[9][5].clone());
    receive_message(&mut server, Timestamp::ZERO, 1, tip);
    let request_count = count_messages(&mut server, Timestamp::ZERO, |message| {
        matches!(message, ConsensusMessage::VerticesRequest { .. })
    });
    assert_eq!(request_count, 9);
}

#[test]
fn requests_the_forked_slots_below_a_missing_twin_with_it() {
    let fixture = Fixture::with_size(7);
    let mut rounds = vec![fixture.sign_round(&[])];
    (0..2).for_each(|index| rounds.push(fixture.sign_round(&rounds[index])));
    let mut server = fixture.start_server(build_records(rounds.iter().flatten()));
    let sign_twin = |parents| fixture.sign_vertex(6, parents, |body| body.coin_share.0[0] = 1);
    server.environment.view.authors.report_equivocation(&rounds[0][5], &sign_twin(&[]), Round(3));
    let mut parents = rounds[2].clone();
    parents[5] = sign_twin(&rounds[1]);
    let child = fixture.sign_vertex(1, &parents, |_| {});
    let digests = parents.iter().map(|parent| parent.get_digest().0).collect();
    let list = ConsensusMessage::Parents { vertex: child.get_id(), depth: 1, digests };
    receive_from_authors(&mut server, Timestamp::ZERO, &[child]);
    server.poll_outputs(Timestamp::ZERO);

    receive_message(&mut server, Timestamp::ZERO, 1, list);

    let requests = poll_messages(&mut server, Timestamp::ZERO).into_iter();
    let requested_rounds = requests.filter_map(|(_, request)| match request {
        ConsensusMessage::VerticesRequest { round, .. } => Some(round.0),
        _ => None,
    });
    assert_eq!(requested_rounds.collect::<Vec<_>>(), [1, 2]);
}
