//! The limit on exposure, and the twins that votes admit beyond the allowances (V9).

use super::equivocation::{build_group, sign_rounds, sign_twin, sign_wide_vertex};
use super::synchronization::receive_broadcasts;
use super::*;
use crate::consensus::attestation::{compute_max_weight, compute_weight};
use crate::protocol::{Attestation, RecoveryReply, RoundVotes, TrafficClass, WalWrite};

/// The flags of a vote: `is_ready`, `is_parent` and `is_exposed`.
type Flags = (bool, bool, bool);
const HOLDER: Flags = (false, false, false);
const READY: Flags = (true, false, false);
const PARENT: Flags = (false, true, false);
const SPONSOR: Flags = (false, false, true);

/// Server 0 of 7, and scripted peers that answer only the requests of V9.
struct Harness {
    fixture: Fixture,
    server: Consensus,
    now: Timestamp,
    /// The floor that the peers report with their votes.
    peer_floor: Round,
    records: Vec<WalRecord>,
    /// The vertices that the peers supply, each with its parents.
    supplied: Vec<(Arc<Vertex>, Vec<VertexId>)>,
}

impl Harness {
    fn start(fixture: Fixture, records: Vec<WalRecord>) -> Self {
        let server = fixture.start_server(records.clone());
        let (now, peer_floor) = (Timestamp::ZERO, Round(0));
        Self { fixture, server, now, peer_floor, records, supplied: Vec::new() }
    }

    /// Completes the start-up handshake, so that the server signs.
    fn enable_signing(&mut self) {
        let messages = poll_messages(&mut self.server, self.now);
        let nonce = messages.iter().find_map(|(_, message)| match message {
            ConsensusMessage::RecoveryRequest { nonce } => Some(*nonce),
            _ => None,
        });
        let (nonce, round) = (nonce.unwrap(), Round(1));
        let reply = RecoveryReply {
            nonce,
            round,
            latest_vertex: None,
            sender_state: HandshakeState::Signing,
        };
        for peer in 1..self.server.view.get_committee().get_size() as u16 {
            let message = ConsensusMessage::RecoveryReply(reply.clone());
            receive_message(&mut self.server, self.now, peer, message);
        }
    }

    /// Restarts the server from its records, with those of `vertices` and of all supplied ones.
    fn restart(mut self, vertices: &[Arc<Vertex>]) -> Self {
        self.records.extend(build_records(vertices));
        self.supplied.sort_by_key(|(vertex, _)| vertex.round);
        for (vertex, twin_parents) in self.supplied {
            self.records.push(WalRecord::Vertex { vertex, twin_parents });
        }
        let mut harness = Self::start(self.fixture, self.records);
        harness.enable_signing();
        harness
    }

    /// Signs a version that the peers supply.
    fn supply(&mut self, author: u16, parents: &[Arc<Vertex>], version: u32) -> Arc<Vertex> {
        let vertex = self.fixture.sign_vertex(author, parents, |_| {});
        let vertex = sign_twin(&self.fixture, &vertex, version);
        self.supplied.push((vertex.clone(), parents.iter().map(|it| it.get_id()).collect()));
        vertex
    }

    /// Runs for 100 stall timeouts. `get_flags` returns the vote of a peer on a vertex.
    fn run(&mut self, get_flags: impl Fn(u16, &VertexId) -> Option<Flags>) {
        for _ in 0..1000 {
            self.now += self.server.view.timing.get_stall_timeout() / 10;
            for output in self.server.poll_outputs(self.now) {
                match output {
                    ConsensusOutput::Write(write) => {
                        let store = |write: &WalWrite| {
                            self.records.extend(write.records.iter().cloned());
                            Ok::<_, ()>(())
                        };
                        write.complete(store).unwrap();
                        self.server.handle_input(self.now, ConsensusInput::WriteCompleted);
                    }
                    ConsensusOutput::Send(envelope) => {
                        let peers = envelope.recipients.iter().map(|peer| peer.0);
                        for (peer, request) in peers.flat_map(|it| {
                            envelope.messages.iter().map(move |request| (it, request))
                        }) {
                            if let Some(reply) = self.build_reply(request, |id| get_flags(peer, id))
                            {
                                receive_message(&mut self.server, self.now, peer, reply);
                            }
                        }
                    }
                    _ => {}
                }
            }
        }
    }

