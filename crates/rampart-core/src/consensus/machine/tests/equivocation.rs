//! The resolution of edges to twins, and the limits on twins (V1, V8).

use super::synchronization::{STEP, receive_broadcasts};
use super::*;
use crate::protocol::TrafficClass;

pub(super) fn sign_twin(fixture: &Fixture, vertex: &Vertex, version: u32) -> Arc<Vertex> {
    fixture.sign_vertex(vertex.author.0, &[], |body| {
        *body = (**vertex).clone();
        body.coin_share.0[..4].copy_from_slice(&version.to_le_bytes());
    })
}

/// Polls `server`, and gives it the replies of `holder` on behalf of each peer that it asks for
/// vertices. Returns the size of the log records that it writes.
fn exchange_messages(server: &mut Consensus, holder: &mut Consensus, now: Timestamp) -> usize {
    let mut record_bytes = 0;
    for output in [server.poll_outputs(now), server.poll_outputs(now)].into_iter().flatten() {
        match output {
            ConsensusOutput::Write(write) => {
                let count_bytes = |write: &crate::protocol::WalWrite| {
                    borsh::object_length(&write.records).map(|length| record_bytes += length)
                };
                write.complete(count_bytes).unwrap();
                server.handle_input(now, ConsensusInput::WriteCompleted);
            }
            ConsensusOutput::Send(envelope) => {
                for message in envelope.messages {
                    if let Message::Consensus(request) = message
                        && request.get_reply_class().is_some()
                    {
                        receive_message(holder, Timestamp::ZERO, 1, request);
                    }
                }
                let peer = envelope.recipients.iter().next().unwrap();
                for (_, reply) in poll_messages(holder, Timestamp::ZERO) {
                    if matches!(
                        reply,
                        ConsensusMessage::Vertex(_) | ConsensusMessage::Parents { .. }
                    ) {
                        receive_message(server, now, peer.0, reply);
                    }
                }
            }
            _ => {}
        }
    }
    record_bytes
}

/// Returns the number of exchanges after which a vertex with `twin_count` twin parents is accepted.
fn count_exchanges(twin_count: usize) -> Option<u32> {
    let fixture = Fixture::with_size(40);
    let mut parents = fixture.sign_round(&[]);
    let mut server = fixture.start_server(build_records(&parents));
    parents[1..=twin_count].iter_mut().for_each(|parent| *parent = sign_twin(&fixture, parent, 1));
    let child = [fixture.sign_vertex(1, &parents, |_| {})];
    let mut holder = fixture.start_server(build_records(parents.iter().chain(&child)));
    receive_broadcasts(&mut server, Timestamp::ZERO, &child);
    (0..10).find(|step| {
        exchange_messages(&mut server, &mut holder, STEP * 2 * *step);
        server.get_dag().find_node(&child[0].get_id()).is_some()
    })
}

#[test]
fn resolves_up_to_f_twin_parents_in_two_round_trips() {
    assert_eq!([1, 13].map(count_exchanges), [Some(1), Some(2)]);
}

#[test]
fn a_reply_that_names_up_to_four_twins_holds_them() {
    let fixture = Fixture::with_size(40);
    let parents = fixture.sign_round(&[]);
    let child = [fixture.sign_vertex(1, &parents, |_| {})];
    let mut holder = fixture.start_server(build_records(parents.iter().chain(&child)));
    poll_messages(&mut holder, Timestamp::ZERO);
    let vertex_counts = [1, 4, 5].map(|twin_count| {
        let mut digests: Vec<_> = parents.iter().map(|it| it.get_digest().0).collect();
        digests[..twin_count].fill([1; 32]);
        let request = crate::protocol::ParentsRequest::new(child[0].get_id(), 1, &digests, 0);
        let request = ConsensusMessage::ParentsRequest(request.into());
        receive_message(&mut holder, Timestamp::ZERO, 2, request);
        let replies = poll_messages(&mut holder, Timestamp::ZERO);
        replies.iter().filter(|it| matches!(it.1, ConsensusMessage::Vertex(_))).count()
    });
    assert_eq!(vertex_counts, [1, 4, 0]);
}

