//! Bans and limits for flooding peers.

use super::*;
use crate::consensus::committer::OrderedBatch;

const ROUND_DURATION: Duration = Duration::from_millis(800);

/// Delivers `vertices` from their authors.
fn receive_round(server: &mut Consensus, now: Timestamp, vertices: &[Arc<Vertex>]) {
    for vertex in vertices {
        receive_message(server, now, vertex.author.0, ConsensusMessage::Vertex(vertex.clone()));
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