    fn build_reply(
        &self,
        request: &Message,
        get_flags: impl Fn(&VertexId) -> Option<Flags>,
    ) -> Option<ConsensusMessage> {
        let build_votes = |ids: Vec<VertexId>| {
            let build_vote = |id| {
                let (is_ready, is_parent, is_exposed) = get_flags(&id)?;
                Some(Attestation { id, is_ready, is_parent, is_exposed })
            };
            let votes = ids.into_iter().filter_map(build_vote).collect();
            Some(ConsensusMessage::Attestations { floor: self.peer_floor, votes })
        };
        match request {
            Message::Consensus(ConsensusMessage::AttestationRequest { ids, .. }) => {
                build_votes(ids.clone())
            }
            Message::Consensus(ConsensusMessage::RoundVotes(votes)) => {
                let vertices = self.server.get_dag().get_referenced_round(votes.round);
                let find_flags =
                    |author| get_flags(&vertices.get_versions(author)[0].vertex.get_id());
                let authors: ServerSet =
                    votes.authors.iter().filter(|it| find_flags(*it).is_some()).collect();
                let ready_authors =
                    authors.iter().filter(|it| find_flags(*it).unwrap().0).collect();
                let digests = vertices.collect_digests(&authors, &[]);
                let votes = RoundVotes::new(
                    self.peer_floor,
                    votes.round,
                    [authors, ready_authors],
                    &digests,
                    1,
                );
                Some(ConsensusMessage::RoundVotes(votes.into()))
            }
            Message::Consensus(ConsensusMessage::AncestryRequest { id, .. }) => {
                let entry = self.supplied.iter().find(|(vertex, _)| vertex.get_id() == *id);
                let (vertex, parents) = entry?.clone();
                let parent_digests = parents.iter().map(|id| id.digest.0).collect();
                Some(ConsensusMessage::Ancestry { vertex, parent_digests })
            }
            _ => None,
        }
    }

    fn has_accepted(&self, vertex: &Vertex) -> bool {
        self.server.get_dag().find_node(&vertex.get_id()).is_some()
    }

    /// Returns the server's vote on `vertex` for a peer.
    fn request_vote(&mut self, vertex: &Vertex) -> Flags {
        let (floor, ids) = (Round(0), vec![vertex.get_id()]);
        let request = ConsensusMessage::AttestationRequest { floor, ids };
        receive_message(&mut self.server, self.now, 1, request);
        let mut outputs = self.server.effects.take_outputs().into_iter();
        let Some(ConsensusOutput::Send(envelope)) = outputs.next_back() else { panic!("no reply") };
        let Message::Consensus(ConsensusMessage::Attestations { votes, .. }) =
            &envelope.messages[0]
        else {
            panic!("unexpected reply {:?}", envelope.messages);
        };
        (votes[0].is_ready, votes[0].is_parent, votes[0].is_exposed)
    }
}

/// Returns a server that has the first round of its peers, and that round.
fn start_after_first_round() -> (Harness, Vec<Arc<Vertex>>) {
    let fixture = Fixture::with_size(7);
    let first_round = fixture.sign_round(&[]);
    (Harness::start(fixture, build_records(&first_round)), first_round)
}

/// Makes `author` broadcast a vertex of the round after `parents`, whose last one it replaces with a new twin.
fn broadcast_child_of_twin(
    harness: &mut Harness,
    author: u16,
    parents: &[Arc<Vertex>],
) -> Arc<Vertex> {
    let twin = harness.supply(6, &[], author.into());
    let child = harness.supply(author, &[&parents[..5], &[twin]].concat(), 0);
    receive_broadcasts(&mut harness.server, harness.now, std::slice::from_ref(&child));
    child
}

#[test]
fn accepts_the_vertex_of_a_sponsor_whose_allowance_other_twins_have_used_up() {
    let (mut harness, first_round) = start_after_first_round();
    harness.now = Duration::from_secs(10);
    for version in 100..5000 {
        let twin = ConsensusMessage::Vertex(sign_twin(&harness.fixture, &first_round[5], version));
        receive_message(&mut harness.server, harness.now, 1, twin);
    }
    harness.server.poll_outputs(harness.now);
    let exhausted = harness.server.synchronizer.find_exhausted(&harness.server.view);
    assert!(exhausted.contains(ServerIndex(1)));

    let child = broadcast_child_of_twin(&mut harness, 1, &first_round);
    harness.run(|peer, _| (peer == 1).then_some(SPONSOR));
    assert!(harness.has_accepted(&child));
}

