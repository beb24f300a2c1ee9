//! The edges, reports and announcements of a server's own vertices (V4, V5, V7).

use super::equivocation::sign_twin;
use super::synchronization::{STEP, receive_broadcasts};
use super::*;
use crate::consensus::common::Timing;
use crate::protocol::{Payload, RecoveryReply};

/// The time between two rounds, which is the pacing interval.
const ROUND_DURATION: Duration = Duration::from_millis(200);
/// The author that the tests' peers report.
const SUSPECT: ServerIndex = ServerIndex(6);

/// Lets `server` sign, with a recovery reply from every peer.
pub(super) fn finish_recovery(server: &mut Consensus) {
    for (peer, message) in poll_messages(server, Timestamp::ZERO) {
        if let ConsensusMessage::RecoveryRequest { nonce } = message {
            let reply = RecoveryReply {
                nonce,
                round: Round(0),
                latest_vertex: None,
                sender_state: HandshakeState::Signing,
            };
            receive_message(server, Timestamp::ZERO, peer, ConsensusMessage::RecoveryReply(reply));
        }
    }
}

/// Server 0, by default of 7, which has proposed in round 1.
struct TestProposer {
    fixture: Fixture,
    server: Consensus,
    now: Timestamp,
    announced_slots: Vec<(Round, ServerSet)>,
}

impl TestProposer {
    fn new() -> Self {
        Self::with_size(7)
    }

    fn with_size(server_count: usize) -> Self {
        let fixture = Fixture::with_size(server_count);
        let mut server = fixture.start_paced_server();
        finish_recovery(&mut server);
        let mut proposer =
            Self { fixture, server, now: Timestamp::ZERO, announced_slots: Vec::new() };
        proposer.propose_after(&[]).unwrap();
        proposer
    }

    /// Signs a round of all peers, of which the first `report_count` report `suspected`.
    fn sign_reports(
        &self,
        parents: &[Arc<Vertex>],
        report_count: u16,
        suspected: ServerSet,
    ) -> Vec<Arc<Vertex>> {
        let edit = |body: &mut VertexBody| {
            if body.author.0 <= report_count {
                body.suspected = suspected;
            }
        };
        (1..self.fixture.contexts.len() as u16)
            .map(|author| self.fixture.sign_vertex(author, parents, edit))
            .collect()
    }

    /// Signs a round in which a majority reports [`SUSPECT`].
    fn sign_round(&self, parents: &[Arc<Vertex>]) -> Vec<Arc<Vertex>> {
        self.sign_reports(parents, 4, ServerSet::from_iter([SUSPECT]))
    }

    fn announce_slot(&mut self, senders: &[u16], round: u64, author: u16) {
        let slots = vec![(Round(round), ServerSet::from_iter([ServerIndex(author)]))];
        for sender in senders {
            receive_message(
                &mut self.server,
                self.now,
                *sender,
                ConsensusMessage::Held(slots.clone()),
            );
        }
    }

    /// Delivers `vertices` a round later, and returns the vertex that the server then broadcasts.
    fn propose_after(&mut self, vertices: &[Arc<Vertex>]) -> Option<Arc<Vertex>> {
        self.propose_with_delay(ROUND_DURATION, vertices)
    }

    fn propose_with_delay(
        &mut self,
        delay: Duration,
        vertices: &[Arc<Vertex>],
    ) -> Option<Arc<Vertex>> {
        self.now += delay;
        receive_broadcasts(&mut self.server, self.now, vertices);
        let mut proposal = None;
        for output in self.server.poll_outputs(self.now) {
            let ConsensusOutput::Write(write) = output else { continue };
            let envelopes = write.complete(|_| Ok::<_, ()>(())).unwrap();
            self.server.handle_input(self.now, ConsensusInput::WriteCompleted);
            for message in envelopes.into_iter().flat_map(|envelope| envelope.messages) {
                match message {
                    Message::Consensus(ConsensusMessage::Vertex(vertex)) => proposal = Some(vertex),
                    Message::Consensus(ConsensusMessage::Held(slots)) => {
                        self.announced_slots.extend(slots)
                    }
                    _ => {}
                }
            }
        }
        proposal
    }
}

fn has_edge(child: &Vertex, parent: &Vertex) -> bool {
    let mut groups =
        child.edges.iter().filter(|group| child.get_parent_round(group) == parent.round);
    groups.any(|group| group.parents.contains(parent.author))
}

#[test]
fn avoids_an_author_only_if_a_majority_reports_it_and_at_most_f_others() {
    for (report_count, first_suspect, is_referenced) in [(3, 6, true), (4, 5, false), (4, 4, true)]
    {
        let mut proposer = TestProposer::new();
        let suspected = (first_suspect..7).map(ServerIndex).collect();
        let vertices = proposer.sign_reports(&[], report_count, suspected);
        let proposal = proposer.propose_after(&vertices).unwrap();
        assert_eq!(
            has_edge(&proposal, &vertices[5]),
            is_referenced,
            "{report_count} {suspected:?}"
        );
    }
}

#[test]
fn reports_an_author_until_it_has_sent_16_vertices_after_a_fetched_one() {
    let mut proposer = TestProposer::new();
    let mut vertices = proposer.fixture.sign_round(&[]);
    let message = ConsensusMessage::Vertex(vertices[5].clone());
    receive_message(&mut proposer.server, proposer.now, 1, message);
    for index in 0..=17 {
        let broadcasts = &vertices[..if index == 0 { 5 } else { 6 }];
        let suspected = proposer.propose_after(broadcasts).unwrap().suspected;
        assert_eq!(suspected, (1..17).contains(&index).then_some(SUSPECT).into_iter().collect());
        vertices = proposer.fixture.sign_round(&vertices);
    }
}

