//! Bans and limits for flooding peers.

use super::*;
use crate::consensus::availability::compute_max_forward_bytes;
use crate::consensus::committer::OrderedBatch;
use crate::consensus::relay::ForwardHeader;
use crate::protocol::{LedgerReport, Payload};

const ROUND_DURATION: Duration = Duration::from_millis(800);

/// Delivers `vertices` from their authors.
fn receive_round(server: &mut Consensus, now: Timestamp, vertices: &[Arc<Vertex>]) {
    for vertex in vertices {
        receive_message(server, now, vertex.author.0, ConsensusMessage::Vertex(vertex.clone()));
    }
}

#[test]
fn bans_an_oversized_forward_and_reports_the_ban_until_it_ends() {
    let fixture = Fixture::with_size(160);
    let mut server = fixture.start_server(Vec::new());
    let federation = &fixture.contexts[0].federation;
    let max_bytes = compute_max_forward_bytes(federation);
    let small_event = fixture.sign_event();
    let max_event_count = max_bytes / small_event.as_bytes().len();
    let large_event = AccountSigner::for_test_account(0)
        .sign_event(
            &federation.id,
            EventKind::Post,
            Position(10),
            Nonce::default(),
            &[1; MAX_BODY_BYTES],
        )
        .unwrap();
    assert!(large_event.as_bytes().len() > max_bytes);
    for (sender, bytes) in [
        (1, small_event.as_bytes().repeat(max_event_count)),
        (2, large_event.as_bytes().to_vec()),
        (3, small_event.as_bytes().repeat(max_event_count + 1)),
    ] {
        let message = ConsensusMessage::Forward { forward_id: 0, events: Payload(bytes.into()) };
        receive_message(&mut server, Timestamp::ZERO, sender, message);
    }
    let banned_peers = ServerSet::from_iter([ServerIndex(3)]);
    for (now, expected) in
        [(Timestamp::ZERO, banned_peers), (Duration::from_secs(601), ServerSet::EMPTY)]
    {
        let get_banned = |output| match output {
            ConsensusOutput::Status(status) => Some(status.banned_peers),
            _ => None,
        };
        let reports: Vec<_> = server.poll_outputs(now).into_iter().filter_map(get_banned).collect();
        assert_eq!(reports, [expected]);
    }
}

#[test]
fn bans_an_author_only_for_two_windows_above_its_budget() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let federation = &fixture.contexts[0].federation;
    let mut vertices = Vec::new();
    for round in 1..=24 {
        let get_size = |author| match author {
            1 => federation.get_author_bytes_per_round(),
            2 if round <= 8 => federation.get_max_batch_bytes(),
            2 => federation.get_author_bytes_per_round(),
            _ => federation.get_max_batch_bytes(),
        };
        let sign = |author| {
            let header =
                BatchHeader { size: get_size(author) as u32, ..BatchHeader::compute(&[round]) };
            fixture.sign_vertex(author, &vertices, |body| body.batch = Some(header))
        };
        vertices = (1..4).map(sign).collect();
        receive_round(&mut server, Timestamp::ZERO, &vertices);
        server.poll_outputs(Timestamp::ZERO);
    }
    assert_eq!(server.environment.view.peers.get_banned(), ServerSet::from_iter([ServerIndex(3)]));
}

/// Charges `authors` for a whole author budget in each of `rounds`.
fn add_waste(server: &mut Consensus, authors: &[u16], rounds: std::ops::Range<u64>) {
    let size = server.environment.view.context.federation.get_author_bytes_per_round();
    for round in rounds.map(Round) {
        let sizes = authors.iter().map(|author| (ServerIndex(*author), size));
        server.mempool.waste_budget.add_waste(&server.environment, round, sizes);
    }
}

#[test]
fn ignores_the_large_batches_of_a_wasteful_author_until_an_honest_server_acknowledges_them() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    add_waste(&mut server, &[1], 1..14);
    let size = fixture.contexts[0].federation.get_author_bytes_per_round() as u32;
    let get_header = |round: u8, author: u16| BatchHeader {
        size,
        ..BatchHeader::compute(&[round, author as u8])
    };
    let mut vertices = Vec::new();
    for round in 1..=4 {
        let sign = |author| {
            fixture
                .sign_vertex(author, &vertices, |body| body.batch = Some(get_header(round, author)))
        };
        vertices = (1..4).map(sign).collect();
        let now = ROUND_DURATION * round.into();
        receive_round(&mut server, now, &vertices);
        server.poll_outputs(now);
    }
    let is_awaited = |round, author| server.batches.is_missing(&get_header(round, author));
    assert_eq!([is_awaited(4, 1), is_awaited(4, 2), is_awaited(3, 1)], [false, true, true]);
}