#[test]
fn a_twin_without_a_sponsor_needs_f_plus_one_ready_votes_or_over_a_quarter_of_all_edges() {
    for (flags, voter_count, is_accepted) in [
        (HOLDER, 6, false),
        (READY, 2, false),
        (READY, 3, true),
        (PARENT, 1, false),
        (PARENT, 2, true),
    ] {
        let (mut harness, first_round) = start_after_first_round();
        let child = broadcast_child_of_twin(&mut harness, 1, &first_round);
        harness.run(|peer, _| (peer <= voter_count).then_some(flags));
        assert_eq!(harness.has_accepted(&child), is_accepted, "{voter_count} votes of {flags:?}");
    }
}

#[test]
fn votes_from_a_higher_floor_do_not_count() {
    let (mut harness, first_round) = start_after_first_round();
    let child = broadcast_child_of_twin(&mut harness, 1, &first_round);
    for (peer_floor, is_accepted) in [(Round(1), false), (Round(0), true)] {
        harness.peer_floor = peer_floor;
        harness.run(|_, _| Some(READY));
        assert_eq!(harness.has_accepted(&child), is_accepted, "floor {peer_floor}");
    }
}

#[test]
fn neither_an_own_vertex_nor_its_votes_leave_before_its_fsync() {
    let (mut harness, first_round) = start_after_first_round();
    harness.enable_signing();
    harness.now = Duration::from_secs(10);
    let server = &mut harness.server;
    while server.view.get_own_round() < Round(2) {
        if server.effects.is_writing() {
            server.handle_input(harness.now, ConsensusInput::WriteCompleted);
        }
        harness.now += Duration::from_millis(10);
        server.poll_outputs(harness.now);
    }
    let id = server.get_dag().get_first_version(Round(2), ServerIndex(0)).unwrap().get_id();
    for (reply_count, flags) in [(0, HOLDER), (1, (false, true, true))] {
        assert_eq!(harness.request_vote(&first_round[0]), flags);
        let request = ConsensusMessage::AncestryRequest { floor: Round(0), id };
        receive_message(&mut harness.server, harness.now, 1, request);
        assert_eq!(harness.server.effects.take_outputs().len(), reply_count);
        if reply_count == 0 {
            harness.server.handle_input(harness.now, ConsensusInput::WriteCompleted);
        }
    }
}

#[test]
fn copied_edges_end_no_sponsorship() {
    let (mut harness, first_round) = start_after_first_round();
    harness.enable_signing();
    harness.run(|_, _| None);
    let copy_edges = |body: &mut VertexBody| body.edges[0].unacknowledged = body.edges[0].parents;
    let second_round: Vec<_> =
        (1..7).map(|it| harness.fixture.sign_vertex(it, &first_round, copy_edges)).collect();
    let mut harness = harness.restart(&second_round);
    harness.run(|_, _| None);
    assert_eq!(harness.server.view.get_own_round(), Round(3));
    assert_eq!(harness.request_vote(&first_round[4]), (false, true, true));
}

#[test]
fn the_same_referrers_admit_only_one_version_of_a_slot() {
    let (mut harness, first_round) = start_after_first_round();
    let children = [1, 2].map(|author| broadcast_child_of_twin(&mut harness, author, &first_round));
    harness.run(|peer, _| (peer <= 5).then_some(PARENT));
    assert_eq!(children.iter().filter(|child| harness.has_accepted(child)).count(), 1);
}

/// The first 9 rounds of the peers. A tree of twins below round 10 weighs 1.3 MB, above the limit of 1 MiB.
struct Forest {
    harness: Harness,
    rounds: Vec<Vec<Arc<Vertex>>>,
}

impl Forest {
    fn new() -> Self {
        let fixture = Fixture::with_size(7);
        let rounds = sign_rounds(&fixture, 9);
        Self { harness: Harness::start(fixture, build_records(rounds.iter().flatten())), rounds }
    }

    /// Returns a version of `round` whose parents by servers 5 and 6 are again such versions.
    fn supply_tree(&mut self, author: u16, round: usize) -> Arc<Vertex> {
        let mut parents = Vec::new();
        if round > 1 {
            parents.extend_from_slice(&self.rounds[round - 2][..4]);
            parents.extend([5, 6].map(|author| self.supply_tree(author, round - 1)));
        }
        self.harness.supply(author, &parents, self.harness.supplied.len() as u32 + 1)
    }