#[test]
fn reports_a_timely_author_for_2_seconds_after_it_has_exceeded_the_limits_on_reads() {
    let mut proposer = TestProposer::new();
    proposer.server.handle_input(proposer.now, ConsensusInput::Flooding(SUSPECT));
    let (end, mut vertices) = (proposer.now + Duration::from_secs(2), Vec::new());
    for _ in 0..12 {
        vertices = proposer.fixture.sign_round(&vertices);
        let suspected = proposer.propose_after(&vertices).unwrap().suspected;
        assert_eq!(suspected.contains(SUSPECT), proposer.now < end);
    }
}

#[test]
fn reports_no_timely_author_whose_vertex_another_peer_has_sent_first() {
    let mut proposer = TestProposer::new();
    let vertices = proposer.fixture.sign_round(&[]);
    let message = ConsensusMessage::Vertex(vertices[5].clone());
    receive_message(&mut proposer.server, proposer.now, 1, message);
    assert!(proposer.propose_after(&[]).is_none());
    assert_eq!(proposer.propose_after(&vertices).unwrap().suspected, ServerSet::EMPTY);
}

#[test]
fn reports_no_author_whose_own_copy_misses_only_one_proposal() {
    let mut proposer = TestProposer::new();
    let first_round = proposer.fixture.sign_round(&[]);
    proposer.propose_after(&first_round[..5]).unwrap();
    let message = ConsensusMessage::Vertex(first_round[5].clone());
    receive_message(&mut proposer.server, proposer.now, 1, message);
    assert!(proposer.propose_after(&[]).is_none());
    let vertices = [&first_round[5..], &proposer.fixture.sign_round(&first_round)].concat();
    assert_eq!(proposer.propose_after(&vertices).unwrap().suspected, ServerSet::EMPTY);
}

#[test]
fn late_authors_cannot_make_every_round_last_the_stall_timeout_while_another_is_avoided() {
    let mut proposer = TestProposer::new();
    let mut vertices = proposer.sign_round(&[]);
    proposer.propose_after(&vertices).unwrap();
    // Servers 4 and 5 send each vertex just before the timeout, or else after the proposal.
    let started_at = proposer.now;
    for _ in 0..20 {
        proposer.announce_slot(&[1, 2, 3], vertices[5].round.0, SUSPECT.0);
        vertices = proposer.sign_round(&vertices[..5]);
        let timely = [&vertices[..3], &vertices[5..]].concat();
        let mut proposal = proposer.propose_after(&timely);
        let wait_count = proposer.server.view.timing.get_stall_timeout().as_millis() / 200 - 2;
        for _ in 0..wait_count {
            proposal = proposal.or_else(|| proposer.propose_after(&[]));
        }
        receive_broadcasts(&mut proposer.server, proposer.now, &vertices[3..5]);
        proposal.or_else(|| proposer.propose_after(&[])).unwrap();
    }
    let mean_duration = (proposer.now - started_at) / 20;
    assert!(mean_duration < ROUND_DURATION * 5 / 2, "{mean_duration:?}");
}

#[test]
fn reports_an_author_without_a_vertex_in_two_rounds() {
    let mut proposer = TestProposer::new();
    let mut vertices = Vec::new();
    let reports = [6, 5, 5, 6].map(|author_count| {
        vertices = proposer.fixture.sign_round(&vertices)[..author_count].to_vec();
        proposer.propose_after(&vertices).unwrap().suspected.contains(SUSPECT)
    });
    assert_eq!(reports, [false, false, true, false]);
}

#[test]
fn releases_a_vertex_at_once_if_a_quorum_holds_it_and_periodically_if_a_majority_does() {
    let cases = [(&[1, 6][..], None), (&[1, 2], Some(Round(5))), (&[1, 2, 3], Some(Round(3)))];
    for (senders, expected_round) in cases {
        let mut proposer = TestProposer::new();
        let mut vertices = proposer.sign_round(&[]);
        let held = vertices[5].clone();
        proposer.propose_after(&vertices).unwrap();
        assert_eq!(proposer.announced_slots, [(Round(1), ServerSet::from_iter([SUSPECT]))]);
        proposer.announce_slot(senders, 1, 6);
        let child = (0..8).find_map(|_| {
            vertices = proposer.sign_round(&vertices[..5]);
            proposer.propose_after(&vertices).filter(|proposal| has_edge(proposal, &held))
        });
        assert_eq!(child.map(|child| child.round), expected_round, "{senders:?}");
    }
}

#[test]
fn releases_the_vertex_of_one_of_f_avoided_authors_without_the_faulty_servers() {
    let mut proposer = TestProposer::with_size(10);
    let avoided = (7..10).map(ServerIndex).collect();
    let mut vertices = proposer.sign_reports(&[], 6, avoided);
    let held = vertices[8].clone();
    assert!(!has_edge(&proposer.propose_after(&vertices).unwrap(), &held));
    // Servers 4 to 6 are faulty, and announce nothing.
    proposer.announce_slot(&[1, 2, 3], 1, 9);
    assert!((0..4).any(|_| {
        vertices = proposer.sign_reports(&vertices[..7], 6, avoided);
        proposer.propose_after(&vertices[..7]).is_some_and(|it| has_edge(&it, &held))
    }));
}

#[test]
fn avoids_a_requested_parent_that_a_majority_lacks_before_any_report() {
    for (is_requested, lacking_count, is_avoided) in
        [(true, 4, true), (true, 3, false), (false, 4, false)]
    {
        let mut proposer = TestProposer::new();
        let first_round = proposer.fixture.sign_round(&[]);
        proposer.propose_after(&first_round).unwrap();
        let mut vertices = proposer.fixture.sign_round(&first_round);
        vertices[..lacking_count]
            .clone_from_slice(&proposer.fixture.sign_round(&first_round[..5])[..lacking_count]);
        if is_requested {
            let authors = Box::new(ServerSet::from_iter([SUSPECT]));
            let request = ConsensusMessage::VerticesRequest { round: Round(1), authors };
            receive_message(&mut proposer.server, proposer.now, 1, request);
        }
        let avoided_flags = [(); 3].map(|()| {
            let proposal = proposer.propose_after(&vertices).unwrap();
            vertices = proposer.fixture.sign_round(&vertices[..5]);
            !proposal.get_strong_parents().contains(SUSPECT)
        });
        assert_eq!(
            avoided_flags,
            [is_avoided, is_avoided, false],
            "{is_requested} {lacking_count}"
        );
    }
}