#[test]
fn up_to_three_accepted_twins_resolve_their_children_without_a_reply() {
    for (twin_count, expected_pending_count) in [(1, 0), (3, 0), (4, 1)] {
        let fixture = Fixture::with_size(13);
        let mut parents = fixture.sign_round(&[]);
        let mut server = fixture.start_server(build_records(&parents));
        let twins: Vec<_> =
            parents[8..8 + twin_count].iter().map(|it| sign_twin(&fixture, it, 1)).collect();
        // The child references every second twin.
        for (index, twin) in twins.iter().enumerate().step_by(2) {
            parents[8 + index] = twin.clone();
        }
        receive_broadcasts(
            &mut server,
            Timestamp::ZERO,
            &[fixture.sign_vertex(1, &parents, |_| {})],
        );
        server.poll_outputs(Timestamp::ZERO);
        assert_eq!(server.synchronizer.get_pending_count(), 1);
        for twin in twins.iter().rev() {
            receive_message(&mut server, STEP, 2, ConsensusMessage::Vertex(twin.clone()));
            server.poll_outputs(STEP);
        }
        assert_eq!(server.synchronizer.get_pending_count(), expected_pending_count);
    }
}

#[test]
fn asks_a_peer_for_the_same_twins_again_only_after_it_has_stopped_sending_them() {
    let fixture = Fixture::with_size(100);
    let mut parents = fixture.sign_round(&[]);
    let mut server = fixture.start_server(build_records(&parents));
    parents[66..].iter_mut().for_each(|parent| *parent = sign_twin(&fixture, parent, 1));
    let child = [fixture.sign_vertex(1, &parents, |_| {})];
    receive_broadcasts(&mut server, Timestamp::ZERO, &child);
    server.poll_outputs(Timestamp::ZERO);
    let differences = parents[66..].iter().map(|it| (it.author, *it.get_digest())).collect();
    let reply = ConsensusMessage::Parents { vertex: child[0].get_id(), depth: 1, differences };
    receive_message(&mut server, Timestamp::ZERO, 1, reply);

    // The peer sends one twin in each round, and omits the last.
    let (round_duration, mut twins) =
        (server.view.timing.get_round_interval(), parents[66..98].iter());
    let mut requested_counts = Vec::new();
    for now in (0..80).map(|step| round_duration * step) {
        for (_, message) in poll_messages(&mut server, now) {
            if let ConsensusMessage::VersionsRequest(ids) = message {
                requested_counts.push(ids.len());
            }
        }
        if let Some(twin) = twins.next() {
            receive_message(&mut server, now, 1, ConsensusMessage::Vertex(twin.clone()));
        }
    }
    assert_eq!(requested_counts[..2], [33, 1]);
}

#[test]
fn finds_an_equivocator_by_a_check_before_any_vertex_references_its_twin() {
    let fixture = Fixture::with_size(40);
    let mut vertices = fixture.sign_round(&[]);
    let mut holder = fixture.start_server(build_records(&vertices));
    let mut server = fixture.start_server(Vec::new());
    vertices[30] = sign_twin(&fixture, &vertices[30], 1);
    receive_broadcasts(&mut server, Timestamp::ZERO, &vertices);
    for step in 0..3 {
        exchange_messages(&mut server, &mut holder, STEP * step);
    }
    assert_eq!(server.view.get_excluded(), ServerSet::from_iter([vertices[30].author]));
}

