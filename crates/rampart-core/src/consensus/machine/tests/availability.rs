//! When a server acknowledges, verifies, fetches, pins and releases its peers' batches.

use super::*;
use crate::consensus::common::VerificationJob;
use crate::consensus::{
    availability::{Availability, select_verifiers},
    committer::{OrderedBatch, OrderedCommit},
};
use crate::protocol::{Payload, PinReport};
use bytes::Bytes;

const AUTHOR: ServerIndex = ServerIndex(1);
/// Gives receivers an author rate of 10,500 B/s.
const LINK_BYTES_PER_SECOND: u64 = 100_000;
const BATCH_BYTES: usize = 10_000;

/// Server 0 of 7, whose DAG the harness extends. Only [`AUTHOR`] proposes batches.
struct Harness {
    fixture: Fixture,
    server: Consensus,
    last_round: Vec<Arc<Vertex>>,
    now: Timestamp,
    jobs: Vec<VerificationJob>,
    /// The (peer, batch, urgency) of each request.
    requests: Vec<(u16, BatchHeader, bool)>,
    pin_reports: Vec<PinReport>,
}

impl Harness {
    fn new(edit_config: impl FnOnce(&mut ConsensusConfig)) -> Self {
        let parameters = Parameters { round_payload_bytes: 7 * 16_000, ..Parameters::default() };
        let fixture = Fixture::with_parameters(7, parameters);
        let federation = &fixture.contexts[0].federation;
        let mut config = ConsensusConfig::for_committee(federation.committee);
        config.federation_link_bytes_per_second = Some(LINK_BYTES_PER_SECOND);
        edit_config(&mut config);
        let last_round = fixture.sign_round(&[]);
        let mut server = fixture.start_server(build_records(&last_round));
        server.batches = Availability::new(&config, federation, || 0);
        let (now, jobs, requests, pin_reports) = Default::default();
        Self { fixture, server, last_round, now, jobs, requests, pin_reports }
    }

    /// Returns a batch whose verifiers are the servers 0 to 4.
    fn sign_batch(&self, seed: u8) -> Bytes {
        self.sign_batch_without_verifiers(seed, [5, 6])
    }

    fn sign_batch_without_verifiers(&self, seed: u8, servers: [u16; 2]) -> Bytes {
        let Federation { id, committee, .. } = &*self.fixture.contexts[0].federation;
        let body = [seed; BATCH_BYTES - EVENT_OVERHEAD_BYTES];
        let signer = AccountSigner::for_test_account(0);
        let mut batches = (10..).map(|expiry| {
            let event =
                signer.sign_event(id, EventKind::Post, Position(expiry), Nonce::default(), &body);
            event.unwrap().as_bytes().clone()
        });
        let is_selected = |batch: &Bytes| {
            let header = BatchHeader::compute(batch);
            servers
                .iter()
                .all(|it| !select_verifiers(*committee, header).contains(ServerIndex(*it)))
        };
        batches.find(is_selected).unwrap()
    }

    /// Adds a round that proposes `batch`, and in which servers 1 to `acknowledger_count`
    /// acknowledge the previous batch.
    fn add_round(&mut self, batch: Option<&Bytes>, acknowledger_count: u16) -> Round {
        let sign_vertex = |author| {
            self.fixture.sign_vertex(author, &self.last_round, |body| {
                body.batch =
                    batch.filter(|_| author == AUTHOR.0).map(|it| BatchHeader::compute(it));
                if author > acknowledger_count {
                    body.edges[0].unacknowledged.insert(AUTHOR);
                }
            })
        };
        self.last_round = (1..7).map(sign_vertex).collect();
        for vertex in self.last_round.clone() {
            self.receive(vertex.author.0, ConsensusMessage::Vertex(vertex));
        }
        self.advance_time(0);
        self.last_round[0].round
    }

    fn receive(&mut self, sender: u16, message: ConsensusMessage) {
        receive_message(&mut self.server, self.now, sender, message);
    }

    fn send_batch(&mut self, batch: &Bytes) {
        self.receive(AUTHOR.0, ConsensusMessage::Batch(Payload(batch.clone())));
    }