#[test]
fn reports_an_author_that_references_an_equivocator_after_the_gossip() {
    let mut proposer = TestProposer::new();
    let mut vertices = proposer.fixture.sign_round(&[]);
    send_proof(&mut proposer, &vertices[5]);
    let reports = [(); 4].map(|()| {
        let suspected = proposer.propose_after(&vertices).unwrap().suspected;
        let children = proposer.fixture.sign_round(&vertices[..5]);
        vertices = [&children[..4], &proposer.fixture.sign_round(&vertices)[4..]].concat();
        suspected.contains(ServerIndex(5))
    });
    assert_eq!(reports, [false, false, false, true]);
}

#[test]
fn fills_a_round_whose_quorum_would_otherwise_need_a_held_vertex() {
    let mut proposer = TestProposer::new();
    let first_round = proposer.sign_round(&[]);
    let second_round = proposer.sign_round(&first_round[..5]);
    let vertices = [&first_round, &second_round[1..]].concat();
    assert_eq!(proposer.propose_after(&vertices).unwrap().round, Round(2));
    let proposal = proposer.propose_after(&[]).unwrap();
    assert!(proposal.round == Round(3) && !has_edge(&proposal, &second_round[5]));
}

#[test]
fn holds_the_child_of_a_held_vertex_unless_the_quorum_needs_it() {
    for (child_count, is_released) in [(1, false), (3, true)] {
        let mut proposer = TestProposer::new();
        let first_round = proposer.sign_round(&[]);
        proposer.propose_after(&first_round).unwrap();
        let mut vertices = proposer.sign_round(&first_round[..5]);
        vertices[..child_count].clone_from_slice(&proposer.sign_round(&first_round)[..child_count]);
        let proposal = proposer.propose_after(&vertices).unwrap();
        assert_eq!(has_edge(&proposal, &vertices[0]), is_released);
    }
}

#[test]
fn waits_for_an_expected_vertex_only_if_it_can_replace_the_children_of_a_held_one() {
    for (child_count, is_proposed) in [(1, false), (2, true)] {
        let mut proposer = TestProposer::new();
        let first_round = proposer.sign_round(&[]);
        proposer.propose_after(&first_round).unwrap();
        let mut vertices = proposer.sign_round(&first_round[..5]);
        vertices[..child_count].clone_from_slice(&proposer.sign_round(&first_round)[..child_count]);
        // The vertex of server 5 is expected.
        assert_eq!(proposer.propose_after(&vertices[..4]).is_some(), is_proposed);
    }
}

#[test]
fn releases_a_vertex_that_adds_an_equivocators_only_if_a_quorum_holds_it() {
    for (senders, is_released) in [(&[1, 2][..], false), (&[1, 2, 3], true)] {
        let mut proposer = TestProposer::new();
        let first_round = proposer.fixture.sign_round(&[]);
        send_proof(&mut proposer, &first_round[5]);
        let own_vertex = proposer.propose_after(&first_round).unwrap();
        let held = proposer.fixture.sign_vertex(5, &first_round, |_| {});
        let mut vertices = proposer.fixture.sign_round(&first_round[..5]);
        vertices[4] = held.clone();
        let mut parents = [&[own_vertex], &vertices[..4]].concat();
        let mut proposal = proposer.propose_after(&vertices[..5]).unwrap();
        proposer.announce_slot(senders, 2, 5);
        let has_held_edge = (0..4).any(|_| {
            let vertices = proposer.fixture.sign_round(&parents);
            parents = [&[proposal.clone()], &vertices[..4]].concat();
            proposal = proposer.propose_after(&vertices[..4]).unwrap();
            has_edge(&proposal, &held)
        });
        assert_eq!(has_held_edge, is_released, "{senders:?}");
    }
}

#[test]
fn releases_no_vertex_that_adds_a_long_chain_of_an_equivocator() {
    for (link_count, is_released) in [(3, true), (4, false)] {
        let mut proposer = TestProposer::new();
        let mut vertices = proposer.fixture.sign_round(&[]);
        send_proof(&mut proposer, &vertices[5]);
        for index in 1..=link_count {
            proposer.propose_after(&vertices).unwrap();
            let author = if index < link_count { 6 } else { 5 };
            let child = proposer.fixture.sign_vertex(author, &vertices, |_| {});
            vertices = proposer.fixture.sign_round(&vertices[..5]);
            vertices[usize::from(author) - 1] = child;
        }
        proposer.announce_slot(&[1, 2, 3, 4], link_count + 1, 5);
        let proposal = proposer.propose_after(&vertices).unwrap();
        assert_eq!(has_edge(&proposal, &vertices[4]), is_released);
    }
}

/// Returns the number of half intervals for which the proposal of round 3 waits, while the quorum of
/// 31 servers needs six expected vertices, or those of avoided authors with `hidden_count` held parents.
fn count_wait_steps(hidden_count: usize, announcer_count: u16, has_arrivals: bool) -> usize {
    let mut proposer = TestProposer::with_size(31);
    let first_round = proposer.sign_reports(&[], 20, (21..31).map(ServerIndex).collect());
    let own_vertex = proposer.propose_after(&first_round).unwrap();
    assert_eq!(own_vertex.get_strong_parents().len(), 21);
    for author in 21..31 {
        proposer.announce_slot(&Vec::from_iter(1..=announcer_count), 1, author);
    }
    let sign_round = |count: usize| {
        let own_parent = proposer.server.get_dag().get_first_version(Round(1), ServerIndex(0));
        let parents = [&[own_parent.unwrap().clone()], &first_round[..count]].concat();
        proposer.sign_reports(&parents, 20, (21..31).map(ServerIndex).collect())
    };
    let (trusted, avoided) = (sign_round(20), sign_round(20 + hidden_count));
    let mut late = trusted[14..19].iter().filter(|_| has_arrivals);
    assert!(proposer.propose_after(&[&trusted[..14], &avoided[20..]].concat()).is_none());
    (1..)
        .find(|step| {
            let vertices = Vec::from_iter((step % 2 == 1).then(|| late.next()).flatten().cloned());
            proposer.propose_with_delay(ROUND_DURATION / 2, &vertices).is_some()
        })
        .unwrap()
}

