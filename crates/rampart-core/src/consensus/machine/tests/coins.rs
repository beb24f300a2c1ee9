//! Coins that pass between the servers of a large committee.

use super::*;
use rampart_types::crypto::derive_coin;

const SERVER_COUNT: usize = 64;
const WEAK_QUORUM: usize = 22;
const QUORUM: usize = 43;

/// Returns the peers' vertices of `round`, and a server that holds all earlier rounds.
fn start_before_round(fixture: &Fixture, round: Round) -> (Consensus, Vec<Arc<Vertex>>) {
    let (mut records, mut vertices) = (Vec::new(), Vec::new());
    for _ in 0..round.0 {
        records.extend(build_records(&vertices));
        let sign_vertex = |author: u16| {
            let signer = &fixture.contexts[usize::from(author)].signer;
            fixture.sign_vertex(author, &vertices, |body| {
                body.coin_share = signer.sign_coin_share(body.round)
            })
        };
        vertices = (1..SERVER_COUNT as u16).map(sign_vertex).collect();
    }
    (fixture.start_server(records), vertices)
}

fn combine_shares(fixture: &Fixture, vertices: &[Arc<Vertex>]) -> BlsSignature {
    let shares: Vec<_> = vertices.iter().map(|vertex| (vertex.author, vertex.coin_share)).collect();
    fixture.contexts[0].verifier.combine_coin(vertices[0].round, &shares[..WEAK_QUORUM]).unwrap()
}

fn insert_and_find_coin(
    server: &mut Consensus,
    round: Round,
    vertices: &[Arc<Vertex>],
) -> Option<Coin> {
    let Consensus { view, coins, invalid_signers, .. } = server;
    vertices.iter().for_each(|vertex| _ = view.dag.insert(vertex.clone(), &[]));
    coins.find_coin_blocking(&view.context, &view.dag, round, invalid_signers)
}

#[test]
fn uses_a_valid_coin_of_a_peer_and_otherwise_combines_at_the_quorum() {
    let (fixture, round) = (Fixture::with_size(SERVER_COUNT), Round(2));
    let (mut server, vertices) = start_before_round(&fixture, round);
    let signature = combine_shares(&fixture, &vertices);
    let expected = Some(derive_coin(&signature));
    let send_coin = |server: &mut Consensus, sender, signature| {
        receive_message(
            server,
            Timestamp::ZERO,
            sender,
            ConsensusMessage::Coin { round, signature },
        )
    };

    let (_, first_vertices) = start_before_round(&fixture, Round(1));
    send_coin(&mut server, 1, combine_shares(&fixture, &first_vertices));
    assert_eq!(insert_and_find_coin(&mut server, round, &vertices[..QUORUM - 1]), None);
    // The sender of the invalid signature costs no second verification.
    send_coin(&mut server, 1, signature);
    assert_eq!(insert_and_find_coin(&mut server, round, &[]), None);
    send_coin(&mut server, 2, signature);
    assert_eq!(insert_and_find_coin(&mut server, round, &[]), expected);

    let (mut server, _) = start_before_round(&fixture, round);
    send_coin(&mut server, 1, BlsSignature::default());
    assert_eq!(insert_and_find_coin(&mut server, round, &vertices[..QUORUM]), expected);
}

#[test]
fn combines_early_if_the_previous_coin_did_not_arrive_in_time() {
    let (fixture, round) = (Fixture::with_size(SERVER_COUNT), Round(2));
    let (mut server, vertices) = start_before_round(&fixture, round);
    let expected = Some(derive_coin(&combine_shares(&fixture, &vertices)));
    assert_eq!(insert_and_find_coin(&mut server, round, &vertices[..WEAK_QUORUM]), expected);
}

#[test]
fn a_combiner_passes_on_the_coin_of_a_weak_quorum() {
    let (fixture, round) = (Fixture::with_size(SERVER_COUNT), Round(13));
    let (mut server, vertices) = start_before_round(&fixture, round);
    // Another server would now wait for a valid signature.
    let forged_coin = ConsensusMessage::Coin { round, signature: BlsSignature::default() };
    receive_message(&mut server, Timestamp::ZERO, SERVER_COUNT as u16 - 1, forged_coin);
    for vertex in &vertices[..WEAK_QUORUM] {
        let message = ConsensusMessage::Vertex(vertex.clone());
        receive_message(&mut server, Timestamp::ZERO, vertex.author.0, message);
    }

    let coins: Vec<_> = (poll_messages(&mut server, Timestamp::ZERO).into_iter())
        .filter_map(|(_, message)| match message {
            ConsensusMessage::Coin { round, signature } => Some((round, signature)),
            _ => None,
        })
        .collect();
    assert_eq!(coins, [(round, combine_shares(&fixture, &vertices))]);
}

#[test]
fn combines_the_valid_shares_of_servers_that_sent_invalid_ones_in_earlier_rounds() {
    let fixture = Fixture::new();
    let (mut server, mut vertices) = (fixture.start_server(Vec::new()), Vec::new());
    for (round, liar) in (1..).map(Round).zip([1, 2, 3, 1, 2]) {
        let sign_vertex = |author: u16| {
            let signer = &fixture.contexts[usize::from(author)].signer;
            let share = signer.sign_coin_share(round + u64::from(author == liar));
            fixture.sign_vertex(author, &vertices, |body| body.coin_share = share)
        };
        vertices = (1..4).map(sign_vertex).collect();
        assert!(insert_and_find_coin(&mut server, round, &vertices).is_some(), "round {round}");
    }
}

#[test]
fn the_coin_of_a_peer_ends_a_search_for_invalid_shares() {
    let (fixture, round) = (Fixture::with_size(SERVER_COUNT), Round(1));
    let (mut server, mut vertices) = start_before_round(&fixture, round);
    let signature = combine_shares(&fixture, &vertices);
    vertices[0] = fixture.sign_vertex(1, &[], |body| body.coin_share = vertices[1].coin_share);
    vertices.iter().for_each(|vertex| _ = server.view.dag.insert(vertex.clone(), &[]));
    let find_coin = |Consensus { view, coins, invalid_signers, .. }: &mut Consensus| {
        coins.find_coin(&view.context, &view.dag, round, invalid_signers)
    };
    assert_eq!(find_coin(&mut server), None);
    receive_message(&mut server, Timestamp::ZERO, 2, ConsensusMessage::Coin { round, signature });
    assert_eq!(find_coin(&mut server), Some(derive_coin(&signature)));
}