    /// Proposes and sends the batch of `seed`, and returns its round.
    fn propose_batch(&mut self, seed: u8, acknowledger_count: u16) -> Round {
        let batch = self.sign_batch(seed);
        self.send_batch(&batch);
        self.add_round(Some(&batch), acknowledger_count)
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now += Duration::from_millis(duration_ms);
        for output in self.server.poll_outputs(self.now) {
            match output {
                ConsensusOutput::Verify(job) => self.jobs.push(job),
                ConsensusOutput::Send(envelope) => {
                    let peer = envelope.recipients.iter().next().unwrap().0;
                    envelope.messages.into_iter().for_each(|it| self.record_message(peer, it));
                }
                _ => {}
            }
        }
    }

    fn record_message(&mut self, peer: u16, message: Message) {
        match message {
            Message::Consensus(ConsensusMessage::BatchRequest { header, is_urgent }) => {
                self.requests.push((peer, header, is_urgent));
            }
            Message::Consensus(ConsensusMessage::PinReport(report)) => {
                self.pin_reports.push(*report)
            }
            _ => {}
        }
    }

    /// Runs the jobs that start within 1 ms, and returns the number of batches that they verify.
    fn run_jobs(&mut self) -> usize {
        self.advance_time(1);
        let verified_count = self.jobs.iter().map(|job| job.payloads.len()).sum();
        for job in std::mem::take(&mut self.jobs) {
            let result = job.run(&self.fixture.contexts[0]);
            self.server.handle_input(self.now, ConsensusInput::Verified(result));
        }
        verified_count
    }

    fn count_available(&self) -> usize {
        let rounds = 1..=self.last_round[0].round.0;
        rounds.map(|round| self.server.batches.get_available(Round(round)).len()).sum()
    }

    fn order_batch(&mut self, commit_index: u64, round: Round, seed: u8) {
        let header = BatchHeader::compute(&self.sign_batch(seed));
        let acknowledgers = (1..=5).map(ServerIndex).collect();
        let commit = OrderedCommit {
            index: CommitIndex(commit_index),
            gc_round: Round(0),
            coin: Coin::default(),
            batches: vec![OrderedBatch { round, author: AUTHOR, header, acknowledgers }],
            day_certificates: Vec::new(),
            resume_state: ResumeState::default(),
        };
        let Consensus { view, effects, batches, .. } = &mut self.server;
        batches.require_batches(view, effects, &commit);
    }

    /// Removes the buffered records, and returns the rounds of those of batches.
    fn take_batch_records(&mut self) -> Vec<Round> {
        self.server.effects.write_ahead(1);
        let Some(ConsensusOutput::WriteAhead(records)) = self.server.effects.take_outputs().pop()
        else {
            return Vec::new();
        };
        let batch_records = records.iter().filter(|it| matches!(it, WalRecord::Batch { .. }));
        batch_records.map(WalRecord::get_round).collect()
    }

    /// Has `sender` report that it holds `list` for [`AUTHOR`].
    fn report_pins(&mut self, sender: u16, list: &[BatchHeader]) {
        let own_list = if sender == AUTHOR.0 { list.to_vec() } else { Vec::new() };
        let held_lists = [(AUTHOR, PinReport::hash_list(list))].into();
        self.receive(
            sender,
            ConsensusMessage::PinReport(Box::new(PinReport { own_list, held_lists })),
        );
    }
}

fn remove_rate_limit(config: &mut ConsensusConfig) {
    config.federation_link_bytes_per_second = Some(1 << 40);
}

#[test]
fn batches_above_the_author_rate_wait_and_earn_no_ban() {
    let mut harness = Harness::new(|_| {});
    let batches: Vec<_> = (0..20).map(|seed| harness.sign_batch(seed)).collect();
    // The time for which the batches are withheld earns no credit beyond the burst.
    for batch in &batches {
        harness.add_round(Some(batch), 0);
        harness.advance_time(1000);
    }
    batches.iter().for_each(|batch| harness.send_batch(batch));
    assert_eq!((harness.run_jobs(), harness.count_available()), (3, 3));
    for expected_count in 4..8 {
        harness.advance_time(1000);
        assert_eq!((harness.run_jobs(), harness.count_available()), (1, expected_count));
    }
    assert!(harness.server.view.peers.get_banned().is_empty());
}