#[test]
fn the_wait_for_a_quorum_grows_with_the_rare_vertices_that_it_keeps_out() {
    assert_eq!([count_wait_steps(0, 9, true), count_wait_steps(10, 9, true)], [6, 10]);
    assert_eq!(count_wait_steps(10, 10, true), 6, "f + 1 servers hold the parents");
}

#[test]
fn the_wait_for_a_quorum_ends_an_interval_after_the_last_arrival() {
    assert_eq!(count_wait_steps(10, 9, false), 2);
}

/// Returns a proposer whose quorum needs the missing vertex of server 4, or the last of `chain_length`
/// held vertices of [`SUSPECT`], and the vertices of that round by author. The `witnesses` announce
/// the vertex before that one.
fn create_sole_holder(chain_length: u64, witnesses: &[u16]) -> (TestProposer, Vec<Arc<Vertex>>) {
    let mut proposer = TestProposer::new();
    let mut vertices = proposer.sign_round(&[]);
    let mut own_vertex = None;
    for _ in 1..chain_length {
        own_vertex = proposer.propose_after(&vertices);
        assert!(own_vertex.is_some());
        let chain_tip = proposer.sign_round(&vertices).remove(5);
        vertices = proposer.sign_round(&vertices[..5]);
        vertices[5] = chain_tip;
    }
    proposer.announce_slot(witnesses, chain_length - 1, SUSPECT.0);
    assert!(proposer.propose_after(&[&vertices[..3], &vertices[5..]].concat()).is_none());
    assert!(proposer.propose_with_delay(ROUND_DURATION / 2, &[]).is_none());
    (proposer, own_vertex.into_iter().chain(vertices).collect())
}

/// Returns the number of intervals for which the proposer of [`create_sole_holder`] waits.
fn count_sole_holder_intervals(chain_length: u64, witnesses: &[u16], announcers: &[u16]) -> usize {
    let (mut proposer, _) = create_sole_holder(chain_length, witnesses);
    proposer.announce_slot(announcers, chain_length, SUSPECT.0);
    (1..).find(|_| proposer.propose_after(&[]).is_some()).unwrap()
}

#[test]
fn a_peer_in_the_next_round_ends_the_wait_of_a_sole_holder_only_with_an_accepted_vertex() {
    // The ordinary wait then ends an interval after the arrival of that vertex.
    for (last_parent, expected_count) in [(4, 20), (SUSPECT.as_usize(), 2)] {
        let (mut proposer, vertices) = create_sole_holder(5, &[]);
        proposer.announce_slot(&[1], 5, SUSPECT.0);
        let parents = [0, 1, 2, 3, last_parent].map(|author| vertices[author].clone());
        let next_vertex = [proposer.sign_round(&parents).remove(1)];
        let interval_count = (1..).find(|_| proposer.propose_after(&next_vertex).is_some());
        assert_eq!(interval_count, Some(expected_count), "last parent {last_parent}");
    }
}

#[test]
fn a_sole_holder_waits_while_most_peers_lack_the_predecessor_of_a_held_vertex() {
    assert_eq!(count_sole_holder_intervals(2, &[], &[]), 20);
    assert_eq!(count_sole_holder_intervals(2, &[1], &[]), 1);
    assert_eq!(count_sole_holder_intervals(2, &[], &[1, 2]), 1);
}

#[test]
fn a_sole_holder_waits_while_most_peers_have_the_predecessor_only_on_request() {
    for (requesters, expected_count) in [(&[1, 2][..], 1), (&[1, 2, 3], 20)] {
        let (mut proposer, _) = create_sole_holder(2, &[1, 2, 3]);
        for requester in requesters {
            let authors = Box::new(ServerSet::from_iter([SUSPECT]));
            let request = ConsensusMessage::VerticesRequest { round: Round(1), authors };
            receive_message(&mut proposer.server, proposer.now, *requester, request);
        }
        let interval_count = (1..).find(|_| proposer.propose_after(&[]).is_some());
        assert_eq!(interval_count, Some(expected_count), "{requesters:?}");
    }
}

#[test]
fn a_sole_holder_waits_for_no_disconnected_peer() {
    let (mut proposer, _) = create_sole_holder(2, &[]);
    for peer in [4, 5].map(ServerIndex) {
        let input = ConsensusInput::Link { peer, event: LinkEvent::Disconnected };
        proposer.server.handle_input(proposer.now, input);
    }
    assert!(proposer.propose_after(&[]).is_some());
}

#[test]
fn a_sole_holder_waits_for_an_honest_author_that_is_avoided_instead_of_a_liar() {
    let mut proposer = TestProposer::new();
    // Server 4 is slow, and servers 5 and 6 send their vertices only to server 0.
    let avoided = [4, 6].map(ServerIndex).into_iter().collect();
    let first_round = proposer.sign_reports(&[], 4, avoided);
    let own_vertex = proposer.server.view.dag.get_first_version(Round(1), ServerIndex(0)).unwrap();
    let parents = [std::slice::from_ref(own_vertex), &first_round].concat();
    proposer.propose_after(&first_round).unwrap();
    let [public, hidden] = [5, 7].map(|count| proposer.sign_reports(&parents[..count], 4, avoided));
    let mut vertices = [&public[..3], &hidden[4..]].concat();
    assert!((0..10).all(|_| proposer.propose_after(&std::mem::take(&mut vertices)).is_none()));
    let proposal = proposer.propose_after(&public[3..4]).unwrap();
    assert_eq!(proposal.get_strong_parents(), ServerSet::from_prefix(5));
}

