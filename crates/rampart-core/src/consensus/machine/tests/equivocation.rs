//! The round trips, timeouts and memory that the onset of equivocation costs.

use super::*;
use crate::consensus::proposer::compute_fork_timeout;
use crate::consensus::synchronizer::TwinHints;
use crate::protocol::{AncestryRequest, ParentHint};

const ZERO: Timestamp = Timestamp::ZERO;

/// Two forks of the last two of seven servers, in which each vertex references one twin of each fork.
struct Forks {
    /// The vertices of servers 0 to 4 in rounds 1 to 4, which reference no fork.
    honest: Vec<Arc<Vertex>>,
    /// The vertices of the forks in ascending round, starting with the two pairs of round 1.
    forked: Vec<Arc<Vertex>>,
    /// A vertex of server 1 in round 5 that references the forks.
    child: Arc<Vertex>,
}

fn sign_twin(fixture: &Fixture, author: u16, parents: &[Arc<Vertex>], version: u8) -> Arc<Vertex> {
    fixture.sign_vertex(author, parents, |body| body.coin_share.0[0] = version)
}

fn sign_forks(fixture: &Fixture) -> Forks {
    let (mut honest, mut forked) = (Vec::<Arc<Vertex>>::new(), Vec::<Arc<Vertex>>::new());
    let (mut honest_parents, mut forked_parents) = (Vec::new(), [Vec::new(), Vec::new()]);
    for _ in 0..4 {
        let round: Vec<_> =
            (0..5).map(|author| fixture.sign_vertex(author, &honest_parents, |_| {})).collect();
        let twins = [(5, 0), (5, 1), (6, 0), (6, 1)].map(|(author, version)| {
            sign_twin(fixture, author, &forked_parents[usize::from(version)], version)
        });
        forked_parents = [[0, 3], [1, 2]]
            .map(|indexes| [&round[..], &indexes.map(|index| twins[index].clone())].concat());
        honest.extend(round.clone());
        forked.extend(twins);
        honest_parents = round;
    }
    Forks { honest, forked, child: fixture.sign_vertex(1, &forked_parents[1], |_| {}) }
}

fn build_proof(versions: &[Arc<Vertex>]) -> ConsensusMessage {
    ConsensusMessage::Equivocation([versions[0].clone(), versions[1].clone()])
}

/// Returns a server that has only the proofs and the pending child, and one that has accepted it.
fn start_requester_and_holder(fixture: &Fixture, forks: &Forks) -> (Consensus, Consensus) {
    let [mut requester, mut holder] =
        [(); 2].map(|()| fixture.start_server(build_records(&forks.honest)));
    for versions in forks.forked[..4].chunks(2) {
        receive_message(&mut requester, ZERO, 2, build_proof(versions));
    }
    requester.poll_outputs(ZERO);
    receive_message(&mut requester, ZERO, 1, ConsensusMessage::Vertex(forks.child.clone()));
    let dag = &mut holder.environment.view.dag;
    for vertex in forks.forked.iter().chain([&forks.child]) {
        let parents = forks.forked.iter().filter(|parent| parent.round + 1 == vertex.round);
        let twins: Vec<_> = parents.skip(1).step_by(2).map(|parent| parent.get_id()).collect();
        let is_match = |twin: &&VertexId| {
            dag.matches_group(twin.round, &vertex.edges[0], std::slice::from_ref(twin))
        };
        let twin_parents: Vec<_> = twins.iter().filter(is_match).copied().collect();
        dag.insert(vertex.clone(), &twin_parents);
    }
    holder.poll_outputs(ZERO);
    (requester, holder)
}

/// Passes the requests of `requester` to `holder`, which acts as server 1, and returns the replies.
fn collect_replies(
    requester: &mut Consensus,
    holder: &mut Consensus,
    now: Timestamp,
) -> Vec<ConsensusMessage> {
    for (_, request) in poll_messages(requester, now).into_iter().filter(|(peer, _)| *peer == 1) {
        receive_message(holder, now, 2, request);
    }
    let replies = poll_messages(holder, now).into_iter().filter(|(peer, _)| *peer == 2);
    replies.map(|(_, reply)| reply).collect()
}