#[test]
fn each_proposal_of_a_stored_batch_counts_against_the_rate() {
    let mut harness = Harness::new(|_| {});
    (0..10).for_each(|_| _ = harness.propose_batch(0, 0));
    assert_eq!((harness.run_jobs(), harness.count_available()), (1, 3));
}

#[test]
fn a_repeated_proposal_is_written_again_only_once_it_is_admitted_or_ordered() {
    let mut harness = Harness::new(|_| {});
    harness.propose_batch(0, 0);
    harness.run_jobs();
    let rounds: Vec<_> = (0..9).map(|_| harness.propose_batch(0, 0)).collect();
    assert_eq!(harness.take_batch_records(), [2, 3, 4].map(Round));
    harness.order_batch(1, rounds[8], 0);
    assert_eq!(harness.take_batch_records(), [rounds[8]]);
}

#[test]
fn a_batch_that_a_quorum_pins_does_not_wait_for_the_author_rate_unless_it_is_repeated() {
    let mut harness = Harness::new(|config| config.federation_link_bytes_per_second = Some(1));
    let rounds = [0, 1, 2, 3, 4, 4].map(|seed| harness.propose_batch(seed, 0));
    let list = [BatchHeader::compute(&harness.sign_batch(4))];
    (1..5).for_each(|sender| harness.report_pins(sender, &list));
    for _ in 0..4 {
        harness.send_batch(&harness.sign_batch(4));
        harness.advance_time(1000);
        harness.run_jobs();
    }
    let is_available = rounds.map(|it| harness.server.batches.get_available(it).contains(AUTHOR));
    assert_eq!(is_available, [true, true, true, false, true, false]);
}

#[test]
fn batches_that_a_quorum_acknowledges_never_wait_and_leave_a_bounded_debt() {
    let mut harness = Harness::new(|_| {});
    (0..21).for_each(|seed| _ = harness.propose_batch(seed, 5));
    assert_eq!((harness.run_jobs(), harness.count_available()), (0, 20));
    for (duration_ms, expected_count) in [(3000, 20), (1500, 21)] {
        harness.advance_time(duration_ms);
        harness.run_jobs();
        assert_eq!(harness.count_available(), expected_count);
    }
}

#[test]
fn a_batch_with_a_swapped_body_is_neither_acknowledged_by_a_verifier_nor_endorsed() {
    for is_verifier in [true, false] {
        let mut harness = Harness::new(|_| {});
        let committee = harness.server.view.get_committee();
        let mut forgeries = (1..=u8::MAX).map(|mask| {
            let mut bytes = harness.sign_batch(0).to_vec();
            bytes[BATCH_BYTES - 1] ^= mask;
            Bytes::from(bytes)
        });
        let has_role = |batch: &Bytes| {
            select_verifiers(committee, BatchHeader::compute(batch)).contains(ServerIndex(0))
                == is_verifier
        };
        let batch = forgeries.find(has_role).unwrap();
        harness.send_batch(&batch);
        let round = harness.add_round(Some(&batch), 0);
        (1..=5).for_each(|sender| harness.report_pins(sender, &[BatchHeader::compute(&batch)]));
        for _ in 0..4 {
            harness.run_jobs();
            harness.advance_time(1000);
            let Consensus { view, batches, .. } = &harness.server;
            assert_eq!(batches.get_acknowledgeable(view, round, 30), ServerSet::EMPTY);
        }
        assert_eq!(harness.count_available(), usize::from(!is_verifier));
        assert!(harness.server.view.peers.is_banned(AUTHOR));
    }
}

#[test]
fn a_banned_author_has_no_batch_verified() {
    let mut harness = Harness::new(|_| {});
    harness.server.view.peers.ban(AUTHOR, &"test", Timestamp::ZERO);
    let batch = harness.sign_batch(0);
    let header = BatchHeader::compute(&batch);
    let vertex =
        harness.fixture.sign_vertex(1, &harness.last_round, |body| body.batch = Some(header));
    harness.receive(2, ConsensusMessage::Vertex(vertex));
    harness.advance_time(0);
    assert!(harness.server.get_dag().get_first_version(Round(2), AUTHOR).is_some());
    harness.receive(2, ConsensusMessage::Batch(Payload(batch)));
    assert_eq!((harness.run_jobs(), harness.count_available()), (0, 0));
}