#[test]
fn avoids_f_authors_if_more_have_the_same_number_of_reports() {
    let mut proposer = TestProposer::new();
    let vertices = proposer.sign_reports(&[], 4, (4..7).map(ServerIndex).collect());
    let parents = proposer.propose_after(&vertices).unwrap().get_strong_parents();
    assert_eq!(parents.len(), 5);
}

#[test]
fn an_absent_follower_is_not_avoided_instead_of_an_author_with_fewer_reports() {
    let mut proposer = TestProposer::with_size(10);
    let lease = ConsensusMessage::FollowerLease { is_active: true };
    receive_message(&mut proposer.server, proposer.now, 9, lease);
    let with_follower = proposer.sign_reports(&[], 8, (6..10).map(ServerIndex).collect());
    let only_follower = proposer.sign_reports(&[], 8, ServerSet::from_iter([ServerIndex(9)]));
    proposer.propose_after(&[&with_follower[..6], &only_follower[6..8]].concat());
    assert_eq!(proposer.server.proposer.get_avoided(), (6..9).map(ServerIndex).collect());
}

#[test]
fn a_hidden_chain_waits_for_the_announcements_of_a_weak_quorum() {
    assert_eq!(count_sole_holder_intervals(5, &[1], &[1]), 20);
    assert_eq!(count_sole_holder_intervals(5, &[1], &[1, 2]), 1);
}

#[test]
fn a_sole_source_waits_for_more_vertices_if_its_quorum_needs_the_requested_authors() {
    for is_requested in [false, true] {
        let mut proposer = TestProposer::new();
        let first_round = proposer.fixture.sign_round(&[]);
        let own_vertex = proposer.server.view.dag.get_first_version(Round(1), ServerIndex(0));
        let public_parents = [&[own_vertex.unwrap().clone()], &first_round[..4]].concat();
        proposer.propose_after(&first_round).unwrap();
        // Servers 5 and 6 send their vertices only to server 0.
        let mut vertices = proposer.fixture.sign_round(&public_parents);
        let all_parents = [&public_parents[..], &first_round[4..]].concat();
        vertices[4..].clone_from_slice(&proposer.fixture.sign_round(&all_parents)[4..]);
        if is_requested {
            let authors = Box::new((5..7).map(ServerIndex).collect());
            let request = ConsensusMessage::VerticesRequest { round: Round(1), authors };
            receive_message(&mut proposer.server, proposer.now, 1, request);
        }
        // Only three of the vertices that have arrived lack them, which is no majority.
        let proposal = proposer.propose_after(&vertices[1..]);
        assert_eq!(proposal.is_none(), is_requested);
        let proposal = proposal.or_else(|| proposer.propose_after(&vertices)).unwrap();
        assert_eq!(has_edge(&proposal, &vertices[5]), !is_requested);
    }
}

#[test]
fn an_equivocator_completes_a_quorum_only_after_16_stall_timeouts_unless_peers_are_inactive() {
    let interval_count = Duration::from_secs(2).div_duration_f64(ROUND_DURATION).ceil() as usize;
    let tips = || Some(ConsensusMessage::Tips(Vec::new()));
    for (event, message, expected_index) in [
        (LinkEvent::Connected, tips(), 80),
        (LinkEvent::Connected, None, 15),
        (LinkEvent::Connected, Some(ConsensusMessage::DiskLost), interval_count),
        (LinkEvent::Disconnected, None, interval_count),
    ] {
        let mut proposer = TestProposer::new();
        let mut vertices = proposer.fixture.sign_round(&[]);
        send_proof(&mut proposer, &vertices[5]);
        for peer in vertices.drain(3..5).map(|vertex| vertex.author) {
            proposer.server.handle_input(proposer.now, ConsensusInput::Link { peer, event });
        }
        let proposals = [(); 81].map(|()| {
            for (peer, message) in [4, 5].into_iter().zip(message.iter().cycle()) {
                receive_message(&mut proposer.server, proposer.now, peer, message.clone());
            }
            proposer.propose_after(&vertices)
        });
        let index = proposals.iter().position(Option::is_some);
        assert_eq!(index, Some(expected_index), "{event:?}, {message:?}");
    }
}

#[test]
fn a_stalled_server_announces_no_vertex_while_its_disk_is_blocked() {
    for is_blocked in [false, true] {
        let mut proposer = TestProposer::new();
        let vertices = proposer.fixture.sign_round(&[]);
        proposer.now += ROUND_DURATION;
        receive_broadcasts(&mut proposer.server, proposer.now, &vertices);
        poll_messages(&mut proposer.server, proposer.now);
        if !is_blocked {
            proposer.server.handle_input(proposer.now, ConsensusInput::WriteCompleted);
        }
        let messages = (1..=20).flat_map(|index| {
            poll_messages(&mut proposer.server, proposer.now + ROUND_DURATION * index)
        });
        let tip_count = messages.filter(|it| matches!(it.1, ConsensusMessage::Tips(_))).count();
        assert_eq!(tip_count == 0, is_blocked, "{tip_count} announcements");
    }
}

#[test]
fn counts_the_reports_that_arrive_while_a_proposal_waits() {
    let mut proposer = TestProposer::with_size(10);
    let first_round = proposer.sign_reports(&[], 6, ServerSet::from_iter([ServerIndex(9)]));
    proposer.propose_after(&first_round).unwrap();
    let vertices = proposer.sign_reports(&first_round[..8], 6, (8..10).map(ServerIndex).collect());
    assert!(proposer.propose_after(&[&vertices[..4], &vertices[7..]].concat()).is_none());
    assert!(!has_edge(&proposer.propose_after(&vertices[4..7]).unwrap(), &vertices[7]));
}