#[test]
fn ignores_parents_that_the_edge_hash_does_not_confirm() {
    let fixture = Fixture::new();
    let mut parents = fixture.sign_round(&[]);
    // With fewer twins, the server would find the right one without a reply (F1).
    let twins = [1, 2, 3, 4].map(|version| sign_twin(&fixture, &parents[2], version));
    let records = build_records(parents.iter().chain(&twins));
    parents[2] = twins[0].clone();
    let child = [fixture.sign_vertex(1, &parents, |_| {})];
    for (author, twin, is_accepted) in [(3, 0, true), (3, 1, false), (2, 0, false), (900, 0, false)]
    {
        let mut server = fixture.start_server(records.clone());
        receive_broadcasts(&mut server, Timestamp::ZERO, &child);
        server.poll_outputs(Timestamp::ZERO);
        let differences = vec![(ServerIndex(author), *twins[twin].get_digest())];
        let reply = ConsensusMessage::Parents { vertex: child[0].get_id(), depth: 1, differences };
        receive_message(&mut server, STEP, 1, reply);
        server.poll_outputs(STEP);
        assert_eq!(server.synchronizer.get_pending_count() == 0, is_accepted);
    }
}

#[test]
fn asks_the_source_of_a_child_about_a_twin_that_only_its_author_has_sent() {
    let fixture = Fixture::new();
    let mut first_round = fixture.sign_round(&[]);
    let mut second_round = fixture.sign_round(&first_round);
    let mut server = fixture.start_server(build_records(first_round.iter().chain(&second_round)));
    first_round[2] = sign_twin(&fixture, &first_round[2], 1);
    second_round[2] = fixture.sign_vertex(3, &first_round, |_| {});
    let (twin, child) = (second_round[2].clone(), fixture.sign_vertex(1, &second_round, |_| {}));
    receive_broadcasts(&mut server, Timestamp::ZERO, &[twin.clone(), child.clone()]);
    server.poll_outputs(Timestamp::ZERO);
    let differences = vec![(twin.author, *twin.get_digest())];
    let reply = ConsensusMessage::Parents { vertex: child.get_id(), depth: 1, differences };
    receive_message(&mut server, Timestamp::ZERO, 1, reply);

    assert!((0..8).flat_map(|step| poll_messages(&mut server, STEP * step)).any(|message| {
        matches!(message, (1, ConsensusMessage::ParentsRequest(it)) if it.vertex == twin.get_id())
    }));
}

#[test]
fn versions_with_invented_parents_take_bounded_memory() {
    let fixture = Fixture::new();
    let parents = fixture.sign_round(&[]);
    let mut server = fixture.start_server(build_records(&parents));
    let vertex =
        fixture.sign_vertex(3, &parents, |it| it.edges[0].parents_digest = Digest([1; 32]));
    // Weak references count the versions that any part of the server still holds.
    let mut retained = Vec::new();
    let mut supply_versions = |now, versions: std::ops::Range<u32>| {
        for version in versions {
            let twin = sign_twin(&fixture, &vertex, version);
            retained.push(Arc::downgrade(&twin));
            receive_broadcasts(&mut server, now, &[twin]);
        }
        server.poll_outputs(now);
        assert!(server.view.get_excluded().contains(vertex.author));
        retained.retain(|twin| twin.strong_count() > 0);
        (server.synchronizer.get_pending_count(), retained.len())
    };
    assert_eq!(supply_versions(Timestamp::ZERO, 0..100), (2, 2));
    let stalled_counts = supply_versions(Duration::from_secs(10), 100..3000);
    assert!((1000..2500).contains(&stalled_counts.0), "{stalled_counts:?}");
    assert_eq!(stalled_counts.0, stalled_counts.1);
    for step in 3..20 {
        let (now, versions) = (Duration::from_secs(200) * step, 1000 * step..1000 * (step + 1));
        assert_eq!(supply_versions(now, versions), stalled_counts);
    }
}

#[test]
fn accepts_twins_beyond_the_regular_count_while_f_plus_one_authors_are_ahead() {
    let fixture = Fixture::new();
    let first_round = fixture.sign_round(&[]);
    let third_round = fixture.sign_round(&fixture.sign_round(&first_round));
    for (leader_count, expected_count) in [(1, 17), (2, 40)] {
        let mut server = fixture.start_server(build_records(&first_round));
        receive_broadcasts(&mut server, Timestamp::ZERO, &third_round[..leader_count]);
        server.poll_outputs(Timestamp::ZERO);
        for version in 1..=40 {
            let twin = sign_twin(&fixture, &first_round[2], version);
            receive_message(&mut server, STEP, 1, ConsensusMessage::Vertex(twin));
        }
        server.poll_outputs(STEP);
        let versions = server.get_dag().get_round(Round(1)).unwrap().get_versions(ServerIndex(3));
        assert_eq!(versions.len(), 1 + expected_count);
    }
}