#[test]
fn a_download_that_replaces_the_batches_starts_no_fetch() {
    for (may_request, expected_count) in [(false, 0), (true, 1)] {
        let mut harness = Harness::new(|_| {});
        harness.add_round(Some(&harness.sign_batch(0)), 0);
        harness.add_round(None, 4);
        let Consensus { batches, view, effects, committer, .. } = &mut harness.server;
        view.now += Duration::from_secs(10);
        batches.review_batches(view, effects, committer, CommitIndex(0), may_request);
        assert_eq!(effects.take_outputs().len(), expected_count, "may_request {may_request}");
    }
}

#[test]
fn the_acknowledgements_of_a_missing_batch_select_its_sources_and_its_urgency() {
    for (acknowledger_count, source_count, is_urgent) in
        [(2, 1, false), (4, 4, false), (5, 5, true)]
    {
        let mut harness = Harness::new(|_| {});
        let batch = harness.sign_batch(0);
        harness.add_round(Some(&batch), 0);
        harness.add_round(None, acknowledger_count);
        harness.advance_time(20);
        assert_eq!(harness.requests.is_empty(), !is_urgent);
        (0..20).for_each(|_| harness.advance_time(1000));
        harness.requests.sort_unstable();
        harness.requests.dedup();
        let expected =
            (1..=source_count).map(|peer| (peer, BatchHeader::compute(&batch), is_urgent));
        assert_eq!(harness.requests, expected.collect::<Vec<_>>());
    }
}

#[test]
fn the_batch_of_a_fetched_vertex_is_requested_as_soon_as_a_majority_acknowledges_it() {
    for (sender, acknowledger_count, is_requested) in [(2, 4, true), (2, 3, false), (1, 4, false)] {
        let mut harness = Harness::new(|_| {});
        let batch = harness.sign_batch(0);
        let vertex = harness.fixture.sign_vertex(AUTHOR.0, &harness.last_round, |body| {
            body.batch = Some(BatchHeader::compute(&batch));
            body.edges[0].unacknowledged.insert(AUTHOR);
        });
        harness.receive(sender, ConsensusMessage::Vertex(vertex));
        harness.advance_time(0);
        harness.add_round(Some(&batch), 0);
        harness.add_round(None, acknowledger_count);
        harness.advance_time(20);
        assert_eq!(harness.requests.len(), usize::from(is_requested), "{sender}");
    }
}

/// Returns the number of requests in 6 s for 12 urgent batches that no holder supplies.
fn count_backlog_requests() -> usize {
    let mut harness = Harness::new(|_| {});
    (0..12).for_each(|seed| _ = harness.add_round(Some(&harness.sign_batch(seed)), 5));
    harness.add_round(None, 5);
    (0..60).for_each(|_| harness.advance_time(100));
    harness.requests.len()
}

#[test]
fn a_backlog_of_urgent_batches_is_not_hedged_and_gets_longer_timeouts() {
    // Four holders need 1.4 s for these batches. A fixed timeout gives over 300 requests.
    let request_count = count_backlog_requests();
    assert!((2 * 12..=4 * 12).contains(&request_count), "{request_count}");
}

#[test]
#[should_panic(expected = "known issue X6")]
fn a_backlog_of_urgent_batches_is_requested_twice_in_6_seconds() {
    let request_count = count_backlog_requests();
    assert!(request_count == 2 * 12, "known issue X6: {request_count} requests");
}

#[test]
fn a_batch_below_a_majority_is_requested_once_from_another_server_than_its_author() {
    let mut harness = Harness::new(|_| {});
    for seed in 0..10 {
        harness.add_round(Some(&harness.sign_batch(seed)), 3);
    }
    harness.add_round(None, 3);
    (0..20).for_each(|_| harness.advance_time(1000));
    let headers: Vec<_> =
        harness.requests.iter().filter(|it| it.0 != AUTHOR.0).map(|it| it.1).collect();
    let distinct_headers: std::collections::BTreeSet<_> = headers.iter().collect();
    assert!(!headers.is_empty());
    assert_eq!(headers.len(), distinct_headers.len());
}