/// Gives the server of `proposer` a proof against the author of `vertex`.
fn send_proof(proposer: &mut TestProposer, vertex: &Arc<Vertex>) {
    let versions = [vertex.clone(), sign_twin(&proposer.fixture, vertex, 1)];
    receive_message(
        &mut proposer.server,
        proposer.now,
        1,
        ConsensusMessage::Equivocation(versions),
    );
}

#[test]
fn a_burst_of_proofs_delays_the_proposal_by_a_pacing_interval() {
    for (proof_count, expected_index) in [(1, 0), (2, 1)] {
        let mut proposer = TestProposer::new();
        let vertices = proposer.fixture.sign_round(&[]);
        proposer.now += ROUND_DURATION;
        vertices[4..4 + proof_count].iter().for_each(|vertex| send_proof(&mut proposer, vertex));
        proposer.now -= ROUND_DURATION;
        let proposals = [(); 2].map(|()| proposer.propose_after(&vertices));
        assert_eq!(proposals.iter().position(Option::is_some), Some(expected_index));
    }
}

#[test]
fn requests_the_parents_of_a_pending_vertex_once_its_author_is_no_longer_avoided() {
    let mut proposer = TestProposer::new();
    let first_round = proposer.sign_round(&[]);
    proposer.propose_after(&first_round[..5]).unwrap();
    let count_requests = |proposer: &mut TestProposer| {
        let polls =
            [0, 1].map(|it| poll_messages(&mut proposer.server, proposer.now + it * STEP * 4));
        let is_request = |(peer, message): &&(u16, ConsensusMessage)| {
            *peer == SUSPECT.0 && matches!(message, ConsensusMessage::VerticesRequest { .. })
        };
        polls.iter().flatten().filter(is_request).count()
    };
    assert_eq!(count_requests(&mut proposer), 0);
    proposer.now += STEP * 4;
    let child = proposer.fixture.sign_vertex(SUSPECT.0, &first_round, |_| {});
    receive_broadcasts(&mut proposer.server, proposer.now, &[child]);
    assert_eq!(count_requests(&mut proposer), 0);

    proposer.propose_after(&proposer.fixture.sign_round(&first_round[..5])[..5]).unwrap();
    assert_eq!(count_requests(&mut proposer), 1);
}

#[test]
fn an_avoided_author_that_references_an_equivocator_completes_a_quorum_late_while_a_peer_lags() {
    let mut proposer = TestProposer::new();
    let suspected = ServerSet::from_iter([ServerIndex(5)]);
    let mut vertices = proposer.sign_reports(&[], 3, suspected);
    send_proof(&mut proposer, &vertices[5]);
    proposer.propose_after(&vertices).unwrap();
    // Server 4 sends one report and then lags, so it is not expected after round 4.
    let mut wait_counts = Vec::new();
    for round in 2..8 {
        vertices = proposer.sign_reports(&vertices, 4, suspected);
        if round > 2 {
            vertices.remove(3);
        }
        wait_counts.push((0..100).position(|_| proposer.propose_after(&vertices).is_some()));
    }
    assert!(wait_counts[3..].iter().all(|count| *count >= Some(5)), "{wait_counts:?}");
}

#[test]
fn sends_the_proof_to_a_peer_that_still_references_the_equivocator() {
    let mut proposer = TestProposer::new();
    let mut vertices = proposer.fixture.sign_round(&[]);
    send_proof(&mut proposer, &vertices[5]);
    let proof_counts = [(); 3].map(|()| {
        proposer.propose_after(&vertices);
        let child = proposer.fixture.sign_vertex(5, &vertices, |_| {});
        vertices = proposer.fixture.sign_round(&vertices[..5]);
        vertices[4] = child.clone();
        receive_broadcasts(&mut proposer.server, proposer.now, &[child]);
        let messages = poll_messages(&mut proposer.server, proposer.now).into_iter();
        messages.filter(|it| matches!(it, (5, ConsensusMessage::Equivocation(_)))).count()
    });
    assert_eq!(proof_counts, [0, 0, 1]);
}

/// Signs a vertex of the round of `rounds[0]`, with an edge to server 1 in each older one of `rounds`.
fn sign_wide_vertex(
    fixture: &Fixture,
    author: u16,
    rounds: &[Vec<Arc<Vertex>>],
    group_count: u16,
) -> Arc<Vertex> {
    fixture.sign_vertex(author, &rounds[1][..5], |body| {
        body.edges.extend((2..=group_count).map(|depth| {
            let parent = &rounds[usize::from(depth)][0];
            let parents = ServerSet::from_iter([parent.author]);
            let parents_digest = hash_parents(&[parent.get_digest().0]);
            EdgeGroup { depth, parents, unacknowledged: parents, parents_digest }
        }));
    })
}

#[test]
fn the_children_of_a_held_vertex_complete_a_quorum_before_a_wide_vertex() {
    let mut proposer = TestProposer::new();
    let mut rounds = vec![proposer.sign_round(&[])];
    for _ in 0..17 {
        proposer.propose_after(&rounds[0]).unwrap();
        rounds.insert(0, proposer.sign_round(&rounds[0][..5]));
    }
    let wide = sign_wide_vertex(&proposer.fixture, 5, &rounds, 17);
    let children = proposer.sign_round(&rounds[1]);
    let vertices = [&children[..2], &rounds[0][2..4], std::slice::from_ref(&wide)].concat();
    let proposal = proposer.propose_after(&vertices).unwrap();
    assert!(has_edge(&proposal, &children[0]) && !has_edge(&proposal, &wide));
}

#[test]
fn holds_a_vertex_with_more_than_16_edge_groups() {
    for (group_count, is_referenced) in [(16, true), (17, false)] {
        let mut proposer = TestProposer::new();
        let mut rounds = vec![proposer.fixture.sign_round(&[])];
        for _ in 0..17 {
            proposer.propose_after(&rounds[0]).unwrap();
            rounds.insert(0, proposer.fixture.sign_round(&rounds[0]));
        }
        let wide = sign_wide_vertex(&proposer.fixture, 6, &rounds, group_count);
        rounds[0][5] = wide.clone();
        assert_eq!(has_edge(&proposer.propose_after(&rounds[0]).unwrap(), &wide), is_referenced);
    }
}