    /// Supplies round 10, in which server 0 has a quorum only with the returned trees.
    fn supply_heavy_round(&mut self) -> (Vec<Arc<Vertex>>, [Arc<Vertex>; 2]) {
        let light = (1..=3).map(|author| self.harness.supply(author, &self.rounds[8], 0)).collect();
        (light, [5, 6].map(|author| self.supply_tree(author, 10)))
    }
}

fn count_twins(harness: &Harness) -> usize {
    let rounds = harness.server.get_dag().iter_live_rounds();
    rounds.map(|(_, vertices)| vertices.get_nodes().twins.len()).sum()
}

#[test]
fn a_sponsor_supplies_only_its_reserve_and_is_refunded_for_one_version_of_each_slot() {
    let mut forest = Forest::new();
    let tip = [forest.supply_tree(1, 10)];
    let mut harness = forest.harness;
    receive_broadcasts(&mut harness.server, Timestamp::ZERO, &tip);
    harness.run(|peer, _| (peer == 1).then_some(SPONSOR));
    let sponsored_count = count_twins(&harness);
    assert!((690..=1023).contains(&sponsored_count), "{sponsored_count} twins");
    assert!(!harness.has_accepted(&tip[0]));

    let ids = harness.supplied.iter().filter(|it| harness.has_accepted(&it.0));
    let accepted: Vec<_> = ids.map(|(vertex, _)| vertex.get_id()).collect();
    harness.run(|peer, id| match peer {
        1 => Some(SPONSOR),
        2..=4 => accepted.contains(id).then_some(PARENT),
        _ => None,
    });
    let refunded_count = count_twins(&harness) - sponsored_count;
    assert!((1..=27).contains(&refunded_count), "{refunded_count} further twins");

    harness.run(|_, _| Some(READY));
    assert!(harness.has_accepted(&tip[0]));
}

#[test]
fn a_restart_does_not_renew_the_reserve_of_a_sponsor() {
    let mut forest = Forest::new();
    let tip = [forest.supply_tree(1, 10)];
    let mut harness = forest.harness;
    let supply_twins = |harness: &mut Harness| {
        receive_broadcasts(&mut harness.server, harness.now, &tip);
        harness.run(|peer, _| (peer == 1).then_some(SPONSOR));
        count_twins(harness)
    };
    let twin_count = supply_twins(&mut harness);
    harness.server.effects.schedule_write(harness.now);
    assert_eq!(supply_twins(&mut harness), twin_count, "the reserve is not used up");

    let supplied = harness.supplied;
    let mut harness = Harness { supplied, ..Harness::start(harness.fixture, harness.records) };
    assert_eq!(count_twins(&harness), twin_count, "the restart has lost twins");
    let later_count = supply_twins(&mut harness);
    // The new walk may find a light twin that fits the rest of the reserve.
    let view = &harness.server.view;
    let twins = harness.supplied.iter().map(|(vertex, _)| vertex).filter(|vertex| {
        view.dag.find_node(&vertex.get_id()).is_some_and(|(key, _)| key.version > 0)
    });
    let weight: usize = twins.map(|twin| compute_weight(view, twin)).sum();
    assert!(weight <= compute_max_weight(view), "{twin_count} twins, then {later_count}");

    // The restored charges can be refunded.
    let ids = harness.supplied.iter().filter(|it| harness.has_accepted(&it.0));
    let accepted: Vec<_> = ids.map(|(vertex, _)| vertex.get_id()).collect();
    harness.run(|peer, id| match peer {
        1 => Some(SPONSOR),
        2..=4 => accepted.contains(id).then_some(PARENT),
        _ => None,
    });
    let refunded_count = count_twins(&harness) - later_count;
    assert!((1..=27).contains(&refunded_count), "{refunded_count} further twins");
}

