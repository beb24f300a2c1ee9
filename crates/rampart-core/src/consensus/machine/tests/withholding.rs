//! Batches that their author sends to only some servers (B2, B6).

use super::*;
use crate::consensus::committer::OrderedBatch;

const ROUND_DURATION: Duration = Duration::from_millis(100);
/// The author budget of [`Harness`].
const BUDGET_BYTES: u32 = 16_000;
const AUTHOR: ServerIndex = ServerIndex(6);

/// Server 0 of seven, whose peers advance round by round.
struct Harness {
    fixture: Fixture,
    server: Consensus,
    parents: Vec<Arc<Vertex>>,
    now: Timestamp,
}

impl Harness {
    fn new() -> Self {
        let round_payload_bytes = 7 * u64::from(BUDGET_BYTES);
        let fixture =
            Fixture::with_parameters(7, Parameters { round_payload_bytes, ..Default::default() });
        let server = fixture.start_server(Vec::new());
        Self { fixture, server, parents: Vec::new(), now: Timestamp::ZERO }
    }

    /// Adds a round in which [`AUTHOR`] proposes `batch`, and `acknowledger_count` peers acknowledge
    /// the previous one. Returns the server's messages.
    fn run_round(
        &mut self,
        batch: Option<BatchHeader>,
        acknowledger_count: u16,
    ) -> Vec<(u16, ConsensusMessage)> {
        let edit = |body: &mut VertexBody| {
            body.batch = batch.filter(|_| body.author == AUTHOR);
            if body.author.0 > acknowledger_count {
                body.edges.iter_mut().for_each(|group| group.unacknowledged = group.parents);
            }
        };
        self.parents =
            (1..7).map(|author| self.fixture.sign_vertex(author, &self.parents, edit)).collect();
        self.now += ROUND_DURATION;
        for vertex in self.parents.clone() {
            self.receive(vertex.author.0, ConsensusMessage::Vertex(vertex));
        }
        poll_messages(&mut self.server, self.now)
    }

    fn run_empty_rounds(&mut self, round_count: usize) -> Vec<(u16, ConsensusMessage)> {
        (0..round_count).flat_map(|_| self.run_round(None, 0)).collect()
    }

    fn receive(&mut self, sender: u16, message: ConsensusMessage) {
        receive_message(&mut self.server, self.now, sender, message);
    }

    fn receive_complaint(&mut self, sender: u16, authors: &[u16]) {
        let authors = Box::new(authors.iter().copied().map(ServerIndex).collect());
        self.receive(sender, ConsensusMessage::Complaint { authors, reply_bytes_per_second: 0 });
    }

    /// Makes a quorum complain of [`AUTHOR`], which gives it the lowest limit.
    fn limit_author(&mut self) -> Vec<(u16, ConsensusMessage)> {
        (1..=5).for_each(|sender| self.receive_complaint(sender, &[AUTHOR.0]));
        self.run_empty_rounds(1)
    }

    /// Returns whether the server would verify and acknowledge the batch `header` on its arrival.
    fn is_awaited(&self, header: &BatchHeader) -> bool {
        self.server.batches.is_missing(header)
    }

    fn get_own_complaint(&self) -> Vec<ServerIndex> {
        let complaints = &self.server.batch_fetcher.complaints;
        complaints.get_own_complaint(&self.server.environment).iter().collect()
    }

    fn observe_overdue(&mut self, author: ServerIndex, header: BatchHeader) {
        let Consensus { batch_fetcher, environment, .. } = &mut self.server;
        batch_fetcher.complaints.observe_overdue(environment, (Round(1), author, header));
    }
}

fn build_header(byte: u8, size: usize) -> BatchHeader {
    BatchHeader::compute(&vec![byte; size])
}

fn list_limits(messages: &[(u16, ConsensusMessage)]) -> Vec<(u16, u32)> {
    let get_limit = |(peer, message): &(u16, _)| match message {
        ConsensusMessage::BatchLimit(bytes) => Some((*peer, *bytes)),
        _ => None,
    };
    messages.iter().filter_map(get_limit).collect()
}

fn list_asked_peers(messages: &[(u16, ConsensusMessage)]) -> Vec<u16> {
    let requests =
        messages.iter().filter(|(_, it)| matches!(it, ConsensusMessage::BatchRequest(_)));
    requests.map(|(peer, _)| *peer).collect()
}

#[test]
fn a_complaint_ends_at_once_only_if_the_author_sends_the_batch_itself() {
    for (sender, round_count) in [(AUTHOR, 0), (ServerIndex(1), 30)] {
        let mut harness = Harness::new();
        harness.observe_overdue(AUTHOR, build_header(0, 100));
        harness.run_empty_rounds(1);
        harness.server.batch_fetcher.observe_batch(sender, build_header(0, 100));
        harness.run_empty_rounds(round_count);
        assert_eq!(harness.get_own_complaint(), [AUTHOR]);
        harness.run_empty_rounds(1 + round_count / 3);
        assert_eq!(harness.get_own_complaint(), []);
    }
}