#[test]
fn holds_a_vertex_with_an_invented_edge_until_the_floor_is_far_above_it() {
    for is_invented in [false, true] {
        let mut proposer = TestProposer::new();
        let mut rounds = vec![proposer.fixture.sign_round(&[])];
        for _ in 0..15 {
            proposer.propose_after(&rounds[0]).unwrap();
            rounds.insert(0, proposer.fixture.sign_round(&rounds[0]));
        }
        let vertex = proposer.fixture.sign_vertex(6, &rounds[1], |body| {
            let parents = ServerSet::from_iter([ServerIndex(1)]);
            let digest = if is_invented { [1; 32] } else { rounds[15][0].get_digest().0 };
            let parents_digest = hash_parents(&[digest]);
            body.edges.push(EdgeGroup {
                depth: 15,
                parents,
                unacknowledged: parents,
                parents_digest,
            });
        });
        rounds[0][5] = vertex.clone();
        proposer.announce_slot(&[1, 2, 3, 4, 5], 16, 6);
        let mut vertices = rounds.swap_remove(0);
        let floor = [1, 5, 10, 11].into_iter().find(|floor| {
            proposer.server.view.dag.raise_floor(Round(*floor), Round(0));
            let proposal = proposer.propose_after(&vertices).unwrap();
            vertices = proposer.fixture.sign_round(&vertices[..5]);
            has_edge(&proposal, &vertex)
        });
        assert_eq!(floor, Some(if is_invented { 11 } else { 1 }));
    }
}

#[test]
fn a_proof_of_a_future_round_excludes_nobody() {
    let mut proposer = TestProposer::new();
    let vertices = proposer.fixture.sign_round(&[]);
    let vertex = proposer.fixture.sign_vertex(6, &vertices, |body| body.round = Round(1 << 40));
    send_proof(&mut proposer, &vertex);
    assert_eq!(proposer.server.view.get_excluded(), ServerSet::EMPTY);
}

#[test]
fn gives_an_edge_to_a_late_vertex_that_its_parents_already_reach() {
    let mut proposer = TestProposer::new();
    let first_round = proposer.fixture.sign_round(&[]);
    proposer.propose_after(&first_round[..5]).unwrap();
    let vertices = [&first_round[5..], &proposer.fixture.sign_round(&first_round)].concat();
    assert!(has_edge(&proposer.propose_after(&vertices).unwrap(), &first_round[5]));
}

#[test]
fn fills_no_round_below_the_signing_floor_of_a_late_recovery() {
    let fixture = Fixture::with_size(7);
    let mut server = fixture.start_paced_server();
    let nonce = poll_messages(&mut server, Timestamp::ZERO).iter().find_map(|it| match it.1 {
        ConsensusMessage::RecoveryRequest { nonce } => Some(nonce),
        _ => None,
    });
    let build_reply = |round, latest_vertex| {
        let (nonce, round) = (nonce.unwrap(), Round(round));
        ConsensusMessage::RecoveryReply(RecoveryReply {
            nonce,
            round,
            latest_vertex,
            sender_state: HandshakeState::Signing,
        })
    };
    (1..5)
        .for_each(|peer| receive_message(&mut server, Timestamp::ZERO, peer, build_reply(0, None)));
    let mut proposer =
        TestProposer { fixture, server, now: Timestamp::ZERO, announced_slots: Vec::new() };
    proposer.propose_after(&[]).unwrap();

    // Rounds 3 and 4 have a quorum only with the avoided author.
    let mut vertices = proposer.sign_round(&[]);
    let lost_vertex = proposer.fixture.sign_vertex(0, &vertices[..5], |_| {});
    vertices.extend(proposer.sign_round(&vertices[..5]));
    vertices.extend_from_slice(&proposer.sign_round(&vertices[6..11])[1..]);
    vertices.extend_from_slice(&proposer.sign_round(&vertices[12..])[1..]);
    receive_message(&mut proposer.server, proposer.now, 5, build_reply(3, Some(lost_vertex)));
    let proposal = proposer.propose_after(&vertices);
    let proposal = proposal.or_else(|| (0..10).find_map(|_| proposer.propose_after(&[])));
    assert_eq!(proposer.server.recovery.get_signing_floor(), Round(4));
    assert_eq!(proposal.unwrap().round, Round(5));
}

#[test]
fn serves_an_own_vertex_only_once_it_is_durable() {
    let mut server = Fixture::new().start_paced_server();
    finish_recovery(&mut server);
    server.poll_outputs(Timestamp::ZERO);
    let id = server.get_dag().get_first_version(Round(1), ServerIndex(0)).unwrap().get_id();
    for expected_count in [0, 2] {
        let authors = Box::new(ServerSet::from_iter([id.author]));
        let slot_request = ConsensusMessage::VerticesRequest { round: id.round, authors };
        for request in [slot_request, ConsensusMessage::VersionsRequest(vec![id])] {
            receive_message(&mut server, Timestamp::ZERO, 1, request);
        }
        let messages = poll_messages(&mut server, Timestamp::ZERO).into_iter();
        let vertices = messages.filter(|(_, it)| matches!(it, ConsensusMessage::Vertex(_)));
        assert_eq!(vertices.count(), expected_count);
        server.handle_input(Timestamp::ZERO, ConsensusInput::WriteCompleted);
    }
}