#[test]
fn fetches_four_rounds_of_forks_in_one_round_trip() {
    let fixture = Fixture::with_size(7);
    let forks = sign_forks(&fixture);
    let (mut requester, mut holder) = start_requester_and_holder(&fixture, &forks);

    let replies = collect_replies(&mut requester, &mut holder, ZERO);
    // The proofs hold round 1.
    let is_vertex = |reply: &&ConsensusMessage| matches!(reply, ConsensusMessage::Vertex(_));
    assert_eq!(replies.iter().filter(is_vertex).count(), 2 + 4 + 4);
    replies.into_iter().for_each(|reply| receive_message(&mut requester, ZERO, 1, reply));
    requester.poll_outputs(ZERO);

    assert!(requester.get_dag().find_node(&forks.child.get_id()).is_some());
}

#[test]
fn falls_back_to_digest_lists_after_false_hints() {
    let fixture = Fixture::with_size(7);
    let forks = sign_forks(&fixture);
    let (mut requester, mut holder) = start_requester_and_holder(&fixture, &forks);
    let mut list_count = 0;
    for now in (0..40).map(|step| Duration::from_millis(5) * step) {
        for mut reply in collect_replies(&mut requester, &mut holder, now) {
            if let ConsensusMessage::ParentHint(hint) = &mut reply {
                hint.fingerprints.fill(0);
            }
            list_count += usize::from(matches!(reply, ConsensusMessage::Parents { .. }));
            receive_message(&mut requester, now, 1, reply);
        }
    }
    assert!(list_count > 0 && requester.get_dag().find_node(&forks.child.get_id()).is_some());
}

#[test]
fn drops_the_oldest_hints_of_a_peer_but_none_of_another() {
    let mut hints = TwinHints::new(Committee::new(400).unwrap());
    let build_id =
        |round| VertexId { round: Round(round), author: ServerIndex(1), digest: Digest::default() };
    let mut insert_hint = |sender, round, count| {
        let (vertex, fingerprints) = (build_id(round), vec![0; count]);
        hints.insert(
            ServerIndex(sender),
            ParentHint { vertex, authors: ServerSet::EMPTY, fingerprints },
        );
    };
    insert_hint(2, 0, 133);
    (0..10_000).for_each(|round| insert_hint(1, round, round as usize % 2 * 400));
    insert_hint(1, 10_000, 1 << 20);

    let rounds =
        (0..=10_000).filter(|round| hints.find(ServerIndex(1), &build_id(*round)).is_some());
    let rounds: Vec<_> = rounds.collect();
    assert!(rounds[0] > 9850 && rounds.last() == Some(&9999), "{rounds:?}");
    assert!(hints.find(ServerIndex(2), &build_id(0)).is_some());
}

#[test]
fn asks_a_peer_for_the_proofs_that_gossip_missed() {
    let fixture = Fixture::with_size(7);
    let forks = sign_forks(&fixture);
    let [mut requester, mut holder] = [(); 2].map(|()| fixture.start_server(Vec::new()));
    for versions in forks.forked[..4].chunks(2) {
        receive_message(&mut holder, ZERO, 3, build_proof(versions));
    }
    holder.poll_outputs(ZERO);
    let is_request =
        |(_, message): &(u16, _)| matches!(message, ConsensusMessage::ProofsRequest { .. });

    receive_message(&mut requester, ZERO, 3, build_proof(&forks.forked[..2]));
    let (_, request) = poll_messages(&mut requester, ZERO).into_iter().find(is_request).unwrap();
    receive_message(&mut holder, ZERO, 2, request);
    let replies = poll_messages(&mut holder, ZERO);
    assert_eq!(replies.len(), 1);
    receive_message(&mut requester, ZERO, 1, replies[0].1.clone());

    assert_eq!(requester.environment.get_excluded().len(), 2);
    assert!(!poll_messages(&mut requester, Duration::from_secs(1)).iter().any(is_request));
}

#[test]
fn waits_for_a_quorum_without_equivocators_only_while_one_is_possible() {
    let fixture = Fixture::with_size(7);
    let forks = sign_forks(&fixture);
    let mut server = fixture.start_server(build_records(&forks.honest[..4]));
    for versions in forks.forked[..4].chunks(2) {
        receive_message(&mut server, ZERO, 1, build_proof(versions));
    }
    let first_round = [&forks.honest[..4], &forks.forked[..1]].concat();
    let mut second_round: Vec<_> =
        (0..4).map(|author| fixture.sign_vertex(author, &first_round, |_| {})).collect();
    second_round.push(fixture.sign_vertex(5, &first_round, |_| {}));
    server.poll_outputs(ZERO);
    let environment = &mut server.environment;
    second_round.iter().for_each(|vertex| _ = environment.view.dag.insert(vertex.clone(), &[]));
    let stall_timeout = environment.view.timing.get_stall_timeout();

    // Server 4 is absent, then one round behind, and then skips round 2.
    assert_eq!(compute_fork_timeout(environment, Round(2)), stall_timeout);
    environment.view.authors.observe_vertex(&forks.honest[4]);
    assert!(compute_fork_timeout(environment, Round(2)) >= stall_timeout * 4);
    environment.view.dag.insert(fixture.sign_vertex(4, &second_round, |_| {}), &[]);
    assert_eq!(compute_fork_timeout(environment, Round(2)), Duration::ZERO);
}