#[test]
fn few_batches_of_one_author_are_requested_below_a_quorum() {
    for (acknowledger_count, expected_count) in [(0, 1), (4, 3)] {
        let mut harness = Harness::new(|_| {});
        for seed in 0..10 {
            harness.add_round(Some(&harness.sign_batch(seed)), acknowledger_count);
        }
        harness.add_round(None, acknowledger_count);
        (0..20).for_each(|_| harness.advance_time(1000));
        let headers: std::collections::BTreeSet<_> =
            harness.requests.iter().map(|it| it.1).collect();
        assert_eq!(headers.len(), expected_count);
    }
}

#[test]
fn a_batch_is_endorsed_only_while_a_quorum_pins_it() {
    let mut harness = Harness::new(|_| {});
    let round = harness.propose_batch(0, 0);
    harness.run_jobs();
    let list = [BatchHeader::compute(&harness.sign_batch(0))];
    let mut is_endorsed_after = |sender, list: &[BatchHeader]| {
        harness.report_pins(sender, list);
        harness.advance_time(1000);
        let Consensus { view, batches, .. } = &harness.server;
        assert!(batches.get_acknowledgeable(view, round, 29).contains(AUTHOR));
        batches.get_acknowledgeable(view, round, 30).contains(AUTHOR)
    };
    assert_eq!([1, 2, 3, 4].map(|it| is_endorsed_after(it, &list)), [false, false, false, true]);
    assert!(!is_endorsed_after(4, &[]));
}

#[test]
fn a_pinned_batch_is_fetched_and_served_until_some_periods_after_its_pin() {
    let mut harness = Harness::new(|_| {});
    let batch = harness.sign_batch(0);
    let header = BatchHeader::compute(&batch);
    harness.report_pins(AUTHOR.0, &[header]);
    harness.advance_time(1000);
    assert_eq!((&harness.requests[..], harness.pin_reports.len()), (&[(1, header, false)][..], 0));
    harness.send_batch(&batch);
    (0..10).for_each(|_| harness.advance_time(1000));
    assert_eq!(harness.pin_reports[9].held_lists[&AUTHOR], PinReport::hash_list(&[header]));

    harness.receive(AUTHOR.0, ConsensusMessage::PinReport(Box::default()));
    let is_served = [(); 4].map(|()| {
        harness.advance_time(1000);
        harness.server.batches.get_payload(&header).is_some()
    });
    assert_eq!(is_served, [true, true, true, false]);
    assert_eq!(harness.pin_reports[10..], [PinReport::default()]);
}

#[test]
fn a_pin_list_above_the_maximum_batch_size_earns_a_ban() {
    let mut harness = Harness::new(|_| {});
    let list = [0, 1, 2, 3].map(|seed| BatchHeader::compute(&harness.sign_batch(seed)));
    harness.report_pins(AUTHOR.0, &list);
    harness.advance_time(1000);
    assert!(harness.server.view.peers.is_banned(AUTHOR));
    assert_eq!(harness.requests, []);
}

#[test]
fn a_server_above_its_time_budget_defers_unassigned_batches_until_they_are_overdue() {
    for (job_duration_ms, expected_counts) in [(0, 30..=30), (2000, 19..=25)] {
        let mut harness = Harness::new(remove_rate_limit);
        harness.propose_batch(0, 0);
        harness.advance_time(1);
        harness.advance_time(job_duration_ms);
        assert_eq!(harness.run_jobs(), 1);
        (1..=30).for_each(|seed| _ = harness.propose_batch(seed, 0));
        let verified_count = harness.run_jobs() + harness.run_jobs();
        assert!(expected_counts.contains(&verified_count), "{verified_count}");
        assert_eq!(harness.count_available(), 1 + verified_count);
        harness.advance_time(1000);
        assert_eq!((harness.run_jobs(), harness.count_available()), (30 - verified_count, 31));
    }
}