#[test]
fn a_verification_backlog_delays_a_proposal_until_a_quorum_is_ahead_or_the_limit_passes() {
    let limit = ConsensusConfig::for_committee(Committee::new(7).unwrap()).max_round_interval;
    for (ahead_count, delay, is_proposed) in
        [(4, limit / 2, false), (4, limit, true), (5, limit / 2, true)]
    {
        let mut proposer = TestProposer::new();
        let (fixture, server) = (&proposer.fixture, &mut proposer.server);
        let batch = fixture.sign_event().as_bytes().clone();
        let mut first_round = fixture.sign_round(&[]);
        first_round[0] =
            fixture.sign_vertex(1, &[], |body| body.batch = Some(BatchHeader::compute(&batch)));
        let second_round = fixture.sign_round(&first_round);
        let third_round = fixture.sign_round(&second_round);
        receive_message(server, proposer.now, 1, ConsensusMessage::Batch(Payload(batch)));
        assert!(proposer.propose_with_delay(Duration::ZERO, &first_round).is_none());
        assert!(proposer.propose_after(&[]).is_some());

        let vertices = [&second_round, &third_round[..ahead_count]].concat();
        let proposal = proposer.propose_with_delay(delay, &vertices);

        assert_eq!(proposal.is_some(), is_proposed, "{ahead_count} {delay:?}");
    }
}

#[test]
fn a_proposal_waits_for_an_expected_vertex_only_while_cpu_time_is_short() {
    for (cpu_wait_ms, vertex_count, is_proposed) in [(0, 5, true), (150, 5, false), (150, 6, true)]
    {
        let mut proposer = TestProposer::new();
        let mut config = ConsensusConfig::for_committee(Committee::new(7).unwrap());
        config.max_round_interval = Duration::from_secs(1);
        proposer.server.view.timing = Timing::new(config, proposer.now);
        let first_round = proposer.fixture.sign_round(&[]);
        let second_round = proposer.fixture.sign_round(&first_round);
        let input = ConsensusInput::CpuWait(Duration::from_millis(cpu_wait_ms));
        proposer.server.handle_input(proposer.now, input);
        proposer.propose_after(&first_round).unwrap();

        let proposal = proposer.propose_after(&second_round[..vertex_count]);

        assert_eq!(proposal.is_some(), is_proposed, "{cpu_wait_ms} {vertex_count}");
    }
}

/// Returns a proposer whose rounds may last 4 s, and the first round of the peers that have not crashed.
fn start_beside_crashes(crashed_count: u16) -> (TestProposer, Vec<Arc<Vertex>>) {
    let mut proposer = TestProposer::new();
    let mut config = ConsensusConfig::for_committee(Committee::new(7).unwrap());
    config.set_round_interval(ROUND_DURATION);
    config.max_round_interval = Duration::from_secs(4);
    proposer.server.view.timing = Timing::new(config, proposer.now);
    for peer in (7 - crashed_count..7).map(ServerIndex) {
        let input = ConsensusInput::Link { peer, event: LinkEvent::Disconnected };
        proposer.server.handle_input(proposer.now, input);
    }
    let mut first_round = proposer.sign_reports(&[], 0, ServerSet::EMPTY);
    first_round.truncate(6 - usize::from(crashed_count));
    (proposer, first_round)
}

#[test]
fn a_wait_for_a_core_lengthens_no_round_that_needs_every_voter() {
    for (crashed_count, is_proposed) in [(1, false), (2, true)] {
        let (mut proposer, first_round) = start_beside_crashes(crashed_count);
        proposer.server.handle_input(proposer.now, ConsensusInput::CpuWait(Duration::from_secs(1)));
        assert_eq!(proposer.propose_after(&first_round).is_some(), is_proposed, "{crashed_count}");
    }
}

#[test]
fn a_verification_backlog_delays_no_round_that_needs_every_voter() {
    for (crashed_count, is_proposed) in [(1, false), (2, true)] {
        let (mut proposer, mut first_round) = start_beside_crashes(crashed_count);
        let (fixture, server) = (&proposer.fixture, &mut proposer.server);
        let batch = fixture.sign_event().as_bytes().clone();
        first_round[0] =
            fixture.sign_vertex(1, &[], |body| body.batch = Some(BatchHeader::compute(&batch)));
        receive_message(server, proposer.now, 1, ConsensusMessage::Batch(Payload(batch)));
        assert!(proposer.propose_with_delay(Duration::ZERO, &first_round).is_none());
        let own_vertices = [
            proposer.server.view.authors.get_latest_vertex(ServerIndex(0)).cloned(),
            proposer.propose_after(&[]),
        ];
        // Four peers reach the third round, which are more than `f` and no quorum.
        let mut rounds = vec![first_round];
        for own_vertex in own_vertices {
            let parents = [&[own_vertex.unwrap()], &rounds.last().unwrap()[..]].concat();
            let sign_vertex = |author| proposer.fixture.sign_vertex(author, &parents, |_| {});
            rounds.push((1..=4).map(sign_vertex).collect());
        }

        let proposal = proposer.propose_with_delay(Duration::ZERO, &rounds[1..].concat());

        assert_eq!(proposal.is_some(), is_proposed, "{crashed_count}");
    }
}

#[test]
fn a_spare_voter_that_is_short_of_cpu_time_requests_parents_only_once_its_rounds_have_paused() {
    for (crashed_count, cpu_wait_ms, expected_ms) in
        [(0, 0, 0..200), (0, 260, 400..1000), (2, 260, 0..200)]
    {
        let (mut proposer, first_round) = start_beside_crashes(crashed_count);
        let input = ConsensusInput::CpuWait(Duration::from_millis(cpu_wait_ms));
        proposer.server.handle_input(proposer.now, input);
        proposer.propose_after(&first_round);
        let all_parents = proposer.fixture.sign_round(&proposer.fixture.sign_round(&[]));
        let child = proposer.fixture.sign_vertex(1, &all_parents, |_| {});
        receive_broadcasts(&mut proposer.server, proposer.now, &[child]);

        let request_ms = (0..1000).step_by(20).find(|delay_ms| {
            let now = proposer.now + Duration::from_millis(*delay_ms);
            let messages = poll_messages(&mut proposer.server, now);
            messages.iter().any(|(_, it)| matches!(it, ConsensusMessage::VerticesRequest { .. }))
        });

        assert!(request_ms.is_some_and(|it| expected_ms.contains(&it)), "{request_ms:?}");
    }
}