#[test]
fn a_restart_does_not_renew_the_allowance_of_a_supplier() {
    let fixture = Fixture::new();
    let first_round = fixture.sign_round(&[]);
    let mut records = build_records(&first_round);
    for versions in [1..=40, 41..=80] {
        let mut server = fixture.start_server(records.clone());
        for version in versions {
            let twin = sign_twin(&fixture, &first_round[2], version);
            receive_message(&mut server, STEP, 1, ConsensusMessage::Vertex(twin));
        }
        server.effects.schedule_write(STEP);
        for output in server.poll_outputs(STEP) {
            if let ConsensusOutput::Write(write) = output {
                let store_records = |write: &crate::protocol::WalWrite| {
                    records.extend(write.records.iter().cloned());
                    Ok::<_, ()>(())
                };
                write.complete(store_records).unwrap();
            }
        }
        let versions = server.get_dag().get_round(Round(1)).unwrap().get_versions(ServerIndex(3));
        assert_eq!(versions.len(), 1 + 17);
    }
}

#[test]
fn accepts_twins_beyond_the_regular_count_while_the_quorums_need_an_equivocator() {
    let fixture = Fixture::new();
    let first_round = fixture.sign_round(&[]);
    let second_round = fixture.sign_round(&first_round);
    let mut server = fixture.start_server(build_records(first_round.iter().chain(&second_round)));
    for version in 1..=40 {
        let twin = sign_twin(&fixture, &first_round[2], version);
        receive_message(&mut server, STEP, 1, ConsensusMessage::Vertex(twin));
    }
    server.poll_outputs(STEP);
    assert_eq!(server.get_dag().get_round(Round(1)).unwrap().get_node_count(), 3 + 40);
}

#[test]
fn accepts_twins_beyond_the_regular_count_once_an_honest_vertex_references_an_equivocator() {
    // Server 6 is excluded, and one more of the seven may be faulty.
    for (referrer_count, expected_count) in [(1, 18), (2, 40)] {
        let fixture = Fixture::with_size(7);
        let first_round = fixture.sign_round(&[]);
        let mut server = fixture.start_server(build_records(&first_round));
        receive_broadcasts(&mut server, STEP, &[sign_twin(&fixture, &first_round[5], 100)]);
        server.poll_outputs(STEP);
        receive_broadcasts(&mut server, STEP, &fixture.sign_round(&first_round)[..referrer_count]);
        for version in 1..=40 {
            let twin = sign_twin(&fixture, &first_round[5], version);
            receive_message(&mut server, STEP, 1, ConsensusMessage::Vertex(twin));
        }
        server.poll_outputs(STEP);
        let versions = server.get_dag().get_round(Round(1)).unwrap().get_versions(ServerIndex(6));
        assert_eq!(versions.len(), 2 + expected_count);
    }
}

#[test]
fn twins_of_twins_stay_within_their_suppliers_share_of_512_mib_in_a_long_stall() {
    let fixture = Fixture::with_size(400);
    let mut parents = fixture.sign_round(&[]);
    let mut records = build_records(&parents);
    parents[266..].iter_mut().for_each(|parent| *parent = sign_twin(&fixture, parent, 1));
    records.extend(build_records(&parents[266..]));
    let mut server = fixture.start_server(records);
    let child = fixture.sign_vertex(399, &parents, |_| {});
    let twins: Vec<_> = (0..2000).map(|version| sign_twin(&fixture, &child, version)).collect();
    let mut holder = fixture.start_server(build_records(parents.iter().chain(&twins)));

    let mut record_bytes = 0;
    for (step, twins) in (1..).zip(twins.chunks(50)) {
        let now = Duration::from_secs(2) * step;
        let tips = twins.iter().map(|twin| twin.get_id()).collect();
        receive_message(&mut server, now, 399, ConsensusMessage::Tips(tips));
        receive_broadcasts(&mut server, now, twins);
        server.effects.schedule_write(now);
        record_bytes += exchange_messages(&mut server, &mut holder, now);
    }
    let node_count = server.get_dag().get_round(Round(2)).unwrap().get_node_count();
    assert!((162..325).contains(&node_count), "{node_count} accepted versions");
    assert!(server.synchronizer.get_pending_count() <= 100);
    assert!(
        (832 << 10..(512 << 20) / 133).contains(&record_bytes),
        "{record_bytes} bytes of records"
    );
}