#[test]
fn a_server_that_is_short_of_cpu_time_relies_on_other_verifiers_until_a_batch_is_overdue() {
    let mut harness = Harness::new(remove_rate_limit);
    for _ in 0..4 {
        harness.add_round(None, 0);
        harness.advance_time(1000);
        harness.server.handle_input(harness.now, ConsensusInput::CpuWait(Duration::from_secs(1)));
    }
    let verify_batch = |harness: &mut Harness, seed| {
        harness.propose_batch(seed, 0);
        harness.advance_time(10);
        harness.run_jobs()
    };
    assert_eq!(verify_batch(&mut harness, 0), 0);
    harness.add_round(None, 3);
    harness.advance_time(200);
    assert_eq!((harness.run_jobs(), harness.count_available()), (0, 1));

    assert_eq!(verify_batch(&mut harness, 1), 0);
    harness.advance_time(1000);
    harness.advance_time(10);
    assert_eq!((harness.run_jobs(), harness.count_available()), (1, 2));
    assert!(harness.server.view.cpu_shortage.is_lasting(harness.now));
    assert_eq!(verify_batch(&mut harness, 2), 1);
}

#[test]
fn signatures_are_skipped_only_on_f_plus_one_acknowledgements() {
    for (acknowledger_count, verified_count) in [(2, 1), (3, 0)] {
        let mut harness = Harness::new(|_| {});
        harness.propose_batch(0, 0);
        harness.add_round(None, acknowledger_count);
        assert_eq!((harness.run_jobs(), harness.count_available()), (verified_count, 1));
    }
}

#[test]
fn only_the_acknowledgements_of_verifiers_replace_a_signature_check() {
    for (acknowledger_count, verified_count) in [(4, 1), (5, 0)] {
        let mut harness = Harness::new(|_| {});
        let batch = harness.sign_batch_without_verifiers(0, [2, 3]);
        harness.send_batch(&batch);
        harness.add_round(Some(&batch), 0);
        harness.add_round(None, acknowledger_count);
        assert_eq!((harness.run_jobs(), harness.count_available()), (verified_count, 1));
    }
}

#[test]
fn a_server_that_is_no_verifier_acknowledges_at_once_but_verifies_before_it_endorses() {
    let mut harness = Harness::new(|_| {});
    let batch = harness.sign_batch_without_verifiers(0, [6, 0]);
    harness.send_batch(&batch);
    let round = harness.add_round(Some(&batch), 0);
    assert_eq!((harness.run_jobs(), harness.count_available()), (0, 1));

    for sender in 1..=4 {
        harness.report_pins(sender, &[BatchHeader::compute(&batch)]);
    }
    (0..2).for_each(|_| harness.advance_time(1000));
    let is_endorsed = |Consensus { view, batches, .. }: &Consensus| {
        batches.get_acknowledgeable(view, round, 30).contains(AUTHOR)
    };
    assert!(!is_endorsed(&harness.server));
    assert_eq!(harness.run_jobs(), 1);
    assert!(is_endorsed(&harness.server));
}

#[test]
fn the_verification_backlog_drops_pruned_batches() {
    let mut harness = Harness::new(remove_rate_limit);
    let rounds = [0, 1, 2, 3].map(|seed| harness.propose_batch(seed, 0));
    let Consensus { view, batches, .. } = &mut harness.server;
    assert_eq!(batches.get_unverified_bytes(), 4 * BATCH_BYTES);

    batches.prune(view, CommitIndex(0), rounds[2]);

    assert_eq!(batches.get_unverified_bytes(), BATCH_BYTES);
    assert_eq!((harness.run_jobs(), harness.count_available()), (1, 1));
}

#[test]
fn a_batch_of_the_stored_log_stays_longer_while_a_peer_may_lack_it() {
    let mut harness = Harness::new(|config| {
        remove_rate_limit(config);
        config.retained_batch_bytes = BATCH_BYTES;
    });
    // Server 0 never proposes, so a disconnected peer stands in for its acknowledgement.
    let input = ConsensusInput::Link { peer: ServerIndex(6), event: LinkEvent::Disconnected };
    harness.server.handle_input(Timestamp::ZERO, input);
    for seed in 0..8 {
        let round = harness.propose_batch(seed, if seed == 6 { 6 } else { 5 });
        harness.order_batch(u64::from(seed) + 1, round, seed);
    }
    harness.propose_batch(0, 5);
    harness.run_jobs();
    let headers = [0, 1, 2, 3, 4, 5, 6, 7].map(|it| BatchHeader::compute(&harness.sign_batch(it)));
    let Consensus { view, batches, .. } = &mut harness.server;

    batches.prune(view, CommitIndex(7), Round(0));

    // Batch 0 has a second proposal, all servers acknowledge batch 5, and commit 8 is not stored.
    let is_held = headers.map(|header| batches.get_batch(&header).is_some());
    assert_eq!(is_held, [true, false, true, true, true, false, true, true]);
}