/// Certified twins can add twice the allowances and the reserves of faulty sponsors.
#[test]
#[should_panic(expected = "known issue K15")]
fn the_bounds_on_twins_fit_4_gib_at_400_servers() {
    let server = Fixture::with_size(400).start_server(Vec::new());
    let reserve_bytes =
        server.view.get_committee().get_max_faulty() * compute_max_weight(&server.view);
    let allowance_bytes = 504 << 20;
    let total_mib = (3 * (reserve_bytes + allowance_bytes)) >> 20;
    assert!(total_mib <= 5000, "regression of K15: {total_mib} MiB from faulty peers");
    // Liars can give each honest peer its own versions, which that peer then supplies or sponsors.
    let (honest_reserve_bytes, allowance_bytes) = (2 * reserve_bytes, 1 << 30);
    let total_mib = (honest_reserve_bytes + 3 * (reserve_bytes + allowance_bytes)) >> 20;
    assert!(total_mib <= 8700, "regression of K15: {total_mib} MiB from all peers");
    assert!(total_mib <= 4096, "known issue K15: {total_mib} MiB from all peers");
}

#[test]
fn sponsors_its_parents_across_a_restart_until_enough_authors_reference_them() {
    let (mut harness, first_round) = start_after_first_round();
    harness.enable_signing();
    harness.run(|_, _| None);
    assert_eq!(harness.server.view.get_own_round(), Round(2));
    let mut harness = harness.restart(&[]);
    assert_eq!(harness.request_vote(&first_round[5]), (false, true, true));

    let second_round = harness.fixture.sign_round(&first_round[..5]);
    let mut harness = harness.restart(&second_round);
    harness.run(|_, _| None);
    assert_eq!(harness.request_vote(&first_round[4]), PARENT);
    assert_eq!(harness.request_vote(&first_round[5]), (false, true, true));
}

#[test]
fn f_authors_without_counted_edges_and_a_silent_server_block_no_proposal() {
    // Servers 1 to 10 acknowledge nothing and server 31 is silent, which leaves one referrer below a quorum.
    let fixture = Fixture::with_size(32);
    let mut harness = Harness::start(fixture, Vec::new());
    harness.enable_signing();
    let mut parents = Vec::new();
    for round in (1..=40).map(Round) {
        let sign_vertex = |author| {
            harness.fixture.sign_vertex(author, &parents, |body| {
                let groups = body.edges.iter_mut().filter(|_| author <= 10);
                groups.for_each(|group| group.unacknowledged = group.parents);
            })
        };
        parents = (1..31).map(sign_vertex).collect();
        for _ in 0..10 {
            harness.now += harness.server.view.timing.get_pacing_interval() / 5;
            poll_messages(&mut harness.server, harness.now);
            if harness.server.effects.is_writing() {
                harness.server.handle_input(harness.now, ConsensusInput::WriteCompleted);
            }
        }
        assert_eq!(harness.server.view.get_own_round(), round);
        receive_broadcasts(&mut harness.server, harness.now, &parents);
    }
}

#[test]
fn votes_take_a_fifth_of_the_uplink_at_most_while_they_keep_changing() {
    let fixture = Fixture::with_size(400);
    let first_round = fixture.sign_round(&[]);
    let (known, late) = first_round.split_at(300);
    let mut harness = Harness::start(fixture, build_records(known));
    let (server, mut byte_count) = (&mut harness.server, 0);
    (1..400).for_each(|it| receive_message(server, harness.now, it, ConsensusMessage::Blocked));
    for vertex in late {
        harness.now += Duration::from_millis(50);
        receive_broadcasts(server, harness.now, std::slice::from_ref(vertex));
        for output in server.poll_outputs(harness.now) {
            match output {
                ConsensusOutput::Send(envelope)
                    if matches!(envelope.messages[0].get_type_name(), "round_votes") =>
                {
                    assert_eq!(envelope.class, TrafficClass::Repair);
                    byte_count +=
                        rampart_types::encode(&envelope.messages).len() * envelope.recipients.len();
                }
                ConsensusOutput::Write(_) => {
                    server.handle_input(harness.now, ConsensusInput::WriteCompleted)
                }
                _ => {}
            }
        }
    }
    let rate = server.view.timing.get_config().upload_bytes_per_second as f64;
    let share = byte_count as f64 / rate / harness.now.as_secs_f64();
    assert!((0.1..0.21).contains(&share), "{share}");
}