#[test]
fn raises_an_exhausted_allowance_before_the_stall_timeout() {
    let fixture = Fixture::with_size(7);
    let forks = sign_forks(&fixture);
    let (mut requester, mut holder) = start_requester_and_holder(&fixture, &forks);
    while requester.intake.twins.try_charge(ServerIndex(1), &forks.child) {}
    let stall_timeout = requester.environment.view.timing.get_stall_timeout();
    for now in (0..45).map(|step| stall_timeout * step / 50) {
        for reply in collect_replies(&mut requester, &mut holder, now) {
            receive_message(&mut requester, now, 1, reply);
        }
    }
    assert!(requester.get_dag().find_node(&forks.child.get_id()).is_some());
}

#[test]
fn spreads_the_requests_for_digest_lists_over_the_authors_of_a_relayed_round() {
    let fixture = Fixture::with_size(13);
    let mut parents = fixture.sign_round(&[]);
    let mut server = fixture.start_server(build_records(&parents));
    parents[11] = sign_twin(&fixture, 12, &[], 1);
    for vertex in fixture.sign_round(&parents) {
        receive_message(&mut server, ZERO, 1, ConsensusMessage::Vertex(vertex));
    }
    server.poll_outputs(ZERO);

    let requests = poll_messages(&mut server, Duration::from_millis(50));
    let peers =
        requests.iter().filter(|(_, it)| matches!(it, ConsensusMessage::ParentsRequest { .. }));
    let peers: Vec<_> = peers.map(|(peer, _)| *peer).collect();
    assert_eq!((peers.len(), peers.iter().filter(|peer| **peer == 1).count()), (8, 2));
}

#[test]
fn builds_no_ancestry_reply_beyond_the_balance() {
    let fixture = Fixture::with_size(7);
    let forks = sign_forks(&fixture);
    let (requester, holder) = start_requester_and_holder(&fixture, &forks);
    let request = AncestryRequest::new(&requester.environment, forks.child.get_id(), usize::MAX);
    let count_replies = |max_bytes| {
        let to_reply = |vertex: &Arc<Vertex>| Some(ConsensusMessage::Vertex(vertex.clone()));
        let committee = holder.environment.get_committee();
        request.build_replies(holder.get_dag(), committee, max_bytes, to_reply).len()
    };
    assert_eq!([1, 100, usize::MAX].map(count_replies), [1, 3, 21]);
}

#[test]
fn only_the_first_unrequested_hints_cause_an_examination() {
    let fixture = Fixture::with_size(7);
    let forks = sign_forks(&fixture);
    let (mut requester, _) = start_requester_and_holder(&fixture, &forks);
    requester.poll_outputs(ZERO);
    let Consensus { intake, environment, .. } = &mut requester;
    let (vertex, excluded) = (forks.child.get_id(), environment.get_excluded());
    let is_examined = |_: &u32| {
        let hint = ParentHint { vertex, authors: ServerSet::EMPTY, fingerprints: Vec::new() };
        intake.pending.apply_hint(ServerIndex(3), hint, ZERO);
        intake.pending.accept_ready(&mut environment.view.dag, &excluded, |_, _| {});
        !intake.pending.take_incomplete().is_empty()
    };
    assert_eq!((0..100).filter(is_examined).count(), 8);
}

#[test]
fn drops_the_hints_at_or_below_the_floor() {
    let (mut hints, sender) = (TwinHints::new(Committee::new(4).unwrap()), ServerIndex(1));
    let ids = [1, 2].map(|round| VertexId {
        round: Round(round),
        author: sender,
        digest: Digest::default(),
    });
    for vertex in ids {
        hints
            .insert(sender, ParentHint { vertex, authors: ServerSet::EMPTY, fingerprints: vec![] });
    }
    hints.raise_floor(Round(1));
    assert_eq!(ids.map(|id| hints.find(sender, &id).is_some()), [false, true]);
}