pub(super) fn build_group(depth: u16, vertices: &[Arc<Vertex>]) -> EdgeGroup {
    let digests: Vec<_> = vertices.iter().map(|vertex| vertex.get_digest().0).collect();
    let parents = vertices.iter().map(|vertex| vertex.author).collect();
    EdgeGroup { depth, parents, unacknowledged: parents, parents_digest: hash_parents(&digests) }
}

pub(super) fn sign_rounds(fixture: &Fixture, round_count: usize) -> Vec<Vec<Arc<Vertex>>> {
    let rounds = std::iter::successors(Some(Vec::new()), |it| Some(fixture.sign_round(it)));
    rounds.skip(1).take(round_count).collect()
}

/// Signs the vertex of `author` after `rounds`, with an edge group for each of them.
pub(super) fn sign_wide_vertex(
    fixture: &Fixture,
    author: u16,
    rounds: &[Vec<Arc<Vertex>>],
) -> Arc<Vertex> {
    fixture.sign_vertex(author, rounds.last().unwrap(), |body| {
        let earlier_rounds = (1..).zip(rounds.iter().rev()).skip(1);
        body.edges.extend(earlier_rounds.map(|(depth, it)| build_group(depth, &it[..1])));
    })
}

#[test]
fn accepts_an_honest_vertex_with_edges_to_two_of_the_widest_twins_of_every_faulty_author() {
    let fixture = Fixture::with_size(400);
    let rounds = sign_rounds(&fixture, 41);
    let mut records = build_records(rounds.iter().flatten());
    let mut server = fixture.start_server(records.clone());
    // Only server 1 has these versions, and their authors are silent.
    let [earlier_twins, twins] = [39, 40].map(|round_count| -> Vec<_> {
        (267..400).map(|it| sign_wide_vertex(&fixture, it, &rounds[..round_count])).collect()
    });
    let parents = [&rounds[40][..266], &twins].concat();
    let child =
        fixture.sign_vertex(1, &parents, |it| it.edges.push(build_group(2, &earlier_twins)));
    records.extend(build_records(earlier_twins.iter().chain(&twins)));
    let twin_parents = earlier_twins.iter().chain(&twins).map(|it| it.get_id()).collect();
    records.push(WalRecord::Vertex { vertex: child.clone(), twin_parents });
    let mut holder = fixture.start_server(records);
    for peer in (2..400).map(ServerIndex) {
        let input = ConsensusInput::Link { peer, event: LinkEvent::Disconnected };
        server.handle_input(Timestamp::ZERO, input);
    }

    receive_message(&mut server, Timestamp::ZERO, 1, ConsensusMessage::Vertex(child.clone()));
    let is_accepted = (0..60).any(|step| {
        exchange_messages(&mut server, &mut holder, Duration::from_secs(step));
        server.get_dag().find_node(&child.get_id()).is_some()
    });
    assert!(is_accepted, "{} vertices are pending", server.synchronizer.get_pending_count());
}