#[test]
fn a_vote_for_another_version_counts_for_no_first_version() {
    let digests = [[1; 32], [2; 32], [3; 32]];
    let authors: ServerSet = [0, 4, 6].map(ServerIndex).into_iter().collect();
    let votes = RoundVotes::new(Round(0), Round(1), [authors; 2], &digests, 7);
    let matches =
        votes.find_matches(|author| [&digests[0], &[9; 32]].get(author.as_usize() / 3).copied());
    assert_eq!(matches, ServerSet::from_iter([ServerIndex(0)]));
}

#[test]
fn references_a_heavy_history_only_once_a_quorum_is_ready_for_it() {
    let mut forest = Forest::new();
    let (_, trees) = forest.supply_heavy_round();
    let twin = forest.harness.supplied[3].0.clone();
    let mut harness = forest.harness.restart(&[]);
    harness.run(|peer, _| (peer <= 3).then_some(HOLDER));
    assert_eq!(harness.server.view.get_own_round(), Round(10));
    assert_eq!(harness.request_vote(&twin), HOLDER);

    harness.run(|peer, _| Some(if peer <= 3 { READY } else { HOLDER }));
    assert_eq!(harness.server.view.get_own_round(), Round(10));
    let mut harness = harness.restart(&[]);
    assert_eq!(harness.request_vote(&twin), READY);

    harness.run(|peer, _| (peer <= 4).then_some(READY));
    let vertex = harness.server.get_dag().get_first_version(Round(11), ServerIndex(0)).unwrap();
    assert!(trees.iter().any(|tree| vertex.get_strong_parents().contains(tree.author)));
    // The peers get a certified history without a sponsor.
    assert_eq!(harness.restart(&[]).request_vote(&twin), READY);
}

#[test]
fn copies_the_certified_quorum_of_a_round_that_an_honest_server_has_skipped() {
    let mut forest = Forest::new();
    let (mut parents, _) = forest.supply_heavy_round();
    parents.extend([5, 6].map(|author| forest.harness.supply(author, &forest.rounds[8], 0)));
    let child = forest.harness.supply(4, &parents, 0);
    let mut harness = forest.harness.restart(&[]);
    harness.run(|peer, id| (peer <= 4 && id.author.0 <= 4).then_some(READY));

    let harness = harness.restart(&[]);
    let vertex = harness.server.get_dag().get_first_version(Round(11), ServerIndex(0)).unwrap();
    assert_eq!(vertex.edges[0].parents_digest, child.edges[0].parents_digest);
}

/// Returns 41 rounds of the smallest quorum of 160 servers, whose authors start at 53.
fn sign_quorum_rounds(fixture: &Fixture) -> Vec<Vec<Arc<Vertex>>> {
    let mut rounds: Vec<Vec<Arc<Vertex>>> = Vec::new();
    for _ in 0..41 {
        let parents = rounds.last().map_or(&[][..], Vec::as_slice);
        rounds.push((53..160).map(|author| fixture.sign_vertex(author, parents, |_| {})).collect());
    }
    rounds
}

#[test]
fn a_heavy_vertex_is_reported_and_gets_no_edge_although_all_servers_hold_it() {
    // The vertices weigh 21 and 25 KB, and half of a share is 22 KB.
    for (weak_parent_count, is_heavy) in [(1, false), (8, true)] {
        let fixture = Fixture::with_size(160);
        let rounds = sign_quorum_rounds(&fixture);
        let build_weak_group =
            |depth| build_group(depth, &rounds[40 - usize::from(depth)][..weak_parent_count]);
        let wide = fixture
            .sign_vertex(1, &rounds[39], |body| body.edges.extend((2..=40).map(build_weak_group)));
        let mut harness = Harness::start(fixture, build_records(rounds[..40].iter().flatten()));
        harness.enable_signing();
        harness.run(|_, _| None);
        let (server, now) = (&mut harness.server, harness.now);
        for vertex in rounds[40].iter().chain([&wide]) {
            receive_message(server, now, vertex.author.0, ConsensusMessage::Vertex(vertex.clone()));
            let slots = vec![(wide.round, ServerSet::from_iter([wide.author]))];
            receive_message(server, now, vertex.author.0, ConsensusMessage::Held(slots));
        }
        poll_messages(server, now);
        let vertex = server.get_dag().get_first_version(Round(42), ServerIndex(0)).unwrap();
        assert_eq!(vertex.get_strong_parents().contains(wide.author), !is_heavy);
        assert_eq!(vertex.suspected.contains(wide.author), is_heavy);
    }
}