#[test]
fn a_complaint_names_the_f_authors_that_withhold_the_most_batches() {
    let mut harness = Harness::new();
    for (author, batch_count) in [(1, 1), (2, 3), (3, 1), (4, 2)] {
        for byte in 0..batch_count {
            harness.observe_overdue(ServerIndex(author), build_header(byte, 100));
        }
    }
    harness.run_empty_rounds(10);
    assert_eq!(harness.get_own_complaint(), [2, 4].map(ServerIndex));
}

#[test]
fn a_server_that_does_not_propose_fetches_without_a_complaint() {
    let mut harness = Harness::new();
    harness.run_round(Some(build_header(0, 100)), 0);
    harness.run_round(None, 3);
    assert!(!list_asked_peers(&harness.run_empty_rounds(5)).is_empty());
    assert_eq!(harness.get_own_complaint(), []);
}

#[test]
fn a_complaint_of_more_than_f_authors_is_void() {
    let mut harness = Harness::new();
    harness.receive_complaint(1, &[4, 5, 1000]);
    assert_eq!(harness.server.batch_fetcher.complaints.get_count(ServerIndex(5)), 1);
    harness.receive_complaint(1, &[4, 5, 6]);
    assert_eq!(harness.server.batch_fetcher.complaints.get_count(ServerIndex(5)), 0);
}

#[test]
fn an_author_is_told_its_limit_until_the_complaints_expire() {
    let mut harness = Harness::new();
    let limit = (AUTHOR.0, BUDGET_BYTES / 16);
    assert_eq!(list_limits(&harness.limit_author()), [limit]);
    let limits = list_limits(&harness.run_empty_rounds(60));
    assert_eq!(limits, [limit, limit, (AUTHOR.0, BUDGET_BYTES)]);
}

#[test]
fn a_batch_above_the_limit_waits_for_its_credit() {
    let mut harness = Harness::new();
    harness.limit_author();
    let headers = [build_header(0, 1500), build_header(1, 5000), build_header(2, 10)];
    headers.iter().for_each(|header| _ = harness.run_round(Some(*header), 0));
    assert_eq!(headers.map(|header| harness.is_awaited(&header)), [true, false, false]);
    harness.run_empty_rounds(3);
    assert_eq!(headers.map(|header| harness.is_awaited(&header)), [true; 3]);
}

#[test]
fn a_batch_that_others_acknowledge_is_fetched_and_charged() {
    let mut harness = Harness::new();
    harness.limit_author();
    let headers = [build_header(0, 15_000), build_header(1, 1000)];
    harness.run_round(Some(headers[0]), 0);
    harness.run_round(Some(headers[1]), 3);
    assert!(!list_asked_peers(&harness.run_empty_rounds(5)).is_empty());
    assert_eq!(headers.map(|header| harness.is_awaited(&header)), [true, false]);
}

#[test]
fn the_batch_of_a_banned_author_is_fetched_on_f_plus_1_acknowledgements() {
    for (acknowledger_count, is_fetched) in [(2, false), (3, true)] {
        let mut harness = Harness::new();
        let vertex = harness.fixture.sign_vertex(AUTHOR.0, &[], |body| {
            body.batch = Some(build_header(0, 100));
        });
        harness.server.environment.view.peers.ban(AUTHOR, &"test", Timestamp::ZERO);
        harness.server.environment.view.dag.insert(vertex.clone(), &[]);
        harness.server.register_batch(&vertex);
        harness.run_round(vertex.batch, 0);
        harness.run_round(None, acknowledger_count);
        assert_eq!(harness.is_awaited(&build_header(0, 100)), is_fetched);
    }
}

#[test]
fn a_peer_that_has_not_answered_is_not_asked_while_another_answers() {
    let mut harness = Harness::new();
    let (silent_peer, holder) = (1, 2);
    let mut asked_peers = Vec::new();
    for byte in 0..20 {
        let Consensus { batches, batch_fetcher, environment, .. } = &mut harness.server;
        let (round, header) = (Round(1), build_header(byte, 100));
        let acknowledgers = [silent_peer, holder].map(ServerIndex).into_iter().collect();
        let batch = OrderedBatch { round, author: AUTHOR, header, acknowledgers };
        batches.require_batch(environment, round, AUTHOR, header);
        batch_fetcher.fetch_ordered(environment, CommitIndex(1), &batch);
        while harness.is_awaited(&header) {
            let peers = list_asked_peers(&harness.run_empty_rounds(1));
            if peers.contains(&holder) {
                let payload = crate::protocol::Payload(vec![byte; 100].into());
                harness.receive(holder, ConsensusMessage::Batch(payload));
            }
            asked_peers.extend(peers);
        }
    }
    assert_eq!(asked_peers.iter().filter(|peer| **peer == silent_peer).count(), 1);
}