#[test]
fn invented_edge_hashes_cause_few_requests_which_use_the_share_of_their_source_in_a_stall() {
    let fixture = Fixture::with_size(13);
    let rounds = sign_rounds(&fixture, 20);
    let mut server = fixture.start_server(build_records(rounds.iter().flatten()));
    let wide_vertex = sign_wide_vertex(&fixture, 12, &rounds);
    let vertex = fixture.sign_vertex(12, &rounds[19], |body| {
        body.edges.clone_from(&wide_vertex.edges);
        body.edges.iter_mut().for_each(|group| group.parents_digest = Digest([1; 32]));
    });
    server.poll_outputs(Timestamp::ZERO);
    let now = Duration::from_secs(10);
    receive_broadcasts(&mut server, now, &[vertex]);
    let mut classes = Vec::new();
    for output in server.poll_outputs(now) {
        let ConsensusOutput::Send(envelope) = output else { continue };
        let is_request =
            |it: &&Message| matches!(it, Message::Consensus(ConsensusMessage::ParentsRequest(_)));
        classes.extend(envelope.messages.iter().filter(is_request).map(|_| envelope.class));
    }
    assert_eq!(classes, [TrafficClass::Repair; 4]);
}

#[test]
fn the_request_for_announced_vertices_uses_the_share_of_their_sender() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    server.poll_outputs(Timestamp::ZERO);
    let tips = fixture.sign_round(&[]).iter().map(|vertex| vertex.get_id()).collect();
    receive_message(&mut server, Timestamp::ZERO, 1, ConsensusMessage::Tips(tips));
    let outputs = server.effects.take_outputs();
    assert!(
        matches!(&outputs[..], [ConsensusOutput::Send(it)] if it.class == TrafficClass::Repair)
    );
}

#[test]
fn sends_a_new_proof_to_peers_and_again_on_each_new_link() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let list_recipients = |server: &mut Consensus| -> Vec<_> {
        let messages = poll_messages(server, Timestamp::ZERO).into_iter();
        messages
            .filter(|it| matches!(it.1, ConsensusMessage::Equivocation(_)))
            .map(|it| it.0)
            .collect()
    };
    let vertex = fixture.sign_vertex(3, &[], |_| {});
    receive_broadcasts(&mut server, Timestamp::ZERO, &[sign_twin(&fixture, &vertex, 1), vertex]);
    assert_eq!(list_recipients(&mut server), [1, 2, 3]);
    for peer in [2, 3].map(ServerIndex) {
        let event = LinkEvent::Connected;
        server.handle_input(Timestamp::ZERO, ConsensusInput::Link { peer, event });
        assert_eq!(list_recipients(&mut server), [peer.0]);
    }
}

#[test]
fn the_reply_to_a_chain_request_crosses_the_skipped_rounds_of_an_excluded_author() {
    let fixture = Fixture::with_size(7);
    let (mut parents, mut accepted) = (Vec::new(), Vec::new());
    let mut chain: Vec<Arc<Vertex>> = Vec::new();
    for round in 1..=9 {
        if round % 2 == 1 {
            let group = chain.last().map(|previous| EdgeGroup {
                depth: 2,
                parents: ServerSet::from_iter([previous.author]),
                unacknowledged: ServerSet::EMPTY,
                parents_digest: hash_parents(&[previous.get_digest().0]),
            });
            let vertex = fixture.sign_vertex(6, &parents, |body| body.edges.extend(group));
            accepted.push(vertex.clone());
            chain.push(vertex);
        }
        parents = fixture.sign_round(&parents)[..5].to_vec();
        accepted.extend_from_slice(&parents);
    }
    let mut server = fixture.start_server(build_records(&accepted));
    receive_broadcasts(&mut server, Timestamp::ZERO, &[sign_twin(&fixture, &chain[0], 1)]);
    poll_messages(&mut server, Timestamp::ZERO);
    assert!(server.view.get_excluded().contains(ServerIndex(6)));

    let request = ConsensusMessage::ChainRequest { ids: vec![chain[4].get_id()], round_count: 8 };
    receive_message(&mut server, Timestamp::ZERO, 1, request);

    let get_round = |(_, message)| match message {
        ConsensusMessage::Vertex(vertex) => Some(vertex.round.0),
        _ => None,
    };
    let replies = poll_messages(&mut server, Timestamp::ZERO);
    assert_eq!(replies.into_iter().filter_map(get_round).collect::<Vec<_>>(), [1, 3, 5, 7]);
}