#[test]
fn wide_vertices_displace_no_ordinary_parent_and_leave_room_for_the_next_round() {
    let fixture = Fixture::with_size(160);
    let rounds = sign_quorum_rounds(&fixture);
    let mut records = build_records(rounds.iter().flatten());
    // Each chain weighs 82 KB, which is 37 KB above an equal share of the limit of 2,374 KB.
    for author in 1..53 {
        let mut earlier_rounds = rounds.clone();
        for round_count in 37..=40 {
            let vertex = sign_wide_vertex(&fixture, author, &earlier_rounds[..round_count]);
            records.extend(build_records([&vertex]));
            earlier_rounds[round_count].insert(0, vertex);
        }
    }
    let Consensus { attestations, view, .. } = &mut fixture.start_server(records);
    let proposed = (Round(42), view.dag.get_authors(Round(41)));
    let plan = attestations.plan_edges(view, proposed, Round(0), || false).unwrap();
    let ordinary_authors: ServerSet = (53..160).map(ServerIndex).collect();
    assert!(ordinary_authors.is_subset(&plan.strong_parents));
    assert_eq!((plan.strong_parents - ordinary_authors).len(), 16);
}

#[test]
fn deletes_the_sponsored_twins_that_the_floor_passes() {
    let (mut harness, first_round) = start_after_first_round();
    let child = broadcast_child_of_twin(&mut harness, 1, &first_round);
    harness.run(|_, _| Some(SPONSOR));
    let twin_id = harness.supplied[0].0.get_id();
    assert!(harness.server.get_dag().find_node(&twin_id).is_some());

    harness.server.advance_to_stored(&harness.fixture.certify_commit(41, Round(1)));
    let view = &harness.server.view;
    assert!(view.dag.find_node(&twin_id).is_none());
    assert_eq!(view.dag.find_parents(&child.get_id(), 1), None);
    assert_eq!(view.dag.get_round(Round(1)).unwrap().get_node_count(), 6);
}

#[test]
fn f_blocked_peers_beside_one_honest_server_start_no_votes_in_a_timely_round() {
    let mut forest = Forest::new();
    forest.supply_heavy_round();
    let mut harness = forest.harness.restart(&[]);
    let interval = harness.server.view.timing.get_pacing_interval();
    let count_votes = |server: &mut Consensus, now, blocked_peers: &[u16]| {
        blocked_peers
            .iter()
            .for_each(|it| receive_message(server, now, *it, ConsensusMessage::Blocked));
        let mut vote_count = 0;
        for step in 0..10 {
            let messages = poll_messages(server, now + interval * step / 10);
            server.handle_input(now, ConsensusInput::WriteCompleted);
            vote_count += messages
                .iter()
                .filter(|it| matches!(it.1, ConsensusMessage::RoundVotes(_)))
                .count();
        }
        vote_count
    };
    // Servers 2 and 3 have proposed, so a quorum has finished fetching.
    let nodes = harness.server.get_dag().get_round(Round(10)).unwrap().iter();
    let parents: Vec<_> = nodes.map(|(_, node)| node.vertex.clone()).collect();
    let children = [2, 3].map(|author| harness.fixture.sign_vertex(author, &parents, |_| {}));
    receive_broadcasts(&mut harness.server, Timestamp::ZERO, &children);
    assert_eq!(count_votes(&mut harness.server, interval, &[1, 5, 6]), 0);
    assert!(count_votes(&mut harness.server, interval * 4, &[]) > 0);
}

#[test]
fn a_lifted_pause_admits_further_rounds_only_if_the_server_may_propose() {
    let (mut harness, _) = start_after_first_round();
    for may_sign in [false, true] {
        if may_sign {
            harness = harness.restart(&[]);
            harness.server.poll_outputs(harness.now);
        }
        let server = &mut harness.server;
        // A server that the limit on exposure blocks is also behind its DAG.
        for vertex in sign_rounds(&harness.fixture, 4).into_iter().skip(1).flatten() {
            server.view.dag.insert(vertex, &[]);
        }
        assert!(server.view.get_own_round() < server.view.get_base_round());
        let resume_state = ResumeState { round: Round(100), ..ResumeState::default() };
        server.committer.resume_at(CommitIndex(100), Round(0), &resume_state);
        assert!(server.is_dag_full());
        server.stored.is_next_decided = Some(false);
        assert_eq!(server.is_dag_full(), !may_sign);
    }
}
