//! Which batches a server verifies, and for how long it keeps them.

use super::*;
use crate::consensus::availability::BatchStore;
use crate::consensus::common::VerificationJob;
use bytes::Bytes;

/// A server with three rounds in its DAG.
struct Harness {
    fixture: Fixture,
    server: Consensus,
    last_round: Vec<Arc<Vertex>>,
    jobs: Vec<VerificationJob>,
}

impl Harness {
    fn new() -> Self {
        let fixture = Fixture::new();
        let mut rounds = vec![fixture.sign_round(&[])];
        rounds[0].insert(0, fixture.sign_vertex(0, &[], |_| {}));
        (0..2).for_each(|index| rounds.push(fixture.sign_round(&rounds[index])));
        let server = fixture.start_server(build_records(rounds.iter().flatten()));
        Self { fixture, server, last_round: rounds.pop().unwrap(), jobs: Vec::new() }
    }

    fn sign_batch(&self, seed: u8) -> Bytes {
        let id = &self.fixture.contexts[0].federation.id;
        let signer = AccountSigner::for_test_account(0);
        let event = signer.sign_event(id, EventKind::Vote, Position(10), Nonce::default(), &[seed]);
        event.unwrap().as_bytes().clone()
    }

    /// Gives the store a batch that server 1 proposes in `round`.
    fn propose_batch(&mut self, round: u64, seed: u8) -> BatchHeader {
        let bytes = self.sign_batch(seed);
        let header = BatchHeader::compute(&bytes);
        let Consensus { environment, batches, .. } = &mut self.server;
        batches.add_proposal(environment, Round(round), ServerIndex(1), header);
        batches.receive_batch(environment, ServerIndex(1), bytes);
        header
    }

    /// Advances the time, and returns the number of payloads whose verification starts.
    fn start_jobs(&mut self, delay_ms: u64) -> usize {
        let Consensus { environment, batches, .. } = &mut self.server;
        environment.view.now += Duration::from_millis(delay_ms);
        batches.store_acknowledged(environment);
        batches.start_jobs(environment);
        let mut payload_count = 0;
        for output in environment.effects.take_outputs() {
            if let ConsensusOutput::Verify(job) = output {
                payload_count += job.payloads.len();
                self.jobs.push(job);
            }
        }
        payload_count
    }

    fn complete_jobs(&mut self) {
        for job in std::mem::take(&mut self.jobs) {
            self.server.route_input(ConsensusInput::Verified(job.run(&self.fixture.contexts[0])));
        }
    }

    /// Lowers the share with a slow job, and proposes 100 batches in round 4. Returns the headers
    /// of those that are deferred.
    fn defer_batches(&mut self) -> Vec<BatchHeader> {
        (0..100).for_each(|seed| _ = self.propose_batch(4, seed));
        assert_eq!(self.start_jobs(1), 100);
        (0..10).for_each(|_| assert_eq!(self.start_jobs(100), 0));
        self.complete_jobs();
        let mut headers: Vec<_> = (100..200).map(|seed| self.propose_batch(4, seed)).collect();
        let immediate_count = self.start_jobs(1);
        assert!((50..85).contains(&immediate_count), "{immediate_count}");
        self.complete_jobs();
        headers.retain(|header| self.server.batches.get_batch(header).is_none());
        assert_eq!(headers.len(), 100 - immediate_count);
        headers
    }
}

#[test]
fn a_saturated_server_defers_some_batches_and_verifies_them_if_nobody_else_does() {
    let mut harness = Harness::new();
    let deferred_headers = harness.defer_batches();
    assert_eq!(harness.start_jobs(5), 0);
    assert_eq!(harness.start_jobs(15) + harness.start_jobs(1), deferred_headers.len());
}

#[test]
fn stores_a_deferred_batch_on_a_weak_quorum_of_acknowledgements_without_another_job() {
    let mut harness = Harness::new();
    let header = harness.defer_batches()[0];
    let fixture = &harness.fixture;
    let mut parents = fixture.sign_round(&harness.last_round);
    parents[0] = fixture.sign_vertex(1, &harness.last_round, |body| body.batch = Some(header));
    let acknowledging_vertices = fixture.sign_round(&parents);
    let is_stored_after = |vertex: &Arc<Vertex>| {
        let now = harness.server.environment.view.now;
        let message = ConsensusMessage::Vertex(vertex.clone());
        receive_message(&mut harness.server, now, vertex.author.0, message);
        harness.server.poll_outputs(now);
        let Consensus { environment, batches, .. } = &mut harness.server;
        batches.store_acknowledged(environment);
        batches.get_batch(&header).is_some()
    };
    let vertices = parents.iter().chain(&acknowledging_vertices[1..]);
    let results: Vec<_> = vertices.map(is_stored_after).collect();
    assert_eq!(results, [false, false, false, false, true]);
}

#[test]
fn releases_a_batch_once_its_only_proposal_is_in_the_stored_log() {
    let mut harness = Harness::new();
    let context = harness.fixture.contexts[0].clone();
    let config = ConsensusConfig::for_committee(context.federation.committee);
    let retained_batch_bytes = harness.sign_batch(0).len();
    harness.server.batches =
        BatchStore::new(&ConsensusConfig { retained_batch_bytes, ..config }, 0);
    let headers = [0, 1, 2, 3].map(|seed| harness.propose_batch(4 + u64::from(seed), seed));
    harness.propose_batch(9, 1);
    harness.start_jobs(1);
    harness.complete_jobs();
    let batches = &mut harness.server.batches;
    for (index, header) in (1..).zip(headers) {
        batches.observe_ordering(CommitIndex(index), (Round(3 + index), ServerIndex(1), header));
    }

    batches.release_stored(CommitIndex(3), |_| false);

    // Batch 1 has a second proposal, batch 2 fits the limit, and commit 4 is not stored.
    let is_held = headers.map(|header| batches.get_batch(&header).is_some());
    assert_eq!(is_held, [false, true, true, true]);

    // The batch of an author of which a peer complains has its own limit, and displaces no other.
    batches.release_stored(CommitIndex(4), |_| true);
    assert!(headers[2..].iter().all(|header| batches.get_batch(header).is_some()));
}

#[test]
fn a_proposal_waits_only_for_payloads_from_before_the_previous_one() {
    let mut harness = Harness::new();
    let config = ConsensusConfig::for_committee(harness.fixture.contexts[0].federation.committee);
    let max_round_interval = Duration::from_secs(1);
    harness.server.batches = BatchStore::new(&ConsensusConfig { max_round_interval, ..config }, 0);
    harness.propose_batch(4, 0);
    assert_eq!(harness.server.batches.pool.get_backlog_deadline(), Timestamp::ZERO);

    harness.server.batches.pool.observe_proposal(Round(4), Timestamp::ZERO);
    assert_eq!(harness.start_jobs(1), 1);
    assert_eq!(harness.server.batches.pool.get_backlog_deadline(), max_round_interval);

    harness.propose_batch(5, 1);
    harness.complete_jobs();
    assert_eq!(harness.server.batches.pool.get_backlog_deadline(), Timestamp::ZERO);
}