#[test]
fn an_own_batch_gets_a_record_for_the_highest_round_that_proposes_it() {
    let mut harness = Harness::new(|_| {});
    let bytes = harness.sign_batch(0);
    harness.add_round(None, 0);
    assert_eq!(harness.add_round(Some(&bytes), 0), Round(3));
    let batch = Arc::new(Batch::decode(&harness.fixture.contexts[0].federation.id, bytes).unwrap());
    let Consensus { view, effects, batches, .. } = &mut harness.server;

    batches.add_own_batch(view, effects, Round(2), Some(batch.clone()));
    batches.prune(view, CommitIndex(0), Round(2));

    assert!(batches.get_available(Round(3)).contains(AUTHOR));
    assert!(batches.get_batch(&batch.header).is_some());
    assert_eq!(harness.take_batch_records(), [Round(3)]);
}

#[test]
fn a_proposal_waits_only_for_payloads_from_before_the_previous_one() {
    let mut harness = Harness::new(|_| {});
    let mut config = harness.server.view.timing.get_config().clone();
    config.max_round_interval = Duration::from_secs(1);
    harness.server.view.timing = crate::consensus::common::Timing::new(config, harness.now);
    let round = harness.propose_batch(0, 0);
    let Consensus { view, effects, batches, .. } = &mut harness.server;
    assert_eq!(batches.get_backlog_deadline(view), Timestamp::ZERO);

    batches.add_own_batch(view, effects, round, None);
    harness.advance_time(1);
    assert_eq!(
        harness.server.batches.get_backlog_deadline(&harness.server.view),
        Duration::from_secs(1)
    );

    harness.propose_batch(1, 0);
    assert_eq!(harness.run_jobs(), 1);
    assert_eq!(harness.server.batches.get_backlog_deadline(&harness.server.view), Timestamp::ZERO);
}

#[test]
fn a_batch_is_verified_although_every_proposal_comes_before_its_due_time() {
    let mut harness = Harness::new(|_| {});
    let round = harness.propose_batch(0, 0);
    let Consensus { view, effects, batches, .. } = &mut harness.server;
    for _ in 0..2 {
        batches.add_own_batch(view, effects, round, None);
        view.now += view.timing.get_pacing_interval() / 3;
        batches.start_jobs(view, effects, Some(view.now + view.timing.get_pacing_interval()));
    }
    assert_eq!(batches.get_unverified_bytes(), 0);
}

#[test]
fn an_invalid_batch_earns_a_ban_although_its_round_is_pruned_during_the_job() {
    let mut harness = Harness::new(|_| {});
    let batch = Bytes::from_static(b"no event");
    harness.send_batch(&batch);
    let round = harness.add_round(Some(&batch), 0);
    harness.advance_time(1);
    assert_eq!(harness.jobs.len(), 1);
    let Consensus { view, batches, .. } = &mut harness.server;

    batches.prune(view, CommitIndex(0), round);
    harness.run_jobs();

    assert!(harness.server.view.peers.is_banned(AUTHOR));
}

#[test]
fn a_job_of_several_chunks_rejects_exactly_the_payloads_with_an_invalid_event() {
    let fixture = Fixture::new();
    let valid = fixture.sign_event().as_bytes().to_vec();
    let mut invalid = valid.clone();
    *invalid.last_mut().unwrap() ^= 1;
    let payloads = [
        [invalid.clone(), valid.repeat(3000)].concat(),
        valid.repeat(2000),
        [valid.repeat(100), invalid].concat(),
        valid,
    ];
    let add_purpose = |bytes: Vec<u8>| {
        (crate::consensus::PayloadPurpose::Batch(BatchHeader::compute(&bytes)), bytes.into())
    };
    let job =
        VerificationJob { payloads: payloads.map(add_purpose).into(), deferred_payloads: vec![] };
    let batches = job.run(&fixture.contexts[0]).batches;
    assert!(batches.iter().map(|(_, batch)| batch.is_some()).eq([false, true, false, true]));
}