#[test]
fn an_author_lowers_its_budget_before_its_waste_restricts_it() {
    let mut server = Fixture::new().start_server(Vec::new());
    let full_bytes = server.environment.view.context.federation.get_author_bytes_per_round();
    let get_limits = |server: &Consensus| {
        let (budget, environment) = (&server.mempool.waste_budget, &server.environment);
        (budget.allows_relaying(environment), budget.get_own_budget(environment))
    };
    add_waste(&mut server, &[0], 1..3);
    assert_eq!(get_limits(&server), (false, full_bytes));
    add_waste(&mut server, &[0], 3..9);
    assert_eq!(get_limits(&server), (false, full_bytes / 4));
    add_waste(&mut server, &[], 9..40);
    assert_eq!(get_limits(&server), (true, full_bytes));

    // A restriction outlasts the waste, unless a majority is restricted.
    for (authors, first_round, expected) in
        [(&[0][..], 40, (false, full_bytes / 4)), (&[1, 2], 100, (true, full_bytes))]
    {
        add_waste(&mut server, authors, first_round..first_round + 14);
        add_waste(&mut server, &[], first_round + 14..first_round + 60);
        assert_eq!(get_limits(&server), expected);
    }
}

#[test]
fn requests_an_ordered_batch_also_from_later_acknowledgers() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let (header, author) = (BatchHeader::compute(b"batch"), ServerIndex(1));
    let mut parents = fixture.sign_round(&[]);
    parents[0] = fixture.sign_vertex(1, &[], |body| body.batch = Some(header));
    receive_round(&mut server, Timestamp::ZERO, &parents);
    receive_round(&mut server, Timestamp::ZERO, &fixture.sign_round(&parents));
    let input = ConsensusInput::Link { peer: author, event: LinkEvent::Disconnected };
    server.handle_input(Timestamp::ZERO, input);
    server.poll_outputs(Timestamp::ZERO);

    let acknowledgers = ServerSet::from_iter([author]);
    let ordered = OrderedBatch { round: Round(1), author, header, acknowledgers };
    server.batch_fetcher.fetch_ordered(&mut server.environment, CommitIndex(1), &ordered);
    let messages = poll_messages(&mut server, ROUND_DURATION);
    assert!(messages.iter().any(|(_, it)| matches!(it, ConsensusMessage::BatchRequest(_))));
}

#[test]
fn a_restarted_author_learns_its_restriction_from_f_plus_one_peers() {
    let fixture = Fixture::new();
    let mut peer = fixture.start_server(Vec::new());
    let poll_notices = |peer: &mut Consensus, round: u32| {
        let mut messages = poll_messages(peer, ROUND_DURATION * round);
        messages.retain(|(_, message)| matches!(message, ConsensusMessage::Restricted { .. }));
        messages
    };
    add_waste(&mut peer, &[1], 1..14);
    assert_eq!(poll_notices(&mut peer, 1).len(), 1);
    add_waste(&mut peer, &[1], 14..20);
    assert_eq!(poll_notices(&mut peer, 2).len(), 0);
    let link = ConsensusInput::Link { peer: ServerIndex(1), event: LinkEvent::Connected };
    peer.handle_input(ROUND_DURATION * 3, link);
    let (recipient, notice) = poll_notices(&mut peer, 3).remove(0);
    assert_eq!(recipient, 1);

    let mut author = fixture.start_server(Vec::new());
    let full_bytes = author.environment.view.context.federation.get_author_bytes_per_round();
    let get_budget =
        |author: &Consensus| author.mempool.waste_budget.get_own_budget(&author.environment);
    let inflated_notice = ConsensusMessage::Restricted { until: Round(u64::MAX) };
    receive_message(&mut author, Timestamp::ZERO, 3, inflated_notice);
    assert_eq!(get_budget(&author), full_bytes);
    receive_message(&mut author, Timestamp::ZERO, 2, notice);
    for (round, expected_bytes) in [(20, full_bytes / 4), (146, full_bytes / 4), (220, full_bytes)]
    {
        add_waste(&mut author, &[], round..round + 1);
        assert_eq!(get_budget(&author), expected_bytes, "round {round}");
    }
}

#[test]
fn a_restriction_lasts_until_128_rounds_after_the_last_waste() {
    let mut server = Fixture::new().start_server(Vec::new());
    let full_bytes = server.environment.view.context.federation.get_author_bytes_per_round();
    add_waste(&mut server, &[0], 1..14);
    add_waste(&mut server, &[0], 100..101);
    for (round, expected_bytes) in [(227, full_bytes / 4), (228, full_bytes)] {
        add_waste(&mut server, &[], round..round + 1);
        assert_eq!(server.mempool.waste_budget.get_own_budget(&server.environment), expected_bytes);
    }
}

#[test]
fn bans_a_restricted_author_only_for_large_batches_that_no_honest_server_acknowledges() {
    let fixture = Fixture::with_size(13);
    let mut server = fixture.start_server(Vec::new());
    add_waste(&mut server, &[1, 2, 3], 1..14);
    let full_bytes = fixture.contexts[0].federation.get_author_bytes_per_round() as u32;
    let mut vertices = Vec::new();
    for round in 1..=40 {
        // Author 1 obeys its restriction. Author 2 does not know of it, and nor do the other peers.
        let sign = |author: u16| {
            fixture.sign_vertex(author, &vertices, |body| {
                let size = if author == 1 { full_bytes / 4 } else { full_bytes };
                let header = BatchHeader { size, ..BatchHeader::compute(&[round, author as u8]) };
                body.batch = (author <= 3).then_some(header);
                for group in &mut body.edges {
                    group.unacknowledged = [1, 3].into_iter().map(ServerIndex).collect();
                }
            })
        };
        vertices = (1..13).map(sign).collect();
        let now = ROUND_DURATION * round.into();
        receive_round(&mut server, now, &vertices);
        server.poll_outputs(now);
    }
    assert_eq!(server.environment.view.peers.get_banned(), ServerSet::from_iter([ServerIndex(3)]));
}

#[test]
fn served_history_lowers_the_size_of_batches_by_its_guaranteed_share() {
    let fixture = Fixture::new();
    let compute_batch_share = |history_share: f64| {
        let mut server = fixture.start_server(Vec::new());
        let config = ConsensusConfig::for_committee(server.environment.get_committee());
        let period = config.round_interval;
        let period_bytes = config.upload_bytes_per_second as f64 * period.as_secs_f64();
        for now in (1..100).map(|index| period * index) {
            let report =
                LedgerReport::Served { byte_count: (period_bytes * history_share) as usize };
            server.handle_input(now, ConsensusInput::Ledger(report));
            server.poll_outputs(now);
        }
        let batch_bytes = server.mempool.link_budget.get_sustained_batch_bytes(&server.environment);
        (100.0 * 3.0 * batch_bytes as f64 / period_bytes).round()
    };
    assert_eq!([0.0, 0.1, 0.8].map(compute_batch_share), [80.0, 70.0, 52.0]);
}

#[test]
fn a_relay_refuses_a_forward_that_would_repeat_an_event_in_its_batch() {
    let fixture = Fixture::new();
    let mut server = fixture.start_server(Vec::new());
    let (event, federation_id) = (fixture.sign_event(), fixture.contexts[0].federation.id);
    for (origin, copy_count) in [(1, 2), (2, 1), (3, 1)] {
        let bytes = event.as_bytes().repeat(copy_count);
        let header =
            ForwardHeader { origin: ServerIndex(origin), forward_id: 0, size: bytes.len() };
        assert!(server.mempool.try_accept_forward(&mut server.environment, header, false, true));
        let events = Arc::new(Batch::decode(&federation_id, bytes.into()).unwrap());
        server.mempool.relayed.complete_verification(&mut server.environment, header, Some(events));
    }
    let mut messages = poll_messages(&mut server, Timestamp::ZERO);
    messages.retain(|(_, message)| matches!(message, ConsensusMessage::ForwardRefused { .. }));
    assert_eq!(messages.iter().map(|(peer, _)| *peer).collect::<Vec<_>>(), [1, 3]);
    assert_eq!(server.mempool.relayed.get_byte_count(), event.as_bytes().len());
}
